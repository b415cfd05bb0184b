//! What a fetcher has measured about its sources, and the choice of the next one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hearth_core::{BlobId, BlobRef};
use hearth_io::{SourceLocation, parse_retry_after};
use parking_lot::Mutex;
use reqwest::{Response, StatusCode};
use serde::Serialize;
use tokio::time::Instant;

use crate::congestion::PacketSample;
use crate::{COPY_COUNT, Failure, FetchOptions, Source, SourceRole, rank_mirrors};

/// The weight of a new sample in each moving average.
const SAMPLE_WEIGHT: f64 = 0.2;
/// A failed source is demoted for this long, doubled for each earlier consecutive demotion.
const FIRST_DEMOTION: Duration = Duration::from_secs(3);
const MAX_DEMOTION_DOUBLINGS: u32 = 4;
/// A demoted [`SourceRole::Nearby`] source is probed at this interval, doubled after each probe.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PROBE_DOUBLINGS: u32 = 6;
/// A source that sent corrupt data is the last resort for this long.
const CORRUPTION_DEMOTION: Duration = Duration::from_secs(600);
/// A source that answered 429 gets no request for this long.
pub(crate) const BUSY_PAUSE: Duration = Duration::from_secs(1);
pub(crate) const MAX_BUSY_PAUSE: Duration = Duration::from_secs(60);
/// Assumed for a source until any source has been measured.
const DEFAULT_LATENCY_SECONDS: f64 = 0.02;
const DEFAULT_BYTES_PER_SECOND: f64 = 512e3;
/// Bounds the penalty for missing blobs, so that a source that fills up is tried again.
const MIN_HIT_RATIO: f64 = 0.02;
const MAX_COST_JITTER: f64 = 4.0;
/// Below this rate for each request, the sources' bytes cost more than their requests.
const CONGESTED_BYTES_PER_SECOND: f64 = 128e3;
/// A transfer that is both smaller and shorter than these measures buffering, not throughput.
pub(crate) const MIN_RATE_SAMPLE_BYTES: usize = 64 << 10;
const MIN_RATE_SAMPLE_DURATION: Duration = Duration::from_millis(100);

/// What one source has delivered and how it has failed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct SourceReport {
    /// The source's URL or path.
    pub source: String,
    /// Stored bytes that passed verification.
    pub byte_count: u64,
    pub missing_count: u64,
    pub corrupt_count: u64,
    pub slow_count: u64,
    pub unavailable_count: u64,
    /// The latest corruption if there was one, or else the latest failure. Never `Missing`. A source
    /// that another one overtakes has not failed, and only gains a `slow_count`.
    pub failure: Option<Failure>,
}

/// Moving averages of a single request's speed.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Speed {
    latency_seconds: Option<f64>,
    bytes_per_second: Option<f64>,
}

impl Speed {
    pub(crate) fn get_latency(&self) -> Duration {
        Duration::from_secs_f64(self.latency_seconds.unwrap_or(DEFAULT_LATENCY_SECONDS))
    }

    pub(crate) fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second.unwrap_or(DEFAULT_BYTES_PER_SECOND)
    }

    pub(crate) fn get_measured_rate(&self) -> Option<f64> {
        self.bytes_per_second
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        add_sample(&mut self.latency_seconds, latency.as_secs_f64());
    }

    pub(crate) fn record_transfer(&mut self, byte_count: usize, elapsed: Duration) {
        // Averaging the inverse keeps reads from a full socket buffer from dominating.
        let mut seconds_per_byte = self.bytes_per_second.map(f64::recip);
        let sample = elapsed.as_secs_f64().max(1e-6) / byte_count.max(1) as f64;
        add_sample(&mut seconds_per_byte, sample);
        self.bytes_per_second = seconds_per_byte.map(f64::recip);
    }

    fn estimate_seconds(&self, typical: &Self, byte_count: u64) -> f64 {
        let known = Self {
            latency_seconds: self.latency_seconds.or(typical.latency_seconds),
            bytes_per_second: self.bytes_per_second.or(typical.bytes_per_second),
        };
        known.get_latency().as_secs_f64() + byte_count as f64 / known.get_bytes_per_second()
    }
}

fn add_sample(average: &mut Option<f64>, sample: f64) {
    *average = Some(average.map_or(sample, |old| old + SAMPLE_WEIGHT * (sample - old)));
}

/// Sources are tried in this order, and by estimated time within a tier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tier {
    Nearby,
    Holder,
    OtherMirror,
    Demoted,
    Fallback,
    DemotedFallback,
    Corrupt,
}

