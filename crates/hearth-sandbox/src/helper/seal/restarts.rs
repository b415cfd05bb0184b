//! Continues a call that an ignored signal has interrupted.
//!
//! Linux discards an ignored signal, but queues it for a traced thread. The kernel restarts most calls
//! afterwards. For the others, the tracer repeats the call with the remaining data, interrupts it at the
//! original deadline, and restores the registers at its exit. It never writes to the program's memory.

use std::collections::{HashMap, HashSet};
use std::io;
use std::time::{Duration, Instant};

use hearth_core::SandboxProfile;
use libc::c_long;
use rustix::time::Timespec;

use super::socket_timeouts::read_socket_timeout;
use super::tracee::{Registers, SYSCALL_STOP_SIGNAL, Tracee, decode_words, rewind_call};
use super::waits::decode_time;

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
}

#[derive(Clone, Copy)]
struct Deadline {
    time: Instant,
    expiry_error: i32,
}

#[derive(Clone, Copy)]
struct Restart {
    phase: Phase,
    /// The program's arguments, and the result so far.
    registers: Registers,
    deadline: Option<Deadline>,
    /// The result at which a `writev` has completed its partly written buffer, and continues with the next.
    buffer_end: Option<u64>,
}

pub(super) struct Restarts {
    is_enabled: bool,
    calls: HashMap<Tracee, Restart>,
    /// The threads whose process has handled a signal on another thread since their last traced call began.
    signalled_threads: HashSet<Tracee>,
}

impl Restarts {
    pub(super) fn new(profile: &SandboxProfile) -> Self {
        Self {
            is_enabled: !profile.is_version_2(),
            calls: HashMap::new(),
            signalled_threads: HashSet::new(),
        }
    }

    pub(super) fn remove_thread(&mut self, tracee: Tracee) {
        self.calls.remove(&tracee);
        self.signalled_threads.remove(&tracee);
    }

    /// Makes the thread's current wait fail with EINTR if it is or will be repeated. Another thread has
    /// dequeued a signal that is not ignored, which may be the one that interrupted the wait.
    pub(super) fn cancel_wait(&mut self, tracee: Tracee) {
        self.signalled_threads.insert(tracee);
    }

    pub(super) fn is_wait_cancelled(&self, tracee: Tracee) -> bool {
        self.signalled_threads.contains(&tracee)
            && (self.calls.get(&tracee))
                .is_some_and(|call| call.registers.rax == INTERRUPTED_RESULT)
    }

    /// Interrupts each repeated call that is cancelled or expired. Returns the time until the next deadline.
    pub(super) fn interrupt_expired_calls(&self) -> Option<Timespec> {
        let timeouts = self.calls.iter().filter_map(|(tracee, call)| {
            let timeout = match call.phase {
                Phase::Running if self.is_wait_cancelled(*tracee) => None,
                Phase::Running => call.deadline?.time.checked_duration_since(Instant::now()),
                _ => return None,
            };
            if timeout.is_none() {
                // This fails only if the thread was killed, and then its exit status follows.
                let _ = tracee.interrupt();
            }
            timeout
        });
        timeouts.min()?.try_into().ok()
    }

    /// At the exit of a repeated call, sets the result of the whole call and returns whether it has a
    /// timeout. Call it at each stop, before [`Self::handle_stop`].
    pub(super) fn finish_call(&mut self, tracee: Tracee, status: i32) -> io::Result<Option<bool>> {
        if status >> 16 == libc::PTRACE_EVENT_EXEC {
            // Another thread may have taken over the id.
            self.remove_thread(tracee);
        }
        let Some(call) = (self.calls.get_mut(&tracee)).filter(|call| {
            call.phase == Phase::Running && libc::WSTOPSIG(status) == SYSCALL_STOP_SIGNAL
        }) else {
            return Ok(None);
        };
        let mut result = tracee.get_registers()?.rax;
        // A repeated `connect` fails with EALREADY where the first fails with EINPROGRESS.
        if let Some(deadline) = call.deadline
            && [INTERRUPTED_RESULT, -libc::EALREADY as u64].contains(&result)
            && deadline.time <= Instant::now()
        {
            result = -deadline.expiry_error as u64;
        }
        call.registers.rax = match call.registers.rax {
            INTERRUPTED_RESULT => result,
            written_bytes => written_bytes + (result as i64).max(0) as u64,
        };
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
        let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
        if signal == SYSCALL_STOP_SIGNAL || event == libc::PTRACE_EVENT_SECCOMP {
            let Some(call) = self.calls.get_mut(&tracee) else {
                if event == libc::PTRACE_EVENT_SECCOMP {
                    self.signalled_threads.remove(&tracee);
                }
                return Ok(false);
            };
            match call.phase {
                Phase::Rewound => call.phase = Phase::Running,
                Phase::Running => {}
                Phase::Returned => {
                    call.phase = Phase::Resumed;
                    let (call, result) = (*call, call.registers.rax);
                    if result == INTERRUPTED_RESULT && !self.is_wait_cancelled(tracee)
                        || Some(result) == call.buffer_end
                    {
                        self.repeat_call(tracee, call.registers, call.deadline)?;
                    }
                }
                Phase::Resumed => {
                    self.remove_thread(tracee);
                    return tracee.resume(0).map(|()| true);
                }
            }
        } else if (event, signal) == (libc::PTRACE_EVENT_STOP, libc::SIGTRAP) {
            // SIGCONT and the tracer's own interrupt cause this stop, which the program does not see.
            if !self.calls.contains_key(&tracee) {
                return Ok(false);
            }
        } else if !(event == 0
            && self.rewind_interrupted_call(tracee, Some(signal), measure_wait)?)
        {
            return self.cancel_call(tracee).map(|()| false);
        }
        tracee.resume_until_call_exit().map(|()| true)
    }

