//! One attempt at one cache. The blob's size bounds each wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hearth_io::HttpClient;
use tokio::time::Instant;

use super::health::{ProbeTarget, VolunteerState};
use super::session::{Download, LastAttempt};
use super::{CACHE_HOLD_DURATION, CacheRequestKind, ReaderRole, compute_fill_timeout};
use crate::batch::fetch_batch;
use crate::fetcher::Engine;
use crate::frame_reader::BlobContext;
use crate::planner::{Group, Job};
use crate::sink::DestinationSink;
use crate::transfer::Transfer;
use crate::{Failure, FetchError, FetchOptions, PlacementKey, Source, SourceRole};

/// The silence after which a first attempt ends. Each failure adds half of it, because the reader's
/// own link may be the cause.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a builder's last attempt, at a cache that has delivered before.
const LAST_STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A cache indexes a delta base at this rate at least, or sends stored frames after the maximum.
const MIN_INDEXING_BYTES_PER_SECOND: f64 = 4e6;
const MAX_INDEXING_DURATION: Duration = Duration::from_secs(2);
/// A request that stays below its share of this rate uses up its stall timeout.
const MIN_TOTAL_BYTES_PER_SECOND: f64 = 512e3;
/// Under a limit on the download rate, at most this share of it is expected. Mirrors may take the rest.
const MIN_LIMITED_RATE_SHARE: f64 = 0.25;

/// Makes an [`Engine`] one attempt at a volunteer's cache. It counts as a request until it is dropped.
#[derive(Debug)]
pub(crate) struct CacheRequestOptions {
    /// The value of [`crate::cache_order::PLACEMENT_HEADER`].
    pub(crate) placements: String,
    pub(crate) authorization: String,
    pub(crate) kind: CacheRequestKind,
    request_count: Arc<AtomicU32>,
    min_total_rate: f64,
}

impl CacheRequestOptions {
    pub(crate) fn get_min_bytes_per_second(&self) -> f64 {
        self.min_total_rate / f64::from(self.request_count.load(Relaxed))
    }
}

impl Drop for CacheRequestOptions {
    fn drop(&mut self) {
        self.request_count.fetch_sub(1, Relaxed);
    }
}

#[derive(Debug, Clone)]
pub(super) struct CacheClient {
    pub(super) http: HttpClient,
    pub(super) role: ReaderRole,
    /// The machine's requests to all caches, which share its link.
    pub(super) request_count: Arc<AtomicU32>,
    pub(super) unreported_bytes: Arc<AtomicU64>,
}

/// Repeats a request until `deadline`, while `is_repeated` accepts its failure. Returns the cache's
/// failure, or an error that no other source would avoid.
async fn repeat_request<T, F: Future<Output = Result<T, FetchError>>>(
    deadline: Instant,
    is_repeated: fn(&Failure) -> bool,
    send_request: impl Fn() -> F,
) -> Result<Result<(), Failure>, FetchError> {
    loop {
        let next_request_at = Instant::now() + CACHE_HOLD_DURATION;
        let failure = match send_request().await.map(drop) {
            Ok(()) => return Ok(Ok(())),
            Err(FetchError::Unavailable { mut failures, .. }) => {
                failures.pop().map_or(Failure::Slow, |each| each.failure)
            }
            Err(error) => return Err(error),
        };
        if !is_repeated(&failure) || Instant::now() >= deadline {
            return Ok(Err(failure));
        }
        tokio::time::sleep_until(next_request_at).await;
    }
}

fn compute_stall_timeout(download: &Download) -> Duration {
    if download.last_attempt == Some(LastAttempt::PausedCache) {
        return LAST_STALL_TIMEOUT;
    }
    let base_size = download.job.base.as_ref().map_or(0, |base| base.blob.size);
    let indexing = Duration::from_secs_f64(base_size as f64 / MIN_INDEXING_BYTES_PER_SECOND);
    STALL_TIMEOUT
        + STALL_TIMEOUT / 2 * download.failures.len() as u32
        + indexing.min(MAX_INDEXING_DURATION)
}

impl CacheClient {
    fn create_engine(
        &self,
        cache: &VolunteerState,
        placements: impl IntoIterator<Item = PlacementKey>,
        stall_timeout: Duration,
        may_fill: bool,
    ) -> Arc<Engine> {
        let url = format!("http://{}", cache.entry.get_address());
        let options = FetchOptions {
            stall_timeout,
            // With one source there is no hedge. An earlier check would take a held request for a
            // stall, and discard the connections to all caches.
            min_hedge_delay: stall_timeout,
            retry_window: Duration::ZERO,
            ..FetchOptions::default()
        };
        let sources = vec![Source::new(&url, SourceRole::Cache)];
        let mut engine = Engine::new(self.http.clone(), sources, options);
        engine.unreported_bytes = self.unreported_bytes.clone();
        self.request_count.fetch_add(1, Relaxed);
        engine.cache_request = Some(CacheRequestOptions {
            placements: PlacementKey::format_header(placements),
            authorization: cache.authorization.clone(),
            kind: CacheRequestKind {
                role: self.role,
                may_fill,
            },
            request_count: self.request_count.clone(),
            min_total_rate: self.http.get_max_download_rate().map_or(
                MIN_TOTAL_BYTES_PER_SECOND,
                |rate| {
                    MIN_TOTAL_BYTES_PER_SECOND
                        .min(rate.get_bytes_per_second() * MIN_LIMITED_RATE_SHARE)
                },
            ),
        });
        Arc::new(engine)
    }

