//! The directory in which the holder of the store's lock writes trees.
//!
//! The holder takes it over by renaming it from `staging` to `staging-<random>`, and renames it back
//! at the end. If the lock fails to exclude a process, as on NFS with `nolock`, the paths of the
//! previous holder stop resolving. So it cannot commit a tree that its successor is deleting.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::remove_tree;

const IDLE_NAME: &str = "staging";

#[derive(Debug)]
pub(crate) struct StagingDirectory(PathBuf);

impl StagingDirectory {
    /// Takes over the directory in `data_directory`, with the trees of an interrupted install.
    pub(crate) fn acquire(data_directory: &Path) -> io::Result<Self> {
        let own_path = data_directory.join(format!("{IDLE_NAME}-{:016x}", rand::random::<u64>()));
        let mut previous_paths = Vec::new();
        for entry in fs_err::read_dir(data_directory)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(is_staging_name) {
                previous_paths.push(entry.path());
            }
        }
        previous_paths.sort();
        let Some(previous_path) = previous_paths.pop() else {
            fs_err::create_dir(&own_path)?;
            return Ok(Self(own_path));
        };
        for path in previous_paths {
            remove_tree(try_rename(&path, &own_path))?;
        }
        Ok(Self(try_rename(&previous_path, &own_path).to_owned()))
    }

    pub(crate) fn get_path(&self) -> &Path {
        &self.0
    }
}

impl Drop for StagingDirectory {
    fn drop(&mut self) {
        try_rename(&self.0, &self.0.with_file_name(IDLE_NAME));
    }
}

fn is_staging_name(name: &str) -> bool {
    let is_random_suffix = |suffix: &str| suffix.len() == 16 && hex::decode(suffix).is_ok();
    name.strip_prefix(IDLE_NAME)
        .is_some_and(|rest| rest.is_empty() || rest.strip_prefix('-').is_some_and(is_random_suffix))
}

/// Returns the directory's path afterwards. A rename fails on a full or read-only disk and in a lower
/// layer of overlayfs, where the lock alone protects the directory.
fn try_rename<'a>(source: &'a Path, destination: &'a Path) -> &'a Path {
    match std::fs::rename(source, destination) {
        Ok(()) => destination,
        Err(_) => source,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn successor_takes_over_the_trees_and_invalidates_the_previous_path() {
        let data_directory = tempfile::tempdir().unwrap();
        let first = StagingDirectory::acquire(data_directory.path()).unwrap();
        fs_err::write(first.get_path().join("tree"), "").unwrap();
        let second = StagingDirectory::acquire(data_directory.path()).unwrap();
        assert!(!first.get_path().exists());
        drop(first);
        assert!(second.get_path().join("tree").exists());
        drop(second);
        assert!(data_directory.path().join("staging/tree").exists());
        assert_eq!(data_directory.path().read_dir().unwrap().count(), 1);
    }
}
