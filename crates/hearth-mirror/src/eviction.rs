//! Keeps the bound blobs within `max_bound_bytes` by dropping reproducible outputs of old releases,
//! oldest first, and has an evicted output rebuilt when it is requested.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use hearth_core::{BlobId, BlobRef};

use crate::Mirror;
use crate::follower::{find_recomputable_output, find_variant_retention, list_members};
use crate::last_copy::HAS_REPLAY_EVICTIONS;
use crate::rebuilds::{EvictableCopies, RebuildCheck};
use crate::repair::Cause;
use crate::store::{IS_COMPLETE, REQUESTED_OUTPUTS, Retention, budget};

const MIN_EVICTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EVICTION_INTERVAL: Duration = Duration::from_secs(60);
/// The pause after a pass, as a multiple of its duration. Live outputs alone may exceed the budget.
/// [`Mirror::needs_early_pass`] ends it earlier.
const EVICTION_PAUSE_FACTOR: u32 = 20;
/// A pass frees one part in this many of the budget, since it first reads every live derivation.
const HEADROOM_DIVISOR: u64 = 10;
const CANDIDATES_PER_TRANSACTION: usize = 100;
const RELEASE_STEP_ROW_COUNT: usize = 1000;
/// For how long a restored output is kept, so that the client can fetch its whole closure.
const RESTORED_OUTPUT_LIFETIME: Duration = Duration::from_secs(3600);
/// Restored outputs are evicted earlier while less than this many times `min_free_bytes` is free.
const PROTECTION_RESERVE_FACTOR: u64 = 2;
/// Readers are anonymous, and each restored output may cost a build. This allows six closures of
/// 1,500 outputs at once, and as many again each hour.
const MAX_RESTORES_PER_HOUR: NonZeroU32 = NonZeroU32::new(10_000).unwrap();

/// Who needs an evicted output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Requester {
    Reader,
    /// A scheduler, or the latest release of a channel.
    Network,
}

/// A candidate that a pass has selected.
struct Eviction {
    sequence: u64,
    /// Whether it had a file then.
    is_present: bool,
    /// Whether other mirrors must keep it.
    is_delegated: bool,
    /// Whether they must confirm that first.
    needs_confirmation: bool,
}

pub(crate) fn create_restore_limiter() -> DefaultDirectRateLimiter {
    RateLimiter::direct(Quota::per_hour(MAX_RESTORES_PER_HOUR))
}

