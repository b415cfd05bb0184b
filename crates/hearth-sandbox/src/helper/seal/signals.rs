//! Tells the build's own `SIGKILL`s from those of a program outside the sandbox.
//!
//! Any other signal stops its receiver, and then names its sender. `SIGKILL` does not, so the filter
//! traps every call with which the build can cause one, and each killed process must have a cause.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use libc::c_long;
use rustix::process::{Pid, Resource, getrlimit, test_kill_process, test_kill_process_group};

use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee, list_tasks, wait_with_flags};
use super::waits::decode_time;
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

#[derive(Default)]
pub(super) struct OwnKills {
    process_ids: HashSet<i32>,
    group_kill_times: HashMap<Pid, Instant>,
    /// The threads at whose exit the kernel kills each process.
    fatal_threads: HashMap<i32, HashSet<Tracee>>,
    /// The process of each traced thread that is no main thread.
    thread_processes: HashMap<Tracee, Tracee>,
    /// The set of signals that each process has received during its `fork`.
    inherited_signals: HashMap<i32, u64>,
    /// The earliest expiry of each armed timer that sends `SIGKILL`, by process id and timer id.
    kill_timers: HashMap<(i32, i32), Instant>,
}

impl OwnKills {
    /// Call it when `tracee` takes `signal`. The other arguments are its `si_code`, `si_pid` and `si_uid`.
    pub(super) fn is_outside_signal(
        &mut self,
        tracee: Tracee,
        signal: i32,
        [code, sender_id, user_id]: [i32; 3],
    ) -> bool {
        // The kernel reports these values for a signal whose `siginfo_t` it has not stored.
        let may_lack_details = [code, sender_id, user_id] == [libc::SI_USER, 0, 0];
        [libc::SI_USER, libc::SI_TKILL, libc::SI_QUEUE].contains(&code)
            && sender_id == 0
            && !(may_lack_details
                && (self.take_inherited_signal(tracee, signal) || has_lowered_signal_limit(tracee)))
    }

    /// The same for the `siginfo_t` at `address` in the memory of `reader`. Returns its signal.
    pub(super) fn read_outside_signal(
        &mut self,
        tracee: Tracee,
        reader: Tracee,
        address: u64,
    ) -> Option<i32> {
        let [signal, code, sender] = reader.read_words(address)?;
        let details = [code, sender, sender >> 32].map(|field| field as i32);
        Some(signal as i32).filter(|signal| self.is_outside_signal(tracee, *signal, details))
    }

    /// A signal for a process group that arrives during `fork` reaches the child without a `siginfo_t`.
    /// The parent's copy names the sender.
    fn record_inherited_signals(&mut self, process: Tracee) {
        if let [Some(pending_signals @ 1..)] = process.read_status_fields(["ShdPnd:\t"], 16) {
            let signals = process
                .list_queued_signals()
                .fold(pending_signals, |signals, signal| {
                    signals & !(1 << (signal - 1))
                });
            self.inherited_signals.insert(process.0, signals);
        }
    }

    /// Call it for a process whose start the sandbox has not seen, and which can have inherited any signal.
    pub(super) fn record_unseen_start(&mut self, process: Tracee) {
        self.inherited_signals.insert(process.0, u64::MAX);
    }

    fn take_inherited_signal(&mut self, tracee: Tracee, signal: i32) -> bool {
        let bit = 1u64.wrapping_shl((signal as u32).wrapping_sub(1));
        tracee
            .read_process_id()
            .and_then(|id| self.inherited_signals.get_mut(&id))
            .is_some_and(|signals| std::mem::replace(signals, *signals & !bit) & bit != 0)
    }

    /// Call it at the entry of `timer_settime`.
    pub(super) fn record_timer(
        &mut self,
        caller: Tracee,
        timer_id: i32,
        flags: i32,
        address: u64,
    ) -> Option<()> {
        let process_id = caller.read_process_id()?;
        let [_, _, seconds, nanoseconds] = caller.read_words(address)?;
        let duration = Duration::from_nanos(decode_time(seconds, nanoseconds, 1)?);
        let is_armed = !duration.is_zero()
            && read_text(format!("/proc/{process_id}/timers"))
                .contains(&format!("ID: {timer_id}\nsignal: {}/", libc::SIGKILL));
        let delay = if flags & libc::TIMER_ABSTIME == 0 {
            duration
        } else {
            Duration::ZERO
        };
        if is_armed {
            self.kill_timers
                .insert((process_id, timer_id), Instant::now() + delay)
        } else {
            self.kill_timers.remove(&(process_id, timer_id))
        };
        Some(())
    }

    /// Returns the next wait status of any task.
    pub(super) fn wait_for_task(&mut self) -> io::Result<(Tracee, i32)> {
        self.take_status(None, 0)?
            .ok_or_else(|| io::Error::other("waitid returned no task"))
    }

    /// Returns `None` if no task has a wait status.
    pub(super) fn poll_task(&mut self) -> io::Result<Option<(Tracee, i32)>> {
        self.take_status(None, libc::WNOHANG)
    }

