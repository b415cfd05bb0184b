//! Witness records, and the `Evidence` entry that lists the records of one output.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{ActionId, BlobRef, KeyIndex, OperatorId, Seed, Signable, Signature};

/// How a run ended. Fetch errors, expired leases and host limits have no outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Success {
        output: BlobRef,
    },
    /// `log` is a NAR of one regular file.
    Failure {
        log: BlobRef,
    },
}

impl Outcome {
    /// Returns the output or the log.
    pub fn get_blob(&self) -> BlobRef {
        match *self {
            Self::Success { output } => output,
            Self::Failure { log } => log,
        }
    }
}

/// What a builder key signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Record {
    pub action: ActionId,
    pub outcome: Outcome,
}

impl Signable for Record {
    const DOMAIN: &'static str = "record";
}

/// What a record counts for. The replicas fix it when they log the record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// The operator's first successful record for the action, by a valid key.
    Vouches,
    /// A failure that is the operator's first record for the action, by a valid key.
    FirstFailure,
    /// Any other record by a valid key. It is visible and counts for nothing.
    Repeated,
    /// The key was already revoked. The record is visible and counts for nothing.
    RevokedKey,
}

/// A record as it stands in the log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct LoggedRecord {
    pub record: Record,
    pub key_index: KeyIndex,
    pub signature: Signature,
    pub operator: OperatorId,
    pub standing: Standing,
    /// The leaf index of the action's first `Schedule` entry. A later entry may list the action
    /// again, so this is how a client knows which seed counts.
    pub schedule_index: u64,
}

/// The signature of a vouching record inside [`Evidence`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Witness {
    pub key_index: KeyIndex,
    pub signature: Signature,
}

/// Binds `output` as the one that dependents of `action` are built against.
///
/// The replicas derive this entry, once for each action, when an output first meets the target
/// policy. It is an index and not a verdict: a client recomputes the draw and checks every
/// signature under its own policy.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Evidence {
    pub action: ActionId,
    pub output: BlobRef,
    /// Copied from the action's `Seed` entry.
    pub seed: Seed,
    /// Copied from the action's `Schedule` entry.
    pub roster_sequence: u32,
    /// Records for `output` with [`Standing::Vouches`] that together pass the target policy.
    pub witnesses: Vec<Witness>,
}

impl Evidence {
    /// Returns the record that every witness signed.
    pub fn to_record(&self) -> Record {
        Record {
            action: self.action,
            outcome: Outcome::Success {
                output: self.output,
            },
        }
    }
}
