//! Follows the list of volunteers' caches, and serves and announces this machine's own.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use hearth_api::Backoff;
use hearth_api::caches::*;
use hearth_core::{MAX_LISTED_OPERATOR_COUNT, OperatorId, Signable, Signed};
use hearth_io::RequestError;
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_mirror::cache::{VolunteerCache, VolunteerLimits};
use hearth_transfer::{ReaderRole, VolunteerFetcher, run_blocking};
use tokio::time::MissedTickBehavior;

use crate::Builder;

const LIST_TIMEOUT: Duration = Duration::from_secs(8);
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// What the latest poll's response said about the list.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct ListOffer {
    pub(crate) scheduler_index: usize,
    pub(crate) version: u64,
}

/// It runs beside the announcements, so that a slow disk does not keep the cache off the list.
async fn save_usage_forever(cache: &Arc<VolunteerCache>) {
    loop {
        let cache = cache.clone();
        if let Err(error) = run_blocking(move || cache.save_usage()).await {
            tracing::warn!(%error, "cannot save the cache's monthly usage");
        }
        tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
    }
}

impl Builder {
    pub fn count_listed_caches(&self) -> usize {
        self.volunteers.count_entries()
    }

    /// Opens the cache that this machine serves. [`Self::announce_cache`] brings it readers.
    pub fn open_cache(
        &self,
        directory: &Path,
        limits: VolunteerLimits,
    ) -> io::Result<Arc<VolunteerCache>> {
        let fetcher = VolunteerFetcher {
            list: self.volunteers.clone(),
            role: ReaderRole::Cache,
            fallback: self.fill_fetcher.clone(),
        };
        VolunteerCache::open(directory, &self.options.key, fetcher, limits)
    }

    /// Tells every scheduler that `cache` listens on `port`, whenever it is within its monthly limit,
    /// saves its usage, and tells it which operators are suspended. It never returns.
    pub async fn announce_cache(&self, cache: &Arc<VolunteerCache>, port: u16) {
        tokio::join!(
            self.run_announcements(cache, port),
            self.follow_suspensions(cache),
            save_usage_forever(cache)
        );
    }

    /// One scheduler's report of a suspension suffices, since another may lag.
    async fn follow_suspensions(&self, cache: &VolunteerCache) {
        let fetch_operators = |index| {
            let request = self.create_request(index, SUSPENDED_OPERATORS_PATH, CacheListRequest);
            let max_bytes = size_of::<u32>() + size_of::<OperatorId>() * MAX_LISTED_OPERATOR_COUNT;
            fetch_borsh::<Vec<OperatorId>>(request.timeout(ANNOUNCEMENT_INTERVAL), max_bytes)
        };
        loop {
            let scheduler_count = self.get_charter().services.schedulers.len();
            let answers = join_all((0..scheduler_count).map(fetch_operators)).await;
            if answers.iter().any(Result::is_ok) {
                cache.set_suspended_operators(answers.into_iter().flatten().flatten().collect());
            }
            tokio::time::sleep(ANNOUNCEMENT_INTERVAL).await;
        }
    }

    async fn run_announcements(&self, cache: &Arc<VolunteerCache>, port: u16) {
        let mut ticks = tokio::time::interval(ANNOUNCEMENT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut was_listed = None;
        loop {
            ticks.tick().await;
            let result = if cache.is_within_monthly_limit() {
                self.send_announcements(port).await
            } else {
                Err(anyhow::anyhow!("it has reached `max_monthly_bytes`"))
            };
            if was_listed.replace(result.is_ok()) != Some(result.is_ok()) {
                match result {
                    Ok(()) => tracing::info!(port, "serving a cache for the fleet"),
                    Err(error) => tracing::warn!("the cache serves no builders: {error:#}"),
                }
            }
        }
    }

    /// Fails if no scheduler accepts the cache.
    async fn send_announcements(&self, port: u16) -> anyhow::Result<()> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let sequence = unix_time.as_micros() as u64;
        let secret = AccessKey::derive_secret(&self.options.key);
        let send_announcement = |index| async move {
            let announcement = CacheAnnouncement {
                sequence,
                port,
                secret,
            };
            let request = self.create_request(index, CACHE_ANNOUNCEMENT_PATH, announcement);
            // A silent scheduler must not delay the next announcement to the others.
            fetch_bytes(request.timeout(ANNOUNCEMENT_INTERVAL), 0).await
        };
        let scheduler_count = self.get_charter().services.schedulers.len();
        let results = join_all((0..scheduler_count).map(send_announcement)).await;
        let result = results.into_iter().reduce(Result::or);
        Ok(result.transpose().map(drop)?)
    }

