//! Typed tables in one redb file.
//!
//! Every row can be derived again from the log and the blob files. So commits are synced only by
//! [`Database::flush`], and a damaged file is replaced by an empty one.

use std::io;
use std::marker::PhantomData;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_io::fs::{create_directory, ignore_not_found};
use hearth_io::wire::encode;
use parking_lot::RwLock;
use redb::{Durability, ReadableDatabase, ReadableTable, TableDefinition};

type Slice = &'static [u8];
const ROWS: TableDefinition<Slice, Slice> = TableDefinition::new("rows-v1");
/// The kernel's page cache holds the rest of the file.
const CACHE_BYTES: usize = 2 << 20;

/// The rows whose key starts with one tag byte, in the order of their encoded keys.
pub(crate) struct Table<K, V>(u8, PhantomData<(K, V)>);

impl<K: BorshSerialize, V> Table<K, V> {
    pub(crate) const fn new(tag: u8) -> Self {
        Self(tag, PhantomData)
    }

    fn encode_key(&self, key: &K) -> Vec<u8> {
        encode(&(self.0, key))
    }
}

pub(crate) struct Transaction<T>(T);
pub(crate) type Reader = Transaction<redb::ReadOnlyTable<Slice, Slice>>;
pub(crate) type Writer<'a> = Transaction<redb::Table<'a, Slice, Slice>>;

impl<T: ReadableTable<Slice, Slice>> Transaction<T> {
    pub(crate) fn get<K: BorshSerialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        key: &K,
    ) -> io::Result<Option<V>> {
        let value = self.0.get(&*table.encode_key(key)).map_err(convert_error)?;
        value
            .map(|value| V::try_from_slice(value.value()))
            .transpose()
    }

    /// Iterates over the rows of `table` whose keys follow `start`, or over all of them.
    pub(crate) fn iter_after<K: BorshSerialize + BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table<K, V>,
        start: Option<K>,
    ) -> io::Result<impl Iterator<Item = io::Result<(K, V)>>> {
        let start = start.map_or_else(|| vec![table.0], |key| table.encode_key(&key));
        let end = [table.0 + 1];
        let range = (Bound::Excluded(&start[..]), Bound::Excluded(&end[..]));
        Ok(self.0.range(range).map_err(convert_error)?.map(|row| {
            let (key, value) = row.map_err(convert_error)?;
            Ok((
                K::try_from_slice(&key.value()[1..])?,
                V::try_from_slice(value.value())?,
            ))
        }))
    }
}

impl Writer<'_> {
    pub(crate) fn insert<K: BorshSerialize, V: BorshSerialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
        value: &V,
    ) -> io::Result<()> {
        let result = self.0.insert(&*table.encode_key(key), &*encode(value));
        result.map(drop).map_err(convert_error)
    }

    pub(crate) fn remove<K: BorshSerialize, V: BorshDeserialize>(
        &mut self,
        table: Table<K, V>,
        key: &K,
    ) -> io::Result<Option<V>> {
        let value = (self.0.remove(&*table.encode_key(key))).map_err(convert_error)?;
        value
            .map(|value| V::try_from_slice(value.value()))
            .transpose()
    }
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
    /// `None` while the file cannot be opened.
    file: RwLock<Option<redb::Database>>,
    needs_flush: AtomicBool,
    is_damaged: AtomicBool,
}

impl Database {
    /// A mirror with a full disk still serves reads, so a failure is left for [`Self::flush`] to retry.
    pub(crate) fn open(path: PathBuf) -> Self {
        let database = Self {
            path,
            file: RwLock::default(),
            needs_flush: AtomicBool::new(false),
            is_damaged: AtomicBool::new(false),
        };
        if let Err(error) = database.reopen().or_else(|_| database.reopen()) {
            tracing::error!(%error, "cannot open the table of blobs");
        }
        database
    }

    pub(crate) fn read<T>(&self, read: impl FnOnce(&Reader) -> io::Result<T>) -> io::Result<T> {
        self.use_file(|file| {
            let transaction = file.begin_read().map_err(convert_error)?;
            read(&Transaction(
                transaction.open_table(ROWS).map_err(convert_error)?,
            ))
        })
    }

    /// Runs `write` atomically, and excludes other writers meanwhile.
    pub(crate) fn write<T>(
        &self,
        write: impl FnOnce(&mut Writer) -> io::Result<T>,
    ) -> io::Result<T> {
        let result = self.use_file(|file| commit_transaction(file, false, write));
        self.needs_flush.store(true, Relaxed);
        result
    }

    /// Makes earlier writes durable. After an I/O error it returns to the last durable commit, and
    /// if the file is damaged or deleted, to an empty database.
    pub(crate) fn flush(&self) -> io::Result<()> {
        if self.is_damaged.load(Relaxed) || !self.path.exists() {
            return self.reopen();
        }
        if self.needs_flush.swap(false, Relaxed)
            && let Err(error) = self.use_file(|file| commit_transaction(file, true, |_| Ok(())))
        {
            return self.reopen().and(Err(error));
        }
        Ok(())
    }

    fn reopen(&self) -> io::Result<()> {
        let mut file = self.file.write();
        self.record_errors(|| {
            drop(file.take());
            if self.is_damaged.swap(false, Relaxed) {
                tracing::warn!(path = ?self.path, "replacing the damaged table of blobs");
                ignore_not_found(fs_err::remove_file(&self.path))?;
            }
            *file = Some(open_file(&self.path)?);
            Ok(())
        })
    }

    fn use_file<T>(
        &self,
        operation: impl FnOnce(&redb::Database) -> io::Result<T>,
    ) -> io::Result<T> {
        self.record_errors(|| match &*self.file.read() {
            Some(file) => operation(file),
            None => Err(io::Error::other("the file is not open")),
        })
    }

    /// Adds the path to an error of `operation`, and has the next flush recover from it.
    fn record_errors<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        // redb checks no checksum on reads, and may panic on a damaged page.
        let result = catch_unwind(AssertUnwindSafe(operation))
            .unwrap_or_else(|_| Err(io::Error::new(InvalidData, "a page is malformed")));
        result.map_err(|error| {
            let is_damaged = matches!(error.kind(), InvalidData | UnexpectedEof);
            self.is_damaged.fetch_or(is_damaged, Relaxed);
            self.needs_flush.store(true, Relaxed);
            io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
        })
    }
}

fn open_file(path: &Path) -> io::Result<redb::Database> {
    path.parent().map_or(Ok(()), create_directory)?;
    let file = (redb::Builder::new()
        .set_cache_size(CACHE_BYTES)
        .create(path))
    .map_err(convert_error)?;
    commit_transaction(&file, true, |_| Ok(()))?;
    Ok(file)
}

fn commit_transaction<T>(
    file: &redb::Database,
    is_durable: bool,
    write: impl FnOnce(&mut Writer) -> io::Result<T>,
) -> io::Result<T> {
    let mut transaction = file.begin_write().map_err(convert_error)?;
    // Without quick repair, the first open after a crash reads the whole file.
    transaction.set_quick_repair(is_durable);
    if !is_durable {
        (transaction.set_durability(Durability::None)).map_err(convert_error)?;
    }
    let value = write(&mut Transaction(
        transaction.open_table(ROWS).map_err(convert_error)?,
    ))?;
    transaction.commit().map_err(convert_error)?;
    Ok(value)
}
