//! The simulations that run under each version of the rules. The parent module selects the version.

use hearth_bench::generate::{GenerateOptions, NodeFault, Shape, generate_workload};
use hearth_bench::ground_truth::GroundTruth;
use hearth_bench::simulate::{SimulateOptions, SimulationReport, simulate_workload};
use hearth_bench::workload::{
    Behaviour, Event, EventKind, FaultKind, FaultRole, NondeterminismCause, NondeterminismKind,
    Phase, Workload,
};

use super::{MAX_HOPELESS_RUN_COUNT, REPLICA_COUNT};

fn run_simulation(workload: &Workload, options: &SimulateOptions) -> SimulationReport {
    let options = SimulateOptions {
        replica_count: REPLICA_COUNT,
        ..options.clone()
    };
    simulate_workload(workload, &options).unwrap()
}

fn simulate_with(workload: &Workload, options: &SimulateOptions) -> SimulationReport {
    let report = run_simulation(workload, options);
    assert_eq!(report.rollout.violations.violations, [""; 0]);
    assert_eq!(report.rollout.unfinished_scored_count, 0);
    assert!(report.details.settled_ms.is_some());
    report
}

fn create_simulate_options(exact_durations: bool) -> SimulateOptions {
    SimulateOptions {
        exact_durations,
        ..SimulateOptions::default()
    }
}

fn simulate(workload: &Workload, exact_durations: bool) -> SimulationReport {
    simulate_with(workload, &create_simulate_options(exact_durations))
}

fn get_duration_ms(report: &SimulationReport) -> f64 {
    report.rollout.p100_ms.unwrap()
}

/// 300 packages with short builds.
fn create_options(operator_count: usize) -> GenerateOptions {
    GenerateOptions {
        operator_count: Some(operator_count),
        time_factor: 0.005,
        unlimited_links: true,
        background_interval_ms: Some(2_000.0),
        ..GenerateOptions::new(Shape::Deep, 0.005)
    }
}

/// 300 deterministic packages of one second each, on equal honest operators with `slot_count` slots.
fn create_plain_workload(shape: Shape, operator_count: usize, slot_count: u32) -> Workload {
    let mut workload = generate_workload(&GenerateOptions {
        shape,
        ..create_options(operator_count)
    })
    .unwrap();
    for package in &mut workload.packages {
        package.cpu_ms = 1_000.0;
        package.nondeterminism_kind = NondeterminismKind::None;
        package.embedded_deps = Some(Vec::new());
        package.nondeterminism_cause = NondeterminismCause::Irreducible;
    }
    for operator in &mut workload.fleet.operators {
        operator.behaviour = Behaviour::Honest;
        operator.machines.truncate(1);
        let machine = &mut operator.machines[0];
        machine.slots = slot_count;
        machine.speed = 1.0;
        machine.churn = None;
    }
    workload.events.retain(|event| {
        matches!(
            event.kind,
            EventKind::Submit { .. } | EventKind::CollusionStart
        )
    });
    workload
}

/// Adds events to the `rebuild` phase.
fn add_events(workload: &mut Workload, events: impl IntoIterator<Item = (f64, EventKind)>) {
    let events = events.into_iter().map(|(at_ms, kind)| Event {
        phase: Phase::Rebuild,
        at_ms,
        kind,
    });
    workload.events.extend(events);
    workload.events.sort_by(|left, right| {
        left.phase
            .cmp(&right.phase)
            .then(left.at_ms.total_cmp(&right.at_ms))
    });
}

fn create_background_jobs(interval_ms: f64, count: u32) -> impl Iterator<Item = (f64, EventKind)> {
    (1..=count).map(move |index| {
        let name = format!("job-{index}");
        let submitter = "developer".to_owned();
        let job = EventKind::BackgroundJob {
            name,
            submitter,
            cpu_ms: 1_000.0,
            output_bytes: 1,
        };
        (f64::from(index) * interval_ms, job)
    })
}

#[test]
fn a_rebuild_completes_despite_every_scripted_builder_and_node_fault() {
    for exact_durations in [true, false] {
        for seed in 1..=4 {
            let options = GenerateOptions {
                seed,
                faulty_operators: true,
                supersede: true,
                uniform_nondeterminism: seed == 4,
                node_fault: vec![
                    NodeFault::SchedulerCrash,
                    NodeFault::SchedulerPartition,
                    NodeFault::StorageCrash,
                ],
                ..create_options(100)
            };
            let report = simulate(&generate_workload(&options).unwrap(), exact_durations);
            assert_eq!(report.rollout.forged_accepted_count, 0);
        }
    }
}

