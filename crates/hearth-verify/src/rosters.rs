//! The rosters that a client has verified. They are runs of consecutive rosters, each from the empty
//! one or from a snapshot, so their size does not depend on the history between the runs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    Entry, MultiSigned, NetworkId, OperatorId, Platform, PublicKey, Quorum, QuorumError, Roster,
    RosterHistory, RosterSnapshotPart, Signable,
};

use crate::EvidenceError;

/// What a client stores. It drops the oldest histories beyond either limit.
pub(crate) const MAX_STORED_HISTORY_COUNT: usize = 64;
const MAX_STORED_BYTES: usize = 32 << 20;

static EMPTY_HISTORY: std::sync::LazyLock<RosterHistory> =
    std::sync::LazyLock::new(Default::default);

/// Certified histories that share no roster, by their first sequence.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownRosters(BTreeMap<u32, Arc<RosterHistory>>);

impl KnownRosters {
    pub fn get_latest_history(&self) -> &RosterHistory {
        self.0
            .values()
            .next_back()
            .map_or(&EMPTY_HISTORY, |history| history)
    }

    pub(crate) fn get_latest_roster(&self) -> &Roster {
        self.get_latest_history().get_roster()
    }

    /// Returns the history that holds roster `sequence`.
    fn find_history(&self, sequence: u32) -> Option<&RosterHistory> {
        let last = self.0.range(..=sequence).next_back();
        let history = last.map_or(&*EMPTY_HISTORY, |(_, history)| history);
        history
            .get_sequences()
            .contains(&sequence)
            .then_some(history)
    }

    /// Returns the first and the last sequence of each history.
    pub(crate) fn list_ranges(&self) -> Vec<(u32, u32)> {
        self.0
            .values()
            .map(|history| history.get_sequences().into_inner())
            .collect()
    }

    pub(crate) fn get_weights(
        &self,
        sequence: u32,
        platform: &Platform,
    ) -> Result<Vec<u32>, EvidenceError> {
        self.find_history(sequence)
            .and_then(|history| history.get_weights(sequence, platform))
            .ok_or_else(|| {
                EvidenceError::Malformed(format!("it lacks roster {sequence}, which a draw needs"))
            })
    }

    /// Returns the roster at leaf `index`, with its history. Returns `None` if an unknown change may
    /// precede that leaf.
    fn find_roster_at(&self, index: u64) -> Option<(u32, &RosterHistory)> {
        let mut histories = self.0.values().rev();
        let (sequence, history) =
            histories.find_map(|history| Some((history.find_sequence_at(index)?, &**history)))?;
        let is_latest = sequence == self.get_latest_roster().sequence;
        (is_latest || self.find_history(sequence + 1).is_some()).then_some((sequence, history))
    }

    /// Returns these rosters after `sequence`: the one at each of `leaf_indexes`, and all that an update
    /// of the first format gave. Also returns whether none of them is unknown.
    pub(crate) fn list_later_sequences(
        &self,
        sequence: u32,
        leaf_indexes: &[u64],
    ) -> (BTreeSet<u32>, bool) {
        let mut sequences = BTreeSet::new();
        let mut is_complete = true;
        for index in leaf_indexes {
            let roster = self.find_roster_at(*index);
            is_complete &= roster.is_some();
            sequences.extend(roster.map(|(sequence, _)| sequence));
        }
        for next in sequence..=self.get_latest_roster().sequence {
            let version = self
                .find_history(next)
                .and_then(|history| history.get_version(next));
            is_complete &= version.is_some();
            if !version.is_some_and(|version| version.is_update || next == 0) {
                break;
            }
            sequences.insert(next);
        }
        sequences.retain(|later| *later > sequence);
        (sequences, is_complete)
    }

    /// Whether `key` was the root key of `operator` at leaf `index`. Between two histories, the
    /// replicas are trusted for when the operator had which of its keys.
    pub(crate) fn is_root_key(&self, operator: OperatorId, key: &PublicKey, index: u64) -> bool {
        let latest = self.get_latest_roster();
        if latest
            .get_operator(operator)
            .is_some_and(|listed| listed.root_key == *key)
        {
            return true;
        }
        match self.find_roster_at(index) {
            Some((sequence, history)) => history.find_root_key(sequence, operator) == Some(*key),
            None => latest.root_key_owners.get(key) == Some(&operator),
        }
    }

