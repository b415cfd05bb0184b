use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hearth_api::log::LogState;
use hearth_api::status::{PackageStatus, ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_collection::{
    Publication, PublishError, PublishOptions, Publisher, RemovalPolicy, RemovedPackage,
};
use hearth_core::{ChannelName, Charter, Job, OperatorName, PackageName, Platform};
use hearth_transfer::UploadError;
use hearth_verify::CHECK_NAME;
use serde::Serialize;

use crate::collection::load_next_release;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_table};
use crate::network::{Network, NetworkArguments, convert_log_error, require_channel};
use crate::release_status::{WaitArguments, fetch_status, format_status, require_finished};
use crate::replacement::{RevertedFix, keep_channel_fixes, plan_release};

const SECONDS_PER_DAY: u64 = 24 * 3600;
const MAX_LISTED_REMOVAL_COUNT: usize = 1000;

/// Publish a directory of recipes as the next release of a channel.
///
/// Unless packages are named, the release holds exactly those of the directory, and is refused with
/// exit status 3 if that would remove one from the channel. Only what the log lacks
/// is downloaded and uploaded, and publishing the same packages again builds nothing.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory whose *.toml files define the packages.
    directory: PathBuf,
    /// Publish only these packages and their dependencies, and keep the channel's others as they are.
    packages: Vec<PackageName>,
    /// The channel to publish on. It is required if the network has several.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// Keep building the channel's earlier releases.
    #[arg(long)]
    keep_previous: bool,
    #[command(flatten)]
    release: ReleaseArguments,
    #[command(flatten)]
    wait: WaitArguments,
    /// With --wait, exit with status 3 if any package of the release failed or is otherwise not
    /// installable. A yank or the need for a local build is no failure.
    #[arg(long, requires = "wait")]
    strict: bool,
}

/// The options of every command that signs a release.
#[derive(clap::Args)]
pub(crate) struct ReleaseArguments {
    #[command(flatten)]
    pub(super) publisher: PublisherArguments,
    /// A note that is stored with the release.
    #[arg(long, short, default_value = "", hide_default_value = true)]
    message: String,
    /// The number of days after which clients report the release as stale [default: 30].
    #[arg(
        long,
        value_name = "DAYS",
        value_parser = clap::value_parser!(u64).range(1..=3650),
    )]
    lifetime_days: Option<u64>,
    /// An operator that builds every disputed package, so that a waiver can name it [default: that
    /// of the previous release, unless its key has been replaced].
    #[arg(long, value_name = "NAME")]
    reference_operator: Option<OperatorName>,
    /// Remove the channel's packages that the new release lacks.
    #[arg(long, env = "HEARTH_ALLOW_REMOVALS", hide_env_values = true, value_parser = parse_consent)]
    allow_removals: bool,
}

/// An empty value is false, because CI systems give that for an unset variable.
fn parse_consent(text: &str) -> Result<bool, &'static str> {
    match text.to_ascii_lowercase().as_str() {
        "true" | "yes" | "on" | "1" => Ok(true),
        "false" | "no" | "off" | "0" | "" => Ok(false),
        _ => Err("expected true or false"),
    }
}

/// The options of every command that signs as a publisher.
#[derive(clap::Args)]
pub(crate) struct PublisherArguments {
    /// The publisher's private key.
    #[arg(
        long,
        alias = "key",
        env = "HEARTH_PUBLISHER_KEY_FILE",
        hide_env_values = true,
        value_name = "FILE"
    )]
    key_file: PathBuf,
    #[command(flatten)]
    pub(super) network: NetworkArguments,
}

impl PublisherArguments {
    pub(crate) fn connect(&self, context: &Context) -> anyhow::Result<(Network, Publisher)> {
        let network = self.network.connect(context)?;
        let key = hearth_io::key_file::read_key_file(&self.key_file)?;
        let publisher = Publisher::new(
            network.http.clone(),
            network.genesis.clone(),
            key,
            Default::default(),
        )
        .with_log(network.log.clone());
        Ok((network, publisher))
    }
}

