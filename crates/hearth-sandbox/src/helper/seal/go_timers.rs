//! Connects the sleeps, timers and I/O deadlines of a Go program to the logical clock.
//!
//! Go's runtime serves all timers with one `epoll_pwait`, including those of its garbage collector, so
//! the system calls show neither a timer's duration nor its owner. The supervisor instead sets a
//! breakpoint in each function that arms a timer of the program, and in those that run expired timers.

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
    /// Before Go 1.23.
    ExpireOnProcessor,
    Expire,
    SetDeadline,
    ExpireDeadline,
}

/// The compiler inlines none of these: they are linked by name, or too large.
fn classify_function(name: &[u8]) -> Option<TimerFunction> {
    Some(match name {
        b"time.Sleep" => TimerFunction::Sleep,
        b"time.startTimer" => TimerFunction::Start,
        b"time.newTimer" => TimerFunction::Create,
        b"time.resetTimer" | b"time.modTimer" => TimerFunction::Reset,
        b"runtime.runOneTimer" => TimerFunction::ExpireOnProcessor,
        b"runtime.(*timer).unlockAndRun" => TimerFunction::Expire,
        b"internal/poll.runtime_pollSetDeadline" => TimerFunction::SetDeadline,
        b"runtime.netpolldeadlineimpl" => TimerFunction::ExpireDeadline,
        _ => return None,
    })
}

pub(super) struct Breakpoint {
    function: TimerFunction,
    /// The replaced `jbe` of the function's stack check.
    jump: Instruction,
    /// As before Go 1.17.
    has_stack_arguments: bool,
}

/// Sets all breakpoints, or none if `program` is not from Go 1.14 or later or has an unknown prologue.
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
        let (jump, has_stack_arguments) =
            decode_stack_check(&tracee.read_memory(address, 32), address)?;
        Some(Breakpoint {
            function,
            jump,
            has_stack_arguments,
        })
    });
    let breakpoints: Vec<_> = breakpoints.collect::<Option<_>>()?;
    (breakpoints.iter()).find(|each| {
        matches!(
            each.function,
            TimerFunction::Expire | TimerFunction::ExpireOnProcessor
        )
    })?;
    for breakpoint in &breakpoints {
        (writer.write_code(breakpoint.jump.ip(), &[BREAKPOINT_INSTRUCTION])).ok()?;
    }
    Some(breakpoints)
}

/// Returns the jump of the prologue `cmp REGISTER, [GOROUTINE + N]; jbe`, and whether the goroutine is in
/// rcx. Only instructions that load those two registers may precede it.
fn decode_stack_check(code: &[u8], address: u64) -> Option<(Instruction, bool)> {
    let mut instructions = Decoder::with_ip(64, code, address, DecoderOptions::NONE)
        .into_iter()
        .skip_while(|each| {
            matches!(
                (each.mnemonic(), each.op0_register()),
                (Mnemonic::Lea, Register::R12 | Register::RAX) | (Mnemonic::Mov, Register::RCX)
            )
        });
    let (comparison, jump) = (instructions.next()?, instructions.next()?);
    match (
        comparison.mnemonic(),
        comparison.memory_base(),
        jump.mnemonic(),
    ) {
        (Mnemonic::Cmp, base @ (Register::R14 | Register::RCX), Mnemonic::Jbe) => {
            Some((jump, base == Register::RCX))
        }
        _ => None,
    }
}

pub(super) type GoTimers = HashMap<TimerKey, GoTimer>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum TimerKey {
    /// The address that `resetTimer` receives.
    Address(u64),
    /// A timer that is not allocated yet. Several can have the same argument.
    Created {
        argument: u64,
        when: u64,
    },
    Sleep {
        goroutine: u64,
    },
    Deadline {
        descriptor: u64,
        is_read: bool,
    },
}

#[derive(Clone, Copy)]
pub(super) struct GoTimer {
    start: WaitStart,
    real_start_time: u64,
    /// For a ticker, also the period.
    duration: u64,
    monotonic_deadline: u64,
}

/// Call it at a stop for SIGTRAP. Returns whether a breakpoint has caused it.
pub(super) fn handle_breakpoint(
    tracee: Tracee,
    process: &mut Process,
    file_time: u64,
) -> io::Result<bool> {
    let mut registers = tracee.get_registers()?;
    let breakpoints = process.program.get_go_breakpoints().unwrap_or_default();
    let Some(&Breakpoint {
        function,
        jump,
        has_stack_arguments,
    }) = (breakpoints.iter()).find(|each| each.jump.ip() + 1 == registers.rip)
    else {
        return Ok(false);
    };
    if registers.eflags & CARRY_AND_ZERO_FLAGS != 0 {
        // The function starts again on a larger stack.
        registers.rip = jump.near_branch_target();
        return tracee.set_registers(&registers).map(|()| true);
    }
    registers.rip = jump.next_ip();
    let Registers {
        rax,
        rbx,
        rcx,
        rdi,
        rsi,
        r14,
        rsp,
        ..
    } = registers;
    let (goroutine, arguments) = match has_stack_arguments {
        true => (rcx, tracee.read_words(rsp + 8).unwrap_or_default()),
        false => (r14, [rax, rbx, rcx, rdi, rsi]),
    };
    process.revoke_readings();
    TimerCall {
        tracee,
        process,
        file_time,
    }
    .record_call(function, goroutine, arguments);
    tracee.set_registers(&registers).map(|()| true)
}

