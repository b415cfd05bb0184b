//! Reads consecutive frames of a blob from one source.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::{Buf, Bytes};
use hearth_blob::{FRAME_BYTES, FrameIndex, VerifiedFrame, get_header_size};
use hearth_core::BlobRef;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::delta::{BaseState, FrameError};
use crate::ranking::{SourceLease, SourceList};
use crate::repeats::{REPEATS_HEADER, parse_repeats};
use crate::stream::{ByteStream, RequestContext};
use crate::tasks::Workload;
use crate::{DeltaBase, Failure, MIN_DELTA_BLOB_BYTES};

/// The state that all transfers of one blob share.
pub(crate) struct BlobContext {
    pub(crate) blob: BlobRef,
    pub(crate) sources: Arc<SourceList>,
    /// Each source's header, by source index. Copies may be compressed differently, so one
    /// source's offsets say nothing about another's.
    indexes: Mutex<BTreeMap<usize, Arc<FrameIndex>>>,
    /// Set when a source has answered a range request with the whole file.
    has_ignored_range: AtomicBool,
    /// The sources that did not deliver this blob in a batch, which are asked last.
    pub(crate) deferred_indexes: Vec<usize>,
    base: OnceLock<Arc<BaseState>>,
    /// The first valid [`REPEATS_HEADER`].
    repeated_frame_indexes: OnceLock<Vec<usize>>,
}

impl BlobContext {
    pub(crate) fn new(
        blob: BlobRef,
        sources: Arc<SourceList>,
        deferred_indexes: Vec<usize>,
        base: Option<DeltaBase>,
    ) -> Arc<Self> {
        let base = base.filter(|_| blob.size >= MIN_DELTA_BLOB_BYTES);
        Arc::new(Self {
            blob,
            sources,
            indexes: Mutex::default(),
            has_ignored_range: AtomicBool::new(false),
            deferred_indexes,
            base: base.map_or_else(OnceLock::new, |base| {
                Arc::new(BaseState::from_tree(base, blob)).into()
            }),
            repeated_frame_indexes: OnceLock::new(),
        })
    }

    /// Returns the frames that a source has listed as repeated, unless the fetch has a base.
    pub(crate) fn get_unused_repeats(&self) -> Option<&Vec<usize>> {
        self.repeated_frame_indexes
            .get()
            .filter(|_| self.base.get().is_none())
    }

    pub(crate) fn measures_link(&self) -> bool {
        self.base.get().is_some_and(|base| base.measures_link())
    }

    /// Has no effect if the fetch has a base.
    pub(crate) fn set_base(&self, base: BaseState) {
        let _ = self.base.set(Arc::new(base));
    }

    /// Makes all further requests for this blob ask for stored frames.
    pub(crate) fn disable_deltas(&self) {
        if let Some(base) = self.base.get() {
            base.disable_deltas();
        }
    }

    /// Returns false if the only sources that have answered so far ignore ranges.
    pub(crate) fn allows_ranges(&self) -> bool {
        !self.has_ignored_range.load(Relaxed) || !self.indexes.lock().is_empty()
    }

    /// Returns the header of a source that has answered a range request. All have the same hashes.
    pub(crate) fn get_any_index(&self) -> Option<Arc<FrameIndex>> {
        self.indexes.lock().values().next().cloned()
    }

    pub(crate) fn get_frame_count(&self) -> usize {
        self.blob.size.div_ceil(FRAME_BYTES as u64) as usize
    }
}

/// The unverified start of a stored frame, from a request that has failed.
#[derive(Clone)]
pub(crate) struct PartialFrame {
    pub(crate) bytes: Bytes,
    /// The header of the copy that `bytes` came from.
    index: Arc<FrameIndex>,
}

impl PartialFrame {
    /// Returns whether the copy with the header `index` has compressed the frame in the same way.
    fn is_prefix_in(&self, index: &FrameIndex, frame_index: usize) -> bool {
        self.index.get_frame_size(frame_index) == index.get_frame_size(frame_index)
            && self.index.get_checksum(frame_index) == index.get_checksum(frame_index)
    }
}

pub(crate) struct FrameReader {
    pub(crate) lease: SourceLease,
    pub(crate) index: Arc<FrameIndex>,
    context: RequestContext,
    stream: ByteStream,
    /// Set if `stream` has deltas.
    base: Option<Arc<BaseState>>,
    next_frame_index: usize,
    /// The bytes of the first frame that precede `stream`.
    prefix: Bytes,
    /// Whether the latest frame began with the bytes of another request.
    pub(crate) is_resumed: bool,
}

