//! Limits the rate of small Raft commands.
//!
//! A commit costs the five replicas about 5 ms of CPU however little it carries, and wakes every
//! follower of the log. An idle leader therefore proposes at once, and a busy one waits briefly for
//! more submissions (journal/log-group-commit.md).

use std::time::Duration;

use tokio::time::Instant;

/// The bounds of the sustained time between commands.
const MIN_COMMAND_INTERVAL: Duration = Duration::from_millis(2);
const MAX_COMMAND_INTERVAL: Duration = Duration::from_millis(16);
const INTERVAL_PER_OPEN_ACTION: Duration = Duration::from_micros(250);
/// After a pause, commands follow each other at once until their intervals add up to this.
const BURST_DURATION: Duration = Duration::from_millis(1_024);

/// Returns the sustained time between commands. With few open actions the builders wait for each
/// commit, and with many they have other work meanwhile.
pub(super) fn compute_command_interval(open_action_count: usize) -> Duration {
    INTERVAL_PER_OPEN_ACTION
        .saturating_mul(open_action_count.try_into().unwrap_or(u32::MAX))
        .clamp(MIN_COMMAND_INTERVAL, MAX_COMMAND_INTERVAL)
}

/// The generic cell rate algorithm.
pub(super) struct Pacer {
    /// When the commands so far would have ended at the sustained rate.
    paced_time: Instant,
}

impl Pacer {
    pub(super) fn new(now: Instant) -> Self {
        Self { paced_time: now }
    }

    /// Returns how long the next command waits for more submissions.
    pub(super) fn get_delay(&self, now: Instant) -> Duration {
        self.paced_time
            .saturating_duration_since(now + BURST_DURATION)
    }

    /// Counts a command. One that did not wait out its delay adds no debt beyond one interval.
    pub(super) fn count_command(&mut self, now: Instant, interval: Duration) {
        self.paced_time = self.paced_time.clamp(now, now + BURST_DURATION) + interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_free_and_a_delay_never_exceeds_one_interval() {
        for (open_action_count, interval_ms, burst_count) in [(1, 2, 512), (40_000, 16, 64)] {
            let now = Instant::now();
            let interval = compute_command_interval(open_action_count);
            let mut pacer = Pacer::new(now);
            for index in 0..1_000 {
                let expected_ms = if index <= burst_count { 0 } else { interval_ms };
                assert_eq!(pacer.get_delay(now), Duration::from_millis(expected_ms));
                pacer.count_command(now, interval);
            }
            assert_eq!(pacer.get_delay(now + interval), Duration::ZERO);
        }
    }
}
