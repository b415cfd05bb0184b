//! Checks the rejections that a client has received against this replica's own state.
//!
//! A client believes only what a majority confirms here, so each rule of the leader must be one of
//! [`crate::LogMachine::screen_operation`], or have its case in this module.

use std::collections::BTreeSet;
use std::sync::Arc;

use hearth_api::attestation::{Attestation, AttestationRequest, Claim};
use hearth_api::log::Rejection;
use hearth_core::{Signed, Submission, hash_in_domain};
use hearth_tlog::Hash;
use parking_lot::Mutex;

use super::peer::PeerRequest;
use super::round::get_amended_replicas;
use super::{Node, NodeError, list_required_blobs};
use crate::operation::verify_signatures;
use crate::{Operation, StoreError};

type Rejections = Vec<(Submission, Rejection)>;

/// The valid changes of the replicas that this replica has refused as the leader. They depend on which
/// nodes it can reach, which no follower knows. Only a majority of the replicas can sign one.
#[derive(Default)]
pub(super) struct RefusedAmendments(Mutex<BTreeSet<Hash>>);

impl RefusedAmendments {
    pub(super) fn insert(&self, operation: &Operation) {
        self.0.lock().extend(hash_amendment(operation));
    }

    fn contains(&self, operation: &Operation) -> bool {
        hash_amendment(operation).is_some_and(|hash| self.0.lock().contains(&hash))
    }
}

fn hash_amendment(operation: &Operation) -> Option<Hash> {
    match operation {
        Operation::Submit(Submission::Amendment(amendment)) => {
            Some(hash_in_domain("refused-amendment", &amendment.body))
        }
        _ => None,
    }
}

/// Whether [`Claim::Rejections`] is true. The caller has waited for a read barrier.
pub(super) async fn check_rejections(
    node: &Arc<Node>,
    rejections: Rejections,
) -> Result<bool, NodeError> {
    let screen = move |node: &Node| list_undecided_rejections(node, rejections);
    let Some(undecided) = node.run_read(&node.reads.attestations, screen).await? else {
        return Ok(false);
    };
    if undecided.is_empty() {
        return Ok(true);
    }
    let leader_id = node.consensus.get_status().leader_id;
    let Some(leader_id) = leader_id.filter(|id| *id != node.id) else {
        return Ok(false);
    };
    // A leader of release 0.2.0 keeps no record of its refusals.
    Ok(
        !query_peer(node, leader_id, Claim::create_protocol_probe()).await?
            || query_peer(node, leader_id, Claim::Rejections(undecided)).await?,
    )
}

/// Returns those of `rejections` that only the leader can confirm, or `None` if any is false.
fn list_undecided_rejections(
    node: &Node,
    rejections: Rejections,
) -> Result<Option<Rejections>, StoreError> {
    let mut undecided = Vec::new();
    for (submission, rejection) in rejections {
        let operation = Operation::Submit(submission.clone());
        let result = node.machine.read().screen_operation(&operation)?;
        let is_true = match (result, &rejection) {
            (Some(Err(own_rejection)), _) if own_rejection.is_equivalent(&rejection) => true,
            (_, Rejection::InvalidSignature) => {
                verify_signatures(&node.network, &[operation]) == [false]
            }
            // Like a rate limit, it only asks for a retry.
            (None | Some(Err(_)), Rejection::MissingBlob(id)) => list_required_blobs(&operation)
                .iter()
                .any(|blob| blob.id == *id),
            (None, Rejection::Invalid(_)) if get_amended_replicas(&operation).is_some() => {
                if !node.refused_amendments.contains(&operation) {
                    undecided.push((submission, rejection));
                }
                true
            }
            _ => false,
        };
        if !is_true {
            return Ok(None);
        }
    }
    Ok(Some(undecided))
}

/// Returns whether replica `id` finds `claim` true.
async fn query_peer(node: &Node, id: u64, claim: Claim) -> Result<bool, NodeError> {
    let request = PeerRequest::Attest(AttestationRequest {
        nonce: rand::random(),
        log_size: 0,
        claim,
    });
    let _permit = node.forwards.queries.admit_request().await?;
    let signed: Signed<Attestation> = node.call_peer(id, &request).await?;
    Ok(signed.body.is_true)
}
