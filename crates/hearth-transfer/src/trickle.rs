//! Tells sources that trickle one frame from a link that has become slow.
//!
//! Both send unverified bytes for minutes. But over a slow link the start of the blob is slow too.
//! A server that throttles each response passes that probe, so the frame is then requested again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hearth_blob::FRAME_BYTES;
use tokio::time::{Instant, timeout};

use crate::congestion::fetch_prefix;
use crate::ranking::SourceState;
use crate::stream::RequestContext;

/// Sources are probed only if this many frames would have arrived at the typical rate, so a link that
/// was always slow carries no probe.
const MIN_MISSED_FRAME_COUNT: f64 = 16.0;
/// A source that passes would send a frame in a new response within [`PROBE_TIMEOUT`].
const PROBE_BYTES: u64 = FRAME_BYTES as u64;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The latest probe of a fetcher. There is at most one after each verified frame.
#[derive(Debug, Clone, Copy)]
pub(crate) struct TrickleProbe {
    started_at: Instant,
    has_passed: bool,
}

impl RequestContext {
    /// Returns the start of a probe in which all of `sources` were fast, if nothing was verified for the
    /// refusal timeout before it, or since. Starts that probe when it is due.
    pub(crate) fn poll_trickle_probe(&self, sources: Vec<Arc<SourceState>>) -> Option<Instant> {
        let refusal_timeout = self.engine.options.refusal_timeout;
        let delivered_at = self.engine.latest_delivery.lock().time;
        let rate = self.engine.get_typical_speed().get_measured_rate();
        let missed_bytes = delivered_at.elapsed().as_secs_f64() * rate.unwrap_or(0.0);
        if delivered_at.elapsed() < refusal_timeout
            || missed_bytes < MIN_MISSED_FRAME_COUNT * FRAME_BYTES as f64
            || self.blob.size < PROBE_BYTES
            || sources.is_empty()
        {
            return None;
        }
        let mut latest_probe = self.engine.trickle_probe.lock();
        if let Some(probe) = latest_probe.filter(|probe| probe.started_at > delivered_at) {
            return probe.has_passed.then_some(probe.started_at);
        }
        let mut probe = TrickleProbe {
            started_at: Instant::now(),
            has_passed: false,
        };
        *latest_probe = Some(probe);
        let context = self.clone();
        tokio::spawn(async move {
            let requests = sources
                .iter()
                .map(|source| fetch_prefix(&context, source, PROBE_BYTES));
            let byte_counts = timeout(PROBE_TIMEOUT, join_all(requests)).await;
            probe.has_passed = byte_counts
                .is_ok_and(|counts| counts.iter().all(|count| *count >= Some(PROBE_BYTES)));
            *context.engine.trickle_probe.lock() = Some(probe);
        });
        None
    }
}
