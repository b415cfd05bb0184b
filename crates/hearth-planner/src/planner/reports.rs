//! What the planner does with its dispatchers' reports.

use hearth_api::scheduler::RunResult;
use hearth_core::{KeyIndex, Level};
use hearth_state::{BuilderKey, State, Store};

use super::hedging::compute_backoff_ms;
use super::job::{Run, RunState};
use super::pool::{Machine, Occupant};
use super::{Planner, Result};
use crate::protocol::{JobId, MachineEvent, NodeIndex, Offer, Order, Report};
use crate::{Millis, TICK_INTERVAL_MS};

impl Planner {
    /// Starts a session with the dispatcher of `node`, whose next reports are its snapshot.
    pub fn attach_node(&mut self, now: Millis, node: NodeIndex) {
        self.detach_node(now, node);
        self.fleet.nodes.insert(node);
        if self.warm_up_deadline.is_none() {
            self.fleet.send_order(node, Order::ClearQueues);
        }
        self.broadcast_nodes();
    }

    /// Ends the session with the dispatcher of `node`. Its machines keep their runs for as long as
    /// they need to find another node.
    pub fn detach_node(&mut self, now: Millis, node: NodeIndex) {
        if self.fleet.nodes.remove(&node) {
            self.fleet.orders.retain(|(other, _)| *other != node);
            self.fleet.start_moves_from(now, node);
            self.refresh_pools(now);
            self.broadcast_nodes();
        }
    }

    pub(super) fn broadcast_nodes(&mut self) {
        if self.warm_up_deadline.is_none() {
            self.fleet
                .broadcast_order(&Order::SetNodes(self.fleet.nodes.iter().copied().collect()));
        }
    }

    /// Withdraws the queued runs of operators that left their node, so that their jobs select again.
    pub(super) fn refresh_pools(&mut self, now: Millis) {
        let moved_operators = self.fleet.refresh_pools(now);
        if moved_operators.is_empty() {
            return;
        }
        let is_lost = |run: &Run| run.is_queued() && moved_operators.contains(&run.operator);
        for id in self.jobs.list_ids(|job| job.runs.iter().any(is_lost)) {
            if let Some(job) = self.jobs.reselect_job(id) {
                job.stop_runs(&mut self.fleet, is_lost);
            }
        }
    }

    pub fn handle_report(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        node: NodeIndex,
        report: Report,
    ) -> Result {
        let Report(machine, event) = report;
        let is_on_node = (self.fleet.get_machine(machine)).is_some_and(|known| known.node == node);
        match event {
            MachineEvent::Online(offer, runs) => {
                // An earlier planner may have started the serial level.
                for (id, _) in runs.iter().filter(|run| run.0.level == Level::Serial) {
                    self.open_job(state, *id)?;
                }
                if let Some(key) = state.get_registry().get_keys().get(machine.0 as usize) {
                    self.add_machine(now, key, node, offer, &runs);
                }
            }
            MachineEvent::Offline | MachineEvent::Moved if !is_on_node => {}
            // Reports of different nodes arrive in any order, so another's may have replaced this one's.
            _ if !is_on_node => self.fleet.send_order(node, Order::Describe { machine }),
            MachineEvent::Offline => self.remove_machine(now, machine),
            MachineEvent::Moved => self.fleet.start_move(now, machine),
            MachineEvent::Running(id, build_ms) => self.start_run(now, machine, id, build_ms),
            MachineEvent::Building(id, build_ms) => {
                self.start_build(now.saturating_sub(build_ms), machine, id);
            }
            MachineEvent::Ended(id, build_ms, result) => {
                self.end_run(now, machine, id, Some((result, build_ms)))
            }
        }
        Ok(())
    }

    fn add_machine(
        &mut self,
        now: Millis,
        key: &BuilderKey,
        node: NodeIndex,
        offer: Offer,
        runs: &[(JobId, Option<Millis>)],
    ) {
        let machine = Machine {
            operator: key.operator,
            offer,
            node,
            speed: self.estimates.get_speed(key.index),
            occupants: Vec::new(),
        };
        let previous = self.fleet.insert_machine(key.index, machine);
        for Occupant { job, .. } in previous.into_iter().flat_map(|machine| machine.occupants) {
            if !runs.iter().any(|run| run.0 == job) {
                self.end_run(now, key.index, job, None);
            }
        }
        for &(job, build_ms) in runs {
            self.start_run(now, key.index, job, build_ms);
        }
        self.fleet.last_arrival_at = now;
    }

