//! The store: one unpacked tree for each output, named by its [`TreeId`].
//!
//! Invariant: a tree has a name in `store/` only while it is complete, verified and on stable
//! storage. It is unpacked in `staging/`, flushed, and only then renamed; [`crate::removal`] deletes
//! it. Nothing in `staging/` from another process is used without being written
//! and hashed again.

use std::collections::HashSet;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use hearth_blob::{Unpacker, hash_path, write_nar};
use hearth_core::BlobId;
use hearth_executor::LocalStore;
use hearth_io::fs::{
    DirectoryLock, create_directory, has_ordered_metadata, ignore_not_found, sync_directory,
    sync_file_system,
};
use hearth_io::remove_tree;
use hearth_transfer::find_resumable_name;
use rayon::prelude::*;

use crate::flush::{is_syncfs_short, sync_trees};
use crate::removal::{
    is_tombstone, list_live_names, move_or_remove, remove_tombstone, remove_tombstones,
};
use crate::staging::StagingDirectory;
use crate::{Manifest, TreeId};

const WRITEBACK_INTERVAL: Duration = Duration::from_millis(50);

/// Read access to a store. It needs no lock, because a named tree never changes.
#[derive(Debug, Clone)]
pub struct Store {
    data_directory: PathBuf,
}

impl Store {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
        }
    }

    pub fn get_directory(&self) -> PathBuf {
        self.data_directory.join("store")
    }

    pub fn get_path(&self, id: impl Into<TreeId>) -> PathBuf {
        self.get_directory().join(id.into().to_string())
    }

    pub fn contains(&self, id: impl Into<TreeId>) -> bool {
        self.get_path(id)
            .symlink_metadata()
            .is_ok_and(|metadata| !is_tombstone(&metadata))
    }

    pub(crate) fn list_trees(&self) -> io::Result<Vec<TreeId>> {
        list_live_names(&self.get_directory())
    }

    pub(crate) fn get_local_builds_path(&self) -> PathBuf {
        self.data_directory.join("local")
    }

    pub(crate) fn open_local_builds(&self) -> io::Result<LocalStore> {
        LocalStore::open_without_eviction(&self.get_local_builds_path())
    }

    /// Returns the ids of the fetched trees.
    pub fn list_ids(&self) -> io::Result<Vec<BlobId>> {
        list_live_names(&self.get_directory())
    }

    /// Makes the directories of the tree `id` read-only, as its files are. The root comes last, so
    /// its mode tells whether the work is done.
    pub(crate) fn protect_tree(&self, id: TreeId) -> io::Result<()> {
        let path = self.get_path(id);
        let root = ignore_not_found(fs_err::symlink_metadata(&path))?;
        if root.is_some_and(|root| {
            root.is_dir() && !is_tombstone(&root) && !root.permissions().readonly()
        }) {
            protect_directories(&path)?;
        }
        Ok(())
    }

    /// Takes the lock that serializes all changes to the data directory. Calls `on_wait` first if
    /// another process holds it.
    pub(crate) fn lock(&self, on_wait: impl FnOnce()) -> io::Result<StoreWriter> {
        let lock = match DirectoryLock::try_acquire(&self.data_directory) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                on_wait();
                DirectoryLock::acquire_blocking(&self.data_directory)
            }
            result => result,
        }?;
        create_directory(&self.get_directory())?;
        Ok(StoreWriter {
            store: self.clone(),
            store_file: fs_err::File::open(self.get_directory())?,
            staging: StagingDirectory::acquire(&self.data_directory)?,
            lock,
        })
    }
}

/// Makes `path` and the directories below it read-only, `path` last.
pub(crate) fn protect_directories(path: &Path) -> io::Result<()> {
    for entry in walkdir::WalkDir::new(path).contents_first(true) {
        let entry = entry?;
        if entry.file_type().is_dir() {
            fs_err::set_permissions(entry.path(), Permissions::from_mode(0o555))?;
        }
    }
    Ok(())
}

