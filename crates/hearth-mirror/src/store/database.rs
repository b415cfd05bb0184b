//! Typed tables in one redb file.
//!
//! Every row can be derived again from the log and the blob files. So changes stay in memory until
//! [`Database::flush`], and a damaged file is replaced by an empty one.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_blob::ReadFailure;
use hearth_io::fs::{create_directory, ignore_not_found};
use hearth_store::CheckedFile;
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use redb::{ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

type Slice = &'static [u8];
/// Each value ends with a checksum of the key and the value, since redb checks none on reads.
const ROWS: TableDefinition<Slice, Slice> = TableDefinition::new("rows-v2");
/// The rows without checksums that 4ae497b and earlier versions wrote.
const UNCHECKED_ROWS: TableDefinition<Slice, Slice> = TableDefinition::new("rows-v1");
/// Replaces the extension of a file with a bad sector, until a new table is complete.
const UNREADABLE_EXTENSION: &str = "unreadable";
/// The kernel's page cache holds the rest of the file.
const CACHE_BYTES: usize = 2 << 20;
/// A writer waits for a flush once this many changed rows, about 10 MB, are in memory.
const MAX_CHANGE_COUNT: usize = 1 << 16;

/// Encoded rows by encoded key. `None` is a deleted row.
type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// The rows whose key starts with one tag byte, in the order of their encoded keys.
pub(crate) struct Table<K, V>(u8, PhantomData<(K, V)>);

impl<K: BorshSerialize, V> Table<K, V> {
    pub(crate) const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    fn encode_key(&self, key: &K) -> Vec<u8> {
        encode_compactly(&(self.0, key))
    }
}

/// The current rows: the last flushed ones, under two layers of changes.
struct Rows {
    changes: Changes,
    /// The changes that a flush is writing.
    flushing_changes: Arc<Changes>,
    flushed_rows: ReadOnlyTable<Slice, Slice>,
}

pub(crate) struct Reader<'a> {
    /// The changes of a [`Writer`] that has not committed.
    changes: Changes,
    rows: &'a Rows,
}

pub(crate) struct Writer<'a>(Reader<'a>);

impl<'a> std::ops::Deref for Writer<'a> {
    type Target = Reader<'a>;

    fn deref(&self) -> &Reader<'a> {
        &self.0
    }
}

impl<'a> Reader<'a> {
    fn new(rows: Option<&'a Rows>) -> io::Result<Self> {
        Ok(Self {
            changes: Changes::new(),
            rows: rows.ok_or_else(create_closed_error)?,
        })
    }

    /// The newest comes first.
    fn list_layers(&self) -> [&Changes; 3] {
        let rows = self.rows;
        [&self.changes, &rows.changes, &rows.flushing_changes]
    }

    pub(crate) fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> io::Result<Option<V>> {
        self.read_row(&table.encode_key(key))
    }

    fn read_row<V: BorshDeserialize>(&self, key: &[u8]) -> io::Result<Option<V>> {
        match self.list_layers().iter().find_map(|layer| layer.get(key)) {
            Some(value) => value.as_deref().map(V::try_from_slice),
            None => self
                .rows
                .flushed_rows
                .get(key)
                .map_err(convert_error)?
                .map(|value| V::try_from_slice(verify_row(key, value.value())?)),
        }
        .transpose()
    }

