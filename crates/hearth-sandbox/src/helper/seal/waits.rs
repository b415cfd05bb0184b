//! Connects the calls that read the wall clock, wait or set timers to the logical clock.
//!
//! Every wait lasts its real duration. The clock advances by the requested duration, and only if the
//! wait expires.

use std::collections::HashMap;
use std::time::Duration;

use libc::c_long;
use rustix::time::ClockId;

use super::clock::{ProcessClock, WaitStart};
use super::emulate::{Call, Completion, Disposition};
use super::file_clock::{MICROSECOND, MILLISECOND, SECOND, read_clock, to_nanoseconds};
use super::go_timers::has_timer_goroutine;
use super::process::{Process, Task};
use super::stub::LATEST_FILE_TIME_OFFSET;

/// The results with which the kernel reports an interrupted call to a tracer.
pub(super) const RESTART_RESULTS: std::ops::RangeInclusive<i64> = -516..=-512;
/// No monotonic clock reaches the earliest epoch, so a deadline's value identifies its clock.
const MIN_WALL_TIME: u64 = hearth_core::MIN_EPOCH * SECOND;
/// The kernel rounds a socket's timeout up to its tick. This is a multiple of every usual tick.
const SOCKET_TIMEOUT_ROUNDING: u64 = 20 * MILLISECOND;

/// The calls with a timeout in a `timespec` or `timeval`, and the index of that argument.
pub(in crate::helper) const POINTER_TIMEOUTS: &[(c_long, usize)] = &[
    (libc::SYS_futex, 3),
    (libc::SYS_nanosleep, 0),
    (libc::SYS_clock_nanosleep, 2),
    (libc::SYS_select, 4),
    (libc::SYS_pselect6, 4),
    (libc::SYS_ppoll, 2),
    (libc::SYS_rt_sigtimedwait, 2),
    (libc::SYS_semtimedop, 3),
    (libc::SYS_mq_timedsend, 4),
    (libc::SYS_mq_timedreceive, 4),
];
/// The same for a timeout in milliseconds.
pub(in crate::helper) const MILLISECOND_TIMEOUTS: &[(c_long, usize)] = &[
    (libc::SYS_poll, 2),
    (libc::SYS_epoll_wait, 3),
    (libc::SYS_epoll_pwait, 3),
];

#[derive(Clone, Copy)]
pub(super) struct Wait {
    call: c_long,
    start: WaitStart,
    duration: u64,
    real_start_time: u64,
    /// The call waits for nothing but the time.
    is_sleep: bool,
    /// What the call returns when the time is up.
    expiry_result: i64,
    pub is_socket_call: bool,
    wall_deadline: Option<WallDeadline>,
}

struct TranslatedDeadline {
    duration: u64,
    real_duration: u64,
    wall_deadline: Option<WallDeadline>,
}

#[derive(Clone, Copy)]
struct WallDeadline {
    /// The thread has waited for an equal deadline before, and this wait has the whole duration again.
    is_renewed: bool,
}

/// Whether a timeout expires depends on the machine's speed, and runtimes have threads that time out
/// all the time. So timeouts count only once their own thread reads the clock, forks or writes.
#[derive(Default)]
pub(super) struct ThreadWaits {
    end_time: u64,
    /// The latest expired timeout of a second or more, which is how Java and others sleep.
    long_timeout: Option<Wait>,
    /// The wait that `restart_syscall` would continue.
    interrupted_wait: Option<Wait>,
    /// The logical time at which `interrupted_wait` ends if the program sees the interruption.
    interruption_time: Option<u64>,
    /// The latest wall clock deadline and its real time, which a repeated wait must keep.
    translated_deadline: (u64, u64),
    /// The logical time at which `translated_deadline` was computed.
    translation_time: u64,
    /// The real duration of all waits for `translated_deadline`.
    deadline_wait_duration: u64,
    /// The monotonic time at which the latest wait ended.
    monotonic_end_time: u64,
}

impl ThreadWaits {
    pub(super) fn find_interrupted_wait(&self, call: c_long) -> Option<Wait> {
        self.interrupted_wait.filter(|wait| wait.call == call)
    }

