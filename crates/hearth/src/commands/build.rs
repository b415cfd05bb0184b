use std::collections::HashMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Context as _;
use hearth_blob::{TreeDifference, diff_trees};
use hearth_builder::{LocalAction, LocalInputs, LocalStore, list_mounted_packages};
use hearth_collection::{Collection, load_collection};
use hearth_core::{ActionId, BlobRef, ClosureId, Job, PackageName, Recipe, SandboxProfile};
use hearth_io::WithHint;
use hearth_io::toml_file::find_closest_name;
use hearth_sandbox::Console;
use hearth_verify::{compute_action_id, compute_closure_id};
use serde::Serialize;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::{format_count, format_table};
use crate::local_build::{SandboxArguments, check_platform, open_local_store};

const FAILURE_HINT: &str = "add --verbose for the whole log, or --shell to debug in the sandbox";
const SHELL_SCRIPT: &str = r#"export PS1="[$out] \$PWD\$ "
if command -v bash > /dev/null; then exec bash --norc -i; else exec sh -i; fi"#;

/// Build packages from a directory of recipes on this machine, exactly as a builder would.
///
/// Dependencies are built first. Outputs are kept in the cache directory and reused while the
/// recipe and its inputs stay the same. Nothing is published.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory whose *.toml files define the packages.
    directory: PathBuf,
    /// The packages to build [default: all].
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
    #[command(flatten)]
    sandbox: SandboxArguments,
}

#[derive(Serialize)]
struct PackageResult {
    name: PackageName,
    action: ActionId,
    output: BlobRef,
    path: PathBuf,
    /// The duration of each build. It is empty if the output was cached.
    build_seconds: Vec<f64>,
    /// Present if `--check` gave a different output the second time.
    second_path: Option<PathBuf>,
    difference: Option<TreeDifference>,
}

struct LocalBuild<'a> {
    arguments: &'a Arguments,
    context: &'a Context,
    collection: &'a Collection,
    store: LocalStore,
    /// The output and the closure of each dependency that is built.
    dependencies: HashMap<PackageName, (BlobRef, ClosureId)>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let cache = context.get_directories()?.cache;
    let collection =
        context.block_on(async { Ok(load_collection(&arguments.directory, &cache).await?) })?;
    let graph = collection.get_graph();
    let mut targets = find_targets(&collection, &arguments.packages)?;
    targets.sort_unstable();
    targets.dedup();
    if arguments.shell && targets.len() != 1 {
        return Err(
            ExitStatus::InvalidInput.wrap_error(anyhow::anyhow!("--shell takes one package"))
        );
    }
    let store = open_local_store(context)?;
    let mut build = LocalBuild {
        arguments: &arguments,
        context,
        collection: &collection,
        store,
        dependencies: HashMap::new(),
    };
    let indexes = graph.list_build_graph(&targets);
    let mut results = Vec::new();
    for &index in &indexes {
        let recipe = &*graph.get_package(index).recipe;
        if targets.binary_search(&index).is_ok() {
            let mut recipe = recipe.clone();
            if let (Job::Command(job), true) = (&mut recipe.job, arguments.isolated) {
                job.profile = SandboxProfile::ISOLATED;
            }
            if arguments.shell {
                return build.start_shell(recipe);
            }
            results.push(build.build_package(&recipe, true)?);
        }
        if graph
            .get_dependents(index)
            .iter()
            .any(|dependent| indexes.binary_search(dependent).is_ok())
        {
            build.add_dependency(recipe)?;
        }
    }
    context.print_report(&results, |results| format_results(results))?;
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
        .with_hint("docs/sandbox.md lists what the sandbox does not pin")
        .with_exit_status(ExitStatus::Refused),
    }
}

fn find_targets(collection: &Collection, names: &[PackageName]) -> anyhow::Result<Vec<u32>> {
    let graph = collection.get_graph();
    if names.is_empty() {
        return Ok(graph.list_indexes().collect());
    }
    let find_target = |name: &PackageName| {
        graph.find_package(name.as_str()).ok_or_else(|| {
            let known_names = graph
                .get_packages()
                .iter()
                .map(|package| package.recipe.name.as_str());
            let hint = find_closest_name(name.as_str(), known_names)
                .map_or("omit the names to build every package".into(), |closest| {
                    format!("did you mean {closest}?")
                });
            ExitStatus::InvalidInput
                .wrap_with_hint(anyhow::anyhow!("no recipe is named {name}"), hint)
        })
    };
    names.iter().map(find_target).collect()
}