    /// Iterates over the rows of `table` whose keys follow `start`, or over all of them.
    pub(crate) fn iter_after<K: BorshSerialize + BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        start: Option<K>,
    ) -> io::Result<impl Iterator<Item = io::Result<(K, V)>>> {
        let mut last_key = start.map_or_else(|| vec![table.0], |key| table.encode_key(&key));
        let end = [table.0 + 1];
        let range = (Bound::Excluded(&last_key[..]), Bound::Excluded(&end[..]));
        let mut flushed_rows = self.rows.flushed_rows.range(range).map_err(convert_error)?;
        let mut flushed_row = flushed_rows.next().transpose().map_err(convert_error)?;
        let mut read_next_row = move || loop {
            let range = (Bound::Excluded(&last_key[..]), Bound::Excluded(&end[..]));
            let changed_rows = self
                .list_layers()
                .into_iter()
                .filter_map(|layer| layer.range::<[u8], _>(range).next())
                .map(|(key, value)| (&key[..], value.as_deref()));
            let next_flushed = match &flushed_row {
                Some((key, value)) => {
                    Some((key.value(), Some(verify_row(key.value(), value.value())?)))
                }
                None => None,
            };
            // Of equal keys, the first is from the newest layer.
            let Some((key, value)) = changed_rows.chain(next_flushed).min_by_key(|row| row.0)
            else {
                return Ok(None);
            };
            let value = value.map(V::try_from_slice).transpose()?;
            key.clone_into(&mut last_key);
            if flushed_row
                .as_ref()
                .is_some_and(|row| row.0.value() == last_key)
            {
                flushed_row = flushed_rows.next().transpose().map_err(convert_error)?;
            }
            if let Some(value) = value {
                return Ok(Some((K::try_from_slice(&last_key[1..])?, value)));
            }
        };
        Ok(std::iter::from_fn(move || read_next_row().transpose()))
    }
}

impl Writer<'_> {
    pub(crate) fn insert<K: BorshSerialize, V: BorshSerialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
        value: &V,
    ) -> io::Result<()> {
        self.0
            .changes
            .insert(table.encode_key(key), Some(encode_compactly(value)));
        Ok(())
    }

    pub(crate) fn remove<K: BorshSerialize, V: BorshDeserialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
    ) -> io::Result<Option<V>> {
        let key = table.encode_key(key);
        let value = self.read_row(&key)?;
        if value.is_some() {
            self.0.changes.insert(key, None);
        }
        Ok(value)
    }
}

/// `borsh::to_vec` would reserve 1 KiB.
fn encode_compactly(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value
        .serialize(&mut bytes)
        .expect("a row is representable in borsh");
    bytes
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

fn append_checksum(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &compute_checksum(key, value)].concat()
}

/// Returns `stored` without its checksum.
fn verify_row<'a>(key: &[u8], stored: &'a [u8]) -> io::Result<&'a [u8]> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => Ok(value),
        _ => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "a row does not match its checksum",
        )),
    }
}

/// redb may panic on a damaged page.
fn catch_panic<T>(operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|_| {
        Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "a page is malformed",
        ))
    })
}

/// Whether `error`, of an operation on a [`Database`], means that its file is damaged.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof
    )
}

/// `InvalidData` means that the file is damaged.
fn convert_error(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Io(error) => error,
        error @ (redb::Error::PreviousIo | redb::Error::DatabaseAlreadyOpen) => {
            io::Error::other(error.to_string())
        }
        error => io::Error::new(io::ErrorKind::InvalidData, error.to_string()),
    }
}

pub(crate) struct Database {
    path: PathBuf,
    /// `None` while the file cannot be opened. A writer holds the upgradable lock.
    rows: RwLock<Option<Rows>>,
    /// Locked before `rows`, for the whole of a flush.
    file: Mutex<Option<redb::Database>>,
    needs_flush: AtomicBool,
    is_damaged: AtomicBool,
}

impl Database {
    /// A mirror with a full disk still serves reads, so a failure is left for [`Self::flush`] to retry.
    pub(crate) fn open(path: PathBuf) -> Self {
        let database = Self {
            path,
            rows: RwLock::default(),
            file: Mutex::default(),
            needs_flush: AtomicBool::new(false),
            is_damaged: AtomicBool::new(false),
        };
        let reopen = || database.reopen(&mut database.file.lock());
        if let Err(error) = reopen().or_else(|_| reopen()) {
            tracing::error!(%error, "cannot open the table of blobs");
        }
        database
    }