    pub(super) fn poll_thread(&mut self, thread: Tracee) -> io::Result<Option<(Tracee, i32)>> {
        self.take_status(Some(thread), libc::WNOHANG)
    }

    fn take_status(
        &mut self,
        target: Option<Tracee>,
        flags: i32,
    ) -> io::Result<Option<(Tracee, i32)>> {
        let event = wait_with_flags(target, flags, |task| self.inspect_killed_task(task))?;
        Ok(event.inspect(|&(task, status)| self.update_threads(task, status)))
    }

    fn update_threads(&mut self, task: Tracee, status: i32) {
        match status >> 16 {
            _ if !libc::WIFSTOPPED(status) => self.remove_thread(task),
            // Every thread begins with this stop.
            libc::PTRACE_EVENT_STOP if !task.is_process() => {
                self.thread_processes
                    .extend(task.read_process_id().map(|id| (task, Tracee(id))));
            }
            libc::PTRACE_EVENT_STOP => self.record_inherited_signals(task),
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
    /// then disappears without a wait status. For other calls than `waitid`, that id briefly names
    /// the dead main thread.
    fn is_replaced_thread(&self, main_thread: Tracee) -> bool {
        self.thread_processes
            .iter()
            .any(|(thread, process)| *process == main_thread && !thread.is_waitable())
    }

    /// Returns whether the call is trapped for this purpose only.
    pub(super) fn record_call(
        &mut self,
        caller: Tracee,
        number: c_long,
        arguments: [u64; 5],
    ) -> bool {
        let [first, second, _, fourth, _] = arguments.map(|argument| argument as i32);
        let is_kill = SIGNAL_CALLS
            .iter()
            .any(|&(call, index)| call == number && arguments[index] as i32 == libc::SIGKILL);
        match number {
            libc::SYS_prctl if first == libc::PR_SET_PDEATHSIG => {
                if second == libc::SIGKILL {
                    self.record_fatal_threads(caller, list_parent_threads(caller));
                }
            }
            libc::SYS_timer_settime => {
                self.record_timer(caller, first, second, arguments[2]);
                return false;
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
                self.process_ids
                    .extend(ids.filter(|id| Some(*id) != caller_id));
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
            self.fatal_threads
                .entry(process_id)
                .or_default()
                .extend(fatal_threads);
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
        self.group_kill_times
            .retain(|_, time| time.elapsed() < GROUP_KILL_DURATION);
        let is_group_killed = match get_group(task) {
            Some(group) => self.group_kill_times.contains_key(&group),
            // A tracer of the build has reaped it.
            None => !self.group_kill_times.is_empty(),
        };
        let mut fatal_threads = self.fatal_threads.get(&task.0).into_iter().flatten();
        let mut timers = self.kill_timers.iter();
        if is_group_killed
            || timers.any(|(key, time)| key.0 == task.0 && *time <= Instant::now())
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
            let sender = unsafe { [details.si_code, details.si_pid(), details.si_uid() as i32] };
            return self
                .is_outside_signal(tracee, signal, sender)
                .then_some(signal);
        }
        let is_killed = libc::WIFSIGNALED(status) && libc::WTERMSIG(status) == libc::SIGKILL;
        self.fatal_threads.remove(&tracee.0);
        self.inherited_signals.remove(&tracee.0);
        self.kill_timers.retain(|key, _| key.0 != tracee.0);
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
    let [process_id, parent_id] = task
        .read_status_fields(["Tgid:\t", "PPid:\t"], 10)
        .map(Option::unwrap_or_default);
    let threads = Vec::from_iter(list_tasks(&format!("/proc/{parent_id}/task")));
    let parent = threads.iter().copied().find(|thread| {
        let children = read_text(format!("/proc/{parent_id}/task/{}/children", thread.0));
        children
            .split_whitespace()
            .any(|id| id.parse() == Ok(process_id))
    });
    parent.map_or(threads, |parent| vec![parent])
}

/// Returns the hard `RLIMIT_CPU` of `process` in seconds, unless it is unlimited.
pub(super) fn read_cpu_limit(process: Tracee) -> Option<i64> {
    read_limits(process, "Max cpu time")[1]
}

/// Returns the soft and the hard value of the row `name` in `limits`. `None` stands for unlimited.
pub(super) fn read_limits(process: Tracee, name: &str) -> [Option<i64>; 2] {
    let limits = read_text(format!("/proc/{}/limits", process.0));
    let values = limits.lines().find_map(|line| line.strip_prefix(name));
    [0, 1].map(|index| values?.split_whitespace().nth(index)?.parse().ok())
}

/// At `RLIMIT_SIGPENDING`, the kernel stores no `siginfo_t`, except that of `kill`.
fn has_lowered_signal_limit(process: Tracee) -> bool {
    let inherited_limit = getrlimit(Resource::Sigpending).current.unwrap_or(u64::MAX);
    read_limits(process, "Max pending signals")[0]
        .is_some_and(|limit| (limit as u64) < inherited_limit)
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
