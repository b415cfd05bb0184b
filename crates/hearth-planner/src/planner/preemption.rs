//! Bounded preemption.
//!
//! A run can take the slot of an idle-class run, of a young bulk run, or of an overdue or waiting run. Each
//! preemption doubles the victim's *interval*: the age up to which its next protected attempt keeps
//! its slot. Work that a release needs and that is not demoted is always protected for its interval.
//! Any other work is protected only by a [`super::reservation`], which its flow pays for.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hearth_api::scheduler::RunPhase;
use hearth_core::{KeyIndex, OperatorId, Resources};

use super::constants::{
    FIRST_BUILD_INTERVAL_MS, GRACE_MS, MAX_BACKOFF_MS, MAX_SCANNED_MACHINE_COUNT,
    MAX_SCANNED_WAITER_COUNT, MAX_VICTIM_AGE_FACTOR, OVERDUE_FACTOR, PREEMPTION_CHARGE_FACTOR,
    PREEMPTIONS_PER_SLOT, RETRY_INTERVAL_MS,
};
use super::estimates::Estimates;
use super::fleet::{Fleet, PlatformIndex};
use super::graph::ReleaseIndex;
use super::hedging::double_duration;
use super::job::Job;
use super::job_table::JobTable;
use super::pool::{Machine, Occupant, Pool, Request};
use super::run::{Run, RunState};
use crate::Millis;
use crate::protocol::{Class, JobId, Requirements};

/// What decides whether a running run can be preempted, apart from its class.
#[derive(Debug, Clone, Copy)]
pub(super) struct Tenure {
    pub protected_until: Millis,
    /// Whether the run is overdue, or its job is stalled.
    pub is_overdue: bool,
    pub is_suspended: bool,
    /// Since when no mirror has confirmed an input, if the run is still fetching.
    pub missing_input_since: Option<Millis>,
    pub release: Option<ReleaseIndex>,
}

/// The release for which a young run was preempted, and until when that counts.
type PreemptionCharge = (Option<ReleaseIndex>, Millis);

/// Bounds the work that small releases waste in each pool.
#[derive(Debug, Default)]
pub(super) struct PreemptionCharges(BTreeMap<(PlatformIndex, OperatorId), Vec<PreemptionCharge>>);

impl PreemptionCharges {
    /// Notes that a run of `job` takes the slot of `victim`.
    pub(super) fn add_charge(&mut self, now: Millis, job: &Job, victim: &Run) {
        let lost_ms = now - victim.times.leased_at;
        let charge = (job.release, now + PREEMPTION_CHARGE_FACTOR * lost_ms);
        let charges = self.0.entry((job.platform, victim.operator)).or_default();
        charges.retain(|(_, expires_at)| now < *expires_at);
        charges.extend((victim.class != Class::Idle).then_some(charge));
    }

    /// Whether `job` may preempt a young run in `pool`, which is that of `operator`.
    pub(super) fn is_below_limit(
        &self,
        now: Millis,
        job: &Job,
        operator: OperatorId,
        pool: &Pool,
    ) -> bool {
        let charges = self
            .0
            .get(&(job.platform, operator))
            .into_iter()
            .flatten()
            .filter(|(release, expires_at)| *release != job.release && now < *expires_at);
        charges.count() < PREEMPTIONS_PER_SLOT * pool.slot_count as usize
    }
}

impl Request<'_> {
    /// Whether a new run takes the slot of `occupant` at once.
    pub(super) fn can_preempt(&self, occupant: &Occupant, has_free_slot: bool) -> bool {
        let age_ms = (self.now - occupant.times.leased_at) as f32;
        let is_young = age_ms <= MAX_VICTIM_AGE_FACTOR * self.mean_work_ms;
        match (self.class, occupant.class) {
            _ if self.max_queue_ms.is_finite() => false,
            _ if self.now < occupant.tenure.protected_until => false,
            _ if age_ms < self.min_victim_age_ms as f32 => false,
            (Class::Express | Class::Urgent, Class::Idle) => true,
            (Class::Reserved | Class::Bulk, Class::Idle) => !has_free_slot,
            (Class::Express, Class::Urgent | Class::Bulk) => {
                !has_free_slot && is_young && self.can_preempt_young_runs
            }
            _ => false,
        }
    }
}

/// A run that waits for a slot or for resources.
#[derive(Debug, Clone, Copy)]
pub(super) struct Preemptor {
    class: Class,
    /// An overdue run of this release may be a long build that the release waits for, and is no victim.
    pub release: Option<ReleaseIndex>,
    waiting_since: Millis,
    /// In the idle class, the job must be expected to finish, or hung builds would preempt each other.
    can_preempt_overdue_runs: bool,
    is_suspended: bool,
}

