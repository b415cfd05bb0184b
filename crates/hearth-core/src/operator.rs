//! Operators, and what one signs with its root key.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChannelName, OperatorName, Platform, PublicKey, Signable};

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
    /// The weight on each platform, before the roster's [`crate::WeightCap`]. A suspended operator has none.
    pub weights: BTreeMap<Platform, u32>,
}

impl Operator {
    /// Whether the operator is drawn on any platform.
    pub fn is_active(&self) -> bool {
        !self.weights.is_empty()
    }

    pub(crate) fn get_weight(&self, platform: &Platform) -> u32 {
        self.weights.get(platform).copied().unwrap_or(0)
    }
}

/// An operator signs its own entry with its root key to apply for admission. The log never holds that.
impl Signable for Operator {
    const DOMAIN: &'static str = "join-request";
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
