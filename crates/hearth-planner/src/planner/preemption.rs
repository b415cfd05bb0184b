//! Bounded preemption. [`super::victim`] chooses the run.
//!
//! Each preemption doubles the victim's *interval*: the age up to which its next protected attempt keeps
//! its slot. Work that a release needs and that is not demoted is always protected for its interval.
//! Any other work is protected only by a [`super::reservation`], which its flow pays for.

use std::collections::BTreeMap;

use hearth_api::scheduler::RunPhase;
use hearth_core::{KeyIndex, OperatorId, Resources};

use super::constants::{
    FIRST_BUILD_INTERVAL_MS, GRACE_MS, MAX_BACKOFF_MS, MAX_SCANNED_WAITER_COUNT,
    MAX_VICTIM_AGE_FACTOR, OVERDUE_FACTOR, PREEMPTION_CHARGE_FACTOR, PREEMPTIONS_PER_SLOT,
    RETRY_INTERVAL_MS,
};
use super::cost::Selector;
use super::estimates::Estimates;
use super::fleet::{Fleet, PlatformIndex};
use super::graph::ReleaseIndex;
use super::hedging::double_duration;
use super::job::Job;
use super::job_table::JobTable;
use super::pool::{Machine, Occupant, Pool};
use super::run::Run;
use super::victim::{Preemptor, Rank, Tenure, Victim};
use crate::Millis;
use crate::protocol::{Class, JobId, Requirements};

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
        charges.push(charge);
    }

    /// Counts the charges of other releases than that of `job` in the pool of `operator`.
    pub(super) fn count_others(&self, now: Millis, job: &Job, operator: OperatorId) -> usize {
        let charges = self
            .0
            .get(&(job.platform, operator))
            .into_iter()
            .flatten()
            .filter(|(release, expires_at)| *release != job.release && now < *expires_at);
        charges.count()
    }

    /// Whether `job` may preempt a young run in `pool`, which is that of `operator`. A promoted job does so
    /// only for an isolated release, since a stream of them would preempt without a break.
    fn is_below_limit(&self, now: Millis, job: &Job, operator: OperatorId, pool: &Pool) -> bool {
        let count = self.count_others(now, job, operator);
        count < PREEMPTIONS_PER_SLOT * pool.slot_count as usize
            && !(job.share.is_promoted && count > 0)
    }
}

