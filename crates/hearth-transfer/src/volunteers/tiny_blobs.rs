//! Downloads a run's smallest inputs from a mirror, in one batch.
//!
//! Each has another cache, and the connection to it would cost more than the blob.

use std::sync::Arc;
use std::time::Duration;

use super::PlacedJob;
use crate::batch::{MAX_BATCH_LENGTH, fetch_batch};
use crate::fetcher::Engine;
use crate::planner::{Group, Job};
use crate::{FetchError, FetchOptions, Source, SourceRole};

const MAX_TINY_BLOB_BYTES: u64 = 4 << 10;
/// With fewer tiny blobs, or fewer caches, a batch would save few requests.
const MIN_SAVED_REQUEST_COUNT: usize = 4;
/// A batch ends after half of this, and the caches are asked instead.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A job with its index in the caller's list.
pub(super) type IndexedJob = (usize, PlacedJob);

/// Removes and returns those of `jobs` that should be requested from the mirrors first.
pub(super) fn take_tiny_jobs(jobs: &mut Vec<IndexedJob>, cache_count: usize) -> Vec<IndexedJob> {
    let is_tiny = |(_, job): &IndexedJob| (1..=MAX_TINY_BLOB_BYTES).contains(&job.blob.size);
    let tiny_count = jobs.iter().filter(|job| is_tiny(job)).count();
    if tiny_count.min(cache_count) < MIN_SAVED_REQUEST_COUNT {
        return Vec::new();
    }
    jobs.extract_if(.., |job| is_tiny(job)).collect()
}

/// Asks a healthy mirror of `fallback` once for each of `jobs`, and returns those that remain.
pub(super) async fn fetch_tiny_blobs(
    fallback: &Engine,
    mut jobs: Vec<IndexedJob>,
    mut on_complete: impl FnMut(usize),
) -> Result<Vec<IndexedJob>, FetchError> {
    let sources = fallback.get_sources();
    let is_usable = |index: usize| {
        let state = &sources.states[index];
        state.is_mirror() && !state.is_demoted() && !state.is_paused()
    };
    let mut remaining_jobs = Vec::new();
    while let Some((_, first)) = jobs.first()
        && let Some(lease) =
            sources.select_source(first.blob, &fallback.get_typical_speed(), |index| {
                is_usable(index) && sources.is_holder(index, first.blob.id)
            })
    {
        let mut batch: Vec<_> = jobs
            .extract_if(.., |(_, job)| sources.is_holder(lease.index, job.blob.id))
            .take(MAX_BATCH_LENGTH)
            .collect();
        let create_job = |(index, job): &IndexedJob| Job {
            index: *index,
            blob: job.blob,
            destination: job.destination.clone(),
            base: None,
        };
        let group = Group {
            jobs: batch.iter().map(create_job).collect(),
            ..Group::default()
        };
        // In this role, a slow mirror is not waited for.
        let source = Source {
            location: lease.state.get_location().clone(),
            role: SourceRole::General,
        };
        let options = FetchOptions {
            stall_timeout: STALL_TIMEOUT,
            is_background: true,
            ..FetchOptions::default()
        };
        let mut engine = Engine::new(fallback.http.clone(), vec![source], options);
        engine.unreported_bytes = fallback.unreported_bytes.clone();
        let only_source = engine.get_sources();
        let only_lease = only_source.lease_source(0);
        let outcome = fetch_batch(Arc::new(engine), only_source.clone(), only_lease, group).await?;
        let failure = only_source.states[0].health.lock().report.failure.clone();
        match failure {
            Some(failure) => lease.state.record_failure(&failure),
            None => lease.state.record_delivery(0),
        }
        batch.retain(|(index, _)| !outcome.finished_indexes.contains(index));
        remaining_jobs.append(&mut batch);
        outcome
            .finished_indexes
            .into_iter()
            .for_each(&mut on_complete);
    }
    remaining_jobs.append(&mut jobs);
    Ok(remaining_jobs)
}
