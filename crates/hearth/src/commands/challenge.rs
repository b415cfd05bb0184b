use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::anyhow;
use hearth_blob::{TreeDifference, diff_trees};
use hearth_builder::{LocalAction, LocalInputs, LocalStore, list_mounted_packages};
use hearth_core::{ActionId, BlobRef, OperatorName, PackageName};
use hearth_fetch::Fetcher;
use hearth_io::WithHint;
use hearth_verify::{PackageReport, VerifiedGraph};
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
/// status is 3 unless the local output equals the accepted one.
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
    /// The network's result under the policy.
    #[serde(flatten)]
    status: hearth_verify::Status,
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
    let (package, status) = (&report.package, &report.status);
    match status.get_output() {
        _ if report.is_confirmed => Ok(()),
        Some(_) => Err(anyhow!(
            "the local build of {package} differs from the network's output"
        ))
        .with_hint(
            "run this again: if the local outputs agree, report the action to the maintainers",
        ),
        None => Err(anyhow!("{package} has no accepted output to confirm")).with_hint(format!(
            "`hearth why {package}{options}` lists the operators' results"
        )),
    }
    .with_exit_status(ExitStatus::Refused)
}

async fn challenge_package(arguments: Arguments, context: &Context) -> anyhow::Result<Report> {
    let inspection = Inspection::fetch(arguments.package, arguments.query, context).await?;
    let (graph, package) = (&inspection.graph, inspection.get_package());
    let recipe = &*package.recipe;
    check_platform(recipe)?;
    let (action, inputs) = resolve_inputs(graph, package)
        .ok_or_else(|| anyhow!("{} is {}", recipe.name, package.status))
        .with_hint("challenge that dependency instead")
        .with_exit_status(ExitStatus::Refused)?;

    let fetcher = inspection.create_fetcher();
    let mut store = open_local_store(context)?;
    context.print_progress(format_args!("Fetching the inputs of {}", recipe.name));
    for blob in inputs
        .values()
        .map(|(blob, _)| *blob)
        .chain(recipe.list_sources())
    {
        store
            .fetch_tree(&fetcher, blob)
            .await
            .with_exit_status(ExitStatus::Unavailable)?;
    }
    context.print_progress(format_args!("Building {}", recipe.name));
    let local_output = tokio::task::block_in_place(|| {
        let action = LocalAction {
            id: action,
            recipe,
            inputs: &inputs,
        };
        arguments
            .sandbox
            .run_action(&mut store, action, "add --verbose for the whole log")
    })?;

    let mut vouchers = group_vouchers(graph, package);
    let agreeing_operators = vouchers.remove(&local_output).unwrap_or_default();
    let most_vouched = vouchers
        .iter()
        .max_by_key(|(_, operators)| operators.len())
        .map(|(output, _)| *output);
    let difference = match package
        .status
        .get_output()
        .or(most_vouched)
        .filter(|output| *output != local_output)
    {
        Some(other) => diff_outputs(&mut store, &fetcher, other, local_output, context).await?,
        None => None,
    };
    Ok(Report {
        package: recipe.name.clone(),
        action,
        status: package.status.clone(),
        local_output,
        local_path: store.get_tree_path(local_output),
        is_confirmed: package.status.get_output() == Some(local_output),
        agreeing_operators,
        difference,
    })
}

/// Returns the action of `package` and the outputs that it mounts, unless a dependency has none.
fn resolve_inputs(
    graph: &VerifiedGraph,
    package: &PackageReport,
) -> Option<(ActionId, LocalInputs)> {
    let names = list_mounted_packages(&package.recipe, |name| {
        Some(&graph.get_package(name)?.recipe)
    });
    let get_input = |(name, role): (&PackageName, _)| {
        Some((
            name.clone(),
            (graph.get_package(name)?.status.get_output()?, role),
        ))
    };
    Some((
        package.action?,
        names.into_iter().map(get_input).collect::<Option<_>>()?,
    ))
}

fn group_vouchers(
    graph: &VerifiedGraph,
    package: &PackageReport,
) -> BTreeMap<BlobRef, Vec<OperatorName>> {
    let mut vouchers: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for vote in package.records.iter().filter_map(|record| record.to_vote()) {
        if let (Some(output), Some(operator)) =
            (vote.output, graph.roster.get_operator(vote.operator))
        {
            vouchers
                .entry(output)
                .or_default()
                .push(operator.name.clone());
        }
    }
    vouchers
}

/// The verdict needs only the hashes, so an output that cannot be fetched is a warning.
async fn diff_outputs(
    store: &mut LocalStore,
    fetcher: &Fetcher,
    remote: BlobRef,
    local: BlobRef,
    context: &Context,
) -> anyhow::Result<Option<TreeDifference>> {
    if let Err(error) = store.fetch_tree(fetcher, remote).await {
        context.print_warning(format_args!("cannot show the difference: {error:#}"));
        return Ok(None);
    }
    Ok(Some(diff_trees(
        &store.get_tree_path(remote),
        &store.get_tree_path(local),
    )?))
}

fn format_report(report: &Report) -> String {
    let operators = format_count(report.agreeing_operators.len(), "operator");
    let mut text = match report.is_confirmed {
        true => format!(
            "Confirmed {}: the local output equals that of {operators}\n",
            report.package
        ),
        false => format!(
            "{} is {}\nThe local output equals that of {operators}\n",
            report.package, report.status
        ),
    };
    if let Some(difference) = &report.difference {
        text += &format!(
            "--- the network's output\n+++ {}\n{difference}",
            report.local_path.display()
        );
    }
    text
}
