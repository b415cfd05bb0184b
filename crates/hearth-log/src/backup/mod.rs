//! Backups of a replica's Raft log, certificate and blobs. They hold no key, vote or index.
//!
//! | Object | Content |
//! |---|---|
//! | `archives/NAME` | consecutive Raft entries |
//! | `blobs/ab/ID` | a stored blob |
//! | `manifests/NAME.json` | one backup, which is written last: see [`manifest`] |
//!
//! No object is deleted, and only a damaged one is replaced. The archives alone say which blobs a backup
//! needs, and every object is read and verified each time, so no name, count or listing is trusted.

mod manifest;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{BlobDirectory, Durability, ReadFailure};
use hearth_consensus::{ExportedArchive, LogExport, LogImport};
use hearth_core::{BlobId, Charter};
use hearth_io::fs::{DirectoryLock, ignore_not_found, sync_directory, write_durable};
use hearth_io::{CancellationToken, WithHint, remove_tree};
use hearth_transfer::run_blocking;
use serde::Serialize;
use tokio::task::block_in_place;

use self::manifest::{Manifest, Tail, VERSION, read_archive, select_manifest};
use crate::epoch::{CERTIFICATE_FILE_NAME, read_certificate};
use crate::node::{decode_command, list_required_blobs};
use crate::object_storage::{ObjectStorage, check_location};
use crate::offload::{MARKER_KEY, Offloader, open_blob_store, open_stubs};
use crate::{Config, Layout, layout};

/// A running replica saves its committed position every 3 s.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A running replica compares its blobs with its peers' at least every 60 s.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(90);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(2);
const CONCURRENT_BLOB_COUNT: usize = 8;
const STAGING_DIRECTORY: &str = "raft.restore";

/// What to do if the log refers to a blob that has no intact copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MissingBlobs {
    Refuse,
    Accept,
}

#[derive(Debug, Clone, Serialize)]
pub struct BackupReport {
    pub epoch: u64,
    pub raft_entry_count: u64,
    pub blob_count: usize,
    /// The blobs that [`MissingBlobs::Accept`] left out.
    pub missing_blob_ids: Vec<BlobId>,
    /// The archives and blobs that the destination lacked.
    pub copied_count: usize,
    /// Entries that were durable at the start, and that are corrupt or have been replaced since. The
    /// others are stored, but the backup has failed unless this is 0.
    pub omitted_entry_count: u64,
}

fn is_replica_running(data_directory: &Path) -> bool {
    DirectoryLock::try_acquire(data_directory)
        .is_err_and(|error| error.kind() == std::io::ErrorKind::ResourceBusy)
}

