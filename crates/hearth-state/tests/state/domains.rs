//! Trust domains: whose releases can cause a draw for whom.

use std::collections::BTreeSet;

use hearth_core::*;
use hearth_state::PackageStatus;
use hearth_state::fixture::wrap_unsigned;

use crate::network::{Network, create_blob, create_outputs, create_package};

const OTHER_DOMAIN: TrustDomain = TrustDomain(1);

impl Network {
    fn publish_on(&mut self, channel: &str, domain: TrustDomain, packages: &[Package]) {
        self.channel = channel.parse().unwrap();
        self.publish(&Vec::from_iter(
            packages.iter().map(|each| each.to_domain(domain)),
        ));
    }

    fn get_release_error(&self) -> Option<String> {
        let logged = self.log.state.get_release(&self.channel, None).unwrap();
        logged.unwrap().error
    }

    /// Returns the numbers of builds, versions and rebuilds, and whether they are inflated.
    fn count_builds(&self, name: &str) -> ([u64; 3], bool) {
        let path = create_package(name, 0, &[]).recipe.compute_path();
        let counts = self.log.state.get_build_counts(TrustDomain(0), path);
        let counts = counts.unwrap().unwrap();
        (
            [
                counts.build_count,
                counts.version_count,
                counts.rebuild_count,
            ],
            counts.is_inflated(),
        )
    }
}

fn convert_to_v2(package: Package) -> Package {
    Package::from(Recipe {
        format: RecipeFormat::V2,
        ..Recipe::clone(&package.recipe)
    })
}

#[test]
fn only_a_channel_of_the_same_domain_supplies_a_binding() {
    let mut network = Network::new(10);
    let packages = [create_package("openssl", 1, &[])];
    network.publish_on("community", OTHER_DOMAIN, &packages);
    let foreign_action = network.build_package("openssl", 666);
    network.publish_on("staging", TrustDomain(0), &packages);
    assert_eq!(
        network.get_derivation("openssl").status,
        PackageStatus::Building
    );
    assert_ne!(network.build_package("openssl", 1), foreign_action);
    network.publish_on("stable", TrustDomain(0), &packages);
    assert_eq!(
        network.get_derivation("openssl").outputs[OutputName::get_default()].content,
        Content::Blob(create_blob(1))
    );
    assert_eq!(network.count_builds("openssl"), ([1, 1, 0], false));
}

#[test]
fn another_domain_cannot_draw_for_any_combination_of_inputs() {
    let create_release = |left, right| {
        [
            create_package("left", left, &[]),
            create_package("right", right, &[]),
            create_package("target", 1, &["left", "right"]),
        ]
    };
    let mut network = Network::new(10);
    let mut foreign_actions = BTreeSet::new();
    for (left, right) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
        network.publish_on("community", OTHER_DOMAIN, &create_release(left, right));
        for (name, variant) in [("left", left), ("right", right)] {
            if network.get_derivation(name).outputs.is_empty() {
                network.build_package(name, variant);
            }
        }
        foreign_actions.insert(network.build_package("target", 666));
    }
    network.publish_on("stable", TrustDomain(0), &create_release(0, 0));
    network.build_package("left", 2);
    network.build_package("right", 1);
    let target = network.get_derivation("target");
    assert_eq!(
        (foreign_actions.len(), target.status),
        (4, PackageStatus::Building)
    );
    assert!(!foreign_actions.contains(&target.action.unwrap()));
}

#[test]
fn a_release_opens_no_derivation_of_another_domain() {
    let mut network = Network::new(10);
    let package = create_package("a", 1, &[]);
    network.publish(&[
        create_package("b", 1, &[]).to_domain(OTHER_DOMAIN),
        package.clone(),
    ]);
    assert!(
        network
            .get_release_error()
            .unwrap()
            .contains("trust domain")
    );
    assert!(network.log.state.list_open_derivations().is_empty());

    // A channel that has moved cannot keep the packages of its previous release.
    network.publish(&[package]);
    let previous = &network.log.state.get_channels()[&network.channel]
        .release
        .body;
    let release = Release {
        domain: Some(OTHER_DOMAIN),
        sequence: previous.sequence + 1,
        ..previous.clone()
    };
    network
        .log
        .append(Entry::Release(wrap_unsigned(release)))
        .unwrap();
    assert!(
        network
            .get_release_error()
            .unwrap()
            .contains("trust domain")
    );
}

