//! Connects the sleeps, timers and I/O deadlines of a Go program to the logical clock.
//!
//! Go's runtime serves all timers with one `epoll_pwait`, including those of its garbage collector, so
//! the system calls show neither a timer's duration nor its owner. The supervisor instead sets a
//! breakpoint in each function that arms a timer of the program, and in those that run expired timers.

use std::collections::{BTreeMap, HashMap};
use std::io;

use hearth_core::SandboxFeatures;
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use rustix::time::ClockId;

use super::clock::WaitStart;
use super::file_clock::{MILLISECOND, SECOND, read_clock};
use super::go_sends::Expiry;
use super::process::Process;
use super::programs::Program;
use super::tracee::{CodeWriter, Registers, Tracee};

const BREAKPOINT_INSTRUCTION: u8 = 0xcc;
const CARRY_AND_ZERO_FLAGS: u64 = 0x41;
/// Stopped timers are not reported. Beyond this many timers, the older half is discarded.
const MAX_TIMER_COUNT: usize = 1 << 18;
const MAX_SEND_FUNCTION_BYTES: u64 = 4096;
const MAX_HEAP_INDEX: u64 = 1 << 28;

#[derive(Clone, Copy, PartialEq)]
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
    /// These have the program's own duration or deadline. The runtime's values depend on real time.
    RequestTimer,
    RequestReset,
    RequestDeadline,
    /// These defer an expiry until its value is received. The first has a breakpoint at each `ret`.
    Send,
    Stop,
    /// From Go 1.23, where only a receiver runs the timer of a channel.
    SendLate,
    /// These serve Go before 1.14, where a goroutine runs the timers, and only a callback shows an expiry.
    StartCallback,
    StopCallback,
    RunCallback,
    /// Before Go 1.12.
    SetAbsoluteDeadline,
    /// These get no breakpoint, and only show the runtime's version.
    ServeTimers,
    Modify,
}

impl TimerFunction {
    fn is_optional(self) -> bool {
        matches!(
            self,
            Self::RequestTimer
                | Self::RequestReset
                | Self::RequestDeadline
                | Self::Send
                | Self::SendLate
                | Self::Stop
        )
    }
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
        b"time.NewTimer" | b"time.AfterFunc" => TimerFunction::RequestTimer,
        b"time.(*Timer).Reset" | b"time.(*Ticker).Reset" => TimerFunction::RequestReset,
        b"internal/poll.setDeadlineImpl" => TimerFunction::RequestDeadline,
        b"runtime.timerproc" => TimerFunction::ServeTimers,
        b"runtime.modtimer" => TimerFunction::Modify,
        b"time.stopTimer" => TimerFunction::Stop,
        b"time.sendTime" => TimerFunction::Send,
        b"runtime.goroutineReady" | b"time.goFunc" => TimerFunction::RunCallback,
        _ => return None,
    })
}

/// Returns those of a program's `functions` that need a breakpoint, or `None` if none runs timers.
fn select_functions(
    functions: &[(u64, TimerFunction)],
    features: SandboxFeatures,
) -> Option<impl Iterator<Item = (u64, TimerFunction)>> {
    let has_function = |function| functions.iter().any(|each| each.1 == function);
    let has_goroutine =
        features.counts_go_timer_callbacks && has_function(TimerFunction::ServeTimers);
    let has_absolute_deadlines = has_goroutine && !has_function(TimerFunction::Modify);
    let has_eager_sends = has_function(TimerFunction::ExpireOnProcessor);
    let selected = functions.iter().filter_map(move |&(address, function)| {
        let function = match function {
            TimerFunction::Start if has_goroutine => TimerFunction::StartCallback,
            TimerFunction::SetDeadline if has_absolute_deadlines => {
                TimerFunction::SetAbsoluteDeadline
            }
            TimerFunction::Stop if has_goroutine => TimerFunction::StopCallback,
            TimerFunction::Send if has_goroutine => TimerFunction::RunCallback,
            TimerFunction::Send if !has_eager_sends && features.ignores_go_timer_lateness => {
                TimerFunction::SendLate
            }
            TimerFunction::Stop | TimerFunction::Send if !has_eager_sends => return None,
            TimerFunction::RunCallback if !has_goroutine => return None,
            TimerFunction::ServeTimers | TimerFunction::Modify => return None,
            function if function.is_optional() && !features.ignores_go_timer_lateness => {
                return None;
            }
            function => function,
        };
        Some((address, function))
    });
    (has_goroutine || has_function(TimerFunction::Expire) || has_eager_sends).then_some(selected)
}

