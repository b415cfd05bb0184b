//! The capacity that each operator delivers, as the mean of the schedulers' reports.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context as _;
use futures::future::try_join_all;
use hearth_api::status::{CAPACITIES_PATH, MAX_STATUS_BYTES, MachineCapacity};
use hearth_core::{OperatorId, Platform, Roster, Scheduler};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_borsh;
use hearth_verify::weights::convert_capacity;

use super::RosterEdit;

const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(10);
/// A weight stays while its measurement is within this share of it.
const TOLERANCE: f64 = 0.1;
/// An operator states its own slots, and only runs test them. So one proposal at most doubles a weight.
const MAX_GROWTH_FACTOR: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct CapacitySamples {
    sums: BTreeMap<(OperatorId, Platform), f64>,
    sample_count: u32,
}

impl CapacitySamples {
    pub(crate) fn count_samples(&self) -> u32 {
        self.sample_count
    }

    /// Adds nothing unless every scheduler answers, because each serves only some of the operators.
    pub(crate) async fn fetch_sample(
        &mut self,
        http: &HttpClient,
        schedulers: &[Scheduler],
    ) -> anyhow::Result<()> {
        let fetch_machines = async |scheduler: &Scheduler| {
            let request = http.get([&scheduler.url, CAPACITIES_PATH].concat());
            fetch_borsh::<Vec<MachineCapacity>>(
                request.timeout(SCHEDULER_TIMEOUT),
                MAX_STATUS_BYTES,
            )
            .await
            .with_context(|| format!("scheduler {} does not report its machines", scheduler.url))
        };
        self.add_sample(
            try_join_all(schedulers.iter().map(fetch_machines))
                .await?
                .concat(),
        );
        Ok(())
    }

    /// A machine that moves between two schedulers may be listed twice.
    fn add_sample(&mut self, machines: Vec<MachineCapacity>) {
        let machines =
            BTreeMap::from_iter(machines.into_iter().map(|machine| (machine.key, machine)));
        for machine in machines.into_values() {
            *self
                .sums
                .entry((machine.operator, machine.platform))
                .or_default() += f64::from(machine.capacity.max(0.0));
        }
        self.sample_count += 1;
    }

    pub(crate) fn has_capacity(&self) -> bool {
        self.sums.values().any(|sum| *sum > 0.0)
    }

    /// Returns the edit of `current` to the mean capacities. It leaves an operator that has changed
    /// since `first`, the roster at the first sample, and adds and removes no platform.
    pub(crate) fn create_edit(&self, first: &Roster, current: &Roster) -> RosterEdit {
        let mut edit = RosterEdit::default();
        for (id, listed) in (0..).map(OperatorId).zip(&current.operators) {
            let mut operator = listed.clone();
            for (platform, weight) in &mut operator.weights {
                let sum = self
                    .sums
                    .get(&(id, platform.clone()))
                    .copied()
                    .unwrap_or(0.0);
                let measured = convert_capacity(sum / f64::from(self.sample_count));
                if f64::from(measured.abs_diff(*weight)) > TOLERANCE * f64::from(*weight) {
                    *weight = measured.min(MAX_GROWTH_FACTOR * *weight);
                }
            }
            if operator != *listed && first.get_operator(id) == Some(listed) {
                edit.replacements.insert(id, operator);
            }
        }
        edit
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{KeyIndex, Operator, RosterUpdate, SecretKey};

    use super::*;

    fn create_roster(weights: &[u32]) -> Roster {
        let create_operator = |(id, &weight): (u8, &u32)| {
            let operator = Operator {
                name: format!("operator-{id}").parse().unwrap(),
                root_key: SecretKey::from_seed([id; 32]).public_key(),
                weights: (weight > 0)
                    .then(|| (Platform::get_host(), weight))
                    .into_iter()
                    .collect(),
            };
            (OperatorId(id.into()), operator)
        };
        let empty = Roster::default();
        let changes = (0..).zip(weights).map(create_operator).collect();
        empty
            .apply_update(&RosterUpdate {
                previous: empty.hash,
                changes,
            })
            .unwrap()
    }

    #[test]
    fn a_weight_follows_the_mean_capacity_of_an_unchanged_operator() {
        let create_machine = |(key, operator, capacity)| MachineCapacity {
            key: KeyIndex(key),
            operator: OperatorId(operator),
            platform: Platform::get_host(),
            capacity,
        };
        // Operator 0 is within the tolerance, 1 online for half of the time, 2 never online, 3 far
        // above its weight, 4 suspended, 5 reweighted meanwhile, and 6 new.
        let steady = [
            (0, 0, 2.1),
            (1, 0, 2.1),
            (1, 0, 2.1),
            (3, 3, 1e30),
            (4, 4, 4.0),
            (5, 5, 1.0),
            (7, 99, 1.0),
        ];
        let mut samples = CapacitySamples::default();
        samples.add_sample(steady.map(create_machine).into());
        samples.add_sample(
            steady
                .into_iter()
                .chain([(2, 1, 4.0)])
                .map(create_machine)
                .collect(),
        );
        let first = create_roster(&[400, 400, 400, 400, 0, 400]);
        let current = create_roster(&[400, 400, 400, 400, 0, 900, 400]);
        let replacements = samples.create_edit(&first, &current).replacements;
        let weights = replacements
            .iter()
            .map(|(id, operator)| (id.0, operator.weights[&Platform::get_host()]));
        assert_eq!(Vec::from_iter(weights), [(1, 200), (2, 1), (3, 800)]);
    }
}
