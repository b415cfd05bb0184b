//! Why one source, or a whole fetch, failed.

use std::error::Error;

use hearth_blob::BlobError;
use hearth_core::BlobRef;
use serde::Serialize;

/// How many sources an error message lists.
const MAX_LISTED_FAILURE_COUNT: usize = 8;

/// Why a source did not deliver.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(tag = "kind", content = "detail", rename_all = "snake_case")]
pub enum Failure {
    #[error("does not hold the blob")]
    Missing,
    #[error("sent corrupt data: {0}")]
    Corrupt(String),
    #[error("stalled or was too slow")]
    Slow,
    /// A cache whose download, or a mirror whose upload, has not finished.
    #[error("is still receiving the blob")]
    Pending,
    /// The source answered 429.
    #[error("is overloaded")]
    Busy,
    /// A volunteer's cache answered 429 for a limit that waiting does not lift.
    #[error("declines to download the blob")]
    Declined,
    /// A volunteer's cache was asked only for a stored copy.
    #[error("has not cached the blob")]
    NotCached,
    #[error("is unavailable: {0}")]
    Unavailable(String),
}

impl Failure {
    /// Returns whether asking the same source again soon may succeed.
    pub(crate) fn is_transient(&self) -> bool {
        !matches!(self, Self::Missing | Self::Corrupt(_))
    }

    /// Returns whether the source has asked the client to come back later, and so has not failed.
    pub(crate) fn is_deferral(&self) -> bool {
        matches!(self, Self::Pending | Self::Busy)
    }

    /// Returns whether the source has given no valid answer.
    pub(crate) fn is_fault(&self) -> bool {
        matches!(self, Self::Slow | Self::Corrupt(_) | Self::Unavailable(_))
    }

    /// Describes a transport error by its root cause, which names the problem.
    pub(crate) fn from_error(error: impl Error + 'static) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self::Unavailable(causes.last().unwrap_or(&error).to_string())
    }
}

impl From<BlobError> for Failure {
    fn from(error: BlobError) -> Self {
        match error {
            BlobError::Corrupt { reason, .. } => Self::Corrupt(reason),
            other => Self::Corrupt(other.to_string()),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SourceFailure {
    /// The source's URL or path.
    pub source: String,
    pub failure: Failure,
}

#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    /// Holds the latest failure of each source.
    #[error("no source delivered blob {}: {}", blob.id, format_failures(failures))]
    Unavailable {
        blob: BlobRef,
        failures: Vec<SourceFailure>,
    },
    /// The authentic bytes are not a valid archive, or the destination failed. No other source
    /// can help.
    #[error("cannot store blob {}", blob.id)]
    Destination { blob: BlobRef, source: BlobError },
}

impl FetchError {
    pub fn get_blob(&self) -> BlobRef {
        match self {
            Self::Unavailable { blob, .. } | Self::Destination { blob, .. } => *blob,
        }
    }

    /// Returns whether a source expects to hold the blob soon.
    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Unavailable { failures, .. }
            if failures.iter().any(|each| each.failure == Failure::Pending))
    }

    /// Returns whether a source may hold the blob, but refused the request because of its load.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Unavailable { failures, .. }
            if failures.iter().any(|each| each.failure == Failure::Busy))
    }

    /// Returns whether every source answered that it does not hold the blob.
    pub fn is_missing(&self) -> bool {
        matches!(self, Self::Unavailable { failures, .. }
            if failures.iter().all(|each| each.failure == Failure::Missing))
    }
}

pub(crate) fn format_failures(failures: &[SourceFailure]) -> String {
    let mut parts: Vec<_> = failures
        .iter()
        .take(MAX_LISTED_FAILURE_COUNT)
        .map(|each| format!("{} {}", each.source, each.failure))
        .collect();
    match failures.len() - parts.len() {
        0 if parts.is_empty() => parts.push("no source is configured".into()),
        0 => {}
        omitted_count => parts.push(format!("{omitted_count} more sources failed")),
    }
    parts.join("; ")
}
