//! Continues a call that an ignored signal has interrupted.
//!
//! Linux discards an ignored signal, but queues it for a traced thread. The kernel restarts most calls
//! afterwards. For the others, the tracer repeats the call with the remaining timeout or data, and
//! restores the registers at its exit.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use hearth_core::SandboxProfile;
use libc::c_long;

use super::socket_timeouts::read_socket_timeout;
use super::tracee::{Registers, SYSCALL_STOP_SIGNAL, Tracee, decode_words, rewind_call};
use super::waits::decode_time;

const DEFAULT_IGNORED_SIGNALS: [i32; 4] =
    [libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH];
const INTERRUPTED_RESULT: u64 = -libc::EINTR as u64;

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

struct Restart {
    phase: Phase,
    /// The program's arguments, and the result so far.
    registers: Registers,
    /// When the wait began, if it has a timeout.
    start_time: Option<Instant>,
    /// The socket's timeout has expired, which no argument can express. The repeated call is a no-op.
    has_expired: bool,
}

pub(super) struct Restarts {
    is_enabled: bool,
    calls: HashMap<Tracee, Restart>,
}

impl Restarts {
    pub(super) fn new(profile: &SandboxProfile) -> Self {
        Self {
            is_enabled: !profile.is_version_2(),
            calls: HashMap::new(),
        }
    }

    pub(super) fn remove_thread(&mut self, tracee: Tracee) {
        self.calls.remove(&tracee);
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
        let result = match call.has_expired {
            true => -libc::EAGAIN as u64,
            false => tracee.get_registers()?.rax,
        };
        call.registers.rax = match call.registers.rax {
            INTERRUPTED_RESULT => result,
            written_bytes => written_bytes + (result as i64).max(0) as u64,
        };
        call.phase = Phase::Returned;
        tracee.set_registers(&call.registers)?;
        Ok(Some(call.start_time.is_some()))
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
                return Ok(false);
            };
            match call.phase {
                Phase::Rewound => call.phase = Phase::Running,
                Phase::Running => {}
                Phase::Returned => call.phase = Phase::Resumed,
                Phase::Resumed => {
                    self.remove_thread(tracee);
                    return tracee.resume(0).map(|()| true);
                }
            }
        } else if !(self.is_enabled
            && event == 0
            && self.rewind_interrupted_call(tracee, signal, measure_wait)?)
        {
            return self.cancel_call(tracee).map(|()| false);
        }
        tracee.resume_until_call_exit().map(|()| true)
    }

    /// Returns whether `signal` is ignored and has interrupted a call, which then runs again.
    fn rewind_interrupted_call(
        &mut self,
        tracee: Tracee,
        signal: i32,
        measure_wait: impl FnOnce(c_long) -> Duration,
    ) -> io::Result<bool> {
        // A failed write raises these itself, so each repetition would raise another.
        if [libc::SIGPIPE, libc::SIGXFSZ].contains(&signal) {
            return Ok(false);
        }
        let previous = self.calls.get(&tracee);
        let registers = match previous {
            Some(call) if call.phase == Phase::Rewound => call.registers,
            _ => tracee.get_registers()?,
        };
        let number = registers.orig_rax as c_long;
        let is_write = [libc::SYS_write, libc::SYS_writev, libc::SYS_sendto].contains(&number);
        if !(number >= 0 && registers.rax == INTERRUPTED_RESULT
            || is_write && registers.rax as i64 > 0)
        {
            return Ok(false);
        }
        let Some(process_id) = find_ignoring_process(tracee, signal) else {
            return Ok(false);
        };
        let start_time = (previous.and_then(|call| call.start_time))
            .unwrap_or_else(|| Instant::now() - measure_wait(number));
        let socket_timeout = read_socket_timeout(tracee, process_id, &registers);
        let mut remainder = registers;
        let has_timeout = match (registers.rax, socket_timeout) {
            (INTERRUPTED_RESULT, None) => {
                reduce_timeout(tracee, &mut remainder, start_time.elapsed())
            }
            (INTERRUPTED_RESULT, Some(_)) => Some(true),
            _ => skip_written_bytes(tracee, &mut remainder).map(|()| socket_timeout.is_some()),
        };
        let Some(has_timeout) = has_timeout else {
            return Ok(false);
        };
        let has_expired = socket_timeout.is_some_and(|timeout| start_time.elapsed() >= timeout);
        if has_expired {
            remainder.orig_rax = libc::SYS_getpid as u64;
        }
        rewind_call(&mut remainder);
        tracee.set_registers(&remainder)?;
        let start_time = has_timeout.then_some(start_time);
        self.calls.insert(
            tracee,
            Restart {
                phase: Phase::Rewound,
                registers,
                start_time,
                has_expired,
            },
        );
        Ok(true)
    }
}

