//! Reads consecutive frames of a blob from one source.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use hearth_blob::{FRAME_BYTES, FrameIndex, get_header_size};
use hearth_core::BlobRef;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Failure;
use crate::ranking::{SourceLease, SourceList};
use crate::stream::{ByteStream, RequestContext};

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
}

impl BlobContext {
    pub(crate) fn new(
        blob: BlobRef,
        sources: Arc<SourceList>,
        deferred_indexes: Vec<usize>,
    ) -> Arc<Self> {
        Arc::new(Self {
            blob,
            sources,
            indexes: Mutex::default(),
            has_ignored_range: AtomicBool::new(false),
            deferred_indexes,
        })
    }

    /// Returns false if the only sources that have answered so far ignore ranges.
    pub(crate) fn allows_ranges(&self) -> bool {
        !self.has_ignored_range.load(Relaxed) || !self.indexes.lock().is_empty()
    }

    pub(crate) fn get_frame_count(&self) -> usize {
        self.blob.size.div_ceil(FRAME_BYTES as u64) as usize
    }
}

pub(crate) struct FrameReader {
    pub(crate) lease: SourceLease,
    pub(crate) index: Arc<FrameIndex>,
    context: RequestContext,
    stream: ByteStream,
    next_frame_index: usize,
}

impl FrameReader {
    /// Takes one request for a whole blob, or for a part of one whose header is known.
    pub(crate) async fn open(
        context: RequestContext,
        blob_context: Arc<BlobContext>,
        lease: SourceLease,
        frames: Range<usize>,
    ) -> Result<Self, Failure> {
        let blob = blob_context.blob;
        let open_stream = |range| ByteStream::open(context.clone(), &lease.state, blob, range);
        let known_index = blob_context.indexes.lock().get(&lease.index).cloned();
        let (index, whole_stream) = match known_index {
            Some(index) => (index, None),
            None => {
                let header_size = get_header_size(blob.size);
                let is_whole = frames.len() == blob_context.get_frame_count();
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
        let start = index.get_stored_range(frames.start).start;
        let end = index.get_stored_range(frames.end - 1).end;
        let mut stream = match whole_stream {
            Some(stream) => stream,
            None => open_stream(Some(start..end)).await?,
        };
        stream.skip_to(start).await?;
        Ok(Self {
            lease,
            index,
            context,
            stream,
            next_frame_index: frames.start,
        })
    }

    /// Returns the stored bytes of the next frame, which the caller verifies.
    pub(crate) async fn read_frame(&mut self) -> Result<Bytes, Failure> {
        let (range, started_at) = (
            self.index.get_stored_range(self.next_frame_index),
            Instant::now(),
        );
        let stored = self
            .stream
            .read_exact((range.end - range.start) as usize)
            .await?;
        self.next_frame_index += 1;
        (self.context.engine).record_transfer(
            &self.lease.state,
            stored.len(),
            started_at.elapsed(),
        );
        Ok(stored)
    }
}