    pub(super) fn measure_interrupted_wait(&self, call: c_long) -> Duration {
        Duration::from_nanos(self.find_interrupted_wait(call).map_or(0, |wait| {
            read_clock(ClockId::Realtime).saturating_sub(wait.real_start_time)
        }))
    }

    pub(super) fn has_uncounted_wait(&self) -> bool {
        self.interruption_time.is_some()
    }

    /// Accounts for a wait for `translated_deadline` that has ended early.
    ///
    /// A loop that computes `time(NULL) + 2` before each wait makes the same calls as one that keeps its
    /// deadline and reads the clock. The first needs the whole duration each time, and the second must
    /// end. So the clock moves to the deadline once the waits add up to it, as it has on Linux.
    fn add_deadline_wait(&mut self, process: &mut Process, real_duration: u64, is_renewed: bool) {
        self.deadline_wait_duration += real_duration;
        let deadline = self.translated_deadline.0;
        if is_renewed && self.translation_time + self.deadline_wait_duration >= deadline {
            self.advance_end_time(process, deadline);
        }
    }

    fn advance_end_time(&mut self, process: &mut Process, time: u64) {
        self.end_time = self.end_time.max(time);
        process.timeout_end_time = process.timeout_end_time.max(self.end_time);
        if process.program.is_go() {
            // The goroutine that waited may continue on any thread.
            self.apply_to_clock(&mut process.clock);
        }
    }

    pub(super) fn apply_to_clock(&mut self, clock: &mut ProcessClock) {
        clock.advance_own_time(self.end_time);
        if let Some(wait) = self.long_timeout.take() {
            clock.finish_sleep(wait.start, wait.duration);
        }
    }
}

impl Task {
    /// Call it when the program sees an interruption. It may wait again for the remainder, and then
    /// expects the sum.
    pub(super) fn count_interrupted_wait(&mut self) {
        if let Some(time) = self.waits.interruption_time.take() {
            let process = &mut self.process.borrow_mut();
            process.revoke_readings();
            self.waits.advance_end_time(process, time);
        }
    }
}

/// The armed timers of a process, by the call that arms them and its first argument.
#[derive(Default)]
pub(super) struct Timers(HashMap<(c_long, u64), Timer>);

struct Timer {
    monotonic_deadline: u64,
    logical_deadline: u64,
    interval: u64,
    /// The monotonic time at which it was armed, if its deadline is on the wall clock.
    wall_wait_start: Option<u64>,
}

impl Timers {
    /// Returns the logical time of the latest expiry, or 0.
    fn get_latest_expiry(&self, monotonic_time: u64) -> u64 {
        let expiries = self.0.values().filter_map(|timer| {
            let overrun = monotonic_time.checked_sub(timer.monotonic_deadline)?;
            let period_count = overrun.checked_div(timer.interval).unwrap_or(0);
            Some(timer.logical_deadline + period_count * timer.interval)
        });
        expiries.max().unwrap_or(0)
    }
}

impl Call<'_, '_> {
    pub(super) fn read_wall_clock(&mut self) -> u64 {
        let process = &mut *self.task.process.borrow_mut();
        if let Some(time) = process.go_sends.get_sent_time(self.tracee) {
            return time.max(process.clock.get_time());
        }
        let monotonic_time = read_clock(ClockId::Monotonic);
        let address = process
            .program
            .get_variable_address(LATEST_FILE_TIME_OFFSET);
        if let Some([file_time]) = self.tracee.read_words(address) {
            process
                .clock
                .observe_file_time(file_time.min(self.shared.file_clock.get_time()));
        }
        self.task.waits.apply_to_clock(&mut process.clock);
        process
            .clock
            .advance_own_time(process.timers.get_latest_expiry(monotonic_time));
        let had_only_read = process.clock.has_only_read();
        let time = process.clock.read_time(monotonic_time);
        if process.clock.has_only_read() && !had_only_read {
            process.find_output_reader();
        }
        if process
            .timers
            .0
            .values()
            .all(|timer| timer.interval == 0 && timer.logical_deadline <= time)
        {
            process.grant_readings(time);
        }
        time + process.go_sends.take_delay(self.tracee)
    }

