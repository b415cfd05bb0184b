use std::sync::Arc;

use hearth_client::{Client, ClientError, InstallOptions, InstallReport, PackageChange, Reporter};
use hearth_core::{OutputRef, PackageName};
use indicatif::DecimalBytes;

use crate::client::{ProfileArguments, convert_install_error, open_client, warn_of_old_format};
use crate::context::Context;
use crate::exit::{get_exit_status, replace_message};
use crate::format::format_count;
use crate::freshness::{format_time, print_freshness};
use crate::launch::warn_of_conflicts;
use crate::replacement::{format_affected_packages, format_replacement};
use crate::reporter::ProgressReporter;
use crate::selection::{QueryArguments, SourceArguments};

/// Verify packages and install them with everything that they need at run time.
///
/// Every action of the build graph must satisfy the policy, and every byte must match its hash.
/// Either all packages are installed or none is. Other installed packages do not change.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The packages to install. `PACKAGE:OUTPUT` selects another output than `out`, such as `doc`.
    #[arg(required = true)]
    packages: Vec<OutputRef>,
    #[command(flatten)]
    selection: SelectionArguments,
}

/// The options that `install` and `upgrade` share.
#[derive(clap::Args)]
pub(crate) struct SelectionArguments {
    #[command(flatten)]
    query: QueryArguments,
    #[command(flatten)]
    change: ChangeArguments,
    #[command(flatten)]
    profile: ProfileArguments,
}

/// The options that `install`, `upgrade` and `sync` share.
#[derive(clap::Args)]
pub(crate) struct ChangeArguments {
    /// Build the outputs that do not reproduce on this machine, without asking.
    #[arg(long)]
    build_locally: bool,
    /// Install versions that their publisher has yanked.
    #[arg(long)]
    allow_yanked: bool,
    #[command(flatten)]
    sources: SourceArguments,
}

impl SelectionArguments {
    /// Applies `operation`, which installs or upgrades, to `packages` and prints its report.
    pub(crate) fn change_profile(
        self,
        packages: Vec<OutputRef>,
        context: &Context,
        operation: impl AsyncFnOnce(
            &Client,
            &InstallOptions,
            Arc<dyn Reporter>,
        ) -> Result<InstallReport, ClientError>,
    ) -> anyhow::Result<InstallReport> {
        let options = InstallOptions {
            profile: self.profile.open_for_change(context)?.get_name().clone(),
            channel: self.query.channel,
            release_sequence: self.query.release,
            ..InstallOptions::new(packages)
        };
        self.change
            .change_profile(options, self.query.policy.as_deref(), context, operation)
    }
}

impl ChangeArguments {
    /// Runs `operation` with these sources and consents, and prints its report.
    pub(crate) fn change_profile(
        self,
        mut options: InstallOptions,
        policy: Option<&str>,
        context: &Context,
        operation: impl AsyncFnOnce(
            &Client,
            &InstallOptions,
            Arc<dyn Reporter>,
        ) -> Result<InstallReport, ClientError>,
    ) -> anyhow::Result<InstallReport> {
        // Huge pages double the resident memory of a short, many-threaded run and do not speed it
        // up (journal/install-pipeline.md). A kernel that refuses this only costs memory.
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        let mut client = open_client(context, policy)?;
        self.sources.apply_to(client.get_settings_mut())?;
        options.builds_locally = self.build_locally;
        options.allows_yanked = self.allow_yanked;
        let reporter = Arc::new(ProgressReporter::new(context));
        let mut report = context.block_on(async {
            let result = operation(&client, &options, reporter).await;
            result.map_err(|error| convert_install_error(error, &options))
        })?;
        print_install_report(&report, context)?;
        let mut errors: Vec<_> = report
            .skipped
            .drain(..)
            .map(|skipped| {
                (
                    skipped.packages,
                    convert_install_error(skipped.error, &options),
                )
            })
            .collect();
        // The last error sets the exit status, and one that a retry may fix has the highest.
        errors.sort_by_key(|(_, error)| get_exit_status(error) as u8);
        for (packages, error) in &errors {
            let names: Vec<_> = packages.iter().map(PackageName::as_str).collect();
            context.print_warning(format_args!(
                "did not upgrade {}: {error:#}",
                names.join(", ")
            ));
        }
        let package_count = errors.iter().map(|(packages, _)| packages.len()).sum();
        errors.pop().map_or(Ok(report), |(_, error)| {
            let count = format_count(package_count, "package");
            Err(replace_message(
                &error,
                format!("{count} could not be upgraded"),
            ))
        })
    }
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        packages,
        selection,
    } = arguments;
    selection
        .change_profile(packages, context, Client::install)
        .map(drop)
}

