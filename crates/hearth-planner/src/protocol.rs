//! The messages between the planner and the dispatchers. Reports state what is, and are repeated. The
//! planner corrects each difference with an order, so a lost or reordered message costs only time.
//!
//! A job and an operator identify a run: an operator has one vote at each level of an action,
//! however many keys and machines it has.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::scheduler::{LeaseId, MAX_POLL_RESPONSE_BYTES, RunPhase, RunResult, Task};
use hearth_core::{ActionId, KeyIndex, Level, OperatorId, Platform, Resources, SandboxProfile};

use crate::Millis;

/// A scheduler node's index in the charter.
pub type NodeIndex = u16;

/// One level of an action.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct JobId {
    pub action: ActionId,
    pub level: Level,
}

impl JobId {
    pub fn new(action: ActionId, level: Level) -> Self {
        Self { action, level }
    }

    pub(crate) fn with_other_level(self) -> Self {
        let level = match self.level {
            Level::Base => Level::Serial,
            Level::Serial => Level::Base,
        };
        Self { level, ..self }
    }
}

/// What a machine must offer to take a run.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Requirements {
    pub platform: Platform,
    pub profiles: Vec<SandboxProfile>,
    pub resources: Resources,
    /// The capacities of machines on which the build exceeded a limit. A machine must have more of
    /// some resource than each of them.
    pub exceeded_capacities: Vec<Resources>,
    /// The machines whose disk quota the run exceeded. It is not sent: a dispatcher reads their polls itself.
    #[borsh(skip)]
    pub excluded_machines: Vec<KeyIndex>,
}

/// What a machine says that it can run.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub platform: Platform,
    pub profiles: Vec<SandboxProfile>,
    pub slot_count: u32,
    pub capacity: Resources,
    pub is_accepting_runs: bool,
}

impl Offer {
    pub(crate) fn has_profiles_of(&self, other: &Self) -> bool {
        other
            .profiles
            .iter()
            .all(|profile| self.profiles.contains(profile))
    }

    /// Whether the machine meets `requirements`, apart from the platform.
    pub(crate) fn meets(&self, requirements: &Requirements) -> bool {
        let has_profile = |profile| self.profiles.iter().any(|own| own.supports(profile));
        self.capacity.covers(&requirements.resources)
            && requirements.profiles.iter().all(has_profile)
            && !requirements
                .exceeded_capacities
                .iter()
                .any(|other| other.covers(&self.capacity))
    }
}

/// A speed that can be a sort key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SpeedKey(u32);

impl SpeedKey {
    pub(crate) fn new(speed: f32) -> Self {
        // The bits of non-negative floats are ordered like their values.
        Self(speed.max(0.0).to_bits())
    }
}

/// Returns how much longer a run is expected to take. One that has overrun is expected to overrun
/// by as much again, because build times have a heavy tail.
pub(crate) fn estimate_remaining_ms(elapsed_ms: f32, expected_ms: f32) -> f32 {
    (expected_ms - elapsed_ms).abs()
}

/// The limit of [`compute_task_bytes`], for one task and for all in the response to a poll.
pub(crate) const MAX_TASK_BYTES: usize = MAX_POLL_RESPONSE_BYTES - (1 << 20);
/// A closure node with the longest names and its two indexes, without its dependencies.
const MAX_NODE_BYTES: usize = 320;

/// Returns the encoded size of `task` without its closure, which each message repeats.
pub fn compute_recipe_bytes(task: &Task) -> usize {
    borsh::object_length(&(&task.build, &task.local_builds)).unwrap_or(0)
}

/// Returns an upper bound on the encoded size of `task`, for a receiver that has none of its nodes.
pub(crate) fn compute_task_bytes(task: &Task) -> usize {
    let nodes = task.closure.iter();
    let node_sizes = nodes.map(|node| MAX_NODE_BYTES + size_of_val(&*node.runtime_dependencies));
    compute_recipe_bytes(task) + node_sizes.sum::<usize>()
}

