//! The file times of a root layer, which its archive's hash does not cover.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hearth_core::{MAX_EPOCH, STORED_FILE_TIME};
use hearth_io::fs::ignore_not_found;
use hearth_sandbox::{normalize_tree_with_times, set_file_times};

/// The file in a cache entry that has the time of each path of its tree, in the order of their names.
const FILE_NAME: &str = "times";

pub(crate) type TimesDigest = [u8; 32];

fn list_entries(tree: &Path) -> walkdir::IntoIter {
    walkdir::WalkDir::new(tree).sort_by_file_name().into_iter()
}

/// Records the times of `tree` in the cache entry `directory`, and returns the digest of that record.
pub(crate) fn write_times(directory: &Path, tree: &Path) -> io::Result<TimesDigest> {
    let mut bytes = Vec::new();
    for entry in list_entries(tree) {
        bytes.extend(entry?.metadata()?.mtime().to_le_bytes());
    }
    fs_err::write(directory.join(FILE_NAME), &bytes)?;
    Ok(blake3::hash(&bytes).into())
}

/// Returns `None` if the record in the cache entry `directory` is absent or lacks `digest`.
pub(crate) fn read_times(directory: &Path, digest: TimesDigest) -> io::Result<Option<Vec<u8>>> {
    let bytes = ignore_not_found(fs_err::read(directory.join(FILE_NAME)))?;
    Ok(bytes.filter(|bytes| blake3::hash(bytes) == digest))
}

/// Normalizes `tree`, and gives it the times that the cache entry `directory` has recorded. A tree
/// with other paths gets wrong times, and then fails the check of its hash.
pub(crate) fn restore_times(directory: &Path, digest: TimesDigest, tree: &Path) -> io::Result<()> {
    let bytes = read_times(directory, digest)?.ok_or(io::ErrorKind::InvalidData)?;
    normalize_tree_with_times(tree, |status| status.st_mtime)?;
    for (entry, time_bytes) in list_entries(tree).zip(bytes.as_chunks().0) {
        let entry = entry?;
        let seconds = i64::from_le_bytes(*time_bytes);
        // Setting an unchanged time would invalidate another process's snapshot of the tree.
        if entry.metadata()?.mtime() != seconds {
            set_file_times(entry.path(), seconds)?;
        }
    }
    Ok(())
}

/// Dates each directory of the layer `tree`, and each file whose time the script has not set. As
/// on a real system, those are newer than the files that they were generated from. `lower_trees`
/// are the layers below.
pub(crate) fn date_generated_entries(tree: &Path, lower_trees: &[PathBuf]) -> io::Result<()> {
    let mut generated_seconds = STORED_FILE_TIME;
    for lower_tree in lower_trees {
        generated_seconds = generated_seconds.max(fs_err::metadata(lower_tree)?.mtime());
    }
    let has_set_time = |status: &rustix::fs::Stat| {
        status.st_mtime != STORED_FILE_TIME && !hearth_io::tree::is_directory(status)
    };
    hearth_io::tree::visit_tree(tree, |_, _, status| {
        if has_set_time(status) {
            generated_seconds = generated_seconds
                .max(status.st_mtime + 1)
                .min(MAX_EPOCH as i64 - 1);
        }
        Ok(())
    })?;
    normalize_tree_with_times(tree, |status| {
        if has_set_time(status) {
            status.st_mtime
        } else {
            generated_seconds
        }
    })
}
