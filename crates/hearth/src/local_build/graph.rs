//! Builds packages of a collection in parallel, after their dependencies.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Instant;

use anyhow::{Context as _, anyhow};
use hearth_api::closures::HashedNode;
use hearth_api::scheduler::{Build, LocalBuild};
use hearth_collection::Collection;
use hearth_core::{
    ActionId, ActionSpec, BlobRef, ChannelName, ClosureId, Content, Job, Level, OutputName,
    OutputRef, Outputs, SealParameters,
};
use hearth_executor::{LocalStore, Plan, create_task};
use hearth_io::{CancellationToken, WithHint};
use hearth_transfer::Fetcher;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::accepted::AcceptedOutputs;
use super::{RunOptions, SandboxArguments, check_platform, open_local_store};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::network::NetworkArguments;

#[derive(clap::Args)]
pub(crate) struct GraphArguments {
    /// The number of packages to build at once [default: one for every 4 processors, or 1 with
    /// --verbose].
    #[arg(long, short, value_name = "COUNT")]
    jobs: Option<NonZeroUsize>,
    /// Keep the working directory and the partial output of a failed build.
    #[arg(long)]
    keep_failed: bool,
    /// Build every dependency here, even if the network has accepted it.
    #[arg(long)]
    no_fetch: bool,
    /// The channel to use [default: the one that `init` set, or the only one].
    #[arg(long)]
    pub(crate) channel: Option<ChannelName>,
    #[command(flatten)]
    pub(crate) sandbox: SandboxArguments,
    #[command(flatten)]
    pub(crate) network: NetworkArguments,
}

/// Why a package has no result.
pub(crate) enum BuildError {
    /// The recipe failed, and its log was printed.
    Failed,
    /// A dependency has no result, or an earlier error ended the command.
    Skipped,
    Other(anyhow::Error),
}

impl<E: Into<anyhow::Error>> From<E> for BuildError {
    fn from(error: E) -> Self {
        Self::Other(error.into())
    }
}

pub(crate) struct GraphResults<T> {
    pub(crate) targets: BTreeMap<u32, T>,
    /// Covers the dependencies too.
    pub(crate) errors: BTreeMap<u32, BuildError>,
}

/// The dependencies whose outputs are known.
#[derive(Default)]
struct Resolution {
    closure_ids: HashMap<OutputRef, ClosureId>,
    closures: HashMap<ClosureId, Arc<HashedNode>>,
    builds: HashMap<ActionId, LocalBuild>,
}

pub(crate) struct GraphBuild<'a> {
    arguments: &'a GraphArguments,
    context: &'a Context,
    collection: &'a Collection,
    targets: BTreeSet<u32>,
    /// The targets and everything below them.
    indexes: Vec<u32>,
    /// The outputs on which one of `indexes` depends.
    used_outputs: BTreeSet<OutputRef>,
    pub(crate) store: LocalStore,
    /// Supplies the sources that the collection took from a release.
    pub(crate) source_fetcher: Option<Fetcher>,
    sources: HashSet<BlobRef>,
    resolution: Mutex<Resolution>,
    /// Fetched for the first dependency that is no import.
    accepted: OnceLock<Option<AcceptedOutputs>>,
    runtime: Handle,
    cancel: CancellationToken,
}

impl<'a> GraphBuild<'a> {
    /// Call it within a runtime.
    pub(crate) fn new(
        arguments: &'a GraphArguments,
        collection: &'a Collection,
        targets: &[u32],
        context: &'a Context,
    ) -> anyhow::Result<Self> {
        let indexes = collection.get_graph().list_build_graph(targets);
        let mut used_outputs = BTreeSet::new();
        let mut sources = HashSet::new();
        for &index in &indexes {
            let recipe = &collection.get_graph().get_package(index).recipe;
            check_platform(recipe)?;
            sources.extend(recipe.list_sources());
            used_outputs.extend(recipe.dependencies.keys().cloned());
        }
        Ok(Self {
            arguments,
            context,
            collection,
            targets: targets.iter().copied().collect(),
            indexes,
            used_outputs,
            store: open_local_store(context)?,
            source_fetcher: None,
            sources,
            resolution: Mutex::default(),
            accepted: OnceLock::new(),
            runtime: Handle::current(),
            cancel: CancellationToken::new(),
        })
    }

