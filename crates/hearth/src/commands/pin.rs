use std::collections::BTreeSet;

use hearth_client::set_pinned;
use hearth_core::PackageName;

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::reporter::ProgressReporter;

/// Keep installed packages, and their closures, at their current release.
///
/// `upgrade` leaves them there. Only `install` with --release or --channel moves them.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The packages to pin.
    #[arg(required = true)]
    packages: Vec<PackageName>,
    /// Remove their pins instead.
    #[arg(long)]
    remove: bool,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.open_profile(context)?;
    let packages = BTreeSet::from_iter(arguments.packages);
    let is_pinned = !arguments.remove;
    let generation = set_pinned(
        &profile,
        &packages,
        is_pinned,
        &ProgressReporter::new(context),
    )
    .map_err(convert_client_error)?;
    let report =
        serde_json::json!({"generation": generation, "packages": packages, "is_pinned": is_pinned});
    let verb = if is_pinned { "Pinned" } else { "Unpinned" };
    context.print_report(&report, |_| {
        packages
            .iter()
            .map(|name| format!("{verb} {name}\n"))
            .collect()
    })
}
