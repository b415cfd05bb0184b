//! Matches votes with runs, and turns a finished job into samples for the [`super::Estimates`].

use hearth_core::{Level, OperatorId, OutputName};
use hearth_state::{Action, ActionStatus, RecordSummary};

use super::constants::{MIN_PLAUSIBLE_SHARE, URGENCY_FACTOR};
use super::estimates::{Agreement, Estimates};
use super::fleet::Fleet;
use super::graph::Graph;
use super::job::Job;
use super::run::{Run, RunState};
use super::tally::{has_local_output, list_votes};
use crate::Millis;

impl Job {
    /// Ends the runs whose votes are logged, and asks for a selection unless all went as planned.
    pub(super) fn record_votes(
        &mut self,
        now: Millis,
        action: &Action,
        estimates: &mut Estimates,
        fleet: &mut Fleet,
    ) {
        let min_work_ms = estimates.get_known_work(self.prior).map_or(0.0, |work_ms| {
            MIN_PLAUSIBLE_SHARE * (work_ms - estimates.get_overhead_ms())
        });
        let mut planned_outcome = None;
        let mut is_as_planned = true;
        let mut answer_count = 0;
        let mut unassigned_count = 0;
        self.hedging.success_count = 0;
        for vote in list_votes(action, self.id.level) {
            let is_success = action.get_outcome(vote).get_outputs().is_some();
            self.hedging.success_count += usize::from(is_success);
            let is_credible = is_success && !estimates.is_suspected(vote.operator);
            if let Some(run) = self
                .runs
                .iter_mut()
                .find(|run| run.operator == vote.operator)
            {
                if run.get_state() != RunState::Recorded && !run.is_repeat {
                    if let RunState::Completed(completed_at) | RunState::Unlisted(completed_at) =
                        run.get_state()
                    {
                        estimates.add_record_latency(now - completed_at);
                    }
                    // The record can overtake the report of the run's end.
                    if run.is_running() {
                        run.build_ms = run.times.build_started_at.map(|time| now - time);
                    }
                    let duration_ms = run.build_ms.unwrap_or(now - run.times.leased_at) as f32;
                    let is_plausible = is_credible && duration_ms * run.speed >= min_work_ms;
                    run.is_credible = is_plausible && run.is_started();
                    // A machine that is cut from its dispatcher still finishes its runs.
                    if is_plausible && !run.is_started() && run.times.leased_at > 0 {
                        let longest_ms = self.hedging.late_success_ms.get_or_insert(0.0);
                        *longest_ms = longest_ms.max(duration_ms);
                    }
                    run.record(fleet);
                    is_as_planned &= run.is_credible;
                }
                is_as_planned &=
                    *planned_outcome.get_or_insert(vote.outcome_index) == vote.outcome_index;
                answer_count += usize::from(run.is_credible);
            } else {
                unassigned_count += usize::from(is_credible);
            }
        }
        // Nobody timed an unassigned vote, unless an earlier planner did.
        answer_count += if self.inheritance.is_inherited {
            unassigned_count
        } else {
            unassigned_count.min((min_work_ms <= 0.0).into())
        };
        let previous_count = std::mem::replace(&mut self.hedging.answer_count, answer_count);
        if answer_count > previous_count {
            self.failures.host_error_count = 0;
            self.failures.is_failing = false;
        }
        // The first answer shows how long the build takes.
        if previous_count == 0 && answer_count > 0 {
            self.hedging.hedged_run_count = 0;
            is_as_planned = false;
            self.runs.iter_mut().for_each(|run| run.is_demoted = false);
        }
        if !is_as_planned || !self.runs.iter().any(Run::is_pending) {
            self.reselect_at = 0;
        }
    }

    /// Tells a large release how long the first finished run of a new package took. Waiting for the
    /// verdict would take a whole quorum of reservations.
    pub(super) fn add_first_build_sample(&mut self, estimates: &Estimates, graph: &mut Graph) {
        if !self.has_first_build_sample
            && estimates.get_known_work(self.prior).is_none()
            && let Some(work_ms) = self.measure_work()
            && let Some(release) = self
                .release
                .and_then(|index| graph.releases.get_mut(&index))
            && !release.is_small()
            && self.id.level == Level::Base
        {
            release.first_builds.add_sample(work_ms);
            self.has_first_build_sample = true;
        }
    }

