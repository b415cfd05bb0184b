//! Recomputes every blob in the data directory of a mirror or a cache.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use hearth_blob::{BlobDirectory, BlobError};
use hearth_core::BlobId;
use rayon::prelude::*;
use serde::Serialize;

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
/// With `should_repair` it deletes the corrupt ones, and the node fetches them again.
pub fn check_directory(data_directory: &Path, should_repair: bool) -> io::Result<FsckReport> {
    let directory = BlobDirectory::open_read_only(data_directory);
    let results: Vec<_> = (directory.list_ids()?.into_par_iter())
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
                if should_repair && matches!(error, BlobError::Corrupt { .. }) {
                    directory.remove(id)?;
                }
                report.damaged_blobs.insert(id, error.to_string());
            }
        }
    }
    Ok(report)
}
