//! The tracked derivations: those that a live release holds and that are not final. Their rows stay
//! in memory, and each change of an action is propagated through them.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use hearth_core::{ActionId, ChannelName, DerivationId, Format, ObjectId};
use hearth_store::{Key, Store, StoreError};

use crate::current_uses::CurrentUses;
use crate::tables::{DerivationKey, UsesKey};
use crate::{Derivation, Event, Phase, Speculation, State};

/// Consecutive releases of one channel that hold a derivation.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DerivationUse {
    pub channel: ChannelName,
    /// The package, and so the metadata, in the last of those releases.
    pub package: ObjectId,
    pub first_sequence: u64,
    /// `None` if the channel's latest valid release holds the derivation.
    pub last_sequence: Option<u64>,
    /// The order in which release `first_sequence` added the derivation, after its dependencies.
    pub(crate) ordinal: u32,
}

struct Tracked {
    derivation: Arc<Derivation>,
    uses: Vec<DerivationUse>,
}

#[derive(Default)]
pub(crate) struct Tracker {
    derivations: HashMap<DerivationId, Tracked>,
    /// Each tracked dependency, paired with each of its tracked dependents.
    dependents: BTreeSet<(DerivationId, DerivationId)>,
    /// Each derivation's current action, paired with the derivation.
    actions: BTreeSet<(ActionId, DerivationId)>,
    channels: HashMap<ChannelName, ChannelUses>,
}

/// So that a report on one channel takes no time for the work of another.
#[derive(Default)]
struct ChannelUses {
    /// The uses without a `last_sequence`.
    current: CurrentUses,
    /// The `first_sequence`, the `ordinal` and the derivation of each other use.
    replaced: BTreeSet<(u64, u32, DerivationId)>,
}

fn list_paired<K: Ord + Copy>(pairs: &BTreeSet<(K, DerivationId)>, key: K) -> Vec<DerivationId> {
    let range = (key, DerivationId([0; 32]))..=(key, DerivationId([u8::MAX; 32]));
    pairs.range(range).map(|(_, id)| *id).collect()
}

/// Derivations of older formats are tracked for their status, and a scheduler asks no draw for them.
pub(crate) fn is_open(derivation: &Derivation) -> bool {
    (derivation.format, derivation.phase) == (Format::LATEST, Phase::Open)
}

impl Tracker {
    pub(crate) fn load(store: &impl Store) -> Result<Self, StoreError> {
        let mut tracker = Self::default();
        let keys = UsesKey::list_keys(store)?;
        for key in &keys {
            let derivation = DerivationKey(key.0).require_row(store)?;
            let uses = key.require_row(store)?;
            tracker.insert(key.0, Tracked { derivation, uses });
        }
        keys.iter().for_each(|key| tracker.link_dependencies(key.0));
        Ok(tracker)
    }

    pub(crate) fn get_derivation(&self, id: &DerivationId) -> Option<&Arc<Derivation>> {
        Some(&self.derivations.get(id)?.derivation)
    }

    pub(crate) fn list_actions(&self) -> impl Iterator<Item = ActionId> {
        self.actions.iter().map(|(action, _)| *action)
    }

    /// Returns the `first_sequence` and the derivation of each use by `channel` that has ended,
    /// dependents first.
    pub(crate) fn list_replaced(
        &self,
        channel: &ChannelName,
    ) -> impl Iterator<Item = (u64, DerivationId)> {
        let uses = self
            .channels
            .get(channel)
            .into_iter()
            .flat_map(|uses| &uses.replaced);
        uses.rev()
            .map(|(first_sequence, _, id)| (*first_sequence, *id))
    }

    pub(crate) fn copy_current_uses(&self, channel: &ChannelName) -> CurrentUses {
        let uses = self.channels.get(channel);
        uses.map(|uses| uses.current.clone()).unwrap_or_default()
    }

    fn insert(&mut self, id: DerivationId, tracked: Tracked) {
        self.actions.extend(
            tracked
                .derivation
                .get_current_action()
                .map(|action| (action, id)),
        );
        for usage in &tracked.uses {
            let uses = self.channels.entry(usage.channel.clone()).or_default();
            if usage.last_sequence.is_some() {
                uses.replaced
                    .insert((usage.first_sequence, usage.ordinal, id));
            } else {
                uses.current
                    .insert(id, usage.first_sequence, tracked.derivation.clone());
            }
        }
        self.derivations.insert(id, tracked);
    }

    fn remove(&mut self, id: DerivationId) -> Option<Tracked> {
        let tracked = self.derivations.remove(&id)?;
        if let Some(action) = tracked.derivation.get_current_action() {
            self.actions.remove(&(action, id));
        }
        for usage in &tracked.uses {
            let uses = self.channels.entry(usage.channel.clone()).or_default();
            if usage.last_sequence.is_some() {
                uses.replaced
                    .remove(&(usage.first_sequence, usage.ordinal, id));
            } else {
                uses.current.remove(&id);
            }
        }
        Some(tracked)
    }

