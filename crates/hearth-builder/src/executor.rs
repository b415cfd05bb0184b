//! The executor of a real builder: fetches what a task needs, and runs it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use hearth_api::scheduler::{MAX_FINAL_RUN_COUNT, RunPhase};
use hearth_core::{BlobRef, Job, Outcome, Resources};
use hearth_executor::{
    DerivedCache, DerivedTrees, Execution, JobOutcome, Options, Plan, TemporaryTree, VerifiedTree,
};
use hearth_io::CancellationToken;
use hearth_io::tree::remove_abandoned_tree;
use hearth_mirror::cache::VolunteerCache;
use hearth_sandbox::{Console, Limits};
use hearth_transfer::run_blocking;

use crate::disk_quota::{InputQuota, QuotaGrant};
use crate::disk_space::{DiskSpace, Evictable, is_disk_full};
use crate::input_cache::{CachedInput, InputCache, count_missing_bytes};
use crate::local_inputs::LocalInputs;
use crate::reservation::{Reservation, ResourcePool};
use crate::{BuildResult, Content, Executor, Run, RunError};

/// The derived trees may take this fraction of the inputs' limit, in addition to it.
pub(crate) const DERIVED_SPACE_DIVISOR: u64 = 4;

#[derive(Clone)]
pub(crate) struct HostExecutor(Arc<Machine>);

struct Machine {
    inputs: Arc<InputCache>,
    input_quota: Option<Arc<InputQuota>>,
    derived: DerivedCache,
    served_cache: OnceLock<Arc<VolunteerCache>>,
    disk: DiskSpace,
    local_inputs: LocalInputs,
    limits: Limits,
    resources: ResourcePool,
}

/// Replaces the machine's cache for one run, and is removed with its directory.
type PrivateCache = (DerivedCache, TemporaryTree);

impl Machine {
    fn list_caches(&self) -> Vec<&dyn Evictable> {
        let mut caches: Vec<&dyn Evictable> = vec![&*self.inputs, &self.derived];
        if let Some(cache) = self.served_cache.get() {
            caches.push(&**cache);
        }
        caches
    }

    fn select_cache<'a>(&'a self, private_cache: Option<&'a PrivateCache>) -> &'a DerivedCache {
        private_cache.map_or(&self.derived, |cache| &cache.0)
    }
}

/// What the blocking steps of a run share. They can outlive the run's future.
struct FetchedRun {
    machine: Arc<Machine>,
    plan: Plan,
    private_cache: Option<PrivateCache>,
    trees: HashMap<BlobRef, VerifiedTree>,
    _inputs: Vec<Arc<CachedInput>>,
    _quota_grant: Option<Arc<QuotaGrant>>,
    cancel: CancellationToken,
    _reservation: Reservation,
}

impl HostExecutor {
    /// Deletes the scratch directories of an earlier process.
    pub(crate) fn open(
        data_directory: &Path,
        max_cache_bytes: Option<u64>,
        input_quota: Option<InputQuota>,
        limits: Limits,
    ) -> std::io::Result<Self> {
        let scratch_directory = data_directory.join("scratch");
        remove_abandoned_tree(&scratch_directory)?;
        fs_err::create_dir_all(&scratch_directory)?;
        let inputs = InputCache::open(
            data_directory.join("inputs"),
            scratch_directory.clone(),
            max_cache_bytes,
        )?;
        let resources = ResourcePool::new(
            hearth_sandbox::measure_machine(&scratch_directory)?,
            &limits,
        );
        let mut derived = DerivedCache::open(
            data_directory.join("derived"),
            scratch_directory,
            inputs.get_max_bytes() / DERIVED_SPACE_DIVISOR,
        )?;
        if let Some(quota) = &input_quota {
            derived.max_root_bytes = quota.max_root_bytes;
        }
        Ok(Self(Arc::new(Machine {
            resources,
            derived,
            served_cache: OnceLock::new(),
            disk: DiskSpace::new(data_directory.to_owned()),
            local_inputs: LocalInputs::default(),
            inputs: inputs.into(),
            input_quota: input_quota.map(Arc::new),
            limits,
        })))
    }

    /// Returns the most that one run may use.
    pub(crate) fn get_capacity(&self) -> Resources {
        self.0.resources.capacity
    }

