//! The state machine's store on disk. All of it derives from the Raft log, so it is written behind
//! the acknowledgement and may be deleted while the replica is stopped.
//!
//! A snapshot syncs the leaf files and then commits the changed rows together with a header. After
//! a crash the files are truncated to the header's size and later commands are applied again.

mod expected_root;
mod leaves;

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use expected_root::ExpectedRoot;
use hearth_store::{DiskStore, Key, LiveRow, RowView, StoreError};
use hearth_tlog::{Frontier, TileKind};
pub(crate) use leaves::{LeafFiles, LeafWriter};

use crate::{LogMachine, LogStore, StoreWithLeaves};

/// An index of another version is rebuilt.
const INDEX_VERSION: u32 = 3;
const ROWS_FILE_NAME: &str = "rows.redb";

#[derive(BorshSerialize)]
struct HeaderKey;

impl Key for HeaderKey {
    const TABLE: u8 = 0;
    type Row = Header;
}

/// The row holds the leaves that [`LeafWriter`] has not written to its files.
#[derive(BorshSerialize)]
struct OpenBlockKey(u8);

/// It shares the table of [`HeaderKey`].
const OPEN_BLOCK_KEY: OpenBlockKey = OpenBlockKey(1);

impl Key for OpenBlockKey {
    const TABLE: u8 = 0;
    type Row = Vec<u8>;
}

/// Its encoding is the same in every version.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Header {
    version: u32,
    applied_index: u64,
    size: u64,
    root: hearth_tlog::Hash,
}

pub type DiskLogStore = StoreWithLeaves<DiskStore, LeafWriter>;

/// Stores the `rows` of a snapshot as those of an index in `directory`.
pub(crate) fn import_rows(
    directory: &Path,
    rows: impl Iterator<Item = Result<LiveRow, StoreError>>,
) -> Result<DiskStore, StoreError> {
    DiskStore::import_rows(&directory.join(ROWS_FILE_NAME), rows)
}

/// What `fsck` compares with a replay of the commands up to `applied_index`.
#[derive(Clone, Copy)]
pub(crate) struct Fingerprint {
    pub applied_index: u64,
    /// False for an index of another version, which the next start rebuilds.
    pub includes_rows: bool,
    pub hash: [u8; 32],
}

impl Fingerprint {
    /// Reads the whole index in `directory`. Returns `None` if it is absent or has applied nothing.
    pub(crate) fn read(directory: &Path) -> Result<Option<Self>, StoreError> {
        if !directory.exists() {
            return Ok(None);
        }
        let rows = DiskStore::open(&directory.join(ROWS_FILE_NAME))?;
        let Some(header) = HeaderKey.read_row(&rows)? else {
            return Ok(None);
        };
        let includes_rows =
            header.version == INDEX_VERSION && !hearth_state::State::has_outdated_tables(&rows)?;
        let hash = if includes_rows {
            DiskLogStore::from_rows(directory, rows)?.compute_fingerprint(true)?
        } else {
            header.root
        };
        Ok((header.applied_index > 0).then_some(Self {
            applied_index: header.applied_index,
            includes_rows,
            hash,
        }))
    }
}

impl DiskLogStore {
    /// Opens the last snapshot in `directory`, or an empty store.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        hearth_io::fs::create_directory(directory)?;
        Self::from_rows(directory, DiskStore::open(&directory.join(ROWS_FILE_NAME))?)
    }

    fn from_rows(directory: &Path, rows: DiskStore) -> Result<Self, StoreError> {
        let header = HeaderKey.read_row(&rows)?;
        if let Some(Header { version, .. }) = header
            && version != INDEX_VERSION
        {
            return Err(StoreError::Corrupt(format!(
                "its version is {version}, not {INDEX_VERSION}"
            )));
        }
        let header = header.unwrap_or_default();
        let open_block = OPEN_BLOCK_KEY.read_row(&rows)?.unwrap_or_default();
        let leaves = LeafWriter::open(directory, header.size, open_block)?;
        if header.size > 0 && leaves.get_frontier().compute_root() != header.root {
            return Err(StoreError::Corrupt(
                "the hash files do not yield the saved root".into(),
            ));
        }
        Ok(Self { rows, leaves })
    }

    /// Returns the `applied_index` of the latest snapshot, or 0.
    pub fn read_applied_index(&self) -> Result<u64, StoreError> {
        Ok(HeaderKey.read_row(self)?.unwrap_or_default().applied_index)
    }

    pub(crate) fn get_files(&self) -> &Arc<LeafFiles> {
        self.leaves.get_files()
    }

    pub fn compute_root(&self) -> hearth_tlog::Hash {
        self.leaves.get_frontier().compute_root()
    }

    /// Returns the tree, and the result of [`DiskStore::prepare_view`].
    pub(crate) fn prepare_view(
        &self,
    ) -> (
        Frontier,
        impl FnOnce() -> Result<RowView, StoreError> + Send + use<>,
    ) {
        (self.leaves.get_frontier().clone(), self.rows.prepare_view())
    }

    /// Reads the whole store, which must have no change since its last snapshot, and returns a hash
    /// of its rows. They include the root, against which every leaf and tile is checked.
    /// Without `includes_rows` it returns that root.
    pub(crate) fn compute_fingerprint(&self, includes_rows: bool) -> Result<[u8; 32], StoreError> {
        for tile in hearth_tlog::list_new_tiles(0, self.count_leaves()) {
            // The hashes of level 0 are computed from the leaves.
            if tile.kind != TileKind::Entries {
                self.get_files().read_tile(tile)?;
            }
        }
        if includes_rows {
            self.rows.hash_rows()
        } else {
            Ok(self.compute_root())
        }
    }

    /// Takes a snapshot and waits until it is durable.
    pub fn sync(&mut self, applied_index: u64) -> Result<(), StoreError> {
        self.start_snapshot(applied_index)?;
        self.rows.finish_snapshot()
    }

    fn start_snapshot(&mut self, applied_index: u64) -> Result<(), StoreError> {
        let header = Header {
            version: INDEX_VERSION,
            applied_index,
            size: self.leaves.flush()?,
            root: self.compute_root(),
        };
        HeaderKey.write_row(self, &header);
        OPEN_BLOCK_KEY.write_row(&mut self.rows, self.leaves.get_open_block());
        let files = self.get_files().clone();
        self.rows.start_snapshot(move || Ok(files.sync()?))
    }
}

impl LogMachine<DiskLogStore> {
    /// Makes the appended leaves readable by other threads, starts a snapshot in the
    /// background if one is due, and returns the number of leaves.
    pub fn flush(&mut self, applied_index: u64) -> Result<u64, StoreError> {
        if self.get_store_mut().rows.is_snapshot_due()? {
            self.save().start_snapshot(applied_index)?;
        }
        Ok(self.get_store_mut().leaves.flush()?)
    }
}

impl LogStore for DiskLogStore {
    fn count_leaves(&self) -> u64 {
        self.leaves.get_frontier().size()
    }

    fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError> {
        self.leaves.read_leaf(index)
    }

    fn compute_prefix_root(&self, size: u64) -> Result<hearth_tlog::Hash, StoreError> {
        if size == self.count_leaves() {
            Ok(self.compute_root())
        } else {
            self.get_files().compute_root(size)
        }
    }

    fn append_leaf(&mut self, leaf: &[u8]) {
        self.leaves.append(leaf);
    }
}
