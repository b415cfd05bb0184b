//! Runs one action on this machine, for a builder node, `hearth build`, a challenge or an install.
//!
//! A [`Plan`] checks a task against its action id and lists the blobs that it needs. The caller
//! fetches them. An [`Execution`] then builds the local inputs, composes the root, runs the job and
//! splits its tree into named outputs.

mod copies;
mod derived;
mod error;
mod execution;
mod layer_times;
mod local;
mod outputs;
mod plan;
mod read_watch;
mod resolve;
mod root;
pub mod synthetic;
mod task;
mod thread_pool;
mod verified;

pub use copies::LocalCopies;
pub use derived::{DerivedCache, DerivedTrees};
pub use error::{InvalidTask, LocalBuildFailure};
pub use execution::{Execution, JobOutcome, Options, PreparedJob, copy_tree};
pub use local::{LocalOutcome, LocalStore};
pub use outputs::{OutputTrees, TemporaryTree};
pub use plan::Plan;
pub use task::{GraphTasks, create_task};
pub use thread_pool::start_thread_pool;
pub use verified::VerifiedTree;
