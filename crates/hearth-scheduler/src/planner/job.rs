//! An action that the planner works on, and its runs.

use std::sync::Arc;

use hearth_core::{ActionId, KeyIndex, OperatorId, Recipe};
use hearth_ledger::{ActionIndex, PackageIndex};

use super::fleet::Fleet;
use crate::Millis;
use crate::protocol::{Class, NodeIndex, Order, Task};

/// How long an operator is not asked again after a run without a record. It doubles each time.
const FIRST_BACKOFF_MS: Millis = 1_000;
const MAX_BACKOFF_MS: Millis = 60_000;

/// Returns `first_ms` doubled `count` times, without overflow.
pub(super) fn double_duration(first_ms: Millis, count: u32) -> Millis {
    first_ms.saturating_mul(1 << count.min(30))
}

/// A package of a release that resolves to the action.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Owner {
    /// The index into the ledger's releases.
    pub release: usize,
    pub package: PackageIndex,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RunState {
    Queued {
        node: NodeIndex,
        class: Class,
    },
    Running {
        machine: KeyIndex,
    },
    /// The builder is done, and the record is not in the log yet.
    Uploading,
    Recorded,
    /// The run ended without a record.
    Backoff {
        until: Millis,
    },
    /// The operator may be asked again.
    Retryable,
}

/// An operator's seat in an action.
#[derive(Debug, Clone, Copy)]
pub(super) struct Run {
    pub operator: OperatorId,
    pub state: RunState,
    pub started_at: Millis,
    pub duration_ms: Option<Millis>,
    /// The age at which the planner stopped counting on the run.
    pub overdue_age_ms: Option<Millis>,
    /// The number of attempts that ended without a record.
    pub failure_count: u32,
}

impl Run {
    pub(super) fn is_started(&self) -> bool {
        matches!(self.state, RunState::Running { .. } | RunState::Uploading)
    }

    pub(super) fn is_queued(&self) -> bool {
        matches!(self.state, RunState::Queued { .. })
    }

    /// Whether the planner counts on a record from this run.
    pub(super) fn is_pending(&self) -> bool {
        self.is_queued() || (self.is_started() && self.overdue_age_ms.is_none())
    }

    /// Takes the run from its queue or its machine, and leaves it in `state`.
    pub(super) fn stop(&mut self, action: ActionId, fleet: &mut Fleet, state: RunState) {
        match std::mem::replace(&mut self.state, state) {
            RunState::Queued { node, .. } => {
                fleet.send_order(
                    node,
                    Order::Dequeue {
                        action,
                        operator: self.operator,
                    },
                );
            }
            RunState::Running { machine } => fleet.cancel_run(machine, action),
            _ => {}
        }
    }

    /// Counts a failed attempt, and returns the state that follows it.
    pub(super) fn count_failure(&mut self, now: Millis) -> RunState {
        let delay_ms = double_duration(FIRST_BACKOFF_MS, self.failure_count).min(MAX_BACKOFF_MS);
        self.failure_count += 1;
        RunState::Backoff {
            until: now + delay_ms,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Unscheduled,
    /// The `Schedule` entry is sent or logged, and its `Seed` is not.
    Drawing,
    Building,
    /// Too few operators are available to reach a verdict.
    Starved,
    /// The action has a verdict or no live release needs it, and no further run is planned.
    Dormant,
}

#[derive(Debug)]
pub(super) struct Job {
    pub id: ActionId,
    pub index: Option<ActionIndex>,
    pub recipe: Arc<Recipe>,
    pub owners: Vec<Owner>,
    pub stage: Stage,
    /// The order in which jobs were opened.
    pub sequence: u64,
    pub runs: Vec<Run>,
    /// Operators that are asked whether or not the draw needs them.
    pub extra_operators: Vec<OperatorId>,
    /// Cached while runs are queued.
    pub task: Option<Arc<Task>>,
    pub is_dirty: bool,
    /// Whether something happened that can change which operators are needed.
    pub needs_selection: bool,
    /// The time of the job's earliest timer.
    pub review_at: Option<Millis>,
    /// No operator is added before this time, because too many runs ended without a record.
    pub paused_until: Millis,
    /// The number of runs that were replaced while fewer than half had finished.
    pub spare_count: u32,
    /// When a provisional output was first needed, and when it was last requested.
    pub disputed_at: Option<Millis>,
    pub provisional_requested_at: Option<Millis>,
    /// The latest reason that a builder gave for ending a run without a record.
    pub last_error: Option<String>,
}

impl Job {
    pub(super) fn new(id: ActionId, recipe: Arc<Recipe>, sequence: u64) -> Self {
        Self {
            id,
            index: None,
            recipe,
            owners: Vec::new(),
            stage: Stage::Unscheduled,
            sequence,
            runs: Vec::new(),
            extra_operators: Vec::new(),
            task: None,
            is_dirty: false,
            needs_selection: true,
            review_at: None,
            paused_until: 0,
            spare_count: 0,
            disputed_at: None,
            provisional_requested_at: None,
            last_error: None,
        }
    }

    pub(super) fn find_run(&self, operator: OperatorId) -> Option<&Run> {
        self.runs.iter().find(|run| run.operator == operator)
    }

    pub(super) fn get_or_add_run(&mut self, operator: OperatorId) -> &mut Run {
        let index = self
            .runs
            .iter()
            .position(|run| run.operator == operator)
            .unwrap_or_else(|| {
                self.runs.push(Run {
                    operator,
                    state: RunState::Retryable,
                    started_at: 0,
                    duration_ms: None,
                    overdue_age_ms: None,
                    failure_count: 0,
                });
                self.runs.len() - 1
            });
        &mut self.runs[index]
    }
}
