//! Continues a call that an ignored signal has interrupted.
//!
//! Linux discards an ignored signal, but queues it for a traced thread. The kernel restarts most calls
//! afterwards. For the others, the tracer repeats the call with the remaining data, interrupts it at the
//! original deadline, and restores the registers at its exit. It changes none of the program's data.
//!
//! A call ends early only if its own thread then handles a signal or stops, as on Linux.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use hearth_core::SandboxFeatures;
use libc::c_long;
use rustix::time::Timespec;

use super::call_results::add_signal_buffer;
use super::receives::{convert_receive, finish_receive};
use super::signal_target::SignalTargets;
use super::socket_errors::{NextStep, create_poll_call, is_tcp_send, select_next_step};
use super::socket_timeouts::{get_message_flags, read_socket_timeout};
use super::timed_calls::TimedCalls;
use super::tracee::{Registers, SYSCALL_STOP_SIGNAL, Tracee, rewind_call};
use super::transfers::{
    has_transferred_data, is_blocking_stream, is_endless_read, is_file_copy, is_peek,
    skip_transferred_bytes, suppress_pipe_signal,
};
use super::waits::{RESTART_RESULTS, decode_time};

const DEFAULT_IGNORED_SIGNALS: [i32; 4] =
    [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];
pub(super) const INTERRUPTED_RESULT: u64 = -libc::EINTR as u64;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The thread is about to execute the `syscall` instruction again.
    Rewound,
    Running,
    /// The thread is stopped at the call's exit.
    Returned,
    /// The next stop shows whether another signal has interrupted the call.
    Resumed,
}

#[derive(Clone, Copy)]
pub(super) struct CallTimeout {
    pub duration: Duration,
    /// The error number with which the call expires, or 0.
    pub expiry_error: i32,
    /// The timeout starts again whenever the call sends data, as on a Unix socket.
    pub is_renewed_by_progress: bool,
}

#[derive(Clone, Copy)]
struct Deadline {
    time: Instant,
    timeout: CallTimeout,
}

#[derive(Clone, Copy)]
struct Restart {
    phase: Phase,
    /// The program's arguments, and the result so far.
    registers: Registers,
    deadline: Option<Deadline>,
    /// The result at which the call continues without a signal, as with the next buffer of a vector.
    buffer_end: Option<u64>,
    /// The thread runs a `poll`, after which the call continues.
    is_polling: bool,
    /// The remainder of a `sendfile`, which has no `MSG_NOSIGNAL`, has raised SIGPIPE.
    has_spurious_pipe_signal: bool,
}

impl Restart {
    /// Returns the time at which the tracer must end the call.
    fn get_interruption_time(&self, features: SandboxFeatures) -> Option<Instant> {
        let deadline = self.deadline.filter(|_| self.phase == Phase::Running)?;
        // Only `TimedCalls` shows when progress has renewed a timeout.
        let is_known = features.times_all_socket_calls
            || !deadline.timeout.is_renewed_by_progress
            || self.registers.rax == INTERRUPTED_RESULT;
        is_known.then_some(deadline.time)
    }
}

pub(super) struct Restarts {
    features: SandboxFeatures,
    calls: HashMap<Tracee, Restart>,
    /// The threads whose latest call is a receive that is complete, whatever its length.
    completed_receives: HashSet<Tracee>,
    pub signal_targets: SignalTargets,
    pub timed_calls: TimedCalls,
}

impl Restarts {
    pub(super) fn new(features: SandboxFeatures) -> Self {
        Self {
            features,
            calls: HashMap::new(),
            completed_receives: HashSet::new(),
            signal_targets: SignalTargets::default(),
            timed_calls: TimedCalls::default(),
        }
    }

    pub(super) fn remove_thread(&mut self, tracee: Tracee) {
        self.calls.remove(&tracee);
        self.completed_receives.remove(&tracee);
        self.signal_targets.requeue_signal(tracee);
        self.timed_calls.remove_thread(tracee);
    }

    /// Interrupts each repeated call that has expired. Returns the time until the next deadline.
    pub(super) fn interrupt_expired_calls(&mut self) -> Option<Timespec> {
        let timeouts = self.calls.iter().filter_map(|(tracee, call)| {
            let timeout = call
                .get_interruption_time(self.features)?
                .checked_duration_since(Instant::now());
            if timeout.is_none() {
                // This fails only if the thread was killed, and then its exit status follows.
                let _ = tracee.interrupt();
            }
            timeout
        });
        timeouts
            .chain(self.timed_calls.poll_calls())
            .min()?
            .try_into()
            .ok()
    }

