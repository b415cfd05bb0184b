//! The blobs that this builder produced, kept within a budget so that it can upload them again.

use std::io;
use std::path::Path;
use std::sync::Arc;

use hearth_blob::{BlobDirectory, BlobError, Durability};
use hearth_core::BlobRef;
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
    outputs: Arc<Mutex<SizedLru<BlobRef, PinnedOutput>>>,
}

impl OutputStore {
    /// Evicts nothing, so that the caller can first pin the outputs of unfinished uploads.
    pub(crate) fn open(path: Option<&Path>, max_bytes: u64) -> io::Result<Self> {
        let open_directory = |path| BlobDirectory::open(path, Durability::Synced);
        let directory = path.map(open_directory).transpose()?;
        let mut outputs = SizedLru::default();
        if let Some(directory) = &directory {
            let mut files = Vec::new();
            for id in directory.list_ids()? {
                let metadata = fs_err::metadata(directory.get_path(id))?;
                match directory.read_blob_ref(id) {
                    Ok(blob) => files.push((metadata.modified()?, blob, metadata.len())),
                    Err(_) => directory.remove(id)?,
                }
            }
            files.sort_unstable();
            for (_, blob, size) in files {
                let content = Arc::new(Content::StoredFile(directory.get_path(blob.id)));
                outputs.insert(blob, content, size.next_multiple_of(BLOCK_BYTES));
            }
        }
        Ok(Self {
            directory,
            max_bytes,
            outputs: Arc::new(Mutex::new(outputs)),
        })
    }

    pub(crate) fn get_total_size(&self) -> u64 {
        self.outputs.lock().get_total_size()
    }

    pub(crate) fn pin_output(&self, blob: BlobRef) -> Option<PinnedOutput> {
        self.outputs.lock().get(&blob).cloned()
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
        let _existing = self.pin_output(blob);
        let stored_path = directory.get_path(blob.id);
        let write_file = || -> Result<u64, BlobError> {
            match &content {
                Content::Nar(nar) => drop(directory.insert_nar(nar)?),
                Content::Path(path) => directory.insert_path(blob, path)?,
                Content::StoredFile(path) => directory.insert_stored(blob, &fs_err::read(path)?)?,
            }
            Ok(fs_err::metadata(&stored_path)?.len())
        };
        match write_file() {
            Ok(size) => {
                delete_content(&content);
                self.add_entry(blob, Content::StoredFile(stored_path), size)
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
        if let Some(existing) = outputs.get(&blob).cloned() {
            drop(outputs);
            if *existing != content {
                delete_content(&content);
            }
            return existing;
        }
        let content = Arc::new(content);
        outputs.insert(blob, content.clone(), size.next_multiple_of(BLOCK_BYTES));
        content
    }

    /// Returns false, and deletes the output, if its file is damaged.
    pub(crate) async fn verify_output(&self, blob: BlobRef, content: &Content) -> bool {
        let (Some(directory), Content::StoredFile(_)) = (self.directory.clone(), content) else {
            return true;
        };
        let outputs = self.outputs.clone();
        run_disk_step(move || match directory.verify(blob.id) {
            Err(error) if error.is_not_found() || matches!(error, BlobError::Corrupt { .. }) => {
                tracing::warn!(%error, "deleting a damaged output");
                outputs
                    .lock()
                    .remove(&blob)
                    .inspect(|content| delete_content(content));
                false
            }
            _ => true,
        })
        .await
    }

    /// Deletes the least recently used outputs that are not pinned, until the rest fit the budget.
    pub(crate) async fn evict_outputs(&self) {
        let mut evicted = self
            .outputs
            .lock()
            .evict_entries(self.max_bytes, is_unpinned);
        evicted.retain(|(_, content)| !matches!(**content, Content::Nar(_)));
        if !evicted.is_empty() {
            run_disk_step(move || {
                evicted
                    .iter()
                    .for_each(|(_, content)| delete_content(content))
            })
            .await;
        }
    }
}

impl Evictable for OutputStore {
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool> {
        let max_bytes = compute_limit(self.get_total_size());
        let evicted = self.outputs.lock().evict_entries(max_bytes, is_unpinned);
        for (_, content) in &evicted {
            delete_content(content);
        }
        Ok(!evicted.is_empty())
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
}
