//! Repeated runs for votes that split while the operators that could decide them are absent. The runs
//! can prove a dispute. If they do not, the action waits: an absence gives no verdict.

use std::collections::BTreeSet;

use hearth_core::{Level, OperatorId};
use hearth_state::{Action, ActionStatus, Draw};

use super::constants::{ABSENCE_TIMEOUT_MS, HEDGES_PER_DOUBLING, MAX_REPEAT_COUNT};
use super::demand::Purpose;
use super::fleet::Fleet;
use super::job::Job;
use super::run::Run;
use super::tally::{list_operators, list_votes};
use crate::Millis;

/// Whether the votes at `level` differ in an output that has neither a binding nor a dispute proof.
fn has_unproved_split(action: &Action, draw: &Draw, level: Level) -> bool {
    let votes = action.list_votes();
    let repeats = action.list_repeats();
    let judge = draw.create_judge().with_repeats(&repeats);
    let runs = list_votes(action, level).filter_map(|vote| action.get_outcome(vote).get_outputs());
    action.unbound_outputs.iter().any(|name| {
        BTreeSet::from_iter(runs.clone().map(|run| run.get_content(name))).len() > 1
            && !judge.is_disputed(&votes, level, name)
    })
}

impl Job {
    /// Whether no vote of `operator` can be expected soon.
    fn is_absent(&self, operator: OperatorId, fleet: &Fleet) -> bool {
        let is_failing = |run: &Run| {
            (run.is_started() && run.is_overdue) || run.failure_count >= HEDGES_PER_DOUBLING
        };
        !fleet.is_online(operator)
            || self.find_run(operator).is_some_and(is_failing)
            || self.get_requirements(fleet, operator).is_some_and(|needs| {
                !fleet.list_machines(operator).any(|machine| {
                    machine.offer.is_accepting_runs
                        && machine.offer.platform == needs.platform
                        && machine.meets(&needs)
                })
            })
    }

    /// Whether only absent operators or repeated runs can end the job's level.
    fn is_blocked_by_absence(&self, action: &Action, draw: &Draw, fleet: &Fleet) -> bool {
        if action.outcomes.len() < 2
            || self.escalation.abandon_at.is_some()
            || !draw.create_judge().counts_repeated_runs()
        {
            return false;
        }
        let (voters, others): (Vec<_>, Vec<_>) = list_operators(draw)
            .filter(|id| draw.latest_rule.table().contains(*id))
            .partition(|id| list_votes(action, self.id.level).any(|vote| vote.operator == *id));
        // A wider outage is waited out, since few voters often miss a mostly reproducible output.
        let min_voter_count = draw.rule.count_threshold() + usize::from(others.len() > 1);
        (1..voters.len()).contains(&others.len())
            && voters.len() >= min_voter_count
            && others.iter().all(|id| self.is_absent(*id, fleet))
            && has_unproved_split(action, draw, self.id.level)
    }

    /// Ends the repeated runs that are finished or not needed, and makes the voters available for
    /// further ones once the level has been blocked for [`ABSENCE_TIMEOUT_MS`].
    pub(super) fn update_repeats(
        &mut self,
        now: Millis,
        action: &Action,
        draw: &Draw,
        fleet: &mut Fleet,
    ) {
        let is_open = action.status == ActionStatus::Building(self.id.level)
            && self.purpose != Purpose::Repeat;
        let is_blocked = is_open && self.is_blocked_by_absence(action, draw, fleet);
        self.escalation.repeat_at = is_blocked.then(|| {
            self.escalation
                .repeat_at
                .unwrap_or(now + ABSENCE_TIMEOUT_MS)
        });
        let is_due = self.escalation.repeat_at.is_some_and(|time| time <= now);
        for run in self.runs.iter_mut().filter(|run| run.is_repeat) {
            let is_finished = run.is_started() && !run.is_running();
            run.repeat_count += u32::from(is_finished);
            if is_finished || !(is_due || is_open && run.is_running()) {
                run.record(fleet);
            }
        }
        for vote in list_votes(action, self.id.level).filter(|_| is_due) {
            let run = self.get_or_add_run(vote.operator);
            if run.repeat_count + run.failure_count >= MAX_REPEAT_COUNT {
                run.record(fleet);
            } else if !std::mem::replace(&mut run.is_repeat, true) {
                run.stop(fleet);
            }
        }
    }
}
