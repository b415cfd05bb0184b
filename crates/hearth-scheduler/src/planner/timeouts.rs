//! When a run is overdue, and when its lease expires. Heartbeats play no part: the measure is how
//! long the action's other runs took.
//!
//! An overdue run is replaced but keeps running. Every limit doubles when it is hit, so a long
//! honest build finishes even if the first answers were instant forgeries.

use super::fleet::Fleet;
use super::job::{Job, RunState, double_duration};
use crate::{Millis, Policy};

/// A run is overdue at this multiple of the median duration, plus [`GRACE_MS`]. Machines differ in
/// speed by a factor of about five.
const OVERDUE_FACTOR: u64 = 4;
/// Covers fetching inputs, the upload and the append.
const GRACE_MS: Millis = 2_000;
/// While fewer than half of the runs have finished, one is replaced at this age, and one more each
/// time that the age doubles.
const FIRST_SPARE_AGE_MS: Millis = 15_000;
/// An overdue run is cancelled at this multiple of the age at which it became overdue.
const EXPIRY_FACTOR: u64 = 3;

/// Returns the median duration of the recorded runs, if they are at least half of those started.
fn get_median_duration(job: &Job, vote_count: usize) -> Option<Millis> {
    let recorded_runs = job
        .runs
        .iter()
        .filter(|run| run.state == RunState::Recorded);
    let mut durations: Vec<_> = recorded_runs.filter_map(|run| run.duration_ms).collect();
    let started_count = job.runs.iter().filter(|run| run.is_started()).count();
    durations.sort_unstable();
    durations
        .get(durations.len() / 2)
        .copied()
        .filter(|_| vote_count.min(durations.len()) >= started_count)
}

/// Marks overdue runs, cancels expired ones and ends backoffs. Returns when to look again.
pub(super) fn review_runs(
    now: Millis,
    job: &mut Job,
    vote_count: usize,
    fleet: &mut Fleet,
    policy: &Policy,
) -> Option<Millis> {
    let median_ms = get_median_duration(job, vote_count);
    let mut next_review: Option<Millis> = None;
    let mut is_due = |time: Millis| {
        if time > now {
            next_review = Some(next_review.map_or(time, |other| other.min(time)));
        }
        time <= now
    };
    for run in &mut job.runs {
        if run.is_started() && run.overdue_age_ms.is_none() {
            let limit_ms = match median_ms {
                Some(median_ms) => {
                    double_duration(OVERDUE_FACTOR * median_ms + GRACE_MS, run.failure_count)
                }
                None => double_duration(FIRST_SPARE_AGE_MS, job.spare_count),
            };
            if is_due(run.started_at.saturating_add(limit_ms)) {
                run.overdue_age_ms = Some(limit_ms);
                job.spare_count += u32::from(median_ms.is_none());
                job.needs_selection = true;
            }
        }
        if let Some(age_ms) = run.overdue_age_ms.filter(|_| run.is_started()) {
            let lease_ms = if vote_count == 0 && run.state != RunState::Uploading {
                policy.max_lease_ms
            } else {
                double_duration(policy.min_lease_ms, run.failure_count)
                    .max(age_ms.saturating_mul(EXPIRY_FACTOR))
            };
            if is_due(run.started_at.saturating_add(lease_ms)) {
                let state = run.count_failure(now);
                run.stop(job.id, fleet, state);
            }
        }
        if let RunState::Backoff { until } = run.state
            && is_due(until)
        {
            run.state = RunState::Retryable;
            job.needs_selection = true;
        }
    }
    if job.paused_until > 0 && is_due(job.paused_until) {
        job.paused_until = 0;
        job.needs_selection = true;
    }
    next_review
}
