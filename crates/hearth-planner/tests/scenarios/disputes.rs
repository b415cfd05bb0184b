//! Escalation and local inputs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{
    CommandJob, DependencyKind, DrawPolicy, Entry, Job, Level, OperatorId, Package, SandboxProfile,
    hash_in_domain,
};
use hearth_planner::WaitKind;
use hearth_state::PackageStatus::{Failed, Inconclusive, Installable, NeedsLocalBuild};

use crate::network::{Ending, GIB, Network, Script, create_package, get_name};

/// Each run of `library` at one of `levels` gives new bytes.
fn create_network(operator_count: u32, levels: &'static [Level]) -> Network {
    Network::new(operator_count, move |index, task| {
        let differs = get_name(task) == "library" && levels.contains(&task.build.level);
        Script::with_ending(Ending::Output(if differs { index as u64 + 1 } else { 0 }))
    })
}

#[test]
fn a_dispute_that_the_serial_level_settles_needs_no_local_build() {
    for operator_count in [4, 5, 40] {
        let mut network = create_network(operator_count, &[Level::Base]);
        network.publish(
            "stable",
            [
                create_package("library", &[]),
                create_package("program", &["library"]),
            ],
        );
        network.wait_for_status("stable", "program", Installable, 15_000);
    }
}

#[test]
fn an_action_that_always_differs_becomes_local_whenever_the_scheduler_restarts() {
    for restart_ms in (0..6_000).step_by(300) {
        let mut network = create_network(8, &[Level::Base, Level::Serial]);
        network.builders[0].is_online = false;
        network.publish(
            "stable",
            [
                create_package("library", &[]),
                create_package("program", &["library"]),
            ],
        );
        network.advance(restart_ms);
        network.restart_scheduler();
        network.wait_for_status("stable", "program", NeedsLocalBuild, 30_000);
        let task = &network.started_runs.last().unwrap().1;
        assert_eq!(task.local_builds[0].build.recipe.name.as_str(), "library");
    }
}

#[test]
fn an_escalation_does_not_wait_for_operators_with_permanent_host_errors() {
    let mut network = Network::new(8, |index, task| {
        Script::with_ending(match (index, task.build.level) {
            (0 | 1, _) => Ending::HostError,
            (_, Level::Base) => Ending::Output(index as u64),
            (_, Level::Serial) => Ending::Output(0),
        })
    });
    network.publish("stable", [create_package("library", &[])]);
    network.wait_for_status("stable", "library", Installable, 30_000);
}

#[test]
fn the_failures_of_several_operators_count_together_toward_an_escalation() {
    for (operator_count, failing_count) in [(12, 6), (20, 8)] {
        let mut network = Network::new(operator_count, move |index, task| {
            Script::with_ending(match task.build.level {
                Level::Base if index < failing_count => Ending::HostError,
                Level::Base => Ending::Output(index as u64),
                Level::Serial => Ending::Output(0),
            })
        });
        network.publish("stable", [create_package("library", &[])]);
        network.wait_for_status("stable", "library", Installable, 60_000);
        for index in 0..failing_count {
            let runs = network
                .started_runs
                .iter()
                .filter(|run| run.0 == index && run.1.build.level == Level::Base);
            assert!(runs.count() < 3, "operator {index} was tried three times");
        }
    }
}

#[test]
fn dependents_of_a_local_build_do_not_wait_for_packages_with_less_demand() {
    let mut network = create_network(6, &[Level::Base, Level::Serial]);
    let popular_packages = [
        create_package("library", &[]),
        create_package("program", &["library"]),
    ]
    .map(|mut package| {
        package.metadata.demand = 1_000;
        package
    });
    let others = (0..400).map(|index| create_package(&format!("other-{index}"), &[]));
    network.publish("stable", others.chain(popular_packages));
    network.wait_for_status("stable", "program", NeedsLocalBuild, 30_000);
    let run_count = network.started_runs.len();
    assert!(
        run_count < 100,
        "{run_count} runs started before the verdict"
    );
}

