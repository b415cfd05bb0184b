//! Typed access to rows.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{RowKey, Store, StoreError};

/// A typed key: its borsh encoding, at most 32 bytes, selects a row of one table.
pub trait Key: BorshSerialize + Sized {
    /// `hearth-state` uses 1 to 127. A role keeps its own tables in the same store under the others.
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
        let row = store.read_row(&self.to_row_key(), borsh::from_slice)?;
        row.transpose()
            .map_err(|error| describe_corruption(Self::TABLE, &error))
    }

    /// Reads a row that another row or an entry refers to.
    fn require_row(&self, store: &impl Store) -> Result<Self::Row, StoreError> {
        self.read_row(store)?
            .ok_or_else(|| describe_corruption(Self::TABLE, &"the row is missing"))
    }

    fn write_row(&self, store: &mut impl Store, row: &Self::Row) {
        // `borsh::to_vec` would reserve 1 KiB for every row.
        let mut value = Vec::with_capacity(borsh::object_length(row).unwrap_or(0));
        row.serialize(&mut value)
            .expect("a row is representable in borsh");
        store.write_row(self.to_row_key(), Some(value));
    }

    fn delete_row(&self, store: &mut impl Store) {
        store.write_row(self.to_row_key(), None);
    }

    /// Returns every key of the table, in the order of their encodings.
    fn list_keys(store: &impl Store) -> Result<Vec<Self>, StoreError>
    where
        Self: BorshDeserialize,
    {
        let keys = store.list_keys(Self::TABLE)?.into_iter();
        let keys: Result<_, _> = keys.map(|key| Self::deserialize(&mut &key[1..])).collect();
        keys.map_err(|error| describe_corruption(Self::TABLE, &error))
    }
}

fn describe_corruption(table: u8, cause: &dyn std::fmt::Display) -> StoreError {
    StoreError::Corrupt(format!("table {table}: {cause}"))
}