#[derive(Debug, Default)]
pub(crate) struct Health {
    pub(crate) speed: Speed,
    pub(crate) report: SourceReport,
    pub(crate) packet_sample: PacketSample,
    miss_ratio: f64,
    demotion_count: u32,
    demoted_until: Option<Instant>,
    distrusted_until: Option<Instant>,
    paused_until: Option<Instant>,
    probe_count: u32,
    next_probe_at: Option<Instant>,
}

impl Health {
    pub(crate) fn demote(&mut self, now: Instant) {
        // Concurrent requests fail together, and count as one demotion.
        if self.demoted_until.is_none_or(|end| end <= now) {
            let doubling_count = self.demotion_count.min(MAX_DEMOTION_DOUBLINGS);
            self.demoted_until = Some(now + FIRST_DEMOTION * (1 << doubling_count));
            self.demotion_count += 1;
        }
    }
}

/// A source with its measurements.
#[derive(Debug)]
pub(crate) struct SourceState {
    pub(crate) source: Source,
    pub(crate) health: Mutex<Health>,
    pub(crate) lacks_batches: AtomicBool,
    /// See [`crate::buffering`].
    pub(crate) buffers_responses: AtomicBool,
    request_count: AtomicU32,
}

impl SourceState {
    pub(crate) fn get_location(&self) -> &SourceLocation {
        &self.source.location
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.health.lock().paused_until > Some(Instant::now())
    }

    /// Fails if `response` is a 429, and then pauses the source for its `Retry-After`.
    pub(crate) fn check_overload(&self, response: &Response) -> Result<(), Failure> {
        if response.status() != StatusCode::TOO_MANY_REQUESTS {
            return Ok(());
        }
        let delay = parse_retry_after(response.headers()).unwrap_or_default();
        // Clients that were refused together do not return together.
        let delay = delay.max(BUSY_PAUSE).mul_f64(rand::random_range(1.0..1.25));
        self.health.lock().paused_until = Some(Instant::now() + delay.min(MAX_BUSY_PAUSE));
        Err(Failure::Busy)
    }

    pub(crate) fn is_mirror(&self) -> bool {
        matches!(self.source.role, SourceRole::Mirror { .. })
    }

    pub(crate) fn is_nearby(&self) -> bool {
        self.source.role == SourceRole::Nearby
    }

    /// Returns whether the source may race one that is delivering. A demoted source may if it was only
    /// slow, has no request, and its probe interval has elapsed. That starts the next interval.
    pub(crate) fn try_start_probe(&self) -> bool {
        let (mut health, now) = (self.health.lock(), Instant::now());
        if health.distrusted_until.max(health.paused_until) > Some(now) {
            return false;
        }
        if health.demoted_until <= Some(now) {
            return true;
        }
        let is_due = matches!(health.report.failure, None | Some(Failure::Slow))
            && self.request_count.load(Relaxed) == 0
            && health.next_probe_at <= Some(now);
        if is_due {
            let doubling_count = health.probe_count.min(MAX_PROBE_DOUBLINGS);
            health.next_probe_at = Some(now + FIRST_PROBE_INTERVAL * (1 << doubling_count));
            health.probe_count += 1;
        }
        is_due
    }

    pub(crate) fn end_demotion(&self) {
        let mut health = self.health.lock();
        health.demoted_until = None;
        health.demotion_count = 0;
        health.next_probe_at = None;
        health.probe_count = 0;
    }

    /// Returns whether the source has recently stalled, failed or been overtaken.
    pub(crate) fn is_demoted(&self) -> bool {
        self.health.lock().demoted_until > Some(Instant::now())
    }

    /// Returns whether the source is demoted, and its latest failure was a timeout.
    pub(crate) fn has_timed_out(&self) -> bool {
        self.is_demoted() && self.health.lock().report.failure == Some(Failure::Slow)
    }

    pub(crate) fn record_transfer(&self, byte_count: usize, elapsed: Duration) {
        if byte_count >= MIN_RATE_SAMPLE_BYTES || elapsed >= MIN_RATE_SAMPLE_DURATION {
            let mut health = self.health.lock();
            health.speed.record_transfer(byte_count, elapsed);
            if !matches!(health.packet_sample, PacketSample::Probing) {
                health.packet_sample = PacketSample::new(byte_count as u64, elapsed);
            }
        }
    }