#[test]
fn short_dependents_of_a_long_local_build_share_one_machine_of_each_operator() {
    const LIBRARY_MS: u64 = 8_000;
    let operators = Vec::from_iter((0..15).map(|index| index / 3));
    let mut holders = BTreeSet::new();
    let mut network = Network::with_builders(&operators, move |index, task| match get_name(task) {
        "library" => Script {
            build_ms: LIBRARY_MS,
            ..Script::with_ending(Ending::Output(index as u64 + 1))
        },
        _ if task.local_builds.is_empty() => Script::QUICK,
        _ => Script {
            fetch_ms: LIBRARY_MS * u64::from(holders.insert(index)),
            ..Script::QUICK
        },
    });
    // They set the expected build time of the programs.
    let others = (0..20).map(|index| create_package(&format!("other-{index}"), &[]));
    network.publish("stable", others);
    network.advance(10_000);
    let names = Vec::from_iter((0..3).map(|index| format!("program-{index}")));
    let programs = names.iter().map(|name| create_package(name, &["library"]));
    // The runs of a small release would not wait.
    let others = (20..60).map(|index| create_package(&format!("other-{index}"), &[]));
    let packages = programs
        .chain(others)
        .chain([create_package("library", &[])]);
    network.publish("stable", packages);
    for name in &names {
        network.wait_for_status("stable", name, NeedsLocalBuild, 90_000);
    }
    let runs = network
        .started_runs
        .iter()
        .filter(|(_, task)| !task.local_builds.is_empty());
    let machines = BTreeSet::from_iter(runs.map(|(index, _)| *index));
    let used_operators = BTreeSet::from_iter(machines.iter().map(|index| operators[*index]));
    assert_eq!(machines.len(), used_operators.len(), "{machines:?}");
}

#[test]
fn a_dispute_among_unequal_operators_takes_few_consecutive_builds() {
    const BUILD_MS: u64 = 1_500;
    let operators = Vec::from_iter(0..400);
    let weights = Vec::from_iter(operators.iter().map(|index| 1 << (index % 7)));
    let mut network =
        Network::with_roster(&operators, &weights, DrawPolicy::DEFAULT, |index, _| {
            Script {
                build_ms: BUILD_MS,
                ..Script::with_ending(Ending::Output(index as u64))
            }
        });
    for index in 0..10 {
        let name = format!("library-{index}");
        network.publish("stable", [create_package(&name, &[])]);
        // Each level takes a quorum and the rest of its proof, and the base level its tolerated votes.
        network.wait_for_status("stable", &name, NeedsLocalBuild, 6 * BUILD_MS);
    }
}

#[test]
fn the_reference_operator_builds_both_levels_of_a_dispute() {
    for operator in 0..8 {
        let mut network = create_network(60, &[Level::Base, Level::Serial]);
        network.log.reference_operator = Some(OperatorId(operator));
        network.publish("stable", [create_package("library", &[])]);
        network.advance(15_000);
        let runs = network
            .started_runs
            .iter()
            .filter(|run| run.0 == operator as usize);
        assert_eq!(
            Vec::from_iter(runs.map(|run| run.1.build.level)),
            [Level::Base, Level::Serial]
        );
    }
}

fn create_command_package() -> Package {
    let mut package = create_package("library", &["shell"]);
    Arc::make_mut(&mut package.recipe).job = Job::Command(CommandJob {
        script: String::new(),
        environment: Default::default(),
        sources: Default::default(),
        root: "shell".parse().unwrap(),
        root_scripts: Vec::new(),
        profile: Default::default(),
    });
    package
}

#[test]
fn the_serial_level_is_abandoned_if_no_machine_has_its_profile() {
    let mut network = create_network(5, &[Level::Base]);
    let package = create_command_package();
    network.publish("stable", [create_package("shell", &[]), package]);
    network.wait_for_status("stable", "library", NeedsLocalBuild, 40_000);
}

#[test]
fn packages_whose_runs_mostly_agree_are_all_accepted() {
    let mut run_count = 0u64;
    let mut network = Network::new(40, move |_, _| {
        run_count += 1;
        let differs = hash_in_domain("run", &run_count)[0] < 77;
        Script::with_ending(Ending::Output(if differs { run_count } else { 0 }))
    });
    let names = Vec::from_iter((0..600).map(|index| format!("package-{index}")));
    network.publish("stable", names.iter().map(|name| create_package(name, &[])));
    for name in &names {
        network.wait_for_status("stable", name, Installable, 200_000);
    }
}

#[test]
fn a_task_has_the_build_dependencies_of_its_local_inputs() {
    let mut network = create_network(8, &[Level::Base, Level::Serial]);
    let mut library = create_package("library", &[]);
    Arc::make_mut(&mut library.recipe).dependencies =
        [("compiler".parse().unwrap(), DependencyKind::Build)].into();
    network.publish(
        "stable",
        [
            create_package("compiler", &[]),
            library,
            create_package("program", &["library"]),
        ],
    );
    network.wait_for_status("stable", "program", NeedsLocalBuild, 30_000);
    let task = &network.started_runs.last().unwrap().1;
    assert!(
        task.closure
            .iter()
            .any(|node| node.name.as_str() == "compiler")
    );
}

