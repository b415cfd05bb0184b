//! Selects a release, fetches or waits for its status, and formats that.

use std::fmt::Write;
use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use futures::{FutureExt, StreamExt};
use hearth_api::log::LogState;
use hearth_api::status::{
    LoggedStatus, PackageReport, PackageStatus, Progress, ReleaseQuery, ReleaseStatus,
    StatusClient, format_yank,
};
use hearth_core::{ChannelName, Charter, OutputName};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_table};
use crate::network::{Network, convert_log_error};
use crate::progress::ProgressBar;

/// The delay after a poll that the log did not answer.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a wait continues while the log or every mirror is unavailable.
const MAX_OUTAGE: Duration = Duration::from_secs(120);
/// How long a wait continues while nothing can be built. It covers a restart of the builders.
const UNBUILDABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long after `--timeout` an unfinished poll is abandoned.
const LAST_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the polls may take with any `--timeout`, so that 0 gets an answer too.
const MIN_POLL_TIMEOUT: Duration = Duration::from_secs(5);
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
    /// Asks the log for the selected release.
    pub(crate) async fn select_release(
        self,
        network: Network,
        context: &Context,
    ) -> anyhow::Result<(StatusClient, ChannelName, ReleaseQuery)> {
        let (charter, state) = network.fetch_heads().await?;
        self.select_from_heads(&network, (&charter, &state), context)
    }

    pub(crate) fn select_from_heads(
        self,
        network: &Network,
        (charter, state): (&Charter, &LogState),
        context: &Context,
    ) -> anyhow::Result<(StatusClient, ChannelName, ReleaseQuery)> {
        let channel = network.select_channel(self.channel, charter, context)?;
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
            ..ReleaseQuery::default()
        };
        Ok((
            StatusClient::new(network.http.clone(), &network.genesis, charter),
            channel,
            query,
        ))
    }
}

#[derive(Default, clap::Args)]
pub(crate) struct WaitArguments {
    /// Wait until every package is installable or has a known reason not to be. The exit status is 3 if
    /// another release replaces an unfinished package first, or if the rest has been unbuildable for 60 s.
    #[arg(long)]
    pub(crate) wait: bool,
    /// Stop waiting after this many seconds, with exit status 4.
    #[arg(long, requires = "wait", value_name = "SECONDS")]
    pub(crate) timeout: Option<u64>,
    /// The part of `timeout` that earlier requests have used.
    #[arg(skip)]
    pub(crate) elapsed_time: Duration,
    /// The release's imports, which the progress bar does not count, or 0 if they are not known.
    #[arg(skip)]
    pub(crate) import_count: u32,
}

impl WaitArguments {
    fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.unwrap_or(u64::MAX))
    }

    fn compute_remaining_time(&self) -> Duration {
        self.get_timeout().saturating_sub(self.elapsed_time)
    }

    /// Returns the time after which unfinished requests are abandoned.
    pub(crate) fn compute_max_duration(&self) -> Duration {
        self.compute_remaining_time()
            .saturating_add(LAST_POLL_TIMEOUT)
            .max(MIN_POLL_TIMEOUT)
    }
}

/// Returns the status at once, or after waiting with a progress bar, as `wait` says.
pub(crate) async fn fetch_status(
    client: &StatusClient,
    channel: &ChannelName,
    query: &ReleaseQuery,
    wait: &WaitArguments,
    context: &Context,
) -> anyhow::Result<LoggedStatus> {
    if !wait.wait {
        return fetch_current_status(client, channel, query).await;
    }
    let timeout = wait.compute_remaining_time();
    let mut outage = None;
    let result = tokio::time::timeout(
        wait.compute_max_duration(),
        wait_for_release(
            client,
            channel,
            query,
            timeout,
            wait.import_count,
            &mut outage,
            context,
        ),
    )
    .await;
    if let Ok(Some(result)) = result.map(Result::transpose) {
        return result;
    }
    Err(outage.unwrap_or_else(|| {
        ExitStatus::Unavailable.wrap_with_hint(
            anyhow!(
                "the release is not installable after {} s",
                wait.get_timeout().as_secs()
            ),
            "`hearth status` shows what it waits for",
        )
    }))
}

