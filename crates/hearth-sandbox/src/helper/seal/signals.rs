//! Tells the build's own `SIGKILL`s from those of a program outside the sandbox.
//!
//! Any other signal stops its receiver, and then names its sender. `SIGKILL` does not, so the filter
//! traps every call with which the build can cause one.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use libc::c_long;

use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee};

/// The calls that send a signal, each with the index of that argument.
pub(in crate::helper) const SIGNAL_CALLS: [(c_long, usize); 6] = [
    (libc::SYS_kill, 1),
    (libc::SYS_tkill, 1),
    (libc::SYS_tgkill, 2),
    (libc::SYS_rt_sigqueueinfo, 1),
    (libc::SYS_rt_tgsigqueueinfo, 2),
    (libc::SYS_pidfd_send_signal, 1),
];
/// A call that names no process id explains every kill for this long. A later exit voids the run.
const GROUP_KILL_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct OwnKills {
    process_ids: HashSet<i32>,
    group_killed_at: Option<Instant>,
    /// A process has set a CPU time limit, or `SIGKILL` as its parent death signal.
    is_kernel_kill_requested: bool,
}

impl OwnKills {
    /// Returns whether the call is trapped for this purpose only.
    pub(super) fn record_call(&mut self, number: c_long, arguments: [u64; 5]) -> bool {
        let [first, second, ..] = arguments.map(|argument| argument as i32);
        let is_kill = (SIGNAL_CALLS.iter())
            .any(|&(call, index)| call == number && arguments[index] as i32 == libc::SIGKILL);
        match number {
            libc::SYS_tkill | libc::SYS_pidfd_send_signal => {
                self.group_killed_at = Some(Instant::now())
            }
            _ if is_kill && first > 0 => drop(self.process_ids.insert(first)),
            _ if is_kill => self.group_killed_at = Some(Instant::now()),
            libc::SYS_prctl if first == libc::PR_SET_PDEATHSIG => {
                self.is_kernel_kill_requested |= second == libc::SIGKILL
            }
            libc::SYS_setrlimit => self.is_kernel_kill_requested = true,
            libc::SYS_prlimit64 if second == libc::RLIMIT_CPU as i32 => {
                self.is_kernel_kill_requested |= arguments[2] != 0
            }
            _ => return false,
        }
        true
    }

    /// Returns the signal of the wait status `status`, if a program outside the sandbox sent it.
    /// `is_process` says that `tracee` is the main thread of a process.
    pub(super) fn find_outside_signal(
        &mut self,
        tracee: Tracee,
        status: i32,
        is_process: bool,
    ) -> Option<i32> {
        if libc::WIFSTOPPED(status) {
            let signal = libc::WSTOPSIG(status);
            let is_delivery = status >> 16 == 0 && signal != SYSCALL_STOP_SIGNAL;
            return (is_delivery && tracee.has_outside_signal()).then_some(signal);
        }
        let is_killed = libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGKILL;
        (is_process && !self.take_kill(tracee.0) && is_killed).then_some(libc::SIGKILL)
    }

    /// Returns whether the build can have killed `process_id`, which has just exited.
    fn take_kill(&mut self, process_id: i32) -> bool {
        self.process_ids.remove(&process_id)
            || self.is_kernel_kill_requested
            || (self.group_killed_at).is_some_and(|time| time.elapsed() < GROUP_KILL_DURATION)
    }
}