    fn create_request<T: Signable>(
        &self,
        scheduler_index: usize,
        path: &str,
        body: T,
    ) -> hearth_io::RequestBuilder {
        let charter = self.get_charter();
        let schedulers = &charter.services.schedulers;
        let scheduler = schedulers.get(scheduler_index % schedulers.len().max(1));
        // If an amendment has removed every scheduler, the URL is invalid and the request fails.
        let url = scheduler.map_or("", |scheduler| &scheduler.url);
        let url = self.options.url_overrides.resolve_url(url) + path;
        let body = encode(&Signed::new(&self.network, &self.options.key, body));
        self.http.post(url).body(body)
    }

    /// Call it before the runs of the same response start.
    pub(crate) fn record_list_offer(&self, offer: Option<ListOffer>) {
        self.list_offer.send_if_modified(|old| {
            let is_new = std::mem::replace(old, offer) != offer;
            if is_new && offer.is_some_and(|offer| offer.version != EMPTY_LIST_VERSION) {
                self.volunteers.expect_entries();
            }
            is_new
        });
    }

    /// Fetches the list whenever a poll's response states another version. It never returns.
    pub(crate) async fn follow_cache_list(&self) {
        let mut offers = self.list_offer.subscribe();
        let mut version = None;
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            let is_new = |offer: &ListOffer| match offer.version {
                EMPTY_LIST_VERSION => self.count_listed_caches() > 0,
                offered => Some(offered) != version,
            };
            let _ = offers
                .wait_for(|offer| offer.as_ref().is_some_and(is_new))
                .await;
            // The fleet does not ask all at once for a change that most of its downloads do not need.
            let interval = LIST_INTERVAL_PER_CACHE * self.count_listed_caches() as u32;
            tokio::time::sleep(interval.mul_f64(rand::random_range(0.0..0.5))).await;
            let Some(offer) = *offers.borrow() else {
                continue;
            };
            match self.fetch_cache_list(offer.scheduler_index).await {
                Ok(fetched_version) => {
                    version = Some(fetched_version);
                    backoff.reset();
                }
                Err(error) => tracing::debug!(%error, "cannot fetch the list of caches"),
            }
            tokio::time::sleep(backoff.get_next_delay()).await;
        }
    }

    /// Returns the version of the new list.
    async fn fetch_cache_list(&self, scheduler_index: usize) -> Result<u64, RequestError> {
        let request = self.create_request(scheduler_index, CACHE_LIST_PATH, CacheListRequest);
        let mut list: CacheList =
            fetch_borsh(request.timeout(LIST_TIMEOUT), MAX_CACHE_LIST_BYTES).await?;
        // No scheduler is trusted to keep this builder out of its own host and its local network.
        let scope = resolve_cache_scope(&self.get_charter()).await;
        list.entries
            .retain(|entry| scope.admits_address(entry.get_address()));
        let key = self.options.key.public_key();
        self.volunteers
            .set_entries(&list.entries, &key, list.reader_operator);
        Ok(list.version)
    }
}

#[cfg(test)]
mod tests {
    use hearth_io::{Borsh, CancellationToken, Listener};

    use super::*;

    /// An open bug: no cache signs its address, so a builder takes any one in its network's scope from a scheduler.
    #[tokio::test]
    #[should_panic(expected = "the builder lists an address that no cache announced")]
    async fn a_scheduler_cannot_list_another_service_as_a_cache() {
        let bind_listener = || Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let scheduler = bind_listener();
        let other_service = bind_listener();
        let key = hearth_core::SecretKey::from_seed([2; 32]);
        let list = CacheList {
            version: 1,
            reader_operator: OperatorId(0),
            entries: vec![CacheEntry {
                key: key.public_key(),
                operator: OperatorId(1),
                host: other_service.get_address().ip(),
                port: other_service.get_address().port(),
                access_key: AccessKey::derive_secret(&key),
            }],
        };
        let builder = crate::builder::tests::create_builder(&scheduler.get_url(), None);
        let send_list = axum::routing::post(move |_: axum::body::Bytes| async { Borsh(list) });
        let router = axum::Router::new().route(CACHE_LIST_PATH, send_list);
        tokio::spawn(scheduler.serve(router, CancellationToken::new()));
        // On a stalled machine, a request can exceed `LIST_TIMEOUT`.
        for _ in 0..10 {
            if builder.fetch_cache_list(0).await.is_ok() {
                break;
            }
        }
        let cache_count = builder.count_listed_caches();
        assert_eq!(
            cache_count, 0,
            "the builder lists an address that no cache announced"
        );
    }
}
