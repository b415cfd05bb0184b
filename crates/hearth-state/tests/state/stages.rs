//! Agreement by output, escalation and local outputs.

use hearth_core::Level::{Base, Serial};
use hearth_core::{ActionId, Content, Schedule};
use hearth_state::{ActionStatus, PackageStatus};

use crate::network::{Network, create_blob, create_package};

fn schedule_library(operator_count: u32) -> (Network, ActionId) {
    let mut network = Network::new(operator_count);
    network.publish(&[
        create_package("library", 1, &[]),
        create_package("program", 1, &["+library"]),
        create_package("generated", 1, &["library"]),
        create_package("manual", 1, &["library:doc"]),
    ]);
    let action = network.schedule_package("library").unwrap();
    (network, action)
}

#[test]
fn a_disputed_doc_does_not_block_out() {
    let (mut network, action) = schedule_library(10);
    network.append_votes(action, Base, 0..4, |operator| Some((7, operator)));
    assert_eq!(
        network.get_derivation("library").status,
        PackageStatus::Installable
    );
    assert_eq!(
        network.get_derivation("program").status,
        PackageStatus::Building
    );
    assert_eq!(
        network.get_derivation("manual").status,
        PackageStatus::Waiting
    );
    network.append_votes(action, Serial, 0..4, |operator| Some((7, operator)));
    assert_eq!(
        network.get_action(action).bound_outputs["doc"],
        Content::Local(action)
    );
    assert_eq!(
        network.get_derivation("manual").status,
        PackageStatus::Building
    );
}

#[test]
fn serial_votes_bind_only_after_a_dispute_proof() {
    let (mut network, action) = schedule_library(10);
    network.append_votes(action, Serial, 0..10, |_| Some((99, 0)));
    network.append_schedule(Schedule {
        abandoned_escalations: vec![action],
        ..Schedule::default()
    });
    assert_eq!(
        network.get_action(action).status,
        ActionStatus::Building(Base)
    );
    network.append_votes(action, Base, 0..4, |operator| Some((operator, 0)));
    assert_eq!(
        network.get_action(action).bound_outputs["out"],
        Content::Blob(create_blob(99))
    );
    assert_eq!(
        network
            .log
            .state
            .find_producer(&create_blob(99).id)
            .unwrap(),
        Some((action, Serial))
    );
}

#[test]
fn an_escalation_that_cannot_bind_makes_the_output_local() {
    let endings: [fn(&mut Network, ActionId); 4] = [
        |network, action| {
            network.append_votes(action, Serial, 0..4, |operator| Some((operator, 0)))
        },
        |network, action| network.append_votes(action, Serial, 0..3, |_| None),
        |network, action| network.append_votes(action, Serial, 0..3, |_| Some((1, 1))),
        |network, action| {
            network.append_schedule(Schedule {
                abandoned_escalations: vec![action],
                ..Schedule::default()
            });
        },
    ];
    for end_escalation in endings {
        let (mut network, action) = schedule_library(10);
        network.append_votes(action, Base, 0..4, |operator| Some((operator, 0)));
        assert_eq!(
            network.get_action(action).status,
            ActionStatus::Building(Serial)
        );
        end_escalation(&mut network, action);
        assert_eq!(
            network.get_action(action).bound_outputs["out"],
            Content::Local(action)
        );
        network.build_package("program", 1);
        network.build_package("generated", 1);
        assert_eq!(
            network.get_derivation("program").status,
            PackageStatus::NeedsLocalBuild
        );
        assert_eq!(
            network.get_derivation("generated").status,
            PackageStatus::Installable
        );
    }
}

#[test]
fn colluders_cannot_move_a_reproducible_output_by_binding_a_rare_sibling() {
    let (mut network, action) = schedule_library(400);
    network.append_votes(action, Base, 40..41, |operator| Some((7, operator)));
    network.append_votes(action, Base, 0..40, |operator| Some((100 + operator, 40)));
    assert!(network.get_action(action).bound_outputs.is_empty());
    network.append_votes(action, Base, 41..200, |operator| Some((7, operator)));
    assert_eq!(
        network.get_action(action).bound_outputs["out"],
        Content::Blob(create_blob(7))
    );
}

#[test]
fn outputs_that_pass_separately_are_never_bound_from_different_runs() {
    let (mut network, action) = schedule_library(6);
    let runs = [(1, 5), (1, 6), (1, 7), (2, 8), (3, 8), (4, 8)];
    network.append_votes(action, Base, 0..6, |operator| Some(runs[operator as usize]));
    let bound_outputs = network.get_action(action).bound_outputs;
    assert_eq!(
        Vec::from_iter(bound_outputs.into_values()),
        [Content::Blob(create_blob(1))]
    );
}
