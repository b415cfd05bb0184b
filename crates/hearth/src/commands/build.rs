use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context as _;
use hearth_api::scheduler::Build;
use hearth_blob::{TreeDifference, diff_trees};
use hearth_collection::{Collection, load_collection};
use hearth_core::{
    ActionId, ActionSpec, BlobRef, ClosureId, ClosureNode, Job, Level, OutputName, OutputRef,
    Outputs, Package, PackageName, Platform, SandboxProfile,
};
use hearth_executor::{LocalStore, Plan, create_task};
use hearth_io::WithHint;
use hearth_io::toml_file::find_closest_name;
use hearth_sandbox::Console;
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
    #[command(flatten)]
    sandbox: SandboxArguments,
}

#[derive(Serialize)]
struct OutputResult {
    output: BlobRef,
    path: PathBuf,
}

#[derive(Serialize)]
struct PackageResult {
    name: PackageName,
    action: ActionId,
    /// The output `out`.
    #[serde(flatten)]
    default_output: OutputResult,
    /// The other outputs that are not empty.
    other_outputs: BTreeMap<OutputName, OutputResult>,
    /// The duration of each build. It is empty if the output was cached.
    build_seconds: Vec<f64>,
    /// The first output that `--check` found different the second time.
    differing_output: Option<OutputName>,
    second_path: Option<PathBuf>,
    difference: Option<TreeDifference>,
}

