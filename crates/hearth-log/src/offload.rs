//! Moves a replica's oldest blobs to an object store, and copies one back when it is requested.
//!
//! A *stub* is the header of a blob, under `offloaded/`. It says that the object was intact at the stub's
//! modification time, and the local file is removed only after it is written. It is no copy: only the
//! store's answer confirms one.
//!
//! A *marker* object tells the store from an empty mount point or another bucket. Without it the store
//! counts as down, so no stub and no local file is removed.
//!
//! An object whose last read failed is *unreadable*. It may be the last copy, so it keeps its stub and
//! is read again every minute. Meanwhile it counts as no copy, and the blob is copied from a peer.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::future::BoxFuture;
use hearth_blob::{BlobDirectory, Durability, PREAMBLE_BYTES, get_blob_path};
use hearth_core::{BlobId, NetworkId};
use hearth_io::CancellationToken;
use hearth_io::fs::ignore_not_found;
use hearth_transfer::server::{Fill, ServerHooks};
use hearth_transfer::{PlacementKey, run_blocking};
use parking_lot::Mutex;

use crate::Options;
use crate::object_storage::{ObjectStorage, check_location};

const STUB_DIRECTORY: &str = "offloaded";
pub(crate) const MARKER_KEY: &str = "blob-store";
const MARKER_CONTENT: &[u8] = b"1\n";
const MIN_EVICTION_INTERVAL: Duration = Duration::from_secs(2);
/// The reader that caused a download asks again within this time.
const MIN_LOCAL_AGE: Duration = Duration::from_secs(10);
/// A recovery that lacks space waits this long for evictions.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(3);
/// If none has ended by then, none waits for this long.
const STALL_DURATION: Duration = Duration::from_secs(30);
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const RECONCILIATION_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// An object is read and verified again after this time.
const SCRUB_INTERVAL: Duration = Duration::from_secs(30 * 24 * 60 * 60);
const CONCURRENT_VERIFICATION_COUNT: usize = 8;
const CONCURRENT_PROBE_COUNT: usize = 64;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Each blob of a request adds this to the time for all its probes. It is half of what a peer waits.
const TIMEOUT_PER_PROBE: Duration = Duration::from_millis(1);
/// A store whose marker does not answer within this time counts as down.
const MARKER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DOWNLOAD_COUNT: usize = 16;
/// A request waits this long for a download, and then gets 202.
const FILL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn open_stubs(data_directory: &Path) -> BlobDirectory {
    BlobDirectory::open_read_only(data_directory.join(STUB_DIRECTORY))
}

fn has_stubs(data_directory: &Path) -> io::Result<bool> {
    let ids = ignore_not_found(open_stubs(data_directory).list_ids())?;
    Ok(ids.is_some_and(|ids| !ids.is_empty()))
}

/// Returns the configured object store. It fails if there is none although blobs have moved to one.
pub(crate) fn open_blob_store(
    data_directory: &Path,
    options: &Options,
    network: NetworkId,
) -> anyhow::Result<Option<ObjectStorage>> {
    let Some(location) = &options.blob_store else {
        ensure!(
            !has_stubs(data_directory)?,
            "blobs of this replica are only in an object store, so set `options.blob_store` again; \
             or delete {} to copy them from the other replicas",
            data_directory.join(STUB_DIRECTORY).display()
        );
        return Ok(None);
    };
    ObjectStorage::open(location, network).map(Some)
}

/// Fails if `options.blob_store` is mistyped. A directory that does not answer, or that has received
/// blobs before, is only down.
pub(crate) async fn check_blob_store(
    data_directory: &Path,
    options: &Options,
) -> anyhow::Result<()> {
    let Some(location) = options.blob_store.clone() else {
        return Ok(());
    };
    let data_directory = data_directory.to_owned();
    let check = run_blocking(move || match check_location(&location) {
        Err(error) if !has_stubs(&data_directory)? => Err(error),
        _ => Ok(()),
    });
    tokio::time::timeout(PROBE_TIMEOUT, check)
        .await
        .unwrap_or(Ok(()))
}

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct Offloader {
    storage: ObjectStorage,
    blobs: BlobDirectory,
    stubs: BlobDirectory,
    max_local_bytes: u64,
    download_ids: Arc<Mutex<BTreeSet<BlobId>>>,
    unreadable_ids: Arc<Mutex<BTreeSet<BlobId>>>,
    /// When [`EVICTION_TIMEOUT`] was last exceeded.
    stall_time: Arc<Mutex<Option<Instant>>>,
    /// Keeps the removal of a stub from following an eviction that has replaced its object.
    eviction_lock: Arc<tokio::sync::Mutex<()>>,
    /// Keeps two reconciliations from reading the same objects.
    reconciliation_lock: Arc<tokio::sync::Mutex<()>>,
    stop: CancellationToken,
}

