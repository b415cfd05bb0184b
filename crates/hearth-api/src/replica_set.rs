//! Sends one idempotent request to whichever replica can answer it.
//!
//! A replica that fails, or whose response is invalid,
//! is followed by the next at once. One that stays silent keeps its request
//! while the next is asked too, so a paused replica costs little and a slow link still succeeds.
//! So does one whose response takes long to arrive, since bytes prove nothing before they decode.
//!
//! A replica that is slow or sheds a request gets no second copy until a backoff has passed. Only if
//! the leader does not answer a probe either is a follower asked to forward an append.
//!
//! All builders retry at once, so their calls are paced: the attempts of one call grow only with the
//! logarithm of its duration, and a slow replica makes them discard no connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hearth_io::wire::{check_status, fetch_bytes, read_body_with_progress};
use hearth_io::{HttpClient, RequestBuilder, RequestError};
use parking_lot::Mutex;
use reqwest::StatusCode;
use tokio::time::{Instant, sleep_until};

use crate::log::{LEADER_HEADER, MAX_BODY_BYTES, STATUS_PATH, UNREACHABLE_HEADER};
use crate::{Backoff, LogError};

/// How long a replica may stay silent, beyond the request's expected duration, before the next is
/// asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The first attempt's timeout. It doubles with each attempt of the call that times out.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
/// The first timeout of an append that the leader may be committing. It exceeds the time that the
/// leader takes to answer or to give up, so that a slow leader is not sent the same entries again.
pub(crate) const FIRST_COMMIT_TIMEOUT: Duration = Duration::from_secs(12);
/// The responses to one call do not time out while they together arrive at this rate.
const MIN_DOWNLOAD_BYTES_PER_SECOND: f64 = 25e3;
/// For how long one response that arrives at that rate postpones the request to the next replica.
const MAX_DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// The same for several responses. The client's own link is then the likely bottleneck.
const MAX_SHARED_DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How a proxy says that it cannot reach the replica.
const GATEWAY_STATUSES: [StatusCode; 2] = [StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT];
const FIRST_OVERLOAD_DELAY: Duration = Duration::from_millis(250);
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
/// A paced call waits half of its age between attempts, within these bounds.
const MIN_PACING_DELAY: Duration = Duration::from_millis(200);
const MAX_PACING_DELAY: Duration = Duration::from_secs(4);
/// The age from which a paced call probes the leader, which takes a further connection.
const PACED_PROBE_DELAY: Duration = Duration::from_secs(3);
/// For how long later calls skip a silent replica, unless another names it as the leader.
const SILENT_REPLICA_SKIP_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct ReplicaSet {
    /// By replica id.
    silent_until: Mutex<BTreeMap<u64, Instant>>,
    /// The last leader that could not be reached, and until when appends are forwarded to it.
    unreachable_leader: Mutex<Option<(u64, Instant)>>,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct CallOptions {
    /// How long the call retries.
    pub timeout: Duration,
    /// How long a healthy replica may take.
    pub wait: Duration,
    /// How long a slow link may take, on top of every timeout.
    pub upload_time: Duration,
    /// Whether only the leader can answer.
    pub is_append: bool,
    /// Whether thousands of clients may be retrying the same call.
    pub is_paced: bool,
}

/// The replica that answered a call.
#[derive(Debug)]
pub(crate) struct Responder {
    pub id: u64,
    /// Its position among the endpoints of the call.
    pub index: usize,
    pub url: String,
    /// The leader to which it was asked to forward the request.
    pub forwarded_to: Option<u64>,
}

/// The response bodies of one call.
#[derive(Default)]
struct Downloads {
    /// The bytes since the last decision on a hedged request.
    recent_byte_count: usize,
    /// When each unfinished body began, by replica index.
    start_times: BTreeMap<usize, Instant>,
}

impl Downloads {
    /// Whether the body of the latest attempt, at `index`, postpones the next attempt.
    fn check_postponement(&mut self, index: usize) -> bool {
        let max_delay = match self.start_times.len() {
            1 => MAX_DOWNLOAD_HEDGE_DELAY,
            _ => MAX_SHARED_DOWNLOAD_HEDGE_DELAY,
        };
        compute_download_time(std::mem::take(&mut self.recent_byte_count)) >= HEDGE_DELAY
            && self
                .start_times
                .get(&index)
                .is_some_and(|start| start.elapsed() < max_delay)
    }
}

impl ReplicaSet {
    /// Makes later calls prefer the other replicas.
    pub(crate) fn skip_replica(&self, id: u64) {
        self.silent_until
            .lock()
            .insert(id, Instant::now() + SILENT_REPLICA_SKIP_DURATION);
    }

    /// Returns the first replica from `start` on that is not in `busy_indexes`, preferring those that were not
    /// silent recently.
    fn select_index(
        &self,
        ids: &[u64],
        start: usize,
        busy_indexes: &BTreeSet<usize>,
        skips_silent: bool,
    ) -> Option<usize> {
        let (silent_until, now) = (self.silent_until.lock(), Instant::now());
        let is_silent =
            |index: &usize| silent_until.get(&ids[*index]).is_some_and(|end| now < *end);
        let candidates = (0..ids.len()).map(|offset| (start + offset) % ids.len());
        candidates
            .filter(|index| !busy_indexes.contains(index))
            .min_by_key(|index| skips_silent && is_silent(index))
    }

    fn get_unreachable_id(&self) -> Option<u64> {
        let leader = *self.unreachable_leader.lock();
        leader
            .filter(|(_, end)| Instant::now() < *end)
            .map(|(id, _)| id)
    }

    fn mark_unreachable(&self, id: u64) {
        *self.unreachable_leader.lock() = Some((id, Instant::now() + SILENT_REPLICA_SKIP_DURATION));
    }

    /// Tries the replicas from `preferred_index` on until one succeeds or the timeout passes, and
    /// leaves `preferred_index` at the one that succeeded. `endpoints` has each replica's id and URL.
    pub(crate) async fn send<T>(
        &self,
        http: &HttpClient,
        endpoints: Vec<(u64, String)>,
        preferred_index: &AtomicUsize,
        options: CallOptions,
        create_request: impl Fn(&str) -> RequestBuilder,
        decode: impl Fn(Bytes) -> io::Result<T>,
    ) -> Result<(T, Responder), LogError> {
        let CallOptions {
            timeout,
            wait,
            upload_time,
            is_append,
            is_paced,
        } = options;
        let (ids, urls): (Vec<u64>, Vec<String>) = endpoints.into_iter().unzip();
        let downloads = &Mutex::new(Downloads::default());
        let mut latest_index = 0;
        // A call does not undo a change of the preference that was made while it ran.
        let first_index = preferred_index.load(Relaxed);
        let set_preference = |index| {
            let _ = preferred_index.compare_exchange(first_index, index, Relaxed, Relaxed);
        };
        let deadline = Instant::now() + timeout + upload_time;
        let mut attempts = FuturesUnordered::new();
        let mut busy_indexes = BTreeSet::new();
        let mut next_index = first_index % ids.len();
        let mut next_time = Instant::now();
        // When the latest attempt counts as stalled.
        let mut hedge_time = next_time;
        // A hint does not move `next_index`, and is not followed by another, so a minority that
        // still names its old leader cannot keep the call from the majority.
        let mut hinted_index = None;
        let started_at = Instant::now();
        let get_pacing_delay = || {
            if is_paced {
                compute_pacing_delay(started_at.elapsed().saturating_sub(wait))
            } else {
                Duration::ZERO
            }
        };
        let mut failure_count = 0;
        let mut timeout_count = 0;
        // One follower at a time may forward the request.
        let mut forwarder_index = None;
        let mut probe = std::pin::pin!(Fuse::terminated());
        let mut probed_id = None;
        let mut last_overload = None;
        let mut overload_backoff = Backoff::new(FIRST_OVERLOAD_DELAY, MAX_OVERLOAD_DELAY);
        loop {
            // After a whole round of failures the silent replicas are tried again.
            let selected = hinted_index.or_else(|| {
                self.select_index(&ids, next_index, &busy_indexes, failure_count < ids.len())
            });
            if let Some(index) = selected.filter(|_| next_time <= Instant::now()) {
                let mut request = create_request(&urls[index]);
                let is_hinted = hinted_index.take().is_some();
                let mut forwarded_to = None;
                if let Some(id) = self.get_unreachable_id().filter(|id| *id != ids[index])
                    && is_append
                    && forwarder_index.is_none()
                {
                    request = request.header(UNREACHABLE_HEADER, id);
                    forwarder_index = Some(index);
                    forwarded_to = Some(id);
                }
                let first_timeout = if is_append && (is_hinted || busy_indexes.is_empty()) {
                    FIRST_COMMIT_TIMEOUT
                } else {
                    FIRST_ATTEMPT_TIMEOUT
                };
                let attempt_timeout = (first_timeout * (1 << timeout_count.min(4))).min(timeout);
                let attempt = send_once(
                    request,
                    attempt_timeout + wait + upload_time,
                    index,
                    downloads,
                );
                latest_index = index;
                attempts.push(async move { (index, is_hinted, forwarded_to, attempt.await) });
                busy_indexes.insert(index);
                if !is_hinted {
                    next_index = index + 1;
                }
                hedge_time = Instant::now() + wait + HEDGE_DELAY + get_pacing_delay();
                next_time = hedge_time;
                continue;
            }
            let (index, is_hinted, forwarded_to, (leader_id, result)) = tokio::select! {
                Some(finished) = attempts.next() => finished,
                () = sleep_until(next_time), if selected.is_some() => {
                    if downloads.lock().check_postponement(latest_index) {
                        next_time = Instant::now() + HEDGE_DELAY;
                    } else if !is_paced && !busy_indexes.is_empty() && Instant::now() >= hedge_time {
                        http.report_stall();
                    }
                    continue;
                }
                unreachable_id = &mut probe, if !probe.is_terminated() => {
                    if let Some(id) = unreachable_id {
                        self.mark_unreachable(id);
                        next_time = Instant::now();
                    }
                    continue;
                }
            };
            busy_indexes.remove(&index);
            downloads.lock().start_times.remove(&index);
            forwarder_index.take_if(|forwarder| *forwarder == index);
            let source = match result.and_then(|body| decode(body).map_err(RequestError::Malformed))
            {
                Ok(value) => {
                    let (mut silent_until, end) = (
                        self.silent_until.lock(),
                        Instant::now() + SILENT_REPLICA_SKIP_DURATION,
                    );
                    silent_until
                        .extend(busy_indexes.iter().map(|overtaken| (ids[*overtaken], end)));
                    silent_until.remove(&ids[index]);
                    self.unreachable_leader
                        .lock()
                        .take_if(|(id, _)| *id == ids[index]);
                    set_preference(index);
                    let id = ids[index];
                    let url = urls[index].clone();
                    return Ok((
                        value,
                        Responder {
                            id,
                            index,
                            url,
                            forwarded_to,
                        },
                    ));
                }
                Err(error) => error,
            };
            match &source {
                RequestError::TimedOut(_) => {
                    timeout_count += 1;
                    self.skip_replica(ids[index]);
                }
                RequestError::Transport(_) if is_hinted => self.mark_unreachable(ids[index]),
                RequestError::Status(error)
                    if is_hinted && GATEWAY_STATUSES.contains(&error.status) =>
                {
                    self.mark_unreachable(ids[index])
                }
                _ => {}
            }
            // A body that began in time may finish, and the other replicas are retried meanwhile.
            let is_late = Instant::now() >= deadline;
            if is_late
                && downloads
                    .lock()
                    .start_times
                    .values()
                    .all(|start| *start >= deadline)
            {
                set_preference(index + 1);
                let is_redirect = source.get_status() == Some(StatusCode::MISDIRECTED_REQUEST);
                let (index, source) = last_overload
                    .filter(|_| is_redirect)
                    .unwrap_or((index, source));
                return Err(LogError::Unavailable {
                    url: urls[index].clone(),
                    source,
                });
            }
            failure_count += 1;
            let hint = ids
                .iter()
                .position(|id| Some(*id) == leader_id)
                .filter(|hint| *hint != index && !is_hinted);
            let delay = match hint {
                _ if source.get_status() == Some(StatusCode::TOO_MANY_REQUESTS) => {
                    // A proxy can answer 429 too, so another replica must name this one again.
                    last_overload = Some((index, source));
                    overload_backoff.get_next_delay()
                }
                // The leader has the request, and may only be slow.
                Some(hint) if busy_indexes.contains(&hint) => {
                    if (!is_paced || started_at.elapsed() >= PACED_PROBE_DELAY)
                        && probed_id.replace(ids[hint]) != Some(ids[hint])
                    {
                        probe.set(probe_replica(http, ids[hint], &urls[hint]).fuse());
                    }
                    HEDGE_DELAY / 2
                }
                _ => {
                    hinted_index = hint;
                    compute_retry_delay(failure_count, ids.len(), started_at.elapsed())
                }
            };
            let delay = match hinted_index {
                Some(_) => delay,
                None => delay.max(get_pacing_delay()),
            };
            next_time = if is_late {
                Instant::now() + delay
            } else {
                deadline.min(Instant::now() + delay)
            };
        }
    }
}

/// Returns `id` unless the replica answers a request that waits in none of its queues.
async fn probe_replica(http: &HttpClient, id: u64, url: &str) -> Option<u64> {
    let request = http.get([url, STATUS_PATH].concat()).timeout(PROBE_TIMEOUT);
    fetch_bytes(request, MAX_BODY_BYTES)
        .await
        .is_err()
        .then_some(id)
}

/// Backs off after each round of failures, by a quarter of the call's `age`. A fleet's retries then thin
/// out while the log has no leader, and prolong an outage by at most that share.
fn compute_retry_delay(failure_count: usize, replica_count: usize, age: Duration) -> Duration {
    if !failure_count.is_multiple_of(replica_count) {
        return Duration::ZERO;
    }
    (age / 4)
        .clamp(MIN_RETRY_DELAY, MAX_OVERLOAD_DELAY)
        .mul_f64(rand::random_range(0.5..1.0))
}

fn compute_pacing_delay(age: Duration) -> Duration {
    (age / 2)
        .clamp(MIN_PACING_DELAY, MAX_PACING_DELAY)
        .mul_f64(rand::random_range(0.5..1.5))
}

fn compute_download_time(byte_count: usize) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / MIN_DOWNLOAD_BYTES_PER_SECOND)
}

