//! Connects the sleeps, timers and I/O deadlines of a Go program to the logical clock.
//!
//! Go's runtime serves all timers with one `epoll_pwait`, including those of its garbage collector, so
//! the system calls show neither a timer's duration nor its owner. The supervisor instead sets a
//! breakpoint in each function that arms a timer of the program, and in each that an expiry runs.

use std::collections::HashMap;
use std::io;

use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use rustix::time::ClockId;

use super::clock::WaitStart;
use super::file_clock::{MILLISECOND, SECOND, read_clock};
use super::process::Process;
use super::programs::Program;
use super::tracee::{CodeWriter, Registers, Tracee};

const BREAKPOINT_INSTRUCTION: u8 = 0xcc;
const CARRY_AND_ZERO_FLAGS: u64 = 0x41;
/// Stopped timers are not reported. Beyond this many timers, the older half is discarded.
const MAX_TIMER_COUNT: usize = 1 << 18;

#[derive(Clone, Copy)]
enum TimerFunction {
    Sleep,
    Start,
    Create,
    Reset,
    Expire,
    SetDeadline,
    ExpireDeadline,
}

/// The compiler inlines none of these: they are linked by name or called through a pointer, and the
/// last is too large.
fn classify_function(name: &[u8]) -> Option<TimerFunction> {
    Some(match name {
        b"time.Sleep" => TimerFunction::Sleep,
        b"time.startTimer" => TimerFunction::Start,
        b"time.newTimer" => TimerFunction::Create,
        b"time.resetTimer" | b"time.modTimer" => TimerFunction::Reset,
        b"runtime.goroutineReady" | b"time.sendTime" | b"time.goFunc" => TimerFunction::Expire,
        b"internal/poll.runtime_pollSetDeadline" => TimerFunction::SetDeadline,
        b"runtime.netpolldeadlineimpl" => TimerFunction::ExpireDeadline,
        _ => return None,
    })
}

pub(super) struct Breakpoint {
    function: TimerFunction,
    /// The replaced `jbe` of the function's stack check.
    jump: Instruction,
}

/// Sets all breakpoints, or none if `program` is not from Go 1.18 or later or has an unknown prologue.
pub(super) fn install_breakpoints(
    tracee: Tracee,
    program: &Program,
    writer: &CodeWriter<'_>,
) -> Option<Vec<Breakpoint>> {
    let functions = (program.get_go_symbols()?).find_functions(
        tracee,
        program.entry_address,
        classify_function,
    )?;
    let breakpoints = functions.into_iter().map(|(address, function)| {
        let jump = decode_stack_check(&tracee.read_memory(address, 32), address)?;
        Some(Breakpoint { function, jump })
    });
    let breakpoints: Vec<_> = breakpoints.collect::<Option<_>>()?;
    for breakpoint in &breakpoints {
        (writer.write_code(breakpoint.jump.ip(), &[BREAKPOINT_INSTRUCTION])).ok()?;
    }
    Some(breakpoints)
}

/// Returns the jump of the prologue `[lea r12, [rsp - N];] cmp REGISTER, [r14 + 16]; jbe`.
fn decode_stack_check(code: &[u8], address: u64) -> Option<Instruction> {
    let mut instructions = Decoder::with_ip(64, code, address, DecoderOptions::NONE)
        .into_iter()
        .skip_while(|each| {
            (each.mnemonic(), each.op0_register()) == (Mnemonic::Lea, Register::R12)
        });
    let (comparison, jump) = (instructions.next()?, instructions.next()?);
    ((
        comparison.mnemonic(),
        comparison.memory_base(),
        jump.mnemonic(),
    ) == (Mnemonic::Cmp, Register::R14, Mnemonic::Jbe))
        .then_some(jump)
}

/// The timers of a process, by the address that their expiry function receives.
pub(super) type GoTimers = HashMap<u64, GoTimer>;

#[derive(Clone, Copy)]
pub(super) struct GoTimer {
    start: WaitStart,
    real_start_time: u64,
    /// For a ticker, also the period.
    duration: u64,
    monotonic_deadline: u64,
    is_periodic: bool,
}

/// Call it at a stop for SIGTRAP. Returns whether a breakpoint has caused it.
pub(super) fn handle_breakpoint(
    tracee: Tracee,
    process: &mut Process,
    file_time: u64,
) -> io::Result<bool> {
    let mut registers = tracee.get_registers()?;
    let breakpoints = process.program.get_go_breakpoints().unwrap_or_default();
    let Some(&Breakpoint { function, jump }) =
        (breakpoints.iter()).find(|each| each.jump.ip() + 1 == registers.rip)
    else {
        return Ok(false);
    };
    if registers.eflags & CARRY_AND_ZERO_FLAGS != 0 {
        // The function starts again on a larger stack.
        registers.rip = jump.near_branch_target();
    } else {
        registers.rip = jump.next_ip();
        process.revoke_readings();
        TimerCall {
            tracee,
            process,
            file_time,
        }
        .record_call(function, &registers);
    }
    tracee.set_registers(&registers).map(|()| true)
}

