//! Builds that need more than machines have.

use hearth_api::scheduler::{FinishedRun, LeaseId, RunResult};
use hearth_core::{KeyIndex, Level};
use hearth_planner::WaitKind;
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, GIB, Network, Script, create_package, get_name};

/// Twelve operators have a small builder. Three of them have a large one too, which is offline.
fn create_network() -> Network {
    let operators = [0, 0, 1, 1, 2, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];
    let mut network = Network::with_builders(&operators, |index, _| {
        if LARGE_BUILDERS.contains(&index) {
            Script::QUICK
        } else {
            Script::with_ending(Ending::OverLimit)
        }
    });
    set_large_builders_online(&mut network, false);
    network.advance(10_000);
    network
}

const LARGE_BUILDERS: [usize; 3] = [1, 3, 5];

fn set_large_builders_online(network: &mut Network, is_online: bool) {
    for index in LARGE_BUILDERS {
        network.builders[index].is_online = is_online;
        network.builders[index].poll.capacity.memory_bytes = 64 * GIB;
    }
}

#[test]
fn a_build_over_every_limit_is_shown_and_waits_for_larger_machines() {
    let mut network = create_network();
    network.publish("stable", [create_package("browser", &[])]);
    network.advance(600_000);
    assert!(
        network.count_started("browser") <= 5,
        "{}",
        network.count_started("browser")
    );
    let reason = network.get_reason("stable", "browser");
    assert!(
        reason.kind.is_unbuildable() && reason.text.ends_with("its memory limit"),
        "{reason:?}"
    );
    assert_eq!(network.estimate_remaining_ms(), None);
    set_large_builders_online(&mut network, true);
    network.wait_for_status("stable", "browser", Installable, 20_000);
}

#[test]
fn declared_needs_keep_a_build_off_smaller_machines() {
    let mut network = create_network();
    let mut package = create_package("browser", &[]);
    package.metadata.resources.memory_bytes = 128 * GIB;
    network.publish("stable", [package.clone()]);
    set_large_builders_online(&mut network, true);
    network.advance(10_000);
    let reason = network.get_reason("stable", "browser").text;
    assert_eq!(
        reason,
        "too few operators have a machine with 131072 MiB of memory"
    );
    // The corrected metadata keeps the action id.
    package.metadata.resources.memory_bytes = 32 * GIB;
    network.publish("stable", [package]);
    network.wait_for_status("stable", "browser", Installable, 3_000);
    assert_eq!(network.count_started("browser"), 3);
}

#[test]
fn repeated_host_errors_show_as_unbuildable_and_are_tried_again() {
    for (operator_count, broken_count) in [(3, 1), (3, 3), (40, 40)] {
        let mut network = Network::new(operator_count, move |index, _| {
            if index < broken_count {
                Script::with_ending(Ending::HostError)
            } else {
                Script::QUICK
            }
        });
        network.publish("stable", [create_package("program", &[])]);
        network.advance(1_000);
        assert!(
            !network
                .get_reason("stable", "program")
                .kind
                .is_unbuildable()
        );
        for _ in 0..20 {
            network.advance(15_000);
            let reason = network.get_reason("stable", "program");
            assert_eq!(reason.kind, WaitKind::HostErrors);
            assert!(reason.text.ends_with("the disk is broken"), "{reason:?}");
        }
        network.choose_script = Box::new(|_, _| Script::QUICK);
        network.wait_for_status("stable", "program", Installable, 32_000);
    }
}

#[test]
fn host_errors_of_a_dispensable_operator_do_not_make_a_package_unbuildable() {
    let mut network = Network::new(10, |_, _| Script::with_build_ms(60_000));
    network.publish("stable", [create_package("program", &[])]);
    network.advance(1_000);
    let action = network.get_action("stable", "program");
    let index = (0..10).find(|index| network.started_runs.iter().all(|run| run.0 != *index));
    for second in 0..30 {
        network.builders[index.unwrap()]
            .poll
            .finished_runs
            .push(FinishedRun {
                lease: LeaseId(u64::MAX - second),
                action,
                level: Level::Base,
                build_ms: 0,
                result: RunResult::HostError("the disk is broken".into()),
            });
        network.advance(1_000);
        let reason = network.get_reason("stable", "program");
        assert!(!reason.kind.is_unbuildable(), "{reason:?}");
    }
    network.wait_for_status("stable", "program", Installable, 32_000);
}

