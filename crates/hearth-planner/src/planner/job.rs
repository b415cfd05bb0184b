//! One level of an action that the planner works on, and its runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{DerivationId, KeyIndex, OperatorId, Recipe, Resources};

use super::admission::Charge;
use super::demand::Purpose;
use super::estimates::Prior;
use super::fleet::{Fleet, PlatformIndex};
use super::graph::ReleaseIndex;
use super::hedging::Hedging;
use super::reservation::Reservation;
use super::run::Run;
use super::speculation::Speculation;
use super::task::Needs;
use crate::Millis;
use crate::local_copies::LocalWork;
use crate::protocol::{JobId, LocalInput, Requirements};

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
    pub charge: Charge,
    pub admitted_at: Millis,
    /// Whether its flow had less than its share at that time.
    pub is_within_share: bool,
    /// Whether its flow could put more runs ahead of the queues at the last selection.
    pub can_overtake: bool,
    /// How long a protected attempt keeps its slot. It is 0 until the first preemption.
    pub interval_ms: Millis,
    pub reservation: Reservation,
    pub hedging: Hedging,
    /// The expected duration on a machine of speed 1.
    pub work_ms: f32,
    /// The same for all local builds of its task, and the longest of those.
    pub local_work_ms: f32,
    pub local_inputs: Arc<[LocalInput]>,
    /// When the last needed vote is expected. It is `None` without a sufficient quorum.
    pub expected_finish_at: Option<Millis>,
    /// Operators that build it whether or not the quorum needs them.
    pub extra_operators: Vec<OperatorId>,
    /// Kept only while the job has runs.
    pub task: Option<Arc<Task>>,
    pub requirements: Option<Arc<Requirements>>,
    /// The capacities that a quorum has shown to be too small.
    pub exceeded_capacities: Vec<Resources>,
    pub needs: Needs,
    /// The machines on which an attempt failed before the latest ticket, the most recent last.
    pub failed_machines: Vec<KeyIndex>,
    /// The number of host errors of assigned attempts on each machine.
    pub machine_error_counts: BTreeMap<KeyIndex, u32>,
    /// Whether its releases are past the default budget of local builds. It then uses idle slots.
    /// With a configured budget, whether it is superseded and waits for the budget of such actions.
    pub is_over_budget: bool,
    /// Whether the budget of local builds has admitted it since it was last unbuildable.
    pub has_admission: bool,
    /// They become extra operators if the action is disputed.
    pub reference_operators: Vec<OperatorId>,
    /// When the serial level is given up for a lack of capable machines.
    pub abandon_at: Option<Millis>,
    /// Since when no mirror has confirmed some input.
    pub missing_input_since: Option<Millis>,
    pub purpose: Purpose,
    /// From when the voters repeat their runs, if absent operators block the level.
    pub repeat_at: Option<Millis>,
    /// Whether the last selection found no quorum. Overdue runs do not count toward one.
    pub is_short_of_operators: bool,
    pub has_new_vote: bool,
    /// Whether its build time counts among the first builds of its release.
    pub has_first_build_sample: bool,
    /// When a run was queued that has since been withdrawn from an offline operator.
    pub stranded_queued_at: Option<Millis>,
    /// Whether an earlier planner may have assigned runs.
    pub is_inherited: bool,
    /// The time from the draw to the votes that were logged under earlier planners.
    pub inherited_vote_delay_ms: Option<f32>,
    /// Whether that time is an upper bound of the build time.
    pub has_sample_before_draw: bool,
    pub speculation: Speculation,
    pub is_dirty: bool,
    /// When the quorum is selected again. An event that can change it sets this to 0.
    pub reselect_at: Millis,
    /// The time of the job's earliest timer.
    pub review_at: Millis,
    /// The latest reason that a builder gave for ending a run without a record.
    pub last_error: Option<String>,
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
            charge: Charge::default(),
            admitted_at: 0,
            is_within_share: false,
            can_overtake: false,
            interval_ms: 0,
            reservation: Reservation::default(),
            hedging: Hedging::default(),
            work_ms: 0.0,
            local_work_ms: 0.0,
            local_inputs: Arc::default(),
            expected_finish_at: None,
            extra_operators: Vec::new(),
            task: None,
            requirements: None,
            exceeded_capacities: Vec::new(),
            needs: Needs::Largest,
            failed_machines: Vec::new(),
            machine_error_counts: BTreeMap::new(),
            is_over_budget: false,
            has_admission: false,
            reference_operators: Vec::new(),
            abandon_at: None,
            missing_input_since: None,
            purpose: Purpose::default(),
            repeat_at: None,
            is_short_of_operators: false,
            has_new_vote: false,
            has_first_build_sample: false,
            stranded_queued_at: None,
            is_inherited: false,
            inherited_vote_delay_ms: None,
            has_sample_before_draw: false,
            speculation: Speculation::Useless,
            is_dirty: false,
            reselect_at: 0,
            review_at: Millis::MAX,
            last_error: None,
        }
    }

    /// Returns the work of a run on a machine that has no local input.
    pub(super) fn get_total_work(&self) -> f32 {
        self.work_ms + self.local_work_ms
    }

    pub(super) fn estimate_local_work(
        &self,
        now: Millis,
        fleet: &Fleet,
        operator: OperatorId,
    ) -> LocalWork {
        let copies = fleet.local_copies.find_copies(operator, &self.local_inputs);
        copies.estimate_work(now, None)
    }

    pub(super) fn is_needed(&self) -> bool {
        self.rebuild_index.is_some() || !self.releases.is_empty()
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