/// Copies the tree at `source`, and fails unless the copy hashes to `expected`.
pub(crate) fn copy_verified_tree(
    source: &Path,
    destination: &Path,
    expected: BlobId,
) -> io::Result<()> {
    let mut unpacker = Unpacker::create_with_links(destination, false);
    write_nar(source, &mut unpacker).map_err(io::Error::other)?;
    unpacker.finish().map_err(io::Error::other)?;
    match hash_path(destination)?.id {
        actual if actual == expected => Ok(()),
        actual => Err(io::Error::other(format!(
            "the copy of {} hashes to {actual}, expected {expected}",
            source.display()
        ))),
    }
}

/// Exclusive write access to the data directory: the store, the profiles and the verified state.
#[derive(Debug)]
pub(crate) struct StoreWriter {
    store: Store,
    /// Opened before any write. `syncfs` reports each writeback error since a descriptor was
    /// opened, but tells a later descriptor only of errors that nobody else has seen.
    store_file: fs_err::File,
    /// Dropped before the lock.
    staging: StagingDirectory,
    lock: DirectoryLock,
}

impl StoreWriter {
    pub(crate) fn get_staging_directory(&self) -> PathBuf {
        self.staging.get_path().to_owned()
    }

    pub(crate) fn get_staging_path(&self, id: impl Into<TreeId>) -> PathBuf {
        self.get_staging_directory().join(id.into().to_string())
    }

    /// Returns the trees among `ids` that an interrupted install left complete in `staging/`, and
    /// deletes everything else there but their partial downloads, unless `keeps_other_trees`.
    /// `own_ids` are the trees that this process has written.
    pub(crate) fn recover_staged(
        &self,
        ids: &HashSet<BlobId>,
        own_ids: &HashSet<BlobId>,
        keeps_other_trees: bool,
    ) -> io::Result<HashSet<BlobId>> {
        if ids.is_empty() {
            self.lock.require_no_other_holder()?;
        } else {
            self.lock.require_lock_file()?;
        }
        let entries =
            fs_err::read_dir(self.get_staging_directory())?.collect::<io::Result<Vec<_>>>()?;
        if entries.is_empty() {
            return Ok(HashSet::new());
        }
        let select_entry = |entry: &fs_err::DirEntry| {
            let name = entry.file_name().to_string_lossy().into_owned();
            let resumable_name = find_resumable_name(&name);
            let id = resumable_name.unwrap_or(&name).parse::<BlobId>().ok();
            match id.filter(|id| ids.contains(id) || own_ids.contains(id)) {
                Some(id) => resumable_name.is_none().then_some(Ok(id)),
                None if keeps_other_trees && id.is_some() => None,
                None => remove_tree(&entry.path()).err().map(Err),
            }
        };
        let found_ids: Vec<_> = entries
            .par_iter()
            .filter_map(select_entry)
            .collect::<io::Result<_>>()?;
        let recover_tree =
            |id| Ok((own_ids.contains(&id) || self.rewrite_staged(id)?).then_some(id));
        found_ids
            .into_par_iter()
            .filter_map(|id| recover_tree(id).transpose())
            .collect()
    }

    /// Replaces the staged tree `id` with a verified copy, or else deletes it and returns false.
    ///
    /// After a failed writeback the kernel marks the pages clean. They still read correctly, but no
    /// later flush writes them, and none reports an error.
    fn rewrite_staged(&self, id: BlobId) -> io::Result<bool> {
        let path = self.get_staging_path(id);
        let copy_path = path.with_extension("copy");
        let is_intact = copy_verified_tree(&path, &copy_path, id).is_ok();
        remove_tree(&path)?;
        if is_intact {
            fs_err::rename(copy_path, path)?
        } else {
            remove_tree(&copy_path)?
        }
        Ok(is_intact)
    }

    pub(crate) fn clear_staging(&self) -> io::Result<()> {
        self.recover_staged(&HashSet::new(), &HashSet::new(), false)
            .map(drop)
    }

