//! The directories of a generation that are derived from its manifest.
//!
//! Each appears by one rename, after it is on stable storage. Every generation in use has `bin`.
//! `view` and `prefix` take thousands of symlinks, so a profile has them only once it is exported.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::symlink;
use hearth_io::fs::{
    DirectoryLock, ignore_not_found, sync_directory, sync_symlinks, write_durable,
};
use hearth_io::remove_tree;

use crate::environment::{has_directory, list_file_names};
use crate::flush::sync_link_tree;
use crate::launcher::{format_launcher, write_launchers};
use crate::owner::OwnerGuard;
use crate::removal::{move_or_remove, remove_tombstone};
use crate::search_paths::{
    SearchPath, list_python_directories, list_stored_trees, select_library_trees,
};
use crate::{
    ClientError, Generation, Manifest, PACKAGE_DIRECTORY, Profile, Reporter, Store, TreeId, View,
    ViewPackage,
};

/// A launcher for each program of the roots.
pub(crate) const BIN_DIRECTORY: &str = "bin";
/// A symlink to each package of the default view. A real `/pkg` points here.
pub(crate) const VIEW_DIRECTORY: &str = "view";
/// The union of the `include`, `lib` and `share` directories of that view.
pub(crate) const PREFIX_DIRECTORY: &str = "prefix";
/// Inside the prefix, the union of the `site-packages` directories.
pub(crate) const PYTHON_DIRECTORY: &str = "python";
/// Inside the prefix, the trees that the store lacked when it was written, one on each line.
const OMITTED_TREES_FILE_NAME: &str = ".omitted";
const REPLACEMENT_NAME: &str = ".replacement";
const TEMPORARY_NAME: &str = ".temporary";

impl Profile {
    /// Returns the path that a real `/pkg` points to. It exists after [`Self::export_links`].
    pub fn get_view_path(&self) -> PathBuf {
        self.get_current_path().join(VIEW_DIRECTORY)
    }

    /// Returns whether `/pkg` is a symlink to a view of this profile.
    pub fn is_linked(&self) -> bool {
        let view_path = Path::new(PACKAGE_DIRECTORY).canonicalize().ok();
        view_path
            .zip(self.get_directory().canonicalize().ok())
            .is_some_and(|(view_path, directory)| view_path.starts_with(directory))
    }

    /// Returns the directory of launchers that belongs in `$PATH`.
    pub fn get_bin_path(&self) -> PathBuf {
        self.get_current_path().join(BIN_DIRECTORY)
    }

    /// Gives the current generation, and every later one, the directories that programs outside a
    /// mount namespace need. Only the first call for a profile waits for the store's lock.
    pub fn export_links(&self, reporter: &dyn Reporter) -> Result<(), ClientError> {
        let is_empty = !self.get_current_path().is_symlink();
        if self.is_exported() && (is_empty || self.get_view_path().exists()) {
            let (generation, _pin) = self.pin_current()?;
            return Ok(self.update_links(&generation)?);
        }
        let _writer = self.get_store().lock(|| reporter.report_lock_wait())?;
        self.mark_exported()?;
        Ok(self.update_links(&self.read_current()?)?)
    }

