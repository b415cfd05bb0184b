//! Keeps requests that anyone can send from taking the time and the memory of a node's own work.

use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::HttpError;
use crate::thread::CpuClock;

/// A request that cannot start within this time is shed. It is below the clients' timeouts, so the
/// node does no work for a client that has given up.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1_500);
const MAX_QUEUE_LENGTH: usize = 4_096;

const MAX_REPORT_COUNT: usize = 64;
/// Reports wait only for the charge beyond this, so a few in a row are not delayed.
const MAX_BURST_CHARGE: Duration = Duration::from_secs(4);
/// A recent report is at most this many times as old as it took to compute, within the bounds below.
const REPORT_AGE_FACTOR: u32 = 100;
const MIN_REPORT_LIFETIME: Duration = Duration::from_millis(100);
const MAX_REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// Runs a fixed number of requests at once, in order, and sheds those that would wait too long.
#[derive(Debug)]
pub struct RequestQueue {
    running: Arc<Semaphore>,
    waiting: Semaphore,
    max_delay: Duration,
}

impl RequestQueue {
    pub fn new(concurrency: usize) -> Self {
        Self::with_max_delay(concurrency, MAX_QUEUE_DELAY)
    }

    /// For clients that wait longer than usual. `max_delay` is below their timeout.
    pub fn with_max_delay(concurrency: usize, max_delay: Duration) -> Self {
        Self {
            max_delay,
            running: Arc::new(Semaphore::new(concurrency)),
            waiting: Semaphore::new(MAX_QUEUE_LENGTH),
        }
    }

    pub async fn admit_request(&self) -> Result<OwnedSemaphorePermit, HttpError> {
        let _waiting = self
            .waiting
            .try_acquire()
            .map_err(|_| create_overload_error(self.max_delay))?;
        let permit = timeout(self.max_delay, self.running.clone().acquire_owned()).await;
        permit
            .ok()
            .and_then(Result::ok)
            .ok_or_else(|| create_overload_error(self.max_delay))
    }
}

fn create_overload_error(max_delay: Duration) -> HttpError {
    HttpError::overloaded(format!(
        "the node is overloaded: this query could not start within {max_delay:?}"
    ))
}

/// A value that was expensive to compute.
#[derive(Debug)]
pub struct Report<T> {
    pub value: T,
    pub started_at: Instant,
    cpu_time: Duration,
}

impl<T> Report<T> {
    /// Runs `compute` on this thread, and measures it.
    pub fn compute<E>(compute: impl FnOnce() -> Result<T, E>) -> Result<Self, E> {
        let started_at = Instant::now();
        let clock = CpuClock::for_current_thread();
        let earlier_cpu_time = clock.read_time();
        Ok(Self {
            value: compute()?,
            started_at,
            cpu_time: clock.read_time().saturating_sub(earlier_cpu_time),
        })
    }

    /// Whether the report may still be shown as progress. Recomputing it no sooner takes about a
    /// hundredth of a thread.
    pub fn is_recent(&self) -> bool {
        let lifetime = self.cpu_time * REPORT_AGE_FACTOR;
        self.started_at.elapsed() < lifetime.clamp(MIN_REPORT_LIFETIME, MAX_REPORT_LIFETIME)
    }
}

/// Computes one report at a time within a share of one thread, and gives each to every request that
/// can use it. So the work does not depend on the number of requests.
#[derive(Debug)]
pub struct ReportCache<T> {
    charge_factor: u32,
    queue: RequestQueue,
    charged_until: Mutex<Instant>,
    reports: Mutex<LruCache<Vec<u8>, Arc<Report<T>>>>,
}