    /// Lets a shortage of disk space evict from `cache` too.
    pub(crate) fn register_served_cache(&self, cache: Arc<VolunteerCache>) {
        self.0.served_cache.get_or_init(|| cache);
    }

    /// Evicts unused entries until the disk has its reserve. It blocks.
    pub(crate) fn free_reserve(&self) -> std::io::Result<()> {
        self.0.disk.free_space(0, &self.0.list_caches())
    }

    /// Applies the limits, which may be lower than those of the earlier process. It blocks.
    pub(crate) fn apply_limits(&self) -> std::io::Result<()> {
        if let Some(quota) = &self.0.input_quota {
            quota.free_space(&self.0.inputs, &self.0.derived, 0)?;
            self.0.inputs.measure_trees(|_| true);
            quota.free_space(&self.0.inputs, &self.0.derived, 0)?;
        }
        Ok(())
    }

    /// Under `max_disk_bytes`, calls [`InputQuota::free_space`]. Its error fails no run.
    async fn enforce_quota(&self, needed_bytes: u64) {
        let Some(quota) = self.0.input_quota.clone() else {
            return;
        };
        let machine = self.0.clone();
        let evict = move || quota.free_space(&machine.inputs, &machine.derived, needed_bytes);
        if let Err(error) = run_blocking(evict).await {
            tracing::warn!(%error, "cannot evict the entries beyond `max_disk_bytes`");
        }
    }

    /// Evicts unused entries until the missing inputs of `plan` and its build fit on the disk.
    /// Returns the pins of its inputs.
    async fn free_space(&self, plan: &Plan) -> std::io::Result<Vec<Arc<CachedInput>>> {
        let machine = self.0.clone();
        let max_bytes = machine.inputs.get_max_bytes() / DERIVED_SPACE_DIVISOR;
        machine.derived.set_max_bytes(max_bytes);
        let inputs = machine.inputs.pin_inputs(&plan.list_blobs());
        let needed_bytes = count_missing_bytes(&inputs).saturating_add(plan.get_needs().disk_bytes);
        if !machine.disk.has_space(needed_bytes)? {
            run_blocking(move || {
                machine
                    .disk
                    .free_space(needed_bytes, &machine.list_caches())
            })
            .await?;
        }
        Ok(inputs)
    }

    async fn fetch_run(&self, run: &Run) -> Result<Arc<FetchedRun>, RunError> {
        let machine = self.0.clone();
        let task = run.assignment.task.clone();
        let is_repeat = machine
            .local_inputs
            .is_repeat((run.action, task.build.level));
        let create_plan = move || {
            let cache = is_repeat
                .then(|| machine.derived.create_temporary_cache())
                .transpose()?;
            anyhow::Ok((
                Plan::new(&task, machine.select_cache(cache.as_ref()))?,
                cache,
            ))
        };
        let (plan, private_cache) = run_blocking(create_plan).await?;
        let mut quota_grant = None;
        if let Some(quota) = &self.0.input_quota {
            let reserve = quota.reserve_inputs(&self.0.inputs, plan.list_blobs());
            let wait = run.run_without_slot(reserve);
            quota_grant = Some(
                run.run_wait_phase(RunPhase::WaitingForResources, wait)
                    .await?,
            );
        }
        if let Some(quota) = self.0.input_quota.clone() {
            let machine = self.0.clone();
            run_blocking(move || quota.evict_unused_trees(&machine.derived)).await?;
        }
        self.enforce_quota(0).await;
        let _pins = self.free_space(&plan).await?;
        let inputs = self.0.inputs.fetch_inputs(run, plan.list_blobs()).await?;
        if let Some((quota, grant)) = self.0.input_quota.as_ref().zip(quota_grant.as_ref()) {
            quota.measure_inputs(&self.0.inputs, grant).await?;
        }
        let mut trees = HashMap::new();
        for (blob, input) in plan.list_blobs().into_iter().zip(&inputs) {
            let tree = input.get_tree().await;
            trees.insert(blob, tree.ok_or(RunError::InputUnavailable(blob.id))?);
        }
        if self.0.inputs.exceeds_limit() {
            let machine = self.0.clone();
            run_blocking(move || machine.inputs.evict_inputs()).await?;
        }
        let reserve = self.0.resources.reserve_resources(plan.get_needs());
        Ok(Arc::new(FetchedRun {
            _reservation: run
                .run_wait_phase(RunPhase::WaitingForResources, reserve)
                .await?,
            private_cache,
            machine: self.0.clone(),
            plan,
            trees,
            _inputs: inputs,
            _quota_grant: quota_grant,
            cancel: run.cancel.clone(),
        }))
    }
}

