//! Which run loses its slot or its resources to another. A run preempts only one of a lower [`Rank`].

use std::cmp::Reverse;

use hearth_api::scheduler::RunPhase;

use super::constants::{GRACE_MS, MAX_BACKOFF_MS, MAX_SCANNED_MACHINE_COUNT};
use super::graph::ReleaseIndex;
use super::pool::{Machine, Occupant};
use crate::Millis;
use crate::protocol::{Class, JobId};

/// The priority of a run for a slot, the lowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It may hang, and no release needs it.
    Suspended,
    /// It may hang.
    Overdue,
    Background,
    Bulk,
    Express,
}

impl From<Class> for Rank {
    fn from(class: Class) -> Self {
        match class {
            Class::Reserved | Class::Express => Self::Express,
            Class::Urgent | Class::Bulk => Self::Bulk,
            Class::Idle => Self::Background,
        }
    }
}

/// What decides whether a running run can be preempted.
#[derive(Debug, Clone, Copy)]
pub(super) struct Tenure {
    pub rank: Rank,
    pub protected_until: Millis,
    /// Since when no mirror has confirmed an input, if the run is still fetching.
    pub missing_input_since: Option<Millis>,
    pub release: Option<ReleaseIndex>,
}

/// A run that waits for a slot or for resources.
#[derive(Debug, Clone, Copy)]
pub(super) struct Preemptor {
    pub rank: Rank,
    /// The release waits for its own runs too, so only those of [`Class::Idle`] are victims.
    pub release: Option<ReleaseIndex>,
    pub waiting_since: Millis,
    /// Whether it is not queued yet. A queued run may already have freed a slot.
    pub is_new: bool,
    /// It may preempt a run that makes progress if that got its slot at this time or later.
    pub min_lease_time: Millis,
    /// It preempts no younger run.
    pub min_victim_age_ms: Millis,
}

/// A run to preempt. The least is the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Victim {
    pub preempt_at: Millis,
    rank: Rank,
    /// The index of its machine, the fastest first, if the preemptor need not wait. Otherwise `None`.
    pub machine_index: Option<usize>,
    leased_at: Reverse<Millis>,
    pub job: JobId,
    /// Whether the preemption counts toward its operator's limit.
    pub is_charged: bool,
}

impl Preemptor {
    pub(super) fn has_same_release(&self, occupant: &Occupant) -> bool {
        self.release.is_some() && occupant.tenure.release == self.release
    }

    /// Whether `occupant` is expected to end, so that waiting for it is better than to preempt an overdue run.
    pub(super) fn can_wait_for(&self, occupant: &Occupant) -> bool {
        occupant.tenure.rank >= self.rank.clamp(Rank::Background, Rank::Bulk)
    }

    /// Returns since when `occupant` has held its slot only to wait. It then also yields to an equal rank.
    fn find_wait_start(&self, machine: &Machine, occupant: &Occupant) -> Option<Millis> {
        let tenure = &occupant.tenure;
        let waiting_since = match machine.find_waiting_phase(occupant.job) {
            // It would lose its position in the machine's queue, so its protection applies.
            Some(RunPhase::WaitingForResources) => tenure.protected_until,
            Some(_) => occupant.times.leased_at,
            None => tenure.missing_input_since?,
        };
        let min_rank = Rank::from(occupant.class).max(Rank::Bulk);
        (self.rank >= min_rank && !self.has_same_release(occupant)).then_some(waiting_since)
    }

    /// Returns when `occupant` may be preempted. With `can_wait`, another run will free a slot.
    fn check_occupant(
        &self,
        now: Millis,
        (machine_index, machine): (usize, &Machine),
        occupant: &Occupant,
        can_wait: bool,
    ) -> Option<Victim> {
        let Tenure {
            rank,
            protected_until,
            ..
        } = occupant.tenure;
        let leased_at = occupant.times.leased_at;
        let is_idle = occupant.class == Class::Idle;
        let is_young = Rank::from(occupant.class) == Rank::Bulk && leased_at >= self.min_lease_time;
        let is_cheap = is_young || (is_idle && self.rank > Rank::Background);
        let timeout_ms = match rank {
            _ if rank >= self.rank => None,
            _ if is_cheap => Some(GRACE_MS * Millis::from(!self.is_new)),
            Rank::Suspended => Some(GRACE_MS),
            Rank::Overdue if can_wait || (!is_idle && self.has_same_release(occupant)) => None,
            Rank::Overdue if self.rank == Rank::Background => Some(MAX_BACKOFF_MS),
            Rank::Overdue => Some(GRACE_MS),
            Rank::Background | Rank::Bulk | Rank::Express => None,
        };
        let by_rank =
            timeout_ms.map(|timeout_ms| protected_until.max(self.waiting_since + timeout_ms));
        let by_wait = self
            .find_wait_start(machine, occupant)
            .map(|time| time.max(self.waiting_since).saturating_add(GRACE_MS));
        let preempt_at = by_rank.into_iter().chain(by_wait).min()?;
        Some(Victim {
            preempt_at: preempt_at
                .max(leased_at.saturating_add(self.min_victim_age_ms))
                .max(now),
            rank,
            machine_index: (timeout_ms == Some(0) && protected_until <= now)
                .then_some(machine_index),
            leased_at: Reverse(leased_at),
            job: occupant.job,
            is_charged: is_young && by_rank == Some(preempt_at),
        })
    }

