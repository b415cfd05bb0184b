//! Builds on the user's own machine, through the same code as a builder node.
//!
//! ```text
//! trees/<blob id>       an unpacked input or output
//! derived/              local inputs and composed roots
//! failed/<package>/     the files of a failed build, on request
//! results/<action id>   the outputs of an earlier build
//! scratch/<random>/     the temporary files of one process, which holds a lock on the directory
//! ```
//!
//! Several processes may share the directory. Nothing is synced, so a tree is hashed before use.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context as _;
use hearth_api::scheduler::Task;
use hearth_blob::{Tree, hash_path, unpack_nar};
use hearth_core::{ActionId, BlobRef, Job, Level, OutputName, Outputs, PackageName};
use hearth_io::fs::{DirectoryLock, ignore_not_found};
use hearth_io::remove_tree;
use hearth_sandbox::normalize_tree;
use hearth_transfer::{Content, Destination, Fetcher};
use parking_lot::Mutex;

use crate::copies::compute_copy_key;
use crate::execution::copy_tree;
use crate::{
    DerivedCache, DerivedTrees, Execution, JobOutcome, LocalCopies, Options, Plan, TemporaryTree,
    VerifiedTree,
};

/// The total size of the local inputs and composed roots that are kept.
const MAX_DERIVED_BYTES: u64 = 10 << 30;

#[derive(Debug)]
pub enum LocalOutcome {
    /// Each output is at [`LocalStore::get_tree_path`].
    Success(Outputs),
    Failure {
        log: Vec<u8>,
    },
}

#[derive(Debug)]
pub struct LocalStore {
    directory: PathBuf,
    scratch_directory: PathBuf,
    derived: DerivedCache,
    scratch_lock: Option<DirectoryLock>,
    /// Each with the time of its latest verification.
    verified_trees: Mutex<HashMap<BlobRef, (VerifiedTree, Instant)>>,
    /// Keeps parallel builds from each copying the same toolchain.
    copy_lock: Mutex<()>,
}