#[test]
fn the_same_seed_gives_the_same_figures() {
    for exact_durations in [true, false] {
        let workload = generate_workload(&create_options(12)).unwrap();
        let [first, second] = [(); 2].map(|()| simulate(&workload, exact_durations).rollout);
        assert_eq!(
            (first.p100_ms, first.run_count),
            (second.p100_ms, second.run_count)
        );
    }
}

#[test]
fn dependents_of_a_nondeterministic_core_library_are_built_on_local_copies() {
    for operator_count in [3, 4, 8, 20, 40, 100, 400] {
        let mut workload = create_plain_workload(Shape::Deep, operator_count, 4);
        let core = &mut workload.packages[0];
        core.nondeterminism_kind = NondeterminismKind::Unique;
        core.nondeterminism_probability = 1.0;
        for exact_durations in [true, false] {
            let options = SimulateOptions {
                subscriber_count: 1,
                exact_durations,
                ..SimulateOptions::default()
            };
            let report = simulate_with(&workload, &options);
            assert_eq!(report.rollout.disputed_count, 1);
            // Where machines seem unequal, a large fleet skips slow ones at the cost of further runs.
            let run_count = if exact_durations || operator_count <= 40 {
                report.details.max_action_run_count
            } else {
                report.details.max_level_run_count
            };
            let max_run_count = match (operator_count, exact_durations) {
                (400, true) => MAX_HOPELESS_RUN_COUNT,
                _ => 20,
            };
            assert!(
                run_count <= max_run_count,
                "a hopeless action took {run_count} runs with {operator_count} operators: {options:?}"
            );
        }
    }
}

/// Returns the runs of an action that always differs, with one subscriber.
pub(crate) fn count_hopeless_runs(operator_count: usize, exact_durations: bool) -> u32 {
    let mut workload = create_plain_workload(Shape::Deep, operator_count, 4);
    let core = &mut workload.packages[0];
    core.nondeterminism_kind = NondeterminismKind::Unique;
    core.nondeterminism_probability = 1.0;
    let options = SimulateOptions {
        subscriber_count: 1,
        ..create_simulate_options(exact_durations)
    };
    let report = simulate_with(&workload, &options);
    report.details.max_action_run_count
}

#[test]
fn a_difference_that_every_dependent_embeds_propagates_only_within_the_budget() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Deep, 8, 4);
        for package in &mut workload.packages {
            package.embedded_deps = None;
        }
        let core = &mut workload.packages[0];
        core.nondeterminism_kind = NondeterminismKind::Unique;
        core.nondeterminism_probability = 1.0;
        // Setup spends its budget too, and every package that it defers is invalidated.
        let options = SimulateOptions {
            settings: vec!["min_propagation_budget=40".to_owned()],
            ..create_simulate_options(exact_durations)
        };
        let report = simulate_with(&workload, &options).rollout;
        assert_eq!(report.propagated_count, 40);
        assert_eq!(report.deferred_count, report.invalidated_count - 41);
        for at_ms in [10_000.0, 30_000.0] {
            let mut workload = workload.clone();
            let fault = EventKind::NodeFault {
                role: FaultRole::Scheduler,
                kind: FaultKind::Crash,
                duration_ms: 5_000.0,
            };
            add_events(&mut workload, [(at_ms, fault)]);
            assert_eq!(
                simulate_with(&workload, &options).rollout.propagated_count,
                40
            );
        }
    }
}

#[test]
fn a_two_valued_core_library_is_accepted_once_enough_operators_agree() {
    for exact_durations in [true, false] {
        for operator_count in [8, 100, 400] {
            let mut workload = create_plain_workload(Shape::Deep, operator_count, 4);
            let core = &mut workload.packages[0];
            core.nondeterminism_kind = NondeterminismKind::TwoValued;
            core.nondeterminism_probability = 0.5;
            assert_eq!(
                simulate(&workload, exact_durations).rollout.disputed_count,
                0
            );
        }
    }
}

