//! Named outputs, escalation, local outputs and waivers of them.

use hearth_core::{DependencyKind, Entry, KeyIndex, OperatorId, Outcome, OutputName, Record};
use hearth_evidence::fixture::{compute_output, derive_key};
use hearth_verify::EvidenceError;

use crate::policies::{create_waiver, format_root_key, parse_policy};
use crate::*;

pub(crate) fn get_unique_variant(level: Level, _: &OutputName, operator: OperatorId) -> u32 {
    1000 * level as u32 + operator.0
}

fn verify_output(log: &TestLog, policy: &Policy, output: &str) -> VerifiedGraph {
    let query = Query {
        roots: [parse_name(output)].into(),
        ..Query::new(get_channel(), [])
    };
    let verifier = create_verifier(log, policy, &ClientState::default(), query);
    verifier
        .verify_bundle(&assemble_bundle(log, &verifier))
        .unwrap()
}

/// Each output of the closure, with who supplies it.
fn describe_closure(graph: &VerifiedGraph) -> Vec<String> {
    let describe = |each: hearth_verify::ClosurePackage| {
        let supplier = match (each.waived_by, each.is_built_locally) {
            (Some(operator), _) => operator.to_string(),
            (None, true) => "local".to_owned(),
            (None, false) => "network".to_owned(),
        };
        format!("{}:{} {supplier}", each.name, each.output_name)
    };
    graph
        .to_closure()
        .unwrap()
        .into_iter()
        .map(describe)
        .collect()
}

pub(crate) fn publish_recipes(operator_count: u32, recipes: &[Recipe]) -> TestLog {
    let mut log = TestLog::new(operator_count, DrawPolicy::DEFAULT);
    log.publish_release(recipes);
    log
}

fn add_doc_output(mut recipe: Recipe) -> Recipe {
    recipe
        .outputs
        .insert(parse_name("doc"), ["share/doc".to_owned()].into());
    recipe
}

#[test]
fn a_disputed_sibling_blocks_nothing_else() {
    let recipes = [
        add_doc_output(create_recipe("lib", &[])),
        create_recipe("app", &["lib"]),
    ];
    let mut log = publish_recipes(400, &recipes);
    let policy = Policy::default();
    log.build_recipe_with(
        &recipes[0],
        |_, name, operator| if name.is_default() { 0 } else { operator.0 },
    );
    log.build_recipe(&recipes[1]);
    assert_eq!(
        describe_closure(&verify_output(&log, &policy, "app")),
        ["lib:out network", "app:out network"]
    );
    assert_eq!(
        describe_closure(&verify_output(&log, &policy, "lib:doc")),
        ["lib:doc local"]
    );
    assert_eq!(
        verify_output(&log, &policy, "lib:man")
            .find_refusal()
            .unwrap()
            .status,
        Status::NoSuchOutput
    );
}

#[test]
fn an_output_without_files_is_accepted_without_a_blob() {
    let recipes = [
        add_doc_output(create_recipe("lib", &[])),
        create_recipe("app", &["lib", "lib:doc"]),
    ];
    let mut log = publish_recipes(3, &recipes);
    let action = log.schedule_recipe(&recipes[0]);
    (0..3).for_each(|key| log.add_record(KeyIndex(key), action, Some(0)));
    log.build_recipe(&recipes[1]);
    let closure = verify_output(&log, &Policy::default(), "app")
        .to_closure()
        .unwrap();
    assert_eq!(
        Vec::from_iter(closure.iter().map(|each| each.output.is_some())),
        [true, false, true]
    );
}