impl<T: Send + Sync + 'static> ReportCache<T> {
    /// Reports take at most `1 / charge_factor` of a thread.
    pub fn new(charge_factor: u32) -> Arc<Self> {
        Arc::new(Self {
            charge_factor,
            queue: RequestQueue::new(1),
            charged_until: Mutex::new(Instant::now()),
            reports: Mutex::new(LruCache::unbounded()),
        })
    }

    pub fn find_report(
        &self,
        key: &[u8],
        is_usable: impl Fn(&Report<T>) -> bool,
    ) -> Option<Arc<Report<T>>> {
        self.reports
            .lock()
            .get(key)
            .filter(|report| is_usable(report))
            .cloned()
    }

    /// Returns the stored report of `key` if it `is_usable`, and otherwise the result of `compute`.
    pub async fn get_report(
        self: &Arc<Self>,
        key: Vec<u8>,
        is_usable: impl Fn(&Report<T>) -> bool,
        compute: impl Future<Output = Result<Report<T>, HttpError>> + Send + 'static,
    ) -> Result<Arc<Report<T>>, HttpError> {
        let find_report = || self.find_report(&key, &is_usable);
        if let Some(report) = find_report() {
            return Ok(report);
        }
        let deadline = Instant::now() + MAX_QUEUE_DELAY;
        let permit = self.queue.admit_request().await;
        if let Some(report) = find_report() {
            return Ok(report);
        }
        let (permit, charged_until) = (permit?, *self.charged_until.lock());
        if charged_until > deadline + MAX_BURST_CHARGE {
            return Err(create_overload_error(MAX_QUEUE_DELAY));
        }
        if charged_until > Instant::now() + MAX_BURST_CHARGE {
            sleep_until(charged_until - MAX_BURST_CHARGE).await;
        }
        // The task charges and stores the report even if its client disconnects.
        let cache = self.clone();
        let task = tokio::spawn(async move {
            let report = Arc::new(compute.await?);
            *cache.charged_until.lock() =
                charged_until.max(report.started_at) + report.cpu_time * cache.charge_factor;
            let mut reports = cache.reports.lock();
            reports.put(key, report.clone());
            if reports.len() > MAX_REPORT_COUNT {
                reports.pop_lru();
            }
            drop((reports, permit));
            Ok(report)
        });
        task.await.map_err(HttpError::internal)?
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use axum::http::StatusCode;
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    const CPU_TIME: Duration = Duration::from_millis(100);

    /// Offers 100 requests a second for 100 s. Returns the numbers of reports and of shed requests.
    async fn offer_requests(get_key: fn(u32) -> u32) -> (u32, usize) {
        let cache = ReportCache::new(5);
        let report_count = Arc::new(AtomicU32::new(0));
        let mut requests = JoinSet::new();
        for index in 0..10_000 {
            let cache = cache.clone();
            let report_count = report_count.clone();
            requests.spawn(async move {
                let arrived_at = Instant::now();
                let compute = async move {
                    let started_at = Instant::now();
                    report_count.fetch_add(1, Relaxed);
                    sleep(CPU_TIME).await;
                    Ok(Report {
                        value: (),
                        started_at,
                        cpu_time: CPU_TIME,
                    })
                };
                let key = get_key(index).to_le_bytes().to_vec();
                let result = cache
                    .get_report(key, |report| report.started_at >= arrived_at, compute)
                    .await;
                assert!(arrived_at.elapsed() <= MAX_QUEUE_DELAY + 2 * CPU_TIME);
                result.map(|report| assert!(report.started_at >= arrived_at))
            });
            sleep(Duration::from_millis(10)).await;
        }
        let errors = Vec::from_iter(
            requests
                .join_all()
                .await
                .into_iter()
                .filter_map(Result::err),
        );
        assert!(
            errors
                .iter()
                .all(|error| error.status == StatusCode::TOO_MANY_REQUESTS)
        );
        (report_count.load(Relaxed), errors.len())
    }

    #[tokio::test(start_paused = true)]
    async fn requests_for_one_report_share_it_within_the_budget() {
        let (report_count, shed_count) = offer_requests(|_| 0).await;
        assert!(report_count <= 215, "{report_count}");
        assert_eq!(shed_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn distinct_reports_are_served_at_capacity_and_the_rest_is_shed() {
        let (report_count, shed_count) = offer_requests(|index| index).await;
        assert!((195..=215).contains(&report_count), "{report_count}");
        assert_eq!(report_count as usize + shed_count, 10_000);
    }
}
