//! Tells a deleted file from one that only another machine, container or disk has at that path.

use std::io;
use std::path::Path;

use hearth_core::hash_in_domain;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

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
    let created_at = status.stx_btime;
    let inode = format!(
        "{} {} {}",
        status.stx_ino, created_at.tv_sec, created_at.tv_nsec
    );
    // Machines that start from one image have equal inodes.
    let [machine_id, host_name] = ["/etc/machine-id", "/proc/sys/kernel/hostname"]
        .map(|path| std::fs::read(path).unwrap_or_default());
    let root = root.as_os_str().as_encoded_bytes();
    let parts = [&machine_id, &host_name, root, inode.as_bytes()];
    Ok(hex::encode(&hash_in_domain("location", &parts)[..8]))
}

/// Returns whether `path` is absent. Any other error says nothing about it.
pub(crate) fn is_absent(path: &Path) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    path.symlink_metadata()
        .is_err_and(|error| matches!(error.kind(), NotFound | NotADirectory))
}
