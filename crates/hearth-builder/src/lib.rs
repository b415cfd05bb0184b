//! The builder: polls a scheduler, runs actions, uploads outputs and appends signed records.
//!
//! A builder only dials out, unless it serves a cache. It trusts the scheduler for nothing that it signs: it computes each
//! action id from the recipe and the inputs that it verified itself.

mod builder;
mod caches;
mod control;
mod disk_quota;
mod disk_space;
mod executor;
mod input_cache;
mod local_inputs;
mod metrics;
mod monthly_traffic;
mod node;
mod outbox;
mod poller;
mod probes;
mod publisher;
mod reservation;
mod restrictions;
mod run;
mod shared_download;

pub use builder::{Builder, BuilderOptions};
pub use control::{BuilderStatus, ControlRequest, send_control_request};
pub use hearth_transfer::Content;
pub use input_cache::{CachedInput, InputCache};
pub use node::{CacheConfig, Config, run};
pub use publisher::{BuildResult, Publisher};
pub use restrictions::ActiveHours;
pub use run::{Executor, Run, RunError};