    /// Returns whether Go's scheduler makes the call, while [`super::go_timers`] sees the program's waits.
    fn is_go_runtime_wait(&self) -> bool {
        let process = self.task.process.borrow();
        let Some(breakpoints) = process.program.get_go_breakpoints() else {
            return false;
        };
        match self.number {
            libc::SYS_futex => {
                self.get_arguments()[1] as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT
            }
            // `syscall.Nanosleep` has a return address there.
            libc::SYS_nanosleep => self.get_arguments()[0] == self.get_stack_pointer(),
            // Before Go 1.11, the scheduler sleeps with these.
            libc::SYS_select | libc::SYS_pselect6 => {
                has_timer_goroutine(breakpoints)
                    && self.get_arguments() == [0, 0, 0, 0, self.get_stack_pointer()]
            }
            number => number == libc::SYS_epoll_pwait,
        }
    }

    /// Returns `None` if the call has no valid timeout, so that the kernel alone handles it.
    pub(super) fn start_wait(&mut self) -> Option<Disposition> {
        let [first, second, ..] = self.get_arguments();
        if self.is_go_runtime_wait() {
            return None;
        }
        // The kernel is restarting the call after an ignored signal.
        let restarted_wait = self
            .task
            .waits
            .interruption_time
            .take()
            .and_then(|_| self.task.waits.find_interrupted_wait(self.number));
        let socket_timeout = self
            .shared
            .features
            .counts_socket_timeouts
            .then(|| self.read_socket_timeout())
            .flatten();
        let (is_sleep, is_absolute, expiry_error) = match self.number {
            _ if let Some(timeout) = socket_timeout => (false, false, timeout.expiry_error),
            libc::SYS_restart_syscall => {
                let wait = self.task.waits.interrupted_wait.take()?;
                return Some(Disposition::RunUntilExit(Completion::Wait(wait)));
            }
            libc::SYS_nanosleep => (true, false, 0),
            libc::SYS_clock_nanosleep => (true, second as i32 & libc::TIMER_ABSTIME != 0, 0),
            libc::SYS_select | libc::SYS_pselect6 => (first as i32 == 0, false, 0),
            libc::SYS_poll | libc::SYS_ppoll => (second as i32 == 0, false, 0),
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait => (false, false, 0),
            libc::SYS_rt_sigtimedwait | libc::SYS_semtimedop => (false, false, libc::EAGAIN),
            libc::SYS_mq_timedsend | libc::SYS_mq_timedreceive => (false, true, libc::ETIMEDOUT),
            libc::SYS_futex => match second as i32 & libc::FUTEX_CMD_MASK {
                libc::FUTEX_WAIT => (false, false, libc::ETIMEDOUT),
                libc::FUTEX_WAIT_BITSET
                | libc::FUTEX_WAIT_REQUEUE_PI
                | libc::FUTEX_LOCK_PI
                | libc::FUTEX_LOCK_PI2 => (false, true, libc::ETIMEDOUT),
                _ => return None,
            },
            _ => return None,
        };
        let find_index = |calls: &[(c_long, usize)]| {
            let entry = calls.iter().find(|(call, _)| *call == self.number);
            entry.map(|(_, index)| *index)
        };
        let start = restarted_wait.map_or_else(|| self.get_wait_start(), |wait| wait.start);
        let mut wall_deadline = None;
        let duration = match find_index(POINTER_TIMEOUTS) {
            Some(index) if is_absolute => {
                let deadline = self.translate_deadline::<2>(index, start.own_time)?;
                wall_deadline = deadline.wall_deadline;
                deadline.duration
            }
            Some(index) => {
                let [seconds, fraction] = self.tracee.read_words(self.get_arguments()[index])?;
                let is_timeval = self.number == libc::SYS_select;
                decode_time(seconds, fraction, if is_timeval { MICROSECOND } else { 1 })?
            }
            None if let Some(timeout) = socket_timeout => to_nanoseconds(
                timeout.duration.as_secs(),
                timeout.duration.subsec_nanos().into(),
            )
            .next_multiple_of(SOCKET_TIMEOUT_ROUNDING),
            None => {
                let milliseconds = self.get_arguments()[find_index(MILLISECOND_TIMEOUTS)?] as i32;
                // Go rounds the time until its next timer down.
                let rounding = u64::from(self.task.process.borrow().program.is_go());
                (u64::try_from(milliseconds).ok()? + rounding) * MILLISECOND
            }
        };
        let wait = restarted_wait.or((duration != 0 || is_absolute).then_some(Wait {
            call: self.number,
            start,
            duration,
            real_start_time: read_clock(ClockId::Realtime),
            is_sleep,
            expiry_result: -i64::from(expiry_error),
            is_socket_call: socket_timeout.is_some(),
            wall_deadline,
        }))?;
        Some(Disposition::RunUntilExit(Completion::Wait(wait)))
    }

