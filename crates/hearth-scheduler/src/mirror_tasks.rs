//! Asks the mirrors which inputs they store, and which outputs they have lost.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hearth_api::mirror::{
    HAS_BLOBS_PATH, LOST_OUTPUTS_PATH, LostOutput, MAX_LOST_OUTPUT_COUNT, MAX_SYNCED_BLOB_COUNT,
    SYNC_BLOBS_PATH, SyncRequest,
};
use hearth_core::{BlobId, BlobRef, Signed};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_planner::Replication;
use hearth_transfer::COPY_COUNT;
use tokio::sync::mpsc;

use crate::node::Node;

const LOST_OUTPUT_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_RESPONSE_BYTES: usize = 4 + MAX_LOST_OUTPUT_COUNT * size_of::<LostOutput>();
/// Further blobs join one query while this many are in flight.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// Bounds the rate of queries when builds take no time.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(2);

/// How many outputs are rebuilt at once that one mirror lists as lost and another claims to hold.
/// Either may lie, so they are rebuilt too, but slowly.
const MAX_DOUBTFUL_OUTPUT_COUNT: usize = 2;

async fn list_mirror_urls(node: &Node) -> Vec<String> {
    let charter = node
        .call(|driver| driver.state.get_registry().get_charter().clone())
        .await;
    let urls = charter.services.mirror_urls.iter();
    urls.map(|url| node.config.url_overrides.resolve_url(url))
        .collect()
}

/// Returns those of `blobs` that the mirror confirms. With `should_sync`, it obtains the others.
async fn query_mirror(
    node: &Node,
    url: &str,
    blobs: Vec<BlobRef>,
    should_sync: bool,
) -> Vec<BlobRef> {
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
    (blobs.into_iter().zip(answers.unwrap_or_default()))
        .filter_map(|(blob, is_stored)| is_stored.then_some(blob))
        .collect()
}

/// Confirms each blob as soon as enough mirrors have answered, so a silent one delays nothing.
async fn confirm_blobs(node: &Node, blobs: Vec<BlobRef>, replication: Replication) {
    let urls = list_mirror_urls(node).await;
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
            query_mirror(node, url, blobs, should_sync).await,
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
        node.send_command(move |driver| {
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

pub(crate) async fn confirm_blobs_forever(
    node: &Node,
    mut receiver: mpsc::UnboundedReceiver<BlobRef>,
    replication: Replication,
) -> Infallible {
    let batches = futures::stream::poll_fn(|context| {
        let mut blobs = Vec::new();
        (receiver.poll_recv_many(context, &mut blobs, MAX_SYNCED_BLOB_COUNT))
            .map(|count| (count > 0).then_some(blobs))
    });
    let pauses = futures::stream::repeat(MIN_QUERY_INTERVAL).then(tokio::time::sleep);
    (pauses.zip(batches))
        .for_each_concurrent(MAX_CONCURRENT_QUERIES, |((), blobs)| {
            confirm_blobs(node, blobs, replication)
        })
        .await;
    std::future::pending().await
}

async fn fetch_lost_outputs(node: &Node, url: &str, urls: &[String]) -> Vec<BlobId> {
    let request = node
        .http
        .get([url, LOST_OUTPUTS_PATH].concat())
        .timeout(REQUEST_TIMEOUT);
    let outputs = fetch_borsh::<Vec<LostOutput>>(request, MAX_RESPONSE_BYTES).await;
    let blobs = Vec::from_iter(outputs.iter().flatten().map(|lost| lost.output));
    let other_urls = urls
        .iter()
        .filter(|other| *other != url && !blobs.is_empty());
    let answers =
        join_all(other_urls.map(|url| query_mirror(node, url, blobs.clone(), false))).await;
    let stored_blobs = std::collections::HashSet::<_>::from_iter(answers.into_iter().flatten());
    let (doubtful, lost): (Vec<_>, Vec<_>) = blobs
        .into_iter()
        .partition(|blob| stored_blobs.contains(blob));
    (lost
        .iter()
        .chain(doubtful.iter().take(MAX_DOUBTFUL_OUTPUT_COUNT)))
    .map(|blob| blob.id)
    .collect()
}

pub(crate) async fn restore_outputs_forever(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(LOST_OUTPUT_INTERVAL).await;
        if node.call(|driver| driver.planner.is_none()).await {
            continue;
        }
        let urls = list_mirror_urls(node).await;
        let lists = join_all(urls.iter().map(|url| fetch_lost_outputs(node, url, &urls))).await;
        // Each mirror lists its most urgent outputs first.
        let mut outputs = Vec::from_iter(
            lists
                .into_iter()
                .flat_map(|list| list.into_iter().enumerate()),
        );
        outputs.sort_unstable();
        let blobs = Vec::from_iter(outputs.into_iter().map(|(_, blob)| blob));
        let added_count = node.try_call(move |driver| match &mut driver.planner {
            Some(planner) => planner.set_lost_outputs(&driver.state, &blobs),
            None => Ok(0),
        });
        node.metrics
            .restored_outputs
            .inc_by(added_count.await as u64);
    }
}