impl LocalStore {
    /// Also deletes the temporary files of processes that were killed.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Self::open_with_limit(directory, MAX_DERIVED_BYTES)
    }

    /// Only [`Self::retain_copies`] frees space in this store. A rebuilt copy would be another variant.
    pub fn open_without_eviction(directory: &Path) -> io::Result<Self> {
        Self::open_with_limit(directory, u64::MAX)
    }

    fn open_with_limit(directory: &Path, max_derived_bytes: u64) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        for name in ["results", "scratch", "trees"] {
            fs_err::create_dir_all(directory.join(name))?;
        }
        // This lock keeps another process from removing a directory that is not locked yet.
        let _parent_lock = DirectoryLock::acquire_blocking(&directory.join("scratch"))?;
        remove_unlocked_entries(&directory.join("scratch"))?;
        let scratch_directory = tempfile::tempdir_in(directory.join("scratch"))?.keep();
        let scratch_lock = DirectoryLock::try_acquire(&scratch_directory)?;
        Ok(Self {
            derived: DerivedCache::open(
                directory.join("derived"),
                scratch_directory.clone(),
                max_derived_bytes,
            )?,
            directory,
            scratch_directory,
            scratch_lock: Some(scratch_lock),
            verified_trees: Mutex::default(),
            copy_lock: Mutex::default(),
        })
    }

    pub fn get_tree_path(&self, blob: BlobRef) -> PathBuf {
        self.directory.join("trees").join(blob.id.to_string())
    }

    /// Returns where the files of the last failed build of `name` may be kept.
    pub fn get_failure_directory(&self, name: &PackageName) -> PathBuf {
        self.directory.join("failed").join(name.as_str())
    }

    /// Returns the tree of an output. That of an empty output is an empty directory.
    pub fn get_output_tree(&self, blob: Option<BlobRef>) -> anyhow::Result<(BlobRef, PathBuf)> {
        let empty_nar = Tree::Directory(Default::default()).to_nar();
        let empty_blob = BlobRef::from_nar(&empty_nar);
        if blob.is_none() {
            self.insert_content(empty_blob, &Content::Nar(empty_nar.into()))?;
        }
        let blob = blob.unwrap_or(empty_blob);
        Ok((blob, self.get_tree_path(blob)))
    }

    /// Returns the intact tree of `blob`. It removes a damaged one.
    fn find_tree(&self, blob: BlobRef) -> io::Result<Option<VerifiedTree>> {
        let path = self.get_tree_path(blob);
        if path.symlink_metadata().is_err() {
            return Ok(None);
        }
        let previous = self.verified_trees.lock().get(&blob).cloned();
        let Some(tree) = VerifiedTree::verify(&path, blob, previous.map(|(tree, _)| tree)) else {
            self.verified_trees.lock().remove(&blob);
            return remove_tree(&path).map(|()| None);
        };
        self.record_tree(blob, tree.clone());
        Ok(Some(tree))
    }

    fn record_tree(&self, blob: BlobRef, tree: VerifiedTree) {
        let entry = (tree, Instant::now());
        self.verified_trees.lock().insert(blob, entry);
    }

    /// As [`Self::find_tree`], but does not repeat a verification for `plan`. Its run checks the tree again.
    fn find_input(&self, blob: BlobRef, plan: &Plan) -> io::Result<Option<VerifiedTree>> {
        let entry = self.verified_trees.lock().get(&blob).cloned();
        match entry {
            Some((tree, verified_at)) if verified_at > plan.created_at => Ok(Some(tree)),
            _ => self.find_tree(blob),
        }
    }

    fn verify_tree(&self, blob: BlobRef) -> io::Result<bool> {
        Ok(self.find_tree(blob)?.is_some())
    }

    /// Moves the tree at `path`, whose archive is `blob`, into the store.
    fn insert_tree(&self, blob: BlobRef, path: &Path) -> io::Result<()> {
        normalize_tree(path)?;
        if !self.verify_tree(blob)? {
            match fs_err::rename(path, self.get_tree_path(blob)) {
                Ok(()) => {
                    let tree = VerifiedTree::new(self.get_tree_path(blob), blob)?;
                    self.record_tree(blob, tree);
                }
                // Another process inserted the same tree between the check and the rename.
                Err(_) if self.verify_tree(blob)? => {}
                Err(error) => return Err(error),
            }
        }
        remove_tree(path)
    }

    /// Copies a source into the store, unless it is there.
    pub fn insert_content(&self, blob: BlobRef, content: &Content) -> anyhow::Result<()> {
        let _lock = self.copy_lock.lock();
        if self.verify_tree(blob)? {
            return Ok(());
        }
        let copy = self.scratch_directory.join("copy");
        match content {
            Content::Nar(nar) => unpack_nar(nar, &copy)?,
            Content::Path(path) => {
                copy_tree(path, &copy)?;
                anyhow::ensure!(
                    hash_path(&copy)? == blob,
                    "{} changed while in use",
                    path.display()
                );
            }
            Content::StoredFile(path) => {
                anyhow::bail!("{} is not an unpacked source", path.display())
            }
        }
        Ok(self.insert_tree(blob, &copy)?)
    }

    /// Downloads those of `blobs` that are not in the store.
    pub async fn fetch_trees(&self, fetcher: &Fetcher, blobs: &[BlobRef]) -> anyhow::Result<()> {
        let mut downloads = Vec::new();
        for &blob in blobs {
            if !self.verify_tree(blob)? {
                downloads.push((blob, TemporaryTree::new(&self.scratch_directory)));
            }
        }
        let jobs = downloads
            .iter()
            .map(|(blob, tree)| (*blob, Destination::Path(tree.to_path_buf())));
        fetcher.fetch_many(jobs.collect(), |_| ()).await?;
        for (blob, tree) in downloads {
            self.insert_tree(blob, &tree)?;
        }
        Ok(())
    }

    /// Returns the outputs of the last successful build of `action`, if their trees are intact.
    pub fn find_outputs(&self, action: ActionId, level: Level) -> io::Result<Option<Outputs>> {
        let bytes = fs_err::read(self.get_result_path(action, level)).unwrap_or_default();
        let Ok(outputs) = hearth_core::decode::<Outputs>(&bytes) else {
            return Ok(None);
        };
        for blob in outputs.values() {
            if !self.verify_tree(*blob)? {
                return Ok(None);
            }
        }
        Ok(Some(outputs))
    }

    pub fn record_outputs(
        &self,
        action: ActionId,
        level: Level,
        outputs: &Outputs,
    ) -> io::Result<()> {
        hearth_io::fs::write_atomic(
            &self.get_result_path(action, level),
            &hearth_core::encode(outputs),
        )
    }

    fn get_result_path(&self, action: ActionId, level: Level) -> PathBuf {
        self.directory.join(match level {
            Level::Base => format!("results/{action}"),
            Level::Serial => format!("results/{action}-serial"),
        })
    }

    /// Also fails if this machine cannot run a command of the plan.
    pub fn create_plan(&self, task: &Task) -> anyhow::Result<Plan> {
        self.probe_plan(Plan::new(task, &self.derived)?)
    }

    /// Returns a plan that shares no root layer or local input with [`Self::create_plan`], as on another machine.
    pub fn create_independent_plan(&self, task: &Task) -> anyhow::Result<Plan> {
        let scratch_directory = self.scratch_directory.clone();
        let cache = DerivedCache::open(
            scratch_directory.join("derived"),
            scratch_directory,
            MAX_DERIVED_BYTES,
        )?;
        let mut plan = Plan::new(task, &cache)?;
        plan.independent_cache = Some(cache);
        self.probe_plan(plan)
    }

    fn probe_plan(&self, plan: Plan) -> anyhow::Result<Plan> {
        for build in plan.builds.values() {
            if let Job::Command(job) = &build.recipe.job {
                // Without the probe, a `noexec` cache directory would look like the recipe's failure.
                hearth_sandbox::probe(&self.scratch_directory, &job.profile.to_level(build.level))
                    .context("the sandbox does not work here")?;
            }
        }
        Ok(plan)
    }

    fn execute_plan<T>(
        &self,
        plan: &Plan,
        options: Options<'_>,
        run: impl FnOnce(Execution<'_>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut trees = HashMap::new();
        for blob in plan.list_blobs() {
            let tree = self.find_input(blob, plan)?.with_context(|| {
                let path = self.get_tree_path(blob);
                format!(
                    "the input {} was damaged or deleted; run the command again",
                    path.display()
                )
            })?;
            trees.insert(blob, tree);
        }
        run(Execution {
            plan,
            trees: &trees,
            cache: plan.independent_cache.as_ref().unwrap_or(&self.derived),
            failure_directory: None,
            options,
        })
    }

    /// Runs a plan whose blobs are in the store, and stores its outputs. It blocks.
    pub fn run_plan(
        &self,
        plan: &Plan,
        options: Options<'_>,
        failure_directory: Option<&Path>,
    ) -> anyhow::Result<LocalOutcome> {
        let outcome = self.execute_plan(plan, options, |execution| {
            let execution = Execution {
                failure_directory,
                ..execution
            };
            execution.run_job(&execution.prepare_job()?)
        })?;
        Ok(match outcome {
            JobOutcome::Success { trees, .. } => {
                for (_, blob, tree) in &trees.0 {
                    self.insert_tree(*blob, tree)?;
                }
                LocalOutcome::Success(trees.get_outputs())
            }
            JobOutcome::Import(source) => LocalOutcome::Success(source.into()),
            JobOutcome::Failure { log } => LocalOutcome::Failure { log },
        })
    }

    /// Returns the blobs that `task` needs, whether or not they are in the store. It omits those
    /// that only the local builds of `listed_actions` need.
    pub fn list_blobs(
        &self,
        task: &Task,
        copies: &Arc<LocalCopies>,
        listed_actions: &HashSet<ActionId>,
    ) -> anyhow::Result<Vec<BlobRef>> {
        Ok(Plan::without_copies(task, &self.derived, copies, listed_actions)?.list_blobs())
    }

    /// Returns and selects what [`Self::build_copy`] built against the selected `copies`, so call it
    /// for the inputs first. The result may have failed to reproduce its siblings.
    pub fn find_copy(
        &self,
        action: ActionId,
        copies: &LocalCopies,
    ) -> io::Result<Option<DerivedTrees>> {
        let Some(copy) = copies.describe_copy(action) else {
            return Ok(None);
        };
        while let Some(trees) = copy.find_trees(&self.derived)? {
            if trees.has_inputs(&copy.hash_inputs())? {
                return Ok(copies.select_variant(action, &trees).then_some(trees));
            }
            self.remove_copy(trees)?;
        }
        Ok(None)
    }

    /// Durably builds and selects the copy of the task's action that later builds in this store use
    /// too. The task's blobs are in the store. It blocks, and several threads may call it.
    pub fn build_copy(
        &self,
        task: &Task,
        copies: &Arc<LocalCopies>,
        options: Options<'_>,
    ) -> anyhow::Result<()> {
        let plan = self.probe_plan(Plan::without_copies(
            task,
            &self.derived,
            copies,
            &HashSet::new(),
        )?)?;
        let trees = self.execute_plan(&plan, options, |execution| execution.build_own_copy())?;
        let copy = copies
            .describe_copy(plan.action)
            .expect("the inputs of a built copy are selected");
        fs_err::write(trees.get_inputs_path(), copy.hash_inputs())?;
        Ok(trees.sync_entry()?)
    }

    /// Returns where each copy in the store at `directory` would have the output `name`, unverified.
    pub fn list_copy_paths(directory: &Path, name: &OutputName) -> io::Result<Vec<PathBuf>> {
        let entries = ignore_not_found(fs_err::read_dir(directory.join("derived")))?;
        entries
            .into_iter()
            .flatten()
            .map(|entry| Ok(entry?.path().join("trees").join(name.as_str())))
            .collect()
    }

    pub fn remove_copy(&self, trees: DerivedTrees) -> io::Result<()> {
        self.derived.remove_trees(trees)
    }

    /// Removes every input, and every copy that is not of `actions` and has no installed output. No
    /// other process may use the store at `directory`. Unlike opening it, this works on a full disk.
    pub fn retain_copies(
        directory: &Path,
        actions: &HashSet<ActionId>,
        is_installed: impl Fn(hearth_core::BlobId) -> bool,
    ) -> io::Result<()> {
        let [trees, scratch, derived] =
            ["trees", "scratch", "derived"].map(|name| directory.join(name));
        remove_tree(&trees)?;
        ignore_not_found(remove_unlocked_entries(&scratch))?;
        if !derived.try_exists()? {
            return Ok(());
        }
        fs_err::create_dir_all(&scratch)?;
        let keys = actions.iter().map(|action| compute_copy_key(*action, None));
        DerivedCache::open(derived, scratch, u64::MAX)?.retain_entries(keys, is_installed)
    }
}

fn remove_unlocked_entries(directory: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() && DirectoryLock::try_acquire(&path).is_ok() {
            remove_tree(&path)?;
        }
    }
    Ok(())
}

impl Drop for LocalStore {
    fn drop(&mut self) {
        self.scratch_lock = None;
        // The next process to open the store retries.
        let _ = remove_tree(&self.scratch_directory);
    }
}