    pub(super) fn remove_machine(&mut self, now: Millis, key: KeyIndex) {
        // Machines that leave together share a cause, which says nothing about each of them.
        let is_outage =
            now <= std::mem::replace(&mut self.fleet.last_departure_at, now) + TICK_INTERVAL_MS;
        // The machine may be on a node whose report an outdated one replaced.
        self.fleet
            .broadcast_order(&Order::Describe { machine: key });
        let machine = self.fleet.remove_machine(key);
        for occupant in machine.into_iter().flat_map(|machine| machine.occupants) {
            let job = self.jobs.reselect_job(occupant.job);
            let runs = job.into_iter().flat_map(|job| &mut job.runs);
            for run in runs.filter(|run| run.is_running_on(key)) {
                run.state = RunState::Unassigned;
                if !is_outage {
                    self.estimates.add_exposure(now - run.times.leased_at, true);
                    run.failure_count += 1;
                }
            }
        }
    }

    fn start_run(&mut self, now: Millis, key: KeyIndex, id: JobId, build_ms: Option<Millis>) {
        let (Some(machine), Some(job)) = (self.fleet.get_machine(key), self.jobs.edit_job(id))
        else {
            return self.fleet.cancel_run(key, id);
        };
        let (operator, speed, work_ms) = (machine.operator, machine.speed, job.work_ms);
        let run = job.get_or_add_run(operator);
        let is_planned = run.is_queued() || run.is_running_on(key);
        match run.state {
            RunState::Queued(entry) => self.fleet.count_queue_entry(operator, &entry, -1),
            RunState::Completed(_) if run.build_ms.is_none() => {}
            _ if is_planned || run.state == RunState::Unassigned => {}
            _ => return self.fleet.cancel_run(key, id),
        }
        // An operator must not restart its clock by claiming a run that it was not given.
        if run.is_queued() || run.machine != Some(key) {
            run.times.leased_at = now.saturating_sub(build_ms.unwrap_or(0));
            (run.times.build_started_at, run.is_overdue) = (None, false);
        }
        (run.state, run.build_ms) = (RunState::Running, None);
        (run.machine, run.speed) = (Some(key), speed);
        run.update_occupant(id, work_ms, &mut self.fleet);
        if !is_planned {
            job.reselect_at = 0;
        }
        build_ms.and_then(|build_ms| self.start_build(now.saturating_sub(build_ms), key, id));
    }

    fn start_build(&mut self, started_at: Millis, key: KeyIndex, id: JobId) -> Option<()> {
        let job = self.jobs.edit_job(id)?;
        let run = job.runs.iter_mut().find(|run| run.is_running_on(key))?;
        (run.times.build_started_at).get_or_insert(started_at.max(run.times.leased_at));
        run.update_occupant(id, job.work_ms, &mut self.fleet);
        Some(())
    }

    /// `result` is `None` if the run ended while no dispatcher was attached.
    fn end_run(
        &mut self,
        now: Millis,
        key: KeyIndex,
        id: JobId,
        result: Option<(RunResult, Millis)>,
    ) {
        self.fleet.set_occupant(key, id, None);
        let Some(job) = self.jobs.edit_job(id) else {
            return;
        };
        let Some(run) = job.runs.iter_mut().find(|run| run.is_running_on(key)) else {
            return;
        };
        run.state = RunState::Completed(now);
        // The log appends nothing for a repeated record, as when a lost output is rebuilt.
        if !job.is_voting {
            job.reselect_at = 0;
        }
        let Some((result, build_ms)) = result else {
            return;
        };
        job.last_error = Some(match result {
            RunResult::Completed(_) => {
                let lease_ms = now - run.times.leased_at;
                run.build_ms = Some(build_ms.min(lease_ms));
                return self.estimates.add_exposure(lease_ms, false);
            }
            RunResult::InputUnavailable(blob) => {
                self.storage.forget_blob(&blob);
                job.task = None;
                format!("no source has input {blob}")
            }
            RunResult::LimitExceeded(message) => {
                run.exceeded_limit = self
                    .fleet
                    .get_machine(key)
                    .map(|machine| (machine.offer.capacity, now));
                message
            }
            RunResult::HostError(message) => message,
            RunResult::Cancelled => "the builder dropped the run".to_owned(),
        });
        run.state = run.count_failure(now);
        // Once a whole quorum has failed, the cause is probably the action and not its operators.
        let threshold = self.fleet.platforms[job.platform].threshold.max(1);
        let round_count = job.count_failures() / threshold;
        if let Some(earlier_count) = round_count.checked_sub(1) {
            job.hedging.paused_until = now + compute_backoff_ms(earlier_count);
        }
        job.reselect_at = 0;
    }
}
