//! Operators: the curator-signed roster, and what an operator signs with its root key.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::id::define_bytes;
use crate::{ChannelName, OperatorName, Platform, PublicKey, Signable, hash_in_domain};

/// The maximum number of operators that a roster ever lists.
pub const MAX_OPERATOR_COUNT: usize = 16_384;
/// The maximum draw weight. The sum over a full roster fits in 34 bits.
pub const MAX_WEIGHT: u32 = 1_000_000;

define_bytes!(
    /// The hash of the latest [`RosterUpdate`], or zeros before the first.
    RosterHash, 32, "roster hash"
);

/// An operator's index in the roster. It never changes and is never reused.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct OperatorId(pub u32);

/// The ordinal of a builder key's delegation in the log.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct KeyIndex(pub u32);

/// One independent party that runs builders.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    pub name: OperatorName,
    pub root_key: PublicKey,
    /// The draw weight on each platform. A suspended operator has none.
    pub weights: BTreeMap<Platform, u32>,
}

/// A change to the roster. About 700 operators fit in one log entry.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RosterUpdate {
    pub previous: RosterHash,
    /// An id equal to the operator count appends an operator; a lower one replaces it.
    pub changes: BTreeMap<OperatorId, Operator>,
}

impl Signable for RosterUpdate {
    const DOMAIN: &'static str = "roster-update";
}

/// The operators after the first `sequence` updates.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Roster {
    pub sequence: u32,
    pub hash: RosterHash,
    /// Indexed by [`OperatorId`].
    pub operators: Vec<Operator>,
    /// Every root key that an operator has or had. A key never moves to another operator.
    pub root_key_owners: BTreeMap<PublicKey, OperatorId>,
}

/// An invalid roster update.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the update changes roster {found}, but the current roster is {expected}")]
    WrongPrevious {
        expected: RosterHash,
        found: RosterHash,
    },
    #[error("operator {0} has an id that skips an index or exceeds {MAX_OPERATOR_COUNT}")]
    InvalidId(OperatorName),
    #[error("the root key of operator {0} is not a valid Ed25519 public key")]
    WeakKey(OperatorName),
    #[error("the root key of operator {0} belongs to another operator")]
    DuplicateKey(OperatorName),
    #[error("two operators are named {0}")]
    DuplicateName(OperatorName),
    #[error("operator {0} has a weight outside 1 to {MAX_WEIGHT}")]
    InvalidWeight(OperatorName),
}

impl Default for Roster {
    fn default() -> Self {
        Self {
            sequence: 0,
            hash: RosterHash([0; 32]),
            operators: Vec::new(),
            root_key_owners: BTreeMap::new(),
        }
    }
}

impl Roster {
    /// Returns the roster that follows this one. The caller verifies the curators' signatures.
    pub fn apply_update(&self, update: &RosterUpdate) -> Result<Self, RosterError> {
        if update.previous != self.hash {
            return Err(RosterError::WrongPrevious {
                expected: self.hash,
                found: update.previous,
            });
        }
        let hash = RosterHash(hash_in_domain("roster", update));
        let mut next = Self {
            sequence: self.sequence + 1,
            hash,
            ..self.clone()
        };
        for (&id, operator) in &update.changes {
            let index = id.0 as usize;
            let name = operator.name.clone();
            if index > next.operators.len() || index >= MAX_OPERATOR_COUNT {
                return Err(RosterError::InvalidId(name));
            }
            if !operator.root_key.is_strong() {
                return Err(RosterError::WeakKey(name));
            }
            if *next.root_key_owners.entry(operator.root_key).or_insert(id) != id {
                return Err(RosterError::DuplicateKey(name));
            }
            if !operator
                .weights
                .values()
                .all(|weight| (1..=MAX_WEIGHT).contains(weight))
            {
                return Err(RosterError::InvalidWeight(name));
            }
            match next.operators.get_mut(index) {
                Some(existing) => *existing = operator.clone(),
                None => next.operators.push(operator.clone()),
            }
        }
        let mut names = BTreeSet::new();
        if let Some(repeated) = next.operators.iter().find(|each| !names.insert(&each.name)) {
            return Err(RosterError::DuplicateName(repeated.name.clone()));
        }
        Ok(next)
    }

    pub fn get_operator(&self, id: OperatorId) -> Option<&Operator> {
        self.operators.get(id.0 as usize)
    }

    pub fn find_operator(&self, name: &OperatorName) -> Option<OperatorId> {
        let index = self
            .operators
            .iter()
            .position(|operator| operator.name == *name)?;
        Some(OperatorId(index as u32))
    }

    /// Returns each operator's weight on `platform`, indexed by id. Zero means never drawn.
    pub fn get_weights(&self, platform: &Platform) -> Vec<u32> {
        let get_weight = |operator: &Operator| operator.weights.get(platform).copied().unwrap_or(0);
        self.operators.iter().map(get_weight).collect()
    }
}

/// Lets `key` sign records for `operator`. A key is delegated once, ever.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Delegation {
    pub operator: OperatorId,
    pub key: PublicKey,
}

impl Signable for Delegation {
    const DOMAIN: &'static str = "delegation";
}

/// Ends a delegation permanently. Records that were logged earlier still vouch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Revocation {
    pub operator: OperatorId,
    pub key: PublicKey,
}

impl Signable for Revocation {
    const DOMAIN: &'static str = "revocation";
}

/// The channels whose every action `operator` offers to build, drawn or not.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Subscription {
    pub operator: OperatorId,
    /// Greater than that of the operator's previous subscription, which this one replaces.
    pub sequence: u64,
    pub channels: BTreeSet<ChannelName>,
}

impl Signable for Subscription {
    const DOMAIN: &'static str = "subscription";
}
