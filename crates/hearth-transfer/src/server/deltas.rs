//! Computes frame deltas on demand, in bounded CPU time and memory, and caches them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{BaseIndex, BlobError};
use hearth_core::BlobId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use super::local_copy::{LocalCopy, Part, ReadMode};
use super::repeats::RepeatScanner;
use super::{BlobServer, CACHE_ENTRY_OVERHEAD_BYTES};
use crate::run_blocking;
use crate::tasks::{Workload, join_task};

/// Indexing a base reads all of it.
const MAX_BASE_BYTES: u64 = 4 << 30;
const BASE_INDEX_CACHE_BYTES: u64 = 128 << 20;
/// Each thread needs about 20 MiB.
const MAX_THREAD_COUNT: usize = 16;
/// A thread computes this many in about half of [`COMPUTE_TIMEOUT`].
const QUEUED_FRAMES_PER_THREAD: usize = 40;
/// After this the stored frame is sent, well before the client's stall timeout. The computation
/// continues for later requests.
const COMPUTE_TIMEOUT: Duration = Duration::from_secs(2);
/// The frames that one response computes at once.
const READ_AHEAD_FRAME_COUNT: usize = 2;

#[derive(Clone, PartialEq, Eq, Hash)]
struct DeltaKey {
    target_id: BlobId,
    base_id: BlobId,
    frame_index: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct BaseKey {
    id: BlobId,
    /// Whether the index covers only the repeated frames.
    is_partial: bool,
}

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<DeltaKey, Option<Bytes>> for MemoryWeighter {
    fn weight(&self, _: &DeltaKey, entry: &Option<Bytes>) -> u64 {
        entry.as_ref().map_or(0, Bytes::len) as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

impl Weighter<BaseKey, Arc<BaseIndex>> for MemoryWeighter {
    fn weight(&self, _: &BaseKey, index: &Arc<BaseIndex>) -> u64 {
        index.get_memory_bytes() as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

pub(super) struct BlobPair {
    pub(super) target: Arc<LocalCopy>,
    base: LocalCopy,
    /// The frames of `base` that the receiver has.
    base_frame_indexes: Arc<[usize]>,
}

pub(super) struct DeltaEncoder {
    /// Each delta with its length prefix, or `None` if the stored frame is at least as small.
    entries: Cache<DeltaKey, Option<Bytes>, MemoryWeighter>,
    base_indexes: Cache<BaseKey, Arc<BaseIndex>, MemoryWeighter>,
    pub(super) repeats: RepeatScanner,
    thread_slots: Semaphore,
    queue_slots: Arc<Semaphore>,
    is_recently_used: AtomicBool,
}

impl DeltaEncoder {
    pub(super) fn new(cache_bytes: u64) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = (core_count / 2).clamp(1, MAX_THREAD_COUNT);
        let estimated_count = (cache_bytes / (32 << 10)) as usize + 1;
        Self {
            entries: Cache::with_weighter(estimated_count, cache_bytes, MemoryWeighter),
            // An estimate of one item gives one shard, which admits the largest index.
            base_indexes: Cache::with_weighter(1, BASE_INDEX_CACHE_BYTES, MemoryWeighter),
            repeats: RepeatScanner::new(),
            thread_slots: Semaphore::new(thread_count),
            queue_slots: Arc::new(Semaphore::new(thread_count * QUEUED_FRAMES_PER_THREAD)),
            is_recently_used: AtomicBool::new(false),
        }
    }

    pub(super) fn get_cache_bytes(&self) -> u64 {
        self.entries.weight() + self.base_indexes.weight()
    }

    /// Frees the caches unless a delta was requested since the previous call.
    pub(super) fn clear_idle_caches(&self) {
        if !self.is_recently_used.swap(false, Relaxed) {
            self.entries.clear();
            self.base_indexes.clear();
        }
    }

    /// Returns `None` if the delta saves nothing, the queue is full, or the computation fails or
    /// exceeds [`COMPUTE_TIMEOUT`]. Concurrent calls share one computation. Without `allows_wait`,
    /// a computation serves only later calls.
    async fn find_entry(
        self: Arc<Self>,
        pair: Arc<BlobPair>,
        frame_index: usize,
        allows_wait: bool,
    ) -> Option<Bytes> {
        self.is_recently_used.store(true, Relaxed);
        let key = DeltaKey {
            target_id: pair.target.get_blob().id,
            base_id: pair.base.get_blob().id,
            frame_index,
        };
        if let Some(entry) = self.entries.get(&key) {
            return entry;
        }
        let queue_slot = self.queue_slots.clone().try_acquire_owned().ok()?;
        let task = tokio::spawn(async move {
            let _queue_slot = queue_slot;
            let compute = self.compute_entry(pair, frame_index);
            self.entries
                .get_or_insert_async(&key, compute)
                .await
                .inspect_err(|error| tracing::debug!(%error, "cannot compute a delta"))
        });
        if !allows_wait {
            return None;
        }
        let result = tokio::time::timeout(COMPUTE_TIMEOUT, join_task(task)).await;
        result.ok()?.ok()?
    }

    async fn compute_entry(
        &self,
        pair: Arc<BlobPair>,
        frame_index: usize,
    ) -> Result<Option<Bytes>, BlobError> {
        let base_key = BaseKey {
            id: pair.base.get_blob().id,
            is_partial: pair.base.get_blob() == pair.target.get_blob(),
        };
        let indexed_pair = pair.clone();
        let build = self.run_step(move || {
            BaseIndex::build(&indexed_pair.base, &indexed_pair.base_frame_indexes).map(Arc::new)
        });
        let base_index = self
            .base_indexes
            .get_or_insert_async(&base_key, build)
            .await?;
        self.run_step(move || {
            let nar = pair.target.decode_frame(frame_index)?;
            let delta = base_index.encode_delta(&pair.base, frame_index, &nar)?;
            Ok(delta
                .filter(|delta| delta.len() < pair.target.index.get_frame_size(frame_index))
                .map(|delta| encode_entry(&delta)))
        })
        .await
    }

    async fn run_step<T: Send + 'static>(&self, step: impl FnOnce() -> T + Send + 'static) -> T {
        let _thread_slot = self.thread_slots.acquire().await;
        run_blocking(step).await
    }
}

/// Returns the length of `delta`, followed by it.
fn encode_entry(delta: &[u8]) -> Bytes {
    [&(delta.len() as u32).to_le_bytes(), delta].concat().into()
}

impl BlobServer {
    /// Returns `None` unless both blobs are readable and the base is within [`MAX_BASE_BYTES`].
    pub(super) async fn open_pair(&self, target_id: BlobId, base_id: BlobId) -> Option<BlobPair> {
        let directory = self.directory.clone();
        let open = move |mode| -> Result<_, BlobError> {
            let base = LocalCopy::open(&directory, base_id, mode)?;
            Ok((
                base,
                Arc::new(LocalCopy::open(&directory, target_id, mode)?),
            ))
        };
        let result = match open(ReadMode::PageCacheOnly) {
            Err(error) if !error.is_not_found() => {
                Workload::Disk.run(move || open(ReadMode::Blocking)).await
            }
            result => result,
        };
        let (base, target) = result.ok()?;
        let base_frame_indexes = if base_id == target_id {
            self.deltas.as_ref()?.repeats.find_frame_indexes(&target)?
        } else if base.get_blob().size <= MAX_BASE_BYTES {
            (0..base.index.get_frame_count()).collect()
        } else {
            return None;
        };
        Some(BlobPair {
            target,
            base,
            base_frame_indexes,
        })
    }

    /// Streams `parts` of the target, with a delta in place of each frame.
    pub(super) fn stream_deltas(
        self: Arc<Self>,
        encoder: Arc<DeltaEncoder>,
        pair: BlobPair,
        parts: Vec<Part>,
        allows_wait: bool,
    ) -> Body {
        let pair = Arc::new(pair);
        let read_part = move |part: Part| {
            let server = self.clone();
            let encoder = encoder.clone();
            let pair = pair.clone();
            async move {
                let frame_index = part.frame_index;
                let stored_size = part.range.len();
                let target = pair.target.clone();
                let read_stored = server.clone().read_part(target.get_blob().id, target, part);
                let chunks = match frame_index {
                    None => vec![read_stored.await?],
                    Some(frame_index) => {
                        match encoder.find_entry(pair, frame_index, allows_wait).await {
                            Some(entry) => vec![entry],
                            // A stored frame is a delta with zero blocks.
                            None => {
                                let stored = read_stored.await?;
                                let length = (1 + stored.len() as u32).to_le_bytes();
                                vec![[&length[..], &[0]].concat().into(), stored]
                            }
                        }
                    }
                };
                let size: usize = chunks.iter().map(Bytes::len).sum();
                server.served_bytes.inc_by(size as u64);
                server
                    .delta_saved_bytes
                    .inc_by(stored_size.saturating_sub(size) as u64);
                Ok::<_, BlobError>(futures::stream::iter(chunks).map(Ok::<_, BlobError>))
            }
        };
        let parts = futures::stream::iter(parts).map(read_part);
        Body::from_stream(parts.buffered(READ_AHEAD_FRAME_COUNT).try_flatten())
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::{BlobDirectory, Durability, Tree};

    use super::*;

    #[tokio::test]
    async fn full_queue_serves_only_cached_deltas_and_idle_caches_are_freed() {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let [base, target] = [10_000, 10_100].map(|size| {
            let mut contents = vec![0; size];
            blake3::Hasher::new().finalize_xof().fill(&mut contents);
            let nar = Tree::from_contents(contents).to_nar();
            directory.insert_nar(&nar).unwrap()
        });
        let server = BlobServer::with_deltas(directory, 1 << 20, Arc::new(()));
        let encoder = server.deltas.clone().unwrap();
        let pair = Arc::new(server.open_pair(target.id, base.id).await.unwrap());
        let find_entry = || encoder.clone().find_entry(pair.clone(), 0, true);
        assert_eq!(
            encoder.clone().find_entry(pair.clone(), 0, false).await,
            None
        );
        let entry = find_entry().await.unwrap();
        assert!(entry.len() < 200, "{}", entry.len());

        encoder.queue_slots.forget_permits(usize::MAX);
        server.clear_cache();
        assert_eq!(
            encoder.clone().find_entry(pair.clone(), 0, false).await,
            Some(entry.clone())
        );
        assert_eq!(find_entry().await, Some(entry));
        server.clear_cache();
        server.clear_cache();
        assert_eq!(server.get_cache_bytes(), 0);
        assert_eq!(find_entry().await, None);
    }
}
