//! Finds how many clients one direction of a server's link carries at once.
//!
//! It counts addresses and not connections, so that no single client can make others wait.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::Extensions;
use hearth_io::{SendQueue, get_host_prefix};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::admission::{Class, SAMPLE_INTERVAL, SCAN_INTERVAL};
use super::response_limit::{ResponseLimit, Sample};

/// One transfer starts after this long, whatever the limit.
const MAX_ADMISSION_GAP: Duration = Duration::from_secs(2);
/// A link that has carried less than this share of its peak rate for this long is not full, however slow
/// its clients are.
const MIN_PEAK_SHARE: f64 = 0.5;
const LOW_RATE_TIMEOUT: Duration = Duration::from_secs(10);
const PEAK_LIFETIME: Duration = Duration::from_secs(86_400);
/// An uploader that was assigned bytes counts for this long while its next request is on its way.
const NEXT_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A new client that receives this much within one sample, and then waits for nothing, found free capacity.
const MIN_QUICK_BYTES: u64 = 2 << 10;
/// A new client is slow if it still waits this long after its first request.
const MIN_SLOW_DURATION: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy)]
pub enum Direction {
    Download,
    Upload,
}

impl Direction {
    /// Returns the bytes that have arrived so far in this direction.
    fn count_bytes(self, queue: &SendQueue) -> u64 {
        match self {
            Self::Download => queue.read_counts().acknowledged_bytes,
            Self::Upload => queue.get_received_bytes(),
        }
    }
}

/// Holds the time until which its client's next request is expected.
type Token = Arc<Mutex<Option<Instant>>>;

/// The connections of one address.
struct Client {
    /// By [`SendQueue::get_id`], each with its byte count at the start of the current sample.
    queues: foldhash::HashMap<usize, (SendQueue, u64)>,
    started_at: Instant,
    requested_at: Instant,
    /// Each [`RequestGuard`] holds a clone.
    token: Token,
    /// Whether it was transferring at the start of the current sample.
    was_transferring: bool,
    /// Whether no sample has found it slow or quick yet.
    is_new: bool,
}

/// A client that a sample has first found slow or quick.
struct NewClient {
    started_at: Instant,
    is_quick: bool,
}

/// Returns whether at least half of `clients` were quick, from the first quick one on. Those that were
/// slow before it have not kept it waiting.
fn are_clients_quick(mut clients: Vec<NewClient>) -> bool {
    clients.sort_by_key(|client| client.started_at);
    let quick_count = clients.iter().filter(|client| client.is_quick).count();
    let counted_clients = clients.iter().skip_while(|client| !client.is_quick);
    quick_count > 0 && 2 * quick_count >= counted_clients.count()
}

impl Client {
    fn is_transferring(&self, direction: Direction) -> bool {
        let mut queues = self.queues.values();
        match direction {
            Direction::Download => queues.any(|(queue, _)| queue.read_counts().queued_bytes > 0),
            Direction::Upload => {
                Arc::strong_count(&self.token) > 1 || *self.token.lock() > Some(Instant::now())
            }
        }
    }

    /// Adds the traffic since the previous call to `sample`, and returns whether a connection is open.
    fn add_to_sample(
        &mut self,
        direction: Direction,
        sample: &mut Sample,
        new_clients: &mut Vec<NewClient>,
    ) -> bool {
        let mut byte_count = 0;
        self.queues.retain(|_, (queue, sampled_bytes)| {
            let total_bytes = direction.count_bytes(queue);
            byte_count += total_bytes - std::mem::replace(sampled_bytes, total_bytes);
            !queue.read_counts().is_closed
        });
        let is_transferring = self.is_transferring(direction);
        sample.add_reader(byte_count, self.was_transferring || is_transferring);
        self.was_transferring = is_transferring;
        let is_decided = if is_transferring {
            self.started_at.elapsed() >= MIN_SLOW_DURATION
        } else {
            byte_count >= MIN_QUICK_BYTES
        };
        if self.is_new && is_decided {
            self.is_new = false;
            new_clients.push(NewClient {
                started_at: self.started_at,
                is_quick: !is_transferring,
            });
        }
        !self.queues.is_empty()
    }
}

struct Clients {
    direction: Direction,
    /// By [`get_host_prefix`].
    clients: foldhash::HashMap<IpAddr, Client>,
    /// Here and in `limit`, all transfers of one address count as one.
    class: Class,
    limit: ResponseLimit,
    /// In bytes per second.
    peak_rate: f64,
    peak_time: Instant,
    /// When the rate last reached [`MIN_PEAK_SHARE`].
    high_rate_time: Instant,
    /// Whether most of the latest new clients were quick. Then the slow ones wait for their own links.
    are_new_clients_quick: bool,
    scanned_at: Instant,
    sampled_at: Instant,
    /// The active clients at `sampled_at`.
    sampled_count: usize,
    has_refusals: bool,
}

