//! The model of a builder's input cache and downloads.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use foldhash::quality::FixedState;
use hearth_api::scheduler::{Assignment, LeaseId, Task};
use hearth_core::{BlobRef, KeyIndex};
use hearth_executor::synthetic::CHANGED_PERCENT;
use hearth_planner::Millis;
use hearth_transfer::MIN_DELTA_BLOB_BYTES;

use super::builder::truncate_id;
use super::network::Endpoint;
use super::world::{Event, World};
use crate::link::{Direction, Link};

/// Every mirror holds every blob, so the mirrors act as one with the sum of their links.
const MIRROR_COUNT: f64 = 3.0;
pub(super) const CHUNK_BYTES: u64 = 16 << 10;
/// The real builder requests this many inputs of a run at once.
const FETCH_CONCURRENCY: usize = 8;
/// How long a fetch looks for a blob that no mirror has.
const FETCH_FAILURE_MS: Millis = 1_000;
const FETCH_RETRY_DELAY_MS: Millis = 50;
/// The timeout of a request to a mirror that is cut off.
const MAX_FETCH_RETRY_DELAY_MS: Millis = 3_000;
/// What a real delta takes besides the changed bytes: the blob's header, framing and the interface.
const DELTA_OVERHEAD_BYTES: u64 = 128;
/// HTTP headers and a signature.
const MESSAGE_OVERHEAD_BYTES: usize = 256;
/// The typical encoding of a closure node or a recipe.
const NODE_BYTES: usize = 250;

#[derive(Debug, Clone, Copy)]
pub(super) struct PendingInput {
    pub blob: BlobRef,
    /// A hash of the names of its package and output.
    pub name_hash: u64,
    /// The volunteer that sends it, or `None` for the mirrors.
    pub source: Option<KeyIndex>,
    /// When that source can start.
    pub ready_at: Millis,
}

impl PendingInput {
    fn new(blob: BlobRef, name_hash: u64) -> Self {
        Self {
            blob,
            name_hash,
            source: None,
            ready_at: 0,
        }
    }
}

/// Returns a blob's key in an [`InputCache`]. The caches are most of the simulator's memory, and a
/// collision within one of them saves only one download in 100,000.
fn compute_cache_key(blob: &BlobRef) -> u32 {
    FixedState::default().hash_one(truncate_id(&blob.id)) as u32
}

fn truncate_size(blob: &BlobRef) -> u32 {
    blob.size.try_into().unwrap_or(u32::MAX)
}

/// It evicts the least recently used blob. A lookup writes only a use count, because relinking a
/// list for each blob of each closure would dominate the simulation.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct InputCache {
    /// The size of each blob, and `use_count` at its last use.
    blobs: HashMap<u32, (u32, u32)>,
    use_count: u32,
    /// Blobs by their last use at some earlier time, the oldest last.
    #[borsh(skip)]
    eviction_order: Vec<Reverse<(u32, u32)>>,
    total_bytes: u64,
    /// The remaining bytes of each incomplete download. The runs of one machine share it.
    #[borsh(skip)]
    partial_downloads: HashMap<u32, u64>,
    /// The latest download for each [`PendingInput::name_hash`].
    bases: HashMap<u32, u32>,
}

impl InputCache {
    /// Returns whether the cache has the blob of `key`.
    fn use_blob(&mut self, key: u32) -> bool {
        self.use_count += 1;
        self.blobs
            .get_mut(&key)
            .map(|entry| entry.1 = self.use_count)
            .is_some()
    }

    pub(super) fn insert_blob(&mut self, blob: BlobRef) {
        self.use_count += 1;
        let entry = (truncate_size(&blob), self.use_count);
        let previous = self.blobs.insert(compute_cache_key(&blob), entry);
        self.total_bytes += u64::from(entry.0);
        self.total_bytes -= previous.map_or(0, |previous| u64::from(previous.0));
    }

