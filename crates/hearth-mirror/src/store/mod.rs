//! A mirror's blob files, and the table that says why each is kept and that it is intact.
//!
//! A file is synced before it gets its name, so a power loss leaves it whole or absent. It counts
//! as stored only while it has the fingerprint that it had when it was verified. Every method blocks.

pub(crate) mod budget;
mod database;
mod limits;
mod quota;
mod rows;

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hearth_blob::{BlobDirectory, BlobError, ReadFailure};
use hearth_core::{ActionId, BlobId, BlobRef, OperatorId};
use hearth_io::CancellationToken;
use hearth_io::fs::{does_syncfs_report_errors, ignore_not_found, sync_file_system};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;

pub(crate) use database::{Database, Reader, Table, Writer, is_damage};
pub(crate) use limits::Limits;
pub(crate) use quota::{Item, Owner, Pool};
use rows::{ABANDONED_BLOBS, DELEGATED_OUTPUTS, Fingerprint, GROUP_ACTIONS};
pub(crate) use rows::{
    BLOBS, BlobRow, REQUESTED_OUTPUTS, Retention, Update, VARIANT_POOLS, VariantGroup,
};

pub(crate) const DATABASE_FILE: &str = "blobs.redb";
/// Has its one row once the table reflects the whole log. Until then a blob without a row may be
/// required by an entry that has not been applied.
pub(crate) const IS_COMPLETE: Table<(), ()> = Table::new(b'i');
/// Changed files up to this size are synced and recorded together. A larger one takes longer to hash.
const MAX_BATCHED_FILE_BYTES: u64 = 1 << 20;
/// A sync of the file system also waits for other writers' data, so fewer files are synced singly.
const MIN_FILE_SYSTEM_SYNC_COUNT: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Insertion {
    Stored,
    /// The blob was stored before.
    Redundant,
    /// The blob exceeds its owner's quota.
    Evicted,
    /// A concurrent eviction deleted the file before it was recorded.
    Deleted,
}

pub(crate) struct BlobStore {
    pub(crate) directory: BlobDirectory,
    pub(crate) database: Database,
    pub(crate) evicted_count: Counter,
    pub(crate) limits: Limits,
    /// Whether this process has applied the log up to its end. Until then no quota deletes a blob.
    pub(crate) has_caught_up: Arc<AtomicBool>,
    /// Notified by each update that leaves a pool above its capacity. Any further update shrinks it.
    pub(crate) quota_exceeded: Notify,
    /// Cancels each upload in progress if its reservation is evicted.
    reservations: Mutex<HashMap<Item, CancellationToken>>,
    /// One for each shard, so that concurrent calls hash a file, or write a small one, once.
    verification_locks: [Mutex<()>; 256],
}

impl BlobStore {
    pub(crate) fn open(data_directory: &Path, limits: Limits) -> io::Result<Self> {
        let store = Self {
            directory: BlobDirectory::open_without_cleanup(
                data_directory,
                hearth_blob::Durability::Synced,
            )?
            .with_reserve(limits.min_free_bytes),
            database: Database::open(data_directory.join(DATABASE_FILE)),
            evicted_count: Counter::default(),
            limits,
            has_caught_up: Arc::default(),
            quota_exceeded: Notify::new(),
            reservations: Mutex::default(),
            verification_locks: std::array::from_fn(|_| Mutex::default()),
        };
        if let Err(error) = store.database.write(quota::release_uploads) {
            tracing::warn!(%error, "cannot release the reservations of an earlier process");
        }
        // Each flush repeats the measurement, and reports its failure.
        let _ = store.measure_free_space();
        Ok(store)
    }

    /// Returns the free bytes of the file system, and adapts the limits to them.
    pub(crate) fn measure_free_space(&self) -> io::Result<u64> {
        let free_bytes = self.directory.read_free_bytes()?;
        let used_bytes = self
            .database
            .read(|reader| Pool::Unbound.read_used_size(reader));
        self.limits
            .raise_unbound_limit(free_bytes, used_bytes.unwrap_or(0));
        Ok(free_bytes)
    }

    /// Applies `change` atomically, and deletes what it or a quota evicts.
    pub(crate) fn update<T>(
        &self,
        change: impl FnOnce(&mut Update) -> io::Result<T>,
    ) -> io::Result<T> {
        self.apply_update(change).map(|(value, _)| value)
    }

