//! A read-only web view of a network, built by following its log.
//!
//! It trusts the replicas and checks no signature, so it informs people and never decides an
//! install. Every text from the network is escaped, and the only script refreshes the page.

mod activity;
mod catalog;
mod cluster;
mod error_lines;
mod follower;
mod indexer;
mod observations;
mod open_disputes;
mod package_history;
mod pages;
mod reports;
mod server;
mod shared_requests;
mod snapshot;
mod timeline;
mod trends;

pub use server::serve_dashboard;

type LogState = hearth_state::State<hearth_store::DiskStore>;
