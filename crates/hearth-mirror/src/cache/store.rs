//! Fills a cache's directory on demand, and evicts its least recently used blobs.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_ok};
use hearth_blob::{BlobDirectory, BlobError, get_max_stored_size};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{Registry, SizedLru};
use hearth_transfer::server::{Fill, ServerHooks};
use hearth_transfer::{
    Destination, FetchError, PlacedJob, PlacementKey, VolunteerFetcher, run_blocking,
};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::Semaphore;

use super::accounts::{Accounts, READER};
use super::cycles::get_upstream_headers;
use super::eviction::{BlobOrigin, EvictionOrder};
use super::evidence::Upstream;
use crate::preamble::fetch_blob_ref;

/// Sizes are rounded up to file system blocks.
const BLOCK_BYTES: u64 = 4096;
/// One part in this many of the space is for downloads. Reserving it apart means that a request
/// for a blob that does not exist evicts nothing.
const DOWNLOAD_SPACE_DIVISOR: u64 = 4;
/// Small downloads have one part in this many besides, so that none waits behind a large one. At least
/// the second number of them fit.
const SMALL_DOWNLOAD_SPACE_DIVISOR: u64 = 64;
const MIN_SMALL_DOWNLOAD_COUNT: u32 = 4;
/// For each [`DownloadQueue`].
const MAX_ACTIVE_DOWNLOAD_COUNT: usize = 128;
const MAX_QUEUED_DOWNLOAD_COUNT: usize = 20_000;
/// A delta base is fetched when this many responses have lacked it, among the latest bases of the second number.
const MIN_BASE_MISS_COUNT: u32 = 3;
const MAX_MISSED_BASE_COUNT: u64 = 1024;
/// With this many downloads, their sources are congested, and no base is fetched.
const CONGESTED_DOWNLOAD_COUNT: usize = 32;
/// For how long after a failed write the cache reports itself unhealthy.
const WRITE_ERROR_LIFETIME: Duration = Duration::from_secs(30);

type Download = Shared<BoxFuture<'static, Fill>>;

/// Admits downloads in the order of their arrival.
struct DownloadQueue {
    slots: Semaphore,
    blocks: Semaphore,
    max_block_count: u32,
}

impl DownloadQueue {
    fn new(max_bytes: u64) -> Self {
        let max_block_count = u32::try_from(max_bytes / BLOCK_BYTES).unwrap_or(u32::MAX);
        Self {
            slots: Semaphore::new(MAX_ACTIVE_DOWNLOAD_COUNT),
            blocks: Semaphore::new(max_block_count as usize),
            max_block_count,
        }
    }
}

pub(super) struct CacheStore {
    directory: BlobDirectory,
    fetcher: VolunteerFetcher,
    /// Without it, a request must state the blob's size.
    upstream: Option<Upstream>,
    /// Without them, every client may start any download.
    accounts: Option<Arc<Accounts>>,
    /// After this the client is told to ask again.
    hold_duration: Duration,
    max_stored_bytes: u64,
    usage: Mutex<EvictionOrder>,
    /// Keyed by size too, so that a client with a wrong size fails only its own request.
    downloads: Mutex<HashMap<BlobRef, Download>>,
    /// The number of responses that have lacked each delta base. Every entry has the size 1.
    base_miss_counts: Mutex<SizedLru<BlobRef, u32>>,
    small_queue: DownloadQueue,
    large_queue: DownloadQueue,
    download_count: Counter,
    refused_count: Counter,
    stored_bytes: Gauge,
    /// The latest failed write that no eviction could remedy, with its time.
    write_error: Mutex<Option<(Instant, io::ErrorKind)>>,
}

impl CacheStore {
    pub(super) fn open(
        directory: BlobDirectory,
        fetcher: VolunteerFetcher,
        upstream: Option<Upstream>,
        accounts: Option<Arc<Accounts>>,
        max_bytes: u64,
        hold_duration: Duration,
    ) -> std::io::Result<Arc<Self>> {
        let download_bytes = max_bytes / DOWNLOAD_SPACE_DIVISOR;
        let small_download_bytes = max_bytes / SMALL_DOWNLOAD_SPACE_DIVISOR;
        let store = Self {
            directory,
            fetcher,
            upstream,
            accounts,
            hold_duration,
            max_stored_bytes: max_bytes - download_bytes - small_download_bytes,
            usage: Mutex::default(),
            downloads: Mutex::default(),
            base_miss_counts: Mutex::default(),
            small_queue: DownloadQueue::new(small_download_bytes),
            large_queue: DownloadQueue::new(download_bytes),
            download_count: Counter::default(),
            refused_count: Counter::default(),
            stored_bytes: Gauge::default(),
            write_error: Mutex::default(),
        };
        let mut ids = store.directory.list_ids()?;
        ids.sort_by_cached_key(|&id| {
            store
                .directory
                .get_path(id)
                .metadata()
                .and_then(|file| file.modified())
                .ok()
        });
        for id in ids {
            store.admit_blob(id, BlobOrigin::Upstream);
        }
        Ok(Arc::new(store))
    }