#[test]
fn nondeterminism_of_either_kind_settles_and_disputes_no_other_package() {
    for exact_durations in [true, false] {
        for operator_count in [3, 4, 8, 400] {
            let plain_workload = create_plain_workload(Shape::Deep, operator_count, 4);
            let leaf_index = plain_workload.packages.len() - 1;
            for index in [0, leaf_index] {
                for (kind, probability) in [
                    (NondeterminismKind::TwoValued, 0.5),
                    (NondeterminismKind::Unique, 1.0),
                ] {
                    let mut workload = plain_workload.clone();
                    let package = &mut workload.packages[index];
                    package.nondeterminism_kind = kind;
                    package.nondeterminism_probability = probability;
                    let report =
                        run_simulation(&workload, &create_simulate_options(exact_durations));
                    let case = format!("{operator_count} operators, package {index}, {kind:?}");
                    // Three or four operators can split so that neither value passes. The workload
                    // still scores the dependents, and exactly those that install it need a local build.
                    let is_local = report.rollout.disputed_count == 1;
                    let is_two_valued = kind == NondeterminismKind::TwoValued;
                    assert!(
                        is_local != is_two_valued || (is_two_valued && operator_count <= 4),
                        "{case}"
                    );
                    let ground_truth = GroundTruth::new(&workload).unwrap();
                    let dependents = ground_truth.list_scored().filter(|scored| {
                        workload
                            .compute_runtime_closure(&[*scored])
                            .contains(&index)
                    });
                    let local_count = if is_local { dependents.count() } else { 0 };
                    let violations = &report.rollout.violations;
                    assert_eq!(violations.violation_count, local_count, "{case}");
                    assert_eq!(report.rollout.unfinished_scored_count, 0, "{case}");
                    assert!(
                        violations
                            .violations
                            .iter()
                            .all(|text| text.ends_with("is NeedsLocalBuild")),
                        "{case}"
                    );
                    assert!(report.details.settled_ms.is_some(), "{case}");
                    assert!(report.rollout.disputed_count <= 1, "{case}");
                }
            }
        }
    }
}

#[test]
fn an_indispensable_operator_that_hangs_with_heartbeats_gets_its_run_again() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Flat, 3, 8);
        workload.fleet.operators[0].behaviour = Behaviour::Stall { probability: 0.2 };
        assert!(
            simulate(&workload, exact_durations)
                .details
                .repeated_run_count
                > 0
        );
    }
}

#[test]
fn a_hoarder_gets_a_shrinking_share_and_delays_little() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Flat, 8, 4);
        let undisturbed_ms = get_duration_ms(&simulate(&workload, exact_durations));
        workload.fleet.operators[0].behaviour = Behaviour::Hoard {
            slot_multiplier: 200,
        };
        let report = simulate(&workload, exact_durations);
        let run_counts = &report.details.operator_run_counts;
        assert!(run_counts[0] < run_counts[1] / 2, "{run_counts:?}");
        assert!(get_duration_ms(&report) < 1.6 * undisturbed_ms);
    }
}

#[test]
fn withheld_outputs_and_false_failures_only_delay() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Deep, 8, 4);
        workload.fleet.operators[0].behaviour = Behaviour::WithholdOutput { probability: 1.0 };
        workload.fleet.operators[1].behaviour = Behaviour::ReportFailure { probability: 1.0 };
        assert_eq!(
            simulate(&workload, exact_durations).rollout.disputed_count,
            0
        );
    }
}

#[test]
fn a_long_build_finishes_once_although_forgers_answer_at_once() {
    let mut workload = create_plain_workload(Shape::Flat, 20, 8);
    workload.packages[0].cpu_ms = 600_000.0;
    for operator in &mut workload.fleet.operators[..2] {
        operator.behaviour = Behaviour::Collude {
            forge_probability: 1.0,
            initially_on: false,
            publish_unassigned: true,
            forge_all_nondeterministic: false,
        };
    }
    // With noise, the slowest of three runs exceeds 700 s on half of the seeds. A restart after the
    // first finished run would take a second build's time.
    for (exact_durations, limit_ms) in [(true, 620_000.0), (false, 1_050_000.0)] {
        let options = SimulateOptions {
            // The setup phase teaches a build time that is far too short.
            setup_time_factor: 0.001,
            exact_durations,
            ..SimulateOptions::default()
        };
        let duration_ms = get_duration_ms(&simulate_with(&workload, &options));
        assert!(
            duration_ms < limit_ms,
            "{duration_ms} ms against {limit_ms} ms"
        );
    }
}