/// Waits until a running replica has saved the entries that are durable now as committed, and
/// returns their number.
async fn wait_for_commit(data_directory: &Path) -> anyhow::Result<u64> {
    let directory = &Layout::new(data_directory).raft_directory;
    let durable_count = block_in_place(|| LogExport::count_durable_entries(directory))?;
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    while LogExport::count_committed_entries(directory) < durable_count
        && Instant::now() < deadline
        && is_replica_running(data_directory)
    {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(durable_count)
}

/// The blobs that the commands of a log refer to, and the progress of their copy.
#[derive(Default)]
struct BlobCopy {
    missing_ids: BTreeSet<BlobId>,
    present_count: usize,
    copied_count: usize,
}

enum CopyOutcome {
    Present,
    Copied,
    Missing,
}

impl BlobCopy {
    fn add_archive(&mut self, archive: &ExportedArchive, content: &[u8]) -> anyhow::Result<()> {
        archive.visit_commands(content, |command| {
            let operations = decode_command(&command)?;
            let blobs = operations.iter().flat_map(list_required_blobs);
            self.missing_ids.extend(blobs.map(|blob| blob.id));
            Ok(())
        })
    }

    async fn copy_missing_blobs(
        &mut self,
        copy: impl AsyncFn(BlobId) -> anyhow::Result<CopyOutcome>,
    ) -> anyhow::Result<()> {
        let copy = |id| {
            let outcome = copy(id);
            async move { anyhow::Ok((id, outcome.await.context(format!("cannot copy blob {id}"))?)) }
        };
        let mut copies = futures::stream::iter(std::mem::take(&mut self.missing_ids))
            .map(copy)
            .buffer_unordered(CONCURRENT_BLOB_COUNT);
        while let Some((id, outcome)) = copies.try_next().await? {
            match outcome {
                CopyOutcome::Present => self.present_count += 1,
                CopyOutcome::Copied => self.copied_count += 1,
                CopyOutcome::Missing => _ = self.missing_ids.insert(id),
            }
        }
        Ok(())
    }

    fn check_completeness(&self, policy: MissingBlobs, holder: &str) -> anyhow::Result<()> {
        match self.missing_ids.first() {
            Some(id) if policy == MissingBlobs::Refuse => Err(anyhow::anyhow!(
                "blob {id} is missing, corrupt or unreadable in {holder}, which lacks {} of the log's blobs",
                self.missing_ids.len()
            ))
            .with_hint("`--accept-missing-blobs` copies the log and the other blobs"),
            _ => Ok(()),
        }
    }

    fn create_report(self, epoch: u64, entry_count: u64, archive_count: usize) -> BackupReport {
        BackupReport {
            epoch,
            raft_entry_count: entry_count,
            blob_count: self.present_count + self.copied_count,
            missing_blob_ids: self.missing_ids.into_iter().collect(),
            copied_count: archive_count + self.copied_count,
            omitted_entry_count: 0,
        }
    }
}

/// Removes those of `ids` that are corrupt, as the daily scrub would, so that the running replica
/// copies them from a peer.
fn remove_corrupt_blobs(blobs: &BlobDirectory, ids: &BTreeSet<BlobId>) -> anyhow::Result<()> {
    for id in ids {
        if let Err(error) = blobs.verify(*id)
            && ReadFailure::from_error(&error) == ReadFailure::Corrupt
        {
            tracing::warn!(%id, %error, "removing a corrupt blob, which the replica copies from a peer");
            blobs.remove(*id)?;
        }
    }
    Ok(())
}

/// Uploads the blobs of which `storage` has no intact copy, from the replica's disk or its blob store.
async fn upload_blobs(
    config: &Config,
    genesis: &Charter,
    storage: &ObjectStorage,
    scratch: &BlobDirectory,
    copy: &mut BlobCopy,
) -> anyhow::Result<()> {
    let directory = &config.data_directory;
    let blob_store = open_blob_store(directory, &config.options, genesis.compute_network_id())?;
    let blobs = BlobDirectory::open_read_only(directory);
    let is_running = || is_replica_running(directory);
    let upload = async |id| {
        // An object that cannot be read is overwritten. During an outage that upload fails too.
        if let Ok(Some(_)) = storage.download_blob(id, None).await {
            return Ok(CopyOutcome::Present);
        }
        // An eviction writes the object before it removes the file.
        if storage.upload_blob(&blobs, id).await? {
            return Ok(CopyOutcome::Copied);
        }
        if let Some(blob_store) = &blob_store {
            let download = blob_store.download_readable_blob(id, Some(scratch), MARKER_KEY);
            let failure = download.await?.err();
            if storage.upload_blob(scratch, id).await? {
                scratch.remove(id)?;
                return Ok(CopyOutcome::Copied);
            }
            // Without its stub, the running replica copies the blob from a peer.
            if matches!(failure, Some(ReadFailure::Absent | ReadFailure::Corrupt))
                && is_running()
                && blob_store.has_object(MARKER_KEY).await?
            {
                ignore_not_found(fs_err::remove_file(open_stubs(directory).get_path(id)))?;
            }
        }
        Ok(CopyOutcome::Missing)
    };
    copy.copy_missing_blobs(&upload).await?;
    if !copy.missing_ids.is_empty() && is_running() {
        block_in_place(|| remove_corrupt_blobs(&blobs, &copy.missing_ids))?;
    }
    // An entry needs its blobs only on a majority, so the replica may still be copying some.
    let deadline = Instant::now() + REPAIR_TIMEOUT;
    while !copy.missing_ids.is_empty() && Instant::now() < deadline && is_running() {
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
        copy.copy_missing_blobs(&upload).await?;
    }
    Ok(())
}

/// Adds a backup of the replica of `config`, which may be running, to `destination`.
pub async fn create_backup(
    config: &Config,
    genesis: &Charter,
    destination: &str,
    policy: MissingBlobs,
) -> anyhow::Result<BackupReport> {
    check_location(destination)?;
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
    let durable_count = wait_for_commit(&config.data_directory).await?;
    let scratch_directory = tempfile::tempdir()?;
    let mut export = LogExport::open(
        &layout.raft_directory,
        epoch.group_id,
        scratch_directory.path(),
    )?;
    let mut archive_names = Vec::new();
    let mut copied_count = 0;
    let mut blob_copy = BlobCopy::default();
    let mut upload_archive = async |archive: &ExportedArchive| {
        let key = format!("archives/{}", archive.get_name());
        let read_intact_object = async || {
            let content = storage.read_object(&key).await?;
            anyhow::Ok(content.filter(|content| archive.matches_content(content)))
        };
        let content = if let Ok(Some(content)) = read_intact_object().await {
            content
        } else {
            let content = block_in_place(|| archive.read_content())?;
            storage.write_object(&key, content.as_slice()).await?;
            copied_count += 1;
            let content = read_intact_object().await?;
            content.with_context(|| format!("{key} differs from the upload"))?
        };
        block_in_place(|| blob_copy.add_archive(archive, &content))?;
        anyhow::Ok(archive.get_name())
    };
    while let Some(archive) = block_in_place(|| export.export_archive())? {
        archive_names.push(upload_archive(&archive).await?);
    }
    let mut tail = None;
    let mut last = export.last;
    if let Some(archive) = block_in_place(|| export.export_tail(durable_count))? {
        last = archive.get_last_position();
        tail = Some(Tail {
            archive_name: upload_archive(&archive).await?,
            last_index: last.index,
        });
    }
    ensure!(
        read_certificate_file()? == certificate,
        "the replica has entered another epoch; repeat the command"
    );
    let scratch = BlobDirectory::open(scratch_directory.path(), Durability::Unsynced)?;
    upload_blobs(config, genesis, &storage, &scratch, &mut blob_copy).await?;
    blob_copy.check_completeness(policy, "the replica")?;
    let manifest = Manifest {
        version: VERSION,
        last_index: export.last.index,
        archive_names,
        tail,
        certificate,
    };
    manifest
        .write_objects(&storage, epoch.get_number(), last.ballot)
        .await?;
    Ok(BackupReport {
        omitted_entry_count: durable_count.saturating_sub(manifest.count_entries()),
        ..blob_copy.create_report(epoch.get_number(), manifest.count_entries(), copied_count)
    })
}

/// Downloads the blobs of which neither the replica's disk nor its blob store has an intact copy.
async fn download_blobs(
    config: &Config,
    genesis: &Charter,
    storage: &ObjectStorage,
    manifest_key: &str,
    copy: &mut BlobCopy,
) -> anyhow::Result<()> {
    let blobs = BlobDirectory::open(&config.data_directory, Durability::Synced)?;
    let network = genesis.compute_network_id();
    let mut offloader =
        Offloader::open(&blobs, &config.options, network, CancellationToken::new())?;
    if let Some(blob_store) = &offloader
        && let result @ (Ok(false) | Err(_)) = blob_store.check_availability().await
    {
        if let Err(error) = result {
            tracing::warn!(
                "restoring every blob to the disk, because `options.blob_store` is down: {error:#}"
            );
        }
        offloader = None;
    }
    let download = async |id| {
        let is_present = match &offloader {
            Some(offloader) if !blobs.contains(id) => {
                offloader.verify_object(id).await.unwrap_or(false)
            }
            _ => {
                let blobs = blobs.clone();
                run_blocking(move || blobs.verify(id).is_ok() && blobs.sync_blob(id).is_ok()).await
            }
        };
        if is_present {
            return Ok(CopyOutcome::Present);
        }
        let download = storage.download_readable_blob(id, Some(&blobs), manifest_key);
        Ok(download
            .await?
            .map_or(CopyOutcome::Missing, |()| CopyOutcome::Copied))
    };
    copy.copy_missing_blobs(download).await
}

/// Fills the data directory of `config`, which must hold no log, from the most advanced backup in `source`.
/// An interrupted call leaves no log, and can be repeated.
pub async fn restore_backup(
    config: &Config,
    genesis: &Charter,
    source: &str,
    policy: MissingBlobs,
) -> anyhow::Result<BackupReport> {
    check_location(source)?;
    let storage = ObjectStorage::open(source, genesis.compute_network_id())?;
    let (manifest_key, manifest) = select_manifest(&storage).await?;
    let data_directory = &config.data_directory;
    let _lock = DirectoryLock::acquire(data_directory).with_hint("stop the replica first")?;
    let layout = Layout::new(data_directory);
    if layout.raft_directory.try_exists()? || layout.index_directory.try_exists()? {
        let error = anyhow::anyhow!("{} holds a log", data_directory.display());
        return Err(error).with_hint("move that directory away, because it may hold later entries");
    }
    let staging_directory = data_directory.join(STAGING_DIRECTORY);
    remove_tree(&staging_directory)?;
    let mut import = LogImport::new(&staging_directory);
    let mut blob_copy = BlobCopy::default();
    for name in &manifest.archive_names {
        let content = read_archive(&storage, name).await?;
        block_in_place(|| {
            blob_copy.add_archive(&import.import_archive(name, &content)?, &content)
        })?;
    }
    if !manifest.certificate.is_empty() {
        write_durable(
            &staging_directory.join(CERTIFICATE_FILE_NAME),
            &manifest.certificate,
        )?;
    }
    let (epoch, _) = read_certificate(&staging_directory, genesis)?;
    ensure!(
        manifest_key.starts_with(&manifest.get_key_stem(epoch.get_number())),
        "the content of {manifest_key} does not match its name"
    );
    import.finish(epoch.group_id, manifest.last_index)?;
    if let Some(Tail { archive_name, .. }) = &manifest.tail {
        let content = read_archive(&storage, archive_name).await?;
        block_in_place(|| {
            let archive = import.import_tail(epoch.group_id, archive_name, &content)?;
            blob_copy.add_archive(&archive, &content)
        })?;
    }
    download_blobs(config, genesis, &storage, &manifest_key, &mut blob_copy).await?;
    blob_copy.check_completeness(policy, "the backup")?;
    fs_err::rename(staging_directory, layout.raft_directory)?;
    sync_directory(data_directory)?;
    let archive_count = manifest.archive_names.len() + usize::from(manifest.tail.is_some());
    Ok(blob_copy.create_report(epoch.get_number(), manifest.count_entries(), archive_count))
}
