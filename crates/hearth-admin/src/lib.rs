//! Founding and governing a network: node directories, the roster file, and proposals that
//! several parties sign offline.

mod founding;
mod node_directory;
mod proposal;
mod roster_file;

pub use founding::{Founding, FoundingReport, NodeRequest, format_replica_keys, parse_replica};
pub use node_directory::{CONFIG_FILE_NAME, NodeDirectory};
pub use proposal::{Proposal, find_charter_change};
pub use roster_file::{PlatformPlan, RosterFile};
