//! When each phase ends, and the measurements of the timed one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_ledger::Progress;

use super::driver::{Driver, convert_milliseconds};
use super::observer::Observations;
use super::submitter::BASE_CHANNEL;
use crate::report::RolloutMeasurements;
use crate::workload::{EventKind, Phase};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A phase has stalled when nothing advances for this long, plus [`STALL_BUILD_COUNT`] times the
/// longest open build on the slowest machine.
const STALL_TIMEOUT: Duration = Duration::from_secs(90);
const STALL_BUILD_COUNT: f64 = 4.0;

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
        tokio::time::sleep(CHECK_INTERVAL).await;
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
                .resolution
                .get_installable_count(),
            log_size = observations.ledger.get_size(),
            timed_runs = driver.fleet.get_run_count(),
            machines = planner.online_machine_count,
            open = planner.open_action_count,
            queued = planner.queued_run_count,
            running = planner.running_run_count,
            "revision {}",
            driver.ground_truth.revisions[revision].name,
        );
        self.advanced_at.elapsed() < driver.compute_stall_timeout(&observations, revision)
    }
}

impl Driver {
    fn compute_stall_timeout(&self, observations: &Observations, revision: usize) -> Duration {
        let revision = &observations.revisions[&revision];
        let longest_ms = (self.workload.packages.iter().enumerate())
            .filter(|(index, package)| {
                let action = revision
                    .get_action(*index)
                    .filter(|_| !package.never_agrees());
                action.is_some_and(|action| !observations.acceptances.contains_key(&action))
            })
            .fold(0.0, |longest, (_, package)| package.cpu_ms.max(longest));
        let machines = self.workload.fleet.list_machines();
        let slowest_speed = machines.fold(f64::INFINITY, |slowest, (_, machine)| {
            machine.speed.min(slowest)
        });
        STALL_TIMEOUT + convert_milliseconds(STALL_BUILD_COUNT * longest_ms / slowest_speed)
    }

    fn observe_revision(&self, revision: usize) -> Result<()> {
        let recipes = self.submitter.list_recipes(revision);
        self.observer
            .observations
            .lock()
            .observe_revision(revision, &recipes)
    }

    /// Returns when revision `base` has nothing left to run.
    pub(super) async fn run_setup(self: &Arc<Self>) -> Result<()> {
        self.observe_revision(0)?;
        self.fleet.synchronize_hosts().await;
        self.play_phase(Phase::Setup, Instant::now()).await?;
        let mut monitor = ProgressMonitor::new();
        loop {
            let is_idle = self.collect_event_tasks()?
                && (self.network.fetch_planner_status().await)
                    .is_some_and(|(_, status)| status.open_action_count == 0);
            let log_size = {
                let observations = self.observer.observations.lock();
                let list_statuses = || {
                    observations.revisions[&0]
                        .resolution
                        .list_statuses(&observations.ledger)
                };
                if is_idle && Progress::count_statuses(&list_statuses()).is_settled() {
                    break;
                }
                observations.ledger.get_size()
            };
            ensure!(
                monitor.wait_for_check(self, 0, log_size as usize).await,
                "setup stalled: the log does not grow, and revision base still has actions to run"
            );
        }
        let is_base_installed = self.workload.events.iter().any(|event| match &event.kind {
            EventKind::Install {
                revision,
                has_base_cached,
                ..
            } => *has_base_cached || *revision == self.ground_truth.revisions[0].name,
            _ => false,
        });
        if is_base_installed {
            self.submitter
                .publish_revision(0, BASE_CHANNEL.parse()?)
                .await?;
        }
        let final_revision = self.ground_truth.final_revision;
        self.observe_revision(final_revision)?;
        self.submitter.prepare_revision(final_revision.min(1))?;
        self.wait_until_mirrors_catch_up().await;
        self.observer.observations.lock().is_probing = true;
        self.fleet
            .update_state(|state| state.is_setup_complete = true);
        self.fleet.synchronize_hosts().await;
        Ok(())
    }

