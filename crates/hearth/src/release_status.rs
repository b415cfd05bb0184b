//! Selects a release, waits for a scheduler's report on it, and formats that.

use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use hearth_api::status::{PackageReport, ReleaseQuery, ReleaseStatus};
use hearth_collection::{StatusClient, StatusError};
use hearth_core::{ChannelName, PackageName};
use hearth_io::WithHint;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::{format_count, format_table};
use crate::network::Network;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a wait continues while no scheduler answers. It covers a failover and a log replay.
const MAX_OUTAGE: Duration = Duration::from_secs(120);
/// The number of packages in each list of the text report.
const MAX_SHOWN_COUNT: usize = 10;

#[derive(clap::Args)]
pub(crate) struct StatusArguments {
    /// The channel of the release [default: the channel that `init` set, or the only one].
    #[arg(long)]
    pub(crate) channel: Option<ChannelName>,
    /// The sequence number of the release [default: the latest].
    #[arg(long, value_name = "SEQUENCE")]
    pub(crate) release: Option<u64>,
}

impl StatusArguments {
    /// Asks the log for the selected release, and then a scheduler for its status.
    pub(crate) async fn fetch_release_status(
        self,
        network: Network,
        package: Option<PackageName>,
        wait: &WaitArguments,
        context: &Context,
    ) -> anyhow::Result<ReleaseStatus> {
        let (charter, state) = network.fetch_heads().await?;
        let channel = network.select_channel(self.channel, &charter, context)?;
        let latest_sequence = state
            .releases
            .get(&channel)
            .map_or(0, |(_, release)| release.body.sequence);
        let sequence = self.release.unwrap_or(latest_sequence.max(1));
        if !(1..=latest_sequence).contains(&sequence) {
            let error = anyhow!("channel {channel} has no release {sequence}");
            let hint = match latest_sequence {
                0 => "publish one with `hearth publish DIRECTORY`".to_owned(),
                _ => format!("the latest release is {latest_sequence}"),
            };
            return Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint));
        }
        let query = ReleaseQuery {
            sequence: Some(sequence),
            package,
        };
        let client = StatusClient::new(network.http, &charter);
        fetch_status(&client, &channel, &query, wait, context).await
    }
}

#[derive(Default, clap::Args)]
pub(crate) struct WaitArguments {
    /// Wait until every package is installable or has a known reason not to be. The exit status is 3 if
    /// another release supersedes this one first.
    #[arg(long)]
    pub(crate) wait: bool,
    /// Stop waiting after this many seconds, with exit status 4.
    #[arg(long, requires = "wait", value_name = "SECONDS")]
    pub(crate) timeout: Option<u64>,
}