/// A run to preempt. The earliest comes first, and then the youngest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Victim {
    pub preempt_at: Millis,
    leased_at: Reverse<Millis>,
    pub job: JobId,
}

impl Victim {
    fn new(occupant: &Occupant, preempt_at: Millis) -> Self {
        Self {
            preempt_at,
            leased_at: Reverse(occupant.times.leased_at),
            job: occupant.job,
        }
    }
}

impl Preemptor {
    fn has_same_release(&self, occupant: &Occupant) -> bool {
        self.release.is_some() && occupant.tenure.release == self.release
    }

    /// Returns the first victim if each of `occupants` is overdue, or of the idle class while
    /// `self.class` is another.
    fn find_overdue_victim<'a>(
        &self,
        occupants: impl Iterator<Item = &'a Occupant>,
    ) -> Option<Victim> {
        let wait_ms = match self.class {
            _ if !self.can_preempt_overdue_runs => return None,
            Class::Idle => MAX_BACKOFF_MS,
            _ => GRACE_MS,
        };
        let mut first = None;
        for occupant in occupants {
            let tenure = occupant.tenure;
            let is_victim = match occupant.class {
                Class::Idle => tenure.is_overdue || self.class != Class::Idle,
                _ if tenure.is_overdue && self.has_same_release(occupant) => continue,
                _ => tenure.is_overdue,
            };
            if !is_victim {
                return None;
            }
            let preempt_at = tenure.protected_until.max(self.waiting_since + wait_ms);
            let victim = Victim::new(occupant, preempt_at);
            first = Some(first.map_or(victim, |other| victim.min(other)));
        }
        first
    }

    fn check_suspended_run(&self, occupant: &Occupant) -> Option<Victim> {
        let preempt_at = occupant
            .tenure
            .protected_until
            .max(self.waiting_since + GRACE_MS);
        (occupant.tenure.is_suspended && !self.is_suspended)
            .then(|| Victim::new(occupant, preempt_at))
    }

    /// Returns `occupant` if it holds its slot on `machine` only to wait.
    fn check_waiting_run(&self, machine: &Machine, occupant: &Occupant) -> Option<Victim> {
        // A preempted express run would take the slot of a run that makes progress.
        let is_outranked = self.class > Class::Express && occupant.class <= Class::Express;
        if self.class == Class::Idle || is_outranked || self.has_same_release(occupant) {
            return None;
        }
        let waiting_since = match machine.find_waiting_phase(occupant.job) {
            // It would lose its position in the machine's queue, so its protection applies.
            Some(RunPhase::WaitingForResources) => occupant.tenure.protected_until,
            Some(_) => occupant.times.leased_at,
            None => occupant.tenure.missing_input_since?,
        };
        let preempt_at = waiting_since.max(self.waiting_since);
        Some(Victim::new(occupant, preempt_at.saturating_add(GRACE_MS)))
    }
}

impl Pool {
    /// Returns the age below which `job` preempts no run. It is 0 unless `job` has had a host error on
    /// every capable machine and one of them is idle. The busy one may still be the only one that works,
    /// but each further error makes that less likely.
    pub(super) fn compute_min_victim_age_ms(
        &self,
        machines: &[Option<Machine>],
        requirements: &Requirements,
        job: &Job,
    ) -> Millis {
        let mut capable = self
            .list_capable_machines(machines, requirements)
            .filter(|each| each.offer.is_accepting_runs && each.offer.slot_count > 0);
        let min_error_count = capable.clone().try_fold(u32::MAX, |count, each| {
            Some(count.min(*job.machine_error_counts.get(&each.key)?))
        });
        let first_ms = match job.hedging.success_count {
            0 if job.purpose.is_vote() => RETRY_INTERVAL_MS,
            _ => MAX_BACKOFF_MS,
        };
        min_error_count
            .filter(|_| capable.any(|each| each.count_idle_slots() > 0))
            .map_or(0, |count| {
                double_duration(first_ms, (count - 1).saturating_mul(2))
            })
    }

    /// If no slot of a preferred machine is idle, returns the run whose slot `preemptor` may take first.
    pub(super) fn find_blocking_run(
        &self,
        machines: &[Option<Machine>],
        requirements: &Requirements,
        job: &Job,
        preemptor: &Preemptor,
    ) -> Option<Victim> {
        let preferred = self.list_preferred_machines(machines, requirements, &job.failed_machines);
        let list_machines = || preferred.clone();
        let inactive_runs = list_machines()
            .take(MAX_SCANNED_MACHINE_COUNT)
            .flat_map(|machine| {
                machine.occupants.iter().filter_map(|occupant| {
                    preemptor
                        .check_waiting_run(machine, occupant)
                        .or_else(|| preemptor.check_suspended_run(occupant))
                })
            });
        let occupants = list_machines().flat_map(|machine| &machine.occupants);
        let victims = [
            inactive_runs.min(),
            preemptor.find_overdue_victim(occupants),
        ];
        let mut victim = victims
            .into_iter()
            .flatten()
            .min_by_key(|each| each.preempt_at)
            .filter(|_| list_machines().all(|machine| machine.count_idle_slots() == 0))?;
        let min_age_ms = self.compute_min_victim_age_ms(machines, requirements, job);
        victim.preempt_at = victim
            .preempt_at
            .max(victim.leased_at.0.saturating_add(min_age_ms));
        Some(victim)
    }
}

