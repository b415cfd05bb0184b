//! Brings one job's runs in line with its votes.

use std::cell::LazyCell;
use std::sync::Arc;

use hearth_core::{DerivationId, Level, OperatorId};
use hearth_state::{Action, ActionStatus, Draw, State, Store};

use super::constants::{
    DRAW_WINDOW_FACTOR, GRACE_MS, HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, MAX_REPEAT_COUNT,
    REPEATING_OPERATOR_COUNT, REVIEW_INTERVAL_MS,
};
use super::estimates::Agreement;
use super::job::{Job, Stage};
use super::priority::Priority;
use super::run::{Run, RunState};
use super::selection::Quorum;
use super::storage::{Replication, Waiter};
use super::tally::{Tally, has_local_output, has_too_few_votes, list_operators, list_votes};
use super::task::{Needs, compute_requirements, list_local_inputs};
use super::tickets::TicketIssuer;
use super::{Planner, Result};
use crate::Millis;
use crate::protocol::{CONSIDERED_INPUT_COUNT, JobId};

impl Planner {
    pub(super) fn plan_job(&mut self, now: Millis, state: &State<impl Store>, id: JobId) -> Result {
        let Some(mut job) = self.jobs.take_job(&id) else {
            return Ok(());
        };
        let mut is_open = true;
        job.rebuild_index = self.restoration.get_index(&id);
        self.reservations.expire_grant(now, &mut job);
        if (std::mem::take(&mut job.has_new_vote) || job.reselect_at <= now)
            && let Some(action) = state.get_action(&id.action)?
        {
            // An operator that repeats its run, or rebuilds a lost output, has voted before.
            if !job.is_repeating && (job.is_voting || job.rebuild_index.is_none()) {
                job.record_votes(now, &action, &mut self.estimates, &mut self.fleet);
            }
            if job.reselect_at <= now {
                job.reselect_at = Millis::MAX;
                if let Some(draw) = state.get_draw(&id.action, &action) {
                    is_open = self.select_runs(now, state, &mut job, &action, &draw)?;
                }
                if let Some(repeat_at) = job.repeat_at.filter(|time| *time > now) {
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

    /// Returns the job's tally and the most runs that it may have, if it needs votes.
    fn count_votes(&self, job: &Job, action: &Action, draw: &Draw) -> Option<(Tally, usize)> {
        let ActionStatus::Building(level) = action.status else {
            return None;
        };
        let window_length = DRAW_WINDOW_FACTOR * draw.rule.quorum_size() as usize;
        let window = LazyCell::new(|| Vec::from_iter(list_operators(draw).take(window_length)));
        let is_credible = |operator| {
            !self.estimates.is_suspected(operator)
                && (job.find_run(operator).is_some()
                    || (job.is_inherited && self.estimates.is_trusted(operator))
                    || window.contains(&operator))
        };
        let is_disputed = job.id.level < level;
        let tally = Tally::new(action, draw, job.id.level, is_disputed, is_credible);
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
        // A proof leaves out one voucher, and takes one more to make up for it.
        let proof_size = draw.rule.quorum_size() as usize + 2;
        let run_count =
            tally.count_tolerated_votes(self.limits.dispute_budget as usize, proof_size);
        (is_disputed && !is_hopeless && !has_serial_job && run_count > 0)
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
        let derivations = state.list_action_derivations(&job.id.action);
        self.graph.assign_owners(job, &derivations);
        job.is_over_budget = self.budget.is_over_budget(&derivations);
        job.has_admission |= derivations.iter().any(|id| self.budget.is_charged(id));
        if !matches!(action.status, ActionStatus::Building(_)) && !has_local_output(action) {
            self.budget.refund_superseded_action(&job.id.action);
        }
        job.judge_exceeded_limits(action, draw, &self.fleet);
        if action.status == ActionStatus::Building(Level::Serial) || has_local_output(action) {
            job.extra_operators.append(&mut job.reference_operators);
        }
        let owner = self
            .graph
            .find_owner(job)
            .filter(|_| !self.is_speculation_disabled);
        job.update_speculation(owner, &self.fleet.platforms[job.platform]);
        job.inherited_vote_delay_ms = self.log_times.measure_vote_delay_ms(action, job.id.level);
        job.has_sample_before_draw = self.log_times.find_earliest_draw_time(action).is_some();
        job.add_first_build_sample(&self.estimates, &mut self.graph);
        job.adopt_history(&self.estimates);
        job.update_work(now, &self.estimates);
        let needs_repeats = draw.needs_repeats(action);
        if std::mem::replace(&mut job.is_repeating, needs_repeats) && !needs_repeats {
            job.record_votes(now, action, &mut self.estimates, &mut self.fleet);
        }
        job.update_repeats(now, action, draw, &mut self.fleet);
        let tally = self
            .count_votes(job, action, draw)
            .filter(|_| !needs_repeats);
        if tally.is_none() {
            self.finish_level(now, state, job, action)?;
            if !needs_repeats && job.rebuild_index.is_none() {
                return self.plan_extra_runs(now, state, job, action);
            }
            // A repeat that agrees with its operator's vote adds no record, so it counts as lost.
            // Only certain operators can complete a proof, so each has its own limit.
            let is_exhausted = |run: &Run| needs_repeats && run.failure_count >= MAX_REPEAT_COUNT;
            if job.count_runs(is_exhausted) >= REPEATING_OPERATOR_COUNT {
                self.abandon_escalation(draw);
                job.reselect_at = now + GRACE_MS;
            }
            for run in &mut job.runs {
                if is_exhausted(run) {
                    run.record(&mut self.fleet);
                } else if run.get_state() == RunState::Recorded {
                    run.reset(&mut self.fleet);
                }
            }
        }
        if tally
            .as_ref()
            .is_some_and(|(tally, _)| tally.is_exhausted(draw))
        {
            self.abandon_escalation(draw);
            job.reselect_at = now + GRACE_MS;
            return Ok(true);
        }
        if job.is_suspended() {
            job.suspend_runs(now, &mut self.fleet);
        }
        job.reservation.evidence = job.classify_termination(&self.estimates);
        job.is_voting = tally.is_some();
        job.confirms_outputs = job.is_voting
            && job.id.level == Level::Serial
            && job.prior.agreement != Agreement::Unreproducible
            && has_too_few_votes(draw);
        let priority = Priority::compute(now, job, &self.graph, &self.fleet, &self.estimates);
        self.admission.assign_flow(job, &priority, &self.fleet);
        if !self.admission.request_admission(now, job, &priority) {
            if self.admission.is_starving(now, job, &priority) {
                self.reservations.set_request(job, true);
            }
            return Ok(true);
        }
        if !self.prepare_task(state, job, action)? {
            job.stage = Stage::MissingInput;
            job.stop_runs(&mut self.fleet, Run::is_queued);
            // The mirrors are asked again from time to time, which must not cancel a request.
            if now >= *job.missing_input_since.get_or_insert(now) + GRACE_MS {
                self.reservations.assign_grant(now, job, &[], now);
            }
            job.reselect_at = now + MAX_BACKOFF_MS;
            return Ok(true);
        }
        job.missing_input_since = None;
        // The task has added its local builds.
        let priority = Priority::compute(now, job, &self.graph, &self.fleet, &self.estimates);
        let (tally, max_run_count) = tally.unzip();
        let mut quorum =
            self.get_selector()
                .choose_quorum(now, job, draw, tally.as_ref(), &priority);
        if let Some(max_run_count) = max_run_count.filter(|count| *count < quorum.members.len()) {
            quorum
                .members
                .sort_by_key(|member| !job.find_run(member.0).is_some_and(Run::is_pending));
            quorum.members.truncate(max_run_count);
        }
        let slot_count = self.fleet.platforms[job.platform].slot_count;
        if tally.is_none() && !needs_repeats && self.restoration.needs_single_run(job, slot_count) {
            let first = quorum
                .members
                .iter()
                .copied()
                .min_by_key(|&(operator, finish_ms)| {
                    (
                        !job.find_run(operator).is_some_and(Run::is_started),
                        finish_ms as Millis,
                    )
                });
            quorum.members = Vec::from_iter(first);
        }
        job.is_short_of_operators = !quorum.is_sufficient;
        job.judge_host_errors(self.fleet.platforms[job.platform].threshold);
        job.judge_local_failures(action, draw, &self.fleet);
        job.expected_finish_at = quorum
            .is_sufficient
            .then(|| now.saturating_add(quorum.finish_ms as Millis));
        let repeats = job.runs.iter().filter(|run| run.is_repeat);
        quorum
            .members
            .extend(repeats.map(|run| (run.operator, job.work_ms)));
        if !quorum.members.is_empty() {
            job.reselect_at =
                now + (quorum.finish_ms as Millis / 2).clamp(REVIEW_INTERVAL_MS, MAX_BACKOFF_MS);
            if !self.request_budget(now, state, job, action, &derivations)? {
                quorum.members.clear();
            }
        }
        self.get_ticket_issuer()
            .update_runs(now, job, &quorum, &priority);
        // An operator that keeps failing may only claim to meet the largest needs.
        if job.is_short_of_operators
            || job.has_run(|run| {
                run.failure_count >= HEDGES_PER_DOUBLING && quorum.contains(run.operator)
            })
        {
            self.relax_needs(job, self.fleet.list_operators());
        }
        if !job.has_run(Run::is_active) {
            job.stage = Stage::Starved;
            job.task = None;
            // An escalated action can become local without a further run.
            if action.status == ActionStatus::Building(Level::Base)
                && self.budget.is_hard
                && self.classify_job(job).is_unbuildable()
            {
                self.budget.suspend_admission(&self.graph, &derivations);
                self.budget.refund_superseded_action(&job.id.action);
                job.has_admission = false;
            }
        }
        if job.is_voting && action.status == ActionStatus::Building(Level::Serial) {
            self.advance_escalation(now, state, job, action, draw, &quorum)?;
        }
        Ok(true)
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
            && !job.has_admission
            && action.status == ActionStatus::Building(Level::Base)
            && derivations
                .iter()
                .all(|id| self.graph.get_vertex(id).is_none())
            && let Some(task) = &job.task
            && self.tasks.has_local_input(state, &task.build.inputs)?
        {
            job.has_admission = self.budget.admit_superseded_action(now, job.id.action);
            job.is_over_budget = !job.has_admission;
            return Ok(job.has_admission);
        }
        Ok(self.budget.resume_admission(now, &self.graph, derivations))
    }

    /// States only the smallest declared needs from now on, if the largest exclude one of `operators`.
    /// Returns whether that is a change.
    fn relax_needs(&self, job: &mut Job, mut operators: impl Iterator<Item = OperatorId>) -> bool {
        let is_change = job.needs == Needs::Largest
            && operators.any(|id| self.get_selector().is_incapable(job, id));
        if is_change {
            job.needs = Needs::Smallest;
            job.task = None;
            job.reselect_at = 0;
        }
        is_change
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
            job.add_samples(
                now,
                action,
                &mut self.estimates,
                &mut self.fleet,
                &mut self.graph,
            );
        }
        // A stricter policy can also return an action from the serial level to the base level.
        if let ActionStatus::Building(level) = action.status
            && level != job.id.level
        {
            self.open_job(state, JobId::new(job.id.action, level))?;
        }
        Ok(())
    }

    /// Ends the serial level or the repeats for good, unless suspensions have left no quorum.
    fn abandon_escalation(&mut self, draw: &Draw) {
        if draw.create_judge().has_enough_operators() {
            self.schedule.abandoned_escalations.push(draw.action);
        }
    }

    /// Moves an escalated action to its next stage if the online operators cannot decide this one.
    fn advance_escalation(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        job: &mut Job,
        action: &Action,
        draw: &Draw,
        quorum: &Quorum,
    ) -> Result {
        // The serial level needs no further base vote, so it waits for no operator that has failed.
        // A few failures among many runs are churn, and must not make a mostly reproducible package local.
        let needs_failing_operator = job.count_failures()
            >= HEDGES_PER_DOUBLING.max(job.runs.len() as u32 / 2)
            && job.has_run(|run| run.failure_count > 0 && quorum.contains(run.operator));
        if job.id.level == Level::Base && (job.is_short_of_operators || needs_failing_operator) {
            self.open_job(state, JobId::new(job.id.action, Level::Serial))?;
            job.reselect_at = now;
        } else if !job.is_short_of_operators {
            job.abandon_at = None;
        } else {
            // An outage is waited out. Only a lack of capable machines ends the level.
            let operator_count = draw.latest_rule.table().operator_count();
            let keys = state.get_registry().get_keys();
            let unseen_operators =
                LazyCell::new(|| self.fleet.list_operators_with_unseen_machines(now, keys));
            let may_vote = |id| {
                self.get_selector().may_be_capable(now, job, id) || unseen_operators.contains(&id)
            };
            // Confirming builds only select a vote, so a level that cannot pass does not wait for them,
            // unless a success could refute `exceeded_capacities`.
            let can_cancel_runs = job.confirms_outputs && job.exceeded_capacities.is_empty();
            let is_hopeless = (job.stage == Stage::Starved || can_cancel_runs)
                && self.fleet.has_majority(operator_count)
                && list_operators(draw)
                    .any(|operator| self.get_selector().is_incapable(job, operator))
                && !Tally::new(action, draw, job.id.level, false, |_| true)
                    .can_pass(draw, may_vote);
            job.abandon_at = is_hopeless.then(|| job.abandon_at.unwrap_or(now + MAX_BACKOFF_MS));
            if job.abandon_at.take_if(|time| *time <= now).is_some() {
                self.abandon_escalation(draw);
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
            let priority = Priority::compute(now, job, &self.graph, &self.fleet, &self.estimates);
            self.admission.assign_flow(job, &priority, &self.fleet);
            job.admitted_at = now;
            job.is_within_share = false;
            self.get_ticket_issuer()
                .update_runs(now, job, &Quorum::default(), &priority);
        }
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
            let task = self.tasks.create_task(state, job.id, action, job.needs)?;
            let requirements = Some(Arc::new(compute_requirements(&task)));
            if std::mem::replace(&mut job.requirements, requirements) != job.requirements {
                job.stop_runs(&mut self.fleet, Run::is_queued);
            }
            let inputs = list_local_inputs(&task, &self.estimates);
            job.local_work_ms = inputs.iter().map(|input| input.work_ms).sum();
            job.local_inputs = inputs.into_iter().take(CONSIDERED_INPUT_COUNT).collect();
            job.hedging.set_fetch_allowance(&task, job.local_work_ms);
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
}
