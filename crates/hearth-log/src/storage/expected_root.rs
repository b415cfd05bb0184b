//! Keeps the size and root of an index across its removal. A program whose rules differ would
//! otherwise replay the same commands to another tree, and every replica would sign that fork.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::fs::{ignore_not_found, sync_directory, write_durable};
use hearth_store::{DiskStore, Key, StoreError};

use super::{DiskLogStore, Header, HeaderKey, ROWS_FILE_NAME};
use crate::{Layout, LogStore};

const FILE_NAME: &str = "expected-root";

pub(crate) struct ExpectedRoot {
    header: Header,
    data_directory: PathBuf,
}

impl ExpectedRoot {
    /// A damaged file counts as a missing one, as a damaged index does.
    pub(crate) fn read(data_directory: &Path) -> io::Result<Option<Self>> {
        let bytes = ignore_not_found(fs_err::read(data_directory.join(FILE_NAME)))?;
        let header = bytes
            .as_deref()
            .and_then(<[u8]>::split_last_chunk)
            .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
            .and_then(|(content, _)| borsh::from_slice(content).ok());
        Ok(header.map(|header| Self {
            header,
            data_directory: data_directory.to_owned(),
        }))
    }

    /// Saves the header of the index, unless it is corrupt or a later one is saved already.
    pub(crate) fn save(data_directory: &Path) -> io::Result<()> {
        let path = Layout::new(data_directory)
            .index_directory
            .join(ROWS_FILE_NAME);
        let header = match DiskStore::open(&path).and_then(|rows| HeaderKey.read_row(&rows)) {
            Err(StoreError::Io(error)) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error);
            }
            result => result.ok().flatten().unwrap_or_default(),
        };
        if header.applied_index
            > Self::read(data_directory)?.map_or(0, |saved| saved.get_applied_index())
        {
            let mut bytes = borsh::to_vec(&header)?;
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            write_durable(&data_directory.join(FILE_NAME), &bytes)?;
        }
        Ok(())
    }

    pub(crate) fn remove(data_directory: &Path) -> io::Result<()> {
        ignore_not_found(fs_err::remove_file(data_directory.join(FILE_NAME)))?;
        sync_directory(data_directory)
    }

    pub(crate) fn get_applied_index(&self) -> u64 {
        self.header.applied_index
    }

    /// Returns the size and the root.
    pub(crate) fn get_tree(&self) -> (u64, hearth_tlog::Hash) {
        (self.header.size, self.header.root)
    }

    /// Compares `store`, which has applied the same commands, and removes the file if they agree.
    pub(crate) fn confirm_replay(&self, store: &DiskLogStore) -> io::Result<()> {
        let Header {
            applied_index,
            size,
            root,
            ..
        } = self.header;
        if (store.count_leaves(), store.compute_root()) != (size, root) {
            return Err(io::Error::other(format!(
                "the commands up to Raft index {applied_index} replay to another root than the previous index held \
                 (size {}, previously {size}), so this program would fork the log; run the previous version, \
                 or delete {} if the other replicas serve the log with this version",
                store.count_leaves(),
                self.data_directory.join(FILE_NAME).display()
            )));
        }
        Self::remove(&self.data_directory)
    }
}