impl FetchedRun {
    /// Builds the local inputs that the machine's cache lacks, or waits for the runs that do.
    async fn build_shared_copies(self: &Arc<Self>, run: &Run) -> anyhow::Result<Vec<DerivedTrees>> {
        let mut pins = Vec::new();
        if self.private_cache.is_some() || run.assignment.task.local_builds.is_empty() {
            return Ok(pins);
        }
        let actions = self
            .clone()
            .run_step(|execution| Ok(execution.list_missing_copies()));
        for action in actions.await? {
            let lock = self.machine.local_inputs.lock_copy(action);
            let _guard = run
                .run_wait_phase(RunPhase::WaitingForLocalInput, lock)
                .await;
            let build = self
                .clone()
                .run_step(move |execution| execution.select_copy(action));
            pins.push(build.await?);
        }
        Ok(pins)
    }

    async fn run_step<T: Send + 'static>(
        self: Arc<Self>,
        step: impl FnOnce(Execution<'_>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        run_blocking(move || {
            step(Execution {
                plan: &self.plan,
                trees: &self.trees,
                cache: self.machine.select_cache(self.private_cache.as_ref()),
                failure_directory: None,
                options: Options {
                    limits: &self.machine.limits,
                    cancel: &self.cancel,
                    console: Console::Capture,
                },
            })
        })
        .await
    }
}

/// Runs the job, and runs it again if a signal from outside may have caused its failure. The
/// sandbox sees no signal to a process that an isolated build itself traces.
async fn confirm_outcome<F: Future<Output = anyhow::Result<JobOutcome>>>(
    run: &Run,
    run_job: impl Fn() -> F,
) -> anyhow::Result<JobOutcome> {
    let build = &run.assignment.task.build;
    let is_isolated = matches!(&build.recipe.job, Job::Command(job)
        if job.profile.to_level(build.level).get_seal_parameters().is_none());
    match run_job().await? {
        JobOutcome::Failure { .. } if is_isolated => {
            // The second attempt gets the whole timeout.
            run.run_fetch_phase(async {}).await;
            run_job().await
        }
        outcome => Ok(outcome),
    }
}

/// Runs the job again until two of at most [`MAX_FINAL_RUN_COUNT`] runs have equal outputs. Returns
/// the last success, or `outcome` if that is none.
async fn run_until_outputs_repeat<F: Future<Output = anyhow::Result<JobOutcome>>>(
    run: &Run,
    run_job: impl Fn() -> F,
    mut outcome: JobOutcome,
) -> Result<JobOutcome, RunError> {
    let mut earlier_outputs = Vec::new();
    while let JobOutcome::Success { trees, .. } = &outcome
        && earlier_outputs.len() + 1 < MAX_FINAL_RUN_COUNT
        && !earlier_outputs.contains(&trees.get_outputs())
        // Each run has its own sandbox limits, but all share `timeout_ms`.
        && run.clock.read_progress().1 < run.assignment.timeout_ms / 3
    {
        earlier_outputs.push(trees.get_outputs());
        match run_job().await.map_err(RunError::from) {
            Ok(success @ JobOutcome::Success { .. }) => outcome = success,
            Ok(_) | Err(RunError::LimitExceeded(_)) => break,
            Err(error) => return Err(error),
        }
    }
    Ok(outcome)
}

