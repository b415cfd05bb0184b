//! Errors of reading, writing and fetching evidence.

use std::fmt::Write;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, CharterError, DecodeError, PackageName};
use hearth_io::{RequestError, Retryable, SourceLocation};
use hearth_verify::{CosignedTime, EvidenceError, ForkProof, MAX_BUNDLE_BYTES};
use reqwest::StatusCode;

/// A source's claim that a request has no answer. It is not proved, so a client asks the log.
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
    /// Only the log gives this answer.
    #[error("the release cannot be built: {0}")]
    InvalidRelease(String),
}

/// Why a source gave no bundle.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Lookup(#[from] LookupError),
    #[error("it has {size} log entries, but this client has seen {min_size}")]
    Behind { size: u64, min_size: u64 },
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
    /// Whether a mirror answered 503, because it lags or is overloaded.
    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self, Self::Request(cause) if cause.get_status() == Some(StatusCode::SERVICE_UNAVAILABLE))
    }

    pub(crate) fn corrupt(cause: impl ToString) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

impl Retryable for ReadError {
    fn is_transient(&self) -> bool {
        match self {
            Self::Request(error) => error.is_transient(),
            Self::TimedOut => true,
            _ => false,
        }
    }

    fn get_retry_after(&self) -> Option<Duration> {
        match self {
            Self::Request(error) => error.get_retry_after(),
            _ => None,
        }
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

/// Why no source gave a valid answer.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// Stop, and save the proof: the log's replicas have shown two histories.
    #[error(
        "the log signed two inconsistent checkpoints, of sizes {} and {}",
        .0.known.checkpoint.size,
        .0.received.checkpoint.size
    )]
    Fork(Box<ForkProof>),
    /// No source gave an answer. `as_of` is set if the log was not to be asked about the cause.
    #[error("{claim}{}", .as_of.map(|time| format!(", as of {time}")).unwrap_or_default())]
    NotFound {
        claim: LookupError,
        as_of: Option<CosignedTime>,
    },
    /// No source gave an answer, and the log did not confirm the cause.
    #[error(
        "the answer is not known: the log did not confirm the evidence of {cosigned_at}, by which {claim}"
    )]
    NotKnown {
        claim: LookupError,
        cosigned_at: CosignedTime,
    },
    /// Each source with the cause of its failure, which may hold text from the source.
    #[error("no source gave valid evidence{}", format_failures(.0))]
    Unavailable(Vec<(SourceLocation, String)>),
}

fn format_failures(failures: &[(SourceLocation, String)]) -> String {
    // A source that was asked again has several failures.
    let is_latest = |(index, (source, _)): &(usize, &(SourceLocation, String))| {
        failures[index + 1..]
            .iter()
            .all(|(other, _)| other != source)
    };
    failures.iter().enumerate().filter(is_latest).fold(
        String::new(),
        |mut text, (_, (source, cause))| {
            let _ = write!(
                text,
                "\n  {source}: {}",
                hearth_io::hint::escape_control_characters(cause)
            );
            text
        },
    )
}
