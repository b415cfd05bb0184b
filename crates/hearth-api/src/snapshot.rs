//! A snapshot: a replica's rows after one Raft command, which are the same on every replica. A node
//! that lags far copies one that a majority attests, instead of replaying the log.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{NetworkId, hash_in_domain};
use hearth_store::{LiveRow, StoreError};
use hearth_tlog::{Frontier, Hash};

/// - `POST`: to the `u64` Raft index of a recent snapshot. Only the leader answers.
/// - `GET <path>/<Raft index>`: its `Option<SnapshotDescription>`, which is absent until it is hashed.
/// - `POST <path>/<Raft index>`: a `RowKey` to a `Vec<LiveRow>` of the next rows after that key, which
///   ends with the row that reaches [`ROW_PAGE_BYTES`]. It is empty after the last row.
pub const SNAPSHOTS_PATH: &str = "/v1/snapshots";
pub const ROW_PAGE_BYTES: usize = 4 << 20;
/// Precedes the rows of a snapshot, which omit the replica's own header in table 0.
pub const KEY_BEFORE_ROWS: hearth_store::RowKey = {
    let mut key = [u8::MAX; _];
    key[0] = 0;
    key
};
/// Replaying this many entries takes a few seconds.
pub const DEFAULT_MIN_SNAPSHOT_LAG: u64 = 200_000;
/// A copy of the rows is about this much faster than a replay of their entries.
const COPY_SPEEDUP: u64 = 8;

/// The rows of a snapshot. Unless they match its description, they end with an error.
pub type SnapshotRows = Box<dyn Iterator<Item = Result<LiveRow, StoreError>>>;

/// Whether a node with `own_size` entries should copy a snapshot of `size` entries.
pub fn is_snapshot_faster(own_size: u64, size: u64, min_lag: u64) -> bool {
    size.saturating_sub(own_size) > min_lag.max(size / COPY_SPEEDUP)
}

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotDescription {
    /// Identifies the epoch, and so the Raft log of `raft_index`.
    pub group_id: NetworkId,
    pub raft_index: u64,
    pub tree: Frontier,
    /// The result of a [`RowHasher`].
    pub rows: (u64, Hash),
}

impl SnapshotDescription {
    pub fn compute_hash(&self) -> Hash {
        hash_in_domain("snapshot", self)
    }
}

#[derive(Default)]
pub struct RowHasher {
    hasher: blake3::Hasher,
}

impl RowHasher {
    /// BLAKE3 is several times faster on a whole page than on each row.
    pub fn update(&mut self, rows: &[LiveRow]) {
        let mut bytes = Vec::new();
        for row in rows {
            row.serialize(&mut bytes).expect("a row is below 4 GiB");
        }
        self.hasher.update(&bytes);
    }

    pub fn count_bytes(&self) -> u64 {
        self.hasher.count()
    }

    /// Returns the length and the hash of the rows' encodings.
    pub fn finalize(&self) -> (u64, Hash) {
        (self.count_bytes(), self.hasher.finalize().into())
    }
}