impl Offloader {
    /// Returns `None` without `options.blob_store`.
    pub(crate) fn open(
        blobs: &BlobDirectory,
        options: &Options,
        network: NetworkId,
        stop: CancellationToken,
    ) -> anyhow::Result<Option<Self>> {
        let Some(storage) = open_blob_store(blobs.get_root(), options, network)? else {
            return Ok(None);
        };
        Ok(Some(Self {
            storage,
            blobs: blobs.clone(),
            stubs: BlobDirectory::open_without_cleanup(
                blobs.get_root().join(STUB_DIRECTORY),
                Durability::Synced,
            )?,
            max_local_bytes: options.max_local_blob_bytes,
            download_ids: Arc::default(),
            unreadable_ids: Arc::default(),
            stall_time: Arc::default(),
            eviction_lock: Arc::default(),
            reconciliation_lock: Arc::default(),
            stop,
        }))
    }

    pub(crate) fn get_stubs(&self) -> &BlobDirectory {
        &self.stubs
    }

    /// Returns the blobs that have an unreadable object and no local file. It blocks.
    pub(crate) fn list_unreadable_ids(&self) -> BTreeSet<BlobId> {
        let mut ids = self.unreadable_ids.lock().clone();
        ids.retain(|id| !self.blobs.contains(*id));
        ids
    }

    /// As [`ObjectStorage::download_blob`], and records whether the object is readable.
    async fn download_blob(
        &self,
        id: BlobId,
        destination: Option<BlobDirectory>,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let result = self.storage.download_blob(id, destination).await;
        match &result {
            Ok(_) => self.unreadable_ids.lock().remove(&id),
            Err(error) => {
                error.is::<object_store::Error>() && self.unreadable_ids.lock().insert(id)
            }
        };
        result
    }

    /// As [`Self::has_marker`], but fails after [`MARKER_TIMEOUT`].
    pub(crate) async fn check_availability(&self) -> anyhow::Result<bool> {
        let result = tokio::time::timeout(MARKER_TIMEOUT, self.has_marker()).await;
        result.with_context(|| format!("no response within {MARKER_TIMEOUT:?}"))?
    }

    /// Returns once the store is down.
    pub(crate) async fn wait_for_outage(&self) {
        while self.check_availability().await.is_ok() {
            tokio::time::sleep(MARKER_TIMEOUT).await;
        }
    }

    /// Returns whether the store has its marker. It fails if that is absent although there are stubs.
    async fn has_marker(&self) -> anyhow::Result<bool> {
        if self.storage.has_object(MARKER_KEY).await? {
            return Ok(true);
        }
        let blobs = self.blobs.clone();
        ensure!(
            !run_blocking(move || has_stubs(blobs.get_root())).await?,
            "the store lacks the object `{MARKER_KEY}`, so it is unmounted or another one; if it is lost, \
             stop the replica and delete {} to copy its blobs from the other replicas",
            self.stubs.get_root().display()
        );
        Ok(false)
    }

    /// Confirms that the preceding responses came from the store.
    async fn check_marker(&self) -> anyhow::Result<()> {
        ensure!(
            self.has_marker().await?,
            "the store lacks the object `{MARKER_KEY}`"
        );
        Ok(())
    }

    async fn write_stub(&self, id: BlobId, header: Vec<u8>) -> anyhow::Result<()> {
        self.check_marker().await?;
        let stubs = self.stubs.clone();
        let write = move || {
            let mut file = stubs.create_temporary_file(id)?;
            file.write_all(&header)?;
            stubs.commit_file(id, file)
        };
        run_blocking(write).await?;
        self.unreadable_ids.lock().remove(&id);
        Ok(())
    }

