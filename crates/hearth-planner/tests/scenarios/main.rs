//! The planner and a dispatcher with scripted builders, in virtual time. `hearth-bench` has the tests
//! that need generated workloads or several nodes.

mod absent_operators;
mod channels;
mod contention;
mod disputes;
mod duties;
mod escalation;
mod false_reports;
mod hedging;
mod history;
mod limits;
mod machines;
pub(crate) mod network;
mod preemption;
mod reports;
mod storage;

/// Whether each network starts with the latest rules and five replicas. See `../scenarios_latest_rules.rs`.
const HAS_LATEST_RULES: bool = false;
