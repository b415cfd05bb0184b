//! Keeps root from leaving files that the owner of a home cannot delete.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Uid, geteuid};
use rustix::thread::set_thread_res_uid;

/// While it exists, a thread of root has the effective user id of a directory's owner.
pub(crate) struct OwnerGuard(());

impl OwnerGuard {
    /// Returns `None` unless root can take the id of another user who owns `directory`.
    pub(crate) fn acquire(directory: &Path) -> Option<Self> {
        if !geteuid().is_root() {
            return None;
        }
        let owner = Uid::from_raw(directory.metadata().ok()?.uid());
        if owner.is_root() {
            return None;
        }
        set_thread_res_uid(None, owner, None).ok()?;
        let guard = Self(());
        // Only root may be able to search a parent, as in a container's volume.
        directory.exists().then_some(guard)
    }
}

impl Drop for OwnerGuard {
    fn drop(&mut self) {
        set_thread_res_uid(None, Uid::ROOT, None).expect("the saved user id is root's");
    }
}