    /// Writes the stub if the object is intact, and returns whether it is.
    async fn adopt_object(&self, id: BlobId) -> anyhow::Result<bool> {
        let Some(header) = self.download_blob(id, None).await? else {
            return Ok(false);
        };
        self.write_stub(id, header).await?;
        Ok(true)
    }

    /// Reads the whole object, and returns whether it is intact. The blob has a stub afterwards exactly
    /// if it is; without one, it is copied from a peer. Nothing else removes a stub.
    pub(crate) async fn verify_object(&self, id: BlobId) -> anyhow::Result<bool> {
        if self.adopt_object(id).await? {
            return Ok(true);
        }
        if self.stubs.get_path(id).try_exists()? {
            let _eviction = self.eviction_lock.lock().await;
            if self.adopt_object(id).await? {
                return Ok(true);
            }
            self.check_marker().await?;
            tracing::warn!(%id, "the object of a blob is missing or corrupt");
            self.stubs.remove(id)?;
        }
        Ok(false)
    }

    /// Returns those of `ids` whose objects exist now and are not unreadable. It stops at the
    /// store's first failure, and before a peer's request would time out.
    pub(crate) async fn confirm_objects(&self, mut ids: Vec<BlobId>) -> BTreeSet<BlobId> {
        let timeout = PROBE_TIMEOUT + TIMEOUT_PER_PROBE * ids.len() as u32;
        ids.retain(|id| !self.unreadable_ids.lock().contains(id));
        let probe = |id| async move {
            let key = get_blob_path(id);
            let result = tokio::time::timeout(PROBE_TIMEOUT, self.storage.has_object(&key)).await;
            Some(result.ok()?.ok()?.then_some(id))
        };
        let probes = futures::stream::iter(ids)
            .map(probe)
            .buffer_unordered(CONCURRENT_PROBE_COUNT);
        let mut probes = std::pin::pin!(probes.take_until(tokio::time::sleep(timeout)));
        let mut confirmed_ids = BTreeSet::new();
        while let Some(Some(id)) = probes.next().await {
            confirmed_ids.extend(id);
        }
        confirmed_ids
    }

    /// Returns the blobs whose stubs disagree with the listing `object_ids`, or are due for the scrub.
    fn list_unverified_ids(&self, mut object_ids: BTreeSet<BlobId>) -> io::Result<Vec<BlobId>> {
        let is_recent = |id| {
            let time = self.stubs.get_path(id).metadata().ok()?.modified().ok()?;
            self.stubs.read_blob_ref(id).ok()?;
            Some(time.elapsed().ok()? < SCRUB_INTERVAL)
        };
        let mut ids = self.stubs.list_ids()?;
        ids.retain(|id| !object_ids.remove(id) || is_recent(*id) != Some(true));
        ids.extend(object_ids.iter().filter(|id| !self.blobs.contains(**id)));
        Ok(ids)
    }

    pub(crate) async fn reconcile_stubs(&self) -> anyhow::Result<()> {
        let _reconciliation = self.reconciliation_lock.lock().await;
        if !self.has_marker().await? {
            return Ok(());
        }
        let object_ids = self.storage.list_blob_ids().await?;
        let offloader = self.clone();
        let ids = run_blocking(move || offloader.list_unverified_ids(object_ids)).await?;
        self.verify_objects(ids).await
    }

    async fn verify_objects(&self, ids: impl IntoIterator<Item = BlobId>) -> anyhow::Result<()> {
        let mut verifications = futures::stream::iter(ids)
            .map(|id| async move { (id, self.verify_object(id).await) })
            .buffer_unordered(CONCURRENT_VERIFICATION_COUNT);
        while let Some((id, result)) = verifications.next().await {
            // One unreadable object does not end the pass, but an outage does.
            if let Err(error) = result {
                self.check_marker().await?;
                tracing::warn!(%id, "cannot verify an object of the blob store: {error:#}");
            }
        }
        Ok(())
    }

