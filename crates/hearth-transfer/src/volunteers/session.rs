//! Chooses the cache for each attempt of each blob of one call, until it arrives or is left to the mirrors.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_blob::MAX_BLOB_BYTES;
use hearth_io::Backoff;
use rand::seq::IndexedRandom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::attempt::CacheClient;
use super::health::{Availability, ProbeTarget};
use super::{CacheSet, PlacedJob, ReaderRole, VolunteerFetcher, compute_fill_timeout};
use crate::batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH};
use crate::cache_order::CONGESTED_CACHE_COUNT;
use crate::planner::is_batchable;
use crate::{CacheOrder, Failure, FetchError, compute_fill_probability};

/// The most requests of one [`VolunteerFetcher::fetch_many`] call. Each answer of 429 halves the limit,
/// and each delivery raises it by one.
const MAX_CONCURRENCY: usize = 16;
/// A blob that this many caches cannot get is requested from a mirror. Each of them has asked others.
const MAX_MISSING_COUNT: usize = 2;
/// Caches that answer 202 or 429 are asked until no blob of the call has arrived for this long, plus
/// this multiple of the blob's fill timeout.
const MIN_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const WAIT_TIMEOUT_FACTOR: u32 = 4;
/// The minimum once [`CONGESTED_CACHE_COUNT`] caches have deferred a blob, because a request to a mirror
/// would slow the fills. It always applies to a cache, whose duplicate fill reveals a liar.
const MIN_CONGESTED_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const FIRST_ROUND_DELAY: Duration = Duration::from_millis(250);
const MAX_ROUND_DELAY: Duration = Duration::from_secs(2);

/// A request whose failure sends a download to the mirrors.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LastAttempt {
    /// A cache asks the next one for a stored copy.
    Successor,
    /// A builder waits longer for a cache that has stalled. Otherwise a pause of a few seconds, of the
    /// caches or of the builders, would send the fleet to the mirrors.
    PausedCache,
}

pub(super) struct Download {
    /// The index in the caller's list.
    pub(super) index: usize,
    pub(super) job: PlacedJob,
    order: CacheOrder,
    /// The index of each cache that has failed for this blob, or has deferred it in this round.
    pub(super) failures: Vec<(usize, Failure)>,
    round_backoff: Backoff,
    round_starts_at: Instant,
    round_index: u32,
    /// Whether [`CONGESTED_CACHE_COUNT`] caches have deferred it in one round.
    is_congested: bool,
    pub(super) last_attempt: Option<LastAttempt>,
    /// One of [`super::MAX_DUPLICATE_FILL_COUNT`].
    duplicate_permit: Option<OwnedSemaphorePermit>,
}

impl Download {
    fn get_probe_target(&self) -> ProbeTarget {
        ProbeTarget {
            blob: self.job.blob,
            placement: self.job.placement,
        }
    }

    fn has_deferral(&self) -> bool {
        self.failures
            .iter()
            .any(|(_, failure)| failure.is_deferral())
    }

    fn count_deferrals(&self) -> usize {
        self.count_failures(Failure::Busy) + self.count_failures(Failure::Pending)
    }

    fn is_cacheable(&self) -> bool {
        (1..=MAX_BLOB_BYTES).contains(&self.job.blob.size)
    }

    pub(super) fn count_failures(&self, kind: Failure) -> usize {
        self.failures.iter().filter(|each| each.1 == kind).count()
    }

    /// Returns whether a builder's next request may start a fill.
    fn sample_may_fill(&self) -> bool {
        rand::random_bool(compute_fill_probability(
            self.count_failures(Failure::Busy),
            self.count_failures(Failure::Pending),
            self.round_index,
        ))
    }
}

/// Several downloads share a batch.
struct Request {
    cache_index: usize,
    downloads: Vec<Download>,
    may_fill: bool,
}

