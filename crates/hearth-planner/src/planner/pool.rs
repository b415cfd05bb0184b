//! A pool is one operator's machines on one platform, except the paused ones. This estimates when it would finish a run.

use std::collections::{BTreeMap, BTreeSet};

use hearth_api::scheduler::{LeaseId, POLL_WAIT_MS, RunPhase};
use hearth_core::{KeyIndex, OperatorId};

use super::constants::{MAX_BACKOFF_MS, MAX_SCANNED_MACHINE_COUNT};
use super::victim::{Rank, Tenure, Victim};
use crate::Millis;
use crate::protocol::{
    CLASS_COUNT, Class, JobId, ListedRun, NodeIndex, Offer, Requirements, estimate_remaining_ms,
};

/// When a run got its slot, and when its inputs were ready.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct StartTimes {
    pub leased_at: Millis,
    pub build_started_at: Option<Millis>,
    /// The expected time from `leased_at` until its machine has the local inputs.
    pub local_ms: f32,
}

impl StartTimes {
    /// Returns 0 until the start of the build is reported.
    pub(super) fn get_build_ms(&self, now: Millis) -> f32 {
        self.build_started_at.map_or(0, |time| now - time) as f32
    }

    /// Returns how long an unfinished fetch is known to have taken.
    fn get_fetch_ms(&self, now: Millis) -> f32 {
        let fetch_ms = (now - self.leased_at) as f32 - POLL_WAIT_MS as f32 - 2.0 * self.local_ms;
        self.build_started_at.map_or(fetch_ms.max(0.0), |_| 0.0)
    }

    pub(super) fn estimate_remaining_ms(&self, now: Millis, expected_ms: f32) -> f32 {
        let age_ms = (now - self.leased_at) as f32;
        let poll_ms = POLL_WAIT_MS as f32;
        match self.build_started_at {
            Some(time) => estimate_remaining_ms((now - time) as f32, expected_ms),
            None if self.local_ms > poll_ms => {
                estimate_remaining_ms(age_ms, self.local_ms) + expected_ms
            }
            // The start is reported with the next poll, so it may be that far in the past.
            None => (self.local_ms + expected_ms - age_ms.min(poll_ms)).max(0.0),
        }
    }
}

/// A run that holds a slot.
#[derive(Debug, Clone, Copy)]
pub(super) struct Occupant {
    pub job: JobId,
    pub lease: LeaseId,
    pub class: Class,
    pub times: StartTimes,
    pub expected_ms: f32,
    pub tenure: Tenure,
}

#[derive(Debug)]
pub(super) struct Machine {
    pub key: KeyIndex,
    pub operator: OperatorId,
    pub offer: Offer,
    pub node: NodeIndex,
    /// The speed that its dispatcher was last told.
    pub speed: f32,
    pub occupants: Vec<Occupant>,
    /// The time of the first of the latest consecutive reports that left it with an idle slot.
    pub idle_since: Option<Millis>,
    /// The time of the first of the latest consecutive reports in which it accepted no runs.
    pub refusing_since: Option<Millis>,
    /// Whether that has lasted for [`MAX_BACKOFF_MS`]. A shorter refusal, as during an upload, moves no queue.
    pub is_paused: bool,
    /// The runs that wait for another run on the machine, by its latest report.
    pub waiting_runs: BTreeMap<JobId, RunPhase>,
}

impl Machine {
    /// Whether it belongs to its operator's [`Pool`].
    pub(super) fn has_capacity(&self) -> bool {
        self.offer.slot_count > 0 && !self.is_paused
    }

    pub(super) fn meets(&self, requirements: &Requirements) -> bool {
        self.offer.meets(requirements) && !requirements.excluded_machines.contains(&self.key)
    }

    /// Whether `listed` says what an occupant does. Most listings do, and their jobs need not be read.
    pub(super) fn has_same_occupant(&self, listed: &ListedRun) -> bool {
        listed.result.is_none()
            && self.occupants.iter().any(|each| {
                (each.lease, each.job) == (listed.lease, listed.job)
                    && each.times.build_started_at.is_some() == listed.build_ms.is_some()
            })
    }

    pub(super) fn find_waiting_phase(&self, job: JobId) -> Option<RunPhase> {
        self.waiting_runs.get(&job).copied()
    }

