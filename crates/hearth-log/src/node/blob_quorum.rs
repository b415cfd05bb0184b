//! Confirms that a majority holds the blobs of an entry, before the leader proposes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hearth_core::BlobRef;
use hearth_transfer::Source;

use super::peer::PeerRequest;
use super::{Node, NodeError};

const COPY_TIMEOUT: Duration = Duration::from_secs(30);

/// The blobs that no majority confirmed.
struct Shortfall {
    /// The replicas that confirmed each of them.
    holder_ids: BTreeMap<BlobRef, Vec<u64>>,
    /// The replicas that gave no answer in time.
    failed_ids: BTreeSet<u64>,
}

/// Returns those of `blobs` that a majority of replicas did not confirm.
///
/// The publisher's majority may share only one replica with the majority that the leader reaches.
/// So if a replica does not answer, the others first copy the blobs from that one.
pub(super) async fn find_missing_blobs(
    node: &Arc<Node>,
    blobs: Vec<BlobRef>,
) -> Result<BTreeSet<BlobRef>, NodeError> {
    let Shortfall {
        mut holder_ids,
        failed_ids,
    } = find_shortfall(node, &blobs).await?;
    let missing = Vec::from_iter(holder_ids.keys().copied());
    holder_ids.retain(|_, ids| !ids.is_empty());
    if failed_ids.is_empty() || holder_ids.is_empty() {
        return Ok(missing.into_iter().collect());
    }
    let _ = tokio::time::timeout(
        COPY_TIMEOUT,
        distribute_blobs(node, holder_ids, &failed_ids),
    )
    .await;
    Ok(find_shortfall(node, &missing)
        .await?
        .holder_ids
        .into_keys()
        .collect())
}

async fn distribute_blobs(
    node: &Node,
    holder_ids: BTreeMap<BlobRef, Vec<u64>>,
    failed_ids: &BTreeSet<u64>,
) -> Result<(), NodeError> {
    let blobs = Vec::from_iter(holder_ids.keys().copied());
    let source_ids = holder_ids.into_values().flatten().collect();
    node.fetch_blobs_from(&blobs, source_ids).await?;
    let request = bytes::Bytes::from(hearth_core::encode(&PeerRequest::FetchBlobs(blobs)));
    let mut calls = Vec::new();
    for replica in &node.get_charter().replicas {
        if replica.id != node.id && !failed_ids.contains(&replica.id) {
            calls.push(
                node.consensus
                    .call_peer(replica.id, request.clone(), COPY_TIMEOUT),
            );
        }
    }
    join_all(calls).await;
    Ok(())
}

async fn find_shortfall(node: &Arc<Node>, blobs: &[BlobRef]) -> Result<Shortfall, NodeError> {
    let charter = node.get_charter();
    let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
    let describe = async |replica_id: u64| {
        let response = if replica_id == node.id {
            node.describe_blobs(ids.clone()).await
        } else {
            node.call_peer(replica_id, &PeerRequest::DescribeBlobs(ids.clone()))
                .await
        };
        (replica_id, response)
    };
    let mut responses = FuturesUnordered::new();
    for replica in &charter.replicas {
        responses.push(describe(replica.id));
    }
    let mut holder_ids = vec![Vec::new(); blobs.len()];
    let mut failed_ids = BTreeSet::new();
    let majority = charter.get_majority();
    // Stops once a majority holds each blob or lacks it.
    while holder_ids.iter().any(|ids: &Vec<u64>| {
        (majority.saturating_sub(responses.len() + failed_ids.len())..majority).contains(&ids.len())
    }) && let Some((replica_id, response)) = responses.next().await
    {
        let Ok(descriptions) = response else {
            failed_ids.insert(replica_id);
            continue;
        };
        for ((ids, blob), held) in holder_ids.iter_mut().zip(blobs).zip(descriptions) {
            ids.extend((held == Some(*blob)).then_some(replica_id));
        }
    }
    if charter.replicas.len() - failed_ids.len() < majority {
        return Err(NodeError::unavailable(
            "fewer than a majority of replicas answered",
        ));
    }
    let holder_ids = blobs
        .iter()
        .copied()
        .zip(holder_ids)
        .filter(|(_, ids)| ids.len() < majority)
        .collect();
    Ok(Shortfall {
        holder_ids,
        failed_ids,
    })
}

impl Node {
    pub(super) async fn fetch_blobs_from(
        &self,
        blobs: &[BlobRef],
        replica_ids: BTreeSet<u64>,
    ) -> Result<(), NodeError> {
        let sources = self.list_sources(replica_ids);
        self.fetch_blobs(&self.blobs, blobs, sources).await
    }

    pub(super) fn list_sources(&self, replica_ids: BTreeSet<u64>) -> Vec<Source> {
        replica_ids
            .into_iter()
            .filter_map(|id| Some(Source::parse(&self.consensus.get_peer_url(id)?)))
            .collect()
    }
}
