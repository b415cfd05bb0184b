//! How long the leader waits for the replicas' shares. A unanimous seed needs fewer votes, so the
//! leader waits briefly after a majority, but never for a replica that was late for the last batch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// The grace period after a majority's shares is the time that those took, within these bounds.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(50);
const MAX_GRACE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ShareCollector {
    /// The replicas that sent neither shares nor an error within their last grace period.
    late_ids: Arc<Mutex<BTreeSet<u64>>>,
}

impl ShareCollector {
    /// Returns the shares of at least `majority` replicas in order of arrival, or `None` if too many
    /// of `requests` fail. Each request is paired with its replica's id.
    pub(super) async fn collect_shares<T: Send + 'static>(
        &self,
        requests: Vec<(u64, impl Future<Output = Option<T>> + Send + 'static)>,
        majority: usize,
        admits_all_shares: bool,
    ) -> Option<Vec<T>> {
        let started_at = Instant::now();
        let mut pending_ids = BTreeSet::from_iter(requests.iter().map(|(id, _)| *id));
        let mut responses: FuturesUnordered<_> = requests
            .into_iter()
            .map(|(id, request)| request.map(move |response| (id, response)))
            .collect();
        let mut shares = Vec::new();
        let mut has_failure = false;
        while shares.len() < majority {
            let (id, response) = responses.next().await?;
            pending_ids.remove(&id);
            self.late_ids.lock().remove(&id);
            has_failure |= response.is_none();
            shares.extend(response);
        }
        let should_wait =
            admits_all_shares && !has_failure && self.late_ids.lock().is_disjoint(&pending_ids);
        let deadline = Instant::now()
            + started_at
                .elapsed()
                .clamp(MIN_GRACE_PERIOD, MAX_GRACE_PERIOD);
        let late_ids = self.late_ids.clone();
        // This also runs if nothing waits for it, so that a replica that has recovered is noticed.
        let remaining_shares = tokio::spawn(async move {
            let mut shares = Vec::new();
            while let Ok(Some((id, response))) = timeout_at(deadline, responses.next()).await {
                pending_ids.remove(&id);
                late_ids.lock().remove(&id);
                shares.extend(response);
            }
            late_ids.lock().append(&mut pending_ids);
            shares
        });
        if should_wait {
            shares.extend(remaining_shares.await.ok()?);
        }
        Some(shares)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// A replica's response time in milliseconds, and whether it gives shares.
    type Behavior = (u64, bool);

    const FAST: Behavior = (5, true);
    const PAUSED: Behavior = (60_000, false);

    /// Runs one batch and one build. Returns the number of shares and the batch's milliseconds.
    async fn run_level(
        collector: &ShareCollector,
        replicas: [Behavior; 5],
        admits_all_shares: bool,
    ) -> (usize, u128) {
        let requests = (0..).zip(replicas).map(|(id, (delay_ms, has_shares))| {
            let delay = sleep(Duration::from_millis(delay_ms));
            (id, delay.map(move |()| has_shares.then_some(())))
        });
        let started_at = Instant::now();
        let shares = collector
            .collect_shares(requests.collect(), 3, admits_all_shares)
            .await;
        let elapsed_ms = started_at.elapsed().as_millis();
        sleep(Duration::from_secs(1)).await;
        (shares.map_or(0, |shares| shares.len()), elapsed_ms)
    }

    #[tokio::test(start_paused = true)]
    async fn a_paused_or_slow_replica_delays_one_batch_and_not_each_level() {
        for behavior in [PAUSED, (60, true), (900, true)] {
            let collector = ShareCollector::default();
            let replicas = [FAST, behavior, FAST, FAST, FAST];
            assert_eq!(run_level(&collector, replicas, true).await, (4, 55));
            for _ in 0..20 {
                assert_eq!(run_level(&collector, replicas, true).await, (3, 5));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_refuses_connections_delays_no_batch() {
        let replicas = [FAST, (0, false), FAST, FAST, (40, true)];
        let collector = ShareCollector::default();
        assert_eq!(run_level(&collector, replicas, true).await, (3, 5));
    }

    /// A follower that has already applied the majority's seed responds with an error.
    #[tokio::test(start_paused = true)]
    async fn seeds_are_unanimous_again_after_any_timely_response() {
        for has_shares in [false, true] {
            let collector = ShareCollector::default();
            let run_with =
                |behavior| run_level(&collector, [FAST, FAST, FAST, FAST, behavior], true);
            run_with(PAUSED).await;
            assert_eq!(run_with((20, has_shares)).await, (3, 5));
            assert_eq!(run_with((20, true)).await, (5, 20));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_grace_period_follows_the_round_trip_up_to_its_limit() {
        for (majority_ms, slowest_ms, expected) in [
            (100, 190, (5, 190)),
            (100, 210, (3, 200)),
            (400, 700, (3, 650)),
        ] {
            let [near, far] = [(majority_ms, true), (slowest_ms, true)];
            let replicas = [FAST, near, near, far, far];
            assert_eq!(
                run_level(&Default::default(), replicas, true).await,
                expected
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_without_a_first_draw_waits_only_for_a_majority() {
        let replicas = [FAST, FAST, FAST, (20, true), (20, true)];
        assert_eq!(
            run_level(&Default::default(), replicas, false).await,
            (3, 5)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_minority_gives_no_seed() {
        let replicas = [FAST, FAST, (1, false), (1, false), (30, false)];
        assert_eq!(
            run_level(&Default::default(), replicas, true).await,
            (0, 30)
        );
    }
}
