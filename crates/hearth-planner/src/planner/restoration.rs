//! Rebuilds the outputs that the mirrors have lost or evicted, and finds those that no rebuild restores.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{BlobId, OperatorId, Outcome};

use super::constants::{
    GRACE_MS, HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, MAX_MISMATCH_COUNT, RETRY_INTERVAL_MS,
};
use super::fleet::Fleet;
use super::hedging::double_duration;
use super::job::Job;
use super::job_table::JobTable;
use super::storage::{Storage, Waiter};
use crate::Millis;
use crate::protocol::JobId;

/// The next producer is tried once the last has waited through this many updates, one a second, for
/// an input that is not being rebuilt.
const MAX_STALLED_UPDATE_COUNT: u32 = 30;

/// The runs that have given one missing output. Each is tried only if the earlier ones fail.
#[derive(Debug)]
struct Producers {
    ids: Vec<JobId>,
    tried_count: usize,
    stalled_update_count: u32,
}

impl Producers {
    fn list_tried(&self) -> &[JobId] {
        &self.ids[..self.tried_count.min(self.ids.len())]
    }
}

/// The rebuilds of one producer.
#[derive(Debug, Default)]
struct Rebuild {
    /// The index of its first blob in the mirrors' list.
    index: usize,
    /// The length of that list when the rebuild was added.
    initial_output_count: usize,
    blobs: Vec<BlobId>,
    /// The finished runs that gave one of `blobs`, and those that gave none.
    match_count: u32,
    mismatch_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct Restoration {
    /// The producers of each missing output.
    producers: BTreeMap<BlobId, Producers>,
    rebuilds: BTreeMap<JobId, Rebuild>,
    /// Each output that cannot be restored now, with a description of the one that is the cause.
    lost_outputs: BTreeMap<BlobId, String>,
    /// The missing outputs that a mirror may still store.
    pub(super) unconfirmed_ids: BTreeSet<BlobId>,
}

impl Restoration {
    /// Replaces the missing outputs, the most urgent first. Returns the added and the removed jobs.
    pub(super) fn set_outputs(&mut self, outputs: Vec<(BlobId, Vec<JobId>)>) -> BTreeSet<JobId> {
        let mut previous = std::mem::take(&mut self.rebuilds);
        let mut changed_ids = BTreeSet::new();
        let previous_producers = std::mem::take(&mut self.producers);
        let initial_output_count = outputs.len();
        for (index, (blob, ids)) in outputs.into_iter().enumerate() {
            let known = previous_producers.get(&blob);
            let producers = Producers {
                ids,
                tried_count: known.map_or(1, |known| known.tried_count),
                stalled_update_count: known.map_or(0, |known| known.stalled_update_count),
            };
            for &id in producers.list_tried() {
                let rebuild = self.rebuilds.entry(id).or_insert_with(|| {
                    let kept = previous.remove(&id);
                    changed_ids.extend(kept.is_none().then_some(id));
                    Rebuild {
                        index,
                        blobs: Vec::new(),
                        ..kept.unwrap_or(Rebuild {
                            initial_output_count,
                            ..Rebuild::default()
                        })
                    }
                });
                rebuild.blobs.push(blob);
            }
            self.producers.insert(blob, producers);
        }
        changed_ids.extend(previous.into_keys());
        changed_ids
    }

    /// Returns the job's priority among the rebuilds, if it is one.
    pub(super) fn get_index(&self, id: &JobId) -> Option<usize> {
        Some(self.rebuilds.get(id)?.index)
    }

    /// Whether `job` is a rebuild that one operator runs alone: more outputs were missing than
    /// `slot_count`, so a redundant run would delay another, and no attempt has ended or is overdue.
    pub(super) fn needs_single_run(&self, job: &Job, slot_count: f32) -> bool {
        self.rebuilds.get(&job.id).is_some_and(|rebuild| {
            rebuild.initial_output_count as f32 > slot_count
                && rebuild.match_count + rebuild.mismatch_count == 0
                && !job.has_run(|run| run.failure_count > 0 || run.is_overdue)
        })
    }

    /// Passes the mirrors' order on to the jobs, which may wait for admission.
    pub(super) fn assign_indexes(&self, jobs: &mut JobTable) {
        for (id, rebuild) in &self.rebuilds {
            if let Some(job) = jobs.get_job_mut(id) {
                job.rebuild_index = Some(rebuild.index);
            }
        }
    }

