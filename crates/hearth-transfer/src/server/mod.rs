//! The blob routes that mirrors, caches, peers and log replicas share.

mod admission;
mod assignment;
mod client_limit;
mod deferral;
mod deltas;
mod local_copy;
mod receiver;
mod repeats;
mod response_limit;
mod routes;
mod saved_uploads;
mod single_request;
mod unreadable_blobs;

use std::ops::Range;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::StatusCode;
use axum::routing::get;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{BlobDirectory, BlobError, ReadFailure};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{HttpError, Registry, ResponseBudget};
use prometheus_client::metrics::counter::Counter;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::OwnedSemaphorePermit;

use crate::tasks::Workload;
use crate::{BATCH_PATH, PlacementKey};
pub use admission::limit_downloads;
pub use client_limit::{ClientLimit, Direction, RequestGuard};
pub use deferral::defer_installs;
use deltas::DeltaEncoder;
use local_copy::{LocalCopy, Part, ReadMode};
pub use receiver::{BlobReceiver, ChunkedUpload};
pub use routes::BlobPath;
pub use single_request::{check_stored_size, convert_upload_error, discard_body, receive_blob};
pub use unreadable_blobs::retry_unreadable_blobs;

/// The route of one blob. Merge a `PUT` handler with this path into [`BlobServer::create_router`].
pub const BLOB_ROUTE: &str = "/blobs/{shard}/{id}";
/// The NAR size that the client expects, which a cache needs to fetch the blob.
pub(crate) const SIZE_HEADER: &str = "hearth-size";
/// Stored blobs up to this size are read and cached whole, and larger ones by the frame.
const MAX_CACHED_BLOB_BYTES: u64 = 1 << 20;
/// Further requests get 429. It allows 3,584 slow readers of large blobs.
const MAX_RESPONSE_MEMORY_BYTES: u64 = 4 << 30;
/// Responses take at most one part in this many of the machine's memory, and of the descriptors.
const MEMORY_DIVISOR: u64 = 4;
const DESCRIPTOR_DIVISOR: u64 = 8;
/// The memory that one cache entry takes besides its bytes.
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 128;

/// The result of [`ServerHooks::fill_blob`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fill {
    /// The directory now holds the blob.
    Done,
    /// A download or an upload continues, and the client should ask again.
    Pending,
    /// The node downloads nothing for this client now, which should ask another source.
    Refused,
    Missing,
}

/// What a node adds to plain serving.
#[allow(unused_variables)]
pub trait ServerHooks: Send + Sync + 'static {
    /// Called for a `GET` of a blob that is not in the directory. `size` and `placement` are the
    /// client's claims.
    fn fill_blob(
        &self,
        id: BlobId,
        size: Option<u64>,
        placement: Option<PlacementKey>,
    ) -> BoxFuture<'_, Fill> {
        Box::pin(async { Fill::Missing })
    }

    /// Returns whether the node has moved `id` out of the directory, and does not know that copy to be lost.
    fn is_offloaded(&self, id: BlobId) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    /// Called after a corrupt or unreadable copy was removed from the directory, or that failed.
    fn report_corruption(&self, id: BlobId) {}

    /// Called each time that a blob is served.
    fn record_use(&self, id: BlobId) {}
}

impl ServerHooks for () {}

#[derive(Clone, PartialEq, Eq, Hash)]
enum CacheKey {
    /// All of a small blob.
    Blob(BlobId),
    /// The checksum tells apart copies of a blob that are compressed differently.
    Frame {
        id: BlobId,
        frame_index: usize,
        checksum: u32,
    },
}

#[derive(Clone)]
struct StoredSizeWeighter;

