//! Delivers a signal for a process to the thread that Linux selects without a tracer.
//!
//! Linux wakes the main thread, or for SIGCHLD the thread that forked, unless that blocks the signal.
//! But every thread that leaves a ptrace stop dequeues the signals of its process. The tracer forwards
//! such a signal, so the thread whose call is interrupted is the one that runs the handler.

use std::collections::HashMap;
use std::io;
use std::mem::offset_of;

use libc::{siginfo_t, signalfd_siginfo};

use super::timed_calls::TimedCalls;
use super::tracee::{Registers, Tracee};
use crate::host::read_text;

/// The `si_code` of a forwarded signal, whose `si_errno` holds the original code.
const FORWARDED_CODE: i32 = -0x4800;

#[derive(Default)]
pub(super) struct SignalTargets {
    /// The thread that forked each process, unless that was a main thread.
    parent_threads: HashMap<i32, Tracee>,
    /// The undelivered signal that was forwarded to each thread but a main thread, with its process id.
    pending_signals: HashMap<Tracee, (i32, siginfo_t)>,
    /// The latest SIGCHLD that the kernel has queued when it was forwarded to each thread.
    child_signals: HashMap<Tracee, siginfo_t>,
}

impl SignalTargets {
    /// Call it at the stop of `parent` for a new task.
    pub(super) fn record_fork(&mut self, parent: Tracee) -> io::Result<()> {
        let child_id = parent.get_event_message()? as i32;
        if parent.is_process() {
            self.parent_threads.remove(&child_id)
        } else {
            self.parent_threads.insert(child_id, parent)
        };
        Ok(())
    }

    /// Returns the undelivered signal of an exited thread to its process.
    pub(super) fn requeue_signal(&mut self, thread: Tracee) {
        self.child_signals.remove(&thread);
        if let Some((process_id, signal)) = self.pending_signals.remove(&thread) {
            let number = signal.si_signo;
            let details = &raw const signal;
            // SAFETY: `details` is a valid `siginfo_t`. The call fails only if the process has exited.
            unsafe { libc::syscall(libc::SYS_rt_sigqueueinfo, process_id, number, details) };
        }
    }

    /// Call it at the stop for a signal. Returns whether another thread receives the signal instead.
    pub(super) fn forward_signal(
        &mut self,
        tracee: Tracee,
        timed_calls: &TimedCalls,
    ) -> io::Result<bool> {
        let mut signal = tracee.get_signal()?;
        if signal.si_signo == libc::SIGCHLD {
            self.pending_signals.remove(&tracee);
        }
        if signal.si_code == FORWARDED_CODE {
            signal.si_code = std::mem::take(&mut signal.si_errno);
            return tracee.set_signal(&signal).map(|()| false);
        }
        let Some((process_id, target)) = self.find_target(tracee, &signal, timed_calls) else {
            return Ok(false);
        };
        if signal.si_signo == libc::SIGCHLD
            && target.test_signal_sets(["SigPnd:\t"], libc::SIGCHLD) == [Some(false)]
        {
            self.child_signals.insert(target, signal);
        }
        signal.si_errno = std::mem::replace(&mut signal.si_code, FORWARDED_CODE);
        let is_forwarded = target.queue_signal(process_id, &signal).is_ok();
        if is_forwarded && target.0 != process_id {
            self.pending_signals.insert(target, (process_id, signal));
        }
        Ok(is_forwarded)
    }

    /// Corrects the `signalfd_siginfo` at `address`. The kernel fills that of a forwarded signal as if
    /// `sigqueue` had sent it.
    pub(super) fn restore_record(&self, tracee: Tracee, address: u64) -> Option<()> {
        let code = restore_signal_code(tracee, address)?;
        let mut record: [u8; size_of::<signalfd_siginfo>()] = *tracee
            .read_memory(address, size_of::<signalfd_siginfo>())
            .first_chunk()?;
        let is_child_signal = record.starts_with(&libc::SIGCHLD.to_ne_bytes());
        let mut move_field = |source: usize, target: usize| {
            record.copy_within(source..source + 4, target);
            record[source..][..4].fill(0);
        };
        if code == libc::SI_TIMER {
            move_field(
                offset_of!(signalfd_siginfo, ssi_pid),
                offset_of!(signalfd_siginfo, ssi_tid),
            );
            move_field(
                offset_of!(signalfd_siginfo, ssi_uid),
                offset_of!(signalfd_siginfo, ssi_overrun),
            );
        } else if is_child_signal && code > 0 {
            move_field(
                offset_of!(signalfd_siginfo, ssi_int),
                offset_of!(signalfd_siginfo, ssi_status),
            );
            // `ssi_ptr`, `ssi_utime` and `ssi_stime`.
            // SAFETY: the union holds only integers.
            let words = self
                .child_signals
                .get(&tracee)
                .map_or([0; 3], |signal| unsafe {
                    [0, signal.si_utime(), signal.si_stime()]
                });
            record[offset_of!(signalfd_siginfo, ssi_ptr)..][..size_of_val(&words)]
                .copy_from_slice(words.map(i64::to_ne_bytes).as_flattened());
        }
        tracee.write_memory(address, &record).then_some(())
    }