    /// Counts a completed run of `job`. One with other outputs ends, so that another can start.
    pub(super) fn count_outcome(
        &mut self,
        now: Millis,
        job: &mut Job,
        operator: OperatorId,
        outcome: &Outcome,
        fleet: &mut Fleet,
    ) {
        let Some(rebuild) = self.rebuilds.get_mut(&job.id) else {
            return;
        };
        let pause_ms = if outcome
            .list_blobs()
            .iter()
            .any(|blob| rebuild.blobs.contains(&blob.id))
        {
            // The upload needs time, and the mirrors may never take it.
            rebuild.match_count += 1;
            double_duration(2 * GRACE_MS, rebuild.match_count / HEDGES_PER_DOUBLING)
        } else {
            job.get_or_add_run(operator).fail(now, fleet);
            rebuild.mismatch_count += 1;
            rebuild
                .mismatch_count
                .checked_sub(MAX_MISMATCH_COUNT)
                .map_or(0, |count| {
                    double_duration(MAX_BACKOFF_MS, count / HEDGES_PER_DOUBLING)
                })
        };
        job.hedging.retry_at = job
            .hedging
            .retry_at
            .max(now + pause_ms.min(RETRY_INTERVAL_MS));
    }

    /// Finds the outputs whose producers all fail. A cause reaches one more level of dependents with
    /// each call. `describe_job` returns a job's package, and why no machine can build it, if none can.
    pub(super) fn update_lost_outputs(
        &mut self,
        storage: &Storage,
        describe_job: impl Fn(&JobId) -> Option<(String, Option<String>)>,
    ) {
        let find_cause = |blob: &BlobId, id: &JobId| {
            let (package, obstacle) = describe_job(id)?;
            let obstacle = match self.rebuilds.get(id)?.mismatch_count {
                count @ MAX_MISMATCH_COUNT.. => Some(format!("{count} rebuilds gave other bytes")),
                _ => obstacle,
            };
            obstacle
                .map(|text| format!("output {blob} of {package} is lost: {text}"))
                .or_else(|| {
                    self.find_lost_input(storage, Waiter::Job(*id))
                        .map(str::to_owned)
                })
        };
        let mut causes =
            BTreeMap::from_iter(self.producers.iter().filter_map(|(blob, producers)| {
                let Some((first, others)) = producers.list_tried().split_first() else {
                    return Some((
                        *blob,
                        format!("output {blob} is lost: no action rebuilds it"),
                    ));
                };
                let cause = find_cause(blob, first)?;
                let has_failed = |id: &JobId| {
                    find_cause(blob, id).is_some() || self.needs_blob(storage, *id, blob)
                };
                others.iter().all(has_failed).then_some((*blob, cause))
            }));
        let mut missing_ids = BTreeSet::from_iter(self.producers.keys().copied());
        for id in &self.unconfirmed_ids {
            // Its rebuild has failed, so a producer that needs it is stalled.
            if causes.remove(id).is_some() {
                missing_ids.remove(id);
                if let Some(producers) = self.producers.get_mut(id) {
                    producers.tried_count = producers.ids.len().clamp(1, producers.tried_count + 1);
                }
            }
        }
        for (blob, producers) in &mut self.producers {
            if producers.tried_count >= producers.ids.len() {
                continue;
            }
            let waiter = Waiter::Job(producers.ids[producers.tried_count - 1]);
            if storage
                .list_missing_blobs(waiter)
                .all(|input| missing_ids.contains(input))
            {
                producers.stalled_update_count = 0
            } else {
                producers.stalled_update_count += 1
            }
            if causes.remove(blob).is_some()
                || producers.stalled_update_count >= MAX_STALLED_UPDATE_COUNT
            {
                producers.tried_count += 1;
                producers.stalled_update_count = 0;
            }
        }
        self.lost_outputs = causes;
    }

    /// Whether the job `id` waits for `blob`, directly or through the rebuild of an input.
    fn needs_blob(&self, storage: &Storage, id: JobId, blob: &BlobId) -> bool {
        let mut stack = vec![id];
        let mut visited_ids = BTreeSet::new();
        while let Some(id) = stack.pop() {
            let inputs = storage.list_missing_blobs(Waiter::Job(id));
            stack.extend(
                inputs
                    .filter(|input| visited_ids.insert(**input))
                    .filter_map(|input| self.producers.get(input)?.list_tried().last()),
            );
        }
        visited_ids.contains(blob)
    }

    /// Describes a lost output that `waiter` needs.
    pub(super) fn find_lost_input(&self, storage: &Storage, waiter: Waiter) -> Option<&str> {
        storage
            .list_missing_blobs(waiter)
            .find_map(|blob| self.get_cause(blob))
    }

    pub(super) fn list_lost_blobs(&self) -> impl Iterator<Item = &BlobId> {
        self.lost_outputs.keys()
    }

    pub(super) fn get_cause(&self, blob: &BlobId) -> Option<&str> {
        self.lost_outputs.get(blob).map(String::as_str)
    }
}