    /// As [`Self::update`], and also returns the evicted items.
    fn apply_update<T>(
        &self,
        change: impl FnOnce(&mut Update) -> io::Result<T>,
    ) -> io::Result<(T, Vec<Item>)> {
        self.database.write(|writer| {
            let limits = &self.limits;
            // Space may have been freed since the last flush.
            let free_bytes = self.directory.read_free_bytes().unwrap_or(0);
            limits.raise_unbound_limit(free_bytes, Pool::Unbound.read_used_size(writer)?);
            let is_current = self.is_current(writer)?;
            let mut update = Update {
                writer,
                limits,
                charged: Vec::new(),
                evicted: Vec::new(),
            };
            let value = change(&mut update)?;
            if update.enforce_quotas(is_current)? {
                self.quota_exceeded.notify_one();
            }
            // The transaction keeps a blob from becoming required before its file is deleted.
            for &item in &update.evicted {
                match item {
                    Item::Blob(id) => {
                        self.directory.remove(id)?;
                        self.evicted_count.inc();
                    }
                    Item::Pin(_) => {}
                    Item::Upload(..) => drop(
                        self.reservations
                            .lock()
                            .get(&item)
                            .inspect(|token| token.cancel()),
                    ),
                }
            }
            Ok((value, update.evicted))
        })
    }

    /// Whether the table reflects the whole log. It is reset before `has_caught_up` is.
    fn is_current(&self, reader: &Reader) -> io::Result<bool> {
        Ok(self.has_caught_up.load(Relaxed) && reader.get(IS_COMPLETE, &())?.is_some())
    }

    pub(crate) fn find_row(&self, id: BlobId) -> io::Result<Option<BlobRow>> {
        self.database.read(|reader| reader.get(BLOBS, &id))
    }

    /// Returns an action whose records name a blob with `retention`.
    pub(crate) fn find_action(&self, retention: Retention) -> io::Result<Option<ActionId>> {
        match retention {
            Retention::Variant(group, _) => self
                .database
                .read(|reader| reader.get(GROUP_ACTIONS, &group)),
            Retention::FailureLog(action, _) => Ok(Some(action)),
            _ => Ok(retention.get_action()),
        }
    }

    /// Lists the first `max_count` rows whose ids follow `start`.
    pub(crate) fn list_rows(
        &self,
        start: Option<BlobId>,
        max_count: usize,
    ) -> io::Result<Vec<(BlobId, BlobRow)>> {
        self.database
            .read(|reader| reader.iter_after(BLOBS, start)?.take(max_count).collect())
    }

    /// As [`Self::list_rows`], for the evicted outputs whose last copy is on another mirror.
    pub(crate) fn list_delegated_outputs(
        &self,
        start: Option<BlobId>,
        max_count: usize,
    ) -> io::Result<Vec<BlobId>> {
        self.database.read(|reader| {
            let rows = reader.iter_after(DELEGATED_OUTPUTS, start)?.take(max_count);
            rows.map(|row| Ok(row?.0)).collect()
        })
    }

    /// As [`Self::list_rows`], for the variants and failure logs that no node delivered.
    pub(crate) fn list_abandoned_blobs(
        &self,
        start: Option<BlobId>,
        max_count: usize,
    ) -> io::Result<Vec<BlobId>> {
        self.database.read(|reader| {
            let rows = reader.iter_after(ABANDONED_BLOBS, start)?.take(max_count);
            rows.map(|row| Ok(row?.0)).collect()
        })
    }

    /// Returns the size of the file of `id`, verified or not, if there is one.
    pub(crate) fn read_file_size(&self, id: BlobId) -> io::Result<Option<u64>> {
        Ok(self.read_fingerprint(id)?.map(|file| file.size))
    }

    /// Whether the log refers to `blob` as a source or as an output that others depend on.
    pub(crate) fn is_required(&self, blob: BlobRef) -> bool {
        matches!(self.find_row(blob.id), Ok(Some(row)) if row.nar_size == blob.size && row.retention.is_required())
    }

    /// Records that `id` is expected whether or not it was requested.
    pub(crate) fn clear_request(&self, id: BlobId) -> io::Result<()> {
        if self
            .database
            .read(|reader| reader.get(REQUESTED_OUTPUTS, &id))?
            .is_some()
        {
            self.database
                .write(|writer| writer.remove(REQUESTED_OUTPUTS, &id))?;
        }
        Ok(())
    }

    pub(crate) fn is_pinned(&self, id: BlobId) -> io::Result<bool> {
        self.database
            .read(|reader| Pool::Pins.contains(reader, Item::Pin(id)))
    }

    pub(crate) fn is_stored(&self, id: BlobId) -> bool {
        self.find_row(id)
            .and_then(|row| self.check_file(id, row))
            .unwrap_or(false)
    }