/// Sizes and build times have heavy tails, so this many inputs hold most of a closure's bytes, and
/// most of its local work.
pub(crate) const CONSIDERED_INPUT_COUNT: usize = 16;

pub(crate) const CLASS_COUNT: usize = Class::Idle as usize + 1;

/// A priority class. A dispatcher starts a run of an earlier class first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// A run that has its flow's minimum share, or for which a slot was just freed.
    Reserved,
    /// A small release of a channel that has less than its fair share.
    Express,
    /// A run that has no slack, or whose flow has less than its fair share.
    Urgent,
    Bulk,
    /// A run that any other class preempts.
    Idle,
}

/// One operator's queued run of a task.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// A planner numbers its tickets in the order in which it sends them.
    pub id: u64,
    pub operator: OperatorId,
    pub class: Class,
    /// Orders the runs of one class, the smallest first.
    pub rank: u64,
    pub requirements: Arc<Requirements>,
    /// The expected duration on a machine of speed 1.
    pub work_ms: Millis,
    /// How soon after its arrival the run should end.
    pub deadline_ms: Millis,
    /// The builder stops the build after this long, even if it hears from no scheduler.
    pub timeout_ms: Millis,
}

/// An action that a machine builds before a task, unless it has a copy.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LocalInput {
    pub action: ActionId,
    /// The expected duration on a machine of speed 1.
    pub work_ms: f32,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Order {
    /// Queues each ticket, replacing a queued one, unless its operator has the run in progress.
    Enqueue {
        job: JobId,
        task: Arc<Task>,
        /// The task's longest local builds, the longest first.
        local_inputs: Arc<[LocalInput]>,
        tickets: Vec<Ticket>,
    },
    /// Removes the run from the queue. If it has started, it continues.
    Dequeue { job: JobId, operator: OperatorId },
    /// Stops a run in progress.
    Cancel { machine: KeyIndex, lease: LeaseId },
    /// The learned speed of a machine.
    SetSpeed(KeyIndex, f32),
    /// Names the nodes among which operators are sharded, and asks for each [`Report::Queue`].
    Synchronize {
        nodes: Vec<NodeIndex>,
        last_ticket_id: u64,
    },
    /// Makes the queued run one of [`hearth_api::scheduler::PollResponse::final_leases`].
    MarkFinal { job: JobId, operator: OperatorId },
    /// Counts a run that gave no record in time as an error of its machine.
    RecordTimeout { job: JobId, machine: KeyIndex },
}

/// Orders the states of one machine across nodes: the sequence of its latest poll, and the number of
/// earlier reports of that poll.
pub type Version = (u64, u32);

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Report {
    /// Sent for each poll, and whenever the machine's leases change.
    Machine(KeyIndex, MachineState),
    /// The machine stopped polling this node. The planner would notice that by itself, but later.
    Offline(KeyIndex, Version),
    /// Every queued run of the operator, with its ticket's id.
    Queue {
        operator: OperatorId,
        last_ticket_id: u64,
        runs: Vec<(JobId, u64)>,
    },
    /// Follows the [`Report::Machine`] of that version if some of its runs wait for others.
    WaitingRuns(KeyIndex, Version, Vec<(JobId, RunPhase)>),
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MachineState {
    pub version: Version,
    pub offer: Arc<Offer>,
    /// The speed by which the dispatcher places runs.
    pub speed: f32,
    /// Every run that is not cancelled.
    pub runs: Vec<ListedRun>,
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ListedRun {
    pub lease: LeaseId,
    pub job: JobId,
    /// How long it has been building. It is `None` while the run fetches its inputs.
    pub build_ms: Option<Millis>,
    /// Set once the run has freed its slot.
    pub result: Option<RunResult>,
}

/// Returns the node of `nodes` that serves `operator`. By rendezvous hashing, the loss of a node
/// moves only that node's operators.
pub(crate) fn choose_node(
    operator: OperatorId,
    nodes: impl Iterator<Item = NodeIndex>,
) -> Option<NodeIndex> {
    nodes.max_by_key(|node| hearth_core::hash_in_domain("shard", &(operator, node)))
}
