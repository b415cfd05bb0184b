//! Shows an installed program the host's file system plus `/pkg/<name>`. It confines nothing.

use std::fs::Permissions;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, StatVfsMountFlags, statvfs};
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
const PACKAGE_MOUNT_ATTRIBUTES: u64 = libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID;

/// Moves the calling process, which must have one thread, into a mount namespace that has each of
/// `packages` read-only at `/pkg/<name>`. Each name must be one path component. Consecutive packages
/// of one name are merged. `alias` is a symlink to a program below `/pkg`, in a directory whose path
/// ends with that of the program's directory.
pub fn enter_host_view(packages: &[Mount], alias: Option<&Path>) -> Result<(), HostError> {
    enter_namespaces().map_err(|error| HostError::NamespacesRestricted(error.to_string()))?;
    let package_directory = Path::new(PACKAGE_DIRECTORY);
    if !package_directory
        .symlink_metadata()
        .is_ok_and(|metadata| metadata.is_dir())
    {
        let directory =
            WorkingDirectory::resolve_current().context("resolve the working directory")?;
        replace_root()?;
        directory
            .restore_in_new_root()
            .context(directory.path.display())?;
    }
    namespaces::mount_tmpfs(package_directory)?;
    for parts in packages.chunk_by(|left, right| left.name == right.name) {
        let sources = Vec::from_iter(parts.iter().map(|part| part.path.clone()));
        namespaces::expose_merged(&sources, &package_directory.join(&parts[0].name))?;
    }
    namespaces::restrict_mounts(package_directory, PACKAGE_MOUNT_ATTRIBUTES)?;
    match alias.map(find_mirror_directory).transpose()?.flatten() {
        Some(directory) => Ok(protect_directory(directory)?),
        None => Ok(()),
    }
}

/// Like [`enter_host_view`], for a process whose `/pkg` has its packages already. It enters no user
/// namespace, which would hide the parent's `/proc/PID/fd`; file modes stop a process that needs one.
pub fn extend_host_view(alias: &Path) -> io::Result<()> {
    if let Some(directory) = find_mirror_directory(alias)?
        && !Path::new(PACKAGE_DIRECTORY).is_symlink()
        && !statvfs(directory)?
            .f_flag
            .contains(StatVfsMountFlags::RDONLY)
        && namespaces::enter_mount_namespace(MountPropagationFlags::DOWNSTREAM).is_ok()
    {
        protect_directory(directory)?;
    }
    Ok(())
}

/// Returns the directory above `alias` that corresponds to the package of its target.
fn find_mirror_directory(alias: &Path) -> io::Result<Option<&Path>> {
    let program = fs_err::read_link(alias)?;
    let depth = program
        .ancestors()
        .position(|path| path.parent() == Some(Path::new(PACKAGE_DIRECTORY)));
    Ok(depth
        .filter(|depth| *depth > 0)
        .and_then(|depth| alias.ancestors().nth(depth)))
}

/// The files of a mirror are hard links to the store's, and their modes do not stop root.
fn protect_directory(directory: &Path) -> io::Result<()> {
    namespaces::bind_mount(directory, directory)?;
    namespaces::restrict_mounts(directory, PACKAGE_MOUNT_ATTRIBUTES)
}

struct WorkingDirectory {
    path: PathBuf,
    /// `None` for the root, which is replaced, and if the user cannot search the directory.
    identity: Option<(u64, u64)>,
    /// The first directory of `path` that the user cannot search.
    private_directory: Option<PathBuf>,
    /// The part of `private_directory` that relative paths reach, and a detached mount of it.
    reachable_tree: Option<(PathBuf, OwnedFd)>,
}