/// Returns the status at once, or after waiting with a progress bar, as `wait` says.
pub(crate) async fn fetch_status(
    client: &StatusClient,
    channel: &ChannelName,
    query: &ReleaseQuery,
    wait: &WaitArguments,
    context: &Context,
) -> anyhow::Result<ReleaseStatus> {
    let started_at = Instant::now();
    let mut last_answer_at = started_at;
    let mut bar = context.create_progress_bar();
    loop {
        match client.fetch_status(channel, query).await {
            Ok(status) if !wait.wait || is_final(&status) => return Ok(status),
            Ok(status) => {
                last_answer_at = Instant::now();
                let progress = status.progress;
                let settled_count = progress
                    .package_count
                    .saturating_sub(progress.waiting_count)
                    .saturating_sub(progress.building_count);
                bar.update(
                    settled_count.into(),
                    progress.package_count.into(),
                    &format_progress(&status),
                );
            }
            Err(error @ StatusError::UnknownPackage(_)) => {
                return Err(error)
                    .with_hint("`hearth search` lists the packages of a channel")
                    .with_exit_status(ExitStatus::InvalidInput);
            }
            Err(error) => {
                // A scheduler reads a new release within milliseconds, but not at once.
                let max_outage = if wait.wait {
                    MAX_OUTAGE
                } else {
                    5 * POLL_INTERVAL
                };
                if last_answer_at.elapsed() > max_outage {
                    return Err(error)
                        .with_hint("check that a scheduler is running")
                        .with_exit_status(ExitStatus::Unavailable);
                }
            }
        }
        if let Some(timeout) = wait
            .timeout
            .filter(|timeout| started_at.elapsed().as_secs() >= *timeout)
        {
            return Err(anyhow!("the release is still building after {timeout} s"))
                .with_hint("`hearth status` shows what it waits for")
                .with_exit_status(ExitStatus::Unavailable);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A superseded release may never settle, because nothing new is scheduled for it.
fn is_final(status: &ReleaseStatus) -> bool {
    status.progress.is_settled() || status.is_superseded || status.error.is_some()
}

/// Fails if a wait ended although the release will not be finished.
pub(crate) fn require_finished(status: &ReleaseStatus) -> anyhow::Result<()> {
    let release = format!("{} release {}", status.channel, status.sequence);
    let (error, hint) = match &status.error {
        Some(cause) => (
            anyhow!("{release} cannot be built: {cause}"),
            "publish a corrected release".to_owned(),
        ),
        None if status.progress.is_settled() => return Ok(()),
        None => (
            anyhow!("{release} was superseded before it was built"),
            format!(
                "`hearth status --channel {} --wait` waits for the latest release",
                status.channel
            ),
        ),
    };
    Err(ExitStatus::Refused.wrap_with_hint(error, hint))
}

fn format_progress(status: &ReleaseStatus) -> String {
    let progress = &status.progress;
    let mut text = format!(
        "{} of {} packages installable",
        progress.installable_count, progress.package_count
    );
    let counts = [
        (progress.building_count, "building"),
        (progress.waiting_count, "waiting"),
        (progress.disputed_count, "disputed"),
        (progress.failed_count, "failed"),
        (progress.inconclusive_count, "inconclusive"),
        (progress.blocked_count, "blocked"),
    ];
    for (count, label) in counts.into_iter().filter(|(count, _)| *count > 0) {
        let _ = write!(text, ", {count} {label}");
    }
    if let Some(remaining_ms) = status
        .estimated_remaining_ms
        .filter(|_| !progress.is_settled())
    {
        let remaining = indicatif::HumanDuration(Duration::from_millis(remaining_ms));
        let _ = write!(text, "; about {remaining} left");
    }
    text
}

pub(crate) fn format_status(status: &ReleaseStatus) -> String {
    let superseded = if status.is_superseded {
        " (superseded)"
    } else {
        ""
    };
    let summary = status
        .error
        .clone()
        .unwrap_or_else(|| format_progress(status));
    let mut text = format!(
        "{} release {}{superseded}: {summary}\n",
        status.channel, status.sequence
    );
    if let Some(package) = &status.package {
        text += &format_package(package);
    }
    for (title, packages) in [
        ("Blockers", &status.blockers),
        ("Building", &status.building),
    ] {
        if !packages.is_empty() {
            let _ = write!(text, "\n{title}:\n");
            text += &format_table(packages.iter().take(MAX_SHOWN_COUNT).map(format_row));
        }
        if packages.len() > MAX_SHOWN_COUNT {
            text += "  (--json lists more)\n";
        }
    }
    text
}

fn format_row(package: &PackageReport) -> [String; 4] {
    [
        format!("  {}", package.name),
        format!("{:?}", package.status).to_lowercase(),
        format_count(package.dependent_count as usize, "dependent"),
        package.detail.clone().unwrap_or_default(),
    ]
}

fn format_package(package: &PackageReport) -> String {
    let mut text = format!("\n{}", format_table([format_row(package)]).trim_start());
    if let Some(action) = package.action {
        let _ = writeln!(text, "  action   {action}");
    }
    for (label, reports) in [("output", &package.outputs), ("failure", &package.failures)] {
        for report in reports {
            let operators: Vec<_> = report.operators.iter().map(|name| name.as_str()).collect();
            let _ = writeln!(
                text,
                "  {label:8} {:.16} by {}",
                report.blob.id,
                operators.join(", ")
            );
        }
    }
    text
}
