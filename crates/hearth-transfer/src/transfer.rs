//! Gets a run of frames from whichever source delivers them.
//!
//! Each frame is a race. It starts with one request, and gains another whenever one fails or
//! progress is poor. The first to deliver an authentic frame continues with the next, and the
//! request that follows a failure continues at the first missing byte.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use hearth_blob::VerifiedFrame;
use hearth_io::Backoff;
use tokio::time::Instant;

use crate::congestion::{PACKET_BYTES, PacketTimer};
use crate::delta::FrameError;
use crate::fetcher::Engine;
use crate::frame_reader::{BlobContext, FrameReader, PartialFrame};
use crate::progress::{Progress, ProgressCheck};
use crate::ranking::SourceLease;
use crate::stream::RequestContext;
use crate::watchdog::{Verdict, Watchdog};
use crate::{Failure, FetchError, SourceFailure, SourceRole};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// While requests make some progress, the client's own link may be the limit, and more hedges
/// would only divide it. So the second and later hedges wait this long.
const REPEATED_HEDGE_INTERVAL: Duration = Duration::from_secs(4);
/// The slowest upstream rate for which a client waits for a cache to fill.
const MIN_FILL_BYTES_PER_SECOND: u64 = 1 << 20;
/// A background fetch that waits for a mirror asks a log replica only at this packet time.
const FALLBACK_PACKET_TIME: Duration = Duration::from_secs(3);

type Attempt = BoxFuture<'static, (usize, Result<(FrameReader, Bytes), FrameError>)>;

pub(crate) struct Transfer {
    context: RequestContext,
    blob_context: Arc<BlobContext>,
    /// The frames that have not been returned yet.
    frames: Range<usize>,
    /// The winner of the previous frame.
    reader: Option<FrameReader>,
    /// The latest failure of each source, by index.
    failures: BTreeMap<usize, Failure>,
    /// The longest start of the next frame that a failed request has left.
    partial_frame: Option<PartialFrame>,
    /// Set after [`FrameError::CorruptParts`], so that a corrupt source is identified.
    needs_whole_frames: bool,
}

#[derive(Default)]
struct Race {
    attempts: FuturesUnordered<Attempt>,
    /// Source indexes in the order in which this round asked them.
    asked_indexes: Vec<usize>,
    /// The subset whose attempts are unfinished, in the same order.
    active_indexes: Vec<usize>,
    /// Whether a mirror that may be congested is asked too.
    asks_all: bool,
    /// The source that [`Transfer::probe_nearby_source`] has added.
    probe_index: Option<usize>,
    /// When the active sources were asked again, after they had passed a trickle probe.
    repeated_at: Option<Instant>,
}

impl Race {
    /// Excludes the probe, which must not delay a hedge.
    fn count_hedged_attempts(&self) -> usize {
        let is_hedged = |index: &&usize| self.probe_index != Some(**index);
        self.active_indexes.iter().filter(is_hedged).count()
    }

    fn add_attempt(
        &mut self,
        source_index: usize,
        open: impl Future<Output = Result<FrameReader, Failure>> + Send + 'static,
    ) {
        self.asked_indexes.push(source_index);
        self.active_indexes.push(source_index);
        self.attempts.push(Box::pin(async move {
            let read = async {
                let mut reader = open.await?;
                match reader.read_frame().await {
                    Ok(bytes) => Ok((reader, bytes)),
                    Err(FrameError::Source(failure)) if failure.is_transient() => {
                        Err(match reader.into_partial_frame() {
                            Some(partial_frame) => FrameError::Interrupted(failure, partial_frame),
                            None => failure.into(),
                        })
                    }
                    Err(error) => Err(error),
                }
            };
            (source_index, read.await)
        }));
    }
}

impl Transfer {
    pub(crate) fn new(
        engine: Arc<Engine>,
        blob_context: Arc<BlobContext>,
        frames: Range<usize>,
    ) -> Self {
        Self {
            context: RequestContext::new(engine, blob_context.blob),
            blob_context,
            frames,
            reader: None,
            failures: BTreeMap::new(),
            partial_frame: None,
            needs_whole_frames: false,
        }
    }