    fn get_job_count(&self) -> usize {
        let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
        match self.arguments.jobs {
            Some(count) => count.get(),
            None if self.arguments.sandbox.verbose => 1,
            None => cpu_count.div_ceil(SealParameters::default().cpu_count as usize),
        }
    }

    /// Calls `build_target` for each target whose dependencies have outputs. Unless `keeps_going`,
    /// the first error cancels the other builds.
    pub(crate) fn run_graph<T: Send>(
        &self,
        keeps_going: bool,
        build_target: impl Fn(Build) -> Result<T, BuildError> + Sync,
    ) -> GraphResults<T> {
        let graph = self.collection.get_graph();
        let mut missing_counts: HashMap<_, _> = self
            .indexes
            .iter()
            .map(|&index| (index, graph.get_dependencies(index).len()))
            .collect();
        let mut ready: BTreeSet<_> = self
            .indexes
            .iter()
            .copied()
            .filter(|index| missing_counts[index] == 0)
            .collect();
        let mut results = GraphResults {
            targets: BTreeMap::new(),
            errors: self
                .indexes
                .iter()
                .map(|&index| (index, BuildError::Skipped))
                .collect(),
        };
        let (sender, receiver) = mpsc::channel();
        let job_count = self.get_job_count();
        let mut running_count = 0;
        std::thread::scope(|scope| {
            loop {
                while running_count < job_count
                    && !self.cancel.is_cancelled()
                    && let Some(index) = ready.pop_first()
                {
                    let sender = &sender;
                    let build_target = &build_target;
                    let visit = std::panic::AssertUnwindSafe(move || {
                        self.visit_package(index, build_target)
                    });
                    scope.spawn(move || {
                        sender
                            .send((index, std::panic::catch_unwind(visit)))
                            .is_ok()
                    });
                    running_count += 1;
                }
                if running_count == 0 {
                    break;
                }
                let (index, result) = receiver.recv().expect("this thread holds the sender");
                running_count -= 1;
                match result.unwrap_or_else(|_| Err(anyhow!("a build panicked").into())) {
                    Ok(value) => {
                        results.errors.remove(&index);
                        results.targets.extend(value.map(|value| (index, value)));
                        for dependent in graph.get_dependents(index) {
                            if let Some(count) = missing_counts.get_mut(dependent) {
                                *count -= 1;
                                ready.extend((*count == 0).then_some(dependent));
                            }
                        }
                    }
                    Err(_) if self.cancel.is_cancelled() => {}
                    Err(error) => {
                        results.errors.insert(index, error);
                        if !keeps_going {
                            self.cancel.cancel();
                        }
                    }
                }
            }
        });
        results
    }

    fn visit_package<T>(
        &self,
        index: u32,
        build_target: impl Fn(Build) -> Result<T, BuildError>,
    ) -> Result<Option<T>, BuildError> {
        let package = &self.collection.get_graph().get_package(index).package;
        let recipe = &package.recipe;
        let build = Build {
            recipe: recipe.clone(),
            inputs: recipe
                .dependencies
                .keys()
                .map(|output| self.resolution.lock().closure_ids[output])
                .collect(),
            level: Level::Base,
            resources: package.metadata.resources,
        };
        let value = self
            .targets
            .contains(&index)
            .then(|| build_target(build.clone()))
            .transpose()?;
        let used_outputs: Vec<_> = recipe
            .list_output_names()
            .map(|name| OutputRef {
                package: recipe.name.clone(),
                output: name.clone(),
            })
            .filter(|output| self.used_outputs.contains(output))
            .collect();
        if !used_outputs.is_empty() {
            let bound_outputs = self.obtain_outputs(&build, &used_outputs)?;
            let spec = ActionSpec {
                recipe: recipe.compute_id(),
                inputs: build.inputs.clone(),
            };
            let mut resolution = self.resolution.lock();
            for output in used_outputs {
                let node =
                    spec.create_closure(recipe, &output.output, bound_outputs[&output.output]);
                let node = HashedNode::new(node);
                resolution.closure_ids.insert(output, node.get_id());
                resolution.closures.insert(node.get_id(), node.into());
            }
            resolution.builds.insert(
                spec.compute_id(recipe),
                LocalBuild {
                    build,
                    bound_outputs,
                },
            );
        }
        Ok(value)
    }