    /// At the exit of a repeated call, sets the result of the whole call and returns whether it has a
    /// timeout. Call it at each stop, before [`Self::handle_stop`].
    pub(super) fn finish_call(&mut self, tracee: Tracee, status: i32) -> io::Result<Option<bool>> {
        if status >> 16 == libc::PTRACE_EVENT_EXEC {
            // Another thread may have taken over the id.
            self.remove_thread(tracee);
        }
        if self.features.restores_signal_rules
            && libc::WSTOPSIG(status) == SYSCALL_STOP_SIGNAL
            && tracee.is_at_call_exit()?
        {
            self.timed_calls.finish_call(tracee)?;
            if finish_receive(tracee)? {
                self.completed_receives.insert(tracee)
            } else {
                self.completed_receives.remove(&tracee)
            };
        }
        let Some(call) = self.calls.get_mut(&tracee).filter(|call| {
            call.phase == Phase::Running && libc::WSTOPSIG(status) == SYSCALL_STOP_SIGNAL
        }) else {
            return Ok(None);
        };
        let mut result = tracee.get_registers()?.rax;
        let is_socket_ready = call.is_polling && result as i64 > 0;
        if is_socket_ready {
            result = 0;
        }
        let is_exact = self.features.continues_transfers_exactly;
        let is_remainder = call.registers.rax != INTERRUPTED_RESULT;
        call.has_spurious_pipe_signal = is_exact
            && is_remainder
            && (call.registers.orig_rax as c_long, result)
                == (libc::SYS_sendfile, -libc::EPIPE as u64);
        // A repeated `connect` fails with EALREADY where the first fails with EINPROGRESS.
        if let Some(deadline) = call.deadline
            && [INTERRUPTED_RESULT, -libc::EALREADY as u64].contains(&result)
            && deadline.time <= Instant::now()
        {
            result = -deadline.timeout.expiry_error as u64;
        }
        let is_interrupted = call
            .get_interruption_time(self.features)
            .is_some_and(|time| time <= Instant::now());
        if let Some(deadline) = &mut call.deadline
            && deadline.timeout.is_renewed_by_progress
            && result as i64 > 0
        {
            let elapsed = self
                .timed_calls
                .measure_sleep(tracee, call.registers.orig_rax);
            deadline.time = Instant::now() + deadline.timeout.duration.saturating_sub(elapsed);
            if is_interrupted {
                call.buffer_end = Some(result);
            }
        }
        call.registers.rax = match call.registers.rax {
            INTERRUPTED_RESULT => result,
            // The reset has arrived just after `select_next_step`, and no later call can report it.
            _ if is_exact
                && result == -libc::ECONNRESET as u64
                && is_tcp_send(tracee, &call.registers) =>
            {
                result
            }
            peeked_bytes if is_peek(&call.registers) => {
                (result as i64).max(peeked_bytes as i64) as u64
            }
            written_bytes => written_bytes + (result as i64).max(0) as u64,
        };
        // Another thread may dequeue the signal that has ended this part.
        if !has_expired(&self.timed_calls, tracee, &call.registers, call.deadline)
            && (is_socket_ready
                || (result as i64 > 0
                    || result == INTERRUPTED_RESULT
                    || RESTART_RESULTS.contains(&(result as i64)))
                    && has_transferred_data(tracee, &call.registers, self.features)
                    && is_transfer_interrupted(tracee, &call.registers, self.features))
        {
            call.buffer_end = Some(call.registers.rax);
        }
        call.phase = Phase::Returned;
        tracee.set_registers(&call.registers)?;
        Ok(Some(call.deadline.is_some()))
    }

    /// Lets a call that has not run again return its result so far.
    pub(super) fn cancel_call(&mut self, tracee: Tracee) -> io::Result<()> {
        match self.calls.remove(&tracee) {
            // Without a number, the kernel skips a call that is stopped at its entry.
            Some(call) if call.phase == Phase::Rewound => tracee.set_registers(&Registers {
                orig_rax: u64::MAX,
                ..call.registers
            }),
            _ => Ok(()),
        }
    }

