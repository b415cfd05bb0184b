//! Which of an operator's machines takes a queued run.

use std::cmp::Reverse;
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{BlobRef, KeyIndex};

use super::machine::Machine;
use super::queue::QueuedRun;
use super::{Machines, Operator};
use crate::Millis;
use crate::protocol::{Class, SpeedKey, estimate_remaining_ms};

/// How many machines that can run the task one decision compares.
const CANDIDATE_COUNT: usize = 8;
/// A run is placed so that it would take this share of the time to its deadline.
const DEADLINE_MARGIN: f32 = 0.85;
/// A run leaves an idle slot for a faster, busy one only if that saves this share of its time.
const MIN_WAITING_GAIN: f32 = 0.1;
const MIN_WAITING_GAIN_MS: f32 = 50.0;
/// Smaller inputs cost less to fetch than to remember.
const MIN_REMEMBERED_BYTES: u64 = 4096;
const REMEMBERED_BLOB_COUNT: usize = 256;
/// Sizes have a heavy tail, so this many inputs hold most bytes of a closure.
const CONSIDERED_INPUT_COUNT: usize = 16;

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

/// Returns the idle machine for `run`: among the slowest that meet its deadline, the one with the
/// least to fetch, so that fast machines stay free for runs that need them. If none meets it, the
/// fastest, unless waiting for a busy machine would finish sooner.
pub(super) fn choose_machine(
    now: Millis,
    machines: &Machines,
    operator: &Operator,
    run: &QueuedRun,
) -> Option<KeyIndex> {
    let requirements = &*run.ticket.requirements;
    let get_capable = |&(_, key): &(SpeedKey, KeyIndex)| {
        Some((
            key,
            machines.get(&key).filter(|machine| {
                machine.offer.platform == requirements.platform && machine.offer.meets(requirements)
            })?,
        ))
    };
    let work_ms = run.ticket.work_ms as f32;
    let required_speed =
        work_ms / (DEADLINE_MARGIN * run.deadline.saturating_sub(now) as f32).max(0.001);
    let sufficient = operator
        .idle_machines
        .range((SpeedKey::new(required_speed), KeyIndex(0))..);
    let sufficient = sufficient.filter_map(get_capable).take(CANDIDATE_COUNT);
    if let Some((key, _)) = sufficient.min_by_key(|(_, machine)| count_missing_bytes(machine, run))
    {
        return Some(key);
    }
    let (key, fastest) = operator.idle_machines.iter().rev().find_map(get_capable)?;
    let duration_ms = work_ms / fastest.speed;
    let limit_ms = duration_ms - (MIN_WAITING_GAIN * duration_ms).max(MIN_WAITING_GAIN_MS);
    let faster = operator
        .machines
        .iter()
        .rev()
        .take(2 * CANDIDATE_COUNT)
        .filter_map(get_capable);
    let is_waiting_better = faster
        .take_while(|(_, machine)| machine.speed > fastest.speed)
        .any(|(_, machine)| {
            (machine.leases.iter().filter(|lease| !lease.is_cancelled)).any(|lease| {
                estimate_remaining_ms((now - lease.started_at) as f32, lease.expected_ms)
                    + work_ms / machine.speed
                    < limit_ms
            })
        });
    (!is_waiting_better || run.ticket.class == Class::Express).then_some(key)
}
