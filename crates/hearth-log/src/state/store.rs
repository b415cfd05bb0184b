//! What the state machine needs from storage: the state's rows, and the leaves.

use hearth_store::{MemoryStore, RowKey, Store, StoreError};
use hearth_tlog::{Frontier, Hash, hash_leaf};

/// Reads observe every earlier write.
pub trait LogStore: Store {
    fn count_leaves(&self) -> u64;
    fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError>;
    /// Returns the root of the first `size` leaves, which are all of them or were present when the
    /// store was opened.
    fn compute_prefix_root(&self, size: u64) -> Result<Hash, StoreError>;
    /// `leaf` is at most [`hearth_core::MAX_ENTRY_BYTES`] long.
    fn append_leaf(&mut self, leaf: &[u8]);
}

/// Rows together with the leaves that they derive from.
#[derive(Debug, Clone, Default)]
pub struct StoreWithLeaves<R, L> {
    pub(crate) rows: R,
    pub(crate) leaves: L,
}

impl<R: Store, L> Store for StoreWithLeaves<R, L> {
    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        self.rows.read_row(key, decode)
    }

    fn write_row(&mut self, key: RowKey, value: Option<Vec<u8>>) {
        self.rows.write_row(key, value);
    }

    fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError> {
        self.rows.list_keys(table)
    }
}

/// A whole log in memory.
pub type MemoryLogStore = StoreWithLeaves<MemoryStore, Vec<Vec<u8>>>;

impl LogStore for MemoryLogStore {
    fn count_leaves(&self) -> u64 {
        self.leaves.len() as u64
    }

    fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError> {
        let leaf = self.leaves.get(index as usize).cloned();
        leaf.ok_or_else(|| StoreError::Corrupt(format!("leaf {index} is missing")))
    }

    fn compute_prefix_root(&self, size: u64) -> Result<Hash, StoreError> {
        let mut frontier = Frontier::default();
        for index in 0..size {
            frontier.push(hash_leaf(&self.read_leaf(index)?));
        }
        Ok(frontier.compute_root())
    }

    fn append_leaf(&mut self, leaf: &[u8]) {
        self.leaves.push(leaf.to_vec());
    }
}