/// Poisoned actions are still built to a verdict, on idle capacity, so they must cost no time.
fn count_poisoned_runs(workload: &Workload, options: &SimulateOptions) -> u64 {
    let report = simulate_with(workload, options);
    let poisoned_run_count = report.details.abandoned_run_count;
    let run_count = report.rollout.run_count;
    assert!(
        poisoned_run_count < run_count / 3,
        "{poisoned_run_count} of {run_count}"
    );
    let idle_run_count = report.details.idle_abandoned_run_count;
    assert!(
        poisoned_run_count - idle_run_count < (run_count - idle_run_count) / 5,
        "{poisoned_run_count} of {run_count}, {idle_run_count} of them on idle capacity"
    );
    let cautious_options = SimulateOptions {
        settings: vec!["speculation=false".to_owned()],
        ..options.clone()
    };
    let duration_ms = get_duration_ms(&report);
    let cautious_ms = get_duration_ms(&simulate_with(workload, &cautious_options));
    assert!(
        duration_ms < 1.1 * cautious_ms,
        "{duration_ms} against {cautious_ms}"
    );
    // A new planner must find the inputs of the poisoned actions in the log, and build them too.
    for at_ms in [1_000.0, 2_000.0, 3_000.0, 5_000.0] {
        let mut workload = workload.clone();
        let fault = EventKind::NodeFault {
            role: FaultRole::Scheduler,
            kind: FaultKind::Crash,
            duration_ms: 5_000.0,
        };
        add_events(&mut workload, [(at_ms, fault)]);
        simulate_with(&workload, options);
    }
    poisoned_run_count
}

#[test]
fn colluders_who_start_honest_waste_few_speculative_runs() {
    let mut workload = create_plain_workload(Shape::Deep, 100, 4);
    for operator in &mut workload.fleet.operators[..10] {
        // The fastest machines, so that they get the lead runs.
        operator.machines[0].speed = 4.0;
        operator.behaviour = Behaviour::Collude {
            forge_probability: 1.0,
            initially_on: false,
            publish_unassigned: false,
            forge_all_nondeterministic: false,
        };
    }
    // Forgers that answer at once are too fast to be speculated on.
    for exact_durations in [true, false] {
        let report = simulate(&workload, exact_durations);
        assert!(report.details.abandoned_run_count < report.rollout.run_count / 5);
    }
    let check_seed = |seed, exact_durations| {
        let options = SimulateOptions {
            seed,
            exact_durations,
            slow_forgers: true,
            setup_time_factor: 1.0,
            ..SimulateOptions::default()
        };
        count_poisoned_runs(&workload, &options)
    };
    // The seed decides which lead runs the forgers win. Each mode needs a seed with poisoned runs.
    assert_ne!([1, 2, 3, 4].map(|seed| check_seed(seed, true)), [0; 4]);
    assert_ne!([1, 2, 3].map(|seed| check_seed(seed, false)), [0; 3]);
}

#[test]
fn work_waits_out_the_loss_of_every_builder() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Flat, 8, 4);
        let undisturbed_ms = get_duration_ms(&simulate(&workload, exact_durations));
        for operator in workload
            .fleet
            .operators
            .clone()
            .into_iter()
            .map(|operator| operator.name)
        {
            let offline = EventKind::OperatorOffline {
                operator: operator.clone(),
            };
            add_events(
                &mut workload,
                [
                    (5_000.0, offline),
                    (125_000.0, EventKind::OperatorOnline { operator }),
                ],
            );
        }
        let delay_ms = get_duration_ms(&simulate(&workload, exact_durations)) - undisturbed_ms;
        assert!((118_000.0..125_000.0).contains(&delay_ms), "{delay_ms}");
    }
}

#[test]
fn a_planner_failover_costs_under_five_seconds_and_restarts_no_run() {
    for exact_durations in [true, false] {
        let mut undisturbed = create_plain_workload(Shape::Flat, 30, 2);
        undisturbed
            .packages
            .iter_mut()
            .for_each(|package| package.cpu_ms = 8_000.0);
        let undisturbed_ms = get_duration_ms(&simulate(&undisturbed, exact_durations));
        for kind in [FaultKind::Crash, FaultKind::Partition] {
            let mut workload = undisturbed.clone();
            add_events(
                &mut workload,
                [(
                    28_000.0,
                    EventKind::NodeFault {
                        role: FaultRole::Scheduler,
                        kind,
                        duration_ms: 20_000.0,
                    },
                )],
            );
            let report = simulate(&workload, exact_durations);
            assert_eq!(report.details.repeated_run_count, 0);
            assert!(
                get_duration_ms(&report) < undisturbed_ms + 5_000.0,
                "{kind:?}: {} against {undisturbed_ms}",
                get_duration_ms(&report)
            );
        }
    }
}