impl Weighter<CacheKey, Bytes> for StoredSizeWeighter {
    fn weight(&self, _: &CacheKey, stored: &Bytes) -> u64 {
        stored.len() as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

/// A response reserves [`MAX_CACHED_BLOB_BYTES`] for each file that it keeps open, so one limit bounds
/// both the memory and the descriptors.
fn compute_response_limit() -> u64 {
    let machine = rustix::system::sysinfo();
    let machine_bytes = machine.totalram * u64::from(machine.mem_unit);
    let file_count = hearth_io::fs::raise_open_file_limit() / DESCRIPTOR_DIVISOR;
    MAX_RESPONSE_MEMORY_BYTES
        .min(machine_bytes / MEMORY_DIVISOR)
        .min(file_count.saturating_mul(MAX_CACHED_BLOB_BYTES))
}

/// A blob that is ready to be sent.
enum OpenBlob {
    /// Every checksum has passed.
    Memory(Bytes),
    Disk(Arc<LocalCopy>),
}

impl OpenBlob {
    fn get_size(&self) -> u64 {
        match self {
            Self::Memory(stored) => stored.len() as u64,
            Self::Disk(copy) => copy.get_size(),
        }
    }
}

/// Serves a [`BlobDirectory`]. Each frame passes its checksum before any byte of it is sent.
pub struct BlobServer {
    directory: BlobDirectory,
    hooks: Arc<dyn ServerHooks>,
    cache: Cache<CacheKey, Bytes, StoredSizeWeighter>,
    /// The responses that are being assembled or sent.
    response_budget: ResponseBudget,
    deltas: Option<Arc<DeltaEncoder>>,
    delta_saved_bytes: Counter,
    served_count: Counter,
    served_bytes: Counter,
    missing_count: Counter,
    corrupt_count: Counter,
}

impl BlobServer {
    /// `cache_bytes` bounds the memory that holds recently served blobs. `Arc::new(())` is the
    /// empty set of hooks.
    pub fn new(
        directory: BlobDirectory,
        cache_bytes: u64,
        hooks: Arc<dyn ServerHooks>,
    ) -> Arc<Self> {
        Self::with_encoder(directory, cache_bytes, hooks, None)
    }

    /// As [`Self::new`], for a server that also computes deltas, on up to half of the cores. Their
    /// cache takes a quarter of `cache_bytes` in addition.
    pub fn with_deltas(
        directory: BlobDirectory,
        cache_bytes: u64,
        hooks: Arc<dyn ServerHooks>,
    ) -> Arc<Self> {
        let encoder = Arc::new(DeltaEncoder::new(cache_bytes / 4));
        Self::with_encoder(directory, cache_bytes, hooks, Some(encoder))
    }

    fn with_encoder(
        directory: BlobDirectory,
        cache_bytes: u64,
        hooks: Arc<dyn ServerHooks>,
        deltas: Option<Arc<DeltaEncoder>>,
    ) -> Arc<Self> {
        let estimated_count = (cache_bytes / (32 << 10)) as usize + 1;
        Arc::new(Self {
            directory,
            hooks,
            cache: Cache::with_weighter(estimated_count, cache_bytes, StoredSizeWeighter),
            response_budget: ResponseBudget::new(compute_response_limit()),
            deltas,
            delta_saved_bytes: Counter::default(),
            served_count: Counter::default(),
            served_bytes: Counter::default(),
            missing_count: Counter::default(),
            corrupt_count: Counter::default(),
        })
    }

    /// Routes `GET`, with an optional single range, and `HEAD` of [`BLOB_ROUTE`], and batches.
    pub fn create_router(self: &Arc<Self>) -> Router {
        Router::new()
            .route(BLOB_ROUTE, get(routes::get_blob).head(routes::probe_blob))
            .route(BATCH_PATH, get(routes::get_batch))
            .with_state(self.clone())
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "blobs_served",
                "Blobs and ranges served",
                &self.served_count,
            ),
            (
                "blob_served_bytes",
                "Stored bytes passed to connections",
                &self.served_bytes,
            ),
            (
                "delta_saved_bytes",
                "Stored bytes of the frames sent as deltas, less the deltas' bytes",
                &self.delta_saved_bytes,
            ),
            (
                "blobs_missing",
                "Requests for blobs that are not held",
                &self.missing_count,
            ),
            (
                "blobs_corrupt",
                "Own copies found damaged and removed",
                &self.corrupt_count,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
    }

    /// The memory that recently served blobs and deltas take.
    pub fn get_cache_bytes(&self) -> u64 {
        let delta_bytes = self.deltas.as_deref().map(DeltaEncoder::get_cache_bytes);
        self.cache.weight() + delta_bytes.unwrap_or(0)
    }

    /// Frees the cached blobs, and the deltas if none was requested since the previous call.
    pub fn clear_cache(&self) {
        self.cache.clear();
        if let Some(encoder) = &self.deltas {
            encoder.clear_idle_caches();
        }
    }

    /// Returns whether the copy on disk looks intact, as a `HEAD` request does.
    pub async fn probe_blob(self: &Arc<Self>, id: BlobId) -> bool {
        matches!(self.open_blob(id).await, Ok(Some(_)))
    }

    /// Hashes the whole copy on disk, and discards and reports it if it is corrupt or unreadable.
    /// This blocks.
    pub fn scrub_blob(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        let result = self.directory.verify(id);
        if let Err(error) = &result {
            let failure = self.directory.discard_damaged(id, error);
            if !matches!(failure, Ok(ReadFailure::Absent | ReadFailure::Unavailable)) {
                tracing::warn!(%error, "discarding a damaged copy");
                self.corrupt_count.inc();
                self.hooks.report_corruption(id);
                failure?;
            }
        }
        result
    }

    fn reserve_memory(
        &self,
        size: u64,
        is_streamed: bool,
    ) -> Result<OwnedSemaphorePermit, HttpError> {
        let budget = &self.response_budget;
        budget.reserve_bytes(size, is_streamed).ok_or_else(|| {
            let message = format!("unsent responses hold {} bytes", budget.get_max_bytes());
            HttpError::new(StatusCode::TOO_MANY_REQUESTS, message)
        })
    }

    /// Opens the blob, and lets the hooks supply it if it is missing or damaged.
    async fn find_blob(
        self: &Arc<Self>,
        id: BlobId,
        size: Option<u64>,
        placements: &str,
    ) -> Result<OpenBlob, HttpError> {
        let mut blob = match self.cache.get(&CacheKey::Blob(id)) {
            Some(stored) => Some(OpenBlob::Memory(stored)),
            None => self.open_blob(id).await?,
        };
        if blob.is_none() {
            let placement = PlacementKey::parse_header(placements, 0);
            let fill = self.hooks.fill_blob(id, size, placement).await;
            if fill == Fill::Done {
                blob = self.open_blob(id).await?;
            }
            match fill {
                Fill::Done if blob.is_some() => {}
                // Another fill may have evicted the blob already.
                Fill::Done | Fill::Pending => {
                    return Err(HttpError::new(
                        StatusCode::ACCEPTED,
                        "the blob is being received",
                    ));
                }
                Fill::Refused => {
                    return Err(HttpError::overloaded(format!(
                        "blob {id} is not stored, and is not downloaded for this client now"
                    )));
                }
                Fill::Missing => {}
            }
        }
        match blob {
            Some(_) => self.hooks.record_use(id),
            None => drop(self.missing_count.inc()),
        }
        // Without a body, the client can reuse the connection without reading anything.
        blob.ok_or_else(|| HttpError::not_found(""))
    }

    /// [`Self::find_blob`] for a batch, in at most two trips to a blocking thread.
    async fn find_small_blobs(
        self: &Arc<Self>,
        blobs: &[BlobRef],
        placements: &str,
    ) -> Vec<Option<Bytes>> {
        let mut entries: Vec<_> = blobs
            .iter()
            .map(|blob| self.cache.get(&CacheKey::Blob(blob.id)))
            .collect();
        let list_missing = |entries: &[Option<Bytes>]| -> Vec<(usize, BlobRef)> {
            blobs
                .iter()
                .copied()
                .enumerate()
                .filter(|&(index, _)| entries[index].is_none())
                .collect()
        };
        self.read_small_blobs(list_missing(&entries), &mut entries)
            .await;
        let fills = list_missing(&entries)
            .into_iter()
            .map(|(index, blob)| async move {
                let placement = PlacementKey::parse_header(placements, index);
                (self
                    .hooks
                    .fill_blob(blob.id, Some(blob.size), placement)
                    .await
                    == Fill::Done)
                    .then_some((index, blob))
            });
        let filled = join_all(fills).await.into_iter().flatten().collect();
        self.read_small_blobs(filled, &mut entries).await;
        entries
    }

    async fn read_small_blobs(
        self: &Arc<Self>,
        blobs: Vec<(usize, BlobRef)>,
        entries: &mut [Option<Bytes>],
    ) {
        let mut slow_blobs = Vec::new();
        for (index, blob) in blobs {
            match self.load_blob(blob.id, ReadMode::PageCacheOnly) {
                Ok(OpenBlob::Memory(stored)) => entries[index] = Some(stored),
                Err(error) if !error.is_not_found() => slow_blobs.push((index, blob)),
                _ => {}
            }
        }
        if slow_blobs.is_empty() {
            return;
        }
        let server = self.clone();
        let read = move |(index, blob): (usize, BlobRef)| match server.read_blob(blob.id) {
            Ok(Some(OpenBlob::Memory(stored))) => Some((index, stored)),
            _ => None,
        };
        let read_all = || Vec::from_iter(slow_blobs.into_iter().filter_map(read));
        for (index, stored) in Workload::Disk.run(read_all).await {
            entries[index] = Some(stored);
        }
    }

    async fn open_blob(self: &Arc<Self>, id: BlobId) -> Result<Option<OpenBlob>, HttpError> {
        match self.load_blob(id, ReadMode::PageCacheOnly) {
            Ok(blob) => Ok(Some(blob)),
            Err(error) if error.is_not_found() => Ok(None),
            Err(_) => {
                let server = self.clone();
                Workload::Disk.run(move || server.read_blob(id)).await
            }
        }
    }

    /// Opens the copy on disk. A small one is checked in full.
    fn load_blob(&self, id: BlobId, mode: ReadMode) -> Result<OpenBlob, BlobError> {
        let copy = LocalCopy::open(&self.directory, id, mode)?;
        if copy.get_size() > MAX_CACHED_BLOB_BYTES {
            return Ok(OpenBlob::Disk(Arc::new(copy)));
        }
        let stored = copy.read_all(mode)?;
        self.cache.insert(CacheKey::Blob(id), stored.clone());
        Ok(OpenBlob::Memory(stored))
    }

    /// [`Self::load_blob`], with a damaged copy removed and treated as missing. This blocks.
    fn read_blob(&self, id: BlobId) -> Result<Option<OpenBlob>, HttpError> {
        let result = self.load_blob(id, ReadMode::Blocking);
        match result.inspect_err(|error| self.remove_if_corrupt(id, error)) {
            Ok(blob) => Ok(Some(blob)),
            Err(BlobError::Corrupt { .. }) => Ok(None),
            Err(error) if error.is_not_found() => Ok(None),
            Err(_) if matches!(self.directory.get_path(id).try_exists(), Ok(false)) => Ok(None),
            Err(error) => {
                tracing::warn!(%error, "cannot read a blob");
                Err(HttpError::unavailable(format!("cannot read blob {id}")))
            }
        }
    }

    fn remove_if_corrupt(&self, id: BlobId, error: &BlobError) {
        // The file may have been replaced since the failed read, so it is judged again.
        if ReadFailure::from_error(error) != ReadFailure::Absent {
            let _ = self.scrub_blob(id);
        }
    }

    /// A damaged frame ends the body early, and the client resumes elsewhere.
    fn stream_range(self: Arc<Self>, id: BlobId, copy: Arc<LocalCopy>, range: Range<u64>) -> Body {
        let parts = futures::stream::iter(copy.list_parts(range));
        let served_bytes = self.served_bytes.clone();
        let chunks = parts.then(move |part| self.clone().read_part(id, copy.clone(), part));
        Body::from_stream(
            chunks.inspect_ok(move |chunk| _ = served_bytes.inc_by(chunk.len() as u64)),
        )
    }

    async fn read_part(
        self: Arc<Self>,
        id: BlobId,
        copy: Arc<LocalCopy>,
        part: Part,
    ) -> Result<Bytes, BlobError> {
        let key = copy.get_cache_key(&part);
        let range = part.range.clone();
        if let Some(frame) = key.as_ref().and_then(|key| self.cache.get(key)) {
            return Ok(frame.slice(range));
        }
        let enclosing = match copy.read_enclosing(&part, ReadMode::PageCacheOnly) {
            Ok(enclosing) => enclosing,
            Err(_) => {
                let server = self.clone();
                let read = move || {
                    copy.read_enclosing(&part, ReadMode::Blocking)
                        .inspect_err(|error| server.remove_if_corrupt(id, error))
                };
                Workload::Disk.run(read).await?
            }
        };
        if let Some(key) = key {
            self.cache.insert(key, enclosing.clone());
        }
        Ok(enclosing.slice(range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streamed_responses_leave_memory_for_small_ones() {
        let root = tempfile::tempdir().unwrap();
        let directory =
            BlobDirectory::open(root.path(), hearth_blob::Durability::Unsynced).unwrap();
        let server = BlobServer::new(directory, 0, Arc::new(()));
        let reserve_stream = || server.reserve_memory(MAX_CACHED_BLOB_BYTES, true).ok();
        let permits = Vec::from_iter(std::iter::from_fn(reserve_stream));
        assert!(!permits.is_empty());
        assert!(server.reserve_memory(MAX_CACHED_BLOB_BYTES, false).is_ok());
    }
}
