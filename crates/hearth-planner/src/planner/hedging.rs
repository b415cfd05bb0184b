//! The hedging rule: the quorum does not count on a run that is unlikely to deliver in time, so
//! selection adds others.
//!
//! A run is *overdue* at [`OVERDUE_FACTOR`] times its expected duration. It keeps running, because it
//! may be a long, honest build. Until half of the runs have finished, the expectation itself is in
//! doubt, so only [`HEDGES_PER_DOUBLING`] runs become overdue each time that their age doubles.

use hearth_api::scheduler::{MAX_FINAL_RUN_COUNT, POLL_WAIT_MS, Task};
use hearth_core::{KeyIndex, Level};

use super::constants::{
    GRACE_MS, HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, MIN_LINK_BYTES_PER_MS, OVERDUE_FACTOR,
    RETRY_INTERVAL_MS,
};
use super::demand::Purpose;
use super::estimates::{Estimates, select_median};
use super::fleet::Fleet;
use super::job::Job;
use super::run::{Run, RunState};
use crate::{Limits, Millis};

#[derive(Debug, Default)]
pub(super) struct Hedging {
    /// The number of runs that became overdue before half had finished.
    pub hedged_run_count: u32,
    /// The mean of its release's first builds when its runs were last judged again.
    judged_work_ms: f32,
    /// The time that a run may spend on its inputs without getting older.
    fetch_allowance_ms: Millis,
    /// The number of successful votes that predict the outcome.
    pub answer_count: usize,
    /// The number of all successful votes, including those that nobody timed.
    pub success_count: usize,
    /// The longest time from a lease to a success that was logged after the planner had given up the attempt.
    pub late_success_ms: Option<f32>,
    /// Until then, the job gets no new run without a reservation.
    pub paused_until: Millis,
    /// Until then, it gets none at all, because its runs keep failing.
    pub retry_at: Millis,
}

pub(super) fn double_duration(first_ms: Millis, count: u32) -> Millis {
    first_ms.saturating_mul(2u64.saturating_pow(count))
}

pub(super) fn compute_backoff_ms(earlier_failure_count: u32) -> Millis {
    double_duration(GRACE_MS / 2, earlier_failure_count).min(MAX_BACKOFF_MS)
}

/// Returns the number of spare runs beyond which one more saves less than it costs. The number of lost
/// runs is Poisson distributed with mean `loss_count`, and a shortage costs `shortage_cost` runs.
pub(super) fn choose_spare_count(loss_count: f32, shortage_cost: f32) -> usize {
    let mut spare_count = 0;
    let mut probability = (-loss_count).exp();
    let mut shortage_probability = 1.0 - probability;
    // Rounding can leave a remainder of `shortage_probability` that no further term removes.
    while shortage_probability * shortage_cost > 1.0 && probability > 0.0 {
        spare_count += 1;
        probability *= loss_count / spare_count as f32;
        shortage_probability -= probability;
    }
    spare_count
}

impl Hedging {
    pub(super) fn pause_until(&mut self, time: Millis) {
        self.paused_until = self.paused_until.max(time);
    }

    pub(super) fn set_fetch_allowance(&mut self, task: &Task, local_work_ms: f32) {
        let sources = task
            .local_builds
            .iter()
            .map(|local| &local.build.recipe)
            .chain([&task.build.recipe])
            .flat_map(|recipe| recipe.list_sources());
        let byte_count = task
            .list_input_blobs()
            .chain(sources)
            .fold(0, |sum, blob| blob.size.saturating_add(sum));
        self.fetch_allowance_ms = (GRACE_MS + byte_count / MIN_LINK_BYTES_PER_MS)
            .saturating_add((OVERDUE_FACTOR * local_work_ms) as Millis);
    }
}

impl Job {
    /// Returns the time from which the run's age counts. It can be in the future.
    fn get_age_origin(&self, run: &Run) -> Millis {
        let latest_at = run
            .times
            .leased_at
            .saturating_add(self.hedging.fetch_allowance_ms);
        latest_at.min(run.times.build_started_at.unwrap_or(latest_at))
    }

