//! Carries out a plan whose blobs are present. Every function here blocks.

mod root_scripts;

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context as _, anyhow};
use hearth_blob::BlobError;
use hearth_core::{ActionId, BlobRef, CommandJob, Content, Job};
use hearth_io::CancellationToken;
use hearth_sandbox::{Build, Console, HostError, Input, Limits, Mount, Outcome, Target, run_build};
use rayon::prelude::*;

use crate::copies::LocalCopy;
use crate::outputs::split_tree;
use crate::read_watch::IS_OVERLAY_OBSERVABLE;
use crate::resolve::{Mounts, ResolvedBuild};
use crate::root::ComposedRoot;
use crate::{
    DerivedCache, DerivedTrees, OutputTrees, Plan, TemporaryTree, VerifiedTree, synthetic,
};

/// How often a local input is built in order to reproduce its bound siblings.
const MAX_LOCAL_ATTEMPTS: u32 = 3;

#[derive(Clone, Copy)]
pub struct Options<'a> {
    pub limits: &'a Limits,
    pub cancel: &'a CancellationToken,
    pub console: Console<'a>,
}

/// A result of the recipe. What the machine prevented is an error instead.
#[derive(Debug)]
pub enum JobOutcome {
    /// Only a command has a log.
    Success {
        trees: OutputTrees,
        log: Option<Vec<u8>>,
    },
    /// The output `out` is this source.
    Import(BlobRef),
    Failure {
        log: Vec<u8>,
    },
}

pub struct Execution<'a> {
    pub plan: &'a Plan,
    /// The tree of each of [`Plan::list_blobs`].
    pub trees: &'a HashMap<BlobRef, VerifiedTree>,
    pub cache: &'a DerivedCache,
    pub options: Options<'a>,
    /// If set, the scratch directory of a failed script replaces this one.
    pub failure_directory: Option<&'a Path>,
}

/// The inputs of a job, or the log of a root script that failed.
pub struct PreparedJob(Result<MountedInputs, Vec<u8>>);

struct MountedInputs {
    inputs: Vec<Input>,
    /// The trees of `inputs`.
    trees: Vec<VerifiedTree>,
    /// Keeps the derived ones from being evicted.
    pins: Vec<DerivedTrees>,
}

impl MountedInputs {
    /// Calls `run`, and voids its result if it may have read other bytes than its action names.
    fn run_verified<T>(&self, run: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let unobservable_paths =
            self.list_paths(|input| input.is_layered && !*IS_OVERLAY_OBSERVABLE);
        let is_observable = |tree: &&VerifiedTree| !unobservable_paths.contains(tree.get_path());
        let trees = self.trees.par_iter();
        let watches: Vec<_> = trees
            .map(|tree| Some(tree).filter(is_observable)?.start_watch())
            .collect();
        let result = run()?;
        for (tree, watch) in self.trees.iter().zip(&watches) {
            tree.check_content(watch.as_ref())?;
        }
        self.trees
            .par_iter()
            .try_for_each(VerifiedTree::check_unchanged)?;
        Ok(result)
    }

    /// Voids a synthetic run, which reads only its direct inputs, if one of them has changed.
    fn check_direct_inputs(&self) -> Result<(), HostError> {
        let paths = self.list_paths(|input| input.distance == 0);
        let mut trees = self
            .trees
            .iter()
            .filter(|tree| paths.contains(tree.get_path()));
        trees.try_for_each(|tree| {
            tree.check_content(None)
                .and_then(|()| tree.check_unchanged())
        })
    }

    fn list_paths(&self, is_selected: impl Fn(&Input) -> bool) -> HashSet<&Path> {
        let inputs = self.inputs.iter().filter(|input| is_selected(input));
        inputs
            .flat_map(|input| &input.trees)
            .map(AsRef::as_ref)
            .collect()
    }

    /// Replaces the recipe's root unless `root` has no layers.
    fn replace_root(&mut self, job: &CommandJob, root: &ComposedRoot) {
        let input = self
            .inputs
            .iter_mut()
            .find(|input| input.name == job.root.as_str());
        if let Some(input) = input.filter(|_| !root.layers.is_empty()) {
            input.trees = root.list_trees();
            input.is_layered = true;
            if input.runtime_tree_count > 0 {
                input.runtime_tree_count = input.trees.len();
            }
            let trees = root.layers.iter().flat_map(|layer| layer.trees.values());
            self.trees.extend(trees.cloned());
        }
    }
}

