//! The processes of an isolated build that the build itself traces.
//!
//! Only that tracer and the parent can wait for one. From Linux 6.15, a pidfd has its exit status too.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use super::signals::read_cpu_limit;
use super::tracee::Tracee;

#[derive(Default)]
pub(super) struct DetachedProcesses(HashMap<Tracee, OwnedFd>);

impl DetachedProcesses {
    pub(super) fn add_process(&mut self, process: Tracee) {
        // The CPU time of a reaped process is unknown, so a limit on it can explain any kill.
        if read_cpu_limit(process).is_none()
            && let Some(id) = Pid::from_raw(process.0)
            && let Ok(descriptor) = pidfd_open(id, PidfdFlags::empty())
        {
            self.0.insert(process, descriptor);
        }
    }

    pub(super) fn remove_process(&mut self, process: Tracee) {
        self.0.remove(&process);
    }

    /// Each reports `POLLHUP` once its process is reaped.
    pub(super) fn list_descriptors(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.0
            .values()
            .map(|descriptor| PollFd::new(descriptor, PollFlags::empty()))
    }

    /// Removes the reaped processes, and returns the wait statuses that the kernel has kept.
    pub(super) fn take_statuses(&mut self) -> Vec<(Tracee, i32)> {
        let reaped_processes = self.0.extract_if(|process, descriptor| {
            let mut descriptors = [PollFd::new(descriptor, PollFlags::empty())];
            // Before Linux 6.9 there is no `POLLHUP`.
            poll(&mut descriptors, Some(&Timespec::default())) == Ok(1) || !process.is_process()
        });
        reaped_processes
            .filter_map(|(process, descriptor)| Some((process, read_exit_status(&descriptor)?)))
            .collect()
    }
}

fn read_exit_status(process: &OwnedFd) -> Option<i32> {
    // SAFETY: the structure holds only integers.
    let mut details: libc::pidfd_info = unsafe { std::mem::zeroed() };
    details.mask = libc::PIDFD_INFO_EXIT.into();
    // SAFETY: the request reads and writes one such structure.
    let result =
        unsafe { libc::ioctl(process.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut details) };
    (result == 0 && details.mask & u64::from(libc::PIDFD_INFO_EXIT) != 0)
        .then_some(details.exit_code)
}
