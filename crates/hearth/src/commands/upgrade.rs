use hearth_client::{Client, InstallReport};
use hearth_core::OutputRef;
use hearth_verify::Freshness;

use super::install::SelectionArguments;
use crate::context::Context;
use crate::freshness::create_not_known_error;

/// Move installed packages to the latest release of their channel.
///
/// Only actions and outputs that are new to this client are verified and fetched. A package that
/// cannot be upgraded keeps its closure, the others are upgraded, and the exit status gives the
/// cause. It is 4 if it is not known whether a newer release exists.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The packages to upgrade [default: all].
    packages: Vec<OutputRef>,
    #[command(flatten)]
    selection: SelectionArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        packages,
        selection,
    } = arguments;
    require_latest(&selection.change_profile(packages, context, Client::upgrade)?)
}

/// A current checkpoint is enough for a package that moved. Only the log can say that one need not.
pub(super) fn require_latest(report: &InstallReport) -> anyhow::Result<()> {
    let are_all_changed = report
        .packages
        .iter()
        .all(|change| change.is_changed || change.is_pinned);
    let is_latest = |freshness: Freshness| {
        freshness.is_conclusive() || freshness == Freshness::Current && are_all_changed
    };
    match report
        .releases
        .iter()
        .find(|release| !is_latest(release.freshness))
    {
        Some(release) => Err(create_not_known_error(
            &format!("whether the packages of {} are up to date", release.channel),
            release.cosigned_at,
        )),
        None => Ok(()),
    }
}
