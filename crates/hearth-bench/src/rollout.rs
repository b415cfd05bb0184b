//! The figures of a rollout, which `run` and `simulate` share.

use serde::Serialize;

use crate::bound::LowerBound;
use crate::ground_truth::GroundTruth;
use crate::installability::{Installability, OutputBinding};
use crate::propagation::Propagation;
use crate::replacement::FixReport;
use crate::report::{Violations, select_quantile, select_weighted_quantile};
use crate::workload::Workload;

/// What `run` and `simulate` observe between the start of the `rebuild` phase and the end.
#[derive(Debug, Clone, Default)]
pub struct RolloutMeasurements {
    /// Per package: the time from the start of the change until its action in the final revision
    /// was accepted with its whole build graph and could be fetched.
    pub installable_ms: Vec<Option<f64>>,
    /// The same, if the user consents to local builds.
    pub installable_with_local_builds_ms: Vec<Option<f64>>,
    /// Per package: the binding of its output in the final revision, at the end.
    pub bindings: Vec<OutputBinding>,
    /// Leased runs that started before the last invalidated action became installable.
    pub run_count: u64,
    /// Actions that were accepted in the same interval.
    pub accepted_count: u64,
    /// Leased runs of those actions.
    pub accepted_action_run_count: u64,
    /// Per background job: the time from its submission until its first run started.
    pub background_start_ms: Vec<f64>,
    /// Per background job: the time from its submission until it was accepted.
    pub background_accept_ms: Vec<f64>,
    /// The bytes that mirrors sent to builders during the `rebuild` phase.
    pub mirror_egress_bytes: u64,
    /// The bytes that volunteers' caches sent to builders in that phase.
    pub cache_egress_bytes: u64,
    /// The time that machines spent building in that phase, multiplied by their speeds. It includes
    /// cancelled runs and local inputs.
    pub fleet_work_ms: f64,
    /// The part of it that built local inputs.
    pub local_work_ms: f64,
    pub propagation: Propagation,
    /// In any phase.
    pub forged_accepted_count: u64,
    /// Invalidated actions that ended with a local output `out`, or inconclusive.
    pub disputed_count: u64,
    pub violations: Violations,
}

/// The fields that `run` and `simulate` share. A figure without samples is null, as is a quantile
/// that the run did not reach and a ratio to a zero bound.
#[derive(Debug, Clone, Serialize)]
pub struct RolloutReport {
    pub policy: String,
    pub time_factor: Option<f64>,
    pub size_factor: Option<f64>,
    pub p50_ms: Option<f64>,
    pub p90_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p100_ms: Option<f64>,
    /// The time until packages with 90% of the scored packages' demand were installable.
    pub demand_p90_ms: Option<f64>,
    /// Over all invalidated actions, with local builds where needed.
    pub all_p99_ms: Option<f64>,
    pub all_p100_ms: Option<f64>,
    /// `all_p99_ms` over the number of invalidated actions that were bound.
    pub all_p99_ms_per_action: Option<f64>,
    /// The time until the last invalidated action that became installable did.
    pub last_installable_ms: f64,
    pub p50_bound_ratio: Option<f64>,
    pub p90_bound_ratio: Option<f64>,
    pub p99_bound_ratio: Option<f64>,
    pub p100_bound_ratio: Option<f64>,
    pub lower_bound: LowerBound,
    pub run_count: u64,
    pub runs_per_second: Option<f64>,
    pub builds_per_accepted_action: Option<f64>,
    /// Unlike `builds_per_accepted_action`, includes runs of actions that were never accepted.
    pub all_runs_per_accepted_action: Option<f64>,
    pub fleet_work_ms: f64,
    pub local_work_ms: f64,
    pub mirror_egress_bytes: u64,
    pub cache_egress_bytes: u64,
    pub background_job_count: usize,
    pub background_start_p99_ms: Option<f64>,
    pub background_accept_p99_ms: Option<f64>,
    pub invalidated_count: usize,
    pub scored_count: usize,
    /// The share of the invalidated actions that is scored.
    pub scored_share: Option<f64>,
    pub unfinished_scored_count: usize,
    pub accepted_count: u64,
    pub forged_accepted_count: u64,
    pub disputed_count: u64,
    pub propagated_count: usize,
    pub propagation_budget: usize,
    /// Invalidated actions that the budget defers, or that wait for one that it defers.
    pub deferred_count: usize,
    /// Invalidated actions that never agree, or are downstream of one that does not.
    pub blocked_count: usize,
    pub blocked_share: Option<f64>,
    /// Present if the workload has a run-time replacement.
    #[serde(flatten)]
    pub fix: Option<FixReport>,
    #[serde(flatten)]
    pub installability: Installability,
    #[serde(flatten)]
    pub violations: Violations,
}

