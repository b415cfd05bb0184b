//! The copy of the root that a root script changes.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use hearth_core::Format;
use hearth_io::remove_tree;
use rayon::prelude::*;

use crate::group_children;
use crate::protocol::SANDBOX_DIRECTORIES;
use crate::tree::{set_file_times, set_input_times};

/// Fills the empty `destination` with the union of `trees`, and with an empty
/// directory for each of the sandbox's own mounts. The first tree takes precedence.
pub(crate) fn copy_root(trees: &[PathBuf], destination: &Path, format: Format) -> io::Result<()> {
    let mut directories = Vec::new();
    let mut files = Vec::new();
    let mut stack = vec![(trees.to_vec(), destination.to_owned())];
    while let Some((sources, directory)) = stack.pop() {
        for (name, mut sources) in group_children(&sources)? {
            let metadata = fs_err::symlink_metadata(&sources[0])?;
            let target = directory.join(name);
            if metadata.is_dir() {
                fs_err::create_dir(&target)?;
                directories.push((target.clone(), metadata.mtime()));
                stack.push((sources, target));
            } else {
                files.push((sources.swap_remove(0), target, metadata));
            }
        }
    }
    files
        .par_iter()
        .try_for_each(|(source, target, metadata)| {
            if metadata.is_symlink() {
                fs_err::os::unix::fs::symlink(fs_err::read_link(source)?, target)?;
            } else {
                fs_err::copy(source, target)?;
            }
            if format < Format::V3 && !metadata.is_symlink() {
                let mode = metadata.permissions().mode() | 0o200;
                fs_err::set_permissions(target, Permissions::from_mode(mode))?;
            }
            set_file_times(target, metadata.mtime())
        })?;
    for (directory, seconds) in &directories {
        fs_err::set_permissions(directory, Permissions::from_mode(0o755))?;
        set_file_times(directory, *seconds)?;
    }
    for name in SANDBOX_DIRECTORIES {
        remove_tree(&destination.join(name))?;
        fs_err::create_dir(destination.join(name))?;
    }
    set_input_times(destination)
}
