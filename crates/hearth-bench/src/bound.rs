//! The lower bound on time to installable: the longer of the critical path and the total work.

use std::collections::BTreeMap;

use hearth_core::{ActionId, Platform, Seed};
use hearth_verify::{DrawRule, Walk};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::ground_truth::GroundTruth;
use crate::report::select_quantile;
use crate::roster::{FleetRoster, PlatformRoster};
use crate::workload::{Behaviour, EventKind, Phase, Workload};

const DRAW_SAMPLE_COUNT: usize = 2048;
/// The search merges the sets of operators whose costs are equal to within the inverse of this.
const STEPS_PER_COST: f64 = 8.0;
/// The search reads this multiple of a quorum. A longer prefix has so many skips that it
/// practically never passes at a lower cost.
const WINDOW_FACTOR: usize = 10;

/// The bound for one quantile of the scored actions.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Bound {
    pub path_ms: f64,
    pub work_ms: f64,
    pub bound_ms: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct LowerBound {
    /// The typical number of votes that accept an action if no operator is skipped.
    pub threshold: u32,
    pub p50: Bound,
    pub p90: Bound,
    pub p99: Bound,
    pub p100: Bound,
}

pub fn compute_lower_bound(
    workload: &Workload,
    ground_truth: &GroundTruth,
    roster: &FleetRoster,
) -> LowerBound {
    let path_lengths = compute_path_lengths(workload, ground_truth);
    let mut paths: Vec<_> = ground_truth
        .list_scored()
        .map(|package| path_lengths[package])
        .collect();

    let mut cumulative_works = Vec::new();
    for (platform, roster) in &roster.platforms {
        cumulative_works.extend(accumulate_work(workload, ground_truth, platform, roster));
    }
    let quorum_sizes = roster
        .platforms
        .values()
        .map(|roster| roster.rule.quorum_size());

    let mut compute_bound = |quantile| {
        let path_ms = select_quantile(&mut paths, quantile).unwrap_or(0.0);
        let work_ms = select_quantile(&mut cumulative_works, quantile).unwrap_or(0.0);
        Bound {
            path_ms,
            work_ms,
            bound_ms: path_ms.max(work_ms),
        }
    };
    LowerBound {
        threshold: quorum_sizes.max().unwrap_or(0),
        p50: compute_bound(0.5),
        p90: compute_bound(0.9),
        p99: compute_bound(0.99),
        p100: compute_bound(1.0),
    }
}

/// Returns, for each count of the scored actions of `platform`, the least time that its fleet needs.
fn accumulate_work(
    workload: &Workload,
    ground_truth: &GroundTruth,
    platform: &Platform,
    roster: &PlatformRoster,
) -> Vec<f64> {
    let has_collusion_started = workload.events.iter().any(|event| {
        event.kind == EventKind::CollusionStart
            && (event.phase, event.at_ms) <= (Phase::Rebuild, ground_truth.get_change_start_ms())
    });
    let operators = workload
        .fleet
        .operators
        .iter()
        .zip(&roster.capped_capacities)
        .map(|(operator, &weight)| {
            let honest_share = compute_honest_share(operator.behaviour, has_collusion_started);
            (
                honest_share,
                weight,
                weight / operator.compute_capacity(platform),
            )
        })
        .collect::<Vec<_>>();
    let honest_weight: f64 = operators
        .iter()
        .filter_map(|&(honest_share, weight, _)| (honest_share > 0.0).then_some(weight))
        .sum();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let samples: Vec<_> = (0..DRAW_SAMPLE_COUNT)
        .map(|index| {
            // Colluders forge the same actions, so one fraction decides for all of them.
            let fraction = index as f64 / DRAW_SAMPLE_COUNT as f64;
            let costs: Vec<_> = operators
                .iter()
                .map(|&(honest_share, weight, cost)| {
                    (weight > 0.0 && fraction < honest_share).then_some(cost)
                })
                .collect();
            compute_acceptance_cost(&roster.rule, &costs, &Seed(rng.random()))
        })
        .collect();
    let mut works: Vec<_> = ground_truth
        .list_scored()
        .filter(|&package| workload.packages[package].get_platform() == *platform)
        .filter_map(|package| Some(workload.packages[package].cpu_ms * samples.choose(&mut rng)?))
        .collect();
    works.sort_by(f64::total_cmp);
    works
        .iter()
        .scan(0.0, |sum, work| {
            *sum += work / honest_weight;
            Some(*sum)
        })
        .collect()
}