/// The budget is 4. Every run of `library` and of a package named `static-*` gives new bytes.
fn create_network_with_budget() -> Network {
    let mut network = Network::new(6, |index, task| {
        let differs = get_name(task) == "library" || get_name(task).starts_with("static");
        Script::with_ending(Ending::Output(if differs { index as u64 + 1 } else { 0 }))
    });
    network.limits.min_propagation_budget = Some(4);
    network.restart_scheduler();
    network
}

fn create_dependents(prefix: &str, count: usize) -> Vec<Package> {
    let dependents =
        (0..count).map(|index| create_package(&format!("{prefix}-{index}"), &["library"]));
    Vec::from_iter(
        [create_package("library", &[])]
            .into_iter()
            .chain(dependents),
    )
}

#[test]
fn a_release_spends_its_propagation_budget_once_a_day_and_defers_no_other_channel() {
    let mut network = create_network_with_budget();
    let list_deferred = |network: &Network| {
        let names = (0..12).map(|index| format!("static-{index}"));
        Vec::from_iter(names.filter(|name| network.get_status("stable", name) != NeedsLocalBuild))
    };
    network.publish("stable", create_dependents("static", 12));
    network.wait_until_idle(120_000);
    network.advance(60_000);
    let deferred = list_deferred(&network);
    assert_eq!(deferred.len(), 8);
    for name in &deferred {
        assert_eq!(network.count_started(name), 0);
        assert_eq!(
            network.get_reason("stable", name).kind,
            WaitKind::OverBudget
        );
    }

    let packages = [
        create_package("library", &[]),
        create_package(&deferred[0], &["library"]),
    ];
    network.publish("testing", packages);
    network.wait_for_status("testing", &deferred[0], NeedsLocalBuild, 30_000);

    for expected_count in [3, 0] {
        network.now += 24 * 3_600_000;
        network.advance(1_000);
        network.wait_until_idle(120_000);
        assert_eq!(list_deferred(&network).len(), expected_count);
    }
}

#[test]
fn dependents_that_reproduce_spend_no_propagation_budget() {
    let mut network = create_network_with_budget();
    network.publish("stable", create_dependents("dynamic", 30));
    network.wait_until_idle(120_000);
    for index in 0..30 {
        assert_eq!(
            network.get_status("stable", &format!("dynamic-{index}")),
            NeedsLocalBuild
        );
    }
}

#[test]
fn the_serial_level_ends_after_one_quorum_only_if_no_two_of_its_runs_agree() {
    let operators = Vec::from_iter(0..400);
    let quorum_size = 8;
    // The serial runs after the first `differing_count` agree.
    for (differing_count, expected) in [
        (quorum_size - 2, Installable),
        (quorum_size, NeedsLocalBuild),
    ] {
        let mut serial_count = 0;
        let mut network = Network::with_roster(
            &operators,
            &[1; 400],
            DrawPolicy::DEFAULT,
            move |index, task| {
                serial_count += u32::from(task.build.level == Level::Serial);
                Script::with_ending(Ending::Output(
                    u64::from(serial_count <= differing_count) * (index as u64 + 1),
                ))
            },
        );
        network.publish("stable", [create_package("library", &[])]);
        network.wait_for_status("stable", "library", expected, 10_000);
        let run_count = network.started_runs.len() as u32;
        assert!(expected == Installable || run_count == 2 * quorum_size + 2);
    }
}

#[test]
fn a_fast_dissenter_does_not_use_up_the_repeats_of_the_others() {
    // Operator 0 always dissents. Operator 1 differs from itself in its run `differing_run`.
    for (differing_run, expected) in [(15, Installable), (0, Inconclusive)] {
        let mut run_count = 0;
        let mut network = Network::new(3, move |index, task| {
            run_count += u64::from(index == 1);
            let differs = index == 0 || (index == 1 && run_count == differing_run);
            let variant = u64::from(differs && task.build.level == Level::Base);
            Script {
                build_ms: if index == 0 { 100 } else { 20_000 },
                ..Script::with_ending(Ending::Output(variant))
            }
        });
        network.publish("stable", [create_package("library", &[])]);
        network.wait_for_status("stable", "library", expected, 900_000);
        network.wait_until_idle(5_000);
    }
}

