//! Delay-based flow control for the uploads that share one uplink.
//!
//! TCP alone fills the modem's buffer, and every other request then waits behind it. Here the
//! unacknowledged bytes are limited to a window that the link delivers in [`MAX_QUEUE_DELAY`].

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hearth_io::{Backoff, RequestError};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::chunk::{MAX_CHUNK_BYTES, STREAM_COUNT};

/// The queueing delay that uploads may add to other traffic.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// For one chunk, which flow control sizes to take a fraction of a second.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// On a congested link the timeout grows to this, after which a server ends a small body itself.
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
/// Half a second at 1 Mbit/s.
const INITIAL_WINDOW_BYTES: u64 = 64 << 10;
/// Below this size a request's headers would be over a tenth of it.
const MIN_CHUNK_BYTES: u64 = 8 << 10;
/// The largest factor by which one chunk grows the window.
const MAX_GROWTH_FACTOR: f64 = 4.0;
/// The upper bounds of the size classes. Each class has its own queue, so a blob waits only behind
/// blobs of similar size.
const SIZE_CLASS_BYTES: [u64; 4] = [1 << 20, 16 << 20, 256 << 20, u64::MAX];
/// The default `client_max_body_size` of nginx.
const PROXY_BODY_LIMIT_BYTES: u64 = 1 << 20;
/// The most single-request uploads that one server has to answer at once.
const MAX_SINGLE_REQUEST_COUNT: usize = 32;
/// For how long a server that did not answer in time gets no hedged upload.
const CONGESTION_DURATION: Duration = Duration::from_secs(5);
/// The bounds of the interval between retries that have no permit, however many are waiting.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Retries double with each round trip while they succeed, and stop while half of them fail.
const RETRY_PERMITS_PER_SUCCESS: usize = 2;
const MAX_RETRY_PERMIT_COUNT: usize = 8;
/// A server whose rate is this many times below another's is the bottleneck, and not the link.
const SLOW_SERVER_FACTOR: f64 = 8.0;

/// The bytes that may be in flight while all streams send to one server.
#[derive(Debug, Clone, Copy)]
pub(super) struct Window {
    pub(super) size: u64,
    /// The shortest request so far, which approximates the round-trip time.
    min_duration: Option<Duration>,
}

impl Window {
    const INITIAL: Self = Self {
        size: INITIAL_WINDOW_BYTES,
        min_duration: None,
    };

    /// Returns the time in which the link is expected to deliver the window.
    pub(super) fn get_target_duration(&self) -> Duration {
        self.min_duration.unwrap_or_default() + MAX_QUEUE_DELAY
    }

    fn get_bytes_per_second(&self) -> f64 {
        self.size as f64 / self.get_target_duration().as_secs_f64()
    }

    /// Records a request that took `duration` while about `in_flight_bytes` were unacknowledged.
    fn record_request(&mut self, in_flight_bytes: u64, duration: Duration) {
        self.min_duration = Some(self.min_duration.unwrap_or(duration).min(duration));
        if in_flight_bytes == 0 {
            return;
        }
        let factor = self
            .get_target_duration()
            .div_duration_f64(duration)
            .min(MAX_GROWTH_FACTOR);
        self.size = if factor >= 1.0 {
            self.size.max((in_flight_bytes as f64 * factor) as u64)
        } else {
            // A short chunk may have waited behind others, so it halves the window at most.
            self.size
                .min((in_flight_bytes.max(self.size / 2) as f64 * factor) as u64)
        }
        .clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES * STREAM_COUNT as u64);
    }
}

/// A mirror or a log replica.
#[derive(Debug)]
pub(super) struct Server {
    pub(super) url: String,
    pub(super) window: Mutex<Window>,
    pub(super) demoted_until: Mutex<Option<Instant>>,
    /// This uploader's expected share of the unfinished uploads.
    pub(super) queued_bytes: AtomicU64,
    pub(super) single_request_permits: Semaphore,
    /// When a chunk last adapted `window`.
    measured_at: Mutex<Option<Instant>>,
    congested_until: Mutex<Option<Instant>>,
    request_timeout: Mutex<Duration>,
    /// Lowered when the server, or a proxy before it, refuses a body.
    max_chunk_bytes: AtomicU64,
    stream_permits: [Semaphore; SIZE_CLASS_BYTES.len()],
}

impl Server {
    /// Returns whether uploads after `start` have shown the server to be faster than the initial window
    /// assumes. An older rate says nothing, because all servers may have become congested together.
    pub(super) fn is_measured_since(&self, start: Instant) -> bool {
        *self.measured_at.lock() > Some(start) && self.window.lock().size > INITIAL_WINDOW_BYTES
    }

