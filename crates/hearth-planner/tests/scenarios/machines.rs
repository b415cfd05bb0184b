//! Operators with several machines.

use hearth_core::{KeyIndex, Level};
use hearth_planner::protocol::{JobId, Order};
use hearth_planner::{Dispatcher, WaitKind};
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, GIB, Network, Script, create_package, get_name};

const OPERATORS: [u32; 4] = [0, 0, 1, 2];

fn move_to_second_node(network: &mut Network, builder_index: usize) {
    network.second_dispatcher = Some((Dispatcher::new(1, 1 << 60), builder_index));
    network.planner.attach_node(network.now, 1);
    network.advance(10_000);
}

#[test]
fn a_failed_run_is_retried_on_another_machine_of_its_operator() {
    for (broken_index, is_split) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut network = Network::with_builders(&OPERATORS, move |index, _| {
            if index == broken_index {
                Script::with_ending(Ending::HostError)
            } else {
                Script::QUICK
            }
        });
        if is_split {
            move_to_second_node(&mut network, 1);
        }
        network.publish("stable", [create_package("program", &[])]);
        network.wait_for_status("stable", "program", Installable, 5_000);
    }
}

#[test]
fn the_only_capable_machine_gets_the_run_on_any_node() {
    for moved_index in [0, 1] {
        let mut network = Network::with_builders(&OPERATORS, |_, _| Script::QUICK);
        let small_poll = &mut network.builders[0].poll;
        small_poll.slot_count = 8;
        small_poll.capacity.memory_bytes = GIB;
        move_to_second_node(&mut network, moved_index);
        let mut package = create_package("program", &[]);
        package.metadata.resources.memory_bytes = 2 * GIB;
        network.publish("stable", [package]);
        network.wait_for_status("stable", "program", Installable, 3_000);
    }
}

#[test]
fn machines_on_different_nodes_share_the_runs_of_their_operator() {
    let mut network = Network::with_builders(&OPERATORS, |_, _| Script::with_build_ms(2_000));
    for builder in &mut network.builders[2..] {
        builder.poll.slot_count = 2;
    }
    move_to_second_node(&mut network, 1);
    let packages = (0..40).map(|index| create_package(&format!("program-{index}"), &[]));
    network.publish("stable", packages);
    // A new offer recomputes the pool while it has queued runs.
    network.advance(3_000);
    network.builders[0].poll.capacity.memory_bytes *= 2;
    network.wait_until_idle(57_000);
    assert_eq!(network.started_runs.len(), 120);
}

#[track_caller]
fn assert_retry_on_other_machine(ending: Ending) {
    for broken_index in [0, 1] {
        let mut network = Network::with_builders(&OPERATORS, move |index, _| {
            if index == broken_index {
                Script::with_ending(ending)
            } else {
                Script::QUICK
            }
        });
        network.publish("stable", [create_package("program", &[])]);
        network.wait_for_status("stable", "program", Installable, 30_000);
    }
}

#[test]
fn a_hung_run_is_restarted_on_another_machine_of_its_operator() {
    assert_retry_on_other_machine(Ending::Hang);
}

#[test]
fn a_dropped_run_is_retried_on_another_machine_of_its_operator() {
    assert_retry_on_other_machine(Ending::Cancellation);
}

#[test]
fn a_run_whose_machine_cannot_reach_the_log_is_repeated_on_another_machine_of_its_operator() {
    for broken_index in [0, 1] {
        let mut network = Network::with_builders(&OPERATORS, |_, _| Script::QUICK);
        network.builders[broken_index].reaches_log = false;
        network.publish("stable", [create_package("program", &[])]);
        network.wait_for_status("stable", "program", Installable, 30_000);
    }
}

#[test]
fn an_idle_broken_machine_does_not_protect_a_hung_run_on_the_other_machine() {
    let mut network =
        Network::with_builders(&OPERATORS, |index, task| match (index, get_name(task)) {
            (0, _) => Script::with_ending(Ending::HostError),
            (_, "hung") => Script::with_ending(Ending::Hang),
            _ => Script::QUICK,
        });
    network.publish("staging", [create_package("hung", &[])]);
    network.advance(60_000);
    network.publish("stable", [create_package("program", &[])]);
    network.wait_for_status("stable", "program", Installable, 30_000);
}

