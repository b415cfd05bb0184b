//! Fair queueing between channels.
//!
//! Runs are queued only a short way ahead of the machines, and the flow with the fewest runs is
//! admitted next. A flow with fewer runs than its share of the slots goes ahead of the queues. The
//! measure is the runs that a flow holds now, so no estimate of a duration can distort it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use hearth_core::ChannelName;

use super::constants::GRACE_MS;
use super::fleet::{Fleet, PlatformFleet, PlatformIndex};
use super::job::{Job, Stage};
use super::job_table::JobTable;
use super::priority::Priority;
use super::run::Run;
use crate::Millis;
use crate::protocol::{Class, JobId};

/// Work that gets one share of the fleet.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Channel(ChannelName),
    /// The channel's small releases, which wait behind none of its large ones.
    Express(ChannelName),
    /// Rebuilds of outputs that no mirror holds.
    Repair,
    /// Actions that no release needs. It gets the idle slots and its reservations.
    #[default]
    Background,
}

impl Flow {
    /// Returns the other flow of the same channel.
    fn get_sibling(&self) -> Option<Self> {
        match self {
            Self::Channel(name) => Some(Self::Express(name.clone())),
            Self::Express(name) => Some(Self::Channel(name.clone())),
            Self::Repair | Self::Background => None,
        }
    }
}

/// The runs of one job that count toward its flow.
#[derive(Debug, Clone, Default, PartialEq)]
struct Charge {
    flow: Flow,
    run_count: i32,
    overtaking_count: i32,
    held_slot_count: i32,
}

/// A job's side of its flow.
#[derive(Debug, Default)]
pub(super) struct Share {
    charge: Charge,
    pub admitted_at: Millis,
    /// Whether its flow had less than its share at that time, or when it was promoted.
    pub is_within_share: bool,
    /// Whether it was admitted beyond the share of its small release, and has got a part of that since.
    pub is_promoted: bool,
    /// Whether its flow of small releases needed more runs than its share at the last selection.
    pub has_excess_demand: bool,
    /// Whether its flow could put more runs ahead of the queues at the last selection.
    pub can_overtake: bool,
    /// Whether it has moved to [`Flow::Background`] since another flow admitted it.
    is_admission_outdated: bool,
}

impl Job {
    pub(super) fn get_flow(&self) -> &Flow {
        &self.share.charge.flow
    }

    pub(super) fn admit(&mut self, now: Millis, is_within_share: bool) {
        self.stage = Stage::Admitted;
        self.share.admitted_at = now;
        self.share.is_within_share = is_within_share;
        self.share.is_promoted = false;
        self.share.is_admission_outdated = false;
    }

    /// Returns the class of a new run.
    pub(super) fn choose_run_class(&self, priority: &Priority) -> Class {
        if self.is_demoted() {
            Class::Idle
        } else {
            self.choose_class(priority)
        }
    }

    pub(super) fn choose_class(&self, priority: &Priority) -> Class {
        match (self.get_flow(), self.share.is_within_share) {
            (Flow::Background, _) => Class::Idle,
            (_, true) if priority.is_small => Class::Express,
            (_, true) => Class::Urgent,
            _ if priority.is_urgent && self.share.can_overtake => Class::Urgent,
            _ => Class::Bulk,
        }
    }
}

/// Each waiting job is in both heaps. The caller skips the entries of jobs that no longer wait.
#[derive(Debug, Default)]
struct FlowQueue {
    /// The queued and running runs, without those of [`Class::Idle`].
    run_count: i32,
    /// Those of them that went ahead of [`Class::Bulk`].
    overtaking_count: i32,
    /// Those of them that are running, or that are queued and may preempt.
    held_slot_count: i32,
    /// The `run_count` of [`Flow::get_sibling`]. Admission compares whole channels first.
    sibling_run_count: i32,
    by_latest_start: BinaryHeap<Reverse<(Millis, JobId)>>,
    /// The bits of non-negative floats are ordered like their values.
    by_demand: BinaryHeap<(u32, JobId)>,
    last_admission_at: Millis,
}

impl FlowQueue {
    fn has_jobs(&self) -> bool {
        !self.by_latest_start.is_empty() && !self.by_demand.is_empty()
    }

