use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::anyhow;
use hearth_blob::{TreeDifference, diff_trees};
use hearth_core::{
    ActionId, BlobRef, Format, Job, Level, OperatorName, OutputName, OutputRef, Outputs,
    PackageName, Recipe,
};
use hearth_executor::{GraphTasks, LocalStore, Plan};
use hearth_io::WithHint;
use hearth_verify::{OutputReport, Status};
use serde::Serialize;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::{format_count, format_release_options};
use crate::inspection::Inspection;
use crate::local_build::{SandboxArguments, check_platform, open_local_store};
use crate::selection::QueryArguments;

/// Rebuild a published package on this machine, and compare the result with the network's.
///
/// The recipe, its sources and its dependencies' outputs are verified as for an install. The exit
/// status is 3 unless `out` is accepted, and each accepted output equals the local one.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The package to rebuild.
    package: PackageName,
    #[command(flatten)]
    query: QueryArguments,
    #[command(flatten)]
    sandbox: SandboxArguments,
}

#[derive(Serialize)]
struct Report {
    package: PackageName,
    action: ActionId,
    /// The output `out`.
    #[serde(flatten)]
    default_output: Comparison,
    /// The other outputs, except those that are empty here and on the network.
    other_outputs: BTreeMap<OutputName, Comparison>,
    #[serde(skip)]
    old_sandbox_hint: Option<String>,
}

#[derive(Serialize)]
struct Comparison {
    /// The level at which the output is bound, and was built here.
    level: Level,
    /// The network's result under the policy.
    #[serde(flatten)]
    status: Status,
    local_output: BlobRef,
    local_path: PathBuf,
    /// Whether the local output is the accepted one.
    is_confirmed: bool,
    /// The operators that vouch for the local output.
    agreeing_operators: Vec<OperatorName>,
    /// From the accepted output, or else from the output with the most vouchers, to the local one.
    difference: Option<TreeDifference>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let options = format_release_options(arguments.query.channel.as_ref(), arguments.query.release);
    let report = context.block_on(challenge_package(arguments, context))?;
    context.print_report(&report, format_report)?;
    let package = &report.package;
    let differing = report
        .list_comparisons()
        .find(|(_, each)| has_agreed_content(&each.status) && !each.is_confirmed);
    match differing {
        Some((output, _)) => Err(anyhow!(
            "the local build of {output} differs from the network's output"
        ))
        .with_hint(report.old_sandbox_hint.clone().unwrap_or_else(|| {
            "run this again: if the local outputs agree, report the action to the maintainers"
                .into()
        })),
        None if report.default_output.is_confirmed => Ok(()),
        None => Err(anyhow!("{package} has no accepted output to confirm")).with_hint(format!(
            "`hearth why {package}{options}` lists the operators' results"
        )),
    }
    .with_exit_status(ExitStatus::Refused)
}

impl Report {
    fn list_comparisons(&self) -> impl Iterator<Item = (OutputRef, &Comparison)> {
        let outputs = [(OutputName::get_default(), &self.default_output)]
            .into_iter()
            .chain(&self.other_outputs);
        outputs.map(|(name, comparison)| {
            (
                OutputRef {
                    package: self.package.clone(),
                    output: name.clone(),
                },
                comparison,
            )
        })
    }
}

fn has_agreed_content(status: &Status) -> bool {
    matches!(status, Status::Accepted { .. })
}

const LAST_HOST_DEPENDENT_SANDBOX_VERSION: u32 = 3;

/// Explains a differing result of a command that runs in an earlier sandbox.
fn format_old_sandbox_hint(recipe: &Recipe) -> Option<String> {
    let Job::Command(job) = &recipe.job else {
        return None;
    };
    let version = job.profile.get_version();
    let format = recipe.get_format();
    (version <= LAST_HOST_DEPENDENT_SANDBOX_VERSION || format < Format::LATEST).then(|| {
        format!(
            "the action has the earlier sandbox version {version} and format {}, whose results can depend on \
             the machine and the time, so this is no evidence against an operator; ask the maintainers to \
             publish the package again",
            format as u8
        )
    })
}

fn get_level(output: &OutputReport) -> Level {
    output.bound_level.unwrap_or(Level::Base)
}