    pub(super) fn is_waiting_for_resources(&self, job: JobId) -> bool {
        self.find_waiting_phase(job) == Some(RunPhase::WaitingForResources)
    }

    /// Whether it has a run that waits, or whose rank is below [`Rank::Bulk`]. Only an express run
    /// can preempt any other.
    pub(super) fn has_yielding_run(&self) -> bool {
        let mut tenures = self.occupants.iter().map(|occupant| &occupant.tenure);
        !self.waiting_runs.is_empty()
            || tenures
                .any(|tenure| tenure.rank < Rank::Bulk || tenure.missing_input_since.is_some())
    }

    pub(super) fn count_idle_slots(&self) -> u32 {
        let slot_count = self.offer.slot_count * u32::from(self.offer.is_accepting_runs);
        slot_count.saturating_sub(self.occupants.len() as u32)
    }
}

/// Queued runs.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Backlog([(u32, f64); CLASS_COUNT]);

impl Backlog {
    pub(super) fn add_runs(&mut self, class: Class, run_count: i32, work_ms: f32) {
        let (total_count, total_ms) = &mut self.0[class as usize];
        *total_count = total_count.saturating_add_signed(run_count);
        *total_ms += f64::from(run_count) * f64::from(work_ms);
    }

    /// Returns the number and the work of the runs of `class` and of every earlier class.
    pub(super) fn sum_through(&self, class: Class) -> (u32, f32) {
        self.0[..=class as usize]
            .iter()
            .fold((0, 0.0), |sum, each| {
                (sum.0 + each.0, sum.1 + each.1.max(0.0) as f32)
            })
    }
}

#[derive(Debug, Default)]
pub(super) struct Pool {
    /// The nodes that its machines poll. There are several only during a failover or while a link is cut.
    pub nodes: BTreeSet<NodeIndex>,
    /// The number of queued runs at each node.
    pub queue_lengths: BTreeMap<NodeIndex, i32>,
    /// The fastest first.
    pub machines: Vec<KeyIndex>,
    pub slot_count: u32,
    pub idle_slot_count: u32,
    /// Whether the operator has a paused machine on the platform.
    pub has_paused_machine: bool,
    /// The number of machines for which [`Machine::has_yielding_run`] holds.
    pub yielding_machine_count: u32,
    /// The sum of the slots' speeds.
    pub total_speed: f32,
    pub backlog: Backlog,
    /// The moving mean of the time that the backlog would take.
    pub mean_queue_ms: f32,
    /// When a machine last came online or changed its offer.
    pub joined_at: Millis,
    /// When a queued run last started.
    pub last_start_at: Millis,
}

/// A run whose timing is estimated.
#[derive(Debug, Clone, Copy)]
pub(super) struct Request<'a> {
    pub now: Millis,
    pub class: Class,
    pub work_ms: f32,
    pub requirements: &'a Requirements,
    pub failed_machines: &'a [KeyIndex],
    /// The most queued work that is ahead of it. It is finite for a run that is queued already.
    pub max_queue_ms: f32,
    /// The run whose slot it may take first.
    pub victim: Option<Victim>,
}

/// Times from now.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Timing {
    /// Until the pool would have a slot for the run.
    pub wait_ms: f32,
    /// Until the run would end, on the machine where that is soonest.
    pub finish_ms: f32,
    /// Whether that is the machine of a victim that it need not wait for.
    pub uses_victim: bool,
}

impl Timing {
    pub(super) fn new(wait_ms: f32, finish_ms: f32) -> Self {
        Self {
            wait_ms,
            finish_ms,
            uses_victim: false,
        }
    }
}

