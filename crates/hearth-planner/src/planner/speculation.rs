//! The speculation rule: dependents start once [`SPECULATION_VOTE_SHARE`] of the threshold agrees.
//!
//! That many of the quorum's runs are its *leads*, which go ahead of the queues. The draw picks them
//! from the faster half, so colluders cannot win them with fast machines. A vote counts if the planner
//! assigned it to a trusted operator and it took a plausible time: a lead's in full, and any other by
//! a quarter. Votes for other outputs are subtracted. An operator whose outputs lose is no longer trusted.
//! Once two such votes agree on other outputs, the work on the speculative ones waits for idle slots.

use std::collections::BTreeSet;

use hearth_core::{Level, Outputs};
use hearth_state::{Action, RecordSummary};

use super::constants::SPECULATION_VOTE_SHARE;
use super::estimates::{Agreement, Estimates, select_median};
use super::fleet::PlatformFleet;
use super::graph::Vertex;
use super::job::Job;
use super::selection::Quorum;
use super::storage::{Replication, Storage, Waiter};
use super::tally::list_votes;
use crate::Millis;

/// A job's progress toward its speculative outputs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Speculation {
    /// No dependent waits for the job, or its runs are not expected to agree.
    #[default]
    Useless,
    /// The dependents start on a margin of this many votes.
    Pending(usize),
    /// This planner has declared the outputs.
    Declared,
}

impl Job {
    /// `owner` is the derivation that needs the job, if speculation is enabled.
    pub(super) fn update_speculation(&mut self, owner: Option<&Vertex>, fleet: &PlatformFleet) {
        let is_predictable =
            self.id.level == Level::Base && self.prior.agreement == Agreement::Unanimous;
        let dependent_count = owner
            .filter(|vertex| is_predictable && !vertex.has_output)
            .map_or(0, |vertex| vertex.dependents.len());
        // A forged output would waste a quorum for each dependent, so one with many needs twice the votes.
        let wasted_share = (dependent_count * fleet.threshold as usize) as f32 / fleet.slot_count;
        let vote_count = (SPECULATION_VOTE_SHARE * fleet.threshold as f32)
            .round()
            .max(1.0) as usize;
        self.speculation = match (self.speculation, dependent_count) {
            (Speculation::Declared, _) => Speculation::Declared,
            (_, 0) => Speculation::Useless,
            _ if wasted_share > SPECULATION_VOTE_SHARE => Speculation::Pending(2 * vote_count),
            _ => Speculation::Pending(vote_count),
        };
    }

    /// Makes members of `quorum` leads until the job has enough.
    pub(super) fn choose_leads(&mut self, quorum: &Quorum, estimates: &Estimates) {
        let Speculation::Pending(required_count) = self.speculation else {
            return;
        };
        let lead_count = self.count_runs(|run| {
            run.is_lead
                && estimates.is_trusted(run.operator)
                && (run.is_credible || (run.is_pending() && quorum.contains(run.operator)))
        });
        let mut members = quorum.members.clone();
        members.retain(|&(operator, _)| {
            estimates.is_trusted(operator) && self.find_run(operator).is_none_or(|run| !run.is_lead)
        });
        let median_ms = select_median(members.iter().map(|member| member.1));
        members.retain(|member| Some(member.1) <= median_ms);
        members.truncate(required_count.saturating_sub(lead_count));
        for (operator, _) in members {
            self.get_or_add_run(operator).is_lead = true;
        }
    }

    /// Whether two trusted runs agree on other outputs than the speculative ones.
    pub(super) fn has_rival_outputs(&self, action: &Action, estimates: &Estimates) -> bool {
        if action.speculative_outputs.is_none() || action.outcomes.len() < 2 {
            return false;
        }
        let mut outcomes = BTreeSet::new();
        list_votes(action, Level::Base).any(|vote| {
            action.get_outcome(vote).get_outputs() != action.speculative_outputs.as_ref()
                && estimates.is_trusted(vote.operator)
                && self
                    .find_run(vote.operator)
                    .is_some_and(|run| run.is_credible)
                && !outcomes.insert(vote.outcome_index)
        })
    }

    /// Returns the outputs to declare, once the rule holds and the mirrors have synced them.
    pub(super) fn declare_outputs(
        &mut self,
        now: Millis,
        action: &Action,
        estimates: &Estimates,
        storage: &mut Storage,
    ) -> Option<Outputs> {
        let Speculation::Pending(required_count) = self.speculation else {
            return None;
        };
        if (self.expected_finish_at?.saturating_sub(now) as f32) < estimates.get_overhead_ms() {
            return None;
        }
        let weigh_vote = |vote: &RecordSummary| {
            let run = self
                .find_run(vote.operator)
                .filter(|run| run.is_credible && estimates.is_trusted(run.operator))?;
            Some((vote.outcome_index, if run.is_lead { 1.0 } else { 0.25 }))
        };
        let votes = Vec::from_iter(list_votes(action, Level::Base).filter_map(weigh_vote));
        let compute_margin = |outcome| {
            let weights = votes
                .iter()
                .map(|vote| if vote.0 == outcome { vote.1 } else { -vote.1 });
            weights.sum::<f32>()
        };
        let (leader, _) = votes
            .iter()
            .find(|vote| compute_margin(vote.0) >= required_count as f32)?;
        let outputs = action.outcomes[*leader as usize].get_outputs()?;
        let blobs = outputs.values().copied();
        storage
            .require_blobs(blobs, Replication::Complete, Waiter::Job(self.id))
            .then(|| {
                self.speculation = Speculation::Declared;
                outputs.clone()
            })
    }
}