impl ReleaseArguments {
    pub(crate) fn warn_if_reference_operator_is_dropped(
        &self,
        (charter, state): (&Charter, &LogState),
        channel: &ChannelName,
        context: &Context,
    ) {
        if let Some((_, release)) = state.releases.get(channel)
            && release.body.reference_operator.is_some()
            && self.reference_operator.is_none()
            && !charter.is_publisher(channel, &release.signer)
        {
            context.print_warning(format_args!(
                "the reference operator of {channel} release {} is not kept, because its key has been replaced; \
                 name one with --reference-operator",
                release.body.sequence
            ));
        }
    }

    pub(crate) fn to_options(&self, channel: ChannelName) -> PublishOptions {
        PublishOptions {
            message: self.message.clone(),
            lifetime: self
                .lifetime_days
                .map(|days| Duration::from_secs(days * SECONDS_PER_DAY)),
            reference_operator: self.reference_operator.clone(),
            removal_policy: if self.allow_removals {
                RemovalPolicy::Report
            } else {
                RemovalPolicy::Refuse
            },
            is_generated_input: hearth_debian::is_generated_input,
            ..PublishOptions::new(channel)
        }
    }
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    publication: Publication,
    package_count: usize,
    #[serde(skip)]
    import_count: u32,
    /// The version of each check of a replacement.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    check_versions: BTreeMap<Platform, String>,
    /// Present with `--wait`.
    status: Option<ReleaseStatus>,
}

/// What a release is made of, and where it goes.
struct Target<'a> {
    directory: &'a Path,
    packages: &'a [PackageName],
    channel: Option<ChannelName>,
    keep_previous: bool,
    /// A line that follows the message of the arguments.
    note: Option<String>,
}

/// Returns the report without a status, and a client for that.
async fn publish_target(
    target: Target<'_>,
    release: &ReleaseArguments,
    context: &Context,
) -> anyhow::Result<(Report, StatusClient)> {
    let (network, publisher) = release.publisher.connect(context)?;
    let (charter, state) = network.fetch_heads().await?;
    let channel = require_channel(target.channel, &charter)?;
    let collection = load_next_release(
        target.directory,
        target.packages,
        &network,
        (&charter, &state),
        &channel,
        context,
    )
    .await?;
    let networks = (&release.publisher.network, &network);
    let mut planned =
        plan_release(collection, networks, (&charter, &state), &channel, context).await?;
    keep_channel_fixes(
        &mut planned,
        networks,
        (&charter, &state),
        &channel,
        context,
    )
    .await?
    .map_err(RevertedFix::into_refusal)?;
    let check_versions = planned
        .list_checks()
        .map(|check| (check.recipe.platform.clone(), check.recipe.version.clone()))
        .collect();
    let collection = planned.collection;
    release.warn_if_reference_operator_is_dropped((&charter, &state), &channel, context);
    let latest_sequence = state
        .releases
        .get(&channel)
        .map_or(0, |(_, latest)| latest.body.sequence);
    let mut options = PublishOptions {
        supersedes_previous: !target.keep_previous,
        trailer: planned.trailer,
        fallbacks: planned.fallbacks,
        // The collection must not undo a release that was published while it was loaded.
        previous_sequence: Some(latest_sequence),
        ..release.to_options(channel)
    };
    if let Some(note) = target.note {
        let message = format!("{}\n{note}", options.message);
        options.message = message.trim_start().to_owned();
    }
    let mut bar = context.create_progress_bar();
    let report_upload = move |finished_count, total_count| {
        bar.update(
            finished_count,
            total_count,
            &format!("Uploaded {finished_count} of {total_count} sources"),
        );
    };
    let publication = publisher
        .publish_with_progress(&collection, &options, report_upload)
        .await
        .map_err(convert_publish_error)?;
    warn_of_removals(&publication, context);
    let packages = collection.get_graph().get_packages();
    let imports = packages
        .iter()
        .filter(|package| matches!(package.recipe.job, Job::Import(_)));
    let report = Report {
        publication,
        package_count: packages.len(),
        import_count: imports.count() as u32,
        check_versions,
        status: None,
    };
    Ok((
        report,
        StatusClient::new(network.http, &network.genesis, &charter),
    ))
}