    async fn wait_until_mirrors_catch_up(&self) {
        let deadline = Instant::now() + STALL_TIMEOUT;
        let log_size = self.observer.observations.lock().ledger.get_size();
        while Instant::now() < deadline
            && self.observer.observations.lock().get_served_size() < log_size
        {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns when every scored action can be installed, or when the rebuild has stalled. Later
    /// events of the phase do not happen, and every machine comes back online.
    pub(super) async fn run_rebuild(self: &Arc<Self>, start: Instant) -> Result<()> {
        let play = async {
            self.play_phase(Phase::Rebuild, start).await?;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = play => result,
            result = self.wait_until_installable(start) => result,
        };
        self.fleet.clear_offline();
        result
    }

    async fn wait_until_installable(&self, start: Instant) -> Result<()> {
        let final_revision = self.ground_truth.final_revision;
        let scored: Vec<_> = self.ground_truth.list_scored().collect();
        let mut pending = self.workload.compute_closure(&scored);
        pending.reverse();
        // No stall is declared while a scripted outage or a submission is still to come.
        let last_disruption_ms = (self.workload.get_phase_events(Phase::Rebuild))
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
            let installable_count = {
                let observations = self.observer.observations.lock();
                let revision = &observations.revisions[&final_revision];
                let is_fetchable = |package: &mut usize| {
                    (revision.get_action(*package))
                        .is_some_and(|action| observations.get_fetchable_time(&action).is_some())
                };
                while pending.pop_if(is_fetchable).is_some() {}
                revision.resolution.get_installable_count()
            };
            if pending.is_empty()
                || !monitor
                    .wait_for_check(self, final_revision, installable_count)
                    .await
            {
                return Ok(());
            }
        }
    }

    /// Returns when the last event has ended and every background job is accepted or has stalled.
    pub(super) async fn run_after_rebuild(self: &Arc<Self>) -> Result<()> {
        self.play_phase(Phase::AfterRebuild, Instant::now()).await?;
        let mut monitor = ProgressMonitor::new();
        loop {
            let are_events_done = self.collect_event_tasks()?;
            let open_job_count = {
                let (observations, jobs) = (
                    self.observer.observations.lock(),
                    self.background_jobs.lock(),
                );
                jobs.iter()
                    .filter(|job| !observations.acceptances.contains_key(&job.0))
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
        self.fleet.synchronize_hosts().await;
        Ok(())
    }

    /// Derives the timings of a `rebuild` phase that began at `start`.
    pub(super) fn collect_measurements(&self, start: Instant) -> RolloutMeasurements {
        let observations = self.observer.observations.lock();
        let revision = &observations.revisions[&self.ground_truth.final_revision];
        let change_start = start + convert_milliseconds(self.ground_truth.get_change_start_ms());
        let measure_ms =
            |from: Instant, to: Instant| to.duration_since(from).as_secs_f64() * 1000.0;

        let mut installable_times = Vec::<Option<Instant>>::new();
        for (package, dependencies) in self.workload.dependencies.iter().enumerate() {
            let own_time = revision
                .get_action(package)
                .and_then(|action| observations.get_fetchable_time(&action));
            let mut input_times = dependencies
                .iter()
                .map(|&dependency| installable_times[dependency]);
            let time = own_time
                .and_then(|own| input_times.try_fold(own, |latest, time| Some(latest.max(time?))));
            installable_times.push(time);
        }
        let scored_times = self
            .ground_truth
            .list_scored()
            .filter_map(|package| installable_times[package]);
        let end = scored_times.max().unwrap_or(start);
        let mut measurements = RolloutMeasurements {
            installable_ms: (installable_times.into_iter())
                .map(|time| Some(measure_ms(change_start, time?)))
                .collect(),
            ..RolloutMeasurements::default()
        };

        let run_starts = self.fleet.take_run_starts();
        let count_runs =
            |starts: &Vec<Instant>| starts.iter().filter(|&&time| time <= end).count() as u64;
        measurements.run_count = run_starts.values().map(count_runs).sum();
        for (action, acceptance) in &observations.acceptances {
            if (start..=end).contains(&acceptance.observed_at) {
                measurements.accepted_count += 1;
                measurements.accepted_action_run_count +=
                    run_starts.get(action).map_or(0, count_runs);
            }
        }
        for (action, submitted_at) in self.background_jobs.lock().iter() {
            let first_start = run_starts
                .get(action)
                .and_then(|starts| starts.iter().min());
            measurements
                .background_start_ms
                .extend(first_start.map(|time| measure_ms(*submitted_at, *time)));
            match observations.acceptances.get(action) {
                Some(acceptance) => measurements
                    .background_accept_ms
                    .push(measure_ms(*submitted_at, acceptance.observed_at)),
                None => measurements
                    .violations
                    .add(format!("P4: background job {action} was never accepted")),
            }
        }
        measurements
    }
}