    pub(super) fn finish_wait(&mut self, wait: Wait, result: i64) {
        let (waits, mut process) = (&mut self.task.waits, self.task.process.borrow_mut());
        waits.monotonic_end_time = read_clock(ClockId::Monotonic);
        waits.interruption_time = None;
        let real_duration = read_clock(ClockId::Realtime).saturating_sub(wait.real_start_time);
        if RESTART_RESULTS.contains(&result) || result == -i64::from(libc::EINTR) {
            waits.interrupted_wait = Some(wait);
            let time = wait.start.own_time + wait.duration.min(real_duration);
            if !self.shared.features.restores_signal_rules {
                waits.advance_end_time(&mut process, time);
            } else if !wait.is_socket_call {
                // A program repeats a socket call with the whole timeout, and expects no sum.
                waits.interruption_time = Some(time);
            }
        } else if result != wait.expiry_result {
            if let Some(deadline) = wait.wall_deadline {
                waits.add_deadline_wait(&mut process, real_duration, deadline.is_renewed);
            }
        } else if wait.duration != 0 {
            if wait.is_sleep || wait.duration >= SECOND {
                if wait.is_sleep {
                    process.clock.finish_sleep(wait.start, wait.duration)
                } else {
                    waits.long_timeout = Some(wait)
                }
                process.start_watch(self.tracee, wait.real_start_time);
            }
            waits.advance_end_time(&mut process, wait.start.own_time + wait.duration);
        }
    }

    /// Discards the thread's latest sleeps, because it has found what it was polling for.
    pub(super) fn finish_poll(&mut self) {
        self.task.waits.long_timeout = None;
        self.task.process.borrow_mut().finish_poll();
    }

    /// Returns `None` if the kernel can run the call as it is.
    pub(super) fn set_timer(&mut self) -> Option<Disposition> {
        let [first, second, third, ..] = self.get_arguments();
        let start_time = self.get_wait_start().own_time;
        let read_setting = |address, unit| {
            let [interval_seconds, interval_fraction, seconds, fraction] =
                self.tracee.read_words(address)?;
            let interval = decode_time(interval_seconds, interval_fraction, unit)?;
            Some((interval, decode_time(seconds, fraction, unit)?))
        };
        let monotonic_time = read_clock(ClockId::Monotonic);
        let mut real_duration = None;
        let mut wall_deadline = None;
        let alarm_key = (libc::SYS_alarm, 0);
        let (key, (interval, duration)) = match self.number {
            libc::SYS_alarm => (alarm_key, (0, u64::from(first as u32) * SECOND)),
            libc::SYS_setitimer => (alarm_key, read_setting(second, MICROSECOND)?),
            _ => {
                let (interval, mut duration) = read_setting(third, 1)?;
                if duration != 0 && second as i32 & libc::TIMER_ABSTIME != 0 {
                    let deadline = self.translate_deadline::<4>(2, start_time)?;
                    duration = deadline.duration.max(1);
                    real_duration = Some(deadline.real_duration);
                    wall_deadline = deadline.wall_deadline;
                }
                ((self.number, first), (interval, duration))
            }
        };
        let process = &mut *self.task.process.borrow_mut();
        process
            .clock
            .advance_own_time(process.timers.get_latest_expiry(monotonic_time));
        let timer = Timer {
            monotonic_deadline: monotonic_time + real_duration.unwrap_or(duration),
            logical_deadline: start_time + duration,
            interval,
            wall_wait_start: wall_deadline.map(|_| monotonic_time),
        };
        let previous_timer = match duration {
            0 => process.timers.0.remove(&key),
            _ => process.timers.0.insert(key, timer),
        };
        if let Some(WallDeadline { is_renewed: true }) = wall_deadline
            && let Some(start) = previous_timer.and_then(|timer| timer.wall_wait_start)
        {
            self.task
                .waits
                .add_deadline_wait(process, monotonic_time - start, true);
        }
        real_duration.map(|_| Disposition::RunUntilExit(Completion::RestoreArguments))
    }

