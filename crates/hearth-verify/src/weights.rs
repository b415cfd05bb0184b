//! The roster tool: draw weights from operators' capacities.
//!
//! An operator's weight is its capacity, capped. A higher cap uses more of the large operators'
//! machines, but gives the heaviest possible colluders more of the draw and raises the threshold.

use hearth_core::{DrawPolicy, Format, MAX_WEIGHT};

use crate::DrawRule;

/// The weight of one unit of capacity: one slot of speed 1 that is always online.
pub const WEIGHT_PER_CAPACITY: f64 = 100.0;

/// The weights that one cap gives.
#[derive(Debug, Clone, PartialEq, serde::Serialize)]
pub struct WeightPlan {
    /// In units of capacity.
    pub cap: f64,
    /// In the order of the capacities.
    pub weights: Vec<u32>,
    /// The threshold that the policy's risk limit requires with these weights.
    pub threshold: u32,
    /// Accepted actions per unit of build time.
    pub throughput: f64,
}

/// Returns the rate of actions that each get `vote_count` votes. An operator votes once, so the `n`
/// largest leave `vote_count - n` votes of every action to the others.
fn compute_throughput(weights: &[u32], vote_count: usize) -> f64 {
    let mut weights = weights.to_vec();
    weights.sort_unstable();
    let mut remaining_weight: f64 = weights.iter().copied().map(f64::from).sum();
    let mut min_rate = remaining_weight;
    for remaining_vote_count in (1..=vote_count).rev() {
        min_rate = min_rate.min(remaining_weight / remaining_vote_count as f64);
        remaining_weight -= weights.pop().map_or(0.0, f64::from);
    }
    min_rate / WEIGHT_PER_CAPACITY
}

/// Lists, for each threshold in increasing order, the plan with the highest cap that allows it.
///
/// A fixed `policy.threshold` is ignored, because clients that derive theirs use the same roster.
/// Capacities are clamped to the range of valid weights.
pub fn list_weight_plans(capacities: &[f64], policy: &DrawPolicy) -> Vec<WeightPlan> {
    let policy = DrawPolicy {
        threshold: None,
        ..*policy
    }
    .to_single_draw(Format::V2);
    let uncapped: Vec<_> = (capacities.iter())
        .map(|capacity| ((capacity * WEIGHT_PER_CAPACITY).round() as u32).clamp(1, MAX_WEIGHT))
        .collect();
    let create_plan = |weight_cap: u32| {
        let weights: Vec<_> = (uncapped.iter().map(|&weight| weight.min(weight_cap))).collect();
        let rule = DrawRule::new(weights.clone(), &policy);
        let vote_count = rule.count_threshold().min(rule.threshold() as usize);
        WeightPlan {
            cap: f64::from(weight_cap) / WEIGHT_PER_CAPACITY,
            threshold: rule.threshold(),
            throughput: compute_throughput(&weights, vote_count),
            weights,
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

/// Returns the plan with the most throughput for its threshold. Records, evidence and latency grow
/// with the threshold, so a higher one must raise the throughput by more than the same factor.
/// The margin is for the capacity above the cap, much of which the scheduler uses by skipping.
pub fn choose_weights(capacities: &[f64], policy: &DrawPolicy) -> WeightPlan {
    let mut plans = list_weight_plans(capacities, policy);
    let compute_score = |plan: &WeightPlan| plan.throughput / f64::from(plan.threshold).powf(1.5);
    let best_score = plans.iter().map(compute_score).fold(0.0, f64::max);
    plans.swap_remove(
        plans
            .iter()
            .take_while(|plan| compute_score(plan) < best_score)
            .count(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_capacities_are_not_capped() {
        let plan = choose_weights(&[16.0; 400], &DrawPolicy::DEFAULT);
        assert_eq!((plan.cap, plan.threshold), (16.0, 9));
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
            let rule = DrawRule::new(
                raised.collect(),
                &DrawPolicy::DEFAULT.to_single_draw(Format::V2),
            );
            assert!(rule.threshold() > plan.threshold);
        }
    }

    #[test]
    fn an_operator_adds_at_most_one_vote_to_each_action() {
        assert_eq!(compute_throughput(&[100; 6], 3), 2.0);
        assert_eq!(compute_throughput(&[100, 100, 100, 100, 1_000_000], 3), 2.0);
        assert_eq!(compute_throughput(&[100, 100], 3), 0.0);
    }

    #[test]
    fn fewer_large_operators_than_colluders_never_raise_the_threshold() {
        for operator_count in [5, 30, 100, 400] {
            let equal = choose_weights(&vec![4.0; operator_count], &DrawPolicy::DEFAULT);
            for large_count in [1, 2, operator_count / 20] {
                for factor in [30.0, 1_000.0, 100_000.0] {
                    let mut capacities = vec![4.0; operator_count];
                    capacities[..large_count].fill(4.0 * factor);
                    let plan = choose_weights(&capacities, &DrawPolicy::DEFAULT);
                    assert_eq!(
                        plan.threshold, equal.threshold,
                        "{large_count} of {operator_count}, factor {factor}"
                    );
                    assert!(plan.throughput >= equal.throughput);
                }
            }
        }
    }

    #[test]
    fn a_power_law_fleet_gets_a_higher_threshold_only_for_a_matching_gain() {
        for exponent in [0.5, 1.0, 1.5, 2.0, 3.0] {
            let capacities =
                Vec::from_iter((1..=400).map(|rank| (400.0 / f64::from(rank)).powf(exponent)));
            let plan = choose_weights(&capacities, &DrawPolicy::DEFAULT);
            let lowest = list_weight_plans(&capacities, &DrawPolicy::DEFAULT).remove(0);
            let cost_factor = f64::from(plan.threshold) / f64::from(lowest.threshold);
            assert!(
                plan.throughput >= cost_factor * lowest.throughput,
                "exponent {exponent}: {plan:?}"
            );
            assert!(
                exponent > 2.0 || plan.threshold <= 12,
                "exponent {exponent}: threshold {}",
                plan.threshold
            );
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
