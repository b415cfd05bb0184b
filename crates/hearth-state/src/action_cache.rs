//! The decoded rows of the actions that entries arrive for. A changed row goes to the store when it
//! is small and needs no more votes, is evicted or the state is saved, so the cache changes no result
//! (journal/log-state-thread.md).

use std::borrow::Cow;
use std::collections::VecDeque;

use foldhash::HashMap;
use hearth_core::{ActionId, ActionSpec};
use hearth_store::{Key, Store, StoreError};

use crate::tables::{ActionKey, SpecKey};
use crate::{Action, ActionStatus, RecordSummary, State};

/// About 12,000 actions with a quorum of records each.
const CACHE_BYTES: usize = 24 << 20;
/// Upper estimates of the decoded sizes. The bound outputs take one B-tree node at least.
const ACTION_BYTES: usize = 640;
const BOUND_OUTPUTS_BYTES: usize = 768;
const OUTPUT_BYTES: usize = 128;
/// Only records with many distinct outcomes make a decoded row larger than this.
pub const LARGE_ACTION_BYTES: usize = 256 << 10;

struct CachedAction {
    action: Action,
    byte_count: usize,
    /// Whether the store's row is stale.
    is_dirty: bool,
    /// Whether the action has changed since it joined the end of the eviction queue.
    is_referenced: bool,
}

fn estimate_bytes(action: &Action) -> usize {
    let output_count = action.bound_outputs.len() + action.unbound_outputs.len();
    ACTION_BYTES
        + usize::from(!action.bound_outputs.is_empty()) * BOUND_OUTPUTS_BYTES
        + (action.outcomes.len() + 2) * output_count * OUTPUT_BYTES
        + action.records.capacity() * size_of::<RecordSummary>()
}

/// Evicts by the second-chance algorithm.
#[derive(Default)]
pub(crate) struct ActionCache {
    entries: HashMap<ActionId, Box<CachedAction>>,
    eviction_queue: VecDeque<ActionId>,
    /// Holds every dirty entry, and some that were written since.
    dirty_ids: Vec<ActionId>,
    /// The size of each evicted row above [`LARGE_ACTION_BYTES`], at its eviction.
    evicted_sizes: HashMap<ActionId, usize>,
    byte_count: usize,
}

impl ActionCache {
    /// `id` is not cached.
    fn insert_action(&mut self, id: ActionId, action: Action, store: &mut impl Store) {
        self.evict_actions(id, store);
        let entry = CachedAction {
            byte_count: estimate_bytes(&action),
            action,
            is_dirty: false,
            is_referenced: false,
        };
        self.byte_count += entry.byte_count;
        self.entries.insert(id, Box::new(entry));
        self.eviction_queue.push_back(id);
    }

    /// Keeps `current_id`, even if it alone exceeds [`CACHE_BYTES`].
    fn evict_actions(&mut self, current_id: ActionId, store: &mut impl Store) {
        while self.byte_count > CACHE_BYTES
            && self.eviction_queue != [current_id]
            && let Some(id) = self.eviction_queue.pop_front()
            && let Some(mut entry) = self.entries.remove(&id)
        {
            if std::mem::take(&mut entry.is_referenced) || id == current_id {
                self.entries.insert(id, entry);
                self.eviction_queue.push_back(id);
                continue;
            }
            self.byte_count -= entry.byte_count;
            if entry.byte_count > LARGE_ACTION_BYTES {
                self.evicted_sizes.insert(id, entry.byte_count);
            }
            if entry.is_dirty {
                ActionKey(id).write_row(store, &entry.action);
            }
        }
    }

    /// Returns `None` if `id` is not cached.
    fn change_action<T>(
        &mut self,
        id: ActionId,
        change: impl FnOnce(&mut Action) -> T,
        store: &mut impl Store,
    ) -> Option<T> {
        let entry = self.entries.get_mut(&id)?;
        let result = change(&mut entry.action);
        self.byte_count -= entry.byte_count;
        entry.byte_count = estimate_bytes(&entry.action);
        self.byte_count += entry.byte_count;
        entry.is_referenced = true;
        if !matches!(entry.action.status, ActionStatus::Building(_))
            && entry.byte_count <= LARGE_ACTION_BYTES
        {
            // Few changes follow, and a save would stall on the accumulated rows.
            ActionKey(id).write_row(store, &entry.action);
            entry.is_dirty = false;
        } else if !std::mem::replace(&mut entry.is_dirty, true) {
            self.dirty_ids.push(id);
        }
        // An owner that never saves must not accumulate the ids of evicted entries.
        if self.dirty_ids.len() > CACHE_BYTES / ACTION_BYTES {
            self.write_dirty_actions(store);
        }
        self.evict_actions(id, store);
        Some(result)
    }

