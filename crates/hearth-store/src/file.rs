//! Rows in a redb file, from which they move to [runs](crate::run) once it is full. The file also lists
//! the runs, so its commit is the only commit point, and its removal empties the store.
//!
//! Every page of it is checked at open and at each read from the disk, and each value also carries its
//! own checksum.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

use crate::checked_file::CheckedFile;
use crate::merge::{RowIterator, merge_rows};
use crate::run::{Run, RunDirectory, drop_unneeded_tombstones, find_value, write_run};
use crate::{RowKey, StoreError, write_back_file};

const TABLE: TableDefinition<&RowKey, &[u8]> = TableDefinition::new("rows");
/// [`Manifest::recent_bytes`] and the ids of the runs.
const MANIFEST_TABLE: TableDefinition<(), (u64, Vec<u64>)> = TableDefinition::new("manifest");
/// Bounds the integrity check at open, and the pages that a commit rewrites.
const MAX_RECENT_BYTES: u64 = 16 << 20;
/// redb fills its cache with every page that it writes. The kernel caches the other pages, and can
/// reclaim them (journal/log-memory.md).
const CACHE_BYTES: usize = 16 << 20;

/// `None` is a deleted row.
pub(crate) type RowMap = foldhash::HashMap<RowKey, Option<Vec<u8>>>;

/// Runs a redb operation. redb can panic on a corrupt page.
fn run_redb_operation<T>(
    operation: impl FnOnce() -> Result<T, redb::Error>,
) -> Result<T, StoreError> {
    match catch_unwind(AssertUnwindSafe(operation)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(redb::Error::Io(error)))
            if !matches!(
                error.kind(),
                ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::InvalidInput
            ) =>
        {
            Err(error.into())
        }
        Ok(Err(error @ (redb::Error::PreviousIo | redb::Error::DatabaseAlreadyOpen))) => {
            Err(std::io::Error::other(error.to_string()).into())
        }
        Ok(Err(error)) => Err(StoreError::Corrupt(error.to_string())),
        Err(_) => Err(StoreError::Corrupt("redb panicked on a page".into())),
    }
}

fn compute_checksum(key: &RowKey, value: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(value);
    hasher.finalize().to_le_bytes()
}

/// What the redb file holds besides rows.
#[derive(Clone, Default)]
struct Manifest {
    /// An upper bound on the size of the rows in [`TABLE`].
    recent_bytes: u64,
    /// The newest first.
    runs: Vec<Arc<Run>>,
}

pub(crate) struct RowFile {
    database: Database,
    path: PathBuf,
    pub run_directory: Arc<RunDirectory>,
    max_recent_bytes: u64,
    /// Locked during each commit.
    manifest: Mutex<Manifest>,
}

impl RowFile {
    pub(crate) fn open(path: &Path) -> Result<Self, StoreError> {
        Self::open_with_limits(path, CACHE_BYTES, MAX_RECENT_BYTES)
    }

    pub(crate) fn open_with_limits(
        path: &Path,
        cache_bytes: usize,
        max_recent_bytes: u64,
    ) -> Result<Self, StoreError> {
        let file = fs_err::File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?
            .into_file();
        let file_bytes = file.metadata()?.len();
        let mut database = run_redb_operation(|| {
            Ok(Database::builder()
                .set_cache_size(cache_bytes)
                .create_with_backend(CheckedFile::new(file))?)
        })?;
        if file_bytes > 0 && !run_redb_operation(|| Ok(database.check_integrity()?))? {
            return Err(StoreError::Corrupt(format!(
                "{} failed its integrity check",
                path.display()
            )));
        }
        let stored = run_redb_operation(|| {
            let transaction = database.begin_write()?;
            let table = transaction.open_table(MANIFEST_TABLE)?;
            Ok(table.get(())?.map(|row| row.value()))
        })?;
        // The file of an earlier version has no manifest, and holds every row.
        let (recent_bytes, run_ids) = stored.unwrap_or((file_bytes, Vec::new()));
        let run_directory = RunDirectory::new(path.with_extension("runs"));
        run_directory.remove_other_runs(&run_ids)?;
        let runs = run_ids.iter().map(|id| Run::open(&run_directory, *id));
        let manifest = Manifest {
            recent_bytes,
            runs: runs.collect::<Result<_, _>>()?,
        };
        let file = Self {
            database,
            path: path.to_owned(),
            run_directory,
            max_recent_bytes,
            manifest: Mutex::new(manifest.clone()),
        };
        file.write_transaction(&manifest, &[], false)?;
        Ok(file)
    }