    /// Flushes the file system repeatedly until the result is dropped, so that little is left
    /// for [`Self::sync_staged`] of `total_bytes`. Nothing relies on these flushes.
    pub(crate) fn start_writeback(&self, total_bytes: u64) -> mpsc::Sender<()> {
        let (sender, receiver) = mpsc::channel();
        let directory = self.get_staging_directory();
        std::thread::spawn(move || {
            let mut delay = WRITEBACK_INTERVAL;
            while receiver.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Timeout) {
                let started_at = Instant::now();
                if is_syncfs_short(total_bytes) {
                    let _ = sync_file_system(&directory);
                }
                delay = WRITEBACK_INTERVAL.saturating_sub(started_at.elapsed());
            }
        });
        sender
    }

    /// Flushes the staged trees `ids`, whose archives have `total_bytes`, to stable storage.
    pub(crate) fn sync_staged(&self, ids: &[TreeId], total_bytes: u64) -> io::Result<()> {
        let trees = Vec::from_iter(ids.iter().map(|id| (*id, self.get_staging_path(*id))));
        // The usual cause of a failure is a full disk, which needs the space.
        sync_trees(&trees, total_bytes, &self.store_file)
            .inspect_err(|_| drop(self.clear_staging()))
    }

    /// Moves trees that [`Self::sync_staged`] has flushed into the store, durably.
    pub(crate) fn commit_staged(&self, ids: &[TreeId]) -> io::Result<()> {
        for id in ids {
            remove_tombstone(&self.store.get_path(*id))?;
            fs_err::rename(self.get_staging_path(*id), self.store.get_path(*id))?;
        }
        // Only a writable directory can move to another parent.
        ids.par_iter()
            .try_for_each(|id| self.store.protect_tree(*id))?;
        self.sync_renames(ids)
    }

    /// Adds the tree that `write` creates, unless the store has it.
    pub(crate) fn insert_tree(
        &self,
        id: TreeId,
        write: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.store.contains(id) {
            return Ok(());
        }
        self.lock.require_lock_file()?;
        let path = self.get_staging_path(id);
        remove_tree(&path)?;
        write(&path)?;
        self.sync_staged(&[id], 0)?;
        self.commit_staged(&[id])
    }

    /// Adds the unions that `manifest` needs, where the store has their parts.
    pub(crate) fn insert_unions(&self, manifest: &Manifest) -> io::Result<()> {
        for (id, package) in manifest.list_unions() {
            let parts = package.list_parts();
            if parts.iter().all(|part| self.store.contains(*part)) {
                self.insert_tree(id, |path| self.store.write_union(&parts, path))?;
            }
        }
        Ok(())
    }

    /// Deletes the trees `ids`, and everything in `staging/`.
    pub(crate) fn remove_trees(&self, ids: &[TreeId]) -> io::Result<()> {
        self.clear_staging()?;
        remove_tombstones::<TreeId>(&self.store.get_directory())?;
        for id in ids {
            self.lock.require_no_other_holder()?;
            let path = self.store.get_path(*id);
            if fs_err::symlink_metadata(&path)?.is_dir() {
                fs_err::set_permissions(&path, Permissions::from_mode(0o755))?;
            }
            move_or_remove(&path, &self.get_staging_path(*id))?;
        }
        self.sync_renames(ids)?;
        self.clear_staging()
    }

    /// Flushes both directories, so that no tree has a name in both after a power loss.
    fn sync_renames(&self, ids: &[TreeId]) -> io::Result<()> {
        let directory = self.store.get_directory();
        if ids.is_empty() {
            Ok(())
        } else if has_ordered_metadata(&directory) {
            sync_directory(&self.get_staging_directory())?;
            sync_directory(&directory)
        } else {
            sync_file_system(&directory)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn staged_tree_of_a_later_query_is_recovered_with_its_hard_links() {
        let directory = tempfile::tempdir().unwrap();
        let writer = Store::new(directory.path()).lock(|| {}).unwrap();
        let tree = directory.path().join("tree");
        fs_err::create_dir(&tree).unwrap();
        for name in ["a", "b"] {
            fs_err::write(tree.join(name), vec![1; 100_000]).unwrap();
        }
        let id = hash_path(&tree).unwrap().id;
        let path = writer.get_staging_path(id);
        fs_err::rename(tree, &path).unwrap();
        let recover_tree = |id, keeps_other_trees| {
            let ids = writer.recover_staged(&[id].into(), &HashSet::new(), keeps_other_trees);
            ids.unwrap().len()
        };
        assert_eq!(recover_tree(BlobId([0; 32]), true), 0);
        assert_eq!(recover_tree(id, false), 1);
        assert_eq!(path.join("a").metadata().unwrap().nlink(), 2);
        assert_eq!(recover_tree(BlobId([0; 32]), false), 0);
        assert!(!path.exists());
    }
}