fn get_unix_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Mirror {
    pub(crate) async fn run_evictions(self: &Arc<Self>) {
        loop {
            let started_at = Instant::now();
            let mut remaining_bytes = u64::MAX;
            if self.has_caught_up.load(Relaxed) {
                match self.run_blocking(Self::evict_outputs).await {
                    Ok(size) => remaining_bytes = size,
                    Err(error) => self.report_disk_error(&error),
                }
            }
            let mut pause =
                (started_at.elapsed() * EVICTION_PAUSE_FACTOR).min(MAX_EVICTION_INTERVAL);
            let needs_pass = move |mirror: &Self| mirror.needs_early_pass(remaining_bytes);
            loop {
                // Two mirrors that try to evict an output at the same time may both keep it.
                let interval = MIN_EVICTION_INTERVAL.mul_f64(rand::random_range(0.75..1.0));
                tokio::time::sleep(interval).await;
                pause = pause.saturating_sub(MIN_EVICTION_INTERVAL);
                // The next pass reports a lasting error.
                if pause.is_zero() || self.run_blocking(needs_pass).await.unwrap_or(true) {
                    break;
                }
            }
        }
    }

    /// Returns whether the disk could fill during the pause after a pass that returned
    /// `remaining_bytes`. It blocks.
    fn needs_early_pass(&self, remaining_bytes: u64) -> io::Result<bool> {
        let limits = &self.store.limits;
        let directory = &self.store.directory;
        let usage = self.store.database.read(budget::read_usage)?;
        let available_bytes = directory
            .read_free_bytes()?
            .saturating_sub(limits.min_free_bytes);
        let max_added_bytes = limits.max_bound_bytes.min(available_bytes) / HEADROOM_DIVISOR;
        Ok(usage.size.saturating_sub(remaining_bytes) > max_added_bytes
            || self.refused_bytes.load(Relaxed) > 0)
    }

    /// Runs one pass. Returns the size of the bound blobs that remain, without those that were bound
    /// during the pass. It blocks.
    pub(crate) fn evict_outputs(&self) -> io::Result<u64> {
        let usage = self.store.database.read(budget::read_usage)?;
        let max_size = self.store.limits.max_bound_bytes;
        if usage.size <= max_size {
            return Ok(usage.size);
        }
        let mut evicted_ids = Vec::new();
        let result = self.evict_candidates(usage.last_sequence, &mut evicted_ids);
        self.evicting_ids.lock().clear();
        if !evicted_ids.is_empty() {
            // A release may have used one of them again during the pass.
            let live_ids = self.list_live_blobs()?;
            evicted_ids.retain(|id| live_ids.contains(id));
            self.retain_outputs(evicted_ids, Cause::Replication)?;
        }
        Ok(usage.size.saturating_sub(result?))
    }

    /// Releases the charges of the absent blobs that the charter places elsewhere. A mirror is charged for
    /// every blob while it applies entries whose charter does not list it. It blocks.
    pub(crate) fn release_unplaced_charges(&self) -> io::Result<()> {
        let mut start = None;
        loop {
            let mut rows = self.store.list_rows(start, RELEASE_STEP_ROW_COUNT)?;
            let Some(&(last_id, _)) = rows.last() else {
                return Ok(());
            };
            start = Some(last_id);
            rows.retain(|(id, row)| row.file.is_none() && !self.placement.read().is_holder(*id));
            if !rows.is_empty() {
                self.store.database.write(|writer| {
                    rows.iter().try_for_each(|&(id, row)| {
                        let size = self.estimate_disk_size(BlobRef {
                            id,
                            size: row.nar_size,
                        });
                        budget::resize_charge(writer, id, size)
                    })
                })?;
            }
        }
    }

    /// Returns the size of the bound blobs at which an eviction pass ends.
    pub(crate) fn get_target_size(&self) -> u64 {
        let max_size = self.store.limits.max_bound_bytes;
        max_size - max_size / HEADROOM_DIVISOR
    }

    /// Evicts the candidates up to `max_sequence` until the rest fit, and adds them to `evicted_ids`.
    /// Returns the sum of their charges.
    fn evict_candidates(
        &self,
        max_sequence: u64,
        evicted_ids: &mut Vec<BlobId>,
    ) -> io::Result<u64> {
        let live_ids = self.list_live_blobs()?;
        let now = get_unix_time().as_secs();
        let limits = &self.store.limits;
        let directory = &self.store.directory;
        let target_size = self.get_target_size();
        let target_free_bytes = limits
            .min_free_bytes
            .saturating_mul(PROTECTION_RESERVE_FACTOR)
            .saturating_add(self.refused_bytes.swap(0, Relaxed));
        let mut last_sequence = 0;
        let mut evicted_bytes = 0;
        let mut failed_urls = HashSet::new();
        let is_replaying = !self.store.is_complete()?;
        // During a replay on an empty disk, all that other mirrors have evicted looks lost. That must
        // not keep the absent dependents expected, or history would be rebuilt.
        let mut checks = [false, true].map(|counts_losses| RebuildCheck::new(self, counts_losses));
        let peers_within_budget = LazyCell::new(|| self.list_peers_within_budget());
        loop {
            let usage = self.store.database.read(budget::read_usage)?;
            let mut excess_bytes = usage.size.saturating_sub(target_size);
            let free_bytes = directory.read_free_bytes()?;
            let is_disk_short = free_bytes < target_free_bytes;
            let mut expected_free_bytes = free_bytes;
            let deferred_bytes = self.deferred_bytes.load(Relaxed);
            let candidates = self.store.database.read(|reader| {
                if excess_bytes > 0 {
                    budget::list_candidates(reader, last_sequence, CANDIDATES_PER_TRANSACTION)
                } else {
                    Ok(Vec::new())
                }
            })?;
            let mut evictions = Vec::new();
            let mut queried_ids = Vec::new();
            let candidate_ids = Vec::from_iter(candidates.iter().map(|each| each.1.id));
            let mut redundant_ids = None;
            let previous_sequence = last_sequence;
            let charter_sequence = self.get_charter_sequence();
            for (
                sequence,
                budget::Candidate {
                    id,
                    protected_until,
                },
            ) in candidates
            {
                // `live_ids` does not cover outputs that were bound after the pass began.
                if sequence > max_sequence || excess_bytes == 0 {
                    break;
                }
                last_sequence = sequence;
                // Each confirmation costs a download, so none is requested for an output that stays.
                if live_ids.contains(&id)
                    || (protected_until > now && !is_disk_short)
                    || self.store.is_pinned(id)?
                {
                    continue;
                }
                if self.convert_to_variant(id)? {
                    continue;
                }
                let file_size = self.store.read_file_size(id)?;
                let is_present = file_size.is_some();
                let Some(copies) = checks[usize::from(is_present)].find_evictable_copies(id)?
                else {
                    continue;
                };
                // The handover checks the other copies after a replay, and after a change of placement.
                let is_deferred =
                    !is_present && (is_replaying || !self.placement.read().is_listed_holder(id));
                let is_delegated = copies != EvictableCopies::All;
                let needs_confirmation = is_delegated && !is_deferred;
                if needs_confirmation {
                    let reserve =
                        self.find_third_copy_reserve(id, |url| peers_within_budget.contains(url))?;
                    if reserve.is_some_and(|reserved_bytes| {
                        expected_free_bytes.saturating_sub(deferred_bytes)
                            >= reserved_bytes.max(target_free_bytes)
                    }) {
                        continue;
                    }
                    // An output that must stay would count as freed space, and hide the later ones.
                    let redundant_ids = match &mut redundant_ids {
                        Some(ids) => ids,
                        empty => empty
                            .insert(self.list_redundant_outputs(&candidate_ids, &mut failed_urls)?),
                    };
                    if !redundant_ids.contains(&id) {
                        continue;
                    }
                    queried_ids.push((id, is_present));
                }
                evictions.push(Eviction {
                    sequence,
                    is_present,
                    is_delegated,
                    needs_confirmation,
                });
                expected_free_bytes += file_size.unwrap_or(0);
                excess_bytes = excess_bytes.saturating_sub(file_size.unwrap_or(0));
            }
            if last_sequence == previous_sequence {
                return Ok(evicted_bytes);
            }
            let confirmed_ids = self.confirm_other_copies(queried_ids, &mut failed_urls)?;
            let _lock = self.evicting_ids.lock();
            if self.get_charter_sequence() != charter_sequence {
                return Ok(evicted_bytes);
            }
            let mut free_bytes = directory.read_free_bytes()?;
            evicted_bytes += self.store.update(|update| {
                let previous_size = budget::read_usage(update.writer)?.size;
                for eviction in evictions {
                    let Some(candidate) = budget::find_candidate(update.writer, eviction.sequence)?
                    else {
                        continue;
                    };
                    let (id, file_size) = (candidate.id, self.store.read_file_size(candidate.id)?);
                    if (candidate.protected_until <= now || free_bytes < target_free_bytes)
                        && (!eviction.needs_confirmation || confirmed_ids.contains(&id))
                        && (!eviction.is_delegated || eviction.is_present || file_size.is_none())
                        && !update.is_pinned(id)?
                        && budget::read_usage(update.writer)?.size > target_size
                    {
                        update.evict_output(id, file_size.is_some())?;
                        if eviction.is_delegated {
                            update.record_delegation(id)?;
                        }
                        if is_replaying {
                            update.writer.insert(HAS_REPLAY_EVICTIONS, &(), &())?;
                        }
                        self.repairs.lock().remove_blob(id);
                        free_bytes += file_size.unwrap_or(0);
                        evicted_ids.push(id);
                    }
                }
                Ok(previous_size - budget::read_usage(update.writer)?.size)
            })?;
        }
    }

    /// Moves the unused candidate `id` to the space of variants, if it is a speculative output whose action
    /// was bound as `Local`. A waiver may still install it. Returns whether it was moved.
    fn convert_to_variant(&self, id: BlobId) -> io::Result<bool> {
        let retention = self.store.find_row(id)?.map(|row| row.retention);
        let Some(Retention::Speculative(action)) = retention else {
            return Ok(false);
        };
        let find_retention = |state: &_| find_variant_retention(state, action, id);
        let Some(retention) = self.state.read(find_retention)? else {
            return Ok(false);
        };
        self.store
            .update(|update| update.reclassify_speculative_output(id, action, retention))?;
        Ok(true)
    }

    /// Reports that `error` kept `blob`, of `stored_size` bytes, from being written. If the log requires
    /// the blob, the next pass makes space for it. It blocks.
    pub(crate) fn report_refused_blob(&self, blob: BlobRef, stored_size: u64, error: &io::Error) {
        if self.store.is_required(blob) {
            self.report_disk_error(error);
            self.uploads.receiver.expire_saved_uploads(true);
            if error.kind() == io::ErrorKind::StorageFull
                && stored_size <= self.store.limits.max_bound_bytes
            {
                self.refused_bytes.fetch_max(stored_size, Relaxed);
            }
        }
    }

    /// Expects those of `ids` again that are evicted outputs. It blocks.
    pub(crate) fn retain_outputs(
        &self,
        ids: impl IntoIterator<Item = BlobId>,
        cause: Cause,
    ) -> io::Result<()> {
        for id in ids {
            self.store.clear_request(id)?;
            if let Some((blob, retention)) = self.find_evicted_output(id)? {
                let size = self.estimate_disk_size(blob);
                let row = self
                    .store
                    .update(|update| update.retain_blob(blob, retention, || size))?;
                if let Some(row) = row.filter(|row| row.file.is_none()) {
                    self.queue_blob(id, row, cause);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn find_evicted_output(
        &self,
        id: BlobId,
    ) -> io::Result<Option<(BlobRef, Retention)>> {
        if self
            .store
            .find_row(id)?
            .is_some_and(|row| row.retention.is_bound())
        {
            return Ok(None);
        }
        let output = self
            .state
            .read(|state| find_recomputable_output(state, id))?;
        Ok(output.map(|(blob, action)| (blob, Retention::Recomputable(action))))
    }

    /// Returns the outputs of each channel's latest release, and of the build graph of each
    /// unfinished derivation. The state is locked for one row at a time.
    pub(crate) fn list_live_blobs(&self) -> io::Result<HashSet<BlobId>> {
        let (channels, open_ids) = self.state.read(|state| {
            Ok((
                Vec::from_iter(state.get_channels().keys().cloned()),
                state.list_open_derivations(),
            ))
        })?;
        let mut visited_ids: HashSet<_> = open_ids.into_iter().collect();
        for channel in channels {
            visited_ids.extend(
                self.state
                    .read(|state| list_members(state, &channel, u64::MAX))?,
            );
        }
        let mut stack = Vec::from_iter(visited_ids.iter().copied());
        let mut blob_ids = HashSet::new();
        while let Some(id) = stack.pop() {
            self.state.read(|state| {
                let derivation = state.get_derivation(&id)?;
                stack.extend(
                    derivation
                        .dependencies
                        .iter()
                        .filter(|&&id| visited_ids.insert(id)),
                );
                let blobs = derivation
                    .outputs
                    .values()
                    .filter_map(|output| output.content.get_blob());
                blob_ids.extend(blobs.map(|blob| blob.id));
                // A speculative output may equal an old release's bound one.
                if let Some(action) = state
                    .get_open_derivation(&id)
                    .and_then(|open| open.get_current_action())
                    && let Some(action) = state.get_action(&action)?
                {
                    let speculative_blobs = action
                        .speculative_outputs
                        .iter()
                        .flat_map(|outputs| outputs.values().copied());
                    let bound_blobs = action
                        .bound_outputs
                        .values()
                        .filter_map(|content| content.get_blob());
                    blob_ids.extend(speculative_blobs.chain(bound_blobs).map(|blob| blob.id));
                }
                Ok(())
            })?;
        }
        blob_ids.extend(self.list_open_inputs()?);
        Ok(blob_ids)
    }

    /// Returns the input closures of every action without a verdict, also of refuted speculative ones.
    fn list_open_inputs(&self) -> io::Result<Vec<BlobId>> {
        let actions = self
            .state
            .read(|state| Ok(Vec::from_iter(state.list_open_actions().copied())))?;
        let mut visited_ids = HashSet::new();
        let mut blob_ids = Vec::new();
        for action in actions {
            let spec = self.state.read(|state| state.get_spec(&action))?;
            let mut stack = spec.map(|spec| spec.inputs).unwrap_or_default();
            while let Some(id) = stack.pop() {
                if visited_ids.insert(id)
                    && let Some((node, _)) = self.state.read(|state| state.get_closure(&id))?
                {
                    blob_ids.extend(node.content.get_blob().map(|blob| blob.id));
                    stack.extend(node.runtime_dependencies);
                }
            }
        }
        Ok(blob_ids)
    }

    /// Queues `id` again if it is an evicted output. It blocks.
    pub(crate) fn restore_output(&self, id: BlobId, requester: Requester) -> io::Result<()> {
        if !self.placement.read().is_holder(id) {
            return Ok(());
        }
        let Some((blob, retention)) = self.find_evicted_output(id)? else {
            return Ok(());
        };
        if requester == Requester::Reader {
            if self.restore_limiter.check().is_err() {
                return Ok(());
            } else if self.is_from_earlier_sandbox(id)?
                && !self.has_space_for(blob, self.store.limits.get_headroom_bytes())?
            {
                tracing::warn!(blob = %id, "too little disk space is free to restore an output of an earlier sandbox");
                return Ok(());
            }
        }
        let row = self.store.update(|update| {
            // A concurrent request may have come first.
            let was_requested = update.writer.get(REQUESTED_OUTPUTS, &id)?.is_some();
            let row = update.retain_blob(blob, retention, || blob.size)?;
            let is_complete = update.writer.get(IS_COMPLETE, &())?.is_some();
            if was_requested || (is_complete && row.is_some_and(|row| row.file.is_none())) {
                update.writer.insert(REQUESTED_OUTPUTS, &id, &())?;
            }
            budget::protect_blob(
                update.writer,
                id,
                (get_unix_time() + RESTORED_OUTPUT_LIFETIME).as_secs(),
            )?;
            Ok(row)
        })?;
        if let Some(row) = row {
            // A table that is being rebuilt lacks the rows of lost outputs too.
            let cause = if self.store.is_complete()? {
                Cause::Restoration
            } else {
                Cause::Damage
            };
            self.queue_blob(id, row, cause);
        }
        Ok(())
    }

    /// Returns whether `blob`, with the queued blobs, leaves `reserved_bytes` free. It blocks.
    pub(crate) fn has_space_for(&self, blob: BlobRef, reserved_bytes: u64) -> io::Result<bool> {
        let queued_bytes = self.repairs.lock().get_bound_bytes();
        let free_bytes = self
            .store
            .directory
            .read_free_bytes()?
            .saturating_sub(queued_bytes);
        Ok(free_bytes.saturating_sub(reserved_bytes) >= blob.size)
    }

    /// Returns the size of the file of `blob`, or a bound on it if this mirror has yet to obtain it.
    pub(crate) fn estimate_disk_size(&self, blob: BlobRef) -> u64 {
        match self.store.directory.get_path(blob.id).metadata() {
            Ok(metadata) => metadata.len(),
            Err(_) if self.placement.read().is_holder(blob.id) => blob.size,
            Err(_) => 0,
        }
    }
}

#[cfg(test)]
#[path = "eviction_tests.rs"]
mod tests;