    /// Returns whether `id`, whose row was `row`, is stored. A file with an unknown fingerprint is
    /// hashed, and deleted if it is corrupt.
    pub(crate) fn check_file(&self, id: BlobId, row: Option<BlobRow>) -> io::Result<bool> {
        let get_file = |row: Option<BlobRow>| row.and_then(|row| row.file);
        let file = self.read_fingerprint(id)?;
        if file == get_file(row) {
            return Ok(file.is_some());
        }
        let _lock = self.verification_locks[usize::from(id.0[0])].lock();
        let blob = match file {
            None => None,
            Some(_) if file == get_file(self.find_row(id)?) => return Ok(true),
            Some(_) => self.verify_file(id)?,
        };
        self.update(|update| match (file, blob) {
            // An insertion or an eviction intervened, and records its own result.
            _ if self.read_fingerprint(id)? != file => Ok(false),
            (Some(file), Some(blob)) => update.record_changed_file(blob, file).map(|()| true),
            _ => {
                file.map_or(Ok(()), |_| self.directory.remove(id))?;
                update.record_missing_file(id).map(|()| false)
            }
        })
    }

    /// Removes from `rows` those whose file is unchanged, or small and intact. The latter take one sync
    /// and one transaction, since a copy of the directory changes every fingerprint.
    pub(crate) fn remove_stored_rows(&self, rows: &mut Vec<(BlobId, BlobRow)>) -> io::Result<()> {
        let mut changed_files = Vec::new();
        // `check_file` repeats each failure, and handles it.
        rows.retain(|&(id, row)| match self.read_fingerprint(id) {
            Ok(Some(file)) if row.file == Some(file) => false,
            Ok(Some(file)) if file.size <= MAX_BATCHED_FILE_BYTES => {
                changed_files.push((id, file));
                true
            }
            _ => true,
        });
        let ids = Vec::from_iter(changed_files.iter().map(|&(id, _)| id));
        if ids.is_empty() || self.sync_files(&ids).is_err() {
            return Ok(());
        }
        let verify_file = |(id, file)| Some((self.directory.verify_on_disk(id).ok()?, file));
        let intact_files = Vec::from_iter(changed_files.into_iter().filter_map(verify_file));
        let mut stored_ids = HashSet::new();
        self.update(|update| {
            for (blob, file) in intact_files {
                if self.read_fingerprint(blob.id).ok() == Some(Some(file)) {
                    update.record_changed_file(blob, file)?;
                    stored_ids.insert(blob.id);
                }
            }
            Ok(())
        })?;
        rows.retain(|(id, _)| !stored_ids.contains(id));
        Ok(())
    }

    fn sync_files(&self, ids: &[BlobId]) -> io::Result<()> {
        let shard = self.directory.get_path(ids[0]).with_file_name("");
        if ids.len() >= MIN_FILE_SYSTEM_SYNC_COUNT && does_syncfs_report_errors(&shard) {
            sync_file_system(&shard)
        } else {
            ids.iter().try_for_each(|&id| self.directory.sync_blob(id))
        }
    }

    /// Clears the fingerprint of each of `rows` whose file is gone, in one transaction. Returns their
    /// number, without those that were evicted meanwhile.
    pub(crate) fn record_deletions(&self, rows: &mut [(BlobId, BlobRow)]) -> io::Result<usize> {
        let is_absent = |id| matches!(self.read_fingerprint(id), Ok(None));
        let rows = Vec::from_iter(
            rows.iter_mut()
                .filter(|(id, row)| row.file.is_some() && is_absent(*id)),
        );
        if rows.is_empty() {
            return Ok(0);
        }
        self.update(|update| {
            let mut deleted_count = 0;
            for (id, row) in rows.into_iter().filter(|(id, _)| is_absent(*id)) {
                deleted_count += usize::from(update.writer.get(BLOBS, id)?.is_some());
                update.record_missing_file(*id)?;
                row.file = None;
            }
            Ok(deleted_count)
        })
    }

    /// Syncs and hashes the file of `id`. Returns `None` if it is corrupt or absent.
    fn verify_file(&self, id: BlobId) -> io::Result<Option<BlobRef>> {
        let sync_result = self.directory.sync_blob(id);
        match self.directory.verify_on_disk(id) {
            Ok(blob) => ignore_not_found(sync_result.map(|()| blob)),
            Err(error) if ReadFailure::from_error(&error) == ReadFailure::Corrupt => {
                tracing::warn!(%error, "removing a damaged copy");
                Ok(None)
            }
            Err(error) => ignore_not_found(Err(error.into())),
        }
    }