    /// Returns the first victim among the occupants of `machines` for which `is_rival` holds.
    pub(super) fn find_victim<'a>(
        &self,
        now: Millis,
        machines: impl Iterator<Item = &'a Machine> + Clone,
        is_rival: impl Fn(&Occupant) -> bool,
    ) -> Option<Victim> {
        let can_wait = machines
            .clone()
            .flat_map(|machine| &machine.occupants)
            .any(|occupant| is_rival(occupant) && self.can_wait_for(occupant));
        let machine_count = if can_wait {
            MAX_SCANNED_MACHINE_COUNT
        } else {
            usize::MAX
        };
        let victims = machines
            .take(machine_count)
            .enumerate()
            .flat_map(|machine| {
                let rivals = machine
                    .1
                    .occupants
                    .iter()
                    .filter(|occupant| is_rival(occupant));
                rivals.filter_map(move |occupant| {
                    self.check_occupant(now, machine, occupant, can_wait)
                })
            });
        victims.min()
    }
}

#[cfg(test)]
mod tests {
    use hearth_api::scheduler::LeaseId;
    use hearth_core::{ActionId, KeyIndex, Level, OperatorId, Platform};

    use super::*;
    use crate::protocol::Offer;

    /// Returns the index of the victim among bulk runs with these ranks and releases.
    fn find_victim_index(occupants: &[(Rank, ReleaseIndex)]) -> Option<u8> {
        let occupants = (0..)
            .zip(occupants)
            .map(|(index, &(rank, release))| Occupant {
                job: JobId::new(ActionId([index; 32]), Level::Base),
                lease: LeaseId(0),
                class: Class::Bulk,
                times: Default::default(),
                expected_ms: 1.0,
                tenure: Tenure {
                    rank,
                    protected_until: 0,
                    missing_input_since: None,
                    release: Some(release),
                },
            });
        let machine = Machine {
            key: KeyIndex(0),
            operator: OperatorId(0),
            offer: Offer {
                platform: Platform::get_host(),
                profiles: Vec::new(),
                slot_count: 2,
                capacity: Default::default(),
                is_accepting_runs: true,
            },
            node: 0,
            speed: 1.0,
            occupants: occupants.collect(),
            idle_since: None,
            refusing_since: None,
            is_paused: false,
            waiting_runs: Default::default(),
        };
        let preemptor = Preemptor {
            rank: Rank::Bulk,
            release: Some(0),
            waiting_since: 0,
            is_new: false,
            min_lease_time: Millis::MAX,
            min_victim_age_ms: 0,
        };
        let victim = preemptor.find_victim(0, [&machine].into_iter(), |_| true)?;
        Some(victim.job.action.0[0])
    }

    #[test]
    fn an_overdue_run_of_the_same_release_protects_no_run_of_another() {
        assert_eq!(
            find_victim_index(&[(Rank::Overdue, 0), (Rank::Overdue, 1)]),
            Some(1)
        );
    }

    #[test]
    fn a_run_that_will_end_protects_an_overdue_run_but_no_suspended_one() {
        assert_eq!(
            find_victim_index(&[(Rank::Bulk, 1), (Rank::Overdue, 1)]),
            None
        );
        assert_eq!(
            find_victim_index(&[(Rank::Bulk, 1), (Rank::Suspended, 1)]),
            Some(1)
        );
    }

    #[test]
    fn the_lowest_rank_is_preempted_first() {
        assert_eq!(
            find_victim_index(&[(Rank::Overdue, 1), (Rank::Suspended, 1)]),
            Some(1)
        );
    }
}
