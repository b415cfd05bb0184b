//! The decoded rows of the actions that records arrive for. Every write also goes to the store, so
//! the cache changes no result (journal/log-speed.md).

use std::borrow::Cow;

use foldhash::HashMap;
use hearth_core::{ActionId, ActionSpec, Signature};
use hearth_store::{Key, Store, StoreError};

use crate::tables::{ActionKey, SpecKey};
use crate::{Action, RecordSummary, State};

/// The size of each of the two generations: about 5,000 actions.
const GENERATION_BYTES: usize = 16 << 20;
/// Upper estimates of the decoded sizes. A record includes its signature.
const ACTION_BYTES: usize = 512;
const RECORD_BYTES: usize = 96;
const OUTCOME_BYTES: usize = 512;
const OUTPUT_BYTES: usize = 128;

#[derive(Default)]
struct CachedAction {
    /// `None` between [`State::take_action`] and [`State::store_action`].
    action: Option<Action>,
    spec: Option<ActionSpec>,
    /// The signatures of the records since the action was cached, by leaf index.
    signatures: Vec<(u64, Signature)>,
    byte_count: usize,
}

impl CachedAction {
    fn estimate_bytes(&self) -> usize {
        let spec_bytes = (self.spec.as_ref()).map_or(0, |spec| size_of_val(&spec.inputs[..]));
        let row_bytes = self.action.as_ref().map_or(0, |action| {
            let output_count = action.bound_outputs.len() + action.unbound_outputs.len();
            let outcome_bytes = OUTCOME_BYTES + output_count * OUTPUT_BYTES;
            action.records.len() * RECORD_BYTES + (action.outcomes.len() + 1) * outcome_bytes
        });
        ACTION_BYTES + spec_bytes + row_bytes
    }
}

/// An update moves an action to `current`. Once that is full, it replaces `previous`.
#[derive(Default)]
pub(crate) struct ActionCache {
    current: HashMap<ActionId, Box<CachedAction>>,
    previous: HashMap<ActionId, Box<CachedAction>>,
    current_bytes: usize,
}

impl ActionCache {
    fn find_entry(&self, id: &ActionId) -> Option<&CachedAction> {
        Some(self.current.get(id).or_else(|| self.previous.get(id))?)
    }

    fn update_entry<T>(&mut self, id: ActionId, update: impl FnOnce(&mut CachedAction) -> T) -> T {
        if self.current_bytes > GENERATION_BYTES {
            let evicted = std::mem::replace(&mut self.previous, std::mem::take(&mut self.current));
            self.current_bytes = 0;
            // Freeing a generation takes milliseconds.
            rayon::spawn(move || drop(evicted));
        }
        let entry = self.current.entry(id).or_insert_with(|| {
            let entry = self.previous.remove(&id).unwrap_or_default();
            self.current_bytes += entry.byte_count;
            entry
        });
        let result = update(entry);
        self.current_bytes -= entry.byte_count;
        entry.byte_count = entry.estimate_bytes();
        self.current_bytes += entry.byte_count;
        result
    }

    pub(crate) fn add_signature(&mut self, id: ActionId, leaf_index: u64, signature: Signature) {
        self.update_entry(id, |entry| entry.signatures.push((leaf_index, signature)));
    }
}

impl<S: Store> State<S> {
    /// [`Self::get_action`] without a copy of a cached row.
    pub fn borrow_action(&self, id: &ActionId) -> Result<Option<Cow<'_, Action>>, StoreError> {
        match (self.actions.find_entry(id)).and_then(|entry| entry.action.as_ref()) {
            Some(action) => Ok(Some(Cow::Borrowed(action))),
            None => Ok(ActionKey(*id).read_row(&self.store)?.map(Cow::Owned)),
        }
    }

    /// Returns an action that another row or an entry refers to.
    pub(crate) fn require_action(&self, id: &ActionId) -> Result<Cow<'_, Action>, StoreError> {
        (self.borrow_action(id)?)
            .ok_or_else(|| StoreError::Corrupt(format!("action {id} is missing")))
    }

    /// [`Self::require_action`] for a caller that changes the row and stores it.
    pub(crate) fn take_action(&mut self, id: ActionId) -> Result<Action, StoreError> {
        match self.actions.update_entry(id, |entry| entry.action.take()) {
            Some(action) => Ok(action),
            None => self.require_action(&id).map(Cow::into_owned),
        }
    }

    pub(crate) fn store_action(&mut self, id: ActionId, action: Action) {
        ActionKey(id).write_row(&mut self.store, &action);
        self.actions
            .update_entry(id, |entry| entry.action = Some(action));
    }

    /// Returns the spec of a scheduled action after version 1.
    pub(crate) fn require_spec(&self, id: &ActionId) -> Result<ActionSpec, StoreError> {
        match (self.actions.find_entry(id)).and_then(|entry| entry.spec.clone()) {
            Some(spec) => Ok(spec),
            None => SpecKey(*id).require_row(&self.store),
        }
    }

    /// Returns the signature of a record of action `id`, if it is still in memory.
    pub fn find_cached_signature(
        &self,
        id: &ActionId,
        record: &RecordSummary,
    ) -> Option<Signature> {
        let signatures = &self.actions.find_entry(id)?.signatures;
        let index = signatures.binary_search_by_key(&record.leaf_index, |(index, _)| *index);
        Some(signatures[index.ok()?].1)
    }
}

impl<S: Store> State<S> {
    /// Caches the row of `id`, if it is scheduled.
    pub fn prefetch_action(&mut self, id: ActionId) -> Result<(), StoreError> {
        if let Some(Cow::Owned(action)) = self.borrow_action(&id)? {
            self.actions
                .update_entry(id, |entry| entry.action = Some(action));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_is_bounded_and_keeps_an_action_that_is_updated() {
        let create_id =
            |index: usize| ActionId(hearth_core::hash_in_domain("test", &(index as u64)));
        let (mut cache, capacity) = (ActionCache::default(), GENERATION_BYTES / ACTION_BYTES + 1);
        cache.add_signature(create_id(0), 7, Signature([1; 64]));
        for index in 1..4 * capacity {
            cache.update_entry(create_id(index), |_| ());
            if index % 1_000 == 0 {
                cache.update_entry(create_id(0), |_| ());
            }
            assert!(cache.current.len() + cache.previous.len() <= 2 * capacity);
        }
        assert!(cache.find_entry(&create_id(1)).is_none());
        let signatures = &cache.find_entry(&create_id(0)).unwrap().signatures;
        assert_eq!(*signatures, [(7, Signature([1; 64]))]);
    }
}