    /// Call this once for each frame.
    pub(crate) async fn fetch_frame(&mut self) -> Result<VerifiedFrame, FetchError> {
        let mut started_at = Instant::now();
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        let options = self.context.engine.options;
        let mut missing_retry_count = options.missing_retry_count;
        self.context.stall_timeout = options.stall_timeout;
        let mut watchdog = Watchdog::new(self.context.read_byte_counts());
        loop {
            // The second half of the window is for the other sources.
            let waits_for_cache =
                started_at.elapsed() < self.get_retry_window(&Failure::Pending) / 2;
            let partial_size = self.get_partial_size();
            if let Some(frame) = self.run_race(waits_for_cache, &mut watchdog).await? {
                self.partial_frame = None;
                self.frames.start += 1;
                if self.frames.is_empty() {
                    self.reader = None;
                }
                return Ok(frame);
            }
            // A waiting user gets a refusal instead, unless whole frames arrive.
            if (options.is_background || !options.resume_window.is_zero())
                && self.get_partial_size() >= partial_size + PACKET_BYTES
            {
                started_at = Instant::now();
                backoff.reset();
            }
            if missing_retry_count > 0
                && started_at.elapsed() < options.retry_window
                && self.reconnect_to_missing_sources()
            {
                missing_retry_count -= 1;
                continue;
            }
            // A long window outlasts a server that is silent for longer than the stall timeout.
            if self
                .failures
                .values()
                .any(|failure| *failure == Failure::Slow)
                && started_at.elapsed() + 2 * self.context.stall_timeout <= options.retry_window
            {
                self.context.stall_timeout *= 2;
            }
            if !self.has_waiting_source() {
                // Every source failed, possibly because a proxy does not pass deltas.
                self.blob_context.disable_deltas();
            }
            let retry_delay = backoff.get_next_delay();
            // A waiting user is not refused while the fetch verifies other bytes.
            if options.refusal_timeout < Duration::MAX {
                started_at = started_at.max(self.context.engine.latest_delivery.lock().time);
            }
            let elapsed = started_at.elapsed() + retry_delay;
            if self
                .failures
                .values()
                .all(|failure| elapsed >= self.get_retry_window(failure))
            {
                return Err(self.create_error());
            }
            tokio::time::sleep(retry_delay).await;
        }
    }

    /// Asks each source at most once for the next frame.
    async fn run_race(
        &mut self,
        waits_for_cache: bool,
        watchdog: &mut Watchdog,
    ) -> Result<Option<VerifiedFrame>, FetchError> {
        let mut race = Race::default();
        self.context.activity.lock().packet_timer = PacketTimer::default();
        match self.reader.take() {
            Some(reader) => race.add_attempt(reader.lease.index, async { Ok(reader) }),
            None => self.ask_next_source(&mut race),
        }
        self.probe_nearby_source(&mut race);
        // A probe that starts with the frame counts as overtaken if it loses.
        race.active_indexes.reverse();
        let mut hedged_at = Instant::now();
        let mut check = ProgressCheck::start(&self.context);
        loop {
            let Ok(finished) = tokio::time::timeout_at(check.deadline, race.attempts.next()).await
            else {
                self.apply_watchdog(watchdog, &mut race)?;
                let progress = check.advance(&self.context, race.attempts.len());
                if progress == Progress::Acceptable {
                    self.probe_nearby_source(&mut race);
                }
                match progress {
                    // A cache holds a request while it fetches. Its stall timeout still applies.
                    _ if race
                        .active_indexes
                        .iter()
                        .any(|&index| self.is_cache(index)) =>
                    {
                        continue;
                    }
                    Progress::Acceptable => continue,
                    Progress::Poor
                        if race.count_hedged_attempts() > 1
                            && hedged_at.elapsed() < REPEATED_HEDGE_INTERVAL =>
                    {
                        continue;
                    }
                    Progress::Poor => {}
                    // Other transfers then skip these sources, instead of each waiting for them in turn.
                    Progress::Stalled => {
                        for &index in &race.active_indexes {
                            self.blob_context.sources.states[index]
                                .health
                                .lock()
                                .demote(Instant::now());
                        }
                    }
                }
                self.ask_next_source(&mut race);
                hedged_at = Instant::now();
                continue;
            };
            let Some((source_index, result)) = finished else {
                return Ok(None);
            };
            let is_probe = race.probe_index == Some(source_index);
            let failure = match self.verify_result(result).await {
                Ok(frame) => {
                    let winner = &self.blob_context.sources.states[source_index];
                    if winner.is_nearby() && race.active_indexes.len() > 1 {
                        winner.end_demotion();
                    }
                    let overtaken = race
                        .active_indexes
                        .iter()
                        .take_while(|&&index| index != source_index && !is_probe);
                    for &index in overtaken {
                        self.blob_context.sources.states[index].record_overtaking();
                        self.failures.insert(index, Failure::Slow);
                    }
                    return Ok(Some(frame));
                }
                Err(FrameError::Delta(failure)) => {
                    self.blob_context.disable_deltas();
                    if let Some(failure) = failure {
                        self.blob_context.sources.states[source_index].record_failure(&failure);
                    }
                    None
                }
                Err(FrameError::CorruptParts) => {
                    self.partial_frame = None;
                    self.needs_whole_frames = true;
                    None
                }
                Err(FrameError::Interrupted(failure, partial_frame)) => {
                    if !self.needs_whole_frames
                        && partial_frame.bytes.len() as u64 > self.get_partial_size()
                    {
                        self.partial_frame = Some(partial_frame);
                    }
                    Some(failure)
                }
                Err(FrameError::Source(failure)) => Some(failure),
            };
            race.active_indexes.retain(|&index| index != source_index);
            match failure {
                Some(failure) => {
                    let is_filling = failure == Failure::Pending && self.is_cache(source_index);
                    self.record_failure(source_index, failure);
                    if is_filling && waits_for_cache {
                        return Ok(None);
                    }
                }
                // The source stays eligible for the whole stored frame.
                None => race.asked_indexes.retain(|&index| index != source_index),
            }
            if race.attempts.is_empty() {
                self.context.activity.lock().packet_timer = PacketTimer::default();
            } else if is_probe {
                continue;
            }
            self.ask_next_source(&mut race);
            check = ProgressCheck::start(&self.context);
        }
    }

