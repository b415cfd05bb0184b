//! Splits the tree that a job produced into its recipe's named outputs.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use hearth_blob::{BlobError, MAX_BLOB_BYTES, hash_path};
use hearth_core::{BlobRef, OutputName, Outputs, Recipe};
use hearth_io::remove_tree;

/// A path whose tree is removed when it is dropped, since a run can be cancelled at any point.
#[derive(Debug)]
pub struct TemporaryTree(PathBuf);

impl TemporaryTree {
    /// Chooses a new path in `parent`, without creating it.
    pub(crate) fn new(parent: &Path) -> Self {
        Self(parent.join(format!("{:032x}", rand::random::<u128>())))
    }

    /// Leaves the removal to the caller.
    pub fn into_path(self) -> PathBuf {
        std::mem::take(&mut std::mem::ManuallyDrop::new(self).0)
    }
}

impl std::ops::Deref for TemporaryTree {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.0
    }
}

impl Drop for TemporaryTree {
    fn drop(&mut self) {
        // The next process empties the scratch directory.
        let _ = remove_tree(&self.0);
    }
}

/// The outputs of one run that are not empty.
#[derive(Debug)]
pub struct OutputTrees(pub Vec<(OutputName, BlobRef, TemporaryTree)>);

impl OutputTrees {
    pub fn get_outputs(&self) -> Outputs {
        self.0
            .iter()
            .map(|(name, blob, _)| (name.clone(), *blob))
            .collect()
    }
}

/// Moves the paths of the outputs of `recipe` out of the directory `tree`, which becomes `out`.
pub(crate) fn split_tree(tree: TemporaryTree, recipe: &Recipe) -> Result<OutputTrees, BlobError> {
    let owners: BTreeMap<_, _> = recipe
        .outputs
        .iter()
        .flat_map(|(name, paths)| paths.iter().map(move |path| (Path::new(path), name)))
        .collect();
    let mut trees = BTreeMap::new();
    // In reverse order, a path moves before any that contains it.
    for (path, name) in owners.into_iter().rev() {
        if contains_path(&tree, path)? {
            let destination = trees
                .entry(name)
                .or_insert_with(|| TemporaryTree::new(tree.parent().unwrap_or(&tree)));
            move_path(&tree, destination, path)?;
        }
    }
    if fs_err::read_dir(&*tree)?.next().is_some() {
        trees.insert(OutputName::get_default(), tree);
    }
    hash_trees(trees)
}

pub(crate) fn hash_trees<'a>(
    trees: impl IntoIterator<Item = (&'a OutputName, TemporaryTree)>,
) -> Result<OutputTrees, BlobError> {
    let hash_tree = |(name, tree): (&OutputName, TemporaryTree)| match hash_path(&tree)? {
        blob if blob.size <= MAX_BLOB_BYTES => {
            hearth_sandbox::check_writeback(&tree)?;
            Ok((name.clone(), blob, tree))
        }
        blob => Err(BlobError::Unarchivable {
            path: tree.to_path_buf(),
            reason: format!(
                "`{name}` has {} bytes, and the limit is {MAX_BLOB_BYTES}",
                blob.size
            ),
        }),
    };
    trees
        .into_iter()
        .map(hash_tree)
        .collect::<Result<_, _>>()
        .map(OutputTrees)
}

/// It follows no symbolic link, because one would be resolved against the host.
fn contains_path(tree: &Path, path: &Path) -> io::Result<bool> {
    Ok(hearth_sandbox::find_in_tree(tree, path)?.is_some())
}

/// Also removes each directory of `source` that held nothing but `path`.
fn move_path(source: &Path, destination: &Path, path: &Path) -> io::Result<()> {
    fs_err::create_dir_all(destination.join(path.parent().unwrap_or(path)))?;
    merge_tree(&source.join(path), &destination.join(path))?;
    for parent in path.ancestors().skip(1).filter(|parent| *parent != "") {
        remove_empty_directory(&source.join(parent))?;
    }
    Ok(())
}

/// Leaves a directory that has entries.
pub(crate) fn remove_empty_directory(path: &Path) -> io::Result<()> {
    match fs_err::remove_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
        result => result,
    }
}

/// Moves `source` to `destination`, which exists if the output also lists a path below it.
fn merge_tree(source: &Path, destination: &Path) -> io::Result<()> {
    if destination.symlink_metadata().is_err() {
        return fs_err::rename(source, destination);
    }
    for entry in Vec::from_iter(fs_err::read_dir(source)?) {
        let entry = entry?;
        merge_tree(&entry.path(), &destination.join(entry.file_name()))?;
    }
    fs_err::remove_dir(source)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_output_of_a_cancelled_run_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let tree = TemporaryTree::new(directory.path());
        fs_err::create_dir_all(tree.join("bin")).unwrap();
        let count_entries = || fs_err::read_dir(directory.path()).unwrap().count();
        let outputs = hash_trees([(OutputName::get_default(), tree)]).unwrap();
        assert_eq!(count_entries(), 1);
        // Cancelling a run drops its future, which owns the outputs.
        drop(outputs);
        assert_eq!(count_entries(), 0);
    }
}
