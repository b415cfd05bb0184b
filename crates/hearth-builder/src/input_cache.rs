//! Unpacked inputs and sources, shared by runs and evicted least recently used first.
//!
//! The latest tree of each package output is the delta base of the next one.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt};
use hearth_core::{BlobRef, ClosureNode, OutputRef};
use hearth_executor::VerifiedTree;
use hearth_io::fs::ignore_not_found;
use hearth_io::{SizedLru, remove_tree};
use hearth_sandbox::normalize_tree;
use hearth_transfer::{
    DeltaBase, Destination, PlacedJob, PlacementKey, VolunteerFetcher, run_blocking,
};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Semaphore;

use crate::disk_space::{Evictable, measure_free_bytes};
use crate::shared_download::share_download;
use crate::{Run, RunError};

/// The most trees that are verified or normalized at once.
const TREE_CONCURRENCY: usize = 8;
/// The most trees that one blocking step checks. Other runs wait for all of them.
const MAX_STEP_LENGTH: usize = 64;
/// By default the inputs get this share of the space that is free or theirs. With the derived trees
/// that is half, and the other half is for builds.
const DEFAULT_SPACE_SHARE: f64 = 0.4;
const MAX_DEFAULT_BYTES: u64 = 100 << 30;
/// Each input takes about 270 bytes of memory, however small it is. This many of the mean size fill
/// most of [`MAX_DEFAULT_BYTES`].
const MAX_INPUT_COUNT: usize = 16_384;
/// A symlink with this extension, beside a tree, has the name of its package output as the target.
const NAME_EXTENSION: &str = "name";

/// A tree in the cache. It is not evicted while any other reference to it exists.
#[derive(Debug)]
pub struct CachedInput {
    directory: Arc<PathBuf>,
    blob: BlobRef,
    is_fetched: AtomicBool,
    /// The size of the tree's disk blocks, or 0 until [`InputCache::measure_trees`] has read it.
    disk_bytes: AtomicU64,
    pub(crate) waiting_run_count: AtomicU32,
    /// The latest verification by this process. It is locked while the tree is checked or replaced.
    verified: tokio::sync::Mutex<Option<VerifiedTree>>,
}

impl CachedInput {
    pub fn get_path(&self) -> PathBuf {
        self.directory
            .join(format!("{}-{}", self.blob.id, self.blob.size))
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.disk_bytes.load(Relaxed).max(self.blob.size)
    }

    /// Whether this process has never verified the tree.
    pub(crate) fn is_missing(&self) -> bool {
        !self.is_fetched.load(Relaxed)
    }

    /// Returns `None` if the tree has been found damaged since it was fetched.
    pub(crate) async fn get_tree(&self) -> Option<VerifiedTree> {
        self.verified.lock().await.clone()
    }
}

/// An input that one call checks or replaces.
struct LockedInput<'a> {
    input: &'a Arc<CachedInput>,
    name: Option<OutputRef>,
    verified: tokio::sync::MutexGuard<'a, Option<VerifiedTree>>,
}

#[derive(Debug)]
pub struct InputCache {
    directory: Arc<PathBuf>,
    scratch_directory: PathBuf,
    /// Without it, the limit follows the free space.
    max_bytes: Option<u64>,
    /// See [`Self::open_deduplicated`].
    is_deduplicated: bool,
    inputs: Mutex<SizedLru<BlobRef, Arc<CachedInput>>>,
    /// Lock `inputs` first, and hold it to upgrade an entry, so that no eviction is in progress. The
    /// key is the hash of an output's name.
    bases: Mutex<HashMap<PlacementKey, Weak<CachedInput>>>,
    /// Empty directories of finished downloads. Creating and removing one costs more than a small input.
    download_directories: Mutex<Vec<TempDir>>,
}

/// Runs `step`, which traverses a tree, on one of a few threads. Each thread keeps allocator pages.
async fn run_tree_step<T: Send + 'static>(step: impl FnOnce() -> T + Send + 'static) -> T {
    static PERMITS: Semaphore = Semaphore::const_new(TREE_CONCURRENCY);
    let permit = PERMITS.acquire().await;
    run_blocking(move || (step(), permit).0).await
}

fn compute_default_bytes(free_bytes: u64, stored_bytes: u64) -> u64 {
    let share = (free_bytes as f64 + stored_bytes as f64) * DEFAULT_SPACE_SHARE;
    MAX_DEFAULT_BYTES.min(share as u64)
}

