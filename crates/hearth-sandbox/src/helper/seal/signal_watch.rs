//! The tracer of an isolated build, which only looks for signals from outside the sandbox.
//!
//! A thread has one tracer, so this one detaches from each thread that the build itself traces. The
//! filter uses seccomp notification, because a call that traps to the tracer would fail in those.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use hearth_core::SandboxProfile;
use libc::{c_long, seccomp_notif};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;

use super::restarts::Restarts;
use super::signals::{OwnKills, SIGNAL_CALLS};
use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee, poll_task};
use crate::Resource;
use crate::error::{Context, check_errno};
use crate::helper::filter::{compile_notification_filter, install_filter};
use crate::helper::init::create_exit_report;
use crate::helper::resources::compile_allocation_rule;
use crate::protocol::Report;

/// The kernel's results for an interrupted call. Only the second is restarted after every handler.
const ERESTARTSYS: i64 = -512;
const ERESTARTNOINTR: i64 = -513;

/// Installs the filter in the shell's process, and names its listener to [`SignalWatch::attach`].
pub(in crate::helper) fn install_listener(
    mut init: &UnixStream,
    total_memory_bytes: u64,
) -> io::Result<()> {
    let filter = compile_notification_filter(compile_allocation_rule(total_memory_bytes));
    let listener = install_filter(&filter, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER)?;
    // `execve` closes the descriptor.
    init.write_all(&(listener as i32).to_ne_bytes())
}

/// Returns a descriptor that is readable after each SIGCHLD. Call it before any thread starts.
pub(in crate::helper) fn open_child_signals() -> io::Result<OwnedFd> {
    // SAFETY: `signals` is a valid set, and `signalfd` returns a new descriptor.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, libc::SIGCHLD);
        libc::sigprocmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
        let flags = libc::SFD_CLOEXEC | libc::SFD_NONBLOCK;
        let descriptor = check_errno(libc::signalfd(-1, &raw const signals, flags))?;
        Ok(OwnedFd::from_raw_fd(descriptor as i32))
    }
}

pub(in crate::helper) struct SignalWatch {
    shell: Tracee,
    listener: OwnedFd,
    child_signals: OwnedFd,
    own_kills: OwnKills,
    restarts: Restarts,
    /// The traced threads that lead a process.
    processes: HashSet<Tracee>,
    /// Each thread to detach from at its next stop, with the ids of the calls that wait for that.
    pending_detaches: HashMap<Tracee, Vec<u64>>,
}

impl SignalWatch {
    pub(in crate::helper) fn attach(
        shell_pid: Pid,
        profile: &SandboxProfile,
        mut socket: &UnixStream,
        child_signals: OwnedFd,
    ) -> io::Result<Self> {
        let shell = Tracee(shell_pid.as_raw_pid());
        let mut number = [0; 4];
        socket.read_exact(&mut number)?;
        shell.seize(0)?;
        let listener = shell.duplicate_descriptor(shell.0, i32::from_ne_bytes(number));
        Ok(Self {
            shell,
            listener: listener.context("take the seccomp listener")?,
            child_signals,
            own_kills: OwnKills::default(),
            restarts: Restarts::new(profile),
            processes: HashSet::from([shell]),
            pending_detaches: HashMap::new(),
        })
    }

