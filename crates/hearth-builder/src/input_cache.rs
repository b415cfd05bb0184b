//! Unpacked inputs and sources, shared by runs and evicted least recently used first.
//!
//! The latest tree of each package output is the delta base of the next one.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt};
use hearth_core::{BlobRef, OutputRef};
use hearth_executor::VerifiedTree;
use hearth_io::fs::ignore_not_found;
use hearth_io::{SizedLru, remove_tree};
use hearth_sandbox::normalize_tree;
use hearth_transfer::{DeltaBase, Destination, Fetcher, run_blocking};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{Run, RunError};

/// The most inputs that one run downloads at once.
const FETCH_CONCURRENCY: usize = 8;
/// A symlink with this extension, beside a tree, has the name of its package output as the target.
const NAME_EXTENSION: &str = "name";

/// A tree in the cache. It is not evicted while any other reference to it exists.
#[derive(Debug)]
pub struct CachedInput {
    pub path: PathBuf,
    blob: BlobRef,
    is_fetched: AtomicBool,
    /// The latest verification by this process. It is locked while the tree is checked or replaced.
    verified: tokio::sync::Mutex<Option<VerifiedTree>>,
}

impl CachedInput {
    /// Returns `None` if the tree has been found damaged since it was fetched.
    pub(crate) async fn get_tree(&self) -> Option<VerifiedTree> {
        self.verified.lock().await.clone()
    }
}

#[derive(Debug)]
pub struct InputCache {
    directory: PathBuf,
    scratch_directory: PathBuf,
    max_bytes: u64,
    /// See [`Self::open_deduplicated`].
    is_deduplicated: bool,
    inputs: Mutex<SizedLru<BlobRef, Arc<CachedInput>>>,
    /// Lock `inputs` first, and hold it to upgrade an entry, so that no eviction is in progress.
    bases: Mutex<HashMap<OutputRef, Weak<CachedInput>>>,
}

/// Runs `step`, which traverses a tree, on one of a few threads. Each thread keeps allocator pages.
async fn run_tree_step<T: Send + 'static>(step: impl FnOnce() -> T + Send + 'static) -> T {
    static PERMITS: Semaphore = Semaphore::const_new(FETCH_CONCURRENCY);
    let permit = PERMITS.acquire().await;
    run_blocking(move || (step(), permit).0).await
}

