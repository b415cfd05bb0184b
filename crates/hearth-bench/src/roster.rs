//! The roster that the product's weight tool gives a workload's fleet.

use std::collections::BTreeMap;

use hearth_core::{DrawPolicy, Format, Platform};
use hearth_verify::DrawRule;
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, choose_weights};

use crate::workload::Fleet;

/// The policy that the network builds to and that clients install under.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum PolicyName {
    Default,
    Three,
}

impl PolicyName {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Default => "default",
            Self::Three => "three",
        }
    }

    pub(crate) fn to_draw_policy(self) -> DrawPolicy {
        match self {
            Self::Default => DrawPolicy::DEFAULT,
            Self::Three => DrawPolicy::THREE,
        }
    }
}

#[derive(Debug, Clone)]
pub struct FleetRoster {
    pub platforms: BTreeMap<Platform, PlatformRoster>,
    /// The positive weights of each of `Fleet::operators`.
    pub weights: Vec<BTreeMap<Platform, u32>>,
}

#[derive(Debug, Clone)]
pub struct PlatformRoster {
    /// The weight of each of `Fleet::operators`, in units of capacity.
    pub capped_capacities: Vec<f64>,
    pub rule: DrawRule,
}

impl FleetRoster {
    pub fn new(fleet: &Fleet, policy: PolicyName) -> Self {
        let policy = policy.to_draw_policy();
        let mut roster = Self {
            platforms: BTreeMap::new(),
            weights: vec![BTreeMap::new(); fleet.operators.len()],
        };
        for platform in fleet.list_platforms() {
            let (indexes, capacities): (Vec<usize>, Vec<_>) = fleet
                .operators
                .iter()
                .map(|operator| operator.compute_capacity(&platform))
                .enumerate()
                .filter(|(_, capacity)| *capacity > 0.0)
                .unzip();
            let mut weights = vec![0; fleet.operators.len()];
            for (index, weight) in indexes
                .into_iter()
                .zip(choose_weights(&capacities, &policy).weights)
            {
                weights[index] = weight;
                roster.weights[index].insert(platform.clone(), weight);
            }
            let platform_roster = PlatformRoster {
                capped_capacities: weights
                    .iter()
                    .map(|&weight| f64::from(weight) / WEIGHT_PER_CAPACITY)
                    .collect(),
                rule: DrawRule::new(weights, &policy, Format::LATEST),
            };
            roster.platforms.insert(platform, platform_roster);
        }
        roster
    }
}
