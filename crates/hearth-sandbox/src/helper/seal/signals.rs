//! Tells the build's own `SIGKILL`s from those of a program outside the sandbox.
//!
//! Any other signal stops its receiver, and then names its sender. `SIGKILL` does not, so the filter
//! traps every call with which the build can cause one, and each killed process must have a cause.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use libc::c_long;
use rustix::process::{Pid, test_kill_process, test_kill_process_group};

use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee, list_tasks, wait_with_flags};
use crate::host::{read_text, sum_fields};

/// The calls that send a signal, each with the index of that argument.
pub(in crate::helper) const SIGNAL_CALLS: [(c_long, usize); 6] = [
    (libc::SYS_kill, 1),
    (libc::SYS_tkill, 1),
    (libc::SYS_tgkill, 2),
    (libc::SYS_rt_sigqueueinfo, 1),
    (libc::SYS_rt_tgsigqueueinfo, 2),
    (libc::SYS_pidfd_send_signal, 1),
];
/// A `SIGKILL` for a process group explains the exits of its members for this long.
const GROUP_KILL_DURATION: Duration = Duration::from_secs(10);

/// Returns whether a signal with this `si_code` and `si_pid` came from outside the pid namespace.
pub(super) fn is_outside_sender(code: i32, sender_id: i32) -> bool {
    [libc::SI_USER, libc::SI_TKILL, libc::SI_QUEUE].contains(&code) && sender_id == 0
}

#[derive(Default)]
pub(super) struct OwnKills {
    process_ids: HashSet<i32>,
    group_kill_times: HashMap<Pid, Instant>,
    /// The threads at whose exit the kernel kills each process.
    fatal_threads: HashMap<i32, HashSet<Tracee>>,
    /// The process of each traced thread that is no main thread.
    thread_processes: HashMap<Tracee, Tracee>,
}

impl OwnKills {
    /// Returns the next wait status of any task.
    pub(super) fn wait_for_task(&mut self) -> io::Result<(Tracee, i32)> {
        self.take_status(0)?
            .ok_or_else(|| io::Error::other("waitid returned no task"))
    }

    /// Returns `None` if no task has a wait status.
    pub(super) fn poll_task(&mut self) -> io::Result<Option<(Tracee, i32)>> {
        self.take_status(libc::WNOHANG)
    }

    fn take_status(&mut self, flags: i32) -> io::Result<Option<(Tracee, i32)>> {
        let event = wait_with_flags(flags, |task| self.inspect_killed_task(task))?;
        Ok(event.inspect(|&(task, status)| self.update_threads(task, status)))
    }

    fn update_threads(&mut self, task: Tracee, status: i32) {
        match status >> 16 {
            _ if !libc::WIFSTOPPED(status) => self.remove_thread(task),
            // Every thread begins with this stop.
            libc::PTRACE_EVENT_STOP if !task.is_process() => {
                (self.thread_processes).extend(task.read_process_id().map(|id| (task, Tracee(id))));
            }
            libc::PTRACE_EVENT_EXEC if self.is_replaced_thread(task) => {
                let entries = self
                    .fatal_threads
                    .iter()
                    .filter(|entry| entry.1.contains(&task));
                self.process_ids.extend(entries.map(|(id, _)| *id));
                self.thread_processes.retain(|_, process| *process != task);
            }
            _ => {}
        }
    }

    /// Call it when `thread` is no longer traced.
    pub(super) fn remove_thread(&mut self, thread: Tracee) {
        if self.thread_processes.remove(&thread).is_none() {
            self.thread_processes
                .retain(|_, process| *process != thread);
        }
    }

    /// Returns whether another thread has taken over the id of `main_thread` in `execve`. Its own id
    /// then disappears without a wait status.
    fn is_replaced_thread(&self, main_thread: Tracee) -> bool {
        (self.thread_processes.iter())
            .any(|(thread, process)| *process == main_thread && get_group(*thread).is_none())
    }

    /// Returns whether the call is trapped for this purpose only.
    pub(super) fn record_call(
        &mut self,
        caller: Tracee,
        number: c_long,
        arguments: [u64; 5],
    ) -> bool {
        let [first, second, _, fourth, _] = arguments.map(|argument| argument as i32);
        let is_kill = (SIGNAL_CALLS.iter())
            .any(|&(call, index)| call == number && arguments[index] as i32 == libc::SIGKILL);
        match number {
            libc::SYS_prctl if first == libc::PR_SET_PDEATHSIG => {
                if second == libc::SIGKILL {
                    self.record_fatal_threads(caller, list_parent_threads(caller));
                }
            }
            _ if !is_kill => return false,
            libc::SYS_pidfd_send_signal => {
                let target = find_descriptor_target(caller, first);
                match fourth as u32 & libc::PIDFD_SIGNAL_PROCESS_GROUP {
                    0 => self.record_kill(target),
                    _ => self.record_group_kill(Pid::from_raw(target.0)),
                }
            }
            libc::SYS_kill if first == -1 => {
                let caller_id = caller.read_process_id();
                let ids = list_tasks("/proc").map(|process| process.0);
                (self.process_ids).extend(ids.filter(|id| Some(*id) != caller_id));
            }
            libc::SYS_kill if first == 0 => self.record_group_kill(get_group(caller)),
            libc::SYS_kill if first < 0 => {
                self.record_group_kill(first.checked_neg().and_then(Pid::from_raw))
            }
            _ => self.record_kill(Tracee(first)),
        }
        true
    }

