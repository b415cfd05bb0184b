//! A composed root as a stack of cached layers.
//!
//! A layer holds only the entries that its script added or changed. It is complete instead if it is
//! the first, or if its script removed a path or replaced a directory, so a union needs no whiteouts.
//! That depends only on the scripts' results, and never on the state of the cache.
//!
//! Below a layer lie the trees that an unpack script has made of its inputs. Each is cached by itself,
//! so all roots share it.

use std::collections::{BTreeMap, HashSet};
use std::fs::Metadata;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use fs_err::{File, read_link, symlink_metadata};
use hearth_blob::BlobError;
use hearth_core::{OutputName, hash_in_domain};
use hearth_io::fs::ignore_not_found;
use hearth_sandbox::{HostError, Resource, group_children};
use rayon::prelude::*;

use crate::derived::DerivedKey;
use crate::outputs::{hash_trees, remove_empty_directory};
use crate::resolve::RootLayer;
use crate::{DerivedCache, DerivedTrees, LocalCopies, OutputTrees, TemporaryTree};

const COMPARISON_BUFFER_BYTES: usize = 64 << 10;

/// The output of an incomplete layer. That of a complete one is `out`.
static CHANGES: LazyLock<OutputName> =
    LazyLock::new(|| "changes".parse().expect("the name is valid"));

#[derive(Debug, Clone, Default)]
pub(crate) struct ComposedRoot {
    /// From the bottom, with the unpacked inputs.
    pub layers: Vec<DerivedTrees>,
    /// The number of root scripts that have run.
    pub script_count: usize,
    /// The unpacked inputs that are empty or have a conflict. Finding the root again needs them too.
    unused_inputs: Vec<DerivedTrees>,
}

impl ComposedRoot {
    /// Returns the longest prefix of `layers` that is cached.
    pub(crate) fn find_cached(
        layers: &[RootLayer],
        copies: &LocalCopies,
        cache: &DerivedCache,
    ) -> io::Result<Self> {
        let mut root = Self::default();
        for layer in layers {
            let inputs = layer.unpacked_inputs.iter();
            let inputs: io::Result<Option<_>> =
                inputs.map(|input| cache.find_trees(input.key)).collect();
            let Some((inputs, layer_key)) = inputs?.zip(copies.compute_layer_key(layer)) else {
                break;
            };
            let mut next_root = root.clone();
            next_root.add_unpacked_inputs(inputs)?;
            match cache.find_trees(next_root.compute_next_key(layer_key))? {
                Some(trees) => next_root.add_layer(trees),
                None => break,
            }
            root = next_root;
        }
        Ok(root)
    }

    pub(crate) fn add_layer(&mut self, trees: DerivedTrees) {
        self.layers.push(trees);
        self.script_count += 1;
    }

    /// Adds each of `inputs` that replaces no path, and whose files no other one has.
    pub(crate) fn add_unpacked_inputs(&mut self, inputs: Vec<DerivedTrees>) -> io::Result<()> {
        let trees = inputs.iter().enumerate();
        let trees = trees.filter_map(|(index, input)| Some((index, input.get_path(&CHANGES)?)));
        let conflicting_indexes = list_conflicts(trees.collect(), self.list_trees())?;
        for (index, input) in inputs.into_iter().enumerate() {
            if input.trees.is_empty() || conflicting_indexes.contains(&index) {
                self.unused_inputs.push(input);
            } else {
                self.layers.push(input);
            }
        }
        Ok(())
    }

    /// Fails if the entries that the root pins take more than `max_bytes`.
    pub(crate) fn check_size(&self, max_bytes: u64) -> anyhow::Result<()> {
        let entries = self.layers.iter().chain(&self.unused_inputs);
        let blobs = entries.flat_map(|entry| entry.outputs.values());
        let root_bytes: u64 = blobs.map(|blob| blob.size).sum();
        if root_bytes > max_bytes {
            let error = anyhow::Error::from(HostError::LimitExceeded {
                resource: Resource::Disk,
                limit: max_bytes,
            });
            return Err(error.context(format!("the root layers have {root_bytes} bytes")));
        }
        Ok(())
    }

