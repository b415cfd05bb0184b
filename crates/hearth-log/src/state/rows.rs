//! The index's tables. Changing a row's encoding requires a new `storage::INDEX_VERSION`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, BlobRef, KeyIndex, ObjectId, OperatorId, Outcome, Platform, Seed, Standing,
};
use hearth_verify::Vote;

use super::store::{RowKey, Store, StoreError};
use crate::SeedInput;

/// A typed key: its borsh encoding, at most 32 bytes, selects a row of one table.
pub(super) trait Key: BorshSerialize {
    const TABLE: u8;
    type Row: BorshSerialize + BorshDeserialize;

    fn to_row_key(&self) -> RowKey {
        let mut key = [0; 33];
        key[0] = Self::TABLE;
        self.serialize(&mut &mut key[1..])
            .expect("a key is at most 32 bytes");
        key
    }

    fn read_row(&self, store: &impl Store) -> Result<Option<Self::Row>, StoreError> {
        let row = store
            .read_row(&self.to_row_key(), borsh::from_slice)?
            .transpose();
        row.map_err(|error| StoreError::Corrupt(format!("a row of table {}: {error}", Self::TABLE)))
    }

    /// Reads a row that another row or entry refers to.
    fn require_row(&self, store: &impl Store) -> Result<Self::Row, StoreError> {
        let row = self.read_row(store)?;
        row.ok_or_else(|| StoreError::Corrupt(format!("a row of table {} is missing", Self::TABLE)))
    }

    fn write_row(&self, store: &mut impl Store, row: &Self::Row) {
        // `borsh::to_vec` would reserve 1 KiB for every row.
        let mut value = Vec::with_capacity(borsh::object_length(row).unwrap_or(0));
        row.serialize(&mut value)
            .expect("a row is representable in borsh");
        store.write_row(self.to_row_key(), value);
    }
}

impl Key for ActionId {
    const TABLE: u8 = 1;
    type Row = ActionRow;
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ActionRow {
    pub schedule_index: u64,
    pub evidence_index: Option<u64>,
    pub provisional_index: Option<u64>,
    /// The distinct outcomes of `records`.
    pub outcomes: Vec<Outcome>,
    /// In log order.
    pub records: Vec<RecordSummary>,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct RecordSummary {
    pub leaf_index: u64,
    pub key_index: KeyIndex,
    pub operator: OperatorId,
    pub outcome_index: u32,
    pub standing: Standing,
}

impl ActionRow {
    pub(super) fn get_outcome(&self, record: &RecordSummary) -> Outcome {
        self.outcomes[record.outcome_index as usize]
    }

    pub(super) fn list_vouchers(&self, output: BlobRef) -> impl Iterator<Item = &RecordSummary> {
        self.records.iter().filter(move |record| {
            record.standing == Standing::Vouches
                && self.get_outcome(record) == Outcome::Success { output }
        })
    }

    /// Returns the votes among the first `log_size` leaves.
    pub(super) fn list_votes(&self, log_size: u64) -> Vec<Vote> {
        let to_vote = |record: &RecordSummary| {
            let output = match record.standing {
                Standing::Vouches => Some(self.get_outcome(record).get_blob()),
                Standing::FirstFailure => None,
                Standing::Repeated | Standing::RevokedKey => return None,
            };
            Some(Vote {
                operator: record.operator,
                output,
            })
        };
        let records = self
            .records
            .iter()
            .take_while(|record| record.leaf_index < log_size);
        records.filter_map(to_vote).collect()
    }
}

/// A `Schedule` entry's leaf index, big-endian so that inserts are sequential.
#[derive(BorshSerialize)]
pub(super) struct ScheduleKey([u8; 8]);

impl ScheduleKey {
    pub(super) fn new(leaf_index: u64) -> Self {
        Self(leaf_index.to_be_bytes())
    }
}

impl Key for ScheduleKey {
    const TABLE: u8 = 2;
    type Row = ScheduleRow;
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct ScheduleRow {
    pub platform: Platform,
    pub roster_sequence: u32,
    /// The `Seed` entry's leaf index and value.
    pub seed: Option<(u64, Seed)>,
    /// Actions that got a record before the seed, and are judged when it is logged.
    pub early_actions: Vec<ActionId>,
}

impl Key for ObjectId {
    const TABLE: u8 = 3;
    type Row = ObjectRow;
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ObjectRow {
    pub leaf_index: u64,
    pub is_recipe: bool,
}

/// The hash of an admitted submission other than a record. The row is its leaf index.
#[derive(BorshSerialize)]
pub(super) struct SubmissionKey(pub [u8; 32]);

impl Key for SubmissionKey {
    const TABLE: u8 = 4;
    type Row = u64;
}

/// The big-endian ordinal of an entry that changes the registry. The row is its leaf index.
#[derive(BorshSerialize)]
pub(super) struct RegistryEntryKey(pub [u8; 8]);

impl Key for RegistryEntryKey {
    const TABLE: u8 = 5;
    type Row = u64;
}

/// The one row that lists the `Schedule` entries without a seed.
#[derive(BorshSerialize)]
pub(super) struct PendingSeedsKey;

impl Key for PendingSeedsKey {
    const TABLE: u8 = 6;
    type Row = BTreeMap<u64, SeedInput>;
}
