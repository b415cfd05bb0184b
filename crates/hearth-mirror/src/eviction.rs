//! Keeps the bound blobs within `max_bound_bytes` by dropping reproducible outputs of old releases,
//! oldest first, and has an evicted output rebuilt when it is requested.

use std::collections::HashSet;
use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use hearth_core::{BlobId, BlobRef};

use crate::Mirror;
use crate::follower::{find_recomputable_output, list_members};
use crate::rebuilds::RebuildCheck;
use crate::repair::Cause;
use crate::store::{Retention, budget};

const MIN_EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass, as a multiple of its duration. Live outputs alone may exceed the budget.
const EVICTION_PAUSE_FACTOR: u32 = 20;
/// A pass frees one part in this many of the budget, since it first reads every live derivation.
const HEADROOM_DIVISOR: u64 = 10;
const CANDIDATES_PER_TRANSACTION: usize = 100;
/// For how long a restored output is kept, so that the client can fetch its whole closure.
const RESTORED_OUTPUT_LIFETIME: Duration = Duration::from_secs(3600);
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
            if self.has_caught_up.load(Relaxed)
                && let Err(error) = self.run_blocking(Self::evict_outputs).await
            {
                self.report_disk_error(&error);
            }
            tokio::time::sleep(
                (started_at.elapsed() * EVICTION_PAUSE_FACTOR).max(MIN_EVICTION_INTERVAL),
            )
            .await;
        }
    }

    /// It blocks.
    pub(crate) fn evict_outputs(&self) -> io::Result<()> {
        let (usage, max_size) = (
            self.store.database.read(budget::read_usage)?,
            self.store.limits.max_bound_bytes,
        );
        if usage.size <= max_size {
            return Ok(());
        }
        let (live_ids, now) = (self.list_live_blobs()?, get_unix_time().as_secs());
        let (target_size, mut last_sequence) = (max_size - max_size / HEADROOM_DIVISOR, 0);
        // During a replay on an empty disk, all that other mirrors have evicted looks lost. That must
        // not keep the absent dependents expected, or history would be rebuilt.
        let mut checks = [false, true].map(|counts_losses| RebuildCheck::new(self, counts_losses));
        loop {
            let candidates = self.store.database.read(|reader| {
                match budget::read_usage(reader)?.size > target_size {
                    true => {
                        budget::list_candidates(reader, last_sequence, CANDIDATES_PER_TRANSACTION)
                    }
                    false => Ok(Vec::new()),
                }
            })?;
            let (mut sequences, previous_sequence) = (Vec::new(), last_sequence);
            // `live_ids` does not cover outputs that were bound after the pass began.
            for (sequence, candidate) in candidates {
                if sequence <= usage.last_sequence {
                    last_sequence = sequence;
                    let (id, directory) = (candidate.id, &self.store.directory);
                    if !live_ids.contains(&id)
                        && checks[usize::from(directory.contains(id))].is_evictable(id)?
                    {
                        sequences.push(sequence);
                    }
                }
            }
            if last_sequence == previous_sequence {
                return Ok(());
            }
            self.store.update(|update| {
                for sequence in sequences {
                    if let Some(candidate) = budget::find_candidate(update.writer, sequence)?
                        && candidate.protected_until <= now
                        && !update.is_pinned(candidate.id)?
                        && budget::read_usage(update.writer)?.size > target_size
                    {
                        update.evict_output(candidate.id)?;
                        self.repairs.lock().remove_blob(candidate.id);
                    }
                }
                Ok(())
            })?;
        }
    }

    /// Returns the outputs of each channel's latest release, and of the build graph of each
    /// unfinished derivation. The state is locked for one row at a time.
    fn list_live_blobs(&self) -> io::Result<HashSet<BlobId>> {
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
        let (mut stack, mut blob_ids) =
            (Vec::from_iter(visited_ids.iter().copied()), HashSet::new());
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
        let (mut visited_ids, mut blob_ids) = (HashSet::new(), Vec::new());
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
        let is_holder = self.placement.read().is_holder(id);
        if !is_holder
            || self
                .store
                .find_row(id)?
                .is_some_and(|row| row.retention.is_bound())
        {
            return Ok(());
        }
        let Some((blob, action)) = self
            .state
            .read(|state| find_recomputable_output(state, id))?
        else {
            return Ok(());
        };
        if requester == Requester::Reader && self.restore_limiter.check().is_err() {
            return Ok(());
        }
        let row = self.store.update(|update| {
            let row = update.retain_blob(blob, Retention::Recomputable(action), || blob.size)?;
            budget::protect_blob(
                update.writer,
                id,
                (get_unix_time() + RESTORED_OUTPUT_LIFETIME).as_secs(),
            )?;
            Ok(row)
        })?;
        if let Some(row) = row {
            // A table that is being rebuilt lacks the rows of lost outputs too.
            let cause = match self.store.is_complete()? {
                true => Cause::Restoration,
                false => Cause::Damage,
            };
            self.queue_blob(id, row, cause);
        }
        Ok(())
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