    pub(crate) async fn run_reconciliation(self) {
        let mut next_time = Instant::now();
        loop {
            let result = if Instant::now() >= next_time {
                let result = self.reconcile_stubs().await;
                result.map(|()| next_time = Instant::now() + RECONCILIATION_INTERVAL)
            } else {
                let offloader = self.clone();
                let ids = run_blocking(move || offloader.list_unreadable_ids()).await;
                self.verify_objects(ids).await
            };
            if let Err(error) = result {
                tracing::warn!("cannot check the blob store: {error:#}");
            }
            tokio::time::sleep(RECONCILIATION_RETRY_INTERVAL).await;
        }
    }

    /// Returns the oldest local blobs beyond `max_local_bytes` that have at least `min_age`.
    fn list_excess_ids(&self, min_age: Duration) -> io::Result<Vec<BlobId>> {
        let mut files = Vec::new();
        for id in self.blobs.list_ids()? {
            if let Some(metadata) = ignore_not_found(self.blobs.get_path(id).metadata())? {
                let age = SystemTime::now().duration_since(metadata.modified()?);
                // A time in the future is that of a clock that was set back.
                files.push((age.unwrap_or(MIN_LOCAL_AGE), metadata.len(), id));
            }
        }
        files.sort_unstable();
        let mut byte_count = 0;
        let ids = files.into_iter().filter_map(|(age, length, id)| {
            byte_count += length;
            (byte_count > self.max_local_bytes && age >= min_age).then_some(id)
        });
        Ok(ids.collect::<Vec<_>>().into_iter().rev().collect())
    }

    /// Moves the blob to the store. It may be cancelled: the lock lasts until the move has ended, so a
    /// hung store blocks only one.
    async fn evict_blob(&self, id: BlobId) -> anyhow::Result<()> {
        let eviction = self.eviction_lock.clone().lock_owned().await;
        let offloader = self.clone();
        let task = self.stop.clone().run_until_cancelled_owned(async move {
            let _eviction = eviction;
            offloader.move_blob(id).await
        });
        let result = tokio::spawn(task).await?;
        result.context("the replica is stopping")?
    }

    async fn move_blob(&self, id: BlobId) -> anyhow::Result<()> {
        if !self.blobs.contains(id) {
            return Ok(());
        }
        if !self.has_marker().await? {
            self.storage
                .write_object(MARKER_KEY, MARKER_CONTENT)
                .await?;
        }
        // An unreadable object is overwritten, like a corrupt one.
        if !self.adopt_object(id).await.unwrap_or(false) {
            ensure!(
                self.storage.upload_blob(&self.blobs, id).await?,
                "its file is missing or corrupt"
            );
            let mut header = vec![0; PREAMBLE_BYTES];
            fs_err::File::open(self.blobs.get_path(id))?.read_exact(&mut header)?;
            self.write_stub(id, header).await?;
        }
        let blobs = self.blobs.clone();
        Ok(run_blocking(move || blobs.remove(id)).await?)
    }

    /// Evicts blobs beyond `max_local_bytes`, of any age, until `size` bytes fit above the reserve of
    /// `directory`, for at most [`EVICTION_TIMEOUT`]. Returns whether it has evicted any.
    pub(crate) async fn free_space(&self, directory: &BlobDirectory, size: u64) -> bool {
        let is_full = || directory.check_free_space(size).is_err();
        let stall_time = *self.stall_time.lock();
        if !is_full() || stall_time.is_some_and(|time| time.elapsed() < STALL_DURATION) {
            return false;
        }
        let offloader = self.clone();
        let ids = run_blocking(move || offloader.list_excess_ids(Duration::ZERO)).await;
        let mut has_evicted = false;
        let deadline = tokio::time::Instant::now() + EVICTION_TIMEOUT;
        for id in ids.into_iter().flatten().take_while(|_| is_full()) {
            let Ok(result) = tokio::time::timeout_at(deadline, self.evict_blob(id)).await else {
                *self.stall_time.lock() = (!has_evicted).then(Instant::now);
                break;
            };
            has_evicted |= result.is_ok();
        }
        has_evicted
    }

