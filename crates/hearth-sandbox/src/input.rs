//! The packages that a build sees under `/pkg`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{FileType, Metadata};
use std::io;
use std::path::{Component, Path, PathBuf};

use hearth_core::SandboxProfile;

use crate::path_resolution::{PathEntry, resolve_path};

#[derive(Debug, Clone)]
pub struct Input {
    /// One path component.
    pub name: String,
    /// Shown merged at `/pkg/<name>`. Where two have a path that is not a directory in both, the
    /// first wins. Each has the modes and times of [`crate::normalize_tree`].
    pub trees: Vec<PathBuf>,
    /// For the root only: no tree replaces a later one's directory with a file, and one overlayfs
    /// mount shows them all. Otherwise each entry of a directory that two trees have is a mount.
    pub is_layered: bool,
    /// 0 if the recipe declares it, or else the number of runtime dependencies that lead to it.
    pub distance: u32,
    /// How many of the first `trees` are installed with the output.
    pub runtime_tree_count: usize,
}

impl Input {
    pub(crate) fn is_runtime(&self) -> bool {
        self.runtime_tree_count > 0
    }

    /// Returns one input for each tree.
    pub(crate) fn split_trees(&self) -> impl Iterator<Item = Self> {
        self.trees.iter().enumerate().map(|(index, tree)| Self {
            name: self.name.clone(),
            trees: vec![tree.clone()],
            is_layered: false,
            distance: self.distance,
            runtime_tree_count: usize::from(index < self.runtime_tree_count),
        })
    }

    /// Returns the host path and metadata of `path` in each tree that has it.
    fn find_all(&self, path: &Path) -> io::Result<Vec<(PathBuf, Metadata)>> {
        self.trees
            .iter()
            .filter_map(|tree| find_in_tree(tree, path).transpose())
            .collect()
    }

    pub(crate) fn find_entry(
        &self,
        path: impl AsRef<Path>,
    ) -> io::Result<Option<(PathBuf, Metadata)>> {
        Ok(self.find_all(path.as_ref())?.into_iter().next())
    }

    pub(crate) fn has_directory(&self, path: &str) -> io::Result<bool> {
        Ok(self
            .find_entry(path)?
            .is_some_and(|(_, metadata)| metadata.is_dir()))
    }

    /// Returns the path without symbolic links of the directory at `path`, if that is in this input.
    /// Version 2 follows no link.
    pub(crate) fn resolve_directory(
        &self,
        path: &str,
        profile: &SandboxProfile,
    ) -> io::Result<Option<PathBuf>> {
        if !profile.get_features().follows_input_links || !self.has_directory("")? {
            return Ok(self.has_directory(path)?.then(|| path.into()));
        }
        let prefix = Path::new("/pkg").join(&self.name);
        let resolved = resolve_path(&prefix.join(path), |path| {
            match path.strip_prefix(&prefix) {
                Ok(relative_path) => self
                    .find_entry(relative_path)?
                    .map(|(host_path, metadata)| PathEntry::from_metadata(&host_path, &metadata))
                    .transpose(),
                Err(_) => Ok(prefix.starts_with(path).then_some(PathEntry::Directory)),
            }
        })?;
        Ok(resolved.and_then(|path| path.strip_prefix(&prefix).ok().map(Path::to_owned)))
    }

    /// Returns no entries if `path` is not a directory.
    pub(crate) fn list_directory(
        &self,
        path: &str,
        profile: &SandboxProfile,
    ) -> io::Result<BTreeMap<OsString, FileType>> {
        let path = self
            .resolve_directory(path, profile)?
            .unwrap_or_else(|| path.into());
        let mut entries = BTreeMap::new();
        for (directory, metadata) in self.find_all(&path)? {
            if !metadata.is_dir() {
                continue;
            }
            for entry in fs_err::read_dir(directory)? {
                let entry = entry?;
                entries
                    .entry(entry.file_name())
                    .or_insert(entry.file_type()?);
            }
        }
        Ok(entries)
    }
}

/// Returns the host path and the metadata of the relative `path` in `tree`. It follows no symbolic
/// link, because one would be resolved against the host.
pub fn find_in_tree(tree: &Path, path: &Path) -> io::Result<Option<(PathBuf, Metadata)>> {
    let mut host_path = tree.to_owned();
    let mut metadata = fs_err::symlink_metadata(tree)?;
    for component in path.components() {
        if !metadata.is_dir() || !matches!(component, Component::Normal(_)) {
            return Ok(None);
        }
        host_path.push(component);
        metadata = match fs_err::symlink_metadata(&host_path) {
            Ok(metadata) => metadata,
            Err(error) => match error.kind() {
                io::ErrorKind::NotFound | io::ErrorKind::InvalidFilename => return Ok(None),
                _ => return Err(error),
            },
        };
    }
    Ok(Some((host_path, metadata)))
}

/// Returns the paths of each name in those of `sources` that are directories.
pub fn group_children(sources: &[PathBuf]) -> io::Result<BTreeMap<OsString, Vec<PathBuf>>> {
    let mut children: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for source in sources {
        if fs_err::symlink_metadata(source)?.is_dir() {
            for entry in fs_err::read_dir(source)? {
                let entry = entry?;
                children
                    .entry(entry.file_name())
                    .or_default()
                    .push(entry.path());
            }
        }
    }
    Ok(children)
}
