//! Which of an operator's machines takes a queued run.

use std::cmp::Reverse;
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{BlobRef, KeyIndex};

use super::machine::Machine;
use super::queue::QueuedRun;
use super::{LOOKAHEAD_COUNT, Machines, Operator};
use crate::protocol::{CONSIDERED_INPUT_COUNT, Class, SpeedKey};
use crate::{Millis, TICK_INTERVAL_MS};

/// How many machines that can run the task one decision compares.
const CANDIDATE_COUNT: usize = 8;
/// How many such machines it reads to find one with fewer errors.
const MAX_RANKED_MACHINE_COUNT: usize = 256;
/// Smaller inputs cost less to fetch than to remember.
const MIN_REMEMBERED_BYTES: u64 = 4096;
const REMEMBERED_BLOB_COUNT: usize = 256;

/// A direct-mapped table of the blobs that a machine recently used or built.
#[derive(Debug)]
pub(super) struct RecentBlobs(Box<[u32; REMEMBERED_BLOB_COUNT]>);

impl Default for RecentBlobs {
    fn default() -> Self {
        Self(Box::new([0; REMEMBERED_BLOB_COUNT]))
    }
}

impl RecentBlobs {
    fn locate(blob: &BlobRef) -> (usize, u32) {
        (
            usize::from(blob.id.0[31]),
            u32::from_le_bytes(std::array::from_fn(|index| blob.id.0[index])),
        )
    }

    pub(super) fn extend(&mut self, blobs: impl IntoIterator<Item = BlobRef>) {
        for blob in blobs
            .into_iter()
            .filter(|blob| blob.size >= MIN_REMEMBERED_BYTES)
        {
            let (index, tag) = Self::locate(&blob);
            self.0[index] = tag;
        }
    }

    fn contains(&self, blob: &BlobRef) -> bool {
        let (index, tag) = Self::locate(blob);
        blob.size >= MIN_REMEMBERED_BYTES && self.0[index] == tag
    }
}

pub(super) fn list_largest_inputs(task: &Task) -> Arc<[BlobRef]> {
    let mut blobs = Vec::from_iter(task.list_input_blobs());
    if blobs.len() > CONSIDERED_INPUT_COUNT {
        blobs.select_nth_unstable_by_key(CONSIDERED_INPUT_COUNT, |blob| Reverse(blob.size));
    }
    blobs.into_iter().take(CONSIDERED_INPUT_COUNT).collect()
}

fn count_missing_bytes(machine: &Machine, run: &QueuedRun) -> u64 {
    run.largest_inputs
        .iter()
        .filter(|input| !machine.recent_blobs.contains(input))
        .fold(0, |sum, input| input.size.saturating_add(sum))
}

/// Returns the idle machine for `run`, unless it is better to wait for a busy one.
///
/// The default is the machine with the least to fetch among the slowest idle ones that meet the
/// deadline, so that fast machines stay free for runs that need them. If none meets it, the default is
/// the fastest idle one, and faster ones compete with it. So do the machines that have a local input.
/// Machines with more recent errors than another idle one are left out.
/// `waiting_count` runs ahead of it wait for other machines.
pub(super) fn choose_machine(
    now: Millis,
    machines: &Machines,
    operator: &Operator,
    run: &QueuedRun,
    waiting_count: usize,
) -> Option<KeyIndex> {
    let ticket = &run.ticket;
    let get_capable = |key: KeyIndex| {
        let machine = machines.get(&key)?;
        let offer = &machine.offer;
        let needs = &*ticket.requirements;
        (offer.is_accepting_runs && offer.platform == needs.platform && offer.meets(needs))
            .then_some((key, machine))
    };
    let mut max_rank = usize::MAX;
    let idle_machines = &operator.idle_machines;
    if now < operator.failures_expire_at {
        let (_, best) = idle_machines
            .iter()
            .filter_map(|each| get_capable(each.1))
            .take(MAX_RANKED_MACHINE_COUNT)
            .min_by_key(|(_, machine)| machine.failures.compute_rank(now, &run.job))?;
        let count_errors = |machine: &Machine| machine.failures.count_errors(now, &run.job);
        // A machine that works again yields only to one on which the job has not failed.
        let error_limit = if best.failures.has_recovered(&run.job) {
            1
        } else {
            count_errors(best)
        };
        if best.failures.is_excluded(now, &run.job)
            && operator
                .machines
                .iter()
                .filter_map(|each| get_capable(each.1))
                .take(MAX_RANKED_MACHINE_COUNT)
                .any(|(_, machine)| count_errors(machine) < error_limit)
        {
            return None;
        }
        max_rank = best.failures.compute_rank(now, &run.job);
    }
    let get_capable = |key| {
        get_capable(key).filter(|(_, each)| each.failures.compute_rank(now, &run.job) <= max_rank)
    };
    let available_ms = run.deadline.saturating_sub(now) as f32;
    let local_work_ms: f32 = run.local_inputs.iter().map(|input| input.work_ms).sum();
    let required_speed = (ticket.work_ms as f32 + local_work_ms) / available_ms.max(0.001);
    let sufficient = idle_machines
        .range((SpeedKey::new(required_speed), KeyIndex(0))..)
        .filter_map(|each| get_capable(each.1))
        .take(CANDIDATE_COUNT)
        .min_by_key(|(_, machine)| count_missing_bytes(machine, run));
    let default = sufficient.or_else(|| {
        idle_machines
            .iter()
            .rev()
            .find_map(|each| get_capable(each.1))
    })?;
    let faster = operator
        .machines
        .iter()
        .rev()
        .take(2 * CANDIDATE_COUNT)
        .take_while(|each| sufficient.is_none() && each.0 > SpeedKey::new(default.1.speed))
        .map(|each| each.1);
    let copies = operator
        .local_copies
        .find_copies(ticket.operator, &run.local_inputs);
    // Many waiting runs show that the copies are too few, so the next run builds another.
    let can_wait = ticket.class > Class::Express
        && (run.local_inputs.is_empty()
            || waiting_count < operator.machines.len().min(LOOKAHEAD_COUNT / 2));
    let holders = copies
        .list_holders(CANDIDATE_COUNT / 2)
        .take(CANDIDATE_COUNT);
    let others = faster.chain(holders).filter_map(get_capable);
    let options = [default]
        .into_iter()
        .chain(others)
        .filter_map(|(key, machine)| {
            let is_idle = idle_machines.contains(&machine.get_sort_key(key));
            let local = copies.estimate_work(now, Some(key));
            // A run that waits is placed again at the next tick at the latest.
            let slot_ms = if is_idle {
                0.0
            } else {
                machine.estimate_wait_ms(now) + TICK_INTERVAL_MS as f32
            };
            let wait_ms = slot_ms.max(local.wait_ms);
            let finish_ms = wait_ms + (local.work_ms + ticket.work_ms as f32) / machine.speed;
            // Lateness counts twice, and so do local builds, which take a slot from other runs.
            let cost = finish_ms + (finish_ms - available_ms).max(0.0) + local.work_ms;
            if !can_wait {
                is_idle.then_some((cost, Some(key)))
            } else {
                Some((cost, (wait_ms == 0.0).then_some(key)))
            }
        });
    options.min_by(|left, right| left.0.total_cmp(&right.0))?.1
}