    pub(super) fn estimate_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.window.lock().get_bytes_per_second())
    }

    /// Shrinks the window after a request that got no response.
    pub(super) fn record_failure(&self) {
        let mut window = self.window.lock();
        window.size = (window.size / 2).clamp(MIN_CHUNK_BYTES, INITIAL_WINDOW_BYTES);
    }

    pub(super) fn record_congestion(&self) {
        self.extend_congestion(CONGESTION_DURATION);
    }

    fn extend_congestion(&self, duration: Duration) {
        let mut congested_until = self.congested_until.lock();
        *congested_until = congested_until.max(Some(Instant::now() + duration));
    }

    /// Sends a request of `body_size` bytes with the timeout that `send` gets. A timeout discards the
    /// body, so a fixed one would let a fleet fill a mirror's link with retries that never arrive. It
    /// therefore doubles, and the server gets no hedged upload meanwhile (journal/congested-mirrors.md).
    pub(super) async fn send_request<T, F: Future<Output = Result<T, RequestError>>>(
        &self,
        body_size: u64,
        send: impl FnOnce(Duration) -> F,
    ) -> Result<T, RequestError> {
        let timeout = *self.request_timeout.lock();
        let started_at = Instant::now();
        let result = send(timeout).await;
        let duration = started_at.elapsed();
        if body_size > 0 && (result.is_ok() || duration >= timeout) {
            let next_timeout = (2 * duration).clamp(REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT);
            *self.request_timeout.lock() = next_timeout;
            if result.is_err() {
                self.extend_congestion(next_timeout);
            }
        }
        result
    }

    pub(super) fn is_congested(&self) -> bool {
        *self.congested_until.lock() > Some(Instant::now())
    }

    /// Makes later chunks smaller than `chunk_size`, which got 413. Returns false if none can be.
    pub(super) fn limit_chunk_size(&self, chunk_size: u64) -> bool {
        let limit = if chunk_size > PROXY_BODY_LIMIT_BYTES {
            PROXY_BODY_LIMIT_BYTES
        } else {
            chunk_size / 2
        };
        self.max_chunk_bytes
            .fetch_min(limit.max(MIN_CHUNK_BYTES), Relaxed);
        chunk_size > MIN_CHUNK_BYTES
    }

    /// Waits until a stream of a blob of `blob_size` bytes may send.
    pub(super) async fn acquire_stream(&self, blob_size: u64) -> SemaphorePermit<'_> {
        let class_index = SIZE_CLASS_BYTES.partition_point(|&bound| bound < blob_size);
        self.stream_permits[class_index]
            .acquire()
            .await
            .expect("the semaphore is never closed")
    }
}

/// Small blobs are limited by round trips and not by the link, so more of them run at once.
fn get_stream_limit(class_index: usize) -> usize {
    match class_index {
        0 => 4 * STREAM_COUNT,
        _ => STREAM_COUNT,
    }
}

/// The servers that one uplink reaches.
#[derive(Debug)]
pub(super) struct Link {
    pub(super) servers: Vec<Server>,
    /// Each lets one retry start without a delay.
    retry_permits: Semaphore,
    /// Held by the retry that starts next.
    retry_backoff: tokio::sync::Mutex<Backoff>,
}

impl Link {
    pub(super) fn new(urls: impl IntoIterator<Item = String>) -> Self {
        let create_server = |url| Server {
            url,
            window: Mutex::new(Window::INITIAL),
            demoted_until: Mutex::default(),
            queued_bytes: AtomicU64::new(0),
            single_request_permits: Semaphore::new(MAX_SINGLE_REQUEST_COUNT),
            measured_at: Mutex::default(),
            congested_until: Mutex::default(),
            request_timeout: Mutex::new(REQUEST_TIMEOUT),
            max_chunk_bytes: AtomicU64::new(MAX_CHUNK_BYTES),
            stream_permits: std::array::from_fn(|index| Semaphore::new(get_stream_limit(index))),
        };
        let servers = urls.into_iter().map(create_server).collect();
        Self {
            servers,
            retry_permits: Semaphore::new(0),
            retry_backoff: Backoff::new(FIRST_RETRY_INTERVAL, MAX_RETRY_INTERVAL).into(),
        }
    }

    pub(super) async fn wait_for_retry(&self) {
        let mut backoff = self.retry_backoff.lock().await;
        tokio::select! {
            biased;
            Ok(permit) = self.retry_permits.acquire() => permit.forget(),
            () = backoff.wait() => {}
        }
    }

