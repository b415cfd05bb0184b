//! Runs that hold a slot or a resource without making progress.

use std::sync::Arc;

use hearth_core::{Job, Package, SyntheticJob};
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
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 4);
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

#[test]
fn a_hung_build_yields_its_resources_to_its_own_release() {
    let mut network = create_network(false, 0);
    let create_large_package = |name, dependencies| {
        let mut package = create_package(name, dependencies);
        package.metadata.resources.cpu_count = 4;
        package
    };
    network.publish("stable", [create_package("program", &[])]);
    network.wait_until_idle(10_000);
    network.builders[3..]
        .iter_mut()
        .for_each(|builder| builder.is_online = false);
    network.advance(10_000);
    let packages = [
        create_large_package("hung", &[]),
        create_package("library", &[]),
        create_large_package("program", &["library"]),
    ];
    network.publish("stable", packages);
    network.wait_for_status("stable", "program", Installable, 60_000);
}

/// Starts a rebuild of 200 packages of `build_ms` each, whose build times are known.
fn start_rebuild(build_ms: u64) -> Network {
    let mut network = Network::new(5, move |_, task| {
        if get_name(task).starts_with("bulk") {
            Script::with_build_ms(build_ms)
        } else {
            Script::with_build_ms(0)
        }
    });
    let packages = (0..210).map(|index| create_package(&format!("bulk-{index}"), &[]));
    network.publish("staging", packages.clone().take(10));
    network.wait_until_idle(100 * build_ms);
    network.publish("staging", packages);
    network.advance(4_000);
    network
}

#[test]
fn a_small_release_preempts_a_rebuild_of_its_own_channel() {
    let mut network = start_rebuild(60_000);
    let packages = (0..210).map(|index| create_package(&format!("bulk-{index}"), &[]));
    network.publish("staging", packages.chain([create_package("fix", &[])]));
    network.wait_for_status("staging", "fix", Installable, 3_000);
}

#[test]
fn frequent_small_releases_leave_a_rebuild_most_of_the_fleet() {
    let mut network = start_rebuild(6_000);
    for index in 0..180 {
        network.publish("stable", [create_package(&format!("fix-{index}"), &[])]);
        network.advance(1_000);
    }
    // The fleet could build 50.
    let built_count = (10..210)
        .filter(|index| network.get_status("staging", &format!("bulk-{index}")) == Installable)
        .count();
    assert!(built_count >= 35, "{built_count} packages were built");
}

#[test]
fn a_planner_cancels_unknown_runs_only_with_a_current_state() {
    let mut network = create_network(false, 0);
    network.publish("stable", [create_package("hung", &[])]);
    network.advance(2_000);
    network.log = create_network(false, 0).log;
    network.restart_scheduler();
    for (is_outdated, expected_count) in [(true, 3), (false, 0)] {
        network.planner.set_state_outdated(is_outdated);
        network.advance(10_000);
        assert_eq!(network.count_running("hung"), expected_count);
    }
}

#[test]
fn a_long_build_continues_while_its_input_is_rebuilt_to_the_same_bytes() {
    let mut network = Network::new(5, |_, task| match get_name(task) {
        "long" => Script::with_build_ms(100_000),
        _ => Script::with_ending(Ending::SharedOutput),
    });
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 2);
    for cpu_ms in [1, 2] {
        let mut library = create_package("library", &[]);
        Arc::make_mut(&mut library.recipe).job = Job::Synthetic(SyntheticJob {
            cpu_ms,
            ..SyntheticJob::default()
        });
        network.publish("stable", [library, create_package("long", &["library"])]);
        network.advance(25_000);
    }
    network.wait_for_status("stable", "long", Installable, 55_000);
}

#[test]
fn a_run_that_waits_for_its_own_release_preempts_no_other_release() {
    let mut network = Network::new(3, |_, task| match get_name(task) {
        "program" => Script::with_build_ms(30_000),
        _ => Script::with_ending(Ending::Hang),
    });
    network.has_contention = true;
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 4);
    let create_sized_package = |name, cpu_count| {
        let mut package = create_package(name, &[]);
        package.metadata.resources.cpu_count = cpu_count;
        package.metadata.resources.memory_bytes = 1;
        package
    };
    network.publish(
        "staging",
        ["first", "second"].map(|name| create_sized_package(name, 4)),
    );
    network.advance(5_000);
    network.publish("stable", [create_sized_package("program", 0)]);
    network.wait_for_status("stable", "program", Installable, 35_000);
}

fn create_package_version(name: &str, version: u32, cpu_count: u32) -> Package {
    let mut package = create_package(name, &[]);
    Arc::make_mut(&mut package.recipe).version = version.to_string();
    package.metadata.resources.cpu_count = cpu_count;
    package
}

#[test]
fn a_superseded_hung_build_yields_its_resources_to_the_next_version() {
    let mut network = Network::new(3, |_, task| match task.build.recipe.version.as_str() {
        "1" => Script::with_ending(Ending::Hang),
        _ => Script::QUICK,
    });
    network.has_contention = true;
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 4);
    for version in 0..3 {
        network.advance(8_000);
        network.publish("stable", [create_package_version("large", version, 4)]);
    }
    network.wait_for_status("stable", "large", Installable, 30_000);
}