    /// Creates or completes the derived directories of `generation`, and points its launchers at
    /// this executable. The caller holds its pin or the store's lock. It starts no thread.
    pub fn update_links(&self, generation: &Generation) -> io::Result<()> {
        if generation.number == 0 {
            return Ok(());
        }
        let store = self.get_store();
        let manifest = &generation.manifest;
        let directory = self.get_generation_path(generation.number);
        let launcher = format_launcher(&self.select_interpreter()?);
        let _owner = OwnerGuard::acquire(&directory);
        let _lock = DirectoryLock::acquire_blocking(&directory)?;
        let programs = manifest.list_programs_of(&store, |_| true);
        let bin_directory = directory.join(BIN_DIRECTORY);
        create_once(&bin_directory, |path| {
            // Version 0.1 wrote no `bin`, and left the directories of its trees writable.
            manifest
                .list_trees()
                .try_for_each(|(id, _)| store.protect_tree(id))?;
            write_launchers(path, &programs, &launcher)
        })?;
        // The last launcher is replaced last, so an interrupted replacement is repeated.
        let names = list_file_names(&bin_directory);
        if let Some(last) = names.last()
            && fs_err::read(bin_directory.join(last))? != launcher
        {
            write_launchers(&bin_directory, &names, &launcher)?;
        }
        // The store may have lacked a tree when the generation was created.
        let mut missing_names = programs.clone();
        missing_names.retain(|name| names.binary_search(name).is_err());
        let prefix = directory.join(PREFIX_DIRECTORY);
        remove_tombstone(&prefix)?;
        update_prefix(&prefix, &store, manifest)?;
        write_launchers(&bin_directory, &missing_names, &launcher)?;
        // Earlier versions also wrote a launcher for a data file.
        let mut extra_names = names;
        extra_names.retain(|name| programs.binary_search(name).is_err());
        if !extra_names.is_empty() && manifest.list_trees().all(|(id, _)| store.contains(id)) {
            for name in extra_names {
                // The home may be read-only.
                let _ = fs_err::remove_file(bin_directory.join(name));
            }
        }
        if self.is_exported() {
            let view = View::new(manifest, None);
            create_once(&prefix, |path| write_prefix(path, &store, &view))?;
            create_once(&directory.join(VIEW_DIRECTORY), |path| {
                write_package_links(path, &view.packages)
            })?;
        }
        Ok(())
    }

    /// Returns the union of `search_path` in `generation`, whose pin the caller holds.
    pub(crate) fn create_search_union(
        &self,
        generation: &Generation,
        search_path: &SearchPath,
    ) -> io::Result<PathBuf> {
        let directory = self.resolve_generation_path(generation.number)?;
        let path = directory.join(format!(
            "{PREFIX_DIRECTORY}-{}",
            search_path.compute_union_id()
        ));
        if !path.exists() {
            let _owner = OwnerGuard::acquire(&directory);
            let _lock = DirectoryLock::acquire_blocking(&directory)?;
            create_once(&path, |path| {
                search_path.write_union(path)?;
                sync_link_tree(path)
            })?;
        }
        Ok(path)
    }
}

/// Links each of `packages` into `directory`, which is directly inside a generation.
pub(crate) fn write_package_links(directory: &Path, packages: &[ViewPackage]) -> io::Result<()> {
    for package in packages {
        let target = format!("../../../../store/{}", package.compute_tree_id());
        symlink(target, directory.join(package.name.as_str()))?;
    }
    sync_symlinks(directory)?;
    sync_directory(directory)
}

/// Creates the directory `path` unless it exists. `fill` writes and flushes its content.
fn create_once(path: &Path, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let temporary = path.with_file_name(TEMPORARY_NAME);
    remove_tree(&temporary)?;
    fs_err::create_dir(&temporary)?;
    fill(&temporary)?;
    fs_err::rename(&temporary, path)?;
    sync_directory(&path.with_file_name(""))
}

/// Replaces an existing `prefix` if it may omit a tree that the store has now.
fn update_prefix(prefix: &Path, store: &Store, manifest: &Manifest) -> io::Result<()> {
    let is_stored = |line: &str| line.parse::<TreeId>().is_ok_and(|id| store.contains(id));
    match ignore_not_found(fs_err::read_to_string(prefix.join(OMITTED_TREES_FILE_NAME)))? {
        Some(text) if text.lines().any(is_stored) => replace_prefix(prefix, store, manifest)?,
        // Earlier versions wrote no list. Their prefix stays in use on a full or read-only disk.
        None if prefix.exists() => {
            if let Err(error) = replace_prefix(prefix, store, manifest) {
                tracing::info!(%error, "cannot replace {}", prefix.display());
            }
        }
        _ => {}
    }
    Ok(())
}

