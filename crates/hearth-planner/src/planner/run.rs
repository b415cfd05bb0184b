//! The life of one operator's run of a job. Only [`Run::set_state`] changes the state, and it keeps the
//! fleet's queues and slots in step.
//!
//! ```text
//! Unassigned -> Queued -> Running -> Completed -> Recorded
//!      ^                     |           |
//!      |                     +-> Unlisted <-+
//!      +---- Backoff <---- an error, or the end of the grace period
//! ```
//!
//! A record ends any state, and the planner can stop a run in any state. A machine that lists a run
//! moves it to `Running` or `Completed` whether or not the planner queued it.

use hearth_api::scheduler::LeaseId;
use hearth_core::{KeyIndex, OperatorId, Resources};

use super::fleet::{Fleet, QueueEntry};
use super::hedging::compute_backoff_ms;
use super::pool::StartTimes;
use crate::Millis;
use crate::protocol::{Class, JobId, ListedRun, Order};

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum RunState {
    /// The operator may be asked.
    Unassigned,
    Queued(QueueEntry),
    Running,
    /// The build ended at this time, and its machine lists it while it publishes the record.
    Completed(Millis),
    /// Its machine has not listed it since this time. It is lost unless the record follows.
    Unlisted(Millis),
    Recorded,
    /// The last attempt ended without a record, and the next may start at this time.
    Backoff(Millis),
}

/// An operator's attempts at a job.
#[derive(Debug, Clone, Copy)]
pub(super) struct Run {
    job: JobId,
    pub operator: OperatorId,
    state: RunState,
    pub class: Class,
    /// Whether speculation waits for its vote.
    pub is_lead: bool,
    /// Whether the planner has stopped counting on the attempt.
    pub is_overdue: bool,
    /// Whether it succeeded in a plausible time, and its operator was not suspected.
    pub is_credible: bool,
    /// Whether an attempt was preempted while it seemed to hang. Further ones use only idle slots.
    pub is_demoted: bool,
    /// Whether the attempt has its job's reservation.
    pub is_reserved: bool,
    /// Whether the operator has voted, and builds again because others are absent.
    pub is_repeat: bool,
    /// The number of such attempts that finished.
    pub repeat_count: u32,
    /// When the run last preempted another for its resources.
    pub last_preemption_at: Millis,
    /// The machine of the latest attempt that failed.
    pub failed_machine: Option<KeyIndex>,
    /// The age up to which the attempt is not preempted.
    pub protected_ms: Millis,
    /// The machine and the lease of the latest attempt.
    lease: Option<(KeyIndex, LeaseId)>,
    /// The latest lease that was cancelled or failed. A machine may list it for a while longer.
    ended_lease: Option<LeaseId>,
    /// The latest lease for which [`Self::record_timeout`] sent an order.
    timed_out_lease: Option<LeaseId>,
    /// Whether the planner issued a ticket for which no error has been reported.
    pub has_ticket: bool,
    /// The number of attempts that the planner ended after a timeout. Each doubles the timeouts. An error
    /// does not, or a builder could buy any timeout with instant errors.
    pub timeout_count: u32,
    /// The least age at which an attempt is overdue: twice that of the last one that timed out. A factor
    /// would also multiply a build time that is learned later.
    pub min_limit_ms: Millis,
    /// When the attempt was first listed as completed.
    completed_at: Option<Millis>,
    /// The capacity of the machine of the latest attempt.
    pub capacity: Resources,
    /// The machine's estimated speed when the run started.
    pub speed: f32,
    pub times: StartTimes,
    pub build_ms: Option<Millis>,
    /// The number of attempts that ended without a record.
    pub failure_count: u32,
    /// The total time by which its tickets had missed their expected start when they were withdrawn
    /// although its operator had an idle slot.
    pub queue_delay_ms: Millis,
    /// The number of assigned attempts in which the recipe of a local input failed.
    pub local_failure_count: u32,
    /// The capacity of the machine on which the build last exceeded a limit, and when it did.
    pub exceeded_limit: Option<(Resources, Millis)>,
}