    /// Evicts nothing until `is_allowed`, or [`Self::free_space`] has.
    pub(crate) async fn run_eviction(self, is_allowed: impl Fn() -> bool) {
        let has_evicted = async || {
            let blobs = self.blobs.clone();
            run_blocking(move || has_stubs(blobs.get_root()).unwrap_or(false)).await
        };
        while !is_allowed() && !has_evicted().await {
            tokio::time::sleep(MIN_EVICTION_INTERVAL).await;
        }
        loop {
            let start_time = Instant::now();
            let offloader = self.clone();
            let ids = run_blocking(move || offloader.list_excess_ids(MIN_LOCAL_AGE)).await;
            // Listing takes at most 1% of the time.
            let interval = MIN_EVICTION_INTERVAL.max(100 * start_time.elapsed());
            for id in ids.unwrap_or_default() {
                if let Err(error) = self.evict_blob(id).await {
                    tracing::warn!(%id, "cannot move a blob to the blob store: {error:#}");
                    tokio::time::sleep(MIN_EVICTION_INTERVAL).await;
                }
            }
            tokio::time::sleep(interval).await;
        }
    }

    async fn restore_blob(&self, id: BlobId) -> anyhow::Result<()> {
        let mut download = std::pin::pin!(self.download_blob(id, Some(self.blobs.clone())));
        let outage = async {
            tokio::time::sleep(FILL_TIMEOUT).await;
            self.wait_for_outage().await;
        };
        let result = tokio::select! {
            result = &mut download => result,
            () = outage => {
                self.unreadable_ids.lock().insert(id);
                // A cancellation would free the download's slot, but not its blocked thread.
                download.await
            }
        };
        ensure!(
            result.context("the download failed")?.is_some() || self.verify_object(id).await?,
            "its object is missing or corrupt, so it will be copied from a peer"
        );
        Ok(())
    }
}

