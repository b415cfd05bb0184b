//! Trees that this machine builds for its own use: local inputs and composed roots.
//!
//! ```text
//! <key>/manifest        the outputs' ids, and the digest of `times`; its modification time is that of the last use
//! <key>/trees/<output>
//! <key>/times           for a root layer, its file times
//! <key>/inputs          for an install, a hash of the local copies that the build used
//! <key>.lock            locked while a thread or a process builds the entry
//! ```
//!
//! A shared lock on an entry's manifest keeps it from being removed. An entry need not be synced, so each
//! process hashes an entry before its first use, and again whenever its metadata has changed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use hearth_blob::{BlobError, hash_path};
use hearth_core::{BlobId, OutputName, Outputs, hash_in_domain};
use hearth_io::CancellationToken;
use hearth_io::fs::ignore_not_found;
use hearth_sandbox::{HostError, normalize_tree};
use parking_lot::Mutex;

use crate::layer_times::{TimesDigest, read_times, restore_times, write_times};
use crate::{OutputTrees, TemporaryTree, VerifiedTree};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct DerivedKey(pub [u8; 32]);

/// The length of the prefix that a key shares with its variants. A collision only delays a removal.
const KEY_PREFIX_BYTES: usize = 8;

impl DerivedKey {
    /// Returns the key of the same build against the local inputs whose hash is `inputs_hash`.
    pub(crate) fn to_variant(self, inputs_hash: &[u8; 32]) -> Self {
        let mut key = hash_in_domain("derived-variant", &(self.0, inputs_hash));
        key[..KEY_PREFIX_BYTES].copy_from_slice(&self.0[..KEY_PREFIX_BYTES]);
        Self(key)
    }
}

/// Whether the trees of an entry get the file times of an input, or keep those of a root layer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum FileTimes {
    Reset,
    Kept,
}

type VerifiedTrees = BTreeMap<OutputName, VerifiedTree>;

/// An entry of the cache. It is not evicted while this value exists.
#[derive(Debug, Clone)]
pub struct DerivedTrees {
    pub outputs: Outputs,
    pub(crate) trees: VerifiedTrees,
    /// `None` with [`FileTimes::Reset`], and without a tree.
    pub(crate) times_digest: Option<TimesDigest>,
    directory: PathBuf,
    _manifest: Arc<File>,
}

impl DerivedTrees {
    pub(crate) fn get_inputs_path(&self) -> PathBuf {
        self.directory.join("inputs")
    }

    pub(crate) fn has_inputs(&self, inputs_hash: &[u8; 32]) -> io::Result<bool> {
        has_inputs(&self.directory, inputs_hash)
    }

    /// Flushes this entry alone if possible, because `syncfs` also waits for the writes of every other program.
    pub(crate) fn sync_entry(&self) -> io::Result<()> {
        hearth_io::fs::sync_symlinks(&self.directory)?;
        for entry in walkdir::WalkDir::new(&self.directory) {
            let entry = entry?;
            if !entry.path_is_symlink() {
                fs_err::File::open(entry.path())?.sync_all()?;
            }
        }
        hearth_io::fs::sync_directory(&self.directory.join(".."))
    }

    /// Returns `None` for an empty output.
    pub fn get_path(&self, name: &OutputName) -> Option<PathBuf> {
        Some(self.trees.get(name)?.get_path().to_owned())
    }
}

#[derive(Debug)]
pub struct DerivedCache {
    directory: PathBuf,
    pub(crate) scratch_directory: PathBuf,
    max_bytes: AtomicU64,
    /// The limit of the layers of one root, which no eviction removes during its build.
    pub max_root_bytes: u64,
    verified_entries: Mutex<HashMap<PathBuf, (Outputs, VerifiedTrees)>>,
}