    /// Returns whether it has resumed the thread. `measure_wait` returns how long the interrupted call
    /// with that number is known to have waited.
    pub(super) fn handle_stop(
        &mut self,
        tracee: Tracee,
        status: i32,
        measure_wait: impl FnOnce(c_long) -> Duration,
    ) -> io::Result<bool> {
        let signal = libc::WSTOPSIG(status);
        let event = status >> 16;
        if signal == SYSCALL_STOP_SIGNAL || event == libc::PTRACE_EVENT_SECCOMP {
            let Some(call) = self.calls.get_mut(&tracee) else {
                return Ok(false);
            };
            match call.phase {
                Phase::Rewound => {
                    call.phase = Phase::Running;
                    if call.deadline.is_some() {
                        self.timed_calls
                            .restart_call(tracee, call.registers.orig_rax)?;
                    }
                }
                Phase::Running => {}
                Phase::Returned => {
                    call.phase = Phase::Resumed;
                    let (call, result) = (*call, call.registers.rax);
                    if result == INTERRUPTED_RESULT || Some(result) == call.buffer_end {
                        self.repeat_call(tracee, call.registers, call.deadline)?;
                    }
                }
                Phase::Resumed => {
                    self.calls.remove(&tracee);
                    return Ok(false);
                }
            }
        } else if (event, signal) == (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) {
            // SIGCONT and the tracer's own interrupt cause this stop, which the program does not see.
            if self
                .timed_calls
                .clear_expiry(tracee, tracee.get_registers()?.orig_rax)
            {
                self.rewind_interrupted_call(tracee, measure_wait)?;
            }
            if !self.calls.contains_key(&tracee) {
                return Ok(false);
            }
        } else if (event, signal) == (0, libc::SIGPIPE)
            && let Some(call) = self.calls.get_mut(&tracee)
            && call.has_spurious_pipe_signal
        {
            call.has_spurious_pipe_signal = false;
        } else if event == 0 && self.features.restores_signal_rules {
            let is_forwarded = self
                .signal_targets
                .forward_signal(tracee, &self.timed_calls)?;
            // A failed write raises these signals itself, so each repetition would raise another.
            let is_spurious = |registers: &Registers| {
                is_forwarded
                    || (registers.rax == INTERRUPTED_RESULT
                        || !matches!(signal, libc::SIGPIPE | libc::SIGXFSZ))
                        && is_signal_ignored(tracee, signal)
            };
            if !self.rewind_call_if(tracee, is_spurious, measure_wait)? {
                self.cancel_call(tracee)?;
                if !is_forwarded {
                    return Ok(false);
                }
            }
        } else {
            if (libc::PTRACE_EVENT_FORK..=libc::PTRACE_EVENT_CLONE).contains(&event) {
                self.signal_targets.record_fork(tracee)?;
            }
            return self.cancel_call(tracee).map(|()| false);
        }
        tracee.resume_until_call_exit().map(|()| true)
    }

    /// At the exit of a call, returns whether a signal has interrupted it and it runs again. Another
    /// thread may yet dequeue that signal. A stop for one that is not ignored cancels the repetition.
    pub(super) fn rewind_interrupted_call(
        &mut self,
        tracee: Tracee,
        measure_wait: impl FnOnce(c_long) -> Duration,
    ) -> io::Result<bool> {
        let features = self.features;
        let is_interrupted = |registers: &Registers| {
            registers.rax == INTERRUPTED_RESULT
                || is_transfer_interrupted(tracee, registers, features)
        };
        Ok(self.features.restores_signal_rules
            && self.rewind_call_if(tracee, is_interrupted, measure_wait)?)
    }

    /// Repeats the thread's call if it can have ended early and `is_spurious` holds for its registers.
    fn rewind_call_if(
        &mut self,
        tracee: Tracee,
        is_spurious: impl FnOnce(&Registers) -> bool,
        measure_wait: impl FnOnce(c_long) -> Duration,
    ) -> io::Result<bool> {
        let previous = self.calls.get(&tracee).copied();
        let registers = match previous {
            Some(call) if call.phase == Phase::Rewound => call.registers,
            _ => tracee.get_registers()?,
        };
        let number = registers.orig_rax as c_long;
        let has_data = has_transferred_data(tracee, &registers, self.features);
        if !(number >= 0 && registers.rax == INTERRUPTED_RESULT || has_data)
            || !is_spurious(&registers)
        {
            return Ok(false);
        }
        let compute_deadline = |timeout: CallTimeout| {
            let elapsed = if has_data && timeout.is_renewed_by_progress {
                self.timed_calls.measure_sleep(tracee, registers.orig_rax)
            } else {
                self.timed_calls
                    .measure_wait(tracee, registers.orig_rax)
                    .unwrap_or_else(|| measure_wait(number))
            };
            let time = Instant::now() + timeout.duration.saturating_sub(elapsed);
            Deadline { time, timeout }
        };
        let deadline = match previous {
            Some(call) => call.deadline,
            None => match read_timeout(tracee, &registers, self.features) {
                None if !has_data => return Ok(false),
                timeout => timeout.flatten().map(compute_deadline),
            },
        };
        let is_final = has_data
            && (previous.is_some() || self.features.times_all_socket_calls)
            && has_expired(&self.timed_calls, tracee, &registers, deadline);
        Ok(!is_final && self.repeat_call(tracee, registers, deadline)?)
    }

