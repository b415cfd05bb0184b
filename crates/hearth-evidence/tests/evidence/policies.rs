//! What each policy makes of each set of records.

use hearth_core::{DependencyKind, DrawPolicy, KeyIndex, OperatorId};
use hearth_evidence::fixture::{TestLog, compute_output, create_recipe, derive_key, parse_name};
use hearth_tlog::{KeyType, NoteKey, NoteSigner};
use hearth_verify::{ClientState, EvidenceError, Policy, Status};

use crate::*;

pub(crate) fn parse_policy(text: &str) -> Policy {
    toml::from_str(text).unwrap()
}

pub(crate) fn format_root_key(operator: u32) -> String {
    format!(
        "\"{}\"",
        derive_key(&format!("root-{operator}")).public_key()
    )
}

pub(crate) fn create_waiver(operator: u32) -> Policy {
    parse_policy(&format!(
        "[[waivers]]\nroot_key = {}",
        format_root_key(operator)
    ))
}

#[test]
fn closure_holds_runtime_dependencies_but_build_dependencies_must_be_accepted_too() {
    let mut log = TestLog::new(100, DrawPolicy::DEFAULT);
    let mut app = create_recipe("app", &["lib"]);
    app.dependencies
        .insert(parse_name("compiler"), DependencyKind::Build);
    let recipes = [
        create_recipe("compiler", &[]),
        create_recipe("lib", &[]),
        app,
        create_recipe("other", &[]),
    ];
    log.publish_release(&recipes);
    let compiler = log.schedule_recipe(&recipes[0]);
    log.add_record(KeyIndex(0), compiler, Some(0));
    log.declare_speculative_output(compiler, 0);
    let actions = [log.build_recipe(&recipes[1]), log.build_recipe(&recipes[2])];

    let refusal = verify_package(&log, &Policy::default(), "app")
        .to_closure()
        .unwrap_err();
    let expected = format!(
        "package compiler (action {compiler}, required by app) is pending: too few operators have vouched for an output, as of an unknown time"
    );
    assert_eq!(refusal.to_string(), expected);

    log.build_recipe(&recipes[0]);
    let closure = verify_package(&log, &Policy::default(), "app")
        .to_closure()
        .unwrap();
    let outputs: Vec<_> = closure
        .iter()
        .map(|package| (package.name.as_str(), package.output.unwrap()))
        .collect();
    assert_eq!(
        outputs,
        [
            ("lib", compute_output(&actions[0], 0)),
            ("app", compute_output(&actions[1], 0))
        ]
    );
}

#[test]
fn many_keys_of_one_operator_count_once_even_if_the_log_says_otherwise() {
    use hearth_core::{Content, Entry, Format, Signable, Witness};
    let (mut log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let mut binding = create_binding(action, Content::Blob(compute_output(&action, 6)));
    for _ in 0..50 {
        let key_index = log.delegate_key(OperatorId(0));
        log.add_record(key_index, action, Some(6));
        let signature = derive_key(&format!("builder-{}", key_index.0))
            .sign(&binding.to_record(Format::V2).to_message(&log.network));
        binding.witnesses.push(Witness {
            key_index,
            signature,
        });
    }
    assert_eq!(get_status(&log, &Policy::default(), "lib"), Status::Pending);
    log.append_entry(&Entry::Binding(binding));
    assert!(matches!(
        get_status(&log, &Policy::default(), "lib"),
        Status::BelowPolicy { .. }
    ));
}

#[test]
fn colluders_who_answer_first_and_unasked_are_refused() {
    let (mut log, [lib, _]) = publish_pair(400, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    (0..40).for_each(|key| log.add_record(KeyIndex(key), action, Some(6)));
    assert_eq!(get_status(&log, &Policy::default(), "lib"), Status::Pending);
    log.build_recipe(&lib);
    assert_eq!(
        get_status(&log, &Policy::default(), "lib"),
        Status::Accepted {
            output: Some(compute_output(&action, 0))
        }
    );
}

#[test]
fn a_stricter_client_judges_the_single_records_of_a_v1_action() {
    let (mut log, [lib, _]) = publish_v1_pair(400, DrawPolicy::THREE);
    let action = log.schedule_recipe(&lib);
    let keys = log.list_drawn_keys(&action, 20);
    keys[..3]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(6)));
    assert!(is_accepted(&log, &DrawPolicy::THREE.into(), "lib"));
    let rule = "the draw rule with threshold 8".to_owned();
    assert_eq!(
        get_status(&log, &Policy::default(), "lib"),
        Status::BelowPolicy { rule }
    );
    keys[3..]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(0)));
    assert_eq!(
        get_status(&log, &Policy::default(), "lib"),
        Status::Accepted {
            output: Some(compute_output(&action, 0))
        }
    );
    assert_eq!(get_status(&log, &Policy::default(), "app"), Status::Pending);
}

