//! The dispatcher: one node's operator queues, builder polls and leases. It keeps starting queued
//! runs while it has no planner. No step's cost grows faster than the logarithm of a queue's length.

mod failures;
mod leases;
mod machine;
mod placement;
mod queue;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use hearth_api::scheduler::{LeaseId, Poll, PollResponse, RunPhase};
use hearth_api::status::MachineCapacity;
use hearth_core::{KeyIndex, OperatorId};

use self::failures::{FAILURE_LIFETIME_MS, Failures};
use self::leases::reconcile_leases;
use self::machine::{Lease, Machine, OFFLINE_TIMEOUT_MS};
use self::placement::{RecentBlobs, choose_machine, list_largest_inputs};
use self::queue::{Queue, QueuedRun};
use crate::Millis;
use crate::local_copies::LocalCopies;
use crate::protocol::{JobId, NodeIndex, Offer, Order, Report, SpeedKey, choose_node};

/// The most slots that count for one machine, and the most runs of one poll that are read.
const MAX_SLOT_COUNT: usize = 1024;
/// The most profiles that count for one machine.
const MAX_PROFILE_COUNT: usize = 16;
/// A machine that returns this soon after a redirect cannot reach that node, and is served here.
const REDIRECT_INTERVAL_MS: Millis = 20_000;
/// Such a machine is redirected again after this long, because each attempt can cost it a poll timeout.
const REDIRECT_RETRY_INTERVAL_MS: Millis = 600_000;

/// How far past runs that wait for a better machine a dispatcher looks for one that can start.
const LOOKAHEAD_COUNT: usize = 32;

type Machines = BTreeMap<KeyIndex, Machine>;

#[derive(Debug, Default)]
struct Operator {
    queue: Queue,
    local_copies: LocalCopies,
    /// The machine that holds each lease that is not cancelled.
    leased_jobs: HashMap<JobId, KeyIndex>,
    machines: BTreeSet<(SpeedKey, KeyIndex)>,
    idle_machines: BTreeSet<(SpeedKey, KeyIndex)>,
    /// The node that serves the operator, once computed for the current set of nodes.
    home_node: Option<NodeIndex>,
    /// From then on, none of its machines has [`Failures`] that count.
    failures_expire_at: Millis,
}

impl Operator {
    /// Notes that the [`Failures`] of one of its machines have a new entry.
    fn record_failure(&mut self, now: Millis) {
        self.failures_expire_at = now + FAILURE_LIFETIME_MS;
    }
}

#[derive(Debug)]
pub struct Dispatcher {
    /// The time of the latest poll, tick or flush.
    now: Millis,
    node: NodeIndex,
    nodes: Vec<NodeIndex>,
    unreachable_nodes: Vec<NodeIndex>,
    next_lease_id: u64,
    granted_lease_count: u64,
    machines: Machines,
    operators: BTreeMap<OperatorId, Operator>,
    /// When each machine was redirected, and the interval until it may be again.
    redirect_times: BTreeMap<KeyIndex, (Millis, Millis)>,
    dirty_operators: BTreeSet<OperatorId>,
    dirty_machines: Vec<KeyIndex>,
    unreported_machines: BTreeSet<KeyIndex>,
    offline_reports: Vec<Report>,
    /// The `last_ticket_id` of an unanswered [`Order::Synchronize`].
    queue_request: Option<u64>,
}

impl Dispatcher {
    /// `first_lease_id` is random, so that the leases of different processes do not collide.
    pub fn new(node: NodeIndex, first_lease_id: u64) -> Self {
        Self {
            now: 0,
            node,
            nodes: Vec::new(),
            unreachable_nodes: Vec::new(),
            next_lease_id: first_lease_id,
            granted_lease_count: 0,
            machines: BTreeMap::new(),
            operators: BTreeMap::new(),
            redirect_times: BTreeMap::new(),
            dirty_operators: BTreeSet::new(),
            dirty_machines: Vec::new(),
            unreported_machines: BTreeSet::new(),
            offline_reports: Vec::new(),
            queue_request: None,
        }
    }

