//! The scripted [`Executor`]: true durations, speeds, nondeterminism and misbehavior around the
//! real builder. A build sleeps, to stand for another machine's CPU.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use foldhash::{HashMap, HashSet};
use hearth_api::closures::NodePool;
use hearth_api::scheduler::Build;
use hearth_builder::{BuildResult, CachedInput, Executor, InputCache, Run, RunError};
use hearth_core::{ActionId, BlobRef, ClosureId, Content, OutputName};
use hearth_executor::synthetic::{SyntheticInput, compute_interface};
use hearth_transfer::run_blocking;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};

use super::packages::EncodedPackages;
use super::script::DriverState;
use crate::account::RunSample;
use crate::behaviour::{
    OutputVariant, RunScript, choose_honest_variant, choose_run_script, sample_work_ms,
};
use crate::outputs::{create_forged_nar, create_package_nars};
use crate::workload::{Behaviour, Package, strip_rename_suffix};

/// What the machines of one host share.
pub(super) struct HostContext {
    pub(super) packages: EncodedPackages,
    pub(super) node_pool: NodePool,
    pub(super) setup_time_factor: f64,
    pub(super) shares_setup_inputs: bool,
    pub(super) state: watch::Receiver<DriverState>,
    /// Runs that started after setup and are not reported yet.
    pub(super) started_runs: Mutex<Vec<(ActionId, Instant)>>,
    /// Runs that ended after setup and are not reported yet.
    pub(super) ended_runs: Mutex<Vec<RunSample<Instant>>>,
    /// The time in runs' own builds, and in those of their local inputs, times the machines' speeds.
    pub(super) run_work_us: AtomicU64,
    pub(super) local_work_us: AtomicU64,
}

/// Adds a build's work to `total_us` when the build ends or is cancelled.
struct WorkTimer<'a> {
    total_us: &'a AtomicU64,
    started_at: Instant,
    duration: Duration,
    speed: f64,
}

impl Drop for WorkTimer<'_> {
    fn drop(&mut self) {
        let work = self
            .started_at
            .elapsed()
            .min(self.duration)
            .mul_f64(self.speed);
        self.total_us
            .fetch_add(work.as_micros() as u64, Ordering::Relaxed);
    }
}

/// Adds a run's sample to `host` when the run ends or is cancelled.
struct RunTimer<'a> {
    host: &'a HostContext,
    sample: RunSample<Instant>,
    /// The index in `sample.times` of the current phase's start.
    phase_index: usize,
}

impl RunTimer<'_> {
    fn start_next_phase(&mut self) {
        self.phase_index += 1;
        self.sample.times[self.phase_index] = Instant::now();
    }
}

impl Drop for RunTimer<'_> {
    fn drop(&mut self) {
        self.sample.times[self.phase_index + 1..].fill(Instant::now());
        if self.host.state.borrow().is_setup_complete {
            self.host.ended_runs.lock().push(self.sample);
        }
    }
}

pub(super) struct ScriptedExecutor {
    pub(super) host: Arc<HostContext>,
    pub(super) machine_index: u32,
    pub(super) behaviour: Behaviour,
    pub(super) speed: f64,
    pub(super) cache: Arc<InputCache>,
    /// What a dependent that embeds it reads from this machine's copy of each local output.
    pub(super) local_copies: Mutex<HashMap<ActionId, Arc<OnceCell<SyntheticInput>>>>,
}

/// The direct inputs of one run and of its local builds.
#[derive(Default)]
struct RunInputs {
    contents: HashMap<ClosureId, Content>,
    trees: HashMap<BlobRef, PathBuf>,
    /// Keeps the whole closure from eviction.
    pins: Vec<Arc<CachedInput>>,
    local_copies: HashMap<ActionId, SyntheticInput>,
}