pub(crate) async fn fetch_current_status(
    client: &StatusClient,
    channel: &ChannelName,
    query: &ReleaseQuery,
) -> anyhow::Result<LoggedStatus> {
    let result = client.fetch_logged_status(channel, query).await;
    let mut logged = result
        .map_err(convert_log_error)?
        .map_err(convert_unknown_name)?;
    let is_settled = logged.status.progress.is_settled();
    let (availability, mut planned) =
        tokio::join!(client.fetch_availability(&logged, query), async {
            if is_settled {
                None
            } else {
                client.fetch_planner_status(channel, query).await
            }
        });
    logged.status.apply_availability(availability.as_ref());
    // Only the planner knows whether an output that no mirror has is lost.
    if is_settled && availability.is_some_and(|each| each.unavailable_count > 0) {
        planned = client.fetch_planner_status(channel, query).await;
    }
    if let Some(planned) = planned {
        logged.status.add_planner_details(&planned);
    }
    Ok(logged)
}

/// Since when the planner has reported the same counts.
#[derive(Default)]
struct UnbuildableTimer(Option<(Progress, Instant)>);

impl UnbuildableTimer {
    /// Returns whether `progress` is unbuildable, and has not changed for [`UNBUILDABLE_TIMEOUT`].
    fn check_expiry(&mut self, progress: Progress, now: Instant) -> bool {
        self.0.take_if(|(previous, _)| *previous != progress);
        let (_, changed_at) = self.0.get_or_insert((progress, now));
        progress.is_unbuildable() && now - *changed_at >= UNBUILDABLE_TIMEOUT
    }
}

/// Returns `None` after `timeout` or [`MAX_OUTAGE`]. It keeps the error of the last finished poll in `outage`.
async fn wait_for_release(
    client: &StatusClient,
    channel: &ChannelName,
    query: &ReleaseQuery,
    timeout: Duration,
    import_count: u32,
    outage: &mut Option<anyhow::Error>,
    context: &Context,
) -> anyhow::Result<Option<LoggedStatus>> {
    let started_at = Instant::now();
    let mut bar = context.create_progress_bar();
    let mut last_answer_at = started_at;
    let mut unbuildable_timer = UnbuildableTimer::default();
    // A request to a distant planner lasts for several polls of the log.
    let poll_planner = |()| client.poll_planner_status(channel, query);
    let mut planner_reports = pin!(futures::stream::repeat(()).then(poll_planner).peekable());
    loop {
        let is_last_poll = started_at.elapsed() >= timeout;
        let answer = tokio::select! {
            answer = client.poll_logged_status(channel, query) => answer,
            answer = planner_reports.as_mut().peek().map(drop).then(|()| std::future::pending()) => answer,
        };
        let (result, poll_delay) = match answer {
            // A wait does not time out on a report that may be outdated.
            Ok((Ok(logged), delay)) if !logged.has_ended() && is_last_poll => {
                (client.fetch_logged_status(channel, query).await, delay)
            }
            Ok((logged, delay)) => (Ok(logged), delay),
            Err(error) => (Err(error), RETRY_DELAY),
        };
        let next_poll_time =
            Instant::now() + poll_delay.min(timeout.saturating_sub(started_at.elapsed()));
        *outage = match result {
            Err(error) => Some(convert_log_error(error)),
            Ok(logged) => {
                let mut logged = logged.map_err(convert_unknown_name)?;
                let is_abandoned = logged.status.progress.abandoned_count > 0;
                let has_ended = logged.has_ended();
                let availability = if has_ended {
                    client.fetch_availability(&logged, query).await
                } else {
                    None
                };
                let status = &mut logged.status;
                status.apply_availability(availability.as_ref());
                if is_abandoned || has_ended && status.progress.accepted_count == 0 {
                    return Ok(Some(logged));
                }
                if let Ok(Some(Some(planned))) =
                    timeout_at(next_poll_time, planner_reports.next()).await
                {
                    status.add_planner_details(&planned);
                    if unbuildable_timer.check_expiry(status.progress, Instant::now()) {
                        // A poll's report is unsigned, and may be outdated.
                        let current = fetch_current_status(client, channel, query).await;
                        if let Ok(current) = current
                            && current.status.progress.is_unbuildable()
                        {
                            return Ok(Some(current));
                        }
                        unbuildable_timer = UnbuildableTimer::default();
                    }
                }
                // The packages that need a lost output would never become installable.
                if has_ended && status.progress.lost_count > 0 {
                    return Ok(Some(logged));
                }
                draw_progress(&mut bar, status, import_count);
                // A mirror restores an evicted output of a superseded release only for an install.
                (has_ended && (availability.is_none() || status.is_superseded)).then(|| {
                    let packages =
                        format_count(status.progress.accepted_count as usize, "accepted package");
                    let error = match availability {
                        Some(_) => anyhow!("no mirror serves {packages}"),
                        None => anyhow!(
                            "no mirror answered, so it is not known whether one serves {packages}"
                        ),
                    };
                    ExitStatus::Unavailable.wrap_with_hint(error, "check that a mirror is running")
                })
            }
        };
        if outage.is_none() {
            last_answer_at = Instant::now();
        }
        if is_last_poll || last_answer_at.elapsed() > MAX_OUTAGE {
            return Ok(None);
        }
        sleep_until(next_poll_time).await;
    }
}

