//! Selects the single records of a bundle.
//!
//! Any operator can append records to any action at any time. So a bundle must hold only those that
//! can decide a status. The others share a budget, and cannot make it exceed its limit.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{ActionId, Entry, KeyIndex, Platform, VoteStatus};
use hearth_verify::{DrawRule, MAX_BUNDLE_BYTES};

use crate::ReadError;
use crate::assemble::{Selection, read_delegations};
use crate::layout::{Key, Location, count_bytes};
use crate::rosters::RosterNeeds;
use crate::snapshot::DecodedLeaf;

/// Past this many records of an action besides its votes, a bundle shows only those that a dispute
/// proof may need.
const MAX_OTHER_RECORD_COUNT: usize = 256;
/// Optional records that do not all fit take this fraction of a bundle's free space, since each also
/// needs a proof, a delegation and a revocation.
const OPTIONAL_SHARE_DIVISOR: u64 = 3;

/// An action that a bundle shows with single records.
pub(crate) struct VotedAction {
    pub(crate) action: ActionId,
    pub(crate) platform: Platform,
    pub(crate) is_detailed: bool,
    /// That of the draw, if there is a binding.
    pub(crate) roster_sequence: Option<u32>,
    /// The leaf indexes, in order.
    pub(crate) binding_indexes: Vec<u64>,
    pub(crate) is_fully_bound: bool,
    pub(crate) has_local_output: bool,
}