    /// Records a `SIGKILL` for the process of `thread`.
    pub(super) fn record_kill(&mut self, thread: Tracee) {
        self.process_ids.extend(thread.read_process_id());
    }

    /// Records that the kernel kills the process of `thread` when one of `fatal_threads` exits.
    pub(super) fn record_fatal_threads(&mut self, thread: Tracee, fatal_threads: Vec<Tracee>) {
        if let Some(process_id) = thread.read_process_id() {
            (self.fatal_threads.entry(process_id).or_default()).extend(fatal_threads);
        }
    }

    fn record_group_kill(&mut self, group: Option<Pid>) {
        // The process with that id can create the group before the call runs.
        if let Some(group) = group
            && (test_kill_process(group).is_ok() || test_kill_process_group(group).is_ok())
        {
            self.group_kill_times.insert(group, Instant::now());
        }
    }

    /// Records whether the build has killed `task` without naming it.
    pub(super) fn inspect_killed_task(&mut self, task: Tracee) {
        (self.group_kill_times).retain(|_, time| time.elapsed() < GROUP_KILL_DURATION);
        let is_group_killed = match get_group(task) {
            Some(group) => self.group_kill_times.contains_key(&group),
            // A tracer of the build has reaped it.
            None => !self.group_kill_times.is_empty(),
        };
        let mut fatal_threads = self.fatal_threads.get(&task.0).into_iter().flatten();
        if is_group_killed
            || fatal_threads.any(|thread| thread.is_exiting() || self.is_replaced_thread(*thread))
            || has_reached_cpu_limit(task)
        {
            self.process_ids.insert(task.0);
        }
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
            let details = is_delivery.then(|| tracee.get_signal())?.ok()?;
            // SAFETY: the union holds only integers.
            let sender_id = unsafe { details.si_pid() };
            return is_outside_sender(details.si_code, sender_id).then_some(signal);
        }
        let is_killed = libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGKILL;
        self.fatal_threads.remove(&tracee.0);
        (!self.process_ids.remove(&tracee.0) && is_process && is_killed).then_some(libc::SIGKILL)
    }
}

/// Returns the process group of `task`. The group of an interactive shell is outside the pid
/// namespace, and has init's id here.
fn get_group(task: Tracee) -> Option<Pid> {
    // SAFETY: `getpgid` takes no pointer.
    let group_id = unsafe { libc::getpgid(task.0) };
    (group_id >= 0).then(|| Pid::from_raw(group_id).unwrap_or(Pid::INIT))
}

/// Returns the task that `descriptor`, a pidfd or a directory of `/proc`, refers to.
fn find_descriptor_target(caller: Tracee, descriptor: i32) -> Tracee {
    let link = std::fs::read_link(format!("/proc/{}/fd/{descriptor}", caller.0)).ok();
    let id = link.and_then(|path| path.file_name()?.to_str()?.parse().ok());
    let details = read_text(format!("/proc/{}/fdinfo/{descriptor}", caller.0));
    Tracee(id.unwrap_or(sum_fields(&details, &["Pid"]) as i32))
}

/// Returns the parent thread of `task`. A `children` file can omit a child while another exits, and
/// the result is then every thread of the parent.
fn list_parent_threads(task: Tracee) -> Vec<Tracee> {
    let [process_id, parent_id] =
        (task.read_status_fields(["Tgid:\t", "PPid:\t"], 10)).map(Option::unwrap_or_default);
    let threads = Vec::from_iter(list_tasks(&format!("/proc/{parent_id}/task")));
    let parent = threads.iter().copied().find(|thread| {
        let children = read_text(format!("/proc/{parent_id}/task/{}/children", thread.0));
        (children.split_whitespace()).any(|id| id.parse() == Ok(process_id))
    });
    parent.map_or(threads, |parent| vec![parent])
}

/// Returns the hard `RLIMIT_CPU` of `process` in seconds, unless it is unlimited.
pub(super) fn read_cpu_limit(process: Tracee) -> Option<i64> {
    let limits = read_text(format!("/proc/{}/limits", process.0));
    let values = (limits.lines()).find_map(|line| line.strip_prefix("Max cpu time"))?;
    values.split_whitespace().nth(1)?.parse().ok()
}

fn has_reached_cpu_limit(process: Tracee) -> bool {
    // The process's CPUCLOCK_PROF, to which the limit applies. The times in `/proc` are scaled.
    let clock_id = !process.0 << 3;
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid destination.
    unsafe { libc::clock_gettime(clock_id, &raw mut time) };
    read_cpu_limit(process).is_some_and(|limit| time.tv_sec >= limit)
}
