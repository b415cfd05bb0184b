//! Collects a majority's attestations of the records that one commit has added, once for all of
//! their clients. A client that gets no proof asks each replica itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::PreferredMajority;
use hearth_api::attestation::{Attestation, AttestationRequest};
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

/// Decides which peers are asked.
#[derive(Default)]
pub(super) struct PeerPermits {
    /// By replica id.
    semaphores: Mutex<BTreeMap<u64, Arc<Semaphore>>>,
    majority: PreferredMajority,
}

impl PeerPermits {
    fn try_acquire(&self, peer_id: u64) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_REQUESTS_PER_PEER));
        let mut table = self.semaphores.lock();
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

/// Returns `peer_id` and its attestation, if it finds the claim of `request` true.
async fn request_attestation(
    node: &Arc<Node>,
    peer_id: u64,
    request: AttestationRequest,
) -> Option<(u64, Signed<Attestation>)> {
    node.attestation_permits.majority.delay_hedge(peer_id).await;
    let permit = node.attestation_permits.try_acquire(peer_id)?;
    let task_node = node.clone();
    // The request outlives a call that has its majority, since cancelling it closes the connection.
    let task = node.spawn(async move {
        let _permit = permit;
        let request = PeerRequest::Attest(request);
        task_node.call_peer(peer_id, &request).await
    });
    let signed: Signed<Attestation> = task.await.ok()??.ok()?;
    signed.body.is_true.then_some((peer_id, signed))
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
        let request = attested.tree.range.to_request();
        let peer_ids = charter.replicas.iter().map(|replica| replica.id);
        let mut responses: FuturesUnordered<_> = peer_ids
            .filter(|peer_id| *peer_id != node.id)
            .map(|peer_id| request_attestation(node, peer_id, request.clone()))
            .collect();
        let deadline = tokio::time::Instant::now() + ATTESTATION_TIMEOUT;
        let mut signer_ids = BTreeSet::new();
        while attested.attestations.len() < charter.get_majority() {
            let response = tokio::time::timeout_at(deadline, responses.next());
            if let Some((peer_id, signed)) = response.await.ok()?? {
                signer_ids.insert(peer_id);
                attested.attestations.push(signed);
            }
        }
        node.attestation_permits.majority.set_replicas(signer_ids);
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
