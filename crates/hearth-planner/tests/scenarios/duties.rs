//! Runs that an operator owes after the verdict. Subscribers and reference operators share the mechanism.

use hearth_core::{Entry, Level, OperatorId, Subscription};
use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};
use hearth_state::fixture::wrap_unsigned;

use crate::network::{Ending, GIB, Network, Script, create_package, get_name};

/// Returns a network in which `library` became local while builder 0 was offline. Operator 0 also has
/// builder 1, which is too small.
fn create_network(reference_operator: Option<OperatorId>, has_small_builder: bool) -> Network {
    let mut network = Network::with_builders(&[0, 0, 1, 2, 3, 4, 5, 6], |index, _| {
        Script::with_ending(match index {
            1 => Ending::OverLimit,
            _ => Ending::Output(index as u64),
        })
    });
    network.builders[0].is_online = false;
    network.builders[1].is_online = has_small_builder;
    network.builders[1].poll.capacity.memory_bytes = GIB;
    network.advance(10_000);
    network.log.reference_operator = reference_operator;
    let mut package = create_package("library", &[]);
    package.metadata.resources.memory_bytes = 2 * GIB;
    network.publish("stable", [package]);
    network.wait_for_status("stable", "library", NeedsLocalBuild, 30_000);
    network.wait_until_idle(5_000);
    network
}

fn list_levels_after_return(network: &mut Network) -> Vec<Level> {
    network.builders[0].is_online = true;
    network.advance(10_000);
    network.wait_until_idle(1_000);
    let runs = network.started_runs.iter().filter(|run| run.0 == 0);
    let mut levels = Vec::from_iter(runs.map(|run| run.1.build.level));
    levels.sort();
    // The reservation of one level can preempt the other's run.
    levels.dedup();
    levels
}

fn subscribe_first_operator(network: &mut Network) {
    let subscription = Subscription {
        operator: OperatorId(0),
        sequence: 1,
        channels: ["stable".parse().unwrap()].into(),
    };
    let events = network
        .log
        .append(Entry::Subscription(wrap_unsigned(subscription)));
    network.deliver_events(events.unwrap());
}

#[test]
fn a_duty_outlasts_the_absence_of_the_capable_builder() {
    for has_small_builder in [false, true] {
        let mut network = create_network(Some(OperatorId(0)), has_small_builder);
        assert_eq!(
            list_levels_after_return(&mut network),
            [Level::Base, Level::Serial]
        );
    }
}

#[test]
fn a_duty_lasts_as_long_as_its_release() {
    for (supersedes_previous, expected_count) in [(false, 2), (true, 0)] {
        for has_small_builder in [false, true] {
            let mut network = create_network(Some(OperatorId(0)), has_small_builder);
            let channel = "stable".parse().unwrap();
            let events = network
                .log
                .append_release(&channel, &[], supersedes_previous);
            network.deliver_events(events.unwrap());
            assert_eq!(list_levels_after_return(&mut network).len(), expected_count);
        }
    }
}

#[test]
fn a_reference_operator_builds_the_disputes_that_preceded_its_release() {
    let mut network = create_network(None, false);
    assert_eq!(list_levels_after_return(&mut network), []);
    network.log.reference_operator = Some(OperatorId(0));
    network.publish("stable", [create_package("library", &[])]);
    assert_eq!(list_levels_after_return(&mut network).len(), 2);
}

#[test]
fn host_errors_of_some_duties_block_no_other_and_are_retried() {
    for (failing_count, pause_count) in [(12, 0), (1, 5)] {
        let mut network = Network::new(4, |index, task| match index {
            0 if get_name(task).starts_with("large") => Script::with_ending(Ending::HostError),
            _ => Script::QUICK,
        });
        subscribe_first_operator(&mut network);
        let mut packages = Vec::from_iter(
            (0..failing_count).map(|index| create_package(&format!("large-{index}"), &[])),
        );
        network.publish("stable", packages.clone());
        network.advance(60_000);
        for index in 0..=2 * pause_count {
            network.builders[0].poll.is_accepting_runs = index % 2 == 1;
            network.advance(1_000);
        }
        // The subscriber is paused, so it gets no run for the quorum.
        packages.push(create_package("small", &[]));
        network.publish("stable", packages);
        network.wait_for_status("stable", "small", Installable, 5_000);
        network.builders[0].poll.is_accepting_runs = true;
        network.advance(60_000);
        let mut runs = network.started_runs.iter();
        assert!(runs.any(|run| run.0 == 0 && get_name(&run.1) == "small"));
        network.choose_script = Box::new(|_, _| Script::QUICK);
        network.advance(60_000);
        network.started_runs.clear();
        network.advance(4_000_000);
        assert_eq!(network.started_runs.len(), 0);
    }
}

#[test]
fn a_duty_beyond_the_quota_of_its_subscriber_is_tried_once_an_hour() {
    let mut network = Network::new(4, |index, _| match index {
        0 => Script::with_ending(Ending::OverQuota),
        _ => Script::QUICK,
    });
    network.publish("stable", [create_package("large", &[])]);
    network.wait_for_status("stable", "large", Installable, 10_000);
    network.started_runs.clear();
    subscribe_first_operator(&mut network);
    for (duration_ms, expected_count) in [(600_000, 1), (3_600_000, 2)] {
        network.advance(duration_ms);
        assert_eq!(network.count_started("large"), expected_count);
    }
}
