//! The roster that the product's weight tool gives a workload's fleet.

use hearth_core::{DrawPolicy, Format};
use hearth_verify::DrawRule;
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, choose_weights};

use crate::workload::{Fleet, Operator};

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

/// Vectors are indexed like `Fleet::operators`.
#[derive(Debug, Clone)]
pub struct FleetRoster {
    pub weights: Vec<u32>,
    /// The weights in units of capacity.
    pub capped_capacities: Vec<f64>,
    pub rule: DrawRule,
}

impl FleetRoster {
    pub fn new(fleet: &Fleet, policy: PolicyName) -> Self {
        let policy = policy.to_draw_policy();
        let capacities: Vec<_> = fleet
            .operators
            .iter()
            .map(Operator::compute_capacity)
            .collect();
        let weights = choose_weights(&capacities, &policy).weights;
        Self {
            capped_capacities: weights
                .iter()
                .map(|&weight| f64::from(weight) / WEIGHT_PER_CAPACITY)
                .collect(),
            rule: DrawRule::new(weights.clone(), &policy, Format::LATEST),
            weights,
        }
    }
}
