//! Split votes on a small roster, while the operator whose vote would decide is absent.

use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};

use crate::network::{Ending, Network, Script, create_package};

/// Operator 0 hangs if `is_hanging`, and is offline otherwise. The others' votes split evenly. From
/// its run `differing_run` of a level on, each gives the other output.
fn publish_split(operator_count: u32, differing_run: u64, is_hanging: bool) -> Network {
    let mut run_counts = [[0; 2]; 5];
    let mut network = Network::new(operator_count, move |index, task| {
        let run_count = &mut run_counts[index][task.build.level as usize];
        *run_count += 1;
        Script::with_ending(match index {
            0 if is_hanging => Ending::Hang,
            _ => Ending::Output((index as u64 + u64::from(*run_count >= differing_run)) % 2),
        })
    });
    network.enable_latest_rules();
    network.builders[0].is_online = is_hanging;
    network.advance(10_000);
    network.publish("stable", [create_package("library", &[])]);
    network
}

#[test]
fn the_other_operators_repeat_their_runs_at_both_levels() {
    for (operator_count, is_hanging) in [(5, false), (5, true), (4, false), (4, true)] {
        let mut network = publish_split(operator_count, 4, is_hanging);
        let timeout_ms = if is_hanging { 600_000 } else { 90_000 };
        network.wait_for_status("stable", "library", NeedsLocalBuild, timeout_ms);
        network.wait_until_idle(5_000);
    }
}

#[test]
fn a_new_planner_resumes_the_repeated_runs() {
    for restart_ms in [10_000, 32_000, 50_000, 70_000] {
        let mut network = publish_split(5, 10, false);
        network.advance(restart_ms);
        network.restart_scheduler();
        network.wait_for_status("stable", "library", NeedsLocalBuild, 120_000);
    }
}

#[test]
fn exhausted_repeats_give_no_verdict_and_the_absent_operator_decides() {
    for (absence_ms, expected_run_count) in [(20_000, 4), (600_000, 4 * 21)] {
        let mut network = publish_split(5, u64::MAX, false);
        network.advance(absence_ms);
        assert_eq!(network.count_started("library"), expected_run_count);
        network.builders[0].is_online = true;
        network.wait_for_status("stable", "library", Installable, 5_000);
    }
}

#[test]
fn an_outage_of_two_of_five_operators_is_waited_out() {
    let mut network = publish_split(5, 2, false);
    network.builders[4].is_online = false;
    network.advance(600_000);
    network.started_runs.retain(|(index, _)| *index != 4);
    assert_eq!(network.count_started("library"), 3);
}
