//! Asks the mirrors which inputs they store, and which outputs they have lost.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hearth_api::mirror::{
    HANDOVER_WAIT_PATH, HAS_BLOBS_PATH, LOST_OUTPUTS_PATH, LostOutput, MAX_LOST_OUTPUT_COUNT,
    SYNC_BLOBS_PATH, SyncRequest,
};
use hearth_core::{BlobId, BlobRef, Signed};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_planner::Replication;
use hearth_transfer::{COPY_COUNT, rank_mirrors};
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use crate::node::Node;

const LOST_OUTPUT_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 4 + MAX_LOST_OUTPUT_COUNT * size_of::<LostOutput>();
/// Further blobs join one query while this many are in flight.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// The most blobs in one query, and in all that are in flight. A slow mirror then answers each
/// before its timeout.
const MAX_QUERY_LENGTH: usize = 500;
const MAX_QUERIED_BLOB_COUNT: usize = 4_000;
/// Bounds the rate of queries when builds take no time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);

/// How many outputs are rebuilt at once that one mirror lists as lost and another claims to hold.
/// Either may lie, so they are rebuilt too, but slowly.
const MAX_DOUBTFUL_OUTPUT_COUNT: usize = 2;

/// Returns the URLs at which the mirrors are dialed, and their URLs in the charter.
async fn list_mirror_urls(node: &Node) -> (Vec<String>, Vec<String>) {
    let charter = node
        .driver
        .call(|driver| driver.state.get_registry().get_charter().clone())
        .await;
    // 4ae497b admitted repeated URLs, which must not count as further copies.
    let mut urls = charter.services.mirror_urls.clone();
    let mut seen_urls = HashSet::new();
    urls.retain(|url| seen_urls.insert(url.clone()));
    let resolve_url = |url: &String| node.config.url_overrides.resolve_url(url);
    (urls.iter().map(resolve_url).collect(), urls)
}

/// Returns those of `blobs` that the mirror confirms, if it answers. With `should_sync`, it obtains
/// the others.
async fn query_mirror(
    node: &Node,
    url: &str,
    blobs: Vec<BlobRef>,
    should_sync: bool,
) -> Option<Vec<BlobRef>> {
    let (path, body) = if should_sync {
        let request = SyncRequest {
            blobs: blobs.clone(),
        };
        (
            SYNC_BLOBS_PATH,
            encode(&Signed::new(&node.network, &node.key, request)),
        )
    } else {
        (
            HAS_BLOBS_PATH,
            encode(&Vec::from_iter(blobs.iter().map(|blob| blob.id))),
        )
    };
    let request = node
        .http
        .post([url, path].concat())
        .timeout(REQUEST_TIMEOUT);
    let answers = fetch_borsh::<Vec<bool>>(request.body(body), MAX_RESPONSE_BYTES).await;
    let stored_blobs = blobs
        .into_iter()
        .zip(answers.ok()?)
        .filter_map(|(blob, is_stored)| is_stored.then_some(blob));
    Some(stored_blobs.collect())
}

/// Confirms each blob as soon as enough mirrors have answered, so a silent one delays nothing.
async fn confirm_blobs(node: &Node, blobs: Vec<BlobRef>, replication: Replication) {
    let (urls, _) = list_mirror_urls(node).await;
    let copy_count = match replication {
        Replication::Available => 1,
        Replication::Complete => COPY_COUNT.min(urls.len()),
    };
    let mut missing_counts: HashMap<_, _> =
        blobs.into_iter().map(|blob| (blob, copy_count)).collect();
    let send_query = async |url, blobs, should_sync| {
        (
            url,
            should_sync,
            query_mirror(node, url, blobs, should_sync)
                .await
                .unwrap_or_default(),
        )
    };
    let mut queries = FuturesUnordered::new();
    // A sync request waits for its slowest blob, so it is sent only for those that need it.
    for url in &urls {
        queries.push(send_query(
            url,
            missing_counts.keys().copied().collect(),
            copy_count > 1,
        ));
    }
    while !missing_counts.is_empty()
        && let Some((url, has_synced, mut blobs)) = queries.next().await
    {
        blobs.retain(|blob| {
            let is_complete = missing_counts
                .get_mut(blob)
                .is_some_and(|count| std::mem::replace(count, *count - 1) == 1);
            is_complete && missing_counts.remove(blob).is_some()
        });
        node.driver.send_command(move |driver| {
            if let Some(planner) = &mut driver.planner {
                blobs
                    .into_iter()
                    .for_each(|blob| planner.confirm_blob(blob, replication));
            }
        });
        if !has_synced {
            queries.push(send_query(
                url,
                missing_counts.keys().copied().collect(),
                true,
            ));
        }
    }
}

