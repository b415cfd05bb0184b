//! Errors of reading and writing the evidence files.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, CharterError, DecodeError, PackageName};
use hearth_io::RequestError;
use hearth_verify::{EvidenceError, MAX_BUNDLE_BYTES};

/// A source's claim that a request has no answer. It is not proved, so a client asks the others.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum LookupError {
    #[error("channel {0} has no release")]
    UnknownChannel(ChannelName),
    #[error("channel {channel} has no release with sequence {sequence}")]
    UnknownRelease { channel: ChannelName, sequence: u64 },
    #[error("the release has no package named {0}")]
    UnknownPackage(PackageName),
    #[error("package {0} depends on a dependency cycle")]
    Cycle(PackageName),
    #[error("the evidence exceeds the limit of {} MiB", MAX_BUNDLE_BYTES >> 20)]
    TooLarge,
}

/// Why a source gave no bundle.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Lookup(#[from] LookupError),
    #[error("it has {size} log entries, but this client has seen {known_size}")]
    Behind { size: u64, known_size: u64 },
    #[error("the evidence is corrupt: {0}")]
    Corrupt(String),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("it stalled or is too slow")]
    TimedOut,
}

impl ReadError {
    pub(crate) fn corrupt(cause: impl ToString) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

impl From<DecodeError> for ReadError {
    fn from(error: DecodeError) -> Self {
        Self::corrupt(error)
    }
}

impl From<hearth_tlog::Error> for ReadError {
    fn from(error: hearth_tlog::Error) -> Self {
        Self::corrupt(error)
    }
}

/// Why leaves were not published. Except after [`WriteError::Checkpoint`], open the writer again.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("invalid leaf")]
    Decode(#[from] DecodeError),
    #[error("a leaf has {0} bytes, which exceeds the limit of 65,535")]
    LeafTooLarge(usize),
    #[error("invalid amendment")]
    Charter(#[from] CharterError),
    #[error(transparent)]
    Checkpoint(#[from] EvidenceError),
    #[error("the leaves do not hash to the root of the checkpoint of size {0}")]
    RootMismatch(u64),
    #[error(transparent)]
    Read(#[from] ReadError),
}