impl Selection<'_> {
    /// Selects the records of `voted_actions`, and the votes on `bound_actions` that the request needs.
    pub(crate) fn select_records(&mut self, is_evidence_sufficient: bool) -> Result<(), ReadError> {
        let bound_votes = self.read_votes_of_bound_actions(is_evidence_sufficient)?;
        self.add_records(bound_votes)?;

        let needs_late_votes = !is_evidence_sufficient || !self.request.root_keys.is_empty();
        let mut optional_votes = Vec::new();
        let mut votes = self.locate_records(Key::Votes)?;
        for (voted, locations) in self.voted_actions.iter().zip(&mut votes) {
            let last_binding = voted.binding_indexes.last();
            if let Some(end) =
                last_binding.and_then(|index| self.snapshot.leaf_locations.get(index))
                && voted.is_fully_bound
                && !voted.is_detailed
                && !needs_late_votes
            {
                let late_votes = locations.split_off(locations.partition_point(|each| each < end));
                // A waiver may name any operator's variant, and the request lists no waiver.
                optional_votes.extend(voted.has_local_output.then_some(late_votes));
            }
        }
        let votes = self.snapshot.read_leaves(votes.into_iter().flatten())?;
        let draw_sequences = self.add_records(votes)?;

        let other_records = self.locate_records(Key::OtherRecords)?;
        let counts_repeats = self.find_repeat_counting_actions(&other_records, &draw_sequences)?;
        let mut required_records = Vec::new();
        let mut optional_records = Vec::new();
        for (voted, locations) in self.voted_actions.iter().zip(other_records) {
            // A stricter rule may need repeated runs where the target does not, on any roster.
            if !is_evidence_sufficient || counts_repeats.contains(&voted.action) {
                required_records.push(locations);
            } else if voted.is_detailed {
                optional_records.push(locations);
            }
        }
        self.add_other_records(required_records)?;

        let used_bytes = self.leaves.iter().map(|leaf| leaf.bytes.len()).sum();
        let free_bytes = MAX_BUNDLE_BYTES.saturating_sub(used_bytes) as u64;
        let groups = Vec::from_iter(optional_votes.iter_mut().chain(&mut optional_records));
        let optional_bytes: u64 = groups.iter().map(|group| count_bytes(group)).sum();
        if self.truncates_optional_records || optional_bytes > free_bytes {
            truncate_groups(groups, free_bytes / OPTIONAL_SHARE_DIVISOR);
        }
        let votes = self
            .snapshot
            .read_leaves(optional_votes.into_iter().flatten())?;
        self.add_records(votes)?;
        self.add_other_records(optional_records)
    }

    /// Returns the locations for each of `voted_actions`.
    fn locate_records(
        &mut self,
        create_key: fn(ActionId) -> Key<'static>,
    ) -> Result<Vec<Vec<Location>>, ReadError> {
        let keys = self
            .voted_actions
            .iter()
            .map(|each| create_key(each.action));
        self.snapshot.find_locations(&Vec::from_iter(keys))
    }

    fn read_votes_of_bound_actions(
        &mut self,
        is_evidence_sufficient: bool,
    ) -> Result<Vec<DecodedLeaf>, ReadError> {
        if is_evidence_sufficient && self.request.root_keys.is_empty() {
            return Ok(Vec::new());
        }
        let keys = Vec::from_iter(self.bound_actions.iter().copied().map(Key::Votes));
        let mut votes = self.snapshot.find_leaves(&keys)?;
        if is_evidence_sufficient {
            let key_indexes = votes.iter().filter_map(get_key_index).collect();
            let mut pinned_key_indexes = HashSet::new();
            for (_, entry) in read_delegations(self.snapshot, &key_indexes)? {
                if let Entry::Delegation {
                    delegation,
                    key_index,
                } = entry
                    && self.request.root_keys.contains(&delegation.signer)
                {
                    pinned_key_indexes.insert(key_index);
                }
            }
            votes.retain(|vote| {
                get_key_index(vote).is_some_and(|index| pinned_key_indexes.contains(&index))
            });
        }
        Ok(votes)
    }

    /// Returns those of `voted_actions` that have `other_records`, and a roster so small that the log
    /// may count repeated runs: that of the draw, that at a binding, or the latest.
    fn find_repeat_counting_actions(
        &mut self,
        other_records: &[Vec<Location>],
        draw_sequences: &HashMap<ActionId, u32>,
    ) -> Result<HashSet<ActionId>, ReadError> {
        let actions = self.voted_actions.iter().zip(other_records);
        let actions = Vec::from_iter(actions.filter_map(|(voted, locations)| {
            let sequence = draw_sequences.get(&voted.action).copied();
            Some((voted, voted.roster_sequence.or(sequence)?)).filter(|_| !locations.is_empty())
        }));
        if actions.is_empty() {
            return Ok(HashSet::new());
        }
        let binding_indexes = actions.iter().flat_map(|(voted, _)| &voted.binding_indexes);
        let histories = self.snapshot.read_roster_histories(RosterNeeds {
            updates: self.rosters.updates.clone(),
            sequences: actions.iter().map(|(_, sequence)| *sequence).collect(),
            leaf_indexes: binding_indexes.copied().collect(),
            has_records: false,
        })?;
        let list_histories = || histories.iter().rev();
        let may_count_repeats = |sequence, platform| {
            let weights = list_histories().find_map(|each| each.get_weights(sequence, platform));
            let count = weights.iter().flatten().filter(|each| **each > 0).count();
            let mut policies = self.target_policies.iter();
            policies.any(|policy| DrawRule::may_count_repeated_runs(count, policy))
        };
        let mut results = HashMap::new();
        let actions = actions.into_iter().filter(|&(voted, draw_sequence)| {
            let indexes = voted.binding_indexes.iter().chain(&[u64::MAX]);
            let find_sequence =
                |index: &u64| list_histories().find_map(|each| each.find_sequence_at(*index));
            let mut sequences = indexes.filter_map(find_sequence).chain([draw_sequence]);
            sequences.any(|sequence| {
                *results
                    .entry((sequence, &voted.platform))
                    .or_insert_with(|| may_count_repeats(sequence, &voted.platform))
            })
        });
        Ok(actions.map(|(voted, _)| voted.action).collect())
    }

    /// Each of `groups` holds locations of one action's records that are not votes.
    fn add_other_records(&mut self, mut groups: Vec<Vec<Location>>) -> Result<(), ReadError> {
        let mut records = Vec::new();
        for locations in &mut groups {
            if locations.len() > MAX_OTHER_RECORD_COUNT {
                let excess = locations.split_off(MAX_OTHER_RECORD_COUNT);
                records.extend(select_distinct_repeats(self.snapshot.read_leaves(excess)?));
            }
        }
        records.extend(self.snapshot.read_leaves(groups.into_iter().flatten())?);
        self.add_records(records).map(drop)
    }

    /// Selects `records` and the draws of their unbound actions. Returns the roster of each such draw.
    fn add_records(
        &mut self,
        records: Vec<DecodedLeaf>,
    ) -> Result<HashMap<ActionId, u32>, ReadError> {
        let draw_sequences = self.select_draws(&records)?;
        self.rosters.sequences.extend(draw_sequences.values());
        self.rosters.has_records |= !records.is_empty();
        self.rosters
            .leaf_indexes
            .extend(records.iter().map(|(leaf, _)| leaf.index));
        self.key_indexes
            .extend(records.iter().filter_map(get_key_index));
        self.leaves
            .extend(records.into_iter().map(|(leaf, _)| leaf));
        Ok(draw_sequences)
    }

    /// Selects the `Schedule` entry that `records` name for each unbound action, and its `Seed` entry.
    fn select_draws(
        &mut self,
        records: &[DecodedLeaf],
    ) -> Result<HashMap<ActionId, u32>, ReadError> {
        let actions = self.voted_actions.iter();
        let unbound_actions: HashSet<_> = actions
            .filter_map(|each| each.roster_sequence.is_none().then_some(each.action))
            .collect();
        let mut schedules = BTreeMap::<u64, BTreeSet<ActionId>>::new();
        for (_, entry) in records {
            if let Entry::Record(logged) = entry
                && unbound_actions.contains(&logged.record.action)
            {
                let actions = schedules.entry(logged.schedule_index).or_default();
                actions.insert(logged.record.action);
            }
        }
        let keys = schedules.iter().flat_map(|(&schedule_index, actions)| {
            let key = actions.first().copied().map(Key::Schedules);
            key.into_iter().chain([Key::Seed { schedule_index }])
        });
        let mut draw_sequences = HashMap::new();
        for (leaf, entry) in self.snapshot.find_leaves(&Vec::from_iter(keys))? {
            match (entry, schedules.get(&leaf.index)) {
                (Entry::Seed(_), _) => {}
                (
                    Entry::Schedule {
                        roster_sequence, ..
                    }
                    | Entry::ScheduleV1 {
                        roster_sequence, ..
                    },
                    Some(actions),
                ) => draw_sequences.extend(actions.iter().map(|each| (*each, roster_sequence))),
                _ => continue,
            }
            self.leaves.push(leaf);
        }
        Ok(draw_sequences)
    }
}

