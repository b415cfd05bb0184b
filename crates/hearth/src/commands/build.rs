use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use hearth_api::scheduler::Build;
use hearth_blob::{TreeDifference, diff_trees};
use hearth_collection::{Collection, Selection};
use hearth_core::{
    ActionId, BlobRef, Job, Level, OutputName, OutputRef, Outputs, PackageName, Platform,
    SandboxProfile, TrustDomain,
};
use hearth_io::WithHint;
use hearth_sandbox::Console;
use serde::Serialize;

use crate::collection::{download_sources, load_draft};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::{format_count, format_names, format_table};
use crate::local_build::{BuildError, GraphArguments, GraphBuild};

const FAILURE_HINT: &str = "add --verbose for the whole log, or --shell to debug in the sandbox";
const SHELL_SCRIPT: &str = r#"export PS1="[$out] \$PWD\$ "
if command -v bash > /dev/null; then exec bash --norc -i; else exec sh -i; fi"#;

/// Build packages from a directory of recipes on this machine, exactly as a builder would.
///
/// A dependency is fetched if the network has accepted it, and is built first otherwise. Outputs are
/// kept in the cache directory and reused while the recipe and its inputs stay the same. Nothing is
/// published.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory whose *.toml files define the packages.
    directory: PathBuf,
    /// The packages to build [default: all for this machine's platform].
    packages: Vec<PackageName>,
    /// Build the packages twice, and show the files and bytes that differ.
    #[arg(long)]
    check: bool,
    /// Build the packages even if their outputs are cached.
    #[arg(long)]
    rebuild: bool,
    /// Start a shell in the sandbox of one package instead of running its script.
    #[arg(long, conflicts_with_all = ["check", "rebuild"], requires = "packages")]
    shell: bool,
    /// Build the packages in the `isolated` profile, to find what depends on the clock or on
    /// randomness. Their dependents are still built against the outputs of the recipes as written.
    #[arg(long)]
    isolated: bool,
    /// Build the packages in the `serial` profile, as the network does after a dispute.
    #[arg(long, conflicts_with = "isolated")]
    serial: bool,
    /// After a failure, still build the packages that do not depend on it.
    #[arg(long, short)]
    keep_going: bool,
    #[command(flatten)]
    build: GraphArguments,
}

#[derive(Serialize)]
struct OutputResult {
    output: BlobRef,
    path: PathBuf,
}

/// An output that `--check` found different the second time.
#[derive(Serialize)]
struct OutputDifference {
    first_path: PathBuf,
    second_path: PathBuf,
    difference: TreeDifference,
}

#[derive(Serialize)]
struct PackageResult {
    name: PackageName,
    action: ActionId,
    /// The output `out`.
    #[serde(flatten)]
    default_output: OutputResult,
    /// The other outputs that are not empty in every build.
    other_outputs: BTreeMap<OutputName, OutputResult>,
    /// The duration of each build. It is empty if the output was cached.
    build_seconds: Vec<f64>,
    differing_outputs: BTreeMap<OutputName, OutputDifference>,
    /// The first of `differing_outputs` in the recipe's order, with its two fields.
    differing_output: Option<OutputName>,
    second_path: Option<PathBuf>,
    difference: Option<TreeDifference>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    context.block_on(build_packages(&arguments, context))
}

async fn build_packages(arguments: &Arguments, context: &Context) -> anyhow::Result<()> {
    // A local build needs no network, so an unreadable trust file is no error here.
    let network = arguments.build.network.connect(context).ok();
    let selection = Selection {
        names: arguments.packages.clone(),
        platform: Some(Platform::get_host()),
    };
    let draft = load_draft(
        &arguments.directory,
        &selection,
        TrustDomain::default(),
        context,
    )?;
    let collection = download_sources(draft, network.as_ref(), context).await?;
    let mut targets = Vec::from_iter(collection.get_graph().list_indexes());
    let names = BTreeSet::from_iter(&arguments.packages);
    targets.retain(|index| {
        names.is_empty() || names.contains(&collection.get_graph().get_package(*index).recipe.name)
    });
    let graph = GraphBuild::new(&arguments.build, &collection, &targets, context)?;
    if arguments.shell {
        if targets.iter().any(|target| *target != targets[0]) {
            return Err(
                ExitStatus::InvalidInput.wrap_error(anyhow::anyhow!("--shell takes one package"))
            );
        }
        let results = graph.run_graph(false, |build| {
            Ok(start_shell(arguments, &graph, build, context)?)
        });
        return check_errors(&collection, results.errors, context);
    }
    let graph_results = graph.run_graph(arguments.keep_going, |build| {
        build_target(arguments, &graph, build)
    });
    let results: Vec<_> = graph_results.targets.into_values().collect();
    if arguments.keep_going || graph_results.errors.is_empty() {
        context.print_report(&results, |results| format_results(results))?;
    }
    check_errors(&collection, graph_results.errors, context)?;
    match results
        .iter()
        .filter(|result| result.difference.is_some())
        .count()
    {
        0 => Ok(()),
        count => Err(anyhow::anyhow!(
            "{} gave different outputs in two builds",
            format_count(count, "package")
        ))
        .with_hint("docs/sealing.md lists what the sandbox does not pin")
        .with_exit_status(ExitStatus::Refused),
    }
}

