//! Sends one idempotent request to whichever replica can answer it.
//!
//! A replica that fails is followed by the next at once. One that stays silent keeps its request
//! while the next is asked too, so a paused replica costs little and a slow link still succeeds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_io::RequestError;
use hearth_io::wire::{check_status, read_body};
use parking_lot::{Mutex, RwLock};
use reqwest::RequestBuilder;
use tokio::time::{Instant, sleep_until};

use crate::LogError;
use crate::log::{LEADER_HEADER, MAX_BODY_BYTES};

/// How long a replica may stay silent, beyond the request's expected duration, before the next is
/// asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The first attempt's timeout. It doubles with each attempt of the call that times out.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(400);
/// For how long later calls skip a silent replica, unless another names it as the leader.
const SILENT_REPLICA_SKIP_DURATION: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct ReplicaSet {
    /// Each replica's id and URL.
    pub endpoints: RwLock<Vec<(u64, String)>>,
    /// By replica id.
    silent_until: Mutex<BTreeMap<u64, Instant>>,
}

impl ReplicaSet {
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

    /// Tries the replicas from `preferred_index` on until one succeeds or `timeout` passes, and
    /// leaves `preferred_index` at the one that succeeded. A healthy replica may take `wait`, and a
    /// slow link `upload_time` on top of every timeout.
    pub(crate) async fn send(
        &self,
        preferred_index: &AtomicUsize,
        timeout: Duration,
        wait: Duration,
        upload_time: Duration,
        create_request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<Bytes, LogError> {
        let (ids, urls): (Vec<u64>, Vec<String>) = self.endpoints.read().iter().cloned().unzip();
        let (deadline, mut attempts, mut busy_indexes) = (
            Instant::now() + timeout + upload_time,
            FuturesUnordered::new(),
            BTreeSet::new(),
        );
        let (mut next_index, mut next_time) =
            (preferred_index.load(Relaxed) % ids.len(), Instant::now());
        // A hint does not move `next_index`, and is not followed by another, so a minority that
        // still names its old leader cannot keep the call from the majority.
        let mut hinted_index = None;
        let (mut failure_count, mut timeout_count) = (0, 0);
        loop {
            // After a whole round of failures the silent replicas are tried again.
            let selected = hinted_index.or_else(|| {
                self.select_index(&ids, next_index, &busy_indexes, failure_count < ids.len())
            });
            if let Some(index) = selected.filter(|_| next_time <= Instant::now()) {
                let attempt_timeout =
                    (FIRST_ATTEMPT_TIMEOUT * (1 << timeout_count.min(4))).min(timeout);
                let request =
                    create_request(&urls[index]).timeout(attempt_timeout + wait + upload_time);
                let is_hinted = hinted_index.take().is_some();
                attempts.push(async move { (index, is_hinted, send_once(request).await) });
                busy_indexes.insert(index);
                if !is_hinted {
                    next_index = index + 1;
                }
                next_time = Instant::now() + wait + HEDGE_DELAY;
                continue;
            }
            let (index, is_hinted, (leader_id, result)) = tokio::select! {
                Some(finished) = attempts.next() => finished,
                () = sleep_until(next_time), if selected.is_some() => continue,
            };
            busy_indexes.remove(&index);
            let source = match result {
                Ok(body) => {
                    let (mut silent_until, end) = (
                        self.silent_until.lock(),
                        Instant::now() + SILENT_REPLICA_SKIP_DURATION,
                    );
                    silent_until
                        .extend(busy_indexes.iter().map(|overtaken| (ids[*overtaken], end)));
                    silent_until.remove(&ids[index]);
                    preferred_index.store(index, Relaxed);
                    return Ok(body);
                }
                Err(error) => error,
            };
            let is_timeout =
                matches!(&source, RequestError::Transport(error) if error.is_timeout());
            if is_timeout {
                timeout_count += 1;
                self.silent_until
                    .lock()
                    .insert(ids[index], Instant::now() + SILENT_REPLICA_SKIP_DURATION);
            }
            if Instant::now() >= deadline {
                preferred_index.store(index + 1, Relaxed);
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
                // The leader has the request, and may only be slow.
                Some(hint) if busy_indexes.contains(&hint) => HEDGE_DELAY / 2,
                _ => {
                    hinted_index = hint;
                    compute_retry_delay(failure_count, ids.len())
                }
            };
            next_time = Instant::now() + delay;
        }
    }
}

/// Backs off after each round of failures.
fn compute_retry_delay(failure_count: usize, replica_count: usize) -> Duration {
    if !failure_count.is_multiple_of(replica_count) {
        return Duration::ZERO;
    }
    let round_count = (failure_count / replica_count).min(100) as u32;
    (Duration::from_millis(25) * round_count)
        .min(MAX_RETRY_DELAY)
        .mul_f64(rand::random_range(0.5..1.0))
}

/// Returns the leader that the replica names, if any, and the response body.
async fn send_once(request: RequestBuilder) -> (Option<u64>, Result<Bytes, RequestError>) {
    let response = match request.send().await {
        Ok(response) => response,
        Err(error) => return (None, Err(error.into())),
    };
    let leader_id =
        (response.headers().get(LEADER_HEADER)).and_then(|value| value.to_str().ok()?.parse().ok());
    let body = async { read_body(check_status(response).await?, 2 * MAX_BODY_BYTES).await };
    (leader_id, body.await)
}
