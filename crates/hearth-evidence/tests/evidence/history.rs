//! Answers never go backward as the log grows, keys rotate and sources lag.

use hearth_core::{CharterChange, DrawPolicy, KeyIndex, OperatorId, Quorum};
use hearth_evidence::fixture::{TestLog, create_recipe, create_replica, derive_key, get_channel};
use hearth_verify::{ClientState, Detail, EvidenceError, Policy, Query};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::*;

fn create_state(log: &TestLog, package: &str) -> ClientState {
    let mut state = ClientState::default();
    state.record_graph(&verify_package(log, &Policy::default(), package));
    hearth_core::decode(&hearth_core::encode(&state)).unwrap()
}

fn verify_with_state(
    log: &TestLog,
    state: &ClientState,
    query: Query,
) -> Result<VerifiedGraph, EvidenceError> {
    let verifier = create_verifier(log, &Policy::default(), state, query);
    verifier.verify_bundle(&assemble_bundle(log, &verifier))
}

#[test]
fn revocation_and_dissent_are_advisories() {
    let (mut log, [lib, _]) = publish_pair(8, DrawPolicy::DEFAULT);
    let action = log.build_recipe(&lib);
    let keys = log.list_drawn_keys(&action, 8);
    log.revoke_key(keys[0]);
    log.add_record(keys[1], action, Some(6));
    keys[3..]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(6)));

    let query = Query {
        detail: Detail::Roots,
        ..create_query("lib")
    };
    let graph = verify_with_state(&log, &create_state(&log, "lib"), query).unwrap();
    let package = &graph.packages[0];
    let output = package.status.get_blob().unwrap();
    assert_eq!(output, hearth_evidence::fixture::compute_output(&action, 0));
    assert_eq!(
        package
            .records
            .iter()
            .filter(|record| record.is_revoked)
            .count(),
        1
    );
    assert_eq!(
        package
            .records
            .iter()
            .filter(|record| record.outcome.list_blobs() != [output])
            .count(),
        6
    );
}