impl Pool {
    /// `machines` is indexed by key.
    pub(super) fn list_capable_machines<'a>(
        &'a self,
        machines: &'a [Option<Machine>],
        requirements: &'a Requirements,
    ) -> impl Iterator<Item = &'a Machine> + Clone {
        self.machines
            .iter()
            .filter_map(|key| machines[key.0 as usize].as_ref())
            .filter(|machine| machine.meets(requirements))
    }

    /// Returns the capable machines that are not in `failed_machines`. If none of them takes runs,
    /// it adds the first failed one that does. A dispatcher makes a run wait for those.
    pub(super) fn list_preferred_machines<'a>(
        &'a self,
        machines: &'a [Option<Machine>],
        requirements: &'a Requirements,
        failed_machines: &'a [KeyIndex],
    ) -> impl Iterator<Item = &'a Machine> + Clone {
        let capable = self.list_capable_machines(machines, requirements);
        let find_index =
            |machine: &Machine| failed_machines.iter().position(|key| *key == machine.key);
        let min_index = capable
            .clone()
            .filter(|each| each.offer.is_accepting_runs && each.offer.slot_count > 0)
            .try_fold(usize::MAX, |index, each| Some(index.min(find_index(each)?)));
        capable.filter(move |machine| find_index(machine) <= min_index)
    }

    /// Returns the queued and running runs per capable slot, for each node that a capable machine polls.
    pub(super) fn compute_node_loads(
        &self,
        machines: &[Option<Machine>],
        requirements: &Requirements,
    ) -> BTreeMap<NodeIndex, f32> {
        let mut slot_counts = BTreeMap::<NodeIndex, (u32, u32)>::new();
        for machine in self.list_capable_machines(machines, requirements) {
            let (busy_count, total_count) = slot_counts.entry(machine.node).or_default();
            *busy_count += machine.offer.slot_count - machine.count_idle_slots();
            *total_count += machine.offer.slot_count;
        }
        let loads = slot_counts
            .into_iter()
            .map(|(node, (busy_count, total_count))| {
                let queue_length = self.queue_lengths.get(&node).copied().unwrap_or(0);
                (
                    node,
                    (queue_length as f32 + busy_count as f32) / total_count as f32,
                )
            });
        loads.collect()
    }

    /// Returns `None` if no machine is capable.
    pub(super) fn estimate_timing(
        &self,
        machines: &[Option<Machine>],
        request: &Request,
    ) -> Option<Timing> {
        let (queued_count, queued_ms) = self.backlog.sum_through(request.class);
        let preferred =
            self.list_preferred_machines(machines, request.requirements, request.failed_machines);
        let has_free_slot = queued_count < self.idle_slot_count
            && (request.failed_machines.is_empty()
                || preferred.clone().any(|each| each.count_idle_slots() > 0));
        let waiting_count = (queued_count + 1).saturating_sub(self.idle_slot_count);
        let waiting_share = (waiting_count as f32 / queued_count.max(1) as f32).min(1.0);
        let queue_ms = (queued_ms * waiting_share / self.total_speed).min(request.max_queue_ms);
        let victim_ms = request.victim.map_or(f32::INFINITY, |victim| {
            (victim.preempt_at - request.now) as f32
        });
        let mut best = Timing::new(f32::INFINITY, f32::INFINITY);
        let mut consider_slot = |wait_ms: f32, speed: f32, uses_victim| {
            best.wait_ms = best.wait_ms.min(wait_ms);
            if wait_ms + request.work_ms / speed < best.finish_ms {
                best.finish_ms = wait_ms + request.work_ms / speed;
                best.uses_victim = uses_victim;
            }
        };
        for (index, machine) in preferred.enumerate() {
            if !machine.offer.is_accepting_runs {
                consider_slot(queue_ms + MAX_BACKOFF_MS as f32, machine.speed, false);
                continue;
            }
            if machine.count_idle_slots() > 0 || index == MAX_SCANNED_MACHINE_COUNT {
                consider_slot(queue_ms, machine.speed, false);
                if has_free_slot || index == MAX_SCANNED_MACHINE_COUNT {
                    break;
                }
            }
            if request
                .victim
                .is_some_and(|victim| victim.machine_index == Some(index))
            {
                consider_slot(victim_ms, machine.speed, true);
                break;
            }
            // A dispatcher starts an express run on any idle machine, however slow.
            if !(request.class == Class::Express && has_free_slot) {
                for each in &machine.occupants {
                    let remaining_ms = each
                        .times
                        .estimate_remaining_ms(request.now, each.expected_ms);
                    // A fetch that has taken long is expected to take as long again.
                    let fetch_ms = each.times.get_fetch_ms(request.now);
                    consider_slot(queue_ms + fetch_ms + remaining_ms, machine.speed, false);
                }
            }
        }
        let gain_ms = (best.wait_ms - victim_ms).max(0.0);
        best.wait_ms -= gain_ms;
        best.finish_ms -= gain_ms;
        best.finish_ms.is_finite().then_some(best)
    }
}
