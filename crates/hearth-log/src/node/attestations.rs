//! Checks what another replica has told a client against this replica's log.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use hearth_api::attestation::{
    Attestation, AttestationRequest, Claim, hash_amendments, hash_heads, list_subtrees,
};
use hearth_api::log::NETWORK_HEADER;
use hearth_core::Signed;
use hearth_io::{Borsh, HttpError};
use hearth_tlog::{Hash, SubtreeReader};

use super::peer::PeerRequest;
use super::rejections::check_rejections;
use super::{Node, NodeError};
use crate::StoreError;

/// Refuses a request that names another network.
pub(super) async fn check_network(
    State(node): State<Arc<Node>>,
    request: Request,
) -> Result<Request, HttpError> {
    match request.headers().get(NETWORK_HEADER) {
        Some(network) if network != node.network.to_string().as_str() => Err(HttpError::new(
            StatusCode::MISDIRECTED_REQUEST,
            format!("this replica belongs to another network, {}", node.network),
        )),
        _ => Ok(request),
    }
}

pub(super) async fn attest_claim(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    Borsh(request): Borsh<AttestationRequest>,
) -> Result<Borsh<Signed<Attestation>>, NodeError> {
    Ok(Borsh(match node.find_unreachable_leader(&headers) {
        Some(id) => {
            let _permit = node.forwards.attestations.admit_request().await?;
            node.call_peer(id, &PeerRequest::Attest(request)).await?
        }
        None => sign_attestation(&node, request).await?,
    }))
}

pub(super) async fn sign_attestation(
    node: &Arc<Node>,
    request: AttestationRequest,
) -> Result<Signed<Attestation>, NodeError> {
    node.check_recovered()?;
    // Builds wait for these, and no later entry makes them false.
    let is_immutable = matches!(
        request.claim,
        Claim::Leaves { .. } | Claim::Receipts(_) | Claim::Range { .. }
    );
    if !is_immutable || node.wait_for_size(request.log_size).await.is_err() {
        node.wait_for_barrier().await?;
    }
    if let Claim::Rejections(rejections) = &request.claim {
        let is_true = check_rejections(node, rejections.clone()).await?;
        let log_size = *node.size.borrow();
        let is_true = is_true && request.log_size <= log_size;
        return Ok(node.sign_verdict(&request, log_size, (is_true, false)));
    }
    let queue = if is_immutable {
        &node.reads.attestations
    } else {
        &node.reads.queries
    };
    let attest = move |node: &Node| {
        let log_size = *node.size.borrow();
        let (is_true, is_latest) = if request.log_size <= log_size {
            node.check_claim(&request.claim, request.log_size)?
        } else {
            (false, false)
        };
        Ok(node.sign_verdict(&request, log_size, (is_true, is_latest)))
    };
    node.run_read(queue, attest).await
}

impl Node {
    pub(super) fn sign_verdict(
        &self,
        request: &AttestationRequest,
        log_size: u64,
        (is_true, is_latest): (bool, bool),
    ) -> Signed<Attestation> {
        let attestation = Attestation {
            request_hash: request.compute_hash(),
            is_true,
            is_latest,
            log_size,
            charter_sequence: self.get_charter().sequence,
            leader_id: self.consensus.get_status().leader_id,
        };
        self.keys.sign_response(&self.network, attestation)
    }

    /// Returns [`Attestation::is_true`] and [`Attestation::is_latest`]. The log has `size` leaves or more.
    fn check_claim(&self, claim: &Claim, size: u64) -> Result<(bool, bool), StoreError> {
        Ok(match claim {
            Claim::Amendments { count, hash } => {
                let machine = self.machine.read();
                let amendments = machine.get_registry().get_amendments();
                amendments
                    .split_at_checked(*count as usize)
                    .map_or((false, false), |(claimed, later)| {
                        (hash_amendments(claimed) == *hash, later.is_empty())
                    })
            }
            Claim::Heads(hash) => {
                let (own_hash, is_latest) = self.hash_heads_at(size)?;
                (own_hash == *hash, is_latest)
            }
            Claim::Root(root) => (self.files.compute_root(size)? == *root, false),
            Claim::Leaves { start, roots } => {
                let own_roots: Vec<_> = self.files.read_tree(size, |reader| {
                    list_subtrees(*start..size)
                        .map(|(height, index)| reader.read_subtree(height, index))
                        .collect()
                })?;
                (own_roots == *roots, false)
            }
            Claim::Range { start, root } => {
                let tree = self.read_range_tree(*start..size)?;
                (tree.is_some_and(|tree| tree.range.root == *root), false)
            }
            Claim::Snapshot(hash) => (
                self.snapshots.has_description(hash) || *claim == Claim::create_protocol_probe(),
                false,
            ),
            // `sign_attestation` decides it.
            Claim::Rejections(_) => (false, false),
            Claim::Receipts(receipts) => {
                for (index, submission) in receipts {
                    if !self.machine.read().check_receipt(*index, submission)? {
                        return Ok((false, false));
                    }
                }
                (true, false)
            }
        })
    }

    /// Returns the hash of the heads after `size` leaves, and whether they are still the heads.
    fn hash_heads_at(&self, size: u64) -> Result<(Hash, bool), StoreError> {
        let machine = self.machine.read();
        let state = machine.to_log_state();
        let registry = machine.get_registry();
        let later_count = registry.get_charter().sequence - registry.get_charter_at(size).sequence;
        let roster_sequence = registry.get_roster_sequence_at(size);
        let roster = registry.get_roster_history().get_version(roster_sequence);
        let roster_hash = roster.map_or(state.roster_hash, |version| version.hash);
        drop(machine);
        let is_latest = later_count == 0
            && roster_sequence == state.roster_sequence
            && state.releases.values().all(|(index, _)| *index < size);
        let mut releases = BTreeMap::new();
        for (name, (_, latest)) in state.releases {
            // A binary search over the sequences, which tries the latest first.
            let mut low = 0;
            let mut high = latest.body.sequence;
            let mut sequence = high;
            while low < high {
                let logged = self.lock_state().get_release(&name, Some(sequence))?;
                match logged.filter(|each| each.leaf_index < size) {
                    Some(logged) => {
                        releases.insert(name.clone(), (logged.leaf_index, logged.release));
                        low = sequence;
                    }
                    None => high = sequence - 1,
                }
                sequence = (low + high).div_ceil(2);
            }
        }
        let amendments = &state.amendments[..state.amendments.len() - later_count as usize];
        Ok((
            hash_heads(amendments, (roster_sequence, roster_hash), &releases),
            is_latest,
        ))
    }
}
