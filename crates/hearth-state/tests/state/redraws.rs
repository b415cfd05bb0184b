//! The number of draws that a scheduler can obtain.

use hearth_core::{ActionId, Level, Package, Platform, Recipe, RecipeFormat, Schedule};
use hearth_state::{PackageStatus, Speculation};

use crate::network::{Network, create_outputs, create_package};

fn publish_chain() -> Network {
    let mut network = Network::new(10);
    network.publish(&[
        create_package("a", 1, &[]),
        create_package("b", 1, &[]),
        create_package("c", 1, &["+a", "+b"]),
        create_package("d", 1, &["c"]),
    ]);
    network
}

#[test]
fn a_derivation_gets_one_speculative_draw_and_one_final_draw() {
    let mut network = publish_chain();
    let invented = ["a", "c"].map(|name| (network.find_id(name), ActionId([1; 32])));
    let schedule = Schedule {
        actions: invented.into(),
        ..Schedule::default()
    };
    assert_eq!(network.log.append_schedule(schedule).unwrap(), []);
    let [a, b] = ["a", "b"].map(|name| network.schedule_package(name).unwrap());
    network.declare_outputs(a, create_outputs(1, 0));
    assert_eq!(network.schedule_package("c"), None);
    network.declare_outputs(b, create_outputs(1, 0));
    let speculative = network.schedule_package("c").unwrap();
    network.declare_outputs(speculative, create_outputs(1, 0));
    network.schedule_package("d").unwrap();

    network.declare_outputs(a, create_outputs(2, 0));
    assert_eq!(
        network.get_action(a).speculative_outputs,
        Some(create_outputs(1, 0))
    );
    network.append_votes(a, Level::Base, 0..3, |_| Some((2, 0)));
    for name in ["c", "d"] {
        assert_eq!(
            network.get_derivation(name).speculation,
            Speculation::Refuted
        );
        assert_eq!(network.schedule_package(name), None);
    }
    network.append_votes(b, Level::Base, 0..3, |_| Some((2, 0)));
    assert_ne!(network.schedule_package("c").unwrap(), speculative);
}

#[test]
fn a_speculative_action_counts_only_once_its_inputs_are_bound() {
    let mut network = publish_chain();
    network.build_package("b", 1);
    let a = network.schedule_package("a").unwrap();
    network.declare_outputs(a, create_outputs(1, 0));
    network.build_package("c", 1);
    network.build_package("d", 1);
    assert_eq!(network.get_derivation("d").status, PackageStatus::Waiting);
    network.append_votes(a, Level::Base, 0..3, |_| Some((1, 0)));
    assert_eq!(network.get_progress(1).installable_count, 4);
}

#[test]
fn both_draws_together_stay_within_the_policy_risk() {
    let network = Network::new(400);
    let rule = network
        .log
        .state
        .get_registry()
        .get_latest_rule(&Platform::get_host());
    assert_eq!(rule.get_required_odds(), Some(2e7));
    assert!(2.0 * rule.forgery_risk() <= 1e-7);
}

#[test]
fn a_refuted_action_does_not_replace_the_producer_of_a_release_output() {
    let mut network = publish_chain();
    network.build_package("b", 1);
    let a = network.schedule_package("a").unwrap();
    network.declare_outputs(a, create_outputs(5, 0));
    let refuted_action = network.schedule_package("c").unwrap();
    network.append_votes(a, Level::Base, 0..3, |_| Some((6, 0)));
    let final_action = network.build_package("c", 7);
    network.append_votes(refuted_action, Level::Base, 0..3, |_| Some((7, 0)));
    let blob = create_outputs(7, 0).get_default().unwrap();
    let producer = network.log.state.find_producer(&blob.id).unwrap();
    assert_eq!(producer, Some((final_action, Level::Base)));
}

#[test]
fn a_version_2_log_replays_its_draws_on_an_output_that_no_record_names() {
    let mut network = Network::new(10);
    let packages = [create_package("a", 1, &[]), create_package("b", 1, &["a"])].map(|package| {
        Package::from(Recipe {
            format: RecipeFormat::V2,
            ..Recipe::clone(&package.recipe)
        })
    });
    network.publish(&packages);
    let action = network.schedule_package("a").unwrap();
    network.append_schedule(Schedule {
        speculative_outputs: vec![(action, create_outputs(1, 0))],
        ..Schedule::default()
    });
    assert!(network.schedule_package("b").is_some());
}
