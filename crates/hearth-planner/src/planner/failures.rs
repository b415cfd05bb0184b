//! Judges the exceeded limits and the host errors of a job's runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{KeyIndex, Level, OperatorId, Resources};
use hearth_state::{Action, Draw, RecordSummary};

use super::constants::{DRAW_WINDOW_FACTOR, HEDGES_PER_DOUBLING};
use super::fleet::Fleet;
use super::job::Job;
use super::pool::Machine;
use super::run::Run;
use super::tally::{Tally, list_votes};
use crate::Millis;
use crate::protocol::Requirements;

/// What the attempts that ended without a record have shown.
#[derive(Debug, Default)]
pub(super) struct Failures {
    /// The capacities that a quorum has shown to be too small.
    pub exceeded_capacities: Vec<Resources>,
    /// The machines on which an attempt failed before the latest ticket, the most recent last.
    pub failed_machines: Vec<KeyIndex>,
    /// The number of host errors of assigned attempts on each machine.
    pub machine_error_counts: BTreeMap<KeyIndex, u32>,
    /// When an attempt exceeded the disk quota of each machine.
    pub quota_error_times: BTreeMap<(OperatorId, KeyIndex), Millis>,
    /// The latest reason that a builder gave for ending a run without a record.
    pub last_error: Option<String>,
    /// The host errors since the last vote that counts in [`super::hedging::Hedging::answer_count`].
    pub host_error_count: u32,
    /// Whether they have repeated so often that no machine seems able to finish the job.
    pub is_failing: bool,
    /// Whether an assigned run has exceeded a limit. A suspended job then runs only in its reservations.
    pub has_exceeded_limit: bool,
    /// Whether builders are told to sign the next failure of a local input.
    pub is_local_failure_final: bool,
    /// The longest time from a lease to its host error.
    pub max_host_error_ms: Millis,
}

impl Failures {
    /// Returns the entries of `quota_error_times` for the machines of `operator`.
    pub(super) fn list_quota_errors(
        &self,
        operator: OperatorId,
    ) -> impl Iterator<Item = (KeyIndex, Millis)> {
        self.quota_error_times
            .range((operator, KeyIndex(0))..=(operator, KeyIndex(u32::MAX)))
            .map(|(&(_, key), &time)| (key, time))
    }
}

impl Job {
    /// Whether `run` has exceeded a limit or a disk quota.
    pub(super) fn is_over_limit(&self, run: &Run) -> bool {
        run.exceeded_limit.is_some()
            || self
                .failures
                .list_quota_errors(run.operator)
                .next()
                .is_some()
    }

    /// Finds the capacities that are too small for every operator. The operators that exceeded a limit
    /// with at least that capacity must pass the draw rule, which colluders do not. A success with no
    /// more capacity shows that the limit is one that no offer states, such as a timeout.
    pub(super) fn judge_exceeded_limits(&mut self, action: &Action, draw: &Draw, fleet: &Fleet) {
        let limits = self
            .runs
            .iter()
            .filter_map(|run| Some((run.operator, run.exceeded_limit?.0)));
        let mut capacities = Vec::<Resources>::new();
        for (_, capacity) in limits.clone() {
            if !capacities.contains(&capacity) {
                capacities.push(capacity);
            }
        }
        // The serial level is abandoned for good on this evidence, so it takes several quorums.
        let min_count = match self.id.level {
            Level::Base => 0,
            Level::Serial => DRAW_WINDOW_FACTOR * draw.rule.quorum_size() as usize,
        };
        // Only the log shows the successes under an earlier planner. An offline machine may be small.
        let has_inherited_success = |capacity: &Resources| {
            self.inheritance.is_inherited
                && list_votes(action, self.id.level).any(|vote| {
                    action.get_outcome(vote).get_outputs().is_some()
                        && fleet
                            .get_machine(vote.key_index)
                            .is_none_or(|machine| capacity.covers(&machine.offer.capacity))
                })
        };
        capacities.retain(|capacity| {
            let operators = limits
                .clone()
                .filter_map(|(id, own)| own.covers(capacity).then_some(id));
            operators.clone().count() >= min_count.max(self.hedging.answer_count + 1)
                && !self.has_run(|run| run.is_credible && capacity.covers(&run.capacity))
                && !has_inherited_success(capacity)
                && draw.create_judge().check_vouchers(operators).is_some()
        });
        self.failures.exceeded_capacities = capacities;
    }

