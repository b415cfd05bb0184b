//! When each phase ends, and the measurements of the timed one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_api::status::NodeStatus;
use hearth_core::Recipe;
use hearth_state::PackageStatus;
use parking_lot::Mutex;

use super::driver::{Driver, SubmittedJob, convert_milliseconds};
use super::observer::Observations;
use super::submitter::BASE_CHANNEL;
use crate::ground_truth::GroundTruth;
use crate::installability::OutputBinding;
use crate::replacement::find_check;
use crate::workload::{EventKind, Phase};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A check makes the planner count its open actions, which must not take a share of its thread.
const CHECK_INTERVAL_PER_PACKAGE: Duration = Duration::from_micros(4);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A phase has stalled when nothing advances for this long, plus [`STALL_BUILD_COUNT`] times the
/// longest open build, with its own local inputs, on the slowest machine.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const STALL_BUILD_COUNT: f64 = 4.0;
/// Schedulers save their estimates, and mirrors finish their copies, within this time.
const NODE_SAVE_DELAY: Duration = Duration::from_secs(12);
const MAX_REPEATED_JOB_COUNT: usize = 100;

/// Tracks one advancing number, and logs the network's state at intervals.
struct ProgressMonitor {
    start: Instant,
    value: usize,
    advanced_at: Instant,
    logged_at: Instant,
}

impl ProgressMonitor {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            start: now,
            value: 0,
            advanced_at: now,
            logged_at: now,
        }
    }

    /// Sleeps for one check interval. Returns false if `value` has stalled.
    async fn wait_for_check(&mut self, driver: &Driver, revision: usize, value: usize) -> bool {
        let package_count = driver.workload.packages.len() as u32;
        tokio::time::sleep(CHECK_INTERVAL.max(CHECK_INTERVAL_PER_PACKAGE * package_count)).await;
        if std::mem::replace(&mut self.value, value) != value {
            self.advanced_at = self.advanced_at.max(Instant::now());
        }
        if self.logged_at.elapsed() < PROGRESS_INTERVAL {
            return true;
        }
        self.logged_at = Instant::now();
        let planner = driver
            .network
            .fetch_planner_status()
            .await
            .unwrap_or_default()
            .1;
        let observations = driver.observer.observations.lock();
        tracing::info!(
            seconds = self.start.elapsed().as_secs(),
            installable = observations.revisions[&revision]
                .count_statuses()
                .installable_count,
            log_size = observations.state.get_size(),
            timed_runs = driver.fleet.get_run_count(),
            machines = planner.online_machine_count,
            open = planner.open_action_count,
            queued = planner.queued_run_count,
            running = planner.running_run_count,
            "revision {}",
            driver.ground_truth.revisions[revision].name,
        );
        let elapsed = self.advanced_at.elapsed();
        elapsed < STALL_TIMEOUT || elapsed < driver.compute_stall_timeout(&observations, revision)
    }
}

impl Driver {
    fn compute_stall_timeout(&self, observations: &Observations, revision: usize) -> Duration {
        let revision = &observations.revisions[&revision];
        let open_packages = Vec::from_iter((0..self.workload.packages.len()).filter(|&index| {
            let action = revision.get_action(index);
            action.is_some_and(|action| observations.is_open(&action))
        }));
        let get_work_ms = |index: usize| self.workload.packages[index].cpu_ms;
        let compute_total_ms = |package: usize| -> f64 {
            self.workload
                .compute_build_graph(&[package])
                .into_iter()
                .filter(|&index| {
                    index == package || revision.get_binding(index) == OutputBinding::Local
                })
                .map(get_work_ms)
                .sum()
        };
        let longest_ms = open_packages
            .into_iter()
            .map(compute_total_ms)
            .fold(0.0, f64::max);
        let machines = self.workload.fleet.list_machines();
        let slowest_speed = machines.fold(f64::INFINITY, |slowest, (_, machine)| {
            machine.speed.min(slowest)
        });
        STALL_TIMEOUT + convert_milliseconds(STALL_BUILD_COUNT * longest_ms / slowest_speed)
    }

    fn observe_revision(&self, revision: usize) -> Result<()> {
        let recipes = self.submitter.list_recipes(revision)?;
        self.observer
            .observations
            .lock()
            .observe_revision(revision, &recipes);
        Ok(())
    }

