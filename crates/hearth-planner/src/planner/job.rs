//! One level of an action that the planner works on, and its runs.

use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{DerivationId, KeyIndex, OperatorId, Recipe, Resources};

use super::admission::Charge;
use super::estimates::Prior;
use super::fleet::{Fleet, PlatformIndex, QueueEntry};
use super::hedging::{Hedging, compute_backoff_ms};
use super::pool::{Occupant, StartTimes};
use crate::Millis;
use crate::protocol::{Class, JobId, Order, Requirements};

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum RunState {
    /// The operator may be asked.
    Unassigned,
    Queued(QueueEntry),
    Running,
    /// The builder finished at this time, and the record is not in the log yet.
    Completed(Millis),
    Recorded,
    /// The last attempt ended without a record, and the next may start at this time.
    Backoff(Millis),
}

/// An operator's attempts at a job.
#[derive(Debug, Clone, Copy)]
pub(super) struct Run {
    pub operator: OperatorId,
    pub state: RunState,
    pub class: Class,
    /// Whether speculation waits for its vote.
    pub is_lead: bool,
    /// Whether the planner has stopped counting on the attempt.
    pub is_overdue: bool,
    /// Whether it succeeded in a plausible time, and its operator was not suspected.
    pub is_credible: bool,
    pub machine: Option<KeyIndex>,
    /// The machine's estimated speed when the run started.
    pub speed: f32,
    pub times: StartTimes,
    pub build_ms: Option<Millis>,
    /// The number of attempts that ended without a record.
    pub failure_count: u32,
    /// The capacity of the machine on which the build last exceeded a limit, and when it did.
    pub exceeded_limit: Option<(Resources, Millis)>,
}

impl Run {
    pub(super) fn is_queued(&self) -> bool {
        matches!(self.state, RunState::Queued(_))
    }

    pub(super) fn is_started(&self) -> bool {
        matches!(self.state, RunState::Running | RunState::Completed(_))
    }

    pub(super) fn is_active(&self) -> bool {
        self.is_queued() || self.is_started()
    }

    /// Whether the planner counts on a record from this run.
    pub(super) fn is_pending(&self) -> bool {
        self.is_queued() || (self.is_started() && !self.is_overdue)
    }

    pub(super) fn get_measured_work(&self) -> Option<f32> {
        Some(self.build_ms.filter(|_| self.is_credible)? as f32 * self.speed)
    }

    pub(super) fn is_running_on(&self, key: KeyIndex) -> bool {
        self.state == RunState::Running && self.machine == Some(key)
    }

    /// Tells `fleet` how the run, which is running, occupies its slot.
    pub(super) fn update_occupant(&self, job: JobId, work_ms: f32, fleet: &mut Fleet) {
        let occupant = Occupant {
            job,
            class: self.class,
            times: self.times,
            expected_ms: work_ms / self.speed,
        };
        if let Some(machine) = self.machine {
            fleet.set_occupant(machine, job, Some(occupant));
        }
    }

    /// Takes the run from its queue or its machine, and leaves it in `state`.
    pub(super) fn stop(&mut self, job: JobId, fleet: &mut Fleet, state: RunState) {
        let operator = self.operator;
        match (std::mem::replace(&mut self.state, state), self.machine) {
            (RunState::Queued(entry), _) => {
                fleet.count_queue_entry(operator, &entry, -1);
                fleet.send_order(entry.node, Order::Dequeue { job, operator });
            }
            (RunState::Running, Some(machine)) => fleet.cancel_run(machine, job),
            _ => {}
        }
    }

    /// Counts a failed attempt, and returns the state that follows it.
    pub(super) fn count_failure(&mut self, now: Millis) -> RunState {
        self.failure_count += 1;
        RunState::Backoff(now + compute_backoff_ms(self.failure_count - 1))
    }
}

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
    pub recipe: Arc<Recipe>,
    pub platform: PlatformIndex,
    pub prior: Prior,
    pub stage: Stage,
    pub runs: Vec<Run>,
    pub charge: Charge,
    pub admitted_at: Millis,
    /// Whether its flow had less than its share at that time.
    pub is_within_share: bool,
    /// The work that its runs had done when they were preempted.
    pub preempted_work_ms: f32,
    pub hedging: Hedging,
    /// The expected duration on a machine of speed 1.
    pub work_ms: f32,
    /// When the last needed vote is expected. It is `None` without a sufficient quorum.
    pub expected_finish_at: Option<Millis>,
    /// Operators that build it whether or not the quorum needs them.
    pub extra_operators: Vec<OperatorId>,
    /// Kept only while the job has runs.
    pub task: Option<Arc<Task>>,
    pub requirements: Option<Arc<Requirements>>,
    /// Becomes an extra operator if the action is disputed.
    pub reference_operator: Option<OperatorId>,
    /// When the serial level is given up for a lack of capable machines.
    pub abandon_at: Option<Millis>,
    /// Whether the level needed votes at the last selection.
    pub is_voting: bool,
    /// Whether that selection found no quorum. Overdue runs do not count toward one.
    pub is_short_of_operators: bool,
    pub has_new_vote: bool,
    /// Whether an earlier planner may have assigned runs.
    pub is_inherited: bool,
    /// Whether this planner has declared the action's speculative outputs.
    pub is_declared: bool,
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
            recipe,
            platform: 0,
            prior: Prior::default(),
            stage: Stage::Drawing,
            runs: Vec::new(),
            charge: Charge::default(),
            admitted_at: 0,
            is_within_share: false,
            preempted_work_ms: 0.0,
            hedging: Hedging::default(),
            work_ms: 0.0,
            expected_finish_at: None,
            extra_operators: Vec::new(),
            task: None,
            requirements: None,
            reference_operator: None,
            abandon_at: None,
            is_voting: false,
            is_short_of_operators: false,
            has_new_vote: false,
            is_inherited: false,
            is_declared: false,
            is_dirty: false,
            reselect_at: 0,
            review_at: Millis::MAX,
            last_error: None,
        }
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
            self.runs.push(Run {
                operator,
                state: RunState::Unassigned,
                class: Class::Bulk,
                is_lead: false,
                is_overdue: false,
                is_credible: false,
                machine: None,
                speed: 1.0,
                times: StartTimes::default(),
                build_ms: None,
                failure_count: 0,
                exceeded_limit: None,
            });
            self.runs.len() - 1
        });
        &mut self.runs[index]
    }

    /// Stops the queued and started runs for which `predicate` holds.
    pub(super) fn stop_runs(&mut self, fleet: &mut Fleet, predicate: impl Fn(&Run) -> bool) {
        for run in &mut self.runs {
            if run.is_active() && predicate(run) {
                run.stop(self.id, fleet, RunState::Unassigned);
            }
        }
    }
}
