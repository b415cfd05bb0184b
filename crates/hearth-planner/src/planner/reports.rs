//! Reconciles the planner's runs with what the dispatchers report. Applying a report twice changes
//! nothing, and an outdated one is ignored.

use std::collections::BTreeMap;

use hearth_api::scheduler::{LeaseId, POLL_WAIT_MS, RunResult};
use hearth_core::{KeyIndex, OperatorId};
use hearth_state::Registry;

use super::constants::{GRACE_MS, REVIEW_INTERVAL_MS};
use super::estimates::Estimates;
use super::fleet::Fleet;
use super::hedging::compute_backoff_ms;
use super::job_table::JobTable;
use super::pool::Machine;
use super::restoration::Restoration;
use super::run::{Listing, Run, RunState};
use super::storage::Storage;
use crate::protocol::{JobId, ListedRun, MachineState, NodeIndex, Order, Report, Version};
use crate::{Millis, TICK_INTERVAL_MS};

/// A later quota error follows a download. It counts as a host error, which limits the attempts.
const MAX_QUICK_REFUSAL_MS: Millis = 5_000;

/// A machine's latest report.
#[derive(Debug, Default)]
struct LastReport {
    version: Version,
    jobs: Vec<JobId>,
    finished_leases: Vec<LeaseId>,
    /// It advances by one interval at each review, so a pause of the planner expires no machine.
    age_ms: Millis,
}

#[derive(Debug, Default)]
pub(super) struct Reports {
    machines: BTreeMap<KeyIndex, LastReport>,
    last_departure_at: Millis,
}

impl Reports {
    /// Returns whether the departure is part of an outage. Machines that leave together share a cause,
    /// which says nothing about each of them.
    fn count_departure(&mut self, now: Millis) -> bool {
        now <= std::mem::replace(&mut self.last_departure_at, now) + TICK_INTERVAL_MS
    }

    /// Returns the machines that had time for a poll that times out and for one to another node.
    pub(super) fn list_silent_machines(&mut self) -> Vec<KeyIndex> {
        let keys = self.machines.iter_mut().filter_map(|(key, report)| {
            report.age_ms += REVIEW_INTERVAL_MS;
            (report.age_ms > POLL_WAIT_MS + 2 * GRACE_MS).then_some(*key)
        });
        keys.collect()
    }
}

impl JobTable {
    /// Returns the attempt that the machine has started, and plans its job at the next flush.
    fn edit_started_run(&mut self, id: JobId, key: KeyIndex) -> Option<&mut Run> {
        let is_match = |run: &Run| run.is_started() && run.get_machine() == Some(key);
        let index = self.get_job(&id)?.runs.iter().position(is_match)?;
        Some(&mut self.edit_job(id)?.runs[index])
    }

    /// Makes the operator's queue at `node` and its queued runs agree.
    fn reconcile_queue(
        &mut self,
        fleet: &mut Fleet,
        (node, operator): (NodeIndex, OperatorId),
        last_ticket_id: u64,
        runs: Vec<(JobId, u64)>,
    ) {
        let mut entries = fleet.list_queue_entries(operator);
        entries.retain(|_, entry| entry.node == node);
        for (job, ticket_id) in runs {
            match entries.get(&job) {
                None => fleet.send_order(node, Order::Dequeue { job, operator }),
                Some(entry) if entry.ticket_id == ticket_id => drop(entries.remove(&job)),
                Some(_) => {}
            }
        }
        for (id, entry) in entries {
            if entry.ticket_id <= last_ticket_id
                && let Some(job) = self.reselect_job(id)
            {
                job.get_or_add_run(operator).reset(fleet);
            }
        }
    }

    /// Withdraws the queued runs whose capable machines left their node, so that their jobs select again.
    pub(super) fn withdraw_stranded_runs(&mut self, now: Millis, fleet: &mut Fleet) {
        for operator in fleet.refresh_pools(now) {
            for (id, entry) in fleet.list_queue_entries(operator) {
                let pool = fleet.get_pool(entry.platform, operator);
                let needs = self
                    .get_job(&id)
                    .and_then(|job| job.get_requirements(fleet, operator));
                let can_start = fleet.nodes.contains(&entry.node)
                    && pool.zip(needs).is_some_and(|(pool, needs)| {
                        pool.list_capable_machines(&fleet.machines, &needs)
                            .any(|machine| machine.node == entry.node)
                    });
                if !can_start && let Some(job) = self.reselect_job(id) {
                    let run = job.get_or_add_run(operator);
                    let state = run.get_state();
                    run.stop(fleet);
                    if let RunState::Queued(entry) = state {
                        job.stranded_queued_at.get_or_insert(entry.queued_at);
                    }
                }
            }
        }
    }
}

/// What a report can change.
pub(super) struct Reconciler<'a> {
    /// Whether a run without a job may still get one.
    pub may_lack_jobs: bool,
    pub reports: &'a mut Reports,
    pub jobs: &'a mut JobTable,
    pub fleet: &'a mut Fleet,
    pub estimates: &'a mut Estimates,
    pub storage: &'a mut Storage,
    pub restoration: &'a mut Restoration,
}