#[test]
fn named_rules_count_votes_at_the_bound_level() {
    let (mut log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let last_key = log.list_drawn_keys(&action, 4)[3];
    log.build_recipe_with(&lib, |level, _, operator| {
        if level == Level::Base {
            operator.0
        } else {
            last_key.0
        }
    });
    let output = compute_output(&action, last_key.0);
    assert_eq!(
        get_status(&log, &Policy::default(), "lib"),
        Status::Accepted {
            output: Some(output)
        }
    );
    let policy = parse_policy(&format!(
        "[[rules]]\nname = \"friend\"\nthreshold = 1\nroot_keys = [{}]",
        format_root_key(last_key.0)
    ));
    assert!(matches!(
        get_status(&log, &policy, "lib"),
        Status::BelowPolicy { .. }
    ));
    log.append_record(
        last_key,
        Record::new(
            action,
            Level::Serial,
            Outcome::Success {
                outputs: output.into(),
            },
        ),
    );
    assert!(is_accepted(&log, &policy, "lib"));
}

#[test]
fn a_later_stage_without_a_dispute_proof_is_refused_even_if_the_log_binds_it() {
    let (mut log, [lib, _]) = publish_pair(20, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let output = compute_output(&action, 0);
    (0..2).for_each(|key| log.add_record(KeyIndex(key), action, Some(key + 1)));
    for key in 0..20 {
        log.append_record(
            KeyIndex(key),
            Record::new(
                action,
                Level::Serial,
                Outcome::Success {
                    outputs: output.into(),
                },
            ),
        );
    }
    for (level, content) in [
        (Level::Base, Content::Local(action)),
        (Level::Serial, Content::Blob(output)),
    ] {
        let mut log = log.clone();
        log.append_entry(&Entry::Binding(Binding {
            level,
            ..create_binding(action, content)
        }));
        let status = get_status(&log, &create_waiver(0), "lib");
        assert!(
            matches!(&status, Status::BelowPolicy { rule } if rule.contains("dispute")),
            "{status}"
        );
    }
}

#[test]
fn the_outputs_of_a_binding_need_their_vouchers_together() {
    let recipes = [add_doc_output(create_recipe("lib", &[]))];
    let mut log = publish_recipes(5, &recipes);
    let action = log.schedule_recipe(&recipes[0]);
    let create_outputs = |variants: [u32; 2]| {
        let names = recipes[0].list_output_names().cloned();
        names.zip(variants.map(|variant| compute_output(&action, variant)))
    };
    // Three operators vouch for each bound output, and only two for both.
    for (key, variants) in (0..).zip([[0, 1], [0, 1], [0, 2], [3, 1]]) {
        let outputs = create_outputs(variants).collect();
        let record = Record::new(action, Level::Base, Outcome::Success { outputs });
        log.append_record(KeyIndex(key), record);
    }
    let outputs = create_outputs([0, 1]).map(|(name, blob)| (name, Content::Blob(blob)));
    log.append_entry(&Entry::Binding(Binding {
        outputs: outputs.collect(),
        ..create_binding(action, Content::Empty)
    }));
    for output in ["lib", "lib:doc"] {
        let refusal = verify_output(&log, &Policy::default(), output).find_refusal();
        assert!(matches!(
            refusal.unwrap().status,
            Status::BelowPolicy { .. }
        ));
    }
}

#[test]
fn no_policy_accepts_another_output_than_the_bound_one() {
    let (mut log, [lib, _]) = publish_pair(400, DrawPolicy::THREE);
    let action = log.schedule_recipe(&lib);
    for (index, key) in log.list_drawn_keys(&action, 30).into_iter().enumerate() {
        log.add_record(key, action, Some(u32::from(index < 3)));
    }
    assert!(matches!(
        get_status(&log, &Policy::default(), "lib"),
        Status::BelowPolicy { .. }
    ));

    let (mut log, [lib, _]) = publish_pair(400, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    // The eighth vote binds the output.
    for key in log.list_drawn_keys(&action, 8) {
        assert_eq!(
            get_status(&log, &DrawPolicy::THREE.into(), "lib"),
            Status::Pending
        );
        log.add_record(key, action, Some(0));
    }
    assert!(matches!(
        get_status(&log, &DrawPolicy::THREE.into(), "lib"),
        Status::Accepted { .. }
    ));
}

#[test]
fn no_waiver_applies_above_a_local_runtime_input() {
    let mut app = create_recipe("app", &["wrapper"]);
    app.dependencies
        .insert(parse_name("tool"), DependencyKind::Build);
    let recipes = [
        create_recipe("lib", &[]),
        create_recipe("wrapper", &["lib"]),
        create_recipe("tool", &[]),
        app,
    ];
    let mut log = publish_recipes(4, &recipes);
    let action = log.build_recipe_with(&recipes[0], get_unique_variant);
    log.build_recipe(&recipes[1]);
    log.build_recipe_with(&recipes[2], get_unique_variant);
    let app_action = log.build_recipe_with(&recipes[3], get_unique_variant);
    // Three votes proved each dispute, and a waiver may name the fourth operator.
    for id in [action, app_action] {
        let key = log.list_drawn_keys(&id, 4)[3];
        log.add_record(key, id, Some(key.0));
    }
    let verify_with_waivers = |waivers: &[(u32, &str)]| {
        let format_waiver = |(operator, name): &(u32, &str)| {
            format!(
                "[[waivers]]\nroot_key = {}\npackages = [{name:?}]\n",
                format_root_key(*operator)
            )
        };
        verify_output(
            &log,
            &parse_policy(&String::from_iter(waivers.iter().map(format_waiver))),
            "app",
        )
    };
    for (waivers, [lib_supplier, app_supplier]) in [
        (&[][..], ["local", "local"]),
        (&[(1, "app")], ["local", "local"]),
        (&[(1, "app"), (2, "lib")], ["operator-2", "local"]),
        (
            &[(1, "app"), (2, "app"), (2, "lib")],
            ["operator-2", "local"],
        ),
    ] {
        let expected = [
            format!("lib:out {lib_supplier}"),
            "wrapper:out network".to_owned(),
            format!("app:out {app_supplier}"),
        ];
        assert_eq!(describe_closure(&verify_with_waivers(waivers)), expected);
    }
    let closure = verify_with_waivers(&[(2, "lib")]).to_closure().unwrap();
    assert_eq!(closure[0].output, Some(compute_output(&action, 2)));
}

#[test]
fn a_waived_variant_comes_from_a_run_that_reproduces_the_bound_siblings() {
    let recipes = [add_doc_output(create_recipe("lib", &[]))];
    let mut log = publish_recipes(4, &recipes);
    log.build_recipe_with(&recipes[0], |_, name, operator| {
        if name.is_default() {
            u32::from(operator.0 == 3)
        } else {
            operator.0
        }
    });
    for (operator, expected) in [(2, "lib:doc operator-2"), (3, "lib:doc local")] {
        assert_eq!(
            describe_closure(&verify_output(&log, &create_waiver(operator), "lib:doc")),
            [expected]
        );
    }
}

#[test]
fn a_dispute_proof_is_remembered_and_a_waiver_is_not() {
    let (mut log, [lib, app]) = publish_pair(4, DrawPolicy::DEFAULT);
    log.build_recipe_with(&lib, get_unique_variant);
    log.build_recipe(&app);
    let mut state = ClientState::default();
    state.record_graph(&verify_package(&log, &create_waiver(1), "app"));
    for (policy, expected, has_records) in [
        (Policy::default(), "lib:out local", false),
        (create_waiver(1), "lib:out operator-1", true),
    ] {
        let verifier = create_verifier(&log, &policy, &state, create_query("app"));
        let graph = verifier
            .verify_bundle(&assemble_bundle(&log, &verifier))
            .unwrap();
        assert_eq!(
            (
                describe_closure(&graph)[0].as_str(),
                !graph.packages[0].records.is_empty()
            ),
            (expected, has_records)
        );
    }
}

#[test]
fn another_platforms_output_is_never_installable() {
    let recipe = Recipe {
        platform: parse_name("riscv64-plan9"),
        ..create_recipe("lib", &[])
    };
    let log = publish_recipes(4, &[convert_to_v1(recipe.clone())]);
    assert_eq!(
        get_status(&log, &Policy::default(), "lib"),
        Status::OtherPlatform {
            platform: recipe.platform.clone()
        }
    );

    let log = publish_recipes(4, &[recipe.clone(), create_recipe("lib", &[])]);
    let query = Query {
        platform: recipe.platform,
        ..create_query("lib")
    };
    let bundle = assemble_bundle(
        &log,
        &create_verifier(&log, &Policy::default(), &ClientState::default(), query),
    );
    assert!(matches!(
        create_default_verifier(&log, "lib").verify_bundle(&bundle),
        Err(EvidenceError::Malformed(_))
    ));
}

#[test]
fn a_version_1_client_state_keeps_its_checkpoint_and_acceptances() {
    let (mut log, [lib, _]) = publish_v1_pair(4, DrawPolicy::DEFAULT);
    let action = log.build_recipe(&lib);
    let graph = verify_package(&log, &Policy::default(), "lib");
    let mut expected = ClientState::default();
    expected.record_graph(&graph);
    expected.rosters = Default::default();
    let policy_tag: [u8; 8] = *Policy::default().compute_hash().first_chunk().unwrap();
    let accepted = vec![(
        policy_tag,
        action,
        compute_output(&action, 0),
        log.leaves.len() as u64,
    )];
    let bytes = hearth_core::encode(&(
        &expected.checkpoint,
        expected.charter,
        &expected.release_sequences,
        accepted,
    ));
    assert_eq!(
        hearth_core::decode::<ClientState>(&bytes).unwrap(),
        expected
    );
}

#[test]
fn a_stricter_target_policy_withdraws_no_acceptance_under_a_named_rule() {
    let recipes = [create_recipe("racy", &[])];
    let mut log = publish_recipes(16, &recipes);
    let action = log.build_recipe_with(&recipes[0], |level, _, operator| match level {
        Level::Base => operator.0,
        Level::Serial => 1000,
    });
    let root_key = format_root_key(log.list_drawn_keys(&action, 1)[0].0);
    let policy = parse_policy(&format!(
        "base = 'none'\n[[rules]]\nname = 'own'\nthreshold = 1\nroot_keys = [{root_key}]"
    ));
    assert!(is_accepted(&log, &policy, "racy"));
    let mut services = log.charter.services.clone();
    services.target_policy.max_colluding_fraction = 0.4;
    log.amend_charter(
        &[derive_key("curator")],
        hearth_core::CharterChange::Services(services),
    );
    assert!(is_accepted(&log, &policy, "racy"));
}

#[test]
fn a_client_accepts_the_proof_of_the_operators_that_remained_during_a_suspension() {
    let recipes = [create_recipe("racy", &[])];
    let mut log = publish_recipes(5, &recipes);
    log.append_entry(&Entry::Rules(1));
    let action = log.schedule_recipe(&recipes[0]);
    log.set_weights([3, 4], 0);
    for (operator, variant) in [(0, 0), (1, 1), (2, 0), (0, 1)] {
        log.add_record(KeyIndex(operator), action, Some(variant));
    }
    for operator in 0..3 {
        let outputs = compute_output(&action, 2).into();
        log.append_record(
            KeyIndex(operator),
            Record::new(action, Level::Serial, Outcome::Success { outputs }),
        );
    }
    log.set_weights([3, 4], 1);
    assert!(is_accepted(&log, &Policy::default(), "racy"));
}

#[test]
fn a_laxer_client_accepts_the_repeated_runs_that_a_stricter_target_needs() {
    let recipes = [create_recipe("racy", &[])];
    let mut log = TestLog::new(
        6,
        DrawPolicy {
            min_operators: 5,
            ..DrawPolicy::DEFAULT
        },
    );
    log.append_entry(&Entry::Rules(1));
    log.publish_release(&recipes);
    let action = log.schedule_recipe(&recipes[0]);
    for operator in 0..5 {
        let outputs = compute_output(&action, 2).into();
        log.append_record(
            KeyIndex(operator),
            Record::new(action, Level::Serial, Outcome::Success { outputs }),
        );
    }
    for (operator, variant) in [(0, 0), (1, 0), (2, 0), (3, 0), (4, 1), (5, 1), (0, 1)] {
        log.add_record(KeyIndex(operator), action, Some(variant));
    }
    assert!(is_accepted(&log, &Policy::default(), "racy"));
}

#[test]
fn a_flood_of_other_records_hides_no_repeated_run_of_a_dispute_proof() {
    let recipes = [create_recipe("racy", &[])];
    let mut log = TestLog::new(3, DrawPolicy::DEFAULT);
    log.publish_release(&recipes);
    let action = log.schedule_recipe(&recipes[0]);
    for operator in 0..3 {
        let outputs = compute_output(&action, 2).into();
        let record = Record::new(action, Level::Serial, Outcome::Success { outputs });
        log.append_record(KeyIndex(operator), record);
        log.add_record(KeyIndex(operator), action, Some(operator / 2));
    }
    for variant in 10..310 {
        log.add_record(KeyIndex(2), action, Some(variant));
    }
    for variant in [None, Some(0), Some(0), Some(1)] {
        log.add_record(KeyIndex(0), action, variant);
    }
    assert!(is_accepted(&log, &Policy::default(), "racy"));
}

#[test]
fn colluders_records_enlarge_an_install_by_at_most_their_votes_on_a_local_output() {
    for is_local in [false, true] {
        let recipes = [create_recipe("racy", &[])];
        let mut log = publish_recipes(40, &recipes);
        let action = log.schedule_recipe(&recipes[0]);
        let keys = log.list_drawn_keys(&action, 40);
        let (honest_keys, colluder_keys) = keys.split_at(36);
        let add_success = |log: &mut TestLog, key, level, variant| {
            let outputs = compute_output(&action, variant).into();
            log.append_record(
                key,
                Record::new(action, level, Outcome::Success { outputs }),
            );
        };
        for variant in 100..117 {
            add_success(&mut log, colluder_keys[0], Level::Base, variant);
        }
        for level in [Level::Base, Level::Serial] {
            for &key in honest_keys {
                let variant = key.0 * u32::from(is_local || level == Level::Base);
                add_success(&mut log, key, level, variant);
            }
        }
        let list_records = |log: &TestLog, detail| {
            let query = Query {
                detail,
                ..create_query("racy")
            };
            let verifier = create_verifier(log, &Policy::default(), &ClientState::default(), query);
            let graph = verifier.verify_bundle(&assemble_bundle(log, &verifier));
            let package = graph.unwrap().packages.remove(0);
            assert!(package.status.is_usable(), "{:?}", package.status);
            assert_eq!(package.status == Status::BuiltLocally, is_local);
            package.records
        };
        let initial_records = list_records(&log, hearth_verify::Detail::Minimal);
        assert!(initial_records.iter().all(|each| each.to_vote().is_some()));
        for &key in &colluder_keys[1..] {
            (100..117).for_each(|variant| add_success(&mut log, key, Level::Base, variant));
        }
        assert_eq!(
            list_records(&log, hearth_verify::Detail::Minimal).len(),
            initial_records.len() + 3 * usize::from(is_local)
        );
        assert_eq!(
            list_records(&log, hearth_verify::Detail::Roots).len(),
            2 * 36 + 4 * 17
        );
    }
}

#[test]
fn repeated_runs_complete_the_dispute_proof_of_a_stricter_policy_on_a_large_roster() {
    let recipes = [create_recipe("racy", &[])];
    let mut log = publish_recipes(20, &recipes);
    let action = log.schedule_recipe(&recipes[0]);
    let keys = log.list_drawn_keys(&action, 6);
    for offset in [0, 1] {
        for (index, &key) in (offset..).zip(&keys) {
            log.add_record(key, action, Some(index % 3));
        }
    }
    for &key in &keys {
        let outputs = compute_output(&action, 3).into();
        let record = Record::new(action, Level::Serial, Outcome::Success { outputs });
        log.append_record(key, record);
    }
    let policy = parse_policy("[draw]\nmin_operators = 5");
    assert!(is_accepted(&log, &policy, "racy"));
}

#[test]
#[should_panic(expected = "as a proof of the dispute")]
fn the_default_policy_accepts_a_version_0_proof_of_a_stricter_target() {
    let recipes = [create_recipe("racy", &[])];
    let target_policy = DrawPolicy {
        min_operators: 5,
        ..DrawPolicy::DEFAULT
    };
    let mut log = TestLog::new(6, target_policy);
    log.publish_release(&recipes);
    let action = log.schedule_recipe(&recipes[0]);
    for operator in 0..6 {
        let outputs = compute_output(&action, 2).into();
        let record = Record::new(action, Level::Serial, Outcome::Success { outputs });
        log.append_record(KeyIndex(operator), record);
        log.add_record(KeyIndex(operator), action, Some(operator / 4));
    }
    let status = get_status(&log, &Policy::default(), "racy");
    assert!(status.is_usable(), "{status:?}");
}