impl Clients {
    fn new(direction: Direction) -> Self {
        Self {
            direction,
            clients: foldhash::HashMap::default(),
            class: Class::new(MAX_ADMISSION_GAP),
            limit: ResponseLimit::default(),
            peak_rate: 0.0,
            peak_time: Instant::now(),
            high_rate_time: Instant::now(),
            are_new_clients_quick: false,
            scanned_at: Instant::now(),
            sampled_at: Instant::now(),
            sampled_count: 0,
            has_refusals: false,
        }
    }

    fn has_capacity(&self, limit_factor: usize) -> bool {
        let extra_count = match self.direction {
            _ if self.are_new_clients_quick => usize::MAX,
            _ if self.high_rate_time.elapsed() <= LOW_RATE_TIMEOUT => 0,
            Direction::Download => usize::MAX,
            // Builders keep a backlog, which would congest the link again within one sample.
            Direction::Upload => 2 * self.sampled_count,
        };
        let count = self.class.response_count.saturating_sub(extra_count);
        let max_count = self.limit.get_max_count();
        max_count.is_none_or(|max_count| count < max_count * limit_factor)
    }

    fn count_clients(&mut self, now: Instant) {
        self.scanned_at = now;
        let is_active = |client: &&Client| {
            now - client.requested_at < SCAN_INTERVAL || client.is_transferring(self.direction)
        };
        self.class.response_count = self.clients.values().filter(is_active).count();
    }

    fn update_limit(&mut self, now: Instant) {
        self.count_clients(now);
        self.sampled_count = self.class.response_count;
        let mut sample = Sample {
            duration: now - std::mem::replace(&mut self.sampled_at, now),
            response_count: self.class.response_count,
            has_refusals: std::mem::take(&mut self.has_refusals),
            ..Sample::default()
        };
        let mut new_clients = Vec::new();
        self.clients.retain(|_, client| {
            client.add_to_sample(self.direction, &mut sample, &mut new_clients)
        });
        if !new_clients.is_empty() {
            self.are_new_clients_quick = are_clients_quick(new_clients);
        }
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

    /// Returns the client's token, or the delay for `Retry-After`.
    fn admit_request(
        &mut self,
        address: IpAddr,
        queue: &SendQueue,
        limit_factor: Option<usize>,
    ) -> Result<Token, Duration> {
        let now = Instant::now();
        if now - self.sampled_at >= SAMPLE_INTERVAL {
            self.update_limit(now);
        }
        if let Some(limit_factor) = limit_factor {
            if self.limit.get_max_count().is_some() && now - self.scanned_at >= SCAN_INTERVAL {
                self.count_clients(now);
            }
            let has_capacity = self.has_capacity(limit_factor);
            let result = self.class.admit_request(has_capacity, &self.limit, now);
            self.has_refusals |= result.is_err();
            result?;
        }
        let client = self
            .clients
            .entry(get_host_prefix(address))
            .or_insert_with(|| Client {
                queues: foldhash::HashMap::default(),
                started_at: now,
                requested_at: now,
                token: Arc::default(),
                was_transferring: false,
                // An uploader pauses between its chunks, so it would always look quick.
                is_new: matches!(self.direction, Direction::Download),
            });
        client.requested_at = now;
        *client.token.lock() = None;
        client
            .queues
            .entry(queue.get_id())
            .or_insert_with(|| (queue.clone(), self.direction.count_bytes(queue)));
        Ok(client.token.clone())
    }
}

/// Admits new transfers while the started ones leave space on the link.
pub struct ClientLimit(Mutex<Clients>);

/// Counts a client as uploading until it is dropped.
pub struct RequestGuard {
    token: Option<Token>,
}

impl RequestGuard {
    /// Keeps counting the client until its next request. On a full link that takes as long as a request,
    /// so the limit would otherwise miss about half of the uploaders.
    pub fn expect_next_request(self) {
        if let Some(token) = self.token {
            *token.lock() = Some(Instant::now() + NEXT_REQUEST_TIMEOUT);
        }
    }
}

impl ClientLimit {
    pub fn new(direction: Direction) -> Self {
        Self(Mutex::new(Clients::new(direction)))
    }

    /// Measures the connection of the request that has `extensions`. With a `limit_factor`, it fails with
    /// the delay for `Retry-After` while that multiple of the limit is reached.
    pub fn admit_request(
        &self,
        extensions: &Extensions,
        limit_factor: Option<usize>,
    ) -> Result<RequestGuard, Duration> {
        let connection = extensions
            .get::<SendQueue>()
            .zip(extensions.get::<ConnectInfo<SocketAddr>>());
        let admit_connection = |(queue, peer): (_, &ConnectInfo<SocketAddr>)| {
            self.0.lock().admit_request(peer.ip(), queue, limit_factor)
        };
        let token = connection.map(admit_connection).transpose()?;
        Ok(RequestGuard { token })
    }
}
