//! Ends a fetch that no source serves, before each source has used up its own timeouts in turn.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use crate::fetcher::Engine;
use crate::progress::{ByteCounts, MIN_CONCURRENCY};
use crate::stream::MIN_BYTES_PER_SECOND;

/// More requests do not raise the minimum rate, because hedges may have divided an honest slow link.
const MAX_REQUEST_COUNT: usize = MIN_CONCURRENCY + 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    /// Ask the remaining sources, even those that may be congested.
    AskAll,
    Refuse,
}

/// Watches the races for one frame.
pub(crate) struct Watchdog {
    /// The sources that have been asked for the frame.
    asked_indexes: Vec<usize>,
    /// The counts when a source was first asked, or bytes last arrived at the minimum rate.
    latest_activity: ByteCounts,
    /// The most requests that the fetcher has had at once, up to [`MAX_REQUEST_COUNT`].
    request_count: usize,
}

impl Watchdog {
    pub(crate) fn new(counts: ByteCounts) -> Self {
        Self {
            asked_indexes: Vec::new(),
            latest_activity: counts,
            request_count: 0,
        }
    }

    /// `asked_indexes` are those of the current race. Without `has_every_source_failed`, bytes that
    /// arrived earlier may be those of an honest slow link that has paused, and prevent a refusal.
    pub(crate) fn judge(
        &mut self,
        engine: &Engine,
        counts: ByteCounts,
        asked_indexes: &[usize],
        has_every_source_failed: bool,
    ) -> Verdict {
        let timeout = engine.options.refusal_timeout;
        let request_count = engine.get_sources().count_requests();
        self.request_count = self.request_count.max(request_count.min(MAX_REQUEST_COUNT));
        let min_rate = MIN_BYTES_PER_SECOND * self.request_count as f64;
        let is_starved_since = |start: ByteCounts| {
            let byte_count = counts.total_bytes.saturating_sub(start.total_bytes);
            byte_count as f64 <= min_rate * get_age(start, counts.time).as_secs_f64()
        };
        let known_count = self.asked_indexes.len();
        for index in asked_indexes {
            if !self.asked_indexes.contains(index) {
                self.asked_indexes.push(*index);
            }
        }
        if self.asked_indexes.len() > known_count || !is_starved_since(self.latest_activity) {
            self.latest_activity = counts;
        }
        let delivery = *engine.latest_delivery.lock();
        let idle_duration = get_age(delivery, counts.time);
        if idle_duration < timeout / 2 || !(has_every_source_failed || is_starved_since(delivery)) {
            Verdict::Wait
        } else if idle_duration < timeout
            || engine.buffered_request_count.load(Relaxed) > 0
            || get_age(self.latest_activity, counts.time) < timeout / 3
        {
            Verdict::AskAll
        } else {
            Verdict::Refuse
        }
    }
}

fn get_age(counts: ByteCounts, now: Instant) -> Duration {
    now.saturating_duration_since(counts.time)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FetchOptions, Source};

    /// Returns the second of the refusal of one request that receives `get_bytes(second)`.
    fn find_refusal(has_failed: bool, get_bytes: impl Fn(u64) -> u64) -> Option<u64> {
        let options = FetchOptions {
            refusal_timeout: Duration::from_secs(9),
            ..FetchOptions::default()
        };
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let engine = Engine::new(http, vec![Source::parse("directory")], options);
        let blob = hearth_core::BlobRef::from_nar(b"");
        let _lease = engine
            .get_sources()
            .select_source(blob, &Default::default(), |_| true);
        let mut counts = *engine.latest_delivery.lock();
        let mut watchdog = Watchdog::new(counts);
        (1..100).find(|second| {
            counts.time += Duration::from_secs(1);
            counts.total_bytes += get_bytes(*second);
            watchdog.judge(&engine, counts, &[0], has_failed) == Verdict::Refuse
        })
    }

    #[test]
    fn stalled_sources_are_refused_and_slow_links_are_not() {
        assert_eq!(find_refusal(false, |_| 0), Some(9));
        assert_eq!(find_refusal(false, |_| 1000), Some(9));
        let stall_twice = |second| u64::from(second == 1 || second == 6) << 18;
        assert_eq!(find_refusal(true, stall_twice), Some(9));
        assert_eq!(find_refusal(true, |_| 3000), None);
        let send_bursts = |second| u64::from(second % 5 == 1) << 14;
        assert_eq!(find_refusal(false, send_bursts), None);
    }
}
