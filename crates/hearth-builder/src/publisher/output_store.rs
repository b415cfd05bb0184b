//! The blobs that this builder produced, kept within a budget so that it can upload them again.

use std::io;
use std::path::Path;
use std::sync::Arc;

use hearth_blob::{BlobDirectory, BlobError, Durability, ReadFailure};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{SizedLru, remove_tree};
use hearth_transfer::{run_blocking, run_disk_step};
use parking_lot::Mutex;

use crate::Content;
use crate::disk_space::Evictable;

/// Sizes are rounded up to file system blocks, which also bounds the number of entries.
const BLOCK_BYTES: u64 = 4096;

/// An output is not evicted while any other reference to its content exists.
pub(crate) type PinnedOutput = Arc<Content>;

/// Clones share the outputs. A file is synced before it gets its name, since it may be the only copy.
#[derive(Debug, Clone)]
pub(crate) struct OutputStore {
    /// Without a directory, each output stays in the form in which it was inserted.
    directory: Option<BlobDirectory>,
    max_bytes: u64,
    outputs: Arc<Mutex<SizedLru<BlobId, PinnedOutput>>>,
    /// Held from the removal of an entry until its file is deleted, since a new file gets the same path.
    deletion_lock: Arc<Mutex<()>>,
}

impl OutputStore {
    /// Evicts nothing, so that the caller can first pin the outputs of unfinished uploads. It reads
    /// no file, so an output that cannot be read now is pinned too, and its upload is retried.
    pub(crate) fn open(path: Option<&Path>, max_bytes: u64) -> io::Result<Self> {
        let open_directory = |path| BlobDirectory::open(path, Durability::Synced);
        let directory = path.map(open_directory).transpose()?;
        let mut outputs = SizedLru::default();
        if let Some(directory) = &directory {
            let mut files = Vec::new();
            for id in directory.list_ids()? {
                let metadata = fs_err::metadata(directory.get_path(id))?;
                files.push((metadata.modified()?, id, metadata.len()));
            }
            files.sort_unstable();
            for (_, id, size) in files {
                let content = Arc::new(Content::StoredFile(directory.get_path(id)));
                outputs.insert(id, content, size.next_multiple_of(BLOCK_BYTES));
            }
        }
        Ok(Self {
            directory,
            max_bytes,
            outputs: Arc::new(Mutex::new(outputs)),
            deletion_lock: Arc::default(),
        })
    }

    pub(crate) fn get_total_size(&self) -> u64 {
        self.outputs.lock().get_total_size()
    }

    pub(crate) fn pin_output(&self, blob: BlobRef) -> Option<PinnedOutput> {
        self.outputs.lock().get(&blob.id).cloned()
    }

    /// Whether `content` should be in the directory, and could not be written to it.
    pub(crate) fn is_unwritten(&self, content: &Content) -> bool {
        self.directory.is_some() && !matches!(content, Content::StoredFile(_))
    }

    /// Takes ownership of `content`. If it cannot be compressed to disk, it is kept as it is.
    pub(crate) async fn insert_output(&self, blob: BlobRef, content: Content) -> PinnedOutput {
        let store = self.clone();
        match self.directory.clone() {
            None => store.add_entry(blob, content, blob.size),
            Some(directory) => {
                run_blocking(move || store.store_output(&directory, blob, content)).await
            }
        }
    }

    fn store_output(
        &self,
        directory: &BlobDirectory,
        blob: BlobRef,
        content: Content,
    ) -> PinnedOutput {
        // An eviction of the existing entry would delete the file that replaces it.
        let _existing = {
            let _lock = self.deletion_lock.lock();
            self.pin_output(blob)
        };
        let stored_path = directory.get_path(blob.id);
        let write_file = || -> Result<PinnedOutput, BlobError> {
            match &content {
                Content::Nar(nar) => drop(directory.insert_nar(nar)?),
                Content::Path(path) => directory.insert_path(blob, path)?,
                Content::StoredFile(path) => directory.insert_stored(blob, &fs_err::read(path)?)?,
            }
            let _lock = self.deletion_lock.lock();
            let size = fs_err::metadata(&stored_path)?.len();
            Ok(self.add_entry(blob, Content::StoredFile(stored_path), size))
        };
        match write_file() {
            Ok(output) => {
                delete_content(&content);
                output
            }
            Err(error) => {
                tracing::warn!(blob = %blob.id, %error, "cannot compress an output to disk");
                self.add_entry(blob, content, blob.size)
            }
        }
    }

