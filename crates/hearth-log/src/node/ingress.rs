//! The leader's append queue: concurrent requests are merged into groups, and each group is
//! decided in one or more [rounds](super::round).

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hearth_api::receipt_proof::list_new_indexes;
use tokio::sync::{MutexGuard, Semaphore, mpsc};
use tokio::task::coop::unconstrained;

use super::Node;
use super::appends::create_overload_error;
use super::pacer::Pacer;
use super::receipt_proofs::AttestedRange;
use super::round::{GroupPermits, MAX_GROUP_BYTES, Request, commit_round, prepare_round};
use crate::RoundKind;

/// Requests that wait for a group. Beyond it the leader answers 429.
pub(super) const MAX_QUEUED_REQUEST_COUNT: usize = 32_768;
/// The total body size of the requests in progress. Beyond it the leader answers 429.
pub(super) const MAX_QUEUED_BYTES: usize = 256 << 20;
/// A request that has waited this long for a group is shed, so an overload leaves no backlog.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Submissions between screening and their result.
const MAX_CONCURRENT_SUBMISSION_COUNT: usize = 32_768;
/// Groups between screening and their result: one for each [`CONGESTED_INTERVAL`] of a commit that
/// takes 256 ms.
const MAX_CONCURRENT_GROUP_COUNT: usize = 64;
/// With this many groups in progress, each further one collects requests for [`CONGESTED_INTERVAL`].
/// So groups grow under load, and are spread over the round trip to distant replicas.
const UNPACED_GROUP_COUNT: usize = 8;
const CONGESTED_INTERVAL: Duration = Duration::from_millis(4);
/// A group of this many submissions is worth a commit, and waits for no more.
const UNPACED_GROUP_LENGTH: usize = 64;
/// A group takes no request beyond this length. It is then one batch of signatures, and its decoded
/// records fit a core's cache.
const MAX_GROUP_LENGTH: usize = 256;

/// The requests that wait for a group. Seeds come first, so that no flood delays a draw.
pub(super) struct RequestQueues {
    pub seeds: mpsc::UnboundedReceiver<Request>,
    pub appends: mpsc::Receiver<Request>,
}

impl RequestQueues {
    /// Cancelling the call loses no request.
    async fn receive_request(&mut self) -> Option<Request> {
        loop {
            let request = tokio::select! {
                biased;
                seeds = self.seeds.recv() => return seeds,
                request = self.appends.recv() => request?,
            };
            // A `Schedule` is never shed: it is small, and every later record depends on one.
            if request.received_at.elapsed() < MAX_QUEUE_DELAY || request.is_schedule() {
                return Some(request);
            }
            let _ = request.reply.send(Err(create_overload_error()));
        }
    }
}

pub(super) async fn run_ingress(node: Arc<Node>, mut queues: RequestQueues) {
    let group_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_GROUP_COUNT));
    let submission_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_SUBMISSION_COUNT));
    let mut pacer = Pacer::new(tokio::time::Instant::now());
    while let Ok(permit) = group_permits.clone().acquire_owned().await {
        let Some(first) = queues.receive_request().await else {
            return;
        };
        let is_congested =
            MAX_CONCURRENT_GROUP_COUNT - group_permits.available_permits() > UNPACED_GROUP_COUNT;
        let (delay, sufficient_length) = if is_congested {
            (CONGESTED_INTERVAL, MAX_GROUP_LENGTH)
        } else {
            (
                pacer.get_delay(tokio::time::Instant::now()),
                UNPACED_GROUP_LENGTH,
            )
        };
        let mut deadline = std::pin::pin!(tokio::time::sleep(delay));
        let mut length = first.get_length();
        let mut bytes = first.get_bytes();
        let mut requests = vec![first];
        while length < MAX_GROUP_LENGTH && bytes < MAX_GROUP_BYTES {
            let request = match unconstrained(queues.receive_request())
                .now_or_never()
                .flatten()
            {
                Some(request) => request,
                None if delay.is_zero() || length >= sufficient_length => break,
                None => tokio::select! {
                    Some(request) = queues.receive_request() => request,
                    () = &mut deadline => break,
                },
            };
            length += request.get_length();
            bytes += request.get_bytes();
            requests.push(request);
        }
        pacer.count_command(tokio::time::Instant::now(), node.get_command_interval());
        requests.retain(|request| !request.reply.is_closed());
        let Ok(submissions) = submission_permits
            .clone()
            .acquire_many_owned(length as u32)
            .await
        else {
            return;
        };
        node.spawn(process_group(node.clone(), requests, [permit, submissions]));
    }
}

async fn process_group(node: Arc<Node>, mut requests: Vec<Request>, permit: GroupPermits) {
    // Later rounds are rare and must not hold up other groups.
    let mut permit = Some(permit);
    while !requests.is_empty() {
        requests = run_round(&node, requests, permit.take(), None).await;
        for request in requests.extract_if(.., |request| request.needs_exclusive_round()) {
            node.spawn(process_expensive_request(node.clone(), request));
        }
    }
}

/// However many such requests there are, a shared round waits for the work of only one.
async fn process_expensive_request(node: Arc<Node>, request: Request) {
    let mut requests = vec![request];
    while let [request] = &requests[..] {
        let guard = if request.needs_exclusive_round() {
            Some(node.exclusive_round.lock().await)
        } else {
            None
        };
        if request.reply.is_closed() {
            return;
        }
        requests = run_round(&node, requests, None, guard).await;
    }
}

/// Answers the requests that the round finishes, and returns the others. Only a group's first round
/// has `permit`, and only an exclusive one `exclusive_guard`.
async fn run_round(
    node: &Arc<Node>,
    requests: Vec<Request>,
    mut permit: Option<GroupPermits>,
    exclusive_guard: Option<MutexGuard<'_, ()>>,
) -> Vec<Request> {
    let kind = if exclusive_guard.is_some() {
        RoundKind::Exclusive
    } else {
        RoundKind::Shared
    };
    // Dropping the requests answers 503.
    let Ok((mut requests, round)) = prepare_round(node, requests, permit.is_none(), kind).await
    else {
        return Vec::new();
    };
    // Duplicates and invalid records cost no quota, so they must not hold the lock for a round trip.
    let _guard = exclusive_guard.filter(|_| !round.is_empty());
    let outcome = commit_round(node, &mut requests, round, &mut permit).await;
    drop(permit);
    if let Err(error) = outcome {
        for request in requests.drain(..) {
            drop(request.reply.send(Err(error.clone())));
        }
    }
    send_results(
        node,
        requests.extract_if(.., |request| request.is_screened()),
    );
    requests
}

fn send_results(node: &Arc<Node>, requests: impl Iterator<Item = Request>) {
    let mut provable = Vec::new();
    let mut all_indexes = Vec::new();
    for request in requests {
        let results = request.list_results();
        match list_new_indexes(&results).filter(|_| request.accepts_proof) {
            Some(indexes) => {
                all_indexes.extend(&indexes);
                provable.push((request, results, indexes));
            }
            None => drop(request.reply.send(Ok((results, None)))),
        }
    }
    if provable.is_empty() {
        return;
    }
    let task_node = node.clone();
    node.spawn(async move {
        let range = AttestedRange::collect(&task_node, &all_indexes).await;
        for (request, results, indexes) in provable {
            let proof = range
                .as_ref()
                .and_then(|range| range.prove_leaves(&indexes));
            let _ = request.reply.send(Ok((results, proof)));
        }
    });
}
