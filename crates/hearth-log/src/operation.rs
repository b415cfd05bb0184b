//! The state machine's inputs, and the checks on them that need no state.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ChannelName, NetworkId, PublicKey, Record, Signable, Signature, SignatureBatch, Signed,
    Submission,
};
use rayon::prelude::*;

use crate::SeedProposal;

/// A batch has up to twice this many signatures. Larger batches cost less per signature; smaller
/// ones use more cores and limit the single checks that one invalid signature causes.
const BATCH_LENGTH: usize = 256;

/// One input of the state machine. A Raft command is [`hearth_core::encode`] of a list of these.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Submit(Submission),
    Seed(SeedProposal),
    /// Appends [`hearth_core::Entry::Rules`], unless the log has that version or a later one.
    Rules(u32),
    /// Appends [`hearth_core::Entry::ReleaseSlice`] if the channel has a pending release.
    ReleaseSlice(ChannelName),
    /// Appends [`hearth_core::Entry::DerivationSlice`] if the state has deferred updates.
    DerivationSlice,
}

impl Operation {
    pub(crate) fn get_record(&self) -> Option<&Record> {
        match self {
            Self::Submit(Submission::Record(signed)) => Some(&signed.body),
            _ => None,
        }
    }
}

struct SignedMessage<'a> {
    signer: &'a PublicKey,
    message: Vec<u8>,
    signature: &'a Signature,
}

impl<'a> SignedMessage<'a> {
    fn new<T: Signable>(network: &NetworkId, signed: &'a Signed<T>) -> Self {
        Self {
            signer: &signed.signer,
            message: signed.body.to_message(network),
            signature: &signed.signature,
        }
    }

    /// Returns `None` for a seed, and for k-of-n signatures, which the state machine checks
    /// against the charter.
    fn extract(network: &NetworkId, operation: &'a Operation) -> Option<Self> {
        let Operation::Submit(submission) = operation else {
            return None;
        };
        Some(match submission {
            Submission::Amendment(_) | Submission::Roster(_) | Submission::RosterChange(_) => {
                return None;
            }
            Submission::Delegation(signed) => Self::new(network, signed),
            Submission::Revocation(signed) => Self::new(network, signed),
            Submission::Subscription(signed) => Self::new(network, signed),
            Submission::Objects(signed) => Self::new(network, signed),
            Submission::Release(signed) => Self::new(network, signed),
            Submission::Schedule(signed) => Self::new(network, signed),
            Submission::Record(signed) => Self::new(network, signed),
            Submission::Advisory(signed) => Self::new(network, signed),
            Submission::ScheduleV1(signed) => Self::new(network, signed),
            Submission::ProvisionalV1(signed) => Self::new(network, signed),
        })
    }
}

/// Returns whether the signature or the VRF proofs of each operation are valid.
pub fn verify_operations(network: &NetworkId, operations: &[Operation]) -> Vec<bool> {
    verify_batches(operations, |batch| {
        let mut validity = verify_signature_batch(network, batch);
        for (operation, is_valid) in batch.iter().zip(&mut validity) {
            if let Operation::Seed(proposal) = operation {
                *is_valid = proposal.is_valid();
            }
        }
        validity
    })
}

/// [`verify_operations`] without the VRF proofs.
pub(crate) fn verify_signatures(network: &NetworkId, operations: &[Operation]) -> Vec<bool> {
    verify_batches(operations, |batch| verify_signature_batch(network, batch))
}

/// A single batch stays on the calling thread: waking the pool costs more than it gains.
fn verify_batches(
    operations: &[Operation],
    verify_batch: impl Fn(&[Operation]) -> Vec<bool> + Sync,
) -> Vec<bool> {
    let batch_count = operations.len() / BATCH_LENGTH;
    if batch_count <= 1 {
        return verify_batch(operations);
    }
    let batches = operations.par_chunks(operations.len().div_ceil(batch_count));
    batches.flat_map_iter(&verify_batch).collect()
}

fn verify_signature_batch(network: &NetworkId, operations: &[Operation]) -> Vec<bool> {
    let messages: Vec<_> = operations
        .iter()
        .map(|operation| SignedMessage::extract(network, operation))
        .collect();
    let is_batch_valid = messages.iter().flatten().count() > 1 && {
        let mut batch = SignatureBatch::default();
        for signed in messages.iter().flatten() {
            batch.push(signed.signer, &signed.message, signed.signature);
        }
        batch.is_valid()
    };
    let check = |signed: &SignedMessage<'_>| {
        is_batch_valid
            || signed
                .signer
                .verify(&signed.message, signed.signature)
                .is_ok()
    };
    messages
        .iter()
        .map(|message| message.as_ref().is_none_or(check))
        .collect()
}
