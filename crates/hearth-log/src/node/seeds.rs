//! The leader gives every `Schedule` entry its seed. The entries without one are part of the
//! replicated state, so a new leader continues where the last one stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{LATEST_RULES_VERSION, Replica, VrfProof};
use rayon::prelude::*;

use super::peer::PeerRequest;
use super::{Node, NodeError};
use crate::{Operation, SeedInput, SeedProposal, VerifiedShare};

/// The maximum number of schedules in one request for shares.
const MAX_SHARE_COUNT: usize = 256;
/// A batch takes two round trips, and a `Schedule` entry waits while this many are in progress.
const MAX_CONCURRENT_BATCH_COUNT: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs while this replica leads.
pub(super) async fn run_seeder(node: &Arc<Node>) {
    let mut pending_seeds = node.pending_seeds.subscribe();
    let mut started_indexes = BTreeSet::new();
    let mut batches = FuturesUnordered::new();
    loop {
        let batch: Vec<(u64, SeedInput)> = pending_seeds
            .borrow_and_update()
            .iter()
            .filter(|(index, _)| {
                batches.len() < MAX_CONCURRENT_BATCH_COUNT && !started_indexes.contains(*index)
            })
            .take(MAX_SHARE_COUNT)
            .map(|(index, input)| (*index, *input))
            .collect();
        if !batch.is_empty() {
            started_indexes.extend(batch.iter().map(|(index, _)| *index));
            batches.push(async move {
                if let Err(error) = append_seeds(node, &batch).await {
                    tracing::debug!(%error, "cannot append seeds yet");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                batch
            });
            continue;
        }
        tokio::select! {
            _ = pending_seeds.changed() => {}
            Some(batch) = batches.next() => batch.iter().for_each(|(index, _)| _ = started_indexes.remove(index)),
        }
    }
}

async fn append_seeds(node: &Arc<Node>, batch: &[(u64, SeedInput)]) -> Result<(), NodeError> {
    if !node.has_latest_rules() {
        node.queue_seeds([Operation::Rules(LATEST_RULES_VERSION)])
            .await?;
    }
    let charter = node.get_charter();
    let indexes: Vec<u64> = batch.iter().map(|(index, _)| *index).collect();
    // Spawned, so that the slower replicas' requests finish and their connections are reused.
    let request_shares = |replica: &Replica| {
        let task_node = node.clone();
        let replica = replica.clone();
        let indexes = indexes.clone();
        node.spawn(async move {
            let proofs = if replica.id == task_node.id {
                task_node.prove_shares(indexes).await
            } else {
                task_node
                    .call_peer(replica.id, &PeerRequest::ProveShares(indexes))
                    .await
            };
            (replica, proofs)
        })
    };
    let mut responses: FuturesUnordered<_> = charter.replicas.iter().map(request_shares).collect();
    let mut checks = FuturesUnordered::new();
    let mut shares_by_replica = Vec::new();
    while shares_by_replica.len() < charter.get_majority() {
        let needs_response = shares_by_replica.len() + checks.len() < charter.get_majority();
        tokio::select! {
            Some(response) = responses.next(), if needs_response => {
                if let Ok(Some((replica, Ok(proofs)))) = response {
                    let batch = batch.to_vec();
                    checks.push(node.run_blocking(move |_| Ok(verify_shares(&replica, &batch, &proofs))));
                }
            }
            Some(shares) = checks.next() => shares_by_replica.extend(shares?),
            else => return Err(NodeError::unavailable("fewer than a majority of replicas gave valid shares")),
        }
    }
    let combine = |(batch_index, (schedule_index, input)): (usize, &(u64, SeedInput))| {
        let shares = shares_by_replica
            .iter()
            .map(|shares| shares[batch_index].clone())
            .collect();
        Operation::Seed(SeedProposal::combine(*schedule_index, *input, shares))
    };
    let operations = Vec::from_iter(batch.iter().enumerate().map(combine));
    let results = node.queue_seeds(operations).await?;
    results
        .into_iter()
        .try_for_each(|result| result.map(drop).map_err(NodeError::unavailable))
}

/// Returns one share for each schedule, or `None` if any is missing or invalid.
fn verify_shares(
    replica: &Replica,
    batch: &[(u64, SeedInput)],
    proofs: &[VrfProof],
) -> Option<Vec<VerifiedShare>> {
    let verify = |(index, (_, input)): (usize, &(u64, SeedInput))| {
        VerifiedShare::verify(input, replica.id, replica.vrf_key, *proofs.get(index)?)
    };
    batch
        .par_iter()
        .enumerate()
        .with_min_len(4)
        .map(verify)
        .collect()
}

impl Node {
    fn has_latest_rules(&self) -> bool {
        self.rules_version.load(Ordering::Acquire) == LATEST_RULES_VERSION
    }

    /// Releases this replica's shares, only for schedules that it has applied: until then the
    /// entry could still be replaced by one that someone who knows the seed prefers.
    pub(super) async fn prove_shares(
        self: &Arc<Self>,
        indexes: Vec<u64>,
    ) -> Result<Vec<VrfProof>, NodeError> {
        self.check_recovered()?;
        let last_index = indexes
            .iter()
            .max()
            .filter(|_| indexes.len() <= MAX_SHARE_COUNT);
        let last_index = last_index.ok_or_else(|| {
            NodeError::unavailable(format!("expected 1 to {MAX_SHARE_COUNT} schedules"))
        })?;
        self.wait_for_size(last_index.saturating_add(1)).await?;
        // A share under older rules would also be valid in other histories.
        if !self.has_latest_rules() {
            return Err(NodeError::unavailable(format!(
                "a seed needs version {LATEST_RULES_VERSION} of the rules"
            )));
        }
        let inputs: Option<Vec<SeedInput>> = {
            let pending_seeds = self.pending_seeds.borrow();
            indexes
                .iter()
                .map(|index| pending_seeds.get(index).copied())
                .collect()
        };
        let inputs =
            inputs.ok_or_else(|| NodeError::unavailable("a schedule already has its seed"))?;
        self.run_blocking(move |node| {
            Ok(inputs
                .par_iter()
                .with_min_len(4)
                .map(|input| node.keys.prove_share(input))
                .collect())
        })
        .await
    }
}