    /// Returns the entries of the cache that the root needs.
    pub(crate) fn into_entries(self) -> impl Iterator<Item = DerivedTrees> {
        self.layers.into_iter().chain(self.unused_inputs)
    }

    /// The key covers this root's content and file times, so a layer is never stacked on another result of an earlier
    /// script than the one on which it ran.
    pub(crate) fn compute_next_key(&self, layer_key: DerivedKey) -> DerivedKey {
        let contents = Vec::from_iter(
            self.layers
                .iter()
                .map(|layer| (&layer.outputs, layer.times_digest)),
        );
        DerivedKey(hash_in_domain("root-stack", &(contents, layer_key.0)))
    }

    /// Returns the trees whose union is the root. The first takes precedence.
    pub(crate) fn list_trees(&self) -> Vec<PathBuf> {
        let mut trees = Vec::new();
        for layer in self.layers.iter().rev() {
            if let Some(tree) = layer.get_path(OutputName::get_default()) {
                trees.push(tree);
                break;
            }
            trees.extend(layer.get_path(&CHANGES));
        }
        trees
    }
}

/// Returns the index of each of `trees` that has a path at which the union of `lower_trees` has a file,
/// or a file at a path that the union or another tree has. A symbolic link counts as a file.
fn list_conflicts(
    trees: Vec<(usize, PathBuf)>,
    lower_trees: Vec<PathBuf>,
) -> io::Result<HashSet<usize>> {
    let mut conflicting_indexes = HashSet::new();
    let mut stack = vec![(trees, lower_trees)];
    while let Some((directories, lower_directories)) = stack.pop() {
        let mut children: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (index, directory) in directories {
            for entry in fs_err::read_dir(directory)? {
                let entry = entry?;
                let child = (index, entry.path(), entry.file_type()?.is_dir());
                children.entry(entry.file_name()).or_default().push(child);
            }
        }
        let mut lower_children = group_children(&lower_directories)?;
        for (name, entries) in children {
            let lower_paths = lower_children.remove(&name).unwrap_or_default();
            let has_lower_file = match lower_paths.first() {
                Some(path) => !symlink_metadata(path)?.is_dir(),
                None if entries.len() > 1 => false,
                None => continue,
            };
            let mut subdirectories = Vec::new();
            for (index, path, is_directory) in entries {
                if is_directory && !has_lower_file {
                    subdirectories.push((index, path));
                } else {
                    conflicting_indexes.insert(index);
                }
            }
            if !subdirectories.is_empty() {
                stack.push((subdirectories, lower_paths));
            }
        }
    }
    Ok(conflicting_indexes)
}

/// Turns the output of an unpack script into a layer, which has no tree if `tree` is empty.
pub(crate) fn create_unpacked_layer(tree: TemporaryTree) -> Result<OutputTrees, BlobError> {
    let has_entries = fs_err::read_dir(&*tree)?.next().is_some();
    hash_trees(has_entries.then_some((&*CHANGES, tree)))
}

/// Turns the normalized `tree`, which a script has made of `previous`, into the next layer.
pub(crate) fn reduce_to_layer(
    tree: TemporaryTree,
    previous: &ComposedRoot,
) -> Result<OutputTrees, BlobError> {
    let common_entries = if previous.layers.is_empty() {
        None
    } else {
        list_common_entries(&tree, previous.list_trees(), false)?
    };
    match common_entries {
        Some(entries) => remove_unchanged_entries(tree, entries),
        None => hash_trees([(OutputName::get_default(), tree)]),
    }
}

/// Does the same for the upper directory of an overlay on `previous`. Returns `None` if the layer
/// would be complete.
pub(crate) fn reduce_changes_to_layer(
    tree: TemporaryTree,
    previous: &ComposedRoot,
) -> Result<Option<OutputTrees>, BlobError> {
    list_common_entries(&tree, previous.list_trees(), true)?
        .map(|entries| remove_unchanged_entries(tree, entries))
        .transpose()
}

