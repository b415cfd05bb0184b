//! Operators with several machines.

use hearth_planner::Dispatcher;
use hearth_state::PackageStatus::Installable;

use crate::network::{Ending, GIB, Network, Script, create_package};

const OPERATORS: [u32; 4] = [0, 0, 1, 2];

fn move_to_second_node(network: &mut Network, builder_index: usize) {
    network.second_dispatcher = Some((Dispatcher::new(1, 1 << 60), builder_index));
    network.planner.attach_node(network.now, 1);
    network.advance(10_000);
}

#[test]
fn a_failed_run_is_retried_on_another_machine_of_its_operator() {
    for (broken_index, is_split) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut network =
            Network::with_builders(&OPERATORS, move |index, _| match index == broken_index {
                true => Script::with_ending(Ending::HostError),
                false => Script::QUICK,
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
        (small_poll.slot_count, small_poll.capacity.memory_bytes) = (8, GIB);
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
