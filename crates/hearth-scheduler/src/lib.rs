//! The scheduler node: a thread that owns the state machines of `hearth-planner`, and the tasks that
//! connect it to the log, the builders, the mirrors and the other nodes.

mod builder_closures;
mod caches;
mod config;
mod driver;
mod election;
mod estimates_file;
mod link;
mod log_sizes;
mod log_tasks;
mod metrics;
mod mirror_tasks;
mod node;
mod order_batch;
mod poll_limiter;
mod poll_server;
mod queries;
mod routes;
mod snapshot;
mod status;
mod worker;

pub use config::{Config, Policy};
pub use node::run;
