//! Consecutive rosters, from the empty one or from a snapshot.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::roster::OperatorChanges;
use crate::{
    MAX_ENTRY_BYTES, OperatorId, Platform, PublicKey, Roster, RosterChange, RosterError,
    RosterHash, RosterUpdate, WeightCap,
};

/// The rest of the leaf is its version, its kind and the fixed fields.
const SNAPSHOT_PART_BYTES: usize = MAX_ENTRY_BYTES - 11;

/// A part of [`Roster::to_snapshot`]. The parts directly follow the change that gave that roster.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RosterSnapshotPart {
    pub sequence: u32,
    pub is_last: bool,
    pub bytes: Vec<u8>,
}

impl Roster {
    /// Returns the parts that the log derives for this roster, which are none for most.
    pub fn list_snapshot_parts(&self) -> Vec<RosterSnapshotPart> {
        if !self.has_snapshot() {
            return Vec::new();
        }
        let bytes = self.to_snapshot();
        let chunks = bytes.chunks(SNAPSHOT_PART_BYTES);
        let part_count = chunks.len();
        let create_part = |(index, chunk): (usize, &[u8])| RosterSnapshotPart {
            sequence: self.sequence,
            is_last: index + 1 == part_count,
            bytes: chunk.to_vec(),
        };
        chunks.enumerate().map(create_part).collect()
    }
}

/// One roster of a [`RosterHistory`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterVersion {
    /// That of the entry which gave this roster.
    pub leaf_index: u64,
    pub hash: RosterHash,
    /// Whether that entry is a [`RosterUpdate`].
    pub is_update: bool,
    /// The sequence of the latest snapshot whose hash, or a later one, curators have signed; or 0.
    pub certified_snapshot: u32,
    latest_snapshot: u32,
    weight_cap: WeightCap,
    operator_count: u32,
    /// The values in the previous roster.
    replaced_operators: OperatorChanges,
}

/// The latest of some consecutive rosters, with what it takes to restore the earlier ones. The caller
/// verifies the curators' signatures on each entry.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RosterHistory {
    roster: Roster,
    earlier_versions: Vec<RosterVersion>,
    latest_version: RosterVersion,
}

impl Default for RosterHistory {
    fn default() -> Self {
        Self::new(0, Roster::default())
    }
}

