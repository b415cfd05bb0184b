//! Inputs that are not stored yet, slow to fetch, or lost.

use hearth_planner::WaitKind;
use hearth_state::PackageStatus::Installable;

use crate::network::{Network, Script, create_package};

#[test]
fn an_action_is_scheduled_only_once_its_input_is_stored() {
    let mut network = Network::new(3, |_, _| Script::QUICK);
    network.held_uploads = Some(Vec::new());
    network.publish(
        "stable",
        [
            create_package("library", &[]),
            create_package("program", &["library"]),
        ],
    );
    network.advance(100_000);
    assert_eq!(
        network.get_reason("stable", "program").kind,
        WaitKind::MissingInput
    );
    assert_eq!(network.log.state.list_open_actions().len(), 0);
    assert_eq!(network.estimate_remaining_ms(), None);
    network
        .stored_blobs
        .extend(network.held_uploads.take().unwrap());
    network.wait_for_status("stable", "program", Installable, 3_000);
    assert_eq!(network.started_runs.len(), 6);
}

#[test]
fn the_fetch_of_a_large_input_causes_no_hedged_run() {
    let mut network = Network::new(8, |index, _| Script {
        fetch_ms: 10_000 * index as u64,
        ..Script::QUICK
    });
    let mut package = create_package("toolchain", &[]);
    let source = hearth_core::BlobRef {
        size: 200 << 20,
        ..hearth_core::BlobRef::from_nar(b"source")
    };
    std::sync::Arc::make_mut(&mut package.recipe).job = hearth_core::Job::Import(source);
    network.publish("stable", [package]);
    network.wait_for_status("stable", "toolchain", Installable, 75_000);
    assert_eq!(network.started_runs.len(), 3);
}

#[test]
fn lost_outputs_of_an_old_release_are_rebuilt_once_each_while_new_work_goes_on() {
    let mut network = Network::new(3, |_, _| Script::QUICK);
    let programs = (0..100).map(|index| create_package(&format!("program-{index}"), &["library"]));
    network.publish("stable", programs.chain([create_package("library", &[])]));
    network.advance(100_000);
    let lost_blobs = std::mem::take(&mut network.stored_blobs);
    assert_eq!(lost_blobs.len(), 101);
    (0..200).for_each(|_| network.publish("stable", []));
    network.restart_scheduler();
    network.started_runs.clear();
    for second in 0..40 {
        let blobs = Vec::from_iter(lost_blobs.difference(&network.stored_blobs).copied());
        network
            .planner
            .set_lost_outputs(&network.log.state, &blobs)
            .unwrap();
        match second {
            5 => network.publish("stable", [create_package("fix", &[])]),
            7 => assert_eq!(
                (network.get_status("stable", "fix"), blobs.len() > 50),
                (Installable, true)
            ),
            _ => {}
        }
        network.advance(1_000);
    }
    assert!(network.stored_blobs.is_superset(&lost_blobs));
    // Each of the three runs of the fix preempts a rebuild.
    assert_eq!(network.started_runs.len(), 101 + 2 * 3);
    assert_eq!(
        network
            .planner
            .count_work(&network.log.state)
            .open_action_count,
        0
    );
}
