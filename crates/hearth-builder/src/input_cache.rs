//! Unpacked inputs and sources, shared by runs and evicted least recently used first.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hearth_core::BlobRef;
use hearth_io::{SizedLru, remove_tree};
use hearth_sandbox::normalize_tree;
use hearth_transfer::{Destination, Fetcher, run_blocking};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::executor::FETCH_CONCURRENCY;
use crate::{Run, RunError};

/// A tree in the cache. It is not evicted while any other reference to it exists.
#[derive(Debug)]
pub struct CachedInput {
    pub path: PathBuf,
    /// Set once this process has checked the tree. Trees are not synced, so one from an earlier
    /// process may be damaged.
    is_verified: OnceCell<()>,
}

#[derive(Debug)]
pub struct InputCache {
    directory: PathBuf,
    scratch_directory: PathBuf,
    max_bytes: u64,
    /// See [`Self::open_deduplicated`].
    is_deduplicated: bool,
    inputs: Mutex<SizedLru<BlobRef, Arc<CachedInput>>>,
}

fn parse_file_name(path: &Path) -> Option<BlobRef> {
    let (id, size) = path.file_name()?.to_str()?.split_once('-')?;
    Some(BlobRef {
        id: id.parse().ok()?,
        size: size.parse().ok()?,
    })
}

impl InputCache {
    /// `scratch_directory` is on the same file system as `directory`.
    pub(crate) fn open(
        directory: PathBuf,
        scratch_directory: PathBuf,
        max_bytes: u64,
    ) -> io::Result<Self> {
        fs_err::create_dir_all(&directory)?;
        let cache = Self {
            directory,
            scratch_directory,
            max_bytes,
            is_deduplicated: false,
            inputs: Mutex::default(),
        };
        for entry in fs_err::read_dir(&cache.directory)? {
            let path = entry?.path();
            match parse_file_name(&path) {
                Some(blob) => drop(cache.pin_input(blob)),
                None => remove_tree(&path)?,
            }
        }
        Ok(cache)
    }

    /// Opens an empty cache that stores each tree once for all caches in `directory`, so that a
    /// benchmark's fleet fits on one disk. Each cache still downloads and verifies every input that
    /// it lacks. Eviction removes no files.
    pub fn open_deduplicated(directory: &Path, max_bytes: u64) -> io::Result<Self> {
        fs_err::create_dir_all(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            scratch_directory: directory.to_owned(),
            max_bytes,
            is_deduplicated: true,
            inputs: Mutex::default(),
        })
    }

    /// Fetches every blob in the closure of `run`, outside its lease.
    pub async fn fetch_closure(&self, run: &Run) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let fetch = futures::stream::iter(Vec::from_iter(run.assignment.task.list_input_blobs()))
            .map(|blob| self.fetch_input(run.get_fetcher(), blob))
            .buffered(FETCH_CONCURRENCY)
            .try_collect();
        run.run_fetch_phase(fetch).await
    }

    fn pin_input(&self, blob: BlobRef) -> Arc<CachedInput> {
        let mut inputs = self.inputs.lock();
        inputs.get(&blob).cloned().unwrap_or_else(|| {
            let input = Arc::new(CachedInput {
                path: self.directory.join(format!("{}-{}", blob.id, blob.size)),
                is_verified: OnceCell::new(),
            });
            inputs.insert(blob, input.clone(), blob.size);
            input
        })
    }

    /// Returns the verified tree of `blob`. Concurrent calls share one download.
    pub(crate) async fn fetch_input(
        &self,
        fetcher: &Fetcher,
        blob: BlobRef,
    ) -> Result<Arc<CachedInput>, RunError> {
        let input = self.pin_input(blob);
        input
            .is_verified
            .get_or_try_init(|| self.fill_tree(fetcher, blob, &input.path))
            .await?;
        Ok(input)
    }

    /// Only this future renames to or from `path`, so a blocking task that outlives a cancelled
    /// call cannot change the tree under a later run.
    async fn fill_tree(
        &self,
        fetcher: &Fetcher,
        blob: BlobRef,
        path: &Path,
    ) -> Result<(), RunError> {
        if self.is_deduplicated && path.exists() {
            return Ok(fetcher.fetch(blob, Destination::Discard).await?);
        }
        let existing = path.to_owned();
        let is_intact = run_blocking(move || {
            hearth_blob::hash_path(&existing).is_ok_and(|found| found == blob)
                && normalize_tree(&existing).is_ok()
        });
        if !self.is_deduplicated && is_intact.await {
            return Ok(());
        }
        let temporary = tempfile::tempdir_in(&self.scratch_directory)?;
        if !self.is_deduplicated {
            hearth_io::fs::ignore_not_found(fs_err::rename(
                path,
                temporary.path().join("damaged"),
            ))?;
        }
        let download = temporary.path().join("download");
        fetcher.fetch_to_path(blob, &download).await?;
        let download = run_blocking(move || normalize_tree(&download).map(|()| download)).await?;
        match fs_err::rename(download, path) {
            Err(_) if self.is_deduplicated && path.exists() => Ok(()),
            result => Ok(result?),
        }
    }

    /// Removes unused inputs until the rest fit in the size limit. It blocks.
    pub fn evict_inputs(&self) -> io::Result<()> {
        let mut inputs = self.inputs.lock();
        if inputs.get_total_size() <= self.max_bytes {
            return Ok(());
        }
        let trash = tempfile::tempdir_in(&self.scratch_directory)?;
        let evicted = inputs.evict_entries(self.max_bytes, |input| Arc::strong_count(input) == 1);
        for (index, (_, input)) in evicted
            .into_iter()
            .filter(|_| !self.is_deduplicated)
            .enumerate()
        {
            // Under the lock, so that no run pins the path while it moves.
            let destination = trash.path().join(index.to_string());
            hearth_io::fs::ignore_not_found(fs_err::rename(&input.path, destination))?;
        }
        drop(inputs);
        remove_tree(trash.path())
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::{BlobDirectory, Durability, Tree};
    use hearth_transfer::Source;

    use super::*;

    #[tokio::test]
    async fn damaged_input_is_refetched_and_pinned_input_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let source_path = directory.path().join("source");
        let source = BlobDirectory::open(&source_path, Durability::Unsynced).unwrap();
        let [first, second] = ["first", "second"].map(|text| {
            source
                .insert_nar(&Tree::from_contents(text).to_nar())
                .unwrap()
        });
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let fetcher = Fetcher::new(http, vec![Source::parse(source_path.to_str().unwrap())]);
        let open_cache = || {
            InputCache::open(directory.path().join("inputs"), directory.path().into(), 0).unwrap()
        };

        let first_path = open_cache()
            .fetch_input(&fetcher, first)
            .await
            .unwrap()
            .path
            .clone();
        fs_err::write(&first_path, "fir5t").unwrap();
        let cache = open_cache();
        let pinned = cache.fetch_input(&fetcher, first).await.unwrap();
        let second_path = cache
            .fetch_input(&fetcher, second)
            .await
            .unwrap()
            .path
            .clone();
        cache.evict_inputs().unwrap();
        assert_eq!(fs_err::read_to_string(&pinned.path).unwrap(), "first");
        assert!(!second_path.exists());
    }
}
