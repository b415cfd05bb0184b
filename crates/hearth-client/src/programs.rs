//! Finds the programs of installed packages.

use std::ffi::{OsStr, OsString};
use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hearth_core::PackageName;
use hearth_sandbox::{PathEntry, resolve_path};

use crate::environment::list_file_names;
use crate::{Manifest, PACKAGE_DIRECTORY, Store, View, ViewPackage};

/// Returns whether `path`, in a package's tree, is an executable file or a symlink that may lead to one.
pub fn is_program(path: &Path) -> bool {
    let is_executable = |metadata: Metadata| metadata.is_file() && metadata.mode() & 0o111 != 0;
    match path.symlink_metadata() {
        // A target in another package resolves only under `/pkg`.
        Ok(metadata) if metadata.is_symlink() => {
            path.read_link().is_ok_and(|target| target.is_absolute())
                || path.metadata().ok().is_none_or(is_executable)
        }
        result => result.is_ok_and(is_executable),
    }
}

impl Manifest {
    /// Returns the programs in the `bin` directory of the root `name`, sorted.
    pub fn list_programs(&self, store: &Store, name: &PackageName) -> Vec<OsString> {
        self.list_programs_of(store, |each| each == name)
    }

    /// Returns the programs in the `bin` directories of the roots that pass `is_selected`, sorted.
    pub(crate) fn list_programs_of(
        &self,
        store: &Store,
        is_selected: impl Fn(&PackageName) -> bool,
    ) -> Vec<OsString> {
        let mut names: Vec<_> = self
            .list_root_packages()
            .iter()
            .filter(|package| is_selected(package.name))
            .filter_map(|package| self.find_bin_directory(store, package))
            .flat_map(|directory| {
                let names = list_file_names(&directory).into_iter();
                names.filter(move |name| is_program(&directory.join(name)))
            })
            .collect();
        names.sort();
        names.dedup();
        names
    }

    /// Returns the root whose `program` the profile runs: the one of that name, or else the first.
    pub fn find_program_owner(&self, store: &Store, program: &OsStr) -> Option<&PackageName> {
        let packages = self.list_root_packages().into_iter();
        let owners = packages.filter(|package| {
            self.find_bin_directory(store, package)
                .is_some_and(|directory| is_program(&directory.join(program)))
        });
        owners
            .map(|package| package.name)
            .min_by_key(|name| name.as_str() != program)
    }

    fn find_bin_directory(&self, store: &Store, root: &ViewPackage) -> Option<PathBuf> {
        let path = store.get_path(root.compute_tree_id()).join("bin");
        if path.is_symlink() {
            View::new(self, Some(root.name)).find_bin_directory(store, root.name)
        } else {
            Some(path)
        }
    }
}

impl View<'_> {
    /// Returns the host's path of `/pkg/<name>/bin`, with symlinks resolved as in this view.
    pub fn find_bin_directory(&self, store: &Store, name: &PackageName) -> Option<PathBuf> {
        self.find_host_path(store, &self.resolve_bin_directory(store, name)?)
    }

    /// Resolves the symlinks of `/pkg/<name>/bin` as in this view.
    pub(crate) fn resolve_bin_directory(
        &self,
        store: &Store,
        name: &PackageName,
    ) -> Option<PathBuf> {
        self.resolve_symlinks(
            store,
            &Path::new(PACKAGE_DIRECTORY).join(name.as_str()).join("bin"),
        )
    }

    pub(crate) fn resolve_symlinks(&self, store: &Store, path: &Path) -> Option<PathBuf> {
        let find_entry = |path: &Path| {
            if path == Path::new(PACKAGE_DIRECTORY) {
                Ok(Some(PathEntry::Directory))
            } else {
                self.find_host_path(store, path)
                    .map(|path| PathEntry::from_metadata(&path, &path.symlink_metadata()?))
                    .transpose()
            }
        };
        resolve_path(path, find_entry).ok()?
    }

    /// Returns the host's path of `path`, which has no symlink before its last component.
    pub(crate) fn find_host_path(&self, store: &Store, path: &Path) -> Option<PathBuf> {
        let Ok(relative_path) = path.strip_prefix(PACKAGE_DIRECTORY) else {
            return Some(path.to_owned());
        };
        let mut components = relative_path.iter();
        let name = components.next()?;
        let package = self
            .packages
            .iter()
            .find(|each| each.name.as_str() == name)?;
        let mut host_path = store.get_path(package.compute_tree_id());
        host_path.extend(components);
        Some(host_path)
    }
}