/// Publishes a first build that declares every CPU, and then `release_count` small releases that
/// declare one, every 10 s.
fn publish_beside_large_build(script: Script, release_count: u32) -> Network {
    let mut network = Network::new(3, move |_, task| match get_name(task) {
        "large" => script,
        _ => Script::QUICK,
    });
    network.has_contention = true;
    network
        .builders
        .iter_mut()
        .for_each(|builder| builder.poll.slot_count = 4);
    network.publish("staging", [create_package_version("large", 1, 4)]);
    for version in 0..release_count {
        network.advance(10_000);
        network.publish("stable", [create_package_version("small", version, 1)]);
    }
    network
}

#[test]
fn small_releases_do_not_keep_restarting_a_first_build_for_its_resources() {
    for build_seconds in [20, 30, 60, 100] {
        let script = Script::with_build_ms(1_000 * u64::from(build_seconds));
        let network = publish_beside_large_build(script, build_seconds / 10 + 6);
        let status = network.get_status("staging", "large");
        assert_eq!(status, Installable, "build_seconds = {build_seconds}");
    }
}

#[test]
fn a_hung_first_build_keeps_its_resources_for_at_most_half_of_the_time() {
    let mut network = publish_beside_large_build(Script::with_ending(Ending::Hang), 30);
    let mut built_count = 0;
    for version in 100..460 {
        network.publish("stable", [create_package_version("small", version, 1)]);
        network.advance(10_000);
        built_count += u32::from(network.get_status("stable", "small") == Installable);
    }
    assert!(built_count >= 170, "{built_count} of 360 were built");
}

/// Publishes each of `versions` of 60 packages of `build_ms`, and a small release every second during
/// the last. Measures the 600 s that follow `warm_up_ms`, which ends with a pause in which a run finishes.
fn assert_wasted_share(versions: &[u32], build_ms: u64, warm_up_ms: u64) {
    const DURATION_MS: u64 = 600_000;
    let mut network = Network::new(5, move |_, task| {
        Script::with_build_ms(build_ms * u64::from(get_name(task).starts_with("bulk")))
    });
    for &version in versions {
        network.wait_until_idle(2_000_000);
        let packages =
            (0..60).map(|index| create_package_version(&format!("bulk-{index}"), version, 0));
        network.publish("staging", packages);
    }
    for index in 0..(warm_up_ms + DURATION_MS) / 1_000 {
        if index == warm_up_ms / 1_000 {
            network.advance(warm_up_ms.min(build_ms + 1_000));
            network.cancelled_build_ms = 0;
        }
        network.publish("stable", [create_package(&format!("fix-{index}"), &[])]);
        network.advance(1_000);
    }
    let wasted_share = network.cancelled_build_ms as f64 / (5 * DURATION_MS) as f64;
    assert!(
        wasted_share < 1.0 / 8.0,
        "wasted_share exceeds an eighth: {wasted_share}"
    );
}

#[test]
fn small_releases_waste_less_than_an_eighth_of_a_rebuild_with_known_build_times() {
    assert_wasted_share(&[1, 2], 20_000, 0);
}

#[test]
fn small_releases_waste_less_than_an_eighth_of_a_release_of_first_builds() {
    assert_wasted_share(&[1], 20_000, 0);
}

#[test]
fn demoted_first_builds_resume_once_another_of_their_release_has_finished() {
    assert_wasted_share(&[1], 60_000, 300_000);
}

/// An expected failure: until one of them has finished, they cannot be told from hung builds.
#[test]
#[should_panic(expected = "wasted_share exceeds an eighth")]
fn small_releases_waste_less_than_an_eighth_before_any_first_build_finishes() {
    assert_wasted_share(&[1], 60_000, 0);
}

#[test]
fn hung_first_builds_of_a_large_release_yield_to_a_small_release() {
    let mut network = Network::new(5, |_, task| match get_name(task).split('-').next() {
        Some("bulk") => Script::with_build_ms(10_000),
        Some("hung") => Script::with_ending(Ending::Hang),
        _ => Script::QUICK,
    });
    let packages = (0..40).map(|index| match index {
        0..35 => create_package(&format!("bulk-{index}"), &[]),
        _ => create_package(&format!("hung-{index}"), &["bulk-0"]),
    });
    network.publish("staging", packages);
    network.advance(600_000);
    assert_eq!(network.count_running("hung"), 5);
    for name in ["first", "second", "third"] {
        network.publish("stable", [create_package(name, &[])]);
        network.wait_for_status("stable", name, Installable, 15_000);
        network.advance(30_000);
    }
}

/// An expected failure: after two minutes a first build counts as hung, and needs reservations.
#[test]
#[should_panic(expected = "a build of 300 s is unfinished after 900 s")]
fn small_releases_at_most_triple_a_long_first_build_that_holds_their_resources() {
    let network = publish_beside_large_build(Script::with_build_ms(300_000), 90);
    let status = network.get_status("staging", "large");
    assert_eq!(
        status, Installable,
        "a build of 300 s is unfinished after 900 s"
    );
}

#[test]
fn a_hung_first_build_loses_its_protection_once_it_is_superseded() {
    let mut network = publish_beside_large_build(Script::with_ending(Ending::Hang), 1);
    network.advance(50_000);
    assert_eq!(network.count_running("large"), 3);
    network.choose_script = Box::new(|_, _| Script::QUICK);
    network.publish("staging", [create_package_version("large", 2, 4)]);
    network.wait_for_status("staging", "large", Installable, 10_000);
}