/// Returns the outcome of the job's alternative rules if only that has the outputs that the log has bound.
/// Both outcomes are this machine's own, so the log's answer needs no verification.
async fn reproduce_bound_outputs(
    run: &Run,
    fetched: Arc<FetchedRun>,
    outcome: JobOutcome,
) -> anyhow::Result<JobOutcome> {
    let history = run
        .run_fetch_phase(run.builder.log.fetch_action(&run.action, None))
        .await?;
    let bindings = Vec::from_iter(
        history
            .entries
            .iter()
            .filter_map(|(_, entry)| entry.to_binding()),
    );
    let matches_bindings = |outcome: &JobOutcome| {
        bindings.iter().all(|binding| {
            matches!(outcome, JobOutcome::Success { trees, .. }
                if trees.get_outputs().matches(&binding.outputs))
        })
    };
    if matches_bindings(&outcome) {
        return Ok(outcome);
    }
    let alternative = fetched.run_step(|execution| execution.run_alternative_job());
    Ok(alternative
        .await?
        .filter(matches_bindings)
        .unwrap_or(outcome))
}

impl Executor for HostExecutor {
    /// If the disk fills, it empties the caches and starts again, once.
    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        let mut result = self.execute_once(run).await;
        if result.as_ref().is_err_and(is_disk_full) {
            let machine = self.0.clone();
            let outputs = run.builder.outputs.clone();
            let evict = move || {
                machine
                    .disk
                    .handle_full_disk(&machine.list_caches(), &outputs)
            };
            if run.run_fetch_phase(run_blocking(evict)).await? {
                result = self.execute_once(run).await;
            }
        }
        // The compressed copies of the outputs exist beside their trees.
        let contents = result.iter().flat_map(|result| &result.contents);
        let output_bytes = contents.map(|(blob, _)| blob.size).sum();
        self.enforce_quota(output_bytes).await;
        result
    }
}

