//! The roster tool: draw weights from operators' capacities.
//!
//! An operator's weight is its capacity, capped. A higher cap uses more of the large operators'
//! machines, but their votes then prove less, so an action needs more of them.

use hearth_core::{DrawPolicy, MAX_WEIGHT, WeightCap};

use crate::count_colluders;

/// The weight of one unit of capacity: one slot of speed 1 that is always online.
pub const WEIGHT_PER_CAPACITY: f64 = 100.0;

/// The weights of one platform's operators.
#[derive(Debug, Clone, PartialEq, serde::Serialize)]
pub struct WeightPlan {
    /// In units of capacity.
    pub cap: f64,
    /// In the order of the capacities.
    pub weights: Vec<u32>,
}

/// Returns the uncapped weight of `capacity`, clamped to the range of valid weights.
pub fn convert_capacity(capacity: f64) -> u32 {
    ((capacity * WEIGHT_PER_CAPACITY).round() as u32).clamp(1, MAX_WEIGHT)
}

/// Under the odds rule no weight exceeds `1 / (2 * colluder_count)` of the total, so that every vote
/// about doubles the odds or more. The risk of a fixed threshold grows with the colluders' share of
/// the weight, so there no weight exceeds 1.5 times the mean.
pub fn select_weight_cap(policy: &DrawPolicy) -> WeightCap {
    match policy.threshold {
        None => WeightCap::Colluders {
            parts_per_million: count_colluders(1_000_000, policy.max_colluding_fraction) as u32,
        },
        Some(_) => WeightCap::Mean,
    }
}

/// Returns the weights under the highest cap that `policy` allows.
pub fn choose_weights(capacities: &[f64], policy: &DrawPolicy) -> WeightPlan {
    let mut weights = Vec::from_iter(capacities.iter().copied().map(convert_capacity));
    let cap = select_weight_cap(policy).cap_weights(&mut weights);
    WeightPlan {
        cap: f64::from(cap) / WEIGHT_PER_CAPACITY,
        weights,
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::Format;

    use super::*;
    use crate::DrawRule;

    /// Fleets with some large operators, and fleets whose capacities follow a power law.
    fn list_fleets(operator_count: usize) -> Vec<Vec<f64>> {
        let mut fleets = Vec::new();
        let large_counts = [2, 5, 9, 10, 11, 19, 20, 21, 50, 90].map(|p| p * operator_count / 100);
        for large_count in [1, 2].into_iter().chain(large_counts) {
            for factor in [1.5, 4.0, 30.0, 1_000.0, 1e6] {
                let mut capacities = vec![0.5; operator_count];
                capacities[..large_count].fill(0.5 * factor);
                fleets.push(capacities);
            }
        }
        for exponent in [0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 6.0] {
            let ranks = 1..=operator_count as u32;
            fleets.push(Vec::from_iter(
                ranks.map(|rank| 5_000.0 / f64::from(rank).powf(exponent)),
            ));
        }
        fleets
    }

    fn count_votes(weights: &[u32]) -> f64 {
        let rule = DrawRule::new(weights.to_vec(), &DrawPolicy::DEFAULT, Format::V3);
        f64::from(rule.quorum_size())
    }

    #[test]
    fn equal_capacities_are_not_capped() {
        for policy in [DrawPolicy::DEFAULT, DrawPolicy::THREE] {
            let plan = choose_weights(&[16.0; 400], &policy);
            assert_eq!((plan.cap, plan.weights), (16.0, vec![1600; 400]));
        }
    }

    #[test]
    fn the_cap_is_the_highest_within_its_share() {
        for capacities in [3, 30, 400].into_iter().flat_map(list_fleets) {
            let uncapped = Vec::from_iter(capacities.iter().map(|each| (*each as u32).max(1)));
            let sum_weights = |cap: u32| uncapped.iter().map(|each| cap.min(*each)).sum::<u32>();
            let count = uncapped.len();
            let limit_colluders = |parts_per_million| WeightCap::Colluders { parts_per_million };
            for (rule, divisor) in [
                (WeightCap::None, 0),
                (limit_colluders(0), 0),
                (limit_colluders(1), 2),
                (limit_colluders(100_000), 2 * count.div_ceil(10)),
                (limit_colluders(300_000), 2 * (3 * count).div_ceil(10)),
                (WeightCap::Mean, (2 * count).div_ceil(3)),
            ] {
                let cap = rule.cap_weights(&mut [&uncapped[..], &[0; 7]].concat());
                assert!(cap * divisor as u32 <= sum_weights(cap));
                assert!(
                    Some(&cap) == uncapped.iter().max()
                        || (cap + 1) * divisor as u32 > sum_weights(cap + 1)
                );
            }
        }
        let rule = WeightCap::Colluders {
            parts_per_million: 500_000,
        };
        assert_eq!(rule.cap_weights(&mut [7, 5, 9]), 5);
    }

    #[test]
    fn a_dominant_operator_costs_at_most_one_vote() {
        for operator_count in [3, 5, 30, 100, 400, 4_000] {
            let mut capacities = vec![4.0; operator_count];
            capacities[0] = 1e6;
            let plan = choose_weights(&capacities, &DrawPolicy::DEFAULT);
            assert!(count_votes(&plan.weights) <= count_votes(&vec![1; operator_count]) + 1.0);
        }
    }

    #[test]
    fn no_skew_needs_more_votes_than_its_capacity_pays_for() {
        for capacities in [5, 30, 100, 400, 1_000].into_iter().flat_map(list_fleets) {
            let weights = choose_weights(&capacities, &DrawPolicy::DEFAULT).weights;
            let equal_weights = vec![*weights.iter().min().unwrap(); weights.len()];
            let compute_throughput = |weights: &[u32], rounding_error: f64| {
                f64::from(weights.iter().sum::<u32>()) / (count_votes(weights) + rounding_error)
            };
            assert!(count_votes(&weights) <= 25.0, "weights {weights:?}");
            assert!(
                compute_throughput(&weights, -0.5) >= compute_throughput(&equal_weights, 0.5),
                "weights {weights:?}"
            );
        }
    }

    #[test]
    fn no_skew_raises_the_risk_of_a_fixed_threshold_tenfold() {
        let get_risk =
            |weights| DrawRule::new(weights, &DrawPolicy::THREE, Format::V3).forgery_risk();
        for capacities in list_fleets(400) {
            let weights = choose_weights(&capacities, &DrawPolicy::THREE).weights;
            assert!(get_risk(weights) < 10.0 * get_risk(vec![1; 400]));
        }
    }

    #[test]
    fn extreme_capacities_give_valid_weights() {
        let plan = choose_weights(&[0.0, f64::NAN, -1.0, 1e30], &DrawPolicy::DEFAULT);
        assert_eq!(plan.weights, [1, 1, 1, 3]);
        assert!(choose_weights(&[], &DrawPolicy::DEFAULT).weights.is_empty());
    }
}
