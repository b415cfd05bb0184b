//! What each operator and each builder key has recorded. The rows are committed with the log's state.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::open_follower_state;
use hearth_core::{ActionId, Charter, Entry, KeyIndex, OperatorId};
use hearth_state::{Action, RecordSummary, State};
use hearth_store::{Key, Store, StoreError};

use crate::LogState;

/// The version of this module's rows.
const ROWS_VERSION: u32 = 3;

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

#[derive(BorshSerialize)]
struct CoveredCountKey;

impl Key for CoveredCountKey {
    const TABLE: u8 = 135;
    type Row = u64;
}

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
    pub(crate) fn read_length(self, state: &State<impl Store>) -> Result<u64, StoreError> {
        Ok(self.read_row(state.get_store())?.unwrap_or(0))
    }

    pub(crate) fn read_leaf_index(self, state: &LogState, index: u64) -> Result<u64, StoreError> {
        ListItemKey(self, index).require_row(state.get_store())
    }

    fn append_record(
        self,
        state: &mut State<impl Store>,
        leaf_index: u64,
    ) -> Result<(), StoreError> {
        let length = self.read_length(state)?;
        ListItemKey(self, length).write_row(state.get_store_mut(), &leaf_index);
        self.write_row(state.get_store_mut(), &(length + 1));
        Ok(())
    }
}

/// Opens the state at `path`, or an empty one if that has other rows than [`ROWS_VERSION`].
pub(crate) fn open_dashboard_state(path: &Path, genesis: &Charter) -> Result<LogState, StoreError> {
    let mut state = open_follower_state(path, genesis)?;
    // A snapshot has no row of this module.
    if VersionKey
        .read_row(state.get_store())?
        .is_some_and(|version| version != ROWS_VERSION)
    {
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

/// Returns the number of entries that this module's rows cover. After the import of a snapshot it is
/// less than the state's size.
pub(crate) fn count_covered_entries(state: &State<impl Store>) -> Result<u64, StoreError> {
    Ok(CoveredCountKey.read_row(state.get_store())?.unwrap_or(0))
}

/// Adds `entries`, which start at leaf `start`, if they are the next ones. It ignores those that
/// `state` has not applied.
pub(crate) fn record_entries(
    state: &mut State<impl Store>,
    start: u64,
    entries: &[Entry],
    read_time: ReadTime,
) -> Result<(), StoreError> {
    if count_covered_entries(state)? == start {
        let end = state.get_size().min(start + entries.len() as u64);
        for (leaf_index, entry) in (start..end).zip(entries) {
            record_entry(state, leaf_index, entry, read_time)?;
        }
        CoveredCountKey.write_row(state.get_store_mut(), &end);
    }
    Ok(())
}

fn record_entry(
    state: &mut State<impl Store>,
    leaf_index: u64,
    entry: &Entry,
    read_time: ReadTime,
) -> Result<(), StoreError> {
    let (id, first_leaf_index) = if let Entry::Record(logged) = entry {
        let action = logged.record.action;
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
    } else if let Some(binding) = entry.to_binding() {
        // Each binding of an action can contradict more of its records.
        (binding.action, 0)
    } else {
        return Ok(());
    };
    let Some(action) = state.get_action(&id)? else {
        return Ok(());
    };
    for record in &action.records {
        if (first_leaf_index..=leaf_index).contains(&record.leaf_index)
            && is_contradicted(&action, record)
        {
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::{
        BlobRef, DrawPolicy, Job, Level, Outcome, OutputName, Outputs, Package, Platform, Recipe,
        Record, Schedule, Seed, SyntheticJob,
    };
    use hearth_state::fixture::UnsignedLog;
    use hearth_store::MemoryStore;

    use super::*;

    const OPERATOR_COUNT: u32 = 6;
    const READ_TIME: ReadTime = ReadTime {
        unix_seconds: 0,
        is_append_time: false,
    };

    /// The first operator dissents before the binding, and the last one after it.
    fn create_log() -> UnsignedLog {
        let keys = (0..OPERATOR_COUNT).map(OperatorId);
        let mut log =
            UnsignedLog::new(&[1; OPERATOR_COUNT as usize], keys, DrawPolicy::DEFAULT).unwrap();
        let channel = "stable".parse().unwrap();
        let name = "package".parse().unwrap();
        let recipe = Recipe::new(
            Clone::clone(&name),
            "1".to_owned(),
            Job::Synthetic(SyntheticJob::default()),
        );
        log.append_release(&channel, &[Arc::new(Package::from(recipe))], true)
            .unwrap();
        let member = log
            .state
            .find_member(&channel, &name, &Platform::get_host());
        let (_, derivation) = member.unwrap().unwrap();
        let action = log
            .state
            .find_candidate(&derivation)
            .unwrap()
            .unwrap()
            .action;
        let schedule_index = log.state.get_size();
        let schedule = Schedule {
            actions: vec![(derivation, action)],
            ..Schedule::default()
        };
        log.append_schedule(schedule).unwrap();
        log.append_seed(schedule_index, Seed([1; 32])).unwrap();
        for (key_index, variant) in (0..).zip([1, 0, 0, 0, 0, 2]) {
            let output = (
                OutputName::get_default().clone(),
                BlobRef::from_nar(&[variant]),
            );
            let outcome = Outcome::Success {
                outputs: Outputs::from_iter([output]),
            };
            log.append_record(
                KeyIndex(key_index),
                Record::new(action, Level::Base, outcome),
            )
            .unwrap();
        }
        log
    }

    #[test]
    fn the_counts_do_not_depend_on_the_size_of_the_snapshot() {
        let log = create_log();
        for snapshot_size in 0..=log.entries.len() {
            let mut state = State::open(&log.genesis, MemoryStore::default()).unwrap();
            for (index, entry) in log.entries.iter().enumerate() {
                state.apply_entry(entry).unwrap();
                if index >= snapshot_size {
                    record_entries(
                        &mut state,
                        index as u64,
                        std::slice::from_ref(entry),
                        READ_TIME,
                    )
                    .unwrap();
                }
                if index == snapshot_size + 1 {
                    record_entries(&mut state, 0, &log.entries, READ_TIME).unwrap();
                }
            }
            record_entries(&mut state, 0, &log.entries, READ_TIME).unwrap();
            assert_eq!(count_covered_entries(&state).unwrap(), state.get_size());
            let list_lengths = |create_list: fn(OperatorId) -> RecordList| {
                let lists = (0..OPERATOR_COUNT).map(OperatorId).map(create_list);
                Vec::from_iter(lists.map(|list| list.read_length(&state).unwrap()))
            };
            assert_eq!(list_lengths(RecordList::All), [1; 6]);
            assert_eq!(list_lengths(RecordList::Contradicted), [1, 0, 0, 0, 0, 1]);
        }
    }
}
