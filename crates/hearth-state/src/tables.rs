//! The state's tables.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ActionSpec, BlobId, ClosureId, ClosureNode, DerivationId, Entry, Level, NetworkId,
    Object, ObjectId, TriePath, TrustDomain,
};
use hearth_store::Key;

use crate::advisories::AdvisoryNode;
use crate::members::MemberRow;
use crate::{Action, BuildCounts, Channel, Derivation, DerivationUse, LoggedRelease, Propagation};

/// Raise it when a row's encoding or meaning changes. Every role then rebuilds its state from the log.
pub(crate) const TABLES_VERSION: u32 = 6;

macro_rules! define_tables {
    ($($(#[$attribute:meta])* $table:literal: $name:ident($($field:ty),*) => $row:ty;)*) => {$(
        $(#[$attribute])*
        #[derive(BorshSerialize, BorshDeserialize)]
        pub(crate) struct $name($(pub(crate) $field),*);

        impl Key for $name {
            const TABLE: u8 = $table;
            type Row = $row;
        }
    )*};
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Producer {
    pub(crate) action: ActionId,
    pub(crate) level: Level,
    /// Whether a derivation has resolved to `action` for good.
    pub(crate) is_final: bool,
    /// Whether a final action of another trust domain has the same output.
    pub(crate) is_shared: bool,
}

/// The ordinal of a channel by its first release.
pub(crate) type ChannelIndex = u32;

define_tables! {
    /// [`TABLES_VERSION`], the network and the number of applied entries.
    1: HeaderKey() => (u32, NetworkId, u64);
    /// Each entry that changed the registry, by leaf index.
    2: RegistryEntryKey(u64) => Entry;
    /// The index of the last leaf that holds the object, the number of packages in its subtree, and the object.
    3: ObjectKey(ObjectId) => (u64, u32, Object);
    4: ActionKey(ActionId) => Action;
    5: SpecKey(ActionId) => ActionSpec;
    /// The actions after version 1 that need votes.
    6: OpenActionKey(ActionId) => ();
    /// The new actions of each `Schedule` entry without a seed, by leaf index.
    7: UnseededKey(u64) => Vec<ActionId>;
    /// The `Schedule` entries without a seed that hold a second draw, by leaf index.
    48: SecondDrawKey(u64) => ();
    /// The closure of each bound or speculative output, with an action that produces it.
    8: ClosureKey(ClosureId) => (ClosureNode, ActionId);
    /// The run that rebuilds a bound or speculative output.
    9: ProducerKey(BlobId) => Producer;
    /// The latest other runs that bound the same output, the newest first.
    32: OtherProducersKey(BlobId) => Vec<(ActionId, Level)>;
    10: DerivationKey(DerivationId) => Arc<Derivation>;
    /// The uses of each tracked derivation.
    11: UsesKey(DerivationId) => Vec<DerivationUse>;
    12: ChannelKey(ChannelIndex) => Channel;
    13: ReleaseKey(ChannelIndex, u64) => LoggedRelease;
    /// The derivations that a release removed before they were final, each with the sequence of the
    /// release that added it. Each slice of the release writes the next chunk.
    14: RemovedKey(ChannelIndex, u64, u32) => Vec<(DerivationId, u64)>;
    15: MemberKey(ChannelIndex, TriePath) => MemberRow;
    /// The sorted paths that have ever depended on a path, in any release of a channel.
    16: DependentsKey(ChannelIndex, TriePath) => Vec<TriePath>;
    /// The nodes of each channel's list of current advisories.
    17: AdvisoryKey([u8; 32]) => AdvisoryNode;
    /// By how much a release's number of final derivations that need a local build exceeds its
    /// parent's.
    18: LocalBuildsKey(ChannelIndex, u64) => i64;
    /// By ordinal, in log order.
    33: PropagationKey(u64) => Propagation;
    34: PropagationCountKey() => u64;
    19: BuildCountsKey(TrustDomain, TriePath) => BuildCounts;
    /// The id of each counted recipe, and a hash of each counted version.
    20: ReleasedKey([u8; 32]) => ();
    /// The chunks of the queue of tracked derivations whose rows may lag.
    22: DeferredKey(u64) => Vec<DerivationId>;
    23: DeferredRangeKey() => std::ops::Range<u64>;
    /// The inconclusive actions of format 3.
    21: InconclusiveActionKey(ActionId) => ();
}
