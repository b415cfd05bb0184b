//! Rows in a redb file. Every page is checked at open and at each read from the disk, and each value
//! also carries its own checksum.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use redb::{Database, ReadOnlyTable, ReadableDatabase, TableDefinition};

use crate::checked_file::CheckedFile;
use crate::{RowKey, StoreError, write_back_file};

const TABLE: TableDefinition<&RowKey, &[u8]> = TableDefinition::new("rows");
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

pub(crate) struct RowFile {
    database: Database,
    path: PathBuf,
}

impl RowFile {
    pub(crate) fn open(path: &Path) -> Result<Self, StoreError> {
        Self::open_with_cache(path, CACHE_BYTES)
    }

    fn open_with_cache(path: &Path, cache_bytes: usize) -> Result<Self, StoreError> {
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
        let file = Self {
            database,
            path: path.to_owned(),
        };
        file.commit(&RowMap::default())?;
        Ok(file)
    }

    /// Writes `rows` atomically and durably.
    pub(crate) fn commit(&self, rows: &RowMap) -> Result<(), StoreError> {
        let mut rows: Vec<_> = rows.iter().collect();
        rows.sort_unstable_by_key(|(key, _)| *key);
        run_redb_operation(|| {
            let mut transaction = self.database.begin_write()?;
            // Without the saved allocator state, a restart after a crash reads the whole file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            let mut stored = Vec::new();
            for (key, value) in rows {
                let Some(value) = value else {
                    table.remove(key)?;
                    continue;
                };
                stored.clear();
                stored.extend_from_slice(&compute_checksum(key, value));
                stored.extend_from_slice(value);
                table.insert(key, stored.as_slice())?;
            }
            drop(table);
            write_back_file(&self.path, u64::MAX);
            Ok(transaction.commit()?)
        })
    }

    pub(crate) fn begin_read(&self) -> Result<RowReader, StoreError> {
        run_redb_operation(|| Ok(RowReader(self.database.begin_read()?.open_table(TABLE)?)))
    }
}

/// The rows as of one commit.
pub(crate) struct RowReader(ReadOnlyTable<&'static RowKey, &'static [u8]>);

impl RowReader {
    pub(crate) fn hash_rows(&self) -> Result<[u8; 32], StoreError> {
        run_redb_operation(|| {
            let mut hasher = blake3::Hasher::new();
            for row in redb::ReadableTable::iter(&self.0)? {
                let (key, value) = row?;
                hasher
                    .update(key.value())
                    .update(&value.value().len().to_le_bytes())
                    .update(value.value());
            }
            Ok(hasher.finalize().into())
        })
    }

    pub(crate) fn read_row<T>(
        &self,
        key: &RowKey,
        decode: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>, StoreError> {
        run_redb_operation(|| {
            let Some(stored) = redb::ReadableTable::get(&self.0, key)? else {
                return Ok(None);
            };
            Ok(Some(decode(check_row(key, stored.value())?)))
        })
    }

    pub(crate) fn list_keys(&self, table: u8) -> Result<Vec<RowKey>, StoreError> {
        let (mut first, mut last): (RowKey, RowKey) = ([0; _], [u8::MAX; _]);
        first[0] = table;
        last[0] = table;
        run_redb_operation(|| {
            let rows = redb::ReadableTable::range(&self.0, &first..=&last)?;
            rows.map(|row| Ok(*row?.0.value())).collect()
        })
    }
}

fn check_row<'a>(key: &RowKey, stored: &'a [u8]) -> Result<&'a [u8], redb::Error> {
    match stored.split_first_chunk() {
        Some((checksum, value)) if *checksum == compute_checksum(key, value) => Ok(value),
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
            let mut file = RowFile::open_with_cache(&path, 0).unwrap();
            let rows = (1..200).map(|byte| ([byte; 33], Some(vec![0; 1000])));
            file.commit(&rows.collect()).unwrap();
            if should_reopen {
                drop(file);
                file = RowFile::open_with_cache(&path, 0).unwrap();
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
}
