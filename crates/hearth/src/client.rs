//! What the developers' commands share: options, progress, and the hint for each client error.

use std::io::ErrorKind;
use std::path::Path;

use hearth_client::{
    Client, ClientError, Generation, InstallOptions, Profile, ProfileName, Project, load_policy,
};
use hearth_evidence::{FetchError, LookupError};
use hearth_verify::Status;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::format_release_options;
use crate::freshness::NOT_KNOWN_HINT;
use crate::reporter::ProgressReporter;

#[derive(clap::Args)]
pub(crate) struct ProfileArguments {
    /// The profile to use.
    #[arg(
        long,
        env = "HEARTH_PROFILE",
        hide_env_values = true,
        default_value_t,
        value_name = "NAME"
    )]
    profile: ProfileName,
    /// Use the profile that `hearth sync` keeps for the enclosing `hearth.toml` instead.
    #[arg(long)]
    project: bool,
}

impl ProfileArguments {
    fn resolve_name(&self) -> anyhow::Result<ProfileName> {
        Ok(if self.project {
            Project::find_enclosing(".".as_ref())
                .map_err(convert_client_error)?
                .compute_profile_name()
        } else {
            self.profile.clone()
        })
    }

    pub(crate) fn open_profile(&self, context: &Context) -> anyhow::Result<Profile> {
        Ok(Profile::new(
            &context.get_directories()?,
            &self.resolve_name()?,
        ))
    }

    /// Opens the profile for a command that changes its packages without `sync`.
    pub(crate) fn open_for_change(&self, context: &Context) -> anyhow::Result<Profile> {
        let profile = self.open_profile(context)?;
        if self.project {
            // A rollback must also work with a damaged generation or a full disk.
            let _ = Project::find_enclosing(".".as_ref())
                .and_then(|project| project.override_lock(&profile));
        }
        Ok(profile)
    }

    /// Calls [`Profile::pin_current`]. A project's profile must have what this checkout locks.
    pub(crate) fn pin_generation(
        &self,
        profile: &Profile,
    ) -> anyhow::Result<(Generation, Option<std::fs::File>)> {
        let (generation, pin) = profile.pin_current().map_err(convert_client_error)?;
        if self.project {
            Project::find_enclosing(".".as_ref())
                .and_then(|project| project.check_generation(profile, &generation))
                .map_err(convert_client_error)?;
        }
        Ok((generation, pin))
    }

    /// Opens the profile, with the directories that a shell's variables and a real `/pkg` name.
    pub(crate) fn export_profile(&self, context: &Context) -> anyhow::Result<Profile> {
        let profile = self.open_profile(context)?;
        profile
            .export_links(&ProgressReporter::new(context))
            .map_err(convert_client_error)?;
        Ok(profile)
    }
}

/// Prints and returns the known yanks of `manifest`. Offline commands still work with a damaged state.
pub(crate) fn warn_of_yanks(
    manifest: &hearth_client::Manifest,
    context: &Context,
) -> anyhow::Result<Vec<hearth_client::Yank>> {
    let directories = context.get_directories()?;
    let read_all = || -> Result<_, hearth_client::ClientError> {
        let unseen_names = hearth_client::read_unseen_yanks(&directories, manifest)?;
        Ok((hearth_client::read_yanks(&directories)?, unseen_names))
    };
    let (yanks, unseen_names) = read_all().unwrap_or_else(|error| {
        context.print_warning(format_args!(
            "it is not known which versions are yanked: {error}"
        ));
        Default::default()
    });
    for name in unseen_names {
        context.print_warning(hearth_client::ClientError::UnseenYank(name));
    }
    let yanks = manifest.select_yanks(&yanks);
    yanks.iter().for_each(|yank| context.print_warning(yank));
    Ok(yanks)
}

/// Warns that release `sequence` of `channel` has no trust domain.
pub(crate) fn warn_of_old_format(
    channel: &hearth_core::ChannelName,
    sequence: u64,
    context: &Context,
) {
    context.print_warning(hearth_client::format_old_format_warning(channel, sequence));
}

/// Opens the client. `policy` replaces the policy of the settings.
pub(crate) fn open_client(context: &Context, policy: Option<&str>) -> anyhow::Result<Client> {
    let client = Client::open(&context.get_directories()?).map_err(convert_client_error)?;
    override_policy(client, policy)
}

pub(crate) fn override_policy(client: Client, policy: Option<&str>) -> anyhow::Result<Client> {
    Ok(match policy {
        Some(name) => client.with_policy(load_policy(name, Path::new(""))?),
        None => client,
    })
}

/// Adds the exit status and the hint that fit `error`.
pub(crate) fn convert_client_error(error: ClientError) -> anyhow::Error {
    convert_install_error(error, &InstallOptions::default())
}

