//! What each operator and each builder key has recorded. The rows are committed with the log's state.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, KeyIndex, OperatorId};
use hearth_state::Event;
use hearth_store::{Key, StoreError};

use crate::LogState;

/// The number of actions that an [`ActionList`] keeps.
const MAX_RECENT_ACTION_COUNT: usize = 20;

/// A count of records, and the actions of the latest ones, the newest first.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ActionList {
    pub(crate) count: u64,
    pub(crate) recent: VecDeque<ActionId>,
}

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum Activity {
    Records(OperatorId),
    /// Votes that contradict a bound output.
    Dissent(OperatorId),
    KeyRecords(KeyIndex),
}

impl Key for Activity {
    const TABLE: u8 = 129;
    type Row = ActionList;
}

impl Activity {
    pub(crate) fn read_list(self, state: &LogState) -> Result<ActionList, StoreError> {
        Ok(self.read_row(state.get_store())?.unwrap_or_default())
    }

    fn add_action(self, state: &mut LogState, action: ActionId) -> Result<(), StoreError> {
        let mut list = self.read_list(state)?;
        list.count += 1;
        list.recent.push_front(action);
        list.recent.truncate(MAX_RECENT_ACTION_COUNT);
        self.write_row(state.get_store_mut(), &list);
        Ok(())
    }
}

/// Records an event of the last applied entry.
pub(crate) fn record_event(state: &mut LogState, event: &Event) -> Result<(), StoreError> {
    let id = match event {
        Event::Record(logged) => {
            Activity::Records(logged.operator).add_action(state, logged.record.action)?;
            Activity::KeyRecords(logged.key_index).add_action(state, logged.record.action)?;
            logged.record.action
        }
        Event::Bound(id) => *id,
        _ => return Ok(()),
    };
    // A vote is compared once: at the action's first binding, or when it arrives after that.
    if let Some(action) = state.get_action(&id)?
        && let Some(&(binding_index, level)) = action.bindings.first()
    {
        for vote in (action.records.iter())
            .filter(|record| record.vote_status.is_counted() && record.level == level)
        {
            let outputs = action.get_outcome(vote).get_outputs();
            if vote.leaf_index.max(binding_index) + 1 == state.get_size()
                && !outputs.is_some_and(|run| run.matches(&action.bound_outputs))
            {
                Activity::Dissent(vote.operator).add_action(state, id)?;
            }
        }
    }
    Ok(())
}