/// Truncates `groups` to `max_bytes` in all. Each may have an equal share, and what smaller ones leave.
fn truncate_groups(mut groups: Vec<&mut Vec<Location>>, mut max_bytes: u64) {
    groups.sort_by_cached_key(|group| count_bytes(group));
    let group_count = groups.len() as u64;
    for (group, remaining_count) in groups.into_iter().zip((1..=group_count).rev()) {
        let mut byte_count = 0;
        group.retain(|location| {
            byte_count += location.get_length();
            byte_count <= max_bytes / remaining_count
        });
        max_bytes -= count_bytes(group);
    }
}

/// Returns those of an action's `records` that give the same dispute proofs as all of them: each
/// operator's first repeated success at a level, and the first that differs from it in each output.
/// Two contents make an operator a dissenter from every value.
fn select_distinct_repeats(mut records: Vec<DecodedLeaf>) -> Vec<DecodedLeaf> {
    let mut first_runs = BTreeMap::new();
    let mut differences = BTreeSet::new();
    records.retain(|(_, entry)| {
        let Entry::Record(logged) = entry else {
            return false;
        };
        let run = logged.record.outcome.get_outputs();
        let Some(run) = run.filter(|_| logged.vote_status == VoteStatus::Repeated) else {
            return false;
        };
        let previous_count = first_runs.len() + differences.len();
        let key = (logged.operator, logged.record.level);
        let first_run = first_runs.entry(key).or_insert_with(|| run.clone());
        let names = run
            .keys()
            .chain(first_run.keys())
            .filter(|name| run.get_content(name) != first_run.get_content(name));
        differences.extend(names.map(|name| (key, name.clone())));
        first_runs.len() + differences.len() > previous_count
    });
    records
}

fn get_key_index((_, entry): &DecodedLeaf) -> Option<KeyIndex> {
    match entry {
        Entry::Record(logged) => Some(logged.key_index),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_groups_share_the_bytes_that_small_groups_leave() {
        let mut groups = [900, 3, 0, 500].map(|count| vec![Location::new(0, 100); count]);
        truncate_groups(groups.iter_mut().collect(), 10_300);
        assert_eq!(groups.map(|group| group.len()), [50, 3, 0, 50]);
    }
}