impl RunInputs {
    fn read_direct_inputs(
        &self,
        build: &Build,
        package: &Package,
    ) -> anyhow::Result<Vec<SyntheticInput>> {
        let mut inputs = Vec::new();
        for (dependency, id) in build.recipe.dependencies.keys().zip(&build.inputs) {
            let describe_omission = || format!("the task omits the input {dependency}");
            let mut input = match self.contents.get(id).with_context(describe_omission)? {
                Content::Empty => continue,
                Content::Local(action) => *self
                    .local_copies
                    .get(action)
                    .with_context(describe_omission)?,
                Content::Blob(blob) => SyntheticInput {
                    // The cache has verified this hash.
                    content: Some(blob.id),
                    ..SyntheticInput::read(&self.trees[blob], false)?
                },
            };
            input
                .content
                .take_if(|_| !package.embeds(dependency.package.as_str()));
            inputs.push(input);
        }
        Ok(inputs)
    }
}

impl ScriptedExecutor {
    fn get_saved_cache_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("machine-{}", self.machine_index))
    }

    /// Writes which inputs and local copies the machine has into `directory`.
    pub(super) fn save_cache(&self, directory: &Path) -> anyhow::Result<()> {
        let copies = Vec::from_iter(self.local_copies.lock().iter().filter_map(
            |(action, cell)| {
                cell.get()
                    .map(|copy| (*action, copy.interface, copy.content))
            },
        ));
        let bytes = borsh::to_vec(&(self.cache.list_inputs(), copies))?;
        Ok(fs_err::write(self.get_saved_cache_path(directory), bytes)?)
    }

    pub(super) fn restore_cache(&self, directory: &Path) -> anyhow::Result<()> {
        let bytes = fs_err::read(self.get_saved_cache_path(directory))?;
        let (inputs, copies): (_, Vec<_>) = borsh::from_slice(&bytes)?;
        self.cache.restore_inputs(inputs);
        for (action, interface, content) in copies {
            let cell = OnceCell::from(SyntheticInput { interface, content });
            self.local_copies.lock().insert(action, Arc::new(cell));
        }
        Ok(())
    }

    fn get_package(&self, build: &Build) -> anyhow::Result<Package> {
        let name = strip_rename_suffix(build.recipe.name.as_str());
        let package = self.host.packages.find_package(name);
        package.with_context(|| format!("the workload has no package {name}"))
    }

    /// Fetches the closure, and builds the local inputs of which this machine has no copy.
    async fn prepare_inputs(
        &self,
        run: &Run,
        timer: &mut RunTimer<'_>,
    ) -> Result<RunInputs, RunError> {
        let task = &run.assignment.task;
        if self.host.shares_setup_inputs && !self.host.state.borrow().is_setup_complete {
            self.cache.adopt_stored_inputs(run);
        }
        let trees = self.cache.fetch_closure(run).await?;
        timer.start_next_phase();
        let builds = task
            .local_builds
            .iter()
            .map(|local| &local.build)
            .chain([&task.build]);
        let direct_ids = HashSet::from_iter(builds.flat_map(|build| &build.inputs));
        let mut inputs = RunInputs::default();
        let mut pins = trees.iter();
        for node in &task.closure {
            let tree = node
                .content
                .get_blob()
                .and_then(|blob| Some((blob, pins.next()?)));
            if direct_ids.contains(&node.get_id()) {
                inputs.contents.insert(node.get_id(), node.content);
                inputs
                    .trees
                    .extend(tree.map(|(blob, tree)| (blob, tree.get_path())));
            }
        }
        inputs.pins = trees;
        run.run_fetch_phase(async move {
            if self.cache.exceeds_limit() {
                let cache = self.cache.clone();
                run_blocking(move || cache.evict_inputs()).await?;
            }
            timer.start_next_phase();
            for local in &task.local_builds {
                let action = local.build.compute_action_id();
                let cell = self.local_copies.lock().entry(action).or_default().clone();
                let copy = *cell
                    .get_or_try_init(|| self.build_local_copy(&local.build, &inputs))
                    .await?;
                inputs.local_copies.insert(action, copy);
            }
            Ok(inputs)
        })
        .await
    }

    async fn build_local_copy(
        &self,
        build: &Build,
        inputs: &RunInputs,
    ) -> anyhow::Result<SyntheticInput> {
        let package = &self.get_package(build)?;
        let inputs = inputs.read_direct_inputs(build, package)?;
        let variant = choose_honest_variant(package, build.level, &mut rand::rng());
        let nars = self
            .run_build(build, package, &inputs, variant, &self.host.local_work_us)
            .await;
        Ok(SyntheticInput {
            interface: Some(compute_interface(&build.recipe, &inputs)),
            content: Some(BlobRef::from_nar(&nars[OutputName::get_default()]).id),
        })
    }

    async fn run_build(
        &self,
        build: &Build,
        package: &Package,
        inputs: &[SyntheticInput],
        variant: OutputVariant,
        total_us: &AtomicU64,
    ) -> BTreeMap<OutputName, Vec<u8>> {
        let is_setup = !self.host.state.borrow().is_setup_complete;
        let mut duration_ms = sample_work_ms(package, is_setup, &mut rand::rng()) / self.speed;
        if is_setup {
            duration_ms *= self.host.setup_time_factor;
        }
        if duration_ms > 0.0 {
            let duration = Duration::from_secs_f64(duration_ms / 1000.0);
            let _timer = (!is_setup).then(|| WorkTimer {
                total_us,
                started_at: Instant::now(),
                duration,
                speed: self.speed,
            });
            tokio::time::sleep(duration).await;
        }
        create_package_nars(package, &build.recipe, inputs, variant)
    }
}