#[test]
fn the_serial_level_waits_for_a_capable_builder_that_is_offline() {
    // In the second fleet, the operator of builder 4 stays online with a small builder.
    for operators in [&[0, 1, 2, 3, 4][..], &[0, 1, 2, 3, 4, 4]] {
        let mut network = Network::with_builders(operators, |index, task| {
            Script::with_ending(match (index, task.build.level) {
                (_, Level::Base) => Ending::Output(index as u64 + 1),
                (2..=4, Level::Serial) => Ending::Output(0),
                (_, Level::Serial) => Ending::OverLimit,
            })
        });
        network.builders[4].poll.capacity.memory_bytes *= 2;
        network.advance(1_000);
        network.builders[4].is_online = false;
        network.advance(10_000);
        network.publish("stable", [create_package("library", &[])]);
        network.advance(300_000);
        network.builders[4].is_online = true;
        network.wait_for_status("stable", "library", Installable, 60_000);
    }
}

#[test]
fn the_serial_level_waits_for_a_builder_whose_probes_fail_for_a_while() {
    let base_profile = SandboxProfile::default();
    let all_profiles = vec![base_profile.clone(), base_profile.to_serial()];
    for (remaining_count, has_failover) in [(0, false), (1, false), (0, true)] {
        let mut network =
            Network::with_builders(&[0, 1, 2], |index, task| match task.build.level {
                Level::Base if task.build.recipe.name.as_str() == "library" => {
                    Script::with_ending(Ending::Output(index as u64 + 1))
                }
                Level::Base => Script::QUICK,
                Level::Serial => Script::QUICK,
            });
        for builder in &mut network.builders {
            builder.poll.profiles.clone_from(&all_profiles);
        }
        network.publish(
            "stable",
            [create_package("shell", &[]), create_command_package()],
        );
        while network.count_started("library") < 3 {
            network.advance(100);
        }
        // Its base run ends, but it gets no serial one.
        network.builders[2].reaches_dispatcher = false;
        network.advance(10_000);
        network.builders[2].reaches_dispatcher = true;
        network.builders[2].is_online = false;
        network.advance(5_000);
        network.builders[2].poll.profiles.truncate(remaining_count);
        network.builders[2].is_online = true;
        if has_failover {
            network.restart_scheduler();
        }
        network.advance(300_000);
        network.builders[2].poll.profiles.clone_from(&all_profiles);
        network.wait_for_status("stable", "library", Installable, 90_000);
    }
}

#[test]
fn work_past_the_default_propagation_budget_uses_only_idle_slots() {
    const PACKAGE_COUNT: usize = 1_100;
    let create_script = |build_ms| {
        move |index, task: &hearth_api::scheduler::Task| {
            if get_name(task).starts_with("other") {
                Script::QUICK
            } else {
                Script {
                    build_ms,
                    ..Script::with_ending(Ending::Output(index as u64 + 1))
                }
            }
        }
    };
    let mut network = Network::new(5, create_script(500));
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 8);
    let packages = create_dependents("static", PACKAGE_COUNT);
    let names = Vec::from_iter((0..PACKAGE_COUNT).map(|index| format!("static-{index}")));
    network.publish("stable", packages);
    let count_finished =
        |network: &Network| PACKAGE_COUNT + 1 - network.log.state.list_open_derivations().len();
    while count_finished(&network) < 1_010 {
        assert!(
            network.now < 600_000,
            "{} finished",
            count_finished(&network)
        );
        network.advance(500);
    }
    network.publish(
        "testing",
        (0..200).map(|index| create_package(&format!("other-{index}"), &[])),
    );
    network.advance(4_000);
    let running_count = network.count_running("static");
    assert!(
        running_count <= 8,
        "{running_count} runs hold some of 40 slots"
    );
    for name in &names {
        network.wait_for_status("stable", name, NeedsLocalBuild, 120_000);
    }
}

#[test]
fn a_configured_budget_holds_after_many_dependents_have_reproduced() {
    let mut network = create_network_with_budget();
    let mut packages = create_dependents("dynamic", 20);
    let inputs = Vec::from_iter(packages.iter().map(|each| each.recipe.name.to_string()));
    let inputs = Vec::from_iter(inputs.iter().map(String::as_str));
    let names = Vec::from_iter((0..12).map(|index| format!("static-{index}")));
    packages.extend(names.iter().map(|name| create_package(name, &inputs)));
    network.publish("stable", packages);
    network.advance(120_000);
    let started_names = names.iter().filter(|name| network.count_started(name) > 0);
    assert_eq!(started_names.count(), 4);
}