#[test]
fn exceeded_limits_exclude_no_capacity_on_which_a_run_has_succeeded() {
    let mut run_count = 0;
    let mut network = Network::new(8, move |_, _| {
        run_count += 1;
        match run_count {
            3..=5 => Script::with_ending(Ending::OverLimit),
            _ => Script::QUICK,
        }
    });
    network.publish("stable", [create_package("program", &[])]);
    network.wait_for_status("stable", "program", Installable, 20_000);
}

/// `is_small` selects the builders on which the packages called `large-*` exceed the disk quota.
fn create_quota_network(operators: &[u32], is_small: impl Fn(usize) -> bool + 'static) -> Network {
    Network::with_builders(operators, move |index, task| match get_name(task) {
        name if name.starts_with("bulk") => Script::with_build_ms(3_000),
        name if name.starts_with("large") && is_small(index) => Script {
            build_ms: 0,
            ..Script::with_ending(Ending::OverQuota)
        },
        _ => Script::QUICK,
    })
}

#[test]
fn a_small_release_that_exceeds_most_quotas_waits_behind_no_rebuild() {
    type IsSmall = fn(usize) -> bool;
    let fleets: [(Vec<u32>, IsSmall); 3] = [
        (Vec::from_iter(0..16), |index| index < 12),
        (Vec::from_iter(0..40), |index| index % 5 > 0),
        (Vec::from_iter((0..16).map(|index| index / 4)), |index| {
            index % 4 < 3
        }),
    ];
    for (operators, is_small) in fleets {
        let mut network = create_quota_network(&operators, is_small);
        let rebuild = (0..1_000).map(|index| create_package(&format!("bulk-{index}"), &[]));
        network.publish("staging", rebuild);
        network.advance(15_000);
        let names = ["large-0", "large-1", "large-2"];
        network.publish("stable", names.map(|name| create_package(name, &[])));
        for _ in 0..30 {
            network.advance(1_000);
            for name in names {
                let id = network.find_derivation("stable", name);
                let reason = network.planner.get_wait_reason(&id);
                let kind = reason.map(|reason| reason.kind);
                assert!(
                    !kind.is_some_and(WaitKind::is_unbuildable),
                    "{kind:?} on {operators:?}"
                );
            }
        }
        for name in names {
            assert_eq!(
                network.get_status("stable", name),
                Installable,
                "{operators:?}"
            );
            assert!(network.count_started(name) <= operators.len());
        }
    }
}

#[test]
fn a_build_over_every_quota_is_tried_on_each_machine_hourly_and_after_a_restart() {
    let mut network = create_quota_network(&[0, 0, 1, 1, 2, 3, 4, 5], |_| true);
    network.publish("stable", [create_package("large", &[])]);
    for (duration_ms, expected_count) in [(10_000, 8), (600_000, 8), (3_600_000, 16)] {
        network.advance(duration_ms);
        assert_eq!(network.count_started("large"), expected_count);
        let reason = network.get_reason("stable", "large");
        assert_eq!(reason.kind, WaitKind::OverLimit);
        assert!(
            reason.text.contains("the limits of 6 operators"),
            "{reason:?}"
        );
    }
    network.choose_script = Box::new(|_, _| Script::QUICK);
    // These restart within one tick, with unchanged offers.
    for key in (4..8).map(KeyIndex) {
        network.dispatcher.handle_disconnect(network.now, key);
    }
    network.wait_for_status("stable", "large", Installable, 10_000);
}

#[test]
fn a_slow_build_over_every_quota_is_unbuildable_before_most_machines_have_tried_it() {
    let operators = Vec::from_iter((0..120).map(|index| index % 4));
    let mut network = Network::with_builders(&operators, |_, _| Script {
        build_ms: 10_000,
        ..Script::with_ending(Ending::OverQuota)
    });
    network.publish("stable", [create_package("large", &[])]);
    network.advance(120_000);
    let reason = network.get_reason("stable", "large");
    assert!(reason.kind.is_unbuildable(), "{reason:?}");
    assert!(network.count_started("large") < operators.len() / 4);
}

