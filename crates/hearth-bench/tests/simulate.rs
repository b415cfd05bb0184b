//! The planner and the dispatchers on generated workloads, in virtual time. The simulator reports a
//! violation for a forged acceptance, an action without a verdict and an output on no mirror.

use hearth_bench::generate::{GenerateOptions, NodeFault, Shape, generate_workload};
use hearth_bench::simulate::{SimulateOptions, SimulationReport, simulate_workload};
use hearth_bench::workload::Workload;

fn simulate(workload: &Workload, options: &SimulateOptions) -> SimulationReport {
    let report = simulate_workload(workload, options).unwrap();
    assert_eq!(report.rollout.violations.violations, [""; 0]);
    assert_eq!(report.rollout.unfinished_scored_count, 0);
    report
}

/// 300 packages with short builds.
fn create_options(operator_count: usize) -> GenerateOptions {
    GenerateOptions {
        operator_count: Some(operator_count),
        time_factor: 0.005,
        background_interval_ms: Some(2_000.0),
        ..GenerateOptions::new(Shape::Deep, 0.005)
    }
}

#[test]
fn a_rebuild_completes_despite_every_scripted_builder_and_node_fault() {
    let options = GenerateOptions {
        faulty_operators: true,
        supersede: true,
        node_fault: vec![
            NodeFault::SchedulerCrash,
            NodeFault::SchedulerPartition,
            NodeFault::StorageCrash,
        ],
        ..create_options(100)
    };
    let report = simulate(
        &generate_workload(&options).unwrap(),
        &SimulateOptions::default(),
    );
    assert_eq!(report.rollout.forged_accepted_count, 0);
    assert!(report.rollout.disputed_count > 0);
}

#[test]
fn the_same_seed_gives_the_same_figures() {
    let workload = generate_workload(&create_options(12)).unwrap();
    let [first, second] =
        [(); 2].map(|()| simulate(&workload, &SimulateOptions::default()).rollout);
    assert_eq!(
        (first.p100_ms, first.run_count),
        (second.p100_ms, second.run_count)
    );
}