pub(super) struct Breakpoint {
    function: TimerFunction,
    function_address: u64,
    /// The replaced `jbe` of the function's stack check, or a `ret`.
    instruction: Instruction,
    /// As before Go 1.17.
    has_stack_arguments: bool,
}

/// Sets all breakpoints, or none if `program` has an unknown runtime or prologue.
pub(super) fn install_breakpoints(
    tracee: Tracee,
    program: &Program,
    writer: &CodeWriter<'_>,
) -> Option<Vec<Breakpoint>> {
    let functions = program.get_go_symbols()?.find_functions(
        tracee,
        program.entry_address,
        classify_function,
    )?;
    let mut breakpoints = Vec::new();
    for (address, function) in select_functions(&functions, program.features)? {
        match decode_stack_check(&tracee.read_memory(address, 32), address) {
            Some((jump, has_stack_arguments)) => {
                let instructions = match function {
                    // Before Go 1.17, the result of the send is in no register.
                    TimerFunction::Send if has_stack_arguments => Vec::new(),
                    TimerFunction::Send => list_returns(tracee, jump),
                    _ => vec![jump],
                };
                breakpoints.extend(instructions.into_iter().map(|instruction| Breakpoint {
                    function,
                    function_address: address,
                    instruction,
                    has_stack_arguments,
                }));
            }
            None if function.is_optional() => {}
            None => return None,
        }
    }
    for breakpoint in &breakpoints {
        writer
            .write_code(breakpoint.instruction.ip(), &[BREAKPOINT_INSTRUCTION])
            .ok()?;
    }
    Some(breakpoints)
}

/// Returns each `ret` between the `jump` of a function's stack check and its target, which ends the function.
fn list_returns(tracee: Tracee, jump: Instruction) -> Vec<Instruction> {
    let length = jump.near_branch_target().saturating_sub(jump.next_ip());
    let code = tracee.read_memory(jump.next_ip(), length.min(MAX_SEND_FUNCTION_BYTES) as usize);
    Decoder::with_ip(64, &code, jump.next_ip(), DecoderOptions::NONE)
        .into_iter()
        .filter(|instruction| instruction.mnemonic() == Mnemonic::Ret)
        .collect()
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
    let comparison = instructions.next()?;
    let jump = instructions.next()?;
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

/// Returns whether `breakpoints` are those of a program from before Go 1.14.
pub(super) fn has_timer_goroutine(breakpoints: &[Breakpoint]) -> bool {
    breakpoints
        .iter()
        .any(|each| each.function == TimerFunction::RunCallback)
}

pub(super) type GoTimers = HashMap<TimerKey, GoTimer>;
/// Before Go 1.14: the timers and their periods, by their callback's argument, `when` and address.
pub(super) type GoCallbacks = BTreeMap<[u64; 3], (GoTimer, u64)>;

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
    /// The timer that the goroutine is about to arm.
    RequestedTimer {
        goroutine: u64,
    },
    RequestedDeadline {
        goroutine: u64,
    },
}

