//! Backups of a replica's committed Raft log, certificate and blobs. They hold no key, vote or index.
//!
//! | Object | Content |
//! |---|---|
//! | `archives/NAME` | consecutive Raft entries |
//! | `blobs/ab/ID` | a stored blob |
//! | `manifests/EPOCH-INDEX.json` | one backup. It is written last, and the greatest name is the newest |
//!
//! No object is ever deleted or changed, so each backup copies only what is new.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use hearth_blob::{BlobDirectory, Durability};
use hearth_consensus::{LogExport, LogImport};
use hearth_core::{BlobId, Charter};
use hearth_io::fs::{DirectoryLock, ignore_not_found, sync_directory, write_durable};
use hearth_io::{WithHint, remove_tree};
use hearth_transfer::run_blocking;
use serde::{Deserialize, Serialize};

use crate::epoch::{CERTIFICATE_FILE_NAME, read_certificate};
use crate::object_storage::ObjectStorage;
use crate::{Config, Layout, layout, offload};

const VERSION: u32 = 1;
/// A running replica saves its committed position every 3 s.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_BLOB_COUNT: usize = 8;
const STAGING_DIRECTORY: &str = "raft.restore";

#[derive(Serialize, Deserialize)]
struct Manifest {
    version: u32,
    last_index: u64,
    archive_names: Vec<String>,
    blob_count: usize,
    /// The file, which is empty for epoch 0.
    #[serde(with = "hex")]
    certificate: Vec<u8>,
}

#[derive(Debug, Clone, Serialize)]
pub struct BackupReport {
    pub epoch: u64,
    pub raft_entry_count: u64,
    pub blob_count: usize,
    /// The archives and blobs that the destination lacked.
    pub copied_count: usize,
    /// Durable entries that the replica did not know to be committed, and that the backup lacks.
    pub omitted_entry_count: u64,
}

/// Waits until the entries that are durable now are saved as committed, and returns their number.
async fn wait_for_commit(layout: &Layout) -> u64 {
    let (_, durable_count) = LogExport::count_entries(&layout.raft_directory);
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    while LogExport::count_entries(&layout.raft_directory).0 < durable_count
        && Instant::now() < deadline
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    durable_count
}

/// Uploads the blobs that `storage` lacks. Returns the number of the replica's blobs, and of the uploads.
async fn upload_blobs(
    config: &Config,
    genesis: &Charter,
    storage: &ObjectStorage,
    scratch: &BlobDirectory,
) -> anyhow::Result<(usize, usize)> {
    let directory = &config.data_directory;
    let blob_store =
        offload::open_blob_store(directory, &config.options, genesis.compute_network_id())?;
    let blobs = BlobDirectory::open_read_only(directory);
    // An eviction writes the stub before it removes the file.
    let mut ids = std::collections::BTreeSet::from_iter(blobs.list_ids()?);
    ids.extend(offload::list_stub_ids(directory)?);
    let missing_ids = &ids - &storage.list_blob_ids().await?;
    let upload = async |id: &BlobId| match (storage.upload_blob(&blobs, *id).await, &blob_store) {
        (Err(_), Some(blob_store)) if !blobs.contains(*id) => {
            let header = blob_store.download_blob(*id, Some(scratch.clone())).await?;
            header.with_context(|| format!("blob {id} is missing or corrupt in the blob store"))?;
            storage.upload_blob(scratch, *id).await?;
            Ok(scratch.remove(*id)?)
        }
        (result, _) => result,
    };
    futures::stream::iter(missing_ids.iter().map(Ok))
        .try_for_each_concurrent(CONCURRENT_BLOB_COUNT, upload)
        .await?;
    Ok((ids.len(), missing_ids.len()))
}

/// Adds a backup of the replica of `config`, which may be running, to `destination`.
pub async fn create_backup(
    config: &Config,
    genesis: &Charter,
    destination: &str,
) -> anyhow::Result<BackupReport> {
    let storage = ObjectStorage::open(destination, genesis.compute_network_id())?;
    let layout = Layout::new(&config.data_directory);
    fs_err::metadata(&layout.raft_directory).context("not the data directory of a log replica")?;
    layout::check_fork_marker(&config.data_directory)?;
    let read_certificate_file = || {
        let path = layout.raft_directory.join(CERTIFICATE_FILE_NAME);
        ignore_not_found(fs_err::read(path)).map(Option::unwrap_or_default)
    };
    let certificate = read_certificate_file()?;
    let (epoch, _) = read_certificate(&layout.raft_directory, genesis)?;
    let durable_count = wait_for_commit(&layout).await;
    let scratch_directory = tempfile::tempdir()?;
    let mut export = LogExport::open(
        &layout.raft_directory,
        epoch.group_id,
        scratch_directory.path(),
    )?;
    let stored_names = storage.list_names("archives").await?;
    let mut archive_names = Vec::new();
    let mut copied_count = 0;
    while let Some(archive) = tokio::task::block_in_place(|| export.export_archive())? {
        let name = archive.get_name();
        if !stored_names.contains(&name) {
            let content = run_blocking(move || archive.read_content()).await?;
            storage
                .write_object(&format!("archives/{name}"), content.as_slice())
                .await?;
            copied_count += 1;
        }
        archive_names.push(name);
    }
    ensure!(
        read_certificate_file()? == certificate,
        "the replica has entered another epoch; repeat the command"
    );
    let scratch = BlobDirectory::open(scratch_directory.path(), Durability::Unsynced)?;
    let (blob_count, upload_count) = upload_blobs(config, genesis, &storage, &scratch).await?;
    let last_index = export.last.index;
    let manifest = Manifest {
        version: VERSION,
        last_index,
        archive_names,
        blob_count,
        certificate,
    };
    let key = format!("manifests/{:020}-{last_index:020}.json", epoch.get_number());
    storage
        .write_object(&key, serde_json::to_vec_pretty(&manifest)?.as_slice())
        .await?;
    Ok(BackupReport {
        epoch: epoch.get_number(),
        raft_entry_count: last_index + 1,
        blob_count,
        copied_count: copied_count + upload_count,
        omitted_entry_count: durable_count.saturating_sub(last_index + 1),
    })
}

