use hearth_client::collect_garbage;
use indicatif::DecimalBytes;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::format::format_count;
use crate::reporter::ProgressReporter;

/// Delete old generations of every profile, and the outputs that only they need.
///
/// A generation that a running program uses stays.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many times `rollback` must still work in each profile.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    keep: usize,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = collect_garbage(
        &context.get_directories()?,
        arguments.keep,
        &ProgressReporter::new(context),
    )
    .map_err(convert_client_error)?;
    context.print_report(&report, |report| {
        format!(
            "Deleted {} and {}, {}",
            format_count(report.removed_generation_count, "generation"),
            format_count(report.removed_tree_count, "output"),
            DecimalBytes(report.removed_bytes),
        )
    })
}