#[test]
fn the_serial_level_is_not_abandoned_while_suspensions_leave_no_quorum() {
    let mut network = Network::new(5, |index, task| {
        Script::with_ending(match (index, task.build.level) {
            (_, Level::Base) => Ending::Output(index as u64 + 1),
            (0 | 1, Level::Serial) => Ending::OverLimit,
            (_, Level::Serial) => Ending::Output(0),
        })
    });
    network.log.append(Entry::Rules(1)).unwrap();
    network.builders[4].is_online = false;
    network.publish("stable", [create_package("library", &[])]);
    network.advance(60_000);
    let operators = network
        .log
        .state
        .get_registry()
        .get_roster()
        .operators
        .clone();
    let active_operators = BTreeMap::from_iter((0..).map(OperatorId).zip(operators).skip(2));
    let mut suspended_operators = active_operators.clone();
    suspended_operators
        .values_mut()
        .for_each(|operator| operator.weights.clear());
    network.update_roster(suspended_operators);
    network.advance(300_000);
    network.update_roster(active_operators);
    network.builders[4].is_online = true;
    network.wait_for_status("stable", "library", Installable, 60_000);
}

#[test]
fn unbuildable_actions_hold_no_configured_budget_and_need_it_to_resume() {
    let mut network = create_network_with_budget();
    let mut packages = create_dependents("static", 6);
    for package in &mut packages[1..] {
        package.metadata.resources.memory_bytes = 900 * GIB;
    }
    // `generator` delays `program` until the others have requested the budget.
    let mut choose_script = network.choose_script;
    network.choose_script = Box::new(move |index, task| match get_name(task) {
        "generator" => Script::with_build_ms(30_000),
        _ => choose_script(index, task),
    });
    packages.push(create_package("generator", &[]));
    packages.push(create_package("program", &["library", "generator"]));
    network.publish("stable", packages);
    network.wait_for_status("stable", "program", NeedsLocalBuild, 60_000);

    for builder in &mut network.builders {
        builder.poll.capacity.memory_bytes = 1_000 * GIB;
    }
    network.advance(180_000);
    let names = (0..6).map(|index| format!("static-{index}"));
    let deferred_names =
        Vec::from_iter(names.filter(|name| network.get_status("stable", name) != NeedsLocalBuild));
    assert_eq!(deferred_names.len(), 2);
    for name in &deferred_names {
        assert_eq!(network.count_started(name), 0);
        assert_eq!(
            network.get_reason("stable", name).kind,
            WaitKind::OverBudget
        );
    }
}

#[test]
fn a_serial_level_that_will_be_abandoned_is_not_unbuildable() {
    let mut network = Network::new(5, |index, task| match (index, task.build.level) {
        (0..=2, Level::Serial) => Script::with_ending(Ending::OverLimit),
        (_, level) => Script {
            build_ms: if level == Level::Serial { 50_000 } else { 500 },
            ..Script::with_ending(Ending::Output(index as u64 + 1))
        },
    });
    for builder in &mut network.builders[3..] {
        builder.poll.capacity.memory_bytes *= 2;
    }
    network.publish("stable", [create_package("library", &[])]);
    let deadline = network.now + 135_000;
    network.advance(5_000);
    while network.get_status("stable", "library") != NeedsLocalBuild {
        let reason = network.get_reason("stable", "library");
        assert!(!reason.kind.is_unbuildable(), "{reason:?}");
        assert!(network.now < deadline, "{reason:?}");
        network.advance(1_000);
    }
}

#[test]
fn unbuildable_actions_need_the_configured_budget_after_a_restart() {
    let mut network = create_network_with_budget();
    let mut packages = create_dependents("static", 12);
    for package in &mut packages[1..] {
        package.metadata.resources.memory_bytes = 900 * GIB;
    }
    network.publish("stable", packages);
    network.advance(60_000);
    network.restart_scheduler();
    for builder in &mut network.builders {
        builder.poll.capacity.memory_bytes = 1_000 * GIB;
    }
    network.advance(180_000);
    let names = (0..12).map(|index| format!("static-{index}"));
    let deferred_names =
        Vec::from_iter(names.filter(|name| network.get_status("stable", name) != NeedsLocalBuild));
    assert_eq!(deferred_names.len(), 8);
    for name in &deferred_names {
        assert_eq!(network.count_started(name), 0);
        assert_eq!(
            network.get_reason("stable", name).kind,
            WaitKind::OverBudget
        );
    }
}