#[test]
fn a_small_job_overtakes_a_rebuild_and_a_flood_of_small_jobs_leaves_it_half_of_the_fleet() {
    for exact_durations in [true, false] {
        let undisturbed = create_plain_workload(Shape::Flat, 6, 2);
        let undisturbed_ms = get_duration_ms(&simulate(&undisturbed, exact_durations));
        let mut workload = undisturbed.clone();
        add_events(&mut workload, create_background_jobs(5_000.0, 8));
        assert!(
            simulate(&workload, exact_durations)
                .rollout
                .background_accept_p99_ms
                .unwrap()
                < 3_000.0
        );
        // These jobs alone need twice the fleet.
        let mut workload = undisturbed;
        add_events(&mut workload, create_background_jobs(125.0, 2_000));
        let flooded_ms = get_duration_ms(&simulate(&workload, exact_durations));
        assert!(
            (1.5 * undisturbed_ms..2.4 * undisturbed_ms).contains(&flooded_ms),
            "{flooded_ms} against {undisturbed_ms}"
        );
    }
}

#[test]
fn a_resubmitted_revision_and_a_copy_on_another_channel_share_one_set_of_runs() {
    for exact_durations in [true, false] {
        let mut workload = create_plain_workload(Shape::Deep, 3, 4);
        let single_run_count = simulate(&workload, exact_durations).rollout.run_count;
        let revision = workload.metadata.final_revision.clone().unwrap();
        let submitter = "other".to_owned();
        let copy = EventKind::Submit {
            revision: "copy".to_owned(),
            submitter: submitter.clone(),
            parent: Some(revision.clone()),
            changed: Vec::new(),
            supersedes: None,
        };
        add_events(
            &mut workload,
            [
                (3_000.0, copy),
                (
                    6_000.0,
                    EventKind::Resubmit {
                        revision,
                        submitter,
                    },
                ),
            ],
        );
        let report = simulate(&workload, exact_durations);
        assert_eq!(
            (report.rollout.run_count, report.details.repeated_run_count),
            (single_run_count, 0)
        );
    }
}

#[test]
fn outputs_that_every_mirror_lost_are_rebuilt() {
    for exact_durations in [true, false] {
        let workload = create_plain_workload(Shape::Deep, 4, 4);
        let report = simulate_with(
            &workload,
            &SimulateOptions {
                lost_output_share: 1.0,
                ..create_simulate_options(exact_durations)
            },
        );
        assert!(report.details.settled_ms.unwrap() as f64 > get_duration_ms(&report) + 10_000.0);
    }
}

#[test]
fn idle_operators_soon_replace_stalled_runs_of_an_action_without_an_answer() {
    let mut workload = create_plain_workload(Shape::Flat, 9, 8);
    // After builds this short, the planner adds no run merely because an action is late.
    for package in &mut workload.packages {
        package.cpu_ms = 1.0;
    }
    // The job runs alone, before the rebuild.
    for event in &mut workload.events {
        if event.phase == Phase::Rebuild {
            event.at_ms += 200_000.0;
        }
    }
    // The stalling operators miss the setup phase, so the planner knows no failure rate for them.
    for index in 0..6 {
        let operator = &mut workload.fleet.operators[index];
        operator.behaviour = Behaviour::Stall { probability: 1.0 };
        let operator = operator.name.clone();
        let offline = Event {
            phase: Phase::Setup,
            at_ms: 0.0,
            kind: EventKind::OperatorOffline {
                operator: operator.clone(),
            },
        };
        workload.events.insert(0, offline);
        add_events(
            &mut workload,
            [(0.0, EventKind::OperatorOnline { operator })],
        );
    }
    add_events(&mut workload, create_background_jobs(5_000.0, 1));
    // The seed decides how many stalling operators precede the first honest one in the draw.
    for (seed, exact_durations) in (1..=8).flat_map(|seed| [(seed, true), (seed, false)]) {
        let options = SimulateOptions {
            seed,
            exact_durations,
            ..SimulateOptions::default()
        };
        let rollout = simulate_with(&workload, &options).rollout;
        let accept_ms = rollout.background_accept_p99_ms.unwrap();
        assert!(accept_ms < 40_000.0, "seed {seed}: {accept_ms}");
    }
}