/// What a machine's listing of a run means.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Listing {
    /// The state says the same.
    Known,
    /// The attempt has started or advanced.
    Changed,
    /// The attempt is not needed, or was ended before.
    Obsolete,
}

impl Run {
    pub(super) fn new(job: JobId, operator: OperatorId) -> Self {
        Self {
            job,
            operator,
            state: RunState::Unassigned,
            class: Class::Bulk,
            is_lead: false,
            is_overdue: false,
            is_credible: false,
            is_demoted: false,
            is_reserved: false,
            is_repeat: false,
            repeat_count: 0,
            last_preemption_at: 0,
            failed_machine: None,
            protected_ms: 0,
            lease: None,
            ended_lease: None,
            timed_out_lease: None,
            has_ticket: false,
            timeout_count: 0,
            min_limit_ms: 0,
            completed_at: None,
            capacity: Resources::default(),
            speed: 1.0,
            times: StartTimes::default(),
            build_ms: None,
            failure_count: 0,
            queue_delay_ms: 0,
            local_failure_count: 0,
            exceeded_limit: None,
        }
    }

    pub(super) fn get_state(&self) -> RunState {
        self.state
    }

    pub(super) fn get_queue_entry(&self) -> Option<QueueEntry> {
        match self.state {
            RunState::Queued(entry) => Some(entry),
            _ => None,
        }
    }

    pub(super) fn is_queued(&self) -> bool {
        matches!(self.state, RunState::Queued(_))
    }

    pub(super) fn is_running(&self) -> bool {
        self.state == RunState::Running
    }

    pub(super) fn is_started(&self) -> bool {
        self.is_running() || matches!(self.state, RunState::Completed(_) | RunState::Unlisted(_))
    }

    pub(super) fn is_active(&self) -> bool {
        self.is_queued() || self.is_started()
    }

    /// Whether the planner counts on a record from this run.
    pub(super) fn is_pending(&self) -> bool {
        self.is_queued() || (self.is_started() && !self.is_overdue)
    }

    /// Whether the build is overdue and unfinished, or an earlier one was preempted while it seemed to hang.
    pub(super) fn is_stalled(&self) -> bool {
        self.is_demoted || (self.is_started() && self.is_overdue && self.build_ms.is_none())
    }

    pub(super) fn get_lease(&self) -> Option<(KeyIndex, LeaseId)> {
        self.lease
    }

    pub(super) fn get_machine(&self) -> Option<KeyIndex> {
        Some(self.lease?.0)
    }

    pub(super) fn get_protected_until(&self) -> Millis {
        self.times.leased_at.saturating_add(self.protected_ms)
    }

    pub(super) fn get_measured_work(&self) -> Option<f32> {
        Some(self.build_ms.filter(|_| self.is_credible)? as f32 * self.speed)
    }

    fn set_state(&mut self, fleet: &mut Fleet, state: RunState) {
        match (std::mem::replace(&mut self.state, state), self.lease) {
            (RunState::Queued(entry), _) => {
                fleet.remove_queue_entry(self.operator, self.job, &entry)
            }
            (RunState::Running, Some((machine, _))) => fleet.set_occupant(machine, self.job, None),
            _ => {}
        }
        if let RunState::Queued(entry) = state {
            fleet.add_queue_entry(self.operator, self.job, &entry);
        }
    }

    pub(super) fn enqueue(&mut self, fleet: &mut Fleet, entry: QueueEntry) {
        self.set_state(fleet, RunState::Queued(entry));
        // The next attempt has its own clock, also if it starts just as the ticket is withdrawn.
        self.class = entry.class;
        self.lease = None;
        self.has_ticket = true;
    }

    pub(super) fn is_attempt(&self, listed: &ListedRun) -> bool {
        listed.job == self.job && self.lease.is_some_and(|(_, lease)| lease == listed.lease)
    }

