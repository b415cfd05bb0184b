//! Bundles of a roster with a long history.

use hearth_core::{Entry, KeyIndex, OperatorId, Platform, WeightCap, decode, encode};
use hearth_evidence::fixture::derive_key;
use hearth_verify::EvidenceError;
use rand::prelude::*;

use crate::policies::parse_policy;
use crate::*;

fn is_roster_leaf(leaf: &[u8]) -> bool {
    matches!(
        decode(leaf),
        Ok(Entry::Roster(_) | Entry::RosterChange { .. } | Entry::RosterSnapshot(_))
    )
}

/// Verifies `package` and advances `state`. Returns the bytes of the bundle's roster leaves too.
fn fetch_package(log: &TestLog, state: &mut ClientState, package: &str) -> (VerifiedGraph, usize) {
    let verifier = create_verifier(log, &Policy::default(), state, create_query(package));
    let request = verifier.create_request();
    assert_eq!(
        decode::<hearth_verify::BundleRequest>(&encode(&request)).unwrap(),
        request
    );
    let bundle = assemble_bundle(log, &verifier);
    let graph = verifier.verify_bundle(&bundle).unwrap();
    assert_eq!(graph.roster, log.roster);
    assert!(graph.to_closure().is_ok());
    state.record_graph(&graph);
    *state = decode(&encode(state)).unwrap();
    let leaves = bundle
        .leaves
        .iter()
        .filter(|leaf| is_roster_leaf(&leaf.bytes));
    (graph, leaves.map(|leaf| leaf.bytes.len()).sum())
}

/// Changes the weights of `ids` until a snapshot that follows the call is certified.
fn append_until_snapshot(log: &mut TestLog, ids: std::ops::Range<u32>) {
    for weight in 2.. {
        log.change_weights(ids.clone(), weight);
        if log.roster.has_snapshot() {
            return log.change_weights(ids, 1);
        }
    }
}

#[test]
fn a_bundle_does_not_grow_with_the_history_of_the_roster() {
    let (mut log, _) = build_pair(40);
    let byte_counts = [2, 20].map(|snapshot_count| {
        for _ in 0..snapshot_count {
            append_until_snapshot(&mut log, 0..40);
        }
        fetch_package(&log, &mut ClientState::default(), "app").1
    });
    assert_eq!(byte_counts[0], byte_counts[1]);
    // The first roster and its successor, a snapshot and the change that certifies it.
    assert!(
        byte_counts[0] < 5 * log.roster.to_snapshot().len(),
        "{byte_counts:?}"
    );
}

#[test]
fn a_returning_client_downloads_only_the_admission() {
    let (mut log, _) = build_pair(400);
    let mut change = log.create_change();
    change.weight_cap = WeightCap::Colluders {
        parts_per_million: 100_000,
    };
    log.append_change(change);
    log.change_weights(0..60, 10_000);
    let mut state = ClientState::default();
    let (before, _) = fetch_package(&log, &mut state, "app");
    assert_eq!(fetch_package(&log, &mut state, "app").1, 0);
    log.change_weights([400], 10_000);
    let (after, byte_count) = fetch_package(&log, &mut state, "app");
    assert!((1..240).contains(&byte_count), "{byte_count}");
    let [old_cap, new_cap] =
        [before, after].map(|graph| graph.roster.get_weights(&Platform::get_host())[0]);
    assert_ne!(old_cap, new_cap);
}

