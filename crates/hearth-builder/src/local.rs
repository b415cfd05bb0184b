//! Builds on the user's own machine, through the same code as a builder node, without a network.
//!
//! ```text
//! trees/<blob id>       an unpacked input or output
//! results/<action id>   the output of an earlier build
//! scratch/<random>/     the temporary files of one process, which holds a lock on the directory
//! ```
//!
//! Several processes may share the directory. Nothing is synced, so a tree is hashed before use.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use hearth_blob::{Unpacker, hash_path, unpack_nar, write_nar};
use hearth_core::{ActionId, BlobRef, Job, PackageName, Recipe};
use hearth_fetch::{Content, Fetcher};
use hearth_io::{CancellationToken, remove_tree};
use hearth_sandbox::{Build, Console, Limits, Mount, normalize_tree};

use crate::input_role::{InputRole, assign_roles};
use crate::sandbox::{CommandOutcome, choose_scratch_directory, run_command_build};
use crate::synthetic;

#[derive(Debug)]
pub enum LocalOutcome {
    /// The output is at [`LocalStore::get_tree_path`].
    Success(BlobRef),
    Failure {
        log: Vec<u8>,
    },
}

/// The output and the role of each of [`list_mounted_packages`].
pub type LocalInputs = BTreeMap<PackageName, (BlobRef, InputRole)>;

/// An action whose inputs and sources are in the store.
#[derive(Clone, Copy)]
pub struct LocalAction<'a> {
    pub id: ActionId,
    pub recipe: &'a Recipe,
    pub inputs: &'a LocalInputs,
}

/// Returns the dependencies of `recipe` and their runtime closures.
pub fn list_mounted_packages<'a>(
    recipe: &'a Recipe,
    get_recipe: impl Fn(&PackageName) -> Option<&'a Arc<Recipe>>,
) -> BTreeMap<&'a PackageName, InputRole> {
    let declared = recipe.dependencies.iter().map(|(name, kind)| (name, *kind));
    assign_roles(declared, |name| {
        (get_recipe(name).into_iter())
            .flat_map(|recipe| recipe.list_runtime_dependencies())
            .collect()
    })
}

#[derive(Debug)]
pub struct LocalStore {
    directory: PathBuf,
    scratch_directory: PathBuf,
    _scratch_lock: File,
    verified_trees: HashSet<BlobRef>,
}

