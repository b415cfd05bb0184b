//! A store that keeps changed rows in memory and commits them in the background, as a snapshot.
//! After a crash it holds the last snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMapExt;

use crate::file::{RowFile, RowMap, RowReader};
use crate::maintenance::Maintenance;
use crate::merge::{RowIterator, merge_rows};
use crate::run::write_run;
use crate::{LiveRow, RowKey, RowView, Store, StoreError};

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
    reader: Arc<RowReader>,
    maintenance: Maintenance,
    file: Arc<RowFile>,
}

fn count_bytes(value: &Option<Vec<u8>>) -> usize {
    value.as_ref().map_or(0, Vec::capacity) + ROW_OVERHEAD_BYTES
}

impl DiskStore {
    /// Opens the last snapshot in the file at `path`, or an empty store. Older rows are in the
    /// directory of the same name with the extension `runs`.
    pub fn open(path: &Path) -> Result<Self, StoreError> {
        Self::from_file(RowFile::open(path)?)
    }

    /// Opens the store at `path`, and replaces its rows by `rows`, which are sorted by key. After an
    /// error in `rows` or a crash it holds the previous ones.
    pub fn import_rows(
        path: &Path,
        rows: impl Iterator<Item = Result<LiveRow, StoreError>>,
    ) -> Result<Self, StoreError> {
        let file = RowFile::open(path)?;
        let rows = rows.map(|row| row.map(|(key, value)| (key, Some(value))));
        file.replace_rows(write_run(&file.run_directory, rows)?)?;
        Self::from_file(file)
    }

