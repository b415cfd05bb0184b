//! Bounded preemption.
//!
//! A run can take the slot of an idle-class run, of a young bulk run, or of an overdue run. Each
//! preemption doubles the victim's *interval*: the age up to which its next protected attempt keeps
//! its slot. Work that a release needs and that is not demoted is always protected for its interval.
//! Any other work is protected only by a [`super::reservation`], which its flow pays for.

use std::cmp::Reverse;

use hearth_core::OperatorId;

use super::constants::{GRACE_MS, MAX_BACKOFF_MS, MAX_VICTIM_AGE_FACTOR};
use super::estimates::Estimates;
use super::fleet::Fleet;
use super::graph::ReleaseIndex;
use super::job::Job;
use super::pool::{Machine, Occupant, Pool, Request};
use super::run::Run;
use crate::Millis;
use crate::protocol::{Class, JobId, Requirements};

/// What decides whether a running run can be preempted, apart from its class.
#[derive(Debug, Clone, Copy)]
pub(super) struct Tenure {
    pub protected_until: Millis,
    /// Whether the run is overdue, or its job is stalled.
    pub is_overdue: bool,
    pub release: Option<ReleaseIndex>,
}

impl Request<'_> {
    /// Whether a new run takes the slot of `occupant` at once.
    pub(super) fn can_preempt(&self, occupant: &Occupant, has_free_slot: bool) -> bool {
        let age_ms = (self.now - occupant.times.leased_at) as f32;
        let is_young = age_ms <= MAX_VICTIM_AGE_FACTOR * self.mean_work_ms;
        match (self.class, occupant.class) {
            _ if self.max_queue_ms.is_finite() => false,
            _ if self.now < occupant.tenure.protected_until => false,
            (Class::Express | Class::Urgent, Class::Idle) => true,
            (Class::Reserved | Class::Bulk, Class::Idle) => !has_free_slot,
            (Class::Express, Class::Urgent | Class::Bulk) => !has_free_slot && is_young,
            _ => false,
        }
    }
}

impl Pool {
    /// If every capable slot has an overdue run, or an idle-class run while `own_class` is another,
    /// returns the one that a run of `release`, queued at `queued_at`, may preempt first, and when. An
    /// overdue run of the same release may be a long build that the release waits for, so only a
    /// reserved run, which passes `None`, preempts it.
    pub(super) fn find_blocking_run(
        &self,
        machines: &[Option<Machine>],
        requirements: &Requirements,
        (own_class, release): (Class, Option<ReleaseIndex>),
        queued_at: Millis,
    ) -> Option<(Millis, JobId)> {
        let wait_ms = match own_class {
            Class::Idle => MAX_BACKOFF_MS,
            _ => GRACE_MS,
        };
        let mut first = None;
        for machine in self.list_capable_machines(machines, requirements) {
            if machine.count_idle_slots() > 0 {
                return None;
            }
            for &Occupant {
                job,
                class,
                times,
                tenure,
                ..
            } in &machine.occupants
            {
                let is_same_release = release.is_some() && tenure.release == release;
                let is_victim = match class {
                    Class::Idle => tenure.is_overdue || own_class != Class::Idle,
                    _ if tenure.is_overdue && is_same_release => continue,
                    _ => tenure.is_overdue,
                };
                if !is_victim {
                    return None;
                }
                let preempt_at = tenure.protected_until.max(queued_at + wait_ms);
                let victim = (preempt_at, Reverse(times.leased_at), job);
                first = Some(first.map_or(victim, |other| victim.min(other)));
            }
        }
        first.map(|(preempt_at, _, job)| (preempt_at, job))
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
        let is_stalled = self.is_stalled();
        let run = self.get_or_add_run(operator);
        run.is_demoted |= is_stalled || run.is_overdue;
        run.stop(fleet);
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

    /// Whether a queued run of `class` takes the slot of a blocking run. In the idle class, the job
    /// must be expected to finish, or hung builds would preempt each other.
    pub(super) fn can_unblock(&self, class: Class, estimates: &Estimates) -> bool {
        let can_finish = self.hedging.answer_count > 0 || self.has_known_duration(estimates);
        class != Class::Idle || (!self.is_demoted() && can_finish)
    }

    /// Whether the job may hang and no release needs it. It then runs only in its reservations.
    pub(super) fn is_suspended(&self) -> bool {
        !self.is_needed() && self.is_stalled()
    }

    pub(super) fn suspend_runs(&mut self, now: Millis, fleet: &mut Fleet) {
        for run in self.runs.clone() {
            if run.is_running() && now >= run.get_protected_until() {
                self.preempt_run(now, run.operator, fleet);
            }
        }
        self.stop_runs(fleet, |run| run.is_queued() && !run.is_reserved);
    }

    /// Tells `fleet` how the operator's run occupies its slot, if it is running.
    pub(super) fn update_occupant(&self, run: &Run, fleet: &mut Fleet) {
        if let Some(machine) = run.get_machine().filter(|_| run.is_running()) {
            let is_overdue = run.is_overdue || self.is_stalled();
            let min_duration_ms = run.protected_ms * Millis::from(is_overdue);
            let occupant = Occupant {
                job: self.id,
                class: run.class,
                times: run.times,
                expected_ms: (self.work_ms / run.speed).max(min_duration_ms as f32),
                tenure: Tenure {
                    protected_until: run.get_protected_until(),
                    is_overdue,
                    release: self.release,
                },
            };
            fleet.set_occupant(machine, self.id, Some(occupant));
        }
    }
}