fn read_output_name(tree: &Path) -> Option<OutputRef> {
    let target = std::fs::read_link(tree.with_extension(NAME_EXTENSION)).ok()?;
    target.to_str()?.parse().ok()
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
            bases: Mutex::default(),
        };
        let entries = fs_err::read_dir(&cache.directory)?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
        paths.sort_by_cached_key(|path| {
            let name_metadata = path.with_extension(NAME_EXTENSION).symlink_metadata();
            name_metadata.and_then(|metadata| metadata.modified()).ok()
        });
        for path in paths {
            let tree = path.with_extension("");
            if let Some(blob) = parse_file_name(&path) {
                let input = Arc::downgrade(&cache.pin_input(blob));
                (cache.bases.lock()).extend(read_output_name(&path).map(|name| (name, input)));
            } else if path != tree.with_extension(NAME_EXTENSION) || !tree.exists() {
                remove_tree(&path)?;
            }
        }
        Ok(cache)
    }

    /// Opens an empty cache that stores each tree once for all caches in `directory`, so that a
    /// benchmark's fleet fits on one disk. Each cache still downloads and verifies every input that
    /// it lacks, and its delta bases are only its own inputs. Eviction removes no files.
    pub fn open_deduplicated(directory: &Path, max_bytes: u64) -> io::Result<Self> {
        fs_err::create_dir_all(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            scratch_directory: directory.to_owned(),
            max_bytes,
            is_deduplicated: true,
            inputs: Mutex::default(),
            bases: Mutex::default(),
        })
    }

    /// Returns the inputs of a deduplicated cache, least recently used first, each with the name
    /// whose delta base it is.
    pub fn list_inputs(&self) -> Vec<(BlobRef, Option<OutputRef>)> {
        let inputs = self.inputs.lock();
        let mut names: HashMap<_, _> = (self.bases.lock().iter())
            .filter_map(|(name, base)| Some((base.upgrade()?.blob, name.clone())))
            .collect();
        (inputs.list_values())
            .filter(|input| input.is_fetched.load(Relaxed))
            .map(|input| (input.blob, names.remove(&input.blob)))
            .collect()
    }

    /// Adds the result of [`Self::list_inputs`] to a deduplicated cache of the same directory.
    pub fn restore_inputs(&self, inputs: Vec<(BlobRef, Option<OutputRef>)>) {
        for (blob, name) in inputs {
            let input = self.pin_input(blob);
            input.is_fetched.store(true, Relaxed);
            if let Some(name) = name {
                self.record_base(name, &input);
            }
        }
    }

    /// Fetches every blob in the closure of `run`, outside its lease.
    pub async fn fetch_closure(&self, run: &Run) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let blobs = run.assignment.task.list_input_blobs().collect();
        run.run_fetch_phase(self.fetch_inputs(run, blobs)).await
    }

    /// Returns the tree of each of `blobs`, which are inputs and sources of `run`.
    pub(crate) async fn fetch_inputs(
        &self,
        run: &Run,
        blobs: Vec<BlobRef>,
    ) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let nodes: HashMap<_, _> = (run.assignment.task.closure.iter())
            .filter_map(|node| Some((node.content.get_blob()?, node)))
            .collect();
        let find_name = |blob| {
            nodes.get(&blob).map(|node| OutputRef {
                package: node.name.clone(),
                output: node.output.clone(),
            })
        };
        futures::stream::iter(blobs)
            .map(|blob| self.fetch_input(run.get_fetcher(), blob, find_name(blob)))
            .buffered(FETCH_CONCURRENCY)
            .try_collect()
            .await
    }

    fn pin_base(&self, name: &OutputRef) -> Option<Arc<CachedInput>> {
        let _inputs = self.inputs.lock();
        self.bases.lock().get(name)?.upgrade()
    }

    fn record_base(&self, name: OutputRef, input: &Arc<CachedInput>) {
        if !self.is_deduplicated {
            // The symlink may exist already. Without it, the tree is no base after a restart.
            let path = input.path.with_extension(NAME_EXTENSION);
            let _ = std::os::unix::fs::symlink(name.to_string(), path);
        }
        self.bases.lock().insert(name, Arc::downgrade(input));
    }

    fn pin_input(&self, blob: BlobRef) -> Arc<CachedInput> {
        let mut inputs = self.inputs.lock();
        inputs.get(&blob).cloned().unwrap_or_else(|| {
            let input = Arc::new(CachedInput {
                path: self.directory.join(format!("{}-{}", blob.id, blob.size)),
                blob,
                is_fetched: AtomicBool::new(false),
                verified: Default::default(),
            });
            inputs.insert(blob, input.clone(), blob.size);
            input
        })
    }

    /// Returns the verified tree of `blob`, whose `name` is `None` if it is a source. Concurrent
    /// calls share one download.
    async fn fetch_input(
        &self,
        fetcher: &Fetcher,
        blob: BlobRef,
        name: Option<OutputRef>,
    ) -> Result<Arc<CachedInput>, RunError> {
        let input = self.pin_input(blob);
        let mut verified = input.verified.lock().await;
        let (path, previous) = (input.path.clone(), verified.clone());
        let is_present = if self.is_deduplicated {
            input.is_fetched.load(Relaxed)
        } else {
            *verified = run_tree_step(move || VerifiedTree::verify(&path, blob, previous)).await;
            verified.is_some()
        };
        if !is_present {
            let pinned_base = name.as_ref().and_then(|name| self.pin_base(name));
            let base =
                (pinned_base.as_ref().filter(|base| base.blob != blob)).map(|base| DeltaBase {
                    blob: base.blob,
                    path: base.path.clone(),
                });
            self.fill_tree(fetcher, blob, base, &input.path).await?;
            if !self.is_deduplicated {
                let path = input.path.clone();
                *verified = Some(run_tree_step(move || VerifiedTree::new(path)).await?);
            }
        }
        let was_fetched = input.is_fetched.swap(true, Relaxed);
        drop(verified);
        if let Some(name) = name.filter(|_| !was_fetched) {
            self.record_base(name, &input);
        }
        Ok(input)
    }

    /// Only this future renames to or from `path`, so a blocking task that outlives a cancelled
    /// call cannot change the tree under a later run.
    async fn fill_tree(
        &self,
        fetcher: &Fetcher,
        blob: BlobRef,
        base: Option<DeltaBase>,
        path: &Path,
    ) -> Result<(), RunError> {
        if self.is_deduplicated && path.exists() {
            return Ok(fetcher
                .fetch_with_base(blob, Destination::Discard, base)
                .await?);
        }
        let temporary = tempfile::tempdir_in(&self.scratch_directory)?;
        if !self.is_deduplicated {
            ignore_not_found(fs_err::rename(path, temporary.path().join("damaged")))?;
            fs_err::create_dir_all(&self.directory)?;
        }
        let download = temporary.path().join("download");
        let destination = Destination::Path(download.clone());
        fetcher.fetch_with_base(blob, destination, base).await?;
        let download = run_tree_step(move || normalize_tree(&download).map(|()| download)).await?;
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
            ignore_not_found(fs_err::rename(&input.path, destination))?;
            ignore_not_found(fs_err::remove_file(
                input.path.with_extension(NAME_EXTENSION),
            ))?;
        }
        self.bases.lock().retain(|_, base| base.strong_count() > 0);
        drop(inputs);
        remove_tree(trash.path())
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::{BlobDirectory, Durability, Tree};
    use hearth_io::{CancellationToken, Listener};
    use hearth_transfer::Source;
    use hearth_transfer::server::BlobServer;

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
            .fetch_input(&fetcher, first, None)
            .await
            .unwrap()
            .path
            .clone();
        fs_err::write(&first_path, "fir5t").unwrap();
        let cache = open_cache();
        let pinned = cache.fetch_input(&fetcher, first, None).await.unwrap();
        assert_eq!(fs_err::read_to_string(&pinned.path).unwrap(), "first");
        let tree = pinned.get_tree().await.unwrap();
        cache.fetch_input(&fetcher, first, None).await.unwrap();
        assert_eq!(pinned.get_tree().await.as_ref(), Some(&tree));
        fs_err::remove_file(&first_path).unwrap();
        fs_err::write(&first_path, "fir5t").unwrap();
        cache.fetch_input(&fetcher, first, None).await.unwrap();
        assert!(tree.check_unchanged().is_err());
        let second_path = cache
            .fetch_input(&fetcher, second, None)
            .await
            .unwrap()
            .path
            .clone();
        cache.evict_inputs().unwrap();
        assert_eq!(fs_err::read_to_string(&pinned.path).unwrap(), "first");
        assert!(!second_path.exists());
    }

    #[tokio::test]
    async fn previous_output_is_the_delta_base_across_restarts_until_it_is_evicted() {
        let directory = tempfile::tempdir().unwrap();
        let source =
            BlobDirectory::open(directory.path().join("source"), Durability::Unsynced).unwrap();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let sources = vec![Source::parse(&listener.get_url())];
        let router = BlobServer::with_deltas(source.clone(), 0, Arc::new(())).create_router();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        let measure_download = async |cache: &InputCache, name: &str, version: u8| {
            let hashes = (0..=u8::MAX).flat_map(|index| BlobRef::from_nar(&[index]).id.0);
            let nar = Tree::from_contents(Vec::from_iter(hashes.chain([version]))).to_nar();
            let blob = source.insert_nar(&nar).unwrap();
            let http = hearth_io::build_client(&Default::default()).unwrap();
            let fetcher = Fetcher::new(http, sources.clone());
            let input = cache.fetch_input(&fetcher, blob, name.parse().ok()).await;
            assert_eq!(hearth_blob::hash_path(&input.unwrap().path).unwrap(), blob);
            fetcher.get_source_reports()[0].byte_count
        };
        let inputs_path = directory.path().join("inputs");
        let open_cache =
            || InputCache::open(inputs_path.clone(), directory.path().into(), 0).unwrap();

        let cache = open_cache();
        assert!(measure_download(&cache, "zlib", 1).await > 8192);
        assert!(measure_download(&cache, "zlib", 2).await < 100);
        assert!(measure_download(&cache, "zlib:doc", 3).await > 8192);
        let cache = open_cache();
        assert!(measure_download(&cache, "zlib:doc", 4).await < 100);
        cache.evict_inputs().unwrap();
        assert_eq!(fs_err::read_dir(&inputs_path).unwrap().count(), 0);
        assert!(measure_download(&cache, "zlib", 5).await > 8192);
    }
}