fn remove_unchanged_entries(
    tree: TemporaryTree,
    CommonEntries { directories, files }: CommonEntries,
) -> Result<OutputTrees, BlobError> {
    crate::start_thread_pool();
    files.par_iter().try_for_each(|(path, old_path)| {
        if is_unchanged(path, old_path)? {
            fs_err::remove_file(path)?;
        }
        io::Result::Ok(())
    })?;
    for directory in directories.iter().rev() {
        remove_empty_directory(directory)?;
    }
    hash_trees([(&*CHANGES, tree)])
}

/// The paths of a new tree that the old one has too.
#[derive(Default)]
struct CommonEntries {
    /// Each comes before its subdirectories.
    directories: Vec<PathBuf>,
    /// The new and the old path of each old file or symbolic link.
    files: Vec<(PathBuf, PathBuf)>,
}

/// Returns `None` if `tree` lacks a path or a directory of the union of `old_trees`. With
/// `is_upper_layer`, an absent path is unchanged unless its directory is opaque.
fn list_common_entries(
    tree: &Path,
    old_trees: Vec<PathBuf>,
    is_upper_layer: bool,
) -> io::Result<Option<CommonEntries>> {
    let mut entries = CommonEntries::default();
    let mut stack = vec![(tree.to_owned(), old_trees)];
    while let Some((directory, old_directories)) = stack.pop() {
        if is_upper_layer && is_opaque(&directory)? {
            return Ok(None);
        }
        for (name, mut old_paths) in group_children(&old_directories)? {
            let path = directory.join(name);
            let Some(metadata) = ignore_not_found(symlink_metadata(&path))? else {
                if is_upper_layer {
                    continue;
                }
                return Ok(None);
            };
            if !symlink_metadata(&old_paths[0])?.is_dir() {
                entries.files.push((path, old_paths.swap_remove(0)));
            } else if metadata.is_dir() {
                entries.directories.push(path.clone());
                stack.push((path, old_paths));
            } else {
                return Ok(None);
            }
        }
    }
    Ok(Some(entries))
}

/// Whether overlayfs has marked `directory` as a replacement of those below it.
fn is_opaque(directory: &Path) -> io::Result<bool> {
    match rustix::fs::lgetxattr(directory, "user.overlay.opaque", &mut [0; 1]) {
        Err(rustix::io::Errno::NODATA) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

/// `old_path` is a file or a symbolic link.
fn is_unchanged(path: &Path, old_path: &Path) -> io::Result<bool> {
    let metadata = symlink_metadata(path)?;
    let old_metadata = symlink_metadata(old_path)?;
    let describe_file = |metadata: &Metadata| (metadata.mode(), metadata.len(), metadata.mtime());
    if describe_file(&metadata) != describe_file(&old_metadata) {
        return Ok(false);
    }
    if metadata.is_symlink() {
        // Paths compare by component, which would ignore a trailing `/`.
        Ok(read_link(path)?.as_os_str() == read_link(old_path)?.as_os_str())
    } else {
        has_equal_content(path, old_path)
    }
}

/// The two files have the same length.
fn has_equal_content(path: &Path, other_path: &Path) -> io::Result<bool> {
    let mut file = File::open(path)?;
    let mut other_file = File::open(other_path)?;
    let mut remaining_bytes = file.metadata()?.len() as usize;
    let mut buffers = [(); 2].map(|()| vec![0; remaining_bytes.min(COMPARISON_BUFFER_BYTES)]);
    while remaining_bytes > 0 {
        let length = remaining_bytes.min(COMPARISON_BUFFER_BYTES);
        file.read_exact(&mut buffers[0][..length])?;
        other_file.read_exact(&mut buffers[1][..length])?;
        if buffers[0][..length] != buffers[1][..length] {
            return Ok(false);
        }
        remaining_bytes -= length;
    }
    Ok(true)
}
