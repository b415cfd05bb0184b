//! The nodes that serve blobs: mirrors and caches. Neither is trusted by anyone.
//!
//! A mirror's data directory is static files, so any web server can serve a copy of it.

pub mod cache;

mod admission;
mod availability;
mod config;
mod disputes;
mod eviction;
mod follower;
mod fsck;
mod last_copy;
mod metrics;
mod network_marker;
mod node;
mod peers;
mod placement;
mod preamble;
mod rebuilds;
mod refused_operators;
mod repair;
mod routes;
mod run_logs;
mod shared_reports;
mod store;
mod upload;

pub use config::Config;
pub use fsck::{FsckReport, check_directory, check_table};
pub use node::{Mirror, run};
