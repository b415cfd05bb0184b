//! Every class of work gets a minimum share, and no build restarts without bound.

use std::sync::Arc;

use hearth_core::{ActionId, Package};
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, Network, Script, create_package, get_name};

/// A package's name starts with its kind.
fn create_network(operator_count: u32) -> Network {
    Network::new(operator_count, |_, task| {
        match get_name(task).split('-').next() {
            Some("hung") => Script::with_ending(Ending::Hang),
            Some("long") => Script::with_build_ms(10_000),
            Some("bulk") => Script::with_build_ms(3_000),
            _ => Script::with_build_ms(100),
        }
    })
}

fn create_packages(prefix: &str, count: usize) -> Vec<Package> {
    Vec::from_iter((0..count).map(|index| create_package(&format!("{prefix}-{index}"), &[])))
}

/// Publishes `package_count` quick packages on each of `channels`, and waits for `interval_ms`.
fn publish_small_releases(
    network: &mut Network,
    channels: &[&str],
    package_count: usize,
    interval_ms: u64,
) {
    for channel in channels {
        let prefix = format!("quick-{channel}-{}", network.now);
        network.publish(channel, create_packages(&prefix, package_count));
    }
    network.advance(interval_ms);
}

#[test]
fn a_superseded_action_gets_its_verdict_beside_small_releases() {
    for (operator_count, package_count) in [(3, 4), (5, 4), (5, 8), (12, 30)] {
        let mut network = create_network(operator_count);
        network.publish("stable", create_packages("long", 1));
        network.advance(1_000);
        let action = *network.log.state.list_open_actions().next().unwrap();
        network.publish("stable", []);
        while network
            .log
            .state
            .list_open_actions()
            .any(|open| *open == action)
        {
            assert!(network.now < 100_000, "{operator_count} operators");
            publish_small_releases(&mut network, &["staging"], package_count, 2_000);
        }
        let run_count = network.count_started("long-0");
        assert!(
            run_count <= 20,
            "{run_count} runs on {operator_count} operators"
        );
    }
}

#[test]
fn a_superseded_action_gets_its_verdict_in_a_saturated_fleet() {
    for operator_count in [3, 20] {
        let mut network = create_network(operator_count);
        network.publish("stable", create_packages("long", 1));
        network.advance(1_000);
        let action = *network.log.state.list_open_actions().next().unwrap();
        network.publish("stable", create_packages("bulk", 1_000));
        network.advance(120_000);
        assert!(
            network
                .log
                .state
                .list_open_actions()
                .all(|open| *open != action)
        );
    }
}

fn count_installable(network: &Network, prefix: &str, count: usize) -> usize {
    let statuses =
        (0..count).map(|index| network.get_status("stable", &format!("{prefix}-{index}")));
    statuses.filter(|status| *status == Installable).count()
}

fn count_rebuilt_packages(
    (operator_count, slot_count): (u32, u32),
    channels: &[&str],
    package_count: usize,
    interval_ms: u64,
) -> usize {
    let mut network = create_network(operator_count);
    for builder in &mut network.builders {
        builder.poll.slot_count = slot_count;
    }
    let bulk_count = 200 * slot_count as usize;
    network.publish("stable", create_packages("bulk", bulk_count));
    while network.now < 124_000 {
        publish_small_releases(&mut network, channels, package_count, interval_ms);
    }
    count_installable(&network, "bulk", bulk_count)
}

#[test]
fn a_rebuild_keeps_its_share_beside_small_releases_that_exceed_theirs() {
    for slot_count in [2, 4] {
        let undisturbed_count = count_rebuilt_packages((3, slot_count), &[], 0, 2_000);
        let count = count_rebuilt_packages((3, slot_count), &["staging"], 32, 1_000);
        assert!(
            2 * count >= undisturbed_count,
            "{count} of {undisturbed_count} packages"
        );
    }
}

#[test]
fn a_rebuild_on_one_slot_builders_goes_on_beside_small_releases() {
    for operator_count in [3, 5] {
        let undisturbed_count = count_rebuilt_packages((operator_count, 1), &[], 0, 2_000);
        let light_count = count_rebuilt_packages((operator_count, 1), &["staging"], 2, 2_000);
        let flood_count =
            count_rebuilt_packages((operator_count, 1), &["staging", "community"], 8, 500);
        assert!(
            3 * light_count >= 2 * undisturbed_count && 3 * flood_count >= undisturbed_count,
            "{undisturbed_count}, {light_count} and {flood_count} packages on {operator_count} operators"
        );
    }
}

#[test]
fn hung_builds_hold_no_more_than_their_share_of_an_indispensable_slot() {
    for hung_count in [1, 6] {
        let mut network = create_network(3);
        network.publish("staging", create_packages("hung", hung_count));
        network.advance(60_000);
        network.publish("stable", create_packages("long", 100));
        network.advance(30_000);
        network.started_runs.clear();
        network.advance(2_370_000);
        assert_eq!(count_installable(&network, "long", 100), 100);
        // They have kept their share too.
        let names = Vec::from_iter(network.started_runs.iter().map(|run| get_name(&run.1)));
        let last_index = names.iter().rposition(|name| name.starts_with("long"));
        assert!(
            names[..last_index.unwrap()]
                .iter()
                .any(|name| name.starts_with("hung"))
        );
    }
}