    /// As [`Self::open`], but fails if a page is damaged.
    pub(crate) fn open_verified(path: PathBuf) -> io::Result<Self> {
        catch_panic(|| {
            let file = redb::Builder::new().set_cache_size(CACHE_BYTES).open(&path);
            file.map_err(convert_error)?
                .check_integrity()
                .map_err(convert_error)
        })?;
        Ok(Self::open(path))
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&Reader) -> io::Result<T>) -> io::Result<T> {
        self.record_errors(|| read(&Reader::new(self.rows.read().as_ref())?))
    }

    /// Runs `write` atomically, and excludes other writers meanwhile. It must not call [`Self::read`].
    pub(crate) fn write<T>(
        &self,
        write: impl FnOnce(&mut Writer) -> io::Result<T>,
    ) -> io::Result<T> {
        if self
            .rows
            .read()
            .as_ref()
            .is_some_and(|rows| rows.changes.len() > MAX_CHANGE_COUNT)
        {
            self.flush()?;
        }
        self.record_errors(|| {
            let rows = self.rows.upgradable_read();
            let mut writer = Writer(Reader::new(rows.as_ref())?);
            let value = write(&mut writer)?;
            let changes = writer.0.changes;
            if let Some(rows) = &mut *RwLockUpgradableReadGuard::upgrade(rows) {
                rows.changes.extend(changes);
            }
            self.needs_flush.store(true, Relaxed);
            Ok(value)
        })
    }

    /// Makes earlier writes durable. After an I/O error it returns to the last durable commit, and
    /// if the file is damaged or deleted, to an empty database.
    pub(crate) fn flush(&self) -> io::Result<()> {
        let mut file = self.file.lock();
        if self.is_damaged.load(Relaxed) || !self.path.exists() {
            return self.reopen(&mut file);
        }
        if self.needs_flush.swap(false, Relaxed)
            && let Err(error) = self.record_errors(|| self.commit_changes(file.as_ref()))
        {
            return self.reopen(&mut file).and(Err(error));
        }
        Ok(())
    }

    /// Readers and writers continue during the commit.
    fn commit_changes(&self, file: Option<&redb::Database>) -> io::Result<()> {
        let take_changes = |rows: &mut Rows| {
            rows.flushing_changes = Arc::new(std::mem::take(&mut rows.changes));
            rows.flushing_changes.clone()
        };
        let changes = self.rows.write().as_mut().map(take_changes);
        let (file, changes) = file.zip(changes).ok_or_else(create_closed_error)?;
        let flushed_rows = commit_rows(file, &changes).map_err(convert_error)?;
        if let Some(rows) = &mut *self.rows.write() {
            rows.flushing_changes = Arc::default();
            rows.flushed_rows = flushed_rows;
        }
        Ok(())
    }

    pub(super) fn remove_unreadable_file(&self) -> io::Result<()> {
        let path = self.path.with_extension(UNREADABLE_EXTENSION);
        ignore_not_found(fs_err::remove_file(path)).map(drop)
    }

    /// After a failure, it moves an unreadable file aside, so that the next call starts empty.
    fn reopen(&self, file: &mut Option<redb::Database>) -> io::Result<()> {
        let result = self.open_file(file);
        if result.is_err() && ReadFailure::probe_file(&self.path) == ReadFailure::Unreadable {
            tracing::warn!(path = ?self.path, "replacing the unreadable table of blobs");
            fs_err::rename(&self.path, self.path.with_extension(UNREADABLE_EXTENSION))?;
        }
        result
    }

    fn open_file(&self, file: &mut Option<redb::Database>) -> io::Result<()> {
        let mut rows = self.rows.write();
        self.record_errors(|| {
            drop((rows.take(), file.take()));
            if self.is_damaged.swap(false, Relaxed) {
                tracing::warn!(path = ?self.path, "replacing the damaged table of blobs");
                ignore_not_found(fs_err::remove_file(&self.path))?;
            }
            self.path.parent().map_or(Ok(()), create_directory)?;
            let mut options = fs_err::OpenOptions::new();
            let handle = options
                .read(true)
                .write(true)
                .create(true)
                .open(&self.path)?;
            let opened = redb::Builder::new()
                .set_cache_size(CACHE_BYTES)
                .create_with_backend(CheckedFile::new(handle.into()));
            let mut opened = opened.map_err(convert_error)?;
            // The rows of a misplaced or stale page match their own checksums.
            opened.check_integrity().map_err(convert_error)?;
            migrate_rows(&opened).map_err(convert_error)?;
            *rows = Some(Rows {
                changes: Changes::new(),
                flushing_changes: Arc::default(),
                flushed_rows: commit_rows(&opened, &Changes::new()).map_err(convert_error)?,
            });
            *file = Some(opened);
            Ok(())
        })
    }

    /// Adds the path to an error of `operation`, and has the next flush recover from it.
    fn record_errors<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        catch_panic(operation).map_err(|error| {
            self.is_damaged.fetch_or(is_damage(&error), Relaxed);
            self.needs_flush.store(true, Relaxed);
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        // After a failure, the next process derives the lost rows again.
        if self.needs_flush.load(Relaxed) {
            let _ = self.record_errors(|| self.commit_changes(self.file.lock().as_ref()));
        }
    }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the file is not open")
}

