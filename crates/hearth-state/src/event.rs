//! What applying an entry changed. Events of one entry describe the state after that entry.

use hearth_core::{ActionId, ChannelName, DerivationId, KeyIndex, LoggedRecord, OperatorId};

use crate::ActionStatus;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The charter or the version of the rules has changed.
    Charter,
    Roster,
    /// The key was delegated or revoked.
    Key(KeyIndex),
    Subscription(OperatorId),
    /// The release is applied completely, perhaps many leaves after it was logged. `added` and
    /// `removed` are the difference from the channel's previous valid release.
    Release {
        channel: ChannelName,
        sequence: u64,
        /// Dependencies first.
        added: Vec<DerivationId>,
        removed: Vec<DerivationId>,
    },
    /// A release adds the derivation, which already has a bound output.
    OutputsReused(DerivationId),
    /// The derivation is open, and either was not or has other uses now. The derivations of a
    /// release are opened dependencies first.
    DerivationOpened(DerivationId),
    /// The row of a derivation that a live release uses has changed.
    DerivationChanged(DerivationId),
    /// The derivation was open, and is final, stalled or in no live release now.
    DerivationClosed(DerivationId),
    Scheduled(ActionId),
    /// The action has its seed.
    Drawn(ActionId),
    /// The action has its speculative outputs.
    Speculated(ActionId),
    Record(LoggedRecord),
    /// The votes prove a binding, which the replicas append next. See [`crate::State::derive_binding`].
    Bindable(ActionId),
    /// One or more outputs were bound.
    Bound(ActionId),
    StatusChanged(ActionId, ActionStatus),
}
