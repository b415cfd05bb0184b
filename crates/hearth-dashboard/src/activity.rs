//! What each operator and each builder key has recorded. The rows are committed with the log's state.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::open_follower_state;
use hearth_core::{ActionId, Charter, KeyIndex, OperatorId};
use hearth_state::{Action, Event, RecordSummary};
use hearth_store::{Key, StoreError};

use crate::LogState;

/// The version of this module's rows.
const ROWS_VERSION: u32 = 2;

/// When the dashboard read an entry. The log has no times.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReadTime {
    pub(crate) unix_seconds: u64,
    /// Whether the dashboard was following the log, so that the entry was appended seconds earlier.
    pub(crate) is_append_time: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordRow {
    pub(crate) action: ActionId,
    pub(crate) read_time: ReadTime,
    pub(crate) is_contradicted: bool,
}

/// A list of records, by leaf index. The row is its length.
#[derive(Clone, Copy, BorshSerialize)]
pub(crate) enum RecordList {
    All(OperatorId),
    Contradicted(OperatorId),
}

#[derive(BorshSerialize)]
struct ListItemKey(RecordList, u64);

/// By leaf index.
#[derive(BorshSerialize)]
pub(crate) struct RecordKey(pub(crate) u64);

/// The row is the number of the key's records, and the leaf index of its latest.
#[derive(BorshSerialize)]
pub(crate) struct MachineKey(pub(crate) KeyIndex);

#[derive(BorshSerialize)]
struct VersionKey;

impl Key for VersionKey {
    const TABLE: u8 = 130;
    type Row = u32;
}

impl Key for RecordList {
    const TABLE: u8 = 131;
    type Row = u64;
}

impl Key for ListItemKey {
    const TABLE: u8 = 132;
    type Row = u64;
}

impl Key for RecordKey {
    const TABLE: u8 = 133;
    type Row = RecordRow;
}

impl Key for MachineKey {
    const TABLE: u8 = 134;
    type Row = (u64, u64);
}

impl RecordList {
    pub(crate) fn read_length(self, state: &LogState) -> Result<u64, StoreError> {
        Ok(self.read_row(state.get_store())?.unwrap_or(0))
    }

    pub(crate) fn read_leaf_index(self, state: &LogState, index: u64) -> Result<u64, StoreError> {
        ListItemKey(self, index).require_row(state.get_store())
    }

    fn append_record(self, state: &mut LogState, leaf_index: u64) -> Result<(), StoreError> {
        let length = self.read_length(state)?;
        ListItemKey(self, length).write_row(state.get_store_mut(), &leaf_index);
        self.write_row(state.get_store_mut(), &(length + 1));
        Ok(())
    }
}

/// Opens the state at `path`, or an empty one if that has other rows than [`ROWS_VERSION`].
pub(crate) fn open_dashboard_state(path: &Path, genesis: &Charter) -> Result<LogState, StoreError> {
    let mut state = open_follower_state(path, genesis)?;
    if state.get_size() > 0 && VersionKey.read_row(state.get_store())? != Some(ROWS_VERSION) {
        drop(state);
        std::fs::remove_file(path)?;
        state = open_follower_state(path, genesis)?;
    }
    VersionKey.write_row(state.get_store_mut(), &ROWS_VERSION);
    Ok(state)
}

/// Whether `record` is a failure or has other bytes, although an output is accepted. Its level does
/// not matter, nor whether it counts as a vote. Later entries never make the result false again.
pub(crate) fn is_contradicted(action: &Action, record: &RecordSummary) -> bool {
    match action.get_outcome(record).get_outputs() {
        Some(outputs) => !outputs.matches(&action.bound_outputs),
        None => action
            .bound_outputs
            .values()
            .any(|content| !content.is_local()),
    }
}

/// Records an event of the last applied entry.
pub(crate) fn record_event(
    state: &mut LogState,
    event: &Event,
    read_time: ReadTime,
) -> Result<(), StoreError> {
    let (id, first_leaf_index) = match event {
        Event::Record(logged) => {
            let action = logged.record.action;
            let leaf_index = state.get_size() - 1;
            let row = RecordRow {
                action,
                read_time,
                is_contradicted: false,
            };
            RecordKey(leaf_index).write_row(state.get_store_mut(), &row);
            RecordList::All(logged.operator).append_record(state, leaf_index)?;
            let key = MachineKey(logged.key_index);
            let (record_count, _) = key.read_row(state.get_store())?.unwrap_or_default();
            key.write_row(state.get_store_mut(), &(record_count + 1, leaf_index));
            (action, leaf_index)
        }
        // Each binding of an action can contradict more of its records.
        Event::Bound(id) => (*id, 0),
        _ => return Ok(()),
    };
    let Some(action) = state.get_action(&id)? else {
        return Ok(());
    };
    for record in &action.records {
        if record.leaf_index >= first_leaf_index && is_contradicted(&action, record) {
            let key = RecordKey(record.leaf_index);
            let mut row = key.require_row(state.get_store())?;
            if !std::mem::replace(&mut row.is_contradicted, true) {
                key.write_row(state.get_store_mut(), &row);
                RecordList::Contradicted(record.operator)
                    .append_record(state, record.leaf_index)?;
            }
        }
    }
    Ok(())
}