struct LocalBuild<'a> {
    arguments: &'a Arguments,
    context: &'a Context,
    collection: &'a Collection,
    store: LocalStore,
    /// The closure of each output of the dependencies that are built.
    closure_ids: HashMap<OutputRef, ClosureId>,
    closures: HashMap<ClosureId, Arc<ClosureNode>>,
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
        closure_ids: HashMap::new(),
        closures: HashMap::new(),
    };
    let indexes = graph.list_build_graph(&targets);
    let mut results = Vec::new();
    for &index in &indexes {
        let package = &graph.get_package(index).package;
        check_platform(&package.recipe)?;
        if targets.binary_search(&index).is_ok() {
            let mut target = build.resolve_package(package);
            if let (Job::Command(job), true) = (
                &mut Arc::make_mut(&mut target.recipe).job,
                arguments.isolated,
            ) {
                job.profile = SandboxProfile::ISOLATED;
            }
            if arguments.serial {
                target.level = Level::Serial;
            }
            if arguments.shell {
                return build.start_shell(target);
            }
            results.push(build.build_target(&target)?);
        }
        if graph
            .get_dependents(index)
            .iter()
            .any(|dependent| indexes.binary_search(dependent).is_ok())
        {
            build.add_dependency(package)?;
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
    let (host, get_recipe) = (Platform::get_host(), |index| {
        &graph.get_package(index).recipe
    });
    if names.is_empty() {
        return Ok(graph
            .list_indexes()
            .filter(|index| get_recipe(*index).platform == host)
            .collect());
    }
    let find_target = |name: &PackageName| {
        // Another platform's package is refused later, with its platform in the message.
        let find_foreign = || {
            graph
                .list_indexes()
                .find(|index| get_recipe(*index).name == *name)
        };
        graph
            .find_package(name, &host)
            .or_else(find_foreign)
            .ok_or_else(|| {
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
    /// The dependencies of `package` are built.
    fn resolve_package(&self, package: &Package) -> Build {
        Build {
            recipe: package.recipe.clone(),
            inputs: package
                .recipe
                .dependencies
                .keys()
                .map(|output| self.closure_ids[output])
                .collect(),
            level: Level::Base,
            resources: package.metadata.resources,
        }
    }

    /// Also copies the sources of `build` into the store.
    fn create_plan(&mut self, build: &Build) -> anyhow::Result<Plan> {
        for blob in build.recipe.list_sources() {
            let source =
                (self.collection.get_source(blob.id)).context("the collection lacks a source")?;
            self.store.insert_content(blob, source.get_content())?;
        }
        let task = create_task(build.clone(), |id| self.closures.get(id).cloned(), |_| None);
        self.store
            .create_plan(&task.context("a dependency is not built")?)
    }

    fn add_dependency(&mut self, package: &Package) -> anyhow::Result<()> {
        let (build, recipe) = (self.resolve_package(package), &package.recipe);
        let (runs, _) = self.run_builds(&build, 0)?;
        let spec = ActionSpec {
            recipe: recipe.compute_id(),
            inputs: build.inputs,
        };
        for name in recipe.list_output_names() {
            let node = spec.create_closure(recipe, name, runs[0].get_content(name));
            let output = OutputRef {
                package: recipe.name.clone(),
                output: name.clone(),
            };
            self.closure_ids.insert(output, node.compute_id());
            self.closures.insert(node.compute_id(), node.into());
        }
        Ok(())
    }

    /// Returns the outputs and the duration of `run_count` builds. With 0, a cached result will do.
    fn run_builds(
        &mut self,
        build: &Build,
        run_count: usize,
    ) -> anyhow::Result<(Vec<Outputs>, Vec<f64>)> {
        let action = build.compute_action_id();
        let (mut runs, mut build_seconds) = (Vec::new(), Vec::new());
        if run_count == 0 {
            runs.extend(self.store.find_outputs(action, build.level)?);
        }
        while runs.len() < run_count.max(1) {
            let suffix = if runs.is_empty() { "" } else { " again" };
            self.context
                .print_progress(format_args!("Building {}{suffix}", build.recipe.name));
            let plan = self.create_plan(build)?;
            let started = Instant::now();
            runs.push(self.arguments.sandbox.run_plan(
                &mut self.store,
                &plan,
                &build.recipe,
                FAILURE_HINT,
            )?);
            build_seconds.push(started.elapsed().as_secs_f64());
            self.store.record_outputs(action, build.level, &runs[0])?;
        }
        Ok((runs, build_seconds))
    }

    fn build_target(&mut self, build: &Build) -> anyhow::Result<PackageResult> {
        let run_count = if self.arguments.check {
            2
        } else {
            self.arguments.rebuild.into()
        };
        let (runs, build_seconds) = self.run_builds(build, run_count)?;
        let (first, last) = (&runs[0], &runs[runs.len() - 1]);
        let mut describe_output = |outputs: &Outputs, name: &OutputName| {
            let (output, path) = self.store.get_output_tree(outputs.get(name).copied())?;
            anyhow::Ok(OutputResult { output, path })
        };
        let mut result = PackageResult {
            name: build.recipe.name.clone(),
            action: build.compute_action_id(),
            default_output: describe_output(first, OutputName::get_default())?,
            other_outputs: (first.keys().filter(|name| !name.is_default()))
                .map(|name| Ok((name.clone(), describe_output(first, name)?)))
                .collect::<anyhow::Result<_>>()?,
            build_seconds,
            differing_output: build
                .recipe
                .list_output_names()
                .find(|name| first.get(*name) != last.get(*name))
                .cloned(),
            second_path: None,
            difference: None,
        };
        if let Some(name) = &result.differing_output {
            let second_path = describe_output(last, name)?.path;
            result.difference = Some(diff_trees(
                &describe_output(first, name)?.path,
                &second_path,
            )?);
            result.second_path = Some(second_path);
        }
        Ok(result)
    }

    fn start_shell(&mut self, mut build: Build) -> anyhow::Result<()> {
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
        let plan = self.create_plan(&build)?;
        self.context
            .print_progress("Run the recipe with: sh -euc \"$script\"");
        // The shell's exit code is that of the user's last command, so it is not an error.
        self.arguments
            .sandbox
            .run_with_console(&mut self.store, &plan, Console::Interactive)
            .map(drop)
    }
}

fn format_results(results: &[PackageResult]) -> String {
    let format_rows = |result: &PackageResult| {
        let status = match (&result.build_seconds[..], &result.difference) {
            ([], _) => "cached".into(),
            ([seconds], _) => format!("built in {seconds:.1} s"),
            (_, None) => "reproduced".into(),
            (_, Some(_)) => "differs".into(),
        };
        let others = result
            .other_outputs
            .iter()
            .map(|(name, output)| (format!("{}:{name}", result.name), output));
        (others.chain([(result.name.to_string(), &result.default_output)]))
            .map(|(name, output)| [name, status.clone(), output.path.display().to_string()])
            .collect::<Vec<_>>()
    };
    let mut text = format_table(results.iter().flat_map(format_rows));
    for result in results {
        if let (Some(name), Some(second_path), Some(difference)) = (
            &result.differing_output,
            &result.second_path,
            &result.difference,
        ) {
            let first = name
                .is_default()
                .then_some(&result.default_output)
                .or(result.other_outputs.get(name));
            text += &format!(
                "\n{}\n--- {}\n+++ {}\n{difference}",
                OutputRef {
                    package: result.name.clone(),
                    output: name.clone()
                },
                first.map_or("(empty)".into(), |first| first.path.to_string_lossy()),
                second_path.display()
            );
        }
    }
    text
}
