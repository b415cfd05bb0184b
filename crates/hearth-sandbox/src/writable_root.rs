//! The copy of the root that a root script changes.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use hearth_io::remove_tree;

use crate::protocol::SANDBOX_DIRECTORIES;
use crate::tree::set_input_times;

/// Fills the empty `destination` with the union of `trees`, writable by its owner, and with an empty
/// directory for each of the sandbox's own mounts. The first tree takes precedence.
pub(crate) fn copy_root(trees: &[PathBuf], destination: &Path) -> io::Result<()> {
    for tree in trees {
        copy_entries(tree, destination)?;
    }
    for name in SANDBOX_DIRECTORIES {
        remove_tree(&destination.join(name))?;
        fs_err::create_dir(destination.join(name))?;
    }
    set_input_times(destination)
}

/// The depth of an archive is limited, and so is this recursion.
fn copy_entries(source: &Path, destination: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(source)? {
        let entry = entry?;
        let (metadata, target) = (entry.metadata()?, destination.join(entry.file_name()));
        match target.symlink_metadata() {
            Ok(existing) if existing.is_dir() && metadata.is_dir() => {}
            Ok(_) => continue,
            Err(_) if metadata.is_dir() => fs_err::create_dir(&target)?,
            Err(_) if metadata.is_file() => drop(fs_err::copy(entry.path(), &target)?),
            Err(_) => fs_err::os::unix::fs::symlink(fs_err::read_link(entry.path())?, &target)?,
        }
        if metadata.is_dir() {
            copy_entries(&entry.path(), &target)?;
        }
        if !metadata.is_symlink() {
            let mode = metadata.permissions().mode() | 0o200;
            fs_err::set_permissions(&target, Permissions::from_mode(mode))?;
        }
        set_input_times(&target)?;
    }
    Ok(())
}
