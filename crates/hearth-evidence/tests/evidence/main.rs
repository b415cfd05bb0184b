//! The writer, the assembler and the verifier together, on logs that the tests compose.

mod confirmation;
mod domains;
mod files;
mod follower;
mod history;
mod policies;
mod replacements;
mod rosters;
mod seed_choices;
mod sources;
mod stages;
mod tampering;

use hearth_core::{ActionId, Binding, Content, DrawPolicy, Level, Recipe, Seed};
use hearth_evidence::Snapshot;
use hearth_evidence::fixture::{TestLog, convert_to_v1, create_recipe, get_channel, parse_name};
use hearth_verify::{Bundle, ClientState, Policy, Query, Status, VerifiedGraph, Verifier};

fn create_query(package: &str) -> Query {
    Query::new(get_channel(), [parse_name(package)])
}

fn create_verifier(log: &TestLog, policy: &Policy, state: &ClientState, query: Query) -> Verifier {
    Verifier::new(log.genesis.clone(), policy.clone(), state.clone(), query)
}

/// The verifier of a new client that asks for `package` under the default policy.
fn create_default_verifier(log: &TestLog, package: &str) -> Verifier {
    create_verifier(
        log,
        &Policy::default(),
        &ClientState::default(),
        create_query(package),
    )
}

/// The bundle that a mirror of `log` returns to `verifier`.
fn assemble_bundle(log: &TestLog, verifier: &Verifier) -> Bundle {
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    Snapshot::open(directory.path())
        .unwrap()
        .assemble_bundle(&verifier.create_request())
        .unwrap()
}

/// What a new client learns about `package`.
fn verify_package(log: &TestLog, policy: &Policy, package: &str) -> VerifiedGraph {
    let verifier = create_verifier(log, policy, &ClientState::default(), create_query(package));
    verifier
        .verify_bundle(&assemble_bundle(log, &verifier))
        .unwrap()
}

fn get_status(log: &TestLog, policy: &Policy, package: &str) -> Status {
    verify_package(log, policy, package)
        .get_package(&parse_name(package))
        .unwrap()
        .status
        .clone()
}

fn is_accepted(log: &TestLog, policy: &Policy, package: &str) -> bool {
    matches!(get_status(log, policy, package), Status::Accepted { .. })
}

/// A log whose release holds `lib` and its dependent `app`. Nothing is scheduled.
fn publish_pair(operator_count: u32, target_policy: DrawPolicy) -> (TestLog, [Recipe; 2]) {
    let mut log = TestLog::new(operator_count, target_policy);
    let recipes = [create_recipe("lib", &[]), create_recipe("app", &["lib"])];
    log.publish_release(&recipes);
    (log, recipes)
}

/// [`publish_pair`] in format version 1.
fn publish_v1_pair(operator_count: u32, target_policy: DrawPolicy) -> (TestLog, [Recipe; 2]) {
    let mut log = TestLog::new(operator_count, target_policy);
    let recipes = [create_recipe("lib", &[]), create_recipe("app", &["lib"])].map(convert_to_v1);
    log.publish_release(&recipes);
    (log, recipes)
}

/// A binding of `out` that only a dishonest log would derive.
fn create_binding(action: ActionId, content: Content) -> Binding {
    Binding {
        action,
        seed: Seed([0; 32]),
        roster_sequence: 1,
        level: Level::Base,
        outputs: [(parse_name("out"), content)].into(),
        witnesses: Vec::new(),
    }
}

/// The same log with both packages accepted.
fn build_pair(operator_count: u32) -> (TestLog, [Recipe; 2]) {
    let (mut log, recipes) = publish_pair(operator_count, DrawPolicy::DEFAULT);
    for recipe in &recipes {
        log.build_recipe(recipe);
    }
    (log, recipes)
}
