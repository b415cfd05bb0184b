//! Reconciles a machine's leases with its poll, which states the builder's whole state.

use hearth_api::scheduler::{ActiveRun, MAX_FINISHED_RUN_COUNT, Poll, RunPhase, RunResult};
use hearth_core::KeyIndex;

use super::machine::{Lease, Machine};
use super::{MAX_SLOT_COUNT, Operator};
use crate::Millis;
use crate::protocol::{JobId, ListedRun};

/// The most bytes of a builder's error that are kept and reported.
const MAX_ERROR_BYTES: usize = 1_200;

fn truncate_error(result: &RunResult) -> RunResult {
    let truncate = |text: &str| text[..text.floor_char_boundary(MAX_ERROR_BYTES)].to_owned();
    match result {
        RunResult::HostError(text) => RunResult::HostError(truncate(text)),
        RunResult::LimitExceeded(text) => RunResult::LimitExceeded(truncate(text)),
        RunResult::LocalInputFailed(text) => RunResult::LocalInputFailed(truncate(text)),
        _ => result.clone(),
    }
}

/// Makes the machine's leases agree with what `poll` lists.
pub(super) fn reconcile_leases(
    now: Millis,
    key: KeyIndex,
    machine: &mut Machine,
    operator: &mut Operator,
    poll: &Poll,
) {
    let active_runs = &poll.active_runs[..poll.active_runs.len().min(MAX_SLOT_COUNT)];
    let finished_runs = || poll.finished_runs.iter().rev().take(MAX_FINISHED_RUN_COUNT);
    let update_phase = |lease: &mut Lease, run: &ActiveRun| {
        lease.phase = run.phase;
        if !lease.is_building && run.phase == RunPhase::Building {
            lease.is_building = true;
            lease.started_at = now.saturating_sub(run.build_ms);
        }
    };
    machine.leases.retain_mut(|lease| {
        if let Some(run) = active_runs.iter().find(|run| run.lease == lease.id) {
            lease.undelivered = None;
            update_phase(lease, run);
            return true;
        }
        if lease.is_cancelled {
            return false;
        }
        let finished_run = finished_runs().find(|run| run.lease == lease.id);
        match finished_run.map(|run| &run.result) {
            None if lease.undelivered.is_some() => {
                machine.has_news = true;
                return true;
            }
            Some(RunResult::Completed(outcome)) => {
                machine.recent_blobs.extend(outcome.list_blobs());
                machine.failures.record_success(now);
            }
            Some(RunResult::LimitExceeded(_)) => {}
            Some(result) if result.is_quota_error() => {
                machine.failures.record_quota_error(now, lease.job);
                operator.record_failure(now);
            }
            // The run failed, or the builder dropped it without an order.
            _ => {
                machine.failures.record_error(now, lease.job);
                operator.record_failure(now);
            }
        }
        operator.leased_jobs.remove(&lease.job);
        false
    });
    let results = finished_runs().filter(|run| run.result != RunResult::Cancelled);
    machine.finished_runs = Vec::from_iter(results.map(|run| ListedRun {
        lease: run.lease,
        job: JobId::new(run.action, run.level),
        build_ms: Some(run.build_ms),
        result: Some(truncate_error(&run.result)),
    }));
    // Adopt the runs that another node or an earlier process started.
    for run in active_runs {
        if machine.leases.len() >= MAX_SLOT_COUNT
            || machine.leases.iter().any(|lease| lease.id == run.lease)
        {
            continue;
        }
        let job = JobId::new(run.action, run.level);
        let mut lease = Lease {
            id: run.lease,
            job,
            started_at: now,
            is_building: false,
            phase: run.phase,
            local_ms: 0.0,
            expected_ms: 0.0,
            undelivered: None,
            is_final: false,
            is_cancelled: operator.leased_jobs.contains_key(&job),
        };
        update_phase(&mut lease, run);
        if lease.is_cancelled {
            machine.has_news = true;
        } else {
            operator.leased_jobs.insert(job, key);
            operator.queue.remove(&job);
        }
        machine.leases.push(lease);
    }
}