    fn get_partial_size(&self) -> u64 {
        self.partial_frame
            .as_ref()
            .map_or(0, |partial| partial.bytes.len() as u64)
    }

    /// Returns whether [`crate::FetchOptions::missing_retry_count`] applies to any source.
    fn reconnect_to_missing_sources(&self) -> bool {
        let mut has_source = false;
        for (&index, failure) in &self.failures {
            let source = &self.blob_context.sources.states[index].source;
            if *failure == Failure::Missing
                && source.role == SourceRole::General
                && let Some(url) = source.location.get_url()
            {
                self.context.engine.http.discard_connections(url);
                has_source = true;
            }
        }
        has_source
    }

    /// Returns whether a source has asked the client to come back later.
    fn has_waiting_source(&self) -> bool {
        self.failures.values().any(Failure::is_deferral)
    }

    /// Fails if `watchdog` refuses the frame.
    fn apply_watchdog(
        &mut self,
        watchdog: &mut Watchdog,
        race: &mut Race,
    ) -> Result<(), FetchError> {
        let mut indexes = 0..self.blob_context.sources.states.len();
        let has_failed = |index| {
            self.failures.contains_key(&index)
                || self.blob_context.deferred_indexes.contains(&index)
        };
        let engine = &self.context.engine;
        let counts = self.context.read_byte_counts();
        let mut verdict = watchdog.judge(
            engine,
            counts,
            &race.asked_indexes,
            indexes.clone().all(has_failed),
        );
        let are_all_tried = indexes
            .all(|index| race.asked_indexes.contains(&index) || self.failures.contains_key(&index));
        if self.has_waiting_source() {
            return Ok(());
        }
        if verdict != Verdict::Refuse && are_all_tried {
            let states = &self.blob_context.sources.states;
            let active_sources = race
                .active_indexes
                .iter()
                .map(|&index| states[index].clone());
            if let Some(probed_at) = self.context.poll_trickle_probe(active_sources.collect()) {
                match race.repeated_at.filter(|time| *time >= probed_at) {
                    None => self.repeat_attempts(race),
                    Some(time) if time.elapsed() >= engine.options.refusal_timeout * 2 / 3 => {
                        verdict = Verdict::Refuse;
                    }
                    Some(_) => {}
                }
            }
        }
        if verdict == Verdict::Wait {
            return Ok(());
        }
        if !are_all_tried {
            race.asks_all = true;
            self.ask_next_source(race);
        } else if verdict == Verdict::Refuse {
            for &index in &race.active_indexes {
                self.record_failure(index, Failure::Slow);
            }
            return Err(self.create_error());
        }
        Ok(())
    }

    /// Adds a second request to each active source, whose first response may be throttled.
    fn repeat_attempts(&self, race: &mut Race) {
        race.repeated_at = Some(Instant::now());
        for index in BTreeSet::from_iter(race.active_indexes.clone()) {
            self.start_attempt(race, self.blob_context.sources.lease_source(index));
        }
    }

    fn is_cache(&self, source_index: usize) -> bool {
        self.blob_context.sources.states[source_index].source.role == SourceRole::Cache
    }

