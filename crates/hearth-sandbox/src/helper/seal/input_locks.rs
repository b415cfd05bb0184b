//! Finds an `flock` on an input that another build has blocked. Concurrent builds share those files.

use std::collections::{HashMap, HashSet};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, Mode, OFlags, StatVfsMountFlags, flock, fstat, fstatvfs};

use super::tracee::{Tracee, list_tasks};
use super::waits::RESTART_RESULTS;
use crate::host::read_text;

/// A lock outlasts its descriptor until the thread that has closed that runs again.
const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// A device and an inode number.
type FileId = (u64, u64);

#[derive(Default)]
pub(super) struct InputLocks {
    /// The inputs on which the build has called `flock`.
    locked_inputs: HashSet<FileId>,
    /// Each `flock` whose exit has not been handled.
    pending_calls: HashMap<Tracee, LockCall>,
}

struct LockCall {
    file: FileId,
    /// The tracer's own open of `file`.
    descriptor: Option<OwnedFd>,
    operation: i32,
    /// The build itself held a lock on `file` while the call ran.
    has_own_contention: bool,
}

#[derive(PartialEq)]
enum LockOwner {
    Build,
    OtherProgram,
}

impl InputLocks {
    /// Call it at the entry of `flock`.
    pub(super) fn record_call(&mut self, tracee: Tracee, descriptor: u64, operation: u64) {
        let Some(file) = identify_input(tracee, descriptor) else {
            return;
        };
        let path = format!("/proc/{}/fd/{}", tracee.0, descriptor as i32);
        let flags = OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let mut call = LockCall {
            file,
            descriptor: rustix::fs::open(path, flags, Mode::empty()).ok(),
            operation: operation as i32 & !libc::LOCK_NB,
            has_own_contention: false,
        };
        if !self.locked_inputs.insert(file) {
            call.has_own_contention = match operation as i32 & libc::LOCK_NB {
                0 => is_locked_by_build(file),
                // The call must not meet a lock that the build is releasing.
                _ => self.find_lock_owner(&call) == Some(LockOwner::Build),
            };
        }
        self.pending_calls.insert(tracee, call);
    }

    /// Returns whether another program's lock has ended the call. `result` is `None` if `tracee` was killed.
    pub(super) fn finish_call(&mut self, tracee: Tracee, result: Option<i64>) -> bool {
        let Some(call) = self.pending_calls.remove(&tracee) else {
            return false;
        };
        if result == Some(0) && call.operation != libc::LOCK_UN {
            self.record_contention(call.file);
        }
        let is_refused =
            |result| result == -i64::from(libc::EWOULDBLOCK) || RESTART_RESULTS.contains(&result);
        match result.map(is_refused) {
            Some(false) => false,
            Some(true) if !call.has_own_contention => !is_locked_by_build(call.file),
            _ => self.find_lock_owner(&call) == Some(LockOwner::OtherProgram),
        }
    }

    fn record_contention(&mut self, file: FileId) {
        for call in self.pending_calls.values_mut() {
            call.has_own_contention |= call.file == file;
        }
    }

    /// Returns `None` once the lock of `call` is available.
    fn find_lock_owner(&mut self, call: &LockCall) -> Option<LockOwner> {
        let (descriptor, operation) = match (&call.descriptor, call.operation) {
            (Some(file), libc::LOCK_SH) => (file, FlockOperation::NonBlockingLockShared),
            (Some(file), libc::LOCK_EX) => (file, FlockOperation::NonBlockingLockExclusive),
            _ => return None,
        };
        let deadline = Instant::now() + LOCK_RELEASE_TIMEOUT;
        let mut is_expired = false;
        while !is_locked_by_build(call.file) {
            if std::mem::replace(&mut is_expired, Instant::now() > deadline) {
                return Some(LockOwner::OtherProgram);
            }
            if flock(descriptor, operation)
                .and_then(|()| flock(descriptor, FlockOperation::Unlock))
                .is_ok()
            {
                self.record_contention(call.file);
                return None;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        Some(LockOwner::Build)
    }
}

/// Returns `None` unless `descriptor` is on a read-only mount.
fn identify_input(tracee: Tracee, descriptor: u64) -> Option<FileId> {
    let file = tracee.open_descriptor(descriptor)?;
    let status = fstat(&file).ok()?;
    let flags = fstatvfs(&file).ok()?.f_flag;
    flags
        .contains(StatVfsMountFlags::RDONLY)
        .then_some((status.st_dev, status.st_ino))
}

/// `/proc/locks` would omit a lock whose creator has exited, as `flock 9` does.
fn is_locked_by_build(file: FileId) -> bool {
    list_tasks("/proc").any(|Tracee(id)| {
        let descriptors = std::fs::read_dir(format!("/proc/{id}/fd"));
        descriptors.into_iter().flatten().flatten().any(|entry| {
            let name = entry.file_name();
            entry
                .path()
                .metadata()
                .is_ok_and(|status| (status.dev(), status.ino()) == file)
                && read_text(format!("/proc/{id}/fdinfo/{}", name.display())).contains(" FLOCK ")
        })
    })
}
