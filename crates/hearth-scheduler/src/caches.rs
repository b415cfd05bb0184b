//! Probes the caches that volunteers announce, and lists those that pass.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::header::AUTHORIZATION;
use axum::routing::post;
use hearth_api::caches::*;
use hearth_core::{OperatorId, PublicKey, Signable, Signed, hash_in_domain};
use hearth_io::wire::fetch_bytes;
use hearth_io::{Borsh, HttpError, MIN_PEER_PORT};
use tokio::time::Instant;

use crate::node::Node;

const MAX_REQUEST_BYTES: usize = 256;
/// A new node states no version for this long, in which every cache announces itself. An incomplete
/// list would send the builders to the mirrors.
const WARM_UP_DURATION: Duration = ANNOUNCEMENT_INTERVAL.saturating_add(Duration::from_secs(2));
const MIN_LIST_INTERVAL: Duration = Duration::from_secs(1);
/// A cache is omitted if its latest announcement is this much older than the second latest of most
/// listed caches. That takes about 15 s, and a pause or a partition of this node omits none.
const SILENCE_MARGIN: Duration = Duration::from_secs(7);
/// In any case a cache leaves the list this long after it was last confirmed.
const LISTING_TIMEOUT: Duration = Duration::from_secs(600);
/// Listings expire only when the list is updated, so that happens within [`LISTING_TIMEOUT`].
const MAX_LIST_INTERVAL: Duration = Duration::from_secs(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_secs(300);
/// After a failed probe, and for a new address.
const PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Debug)]
struct Volunteer {
    sequence: u64,
    announced_at: Instant,
    previously_announced_at: Instant,
    probed_at: Option<Instant>,
    /// The latest announcement that passed a probe.
    entry: Option<CacheEntry>,
    has_passed_latest_probe: bool,
    expires_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct CacheRegistry {
    operators: BTreeMap<OperatorId, HashMap<PublicKey, Volunteer>>,
    /// The published entries with their version.
    list: Option<(u64, Vec<CacheEntry>)>,
    next_update_at: Option<Instant>,
}

impl CacheRegistry {
    /// Returns whether the caller must probe `entry` and call [`Self::record_probe`].
    fn record_announcement(&mut self, entry: CacheEntry, sequence: u64) -> Result<bool, HttpError> {
        self.update_list();
        let now = Instant::now();
        let volunteers = self.operators.entry(entry.operator).or_default();
        if volunteers.len() >= MAX_CACHES_PER_OPERATOR && !volunteers.contains_key(&entry.key) {
            return Err(HttpError::forbidden(format!(
                "this operator already has {MAX_CACHES_PER_OPERATOR} caches, which is the limit"
            )));
        }
        let volunteer = volunteers.entry(entry.key).or_insert(Volunteer {
            sequence: 0,
            announced_at: now,
            previously_announced_at: now,
            probed_at: None,
            entry: None,
            has_passed_latest_probe: false,
            expires_at: now + LISTING_TIMEOUT,
        });
        if sequence <= volunteer.sequence {
            return Err(HttpError::bad_request(format!(
                "sequence {sequence} is not above {}",
                volunteer.sequence
            )));
        }
        volunteer.sequence = sequence;
        volunteer.previously_announced_at = std::mem::replace(&mut volunteer.announced_at, now);
        let is_confirmed = volunteer.has_passed_latest_probe && volunteer.entry == Some(entry);
        let interval = if is_confirmed {
            volunteer.expires_at = now + LISTING_TIMEOUT;
            PROBE_INTERVAL
        } else {
            PROBE_RETRY_INTERVAL
        };
        let needs_probe = volunteer
            .probed_at
            .is_none_or(|time| time + interval <= now);
        if needs_probe {
            volunteer.probed_at = Some(now);
            volunteer.has_passed_latest_probe = false;
        } else if !is_confirmed {
            let message = format!("{} has not passed a probe", entry.get_address());
            return Err(HttpError::unavailable(message));
        }
        Ok(needs_probe)
    }

