//! Epochs: each accepted loss of data starts a Raft group of its own, which a certificate describes.
//! `journal/log-epochs.md` has the rule and its proof.

mod base;
mod store;

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
pub use base::Base;
pub(crate) use base::{BaseWriter, CHUNK_BYTES, write_base_chunk};
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_consensus::Position;
use hearth_core::{
    Amendment, Charter, MultiSigned, NetworkId, PublicKey, Quorum, Replica, Signable, Signature,
    hash_in_domain,
};
use serde::{Deserialize, Serialize};
pub(crate) use store::{
    CERTIFICATE_FILE_NAME, EpochStore, is_certificate_missing, read_certificate,
};

/// What the curators and the replicas sign to continue the log after a loss.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// A higher number replaces a lower one. The log starts in epoch 0, which has no certificate.
    pub number: u64,
    /// Keeps two proposals with equal content from sharing a group id.
    pub nonce: u32,
    /// The group id of the epoch that `signers` leave.
    pub previous_group_id: NetworkId,
    /// Those of the base. The replicas of the charter that they give are the members.
    pub amendments: Vec<MultiSigned<Amendment>>,
    pub base: Base,
    /// Where the base comes from, for the curators to read.
    pub base_source: String,
    /// The members that must sign, each only while its disk has this state.
    pub signers: BTreeMap<u64, SignerState>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignerState {
    /// Random, and new after the disk is lost or Raft starts. So a proposal covers no later outage.
    pub outage_id: u64,
    /// The end of the Raft log.
    pub last: Position,
}

impl Signable for Epoch {
    const DOMAIN: &'static str = "epoch";
}

impl Epoch {
    /// Returns what takes the place of the network id between the replicas of this epoch.
    pub fn compute_group_id(&self) -> NetworkId {
        NetworkId(hash_in_domain("epoch-id", self))
    }
}

/// Returns the curators that must sign an epoch of `charter`. Any two such sets intersect.
pub(crate) fn get_curator_quorum(charter: &Charter) -> Quorum {
    let Quorum { threshold, keys } = charter.curators.clone();
    Quorum {
        threshold: threshold.max(keys.len() as u32 / 2 + 1),
        keys,
    }
}

/// Returns the charter of `proposal`, if its curators have signed it and its signers are a majority
/// of that charter's replicas.
pub(crate) fn verify_proposal(
    genesis: &Charter,
    proposal: &MultiSigned<Epoch>,
) -> anyhow::Result<Charter> {
    let network = genesis.compute_network_id();
    let epoch = &proposal.body;
    let charter = epoch
        .amendments
        .iter()
        .try_fold(genesis.clone(), |charter, amendment| {
            charter.apply_amendment(&network, amendment)
        })?;
    proposal
        .verify(&network, &get_curator_quorum(&charter))
        .with_context(|| format!("the curators have not signed epoch {}", epoch.number))?;
    let signer_count = list_signers(epoch, &charter).count();
    ensure!(
        signer_count == epoch.signers.len() && signer_count >= charter.get_majority(),
        "the signers of epoch {} are not a majority of its replicas",
        epoch.number
    );
    Ok(charter)
}

fn list_signers<'a>(epoch: &Epoch, charter: &'a Charter) -> impl Iterator<Item = &'a Replica> {
    let replicas = charter.replicas.iter();
    replicas.filter(|replica| epoch.signers.contains_key(&replica.id))
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Certificate {
    /// The epoch, with the curators' signatures.
    pub proposal: MultiSigned<Epoch>,
    pub replica_signatures: BTreeMap<u64, Signature>,
}

/// What a certificate with a higher number may do to a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Authority {
    Enter,
    /// The replica keeps its log, and exits until an operator decides.
    Stop,
    Ignore,
}

/// An epoch whose certificate is valid.
#[derive(Debug)]
pub(crate) struct CertifiedEpoch {
    /// `None` for epoch 0.
    pub certificate: Option<Certificate>,
    pub group_id: NetworkId,
    /// The charter at the base.
    pub charter: Charter,
}

impl CertifiedEpoch {
    pub(crate) fn from_genesis(genesis: &Charter) -> Self {
        Self {
            certificate: None,
            group_id: genesis.compute_network_id(),
            charter: genesis.clone(),
        }
    }

    pub(crate) fn verify(genesis: &Charter, certificate: Certificate) -> anyhow::Result<Self> {
        let charter = verify_proposal(genesis, &certificate.proposal)?;
        let epoch = &certificate.proposal.body;
        let message = epoch.to_message(&genesis.compute_network_id());
        for replica in list_signers(epoch, &charter) {
            let signature = certificate.replica_signatures.get(&replica.id);
            ensure!(
                signature.is_some_and(|signature| replica.key.verify(&message, signature).is_ok()),
                "replica {} has not signed epoch {}",
                replica.id,
                epoch.number
            );
        }
        Ok(Self {
            group_id: epoch.compute_group_id(),
            certificate: Some(certificate),
            charter,
        })
    }

    pub(crate) fn get_epoch(&self) -> Option<&Epoch> {
        Some(&self.certificate.as_ref()?.proposal.body)
    }

    pub(crate) fn get_number(&self) -> u64 {
        self.get_epoch().map_or(0, |epoch| epoch.number)
    }

    pub(crate) fn get_amendments(&self) -> &[MultiSigned<Amendment>] {
        self.get_epoch().map_or(&[], |epoch| &epoch.amendments)
    }

    fn list_signer_keys(&self) -> Vec<PublicKey> {
        let epoch = self.get_epoch().into_iter();
        let signers = epoch.flat_map(|epoch| list_signers(epoch, &self.charter));
        signers.map(|signer| signer.key).collect()
    }

    /// Whether the replica with `own_key`, which holds the log of `own`, may have signed this epoch
    /// before `own`. It signed this one on a disk that it no longer has, and only the numbers
    /// order the two. Those come from a clock if no signer of the second remembered the first.
    pub(crate) fn may_precede(&self, own: &Self, own_key: PublicKey) -> bool {
        let epoch = self.get_epoch();
        epoch.is_some_and(|epoch| epoch.previous_group_id != own.group_id)
            && self.list_signer_keys().contains(&own_key)
            && own.list_signer_keys().contains(&own_key)
    }

    /// Decides what a replica with `own_key` does, whose log holds `amendments`, which give `charter`.
    /// The curators and retired keys must not undo an amendment, and so take over the log.
    pub(crate) fn decide_authority(
        &self,
        own_key: PublicKey,
        amendments: &[MultiSigned<Amendment>],
        charter: &Charter,
    ) -> Authority {
        let signer_keys = self.list_signer_keys();
        let replicas = charter.replicas.iter();
        let current_count = replicas
            .filter(|replica| signer_keys.contains(&replica.key))
            .count();
        if self.get_amendments().starts_with(amendments)
            || signer_keys.contains(&own_key)
            || current_count >= charter.get_majority()
        {
            Authority::Enter
        } else if current_count > 0 {
            Authority::Stop
        } else {
            Authority::Ignore
        }
    }
}
