//! The receiver's side of deltas.
//!
//! A request for a blob may name a base in [`BASE_HEADER`]. A server that holds the base answers
//! with status 226, and replaces each frame by a little-endian `u32` length and the frame's delta.
//! Any other server ignores the header.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use hearth_blob::{
    BlobError, FRAME_BYTES, FrameIndex, NarReader, PartialNar, TreeReader, VerifiedFrame, hash_path,
};
use hearth_core::BlobRef;
use hearth_io::RequestBuilder;
use tokio::time::Instant;

use crate::Failure;
use crate::frame_reader::PartialFrame;
use crate::progress::ByteCounts;
use crate::segments::SEGMENT_FRAME_COUNT;

pub const BASE_HEADER: &str = "hearth-delta-base";
/// The NAR size of that base, with which a volunteer's cache can fetch it.
pub(crate) const BASE_SIZE_HEADER: &str = "hearth-delta-base-size";
/// Repeats the `Range` header, which caching proxies remove.
pub(crate) const DELTA_RANGE_HEADER: &str = "hearth-delta-range";
/// The header of RFC 7240, and its value that asks only for deltas that are already computed.
pub(crate) const PREFER_HEADER: &str = "prefer";
pub(crate) const NO_WAIT_PREFERENCE: &str = "wait=0";
/// The delta of a smaller blob saves about as much as [`BASE_HEADER`] and the framing cost.
pub const MIN_DELTA_BLOB_BYTES: u64 = 512;
/// A smaller blob always waits for its deltas. Measuring the link takes one range of stored frames,
/// which would be too much of it.
const MIN_UNWAITED_BLOB_BYTES: u64 = 128 << 20;
/// The NAR rate at which a server computes the deltas of one download.
const ENCODER_BYTES_PER_SECOND: f64 = 100e6;
/// Covers the setup of a connection.
const ENCODER_STARTUP_TIME: Duration = Duration::from_millis(250);

/// An unpacked tree that probably resembles a blob: an earlier output of the same package. A
/// missing or damaged tree only causes a download of the whole blob.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeltaBase {
    pub blob: BlobRef,
    pub path: PathBuf,
}

/// What one request says about deltas.
#[derive(Debug, Clone, Copy)]
pub(crate) struct DeltaRequest {
    base: BlobRef,
    /// Whether the server should wait for deltas that it has yet to compute.
    allows_wait: bool,
}

impl DeltaRequest {
    pub(crate) fn add_headers(
        self,
        mut request: RequestBuilder,
        range: Option<&str>,
    ) -> RequestBuilder {
        if let Some(range) = range {
            request = request.header(DELTA_RANGE_HEADER, range);
        }
        if !self.allows_wait {
            request = request.header(PREFER_HEADER, NO_WAIT_PREFERENCE);
        }
        request
            .header(BASE_HEADER, self.base.id.to_string())
            .header(BASE_SIZE_HEADER, self.base.size)
    }
}

/// The base of one fetch.
pub(crate) struct BaseState {
    blob: BlobRef,
    content: BaseContent,
    is_disabled: AtomicBool,
    /// The start of the fetch, if it skips uncomputed deltas while it is faster than the encoder.
    started_at: Option<Instant>,
}

enum BaseContent {
    Tree(BaseTree),
    /// The repeated frames of the blob that is being fetched.
    Frames {
        frames: PartialNar,
        /// The counts before they were requested.
        initial_counts: ByteCounts,
    },
}

struct BaseTree {
    base: DeltaBase,
    /// Opened for the first delta that has blocks. `None` if the tree cannot be read.
    reader: OnceLock<Option<TreeReader>>,
    /// Computed for the first delta that fails.
    is_intact: OnceLock<bool>,
}

impl NarReader for BaseTree {
    fn get_nar_size(&self) -> u64 {
        self.base.blob.size
    }

    fn read_range(&self, range: Range<u64>, output: &mut Vec<u8>) -> Result<(), BlobError> {
        match self
            .reader
            .get_or_init(|| TreeReader::open(&self.base.path).ok())
        {
            Some(reader) => reader.read_range(range, output),
            None => Err(std::io::Error::other("cannot read the delta base").into()),
        }
    }
}

/// Why a request did not yield a frame.
pub(crate) enum FrameError {
    Source(Failure),
    /// A delta was unusable, and the same source may still send the stored frame. The failure is
    /// `None` if the local base is the cause.
    Delta(Option<Failure>),
    /// The request failed in the middle of a stored frame.
    Interrupted(Failure, PartialFrame),
    /// A frame from several requests is corrupt, and any of them may be the cause.
    CorruptParts,
}

impl From<Failure> for FrameError {
    fn from(failure: Failure) -> Self {
        Self::Source(failure)
    }
}

