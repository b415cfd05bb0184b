//! The number of entries that this replica may have acknowledged.
//!
//! A segment cannot show whether its last batch was torn or became corrupt later. So each batch is
//! flushed first, then this count, and only then is the batch acknowledged.

use std::io;
use std::path::Path;

use fs_err::os::unix::fs::FileExt;
use hearth_io::fs::{ignore_not_found, read_limited, write_durable};

use crate::frame::{encode_checksummed, strip_checksum};

const FILE_NAME: &str = "durable-count";
const MAX_FILE_BYTES: u64 = 1024;

/// Returns `None` if the file is corrupt or unreadable, and 0 if an earlier version wrote none.
pub(crate) fn read_durable_count(directory: &Path) -> Option<u64> {
    match ignore_not_found(read_limited(&directory.join(FILE_NAME), MAX_FILE_BYTES)).ok()? {
        Some(bytes) => borsh::from_slice(strip_checksum(0, &bytes)?).ok(),
        None => Some(0),
    }
}

pub(crate) struct DurableCountFile(fs_err::File);

impl DurableCountFile {
    pub(crate) fn create(directory: &Path, entry_count: u64) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        write_durable(&path, &encode_checksummed(0, &entry_count))?;
        Ok(Self(fs_err::OpenOptions::new().write(true).open(path)?))
    }

    /// Overwrites one sector, which needs no free space and no flush of metadata.
    pub(crate) fn save_count(&self, entry_count: u64) -> io::Result<()> {
        self.0
            .write_all_at(&encode_checksummed(0, &entry_count), 0)?;
        self.0.sync_data()
    }
}