    /// Handles stops and notifications until the shell exits.
    pub(in crate::helper) fn run(&mut self) -> io::Result<Report> {
        loop {
            let mut descriptors =
                [&self.listener, &self.child_signals].map(|fd| PollFd::new(fd, PollFlags::IN));
            let timeout = self.restarts.interrupt_expired_calls();
            rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))
                .context("poll")?;
            if descriptors[0].revents().contains(PollFlags::IN)
                && let Some(report) = self.handle_notification()
            {
                return Ok(report);
            }
            let _ = rustix::io::read(&self.child_signals, &mut [0; 128]);
            while let Some((tracee, status)) = poll_task()? {
                if let Some(report) = self.handle_status(tracee, status) {
                    return Ok(report);
                }
            }
        }
    }

    fn handle_notification(&mut self) -> Option<Report> {
        // SAFETY: the structure holds only integers.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // This fails if a signal has interrupted the call, which then starts again.
        (self.control_listener(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call)).ok()?;
        let [request, target, third, fourth, fifth, _] = call.data.args;
        match c_long::from(call.data.nr) {
            libc::SYS_mmap => return Some(Report::Exhausted(Resource::Memory)),
            libc::SYS_ptrace => {
                let is_caller = request == libc::PTRACE_TRACEME as u64;
                let target = Tracee(if is_caller { call.pid } else { target as u32 } as i32);
                if target.interrupt().is_ok() {
                    let ids = self.pending_detaches.entry(target).or_default();
                    ids.push(call.id);
                    return None;
                }
            }
            number => {
                (self.own_kills).record_call(number, [request, target, third, fourth, fifth]);
            }
        }
        self.continue_call(call.id);
        None
    }

    fn continue_call(&self, id: u64) {
        let mut response = libc::seccomp_notif_resp {
            id,
            val: 0,
            error: 0,
            flags: libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32,
        };
        // This fails if a signal has interrupted the call.
        let _ = self.control_listener(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut response);
    }

    fn control_listener<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<i64> {
        let (listener, argument) = (self.listener.as_raw_fd(), std::ptr::from_mut(argument));
        // SAFETY: each caller passes the structure that its request reads or writes.
        check_errno(unsafe { libc::ioctl(listener, request, argument) })
    }

    fn handle_status(&mut self, tracee: Tracee, status: i32) -> Option<Report> {
        let waiting_calls = self.pending_detaches.remove(&tracee);
        let is_process = !libc::WIFSTOPPED(status) && self.processes.remove(&tracee);
        if let Some(signal) = (self.own_kills).find_outside_signal(tracee, status, is_process) {
            return Some(Report::Signalled(signal));
        }
        if libc::WIFSTOPPED(status) {
            // This fails only if the thread was killed, and then its exit status follows.
            let _ = self.handle_stop(tracee, status, waiting_calls.is_some());
        } else if tracee == self.shell {
            return Some(create_exit_report(status));
        } else {
            self.restarts.remove_thread(tracee);
        }
        (waiting_calls.into_iter().flatten()).for_each(|id| self.continue_call(id));
        None
    }

    fn handle_stop(&mut self, tracee: Tracee, status: i32, is_detaching: bool) -> io::Result<()> {
        let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
        // A child can be killed before its first stop, and a parent before its own.
        let new_thread = match event {
            libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE => {
                Some(Tracee(tracee.get_event_message()? as i32))
            }
            libc::PTRACE_EVENT_STOP => Some(tracee),
            _ => None,
        };
        (self.processes).extend(new_thread.filter(|thread| thread.is_process()));
        self.restarts.finish_call(tracee, status)?;
        if is_detaching {
            self.restarts.cancel_call(tracee)?;
        } else if self
            .restarts
            .handle_stop(tracee, status, |_| Duration::ZERO)?
        {
            return Ok(());
        }
        let is_delivery = event == 0 && signal != SYSCALL_STOP_SIGNAL;
        if is_delivery {
            restart_notified_call(tracee)?;
        }
        let delivered_signal = if is_delivery { signal } else { 0 };
        if is_detaching {
            self.processes.remove(&tracee);
            tracee.detach(delivered_signal)
        } else if event == libc::PTRACE_EVENT_STOP && signal != libc::SIGTRAP {
            tracee.stay_in_group_stop()
        } else {
            tracee.resume(delivered_signal)
        }
    }
}

/// A call that waited for the listener would fail with EINTR, which programs do not expect of it.
fn restart_notified_call(tracee: Tracee) -> io::Result<()> {
    let mut registers = tracee.get_registers()?;
    let mut calls = (SIGNAL_CALLS.iter().map(|(call, _)| *call)).chain([
        libc::SYS_prctl,
        libc::SYS_prlimit64,
        libc::SYS_ptrace,
        libc::SYS_setrlimit,
    ]);
    if registers.rax as i64 == ERESTARTSYS && calls.any(|call| call == registers.orig_rax as i64) {
        registers.rax = ERESTARTNOINTR as u64;
        tracee.set_registers(&registers)?;
    }
    Ok(())
}