    pub(super) fn classify_listing(&self, machine: KeyIndex, listed: &ListedRun) -> Listing {
        let is_current = self.lease == Some((machine, listed.lease));
        let is_same_phase = listed.build_ms.is_some() == self.times.build_started_at.is_some();
        match self.state {
            _ if self.ended_lease == Some(listed.lease) => Listing::Obsolete,
            RunState::Unassigned | RunState::Queued(_) | RunState::Unlisted(_) => Listing::Changed,
            RunState::Running if is_current && is_same_phase && listed.result.is_none() => {
                Listing::Known
            }
            RunState::Running if is_current => Listing::Changed,
            RunState::Completed(_) if is_current => Listing::Known,
            _ => Listing::Obsolete,
        }
    }

    /// Applies a listing that is [`Listing::Changed`], apart from its result.
    pub(super) fn start(
        &mut self,
        now: Millis,
        fleet: &mut Fleet,
        (machine, speed): (KeyIndex, f32),
        listed: &ListedRun,
    ) {
        let started_at = listed.build_ms.map(|build_ms| now.saturating_sub(build_ms));
        if let RunState::Queued(entry) = self.state {
            fleet.record_start(now, entry.platform, self.operator);
        }
        // Only a ticket clears `lease`, so no listing on another key or lease restarts the clock.
        if self.lease.is_none() {
            self.times = StartTimes {
                leased_at: started_at.unwrap_or(now),
                ..StartTimes::default()
            };
            self.is_overdue = false;
            self.completed_at = None;
        }
        let started_at = started_at.map(|time| time.max(self.times.leased_at));
        self.times.build_started_at = self.times.build_started_at.or(started_at);
        self.set_state(fleet, RunState::Running);
        self.lease = Some((machine, listed.lease));
        self.speed = speed;
        self.build_ms = None;
    }

    pub(super) fn complete(&mut self, now: Millis, fleet: &mut Fleet, build_ms: Millis) {
        self.build_ms = Some(build_ms.min(now - self.times.leased_at));
        let completed_at = *self.completed_at.get_or_insert(now);
        self.set_state(fleet, RunState::Completed(completed_at));
    }

    /// Starts the grace period of a started run.
    pub(super) fn unlist(&mut self, now: Millis, fleet: &mut Fleet) {
        if !matches!(self.state, RunState::Unlisted(_)) {
            self.set_state(fleet, RunState::Unlisted(now));
        }
    }

    /// Makes the operator available again, without an order. A machine that still lists the attempt
    /// resumes it.
    pub(super) fn reset(&mut self, fleet: &mut Fleet) {
        self.protected_ms = 0;
        self.set_state(fleet, RunState::Unassigned);
    }

    /// Takes the run from its queue or its machine.
    pub(super) fn stop(&mut self, fleet: &mut Fleet) {
        let job = self.job;
        let operator = self.operator;
        match (self.state, self.lease) {
            (RunState::Queued(entry), _) => {
                fleet.send_order(entry.node, Order::Dequeue { job, operator });
            }
            (RunState::Running, Some((machine, lease))) => fleet.cancel_lease(machine, lease),
            _ => {}
        }
        if self.is_started() {
            self.ended_lease = self.lease.map(|(_, lease)| lease);
        }
        self.reset(fleet);
    }

    /// Stops an attempt that will give no record.
    pub(super) fn fail(&mut self, now: Millis, fleet: &mut Fleet) {
        self.stop(fleet);
        self.failed_machine = self.get_machine().or(self.failed_machine);
        let backoff_ms = compute_backoff_ms(self.failure_count);
        self.failure_count += 1;
        self.set_state(fleet, RunState::Backoff(now + backoff_ms));
    }

    pub(super) fn fail_with_timeout(&mut self, now: Millis, fleet: &mut Fleet) {
        self.fail(now, fleet);
        self.timeout_count += 1;
    }

    /// Makes the next attempt prefer another machine than that of the latest.
    pub(super) fn record_timeout(&mut self, fleet: &mut Fleet) {
        if let Some((machine, lease)) = self.lease
            && self.timed_out_lease.replace(lease) != Some(lease)
        {
            self.failed_machine = Some(machine);
            let job = self.job;
            fleet.send_machine_order(machine, Order::RecordTimeout { job, machine });
        }
    }

    pub(super) fn record(&mut self, fleet: &mut Fleet) {
        self.stop(fleet);
        self.is_repeat = false;
        self.set_state(fleet, RunState::Recorded);
    }
}
