//! Moves a disputed action from the base level to the serial level, and from there to a local build.

use std::cell::LazyCell;

use hearth_core::{Level, OperatorId};
use hearth_state::{Action, ActionStatus, Draw, State, Store};

use super::constants::{
    GRACE_MS, HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, MAX_REPEAT_COUNT, REPEATING_OPERATOR_COUNT,
};
use super::demand::Purpose;
use super::job::{Job, Stage};
use super::run::{Run, RunState};
use super::selection::Quorum;
use super::tally::{Tally, list_operators};
use super::{Planner, Result};
use crate::Millis;
use crate::protocol::JobId;

/// A job's side of a dispute.
#[derive(Debug, Default)]
pub(super) struct Escalation {
    /// They become extra operators if the action is disputed.
    pub reference_operators: Vec<OperatorId>,
    /// When the serial level is given up for a lack of capable machines.
    pub abandon_at: Option<Millis>,
    /// From when the voters repeat their runs, if absent operators block the level.
    pub repeat_at: Option<Millis>,
}

impl Planner {
    /// Opens the job of the level that needs votes. A stricter policy can also return an action from
    /// the serial level to the base level.
    pub(super) fn open_current_level(
        &mut self,
        state: &State<impl Store>,
        job: &Job,
        action: &Action,
    ) -> Result {
        if let ActionStatus::Building(level) = action.status
            && level != job.id.level
            && self.jobs.get_job(&JobId { level, ..job.id }).is_none()
        {
            self.open_job(state, JobId::new(job.id.action, level))?;
        }
        Ok(())
    }

    /// Makes the operators that have voted available for another run, and ends exhausted repeats.
    pub(super) fn reopen_runs(&mut self, now: Millis, job: &mut Job, draw: &Draw) {
        // A repeat that agrees with its operator's vote adds no record, so it counts as lost.
        // Only certain operators can complete a proof, so each has its own limit.
        let is_repeat = job.purpose == Purpose::Repeat;
        let is_exhausted = |run: &Run| is_repeat && run.failure_count >= MAX_REPEAT_COUNT;
        if job.count_runs(is_exhausted) >= REPEATING_OPERATOR_COUNT {
            self.abandon_escalation(draw);
            job.reselect_at = now + GRACE_MS;
        }
        for run in &mut job.runs {
            if is_exhausted(run) {
                run.record(&mut self.fleet);
            } else if run.get_state() == RunState::Recorded {
                run.reset(&mut self.fleet);
            }
        }
    }

    /// Ends the serial level or the repeats for good, unless suspensions have left no quorum.
    pub(super) fn abandon_escalation(&mut self, draw: &Draw) {
        if draw.create_judge().has_enough_operators() {
            self.schedule.abandoned_escalations.push(draw.action);
        }
    }

    /// Moves an escalated action to its next stage if the online operators cannot decide this one.
    pub(super) fn advance_escalation(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
        quorum: &Quorum,
    ) -> Result {
        // The serial level needs no further base vote, so it waits for no operator that has failed.
        // A few failures among many runs are churn, and must not make a mostly reproducible package local.
        let needs_failing_operator = job.count_failures()
            >= HEDGES_PER_DOUBLING.max(job.runs.len() as u32 / 2)
            && job.has_run(|run| run.failure_count > 0 && quorum.contains(run.operator));
        if job.id.level == Level::Base && (job.is_short_of_operators || needs_failing_operator) {
            self.open_job(state, JobId::new(job.id.action, Level::Serial))?;
            job.reselect_at = now;
        } else if !job.is_short_of_operators {
            job.escalation.abandon_at = None;
        } else {
            // An outage is waited out. Only a lack of capable machines ends the level.
            let operator_count = draw.latest_rule.table().operator_count();
            let keys = state.get_registry().get_keys();
            let unseen_operators =
                LazyCell::new(|| self.fleet.list_operators_with_unseen_machines(now, keys));
            let may_vote = |id| {
                self.get_selector().may_be_capable(now, job, id) || unseen_operators.contains(&id)
            };
            // Confirming builds only select a vote, so a level that cannot pass does not wait for them,
            // unless a success could refute `exceeded_capacities`.
            let can_cancel_runs = job.purpose == Purpose::ConfirmedVote
                && job.failures.exceeded_capacities.is_empty();
            let is_hopeless = (job.stage == Stage::Starved || can_cancel_runs)
                && self.fleet.has_majority(operator_count)
                && list_operators(draw)
                    .any(|operator| self.get_selector().is_incapable(job, operator))
                && !Tally::new(action, draw, job.id.level, false, |_| true)
                    .can_pass(draw, may_vote);
            job.escalation.abandon_at =
                is_hopeless.then(|| job.escalation.abandon_at.unwrap_or(now + MAX_BACKOFF_MS));
            if job
                .escalation
                .abandon_at
                .take_if(|time| *time <= now)
                .is_some()
            {
                self.abandon_escalation(draw);
            }
            job.reselect_at = job
                .reselect_at
                .min(job.escalation.abandon_at.unwrap_or(now + MAX_BACKOFF_MS));
        }
        Ok(())
    }
}
