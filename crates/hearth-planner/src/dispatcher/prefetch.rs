//! Which queued run a machine prefetches during a build. The run stays queued, so the planner sees no
//! difference, and any machine that would otherwise be idle takes it.

use std::cell::Cell;

use hearth_core::KeyIndex;

use super::machine::{Lease, Machine};
use super::placement::choose_machine;
use super::queue::QueuedRun;
use super::{LOOKAHEAD_COUNT, Machines, Operator};
use crate::Millis;
use crate::protocol::{Class, JobId};

/// Other machines skip a prefetched run for this multiple of the expected wait for its machine.
const PREFERENCE_FACTOR: f32 = 2.0;
/// What a run takes besides its builds: polls and its own fetch.
const RUN_OVERHEAD_MS: f32 = 200.0;

/// The machine that prefetches a queued run's inputs.
#[derive(Debug, Clone, Copy)]
pub(super) struct Prefetch {
    key: KeyIndex,
    /// From then on, the run is placed like any other.
    expires_at: Millis,
}

fn can_run(now: Millis, machine: &Machine, run: &QueuedRun) -> bool {
    let needs = &*run.ticket.requirements;
    machine.offer.platform == needs.platform
        && machine.offer.meets(needs)
        && machine.failures.compute_rank(now, &run.job) == 0
}

/// Returns the queued run that should follow `lease` on the machine `key`, and marks it as prefetched.
/// A run is marked only once, and only if it meets its deadline there.
pub(super) fn assign_prefetch<'a>(
    now: Millis,
    (key, machine): (KeyIndex, &Machine),
    operator: &'a mut Operator,
    lease: &Lease,
) -> Option<&'a QueuedRun> {
    let wait_ms = lease.local_ms + lease.expected_ms + RUN_OVERHEAD_MS;
    // It takes the operator's machines to be like this one.
    let total_speed =
        operator.machines.len() as f32 * machine.offer.slot_count as f32 * machine.speed;
    let queue_ms = operator.queue.get_work_ms() / total_speed;
    if wait_ms > queue_ms || operator.idle_machines.len() > 1 {
        return None;
    }
    let (job, ()) = operator.queue.find_first(LOOKAHEAD_COUNT / 2, |_, run| {
        let finish_ms = wait_ms + run.ticket.work_ms as f32 / machine.speed;
        let is_suitable = run.ticket.class == Class::Bulk
            && run.prefetch.is_none()
            && run.local_inputs.is_empty()
            && finish_ms <= run.deadline.saturating_sub(now) as f32
            && can_run(now, machine, run);
        is_suitable.then_some(())
    })?;
    let run = operator.queue.get_run_mut(&job)?;
    let expires_at = now.saturating_add((PREFERENCE_FACTOR * wait_ms) as Millis);
    run.prefetch = Some(Prefetch { key, expires_at });
    Some(run)
}

/// Returns the next run to start, and its machine. A run that a busy machine prefetches goes after the
/// others of its class.
pub(super) fn choose_run(
    now: Millis,
    machines: &Machines,
    operator: &Operator,
) -> Option<(JobId, KeyIndex)> {
    let find_prefetcher = |run: &QueuedRun| {
        let key = run.prefetch.filter(|each| now < each.expires_at)?.key;
        let machine = machines.get(&key)?;
        can_run(now, machine, run).then(|| machine.get_sort_key(key))
    };
    let skipped_count = Cell::new(0);
    let first = operator.queue.find_first(LOOKAHEAD_COUNT, |index, run| {
        let Some(prefetcher) = find_prefetcher(run) else {
            let waiting_count = index.saturating_sub(skipped_count.get());
            let key = choose_machine(now, machines, operator, run, waiting_count)?;
            return Some((key, run.ticket.class));
        };
        let is_idle = operator.idle_machines.contains(&prefetcher);
        skipped_count.set(skipped_count.get() + usize::from(!is_idle));
        is_idle.then_some((prefetcher.1, run.ticket.class))
    });
    let first = first.map(|(job, (key, class))| ((job, key), class));
    if skipped_count.get() == 0 || first.is_some_and(|(_, class)| class <= Class::Bulk) {
        return first.map(|(choice, _)| choice);
    }
    operator.queue.find_first(LOOKAHEAD_COUNT, |index, run| {
        choose_machine(now, machines, operator, run, index)
    })
}