#[derive(Clone, Copy)]
pub(super) struct GoTimer {
    start: WaitStart,
    real_start_time: u64,
    /// For a ticker, also the period.
    duration: u64,
    monotonic_deadline: u64,
    /// For a ticker, the duration of the skipped ticks that have not counted.
    skipped_duration: u64,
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
        instruction,
        has_stack_arguments,
        ..
    }) = breakpoints
        .iter()
        .find(|breakpoint| breakpoint.instruction.ip() + 1 == registers.rip)
    else {
        return Ok(false);
    };
    if function == TimerFunction::Send {
        [registers.rip] = tracee.read_words(registers.rsp).unwrap_or_default();
        registers.rsp += 8;
    } else if registers.eflags & CARRY_AND_ZERO_FLAGS != 0 {
        // The function starts again on a larger stack.
        registers.rip = instruction.near_branch_target();
        return tracee.set_registers(&registers).map(|()| true);
    } else if process.go_sends.is_blocking(tracee)
        || function == TimerFunction::ExpireOnProcessor && process.go_sends.has_other_sender(tracee)
    {
        // The thread stops here again.
        registers.rip = instruction.ip();
        return tracee.set_registers(&registers).map(|()| true);
    } else {
        registers.rip = instruction.next_ip();
    }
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
    let (goroutine, arguments) = if has_stack_arguments {
        (rcx, tracee.read_words(rsp + 8).unwrap_or_default())
    } else {
        (r14, [rax, rbx, rcx, rdi, rsi])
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
        let [first, second, third, fourth, fifth] = arguments;
        let now = read_clock(ClockId::Monotonic);
        // The thread has computed `when` from its latest reading, unless the goroutine was preempted.
        let reading = self
            .process
            .program
            .read_monotonic_reading(self.tracee)?
            .min(now);
        if function == TimerFunction::Start {
            let channel_address = read_timer_argument(self.tracee, first)?;
            self.process.go_sends.discard_channel(channel_address);
        }
        self.process.count_received_timers(self.tracee);
        let request_key = TimerKey::RequestedTimer { goroutine };
        let mut take_duration = |when: u64| {
            self.process
                .go_timers
                .remove(&request_key)
                .map_or(when.saturating_sub(reading), |request| request.duration)
        };
        match function {
            // (duration)
            TimerFunction::RequestTimer => self.arm_timer(request_key, 0, first),
            // (timer, duration)
            TimerFunction::RequestReset => self.arm_timer(request_key, 0, second),
            // (file, deadline time.Time, mode)
            TimerFunction::RequestDeadline => {
                let key = TimerKey::RequestedDeadline { goroutine };
                self.process.go_timers.remove(&key);
                let start_time = self.create_timer(0, 0).start.own_time;
                self.arm_timer(key, 0, decode_wall_time(second)?.saturating_sub(start_time));
            }
            // (duration)
            TimerFunction::Sleep if first as i64 > 0 => {
                self.arm_timer(TimerKey::Sleep { goroutine }, now + first, first);
            }
            TimerFunction::Sleep | TimerFunction::ServeTimers | TimerFunction::Modify => {}
            // (channel any, sequence, delay)
            TimerFunction::SendLate => self.process.go_sends.record_delay(self.tracee, fourth),
            // The result of `selectnbsend`.
            TimerFunction::Send => self.finish_send(first as u8 != 0)?,
            // (timer)
            TimerFunction::Stop => {
                let channel_address = read_timer_argument(self.tracee, first)?;
                self.process.go_sends.discard_stopped_timer(channel_address);
            }
            // (timer), before Go 1.23
            TimerFunction::Start => {
                let [_, when, period] = self.tracee.read_words(first)?;
                let duration = take_duration(when).max(period);
                self.arm_timer(TimerKey::Address(first), when, duration);
            }
            // (timer)
            TimerFunction::StartCallback => {
                let (key @ [_, when, _], period) = read_callback_key(self.tracee, first)?;
                let duration = take_duration(when).max(period);
                let timer = self.create_timer(when, duration);
                let callbacks = &mut self.process.go_callbacks;
                if callbacks.len() >= MAX_TIMER_COUNT {
                    callbacks.pop_last();
                }
                callbacks.insert(key, (timer, period));
            }
            TimerFunction::StopCallback => {
                let (key @ [argument, ..], period) = read_callback_key(self.tracee, first)?;
                let callbacks = &mut self.process.go_callbacks;
                // The runtime advances a ticker's `when` before the callback. No other has its channel.
                let first_key = if period == 0 { key } else { [argument, 0, 0] };
                callbacks
                    .extract_if(first_key..=key, |_, _| true)
                    .for_each(drop);
            }
            // (argument any, sequence)
            TimerFunction::RunCallback => self.run_callback(second, now)?,
            // (when, period, function, argument any)
            TimerFunction::Create => {
                let key = TimerKey::Created {
                    argument: fifth,
                    when: first,
                };
                let duration = take_duration(first).max(second);
                self.arm_timer(key, first, duration);
            }
            // (timer, when)
            TimerFunction::Reset => {
                let duration = take_duration(second);
                self.arm_timer(TimerKey::Address(first), second, duration);
            }
            // (processor, timer, now)
            TimerFunction::ExpireOnProcessor => self.run_timer(second, 8, third, now)?,
            // (timer, now). It is the third field of a `time.Timer`.
            TimerFunction::Expire => self.run_timer(first.wrapping_sub(16), 32, second, now)?,
            // (descriptor, duration, mode), where the mode is 'r', 'w' or their sum
            TimerFunction::SetDeadline | TimerFunction::SetAbsoluteDeadline => {
                let time = (second as i64).max(0) as u64;
                let (when, duration) = match function {
                    TimerFunction::SetDeadline => (now + time, time),
                    _ => (time, time.saturating_sub(reading)),
                };
                let request = self
                    .process
                    .go_timers
                    .remove(&TimerKey::RequestedDeadline { goroutine });
                let timer = GoTimer {
                    monotonic_deadline: when,
                    ..request.unwrap_or_else(|| self.create_timer(when, duration))
                };
                // The deadline has passed before the call, so the runtime arms no timer.
                if duration == 0 && timer.duration != 0 {
                    self.finish_wait(timer, round_duration(timer.duration));
                }
                for (is_read, other_mode) in [(true, b'w'), (false, b'r')] {
                    if third != u64::from(other_mode) {
                        self.insert_timer(
                            TimerKey::Deadline {
                                descriptor: first,
                                is_read,
                            },
                            timer,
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

    fn create_timer(&self, monotonic_deadline: u64, duration: u64) -> GoTimer {
        let mut start = self.process.clock.start_wait(self.file_time);
        start.own_time = start.own_time.max(self.process.timeout_end_time);
        GoTimer {
            start,
            real_start_time: read_clock(ClockId::Realtime),
            duration: (duration as i64).max(0) as u64,
            monotonic_deadline,
            skipped_duration: 0,
        }
    }

    fn arm_timer(&mut self, key: TimerKey, monotonic_deadline: u64, duration: u64) {
        self.insert_timer(key, self.create_timer(monotonic_deadline, duration));
    }

    fn insert_timer(&mut self, key: TimerKey, timer: GoTimer) {
        let timers = &mut self.process.go_timers;
        if timers.len() >= MAX_TIMER_COUNT {
            let mut times = Vec::from_iter(timers.values().map(|timer| timer.real_start_time));
            let median_time = *times.select_nth_unstable(MAX_TIMER_COUNT / 2).1;
            timers.retain(|_, timer| timer.real_start_time > median_time);
        }
        timers.insert(key, timer);
    }

    /// Handles the expiry of the `timer` at `address`, which the runtime has noticed at `run_time`.
    fn run_timer(&mut self, address: u64, when_offset: u64, run_time: u64, now: u64) -> Option<()> {
        // `testing/synctest` has a clock of its own, which starts in the year 2000.
        now.checked_sub(run_time)?;
        // From Go 1.25, a word that is 0 outside `testing/synctest` precedes `when`, which never is.
        let ([0, when, period, callback, _, argument] | [when, period, callback, _, argument, _]) =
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
        let (duration, next_timer) = match run_time.saturating_sub(when).checked_div(period) {
            Some(skipped_count) => {
                let (duration, next_timer) =
                    self.advance_ticker(timer, period, (skipped_count + 1) * period);
                (duration, Some(next_timer))
            }
            None => (round_duration(timer.duration), None),
        };
        let next_tick = next_timer.map(|timer| (address, timer.monotonic_deadline));
        let expiry = Expiry {
            timer,
            duration,
            next_tick,
        };
        if !self.is_observed_send(callback)
            || !self
                .process
                .go_sends
                .defer_expiry(self.tracee, argument, expiry)
        {
            self.finish_wait(timer, duration);
        }
        if let Some(timer) = next_timer {
            self.insert_timer(TimerKey::Address(address), self.restart_ticker(timer));
        }
        Some(())
    }

    /// Handles the expiry of the earliest timer whose callback has `argument`.
    fn run_callback(&mut self, argument: u64, now: u64) -> Option<()> {
        if let Some(timer) = self.process.go_timers.remove(&TimerKey::Sleep {
            goroutine: argument,
        }) {
            self.finish_wait(timer, round_duration(timer.duration));
            return Some(());
        }
        let due_keys = [argument, 0, 0]..=[argument, now, u64::MAX];
        let ([_, when, address], (timer, period)) = self
            .process
            .go_callbacks
            .extract_if(due_keys, |_, _| true)
            .next()?;
        if period == 0 {
            self.finish_wait(timer, round_duration(timer.duration));
            return Some(());
        }
        let (key @ [_, next_when, _], _) = read_callback_key(self.tracee, address)?;
        let duration = next_when
            .checked_sub(when)
            .filter(|duration| *duration <= (now - when).saturating_add(period))?;
        let (duration, next_timer) = self.advance_ticker(timer, period, duration);
        self.finish_wait(timer, duration);
        let next_timer = self.restart_ticker(next_timer);
        self.process.go_callbacks.insert(key, (next_timer, period));
        Some(())
    }

    /// Returns the logical duration of a tick that the next one follows after `real_duration`, and the timer of that.
    fn advance_ticker(&self, timer: GoTimer, period: u64, real_duration: u64) -> (u64, GoTimer) {
        let mut next_timer = self.create_timer(timer.monotonic_deadline + real_duration, period);
        let elapsed = next_timer
            .start
            .own_time
            .saturating_sub(timer.start.own_time);
        let max_duration = timer.skipped_duration + real_duration;
        let duration = if self.process.program.features.ignores_go_timer_lateness {
            compute_tick_duration(period, elapsed, max_duration)
        } else {
            real_duration
        };
        next_timer.start.own_time = timer.start.own_time + duration;
        next_timer.skipped_duration = max_duration.saturating_sub(duration);
        (duration, next_timer)
    }

    /// Returns `timer` with the shared time and the file time after the latest tick.
    fn restart_ticker(&self, mut timer: GoTimer) -> GoTimer {
        let own_time = timer.start.own_time;
        timer.start = self.process.clock.start_wait(self.file_time);
        timer.start.own_time = own_time;
        timer
    }

    /// Handles the return of `time.sendTime`. A tick that a full channel has dropped is a skipped one.
    fn finish_send(&mut self, has_succeeded: bool) -> Option<()> {
        let expiry = self
            .process
            .go_sends
            .finish_send(self.tracee, has_succeeded)?;
        let (address, deadline) = expiry.next_tick?;
        let timer = self
            .process
            .go_timers
            .get_mut(&TimerKey::Address(address))
            .filter(|timer| timer.monotonic_deadline == deadline)?;
        timer.start.own_time -= expiry.duration;
        timer.skipped_duration += expiry.duration;
        Some(())
    }

    /// Returns whether the closure at `address` is `time.sendTime`, and its returns have breakpoints.
    fn is_observed_send(&self, address: u64) -> bool {
        let breakpoints = self
            .process
            .program
            .get_go_breakpoints()
            .unwrap_or_default();
        self.tracee
            .read_words(address)
            .is_some_and(|[function_address]| {
                breakpoints.iter().any(|breakpoint| {
                    breakpoint.function == TimerFunction::Send
                        && breakpoint.function_address == function_address
                })
            })
    }

    fn finish_wait(&mut self, timer: GoTimer, duration: u64) {
        timer.finish_wait(self.process, self.tracee, duration);
    }
}

impl GoTimer {
    pub(super) fn get_end_time(self, duration: u64) -> u64 {
        self.start.own_time + duration
    }

    pub(super) fn finish_wait(self, process: &mut Process, tracee: Tracee, duration: u64) {
        let end_time = self.get_end_time(duration);
        process.timeout_end_time = process.timeout_end_time.max(end_time);
        process.clock.advance_own_time(end_time);
        if round_duration(self.duration) >= SECOND {
            process.clock.finish_sleep(self.start, duration);
            process.start_watch(tracee, self.real_start_time);
        }
    }
}

/// Returns the callback's argument of the timer at `address`, from Go 1.14 to 1.22.
fn read_timer_argument(tracee: Tracee, address: u64) -> Option<u64> {
    tracee
        .read_words::<6>(address)
        .map(|[.., argument]| argument)
}

/// Returns the key in [`GoCallbacks`] and the period of the timer at `address`.
fn read_callback_key(tracee: Tracee, address: u64) -> Option<([u64; 3], u64)> {
    // From Go 1.10, the index in the heap is the second word. It is -1 or far below any `when`.
    let ([
        _,
        ..=MAX_HEAP_INDEX | u64::MAX,
        when,
        period,
        _,
        _,
        argument,
    ]
    | [_, when, period, _, _, argument, _]) = tracee.read_words(address)?;
    Some(([argument, when, address], period))
}

/// Decodes the first word of a `time.Time`. Returns `None` unless the value has a monotonic reading.
fn decode_wall_time(word: u64) -> Option<u64> {
    const SECONDS_FROM_1885_TO_1970: u64 = 2_682_288_000;
    let seconds = (word.checked_sub(1 << 63)? >> 30).saturating_sub(SECONDS_FROM_1885_TO_1970);
    Some(seconds * SECOND + word % (1 << 30))
}

/// Returns the logical time between a tick and the previous one, since which the clock has advanced by
/// `elapsed`. A skipped tick counts only once the clock has passed it, because real lateness depends on
/// the machine's load. A few readings beyond a tick do not pass it.
fn compute_tick_duration(period: u64, elapsed: u64, max_duration: u64) -> u64 {
    let elapsed = elapsed.saturating_sub(MILLISECOND.min(period / 2));
    elapsed.min(max_duration).div_ceil(period).max(1) * period
}

/// A duration that a program computes from a deadline lacks the real time since it computed that.
/// Rounding at most doubles a duration, so that the short sleeps of a polling loop stay short.
fn round_duration(duration: u64) -> u64 {
    let unit = if duration > 90 * MILLISECOND { 10 } else { 1 };
    if duration > MILLISECOND / 2 {
        duration.next_multiple_of(unit * MILLISECOND)
    } else {
        duration
    }
}
