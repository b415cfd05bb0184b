//! How the seeds that a dishonest leader can obtain for one draw share a policy's risk.
//! `docs/threat-model.md` has the proof.

use std::collections::BTreeMap;

use crate::{Amendment, Charter, CharterChange, DrawPolicy, MultiSigned, Replica, Seed, VrfKey};

/// The last bytes of a seed that states its [`RiskDivisor`]. An earlier seed is a hash, which ends
/// with them with probability 2^-64.
const SEED_TAG: [u8; 8] = *b"divisor1";
const DIVISOR_INDEX: usize = 2;
const TAG_INDEX: usize = 3;

/// The number, at least 1, by which a policy's `max_forgery_risk` is divided for one seed. It holds
/// the bits of an `f64`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct RiskDivisor(u64);

impl RiskDivisor {
    pub const ONE: Self = Self::new(1.0);
    /// The seed may carry no risk, so only the count clause applies.
    pub const INFINITE: Self = Self::new(f64::INFINITY);

    const fn new(value: f64) -> Self {
        Self(value.max(1.0).to_bits())
    }

    /// Returns the number of majorities of `replica_count` replicas, which is the divisor under
    /// version 2 of the rules.
    pub fn count_majorities(replica_count: usize) -> Self {
        let majority = (replica_count / 2 + 1).min(replica_count);
        let count = (0..majority).fold(1, |count, index| {
            count * (replica_count - index) / (index + 1)
        });
        Self::new(count as f64)
    }

    /// Returns the divisor under version 3 of the rules, for the replicas after `amendments`.
    ///
    /// A leader can keep each earlier set of replicas on a history of its own, so the sets share the
    /// risk: the founders get 4/5, and the set after `k` changes `1 / (5 k (k + 1))`. The sum is 1.
    pub fn from_amendments(genesis: &Charter, amendments: &[MultiSigned<Amendment>]) -> Self {
        let mut replicas = &genesis.replicas;
        let mut change_count = 0.0;
        for amendment in amendments {
            if let CharterChange::Replicas(next) = &amendment.body.change
                && !have_same_seeds(replicas, next)
            {
                replicas = next;
                change_count += 1.0;
            }
        }
        let set_divisor = if change_count == 0.0 {
            1.25
        } else {
            5.0 * change_count * (change_count + 1.0)
        };
        Self::new(Self::count_majorities(replicas.len()).to_f64() * set_divisor)
    }

    pub const fn to_f64(self) -> f64 {
        f64::from_bits(self.0)
    }

    /// Returns `policy` for one seed.
    pub fn divide_risk(self, policy: DrawPolicy) -> DrawPolicy {
        DrawPolicy {
            max_forgery_risk: policy.max_forgery_risk / self.to_f64(),
            ..policy
        }
    }
}

/// Whether both sets of replicas have the same ids and VRF keys.
pub fn have_same_seeds(left: &[Replica], right: &[Replica]) -> bool {
    let list_keys = |replicas: &[Replica]| -> BTreeMap<u64, VrfKey> {
        replicas
            .iter()
            .map(|replica| (replica.id, replica.vrf_key))
            .collect()
    };
    list_keys(left) == list_keys(right)
}

impl Seed {
    /// Replaces the last 16 bytes with `divisor` and a tag. A binding copies its seed, so a client
    /// learns the divisor from a leaf that no source can omit.
    #[must_use]
    pub fn with_risk_divisor(mut self, divisor: RiskDivisor) -> Self {
        let words = self.0.as_chunks_mut().0;
        words[DIVISOR_INDEX] = divisor.0.to_le_bytes();
        words[TAG_INDEX] = SEED_TAG;
        self
    }

    /// Returns `None` for a seed that precedes version 3 of the rules.
    pub fn get_risk_divisor(&self) -> Option<RiskDivisor> {
        let words = self.0.as_chunks().0;
        (words[TAG_INDEX] == SEED_TAG)
            .then(|| RiskDivisor::new(f64::from_le_bytes(words[DIVISOR_INDEX])))
    }
}
