//! The two rounds in which a majority signs a checkpoint with its [key](crate::majority_key).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use hearth_io::wire::encode;
use hearth_tlog::{Checkpoint, Hash, NoteSignature};
use hearth_transfer::run_blocking;
use parking_lot::Mutex;

use super::peer::PeerRequest;
use super::{Node, NodeError};
use crate::majority_key::{
    Commitment, InvalidShares, Nonces, SignerSet, SigningRound, list_signer_sets,
};

/// For each sender. A leader has one signature in progress for each of its cosigners.
const MAX_PENDING_NONCE_COUNT: usize = 256;
/// A replica whose share was missing or invalid is not asked for this long. The duration doubles
/// until it contributes to a signature.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_secs(5);
const MAX_EXCLUSION_DURATION: Duration = Duration::from_secs(600);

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
        let is_majority = |set: &SignerSet| {
            commitments.len() == set.charter.get_majority()
                && commitments.keys().all(|id| set.current_ids.contains(id))
        };
        let mut sets = self.list_signer_sets(checkpoint.size).into_iter();
        let set = sets
            .find(is_majority)
            .context("the signers are no majority")?;
        let round = SigningRound::new(&set.charter, &checkpoint, commitments)?;
        round.sign_share(self.id, self.keys.get_cosigner_key(), nonces)
    }

    /// Returns the sets that can sign a checkpoint of `size` leaves. It blocks.
    fn list_signer_sets(&self, size: u64) -> Vec<SignerSet> {
        let machine = self.machine.read();
        let registry = machine.get_registry();
        let charter = registry.get_charter_at(size);
        list_signer_sets(&self.epochs.genesis, registry.get_amendments(), charter)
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
    /// The start and the duration of each replica's last exclusion. An excluded replica is not asked
    /// while a majority of the others answers.
    exclusions: BTreeMap<u64, (Instant, Duration)>,
    /// Selects one of [`list_signer_sets`].
    set_index: usize,
}

impl MajoritySigner {
    /// Continues with the replicas of an earlier charter, whose keys the cosigner may still have.
    /// After the earliest it returns to the current ones.
    pub(super) fn select_next_set(&mut self) {
        self.set_index += 1;
    }

    fn exclude_replica(&mut self, id: u64, now: Instant) {
        let previous = self.exclusions.get(&id);
        let duration = previous.map_or(MIN_EXCLUSION_DURATION, |(_, duration)| 2 * *duration);
        self.exclusions
            .insert(id, (now, duration.min(MAX_EXCLUSION_DURATION)));
    }

    fn is_excluded(&self, id: u64, now: Instant) -> bool {
        let exclusion = self.exclusions.get(&id);
        exclusion.is_some_and(|(start, duration)| now < *start + *duration)
    }

    /// Each repetition excludes a replica, so there are at most as many as replicas.
    pub(super) async fn sign_checkpoint(
        &mut self,
        node: &Arc<Node>,
        checkpoint: &Checkpoint,
    ) -> anyhow::Result<NoteSignature> {
        let size = checkpoint.size;
        let list_sets = move |node: &Node| Ok(node.list_signer_sets(size));
        let sets = node.run_blocking(list_sets).await?;
        let set = &sets[self.set_index % sets.len()];
        let now = Instant::now();
        loop {
            let commitments = self.collect_commitments(node, set, checkpoint, now).await?;
            let request_share = async |id: &u64| {
                let share = call_signer(node, *id, SigningRequest::Sign(commitments.clone())).await;
                Some((*id, share.ok()?))
            };
            let shares = join_all(Vec::from_iter(commitments.keys().map(request_share))).await;
            let shares = shares.into_iter().flatten().collect();
            let member_ids = Vec::from_iter(commitments.keys().copied());
            let charter = set.charter.clone();
            let checkpoint = checkpoint.clone();
            let combine = move || {
                SigningRound::new(&charter, &checkpoint, &commitments)?.combine_shares(&shares)
            };
            let result = run_blocking(combine).await;
            match result.as_ref().map_err(|error| error.downcast_ref()) {
                Err(Some(InvalidShares(ids))) if !ids.is_empty() => {
                    for id in ids {
                        self.exclude_replica(*id, Instant::now());
                    }
                }
                _ => {
                    self.exclusions.retain(|id, _| !member_ids.contains(id));
                    return result;
                }
            }
        }
    }

    /// Returns the commitments of the first majority that answers.
    async fn collect_commitments(
        &mut self,
        node: &Arc<Node>,
        set: &SignerSet,
        &Checkpoint { size, root, .. }: &Checkpoint,
        now: Instant,
    ) -> anyhow::Result<BTreeMap<u64, Commitment>> {
        let request_commitment = async |id| {
            let request = SigningRequest::Commit { size, root };
            let commitment: Commitment = call_signer(node, id, request).await.ok()?;
            commitment.decode().is_ok().then_some((id, commitment))
        };
        let ids = set.current_ids.iter().copied();
        let ids = Vec::from_iter(ids.filter(|id| !self.is_excluded(*id, now)));
        let mut responses = FuturesUnordered::from_iter(ids.into_iter().map(request_commitment));
        let mut commitments = BTreeMap::new();
        while let Some(response) = responses.next().await {
            commitments.extend(response);
            if commitments.len() == set.charter.get_majority() {
                return Ok(commitments);
            }
        }
        self.exclusions.clear();
        let ids = Vec::from_iter(commitments.keys());
        anyhow::bail!("only replicas {ids:?} can sign with a majority's key")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exclusion_ends_and_doubles_when_it_is_repeated() {
        let mut signer = MajoritySigner::default();
        let mut now = Instant::now();
        for seconds in [5, 10, 20, 40, 80, 160, 320, 600, 600] {
            signer.exclude_replica(1, now);
            assert!(signer.is_excluded(1, now + Duration::from_secs(seconds - 1)));
            now += Duration::from_secs(seconds);
            assert!(!signer.is_excluded(1, now));
        }
    }
}
