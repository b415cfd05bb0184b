use std::sync::Arc;

use hearth_core::PackageName;

use super::install::{SelectionArguments, print_install_report};
use crate::client::{ProgressReporter, convert_install_error};
use crate::context::Context;

/// Move installed packages to the latest release of their channel.
///
/// Only actions and outputs that are new to this client are verified and fetched. If one package is
/// refused, none changes.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The packages to upgrade [default: all].
    packages: Vec<PackageName>,
    #[command(flatten)]
    selection: SelectionArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (client, options) = arguments
        .selection
        .prepare_install(arguments.packages, context)?;
    let reporter = Arc::new(ProgressReporter::new(context));
    let report = context.block_on(async {
        client
            .upgrade(&options, reporter)
            .await
            .map_err(|error| convert_install_error(error, &options))
    })?;
    if report.packages.is_empty() {
        context.print_progress(format_args!("Profile {} has no packages", report.profile));
    }
    print_install_report(&report, context)
}