/// One call of [`VolunteerFetcher::fetch_many`].
pub(super) struct Session<'a> {
    client: CacheClient,
    caches: &'a CacheSet,
    /// Up to [`MAX_CONCURRENCY`].
    concurrency: usize,
    duplicate_permits: &'a Arc<Semaphore>,
    /// When a cache last delivered a verified blob, or the session started.
    delivered_at: Instant,
    requests: VecDeque<Request>,
    fallback_downloads: Vec<Download>,
}

impl<'a> Session<'a> {
    pub(super) fn new(fetcher: &'a VolunteerFetcher, caches: &'a CacheSet) -> Self {
        Self {
            client: CacheClient {
                http: fetcher.list.http.clone(),
                role: fetcher.role,
                request_count: fetcher.list.request_count.clone(),
                unreported_bytes: fetcher.fallback.engine.unreported_bytes.clone(),
            },
            caches,
            concurrency: MAX_CONCURRENCY,
            duplicate_permits: &fetcher.list.duplicate_permits,
            delivered_at: Instant::now(),
            requests: VecDeque::new(),
            fallback_downloads: Vec::new(),
        }
    }

    /// Returns the downloads that no cache has delivered.
    pub(super) async fn fetch_from_caches(
        &mut self,
        jobs: Vec<(usize, PlacedJob)>,
        mut on_complete: impl FnMut(usize),
    ) -> Result<Vec<Download>, FetchError> {
        let identities = match self.client.role {
            ReaderRole::Builder => &self.caches.identities[..self.caches.states.len()],
            ReaderRole::Cache => &self.caches.identities,
        };
        let create_download = |(index, job): (usize, PlacedJob)| Download {
            index,
            order: CacheOrder::new(identities, job.placement),
            job,
            failures: Vec::new(),
            round_backoff: Backoff::new(FIRST_ROUND_DELAY, MAX_ROUND_DELAY),
            round_starts_at: Instant::now(),
            round_index: 0,
            is_congested: false,
            last_attempt: None,
            duplicate_permit: None,
        };
        let mut downloads = Vec::from_iter(jobs.into_iter().map(create_download));
        downloads.sort_by_key(|download| Reverse(download.job.blob.size));
        self.requests = self.plan_requests(downloads).into();
        let mut attempts = FuturesUnordered::new();
        loop {
            while attempts.len() < self.concurrency
                && let Some(request) = self.requests.pop_front()
            {
                let state = &self.caches.states[request.cache_index];
                if state.is_demoted() && request.downloads[0].last_attempt.is_none() {
                    self.retry_downloads(request.downloads);
                    continue;
                }
                let client = self.client.clone();
                let deadline = self.get_wait_deadline(&request.downloads[0]);
                attempts.push(async move {
                    let starts_at = request.downloads[0].round_starts_at;
                    if starts_at > Instant::now() {
                        tokio::time::sleep_until(starts_at).await;
                    }
                    let started_at = Instant::now();
                    let results = client
                        .fetch_blobs(state, &request.downloads, request.may_fill, deadline)
                        .await;
                    (request, started_at, results)
                });
            }
            let Some((request, started_at, results)) = attempts.next().await else {
                return Ok(std::mem::take(&mut self.fallback_downloads));
            };
            let Request {
                cache_index,
                downloads,
                may_fill,
            } = request;
            let results = results?;
            self.concurrency = match &results[0] {
                Some(Ok(())) => MAX_CONCURRENCY.min(self.concurrency + 1),
                Some(Err(Failure::Busy)) if may_fill => self.concurrency.div_ceil(2),
                _ => self.concurrency,
            };
            let state = &self.caches.states[cache_index];
            if downloads[0].last_attempt == Some(LastAttempt::PausedCache) {
                if results
                    .iter()
                    .flatten()
                    .any(|result| result.as_ref().is_err_and(Failure::is_fault))
                {
                    // A machine that has lost all caches waits once, and not for each.
                    self.caches
                        .states
                        .iter()
                        .for_each(|state| state.forget_deliveries());
                }
                state.end_pause();
            }
            if results.contains(&Some(Ok(()))) {
                state.record_delivery();
            }
            let mut failed_downloads = Vec::new();
            let mut omitted_downloads = Vec::new();
            for (mut download, result) in downloads.into_iter().zip(results) {
                match result {
                    Some(Ok(())) => {
                        self.delivered_at = Instant::now();
                        self.probe_suspects(&download, started_at, false);
                        on_complete(download.index);
                    }
                    Some(Err(failure)) => {
                        state.record_failure(&failure);
                        if download.last_attempt == Some(LastAttempt::PausedCache)
                            && failure.is_deferral()
                        {
                            download.last_attempt = None;
                            download
                                .failures
                                .retain(|(_, failure)| *failure != Failure::Slow);
                        }
                        if download.last_attempt.is_some() {
                            self.fallback_downloads.push(download);
                        } else {
                            download.failures.push((cache_index, failure));
                            download.is_congested |=
                                download.count_deferrals() >= CONGESTED_CACHE_COUNT;
                            failed_downloads.push(download);
                        }
                    }
                    None => omitted_downloads.push(download),
                }
            }
            self.retry_downloads(failed_downloads);
            // Only the response to a single request tells a missing blob from a pending one.
            for download in omitted_downloads {
                let downloads = vec![download];
                self.requests.push_front(Request {
                    cache_index,
                    downloads,
                    may_fill,
                });
            }
        }
    }

