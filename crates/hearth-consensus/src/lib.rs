//! A replicated log of opaque commands: openraft over checksummed segments, with an authenticated
//! peer transport and recovery from lost disks. `docs/consensus.md` explains the recovery rule.
//!
//! A replica goes through [`Consensus::open`], [`Consensus::recover`] and [`Consensus::run`], and
//! serves [`Consensus::create_router`] throughout. The log is never purged: its older part is
//! compressed to archives.

mod absence;
mod apply;
mod archive;
mod archiver;
mod authentication;
mod commit_file;
mod comparison;
mod durable_count;
mod election_backoff;
mod export;
mod founder;
mod frame;
mod handover;
mod membership;
mod messages;
mod network;
mod node;
mod pipeline;
mod raft_store;
mod recovery;
pub mod recovery_rule;
mod requests;
mod resignation;
mod scan;
mod segments;
mod server;
mod silence;
mod store;
mod transport;
mod types;
mod vote_file;

pub use apply::{Command, StateMachine};
pub use export::{ArchivePositions, ExportedArchive, LogExport, LogImport};
pub use founder::create_founder_directory;
pub use node::{Config, Consensus, Role, Status};
pub use recovery::{Recovered, RestartReason};
pub use requests::{Applied, ConsensusError};
pub use scan::{DirectoryReport, check_directory, find_stored_member_id};
pub use segments::SEGMENT_BYTES;
pub use store::{has_founding_marker, write_founding_marker};
pub use transport::PeerError;
pub use types::{Ballot, Member, Membership, Position};
pub use vote_file::read_group_id;

/// Largest command that [`Consensus::propose`] accepts.
pub const MAX_COMMAND_BYTES: usize = 16 << 20;
/// Largest request or response of [`Consensus::call_peer`].
pub const MAX_PEER_MESSAGE_BYTES: usize = 32 << 20;
