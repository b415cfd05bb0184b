//! What can be appended to the log, and the leaves that result.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::id::define_bytes;
use crate::{
    Advisory, Amendment, Binding, ChannelName, Charter, Delegation, KeyIndex, LoggedRecord,
    MultiSigned, ObjectBatch, Record, Release, Revocation, RosterChange, RosterSnapshotPart,
    RosterUpdate, Schedule, Seed, Signed, Subscription, v1,
};

/// The maximum size of a leaf, set by the tlog-tiles entry bundle format.
pub const MAX_ENTRY_BYTES: usize = 65_535;
/// The highest [`Entry::Rules`] that this program implements.
pub const LATEST_RULES_VERSION: u32 = 4;
/// A leader appends nothing under an earlier version of the rules. It starts a later one only when every
/// node of the charter implements that.
pub const MIN_APPEND_RULES_VERSION: u32 = 4;
/// The first version of the rules in which a seed's input covers the tree's root, and a seed states
/// its [`crate::RiskDivisor`].
pub const ROOTED_SEED_RULES_VERSION: u32 = 3;
/// The first version of the rules in which a release is applied in slices.
pub const SLICED_RELEASE_RULES_VERSION: u32 = 4;
/// The first version of the rules that has all of [`crate::RiskDivisors`].
pub const UNANIMOUS_SEED_RULES_VERSION: u32 = 4;

define_bytes!(
    /// An ECVRF-RISTRETTO255-SHA512 proof.
    VrfProof, 80, "VRF proof"
);

/// One replica's contribution to a seed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SeedShare {
    pub replica_id: u64,
    pub proof: VrfProof,
}

/// The one seed of a `Schedule` entry. Every replica checks the shares before it cosigns.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SeedEntry {
    pub schedule_index: u64,
    /// The shares of every replica or of exactly a majority, in order of replica id.
    pub shares: Vec<SeedShare>,
    pub seed: Seed,
}

/// A request to append. Each variant states its admission rule. The signature must be valid, and
/// the leaf must fit in [`MAX_ENTRY_BYTES`]. Repeating an admitted submission appends nothing and
/// succeeds.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Submission {
    /// [`Charter::apply_amendment`] accepts it.
    Amendment(MultiSigned<Amendment>),
    /// The current curators signed it, and [`crate::RosterHistory::check_update`] accepts it.
    Roster(MultiSigned<RosterUpdate>),
    /// The operator's current root key signed it, and the builder key is strong and new.
    Delegation(Signed<Delegation>),
    /// The operator's current root key signed it, and the builder key is the operator's.
    Revocation(Signed<Revocation>),
    /// The operator's current root key signed it, with a greater sequence than its last.
    Subscription(Signed<Subscription>),
    /// A publisher of the channel signed it. Each node has a child, its children are in the log or
    /// earlier in the batch, and a majority of replicas holds each recipe's sources.
    Objects(Signed<ObjectBatch>),
    /// A publisher of the channel signed it, its sequence is next, and its root is in the log.
    Release(Signed<Release>),
    /// Only replayed from the Raft log.
    ScheduleV1(Signed<v1::Schedule>),
    /// A delegated key signed it, the action is scheduled, and its recipe declares each output.
    Record(Signed<Record>),
    /// Only replayed from the Raft log.
    ProvisionalV1(Signed<v1::Provisional>),
    /// A scheduler signed it. An item that does not apply has no effect.
    Schedule(Signed<Schedule>),
    /// A publisher of the channel signed it.
    Advisory(Signed<Advisory>),
    /// The current curators signed it, and [`crate::RosterHistory::check_change`] accepts it.
    RosterChange(MultiSigned<RosterChange>),
}

/// A leaf of the log. Its bytes are [`crate::encode`] of this value.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The leaf at index 0, and no other.
    Genesis(Box<Charter>),
    Amendment(MultiSigned<Amendment>),
    Roster(MultiSigned<RosterUpdate>),
    Delegation {
        delegation: Signed<Delegation>,
        key_index: KeyIndex,
    },
    Revocation(Signed<Revocation>),
    Subscription(Signed<Subscription>),
    Objects(Signed<ObjectBatch>),
    Release(Signed<Release>),
    #[serde(rename = "schedule")]
    ScheduleV1 {
        schedule: Signed<v1::Schedule>,
        roster_sequence: u32,
    },
    Seed(SeedEntry),
    Record(LoggedRecord),
    #[serde(rename = "evidence")]
    EvidenceV1(v1::Evidence),
    #[serde(rename = "provisional")]
    ProvisionalV1(Signed<v1::Provisional>),
    Schedule {
        schedule: Signed<Schedule>,
        /// The latest roster when the entry was logged.
        roster_sequence: u32,
    },
    Binding(Binding),
    Advisory(Signed<Advisory>),
    /// This version of the rules judges the actions of format 3 from here on. A log starts with version 0.
    Rules(u32),
    /// Continues the channel's first release that earlier leaves have not applied completely.
    ReleaseSlice(ChannelName),
    /// Continues to update the dependents of the actions that earlier leaves have decided.
    DerivationSlice,
    RosterChange {
        change: MultiSigned<RosterChange>,
        /// That of the resulting roster.
        sequence: u32,
        /// Its [`crate::RosterVersion::certified_snapshot`], from which a reader can derive it.
        snapshot_sequence: u32,
    },
    RosterSnapshot(RosterSnapshotPart),
}

/// A `Rules` leaf beyond [`LATEST_RULES_VERSION`]. This program cannot interpret the leaves after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "leaf {index} selects version {version} of the rules, and this program implements up to {LATEST_RULES_VERSION}; upgrade `hearth`"
)]
pub struct UnknownRules {
    pub index: u64,
    pub version: u32,
}

impl Entry {
    /// Refuses this entry, as leaf `index`, if it selects rules that this program lacks.
    pub fn check_rules(&self, index: u64) -> Result<(), UnknownRules> {
        match *self {
            Self::Rules(version) if version > LATEST_RULES_VERSION => {
                Err(UnknownRules { index, version })
            }
            _ => Ok(()),
        }
    }

    /// Whether applying the entry can take milliseconds. A follower serves other work after one.
    pub fn is_costly(&self) -> bool {
        matches!(
            self,
            Self::Objects(_) | Self::Release(_) | Self::ReleaseSlice(_) | Self::DerivationSlice
        )
    }

    /// Returns the binding that this entry states, in either format.
    pub fn to_binding(&self) -> Option<Cow<'_, Binding>> {
        match self {
            Self::Binding(binding) => Some(Cow::Borrowed(binding)),
            Self::EvidenceV1(evidence) => Some(Cow::Owned(evidence.to_binding())),
            _ => None,
        }
    }
}