#[test]
fn a_spent_budget_is_reported_instead_of_stale_host_errors() {
    let mut network = create_network_with_budget();
    network.choose_script = Box::new(|index, task| match get_name(task) {
        "library" => Script::with_ending(Ending::Output(index as u64 + 1)),
        _ => Script::with_ending(Ending::HostError),
    });
    network.publish("stable", create_dependents("static", 6));
    network.advance(120_000);
    network.choose_script =
        Box::new(|index, _| Script::with_ending(Ending::Output(index as u64 + 1)));
    network.advance(180_000);
    let names = (0..6).map(|index| format!("static-{index}"));
    let kinds = names
        .filter(|name| network.get_status("stable", name) != NeedsLocalBuild)
        .map(|name| network.get_reason("stable", &name).kind);
    assert_eq!(Vec::from_iter(kinds), [WaitKind::OverBudget; 2]);
}

#[test]
fn a_new_planner_waits_a_day_for_a_builder_that_it_has_not_seen() {
    for (is_returning, expected) in [(true, Installable), (false, NeedsLocalBuild)] {
        let mut network = Network::with_builders(&[0, 1, 2, 3, 4, 4], |index, task| {
            Script::with_ending(match (index, task.build.level) {
                (_, Level::Base) => Ending::Output(index as u64 + 1),
                (2..=4, Level::Serial) => Ending::Output(0),
                (_, Level::Serial) => Ending::OverLimit,
            })
        });
        network.builders[4].poll.capacity.memory_bytes *= 2;
        network.advance(1_000);
        network.builders[4].is_online = false;
        network.advance(10_000);
        network.publish("stable", [create_package("library", &[])]);
        network.advance(20_000);
        network.restart_scheduler();
        network.advance(300_000);
        if is_returning {
            network.builders[4].is_online = true
        } else {
            network.now += 24 * 3_600_000
        }
        network.wait_for_status("stable", "library", expected, 90_000);
    }
}

#[test]
fn superseded_unbuildable_actions_share_one_configured_budget() {
    for should_restart in [false, true] {
        let mut network = create_network_with_budget();
        let mut packages = create_dependents("static", 12);
        for package in &mut packages[1..] {
            package.metadata.resources.memory_bytes = 900 * GIB;
        }
        network.publish("stable", packages);
        network.advance(60_000);
        network.publish("stable", create_dependents("static", 0));
        if should_restart {
            network.restart_scheduler();
        }
        for expected_count in [8, 4, 0] {
            network.advance(180_000);
            assert_eq!(
                network.log.state.list_open_actions().count(),
                expected_count
            );
            network.wait_until_idle(1_000);
            network.now += 24 * 3_600_000;
        }
    }
}

#[test]
fn a_stricter_policy_during_the_serial_level_reopens_the_base_level() {
    let mut network = Network::new(7, |index, _| Script {
        build_ms: 40_000,
        ..Script::with_ending(Ending::Output(index as u64))
    });
    network.enable_amendments();
    network.builders[4..]
        .iter_mut()
        .for_each(|builder| builder.is_online = false);
    network.advance(10_000);
    network.publish("stable", [create_package("library", &[])]);
    network.advance(75_000);
    assert!(
        network
            .get_reason("stable", "library")
            .text
            .starts_with("escalated")
    );
    network.set_min_operators(4);
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.is_online = true);
    network.wait_for_status("stable", "library", NeedsLocalBuild, 300_000);
}

#[test]
fn a_failing_local_input_fails_its_dependent_only_on_a_whole_quorum() {
    for (broken_count, expected) in [(5, Failed), (2, NeedsLocalBuild)] {
        let mut network = create_network(5, &[Level::Base, Level::Serial]);
        network.publish("stable", create_dependents("program", 0));
        network.wait_for_status("stable", "library", NeedsLocalBuild, 30_000);
        network.builders[3..]
            .iter_mut()
            .for_each(|builder| builder.is_online = false);
        network.choose_script = Box::new(move |index, _| {
            if index < broken_count {
                Script::with_ending(Ending::LocalInputFailure)
            } else {
                Script::QUICK
            }
        });
        network.publish("stable", create_dependents("program", 1));
        network.advance(120_000);
        network.choose_script = Box::new(|_, _| Script::QUICK);
        network.wait_for_status("stable", "program-0", expected, 40_000);
        network.wait_until_idle(1_000);
    }
}

#[test]
fn a_configured_budget_holds_whenever_the_scheduler_restarts() {
    for restart_ms in (1_000..12_000).step_by(700) {
        let mut network = create_network_with_budget();
        network.publish("stable", create_dependents("static", 12));
        network.advance(restart_ms);
        network.restart_scheduler();
        for expected_count in [8, 4] {
            network.advance(40_000);
            let open_count = network.log.state.list_open_derivations().len();
            assert_eq!(open_count, expected_count, "restart_ms = {restart_ms}");
            network.now += 24 * 3_600_000;
        }
    }
}

