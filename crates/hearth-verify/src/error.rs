//! Why a bundle proves nothing.

use hearth_core::{
    CharterError, DecodeError, InvalidSignature, KeyIndex, PackageName, PublicKey, QuorumError,
    RosterError, TrieError,
};

use crate::ForkProof;

/// A bundle that cannot be used. Except for [`EvidenceError::Fork`], the fault is the source's and
/// another source may succeed. A valid bundle that shows a package not to be accepted gives a
/// [`crate::Refusal`] instead.
#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    #[error(
        "the log signed two inconsistent checkpoints, of sizes {} and {}",
        .0.known.checkpoint.size,
        .0.received.checkpoint.size
    )]
    Fork(Box<ForkProof>),
    #[error("the checkpoint has size {size}, but this client has seen size {known_size}")]
    OldCheckpoint { size: u64, known_size: u64 },
    #[error("the release has sequence {sequence}, but this client has seen {known_sequence}")]
    OldRelease { sequence: u64, known_sequence: u64 },
    #[error("the amendments do not include the charter that this client has seen")]
    OldCharter,
    #[error("the checkpoint is of log {found:?}, not of {expected:?}")]
    WrongOrigin { expected: String, found: String },
    #[error(
        "the checkpoint has {count} signatures of {signers}, but {required_count} are required"
    )]
    TooFewSignatures {
        signers: &'static str,
        count: usize,
        required_count: usize,
    },
    #[error("invalid checkpoint or Merkle proof: {0}")]
    Proof(hearth_tlog::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("invalid amendment")]
    Charter(#[from] CharterError),
    #[error("invalid roster update")]
    Roster(#[from] RosterError),
    #[error("invalid curator signatures")]
    Quorum(#[from] QuorumError),
    #[error(transparent)]
    Trie(#[from] TrieError),
    #[error(transparent)]
    Signature(#[from] InvalidSignature),
    #[error("the {kind} at leaf {index} is signed by a key that may not sign it")]
    Unauthorized { kind: &'static str, index: u64 },
    #[error("the bundle lacks the delegation of builder key {}", .0.0)]
    MissingDelegation(KeyIndex),
    #[error("the bundle lacks the recipe of {0}, or lists it after a dependent")]
    MissingRecipe(PackageName),
    #[error("the confirmation by key {0} answers another request, or that key is no replica's")]
    UnrelatedConfirmation(PublicKey),
    #[error("malformed bundle: {0}")]
    Malformed(String),
}

impl From<hearth_tlog::Error> for EvidenceError {
    fn from(error: hearth_tlog::Error) -> Self {
        Self::Proof(error)
    }
}
