//! Lets equal requests about a whole release share one computation.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use hearth_io::HttpError;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A finished report is reused for this multiple of the time that it took, up to [`MAX_LIFETIME`].
const LIFETIME_FACTOR: u32 = 4;
const MAX_LIFETIME: Duration = Duration::from_secs(10);

struct StoredReport<T> {
    value: Arc<T>,
    expires_at: Instant,
}

/// It is locked while its report is computed.
type ReportSlot<T> = Arc<tokio::sync::Mutex<Option<StoredReport<T>>>>;

pub(crate) struct SharedReports<K, T>(Mutex<HashMap<K, ReportSlot<T>>>);

impl<K, T> Default for SharedReports<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq, T: Send + Sync + 'static> SharedReports<K, T> {
    /// Returns the stored or running report of `key` if it `is_usable`, and otherwise the result of
    /// `compute`, which is stored even if the caller is cancelled.
    pub(crate) async fn get_report(
        &self,
        key: K,
        is_usable: impl FnOnce(&T) -> bool,
        compute: impl Future<Output = Result<T, HttpError>> + Send + 'static,
    ) -> Result<Arc<T>, HttpError> {
        let arrived_at = Instant::now();
        let mut slot = self.get_slot(key, arrived_at).lock_owned().await;
        if let Some(report) = &*slot
            && report.expires_at >= arrived_at
            && is_usable(&report.value)
        {
            return Ok(report.value.clone());
        }
        let task = tokio::spawn(async move {
            let started_at = Instant::now();
            let value = Arc::new(compute.await?);
            *slot = Some(StoredReport {
                value: value.clone(),
                expires_at: Instant::now()
                    + MAX_LIFETIME.min(started_at.elapsed() * LIFETIME_FACTOR),
            });
            Ok(value)
        });
        task.await.map_err(HttpError::internal)?
    }

    /// Also removes the slots that no request uses and whose report has expired at `now`.
    fn get_slot(&self, key: K, now: Instant) -> ReportSlot<T> {
        let mut slots = self.0.lock();
        slots.retain(|_, slot| {
            Arc::strong_count(slot) > 1
                || slot
                    .try_lock()
                    .is_ok_and(|report| report.as_ref().is_some_and(|each| each.expires_at >= now))
        });
        slots.entry(key).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn equal_requests_share_a_report_until_it_expires_or_is_unusable() {
        let reports = SharedReports::default();
        let report_count = Arc::new(AtomicU32::new(0));
        let get_ordinal = async |key: u8, min_ordinal: u32| {
            let report_count = report_count.clone();
            let compute = async move {
                sleep(Duration::from_secs(5)).await;
                Ok(report_count.fetch_add(1, Relaxed))
            };
            let report = reports.get_report(key, |ordinal| *ordinal >= min_ordinal, compute);
            *report.await.unwrap()
        };
        let abandoned = timeout(Duration::from_secs(1), get_ordinal(0, 0));
        assert!(abandoned.await.is_err());
        let get_ordinals =
            |min_ordinal| join_all([0; 100].map(|key| get_ordinal(key, min_ordinal)));
        assert_eq!(get_ordinals(0).await, [0; 100]);
        assert_eq!(get_ordinals(1).await, [1; 100]);
        assert_eq!(get_ordinal(1, 0).await, 2);
        assert_eq!(get_ordinal(0, 0).await, 1);
        sleep(Duration::from_secs(11)).await;
        assert_eq!(get_ordinal(0, 0).await, 3);
        assert_eq!(reports.0.lock().len(), 1);
    }
}