#[test]
fn the_outage_of_a_site_costs_little_more_than_its_capacity_and_its_replica() {
    // The site's replica is absent from both runs, so that their draws need equally many votes.
    let replica_fault = EventKind::NodeFault {
        role: FaultRole::Storage,
        kind: FaultKind::Partition,
        duration_ms: 45_000.0,
    };
    check_site_outage_delay(Some(replica_fault), 25_000.0);
}

/// Compares runs with and without the outage of a site. Both have `common_fault` at the same time.
pub(crate) fn check_site_outage_delay(common_fault: Option<EventKind>, max_delay_ms: f64) {
    let mut workload = create_plain_workload(Shape::Flat, 90, 1);
    for package in &mut workload.packages {
        package.cpu_ms = 10_000.0;
    }
    add_events(&mut workload, common_fault.map(|fault| (45_000.0, fault)));
    for (seed, exact_durations) in (1..=4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let [undisturbed_ms, disturbed_ms] = [None, Some(45_000)].map(|site_outage_at_ms| {
            let options = SimulateOptions {
                seed,
                exact_durations,
                site_outage_at_ms,
                ..SimulateOptions::default()
            };
            get_duration_ms(&simulate_with(&workload, &options))
        });
        let delay_ms = disturbed_ms - undisturbed_ms;
        // A third of the fleet for 45 s is 15 s of the whole.
        assert!(
            (5_000.0..max_delay_ms).contains(&delay_ms),
            "seed {seed}: the outage delays the rebuild by {delay_ms} ms"
        );
    }
}

#[test]
fn a_rebuild_with_links_noise_and_faults_completes_and_is_repeatable() {
    let options = GenerateOptions {
        unlimited_links: false,
        faulty_operators: true,
        supersede: true,
        node_fault: vec![NodeFault::SchedulerCrash],
        ..create_options(100)
    };
    let workload = generate_workload(&options).unwrap();
    let [first, second] =
        [(); 2].map(|()| simulate_with(&workload, &SimulateOptions::default()).rollout);
    assert_eq!(
        (first.demand_p90_ms, first.mirror_egress_bytes),
        (second.demand_p90_ms, second.mirror_egress_bytes)
    );
}

#[test]
fn a_machine_downloads_each_blob_of_a_closure_once() {
    let mut workload = create_plain_workload(Shape::Chain, 40, 1);
    workload
        .packages
        .iter_mut()
        .for_each(|package| package.output_bytes = 1);
    // With noise, the planner would prefer the machines that seem fastest.
    let options = SimulateOptions {
        exact_durations: true,
        ..SimulateOptions::default()
    };
    let egress_bytes = simulate_with(&workload, &options)
        .rollout
        .mirror_egress_bytes;
    // Each of the 40 machines needs nearly all 300 outputs, and builds few of them itself.
    assert!((8_000..12_000).contains(&egress_bytes), "{egress_bytes}");
}

#[test]
fn each_kind_of_link_limits_a_rebuild() {
    for exact_durations in [true, false] {
        let mut unlimited = create_plain_workload(Shape::Deep, 8, 4);
        unlimited.metadata.size_factor = None;
        for package in &mut unlimited.packages {
            package.output_bytes = 1_000_000;
        }
        let unlimited_ms = get_duration_ms(&simulate(&unlimited, exact_durations));
        // The limited links of each case carry 3,000 bytes per millisecond in total.
        for (download_mbit_s, upload_mbit_s, mirror_mbit_s) in [
            (Some(3.0), None, None),
            (None, Some(3.0), None),
            (None, None, Some(8.0)),
        ] {
            let mut workload = unlimited.clone();
            workload.fleet.mirror_mbit_s = mirror_mbit_s;
            for operator in &mut workload.fleet.operators {
                let machine = &mut operator.machines[0];
                machine.download_mbit_s = download_mbit_s;
                machine.upload_mbit_s = upload_mbit_s;
            }
            let report = simulate(&workload, exact_durations);
            // Each output is uploaded at least once.
            let byte_count = match download_mbit_s {
                Some(_) => report.rollout.mirror_egress_bytes,
                None => 1_000_000 * report.rollout.scored_count as u64,
            };
            let transfer_ms = byte_count as f64 / 3_000.0;
            assert!(
                (unlimited_ms..get_duration_ms(&report)).contains(&transfer_ms),
                "{transfer_ms} ms of transfers, {unlimited_ms} ms without links: {report:?}"
            );
        }
    }
}
