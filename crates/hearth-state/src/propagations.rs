//! Lists the actions that became local on a direct local input, for the planner's budgets.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, Content};
use hearth_store::{Key, Store, StoreError};

use crate::State;
use crate::tables::{PropagationCountKey, PropagationKey};

/// An action with a direct local input and a local output.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Propagation {
    pub action: ActionId,
    /// The leaf index of its last binding.
    pub leaf_index: u64,
    /// The leaf index of each release that had added a derivation which needed it then.
    pub release_indexes: Vec<u64>,
}

impl<S: Store> State<S> {
    /// Returns the propagations at or after `min_leaf_index`, the newest first.
    pub fn list_propagations(&self, min_leaf_index: u64) -> Result<Vec<Propagation>, StoreError> {
        let count = PropagationCountKey().read_row(&self.store)?.unwrap_or(0);
        (0..count)
            .rev()
            .map(|ordinal| PropagationKey(ordinal).require_row(&self.store))
            .take_while(|row| {
                !row.as_ref()
                    .is_ok_and(|row| row.leaf_index < min_leaf_index)
            })
            .collect()
    }

    /// Call it after a binding of `id`, while its derivations are still tracked.
    pub(crate) fn record_propagation(&mut self, id: ActionId) -> Result<(), StoreError> {
        let action = self.require_action(&id)?;
        if !action.unbound_outputs.is_empty()
            || !action.bound_outputs.values().any(Content::is_local)
        {
            return Ok(());
        }
        let mut has_local_input = false;
        for input in self.get_spec(&id)?.into_iter().flat_map(|spec| spec.inputs) {
            has_local_input |= self
                .get_closure(&input)?
                .is_some_and(|(node, _)| node.content.is_local());
        }
        if !has_local_input {
            return Ok(());
        }
        let mut release_indexes = Vec::new();
        for derivation in self.list_action_derivations(&id) {
            for usage in self.get_uses(&derivation) {
                let logged = self.get_release(&usage.channel, Some(usage.first_sequence))?;
                release_indexes.extend(logged.map(|logged| logged.leaf_index));
            }
        }
        let row = Propagation {
            action: id,
            leaf_index: self.get_size(),
            release_indexes,
        };
        let count = PropagationCountKey().read_row(&self.store)?.unwrap_or(0);
        PropagationKey(count).write_row(&mut self.store, &row);
        PropagationCountKey().write_row(&mut self.store, &(count + 1));
        Ok(())
    }
}
