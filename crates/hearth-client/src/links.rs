//! The directories of a generation that are derived from its manifest.
//!
//! Each appears by one rename, after it is on stable storage. Every generation in use has `bin`.
//! `view` and `prefix` take thousands of symlinks, so a profile has them only once it is exported.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::{OpenOptionsExt, symlink};
use hearth_core::PackageName;
use hearth_io::fs::{DirectoryLock, sync_directory};
use hearth_io::remove_tree;

use crate::environment::{
    has_directory, list_file_names, list_library_trees, list_python_directories,
};
use crate::{
    ClientError, Generation, Manifest, PACKAGE_DIRECTORY, Profile, Reporter, Store, View,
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
/// Linux reads 256 bytes of a `#!` line, which also has the subcommand.
const MAX_INTERPRETER_PATH_BYTES: usize = 240;

impl Manifest {
    /// Returns the names in the `bin` directory of the root `name`, sorted.
    pub fn list_programs(&self, store: &Store, name: &PackageName) -> Vec<OsString> {
        (self
            .list_root_packages()
            .iter()
            .find(|package| package.name == name))
        .map(|package| list_programs(store, package))
        .unwrap_or_default()
    }

    /// Returns the root whose `program` the profile runs: the one of that name, or else the first.
    pub fn find_program_owner(&self, store: &Store, program: &OsStr) -> Option<&PackageName> {
        let packages = self.list_root_packages().into_iter();
        let owners = packages.filter(|package| {
            let path = store
                .get_path(package.compute_tree_id())
                .join("bin")
                .join(program);
            path.symlink_metadata().is_ok()
        });
        (owners.map(|package| package.name)).min_by_key(|name| name.as_str() != program)
    }
}

fn list_programs(store: &Store, package: &ViewPackage) -> Vec<OsString> {
    list_file_names(&store.get_path(package.compute_tree_id()).join("bin"))
}

impl Profile {
    /// Returns the path that a real `/pkg` points to. It exists after [`Self::export_links`].
    pub fn get_view_path(&self) -> PathBuf {
        self.get_current_path().join(VIEW_DIRECTORY)
    }

    /// Returns the directory of launchers that belongs in `$PATH`.
    pub fn get_bin_path(&self) -> PathBuf {
        self.get_current_path().join(BIN_DIRECTORY)
    }

    /// Gives the current generation, and every later one, the directories that programs outside a
    /// mount namespace need. Only the first call for a profile waits for the store's lock.
    pub fn export_links(&self, reporter: &dyn Reporter) -> Result<(), ClientError> {
        if self.is_exported() && self.get_view_path().exists() {
            let (generation, _pin) = self.pin_current()?;
            return Ok(self.update_links(&generation)?);
        }
        let _writer = self.get_store().lock(|| reporter.report_lock_wait())?;
        self.mark_exported()?;
        Ok(self.update_links(&self.read_current()?)?)
    }

    /// Creates the derived directories that `generation` lacks, and points its launchers at this
    /// executable. The caller holds its pin or the store's lock. It starts no thread.
    pub fn update_links(&self, generation: &Generation) -> io::Result<()> {
        if generation.number == 0 {
            return Ok(());
        }
        let (store, manifest) = (self.get_store(), &generation.manifest);
        let directory = self.get_generation_path(generation.number);
        let _lock = DirectoryLock::acquire_blocking(&directory)?;
        let launcher = format_launcher(&std::env::current_exe()?);
        let bin_directory = directory.join(BIN_DIRECTORY);
        create_once(&bin_directory, |path| {
            // Version 0.1 wrote no `bin`, and left the directories of its trees writable.
            manifest
                .list_trees()
                .try_for_each(|(id, _)| store.protect_tree(id))?;
            let names = manifest
                .list_root_packages()
                .into_iter()
                .flat_map(|package| list_programs(&store, &package));
            write_launchers(path, &Vec::from_iter(BTreeSet::from_iter(names)), &launcher)
        })?;
        // The last launcher is replaced last, so an interrupted replacement is repeated.
        let names = list_file_names(&bin_directory);
        if let Some(last) = names.last()
            && fs_err::read(bin_directory.join(last))? != launcher
        {
            write_launchers(&bin_directory, &names, &launcher)?;
        }
        if self.is_exported() {
            let view = View::new(manifest, None);
            create_once(&directory.join(PREFIX_DIRECTORY), |path| {
                write_prefix(path, &store, &view)
            })?;
            create_once(&directory.join(VIEW_DIRECTORY), |path| {
                write_package_links(path, &view.packages)
            })?;
        }
        Ok(())
    }
}

/// Links each of `packages` into `directory`, which is directly inside a generation.
pub(crate) fn write_package_links(directory: &Path, packages: &[ViewPackage]) -> io::Result<()> {
    for package in packages {
        let target = format!("../../../../store/{}", package.compute_tree_id());
        symlink(target, directory.join(package.name.as_str()))?;
    }
    sync_directory(directory)
}

/// Creates the directory `path` unless it exists. `fill` writes and flushes its content.
fn create_once(path: &Path, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    if path.try_exists()? {
        return Ok(());
    }
    let temporary = path.with_file_name(".temporary");
    remove_tree(&temporary)?;
    fs_err::create_dir(&temporary)?;
    fill(&temporary)?;
    fs_err::rename(&temporary, path)?;
    sync_directory(&path.with_file_name(""))
}

/// Returns a script that passes its own path and its arguments to `hearth launch`.
fn format_launcher(executable: &Path) -> Vec<u8> {
    let path = executable.as_os_str().as_bytes();
    if path.len() <= MAX_INTERPRETER_PATH_BYTES && !path.iter().any(u8::is_ascii_whitespace) {
        // This form needs no shell, which would also drop variables with unusual names.
        [b"#!", path, b" launch\n"].concat()
    } else {
        let word = quote_shell_word(executable.as_os_str());
        [b"#!/bin/sh\nexec ", &word[..], b" launch \"$0\" \"$@\"\n"].concat()
    }
}

/// Returns `text` as one word of a POSIX shell.
pub fn quote_shell_word(text: &OsStr) -> Vec<u8> {
    let parts: Vec<_> = text.as_bytes().split(|byte| *byte == b'\'').collect();
    [b"'", &parts.join(&b"'\\''"[..])[..], b"'"].concat()
}

/// Makes each of `names` in `directory` a hard link to one new script, replacing it atomically.
fn write_launchers(directory: &Path, names: &[OsString], script: &[u8]) -> io::Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    let [original, link] = [".launcher", ".link"].map(|name| directory.with_file_name(name));
    remove_tree(&original)?;
    remove_tree(&link)?;
    let mut options = fs_err::OpenOptions::new();
    let mut file = (options.write(true).create_new(true).mode(0o555)).open(&original)?;
    file.write_all(script)?;
    file.sync_all()?;
    // A script that is open for writing cannot be executed.
    drop(file);
    for name in names {
        fs_err::hard_link(&original, &link)?;
        fs_err::rename(&link, directory.join(name))?;
    }
    fs_err::remove_file(&original)?;
    sync_directory(directory)
}