#[test]
fn a_failed_run_returns_to_its_machine_if_the_other_is_busy_or_takes_no_runs() {
    for (slot_count, is_accepting_runs) in [(1, true), (0, true), (1, false)] {
        let mut has_failed = false;
        let mut network =
            Network::with_builders(&OPERATORS, move |index, task| match get_name(task) {
                "long" => Script::with_build_ms(100_000),
                _ if index == 0 && !std::mem::replace(&mut has_failed, true) => {
                    Script::with_ending(Ending::HostError)
                }
                _ => Script::QUICK,
            });
        network.builders[2..]
            .iter_mut()
            .for_each(|builder| builder.poll.slot_count = 2);
        network.builders[0].poll.is_accepting_runs = false;
        let poll = &mut network.builders[1].poll;
        poll.slot_count = slot_count;
        poll.is_accepting_runs = is_accepting_runs;
        if slot_count > 0 && is_accepting_runs {
            network.publish("stable", [create_package("long", &[])]);
        }
        network.advance(2_000);
        network.builders[0].poll.is_accepting_runs = true;
        network.advance(500);
        network.publish("staging", [create_package("program", &[])]);
        network.wait_for_status("staging", "program", Installable, 8_000);
    }
}

#[test]
fn a_record_that_overtakes_its_report_gives_the_build_time() {
    let mut network = Network::new(3, |index, _| {
        Script::with_build_ms(if index == 0 { 100_000 } else { 150_000 })
    });
    network.publish("stable", [create_package("program", &[])]);
    network.advance(99_500);
    network.is_session_cut = true;
    network.advance(2_000);
    network.is_session_cut = false;
    network.wait_for_status("stable", "program", Installable, 55_000);
}

#[test]
fn timeouts_without_a_build_time_do_not_multiply_the_timeout_that_follows_from_one() {
    let mut attempt_count = 0;
    let mut network = Network::new(3, move |index, _| {
        attempt_count += u32::from(index == 0);
        if index == 0 && attempt_count <= 3 {
            Script::with_ending(Ending::Hang)
        } else {
            Script::with_build_ms(if index == 1 { 500 } else { 100_000 })
        }
    });
    network.publish("stable", [create_package("program", &[])]);
    network.advance(2_000);
    network.restart_scheduler();
    network.wait_for_status("stable", "program", Installable, 1_200_000);
}

#[test]
fn a_machine_that_timed_out_gets_no_later_run_while_another_is_idle() {
    for broken_index in [0, 1] {
        let mut network = Network::with_builders(&OPERATORS, move |index, _| {
            if index == broken_index {
                Script::with_ending(Ending::Hang)
            } else {
                Script::QUICK
            }
        });
        for (name, timeout_ms) in [("first", 30_000), ("second", 3_000)] {
            network.publish("stable", [create_package(name, &[])]);
            network.wait_for_status("stable", name, Installable, timeout_ms);
            network.advance(300_000);
        }
    }
}

#[test]
fn one_finished_run_without_a_record_does_not_make_the_others_seem_hung() {
    let mut network = Network::new(3, |index, task| match (index, get_name(task)) {
        (1.., "long") => Script::with_build_ms(60_000),
        _ => Script::QUICK,
    });
    network.limits.min_lease_ms = 100_000;
    network.restart_scheduler();
    network.builders[0].reaches_log = false;
    network.publish("stable", [create_package("long", &[])]);
    network.advance(30_000);
    network.publish("staging", [create_package("program", &[])]);
    network.advance(10_000);
    assert_eq!(
        (network.count_running("long"), network.count_started("long")),
        (2, 3)
    );
}

