//! Namespace and mount primitives shared by builds and by `hearth run`.

use std::ffi::CString;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::mount::{self, MountFlags, MountPropagationFlags, OpenTreeFlags, UnmountFlags};
use rustix::process::{getegid, geteuid};
use rustix::thread::UnshareFlags;

use crate::error::{Context, check_errno};
use crate::group_children;
use crate::tree::set_input_times;

pub(super) fn unshare_namespaces(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: no caller passes `FILES`, the only flag that affects descriptors, and a helper has
    // one thread.
    unsafe { rustix::thread::unshare_unsafe(flags) }.context("unshare")
}

/// Enters a user namespace whose only user and group are the current ones, renumbered.
pub(super) fn enter_user_namespace(user_id: u32, group_id: u32) -> io::Result<()> {
    let host_user_id = geteuid().as_raw();
    let host_group_id = getegid().as_raw();
    unshare_namespaces(UnshareFlags::NEWUSER)?;
    fs_err::write("/proc/self/setgroups", "deny")?;
    fs_err::write("/proc/self/uid_map", format!("{user_id} {host_user_id} 1"))?;
    fs_err::write(
        "/proc/self/gid_map",
        format!("{group_id} {host_group_id} 1"),
    )
}

/// Enters a mount namespace whose changes do not propagate to the host.
pub(super) fn enter_mount_namespace(propagation: MountPropagationFlags) -> io::Result<()> {
    unshare_namespaces(UnshareFlags::NEWNS)?;
    mount::mount_change("/", propagation | MountPropagationFlags::REC).context("mount")
}

/// The default mode, 1777, would make `> /dev/null` fail under `fs.protected_regular`.
pub(super) fn mount_tmpfs(target: &Path) -> io::Result<()> {
    mount::mount("tmpfs", target, "tmpfs", MountFlags::NOSUID, c"mode=755")
        .context(format_args!("mount a tmpfs on {}", target.display()))
}

pub(super) fn bind_mount(source: &Path, target: &Path) -> io::Result<()> {
    mount::mount_bind_recursive(source, target).context(format_args!(
        "mount {} on {}",
        source.display(),
        target.display()
    ))
}

/// Returns a detached mount of `path`, from which `..` leads nowhere.
pub(super) fn clone_mount(path: &Path) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    mount::open_tree(rustix::fs::CWD, path, flags).context("open_tree")
}

/// Makes `source` appear at the new path `target`. A symbolic link is copied, never followed.
pub(super) fn expose_path(source: &Path, target: &Path) -> io::Result<()> {
    let metadata = fs_err::symlink_metadata(source)?;
    if metadata.is_symlink() {
        fs_err::os::unix::fs::symlink(fs_err::read_link(source)?, target)?;
        return set_input_times(target);
    }
    create_mount_point(target, metadata.is_dir())?;
    bind_mount(source, target)
}

/// Makes the union of `sources` appear at the new path `target`. Directories are merged, and
/// otherwise the first source wins. Unlike overlayfs, this has no limit of 500 layers.
pub(super) fn expose_merged(sources: &[PathBuf], target: &Path) -> io::Result<()> {
    expose_merged_on(sources, target, None)
}

/// Like [`expose_merged`], but the merged directories are in the new host directory `storage`. On the file
/// system of `sources`, it gives the whole union one device number.
pub(super) fn expose_merged_on(
    sources: &[PathBuf],
    target: &Path,
    storage: Option<&Path>,
) -> io::Result<()> {
    if let [first, others @ ..] = sources
        && (others.is_empty() || !fs_err::symlink_metadata(first)?.is_dir())
    {
        return expose_path(first, target);
    }
    fs_err::create_dir(target)?;
    if let Some(storage) = storage {
        fs_err::create_dir_all(storage)?;
        bind_mount(storage, target)?;
    }
    for (name, children) in group_children(sources)? {
        expose_merged(&children, &target.join(name))?;
    }
    set_input_times(target)
}

pub(super) fn create_mount_point(target: &Path, is_directory: bool) -> io::Result<()> {
    if is_directory {
        fs_err::create_dir(target)
    } else {
        fs_err::write(target, "")
    }
}

/// Sets `MOUNT_ATTR_*` flags on the mount at `path` and on all mounts below it.
pub(super) fn restrict_mounts(path: &Path, attributes: u64) -> io::Result<()> {
    let path_text = CString::new(path.as_os_str().as_bytes())?;
    let request = libc::mount_attr {
        attr_set: attributes,
        attr_clr: 0,
        propagation: 0,
        userns_fd: 0,
    };
    // SAFETY: the path is NUL-terminated, and the size is that of the structure passed.
    let result = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            libc::AT_FDCWD,
            path_text.as_ptr(),
            libc::AT_RECURSIVE,
            &raw const request,
            size_of_val(&request),
        )
    };
    let operation = format_args!("mount_setattr (Linux 5.12 or later) on {}", path.display());
    check_errno(result).context(operation).map(drop)
}

/// Makes the mount at `new_root` the root, and detaches the old one.
pub(super) fn switch_root(new_root: &Path) -> io::Result<()> {
    std::env::set_current_dir(new_root)?;
    rustix::process::pivot_root(".", ".").context("pivot_root")?;
    mount::unmount(".", UnmountFlags::DETACH).context("detach the host's root")?;
    std::env::set_current_dir("/")
}

/// Empties `/proc/self/mountinfo`, which names the host's paths and devices. It lists only mounts of
/// the process's own namespace, so this enters a new one and keeps the root in the previous one.
/// Another process must stay in the previous one.
pub(super) fn hide_mount_table() -> io::Result<()> {
    let root = fs_err::File::open("/")?;
    unshare_namespaces(UnshareFlags::NEWNS)?;
    rustix::process::fchdir(root.file()).context("fchdir")?;
    rustix::process::chroot(".").context("chroot")
}