#[test]
fn a_weaker_client_accepts_a_v1_action_before_its_evidence_entry() {
    let (mut log, [lib, _]) = publish_v1_pair(400, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    log.list_drawn_keys(&action, 3)
        .into_iter()
        .for_each(|key| log.add_record(key, action, Some(0)));
    assert!(is_accepted(&log, &DrawPolicy::THREE.into(), "lib"));
    assert_eq!(get_status(&log, &Policy::default(), "lib"), Status::Pending);
}

#[test]
fn named_rules_count_pinned_operators_and_ignore_keys_that_curators_substitute() {
    let (mut log, [lib, _]) = publish_pair(100, DrawPolicy::DEFAULT);
    let action = log.build_recipe(&lib);
    let undrawn: Vec<_> = log.list_drawn_keys(&action, 100)[97..]
        .iter()
        .map(|key| key.0)
        .collect();
    let keys: Vec<_> = undrawn
        .iter()
        .map(|&operator| format_root_key(operator))
        .collect();
    let policy = parse_policy(&format!(
        "[[rules]]\nname = \"friends\"\nthreshold = 2\nroot_keys = [{}]",
        keys.join(",")
    ));
    log.add_record(KeyIndex(undrawn[0]), action, Some(0));
    let second_key = log.delegate_key(OperatorId(undrawn[0]));
    log.add_record(second_key, action, Some(0));
    log.root_keys[undrawn[1] as usize] = derive_key("substitute");
    log.set_weights([undrawn[1]], 1);
    let substitute_key = log.delegate_key(OperatorId(undrawn[1]));
    log.add_record(substitute_key, action, Some(0));
    let rule = "rule \"friends\" (1 of 2 required operators vouch)".to_owned();
    assert_eq!(
        get_status(&log, &policy, "lib"),
        Status::BelowPolicy { rule }
    );
    log.add_record(KeyIndex(undrawn[2]), action, Some(0));
    assert!(is_accepted(&log, &policy, "lib"));
}

#[test]
fn a_v1_dispute_blocks_dependents_unless_its_provisional_output_is_waived() {
    for operator_count in [4, 8, 400] {
        let (mut log, [lib, app]) = publish_v1_pair(operator_count, DrawPolicy::DEFAULT);
        let action = log.schedule_recipe(&lib);
        let keys = log.list_drawn_keys(&action, 12);
        log.add_record(keys[0], action, Some(keys[0].0));
        let waiver = create_waiver(keys[0].0);
        assert_eq!(
            get_status(&log, &waiver, "lib"),
            Status::Pending,
            "only a proved dispute is waived"
        );
        keys[1..]
            .iter()
            .for_each(|&key| log.add_record(key, action, Some(key.0)));
        log.fix_provisional(action, OperatorId(keys[0].0), keys[0].0);
        log.build_recipe(&app);

        for policy in [Policy::default(), create_waiver(keys[1].0)] {
            let refusal = verify_package(&log, &policy, "app")
                .to_closure()
                .unwrap_err();
            assert_eq!(
                (refusal.package.as_str(), refusal.action, &refusal.status),
                ("lib", action, &Status::Disputed)
            );
        }
        let graph = verify_package(&log, &waiver, "app");
        let closure = graph.to_closure().unwrap();
        assert_eq!(
            closure[0].output.unwrap(),
            compute_output(&action, keys[0].0)
        );
        assert_eq!(
            closure[0].waived_by,
            Some(parse_name(&format!("operator-{}", keys[0].0)))
        );

        let mut narrow_waiver = waiver.clone();
        narrow_waiver.waivers[0].packages = Some([parse_name("app")].into());
        assert_eq!(get_status(&log, &narrow_waiver, "lib"), Status::Disputed);

        let mut state = ClientState::default();
        state.record_graph(&graph);
        let verifier = create_verifier(&log, &Policy::default(), &state, create_query("app"));
        let graph = verifier
            .verify_bundle(&assemble_bundle(&log, &verifier))
            .unwrap();
        assert!(
            graph.to_closure().is_err(),
            "a waived result is not remembered as accepted"
        );
    }
}

#[test]
fn inconclusive_and_failed_actions_cannot_be_waived() {
    for publish in [publish_pair, publish_v1_pair] {
        let (mut log, [lib, _]) = publish(3, DrawPolicy::DEFAULT);
        let action = log.schedule_recipe(&lib);
        let mut failing_log = log.clone();
        let mut differing_log = log.clone();
        for key in 0..3 {
            differing_log.add_record(KeyIndex(key), action, Some(key));
            // The one dissenter may be a colluder.
            log.add_record(KeyIndex(key), action, Some(key.min(1)));
            failing_log.add_record(KeyIndex(key), action, None);
        }
        // From version 3 on, three outputs prove a dispute, which waits for the serial level.
        let mut differing_status = Status::Disputed;
        if lib.get_format() == hearth_core::Format::V1 {
            log.fix_provisional(action, OperatorId(0), 0);
            differing_log.fix_provisional(action, OperatorId(0), 0);
            differing_status = Status::Inconclusive;
        }
        for (log, status) in [
            (&log, Status::Inconclusive),
            (&differing_log, differing_status),
        ] {
            assert_eq!(get_status(log, &create_waiver(0), "lib"), status);
            let dependency = parse_name("lib");
            assert_eq!(
                get_status(log, &create_waiver(0), "app"),
                Status::Blocked { dependency }
            );
        }
        assert_eq!(
            get_status(&failing_log, &create_waiver(0), "lib"),
            Status::Failed
        );
    }
}

#[test]
fn a_policy_can_require_more_checkpoint_signatures() {
    let (log, _) = build_pair(4);
    let cosigner = NoteSigner::new("witness.test", [5; 32]);
    let policy = parse_policy(&format!(
        "[checkpoint]\ncosigners = [\"{}\"]",
        cosigner.get_key(KeyType::Cosignature)
    ));
    let verifier = create_verifier(&log, &policy, &ClientState::default(), create_query("app"));
    let mut bundle = assemble_bundle(&log, &verifier);
    assert!(matches!(
        verifier.verify_bundle(&bundle),
        Err(EvidenceError::TooFewSignatures { count: 0, .. })
    ));
    bundle
        .checkpoint
        .signatures
        .push(cosigner.cosign(&bundle.checkpoint.checkpoint.to_string(), 1));
    verifier.verify_bundle(&bundle).unwrap();

    let policy = parse_policy("[checkpoint]\nmin_replicas = 4");
    let verifier = create_verifier(&log, &policy, &ClientState::default(), create_query("app"));
    assert!(matches!(
        verifier.verify_bundle(&bundle),
        Err(EvidenceError::TooFewSignatures { count: 3, .. })
    ));
}

#[test]
fn policy_files_default_to_the_draw_rule_and_name_their_errors() {
    assert_eq!(parse_policy(""), Policy::default());
    assert_eq!(
        parse_policy("base = \"three\""),
        Policy::get_builtin("three").unwrap()
    );
    assert_eq!(
        parse_policy("base = \"three\"\n[draw]\nmax_forgery_risk = 1e-7"),
        Policy::default()
    );
    let key = format_root_key(0);
    let weak_key = NoteKey {
        name: "weak".into(),
        key_type: KeyType::Cosignature,
        public_key: [0; 32],
    };
    let cases = [
        (
            format!("[checkpoint]\ncosigners = [\"{weak_key}\"]"),
            1,
            "not a valid Ed25519 public key",
        ),
        ("base = \"none\"".to_owned(), 1, "at least one [[rules]]"),
        ("version = 2".to_owned(), 1, "policy version 2"),
        (
            "\n[draw]\nmax_forgery_risk = nan".to_owned(),
            2,
            "max_forgery_risk must be",
        ),
        (
            "[draw]\ntreshold = 3".to_owned(),
            2,
            "unknown field `treshold`",
        ),
        (
            "\n\n[checkpoint]\nmin_cosigners = 1".to_owned(),
            3,
            "lists 0 distinct keys",
        ),
        (
            "[[waivers]]\nroot_key = \"ab\"".to_owned(),
            2,
            "64 hexadecimal digits",
        ),
        (
            format!("\n[[rules]]\nname = \"a\"\nthreshold = 2\nroot_keys = [{key}]"),
            2,
            "threshold 2 must be",
        ),
        (
            format!(
                "[[rules]]\nname = \"a\"\nthreshold = 2\nroot_keys = [{key}, {}]",
                key.to_uppercase()
            ),
            1,
            "twice",
        ),
    ];
    for (text, expected_line, expected_message) in cases {
        let file = hearth_io::TomlFile::new(
            "policy.toml".as_ref(),
            &format!("\u{feff}{}", text.replace('\n', "\r\n")),
        );
        let diagnostic = file.parse::<Policy>().unwrap_err();
        assert!(
            diagnostic.message.contains(expected_message),
            "{diagnostic}"
        );
        assert_eq!(
            diagnostic.position.unwrap().0,
            expected_line,
            "{diagnostic}"
        );
    }
}
