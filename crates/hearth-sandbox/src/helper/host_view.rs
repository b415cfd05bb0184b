//! Shows an installed program the host's file system plus `/pkg/<name>`. It confines nothing.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::CWD;
use rustix::mount::{
    MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_remount, move_mount,
    open_tree,
};
use rustix::process::{getegid, geteuid};

use super::namespaces;
use crate::error::Context;
use crate::{HostError, Mount};

/// The new root is assembled over this directory, which exists on every host and holds no store.
const STAGING_DIRECTORY: &str = "/proc";
const PACKAGE_DIRECTORY: &str = "/pkg";

/// Moves the calling process, which must have one thread, into a mount namespace that has each of
/// `packages` read-only at `/pkg/<name>`. Each name must be one path component.
pub fn enter_host_view(packages: &[Mount]) -> Result<(), HostError> {
    enter_namespaces().map_err(|error| HostError::NamespacesRestricted(error.to_string()))?;
    let package_directory = Path::new(PACKAGE_DIRECTORY);
    if !(package_directory.symlink_metadata()).is_ok_and(|metadata| metadata.is_dir()) {
        let directory = resolve_working_directory().context("resolve the working directory")?;
        replace_root()?;
        std::env::set_current_dir(&directory).context(directory.display())?;
    }
    namespaces::mount_tmpfs(package_directory)?;
    for package in packages {
        namespaces::expose_path(&package.path, &package_directory.join(&package.name))?;
    }
    let attributes = libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID;
    Ok(namespaces::restrict_mounts(package_directory, attributes)?)
}

/// Fails if no path leads to the working directory, as after its deletion or an unmount. In any other
/// directory, the program's relative paths would name the wrong files.
fn resolve_working_directory() -> io::Result<PathBuf> {
    let path = std::env::current_dir()?;
    let get_identity = |path: &Path| fs_err::metadata(path).map(|each| (each.dev(), each.ino()));
    if get_identity(&path)? != get_identity(Path::new("."))? {
        return Err(io::Error::other(format!(
            "{} names another directory",
            path.display()
        )));
    }
    Ok(path)
}

/// A user namespace would hide other users from root, so it is used only where it is needed.
fn enter_namespaces() -> io::Result<()> {
    namespaces::enter_mount_namespace(MountPropagationFlags::DOWNSTREAM).or_else(|_| {
        namespaces::enter_user_namespace(geteuid().as_raw(), getegid().as_raw())?;
        namespaces::enter_mount_namespace(MountPropagationFlags::DOWNSTREAM)
    })
}

/// Switches to a read-only root with the host's entries and an empty `/pkg`.
fn replace_root() -> io::Result<()> {
    let root = Path::new(STAGING_DIRECTORY);
    let clone_flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::AT_RECURSIVE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let covered_tree = open_tree(CWD, root, clone_flags).context("open_tree")?;
    namespaces::mount_tmpfs(root)?;
    for entry in fs_err::read_dir("/")? {
        let entry = entry?;
        let target = root.join(entry.file_name());
        if entry.path() == root {
            fs_err::create_dir(&target)?;
            let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
            move_mount(&covered_tree, "", CWD, &target, flags).context("move_mount")?;
        } else if entry.file_name() != "pkg" {
            match namespaces::expose_path(&entry.path(), &target) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
    }
    fs_err::create_dir(root.join("pkg"))?;
    // A new top-level entry would be lost with the namespace. The host's mounts stay writable.
    let flags = MountFlags::BIND | MountFlags::RDONLY | MountFlags::NOSUID;
    mount_remount(root, flags, "").context("make the new root read-only")?;
    namespaces::switch_root(root)
}
