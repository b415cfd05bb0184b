//! Decides what a replica does while it hears no leader or, as the leader, no majority.
//!
//! Time is counted in samples, so that a pause of this process is no evidence against its peers.

use std::time::{Duration, Instant};

/// A leader falls silent after 0.8 s without a majority, so that a leader that can send but not
/// receive does not prevent an election.
const LEASE_SAMPLE_COUNT: u32 = 8;
/// It then alternates between silence and sending, each for 2.4 s, which covers an election.
const PHASE_SAMPLE_COUNT: u32 = 24;
/// A throttled replica expects its peers to be throttled too, and waits this long for them.
const THROTTLED_SAMPLE_COUNT: u32 = 50;
/// A longer time between two samples is a pause.
const MIN_PAUSE: Duration = Duration::from_millis(800);
/// A replica is throttled while it has had two pauses within this time.
const THROTTLE_WINDOW: Duration = Duration::from_secs(10);

pub(crate) struct SilenceTracker {
    last_sample_time: Instant,
    /// The ends of the last two pauses, the earlier first.
    pause_times: [Option<Instant>; 2],
    silent_sample_count: u32,
}

impl SilenceTracker {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            last_sample_time: now,
            pause_times: [None; 2],
            silent_sample_count: 0,
        }
    }

    pub(crate) fn record_sample(&mut self, now: Instant, has_contact: bool) {
        if now - std::mem::replace(&mut self.last_sample_time, now) > MIN_PAUSE {
            self.pause_times = [self.pause_times[1], Some(now)];
        }
        self.silent_sample_count = if has_contact {
            0
        } else {
            self.silent_sample_count.wrapping_add(1)
        };
    }

    fn is_throttled(&self) -> bool {
        self.pause_times[0].is_some_and(|time| self.last_sample_time - time < THROTTLE_WINDOW)
    }

    pub(crate) fn allows_campaign(&self) -> bool {
        !self.is_throttled() || self.silent_sample_count >= THROTTLED_SAMPLE_COUNT
    }

    pub(crate) fn allows_appends(&self) -> bool {
        let lease_count = if self.is_throttled() {
            THROTTLED_SAMPLE_COUNT
        } else {
            LEASE_SAMPLE_COUNT
        };
        self.silent_sample_count
            .checked_sub(lease_count)
            .is_none_or(|count| count / PHASE_SAMPLE_COUNT % 2 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_pauses_extend_both_timeouts_by_a_bounded_time() {
        let mut now = Instant::now();
        let mut tracker = SilenceTracker::new(now);
        let mut run_samples = |count, interval_ms, has_contact| {
            for _ in 0..count {
                now += Duration::from_millis(interval_ms);
                tracker.record_sample(now, has_contact);
            }
            (tracker.allows_appends(), tracker.allows_campaign())
        };
        assert_eq!(run_samples(8, 100, false), (false, true));
        assert_eq!(run_samples(24, 100, false), (true, true));
        assert_eq!(run_samples(1, 2000, true), (true, true));
        assert_eq!(run_samples(49, 2000, false), (true, false));
        assert_eq!(run_samples(1, 2000, false), (false, true));
        assert_eq!(run_samples(100, 100, true), (true, true));
    }
}