    /// Returns what a machine of `operator` must offer, given the limits that the build exceeded.
    pub(super) fn get_requirements(
        &self,
        fleet: &Fleet,
        operator: OperatorId,
    ) -> Option<Arc<Requirements>> {
        let mut requirements = self.payload.requirements.clone()?;
        if self.failures.last_error.is_none() {
            return Some(requirements);
        }
        let own_limit = self.find_run(operator).and_then(|run| run.exceeded_limit);
        // A builder that restarted since then may have raised a limit that no offer states.
        let joined_at = fleet.get_join_time(self.platform, operator);
        for (key, time) in self.failures.list_quota_errors(operator) {
            if time >= joined_at {
                Arc::make_mut(&mut requirements).excluded_machines.push(key);
            }
        }
        if own_limit.is_some_and(|(_, time)| time < joined_at) {
            return Some(requirements);
        }
        for &capacity in own_limit
            .iter()
            .map(|limit| &limit.0)
            .chain(&self.failures.exceeded_capacities)
        {
            Arc::make_mut(&mut requirements)
                .exceeded_capacities
                .push(capacity);
        }
        Some(requirements)
    }

    /// Returns the online machines of `operator` that can run the job, including the paused ones.
    pub(super) fn list_capable_machines<'a>(
        &self,
        fleet: &'a Fleet,
        operator: OperatorId,
    ) -> impl Iterator<Item = &'a Machine> {
        let requirements = self.get_requirements(fleet, operator);
        fleet.list_machines(operator).filter(move |machine| {
            requirements.as_ref().is_some_and(|needs| {
                machine.offer.platform == needs.platform && machine.meets(needs)
            })
        })
    }

    /// Whether a run on a paused machine could complete `tally` or, without one, rebuild the outputs.
    pub(super) fn needs_paused_machine(
        &self,
        draw: &Draw,
        tally: Option<&Tally>,
        fleet: &Fleet,
    ) -> bool {
        let list_machines = |operator| self.list_capable_machines(fleet, operator);
        let is_paused = |operator| {
            tally.is_none_or(|tally| tally.classify_vote(operator).is_none())
                && fleet
                    .list_machines(operator)
                    .any(|machine| machine.is_paused)
                && list_machines(operator)
                    .map(|machine| machine.is_paused)
                    .min()
                    == Some(true)
        };
        fleet
            .list_operators()
            .any(|operator| draw.latest_rule.table().contains(operator) && is_paused(operator))
            && tally.is_none_or(|tally| {
                tally.can_pass(draw, |operator| list_machines(operator).next().is_some())
            })
    }

    /// Marks the job as failing after a few host errors for each of a quorum, or for each failed
    /// operator if the others have no quorum.
    pub(super) fn judge_host_errors(&mut self, threshold: u32) {
        let failed_count = self.count_runs(|run| run.failure_count > 0) as u32;
        self.failures.is_failing |= (self.is_short_of_operators || failed_count >= threshold)
            && self.failures.host_error_count
                >= HEDGES_PER_DOUBLING * failed_count.min(threshold).max(1);
    }

    /// Makes the failure of a local input final once the operators that have seen it repeatedly pass the
    /// draw rule. Signed failures count with them. It is not final while a run has got past the local
    /// inputs, or while the level has a success and the other online operators could complete a quorum.
    pub(super) fn judge_local_failures(&mut self, action: &Action, draw: &Draw, fleet: &Fleet) {
        let is_failing = |run: &Run| run.local_failure_count >= HEDGES_PER_DOUBLING;
        let is_success = |vote: &RecordSummary| action.get_outcome(vote).get_outputs().is_some();
        let runs = self.runs.iter().filter(|run| is_failing(run));
        let mut votes = list_votes(action, self.id.level);
        let failures = votes.clone().filter(|vote| !is_success(vote));
        let operators = runs
            .clone()
            .map(|run| run.operator)
            .chain(failures.map(|vote| vote.operator));
        let may_succeed = |operator| {
            self.list_capable_machines(fleet, operator)
                .any(|machine| machine.offer.slot_count > 0)
                && !self.find_run(operator).is_some_and(is_failing)
        };
        self.failures.is_local_failure_final = runs.count() > 0
            && !(votes.any(is_success)
                && Tally::new(action, draw, self.id.level, false, |_| true)
                    .can_pass(draw, may_succeed))
            && !self.has_run(|run| {
                run.is_pending() && run.is_started() && run.times.build_started_at.is_some()
            })
            && draw
                .create_judge()
                .check_vouchers(BTreeSet::from_iter(operators))
                .is_some();
    }
}
