//! Downloads through volunteers' caches, and from the mirrors what those do not deliver.
//!
//! A cache that answers 202 or 429 has not failed. The caches are asked in rounds until one delivers
//! or the wait reaches its bound, because the mirrors cannot carry what the caches are too busy for.

mod attempt;
mod health;
mod request_kind;
mod session;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hearth_api::caches::CacheEntry;
use hearth_core::{BlobRef, OperatorId, PublicKey};
use hearth_io::{CancellationToken, HttpClient};
use parking_lot::RwLock;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

use crate::{CacheIdentity, CacheOrder, DeltaBase, Destination, FetchError, Fetcher, PlacementKey};
pub(crate) use attempt::CacheRequestOptions;
use health::VolunteerState;
pub use request_kind::{CacheRequestKind, parse_delta_base};
use session::Session;

/// How long a volunteer's cache holds a request for a blob that it is fetching, or for a response
/// slot. It then answers 202 or 429.
pub const CACHE_HOLD_DURATION: Duration = Duration::from_millis(250);
/// The `Retry-After` with which a volunteer's cache declines a fill. No reader waits for it.
pub const CACHE_DECLINE_DURATION: Duration = Duration::from_secs(60);
/// A cache gets this long to fetch a blob, and one second more for each [`MIN_FILL_BYTES_PER_SECOND`].
const MIN_FILL_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_FILL_BYTES_PER_SECOND: f64 = 4e6;
/// A machine's cache has at most this many fills from mirrors for which another cache is responsible.
/// They reveal a cache that only pretends to fill.
const MAX_DUPLICATE_FILL_COUNT: usize = 1;
/// Downloads return to the caches when the mirrors have sent only 429 for this long, up to this often.
const MIRROR_REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RETURN_COUNT: usize = 8;
const FIRST_LIST_TIMEOUT: Duration = Duration::from_secs(2);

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
    /// Until when downloads wait for [`Self::set_entries`].
    list_deadline: watch::Sender<Option<Instant>>,
    http: HttpClient,
    request_count: Arc<AtomicU32>,
    duplicate_permits: Arc<Semaphore>,
}

impl VolunteerList {
    /// Returns an empty list, whose caches will be asked with `http`.
    pub fn new(http: HttpClient) -> Self {
        Self {
            caches: Arc::default(),
            list_deadline: watch::Sender::default(),
            http,
            request_count: Arc::default(),
            duplicate_permits: Arc::new(Semaphore::new(MAX_DUPLICATE_FILL_COUNT)),
        }
    }

    /// Makes downloads wait briefly for [`Self::set_entries`] if the list is empty. A machine that has just
    /// started would otherwise get its first and largest closures from the mirrors.
    pub fn expect_entries(&self) {
        if self.count_entries() == 0 {
            let deadline = Instant::now() + FIRST_LIST_TIMEOUT;
            self.list_deadline.send_replace(Some(deadline));
        }
    }

    async fn wait_for_entries(&self) {
        let deadline = *self.list_deadline.borrow();
        if let Some(deadline) = deadline {
            let mut receiver = self.list_deadline.subscribe();
            _ = timeout_at(deadline, receiver.wait_for(Option::is_none)).await;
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
        self.list_deadline.send_replace(None);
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
        self.list.wait_for_entries().await;
        let mut jobs = Vec::from_iter(jobs.into_iter().enumerate());
        for return_count in 0..=MAX_RETURN_COUNT {
            let caches = self.list.caches.read().clone();
            let Some(caches) = caches else {
                let (indexes, jobs): (Vec<_>, _) = jobs.into_iter().unzip();
                let on_complete = |index| on_complete(indexes[index]);
                return self.fetch_from_fallback(jobs, false, on_complete).await;
            };
            let mut session = Session::new(self, &caches);
            let downloads = session.fetch_from_caches(jobs, &mut on_complete).await?;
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
