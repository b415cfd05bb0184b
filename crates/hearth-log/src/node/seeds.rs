//! The leader gives every `Schedule` entry its seed. The entries without one are part of the
//! replicated state, so a new leader continues where the last one stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{MIN_APPEND_RULES_VERSION, Replica, VrfProof};
use rayon::prelude::*;

use super::peer::PeerRequest;
use super::shares::ShareCollector;
use super::{Node, NodeError};
use crate::{Operation, PendingSeed, SeedInput, SeedProposal, VerifiedShare};

/// The maximum number of schedules in one request for shares.
const MAX_SHARE_COUNT: usize = 256;
/// A batch takes two round trips, and a `Schedule` entry waits while this many are in progress.
const MAX_CONCURRENT_BATCH_COUNT: usize = 64;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Runs while this replica leads.
pub(super) async fn run_seeder(node: &Arc<Node>) {
    let mut pending_seeds = node.pending_seeds.subscribe();
    let mut started_indexes = BTreeSet::new();
    let collector = &ShareCollector::default();
    let mut batches = FuturesUnordered::new();
    loop {
        let batch: Vec<(u64, PendingSeed)> = pending_seeds
            .borrow_and_update()
            .iter()
            .filter(|(index, _)| {
                batches.len() < MAX_CONCURRENT_BATCH_COUNT && !started_indexes.contains(*index)
            })
            .take(MAX_SHARE_COUNT)
            .map(|(index, pending)| (*index, *pending))
            .collect();
        if !batch.is_empty() {
            started_indexes.extend(batch.iter().map(|(index, _)| *index));
            batches.push(async move {
                if let Err(error) = append_seeds(node, collector, &batch).await {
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

async fn append_seeds(
    node: &Arc<Node>,
    collector: &ShareCollector,
    batch: &[(u64, PendingSeed)],
) -> Result<(), NodeError> {
    if !node.has_min_rules() {
        node.queue_seeds([Operation::Rules(MIN_APPEND_RULES_VERSION)])
            .await?;
    }
    let charter = node.get_charter();
    // Spawned, so that the slower replicas' requests finish and their connections are reused.
    let request_shares = |replica: &Replica| {
        let task = node.spawn(fetch_shares(node.clone(), replica.clone(), batch.to_vec()));
        (replica.id, async { task.await.ok().flatten().flatten() })
    };
    let shares_by_replica = collector
        .collect_shares(
            charter.replicas.iter().map(request_shares).collect(),
            charter.get_majority(),
            batch.iter().any(|(_, pending)| pending.admits_all_shares),
        )
        .await
        .ok_or_else(|| {
            NodeError::unavailable("fewer than a majority of replicas gave valid shares")
        })?;
    let has_all_shares = shares_by_replica.len() == charter.replicas.len();
    let combine = |(batch_index, (schedule_index, pending)): (usize, &(u64, PendingSeed))| {
        let share_count = if has_all_shares && pending.admits_all_shares {
            charter.replicas.len()
        } else {
            charter.get_majority()
        };
        let shares = shares_by_replica[..share_count]
            .iter()
            .map(|shares| shares[batch_index].clone())
            .collect();
        Operation::Seed(SeedProposal::combine(
            *schedule_index,
            pending.input,
            shares,
        ))
    };
    let operations = Vec::from_iter(batch.iter().enumerate().map(combine));
    let results = node.queue_seeds(operations).await?;
    results
        .into_iter()
        .try_for_each(|result| result.map(drop).map_err(NodeError::unavailable))
}

/// Returns what [`verify_shares`] does for the response of `replica`.
async fn fetch_shares(
    node: Arc<Node>,
    replica: Replica,
    batch: Vec<(u64, PendingSeed)>,
) -> Option<Vec<VerifiedShare>> {
    let indexes = batch.iter().map(|(index, _)| *index).collect();
    let proofs = if replica.id == node.id {
        node.prove_shares(indexes).await
    } else {
        node.call_peer(replica.id, &PeerRequest::ProveShares(indexes))
            .await
    };
    let proofs = proofs.ok()?;
    node.run_blocking(move |_| Ok(verify_shares(&replica, &batch, &proofs)))
        .await
        .ok()?
}

/// Returns one share for each schedule, or `None` if any is missing or invalid.
fn verify_shares(
    replica: &Replica,
    batch: &[(u64, PendingSeed)],
    proofs: &[VrfProof],
) -> Option<Vec<VerifiedShare>> {
    let verify = |(index, (_, pending)): (usize, &(u64, PendingSeed))| {
        VerifiedShare::verify(
            &pending.input,
            replica.id,
            replica.vrf_key,
            *proofs.get(index)?,
        )
    };
    batch
        .par_iter()
        .enumerate()
        .with_min_len(4)
        .map(verify)
        .collect()
}

impl Node {
    fn has_min_rules(&self) -> bool {
        self.rules_version.load(Ordering::Acquire) >= MIN_APPEND_RULES_VERSION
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
        if !self.has_min_rules() {
            return Err(NodeError::unavailable(format!(
                "a seed needs version {MIN_APPEND_RULES_VERSION} of the rules"
            )));
        }
        let inputs: Option<Vec<SeedInput>> = {
            let pending_seeds = self.pending_seeds.borrow();
            indexes
                .iter()
                .map(|index| Some(pending_seeds.get(index)?.input))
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