#[test]
fn a_long_build_after_repeated_host_errors_is_not_unbuildable() {
    let mut network = Network::new(3, |_, _| Script::with_ending(Ending::HostError));
    network.publish("stable", [create_package("program", &[])]);
    network.advance(20_000);
    assert_eq!(
        network.get_reason("stable", "program").kind,
        WaitKind::HostErrors
    );
    network.choose_script = Box::new(|_, _| Script::with_build_ms(100_000));
    network.advance(40_000);
    for _ in 0..10 {
        network.advance(5_000);
        let reason = network.get_reason("stable", "program");
        assert!(!reason.kind.is_unbuildable(), "{reason:?}");
    }
    network.wait_for_status("stable", "program", Installable, 60_000);
}

#[test]
fn a_success_before_a_restart_still_shows_that_its_capacity_suffices() {
    let mut network = Network::new(8, |index, _| match index {
        2..5 => Script::with_ending(Ending::OverLimit),
        _ => Script::QUICK,
    });
    let set_online_count = |network: &mut Network, online_count| {
        for (index, builder) in network.builders.iter_mut().enumerate() {
            builder.is_online = index < online_count;
        }
        network.advance(20_000);
    };
    set_online_count(&mut network, 2);
    network.publish("stable", [create_package("program", &[])]);
    network.advance(10_000);
    network.restart_scheduler();
    set_online_count(&mut network, 5);
    set_online_count(&mut network, 8);
    assert_eq!(network.get_status("stable", "program"), Installable);
}

/// An expected failure: two operators are no quorum, and no verdict may rest on the absence of the third.
#[test]
#[should_panic(expected = "the action has no verdict after 30 days")]
fn an_action_without_enough_machines_gets_a_verdict_within_a_bound() {
    let mut network = Network::new(3, |_, _| Script::QUICK);
    network.builders[2].is_online = false;
    network.publish("stable", [create_package("program", &[])]);
    for _ in 0..30 {
        network.now += 24 * 3_600_000;
        network.advance(60_000);
    }
    let open_count = network.log.state.list_open_actions().len();
    network.builders[2].is_online = true;
    network.wait_for_status("stable", "program", Installable, 5_000);
    assert_eq!(open_count, 0, "the action has no verdict after 30 days");
}

/// Returns a network 120 s after a release whose applications need local libraries with recipes of 60 kB.
fn create_network_with_large_recipes(library_count: usize, application_count: usize) -> Network {
    let mut network = Network::with_builders(&[0, 1, 2], |index, task| {
        let is_library = crate::network::get_name(task).starts_with("library");
        Script::with_ending(Ending::Output(index as u64 * u64::from(is_library)))
    });
    for builder in &mut network.builders {
        builder.poll.slot_count = 200;
    }
    let names = Vec::from_iter((0..library_count).map(|index| format!("library-{index}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let libraries = names.iter().map(|name| {
        let mut package = create_package(name, &[]);
        let recipe = std::sync::Arc::make_mut(&mut package.recipe);
        recipe.version = "1".repeat(60_000);
        recipe.skips_serial = true;
        package
    });
    let applications =
        (0..application_count).map(|index| create_package(&format!("application-{index}"), &names));
    network.publish("stable", libraries.chain(applications));
    network.advance(120_000);
    network
}

#[test]
fn large_recipes_of_local_inputs_give_no_response_that_a_builder_refuses() {
    for (library_count, application_count) in [(35, 40), (1_120, 1)] {
        let network = create_network_with_large_recipes(library_count, application_count);
        if application_count == 1 {
            let reason = network.get_reason("stable", "application-0");
            assert!(
                reason.kind.is_unbuildable() && reason.text.contains("a builder accepts"),
                "{reason:?}"
            );
        } else {
            assert!(network.count_started("application-39") >= 3);
        }
    }
}

/// An expected failure: a task must fit in one response to a poll.
#[test]
#[should_panic(expected = "no run of the application has started")]
fn an_action_whose_task_exceeds_one_response_is_built() {
    let run_count = create_network_with_large_recipes(1_120, 1).count_started("application-0");
    assert!(run_count > 0, "no run of the application has started");
}
