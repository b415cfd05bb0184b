//! The error type of this crate.

use std::io;
use std::path::PathBuf;

use hearth_core::BlobId;

use crate::MAX_BLOB_BYTES;

/// Why a blob could not be read, written or unpacked.
#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    /// The stored bytes do not decode to the expected blob. Another copy may be intact.
    #[error("blob {id:.16} is corrupt: {reason}")]
    Corrupt { id: BlobId, reason: String },
    /// The archive itself is malformed or unsafe, so every copy of it is.
    #[error("invalid NAR archive: {0}")]
    InvalidNar(String),
    #[error("cannot archive {path:?}: {reason}")]
    Unarchivable { path: PathBuf, reason: String },
    #[error("blob size {0} is outside the supported range of 1 to {MAX_BLOB_BYTES} bytes")]
    InvalidSize(u64),
    #[error(transparent)]
    Io(io::Error),
}

impl BlobError {
    pub(crate) fn corrupt(id: BlobId, reason: impl Into<String>) -> Self {
        Self::Corrupt {
            id,
            reason: reason.into(),
        }
    }

    /// Returns whether the cause is a missing file.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }
}

// The two conversions are inverses, so a `BlobError` keeps its variant through `io::Write`.
impl From<io::Error> for BlobError {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
}

impl From<BlobError> for io::Error {
    fn from(error: BlobError) -> Self {
        match error {
            BlobError::Io(error) => error,
            other => Self::new(io::ErrorKind::InvalidData, other),
        }
    }
}