fn check_errors(
    collection: &Collection,
    errors: BTreeMap<u32, BuildError>,
    context: &Context,
) -> anyhow::Result<()> {
    let mut failed_names = Vec::new();
    let mut other_errors = Vec::new();
    for (index, error) in errors {
        let name = &collection.get_graph().get_package(index).recipe.name;
        match error {
            BuildError::Failed => failed_names.push(name),
            BuildError::Skipped => {}
            BuildError::Other(error) => other_errors.push((name, error)),
        }
    }
    let result = if failed_names.is_empty() {
        other_errors.pop().map_or(Ok(()), |(name, error)| {
            context.print_progress(format_args!("Cannot build {name}"));
            Err(error)
        })
    } else {
        Err(ExitStatus::Refused.wrap_with_hint(
            anyhow::anyhow!("the build of {} failed", format_names(&failed_names)),
            FAILURE_HINT,
        ))
    };
    for (name, error) in other_errors {
        context.print_warning(format_args!("cannot build {name}: {error:#}"));
    }
    result
}

fn build_target(
    arguments: &Arguments,
    graph: &GraphBuild<'_>,
    mut build: Build,
) -> Result<PackageResult, BuildError> {
    if arguments.isolated
        && let Job::Command(job) = &mut Arc::make_mut(&mut build.recipe).job
    {
        job.profile = SandboxProfile::ISOLATED;
    }
    if arguments.serial {
        build.level = Level::Serial;
    }
    let mut runs = Vec::new();
    let mut build_seconds = Vec::new();
    if !arguments.check && !arguments.rebuild {
        runs.extend(
            graph
                .store
                .find_outputs(build.compute_action_id(), build.level)?,
        );
    }
    while runs.len() < if arguments.check { 2 } else { 1 } {
        let (outputs, seconds) = graph.run_build(&build, runs.is_empty())?;
        runs.push(outputs);
        build_seconds.push(seconds);
    }
    let first = &runs[0];
    let last = &runs[runs.len() - 1];
    let describe_output = |outputs: &Outputs, name: &OutputName| {
        let (output, path) = graph.store.get_output_tree(outputs.get(name).copied())?;
        anyhow::Ok(OutputResult { output, path })
    };
    let mut differing_outputs = BTreeMap::new();
    let mut differing_names = build
        .recipe
        .list_output_names()
        .filter(|name| first.get(name) != last.get(name));
    for name in differing_names.clone() {
        let first_path = describe_output(first, name)?.path;
        let second_path = describe_output(last, name)?.path;
        let difference = diff_trees(&first_path, &second_path)?;
        differing_outputs.insert(
            name.clone(),
            OutputDifference {
                first_path,
                second_path,
                difference,
            },
        );
    }
    let differing_output = differing_names.next().cloned();
    let first_difference = differing_output
        .as_ref()
        .map(|name| &differing_outputs[name]);
    Ok(PackageResult {
        name: build.recipe.name.clone(),
        action: build.compute_action_id(),
        default_output: describe_output(first, OutputName::get_default())?,
        other_outputs: first
            .keys()
            .chain(last.keys())
            .filter(|name| !name.is_default())
            .map(|name| Ok((name.clone(), describe_output(first, name)?)))
            .collect::<anyhow::Result<_>>()?,
        build_seconds,
        second_path: first_difference.map(|each| each.second_path.clone()),
        difference: first_difference.map(|each| each.difference.clone()),
        differing_output,
        differing_outputs,
    })
}

fn start_shell(
    arguments: &Arguments,
    graph: &GraphBuild<'_>,
    mut build: Build,
    context: &Context,
) -> anyhow::Result<()> {
    let recipe = Arc::make_mut(&mut build.recipe);
    let Job::Command(job) = &mut recipe.job else {
        let error = anyhow::anyhow!("{} has no command, so it has no sandbox", recipe.name);
        return Err(ExitStatus::InvalidInput.wrap_error(error));
    };
    let script = std::mem::replace(&mut job.script, SHELL_SCRIPT.into());
    job.environment.insert("script".into(), script);
    if let Ok(terminal) = std::env::var("TERM") {
        job.environment.insert("TERM".into(), terminal);
    }
    let plan = graph.create_plan(&build, true)?;
    context.print_progress("Run the recipe with: sh -euc \"$script\"");
    // The shell's exit code is that of the user's last command, so it is not an error.
    arguments
        .build
        .sandbox
        .run_with_console(
            &graph.store,
            &plan,
            Console::Interactive,
            &Default::default(),
        )
        .map(drop)
}

fn format_results(results: &[PackageResult]) -> String {
    let format_name = |result: &PackageResult, name: &OutputName| {
        OutputRef {
            package: result.name.clone(),
            output: name.clone(),
        }
        .to_string()
    };
    let format_rows = |result: &PackageResult| {
        let format_status = |name| match result.build_seconds[..] {
            [] => "cached".into(),
            [seconds] => format!("built in {seconds:.1} s"),
            _ if result.differing_outputs.contains_key(name) => "differs".into(),
            _ => "reproduced".into(),
        };
        result
            .other_outputs
            .iter()
            .chain([(OutputName::get_default(), &result.default_output)])
            .map(|(name, output)| {
                [
                    format_name(result, name),
                    format_status(name),
                    output.path.display().to_string(),
                ]
            })
            .collect::<Vec<_>>()
    };
    let mut text = format_table(results.iter().flat_map(format_rows));
    for result in results {
        for (name, each) in &result.differing_outputs {
            text += &format!(
                "\n{}\n--- {}\n+++ {}\n{}",
                format_name(result, name),
                each.first_path.display(),
                each.second_path.display(),
                each.difference
            );
        }
    }
    text
}