    /// Whether the planner has nothing left to run, and each package of `revision` has a verdict
    /// or is deferred by the budget of the third stage.
    async fn is_settled(&self, revision: usize) -> bool {
        let planner = self.network.fetch_planner_status().await;
        planner.is_some_and(|(_, status)| status.open_action_count == 0) && {
            let observations = self.observer.observations.lock();
            let observed = &observations.revisions[&revision];
            if !observed.is_published() {
                return false;
            }
            observed.count_statuses().is_settled() || {
                let revisions = self.ground_truth.revisions.clone();
                let ground_truth =
                    GroundTruth::with_final_revision(&self.workload, revisions, revision);
                let Ok(propagation) =
                    observations.compute_propagation(&self.workload, &ground_truth)
                else {
                    return false;
                };
                propagation
                    .is_deferred
                    .iter()
                    .enumerate()
                    .all(|(index, &is_deferred)| {
                        is_deferred || observed.get_status(index) != PackageStatus::Building
                    })
            }
        }
    }

    /// Returns false if the log stops growing before every event has ended and `revision` is settled.
    async fn wait_until_settled(&self, revision: usize) -> Result<bool> {
        let mut monitor = ProgressMonitor::new();
        while !(self.collect_event_tasks()? && self.is_settled(revision).await) {
            let log_size = self.observer.observations.lock().state.get_size();
            if !monitor
                .wait_for_check(self, revision, log_size as usize)
                .await
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns when revision `base` has nothing left to run.
    pub(super) async fn run_setup(self: &Arc<Self>) -> Result<()> {
        while Some(self.observer.observations.lock().state.get_size()) < self.restored_size {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        self.network.wait_for_healthy_mirrors().await?;
        self.observe_revision(0)?;
        self.fleet.synchronize_hosts().await?;
        self.fleet.wait_for_cache_lists().await?;
        self.play_phase(Phase::Setup, Instant::now()).await?;
        let is_base_installed = self.workload.events.iter().any(|event| match &event.kind {
            EventKind::Install {
                revision,
                has_base_cached,
                ..
            } => *has_base_cached || *revision == self.ground_truth.revisions[0].name,
            _ => false,
        });
        if is_base_installed && self.restored_size.is_none() {
            // The first publication has then sent every recipe.
            while !self.collect_event_tasks()? {
                tokio::time::sleep(CHECK_INTERVAL).await;
            }
            self.submitter
                .publish_revision(0, BASE_CHANNEL.parse()?)
                .await?;
        }
        ensure!(
            self.wait_until_settled(0).await?,
            "setup stalled: the log does not grow, and revision base still has actions to run"
        );
        self.wait_until_mirrors_catch_up().await;
        Ok(())
    }

    /// Makes the hosts write their machines' caches to disk, after the nodes have written theirs.
    pub(super) async fn save_caches(&self) -> Result<()> {
        tokio::time::sleep(NODE_SAVE_DELAY).await;
        self.fleet.update_state(|state| state.is_setup_saved = true);
        self.fleet.synchronize_hosts().await
    }

    pub(super) async fn prepare_rebuild(&self) -> Result<()> {
        let deadline = Instant::now() + STALL_TIMEOUT;
        let has_fleet = |(_, status): (usize, NodeStatus)| {
            status.online_machine_count >= self.fleet.count_online_machines() as u64
        };
        while !self
            .network
            .fetch_planner_status()
            .await
            .is_some_and(has_fleet)
        {
            ensure!(
                Instant::now() < deadline,
                "the planner does not see the whole fleet after {STALL_TIMEOUT:?}"
            );
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let final_revision = self.ground_truth.final_revision;
        self.prepare_checks().await?;
        self.observe_revision(final_revision)?;
        self.submitter.prepare_revision(final_revision.min(1))?;
        if find_check(&self.workload).is_some() {
            self.submitter.prepare_revision(final_revision)?;
        }
        self.observer.observations.lock().is_probing = true;
        self.fleet
            .update_state(|state| state.is_setup_complete = true);
        self.fleet.synchronize_hosts().await?;
        Ok(())
    }

    async fn wait_until_mirrors_catch_up(&self) {
        let deadline = Instant::now() + STALL_TIMEOUT;
        let log_size = self.observer.observations.lock().state.get_size();
        while Instant::now() < deadline
            && self.observer.observations.lock().get_served_size() < log_size
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns when every invalidated action can be installed, or when the rebuild has stalled. Later
    /// events of the phase do not happen, and every machine comes back online.
    pub(super) async fn run_rebuild(self: &Arc<Self>, start: Instant) -> Result<()> {
        tracing::info!("the rebuild phase starts");
        let play = async {
            tokio::try_join!(
                self.play_phase(Phase::Rebuild, start),
                self.install_fix_sample(start)
            )?;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = play => result,
            result = self.wait_until_installable(start) => result,
        };
        tracing::info!("the rebuild phase has ended");
        self.fleet.clear_offline();
        result
    }

    async fn wait_until_installable(&self, start: Instant) -> Result<()> {
        let final_revision = self.ground_truth.final_revision;
        let invalidated: Vec<_> = self.ground_truth.list_invalidated().collect();
        let mut pending = self.workload.compute_build_graph(&invalidated);
        pending.reverse();
        // No stall is declared while a scripted outage or a submission is still to come.
        let last_disruption_ms = self
            .workload
            .get_phase_events(Phase::Rebuild)
            .map(|event| match event.kind {
                EventKind::NodeFault { duration_ms, .. } => event.at_ms + duration_ms,
                EventKind::Submit { .. } | EventKind::OperatorOnline { .. } => event.at_ms,
                _ => 0.0,
            })
            .fold(0.0, f64::max);
        let mut monitor = ProgressMonitor::new();
        monitor.advanced_at = start + convert_milliseconds(last_disruption_ms);
        loop {
            self.collect_event_tasks()?;
            let is_settled = self.is_settled(final_revision).await;
            let progress_count = {
                let observations = self.observer.observations.lock();
                let revision = &observations.revisions[&final_revision];
                let is_fetchable = |package: &mut usize| {
                    revision
                        .get_action(*package)
                        .is_some_and(|action| observations.get_fetchable_time(&action).is_some())
                };
                if is_settled {
                    // These statuses are final.
                    pending.retain(|&package| revision.is_installable_with_local_builds(package));
                }
                while pending.pop_if(is_fetchable).is_some() {}
                revision.count_statuses().count_accepted() as usize
            };
            if pending.is_empty() {
                return Ok(());
            }
            if !monitor
                .wait_for_check(self, final_revision, progress_count)
                .await
            {
                *self.stalled_at.lock() = Some(Instant::now());
                return Ok(());
            }
        }
    }

    /// Returns when the last event has ended and every background job is accepted or has stalled.
    pub(super) async fn run_after_rebuild(self: &Arc<Self>) -> Result<()> {
        self.play_phase(Phase::AfterRebuild, Instant::now()).await?;
        self.wait_until_jobs_accepted(&self.background_jobs).await?;
        tracing::info!("the installs and the background jobs have ended");
        self.fleet.synchronize_hosts().await?;
        Ok(())
    }

    /// Returns when every action has a verdict, or has stalled.
    pub(super) async fn finish_work(&self) -> Result<()> {
        tokio::try_join!(
            self.installer.install_local_sample(self),
            self.wait_until_settled(self.ground_truth.final_revision)
        )?;
        tracing::info!("the network has no work left; checking the log");
        Ok(())
    }

    /// Repeats up to [`MAX_REPEATED_JOB_COUNT`] background jobs, as new actions, once the network is
    /// idle. Returns each job with its repetition.
    pub(super) async fn repeat_jobs_when_idle(&self) -> Result<Vec<(SubmittedJob, SubmittedJob)>> {
        let mut jobs = self.background_jobs.lock().clone();
        jobs = jobs
            .iter()
            .step_by(jobs.len().div_ceil(MAX_REPEATED_JOB_COUNT).max(1))
            .cloned()
            .collect();
        let deadline = Instant::now() + STALL_TIMEOUT;
        // The last few long builds occupy too few machines to matter.
        let is_idle = |(_, status): (usize, NodeStatus)| {
            (status.running_run_count + status.queued_run_count) * 20 < status.online_slot_count
        };
        while Instant::now() < deadline
            && !self
                .network
                .fetch_planner_status()
                .await
                .is_some_and(is_idle)
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        let repetitions = Mutex::new(Vec::new());
        for job in &jobs {
            let recipe = Recipe {
                retry: 1,
                ..job.recipe.clone()
            };
            let repetition = self.submit_job(recipe, job.channel.clone()).await?;
            repetitions.lock().push(repetition);
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
        self.wait_until_jobs_accepted(&repetitions).await?;
        Ok(jobs.into_iter().zip(repetitions.into_inner()).collect())
    }

    async fn wait_until_jobs_accepted(&self, jobs: &Mutex<Vec<SubmittedJob>>) -> Result<()> {
        let mut monitor = ProgressMonitor::new();
        loop {
            let are_events_done = self.collect_event_tasks()?;
            let open_job_count = {
                let (observations, jobs) = (self.observer.observations.lock(), jobs.lock());
                jobs.iter()
                    .filter(|job| !observations.acceptances.contains_key(&job.action))
                    .count()
            };
            if are_events_done && open_job_count == 0 {
                break;
            }
            let is_advancing = monitor
                .wait_for_check(self, self.ground_truth.final_revision, open_job_count)
                .await;
            if are_events_done && !is_advancing {
                break;
            }
        }
        Ok(())
    }
}