/// The planner repeats its queries on a timer. A blob whose query has not ended is not queued again.
pub(crate) async fn confirm_blobs_forever(
    node: &Node,
    mut receiver: mpsc::UnboundedReceiver<BlobRef>,
    replication: Replication,
) -> Infallible {
    let mut pending_blobs = HashSet::new();
    let mut queue = VecDeque::new();
    let mut queries = FuturesUnordered::new();
    let mut ticks = tokio::time::interval(MIN_QUERY_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut received_blobs = Vec::new();
    loop {
        let can_query = !queue.is_empty()
            && queries.len() < MAX_CONCURRENT_QUERIES
            && pending_blobs.len() - queue.len() < MAX_QUERIED_BLOB_COUNT;
        tokio::select! {
            1.. = receiver.recv_many(&mut received_blobs, MAX_QUERIED_BLOB_COUNT) => {
                queue.extend(received_blobs.drain(..).filter(|blob| pending_blobs.insert(*blob)));
            }
            _ = ticks.tick(), if can_query => {
                let blobs = Vec::from_iter(queue.drain(..queue.len().min(MAX_QUERY_LENGTH)));
                queries.push(async move {
                    confirm_blobs(node, blobs.clone(), replication).await;
                    blobs
                });
            }
            Some(blobs) = queries.next() => blobs.iter().for_each(|blob| _ = pending_blobs.remove(blob)),
            else => std::future::pending().await,
        }
    }
}

async fn fetch_lost_outputs(node: &Node, url: &str) -> Option<Vec<BlobRef>> {
    let request = node
        .http
        .get([url, LOST_OUTPUTS_PATH].concat())
        .timeout(REQUEST_TIMEOUT);
    let outputs = fetch_borsh::<Vec<LostOutput>>(request, MAX_RESPONSE_BYTES).await;
    Some(outputs.ok()?.iter().map(|lost| lost.output).collect())
}

struct LostOutputs {
    /// The outputs to rebuild, the most urgent first.
    ids: Vec<BlobId>,
    /// Those that no mirror claims to hold.
    unavailable_ids: BTreeSet<BlobId>,
    /// Those that a mirror claims to hold, or that are placed on one which did not answer or waits for
    /// another.
    unconfirmed_ids: BTreeSet<BlobId>,
}

/// Returns `None` if no mirror answered.
async fn list_lost_outputs(node: &Node) -> Option<LostOutputs> {
    let (urls, charter_urls) = list_mirror_urls(node).await;
    let lists = join_all(urls.iter().map(|url| fetch_lost_outputs(node, url))).await;
    let listed_blobs: HashSet<_> = lists.iter().flatten().flatten().copied().collect();
    // A mirror is asked only about the blobs that it has not listed itself.
    let check_blobs = async |(url, list): (&String, &Option<Vec<BlobRef>>)| {
        let own_blobs = list.iter().flatten().copied().collect();
        match Vec::from_iter(listed_blobs.difference(&own_blobs).copied()) {
            blobs if blobs.is_empty() => Some(blobs),
            blobs => query_mirror(node, url, blobs, false).await,
        }
    };
    // A removed mirror that a holder waits for may store the output.
    let check_handover = async |url: &String| {
        let request = node.http.get([url, HANDOVER_WAIT_PATH].concat());
        let answer = fetch_borsh(request.timeout(REQUEST_TIMEOUT), size_of::<bool>());
        !listed_blobs.is_empty() && answer.await.unwrap_or(true)
    };
    let (answers, is_waiting) = tokio::join!(
        join_all(urls.iter().zip(&lists).map(check_blobs)),
        join_all(urls.iter().map(check_handover))
    );
    let stored_blobs: HashSet<_> = answers.iter().flatten().flatten().copied().collect();
    let has_silent_holder = |id| {
        rank_mirrors(id, &charter_urls)
            .into_iter()
            .take(COPY_COUNT)
            .any(|index| answers[index].is_none() || is_waiting[index])
    };
    let mut outputs = Vec::new();
    for list in lists.iter().flatten() {
        let (doubtful, lost): (Vec<&BlobRef>, Vec<_>) =
            list.iter().partition(|blob| stored_blobs.contains(blob));
        let blobs = lost
            .into_iter()
            .chain(doubtful.into_iter().take(MAX_DOUBTFUL_OUTPUT_COUNT));
        // Each mirror lists its most urgent outputs first.
        outputs.extend(blobs.map(|blob| blob.id).enumerate());
    }
    outputs.sort_unstable();
    let output_ids = outputs.into_iter().map(|(_, id)| id);
    let stored_ids = BTreeSet::from_iter(stored_blobs.iter().map(|blob| blob.id));
    let unavailable_ids = output_ids.clone().filter(|id| !stored_ids.contains(id));
    let unconfirmed_ids = listed_blobs
        .iter()
        .map(|blob| blob.id)
        .filter(|&id| stored_ids.contains(&id) || has_silent_holder(id));
    lists.iter().any(Option::is_some).then(|| LostOutputs {
        ids: output_ids.collect(),
        unavailable_ids: unavailable_ids.collect(),
        unconfirmed_ids: unconfirmed_ids.collect(),
    })
}

pub(crate) async fn restore_outputs_forever(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(LOST_OUTPUT_INTERVAL).await;
        if node.driver.call(|driver| driver.planner.is_none()).await {
            continue;
        }
        let Some(outputs) = list_lost_outputs(node).await else {
            continue;
        };
        let added_count = node
            .driver
            .try_call(move |driver| match &mut driver.planner {
                Some(planner) => {
                    planner.set_unavailable_blobs(outputs.unavailable_ids);
                    planner.set_unconfirmed_losses(outputs.unconfirmed_ids);
                    planner.set_lost_outputs(&driver.state, &outputs.ids)
                }
                None => Ok(0),
            });
        node.metrics
            .restored_outputs
            .inc_by(added_count.await as u64);
    }
}
