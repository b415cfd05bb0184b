//! Reconciles a machine's leases with its poll, which states the builder's whole state.

use hearth_api::scheduler::{ActiveRun, Poll, RunPhase, RunResult};
use hearth_core::KeyIndex;

use super::machine::{Lease, Machine};
use super::{MAX_SLOT_COUNT, Operator};
use crate::Millis;
use crate::protocol::{JobId, MachineEvent, Report};

/// Makes the machine's leases agree with what `poll` lists.
pub(super) fn reconcile_leases(
    now: Millis,
    key: KeyIndex,
    machine: &mut Machine,
    operator: &mut Operator,
    poll: &Poll,
    reports: &mut Vec<Report>,
) {
    let active_runs = &poll.active_runs[..poll.active_runs.len().min(MAX_SLOT_COUNT)];
    // Returns whether the poll is the first to show that the build has started.
    let update_phase = |lease: &mut Lease, run: &ActiveRun| {
        let has_started = !lease.is_building && run.phase == RunPhase::Building;
        if has_started {
            (lease.is_building, lease.started_at) = (true, now.saturating_sub(run.build_ms));
        }
        has_started
    };
    machine.leases.retain_mut(|lease| {
        if let Some(run) = active_runs.iter().find(|run| run.lease == lease.id) {
            lease.undelivered = None;
            if update_phase(lease, run) && !lease.is_cancelled {
                reports.push(Report(key, MachineEvent::Building(lease.job, run.build_ms)));
            }
            return true;
        }
        let finished_run =
            (poll.finished_runs.iter().take(2 * MAX_SLOT_COUNT)).find(|run| run.lease == lease.id);
        if lease.is_cancelled {
            return false;
        }
        if finished_run.is_none() && lease.undelivered.is_some() {
            machine.has_news = true;
            return true;
        }
        // A lease that is in neither list was lost in a restart of the builder.
        let result = finished_run.map_or(RunResult::Cancelled, |run| run.result.clone());
        if let RunResult::Completed(outcome) = &result {
            machine.recent_blobs.extend(outcome.list_blobs());
        }
        operator.leased_jobs.remove(&lease.job);
        let build_ms = finished_run.map_or(0, |run| run.build_ms);
        reports.push(Report(
            key,
            MachineEvent::Ended(lease.job, build_ms, result),
        ));
        false
    });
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
            expected_ms: 0.0,
            undelivered: None,
            is_cancelled: operator.leased_jobs.contains_key(&job),
        };
        update_phase(&mut lease, run);
        if lease.is_cancelled {
            machine.has_news = true;
        } else {
            operator.leased_jobs.insert(job, key);
            operator.queue.remove(&job);
            reports.push(lease.create_report(now, key));
        }
        machine.leases.push(lease);
    }
}