/// A file or directory of a package.
struct PackageEntry {
    store_path: PathBuf,
    /// Relative to `/pkg`.
    view_path: PathBuf,
}

fn write_prefix(directory: &Path, store: &Store, view: &View) -> io::Result<()> {
    let trees = list_library_trees(store, view);
    let tree_paths: BTreeMap<_, _> = trees.iter().cloned().collect();
    let create_entry = |name: &str, subdirectory: &Path| PackageEntry {
        store_path: tree_paths[name].join(subdirectory),
        view_path: Path::new(name).join(subdirectory),
    };
    let view_link = Path::new("../..").join(VIEW_DIRECTORY);
    for subdirectory in ["include", "lib", "share"] {
        let sources = (trees
            .iter()
            .filter(|(_, tree)| has_directory(tree, subdirectory)))
        .map(|(name, _)| create_entry(name, subdirectory.as_ref()));
        link_union(&directory.join(subdirectory), sources.collect(), &view_link)?;
    }
    let sources = (list_python_directories(&trees).into_iter())
        .map(|(name, subdirectory)| create_entry(name, &subdirectory));
    link_union(
        &directory.join(PYTHON_DIRECTORY),
        sources.collect(),
        &view_link,
    )?;
    // Flushing after all writes lets the directories share one journal commit.
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        if entry.file_type().is_dir() {
            sync_directory(entry.path())?;
        }
    }
    Ok(())
}

/// Creates `directory` as the union of the directories `sources`, of which the first wins a name.
/// `view_link` is the relative path from `directory` to the generation's view.
fn link_union(directory: &Path, sources: Vec<PackageEntry>, view_link: &Path) -> io::Result<()> {
    fs_err::create_dir(directory)?;
    let mut children: BTreeMap<OsString, Vec<_>> = BTreeMap::new();
    for source in sources {
        for entry in fs_err::read_dir(source.store_path)? {
            let entry = entry?;
            let child = PackageEntry {
                store_path: entry.path(),
                view_path: source.view_path.join(entry.file_name()),
            };
            (children.entry(entry.file_name()).or_default()).push((child, entry.file_type()?));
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
        let target = (file_type
            .is_symlink()
            .then(|| fs_err::read_link(&first.store_path)))
        .transpose()?;
        let view_path = (target.as_deref())
            .and_then(|target| target.strip_prefix(PACKAGE_DIRECTORY).ok())
            .unwrap_or(&first.view_path);
        symlink(view_link.join(view_path), directory.join(name))?;
    }
    Ok(())
}
