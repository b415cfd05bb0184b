//! The speculation rule: dependents start once [`SPECULATION_VOTE_SHARE`] of the threshold agrees.
//!
//! That many of the quorum's runs are its *leads*, which go ahead of the queues. The draw picks them
//! from the faster half, so colluders cannot win them with fast machines. A vote counts if the planner
//! assigned it to a trusted operator and it took a plausible time: a lead's in full, and any other by
//! a quarter. Votes for other outputs are subtracted. An operator whose outputs lose is no longer trusted.

use hearth_core::Level;
use hearth_state::{Action, RecordSummary};

use super::Planner;
use super::constants::SPECULATION_VOTE_SHARE;
use super::estimates::{Agreement, select_median};
use super::job::Job;
use super::selection::Quorum;
use super::storage::{Replication, Waiter};
use super::tally::list_votes;
use crate::Millis;

impl Planner {
    pub(super) fn can_speculate(&self, job: &Job) -> bool {
        !self.is_speculation_disabled
            && job.id.level == Level::Base
            && job.prior.agreement == Agreement::Unanimous
    }

    /// A forged output would waste a quorum for each dependent, so one with many needs twice the votes.
    fn count_required_votes(&self, job: &Job) -> usize {
        let fleet = &self.fleet.platforms[job.platform];
        let dependent_count =
            (self.graph.find_owner(job)).map_or(0, |vertex| vertex.dependents.len());
        let wasted_share = (dependent_count * fleet.threshold as usize) as f32 / fleet.slot_count;
        let vote_count = (SPECULATION_VOTE_SHARE * fleet.threshold as f32)
            .round()
            .max(1.0);
        vote_count as usize * (1 + usize::from(wasted_share > SPECULATION_VOTE_SHARE))
    }

    /// Makes members of `quorum` leads until the job has enough.
    pub(super) fn choose_leads(&self, job: &mut Job, quorum: &Quorum) {
        let lead_count = job.count_runs(|run| {
            run.is_lead
                && self.estimates.is_trusted(run.operator)
                && (run.is_credible || (run.is_pending() && quorum.contains(run.operator)))
        });
        let mut members = quorum.members.clone();
        members.retain(|&(operator, _)| {
            self.estimates.is_trusted(operator)
                && job.find_run(operator).is_none_or(|run| !run.is_lead)
        });

        let median_ms = select_median(members.iter().map(|member| member.1));
        members.retain(|member| Some(member.1) <= median_ms);
        members.truncate(self.count_required_votes(job).saturating_sub(lead_count));
        for (operator, _) in members {
            job.get_or_add_run(operator).is_lead = true;
        }
    }

    /// Declares the action's speculative outputs once the rule holds and the mirrors have synced them.
    pub(super) fn speculate(&mut self, now: Millis, job: &mut Job, action: &Action) {
        let gain_ms = job
            .expected_finish_at
            .map_or(0, |time| time.saturating_sub(now));
        if job.is_declared
            || !self.can_speculate(job)
            || (gain_ms as f32) < self.estimates.get_overhead_ms()
            || self
                .graph
                .find_owner(job)
                .is_none_or(|vertex| vertex.has_output || vertex.dependents.is_empty())
        {
            return;
        }
        let weigh_vote = |vote: &RecordSummary| {
            let run = job
                .find_run(vote.operator)
                .filter(|run| run.is_credible && self.estimates.is_trusted(run.operator))?;
            Some((vote.outcome_index, if run.is_lead { 1.0 } else { 0.25 }))
        };
        let votes = Vec::from_iter(list_votes(action, Level::Base).filter_map(weigh_vote));
        let compute_margin = |outcome| {
            votes
                .iter()
                .map(|vote| if vote.0 == outcome { vote.1 } else { -vote.1 })
                .sum::<f32>()
        };
        if let Some((leader, _)) = votes
            .iter()
            .find(|vote| compute_margin(vote.0) >= self.count_required_votes(job) as f32)
            && let Some(outputs) = action.outcomes[*leader as usize].get_outputs()
            && self.storage.require_blobs(
                outputs.values().copied(),
                Replication::Complete,
                Waiter::Job(job.id),
            )
        {
            job.is_declared = true;
            self.schedule
                .speculative_outputs
                .push((job.id.action, outputs.clone()));
        }
    }
}
