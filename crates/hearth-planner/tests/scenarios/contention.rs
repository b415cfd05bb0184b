//! Runs that hold a slot or a resource without making progress.

use hearth_core::Package;
use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};

use crate::network::{Ending, Network, Script, create_package, get_name};

/// A dependent fetches for `fetch_ms`. With `is_local`, every run of `library` gives other bytes.
fn create_network(is_local: bool, fetch_ms: u64) -> Network {
    let mut network = Network::new(5, move |index, task| match get_name(task) {
        "library" if is_local => Script {
            build_ms: fetch_ms,
            ..Script::with_ending(Ending::Output(index as u64))
        },
        "hung" => Script::with_ending(Ending::Hang),
        name if name.starts_with("dependent") => Script {
            fetch_ms,
            ..Script::QUICK
        },
        _ => Script::QUICK,
    });
    network.has_contention = true;
    (network.builders.iter_mut()).for_each(|builder| builder.poll.slot_count = 4);
    network
}

fn create_packages(dependent_count: usize) -> Vec<Package> {
    let dependents = (0..dependent_count)
        .map(|index| create_package(&format!("dependent-{index}"), &["library"]));
    Vec::from_iter(dependents.chain([create_package("library", &[])]))
}

#[test]
fn a_hung_build_yields_its_resources_to_another_release() {
    let mut network = create_network(false, 0);
    for (channel, name, cpu_count) in [("staging", "hung", 4), ("stable", "program", 1)] {
        network.advance(60_000);
        let mut package = create_package(name, &[]);
        package.metadata.resources.cpu_count = cpu_count;
        network.publish(channel, [package]);
    }
    network.wait_for_status("stable", "program", Installable, 10_000);
}

#[test]
fn runs_that_wait_for_a_local_build_yield_their_slots_to_another_release() {
    let mut network = create_network(true, 100_000);
    network.publish("staging", create_packages(0));
    network.wait_for_status("staging", "library", NeedsLocalBuild, 900_000);
    // These lower the mean build time, so that the dependents' runs are not young.
    let tools = (0..300).map(|index| create_package(&format!("tool-{index}"), &[]));
    network.publish("testing", tools);
    network.wait_until_idle(100_000);
    network.publish("staging", create_packages(100));
    network.advance(20_000);
    assert_eq!(network.count_running("dependent"), 20);
    network.publish("stable", [create_package("program", &[])]);
    network.wait_for_status("stable", "program", Installable, 5_000);
}

#[test]
fn runs_that_wait_for_a_lost_input_yield_their_slots_to_its_rebuild() {
    let mut network = create_network(false, 3_000);
    network.limits.min_lease_ms = 600_000;
    network.restart_scheduler();
    network.publish("stable", create_packages(0));
    network.wait_for_status("stable", "library", Installable, 10_000);
    network.publish("stable", create_packages(60));
    network.advance(2_000);
    assert_eq!(network.count_running("dependent"), 20);
    network.lose_blobs();
    network.advance(8_000);
    assert!(network.lost_blobs.is_empty());
    network.wait_until_idle(60_000);
}
