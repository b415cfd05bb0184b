//! A store that keeps changed rows in memory and commits them in the background, as a snapshot.
//! After a crash it holds the last snapshot.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMapExt;

use crate::file::{RowFile, RowMap, RowReader};
use crate::{RowKey, Store, StoreError};

/// A snapshot starts after this time, or once the changed rows have [`SNAPSHOT_BYTES`]. Both bound
/// the work that a restart repeats. Keys are hashes, so small snapshots write a page for each row.
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(10);
const SNAPSHOT_BYTES: usize = 16 << 20;
const LIMIT_FACTORS: Range<f64> = 0.5..1.0;
/// Changed rows above this size make the writer wait for the running snapshot.
const MAX_DIRTY_BYTES: usize = 64 << 20;
const ROW_OVERHEAD_BYTES: usize = 100;

pub struct DiskStore {
    dirty_rows: RowMap,
    dirty_bytes: usize,
    /// The rows of the latest snapshot, running or finished. Recent rows are the most often read.
    snapshot_rows: Arc<RowMap>,
    snapshot_thread: Option<JoinHandle<Result<RowReader, StoreError>>>,
    last_snapshot_time: Instant,
    /// Scales both limits of the next snapshot. Replicas hold the same rows, and would otherwise
    /// all pause and load their disks at the same moment.
    limit_factor: f64,
    reader: RowReader,
    file: Arc<RowFile>,
}

fn count_bytes(value: &Option<Vec<u8>>) -> usize {
    value.as_ref().map_or(0, Vec::capacity) + ROW_OVERHEAD_BYTES
}

impl DiskStore {
    /// Opens the last snapshot in the file at `path`, or an empty store.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let file = Arc::new(RowFile::open(path)?);
        Ok(Self {
            dirty_rows: RowMap::default(),
            dirty_bytes: 0,
            snapshot_rows: Arc::default(),
            snapshot_thread: None,
            last_snapshot_time: Instant::now(),
            limit_factor: rand::random_range(LIMIT_FACTORS),
            reader: file.begin_read()?,
            file,
        })
    }

    /// Returns a hash of every row of the last finished snapshot.
    pub fn hash_rows(&self) -> Result<[u8; 32], StoreError> {
        self.reader.hash_rows()
    }

    /// Starts a snapshot if one is due. Call it often, whenever the rows are consistent.
    pub fn flush(&mut self) -> Result<(), StoreError> {
        if self.is_snapshot_due()? && !self.dirty_rows.is_empty() {
            self.start_snapshot(|| Ok(()))?;
        }
        Ok(())
    }

    /// Takes a snapshot and waits until it is durable.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.start_snapshot(|| Ok(()))?;
        self.finish_snapshot()
    }

    /// Waits for the running snapshot if too many rows have changed since it started.
    pub fn is_snapshot_due(&mut self) -> Result<bool, StoreError> {
        let is_full = self.dirty_bytes > MAX_DIRTY_BYTES;
        if is_full
            || self
                .snapshot_thread
                .as_ref()
                .is_some_and(JoinHandle::is_finished)
        {
            self.finish_snapshot()?;
        }
        let is_old =
            self.last_snapshot_time.elapsed() > SNAPSHOT_INTERVAL.mul_f64(self.limit_factor);
        let is_large = self.dirty_bytes as f64 > SNAPSHOT_BYTES as f64 * self.limit_factor;
        Ok(self.snapshot_thread.is_none() && (is_large || is_old))
    }

    /// Commits the rows in the background, after `sync_files` has made durable what they refer to.
    /// It waits for the commit if the system refuses a thread.
    pub fn start_snapshot(
        &mut self,
        sync_files: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<(), StoreError> {
        self.finish_snapshot()?;
        // Growing a large map stalls the writer.
        let empty_rows = RowMap::with_capacity(self.dirty_rows.len());
        let rows = Arc::new(std::mem::replace(&mut self.dirty_rows, empty_rows));
        let old_rows = std::mem::replace(&mut self.snapshot_rows, rows.clone());
        self.dirty_bytes = 0;
        self.last_snapshot_time = Instant::now();
        self.limit_factor = rand::random_range(LIMIT_FACTORS);
        let file = self.file.clone();
        let commit = move || {
            // Freeing many rows takes milliseconds.
            drop(old_rows);
            sync_files()?;
            file.commit(&rows)?;
            file.begin_read()
        };
        let builder = std::thread::Builder::new().name("snapshot".into());
        // A failed `spawn` drops its closure, so the thread receives `commit` only once it exists.
        let (sender, receiver) = mpsc::channel::<Box<dyn FnOnce() -> _ + Send>>();
        match builder.spawn(move || receiver.recv().map_err(std::io::Error::other)?()) {
            Ok(thread) => {
                let _ = sender.send(Box::new(commit));
                self.snapshot_thread = Some(thread);
            }
            Err(_) => self.reader = commit().inspect_err(|_| self.restore_dirty_rows())?,
        }
        Ok(())
    }

    /// Waits until the running snapshot, if any, is durable.
    pub fn finish_snapshot(&mut self) -> Result<(), StoreError> {
        let Some(thread) = self.snapshot_thread.take() else {
            return Ok(());
        };
        let panic_error = |_| Err(std::io::Error::other("the snapshot thread panicked").into());
        let result = thread.join().unwrap_or_else(panic_error);
        self.reader = result.inspect_err(|_| self.restore_dirty_rows())?;
        Ok(())
    }

    /// Follows a failed snapshot, so that no later one omits its rows.
    fn restore_dirty_rows(&mut self) {
        for (key, value) in Arc::unwrap_or_clone(std::mem::take(&mut self.snapshot_rows)) {
            self.dirty_rows.entry(key).or_insert(value);
        }
    }

    fn find_changed_row(&self, key: &RowKey) -> Option<&Option<Vec<u8>>> {
        self.dirty_rows
            .get(key)
            .or_else(|| self.snapshot_rows.get(key))
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        if let Err(error) = self.finish_snapshot() {
            tracing::warn!(%error, "the last index snapshot failed");
        }
    }
}