    pub(crate) fn record_delivery(&self, byte_count: usize) {
        let mut health = self.health.lock();
        health.report.byte_count += byte_count as u64;
        health.miss_ratio *= 1.0 - SAMPLE_WEIGHT;
        if health
            .demoted_until
            .is_some_and(|end| end <= Instant::now())
        {
            health.demoted_until = None;
            health.demotion_count = 0;
        }
    }

    /// Records that a request was abandoned for another source before its timeout.
    pub(crate) fn record_overtaking(&self) {
        let mut health = self.health.lock();
        health.report.slow_count += 1;
        health.demote(Instant::now());
    }

    pub(crate) fn record_failure(&self, failure: &Failure) {
        let (mut health, now) = (self.health.lock(), Instant::now());
        match failure {
            Failure::Pending | Failure::Declined | Failure::NotCached => return,
            Failure::Missing => {
                health.report.missing_count += 1;
                health.miss_ratio += SAMPLE_WEIGHT * (1.0 - health.miss_ratio);
                return;
            }
            Failure::Corrupt(_) => {
                health.report.corrupt_count += 1;
                health.distrusted_until = Some(now + CORRUPTION_DEMOTION);
            }
            Failure::Slow | Failure::Busy => health.report.slow_count += 1,
            Failure::Unavailable(_) => health.report.unavailable_count += 1,
        }
        tracing::debug!(source = %self.source.location, %failure, "source failed");
        if health.report.corrupt_count == 0 || !failure.is_transient() {
            health.report.failure = Some(failure.clone());
        }
        health.demote(now);
    }

    fn compute_rank(
        &self,
        is_holder: bool,
        typical: &Speed,
        size: u64,
        now: Instant,
    ) -> (Tier, f64) {
        let health = self.health.lock();
        let pause = health.paused_until.map_or(Duration::ZERO, |end| end - now);
        let is_demoted = !pause.is_zero() || health.demoted_until.is_some_and(|end| now < end);
        let tier = match self.source.role {
            _ if health.distrusted_until.is_some_and(|end| now < end) => Tier::Corrupt,
            SourceRole::Fallback if is_demoted => Tier::DemotedFallback,
            SourceRole::Fallback => Tier::Fallback,
            _ if is_demoted => Tier::Demoted,
            SourceRole::Nearby | SourceRole::Cache => Tier::Nearby,
            _ if is_holder => Tier::Holder,
            _ => Tier::OtherMirror,
        };
        let queue_length = f64::from(self.request_count.load(Relaxed) + 1);
        let hit_ratio = (1.0 - health.miss_ratio).max(MIN_HIT_RATIO);
        let seconds = health.speed.estimate_seconds(typical, size);
        (
            tier,
            pause.as_secs_f64() + queue_length * seconds / hit_ratio,
        )
    }
}

/// Counts one request against its source's load until it is dropped.
#[derive(Debug)]
pub(crate) struct SourceLease {
    pub(crate) index: usize,
    pub(crate) state: Arc<SourceState>,
}

impl Drop for SourceLease {
    fn drop(&mut self) {
        self.state.request_count.fetch_sub(1, Relaxed);
    }
}

/// An immutable list of sources, whose measurements are shared with later lists.
#[derive(Debug, Clone, Default)]
pub(crate) struct SourceList {
    pub(crate) states: Vec<Arc<SourceState>>,
    /// The index and the charter URL of each mirror.
    mirror_indexes: Vec<usize>,
    mirror_urls: Vec<String>,
    prefers_upload_target: bool,
    is_background: bool,
    /// See [`crate::Fetcher::with_first_source`].
    first_index: Option<usize>,
}

impl SourceList {
    /// Returns an empty list, whose successors rank their sources by `options`.
    pub(crate) fn with_options(options: &FetchOptions) -> Self {
        Self {
            prefers_upload_target: options.prefers_upload_target,
            is_background: options.is_background,
            ..Self::default()
        }
    }

    /// Keeps the first entry for each location, and what `previous` knows about it.
    pub(crate) fn new(sources: Vec<Source>, previous: &Self) -> Self {
        let mut list = Self {
            prefers_upload_target: previous.prefers_upload_target,
            is_background: previous.is_background,
            ..Self::default()
        };
        for source in sources {
            let duplicate_index = list
                .states
                .iter()
                .position(|state| state.source.location == source.location);
            if let SourceRole::Mirror { charter_url } = &source.role {
                list.mirror_indexes
                    .push(duplicate_index.unwrap_or(list.states.len()));
                list.mirror_urls.push(charter_url.clone());
            }
            if duplicate_index.is_none() {
                let known = previous.states.iter().find(|state| state.source == source);
                list.states.push(known.cloned().unwrap_or_else(|| {
                    Arc::new(SourceState {
                        lacks_batches: matches!(source.location, SourceLocation::Directory(_))
                            .into(),
                        source,
                        buffers_responses: false.into(),
                        health: Mutex::default(),
                        request_count: AtomicU32::new(0),
                    })
                }));
            }
        }
        list
    }