#[test]
fn a_record_by_a_revoked_key_does_not_vouch() {
    let (mut log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    log.revoke_key(KeyIndex(0));
    (0..3).for_each(|key| log.add_record(KeyIndex(key), action, Some(0)));
    let query = Query {
        detail: Detail::Roots,
        ..create_query("lib")
    };
    let graph = verify_with_state(&log, &ClientState::default(), query).unwrap();
    assert_eq!(
        (&graph.packages[0].status, graph.packages[0].records.len()),
        (&Status::Pending, 3)
    );
}

#[test]
fn every_role_rotates_without_a_client_edit_and_old_replicas_stop_counting() {
    let (mut log, recipes) = build_pair(4);
    let old_log = log.clone();
    let old_state = create_state(&log, "app");
    let curator = derive_key("new curator");
    let publisher = derive_key("new publisher");
    let curators = Quorum {
        threshold: 1,
        keys: [curator.public_key()].into(),
    };
    log.amend_charter(&[derive_key("curator")], CharterChange::Curators(curators));
    let change = CharterChange::Publishers {
        channel: get_channel(),
        keys: [publisher.public_key()].into(),
    };
    log.amend_charter(&[derive_key("publisher")], change);
    let signers = ["replica-1", "replica-2", "replica-3"].map(derive_key);
    log.amend_charter(
        &signers,
        CharterChange::Replicas((6..=10).map(create_replica).collect()),
    );
    log.curator_key = curator;
    log.root_keys[0] = derive_key("new root");
    log.set_weights([0], 1);
    assert!(
        is_accepted(&log, &Policy::default(), "app"),
        "what the old keys signed before stays valid"
    );

    let mut stolen_log = log.clone();
    stolen_log.publish_release(&recipes);
    let result = verify_with_state(&stolen_log, &old_state, create_query("app"));
    assert!(matches!(
        result,
        Err(EvidenceError::Unauthorized {
            kind: "release",
            ..
        })
    ));

    log.publisher_key = publisher;
    log.publish_release(&recipes);
    assert!(
        verify_with_state(&log, &old_state, create_query("app"))
            .unwrap()
            .to_closure()
            .is_ok()
    );

    let mut stolen_log = old_log;
    stolen_log.admit_operators(20);
    let result = verify_with_state(&stolen_log, &create_state(&log, "app"), create_query("app"));
    assert!(matches!(result, Err(EvidenceError::OldCharter)));
}

#[test]
fn an_old_checkpoint_or_release_is_not_replayed_as_new() {
    let (mut log, recipes) = build_pair(4);
    let new_client = create_default_verifier(&log, "app");
    let old_bundle = assemble_bundle(&log, &new_client);
    log.publish_release(&recipes);
    let state = create_state(&log, "app");
    let latest = create_verifier(&log, &Policy::default(), &state, create_query("app"));
    assert!(matches!(
        latest.verify_bundle(&old_bundle),
        Err(EvidenceError::OldCheckpoint { .. })
    ));

    let query = Query {
        release_sequence: Some(1),
        ..create_query("app")
    };
    let pinned = create_verifier(&log, &Policy::default(), &state, query);
    let bundle = assemble_bundle(&log, &pinned);
    assert_eq!(pinned.verify_bundle(&bundle).unwrap().release.sequence, 1);
    assert!(matches!(
        latest.verify_bundle(&bundle),
        Err(EvidenceError::OldRelease {
            sequence: 1,
            known_sequence: 2
        })
    ));
}

#[test]
fn a_fork_is_proved_but_a_bad_consistency_proof_is_only_a_bad_source() {
    let (mut log, _) = build_pair(4);
    let mut other_log = log.clone();
    log.delegate_key(OperatorId(0));
    let state = create_state(&log, "app");
    for _ in 0..2 {
        other_log.delegate_key(OperatorId(1));
        let result = verify_with_state(&other_log, &state, create_query("app"));
        assert!(
            matches!(result, Err(EvidenceError::Fork(proof)) if Some(&proof.known) == state.checkpoint.as_ref())
        );
    }
    log.delegate_key(OperatorId(0));
    let verifier = create_verifier(&log, &Policy::default(), &state, create_query("app"));
    let mut bundle = assemble_bundle(&log, &verifier);
    bundle.consistency.as_mut().unwrap().prefix_root[0] ^= 1;
    assert!(matches!(
        verifier.verify_bundle(&bundle),
        Err(EvidenceError::Proof(_))
    ));
}

#[test]
fn an_upgrade_gets_evidence_only_for_new_actions_and_only_under_the_same_policy() {
    let (mut log, [lib, mut app]) = build_pair(100);
    let state = create_state(&log, "app");
    app.retry = 1;
    log.publish_release(&[lib, app.clone()]);
    log.build_recipe(&app);
    let count_verified_actions = |policy: &Policy| {
        let verifier = create_verifier(&log, policy, &state, create_query("app"));
        let graph = verifier
            .verify_bundle(&assemble_bundle(&log, &verifier))
            .unwrap();
        assert_eq!(graph.to_closure().unwrap().len(), 2);
        graph
            .packages
            .iter()
            .filter(|package| !package.records.is_empty())
            .count()
    };
    assert_eq!(count_verified_actions(&Policy::default()), 1);
    assert_eq!(count_verified_actions(&DrawPolicy::THREE.into()), 2);
}

#[test]
fn withholding_cannot_withdraw_an_acceptance_even_after_a_query_under_another_policy() {
    let (log, _) = build_pair(4);
    let mut state = create_state(&log, "app");
    let verifier = create_verifier(&log, &Policy::default(), &state, create_query("app"));
    let bundle_without_witnesses = assemble_bundle(&log, &verifier);
    state.record_graph(&verify_package(&log, &DrawPolicy::THREE.into(), "lib"));
    let is_installable = |policy: Policy| {
        let verifier = create_verifier(&log, &policy, &state, create_query("app"));
        verifier
            .verify_bundle(&bundle_without_witnesses)
            .unwrap()
            .to_closure()
            .is_ok()
    };
    assert!(is_installable(Policy::default()));
    assert!(!is_installable(DrawPolicy::THREE.into()));
}

#[test]
fn an_acceptance_by_a_later_roster_survives_the_next_roster() {
    let (mut log, [lib, _]) = publish_pair(2, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    log.admit_operators(2);
    (1..4).for_each(|key| log.add_record(KeyIndex(key), action, Some(0)));
    assert!(is_accepted(&log, &Policy::default(), "lib"));
    log.set_weights(1..4, 0);
    log.admit_operators(60);
    assert!(is_accepted(&log, &Policy::default(), "lib"));
}

#[derive(Debug, Clone)]
enum Step {
    Record(u32, Option<u32>),
    Revoke(u32),
    SetWeight(u32, u32),
    Admit(u32),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (0u32..12, prop::option::weighted(0.9, 0u32..2)).prop_map(|(key, variant)| Step::Record(key, variant)),
        1 => (0u32..12).prop_map(Step::Revoke),
        2 => (0u32..12, 0u32..3).prop_map(|(operator, weight)| Step::SetWeight(operator, weight)),
        1 => (1u32..15).prop_map(Step::Admit),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Each query is by a new client, so no stored state can hide a withdrawn acceptance.
    #[test]
    fn no_later_entry_withdraws_an_acceptance(
        steps in prop::collection::vec(generate_step(), 10..25),
        min_operators in 2u32..5,
        is_v1 in any::<bool>(),
    ) {
        let mut log = TestLog::new(12, DrawPolicy::DEFAULT);
        let lib = create_recipe("lib", &[]);
        let lib = if is_v1 { convert_to_v1(lib) } else { lib };
        log.publish_release(std::slice::from_ref(&lib));
        log.set_weights(0..6, 0);
        let action = log.schedule_recipe(&lib);
        let policy = Policy::from(DrawPolicy { min_operators, ..DrawPolicy::DEFAULT });
        let mut was_accepted = false;
        for step in steps {
            match step {
                Step::Record(key, variant) => log.add_record(KeyIndex(key), action, variant),
                Step::Revoke(key) => log.revoke_key(KeyIndex(key)),
                Step::SetWeight(operator, weight) => log.set_weights([operator], weight),
                Step::Admit(count) => log.admit_operators(count),
            }
            let is_accepted = is_accepted(&log, &policy, "lib");
            prop_assert!(is_accepted || !was_accepted);
            was_accepted = is_accepted;
        }
    }
}
