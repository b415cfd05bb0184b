//! Stops a replica that is on a fork of the log which Raft cannot notice, because the two sides
//! have different members and refuse each other's requests. Replicas that cannot talk over Raft
//! therefore exchange a signed summary of what they have applied.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use hearth_api::log::MAX_BODY_BYTES;
use hearth_core::{
    Amendment, Charter, CharterChange, MultiSigned, PublicKey, Replica, Signable, Signed,
};
use hearth_io::wire::{encode, fetch_borsh};

use super::commit_statements::{CommitStatement, hash_amendment};
use super::discovery::{Discovery, EXCHANGE_TIMEOUT};
use super::{Node, NodeError};
use crate::layout;

/// `POST`: the sender's `Signed<HistorySummary>` to the receiver's.
const HISTORY_PATH: &str = "/v1/history-summary";
const FORMER_REPLICA_INTERVAL: Duration = Duration::from_secs(5);

#[derive(BorshSerialize, BorshDeserialize)]
struct HistorySummary {
    /// The epoch of an applied entry.
    epoch: u64,
    /// Committed amendments, which include all those before that entry.
    amendments: Vec<MultiSigned<Amendment>>,
    statements: Vec<Signed<CommitStatement>>,
}

struct OwnHistory {
    /// The epoch of the last entry, which none of `amendments` exceeds.
    epoch: u64,
    /// The applied amendments, which give `charter`.
    amendments: Vec<MultiSigned<Amendment>>,
    charter: Arc<Charter>,
}

impl Signable for HistorySummary {
    const DOMAIN: &'static str = "history-summary";
}

fn has_replica(charter: &Charter, key: PublicKey) -> bool {
    charter.replicas.iter().any(|replica| replica.key == key)
}

pub(super) fn create_router(node: Arc<Node>, discovery: Arc<Discovery>) -> Router {
    let handle = async move |body: Body| {
        let (_permit, summary) = discovery.read_offer(body).await?;
        check_summary(&node, &discovery, summary).await?;
        node.sign_summary(&discovery).await
    };
    Router::new().route(HISTORY_PATH, post(handle))
}

/// Exchanges summaries with the replica at `url`.
pub(super) async fn compare_histories(
    node: &Arc<Node>,
    discovery: &Discovery,
    url: &str,
) -> Result<(), NodeError> {
    let request = discovery
        .http
        .post([url, HISTORY_PATH].concat())
        .body(node.sign_summary(discovery).await?)
        .timeout(EXCHANGE_TIMEOUT);
    let response = fetch_borsh(request, MAX_BODY_BYTES).await;
    check_summary(node, discovery, response.map_err(NodeError::unavailable)?).await
}

/// Removed replicas are nobody's peers, but can be a majority of a fork.
pub(super) async fn contact_former_replicas(node: Arc<Node>, discovery: Arc<Discovery>) {
    loop {
        tokio::time::sleep(FORMER_REPLICA_INTERVAL).await;
        let urls = discovery.list_former_urls();
        let exchanges = urls
            .iter()
            .map(|url| compare_histories(&node, &discovery, url));
        join_all(Vec::from_iter(exchanges)).await;
    }
}

/// Whether a replica of `own.charter` has stated, in `own.epoch` or later, that it applied the first
/// amendment of `summary` that `own` lacks.
fn proves_missing_commit(node: &Node, summary: &HistorySummary, own: &OwnHistory) -> bool {
    let pairs = summary.amendments.iter().zip(&own.amendments);
    let index = pairs.take_while(|(left, right)| left == right).count();
    let Some(hash) = summary.amendments.get(index).map(hash_amendment) else {
        return false;
    };
    has_statement(node, summary, own, |statement| {
        statement.epoch >= own.epoch && statement.amendment_hashes.get(index) == Some(&hash)
    })
}

/// Whether a replica of `own.charter` has stated that a later epoch lacks one of `own.amendments`.
fn proves_abandonment(node: &Node, summary: &HistorySummary, own: &OwnHistory) -> bool {
    let hashes = Vec::from_iter(own.amendments.iter().map(hash_amendment));
    has_statement(node, summary, own, |statement| {
        statement.epoch > own.epoch && !statement.amendment_hashes.starts_with(&hashes)
    })
}

/// Whether a member of the Raft log has stated a later epoch, and `summary` holds every amendment of
/// `own` that this epoch has kept. `own.charter` can precede that log's members after a crash.
fn proves_later_epoch(node: &Node, summary: &HistorySummary, own: &OwnHistory) -> bool {
    let hashes = Vec::from_iter(own.amendments.iter().map(hash_amendment));
    let statement = summary
        .statements
        .iter()
        .find(|each| each.body.epoch > own.epoch && node.consensus.has_member_key(each.signer));
    statement.is_some_and(|each| {
        let kept = &own.amendments[..each.body.count_common_amendments(&hashes)];
        summary.amendments.starts_with(kept) && each.verify(&node.network).is_ok()
    })
}

/// Whether `summary` has a statement that satisfies `predicate`, by a replica of `own.charter`.
fn has_statement(
    node: &Node,
    summary: &HistorySummary,
    own: &OwnHistory,
    predicate: impl Fn(&CommitStatement) -> bool,
) -> bool {
    own.charter.replicas.iter().any(|replica| {
        let statement = summary
            .statements
            .iter()
            .find(|each| each.signer == replica.key && predicate(&each.body));
        statement.is_some_and(|each| each.verify(&node.network).is_ok())
    })
}