/// Returns the id of the thread's process, if that ignores `signal`.
fn find_ignoring_process(tracee: Tracee, signal: i32) -> Option<i32> {
    let status = std::fs::read(format!("/proc/{}/status", tracee.0)).ok()?;
    let status = String::from_utf8_lossy(&status);
    let find_field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    let contains_signal =
        |name| Some(u64::from_str_radix(find_field(name)?, 16).ok()? >> (signal - 1) & 1 == 1);
    let is_ignored = contains_signal("SigIgn:\t")?
        || DEFAULT_IGNORED_SIGNALS.contains(&signal) && !contains_signal("SigCgt:\t")?;
    find_field("Tgid:\t").filter(|_| is_ignored)?.parse().ok()
}

/// Subtracts `elapsed` from the call's timeout. Returns whether it has one, or `None` if it is no wait.
fn reduce_timeout(tracee: Tracee, registers: &mut Registers, elapsed: Duration) -> Option<bool> {
    let timeout_address = match registers.orig_rax as c_long {
        libc::SYS_epoll_wait | libc::SYS_epoll_pwait => {
            let milliseconds = u64::try_from(registers.r10 as i32);
            if let Ok(milliseconds) = milliseconds {
                registers.r10 = milliseconds.saturating_sub(elapsed.as_millis() as u64);
            }
            return Some(milliseconds.is_ok());
        }
        libc::SYS_semop => return Some(false),
        libc::SYS_rt_sigtimedwait => &mut registers.rdx,
        libc::SYS_semtimedop => &mut registers.r10,
        _ => return None,
    };
    if *timeout_address != 0 {
        let [seconds, nanoseconds] = tracee.read_words(*timeout_address)?;
        let timeout =
            Duration::from_nanos(decode_time(seconds, nanoseconds, 1)?).saturating_sub(elapsed);
        *timeout_address = tracee.write_below_stack(
            registers.rsp,
            &[timeout.as_secs(), timeout.subsec_nanos().into()],
        )?;
    }
    Some(*timeout_address != 0)
}

/// Removes the bytes that the call has written from its arguments. Returns `None` if none remain.
fn skip_written_bytes(tracee: Tracee, registers: &mut Registers) -> Option<()> {
    let mut written_bytes = registers.rax;
    let mut skip_bytes = |address: &mut u64, length: &mut u64| {
        let count = written_bytes.min(*length);
        (*address, *length, written_bytes) = (
            address.wrapping_add(count),
            *length - count,
            written_bytes - count,
        );
        *length > 0
    };
    if registers.orig_rax as c_long != libc::SYS_writev {
        return skip_bytes(&mut registers.rsi, &mut registers.rdx).then_some(());
    }
    let vector_bytes =
        registers.rdx.min(libc::UIO_MAXIOV as u64) as usize * size_of::<libc::iovec>();
    let mut words = decode_words(&tracee.read_memory(registers.rsi, vector_bytes));
    let mut has_remainder = false;
    for [address, length] in words.as_chunks_mut().0 {
        has_remainder |= skip_bytes(address, length);
    }
    registers.rsi = has_remainder.then(|| tracee.write_below_stack(registers.rsp, &words))??;
    Some(())
}
