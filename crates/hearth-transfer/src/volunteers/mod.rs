//! Downloads through volunteers' caches, and from the mirrors what those do not deliver.

mod attempt;
mod health;

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::caches::CacheEntry;
use hearth_blob::MAX_BLOB_BYTES;
use hearth_core::{BlobRef, OperatorId, PublicKey};
use hearth_io::HttpClient;
use parking_lot::RwLock;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use crate::batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH};
use crate::planner::is_batchable;
use crate::{
    CacheIdentity, CacheOrder, DeltaBase, Destination, Failure, FetchError, Fetcher, PlacementKey,
};
use attempt::CacheClient;
pub(crate) use attempt::CacheRequestOptions;
use health::{Availability, VolunteerState};

/// How long a volunteer's cache holds a request for a blob that it is fetching. It then answers 202.
pub const CACHE_HOLD_DURATION: Duration = Duration::from_millis(250);
/// The most requests of one [`VolunteerFetcher::fetch_many`] call.
const MAX_CONCURRENCY: usize = 16;
/// A blob that this many caches cannot get is requested from a mirror. Each of them has asked others.
const MAX_MISSING_COUNT: usize = 2;
/// A cache gets this long to fetch a blob, and one second more for each [`MIN_FILL_BYTES_PER_SECOND`].
const MIN_FILL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_FILL_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Debug, Clone)]
pub struct PlacedJob {
    pub blob: BlobRef,
    pub placement: PlacementKey,
    pub destination: Destination,
    pub base: Option<DeltaBase>,
}

/// Who downloads.
#[derive(Debug, Clone, Copy)]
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
    /// The index of this machine's cache.
    own_index: Option<usize>,
}

/// One machine's list of caches, and what it has measured about them. Clones share both.
#[derive(Debug, Clone)]
pub struct VolunteerList {
    caches: Arc<RwLock<Option<Arc<CacheSet>>>>,
    http: HttpClient,
    request_count: Arc<AtomicU32>,
}

impl VolunteerList {
    /// Returns an empty list, whose caches will be asked with `http`.
    pub fn new(http: HttpClient) -> Self {
        Self {
            caches: Arc::default(),
            http,
            request_count: Arc::default(),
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
            Arc::new(CacheSet {
                identities: entries
                    .iter()
                    .map(|entry| CacheIdentity::new(&entry.key, entry.operator))
                    .collect(),
                states: entries.iter().map(find_state).collect(),
                operator,
                own_index: entries.iter().position(|entry| entry.key == *own_key),
            })
        });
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
        let caches = self.list.caches.read().clone();
        let Some(caches) = caches else {
            return self.fetch_from_fallback(jobs, on_complete).await;
        };
        let mut session = Session {
            client: CacheClient {
                http: self.list.http.clone(),
                request_count: self.list.request_count.clone(),
                unreported_bytes: self.fallback.engine.unreported_bytes.clone(),
            },
            role: self.role,
            caches: &caches,
            requests: VecDeque::new(),
            fallback_downloads: Vec::new(),
        };
        session.fetch_from_caches(jobs, &mut on_complete).await?;
        let downloads = &session.fallback_downloads;
        let started_at = Instant::now();
        let jobs = downloads.iter().map(|download| download.job.clone());
        self.fetch_from_fallback(jobs.collect(), |index| {
            session.demote_suspects(&downloads[index], started_at);
            on_complete(downloads[index].index);
        })
        .await
    }

    async fn fetch_from_fallback(
        &self,
        jobs: Vec<PlacedJob>,
        on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        let mut bases = HashMap::new();
        let split_job = |job: PlacedJob| {
            bases.extend(job.base.map(|base| (job.blob, base)));
            (job.blob, job.destination)
        };
        let jobs = jobs.into_iter().map(split_job).collect();
        self.fallback
            .fetch_many_with_bases(jobs, bases, on_complete)
            .await
    }
}

struct Download {
    /// The index in the caller's list.
    index: usize,
    job: PlacedJob,
    order: CacheOrder,
    /// The index of each cache that has failed for this blob.
    failures: Vec<(usize, Failure)>,
}

impl Download {
    fn compute_fill_timeout(&self) -> Duration {
        MIN_FILL_TIMEOUT
            + Duration::from_secs_f64(self.job.blob.size as f64 / MIN_FILL_BYTES_PER_SECOND)
    }

    fn count_failures(&self, kind: Failure) -> usize {
        self.failures.iter().filter(|each| each.1 == kind).count()
    }
}

/// Several downloads share a batch.
struct Request {
    cache_index: usize,
    downloads: Vec<Download>,
}

/// One call of [`VolunteerFetcher::fetch_many`].
struct Session<'a> {
    client: CacheClient,
    role: ReaderRole,
    caches: &'a CacheSet,
    requests: VecDeque<Request>,
    fallback_downloads: Vec<Download>,
}

