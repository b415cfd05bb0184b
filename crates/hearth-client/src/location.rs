//! Tells a deleted file from one that only another machine, container or disk has at that path.

use std::io;
use std::path::Path;

use hearth_core::hash_in_domain;
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};

/// Returns an id for this machine and the mount that holds the absolute `path`, or would hold it.
/// It survives a reboot, and the deletion of `path` and of its parents.
pub(crate) fn compute_location_id(path: &Path) -> io::Result<String> {
    let fields = StatxFlags::INO | StatxFlags::BTIME | StatxFlags::MNT_ID;
    let mut ancestors = path
        .ancestors()
        .skip(1)
        .filter_map(|each| Some((each, statx(CWD, each, AtFlags::empty(), fields).ok()?)));
    let (mut root, mut status) = ancestors.next().ok_or(io::ErrorKind::NotFound)?;
    for (parent, parent_status) in ancestors {
        // In a program's view, each entry of `/` is a mount.
        if parent_status.stx_mnt_id != status.stx_mnt_id || parent.parent().is_none() {
            break;
        }
        root = parent;
        status = parent_status;
    }
    let host_name = std::fs::read("/proc/sys/kernel/hostname").unwrap_or_default();
    Ok(hash_inode(root, &status, &host_name))
}

/// Returns an id for `directory` that does not depend on the host's name, if its file system records
/// when it was created.
pub(crate) fn compute_directory_id(directory: &Path) -> Option<String> {
    let status = statx(
        CWD,
        directory,
        AtFlags::empty(),
        StatxFlags::INO | StatxFlags::BTIME,
    )
    .ok()?;
    (status.stx_btime.tv_sec != 0).then(|| hash_inode(directory, &status, b""))
}

fn hash_inode(path: &Path, status: &Statx, host_name: &[u8]) -> String {
    let created_at = status.stx_btime;
    let inode = format!(
        "{} {} {}",
        status.stx_ino, created_at.tv_sec, created_at.tv_nsec
    );
    // Machines that start from one image have equal inodes.
    let machine_id = std::fs::read("/etc/machine-id").unwrap_or_default();
    let path = path.as_os_str().as_encoded_bytes();
    let parts = [&machine_id, host_name, path, inode.as_bytes()];
    hex::encode(&hash_in_domain("location", &parts)[..8])
}

/// Returns whether `path` is absent. Any other error says nothing about it.
pub(crate) fn is_absent(path: &Path) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    path.symlink_metadata()
        .is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory))
}
