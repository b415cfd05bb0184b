//! Turns a finished action into samples for the [`super::Estimates`].

use hearth_ledger::ActionState;

use super::Planner;
use super::estimates::Agreement;
use super::job::{Job, Run, RunState};
use crate::Millis;

/// A run that is unfinished at acceptance counts against its operator if it has taken this multiple
/// of its expected time, plus [`STRAGGLER_GRACE_MS`].
const STRAGGLER_FACTOR: f32 = 1.6;
const STRAGGLER_GRACE_MS: f32 = 200.0;

impl Planner {
    /// Learns from an action that is accepted, or that is given up as unreproducible.
    pub(super) fn learn_from_job(&mut self, now: Millis, job: &Job, action: &ActionState) {
        let accepted = action.binding.map(|binding| binding.output);
        let Some(owner) = job.owners.first() else {
            return;
        };
        let state = &self.releases[&owner.release];
        let recipe_id = state
            .resolution
            .get_graph()
            .get_package(owner.package)
            .recipe_id;
        // Unassigned votes are left out, or colluders could make any action look nondeterministic.
        let credible_votes = action.list_votes().filter(|vote| {
            job.find_run(vote.operator)
                .is_some_and(|run| run.is_trusted)
        });
        let dissent_count = credible_votes
            .clone()
            .filter(|vote| vote.output != accepted)
            .count();
        let was_contested = state.priors[owner.package as usize].agreement != Agreement::Unanimous;
        let agreement = match accepted {
            None => Agreement::Unreproducible,
            Some(_) if dissent_count >= 2 || (dissent_count == 1 && was_contested) => {
                Agreement::Contested
            }
            Some(_) => Agreement::Unanimous,
        };
        let is_confirmed = |operator| match accepted {
            Some(_) => action
                .list_votes()
                .any(|vote| vote.operator == operator && vote.output == accepted),
            None => !self.estimates.is_suspected(operator),
        };
        let recorded_runs = job
            .runs
            .iter()
            .filter(|run| run.state == RunState::Recorded && is_confirmed(run.operator));
        let durations: Vec<_> = recorded_runs
            .filter_map(|run| Some((run.machine?, run.duration_ms? as f32)))
            .collect();
        if accepted.is_some() {
            let is_straggling = |run: &Run| match run.state {
                RunState::Running { machine } => {
                    now.saturating_sub(run.started_at) as f32
                        > STRAGGLER_FACTOR * job.work_ms / self.estimates.get_speed(machine)
                            + STRAGGLER_GRACE_MS
                }
                _ => run.is_started() && run.overdue_age_ms.is_some(),
            };
            let mut deliveries = Vec::new();
            let is_dissent_excused = agreement == Agreement::Contested;
            let is_action_at_fault =
                job.runs.iter().filter(|run| run.failure_count > 0).count() * 2 > job.runs.len();
            for run in &job.runs {
                let has_dissented = run.state == RunState::Recorded
                    && !is_dissent_excused
                    && !is_confirmed(run.operator);
                let has_lapsed =
                    !is_action_at_fault && (run.failure_count > 0 || is_straggling(run));
                if run.state == RunState::Recorded || has_lapsed {
                    deliveries.push((run.operator, has_dissented || has_lapsed));
                }
            }
            for (operator, has_failed) in deliveries {
                self.estimates.add_delivery(operator, has_failed);
            }
            for vote in action.list_votes() {
                if vote.output == accepted {
                    self.estimates.add_confirmation(vote.operator);
                } else if !is_dissent_excused || job.find_run(vote.operator).is_none() {
                    self.estimates.add_contradiction(vote.operator);
                }
            }
        }
        self.estimates
            .add_durations(&job.recipe.name, &recipe_id, &durations, agreement);
        for (machine, _) in durations {
            self.fleet
                .set_speed(machine, self.estimates.get_speed(machine));
        }
    }
}