    fn pop_job(&mut self, now: Millis, is_waiting: impl Fn(&JobId) -> bool) -> Option<JobId> {
        let is_urgent = self.by_latest_start.peek()?.0.0 <= now;
        let id = if is_urgent || self.by_demand.peek()?.0 == 0 {
            self.by_latest_start.pop()?.0.1
        } else {
            self.by_demand.pop()?.1
        };
        is_waiting(&id).then(|| {
            self.last_admission_at = now;
            id
        })
    }
}

/// One platform's flows.
#[derive(Debug, Default)]
struct FairQueue(BTreeMap<Flow, FlowQueue>);

impl FairQueue {
    fn list_active_flows(&self) -> impl Iterator<Item = &FlowQueue> {
        self.0
            .range(..Flow::Background)
            .map(|(_, queue)| queue)
            .filter(|queue| queue.run_count > 0 || queue.has_jobs())
    }

    /// Whether more runs of `flow` may go ahead: up to its share, and what the other flows leave.
    fn can_overtake(&self, flow: &Flow, slot_count: f32) -> bool {
        let Some(own) = self.0.get(flow) else {
            return true;
        };
        let (flow_count, run_count) = self.list_active_flows().fold((0.0, 0), |sum, queue| {
            (sum.0 + 1.0, sum.1 + queue.run_count)
        });
        (own.overtaking_count as f32)
            < (slot_count / flow_count).max(slot_count - (run_count - own.run_count) as f32)
    }

    /// Lets `job`, which is in a small release, take the part of its flow's share that is unused now.
    fn update_share(&self, job: &mut Job, fleet: &PlatformFleet) {
        let Some(own) = self.0.get(job.get_flow()) else {
            return;
        };
        let fair_share = fleet.slot_count / self.list_active_flows().count() as f32;
        let quorum_size = fleet.threshold as f32;
        let waiting_count = own.by_latest_start.len().min(own.by_demand.len());
        // A smaller share is used in turns with the other flows, which must keep theirs.
        job.share.has_excess_demand = fair_share >= quorum_size
            && (waiting_count > 0 || own.run_count > own.held_slot_count)
            && own.run_count as f32 + waiting_count as f32 * quorum_size > fair_share;
        if !job.share.is_within_share
            && job.has_run(Run::is_queued)
            && own.held_slot_count as f32 + quorum_size <= fair_share
        {
            job.share.is_within_share = true;
            job.share.is_promoted = true;
        }
    }