impl FrameReader {
    /// Takes one request for a whole blob, or for a part of one whose header is known. The first of
    /// `frames` continues after `partial_frame`.
    pub(crate) async fn open(
        context: RequestContext,
        blob_context: Arc<BlobContext>,
        lease: SourceLease,
        frames: Range<usize>,
        partial_frame: Option<PartialFrame>,
    ) -> Result<Self, Failure> {
        let blob = blob_context.blob;
        let delta = blob_context
            .base
            .get()
            .filter(|_| partial_frame.is_none())
            .and_then(|base| base.create_request(&frames, context.read_byte_counts()));
        // Without the base, a request for the header would make a caching proxy fetch the whole blob.
        let open_stream =
            |range| ByteStream::open(context.clone(), &lease.state, blob, range, delta);
        let known_index = blob_context.indexes.lock().get(&lease.index).cloned();
        let (index, whole_stream) = match known_index {
            Some(index) => (index, None),
            None => {
                let header_size = get_header_size(blob.size);
                let is_whole =
                    frames.len() == blob_context.get_frame_count() && partial_frame.is_none();
                let mut stream = open_stream((!is_whole).then_some(0..header_size as u64)).await?;
                let header = stream.read_exact(header_size).await?;
                let index = Arc::new(FrameIndex::parse(blob, &header)?);
                if stream.is_partial {
                    blob_context
                        .indexes
                        .lock()
                        .insert(lease.index, index.clone());
                } else if !is_whole {
                    blob_context.has_ignored_range.store(true, Relaxed);
                }
                (index, (!stream.is_partial).then_some(stream))
            }
        };
        let prefix = partial_frame
            .filter(|partial| partial.is_prefix_in(&index, frames.start))
            .map_or_else(Bytes::new, |partial| partial.bytes);
        let start = index.get_stored_range(frames.start).start + prefix.len() as u64;
        let end = index.get_stored_range(frames.end - 1).end;
        let mut stream = match whole_stream {
            Some(stream) => stream,
            None => open_stream(Some(start..end)).await?,
        };
        if let Some(text) = stream.get_header(REPEATS_HEADER)
            && let Some(indexes) = parse_repeats(text, blob_context.get_frame_count())
        {
            let _ = blob_context.repeated_frame_indexes.set(indexes);
        }
        stream.skip_to(start).await?;
        Ok(Self {
            lease,
            index,
            context,
            base: blob_context
                .base
                .get()
                .cloned()
                .filter(|_| stream.has_deltas),
            stream,
            next_frame_index: frames.start,
            prefix,
            is_resumed: false,
        })
    }

    /// Returns what a failed [`Self::read_frame`] has received of a stored frame.
    pub(crate) fn into_partial_frame(self) -> Option<PartialFrame> {
        let bytes = self.stream.unfinished;
        (self.base.is_none() && !bytes.is_empty()).then_some(PartialFrame {
            bytes,
            index: self.index,
        })
    }

    /// Returns the stored bytes or the delta of the next frame, for [`Self::verify_frame`].
    pub(crate) async fn read_frame(&mut self) -> Result<Bytes, FrameError> {
        if self.base.is_none() {
            return Ok(self.read_stored_frame().await?);
        }
        self.read_delta().await.map_err(|failure| match failure {
            Failure::Corrupt(_) => FrameError::Delta(Some(failure)),
            _ => FrameError::Source(failure),
        })
    }

    /// Authenticates `bytes`, the latest result of [`Self::read_frame`].
    pub(crate) fn verify_frame(
        &self,
        bytes: Bytes,
    ) -> impl Future<Output = Result<VerifiedFrame, FrameError>> + use<> {
        let index = self.index.clone();
        let base = self.base.clone();
        let frame_index = self.next_frame_index - 1;
        let workload = match base {
            Some(_) => Workload::Compute,
            None => Workload::from_size(index.get_blob().size),
        };
        workload.run(move || match base {
            Some(base) => base.verify_delta(&index, frame_index, &bytes),
            None => Ok(index
                .verify_frame(frame_index, bytes)
                .map_err(Failure::from)?),
        })
    }

    async fn read_delta(&mut self) -> Result<Bytes, Failure> {
        let frame_index = self.next_frame_index;
        let started_at = Instant::now();
        let size = self.stream.read_exact(4).await?.get_u32_le() as usize;
        let max_size = self.index.get_max_delta_size(frame_index);
        if size > max_size {
            return Err(Failure::Corrupt(format!(
                "the delta of frame {frame_index} has {size} bytes, over the maximum of {max_size}"
            )));
        }
        let delta = self.stream.read_exact(size).await?;
        self.next_frame_index += 1;
        self.stream.restart_stall_timeout();
        // The source is ranked by the stored bytes that it replaced. That is no rate of the link, so
        // it stays out of the typical speed, which decides hedges.
        let Range { start, end } = self.index.get_stored_range(frame_index);
        self.lease
            .state
            .record_transfer((end - start) as usize, started_at.elapsed());
        Ok(delta)
    }

    async fn read_stored_frame(&mut self) -> Result<Bytes, Failure> {
        let size = self.index.get_frame_size(self.next_frame_index);
        let prefix = std::mem::take(&mut self.prefix);
        self.is_resumed = !prefix.is_empty();
        let started_at = Instant::now();
        let stored = self.stream.read_remainder(&prefix, size).await?;
        self.next_frame_index += 1;
        self.context.engine.record_transfer(
            &self.lease.state,
            size - prefix.len(),
            started_at.elapsed(),
        );
        Ok(stored)
    }
}