fn measure_disk_bytes(tree: &Path) -> io::Result<u64> {
    const BLOCK_BYTES: u64 = 512;
    walkdir::WalkDir::new(tree)
        .follow_root_links(false)
        .into_iter()
        .map(|entry| Ok(entry?.metadata()?.blocks() * BLOCK_BYTES))
        .sum()
}

fn read_output_name(tree: &Path) -> Option<OutputRef> {
    let target = std::fs::read_link(tree.with_extension(NAME_EXTENSION)).ok()?;
    target.to_str()?.parse().ok()
}

fn get_output_name(node: &ClosureNode) -> OutputRef {
    OutputRef {
        package: node.name.clone(),
        output: node.output.clone(),
    }
}

fn list_input_nodes(run: &Run) -> impl Iterator<Item = (BlobRef, &ClosureNode)> {
    run.assignment
        .task
        .closure
        .iter()
        .filter_map(|node| Some((node.content.get_blob()?, &***node)))
}

fn parse_file_name(path: &Path) -> Option<BlobRef> {
    let (id, size) = path.file_name()?.to_str()?.split_once('-')?;
    Some(BlobRef {
        id: id.parse().ok()?,
        size: size.parse().ok()?,
    })
}

impl InputCache {
    /// `scratch_directory` is on the same file system as `directory`. Without `max_bytes`, the limit
    /// follows its free space.
    pub(crate) fn open(
        directory: PathBuf,
        scratch_directory: PathBuf,
        max_bytes: Option<u64>,
    ) -> io::Result<Self> {
        fs_err::create_dir_all(&directory)?;
        let cache = Self {
            directory: directory.into(),
            scratch_directory,
            max_bytes,
            is_deduplicated: false,
            inputs: SizedLru::with_max_length(MAX_INPUT_COUNT).into(),
            bases: Mutex::default(),
            download_directories: Mutex::default(),
        };
        let entries = fs_err::read_dir(&*cache.directory)?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<io::Result<Vec<_>>>()?;
        paths.sort_by_cached_key(|path| {
            let name_metadata = path.with_extension(NAME_EXTENSION).symlink_metadata();
            name_metadata.and_then(|metadata| metadata.modified()).ok()
        });
        for path in paths {
            let tree = path.with_extension("");
            if let Some(blob) = parse_file_name(&path) {
                let input = Arc::downgrade(&cache.pin_inputs(&[blob])[0]);
                let key = read_output_name(&path).map(|name| PlacementKey::from_name(&name));
                cache.bases.lock().extend(key.map(|key| (key, input)));
            } else if path != tree.with_extension(NAME_EXTENSION) || !tree.exists() {
                remove_tree(&path)?;
            }
        }
        Ok(cache)
    }

    pub(crate) fn get_max_bytes(&self) -> u64 {
        self.max_bytes.unwrap_or_else(|| {
            let free_bytes = measure_free_bytes(&self.scratch_directory).unwrap_or(0);
            compute_default_bytes(free_bytes, self.inputs.lock().get_total_size())
        })
    }

    /// Opens an empty cache that stores each tree once for all caches in `directory`, so that a
    /// benchmark's fleet fits on one disk. Each cache still downloads and verifies every input that
    /// it lacks, and its delta bases are only its own inputs. Eviction removes no files.
    pub fn open_deduplicated(directory: &Path, max_bytes: u64) -> io::Result<Self> {
        fs_err::create_dir_all(directory)?;
        Ok(Self {
            directory: directory.to_owned().into(),
            scratch_directory: directory.to_owned(),
            max_bytes: Some(max_bytes),
            is_deduplicated: true,
            inputs: SizedLru::with_max_length(MAX_INPUT_COUNT).into(),
            bases: Mutex::default(),
            download_directories: Mutex::default(),
        })
    }

    /// Returns the inputs of a deduplicated cache, least recently used first, each with the hash of
    /// the name whose delta base it is.
    pub fn list_inputs(&self) -> Vec<(BlobRef, Option<u64>)> {
        let inputs = self.inputs.lock();
        let mut names: HashMap<_, _> = self
            .bases
            .lock()
            .iter()
            .filter_map(|(key, base)| Some((base.upgrade()?.blob, key.0)))
            .collect();
        inputs
            .list_values()
            .filter(|input| input.is_fetched.load(Relaxed))
            .map(|input| (input.blob, names.remove(&input.blob)))
            .collect()
    }

