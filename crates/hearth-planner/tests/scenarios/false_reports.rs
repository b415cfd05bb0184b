//! A builder's false reports delay a run, and never stall it.

use hearth_api::scheduler::{ActiveRun, FinishedRun, LeaseId, Poll, RunPhase, RunResult};
use hearth_core::{ActionId, BlobRef, DrawPolicy, KeyIndex, Level, OperatorId, Outcome};
use hearth_planner::{Dispatcher, TICK_INTERVAL_MS};
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, GIB, Network, Script, create_package, create_poll};

/// Publishes a release, and asserts that it is installable within 90 s. A tenth of the operators
/// build nothing, and send the polls that `edit_poll` makes from the open actions.
#[track_caller]
fn assert_release_finishes(
    operator_count: u32,
    package_count: usize,
    edit_poll: impl Fn(&mut Poll, &[ActionId]),
) {
    let operators = Vec::from_iter(0..operator_count);
    let weights = vec![1; operators.len()];
    let mut network = Network::with_roster(&operators, &weights, DrawPolicy::DEFAULT, |_, _| {
        Script::QUICK
    });
    let hostile_operators = &operators[..operators.len() / 10];
    for &index in hostile_operators {
        network.builders[index as usize].is_online = false;
    }
    let names = Vec::from_iter((0..package_count).map(|index| format!("program-{index}")));
    for tick in 0..900 {
        if tick == 10 {
            network.publish("stable", names.iter().map(|name| create_package(name, &[])));
        }
        let actions = Vec::from_iter(network.log.state.list_open_actions().copied());
        for &index in hostile_operators {
            let mut poll = create_poll(network.now);
            edit_poll(&mut poll, &actions);
            network
                .dispatcher
                .handle_poll(network.now, KeyIndex(index), OperatorId(index), &poll);
        }
        network.advance(TICK_INTERVAL_MS);
    }
    for name in &names {
        assert_eq!(network.get_status("stable", name), Installable, "{name}");
    }
}

fn create_active_run(lease: u64, action: ActionId) -> ActiveRun {
    ActiveRun {
        lease: LeaseId(lease),
        action,
        level: Level::Base,
        phase: RunPhase::Building,
        build_ms: 0,
    }
}

/// Lists a run of each of `actions` that ended with `result`, under a new lease.
fn add_finished_runs(poll: &mut Poll, actions: &[ActionId], result: &RunResult) {
    for (lease, &action) in (poll.sequence << 40..).zip(actions) {
        poll.finished_runs.push(FinishedRun {
            lease: LeaseId(lease),
            action,
            level: Level::Base,
            build_ms: 0,
            result: result.clone(),
        });
    }
}

#[test]
fn exceeded_limits_of_a_tenth_of_the_operators_exclude_no_other() {
    assert_release_finishes(100, 60, |poll, actions| {
        add_finished_runs(poll, actions, &RunResult::LimitExceeded("memory".into()));
    });
}

#[test]
fn a_run_that_is_completed_repeatedly_becomes_overdue() {
    let outputs = BlobRef::from_nar(b"unrecorded").into();
    let result = RunResult::Completed(Outcome::Success { outputs });
    assert_release_finishes(10, 60, |poll, actions| {
        add_finished_runs(poll, actions, &result)
    });
}

#[test]
fn a_run_that_stays_queued_behind_cancelled_leases_is_reassigned() {
    assert_release_finishes(10, 30, |poll, _| {
        poll.slot_count = 64;
        poll.active_runs = Vec::from_iter(
            (0..64).map(|index| create_active_run(index.into(), ActionId([index; 32]))),
        );
    });
}

#[test]
fn a_run_that_moves_between_keys_becomes_overdue() {
    let mut network = Network::with_builders(&[0, 0, 1, 2, 3], |_, _| Script::QUICK);
    for index in [0, 1, 4] {
        network.builders[index].is_online = false;
    }
    network.advance(10_000);
    network.publish("stable", [create_package("program", &[])]);
    network.advance(2_000);
    let action = network.get_action("stable", "program");
    for tick in 0..300 {
        network.builders[4].is_online = tick >= 10;
        for (key, run_count) in [(tick % 2, 0), (1 - tick % 2, 1)] {
            let mut poll = create_poll(network.now);
            poll.slot_count = 0;
            poll.active_runs = vec![create_active_run(network.now, action); run_count];
            network
                .dispatcher
                .handle_poll(network.now, KeyIndex(key), OperatorId(0), &poll);
            network.advance(TICK_INTERVAL_MS);
        }
    }
    assert_eq!(network.get_status("stable", "program"), Installable);
}

#[test]
fn a_long_error_is_truncated_before_it_is_reported() {
    let mut dispatcher = Dispatcher::new(0, 0);
    let mut poll = create_poll(1);
    for create_result in [RunResult::HostError, RunResult::LimitExceeded] {
        let text = format!("x{}", "é".repeat(100_000));
        add_finished_runs(&mut poll, &[ActionId([0; 32])], &create_result(text));
    }
    dispatcher.handle_poll(0, KeyIndex(0), OperatorId(0), &poll);
    let byte_count = borsh::object_length(&dispatcher.take_reports()).unwrap();
    assert!((2_000..3_000).contains(&byte_count), "{byte_count} bytes");
}

#[test]
fn instant_errors_do_not_lengthen_the_timeout_of_a_hung_run() {
    let mut attempt_count = 0;
    let mut network = Network::new(3, move |index, _| {
        attempt_count += u32::from(index == 0);
        match (index, attempt_count) {
            (0, ..8) => Script::with_ending(Ending::HostError),
            (0, 8) => Script::with_ending(Ending::Hang),
            _ => Script::QUICK,
        }
    });
    network.publish("stable", [create_package("program", &[])]);
    network.wait_for_status("stable", "program", Installable, 150_000);
}

#[test]
fn a_hung_run_is_restarted_although_the_other_votes_were_implausibly_fast() {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(20_000));
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    network.wait_for_status("stable", "program", Installable, 30_000);
    let mut has_hung = false;
    network.choose_script = Box::new(move |_, _| {
        if !std::mem::replace(&mut has_hung, true) {
            Script::with_ending(Ending::Hang)
        } else {
            Script::QUICK
        }
    });
    network.advance(1_000);
    std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    network.publish("stable", [package]);
    network.wait_for_status("stable", "program", Installable, 300_000);
}

#[test]
fn a_false_offer_does_not_keep_the_needs_that_another_channel_declares() {
    let mut network = Network::new(9, |_, _| Script::QUICK);
    for builder in &mut network.builders[..3] {
        builder.poll.capacity.memory_bytes = 1_000 * GIB;
    }
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    package.metadata.resources.memory_bytes = 900 * GIB;
    network.publish("staging", [package]);
    for _ in 0..200 {
        network.advance(300);
        network.builders[0].drop_runs();
    }
    assert_eq!(network.get_status("stable", "program"), Installable);
}