impl Store for DiskStore {
    fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        match self.find_changed_row(key) {
            Some(value) => Ok(value.as_deref().map(decode)),
            None => self.reader.read_row(key, decode),
        }
    }

    fn write_row(&mut self, key: RowKey, value: Option<Vec<u8>>) {
        self.dirty_bytes += count_bytes(&value);
        if let Some(old_value) = self.dirty_rows.insert(key, value) {
            self.dirty_bytes = self.dirty_bytes.saturating_sub(count_bytes(&old_value));
        }
    }

    fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError> {
        let mut keys = BTreeSet::from_iter(self.reader.list_keys(table)?);
        let changed_keys = self.snapshot_rows.keys().chain(self.dirty_rows.keys());
        keys.extend(changed_keys.filter(|key| key[0] == table));
        keys.retain(|key| self.find_changed_row(key) != Some(&None));
        Ok(keys.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reopened_store_holds_exactly_the_last_snapshot() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.redb");
        let create_key =
            |table, byte| std::array::from_fn(|index| if index == 0 { table } else { byte });
        let [first, second, third] = [0, 1, u8::MAX].map(|byte| create_key(1, byte));
        let mut store = DiskStore::open(&path).unwrap();
        for key in [first, second, create_key(2, 0)] {
            store.write_row(key, Some(vec![7]));
        }
        store.sync().unwrap();
        store.write_row(second, None);
        store.write_row(third, Some(vec![8]));
        assert_eq!(store.list_keys(1).unwrap(), [first, third]);
        store.sync().unwrap();
        store.write_row(first, None);
        drop(store);

        let store = DiskStore::open(&path).unwrap();
        assert_eq!(store.list_keys(1).unwrap(), [first, third]);
        assert_eq!(store.read_row(&second, <[u8]>::to_vec).unwrap(), None);
        assert_eq!(
            store.read_row(&third, <[u8]>::to_vec).unwrap(),
            Some(vec![8])
        );
    }
}