async fn read_newest_manifest(storage: &ObjectStorage) -> anyhow::Result<Manifest> {
    #[derive(Deserialize)]
    struct Header {
        version: u32,
    }

    let mut names = storage.list_names("manifests").await?;
    names.retain(|name| name.ends_with(".json"));
    let name = names
        .last()
        .context("it holds no complete backup of this network")?;
    let key = format!("manifests/{name}");
    let bytes = storage.read_object(&key).await?;
    let parse = || {
        let Header { version } = serde_json::from_slice(&bytes)?;
        ensure!(
            version == VERSION,
            "it has version {version}, and this program reads version {VERSION}"
        );
        Ok(serde_json::from_slice(&bytes)?)
    };
    parse().with_context(|| format!("cannot read {key}"))
}

/// Copies the blobs of `storage` that the replica lacks. Returns the number of all, and of the copies.
async fn restore_blobs(
    config: &Config,
    genesis: &Charter,
    storage: &ObjectStorage,
) -> anyhow::Result<(usize, usize)> {
    let directory = &config.data_directory;
    let blobs = BlobDirectory::open(directory, Durability::Synced)?;
    let ids = storage.list_blob_ids().await?;
    let mut missing_ids = ids.clone();
    missing_ids.retain(|id| !blobs.contains(*id));
    // The replica adopts the objects of its blob store at its start.
    if let Some(blob_store) =
        offload::open_blob_store(directory, &config.options, genesis.compute_network_id())?
    {
        missing_ids = &missing_ids - &blob_store.list_blob_ids().await?;
    }
    let download = async |id: &BlobId| {
        let header = storage.download_blob(*id, Some(blobs.clone())).await?;
        header
            .map(drop)
            .with_context(|| format!("blob {id} is corrupt"))
    };
    futures::stream::iter(missing_ids.iter().map(Ok))
        .try_for_each_concurrent(CONCURRENT_BLOB_COUNT, download)
        .await?;
    Ok((ids.len(), missing_ids.len()))
}

/// Fills the data directory of `config`, which must hold no log, from the newest backup in `source`.
/// An interrupted call leaves no log, and can be repeated.
pub async fn restore_backup(
    config: &Config,
    genesis: &Charter,
    source: &str,
) -> anyhow::Result<BackupReport> {
    let storage = ObjectStorage::open(source, genesis.compute_network_id())?;
    let manifest = read_newest_manifest(&storage).await?;
    let data_directory = &config.data_directory;
    let _lock = DirectoryLock::acquire(data_directory).with_hint("stop the replica first")?;
    let layout = Layout::new(data_directory);
    if layout.raft_directory.try_exists()? || layout.index_directory.try_exists()? {
        let error = anyhow::anyhow!("{} holds a log", data_directory.display());
        return Err(error).with_hint("move that directory away, because it may hold later entries");
    }
    let (blob_count, download_count) = restore_blobs(config, genesis, &storage).await?;
    ensure!(
        blob_count >= manifest.blob_count,
        "it holds {blob_count} blobs, but the backup had {}",
        manifest.blob_count
    );
    let staging_directory = data_directory.join(STAGING_DIRECTORY);
    remove_tree(&staging_directory)?;
    let mut import = LogImport::new(&staging_directory);
    for name in &manifest.archive_names {
        let content = storage.read_object(&format!("archives/{name}")).await?;
        tokio::task::block_in_place(|| import.import_archive(name, &content))?;
    }
    if !manifest.certificate.is_empty() {
        write_durable(
            &staging_directory.join(CERTIFICATE_FILE_NAME),
            &manifest.certificate,
        )?;
    }
    let (epoch, _) = read_certificate(&staging_directory, genesis)?;
    import.finish(epoch.group_id, manifest.last_index)?;
    fs_err::rename(staging_directory, layout.raft_directory)?;
    sync_directory(data_directory)?;
    Ok(BackupReport {
        epoch: epoch.get_number(),
        raft_entry_count: manifest.last_index + 1,
        blob_count,
        copied_count: manifest.archive_names.len() + download_count,
        omitted_entry_count: 0,
    })
}
