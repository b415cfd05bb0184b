//! Collects a majority's attestations of the records that one commit has added, once for all of
//! their clients. A client that gets no proof asks each replica itself.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::attestation::Attestation;
use hearth_api::receipt_proof::{LeafRange, ReceiptProof};
use hearth_core::Signed;
use hearth_tlog::{MemoryTree, MultiProof, hash_leaf, split_bundle};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Node;
use super::peer::PeerRequest;
use crate::StoreError;

/// Both exceed what one command of records adds, with its bindings.
const MAX_RANGE_LENGTH: u64 = 16_384;
const MAX_RANGE_BYTES: u64 = 4 << 20;
/// Bounds the connections to a replica that does not answer.
const MAX_REQUESTS_PER_PEER: usize = 64;
const ATTESTATION_TIMEOUT: Duration = Duration::from_secs(1);

/// By replica id.
#[derive(Default)]
pub(super) struct PeerPermits(Mutex<BTreeMap<u64, Arc<Semaphore>>>);

impl PeerPermits {
    fn try_acquire(&self, peer_id: u64) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_REQUESTS_PER_PEER));
        let mut table = self.0.lock();
        let permits = table.entry(peer_id).or_insert_with(create_permits);
        permits.clone().try_acquire_owned().ok()
    }
}

/// Consecutive leaves, and the tree of only those.
pub(super) struct RangeTree {
    pub range: LeafRange,
    leaves: Vec<Vec<u8>>,
    tree: MemoryTree,
}

impl Node {
    /// Returns `None` if `range`, which must be applied, is empty or exceeds a limit.
    pub(super) fn read_range_tree(
        &self,
        range: Range<u64>,
    ) -> Result<Option<RangeTree>, StoreError> {
        let Range { start, end } = range;
        if range.is_empty() || end - start > MAX_RANGE_LENGTH {
            return Ok(None);
        }
        let bundle = self.files.read_bundle(range, MAX_RANGE_BYTES)?;
        let leaves = split_bundle(&bundle).unwrap_or_default();
        let tree = MemoryTree::from_iter(leaves.iter().map(|leaf| hash_leaf(leaf)));
        let root = tree.compute_root();
        Ok((tree.size() == end - start).then(|| RangeTree {
            range: LeafRange { start, end, root },
            leaves: leaves.into_iter().map(Vec::from).collect(),
            tree,
        }))
    }
}

/// A range of leaves that a majority has attested.
pub(super) struct AttestedRange {
    tree: RangeTree,
    attestations: Vec<Signed<Attestation>>,
}

impl AttestedRange {
    /// Returns `None` unless a majority attests in time a range that has all of `indexes`.
    pub(super) async fn collect(node: &Arc<Node>, indexes: &[u64]) -> Option<Self> {
        let range = *indexes.iter().min()?..indexes.iter().max()? + 1;
        let read = move |node: &Node| {
            let sign = |tree: RangeTree| Self {
                attestations: vec![node.sign_verdict(
                    &tree.range.to_request(),
                    tree.range.end,
                    (true, false),
                )],
                tree,
            };
            Ok(node.read_range_tree(range)?.map(sign))
        };
        let mut attested = node.run_blocking(read).await.ok()??;
        let charter = node.get_charter();
        // A leader that an amendment has removed does not count.
        attested.attestations.retain(|signed| {
            let mut replicas = charter.replicas.iter();
            replicas.any(|replica| replica.key == signed.signer)
        });
        let mut responses = FuturesUnordered::new();
        for peer_id in charter.replicas.iter().map(|replica| replica.id) {
            if peer_id != node.id
                && let Some(permit) = node.attestation_permits.try_acquire(peer_id)
            {
                let request = PeerRequest::Attest(attested.tree.range.to_request());
                let task_node = node.clone();
                // The request outlives a call that has its majority, since cancelling it closes the connection.
                responses.push(node.spawn(async move {
                    let _permit = permit;
                    let response = task_node.call_peer::<Signed<Attestation>>(peer_id, &request);
                    response.await.ok().filter(|signed| signed.body.is_true)
                }));
            }
        }
        let deadline = tokio::time::Instant::now() + ATTESTATION_TIMEOUT;
        while attested.attestations.len() < charter.get_majority() {
            let response = tokio::time::timeout_at(deadline, responses.next());
            let signed = response.await.ok()??.ok().flatten().flatten();
            attested.attestations.extend(signed);
        }
        Some(attested)
    }

    /// `indexes` are increasing, and were passed to [`Self::collect`].
    pub(super) fn prove_leaves(&self, indexes: &[u64]) -> Option<ReceiptProof> {
        let RangeTree {
            range,
            leaves,
            tree,
        } = &self.tree;
        let offsets = Vec::from_iter(indexes.iter().map(|index| index - range.start));
        let get_leaf = |offset: &u64| leaves[*offset as usize].clone();
        Some(ReceiptProof {
            range: *range,
            attestations: self.attestations.clone(),
            inclusion: MultiProof::prove(&mut &*tree, &offsets, tree.size()).ok()?,
            leaves: offsets.iter().map(get_leaf).collect(),
        })
    }
}
