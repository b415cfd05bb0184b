//! What the state machine needs from storage: the leaves, and rows by key.

use std::collections::HashMap;

/// A table tag followed by a 32-byte key.
pub type RowKey = [u8; 33];

/// A storage failure. The state machine must not be used after one.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Derived data contradicts its checksum or the other replicas, and must be rebuilt.
    #[error("the index is corrupt: {0}")]
    Corrupt(String),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Reads observe every earlier write.
pub trait Store {
    fn count_leaves(&self) -> u64;
    fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError>;
    /// `leaf` is at most [`hearth_core::MAX_ENTRY_BYTES`] long.
    fn append_leaf(&mut self, leaf: &[u8]);
    /// Passes the row's value to `decode`, if the row exists.
    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError>;
    fn write_row(&mut self, key: RowKey, value: Vec<u8>);
}

/// A whole log in memory.
#[derive(Debug, Clone, Default)]
pub struct MemoryStore {
    leaves: Vec<Vec<u8>>,
    rows: HashMap<RowKey, Vec<u8>>,
}

impl Store for MemoryStore {
    fn count_leaves(&self) -> u64 {
        self.leaves.len() as u64
    }

    fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError> {
        let leaf = self.leaves.get(index as usize).cloned();
        leaf.ok_or_else(|| StoreError::Corrupt(format!("leaf {index} is missing")))
    }

    fn append_leaf(&mut self, leaf: &[u8]) {
        self.leaves.push(leaf.to_vec());
    }

    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        Ok(self.rows.get(key).map(|value| decode(value)))
    }

    fn write_row(&mut self, key: RowKey, value: Vec<u8>) {
        self.rows.insert(key, value);
    }
}