/// Publishes all packages of `directory`, and prints the result if that is a new release. Returns its
/// sequence number.
pub(super) async fn publish_directory(
    directory: &Path,
    channel: Option<ChannelName>,
    note: Option<String>,
    release: &ReleaseArguments,
    context: &Context,
) -> anyhow::Result<u64> {
    let target = Target {
        directory,
        packages: &[],
        channel,
        keep_previous: false,
        note,
    };
    let (report, _) = publish_target(target, release, context).await?;
    if report.publication.is_new {
        context.print_report(&report, format_report)?;
    }
    Ok(report.publication.release.sequence)
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    context.block_on(async {
        let target = Target {
            directory: &arguments.directory,
            packages: &arguments.packages,
            channel: arguments.channel,
            keep_previous: arguments.keep_previous,
            note: None,
        };
        let (mut report, client) = publish_target(target, &arguments.release, context).await?;
        if !arguments.wait.wait {
            return context.print_report(&report, format_report);
        }
        context.print_progress(format_report(&report));
        let channel = report.publication.release.channel.clone();
        let wait = WaitArguments {
            import_count: report.import_count,
            ..arguments.wait
        };
        let query = ReleaseQuery {
            sequence: Some(report.publication.release.sequence),
            ..ReleaseQuery::default()
        };
        let logged = fetch_status(&client, &channel, &query, &wait, context).await?;
        report.status = Some(logged.status.clone());
        context.print_report(&report, format_report)?;
        require_finished(&logged)?;
        if arguments.strict {
            require_accepted(&logged.status)
        } else {
            Ok(())
        }
    })
}

/// Fails if a finished release has a package that is not installable, even with a local build. A
/// yank is the publisher's own decision, and no failure.
fn require_accepted(status: &ReleaseStatus) -> anyhow::Result<()> {
    let progress = &status.progress;
    let channel = &status.channel;
    let refused_count = progress.package_count.saturating_sub(
        progress.installable_count + progress.needs_local_build_count + progress.yanked_count,
    );
    if refused_count == 0 {
        return Ok(());
    }
    let packages = format_count(refused_count as usize, "package");
    let error = anyhow::anyhow!(
        "{packages} of {channel} release {} cannot be installed",
        status.sequence
    );
    Err(ExitStatus::Refused.wrap_with_hint(
        error,
        format!("`hearth status PACKAGE --channel {channel}` shows the cause"),
    ))
}

fn format_report(
    Report {
        publication,
        package_count,
        check_versions,
        status,
        ..
    }: &Report,
) -> String {
    let channel = &publication.release.channel;
    let sequence = publication.release.sequence;
    let packages = format_count(*package_count, "package");
    let format_check = |(platform, version)| {
        format!(
            "\nEarlier builds for {platform} get the fix once {CHECK_NAME} {version} is accepted"
        )
    };
    match status {
        Some(status) => format_status(status),
        None if publication.is_new => format!(
            "Published {channel} release {sequence}: {packages}; uploaded {}{}",
            format_count(publication.uploaded_recipe_count, "recipe"),
            String::from_iter(check_versions.iter().map(format_check)),
        ),
        None => format!("Unchanged: {channel} release {sequence} already has these {packages}"),
    }
}

pub(super) fn warn_of_removals(publication: &Publication, context: &Context) {
    let packages = &publication.removed_packages;
    if !packages.is_empty() {
        context.print_warning(format_args!(
            "removed {} from {}:\n{}",
            format_count(packages.len(), "package"),
            publication.release.channel,
            format_removals(packages)
        ));
    }
}

