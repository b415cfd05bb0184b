//! The hedging rule: the quorum does not count on a run that is unlikely to deliver in time, so
//! selection adds others.
//!
//! A run is *overdue* at [`OVERDUE_FACTOR`] times its expected duration. It keeps running, because it
//! may be a long, honest build. Until half of the runs have finished, the expectation itself is in
//! doubt, so only [`HEDGES_PER_DOUBLING`] runs become overdue each time that their age doubles.

use hearth_api::scheduler::Task;

use super::constants::{
    GRACE_MS, HEDGES_PER_DOUBLING, LOSS_MARGIN, MAX_BACKOFF_MS, MIN_LINK_BYTES_PER_MS,
    OVER_LIMIT_RETRY_MS, OVERDUE_FACTOR,
};
use super::estimates::{Estimates, select_median};
use super::fleet::Fleet;
use super::job::{Job, Run, RunState};
use crate::{Limits, Millis};

#[derive(Debug, Default)]
pub(super) struct Hedging {
    /// The number of runs that became overdue before half had finished.
    pub hedged_run_count: u32,
    /// The time that a run may spend on its inputs without getting older.
    fetch_allowance_ms: Millis,
    /// The work that a stopped run had done without finishing.
    min_work_ms: f32,
    /// The number of successful votes that predict the outcome.
    pub answer_count: usize,
    /// When one run of a demoted job may keep its slot again.
    protected_from: Millis,
    /// Until then, the job gets no new run.
    pub paused_until: Millis,
}

fn double_duration(first_ms: Millis, count: u32) -> Millis {
    first_ms.saturating_mul(2u64.saturating_pow(count))
}

pub(super) fn compute_backoff_ms(earlier_failure_count: u32) -> Millis {
    double_duration(GRACE_MS / 2, earlier_failure_count).min(MAX_BACKOFF_MS)
}

/// Returns the score beyond `threshold` that covers the runs that are lost with their machines.
pub(super) fn compute_loss_margin(threshold: usize, loss_probability: f32) -> usize {
    let expected_count = loss_probability.max(0.0) * threshold as f32;
    ((LOSS_MARGIN * (expected_count + expected_count.sqrt())) as usize).min(threshold)
}

impl Hedging {
    pub(super) fn set_fetch_allowance(&mut self, task: &Task, estimates: &Estimates) {
        let recipes = || task.local_builds.iter().map(|local| &local.build.recipe);
        let sources = recipes()
            .chain([&task.build.recipe])
            .flat_map(|recipe| recipe.list_sources());
        let byte_count = task
            .list_input_blobs()
            .chain(sources)
            .fold(0, |sum, blob| blob.size.saturating_add(sum));
        let local_work_ms: f32 = recipes()
            .map(|recipe| estimates.get_package_work(&recipe.name))
            .sum();
        self.fetch_allowance_ms = (GRACE_MS + byte_count / MIN_LINK_BYTES_PER_MS)
            .saturating_add((OVERDUE_FACTOR * local_work_ms) as Millis);
    }
}

impl Job {
    /// Returns how long the job's oldest run has been building.
    pub(super) fn get_build_age_ms(&self, now: Millis) -> f32 {
        let runs = (self.runs.iter()).filter(|run| run.is_started() || run.is_credible);
        runs.fold(0.0, |age_ms, run| run.times.get_build_ms(now).max(age_ms))
    }

    /// Gives the upload of each finished rebuild time, before another operator is tried. The output
    /// may never reproduce, so the wait doubles.
    pub(super) fn end_repair_attempts(&mut self, now: Millis) {
        let pause_ms = double_duration(GRACE_MS, self.count_failures() + 1);
        for run in &mut self.runs {
            if matches!(run.state, RunState::Completed(_) | RunState::Recorded) {
                run.state = run.count_failure(now);
                self.hedging.paused_until = now + pause_ms.min(OVER_LIMIT_RETRY_MS);
            }
        }
    }

    /// Returns the time from which the run's age counts. It can be in the future.
    fn get_age_origin(&self, run: &Run) -> Millis {
        let latest_at = (run.times.leased_at).saturating_add(self.hedging.fetch_allowance_ms);
        latest_at.min(run.times.build_started_at.unwrap_or(latest_at))
    }

    /// Sets `work_ms` to the median of what the runs so far imply.
    pub(super) fn update_work(&mut self, now: Millis, estimates: &Estimates) {
        let expected_ms = self.get_expected_work(estimates);
        let works = self.runs.iter().filter_map(|run| match run.state {
            RunState::Running => Some(expected_ms.max(run.times.get_build_ms(now) * run.speed)),
            _ => run.get_measured_work(),
        });
        self.work_ms = select_median(works).unwrap_or(expected_ms).max(1.0);
    }

    /// Returns the work of the finished runs. The lower median resists runs that were paused.
    fn measure_work(&self) -> Option<f32> {
        let works = self.runs.iter().filter_map(Run::get_measured_work);
        Some(-select_median(works.map(|work_ms| -work_ms))?)
    }

