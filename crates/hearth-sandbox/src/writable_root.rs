//! The copy of the root that a root script changes.

use std::fs::{Metadata, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hearth_io::remove_tree;
use rayon::prelude::*;

use crate::group_children;
use crate::protocol::SANDBOX_DIRECTORIES;
use crate::tree::set_input_times;

/// Fills the empty `destination` with the union of `trees`, writable by its owner, and with an empty
/// directory for each of the sandbox's own mounts. The first tree takes precedence.
pub(crate) fn copy_root(trees: &[PathBuf], destination: &Path) -> io::Result<()> {
    let (mut directories, mut files) = (Vec::new(), Vec::new());
    let mut stack = vec![(trees.to_vec(), destination.to_owned())];
    while let Some((sources, directory)) = stack.pop() {
        for (name, mut sources) in group_children(&sources)? {
            let (metadata, target) = (fs_err::symlink_metadata(&sources[0])?, directory.join(name));
            if metadata.is_dir() {
                fs_err::create_dir(&target)?;
                directories.push((target.clone(), metadata));
                stack.push((sources, target));
            } else {
                files.push((sources.swap_remove(0), target, metadata));
            }
        }
    }
    files
        .par_iter()
        .try_for_each(|(source, target, metadata)| {
            match metadata.is_symlink() {
                true => fs_err::os::unix::fs::symlink(fs_err::read_link(source)?, target)?,
                false => drop(fs_err::copy(source, target)?),
            }
            set_mode_and_times(target, metadata)
        })?;
    for (directory, metadata) in &directories {
        set_mode_and_times(directory, metadata)?;
    }
    for name in SANDBOX_DIRECTORIES {
        remove_tree(&destination.join(name))?;
        fs_err::create_dir(destination.join(name))?;
    }
    set_input_times(destination)
}

fn set_mode_and_times(target: &Path, source_metadata: &Metadata) -> io::Result<()> {
    if !source_metadata.is_symlink() {
        let mode = source_metadata.permissions().mode() | 0o200;
        fs_err::set_permissions(target, Permissions::from_mode(mode))?;
    }
    set_input_times(target)
}
