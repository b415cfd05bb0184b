use std::cmp::Reverse;

use hearth_api::status::{MAX_LISTED_PACKAGE_COUNT, PackageReport};
use hearth_core::ChannelName;
use serde::Serialize;

use crate::context::Context;
use crate::format::{format_count, format_release_options, format_table};
use crate::network::NetworkArguments;
use crate::release_status::{StatusArguments, WaitArguments, fetch_status, format_package_status};

/// List the disputed, inconclusive and failed packages of a release, those that block the most first.
///
/// The list comes from a scheduler and is advisory: `why` verifies one package.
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
    disputes: Vec<PackageReport>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments { release, network } = arguments;
    let options = format_release_options(release.channel.as_ref(), release.release);
    let (network, wait) = (network.connect(context)?, WaitArguments::default());
    let mut status = context.block_on(async {
        let (client, channel, query) = release.select_release(network, context).await?;
        Ok(fetch_status(&client, &channel, &query, &wait, context)
            .await?
            .status)
    })?;
    status.building.retain(|package| package.is_unbuildable);
    let unbuildable_count = status.building.len() as u32;
    status.blockers.append(&mut status.building);
    status
        .blockers
        .sort_by_key(|package| (Reverse(package.dependent_count), package.name.clone()));
    let progress = status.progress;
    let report = Report {
        channel: status.channel,
        release_sequence: status.sequence,
        dispute_count: progress
            .disputed_count
            .saturating_add(progress.inconclusive_count)
            .saturating_add(progress.failed_count)
            .saturating_add(unbuildable_count),
        blocked_count: progress.blocked_count,
        disputes: status.blockers,
    };
    context.print_report(&report, |report| format_report(report, &options))
}

fn format_report(report: &Report, options: &str) -> String {
    let release = format!("{} release {}", report.channel, report.release_sequence);
    if report.disputes.is_empty() {
        return format!("No package of {release} is disputed, inconclusive or failed");
    }
    let header = ["PACKAGE", "STATUS", "BLOCKS", "OUTPUTS"].map(str::to_owned);
    let format_row = |package: &PackageReport| {
        let status = format_package_status(package);
        [
            package.name.to_string(),
            status,
            package.dependent_count.to_string(),
            package.outputs.len().to_string(),
        ]
    };
    let mut text = format_table(
        [header]
            .into_iter()
            .chain(report.disputes.iter().map(format_row)),
    );
    if report.dispute_count as usize > MAX_LISTED_PACKAGE_COUNT {
        text += &format!(
            "(the first {MAX_LISTED_PACKAGE_COUNT} of {})\n",
            report.dispute_count
        );
    }
    let blocked = format_count(report.blocked_count as usize, "other package");
    text + &format!(
        "They block {blocked} of {release}. `hearth diff PACKAGE{options}` shows the bytes that differ."
    )
}