    /// Discards the incomplete blobs that none of `fetches` is downloading.
    pub(super) fn retain_downloads<'a>(
        &mut self,
        fetches: impl Iterator<Item = &'a Fetch> + Clone,
    ) {
        let inputs = fetches.filter_map(|fetch| fetch.pending_inputs.last());
        self.partial_downloads.retain(|id, _| {
            inputs
                .clone()
                .any(|input| compute_cache_key(&input.blob) == *id)
        });
    }

    /// Returns the size of a delta if the cache still has a base, and otherwise that of the blob. A
    /// base of another size is a forgery, which shares no content.
    fn compute_download_size(&self, input: PendingInput) -> u64 {
        let size = input.blob.size;
        let base = self
            .bases
            .get(&(input.name_hash as u32))
            .and_then(|id| self.blobs.get(id));
        if size >= MIN_DELTA_BLOB_BYTES
            && base.is_some_and(|base| base.0 == truncate_size(&input.blob))
        {
            size * CHANGED_PERCENT as u64 / 100 + DELTA_OVERHEAD_BYTES
        } else {
            size
        }
    }

    /// Receives up to `max_bytes` more of `input`, and returns their number.
    fn receive_bytes(&mut self, input: PendingInput, max_bytes: u64) -> u64 {
        let id = compute_cache_key(&input.blob);
        let remaining_bytes = self
            .partial_downloads
            .remove(&id)
            .unwrap_or_else(|| self.compute_download_size(input));
        let byte_count = max_bytes.min(remaining_bytes);
        if byte_count == remaining_bytes {
            self.insert_blob(input.blob);
            self.bases.insert(input.name_hash as u32, id);
        } else {
            self.partial_downloads
                .insert(id, remaining_bytes - byte_count);
        }
        byte_count
    }

    fn evict_blobs(&mut self, max_bytes: u64) {
        while self.total_bytes > max_bytes {
            let Some(Reverse((last_use, id))) = self.eviction_order.pop() else {
                self.eviction_order
                    .extend(self.blobs.iter().map(|(id, blob)| Reverse((blob.1, *id))));
                self.eviction_order.sort_unstable();
                self.bases.retain(|_, id| self.blobs.contains_key(id));
                continue;
            };
            if self.blobs[&id].1 == last_use {
                self.total_bytes -= self.blobs.remove(&id).map_or(0, |blob| u64::from(blob.0));
            }
        }
    }
}

/// What the runs of a task read of its closure. Following each node's pointer for each run would
/// take a fifth of the simulation.
struct ClosureSummary {
    /// It keeps the task's address from being reused.
    task: Weak<Task>,
    /// The cache key of each blob, and its index in the closure.
    blobs: Vec<(u32, u32)>,
    total_bytes: u64,
}

/// By the address of their tasks.
#[derive(Default)]
pub(super) struct ClosureSummaries(HashMap<usize, ClosureSummary>);

impl ClosureSummaries {
    fn get_summary(&mut self, task: &Arc<Task>) -> &ClosureSummary {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, summary| summary.task.strong_count() > 0);
            // The next scan waits for as many insertions as this one kept.
            self.0.reserve(self.0.len());
        }
        self.0.entry(Arc::as_ptr(task).addr()).or_insert_with(|| {
            let blobs = task.closure.iter().zip(0..).filter_map(|(node, index)| {
                Some((compute_cache_key(&node.content.get_blob()?), index))
            });
            ClosureSummary {
                task: Arc::downgrade(task),
                blobs: blobs.collect(),
                total_bytes: task.list_input_blobs().map(|blob| blob.size).sum(),
            }
        })
    }
}

/// The download of one run's closure.
#[derive(Debug, Default)]
pub(super) struct Fetch {
    /// Downloaded from last to first. If any remain when the run ends, the last was unavailable.
    pub pending_inputs: Vec<PendingInput>,
    closure_bytes: u64,
    retry_ms: Millis,
}

