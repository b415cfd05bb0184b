//! Hung, slow and stalling runs.

use hearth_planner::WaitKind;
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, Network, Script, create_package, get_name};

fn create_network_with_hanging_builds(operator_count: u32) -> Network {
    Network::new(operator_count, |_, task| {
        if get_name(task).starts_with("hung") {
            Script::with_ending(Ending::Hang)
        } else {
            Script::QUICK
        }
    })
}

#[test]
fn hung_recipes_delay_no_other_release() {
    let fleets = [(3, 1), (5, 1), (5, 4), (5, 12), (8, 3), (16, 6)];
    // The names decide the draws.
    for (case_index, (operator_count, hung_count)) in
        fleets.into_iter().cycle().take(12).enumerate()
    {
        let mut network = create_network_with_hanging_builds(operator_count);
        let hung_packages = (0..hung_count).map(|index| {
            create_package(
                &format!("hung-{}", case_index / fleets.len() * 100 + index),
                &[],
            )
        });
        network.publish("staging", hung_packages.clone());
        network.advance(600_000);
        for (channel, name) in [
            ("stable", "first"),
            ("staging", "second"),
            ("stable", "third"),
        ] {
            let others = hung_packages.clone().filter(|_| channel == "staging");
            network.publish(channel, others.chain([create_package(name, &[])]));
            network.wait_for_status(channel, name, Installable, 15_000);
            network.advance(30_000);
        }
    }
}

/// An open bug: seed 44464 in journal/bugs/scheduler/liveness_seeds_miss_bound.md.
#[test]
#[should_panic(expected = "a quick package waited")]
fn a_quick_package_waits_for_no_reservation_of_a_hung_build() {
    let mut network = create_network_with_hanging_builds(3);
    network.publish("staging", [create_package("hung", &[])]);
    for index in 0..200 {
        let name = format!("quick-{index}");
        network.publish("stable", [create_package(&name, &[])]);
        let published_at = network.now;
        while network.get_status("stable", &name) != Installable {
            let wait_ms = network.now - published_at;
            assert!(wait_ms < 40_000, "a quick package waited {wait_ms} ms");
            network.advance(500);
        }
    }
}

#[test]
fn a_hung_recipe_does_not_block_its_own_release_for_ever() {
    let mut network = create_network_with_hanging_builds(3);
    network.publish(
        "stable",
        [
            create_package("hung", &[]),
            create_package("library", &[]),
            create_package("program", &["library"]),
        ],
    );
    network.wait_for_status("stable", "program", Installable, 400_000);
}

/// Returns a network 1 s after the removal of a recipe that has hung for 600 s.
fn create_network_with_removed_hung_recipe() -> Network {
    let mut network = create_network_with_hanging_builds(16);
    network.publish("staging", [create_package("hung", &[])]);
    for _ in 0..60 {
        network.advance(10_000);
        assert!(
            (3..=9).contains(&network.count_running("hung")),
            "{}",
            network.count_running("hung")
        );
    }
    assert_eq!(
        network.get_reason("staging", "hung").kind,
        WaitKind::Overdue
    );
    assert_eq!(network.estimate_remaining_ms(), None);
    network.publish("staging", []);
    network.advance(1_000);
    network
}

/// An open bug: journal/bugs/scheduler/removed_hung_recipe_keeps_idle_slots.md.
#[test]
#[should_panic(expected = "a removed recipe still has runs")]
fn a_hung_recipe_holds_few_slots_and_none_once_it_is_removed() {
    let run_count = create_network_with_removed_hung_recipe().count_running("hung");
    assert_eq!(run_count, 0, "a removed recipe still has runs");
}

#[test]
fn a_hung_recipe_holds_few_slots_and_only_idle_ones_once_it_is_removed() {
    let mut network = create_network_with_removed_hung_recipe();
    assert!(network.count_running("hung") <= 9);
    let packages = (0..100).map(|index| create_package(&format!("program-{index}"), &[]));
    network.publish("stable", packages);
    network.advance(1_000);
    assert_eq!(network.count_running("hung"), 0);
}