async fn challenge_package(arguments: Arguments, context: &Context) -> anyhow::Result<Report> {
    let inspection = Inspection::fetch(arguments.package, arguments.query, context).await?;
    let package = inspection.get_package();
    let recipe = &*package.recipe;
    check_platform(recipe)?;
    let mut task = package
        .action
        .and_then(|action| GraphTasks::new(&inspection.graph).create_task(action))
        .ok_or_else(|| anyhow!("{} is {}", recipe.name, package.status))
        .with_hint("challenge that dependency instead")
        .with_exit_status(ExitStatus::Refused)?;

    let store = open_local_store(context)?;
    let mut comparisons = BTreeMap::new();
    for level in BTreeSet::from_iter(package.outputs.iter().map(get_level)) {
        task.build.level = level;
        let mut plan = store.create_plan(&task)?;
        context.print_progress(format_args!("Fetching the inputs of {}", recipe.name));
        store
            .fetch_trees(&inspection.create_fetcher(), &plan.list_blobs())
            .await
            .with_exit_status(ExitStatus::Unavailable)?;
        context.print_progress(format_args!("Building {}", recipe.name));
        let run_plan = |plan: &Plan| {
            tokio::task::block_in_place(|| {
                arguments
                    .sandbox
                    .run_plan(&store, plan, &Default::default())
            })
        };
        let bound_outputs = package
            .outputs
            .iter()
            .filter(|output| get_level(output) == level)
            .filter_map(|output| Some((output.name.clone(), output.content?)))
            .collect();
        let matches_bindings = |outputs: &Outputs| outputs.matches(&bound_outputs);
        let mut outputs = run_plan(&plan)?;
        if !outputs.as_ref().is_some_and(matches_bindings) && plan.select_alternative() {
            outputs = run_plan(&plan)?.filter(matches_bindings).or(outputs);
        }
        let outputs = outputs
            .ok_or_else(|| anyhow!("the build of {} failed", recipe.name))
            .with_hint(
                format_old_sandbox_hint(recipe)
                    .unwrap_or_else(|| "add --verbose for the whole log".into()),
            )
            .with_exit_status(ExitStatus::Refused)?;
        for output in package
            .outputs
            .iter()
            .filter(|output| get_level(output) == level)
        {
            let blob = outputs.get(&output.name).copied();
            if output.name.is_default() || blob.or(output.status.get_blob()).is_some() {
                let comparison = compare_output(&inspection, &store, output, blob, context).await?;
                comparisons.insert(output.name.clone(), comparison);
            }
        }
    }
    Ok(Report {
        package: recipe.name.clone(),
        action: task.build.compute_action_id(),
        default_output: comparisons
            .remove(OutputName::get_default())
            .expect("every recipe has `out`"),
        other_outputs: comparisons,
        old_sandbox_hint: format_old_sandbox_hint(recipe),
    })
}

async fn compare_output(
    inspection: &Inspection,
    store: &LocalStore,
    output: &OutputReport,
    local_blob: Option<BlobRef>,
    context: &Context,
) -> anyhow::Result<Comparison> {
    let (local_output, local_path) = store.get_output_tree(local_blob)?;
    let mut vouchers = group_vouchers(inspection, output);
    let agreeing_operators = vouchers.remove(&local_blob).unwrap_or_default();
    let most_vouched = vouchers.iter().max_by_key(|(_, operators)| operators.len());
    let agreed_blob = has_agreed_content(&output.status).then(|| output.status.get_blob());
    let mut difference = None;
    if let Some(blob) = agreed_blob
        .or(most_vouched.map(|(blob, _)| *blob))
        .filter(|blob| *blob != local_blob)
    {
        // The verdict needs only the hashes, so an output that cannot be fetched is a warning.
        match store
            .fetch_trees(&inspection.create_fetcher(), blob.as_slice())
            .await
        {
            Ok(()) => difference = Some(diff_trees(&store.get_output_tree(blob)?.1, &local_path)?),
            Err(error) => {
                context.print_warning(format_args!("cannot show the difference: {error:#}"))
            }
        }
    }
    Ok(Comparison {
        level: get_level(output),
        status: output.status.clone(),
        local_output,
        local_path,
        is_confirmed: agreed_blob == Some(local_blob),
        agreeing_operators,
        difference,
    })
}

/// The key `None` is for the operators who found `output` empty.
fn group_vouchers(
    inspection: &Inspection,
    output: &OutputReport,
) -> BTreeMap<Option<BlobRef>, Vec<OperatorName>> {
    let mut vouchers: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for record in &inspection.get_package().records {
        if record.level == get_level(output)
            && let Some(outputs) = record.get_vouched_outputs()
            && let Some(operator) = inspection.graph.roster.get_operator(record.operator)
        {
            vouchers
                .entry(outputs.get(&output.name).copied())
                .or_default()
                .push(operator.name.clone());
        }
    }
    vouchers
}

fn format_report(report: &Report) -> String {
    let mut text = String::new();
    for (name, comparison) in report.list_comparisons() {
        let operators = format_count(comparison.agreeing_operators.len(), "operator");
        text += &if comparison.is_confirmed {
            format!("Confirmed {name}: the local output equals that of {operators}\n")
        } else {
            format!(
                "{name} is {}\nThe local output equals that of {operators}\n",
                comparison.status
            )
        };
        if let Some(difference) = &comparison.difference {
            let origin = match comparison.status {
                Status::Waived { .. } => "the waived variant",
                _ => "the network's output",
            };
            text += &format!(
                "--- {origin}\n+++ {}\n{difference}",
                comparison.local_path.display()
            );
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use hearth_core::{CommandJob, SANDBOX_VERSION, SandboxProfile};

    use super::*;

    #[test]
    fn only_an_earlier_sandbox_explains_a_difference() {
        let format_hint = |version| {
            let job = Job::Command(CommandJob {
                script: String::new(),
                environment: BTreeMap::new(),
                sources: BTreeMap::new(),
                root: "root".parse().unwrap(),
                root_scripts: Vec::new(),
                profile: SandboxProfile::Isolated { version },
            });
            format_old_sandbox_hint(&Recipe::new("tool".parse().unwrap(), "1", job))
        };
        assert!(format_hint(2).unwrap().contains("sandbox version 2"));
        assert_eq!(format_hint(4), None);
        assert_eq!(format_hint(SANDBOX_VERSION), None);
    }
}
