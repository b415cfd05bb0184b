//! One connection pool for each origin, so that a stall can discard it.
//!
//! A NAT that loses its table, or a change of networks, leaves connections that drop packets without
//! a reset. Each would stall one more request, while new connections work.

use std::num::NonZeroUsize;
use std::time::Duration;

use lru::LruCache;
use tokio::time::Instant;
use url::Origin;

/// The least recently used origin beyond this count loses its idle connections.
const MAX_ORIGIN_COUNT: NonZeroUsize = NonZeroUsize::new(4096).expect("it is not 0");
/// A response at most this long before a stall is noticed shows that its pool survived the cause.
/// It is below every hedge delay.
const RECENT_RESPONSE_AGE: Duration = Duration::from_millis(200);
/// A congested server stalls requests all the time, and must not cause a handshake for each. So
/// the interval between two stalls that count doubles, until there is none for the maximum.
const MIN_STALL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_STALL_INTERVAL: Duration = Duration::from_secs(32);

struct Pool<C> {
    id: u64,
    client: C,
    /// `None` while the pool has no connection to reuse.
    responded_at: Option<Instant>,
}

/// `C` is a client with a pool of its own. Its requests in flight outlive its removal.
pub(crate) struct Pools<C> {
    pools: LruCache<Origin, Pool<C>>,
    next_id: u64,
    stalled_at: Option<Instant>,
    stall_interval: Duration,
}

impl<C: Clone> Pools<C> {
    pub(crate) fn new() -> Self {
        let mut pools = LruCache::unbounded();
        pools.resize(MAX_ORIGIN_COUNT);
        Self {
            pools,
            next_id: 0,
            stalled_at: None,
            stall_interval: MIN_STALL_INTERVAL,
        }
    }

    /// Returns the id and the client of the pool for `origin`.
    pub(crate) fn select_pool<E>(
        &mut self,
        origin: &Origin,
        create_client: impl FnOnce() -> Result<C, E>,
    ) -> Result<(u64, C), E> {
        if let Some(pool) = self.pools.get(origin)
            && pool
                .responded_at
                .is_none_or(|time| Some(time + RECENT_RESPONSE_AGE) >= self.stalled_at)
        {
            return Ok((pool.id, pool.client.clone()));
        }
        let client = create_client()?;
        self.next_id += 1;
        let pool = Pool {
            id: self.next_id,
            client: client.clone(),
            responded_at: None,
        };
        self.pools.put(origin.clone(), pool);
        Ok((self.next_id, client))
    }

    pub(crate) fn record_response(&mut self, origin: &Origin, pool_id: u64) {
        if let Some(pool) = self.pools.peek_mut(origin)
            && pool.id == pool_id
        {
            pool.responded_at = Some(Instant::now());
        }
    }

    /// Discards every pool without a recent response, because one cause often breaks them all.
    pub(crate) fn record_stall(&mut self) {
        let elapsed = self.stalled_at.map_or(Duration::MAX, |time| time.elapsed());
        let Some(excess) = elapsed.checked_sub(self.stall_interval) else {
            return;
        };
        self.stalled_at = Some(Instant::now());
        self.stall_interval = if excess < MAX_STALL_INTERVAL {
            (self.stall_interval * 2).min(MAX_STALL_INTERVAL)
        } else {
            MIN_STALL_INTERVAL
        };
    }

    pub(crate) fn discard_pool(&mut self, origin: &Origin) {
        self.pools.pop(origin);
    }

    /// As [`Self::record_stall`], and discards the request's pool even if other connections work.
    /// A request on a new or a discarded pool is no evidence against any other.
    pub(crate) fn record_timeout(&mut self, origin: &Origin, pool_id: u64) {
        if let Some(pool) = self.pools.peek(origin)
            && pool.id == pool_id
            && pool.responded_at.is_some()
        {
            self.discard_pool(origin);
            self.record_stall();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_id(pools: &mut Pools<()>, origin: &Origin) -> u64 {
        pools.select_pool(origin, || Ok::<_, ()>(())).unwrap().0
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_congestion_discards_few_pools_and_is_then_forgotten() {
        let origin = Origin::new_opaque();
        let mut pools = Pools::new();
        let mut stall_after = async |duration| {
            let id = select_id(&mut pools, &origin);
            pools.record_response(&origin, id);
            tokio::time::advance(duration).await;
            pools.record_stall();
            select_id(&mut pools, &origin) != id
        };
        let mut discarded_count = 0;
        for _ in 0..120 {
            discarded_count += u32::from(stall_after(Duration::from_secs(1)).await);
        }
        assert_eq!(discarded_count, 7);
        assert!(stall_after(2 * MAX_STALL_INTERVAL).await);
        assert!(stall_after(MIN_STALL_INTERVAL).await);
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_discards_its_own_pool_and_the_idle_ones() {
        let origins = [(); 4].map(|()| Origin::new_opaque());
        let [stalled, idle, active, unused] = &origins;
        let mut pools = Pools::new();
        let select_ids = |pools: &mut _| origins.each_ref().map(|origin| select_id(pools, origin));
        assert_eq!(select_ids(&mut pools), [1, 2, 3, 4]);
        pools.record_response(idle, 2);
        tokio::time::advance(Duration::from_secs(1)).await;
        pools.record_timeout(unused, 4);
        assert_eq!(select_ids(&mut pools), [1, 2, 3, 4]);

        pools.record_response(stalled, 1);
        pools.record_response(active, 3);
        pools.record_timeout(stalled, 1);
        assert_eq!(select_ids(&mut pools), [5, 6, 3, 4]);

        pools.record_response(stalled, 5);
        tokio::time::advance(Duration::from_secs(1)).await;
        pools.record_timeout(stalled, 1);
        pools.record_stall();
        assert_eq!(select_ids(&mut pools), [5, 6, 3, 4]);

        tokio::time::advance(MIN_STALL_INTERVAL).await;
        pools.record_stall();
        assert_eq!(select_ids(&mut pools), [7, 6, 8, 4]);
    }
}