fn has_common_resource(left: Resources, right: Resources) -> bool {
    left.memory_bytes.min(right.memory_bytes) > 0
        || left.disk_bytes.min(right.disk_bytes) > 0
        || left.cpu_count.min(right.cpu_count) > 0
}

impl JobTable {
    /// Preempts a run on the machine `key` whose resources another waits for, by the rule for slots.
    pub(super) fn preempt_resource_holder(
        &mut self,
        now: Millis,
        key: KeyIndex,
        fleet: &mut Fleet,
        estimates: &Estimates,
    ) -> Option<()> {
        let machine = fleet.get_machine(key)?;
        let operator = machine.operator;
        let (waiters, holders): (Vec<&Occupant>, Vec<_>) =
            machine.occupants.iter().partition(|each| {
                machine.find_waiting_phase(each.job) == Some(RunPhase::WaitingForResources)
            });
        let (waiter, victim) =
            waiters
                .iter()
                .take(MAX_SCANNED_WAITER_COUNT)
                .find_map(|waiter| {
                    let (job, needs) =
                        (self.get_job(&waiter.job)?, self.get_resources(waiter.job)?);
                    let run = job.find_run(operator)?;
                    let waiting_since = run.times.leased_at.max(run.last_preemption_at);
                    let mut preemptor = job.create_preemptor(run.class, waiting_since, estimates);
                    let rivals = holders.iter().copied().filter(|holder| {
                        self.get_resources(holder.job)
                            .is_some_and(|other| has_common_resource(needs, other))
                    });
                    let has_timed_out = |holder: &Occupant| {
                        let other = self.get_job(&holder.job)?;
                        let started_at = holder.times.build_started_at?;
                        // The holder loses at most twice the time that this run has waited for it.
                        let timeout_ms = job
                            .get_resource_timeout_ms(other, estimates)
                            .max(waiting_since.saturating_sub(started_at));
                        Some(now >= waiting_since.max(started_at).saturating_add(timeout_ms))
                    };
                    if rivals.clone().all(|each| has_timed_out(each) == Some(true)) {
                        preemptor.release = None;
                    }
                    let suspended_runs = rivals
                        .clone()
                        .filter_map(|each| preemptor.check_suspended_run(each));
                    // A holder of the waiter's release stays, so preempting another may free nothing that it lacks.
                    let has_own_holder =
                        rivals.clone().any(|each| preemptor.has_same_release(each));
                    let overdue_run = preemptor
                        .find_overdue_victim(rivals)
                        .filter(|_| !has_own_holder);
                    let victim = suspended_runs.chain(overdue_run).min()?;
                    (victim.preempt_at <= now).then_some((waiter.job, victim.job))
                })?;
        self.edit_job(waiter)?
            .get_or_add_run(operator)
            .last_preemption_at = now;
        let job = self.reselect_job(victim)?;
        let previous = *job.find_run(operator)?;
        job.preempt_run(now, operator, fleet);
        if job.is_needed()
            && !job.has_known_duration(estimates)
            && job.interval_ms <= FIRST_BUILD_INTERVAL_MS
        {
            job.get_or_add_run(operator).is_demoted = previous.is_demoted;
            job.interval_ms = FIRST_BUILD_INTERVAL_MS;
        }
        Some(())
    }

    fn get_resources(&self, id: JobId) -> Option<Resources> {
        Some(self.get_job(&id)?.requirements.as_ref()?.resources)
    }
}

impl Job {
    /// Returns the interval that follows an attempt of `age_ms`.
    pub(super) fn compute_interval_ms(&self, age_ms: Millis) -> Millis {
        let doubled_ms = age_ms
            .max(self.work_ms as Millis)
            .max(GRACE_MS)
            .saturating_mul(2);
        self.interval_ms.max(doubled_ms)
    }

