//! Turns a job's quorum into orders for the dispatchers.

use hearth_core::{Level, OperatorId};

use super::constants::GRACE_MS;
use super::cost::Selector;
use super::demand::Purpose;
use super::estimates::Estimates;
use super::fleet::{Fleet, QueueEntry};
use super::job::{Job, Stage};
use super::job_table::JobTable;
use super::pool::Pool;
use super::priority::Priority;
use super::reservation::Reservations;
use super::run::{Run, RunState};
use super::selection::Quorum;
use super::victim::Victim;
use crate::protocol::{Class, NodeIndex, Order, Requirements, Ticket};
use crate::{Limits, Millis};

impl Job {
    /// A run in progress follows its job between flows. Demotion applies only to new runs.
    fn classify_run(&self, run: &Run, priority: &Priority) -> Class {
        let new_class = if run.is_demoted {
            Class::Idle
        } else {
            self.choose_run_class(priority)
        };
        match self.choose_class(priority) {
            _ if run.is_reserved => Class::Reserved,
            Class::Idle => Class::Idle,
            _ if run.is_active() => run.class.min(new_class),
            _ => new_class,
        }
    }
}

pub(super) struct TicketIssuer<'a> {
    /// The other jobs, whose runs may be preempted.
    pub jobs: &'a mut JobTable,
    pub fleet: &'a mut Fleet,
    pub reservations: &'a mut Reservations,
    pub estimates: &'a Estimates,
    pub limits: &'a Limits,
}

