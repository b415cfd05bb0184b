//! Releases as differences from their parents.

use hearth_core::Package;
use hearth_state::Event;

use crate::network::{Network, create_package};

fn create_packages(version: u32) -> Vec<Package> {
    vec![
        create_package("a", version, &[]),
        create_package("b", 1, &["+a"]),
        create_package("c", 1, &["b"]),
        create_package("unrelated", 1, &[]),
    ]
}

#[test]
fn a_change_opens_only_its_dependents_and_an_equal_output_rebuilds_none() {
    let mut network = Network::new(10);
    network.publish(&create_packages(1));
    for name in ["a", "b", "c", "unrelated"] {
        network.build_package(name, 1);
    }
    let mut packages = create_packages(2);
    packages[1].metadata.demand = 5;
    packages[3].metadata.demand = 5;
    let mut events = network.publish(&packages);
    events.retain(|event| matches!(event, Event::DerivationOpened(_)));
    assert_eq!(
        events,
        ["a", "b", "c"].map(|name| Event::DerivationOpened(network.find_id(name)))
    );
    network.build_package("a", 1);
    assert_eq!(network.get_progress(2).installable_count, 4);
    assert!(network.log.state.list_open_derivations().is_empty());
}

#[test]
fn an_invalid_release_names_its_cause_and_does_not_affect_the_next() {
    let mut network = Network::new(10);
    network.publish(&create_packages(1));
    let mut cyclic = create_packages(1);
    cyclic[0] = create_package("a", 1, &["c"]);
    for (packages, expected) in [
        (&create_packages(1)[1..], "package b depends on a"),
        (&cyclic[..], "dependency cycle"),
    ] {
        network.publish(packages);
        let release = network
            .log
            .state
            .get_release(&network.channel, None)
            .unwrap()
            .unwrap();
        assert!(
            release.error.as_ref().unwrap().contains(expected),
            "{release:?}"
        );
    }
    network.publish(&create_packages(2));
    let progress = network.get_progress(4);
    assert_eq!(
        (
            progress.package_count,
            progress.building_count,
            progress.waiting_count
        ),
        (4, 2, 2)
    );
    assert_eq!(network.log.state.list_open_derivations().len(), 4);
}

#[test]
fn a_dependency_on_an_undeclared_output_invalidates_the_release() {
    let mut network = Network::new(10);
    let mut publish = |packages: &[Package]| {
        network.publish(packages);
        let release = network.log.state.get_release(&network.channel, None);
        release.unwrap().unwrap().error
    };
    let mut packages = [
        create_package("a", 1, &[]),
        create_package("b", 1, &["a:doc"]),
    ];
    assert_eq!(publish(&packages), None);
    let misspelled = [packages[0].clone(), create_package("b", 1, &["a:docs"])];
    assert!(publish(&misspelled).unwrap().contains("output a:docs,"));
    std::sync::Arc::make_mut(&mut packages[0].recipe)
        .outputs
        .clear();
    assert!(publish(&packages).unwrap().contains("output a:doc,"));
}

#[test]
fn the_top_of_a_ranking_is_that_of_the_whole_ranking() {
    let mut network = Network::new(10);
    // Package `index` has a chain of dependents, which is long for 20 of 2,000.
    let mut packages = Vec::new();
    for index in 0..2_000 {
        packages.push(create_package(&format!("p{index}-0"), 1, &[]));
        for depth in 0..if index % 100 == 0 {
            20 + index / 100
        } else {
            index % 3
        } {
            let dependency = format!("p{index}-{depth}");
            packages.push(create_package(
                &format!("p{index}-{}", depth + 1),
                1,
                &[&dependency],
            ));
        }
    }
    network.publish(&packages);
    let state = &network.log.state;
    let logged = state.get_release(&network.channel, None).unwrap().unwrap();
    let view = state.view_release(&logged).unwrap();
    let ranking = view.rank_by_dependents(|derivation| derivation.action.is_some());
    assert_eq!(
        (ranking.len(), ranking[0].2, ranking[19].2),
        (2_000, 39, 20)
    );
    let top = view.rank_top_by_dependents(20, |_, derivation| derivation.action.is_some());
    assert_eq!(top, ranking[..20]);
}