/// Each package is drawn under another roster. Clients with any earlier state ask for them in any order.
#[test]
fn every_draw_is_judged_by_its_own_roster_whatever_the_client_knows() {
    let mut random = StdRng::seed_from_u64(1);
    let recipes = Vec::from_iter((0..12).map(|index| create_recipe(&format!("p{index}"), &[])));
    let mut log = TestLog::new(30, DrawPolicy::DEFAULT);
    log.publish_release(&recipes);
    let mut states = vec![ClientState::default(); 4];
    let mut expected_weights = Vec::new();
    for recipe in &recipes {
        expected_weights.push(log.roster.get_weights(&Platform::get_host()));
        log.build_recipe(recipe);
        // These are all based on one roster, so some are older than the snapshot that precedes them.
        let base = log.create_change();
        for _ in 0..random.random_range(0..4) {
            log.change_weights(0..30, random.random_range(1..100));
        }
        for _ in 0..[0, 3, 150][random.random_range(0..3)] {
            let mut change = base.clone();
            change.admissions.push(TestLog::create_operator(
                log.roster.operators.len() as u32,
                0,
            ));
            log.append_change(change);
        }
        for _ in 0..[0, 40][random.random_range(0..2)] {
            log.change_weights(0..30, random.random_range(1..100));
        }
        states.push(ClientState::default());
        for state in states.iter_mut().step_by(2) {
            let index = random.random_range(0..expected_weights.len());
            let (graph, _) = fetch_package(&log, state, &format!("p{index}"));
            if let Some(draw) = &graph.packages[0].draw {
                assert_eq!(draw.rule.table().weights(), expected_weights[index]);
            }
        }
        states.rotate_left(1);
    }
    let snapshots = log
        .leaves
        .iter()
        .filter(|leaf| matches!(decode(leaf), Ok(Entry::RosterSnapshot(_))));
    assert!(snapshots.count() > 10);
}

/// Returns a log in which `lib` and `app` are drawn under a roster that follows a snapshot.
fn build_after_snapshot() -> TestLog {
    let (mut log, recipes) = publish_pair(40, DrawPolicy::DEFAULT);
    append_until_snapshot(&mut log, 0..40);
    log.change_weights(0..20, 5);
    for recipe in &recipes {
        log.build_recipe(recipe);
    }
    log
}

fn verify_leaves(log: &TestLog, leaves: Vec<Vec<u8>>) -> Result<VerifiedGraph, EvidenceError> {
    let mut log = log.clone();
    log.replace_leaves(leaves);
    let verifier = create_default_verifier(&log, "app");
    verifier.verify_bundle(&assemble_bundle(&log, &verifier))
}

#[test]
fn replicas_cannot_alter_a_snapshot() {
    let log = build_after_snapshot();
    assert!(verify_leaves(&log, log.leaves.clone()).is_ok());
    let is_snapshot = |leaf: &Vec<u8>| matches!(decode(leaf), Ok(Entry::RosterSnapshot(_)));
    let index = log.leaves.iter().position(is_snapshot).unwrap();
    // The weight of the last operator, before the empty map of former keys.
    let mut altered = log.leaves.clone();
    let offset = altered[index].len() - 8;
    altered[index][offset] ^= 1;
    let error = verify_leaves(&log, altered).unwrap_err();
    assert!(matches!(error, EvidenceError::Roster(_)), "{error}");
}

/// The replicas claim that a change certifies a snapshot that its curators never saw.
#[test]
fn a_snapshot_counts_only_once_curators_have_built_on_it() {
    let (mut log, _) = build_pair(40);
    let mut stale_change = log.create_change();
    stale_change
        .admissions
        .push(TestLog::create_operator(40, 1));
    while !log.roster.has_snapshot() {
        log.change_weights(0..40, log.roster.sequence);
    }
    let snapshot = log.roster.sequence;
    log.append_change(stale_change);
    let mut leaves = log.leaves.clone();
    assert!(verify_leaves(&log, leaves.clone()).is_ok());
    let Ok(Entry::RosterChange {
        change,
        sequence,
        snapshot_sequence: 0,
    }) = decode(&leaves.pop().unwrap())
    else {
        panic!("expected a change that certifies no snapshot");
    };
    leaves.push(encode(&Entry::RosterChange {
        change,
        sequence,
        snapshot_sequence: snapshot,
    }));
    let error = verify_leaves(&log, leaves).unwrap_err();
    assert!(
        error.to_string().contains("certifies the snapshot"),
        "{error}"
    );
}

