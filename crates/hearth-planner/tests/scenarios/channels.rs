//! Nothing that one channel publishes stops the actions of another.

use std::sync::Arc;

use hearth_core::{Package, RecipeFormat, TrustDomain};
use hearth_state::PackageStatus::{Installable, NeedsLocalBuild};

use crate::network::{Ending, GIB, Network, Script, create_package, get_name};

fn create_packages(memory_bytes: u64) -> [Package; 2] {
    [
        create_package("library", &[]),
        create_package("program", &["library"]),
    ]
    .map(|mut package| {
        package.metadata.resources.memory_bytes = memory_bytes;
        package
    })
}

#[test]
fn a_huge_need_of_another_channel_stops_no_build() {
    for order in [["stable", "community"], ["community", "stable"]] {
        let mut network = Network::new(3, |_, _| Script::with_build_ms(30_000));
        for channel in order {
            let memory_bytes = if channel == "stable" {
                GIB
            } else {
                100_000 * GIB
            };
            network.publish(channel, create_packages(memory_bytes));
            network.advance(1_000);
        }
        network.wait_for_status("stable", "program", Installable, 62_000);
        assert_eq!(network.started_runs.len(), 6);
        // Only the first publisher's metadata is known of a finished action.
        network.lose_blobs();
        network.advance(65_000);
        assert_eq!(network.lost_blobs.len(), 0);
    }
}

#[test]
fn a_huge_need_of_another_channel_stops_no_dependent_of_a_local_build() {
    let mut network = Network::new(5, |index, task| {
        Script::with_ending(Ending::Output(
            index as u64 * u64::from(get_name(task) == "library"),
        ))
    });
    network.publish("community", create_packages(100_000 * GIB));
    network.advance(1_000);
    network.publish("stable", create_packages(0));
    network.wait_for_status("stable", "program", NeedsLocalBuild, 15_000);
}

#[test]
fn a_small_need_of_another_channel_moves_no_build_to_a_small_machine() {
    let mut network = Network::new(12, |_, _| Script::QUICK);
    for builder in &mut network.builders[..3] {
        builder.poll.capacity.memory_bytes = 64 * GIB;
    }
    network.publish("stable", create_packages(32 * GIB));
    network.publish("community", create_packages(0));
    network.wait_for_status("stable", "program", Installable, 5_000);
    assert!(network.started_runs.iter().all(|run| run.0 < 3));
}

#[test]
fn a_shared_action_does_not_wait_in_the_backlog_of_another_channel() {
    let mut network = Network::new(6, |_, _| Script::QUICK);
    let create_group = |prefix: &'static str, count| {
        (0..count).map(move |index| create_package(&format!("{prefix}-{index}"), &[]))
    };
    network.publish("stable", create_group("shared", 40));
    let others = create_group("other", 2_000).map(|mut package| {
        package.metadata.demand = 1_000;
        package
    });
    network.publish("community", create_group("shared", 40).chain(others));
    network.advance(30_000);
    for index in 0..40 {
        assert_eq!(
            network.get_status("stable", &format!("shared-{index}")),
            Installable
        );
    }
}

#[test]
fn the_build_times_of_another_trust_domain_set_no_timeout() {
    // `community` builds `library` for an hour. `stable` then builds that package and an unknown one.
    for name in ["library", "tool"] {
        let mut network = Network::new(8, |_, _| Script::with_build_ms(3_600_000));
        let mut library = create_package("library", &[]);
        Arc::make_mut(&mut library.recipe).format = RecipeFormat::V3 {
            domain: TrustDomain(1),
        };
        network.publish("community", [library]);
        network.wait_for_status("community", "library", Installable, 3_610_000);
        let mut run_count = 0;
        network.choose_script = Box::new(move |_, _| {
            run_count += 1;
            match run_count {
                ..=3 => Script::with_ending(Ending::Hang),
                _ => Script::QUICK,
            }
        });
        network.publish("stable", [create_package(name, &[])]);
        network.wait_for_status("stable", name, Installable, 30_000);
    }
}