struct TimerCall<'a> {
    tracee: Tracee,
    process: &'a mut Process,
    file_time: u64,
}

impl TimerCall<'_> {
    /// An argument of the type `any` takes two words.
    fn record_call(
        &mut self,
        function: TimerFunction,
        goroutine: u64,
        arguments: [u64; 5],
    ) -> Option<()> {
        let [first, second, third, _, fifth] = arguments;
        let now = read_clock(ClockId::Monotonic);
        // The thread has just computed `when` from its latest reading.
        let reading = (self.process.program.read_monotonic_reading(self.tracee)?).min(now);
        match function {
            // (duration)
            TimerFunction::Sleep if first as i64 > 0 => {
                self.arm_timer(TimerKey::Sleep { goroutine }, now + first, first);
            }
            TimerFunction::Sleep => {}
            // (timer), before Go 1.23
            TimerFunction::Start => {
                let [_, when, period] = self.tracee.read_words(first)?;
                self.arm_timer(
                    TimerKey::Address(first),
                    when,
                    when.saturating_sub(reading).max(period),
                );
            }
            // (when, period, function, argument any)
            TimerFunction::Create => {
                let key = TimerKey::Created {
                    argument: fifth,
                    when: first,
                };
                self.arm_timer(key, first, first.saturating_sub(reading).max(second));
            }
            // (timer, when)
            TimerFunction::Reset => self.arm_timer(
                TimerKey::Address(first),
                second,
                second.saturating_sub(reading),
            ),
            // (processor, timer, now)
            TimerFunction::ExpireOnProcessor => self.run_timer(second, 8, third, now)?,
            // (timer, now). It is the third field of a `time.Timer`.
            TimerFunction::Expire => self.run_timer(first.wrapping_sub(16), 32, second, now)?,
            // (descriptor, duration, mode), where the mode is 'r', 'w' or their sum
            TimerFunction::SetDeadline => {
                let duration = (second as i64).max(0) as u64;
                for (is_read, other_mode) in [(true, b'w'), (false, b'r')] {
                    if third != u64::from(other_mode) {
                        self.arm_timer(
                            TimerKey::Deadline {
                                descriptor: first,
                                is_read,
                            },
                            now + duration,
                            duration,
                        );
                    }
                }
            }
            // (descriptor, sequence, is_read, is_write)
            TimerFunction::ExpireDeadline => {
                let key = TimerKey::Deadline {
                    descriptor: first,
                    is_read: third as u8 != 0,
                };
                let timer = *self.process.go_timers.get(&key)?;
                // The runtime ignores the expiry of a deadline that has been replaced.
                if timer.monotonic_deadline <= now {
                    self.finish_wait(timer, round_duration(timer.duration));
                }
            }
        }
        Some(())
    }

    fn arm_timer(&mut self, key: TimerKey, monotonic_deadline: u64, duration: u64) {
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
            duration: (duration as i64).max(0) as u64,
            monotonic_deadline,
        };
        timers.insert(key, timer);
    }

    /// Handles the expiry of the `timer` at `address`, which the runtime has noticed at `run_time`.
    fn run_timer(&mut self, address: u64, when_offset: u64, run_time: u64, now: u64) -> Option<()> {
        // `testing/synctest` has a clock of its own, which starts in the year 2000.
        now.checked_sub(run_time)?;
        // From Go 1.25, a word that is 0 outside `testing/synctest` precedes `when`, which never is.
        let ([0, when, period, _, _, argument] | [when, period, _, _, argument, _]) =
            self.tracee.read_words(address.wrapping_add(when_offset))?;
        let timers = &mut self.process.go_timers;
        let timer = [
            TimerKey::Created { argument, when },
            TimerKey::Address(address),
        ]
        .iter()
        .find_map(|key| {
            timers
                .remove(key)
                .filter(|timer| timer.monotonic_deadline == when)
        })
        .or_else(|| {
            timers.remove(&TimerKey::Sleep {
                goroutine: argument,
            })
        })?;
        // The runtime skips the ticks for which it is late.
        let Some(skipped_count) = run_time.saturating_sub(when).checked_div(period) else {
            self.finish_wait(timer, round_duration(timer.duration));
            return Some(());
        };
        let (key, duration) = (TimerKey::Address(address), (skipped_count + 1) * period);
        self.finish_wait(timer, duration);
        self.arm_timer(key, when + duration, period);
        self.process.go_timers.get_mut(&key)?.start.own_time = timer.start.own_time + duration;
        Some(())
    }

    fn finish_wait(&mut self, timer: GoTimer, duration: u64) {
        let process = &mut *self.process;
        let end_time = timer.start.own_time + duration;
        process.timeout_end_time = process.timeout_end_time.max(end_time);
        process.clock.advance_own_time(end_time);
        if round_duration(timer.duration) >= SECOND {
            process.clock.finish_sleep(timer.start, duration);
            process.start_watch(timer.real_start_time);
        }
    }
}

/// A duration that a program computes from a deadline lacks the real time since it computed that.
/// Rounding at most doubles a duration, so that the short sleeps of a polling loop stay short.
fn round_duration(duration: u64) -> u64 {
    let unit = if duration > 90 * MILLISECOND { 10 } else { 1 };
    match duration > MILLISECOND / 2 {
        true => duration.next_multiple_of(unit * MILLISECOND),
        false => duration,
    }
}
