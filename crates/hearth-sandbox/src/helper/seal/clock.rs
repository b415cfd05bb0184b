//! The logical wall clock of one process. It performs no I/O; all times are nanoseconds since 1970.
//!
//! How often a program polls depends on the machine's speed, so the clock has two parts:
//!
//! - *Own time* is what the process reads. It advances with every sleep, timeout and reading, and
//!   ends with the process.
//! - *Shared time* is where the programs that it starts begin. A run of sleeps advances it only by
//!   the longest one, and not at all if the run turns out to be a polling loop, unless the clock is
//!   read in between.
//!
//! journal/logical-clock.md has the reasons and the rejected designs.

use super::file_clock::{MICROSECOND, MILLISECOND, SECOND, to_wall_time};

/// Roughly the real time between two readings of an interpreter, and that of starting a program.
pub(super) const READ_DURATION: u64 = 2 * MICROSECOND;
const START_DURATION: u64 = 2 * MILLISECOND;
/// A process that has read the clock this often and for this long, without any wait, may be
/// computing until a deadline. Its own time then advances with the real time, so that it ends.
const STALL_READ_COUNT: u64 = 32;
const STALL_TIMEOUT: u64 = 30 * SECOND;
/// A calibration loop takes fewer readings. It shows as this many successive rounds, each of which is
/// longer than the one before by about the same factor.
const CALIBRATION_ROUND_COUNT: u32 = 4;
/// Shorter waits count for this purpose only once they add up to a second.
const MIN_COUNTED_WAIT: u64 = MILLISECOND;

/// The clocks at the start of a wait, or at the fork of a child that may wait.
#[derive(Clone, Copy, Default)]
pub(super) struct WaitStart {
    pub own_time: u64,
    shared_time: u64,
    file_time: u64,
}

/// The real intervals between the readings of a process.
#[derive(Clone, Copy, Default)]
struct RoundGrowth {
    duration: u64,
    /// The latest round's duration in percent of the one before.
    percentage: u64,
    round_count: u32,
}

impl RoundGrowth {
    fn add_interval(&mut self, interval: u64) {
        // A short interval lies between two rounds.
        if interval < MILLISECOND.max(self.duration / 16) {
            return;
        }
        let percentage = interval.saturating_mul(100) / self.duration.max(1);
        let is_steady = percentage.max(self.percentage) / 2 < percentage.min(self.percentage);
        self.round_count = match percentage {
            ..140 => 0,
            _ if is_steady => self.round_count + 1,
            _ => 1,
        };
        self.duration = interval;
        self.percentage = percentage;
    }
}

#[derive(Clone, Default)]
pub(super) struct ProcessClock {
    pub detects_calibration_loops: bool,
    pub detects_stalls_between_short_waits: bool,
    /// The process dates files with its readings, in no fixed order. Rounding their times up again would
    /// move the file clock by an amount that depends on that order.
    pub has_exact_file_times: bool,
    /// The start of the program, or the time of the newest file that it has written or seen.
    base_time: u64,
    own_time: u64,
    shared_time: u64,
    /// The part of `shared_time` that some program has read, and that therefore stays.
    observed_time: u64,
    /// The file clock must reach this time before the process changes a file.
    due_file_time: u64,
    has_read: bool,
    has_slept: bool,
    has_slept_since_read: bool,
    /// The process has taken the time from a child's output, as in `$(date)`.
    is_timing_children: bool,
    /// The longest sleep of the process or of a child: of all, and of those outside polling loops.
    longest_sleep: u64,
    longest_deliberate_sleep: u64,
    /// The readings since the last wait: their number, and the monotonic times of the first and last.
    read_count: u64,
    first_read_time: u64,
    last_read_time: u64,
    growth: RoundGrowth,
    /// The sum of the waits that have not reset `read_count`.
    short_wait_time: u64,
}

impl ProcessClock {
    pub(super) fn copy_for_fork(&self) -> Self {
        Self {
            longest_sleep: 0,
            longest_deliberate_sleep: 0,
            ..self.clone()
        }
    }

