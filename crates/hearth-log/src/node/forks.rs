//! Stops a replica that is on a fork of the log which Raft cannot notice, because the two sides
//! have different members and refuse each other's requests. Replicas that cannot talk over Raft
//! therefore exchange a signed summary of what they have applied.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::body::Body;
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::log::MAX_BODY_BYTES;
use hearth_core::{
    Amendment, Charter, CharterChange, MultiSigned, PublicKey, Replica, Signable, Signed,
};
use hearth_io::wire::{encode, fetch_borsh};

use super::discovery::{Discovery, EXCHANGE_TIMEOUT};
use super::{Node, NodeError};
use crate::layout;

/// `POST`: the sender's `Signed<HistorySummary>` to the receiver's.
const HISTORY_PATH: &str = "/v1/history-summary";

#[derive(BorshSerialize, BorshDeserialize)]
struct HistorySummary {
    /// The epoch of an applied entry.
    epoch: u64,
    /// Committed amendments, which include all those before that entry.
    amendments: Vec<MultiSigned<Amendment>>,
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
    let request = (discovery.http.post([url, HISTORY_PATH].concat()))
        .body(node.sign_summary(discovery).await?)
        .timeout(EXCHANGE_TIMEOUT);
    let response = fetch_borsh(request, MAX_BODY_BYTES).await;
    check_summary(node, discovery, response.map_err(NodeError::unavailable)?).await
}

async fn check_summary(
    node: &Arc<Node>,
    discovery: &Discovery,
    summary: Signed<HistorySummary>,
) -> Result<(), NodeError> {
    let verify = move |node: &Node| Ok(summary.verify(&node.network).map(|()| summary));
    let Signed { body, signer, .. } =
        (node.run_blocking(verify).await?).map_err(hearth_io::HttpError::bad_request)?;
    let is_ahead_of = |own: &HistorySummary| {
        if body.amendments.starts_with(&own.amendments) {
            return body.epoch >= own.epoch && body.amendments.len() > own.amendments.len();
        }
        // Of two conflicting chains, the fork is the one that never added the signer.
        body.epoch == own.epoch
            && !own.amendments.starts_with(&body.amendments)
            && !discovery.has_ever_listed(signer)
    };
    let own = node.read_own_history().await?;
    let is_abandoned = body.epoch > own.epoch
        && !body.amendments.starts_with(&own.amendments)
        && discovery.find_id(signer).is_some();
    if !is_abandoned && !is_ahead_of(&own) {
        return Ok(());
    }
    let chain = discovery.verify_chain(body.amendments.clone()).await;
    if chain.amendments.len() < body.amendments.len() || !has_replica(&chain.charter, signer) {
        return Ok(());
    }
    let is_member = has_replica(&chain.charter, node.keys.get_public_key());
    let cause = if is_abandoned {
        // The leader of the later epoch makes its own members recover.
        if is_member {
            return Ok(());
        }
        format!("replica {signer} has accepted the loss of the amendment that added this replica")
    } else {
        // If neither chain lists the other replica, the conflict does not identify the fork.
        if !is_member && !body.amendments.starts_with(&own.amendments) {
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
    async fn sign_summary(self: &Arc<Self>, discovery: &Discovery) -> Result<Vec<u8>, NodeError> {
        let chain = discovery.get_chain();
        let sign = move |node: &Node| {
            let applied_index =
                (node.applied_index.load(Relaxed)).max(node.consensus.get_applied_index());
            let epoch = node.consensus.get_entry_epoch(applied_index);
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
            let summary = HistorySummary { epoch, amendments };
            Ok(encode(&node.keys.sign_response(&node.network, summary)))
        };
        self.run_blocking(sign).await
    }

    /// Returns the applied amendments, and the epoch of the last entry, which none of them exceeds.
    async fn read_own_history(self: &Arc<Self>) -> Result<HistorySummary, NodeError> {
        let read = |node: &Node| {
            let amendments = node.machine.read().get_registry().get_amendments().to_vec();
            let epoch = node.consensus.get_entry_epoch(u64::MAX);
            Ok(HistorySummary { epoch, amendments })
        };
        self.run_blocking(read).await
    }
}
