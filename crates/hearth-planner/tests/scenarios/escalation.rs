//! What a package's history and its first votes change about its serial level.

use std::sync::Arc;

use hearth_core::{DrawPolicy, Level, Package};
use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};

use crate::network::{Ending, Network, Script, create_package, get_name};

const BUILD_MS: u64 = 20_000;

/// Returns `library`, and `version` of its dependency.
fn create_release(version: u32) -> [Package; 2] {
    let mut compiler = create_package("compiler", &[]);
    Arc::make_mut(&mut compiler.recipe).version = version.to_string();
    [compiler, create_package("library", &["compiler"])]
}

/// The runs of `library` get the variant that `choose_variant` returns for their builder and level.
fn set_variants(
    network: &mut Network,
    mut choose_variant: impl FnMut(u64, Level) -> u64 + 'static,
) {
    network.started_runs.clear();
    network.choose_script = Box::new(move |index, task| match get_name(task) {
        "library" => Script {
            ending: Ending::Output(choose_variant(index as u64 + 1, task.build.level)),
            ..Script::with_build_ms(BUILD_MS)
        },
        _ => Script::QUICK,
    });
}

/// Returns 100 trusted operators, on which `library` has become local.
fn create_network_with_local_library() -> Network {
    let operators = Vec::from_iter(0..100);
    let mut network = Network::with_roster(&operators, &[1; 100], DrawPolicy::DEFAULT, |_, _| {
        Script::QUICK
    });
    for builder in &mut network.builders {
        builder.poll.slot_count = 2;
    }
    let packages = (0..100).map(|index| create_package(&format!("package-{index}"), &[]));
    network.publish("staging", packages);
    network.wait_until_idle(60_000);
    set_variants(&mut network, |index, _| index);
    network.publish("stable", create_release(1));
    network.wait_for_status("stable", "library", NeedsLocalBuild, 10 * BUILD_MS);
    network.wait_until_idle(60_000);
    network
}

fn count_serial_runs(network: &Network) -> usize {
    let runs = network.started_runs.iter();
    runs.filter(|run| run.1.build.level == Level::Serial)
        .count()
}

#[test]
fn a_package_that_was_local_stays_so_after_four_differing_serial_runs() {
    let mut network = create_network_with_local_library();
    assert!(count_serial_runs(&network) > 4);
    set_variants(&mut network, |index, _| index);
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", NeedsLocalBuild, 10 * BUILD_MS);
    assert_eq!(count_serial_runs(&network), 4);
}

#[test]
fn two_false_serial_votes_do_not_keep_a_package_local() {
    let mut network = create_network_with_local_library();
    let mut serial_count = 0;
    set_variants(&mut network, move |index, level| {
        serial_count += u32::from(level == Level::Serial);
        index * u64::from(level == Level::Base || serial_count <= 2)
    });
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", Installable, 10 * BUILD_MS);
}

#[test]
fn a_recipe_that_was_disputed_starts_both_levels_at_once() {
    let mut network = create_network_with_local_library();
    set_variants(&mut network, |index, _| index);
    network.publish("stable", create_release(2));
    network.advance(BUILD_MS / 2);
    assert_eq!(count_serial_runs(&network), 4);
}

#[test]
fn a_recipe_that_now_reproduces_is_accepted_and_loses_its_history() {
    let mut network = create_network_with_local_library();
    for version in [2, 3] {
        set_variants(&mut network, |_, _| 0);
        network.publish("stable", create_release(version));
        network.wait_for_status("stable", "library", Installable, 2 * BUILD_MS);
        network.wait_until_idle(5_000);
    }
    assert_eq!(count_serial_runs(&network), 0);
}
