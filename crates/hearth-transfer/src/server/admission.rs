//! Answers downloads with 429 while the server's link is full, so that the admitted ones finish.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use hearth_io::{HttpError, Registry, SendQueue};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::Instant;

use super::response_limit::{ResponseLimit, Sample};
use crate::congestion::{BACKGROUND_PRIORITY, FILL_PRIORITY, PRIORITY_HEADER};
use crate::ranking::{BUSY_PAUSE, MAX_BUSY_PAUSE};

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// While the limit is reached, finished responses are noticed this often.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// A connection with this many requests in one sample gets quick responses, whatever its rate.
const MIN_QUICK_REQUEST_COUNT: u32 = 3;
/// Foreground responses may reach this multiple of the limit, and each other class keeps this part of it.
const FOREGROUND_FACTOR: usize = 4;
/// Refused clients return one at a time, each after the link has carried this much. So refusals take
/// about 2% of it.
const BYTES_PER_RETRY: f64 = 12e3;

/// A class is limited only by its own responses and those of the earlier classes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Priority {
    Foreground,
    /// A cache's download, for which many builders wait.
    Fill,
    Background,
}

/// The responses of one priority.
#[derive(Debug)]
pub(super) struct Class {
    pub(super) response_count: usize,
    admitted_at: Instant,
    /// One request is admitted after this long, so that readers who are slow on purpose block nobody.
    max_admission_gap: Duration,
    next_retry_at: Instant,
}

impl Class {
    pub(super) fn new(max_admission_gap: Duration) -> Self {
        Self {
            response_count: 0,
            admitted_at: Instant::now(),
            max_admission_gap,
            next_retry_at: Instant::now(),
        }
    }

    /// Counts a response, or returns the delay for `Retry-After`.
    pub(super) fn admit_request(
        &mut self,
        has_capacity: bool,
        limit: &ResponseLimit,
        now: Instant,
    ) -> Result<(), Duration> {
        if !has_capacity && now - self.admitted_at < self.max_admission_gap {
            let link_rate = limit.get_bytes_per_second().max(BYTES_PER_RETRY);
            let spacing = Duration::from_secs_f64(BYTES_PER_RETRY / link_rate);
            self.next_retry_at =
                (self.next_retry_at + spacing).clamp(now + BUSY_PAUSE, now + MAX_BUSY_PAUSE);
            return Err(self.next_retry_at - now);
        }
        self.response_count += 1;
        self.admitted_at = now;
        Ok(())
    }
}

/// A connection that has requested a blob.
#[derive(Debug)]
struct Reader {
    queue: SendQueue,
    priority: Priority,
    admitted_at: Instant,
    /// Its acknowledged bytes at the start of the current sample.
    sampled_bytes: u64,
    /// Whether it had unacknowledged bytes then.
    was_sending: bool,
    /// Its requests that were admitted since then.
    request_count: u32,
}

impl Reader {
    /// Adds the traffic since the previous call to `sample`, and returns whether the connection is open.
    ///
    /// A low rate alone does not make a reader slow, because small responses have one on an idle link.
    /// It is slow only if it also waited for bytes, and sent few requests.
    fn add_to_sample(&mut self, sample: &mut Sample) -> bool {
        let counts = self.queue.read_counts();
        let byte_count = counts.acknowledged_bytes - self.sampled_bytes;
        let is_sending = counts.queued_bytes > 0;
        let has_waited =
            (self.was_sending || is_sending) && self.request_count < MIN_QUICK_REQUEST_COUNT;
        sample.add_reader(byte_count, has_waited);
        self.sampled_bytes = counts.acknowledged_bytes;
        self.was_sending = is_sending;
        self.request_count = 0;
        !counts.is_closed
    }
}

#[derive(Debug)]
struct Admission {
    /// By [`SendQueue::get_id`].
    readers: foldhash::HashMap<usize, Reader>,
    /// By [`Priority`].
    classes: [Class; 3],
    limit: ResponseLimit,
    scanned_at: Instant,
    sampled_at: Instant,
    has_refusals: bool,
}

impl Admission {
    fn new() -> Self {
        Self {
            readers: foldhash::HashMap::default(),
            classes: [2, 5, 10].map(|seconds| Class::new(Duration::from_secs(seconds))),
            limit: ResponseLimit::default(),
            scanned_at: Instant::now(),
            sampled_at: Instant::now(),
            has_refusals: false,
        }
    }

    fn count_responses_up_to(&self, priority: Priority) -> usize {
        self.classes[..=priority as usize]
            .iter()
            .map(|class| class.response_count)
            .sum()
    }

    fn has_capacity(&self, priority: Priority) -> bool {
        let own_count = self.classes[priority as usize].response_count;
        self.limit.get_max_count().is_none_or(|max_count| {
            if priority == Priority::Foreground {
                own_count < max_count * FOREGROUND_FACTOR
            } else {
                self.count_responses_up_to(priority) < max_count
                    || own_count < max_count / FOREGROUND_FACTOR
            }
        })
    }

    /// Counts the responses that their readers have not acknowledged in full.
    fn count_responses(&mut self, now: Instant) {
        self.scanned_at = now;
        for class in &mut self.classes {
            class.response_count = 0;
        }
        for reader in self.readers.values() {
            let is_sending = now - reader.admitted_at < SCAN_INTERVAL
                || reader.queue.read_counts().queued_bytes > 0;
            self.classes[reader.priority as usize].response_count += usize::from(is_sending);
        }
    }