    /// Records that `entry` has passed a probe.
    fn record_probe(&mut self, entry: CacheEntry) {
        let volunteers = self.operators.get_mut(&entry.operator);
        if let Some(volunteer) = volunteers.and_then(|each| each.get_mut(&entry.key)) {
            volunteer.entry = Some(entry);
            volunteer.has_passed_latest_probe = true;
            volunteer.expires_at = Instant::now() + LISTING_TIMEOUT;
        }
    }

    /// Returns `None` during the warm-up, which the first call starts.
    pub(crate) fn get_version(&mut self) -> Option<u64> {
        self.update_list();
        self.list.as_ref().map(|(version, _)| *version)
    }

    /// Returns the time since which at least half of the listed caches have announced themselves twice.
    fn find_median_announcement_time(&self) -> Option<Instant> {
        let (_, entries) = self.list.as_ref()?;
        let mut times = Vec::from_iter(entries.iter().filter_map(|entry| {
            let volunteer = self.operators.get(&entry.operator)?.get(&entry.key)?;
            Some(volunteer.previously_announced_at)
        }));
        times.sort_unstable();
        times.get(times.len().checked_sub(1)? / 2).copied()
    }

    fn update_list(&mut self) {
        let now = Instant::now();
        if now < *self.next_update_at.get_or_insert(now + WARM_UP_DURATION) {
            return;
        }
        let median_time = self.find_median_announcement_time();
        let get_live_entry = |volunteer: &Volunteer| {
            let is_live = Some(volunteer.announced_at + SILENCE_MARGIN) >= median_time;
            volunteer.entry.filter(|_| is_live)
        };
        let mut ranked_entries = Vec::new();
        self.operators.retain(|_, volunteers| {
            volunteers.retain(|_, volunteer| now < volunteer.expires_at);
            let mut entries = Vec::from_iter(volunteers.values().filter_map(get_live_entry));
            entries.sort_unstable_by_key(|entry| entry.key);
            ranked_entries.extend(entries.into_iter().enumerate());
            !volunteers.is_empty()
        });
        // Beyond the limit, the operators with the most caches lose some.
        ranked_entries.sort_by_key(|(rank, _)| *rank);
        ranked_entries.truncate(MAX_CACHE_COUNT);
        let entries = Vec::from_iter(ranked_entries.into_iter().map(|(_, entry)| entry));
        let mut interval = MIN_LIST_INTERVAL;
        if self
            .list
            .as_ref()
            .is_none_or(|(_, published)| *published != entries)
        {
            interval = (LIST_INTERVAL_PER_CACHE * entries.len() as u32)
                .clamp(MIN_LIST_INTERVAL, MAX_LIST_INTERVAL);
            let hash = hash_in_domain("cache-list", &entries);
            let version = if entries.is_empty() {
                EMPTY_LIST_VERSION
            } else {
                u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
            };
            self.list = Some((version, entries));
        }
        self.next_update_at = Some(now + interval);
    }
}

pub(crate) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(CACHE_ANNOUNCEMENT_PATH, post(handle_announcement))
        .route(CACHE_LIST_PATH, post(get_list))
        .route(SUSPENDED_OPERATORS_PATH, post(list_suspended_operators))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
}

/// Returns the operator of the builder that signed `request`.
async fn authenticate_builder<T: Signable>(
    node: &Node,
    request: &Signed<T>,
) -> Result<OperatorId, HttpError> {
    request
        .verify(&node.network)
        .map_err(HttpError::forbidden)?;
    let signer = request.signer;
    let builder = node
        .poll_server
        .call(move |server| server.find_builder(&signer));
    Ok(builder.await?.1)
}