#[test]
fn a_removed_hung_recipe_holds_no_slot_after_its_time_limit() {
    let mut network = Network::new(16, |_, _| Script {
        build_ms: 600_000,
        ..Script::with_ending(Ending::OverLimit)
    });
    network.publish("staging", [create_package("hung", &[])]);
    network.advance(60_000);
    network.publish("staging", []);
    network.advance(1_200_000);
    for _ in 0..100 {
        network.advance(10_000);
        assert_eq!(network.count_running("hung"), 0);
    }
}

#[test]
fn operators_that_are_all_building_are_not_too_few() {
    let mut network = create_network_with_hanging_builds(3);
    network.publish("stable", [create_package("hung", &[])]);
    network.advance(120_000);
    let reason = network.get_reason("stable", "hung").text;
    assert_eq!(
        reason,
        "3 runs in progress, 0 queued; the build takes longer than expected"
    );
    network.builders[0].is_online = false;
    network.advance(10_000);
    assert_eq!(
        network.get_reason("stable", "hung").kind,
        WaitKind::TooFewOperators
    );
}

#[test]
fn a_long_build_finishes_although_it_is_preempted_or_removed() {
    for is_removed in [false, true] {
        let mut network = Network::new(3, |_, task| {
            Script::with_build_ms(if get_name(task) == "long" {
                100_000
            } else {
                500
            })
        });
        network.publish("staging", [create_package("long", &[])]);
        for index in 0..60 {
            network.advance(20_000);
            if is_removed {
                network.publish("staging", []);
            } else {
                network.publish("stable", [create_package(&format!("fix-{index}"), &[])]);
            }
        }
        network.advance(5_000);
        assert_eq!(
            network.log.state.list_open_actions().len(),
            0,
            "is_removed: {is_removed}"
        );
    }
}

#[test]
fn the_first_finisher_restarts_no_other_run() {
    for (operator_count, first_ms, other_ms) in [
        (3, 27_000, 30_000),
        (3, 5_000, 45_000),
        (5, 200_000, 600_000),
    ] {
        let mut network = Network::new(operator_count, move |index, _| {
            Script::with_build_ms(if index == 0 { first_ms } else { other_ms })
        });
        network.publish("stable", [create_package("new", &[])]);
        network.wait_for_status("stable", "new", Installable, other_ms + 2_000);
        assert!(network.count_started("new") <= operator_count as usize);
    }
}

#[test]
fn runs_that_hang_once_are_restarted_after_another_has_finished() {
    for (has_failover, has_samples) in [(false, false), (true, false), (true, true)] {
        let mut has_hung = [false; 3];
        let mut network = Network::new(3, move |index, _| {
            if index > 0 && !std::mem::replace(&mut has_hung[index], true) {
                Script::with_ending(Ending::Hang)
            } else {
                Script::QUICK
            }
        });
        network.publish("stable", [create_package("flaky", &[])]);
        network.advance(300);
        let first_sample = (network.now, network.log.state.get_size());
        network.advance(1_700);
        if has_failover {
            network.restart_scheduler();
        }
        if has_samples {
            let last_sample = (network.now, network.log.state.get_size());
            network.planner.set_log_sizes([first_sample, last_sample]);
        }
        network.wait_for_status("stable", "flaky", Installable, 45_000);
    }
}

#[test]
fn a_builder_that_never_stops_fetching_is_replaced() {
    let mut network = Network::new(4, |index, _| Script {
        fetch_ms: if index == 0 { 1 << 40 } else { 0 },
        ..Script::QUICK
    });
    network.builders[3].is_online = false;
    network.advance(10_000);
    network.publish("stable", [create_package("program", &[])]);
    network.advance(300);
    network.builders[3].is_online = true;
    network.wait_for_status("stable", "program", Installable, 15_000);
}

#[test]
fn a_builder_that_never_accepts_a_run_is_skipped() {
    for index in 0..4 {
        let mut network = Network::new(4, |_, _| Script::QUICK);
        network.builders[index].poll.is_accepting_runs = false;
        network.publish("stable", [create_package("program", &[])]);
        network.wait_for_status("stable", "program", Installable, 5_000);
    }
}

