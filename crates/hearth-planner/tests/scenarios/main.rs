//! The planner and a dispatcher with scripted builders, in virtual time. `hearth-bench` has the tests
//! that need generated workloads or several nodes.

mod absent_operators;
mod channels;
mod contention;
mod disputes;
mod duties;
mod false_reports;
mod hedging;
mod history;
mod limits;
mod machines;
mod network;
mod preemption;
mod reports;
mod storage;
