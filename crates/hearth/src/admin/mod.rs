//! Founding and governing a network: node directories, the roster file, and proposals that
//! several parties sign offline.

mod capacity_samples;
mod curator_key;
mod founding;
mod join_request;
mod node_directory;
mod proposal;
mod roster_edit;
mod roster_file;

pub(crate) use capacity_samples::CapacitySamples;
pub(crate) use curator_key::CuratorKey;
pub(crate) use founding::{
    Founding, FoundingReport, NodeRequest, format_replica_keys, parse_replica,
};
pub(crate) use join_request::{JoinRequest, JoinRequests};
pub(crate) use node_directory::{
    CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, NodeDirectory, TRUST_FILE_NAME, ensure_key_file,
};
pub(crate) use proposal::{Proposal, find_charter_change};
pub(crate) use roster_edit::RosterEdit;
pub(crate) use roster_file::{RosterFile, format_roster_file};