    /// Adds the result of [`Self::list_inputs`] to a deduplicated cache of the same directory.
    pub fn restore_inputs(&self, inputs: Vec<(BlobRef, Option<u64>)>) {
        for (blob, key) in inputs {
            let input = self.pin_inputs(&[blob]).remove(0);
            input.is_fetched.store(true, Relaxed);
            let base = key.map(|key| (PlacementKey(key), Arc::downgrade(&input)));
            self.bases.lock().extend(base);
        }
    }

    /// Adds to a deduplicated cache, without a download, each input of `run` that another cache of the
    /// same directory has stored.
    pub fn adopt_stored_inputs(&self, run: &Run) {
        let (blobs, nodes): (Vec<_>, Vec<_>) = list_input_nodes(run).unzip();
        for (input, node) in self.pin_inputs(&blobs).iter().zip(nodes) {
            if input.is_missing() && input.get_path().exists() {
                input.is_fetched.store(true, Relaxed);
                self.record_base(get_output_name(node), input);
            }
        }
    }

    /// Fetches every blob in the closure of `run`, outside its lease.
    pub async fn fetch_closure(
        self: &Arc<Self>,
        run: &Run,
    ) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let (blobs, nodes): (Vec<_>, Vec<_>) = list_input_nodes(run).unzip();
        let find_name = |index: usize| Some(get_output_name(nodes[index]));
        run.run_fetch_phase(self.download_inputs(run, &blobs, find_name))
            .await
    }

    /// Returns the tree of each of `blobs`, which are inputs and sources of `run`.
    pub(crate) async fn fetch_inputs(
        self: &Arc<Self>,
        run: &Run,
        blobs: Vec<BlobRef>,
    ) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let nodes: HashMap<_, _> = list_input_nodes(run).collect();
        let find_name = |index: usize| Some(get_output_name(nodes.get(&blobs[index])?));
        self.download_inputs(run, &blobs, find_name).await
    }

    async fn download_inputs(
        self: &Arc<Self>,
        run: &Run,
        blobs: &[BlobRef],
        find_name: impl Fn(usize) -> Option<OutputRef>,
    ) -> Result<Vec<Arc<CachedInput>>, RunError> {
        let inputs = self.pin_inputs(blobs);
        // A deduplicated cache verifies a tree only when it downloads it.
        let (unchecked_inputs, names): (Vec<_>, Vec<_>) = inputs
            .iter()
            .enumerate()
            .filter(|(_, input)| !self.is_deduplicated || input.is_missing())
            .map(|(index, input)| (input.clone(), find_name(index)))
            .unzip();
        if unchecked_inputs.is_empty() {
            return Ok(inputs);
        }
        let awaited_inputs = Arc::from(unchecked_inputs.as_slice());
        let cache = self.clone();
        let fetcher = run.get_fetcher().clone();
        let download = async move { cache.fetch_trees(&fetcher, &unchecked_inputs, names).await };
        let download = share_download(&run.builder, awaited_inputs, Box::pin(download));
        run.run_download(download, || count_missing_bytes(&inputs))
            .await?;
        Ok(inputs)
    }

    fn pin_base(&self, key: PlacementKey) -> Option<Arc<CachedInput>> {
        let _inputs = self.inputs.lock();
        self.bases.lock().get(&key)?.upgrade()
    }

    fn record_base(&self, name: OutputRef, input: &Arc<CachedInput>) {
        if !self.is_deduplicated {
            // The symlink may exist already. Without it, the tree is no base after a restart.
            let path = input.get_path().with_extension(NAME_EXTENSION);
            let _ = std::os::unix::fs::symlink(name.to_string(), path);
        }
        let key = PlacementKey::from_name(&name);
        self.bases.lock().insert(key, Arc::downgrade(input));
    }

    pub(crate) fn pin_inputs(&self, blobs: &[BlobRef]) -> Vec<Arc<CachedInput>> {
        let mut inputs = self.inputs.lock();
        let pin_input = |&blob: &BlobRef| {
            inputs.get(&blob).cloned().unwrap_or_else(|| {
                let input = Arc::new(CachedInput {
                    directory: self.directory.clone(),
                    blob,
                    is_fetched: AtomicBool::new(false),
                    disk_bytes: AtomicU64::new(0),
                    waiting_run_count: AtomicU32::new(0),
                    verified: Default::default(),
                });
                inputs.insert(blob, input.clone(), blob.size);
                input
            })
        };
        blobs.iter().map(pin_input).collect()
    }

    /// Gives each of `inputs` a verified tree. `names` has the output name of each, or `None`
    /// for a source. Concurrent calls share one download of each.
    async fn fetch_trees(
        &self,
        fetcher: &VolunteerFetcher,
        inputs: &[Arc<CachedInput>],
        names: Vec<Option<OutputRef>>,
    ) -> Result<(), RunError> {
        let mut remaining = Vec::from_iter(inputs.iter().zip(names));
        let mut awaited_guard = None;
        loop {
            // It waits for a lock only while it holds none, so calls cannot deadlock.
            let mut locked_inputs = Vec::new();
            for (input, name) in std::mem::take(&mut remaining) {
                match awaited_guard
                    .take()
                    .or_else(|| input.verified.try_lock().ok())
                {
                    Some(verified) => locked_inputs.push(LockedInput {
                        input,
                        name,
                        verified,
                    }),
                    None => remaining.push((input, name)),
                }
            }
            let step_length = locked_inputs
                .len()
                .div_ceil(TREE_CONCURRENCY)
                .min(MAX_STEP_LENGTH);
            let mut checks = Vec::new();
            while !locked_inputs.is_empty() {
                let start = locked_inputs.len().saturating_sub(step_length);
                checks.push(self.check_trees(locked_inputs.split_off(start)));
            }
            let results = futures::stream::iter(checks).buffer_unordered(TREE_CONCURRENCY);
            let missing_inputs = results.collect::<Vec<_>>().await.into_iter().flatten();
            self.fill_trees(fetcher, missing_inputs.collect()).await?;
            match remaining.first() {
                Some(&(input, _)) => awaited_guard = Some(input.verified.lock().await),
                None => return Ok(()),
            }
        }
    }

    /// Releases the inputs whose trees are intact, and returns the others. One blocking step checks
    /// many trees, because most are small and unchanged.
    async fn check_trees<'a>(&self, mut inputs: Vec<LockedInput<'a>>) -> Vec<LockedInput<'a>> {
        if !self.is_deduplicated {
            let previous = Vec::from_iter(
                inputs
                    .iter()
                    .map(|locked| (locked.input.clone(), locked.verified.clone())),
            );
            let verify_tree = |(input, previous): (Arc<CachedInput>, _)| {
                VerifiedTree::verify(&input.get_path(), input.blob, previous)
            };
            let trees =
                run_tree_step(move || Vec::from_iter(previous.into_iter().map(verify_tree)));
            let trees = trees.await;
            for (locked, tree) in inputs.iter_mut().zip(trees) {
                *locked.verified = tree;
            }
        }
        let is_present = |locked: &mut LockedInput| {
            if self.is_deduplicated {
                locked.input.is_fetched.load(Relaxed)
            } else {
                locked.verified.is_some()
            }
        };
        inputs
            .extract_if(.., is_present)
            .for_each(|locked| self.release_input(locked));
        inputs
    }

    fn release_input(&self, locked: LockedInput<'_>) {
        let was_fetched = locked.input.is_fetched.swap(true, Relaxed);
        if let Some(name) = locked.name.filter(|_| !was_fetched) {
            self.record_base(name, locked.input);
        }
    }

    /// Downloads the trees in one call, so that small ones share requests, and releases each as soon
    /// as it is complete. Only this future renames to or from an input's path, so a blocking task that
    /// outlives a cancelled call cannot change the tree under a later run.
    async fn fill_trees(
        &self,
        fetcher: &VolunteerFetcher,
        locked_inputs: Vec<LockedInput<'_>>,
    ) -> Result<(), RunError> {
        let mut jobs = Vec::new();
        let mut downloads = Vec::new();
        let mut pinned_bases = Vec::new();
        let mut temporary = None;
        for (index, locked) in locked_inputs.into_iter().enumerate() {
            let blob = locked.input.blob;
            let path = locked.input.get_path();
            let name_key = locked.name.as_ref().map(PlacementKey::from_name);
            let mut download_path = None;
            if !self.is_deduplicated || !path.exists() {
                let directory = match &temporary {
                    Some(directory) => directory,
                    None => temporary.insert(self.take_download_directory()?),
                };
                if !self.is_deduplicated {
                    let damaged_path = directory.path().join(format!("damaged-{index}"));
                    ignore_not_found(fs_err::rename(path, damaged_path))?;
                    fs_err::create_dir_all(&*self.directory)?;
                }
                download_path = Some(directory.path().join(index.to_string()));
            }
            let base = name_key
                .and_then(|key| self.pin_base(key))
                .filter(|base| base.blob != blob);
            jobs.push(PlacedJob {
                blob,
                placement: name_key.unwrap_or_else(|| PlacementKey::from_blob(blob.id)),
                destination: download_path
                    .clone()
                    .map_or(Destination::Discard, Destination::Path),
                base: base.as_ref().map(|base| DeltaBase {
                    blob: base.blob,
                    path: base.get_path(),
                }),
            });
            pinned_bases.extend(base);
            downloads.push(Some((locked, download_path)));
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let (sender, receiver) = futures::channel::mpsc::unbounded();
        let fetch = fetcher.fetch_many(jobs, move |index| {
            if let Some(download) = downloads[index].take() {
                let _ = sender.unbounded_send(self.commit_tree(download.0, download.1));
            }
        });
        let commit = receiver
            .buffer_unordered(TREE_CONCURRENCY)
            .try_collect::<()>();
        // The trees that arrived before an error are kept.
        let (fetched, committed) = tokio::join!(fetch, commit);
        fetched?;
        committed?;
        let is_empty = |directory: &TempDir| {
            directory
                .path()
                .read_dir()
                .is_ok_and(|mut entries| entries.next().is_none())
        };
        let empty_directory = temporary.filter(is_empty);
        self.download_directories.lock().extend(empty_directory);
        Ok(())
    }

    fn take_download_directory(&self) -> io::Result<TempDir> {
        let directory = self.download_directories.lock().pop();
        directory
            .filter(|directory| directory.path().exists())
            .map_or_else(|| tempfile::tempdir_in(&self.scratch_directory), Ok)
    }

    /// `download_path` is `None` if another deduplicated cache has stored the tree.
    async fn commit_tree(
        &self,
        mut locked: LockedInput<'_>,
        download_path: Option<PathBuf>,
    ) -> Result<(), RunError> {
        let path = locked.input.get_path();
        if let Some(download) = download_path {
            let shared_path = self.is_deduplicated.then(|| path.clone());
            let finish_download = move || {
                normalize_tree(&download)?;
                // A shared tree is never replaced, so this step may outlive a cancelled call.
                match shared_path.map(|path| (fs_err::rename(&download, &path), path)) {
                    None => Ok(Some(download)),
                    Some((Err(_), path)) if path.exists() => remove_tree(&download).map(|()| None),
                    Some((result, _)) => result.map(|()| None),
                }
            };
            if let Some(download) = run_tree_step(finish_download).await? {
                fs_err::rename(download, &path)?;
            }
        }
        if !self.is_deduplicated {
            let blob = locked.input.blob;
            *locked.verified = Some(run_tree_step(move || VerifiedTree::new(path, blob)).await?);
        }
        self.release_input(locked);
        Ok(())
    }

    /// Includes the pinned inputs that are still missing.
    pub(crate) fn get_total_size(&self) -> u64 {
        self.inputs.lock().get_total_size()
    }

    /// Returns the total sizes of `blobs`, which are sorted and distinct, and of the other pinned inputs.
    pub(crate) fn compute_pinned_sizes(&self, blobs: &[BlobRef]) -> (u64, u64) {
        let mut other_bytes = 0u64;
        let mut sizes = Vec::from_iter(blobs.iter().map(|blob| blob.size));
        for input in self.inputs.lock().list_values() {
            match blobs.binary_search(&input.blob) {
                Ok(index) => sizes[index] = input.get_size(),
                Err(_) if Arc::strong_count(input) > 1 => {
                    other_bytes = other_bytes.saturating_add(input.get_size())
                }
                Err(_) => {}
            }
        }
        (sizes.into_iter().fold(0, u64::saturating_add), other_bytes)
    }

    /// Counts each stored tree that `is_selected` accepts by its disk blocks from now on, since a tree
    /// of small files is many times larger than its archive. It blocks, and pins nothing.
    pub(crate) fn measure_trees(&self, is_selected: impl Fn(&CachedInput) -> bool) {
        let trees = Vec::from_iter(
            self.inputs
                .lock()
                .list_values()
                .filter(|input| input.disk_bytes.load(Relaxed) == 0 && is_selected(input))
                .map(|input| (input.blob, input.get_path())),
        );
        for (blob, path) in trees {
            // The tree may have been evicted meanwhile.
            if let Ok(size) = measure_disk_bytes(&path).map(|size| size.max(blob.size))
                && let Some(input) = self.inputs.lock().set_size(&blob, size)
            {
                input.disk_bytes.store(size, Relaxed);
            }
        }
    }

    pub fn exceeds_limit(&self) -> bool {
        let max_bytes = self.get_max_bytes();
        self.inputs.lock().needs_eviction(max_bytes)
    }

    /// Removes unused inputs until the rest fit in the limits. It blocks.
    pub fn evict_inputs(&self) -> io::Result<()> {
        self.evict_beyond(self.get_max_bytes()).map(drop)
    }

    /// Returns whether it removed any input.
    fn evict_beyond(&self, max_bytes: u64) -> io::Result<bool> {
        let mut inputs = self.inputs.lock();
        let evicted = inputs.evict_entries(max_bytes, |input| Arc::strong_count(input) == 1);
        let has_evicted = !evicted.is_empty();
        let mut trash_paths = Vec::new();
        for (_, input) in evicted.into_iter().filter(|_| !self.is_deduplicated) {
            let path = input.get_path();
            let name_path = path.with_extension(NAME_EXTENSION);
            ignore_not_found(fs_err::remove_file(name_path))?;
            // Under the lock, so that no run pins the path while it moves. `open` removes this name.
            let trash_path = self.directory.join(format!("{:x}", rand::random::<u128>()));
            ignore_not_found(fs_err::rename(&path, &trash_path))?;
            trash_paths.push(trash_path);
        }
        self.bases.lock().retain(|_, base| base.strong_count() > 0);
        drop(inputs);
        trash_paths.iter().try_for_each(|path| remove_tree(path))?;
        Ok(has_evicted)
    }
}