    fn update_limit(&mut self, now: Instant) {
        self.count_responses(now);
        let mut sample = Sample {
            duration: now - std::mem::replace(&mut self.sampled_at, now),
            response_count: self.count_responses_up_to(Priority::Background),
            has_refusals: std::mem::take(&mut self.has_refusals),
            ..Sample::default()
        };
        self.readers
            .retain(|_, reader| reader.add_to_sample(&mut sample));
        self.limit.record_sample(sample);
    }

    /// Returns the delay for `Retry-After` if the request is refused.
    fn admit_request(&mut self, queue: &SendQueue, priority: Priority) -> Result<(), Duration> {
        let now = Instant::now();
        if now - self.sampled_at >= SAMPLE_INTERVAL {
            self.update_limit(now);
        } else if !self.has_capacity(priority) && now - self.scanned_at >= SCAN_INTERVAL {
            self.count_responses(now);
        }
        let has_capacity = self.has_capacity(priority);
        let result = self.classes[priority as usize].admit_request(has_capacity, &self.limit, now);
        self.has_refusals |= result.is_err();
        result?;
        let reader = self
            .readers
            .entry(queue.get_id())
            .or_insert_with(|| Reader {
                queue: queue.clone(),
                priority,
                admitted_at: now,
                sampled_bytes: queue.read_counts().acknowledged_bytes,
                was_sending: false,
                request_count: 0,
            });
        reader.priority = priority;
        reader.admitted_at = now;
        reader.request_count += 1;
        Ok(())
    }
}

struct Gate {
    admission: Mutex<Admission>,
    refused_count: Counter,
    link_rate: Gauge,
}

/// Applies admission to the `GET` routes of `router`, which is that of a [`super::BlobServer`].
pub fn limit_downloads(router: Router, registry: &mut Registry) -> Router {
    let gate = Gate {
        admission: Mutex::new(Admission::new()),
        refused_count: Counter::default(),
        link_rate: Gauge::default(),
    };
    registry.register(
        "downloads_refused",
        "Downloads answered with 429 because the link was full",
        gate.refused_count.clone(),
    );
    registry.register(
        "peak_egress_bytes_per_second",
        "The recent peak of the rate that downloads acknowledged",
        gate.link_rate.clone(),
    );
    router.route_layer(from_fn_with_state(Arc::new(gate), admit_download))
}

async fn admit_download(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    if request.method() == Method::GET
        && let Some(queue) = request.extensions().get::<SendQueue>()
    {
        let priority = match request.headers().get(PRIORITY_HEADER) {
            Some(value) if value == BACKGROUND_PRIORITY => Priority::Background,
            Some(value) if value == FILL_PRIORITY => Priority::Fill,
            _ => Priority::Foreground,
        };
        let mut admission = gate.admission.lock();
        let result = admission.admit_request(queue, priority);
        gate.link_rate
            .set(admission.limit.get_bytes_per_second() as i64);
        if let Err(delay) = result {
            gate.refused_count.inc();
            let retry_after = [(header::RETRY_AFTER, delay.as_secs())];
            return (retry_after, HttpError::overloaded("the link is full")).into_response();
        }
    }
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpStream;

    use axum::routing::get;
    use hearth_io::Listener;

    use super::*;

    /// Sends one background request on `stream`, and returns the status line of its empty response.
    fn fetch_status_line(mut stream: &TcpStream) -> String {
        let header = format!("{PRIORITY_HEADER}: {BACKGROUND_PRIORITY}");
        let request = format!("GET / HTTP/1.1\r\nhost: mirror\r\n{header}\r\n\r\n");
        stream.write_all(request.as_bytes()).unwrap();
        let lines = BufReader::new(stream).lines().map(Result::unwrap);
        Vec::from_iter(lines.take_while(|line| !line.is_empty())).remove(0)
    }

    #[tokio::test(start_paused = true)]
    async fn many_small_responses_on_an_idle_link_are_all_admitted() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let connect = |_| TcpStream::connect(listener.get_address()).unwrap();
        let streams = Arc::<[_]>::from_iter((0..32).map(connect));
        let router = Router::new().route("/", get(async || ()));
        let router = limit_downloads(router, &mut Registry::default());
        tokio::spawn(listener.serve(router, Default::default()));
        for round in 0..200 {
            let streams = streams.clone();
            // The paused clock does not advance during a blocking task.
            let fetch_all = move || {
                for stream in &*streams {
                    let status_line = fetch_status_line(stream);
                    assert_eq!(status_line, "HTTP/1.1 200 OK", "round {round}");
                }
            };
            tokio::task::spawn_blocking(fetch_all).await.unwrap();
            tokio::time::advance(SCAN_INTERVAL / 2).await;
        }
    }

    #[test]
    fn builders_that_fill_the_link_do_not_keep_out_the_fills() {
        let mut admission = Admission::new();
        for _ in 0..2 {
            admission.limit.record_sample(Sample {
                duration: SAMPLE_INTERVAL,
                acknowledged_bytes: 1 << 20,
                fast_bytes: 0,
                slow_bytes: 1 << 20,
                slow_count: 100,
                response_count: 100,
                has_refusals: false,
            });
        }
        let max_count = admission.limit.get_max_count().unwrap();
        admission.classes[Priority::Background as usize].response_count = max_count;
        admission.classes[Priority::Fill as usize].response_count = max_count - 1;
        assert!(admission.has_capacity(Priority::Fill));
        assert!(!admission.has_capacity(Priority::Background));
    }
}
