//! Defers new installs while the started ones fill the server's link, so that those finish.
//!
//! It counts addresses and not connections, so that no single client can make others wait. Only a
//! request with [`DEFERRABLE_HEADER`] is deferred, and its client omits that from its last attempt.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::header;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use hearth_api::mirror::{DEFERRABLE_HEADER, DEFERRED_STATUS};
use hearth_io::{HttpError, Registry, SendQueue, get_host_prefix};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use super::admission::{Class, SAMPLE_INTERVAL, SCAN_INTERVAL};
use super::response_limit::{ResponseLimit, Sample};
use crate::congestion::PRIORITY_HEADER;

/// One install starts after this long, whatever the limit.
const MAX_ADMISSION_GAP: Duration = Duration::from_secs(2);
/// A link that has carried less than this share of its peak rate for this long is not full, however slow
/// its clients are.
const MIN_PEAK_SHARE: f64 = 0.5;
const LOW_RATE_TIMEOUT: Duration = Duration::from_secs(10);
const PEAK_LIFETIME: Duration = Duration::from_secs(3600);

/// The connections of one address.
struct Client {
    /// By [`SendQueue::get_id`], each with its acknowledged bytes at the start of the current sample.
    queues: foldhash::HashMap<usize, (SendQueue, u64)>,
    requested_at: Instant,
    /// Whether it had unacknowledged bytes at the start of the current sample.
    was_receiving: bool,
}

impl Client {
    fn is_receiving(&self) -> bool {
        let mut queues = self.queues.values();
        queues.any(|(queue, _)| queue.read_counts().queued_bytes > 0)
    }

    /// Adds the traffic since the previous call to `sample`, and returns whether a connection is open.
    fn add_to_sample(&mut self, sample: &mut Sample) -> bool {
        let mut byte_count = 0;
        let mut is_receiving = false;
        self.queues.retain(|_, (queue, sampled_bytes)| {
            let counts = queue.read_counts();
            byte_count += counts.acknowledged_bytes - *sampled_bytes;
            *sampled_bytes = counts.acknowledged_bytes;
            is_receiving |= counts.queued_bytes > 0;
            !counts.is_closed
        });
        sample.add_reader(byte_count, self.was_receiving || is_receiving);
        self.was_receiving = is_receiving;
        !self.queues.is_empty()
    }
}

struct Installs {
    /// By [`get_host_prefix`].
    clients: foldhash::HashMap<IpAddr, Client>,
    /// Here and in `limit`, all responses to one address count as one.
    class: Class,
    limit: ResponseLimit,
    /// In bytes per second.
    peak_rate: f64,
    peak_time: Instant,
    /// When the rate last reached [`MIN_PEAK_SHARE`].
    high_rate_time: Instant,
    scanned_at: Instant,
    sampled_at: Instant,
    has_refusals: bool,
}

impl Installs {
    fn new() -> Self {
        Self {
            clients: foldhash::HashMap::default(),
            class: Class::new(MAX_ADMISSION_GAP),
            limit: ResponseLimit::default(),
            peak_rate: 0.0,
            peak_time: Instant::now(),
            high_rate_time: Instant::now(),
            scanned_at: Instant::now(),
            sampled_at: Instant::now(),
            has_refusals: false,
        }
    }

    fn has_capacity(&self) -> bool {
        let max_count = self.limit.get_max_count();
        max_count.is_none_or(|max_count| self.class.response_count < max_count)
            || self.high_rate_time.elapsed() > LOW_RATE_TIMEOUT
    }

    fn count_clients(&mut self, now: Instant) {
        self.scanned_at = now;
        let is_active =
            |client: &&Client| now - client.requested_at < SCAN_INTERVAL || client.is_receiving();
        self.class.response_count = self.clients.values().filter(is_active).count();
    }

    fn update_limit(&mut self, now: Instant) {
        self.count_clients(now);
        let mut sample = Sample {
            duration: now - std::mem::replace(&mut self.sampled_at, now),
            response_count: self.class.response_count,
            has_refusals: std::mem::take(&mut self.has_refusals),
            ..Sample::default()
        };
        self.clients
            .retain(|_, client| client.add_to_sample(&mut sample));
        self.limit.record_sample(sample);
        let rate = sample.acknowledged_bytes as f64 / sample.duration.as_secs_f64();
        if rate >= self.peak_rate || now - self.peak_time > PEAK_LIFETIME {
            self.peak_rate = rate;
            self.peak_time = now;
        }
        if rate >= MIN_PEAK_SHARE * self.peak_rate {
            self.high_rate_time = now;
        }
    }

