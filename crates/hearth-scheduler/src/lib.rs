//! The scheduler: one active [`Planner`] and one [`Dispatcher`] on each node.
//!
//! Both are state machines that are handed the time and events and return effects. They use no
//! runtime, clock, socket or randomness, so the node and the simulator drive the same code. All of
//! their state is soft: a scheduler can only delay an action, never decide it.

mod dispatcher;
mod node;
mod planner;
mod policy;
mod status;

pub mod protocol;

pub use dispatcher::Dispatcher;
pub use node::{Config, run};
pub use planner::{Effect, Estimates, Planner};
pub use policy::Policy;

/// Milliseconds on a monotonic clock that is local to one node.
pub type Millis = u64;

/// How often a driver calls `handle_tick` on each state machine.
pub const TICK_INTERVAL_MS: Millis = 100;
