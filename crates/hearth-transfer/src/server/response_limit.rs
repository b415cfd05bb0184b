//! Finds how many responses a server's link carries at once, from what its readers acknowledge.
//!
//! Slow responses have one of two causes: the server's link, or the readers' own. Only in the second
//! case does the total rate follow the number of responses, so the limit probes for that.

use std::time::Duration;

/// The limit leaves each response about this rate.
const TARGET_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// Enough to cover the gaps between responses on a slow link.
const MIN_RESPONSE_COUNT: usize = 4;
/// Rates that differ by less than this share count as equal.
const RATE_TOLERANCE: f64 = 0.08;
/// If responses at the target rate carry this share of the bytes, the link is not congested.
const MIN_FAST_SHARE: f64 = 0.25;
/// A limit begins when slow connections carry the first share of the bytes, and rises below the second.
const CONGESTED_SLOW_SHARE: f64 = 0.75;
const ACCEPTABLE_SLOW_SHARE: f64 = 0.4;
const GROWTH_FACTOR: f64 = 1.25;
/// A probe that raises the rate by this factor is repeated.
const MIN_PROBE_GAIN: f64 = 1.15;
const REDUCTION_FACTOR: f64 = 0.85;
/// The samples after the last probe in which no other starts, so that noise cannot keep the limit high.
const PROBE_PAUSE_COUNT: u32 = 2;

/// The traffic of one interval.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) duration: Duration,
    pub(super) acknowledged_bytes: u64,
    /// The part that connections received at [`TARGET_BYTES_PER_SECOND`] or more.
    pub(super) fast_bytes: u64,
    /// The part that slow connections received, and their number. Quick small responses are in neither part.
    pub(super) slow_bytes: u64,
    pub(super) slow_count: usize,
    /// The responses that were unfinished at its end.
    pub(super) response_count: usize,
    pub(super) has_refusals: bool,
}

impl Sample {
    /// Adds a reader that acknowledged `byte_count` bytes. It can be slow only if it `has_waited` for some.
    pub(super) fn add_reader(&mut self, byte_count: u64, has_waited: bool) {
        self.acknowledged_bytes += byte_count;
        if byte_count as f64 >= TARGET_BYTES_PER_SECOND * self.duration.as_secs_f64() {
            self.fast_bytes += byte_count;
        } else if has_waited {
            self.slow_bytes += byte_count;
            self.slow_count += 1;
        }
    }
}

#[derive(Debug, Clone, Copy, Default)]
enum Phase {
    /// The link is not congested.
    #[default]
    Unlimited,
    /// The limit falls while the rate stays at its peak.
    Reducing { pause_count: u32 },
    /// The limit was raised from `previous_count`, and stays if the rate has risen.
    Probing {
        previous_count: usize,
        previous_rate: f64,
    },
}

#[derive(Debug, Default)]
pub(super) struct ResponseLimit {
    phase: Phase,
    max_count: usize,
    /// The highest rate since the link was last found to be full.
    peak_rate: f64,
}

impl ResponseLimit {
    pub(super) fn get_max_count(&self) -> Option<usize> {
        let target_count = (self.peak_rate / TARGET_BYTES_PER_SECOND) as usize;
        let max_count = self.max_count.max(target_count).max(MIN_RESPONSE_COUNT);
        (!matches!(self.phase, Phase::Unlimited)).then_some(max_count)
    }

    /// Returns the estimate of the link's rate.
    pub(super) fn get_bytes_per_second(&self) -> f64 {
        self.peak_rate
    }

