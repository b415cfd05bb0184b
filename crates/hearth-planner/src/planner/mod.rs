//! The planner: asks the log for the draws of open derivations, and decides which operators run each
//! action. It is built from a [`State`] alone, and learns of runs in progress from the dispatchers.
//!
//! [`plan`] applies the mechanisms to one job: [`admission`] with [`preemption`] and [`reservation`],
//! [`priority`], [`selection`] with [`cost`], [`hedging`], [`speculation`] and [`restoration`]. Each has
//! its own state, and none sees the [`Planner`]. [`reports`] drives the state machine of each [`run`].

mod admission;
mod budget;
mod budget_recovery;
mod constants;
mod cost;
mod demand;
mod derivations;
mod escalation;
mod estimates;
mod failures;
mod fleet;
mod graph;
mod hedging;
mod job;
mod job_table;
mod learning;
mod log_times;
mod plan;
mod pool;
mod preemption;
mod priority;
mod repeats;
mod reports;
mod reservation;
mod restoration;
mod run;
mod selection;
mod speculation;
mod standby;
mod status;
mod storage;
mod subscriptions;
mod tally;
mod task;
mod tickets;
mod victim;

use std::collections::BTreeSet;

use hearth_core::{ActionId, BlobId, BlobRef, DerivationId, Level, Schedule};
use hearth_state::{ActionStatus, Event, Registry, State, Store, StoreError};

use self::admission::Admission;
use self::budget::PropagationBudget;
pub use self::constants::BUDGET_PERIOD_MS;
use self::constants::{
    GRACE_MS, JOBS_PER_ADMISSION, MAX_BACKOFF_MS, MAX_BATCH_LENGTH, MAX_BATCH_NODE_COUNT,
    MAX_CACHED_INPUT_COUNT, MIN_BATCH_LENGTH, REVIEW_INTERVAL_MS,
};
use self::cost::Selector;
pub use self::estimates::Estimates;
use self::fleet::Fleet;
use self::graph::{Graph, ReleaseIndex};
use self::job::{Job, Stage};
use self::job_table::JobTable;
use self::log_times::LogTimes;
use self::priority::{Forecaster, Priority};
use self::reports::{Reconciler, Reports};
use self::reservation::Reservations;
use self::restoration::Restoration;
pub use self::standby::Standby;
pub use self::status::{PlannerCounts, WaitKind, WaitReason};
pub use self::storage::Replication;
use self::storage::{Storage, Waiter};
use self::subscriptions::Subscriptions;
use self::task::TaskFactory;
use crate::protocol::{JobId, NodeIndex, Order, Report};
use crate::{Limits, Millis};

type Result<T = ()> = std::result::Result<T, StoreError>;

const LEVELS: [Level; 2] = [Level::Base, Level::Serial];

/// What the planner's driver must do. The planner repeats a query or an item that has no result.
#[derive(Debug, Default)]
pub struct Effects {
    /// Deliver each order to the dispatcher of that node.
    pub orders: Vec<(NodeIndex, Order)>,
    /// Append the items, if there are any, in as many entries as they need.
    pub schedule: Schedule,
    /// Ask the mirrors for these blobs, and call [`Planner::confirm_blob`] for those that they hold.
    pub blob_queries: Vec<(BlobRef, Replication)>,
    /// Answer the waiting requests, then flush again without a delay.
    pub has_more_work: bool,
}

#[derive(Debug, Default)]
pub struct Planner {
    limits: Limits,
    is_speculation_disabled: bool,
    is_state_outdated: bool,
    /// A new planner waits for the builders to report, or it would skip operators that are online
    /// and repeat runs that are in progress. The dispatchers work through their queues meanwhile.
    warm_up_deadline: Option<Millis>,
    /// Until then, or until [`Self::set_lost_outputs`], a run without a job may rebuild a lost output.
    lost_outputs_deadline: Option<Millis>,

    graph: Graph,
    last_opened_release: ReleaseIndex,
    /// The vertices that may have a new action.
    dirty_derivations: BTreeSet<DerivationId>,
    jobs: JobTable,
    /// The actions that were open at the takeover, and that may still lack their jobs.
    inherited_actions: std::vec::IntoIter<ActionId>,
    forecaster: Forecaster,
    admission: Admission,
    budget: PropagationBudget,
    reservations: Reservations,
    restoration: Restoration,
    /// The argument of the last [`Self::set_unavailable_blobs`].
    unavailable_blobs: BTreeSet<BlobId>,
    fleet: Fleet,
    reports: Reports,
    estimates: Estimates,
    log_times: LogTimes,
    storage: Storage,
    subscriptions: Subscriptions,
    tasks: TaskFactory,
    schedule: Schedule,
    /// The last value of [`Effects::has_more_work`].
    has_backlog: bool,
    planned_job_count: u64,