impl ServerHooks for Offloader {
    fn is_offloaded(&self, id: BlobId) -> BoxFuture<'_, bool> {
        let is_lost = async move {
            let key = get_blob_path(id);
            let (has_object, has_marker) =
                tokio::try_join!(self.storage.has_object(&key), self.has_marker())?;
            anyhow::Ok(!has_object && has_marker)
        };
        Box::pin(async move {
            self.stubs.contains(id)
                && !matches!(
                    tokio::time::timeout(PROBE_TIMEOUT, is_lost).await,
                    Ok(Ok(true))
                )
        })
    }

    fn fill_blob(
        &self,
        id: BlobId,
        _: Option<u64>,
        _: Option<PlacementKey>,
    ) -> BoxFuture<'_, Fill> {
        Box::pin(async move {
            if !self.stubs.contains(id) {
                return Fill::Missing;
            }
            let is_started = {
                let mut ids = self.download_ids.lock();
                let mut unreadable_ids = self.unreadable_ids.lock();
                // If every slot has a hung download, only a peer can deliver the blob.
                if ids.len() == MAX_DOWNLOAD_COUNT && ids.is_subset(&unreadable_ids) {
                    unreadable_ids.insert(id);
                }
                ids.len() < MAX_DOWNLOAD_COUNT && ids.insert(id)
            };
            if !is_started {
                return Fill::Pending;
            }
            let offloader = self.clone();
            // The download outlives its request.
            let task = tokio::spawn(self.stop.clone().run_until_cancelled_owned(async move {
                let result = offloader.restore_blob(id).await;
                offloader.download_ids.lock().remove(&id);
                result.inspect_err(|error| {
                    tracing::warn!(%id, "cannot read a blob from the blob store: {error:#}");
                })
            }));
            match tokio::time::timeout(FILL_TIMEOUT, task).await {
                Ok(Ok(Some(Ok(())))) => Fill::Done,
                Ok(_) => Fill::Refused,
                Err(_) => Fill::Pending,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    fn open_slow_offloader(directory: &Path, wait_get_per_call: Duration) -> Offloader {
        let blobs = BlobDirectory::open(directory, Durability::Unsynced).unwrap();
        let options = Options {
            blob_store: Some("unused".to_owned()),
            ..Options::default()
        };
        let offloader = Offloader::open(
            &blobs,
            &options,
            NetworkId([0; 32]),
            CancellationToken::new(),
        );
        let mut offloader = offloader.unwrap().unwrap();
        let latency = ThrottleConfig {
            wait_get_per_call,
            ..ThrottleConfig::default()
        };
        offloader.storage =
            ObjectStorage::from_store(ThrottledStore::new(InMemory::new(), latency));
        offloader
    }

    #[tokio::test(start_paused = true)]
    async fn each_requested_blob_of_a_hung_store_counts_as_unreadable() {
        let directory = tempfile::tempdir().unwrap();
        let offloader = open_slow_offloader(directory.path(), SCRUB_INTERVAL);
        let ids = (0..=MAX_DOWNLOAD_COUNT as u8).map(|byte| BlobId([byte; 32]));
        let ids = BTreeSet::from_iter(ids);
        for &id in &ids {
            let mut file = offloader.stubs.create_temporary_file(id).unwrap();
            file.write_all(b"header").unwrap();
            offloader.stubs.commit_file(id, file).unwrap();
            assert_eq!(offloader.fill_blob(id, None, None).await, Fill::Pending);
            tokio::time::sleep(2 * MARKER_TIMEOUT).await;
        }
        assert_eq!(offloader.list_unreadable_ids(), ids);
        assert_eq!(offloader.download_ids.lock().len(), MAX_DOWNLOAD_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_confirms_some_objects_before_the_timeout_of_a_peer() {
        let directory = tempfile::tempdir().unwrap();
        let offloader = open_slow_offloader(directory.path(), Duration::from_millis(1500));
        let ids = Vec::from_iter((0..=255).map(|byte| BlobId([byte; 32])));
        for id in &ids {
            let key = get_blob_path(*id);
            offloader
                .storage
                .write_object(&key, MARKER_CONTENT)
                .await
                .unwrap();
        }
        let confirmation =
            tokio::time::timeout(Duration::from_secs(3), offloader.confirm_objects(ids));
        assert_eq!(confirmation.await.unwrap().len(), CONCURRENT_PROBE_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_store_delays_only_the_first_request_for_space() {
        let directory = tempfile::tempdir().unwrap();
        let mut offloader = open_slow_offloader(directory.path(), SCRUB_INTERVAL);
        insert_blob(&offloader, "a");
        offloader.max_local_bytes = 0;
        offloader.blobs = offloader.blobs.with_reserve(u64::MAX);
        for timeout in [2 * EVICTION_TIMEOUT, Duration::ZERO] {
            let result =
                tokio::time::timeout(timeout, offloader.free_space(&offloader.blobs, 1)).await;
            assert_eq!(result, Ok(false));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_delays_a_request_for_space_by_one_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let mut offloader = open_slow_offloader(directory.path(), EVICTION_TIMEOUT / 20);
        offloader.max_local_bytes = 0;
        for index in 0..100 {
            insert_blob(&offloader, &index.to_string());
        }
        let short = offloader.blobs.clone().with_reserve(u64::MAX);
        let result = tokio::time::timeout(2 * EVICTION_TIMEOUT, offloader.free_space(&short, 1));
        assert_eq!(result.await, Ok(true));
    }

    fn insert_blob(offloader: &Offloader, content: &str) -> BlobId {
        let mut nar = Vec::new();
        hearth_blob::write_file_nar(content.len() as u64, content.as_bytes(), &mut nar).unwrap();
        offloader.blobs.insert_nar(&nar).unwrap().id
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_disk_evicts_new_blobs() {
        let directory = tempfile::tempdir().unwrap();
        let mut offloader = open_slow_offloader(directory.path(), Duration::ZERO);
        offloader.max_local_bytes = 0;
        let ids = ["a", "b"].map(|content| insert_blob(&offloader, content));
        assert!(!offloader.free_space(&offloader.blobs, 1).await);
        let short = offloader.blobs.clone().with_reserve(u64::MAX);
        assert!(offloader.free_space(&short, 1).await);
        assert_eq!(offloader.blobs.list_ids().unwrap(), []);
        assert!(offloader.is_offloaded(ids[0]).await);
    }
}