    /// Returns the node that the machine should poll instead of this one, if any.
    pub fn redirect_poll(
        &mut self,
        now: Millis,
        key: KeyIndex,
        operator: OperatorId,
    ) -> Option<NodeIndex> {
        let state = self.operators.entry(operator).or_default();
        state.home_node = state.home_node.or_else(|| {
            let nodes = self.nodes.iter().copied();
            choose_node(
                operator,
                nodes.filter(|node| !self.unreachable_nodes.contains(node)),
            )
        });
        let home_node = state.home_node.filter(|node| *node != self.node)?;
        if let Some((_, interval_ms)) = self.redirect_times.get_mut(&key) {
            *interval_ms = REDIRECT_RETRY_INTERVAL_MS;
            return None;
        }
        self.redirect_times.insert(key, (now, REDIRECT_INTERVAL_MS));
        // The planner keeps the machine's runs until the other node reports them.
        self.remove_machine(key);
        Some(home_node)
    }

    /// Holds `poll` until [`Self::flush`] answers it. The caller answers the machine's previous
    /// poll with an empty response. Returns false, and changes nothing, for an outdated poll.
    pub fn handle_poll(
        &mut self,
        now: Millis,
        key: KeyIndex,
        operator: OperatorId,
        poll: &Poll,
    ) -> bool {
        if self
            .machines
            .get(&key)
            .is_some_and(|machine| poll.sequence <= machine.version.0)
        {
            return false;
        }
        self.now = now;
        // A builder may restart with a larger quota and the same offer, too soon to have been offline.
        if let Some(machine) = self.machines.get(&key)
            && machine.is_disconnected
            && machine.failures.has_quota_error
            && poll.active_runs.is_empty()
            && poll.finished_runs.is_empty()
        {
            self.offline_reports
                .push(Report::Offline(key, machine.version));
            self.remove_machine(key);
        }
        let offer = Arc::new(Offer {
            platform: poll.platform.clone(),
            profiles: poll
                .profiles
                .iter()
                .take(MAX_PROFILE_COUNT)
                .cloned()
                .collect(),
            slot_count: poll.slot_count.min(MAX_SLOT_COUNT as u32),
            capacity: poll.capacity,
            is_accepting_runs: poll.is_accepting_runs,
        });
        let machine = self.machines.entry(key).or_insert_with(|| Machine {
            operator,
            offer: offer.clone(),
            speed: 1.0,
            recent_blobs: RecentBlobs::default(),
            failures: Failures::default(),
            version: (0, 0),
            leases: Vec::new(),
            finished_runs: Vec::new(),
            has_held_poll: false,
            is_disconnected: false,
            deadline: now,
            has_news: false,
        });
        machine.offer = offer;
        machine.version = (poll.sequence, 0);
        machine.hold_poll(now);
        let state = self.operators.entry(operator).or_default();
        reconcile_leases(now, key, machine, state, poll);
        state.machines.insert(machine.get_sort_key(key));
        self.unreported_machines.insert(key);
        if machine.is_idle() {
            state.idle_machines.insert(machine.get_sort_key(key));
            self.dirty_operators.insert(operator);
        } else {
            state.idle_machines.remove(&machine.get_sort_key(key));
        }
        self.dirty_machines.push(key);
        true
    }

    /// Notes that the connection of the machine's held poll closed.
    pub fn handle_disconnect(&mut self, now: Millis, key: KeyIndex) {
        if let Some(machine) = self
            .machines
            .get_mut(&key)
            .filter(|machine| machine.has_held_poll)
        {
            machine.release_poll(now);
            machine.is_disconnected = true;
            if let Some(state) = self.operators.get_mut(&machine.operator) {
                state.idle_machines.remove(&machine.get_sort_key(key));
            }
        }
    }

    pub fn handle_order(&mut self, now: Millis, order: Order) {
        match order {
            Order::Enqueue {
                job,
                task,
                local_inputs,
                tickets,
            } => {
                let largest_inputs = list_largest_inputs(&task);
                for ticket in tickets {
                    let state = self.operators.entry(ticket.operator).or_default();
                    if !state.leased_jobs.contains_key(&job) {
                        self.dirty_operators.insert(ticket.operator);
                        state.queue.insert(QueuedRun {
                            job,
                            task: task.clone(),
                            largest_inputs: largest_inputs.clone(),
                            local_inputs: local_inputs.clone(),
                            deadline: now.saturating_add(ticket.deadline_ms),
                            ticket,
                            is_final: false,
                        });
                    }
                }
            }
            Order::Dequeue { job, operator } => {
                self.operators
                    .entry(operator)
                    .or_default()
                    .queue
                    .remove(&job);
            }
            Order::MarkFinal { job, operator } => {
                self.operators
                    .entry(operator)
                    .or_default()
                    .queue
                    .mark_final(&job);
            }
            Order::RecordTimeout { job, machine } => drop(self.record_timeout(now, job, machine)),
            Order::Cancel { machine, lease } => drop(self.cancel_lease(machine, lease)),
            Order::SetSpeed(machine, speed) => self.set_speed(machine, speed),
            Order::Synchronize {
                nodes,
                last_ticket_id,
            } => {
                self.queue_request = Some(last_ticket_id);
                if nodes != self.nodes {
                    self.set_nodes(nodes);
                }
            }
        }
    }