    /// Returns the process and the thread that must handle `signal`, unless `tracee` may.
    fn find_target(
        &self,
        tracee: Tracee,
        signal: &siginfo_t,
        timed_calls: &TimedCalls,
    ) -> Option<(i32, Tracee)> {
        if signal.si_code == libc::SI_TKILL {
            return None;
        }
        let process_id = tracee.read_process_id()?;
        // SAFETY: the union holds only integers. A timer's id has the offset of `si_pid`.
        let source_id = unsafe { signal.si_pid() };
        let target = match (signal.si_signo, signal.si_code) {
            (libc::SIGCHLD, 1..) => self
                .parent_threads
                .get(&source_id)
                .copied()
                .filter(|thread| !thread.is_exiting())
                .unwrap_or(Tracee(process_id)),
            // A failed write raises these in its own thread.
            (libc::SIGPIPE | libc::SIGXFSZ, _) => return None,
            // Generating SIGCONT discards pending stop signals, and the reverse.
            (libc::SIGCONT | libc::SIGTSTP | libc::SIGTTIN | libc::SIGTTOU, _) => return None,
            // `pthread_sigqueue` names a thread.
            (_, libc::SI_QUEUE) if source_id == process_id => return None,
            (_, libc::SI_TIMER) if !is_process_timer(process_id, source_id) => return None,
            (_, libc::SI_USER | libc::SI_QUEUE | libc::SI_TIMER | libc::SI_MESGQ)
            | (
                libc::SIGALRM | libc::SIGHUP | libc::SIGINT | libc::SIGQUIT | libc::SIGWINCH,
                libc::SI_KERNEL,
            ) => Tracee(process_id),
            _ => return None,
        };
        // Linux moves a signal of the process, but no forwarded one, from a thread that blocks it or exits.
        let may_lose_signal = |registers: Registers| {
            [libc::SYS_exit, libc::SYS_rt_sigprocmask].contains(&(registers.orig_rax as i64))
        };
        let is_eligible = target != tracee
            && !target.get_registers().is_ok_and(may_lose_signal)
            && !target.is_exiting()
            && target.test_signal_sets(["SigCgt:\t", "SigBlk:\t"], signal.si_signo)
                == [
                    Some(true),
                    Some(timed_calls.has_blocked_signal(target, signal.si_signo)),
                ];
        is_eligible.then_some((process_id, target))
    }
}

/// Restores and returns the code of a forwarded signal in the `siginfo_t` or `signalfd_siginfo` at `address`.
pub(super) fn restore_signal_code(tracee: Tracee, address: u64) -> Option<i32> {
    // Both begin with the 32-bit fields `signo`, `errno` and `code`.
    let [number_and_error, code] = tracee.read_words(address)?;
    let original_code = number_and_error >> 32;
    (code as i32 == FORWARDED_CODE
        && tracee.write_memory(address + 4, &(original_code << 32).to_ne_bytes()))
    .then_some(original_code as i32)
}

/// Returns whether the timer signals no particular thread. One on a CPU clock signals the running one.
fn is_process_timer(process_id: i32, timer_id: i32) -> bool {
    let timers = read_text(format!("/proc/{process_id}/timers"));
    timers.split("ID: ").any(|timer| {
        timer.starts_with(&format!("{timer_id}\n"))
            && timer.contains("/pid.")
            && !["ClockID: -", "ClockID: 2\n", "ClockID: 3\n"]
                .iter()
                .any(|clock| timer.contains(clock))
    })
}
