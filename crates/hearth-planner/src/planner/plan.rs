//! Reconciles one job's runs with its [`Demand`].

use std::sync::Arc;

use hearth_core::{DerivationId, Level, OperatorId};
use hearth_state::{Action, ActionStatus, Draw, State, Store};

use super::constants::{GRACE_MS, HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, REVIEW_INTERVAL_MS};
use super::cost::CostModel;
use super::demand::{Demand, DemandInput, Purpose};
use super::estimates::Agreement;
use super::job::{Job, Stage};
use super::priority::Priority;
use super::run::Run;
use super::selection::Quorum;
use super::storage::{Replication, Waiter};
use super::tally::{Tally, has_local_output, list_votes};
use super::task::{Needs, compute_requirements, list_local_inputs};
use super::tickets::TicketIssuer;
use super::{Planner, Result};
use crate::Millis;
use crate::protocol::{CONSIDERED_INPUT_COUNT, JobId, MAX_TASK_BYTES, compute_task_bytes};

impl Planner {
    pub(super) fn plan_job(&mut self, now: Millis, state: &State<impl Store>, id: JobId) -> Result {
        let Some(mut job) = self.jobs.take_job(&id) else {
            return Ok(());
        };
        let mut is_open = true;
        job.rebuild_index = self.restoration.get_index(&id);
        self.reservations.expire_grant(now, &mut job);
        if (std::mem::take(&mut job.has_new_vote) || job.reselect_at <= now)
            && let Some(action) = state.borrow_action(&id.action)?
        {
            // An operator that repeats its run, or rebuilds a lost output, has voted before.
            if job.purpose.is_vote()
                || (job.purpose == Purpose::Rebuild && job.rebuild_index.is_none())
            {
                job.record_votes(now, &action, &mut self.estimates, &mut self.fleet);
            }
            if job.reselect_at <= now {
                job.reselect_at = Millis::MAX;
                if let Some(draw) = state.get_draw(&id.action, &action) {
                    is_open = self.reconcile_job(now, state, &mut job, &action, &draw)?;
                }
                if let Some(repeat_at) = job.escalation.repeat_at.filter(|time| *time > now) {
                    job.reselect_at = job.reselect_at.min(repeat_at);
                }
            }
            if job.has_rival_outputs(&action, &self.estimates)
                && let Some(vertex) = self.graph.get_vertex_mut(&job.derivation)
                && vertex.contested_action.replace(id.action) != Some(id.action)
            {
                self.dirty_derivations.insert(vertex.id);
            }
            let outputs = job.declare_outputs(now, &action, &self.estimates, &mut self.storage);
            self.schedule
                .speculative_outputs
                .extend(outputs.map(|outputs| (id.action, outputs)));
        }
        if !is_open {
            self.reservations.release_grant(now, &mut job);
            self.reservations.set_request(&mut job, false);
            job.stop_runs(&mut self.fleet, |_| true);
        }
        let review_at = job.review_runs(now, &self.estimates, &mut self.fleet, &self.limits);
        // Its runs go on while it waits for admission or an input, and may hold the slots that those need.
        if matches!(job.stage, Stage::Waiting | Stage::MissingInput) {
            for run in &job.runs {
                job.update_occupant(run, &mut self.fleet);
            }
        }
        let expiry_at = self.reservations.expire_grant(now, &mut job);
        self.admission.charge_flow(&mut job, None);
        if is_open {
            let review_at = review_at
                .min(job.reselect_at)
                .min(expiry_at.unwrap_or(Millis::MAX));
            self.jobs.insert_job(job, review_at);
        }
        Ok(())
    }