    pub(super) fn record_sample(&mut self, sample: Sample) {
        let rate = sample.acknowledged_bytes as f64 / sample.duration.as_secs_f64();
        let response_count = sample.response_count;
        let scale_count = |count: usize, factor: f64| (count as f64 * factor) as usize;
        let raised_count = scale_count(response_count, GROWTH_FACTOR);
        let compute_share = |bytes: u64| bytes as f64 / sample.acknowledged_bytes.max(1) as f64;
        let slow_share = compute_share(sample.slow_bytes);
        let is_fast = compute_share(sample.fast_bytes) >= MIN_FAST_SHARE
            || slow_share < ACCEPTABLE_SLOW_SHARE;
        let is_higher = |rate: f64, other_rate: f64| rate > other_rate * (1.0 + RATE_TOLERANCE);
        let max_count = self.get_max_count().unwrap_or(usize::MAX);
        let probe = Phase::Probing {
            previous_count: max_count,
            previous_rate: rate,
        };
        let previous_peak = self.peak_rate;
        self.peak_rate = previous_peak.max(rate);
        match self.phase {
            Phase::Unlimited => {
                self.peak_rate = rate;
                let target_count = (rate / TARGET_BYTES_PER_SECOND) as usize;
                let is_slow = slow_share > CONGESTED_SLOW_SHARE
                    && sample.slow_count > target_count.max(MIN_RESPONSE_COUNT);
                if is_slow && !is_higher(rate, previous_peak) {
                    self.max_count = scale_count(response_count, REDUCTION_FACTOR);
                    self.phase = Phase::Reducing { pause_count: 0 };
                }
            }
            _ if !sample.has_refusals && response_count < max_count / 2 => {
                self.phase = Phase::Unlimited;
            }
            _ if is_fast => {
                self.max_count = max_count.max(raised_count);
                self.phase = Phase::Reducing { pause_count: 0 };
            }
            Phase::Probing { previous_rate, .. } if rate > previous_rate * MIN_PROBE_GAIN => {
                self.max_count = max_count.max(raised_count);
                self.phase = probe;
            }
            Phase::Probing {
                previous_count,
                previous_rate,
            } => {
                if is_higher(rate, previous_rate) {
                    self.max_count = scale_count(max_count, REDUCTION_FACTOR);
                } else {
                    // More responses brought no more bytes, so this is the link's rate.
                    self.peak_rate = rate.min(previous_rate);
                    self.max_count = previous_count;
                }
                self.phase = Phase::Reducing {
                    pause_count: PROBE_PAUSE_COUNT,
                };
            }
            Phase::Reducing { pause_count: 0 } if is_higher(previous_peak, rate) => {
                self.max_count = max_count.max(raised_count);
                self.phase = probe;
            }
            Phase::Reducing { pause_count } => {
                self.max_count = scale_count(max_count, REDUCTION_FACTOR);
                self.phase = Phase::Reducing {
                    pause_count: pause_count.saturating_sub(1),
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER_COUNT: usize = 10_000;

    /// Simulates readers that always want more. Each second a tenth of the responses end. Returns the
    /// mean rate and the mean number of responses in the last 100 of 200 s.
    fn simulate_readers(
        limit: &mut ResponseLimit,
        link_rate: f64,
        reader_rate: f64,
        noise: f64,
    ) -> (f64, f64) {
        let mut response_count = 0;
        let mut total_rate = 0.0;
        let mut total_count = 0;
        for second in 0..200_u8 {
            let max_count = limit.get_max_count().unwrap_or(READER_COUNT);
            response_count = max_count.clamp(response_count * 9 / 10, READER_COUNT);
            let random = f64::from(blake3::hash(&[second]).as_bytes()[0]) / 128.0 - 1.0;
            let rate = link_rate.min(reader_rate * response_count as f64) * (1.0 + noise * random);
            let is_fast = rate / response_count as f64 >= TARGET_BYTES_PER_SECOND;
            limit.record_sample(Sample {
                duration: Duration::from_secs(1),
                acknowledged_bytes: rate as u64,
                fast_bytes: if is_fast { rate as u64 } else { 0 },
                slow_bytes: if is_fast { 0 } else { rate as u64 },
                slow_count: if is_fast { 0 } else { response_count },
                response_count,
                has_refusals: response_count < READER_COUNT,
            });
            if second >= 100 {
                total_rate += rate;
                total_count += response_count;
            }
        }
        (total_rate / 100.0, total_count as f64 / 100.0)
    }

    #[test]
    fn limit_follows_a_link_that_changes_its_rate() {
        let mut limit = ResponseLimit::default();
        let link_rates = [125e6, 1e9, 125e6, 12e6, 15e3].repeat(3);
        for (link_rate, noise) in link_rates.into_iter().zip([0.0, 0.05, 0.15].repeat(5)) {
            let (rate, response_count) = simulate_readers(&mut limit, link_rate, 6e6, noise);
            assert!(rate > 0.95 * link_rate, "{rate} of {link_rate}");
            let expected = (link_rate / TARGET_BYTES_PER_SECOND).max(MIN_RESPONSE_COUNT as f64);
            assert!(
                response_count < 2.5 * expected,
                "{response_count} at {link_rate}"
            );
        }
    }

    #[test]
    fn earlier_burst_does_not_hide_a_full_link() {
        let mut limit = ResponseLimit::default();
        for (acknowledged_bytes, fast_bytes) in [(1 << 30, 1 << 30), (1 << 20, 0)] {
            assert_eq!(limit.get_max_count(), None);
            limit.record_sample(Sample {
                duration: Duration::from_secs(1),
                acknowledged_bytes,
                fast_bytes,
                slow_bytes: acknowledged_bytes - fast_bytes,
                slow_count: if fast_bytes == 0 { 200 } else { 0 },
                response_count: 200,
                has_refusals: false,
            });
        }
        assert_eq!(limit.get_max_count(), Some(170));
    }

    #[test]
    fn slow_readers_do_not_leave_the_link_idle() {
        for (link_rate, expected) in [(125e6, 125e6), (1e9, 500e6)] {
            let (rate, _) = simulate_readers(&mut ResponseLimit::default(), link_rate, 50e3, 0.02);
            assert!(rate > 0.9 * expected, "{rate} of {expected}");
        }
    }

    #[test]
    fn short_responses_start_no_limit_and_raise_one_only_if_they_are_quick() {
        let mut limit = ResponseLimit::default();
        for (slow_percent, expected) in [
            (60, None),
            (60, None),
            (100, Some(85)),
            (60, Some(72)),
            (30, Some(125)),
        ] {
            limit.record_sample(Sample {
                duration: Duration::from_secs(1),
                acknowledged_bytes: 1_000_000,
                fast_bytes: 0,
                slow_bytes: slow_percent * 10_000,
                slow_count: slow_percent as usize,
                response_count: 100,
                has_refusals: true,
            });
            assert_eq!(limit.get_max_count(), expected, "{slow_percent}%");
        }
    }
}