    /// Returns the result of each of `downloads`, or `None` for one that a batch omitted.
    pub(super) async fn fetch_blobs(
        &self,
        cache: &VolunteerState,
        downloads: &[Download],
        may_fill: bool,
        wait_deadline: Instant,
    ) -> Result<Vec<Option<Result<(), Failure>>>, FetchError> {
        match downloads {
            [download] => Ok(vec![Some(
                self.fetch_blob(cache, download, may_fill, wait_deadline)
                    .await?,
            )]),
            _ => self.fetch_batch(cache, downloads, may_fill).await,
        }
    }

    async fn fetch_blob(
        &self,
        cache: &VolunteerState,
        download: &Download,
        may_fill: bool,
        wait_deadline: Instant,
    ) -> Result<Result<(), Failure>, FetchError> {
        // A builder outwaits a cache that waits for another. The timeout doubles each time, because
        // every cache is slow while the mirrors are congested.
        let doubling_count = download.count_failures(Failure::Pending)
            + usize::from(self.role == ReaderRole::Builder);
        let job = &download.job;
        let timeout = compute_fill_timeout(job.blob) * (1 << doubling_count);
        let deadline = wait_deadline.min(Instant::now() + timeout);
        let base = job
            .base
            .clone()
            .filter(|_| job.destination.accepts_deltas());
        let send_request = || {
            let stall_timeout = compute_stall_timeout(download);
            let engine = self.create_engine(cache, [job.placement], stall_timeout, may_fill);
            let context =
                BlobContext::new(job.blob, engine.get_sources(), Vec::new(), base.clone());
            let sink = DestinationSink::Unopened(job.blob, job.destination.clone());
            engine.fetch_to_sink(context, sink)
        };
        if may_fill {
            let is_pending = |failure: &Failure| *failure == Failure::Pending;
            return repeat_request(deadline, is_pending, send_request).await;
        }
        // A cache of an earlier release fills anyway, perhaps from the requesting cache.
        let result = repeat_request(deadline, |_| false, send_request).await?;
        Ok(result.map_err(|failure| match failure {
            Failure::Pending | Failure::Missing | Failure::Declined => Failure::NotCached,
            other => other,
        }))
    }

    async fn fetch_batch(
        &self,
        cache: &VolunteerState,
        downloads: &[Download],
        may_fill: bool,
    ) -> Result<Vec<Option<Result<(), Failure>>>, FetchError> {
        let placements = downloads.iter().map(|download| download.job.placement);
        // `fetch_batch` halves it.
        let stall_timeout = 2 * compute_stall_timeout(&downloads[0]);
        let engine = self.create_engine(cache, placements, stall_timeout, may_fill);
        let create_job = |(index, download): (usize, &Download)| Job {
            index,
            blob: download.job.blob,
            destination: download.job.destination.clone(),
            base: None,
        };
        let group = Group {
            jobs: downloads.iter().enumerate().map(create_job).collect(),
            ..Group::default()
        };
        let sources = engine.get_sources();
        let outcome = fetch_batch(engine, sources.clone(), sources.lease_source(0), group).await?;
        let failure = sources.states[0].health.lock().report.failure.clone();
        let failure = failure
            .or(outcome.remaining.refused_since.map(|_| Failure::Busy))
            .or((!may_fill).then_some(Failure::NotCached));
        let mut results = vec![failure.map(Err); downloads.len()];
        for index in outcome.finished_indexes {
            results[index] = Some(Ok(()));
        }
        Ok(results)
    }

    /// Requests the first frame of `target` in the background, and records the result.
    pub(super) fn start_probe(&self, cache: Arc<VolunteerState>, target: ProbeTarget) {
        let client = self.clone();
        let target = cache.take_pending_target().unwrap_or(target);
        let ProbeTarget { blob, placement } = target;
        let deadline = Instant::now() + 2 * compute_fill_timeout(blob);
        tokio::spawn(async move {
            let send_request = || {
                let engine = client.create_engine(&cache, [placement], STALL_TIMEOUT, true);
                let context = BlobContext::new(blob, engine.get_sources(), Vec::new(), None);
                async move { Transfer::new(engine, context, 0..1).fetch_frame().await }
            };
            let result = repeat_request(deadline, Failure::is_deferral, send_request).await;
            cache.record_probe(target, result.unwrap_or(Ok(())));
        });
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobRef;

    use super::*;
    use crate::progress::ProgressCheck;
    use crate::stream::RequestContext;
    use crate::volunteers::health::tests::create_state;

    #[tokio::test(start_paused = true)]
    async fn a_held_request_ends_before_its_progress_is_judged() {
        let client = CacheClient {
            http: hearth_io::build_client(&Default::default()).unwrap(),
            role: ReaderRole::Builder,
            request_count: Arc::default(),
            unreported_bytes: Arc::default(),
        };
        let engine = client.create_engine(&create_state(), [], STALL_TIMEOUT, true);
        let check = ProgressCheck::start(&RequestContext::new(engine, BlobRef::from_nar(b"")));
        assert!(check.deadline > Instant::now() + 2 * CACHE_HOLD_DURATION);
    }
}