    /// Serves every machine here until a planner names the nodes again. Call it when the session
    /// with the planner ends: a machine that is redirected to a silent node loses a poll timeout.
    pub fn stop_redirecting(&mut self) {
        self.set_nodes(Vec::new());
    }

    /// Names the nodes to which no machine is redirected, although they have a session with the planner.
    pub fn set_unreachable_nodes(&mut self, nodes: Vec<NodeIndex>) {
        if nodes != self.unreachable_nodes {
            self.unreachable_nodes = nodes;
            self.set_nodes(self.nodes.clone());
        }
    }

    fn set_nodes(&mut self, nodes: Vec<NodeIndex>) {
        for state in self.operators.values_mut() {
            state.home_node = None;
        }
        self.redirect_times.clear();
        self.nodes = nodes;
    }

    fn set_speed(&mut self, key: KeyIndex, speed: f32) {
        let Some(machine) = self.machines.get_mut(&key) else {
            return;
        };
        let state = self.operators.entry(machine.operator).or_default();
        let previous_key = machine.get_sort_key(key);
        machine.speed = speed;
        for machines in [&mut state.machines, &mut state.idle_machines] {
            if machines.remove(&previous_key) {
                machines.insert(machine.get_sort_key(key));
            }
        }
    }

    fn record_timeout(&mut self, now: Millis, job: JobId, key: KeyIndex) -> Option<()> {
        let state = self.operators.get_mut(&self.machines.get(&key)?.operator)?;
        state.record_failure(now);
        let machines = state
            .machines
            .iter()
            .filter_map(|(_, key)| self.machines.get(key));
        let max_error_count = machines
            .map(|each| each.failures.count_errors(now, &job))
            .max()?;
        let failures = &mut self.machines.get_mut(&key)?.failures;
        failures.record_timeout(now, job, max_error_count);
        Some(())
    }

    fn cancel_lease(&mut self, key: KeyIndex, id: LeaseId) -> Option<()> {
        let machine = self.machines.get_mut(&key)?;
        let mut leases = machine.leases.iter_mut();
        let lease = leases.find(|lease| lease.id == id && !lease.is_cancelled)?;
        self.operators
            .get_mut(&machine.operator)?
            .leased_jobs
            .remove(&lease.job);
        lease.is_cancelled = true;
        machine.has_news = true;
        self.dirty_machines.push(key);
        Some(())
    }

    /// Answers polls that have waited long enough, and drops machines that stopped polling.
    pub fn handle_tick(&mut self, now: Millis) {
        self.now = now;
        self.redirect_times
            .retain(|_, (time, interval_ms)| now < *time + *interval_ms);
        // A run that waits for a faster machine reconsiders as that machine overruns.
        let is_waiting =
            |state: &Operator| !state.queue.is_empty() && !state.idle_machines.is_empty();
        self.dirty_operators.extend(
            self.operators
                .iter()
                .filter(|(_, state)| is_waiting(state))
                .map(|(id, _)| *id),
        );
        let mut offline_keys = Vec::new();
        for (&key, machine) in self
            .machines
            .iter_mut()
            .filter(|(_, machine)| machine.deadline <= now)
        {
            // A machine that sent no poll while this process was paused may poll another node.
            let was_paused = machine.deadline + OFFLINE_TIMEOUT_MS <= now;
            if machine.has_held_poll && !was_paused {
                machine.has_news = true;
                self.dirty_machines.push(key);
            } else {
                let report = Report::Offline(key, machine.version);
                self.offline_reports.extend((!was_paused).then_some(report));
                offline_keys.push(key);
            }
        }
        for key in offline_keys {
            self.remove_machine(key);
        }
    }

