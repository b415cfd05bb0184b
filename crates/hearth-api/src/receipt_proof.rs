//! Shows that a majority has applied the records of an append, without a request to each replica.
//!
//! The leader collects one set of attestations for all appends of a commit.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Charter, Entry, NetworkId, Signed, Submission};
use hearth_tlog::{Hash, MultiProof, hash_leaf};

use crate::attestation::{Attestation, AttestationRequest, Claim};
use crate::log::{AppendResult, Receipt};

/// On an append, asks for a [`ReceiptProof`] after the results. The leader may omit it.
pub const PROOF_HEADER: &str = "hearth-prove-receipts";

/// Consecutive leaves of the log, as a tree of their own.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LeafRange {
    pub start: u64,
    pub end: u64,
    pub root: Hash,
}

impl LeafRange {
    /// The request needs no nonce, because no later entry makes the claim false.
    pub fn to_request(self) -> AttestationRequest {
        AttestationRequest {
            nonce: [0; 16],
            log_size: self.end,
            claim: Claim::Range {
                start: self.start,
                root: self.root,
            },
        }
    }
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    pub range: LeafRange,
    /// A majority's answers to [`LeafRange::to_request`].
    pub attestations: Vec<Signed<Attestation>>,
    /// The leaf of each receipt.
    pub leaves: Vec<Vec<u8>>,
    pub inclusion: MultiProof,
}

/// Returns the leaf index of each of `results`, if each has added a leaf.
pub fn list_new_indexes(results: &[AppendResult]) -> Option<Vec<u64>> {
    let get_index = |result: &AppendResult| match result {
        Ok(Receipt {
            index,
            is_duplicate: false,
        }) => Some(*index),
        _ => None,
    };
    results.iter().map(get_index).collect()
}

fn holds_record(leaf: &[u8], submission: &Submission) -> bool {
    match (hearth_core::decode(leaf), submission) {
        (Ok(Entry::Record(logged)), Submission::Record(signed)) => {
            logged.record == signed.body && logged.signature == signed.signature
        }
        _ => false,
    }
}

impl ReceiptProof {
    /// Whether a majority of the replicas of `charter` has each submission at the index of its result.
    pub fn proves_results(
        &self,
        network: &NetworkId,
        charter: &Charter,
        submissions: &[Submission],
        results: &[AppendResult],
    ) -> bool {
        self.check_inclusion(submissions, results).is_some()
            && self.count_signers(network, charter) >= charter.get_majority()
    }

    fn check_inclusion(&self, submissions: &[Submission], results: &[AppendResult]) -> Option<()> {
        let LeafRange { start, end, root } = self.range;
        let indexes = list_new_indexes(results)?;
        if [indexes.len(), self.leaves.len()] != [submissions.len(); 2] {
            return None;
        }
        let mut hashes = Vec::with_capacity(indexes.len());
        for ((index, leaf), submission) in indexes.iter().zip(&self.leaves).zip(submissions) {
            holds_record(leaf, submission).then_some(())?;
            hashes.push((index.checked_sub(start)?, hash_leaf(leaf)));
        }
        let length = end.checked_sub(start)?;
        self.inclusion.verify(&hashes, length, &root).ok()
    }

    fn count_signers(&self, network: &NetworkId, charter: &Charter) -> usize {
        let request_hash = self.range.to_request().compute_hash();
        let replicas = charter.replicas.iter();
        replicas
            .filter_map(|replica| {
                let mut attestations = self.attestations.iter();
                attestations.find(|signed| signed.signer == replica.key)
            })
            .filter(|signed| signed.body.is_true && signed.body.request_hash == request_hash)
            .filter(|signed| signed.verify(network).is_ok())
            .count()
    }
}
