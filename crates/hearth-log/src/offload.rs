//! Moves a replica's oldest blobs to an object store, and copies one back when it is requested.
//!
//! A *stub* is the header of a blob, under `offloaded/`. It is written only after the object has been read
//! back and verified, and the local file is removed only after that. The replica holds a blob if it has
//! either, so lists and confirmations of blobs need no request to the object store.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::{BlobId, NetworkId};
use hearth_io::CancellationToken;
use hearth_io::fs::ignore_not_found;
use hearth_transfer::server::{Fill, ServerHooks};
use hearth_transfer::{PlacementKey, run_blocking};
use parking_lot::Mutex;

use crate::Options;
use crate::object_storage::ObjectStorage;

const STUB_DIRECTORY: &str = "offloaded";
const MIN_EVICTION_INTERVAL: Duration = Duration::from_secs(2);
/// The reader that caused a download asks again within this time.
const MIN_LOCAL_AGE: Duration = Duration::from_secs(10);
const RECONCILIATION_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_DOWNLOAD_COUNT: usize = 16;
/// A request waits this long for a download, and then gets 202.
const FILL_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn open_stubs(data_directory: &Path) -> BlobDirectory {
    BlobDirectory::open_read_only(data_directory.join(STUB_DIRECTORY))
}

pub(crate) fn list_stub_ids(data_directory: &Path) -> io::Result<Vec<BlobId>> {
    Ok(ignore_not_found(open_stubs(data_directory).list_ids())?.unwrap_or_default())
}

/// Returns the configured object store. It fails if there is none although blobs have moved to one.
pub(crate) fn open_blob_store(
    data_directory: &Path,
    options: &Options,
    network: NetworkId,
) -> anyhow::Result<Option<ObjectStorage>> {
    let Some(location) = &options.blob_store else {
        ensure!(
            list_stub_ids(data_directory)?.is_empty(),
            "blobs of this replica are only in an object store, so set `options.blob_store` again; \
             or delete {} to copy them from the other replicas",
            data_directory.join(STUB_DIRECTORY).display()
        );
        return Ok(None);
    };
    ObjectStorage::open(location, network).map(Some)
}

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct Offloader {
    storage: ObjectStorage,
    blobs: BlobDirectory,
    stubs: BlobDirectory,
    max_local_bytes: u64,
    download_ids: Arc<Mutex<BTreeSet<BlobId>>>,
    /// Keeps a listing of the objects from preceding an upload whose stub it would remove.
    pass_lock: Arc<tokio::sync::Mutex<()>>,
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
            pass_lock: Arc::default(),
            stop,
        }))
    }

    pub(crate) fn get_stubs(&self) -> &BlobDirectory {
        &self.stubs
    }

    /// Writes the stub if the object is intact, and returns whether it is.
    async fn adopt_object(&self, id: BlobId) -> anyhow::Result<bool> {
        let Some(header) = self.storage.download_blob(id, None).await? else {
            return Ok(false);
        };
        let stubs = self.stubs.clone();
        let write_stub = move || {
            let mut file = stubs.create_temporary_file(id)?;
            file.write_all(&header)?;
            stubs.commit_file(id, file)
        };
        run_blocking(write_stub).await?;
        Ok(true)
    }

    /// Removes the stubs of missing objects, so that their blobs are copied from peers, and adopts the
    /// objects that this replica lacks.
    pub(crate) async fn reconcile_stubs(&self) -> anyhow::Result<()> {
        let _pass = self.pass_lock.lock().await;
        let mut object_ids = self.storage.list_blob_ids().await?;
        let offloader = self.clone();
        let compare = move || {
            for id in offloader.stubs.list_ids()? {
                if !object_ids.contains(&id) || offloader.stubs.read_blob_ref(id).is_err() {
                    tracing::warn!(%id, "the object or the stub of a blob is lost");
                    offloader.stubs.remove(id)?;
                }
            }
            object_ids
                .retain(|id| !offloader.stubs.contains(*id) && !offloader.blobs.contains(*id));
            io::Result::Ok(object_ids)
        };
        for id in run_blocking(compare).await? {
            self.adopt_object(id).await?;
        }
        Ok(())
    }

    /// Returns the oldest local blobs beyond `max_local_bytes`.
    fn list_excess_ids(&self) -> io::Result<Vec<BlobId>> {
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
            (byte_count > self.max_local_bytes && age >= MIN_LOCAL_AGE).then_some(id)
        });
        Ok(ids.collect::<Vec<_>>().into_iter().rev().collect())
    }

    async fn evict_blob(&self, id: BlobId) -> anyhow::Result<()> {
        let _pass = self.pass_lock.lock().await;
        if !self.adopt_object(id).await? {
            self.storage.upload_blob(&self.blobs, id).await?;
            ensure!(
                self.adopt_object(id).await?,
                "the object differs from the upload"
            );
        }
        let blobs = self.blobs.clone();
        Ok(run_blocking(move || blobs.remove(id)).await?)
    }

    pub(crate) async fn run_eviction(self) {
        let mut reconciliation_time = None::<Instant>;
        loop {
            if reconciliation_time.is_none_or(|time| time.elapsed() > RECONCILIATION_INTERVAL) {
                match self.reconcile_stubs().await {
                    Ok(()) => reconciliation_time = Some(Instant::now()),
                    Err(error) => tracing::warn!("cannot list the blob store: {error:#}"),
                }
            }
            let start_time = Instant::now();
            let offloader = self.clone();
            let ids = run_blocking(move || offloader.list_excess_ids()).await;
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
        let download = self.storage.download_blob(id, Some(self.blobs.clone()));
        if download.await.context("the download failed")?.is_none() {
            // An eviction may just have replaced the object.
            let _pass = self.pass_lock.lock().await;
            if !self.adopt_object(id).await? {
                self.stubs.remove(id)?;
                anyhow::bail!("its object is missing or corrupt, so it will be copied from a peer");
            }
        }
        Ok(())
    }
}

impl ServerHooks for Offloader {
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
