//! What each version of the rules derives when the roster or the target policy changes. Version 0
//! must keep its results, or the released logs would replay differently.

use hearth_core::Level::{Base, Serial};
use hearth_core::*;
use hearth_state::ActionStatus::{Bound, Building, Inconclusive};
use hearth_state::fixture::UnsignedLog;

use crate::network::{Network, create_blob, create_package};

fn schedule_library(operator_count: u32, min_operators: u32, version: u32) -> (Network, ActionId) {
    let mut network = Network::new(operator_count);
    let policy = DrawPolicy {
        min_operators,
        ..DrawPolicy::DEFAULT
    };
    let weights = vec![1; operator_count as usize];
    network.log = UnsignedLog::new(&weights, (0..operator_count).map(OperatorId), policy).unwrap();
    if version > 0 {
        network.log.append(Entry::Rules(version)).unwrap();
    }
    network.publish(&[create_package("library", 1, &[])]);
    let action = network.schedule_package("library").unwrap();
    (network, action)
}

fn set_weights(network: &mut Network, ids: &[u32], weight: u32) {
    let roster = network.log.state.get_registry().get_roster();
    let changes = ids.iter().map(|id| {
        let mut operator = roster.operators[*id as usize].clone();
        operator.weights.insert(Platform::get_host(), weight);
        operator.weights.retain(|_, weight| *weight > 0);
        (OperatorId(*id), operator)
    });
    let body = RosterUpdate {
        previous: roster.hash,
        changes: changes.collect(),
    };
    let update = MultiSigned {
        body,
        signatures: Default::default(),
    };
    network.log.append(Entry::Roster(update)).unwrap();
}

#[test]
fn a_roster_that_can_accept_nothing_ends_no_serial_round() {
    for version in [0, 1] {
        let (mut network, action) = schedule_library(4, 3, version);
        network.append_votes(action, Base, 0..4, |operator| Some((operator, 0)));
        set_weights(&mut network, &[2, 3], 0);
        network.append_votes(action, Serial, 0..2, |_| Some((9, 0)));
        set_weights(&mut network, &[2, 3], 1);
        network.append_votes(action, Serial, 2..3, |_| Some((9, 0)));
        let expected = [Content::Local(action), Content::Blob(create_blob(9))][version as usize];
        assert_eq!(network.get_action(action).bound_outputs["out"], expected);
    }
}

#[test]
fn the_operators_that_remain_after_a_suspension_prove_a_dispute() {
    for (version, expected) in [(0, Inconclusive), (1, Building(Serial))] {
        let (mut network, action) = schedule_library(5, 3, version);
        network.append_votes(action, Base, 0..4, |operator| Some((operator % 2, 0)));
        set_weights(&mut network, &[4], 0);
        assert_eq!(network.get_action(action).status, expected);
    }
}

#[test]
fn three_remaining_operators_repeat_their_runs_until_a_proof_or_an_abandonment() {
    for is_abandoned in [false, true] {
        let (mut network, action) = schedule_library(5, 3, 1);
        network.append_votes(action, Base, 0..3, |operator| Some((operator % 2, 0)));
        set_weights(&mut network, &[3, 4], 0);
        assert_eq!(network.get_action(action).status, Building(Base));
        if is_abandoned {
            network.append_schedule(Schedule {
                abandoned_escalations: vec![action],
                ..Schedule::default()
            });
            assert_eq!(network.get_action(action).status, Inconclusive);
        } else {
            network.append_votes(action, Base, 0..1, |_| Some((1, 0)));
            assert_eq!(network.get_action(action).status, Building(Serial));
        }
    }
}

#[test]
fn the_colluders_of_the_larger_roster_prove_no_dispute_after_a_suspension() {
    let (mut network, action) = schedule_library(20, 3, 1);
    set_weights(&mut network, &Vec::from_iter(4..20), 0);
    network.append_votes(action, Base, 0..4, |operator| Some((operator % 2, 0)));
    assert_eq!(network.get_action(action).status, Building(Base));
}

#[test]
fn a_superseded_inconclusive_action_is_judged_again() {
    for (version, expected) in [(0, Inconclusive), (1, Building(Base))] {
        let (mut network, action) = schedule_library(4, 3, version);
        set_weights(&mut network, &[3], 0);
        network.append_votes(action, Base, 0..3, |operator| {
            (operator > 0).then_some((1, 0))
        });
        network.publish(&[create_package("library", 2, &[])]);
        assert_eq!(network.get_action(action).status, Inconclusive);
        set_weights(&mut network, &[3], 1);
        assert_eq!(network.get_action(action).status, expected);
        if version == 0 {
            network.log.append(Entry::Rules(1)).unwrap();
            assert_eq!(network.get_action(action).status, Building(Base));
        }
        network.append_votes(action, Base, 3..4, |_| Some((1, 0)));
        assert_eq!(network.get_action(action).status, Bound);
    }
}

#[test]
fn a_stricter_target_policy_needs_no_fewer_dissenters() {
    for (version, expected) in [(0, Building(Serial)), (1, Building(Base))] {
        let (mut network, action) = schedule_library(6, 5, version);
        network.append_votes(action, Base, 0..4, |operator| {
            Some((operator % 2, operator % 2))
        });
        assert_eq!(network.get_action(action).status, expected);
    }
}

#[test]
fn an_unknown_version_is_an_error() {
    let result = Network::new(3)
        .log
        .append(Entry::Rules(LATEST_RULES_VERSION + 1));
    assert!(result.unwrap_err().to_string().contains("upgrade"));
}

#[test]
fn four_of_five_operators_prove_a_dispute_by_repeated_runs() {
    for (version, expected) in [(0, Base), (1, Base), (LATEST_RULES_VERSION, Serial)] {
        let (mut network, action) = schedule_library(5, 3, version);
        network.append_votes(action, Base, 0..4, |operator| {
            Some((operator % 2, operator))
        });
        network.append_votes(action, Base, 0..1, |_| Some((1, 0)));
        network.append_schedule(Schedule {
            abandoned_escalations: vec![action],
            ..Schedule::default()
        });
        assert_eq!(network.get_action(action).status, Building(Base));
        network.append_votes(action, Base, 1..2, |_| Some((0, 0)));
        assert_eq!(network.get_action(action).status, Building(expected));
    }
}

#[test]
fn the_repeated_runs_of_two_of_five_operators_prove_nothing() {
    let (mut network, action) = schedule_library(5, 3, LATEST_RULES_VERSION);
    network.append_votes(action, Base, 2..4, |_| Some((0, 0)));
    for variant in (0..4).rev() {
        network.append_votes(action, Base, 0..2, |_| Some((variant, variant)));
    }
    assert_eq!(network.get_action(action).status, Building(Base));
}