/// Returns the share of the actions for which an operator can vouch for the right output.
fn compute_honest_share(behaviour: Behaviour, has_collusion_started: bool) -> f64 {
    match behaviour {
        Behaviour::Collude {
            forge_probability,
            initially_on,
            ..
        } if initially_on || has_collusion_started => 1.0 - forge_probability,
        Behaviour::Hoard { .. } => 0.0,
        // Below probability 1, these scripts leave a chance for every action.
        Behaviour::Stall { probability } | Behaviour::ReportFailure { probability }
            if probability >= 1.0 =>
        {
            0.0
        }
        _ => 1.0,
    }
}

/// Returns, per package, the longest chain of invalidated actions on the fastest machine.
fn compute_path_lengths(workload: &Workload, ground_truth: &GroundTruth) -> Vec<f64> {
    let fastest_speed = workload
        .fleet
        .list_machines()
        .map(|(_, machine)| machine.speed)
        .fold(0.0, f64::max);
    let mut lengths = vec![0.0; workload.packages.len()];
    for (index, package) in workload.packages.iter().enumerate() {
        if ground_truth.is_invalidated[index] {
            let longest_input = workload.dependencies[index]
                .iter()
                .map(|&dependency| lengths[dependency])
                .fold(0.0, f64::max);
            lengths[index] = package.cpu_ms / fastest_speed + longest_input;
        }
    }
    lengths
}

/// Returns a lower bound on the total cost of honest operators that would accept the draw of `seed`.
/// An operator's cost is its weight / capacity, or `None` if it does not build this action honestly.
fn compute_acceptance_cost(rule: &DrawRule, costs: &[Option<f64>], seed: &Seed) -> f64 {
    let mut sorted_costs: Vec<_> = costs.iter().flatten().copied().collect();
    sorted_costs.sort_by(f64::total_cmp);
    let mut least_cost = sorted_costs
        .get(..rule.count_threshold())
        .map_or(f64::INFINITY, |cheapest| cheapest.iter().sum());
    if rule.forgery_risk() == 0.0 {
        // Whatever passes the draw clause passes the count clause.
        return least_cost;
    }
    // Each entry stands for all sets of one rounded cost: their least cost, and their best progress.
    let mut states = BTreeMap::from([(0, (0.0, rule.start_walk::<f64>()))]);
    let order = rule.draw(seed, &ActionId([0; 32]));
    for operator in order.take(WINDOW_FACTOR * rule.quorum_size() as usize) {
        let choices = [None]
            .into_iter()
            .chain(costs[operator.0 as usize].map(Some));
        for (total_cost, previous) in std::mem::take(&mut states).into_values() {
            for cost in choices.clone() {
                let total_cost = total_cost + cost.unwrap_or(0.0);
                let mut walk = previous;
                walk.add_operator(operator, cost.is_some());
                if walk.has_passed() {
                    least_cost = least_cost.min(total_cost);
                } else if total_cost < least_cost {
                    let merge_state = |state: &mut (f64, Walk<'_, f64>)| {
                        *state = (total_cost.min(state.0), state.1.merge_optimistically(&walk));
                    };
                    states
                        .entry((total_cost * STEPS_PER_COST) as u32)
                        .and_modify(merge_state)
                        .or_insert((total_cost, walk));
                }
            }
        }
    }
    least_cost
}