    /// Sets `work_ms` to the median of what the runs so far imply.
    pub(super) fn update_work(&mut self, now: Millis, estimates: &Estimates) {
        let expected_ms = self.get_expected_work(estimates);
        let works = self.runs.iter().filter_map(|run| match run.get_state() {
            // Others have finished, perhaps under an earlier planner, so this one may hang.
            RunState::Running if run.is_overdue && self.hedging.answer_count > 0 => None,
            RunState::Running => Some(expected_ms.max(run.times.get_build_ms(now) * run.speed)),
            _ => run.get_measured_work(),
        });
        self.work_ms = select_median(works).unwrap_or(expected_ms).max(1.0);
    }

    /// Returns the work of the finished runs. The lower median resists runs that were paused.
    pub(super) fn measure_work(&self) -> Option<f32> {
        let works = self.runs.iter().filter_map(Run::get_measured_work);
        Some(-select_median(works.map(|work_ms| -work_ms))?)
    }

    fn get_expected_work(&self, estimates: &Estimates) -> f32 {
        self.measure_work()
            .unwrap_or(estimates.get_expected_work(self.prior))
    }

    /// Whether the history or a finished run says how long the build takes.
    pub(super) fn has_known_duration(&self, estimates: &Estimates) -> bool {
        estimates.get_known_work(self.prior).is_some() || self.measure_work().is_some()
    }

    /// Takes the build time of a package whose first version finished after this job was opened. The
    /// runs so far were judged without one, so they are judged again. So they are if the first builds
    /// of its release turn out to be so long that none of its attempts was overdue.
    pub(super) fn adopt_history(&mut self, estimates: &Estimates) {
        if !self.is_stalled() || self.has_known_duration(estimates) {
            return;
        }
        let release_work_ms = self.prior.release_work_ms;
        self.prior = estimates.get_prior(&self.recipe, &self.recipe.compute_id());
        self.prior.release_work_ms = release_work_ms;
        // The interval is twice the longest attempt that was preempted.
        let was_underestimated = release_work_ms > 2.0 * self.hedging.judged_work_ms
            && (1..(2.0 * OVERDUE_FACTOR * release_work_ms) as Millis).contains(&self.interval_ms);
        if was_underestimated || self.has_known_duration(estimates) {
            self.hedging.judged_work_ms = release_work_ms;
            self.hedging.hedged_run_count = 0;
            self.payload.task = None;
            for run in &mut self.runs {
                run.is_overdue = false;
                run.is_demoted = false;
            }
        }
    }

    /// Whether runs are overdue and none has succeeded, as with a recipe that hangs. If the package has
    /// a build time, that takes two operators, because one may have a broken machine.
    pub(super) fn is_stalled(&self) -> bool {
        self.hedging.answer_count == 0
            && self.count_runs(Run::is_stalled) > usize::from(self.prior.is_package_measured())
    }

    /// Whether further runs are unlikely to finish, and so may use only idle slots and reservations.
    pub(super) fn is_demoted(&self) -> bool {
        self.is_stalled() || self.failures.is_failing
    }

    /// If `run` is queued beside an idle slot, returns when it fails unless its pool starts some run,
    /// and the machine of that slot.
    /// The timeout covers a dispatcher's wait for a faster machine or for a local input.
    fn get_queue_deadline(&self, run: &Run, fleet: &Fleet) -> Option<(Millis, KeyIndex)> {
        let RunState::Queued(entry) = run.get_state() else {
            return None;
        };
        let pool = fleet
            .get_pool(self.platform, run.operator)
            .filter(|pool| pool.idle_slot_count > 0)?;
        let requirements = self.get_requirements(fleet, run.operator)?;
        let machines = pool.list_preferred_machines(
            &fleet.machines,
            &requirements,
            &self.failures.failed_machines,
        );
        let (idle_since, key) = machines
            .filter(|machine| machine.node == entry.node)
            .filter_map(|machine| Some((machine.idle_since?, machine.key)))
            .min()?;
        let timeout_ms = (POLL_WAIT_MS + GRACE_MS)
            .saturating_add((OVERDUE_FACTOR * self.get_total_work()) as Millis);
        let waiting_since = entry
            .expected_start_at
            .max(pool.last_start_at)
            .max(idle_since);
        let timeout_ms = double_duration(timeout_ms, run.timeout_count);
        Some((waiting_since.saturating_add(timeout_ms), key))
    }