impl BaseState {
    pub(crate) fn from_tree(base: DeltaBase, target: BlobRef) -> Self {
        Self {
            blob: base.blob,
            content: BaseContent::Tree(BaseTree {
                base,
                reader: OnceLock::new(),
                is_intact: OnceLock::new(),
            }),
            is_disabled: AtomicBool::new(false),
            started_at: (target.size >= MIN_UNWAITED_BLOB_BYTES).then(Instant::now),
        }
    }

    pub(crate) fn from_frames(
        blob: BlobRef,
        frames: PartialNar,
        initial_counts: ByteCounts,
    ) -> Self {
        Self {
            blob,
            content: BaseContent::Frames {
                frames,
                initial_counts,
            },
            is_disabled: AtomicBool::new(false),
            started_at: None,
        }
    }

    /// Describes a request for `frames`. Returns `None` after [`Self::disable_deltas`].
    pub(crate) fn create_request(
        &self,
        frames: &Range<usize>,
        counts: ByteCounts,
    ) -> Option<DeltaRequest> {
        let encoder_seconds = frames.start as f64 * FRAME_BYTES as f64 / ENCODER_BYTES_PER_SECOND;
        let encoder_time = ENCODER_STARTUP_TIME + Duration::from_secs_f64(encoder_seconds);
        let is_slower_than_encoder = match &self.content {
            BaseContent::Tree(_) => self
                .started_at
                .is_none_or(|start| start.elapsed() > encoder_time),
            // The other blobs of an install show how fast the link is.
            BaseContent::Frames { initial_counts, .. } => {
                let seconds = (counts.time - initial_counts.time).as_secs_f64();
                let byte_count = counts.total_bytes - initial_counts.total_bytes;
                byte_count as f64
                    <= ENCODER_BYTES_PER_SECOND * seconds.max(ENCODER_STARTUP_TIME.as_secs_f64())
            }
        };
        (!self.is_disabled.load(Relaxed)).then(|| DeltaRequest {
            base: self.blob,
            // After a longer request there may be no other in which to correct the choice.
            allows_wait: frames.len() > SEGMENT_FRAME_COUNT || is_slower_than_encoder,
        })
    }

    /// Returns whether the time of the first range decides about the later requests.
    pub(crate) fn measures_link(&self) -> bool {
        self.started_at.is_some()
    }

    pub(crate) fn disable_deltas(&self) {
        self.is_disabled.store(true, Relaxed);
    }

    /// This blocks.
    pub(crate) fn verify_delta(
        &self,
        index: &FrameIndex,
        frame_index: usize,
        delta: &Bytes,
    ) -> Result<VerifiedFrame, FrameError> {
        match &self.content {
            BaseContent::Tree(tree) => {
                index
                    .verify_delta(frame_index, delta, tree)
                    .map_err(|error| {
                        let check_base =
                            || hash_path(&tree.base.path).is_ok_and(|found| found == self.blob);
                        let is_intact = *tree.is_intact.get_or_init(check_base);
                        FrameError::Delta(is_intact.then(|| error.into()))
                    })
            }
            // Another source may have listed the wrong frames, so this one is not blamed.
            BaseContent::Frames { frames, .. } => index
                .verify_delta(frame_index, delta, frames)
                .map_err(|_| FrameError::Delta(None)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_not_waited_for_on_a_link_that_is_faster_than_the_encoder() {
        let blob = BlobRef::from_nar(b"");
        let start = ByteCounts::default();
        let frames = PartialNar {
            nar_size: blob.size,
            frames: Default::default(),
        };
        let state = BaseState::from_frames(blob, frames, start);
        for (total_bytes, expected) in [(10_000_000, true), (300_000_000, false)] {
            let time = start.time + Duration::from_secs(1);
            let counts = ByteCounts {
                time,
                total_bytes,
                ..start
            };
            assert_eq!(
                state.create_request(&(0..16), counts).unwrap().allows_wait,
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_blob_waits_for_deltas_only_while_it_is_slower_than_the_encoder() {
        let create_state = |size| {
            let blob = BlobRef {
                id: hearth_core::BlobId([0; 32]),
                size,
            };
            BaseState::from_tree(
                DeltaBase {
                    blob,
                    path: PathBuf::new(),
                },
                blob,
            )
        };
        let allows_wait = |state: &BaseState, index| {
            state
                .create_request(&(index..index + 16), ByteCounts::default())
                .unwrap()
                .allows_wait
        };
        assert!(allows_wait(&create_state(40 << 20), 0));
        let state = create_state(1 << 30);
        assert!(!allows_wait(&state, 0));
        assert!(
            state
                .create_request(&(0..2048), ByteCounts::default())
                .unwrap()
                .allows_wait
        );
        tokio::time::advance(Duration::from_secs(1)).await;
        assert!(allows_wait(&state, 16));
        assert!(!allows_wait(&state, 1000));
    }
}
