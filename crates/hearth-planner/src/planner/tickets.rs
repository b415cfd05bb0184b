//! Turns a job's quorum into orders for the dispatchers.

use hearth_core::OperatorId;

use super::Planner;
use super::constants::MAX_BACKOFF_MS;
use super::fleet::QueueEntry;
use super::job::{Job, Run, RunState, Stage};
use super::priority::Priority;
use super::selection::Quorum;
use crate::Millis;
use crate::protocol::{Class, NodeIndex, Order, Ticket};

impl Planner {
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
        let is_decided = job.stage == Stage::Decided;
        job.stop_runs(&mut self.fleet, |run| {
            (run.is_queued() || is_decided) && !operators.contains(&run.operator)
        });
        // A run in progress follows its job between flows. A stall demotes only new runs.
        let (own_class, run_class) = (job.choose_class(priority), job.choose_run_class(priority));
        let protected_operator = self.protect_run(now, job, &operators);
        let was_preempted = job.was_preempted_while_stalled();
        let get_class = |run: &Run| match own_class {
            Class::Idle => Class::Idle,
            _ if Some(run.operator) == protected_operator => Class::Bulk,
            _ if run.is_active() && !was_preempted => run.class.min(run_class),
            _ => run_class,
        };
        for run in (job.runs.iter_mut()).filter(|run| run.state == RunState::Running) {
            run.class = get_class(run);
            run.update_occupant(job.id, job.work_ms, &mut self.fleet);
        }
        if priority.output_due_ms.is_some() {
            self.choose_leads(job, quorum);
        }
        let mut tickets = Vec::new();
        for operator in operators {
            let run = job.get_or_add_run(operator);
            let (class, is_lead) = (get_class(run), run.is_lead);
            let (class, due_ms) = match priority.output_due_ms.filter(|_| is_lead) {
                Some(due_ms) if class == Class::Bulk && priority.can_overtake => {
                    (Class::Urgent, due_ms)
                }
                due_ms => (class, due_ms.unwrap_or(priority.due_ms)),
            };
            if let Some(requirements) = self.get_requirements(job, operator)
                && let Some(node) = self.enqueue_run(now, job, operator, class)
            {
                let ticket = Ticket {
                    operator,
                    class,
                    rank: match class {
                        Class::Urgent => priority.latest_start_at,
                        _ => job.admitted_at,
                    },
                    requirements,
                    work_ms: job.work_ms as Millis,
                    deadline_ms: due_ms as Millis,
                    timeout_ms: self.limits.max_lease_ms,
                };
                tickets.push((node, ticket));
            }
        }
        // Each node gets the task once.
        tickets.sort_by_key(|(node, _)| *node);
        for group in tickets.chunk_by(|left, right| left.0 == right.0) {
            let tickets = group.iter().map(|(_, ticket)| ticket.clone()).collect();
            if let (job, Some(task)) = (job.id, job.task.clone()) {
                (self.fleet).send_order(group[0].0, Order::Enqueue { job, task, tickets });
            }
        }
    }

    /// Returns the node to send a ticket to, unless the run is started or queued as it should be.
    fn enqueue_run(
        &mut self,
        now: Millis,
        job: &mut Job,
        operator: OperatorId,
        class: Class,
    ) -> Option<NodeIndex> {
        let is_paused = now < job.hedging.paused_until;
        // A run that is very late is sent again, so that no lost report stalls an action.
        let is_outdated = |entry: &QueueEntry| {
            class < entry.class
                || (class == Class::Idle && entry.class != class)
                || now >= entry.expected_start_at + MAX_BACKOFF_MS
        };
        let previous = match job.get_or_add_run(operator).state {
            RunState::Unassigned if !is_paused => None,
            RunState::Queued(entry) if is_outdated(&entry) => Some(entry),
            _ => return None,
        };
        let node = self.fleet.get_pool(job.platform, operator)?.node?;
        let timing = self.estimate_run(now, job, operator, class)?;
        if let Some(victim) = timing.victim.and_then(|id| self.jobs.reselect_job(id)) {
            victim.preempted_work_ms += victim.get_or_add_run(operator).times.get_build_ms(now);
            victim.stop_runs(&mut self.fleet, |run| run.operator == operator);
        }
        let entry = QueueEntry {
            node,
            platform: job.platform,
            class,
            work_ms: job.work_ms + self.estimates.get_overhead_ms(),
            queued_at: previous.map_or(now, |entry| entry.queued_at),
            expected_start_at: now + (timing.wait_ms as Millis).min(self.limits.max_lease_ms),
        };
        previous.inspect(|previous| self.fleet.count_queue_entry(operator, previous, -1));
        self.fleet.count_queue_entry(operator, &entry, 1);
        let run = job.get_or_add_run(operator);
        (run.class, run.state) = (class, RunState::Queued(entry));
        Some(node)
    }
}
