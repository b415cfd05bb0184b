//! Runs a build script in Linux namespaces, with a pinned clock and pinned randomness.
//!
//! A build is a chain of processes:
//!
//! ```text
//! caller        reads the log, enforces the timeout, watches the host              build.rs
//!  monitor      a fresh execution of this binary; creates the namespaces           helper/monitor.rs
//!   init        pid 1: mounts the root, meters the build, traces a sealed one      helper/init.rs
//!    /bin/sh    no capabilities, under a seccomp filter
//! ```
//!
//! Each process dies with the one above it, and the kernel ends the whole pid namespace with init.
//! The monitor is executed, not only forked, so no sandbox process holds the caller's memory or keys.

mod build;
mod elf_limits;
mod environment;
mod error;
mod helper;
mod host;
mod input;
mod limits;
mod path_resolution;
mod probe;
mod protocol;
mod references;
mod scratch;
mod search_paths;
mod snapshot;
mod standard_files;
mod tree;
mod writable_root;

pub use build::{Build, Console, Mount, Outcome, Target, run_build};
pub use error::HostError;
pub use helper::host_view::{enter_host_view, extend_host_view};
pub use host::measure_machine;
pub use input::{Input, find_in_tree, group_children};
pub use limits::{Limits, Resource};
pub use path_resolution::{PathEntry, resolve_path};
pub use probe::probe;
pub use snapshot::TreeSnapshot;
pub use tree::{check_writeback, normalize_tree, normalize_tree_with_times, set_file_times};
