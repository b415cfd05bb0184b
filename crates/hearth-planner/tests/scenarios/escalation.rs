//! What a package's history and its first votes change about its serial level.

use std::sync::Arc;

use hearth_core::{BlobRef, DrawPolicy, KeyIndex, Level, Outcome, Package, Record};
use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};

use crate::network::{Builder, Ending, Network, Script, create_package, get_name};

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
    set_scripts(network, move |index, level| {
        create_script(choose_variant(index, level))
    });
}

/// `choose_script` gets the builder's index, from 1, and the level of each run of `library`.
fn set_scripts(
    network: &mut Network,
    mut choose_script: impl FnMut(u64, Level) -> Script + 'static,
) {
    network.started_runs.clear();
    network.choose_script = Box::new(move |index, task| match get_name(task) {
        "library" => choose_script(index as u64 + 1, task.build.level),
        _ => Script::QUICK,
    });
}

fn create_script(variant: u64) -> Script {
    Script {
        ending: Ending::Output(variant),
        ..Script::with_build_ms(BUILD_MS)
    }
}

/// Returns 100 trusted operators, on which `library` has become local.
fn create_network_with_local_library() -> Network {
    create_roster_with_local_library(100, DrawPolicy::DEFAULT)
}

fn create_roster_with_local_library(operator_count: u32, policy: DrawPolicy) -> Network {
    let operators = Vec::from_iter(0..operator_count);
    let weights = vec![1; operators.len()];
    let mut network = Network::with_roster(&operators, &weights, policy, |_, _| Script::QUICK);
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
    assert_acceptance_after_differing_serial_runs(2);
}

/// An open bug: journal/local-work.md.
#[test]
#[should_panic(expected = "left: NeedsLocalBuild")]
fn three_false_serial_votes_do_not_keep_a_package_local() {
    assert_acceptance_after_differing_serial_runs(3);
}

/// An open bug: journal/bugs/scheduler/probes_keep_package_local.md. If 70% of the serial runs agree,
/// 8% of all builds start with four that differ.
#[test]
#[should_panic(expected = "left: NeedsLocalBuild")]
fn four_differing_serial_runs_do_not_keep_an_unchanged_recipe_local() {
    assert_acceptance_after_differing_serial_runs(4);
}

fn assert_acceptance_after_differing_serial_runs(differing_count: u32) {
    let mut network = create_network_with_local_library();
    let_first_serial_runs_differ(&mut network, differing_count);
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", Installable, 10 * BUILD_MS);
}

/// The first `differing_count` serial runs differ, and the later ones agree. All base runs differ.
fn let_first_serial_runs_differ(network: &mut Network, differing_count: u32) {
    let mut serial_count = 0;
    set_variants(network, move |index, level| {
        serial_count += u32::from(level == Level::Serial);
        index * u64::from(level == Level::Base || serial_count <= differing_count)
    });
}

#[test]
fn four_differing_serial_runs_do_not_keep_a_changed_recipe_local() {
    let mut network = create_network_with_local_library();
    let estimates = network.planner.get_estimates().clone();
    set_variants(&mut network, |index, _| index);
    let mut packages = create_release(1);
    Arc::make_mut(&mut packages[1].recipe).version = "2".to_owned();
    network.publish("stable", packages);
    while count_serial_runs(&network) == 0 {
        network.advance(1_000);
    }
    // A successor's copy of the estimates can lack what the base level has taught.
    network.builders.iter_mut().for_each(Builder::drop_runs);
    network.restart_scheduler_with_estimates(estimates);
    let_first_serial_runs_differ(&mut network, 4);
    network.wait_for_status("stable", "library", Installable, 20 * BUILD_MS);
}

#[test]
fn four_differing_serial_runs_do_not_keep_a_package_local_if_two_base_runs_agree() {
    let mut network = create_network_with_local_library();
    let mut run_counts = [0; 2];
    set_scripts(&mut network, move |index, level| {
        let run_count = &mut run_counts[usize::from(level == Level::Serial)];
        *run_count += 1;
        match (level, *run_count) {
            // These start with the base level, and are cancelled once two of its runs agree.
            (Level::Serial, ..=4) => Script::with_ending(Ending::Hang),
            (Level::Base, 3..) | (Level::Serial, 5..=8) => create_script(index),
            _ => create_script(0),
        }
    });
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", Installable, 20 * BUILD_MS);
}

#[test]
fn four_differing_serial_runs_do_not_keep_a_package_local_on_a_small_roster() {
    let policy = DrawPolicy {
        min_operators: 5,
        ..DrawPolicy::DEFAULT
    };
    let mut network = create_roster_with_local_library(12, policy);
    let_first_serial_runs_differ(&mut network, 4);
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", Installable, 20 * BUILD_MS);
}

#[test]
fn a_failed_serial_run_is_no_probe() {
    let mut network = create_network_with_local_library();
    let mut serial_count = 0;
    set_scripts(&mut network, move |index, level| {
        serial_count += u32::from(level == Level::Serial);
        match (level, serial_count) {
            (Level::Base, _) | (_, 3 | 4) => create_script(index),
            (_, 1) => Script {
                ending: Ending::Failure,
                ..Script::with_build_ms(BUILD_MS)
            },
            _ => create_script(0),
        }
    });
    network.publish("stable", create_release(2));
    network.wait_for_status("stable", "library", Installable, 20 * BUILD_MS);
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

/// Appends the same forged record of each of the first ten operators, which have no machine online.
fn append_forged_records(network: &mut Network, channel: &str, name: &str, level: Level) {
    let action = network.get_action(channel, name);
    for index in 0..10 {
        let outputs = BlobRef::from_nar(b"forged").into();
        let record = Record::new(action, level, Outcome::Success { outputs });
        let events = network.log.append_record(KeyIndex(index), record);
        network.deliver_events(events.unwrap());
    }
}

#[test]
fn colluders_who_vote_unasked_do_not_shorten_the_base_level() {
    assert_acceptance_beside_colluders(&[Level::Base, Level::Serial]);
}

/// An open bug: journal/bugs/scheduler/probes_keep_package_local.md.
#[test]
#[should_panic(expected = "left: NeedsLocalBuild")]
fn colluders_who_vote_only_at_the_serial_level_do_not_shorten_the_base_level() {
    assert_acceptance_beside_colluders(&[Level::Serial]);
}

/// The first 12 runs of a package differ and the later ones agree, while colluders vote at `levels`.
fn assert_acceptance_beside_colluders(levels: &[Level]) {
    let operators = Vec::from_iter(0..100);
    let mut network = Network::with_roster(&operators, &[1; 100], DrawPolicy::DEFAULT, |_, _| {
        create_script(0)
    });
    for builder in &mut network.builders[..10] {
        builder.is_online = false;
    }
    // The planner suspects the colluders from then on.
    for name in ["first", "second"] {
        network.publish("staging", [create_package(name, &[])]);
        network.advance(1_000);
        append_forged_records(&mut network, "staging", name, Level::Base);
        network.wait_until_idle(10 * BUILD_MS);
    }
    let mut run_count = 0;
    set_variants(&mut network, move |index, _| {
        run_count += 1;
        index * u64::from(run_count <= 12)
    });
    network.publish("stable", [create_package("library", &[])]);
    network.advance(1_000);
    for &level in levels {
        append_forged_records(&mut network, "stable", "library", level);
    }
    network.wait_for_status("stable", "library", Installable, 20 * BUILD_MS);
}