    /// Writes `rows` atomically and durably.
    pub(crate) fn commit(&self, rows: &RowMap) -> Result<(), StoreError> {
        let mut rows = Vec::from_iter(rows);
        rows.sort_unstable_by_key(|(key, _)| *key);
        let mut manifest = self.manifest.lock();
        let mut next = manifest.clone();
        let sizes = rows
            .iter()
            .map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len));
        next.recent_bytes += sizes.sum::<usize>() as u64;
        let is_full = next.recent_bytes > self.max_recent_bytes;
        if is_full {
            let reader = self.create_reader(&manifest)?;
            let changed_rows = rows
                .iter()
                .map(|(key, value)| Ok((**key, (*value).clone())));
            let recent_rows = reader.iterate_recent_rows([0; _])?;
            let merged_rows = merge_rows(vec![Box::new(changed_rows), recent_rows]);
            let merged_rows = drop_unneeded_tombstones(merged_rows, &manifest.runs);
            next.runs
                .insert(0, write_run(&self.run_directory, merged_rows)?);
            next.recent_bytes = 0;
            // A program that knows no runs must find the headers, whose versions it then refuses.
            rows.retain(|(key, _)| key[1..] == [0; 32]);
        }
        self.write_transaction(&next, &rows, is_full)?;
        *manifest = next;
        Ok(())
    }

    /// Replaces every row by those of `run`, atomically and durably.
    pub(crate) fn replace_rows(&self, run: Arc<Run>) -> Result<(), StoreError> {
        let mut manifest = self.manifest.lock();
        let next = Manifest {
            recent_bytes: 0,
            runs: vec![run],
        };
        self.write_transaction(&next, &[], true)?;
        let previous = std::mem::replace(&mut *manifest, next);
        previous.runs.iter().for_each(|run| run.remove_file());
        Ok(())
    }

    pub(crate) fn list_runs(&self) -> Vec<Arc<Run>> {
        self.manifest.lock().runs.clone()
    }

    /// Replaces the consecutive runs `inputs` by `output`, atomically and durably.
    pub(crate) fn replace_runs(
        &self,
        inputs: &[Arc<Run>],
        output: Arc<Run>,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest.lock();
        let mut next = manifest.clone();
        let start = next.runs.iter().position(|run| run.id == inputs[0].id);
        let start = start.expect("only one thread removes runs");
        next.runs.splice(start..start + inputs.len(), [output]);
        self.write_transaction(&next, &[], false)?;
        *manifest = next;
        Ok(())
    }

    fn write_transaction(
        &self,
        manifest: &Manifest,
        rows: &[(&RowKey, &Option<Vec<u8>>)],
        should_clear_table: bool,
    ) -> Result<(), StoreError> {
        run_redb_operation(|| {
            let mut transaction = self.database.begin_write()?;
            // Without the saved allocator state, a restart after a crash reads the whole file.
            transaction.set_quick_repair(true);
            let run_ids = Vec::from_iter(manifest.runs.iter().map(|run| run.id));
            transaction
                .open_table(MANIFEST_TABLE)?
                .insert((), (manifest.recent_bytes, run_ids))?;
            if should_clear_table {
                transaction.delete_table(TABLE)?;
            }
            let mut table = transaction.open_table(TABLE)?;
            let mut stored = Vec::new();
            for (key, value) in rows {
                stored.clear();
                if let Some(value) = value {
                    stored.extend_from_slice(&compute_checksum(key, value));
                    stored.extend_from_slice(value);
                } else if manifest.runs.is_empty() {
                    table.remove(*key)?;
                    continue;
                }
                table.insert(*key, stored.as_slice())?;
            }
            drop(table);
            write_back_file(&self.path, u64::MAX);
            Ok(transaction.commit()?)
        })
    }

    pub(crate) fn begin_read(&self) -> Result<RowReader, StoreError> {
        self.create_reader(&self.manifest.lock())
    }

    fn create_reader(&self, manifest: &Manifest) -> Result<RowReader, StoreError> {
        Ok(RowReader {
            table: run_redb_operation(|| Ok(self.database.begin_read()?.open_table(TABLE)?))?,
            runs: manifest.runs.clone(),
        })
    }
}

/// The rows as of one commit.
pub(crate) struct RowReader {
    table: ReadOnlyTable<&'static RowKey, &'static [u8]>,
    pub runs: Vec<Arc<Run>>,
}