    /// Marks overdue runs, cancels useless ones and ends backoffs. Returns when to look again.
    pub(super) fn review_runs(
        &mut self,
        now: Millis,
        estimates: &Estimates,
        fleet: &mut Fleet,
        limits: &Limits,
    ) -> Millis {
        let mut review_at = Millis::MAX;
        let mut is_due = |time: Millis| {
            review_at = review_at.min(if time > now { time } else { Millis::MAX });
            time <= now
        };
        let min_limit_ms = Millis::from(!self.has_known_duration(estimates)) * limits.min_lease_ms;
        let started_count = self.count_runs(Run::is_started);
        let answer_count = self.hedging.answer_count;
        let is_known_to_finish = answer_count > 0
            || self.hedging.success_count > started_count
            || self.hedging.late_success_ms.is_some();
        // Successes that this planner did not time give only an upper bound of the build time.
        let max_work_ms = self
            .inheritance
            .vote_delay_ms
            .into_iter()
            .filter(|_| !self.prior.is_recipe_measured())
            .chain(self.hedging.late_success_ms)
            .reduce(f32::max)
            .filter(|_| self.measure_work().is_none());
        let mut work_ms = self.get_expected_work(estimates);
        if let Some(max_work_ms) =
            max_work_ms.filter(|_| is_known_to_finish && self.inheritance.has_sample_before_draw)
        {
            work_ms = work_ms.min(max_work_ms);
        }
        // A restart waits for eight times the duration of a finished run, which covers every confirming build.
        if self.purpose == Purpose::ConfirmedVote && !is_known_to_finish {
            work_ms *= MAX_FINAL_RUN_COUNT as f32;
        }
        let min_lease_ms = limits
            .min_lease_ms
            .max((OVERDUE_FACTOR * max_work_ms.unwrap_or(0.0)) as Millis);
        let threshold = fleet.platforms[self.platform].threshold as usize;
        let record_timeout_ms = GRACE_MS + (OVERDUE_FACTOR * estimates.get_overhead_ms()) as Millis;
        // The serial level ends only on many exceeded limits, so those of a long build expire together.
        let limit_times = self
            .runs
            .iter()
            .filter_map(|run| Some(run.exceeded_limit?.1));
        let min_limit_time = match self.id.level {
            Level::Base => 0,
            Level::Serial if self.has_run(|run| run.is_active() && run.has_ticket) => now,
            Level::Serial => limit_times.max().unwrap_or(0),
        };
        for index in 0..self.runs.len() {
            let mut run = self.runs[index];
            let previous = (run.get_state(), run.is_overdue, run.exceeded_limit);
            if run.is_started() {
                let limit_ms = OVERDUE_FACTOR * work_ms / run.speed.min(1.0) + GRACE_MS as f32;
                let limit_ms = min_limit_ms.max(limit_ms as Millis).max(run.min_limit_ms);
                let origin = self.get_age_origin(&run);
                let is_in_doubt = answer_count < started_count;
                let doubling_count =
                    u32::from(is_in_doubt) * self.hedging.hedged_run_count / HEDGES_PER_DOUBLING;
                let get_deadline = |time: Millis, limit_ms| {
                    time.saturating_add(double_duration(limit_ms, doubling_count))
                };
                let overdue_at = match run.get_state() {
                    // Its machine may be unable to reach the log.
                    RunState::Completed(time) => get_deadline(time, GRACE_MS + record_timeout_ms),
                    _ => get_deadline(origin, limit_ms),
                };
                if !run.is_overdue && is_due(overdue_at) {
                    run.is_overdue = true;
                    self.hedging.hedged_run_count += u32::from(is_in_doubt);
                }
                // A restart helps only if no other operator can. It waits longer the fewer runs
                // show that the build is shorter.
                let has_other_machine =
                    fleet
                        .get_pool(self.platform, run.operator)
                        .is_some_and(|pool| {
                            pool.machines
                                .iter()
                                .any(|key| Some(*key) != run.get_machine())
                        });
                let is_unpublished = matches!(run.get_state(), RunState::Completed(_));
                let can_restart = self.is_short_of_operators
                    && is_known_to_finish
                    && (run.is_running() || (is_unpublished && has_other_machine));
                let lease_ms = limit_ms
                    .saturating_mul(2 * started_count.div_ceil(answer_count.max(1)) as Millis);
                let min_lease_ms = double_duration(min_lease_ms, run.timeout_count);
                let restart_at = match run.get_state() {
                    // Its record is waited for as long as another run would take.
                    RunState::Completed(time) => {
                        time.saturating_add(min_lease_ms.max(double_duration(
                            record_timeout_ms.saturating_add(work_ms as Millis),
                            run.timeout_count,
                        )))
                    }
                    _ => origin.saturating_add(min_lease_ms.max(lease_ms)),
                };
                // If the build is merely long, the oldest runs make the quorum.
                let is_surplus = || {
                    let is_older = |other: &Run| {
                        other.is_started()
                            && self.get_age_origin(other).saturating_add(limit_ms) <= origin
                    };
                    answer_count == 0
                        && !self.is_short_of_operators
                        && self.count_runs(is_older) >= threshold
                };
                // A preemption may come before each restart, and the next attempt must still avoid the machine.
                if run.is_overdue && can_restart && has_other_machine {
                    run.record_timeout(fleet);
                }
                if run.is_overdue
                    && !run.is_reserved
                    && (is_surplus() || (can_restart && is_due(restart_at)))
                {
                    run.fail_with_timeout(now, fleet);
                    run.min_limit_ms = limit_ms.saturating_mul(2);
                    if can_restart {
                        run.record_timeout(fleet);
                    }
                    self.failures.last_error = Some("a run was overdue".into());
                }
            }
            if let Some((deadline, key)) = self.get_queue_deadline(&run, fleet)
                && is_due(deadline)
            {
                run.fail_with_timeout(now, fleet);
                // The dispatcher may avoid that machine for a failure that only an earlier planner saw.
                run.failed_machine = Some(key);
                self.failures.last_error =
                    Some("a builder with an idle slot did not start its run".into());
            }
            if matches!(run.get_state(), RunState::Unlisted(time) if is_due(time + record_timeout_ms))
            {
                run.reset(fleet);
                run.failure_count += 1;
                // A repeat that agrees with its operator's vote adds no record, on any machine.
                if self.purpose != Purpose::Repeat || run.build_ms.is_none() {
                    run.failed_machine = run.get_machine();
                }
                self.failures.last_error = Some("a builder dropped its run".into());
            }
            if matches!(run.get_state(), RunState::Backoff(until) if is_due(until)) {
                run.reset(fleet);
            }
            run.exceeded_limit
                .take_if(|(_, time)| is_due(min_limit_time.max(*time) + RETRY_INTERVAL_MS));
            if (run.get_state(), run.is_overdue, run.exceeded_limit) != previous {
                self.runs[index] = run;
                self.reselect_at = 0;
            }
        }
        let quota_error_times = &mut self.failures.quota_error_times;
        let previous_count = quota_error_times.len();
        quota_error_times.retain(|_, time| !is_due(*time + RETRY_INTERVAL_MS));
        if quota_error_times.len() < previous_count {
            self.reselect_at = 0;
        }
        for time in [&mut self.hedging.paused_until, &mut self.hedging.retry_at] {
            if *time > 0 && is_due(*time) {
                *time = 0;
                self.reselect_at = 0;
            }
        }
        review_at
    }
}
