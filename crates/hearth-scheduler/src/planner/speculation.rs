//! Building dependents before their input is accepted.
//!
//! An action with dependents gets two *lead* runs ahead of the rest. The first vote starts the
//! dependents' lead runs, and only a second, agreeing vote starts their other runs. Only runs that
//! the planner assigned to trusted operators count. So an operator that turns malicious wastes a
//! few lead runs for about one build time, and is not trusted afterwards.

use std::collections::HashMap;

use hearth_core::{ActionId, BlobRef, KeyIndex, OperatorId};
use hearth_ledger::{ActionState, Basis, Ledger, OutputSource};

use super::Planner;
use super::job::Job;
use super::plan::list_candidates;
use super::priority::Priority;
use crate::Millis;
use crate::protocol::{Class, SpeedKey};

const LEAD_RUN_COUNT: usize = 2;
/// After a disagreement, an output needs this many more votes than all others together.
const CONTESTED_MARGIN: i32 = 3;
/// How many idle machines are considered for a lead run outside the draw.
const MAX_UNDRAWN_CANDIDATE_COUNT: usize = 24;
/// An operator that fails more often than this gets no lead run.
const MAX_LEAD_FAILURE_RATE: f32 = 0.15;

/// The log's outputs, and the planner's guesses where it has none.
pub(super) struct Outputs<'a> {
    pub ledger: &'a Ledger,
    pub guesses: &'a HashMap<ActionId, (BlobRef, Basis)>,
}

impl OutputSource for Outputs<'_> {
    fn get_output(&self, action: &ActionId) -> Option<(BlobRef, Basis)> {
        self.ledger
            .get_output(action)
            .or_else(|| self.guesses.get(action).copied())
    }
}

/// Returns the output to build dependents against, given the outputs of the votes that count.
fn guess_output(
    votes: &[Option<BlobRef>],
    previous: Option<(BlobRef, Basis)>,
    is_contested: bool,
) -> Option<(BlobRef, Basis)> {
    let compute_margin = |output| {
        votes
            .iter()
            .map(|vote| if *vote == Some(output) { 1 } else { -1 })
            .sum::<i32>()
    };
    let output = votes
        .iter()
        .flatten()
        .copied()
        .find(|output| compute_margin(*output) > 0)?;
    let margin = compute_margin(output);
    let is_contested = is_contested || margin < votes.len() as i32;
    match margin {
        _ if is_contested && margin < CONTESTED_MARGIN => {
            previous.filter(|previous| previous.0 == output)
        }
        1 => Some((output, Basis::Unconfirmed)),
        _ => Some((output, Basis::Corroborated)),
    }
}

impl Planner {
    /// Updates the guess at the action's output after a vote.
    pub(super) fn update_guess(&mut self, id: ActionId, action: &ActionState) {
        let Some(job) = self
            .jobs
            .get(&id)
            .filter(|_| self.policy.speculation && action.binding.is_none())
        else {
            return;
        };
        let mut owners = job
            .owners
            .iter()
            .map(|owner| (&self.releases[&owner.release], owner.package));
        let Some((state, package)) = owners.find(|(state, package)| {
            !state
                .resolution
                .get_graph()
                .get_dependents(*package)
                .is_empty()
        }) else {
            return;
        };
        // Who was assigned a run before this planner started is unknown.
        let is_counted = |vote: &hearth_ledger::LoggedVote| match job.find_run(vote.operator) {
            Some(run) => run.is_trusted,
            None => {
                vote.entry_index < self.first_log_size && self.estimates.is_trusted(vote.operator)
            }
        };
        let records = action.list_records().filter(is_counted);
        let votes: Vec<_> = records
            .filter_map(|record| Some(record.to_vote()?.output))
            .collect();
        let previous = self.guesses.get(&id).copied();
        let is_contested =
            state.priors[package as usize].agreement != super::estimates::Agreement::Unanimous;
        let guess = guess_output(&votes, previous, is_contested);
        if guess != previous {
            match guess {
                Some(guess) => self.guesses.insert(id, guess),
                None => self.guesses.remove(&id),
            };
            self.changed_outputs.push(id);
        }
    }