impl DerivedCache {
    /// `scratch_directory` is on the same file system, and holds the files of running builds.
    pub fn open(
        directory: PathBuf,
        scratch_directory: PathBuf,
        max_bytes: u64,
    ) -> io::Result<Self> {
        fs_err::create_dir_all(&directory)?;
        Ok(Self {
            directory,
            scratch_directory,
            max_bytes: max_bytes.into(),
            max_root_bytes: u64::MAX,
            verified_entries: Mutex::default(),
        })
    }

    /// The next insertion enforces `max_bytes`.
    pub fn set_max_bytes(&self, max_bytes: u64) {
        self.max_bytes.store(max_bytes, Relaxed);
    }

    /// Returns an empty cache in the scratch directory. Dropping the tree removes it.
    pub fn create_temporary_cache(&self) -> io::Result<(Self, TemporaryTree)> {
        let tree = TemporaryTree::new(&self.scratch_directory);
        let mut cache = Self::open(
            tree.to_path_buf(),
            self.scratch_directory.clone(),
            self.max_bytes.load(Relaxed),
        )?;
        cache.max_root_bytes = self.max_root_bytes;
        Ok((cache, tree))
    }

    fn get_entry_path(&self, key: DerivedKey) -> PathBuf {
        self.directory
            .join(blake3::Hash::from(key.0).to_hex().as_str())
    }

    /// Removes the entry if it is damaged.
    pub(crate) fn find_trees(&self, key: DerivedKey) -> io::Result<Option<DerivedTrees>> {
        let directory = self.get_entry_path(key);
        let Some(manifest) = ignore_not_found(File::open(directory.join("manifest")))? else {
            return Ok(None);
        };
        manifest.lock_shared()?;
        if manifest.metadata()?.nlink() == 0 {
            return Ok(None);
        }
        manifest.set_modified(SystemTime::now())?;
        let Ok(Some((outputs, times_digest))) = read_manifest(&directory) else {
            return self.remove_unverified_entry(&directory).map(|()| None);
        };
        let previous = self.verified_entries.lock().get(&directory).cloned();
        let (_, mut previous_trees) = previous
            .filter(|(known, _)| *known == outputs)
            .unwrap_or_default();
        let verify_tree = |(name, blob): (&OutputName, _)| {
            let path = directory.join("trees").join(name.as_str());
            let normalize = |tree: &Path| match times_digest {
                Some(digest) => restore_times(&directory, digest, tree),
                None => normalize_tree(tree),
            };
            let tree =
                VerifiedTree::verify_with(&path, blob, previous_trees.remove(name), normalize)?;
            Some((name.clone(), tree))
        };
        let trees = outputs.iter().map(|(name, blob)| (name, *blob));
        match trees.map(verify_tree).collect() {
            Some(trees) => Ok(Some(self.record_entry(
                directory,
                outputs,
                trees,
                times_digest,
                manifest,
            ))),
            None => self.remove_unverified_entry(&directory).map(|()| None),
        }
    }

    /// A cache without eviction holds the only copy of each variant, so it requires proof of damage.
    fn remove_unverified_entry(&self, directory: &Path) -> io::Result<()> {
        if self.max_bytes.load(Relaxed) != u64::MAX {
            return self.remove_entry(directory);
        }
        let error = match is_damaged(directory) {
            Ok(true) => return self.remove_entry(directory),
            Ok(false) => io::Error::other("an I/O operation failed, but its content is intact"),
            Err(error) => error,
        };
        let message = format!(
            "cannot verify the local build {}: {error}; retry, or delete that directory to build \
             another variant",
            directory.display()
        );
        Err(io::Error::new(error.kind(), message))
    }

    /// Whether the entry exists, and records `inputs_hash`.
    pub(crate) fn has_inputs(&self, key: DerivedKey, inputs_hash: &[u8; 32]) -> io::Result<bool> {
        has_inputs(&self.get_entry_path(key), inputs_hash)
    }