impl Session<'_> {
    async fn fetch_from_caches(
        &mut self,
        jobs: Vec<PlacedJob>,
        mut on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        let create_download = |(index, job): (usize, PlacedJob)| Download {
            index,
            order: CacheOrder::new(&self.caches.identities, job.placement),
            job,
            failures: Vec::new(),
        };
        let mut downloads = Vec::from_iter(jobs.into_iter().enumerate().map(create_download));
        downloads.sort_by_key(|download| Reverse(download.job.blob.size));
        self.requests = self.plan_requests(downloads).into();
        let mut attempts = FuturesUnordered::new();
        loop {
            while attempts.len() < MAX_CONCURRENCY
                && let Some(request) = self.requests.pop_front()
            {
                let state = &self.caches.states[request.cache_index];
                if state.is_demoted() {
                    self.retry_downloads(request.downloads);
                    continue;
                }
                let client = self.client.clone();
                let role = self.role;
                attempts.push(async move {
                    let started_at = Instant::now();
                    let results = client.fetch_blobs(state, role, &request.downloads).await;
                    (request, started_at, results)
                });
            }
            let Some((request, started_at, results)) = attempts.next().await else {
                return Ok(());
            };
            let Request {
                cache_index,
                downloads,
            } = request;
            let mut failed_downloads = Vec::new();
            let mut omitted_downloads = Vec::new();
            for (mut download, result) in downloads.into_iter().zip(results?) {
                match result {
                    Some(Ok(())) => {
                        self.demote_suspects(&download, started_at);
                        on_complete(download.index);
                    }
                    Some(Err(failure)) => {
                        self.caches.states[cache_index].record_failure(&failure);
                        download.failures.push((cache_index, failure));
                        failed_downloads.push(download);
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
        // By cache index: the index in `requests` of its latest batch, and that batch's size.
        let mut batches: HashMap<usize, (usize, u64)> = HashMap::new();
        for download in downloads {
            let PlacedJob { blob, base, .. } = &download.job;
            let size = blob.size;
            let is_small = is_batchable(*blob, base.is_some());
            let candidates = self.list_candidates(&download);
            let has_space = |index: &&usize| {
                batches.get(index).is_some_and(|&(request_index, bytes)| {
                    requests[request_index].downloads.len() < MAX_BATCH_LENGTH
                        && bytes + size <= MAX_BATCH_BYTES
                })
            };
            let batch_index = candidates.iter().filter(|_| is_small).find(has_space);
            if let Some((request_index, bytes)) =
                batch_index.and_then(|index| batches.get_mut(index))
            {
                *bytes += size;
                requests[*request_index].downloads.push(download);
            } else if let Some(&cache_index) = candidates.choose(&mut rand::rng()) {
                batches.extend(is_small.then_some((cache_index, (requests.len(), size))));
                requests.push(Request {
                    cache_index,
                    downloads: vec![download],
                });
            } else {
                self.fallback_downloads.push(download);
            }
        }
        requests
    }

    fn list_candidates(&self, download: &Download) -> Vec<usize> {
        if download.count_failures(Failure::Missing) >= MAX_MISSING_COUNT
            || !(1..=MAX_BLOB_BYTES).contains(&download.job.blob.size)
        {
            return Vec::new();
        }
        let is_usable = |index: usize| {
            let state = &self.caches.states[index];
            !download.failures.iter().any(|each| each.0 == index)
                && match state.check_availability() {
                    Availability::Usable => true,
                    Availability::Demoted => false,
                    Availability::NeedsProbe => {
                        self.client.start_probe(state.clone(), download);
                        false
                    }
                }
        };
        let order = &download.order;
        let failure_count = download.failures.len() as u32;
        match (self.role, self.caches.own_index) {
            (ReaderRole::Builder, _) => {
                order.list_read_candidates(self.caches.operator, failure_count, is_usable)
            }
            (ReaderRole::Cache, Some(own_index)) => {
                Vec::from_iter(order.select_fill_source(own_index, failure_count, is_usable))
            }
            // Without its own rank, a cache could close a cycle of fills.
            (ReaderRole::Cache, None) => Vec::new(),
        }
    }

    /// Demotes the caches that could not get `download`, if the source that was asked at `started_at`
    /// delivered it quickly. Otherwise they may have waited for a congested mirror, which skipping
    /// them would load further.
    fn demote_suspects(&self, download: &Download, started_at: Instant) {
        for (index, failure) in &download.failures {
            if matches!(failure, Failure::Missing | Failure::Pending)
                && started_at.elapsed() < download.compute_fill_timeout() / 2
            {
                self.caches.states[*index].demote(false);
            }
        }
    }
}
