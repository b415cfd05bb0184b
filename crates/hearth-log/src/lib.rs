//! The log replica. `docs/log.md` describes its API, admission rules and storage.
//!
//! [`LogMachine`] is the deterministic core: [`Operation`]s in, leaves out, over any [`Store`].
//! [`run`] puts it behind Raft and HTTP.

mod audit;
mod backup;
mod config;
mod epoch;
mod fsck;
mod keys;
mod layout;
mod majority_key;
mod node;
mod object_storage;
mod offload;
mod operation;
mod recovery_request;
mod seed;
mod state;
mod storage;

pub use audit::{AuditError, Auditor, Dissenter, LogAudit, audit_log};
pub use backup::{BackupReport, MissingBlobs, create_backup, restore_backup};
pub use config::{Config, CosignerConfig, Options, Quota};
pub use epoch::{Base, Epoch, SignerState};
pub use fsck::{FsckReport, check_directory};
pub use hearth_store::StoreError;
pub use keys::{ReplicaKeys, describe_replica};
pub use layout::{Layout, mark_founder};
pub use majority_key::list_majority_keys;
pub use node::run;
pub use operation::{Operation, verify_operations};
pub use recovery_request::{EpochProposal, LossDeclaration, RecoveryClient};
pub use seed::{PendingSeed, SeedInput, SeedProposal, VerifiedShare};
pub use state::{
    LogMachine, LogStore, MAX_RECORDS_PER_OPERATOR, MemoryLogStore, RoundKind, StoreWithLeaves,
};
pub use storage::DiskLogStore;