#[test]
fn the_estimate_follows_a_known_build() {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(60_000));
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    network.advance(5_000);
    assert_eq!(network.estimate_remaining_ms(), None);
    network.wait_for_status("stable", "program", Installable, 60_000);
    std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    network.publish("stable", [package]);
    network.advance(20_000);
    assert!((39_000..42_000).contains(&network.estimate_remaining_ms().unwrap()));
}

#[test]
fn the_estimate_learns_that_changed_recipes_are_slower() {
    let mut network = Network::new(12, |_, task| {
        Script::with_build_ms(if task.build.recipe.version == "1" {
            1_000
        } else {
            5_000
        })
    });
    let mut packages =
        Vec::from_iter((0..300).map(|index| create_package(&format!("program-{index}"), &[])));
    network.publish("stable", packages.clone());
    network.wait_until_idle(200_000);
    for package in &mut packages {
        std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    }
    network.publish("stable", packages);
    let mut finish_times = Vec::new();
    for _ in 0..10 {
        network.advance(30_000);
        finish_times.push((network.now, network.estimate_remaining_ms().unwrap()));
    }
    network.wait_until_idle(500_000);
    for (time, estimate_ms) in finish_times {
        let ratio = estimate_ms as f64 / (network.now - time) as f64;
        assert!((0.7..1.3).contains(&ratio), "ratio {ratio} at {time} ms");
    }
}

#[test]
fn there_is_no_estimate_while_no_record_reaches_the_log() {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(60_000));
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    network.wait_until_idle(65_000);
    network.builders[0].reaches_log = false;
    std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    network.publish("stable", [package]);
    network.advance(66_000);
    assert_eq!(network.estimate_remaining_ms(), None);
}

#[test]
fn a_failover_does_not_restart_the_last_run_of_a_new_or_changed_recipe() {
    // With 60 s, the last run starts after the failover.
    for (has_history, start_seconds) in [(false, 25), (true, 25), (false, 60)] {
        let mut network = Network::new(3, |_, task| match task.build.recipe.version.as_str() {
            "1" => Script::QUICK,
            _ => Script::with_build_ms(50_000),
        });
        let mut package = create_package("long", &[]);
        network.publish("stable", has_history.then(|| package.clone()));
        network.advance(5_000);
        network.builders[2].is_online = false;
        network.advance(5_000);
        network.started_runs.clear();
        std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
        network.publish("stable", [package]);
        let mut log_sizes = Vec::new();
        for second in 0..start_seconds + 55 {
            network.builders[2].is_online = second >= start_seconds;
            network.advance(1_000);
            log_sizes.push((network.now, network.log.state.get_size()));
            if second == 53 {
                network.restart_scheduler();
                network.planner.set_log_sizes(log_sizes.clone());
            }
        }
        assert_eq!(network.count_started("long"), 3);
        assert_eq!(network.get_status("stable", "long"), Installable);
    }
}

fn assert_last_run_survives_failover_after_outage(has_earlier_sample: bool) {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(50_000));
    network.builders[2].is_online = false;
    network.advance(5_000);
    let first_sample = has_earlier_sample.then(|| (network.now, network.log.state.get_size()));
    network.publish("stable", [create_package("long", &[])]);
    network.advance(25_000);
    network.builders[2].is_online = true;
    network.advance(29_000);
    network.restart_scheduler();
    let last_sample = (network.now, network.log.state.get_size());
    network
        .planner
        .set_log_sizes(first_sample.into_iter().chain([last_sample]));
    network.wait_for_status("stable", "long", Installable, 300_000);
    assert_eq!(network.count_started("long"), 3, "a run was restarted");
}

#[test]
fn a_planner_whose_node_was_down_does_not_restart_the_last_run() {
    assert_last_run_survives_failover_after_outage(true);
}

/// An open bug: journal/bugs/scheduler/restarted_standby_restarts_first_build.md.
#[test]
#[should_panic(expected = "a run was restarted")]
fn a_planner_with_an_empty_data_directory_does_not_restart_the_last_run() {
    assert_last_run_survives_failover_after_outage(false);
}