#[test]
fn a_few_host_errors_escalate_no_package_whose_runs_mostly_agree() {
    let operators = Vec::from_iter(0..400);
    let mut run_count = 0u64;
    let mut network =
        Network::with_roster(&operators, &[1; 400], DrawPolicy::DEFAULT, move |_, _| {
            run_count += 1;
            Script::with_ending(match hash_in_domain("run", &run_count) {
                [_, 0..=24, ..] => Ending::HostError,
                [0..=99, ..] => Ending::Output(run_count),
                _ => Ending::Output(0),
            })
        });
    let names = Vec::from_iter((0..100).map(|index| format!("package-{index}")));
    network.publish("stable", names.iter().map(|name| create_package(name, &[])));
    for name in &names {
        network.wait_for_status("stable", name, Installable, 300_000);
    }
    assert!(
        network
            .started_runs
            .iter()
            .all(|(_, task)| task.build.level == Level::Base)
    );
}

#[test]
fn a_restart_does_not_shrink_the_budget_of_a_large_release() {
    let mut network = create_network_with_budget();
    let mut choose_script = network.choose_script;
    network.choose_script = Box::new(move |index, task| match get_name(task) {
        "generator" => Script::with_build_ms(200_000),
        _ => choose_script(index, task),
    });
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 4);
    let mut packages = create_dependents("static", 4);
    packages.extend((0..200).map(|index| create_package(&format!("other-{index}"), &[])));
    packages.push(create_package("generator", &[]));
    packages.push(create_package("program", &["library", "generator"]));
    network.publish("stable", packages);
    network.advance(150_000);
    assert_eq!(network.log.state.list_open_derivations().len(), 2);
    network.restart_scheduler();
    network.wait_for_status("stable", "program", NeedsLocalBuild, 200_000);
}

#[test]
fn restarts_do_not_renew_the_budget_of_superseded_actions() {
    let mut network = create_network_with_budget();
    let mut packages = create_dependents("static", 12);
    for package in &mut packages[1..] {
        package.metadata.resources.memory_bytes = 900 * GIB;
    }
    network.publish("stable", packages);
    network.advance(60_000);
    network.publish("stable", create_dependents("static", 0));
    for interval_ms in (700..6_000).step_by(300).chain([60_000; 2]) {
        network.restart_scheduler();
        network.advance(interval_ms);
    }
    for expected_count in [8, 4] {
        assert_eq!(network.log.state.list_open_actions().len(), expected_count);
        network.now += 24 * 3_600_000;
        network.advance(60_000);
    }
}

#[test]
fn a_restart_does_not_renew_the_default_budget() {
    let mut network = create_network_with_budget();
    network.limits.min_propagation_budget = None;
    network.restart_scheduler();
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 8);
    network.publish("stable", create_dependents("static", 1_300));
    while network.log.state.list_open_derivations().len() > 290 {
        assert!(network.now < 600_000);
        network.advance(500);
    }
    network.restart_scheduler();
    let others = (0..400).map(|index| create_package(&format!("other-{index}"), &[]));
    network.publish("testing", others);
    network.advance(8_000);
    let running_count = network.count_running("static");
    assert!(
        running_count <= 8,
        "{running_count} runs hold some of 48 slots"
    );
}

#[test]
fn a_failing_local_input_ends_a_dependent_that_has_successful_records() {
    for (failing_level, expected) in [(Level::Base, Failed), (Level::Serial, NeedsLocalBuild)] {
        let mut network = create_network(5, &[Level::Base, Level::Serial]);
        network.publish("stable", create_dependents("program", 0));
        network.wait_for_status("stable", "library", NeedsLocalBuild, 30_000);
        // Builder 0 has a copy of the input.
        network.choose_script = Box::new(move |index, task| {
            Script::with_ending(if index > 0 && task.build.level == failing_level {
                Ending::LocalInputFailure
            } else {
                Ending::Output(index as u64)
            })
        });
        network.publish("stable", create_dependents("program", 1));
        network.wait_for_status("stable", "program-0", expected, 180_000);
        network.wait_until_idle(1_000);
    }
}

#[test]
fn a_failing_local_input_fails_no_dependent_whose_successes_can_pass() {
    let mut network = create_network(6, &[Level::Base, Level::Serial]);
    network.publish("stable", create_dependents("program", 0));
    network.wait_for_status("stable", "library", NeedsLocalBuild, 30_000);
    network.choose_script = Box::new(|index, _| match index {
        0 => Script {
            fetch_ms: 300_000,
            ..Script::QUICK
        },
        1 | 2 => Script::QUICK,
        _ => Script::with_ending(Ending::LocalInputFailure),
    });
    network.publish("stable", create_dependents("program", 1));
    network.wait_for_status("stable", "program-0", NeedsLocalBuild, 1_800_000);
}

