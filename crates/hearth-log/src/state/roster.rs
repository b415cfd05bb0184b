//! Admits changes of the roster, derives its snapshots, and lists the leaves that prove it.

use hearth_api::log::Rejection;
use hearth_core::{Entry, MultiSigned, RosterChange, RosterError, RosterUpdate, Signable};
use hearth_store::StoreError;
use hearth_verify::Leaf;

use super::admission::convert_quorum_error;
use super::{LogMachine, LogStore, NoAppend};

/// A page ends with the leaf that reaches this size.
const ROSTER_PAGE_BYTES: usize = 4 << 20;

fn convert_roster_error(error: RosterError) -> Rejection {
    match error {
        RosterError::WrongPrevious { .. }
        | RosterError::UnknownBase { .. }
        | RosterError::StaleOperator(_)
        | RosterError::StaleWeightCap
        | RosterError::RetiredFormat => Rejection::Conflict(error.to_string()),
        _ => Rejection::Invalid(error.to_string()),
    }
}

impl<S: LogStore> LogMachine<S> {
    fn check_curators<T: Signable>(&self, signed: &MultiSigned<T>) -> Result<(), Rejection> {
        let curators = &self.get_registry().get_charter().curators;
        signed
            .verify(self.state.get_network(), curators)
            .map_err(convert_quorum_error)
    }

    pub(super) fn admit_roster_update(
        &self,
        update: &MultiSigned<RosterUpdate>,
    ) -> Result<Entry, NoAppend> {
        self.check_curators(update)?;
        let history = self.get_registry().get_roster_history();
        history
            .check_update(&update.body)
            .map_err(convert_roster_error)?;
        Ok(Entry::Roster(update.clone()))
    }

    pub(super) fn admit_roster_change(
        &self,
        change: &MultiSigned<RosterChange>,
    ) -> Result<Entry, NoAppend> {
        self.check_curators(change)?;
        let history = self.get_registry().get_roster_history();
        let snapshot_sequence = history
            .check_change(&change.body)
            .map_err(convert_roster_error)?;
        Ok(Entry::RosterChange {
            change: change.clone(),
            sequence: history.get_roster().sequence + 1,
            snapshot_sequence,
        })
    }

    /// Must directly follow the leaf of a change.
    pub(super) fn append_roster_snapshot(&mut self) -> Result<(), StoreError> {
        let parts = self.get_registry().get_roster().list_snapshot_parts();
        parts
            .into_iter()
            .try_for_each(|part| self.append_entry(&Entry::RosterSnapshot(part)))
    }

    /// Returns a page, from leaf `start` on, of the certified snapshot before roster `sequence` and the
    /// entries between the two. Returns `None` if there is no such roster.
    pub fn read_roster_leaves(
        &self,
        sequence: u32,
        start: u64,
    ) -> Result<Option<Vec<Leaf>>, StoreError> {
        let history = self.get_registry().get_roster_history();
        let Some(version) = history.get_version(sequence) else {
            return Ok(None);
        };
        let mut versions = (version.certified_snapshot..=sequence)
            .filter_map(|sequence| history.get_version(sequence));
        let mut indexes = Vec::new();
        if let Some(snapshot) = versions.next().filter(|_| version.certified_snapshot > 0) {
            for index in snapshot.leaf_index + 1.. {
                indexes.push(index);
                if !matches!(self.read_entry(index)?, Entry::RosterSnapshot(part) if !part.is_last)
                {
                    break;
                }
            }
        }
        indexes.extend(versions.map(|version| version.leaf_index));
        let mut leaves = Vec::new();
        let mut byte_count = 0;
        for index in indexes.into_iter().filter(|index| *index >= start) {
            let bytes = self.get_store().read_leaf(index)?;
            byte_count += bytes.len();
            leaves.push(Leaf { index, bytes });
            if byte_count >= ROSTER_PAGE_BYTES {
                break;
            }
        }
        Ok(Some(leaves))
    }
}