    fn retry_downloads(&mut self, downloads: Vec<Download>) {
        for request in self.plan_requests(downloads) {
            self.requests.push_front(request);
        }
    }

    /// Chooses a cache for each of `downloads`, preferably one that is getting a batch already.
    fn plan_requests(&mut self, downloads: Vec<Download>) -> Vec<Request> {
        let mut requests: Vec<Request> = Vec::new();
        // By cache index and `may_fill`: the index in `requests` of its latest batch, and that batch's size.
        let mut batches: HashMap<(usize, bool), (usize, u64)> = HashMap::new();
        for mut download in downloads {
            let PlacedJob { blob, base, .. } = &download.job;
            let size = blob.size;
            let is_small = is_batchable(*blob, base.is_some());
            let mut candidates = self.list_candidates(&download);
            if candidates.is_empty() && self.start_round(&mut download) {
                candidates = self.list_candidates(&download);
            }
            let may_fill = match self.client.role {
                ReaderRole::Builder if candidates.is_empty() => {
                    candidates.extend(self.select_paused_cache(&mut download));
                    true
                }
                ReaderRole::Builder => download.sample_may_fill(),
                ReaderRole::Cache if candidates.is_empty() => {
                    candidates.extend(self.select_successor(&mut download));
                    false
                }
                ReaderRole::Cache => true,
            };
            let has_space = |index: &&usize| {
                batches
                    .get(&(**index, may_fill))
                    .is_some_and(|&(request_index, bytes)| {
                        requests[request_index].downloads.len() < MAX_BATCH_LENGTH
                            && bytes + size <= MAX_BATCH_BYTES
                    })
            };
            let batch_index = candidates.iter().filter(|_| is_small).find(has_space);
            if let Some((request_index, bytes)) =
                batch_index.and_then(|index| batches.get_mut(&(*index, may_fill)))
            {
                *bytes += size;
                requests[*request_index].downloads.push(download);
            } else if let Some(&cache_index) = candidates.choose(&mut rand::rng()) {
                batches
                    .extend(is_small.then_some(((cache_index, may_fill), (requests.len(), size))));
                requests.push(Request {
                    cache_index,
                    downloads: vec![download],
                    may_fill,
                });
            } else {
                self.fallback_downloads.push(download);
            }
        }
        requests
    }

    fn get_wait_deadline(&self, download: &Download) -> Instant {
        let fill_timeout = compute_fill_timeout(download.job.blob);
        let min_timeout = if download.is_congested || self.client.role == ReaderRole::Cache {
            MIN_CONGESTED_WAIT_TIMEOUT
        } else {
            MIN_WAIT_TIMEOUT
        };
        self.delivered_at + min_timeout + fill_timeout * WAIT_TIMEOUT_FACTOR
    }

