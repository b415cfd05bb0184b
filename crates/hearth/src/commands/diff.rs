use std::collections::BTreeSet;

use anyhow::anyhow;
use hearth_blob::TreeDifference;
use hearth_core::{Level, OutputName, OutputRef, PackageName};
use hearth_inspect::{ArtifactError, ResultGroup, diff_outputs, group_outputs, group_outputs_at};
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
/// Without an output name it compares `out`, or else the first output that differs. It compares two
/// runs in the same sandbox profile if there are any, and marks those of the `serial` round.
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

/// One result of the runs at one level.
#[derive(Clone, Serialize)]
struct Variant {
    #[serde(flatten)]
    group: ResultGroup,
    level: Level,
}

#[derive(Serialize)]
struct Report {
    package: PackageName,
    output_name: OutputName,
    left: Variant,
    /// Absent, like `difference`, if every operator built the same output.
    right: Option<Variant>,
    difference: Option<TreeDifference>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(async {
        let inspection = arguments.package.inspect_package(context).await?;
        let package = inspection.get_resolved_package()?;
        let name = &package.recipe.name;
        let list_groups = |output| group_outputs(&inspection.graph, package, output);
        let differing_output = package
            .outputs
            .iter()
            .find(|output| inspection.name.output.is_default() && list_groups(output).len() > 1);
        let output = differing_output.unwrap_or(inspection.get_output());
        let list_variants = |level| {
            let groups = group_outputs_at(&inspection.graph, package, output, &[level]);
            groups
                .into_iter()
                .map(move |group| Variant { group, level })
        };
        let mut variants = Vec::from_iter(
            [Level::Base, Level::Serial]
                .into_iter()
                .flat_map(list_variants),
        );
        let left_selector = arguments.left.as_deref();
        let right_selector = arguments.right.as_deref();
        let fetcher = inspection.create_fetcher();
        loop {
            let lefts = select_variants(&variants, left_selector, &inspection)?;
            let rights = select_variants(&variants, right_selector, &inspection)?;
            let (left, right) = lefts
                .iter()
                .flat_map(|left| rights.iter().map(move |right| (*left, *right)))
                .filter(|(left, right)| {
                    right_selector.is_some() || left.group.blob != right.group.blob
                })
                .min_by_key(|(left, right)| {
                    (
                        left.level != right.level,
                        left.group.operators == right.group.operators,
                    )
                })
                .map_or((lefts[0].clone(), None), |(left, right)| {
                    (left.clone(), Some(right.clone()))
                });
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
            let result = diff_outputs(
                &fetcher,
                report.left.group.blob,
                right.group.blob,
                arguments.max_size,
            )
            .await;
            // Mirrors promise to keep only two variants of a dispute, so the others are tried too.
            if let Err(ArtifactError::Fetch(error @ FetchError::Unavailable { .. })) = &result {
                let blob = Some(error.get_blob());
                let selector = if blob == report.left.group.blob {
                    left_selector
                } else {
                    right_selector
                };
                let variant_count = variants.len();
                variants.retain(|variant| variant.group.blob != blob);
                let has_pair = variants
                    .iter()
                    .any(|variant| variant.group.blob != variants[0].group.blob);
                if selector.is_none() && has_pair && variants.len() < variant_count {
                    continue;
                }
            }
            report.difference = Some(result.map_err(convert_artifact_error)?);
            return Ok(report);
        }
    })?;
    context.print_report(&report, format_report)
}

/// Returns the variants that `selector` matches, or all without one. The list is never empty.
fn select_variants<'a>(
    variants: &'a [Variant],
    selector: Option<&str>,
    inspection: &Inspection,
) -> anyhow::Result<Vec<&'a Variant>> {
    let package = &inspection.get_package().recipe.name;
    let hint = format!(
        "{} lists the operators and their outputs",
        inspection.format_command("why", package)
    );
    let Some(selector) = selector.map(str::trim) else {
        if variants.is_empty() {
            inspection.require_all_votes(&format!("whether an operator has built {package}"))?;
            return Err(ExitStatus::Refused
                .wrap_with_hint(anyhow!("no operator has built {package}"), hint));
        }
        return Ok(variants.iter().collect());
    };
    let prefix = selector.to_ascii_lowercase();
    let has_operator = |variant: &&Variant| {
        variant
            .group
            .operators
            .iter()
            .any(|name| name.as_str() == selector)
    };
    let has_prefix = |variant: &&Variant| {
        prefix.len() >= MIN_PREFIX_LENGTH
            && variant
                .group
                .blob
                .is_some_and(|blob| blob.id.to_string().starts_with(&prefix))
    };
    let matches = BTreeSet::from_iter(
        variants
            .iter()
            .filter(has_prefix)
            .map(|each| each.group.blob),
    );
    match (
        Vec::from_iter(variants.iter().filter(has_operator)),
        matches.len(),
    ) {
        (selected, _) if !selected.is_empty() => Ok(selected),
        (_, 1) => Ok(variants.iter().filter(has_prefix).collect()),
        _ => {
            inspection.require_all_votes(&format!("whether {selector:?} matches one output"))?;
            let error = anyhow!(
                "{selector:?} matches {} of {package}",
                format_count(matches.len(), "output")
            );
            Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint))
        }
    }
}

fn format_variant(variant: &Variant) -> String {
    format_group(&variant.group)
        + if variant.level == Level::Serial {
            " (serial)"
        } else {
            ""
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
            format_variant(&report.left),
            format_variant(right)
        ),
        _ => format!("{name} has one output: {}", format_variant(&report.left)),
    }
}