fn convert_unknown_name(message: String) -> anyhow::Error {
    ExitStatus::InvalidInput.wrap_with_hint(
        anyhow!(message),
        "`hearth search` lists the packages of a channel",
    )
}

/// Returns how many of the packages besides `import_count` imports are known to be settled, and their number.
fn count_builds(progress: Progress, import_count: u32) -> (u32, u32) {
    let build_count = progress.package_count.saturating_sub(import_count);
    (
        build_count.saturating_sub(progress.count_open()),
        build_count,
    )
}

fn draw_progress(bar: &mut ProgressBar, status: &ReleaseStatus, import_count: u32) {
    let progress = status.progress;
    let open_count = progress.count_open();
    let (finished_count, build_count) = count_builds(progress, import_count);
    // Mirrors are not asked before the log has settled.
    let mut message = format_progress(
        status,
        match open_count {
            0 if !status.is_availability_unknown => PackageStatus::Installable,
            _ => PackageStatus::Accepted,
        },
    );
    if import_count > 0 {
        message = format!(
            "{finished_count} of {build_count} builds finished; with the imports, {message}"
        );
    }
    bar.update(finished_count.into(), build_count.into(), &message);
}

/// Fails if a wait ended although the release will not be finished.
pub(crate) fn require_finished(LoggedStatus { status, .. }: &LoggedStatus) -> anyhow::Result<()> {
    let release = format!("{} release {}", status.channel, status.sequence);
    let (error, hint) = match &status.error {
        Some(cause) => (
            anyhow!("{release} cannot be built: {cause}"),
            "publish a corrected release".to_owned(),
        ),
        None if status.progress.is_unbuildable() => (
            anyhow!(
                "{release} is not finished: no machine can build {}",
                format_count(status.progress.unbuildable_count as usize, "package")
            ),
            "the scheduler keeps trying; `hearth status PACKAGE` shows the cause".to_owned(),
        ),
        None if status.progress.abandoned_count == 0 => return Ok(()),
        None if status.is_superseded => (
            anyhow!("{release} was superseded before it was built"),
            format!(
                "`hearth status --channel {} --wait` waits for the latest release",
                status.channel
            ),
        ),
        None => (
            anyhow!("{release} has an older format version, which is no longer built"),
            "publish its collection again".to_owned(),
        ),
    };
    Err(ExitStatus::Refused.wrap_with_hint(error, hint))
}