    /// Returns the latest histories that fit in a client's state.
    pub(crate) fn select_stored(&self) -> Self {
        let mut byte_count = 0usize;
        let histories = self.0.iter().rev().take(MAX_STORED_HISTORY_COUNT);
        let histories = histories.take_while(|(_, history)| {
            byte_count =
                byte_count.saturating_add(borsh::object_length(history).unwrap_or(usize::MAX));
            byte_count <= MAX_STORED_BYTES
        });
        Self(
            histories
                .map(|(start, history)| (*start, history.clone()))
                .collect(),
        )
    }
}

/// Adds log entries, in log order, to the known rosters. It skips those that it knows already.
#[derive(Debug, Clone)]
pub struct RosterReplay {
    network: NetworkId,
    rosters: KnownRosters,
    /// The parts of an incomplete snapshot.
    snapshot_bytes: Vec<u8>,
}

impl RosterReplay {
    pub fn new(network: NetworkId, rosters: KnownRosters) -> Self {
        Self {
            network,
            rosters,
            snapshot_bytes: Vec::new(),
        }
    }

    /// The result is authentic only if [`Self::finish`] succeeds.
    pub fn get_latest_history(&self) -> &RosterHistory {
        self.rosters.get_latest_history()
    }

    /// An update or a change needs the signatures of one of `quorums`. Other entries than those and
    /// snapshots have no effect.
    pub fn apply_entry(
        &mut self,
        index: u64,
        entry: &Entry,
        quorums: &[&Quorum],
    ) -> Result<(), EvidenceError> {
        match entry {
            Entry::Roster(update) => {
                let first = self.rosters.find_history(0).unwrap_or(&EMPTY_HISTORY);
                let sequence = first.get_roster().sequence;
                if first
                    .get_version(sequence)
                    .is_some_and(|version| version.leaf_index < index)
                {
                    self.verify_signatures(update, quorums)?;
                    self.open_history(sequence)?
                        .apply_update(index, &update.body)?;
                }
            }
            Entry::RosterChange {
                change, sequence, ..
            } if self.rosters.find_history(*sequence).is_none() => {
                self.verify_signatures(change, quorums)?;
                self.open_history(sequence.saturating_sub(1))?
                    .apply_change(index, &change.body)?;
            }
            Entry::RosterSnapshot(part) if self.rosters.find_history(part.sequence).is_none() => {
                self.add_snapshot_part(index, part)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn verify_signatures<T: Signable>(
        &self,
        signed: &MultiSigned<T>,
        quorums: &[&Quorum],
    ) -> Result<(), QuorumError> {
        let mut result = Err(QuorumError::TooFewSignatures {
            signature_count: 0,
            threshold: 1,
        });
        for quorum in quorums.iter().rev() {
            result = result.or_else(|_| signed.verify(&self.network, quorum));
        }
        result
    }

    /// Returns the history that ends with roster `sequence`.
    fn open_history(&mut self, sequence: u32) -> Result<&mut RosterHistory, EvidenceError> {
        let histories = &mut self.rosters.0;
        if sequence == 0 {
            histories.entry(0).or_default();
        }
        let last = histories.range_mut(..=sequence).next_back();
        last.map(|(_, history)| history)
            .filter(|history| history.get_roster().sequence == sequence)
            .map(Arc::make_mut)
            .ok_or_else(|| {
                EvidenceError::Malformed(format!(
                    "it lacks roster {sequence}, which a change follows"
                ))
            })
    }

    fn add_snapshot_part(
        &mut self,
        index: u64,
        part: &RosterSnapshotPart,
    ) -> Result<(), EvidenceError> {
        self.snapshot_bytes.extend(&part.bytes);
        if part.is_last {
            let roster = Roster::from_snapshot(&std::mem::take(&mut self.snapshot_bytes))?;
            if roster.sequence != part.sequence {
                return Err(EvidenceError::Malformed(format!(
                    "the snapshot of roster {} holds roster {}",
                    part.sequence, roster.sequence
                )));
            }
            let history = RosterHistory::new(index, roster);
            self.rosters.0.insert(part.sequence, Arc::new(history));
        }
        Ok(())
    }

    /// Fails if no signature of the curators covers one of the snapshots.
    pub fn finish(self) -> Result<KnownRosters, EvidenceError> {
        match self
            .rosters
            .0
            .iter()
            .find(|(_, history)| !history.is_certified())
        {
            Some((sequence, _)) => Err(EvidenceError::Malformed(format!(
                "it lacks a change that certifies the snapshot of roster {sequence}"
            ))),
            None => Ok(self.rosters),
        }
    }
}
