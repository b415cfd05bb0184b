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

/// A stream that has found no unassigned part for this long may duplicate those of other uploaders,
/// within its [`DuplicateBudget`]. A part gains at most one stream in this time.
const TAKEOVER_DELAY: Duration = Duration::from_secs(2);
/// A part is duplicated whatever the budget if its streams have sent nothing for the first time, or if
/// the latest of them has not finished it within the second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_PART_DURATION: Duration = Duration::from_secs(30);
/// This many verified bytes earn one duplicate byte, up to the maximum.
const BYTES_PER_DUPLICATE_BYTE: i64 = 8;
const MAX_DUPLICATE_BYTES: i64 = 1 << 20;

/// The bytes that one uploader may send of parts that others are sending too. A duplicate that
/// finishes first is refunded. On a congested link few do, so the duplicates end.
#[derive(Debug, Default)]
pub(super) struct DuplicateBudget {
    /// A takeover needs a balance that is not negative, and may overdraw it.
    balance_bytes: i64,
}

impl DuplicateBudget {
    fn add_bytes(&mut self, byte_count: i64) {
        self.balance_bytes =
            (self.balance_bytes + byte_count).clamp(-(MAX_CHUNK_BYTES as i64), MAX_DUPLICATE_BYTES);
    }
}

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
    /// When the stream last got its parts, or sent bytes of them.
    active_at: Option<Instant>,
    /// Whether its uploader's budget was charged for the assigned parts.
    is_duplicate: bool,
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
    /// When each uploader first got each part, by uploader ID and part index. A release does not reset
    /// it, so renewing a claim does not postpone a takeover.
    assignment_times: HashMap<(u64, usize), Instant>,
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
            assignment_times: HashMap::new(),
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
        now: Instant,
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
        if !prefix.is_empty() {
            stream.active_at = Some(now);
        }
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

    /// Credits `budget` for a verified part that stream `id` was the first to send.
    pub(super) fn credit_part(
        &self,
        id: StreamId,
        part_index: usize,
        budget: &mut DuplicateBudget,
    ) {
        let size = self.get_size(part_index..part_index + 1) as i64;
        let is_duplicate = self
            .streams
            .get(&id)
            .is_some_and(|stream| stream.is_duplicate);
        budget.add_bytes(if is_duplicate {
            size
        } else {
            size / BYTES_PER_DUPLICATE_BYTE
        });
    }

    pub(super) fn is_stored(&self, part_index: usize) -> bool {
        self.parts[part_index].is_stored
    }

    /// Returns the bytes that no stream has sent. Waiting uploaders see from it that the others progress.
    fn count_unreceived_bytes(&self) -> u64 {
        let mut buffer_sizes = HashMap::new();
        for stream in self.streams.values() {
            let part_index = stream.assigned_parts.start;
            if !stream.buffer.is_empty() && !self.parts[part_index].is_stored {
                let size = buffer_sizes.entry(part_index).or_default();
                *size = (stream.buffer.len() as u64).max(*size);
            }
        }
        self.remaining_bytes - buffer_sizes.values().sum::<u64>()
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
        budget: &mut DuplicateBudget,
        now: Instant,
    ) -> ChunkResponse {
        let mut parts = self.streams.entry(id).or_default().assigned_parts.clone();
        if parts.next().is_none_or(|index| self.parts[index].is_stored) {
            self.release_stream(id);
            if max_bytes > 0
                && let Some(parts) =
                    self.select_parts(id, max_bytes.min(MAX_CHUNK_BYTES), budget, now)
            {
                let is_duplicate = self.parts[parts.start].stream_count > 0;
                if is_duplicate {
                    budget.add_bytes(-(self.get_size(parts.clone()) as i64));
                }
                for index in parts.clone() {
                    self.parts[index].stream_count += 1;
                    let key = (id.uploader_id, index);
                    self.assignment_times.entry(key).or_insert(now);
                }
                let stream = self.streams.entry(id).or_default();
                stream.assigned_parts = parts;
                stream.active_at = Some(now);
                stream.is_duplicate = is_duplicate;
            }
        }
        let uploader_ids: HashSet<_> = self.streams.keys().map(|id| id.uploader_id).collect();
        ChunkResponse::Incomplete {
            assigned_range: self.get_assigned_range(id),
            remaining_bytes: self.count_unreceived_bytes(),
            uploader_count: uploader_ids.len() as u32,
        }
    }

    /// Returns whether one more stream may send the part at `part_index`.
    fn allows_takeover(&self, part_index: usize, budget: &DuplicateBudget, now: Instant) -> bool {
        let get_age = |time: Option<Instant>| {
            time.map_or(Duration::MAX, |time| now.saturating_duration_since(time))
        };
        let senders = self
            .streams
            .iter()
            .filter(|(_, stream)| stream.assigned_parts.contains(&part_index));
        let part_age = get_age(
            senders
                .clone()
                .filter_map(|(id, _)| self.assignment_times.get(&(id.uploader_id, part_index)))
                .copied()
                .max(),
        );
        let silence = get_age(senders.filter_map(|(_, stream)| stream.active_at).max());
        part_age >= TAKEOVER_DELAY
            && (budget.balance_bytes >= 0
                || silence >= SILENCE_TIMEOUT
                || part_age >= MAX_PART_DURATION)
    }

    fn select_parts(
        &mut self,
        id: StreamId,
        max_bytes: u64,
        budget: &DuplicateBudget,
        now: Instant,
    ) -> Option<Range<usize>> {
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
            && (now < *self.streams.get_mut(&id)?.idle_since.get_or_insert(now) + TAKEOVER_DELAY
                || !self.allows_takeover(start, budget, now))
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

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TICK: Duration = Duration::from_millis(250);

    static INDEX: LazyLock<Arc<FrameIndex>> = LazyLock::new(|| {
        let mut nar = vec![0; 200_000];
        blake3::Hasher::new().finalize_xof().fill(&mut nar);
        let blob = BlobRef::from_nar(&nar);
        Arc::new(FrameIndex::parse(blob, &hearth_blob::encode_nar(blob, &nar).unwrap()).unwrap())
    });

    struct Upload {
        table: PartTable,
        uploader_ids: Vec<u64>,
    }

    impl Upload {
        fn new(uploader_ids: Vec<u64>) -> Self {
            let mut table = PartTable::new(INDEX.get_blob(), INDEX.get_stored_size());
            table.index = Some(INDEX.clone());
            table.mark_stored(0);
            Self {
                table,
                uploader_ids,
            }
        }

        /// Sends up to `max_bytes` of what `uploader_id` is assigned, and returns the bytes sent.
        fn send_chunk(
            &mut self,
            uploader_id: u64,
            max_bytes: u64,
            budget: &mut DuplicateBudget,
            now: Instant,
        ) -> u64 {
            let id = StreamId {
                uploader_id,
                stream_index: 0,
            };
            self.table.assign_range(id, u64::MAX, budget, now);
            let range = self.table.get_assigned_range(id);
            let size = max_bytes.min(range.end - range.start);
            let mut bytes = Bytes::from(vec![0; size as usize]);
            while let Some((index, _)) =
                self.table
                    .append_bytes(id, &mut bytes, range.start + size, now)
            {
                if !self.table.is_stored(index) {
                    self.table.credit_part(id, index, budget);
                }
                self.table.mark_stored(index);
                self.table.release_part(index);
            }
            size
        }
    }

    #[test]
    fn duplicates_on_a_congested_link_stay_within_the_budget() {
        for seed in 0..8 {
            let mut rng = StdRng::seed_from_u64(seed);
            let mut budgets = Vec::from_iter((0..20).map(|_| DuplicateBudget::default()));
            let mut now = Instant::now();
            let mut sent_bytes = 0;
            for _ in 0..200 {
                let vouchers = rand::seq::index::sample(&mut rng, budgets.len(), 6);
                let mut upload = Upload::new(vouchers.iter().map(|index| index as u64).collect());
                while upload.table.remaining_bytes > 0 {
                    now += TICK;
                    for id in upload.uploader_ids.clone() {
                        let max_bytes = rng.random_range(0..8_000);
                        sent_bytes +=
                            upload.send_chunk(id, max_bytes, &mut budgets[id as usize], now);
                    }
                }
            }
            let ratio = sent_bytes as f64 / (200 * INDEX.get_stored_size()) as f64;
            assert!(ratio < 1.25, "seed {seed}: {ratio}");
        }
    }

    #[test]
    fn renewing_a_claim_does_not_postpone_a_takeover() {
        for (balance_bytes, expected) in [(0, TAKEOVER_DELAY), (-1, MAX_PART_DURATION)] {
            let mut upload = Upload::new(Vec::new());
            let mut budget = DuplicateBudget { balance_bytes };
            let start = Instant::now();
            let mut times = (0..1_000).map(|index| start + TICK * index);
            let end = times.find(|&now| {
                upload.table.release_stream(StreamId {
                    uploader_id: 0,
                    stream_index: 0,
                });
                upload.send_chunk(0, 1, &mut DuplicateBudget::default(), now);
                upload.send_chunk(1, u64::MAX, &mut budget, now) > 0
            });
            assert_eq!(end, Some(start + expected));
        }
    }

    #[test]
    fn a_silent_or_trickling_uploader_delays_another_for_a_bounded_time() {
        for (balance_bytes, trickled_bytes, expected) in [
            (0, 0, TAKEOVER_DELAY),
            (0, 1, TAKEOVER_DELAY),
            (-1, 0, SILENCE_TIMEOUT),
            (-1, 1, MAX_PART_DURATION),
        ] {
            let mut upload = Upload::new(Vec::new());
            let mut budget = DuplicateBudget { balance_bytes };
            let start = Instant::now();
            let mut times = (0..1_000).map(|index| start + TICK * index);
            let end = times.find(|&now| {
                upload.send_chunk(0, trickled_bytes, &mut DuplicateBudget::default(), now);
                upload.send_chunk(1, u64::MAX, &mut budget, now) > 0
            });
            assert_eq!(end, Some(start + expected));
            assert!(
                budget.balance_bytes >= balance_bytes,
                "the winner is refunded"
            );
        }
    }
}
