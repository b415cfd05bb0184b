//! Fair queueing with preemption.
//!
//! Runs are queued only a short way ahead of the machines, and the flow with the fewest runs is
//! admitted next. A flow with fewer runs than its share of the slots goes ahead of the queues. The
//! measure is the runs that a flow holds now, so no estimate of a duration can distort it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use hearth_core::{ChannelName, OperatorId};

use super::Planner;
use super::constants::{
    BACKGROUND_SHARE, BLOCKED_TIMEOUT_MS, CRITICAL_PATH_SHARE, GRACE_MS, MAX_VICTIM_AGE_FACTOR,
    QUEUED_RUNS_PER_SLOT,
};
use super::fleet::PlatformFleet;
use super::job::{Job, Run, RunState, Stage};
use super::pool::{Occupant, Request};
use super::priority::Priority;
use crate::Millis;
use crate::protocol::{Class, JobId};

/// Work that gets one share of the fleet.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    Channel(ChannelName),
    /// Rebuilds of outputs that no mirror holds.
    Repair,
    /// Actions that no release needs, and the parts of a large release that need local builds. It
    /// gets [`BACKGROUND_SHARE`] and the idle slots.
    #[default]
    Background,
}

/// The runs of one job that count toward its flow.
#[derive(Debug, Clone, Default, PartialEq)]
pub(super) struct Charge {
    flow: Flow,
    run_count: i32,
    overtaking_count: i32,
}

impl Job {
    fn admit(&mut self, now: Millis, is_within_share: bool) {
        (self.stage, self.admitted_at) = (Stage::Admitted, now);
        self.is_within_share = is_within_share;
    }

    /// Returns the class of a new run.
    pub(super) fn choose_run_class(&self, priority: &Priority) -> Class {
        match self.is_demoted() {
            true => Class::Idle,
            false => self.choose_class(priority),
        }
    }