    /// Rewinds the thread to run the remainder of the call in `registers`. Returns false if there is none.
    fn repeat_call(
        &mut self,
        tracee: Tracee,
        registers: Registers,
        deadline: Option<Deadline>,
    ) -> io::Result<bool> {
        if has_received_data(&registers) && self.completed_receives.contains(&tracee) {
            return Ok(false);
        }
        let mut remainder = registers;
        if registers.rax != INTERRUPTED_RESULT && !skip_transferred_bytes(tracee, &mut remainder) {
            return Ok(false);
        }
        if is_peek(&registers) {
            remainder = registers;
        }
        let buffer_end =
            (remainder.orig_rax != registers.orig_rax).then(|| registers.rax + remainder.rdx);
        let mut poll_call = None;
        if self.features.continues_transfers_exactly && registers.rax != INTERRUPTED_RESULT {
            suppress_pipe_signal(tracee, &mut remainder);
            poll_call = match select_next_step(tracee, &registers) {
                NextStep::Return => return Ok(false),
                NextStep::Poll(events) => create_poll_call(tracee, &registers, events),
                NextStep::Transfer => None,
            };
        }
        remainder = poll_call.unwrap_or(remainder);
        add_signal_buffer(&mut remainder);
        convert_receive(tracee, &mut remainder);
        rewind_call(&mut remainder);
        tracee.set_registers(&remainder)?;
        let call = Restart {
            phase: Phase::Rewound,
            registers,
            deadline,
            buffer_end,
            is_polling: poll_call.is_some(),
            has_spurious_pipe_signal: false,
        };
        self.calls.insert(tracee, call);
        Ok(true)
    }
}

fn has_expired(
    timed_calls: &TimedCalls,
    tracee: Tracee,
    registers: &Registers,
    deadline: Option<Deadline>,
) -> bool {
    deadline.is_some_and(|deadline| {
        deadline.time <= Instant::now() || timed_calls.has_expired(tracee, registers.orig_rax)
    })
}

/// Returns whether the transfer in `registers` is incomplete, and only a signal or its timeout can have
/// ended it.
fn is_transfer_interrupted(
    tracee: Tracee,
    registers: &Registers,
    features: SandboxFeatures,
) -> bool {
    get_message_flags(registers) & libc::MSG_DONTWAIT == 0
        && skip_transferred_bytes(tracee, &mut { *registers })
        && (is_endless_read(tracee, registers)
            || is_blocking_stream(tracee, registers.rdi)
            || is_file_copy(tracee, registers))
        && (features.times_all_socket_calls || read_timeout(tracee, registers, features).is_none())
}

/// Returns whether the call in `registers` has received data from a socket.
fn has_received_data(registers: &Registers) -> bool {
    [libc::SYS_recvfrom, libc::SYS_recvmsg].contains(&(registers.orig_rax as c_long))
        && registers.rax as i64 > 0
}

/// The arguments are the sets `SigIgn` and `SigCgt` of a `status` file.
pub(super) fn compute_ignored_signals(ignored_signals: u64, caught_signals: u64) -> u64 {
    let default_signals: u64 = DEFAULT_IGNORED_SIGNALS
        .iter()
        .map(|signal| 1 << (signal - 1))
        .sum();
    ignored_signals | default_signals & !caught_signals
}

pub(super) fn is_signal_ignored(tracee: Tracee, signal: i32) -> bool {
    matches!(
        tracee.read_status_fields(["SigIgn:\t", "SigCgt:\t"], 16),
        [Some(ignored), Some(caught)] if compute_ignored_signals(ignored, caught) >> (signal - 1) & 1 == 1
    )
}

/// Returns the optional timeout of the call in `registers`, or `None` if the call is no wait.
fn read_timeout(
    tracee: Tracee,
    registers: &Registers,
    features: SandboxFeatures,
) -> Option<Option<CallTimeout>> {
    let read_duration = |address| {
        let [seconds, nanoseconds] = tracee.read_words(address)?;
        decode_time(seconds, nanoseconds, 1).map(Duration::from_nanos)
    };
    let (duration, expiry_error) = match registers.orig_rax as c_long {
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => {
            let milliseconds = u64::try_from(registers.r10 as i32).ok();
            (milliseconds.map(Duration::from_millis), 0)
        }
        libc::SYS_semop => return Some(None),
        libc::SYS_rt_sigtimedwait => (read_duration(registers.rdx), libc::EAGAIN),
        libc::SYS_semtimedop => (read_duration(registers.r10), libc::EAGAIN),
        _ => return read_socket_timeout(tracee, registers, features).map(Some),
    };
    Some(duration.map(|duration| CallTimeout {
        duration,
        expiry_error,
        is_renewed_by_progress: false,
    }))
}
