//! Removes a tree or a generation so that no interruption leaves a part that passes for the whole.
//!
//! It is renamed before it is deleted. A rename fails on a full disk and in a lower layer of
//! overlayfs, so such a directory is marked by its mode instead, and deleted in place.

use std::fs::{Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::str::FromStr;

use hearth_io::fs::sync_directory;
use hearth_io::remove_tree;

use crate::directories::list_parsed_names;

/// No tree or generation has the sticky bit otherwise.
const TOMBSTONE_MODE: u32 = 0o1700;

pub(crate) fn is_tombstone(metadata: &Metadata) -> bool {
    metadata.is_dir() && metadata.mode() & 0o1777 == TOMBSTONE_MODE
}

fn has_tombstone(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|each| is_tombstone(&each))
}

/// Renames `path` to `trash_path`, or else deletes it. The caller flushes both parents.
pub(crate) fn move_or_remove(path: &Path, trash_path: &Path) -> io::Result<()> {
    use ErrorKind::{CrossesDevices, QuotaExceeded, StorageFull};
    match fs_err::rename(path, trash_path) {
        Err(error) if matches!(error.kind(), CrossesDevices | QuotaExceeded | StorageFull) => {
            if fs_err::symlink_metadata(path)?.is_dir() {
                fs_err::set_permissions(path, Permissions::from_mode(TOMBSTONE_MODE))?;
                sync_directory(path)?;
            }
            remove_tree(path)
        }
        result => result,
    }
}

/// Completes an interrupted deletion of `path`, if there was one.
pub(crate) fn remove_tombstone(path: &Path) -> io::Result<()> {
    if has_tombstone(path) {
        remove_tree(path)
    } else {
        Ok(())
    }
}

/// Calls [`remove_tombstone`] for each name in `directory` that parses as `T`.
pub(crate) fn remove_tombstones<T: FromStr + Ord + ToString>(directory: &Path) -> io::Result<()> {
    list_parsed_names::<T>(directory)?
        .iter()
        .try_for_each(|name| remove_tombstone(&directory.join(name.to_string())))
}

/// Like [`list_parsed_names`], without tombstones.
pub(crate) fn list_live_names<T: FromStr + Ord + ToString>(directory: &Path) -> io::Result<Vec<T>> {
    let mut names = list_parsed_names::<T>(directory)?;
    names.retain(|name| !has_tombstone(&directory.join(name.to_string())));
    Ok(names)
}
