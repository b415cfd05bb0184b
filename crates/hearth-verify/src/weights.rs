//! The roster tool: draw weights from operators' capacities.
//!
//! An operator's weight is its capacity, capped. A higher cap uses more of the large operators'
//! machines, but gives the heaviest possible colluders more of the draw and raises the threshold.

use hearth_core::{DrawPolicy, MAX_WEIGHT};

use crate::DrawRule;

/// The weight of one unit of capacity: one slot of speed 1 that is always online.
pub const WEIGHT_PER_CAPACITY: f64 = 100.0;
/// A lower threshold saves builds and latency, so the tool gives up this share of throughput for it.
const THROUGHPUT_TOLERANCE: f64 = 0.1;

/// The weights that one cap gives.
#[derive(Debug, Clone, PartialEq, serde::Serialize)]
pub struct WeightPlan {
    /// In units of capacity.
    pub cap: f64,
    /// In the order of the capacities.
    pub weights: Vec<u32>,
    /// The threshold that the policy's risk limit requires with these weights.
    pub threshold: u32,
    /// Capped capacity divided by the threshold: accepted actions per unit of build time.
    pub throughput: f64,
}

/// Lists, for each threshold in increasing order, the plan with the highest cap that allows it.
///
/// A fixed `policy.threshold` is ignored, because clients that derive theirs use the same roster.
/// Capacities are clamped to the range of valid weights.
pub fn list_weight_plans(capacities: &[f64], policy: &DrawPolicy) -> Vec<WeightPlan> {
    let policy = DrawPolicy {
        threshold: None,
        ..*policy
    };
    let uncapped: Vec<_> = (capacities.iter())
        .map(|capacity| ((capacity * WEIGHT_PER_CAPACITY).round() as u32).clamp(1, MAX_WEIGHT))
        .collect();
    let create_plan = |weight_cap: u32| {
        let weights: Vec<_> = (uncapped.iter().map(|&weight| weight.min(weight_cap))).collect();
        let threshold = DrawRule::new(weights.clone(), &policy).threshold();
        let total_weight: f64 = weights.iter().copied().map(f64::from).sum();
        WeightPlan {
            cap: f64::from(weight_cap) / WEIGHT_PER_CAPACITY,
            weights,
            threshold,
            throughput: total_weight / WEIGHT_PER_CAPACITY / f64::from(threshold),
        }
    };
    let max_cap = uncapped.iter().copied().max().unwrap_or(1);
    let mut low = uncapped.iter().copied().min().unwrap_or(1);
    let mut plans = Vec::new();
    while low <= max_cap {
        // The threshold never falls as the cap rises.
        let mut plan = create_plan(low);
        let mut high = max_cap;
        while low < high {
            let middle = (low + high).div_ceil(2);
            let candidate = create_plan(middle);
            if candidate.threshold <= plan.threshold {
                (low, plan) = (middle, candidate);
            } else {
                high = middle - 1;
            }
        }
        plans.push(plan);
        low += 1;
    }
    plans
}

/// Returns the plan with the lowest threshold among those within 10% of the best throughput.
pub fn choose_weights(capacities: &[f64], policy: &DrawPolicy) -> WeightPlan {
    let mut plans = list_weight_plans(capacities, policy);
    let best_throughput = plans.iter().map(|plan| plan.throughput).fold(0.0, f64::max);
    let least_throughput = (1.0 - THROUGHPUT_TOLERANCE) * best_throughput;
    plans.swap_remove(
        (plans.iter())
            .take_while(|plan| plan.throughput < least_throughput)
            .count(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_capacities_are_not_capped() {
        let plan = choose_weights(&[16.0; 400], &DrawPolicy::DEFAULT);
        assert_eq!((plan.cap, plan.threshold), (16.0, 8));
        assert_eq!(plan.weights, [1600; 400]);
    }

    #[test]
    fn a_few_large_operators_are_capped_under_either_policy() {
        let capacities = [vec![4.0; 380], vec![60.0; 20]].concat();
        let plan = choose_weights(&capacities, &DrawPolicy::DEFAULT);
        assert!((4.0..8.0).contains(&plan.cap), "cap {}", plan.cap);
        assert_eq!(plan, choose_weights(&capacities, &DrawPolicy::THREE));
    }

    #[test]
    fn each_plan_has_the_highest_cap_for_its_threshold() {
        let capacities: Vec<_> = (1..=200)
            .map(|index| f64::from(index).powi(2) / 400.0)
            .collect();
        let plans = list_weight_plans(&capacities, &DrawPolicy::DEFAULT);
        assert!(plans.len() > 3);
        for plan in &plans[..plans.len() - 1] {
            let weight_cap = *plan.weights.iter().max().unwrap();
            let raised = (plans[plans.len() - 1].weights.iter())
                .map(|&uncapped| uncapped.min(weight_cap + 1));
            let rule = DrawRule::new(raised.collect(), &DrawPolicy::DEFAULT);
            assert!(rule.threshold() > plan.threshold);
        }
    }

    #[test]
    fn extreme_capacities_give_valid_weights() {
        let plan = choose_weights(&[0.0, f64::NAN, -1.0, 1e30], &DrawPolicy::DEFAULT);
        assert_eq!(plan.weights[..3], [1, 1, 1]);
        assert!(plan.weights[3] <= MAX_WEIGHT);
        assert!(choose_weights(&[], &DrawPolicy::DEFAULT).weights.is_empty());
    }
}