#[test]
fn inherited_votes_and_not_the_mean_build_time_set_the_timeout_of_a_hung_run() {
    let mut has_hung = false;
    let mut network = Network::new(3, move |index, task| match get_name(task) {
        "long" => Script::with_build_ms(100_000),
        _ if index == 2 && !std::mem::replace(&mut has_hung, true) => {
            Script::with_ending(Ending::Hang)
        }
        _ => Script::QUICK,
    });
    network.publish("stable", [create_package("long", &[])]);
    network.wait_until_idle(105_000);
    let first_sample = (network.now, network.log.state.get_size());
    network.publish("stable", [create_package("quick", &[])]);
    network.advance(2_000);
    network.restart_scheduler_with_estimates(network.planner.get_estimates().clone());
    let last_sample = (network.now, network.log.state.get_size());
    network.planner.set_log_sizes([first_sample, last_sample]);
    network.wait_for_status("stable", "quick", Installable, 45_000);
}

#[test]
fn hung_runs_are_restarted_after_the_success_of_a_machine_that_was_cut_from_its_dispatcher() {
    let mut has_hung = [false; 3];
    let mut network = Network::new(3, move |index, _| {
        if index > 0 && !std::mem::replace(&mut has_hung[index], true) {
            Script::with_ending(Ending::Hang)
        } else {
            Script::with_build_ms(15_000)
        }
    });
    network.publish("stable", [create_package("flaky", &[])]);
    network.advance(1_000);
    network.builders[0].reaches_dispatcher = false;
    network.wait_for_status("stable", "flaky", Installable, 120_000);
    assert_eq!(network.count_started("flaky"), 5);
}

#[test]
fn one_hung_run_does_not_put_a_measured_package_behind_hung_recipes() {
    let mut network = Network::new(4, |index, task| {
        if get_name(task) == "hung" || (index == 0 && task.build.recipe.version == "2") {
            Script::with_ending(Ending::Hang)
        } else {
            Script::with_build_ms(10_000)
        }
    });
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    network.wait_until_idle(15_000);
    for builder in &mut network.builders[1..] {
        builder.is_online = false;
    }
    network.advance(10_000);
    std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    network.publish("stable", [package]);
    network.advance(300_000);
    network.publish("staging", [create_package("hung", &[])]);
    for builder in &mut network.builders {
        builder.is_online = true;
    }
    network.wait_for_status("stable", "program", Installable, 60_000);
}

/// Builder 0 takes 30 s for the open action, and the others 50 s. Its recipe took 0.5 s before.
fn start_recipe_that_a_dependency_made_slower() -> Network {
    let mut network = Network::new(3, |_, _| Script::QUICK);
    let mut packages = [
        create_package("library", &[]),
        create_package("program", &["library"]),
    ];
    network.publish("stable", packages.clone());
    network.wait_until_idle(10_000);
    network.started_runs.clear();
    network.choose_script = Box::new(|index, task| match get_name(task) {
        "program" => Script::with_build_ms(if index == 0 { 30_000 } else { 50_000 }),
        _ => Script::QUICK,
    });
    std::sync::Arc::make_mut(&mut packages[0].recipe).version = "2".into();
    network.publish("stable", packages);
    network
}

#[test]
fn a_late_success_restarts_no_run_of_a_recipe_that_a_dependency_made_slower() {
    let mut network = start_recipe_that_a_dependency_made_slower();
    network.advance(3_000);
    network.builders[0].reaches_dispatcher = false;
    network.wait_for_status("stable", "program", Installable, 300_000);
    assert_eq!(network.count_started("program"), 3);
}

/// An open bug: journal/bugs/scheduler/late_success_restarts_healthy_runs.md.
#[test]
#[should_panic(expected = "a run was restarted")]
fn a_failover_restarts_no_run_of_a_recipe_that_a_dependency_made_slower() {
    let mut network = start_recipe_that_a_dependency_made_slower();
    let first_sample = (network.now, network.log.state.get_size());
    network.advance(35_000);
    assert_eq!(network.count_started("program"), 3);
    network.restart_scheduler_with_estimates(network.planner.get_estimates().clone());
    let last_sample = (network.now, network.log.state.get_size());
    network.planner.set_log_sizes([first_sample, last_sample]);
    network.wait_for_status("stable", "program", Installable, 300_000);
    assert_eq!(network.count_started("program"), 3, "a run was restarted");
}