    /// Returns the operators to give new lead runs, each with the machine to reserve, if any.
    /// `selected` are the operators that the action uses anyway.
    pub(super) fn choose_leads(
        &self,
        now: Millis,
        ledger: &Ledger,
        job: &Job,
        action: &ActionState,
        priority: &Priority,
        selected: &[OperatorId],
    ) -> Vec<(OperatorId, Option<KeyIndex>)> {
        let guess = self.guesses.get(&job.id);
        let Some(due_ms) = priority
            .output_due_ms
            .filter(|_| guess.is_none_or(|guess| guess.1 != Basis::Corroborated))
        else {
            return Vec::new();
        };
        let pending_count = job
            .runs
            .iter()
            .filter(|run| run.is_lead && run.is_pending())
            .count();
        let missing_count =
            LEAD_RUN_COUNT.saturating_sub(pending_count + usize::from(guess.is_some()));
        if missing_count == 0
            || job.runs.iter().filter(|run| run.is_lead).count() >= 3 * LEAD_RUN_COUNT
        {
            return Vec::new();
        }
        let is_eligible = |operator: &OperatorId| {
            self.estimates.is_trusted(*operator)
                && self.estimates.get_failure_rate(*operator) <= MAX_LEAD_FAILURE_RATE
                && job
                    .find_run(*operator)
                    .is_none_or(|run| !run.is_lead && (run.is_retryable() || run.is_pending()))
                && action.list_votes().all(|vote| vote.operator != *operator)
        };
        let estimate_finish = |operator| {
            Some((
                self.estimate_run(now, job, operator, Class::Lead)?
                    .finish_ms,
                operator,
            ))
        };
        let first_drawn =
            list_candidates(ledger, action).take(ledger.get_rule(action).threshold() as usize + 1);
        let drawn: Vec<_> = if selected.is_empty() {
            first_drawn.collect()
        } else {
            selected.to_vec()
        };
        let mut drawn: Vec<_> = drawn
            .into_iter()
            .filter(is_eligible)
            .filter_map(estimate_finish)
            .collect();
        drawn.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut leads: Vec<_> = drawn
            .iter()
            .map(|&(_, operator)| (operator, None))
            .collect();
        let drawn_finish_ms = drawn.first().map_or(f32::INFINITY, |first| first.0);
        if self.policy.undrawn_leads
            && pending_count == 0
            && guess.is_none()
            && drawn_finish_ms > due_ms
        {
            // The slowest machine that is fast enough, or else the fastest.
            let idle_machines = &self.fleet.get_load(job.platform).idle_machines;
            let required = (SpeedKey::new(job.work_ms / due_ms.max(1.0)), KeyIndex(0));
            let candidates = (idle_machines
                .range(required..)
                .take(MAX_UNDRAWN_CANDIDATE_COUNT))
            .chain(
                idle_machines
                    .range(..required)
                    .rev()
                    .take(MAX_UNDRAWN_CANDIDATE_COUNT),
            );
            let best = (candidates
                .filter_map(|&(_, key)| Some((key, self.fleet.get_machine(key)?))))
            .find(|(_, machine)| {
                machine.offer.has_profile_for(&job.recipe) && is_eligible(&machine.operator)
            });
            if let Some((key, machine)) = best {
                let gain_ms = drawn_finish_ms - (job.work_ms / machine.speed).max(due_ms);
                if gain_ms * priority.lateness_price * self.policy.lead_gain * 10.0 > 1.0 {
                    leads.retain(|lead| lead.0 != machine.operator);
                    leads.insert(0, (machine.operator, Some(key)));
                }
            }
        }
        leads.truncate(missing_count);
        leads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guess_needs_two_votes_to_be_corroborated_and_is_withdrawn_on_a_tie() {
        let [honest, forged] = [b"honest", b"forged"].map(|bytes| BlobRef::from_nar(bytes));
        let guess = |votes: &[BlobRef], previous| {
            guess_output(
                &votes.iter().copied().map(Some).collect::<Vec<_>>(),
                previous,
                false,
            )
        };
        let (poisoned, corroborated) = (
            Some((forged, Basis::Unconfirmed)),
            Some((honest, Basis::Corroborated)),
        );
        assert_eq!(guess(&[forged], None), poisoned);
        assert_eq!(guess(&[forged, honest], poisoned), None);
        assert_eq!(guess(&[forged, honest, honest], None), None);
        assert_eq!(
            guess(&[forged, honest, honest, honest, honest], None),
            corroborated
        );
        assert_eq!(guess(&[honest, honest], None), corroborated);
        assert_eq!(guess(&[honest, honest, forged], corroborated), corroborated);
    }
}
