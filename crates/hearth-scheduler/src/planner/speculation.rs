//! Building dependents before their input is accepted.
//!
//! An action with dependents gets two *lead* runs ahead of the rest: one on the machine that would
//! finish first, and a *checker*, which the draw picks so that colluders cannot win it with fast
//! machines. The first vote starts the dependents' lead runs. Only the checker's agreement, or that
//! of many operators, starts their other runs. A vote counts if the planner assigned it to a
//! trusted operator and it took a plausible time. So an operator that turns malicious wastes a few
//! lead runs for about one build time, and is not trusted afterwards.

use std::collections::HashMap;

use hearth_core::{ActionId, BlobRef, KeyIndex, OperatorId};
use hearth_ledger::{ActionState, Basis, Ledger, LoggedVote, OutputSource};

use super::Planner;
use super::estimates::Agreement;
use super::job::{Job, RunState};
use super::plan::list_candidates;
use super::priority::Priority;
use super::tuning;
use crate::Millis;
use crate::protocol::{Class, SpeedKey};

/// An action whose lead runs keep failing waits for its acceptance.
const MAX_LEAD_RUN_COUNT: usize = 6;
/// An output with this many more votes than all others together needs no checker.
const SUFFICIENT_MARGIN: i32 = 4;
/// A run that took less than this share of its expected time is not speculated on.
const MIN_PLAUSIBLE_SHARE: f32 = 0.2;
const PLAUSIBILITY_GRACE_MS: f32 = 20.0;
/// How many idle machines are considered for a lead run outside the draw.
const MAX_UNDRAWN_CANDIDATE_COUNT: usize = 24;
/// Drawn lead runs come from this many operators at the start of the draw.
const MAX_DRAW_LENGTH: usize = 64;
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

#[derive(Debug, Clone, Copy)]
pub(super) struct Lead {
    pub operator: OperatorId,
    pub reserved_machine: Option<KeyIndex>,
    pub is_checker: bool,
}

/// A vote that counts toward a guess.
#[derive(Debug, Clone, Copy)]
struct Testimony {
    output: Option<BlobRef>,
    is_checker: bool,
}