impl Execution<'_> {
    /// Builds the local inputs and the root that are not cached.
    pub fn prepare_job(&self) -> anyhow::Result<PreparedJob> {
        let _pins = self.build_missing_copies()?;
        self.prepare_inputs(&self.plan.builds[&self.plan.action])
    }

    pub fn run_job(&self, job: &PreparedJob) -> anyhow::Result<JobOutcome> {
        self.run_build(
            &self.plan.builds[&self.plan.action],
            job,
            self.options.console,
        )
    }

    /// Runs the job under [the other rules](Plan::has_alternative). Returns `None` if it has none.
    pub fn run_alternative_job(&self) -> anyhow::Result<Option<JobOutcome>> {
        let _pins = self.build_missing_copies()?;
        self.run_alternative(&self.plan.builds[&self.plan.action])
    }

    fn run_alternative(&self, build: &ResolvedBuild) -> anyhow::Result<Option<JobOutcome>> {
        let console = self.get_background_console();
        build
            .to_alternative()
            .map(|build| self.run_build(&build, &self.prepare_inputs(&build)?, console))
            .transpose()
    }

    /// Returns this machine's copy of the plan's own action. It may have failed to reproduce
    /// the outputs to be used with it.
    pub fn build_own_copy(&self) -> anyhow::Result<DerivedTrees> {
        let _pins = self.build_missing_copies()?;
        self.select_copy(self.plan.action)
    }

    /// Returns the local inputs that were not cached, each after those that it needs.
    pub fn list_missing_copies(&self) -> Vec<ActionId> {
        self.plan.missing_copies.clone()
    }

    fn build_missing_copies(&self) -> anyhow::Result<Vec<DerivedTrees>> {
        self.plan
            .missing_copies
            .iter()
            .map(|action| self.select_copy(*action))
            .collect()
    }

    /// Builds `action` against the selected inputs unless that is cached, and selects the result.
    pub fn select_copy(&self, action: ActionId) -> anyhow::Result<DerivedTrees> {
        let copies = &self.plan.copies;
        let name = &self.plan.builds[&action].recipe.name;
        let copy = copies
            .describe_copy(action)
            .with_context(|| format!("a local input of {name} is not built"))?;
        let trees = self.build_copy(&copy)?;
        anyhow::ensure!(
            copies.select_variant(action, &trees),
            "the local copy of {name} was replaced while in use"
        );
        Ok(trees)
    }

    /// The console for the builds that precede the requested one.
    fn get_background_console(&self) -> Console<'_> {
        match self.options.console {
            Console::Interactive => Console::Capture,
            console => console,
        }
    }

    /// A failure is an error, because it says nothing about the build that needs the copy.
    fn build_copy(&self, copy: &LocalCopy) -> anyhow::Result<DerivedTrees> {
        let build = &self.plan.builds[&copy.action];
        let run_attempts = || {
            let job = self.prepare_inputs(build)?;
            let mut result = Err(b"the job is an import".to_vec());
            for _ in 0..MAX_LOCAL_ATTEMPTS {
                match self.run_build(build, &job, self.get_background_console())? {
                    JobOutcome::Success { trees, .. }
                        if trees.get_outputs().matches(&copy.outputs) =>
                    {
                        return Ok(Ok(trees));
                    }
                    JobOutcome::Success { trees, .. } => {
                        let is_usable = |earlier: &OutputTrees| {
                            earlier.get_outputs().matches(&copy.required_outputs)
                        };
                        result = Ok(result.ok().filter(is_usable).unwrap_or(trees));
                    }
                    JobOutcome::Failure { log } => result = result.or(Err(log)),
                    JobOutcome::Import(_) => break,
                }
            }
            if let Some(JobOutcome::Success { trees, .. }) = self.run_alternative(build)?
                && (result.is_err() || trees.get_outputs().matches(&copy.outputs))
            {
                result = Ok(trees);
            }
            Ok(result)
        };
        let get_or_build = |key| {
            self.cache
                .get_or_build(key, self.options.cancel, run_attempts)?
                .map_err(|log| {
                    let tail = String::from_utf8_lossy(&log[log.len().saturating_sub(500)..]);
                    anyhow!(crate::LocalBuildFailure {
                        package: build.recipe.name.clone(),
                        log_tail: tail.trim_end().to_owned(),
                    })
                })
        };
        let [shared_key, own_key] = copy.list_keys(self.cache)?;
        let is_new = self.cache.find_trees(shared_key)?.is_none();
        match get_or_build(shared_key)? {
            trees if trees.outputs.matches(&copy.required_outputs) => Ok(trees),
            // The attempts for these outputs have just failed, so keep their result.
            trees if is_new => self
                .cache
                .get_or_build(own_key, self.options.cancel, || Ok(self.copy_trees(&trees)))?,
            _ => get_or_build(own_key),
        }
    }

    fn copy_trees(&self, source: &DerivedTrees) -> anyhow::Result<OutputTrees> {
        let mut trees = Vec::new();
        for (name, blob) in source.outputs.iter() {
            let tree = TemporaryTree::new(&self.cache.scratch_directory);
            copy_tree(&source.get_path(name).unwrap_or_default(), &tree)?;
            source.trees[name].check_content(None)?;
            source.trees[name].check_unchanged()?;
            trees.push((name.clone(), *blob, tree));
        }
        Ok(OutputTrees(trees))
    }

    fn prepare_inputs(&self, build: &ResolvedBuild) -> anyhow::Result<PreparedJob> {
        let mut inputs = self.mount_packages(&build.mounts)?;
        if let Job::Command(job) = &build.recipe.job {
            inputs
                .trees
                .extend(job.sources.values().map(|blob| self.trees[blob].clone()));
            match self.compose_root(build, job)? {
                Ok(root) => {
                    inputs.replace_root(job, &root);
                    inputs.pins.extend(root.into_entries());
                }
                Err(log) => return Ok(PreparedJob(Err(log))),
            }
        }
        Ok(PreparedJob(Ok(inputs)))
    }

    fn mount_packages(&self, mounts: &Mounts) -> anyhow::Result<MountedInputs> {
        let mut inputs = Vec::new();
        let mut trees = Vec::new();
        let mut pins = Vec::new();
        for (name, package) in mounts {
            let local_copy = package.find_local_action();
            let cached_copy = local_copy
                .as_ref()
                .and_then(|key| self.plan.cached_copies.get(key));
            let find_copy = |action| {
                self.plan
                    .copies
                    .find_trees(action, self.cache)?
                    .with_context(|| format!("the local copy of {name} is damaged"))
            };
            let new_copy = local_copy.filter(|_| cached_copy.is_none());
            let new_copy = new_copy.map(find_copy).transpose()?;
            let copy = cached_copy.or(new_copy.as_ref());
            let blobs = package.outputs.values().filter_map(Content::get_blob);
            for blob in blobs.filter(|_| copy.is_none()) {
                // The plan omits the inputs of a root that was cached.
                let tree = self.trees.get(&blob);
                trees.push(tree.context("the cached root is damaged")?.clone());
            }
            // All outputs come from the copy, so that those of two runs are never mixed.
            let list_trees = |is_runtime: bool| {
                package
                    .outputs
                    .iter()
                    .filter(move |(output, _)| {
                        package.runtime_outputs.contains(*output) == is_runtime
                    })
                    .filter_map(|(output, content)| match &copy {
                        Some(copy) => copy.get_path(output),
                        None => Some(self.trees[&content.get_blob()?].get_path().to_owned()),
                    })
            };
            inputs.push(Input {
                name: name.to_string(),
                trees: list_trees(true).chain(list_trees(false)).collect(),
                is_layered: false,
                runtime_tree_count: list_trees(true).count(),
                distance: package.distance,
            });
            trees.extend(copy.iter().flat_map(|copy| copy.trees.values().cloned()));
            pins.extend(new_copy);
        }
        Ok(MountedInputs {
            inputs,
            trees,
            pins,
        })
    }

    /// Moves `directory` out of a build's scratch directory.
    fn take_tree(&self, directory: &Path) -> std::io::Result<TemporaryTree> {
        let tree = TemporaryTree::new(&self.cache.scratch_directory);
        fs_err::rename(directory, &*tree).map(|()| tree)
    }

    fn run_build(
        &self,
        build: &ResolvedBuild,
        job: &PreparedJob,
        console: Console<'_>,
    ) -> anyhow::Result<JobOutcome> {
        let mounted = match &job.0 {
            Ok(mounted) => mounted,
            Err(log) => return Ok(JobOutcome::Failure { log: log.clone() }),
        };
        let run_recipe = || self.run_recipe(build, &mounted.inputs, console);
        if matches!(build.recipe.job, Job::Command(_)) {
            return mounted.run_verified(run_recipe);
        }
        let outcome = run_recipe()?;
        mounted.check_direct_inputs()?;
        Ok(outcome)
    }

    fn run_recipe(
        &self,
        build: &ResolvedBuild,
        inputs: &[Input],
        console: Console<'_>,
    ) -> anyhow::Result<JobOutcome> {
        let recipe = &*build.recipe;
        let scratch_directory = &self.cache.scratch_directory;
        let job = match &recipe.job {
            Job::Command(job) => job,
            Job::Import(source) => return Ok(JobOutcome::Import(*source)),
            Job::Synthetic(job) if job.output_bytes > synthetic::MAX_OUTPUT_BYTES => {
                let size = job.output_bytes;
                let limit = synthetic::MAX_OUTPUT_BYTES;
                let log = format!("hearth: output_bytes is {size}, and the limit is {limit}\n");
                return Ok(JobOutcome::Failure { log: log.into() });
            }
            Job::Synthetic(job) => {
                let mut trees = Vec::new();
                for (name, nar) in
                    synthetic::run_job(recipe, job, build.level, inputs, self.options.cancel)?
                {
                    let tree = TemporaryTree::new(scratch_directory);
                    hearth_blob::unpack_nar(&nar, &tree)?;
                    trees.push((name, BlobRef::from_nar(&nar), tree));
                }
                return Ok(JobOutcome::Success {
                    trees: OutputTrees(trees),
                    log: None,
                });
            }
        };
        let sources: Vec<_> = job
            .sources
            .iter()
            .map(|(name, blob)| Mount {
                name: name.to_string(),
                path: self.trees[blob].get_path().to_owned(),
            })
            .collect();
        let build = Build {
            target: Target::Package(recipe.name.as_str()),
            outputs: &recipe.outputs,
            script: &job.script,
            environment: &job.environment,
            root: job.root.as_str(),
            profile: &job.profile.to_level(build.level),
            format: build.sandbox_format,
            inputs,
            sources: &sources,
            scratch_directory: &TemporaryTree::new(scratch_directory),
            limits: self.options.limits,
            cancel: self.options.cancel,
            console,
        };
        let result = self.run_command(&build, |tree| split_tree(tree, recipe))?;
        Ok(match result {
            Ok((trees, log)) => JobOutcome::Success {
                trees,
                log: Some(log),
            },
            Err(log) => JobOutcome::Failure { log },
        })
    }

    fn run_command(
        &self,
        build: &Build<'_>,
        create_outputs: impl FnOnce(TemporaryTree) -> Result<OutputTrees, BlobError>,
    ) -> anyhow::Result<CommandResult> {
        let (mut log, reason) = match run_build(build)? {
            Outcome::Failure { exit_code, log } => {
                let subject = match build.target {
                    Target::Root | Target::RootChanges | Target::LayerTree => "a root script",
                    Target::Package(_) => "the build",
                };
                (log, format!("{subject} exited with code {exit_code}"))
            }
            Outcome::Success {
                output_directory,
                log,
            } => match create_outputs(self.take_tree(&output_directory)?) {
                Ok(trees) => return Ok(Ok((trees, log))),
                Err(BlobError::Unarchivable { reason, .. }) => {
                    (log, format!("invalid output: {reason}"))
                }
                Err(error) => return Err(error.into()),
            },
        };
        if let Some(directory) = self.failure_directory
            && build.scratch_directory.exists()
        {
            hearth_io::remove_tree(directory)?;
            fs_err::create_dir_all(directory)?;
            fs_err::rename(build.scratch_directory, directory)?;
        }
        log.extend(format!("hearth: {reason}\n").bytes());
        Ok(Err(log))
    }
}

/// The outputs and the log of a command, or the log of its failure.
type CommandResult = Result<(OutputTrees, Vec<u8>), Vec<u8>>;

/// Copies exactly what the archive of `source` holds.
pub fn copy_tree(source: &Path, destination: &Path) -> anyhow::Result<()> {
    let mut unpacker = hearth_blob::Unpacker::create(destination);
    hearth_blob::write_nar(source, &mut unpacker)?;
    unpacker.finish()?;
    Ok(())
}
