//! A read-only web view of a network, built by following its log.
//!
//! It trusts the replicas and checks no signature, so it informs people and never decides an
//! install. Pages have no script, and every text from the network is escaped.

mod cluster;
mod follower;
mod model;
mod pages;
mod server;

pub use server::serve_dashboard;