    pub(super) fn add_samples(
        &self,
        now: Millis,
        action: &Action,
        estimates: &mut Estimates,
        fleet: &mut Fleet,
        graph: &mut Graph,
    ) {
        let is_accepted = action.status == ActionStatus::Bound
            && action.get_bound_level() == Some(Level::Base)
            && !has_local_output(action);
        if is_accepted && self.id.level == Level::Serial {
            return;
        }
        let is_voucher = |vote: &RecordSummary| {
            action
                .get_outcome(vote)
                .get_outputs()
                .is_some_and(|outputs| outputs.matches(&action.bound_outputs))
        };
        let votes = list_votes(action, self.id.level);
        let dissenters: Vec<_> = votes
            .clone()
            .filter(|vote| !is_voucher(vote))
            .map(|vote| vote.operator)
            .collect();
        // Unassigned votes are left out, or colluders could make any action look nondeterministic.
        let is_honest = |operator: &&OperatorId| {
            estimates.is_trusted(**operator)
                && self.find_run(**operator).is_some_and(|run| run.is_credible)
        };
        let dissent_count = dissenters.iter().filter(is_honest).count()
            + usize::from(self.prior.agreement != Agreement::Unanimous);
        let agreement = match (
            action.status,
            action.bound_outputs.get(OutputName::get_default()),
        ) {
            _ if is_accepted && dissent_count >= 2 => Agreement::Contested,
            _ if is_accepted => Agreement::Unanimous,
            (ActionStatus::Bound, Some(content)) if content.is_local() => Agreement::Unreproducible,
            (ActionStatus::Bound, _) => Agreement::Escalated,
            _ => self.prior.agreement,
        };
        if is_accepted {
            let is_excused = |operator| {
                agreement == Agreement::Contested
                    && self.find_run(operator).is_some_and(|run| run.is_credible)
            };
            let is_action_at_fault =
                2 * self.count_runs(|run| run.failure_count > 0) > self.runs.len();
            for run in &self.runs {
                let has_lapsed = !is_action_at_fault
                    && (run.failure_count > 0 || self.is_straggling(now, run, estimates));
                let has_dissented = dissenters.contains(&run.operator) && !is_excused(run.operator);
                if run.get_state() == RunState::Recorded || has_lapsed {
                    estimates.add_delivery(run.operator, has_lapsed || has_dissented);
                }
            }
            for vote in votes.filter(|vote| is_voucher(vote) || !is_excused(vote.operator)) {
                estimates.add_vote(vote.operator, is_voucher(vote));
            }
        }
        let runs = self
            .runs
            .iter()
            .filter(|run| run.is_credible && !dissenters.contains(&run.operator));
        let durations: Vec<_> = runs
            .filter_map(|run| run.get_machine().zip(run.build_ms))
            .collect();
        // The serial level has one CPU, so its durations say nothing about the base level.
        let work_ms = (self.id.level == Level::Base)
            .then(|| estimates.add_durations(&durations))
            .flatten();
        if let Some(release) = self
            .release
            .and_then(|index| graph.releases.get_mut(&index))
            && let Some(sample) =
                work_ms.and_then(|work_ms| estimates.compute_slowdown(self.prior, work_ms))
        {
            release.slowdown.add_sample(sample);
        }
        estimates.add_history(&self.recipe, work_ms, agreement);
        for (machine, _) in durations {
            fleet.set_speed(machine, estimates.get_speed(machine));
        }
    }

    fn is_straggling(&self, now: Millis, run: &Run, estimates: &Estimates) -> bool {
        let expected_ms = self.work_ms / run.speed;
        let build_ms = run.times.get_build_ms(now);
        let is_slow = run.is_running()
            && build_ms > URGENCY_FACTOR * (expected_ms + estimates.get_overhead_ms());
        is_slow || (run.is_started() && run.is_overdue)
    }
}