    pub(super) fn choose_class(&self, priority: &Priority) -> Class {
        match (&priority.flow, self.is_within_share) {
            (Flow::Background, true) => Class::Bulk,
            (Flow::Background, false) => Class::Idle,
            (_, true) if priority.is_small => Class::Express,
            _ if self.is_within_share || (priority.is_urgent && priority.can_overtake) => {
                Class::Urgent
            }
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
    by_latest_start: BinaryHeap<Reverse<(Millis, JobId)>>,
    /// The bits of non-negative floats are ordered like their values.
    by_demand: BinaryHeap<(u32, JobId)>,
    /// How much work the critical path is owed.
    critical_path_credit_ms: f32,
}

impl FlowQueue {
    fn has_jobs(&self) -> bool {
        !self.by_latest_start.is_empty() && !self.by_demand.is_empty()
    }

    fn pop_job(&mut self, now: Millis, get_work: impl Fn(&JobId) -> Option<f32>) -> Option<JobId> {
        let is_urgent = self.by_latest_start.peek()?.0.0 <= now;
        let is_critical = is_urgent || self.critical_path_credit_ms >= 0.0;
        let id = if is_critical {
            self.by_latest_start.pop()?.0.1
        } else {
            self.by_demand.pop()?.1
        };
        let work_ms = get_work(&id)?;
        if !is_urgent {
            self.critical_path_credit_ms +=
                work_ms * (CRITICAL_PATH_SHARE - f32::from(is_critical));
        }
        Some(id)
    }
}

/// One platform's waiting jobs.
#[derive(Debug, Default)]
pub(super) struct FairQueue(BTreeMap<Flow, FlowQueue>);

impl FairQueue {
    fn push_job(&mut self, id: JobId, priority: &Priority) {
        let queue = self.0.entry(priority.flow.clone()).or_default();
        queue
            .by_latest_start
            .push(Reverse((priority.latest_start_at, id)));
        queue.by_demand.push((priority.demand_per_ms.to_bits(), id));
    }

    /// Removes every job, before they are pushed with new priorities.
    fn clear_jobs(&mut self) {
        self.0.retain(|_, queue| {
            let was_active = queue.run_count != 0 || queue.has_jobs();
            queue.by_latest_start.clear();
            queue.by_demand.clear();
            was_active
        });
    }

    /// `sign` is 1 to add the charge and -1 to remove it.
    fn count_charge(&mut self, charge: &Charge, sign: i32) {
        let queue = self.0.entry(charge.flow.clone()).or_default();
        queue.run_count += sign * charge.run_count;
        queue.overtaking_count += sign * charge.overtaking_count;
    }

    fn list_active_flows(&self) -> impl Iterator<Item = &FlowQueue> {
        (self.0.range(..Flow::Background).map(|(_, queue)| queue))
            .filter(|queue| queue.run_count > 0 || queue.has_jobs())
    }

    /// Whether more runs of `flow` may go ahead: up to its share, and what the other flows leave.
    pub(super) fn can_overtake(&self, flow: &Flow, slot_count: f32) -> bool {
        let Some(own) = self.0.get(flow) else {
            return true;
        };
        let (flow_count, run_count) = self.list_active_flows().fold((0.0, 0), |sum, queue| {
            (sum.0 + 1.0, sum.1 + queue.run_count)
        });
        (own.overtaking_count as f32)
            < (slot_count / flow_count).max(slot_count - (run_count - own.run_count) as f32)
    }
}

impl PlatformFleet {
    /// Removes the next job to admit, and says whether its flow is within its share. `get_work` returns
    /// `None` for a job that no longer waits.
    fn pop_job(
        &mut self,
        now: Millis,
        get_work: impl Fn(&JobId) -> Option<f32>,
    ) -> Option<(JobId, bool)> {
        let [has_room, has_idle_room] =
            [Class::Bulk, Class::Idle].map(|class| self.get_queue_fill(class) < 1.0);
        let background_share = (BACKGROUND_SHARE * self.slot_count).floor();
        loop {
            let fair_share = self.slot_count / self.queue.list_active_flows().count() as f32;
            let admissible = self.queue.0.iter_mut().filter_map(|(flow, queue)| {
                let (share, has_room) = match flow {
                    Flow::Background => (background_share, has_idle_room),
                    _ => (fair_share, has_room),
                };
                let is_over_share = queue.run_count as f32 >= share;
                // Runs that overtake hold slots without lengthening the queues.
                let has_overtaken = queue.overtaking_count as f32 >= share;
                let is_background = *flow == Flow::Background;
                let rank = (is_over_share, is_background, has_overtaken, queue.run_count);
                (queue.has_jobs() && (has_room || !is_over_share)).then_some((rank, queue))
            });
            let ((is_over_share, ..), queue) = admissible.min_by_key(|(rank, _)| *rank)?;
            if let Some(id) = queue.pop_job(now, &get_work) {
                return Some((id, !is_over_share));
            }
        }
    }

    /// Returns the queued runs of `class` and of earlier classes, as a share of their limit.
    pub(super) fn get_queue_fill(&self, class: Class) -> f32 {
        // Without slots the quotient is not a number, and `min` returns 1.
        (self.backlog.sum_through(class).0 as f32 / (QUEUED_RUNS_PER_SLOT * self.slot_count))
            .min(1.0)
    }
}

impl Request<'_> {
    /// Whether the run takes the slot of `occupant` at once.
    pub(super) fn can_preempt(&self, occupant: &Occupant, has_free_slot: bool) -> bool {
        let age_ms = (self.now - occupant.times.leased_at) as f32;
        let is_young = age_ms <= MAX_VICTIM_AGE_FACTOR * self.mean_work_ms;
        match (self.class, occupant.class) {
            _ if self.max_queue_ms.is_finite() => false,
            (Class::Express | Class::Urgent, Class::Idle) => true,
            (Class::Bulk, Class::Idle) => !has_free_slot,
            (Class::Express, Class::Bulk) => !has_free_slot && is_young,
            _ => false,
        }
    }
}

impl Planner {
    /// Counts the job's runs toward its flow, or toward `new_flow` from now on.
    pub(super) fn charge_flow(&mut self, job: &mut Job, new_flow: Option<&Flow>) {
        let count_through = |class| {
            job.count_runs(|run| {
                (run.is_queued() || run.state == RunState::Running) && run.class <= class
            }) as i32
        };
        let charge = Charge {
            flow: new_flow.unwrap_or(&job.charge.flow).clone(),
            run_count: count_through(Class::Bulk),
            overtaking_count: count_through(Class::Urgent),
        };
        if charge != job.charge {
            let queue = &mut self.fleet.platforms[job.platform].queue;
            queue.count_charge(&std::mem::replace(&mut job.charge, charge), -1);
            queue.count_charge(&job.charge, 1);
        }
    }