#[test]
fn a_run_preempts_on_the_machine_that_its_dispatcher_prefers_after_a_failover() {
    let mut network = Network::with_builders(&OPERATORS, |_, task| match get_name(task) {
        "hung" => Script::with_ending(Ending::Hang),
        _ => Script::QUICK,
    });
    network.builders[0].poll.is_accepting_runs = false;
    network.publish("staging", [create_package("hung", &[])]);
    network.advance(60_000);
    network.publish("stable", [create_package("program", &[])]);
    network.advance(500);
    let job = JobId::new(network.get_action("stable", "program"), Level::Base);
    // These are the orders of an earlier planner.
    for machine in [KeyIndex(0); 3] {
        network
            .dispatcher
            .handle_order(network.now, Order::RecordTimeout { job, machine });
    }
    network.builders[0].poll.is_accepting_runs = true;
    network.wait_for_status("stable", "program", Installable, 300_000);
}

#[test]
fn runs_that_need_a_paused_machine_block_no_admission() {
    let mut network = Network::new(6, |_, _| Script::QUICK);
    for builder in &mut network.builders[3..] {
        builder.poll.capacity.memory_bytes = GIB;
    }
    network.builders[2].poll.is_accepting_runs = false;
    let mut packages = Vec::new();
    for index in 0..100 {
        let mut package = create_package(&format!("large-{index}"), &[]);
        package.metadata.resources.memory_bytes = 2 * GIB;
        packages.extend([package, create_package(&format!("small-{index}"), &[])]);
    }
    network.publish("stable", packages);
    network.advance(150_000);
    for index in 0..100 {
        let status = network.get_status("stable", &format!("small-{index}"));
        assert_eq!(status, Installable);
        let reason = network.get_reason("stable", &format!("large-{index}"));
        assert_eq!(reason.kind, WaitKind::Capacity);
    }
    network.builders[2].poll.is_accepting_runs = true;
    network.wait_until_idle(90_000);
}

#[test]
fn a_lost_run_returns_to_its_operator_instead_of_a_paused_one() {
    let mut network = Network::new(4, |_, _| Script::with_build_ms(300_000));
    network.builders[3].poll.is_accepting_runs = false;
    let mut package = create_package("program", &[]);
    network.publish("stable", [package.clone()]);
    network.wait_for_status("stable", "program", Installable, 340_000);
    std::sync::Arc::make_mut(&mut package.recipe).version = "2".into();
    network.publish("stable", [package]);
    network.advance(2_000);
    network.builders[0].is_online = false;
    network.builders[0].drop_runs();
    network.advance(15_000);
    network.builders[0].is_online = true;
    network.wait_for_status("stable", "program", Installable, 310_000);
}

#[test]
fn a_package_is_unbuildable_once_the_paused_machine_that_it_needs_has_left() {
    let mut network = Network::new(4, |_, _| Script::QUICK);
    network.builders[3].poll.capacity.memory_bytes = GIB;
    network.builders[2].poll.is_accepting_runs = false;
    let mut package = create_package("large", &[]);
    package.metadata.resources.memory_bytes = 2 * GIB;
    network.publish("stable", [package]);
    network.advance(100_000);
    assert_eq!(
        network.get_reason("stable", "large").kind,
        WaitKind::Capacity
    );
    network.builders[2].is_online = false;
    network.advance(10_000);
    assert_eq!(
        network.get_reason("stable", "large").kind,
        WaitKind::NoCapableMachine
    );
}

#[test]
fn a_paused_fleet_lacks_no_operators_until_they_leave() {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(100_000));
    network.publish("stable", [create_package("long", &[])]);
    network.advance(2_000);
    for builder in &mut network.builders {
        builder.poll.is_accepting_runs = false;
    }
    network.advance(40_000);
    network.publish("staging", [create_package("waiting", &[])]);
    network.advance(5_000);
    let kind = network.get_reason("stable", "long").kind;
    assert!(
        matches!(kind, WaitKind::Building | WaitKind::Overdue),
        "{kind:?}"
    );
    network.wait_for_status("stable", "long", Installable, 60_000);
    assert_eq!(
        network.get_reason("staging", "waiting").kind,
        WaitKind::Capacity
    );
    network.builders[0].is_online = false;
    network.advance(10_000);
    assert_eq!(
        network.get_reason("staging", "waiting").kind,
        WaitKind::TooFewOperators
    );
}
