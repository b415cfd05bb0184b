//! How the seeds that a dishonest leader can obtain for one draw share a policy's risk.
//! `docs/threat-model.md` has the proof.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Amendment, Charter, CharterChange, DrawPolicy, MultiSigned, Replica, Seed, VrfKey};

/// The last bytes of a seed that states its [`RiskDivisor`]. An earlier seed is a hash, which ends
/// with them with probability 2^-64.
const SEED_TAG: [u8; 8] = *b"divisor1";
const DIVISOR_INDEX: usize = 2;
const TAG_INDEX: usize = 3;

/// The number, at least 1, by which a policy's `max_forgery_risk` is divided for one seed. It holds
/// the bits of an `f64`, whose order is that of the positive numbers.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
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

/// The divisors of one set of replicas under version 4 of the rules.
///
/// With `m` majorities, the founders' seeds carry these shares of a build's risk: 1/2 for the
/// unanimous seed, `1 / (4 m)` for each majority's, and `1 / (20 m)` for each seed of a second draw.
/// That is 4/5 in all. A leader can keep each earlier set on a history of its own, so the set after
/// `k` changes gets `1 / (4 k (k + 1))` of those shares. The sum over all sets is 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RiskDivisors {
    /// For a first draw with every replica's share. A target policy with a fixed threshold has none.
    pub unanimous: Option<RiskDivisor>,
    /// For a first draw with a majority's shares. It is at least the number of seeds of a draw.
    pub majority: RiskDivisor,
    /// For a `Schedule` entry that holds a derivation's second draw.
    pub second_draw: RiskDivisor,
}

impl RiskDivisors {
    /// Returns the divisors for the charter after `amendments`.
    pub fn from_amendments(genesis: &Charter, amendments: &[MultiSigned<Amendment>]) -> Self {
        let mut replicas = &genesis.replicas;
        let mut services = &genesis.services;
        let mut change_count = 0.0;
        for amendment in amendments {
            match &amendment.body.change {
                CharterChange::Replicas(next) if !have_same_seeds(replicas, next) => {
                    replicas = next;
                    change_count += 1.0;
                }
                CharterChange::Services(next) => services = next,
                _ => {}
            }
        }
        let set_divisor = f64::max(4.0 * change_count * (change_count + 1.0), 1.0);
        let majority_count = RiskDivisor::count_majorities(replicas.len()).to_f64();
        let has_odds_rule = services.target_policy.threshold.is_none();
        Self {
            unanimous: has_odds_rule.then_some(RiskDivisor::new(set_divisor)),
            majority: RiskDivisor::new(2.0 * majority_count * set_divisor),
            second_draw: RiskDivisor::new(10.0 * majority_count * set_divisor),
        }
    }

    /// Returns the divisors of the same replicas under version 3 of the rules, which gave each
    /// majority's seed `4 / (5 m)` of the risk, and no other seed any.
    #[must_use]
    pub fn to_version_3(self) -> Self {
        let divisor = RiskDivisor::new(self.majority.to_f64() * 0.625);
        Self {
            unanimous: None,
            majority: divisor,
            second_draw: divisor,
        }
    }

    /// Returns the divisor of `policy` for a first draw while every replica responds. A fixed
    /// threshold accepts every seed alike, so its risk always counts all of them.
    pub fn select_typical(&self, policy: &DrawPolicy) -> RiskDivisor {
        self.unanimous
            .filter(|_| policy.threshold.is_none())
            .unwrap_or(self.majority)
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
