//! Checkpoint signatures, and consistency with the checkpoint that a client has stored.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::Charter;
use hearth_tlog::{KeyType, NoteKey, SignedCheckpoint, verify_consistency};

use crate::{CheckpointRule, Consistency, CosignedTime, EvidenceError};

/// Two signed checkpoints, and a proof that the larger tree does not extend the smaller one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkProof {
    pub known: SignedCheckpoint,
    pub received: SignedCheckpoint,
    /// Valid for `received`, with a `prefix_root` that is not the root of `known`.
    pub consistency: Consistency,
}

/// Checks that a majority of the replicas of `charter` signed `signed`, and whoever else `rule`
/// requires. `charter` includes every amendment that the checkpoint covers.
pub fn verify_checkpoint(
    signed: &SignedCheckpoint,
    charter: &Charter,
    rule: &CheckpointRule,
) -> Result<(), EvidenceError> {
    if signed.checkpoint.origin != charter.origin {
        return Err(EvidenceError::WrongOrigin {
            expected: charter.origin.clone(),
            found: signed.checkpoint.origin.chars().take(200).collect(),
        });
    }
    let replica_keys: Vec<_> = charter
        .replicas
        .iter()
        .map(|replica| NoteKey::for_log(&charter.origin, replica.key.0))
        .collect();
    let requirements = [
        (
            "replicas",
            &replica_keys,
            charter.get_majority().max(rule.min_replicas),
        ),
        (
            "the policy's cosigners",
            &rule.cosigners,
            rule.min_cosigners,
        ),
    ];
    for (signers, keys, required_count) in requirements {
        let count = signed.count_signers(keys)?;
        if count < required_count {
            return Err(EvidenceError::TooFewSignatures {
                signers,
                count,
                required_count,
            });
        }
    }
    Ok(())
}

/// Returns the latest time at or after which a majority of the replicas of `charter` cosigned
/// `signed`. A minority's clocks cannot advance it.
pub fn verify_cosigned_time(
    signed: &SignedCheckpoint,
    charter: &Charter,
) -> Result<CosignedTime, EvidenceError> {
    let text = signed.checkpoint.to_string();
    let mut times = Vec::new();
    for replica in &charter.replicas {
        let key = NoteKey {
            name: charter.get_cosigner_name(replica),
            key_type: KeyType::Cosignature,
            public_key: replica.cosigner_key.0,
        };
        if let Some(line) = signed.signatures.iter().find(|line| key.matches(line)) {
            key.verify(&text, line)?;
            times.extend(line.get_timestamp());
        }
    }
    times.sort_unstable();
    Ok(CosignedTime(
        times.into_iter().nth_back(charter.get_majority() - 1),
    ))
}

/// Checks that `received`, whose signatures are valid, extends `known`.
pub(crate) fn verify_extension(
    known: Option<&SignedCheckpoint>,
    received: &SignedCheckpoint,
    consistency: Option<&Consistency>,
) -> Result<(), EvidenceError> {
    let (known, consistency) = match (known, consistency) {
        (None, None) => return Ok(()),
        (Some(known), Some(consistency)) => (known, consistency),
        (known, _) => {
            let problem = known.map_or("was not requested", |_| "is missing");
            return Err(EvidenceError::Malformed(format!(
                "the consistency proof for size {} {problem}",
                received.checkpoint.size
            )));
        }
    };
    let old = &known.checkpoint;
    let new = &received.checkpoint;
    verify_consistency(
        &consistency.proof,
        old.size,
        &consistency.prefix_root,
        new.size,
        &new.root,
    )?;
    if consistency.prefix_root != old.root {
        return Err(EvidenceError::Fork(Box::new(ForkProof {
            known: known.clone(),
            received: received.clone(),
            consistency: consistency.clone(),
        })));
    }
    Ok(())
}
