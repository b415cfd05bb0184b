//! The planner: resolves releases to actions, asks for their draws, and decides which operators run
//! them. It is built from a [`Ledger`] alone, and learns of runs in progress from the dispatchers.

mod fleet;
mod job;
mod plan;
mod releases;
mod reports;
mod selection;
mod tally;
mod timeouts;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap};

use hearth_api::status::NodeStatus;
use hearth_core::{
    ActionDigest, ActionId, MAX_SCHEDULE_LENGTH, OperatorId, Platform, Provisional, Schedule,
};
use hearth_ledger::{ActionIndex, Change, Ledger};

use self::fleet::Fleet;
use self::job::{Job, RunState, Stage};
use self::releases::ReleaseState;
use crate::protocol::{NodeIndex, Order, Report};
use crate::{Millis, Policy};

/// How often finished releases are unloaded.
const EVICTION_INTERVAL_MS: Millis = 5_000;

/// Something that the planner's driver must do.
#[derive(Debug, Clone, PartialEq)]
pub enum Effect {
    /// Deliver the order to the dispatcher of that node.
    Order(NodeIndex, Order),
    /// Append the entry, retrying until the log has it.
    Schedule(Schedule),
    /// Store the output on the log and append the entry, for the first candidate for which that
    /// succeeds. The planner repeats the effect until one is logged.
    Provisional(Vec<Provisional>),
}

/// A new planner waits for the builders to report, or it would skip operators that are online and
/// repeat runs that are in progress. The dispatchers work through their old queues meanwhile.
#[derive(Debug, Clone, Copy)]
struct WarmUp {
    quiet_at: Millis,
    deadline: Millis,
}

impl WarmUp {
    const QUIET_MS: Millis = 400;
    const MAX_MS: Millis = 2_500;
    /// The warm-up ends early once this share of the roster is online and no machine has arrived
    /// for [`Self::QUIET_MS`].
    const MIN_ONLINE_SHARE: f64 = 0.75;

    fn note_arrival(&mut self, now: Millis) {
        self.quiet_at = now + Self::QUIET_MS;
    }
}

/// The jobs to plan at the next flush, each once.
#[derive(Debug, Default)]
struct DirtyJobs(Vec<ActionId>);

impl DirtyJobs {
    fn mark(&mut self, job: &mut Job) {
        if !std::mem::replace(&mut job.is_dirty, true) {
            self.0.push(job.id);
        }
    }
}

#[derive(Debug)]
pub struct Planner {
    policy: Policy,
    warm_up: Option<WarmUp>,
    fleet: Fleet,
    /// Machines whose delegation is not in the ledger yet.
    early_machines: Vec<(NodeIndex, Report)>,
    /// Keyed by the index into the ledger's releases.
    releases: BTreeMap<usize, ReleaseState>,
    /// One for each unbound action of `releases`.
    jobs: HashMap<ActionId, Box<Job>>,
    opened_job_count: u64,
    dirty_jobs: DirtyJobs,
    timers: BinaryHeap<Reverse<(Millis, ActionId)>>,
    /// Actions whose output changed since the last flush.
    changed_outputs: Vec<ActionId>,
    /// Actions to schedule at the next flush.
    digests: BTreeMap<Platform, Vec<ActionDigest>>,
    next_eviction_at: Millis,
    effects: Vec<Effect>,
}

impl Planner {
    /// Takes over from whatever planner came before. `ledger` should be caught up with the log.
    pub fn new(now: Millis, ledger: &Ledger, policy: Policy) -> Self {
        let mut planner = Self {
            policy,
            warm_up: Some(WarmUp {
                quiet_at: now + WarmUp::QUIET_MS,
                deadline: now + WarmUp::MAX_MS,
            }),
            fleet: Fleet::default(),
            early_machines: Vec::new(),
            releases: BTreeMap::new(),
            jobs: HashMap::new(),
            opened_job_count: 0,
            dirty_jobs: DirtyJobs::default(),
            timers: BinaryHeap::new(),
            changed_outputs: Vec::new(),
            digests: BTreeMap::new(),
            next_eviction_at: now + EVICTION_INTERVAL_MS,
            effects: Vec::new(),
        };
        planner.load_releases(ledger);
        planner
    }