struct TimerCall<'a> {
    tracee: Tracee,
    process: &'a mut Process,
    file_time: u64,
}

impl TimerCall<'_> {
    /// Go passes arguments in rax, rbx, rcx, rdi and rsi, and the goroutine in r14. An `any` takes two.
    fn record_call(&mut self, function: TimerFunction, registers: &Registers) -> Option<()> {
        let &Registers {
            rax,
            rbx,
            rcx,
            rsi,
            r14,
            ..
        } = registers;
        let now = read_clock(ClockId::Monotonic);
        // The thread has just computed `when` from its latest reading.
        let reading = (self.process.program.read_monotonic_reading(self.tracee)?).min(now);
        match function {
            // (duration)
            TimerFunction::Sleep => self.arm_timer(r14, now, rax, false),
            // (timer), before Go 1.23
            TimerFunction::Start => {
                let [_, when, period, _, _, key] = self.tracee.read_words(rax)?;
                self.arm_timer(
                    key,
                    reading,
                    when.saturating_sub(reading).max(period),
                    period != 0,
                );
            }
            // (when, period, function, argument any)
            TimerFunction::Create => {
                self.arm_timer(rsi, reading, rax.saturating_sub(reading).max(rbx), rbx != 0)
            }
            // (timer, when). The offset of the timer's argument depends on Go's version.
            TimerFunction::Reset => {
                let fields: [u64; 10] = self.tracee.read_words(rax)?;
                let (&key, timer) = (fields.iter())
                    .find_map(|field| self.process.go_timers.get_key_value(field))?;
                self.arm_timer(key, reading, rbx.saturating_sub(reading), timer.is_periodic);
            }
            // (argument any)
            TimerFunction::Expire => self.expire_timer(rbx, now)?,
            // (descriptor, duration, mode), where the mode is 'r', 'w' or their sum
            TimerFunction::SetDeadline => {
                for (key, other_mode) in [(rax, b'w'), (rax | 1, b'r')] {
                    if rcx != u64::from(other_mode) {
                        self.arm_timer(key, now, rbx, false);
                    }
                }
            }
            // (descriptor, sequence, is_read, is_write)
            TimerFunction::ExpireDeadline => {
                self.expire_timer(rax | u64::from(rcx as u8 == 0), now)?
            }
        }
        Some(())
    }

    fn arm_timer(&mut self, key: u64, monotonic_start_time: u64, duration: u64, is_periodic: bool) {
        let duration = (duration as i64).max(0) as u64;
        let mut start = self.process.clock.start_wait(self.file_time);
        start.own_time = start.own_time.max(self.process.timeout_end_time);
        let timers = &mut self.process.go_timers;
        if timers.len() >= MAX_TIMER_COUNT {
            let mut times = Vec::from_iter(timers.values().map(|timer| timer.real_start_time));
            let median_time = *times.select_nth_unstable(MAX_TIMER_COUNT / 2).1;
            timers.retain(|_, timer| timer.real_start_time > median_time);
        }
        let timer = GoTimer {
            start,
            real_start_time: read_clock(ClockId::Realtime),
            duration,
            monotonic_deadline: monotonic_start_time + duration,
            is_periodic,
        };
        timers.insert(key, timer);
    }

    fn expire_timer(&mut self, key: u64, monotonic_time: u64) -> Option<()> {
        let process = &mut *self.process;
        let timer = *(process.go_timers.get(&key)).filter(|timer| timer.duration != 0)?;
        let overrun = monotonic_time.checked_sub(timer.monotonic_deadline);
        let duration = match timer.is_periodic {
            // The runtime skips the ticks for which it is late.
            true => (overrun.unwrap_or(0) / timer.duration + 1) * timer.duration,
            // Timers with the same static function share a key.
            false => overrun.map(|_| round_duration(timer.duration))?,
        };
        let end_time = timer.start.own_time + duration;
        process.timeout_end_time = process.timeout_end_time.max(end_time);
        process.clock.advance_own_time(end_time);
        if round_duration(timer.duration) >= SECOND {
            process.clock.finish_sleep(timer.start, duration);
            process.start_watch(timer.real_start_time);
        }
        if timer.is_periodic {
            let tick_time = timer.monotonic_deadline + duration - timer.duration;
            self.arm_timer(key, tick_time, timer.duration, true);
            self.process.go_timers.get_mut(&key)?.start.own_time = end_time;
        }
        Some(())
    }
}

/// A duration that a program computes from a deadline lacks the real time since it computed that.
fn round_duration(duration: u64) -> u64 {
    let unit = if duration > 90 * MILLISECOND { 10 } else { 1 };
    duration.next_multiple_of(unit * MILLISECOND)
}
