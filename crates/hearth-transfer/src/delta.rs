//! The receiver's side of deltas.
//!
//! A request for a blob may name a base in [`BASE_HEADER`]. A server that holds the base answers
//! with status 226, and replaces each frame by a little-endian `u32` length and the frame's delta.
//! Any other server ignores the header.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hearth_blob::{FrameIndex, PartialNar, TreeReader, VerifiedFrame, hash_path};
use hearth_core::{BlobId, BlobRef};

use crate::Failure;

pub const BASE_HEADER: &str = "hearth-base";
/// The delta of a smaller blob saves about as much as [`BASE_HEADER`] and the framing cost.
pub const MIN_DELTA_BLOB_BYTES: u64 = 512;

/// An unpacked tree that probably resembles a blob: an earlier output of the same package. A
/// missing or damaged tree only causes a download of the whole blob.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeltaBase {
    pub blob: BlobRef,
    pub path: PathBuf,
}

/// The base of one fetch.
pub(crate) struct BaseState {
    blob: BlobRef,
    content: BaseContent,
    is_disabled: AtomicBool,
}

enum BaseContent {
    Tree {
        path: PathBuf,
        /// Opened for the first delta. `None` if the tree cannot be read.
        reader: OnceLock<Option<TreeReader>>,
        /// Computed for the first delta that fails.
        is_intact: OnceLock<bool>,
    },
    /// The repeated frames of the blob that is being fetched.
    Frames(PartialNar),
}

/// Why a request did not yield a frame.
pub(crate) enum FrameError {
    Source(Failure),
    /// A delta was unusable, and the same source may still send the stored frame. The failure is
    /// `None` if the local base is the cause.
    Delta(Option<Failure>),
}

impl From<Failure> for FrameError {
    fn from(failure: Failure) -> Self {
        Self::Source(failure)
    }
}

impl BaseState {
    pub(crate) fn from_tree(base: DeltaBase) -> Self {
        Self {
            blob: base.blob,
            content: BaseContent::Tree {
                path: base.path,
                reader: OnceLock::new(),
                is_intact: OnceLock::new(),
            },
            is_disabled: AtomicBool::new(false),
        }
    }

    pub(crate) fn from_frames(blob: BlobRef, frames: PartialNar) -> Self {
        Self {
            blob,
            content: BaseContent::Frames(frames),
            is_disabled: AtomicBool::new(false),
        }
    }

    /// Returns the id that a new request names, or `None` after [`Self::disable_deltas`].
    pub(crate) fn get_enabled_id(&self) -> Option<BlobId> {
        (!self.is_disabled.load(Relaxed)).then_some(self.blob.id)
    }

    pub(crate) fn disable_deltas(&self) {
        self.is_disabled.store(true, Relaxed);
    }

    /// This blocks.
    pub(crate) fn verify_delta(
        &self,
        index: &FrameIndex,
        frame_index: usize,
        delta: &[u8],
    ) -> Result<VerifiedFrame, FrameError> {
        let (path, reader, is_intact) = match &self.content {
            BaseContent::Tree {
                path,
                reader,
                is_intact,
            } => (path, reader, is_intact),
            // Another source may have listed the wrong frames, so this one is not blamed.
            BaseContent::Frames(frames) => {
                return (index.verify_delta(frame_index, delta, frames))
                    .map_err(|_| FrameError::Delta(None));
            }
        };
        let reader = reader.get_or_init(|| TreeReader::open(path).ok());
        let reader = reader.as_ref().ok_or(FrameError::Delta(None))?;
        (index.verify_delta(frame_index, delta, reader)).map_err(|error| {
            let check_base = || hash_path(path).is_ok_and(|found| found == self.blob);
            let is_intact = *is_intact.get_or_init(check_base);
            FrameError::Delta(is_intact.then(|| error.into()))
        })
    }
}