    /// Call it with the result of each [`Ledger::apply_entry`].
    pub fn handle_change(&mut self, now: Millis, ledger: &Ledger, change: &Change) {
        let get_id = |index: ActionIndex| ledger.get_actions()[index as usize].id;
        match change {
            Change::Nothing | Change::Subscription(_) => {}
            Change::Key(_) => {
                for (node, report) in std::mem::take(&mut self.early_machines) {
                    self.handle_report(now, ledger, node, report);
                }
            }
            Change::Charter | Change::Roster => self.reselect_jobs(|_| true),
            Change::Release(index) => self.add_release(ledger, *index),
            Change::Scheduled(_) => {}
            Change::Seeded(actions) => {
                for id in actions.clone().map(get_id) {
                    match self.jobs.get_mut(&id) {
                        Some(job) => self.dirty_jobs.mark(job),
                        None => self.claim_orphan(ledger, id),
                    }
                }
            }
            Change::Record(index, operator) => {
                let action = &ledger.get_actions()[*index as usize];
                if action.list_votes().any(|vote| vote.operator == *operator) {
                    self.record_run(now, action.id, *operator);
                }
            }
            Change::Bound(index) | Change::Provisional(index) => {
                if let Some(job) = self.jobs.get_mut(&get_id(*index)) {
                    job.needs_selection = true;
                    self.dirty_jobs.mark(job);
                    self.changed_outputs.push(job.id);
                }
            }
        }
    }

    /// Notes that the log has a vote of `operator`.
    fn record_run(&mut self, now: Millis, id: ActionId, operator: OperatorId) {
        let Some(job) = self.jobs.get_mut(&id) else {
            return;
        };
        job.extra_operators.retain(|other| *other != operator);
        if let Some(run) = job.runs.iter_mut().find(|run| run.operator == operator) {
            if run.is_started() {
                run.duration_ms.get_or_insert(now - run.started_at);
            }
            run.stop(id, &mut self.fleet, RunState::Recorded);
        }
        job.needs_selection = true;
        self.dirty_jobs.mark(job);
    }

    pub fn handle_tick(&mut self, now: Millis, ledger: &Ledger) {
        if self.warm_up.is_some_and(|warm_up| {
            let operator_count = ledger.get_roster().operators.len() as f64;
            let is_fleet_online =
                self.fleet.count_operators() as f64 >= WarmUp::MIN_ONLINE_SHARE * operator_count;
            now >= warm_up.deadline || (now >= warm_up.quiet_at && is_fleet_online)
        }) {
            self.warm_up = None;
            for node in self.fleet.nodes.clone() {
                self.fleet.send_order(node, Order::ClearQueues);
            }
            self.broadcast_nodes();
        }
        for key in self.fleet.list_expired_moves(now) {
            self.remove_machine(key);
        }
        while let Some(&Reverse((time, id))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            if let Some(job) = self
                .jobs
                .get_mut(&id)
                .filter(|job| job.review_at == Some(time))
            {
                job.review_at = None;
                self.dirty_jobs.mark(job);
            }
        }
        if now >= self.next_eviction_at {
            self.next_eviction_at = now + EVICTION_INTERVAL_MS;
            for index in self.releases.keys().copied().collect::<Vec<_>>() {
                self.evict_release(ledger, index);
            }
        }
    }

    /// Plans whatever the events since the last call affect, and returns the effects.
    pub fn flush(&mut self, now: Millis, ledger: &Ledger) -> Vec<Effect> {
        let changed_outputs = std::mem::take(&mut self.changed_outputs);
        self.propagate_outputs(ledger, changed_outputs);
        if self.warm_up.is_none() {
            let changes = self.fleet.refresh_operators();
            self.reset_queues(&changes.reset_operators);
            if changes.has_new_offers {
                self.reselect_jobs(|job| job.stage == Stage::Starved);
            }
            for id in std::mem::take(&mut self.dirty_jobs.0) {
                self.plan_job(now, ledger, id);
            }
        }
        let mut effects = std::mem::take(&mut self.effects);
        for (platform, digests) in std::mem::take(&mut self.digests) {
            effects.extend(digests.chunks(MAX_SCHEDULE_LENGTH).map(|digests| {
                Effect::Schedule(Schedule {
                    platform: platform.clone(),
                    digests: digests.to_vec(),
                })
            }));
        }
        effects.extend(
            self.fleet
                .orders
                .drain(..)
                .map(|(node, order)| Effect::Order(node, order)),
        );
        effects
    }