    /// Removes the next job to admit. Returns it with its flow, and whether that is within its share.
    fn pop_job(
        &mut self,
        now: Millis,
        fleet: &PlatformFleet,
        is_waiting: impl Fn(&JobId) -> bool,
    ) -> Option<(JobId, Flow, bool)> {
        let [has_room, has_idle_room] =
            [Class::Bulk, Class::Idle].map(|class| fleet.get_queue_fill(class) < 1.0);
        loop {
            let fair_share = fleet.slot_count / self.list_active_flows().count() as f32;
            let admissible = self.0.iter_mut().filter_map(|(flow, queue)| {
                let (share, has_room) = match flow {
                    Flow::Background => (0.0, has_idle_room),
                    _ => (fair_share, has_room),
                };
                let is_over_share = queue.run_count as f32 >= share;
                // Runs that overtake hold slots without lengthening the queues.
                let has_overtaken = queue.overtaking_count as f32 >= share;
                let is_background = *flow == Flow::Background;
                let run_counts = (queue.run_count + queue.sibling_run_count, queue.run_count);
                let rank = (is_over_share, is_background, has_overtaken, run_counts);
                (queue.has_jobs() && (has_room || !is_over_share)).then_some((rank, flow, queue))
            });
            let ((is_over_share, ..), flow, queue) = admissible.min_by_key(|each| each.0)?;
            if let Some(id) = queue.pop_job(now, &is_waiting) {
                return Some((id, flow.clone(), !is_over_share));
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Admission {
    /// Indexed by platform.
    queues: Vec<FairQueue>,
    /// The platforms admit in round-robin order, so they share a saturated planner equally.
    next_platform: PlatformIndex,
}

impl Admission {
    fn get_queue(&mut self, platform: PlatformIndex, flow: &Flow) -> &mut FlowQueue {
        self.queues
            .resize_with(self.queues.len().max(platform + 1), FairQueue::default);
        self.queues[platform].0.entry(flow.clone()).or_default()
    }

    /// A job waits in the flow of every channel that needs it, so no channel's backlog delays another's.
    pub(super) fn push_job(&mut self, job: &Job, priority: &Priority) {
        for flow in &priority.flows {
            let queue = self.get_queue(job.platform, flow);
            queue
                .by_latest_start
                .push(Reverse((priority.latest_start_at, job.id)));
            queue
                .by_demand
                .push((priority.demand_per_ms.to_bits(), job.id));
        }
    }

    /// Removes every job, before they are pushed with new priorities.
    pub(super) fn clear_jobs(&mut self) {
        for flows in &mut self.queues {
            flows.0.retain(|_, queue| {
                let was_active =
                    queue.run_count != 0 || queue.sibling_run_count != 0 || queue.has_jobs();
                queue.by_latest_start.clear();
                queue.by_demand.clear();
                was_active
            });
        }
    }

    /// Counts the job's runs toward its flow, or toward `new_flow` from now on.
    pub(super) fn charge_flow(&mut self, job: &mut Job, new_flow: Option<Flow>) {
        let count_through = |class| {
            job.count_runs(|run| (run.is_queued() || run.is_running()) && run.class <= class) as i32
        };
        let charge = Charge {
            flow: new_flow.unwrap_or_else(|| job.share.charge.flow.clone()),
            run_count: count_through(Class::Bulk),
            overtaking_count: count_through(Class::Urgent),
            held_slot_count: job.count_runs(|run| {
                (run.is_running() && run.class <= Class::Bulk)
                    || (run.is_queued() && run.class <= Class::Express)
            }) as i32,
        };
        if charge != job.share.charge {
            let previous = std::mem::replace(&mut job.share.charge, charge);
            for (charge, sign) in [(&previous, -1), (&job.share.charge, 1)] {
                let queue = self.get_queue(job.platform, &charge.flow);
                queue.run_count += sign * charge.run_count;
                queue.overtaking_count += sign * charge.overtaking_count;
                queue.held_slot_count += sign * charge.held_slot_count;
                if let Some(sibling) = charge.flow.get_sibling() {
                    self.get_queue(job.platform, &sibling).sibling_run_count +=
                        sign * charge.run_count;
                }
            }
        }
    }

    /// Moves the job to one of its flows, and notes whether that may put more runs ahead of the queues.
    pub(super) fn assign_flow(&mut self, job: &mut Job, priority: &Priority, fleet: &Fleet) {
        let is_moved = !priority.flows.contains(job.get_flow());
        if is_moved {
            self.charge_flow(job, priority.flows.first().cloned());
        }
        let slot_count = fleet.platforms[job.platform].slot_count;
        job.share.can_overtake = self
            .queues
            .get(job.platform)
            .is_none_or(|queue| queue.can_overtake(job.get_flow(), slot_count));
        if is_moved {
            job.share.is_within_share = priority.is_expedited && job.share.can_overtake;
            job.share.is_admission_outdated = *job.get_flow() == Flow::Background;
            if job.stage == Stage::Waiting {
                self.push_job(job, priority);
            }
        }
        if let Some(queue) = self.queues.get(job.platform).filter(|_| priority.is_small) {
            queue.update_share(job, &fleet.platforms[job.platform]);
        }
    }

    /// Returns whether the job is admitted. If not, it waits for [`Self::admit_job`].
    pub(super) fn request_admission(
        &mut self,
        now: Millis,
        job: &mut Job,
        priority: &Priority,
        fleet: &mut Fleet,
    ) -> bool {
        let is_in_progress = job.has_run(Run::is_started) || job.reservation.is_granted();
        match job.stage {
            // Only the background's own admissions count its runs toward the limit of the queues.
            Stage::Admitted
                if job.share.is_admission_outdated && priority.is_superseded && !is_in_progress =>
            {
                job.stop_runs(fleet, Run::is_queued);
                job.payload.task = None;
                job.stage = Stage::Waiting;
                self.push_job(job, priority);
            }
            Stage::Admitted => {}
            // An earlier planner admitted a job that has a started run.
            _ if is_in_progress => job.admit(now, false),
            Stage::Waiting => {}
            _ => {
                job.stage = Stage::Waiting;
                self.push_job(job, priority);
            }
        }
        job.stage == Stage::Admitted
    }

    /// Whether a waiting job needs a reservation to be admitted: in the background, or in a small release
    /// whose channel admits nothing. Priorities order the other jobs so that each is admitted in the end.
    pub(super) fn is_starving(&mut self, now: Millis, job: &mut Job, priority: &Priority) -> bool {
        let stalled_at = self
            .get_queue(job.platform, job.get_flow())
            .last_admission_at
            + GRACE_MS;
        if priority.is_small && now < stalled_at {
            job.reselect_at = stalled_at;
        }
        *job.get_flow() == Flow::Background || (priority.is_small && now >= stalled_at)
    }

    /// Admits the next job, if some platform's queues have room. The caller must plan it.
    pub(super) fn admit_job(
        &mut self,
        now: Millis,
        jobs: &mut JobTable,
        fleet: &Fleet,
    ) -> Option<JobId> {
        let is_waiting = |id: &JobId| {
            jobs.get_job(id)
                .is_some_and(|job| job.stage == Stage::Waiting)
        };
        let mut platforms = (self.next_platform..self.queues.len()).chain(0..self.next_platform);
        let (id, flow, is_within_share) = platforms.find_map(|index| {
            self.queues[index].pop_job(now, &fleet.platforms[index], is_waiting)
        })?;
        let job = jobs.get_job_mut(&id)?;
        self.next_platform = job.platform + 1;
        job.reselect_at = 0;
        job.admit(now, is_within_share);
        self.charge_flow(job, Some(flow));
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::{ActionId, DerivationId, Level, Recipe, SyntheticJob};

    use super::*;
    use crate::planner::Planner;
    use crate::planner::constants::JOBS_PER_ADMISSION;

    /// Returns a planner with 100 jobs in each of `stages` on each of two platforms, whose queues are empty.
    fn create_planner(stages: &[Stage]) -> Planner {
        let mut planner = Planner::default();
        let job = hearth_core::Job::Synthetic(SyntheticJob::default());
        let recipe = Arc::new(Recipe::new("package".parse().unwrap(), "1", job));
        let priority = Priority {
            flows: vec![Flow::Repair],
            ..Priority::default()
        };
        for name in ["aarch64-linux", "x86_64-linux"] {
            let platform = planner.fleet.add_platform(&name.parse().unwrap());
            planner.fleet.platforms[platform].slot_count = 1_000.0;
            for (index, &stage) in stages.iter().cycle().take(100 * stages.len()).enumerate() {
                let action = ActionId(hearth_core::hash_in_domain("action", &(name, index)));
                let id = JobId::new(action, Level::Base);
                let mut job = Job::new(id, DerivationId([0; 32]), recipe.clone());
                job.platform = platform;
                job.stage = stage;
                planner.admission.push_job(&job, &priority);
                planner.jobs.insert_job(Box::new(job), Millis::MAX);
                if stage == Stage::Admitted {
                    planner.jobs.edit_job(id);
                }
            }
        }
        planner
    }

    #[test]
    fn platforms_with_room_get_equal_numbers_of_admissions() {
        let mut planner = create_planner(&[Stage::Waiting]);
        let mut counts = [0; 2];
        for _ in 0..100 {
            let id = planner.pop_job(0).unwrap();
            counts[planner.jobs.get_job(&id).unwrap().platform] += 1;
        }
        assert_eq!(counts, [50, 50]);
    }

    #[test]
    fn a_backlog_of_dirty_jobs_does_not_stop_admission() {
        for has_backlog in [false, true] {
            let mut planner = create_planner(&[Stage::Waiting, Stage::Admitted]);
            planner.has_backlog = has_backlog;
            for _ in 0..10 * JOBS_PER_ADMISSION {
                planner.pop_job(0).unwrap();
            }
            let waiting_ids = planner.jobs.list_ids(|job| job.stage == Stage::Waiting);
            assert_eq!(waiting_ids.len(), if has_backlog { 190 } else { 200 });
        }
    }
}