    /// Keeps an existing entry, because uploads may have pinned it.
    fn add_entry(&self, blob: BlobRef, content: Content, size: u64) -> PinnedOutput {
        let mut outputs = self.outputs.lock();
        if let Some(existing) = outputs.get(&blob.id).cloned() {
            drop(outputs);
            if *existing != content {
                delete_content(&content);
            }
            return existing;
        }
        let content = Arc::new(content);
        outputs.insert(blob.id, content.clone(), size.next_multiple_of(BLOCK_BYTES));
        content
    }

    /// Returns false, and deletes the output, if its file is absent or corrupt.
    pub(crate) async fn verify_output(&self, blob: BlobRef, content: &Content) -> bool {
        let (Some(directory), Content::StoredFile(_)) = (self.directory.clone(), content) else {
            return true;
        };
        let store = self.clone();
        run_disk_step(move || match directory.verify(blob.id) {
            Err(error) if ReadFailure::from_error(&error) != ReadFailure::Unavailable => {
                tracing::warn!(%error, "deleting a damaged output");
                let _lock = store.deletion_lock.lock();
                let content = store.outputs.lock().remove(&blob.id);
                content.inspect(|content| delete_content(content));
                false
            }
            _ => true,
        })
        .await
    }

    /// Deletes the least recently used outputs that are not pinned, until the rest fit the budget.
    pub(crate) async fn evict_outputs(&self) {
        if self.directory.is_none() {
            self.shrink_to(self.max_bytes);
        } else if self.get_total_size() > self.max_bytes {
            let store = self.clone();
            run_disk_step(move || store.shrink_to(store.max_bytes)).await;
        }
    }

    /// Returns whether it evicted any output. It blocks.
    fn shrink_to(&self, max_bytes: u64) -> bool {
        let _lock = self.deletion_lock.lock();
        let evicted = self.outputs.lock().evict_entries(max_bytes, is_unpinned);
        for (_, content) in &evicted {
            delete_content(content);
        }
        !evicted.is_empty()
    }
}

impl Evictable for OutputStore {
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool> {
        Ok(self.shrink_to(compute_limit(self.get_total_size())))
    }
}

fn is_unpinned(content: &PinnedOutput) -> bool {
    Arc::strong_count(content) == 1
}

fn delete_content(content: &Content) {
    if let Content::Path(path) | Content::StoredFile(path) = content
        && let Err(error) = remove_tree(path)
    {
        tracing::warn!(%error, "cannot delete an output");
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::Tree;

    use super::*;

    #[tokio::test]
    async fn keeps_pinned_and_recent_outputs_across_a_restart_and_deletes_damaged_ones() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || OutputStore::open(Some(directory.path()), 2 * BLOCK_BYTES).unwrap();
        let store = open_store();
        let mut pins = Vec::new();
        let mut blobs = Vec::new();
        for text in ["pinned", "evicted", "recent"] {
            let nar = Tree::from_contents(text).to_nar();
            let blob = BlobRef::from_nar(&nar);
            pins.push(store.insert_output(blob, Content::Nar(nar.into())).await);
            blobs.push(blob);
        }
        pins.truncate(1);
        store.evict_outputs().await;

        let store = open_store();
        let [Some(pinned), None, Some(recent)] =
            [0, 1, 2].map(|index| store.pin_output(blobs[index]))
        else {
            panic!("expected only the second output to be evicted");
        };
        let path = directory
            .path()
            .join(hearth_blob::get_blob_path(blobs[2].id));
        fs_err::write(&path, "damaged").unwrap();
        assert!(store.verify_output(blobs[0], &pinned).await);
        assert!(!store.verify_output(blobs[2], &recent).await);
        assert!(store.pin_output(blobs[2]).is_none() && !path.exists());
    }

    #[tokio::test]
    async fn keeps_an_output_that_cannot_be_read() {
        let root = tempfile::tempdir().unwrap();
        let blob = BlobRef::from_nar(&Tree::from_contents("output").to_nar());
        let path = root.path().join(hearth_blob::get_blob_path(blob.id));
        fs_err::create_dir_all(path.with_file_name("")).unwrap();
        // Reading the unmapped address 0 gives EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        let store = OutputStore::open(Some(root.path()), 0).unwrap();
        let output = store.pin_output(blob).unwrap();
        assert!(store.verify_output(blob, &output).await);
        assert!(path.is_symlink());
    }
}
