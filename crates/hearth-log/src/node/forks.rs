//! Stops a replica that is on a fork within its epoch, which restored or redeployed replicas can
//! start. Raft cannot notice it, because the two sides have different members and refuse each other's
//! requests. Such replicas therefore exchange a summary of what they have applied, signed for their group.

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

use super::certificates::exchange_certificates;
use super::commit_statements::{CommitStatement, hash_amendment};
use super::discovery::{Discovery, EXCHANGE_TIMEOUT};
use super::{Node, NodeError};
use crate::layout;

/// `POST`: the sender's `Signed<HistorySummary>` to the receiver's.
const HISTORY_PATH: &str = "/v1/history-summary";
const FORMER_REPLICA_INTERVAL: Duration = Duration::from_secs(5);

#[derive(BorshSerialize, BorshDeserialize)]
struct HistorySummary {
    /// The clock epoch of an applied entry.
    clock_epoch: u64,
    /// Committed amendments, which include all those before that entry.
    amendments: Vec<MultiSigned<Amendment>>,
    statements: Vec<Signed<CommitStatement>>,
}

struct OwnHistory {
    /// The clock epoch of the last entry, which none of `amendments` exceeds.
    clock_epoch: u64,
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

/// Removed replicas are nobody's peers, but can be a majority of a fork or of another epoch.
pub(super) async fn contact_former_replicas(node: Arc<Node>, discovery: Arc<Discovery>) {
    loop {
        tokio::time::sleep(FORMER_REPLICA_INTERVAL).await;
        let urls = discovery.list_former_urls();
        let exchanges = urls.iter().map(async |url| {
            exchange_certificates(discovery.clone(), url.clone()).await;
            compare_histories(&node, &discovery, url).await
        });
        join_all(Vec::from_iter(exchanges)).await;
    }
}

/// Whether a replica of `own.charter` has stated, in `own.clock_epoch` or later, that it applied the first
/// amendment of `summary` that `own` lacks.
fn proves_missing_commit(node: &Node, summary: &HistorySummary, own: &OwnHistory) -> bool {
    let pairs = summary.amendments.iter().zip(&own.amendments);
    let index = pairs.take_while(|(left, right)| left == right).count();
    let Some(hash) = summary.amendments.get(index).map(hash_amendment) else {
        return false;
    };
    own.charter.replicas.iter().any(|replica| {
        let statement = summary.statements.iter().find(|statement| {
            statement.signer == replica.key
                && statement.body.clock_epoch >= own.clock_epoch
                && statement.body.amendment_hashes.get(index) == Some(&hash)
        });
        statement.is_some_and(|statement| statement.verify(&node.epoch.group_id).is_ok())
    })
}

async fn check_summary(
    node: &Arc<Node>,
    discovery: &Discovery,
    summary: Signed<HistorySummary>,
) -> Result<(), NodeError> {
    let verify = move |node: &Node| Ok(summary.verify(&node.epoch.group_id).map(|()| summary));
    let Signed { body, signer, .. } = node
        .run_blocking(verify)
        .await?
        .map_err(hearth_io::HttpError::bad_request)?;
    discovery
        .record_summary(Some(signer), body.clock_epoch, &body.amendments)
        .await;
    let has_ever_listed = |amendments: &[MultiSigned<Amendment>], key| {
        discovery
            .list_all_replicas(amendments)
            .any(|replica| replica.key == key)
    };
    let is_ahead_of = |own: &OwnHistory| {
        let outranks = if body.amendments.starts_with(&own.amendments) {
            body.clock_epoch >= own.clock_epoch
        } else {
            // Of two conflicting chains, the fork is the one that never added the signer.
            body.clock_epoch == own.clock_epoch && !has_ever_listed(&own.amendments, signer)
        };
        outranks && proves_missing_commit(node, &body, own)
    };
    let own = node.read_own_history().await?;
    if !is_ahead_of(&own) {
        return Ok(());
    }
    let chain = discovery.verify_chain(body.amendments.clone()).await;
    if chain.amendments.len() < body.amendments.len() || !has_replica(&chain.charter, signer) {
        return Ok(());
    }
    let own_key = node.keys.get_public_key();
    // If neither chain has listed the other replica, the conflict does not identify the fork.
    if !has_ever_listed(&body.amendments, own_key) && !body.amendments.starts_with(&own.amendments)
    {
        return Ok(());
    }
    node.wait_for_barrier().await?;
    if !is_ahead_of(&node.read_own_history().await?) {
        return Ok(());
    }
    let cause =
        format!("replica {signer} holds a committed amendment that this replica's leader lacks");
    let stop = move |node: &Node| {
        let data_directory = node.blobs.get_root();
        layout::write_fork_marker(data_directory, &cause)?;
        Ok(layout::check_fork_marker(data_directory)?)
    };
    node.run_blocking(stop).await
}

impl Node {
    pub(super) fn get_applied_clock_epoch(&self) -> u64 {
        let index = self
            .applied_index
            .load(Relaxed)
            .max(self.consensus.get_applied_index());
        self.consensus.get_entry_clock_epoch(index)
    }

    async fn sign_summary(self: &Arc<Self>, discovery: &Discovery) -> Result<Vec<u8>, NodeError> {
        let chain = discovery.get_chain();
        let sign = move |node: &Node| {
            let clock_epoch = node.get_applied_clock_epoch();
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
            let summary = HistorySummary {
                clock_epoch,
                amendments,
                statements: node.list_commit_statements(),
            };
            Ok(encode(
                &node.keys.sign_response(&node.epoch.group_id, summary),
            ))
        };
        self.run_blocking(sign).await
    }

    async fn read_own_history(self: &Arc<Self>) -> Result<OwnHistory, NodeError> {
        let read = |node: &Node| {
            let machine = node.machine.read();
            let has_applied_entries =
                node.applied_index.load(Relaxed) <= node.consensus.get_last_position().index;
            Ok(has_applied_entries.then(|| OwnHistory {
                amendments: machine.get_registry().get_amendments().to_vec(),
                charter: machine.get_registry().get_charter().clone(),
                clock_epoch: node.consensus.get_entry_clock_epoch(u64::MAX),
            }))
        };
        self.run_blocking(read).await?.ok_or_else(|| {
            NodeError::unavailable(
                "the Raft log ends before the index, so its clock epoch is unknown",
            )
        })
    }
}
