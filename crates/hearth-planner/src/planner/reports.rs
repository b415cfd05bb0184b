//! What the planner does with its dispatchers' reports.

use hearth_api::scheduler::RunResult;
use hearth_core::{KeyIndex, Level};

use super::hedging::compute_backoff_ms;
use super::job::{Run, RunState};
use super::{Planner, Result};
use hearth_state::{State, Store};

use super::pool::{Machine, Occupant, StartTimes};
use crate::protocol::{JobId, NodeIndex, Order, Report};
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
        let is_on_node = |key| {
            self.fleet
                .get_machine(key)
                .is_some_and(|machine| machine.node == node)
        };
        match report {
            Report::Online {
                machine: key,
                offer,
                runs,
            } => {
                // The dispatcher's copy of the log can be ahead of this one.
                let Some(operator) = state
                    .get_registry()
                    .get_keys()
                    .get(key.0 as usize)
                    .map(|key| key.operator)
                else {
                    self.unknown_machines.insert(key);
                    return Ok(());
                };
                let speed = self.estimates.get_speed(key);
                let machine = Machine {
                    operator,
                    offer,
                    node,
                    speed,
                    occupants: Vec::new(),
                };
                let previous = self.fleet.insert_machine(key, machine);
                for Occupant { job, .. } in
                    previous.into_iter().flat_map(|machine| machine.occupants)
                {
                    if !runs.iter().any(|run| run.0 == job) {
                        self.end_run(now, key, job, None);
                    }
                }
                for (job, build_ms) in runs {
                    // An earlier planner may have started the serial level.
                    if job.level == Level::Serial {
                        self.open_job(state, job)?;
                    }
                    self.start_run(now, key, job, build_ms);
                }
                self.fleet.last_arrival_at = now;
            }
            Report::Offline { machine } if is_on_node(machine) => self.remove_machine(now, machine),
            Report::Moved { machine } if is_on_node(machine) => self.fleet.start_move(now, machine),
            Report::Running {
                machine,
                job,
                build_ms,
            } if is_on_node(machine) => self.start_run(now, machine, job, build_ms),
            Report::Ended {
                machine,
                job,
                build_ms,
                result,
            } if is_on_node(machine) => self.end_run(now, machine, job, Some((result, build_ms))),
            // Reports of different nodes arrive in any order, so another's may have replaced this one's.
            Report::Running { machine, .. } | Report::Ended { machine, .. } => {
                self.fleet.send_order(node, Order::Describe { machine })
            }
            Report::Offline { .. } | Report::Moved { .. } => {}
        }
        Ok(())
    }

    pub(super) fn remove_machine(&mut self, now: Millis, key: KeyIndex) {
        // Machines that leave together share a cause, which says nothing about each of them.
        let is_outage =
            now <= std::mem::replace(&mut self.fleet.last_departure_at, now) + TICK_INTERVAL_MS;
        // The machine may be on a node whose report an outdated one replaced.
        self.fleet
            .broadcast_order(&Order::Describe { machine: key });
        for occupant in self
            .fleet
            .remove_machine(key)
            .into_iter()
            .flat_map(|machine| machine.occupants)
        {
            let runs = self
                .jobs
                .reselect_job(occupant.job)
                .into_iter()
                .flat_map(|job| &mut job.runs);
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
        let Some(&Machine {
            operator, speed, ..
        }) = self.fleet.get_machine(key)
        else {
            return;
        };

        let Some(job) = self.jobs.edit_job(id) else {
            return self.fleet.cancel_run(key, id);
        };
        let expected_ms = job.work_ms / speed;
        let run = job.get_or_add_run(operator);
        let (is_known, is_adopted) = (
            run.is_running_on(key),
            !run.is_queued() && !run.is_running_on(key),
        );
        match run.state {
            RunState::Queued { entry, .. } => self.fleet.count_queue_entry(operator, &entry, -1),
            RunState::Unassigned => {}
            RunState::Completed { .. } if run.build_ms.is_none() => {}
            _ if is_known => {}
            _ => return self.fleet.cancel_run(key, id),
        }
        let build_started_at = build_ms.map(|build_ms| now.saturating_sub(build_ms));
        if is_known {
            run.times.build_started_at = run
                .times
                .build_started_at
                .or(build_started_at.map(|time| time.max(run.times.leased_at)));
        } else {
            // An operator must not restart its clock by claiming a run that it was not given.
            if !is_adopted || run.machine != Some(key) {
                run.times = StartTimes {
                    leased_at: build_started_at.unwrap_or(now),
                    build_started_at,
                };
                run.is_overdue = false;
            }
            (run.state, run.machine, run.build_ms) = (RunState::Running, Some(key), None);
        }
        let occupant = Occupant {
            job: id,
            class: run.class,
            times: run.times,
            expected_ms,
        };
        self.fleet.set_occupant(key, id, Some(occupant));
        if is_adopted {
            job.reselect_at = 0;
        }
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
        run.state = RunState::Completed { completed_at: now };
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
        let failure_count: u32 = job.runs.iter().map(|run| run.failure_count).sum();
        let round_count = failure_count / self.fleet.platforms[job.platform].threshold.max(1);
        if let Some(earlier_count) = round_count.checked_sub(1) {
            job.hedging.paused_until = now + compute_backoff_ms(earlier_count);
        }
        job.reselect_at = 0;
    }
}