    fn remove_machine(&mut self, key: KeyIndex) {
        let Some(machine) = self.machines.remove(&key) else {
            return;
        };
        let state = self.operators.entry(machine.operator).or_default();
        state.idle_machines.remove(&machine.get_sort_key(key));
        state.machines.remove(&machine.get_sort_key(key));
        for lease in machine.leases.iter().filter(|lease| !lease.is_cancelled) {
            state.leased_jobs.remove(&lease.job);
        }
    }

    /// Starts queued runs on idle machines, and returns the answers to held polls.
    pub fn flush(&mut self, now: Millis) -> Vec<(KeyIndex, PollResponse)> {
        self.now = now;
        while let Some(operator) = self.dirty_operators.pop_first() {
            while self.start_run(now, operator).is_some() {}
        }
        let answer_poll = |key| {
            let machine = self.machines.get_mut(&key)?;
            (machine.has_held_poll && machine.has_news).then(|| (key, machine.answer_poll(now)))
        };
        self.dirty_machines
            .drain(..)
            .filter_map(answer_poll)
            .collect()
    }

    fn start_run(&mut self, now: Millis, operator: OperatorId) -> Option<()> {
        let state = self.operators.get_mut(&operator)?;
        if state.queue.is_empty() || state.idle_machines.is_empty() {
            return None;
        }
        let (job, key) = state.queue.find_first(LOOKAHEAD_COUNT, |index, run| {
            choose_machine(now, &self.machines, state, run, index)
        })?;
        let run = state.queue.remove(&job)?;
        let machine = self.machines.get_mut(&key)?;
        machine
            .recent_blobs
            .extend(run.largest_inputs.iter().copied());
        self.next_lease_id = self.next_lease_id.wrapping_add(1);
        self.granted_lease_count += 1;
        let lease = Lease {
            id: LeaseId(self.next_lease_id),
            job,
            started_at: now,
            is_building: false,
            phase: RunPhase::Fetching,
            local_ms: state.local_copies.add_run(
                now,
                operator,
                (key, machine.speed),
                &run.local_inputs,
            ),
            expected_ms: run.ticket.work_ms as f32 / machine.speed,
            undelivered: Some((run.task, run.ticket.timeout_ms)),
            is_cancelled: false,
            is_final: run.is_final,
        };
        self.unreported_machines.insert(key);
        machine.leases.push(lease);
        machine.has_news = true;
        if !machine.is_idle() {
            state.idle_machines.remove(&machine.get_sort_key(key));
        }
        state.leased_jobs.insert(job, key);
        self.dirty_machines.push(key);
        Some(())
    }

    /// Returns the slots times the measured speed of each online machine that accepts runs and has a sandbox.
    pub fn list_capacities(&self) -> impl Iterator<Item = MachineCapacity> {
        let machines = self.machines.iter().filter(|(_, machine)| {
            machine.offer.is_accepting_runs && !machine.offer.profiles.is_empty()
        });
        machines.map(|(key, machine)| MachineCapacity {
            key: *key,
            operator: machine.operator,
            platform: machine.offer.platform.clone(),
            capacity: machine.offer.slot_count as f32 * machine.speed,
        })
    }

    /// Returns the number of leases granted since the last call.
    pub fn take_granted_lease_count(&mut self) -> u64 {
        std::mem::take(&mut self.granted_lease_count)
    }

    /// Returns the reports for the planner since the last call.
    pub fn take_reports(&mut self) -> Vec<Report> {
        let mut reports = std::mem::take(&mut self.offline_reports);
        for key in std::mem::take(&mut self.unreported_machines) {
            if let Some(machine) = self.machines.get_mut(&key) {
                reports.push(Report::Machine(key, machine.describe_state(self.now)));
                let runs = machine.list_waiting_runs();
                if !runs.is_empty() {
                    reports.push(Report::WaitingRuns(key, machine.version, runs));
                }
            }
        }
        if let Some(last_ticket_id) = self.queue_request.take() {
            reports.extend(self.operators.iter().map(|(id, state)| Report::Queue {
                operator: *id,
                last_ticket_id,
                runs: state.queue.list_runs(),
            }));
        }
        reports
    }

    /// Reports every machine without waiting for its next poll, for a planner that this node attaches to.
    pub fn report_snapshot(&mut self, now: Millis) {
        self.handle_tick(now);
        self.unreported_machines = self.machines.keys().copied().collect();
        self.queue_request = None;
    }
}
