//! Tests of the state machine, and of replicas that run in this process.

mod amendments;
mod attestations;
mod blob_store;
mod client;
mod cluster;
mod crash_backups;
mod epochs;
mod forked_seeds;
mod limits;
mod majority;
mod proxies;
mod recovery;
mod rosters;
mod snapshots;
mod specifications;
mod state_machine;
mod support;