impl TicketIssuer<'_> {
    fn get_selector(&self) -> Selector<'_> {
        Selector {
            fleet: self.fleet,
            estimates: self.estimates,
        }
    }

    /// Stops the runs that are no longer needed, and queues the new ones.
    pub(super) fn update_runs(
        &mut self,
        now: Millis,
        job: &mut Job,
        quorum: &Quorum,
        priority: &Priority,
    ) {
        let mut operators = job.extra_operators.clone();
        operators.extend(quorum.members.iter().map(|member| member.0));
        for &operator in &operators {
            job.get_or_add_run(operator);
        }
        // A run that moves to another operator does not start to wait anew.
        let queue_times = job.runs.iter().filter_map(|run| match run.get_state() {
            RunState::Queued(entry) if !operators.contains(&run.operator) => Some(entry.queued_at),
            _ => None,
        });
        let queued_at = queue_times
            .chain(job.stranded_queued_at.take_if(|_| !operators.is_empty()))
            .min()
            .unwrap_or(now);
        self.reservations
            .assign_grant(now, job, &operators, queued_at);
        for run in &mut job.runs {
            if let RunState::Queued(entry) = run.get_state()
                && !operators.contains(&run.operator)
                && self
                    .fleet
                    .get_pool(job.platform, run.operator)
                    .is_some_and(|pool| pool.idle_slot_count > 0)
            {
                run.queue_delay_ms += now.saturating_sub(entry.expected_start_at);
            }
        }
        let is_decided = job.stage == Stage::Decided;
        job.stop_runs(self.fleet, |run| {
            (run.is_queued() || is_decided) && !operators.contains(&run.operator)
        });
        for index in 0..job.runs.len() {
            if job.runs[index].is_running() {
                job.runs[index].class = job.classify_run(&job.runs[index], priority);
                job.update_occupant(&job.runs[index], self.fleet);
            }
        }
        if priority.output_due_ms.is_some() {
            job.choose_leads(quorum, self.estimates);
        }
        let tickets = operators.into_iter();
        let mut tickets = Vec::from_iter(
            tickets.filter_map(|id| self.enqueue_run(now, job, id, priority, queued_at)),
        );
        // Each node gets the task once.
        tickets.sort_by_key(|(node, _)| *node);
        for group in tickets.chunk_by(|left, right| left.0 == right.0) {
            let tickets = group.iter().map(|(_, ticket)| ticket.clone()).collect();
            if let Some(task) = job.payload.task.clone() {
                let order = Order::Enqueue {
                    job: job.id,
                    task,
                    local_inputs: job.payload.local_inputs.clone(),
                    tickets,
                };
                self.fleet.send_order(group[0].0, order);
            }
        }
        let is_final = match job.id.level {
            Level::Base => job.failures.is_local_failure_final,
            Level::Serial => job.purpose == Purpose::ConfirmedVote,
        };
        for (node, ticket) in tickets.iter().filter(|_| is_final) {
            let job = job.id;
            let operator = ticket.operator;
            self.fleet
                .send_order(*node, Order::MarkFinal { job, operator });
        }
    }

    /// Returns the node that queues `run`: the least loaded one, but not that of its last failure.
    /// A queued run moves only to a free slot.
    fn choose_node(
        &self,
        pool: &Pool,
        run: &Run,
        requirements: &Requirements,
    ) -> Option<NodeIndex> {
        if pool.nodes.len() == 1 {
            return pool.nodes.first().copied();
        }
        let loads = pool.compute_node_loads(&self.fleet.machines, requirements);
        let failed_machine = run
            .failed_machine
            .and_then(|key| self.fleet.get_machine(key));
        let (&best_node, &min_load) = loads.iter().min_by_key(|&(node, load)| {
            let has_failed = failed_machine.is_some_and(|machine| machine.node == *node);
            // The bits of non-negative floats are ordered like their values.
            (!self.fleet.nodes.contains(node), has_failed, load.to_bits())
        })?;
        if let RunState::Queued(entry) = run.get_state()
            && let Some(&load) = loads.get(&entry.node)
            && (load <= 1.0 || min_load >= 1.0)
        {
            return Some(entry.node);
        }
        Some(best_node)
    }

    /// Frees the slot of `victim` for the operator's run of `job`. Returns the node of that slot.
    fn preempt_victim(
        &mut self,
        now: Millis,
        job: &Job,
        operator: OperatorId,
        victim: Victim,
    ) -> Option<NodeIndex> {
        let other = self.jobs.reselect_job(victim.job)?;
        let run = *other.find_run(operator)?;
        if victim.is_charged {
            self.fleet.preemption_charges.add_charge(now, job, &run);
        }
        other.preempt_run(now, operator, self.fleet);
        // Its next attempt is protected, and would take the slot between two runs of the small release.
        if victim.is_charged
            && job.share.has_excess_demand
            && self
                .fleet
                .preemption_charges
                .count_others(now, job, operator)
                == 0
        {
            other.pause_for_interval(now);
        }
        Some(self.fleet.get_machine(run.get_machine()?)?.node)
    }

    /// Returns a ticket and its node, unless the run is started or queued as it should be.
    fn enqueue_run(
        &mut self,
        now: Millis,
        job: &mut Job,
        operator: OperatorId,
        priority: &Priority,
        queued_at: Millis,
    ) -> Option<(NodeIndex, Ticket)> {
        let run = *job.find_run(operator)?;
        if let Some(key) = run.failed_machine {
            job.failures.failed_machines.retain(|other| *other != key);
            job.failures.failed_machines.push(key);
        }
        let is_paused = now < job.hedging.paused_until;
        let previous = match run.get_state() {
            RunState::Queued(entry) => Some(entry),
            RunState::Unassigned
                if now >= job.hedging.retry_at && (run.is_reserved || !is_paused) =>
            {
                None
            }
            _ => return None,
        };
        let lead_due_ms = priority.output_due_ms.filter(|_| run.is_lead);
        let mut class = match job.classify_run(&run, priority) {
            Class::Bulk if lead_due_ms.is_some() && job.share.can_overtake => Class::Urgent,
            class => class,
        };
        let requirements = job.get_requirements(self.fleet, operator)?;
        let pool = self.fleet.get_pool(job.platform, operator)?;
        let queued_at = previous.map_or(queued_at, |entry| entry.queued_at);
        let has_free_slot = pool.backlog.sum_through(Class::Idle).0 < pool.idle_slot_count;
        if job.is_suspended()
            && !run.is_reserved
            && (job.failures.has_exceeded_limit || !has_free_slot)
        {
            return None;
        }
        let selector = self.get_selector();
        let mut victim =
            selector.find_victim(now, job, (operator, &requirements), class, queued_at);
        if let Some(later) = victim.take_if(|victim| victim.preempt_at > now) {
            job.reselect_at = job.reselect_at.min(later.preempt_at);
        } else if victim.is_none() && priority.is_small {
            // The runs ahead of it may become overdue at any time.
            job.reselect_at = job.reselect_at.min(now + GRACE_MS);
        }
        // A run that has waited for its victim goes ahead of the queue, to take the slot that it frees.
        let has_waited = victim.is_some_and(|victim| victim.machine_index.is_none());
        if has_waited {
            class = Class::Reserved;
        }
        let mut node = self.choose_node(pool, &run, &requirements)?;
        let is_current = |entry: QueueEntry| {
            entry.node == node
                && (class == entry.class || (entry.class..Class::Idle).contains(&class))
        };
        if !has_waited && previous.is_some_and(is_current) {
            return None;
        }
        let timing = selector.estimate_run(now, job, operator, class)?;
        if let Some(victim) = victim.filter(|_| has_waited || timing.uses_victim) {
            node = self
                .preempt_victim(now, job, operator, victim)
                .unwrap_or(node);
        }
        if previous.is_some_and(|entry| entry.node != node) {
            job.get_or_add_run(operator).stop(self.fleet);
        }
        self.fleet.last_ticket_id += 1;
        let ticket = Ticket {
            id: self.fleet.last_ticket_id,
            operator,
            class,
            rank: match class {
                Class::Reserved if has_waited => 0,
                Class::Urgent => priority.latest_start_at,
                _ => job.share.admitted_at,
            },
            requirements,
            work_ms: job.work_ms as Millis,
            deadline_ms: lead_due_ms.unwrap_or(priority.due_ms) as Millis,
            timeout_ms: self.limits.max_lease_ms,
        };
        let entry = QueueEntry {
            ticket_id: ticket.id,
            node,
            platform: job.platform,
            class,
            work_ms: job.work_ms
                + job.estimate_local_work(now, self.fleet, operator).work_ms
                + self.estimates.get_overhead_ms(),
            // It frees no other slot before that one has had time to start it.
            queued_at: if has_waited { now } else { queued_at },
            expected_start_at: now + (timing.wait_ms as Millis).min(self.limits.max_lease_ms),
        };
        let protected_ms =
            (job.interval_ms * Millis::from(job.is_protected(&run))).max(run.protected_ms);
        let run = job.get_or_add_run(operator);
        run.protected_ms = protected_ms;
        run.enqueue(self.fleet, entry);
        Some((node, ticket))
    }
}
