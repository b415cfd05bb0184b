use anyhow::anyhow;
use hearth_core::{ActionId, OperatorName, PackageName};
use hearth_inspect::{fetch_log, group_failures};
use hearth_io::hint::add_hint;
use serde::Serialize;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::inspection::{PackageArguments, convert_artifact_error};

/// Show the log of a failed build.
///
/// The log is what its operator signed. Control characters in it are escaped.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
    /// Show this operator's log [default: the one that the most operators reported].
    #[arg(long, value_name = "NAME")]
    operator: Option<OperatorName>,
}

#[derive(Serialize)]
struct Report {
    package: PackageName,
    action: Option<ActionId>,
    operator: OperatorName,
    log: String,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(async {
        let inspection = arguments.package.inspect_package(context).await?;
        let package = inspection.get_resolved_package()?;
        let name = &package.recipe.name;
        let groups = group_failures(&inspection.graph, package);
        let mut failures = groups.iter().flat_map(|group| {
            group
                .operators
                .iter()
                .map(|operator| (operator, group.blob))
        });
        let Some((operator, log)) = failures.find(|(operator, _)| {
            arguments
                .operator
                .as_ref()
                .is_none_or(|selected| selected == *operator)
        }) else {
            let hint = format!("`hearth why {name}` lists what each operator reported");
            return Err(ExitStatus::InvalidInput
                .wrap_error(add_hint(anyhow!("{name} has no such failed build"), hint)));
        };
        let log = fetch_log(&inspection.create_fetcher(), log)
            .await
            .map_err(convert_artifact_error)?;
        Ok(Report {
            package: name.clone(),
            action: package.action,
            operator: operator.clone(),
            log,
        })
    })?;
    context.print_progress(format_args!(
        "The failed build of {} by {}:",
        report.package, report.operator
    ));
    context.print_report(&report, |report| report.log.clone())
}
