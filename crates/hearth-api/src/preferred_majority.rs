//! Asks only a majority of the replicas for an attestation, as long as that majority is prompt.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;

/// The delay that a preferred replica causes once, when it becomes slow or silent.
const HEDGE_DELAY: Duration = Duration::from_millis(10);

/// The ids of the replicas that gave the last majority.
#[derive(Debug, Default)]
pub struct PreferredMajority(Mutex<BTreeSet<u64>>);

impl PreferredMajority {
    /// Precedes a request to `replica_id`. Drop it once a majority has answered.
    pub async fn delay_hedge(&self, replica_id: u64) {
        let is_hedge = {
            let ids = self.0.lock();
            !ids.is_empty() && !ids.contains(&replica_id)
        };
        if is_hedge {
            tokio::time::sleep(HEDGE_DELAY).await;
        }
    }

    pub fn set_replicas(&self, ids: BTreeSet<u64>) {
        *self.0.lock() = ids;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// Returns the number of requests and the milliseconds until three replicas have answered.
    async fn collect_majority(majority: &PreferredMajority, delays_ms: [u64; 5]) -> (u32, u128) {
        let start = Instant::now();
        let request_count = &Cell::new(0);
        let ask_replica = |(id, delay_ms)| async move {
            majority.delay_hedge(id).await;
            request_count.set(request_count.get() + 1);
            sleep(Duration::from_millis(delay_ms)).await;
            id
        };
        let responses = FuturesUnordered::from_iter((0..).zip(delays_ms).map(ask_replica));
        majority.set_replicas(responses.take(3).collect().await);
        (request_count.get(), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_replica_delays_only_one_majority() {
        let majority = &PreferredMajority::default();
        assert_eq!(collect_majority(majority, [5, 4, 3, 2, 1]).await, (5, 3));
        assert_eq!(collect_majority(majority, [5, 4, 3, 2, 1]).await, (3, 3));
        assert_eq!(collect_majority(majority, [5, 4, 3, 2, 900]).await, (5, 14));
        assert_eq!(collect_majority(majority, [5, 4, 3, 2, 900]).await, (3, 4));
    }
}