impl RosterHistory {
    /// `roster` is empty, or comes from the snapshot at `leaf_index`.
    pub fn new(leaf_index: u64, roster: Roster) -> Self {
        Self {
            latest_version: RosterVersion {
                leaf_index,
                hash: roster.hash,
                is_update: false,
                certified_snapshot: 0,
                latest_snapshot: roster.sequence,
                weight_cap: roster.weight_cap,
                operator_count: roster.operators.len() as u32,
                replaced_operators: OperatorChanges::new(),
            },
            earlier_versions: Vec::new(),
            roster,
        }
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    pub fn get_sequences(&self) -> RangeInclusive<u32> {
        let last = self.roster.sequence;
        last.saturating_sub(self.earlier_versions.len() as u32)..=last
    }

    pub fn get_version(&self, sequence: u32) -> Option<&RosterVersion> {
        if sequence == self.roster.sequence {
            return Some(&self.latest_version);
        }
        let index = sequence.checked_sub(*self.get_sequences().start())?;
        self.earlier_versions.get(index as usize)
    }

    /// Whether curators have signed every roster of this history, or the change that gives it.
    pub fn is_certified(&self) -> bool {
        self.latest_version.certified_snapshot >= *self.get_sequences().start()
    }

    /// Returns the last roster of this history among the first `log_size` leaves.
    pub fn find_sequence_at(&self, log_size: u64) -> Option<u32> {
        if self.latest_version.leaf_index < log_size {
            return Some(self.roster.sequence);
        }
        let count = self
            .earlier_versions
            .partition_point(|version| version.leaf_index < log_size);
        Some(self.get_sequences().start() + (count as u32).checked_sub(1)?)
    }

    /// Returns what the rosters after `sequence` have replaced, the latest first.
    fn list_replaced_after(&self, sequence: u32) -> impl Iterator<Item = &OperatorChanges> {
        let versions = self.earlier_versions.iter().chain([&self.latest_version]);
        versions
            .rev()
            .take(self.roster.sequence.saturating_sub(sequence) as usize)
            .map(|version| &version.replaced_operators)
    }

    /// [`Roster::get_weights`] of roster `sequence`.
    pub fn get_weights(&self, sequence: u32, platform: &Platform) -> Option<Vec<u32>> {
        let version = self.get_version(sequence)?;
        let operators = self
            .roster
            .operators
            .iter()
            .take(version.operator_count as usize);
        let mut weights = Vec::from_iter(operators.map(|operator| operator.get_weight(platform)));
        for (id, operator) in self.list_replaced_after(sequence).flatten() {
            if let Some(weight) = weights.get_mut(id.0 as usize) {
                *weight = operator.get_weight(platform);
            }
        }
        version.weight_cap.cap_weights(&mut weights);
        Some(weights)
    }

    /// Returns every platform that an operator has had in any of the rosters.
    pub fn list_platforms(&self) -> BTreeSet<Platform> {
        let replaced = self.list_replaced_after(0).flat_map(|each| each.values());
        let operators = self.roster.operators.iter().chain(replaced);
        let platforms = BTreeSet::from_iter(operators.flat_map(|each| each.weights.keys()));
        platforms.into_iter().cloned().collect()
    }

    /// Returns the root key of operator `id` in roster `sequence`.
    pub fn find_root_key(&self, sequence: u32, id: OperatorId) -> Option<PublicKey> {
        self.get_version(sequence)
            .filter(|version| id.0 < version.operator_count)?;
        let replaced = self.list_replaced_after(sequence);
        let earlier = replaced.filter_map(|operators| operators.get(&id)).last();
        Some(earlier.or(self.roster.get_operator(id))?.root_key)
    }

    pub fn check_update(&self, update: &RosterUpdate) -> Result<(), RosterError> {
        if self.roster.sequence > 0 && !self.latest_version.is_update {
            return Err(RosterError::RetiredFormat);
        }
        self.roster.check_update(update)
    }

    pub fn apply_update(
        &mut self,
        leaf_index: u64,
        update: &RosterUpdate,
    ) -> Result<(), RosterError> {
        self.check_update(update)?;
        let replaced_operators = self.roster.commit_update(update);
        self.push_version(leaf_index, replaced_operators).is_update = true;
        Ok(())
    }

    /// Returns the [`RosterVersion::certified_snapshot`] that `change` would give.
    pub fn check_change(&self, change: &RosterChange) -> Result<u32, RosterError> {
        let certified_snapshot = self.check_base(change)?;
        self.roster.resolve_change(change)?;
        Ok(certified_snapshot)
    }

    pub fn apply_change(
        &mut self,
        leaf_index: u64,
        change: &RosterChange,
    ) -> Result<(), RosterError> {
        let certified_snapshot = self.check_base(change)?;
        let changes = self.roster.resolve_change(change)?;
        let replaced_operators = self.roster.commit_change(change, changes);
        self.push_version(leaf_index, replaced_operators)
            .certified_snapshot = certified_snapshot;
        Ok(())
    }

    /// A base before this history cannot be checked, and certifies nothing.
    fn check_base(&self, change: &RosterChange) -> Result<u32, RosterError> {
        let certified_snapshot = self.latest_version.certified_snapshot;
        let sequence = change.base_sequence;
        let hash = change.base_hash;
        match self.get_version(sequence) {
            Some(base) if base.hash == hash => Ok(certified_snapshot.max(base.latest_snapshot)),
            None if sequence < self.roster.sequence => Ok(certified_snapshot),
            _ => Err(RosterError::UnknownBase { sequence, hash }),
        }
    }

    fn push_version(
        &mut self,
        leaf_index: u64,
        replaced_operators: OperatorChanges,
    ) -> &mut RosterVersion {
        let roster = &self.roster;
        let version = RosterVersion {
            leaf_index,
            hash: roster.hash,
            is_update: false,
            certified_snapshot: self.latest_version.certified_snapshot,
            latest_snapshot: if roster.has_snapshot() {
                roster.sequence
            } else {
                self.latest_version.latest_snapshot
            },
            weight_cap: roster.weight_cap,
            operator_count: roster.operators.len() as u32,
            replaced_operators,
        };
        self.earlier_versions
            .push(std::mem::replace(&mut self.latest_version, version));
        &mut self.latest_version
    }
}
