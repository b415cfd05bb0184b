use std::collections::BTreeSet;

use hearth_client::remove_packages;
use hearth_core::OutputRef;
use serde::Serialize;

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::reporter::ProgressReporter;

/// Remove packages from a profile. `rollback` restores them, and `gc` frees their files.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The packages to remove, or `PACKAGE:OUTPUT` for one output besides `out`.
    #[arg(required = true)]
    packages: Vec<OutputRef>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(Serialize)]
struct Report {
    generation: u64,
    packages: BTreeSet<OutputRef>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let profile = arguments.profile.open_for_change(context)?;
    let packages = BTreeSet::from_iter(arguments.packages);
    let generation = remove_packages(&profile, &packages, &ProgressReporter::new(context))
        .map_err(convert_client_error)?;
    context.print_report(
        &Report {
            generation,
            packages,
        },
        |report| {
            report
                .packages
                .iter()
                .map(|name| format!("Removed {name}\n"))
                .collect()
        },
    )
}