    /// Withdraws the queued runs of `operators`, so that their jobs choose again.
    fn reset_queues(&mut self, operators: &BTreeSet<OperatorId>) {
        if operators.is_empty() {
            return;
        }
        let is_reset = |run: &job::Run| run.is_queued() && operators.contains(&run.operator);
        for id in self.list_jobs(|job| job.runs.iter().any(is_reset)) {
            let Some(job) = self.jobs.get_mut(&id) else {
                continue;
            };
            for run in job.runs.iter_mut().filter(|run| is_reset(run)) {
                run.stop(id, &mut self.fleet, RunState::Retryable);
            }
            job.needs_selection = true;
            self.dirty_jobs.mark(job);
        }
    }

    fn reselect_jobs(&mut self, predicate: impl Fn(&Job) -> bool) {
        for id in self.list_jobs(predicate) {
            if let Some(job) = self.jobs.get_mut(&id) {
                job.needs_selection = true;
                self.dirty_jobs.mark(job);
            }
        }
    }

    /// Returns the jobs in the order in which they were opened, never in hash order.
    fn list_jobs(&self, predicate: impl Fn(&Job) -> bool) -> Vec<ActionId> {
        let jobs = self.jobs.values().filter(|job| predicate(job));
        let mut jobs: Vec<_> = jobs.map(|job| (job.sequence, job.id)).collect();
        jobs.sort_unstable();
        jobs.into_iter().map(|(_, id)| id).collect()
    }

    /// Counts machines, jobs and runs, in time linear in their number.
    pub fn get_status(&self, ledger: &Ledger) -> NodeStatus {
        let mut status = NodeStatus {
            log_size: ledger.get_size(),
            is_planner: true,
            ..NodeStatus::default()
        };
        for machine in self.fleet.list_machines() {
            status.online_machine_count += 1;
            status.online_slot_count += u64::from(machine.offer.slot_count);
            status.running_run_count += machine.actions.len() as u64;
        }
        status.online_operator_count = self.fleet.count_operators() as u64;
        for job in self.jobs.values() {
            let lacks_provisional = job.disputed_at.is_some()
                && job.index.is_some_and(|index| {
                    ledger.get_actions()[index as usize]
                        .get_provisional()
                        .is_none()
                });
            let is_open =
                job.stage != Stage::Dormant || lacks_provisional || !job.extra_operators.is_empty();
            status.open_action_count += u64::from(is_open);
            status.queued_run_count += job.runs.iter().filter(|run| run.is_queued()).count() as u64;
        }
        status
    }

    /// Says what the action waits for, or why it is no longer built.
    pub fn describe_action(&self, id: &ActionId) -> Option<String> {
        let job = self.jobs.get(id)?;
        let count_runs =
            |predicate: fn(&job::Run) -> bool| job.runs.iter().filter(|run| predicate(run)).count();
        let (started_count, queued_count) = (
            count_runs(job::Run::is_started),
            count_runs(job::Run::is_queued),
        );
        let text = match job.stage {
            Stage::Unscheduled | Stage::Drawing => "waiting for the log to draw its operators".to_owned(),
            Stage::Building => format!("{started_count} runs in progress, {queued_count} queued"),
            Stage::Starved => format!("too few operators with a builder for {} are available", job.recipe.platform),
            Stage::Dormant => "no longer built: no two operators agree on an output, or the dispute budget is spent".to_owned(),
        };
        Some(match &job.last_error {
            Some(error) => format!("{text}; last error: {error}"),
            None => text,
        })
    }
}