impl Executor for ScriptedExecutor {
    fn get_node_pool(&self) -> Option<NodePool> {
        Some(self.host.node_pool.clone())
    }

    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        let host = &self.host;
        let action = run.action;
        let build = &run.assignment.task.build;
        let package = &self.get_package(build)?;
        let (is_setup_complete, has_collusion_started) = {
            let state = host.state.borrow();
            (state.is_setup_complete, state.has_collusion_started)
        };
        if is_setup_complete {
            host.started_runs.lock().push((action, Instant::now()));
        }
        let mut timer = RunTimer {
            host,
            sample: RunSample {
                action,
                level: build.level,
                machine: self.machine_index,
                times: [Instant::now(); 5],
                is_finished: false,
            },
            phase_index: 0,
        };
        let script = choose_run_script(
            &self.behaviour,
            package,
            &action.0,
            build.level,
            has_collusion_started,
            &mut rand::rng(),
        );
        timer.sample.is_finished = matches!(script, RunScript::Forge | RunScript::ReportFailure);
        let variant = match script {
            RunScript::Forge => {
                let nars = [(
                    OutputName::get_default().clone(),
                    create_forged_nar(&action),
                )];
                return Ok(BuildResult::from_nars(nars));
            }
            RunScript::Stall => std::future::pending().await,
            RunScript::ReportFailure => {
                return Ok(BuildResult::from_failure_log(
                    b"scripted failure\n".to_vec(),
                ));
            }
            RunScript::Build(variant)
            | RunScript::Withhold(variant)
            | RunScript::Equivocate(variant, _) => variant,
        };
        let run_inputs = self.prepare_inputs(run, &mut timer).await?;
        let inputs = run_inputs.read_direct_inputs(build, package)?;
        timer.start_next_phase();
        let mut build_result = BuildResult::from_nars(
            self.run_build(build, package, &inputs, variant, &host.run_work_us)
                .await,
        );
        timer.sample.is_finished = true;
        match script {
            RunScript::Withhold(_) => build_result.contents.clear(),
            RunScript::Equivocate(_, second) => {
                run.publisher
                    .publish(action, build.level, build_result)
                    .await;
                build_result = BuildResult::from_nars(create_package_nars(
                    package,
                    &build.recipe,
                    &inputs,
                    second,
                ));
            }
            _ => {}
        }
        Ok(build_result)
    }
}