impl LocalStore {
    /// Also deletes the temporary files of processes that were killed.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        for name in ["results", "scratch", "trees"] {
            fs_err::create_dir_all(directory.join(name))?;
        }
        // This lock keeps another process from removing a directory that is not locked yet.
        let parent_lock = File::open(directory.join("scratch"))?;
        parent_lock.lock()?;
        for entry in fs_err::read_dir(directory.join("scratch"))? {
            let path = entry?.path();
            if File::open(&path).is_ok_and(|file| file.try_lock().is_ok()) {
                remove_tree(&path)?;
            }
        }
        let scratch_directory = tempfile::tempdir_in(directory.join("scratch"))?.keep();
        let scratch_lock = File::open(&scratch_directory)?;
        scratch_lock.lock()?;
        Ok(Self {
            directory,
            scratch_directory,
            _scratch_lock: scratch_lock,
            verified_trees: HashSet::new(),
        })
    }

    pub fn get_tree_path(&self, blob: BlobRef) -> PathBuf {
        self.directory.join("trees").join(blob.id.to_string())
    }

    /// Returns whether the store has an intact tree of `blob`. It removes a damaged one.
    fn verify_tree(&mut self, blob: BlobRef) -> io::Result<bool> {
        let path = self.get_tree_path(blob);
        if !self.verified_trees.contains(&blob) {
            if path.symlink_metadata().is_err() {
                return Ok(false);
            }
            if !hash_path(&path).is_ok_and(|found| found == blob) {
                return remove_tree(&path).map(|()| false);
            }
            normalize_tree(&path)?;
            self.verified_trees.insert(blob);
        }
        Ok(true)
    }

    /// Moves the tree at `path`, whose archive is `blob`, into the store.
    fn insert_tree(&mut self, blob: BlobRef, path: &Path) -> io::Result<()> {
        normalize_tree(path)?;
        // Another process may insert the same tree between the check and the rename.
        if !self.verify_tree(blob)?
            && let Err(error) = fs_err::rename(path, self.get_tree_path(blob))
            && !self.verify_tree(blob)?
        {
            return Err(error);
        }
        self.verified_trees.insert(blob);
        remove_tree(path)
    }

    /// Copies a source into the store, unless it is there.
    pub fn insert_content(&mut self, blob: BlobRef, content: &Content) -> anyhow::Result<()> {
        if self.verify_tree(blob)? {
            return Ok(());
        }
        let copy = self.scratch_directory.join("copy");
        match content {
            Content::Nar(nar) => unpack_nar(nar, &copy)?,
            Content::Path(path) => {
                let mut unpacker = Unpacker::create(&copy);
                write_nar(path, &mut unpacker)?;
                unpacker.finish()?;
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

    /// Downloads a blob into the store, unless it is there.
    pub async fn fetch_tree(&mut self, fetcher: &Fetcher, blob: BlobRef) -> anyhow::Result<()> {
        if !self.verify_tree(blob)? {
            let download = self.scratch_directory.join("download");
            fetcher.fetch_to_path(blob, &download).await?;
            self.insert_tree(blob, &download)?;
        }
        Ok(())
    }

    /// Returns the output of the last successful build of `action`, if its tree is intact.
    pub fn find_output(&mut self, action: ActionId) -> io::Result<Option<BlobRef>> {
        let bytes = fs_err::read(self.get_result_path(action)).unwrap_or_default();
        let Ok(output) = hearth_core::decode(&bytes) else {
            return Ok(None);
        };
        Ok(self.verify_tree(output)?.then_some(output))
    }

    pub fn record_output(&self, action: ActionId, output: BlobRef) -> io::Result<()> {
        hearth_io::fs::write_atomic(&self.get_result_path(action), &hearth_core::encode(&output))
    }

    fn get_result_path(&self, action: ActionId) -> PathBuf {
        self.directory.join("results").join(action.to_string())
    }

    /// Runs the job of `action` and stores its output. It blocks.
    pub fn run_action(
        &mut self,
        action: LocalAction<'_>,
        limits: &Limits,
        console: Console<'_>,
    ) -> anyhow::Result<LocalOutcome> {
        let job = match &action.recipe.job {
            Job::Command(job) => job,
            Job::Import(source) => return Ok(LocalOutcome::Success(*source)),
            Job::Synthetic(job) => {
                let nar = synthetic::run_job(&action.id, job)?;
                let output = BlobRef::from_nar(&nar);
                self.insert_content(output, &Content::Nar(nar.into()))?;
                return Ok(LocalOutcome::Success(output));
            }
        };
        // Without the probe, a `noexec` cache directory would look like a failure of the recipe.
        hearth_sandbox::probe(&self.scratch_directory, &job.profile)
            .context("the sandbox does not work here")?;
        let create_mount = |name: &str, blob: &BlobRef| Mount {
            name: name.into(),
            path: self.get_tree_path(*blob),
        };
        let inputs: Vec<_> = action
            .inputs
            .iter()
            .map(|(name, (blob, role))| role.create_input(name.as_str(), self.get_tree_path(*blob)))
            .collect();
        let sources: Vec<_> = job
            .sources
            .iter()
            .map(|(name, blob)| create_mount(name.as_str(), blob))
            .collect();
        let outcome = run_command_build(&Build {
            name: action.recipe.name.as_str(),
            script: &job.script,
            environment: &job.environment,
            root: job.root.as_str(),
            profile: &job.profile,
            inputs: &inputs,
            sources: &sources,
            scratch_directory: &choose_scratch_directory(&self.scratch_directory),
            limits,
            cancel: &CancellationToken::new(),
            console,
        })?;
        Ok(match outcome {
            CommandOutcome::Success { output, tree, .. } => {
                self.insert_tree(output, tree.get_path())?;
                LocalOutcome::Success(output)
            }
            CommandOutcome::Failure { log } => LocalOutcome::Failure { log },
        })
    }
}

impl Drop for LocalStore {
    fn drop(&mut self) {
        // The next process to open the store retries.
        let _ = remove_tree(&self.scratch_directory);
    }
}