impl WorkingDirectory {
    /// Fails if no path leads to the working directory, as after its deletion or an unmount.
    fn resolve_current() -> io::Result<Self> {
        let path = std::env::current_dir()?;
        let is_private = |path: &&Path| matches!(read_identity(path), Ok(None));
        let private_directory = path.ancestors().take_while(is_private).last();
        let mut relative_path = PathBuf::from(".");
        let mut reachable = None;
        for ancestor in path.ancestors().take_while(is_private) {
            if is_private(&relative_path.as_path()) {
                break;
            }
            reachable = Some((ancestor.to_owned(), relative_path.clone()));
            relative_path.push("..");
        }
        Ok(Self {
            identity: read_identity(Path::new("."))?.filter(|_| path != Path::new("/")),
            private_directory: private_directory.map(Path::to_owned),
            reachable_tree: match reachable {
                Some((path, relative_path)) => Some((path, clone_tree(&relative_path)?)),
                None => None,
            },
            path,
        })
    }

    /// No path leads through a private directory, so a tmpfs covers it. That holds only the
    /// reachable tree, and becomes private in turn.
    fn restore_in_new_root(&self) -> io::Result<()> {
        if let Some(private_directory) = &self.private_directory {
            namespaces::mount_tmpfs(private_directory)?;
            fs_err::create_dir_all(&self.path)?;
        }
        if let Some((path, tree)) = &self.reachable_tree {
            attach_tree(tree, path)?;
        }
        std::env::set_current_dir(&self.path)?;
        // In any other directory, the program's relative paths would name the wrong files.
        if self.identity.is_some() && self.identity != read_identity(Path::new("."))? {
            return Err(io::Error::other(
                "this path of the working directory names another directory",
            ));
        }
        let Some(private_directory) = &self.private_directory else {
            return Ok(());
        };
        let is_reachable = |path: &Path| {
            self.reachable_tree
                .as_ref()
                .is_some_and(|(root, _)| path.starts_with(root))
        };
        for path in self.path.ancestors() {
            if path.starts_with(private_directory) && !is_reachable(path) {
                fs_err::set_permissions(path, Permissions::from_mode(0o000))?;
            }
        }
        make_read_only(private_directory)
    }
}

/// Returns the device and the inode of `directory`, or `None` if the user cannot search it.
fn read_identity(directory: &Path) -> io::Result<Option<(u64, u64)>> {
    match fs_err::metadata(directory.join(".")) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        result => result.map(|metadata| Some((metadata.dev(), metadata.ino()))),
    }
}

fn clone_tree(path: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::AT_RECURSIVE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    open_tree(CWD, path, flags).context("open_tree")
}

fn attach_tree(tree: &OwnedFd, target: &Path) -> io::Result<()> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
    move_mount(tree, "", CWD, target, flags).context("move_mount")
}

/// A new entry of a tmpfs would be lost with the namespace. The mounts below it stay writable.
fn make_read_only(tmpfs: &Path) -> io::Result<()> {
    let flags = MountFlags::BIND | MountFlags::RDONLY | MountFlags::NOSUID;
    mount_remount(tmpfs, flags, "").context("make a tmpfs read-only")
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
    let covered_tree = clone_tree(root)?;
    namespaces::mount_tmpfs(root)?;
    for entry in fs_err::read_dir("/")? {
        let entry = entry?;
        let target = root.join(entry.file_name());
        if entry.path() == root {
            fs_err::create_dir(&target)?;
            attach_tree(&covered_tree, &target)?;
        } else if entry.file_name() != "pkg" {
            match expose_entry(&entry, &target) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                // The host's programs cannot use this entry either.
                Err(_) if entry.metadata().is_err() => {}
                result => result?,
            }
        }
    }
    fs_err::create_dir(root.join("pkg"))?;
    make_read_only(root)?;
    namespaces::switch_root(root)
}

/// It takes the type from the listing, because `stat` fails or blocks on a mount without a server.
fn expose_entry(entry: &fs_err::DirEntry, target: &Path) -> io::Result<()> {
    if !entry.file_type()?.is_dir() {
        return namespaces::expose_path(&entry.path(), target);
    }
    fs_err::create_dir(target)?;
    // An empty directory would pass for the entry's content.
    namespaces::bind_mount(&entry.path(), target).inspect_err(|_| drop(fs_err::remove_dir(target)))
}