    /// Makes the caches that have deferred `download` eligible again, after a delay. Returns false if a
    /// mirror is to be asked instead.
    fn start_round(&self, download: &mut Download) -> bool {
        if !download.has_deferral() || Instant::now() >= self.get_wait_deadline(download) {
            return false;
        }
        if self.client.role == ReaderRole::Cache
            && self.delivered_at.elapsed() >= compute_fill_timeout(download.job.blob)
            && let Ok(permit) = self.duplicate_permits.clone().try_acquire_owned()
        {
            download.duplicate_permit = Some(permit);
            return false;
        }
        download
            .failures
            .retain(|(_, failure)| !failure.is_deferral() && *failure != Failure::NotCached);
        download.round_index += 1;
        download.round_starts_at = Instant::now() + download.round_backoff.get_next_delay();
        true
    }

    /// Starts a probe of the cache at `index` if one is due.
    fn is_usable(&self, download: &Download, index: usize) -> bool {
        let state = &self.caches.states[index];
        !download.failures.iter().any(|each| each.0 == index)
            && match state.check_availability() {
                Availability::Usable => true,
                Availability::Demoted => false,
                Availability::NeedsProbe => {
                    self.client
                        .start_probe(state.clone(), download.get_probe_target());
                    false
                }
            }
    }

    fn select_paused_cache(&self, download: &mut Download) -> Option<usize> {
        if !download.is_cacheable()
            || download.count_failures(Failure::Missing) >= MAX_MISSING_COUNT
            || Instant::now() >= self.get_wait_deadline(download)
        {
            return None;
        }
        download.last_attempt = Some(LastAttempt::PausedCache);
        download.order.list_indexes().find(|&index| {
            let has_answered = |each: &(usize, Failure)| each.0 == index && each.1 != Failure::Slow;
            self.caches.states[index].may_be_paused() && !download.failures.iter().any(has_answered)
        })
    }

    fn select_successor(&self, download: &mut Download) -> Option<usize> {
        if !download.is_cacheable() {
            return None;
        }
        download.last_attempt = Some(LastAttempt::Successor);
        let is_usable = |index| self.is_usable(download, index);
        download
            .order
            .select_successor(self.caches.own_index, is_usable)
    }

    fn list_candidates(&self, download: &Download) -> Vec<usize> {
        if download.count_failures(Failure::Missing) >= MAX_MISSING_COUNT
            || (download.has_deferral() && Instant::now() >= self.get_wait_deadline(download))
            || !download.is_cacheable()
        {
            return Vec::new();
        }
        let is_usable = |index| self.is_usable(download, index);
        let order = &download.order;
        let failure_count = download.failures.len() as u32;
        if self.client.role == ReaderRole::Cache {
            let own_index = self.caches.own_index;
            return Vec::from_iter(order.select_fill_source(own_index, failure_count, is_usable));
        }
        let mut candidates =
            order.list_read_candidates(self.caches.operator, failure_count, is_usable);
        // One busy cache is no reason for another copy.
        if matches!(download.failures[..], [(_, Failure::Busy)]) {
            candidates.truncate(1);
        }
        candidates
    }

    /// Asks the caches that did not deliver `download` for it again, if the source that was asked at
    /// `started_at` delivered it quickly, or if they deferred it until the deadline. Otherwise they may
    /// have waited for a congested mirror. A busy cache is no suspect while other caches deliver.
    pub(super) fn probe_suspects(
        &self,
        download: &Download,
        started_at: Instant,
        is_from_mirror: bool,
    ) {
        let is_quick = started_at.elapsed() < compute_fill_timeout(download.job.blob) / 2;
        let has_outwaited = is_from_mirror && started_at >= self.get_wait_deadline(download);
        for (index, failure) in &download.failures {
            let state = &self.caches.states[*index];
            let is_suspect = match failure {
                Failure::Missing => is_quick,
                Failure::Pending => is_quick || has_outwaited,
                Failure::Busy => is_from_mirror && (is_quick || has_outwaited),
                _ => false,
            };
            if is_suspect && state.try_start_check() {
                self.client
                    .start_probe(state.clone(), download.get_probe_target());
            }
        }
    }
}