/// Returns the leader that the replica names, if any, and the response body. Each byte of that body
/// is counted in `downloads`, and postpones the timeout, by at most `timeout` from its arrival.
async fn send_once(
    request: RequestBuilder,
    timeout: Duration,
    replica_index: usize,
    downloads: &Mutex<Downloads>,
) -> (Option<u64>, Result<Bytes, RequestError>) {
    let deadline = Mutex::new(Instant::now() + timeout);
    let mut leader_id = None;
    let count_chunk = |length: usize| {
        let mut downloads = downloads.lock();
        downloads.recent_byte_count += length;
        downloads
            .start_times
            .entry(replica_index)
            .or_insert_with(Instant::now);
        let credit = compute_download_time(length * downloads.start_times.len());
        let mut deadline = deadline.lock();
        *deadline = (*deadline + credit).min(Instant::now() + timeout);
    };
    let receive_body = async {
        let response = request.send().await?;
        leader_id = response
            .headers()
            .get(LEADER_HEADER)
            .and_then(|value| value.to_str().ok()?.parse().ok());
        read_body_with_progress(
            check_status(response).await?,
            2 * MAX_BODY_BYTES,
            count_chunk,
        )
        .await
    };
    let wait_for_deadline = async {
        let get_deadline = || *deadline.lock();
        while Instant::now() < get_deadline() {
            sleep_until(get_deadline()).await;
        }
    };
    let result = tokio::select! {
        biased;
        result = receive_body => result,
        () = wait_for_deadline => Err(RequestError::TimedOut(timeout)),
    };
    (leader_id, result)
}
