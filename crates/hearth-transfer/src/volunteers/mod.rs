//! Downloads through volunteers' caches, and from the mirrors what those do not deliver.
//!
//! A cache that answers 202 or 429 has not failed. The caches are asked in rounds until one delivers
//! or the wait reaches its bound, because the mirrors cannot carry what the caches are too busy for.

mod attempt;
mod health;
mod request_kind;

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::caches::CacheEntry;
use hearth_blob::MAX_BLOB_BYTES;
use hearth_core::{BlobRef, OperatorId, PublicKey};
use hearth_io::{Backoff, CancellationToken, HttpClient};
use parking_lot::RwLock;
use rand::seq::IndexedRandom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH};
use crate::planner::is_batchable;
use crate::{
    CacheIdentity, CacheOrder, DeltaBase, Destination, Failure, FetchError, Fetcher, PlacementKey,
};
use attempt::CacheClient;
pub(crate) use attempt::CacheRequestOptions;
use health::{Availability, ProbeTarget, VolunteerState};
pub use request_kind::CacheRequestKind;

/// How long a volunteer's cache holds a request for a blob that it is fetching, or for a response
/// slot. It then answers 202 or 429.
pub const CACHE_HOLD_DURATION: Duration = Duration::from_millis(250);
/// The `Retry-After` with which a volunteer's cache declines a fill. No reader waits for it.
pub const CACHE_DECLINE_DURATION: Duration = Duration::from_secs(60);
/// The most requests of one [`VolunteerFetcher::fetch_many`] call. Each answer of 429 halves the limit,
/// and each delivery raises it by one.
const MAX_CONCURRENCY: usize = 16;
/// After this many answers of 429 in one round, a builder asks further caches for stored copies.
const MAX_BUSY_COUNT: usize = 2;
/// The share of those requests that may start a fill, which doubles with each round. So a popular blob
/// gains copies, and an overload of all caches copies few of the others.
const FIRST_REPLICATION_PROBABILITY: f64 = 1.0 / 16.0;
/// A blob that this many caches cannot get is requested from a mirror. Each of them has asked others.
const MAX_MISSING_COUNT: usize = 2;
/// A cache gets this long to fetch a blob, and one second more for each [`MIN_FILL_BYTES_PER_SECOND`].
const MIN_FILL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_FILL_BYTES_PER_SECOND: f64 = 4e6;
/// Caches that answer 202 or 429 are asked until no blob of the call has arrived for this long, plus
/// this multiple of the blob's fill timeout.
const MIN_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
const WAIT_TIMEOUT_FACTOR: u32 = 4;
/// When this many caches defer a blob, the cause is congestion and not a liar, and a request to a mirror
/// would slow the fills. The wait then has the longer minimum. So has that of a cache, which has
/// [`MAX_DUPLICATE_FILL_COUNT`] to reveal a liar.
const CONGESTED_CACHE_COUNT: usize = 3;
const MIN_CONGESTED_WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const FIRST_ROUND_DELAY: Duration = Duration::from_millis(250);
const MAX_ROUND_DELAY: Duration = Duration::from_secs(2);
/// A machine's cache has at most this many fills from mirrors for which another cache is responsible.
/// They reveal a cache that only pretends to fill.
const MAX_DUPLICATE_FILL_COUNT: usize = 1;
/// Downloads return to the caches when the mirrors have sent only 429 for this long, up to this often.
const MIRROR_REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETURN_COUNT: usize = 8;

/// Returns the time that a cache gets to fetch `blob` before the next cache is asked.
fn compute_fill_timeout(blob: BlobRef) -> Duration {
    MIN_FILL_TIMEOUT + Duration::from_secs_f64(blob.size as f64 / MIN_FILL_BYTES_PER_SECOND)
}

#[derive(Debug, Clone)]
pub struct PlacedJob {
    pub blob: BlobRef,
    pub placement: PlacementKey,
    pub destination: Destination,
    pub base: Option<DeltaBase>,
}

/// Who downloads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReaderRole {
    Builder,
    /// The machine's own cache.
    Cache,
}

#[derive(Debug)]
struct CacheSet {
    identities: Vec<CacheIdentity>,
    states: Vec<Arc<VolunteerState>>,
    operator: OperatorId,
    /// The index of this machine in `identities`. Unless it is listed, that is the last one, and has no
    /// state. Readers may have a newer list, so an unlisted cache needs its rank too.
    own_index: usize,
}