#[test]
fn the_first_version_3_release_adopts_no_older_draw_and_ends_them() {
    let mut network = Network::new(10);
    let packages = ["bound", "drawn", "undrawn"].map(|name| create_package(name, 1, &[]));
    network.publish(&packages.clone().map(convert_to_v2));
    let old_action = network.build_package("bound", 666);
    let drawn_action = network.schedule_package("drawn").unwrap();
    let undrawn = (
        network.find_id("undrawn"),
        network.get_derivation("undrawn").action.unwrap(),
    );
    assert!(network.log.state.list_open_derivations().is_empty());

    network.publish_on("staging", TrustDomain(0), &packages);
    let new_action = network.schedule_package("bound").unwrap();
    assert_eq!(
        [old_action, new_action].map(|id| network.get_action(id).get_format()),
        [Format::V2, Format::V3]
    );
    assert!(!network.append_schedule(Schedule {
        actions: vec![undrawn],
        ..Schedule::default()
    }));
    network.append_votes(drawn_action, Level::Base, 0..3, |_| Some((1, 0)));
    network.channel = "stable".parse().unwrap();
    assert_eq!(network.get_progress(1).installable_count, 2);
}

#[test]
fn a_scheduler_gets_two_draws_for_each_counted_build() {
    let mut network = Network::new(10);
    let mut actions = BTreeSet::new();
    // Releases return to earlier derivations, and the scheduler declares another input each time.
    for (step, version) in (0..30).map(|step| (step, step % 10)) {
        network.publish(&[
            create_package("input", version, &[]),
            create_package("target", 1, &["input"]),
        ]);
        if let Some(input) = network.schedule_package("input") {
            network.declare_outputs(input, create_outputs(1000 + step, 0));
            actions.extend(network.schedule_package("target"));
            if step >= 10 {
                network.append_votes(input, Level::Base, 0..3, |_| Some((step, 0)));
            }
        }
        actions.extend(network.schedule_package("target"));
    }
    assert_eq!(network.count_builds("target"), ([10, 1, 9], false));
    assert_eq!(network.count_builds("input"), ([10, 10, 0], false));
    assert_eq!(actions.len(), 20);
}

#[test]
fn retries_of_one_version_inflate_the_number_of_builds() {
    let mut network = Network::new(10);
    for retry in 0..14 {
        assert_eq!(network.log.state.list_inflated_packages().unwrap(), []);
        let recipe = Recipe::clone(&create_package("a", 1, &[]).recipe);
        network.publish(&[Recipe { retry, ..recipe }.into()]);
    }
    assert_eq!(network.count_builds("a"), ([14, 1, 0], true));
    assert_eq!(network.log.state.list_inflated_packages().unwrap().len(), 1);
}

#[test]
fn a_blob_keeps_its_first_producer_and_is_shared_once_another_domain_builds_it() {
    let mut network = Network::new(10);
    let id = create_blob(7).id;
    let packages = [
        create_package("library", 1, &[]),
        create_package("copy", 1, &["library"]),
    ];
    let mut first_action = None;
    for (channel, domain) in [("stable", TrustDomain(0)), ("community", OTHER_DOMAIN)] {
        network.publish_on(channel, domain, &packages);
        let expected = *first_action.get_or_insert(network.build_package("library", 7));
        network.build_package("copy", 7);
        let state = &network.log.state;
        assert_eq!(state.find_producer(&id).unwrap().unwrap().0, expected);
        assert_eq!(
            state.is_shared_between_domains(&id).unwrap(),
            domain == OTHER_DOMAIN
        );
    }
}

#[test]
#[should_panic(expected = "adopted another channel's binding")]
fn a_version_2_release_adopts_no_binding_of_another_channel() {
    let mut network = Network::new(10);
    let packages = [convert_to_v2(create_package("openssl", 1, &[]))];
    network.channel = "community".parse().unwrap();
    network.publish(&packages);
    network.build_package("openssl", 666);
    network.channel = "stable".parse().unwrap();
    network.publish(&packages);
    let outputs = &network.get_derivation("openssl").outputs;
    assert!(outputs.is_empty(), "adopted another channel's binding");
}
