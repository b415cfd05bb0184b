//! Typed rows in memory or on disk. Everything that is kept here can be recomputed from the log.

mod checked_file;
mod disk;
mod file;
mod filter;
mod key;
mod maintenance;
mod merge;
mod run;
mod view;
mod writeback;

use std::collections::HashMap;

pub use checked_file::CheckedFile;
pub use disk::DiskStore;
pub use key::Key;
pub use view::{LiveRow, RowView};
pub use writeback::write_back_file;

/// A table tag followed by a 32-byte key.
pub type RowKey = [u8; 33];

/// A storage failure. The state over the store must not be used after one.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Derived data contradicts its checksum or the log, and must be rebuilt.
    #[error("the index is corrupt: {0}")]
    Corrupt(String),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Reads observe every earlier write.
pub trait Store {
    /// Passes the row's value to `decode`, if the row exists.
    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError>;
    /// `None` deletes the row.
    fn write_row(&mut self, key: RowKey, value: Option<Vec<u8>>);
    /// Returns the keys of `table` in order.
    fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError>;
}

#[derive(Debug, Clone, Default)]
pub struct MemoryStore(HashMap<RowKey, Vec<u8>>);

impl Store for MemoryStore {
    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        Ok(self.0.get(key).map(|value| decode(value)))
    }

    fn write_row(&mut self, key: RowKey, value: Option<Vec<u8>>) {
        match value {
            Some(value) => self.0.insert(key, value),
            None => self.0.remove(&key),
        };
    }

    fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError> {
        let mut keys: Vec<_> = self
            .0
            .keys()
            .filter(|key| key[0] == table)
            .copied()
            .collect();
        keys.sort_unstable();
        Ok(keys)
    }
}