    pub(crate) fn with_first_source(&self, location: &SourceLocation) -> Self {
        let mut states = self.states.iter();
        Self {
            first_index: states.position(|state| state.get_location() == location),
            ..self.clone()
        }
    }

    /// Returns whether a mirror's rate has been measured, and every such rate is low.
    pub(crate) fn has_only_slow_mirrors(&self) -> bool {
        let mirrors = self.states.iter().filter(|state| state.is_mirror());
        let rates = mirrors.filter_map(|state| state.health.lock().speed.bytes_per_second);
        let max_rate = rates.reduce(f64::max);
        max_rate.is_some_and(|rate| rate < CONGESTED_BYTES_PER_SECOND)
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.states
            .iter()
            .map(|state| state.request_count.load(Relaxed) as usize)
            .sum()
    }

    /// Returns false for a mirror on which the blob is not placed.
    pub(crate) fn is_holder(&self, index: usize, id: BlobId) -> bool {
        self.is_ranked_holder(index, self.rank_holders(id).as_deref())
    }

    /// Returns whether `is_eligible` accepts a source that is neither demoted nor a fallback.
    pub(crate) fn has_healthy_source(&self, is_eligible: impl Fn(usize) -> bool) -> bool {
        let typical = Speed::default();
        let now = Instant::now();
        self.states.iter().enumerate().any(|(index, state)| {
            is_eligible(index) && state.compute_rank(true, &typical, 0, now).0 < Tier::Demoted
        })
    }

    /// Returns `None` if every mirror holds every blob.
    fn rank_holders(&self, id: BlobId) -> Option<Vec<usize>> {
        (self.mirror_urls.len() > COPY_COUNT).then(|| rank_mirrors(id, &self.mirror_urls))
    }

    fn is_ranked_holder(&self, index: usize, ranks: Option<&[usize]>) -> bool {
        match (ranks, &self.states[index].source.role) {
            (Some(ranks), SourceRole::Mirror { .. }) => ranks
                .iter()
                .take(COPY_COUNT)
                .any(|&rank| self.mirror_indexes[rank] == index),
            _ => true,
        }
    }

    /// Leases the best source for `blob` among those whose index `is_eligible` accepts.
    pub(crate) fn select_source(
        &self,
        blob: BlobRef,
        typical: &Speed,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<SourceLease> {
        let holder_ranks = self.rank_holders(blob.id);
        let is_holder = |index| self.is_ranked_holder(index, holder_ranks.as_deref());
        let now = Instant::now();
        // Ties between mirrors start at an offset that depends on the blob, so that idle clients
        // spread out. Other sources keep the order in which they were listed.
        let first_index = match self.mirror_indexes.as_slice() {
            indexes @ [0, ..] => indexes[usize::from(blob.id.0[0]) % indexes.len()],
            _ => 0,
        };
        let preferred_index = self
            .prefers_upload_target
            .then(|| rank_mirrors(blob.id, &self.mirror_urls))
            .and_then(|ranks| Some(self.mirror_indexes[*ranks.first()?]));
        let (_, index) = (first_index..self.states.len())
            .chain(0..first_index)
            .filter(|&index| is_eligible(index))
            .map(|index| {
                let state = &self.states[index];
                let (tier, mut cost) =
                    state.compute_rank(is_holder(index), typical, blob.size, now);
                // The machines of a fleet want the same blobs, and have measured the same.
                if self.is_background && state.is_mirror() {
                    cost *= rand::random_range(1.0..MAX_COST_JITTER);
                }
                let is_first = self.first_index == Some(index) && tier != Tier::Corrupt;
                let rank = (!is_first, tier, Some(index) != preferred_index);
                ((rank, cost), index)
            })
            .min_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))?;
        Some(self.lease_source(index))
    }

    pub(crate) fn lease_source(&self, index: usize) -> SourceLease {
        let state = self.states[index].clone();
        state.request_count.fetch_add(1, Relaxed);
        SourceLease { index, state }
    }
}