    pub(super) fn start_program(&mut self, file_time: u64) {
        *self = Self {
            base_time: to_wall_time(file_time),
            has_exact_file_times: false,
            own_time: 0,
            has_read: false,
            has_slept: false,
            has_slept_since_read: false,
            is_timing_children: false,
            // The program's sleeps follow those before its start.
            observed_time: self.shared_time,
            read_count: 0,
            ..*self
        };
    }

    /// Returns the time without advancing it. Waits add up only once the process measures them.
    pub(super) fn get_time(&self) -> u64 {
        let start_time = self.base_time.max(self.shared_time);
        if self.has_read {
            self.own_time.max(start_time)
        } else {
            start_time + START_DURATION
        }
    }

    /// Returns a reading, which is later than every earlier one of the process.
    pub(super) fn read_time(&mut self, monotonic_time: u64) -> u64 {
        if self.read_count == 0 {
            self.first_read_time = monotonic_time;
            self.last_read_time = monotonic_time;
            self.growth = RoundGrowth::default();
        }
        self.read_count += 1;
        let interval = monotonic_time - std::mem::replace(&mut self.last_read_time, monotonic_time);
        if self.detects_calibration_loops {
            self.growth.add_interval(interval);
        }
        let is_stalled = (self.read_count > STALL_READ_COUNT
            || self.growth.round_count >= CALIBRATION_ROUND_COUNT)
            && monotonic_time - self.first_read_time > STALL_TIMEOUT;
        self.own_time = self.get_time() + if is_stalled { interval } else { READ_DURATION };
        self.has_read = true;
        if std::mem::take(&mut self.has_slept_since_read) {
            self.observe_time(self.own_time);
        }
        self.own_time
    }

    /// Returns whether the readings come so fast that each should not cost a stop.
    pub(super) fn is_read_often(&self) -> bool {
        self.read_count > 8
            && self.last_read_time - self.first_read_time < self.read_count * MILLISECOND
    }

    /// Accounts for the readings up to `last_reading` that the stub has returned.
    pub(super) fn add_readings(&mut self, last_reading: u64) {
        self.read_count += last_reading.saturating_sub(self.own_time) / READ_DURATION;
        self.own_time = self.own_time.max(last_reading);
    }

    fn observe_time(&mut self, time: u64) {
        if self.shared_time > self.observed_time {
            self.due_file_time = self.due_file_time.max(time);
        }
        self.shared_time = self.shared_time.max(time);
        self.observed_time = self.observed_time.max(time);
    }

    pub(super) fn observe_file_time(&mut self, file_time: u64) {
        self.base_time = self.base_time.max(if self.has_exact_file_times {
            file_time
        } else {
            to_wall_time(file_time)
        });
    }

    pub(super) fn get_due_file_time(&self) -> u64 {
        self.due_file_time
    }

    pub(super) fn start_wait(&self, file_time: u64) -> WaitStart {
        let shared_time = if self.is_timing_children {
            self.shared_time
        } else {
            self.observed_time
        };
        WaitStart {
            own_time: self.get_time(),
            shared_time: shared_time.max(self.base_time),
            file_time: file_time / MICROSECOND * MICROSECOND,
        }
    }

    /// Like [`Self::start_wait`], for a child, whose clock starts after every existing file.
    pub(super) fn start_child(&self, file_time: u64) -> WaitStart {
        let start = self.start_wait(file_time);
        WaitStart {
            shared_time: start.shared_time.max(to_wall_time(file_time)),
            ..start
        }
    }

    /// Accounts for an expired timeout or timer.
    pub(super) fn advance_own_time(&mut self, time: u64) {
        if time > self.own_time {
            let duration = time - std::mem::replace(&mut self.own_time, time);
            self.short_wait_time += duration.min(SECOND);
            if !self.detects_stalls_between_short_waits
                || duration >= MIN_COUNTED_WAIT
                || self.short_wait_time >= SECOND
            {
                self.read_count = 0;
                self.short_wait_time = 0;
            }
        }
    }

    pub(super) fn finish_sleep(&mut self, start: WaitStart, duration: u64) {
        self.has_slept = true;
        self.has_slept_since_read = true;
        self.add_sleep(start, duration, duration);
    }