/// One machine's list of caches, and what it has measured about them. Clones share both.
#[derive(Debug, Clone)]
pub struct VolunteerList {
    caches: Arc<RwLock<Option<Arc<CacheSet>>>>,
    http: HttpClient,
    request_count: Arc<AtomicU32>,
    duplicate_permits: Arc<Semaphore>,
}

impl VolunteerList {
    /// Returns an empty list, whose caches will be asked with `http`.
    pub fn new(http: HttpClient) -> Self {
        Self {
            caches: Arc::default(),
            http,
            request_count: Arc::default(),
            duplicate_permits: Arc::new(Semaphore::new(MAX_DUPLICATE_FILL_COUNT)),
        }
    }

    /// Replaces the list of the machine `own_key` of `operator`. Unchanged entries keep their history.
    pub fn set_entries(&self, entries: &[CacheEntry], own_key: &PublicKey, operator: OperatorId) {
        let mut caches = self.caches.write();
        let previous: HashMap<_, _> = caches
            .iter()
            .flat_map(|set| &set.states)
            .map(|state| (state.entry.key, state.clone()))
            .collect();
        let find_state = |entry: &CacheEntry| match previous.get(&entry.key) {
            Some(state) if state.entry == *entry => state.clone(),
            _ => Arc::new(VolunteerState::new(*entry, operator)),
        };
        *caches = (!entries.is_empty()).then(|| {
            let own_index = entries.iter().position(|entry| entry.key == *own_key);
            let unlisted_identity = CacheIdentity::new(own_key, operator);
            Arc::new(CacheSet {
                identities: entries
                    .iter()
                    .map(|entry| CacheIdentity::new(&entry.key, entry.operator))
                    .chain(own_index.is_none().then_some(unlisted_identity))
                    .collect(),
                states: entries.iter().map(find_state).collect(),
                operator,
                own_index: own_index.unwrap_or(entries.len()),
            })
        });
    }

    /// Returns whether this machine's cache now fills blobs of `placement` from a preceding cache.
    pub fn has_fill_source(&self, placement: PlacementKey) -> bool {
        self.caches.read().as_deref().is_some_and(|caches| {
            let is_usable = |index: usize| !caches.states[index].is_demoted();
            CacheOrder::new(&caches.identities, placement)
                .select_fill_source(caches.own_index, 0, is_usable)
                .is_some()
        })
    }

    pub fn count_entries(&self) -> usize {
        self.caches
            .read()
            .as_ref()
            .map_or(0, |set| set.states.len())
    }
}

#[derive(Debug, Clone)]
pub struct VolunteerFetcher {
    pub list: VolunteerList,
    pub role: ReaderRole,
    /// Gets the blobs that no cache delivers, and all of them while `list` is empty.
    pub fallback: Fetcher,
}

impl VolunteerFetcher {
    /// Returns a fetcher that asks no volunteer.
    pub fn from_fallback(fallback: Fetcher) -> Self {
        Self {
            list: VolunteerList::new(fallback.engine.http.clone()),
            role: ReaderRole::Builder,
            fallback,
        }
    }