    /// Returns whether the thread's call was interrupted and runs again. `signal` is the one that has
    /// stopped the thread, and must be ignored. It is `None` at the exit of the call, where another
    /// thread may yet dequeue the signal. The stop for a signal that is not ignored cancels the repetition.
    pub(super) fn rewind_interrupted_call(
        &mut self,
        tracee: Tracee,
        signal: Option<i32>,
        measure_wait: impl FnOnce(c_long) -> Duration,
    ) -> io::Result<bool> {
        if !self.is_enabled {
            return Ok(false);
        }
        let previous = self.calls.get(&tracee).copied();
        let registers = match previous {
            Some(call) if call.phase == Phase::Rewound => call.registers,
            _ => tracee.get_registers()?,
        };
        let number = registers.orig_rax as c_long;
        // A failed write raises these signals itself, so each repetition would raise another.
        let has_written = [libc::SYS_write, libc::SYS_writev, libc::SYS_sendto].contains(&number)
            && registers.rax as i64 > 0
            && !matches!(signal, Some(libc::SIGPIPE | libc::SIGXFSZ));
        if !(number >= 0 && registers.rax == INTERRUPTED_RESULT || has_written)
            || signal.is_some_and(|signal| !is_signal_ignored(tracee, signal))
        {
            return Ok(false);
        }
        if let Some(call) = previous {
            return self.repeat_call(tracee, registers, call.deadline);
        }
        let Some(timeout) = read_timeout(tracee, &registers).or(has_written.then_some(None)) else {
            return Ok(false);
        };
        let deadline = timeout.map(|timeout| Deadline {
            time: Instant::now() + timeout.duration.saturating_sub(measure_wait(number)),
            expiry_error: timeout.expiry_error,
        });
        self.repeat_call(tracee, registers, deadline)
    }

    /// Rewinds the thread to run the remainder of the call in `registers`. Returns false if there is none.
    fn repeat_call(
        &mut self,
        tracee: Tracee,
        registers: Registers,
        deadline: Option<Deadline>,
    ) -> io::Result<bool> {
        let mut remainder = registers;
        if registers.rax != INTERRUPTED_RESULT && !skip_written_bytes(tracee, &mut remainder) {
            return Ok(false);
        }
        let buffer_end =
            (remainder.orig_rax != registers.orig_rax).then(|| registers.rax + remainder.rdx);
        rewind_call(&mut remainder);
        tracee.set_registers(&remainder)?;
        let call = Restart {
            phase: Phase::Rewound,
            registers,
            deadline,
            buffer_end,
        };
        self.calls.insert(tracee, call);
        Ok(true)
    }
}

/// Returns the numbers that follow `names` in the thread's `status` file.
fn read_status_fields<const COUNT: usize>(
    tracee: Tracee,
    names: [&str; COUNT],
    radix: u32,
) -> [Option<u64>; COUNT] {
    let status = std::fs::read(format!("/proc/{}/status", tracee.0)).unwrap_or_default();
    let status = String::from_utf8_lossy(&status);
    names.map(|name| {
        let field = status.lines().find_map(|line| line.strip_prefix(name))?;
        u64::from_str_radix(field, radix).ok()
    })
}

pub(super) fn is_signal_ignored(tracee: Tracee, signal: i32) -> bool {
    let [is_ignored, is_caught] = read_status_fields(tracee, ["SigIgn:\t", "SigCgt:\t"], 16)
        .map(|signals| signals.map(|signals| signals >> (signal - 1) & 1 == 1));
    is_ignored == Some(true)
        || DEFAULT_IGNORED_SIGNALS.contains(&signal) && is_caught == Some(false)
}

/// Returns the optional timeout of the call in `registers`, or `None` if the call is no wait.
fn read_timeout(tracee: Tracee, registers: &Registers) -> Option<Option<CallTimeout>> {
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
        _ => {
            let [process_id] = read_status_fields(tracee, ["Tgid:\t"], 10);
            return read_socket_timeout(tracee, process_id? as i32, registers).map(Some);
        }
    };
    Some(duration.map(|duration| CallTimeout {
        duration,
        expiry_error,
    }))
}

/// Removes the bytes that the call has written from its arguments. Returns whether any remain.
/// A `writev` that has ended within a buffer becomes a `write` of the remainder of that buffer.
fn skip_written_bytes(tracee: Tracee, registers: &mut Registers) -> bool {
    const ENTRY_BYTES: u64 = size_of::<libc::iovec>() as u64;
    let mut written_bytes = registers.rax;
    if registers.orig_rax as c_long != libc::SYS_writev {
        registers.rsi = registers.rsi.wrapping_add(written_bytes);
        registers.rdx = registers.rdx.saturating_sub(written_bytes);
        return registers.rdx > 0;
    }
    let vector_bytes = registers.rdx.min(libc::UIO_MAXIOV as u64) * ENTRY_BYTES;
    let words = decode_words(&tracee.read_memory(registers.rsi, vector_bytes as usize));
    for (index, &[address, length]) in (0..).zip(words.as_chunks().0) {
        if written_bytes >= length {
            written_bytes -= length;
            continue;
        }
        if written_bytes == 0 {
            registers.rsi += index * ENTRY_BYTES;
            registers.rdx -= index;
        } else {
            registers.orig_rax = libc::SYS_write as u64;
            registers.rsi = address.wrapping_add(written_bytes);
            registers.rdx = length - written_bytes;
        }
        return true;
    }
    false
}