fn replace_prefix(prefix: &Path, store: &Store, manifest: &Manifest) -> io::Result<()> {
    let [replacement, temporary] =
        [REPLACEMENT_NAME, TEMPORARY_NAME].map(|name| prefix.with_file_name(name));
    remove_tree(&replacement)?;
    create_once(&replacement, |path| {
        write_prefix(path, store, &View::new(manifest, None))
    })
    .inspect_err(|_| drop(remove_tree(&temporary)))?;
    move_or_remove(prefix, &temporary)?;
    fs_err::rename(&replacement, prefix)?;
    sync_directory(&prefix.with_file_name(""))?;
    remove_tree(&temporary)
}

/// A file or directory of a package.
#[derive(Clone)]
pub(crate) struct PackageEntry {
    pub(crate) store_path: PathBuf,
    /// Relative to `/pkg`.
    pub(crate) view_path: PathBuf,
}

fn write_prefix(directory: &Path, store: &Store, view: &View) -> io::Result<()> {
    let mut omitted_names = BTreeSet::new();
    let mut omitted_trees = String::new();
    for package in &view.packages {
        let id = package.compute_tree_id();
        if !store.contains(id) {
            omitted_names.insert(package.name.as_str());
            omitted_trees += &format!("{id}\n");
        }
    }
    write_durable(
        &directory.join(OMITTED_TREES_FILE_NAME),
        omitted_trees.as_bytes(),
    )?;
    let mut trees = select_library_trees(list_stored_trees(store, &view.packages));
    trees.retain(|(name, _)| !omitted_names.contains(name));
    let view_link = Path::new("../..").join(VIEW_DIRECTORY);
    for subdirectory in ["include", "lib", "share"] {
        let sources = trees
            .iter()
            .filter(|(_, tree)| has_directory(tree, subdirectory))
            .map(|(name, tree)| PackageEntry {
                store_path: tree.join(subdirectory),
                view_path: Path::new(name).join(subdirectory),
            });
        link_union(&directory.join(subdirectory), sources.collect(), &view_link)?;
    }
    let sources = list_python_directories(&trees);
    link_union(&directory.join(PYTHON_DIRECTORY), sources, &view_link)?;
    sync_link_tree(directory)
}

/// Creates `directory` as the union of the directories `sources`, of which the first wins a name.
/// `view_link` is the path from `directory` to the view.
pub(crate) fn link_union(
    directory: &Path,
    sources: Vec<PackageEntry>,
    view_link: &Path,
) -> io::Result<()> {
    fs_err::create_dir_all(directory)?;
    let mut children: BTreeMap<OsString, Vec<_>> = BTreeMap::new();
    for source in sources {
        for entry in fs_err::read_dir(source.store_path)? {
            let entry = entry?;
            let child = PackageEntry {
                store_path: entry.path(),
                view_path: source.view_path.join(entry.file_name()),
            };
            children
                .entry(entry.file_name())
                .or_default()
                .push((child, entry.file_type()?));
        }
    }
    for (name, mut candidates) in children {
        if candidates[0].1.is_dir() {
            candidates.retain(|(_, file_type)| file_type.is_dir());
        }
        let (first, file_type) = &candidates[0];
        if file_type.is_dir() && candidates.len() > 1 {
            let sources = candidates.into_iter().map(|(child, _)| child).collect();
            link_union(
                &directory.join(name),
                sources,
                &Path::new("..").join(view_link),
            )?;
            continue;
        }
        // A symlink to `/pkg/...` would dangle on a host without that directory.
        let target = file_type
            .is_symlink()
            .then(|| fs_err::read_link(&first.store_path))
            .transpose()?;
        let view_path = target
            .as_deref()
            .and_then(|target| target.strip_prefix(PACKAGE_DIRECTORY).ok())
            .unwrap_or(&first.view_path);
        symlink(view_link.join(view_path), directory.join(name))?;
    }
    Ok(())
}
