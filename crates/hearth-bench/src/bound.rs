//! The lower bound on time to installable: the longer of the critical path and the total work.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Exp1;
use serde::Serialize;

use crate::ground_truth::GroundTruth;
use crate::report::select_quantile;
use crate::roster::FleetRoster;
use crate::workload::{Behaviour, EventKind, Phase, Workload};

const DRAW_SAMPLE_COUNT: usize = 2048;

/// The bound for one quantile of the scored actions.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Bound {
    pub path_ms: f64,
    pub work_ms: f64,
    pub bound_ms: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct LowerBound {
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
    let mut paths: Vec<_> = (ground_truth.list_scored())
        .map(|package| path_lengths[package])
        .collect();

    let has_collusion_started = workload.events.iter().any(|event| {
        event.kind == EventKind::CollusionStart
            && (event.phase, event.at_ms) <= (Phase::Rebuild, ground_truth.get_change_start_ms())
    });
    let operators = (workload
        .fleet
        .operators
        .iter()
        .zip(&roster.capped_capacities))
    .map(|(operator, &weight)| {
        let honest_share = compute_honest_share(operator.behaviour, has_collusion_started);
        (honest_share, weight, weight / operator.compute_capacity())
    })
    .collect::<Vec<_>>();
    let honest_weight: f64 = (operators.iter())
        .filter_map(|&(honest_share, weight, _)| (honest_share > 0.0).then_some(weight))
        .sum();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    let samples: Vec<_> = (0..DRAW_SAMPLE_COUNT)
        .map(|index| {
            // Colluders forge the same actions, so one fraction decides for all of them.
            let fraction = index as f64 / DRAW_SAMPLE_COUNT as f64;
            let costs: Vec<_> = (operators.iter())
                .map(|&(honest_share, _, cost)| (fraction < honest_share).then_some(cost))
                .collect();
            sample_acceptance_cost(roster, &costs, &mut rng)
        })
        .collect();
    let mut works: Vec<_> = (ground_truth.list_scored())
        .filter_map(|package| Some(workload.packages[package].cpu_ms * samples.choose(&mut rng)?))
        .collect();
    works.sort_by(f64::total_cmp);
    let mut cumulative_works: Vec<_> = (works.iter())
        .scan(0.0, |sum, work| {
            *sum += work / honest_weight;
            Some(*sum)
        })
        .collect();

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
        threshold: roster.rule.threshold(),
        p50: compute_bound(0.5),
        p90: compute_bound(0.9),
        p99: compute_bound(0.99),
        p100: compute_bound(1.0),
    }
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
    let fastest_speed = (workload.fleet.list_machines())
        .map(|(_, machine)| machine.speed)
        .fold(0.0, f64::max);
    let mut lengths = vec![0.0; workload.packages.len()];
    for (index, package) in workload.packages.iter().enumerate() {
        if ground_truth.is_invalidated[index] {
            let longest_input = (workload.dependencies[index].iter())
                .map(|&dependency| lengths[dependency])
                .fold(0.0, f64::max);
            lengths[index] = package.cpu_ms / fastest_speed + longest_input;
        }
    }
    lengths
}

/// Samples one draw and returns the least total cost of honest operators that would accept it.
/// An operator's cost is its weight / capacity, or `None` if it does not build this action honestly.
fn sample_acceptance_cost(roster: &FleetRoster, costs: &[Option<f64>], rng: &mut impl Rng) -> f64 {
    let mut sorted_costs: Vec<_> = costs.iter().flatten().copied().collect();
    sorted_costs.sort_by(f64::total_cmp);
    // Sorting by exponential arrival times is weighted sampling without replacement.
    let mut order: Vec<_> = (roster.capped_capacities.iter().zip(costs))
        .map(|(weight, cost)| (rng.sample::<f64, _>(Exp1) / weight, *cost))
        .collect();
    order.sort_by(|left, right| left.0.total_cmp(&right.0));

    let sum_cheapest = |sorted: &[f64], count: usize| {
        sorted
            .get(..count)
            .map_or(f64::INFINITY, |c| c.iter().sum())
    };
    let mut prefix_costs = Vec::<f64>::new();
    let mut least_cost = sum_cheapest(&sorted_costs, roster.rule.count_threshold());
    for ((_, cost), prefix_length) in order.into_iter().zip(1..) {
        let Some(cost) = cost else { continue };
        prefix_costs.insert(prefix_costs.partition_point(|&other| other < cost), cost);
        let voucher_count = (2 * roster.rule.threshold() as usize + prefix_length).div_ceil(3);
        if sum_cheapest(&sorted_costs, voucher_count) >= least_cost {
            break;
        }
        least_cost = least_cost.min(sum_cheapest(&prefix_costs, voucher_count));
    }
    least_cost
}