impl Pool {
    /// Returns the age below which `job` preempts no run. It is 0 unless `job` has had a host error on
    /// every capable machine and one of them is idle. The busy one may still be the only one that works,
    /// but each further error makes that less likely.
    fn compute_min_victim_age_ms(
        &self,
        machines: &[Option<Machine>],
        requirements: &Requirements,
        job: &Job,
    ) -> Millis {
        if job.failures.machine_error_counts.is_empty() {
            return 0;
        }
        let mut capable = self
            .list_capable_machines(machines, requirements)
            .filter(|each| each.offer.is_accepting_runs && each.offer.slot_count > 0);
        let min_error_count = capable.clone().try_fold(u32::MAX, |count, each| {
            Some(count.min(*job.failures.machine_error_counts.get(&each.key)?))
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
}

impl Selector<'_> {
    /// Returns the run whose slot the operator's run of `class` may take first, unless a slot is free for it.
    /// Without a ticket, it has waited since `queued_at`.
    pub(super) fn find_victim(
        &self,
        now: Millis,
        job: &Job,
        (operator, requirements): (OperatorId, &Requirements),
        class: Class,
        queued_at: Millis,
    ) -> Option<Victim> {
        let Self { fleet, estimates } = self;
        let pool = fleet.get_pool(job.platform, operator)?;
        // Scanning the pools of a saturated fleet would take a fifth of the planner's time.
        if Rank::from(class) < Rank::Express && !fleet.may_have_yielding_run(operator, pool) {
            return None;
        }
        let machines = pool.list_preferred_machines(
            &fleet.machines,
            requirements,
            &job.failures.failed_machines,
        );
        let has_idle_slot = pool.idle_slot_count > 0
            && machines
                .clone()
                .any(|machine| machine.count_idle_slots() > 0);
        if has_idle_slot && pool.backlog.sum_through(class).0 < pool.idle_slot_count {
            return None;
        }
        let run = job.find_run(operator);
        let entry = run.and_then(Run::get_queue_entry);
        // A timeout starts once no slot is idle.
        let waiting_since = if has_idle_slot {
            now
        } else {
            entry.map_or(queued_at, |entry| entry.queued_at)
        };
        let mut preemptor = job.create_preemptor(class, waiting_since, estimates);
        preemptor
            .release
            .take_if(|_| run.is_some_and(|run| run.is_reserved));
        preemptor.is_new = entry.is_none_or(|entry| class < entry.class);
        preemptor.min_victim_age_ms =
            pool.compute_min_victim_age_ms(&fleet.machines, requirements, job);
        if class == Class::Express
            && fleet
                .preemption_charges
                .is_below_limit(now, job, operator, pool)
        {
            let max_age_ms = MAX_VICTIM_AGE_FACTOR * estimates.get_mean_work();
            preemptor.min_lease_time = now.saturating_sub(max_age_ms as Millis);
        }
        // The other runs of a promoted job's release may have started as bulk runs.
        preemptor.find_victim(now, machines, |occupant| {
            !job.share.is_promoted
                || occupant.class == Class::Idle
                || !preemptor.has_same_release(occupant)
        })
    }
}

fn has_common_resource(left: Resources, right: Resources) -> bool {
    left.memory_bytes.min(right.memory_bytes) > 0
        || left.disk_bytes.min(right.disk_bytes) > 0
        || left.cpu_count.min(right.cpu_count) > 0
}

impl JobTable {
    /// Returns the run on `machine` whose resources `waiter` may take now, by the rule for slots.
    fn find_resource_victim(
        &self,
        now: Millis,
        machine: &Machine,
        waiter: JobId,
        estimates: &Estimates,
    ) -> Option<JobId> {
        let job = self.get_job(&waiter)?;
        let needs = self.get_resources(waiter)?;
        let run = job.find_run(machine.operator)?;
        let waiting_since = run.times.leased_at.max(run.last_preemption_at);
        let mut preemptor = job.create_preemptor(run.class, waiting_since, estimates);
        let is_rival = |occupant: &Occupant| {
            !machine.is_waiting_for_resources(occupant.job)
                && self
                    .get_resources(occupant.job)
                    .is_some_and(|other| has_common_resource(needs, other))
        };
        let mut rivals = machine.occupants.iter().filter(|each| is_rival(each));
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
        // While one holder stays, preempting another may free nothing that the waiter lacks.
        if rivals.any(|each| preemptor.has_same_release(each) || preemptor.can_wait_for(each)) {
            preemptor.rank = preemptor.rank.min(Rank::Overdue);
        }
        let victim = preemptor.find_victim(now, [machine].into_iter(), is_rival)?;
        (victim.preempt_at <= now).then_some(victim.job)
    }

    /// Preempts a run on the machine `key` whose resources another waits for.
    pub(super) fn preempt_resource_holder(
        &mut self,
        now: Millis,
        key: KeyIndex,
        fleet: &mut Fleet,
        estimates: &Estimates,
    ) -> Option<()> {
        let machine = fleet.get_machine(key)?;
        let operator = machine.operator;
        let (waiter, victim) = machine
            .occupants
            .iter()
            .map(|occupant| occupant.job)
            .filter(|id| machine.is_waiting_for_resources(*id))
            .take(MAX_SCANNED_WAITER_COUNT)
            .find_map(|id| Some((id, self.find_resource_victim(now, machine, id, estimates)?)))?;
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
        Some(self.get_job(&id)?.payload.requirements.as_ref()?.resources)
    }
}

impl Job {
    /// Returns the interval that follows an attempt of `age_ms`.
    pub(super) fn compute_interval_ms(&self, age_ms: Millis) -> Millis {
        // Without a build time, `work_ms` is a mean, which one long build of another release may dominate.
        let mut work_ms = self.work_ms;
        if !self.prior.is_package_measured() && self.measure_work().is_none() {
            work_ms = work_ms.min(self.prior.release_work_ms.max(MAX_BACKOFF_MS as f32));
        }
        let doubled_ms = age_ms
            .max(work_ms as Millis)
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
            self.pause_for_interval(now);
        }
    }

    pub(super) fn pause_for_interval(&mut self, now: Millis) {
        self.hedging
            .pause_until(now + self.interval_ms.min(MAX_BACKOFF_MS));
    }

    /// Whether a new attempt of `run` is protected without a reservation.
    pub(super) fn is_protected(&self, run: &Run) -> bool {
        self.is_needed() && !self.budget.is_over_budget && !run.is_demoted && !self.is_demoted()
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

    /// Returns a queued run that preempts no run that makes progress, except background work.
    fn create_preemptor(
        &self,
        class: Class,
        waiting_since: Millis,
        estimates: &Estimates,
    ) -> Preemptor {
        Preemptor {
            rank: match class {
                Class::Idle if self.is_suspended() => Rank::Suspended,
                Class::Idle if !self.is_expected_to_finish(estimates) => Rank::Overdue,
                _ => class.into(),
            },
            release: self.release.filter(|_| self.rebuild_index.is_none()),
            waiting_since,
            is_new: false,
            min_lease_time: Millis::MAX,
            min_victim_age_ms: 0,
        }
    }

    /// Whether the job may hang and no release needs it. Outside its reservations it then queues no
    /// run behind another, and yields its slots to any other job.
    pub(super) fn is_suspended(&self) -> bool {
        !self.is_needed() && self.is_stalled()
    }

    pub(super) fn suspend_runs(&mut self, now: Millis, fleet: &mut Fleet) {
        let is_blocked = |run: &Run| {
            run.get_queue_entry()
                .is_some_and(|entry| now >= entry.queued_at + GRACE_MS)
        };
        self.stop_runs(fleet, |run| is_blocked(run) && !run.is_reserved);
    }

    /// Tells `fleet` how the operator's run occupies its slot, if it is running.
    pub(super) fn update_occupant(&self, run: &Run, fleet: &mut Fleet) {
        if let Some((machine, lease)) = run.get_lease().filter(|_| run.is_running()) {
            let is_overdue = run.is_overdue || self.is_stalled();
            // The release for which the attempt was protected may have been superseded since.
            let protected_ms =
                run.protected_ms * Millis::from(run.is_reserved || !self.is_suspended());
            let min_duration_ms = protected_ms * Millis::from(is_overdue);
            let rank = if self.is_suspended() {
                Rank::Suspended
            } else if is_overdue {
                Rank::Overdue
            } else {
                run.class.into()
            };
            let occupant = Occupant {
                job: self.id,
                lease,
                class: run.class,
                times: run.times,
                expected_ms: (self.work_ms / run.speed).max(min_duration_ms as f32),
                tenure: Tenure {
                    protected_until: run.times.leased_at.saturating_add(protected_ms),
                    rank,
                    missing_input_since: self
                        .payload
                        .missing_input_since
                        .filter(|_| run.times.build_started_at.is_none()),
                    release: self.release,
                },
            };
            fleet.set_occupant(machine, self.id, Some(occupant));
        }
    }
}
