//! Evidence from the log to the client. `docs/evidence.md` specifies the files and the routes.
//!
//! [`EvidenceWriter`] turns log leaves into static files. [`Snapshot`] assembles a bundle from
//! those files, inside a mirror ([`EvidenceService`]) or inside a client that reads them from a
//! web server or a directory ([`GraphFetcher`]). Nothing here is trusted: `hearth-verify` judges
//! every bundle.

mod answer;
mod assemble;
mod cache;
mod check;
mod confirm;
mod error;
mod fetch;
mod files;
#[cfg(feature = "fixture")]
pub mod fixture;
mod follower;
mod index;
mod layout;
mod leaf_reader;
mod objects;
mod operator_index;
mod partial_copy;
mod race;
mod rate;
mod records;
mod response_cache;
mod rosters;
mod search;
mod service;
mod snapshot;
mod source;
mod verified_search;
mod writer;

pub use check::check_directory;
pub use confirm::{confirm_missing_packages, confirm_yanks};
pub use error::{FetchError, LookupError, ReadError, WriteError};
pub use fetch::{GraphFetcher, Preview, Recency, fetch_graph};
pub use layout::EVIDENCE_DIRECTORY;
pub use leaf_reader::{LeafPage, LeafReader};
pub use partial_copy::PartialCopy;
pub use search::{PackageSummary, SearchRequest, search_packages};
pub use service::{BUNDLE_PATH, EvidenceService, PACKAGES_PATH, SEARCH_PATH, fetch_served_size};
pub use snapshot::Snapshot;
pub use verified_search::search_release;
pub use writer::EvidenceWriter;
