//! Brings one job's runs in line with its votes.

use std::cell::LazyCell;
use std::sync::Arc;

use hearth_core::{Level, OperatorId};
use hearth_state::{Action, ActionStatus, Draw, State, Store};

use super::admission::Admission;
use super::constants::{DRAW_WINDOW_FACTOR, MAX_BACKOFF_MS, REVIEW_INTERVAL_MS};
use super::estimates::Agreement;
use super::fleet::QueueEntry;
use super::job::{Job, Run, RunState, Stage};
use super::pool::Occupant;
use super::priority::Priority;
use super::selection::Quorum;
use super::storage::{Replication, Waiter};
use super::tally::{Tally, list_operators, list_votes};
use super::task::compute_requirements;
use super::{Planner, Result};
use crate::Millis;
use crate::protocol::{Class, JobId, NodeIndex, Order, Ticket};

impl Planner {
    pub(super) fn plan_job(&mut self, now: Millis, state: &State<impl Store>, id: JobId) -> Result {
        let Some(mut job) = self.jobs.take_job(&id) else {
            return Ok(());
        };
        let mut is_open = true;
        if (std::mem::take(&mut job.has_new_vote) || job.reselect_at <= now)
            && let Some(action) = state.get_action(&id.action)?
        {
            self.record_votes(now, &mut job, &action);
            if job.reselect_at <= now {
                job.reselect_at = Millis::MAX;
                if let Some(draw) = state.get_draw(&id.action, &action) {
                    is_open = self.select_runs(now, state, &mut job, &action, &draw)?;
                }
            }
            self.speculate(now, &mut job, &action);
        }
        job.stop_runs(&mut self.fleet, |_| !is_open);
        let review_at = job
            .review_runs(now, &self.estimates, &mut self.fleet, &self.limits)
            .min(job.reselect_at);
        self.charge_flow(&mut job, None);
        if is_open {
            self.jobs.insert_job(job, review_at);
        }
        Ok(())
    }

    /// Returns the job's tally and the most runs that it may have, if it needs votes.
    fn count_votes(&self, job: &Job, action: &Action, draw: &Draw) -> Option<(Tally, usize)> {
        let ActionStatus::Building(level) = action.status else {
            return None;
        };
        let window_length = DRAW_WINDOW_FACTOR * draw.rule.threshold() as usize;
        let window = LazyCell::new(|| Vec::from_iter(list_operators(draw).take(window_length)));
        let is_credible = |operator| {
            !self.estimates.is_suspected(operator)
                && (job.find_run(operator).is_some()
                    || (job.is_inherited && self.estimates.is_trusted(operator))
                    || window.contains(&operator))
        };
        let tally = Tally::new(
            action,
            draw,
            job.id.level,
            job.id.level < level,
            is_credible,
        );
        if job.id.level == level {
            return Some((tally, usize::MAX));
        }
        // A few unlucky runs can dispute a package that mostly reproduces, so the base level goes
        // on while an output can still win. Earlier actions of the recipe may have settled that.
        let is_hopeless = matches!(
            job.prior.agreement,
            Agreement::Escalated | Agreement::Unreproducible
        ) && tally.get_leader_support() <= 1;
        let has_serial_job = self.jobs.get_job(&JobId { level, ..job.id }).is_some();
        let run_count = tally.count_tolerated_votes(self.limits.dispute_budget as usize);
        (job.id.level < level && !is_hopeless && !has_serial_job && run_count > 0)
            .then_some((tally, run_count))
    }

    /// Chooses the job's runs anew. Returns whether the job stays open.
    fn select_runs(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
    ) -> Result<bool> {
        self.update_owner(state, job, action);
        job.update_work(now, &self.estimates);
        let tally = self.count_votes(job, action, draw);
        if tally.is_none() {
            self.finish_level(now, state, job, action)?;
            if self.storage.get_repair_index(&job.id).is_none() {
                return self.plan_extra_runs(now, state, job, action);
            }
            job.end_repair_attempts(now);
        } else if job.is_stalled() && self.graph.find_owner(job).is_none() {
            job.suspend(now, &mut self.fleet);
        }
        job.is_voting = tally.is_some();
        let priority = self.compute_priority(now, job);
        let Some(admission) = self.request_admission(now, job, &priority) else {
            return Ok(true);
        };
        if !self.prepare_task(state, job, action)? {
            job.stage = Stage::MissingInput;
            job.stop_runs(&mut self.fleet, Run::is_queued);
            return Ok(true);
        }
        let class = if job.is_demoted(now) {
            Class::Idle
        } else {
            admission.choose_class(&priority)
        };
        let mut quorum = self.choose_quorum(
            now,
            job,
            draw,
            tally.as_ref().map(|each| &each.0),
            class,
            &priority,
        );
        if let Some((_, max_run_count)) = tally.filter(|each| each.1 < quorum.members.len()) {
            quorum
                .members
                .sort_by_key(|member| !job.find_run(member.0).is_some_and(Run::is_pending));
            quorum.members.truncate(max_run_count);
        }
        job.is_short_of_operators = !quorum.is_sufficient;
        job.expected_finish_at = quorum
            .is_sufficient
            .then(|| now.saturating_add(quorum.finish_ms as Millis));
        if !quorum.members.is_empty() {
            job.reselect_at =
                now + (quorum.finish_ms as Millis / 2).clamp(REVIEW_INTERVAL_MS, MAX_BACKOFF_MS);
        }
        self.update_runs(now, job, &quorum, (class, admission), &priority);
        self.unblock_runs(now, job);
        if !job
            .runs
            .iter()
            .any(|run| run.is_queued() || run.is_started())
        {
            (job.stage, job.task) = (Stage::Starved, None);
        }
        if job.is_voting && action.status == ActionStatus::Building(Level::Serial) {
            self.advance_escalation(now, state, job, draw)?;
        }
        Ok(true)
    }