impl RowReader {
    pub(crate) fn iterate_recent_rows(&self, start: RowKey) -> Result<RowIterator<'_>, StoreError> {
        let mut rows = run_redb_operation(|| Ok(ReadableTable::range(&self.table, &start..)?))?;
        let mut read_row = move || {
            let Some((key, stored)) = rows.next().transpose()? else {
                return Ok(None);
            };
            let value = decode_value(key.value(), stored.value())?;
            Ok(Some((*key.value(), value.map(<[u8]>::to_vec))))
        };
        Ok(Box::new(std::iter::from_fn(move || {
            run_redb_operation(&mut read_row).transpose()
        })))
    }

    /// Returns the rows from `start` on, with their tombstones.
    fn iterate_rows(&self, start: RowKey) -> Result<RowIterator<'_>, StoreError> {
        let mut sources = vec![self.iterate_recent_rows(start)?];
        sources.extend(self.runs.iter().map(|run| run.iterate_rows(start)));
        Ok(merge_rows(sources))
    }

    /// The result does not depend on the files that hold the rows. It verifies all of those.
    pub(crate) fn hash_rows(&self) -> Result<[u8; 32], StoreError> {
        for run in &self.runs {
            run.verify_chunks(|_| true)?;
        }
        let mut hasher = blake3::Hasher::new();
        for row in self.iterate_rows([0; _])? {
            if let (key, Some(value)) = row? {
                borsh::to_writer(&mut hasher, &(key, value))?;
            }
        }
        Ok(hasher.finalize().into())
    }

    pub(crate) fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        let Some(stored) = run_redb_operation(|| Ok(ReadableTable::get(&self.table, key)?))? else {
            return Ok(find_value(&self.runs, key)?.as_deref().map(decode));
        };
        run_redb_operation(|| Ok(decode_value(key, stored.value())?.map(decode)))
    }

    pub(crate) fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError> {
        let mut start: RowKey = [0; _];
        start[0] = table;
        let mut keys = Vec::new();
        for row in self.iterate_rows(start)? {
            let (key, value) = row?;
            if key[0] != table {
                break;
            }
            keys.extend(value.map(|_| key));
        }
        Ok(keys)
    }
}

/// Returns `None` for a tombstone, which is stored without any byte.
fn decode_value<'a>(key: &RowKey, stored: &'a [u8]) -> Result<Option<&'a [u8]>, redb::Error> {
    match stored.split_first_chunk() {
        Some((checksum, value)) if *checksum == compute_checksum(key, value) => Ok(Some(value)),
        None if stored.is_empty() => Ok(None),
        _ => Err(redb::Error::Corrupted(format!(
            "a row of table {} does not match its checksum",
            key[0]
        ))),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_key_that_is_damaged_while_the_file_is_open_is_not_an_absent_row() {
        for should_reopen in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("rows.redb");
            let mut file = RowFile::open_with_limits(&path, 0, u64::MAX).unwrap();
            let rows = (1..200).map(|byte| ([byte; 33], Some(vec![0; 1000])));
            file.commit(&rows.collect()).unwrap();
            if should_reopen {
                drop(file);
                file = RowFile::open_with_limits(&path, 0, u64::MAX).unwrap();
            }
            let key = [77; 33];
            let bytes = std::fs::read(&path).unwrap();
            let writer = std::fs::File::options().write(true).open(&path).unwrap();
            for offset in (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(&key)) {
                writer.write_all_at(&[76], offset as u64 + 32).unwrap();
            }
            let result = file.begin_read().unwrap().read_row(&key, <[u8]>::len);
            assert!(matches!(result, Err(StoreError::Corrupt(_))), "{result:?}");
        }
    }

    #[test]
    fn a_bit_flip_in_a_page_header_of_a_closed_file_changes_no_row() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.redb");
        let rows = RowMap::from_iter((1..10).map(|byte| ([byte; 33], Some(vec![byte; 1000]))));
        RowFile::open(&path).unwrap().commit(&rows).unwrap();
        let bytes = std::fs::read(&path).unwrap();
        let used_pages = (4096..bytes.len()).step_by(4096);
        for page in used_pages.filter(|offset| bytes[*offset] != 0) {
            for offset in page..page + 8 {
                let mut damaged = bytes.clone();
                damaged[offset] ^= 0x40;
                std::fs::write(&path, damaged).unwrap();
                match RowFile::open(&path) {
                    Ok(file) => {
                        for (key, value) in &rows {
                            let row = file.begin_read().unwrap().read_row(key, <[u8]>::to_vec);
                            assert_eq!(row.unwrap(), *value, "offset {offset}");
                        }
                    }
                    Err(error) => assert!(matches!(error, StoreError::Corrupt(_)), "{error}"),
                }
            }
        }
    }
}