async fn handle_announcement(
    State(node): State<Arc<Node>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Borsh(announcement): Borsh<Signed<CacheAnnouncement>>,
) -> Result<(), HttpError> {
    let entry = CacheEntry {
        key: announcement.signer,
        operator: authenticate_builder(&node, &announcement).await?,
        host: peer.ip().to_canonical(),
        port: announcement.body.port,
        access_key: announcement.body.secret,
    };
    if !node
        .caches
        .lock()
        .record_announcement(entry, announcement.body.sequence)?
    {
        return Ok(());
    }
    let (address, charter) = (entry.get_address(), node.charter.borrow().clone());
    let charter = charter.as_deref().unwrap_or(&node.genesis);
    let scope = resolve_cache_scope(charter).await;
    if !scope.admits_address(address) {
        return Err(HttpError::forbidden(format!(
            "builders may not dial {address}: a cache needs a port of at least {MIN_PEER_PORT}, and an address of the mirrors' scope ({scope:?})"
        )));
    }
    let expected = create_probe_body(&entry.key);
    let access_key = entry.access_key.derive_operator_key(entry.operator);
    let request = node
        .http
        .get(format!("http://{address}{CACHE_PROBE_PATH}"))
        .header(AUTHORIZATION, access_key.format_header(entry.operator));
    let body = fetch_bytes(request.timeout(PROBE_TIMEOUT), expected.len()).await;
    // The error omits the response, which may be that of another service on the builder's host.
    if !body.is_ok_and(|body| body == expected) {
        return Err(HttpError::unavailable(format!(
            "cannot download the probe from {address} within {PROBE_TIMEOUT:?}; is the port open?"
        )));
    }
    node.caches.lock().record_probe(entry);
    Ok(())
}

async fn list_suspended_operators(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<CacheListRequest>>,
) -> Result<Borsh<Vec<OperatorId>>, HttpError> {
    authenticate_builder(&node, &request).await?;
    let ids = node.driver.call(|driver| {
        let operators = &driver.state.get_registry().get_roster().operators;
        operators
            .iter()
            .zip(0..)
            .filter_map(|(operator, id)| operator.weights.is_empty().then_some(OperatorId(id)))
            .collect()
    });
    Ok(Borsh(ids.await))
}

