//! One level of an action that the planner works on, and its runs.

use std::sync::Arc;

use hearth_core::{DerivationId, OperatorId, Recipe};

use super::admission::{Flow, Share};
use super::budget::JobBudget;
use super::demand::Purpose;
use super::escalation::Escalation;
use super::estimates::Prior;
use super::failures::Failures;
use super::fleet::{Fleet, PlatformIndex};
use super::graph::ReleaseIndex;
use super::hedging::Hedging;
use super::job_table::Timer;
use super::log_times::Inheritance;
use super::reservation::Reservation;
use super::run::Run;
use super::speculation::Speculation;
use super::task::Payload;
use crate::Millis;
use crate::local_copies::LocalWork;
use crate::protocol::JobId;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// The job is not planned yet, or its action has no seed.
    Drawing,
    /// The job is in its flow's queue.
    Waiting,
    Admitted,
    /// No mirror has confirmed some input.
    MissingInput,
    /// No operator can take a run now.
    Starved,
    /// The job needs no vote, and is open only for its extra operators.
    Decided,
}

/// Each mechanism defines its own part of the state.
#[derive(Debug)]
pub(super) struct Job {
    pub id: JobId,
    pub derivation: DerivationId,
    /// One release of each channel that needs the job.
    pub releases: Vec<ReleaseIndex>,
    /// The first of them, or else the last that did.
    pub release: Option<ReleaseIndex>,
    /// Its priority among the rebuilds of lost outputs, if it is one.
    pub rebuild_index: Option<usize>,
    pub recipe: Arc<Recipe>,
    pub platform: PlatformIndex,
    pub prior: Prior,
    pub stage: Stage,
    pub runs: Vec<Run>,
    pub share: Share,
    /// How long a protected attempt keeps its slot. It is 0 until the first preemption.
    pub interval_ms: Millis,
    pub reservation: Reservation,
    pub hedging: Hedging,
    /// The expected duration on a machine of speed 1.
    pub work_ms: f32,
    /// When the last needed vote is expected. It is `None` without a sufficient quorum.
    pub expected_finish_at: Option<Millis>,
    /// Operators that build it whether or not the quorum needs them.
    pub extra_operators: Vec<OperatorId>,
    pub payload: Payload,
    pub failures: Failures,
    pub budget: JobBudget,
    pub escalation: Escalation,
    pub purpose: Purpose,
    /// Whether the last selection found no quorum. Overdue runs do not count toward one.
    pub is_short_of_operators: bool,
    /// Whether the paused machines would have completed one.
    pub is_blocked_by_pause: bool,
    pub has_new_vote: bool,
    /// Whether its build time counts among the first builds of its release.
    pub has_first_build_sample: bool,
    /// When a run was queued that has since been withdrawn from an offline operator.
    pub stranded_queued_at: Option<Millis>,
    pub inheritance: Inheritance,
    pub speculation: Speculation,
    pub timer: Timer,
    /// When the quorum is selected again. An event that can change it sets this to 0.
    pub reselect_at: Millis,
}

impl Job {
    pub(super) fn new(id: JobId, derivation: DerivationId, recipe: Arc<Recipe>) -> Self {
        Self {
            id,
            derivation,
            releases: Vec::new(),
            release: None,
            rebuild_index: None,
            recipe,
            platform: 0,
            prior: Prior::default(),
            stage: Stage::Drawing,
            runs: Vec::new(),
            share: Share::default(),
            interval_ms: 0,
            reservation: Reservation::default(),
            hedging: Hedging::default(),
            work_ms: 0.0,
            expected_finish_at: None,
            extra_operators: Vec::new(),
            payload: Payload::default(),
            failures: Failures::default(),
            budget: JobBudget::default(),
            escalation: Escalation::default(),
            purpose: Purpose::default(),
            is_short_of_operators: false,
            is_blocked_by_pause: false,
            has_new_vote: false,
            has_first_build_sample: false,
            stranded_queued_at: None,
            inheritance: Inheritance::default(),
            speculation: Speculation::Useless,
            timer: Timer::default(),
            reselect_at: 0,
        }
    }

    /// Returns the work of a run on a machine that has no local input.
    pub(super) fn get_total_work(&self) -> f32 {
        self.work_ms + self.payload.local_work_ms
    }

    pub(super) fn estimate_local_work(
        &self,
        now: Millis,
        fleet: &Fleet,
        operator: OperatorId,
    ) -> LocalWork {
        let copies = fleet
            .local_copies
            .find_copies(operator, &self.payload.local_inputs);
        copies.estimate_work(now, None)
    }

    pub(super) fn is_needed(&self) -> bool {
        self.rebuild_index.is_some() || !self.releases.is_empty()
    }

    /// A release's job that waits for its first runs reads its votes when it is admitted. Colluders
    /// vote unasked on every action that is drawn.
    pub(super) fn needs_each_vote(&self) -> bool {
        self.stage != Stage::Waiting
            || !self.runs.is_empty()
            || *self.get_flow() == Flow::Background
    }

    pub(super) fn count_runs(&self, predicate: impl Fn(&Run) -> bool) -> usize {
        self.runs.iter().filter(|run| predicate(run)).count()
    }

    pub(super) fn has_run(&self, predicate: impl Fn(&Run) -> bool) -> bool {
        self.runs.iter().any(predicate)
    }

    pub(super) fn count_failures(&self) -> u32 {
        self.runs.iter().map(|run| run.failure_count).sum()
    }

    pub(super) fn find_run(&self, operator: OperatorId) -> Option<&Run> {
        self.runs.iter().find(|run| run.operator == operator)
    }

    pub(super) fn get_or_add_run(&mut self, operator: OperatorId) -> &mut Run {
        let index = self.runs.iter().position(|run| run.operator == operator);
        let index = index.unwrap_or_else(|| {
            self.runs.push(Run::new(self.id, operator));
            self.runs.len() - 1
        });
        &mut self.runs[index]
    }

    /// Stops the queued and started runs for which `predicate` holds.
    pub(super) fn stop_runs(&mut self, fleet: &mut Fleet, predicate: impl Fn(&Run) -> bool) {
        for run in &mut self.runs {
            if run.is_active() && predicate(run) {
                run.stop(fleet);
            }
        }
    }
}

#[cfg(test)]
#[path = "job_tests.rs"]
mod tests;
