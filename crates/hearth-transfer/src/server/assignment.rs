//! Divides one stored file among the streams that upload it. It does no I/O.
//!
//! A *part* is the smallest range that can be verified: part 0 is the header, and part `n` is frame
//! `n - 1`. Each part is assembled from the bytes of one stream, so no uploader can corrupt another's.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hearth_blob::{FRAME_BYTES, FrameIndex, get_header_size};
use hearth_core::BlobRef;
use tokio::time::Instant;

use crate::chunk::{ChunkResponse, MAX_CHUNK_BYTES};

/// A stream that has found no unassigned part for this long also gets the parts of other uploaders.
/// So it is the longest delay that a failed, slow or withholding uploader can cause.
const TAKEOVER_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct StreamId {
    pub(super) uploader_id: u64,
    pub(super) stream_index: u8,
}

#[derive(Default)]
struct Stream {
    assigned_parts: Range<usize>,
    /// The received prefix of the first assigned part.
    buffer: Vec<u8>,
    /// When the stream first found every missing part assigned.
    idle_since: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Part {
    is_stored: bool,
    /// The streams that are sending the part, or whose copy is being verified.
    stream_count: u32,
}

pub(super) struct PartTable {
    header_size: u64,
    stored_size: u64,
    /// Present once part 0 is stored.
    pub(super) index: Option<Arc<FrameIndex>>,
    pub(super) remaining_bytes: u64,
    parts: Vec<Part>,
    streams: HashMap<StreamId, Stream>,
}

impl PartTable {
    /// `stored_size` exceeds the size of the header of `blob`.
    pub(super) fn new(blob: BlobRef, stored_size: u64) -> Self {
        Self {
            header_size: get_header_size(blob.size) as u64,
            stored_size,
            index: None,
            remaining_bytes: stored_size,
            parts: vec![Part::default(); 1 + blob.size.div_ceil(FRAME_BYTES as u64) as usize],
            streams: HashMap::new(),
        }
    }

    /// Until the header is stored, the only frame that can be assigned is that of a one-frame blob.
    fn get_offset(&self, part_index: usize) -> u64 {
        match (part_index, &self.index) {
            (0, _) => 0,
            (1, _) => self.header_size,
            (_, Some(index)) => index.get_stored_range(part_index - 2).end,
            (_, None) => self.stored_size,
        }
    }

    fn get_size(&self, parts: Range<usize>) -> u64 {
        self.get_offset(parts.end) - self.get_offset(parts.start)
    }

    fn get_assigned_range(&self, id: StreamId) -> Range<u64> {
        self.streams.get(&id).map_or(0..0, |stream| {
            let Range { start, end } = stream.assigned_parts;
            self.get_offset(start) + stream.buffer.len() as u64..self.get_offset(end)
        })
    }

    /// Consumes `bytes`, which end at `end_offset`, up to the end of a part. If that completes the
    /// part, it returns the part's index and bytes, and the caller must call [`Self::release_part`].
    pub(super) fn append_bytes(
        &mut self,
        id: StreamId,
        bytes: &mut Bytes,
        end_offset: u64,
    ) -> Option<(usize, Vec<u8>)> {
        let range = self.get_assigned_range(id);
        if range.is_empty() || range.start + bytes.len() as u64 != end_offset {
            return None;
        }
        let part_index = self.streams.get(&id)?.assigned_parts.start;
        let missing_size = (self.get_offset(part_index + 1) - range.start) as usize;
        let prefix = bytes.split_to(missing_size.min(bytes.len()));
        let stream = self.streams.get_mut(&id)?;
        stream.buffer.extend_from_slice(&prefix);
        (prefix.len() == missing_size).then(|| {
            stream.assigned_parts.start += 1;
            (part_index, std::mem::take(&mut stream.buffer))
        })
    }

    pub(super) fn mark_stored(&mut self, part_index: usize) {
        if !std::mem::replace(&mut self.parts[part_index].is_stored, true) {
            self.remaining_bytes -= self.get_size(part_index..part_index + 1);
            // Having waited for the header is no reason to take over frames.
            if part_index == 0 {
                self.streams
                    .values_mut()
                    .for_each(|stream| stream.idle_since = None);
            }
        }
    }

    pub(super) fn release_part(&mut self, part_index: usize) {
        self.parts[part_index].stream_count -= 1;
    }

    /// Makes the parts of stream `id` available to other streams.
    pub(super) fn release_stream(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.buffer = Vec::new();
            std::mem::take(&mut stream.assigned_parts).for_each(|index| self.release_part(index));
        }
    }

    /// Returns what stream `id` sends next: the rest of its range, or else a new range of at most
    /// `max_bytes` and at least one part.
    pub(super) fn assign_range(
        &mut self,
        id: StreamId,
        max_bytes: u64,
        now: Instant,
    ) -> ChunkResponse {
        let mut parts = self.streams.entry(id).or_default().assigned_parts.clone();
        if parts.next().is_none_or(|index| self.parts[index].is_stored) {
            self.release_stream(id);
            if max_bytes > 0
                && let Some(parts) = self.select_parts(id, max_bytes.min(MAX_CHUNK_BYTES), now)
            {
                for part in &mut self.parts[parts.clone()] {
                    part.stream_count += 1;
                }
                self.streams.entry(id).or_default().assigned_parts = parts;
            }
        }
        let uploader_ids: HashSet<_> = self.streams.keys().map(|id| id.uploader_id).collect();
        ChunkResponse::Incomplete {
            assigned_range: self.get_assigned_range(id),
            remaining_bytes: self.remaining_bytes,
            uploader_count: uploader_ids.len() as u32,
        }
    }

    fn select_parts(&mut self, id: StreamId, max_bytes: u64, now: Instant) -> Option<Range<usize>> {
        let part_count = match self.parts.len() {
            count if count == 2 || self.index.is_some() => count,
            _ => 1,
        };
        let own_ranges: Vec<_> = self
            .streams
            .iter()
            .filter(|(other, _)| other.uploader_id == id.uploader_id)
            .map(|(_, stream)| stream.assigned_parts.clone())
            .collect();
        let is_eligible = |index: &usize| {
            !self.parts[*index].is_stored && !own_ranges.iter().any(|own| own.contains(index))
        };
        let start = (0..part_count)
            .filter(is_eligible)
            .min_by_key(|&index| self.parts[index].stream_count)?;
        if self.parts[start].stream_count > 0
            && now < *self.streams.get_mut(&id)?.idle_since.get_or_insert(now) + TAKEOVER_DELAY
        {
            return None;
        }
        // A frame cannot be verified before the header, so the two are assigned together.
        if self.index.is_none() {
            return (start == 0).then_some(0..part_count);
        }
        let extra_count = (start + 1..part_count)
            .take_while(|index| is_eligible(index) && self.parts[*index] == self.parts[start])
            .take_while(|index| self.get_size(start..index + 1) <= max_bytes)
            .count();
        Some(start..start + 1 + extra_count)
    }
}
