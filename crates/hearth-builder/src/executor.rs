//! The executor of a real builder: fetches what a task needs, and runs it.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use hearth_core::{BlobRef, Job, Outcome, Resources};
use hearth_executor::{DerivedCache, Execution, JobOutcome, Options, Plan, VerifiedTree};
use hearth_io::{CancellationToken, remove_tree};
use hearth_sandbox::{Console, Limits};
use hearth_transfer::run_blocking;

use crate::input_cache::{CachedInput, InputCache};
use crate::reservation::{Reservation, ResourcePool};
use crate::{BuildResult, Content, Executor, Run, RunError};

pub(crate) struct HostExecutor(Arc<Machine>);

struct Machine {
    inputs: InputCache,
    derived: DerivedCache,
    limits: Limits,
    resources: ResourcePool,
}

/// What the blocking steps of a run share. They can outlive the run's future.
struct FetchedRun {
    machine: Arc<Machine>,
    plan: Plan,
    trees: HashMap<BlobRef, VerifiedTree>,
    _inputs: Vec<Arc<CachedInput>>,
    cancel: CancellationToken,
    _reservation: Reservation,
}

impl HostExecutor {
    /// Deletes the scratch directories of an earlier process.
    pub(crate) fn open(
        data_directory: &Path,
        max_cache_bytes: Option<u64>,
        limits: Limits,
    ) -> std::io::Result<Self> {
        let scratch_directory = data_directory.join("scratch");
        remove_tree(&scratch_directory)?;
        fs_err::create_dir_all(&scratch_directory)?;
        let inputs = InputCache::open(
            data_directory.join("inputs"),
            scratch_directory.clone(),
            max_cache_bytes,
        )?;
        Ok(Self(Arc::new(Machine {
            resources: ResourcePool::new(
                hearth_sandbox::measure_machine(&scratch_directory)?,
                &limits,
            ),
            derived: DerivedCache::open(
                data_directory.join("derived"),
                scratch_directory,
                inputs.get_max_bytes() / 4,
            )?,
            inputs,
            limits,
        })))
    }

    /// Returns the most that one run may use.
    pub(crate) fn get_capacity(&self) -> Resources {
        self.0.resources.capacity
    }

    async fn fetch_run(&self, run: &Run) -> Result<Arc<FetchedRun>, RunError> {
        let (machine, task) = (self.0.clone(), run.assignment.task.clone());
        let plan = run_blocking(move || Plan::new(&task, &machine.derived)).await?;
        let inputs = self.0.inputs.fetch_inputs(run, plan.list_blobs()).await?;
        let mut trees = HashMap::new();
        for (blob, input) in plan.list_blobs().into_iter().zip(&inputs) {
            let tree = input.get_tree().await;
            trees.insert(blob, tree.ok_or(RunError::InputUnavailable(blob.id))?);
        }
        if self.0.inputs.exceeds_limit() {
            let machine = self.0.clone();
            run_blocking(move || machine.inputs.evict_inputs()).await?;
        }
        Ok(Arc::new(FetchedRun {
            _reservation: self.0.resources.reserve_resources(plan.get_needs()).await?,
            machine: self.0.clone(),
            plan,
            trees,
            _inputs: inputs,
            cancel: run.cancel.clone(),
        }))
    }
}

impl FetchedRun {
    async fn run_step<T: Send + 'static>(
        self: Arc<Self>,
        step: impl FnOnce(Execution<'_>) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        run_blocking(move || {
            step(Execution {
                plan: &self.plan,
                trees: &self.trees,
                cache: &self.machine.derived,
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

impl Executor for HostExecutor {
    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        let prepare = async {
            let fetched = self.fetch_run(run).await?;
            let job = fetched
                .clone()
                .run_step(|execution| execution.prepare_job())
                .await?;
            Ok::<_, RunError>((fetched, Arc::new(job)))
        };
        let (fetched, job) = run.run_fetch_phase(prepare).await?;
        let run_job = || {
            let job = job.clone();
            (fetched.clone()).run_step(move |execution| execution.run_job(&job))
        };
        let outcome = confirm_outcome(run, run_job).await?;
        Ok(match outcome {
            JobOutcome::Success { trees, log } => {
                if let Some(log) = log {
                    run.publisher.start_uploading_log(run.action, log);
                }
                BuildResult {
                    outcome: Outcome::Success {
                        outputs: trees.get_outputs(),
                    },
                    contents: (trees.0.into_iter())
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

    use hearth_core::{CommandJob, SandboxProfile};

    use super::*;
    use crate::builder::tests::{create_assignment, create_builder};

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
            let (run, attempt_count) =
                (Run::new(create_builder("", None), assignment), Cell::new(0));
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