    /// To its parent, a child is one sleep, as long as the child's longest.
    pub(super) fn finish_child(&mut self, start: WaitStart, child: &Self) {
        if child.longest_sleep > 0 {
            self.add_sleep(start, child.longest_sleep, child.longest_deliberate_sleep);
        }
    }

    fn add_sleep(&mut self, start: WaitStart, duration: u64, deliberate_duration: u64) {
        self.advance_own_time(start.own_time + duration);
        self.longest_sleep = self.longest_sleep.max(duration);
        if deliberate_duration == 0 {
            return;
        }
        self.longest_deliberate_sleep = self.longest_deliberate_sleep.max(deliberate_duration);
        self.shared_time = self
            .shared_time
            .max(start.shared_time + deliberate_duration);
        // Short sleeps are mostly polls, and must not add up to seconds in the times of files.
        let file_duration = match deliberate_duration {
            SECOND.. => deliberate_duration / SECOND * SECOND,
            _ => deliberate_duration.min(MILLISECOND),
        };
        self.due_file_time = self.due_file_time.max(start.file_time + file_duration);
    }

    /// Discards the latest sleeps, because the process has found what it was polling for.
    pub(super) fn finish_poll(&mut self) {
        if !self.is_timing_children {
            self.shared_time = self.observed_time;
        }
        self.observed_time = self.shared_time;
        self.due_file_time = 0;
        self.longest_deliberate_sleep = 0;
        self.has_slept_since_read = false;
    }

    /// Returns whether the program has read the clock and never slept, as `date` does.
    pub(super) fn has_only_read(&self) -> bool {
        self.has_read && !self.has_slept
    }

    /// Takes over the time that `child` has printed: to this process if `is_captured`, and otherwise
    /// to a file or the log.
    pub(super) fn accept_report(&mut self, child: &Self, is_captured: bool) {
        self.is_timing_children |= is_captured;
        self.observe_time(if is_captured {
            child.own_time
        } else {
            child.shared_time
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_version_2_lets_a_short_sleep_hide_a_stall() {
        for detects_stalls_between_short_waits in [false, true] {
            let mut clock = ProcessClock {
                detects_stalls_between_short_waits,
                ..ProcessClock::default()
            };
            let deadline = clock.read_time(0) + 2 * SECOND;
            let has_ended = (1..4000).any(|index| {
                clock.finish_sleep(clock.start_wait(0), MICROSECOND);
                clock.read_time(index * 10 * MILLISECOND) >= deadline
            });
            assert_eq!(has_ended, detects_stalls_between_short_waits);
        }
    }

    #[test]
    fn only_steadily_growing_rounds_get_the_real_rate_after_few_readings() {
        let has_real_rate = |rounds_ms: &[u64]| {
            let mut clock = ProcessClock {
                detects_calibration_loops: true,
                ..ProcessClock::default()
            };
            let mut now = SECOND;
            rounds_ms.iter().any(|round_ms| {
                let start = clock.read_time(now + MICROSECOND);
                now += round_ms * MILLISECOND;
                clock.read_time(now) - start > READ_DURATION
            })
        };
        assert!(has_real_rate(&[500, 1100, 1900, 4000, 8500, 16_000]));
        assert!(has_real_rate(&[10, 100, 1000, 10_000, 100_000]));
        assert!(!has_real_rate(&[10, 20, 40, 80, 160, 320]));
        assert!(!has_real_rate(&[20, 100, 2000, 4000, 90_000]));
        assert!(!has_real_rate(&[20_000; 12]));
    }

    #[test]
    fn computation_until_a_deadline_ends_after_the_stall_timeout() {
        let mut clock = ProcessClock::default();
        let deadline = clock.read_time(0) + SECOND;
        let monotonic_times = (1..).map(|index| index * 100 * MILLISECOND);
        let end_time = monotonic_times
            .take(1000)
            .find(|time| clock.read_time(*time) >= deadline);
        assert_eq!(end_time, Some(STALL_TIMEOUT + SECOND));
    }
}