/// Like [`convert_client_error`], with hints that stay on the release that `options` select.
pub(crate) fn convert_install_error(error: ClientError, options: &InstallOptions) -> anyhow::Error {
    use ExitStatus::{Failure, InconsistentLog, InvalidInput, Refused, Unavailable};
    let is_disk_full = error.get_io_error().is_some_and(|error| {
        matches!(
            error.kind(),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded
        )
    });
    let (status, hint) = match &error {
        _ if is_disk_full => (
            Failure,
            "the profile is unchanged; free some space, for example with `hearth gc`",
        ),
        ClientError::Configuration(diagnostic) => return diagnostic.clone().into(),
        ClientError::Refused(refusal) if !refusal.status.is_known() => {
            (Unavailable, NOT_KNOWN_HINT)
        }
        ClientError::Evidence(FetchError::NotKnown { .. })
        | ClientError::UnconfirmedYank(_)
        | ClientError::UnseenYank(_)
        | ClientError::OutdatedRelease { .. } => (Unavailable, NOT_KNOWN_HINT),
        ClientError::UnknownRevocations(_) => (
            Unavailable,
            "retry once a majority of the log's replicas answers",
        ),
        // Without the log, a lagging source and a wrong argument give the same claim.
        ClientError::Evidence(FetchError::NotFound {
            claim: LookupError::UnknownRelease { .. } | LookupError::UnknownChannel(_),
            as_of: Some(_),
        }) => (
            Unavailable,
            "check the channel and the release, or retry with a current source",
        ),
        ClientError::LockAhead { .. } => (
            Unavailable,
            "retry with a current source, or delete hearth.lock to accept an older release",
        ),
        ClientError::UnusableReplacement(_) => (
            Refused,
            "`hearth sync --update`, `hearth pin --remove` or `hearth install --release` selects another closure",
        ),
        ClientError::Refused(refusal) | ClientError::NotReplaced { refusal, .. } => {
            let release_options =
                format_release_options(options.channel.as_ref(), options.release_sequence);
            let package = format!("{}{release_options}", refusal.package);
            let hint = match refusal.status {
                Status::NoSuchOutput => format!("`hearth info {package}` lists its outputs"),
                Status::Pending => format!("`hearth status {package} --wait` waits for its builds"),
                _ => format!("`hearth why {package}` shows what each operator reported"),
            };
            return Refused.wrap_with_hint(error, hint);
        }
        ClientError::Yanked(_) => (Refused, "pass --allow-yanked to install it anyway"),
        ClientError::NoConsent(_) => (
            Refused,
            "pass --build-locally, or put `build_locally = true` in your policy file",
        ),
        ClientError::LocalBuild { .. } => {
            (Failure, "the builds that finished are kept for a retry")
        }
        ClientError::OtherVariant(_) => (
            Refused,
            "unpin them and name them all in one `hearth install`, or use another --profile",
        ),
        ClientError::PinMismatch(_) => (Refused, "`hearth pin --remove` lets it move"),
        ClientError::LostOutput { .. } => (
            Unavailable,
            "add a source that has it with --source, or report this to the channel's maintainers",
        ),
        ClientError::LockMismatch(_) => (
            Refused,
            "restore hearth.lock, or replace it with `hearth sync --update`",
        ),
        ClientError::NotInitialized(_) => {
            (InvalidInput, "run `hearth init --trust-file FILE` first")
        }
        ClientError::OtherNetwork(_) => (
            InvalidInput,
            "pass --force to switch, or --home DIRECTORY to keep both",
        ),
        ClientError::Download { source, .. } if source.is_pending() => (
            Unavailable,
            "the mirrors are having this output rebuilt, so retry in a few minutes",
        ),
        ClientError::Evidence(error) => describe_evidence_error(error),
        ClientError::Download {
            source: hearth_transfer::FetchError::Unavailable { .. },
            ..
        } => (Unavailable, "retry, or add a source with --source"),
        ClientError::InconsistentLog(_) => (
            InconsistentLog,
            "send that file to the network's curators; this client fetches nothing until it is removed",
        ),
        ClientError::DamagedFile { .. } => (
            Failure,
            "docs/developers.md says how to recover, under \"Repair\"",
        ),
        ClientError::NotInstalled { .. } => (InvalidInput, "`hearth list` shows what is installed"),
        ClientError::UnknownGeneration { .. } => (
            InvalidInput,
            "`hearth list --generations` shows the generations",
        ),
        ClientError::MissingTree(_) => (Failure, "`hearth upgrade` fetches what the profile lacks"),
        ClientError::Download { .. } | ClientError::HttpClient(_) | ClientError::Io(_) => {
            return error.into();
        }
    };
    status.wrap_with_hint(error, hint)
}

fn describe_evidence_error(error: &FetchError) -> (ExitStatus, &'static str) {
    let FetchError::NotFound { claim, .. } = error else {
        return (
            ExitStatus::Unavailable,
            "retry, or add a source with --source",
        );
    };
    let hint = match claim {
        LookupError::UnknownChannel(_) => {
            "choose another channel with --channel, or publish a release on this one"
        }
        LookupError::UnknownRelease { .. } => {
            "`hearth status` shows the latest release of a channel"
        }
        LookupError::UnknownPackage(_) => "`hearth search` lists the packages of a channel",
        LookupError::Cycle(_) | LookupError::InvalidRelease(_) => {
            "report this to the channel's maintainers"
        }
        LookupError::TooLarge => "name fewer packages in one command",
    };
    (ExitStatus::InvalidInput, hint)
}
