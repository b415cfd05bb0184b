//! Scheduling decisions: one active [`Planner`], and one [`Dispatcher`] on each scheduler node.
//!
//! Both are state machines that are handed the time and events and return effects. They use no
//! runtime, clock, socket or randomness, so the node and the simulator drive the same code. All of
//! their state is soft: a scheduler can only delay an action, never decide it.

mod dispatcher;
mod local_copies;
mod planner;

pub mod election;
pub mod protocol;
mod quorum_trial;

pub use dispatcher::Dispatcher;
pub use planner::{
    BUDGET_PERIOD_MS, Effects, Estimates, Planner, PlannerCounts, Replication, Standby, WaitKind,
    WaitReason,
};

/// Milliseconds on a monotonic clock that is local to one node.
pub type Millis = u64;

/// How often a driver calls `handle_tick` on each state machine.
pub const TICK_INTERVAL_MS: Millis = 100;

/// How often a driver samples the log's size for [`Planner::set_log_sizes`].
pub const LOG_SAMPLE_INTERVAL_MS: Millis = 1_000;

/// The least budget of local builds if [`Limits::min_propagation_budget`] is not set.
pub const DEFAULT_PROPAGATION_BUDGET: u32 = 1_000;

/// What a scheduler's operator can configure. Nothing here affects what a client accepts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct Limits {
    /// The most operators that build a disputed action before it is escalated.
    pub dispute_budget: u32,
    /// The number of a release's actions with a local input that may become local in a day, unless a
    /// tenth of its changed packages is more. With `None`, the actions past [`DEFAULT_PROPAGATION_BUDGET`]
    /// use idle slots instead of waiting.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_propagation_budget: Option<u32>,
    /// The shortest time after which an overdue run is restarted. It doubles with each attempt.
    pub min_lease_ms: Millis,
    /// The longest time that a build may take.
    pub max_lease_ms: Millis,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            dispute_budget: 400,
            min_propagation_budget: None,
            min_lease_ms: 10_000,
            max_lease_ms: 48 * 3_600_000,
        }
    }
}