    fn read_fingerprint(&self, id: BlobId) -> io::Result<Option<Fingerprint>> {
        let metadata = ignore_not_found(fs_err::metadata(self.directory.get_path(id)))?;
        Ok(metadata.as_ref().map(Fingerprint::from))
    }

    /// Records a file that was just verified and inserted. If it is unbound, `owner` is charged.
    pub(crate) fn record_insertion(&self, blob: BlobRef, owner: Owner) -> io::Result<Insertion> {
        let (insertion, evicted) = self.apply_update(|update| {
            let Some(file) = self.read_fingerprint(blob.id)? else {
                return Ok(Insertion::Deleted);
            };
            update.record_file(blob, file, vec![owner])?;
            Ok(Insertion::Stored)
        })?;
        Ok(if evicted.contains(&Item::Blob(blob.id)) {
            Insertion::Evicted
        } else {
            insertion
        })
    }

    /// Verifies, inserts and records a small blob. Concurrent calls write it once.
    pub(crate) fn insert_small_blob(
        &self,
        blob: BlobRef,
        stored: &[u8],
        owner: Owner,
    ) -> Result<Insertion, BlobError> {
        let _lock = self.verification_locks[usize::from(blob.id.0[0])].lock();
        if let Some(file) = self.read_fingerprint(blob.id)?
            && self.find_row(blob.id)?.and_then(|row| row.file) == Some(file)
        {
            return Ok(Insertion::Redundant);
        }
        let capacity = self.limits.max_unbound_bytes.load(Relaxed);
        let lacks_space = self.database.read(|reader| {
            Ok(!self.is_current(reader)? && Pool::Unbound.read_used_size(reader)? >= capacity)
        })?;
        if lacks_space && !self.is_required(blob) {
            return Ok(Insertion::Evicted);
        }
        self.directory.insert_stored(blob, stored)?;
        Ok(self.record_insertion(blob, owner)?)
    }

    /// Charges an upload in progress to `operator`. The token is cancelled if that charge is evicted.
    pub(crate) fn reserve_upload(
        &self,
        operator: OperatorId,
        blob: BlobRef,
        stored_size: u64,
    ) -> io::Result<CancellationToken> {
        let item = Item::Upload(operator, blob.id);
        let token = CancellationToken::new();
        // A required blob is exempt, so that a flood cannot block its restoration.
        if self.is_required(blob) {
            return Ok(token);
        }
        self.reservations.lock().insert(item, token.clone());
        self.update(|update| update.charge_item(Pool::Unbound, Some(operator), item, stored_size))
            .inspect_err(|_| drop(self.reservations.lock().remove(&item)))?;
        Ok(token)
    }

    /// Ends the charge of [`Self::reserve_upload`], if there is one.
    pub(crate) fn release_upload(&self, operator: OperatorId, id: BlobId) -> io::Result<()> {
        let item = Item::Upload(operator, id);
        let is_reserved = self.reservations.lock().remove(&item).is_some();
        if is_reserved {
            self.database
                .write(|writer| Pool::Unbound.release(writer, item))?;
        }
        Ok(())
    }

    pub(crate) fn is_complete(&self) -> io::Result<bool> {
        self.database
            .read(|reader| Ok(reader.get(IS_COMPLETE, &())?.is_some()))
    }

    pub(crate) fn mark_complete(&self) -> io::Result<()> {
        self.database.remove_unreadable_file()?;
        self.database
            .write(|writer| writer.insert(IS_COMPLETE, &(), &()))
    }

    /// Charges the file of `id` to no operator if nothing accounts for it: an earlier version wrote
    /// it, or a crash lost its row.
    pub(crate) fn adopt_file(&self, id: BlobId) -> io::Result<()> {
        let is_unbound =
            |row: Option<BlobRow>| row.is_none_or(|row| row.retention == Retention::Unbound);
        let is_orphan = self.database.read(|reader| {
            Ok(is_unbound(reader.get(BLOBS, &id)?)
                && !Pool::Unbound.contains(reader, Item::Blob(id))?)
        })?;
        if !is_orphan || !self.is_stored(id) {
            return Ok(());
        }
        self.update(|update| {
            match (
                update.writer.get(BLOBS, &id)?,
                update.writer.get(IS_COMPLETE, &())?,
            ) {
                (
                    Some(BlobRow {
                        nar_size: size,
                        file: Some(file),
                        ..
                    }),
                    Some(()),
                ) => update.record_file(BlobRef { id, size }, file, vec![None]),
                _ => Ok(()),
            }
        })
    }
}

#[cfg(test)]
mod tests;
