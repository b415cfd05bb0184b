use std::cmp::Reverse;
use std::fmt::Write;
use std::time::Duration;

use anyhow::anyhow;
use hearth_api::status::{Dispute, DisputeCost, ReleaseDisputes, ReleaseStatus};
use hearth_core::{ChannelName, OutputName};
use hearth_inspect::{FailureCauses, FailureGroup};
use hearth_transfer::{Fetcher, Source};
use indicatif::HumanDuration;
use serde::Serialize;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_names, format_release_options, format_table};
use crate::network::NetworkArguments;
use crate::release_status::{StatusArguments, WaitArguments, fetch_status};

/// The time for the downloads of all failure logs.
const FAILURE_LOG_TIMEOUT: Duration = Duration::from_secs(30);

/// List the packages of a release that fail or do not reproduce, the most costly first.
///
/// Those that block others come first. The rest are ranked by the time of their local build,
/// multiplied by the demand of the packages that need it. `why` verifies one package.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    release: StatusArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Serialize)]
struct Report {
    channel: ChannelName,
    release_sequence: u64,
    /// It may exceed the length of `disputes`.
    dispute_count: u32,
    blocked_count: u32,
    needs_local_build_count: u32,
    disputes: Vec<Dispute>,
    /// The largest first.
    failure_groups: Vec<FailureGroup>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { release, network } = arguments;
    let options = format_release_options(release.channel.as_ref(), release.release);
    let network = network.connect(context)?;
    let (status, ranking, failure_groups) = context.block_on(async {
        let (charter, _) = network.fetch_heads().await?;
        let sources = Source::list_nodes(&charter, str::to_owned);
        let fetcher = Fetcher::new(network.http.clone(), sources);
        let (client, channel, query) = release.select_release(network, context).await?;
        let logged = fetch_status(
            &client,
            &channel,
            &query,
            &WaitArguments::default(),
            context,
        )
        .await?;
        let ranking = client.fetch_disputes(&logged).await;
        // Without a mirror, each download would wait for the timeout.
        let timeout = ranking
            .as_ref()
            .map_or(Duration::ZERO, |_| FAILURE_LOG_TIMEOUT);
        let failure_groups = FailureCauses::default()
            .group_failures(&fetcher, &logged.status.blockers, timeout)
            .await;
        Ok((logged.status, ranking, failure_groups))
    })?;
    let is_complete = ranking.is_some();
    let report = create_report(status, ranking.unwrap_or_default(), failure_groups);
    if is_complete || !report.disputes.is_empty() {
        context.print_report(&report, |report| format_report(report, &options))?;
    }
    if !is_complete {
        let error =
            anyhow!("it is not known which packages do not reproduce: no mirror is current");
        return Err(ExitStatus::Unavailable.wrap_with_hint(error, "check that a mirror is running"));
    }
    Ok(())
}

fn create_report(
    mut status: ReleaseStatus,
    ranking: ReleaseDisputes,
    failure_groups: Vec<FailureGroup>,
) -> Report {
    status.building.retain(|package| package.is_unbuildable);
    let progress = status.progress;
    let counts = [
        progress.disputed_count,
        progress.inconclusive_count,
        progress.failed_count,
        progress.unbuildable_count,
        ranking.dispute_count,
    ];
    status.blockers.append(&mut status.building);
    status
        .blockers
        .sort_by_key(|package| (Reverse(package.dependent_count), package.name.clone()));
    let blockers = status.blockers.into_iter().map(|package| Dispute {
        package,
        cost: None,
    });
    Report {
        channel: status.channel,
        release_sequence: status.sequence,
        dispute_count: counts.into_iter().fold(0, u32::saturating_add),
        blocked_count: progress.blocked_count,
        needs_local_build_count: progress.needs_local_build_count,
        disputes: blockers.chain(ranking.disputes).collect(),
        failure_groups,
    }
}

fn format_report(report: &Report, options: &str) -> String {
    let release = format!("{} release {}", report.channel, report.release_sequence);
    if report.disputes.is_empty() {
        return format!("No package of {release} is disputed, inconclusive or failed");
    }
    let blocker_count = report.disputes.partition_point(|each| each.cost.is_none());
    let (blockers, others) = report.disputes.split_at(blocker_count);
    let mut text = String::new();
    if !blockers.is_empty() {
        let header = ["PACKAGE", "STATUS", "BLOCKS", "OUTPUTS", ""].map(str::to_owned);
        text += &format_table(
            [header]
                .into_iter()
                .chain(blockers.iter().map(format_blocker)),
        );
        let blocked = format_count(report.blocked_count as usize, "other package");
        let _ = writeln!(text, "They block {blocked} of {release}.");
    }
    if !report.failure_groups.is_empty() {
        let header = ["FAILED", "PACKAGES", "CAUSE"].map(str::to_owned);
        let rows = report.failure_groups.iter().map(format_failure_group);
        text += &format_table([header].into_iter().chain(rows));
    }
    if !others.is_empty() {
        let header = [
            "PACKAGE",
            "SETTLED BY",
            "LOCAL OUTPUTS",
            "BUILD TIME",
            "NEEDED BY",
            "DEMAND",
        ]
        .map(str::to_owned);
        text += &format_table(
            [header]
                .into_iter()
                .chain(others.iter().filter_map(format_cost)),
        );
        let packages = format_count(report.needs_local_build_count as usize, "package");
        let _ = writeln!(
            text,
            "A local build is needed to install all outputs of {packages} of {release}."
        );
        let is_wasted =
            |each: &&Dispute| each.cost.as_ref().is_some_and(|cost| cost.is_serial_wasted);
        let names = Vec::from_iter(
            others
                .iter()
                .filter(is_wasted)
                .map(|each| each.package.name.as_str()),
        );
        if !names.is_empty() {
            let _ = writeln!(
                text,
                "The serial round settled nothing for {}: the recipe line `skip_serial = true` saves it.",
                names.join(", ")
            );
        }
    }
    if report.dispute_count as usize > report.disputes.len() {
        let _ = writeln!(
            text,
            "These are the first {} of {}.",
            report.disputes.len(),
            report.dispute_count
        );
    }
    text + &format!(
        "`hearth diff PACKAGE{options}` shows the bytes that differ, and `hearth logs PACKAGE{options}` the build log."
    )
}

fn format_blocker(Dispute { package, .. }: &Dispute) -> [String; 5] {
    [
        package.name.to_string(),
        package.status.as_str().to_owned(),
        package.dependent_count.to_string(),
        package.outputs.len().to_string(),
        package.detail.clone().unwrap_or_default(),
    ]
}

fn format_failure_group(group: &FailureGroup) -> [String; 3] {
    [
        group.packages.len().to_string(),
        format_names(&group.packages),
        group.get_cause().to_owned(),
    ]
}

fn format_cost(dispute: &Dispute) -> Option<[String; 6]> {
    let cost @ DisputeCost { local_outputs, .. } = dispute.cost.as_ref()?;
    let mut row = [
        dispute.package.name.to_string(),
        cost.stage.get_label().to_owned(),
        Vec::from_iter(local_outputs.iter().map(OutputName::as_str)).join(", "),
        format!(
            "about {}",
            HumanDuration(Duration::from_secs(cost.local_build_seconds))
        ),
        cost.affected_count.to_string(),
        cost.demand.to_string(),
    ];
    if local_outputs.is_empty() {
        row[2..].fill("-".to_owned());
    }
    Some(row)
}