    /// Records that a server stored an upload.
    pub(super) fn record_success(&self) {
        if self.retry_permits.available_permits() < MAX_RETRY_PERMIT_COUNT {
            self.retry_permits.add_permits(RETRY_PERMITS_PER_SUCCESS);
        }
        // The interval stays long until no retry waits.
        if let Ok(mut backoff) = self.retry_backoff.try_lock() {
            backoff.reset();
        }
    }

    /// Returns the number of streams that share the window, which is at least 1.
    pub(super) fn count_streams(&self) -> u64 {
        let stream_count: usize = self
            .servers
            .iter()
            .flat_map(|server| server.stream_permits.iter().enumerate())
            .map(|(index, permits)| get_stream_limit(index) - permits.available_permits())
            .sum();
        stream_count.max(1) as u64
    }

    pub(super) fn get_chunk_size(&self, server: &Server) -> u64 {
        (server.window.lock().size / self.count_streams())
            .clamp(MIN_CHUNK_BYTES, server.max_chunk_bytes.load(Relaxed))
    }

    /// Runs `request`, whose body has `chunk_size` bytes, and adapts the window of `server`.
    pub(super) async fn measure_request<T, E>(
        &self,
        server: &Server,
        chunk_size: u64,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let started_at = Instant::now();
        let stream_count = self.count_streams();
        let response = request.await?;
        let in_flight_bytes = chunk_size * stream_count.min(self.count_streams());
        server
            .window
            .lock()
            .record_request(in_flight_bytes, started_at.elapsed());
        if chunk_size > 0 {
            *server.measured_at.lock() = Some(Instant::now());
        }
        Ok(response)
    }

    /// Returns the rate below which one stream to `server` would do far better at another server,
    /// by the measurements after `start`.
    pub(super) fn get_min_stream_rate(&self, server: &Server, start: Instant) -> f64 {
        let best_rate = self
            .servers
            .iter()
            .filter(|other| !std::ptr::eq(*other, server) && other.is_measured_since(start))
            .map(|other| other.window.lock().get_bytes_per_second())
            .fold(0.0, f64::max);
        best_rate / SLOW_SERVER_FACTOR / self.count_streams() as f64
    }

    /// Returns the time that the link needs for the unfinished uploads.
    pub(super) fn estimate_backlog(&self) -> Duration {
        self.servers
            .iter()
            .map(|server| server.estimate_duration(server.queued_bytes.load(Relaxed)))
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_retry_rate_follows_the_successes_and_not_the_backlog() {
        let link = Link::new([]);
        let duration = 20 * MAX_RETRY_INTERVAL;
        let mut retries = FuturesUnordered::from_iter((0..1000).map(|_| link.wait_for_retry()));
        let mut count_retries = async |duration| {
            let deadline = tokio::time::sleep(duration);
            retries.by_ref().take_until(deadline).count().await
        };
        let retry_count = count_retries(duration).await;
        assert!((20..=44).contains(&retry_count), "{retry_count} retries");
        for _ in 0..3 {
            link.record_success();
            let retry_count = count_retries(Duration::from_millis(1)).await;
            assert_eq!(retry_count, RETRY_PERMITS_PER_SUCCESS);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_needs_longer_than_the_first_timeout_arrives_with_a_retry() {
        let link = Link::new([String::new()]);
        let server = &link.servers[0];
        let send_request = async |seconds| {
            let send = |timeout| async move {
                let transfer = tokio::time::sleep(Duration::from_secs(seconds));
                let result = tokio::time::timeout(timeout, transfer).await;
                result.map_err(|_| RequestError::TimedOut(timeout))
            };
            server.send_request(1, send).await.is_ok()
        };
        for (seconds, expected) in [
            (30, false),
            (30, false),
            (30, true),
            (35, true),
            (1, true),
            (11, false),
        ] {
            assert_eq!(send_request(seconds).await, expected, "{seconds} s");
            assert!(expected || server.is_congested());
        }
    }

    #[test]
    fn the_window_fills_the_link_within_the_queue_delay() {
        for round_trip in [1, 80, 600].map(Duration::from_millis) {
            let mut window = Window::INITIAL;
            window.record_request(0, round_trip);
            for bytes_per_second in [125e3, 25e6, 2.5e6] {
                let get_duration = |window: Window| {
                    Duration::from_secs_f64(window.size as f64 / bytes_per_second).max(round_trip)
                };
                for _ in 0..20 {
                    window.record_request(window.size, get_duration(window));
                }
                let queue_delay = get_duration(window) - round_trip;
                assert!(
                    (MAX_QUEUE_DELAY / 2..=MAX_QUEUE_DELAY).contains(&queue_delay),
                    "{queue_delay:?} at {bytes_per_second} B/s and {round_trip:?}"
                );
            }
        }
    }
}
