use anyhow::anyhow;
use hearth_blob::TreeDifference;
use hearth_core::{OutputName, OutputRef, PackageName};
use hearth_inspect::{ArtifactError, ResultGroup, diff_outputs, group_outputs};
use hearth_transfer::FetchError;
use serde::Serialize;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::format_count;
use crate::inspection::{Inspection, PackageArguments, convert_artifact_error, format_group};

/// A shorter prefix of an output id could be a mistyped operator name.
const MIN_PREFIX_LENGTH: usize = 6;

/// Show the files and byte ranges in which two operators' outputs of a package differ.
///
/// Without an output name it compares `out`, or else the first output that differs.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
    /// An operator's name, or a prefix of an output id [default: the accepted output, or else the
    /// one with the most vouchers].
    left: Option<String>,
    /// Likewise [default: the first other output that `hearth why` lists].
    right: Option<String>,
    /// Refuse to unpack an output that is larger than this many bytes.
    #[arg(long, value_name = "BYTES", default_value_t = 4 << 30)]
    max_size: u64,
}

#[derive(Serialize)]
struct Report {
    package: PackageName,
    output_name: OutputName,
    left: ResultGroup,
    /// Absent, like `difference`, if every operator built the same output.
    right: Option<ResultGroup>,
    difference: Option<TreeDifference>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(async {
        let inspection = arguments.package.inspect_package(context).await?;
        let package = inspection.get_resolved_package()?;
        let name = &package.recipe.name;
        let list_groups = |output| group_outputs(&inspection.graph, package, output);
        let differing_output = (package.outputs.iter())
            .find(|output| inspection.name.output.is_default() && list_groups(output).len() > 1);
        let output = differing_output.unwrap_or(inspection.get_output());
        let mut groups = list_groups(output);
        let (left_selector, right_selector) =
            (arguments.left.as_deref(), arguments.right.as_deref());
        let fetcher = inspection.create_fetcher();
        loop {
            let left = select_output(&groups, left_selector, &inspection)?;
            let right = match right_selector {
                Some(_) => Some(select_output(&groups, right_selector, &inspection)?),
                None => groups.iter().find(|group| group.blob != left.blob).cloned(),
            };
            let mut report = Report {
                package: name.clone(),
                output_name: output.name.clone(),
                left,
                right,
                difference: None,
            };
            let Some(right) = &report.right else {
                inspection.require_all_votes(&format!("whether {name} has a second output"))?;
                return Ok(report);
            };
            let result =
                diff_outputs(&fetcher, report.left.blob, right.blob, arguments.max_size).await;
            // Mirrors promise to keep only two variants of a dispute, so the others are tried too.
            if let Err(ArtifactError::Fetch(error @ FetchError::Unavailable { .. })) = &result {
                let blob = Some(error.get_blob());
                let selector = if blob == report.left.blob {
                    left_selector
                } else {
                    right_selector
                };
                let group_count = groups.len();
                groups.retain(|group| group.blob != blob);
                if selector.is_none() && (2..group_count).contains(&groups.len()) {
                    continue;
                }
            }
            report.difference = Some(result.map_err(convert_artifact_error)?);
            return Ok(report);
        }
    })?;
    context.print_report(&report, format_report)
}

fn select_output(
    groups: &[ResultGroup],
    selector: Option<&str>,
    inspection: &Inspection,
) -> anyhow::Result<ResultGroup> {
    let package = &inspection.get_package().recipe.name;
    let hint = format!(
        "{} lists the operators and their outputs",
        inspection.format_command("why", package)
    );
    let Some(selector) = selector.map(str::trim) else {
        if groups.is_empty() {
            inspection.require_all_votes(&format!("whether an operator has built {package}"))?;
        }
        let error =
            || ExitStatus::Refused.wrap_with_hint(anyhow!("no operator has built {package}"), hint);
        return groups.first().cloned().ok_or_else(error);
    };
    let prefix = selector.to_ascii_lowercase();
    let has_operator =
        |group: &&ResultGroup| group.operators.iter().any(|name| name.as_str() == selector);
    let has_prefix = |group: &&ResultGroup| {
        prefix.len() >= MIN_PREFIX_LENGTH
            && group
                .blob
                .is_some_and(|blob| blob.id.to_string().starts_with(&prefix))
    };
    let matches: Vec<_> = groups.iter().filter(has_prefix).collect();
    match (groups.iter().find(has_operator), &matches[..]) {
        (Some(group), _) | (None, &[group]) => Ok(group.clone()),
        (None, _) => {
            inspection.require_all_votes(&format!("whether {selector:?} matches one output"))?;
            let error = anyhow!(
                "{selector:?} matches {} of {package}",
                format_count(matches.len(), "output")
            );
            Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint))
        }
    }
}

fn format_report(report: &Report) -> String {
    let name = OutputRef {
        package: report.package.clone(),
        output: report.output_name.clone(),
    };
    let label = if name.output.is_default() {
        String::new()
    } else {
        format!("{name} ")
    };
    match (&report.right, &report.difference) {
        (Some(right), Some(difference)) => format!(
            "--- {label}{}\n+++ {label}{}\n{difference}",
            format_group(&report.left),
            format_group(right)
        ),
        _ => format!("{name} has one output: {}", format_group(&report.left)),
    }
}
