//! Cached trees that are known to hold their blobs.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use hearth_blob::hash_path;
use hearth_core::BlobRef;
use hearth_sandbox::{HostError, TreeSnapshot, normalize_tree};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::read_watch::{ReadFile, ReadWatch};

/// The hash of each regular file, by inode number.
type FileHashes = HashMap<u64, blake3::Hash>;

/// A tree that held its blob when its snapshot was taken. Every method blocks.
#[derive(Debug, Clone)]
pub struct VerifiedTree(Arc<TreeState>);

#[derive(Debug)]
struct TreeState {
    snapshot: TreeSnapshot,
    blob: BlobRef,
    /// Computed with the hash of the tree, or else when a build first reads one of the files.
    file_hashes: Mutex<Option<Arc<FileHashes>>>,
    /// The tree's path and those of its directories, from its first watch on.
    watched_paths: OnceLock<Box<[PathBuf]>>,
    is_corrupt: AtomicBool,
}

impl PartialEq for VerifiedTree {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl VerifiedTree {
    /// The caller has just verified that the tree at `path` is `blob`, and normalized it.
    pub fn new(path: PathBuf, blob: BlobRef) -> io::Result<Self> {
        crate::start_thread_pool();
        Ok(Self(Arc::new(TreeState {
            snapshot: TreeSnapshot::new(path)?,
            blob,
            file_hashes: Mutex::default(),
            watched_paths: OnceLock::new(),
            is_corrupt: AtomicBool::new(false),
        })))
    }

    /// Returns `None` if the tree at `path` is absent or is not `blob`. It reads no file if the tree
    /// is unchanged since the `previous` verification.
    pub fn verify(path: &Path, blob: BlobRef, previous: Option<Self>) -> Option<Self> {
        Self::verify_with(path, blob, previous, normalize_tree)
    }

    /// `normalize` gives the tree its modes and times.
    pub(crate) fn verify_with(
        path: &Path,
        blob: BlobRef,
        previous: Option<Self>,
        normalize: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Option<Self> {
        let is_current = |tree: &Self| tree.check_unchanged().is_ok();
        previous.filter(is_current).or_else(|| {
            normalize(path).ok()?;
            // The snapshot comes first, so that it also covers a change during the hashing.
            let tree = Self::new(path.to_owned(), blob).ok()?;
            *tree.0.file_hashes.lock() = Some(tree.hash_files()?);
            Some(tree)
        })
    }

    pub fn get_path(&self) -> &Path {
        self.0.snapshot.get_path()
    }

    /// Reads only metadata, which a failing disk does not change.
    pub fn check_unchanged(&self) -> Result<(), HostError> {
        if self.0.is_corrupt.load(Relaxed) {
            Err(HostError::InputChanged(self.get_path().to_owned()))
        } else {
            self.0.snapshot.check_unchanged()
        }
    }

    /// Returns `None` if the tree cannot be watched. If it has gained a directory, it fails [`Self::check_unchanged`].
    pub(crate) fn start_watch(&self) -> Option<ReadWatch<'_>> {
        let cell = &self.0.watched_paths;
        if cell.get().is_none() {
            let entries = walkdir::WalkDir::new(self.get_path()).follow_root_links(false);
            let paths: Result<_, _> = entries
                .into_iter()
                .filter_entry(|entry| entry.depth() == 0 || entry.file_type().is_dir())
                .map(|entry| entry.map(walkdir::DirEntry::into_path))
                .collect();
            cell.set(paths.ok()?).ok();
        }
        ReadWatch::start(cell.get()?)
    }

    /// Hashes the files that `watch` has seen read, and without one the whole tree.
    pub(crate) fn check_content(&self, watch: Option<&ReadWatch<'_>>) -> Result<(), HostError> {
        let is_intact = match watch.and_then(ReadWatch::list_unverified_files) {
            Some(files) => files.is_empty() || self.verify_files(&files).is_some(),
            None => self.is_intact(),
        };
        if is_intact {
            return Ok(());
        }
        self.0.is_corrupt.store(true, Relaxed);
        Err(HostError::InputChanged(self.get_path().to_owned()))
    }

    fn is_intact(&self) -> bool {
        hash_path(self.get_path()).is_ok_and(|blob| blob == self.0.blob)
    }

    /// Returns `None` if the tree is not its blob.
    fn hash_files(&self) -> Option<Arc<FileHashes>> {
        let entries = walkdir::WalkDir::new(self.get_path()).follow_root_links(false);
        let entries: Vec<_> = entries.into_iter().collect::<Result<_, _>>().ok()?;
        let hashes: io::Result<_> = entries
            .par_iter()
            .filter(|entry| entry.file_type().is_file())
            .map(|entry| hash_file(entry.path()))
            .collect();
        // The archive is hashed last, so that it also covers a corruption of the files of `hashes`.
        hashes.ok().filter(|_| self.is_intact()).map(Arc::new)
    }

    /// Returns `None` if one of `files` is corrupt.
    fn verify_files(&self, files: &[ReadFile<'_>]) -> Option<()> {
        let mut guard = self.0.file_hashes.lock();
        let Some(expected) = guard.clone() else {
            return self.hash_files().map(|hashes| *guard = Some(hashes));
        };
        drop(guard);
        files.iter().try_for_each(|file| {
            let (inode, hash) = hash_file(&file.get_path()).ok()?;
            (expected.get(&inode) == Some(&hash)).then(|| file.mark_verified())
        })
    }
}

/// Returns the inode number and the hash of the file at `path`.
fn hash_file(path: &Path) -> io::Result<(u64, blake3::Hash)> {
    let file = std::fs::File::open(path)?;
    let hash = blake3::Hasher::new().update_reader(&file)?.finalize();
    Ok((file.metadata()?.ino(), hash))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_that_were_read_are_hashed_again() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["first", "second"].map(|name| directory.path().join(name));
        paths
            .iter()
            .for_each(|path| std::fs::write(path, "right").unwrap());
        let blob = hash_path(directory.path()).unwrap();
        let tree = VerifiedTree::new(directory.path().into(), blob).unwrap();
        let read_and_check = |path| {
            let watch = tree.start_watch().unwrap();
            std::fs::read(path).unwrap();
            tree.check_content(Some(&watch)).is_ok()
        };
        assert!(read_and_check(&paths[0]));
        std::fs::write(&paths[1], "wrong").unwrap();
        assert!(read_and_check(&paths[0]));
        assert!(!read_and_check(&paths[1]));
        assert!(tree.check_content(None).is_err());
    }
}