impl RolloutReport {
    pub fn new(
        workload: &Workload,
        ground_truth: &GroundTruth,
        policy: &str,
        lower_bound: LowerBound,
        mut measurements: RolloutMeasurements,
    ) -> Self {
        let mut times: Vec<_> = ground_truth
            .list_scored()
            .map(|package| measurements.installable_ms[package].unwrap_or(f64::INFINITY))
            .collect();
        let mut demands: Vec<_> = times
            .iter()
            .zip(ground_truth.list_scored())
            .map(|(&time, package)| (time, workload.packages[package].demand))
            .collect();
        let [p50_ms, p90_ms, p99_ms, p100_ms] = [0.5, 0.9, 0.99, 1.0]
            .map(|quantile| select_quantile(&mut times, quantile).filter(|time| time.is_finite()));
        let mut all_times: Vec<_> = ground_truth
            .list_invalidated()
            .map(|package| {
                measurements.installable_with_local_builds_ms[package].unwrap_or(f64::INFINITY)
            })
            .collect();
        let [all_p99_ms, all_p100_ms] = [0.99, 1.0].map(|quantile| {
            select_quantile(&mut all_times, quantile).filter(|time| time.is_finite())
        });
        let last_finish_ms = all_times
            .into_iter()
            .filter(|time| time.is_finite())
            .fold(0.0, f64::max);
        let accepted_count = measurements.accepted_count as f64;
        let run_count = measurements.run_count as f64;
        let invalidated_count = ground_truth.count_invalidated();
        let blocked_count = ground_truth.count_blocked();
        let bound_count = ground_truth
            .list_invalidated()
            .filter(|&package| measurements.bindings[package] != OutputBinding::Unbound)
            .count();
        let propagation = &measurements.propagation;
        propagation.check_budget(&mut measurements.violations);
        Self {
            policy: policy.to_owned(),
            time_factor: workload.metadata.time_factor,
            size_factor: workload.metadata.size_factor,
            p50_ms,
            p90_ms,
            p99_ms,
            p100_ms,
            demand_p90_ms: select_weighted_quantile(&mut demands, 0.9)
                .filter(|time| time.is_finite()),
            all_p99_ms,
            all_p100_ms,
            all_p99_ms_per_action: all_p99_ms
                .and_then(|time| compute_ratio(time, bound_count as f64)),
            last_installable_ms: last_finish_ms,
            p50_bound_ratio: p50_ms.and_then(|time| compute_ratio(time, lower_bound.p50.bound_ms)),
            p90_bound_ratio: p90_ms.and_then(|time| compute_ratio(time, lower_bound.p90.bound_ms)),
            p99_bound_ratio: p99_ms.and_then(|time| compute_ratio(time, lower_bound.p99.bound_ms)),
            p100_bound_ratio: p100_ms
                .and_then(|time| compute_ratio(time, lower_bound.p100.bound_ms)),
            lower_bound,
            run_count: measurements.run_count,
            runs_per_second: compute_ratio(run_count, last_finish_ms / 1000.0),
            builds_per_accepted_action: compute_ratio(
                measurements.accepted_action_run_count as f64,
                accepted_count,
            ),
            all_runs_per_accepted_action: compute_ratio(run_count, accepted_count),
            fleet_work_ms: measurements.fleet_work_ms,
            local_work_ms: measurements.local_work_ms,
            mirror_egress_bytes: measurements.mirror_egress_bytes,
            cache_egress_bytes: measurements.cache_egress_bytes,
            background_job_count: measurements.background_start_ms.len(),
            background_start_p99_ms: select_quantile(&mut measurements.background_start_ms, 0.99),
            background_accept_p99_ms: select_quantile(&mut measurements.background_accept_ms, 0.99),
            invalidated_count,
            scored_count: times.len(),
            scored_share: compute_ratio(times.len() as f64, invalidated_count as f64),
            unfinished_scored_count: times.iter().filter(|time| time.is_infinite()).count(),
            accepted_count: measurements.accepted_count,
            forged_accepted_count: measurements.forged_accepted_count,
            disputed_count: measurements.disputed_count,
            propagated_count: propagation.propagated_count,
            propagation_budget: propagation.budget,
            deferred_count: ground_truth
                .list_invalidated()
                .filter(|&package| propagation.is_deferred[package])
                .count(),
            blocked_count,
            blocked_share: compute_ratio(blocked_count as f64, invalidated_count as f64),
            fix: FixReport::new(
                workload,
                ground_truth,
                &measurements.installable_with_local_builds_ms,
            ),
            installability: Installability::new(workload, &measurements.bindings),
            violations: measurements.violations,
        }
    }
}

fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| numerator / denominator)
}
