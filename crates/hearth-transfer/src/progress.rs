//! Tells a slow source from a slow link.
//!
//! Another request helps only in the first case. In the second it divides the link further, until
//! every request falls below the minimum rate.

use std::time::Duration;

use tokio::time::Instant;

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

/// The bytes that one transfer, and all transfers of its fetcher, had received at `time`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ByteCounts {
    pub(crate) time: Instant,
    pub(crate) transfer_bytes: u64,
    pub(crate) total_bytes: u64,
}

impl Default for ByteCounts {
    fn default() -> Self {
        Self {
            time: Instant::now(),
            transfer_bytes: 0,
            total_bytes: 0,
        }
    }
}

/// Observes one transfer, and all of its fetcher, from `start` until `deadline`.
pub(crate) struct ProgressCheck {
    start: ByteCounts,
    pub(crate) deadline: Instant,
    min_bytes_per_second: f64,
}

impl ProgressCheck {
    pub(crate) fn start(context: &RequestContext) -> Self {
        Self::start_at(context, context.read_byte_counts())
    }

    fn start_at(context: &RequestContext, start: ByteCounts) -> Self {
        let typical = context.engine.get_typical_speed();
        let interval = (typical.get_latency() * HEDGE_LATENCY_FACTOR)
            .min(MAX_HEDGE_DELAY)
            .max(context.engine.options.min_hedge_delay);
        Self {
            start,
            deadline: start.time + interval,
            min_bytes_per_second: (typical.get_bytes_per_second() / HEDGE_RATE_FACTOR)
                .min(SUFFICIENT_BYTES_PER_SECOND),
        }
    }

    /// Judges a transfer that has `request_count` requests, and starts the next interval.
    pub(crate) fn advance(&mut self, context: &RequestContext, request_count: usize) -> Progress {
        let start = self.start;
        let end = context.read_byte_counts();
        let seconds = (self.deadline - start.time).as_secs_f64();
        let rate = (end.transfer_bytes - start.transfer_bytes) as f64 / seconds;
        let total_rate = (end.total_bytes - start.total_bytes) as f64 / seconds;
        let progress = if rate >= self.min_bytes_per_second
            || is_link_full(total_rate, context.engine.get_sources().count_requests())
        {
            Progress::Acceptable
        } else if rate < MIN_BYTES_PER_SECOND * request_count as f64 {
            Progress::Stalled
        } else {
            Progress::Poor
        };
        // A silent volunteer is common, and no evidence against the connections to the others.
        if progress == Progress::Stalled && context.engine.cache_request.is_none() {
            context.engine.http.report_stall();
        }
        // Starting at the latest chunk detects a stall in mid-response after one interval, not two.
        let next_start = match progress {
            Progress::Acceptable if rate > 0.0 => context.activity.lock().latest_chunk,
            _ => end,
        };
        *self = Self::start_at(context, next_start);
        progress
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
    use crate::{Fetcher, Source};

    fn create_context() -> RequestContext {
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let fetcher = Fetcher::new(http, vec![Source::parse("directory")]);
        RequestContext::new(fetcher.engine, hearth_core::BlobRef::from_nar(b""))
    }

    #[test]
    fn a_slow_source_does_not_lower_the_hedging_threshold() {
        let context = create_context();
        let source = context.engine.get_sources().states[0].clone();
        context
            .engine
            .record_transfer(&source, 200, Duration::from_millis(200));
        let mut check = ProgressCheck::start(&context);
        context.record_chunk(250);
        assert_eq!(check.advance(&context, 1), Progress::Stalled);
    }

    #[test]
    fn a_stall_is_timed_from_the_latest_chunk() {
        let context = create_context();
        let mut check = ProgressCheck::start(&context);
        context.record_chunk(1 << 20);
        assert_eq!(check.advance(&context, 1), Progress::Acceptable);
        let hedge_delay = context.engine.options.min_hedge_delay;
        assert_eq!(
            check.deadline,
            context.activity.lock().latest_chunk.time + hedge_delay
        );
        assert_eq!(check.advance(&context, 1), Progress::Stalled);
    }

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