    /// Returns whether the job is admitted. If not, it waits for [`Self::admit_job`].
    pub(super) fn request_admission(
        &mut self,
        now: Millis,
        job: &mut Job,
        priority: &Priority,
    ) -> bool {
        if job.charge.flow != priority.flow {
            self.charge_flow(job, Some(&priority.flow));
            job.is_within_share = false;
        }
        // A release's background job that has lost a whole quorum's work is not preempted again.
        let platform = &mut self.fleet.platforms[job.platform];
        job.is_within_share |= priority.flow == Flow::Background
            && job.preempted_work_ms > platform.threshold as f32 * job.work_ms
            && self.graph.find_owner(job).is_some();
        match job.stage {
            Stage::Admitted => {}
            // An earlier planner admitted it.
            _ if job.has_run(Run::is_started) => job.admit(now, false),
            Stage::Waiting => {}
            _ => {
                job.stage = Stage::Waiting;
                platform.queue.push_job(job.id, priority);
            }
        }
        job.stage == Stage::Admitted
    }

    /// Admits the next job, if some platform's queues have room.
    pub(super) fn admit_job(&mut self, now: Millis) -> Option<JobId> {
        let get_work = |id: &JobId| {
            let job = self
                .jobs
                .get_job(id)
                .filter(|job| job.stage == Stage::Waiting)?;
            Some(self.estimates.get_expected_work(job.prior))
        };
        let mut platforms = self.fleet.platforms.iter_mut();
        let (id, is_within_share) = platforms.find_map(|each| each.pop_job(now, get_work))?;
        self.jobs.reselect_job(id)?.admit(now, is_within_share);
        self.jobs.pop_dirty_id()
    }

    /// Applies a new forecast to the waiting jobs.
    pub(super) fn reorder_queues(&mut self, now: Millis) {
        for platform in &mut self.fleet.platforms {
            platform.queue.clear_jobs();
        }
        let jobs = self.jobs.list_jobs();
        for job in jobs.filter(|job| job.stage == Stage::Waiting) {
            let priority = self.compute_priority(now, job);
            let queue = &mut self.fleet.platforms[job.platform].queue;
            queue.push_job(job.id, &priority);
        }
    }

    /// Returns the operator whose run keeps the job's own class although the job is demoted. There is
    /// one such run at a time, so any number of hung recipes hold at most one slot against other work.
    pub(super) fn protect_run(
        &mut self,
        now: Millis,
        job: &Job,
        operators: &[OperatorId],
    ) -> Option<OperatorId> {
        let is_eligible =
            |job: &Job| job.needs_protected_run(now) && self.graph.find_owner(job).is_some();
        let other = self.protected_job.and_then(|id| self.jobs.get_job(&id));
        if !is_eligible(job)
            || other.is_some_and(|other| is_eligible(other) && other.has_run(Run::is_active))
        {
            return None;
        }
        self.protected_job = Some(job.id);
        let runs = job.runs.iter().filter(|run| run.is_active());
        let oldest = runs.min_by_key(|run| (run.class, run.is_queued(), run.times.leased_at));
        oldest
            .map(|run| run.operator)
            .or(operators.first().copied())
    }

    /// Frees one slot for each queued run of `job` whose operator has only overdue runs.
    pub(super) fn unblock_runs(&mut self, now: Millis, job: &mut Job) {
        let Some(requirements) = job.requirements.as_ref().filter(|_| !job.is_demoted()) else {
            return;
        };
        for run in &job.runs {
            let RunState::Queued(entry) = run.state else {
                continue;
            };
            let Some(pool) = self.fleet.get_pool(job.platform, run.operator) else {
                continue;
            };
            let occupants = pool
                .list_capable_machines(&self.fleet.machines, requirements)
                .flat_map(|machine| &machine.occupants);
            let victims = occupants.map(|occupant| {
                let other = self.jobs.get_job(&occupant.job)?;
                let index = other
                    .runs
                    .iter()
                    .position(|each| each.operator == run.operator)?;
                let is_same_release = self.graph.get_release(other) == self.graph.get_release(job);
                let preempt_at = match is_same_release {
                    true => entry.queued_at + BLOCKED_TIMEOUT_MS,
                    false => entry.queued_at + GRACE_MS,
                };
                let age = Reverse(occupant.times.leased_at);
                (other.is_stalled() || other.runs[index].is_overdue)
                    .then_some((preempt_at, age, other.id, index))
            });
            if let Some(victims) = victims.collect::<Option<Vec<_>>>()
                && let Some((preempt_at, _, id, index)) = victims.into_iter().min()
                && pool
                    .list_capable_machines(&self.fleet.machines, requirements)
                    .all(|machine| machine.count_idle_slots() == 0)
            {
                if now < preempt_at {
                    job.reselect_at = job.reselect_at.min(preempt_at);
                } else if let Some(victim) = self.jobs.reselect_job(id) {
                    victim.preempt_overdue_run(now, index, &mut self.fleet);
                }
            }
        }
    }
}