    /// Returns the function that reads the recent rows of a view of the store as it is now. Call that
    /// soon, on any thread: until then redb reuses no page.
    pub fn prepare_view(&self) -> impl FnOnce() -> Result<RowView, StoreError> + Send + use<> {
        let changed_rows = [
            Arc::new(self.dirty_rows.clone()),
            self.snapshot_rows.clone(),
        ];
        let reader = self.reader.clone();
        move || {
            let sort_rows = |rows: Arc<RowMap>| -> RowIterator<'_> {
                let rows = BTreeMap::from_iter(Arc::unwrap_or_clone(rows));
                Box::new(rows.into_iter().map(Ok))
            };
            let mut sources = Vec::from(changed_rows.map(sort_rows));
            sources.push(reader.iterate_recent_rows([0; _])?);
            Ok(RowView {
                recent_rows: merge_rows(sources).collect::<Result<_, _>>()?,
                runs: reader.runs.clone(),
            })
        }
    }

    fn from_file(file: RowFile) -> Result<Self, StoreError> {
        let file = Arc::new(file);
        Ok(Self {
            dirty_rows: RowMap::default(),
            dirty_bytes: 0,
            snapshot_rows: Arc::default(),
            snapshot_thread: None,
            last_snapshot_time: Instant::now(),
            limit_factor: rand::random_range(LIMIT_FACTORS),
            reader: file.begin_read()?.into(),
            maintenance: Maintenance::default(),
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

    /// Whether further writes would soon wait for the running snapshot. A bulk writer pauses meanwhile.
    pub fn is_backlogged(&self) -> bool {
        self.dirty_bytes > MAX_DIRTY_BYTES / 2
            && self
                .snapshot_thread
                .as_ref()
                .is_some_and(|thread| !thread.is_finished())
    }

    /// Waits for the running snapshot if too many rows have changed since it started. It also fails
    /// if a background check has found corruption.
    pub fn is_snapshot_due(&mut self) -> Result<bool, StoreError> {
        if !self.reader.runs.is_empty() {
            self.maintenance.poll_jobs(&self.file)?;
        }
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
            Err(_) => self.reader = commit().inspect_err(|_| self.restore_dirty_rows())?.into(),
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
        self.reader = result.inspect_err(|_| self.restore_dirty_rows())?.into();
        if self.reader.runs.len() > 1 {
            self.maintenance.start_merge(&self.file);
        }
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
    use std::path::PathBuf;
    use std::sync::atomic::AtomicBool;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::MemoryStore;
    use crate::maintenance::merge_runs;

    fn open_store(directory: &Path, max_recent_bytes: u64) -> Result<DiskStore, StoreError> {
        let path = directory.join("rows.redb");
        DiskStore::from_file(RowFile::open_with_limits(&path, 1 << 20, max_recent_bytes)?)
    }

    fn create_row_key(index: u32) -> RowKey {
        let mut key = [0; 33];
        key[0] = (index % 3) as u8;
        key[1..5].copy_from_slice(&index.to_le_bytes());
        key
    }

    fn read_value(store: &impl Store, index: u32) -> Result<Option<Vec<u8>>, StoreError> {
        store.read_row(&create_row_key(index), <[u8]>::to_vec)
    }

    fn list_run_paths(directory: &Path) -> Vec<PathBuf> {
        let entries = directory.join("rows.runs").read_dir().unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Writes one run of `row_count` rows, and returns its path.
    fn write_one_run(directory: &Path, row_count: u32) -> PathBuf {
        let mut store = open_store(directory, 0).unwrap();
        for index in 1..=row_count {
            store.write_row(create_row_key(index), Some(vec![index as u8; 500]));
        }
        store.sync().unwrap();
        list_run_paths(directory).remove(0)
    }

    #[test]
    fn runs_and_merges_change_no_read() {
        const KEY_COUNT: u32 = 1_500;
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut store = open_store(directories[0].path(), 200_000).unwrap();
        let mut unsplit_store = open_store(directories[1].path(), u64::MAX).unwrap();
        let mut expected = MemoryStore::default();
        for round in 0..60 {
            for _ in 0..random.random_range(0..400) {
                let key = create_row_key(random.random_range(0..KEY_COUNT));
                let length = [0, 40, 3_000][random.random_range(0..3)];
                let value = random.random_bool(0.7).then(|| vec![round; length]);
                store.write_row(key, value.clone());
                unsplit_store.write_row(key, value.clone());
                expected.write_row(key, value);
            }
            store.sync().unwrap();
            if round % 7 == 0 {
                drop(store);
                store = open_store(directories[0].path(), 200_000).unwrap();
            }
            store.flush().unwrap();
            for index in 0..KEY_COUNT {
                assert_eq!(
                    read_value(&store, index).unwrap(),
                    read_value(&expected, index).unwrap()
                );
            }
            for table in 0..4 {
                assert_eq!(
                    store.list_keys(table).unwrap(),
                    expected.list_keys(table).unwrap()
                );
            }
        }
        unsplit_store.sync().unwrap();
        assert_eq!(
            store.hash_rows().unwrap(),
            unsplit_store.hash_rows().unwrap()
        );
        drop(store);
        let store = open_store(directories[0].path(), 200_000).unwrap();
        merge_runs(&store.file, &AtomicBool::new(false)).unwrap();
        let run_count = list_run_paths(directories[0].path()).len();
        assert!((1..10).contains(&run_count), "{run_count}");
    }

    #[test]
    fn a_view_ignores_later_writes_and_an_import_is_atomic() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        write_one_run(directories[0].path(), 4);
        let mut store = open_store(directories[0].path(), u64::MAX).unwrap();
        for (index, value) in [(1, None), (2, Some(vec![0])), (3, Some(vec![]))] {
            store.sync().unwrap();
            store.write_row(create_row_key(index), value);
        }
        let create_view = store.prepare_view();
        store.write_row(create_row_key(4), None);
        store.sync().unwrap();
        let view = create_view().unwrap();

        write_one_run(directories[1].path(), 5);
        let path = directories[1].path().join("rows.redb");
        let failure = Err(std::io::Error::other("the download failed").into());
        assert!(DiskStore::import_rows(&path, view.iterate_rows([0; _]).chain([failure])).is_err());
        assert!(
            read_value(&DiskStore::open(&path).unwrap(), 5)
                .unwrap()
                .is_some()
        );
        let copy = DiskStore::import_rows(&path, view.iterate_rows([0; _])).unwrap();
        assert_eq!(
            [1, 2, 3, 4, 5].map(|index| read_value(&copy, index).unwrap()),
            [None, Some(vec![0]), Some(vec![]), Some(vec![4; 500]), None]
        );
        assert_eq!(list_run_paths(directories[1].path()).len(), 1);
    }

    #[test]
    fn short_lived_rows_leave_no_tombstones() {
        let directory = tempfile::tempdir().unwrap();
        write_one_run(directory.path(), 10);
        let mut store = open_store(directory.path(), 0).unwrap();
        for index in 10..1_000 {
            store.write_row(create_row_key(index), None);
        }
        store.sync().unwrap();
        assert_eq!(store.reader.runs[0].iterate_rows([0; _]).count(), 1);
    }

    #[test]
    fn every_bit_flip_and_every_truncation_of_a_run_is_corruption() {
        const ROW_COUNT: u32 = 12;
        let directory = tempfile::tempdir().unwrap();
        let path = write_one_run(directory.path(), ROW_COUNT);
        let original = std::fs::read(&path).unwrap();
        let read_rows = || {
            let store = open_store(directory.path(), 0)?;
            for index in 1..=ROW_COUNT {
                assert_eq!(read_value(&store, index)?, Some(vec![index as u8; 500]));
            }
            Ok(())
        };
        read_rows().unwrap();
        for offset in 0..original.len() {
            let mut flipped = original.clone();
            flipped[offset] ^= 1 << (offset % 8);
            for bytes in [&flipped, &original[..offset]] {
                std::fs::write(&path, bytes).unwrap();
                assert!(matches!(read_rows(), Err(StoreError::Corrupt(_))));
                let reopened = open_store(directory.path(), 0);
                assert!(matches!(reopened, Err(StoreError::Corrupt(_))));
            }
        }
    }

    #[test]
    fn an_open_reads_no_block_and_the_scrub_reads_all() {
        let directory = tempfile::tempdir().unwrap();
        let path = write_one_run(directory.path(), 3_000);
        let mut bytes = std::fs::read(&path).unwrap();
        let offset = bytes.len() / 2;
        bytes[offset] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let mut store = open_store(directory.path(), 0).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while store.flush().is_ok() {
            assert!(Instant::now() < deadline, "the scrub found nothing");
            std::thread::yield_now();
        }
    }

    #[test]
    fn a_store_without_its_file_is_empty_and_frees_its_runs() {
        let directory = tempfile::tempdir().unwrap();
        write_one_run(directory.path(), 10);
        std::fs::remove_file(directory.path().join("rows.redb")).unwrap();
        let store = open_store(directory.path(), 0).unwrap();
        assert_eq!(read_value(&store, 1).unwrap(), None);
        assert!(list_run_paths(directory.path()).is_empty());
    }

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