impl Evictable for InputCache {
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool> {
        self.evict_beyond(compute_limit(self.get_total_size()))
    }
}

/// Returns the total size of those of `inputs` that this process has not verified.
pub(crate) fn count_missing_bytes(inputs: &[Arc<CachedInput>]) -> u64 {
    inputs
        .iter()
        .filter(|input| input.is_missing())
        .fold(0, |sum, input| input.blob.size.saturating_add(sum))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use hearth_blob::{BlobDirectory, Durability, Tree};
    use hearth_io::{CancellationToken, Listener};
    use hearth_transfer::server::BlobServer;
    use hearth_transfer::{Fetcher, Source};

    use super::*;
    use crate::builder::tests::{create_assignment, create_builder};

    impl InputCache {
        async fn fetch_input(
            &self,
            fetcher: &Fetcher,
            blob: BlobRef,
            name: Option<OutputRef>,
        ) -> Result<Arc<CachedInput>, RunError> {
            let fetcher = VolunteerFetcher::from_fallback(fetcher.clone());
            let mut inputs = self.pin_inputs(&[blob]);
            self.fetch_trees(&fetcher, &inputs, vec![name]).await?;
            Ok(inputs.remove(0))
        }
    }

    #[test]
    fn default_limit_follows_the_disk_and_not_its_own_contents() {
        assert_eq!(compute_default_bytes(150 << 30, 0), 60 << 30);
        assert_eq!(compute_default_bytes(90 << 30, 60 << 30), 60 << 30);
        assert_eq!(compute_default_bytes(10 << 30, 0), 4 << 30);
        assert_eq!(compute_default_bytes(u64::MAX, 1), MAX_DEFAULT_BYTES);
    }

    #[tokio::test]
    async fn concurrent_runs_download_each_input_once_and_in_batches() {
        let directory = tempfile::tempdir().unwrap();
        let source =
            BlobDirectory::open(directory.path().join("source"), Durability::Unsynced).unwrap();
        let insert_blob = |index: u8| source.insert_nar(&Tree::from_contents([index]).to_nar());
        let blobs = Vec::from_iter((0..60).map(|index| insert_blob(index).unwrap()));
        let batch_lengths = Arc::new(Mutex::new(Vec::new()));
        let recorded_lengths = batch_lengths.clone();
        let record_request = move |request: axum::extract::Request| {
            let query = request.uri().query().unwrap_or_default();
            recorded_lengths.lock().push(query.split(',').count());
            std::future::ready(request)
        };
        let router = BlobServer::new(source, 0, Arc::new(())).create_router();
        let router = router.layer(axum::middleware::map_request(record_request));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let fetcher = Fetcher::new(http, vec![Source::parse(&listener.get_url())]);
        let fetcher = VolunteerFetcher::from_fallback(fetcher);
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        let cache = InputCache::open(
            directory.path().join("inputs"),
            directory.path().into(),
            None,
        )
        .unwrap();

        let fetch_trees = async |indexes: Vec<usize>| {
            let blobs = Vec::from_iter(indexes.into_iter().map(|index| blobs[index]));
            let inputs = cache.pin_inputs(&blobs);
            cache
                .fetch_trees(&fetcher, &inputs, vec![None; inputs.len()])
                .await
                .unwrap();
            for (input, blob) in inputs.iter().zip(blobs) {
                assert_eq!(hearth_blob::hash_path(&input.get_path()).unwrap(), blob);
            }
        };
        tokio::join!(
            fetch_trees((0..40).chain([7]).collect()),
            fetch_trees((20..60).rev().collect())
        );
        batch_lengths.lock().sort_unstable();
        assert_eq!(*batch_lengths.lock(), [20, 40]);
    }

    #[tokio::test]
    async fn a_run_continues_the_download_of_a_cancelled_run() {
        let directory = tempfile::tempdir().unwrap();
        let source =
            BlobDirectory::open(directory.path().join("source"), Durability::Unsynced).unwrap();
        let blob = source.insert_nar(&Tree::from_contents("input").to_nar());
        let blobs = vec![blob.unwrap()];
        // Only the first request is answered, and only after the cancellation.
        let (request_sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
        let hold_request = move |request: axum::extract::Request| {
            let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
            request_sender.send(sender).unwrap();
            receiver.map(|_| request)
        };
        let router = BlobServer::new(source, 0, Arc::new(())).create_router();
        let router = router.layer(axum::middleware::map_request(hold_request));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let builder = create_builder(&listener.get_url(), None);
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        let cache = InputCache::open_deduplicated(directory.path(), u64::MAX).unwrap();
        let cache = Arc::new(cache);
        let run = Run::new(builder, create_assignment(0));

        let mut cancelled_fetch = Box::pin(cache.fetch_inputs(&run, blobs.clone()));
        let first_request = tokio::select! {
            _ = &mut cancelled_fetch => panic!("the request is held"),
            request = requests.recv() => request.unwrap(),
        };
        drop(cancelled_fetch);
        let mut fetch = Box::pin(cache.fetch_inputs(&run, blobs.clone()));
        assert!(futures::poll!(&mut fetch).is_pending());
        drop(first_request);
        let inputs = tokio::time::timeout(Duration::from_secs(60), fetch).await;
        let inputs = inputs.expect("the first response was discarded").unwrap();
        assert_eq!(
            hearth_blob::hash_path(&inputs[0].get_path()).unwrap(),
            blobs[0]
        );
    }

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
            InputCache::open(
                directory.path().join("inputs"),
                directory.path().into(),
                Some(0),
            )
            .unwrap()
        };

        let first_path = open_cache()
            .fetch_input(&fetcher, first, None)
            .await
            .unwrap()
            .get_path();
        fs_err::write(&first_path, "fir5t").unwrap();
        let cache = open_cache();
        let pinned = cache.fetch_input(&fetcher, first, None).await.unwrap();
        assert_eq!(fs_err::read_to_string(pinned.get_path()).unwrap(), "first");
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
            .get_path();
        cache.evict_inputs().unwrap();
        assert_eq!(fs_err::read_to_string(pinned.get_path()).unwrap(), "first");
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
            assert_eq!(
                hearth_blob::hash_path(&input.unwrap().get_path()).unwrap(),
                blob
            );
            fetcher.get_source_reports()[0].byte_count
        };
        let inputs_path = directory.path().join("inputs");
        let open_cache =
            || InputCache::open(inputs_path.clone(), directory.path().into(), Some(0)).unwrap();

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
