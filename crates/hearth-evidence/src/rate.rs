//! Decides when a source has been too slow for too long.

use std::time::Duration;

use tokio::time::Instant;

/// A source is dropped once it is this far behind [`MIN_BYTES_PER_SECOND`]. Sending faster earns it
/// no credit.
pub(crate) const BASE_TIMEOUT: Duration = Duration::from_secs(15);
const MIN_BYTES_PER_SECOND: f64 = 16_384.0;
/// A source is dropped sooner if it takes this long for [`STALL_WINDOW_BYTES`], which is the rate
/// below which a download of blobs fails too.
const STALL_TIMEOUT: Duration = Duration::from_secs(8);
const STALL_WINDOW_BYTES: u64 = 16 << 10;

/// What a source has sent for one request so far.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Sample {
    pub(crate) byte_count: u64,
    /// The sum of the lengths that its responses have declared.
    pub(crate) declared_byte_count: u64,
    /// The complete responses. A static host sends many, each after its latency.
    pub(crate) response_count: u64,
    /// Whether it has answered another request meanwhile, as a mirror with a long queue does.
    pub(crate) is_responsive: bool,
}

pub(crate) struct RateMonitor {
    /// The time up to which the source has sent at the minimum rate.
    min_rate_met_until: Instant,
    previous_byte_count: u64,
    window_started_at: Instant,
    window_start: Sample,
}

impl RateMonitor {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            min_rate_met_until: now,
            previous_byte_count: 0,
            window_started_at: now,
            window_start: Sample::default(),
        }
    }

    /// Excludes `duration`, in which the source was not read, from both timeouts.
    pub(crate) fn exclude_time(&mut self, duration: Duration) {
        self.min_rate_met_until += duration;
        self.window_started_at += duration;
    }

    /// Records `sample`, and returns whether the source has exceeded `base_timeout` or has stalled.
    pub(crate) fn check_timeout(
        &mut self,
        sample: Sample,
        base_timeout: Duration,
        now: Instant,
    ) -> bool {
        let byte_count = sample.byte_count;
        let new_byte_count =
            byte_count - std::mem::replace(&mut self.previous_byte_count, byte_count);
        let credit = Duration::from_secs_f64(new_byte_count as f64 / MIN_BYTES_PER_SECOND);
        self.min_rate_met_until = (self.min_rate_met_until + credit).min(now);
        let window_byte_count = byte_count - self.window_start.byte_count;
        let remaining_count = sample.declared_byte_count.saturating_sub(byte_count);
        if window_byte_count >= STALL_WINDOW_BYTES
            || sample.response_count > self.window_start.response_count
            // At this rate a short response ends within another window.
            || (1..=window_byte_count).contains(&remaining_count)
            || (sample.is_responsive && byte_count == 0)
        {
            self.window_started_at = now;
            self.window_start = sample;
        }
        now - self.min_rate_met_until > base_timeout || now - self.window_started_at > STALL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second in which a response of `size` bytes times out, if it does.
    fn find_timeout(
        size: u64,
        is_responsive: bool,
        count_bytes: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        let start = Instant::now();
        let mut monitor = RateMonitor::new(start);
        (1..)
            .take_while(|&seconds| count_bytes(seconds) < size)
            .find(|&seconds| {
                let sample = Sample {
                    byte_count: count_bytes(seconds),
                    declared_byte_count: size,
                    response_count: 0,
                    is_responsive,
                };
                monitor.check_timeout(sample, BASE_TIMEOUT, start + Duration::from_secs(seconds))
            })
    }

    #[test]
    fn silent_stalled_and_trickling_sources_time_out_after_the_stall_timeout() {
        assert_eq!(find_timeout(1 << 20, false, |_| 0), Some(9));
        assert_eq!(find_timeout(1 << 20, true, |_| 1 << 19), Some(10));
        assert_eq!(
            find_timeout(1 << 20, true, |seconds| seconds * 1000),
            Some(9)
        );
    }

    #[test]
    fn distant_static_host_is_not_stalled() {
        let start = Instant::now();
        let mut monitor = RateMonitor::new(start);
        for seconds in 1..15 {
            let sample = Sample {
                byte_count: 100 * seconds,
                response_count: seconds,
                ..Sample::default()
            };
            assert!(!monitor.check_timeout(
                sample,
                BASE_TIMEOUT,
                start + Duration::from_secs(seconds)
            ));
        }
    }

    #[test]
    fn slow_or_queued_sources_get_the_base_timeout() {
        assert_eq!(find_timeout(14_000, false, |seconds| seconds * 1000), None);
        assert_eq!(find_timeout(50_000, false, |seconds| seconds * 3000), None);
        assert_eq!(
            find_timeout(1 << 20, true, |seconds| seconds.saturating_sub(14) << 15),
            None
        );
        assert_eq!(find_timeout(1 << 20, true, |_| 0), Some(16));
    }
}
