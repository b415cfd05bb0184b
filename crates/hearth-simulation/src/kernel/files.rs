//! What the kernel adds to real files: the owners of locks, virtual timestamps, and the shared log.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::Duration;

use libc::{c_int, statx_timestamp};

use super::context::call_linux;
use super::{Kernel, ProcessId};

/// The Unix time at which every run starts. It precedes every real timestamp.
pub(super) const START_TIME: Duration = Duration::from_secs(1_700_000_000);
/// No run lasts this long, so a later timestamp is a real one.
const MAX_RUN_DURATION: Duration = Duration::from_secs(30 * 86_400);

#[derive(Default)]
pub(super) struct Files {
    pub log_file: Option<File>,
    /// The process that locked each real descriptor.
    pub lock_owners: BTreeMap<c_int, ProcessId>,
    /// For each inode and real timestamp, the virtual Unix time at which it was first read.
    virtual_times: BTreeMap<(u64, i64, u32), Duration>,
}

impl Files {
    pub(super) fn release_locks(&mut self, process: ProcessId) {
        for (descriptor, _) in self
            .lock_owners
            .extract_if(.., |_, owner| *owner == process)
        {
            // SAFETY: the owner of the descriptor never runs again.
            unsafe { call_linux(libc::SYS_close, &[descriptor as usize]) };
        }
    }
}

impl Kernel {
    pub(super) fn virtualize_timestamp(&mut self, inode: u64, timestamp: &mut statx_timestamp) {
        if timestamp.tv_sec > (START_TIME + MAX_RUN_DURATION).as_secs() as i64 {
            let key = (inode, timestamp.tv_sec, timestamp.tv_nsec);
            let time = self
                .files
                .virtual_times
                .entry(key)
                .or_insert(START_TIME + self.now);
            timestamp.tv_sec = time.as_secs() as i64;
            timestamp.tv_nsec = time.subsec_nanos();
        }
    }

    /// Appends `bytes` to the log after the time and the process's name. Returns whether there is a log.
    pub(super) fn append_to_log(&mut self, bytes: &[u8]) -> bool {
        let Some(file) = &self.files.log_file else {
            return false;
        };
        let process = &mut self.processes[self.threads.get_current().process];
        process.last_output = String::from_utf8_lossy(bytes).trim().to_owned();
        let line = format!(
            "{:10.6} {:11} {}\n",
            self.now.as_secs_f64(),
            process.name,
            process.last_output
        );
        let arguments = [
            file.as_raw_fd() as usize,
            line.as_ptr() as usize,
            line.len(),
        ];
        // SAFETY: the buffer is `line`.
        unsafe { call_linux(libc::SYS_write, &arguments) };
        true
    }
}