    fn link_dependencies(&mut self, id: DerivationId) {
        let dependencies = self.derivations[&id].derivation.dependencies.iter();
        let tracked = dependencies.filter(|dependency| self.derivations.contains_key(dependency));
        self.dependents
            .extend(tracked.map(|dependency| (*dependency, id)));
    }

    fn unlink_dependencies(&mut self, id: DerivationId, derivation: &Derivation) {
        for dependency in &derivation.dependencies {
            self.dependents.remove(&(*dependency, id));
        }
        if self.derivations.len() < self.derivations.capacity() / 8 {
            self.derivations.shrink_to(2 * self.derivations.len());
        }
    }
}

impl<S: Store> State<S> {
    /// Returns a derivation of the latest format that is [`Phase::Open`] and in a live release.
    pub fn get_open_derivation(&self, id: &DerivationId) -> Option<&Arc<Derivation>> {
        self.tracker
            .get_derivation(id)
            .filter(|derivation| is_open(derivation))
    }

    /// [`Self::get_open_derivation`], for version 2 as well: a replay must repeat its draws.
    pub fn get_unfinished_derivation(&self, id: &DerivationId) -> Option<&Arc<Derivation>> {
        self.tracker
            .get_derivation(id)
            .filter(|derivation| derivation.format != Format::V1 && derivation.phase == Phase::Open)
    }

    /// Returns the open derivations in the order of their ids.
    pub fn list_open_derivations(&self) -> Vec<DerivationId> {
        let open = self
            .tracker
            .derivations
            .iter()
            .filter(|(_, tracked)| is_open(&tracked.derivation));
        let mut ids: Vec<_> = open.map(|(id, _)| *id).collect();
        ids.sort_unstable();
        ids
    }

    /// Returns the live releases that hold a derivation that is not final.
    pub fn get_uses(&self, id: &DerivationId) -> &[DerivationUse] {
        self.tracker
            .derivations
            .get(id)
            .map_or(&[], |tracked| &tracked.uses)
    }

    /// Returns the derivations, in live releases and not final, whose current action is `action`.
    pub fn list_action_derivations(&self, action: &ActionId) -> Vec<DerivationId> {
        list_paired(&self.tracker.actions, *action)
    }

    /// Returns the derivations, in live releases and not final, that have waited for `id`.
    pub fn list_dependents(&self, id: &DerivationId) -> Vec<DerivationId> {
        list_paired(&self.tracker.dependents, *id)
    }

    /// Sets the row and the uses of a derivation whose tracked dependencies are current. It is
    /// tracked from now on unless it is final or has no use.
    pub(crate) fn write_derivation(
        &mut self,
        id: DerivationId,
        derivation: Arc<Derivation>,
        uses: Vec<DerivationUse>,
    ) -> Result<(), StoreError> {
        let previous = self.tracker.remove(id);
        let was_open = previous
            .as_ref()
            .is_some_and(|previous| is_open(&previous.derivation));
        let has_new_uses = previous
            .as_ref()
            .is_none_or(|previous| previous.uses != uses);
        if previous
            .as_ref()
            .is_none_or(|previous| previous.derivation != derivation)
        {
            DerivationKey(id).write_row(&mut self.store, &derivation);
            self.cache_if_final(id, &derivation);
            if let Some(action) = derivation.action.filter(|_| !derivation.outputs.is_empty()) {
                self.index_final_action(action)?;
            }
            self.events
                .extend(previous.is_some().then_some(Event::DerivationChanged(id)));
        }
        let is_open = is_open(&derivation) && !uses.is_empty();
        if is_open && (!was_open || has_new_uses) {
            self.events.push(Event::DerivationOpened(id));
        } else if was_open && !is_open {
            self.events.push(Event::DerivationClosed(id));
        }
        if derivation.phase != Phase::Final && !uses.is_empty() {
            if has_new_uses {
                UsesKey(id).write_row(&mut self.store, &uses);
            }
            self.tracker.insert(id, Tracked { derivation, uses });
            if previous.is_none() {
                self.tracker.link_dependencies(id);
            }
            return Ok(());
        }
        if previous.is_some() {
            UsesKey(id).delete_row(&mut self.store);
            self.tracker.unlink_dependencies(id, &derivation);
        }
        if derivation.is_counted_as_local_build() {
            for each in uses.iter().filter(|each| each.last_sequence.is_none()) {
                self.count_local_builds(&each.channel, each.first_sequence, 1)?;
            }
        }
        Ok(())
    }

    pub(crate) fn set_speculative_action(
        &mut self,
        id: &DerivationId,
        action: ActionId,
    ) -> Result<(), StoreError> {
        let mut derivation = self.read_derivation(id)?;
        Arc::make_mut(&mut derivation).speculation = Speculation::Viable(action);
        self.write_derivation(*id, derivation, self.get_uses(id).to_vec())
    }
}