#[test]
fn a_superseded_long_build_with_an_input_finishes_beside_hung_builds() {
    let mut network = Network::new(3, |_, task| match get_name(task) {
        "library" => Script::QUICK,
        "program" => Script::with_build_ms(150_000),
        _ => Script::with_ending(Ending::Hang),
    });
    let packages = [
        create_package("library", &[]),
        create_package("program", &["library"]),
    ];
    network.publish("stable", packages);
    network.advance(60_000);
    let action = network.get_action("stable", "program");
    network.publish("stable", create_packages("hung", 2));
    let timeout_ms = 8_000_000 - network.now;
    wait_for_verdict(&mut network, action, timeout_ms);
}

fn create_version(name: &str, version: u32) -> Package {
    let mut package = create_package(name, &[]);
    Arc::make_mut(&mut package.recipe).version = version.to_string();
    package
}

fn create_long_build_network(operator_count: u32) -> Network {
    Network::new(operator_count, |_, task| match get_name(task) {
        "program" => Script::with_build_ms(150_000),
        _ => Script::with_ending(Ending::Hang),
    })
}

fn wait_for_verdict(network: &mut Network, action: ActionId, timeout_ms: u64) {
    let deadline = network.now + timeout_ms;
    while network
        .log
        .state
        .list_open_actions()
        .any(|open| *open == action)
    {
        assert!(network.now < deadline, "no verdict after {timeout_ms} ms");
        network.advance(1_000);
    }
}

#[test]
fn a_superseded_long_build_resumes_once_its_successor_shows_the_build_time() {
    let mut network = create_long_build_network(9);
    network.publish("stable", [create_version("program", 1)]);
    network.advance(20_000);
    let action = network.get_action("stable", "program");
    network.publish("stable", [create_version("program", 2)]);
    network.wait_for_status("stable", "program", Installable, 200_000);
    // Its three runs would take 900 s of reservations.
    wait_for_verdict(&mut network, action, 200_000);
}

#[test]
fn a_superseded_build_of_known_duration_takes_the_slots_of_hung_builds() {
    let mut network = create_long_build_network(3);
    network.publish("stable", [create_version("program", 1)]);
    network.wait_for_status("stable", "program", Installable, 200_000);
    network.publish("staging", create_packages("hung", 1));
    network.advance(700_000);
    network.publish("stable", [create_version("program", 2)]);
    network.advance(1_000);
    let action = network.get_action("stable", "program");
    network.publish("stable", []);
    // Its three runs would take 900 s of reservations.
    wait_for_verdict(&mut network, action, 200_000);
}

#[test]
fn an_idle_fleet_does_not_restart_a_superseded_long_build() {
    let mut network = create_long_build_network(3);
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 8);
    let mut packages = create_packages("hung", 6);
    packages.push(create_version("program", 1));
    network.publish("stable", packages);
    network.advance(2_000);
    let action = network.get_action("stable", "program");
    network.publish("stable", []);
    wait_for_verdict(&mut network, action, 155_000);
    assert_eq!(network.count_started("program"), 3);
}

#[test]
fn a_superseded_action_with_votes_shares_no_reservations_with_hung_builds() {
    let mut network = create_network(3);
    network.builders[2].is_online = false;
    network.advance(10_000);
    network.publish("stable", create_packages("long", 1));
    network.advance(15_000);
    let action = network.get_action("stable", "long-0");
    network.publish("stable", []);
    for prefix in ["hung-superseded", "hung-current"] {
        network.publish("staging", create_packages(prefix, 8));
        network.advance(2_000);
    }
    network.builders[2].is_online = true;
    wait_for_verdict(&mut network, action, 100_000);
}

#[test]
fn a_package_that_fails_on_every_machine_restarts_no_long_build_beside_an_idle_one() {
    // With 2, only the machines of the first operator fail.
    for (failing_count, delay_ms) in [6, 2]
        .into_iter()
        .flat_map(|count| [40_000, 75_000, 600_000].map(|delay_ms| (count, delay_ms)))
    {
        let choose_script = move |index, task: &_| match get_name(task) {
            "long" => Script::with_build_ms(90_000),
            _ if index < failing_count => Script::with_ending(Ending::HostError),
            _ => Script::QUICK,
        };
        let mut network = Network::with_builders(&[0, 0, 1, 1, 2, 2], choose_script);
        network.publish("stable", [create_package("failing", &[])]);
        network.advance(delay_ms);
        network.publish("staging", [create_package("long", &[])]);
        network.wait_for_status("staging", "long", Installable, 95_000);
        assert_eq!(network.count_started("long"), 3);
    }
}

#[test]
fn one_host_error_on_the_working_machine_does_not_protect_its_hung_run() {
    let mut has_failed = false;
    let choose_script = move |index, task: &_| match (index, get_name(task)) {
        (0, _) => Script::with_ending(Ending::HostError),
        (_, "hung") => Script::with_ending(Ending::Hang),
        (1, _) if !std::mem::replace(&mut has_failed, true) => {
            Script::with_ending(Ending::HostError)
        }
        _ => Script::QUICK,
    };
    let mut network = Network::with_builders(&[0, 0, 1, 2], choose_script);
    network.publish("staging", [create_package("hung", &[])]);
    network.advance(60_000);
    network.publish("stable", [create_package("program", &[])]);
    network.wait_for_status("stable", "program", Installable, 90_000);
}