    /// Stops the operator's run for the sake of other work.
    pub(super) fn preempt_run(&mut self, now: Millis, operator: OperatorId, fleet: &mut Fleet) {
        let id = self.id;
        let is_stalled = self.is_stalled();
        let run = self.get_or_add_run(operator);
        let machine = run.get_machine().and_then(|key| fleet.get_machine(key));
        let waiting_phase = machine.and_then(|machine| machine.find_waiting_phase(id));
        run.is_demoted |= waiting_phase.is_none() && (is_stalled || run.is_overdue);
        run.stop(fleet);
        if waiting_phase == Some(RunPhase::WaitingForLocalInput) {
            return;
        }
        let run = *run;
        self.interval_ms = self.compute_interval_ms(now - run.times.leased_at);
        // An unprotected attempt that started at once would probably be preempted again.
        if !self.is_protected(&run) {
            self.hedging
                .pause_until(now + self.interval_ms.min(MAX_BACKOFF_MS));
        }
    }

    /// Whether a new attempt of `run` is protected without a reservation.
    pub(super) fn is_protected(&self, run: &Run) -> bool {
        self.is_needed() && !self.is_over_budget && !run.is_demoted && !self.is_demoted()
    }

    /// Whether the job does not seem to hang, and its build is known to end.
    pub(super) fn is_expected_to_finish(&self, estimates: &Estimates) -> bool {
        !self.is_demoted() && (self.hedging.answer_count > 0 || self.has_known_duration(estimates))
    }

    /// Returns the least time that a run waits for the resources of an overdue run of its own release.
    /// It is long without a known duration, because every long first build is overdue.
    fn get_resource_timeout_ms(&self, holder: &Job, estimates: &Estimates) -> Millis {
        let [own_ms, holder_ms] = [self, holder]
            .map(|job| Some((OVERDUE_FACTOR * estimates.get_known_work(job.prior)?) as Millis));
        own_ms
            .unwrap_or(RETRY_INTERVAL_MS)
            .max(MAX_BACKOFF_MS)
            .max(holder_ms.unwrap_or(0))
    }

    pub(super) fn create_preemptor(
        &self,
        class: Class,
        waiting_since: Millis,
        estimates: &Estimates,
    ) -> Preemptor {
        Preemptor {
            class,
            release: self.release.filter(|_| self.rebuild_index.is_none()),
            waiting_since,
            can_preempt_overdue_runs: class != Class::Idle || self.is_expected_to_finish(estimates),
            is_suspended: self.is_suspended(),
        }
    }

    /// Whether the job may hang and no release needs it. Outside its reservations it then queues no
    /// run behind another, and yields its slots to any other job.
    pub(super) fn is_suspended(&self) -> bool {
        !self.is_needed() && self.is_stalled()
    }

    pub(super) fn suspend_runs(&mut self, now: Millis, fleet: &mut Fleet) {
        let is_blocked = |run: &Run| matches!(run.get_state(), RunState::Queued(entry) if now >= entry.queued_at + GRACE_MS);
        self.stop_runs(fleet, |run| is_blocked(run) && !run.is_reserved);
    }

    /// Tells `fleet` how the operator's run occupies its slot, if it is running.
    pub(super) fn update_occupant(&self, run: &Run, fleet: &mut Fleet) {
        if let Some(machine) = run.get_machine().filter(|_| run.is_running()) {
            let is_overdue = run.is_overdue || self.is_stalled();
            // The release for which the attempt was protected may have been superseded since.
            let protected_ms =
                run.protected_ms * Millis::from(run.is_reserved || !self.is_suspended());
            let min_duration_ms = protected_ms * Millis::from(is_overdue);
            let occupant = Occupant {
                job: self.id,
                class: run.class,
                times: run.times,
                expected_ms: (self.work_ms / run.speed).max(min_duration_ms as f32),
                tenure: Tenure {
                    protected_until: run.times.leased_at.saturating_add(protected_ms),
                    is_overdue,
                    is_suspended: self.is_suspended(),
                    missing_input_since: self
                        .missing_input_since
                        .filter(|_| run.times.build_started_at.is_none()),
                    release: self.release,
                },
            };
            fleet.set_occupant(machine, self.id, Some(occupant));
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, Level};

    use super::*;

    #[test]
    fn an_overdue_run_of_the_same_release_protects_no_run_of_another() {
        let occupants = [0, 1].map(|release: u8| Occupant {
            job: JobId::new(ActionId([release; 32]), Level::Base),
            class: Class::Bulk,
            times: Default::default(),
            expected_ms: 1.0,
            tenure: Tenure {
                protected_until: 0,
                is_overdue: true,
                is_suspended: false,
                missing_input_since: None,
                release: Some(release.into()),
            },
        });
        let preemptor = Preemptor {
            class: Class::Bulk,
            release: Some(0),
            waiting_since: 0,
            can_preempt_overdue_runs: true,
            is_suspended: false,
        };
        let victim = preemptor.find_overdue_victim(occupants.iter());
        assert_eq!(victim.map(|victim| victim.job), Some(occupants[1].job));
    }
}