    fn get_expected_work(&self, estimates: &Estimates) -> f32 {
        let prior_ms = estimates.get_expected_work(self.prior);
        (self.measure_work()).unwrap_or(prior_ms.max(self.hedging.min_work_ms))
    }

    /// Whether the history or a finished run says how long the build takes.
    pub(super) fn has_known_duration(&self, estimates: &Estimates) -> bool {
        estimates.get_known_work(self.prior).is_some() || self.measure_work().is_some()
    }

    /// Whether runs are overdue and none has succeeded, as with a recipe that hangs.
    pub(super) fn is_stalled(&self) -> bool {
        self.hedging.answer_count == 0 && self.has_run(|run| run.is_started() && run.is_overdue)
    }

    /// Whether further runs are unlikely to finish, and so may use only idle slots.
    pub(super) fn is_demoted(&self) -> bool {
        self.is_stalled() || self.was_preempted_while_stalled()
    }

    pub(super) fn was_preempted_while_stalled(&self) -> bool {
        self.hedging.answer_count == 0 && self.hedging.min_work_ms > 0.0
    }

    /// Whether a demoted job is due to show that it is only a long build.
    pub(super) fn needs_protected_run(&self, now: Millis) -> bool {
        self.is_demoted() && !self.is_stalled() && now >= self.hedging.protected_from
    }

    /// Stops the operator's overdue run for the sake of other work. If no run of a similar age
    /// remains, the job is demoted, and after a while it gets a longer attempt.
    pub(super) fn preempt_overdue_run(&mut self, now: Millis, index: usize, fleet: &mut Fleet) {
        let get_age_ms = |run: &Run| now.saturating_sub(self.get_age_origin(run));
        let age_ms = get_age_ms(&self.runs[index]);
        if self.count_runs(|run| run.is_started() && get_age_ms(run) + GRACE_MS >= age_ms) == 1 {
            self.hedging.min_work_ms = self.hedging.min_work_ms.max(age_ms as f32);
            self.hedging.hedged_run_count = 0;
            let time = now + (OVERDUE_FACTOR * age_ms as f32) as Millis;
            self.hedging.protected_from = self.hedging.protected_from.max(time);
        }
        self.runs[index].stop(self.id, fleet, RunState::Unassigned);
    }

    /// Frees every slot of a stalled job that no release needs, until its next, longer attempt.
    pub(super) fn suspend(&mut self, now: Millis, fleet: &mut Fleet) {
        while let Some(index) = self.runs.iter().position(Run::is_started) {
            self.preempt_overdue_run(now, index, fleet);
        }
        self.stop_runs(fleet, |_| true);
        self.hedging.paused_until = self.hedging.protected_from;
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
        let work_ms = self.get_expected_work(estimates);
        let min_limit_ms = Millis::from(!self.has_known_duration(estimates)) * limits.min_lease_ms;
        let (started_count, answer_count) =
            (self.count_runs(Run::is_started), self.hedging.answer_count);
        let threshold = fleet.platforms[self.platform].threshold as usize;
        for index in 0..self.runs.len() {
            let mut run = self.runs[index];
            let previous = (run.state, run.is_overdue, run.exceeded_limit);
            if run.is_started() {
                let limit_ms = OVERDUE_FACTOR * work_ms / run.speed.min(1.0) + GRACE_MS as f32;
                let limit_ms = min_limit_ms.max(limit_ms as Millis);
                let limit_ms = double_duration(limit_ms, run.failure_count);
                let origin = self.get_age_origin(&run);
                let is_in_doubt = answer_count < started_count;
                let doubling_count =
                    u32::from(is_in_doubt) * self.hedging.hedged_run_count / HEDGES_PER_DOUBLING;
                if !run.is_overdue
                    && is_due(origin.saturating_add(double_duration(limit_ms, doubling_count)))
                {
                    run.is_overdue = true;
                    self.hedging.hedged_run_count += u32::from(is_in_doubt);
                }
                // A restart helps only if no other operator can. It waits longer the fewer runs
                // show that the build is shorter.
                let can_restart = self.is_short_of_operators
                    && (answer_count > 0 || run.state != RunState::Running);
                let lease_ms = limit_ms
                    .saturating_mul(2 * started_count.div_ceil(answer_count.max(1)) as Millis);
                let lease_ms =
                    lease_ms.max(double_duration(limits.min_lease_ms, run.failure_count));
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
                if run.is_overdue
                    && (is_surplus() || (can_restart && is_due(origin.saturating_add(lease_ms))))
                {
                    let state = run.count_failure(now);
                    run.stop(self.id, fleet, state);
                    self.last_error = Some("a run was overdue".into());
                }
            }
            if matches!(run.state, RunState::Backoff(until) if is_due(until)) {
                run.state = RunState::Unassigned;
            }
            run.exceeded_limit
                .take_if(|(_, time)| is_due(*time + OVER_LIMIT_RETRY_MS));
            if (run.state, run.is_overdue, run.exceeded_limit) != previous {
                (self.runs[index], self.reselect_at) = (run, 0);
            }
        }
        if self.hedging.paused_until > 0 && is_due(self.hedging.paused_until) {
            (self.hedging.paused_until, self.reselect_at) = (0, 0);
        }
        review_at
    }
}