impl LocalBuild<'_> {
    fn get_closure(&self, name: &PackageName) -> Option<ClosureId> {
        self.dependencies.get(name).map(|(_, closure)| *closure)
    }

    fn compute_action(&self, recipe: &Recipe) -> anyhow::Result<ActionId> {
        compute_action_id(&recipe.compute_id(), recipe, |name| self.get_closure(name))
            .map_err(|name| anyhow::anyhow!("dependency {name} is not built"))
    }

    /// Copies the sources of `recipe` into the store, and returns the outputs to mount.
    fn prepare_inputs(&mut self, recipe: &Recipe) -> anyhow::Result<LocalInputs> {
        check_platform(recipe)?;
        for blob in recipe.list_sources() {
            let source = self
                .collection
                .get_source(blob.id)
                .context("the collection lacks a source")?;
            self.store.insert_content(blob, source.get_content())?;
        }
        let graph = self.collection.get_graph();
        let names = list_mounted_packages(recipe, |name| {
            Some(&graph.get_package(graph.find_package(name.as_str())?).recipe)
        });
        Ok(names
            .into_iter()
            .map(|(name, role)| (name.clone(), (self.dependencies[name].0, role)))
            .collect())
    }

    fn add_dependency(&mut self, recipe: &Recipe) -> anyhow::Result<()> {
        let output = self.build_package(recipe, false)?.output;
        let closure = compute_closure_id(recipe, output, |name| self.get_closure(name))
            .context("a dependency is not built")?;
        self.dependencies
            .insert(recipe.name.clone(), (output, closure));
        Ok(())
    }

    fn build_package(&mut self, recipe: &Recipe, is_target: bool) -> anyhow::Result<PackageResult> {
        let Arguments {
            check,
            rebuild,
            sandbox,
            ..
        } = self.arguments;
        let id = self.compute_action(recipe)?;
        let cached_output = match is_target && (*check || *rebuild) {
            true => None,
            false => self.store.find_output(id)?,
        };
        let mut outputs = Vec::from_iter(cached_output);
        let mut build_seconds = Vec::new();
        while outputs.len() < if is_target && *check { 2 } else { 1 } {
            let suffix = if outputs.is_empty() { "" } else { " again" };
            self.context
                .print_progress(format_args!("Building {}{suffix}", recipe.name));
            let inputs = self.prepare_inputs(recipe)?;
            let started = Instant::now();
            outputs.push(sandbox.run_action(
                &mut self.store,
                LocalAction {
                    id,
                    recipe,
                    inputs: &inputs,
                },
                FAILURE_HINT,
            )?);
            build_seconds.push(started.elapsed().as_secs_f64());
            self.store.record_output(id, outputs[0])?;
        }
        let path = self.store.get_tree_path(outputs[0]);
        let second_output = outputs.get(1).filter(|second| **second != outputs[0]);
        let second_path = second_output.map(|second| self.store.get_tree_path(*second));
        let difference = second_path
            .as_ref()
            .map(|second| diff_trees(&path, second))
            .transpose()?;
        Ok(PackageResult {
            name: recipe.name.clone(),
            action: id,
            output: outputs[0],
            path,
            build_seconds,
            second_path,
            difference,
        })
    }

    fn start_shell(&mut self, mut recipe: Recipe) -> anyhow::Result<()> {
        let Job::Command(job) = &mut recipe.job else {
            let error = anyhow::anyhow!("{} has no command, so it has no sandbox", recipe.name);
            return Err(ExitStatus::InvalidInput.wrap_error(error));
        };
        let script = std::mem::replace(&mut job.script, SHELL_SCRIPT.into());
        job.environment.insert("script".into(), script);
        if let Ok(terminal) = std::env::var("TERM") {
            job.environment.insert("TERM".into(), terminal);
        }
        let inputs = self.prepare_inputs(&recipe)?;
        let action = LocalAction {
            id: self.compute_action(&recipe)?,
            recipe: &recipe,
            inputs: &inputs,
        };
        self.context
            .print_progress("Run the recipe with: sh -euc \"$script\"");
        // The shell's exit code is that of the user's last command, so it is not an error.
        self.store
            .run_action(
                action,
                &self.arguments.sandbox.load_limits()?,
                Console::Interactive,
            )
            .map(drop)
    }
}

fn format_results(results: &[PackageResult]) -> String {
    let format_row = |result: &PackageResult| {
        let status = match (&result.build_seconds[..], &result.difference) {
            ([], _) => "cached".into(),
            ([seconds], _) => format!("built in {seconds:.1} s"),
            (_, None) => "reproduced".into(),
            (_, Some(_)) => "differs".into(),
        };
        [
            result.name.to_string(),
            status,
            result.path.display().to_string(),
        ]
    };
    let mut text = format_table(results.iter().map(format_row));
    for result in results {
        if let (Some(second_path), Some(difference)) = (&result.second_path, &result.difference) {
            text += &format!(
                "\n{}\n--- {}\n+++ {}\n{difference}",
                result.name,
                result.path.display(),
                second_path.display()
            );
        }
    }
    text
}