fn format_removals(packages: &[RemovedPackage]) -> String {
    let rows = packages
        .iter()
        .take(MAX_LISTED_REMOVAL_COUNT)
        .map(|package| {
            [
                format!("  {}", package.name),
                package.version.escape_debug().to_string(),
                package.platform.to_string(),
            ]
        });
    let table = format_table(rows);
    match packages.len().saturating_sub(MAX_LISTED_REMOVAL_COUNT) {
        0 => table.trim_end().to_owned(),
        count => format!("{}\n  and {count} more", table.trim_end()),
    }
}

pub(crate) fn convert_publish_error(error: PublishError) -> anyhow::Error {
    let (status, hint) = match error {
        PublishError::Log(error) => return convert_log_error(error),
        PublishError::UnknownChannel(_) | PublishError::NoRelease(_) => {
            (ExitStatus::InvalidInput, "check the channel's name")
        }
        PublishError::NotPublisher { .. } => (
            ExitStatus::Refused,
            "pass a publisher's key with --key-file",
        ),
        PublishError::UnknownOperator(_) => {
            (ExitStatus::InvalidInput, "check the name in the roster")
        }
        PublishError::UnknownPlatform { .. } => (
            ExitStatus::InvalidInput,
            "set `platform` to one that `hearth roster show` lists",
        ),
        PublishError::LostSource { .. } => (
            ExitStatus::Unavailable,
            "give the recipe a URL that serves the source, and publish again",
        ),
        PublishError::InvalidRelease(_) => (ExitStatus::Refused, "publish a corrected release"),
        PublishError::Regressed {
            ref regressions, ..
        } => {
            let rows = regressions.packages.iter().map(|(name, platform, status)| {
                let status = serde_json::json!(status)
                    .as_str()
                    .unwrap_or_default()
                    .to_owned();
                [format!("  {name}"), platform.to_string(), status]
            });
            let table = format_table(rows);
            if regressions
                .packages
                .iter()
                .any(|(.., status)| *status == PackageStatus::Yanked)
            {
                return ExitStatus::Refused.wrap_with_hint(
                    anyhow::anyhow!(
                        "the release has {}:\n{}",
                        format_count(regressions.count, "yanked or uninstallable package"),
                        table.trim_end()
                    ),
                    "publish other versions or withdraw the yanks, or pass --allow-regressions",
                );
            }
            let error = anyhow::anyhow!("{error}:\n{}", table.trim_end());
            return ExitStatus::Refused.wrap_with_hint(
                error,
                "wait for their builds or fix them, or pass --allow-regressions",
            );
        }
        PublishError::Removals { ref packages, .. } => {
            return ExitStatus::Refused.wrap_with_hint(
                anyhow::anyhow!("{error}:\n{}", format_removals(packages)),
                "pass --allow-removals to remove them; `hearth publish DIRECTORY NAME...` changes only the named packages",
            );
        }
        PublishError::UnknownAvailability(_) => (
            ExitStatus::Unavailable,
            "check that a mirror is running, or pass --allow-regressions",
        ),
        PublishError::OldFormat(_) => (ExitStatus::Refused, "publish its collection again first"),
        PublishError::OtherDomain { .. } => (
            ExitStatus::Refused,
            "`hearth publish` the collection on the target channel, which builds it again; or join \
             the channels with `hearth network propose-domain`, and publish on the source channel",
        ),
        PublishError::ReservedMessage => (ExitStatus::InvalidInput, "reword --message"),
        PublishError::MessageTooLong(_) => (ExitStatus::InvalidInput, "shorten --message"),
        PublishError::Conflict { .. } => (
            ExitStatus::Refused,
            "another release was published meanwhile; review it, then retry",
        ),
        PublishError::Upload(UploadError::Unavailable { .. }) => (
            ExitStatus::Unavailable,
            "a retry continues where this attempt stopped",
        ),
        PublishError::Upload(_) => (
            ExitStatus::Failure,
            "retry; if the source is a URL, delete the `downloads` directory of the cache first",
        ),
    };
    status.wrap_with_hint(error, hint)
}
