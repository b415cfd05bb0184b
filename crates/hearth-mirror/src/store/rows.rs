//! What the mirror knows about each blob, and the changes to that which keep the quotas consistent.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, BlobId, BlobRef, OperatorId};

use super::budget;
use super::database::{Table, Writer};
use super::limits::Limits;
use super::quota::{Item, Owner, Pool};

/// This many stored variants of each dispute are evicted only after every surplus variant. Two
/// make a diff, and the third covers the eviction of one whose operator floods the pool.
const PRIMARY_VARIANT_COUNT: usize = 3;
/// One change drops at most this many claims of each pool, since it excludes other writers.
pub(super) const MAX_DROPPED_CLAIM_COUNT: usize = 1024;

pub(crate) const BLOBS: Table<BlobId, BlobRow> = Table::new(b'b');
/// The pools that share `max_variant_bytes`. Each gets what the earlier ones leave.
pub(crate) const VARIANT_POOLS: [Pool; 3] =
    [Pool::PrimaryVariants, Pool::SurplusVariants, Pool::Pins];
/// The primary variants of each group, or `None` once one of its outputs is accepted.
const PRIMARY_VARIANTS: Table<VariantGroup, Option<Vec<BlobId>>> = Table::new(b'v');

/// The evicted outputs whose last copy, if there is one, is on another mirror. They have no bound row in [`BLOBS`].
pub(super) const DELEGATED_OUTPUTS: Table<BlobId, ()> = Table::new(b'd');

/// The evicted outputs that only a request has made expected again, until their files arrive.
pub(crate) const REQUESTED_OUTPUTS: Table<BlobId, ()> = Table::new(b'q');

/// The variants and failure logs that no node delivered. They have no row in [`BLOBS`].
pub(super) const ABANDONED_BLOBS: Table<BlobId, BlobRow> = Table::new(b'A');

pub(super) const GROUP_ACTIONS: Table<VariantGroup, ActionId> = Table::new(b'w');

/// Identifies the outputs that compete for one binding.
pub(crate) type VariantGroup = [u8; 32];

/// Why a mirror keeps a blob. The order of the variants is part of the encoding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Retention {
    /// An upload that the log does not require. It is not replicated.
    Unbound,
    /// One of several outputs that operators vouched for.
    Variant(VariantGroup, OperatorId),
    /// An output of this action that dependents are being built against before its binding.
    Speculative(ActionId),
    /// A bound output of this action. It may be evicted if another run can reproduce it.
    Recomputable(ActionId),
    /// A bound output that another run may not reproduce. A rebuild is only a last resort.
    Irreplaceable(ActionId),
    /// A source or a provisional output, which the log's replicas hold too.
    Source,
    /// The log of an operator's failed run of this action. It shares the space of unbound blobs.
    FailureLog(ActionId, OperatorId),
}

impl Retention {
    fn get_precedence(self) -> u8 {
        match self {
            Self::Unbound => 0,
            Self::FailureLog(..) => 1,
            Self::Variant(..) => 2,
            Self::Speculative(_) => 3,
            Self::Recomputable(_) => 4,
            Self::Irreplaceable(_) => 5,
            Self::Source => 6,
        }
    }

    pub(crate) fn is_bound(self) -> bool {
        matches!(
            self,
            Self::Recomputable(_) | Self::Irreplaceable(_) | Self::Source
        )
    }

    /// Returns the action to run again if the blob is lost.
    pub(crate) fn get_action(self) -> Option<ActionId> {
        match self {
            Self::Speculative(action)
            | Self::Recomputable(action)
            | Self::Irreplaceable(action) => Some(action),
            Self::Unbound | Self::FailureLog(..) | Self::Variant(..) | Self::Source => None,
        }
    }

    /// Returns the operator whose record alone calls for the blob.
    pub(crate) fn get_operator(self) -> Option<OperatorId> {
        match self {
            Self::FailureLog(_, operator) | Self::Variant(_, operator) => Some(operator),
            _ => None,
        }
    }

    /// Whether installs or builds need the blob, so that no quota applies to it.
    pub(crate) fn is_required(self) -> bool {
        !matches!(
            self,
            Self::Unbound | Self::FailureLog(..) | Self::Variant(..)
        )
    }
}

/// The metadata of a file. Every write, truncation or replacement changes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fingerprint {
    pub(super) size: u64,
    change_time: (i64, i64),
}