/// Returns the output to build dependents against.
fn guess_output(
    votes: &[Testimony],
    previous: Option<(BlobRef, Basis)>,
    is_contested: bool,
) -> Option<(BlobRef, Basis)> {
    let compute_margin = |output| {
        votes
            .iter()
            .map(|vote| if vote.output == Some(output) { 1 } else { -1 })
            .sum::<i32>()
    };
    let output = votes
        .iter()
        .filter_map(|vote| vote.output)
        .find(|output| compute_margin(*output) > 0)?;
    let margin = compute_margin(output);
    if margin >= SUFFICIENT_MARGIN {
        Some((output, Basis::Corroborated))
    } else if is_contested || margin < votes.len() as i32 {
        previous.filter(|previous| previous.0 == output)
    } else if margin >= 2 && votes.iter().any(|vote| vote.is_checker) {
        Some((output, Basis::Corroborated))
    } else {
        Some((output, Basis::Unconfirmed))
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
        let prior = state.priors[package as usize];
        let min_work_ms = prior.unscaled_work.map_or(0.0, |work| {
            MIN_PLAUSIBLE_SHARE * work * self.estimates.get_scale() - PLAUSIBILITY_GRACE_MS
        });
        let weigh_record = |record: LoggedVote| {
            let is_checker = match job.find_run(record.operator) {
                Some(run) => {
                    let work_ms = run
                        .duration_ms
                        .zip(run.machine)
                        .map(|(duration_ms, machine)| {
                            duration_ms as f32 * self.estimates.get_speed(machine)
                        });
                    (run.is_trusted && work_ms.is_none_or(|work_ms| work_ms >= min_work_ms))
                        .then_some(run.is_checker || job.is_inherited)?
                }
                // Who was assigned a run before this planner started is unknown.
                None => (record.entry_index < self.first_log_size
                    && self.estimates.is_trusted(record.operator))
                .then_some(true)?,
            };
            Some(Testimony {
                output: record.to_vote()?.output,
                is_checker,
            })
        };
        let votes: Vec<_> = action.list_records().filter_map(weigh_record).collect();
        let previous = self.guesses.get(&id).copied();
        let is_contested = prior.agreement != Agreement::Unanimous;
        let guess = guess_output(&votes, previous, is_contested);
        if guess != previous {
            match guess {
                Some(guess) => self.guesses.insert(id, guess),
                None => self.guesses.remove(&id),
            };
            self.changed_outputs.push(id);
        }
    }

    /// Returns the lead runs that the action lacks.
    /// `selected` are the operators that the action uses anyway.
    pub(super) fn choose_leads(
        &self,
        now: Millis,
        ledger: &Ledger,
        job: &Job,
        action: &ActionState,
        priority: &Priority,
        selected: &[OperatorId],
    ) -> Vec<Lead> {
        let guess = self.guesses.get(&job.id);
        let Some(due_ms) = priority
            .output_due_ms
            .filter(|_| guess.is_none_or(|guess| guess.1 != Basis::Corroborated))
        else {
            return Vec::new();
        };
        let has_lead = |is_checker| {
            let is_useful = |run: &&super::job::Run| {
                run.is_pending() || (run.state == RunState::Recorded && guess.is_some())
            };
            job.runs
                .iter()
                .filter(is_useful)
                .any(|run| run.is_lead && run.is_checker == is_checker)
        };
        let (needs_first, needs_checker) = (!has_lead(false), !has_lead(true));
        if !(needs_first || needs_checker)
            || job.runs.iter().filter(|run| run.is_lead).count() >= MAX_LEAD_RUN_COUNT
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
        let length = if selected.is_empty() {
            ledger.get_rule(action).threshold() as usize + 1
        } else {
            selected.len()
        };
        let drawn = list_candidates(ledger, action)
            .take(MAX_DRAW_LENGTH)
            .filter(|operator| selected.is_empty() || selected.contains(operator));
        let mut drawn: Vec<_> = drawn
            .take(length)
            .filter(is_eligible)
            .filter_map(estimate_finish)
            .collect();
        let mut leads = Vec::new();
        if needs_first {
            let earliest = drawn
                .iter()
                .copied()
                .min_by(|left, right| left.0.total_cmp(&right.0));
            let finish_ms = earliest.map_or(f32::INFINITY, |earliest| earliest.0);
            let undrawn = (guess.is_none() && finish_ms > due_ms)
                .then(|| self.find_fast_machine(job, due_ms, is_eligible))
                .flatten();
            let is_worth_a_build = |&(_, speed, _): &(_, f32, _)| {
                (finish_ms - (job.work_ms / speed).max(due_ms))
                    * priority.lateness_price
                    * tuning::UNDRAWN_LEAD_FACTOR
                    > 1.0
            };
            let first = (undrawn
                .filter(is_worth_a_build)
                .map(|(key, _, operator)| (operator, Some(key))))
            .or(earliest.map(|(_, operator)| (operator, None)));
            if let Some((operator, reserved_machine)) = first {
                drawn.retain(|candidate| candidate.1 != operator);
                leads.push(Lead {
                    operator,
                    reserved_machine,
                    is_checker: false,
                });
            }
        }
        // The first in the draw, among the half that would finish soonest.
        let mut finish_times: Vec<_> = drawn.iter().map(|candidate| candidate.0).collect();
        finish_times.sort_by(f32::total_cmp);
        let checker = drawn.iter().find(|candidate| {
            needs_checker && candidate.0 <= finish_times[(finish_times.len() - 1) / 2]
        });
        leads.extend(checker.map(|&(_, operator)| Lead {
            operator,
            reserved_machine: None,
            is_checker: true,
        }));
        leads
    }

    /// Returns the slowest idle machine that would finish within `due_ms`, or else the fastest, with
    /// its speed and its operator.
    fn find_fast_machine(
        &self,
        job: &Job,
        due_ms: f32,
        is_eligible: impl Fn(&OperatorId) -> bool,
    ) -> Option<(KeyIndex, f32, OperatorId)> {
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
        candidates
            .take_while(|_| self.policy.undrawn_leads)
            .find_map(|&(_, key)| {
                let machine = self.fleet.get_machine(key)?;
                (machine.offer.has_profile_for(&job.recipe) && is_eligible(&machine.operator))
                    .then_some((key, machine.speed, machine.operator))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_guess_needs_the_checker_to_be_corroborated_and_is_withdrawn_on_a_tie() {
        let [honest_output, forged_output] =
            [b"honest", b"forged"].map(|bytes| BlobRef::from_nar(bytes));
        let [honest, forged] = [honest_output, forged_output].map(|output| Testimony {
            output: Some(output),
            is_checker: false,
        });
        let checker = Testimony {
            is_checker: true,
            ..honest
        };
        let (poisoned, corroborated) = (
            Some((forged_output, Basis::Unconfirmed)),
            Some((honest_output, Basis::Corroborated)),
        );
        assert_eq!(
            guess_output(&[forged, forged, forged], None, false),
            poisoned
        );
        assert_eq!(guess_output(&[forged, checker], poisoned, false), None);
        assert_eq!(guess_output(&[forged, checker, honest], None, false), None);
        assert_eq!(
            guess_output(
                &[forged, honest, honest, honest, honest, honest],
                None,
                false
            ),
            corroborated
        );
        assert_eq!(guess_output(&[honest, checker], None, false), corroborated);
        assert_eq!(guess_output(&[honest, checker], None, true), None);
        assert_eq!(
            guess_output(&[honest, checker, forged], corroborated, false),
            corroborated
        );
    }
}
