//! The HTTP protocols between roles, the log's client and the trust file.
//!
//! Request and response bodies are borsh (`hearth_io::Borsh`) unless a path says otherwise. The
//! `/v1` prefix is their version.

pub mod attestation;
pub mod build_times;
pub mod caches;
pub mod closures;
pub mod fleet;
pub mod heartbeat;
pub mod log;
pub mod mirror;
pub mod receipt_proof;
pub mod scheduler;
pub mod snapshot;
mod state_rebuild;
pub mod status;

mod confirmation;
mod follower;
mod log_client;
mod preferred_majority;
mod regressions;
pub mod relay;
mod release_report;
mod replica_set;
mod trust_file;
mod url_overrides;

pub use confirmation::create_confirmation;
pub use follower::{
    LogFollower, LogPage, import_newer_snapshot, open_follower_state, open_state,
    record_applied_leaves,
};
pub use hearth_io::Backoff;
pub use log_client::{LogClient, LogError};
pub use preferred_majority::PreferredMajority;
pub use regressions::{is_blocking_check, list_regressions};
pub use release_report::{UnknownName, report_lost, report_package, report_release};
pub use state_rebuild::run_with_state_rebuilds;
pub use trust_file::{format_trust_file, parse_trust_file, read_trust_file};
pub use url_overrides::{UrlOverrides, list_node_urls, parse_node_url};