impl From<&Metadata> for Fingerprint {
    fn from(metadata: &Metadata) -> Self {
        Self {
            size: metadata.len(),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlobRow {
    pub(crate) nar_size: u64,
    pub(crate) retention: Retention,
    /// The file as it was when it was verified and synced.
    pub(crate) file: Option<Fingerprint>,
}

impl BlobRow {
    /// A verified file keeps its size, since that of `blob` may be a record's false claim.
    fn with_retention(previous: Option<Self>, blob: BlobRef, retention: Retention) -> Self {
        let stored = previous.filter(|row| row.file.is_some());
        Self {
            nar_size: stored.map_or(blob.size, |row| row.nar_size),
            retention,
            file: stored.and_then(|row| row.file),
        }
    }
}

/// One atomic change to the store.
pub(crate) struct Update<'a, 'b> {
    pub(crate) writer: &'a mut Writer<'b>,
    pub(super) limits: &'a Limits,
    /// The items that this change has charged to a pool.
    pub(super) charged: Vec<Item>,
    /// The files to delete and the uploads to cancel.
    pub(super) evicted: Vec<Item>,
}

impl Update<'_, '_> {
    /// Gives `blob` the higher of `retention` and its current one. Returns its row if that changed.
    ///
    /// Of two actions the later is kept, since it is the likelier to belong to a current release.
    pub(crate) fn retain_blob(
        &mut self,
        blob: BlobRef,
        retention: Retention,
        estimate_size: impl FnOnce() -> u64,
    ) -> io::Result<Option<BlobRow>> {
        self.writer.remove(REQUESTED_OUTPUTS, &blob.id)?;
        let previous = self.writer.get(BLOBS, &blob.id)?;
        let old_retention = previous.map_or(Retention::Unbound, |row| row.retention);
        if old_retention == retention
            || old_retention.get_precedence() > retention.get_precedence()
            || matches!(
                (old_retention, retention),
                (Retention::Variant(..), Retention::Variant(..))
                    | (Retention::FailureLog(..), Retention::FailureLog(..))
            )
        {
            return Ok(None);
        }
        let row = BlobRow::with_retention(previous, blob, retention);
        self.write_row(blob.id, row, Vec::new())?;
        if retention.is_bound() {
            self.writer.remove(DELEGATED_OUTPUTS, &blob.id)?;
            let size = row.file.map_or_else(estimate_size, |file| file.size);
            budget::charge_blob(
                self.writer,
                blob.id,
                size,
                matches!(retention, Retention::Recomputable(_)),
            )?;
        } else if retention.is_required() {
            // A running eviction pass may have selected it as another action's refuted output.
            budget::release_blob(self.writer, blob.id)?;
        }
        Ok(Some(row))
    }

    /// Gives `blob` a `retention` that is not required, and returns its row. A required blob is unchanged.
    pub(crate) fn reclassify_blob(
        &mut self,
        blob: BlobRef,
        retention: Retention,
    ) -> io::Result<Option<BlobRow>> {
        let previous = self.writer.get(BLOBS, &blob.id)?;
        if previous.is_some_and(|row| row.retention.is_required()) {
            return Ok(None);
        }
        let row = BlobRow::with_retention(previous, blob, retention);
        self.write_row(blob.id, row, vec![None])?;
        Ok(Some(row))
    }

    /// Lets the speculative output `id` be evicted once no unfinished action has it as an input.
    pub(crate) fn refute_output(&mut self, id: BlobId) -> io::Result<()> {
        match self.writer.get(BLOBS, &id)? {
            Some(BlobRow {
                retention: Retention::Speculative(_),
                file,
                ..
            }) => budget::charge_blob(self.writer, id, file.map_or(0, |file| file.size), true),
            _ => Ok(()),
        }
    }

    /// Gives `id` a `retention` that is not required, if it is still a speculative output of `action`.
    pub(crate) fn reclassify_speculative_output(
        &mut self,
        id: BlobId,
        action: ActionId,
        retention: Retention,
    ) -> io::Result<()> {
        match self.writer.get(BLOBS, &id)? {
            Some(row) if row.retention == Retention::Speculative(action) => {
                budget::release_blob(self.writer, id)?;
                self.write_row(id, BlobRow { retention, ..row }, Vec::new())
            }
            _ => Ok(()),
        }
    }

    /// Keeps the recomputable output `id`, from which `operator` dissented after its binding, for as
    /// long as that operator has a share of the space that variants leave. An evicted output stays evicted.
    pub(crate) fn pin_output(&mut self, operator: OperatorId, id: BlobId) -> io::Result<()> {
        match self.writer.get(BLOBS, &id)? {
            Some(row) if matches!(row.retention, Retention::Recomputable(_)) => {
                let size = row.file.map_or(row.nar_size, |file| file.size);
                self.charge_item(Pool::Pins, Some(operator), Item::Pin(id), size)
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn is_pinned(&self, id: BlobId) -> io::Result<bool> {
        Pool::Pins.contains(self.writer, Item::Pin(id))
    }

    pub(crate) fn set_group_action(
        &mut self,
        group: VariantGroup,
        action: ActionId,
    ) -> io::Result<()> {
        self.writer.insert(GROUP_ACTIONS, &group, &action)
    }

    /// Stops expecting the output `id`, and deletes its file if `has_file`. One that arrives meanwhile
    /// may be the only copy.
    pub(crate) fn evict_output(&mut self, id: BlobId, has_file: bool) -> io::Result<()> {
        budget::release_blob(self.writer, id)?;
        self.writer.remove(BLOBS, &id)?;
        self.writer.remove(REQUESTED_OUTPUTS, &id)?;
        self.evicted.extend(has_file.then_some(Item::Blob(id)));
        Ok(())
    }

    /// Records that the last copies of the evicted output `id` are on other mirrors.
    pub(crate) fn record_delegation(&mut self, id: BlobId) -> io::Result<()> {
        self.writer.insert(DELEGATED_OUTPUTS, &id, &())
    }

    /// Keeps `id` for as long as `owner` has space in its quota.
    pub(crate) fn add_claim(&mut self, owner: Owner, id: BlobId) -> io::Result<()> {
        // A new table has no file yet, and each record of the history would read a page of it.
        if Pool::are_all_unused(self.writer)? {
            return Ok(());
        }
        let pools: &[Pool] = match self.writer.get(BLOBS, &id)?.map(|row| row.retention) {
            Some(Retention::Unbound | Retention::FailureLog(..)) => &[Pool::Unbound],
            Some(Retention::Variant(..)) => &[Pool::PrimaryVariants, Pool::SurplusVariants],
            _ => &[],
        };
        pools
            .iter()
            .try_for_each(|pool| pool.add_claim(self.writer, owner, Item::Blob(id)))
    }

    /// Makes every variant of `group` a surplus variant, because one output was accepted.
    pub(crate) fn close_group(&mut self, group: VariantGroup) -> io::Result<()> {
        let ids = self.writer.get(PRIMARY_VARIANTS, &group)?.flatten();
        self.writer.insert(PRIMARY_VARIANTS, &group, &None)?;
        for id in ids.unwrap_or_default() {
            if let Some(row) = self.writer.get(BLOBS, &id)? {
                self.write_row(id, row, Vec::new())?;
            }
        }
        Ok(())
    }

    /// Records that the file of `blob` is intact. An unbound blob is charged to `owners`.
    pub(super) fn record_file(
        &mut self,
        blob: BlobRef,
        file: Fingerprint,
        owners: Vec<Owner>,
    ) -> io::Result<()> {
        self.restore_abandoned_row(blob.id)?;
        self.writer.remove(REQUESTED_OUTPUTS, &blob.id)?;
        let previous = self.writer.get(BLOBS, &blob.id)?;
        let row = BlobRow {
            nar_size: blob.size,
            retention: previous.map_or(Retention::Unbound, |row| row.retention),
            file: Some(file),
        };
        budget::resize_charge(self.writer, blob.id, file.size)?;
        self.write_row(blob.id, row, owners)
    }

    /// As [`Self::record_file`] without owners. If only the change time differs, no charge changes.
    pub(super) fn record_changed_file(
        &mut self,
        blob: BlobRef,
        file: Fingerprint,
    ) -> io::Result<()> {
        match self.writer.get(BLOBS, &blob.id)? {
            Some(row) if row.file.is_some_and(|previous| previous.size == file.size) => {
                let file = Some(file);
                self.writer
                    .insert(BLOBS, &blob.id, &BlobRow { file, ..row })
            }
            _ => self.record_file(blob, file, Vec::new()),
        }
    }

    pub(crate) fn record_missing_file(&mut self, id: BlobId) -> io::Result<()> {
        match self.writer.get(BLOBS, &id)? {
            Some(row) => self.write_row(id, BlobRow { file: None, ..row }, Vec::new()),
            None => Ok(()),
        }
    }

    /// Stops expecting the variant or speculative output `id`, which no node delivers.
    pub(crate) fn forget_blob(&mut self, id: BlobId) -> io::Result<()> {
        let row = self.writer.get(BLOBS, &id)?;
        if let Some(row) = row.filter(|row| row.file.is_none() && !row.retention.is_bound()) {
            budget::release_blob(self.writer, id)?;
            self.writer.remove(BLOBS, &id)?;
            if row.retention.get_operator().is_some() {
                self.writer.insert(ABANDONED_BLOBS, &id, &row)?;
            }
        }
        Ok(())
    }

    /// Reverses [`Self::forget_blob`] for a variant or a failure log, and returns its row.
    pub(crate) fn restore_abandoned_row(&mut self, id: BlobId) -> io::Result<Option<BlobRow>> {
        let row = self.writer.remove(ABANDONED_BLOBS, &id)?;
        match row {
            Some(row) if self.writer.get(BLOBS, &id)?.is_none() => {
                self.writer.insert(BLOBS, &id, &row).map(|()| Some(row))
            }
            _ => Ok(None),
        }
    }

    /// Stores `row`, and moves the claims on its file, with those of `owners`, to its pool.
    fn write_row(&mut self, id: BlobId, row: BlobRow, mut owners: Vec<Owner>) -> io::Result<()> {
        let item = Item::Blob(id);
        for pool in [Pool::Unbound, Pool::PrimaryVariants, Pool::SurplusVariants] {
            owners.extend(pool.release(self.writer, item)?);
        }
        if row.retention == Retention::Unbound && row.file.is_none() {
            return self.writer.remove(BLOBS, &id).map(drop);
        }
        self.writer.insert(BLOBS, &id, &row)?;
        let (pool, file) = match (row.retention, row.file) {
            (Retention::Unbound, Some(file)) => (Pool::Unbound, file),
            (Retention::FailureLog(_, operator), Some(file)) => {
                owners.retain(Option::is_some);
                owners.push(Some(operator));
                (Pool::Unbound, file)
            }
            (Retention::Variant(group, operator), Some(file)) => {
                owners.retain(Option::is_some);
                owners.push(Some(operator));
                (self.choose_variant_pool(group, id)?, file)
            }
            _ => return Ok(()),
        };
        if let Some(owner) = owners.pop() {
            self.charge_item(pool, owner, item, file.size)?;
        }
        owners
            .into_iter()
            .try_for_each(|owner| pool.add_claim(self.writer, owner, item))
    }

    fn choose_variant_pool(&mut self, group: VariantGroup, id: BlobId) -> io::Result<Pool> {
        let Some(previous_ids) = self
            .writer
            .get(PRIMARY_VARIANTS, &group)?
            .unwrap_or(Some(Vec::new()))
        else {
            return Ok(Pool::SurplusVariants);
        };
        let mut ids = vec![id];
        for other_id in previous_ids {
            let row = self.writer.get(BLOBS, &other_id)?;
            if other_id != id && row.is_some_and(|row| row.file.is_some()) {
                ids.push(other_id);
            }
        }
        if ids.len() > PRIMARY_VARIANT_COUNT {
            return Ok(Pool::SurplusVariants);
        }
        self.writer.insert(PRIMARY_VARIANTS, &group, &Some(ids))?;
        Ok(Pool::PrimaryVariants)
    }

    pub(super) fn charge_item(
        &mut self,
        pool: Pool,
        owner: Owner,
        item: Item,
        size: u64,
    ) -> io::Result<()> {
        self.charged.push(item);
        pool.charge(self.writer, owner, item, size)
    }

    /// Ends the change by shrinking each pool to its capacity. A blob that the change has made
    /// required is in no pool by then. Unless `is_current`, an entry that has not been applied may
    /// require any blob, so none is deleted, and a new upload that does not fit is cancelled.
    /// Returns whether a pool must shrink further in another change.
    pub(super) fn enforce_quotas(&mut self, is_current: bool) -> io::Result<bool> {
        let mut evicted = Vec::new();
        let mut shrink_pool = |pool: Pool, writer: &mut Writer, capacity| {
            let max_count = MAX_DROPPED_CLAIM_COUNT;
            evicted.extend(pool.shrink_to(writer, capacity, &self.charged, max_count)?);
            io::Result::Ok(pool.read_used_size(writer)? > capacity)
        };
        let mut has_excess = false;
        let mut capacity = self.limits.max_variant_bytes;
        for pool in VARIANT_POOLS {
            // The capacity of the later pools is unknown until this one fits.
            if (is_current || pool == Pool::Pins) && shrink_pool(pool, self.writer, capacity)? {
                has_excess = true;
                break;
            }
            capacity = capacity.saturating_sub(pool.read_used_size(self.writer)?);
        }
        let capacity = self.limits.max_unbound_bytes.load(Relaxed);
        if is_current {
            has_excess |= shrink_pool(Pool::Unbound, self.writer, capacity)?;
        } else if let [upload @ Item::Upload(..)] = self.charged[..]
            && Pool::Unbound.read_used_size(self.writer)? > capacity
        {
            Pool::Unbound.release(self.writer, upload)?;
            evicted.push(upload);
        }
        for item in evicted {
            if let Item::Blob(id) = item {
                self.writer.remove(BLOBS, &id)?;
            }
            self.evicted.push(item);
        }
        Ok(has_excess)
    }
}