    pub(crate) fn write_dirty_actions(&mut self, store: &mut impl Store) {
        for id in self.dirty_ids.drain(..) {
            if let Some(entry) = self.entries.get_mut(&id)
                && std::mem::take(&mut entry.is_dirty)
            {
                ActionKey(id).write_row(store, &entry.action);
            }
        }
    }
}

fn describe_missing_action(id: &ActionId) -> StoreError {
    StoreError::Corrupt(format!("action {id} is missing"))
}

impl<S: Store> State<S> {
    /// [`Self::get_action`] without a copy of a cached row.
    pub fn borrow_action(&self, id: &ActionId) -> Result<Option<Cow<'_, Action>>, StoreError> {
        match self.actions.entries.get(id) {
            Some(entry) => Ok(Some(Cow::Borrowed(&entry.action))),
            None => Ok(ActionKey(*id).read_row(&self.store)?.map(Cow::Owned)),
        }
    }

    /// Returns an action that another row or an entry refers to.
    pub(crate) fn require_action(&self, id: &ActionId) -> Result<Cow<'_, Action>, StoreError> {
        self.borrow_action(id)?
            .ok_or_else(|| describe_missing_action(id))
    }

    /// Caches the row of `id`, if it is scheduled.
    pub fn prefetch_action(&mut self, id: ActionId) -> Result<(), StoreError> {
        if let Some(Cow::Owned(action)) = self.borrow_action(&id)? {
            self.actions.insert_action(id, action, &mut self.store);
        }
        Ok(())
    }

    /// Returns the decoded size of the row of `id` if it is cached, or if it was large at its eviction.
    pub fn get_action_bytes(&self, id: &ActionId) -> Option<usize> {
        match self.actions.entries.get(id) {
            Some(entry) => Some(entry.byte_count),
            None => self.actions.evicted_sizes.get(id).copied(),
        }
    }

    /// Changes the row of a scheduled action.
    pub(crate) fn change_action<T>(
        &mut self,
        id: ActionId,
        change: impl FnOnce(&mut Action) -> T,
    ) -> Result<T, StoreError> {
        self.prefetch_action(id)?;
        self.actions
            .change_action(id, change, &mut self.store)
            .ok_or_else(|| describe_missing_action(&id))
    }

    /// Creates or replaces the row of `id`.
    pub(crate) fn store_action(&mut self, id: ActionId, action: Action) {
        if self.actions.entries.contains_key(&id) {
            let replace = |cached: &mut Action| *cached = action;
            self.actions.change_action(id, replace, &mut self.store);
        } else {
            self.actions.insert_action(id, action, &mut self.store);
            self.actions.change_action(id, |_| (), &mut self.store);
        }
    }

    /// Returns the spec of a scheduled action after version 1.
    pub(crate) fn require_spec(&self, id: &ActionId) -> Result<ActionSpec, StoreError> {
        SpecKey(*id).require_row(&self.store)
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Platform, hash_in_domain};
    use hearth_store::MemoryStore;

    use super::*;

    #[test]
    fn the_cache_is_bounded_and_loses_no_change() {
        let create_id = |index: u64| ActionId(hash_in_domain("test", &index));
        let mut cache = ActionCache::default();
        let mut store = MemoryStore::default();
        let action_count = 2 * (CACHE_BYTES / ACTION_BYTES) as u64;
        for index in 0..action_count {
            let action = Action::new(Platform::get_host(), 0, 0);
            cache.insert_action(create_id(index), action, &mut store);
            let change = |action: &mut Action| action.schedule_index = index;
            cache
                .change_action(create_id(index), change, &mut store)
                .unwrap();
            assert!(cache.entries.len().max(cache.dirty_ids.len()) <= CACHE_BYTES / ACTION_BYTES);
        }
        cache.write_dirty_actions(&mut store);
        for index in 0..action_count {
            let row = ActionKey(create_id(index)).require_row(&store).unwrap();
            assert_eq!(row.schedule_index, index);
        }
    }
}