/// Starts with the count of `leading_status`, and leaves out the other counts that are 0.
fn format_progress(status: &ReleaseStatus, leading_status: PackageStatus) -> String {
    let progress = &status.progress;
    let mut text = String::new();
    for (counted_status, count) in progress.list_counts() {
        let label = match counted_status {
            _ if counted_status == leading_status => {
                let total_count = progress.package_count;
                let name = leading_status.as_str();
                text.insert_str(0, &format!("{count} of {total_count} packages {name}"));
                continue;
            }
            _ if count == 0 => continue,
            PackageStatus::Accepted => "accepted but not served by a mirror",
            PackageStatus::NeedsLocalBuild => "with a local build",
            other => other.as_str(),
        };
        let _ = write!(text, ", {count} {label}");
    }
    if status.is_pending {
        text += "; the log is still applying the release";
    }
    if let Some(remaining_ms) = status
        .estimated_remaining_ms
        .filter(|remaining_ms| *remaining_ms >= 1000 && !progress.is_settled())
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
    let summary = match &status.error {
        Some(cause) => cause.clone(),
        None if status.is_availability_unknown => format!(
            "{}; no mirror answered, so it is not known which are installable",
            format_progress(status, PackageStatus::Accepted)
        ),
        None => format_progress(status, PackageStatus::Installable),
    };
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
    if !status.lost.is_empty() {
        text += "\nLost:\n";
        let format_lost = |each: &PackageReport| {
            [
                format!("  {}", each.name),
                each.detail.clone().unwrap_or_default(),
            ]
        };
        text += &format_table(status.lost.iter().take(MAX_SHOWN_COUNT).map(format_lost));
    }
    if !status.yanks.is_empty() {
        text += "\nYanks:\n";
    }
    for yank in &status.yanks {
        let _ = writeln!(text, "  {}", format_yank(yank));
    }
    text
}

fn format_row(package: &PackageReport) -> [String; 4] {
    [
        format!("  {}", package.name),
        package.status.as_str().to_owned(),
        format_count(package.dependent_count as usize, "dependent"),
        package.detail.clone().unwrap_or_default(),
    ]
}

fn format_package(package: &PackageReport) -> String {
    let mut text = format!("\n{}", format_table([format_row(package)]).trim_start());
    if let Some(action) = package.action {
        let _ = writeln!(text, "  action   {action}");
    }
    if !package.unbound_outputs.is_empty() {
        let names = Vec::from_iter(package.unbound_outputs.iter().map(OutputName::as_str));
        let _ = writeln!(
            text,
            "  outputs that are not accepted: {}",
            names.join(", ")
        );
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn imports_are_no_progress() {
        for (building_count, expected) in [(255, 0), (10, 0), (4, 6), (0, 10)] {
            let progress = Progress {
                package_count: 255,
                building_count,
                installable_count: 255 - building_count,
                ..Progress::default()
            };
            assert_eq!(count_builds(progress, 245), (expected, 10));
        }
    }

    #[test]
    fn wait_ends_once_the_rest_has_stayed_unbuildable() {
        let start = Instant::now();
        let mut timer = UnbuildableTimer::default();
        for (seconds, building_count, expected) in [
            (0, 0, false),
            (59, 0, false),
            (60, 1, false),
            (200, 1, false),
            (201, 0, false),
            (261, 0, true),
        ] {
            let progress = Progress {
                building_count,
                unbuildable_count: 1,
                waiting_count: 2,
                ..Progress::default()
            };
            let now = start + Duration::from_secs(seconds);
            assert_eq!(
                timer.check_expiry(progress, now),
                expected,
                "at {seconds} s"
            );
        }
    }
}