impl HostExecutor {
    async fn execute_once(&self, run: &Run) -> Result<BuildResult, RunError> {
        let prepare = async {
            let fetched = self.fetch_run(run).await?;
            let _pins = fetched.build_shared_copies(run).await?;
            let job = fetched
                .clone()
                .run_step(|execution| execution.prepare_job())
                .await?;
            // The job pins its root and its local inputs, so unused inputs make room for them.
            self.enforce_quota(0).await;
            Ok::<_, RunError>((fetched, Arc::new(job)))
        };
        let (fetched, job) = run.run_fetch_phase(prepare).await?;
        let run_job = || {
            let job = job.clone();
            fetched
                .clone()
                .run_step(move |execution| execution.run_job(&job))
        };
        let mut outcome = confirm_outcome(run, run_job).await?;
        if run.confirms_outputs {
            outcome = run_until_outputs_repeat(run, run_job, outcome).await?;
        }
        if fetched.plan.has_alternative() {
            outcome = reproduce_bound_outputs(run, fetched, outcome).await?;
        }
        Ok(match outcome {
            JobOutcome::Success { trees, log } => {
                let task = &run.assignment.task;
                if !task.local_builds.is_empty() {
                    self.0
                        .local_inputs
                        .record_success((run.action, task.build.level));
                }
                if let Some(log) = log {
                    run.publisher.start_uploading_log(run.action, log);
                }
                BuildResult {
                    outcome: Outcome::Success {
                        outputs: trees.get_outputs(),
                    },
                    contents: trees
                        .0
                        .into_iter()
                        .map(|(_, blob, tree)| (blob, Content::Path(tree.into_path())))
                        .collect(),
                }
            }
            // The log holds every source, and mirrors copy it from there.
            JobOutcome::Import(source) => BuildResult {
                outcome: Outcome::Success {
                    outputs: source.into(),
                },
                contents: Vec::new(),
            },
            JobOutcome::Failure { log } => BuildResult::from_failure_log(log),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use hearth_api::closures::HashedNode;
    use hearth_api::scheduler::{Assignment, LocalBuild, RunResult};
    use hearth_core::{
        ClosureNode, CommandJob, DependencyKind, NondeterminismKind, OutputName, SandboxProfile,
        SyntheticJob,
    };
    use tokio::sync::Semaphore;

    use super::*;
    use crate::builder::tests::{create_assignment, create_builder};

    /// Returns a synthetic job that embeds a local input, whose every build gives new bytes.
    fn create_local_assignment(input_bytes: u64) -> Assignment {
        let mut assignment = create_assignment(0);
        let task = Arc::make_mut(&mut assignment.task);
        let mut build = task.build.clone();
        let recipe = Arc::make_mut(&mut build.recipe);
        recipe.name = "library".parse().unwrap();
        recipe.job = Job::Synthetic(SyntheticJob {
            output_bytes: input_bytes,
            nondeterminism_ppm: 1_000_000,
            nondeterminism_kind: NondeterminismKind::Unique,
            ..SyntheticJob::default()
        });
        let node = HashedNode::new(ClosureNode {
            format: recipe.get_format(),
            name: recipe.name.clone(),
            output: OutputName::get_default().clone(),
            content: hearth_core::Content::Local(build.compute_action_id()),
            runtime_dependencies: Vec::new(),
        });
        let recipe = Arc::make_mut(&mut task.build.recipe);
        recipe.dependencies = [("library".parse().unwrap(), DependencyKind::Runtime)].into();
        recipe.job = Job::Synthetic(SyntheticJob {
            output_bytes: 100,
            ..SyntheticJob::default()
        });
        task.build.inputs = vec![node.get_id()];
        let bound_outputs = [(node.output.clone(), node.content)].into();
        task.local_builds = vec![LocalBuild {
            build,
            bound_outputs,
        }];
        task.closure = vec![Arc::new(node)];
        assignment
    }

    fn create_executor() -> (HostExecutor, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let executor = HostExecutor::open(directory.path(), Some(1 << 20), None, Limits::default());
        (executor.unwrap(), directory)
    }

    #[tokio::test]
    async fn derived_trees_use_the_quota_that_the_inputs_leave() {
        // The inputs have a share of 40,000 bytes, and the derived trees one of 10,000.
        let directory = tempfile::tempdir().unwrap();
        let quota = Some(InputQuota::new(40_000));
        let executor =
            HostExecutor::open(directory.path(), Some(40_000), quota, Limits::default()).unwrap();
        let inputs = &executor.0.inputs;
        let pin_input = |size| {
            inputs.pin_inputs(&[BlobRef {
                size,
                ..BlobRef::from_nar(b"input")
            }])
        };
        let count_derived = || {
            fs_err::read_dir(directory.path().join("derived"))
                .unwrap()
                .count()
        };
        drop(pin_input(35_000));
        let run = Run::new(create_builder("", None), create_local_assignment(25_000));
        executor.execute(&run).await.unwrap();
        assert_eq!((count_derived(), inputs.get_total_size()), (1, 0));
        for (input_bytes, output_bytes, expected_count) in [(20_000, 0, 1), (20_000, 10_000, 0)] {
            let _pins = pin_input(input_bytes);
            executor.enforce_quota(output_bytes).await;
            assert_eq!(count_derived(), expected_count);
        }
        let run = Run::new(create_builder("", None), create_local_assignment(24_000));
        executor.execute(&run).await.unwrap();
        assert_eq!(count_derived(), 1);
        let mut assignment = create_local_assignment(100);
        let task = Arc::make_mut(&mut assignment.task);
        task.build.inputs.clear();
        task.closure.clear();
        task.local_builds.clear();
        Arc::make_mut(&mut task.build.recipe).dependencies.clear();
        let run = Run::new(create_builder("", None), assignment);
        executor.execute(&run).await.unwrap();
        assert_eq!(count_derived(), 0, "expected another run to evict the tree");
    }

    #[tokio::test]
    async fn inputs_beyond_the_quota_give_a_quota_error() {
        let directory = tempfile::tempdir().unwrap();
        let quota = Some(InputQuota::new(0));
        let executor =
            HostExecutor::open(directory.path(), None, quota, Limits::default()).unwrap();
        let mut assignment = create_local_assignment(100);
        let task = Arc::make_mut(&mut assignment.task);
        let node = HashedNode::new(ClosureNode {
            content: hearth_core::Content::Blob(BlobRef::from_nar(b"input")),
            ..ClosureNode::clone(&task.closure[0])
        });
        task.build.inputs = vec![node.get_id()];
        task.closure = vec![Arc::new(node)];
        task.local_builds.clear();
        let run = Run::new(create_builder("", None), assignment);
        let result = run.complete(&executor, Arc::new(Semaphore::new(1))).await;
        assert!(result.is_quota_error(), "{result:?}");
    }

    #[tokio::test]
    async fn repeated_runs_build_their_own_local_inputs() {
        let (executor, _directory) = create_executor();
        let mut outcomes = Vec::new();
        for _ in 0..4 {
            let run = Run::new(create_builder("", None), create_local_assignment(100));
            outcomes.push(executor.execute(&run).await.unwrap().outcome);
        }
        assert_eq!(outcomes[0], outcomes[1]);
        assert_ne!(outcomes[1], outcomes[2]);
        assert_ne!(outcomes[2], outcomes[3]);
    }

    #[tokio::test]
    async fn extra_runs_select_the_usual_output_of_a_mostly_reproducible_job() {
        let (executor, _directory) = create_executor();
        let mut outcomes = Vec::new();
        let builder = create_builder("", None);
        let mut assignment = create_assignment(0);
        assignment.timeout_ms = 3_600_000;
        let task = Arc::make_mut(&mut assignment.task);
        Arc::make_mut(&mut task.build.recipe).job = Job::Synthetic(SyntheticJob {
            output_bytes: 100,
            nondeterminism_ppm: 300_000,
            nondeterminism_kind: NondeterminismKind::Unique,
            ..SyntheticJob::default()
        });
        for _ in 0..150 {
            let mut run = Run::new(builder.clone(), assignment.clone());
            run.confirms_outputs = true;
            let outcome = executor.execute(&run).await.unwrap().outcome;
            if !outcomes.contains(&outcome) {
                outcomes.push(outcome);
            }
        }
        // The mean is 2.4, and 46 with single runs. 18 or more have a probability below 1e-12.
        assert!(outcomes.len() < 18, "{} distinct outcomes", outcomes.len());
    }

    #[tokio::test]
    async fn run_reports_its_waits_for_resources_and_for_a_local_input() {
        let (executor, _directory) = create_executor();
        let mut assignment = create_local_assignment(100);
        let task = Arc::make_mut(&mut assignment.task);
        task.build.resources.cpu_count = executor.get_capacity().cpu_count;
        let local_action = task.local_builds[0].build.compute_action_id();
        let reservation = executor
            .0
            .resources
            .reserve_resources(task.build.resources)
            .await;
        let guard = executor.0.local_inputs.lock_copy(local_action).await;
        let run = Run::new(create_builder("", None), assignment);
        let wait_for_phase = async |phase| {
            while run.clock.read_progress().0 != phase {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        let release_locks = async {
            wait_for_phase(RunPhase::WaitingForResources).await;
            drop(reservation);
            wait_for_phase(RunPhase::WaitingForLocalInput).await;
            drop(guard);
        };
        let execution = futures::future::join(executor.execute(&run), release_locks);
        let (result, ()) = tokio::time::timeout(Duration::from_secs(60), execution)
            .await
            .unwrap();
        assert!(result.unwrap().outcome.get_outputs().is_some());
    }

    #[tokio::test]
    async fn only_a_final_run_signs_the_failure_of_a_local_input() {
        let (executor, _directory) = create_executor();
        for is_final in [false, true] {
            let mut run = Run::new(create_builder("", None), create_local_assignment(u64::MAX));
            run.is_final = is_final;
            match run.complete(&executor, Arc::new(Semaphore::new(1))).await {
                RunResult::Completed(Outcome::Failure { .. }) => assert!(is_final),
                RunResult::LocalInputFailed(_) => assert!(!is_final),
                result => panic!("{result:?}"),
            }
        }
    }

    #[tokio::test]
    async fn only_the_failure_of_an_isolated_build_is_repeated() {
        for (profile, expected) in [
            (SandboxProfile::ISOLATED, 2),
            (SandboxProfile::default(), 1),
        ] {
            let mut assignment = create_assignment(0);
            let build = &mut Arc::make_mut(&mut assignment.task).build;
            Arc::make_mut(&mut build.recipe).job = Job::Command(CommandJob {
                script: String::new(),
                environment: Default::default(),
                sources: Default::default(),
                root: "root".parse().unwrap(),
                root_scripts: Vec::new(),
                profile,
            });
            let run = Run::new(create_builder("", None), assignment);
            let attempt_count = Cell::new(0);
            let run_job = || async {
                attempt_count.set(attempt_count.get() + 1);
                let log = vec![attempt_count.get()];
                Ok(JobOutcome::Failure { log })
            };
            let outcome = confirm_outcome(&run, run_job).await.unwrap();
            assert!(matches!(outcome, JobOutcome::Failure { log } if log == [expected]));
        }
    }
}
