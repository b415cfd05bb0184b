//! Tells a slow source from a slow link.
//!
//! Another request helps only in the first case. In the second it divides the link further, until
//! every request falls below the minimum rate.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::stream::{MIN_BYTES_PER_SECOND, RequestContext};

/// The requests that any link gets. Each [`BYTES_PER_EXTRA_REQUEST`] a second earns one more.
pub(crate) const MIN_CONCURRENCY: usize = 4;
pub(crate) const BYTES_PER_EXTRA_REQUEST: u64 = 128 << 10;
/// Hedges may exceed that concurrency by this many requests.
const EXTRA_HEDGE_COUNT: usize = 1;
/// A request is hedged when it runs this many times slower than is typical.
const HEDGE_LATENCY_FACTOR: u32 = 4;
const HEDGE_RATE_FACTOR: f64 = 8.0;
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A request at this rate is never hedged.
const SUFFICIENT_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Fast enough, or limited by the link.
    Acceptable,
    /// Far slower than is typical.
    Poor,
    /// Below the minimum rate.
    Stalled,
}

/// Observes one transfer, and all of its fetcher, for `interval`.
pub(crate) struct ProgressCheck {
    pub(crate) interval: Duration,
    min_bytes_per_second: f64,
    transfer_bytes: u64,
    total_bytes: u64,
}

impl ProgressCheck {
    pub(crate) fn start(context: &RequestContext) -> Self {
        let typical = context.engine.get_typical_speed();
        Self {
            interval: (typical.get_latency() * HEDGE_LATENCY_FACTOR)
                .min(MAX_HEDGE_DELAY)
                .max(context.engine.options.min_hedge_delay),
            min_bytes_per_second: (typical.get_bytes_per_second() / HEDGE_RATE_FACTOR)
                .min(SUFFICIENT_BYTES_PER_SECOND),
            transfer_bytes: context.received_bytes.load(Relaxed),
            total_bytes: context.engine.received_bytes.load(Relaxed),
        }
    }

    /// Judges a transfer that has `request_count` requests, at the end of the interval.
    pub(crate) fn finish(self, context: &RequestContext, request_count: usize) -> Progress {
        let compute_rate = |byte_count: u64| byte_count as f64 / self.interval.as_secs_f64();
        let rate = compute_rate(context.received_bytes.load(Relaxed) - self.transfer_bytes);
        let total_rate =
            compute_rate(context.engine.received_bytes.load(Relaxed) - self.total_bytes);
        if rate >= self.min_bytes_per_second
            || is_link_full(total_rate, context.engine.get_sources().count_requests())
        {
            Progress::Acceptable
        } else if rate < MIN_BYTES_PER_SECOND * request_count as f64 {
            Progress::Stalled
        } else {
            Progress::Poor
        }
    }
}

/// Returns whether bytes are flowing, but too few for one more request.
fn is_link_full(bytes_per_second: f64, request_count: usize) -> bool {
    let earned_count = (bytes_per_second as u64 / BYTES_PER_EXTRA_REQUEST) as usize;
    bytes_per_second >= MIN_BYTES_PER_SECOND * request_count as f64
        && request_count >= MIN_CONCURRENCY + EXTRA_HEDGE_COUNT + earned_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slow_link_suppresses_hedges() {
        assert!(
            is_link_full(125e3, 6),
            "1 Mbit/s is shared by enough requests"
        );
        assert!(
            !is_link_full(125e3, 4),
            "one hedge may look for a faster source"
        );
        assert!(!is_link_full(0.0, 50), "every source is stalled");
        assert!(!is_link_full(50e3, 50), "every source sends 1 kB/s");
        assert!(!is_link_full(100e6, 128), "the link is fast");
    }
}