    /// Returns the entry, after calling `build` if it is absent. Concurrent calls share one build.
    pub(crate) fn get_or_build<E>(
        &self,
        key: DerivedKey,
        cancel: &CancellationToken,
        build: impl FnOnce() -> anyhow::Result<Result<OutputTrees, E>>,
    ) -> anyhow::Result<Result<DerivedTrees, E>> {
        let mut is_built = false;
        let result = self.find_or_insert(key, FileTimes::Reset, cancel, || {
            is_built = true;
            build()
        })?;
        if is_built {
            self.enforce_limit()?;
        }
        Ok(result)
    }

    /// Evicts entries until the rest fit the cache's limit. It reads every manifest.
    pub(crate) fn enforce_limit(&self) -> io::Result<()> {
        match self.max_bytes.load(Relaxed) {
            u64::MAX => Ok(()),
            max_bytes => self.evict_entries(|_| max_bytes).map(drop),
        }
    }

    /// Like [`Self::get_or_build`], but evicts nothing. With [`FileTimes::Kept`], `build` returns at
    /// most one tree, which is normalized but for its times.
    pub(crate) fn find_or_insert<E>(
        &self,
        key: DerivedKey,
        file_times: FileTimes,
        cancel: &CancellationToken,
        build: impl FnOnce() -> anyhow::Result<Result<OutputTrees, E>>,
    ) -> anyhow::Result<Result<DerivedTrees, E>> {
        let lock_path = self.get_entry_path(key).with_extension("lock");
        let _lock = loop {
            if let Some(trees) = self.find_trees(key)? {
                return Ok(Ok(trees));
            }
            let lock = File::create(&lock_path)?;
            match lock.try_lock() {
                // The previous holder removes the file before it releases the lock.
                Ok(()) if lock.metadata()?.nlink() > 0 => break lock,
                Err(TryLockError::Error(error)) => return Err(error.into()),
                _ if cancel.is_cancelled() => return Err(HostError::Cancelled.into()),
                _ => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        };
        let result = (|| match self.find_trees(key)? {
            Some(trees) => Ok(Ok(trees)),
            None => match build()? {
                Ok(trees) => Ok(Ok(self.insert_trees(key, trees, file_times)?)),
                Err(failure) => Ok(Err(failure)),
            },
        })();
        fs_err::remove_file(lock_path)?;
        result
    }

    fn insert_trees(
        &self,
        key: DerivedKey,
        trees: OutputTrees,
        file_times: FileTimes,
    ) -> io::Result<DerivedTrees> {
        let directory = self.get_entry_path(key);
        let outputs = trees.get_outputs();
        let staging = TemporaryTree::new(&self.scratch_directory);
        fs_err::create_dir_all(staging.join("trees"))?;
        let mut manifest_bytes = hearth_core::encode(&outputs);
        let mut times_digest = None;
        for (name, _, tree) in trees.0 {
            if file_times == FileTimes::Kept {
                manifest_bytes.extend(*times_digest.insert(write_times(&staging, &tree)?));
            }
            fs_err::rename(&*tree, staging.join("trees").join(name.as_str()))?;
        }
        if file_times == FileTimes::Reset {
            normalize_tree(&staging.join("trees"))?;
        }
        fs_err::write(staging.join("manifest"), manifest_bytes)?;
        let manifest = File::open(staging.join("manifest"))?;
        manifest.lock_shared()?;
        // A crash can leave an entry without a manifest.
        self.remove_entry(&directory)?;
        fs_err::rename(&*staging, &directory)?;
        let create_tree = |(name, blob): (&OutputName, &_)| {
            let tree = VerifiedTree::new(directory.join("trees").join(name.as_str()), *blob)?;
            Ok((name.clone(), tree))
        };
        let trees = outputs.iter().map(create_tree).collect::<io::Result<_>>()?;
        Ok(self.record_entry(directory, outputs, trees, times_digest, manifest))
    }

    fn record_entry(
        &self,
        directory: PathBuf,
        outputs: Outputs,
        trees: VerifiedTrees,
        times_digest: Option<TimesDigest>,
        manifest: File,
    ) -> DerivedTrees {
        self.verified_entries
            .lock()
            .insert(directory.clone(), (outputs.clone(), trees.clone()));
        DerivedTrees {
            outputs,
            trees,
            times_digest,
            directory,
            _manifest: Arc::new(manifest),
        }
    }

    pub(crate) fn remove_trees(&self, trees: DerivedTrees) -> io::Result<()> {
        self.remove_entry(&trees.directory)
    }

    /// Removes each entry that has none of `keys` or of their variants, and whose outputs fail `is_needed`.
    /// An entry whose outputs cannot be identified stays, and is reported after the others are removed.
    pub(crate) fn retain_entries(
        &self,
        keys: impl Iterator<Item = DerivedKey>,
        is_needed: impl Fn(BlobId) -> bool,
    ) -> io::Result<()> {
        let kept_prefixes: HashSet<_> =
            keys.map(|key| key.0[..KEY_PREFIX_BYTES].to_vec()).collect();
        let mut result = Ok(());
        for entry in fs_err::read_dir(&self.directory)? {
            let path = entry?.path();
            let key =
                blake3::Hash::from_hex(path.file_name().unwrap_or_default().as_encoded_bytes());
            if key.is_ok_and(|key| kept_prefixes.contains(&key.as_bytes()[..KEY_PREFIX_BYTES])) {
                continue;
            }
            match has_needed_output(&path, &is_needed) {
                Ok(true) => {}
                // A rename fails on a full disk and in a lower layer of overlayfs. No process uses
                // the entry, and a partial one fails its verification.
                Ok(false) => hearth_io::remove_tree(&path)?,
                Err(error) => {
                    let message = format!(
                        "cannot read the local build {}: {error}; retry, or delete that directory",
                        path.display()
                    );
                    result = Err(io::Error::new(error.kind(), message));
                }
            }
        }
        result
    }

    fn remove_entry(&self, directory: &Path) -> io::Result<()> {
        self.verified_entries.lock().remove(directory);
        let trash = TemporaryTree::new(&self.scratch_directory);
        ignore_not_found(fs_err::rename(directory, &*trash)).map(drop)
    }

    /// Removes unused entries, least recently used first, until the size of the rest is at most
    /// `compute_limit` of the current size. Returns whether it removed any, and the size of the rest.
    pub fn evict_entries(&self, compute_limit: impl FnOnce(u64) -> u64) -> io::Result<(bool, u64)> {
        let mut entries = Vec::new();
        for entry in fs_err::read_dir(&self.directory)? {
            let directory = entry?.path();
            if let (Ok(Some((outputs, _))), Ok(metadata)) = (
                read_manifest(&directory),
                directory.join("manifest").metadata(),
            ) {
                let bytes: u128 = outputs.values().map(|blob| u128::from(blob.size)).sum();
                entries.push((metadata.modified()?, bytes, directory));
            }
        }
        entries.sort_unstable();
        let mut total_bytes: u128 = entries.iter().map(|(_, bytes, _)| bytes).sum();
        let max_bytes = compute_limit(total_bytes.try_into().unwrap_or(u64::MAX));
        let mut has_evicted = false;
        for (_, bytes, directory) in entries {
            if total_bytes > max_bytes.into()
                && let Ok(manifest) = hearth_io::fs::try_lock_file(&directory.join("manifest"))
                && manifest.metadata()?.nlink() > 0
            {
                self.remove_entry(&directory)?;
                total_bytes -= bytes;
                has_evicted = true;
            }
        }
        Ok((has_evicted, total_bytes.try_into().unwrap_or(u64::MAX)))
    }
}

fn has_inputs(directory: &Path, inputs_hash: &[u8; 32]) -> io::Result<bool> {
    let recorded = ignore_not_found(fs_err::read(directory.join("inputs")))?;
    Ok(recorded.is_some_and(|recorded| recorded == inputs_hash))
}

/// Returns `None` if the manifest is absent or malformed.
fn read_manifest(directory: &Path) -> io::Result<Option<(Outputs, Option<TimesDigest>)>> {
    match fs_err::read(directory.join("manifest")) {
        Ok(bytes) => Ok(hearth_core::decode(&bytes)
            .map(|outputs| (outputs, None))
            .or_else(|_| {
                hearth_core::decode(&bytes).map(|(outputs, digest)| (outputs, Some(digest)))
            })
            .ok()),
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Hashes the trees of the entry at `directory` if its manifest is unreadable.
fn has_needed_output(directory: &Path, is_needed: impl Fn(BlobId) -> bool) -> io::Result<bool> {
    if let Ok(outputs) = read_manifest(directory) {
        return Ok(
            outputs.is_some_and(|(outputs, _)| outputs.values().any(|blob| is_needed(blob.id)))
        );
    }
    for entry in fs_err::read_dir(directory.join("trees"))? {
        if is_needed(hash_path(&entry?.path()).map_err(io::Error::other)?.id) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_absent(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
    )
}

/// Whether the entry at `directory` differs from its manifest. An error says nothing about it.
fn is_damaged(directory: &Path) -> io::Result<bool> {
    let Some((outputs, times_digest)) = read_manifest(directory)? else {
        return Ok(true);
    };
    for (name, expected) in outputs.iter() {
        match hash_path(&directory.join("trees").join(name.as_str())) {
            Ok(blob) if blob == *expected => {}
            Err(BlobError::Io(error)) if !is_absent(&error) => return Err(error),
            _ => return Ok(true),
        }
    }
    match times_digest {
        Some(digest) => Ok(read_times(directory, digest)?.is_none()),
        None => Ok(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entry_with_unreadable_manifest_is_removed_unless_needed() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let cache = DerivedCache::open(root.join("derived"), root.into(), u64::MAX).unwrap();
        let entry_path = cache.get_entry_path(DerivedKey([1; 32]));
        std::fs::create_dir_all(entry_path.join("trees/out")).unwrap();
        // Each read of the manifest fails with EISDIR.
        std::fs::create_dir(entry_path.join("manifest")).unwrap();
        let output_id = hash_path(&entry_path.join("trees/out")).unwrap().id;
        for is_installed in [true, false] {
            let is_needed = |id| is_installed && id == output_id;
            cache.retain_entries(std::iter::empty(), is_needed).unwrap();
            assert_eq!(entry_path.exists(), is_installed);
        }
    }

    #[test]
    fn io_error_removes_no_entry_of_a_cache_without_eviction() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let cache = DerivedCache::open(root.join("derived"), root.into(), u64::MAX).unwrap();
        let key = DerivedKey([1; 32]);
        let tree = TemporaryTree::new(root);
        std::fs::create_dir(&*tree).unwrap();
        let output = (
            OutputName::get_default().clone(),
            hash_path(&tree).unwrap(),
            tree,
        );
        cache
            .insert_trees(key, OutputTrees(vec![output]), FileTimes::Reset)
            .unwrap();

        // Each access to the tree fails with ELOOP.
        let trees_path = cache.get_entry_path(key).join("trees");
        std::fs::rename(&trees_path, root.join("moved")).unwrap();
        std::os::unix::fs::symlink("trees", &trees_path).unwrap();
        assert!(cache.find_trees(key).is_err());
        std::fs::remove_file(&trees_path).unwrap();
        std::fs::rename(root.join("moved"), &trees_path).unwrap();
        assert!(cache.find_trees(key).unwrap().is_some());

        std::fs::write(trees_path.join("out/added"), "").unwrap();
        cache.verified_entries.lock().clear();
        assert!(cache.find_trees(key).unwrap().is_none());
        assert!(!trees_path.exists());
    }
}
