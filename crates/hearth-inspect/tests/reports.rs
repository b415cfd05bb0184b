//! Explanations and advisories on a network where the draw decides.

use hearth_core::{ActionId, DrawPolicy, KeyIndex, OperatorName};
use hearth_evidence::Snapshot;
use hearth_evidence::fixture::{TestLog, compute_output, create_recipe, get_channel, parse_name};
use hearth_inspect::{Answer, LogCheck, explain_output, list_findings};
use hearth_verify::{ClientState, Detail, Passage, Policy, Query, VerifiedGraph, Verifier};

/// A scheduled action of 400 operators, and the first 40 keys of its draw.
fn schedule_action() -> (TestLog, ActionId, Vec<KeyIndex>) {
    let mut log = TestLog::new(400, DrawPolicy::DEFAULT);
    let recipe = create_recipe("lib", &[]);
    log.publish_release(std::slice::from_ref(&recipe));
    let action = log.schedule_recipe(&recipe);
    let keys = log.list_drawn_keys(&action, 40);
    (log, action, keys)
}

fn verify_graph(log: &TestLog) -> VerifiedGraph {
    verify_with_rules(log, false)
}

fn verify_with_rules(log: &TestLog, needs_later_rules: bool) -> VerifiedGraph {
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    let query = Query {
        detail: Detail::Graph,
        needs_later_rules,
        ..Query::new(get_channel(), [parse_name("lib")])
    };
    let verifier = Verifier::new(
        log.genesis.clone(),
        Policy::default(),
        ClientState::default(),
        query,
    );
    let bundle = Snapshot::open(directory.path())
        .unwrap()
        .assemble_bundle(&verifier.create_request());
    verifier.verify_bundle(&bundle.unwrap()).unwrap()
}

fn get_name(key: KeyIndex) -> OperatorName {
    parse_name(&format!("operator-{}", key.0))
}

#[test]
fn explanation_walks_the_draw_up_to_the_threshold() {
    let (mut log, action, keys) = schedule_action();
    log.add_record(keys[0], action, None);
    log.add_record(keys[1], action, Some(6));
    log.add_record(keys[3], action, None);
    keys[3..20]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(0)));
    log.add_record(keys[4], action, Some(6));

    let graph = verify_graph(&log);
    let explanation = explain_output(&graph, &graph.packages[0], &graph.packages[0].outputs[0]);
    let draw = explanation.draw.unwrap();
    let steps: Vec<_> = draw
        .steps
        .iter()
        .map(|step| (step.answer, step.score))
        .collect();
    let expected = [
        (Answer::Failed, -0.5),
        (Answer::Differs, -1.0),
        (Answer::NoRecord, -1.5),
        (Answer::Agrees, -0.5),
    ];
    assert_eq!(steps[..4], expected);
    assert_eq!(
        (draw.passage, steps.len(), draw.best_score),
        (Some(Passage::Draw { prefix_length: 14 }), 14, 9.5)
    );
    // The odds start at 0.9 + 0.1, and a skip divides those by 10 and by 2.
    assert!((draw.steps[0].odds.unwrap() - 0.14).abs() < 1e-9);
    assert!(draw.steps[12].odds < draw.required_odds && draw.best_odds >= draw.required_odds);
    assert_eq!(draw.steps[1].operator, get_name(keys[1]));
    let outputs: Vec<_> = explanation
        .outputs
        .iter()
        .map(|group| (group.blob.unwrap(), group.operators.len()))
        .collect();
    assert_eq!(
        outputs,
        [
            (compute_output(&action, 0), 17),
            (compute_output(&action, 6), 1)
        ]
    );
    assert_eq!(
        (
            explanation.failures[0].operators.len(),
            explanation.ignored_record_count
        ),
        (2, 1)
    );
}

#[test]
fn findings_separate_noise_from_what_changes_the_verdict() {
    let (mut log, action, keys) = schedule_action();
    keys[..10]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(0)));
    let list_findings = |log: &TestLog| list_findings(&verify_graph(log), &LogCheck::default());
    assert_eq!(list_findings(&log), []);

    log.add_record(keys[10], action, Some(6));
    log.add_record(keys[0], action, Some(6));
    log.revoke_key(keys[9]);
    let finding = list_findings(&log).remove(0);
    assert_eq!(
        [
            finding.dissenters,
            finding.equivocators,
            finding.revoked_vouchers
        ],
        [10, 0, 9].map(|index| vec![get_name(keys[index])])
    );
    assert_eq!(
        (finding.is_contested, finding.depends_on_revoked_keys),
        (false, false)
    );

    log.revoke_key(keys[1]);
    keys[11..]
        .iter()
        .for_each(|&key| log.add_record(key, action, Some(6)));
    let finding = list_findings(&log).remove(0);
    assert_eq!(
        (finding.output, finding.voucher_count),
        (Some(compute_output(&action, 0)), 10)
    );
    assert_eq!(
        (finding.is_contested, finding.depends_on_revoked_keys),
        (true, true)
    );
}

#[test]
fn operators_of_a_later_roster_can_contest_an_output() {
    let mut log = TestLog::new(5, DrawPolicy::DEFAULT);
    let recipe = create_recipe("lib", &[]);
    log.publish_release(std::slice::from_ref(&recipe));
    let action = log.build_recipe(&recipe);
    log.admit_operators(3);
    for (index, expected) in [(5, false), (6, false), (7, true)] {
        log.add_record(KeyIndex(index), action, Some(6));
        let findings = list_findings(&verify_graph(&log), &LogCheck::default());
        assert_eq!(findings[0].is_contested, expected, "key {index}");
    }
}

#[test]
fn rules_of_later_rosters_are_available_before_a_bundle_shows_dissent() {
    let mut log = TestLog::new(5, DrawPolicy::DEFAULT);
    let recipe = create_recipe("lib", &[]);
    log.publish_release(std::slice::from_ref(&recipe));
    log.build_recipe(&recipe);
    log.admit_operators(3);
    let graph = verify_with_rules(&log, true);
    let later_rules = &graph.packages[0].draw.as_ref().unwrap().later_rules;
    assert_eq!(later_rules[0].table().operator_count(), 8);
}