impl Reconciler<'_> {
    pub(super) fn apply_report(
        &mut self,
        now: Millis,
        registry: &Registry,
        node: NodeIndex,
        report: Report,
    ) {
        let get_version = |key| self.reports.machines.get(&key).map(|last| last.version);
        match report {
            Report::Machine(key, machine) if get_version(key) < Some(machine.version) => {
                self.reconcile_machine(now, registry, (node, key), &machine);
            }
            Report::Offline(key, version)
                if get_version(key).is_some_and(|last| last <= version) =>
            {
                self.remove_machine(now, key);
            }
            Report::Queue {
                operator,
                last_ticket_id,
                runs,
            } => self
                .jobs
                .reconcile_queue(self.fleet, (node, operator), last_ticket_id, runs),
            Report::WaitingRuns(key, version, runs) if get_version(key) == Some(version) => {
                self.fleet.edit_machine_runs(key, |machine| {
                    machine.waiting_runs = runs.into_iter().collect();
                });
                self.jobs
                    .preempt_resource_holder(now, key, self.fleet, self.estimates);
            }
            Report::Machine(..) | Report::Offline(..) | Report::WaitingRuns(..) => {}
        }
    }

    fn reconcile_machine(
        &mut self,
        now: Millis,
        registry: &Registry,
        (node, key): (NodeIndex, KeyIndex),
        reported: &MachineState,
    ) {
        let Some(builder) = registry.get_keys().get(key.0 as usize) else {
            return;
        };
        let operator = builder.operator;
        let known = self.fleet.get_machine(key);
        let speed = known.map_or_else(|| self.estimates.get_speed(key), |known| known.speed);
        if known.is_none_or(|known| known.node != node || known.offer != *reported.offer) {
            let machine = Machine {
                key,
                operator,
                offer: (*reported.offer).clone(),
                node,
                speed,
                occupants: known.map_or_else(Vec::new, |known| known.occupants.clone()),
                idle_since: known.and_then(|known| known.idle_since),
                refusing_since: known.and_then(|known| known.refusing_since),
                is_paused: known.is_some_and(|known| known.is_paused),
                waiting_runs: BTreeMap::new(),
            };
            self.fleet.insert_machine(now, key, machine);
        }
        self.fleet.update_pause(now, key);
        if reported.speed != speed {
            self.fleet.send_order(node, Order::SetSpeed(key, speed));
        }
        let report = LastReport {
            version: reported.version,
            jobs: reported.runs.iter().map(|run| run.job).collect(),
            finished_leases: reported
                .runs
                .iter()
                .filter_map(|run| run.result.as_ref().map(|_| run.lease))
                .collect(),
            age_ms: 0,
        };
        let previous = self
            .reports
            .machines
            .insert(key, report)
            .unwrap_or_default();
        let is_unchanged = |fleet: &Fleet, listed: &ListedRun| {
            fleet
                .get_machine(key)
                .is_some_and(|machine| machine.has_same_occupant(listed))
        };
        for id in previous.jobs {
            if reported
                .runs
                .iter()
                .any(|each| each.job == id && is_unchanged(self.fleet, each))
            {
                continue;
            }
            let is_listed = |run: &Run| reported.runs.iter().any(|each| run.is_attempt(each));
            let job = self.jobs.get_job(&id);
            if job
                .and_then(|job| job.find_run(operator))
                .is_some_and(|run| !is_listed(run))
                && let Some(run) = self.jobs.edit_started_run(id, key)
            {
                run.unlist(now, self.fleet);
            }
        }
        for listed in &reported.runs {
            if is_unchanged(self.fleet, listed) {
                continue;
            }
            let listing = self.jobs.get_job(&listed.job).map(|job| {
                job.find_run(operator).map_or(Listing::Changed, |run| {
                    // A machine that cannot publish its records keeps listing the attempts that timed out.
                    // A quota error has no backoff, so it can still be listed after a later attempt's.
                    let is_quota_error = listed
                        .result
                        .as_ref()
                        .is_some_and(RunResult::is_quota_error);
                    if (run.timeout_count > 0 || is_quota_error)
                        && !run.is_attempt(listed)
                        && previous.finished_leases.contains(&listed.lease)
                    {
                        Listing::Obsolete
                    } else {
                        run.classify_listing(key, listed)
                    }
                })
            });
            if listing.is_none() && self.may_lack_jobs {
                continue;
            }
            match listing.unwrap_or(Listing::Obsolete) {
                Listing::Changed => drop(self.advance_run(now, key, listed)),
                Listing::Obsolete if listed.result.is_none() => {
                    self.fleet.cancel_lease(key, listed.lease);
                }
                Listing::Known | Listing::Obsolete => {}
            }
        }
        self.fleet.edit_machine_runs(key, |machine| {
            machine.waiting_runs.clear();
            machine.idle_since =
                (machine.count_idle_slots() > 0).then(|| machine.idle_since.unwrap_or(now));
        });
    }

    pub(super) fn remove_machine(&mut self, now: Millis, key: KeyIndex) {
        let is_outage = self.reports.count_departure(now);
        if let Some(machine) = self.fleet.remove_machine(now, key).filter(|_| is_outage) {
            self.fleet.outage_times.insert(machine.operator, now);
        }
        for id in self.reports.machines.remove(&key).unwrap_or_default().jobs {
            match self.jobs.edit_started_run(id, key) {
                Some(run) if run.is_running() => {
                    run.reset(self.fleet);
                    if !is_outage {
                        self.estimates.add_exposure(now - run.times.leased_at, true);
                        run.failure_count += 1;
                    }
                    self.jobs.reselect_job(id);
                }
                Some(run) => run.unlist(now, self.fleet),
                None => {}
            }
        }
    }

    fn advance_run(&mut self, now: Millis, key: KeyIndex, listed: &ListedRun) -> Option<()> {
        let machine = self.fleet.get_machine(key)?;
        let job = self.jobs.edit_job(listed.job)?;
        let operator = machine.operator;
        let speed = machine.speed;
        let capacity = machine.offer.capacity;
        let threshold = self.fleet.platforms[job.platform].threshold.max(1);
        let local_inputs = job.payload.local_inputs.clone();
        let run = job.get_or_add_run(operator);
        let is_planned = run.is_active();
        run.start(now, self.fleet, (key, speed), listed);
        run.capacity = capacity;
        // Without a ticket, an error affects only its own operator's run.
        let has_ticket = run.has_ticket;
        if listed.build_ms.is_none() {
            let copies = &mut self.fleet.local_copies;
            run.times.local_ms = copies.add_run(now, operator, (key, speed), &local_inputs);
        }
        let error = match &listed.result {
            None => {
                let run = *run;
                job.update_occupant(&run, self.fleet);
                None
            }
            Some(RunResult::Completed(outcome)) => {
                run.complete(now, self.fleet, listed.build_ms.unwrap_or(0));
                self.estimates
                    .add_exposure(now - run.times.leased_at, false);
                // The log appends nothing for a repeated record, as when a lost output is rebuilt.
                if run.is_repeat {
                    job.reselect_at = 0;
                } else if !job.purpose.is_vote() {
                    self.restoration
                        .count_outcome(now, job, operator, outcome, self.fleet);
                    job.reselect_at = 0;
                }
                None
            }
            Some(RunResult::InputUnavailable(blob)) => {
                if has_ticket {
                    self.storage.forget_blob(blob);
                    job.payload.task = None;
                }
                Some(format!("no source has input {blob}"))
            }
            Some(RunResult::LimitExceeded(message)) => {
                run.exceeded_limit = Some((capacity, now));
                Some(message.clone())
            }
            Some(RunResult::HostError(message) | RunResult::LocalInputFailed(message)) => {
                Some(message.clone())
            }
            Some(RunResult::Cancelled) => Some("the builder dropped the run".to_owned()),
        };
        if !is_planned || error.is_some() {
            job.reselect_at = 0;
        }
        job.failures.last_error = Some(error?);
        let run = job.get_or_add_run(operator);
        let age_ms = run
            .is_started()
            .then(|| now.saturating_sub(run.times.leased_at));
        run.fail(now, self.fleet);
        run.has_ticket = false;
        // It says nothing about other machines, so a quick one demotes no job, and only its repetition has a backoff.
        if listed
            .result
            .as_ref()
            .is_some_and(RunResult::is_quota_error)
        {
            let previous = job.failures.quota_error_times.insert((operator, key), now);
            if age_ms.is_none_or(|age_ms| age_ms <= MAX_QUICK_REFUSAL_MS) {
                if previous.is_none() {
                    job.get_or_add_run(operator).reset(self.fleet);
                }
                return None;
            }
        }
        if !has_ticket {
            return None;
        }
        let run = job.get_or_add_run(operator);
        let is_local_failure = matches!(listed.result, Some(RunResult::LocalInputFailed(_)));
        run.local_failure_count += u32::from(is_local_failure);
        job.failures.has_exceeded_limit |=
            matches!(listed.result, Some(RunResult::LimitExceeded(_)));
        if is_local_failure || matches!(listed.result, Some(RunResult::HostError(_))) {
            job.failures.host_error_count += 1;
            *job.failures.machine_error_counts.entry(key).or_default() += 1;
            job.failures.max_host_error_ms =
                job.failures.max_host_error_ms.max(age_ms.unwrap_or(0));
        }
        // Once a whole quorum has failed, the cause is probably the action and not its operators.
        let earlier_round_count = (job.count_failures() / threshold).checked_sub(1)?;
        job.hedging.retry_at =
            (now + compute_backoff_ms(earlier_round_count)).max(job.hedging.retry_at);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_machines_going_offline_at_once_are_an_outage_and_steady_churn_is_not() {
        let mut reports = Reports::default();
        assert!(!(1..100).any(|second| reports.count_departure(1_000 * second)));
        let outage_count = (0..100).filter(|index| reports.count_departure(100_000 + 30 * index));
        assert_eq!(outage_count.count(), 99);
    }
}
