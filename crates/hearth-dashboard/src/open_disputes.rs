//! Finds the disputes of unfinished derivations without reading the row of every open action
//! (journal/command-timing.md).

use foldhash::HashSet;
use hearth_api::status::DisputeCost;
use hearth_core::{ActionId, DerivationId, Level};
use hearth_state::{ActionStatus, Event};
use hearth_store::StoreError;
use parking_lot::Mutex;

use crate::LogState;
use crate::catalog::read_dispute;

/// Actions at the base level without a binding, which have no dispute. Callers hold the state's lock.
#[derive(Default)]
pub(crate) struct UndisputedActions(Mutex<HashSet<ActionId>>);

impl UndisputedActions {
    /// `action_id` is the action of the derivation `id`.
    pub(crate) fn find_dispute(
        &self,
        state: &LogState,
        id: &DerivationId,
        action_id: ActionId,
    ) -> Result<Option<DisputeCost>, StoreError> {
        if self.0.lock().contains(&action_id) {
            return Ok(None);
        }
        let has_no_verdict = state.borrow_action(&action_id)?.is_some_and(|action| {
            action.status == ActionStatus::Building(Level::Base) && action.bindings.is_empty()
        });
        if has_no_verdict {
            self.0.lock().insert(action_id);
            return Ok(None);
        }
        read_dispute(state, &*state.get_derivation(id)?)
    }

    /// Removes the actions whose status or bindings `events` have changed.
    pub(crate) fn apply_events(&self, events: &[Event]) {
        for event in events {
            if let Event::Bound(id) | Event::StatusChanged(id, _) = event {
                self.0.lock().remove(id);
            }
        }
    }
}