    fn get_wait_start(&self) -> WaitStart {
        let file_time = self.shared.file_clock.get_time();
        let mut start = self.task.process.borrow().clock.start_wait(file_time);
        start.own_time = start.own_time.max(self.task.waits.end_time);
        start
    }

    /// Returns the logical and the real duration until the deadline that ends the `WORD_COUNT` words
    /// at argument `index`. For a deadline on the wall clock, it replaces the argument with a copy
    /// that has the real time, because the logical one has long passed.
    fn translate_deadline<const WORD_COUNT: usize>(
        &mut self,
        index: usize,
        start_time: u64,
    ) -> Option<TranslatedDeadline> {
        let mut words: [u64; WORD_COUNT] = self.tracee.read_words(self.get_arguments()[index])?;
        let [seconds, nanoseconds] = words.last_chunk_mut()?;
        let deadline = decode_time(*seconds, *nanoseconds, 1)?;
        if deadline < MIN_WALL_TIME {
            let now = read_clock(ClockId::Monotonic);
            let reading = self
                .task
                .process
                .borrow()
                .program
                .read_monotonic_reading(self.tracee)?;
            let is_current = (self.task.waits.monotonic_end_time + 1..now).contains(&reading);
            let duration = deadline.saturating_sub(if is_current { reading } else { now });
            return Some(TranslatedDeadline {
                duration: duration.next_multiple_of(MILLISECOND),
                real_duration: deadline.saturating_sub(now),
                wall_deadline: None,
            });
        }
        let duration = deadline.saturating_sub(start_time);
        let now = read_clock(ClockId::Realtime);
        let waits = &mut self.task.waits;
        let is_repeated = waits.translated_deadline.0 == deadline;
        if !is_repeated {
            waits.translated_deadline = (deadline, 0);
            waits.deadline_wait_duration = 0;
        }
        // A program that rounds its readings computes an equal deadline from a later one.
        let is_renewed = is_repeated
            && self.shared.features.renews_repeated_deadlines
            && waits.translation_time != start_time
            && deadline.is_multiple_of(MILLISECOND);
        if !is_repeated || is_renewed {
            // The clock can move to the deadline just after the program has computed it again.
            waits.translated_deadline.1 = waits.translated_deadline.1.max(now + duration);
            waits.translation_time = start_time;
        }
        let real_deadline = waits.translated_deadline.1;
        *seconds = real_deadline / SECOND;
        *nanoseconds = real_deadline % SECOND;
        self.replace_argument(index, &words)?;
        Some(TranslatedDeadline {
            duration: duration.next_multiple_of(MILLISECOND),
            real_duration: real_deadline.saturating_sub(now),
            wall_deadline: Some(WallDeadline { is_renewed }),
        })
    }
}

/// Returns `None` for a value that the kernel rejects. `unit` is that of `fraction`, in nanoseconds.
pub(super) fn decode_time(seconds: u64, fraction: u64, unit: u64) -> Option<u64> {
    (seconds as i64 >= 0 && fraction < SECOND / unit)
        .then(|| to_nanoseconds(seconds, fraction * unit))
}
