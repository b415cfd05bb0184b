//! Reads the frames of a large blob ahead of its sink, in ranges from several sources at once.

use std::collections::VecDeque;
use std::sync::Arc;

use hearth_blob::VerifiedFrame;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::JoinSet;

use crate::FetchError;
use crate::fetcher::Engine;
use crate::frame_reader::BlobContext;
use crate::repeats::fetch_repeated_frames;
use crate::tasks::join_task;
use crate::transfer::Transfer;

/// The frames in one range request.
pub(crate) const SEGMENT_FRAME_COUNT: usize = 16;
/// A blob with more frames is split. Splitting costs a round trip for the header.
pub(crate) const MAX_UNSPLIT_FRAME_COUNT: usize = 32;
const MAX_SEGMENTS_PER_BLOB: usize = 4;
/// The segments that all blobs of a fetcher may buffer in full. Each takes 8 MiB.
pub(crate) const MAX_BUFFERED_SEGMENT_COUNT: usize = 6;
/// Below this rate per request the link is the limit, and more requests would only divide it.
const MIN_PARALLEL_BYTES_PER_SECOND: f64 = 256e3;

struct Segment {
    frames: mpsc::Receiver<Result<VerifiedFrame, FetchError>>,
    remaining_count: usize,
    _buffer_permit: Option<OwnedSemaphorePermit>,
}

/// Yields a blob's frames in order. The first segment never waits for a permit, so every blob
/// advances whatever the others buffer.
pub(crate) struct SegmentReader {
    engine: Arc<Engine>,
    context: Arc<BlobContext>,
    /// Whether the sink needs the stored form of each frame instead of the NAR bytes.
    needs_stored: bool,
    /// The first frame that belongs to no segment yet.
    next_frame_index: usize,
    segments: VecDeque<Segment>,
    tasks: JoinSet<()>,
    _repeat_permit: Option<OwnedSemaphorePermit>,
}

impl SegmentReader {
    pub(crate) fn new(
        engine: Arc<Engine>,
        context: Arc<BlobContext>,
        first_frame_index: usize,
        needs_stored: bool,
    ) -> Self {
        Self {
            engine,
            context,
            needs_stored,
            next_frame_index: first_frame_index,
            segments: VecDeque::new(),
            tasks: JoinSet::new(),
            _repeat_permit: None,
        }
    }

    /// Call this once for each frame from the first one on.
    pub(crate) async fn read_frame(&mut self) -> Result<VerifiedFrame, FetchError> {
        self.switch_to_repeats().await?;
        self.start_segments();
        if let Some(segment) = self.segments.front_mut()
            && let Some(result) = segment.frames.recv().await
        {
            segment.remaining_count -= 1;
            if segment.remaining_count == 0 {
                self.segments.pop_front();
                self.start_segments();
            }
            return result;
        }
        // A segment ends early only if its task panicked or the runtime is shutting down.
        while let Some(result) = self.tasks.try_join_next() {
            join_task(async { result }).await;
        }
        Err(FetchError::Unavailable {
            blob: self.context.blob,
            failures: Vec::new(),
        })
    }

    /// Once a source has listed repeated frames and there is memory for them, cancels the read-ahead
    /// and fetches those frames as the base of the rest.
    async fn switch_to_repeats(&mut self) -> Result<(), FetchError> {
        if !self.needs_stored
            && self.engine.cache_request.is_none()
            && let Some(indexes) = self.context.get_unused_repeats()
            && let Ok(permit) = self
                .engine
                .repeat_buffers
                .clone()
                .try_acquire_many_owned(indexes.len() as u32)
        {
            self._repeat_permit = Some(permit);
            self.tasks.shutdown().await;
            for mut segment in self.segments.drain(..) {
                self.next_frame_index -= segment.remaining_count;
                while let Ok(Ok(frame)) = segment.frames.try_recv() {
                    self.engine.exclude_from_progress(&frame);
                }
            }
            fetch_repeated_frames(&self.engine, &self.context, indexes.clone()).await?;
        }
        Ok(())
    }

    fn start_segments(&mut self) {
        let frame_count = self.context.get_frame_count();
        while self.next_frame_index < frame_count && self.segments.len() < MAX_SEGMENTS_PER_BLOB {
            // A volunteer's cache gets one request, so that it cannot turn busy in mid-blob.
            let is_split = frame_count > MAX_UNSPLIT_FRAME_COUNT
                && self.engine.cache_request.is_none()
                && self.context.allows_ranges();
            let rate = self.engine.get_typical_speed().get_bytes_per_second();
            let permit = (is_split && rate >= MIN_PARALLEL_BYTES_PER_SECOND)
                .then(|| self.engine.segment_buffers.clone().try_acquire_owned().ok())
                .flatten();
            let is_measuring =
                self.next_frame_index == SEGMENT_FRAME_COUNT && self.context.measures_link();
            if (permit.is_none() || is_measuring) && !self.segments.is_empty() {
                return;
            }
            let start = self.next_frame_index;
            let end = if is_split {
                frame_count.min(start + SEGMENT_FRAME_COUNT)
            } else {
                frame_count
            };
            let (sender, frames) = mpsc::channel(if permit.is_some() {
                SEGMENT_FRAME_COUNT
            } else {
                1
            });
            let transfer = Transfer::new(self.engine.clone(), self.context.clone(), start..end);
            self.tasks.spawn(forward_frames(
                transfer,
                end - start,
                self.needs_stored,
                sender,
            ));
            self.segments.push_back(Segment {
                frames,
                remaining_count: end - start,
                _buffer_permit: permit,
            });
            self.next_frame_index = end;
        }
    }
}

async fn forward_frames(
    mut transfer: Transfer,
    frame_count: usize,
    needs_stored: bool,
    sender: mpsc::Sender<Result<VerifiedFrame, FetchError>>,
) {
    for _ in 0..frame_count {
        let Ok(slot) = sender.reserve().await else {
            return;
        };
        match transfer.fetch_frame().await {
            Ok(frame) if needs_stored => slot.send(Ok(frame.without_nar())),
            Ok(frame) => slot.send(Ok(frame.without_stored())),
            Err(error) => return slot.send(Err(error)),
        }
    }
}