/// Publishes `check_name` during a rebuild of 480 s, and returns the time until it is installable.
/// Its build graph takes 9 s on an idle network.
fn measure_check_ms(check_name: &str) -> u64 {
    let mut network = Network::new(5, |_, task| match get_name(task) {
        name if name.starts_with("bulk") => Script::with_build_ms(8_000),
        _ => Script::QUICK,
    });
    let create_rebuild = |version: u32| {
        (0..100).map(move |index| {
            let mut package = create_package(&format!("bulk-{index}"), &[]);
            Arc::make_mut(&mut package.recipe).version = version.to_string();
            package
        })
    };
    network.publish("stable", create_rebuild(1));
    network.wait_until_idle(1_000_000);
    network.publish("stable", create_rebuild(2));
    network.advance(20_000);
    let fix = [
        create_package("library", &["bulk-99"]),
        create_package(check_name, &["library"]),
    ];
    let dependents =
        (0..40).map(|index| create_package(&format!("bulk-user-{index}"), &["library"]));
    network.publish("stable", create_rebuild(2).chain(fix).chain(dependents));
    let published_at = network.now;
    network.wait_for_status("stable", check_name, Installable, 1_000_000);
    network.now - published_at
}

#[test]
fn the_build_graph_of_a_replacement_check_overtakes_a_running_rebuild() {
    let [check_ms, ordinary_ms] = [hearth_verify::CHECK_NAME, "program"].map(measure_check_ms);
    assert!(
        check_ms <= 27_000 && ordinary_ms > 60_000,
        "check_ms {check_ms}, ordinary_ms {ordinary_ms}"
    );
}

#[test]
fn superseded_releases_do_not_lengthen_the_queues() {
    let mut network = Network::new(12, |_, _| Script::with_build_ms(5_000));
    for release in 0..10 {
        let names = (0..200).map(|index| format!("package-{release}-{index}"));
        network.publish("stable", names.map(|name| create_package(&name, &[])));
        network.advance(3_000);
    }
    // Each slot has 2.5 runs of the release, and those of superseded actions that have started.
    let queued_count = network
        .planner
        .count_work(&network.log.state)
        .queued_run_count;
    assert!(queued_count < 6 * 12, "{queued_count} runs are queued");
    network.wait_for_status("stable", "package-9-199", Installable, 400_000);
}

/// Publishes small releases of `package_counts` on 48 slots that a rebuild fills, each after the previous one.
fn assert_small_releases_overtake(rebuild_count: usize, build_ms: u64, package_counts: &[usize]) {
    let mut network = Network::new(3, move |_, task| {
        let is_long = get_name(task).starts_with("long");
        Script::with_build_ms(if is_long { 100_000 } else { build_ms })
    });
    for builder in &mut network.builders {
        builder.poll.slot_count = 16;
    }
    let create_packages = |prefix: &str, count: usize, version: &str| {
        Vec::from_iter((0..count).map(|index| {
            let mut package = create_package(&format!("{prefix}-{index}"), &[]);
            Arc::make_mut(&mut package.recipe).version = version.into();
            package
        }))
    };
    network.publish("staging", create_packages("long", 16, "1"));
    network.advance(110_000);
    network.publish("staging", create_packages("long", rebuild_count, "2"));
    network.advance(3_000);
    for &count in package_counts {
        let start = network.now;
        network.publish(
            "stable",
            create_packages("small", count, &start.to_string()),
        );
        for index in 0..count {
            network.wait_for_status("stable", &format!("small-{index}"), Installable, 400_000);
        }
        let duration_ms = network.now - start;
        assert!(
            duration_ms < 25_000,
            "a small release waited for the rebuild: {duration_ms} ms"
        );
    }
}

#[test]
fn a_small_release_beyond_its_share_waits_behind_no_rebuild() {
    for (rebuild_count, build_ms) in [(40, 500), (40, 3_000), (200, 3_000)] {
        assert_small_releases_overtake(rebuild_count, build_ms, &[32]);
    }
}

#[test]
#[should_panic(expected = "a small release waited for the rebuild")]
fn a_second_small_release_beyond_its_share_waits_behind_no_rebuild() {
    assert_small_releases_overtake(40, 500, &[1, 32]);
}