    fn get_ticket_issuer(&mut self) -> TicketIssuer<'_> {
        TicketIssuer {
            jobs: &mut self.jobs,
            fleet: &mut self.fleet,
            reservations: &mut self.reservations,
            estimates: &self.estimates,
            limits: &self.limits,
        }
    }

    /// Computes the job's demand, and reconciles its runs with it. Returns whether the job stays open.
    fn reconcile_job(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
    ) -> Result<bool> {
        let derivations = state.list_action_derivations(&job.id.action);
        self.refresh_job(now, job, action, draw, &derivations);
        let other_id = job.id.with_other_level();
        let input = DemandInput {
            job,
            action,
            draw,
            estimates: &self.estimates,
            dispute_budget: self.limits.dispute_budget as usize,
            other_job: self.jobs.get_job(&other_id),
        };
        let demand = input.compute_demand();
        if demand.get_tally().is_some_and(Tally::has_no_agreement)
            && let Some(vertex) = self.graph.get_vertex_mut(&job.derivation)
        {
            vertex.prior.likely_agreement = Agreement::Unreproducible;
        }
        if (job.id.level, action.status) == (Level::Base, ActionStatus::Building(Level::Base))
            && job.stage == Stage::Admitted
            && input.expects_dispute() != input.other_job.is_some()
        {
            self.open_job(state, other_id)?;
        }
        self.change_purpose(now, job, action, draw, demand.get_purpose());
        if !job.purpose.is_vote() {
            self.open_current_level(state, job, action)?;
        }
        match demand {
            Demand::ExtraRuns => return self.plan_extra_runs(now, state, job, action),
            Demand::Abandonment => {
                self.abandon_escalation(draw);
                job.reselect_at = now + GRACE_MS;
                return Ok(true);
            }
            Demand::BaseProof => {
                job.stop_runs(&mut self.fleet, Run::is_queued);
                return Ok(true);
            }
            Demand::Repeats | Demand::Restoration => self.reopen_runs(now, job, draw),
            Demand::Votes { .. } | Demand::Probes { .. } => {}
        }
        if !self.admit_job(now, state, job, action)? {
            return Ok(true);
        }
        // The task has added its local builds.
        let priority = self.compute_priority(now, job);
        let mut quorum = self.select_runs(now, job, draw, &demand, &priority);
        job.judge_host_errors(self.fleet.platforms[job.platform].threshold);
        job.judge_local_failures(action, draw, &self.fleet);
        if !quorum.members.is_empty() {
            job.reselect_at =
                now + (quorum.finish_ms as Millis / 2).clamp(REVIEW_INTERVAL_MS, MAX_BACKOFF_MS);
            if !self.request_budget(now, state, job, action, &derivations)? {
                quorum.members.clear();
            }
        }
        self.get_ticket_issuer()
            .update_runs(now, job, &quorum, &priority);
        self.handle_shortage(job, action, &quorum, &derivations);
        if job.purpose.is_vote() && action.status == ActionStatus::Building(Level::Serial) {
            self.advance_escalation(now, state, job, action, draw, &quorum)?;
        }
        Ok(true)
    }

    fn compute_priority(&self, now: Millis, job: &Job) -> Priority {
        Priority::compute(now, job, &self.graph, &self.fleet, &self.estimates)
    }

    /// Updates what the job knows of its releases, its budget and its build time. `derivations`
    /// resolve to its action.
    fn refresh_job(
        &mut self,
        now: Millis,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
        derivations: &[DerivationId],
    ) {
        self.graph.assign_owners(job, derivations);
        job.budget.is_over_budget = self.budget.is_over_budget(derivations);
        job.budget.has_admission |= derivations.iter().any(|id| self.budget.is_charged(id));
        if !matches!(action.status, ActionStatus::Building(_)) && !has_local_output(action) {
            self.budget.refund_superseded_action(&job.id.action);
        }
        job.judge_exceeded_limits(action, draw, &self.fleet);
        if action.status == ActionStatus::Building(Level::Serial) || has_local_output(action) {
            job.extra_operators
                .append(&mut job.escalation.reference_operators);
        }
        let owner = self
            .graph
            .find_owner(job)
            .filter(|_| !self.is_speculation_disabled);
        job.update_speculation(owner, &self.fleet.platforms[job.platform]);
        job.inheritance.vote_delay_ms = self.log_times.measure_vote_delay_ms(action, job.id.level);
        job.inheritance.has_sample_before_draw =
            self.log_times.find_earliest_draw_time(action).is_some();
        job.add_first_build_sample(&self.estimates, &mut self.graph);
        job.adopt_history(&self.estimates);
        job.update_work(now, &self.estimates);
    }

    /// Sets the job's purpose, and learns from its runs once it needs no more votes.
    fn change_purpose(
        &mut self,
        now: Millis,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
        purpose: Purpose,
    ) {
        let previous = std::mem::replace(&mut job.purpose, purpose);
        if previous == Purpose::Repeat && purpose != Purpose::Repeat {
            job.record_votes(now, action, &mut self.estimates, &mut self.fleet);
        }
        job.update_repeats(now, action, draw, &mut self.fleet);
        if previous.is_vote() && !purpose.is_vote() {
            job.add_samples(
                now,
                action,
                &mut self.estimates,
                &mut self.fleet,
                &mut self.graph,
            );
        }
    }

    /// Returns whether the job may have runs: its flow has admitted it, and its inputs are stored.
    fn admit_job(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result<bool> {
        if job.is_suspended() {
            job.suspend_runs(now, &mut self.fleet);
        }
        job.reservation.evidence = job.classify_termination(&self.estimates);
        let priority = self.compute_priority(now, job);
        self.admission.assign_flow(job, &priority, &self.fleet);
        if !self
            .admission
            .request_admission(now, job, &priority, &mut self.fleet)
        {
            if self.admission.is_starving(now, job, &priority) {
                self.reservations.set_request(job, true);
            }
            return Ok(false);
        }
        if !self.prepare_task(state, job, action)? {
            job.stage = Stage::MissingInput;
            job.stop_runs(&mut self.fleet, Run::is_queued);
            // The mirrors are asked again from time to time, which must not cancel a request.
            if now >= *job.payload.missing_input_since.get_or_insert(now) + GRACE_MS {
                self.reservations.assign_grant(now, job, &[], now);
            }
            job.reselect_at = now + MAX_BACKOFF_MS;
            return Ok(false);
        }
        job.payload.missing_input_since = None;
        Ok(true)
    }

    /// Returns the operators whose runs meet `demand`, and notes in `job` whether they suffice.
    fn select_runs(
        &self,
        now: Millis,
        job: &mut Job,
        draw: &Draw,
        demand: &Demand,
        priority: &Priority,
    ) -> Quorum {
        let costs = CostModel::new(self.get_selector(), now, job, priority);
        let slot_count = self.fleet.platforms[job.platform].slot_count;
        let probes = match demand {
            Demand::Probes { tally, run_count } => costs.choose_probes(draw, tally, *run_count),
            _ => None,
        };
        let mut quorum = probes
            .unwrap_or_else(|| costs.choose_quorum(draw, demand.get_tally(), self.has_backlog));
        match *demand {
            Demand::Votes { max_run_count, .. } if max_run_count < quorum.members.len() => {
                quorum
                    .members
                    .sort_by_key(|member| !job.find_run(member.0).is_some_and(Run::is_pending));
                quorum.members.truncate(max_run_count);
            }
            Demand::Restoration if self.restoration.needs_single_run(job, slot_count) => {
                quorum.members.sort_by_key(|&(operator, finish_ms)| {
                    let is_started = job.find_run(operator).is_some_and(Run::is_started);
                    (!is_started, finish_ms as Millis)
                });
                quorum.members.truncate(1);
            }
            _ => {}
        }
        job.is_short_of_operators = !quorum.is_sufficient;
        job.is_blocked_by_pause = job.is_short_of_operators
            && job.needs_paused_machine(draw, demand.get_tally(), &self.fleet);
        job.expected_finish_at = quorum
            .is_sufficient
            .then(|| now.saturating_add(quorum.finish_ms as Millis));
        let repeats = job.runs.iter().filter(|run| run.is_repeat);
        quorum
            .members
            .extend(repeats.map(|run| (run.operator, job.work_ms)));
        quorum
    }

    /// Relaxes the needs of a job that lacks working operators, and frees the task and the budget of
    /// one that has no run.
    fn handle_shortage(
        &mut self,
        job: &mut Job,
        action: &Action,
        quorum: &Quorum,
        derivations: &[DerivationId],
    ) {
        // An operator that keeps failing may only claim to meet the largest needs.
        if job.is_short_of_operators
            || job.has_run(|run| {
                run.failure_count >= HEDGES_PER_DOUBLING && quorum.contains(run.operator)
            })
        {
            self.relax_needs(job, self.fleet.list_operators());
        }
        if job.has_run(Run::is_active) {
            return;
        }
        job.stage = Stage::Starved;
        job.payload.task = None;
        // An escalated action can become local without a further run.
        if (job.id.level, action.status) == (Level::Base, ActionStatus::Building(Level::Base))
            && self.budget.is_hard
            && self.classify_job(job).is_unbuildable()
        {
            self.budget.suspend_admission(&self.graph, derivations);
            self.budget.refund_superseded_action(&job.id.action);
            job.budget.has_admission = false;
        }
    }

    /// Returns whether a configured budget lets `job` have runs. `derivations` resolve to its action.
    fn request_budget(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
        derivations: &[DerivationId],
    ) -> Result<bool> {
        if self.budget.is_hard
            && !job.budget.has_admission
            && action.status == ActionStatus::Building(Level::Base)
            && derivations
                .iter()
                .all(|id| self.graph.get_vertex(id).is_none())
            && let Some(task) = &job.payload.task
            && self.tasks.has_local_input(state, &task.build.inputs)?
        {
            job.budget.has_admission = self.budget.admit_superseded_action(now, job.id.action);
            job.budget.is_over_budget = !job.budget.has_admission;
            return Ok(job.budget.has_admission);
        }
        Ok(self.budget.resume_admission(now, &self.graph, derivations))
    }

    /// States only the smallest declared needs from now on, if the largest exclude one of `operators`.
    /// Returns whether that is a change.
    fn relax_needs(&self, job: &mut Job, mut operators: impl Iterator<Item = OperatorId>) -> bool {
        let is_change = job.payload.needs == Needs::Largest
            && operators.any(|id| self.get_selector().is_incapable(job, id));
        if is_change {
            job.payload.needs = Needs::Smallest;
            job.payload.task = None;
            job.reselect_at = 0;
        }
        is_change
    }

    /// Plans a job that needs no vote. Returns whether an extra operator has yet to build it.
    fn plan_extra_runs(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result<bool> {
        job.stage = Stage::Decided;
        job.is_short_of_operators = true;
        let mut operators = std::mem::take(&mut job.extra_operators);
        operators.retain(|&operator| {
            self.fleet.is_online(operator)
                && list_votes(action, job.id.level).all(|vote| vote.operator != operator)
        });
        let has_task = !operators.is_empty() && self.prepare_task(state, job, action)?;
        job.reselect_at = now + MAX_BACKOFF_MS;
        let has_new_needs = self.relax_needs(job, operators.iter().copied());
        operators
            .retain(|&operator| has_new_needs || !self.get_selector().is_incapable(job, operator));
        job.extra_operators = operators;
        if has_task && !has_new_needs {
            let priority = self.compute_priority(now, job);
            self.admission.assign_flow(job, &priority, &self.fleet);
            job.share.admitted_at = now;
            job.share.is_within_share = false;
            self.get_ticket_issuer()
                .update_runs(now, job, &Quorum::default(), &priority);
        }
        Ok(!job.extra_operators.is_empty())
    }

    /// Returns whether the job has a task that builders can receive, and whose inputs are all stored.
    fn prepare_task(
        &mut self,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
    ) -> Result<bool> {
        if job.payload.task.is_none() {
            let task = self
                .tasks
                .create_task(state, job.id, action, job.payload.needs)?;
            job.payload.oversized_bytes =
                Some(compute_task_bytes(&task)).filter(|bytes| *bytes > MAX_TASK_BYTES);
            if job.payload.oversized_bytes.is_some() {
                return Ok(false);
            }
            let requirements = Some(Arc::new(compute_requirements(&task)));
            if std::mem::replace(&mut job.payload.requirements, requirements)
                != job.payload.requirements
            {
                job.stop_runs(&mut self.fleet, Run::is_queued);
            }
            let inputs = list_local_inputs(&task, &self.estimates);
            job.payload.local_work_ms = inputs.iter().map(|input| input.work_ms).sum();
            job.payload.local_inputs = inputs.into_iter().take(CONSIDERED_INPUT_COUNT).collect();
            job.hedging
                .set_fetch_allowance(&task, job.payload.local_work_ms);
            // The request for the draw has usually confirmed the whole closure.
            let is_confirmed = |id| self.storage.has_closure(id, job.release.unwrap_or(0));
            let has_confirmed_inputs = task.build.inputs.iter().all(is_confirmed);
            if self.storage.require_blobs(
                task.list_input_blobs()
                    .take_while(|_| !has_confirmed_inputs),
                Replication::Available,
                Waiter::Job(job.id),
            ) {
                job.payload.task = Some(Arc::new(task));
            }
        }
        Ok(job.payload.task.is_some())
    }
}