fn print_install_report(report: &InstallReport, context: &Context) -> anyhow::Result<()> {
    if report.packages.is_empty() && report.skipped.is_empty() {
        context.print_progress(format_args!("Profile {} has no packages", report.profile));
    }
    for source in &report.sources {
        // A healthy source times out too if the client's own link is slow.
        if let Some(failure) = &source.failure
            && *failure != hearth_transfer::Failure::Slow
        {
            context.print_warning(format_args!("bypassed {}, which {failure}", source.source));
        }
    }
    for (package, operator) in &report.waived_packages {
        context.print_warning(format_args!(
            "{package} is disputed and waived: its output depends on operator {operator} alone"
        ));
    }
    for release in &report.releases {
        let channel = &release.channel;
        let sequence = release.sequence;
        print_freshness(
            (channel, sequence),
            release.freshness,
            release.cosigned_at,
            context,
        );
        if release.freshness == hearth_verify::Freshness::Current {
            context.print_warning(format_args!(
                "{channel} release {sequence} is unconfirmed, because the log did not answer: it \
                 may not be the latest, and may have yanked versions; its evidence is of {}",
                format_time(release.cosigned_at)
            ));
        }
        if release.is_stale {
            context.print_warning(format_args!(
                "{channel} release {sequence} is stale: it has expired, and the sources may be \
                 hiding a newer one"
            ));
        }
        if !release.has_trust_domain {
            warn_of_old_format(channel, sequence, context);
        }
        if let Some(risk) = release.excess_forgery_risk {
            context.print_warning(format_args!(
                "under this policy, colluders can forge each action with probability {risk:.1e}"
            ));
        }
        if release.action_count > 0 {
            context.print_progress(format_args!(
                "Verified {} of {channel} release {sequence}",
                format_count(release.action_count, "action")
            ));
        }
    }
    if report.fetched_blob_count > 0 {
        let blobs = format_count(report.fetched_blob_count, "output");
        context.print_progress(format_args!(
            "Fetched {blobs}, {}",
            DecimalBytes(report.fetched_bytes)
        ));
    }
    let is_latest = report
        .releases
        .iter()
        .all(|release| release.freshness.is_conclusive());
    report
        .yanks
        .iter()
        .for_each(|yank| context.print_warning(yank));
    for warning in report
        .replacement_warnings
        .iter()
        .chain(&format_affected_packages(&report.affected_packages))
    {
        context.print_warning(warning);
    }
    warn_of_conflicts(&report.conflicts, context);
    context.print_report(report, |report| {
        report
            .packages
            .iter()
            .map(|change| format_change(change, is_latest))
            .collect()
    })
}

fn format_change(change: &PackageChange, is_latest: bool) -> String {
    let PackageChange { name, version, .. } = change;
    let text = match &change.previous_version {
        None => format!("Installed {name} {version}"),
        Some(previous) if previous != version => format!("Changed {name} {previous} -> {version}"),
        Some(_) if change.is_changed && change.replacement.is_some() => {
            format!("Updated {name} {version}")
        }
        Some(_) if change.is_reverted => {
            format!("Reverted {name} {version} to the libraries that it was built with")
        }
        Some(_) if change.is_changed => format!("Rebuilt {name} {version}"),
        Some(_) if change.is_pinned => format!("Pinned {name} {version}"),
        Some(_) if is_latest => format!("Unchanged {name} {version}"),
        Some(_) => format!("Kept {name} {version}"),
    };
    let suffix = if change.is_built_locally {
        " (built locally)"
    } else {
        ""
    };
    let replacement = change
        .replacement
        .iter()
        .map(|replacement| format!(" ({})", format_replacement(replacement)));
    format!(
        "{}{suffix}{}",
        text.trim_end(),
        String::from_iter(replacement)
    )
    .replace('\n', "\\n")
        + "\n"
}
