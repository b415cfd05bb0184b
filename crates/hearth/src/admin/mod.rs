//! Founding and governing a network: node directories, the roster file, and proposals that
//! several parties sign offline.

mod curator_key;
mod founding;
mod node_directory;
mod proposal;
mod roster_file;

pub(crate) use curator_key::CuratorKey;
pub(crate) use founding::{
    Founding, FoundingReport, NodeRequest, format_replica_keys, parse_replica,
};
pub(crate) use node_directory::{CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, NodeDirectory};
pub(crate) use proposal::{Proposal, find_charter_change};
pub(crate) use roster_file::RosterFile;