    pub(super) fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "downloads",
            "Blobs fetched from upstream",
            self.download_count.clone(),
        );
        registry.register(
            "refused_downloads",
            "Requests that started no download because their operator had no credit",
            self.refused_count.clone(),
        );
        registry.register(
            "stored_bytes",
            "Disk space of the stored blobs",
            self.stored_bytes.clone(),
        );
    }

    /// Accounts for a new file and deletes others to free space. Returns the file's size. This blocks.
    pub(super) fn admit_blob(&self, id: BlobId, origin: BlobOrigin) -> u64 {
        let Ok(metadata) = self.directory.get_path(id).metadata() else {
            return 0;
        };
        self.usage
            .lock()
            .insert_blob(id, metadata.len().next_multiple_of(BLOCK_BYTES), origin);
        self.evict_blobs(|_| self.max_stored_bytes);
        metadata.len()
    }

    /// Deletes the least recently used blobs beyond `compute_limit` of the stored size, and returns
    /// their number. This blocks.
    pub(super) fn evict_blobs(&self, compute_limit: impl FnOnce(u64) -> u64) -> usize {
        let evicted = {
            let mut usage = self.usage.lock();
            let max_bytes = compute_limit(usage.get_total_size());
            let evicted = usage.evict_blobs(max_bytes);
            self.stored_bytes.set(usage.get_total_size() as i64);
            evicted
        };
        for &id in &evicted {
            if let Err(error) = self.directory.remove(id) {
                tracing::warn!(%error, "cannot delete an evicted blob");
            }
        }
        evicted.len()
    }

    /// Evicts blobs if `error` shows that the disk has no space for `byte_count` bytes, and otherwise
    /// fails the health check. Returns the answer for the reader. This blocks.
    fn handle_write_error(&self, error: &io::Error, byte_count: u64) -> Fill {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        if matches!(error.kind(), StorageFull | QuotaExceeded)
            && self.evict_blobs(|stored_bytes| stored_bytes.saturating_sub(byte_count)) > 0
        {
            return Fill::Pending;
        }
        tracing::error!(%error, "cannot store a blob");
        *self.write_error.lock() = Some((Instant::now(), error.kind()));
        Fill::Refused
    }

    pub(super) fn check_health(&self) -> Result<(), String> {
        match *self.write_error.lock() {
            Some((time, kind)) if time.elapsed() < WRITE_ERROR_LIFETIME => {
                Err(format!("a disk operation failed: {kind}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the download of `blob`, or starts one that outlives the request.
    fn join_download(
        self: &Arc<Self>,
        blob: BlobRef,
        placement: PlacementKey,
    ) -> Result<Download, Fill> {
        let mut downloads = self.downloads.lock();
        if let Some(download) = downloads.get(&blob) {
            return Ok(download.clone());
        } else if downloads.len() >= MAX_QUEUED_DOWNLOAD_COUNT {
            return Err(Fill::Pending);
        }
        let max_bytes = get_max_stored_size(blob.size);
        let block_count = u32::try_from(max_bytes.div_ceil(BLOCK_BYTES))
            .ok()
            .filter(|count| *count <= self.large_queue.max_block_count)
            .ok_or(Fill::Missing)?;
        let reservation = self
            .accounts
            .as_ref()
            .map(|accounts| accounts.reserve_fill(max_bytes).ok_or(Fill::Refused))
            .transpose()
            .inspect_err(|_| _ = self.refused_count.inc())?;
        self.fetcher
            .fallback
            .set_blob_headers(blob, Some(get_upstream_headers()));
        let store = self.clone();
        let task = tokio::spawn(async move {
            let result = store.download_blob(blob, placement, block_count).await;
            store.fetcher.fallback.set_blob_headers(blob, None);
            if let Some(reservation) = reservation {
                reservation.settle_fill(result.ok(), store.fetcher.fallback.take_received_bytes());
            }
            store.downloads.lock().remove(&blob);
            result.err().unwrap_or(Fill::Done)
        });
        let download = task.map(|result| result.unwrap_or(Fill::Missing));
        Ok(downloads
            .entry(blob)
            .or_insert(download.boxed().shared())
            .clone())
    }

    /// Starts one download of a delta `base` that several readers have, so that later ones get deltas.
    pub(super) fn record_base_miss(self: &Arc<Self>, base: BlobRef, placement: PlacementKey) {
        if self.downloads.lock().len() >= CONGESTED_DOWNLOAD_COUNT {
            return;
        }
        let mut counts = self.base_miss_counts.lock();
        let miss_count = counts.remove(&base).unwrap_or(0).saturating_add(1);
        counts.insert(base, miss_count, 1);
        counts.evict_entries(MAX_MISSED_BASE_COUNT, |_| true);
        drop(counts);
        // After a refusal the next miss tries again, since its reader may have credit.
        if miss_count == MIN_BASE_MISS_COUNT && self.join_download(base, placement).is_err() {
            self.base_miss_counts.lock().insert(base, miss_count - 1, 1);
        }
    }

    async fn wait_for_download(self: &Arc<Self>, blob: BlobRef, placement: PlacementKey) -> Fill {
        let download = match self.join_download(blob, placement) {
            Ok(download) => download,
            Err(fill) => return fill,
        };
        tokio::time::timeout(self.hold_duration, download)
            .await
            .unwrap_or(Fill::Pending)
    }

    /// Returns the number of bytes that it stored.
    async fn download_blob(
        self: &Arc<Self>,
        blob: BlobRef,
        placement: PlacementKey,
        block_count: u32,
    ) -> Result<u64, Fill> {
        // The previous download may have ended just after the request looked.
        if self.directory.contains(blob.id) {
            return Ok(0);
        }
        let queue = if block_count <= self.small_queue.max_block_count / MIN_SMALL_DOWNLOAD_COUNT {
            &self.small_queue
        } else {
            &self.large_queue
        };
        let _slot = queue.slots.acquire().await;
        let _blocks = queue.blocks.acquire_many(block_count).await;
        let job = PlacedJob {
            blob,
            placement,
            destination: Destination::Directory(self.directory.clone()),
            base: None,
        };
        if let Err(error) = self.fetcher.fetch_many(vec![job], |_| {}).await {
            if let FetchError::Destination {
                source: BlobError::Io(error),
                ..
            } = error
            {
                let store = self.clone();
                let byte_count = u64::from(block_count) * BLOCK_BYTES;
                return Err(
                    run_blocking(move || store.handle_write_error(&error, byte_count)).await,
                );
            }
            tracing::debug!(%error, "cannot fill the cache");
            self.upstream.iter().for_each(Upstream::report_failure);
            return Err(if error.is_pending() || error.is_busy() {
                Fill::Pending
            } else {
                Fill::Missing
            });
        }
        self.download_count.inc();
        let store = self.clone();
        let origin = if self.fetcher.list.has_fill_source(placement) {
            BlobOrigin::OtherCache
        } else {
            BlobOrigin::Upstream
        };
        Ok(run_blocking(move || store.admit_blob(blob.id, origin)).await)
    }

    /// Reads the size from an upstream header, for a plain HTTP client that did not state it.
    async fn find_blob_ref(&self, id: BlobId) -> Option<BlobRef> {
        let upstream = self.upstream.as_ref()?;
        let urls = Some(upstream.get_urls()).filter(|urls| !urls.is_empty())?;
        let requests = urls
            .iter()
            .map(|url| fetch_blob_ref(&upstream.http, url, id, get_upstream_headers()).boxed());
        select_ok(requests).await.ok().map(|(blob, _)| blob)
    }
}

pub(super) struct CacheHooks(pub(super) Arc<CacheStore>);

impl ServerHooks for CacheHooks {
    fn fill_blob(
        &self,
        id: BlobId,
        size: Option<u64>,
        placement: Option<PlacementKey>,
    ) -> BoxFuture<'_, Fill> {
        Box::pin(async move {
            // A fill in progress may be waiting for the cache that sent such a request.
            if self.0.accounts.is_some() && READER.try_get().is_err() {
                return Fill::Refused;
            }
            let blob = match size {
                Some(size) => Some(BlobRef { id, size }),
                None => self.0.find_blob_ref(id).await,
            };
            let placement = placement.unwrap_or_else(|| PlacementKey::from_blob(id));
            match blob {
                Some(blob) => self.0.wait_for_download(blob, placement).await,
                None => Fill::Missing,
            }
        })
    }

    fn report_corruption(&self, id: BlobId) {
        self.0.usage.lock().remove_blob(id);
    }

    fn record_use(&self, id: BlobId) {
        self.0.usage.lock().record_use(id);
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::{Durability, Tree};
    use hearth_transfer::{Fetcher, Source};

    use super::*;

    #[tokio::test]
    async fn the_bytes_of_a_failed_fill_count_against_the_monthly_limit() {
        let root = tempfile::tempdir().unwrap();
        let [upstream, directory] = ["upstream", "cache"]
            .map(|name| BlobDirectory::open(root.path().join(name), Durability::Unsynced).unwrap());
        let contents = Vec::from_iter(rand::random_iter::<u8>().take(2_000_000));
        let blob = upstream
            .insert_nar(&Tree::from_contents(contents).to_nar())
            .unwrap();
        let mut stored = std::fs::read(upstream.get_path(blob.id)).unwrap();
        *stored.last_mut().unwrap() ^= 1;
        std::fs::write(upstream.get_path(blob.id), stored).unwrap();
        let limits = crate::cache::VolunteerLimits {
            max_bytes: 1 << 30,
            memory_cache_bytes: 0,
            max_monthly_bytes: 5_000_000,
        };
        let accounts = Accounts::open(root.path().join("usage"), limits).ok();
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let sources = vec![Source::parse(upstream.get_root().to_str().unwrap())];
        let fetcher = VolunteerFetcher::from_fallback(Fetcher::new(http, sources));
        let hold_duration = Duration::from_secs(60);
        let store =
            CacheStore::open(directory, fetcher, None, accounts, 1 << 30, hold_duration).unwrap();
        for is_refusal_expected in [false, false, true] {
            let download = store.wait_for_download(blob, PlacementKey::from_blob(blob.id));
            let fill = READER.scope(hearth_core::OperatorId(0), download);
            assert_eq!(matches!(fill.await, Fill::Refused), is_refusal_expected);
        }
    }

    #[tokio::test]
    async fn a_base_is_fetched_for_the_first_reader_with_credit_after_its_third_miss() {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let limits = crate::cache::VolunteerLimits {
            max_bytes: 1 << 30,
            memory_cache_bytes: 0,
            max_monthly_bytes: 1 << 30,
        };
        let accounts = Accounts::open(root.path().join("usage"), limits).ok();
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let fetcher = VolunteerFetcher::from_fallback(Fetcher::new(http, Vec::new()));
        let store =
            CacheStore::open(directory, fetcher, None, accounts, 1 << 30, Duration::ZERO).unwrap();
        let base = BlobRef::from_nar(b"base");
        let record_miss = || store.record_base_miss(base, PlacementKey::from_blob(base.id));
        // A request without a reader has no credit.
        (0..2 * MIN_BASE_MISS_COUNT).for_each(|_| record_miss());
        assert!(store.downloads.lock().is_empty());
        READER.sync_scope(hearth_core::OperatorId(0), record_miss);
        assert!(store.downloads.lock().contains_key(&base));
    }

    #[tokio::test]
    async fn a_full_disk_evicts_blobs_and_then_fails_the_health_check() {
        let root = tempfile::tempdir().unwrap();
        let [(upstream, new_blob), (directory, old_blob)] = ["upstream", "cache"].map(|name| {
            let directory =
                BlobDirectory::open(root.path().join(name), Durability::Unsynced).unwrap();
            let blob =
                directory.insert_nar(&Tree::from_contents(name.as_bytes().to_vec()).to_nar());
            (directory, blob.unwrap())
        });
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let sources = vec![Source::parse(upstream.get_root().to_str().unwrap())];
        let fetcher = VolunteerFetcher::from_fallback(Fetcher::new(http, sources));
        let directory = directory.with_reserve(1 << 60);
        let hold_duration = Duration::from_secs(60);
        let store =
            CacheStore::open(directory, fetcher, None, None, 1 << 20, hold_duration).unwrap();
        let placement = PlacementKey::from_blob(new_blob.id);
        assert!(matches!(
            store.wait_for_download(new_blob, placement).await,
            Fill::Pending
        ));
        assert!(!store.directory.contains(old_blob.id) && store.check_health().is_ok());
        assert!(matches!(
            store.wait_for_download(new_blob, placement).await,
            Fill::Refused
        ));
        assert!(store.check_health().is_err());
    }
}
