//! A composed root as a stack of cached layers.
//!
//! A layer holds only the entries that its script added or changed. It is complete instead if it is
//! the first, or if its script removed a path or replaced a directory, so a union needs no whiteouts.
//! That depends only on the scripts' results, and never on the state of the cache.

use std::fs::Metadata;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use fs_err::{File, read_link, symlink_metadata};
use hearth_blob::BlobError;
use hearth_core::{OutputName, hash_in_domain};
use hearth_io::fs::ignore_not_found;
use hearth_sandbox::group_children;
use rayon::prelude::*;

use crate::derived::DerivedKey;
use crate::outputs::{hash_trees, remove_empty_directory};
use crate::resolve::RootLayer;
use crate::{DerivedCache, DerivedTrees, LocalCopies, OutputTrees, TemporaryTree};

const COMPARISON_BUFFER_BYTES: usize = 64 << 10;

/// The output of an incomplete layer. That of a complete one is `out`.
static CHANGES: LazyLock<OutputName> =
    LazyLock::new(|| "changes".parse().expect("the name is valid"));

#[derive(Default)]
pub(crate) struct ComposedRoot {
    /// In the order of their scripts.
    pub layers: Vec<DerivedTrees>,
}

impl ComposedRoot {
    /// Returns the longest prefix of `layers` that is cached.
    pub(crate) fn find_cached(
        layers: &[RootLayer],
        copies: &LocalCopies,
        cache: &DerivedCache,
    ) -> io::Result<Self> {
        let mut root = Self::default();
        for layer_key in layers
            .iter()
            .map_while(|layer| copies.compute_layer_key(layer))
        {
            match cache.find_trees(root.compute_next_key(layer_key))? {
                Some(trees) => root.layers.push(trees),
                None => break,
            }
        }
        Ok(root)
    }

    /// The key covers this root's content, so a layer is never stacked on another result of an earlier
    /// script than the one on which it ran.
    pub(crate) fn compute_next_key(&self, layer_key: DerivedKey) -> DerivedKey {
        let contents = Vec::from_iter(self.layers.iter().map(|layer| &layer.outputs));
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