#[test]
fn no_omitted_roster_leaf_changes_the_weights_of_a_draw() {
    let log = build_after_snapshot();
    let bundle = assemble_bundle(&log, &create_default_verifier(&log, "app"));
    let mut omission_count = 0;
    for leaf in bundle
        .leaves
        .iter()
        .filter(|leaf| is_roster_leaf(&leaf.bytes))
    {
        let mut leaves = log.leaves.clone();
        leaves[leaf.index as usize] = encode(&Entry::Rules(0));
        let result = verify_leaves(&log, leaves);
        let expected = log.roster.get_weights(&Platform::get_host());
        assert!(
            result.is_err()
                || result.unwrap().packages[0]
                    .draw
                    .as_ref()
                    .unwrap()
                    .rule
                    .table()
                    .weights()
                    == expected
        );
        omission_count += 1;
    }
    assert_eq!(omission_count, 3);
}

#[test]
fn an_acceptance_by_later_operators_outlasts_their_suspension() {
    let (mut log, [recipe, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&recipe);
    append_until_snapshot(&mut log, 0..4);
    log.change_weights(4..8, 1);
    let keys = Vec::from_iter((4..8).map(|id| log.delegate_key(OperatorId(id))));
    for key in &keys[..3] {
        log.add_record(*key, action, Some(0));
    }
    append_until_snapshot(&mut log, 0..4);
    log.add_record(keys[3], action, Some(0));
    let policies = [Policy::default(), parse_policy("[draw]\nmin_operators = 4")];
    for _ in 0..3 {
        for policy in &policies {
            assert!(is_accepted(&log, policy, "lib"));
        }
        append_until_snapshot(&mut log, 0..4);
        log.change_weights(4..8, 0);
    }
}

/// The source answers as if the client had stored a range of rosters.
#[test]
fn a_source_that_omits_a_later_roster_causes_no_refusal() {
    let (mut log, [recipe, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&recipe);
    append_until_snapshot(&mut log, 0..4);
    let first = log.roster.sequence;
    log.change_weights(4..7, 1);
    for id in 4..7 {
        let key = log.delegate_key(OperatorId(id));
        log.add_record(key, action, Some(0));
    }
    log.change_weights(4..7, 0);
    append_until_snapshot(&mut log, 0..4);
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    let verifier = create_default_verifier(&log, "lib");
    for (omitted_ranges, is_valid) in [(vec![], true), (vec![(first, first + 2)], false)] {
        let mut request = verifier.create_request();
        request.known_rosters = omitted_ranges;
        let bundle = Snapshot::open(directory.path())
            .unwrap()
            .assemble_bundle(&request)
            .unwrap();
        match verifier.verify_bundle(&bundle) {
            Ok(graph) => assert!(
                is_valid && graph.to_closure().is_ok(),
                "{:?}",
                graph.packages[0].status
            ),
            Err(error) => assert!(
                !is_valid && error.to_string().contains("later roster"),
                "{error}"
            ),
        }
    }
}

#[test]
fn a_root_key_delegates_only_until_it_is_replaced() {
    let (mut log, [recipe, _]) = publish_pair(3, DrawPolicy::DEFAULT);
    append_until_snapshot(&mut log, 0..3);
    let mut change = log.create_change();
    let mut operator = TestLog::create_operator(0, 1);
    operator.root_key = derive_key("new-root").public_key();
    change.replacements.insert(OperatorId(0), operator);
    log.append_change(change);
    let mut dishonest_log = log.clone();
    let late_key = dishonest_log.delegate_key(OperatorId(0));
    append_until_snapshot(&mut log, 1..3);
    for (log, key, is_valid) in [
        (&mut log, KeyIndex(0), true),
        (&mut dishonest_log, late_key, false),
    ] {
        let action = log.schedule_recipe(&recipe);
        for key in [key, KeyIndex(1), KeyIndex(2)] {
            log.add_record(key, action, Some(0));
        }
        let verifier = create_default_verifier(log, "lib");
        let result = verifier.verify_bundle(&assemble_bundle(log, &verifier));
        assert_eq!(
            result.is_ok_and(|graph| graph.to_closure().is_ok()),
            is_valid
        );
    }
}