    fn ask_next_source(&mut self, race: &mut Race) {
        let states = &self.blob_context.sources.states;
        for (index, _) in states
            .iter()
            .enumerate()
            .filter(|(_, state)| state.is_paused())
        {
            self.failures.entry(index).or_insert(Failure::Busy);
        }
        // When every mirror is slow, a second request would only add to their load.
        let awaits_mirror = race
            .active_indexes
            .iter()
            .any(|&index| states[index].is_mirror());
        let is_useful = |index: usize| {
            let state = &states[index];
            if !awaits_mirror || race.asks_all {
                true
            } else if !self.context.engine.options.is_background {
                !(state.is_mirror() && state.is_demoted())
            } else if state.source.role == SourceRole::Fallback {
                self.context.get_packet_time() >= FALLBACK_PACKET_TIME
            } else {
                self.context.is_slower_than(state)
            }
        };
        let is_eligible = |index| {
            !race.asked_indexes.contains(&index)
                && !states[index].is_paused()
                && !matches!(self.failures.get(&index), Some(Failure::Corrupt(_)))
                && is_useful(index)
        };
        let BlobContext {
            blob,
            sources,
            deferred_indexes,
            ..
        } = &*self.blob_context;
        let typical = self.context.engine.get_typical_speed();
        let is_preferred = |index| is_eligible(index) && !deferred_indexes.contains(&index);
        if let Some(lease) = sources
            .select_source(*blob, &typical, is_preferred)
            .or_else(|| sources.select_source(*blob, &typical, is_eligible))
        {
            self.start_attempt(race, lease);
        }
    }

    /// Adds a nearby source that was slow to a race that has none, so that a peer that has paused
    /// gets the transfer back as soon as it is faster than the current source.
    fn probe_nearby_source(&self, race: &mut Race) {
        let sources = &self.blob_context.sources;
        let is_local = |&index: &usize| sources.states[index].is_nearby() || self.is_cache(index);
        if race.active_indexes.is_empty() || race.active_indexes.iter().any(is_local) {
            return;
        }
        race.probe_index = (0..sources.states.len()).find(|index| {
            sources.states[*index].is_nearby()
                && !race.asked_indexes.contains(index)
                && !self.blob_context.deferred_indexes.contains(index)
                && matches!(self.failures.get(index), None | Some(Failure::Slow))
                && sources.states[*index].try_start_probe()
        });
        if let Some(index) = race.probe_index {
            self.start_attempt(race, sources.lease_source(index));
        }
    }

    fn start_attempt(&self, race: &mut Race, lease: SourceLease) {
        race.add_attempt(
            lease.index,
            FrameReader::open(
                self.context.with_source(&lease.state),
                self.blob_context.clone(),
                lease,
                self.frames.clone(),
                self.partial_frame.clone(),
            ),
        );
    }

    async fn verify_result(
        &mut self,
        result: Result<(FrameReader, Bytes), FrameError>,
    ) -> Result<VerifiedFrame, FrameError> {
        let (reader, bytes) = result?;
        let byte_count = bytes.len();
        let frame = match reader.verify_frame(bytes).await {
            Err(_) if reader.is_resumed => return Err(FrameError::CorruptParts),
            result => result?,
        };
        self.context
            .engine
            .record_delivery(&reader.lease.state, &frame, byte_count);
        self.failures.remove(&reader.lease.index);
        self.reader = Some(reader);
        Ok(frame)
    }

    fn record_failure(&mut self, source_index: usize, failure: Failure) {
        self.blob_context.sources.states[source_index].record_failure(&failure);
        self.failures.insert(source_index, failure);
    }

    /// Returns for how long after the previous frame `failure` justifies a new race.
    fn get_retry_window(&self, failure: &Failure) -> Duration {
        let options = self.context.engine.options;
        let is_lost = || {
            self.context
                .engine
                .lost_blobs
                .lock()
                .contains(&self.blob_context.blob)
        };
        let fill_time =
            Duration::from_secs(self.blob_context.blob.size / MIN_FILL_BYTES_PER_SECOND);
        let has_started = self.frames.start > 0 || self.partial_frame.is_some();
        match failure {
            _ if !failure.is_transient() => Duration::ZERO,
            _ if has_started && options.resume_window > options.retry_window => {
                options.resume_window
            }
            _ if options.retry_window.is_zero() => Duration::ZERO,
            Failure::Pending if is_lost() => options.retry_window + fill_time,
            Failure::Pending | Failure::Busy => {
                options.retry_window + options.pending_window + fill_time
            }
            _ => options.retry_window,
        }
    }

    fn create_error(&self) -> FetchError {
        let BlobContext { blob, sources, .. } = &*self.blob_context;
        let mut failures: Vec<_> = self
            .failures
            .iter()
            .map(|(&index, failure)| SourceFailure {
                source: sources.states[index].get_location().to_string(),
                failure: failure.clone(),
            })
            .collect();
        failures.sort_by_key(|each| each.failure == Failure::Missing);
        FetchError::Unavailable {
            blob: *blob,
            failures,
        }
    }
}
