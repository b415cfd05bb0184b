//! Which seeds a `Schedule` entry admits, and the share of the risk that each carries.
//!
//! The derivation whose item creates an action pays for its draw. All actions of an entry have one
//! seed, so one second draw gives the whole entry the share of a second draw.

use hearth_core::{DerivationId, RiskDivisor, Schedule, SeedEntry, have_same_seeds};
use hearth_store::{Key, Store, StoreError};

use crate::tables::SecondDrawKey;
use crate::{Speculation, State};

impl<S: Store> State<S> {
    pub(crate) fn is_second_draw(&self, id: &DerivationId) -> bool {
        self.get_unfinished_derivation(id)
            .is_some_and(|derivation| derivation.speculation != Speculation::Unused)
    }

    pub(crate) fn has_second_draw(&self, schedule_index: u64) -> Result<bool, StoreError> {
        Ok(SecondDrawKey(schedule_index)
            .read_row(&self.store)?
            .is_some())
    }

    /// Returns `schedule` without its second draws, and a schedule of those. In separate entries,
    /// they do not raise the votes of the first draws.
    pub fn partition_schedule(&self, mut schedule: Schedule) -> [Schedule; 2] {
        let second_draws = Schedule {
            log_size: schedule.log_size,
            actions: schedule
                .actions
                .extract_if(.., |(id, _)| self.is_second_draw(id))
                .collect(),
            ..Schedule::default()
        };
        [schedule, second_draws]
    }

    /// Whether the unseeded entry `schedule_index` admits the seed of all replicas' shares, besides
    /// those of the majorities. The result never changes.
    pub fn admits_unanimous_seed(&self, schedule_index: u64) -> Result<bool, StoreError> {
        let divisors = self.registry.get_risk_divisors_at(schedule_index);
        Ok(
            divisors.is_some_and(|divisors| divisors.unanimous.is_some())
                && !self.has_second_draw(schedule_index)?,
        )
    }

    /// Returns the divisor of a seed of `share_count` shares as the next leaf. Other rules or replicas
    /// than those at the `Schedule` entry offer further seeds. Those would add to the risk, so they
    /// carry none.
    pub fn compute_seed_divisor(
        &self,
        schedule_index: u64,
        share_count: usize,
    ) -> Result<RiskDivisor, StoreError> {
        let replicas = &self.registry.get_charter().replicas;
        if self.registry.find_rooted_seed_index() > Some(schedule_index)
            || !have_same_seeds(
                &self.registry.get_charter_at(schedule_index).replicas,
                replicas,
            )
        {
            return Ok(RiskDivisor::INFINITE);
        }
        Ok(match self.registry.get_risk_divisors_at(schedule_index) {
            Some(divisors) if self.has_second_draw(schedule_index)? => divisors.second_draw,
            Some(divisors) => divisors
                .unanimous
                .filter(|_| share_count == replicas.len())
                .unwrap_or(divisors.majority),
            None => RiskDivisor::count_majorities(replicas.len()),
        })
    }

    /// Returns `entry` as the next leaf holds it: from version 3 of the rules on, with its divisor.
    pub fn tag_seed(&self, mut entry: SeedEntry) -> Result<SeedEntry, StoreError> {
        if self.registry.find_rooted_seed_index().is_some() {
            let divisor = self.compute_seed_divisor(entry.schedule_index, entry.shares.len())?;
            entry.seed = entry.seed.with_risk_divisor(divisor);
        }
        Ok(entry)
    }
}