    next_review_at: Millis,
    next_synchronization_at: Millis,
    next_sweep_at: Millis,
}

impl Planner {
    /// Takes over from whatever planner came before. `state` should be caught up with the log.
    pub fn new(
        now: Millis,
        state: &State<impl Store>,
        limits: Limits,
        estimates: Estimates,
    ) -> Result<Self> {
        Standby::new(state, limits, estimates).into_planner(now, state)
    }

    /// For measurements: dependents then wait for their inputs' bindings.
    pub fn disable_speculation(&mut self) {
        self.is_speculation_disabled = true;
    }

    /// Says whether the state may lack entries of the log. While it may, a run without a job may be
    /// one of a later entry, and is not cancelled.
    pub fn set_state_outdated(&mut self, is_outdated: bool) {
        self.is_state_outdated = is_outdated;
    }

    /// Returns what the planner has learned, for its successor.
    pub fn get_estimates(&self) -> &Estimates {
        &self.estimates
    }

    fn get_selector(&self) -> Selector<'_> {
        Selector {
            fleet: &self.fleet,
            estimates: &self.estimates,
        }
    }

    fn update_thresholds(&mut self, registry: &Registry) {
        let operators = registry.get_roster().operators.iter();
        for platform in BTreeSet::from_iter(operators.flat_map(|operator| operator.weights.keys()))
        {
            let index = self.fleet.add_platform(platform);
            self.fleet.platforms[index].threshold =
                registry.get_latest_rule(platform).quorum_size();
        }
    }

    /// Returns the job, which is planned at the next flush, if its action is scheduled.
    fn open_job(&mut self, state: &State<impl Store>, id: JobId) -> Result<Option<&mut Job>> {
        if self.jobs.get_job(&id).is_none()
            && let Some(origin) = state
                .get_action(&id.action)?
                .and_then(|action| action.origin)
        {
            let recipe = state.get_package(&origin.package)?.recipe.clone();
            let platform = self.fleet.add_platform(&recipe.platform);
            let prior = self.estimates.get_prior(&recipe, &recipe.compute_id());
            let mut job = Job::new(id, origin.derivation, recipe);
            job.platform = platform;
            job.prior = prior;
            job.inheritance.is_inherited = self.warm_up_deadline.is_some();
            self.jobs.insert_job(Box::new(job), Millis::MAX);
        }
        Ok(self.jobs.reselect_job(id))
    }

    /// Call it with each result of [`State::apply_entry`].
    pub fn handle_event(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        event: &Event,
    ) -> Result {
        self.tasks.handle_event(event);
        match *event {
            Event::Charter | Event::Roster => {
                self.update_thresholds(state.get_registry());
                self.jobs.reselect_jobs(|_| true);
            }
            Event::Subscription(operator) => self.subscriptions.remove_operator(operator),
            Event::Release {
                ref channel,
                ref added,
                ref removed,
                sequence,
            } => self
                .subscriptions
                .apply_release(state, channel, sequence, added, removed),
            Event::DerivationOpened(id) => self.open_derivation(now, state, id)?,
            Event::DerivationChanged(id) => drop(self.dirty_derivations.insert(id)),
            Event::DerivationClosed(id) => self.close_derivation(state, &id)?,
            Event::Scheduled(action) | Event::Drawn(action) => {
                self.open_job(state, JobId::new(action, Level::Base))?;
            }
            Event::Speculated(action) | Event::Bound(action) | Event::StatusChanged(action, _) => {
                self.dirty_derivations
                    .extend(state.list_action_derivations(&action));
                self.jobs.reselect_action(action);
            }
            Event::Record(ref logged) => {
                let id = JobId::new(logged.record.action, logged.record.level);
                if self.jobs.get_job(&id).is_some_and(Job::needs_each_vote)
                    && let Some(job) = self.jobs.edit_job(id)
                {
                    job.has_new_vote = true;
                }
            }
            Event::Key(_) | Event::OutputsReused(_) | Event::Bindable(_) => {}
        }
        Ok(())
    }

    /// Starts a session with the dispatcher of `node`. What an earlier session queued there stays.
    pub fn attach_node(&mut self, now: Millis, node: NodeIndex) {
        self.fleet.nodes.insert(node);
        self.next_synchronization_at = now;
    }

    /// Ends the session with the dispatcher of `node`. Its machines keep their runs and their queues
    /// for as long as they need to find another node.
    pub fn detach_node(&mut self, now: Millis, node: NodeIndex) {
        self.fleet.nodes.remove(&node);
        self.fleet.orders.retain(|(other, _)| *other != node);
        self.next_synchronization_at = now;
    }

    pub fn handle_report(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        node: NodeIndex,
        report: Report,
    ) -> Result {
        // An earlier planner may have started the serial level, or an action that is not read yet.
        if let Report::Machine(_, machine) = &report {
            for id in machine.runs.iter().map(|run| run.job) {
                if (id.level == Level::Serial || self.inherited_actions.len() > 0)
                    && self.jobs.get_job(&id).is_none()
                    && state
                        .get_action(&id.action)?
                        .is_some_and(|action| matches!(action.status, ActionStatus::Building(_)))
                {
                    self.open_job(state, id)?;
                }
            }
        }
        self.get_reconciler()
            .apply_report(now, state.get_registry(), node, report);
        Ok(())
    }

    fn get_reconciler(&mut self) -> Reconciler<'_> {
        Reconciler {
            may_lack_jobs: self.is_state_outdated || self.lost_outputs_deadline.is_some(),
            reports: &mut self.reports,
            jobs: &mut self.jobs,
            fleet: &mut self.fleet,
            estimates: &mut self.estimates,
            storage: &mut self.storage,
            restoration: &mut self.restoration,
        }
    }

    /// Reports the result of one of [`Effects::blob_queries`].
    pub fn confirm_blob(&mut self, blob: BlobRef, replication: Replication) {
        for waiter in self.storage.confirm_blob(blob, replication) {
            match waiter {
                Waiter::Derivation(id) => drop(self.dirty_derivations.insert(id)),
                Waiter::Job(id) => drop(self.jobs.reselect_job(id)),
            }
        }
    }

    /// Replaces the outputs to rebuild, the most urgent first. Returns the number of new rebuilds.
    pub fn set_lost_outputs(
        &mut self,
        state: &State<impl Store>,
        blobs: &[BlobId],
    ) -> Result<usize> {
        self.lost_outputs_deadline = None;
        let mut outputs = Vec::new();
        for blob in blobs {
            self.storage.forget_blob(blob);
            let producers = state.list_producers(blob)?.into_iter();
            outputs.push((
                *blob,
                producers
                    .map(|(action, level)| JobId { action, level })
                    .collect(),
            ));
        }
        let mut added_count = 0;
        for id in self.restoration.set_outputs(outputs) {
            added_count += usize::from(self.restoration.get_index(&id).is_some());
            self.open_job(state, id)?;
        }
        self.restoration.assign_indexes(&mut self.jobs);
        let mut restoration = std::mem::take(&mut self.restoration);
        restoration.update_lost_outputs(&self.storage, |id| self.describe_producer(id));
        self.restoration = restoration;
        Ok(added_count)
    }

    /// Names the outputs to rebuild that a mirror may still store. They never show as lost.
    pub fn set_unconfirmed_losses(&mut self, blobs: BTreeSet<BlobId>) {
        self.restoration.unconfirmed_ids = blobs;
    }

    /// Names the lost outputs that no mirror claims to hold. A job that needs one starts no further
    /// run, and its runs that still fetch yield their slots.
    pub fn set_unavailable_blobs(&mut self, blobs: BTreeSet<BlobId>) {
        let previous_blobs = std::mem::replace(&mut self.unavailable_blobs, blobs);
        let added_blobs = &self.unavailable_blobs - &previous_blobs;
        if added_blobs.is_empty() {
            return;
        }
        added_blobs
            .iter()
            .for_each(|id| self.storage.forget_blob(id));
        for id in self.jobs.list_ids(|job| {
            job.payload
                .task
                .iter()
                .flat_map(|task| task.list_input_blobs())
                .any(|blob| added_blobs.contains(&blob.id))
        }) {
            if let Some(job) = self.jobs.reselect_job(id) {
                job.payload.task = None;
            }
        }
    }

    pub fn handle_tick(&mut self, now: Millis, state: &State<impl Store>) -> Result {
        let operator_count = state.get_registry().get_roster().operators.len();
        let is_fleet_known = self.fleet.has_majority(operator_count)
            && now >= self.fleet.last_arrival_at + REVIEW_INTERVAL_MS;
        let is_over = |deadline: &mut Millis| {
            self.inherited_actions.len() == 0 && (now >= *deadline || is_fleet_known)
        };
        if self.warm_up_deadline.take_if(is_over).is_some() {
            self.forecaster.next_update_at = now;
        }
        self.lost_outputs_deadline
            .take_if(|deadline| now >= *deadline);
        self.jobs.expire_timers(now);
        if now >= self.next_review_at {
            self.next_review_at = now + REVIEW_INTERVAL_MS;
            for key in self.reports.list_silent_machines() {
                self.get_reconciler().remove_machine(now, key);
            }
            self.reservations
                .grant_requests(now, &self.fleet, &mut self.jobs);
            self.dirty_derivations
                .extend(self.budget.admit_deferred(now, &self.graph));
            self.storage.repeat_queries();
            self.fleet.sample_queues();
            let arrival_count = std::mem::take(&mut self.fleet.arrival_count);
            let has_paused_departure = std::mem::take(&mut self.fleet.has_paused_departure);
            // After an outage, the queued runs that replace the absent operators are not needed.
            let is_recovery = arrival_count.pow(2) > self.fleet.list_operators().count();
            if is_recovery {
                self.jobs.reselect_jobs(|job| {
                    job.is_short_of_operators
                        || matches!(job.stage, Stage::Admitted | Stage::Starved)
                });
            } else if arrival_count > 0 || has_paused_departure {
                self.jobs.reselect_short_jobs();
            }
        }
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + MAX_BACKOFF_MS;
            self.sweep_state();
        }
        for (id, operator) in
            self.subscriptions
                .list_requests(now, state, &self.fleet, &mut self.jobs)?
        {
            if let Some(job) = self.open_job(state, id)?
                && !job.extra_operators.contains(&operator)
            {
                job.extra_operators.push(operator);
            }
        }
        Ok(())
    }

    /// Frees the memory of finished work, and repeats the requests for draws that the log skipped.
    fn sweep_state(&mut self) {
        self.estimates.decay_failure_rates();
        let is_saturated = self.jobs.list_jobs().any(|job| job.stage == Stage::Waiting);
        let max_count = usize::from(is_saturated) * MAX_CACHED_INPUT_COUNT;
        self.tasks.trim(max_count);
        self.jobs.shrink();
        self.storage.trim(max_count, |waiter| match waiter {
            Waiter::Derivation(id) => self.graph.get_index(id).is_some(),
            Waiter::Job(id) => self.jobs.get_job(id).is_some(),
        });
        for vertex in self.graph.vertices.iter_mut().flatten() {
            if vertex.requested_action.take().is_some() {
                self.dirty_derivations.insert(vertex.id);
            }
        }
    }

    /// Returns the next job to plan. Dirty jobs go first, because they may join a flow's queue, but
    /// a backlog of them must not leave the machines without runs.
    fn pop_job(&mut self, now: Millis) -> Option<JobId> {
        self.planned_job_count += 1;
        let is_admission_first =
            self.has_backlog && self.planned_job_count.is_multiple_of(JOBS_PER_ADMISSION);
        if !is_admission_first && let Some(id) = self.jobs.pop_dirty_id() {
            return Some(id);
        }
        self.admission
            .admit_job(now, &mut self.jobs, &self.fleet)
            .or_else(|| self.jobs.pop_dirty_id())
    }

    /// Plans one batch of what the events so far affect.
    pub fn flush(&mut self, now: Millis, state: &State<impl Store>) -> Result<Effects> {
        self.flush_until(now, state, || false)
    }

    /// [`Self::flush`], whose batch also ends once `is_overdue` holds. It must keep holding then.
    pub fn flush_until(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        is_overdue: impl Fn() -> bool,
    ) -> Result<Effects> {
        self.jobs.withdraw_stranded_runs(now, &mut self.fleet);
        let is_full =
            |count| count >= MAX_BATCH_LENGTH || (count >= MIN_BATCH_LENGTH && is_overdue());
        let mut step_count = self.open_inherited_jobs(state, is_full)?;
        while !is_full(step_count)
            && let Some(id) = self.dirty_derivations.pop_first()
        {
            self.update_derivation(now, state, id)?;
            step_count += 1;
        }
        if self.forecaster.is_due(
            now,
            &self.graph,
            state.list_pending_channels().next().is_some(),
        ) {
            self.fleet.update_totals();
            self.forecaster.update_forecast(
                now,
                &mut self.graph,
                &mut self.jobs,
                &self.fleet,
                &self.estimates,
            );
            self.admission.clear_jobs();
            for job in self
                .jobs
                .list_jobs()
                .filter(|job| job.stage == Stage::Waiting)
            {
                self.admission.push_job(
                    job,
                    &Priority::compute(now, job, &self.graph, &self.fleet, &self.estimates),
                );
            }
        }
        self.tasks.visited_node_count = 0;
        self.has_backlog = loop {
            // No job is planned while its derivation may be outdated.
            if is_full(step_count) || self.tasks.visited_node_count >= MAX_BATCH_NODE_COUNT {
                break true;
            }
            if self.warm_up_deadline.is_none()
                && let Some(id) = self.pop_job(now)
            {
                self.plan_job(now, state, id)?;
                step_count += 1;
            } else {
                break false;
            }
        };
        if self.warm_up_deadline.is_none() && now >= self.next_synchronization_at {
            self.next_synchronization_at = now + GRACE_MS;
            self.fleet.synchronize_nodes();
        }
        self.schedule.log_size = state.get_size();
        Ok(Effects {
            orders: std::mem::take(&mut self.fleet.orders),
            schedule: std::mem::take(&mut self.schedule),
            blob_queries: std::mem::take(&mut self.storage.new_queries),
            has_more_work: self.has_backlog,
        })
    }
}
