//! Seeds: one VRF share per replica over a committed `Schedule` leaf, combined by hashing.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{NetworkId, Seed, SeedEntry, SeedShare, VrfKey, VrfProof, hash_in_domain};

/// The message that replicas prove for one `Schedule` entry.
pub type SeedInput = [u8; 32];

/// A `Schedule` entry that has no seed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PendingSeed {
    pub input: SeedInput,
    /// [`hearth_state::State::admits_unanimous_seed`].
    pub admits_all_shares: bool,
}

/// Returns the input of an entry before version 3 of the rules. Its shares are also valid in other
/// histories, so a replica only replays them.
pub(crate) fn compute_leaf_input(
    network: &NetworkId,
    schedule_index: u64,
    leaf: &[u8],
) -> SeedInput {
    hash_in_domain(
        "seed-input",
        &(network, schedule_index, hearth_tlog::hash_leaf(leaf)),
    )
}

/// `root` covers the `Schedule` entry and all before it, so a share is valid in only one history.
pub(crate) fn compute_root_input(
    network: &NetworkId,
    schedule_index: u64,
    root: &hearth_tlog::Hash,
) -> SeedInput {
    hash_in_domain("seed-root-input", &(network, schedule_index, root))
}

/// A share whose proof is valid for `key`.
#[derive(Debug, Clone)]
pub struct VerifiedShare {
    share: SeedShare,
    key: VrfKey,
    output: [u8; 64],
}

impl VerifiedShare {
    pub fn verify(
        input: &SeedInput,
        replica_id: u64,
        key: VrfKey,
        proof: VrfProof,
    ) -> Option<Self> {
        let public_key = vrf_r255::PublicKey::from_bytes(key.0)?;
        let output = public_key.verify(input, &vrf_r255::Proof::from_bytes(proof.0)?);
        Some(Self {
            share: SeedShare { replica_id, proof },
            key,
            output: Option::from(output)?,
        })
    }
}

/// A `Seed` entry with the context that checking its proofs needs, so that the check can run
/// outside the state machine. The state machine compares `input` and `keys` with its own.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SeedProposal {
    pub entry: SeedEntry,
    pub input: SeedInput,
    /// One key for each share.
    pub keys: Vec<VrfKey>,
}

impl SeedProposal {
    /// The seed depends on the VRF outputs, which are unique, and not on the proofs, which are not.
    pub fn combine(schedule_index: u64, input: SeedInput, mut shares: Vec<VerifiedShare>) -> Self {
        shares.sort_by_key(|verified| verified.share.replica_id);
        let outputs: Vec<_> = shares.iter().map(|verified| verified.output).collect();
        let seed = Seed(hash_in_domain("seed", &(input, outputs)));
        let (shares, keys) = shares
            .into_iter()
            .map(|verified| (verified.share, verified.key))
            .unzip();
        Self {
            entry: SeedEntry {
                schedule_index,
                shares,
                seed,
            },
            input,
            keys,
        }
    }

    /// The seed may state any divisor, which the state machine replaces with its own.
    pub(crate) fn is_valid(&self) -> bool {
        let shares = self.entry.shares.iter().zip(&self.keys);
        shares
            .map(|(share, key)| {
                VerifiedShare::verify(&self.input, share.replica_id, *key, share.proof)
            })
            .collect::<Option<Vec<_>>>()
            .is_some_and(|shares| {
                let mut expected = Self::combine(self.entry.schedule_index, self.input, shares);
                if let Some(divisor) = self.entry.seed.get_risk_divisor() {
                    expected.entry.seed = expected.entry.seed.with_risk_divisor(divisor);
                }
                expected == *self
            })
    }
}