impl World<'_> {
    /// Applies the workload's links, which setup does not have.
    pub(super) fn limit_links(&mut self) {
        let fleet = &self.workload.fleet;
        self.mirror_links = [Link::new(fleet.mirror_mbit_s.map(|rate| rate * MIRROR_COUNT)); 2];
        for (builder, (_, machine)) in self.builders.iter_mut().zip(fleet.list_machines()) {
            let rates = [machine.download_mbit_s, machine.upload_mbit_s];
            for (link, rate) in builder.links.iter_mut().zip(rates) {
                if rate.is_some() {
                    *link = Link::new(rate);
                }
            }
        }
    }

    /// Returns the time until the machine's link and the mirrors' have transmitted `byte_count`
    /// bytes. The links carry the fraction of a millisecond over to the next chunk.
    pub(super) fn reserve_chunk(
        &mut self,
        key: KeyIndex,
        direction: Direction,
        byte_count: u64,
    ) -> Millis {
        let links = [
            &mut self.builders[key.0 as usize].links,
            &mut self.mirror_links,
        ];
        let [machine_ms, mirror_ms] =
            links.map(|links| links[direction as usize].reserve_bytes(self.now as f64, byte_count));
        machine_ms.max(mirror_ms) as Millis
    }

    /// The same for a download from the volunteer `source`, or else from the mirrors.
    pub(super) fn reserve_download(
        &mut self,
        key: KeyIndex,
        source: Option<KeyIndex>,
        byte_count: u64,
    ) -> Millis {
        self.observer
            .count_fetched_bytes(byte_count, source.is_some());
        match source {
            None => self.reserve_chunk(key, Direction::Download, byte_count),
            Some(source) if source == key => 0,
            Some(source) => {
                let delays_ms = [(key, Direction::Download), (source, Direction::Upload)].map(
                    |(key, direction)| {
                        self.builders[key.0 as usize].links[direction as usize]
                            .reserve_bytes(self.now as f64, byte_count)
                    },
                );
                delays_ms[0].max(delays_ms[1]) as Millis
            }
        }
    }

    /// Charges a message to or from a scheduler or a replica to the machine's link, and returns the
    /// time until it is transmitted.
    pub(super) fn reserve_message(
        &mut self,
        key: KeyIndex,
        direction: Direction,
        message: &impl BorshSerialize,
    ) -> Millis {
        let byte_count = borsh::object_length(message).expect("it fits in memory");
        self.reserve_message_bytes(key, direction, byte_count)
    }

    fn reserve_message_bytes(
        &mut self,
        key: KeyIndex,
        direction: Direction,
        byte_count: usize,
    ) -> Millis {
        self.builders[key.0 as usize].links[direction as usize].reserve_scaled_bytes(
            self.now as f64,
            (MESSAGE_OVERHEAD_BYTES + byte_count) as u64,
            self.workload.get_size_factor(),
        ) as Millis
    }

    /// Returns the fetch of the inputs that the machine lacks, and schedules its first chunk after
    /// the transmission of `assignment` itself and the round trips of the requests.
    pub(super) fn start_fetch(&mut self, key: KeyIndex, assignment: &Assignment) -> Fetch {
        let builder = &mut self.builders[key.0 as usize];
        let summary = self.closure_summaries.get_summary(&assignment.task);
        let closure_bytes = summary.total_bytes;
        let mut pending_inputs: Vec<_> = summary
            .blobs
            .iter()
            .filter(|(key, _)| !builder.cache.use_blob(*key))
            .filter_map(|&(_, index)| {
                let node = &assignment.task.closure[index as usize];
                let blob = node.content.get_blob()?;
                let name_hash = FixedState::default().hash_one((&node.name, &node.output));
                Some(PendingInput::new(blob, name_hash))
            })
            .collect();
        for input in &mut pending_inputs {
            let byte_count = self.builders[key.0 as usize]
                .cache
                .compute_download_size(*input);
            self.choose_source(key, input, byte_count);
        }
        pending_inputs.sort_by_key(|input| Reverse(input.ready_at));
        // A builder gets a closure node once, and from then on its index.
        let byte_count = NODE_BYTES * pending_inputs.len()
            + size_of::<u32>() * assignment.task.closure.len()
            + NODE_BYTES * (1 + assignment.task.local_builds.len());
        let assignment_ms = self.reserve_message_bytes(key, Direction::Download, byte_count);
        let round_trip_count = pending_inputs.len().div_ceil(FETCH_CONCURRENCY) as u64;
        let lease = assignment.lease;
        self.push_event(
            assignment_ms + round_trip_count * 2 * self.options.network_latency_ms,
            Event::Fetch { key, lease },
        );
        Fetch {
            pending_inputs,
            closure_bytes,
            retry_ms: 0,
        }
    }

    /// Downloads chunks until one has to wait for a link. After the last one, starts the build.
    pub(super) fn continue_fetch(&mut self, key: KeyIndex, lease: LeaseId) {
        let outage_ms = self.get_round_trip_outage_ms(Endpoint::Machine(key), Endpoint::Mirrors);
        let mut delay_ms = 0;
        let mut parts = Vec::new();
        while delay_ms == 0 {
            let builder = &mut self.builders[key.0 as usize];
            let Some(run) = builder.runs.iter_mut().find(|run| run.lease == lease) else {
                return;
            };
            let fetch = &mut run.fetch;
            let cache = &mut builder.cache;
            let mut byte_count = 0;
            while let Some(&input) = fetch.pending_inputs.last() {
                let id = compute_cache_key(&input.blob);
                if cache.blobs.contains_key(&id) {
                    fetch.pending_inputs.pop();
                    fetch.retry_ms = 0;
                } else if byte_count < CHUNK_BYTES
                    && outage_ms == 0
                    && input.ready_at <= self.now
                    && self.mirrors.has_blob(&input.blob.id)
                {
                    let part_bytes = cache.receive_bytes(input, CHUNK_BYTES - byte_count);
                    parts.push((input.source, part_bytes));
                    byte_count += part_bytes;
                } else {
                    break;
                }
            }
            delay_ms = if byte_count > 0 {
                let delays_ms = parts
                    .drain(..)
                    .map(|(source, part_bytes)| self.reserve_download(key, source, part_bytes));
                delays_ms.max().unwrap_or(0)
            } else if let Some(input) = fetch
                .pending_inputs
                .last()
                .filter(|input| input.ready_at > self.now)
            {
                input.ready_at - self.now
            } else if fetch.pending_inputs.is_empty() {
                let max_bytes = self
                    .workload
                    .compute_cache_bytes(self.options.input_cache_gib);
                cache.evict_blobs(max_bytes.max(fetch.closure_bytes));
                return self.start_build(key, lease);
            } else if fetch.retry_ms < FETCH_FAILURE_MS {
                fetch.retry_ms += FETCH_RETRY_DELAY_MS;
                outage_ms.clamp(FETCH_RETRY_DELAY_MS, MAX_FETCH_RETRY_DELAY_MS)
            } else {
                return self.finish_run(key, lease);
            };
        }
        self.push_event(delay_ms, Event::Fetch { key, lease });
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobId;

    use super::*;

    #[test]
    fn delta_needs_a_cached_download_of_the_same_name() {
        let download_input = |cache: &mut InputCache, id_byte, name_hash| {
            let blob = BlobRef {
                id: BlobId([id_byte; 32]),
                size: 100_000,
            };
            cache.receive_bytes(PendingInput::new(blob, name_hash), u64::MAX)
        };
        let mut cache = InputCache::default();
        assert_eq!(download_input(&mut cache, 1, 7), 100_000);
        assert_eq!(download_input(&mut cache, 2, 7), 12_128);
        assert_eq!(download_input(&mut cache, 3, 8), 100_000);
        cache.evict_blobs(100_000);
        assert_eq!(download_input(&mut cache, 4, 7), 100_000);
    }
}