async fn check_summary(
    node: &Arc<Node>,
    discovery: &Discovery,
    summary: Signed<HistorySummary>,
) -> Result<(), NodeError> {
    let verify = move |node: &Node| Ok(summary.verify(&node.network).map(|()| summary));
    let Signed { body, signer, .. } = node
        .run_blocking(verify)
        .await?
        .map_err(hearth_io::HttpError::bad_request)?;
    discovery
        .record_summary(Some(signer), body.epoch, &body.amendments)
        .await;
    let has_ever_listed = |amendments: &[MultiSigned<Amendment>], key| {
        discovery
            .list_all_replicas(amendments)
            .any(|replica| replica.key == key)
    };
    let is_ahead_of = |own: &OwnHistory| {
        let outranks = if body.amendments.starts_with(&own.amendments) {
            body.epoch >= own.epoch
        } else {
            // Of two conflicting chains, the fork is the one that never added the signer.
            body.epoch == own.epoch && !has_ever_listed(&own.amendments, signer)
        };
        outranks && proves_missing_commit(node, &body, own)
    };
    let own = node.read_own_history().await?;
    let is_abandoned =
        !body.amendments.starts_with(&own.amendments) && proves_abandonment(node, &body, &own);
    let has_later_epoch = proves_later_epoch(node, &body, &own);
    if !is_abandoned && !has_later_epoch && !is_ahead_of(&own) {
        return Ok(());
    }
    let chain = discovery.verify_chain(body.amendments.clone()).await;
    if chain.amendments.len() < body.amendments.len() || !has_replica(&chain.charter, signer) {
        return Ok(());
    }
    let own_key = node.keys.get_public_key();
    let is_member = chain
        .charter
        .replicas
        .iter()
        .any(|each| (each.id, each.key) == (node.id, own_key));
    if has_later_epoch && is_member {
        // The next request to or from those replicas makes this one recover from them.
        discovery.record_resumed_charter(chain.charter);
        return Ok(());
    }
    let cause = if is_abandoned {
        // The leader of the later epoch makes its own members recover, if they accept its requests.
        // Otherwise a member waits for a summary whose amendments do not lag.
        if is_member || has_replica(&chain.charter, own_key) && has_replica(&own.charter, signer) {
            return Ok(());
        }
        format!(
            "replica {signer} has accepted the loss of an amendment that this replica has applied"
        )
    } else if !is_ahead_of(&own) {
        return Ok(());
    } else {
        // If neither chain has listed the other replica, the conflict does not identify the fork.
        if !has_ever_listed(&body.amendments, own_key)
            && !body.amendments.starts_with(&own.amendments)
        {
            return Ok(());
        }
        node.wait_for_barrier().await?;
        if !is_ahead_of(&node.read_own_history().await?) {
            return Ok(());
        }
        format!("replica {signer} holds a committed amendment that this replica's leader lacks")
    };
    let stop = move |node: &Node| {
        let data_directory = node.blobs.get_root();
        layout::write_fork_marker(data_directory, &cause)?;
        Ok(layout::check_fork_marker(data_directory)?)
    };
    node.run_blocking(stop).await
}

impl Node {
    pub(super) fn get_applied_epoch(&self) -> u64 {
        let index = self
            .applied_index
            .load(Relaxed)
            .max(self.consensus.get_applied_index());
        self.consensus.get_entry_epoch(index)
    }

    async fn sign_summary(self: &Arc<Self>, discovery: &Discovery) -> Result<Vec<u8>, NodeError> {
        let chain = discovery.get_chain();
        let sign = move |node: &Node| {
            let epoch = node.get_applied_epoch();
            let lists_node = |replicas: &[Replica]| replicas.iter().any(|each| each.id == node.id);
            let machine = node.machine.read();
            let mut amendments = machine.get_registry().get_amendments().to_vec();
            let is_listed = lists_node(&machine.get_registry().get_charter().replicas);
            drop(machine);
            let adds_node = |amendment: &MultiSigned<Amendment>| matches!(&amendment.body.change, CharterChange::Replicas(replicas) if lists_node(replicas));
            // The index of a waiting replica may lag, but it became a voter by a committed amendment.
            if !is_listed
                && node.consensus.get_status().voter_ids.contains(&node.id)
                && let Some(index) = chain.amendments.iter().position(adds_node)
                && index >= amendments.len()
            {
                amendments = chain.amendments[..=index].to_vec();
            }
            // The saved statements prove the commit of amendments that a lagging index lacks.
            let statements = node.list_commit_statements();
            if chain.amendments.len() > amendments.len() {
                let hashes = Vec::from_iter(chain.amendments.iter().map(hash_amendment));
                let last_epoch = node.consensus.get_entry_epoch(u64::MAX);
                let committed_count = statements
                    .iter()
                    .filter(|each| last_epoch > epoch && each.body.epoch == last_epoch)
                    .map(|each| each.body.count_common_amendments(&hashes))
                    .max();
                if let Some(count) = committed_count.filter(|count| *count > amendments.len()) {
                    amendments = chain.amendments[..count].to_vec();
                }
            }
            let summary = HistorySummary {
                epoch,
                amendments,
                statements,
            };
            Ok(encode(&node.keys.sign_response(&node.network, summary)))
        };
        self.run_blocking(sign).await
    }

    async fn read_own_history(self: &Arc<Self>) -> Result<OwnHistory, NodeError> {
        let read = |node: &Node| {
            let machine = node.machine.read();
            let has_applied_entries =
                node.applied_index.load(Relaxed) <= node.consensus.get_last_index();
            Ok(has_applied_entries.then(|| OwnHistory {
                amendments: machine.get_registry().get_amendments().to_vec(),
                charter: machine.get_registry().get_charter().clone(),
                epoch: node.consensus.get_entry_epoch(u64::MAX),
            }))
        };
        self.run_blocking(read).await?.ok_or_else(|| {
            NodeError::unavailable("the Raft log ends before the index, so its epoch is unknown")
        })
    }
}