    /// Returns the delay for `Retry-After` if the request is deferred.
    fn admit_request(
        &mut self,
        address: IpAddr,
        queue: &SendQueue,
        is_deferrable: bool,
    ) -> Result<(), Duration> {
        let now = Instant::now();
        if now - self.sampled_at >= SAMPLE_INTERVAL {
            self.update_limit(now);
        }
        if is_deferrable {
            if self.limit.get_max_count().is_some() && now - self.scanned_at >= SCAN_INTERVAL {
                self.count_clients(now);
            }
            let has_capacity = self.has_capacity();
            let result = self.class.admit_request(has_capacity, &self.limit, now);
            self.has_refusals |= result.is_err();
            result?;
        }
        let client = self
            .clients
            .entry(get_host_prefix(address))
            .or_insert_with(|| Client {
                queues: foldhash::HashMap::default(),
                requested_at: now,
                was_receiving: false,
            });
        client.requested_at = now;
        client
            .queues
            .entry(queue.get_id())
            .or_insert_with(|| (queue.clone(), queue.read_counts().acknowledged_bytes));
        Ok(())
    }
}

struct Gate {
    installs: Mutex<Installs>,
    deferred_count: Counter,
}

/// Applies deferral to `router`, which has the routes of both evidence and blobs.
pub fn defer_installs(router: Router, registry: &mut Registry) -> Router {
    let gate = Gate {
        installs: Mutex::new(Installs::new()),
        deferred_count: Counter::default(),
    };
    registry.register(
        "installs_deferred",
        "Requests for bundles that were deferred because other installs filled the link",
        gate.deferred_count.clone(),
    );
    router.route_layer(from_fn_with_state(Arc::new(gate), admit_install))
}

async fn admit_install(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    // Only builders and caches state a priority, and they yield to installs.
    if !request.headers().contains_key(PRIORITY_HEADER)
        && let Some(queue) = request.extensions().get::<SendQueue>()
        && let Some(ConnectInfo(peer)) = request.extensions().get::<ConnectInfo<SocketAddr>>()
    {
        let is_deferrable = request.headers().contains_key(DEFERRABLE_HEADER);
        let result = gate
            .installs
            .lock()
            .admit_request(peer.ip(), queue, is_deferrable);
        if let Err(delay) = result {
            gate.deferred_count.inc();
            let error = HttpError::new(DEFERRED_STATUS, "other installs fill the link");
            return ([(header::RETRY_AFTER, delay.as_secs())], error).into_response();
        }
    }
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use axum::routing::get;
    use hearth_io::Listener;
    use tokio::net::TcpSocket;

    use super::*;

    const READER_COUNT: u8 = 16;

    /// Sends one request from 127.0.0.`host`, and returns its status and its unread connection.
    async fn send_request(
        server: SocketAddr,
        host: u8,
        line: &str,
        header: &str,
    ) -> (u16, TcpStream) {
        let request = format!("{line} HTTP/1.1\r\n{header}: 1\r\n\r\n");
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        let stream = socket.connect(server).await.unwrap();
        let mut stream = stream.into_std().unwrap();
        let exchange = move || {
            let mut prefix = [0; 12];
            stream.set_nonblocking(false).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
            stream.read_exact(&mut prefix).unwrap();
            (
                str::from_utf8(&prefix[9..]).unwrap().parse().unwrap(),
                stream,
            )
        };
        tokio::task::spawn_blocking(exchange).await.unwrap()
    }

    /// Returns the statuses of a deferrable and an ordinary request beside slow readers at `address_count` addresses.
    async fn list_statuses(
        address_count: u8,
        reader_header: &str,
        round_seconds: [u32; 3],
    ) -> [u16; 2] {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let server = listener.get_address();
        let router = Router::new()
            .route("/large", get(async || vec![0; 1 << 20]))
            .route("/empty", get(async || ()));
        let router = defer_installs(router, &mut Registry::default());
        tokio::spawn(listener.serve(router, Default::default()));
        // The paused clock does not advance during a blocking task.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let mut readers = Vec::new();
        // Each round sends about as many bytes.
        for seconds in round_seconds {
            for index in 0..READER_COUNT {
                let host = 2 + index % address_count;
                readers.push(send_request(server, host, "GET /large", reader_header).await);
            }
            tokio::time::advance(seconds * SAMPLE_INTERVAL).await;
        }
        let fetch_status = async |header| send_request(server, 1, "GET /empty", header).await.0;
        assert_eq!(fetch_status(DEFERRABLE_HEADER).await, 200, "after the gap");
        [
            fetch_status(DEFERRABLE_HEADER).await,
            fetch_status("other").await,
        ]
    }

    #[tokio::test(start_paused = true)]
    async fn only_many_addresses_near_the_peak_rate_defer_and_only_a_deferrable_request() {
        for (address_count, header, round_seconds, expected) in [
            (READER_COUNT, "other", [8, 9, 10], [425, 200]),
            (READER_COUNT, "other", [1, 9, 10], [200, 200]),
            (1, "other", [8, 9, 10], [200, 200]),
            (READER_COUNT, PRIORITY_HEADER, [8, 9, 10], [200, 200]),
        ] {
            let statuses = list_statuses(address_count, header, round_seconds).await;
            assert_eq!(
                statuses, expected,
                "{address_count}, {header}, {round_seconds:?}"
            );
        }
    }
}