#[test]
fn only_current_builders_of_a_small_roster_confirm_their_serial_outputs() {
    for (operator_count, expected) in [(3, &[1, 2][..]), (20, &[])] {
        let mut network = create_network(operator_count, &[Level::Base]);
        network.builders[0].poll.profiles = SandboxProfile::list_executable();
        network.builders[0]
            .poll
            .profiles
            .retain(|profile| profile.get_version() == 2);
        network.publish("stable", [create_package("library", &[])]);
        network.wait_for_status("stable", "library", Installable, 15_000);
        network.final_lease_builders.sort_unstable();
        assert_eq!(network.final_lease_builders, expected);
    }
}

#[test]
fn an_action_that_loses_its_draw_clause_ends_by_the_count_clause() {
    let cases: [(&[_], _); 3] = [
        (&[], Installable),
        (&[Level::Base], Installable),
        (&[Level::Base, Level::Serial], NeedsLocalBuild),
    ];
    for (levels, expected) in cases {
        let mut network = create_network(400, levels);
        network.enable_latest_rules();
        network.enable_amendments();
        network.publish("stable", [create_package("library", &[])]);
        network.advance(300);
        let events = network
            .log
            .amend_target_policy(|policy| *policy = DrawPolicy::DEFAULT);
        network.deliver_events(events.unwrap());
        network.wait_for_status("stable", "library", expected, 60_000);
        assert!(network.count_started("library") >= 41);
    }
}

#[test]
fn a_serial_level_that_cannot_pass_does_not_wait_for_its_confirming_builds() {
    let mut network = Network::new(5, |index, task| match (index, task.build.level) {
        (0..=2, Level::Serial) => Script::with_ending(Ending::OverLimit),
        (_, level) => Script {
            build_ms: if level == Level::Serial { 300_000 } else { 500 },
            ..Script::with_ending(Ending::Output(index as u64 + 1))
        },
    });
    network.publish("stable", [create_package("library", &[])]);
    network.wait_for_status("stable", "library", NeedsLocalBuild, 60_000);
    network.wait_until_idle(5_000);
    assert_eq!(network.count_running("library"), 0);
}

#[test]
fn a_serial_level_that_can_pass_waits_for_its_confirming_builds() {
    let mut network = Network::new(5, |index, task| match (index, task.build.level) {
        (0..=1, Level::Serial) => Script::with_ending(Ending::OverLimit),
        (_, Level::Serial) => Script::with_build_ms(300_000),
        _ => Script::with_ending(Ending::Output(index as u64 + 1)),
    });
    network.publish("stable", [create_package("library", &[])]);
    network.wait_for_status("stable", "library", Installable, 320_000);
}

#[test]
fn a_hung_confirming_run_is_restarted_at_eight_times_the_duration_of_the_others() {
    let mut has_hung = false;
    let mut network = Network::new(3, move |index, task| match task.build.level {
        Level::Base => Script::with_ending(Ending::Output(index as u64 + 1)),
        _ if !std::mem::replace(&mut has_hung, true) => Script::with_ending(Ending::Hang),
        _ => Script::with_build_ms(20_000),
    });
    network.publish("stable", [create_package("library", &[])]);
    network.wait_for_status("stable", "library", Installable, 200_000);
}

#[test]
fn a_run_of_six_builds_is_not_restarted_beside_runs_of_one() {
    let mut network = Network::new(3, |index, task| match task.build.level {
        Level::Base => Script::with_ending(Ending::Output(index as u64 + 1)),
        _ => Script::with_build_ms(if index == 0 { 120_000 } else { 20_000 }),
    });
    network.publish("stable", [create_package("library", &[])]);
    network.wait_for_status("stable", "library", Installable, 130_000);
}

#[test]
fn only_absent_operators_count_as_a_missing_quorum() {
    for (offline_count, has_profile, expected) in
        [(1, true, false), (5, true, true), (1, false, false)]
    {
        let mut network = create_network(7, &[]);
        for (index, builder) in network.builders.iter_mut().enumerate() {
            builder.poll.profiles.truncate(has_profile.into());
            builder.is_online = index >= offline_count;
        }
        network.publish(
            "stable",
            [create_package("shell", &[]), create_command_package()],
        );
        network.advance(60_000);
        let counts = network.planner.count_work(&network.log.state);
        assert_eq!(counts.open_action_count > 0, expected || !has_profile);
        assert_eq!(counts.lacks_quorum, expected);
    }
}
