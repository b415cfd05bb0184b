//! Recomputes every blob in the data directory of a mirror or a cache, and finds the missing ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hearth_blob::BlobDirectory;
use hearth_core::{BlobId, Charter};
use rayon::prelude::*;
use serde::Serialize;

use crate::Config;
use crate::follower::{STATE_FILE, replay_evidence};
use crate::placement::Placement;
use crate::store::{
    BLOBS, BlobStore, DATABASE_FILE, Database, IS_COMPLETE, Limits, REQUESTED_OUTPUTS, Retention,
    is_damage,
};

/// A running mirror may change the table while it is copied.
const MAX_COPY_ATTEMPTS: u32 = 5;
/// Within this time, a running mirror flushes the removal of an evicted blob's row.
const RECHECK_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct FsckReport {
    /// The number of intact blobs.
    pub blob_count: u64,
    /// Their total NAR size.
    pub byte_count: u64,
    /// What is wrong with each of the others.
    pub damaged_blobs: BTreeMap<BlobId, String>,
}

/// Decompresses and hashes every blob under `data_directory`, which may belong to a running node.
/// With `should_repair` it discards the corrupt and the unreadable ones, and the node fetches them again.
/// It first restores those that are readable again.
pub fn check_directory(data_directory: &Path, should_repair: bool) -> io::Result<FsckReport> {
    let directory = BlobDirectory::open_read_only(data_directory);
    if should_repair {
        directory.restore_unreadable_blobs();
    }
    let results: Vec<_> = directory
        .list_ids()?
        .into_par_iter()
        .map(|id| (id, directory.verify(id)))
        .collect();
    let mut report = FsckReport::default();
    for (id, result) in results {
        match result {
            Ok(blob) => {
                report.blob_count += 1;
                report.byte_count += blob.size;
            }
            // A running node evicted it.
            Err(error) if error.is_not_found() => {}
            Err(error) => {
                if should_repair {
                    directory.discard_damaged(id, &error)?;
                }
                report.damaged_blobs.insert(id, error.to_string());
            }
        }
    }
    Ok(report)
}

/// Returns a problem for each blob that the mirror with `own_url` under `charter` should hold and has no
/// file for, or one for its table of blobs. With `should_repair` it deletes a damaged table.
pub fn check_table(
    data_directory: &Path,
    genesis: &Charter,
    charter: Charter,
    own_url: Option<&str>,
    should_repair: bool,
) -> io::Result<Vec<String>> {
    let placement = Placement::new(charter, &[], own_url, &Default::default());
    let path = data_directory.join(DATABASE_FILE);
    let temporary = tempfile::tempdir()?;
    let list_lasting_ids = || {
        // 8aa4b1e wrote neither file, and evicted no bound blob.
        let table_path = if path.exists() || data_directory.join(STATE_FILE).exists() {
            path.clone()
        } else {
            derive_table(data_directory, genesis, &temporary.path().join("derived"))?
        };
        let list_ids =
            || list_missing_ids(data_directory, &table_path, temporary.path(), &placement);
        let mut ids = list_ids()?;
        if !ids.is_empty() {
            std::thread::sleep(RECHECK_DELAY);
            ids = &ids & &list_ids()?;
        }
        io::Result::Ok(ids)
    };
    match list_lasting_ids() {
        Ok(ids) => Ok(ids
            .iter()
            .map(|id| format!("blob {id} is missing"))
            .collect()),
        // Only the copy is written, so these errors say nothing about the mirror.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
            ) =>
        {
            let directory = temporary.path().display();
            let message =
                format!("cannot copy {DATABASE_FILE} to {directory}: {error}; set TMPDIR");
            Err(io::Error::new(error.kind(), message))
        }
        Err(error) => {
            if should_repair && is_damage(&error) {
                fs_err::remove_file(path)?;
            }
            Ok(vec![format!(
                "cannot look for missing blobs in {DATABASE_FILE}: {error}"
            )])
        }
    }
}

/// Writes the table that the evidence implies to `output_directory`, and returns its path.
fn derive_table(
    data_directory: &Path,
    genesis: &Charter,
    output_directory: &Path,
) -> io::Result<PathBuf> {
    fs_err::create_dir(output_directory)?;
    let config = Config::new(([0; 4], 0).into(), output_directory.into(), PathBuf::new());
    let store = BlobStore::open(output_directory, Limits::from_config(&config)?)?;
    replay_evidence(data_directory, genesis, &store)?;
    store.database.flush()?;
    Ok(output_directory.join(DATABASE_FILE))
}

/// Reads a copy of the table, since a running mirror locks it.
fn list_missing_ids(
    data_directory: &Path,
    path: &Path,
    temporary_directory: &Path,
    placement: &Placement,
) -> io::Result<BTreeSet<BlobId>> {
    let directory = BlobDirectory::open_read_only(data_directory);
    for _ in 0..MAX_COPY_ATTEMPTS {
        let modified_at = fs_err::metadata(path)?.modified()?;
        let copy_path = temporary_directory.join(DATABASE_FILE);
        // The copy must be writable, whatever the mode of the original.
        io::copy(
            &mut fs_err::File::open(path)?,
            &mut fs_err::File::create(&copy_path)?,
        )?;
        let has_changed = fs_err::metadata(path)?.modified()? != modified_at;
        let database = Database::open_verified(copy_path);
        if has_changed && database.as_ref().is_err_and(is_damage) {
            continue;
        }
        return database?.read(|reader| {
            if reader.get(IS_COMPLETE, &())?.is_none() {
                return Err(io::Error::other("the mirror has not applied the whole log"));
            }
            let mut ids = BTreeSet::new();
            for row in reader.iter_after(BLOBS, None)? {
                let (id, row) = row?;
                // A variant or a failure log that was never stored may not exist.
                let was_stored = row.file.is_some() && row.retention != Retention::Unbound;
                if (was_stored || row.retention.is_bound())
                    && placement.is_holder(id)
                    && !directory.contains(id)
                    && reader.get(REQUESTED_OUTPUTS, &id)?.is_none()
                {
                    ids.insert(id);
                }
            }
            Ok(ids)
        });
    }
    Err(io::Error::other(format!(
        "it changed during each of {MAX_COPY_ATTEMPTS} copies; stop the mirror first"
    )))
}
