//! Selects the leaves from which a client derives the rosters that a bundle needs.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{Entry, Roster, RosterHistory, decode};
use hearth_verify::Leaf;

use crate::layout::{Key, count_bytes};
use crate::{ReadError, Snapshot};

/// What a bundle's other leaves need besides the latest roster.
#[derive(Clone, Default)]
pub(crate) struct RosterNeeds {
    /// Every update of the first format. They precede all changes.
    pub(crate) updates: Vec<Leaf>,
    /// The rosters of the draws.
    pub(crate) sequences: BTreeSet<u32>,
    /// The bindings and the records, each of which needs the roster at its index.
    pub(crate) leaf_indexes: Vec<u64>,
    /// Whether records may pass the count clause of any roster that an update gave.
    pub(crate) has_records: bool,
}

impl Snapshot {
    /// Returns histories with the rosters of `needs` and the latest, oldest first. It verifies no signature.
    pub(crate) fn read_roster_histories(
        &mut self,
        needs: RosterNeeds,
    ) -> Result<Vec<RosterHistory>, ReadError> {
        let mut leaves = self.select_roster_leaves(needs, &[])?;
        leaves.sort_unstable_by_key(|leaf| leaf.index);
        let mut histories = Vec::new();
        let mut history = RosterHistory::default();
        let mut snapshot_bytes = Vec::new();
        for Leaf { index, bytes } in leaves {
            let result = match decode(&bytes)? {
                Entry::Roster(update) => history.apply_update(index, &update.body),
                Entry::RosterChange { change, .. } => history.apply_change(index, &change.body),
                Entry::RosterSnapshot(part) => {
                    snapshot_bytes.extend(part.bytes);
                    if part.is_last {
                        let roster = Roster::from_snapshot(&std::mem::take(&mut snapshot_bytes))?;
                        let next_history = RosterHistory::new(index, roster);
                        histories.push(std::mem::replace(&mut history, next_history));
                    }
                    Ok(())
                }
                _ => Ok(()),
            };
            result.map_err(|error| ReadError::corrupt(format!("leaf {index}: {error}")))?;
        }
        histories.push(history);
        Ok(histories)
    }

    /// Returns the leaves that add the rosters of `needs` to `known_ranges`. Each roster is reached from
    /// the nearest earlier one or from its snapshot, whichever takes fewer bytes.
    pub(crate) fn select_roster_leaves(
        &mut self,
        needs: RosterNeeds,
        known_ranges: &[(u32, u32)],
    ) -> Result<Vec<Leaf>, ReadError> {
        let update_count = needs.updates.len();
        let find_location = |index: &u64| self.leaf_locations.get(index).copied();
        let needed_locations = Vec::from_iter(needs.leaf_indexes.iter().filter_map(find_location));
        // The entry at index `i` gives roster `i + 1`.
        let mut locations = Vec::from_iter(
            needs
                .updates
                .iter()
                .filter_map(|leaf| find_location(&leaf.index)),
        );
        locations.extend(
            self.find_locations(&[Key::RosterChanges])?
                .into_iter()
                .flatten(),
        );

        let mut sequences =
            BTreeSet::from_iter(needs.sequences.iter().map(|sequence| *sequence as usize));
        // The entry after a roster proves that a later leaf has no other one.
        if needs.has_records
            && sequences
                .first()
                .is_some_and(|first| *first <= update_count)
        {
            sequences.extend([update_count, update_count + 1]);
        }
        for needed in needed_locations {
            let sequence = locations.partition_point(|location| *location < needed);
            sequences.extend([sequence, sequence + 1]);
        }
        sequences.insert(locations.len());
        let known_ranges = Vec::from_iter(
            known_ranges
                .iter()
                .map(|(first, last)| *first as usize..=*last as usize),
        );
        sequences.retain(|sequence| {
            (1..=locations.len()).contains(sequence)
                && !known_ranges.iter().any(|range| range.contains(sequence))
        });

        let change_locations = sequences
            .range(update_count + 1..)
            .map(|sequence| locations[sequence - 1]);
        let mut snapshot_sequences = BTreeMap::new();
        for (_, entry) in self.read_leaves(Vec::from_iter(change_locations))? {
            if let Entry::RosterChange {
                sequence,
                snapshot_sequence,
                ..
            } = entry
            {
                snapshot_sequences.insert(sequence as usize, snapshot_sequence.min(sequence));
            }
        }
        let distinct_sequences = BTreeSet::from_iter(snapshot_sequences.values().copied());
        let keys = Vec::from_iter(
            distinct_sequences
                .iter()
                .map(|&sequence| Key::RosterSnapshot { sequence }),
        );
        let snapshots = BTreeMap::from_iter(
            distinct_sequences
                .into_iter()
                .zip(self.find_locations(&keys)?),
        );

        let mut selected = BTreeSet::new();
        let mut start = 0;
        for sequence in sequences {
            let known_ends = known_ranges.iter().map(|range| *range.end());
            start = known_ends
                .filter(|end| *end < sequence)
                .fold(start, usize::max);
            if let Some(snapshot_sequence) = snapshot_sequences.get(&sequence)
                && let Some(skipped) = locations.get(start..*snapshot_sequence as usize)
                && let parts = &snapshots[snapshot_sequence]
                && count_bytes(parts) < count_bytes(skipped)
            {
                selected.extend(parts);
                start = *snapshot_sequence as usize;
            }
            selected.extend(&locations[start..sequence]);
            start = sequence;
        }
        let mut leaves = needs.updates;
        leaves.retain(|leaf| {
            self.leaf_locations
                .get(&leaf.index)
                .is_some_and(|location| selected.remove(location))
        });
        leaves.extend(
            self.read_leaves(selected)?
                .into_iter()
                .map(|(leaf, _)| leaf),
        );
        Ok(leaves)
    }
}
