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
use super::stub::{LATEST_FILE_TIME_ADDRESS, MONOTONIC_READINGS_ADDRESS};

/// The results with which the kernel reports an interrupted call to a tracer.
const RESTART_RESULTS: std::ops::RangeInclusive<i64> = -516..=-512;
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
    /// The latest wall clock deadline and its real time, which a repeated wait must keep.
    translated_deadline: (u64, u64),
    /// The logical time at which `translated_deadline` was computed.
    translation_time: u64,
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

    pub(super) fn apply_to_clock(&mut self, clock: &mut ProcessClock) {
        clock.advance_own_time(self.end_time);
        if let Some(wait) = self.long_timeout.take() {
            clock.finish_sleep(wait.start, wait.duration);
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
        let monotonic_time = read_clock(ClockId::Monotonic);
        if let Some([file_time]) = self.tracee.read_words(LATEST_FILE_TIME_ADDRESS) {
            (process.clock).observe_file_time(file_time.min(self.shared.file_clock.get_time()));
        }
        self.task.waits.apply_to_clock(&mut process.clock);
        (process.clock).advance_own_time(process.timers.get_latest_expiry(monotonic_time));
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
        time
    }

    /// Returns `None` if the call has no valid timeout, so that the kernel alone handles it.
    pub(super) fn start_wait(&mut self) -> Option<Disposition> {
        let [first, second, ..] = self.get_arguments();
        let socket_timeout = (!self.shared.is_version_2)
            .then(|| self.read_socket_timeout())
            .flatten();
        let (is_sleep, is_absolute, expiry_error) = match self.number {
            _ if socket_timeout.is_some() => (false, false, libc::EAGAIN),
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
        let start = self.get_wait_start();
        let duration = match find_index(POINTER_TIMEOUTS) {
            Some(index) if is_absolute => self.translate_deadline::<2>(index, start.own_time)?.0,
            Some(index) => {
                let [seconds, fraction] = self.tracee.read_words(self.get_arguments()[index])?;
                let is_timeval = self.number == libc::SYS_select;
                decode_time(seconds, fraction, if is_timeval { MICROSECOND } else { 1 })?
            }
            None if let Some(timeout) = socket_timeout => {
                to_nanoseconds(timeout.as_secs(), timeout.subsec_nanos().into())
                    .next_multiple_of(SOCKET_TIMEOUT_ROUNDING)
            }
            None => {
                let milliseconds = self.get_arguments()[find_index(MILLISECOND_TIMEOUTS)?] as i32;
                // Go rounds the time until its next timer down.
                let rounding = u64::from(self.task.process.borrow().program.is_go());
                (u64::try_from(milliseconds).ok()? + rounding) * MILLISECOND
            }
        };
        if duration == 0 && !is_absolute {
            return None;
        }
        Some(Disposition::RunUntilExit(Completion::Wait(Wait {
            call: self.number,
            start,
            duration,
            real_start_time: read_clock(ClockId::Realtime),
            is_sleep,
            expiry_result: -i64::from(expiry_error),
        })))
    }

    pub(super) fn finish_wait(&mut self, wait: Wait, result: i64) {
        let (waits, mut process) = (&mut self.task.waits, self.task.process.borrow_mut());
        waits.monotonic_end_time = read_clock(ClockId::Monotonic);
        let mut elapsed = wait.duration;
        if RESTART_RESULTS.contains(&result) || result == -i64::from(libc::EINTR) {
            // The program may wait again for the remainder, and then expects the sum.
            let real_elapsed = read_clock(ClockId::Realtime).saturating_sub(wait.real_start_time);
            elapsed = elapsed.min(real_elapsed);
            waits.interrupted_wait = Some(wait);
        } else if result != wait.expiry_result || elapsed == 0 {
            return;
        } else if wait.is_sleep || elapsed >= SECOND {
            match wait.is_sleep {
                true => process.clock.finish_sleep(wait.start, elapsed),
                false => waits.long_timeout = Some(wait),
            }
            process.start_watch(wait.real_start_time);
        }
        waits.end_time = waits.end_time.max(wait.start.own_time + elapsed);
        process.timeout_end_time = process.timeout_end_time.max(waits.end_time);
        if process.program.is_go() {
            // The goroutine that waited may continue on any thread.
            waits.apply_to_clock(&mut process.clock);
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
        let alarm_key = (libc::SYS_alarm, 0);
        let (key, (interval, duration)) = match self.number {
            libc::SYS_alarm => (alarm_key, (0, u64::from(first as u32) * SECOND)),
            libc::SYS_setitimer => (alarm_key, read_setting(second, MICROSECOND)?),
            _ => {
                let (interval, mut duration) = read_setting(third, 1)?;
                if duration != 0 && second as i32 & libc::TIMER_ABSTIME != 0 {
                    let durations = self.translate_deadline::<4>(2, start_time)?;
                    (duration, real_duration) = (durations.0.max(1), Some(durations.1));
                }
                ((self.number, first), (interval, duration))
            }
        };
        let process = &mut *self.task.process.borrow_mut();
        (process.clock).advance_own_time(process.timers.get_latest_expiry(monotonic_time));
        let timer = Timer {
            monotonic_deadline: monotonic_time + real_duration.unwrap_or(duration),
            logical_deadline: start_time + duration,
            interval,
        };
        match duration {
            0 => process.timers.0.remove(&key),
            _ => process.timers.0.insert(key, timer),
        };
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
    ) -> Option<(u64, u64)> {
        let mut words: [u64; WORD_COUNT] = self.tracee.read_words(self.get_arguments()[index])?;
        let [seconds, nanoseconds] = words.last_chunk_mut()?;
        let deadline = decode_time(*seconds, *nanoseconds, 1)?;
        if deadline < MIN_WALL_TIME {
            let now = read_clock(ClockId::Monotonic);
            let address = MONOTONIC_READINGS_ADDRESS + u64::from(self.tracee.0 as u8) * 8;
            let [reading] = self.tracee.read_words(address)?;
            let is_current = (self.task.waits.monotonic_end_time + 1..now).contains(&reading);
            let duration = deadline.saturating_sub(if is_current { reading } else { now });
            let real_duration = deadline.saturating_sub(now);
            return Some((duration.next_multiple_of(MILLISECOND), real_duration));
        }
        let (duration, now) = (
            deadline.saturating_sub(start_time),
            read_clock(ClockId::Realtime),
        );
        let waits = &mut self.task.waits;
        // A program that rounds its readings computes an equal deadline from a later one.
        let is_recomputed = !self.shared.is_version_2
            && waits.translation_time != start_time
            && deadline.is_multiple_of(MILLISECOND);
        if waits.translated_deadline.0 != deadline || is_recomputed {
            (waits.translated_deadline, waits.translation_time) =
                ((deadline, now + duration), start_time);
        }
        let real_deadline = waits.translated_deadline.1;
        (*seconds, *nanoseconds) = (real_deadline / SECOND, real_deadline % SECOND);
        self.replace_argument(index, &words)?;
        let real_duration = real_deadline.saturating_sub(now);
        Some((duration.next_multiple_of(MILLISECOND), real_duration))
    }
}

/// Returns `None` for a value that the kernel rejects. `unit` is that of `fraction`, in nanoseconds.
pub(super) fn decode_time(seconds: u64, fraction: u64, unit: u64) -> Option<u64> {
    (seconds as i64 >= 0 && fraction < SECOND / unit)
        .then(|| to_nanoseconds(seconds, fraction * unit))
}
