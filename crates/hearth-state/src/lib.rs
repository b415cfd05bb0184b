//! The one function from log entries to the registry, actions, releases and their status.
//!
//! Replicas, schedulers, mirrors and dashboards each apply the log to a [`State`]. Its rows are in a
//! [`Store`]; memory holds only the registry, the unfinished work and caches. This crate uses no
//! runtime, clock, socket or file, and checks no signature, so it never decides an install.

pub mod fixture;

mod action;
mod action_cache;
mod advisories;
mod build_counts;
mod current_uses;
mod dependent_counts;
mod derivation;
mod derivation_updates;
mod edges;
mod event;
mod graph;
mod graph_reader;
mod members;
mod objects;
mod progress;
mod propagations;
mod registry;
mod release;
mod release_members;
mod release_plan;
mod release_scan;
mod release_slices;
mod release_view;
mod schedule;
mod seeds;
mod slice_budget;
mod state;
mod tables;
mod tracker;
mod votes;
mod yanks;

pub use action::{Action, ActionOrigin, ActionStatus, Draw, RecordSummary};
pub use action_cache::LARGE_ACTION_BYTES;
pub use build_counts::BuildCounts;
pub use derivation::{Derivation, DerivationEvaluator, Phase, ResolvedOutput, Speculation};
pub use event::Event;
pub use graph::{GraphError, GraphPackage, PackageGraph, PackageIndex};
pub use graph_reader::GraphReader;
pub use hearth_store::{Key, MemoryStore, Store, StoreError};
pub use hearth_verify::YankIndex;
pub use progress::{Conditions, PackageStatus, Progress};
pub use propagations::Propagation;
pub use registry::{BuilderKey, Registry};
pub use release::{Channel, LoggedRelease};
pub use release_members::ReleaseMembers;
pub use release_scan::ReleaseScan;
pub use release_slices::ReleaseStage;
pub use release_view::ReleaseView;
pub use schedule::Candidate;
pub use state::State;
pub use tracker::DerivationUse;
pub use yanks::YankFinder;