async fn get_list(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<CacheListRequest>>,
) -> Result<Borsh<CacheList>, HttpError> {
    let reader_operator = authenticate_builder(&node, &request).await?;
    let (version, entries) = node
        .caches
        .lock()
        .list
        .clone()
        .ok_or_else(|| HttpError::unavailable("this node has no list of caches yet"))?;
    Ok(Borsh(CacheList {
        version,
        reader_operator,
        entries: Vec::from_iter(
            entries
                .iter()
                .map(|entry| entry.derive_reader_entry(reader_operator)),
        ),
    }))
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn create_entry(operator: u32, key_index: u32) -> CacheEntry {
        CacheEntry {
            key: PublicKey(hash_in_domain("test", &(operator, key_index))),
            operator: OperatorId(operator),
            host: [127, 0, 0, 1].into(),
            port: 7490,
            access_key: AccessKey::derive_secret(&hearth_core::SecretKey::from_seed([0; 32])),
        }
    }

    impl CacheRegistry {
        /// Announces a cache that passes its probes. Returns whether it was probed.
        fn announce_cache(&mut self, entry: CacheEntry, sequence: u64) -> bool {
            let needs_probe = self.record_announcement(entry, sequence).unwrap();
            if needs_probe {
                self.record_probe(entry);
            }
            needs_probe
        }

        fn list_entries(&mut self) -> Vec<CacheEntry> {
            self.update_list();
            self.list.clone().unwrap().1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_list_is_complete_from_the_start_and_outlasts_a_restart_of_a_cache() {
        let mut registry = CacheRegistry::default();
        let mut other = CacheRegistry::default();
        let entries = [create_entry(0, 0), create_entry(1, 0)];
        for index in 0..2 {
            assert!(registry.announce_cache(entries[index], 1));
            assert!(other.announce_cache(entries[1 - index], 1));
        }
        assert_eq!(registry.get_version(), None);
        advance(WARM_UP_DURATION).await;
        let version = registry.get_version();
        assert_eq!(registry.list_entries(), entries);
        assert_eq!(other.get_version(), version);

        let mut probe_count = 0;
        for sequence in 2..120 {
            advance(ANNOUNCEMENT_INTERVAL).await;
            probe_count += u32::from(registry.announce_cache(entries[0], sequence));
            assert_eq!(registry.get_version(), version);
        }
        assert_eq!(probe_count, 1);
        advance(ANNOUNCEMENT_INTERVAL).await;
        assert_eq!(registry.list_entries(), entries[..1]);
        advance(LISTING_TIMEOUT).await;
        assert_eq!(registry.get_version(), Some(EMPTY_LIST_VERSION));
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_cache_is_omitted_unless_most_are_silent() {
        let mut registry = CacheRegistry::default();
        let entries = [0, 1, 2, 3].map(|operator| create_entry(operator, 0));
        let mut sequence = 0;
        // The live caches, the rounds of announcements, and the listed caches after them.
        for (live_count, round_count, expected_count) in [
            (4, 3, 4),
            (0, 20, 4),
            (1, 20, 4),
            (4, 3, 4),
            (3, 2, 4),
            (3, 2, 3),
            (4, 1, 4),
        ] {
            for _ in 0..round_count {
                sequence += 1;
                for entry in &entries[..live_count] {
                    registry.announce_cache(*entry, sequence);
                }
                advance(ANNOUNCEMENT_INTERVAL).await;
            }
            assert_eq!(registry.list_entries(), entries[..expected_count]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replayed_or_unprobed_announcement_moves_no_entry() {
        let mut registry = CacheRegistry::default();
        let entry = create_entry(0, 0);
        let moved = CacheEntry {
            port: 7491,
            ..entry
        };
        registry.announce_cache(entry, 5);
        advance(PROBE_RETRY_INTERVAL).await;
        assert!(registry.record_announcement(moved, 5).is_err());
        assert!(registry.record_announcement(moved, 6).unwrap());
        assert!(registry.record_announcement(moved, 7).is_err());
        advance(PROBE_RETRY_INTERVAL).await;
        assert_eq!(registry.list_entries(), [entry]);
        registry.announce_cache(moved, 8);
        advance(MIN_LIST_INTERVAL).await;
        assert_eq!(registry.list_entries(), [moved]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_length_and_the_rate_of_changes_are_bounded() {
        let mut registry = CacheRegistry::default();
        let operator_count = MAX_CACHE_COUNT as u32 / 5;
        let announce_caches = |registry: &mut CacheRegistry, sequence| {
            for index in 0..operator_count * MAX_CACHES_PER_OPERATOR as u32 {
                registry.announce_cache(create_entry(index % operator_count, index), sequence);
            }
        };
        announce_caches(&mut registry, 1);
        assert!(registry.record_announcement(create_entry(0, 1), 1).is_err());
        advance(WARM_UP_DURATION).await;
        let version = registry.get_version();
        let late_entry = create_entry(operator_count, 0);
        registry.announce_cache(late_entry, 1);
        let interval = MAX_LIST_INTERVAL;
        advance(interval / 2).await;
        announce_caches(&mut registry, 2);
        registry.announce_cache(late_entry, 2);
        advance(interval / 2 - MIN_LIST_INTERVAL).await;
        assert_eq!(registry.get_version(), version);
        advance(MIN_LIST_INTERVAL).await;
        let entries = registry.list_entries();
        assert!(entries.len() == MAX_CACHE_COUNT && entries.contains(&late_entry));
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_list_drops_expired_caches() {
        let mut registry = CacheRegistry::default();
        for index in 0..MAX_CACHE_COUNT as u32 {
            registry.announce_cache(create_entry(index, index), 1);
        }
        advance(WARM_UP_DURATION).await;
        assert_eq!(registry.list_entries().len(), MAX_CACHE_COUNT);
        advance(LISTING_TIMEOUT).await;
        assert_eq!(registry.list_entries().len(), 0);
    }
}