    /// Finds another derivation that needs the action, and adds the reference operator to a dispute.
    fn update_owner(&self, state: &State<impl Store>, job: &mut Job, action: &Action) {
        if self.graph.find_owner(job).is_none() {
            job.derivation = state
                .list_action_derivations(&job.id.action)
                .pop()
                .unwrap_or(job.derivation);
        }
        if let Some(release) = self
            .graph
            .get_release(job)
            .filter(|_| job.stage == Stage::Drawing)
        {
            job.reference_operator = self.graph.releases[&release].reference_operator;
        }
        if action.status == ActionStatus::Building(Level::Serial)
            || action
                .bound_outputs
                .values()
                .any(|content| content.is_local())
        {
            job.extra_operators.extend(job.reference_operator.take());
        }
    }

    /// Learns from a level that needs no more votes, and starts the next one.
    fn finish_level(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result {
        if std::mem::take(&mut job.is_voting) {
            self.learn_from_job(now, job, action);
        }
        if action.status == ActionStatus::Building(Level::Serial) {
            self.open_job(
                state,
                JobId {
                    level: Level::Serial,
                    ..job.id
                },
            )?;
        }
        Ok(())
    }

    /// Moves an escalated action to its next stage if the online operators cannot decide this one.
    fn advance_escalation(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        draw: &Draw,
    ) -> Result {
        if !job.is_short_of_operators {
            job.abandon_at = None;
        } else if job.id.level == Level::Base {
            self.open_job(
                state,
                JobId {
                    level: Level::Serial,
                    ..job.id
                },
            )?;
            job.reselect_at = now;
        } else {
            // An outage is waited out. Only a lack of capable machines ends the level.
            let has_majority =
                2 * self.fleet.list_operators().count() > draw.latest_rule.table().operator_count();
            let is_hopeless = job.stage == Stage::Starved
                && has_majority
                && list_operators(draw).any(|operator| self.is_incapable(job, operator));
            job.abandon_at = is_hopeless.then(|| job.abandon_at.unwrap_or(now + MAX_BACKOFF_MS));
            if job.abandon_at.take_if(|time| *time <= now).is_some() {
                self.schedule.abandoned_escalations.push(job.id.action);
            }
            job.reselect_at = job
                .reselect_at
                .min(job.abandon_at.unwrap_or(now + MAX_BACKOFF_MS));
        }
        Ok(())
    }

    /// Plans a job that needs no vote. Returns whether an extra operator has yet to build it.
    fn plan_extra_runs(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result<bool> {
        (job.stage, job.is_short_of_operators) = (Stage::Decided, true);
        let mut operators = std::mem::take(&mut job.extra_operators);
        operators.retain(|&operator| {
            self.fleet.is_online(operator)
                && list_votes(action, job.id.level).all(|vote| vote.operator != operator)
        });
        let has_task = !operators.is_empty() && self.prepare_task(state, job, action)?;
        operators.retain(|&operator| !self.is_incapable(job, operator));
        job.extra_operators = operators;
        if has_task {
            let admission = Admission {
                admitted_at: now,
                is_within_share: false,
            };
            self.update_runs(
                now,
                job,
                &Quorum::default(),
                (Class::Idle, admission),
                &self.compute_priority(now, job),
            );
        }
        job.reselect_at = now + MAX_BACKOFF_MS;
        Ok(!job.extra_operators.is_empty())
    }

    /// Returns whether the job has a task whose inputs are all stored.
    fn prepare_task(
        &mut self,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result<bool> {
        if job.task.is_none() {
            let task = self.tasks.create_task(state, job.id, action)?;
            let requirements = Some(Arc::new(compute_requirements(&task)));
            if std::mem::replace(&mut job.requirements, requirements) != job.requirements {
                job.stop_runs(&mut self.fleet, Run::is_queued);
            }
            job.hedging.set_fetch_allowance(&task, &self.estimates);
            if self.storage.require_blobs(
                task.list_input_blobs(),
                Replication::Available,
                Waiter::Job(job.id),
            ) {
                job.task = Some(Arc::new(task));
            }
        }
        Ok(job.task.is_some())
    }

    /// Stops the runs that are no longer needed, and queues the new ones.
    fn update_runs(
        &mut self,
        now: Millis,
        job: &mut Job,
        quorum: &Quorum,
        (class, admission): (Class, Admission),
        priority: &Priority,
    ) {
        let mut operators = job.extra_operators.clone();
        operators.extend(quorum.members.iter().map(|member| member.0));
        let is_decided = job.stage == Stage::Decided;
        job.stop_runs(&mut self.fleet, |run| {
            (run.is_queued() || is_decided) && !operators.contains(&run.operator)
        });
        // A run in progress follows its job between flows. Demotion affects only new runs.
        let own_class = admission.choose_class(priority);
        for run in job
            .runs
            .iter_mut()
            .filter(|run| run.state == RunState::Running)
        {
            run.class = if own_class == Class::Idle {
                own_class
            } else {
                run.class.min(class)
            };
            if let Some(machine) = run.machine {
                let expected_ms = job.work_ms / self.estimates.get_speed(machine);
                self.fleet.set_occupant(
                    machine,
                    job.id,
                    Some(Occupant {
                        job: job.id,
                        class: run.class,
                        times: run.times,
                        expected_ms,
                    }),
                );
            }
        }
        if priority.output_due_ms.is_some() {
            for operator in self.choose_leads(job, quorum) {
                job.get_or_add_run(operator).is_lead = true;
            }
        }
        let mut tickets = Vec::new();
        for operator in operators {
            let output_due_ms = priority
                .output_due_ms
                .filter(|_| job.get_or_add_run(operator).is_lead);
            let class = if output_due_ms.is_some() && class == Class::Bulk && priority.can_overtake
            {
                Class::Urgent
            } else {
                class
            };
            if let Some(requirements) = self.get_requirements(job, operator)
                && let Some(node) = self.enqueue_run(now, job, operator, class)
            {
                let ticket = Ticket {
                    operator,
                    class,
                    rank: if class == Class::Urgent {
                        priority.latest_start_at
                    } else {
                        admission.admitted_at
                    },
                    requirements,
                    work_ms: job.work_ms as Millis,
                    deadline_ms: output_due_ms.unwrap_or(priority.due_ms) as Millis,
                    timeout_ms: self.limits.max_lease_ms,
                };
                tickets.push((node, ticket));
            }
        }
        tickets.sort_by_key(|(node, _)| *node);
        for (group, task) in tickets
            .chunk_by(|left, right| left.0 == right.0)
            .zip(job.task.iter().cycle())
        {
            let tickets = group.iter().map(|(_, ticket)| ticket.clone()).collect();
            self.fleet.send_order(
                group[0].0,
                Order::Enqueue {
                    job: job.id,
                    task: task.clone(),
                    tickets,
                },
            );
        }
    }

    /// Returns the node to send a ticket to, unless the run is started or queued in `class`.
    fn enqueue_run(
        &mut self,
        now: Millis,
        job: &mut Job,
        operator: OperatorId,
        class: Class,
    ) -> Option<NodeIndex> {
        let is_paused = now < job.hedging.paused_until;
        let (previous, queued_at) = match job.get_or_add_run(operator).state {
            RunState::Unassigned if !is_paused => (None, now),
            // A run that is this late is sent again, so that no lost report stalls an action.
            RunState::Queued {
                entry,
                queued_at,
                expected_start_at,
            } if class < entry.class
                || (class == Class::Idle) != (entry.class == Class::Idle)
                || now >= expected_start_at + MAX_BACKOFF_MS =>
            {
                (Some(entry), queued_at)
            }
            _ => return None,
        };
        let node = self.fleet.get_pool(job.platform, operator)?.node?;
        let timing = self.estimate_run(now, job, operator, class)?;
        if let Some(victim) = timing.victim.and_then(|id| self.jobs.reselect_job(id)) {
            victim.stop_runs(&mut self.fleet, |run| run.operator == operator);
        }
        let entry = QueueEntry {
            node,
            platform: job.platform,
            class,
            work_ms: job.work_ms,
        };
        previous.inspect(|previous| self.fleet.count_queue_entry(operator, previous, -1));
        self.fleet.count_queue_entry(operator, &entry, 1);
        let expected_start_at = now + (timing.wait_ms as Millis).min(self.limits.max_lease_ms);
        let run = job.get_or_add_run(operator);
        run.class = class;
        run.state = RunState::Queued {
            entry,
            queued_at,
            expected_start_at,
        };
        Some(node)
    }
}
