//! The two rounds in which a majority signs a checkpoint with its [key](crate::majority_key).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hearth_core::Charter;
use hearth_io::wire::encode;
use hearth_tlog::{Checkpoint, Hash, NoteSignature};
use hearth_transfer::run_blocking;
use parking_lot::Mutex;

use super::peer::PeerRequest;
use super::{Node, NodeError};
use crate::majority_key::{Commitment, InvalidShares, Nonces, SigningRound};

/// For each sender. A leader has one signature in progress for each of its cosigners.
const MAX_PENDING_NONCE_COUNT: usize = 256;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum SigningRequest {
    /// To [`Commitment`], if the replica has applied this tree.
    Commit { size: u64, root: Hash },
    /// The commitments of a majority by replica id, to the replica's share as a `Vec<u8>`.
    Sign(BTreeMap<u64, Commitment>),
}

/// The unused nonces by the id of their requester, each with the only checkpoint that it signs.
#[derive(Default)]
pub(super) struct PendingNonces(Mutex<BTreeMap<u64, VecDeque<(Nonces, Checkpoint)>>>);

impl Node {
    pub(super) async fn answer_signing_request(
        self: &Arc<Self>,
        sender_id: u64,
        request: SigningRequest,
    ) -> anyhow::Result<Vec<u8>> {
        self.check_recovered()?;
        match request {
            SigningRequest::Commit { size, root } => {
                let checkpoint = self.sign_checkpoint(size).await?.checkpoint;
                ensure!(checkpoint.root == root, "size {size} has another root");
                let nonces = Nonces::generate(self.keys.get_cosigner_key())?;
                let response = encode(&nonces.commitment);
                let mut pending = self.pending_nonces.0.lock();
                let queue = pending.entry(sender_id).or_default();
                queue.truncate(MAX_PENDING_NONCE_COUNT - 1);
                queue.push_front((nonces, checkpoint));
                Ok(response)
            }
            SigningRequest::Sign(commitments) => {
                let sign = move |node: &Node| Ok(node.sign_share(sender_id, &commitments));
                Ok(encode(&self.run_blocking(sign).await??))
            }
        }
    }

    fn sign_share(
        &self,
        sender_id: u64,
        commitments: &BTreeMap<u64, Commitment>,
    ) -> anyhow::Result<Vec<u8>> {
        let take_nonces = || {
            let commitment = commitments.get(&self.id)?;
            let mut pending = self.pending_nonces.0.lock();
            let queue = pending.get_mut(&sender_id)?;
            let mut entries = queue.iter();
            let index = entries.position(|(nonces, _)| nonces.commitment == *commitment)?;
            queue.remove(index)
        };
        let (nonces, checkpoint) = take_nonces().context("the commitment is unknown or used")?;
        let machine = self.machine.read();
        let registry = machine.get_registry();
        let charter = registry.get_charter_at(checkpoint.size).clone();
        drop(machine);
        let round = SigningRound::new(&charter, &checkpoint, commitments)?;
        round.sign_share(self.id, self.keys.get_cosigner_key(), nonces)
    }
}

/// Sends `request` to replica `id`, which may be this one.
async fn call_signer<T: BorshDeserialize>(
    node: &Arc<Node>,
    id: u64,
    request: SigningRequest,
) -> Result<T, NodeError> {
    if id != node.id {
        return node.call_peer(id, &PeerRequest::Sign(request)).await;
    }
    let response = node.answer_signing_request(id, request).await;
    borsh::from_slice(&response.map_err(NodeError::unavailable)?).map_err(NodeError::unavailable)
}

/// Collects the signatures for one outside cosigner.
#[derive(Default)]
pub(super) struct MajoritySigner {
    /// The replicas that are not asked while a majority of the others answers.
    excluded_ids: BTreeSet<u64>,
    /// The highest id among the members of the last signature.
    newest_member_id: Option<u64>,
}

impl MajoritySigner {
    /// Avoids the last signature's key, which the cosigner does not know. It usually lacks the
    /// keys of the majorities with the replica that was added last.
    pub(super) fn exclude_newest_member(&mut self) {
        self.excluded_ids.extend(self.newest_member_id.take());
    }

    /// Each repetition excludes a replica, so there are at most as many as replicas.
    pub(super) async fn sign_checkpoint(
        &mut self,
        node: &Arc<Node>,
        charter: &Charter,
        checkpoint: &Checkpoint,
    ) -> anyhow::Result<NoteSignature> {
        loop {
            let commitments = self.collect_commitments(node, charter, checkpoint).await?;
            let request_share = async |id: &u64| {
                let share = call_signer(node, *id, SigningRequest::Sign(commitments.clone())).await;
                Some((*id, share.ok()?))
            };
            let shares = join_all(Vec::from_iter(commitments.keys().map(request_share))).await;
            let shares = shares.into_iter().flatten().collect();
            self.newest_member_id = commitments.keys().last().copied();
            let charter = charter.clone();
            let checkpoint = checkpoint.clone();
            let combine = move || {
                SigningRound::new(&charter, &checkpoint, &commitments)?.combine_shares(&shares)
            };
            let result = run_blocking(combine).await;
            match result.as_ref().map_err(|error| error.downcast_ref()) {
                Err(Some(InvalidShares(ids))) if !ids.is_empty() => self.excluded_ids.extend(ids),
                _ => return result,
            }
        }
    }

    /// Returns the commitments of the first majority that answers.
    async fn collect_commitments(
        &mut self,
        node: &Arc<Node>,
        charter: &Charter,
        &Checkpoint { size, root, .. }: &Checkpoint,
    ) -> anyhow::Result<BTreeMap<u64, Commitment>> {
        let request_commitment = async |id| {
            let request = SigningRequest::Commit { size, root };
            let commitment: Commitment = call_signer(node, id, request).await.ok()?;
            commitment.decode().is_ok().then_some((id, commitment))
        };
        let ids = charter.replicas.iter().map(|replica| replica.id);
        let ids = Vec::from_iter(ids.filter(|id| !self.excluded_ids.contains(id)));
        let mut responses = FuturesUnordered::from_iter(ids.into_iter().map(request_commitment));
        let mut commitments = BTreeMap::new();
        while let Some(response) = responses.next().await {
            commitments.extend(response);
            if commitments.len() == charter.get_majority() {
                return Ok(commitments);
            }
        }
        self.excluded_ids.clear();
        let ids = Vec::from_iter(commitments.keys());
        anyhow::bail!("only replicas {ids:?} can sign with a majority's key")
    }
}
