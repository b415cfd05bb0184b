//! What can be appended to the log, and the leaves that result.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::id::define_bytes;
use crate::{
    ActionDigest, ActionId, Amendment, BlobRef, Charter, Delegation, Evidence, KeyIndex,
    LoggedRecord, MultiSigned, ObjectBatch, OperatorId, Platform, Record, Release, Revocation,
    RosterUpdate, Seed, Signable, Signed, Subscription,
};

/// The maximum size of a leaf, set by the tlog-tiles entry bundle format.
pub const MAX_ENTRY_BYTES: usize = 65_535;
/// The maximum number of actions in one [`Schedule`].
pub const MAX_SCHEDULE_LENGTH: usize = 2_000;

define_bytes!(
    /// An ECVRF-RISTRETTO255-SHA512 proof.
    VrfProof, 80, "VRF proof"
);

/// Asks for a draw for each action. Only an action's first `Schedule` entry counts.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Schedule {
    pub platform: Platform,
    pub digests: Vec<ActionDigest>,
}

impl Signable for Schedule {
    const DOMAIN: &'static str = "schedule";
}

impl Schedule {
    pub fn compute_action_ids(&self) -> impl Iterator<Item = ActionId> {
        self.digests
            .iter()
            .map(|digest| ActionId::new(&self.platform, digest))
    }
}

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
    /// Exactly a majority's shares, in order of replica id.
    pub shares: Vec<SeedShare>,
    pub seed: Seed,
}

/// Fixes the output that dependents of a disputed or inconclusive action are built against, until
/// an `Evidence` entry binds one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Provisional {
    pub action: ActionId,
    pub output: BlobRef,
    /// Vouched for `output`. The scheduler prefers the reference operator of the release at
    /// `release_index`, then the order of the draw, and skips an operator that withholds its bytes.
    pub operator: OperatorId,
    pub release_index: u64,
}

impl Signable for Provisional {
    const DOMAIN: &'static str = "provisional";
}

/// A request to append. Each variant states its admission rule. The signature must be valid, and
/// the leaf must fit in [`MAX_ENTRY_BYTES`]. Repeating an admitted submission appends nothing and
/// succeeds.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Submission {
    /// [`Charter::apply_amendment`] accepts it.
    Amendment(MultiSigned<Amendment>),
    /// The current curators signed it, and [`crate::Roster::apply_update`] accepts it.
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
    /// A scheduler signed it. It appends nothing if every action is already scheduled.
    Schedule(Signed<Schedule>),
    /// A delegated key signed it, and the action is scheduled.
    Record(Signed<Record>),
    /// A scheduler signed it, the action is disputed or inconclusive and has no provisional output
    /// yet, the operator vouched for the output, and a majority of replicas holds the output.
    Provisional(Signed<Provisional>),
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
    Schedule {
        schedule: Signed<Schedule>,
        /// The latest roster when the entry was logged.
        roster_sequence: u32,
    },
    Seed(SeedEntry),
    Record(LoggedRecord),
    Evidence(Evidence),
    Provisional(Signed<Provisional>),
}