    /// Returns at least `used_outputs`: as the network accepts them, or else from the store, or else built.
    fn obtain_outputs(
        &self,
        build: &Build,
        used_outputs: &[OutputRef],
    ) -> Result<BTreeMap<OutputName, Content>, BuildError> {
        let action = build.compute_action_id();
        let outputs = if let Job::Import(source) = build.recipe.job {
            source.into()
        } else if let Some(contents) = self
            .get_accepted()
            .and_then(|accepted| accepted.actions.get(&action))
            && used_outputs
                .iter()
                .all(|used| contents.contains_key(&used.output))
        {
            let is_stored = self
                .store
                .find_outputs(action, build.level)?
                .is_some_and(|outputs| {
                    contents
                        .iter()
                        .all(|(name, content)| outputs.get_content(name) == *content)
                });
            if !is_stored {
                self.context.print_progress(format_args!(
                    "Using the network's build of {}",
                    build.recipe.name
                ));
            }
            return Ok(contents.clone());
        } else if let Some(outputs) = self.store.find_outputs(action, build.level)? {
            outputs
        } else {
            self.run_build(build, true)?.0
        };
        Ok(build
            .recipe
            .list_output_names()
            .map(|name| (name.clone(), outputs.get_content(name)))
            .collect())
    }

    fn get_accepted(&self) -> Option<&AcceptedOutputs> {
        let GraphArguments {
            no_fetch,
            channel,
            network,
            ..
        } = self.arguments;
        let fetch_accepted = || {
            if *no_fetch || !network.is_configured(self.context) {
                return None;
            }
            let fetch = AcceptedOutputs::fetch(
                network,
                channel.clone(),
                self.collection,
                self.used_outputs.clone(),
                self.context,
            );
            self.runtime.block_on(fetch).unwrap_or_else(|error| {
                self.context.print_warning(format_args!(
                    "building every dependency here, because {error:#}"
                ));
                None
            })
        };
        self.accepted.get_or_init(fetch_accepted).as_ref()
    }

    /// Also copies or downloads the blobs of the plan into the store.
    pub(crate) fn create_plan(&self, build: &Build, is_first_run: bool) -> anyhow::Result<Plan> {
        let resolution = self.resolution.lock();
        let task = create_task(
            build.clone(),
            |id| resolution.closures.get(id).cloned(),
            |action| resolution.builds.get(action).cloned(),
        );
        drop(resolution);
        let task = task.context("a dependency is not built")?;
        let plan = if is_first_run {
            self.store.create_plan(&task)?
        } else {
            self.store.create_independent_plan(&task)?
        };
        let mut other_blobs = Vec::new();
        for blob in plan.list_blobs() {
            match self.collection.get_source(blob.id) {
                Some(source) => self.store.insert_content(blob, source.get_content())?,
                None => other_blobs.push(blob),
            }
        }
        if let Some(fetcher) = &self.source_fetcher {
            let sources =
                Vec::from_iter(other_blobs.extract_if(.., |blob| self.sources.contains(blob)));
            self.runtime
                .block_on(self.store.fetch_trees(fetcher, &sources))
                .with_exit_status(ExitStatus::Unavailable)?;
        }
        if let Some(Some(accepted)) = self.accepted.get() {
            self.runtime
                .block_on(self.store.fetch_trees(&accepted.fetcher, &other_blobs))
                .with_hint("add --no-fetch to build the dependencies here")
                .with_exit_status(ExitStatus::Unavailable)?;
        }
        Ok(plan)
    }

    /// Returns the outputs and the seconds of one build. Only a first run's outputs are cached.
    pub(crate) fn run_build(
        &self,
        build: &Build,
        is_first_run: bool,
    ) -> Result<(Outputs, f64), BuildError> {
        let name = &build.recipe.name;
        let suffix = if is_first_run { "" } else { " again" };
        self.context
            .print_progress(format_args!("Building {name}{suffix}"));
        let plan = self.create_plan(build, is_first_run)?;
        let failure_directory = self.store.get_failure_directory(name);
        let options = RunOptions {
            cancel: self.cancel.clone(),
            failure_directory: Some(&*failure_directory).filter(|_| self.arguments.keep_failed),
            line_prefix: if self.get_job_count() > 1 {
                format!("{name}> ")
            } else {
                String::new()
            },
        };
        let started_at = Instant::now();
        let outputs = self
            .arguments
            .sandbox
            .run_plan(&self.store, &plan, &options)?
            .ok_or(BuildError::Failed)?;
        if is_first_run {
            self.store
                .record_outputs(build.compute_action_id(), build.level, &outputs)?;
        }
        Ok((outputs, started_at.elapsed().as_secs_f64()))
    }
}
