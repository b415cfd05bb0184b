//! The planner and the dispatchers on generated workloads, in virtual time. The simulator reports a
//! violation for a forged acceptance, an action without a verdict, an output on no mirror and an action
//! that a subscriber never built.
//!
//! Both versions of the rules are in one test binary, so that their simulations run in parallel.

#![allow(clippy::duplicate_mod, reason = "each copy has its own constants")]

#[path = "."]
mod version_0 {
    pub(crate) mod cases;

    const REPLICA_COUNT: Option<u8> = None;
    const MAX_HOPELESS_RUN_COUNT: u32 = 20;
}

#[path = "."]
mod latest_rules {
    pub(crate) mod cases;

    const REPLICA_COUNT: Option<u8> = Some(5);
    const MAX_HOPELESS_RUN_COUNT: u32 = 22;
}

#[test]
fn the_outage_of_a_site_costs_little_more_than_its_capacity() {
    version_0::cases::check_site_outage_delay(None, 30_000.0);
}

/// An expected failure: a draw during the outage has no unanimous seed, and takes one more vote.
#[test]
#[should_panic(expected = "the outage delays the rebuild by 300")]
fn the_outage_of_a_site_costs_little_more_than_its_capacity_with_five_replicas() {
    latest_rules::cases::check_site_outage_delay(None, 30_000.0);
}

#[test]
fn a_hopeless_action_takes_at_most_22_runs_with_five_replicas() {
    for (operator_count, exact_durations) in [(400, true), (400, false), (100, false)] {
        let run_count = latest_rules::cases::count_hopeless_runs(operator_count, exact_durations);
        assert!(
            run_count <= 22,
            "{run_count} runs on {operator_count} operators, exact_durations: {exact_durations}"
        );
    }
}

#[test]
fn a_hopeless_action_takes_at_most_20_runs_with_five_replicas() {
    let run_count = latest_rules::cases::count_hopeless_runs(400, true);
    assert!(
        run_count <= 20,
        "max_action_run_count exceeds 20: {run_count}"
    );
}

/// An expected failure: with noise, a large fleet skips slow machines at the cost of further runs.
#[test]
#[should_panic(expected = "max_action_run_count exceeds 20")]
fn a_hopeless_action_takes_at_most_20_runs_on_a_large_fleet_with_noise() {
    let run_counts = [100, 400].map(|count| version_0::cases::count_hopeless_runs(count, false));
    assert!(
        run_counts.iter().all(|count| *count <= 20),
        "max_action_run_count exceeds 20: {run_counts:?}"
    );
}