    /// As [`Fetcher::fetch_many`].
    pub async fn fetch_many(
        &self,
        jobs: Vec<PlacedJob>,
        mut on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        let mut jobs = Vec::from_iter(jobs.into_iter().enumerate());
        for return_count in 0..=MAX_RETURN_COUNT {
            let caches = self.list.caches.read().clone();
            let Some(caches) = caches else {
                let (indexes, jobs): (Vec<_>, _) = jobs.into_iter().unzip();
                let on_complete = |index| on_complete(indexes[index]);
                return self.fetch_from_fallback(jobs, false, on_complete).await;
            };
            let mut session = Session {
                client: CacheClient {
                    http: self.list.http.clone(),
                    role: self.role,
                    request_count: self.list.request_count.clone(),
                    unreported_bytes: self.fallback.engine.unreported_bytes.clone(),
                },
                caches: &caches,
                concurrency: MAX_CONCURRENCY,
                duplicate_permits: &self.list.duplicate_permits,
                delivered_at: Instant::now(),
                requests: VecDeque::new(),
                fallback_downloads: Vec::new(),
            };
            session.fetch_from_caches(jobs, &mut on_complete).await?;
            let downloads = std::mem::take(&mut session.fallback_downloads);
            for download in downloads
                .iter()
                .filter(|_| self.role == ReaderRole::Builder)
            {
                tracing::debug!(failures = ?download.failures, "no cache delivered a blob");
            }
            // A fill that no cache precedes has nothing to return to.
            let may_return = return_count < MAX_RETURN_COUNT
                && (self.role == ReaderRole::Builder
                    || downloads
                        .iter()
                        .any(|download| !download.failures.is_empty()));
            let fallback_jobs = downloads
                .iter()
                .map(|download| download.job.clone())
                .collect();
            let mut downloads = Vec::from_iter(downloads.into_iter().map(Some));
            let started_at = Instant::now();
            let finish_download = |index: usize| {
                if let Some(download) = downloads[index].take() {
                    session.probe_suspects(&download, started_at, true);
                    on_complete(download.index);
                }
            };
            self.fetch_from_fallback(fallback_jobs, may_return, finish_download)
                .await?;
            jobs = Vec::new();
            for download in downloads.into_iter().flatten() {
                // The cancellation may have come between the last step and its report.
                if download.job.destination.has_tree() {
                    on_complete(download.index);
                } else {
                    jobs.push((download.index, download.job));
                }
            }
            if jobs.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// With `may_return`, it leaves `jobs` unfinished if the mirrors refuse them.
    async fn fetch_from_fallback(
        &self,
        jobs: Vec<PlacedJob>,
        may_return: bool,
        on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        let mut bases = HashMap::new();
        let split_job = |job: PlacedJob| {
            bases.extend(job.base.map(|base| (job.blob, base)));
            (job.blob, job.destination)
        };
        let jobs = jobs.into_iter().map(split_job).collect();
        let cancellation = CancellationToken::new();
        let mut fetch =
            pin!(
                self.fallback
                    .fetch_until_cancelled(&cancellation, jobs, bases, on_complete)
            );
        tokio::select! {
            biased;
            result = &mut fetch => return result,
            () = self.wait_for_refusal(), if may_return => cancellation.cancel(),
        }
        match fetch.await {
            Err(FetchError::Unavailable { .. }) => Ok(()),
            result => result,
        }
    }

    /// Returns once a mirror answers 429 and none sends a byte, so that leaving them wastes nothing.
    async fn wait_for_refusal(&self) {
        let engine = &self.fallback.engine;
        loop {
            let byte_count = engine.received_bytes.load(Relaxed);
            tokio::time::sleep(MIRROR_REFUSAL_TIMEOUT).await;
            let sources = engine.get_sources();
            if engine.received_bytes.load(Relaxed) == byte_count
                && sources.states.iter().any(|state| state.is_paused())
            {
                return;
            }
        }
    }
}

/// A request whose failure sends a download to the mirrors.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum LastAttempt {
    /// A cache asks the next one for a stored copy.
    Successor,
    /// A builder waits longer for a cache that has stalled. Otherwise a pause of a few seconds, of the
    /// caches or of the builders, would send the fleet to the mirrors.
    PausedCache,
}

struct Download {
    /// The index in the caller's list.
    index: usize,
    job: PlacedJob,
    order: CacheOrder,
    /// The index of each cache that has failed for this blob, or has deferred it in this round.
    failures: Vec<(usize, Failure)>,
    round_backoff: Backoff,
    round_starts_at: Instant,
    replication_probability: f64,
    /// Whether [`CONGESTED_CACHE_COUNT`] caches have deferred it in one round.
    is_congested: bool,
    last_attempt: Option<LastAttempt>,
    /// One of [`MAX_DUPLICATE_FILL_COUNT`].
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

    fn count_failures(&self, kind: Failure) -> usize {
        self.failures.iter().filter(|each| each.1 == kind).count()
    }

    /// Returns whether a builder's next request may start a fill.
    fn sample_may_fill(&self) -> bool {
        (self.count_failures(Failure::Busy) < MAX_BUSY_COUNT
            && self.count_deferrals() < CONGESTED_CACHE_COUNT)
            || rand::random_bool(self.replication_probability)
    }
}

/// Several downloads share a batch.
struct Request {
    cache_index: usize,
    downloads: Vec<Download>,
    may_fill: bool,
}

/// One call of [`VolunteerFetcher::fetch_many`].
struct Session<'a> {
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

impl Session<'_> {
    async fn fetch_from_caches(
        &mut self,
        jobs: Vec<(usize, PlacedJob)>,
        mut on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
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
            replication_probability: FIRST_REPLICATION_PROBABILITY,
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
                return Ok(());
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
        download.replication_probability = (2.0 * download.replication_probability).min(1.0);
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
    fn probe_suspects(&self, download: &Download, started_at: Instant, is_from_mirror: bool) {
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