/// Replaces [`ROWS`] with [`UNCHECKED_ROWS`], if those exist.
fn migrate_rows(file: &redb::Database) -> Result<(), redb::Error> {
    let old_rows = match file.begin_read()?.open_table(UNCHECKED_ROWS) {
        Err(redb::TableError::TableDoesNotExist(_)) => return Ok(()),
        result => result?,
    };
    let mut transaction = file.begin_write()?;
    transaction.set_quick_repair(true);
    transaction.delete_table(ROWS)?;
    let mut table = transaction.open_table(ROWS)?;
    for row in old_rows.iter()? {
        let (key, value) = row?;
        table.insert(
            key.value(),
            &append_checksum(key.value(), value.value())[..],
        )?;
    }
    drop(table);
    transaction.delete_table(UNCHECKED_ROWS)?;
    Ok(transaction.commit()?)
}

/// Writes `changes` atomically and durably, and returns all rows.
fn commit_rows(
    file: &redb::Database,
    changes: &Changes,
) -> Result<ReadOnlyTable<Slice, Slice>, redb::Error> {
    let mut transaction = file.begin_write()?;
    // Without quick repair, the first open after a crash reads the whole file.
    transaction.set_quick_repair(true);
    let mut table = transaction.open_table(ROWS)?;
    for (key, value) in changes {
        match value {
            Some(value) => table.insert(&key[..], &append_checksum(key, value)[..])?,
            None => table.remove(&key[..])?,
        };
    }
    drop(table);
    transaction.commit()?;
    Ok(file.begin_read()?.open_table(ROWS)?)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    const ROWS: Table<u8, u32> = Table::new(b'b');
    const NEXT_ROWS: Table<u8, u32> = Table::new(b'c');

    #[test]
    fn a_migrated_row_is_intact_and_a_flipped_bit_in_it_resets_the_table() {
        const VALUE: u32 = 0xa1b2_c3d4;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let file = redb::Database::create(&path).unwrap();
        let transaction = file.begin_write().unwrap();
        transaction
            .open_table(UNCHECKED_ROWS)
            .unwrap()
            .insert(&ROWS.encode_key(&1)[..], &VALUE.to_le_bytes()[..])
            .unwrap();
        transaction.commit().unwrap();
        drop(file);
        let read_row = |database: &Database| database.read(|reader| reader.get(ROWS, &1));
        for _ in 0..2 {
            assert_eq!(
                read_row(&Database::open(path.clone())).unwrap(),
                Some(VALUE)
            );
        }

        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(offset) = bytes
            .windows(4)
            .position(|each| each == VALUE.to_le_bytes())
        {
            bytes[offset] ^= 1;
        }
        std::fs::write(&path, bytes).unwrap();
        let database = Database::open(path);
        assert!(!matches!(read_row(&database), Ok(Some(_))));
        database.flush().unwrap();
        assert_eq!(read_row(&database).unwrap(), None);
    }

    #[test]
    fn an_unreadable_file_is_moved_aside_and_an_unavailable_one_stays() {
        let directory = tempfile::tempdir().unwrap();
        // Reading the unmapped address 0 gives EIO, and a link to itself ELOOP.
        for (name, target, is_replaced) in
            [("bad", "/proc/self/mem", true), ("loop", "loop", false)]
        {
            let path = directory.path().join(name);
            std::os::unix::fs::symlink(target, &path).unwrap();
            let database = Database::open(path.clone());
            assert_eq!(
                database.read(|reader| reader.get(ROWS, &1)).is_ok(),
                is_replaced
            );
            assert_eq!(
                path.with_extension(UNREADABLE_EXTENSION).is_symlink(),
                is_replaced
            );
        }
    }

    #[test]
    fn reads_agree_with_a_model_across_failed_writes_flushes_and_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let open_database = || Database::open(directory.path().join("table"));
        let mut database = open_database();
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let mut model = BTreeMap::new();
        let check_rows = |reader: &Reader, model: &BTreeMap<u8, u32>, start: u8| {
            assert_eq!(reader.get(ROWS, &start)?, model.get(&start).copied());
            let rows = reader.iter_after(ROWS, Some(start))?.map(Result::unwrap);
            assert!(rows.eq(model.clone().split_off(&(start + 1))));
            io::Result::Ok(())
        };
        for step in 0..400 {
            let mut next_model = model.clone();
            let should_fail = rng.random_bool(0.2);
            let result = database.write(|writer| {
                for _ in 0..3 {
                    let key = rng.random_range(0..16);
                    writer.insert(NEXT_ROWS, &key, &step)?;
                    if rng.random() {
                        writer.insert(ROWS, &key, &step)?;
                        next_model.insert(key, step);
                    } else {
                        assert_eq!(writer.remove(ROWS, &key)?, next_model.remove(&key));
                    }
                    check_rows(writer, &next_model, rng.random_range(0..16))?;
                }
                (!should_fail)
                    .then_some(())
                    .ok_or(io::ErrorKind::Other.into())
            });
            assert_eq!(result.is_err(), should_fail, "{result:?}");
            model = result.map_or(model, |()| next_model);
            if step % 20 == 0 {
                database.flush().unwrap();
            } else if step % 90 == 0 {
                drop(database);
                database = open_database();
            }
            database
                .read(|reader| check_rows(reader, &model, 0))
                .unwrap();
        }
    }

    #[test]
    fn a_page_that_is_misplaced_while_the_table_is_open_hides_no_row() {
        const LARGE_ROWS: Table<[u8; 2], [[u8; 2]; 500]> = Table::new(b'b');
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let database = Database::open(path.clone());
        // The rows exceed the cache.
        let list_keys = || (1..8000u16).map(u16::to_be_bytes);
        let insert_rows = |writer: &mut Writer| {
            list_keys().try_for_each(|key| writer.insert(LARGE_ROWS, &key, &[key; 500]))
        };
        database.write(insert_rows).unwrap();
        database.flush().unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        let pages = bytes.as_chunks_mut::<4096>().0;
        let [first, second] = [[15, 1], [20, 1]].map(|key| {
            let value = key.repeat(10);
            pages
                .iter()
                .position(|page| page.windows(20).any(|each| each == value))
                .unwrap()
        });
        pages.swap(first, second);
        std::fs::write(&path, bytes).unwrap();
        let results = list_keys().map(|key| database.read(|reader| reader.get(LARGE_ROWS, &key)));
        let failure = results
            .cycle()
            .take(16_000)
            .find(|result| !matches!(result, Ok(Some(_))));
        assert!(is_damage(&failure.unwrap().unwrap_err()));
        database.flush().unwrap();
        let row = database.read(|reader| reader.get(LARGE_ROWS, &[0, 1]));
        assert_eq!(row.unwrap(), None);
    }

    #[test]
    fn swapped_pages_reset_the_table() {
        const PAGE_BYTES: usize = 4096;
        const LARGE_ROWS: Table<u8, [u8; 200]> = Table::new(b'b');
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let insert_rows = |writer: &mut Writer| {
            (1..200).try_for_each(|key| writer.insert(LARGE_ROWS, &key, &[key; 200]))
        };
        Database::open(path.clone()).write(insert_rows).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        let [first, second] = [60, 140].map(|key| {
            bytes
                .windows(200)
                .position(|each| each == [key; 200])
                .unwrap()
                / PAGE_BYTES
        });
        bytes.as_chunks_mut::<PAGE_BYTES>().0.swap(first, second);
        std::fs::write(&path, bytes).unwrap();
        let intact_row = Database::open(path).read(|reader| reader.get(LARGE_ROWS, &1));
        assert_eq!(intact_row.unwrap(), None);
    }
}
