//! Requests to the nodes that pages share, so that their rate does not depend on the number of pages.

use std::convert::Infallible;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

const MAX_KEY_COUNT: usize = 64;
/// An older response is requested again.
const REFRESH_AGE: Duration = Duration::from_secs(1);
/// An older response is not shown.
const MAX_AGE: Duration = Duration::from_secs(10);
/// How long a page waits for a response that replaces one younger than [`MAX_AGE`].
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a page waits otherwise, before it is rendered without a response.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

struct Slot<T> {
    /// The last response, with the time at which its request started.
    latest: Mutex<Option<(Instant, Option<T>)>>,
    request_lock: Arc<tokio::sync::Mutex<()>>,
}

impl<T: Clone> Slot<T> {
    fn get_response_since(&self, time: Instant) -> Option<Option<T>> {
        let latest = self.latest.lock();
        let (started_at, response) = latest.as_ref()?;
        (*started_at >= time).then(|| response.clone())
    }
}

/// The last response for each key. `None` is a request that failed.
pub(crate) struct SharedRequests<K, T> {
    slots: quick_cache::sync::Cache<K, Arc<Slot<T>>>,
    permits: Arc<Semaphore>,
    interval: Duration,
}

impl<K: Eq + Hash + Clone, T: Clone + Send + 'static> SharedRequests<K, T> {
    /// At most `request_count` requests run at once, and at most as many start in each `interval`.
    pub(crate) fn new(request_count: usize, interval: Duration) -> Self {
        Self {
            slots: quick_cache::sync::Cache::new(MAX_KEY_COUNT),
            permits: Arc::new(Semaphore::new(request_count)),
            interval,
        }
    }

    fn get_slot(&self, key: &K) -> Arc<Slot<T>> {
        let create_slot = || {
            Ok::<_, Infallible>(Arc::new(Slot {
                latest: Mutex::new(None),
                request_lock: Arc::default(),
            }))
        };
        let Ok(slot) = self.slots.get_or_insert_with(key, create_slot);
        slot
    }

    /// Returns the response to a request that started at `time` or later, and runs `request` if there
    /// is none. A request that has started outlives a cancelled call.
    pub(crate) async fn fetch_since(
        &self,
        key: &K,
        time: Instant,
        request: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        let slot = self.get_slot(key);
        let guard = slot.request_lock.clone().lock_owned().await;
        if let Some(response) = slot.get_response_since(time) {
            return response;
        }
        let permit = self.permits.clone().acquire_owned().await.ok()?;
        let started_at = Instant::now();
        let interval = self.interval;
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            let response = request.await;
            *slot.latest.lock() = Some((started_at, response.clone()));
            let _ = sender.send(response);
            drop(guard);
            sleep_until(started_at + interval).await;
            drop(permit);
        });
        receiver.await.ok()?
    }

    /// Returns a response that is younger than [`REFRESH_AGE`] or, if `request` is slow, [`MAX_AGE`].
    /// A request that `is_slow` is not waited for, even if there is no earlier response.
    pub(crate) async fn fetch_recent(
        &self,
        key: &K,
        is_slow: bool,
        request: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        let slot = self.get_slot(key);
        let now = Instant::now();
        let fallback = slot.get_response_since(now - MAX_AGE);
        let duration = if is_slow || fallback.is_some() {
            REFRESH_TIMEOUT
        } else {
            RESPONSE_TIMEOUT
        };
        let response = timeout(duration, self.fetch_since(key, now - REFRESH_AGE, request)).await;
        response.ok().or(fallback)?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;

    use super::*;

    async fn count_request(count: Arc<AtomicU32>) -> Option<u32> {
        let index = count.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(10)).await;
        Some(index)
    }

    #[tokio::test(start_paused = true)]
    async fn request_count_does_not_depend_on_the_number_of_callers() {
        let requests = SharedRequests::new(2, Duration::from_millis(300));
        let count = Arc::default();
        let fetch_key = async |key| {
            requests
                .fetch_recent(&key, false, count_request(Arc::clone(&count)))
                .await
        };
        assert_eq!(
            join_all(std::iter::repeat_n(0, 500).map(fetch_key)).await,
            [Some(0); 500]
        );
        tokio::time::sleep(REFRESH_AGE).await;
        assert_eq!(
            join_all(std::iter::repeat_n(0, 500).map(fetch_key)).await,
            [Some(1); 500]
        );
        // Two requests start in each interval until the callers time out.
        join_all((1..500).map(fetch_key)).await;
        assert!(count.load(Relaxed) <= 2 + 14);
    }

    #[tokio::test(start_paused = true)]
    async fn request_that_started_earlier_is_not_shared() {
        let requests = SharedRequests::new(1, Duration::ZERO);
        let count = Arc::default();
        let fetch_after = async |delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            requests
                .fetch_since(&(), Instant::now(), count_request(Arc::clone(&count)))
                .await
        };
        assert_eq!(
            join_all([0, 2, 4].map(fetch_after)).await,
            [Some(0), Some(1), Some(1)]
        );
    }
}
