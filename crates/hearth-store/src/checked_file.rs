//! A redb backend that detects a page that has changed on the disk. redb verifies pages only in
//! its integrity check, so a damaged key or branch would otherwise read as an absent row.
//!
//! The checksums are in memory. Each comes from a write, or from the first read of its block, which
//! for a live page is part of the integrity check at open.

use std::fs::File;
use std::io;
use std::ops::Bound;

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

/// redb's smallest page. Only its header, which it reads at open alone, is smaller.
const BLOCK_BYTES: usize = 4096;
/// Stands for a block that was neither read nor written as a whole.
const UNKNOWN_CHECKSUM: u32 = 0;

#[derive(Debug)]
pub struct CheckedFile {
    file: FileBackend,
    checksums: Mutex<Vec<u32>>,
}

impl CheckedFile {
    pub fn new(file: File) -> Self {
        Self {
            file: FileBackend::new(file),
            checksums: Mutex::default(),
        }
    }

    /// Passes `visit` the stored and the actual checksum of each block that `bytes` overlap at
    /// `offset`. The actual one is unknown if they cover only a part of the block.
    fn visit_checksums(&self, offset: u64, bytes: &[u8], mut visit: impl FnMut(&mut u32, u32)) {
        let offset = offset as usize;
        for index in offset / BLOCK_BYTES..(offset + bytes.len()).div_ceil(BLOCK_BYTES) {
            let block = (index * BLOCK_BYTES)
                .checked_sub(offset)
                .and_then(|start| bytes.get(start..start + BLOCK_BYTES));
            let actual = block.map_or(UNKNOWN_CHECKSUM, |block| crc32fast::hash(block).max(1));
            let mut checksums = self.checksums.lock();
            if checksums.len() <= index {
                checksums.resize(index + 1, UNKNOWN_CHECKSUM);
            }
            visit(&mut checksums[index], actual);
        }
    }
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let mut is_intact = true;
        self.visit_checksums(offset, out, |stored, actual| match *stored {
            UNKNOWN_CHECKSUM => *stored = actual,
            _ => is_intact &= actual == *stored || actual == UNKNOWN_CHECKSUM,
        });
        is_intact.then_some(()).ok_or_else(|| {
            let message = format!("the page at offset {offset} does not match its checksum");
            io::Error::new(io::ErrorKind::InvalidData, message).into()
        })
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.visit_checksums(offset, data, |stored, actual| *stored = actual);
        self.file.write(offset, data)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.checksums
            .lock()
            .truncate(length as usize / BLOCK_BYTES);
        self.file.set_len(length)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.file.query_lock_range(start, end)
    }
}
