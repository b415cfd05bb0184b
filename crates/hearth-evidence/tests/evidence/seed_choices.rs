//! What clients accept from a log that divides the risk among a leader's seeds.

use hearth_core::{CharterChange, Entry, LATEST_RULES_VERSION};
use hearth_evidence::fixture::{create_replica, derive_key};

use crate::policies::parse_policy;
use crate::stages::publish_recipes;
use crate::*;

fn schedule_library() -> (TestLog, Recipe, hearth_core::ActionId) {
    schedule_with(LATEST_RULES_VERSION, false)
}

fn schedule_with(version: u32, has_all_shares: bool) -> (TestLog, Recipe, hearth_core::ActionId) {
    let recipe = create_recipe("library", &[]);
    let mut log = publish_recipes(400, std::slice::from_ref(&recipe));
    log.append_entry(&Entry::Rules(version));
    log.has_all_shares = has_all_shares;
    let action = log.schedule_recipe(&recipe);
    (log, recipe, action)
}

#[test]
fn eight_votes_that_pass_the_default_policy_are_not_accepted_without_a_binding() {
    let (mut log, _, action) = schedule_library();
    for (vote_count, key) in (1..).zip(log.list_drawn_keys(&action, 9)) {
        log.add_record(key, action, Some(0));
        let is_accepted = is_accepted(&log, &Policy::default(), "library");
        assert_eq!(is_accepted, vote_count == 9);
    }
}

#[test]
fn the_default_policy_accepts_the_proof_and_the_binding_of_the_count_clause() {
    let (mut log, recipe, _) = schedule_library();
    let mut services = log.charter.services.clone();
    services.target_policy.threshold = Some(3);
    log.amend_charter(&[derive_key("curator")], CharterChange::Services(services));
    log.build_recipe_with(&recipe, |level, _, operator| match level {
        Level::Base => operator.0,
        Level::Serial => 1000,
    });
    assert!(is_accepted(&log, &Policy::default(), "library"));
}

#[test]
fn a_stricter_policy_divides_its_own_risk_among_the_seeds() {
    let (mut log, recipe, _) = schedule_library();
    log.build_recipe(&recipe);
    let policy = parse_policy("[draw]\nmax_forgery_risk = 1e-8");
    let is_accepted = is_accepted(&log, &policy, "library");
    assert!(!is_accepted, "a risk of 1e-7 is accepted");
}

#[test]
fn a_stricter_policy_accepts_a_binding_once_later_votes_reach_its_own_odds() {
    let (mut log, recipe, action) = schedule_library();
    log.build_recipe(&recipe);
    log.add_record(log.list_drawn_keys(&action, 10)[9], action, Some(0));
    let policy = parse_policy("[draw]\nmax_forgery_risk = 1e-8");
    assert!(is_accepted(&log, &policy, "library"));
}

#[test]
fn a_stricter_policy_keeps_its_acceptance_of_an_earlier_draw() {
    let (mut log, recipe, _) = schedule_with(2, false);
    log.build_recipe(&recipe);
    log.append_entry(&Entry::Rules(LATEST_RULES_VERSION));
    let policy = parse_policy("[draw]\nmax_forgery_risk = 1e-8");
    assert!(is_accepted(&log, &policy, "library"));
}

#[test]
fn the_risk_of_a_fixed_threshold_covers_every_seed() {
    for has_all_shares in [false, true] {
        let (mut log, recipe, _) = schedule_with(LATEST_RULES_VERSION, has_all_shares);
        log.build_recipe(&recipe);
        let graph = verify_package(&log, &DrawPolicy::THREE.into(), "library");
        assert!(graph.packages[0].outputs[0].status.is_usable());
        let rule = &graph.packages[0].draw.as_ref().unwrap().rule;
        let seed_risk = hearth_verify::compute_forgery_risk(&[1; 400], 40, 3);
        assert_eq!(rule.forgery_risk(), 20.0 * seed_risk);
    }
}

#[test]
fn a_unanimous_seed_needs_eight_votes_and_nine_under_a_stricter_policy() {
    let (mut log, _, action) = schedule_with(LATEST_RULES_VERSION, true);
    let stricter = parse_policy("[draw]\nmax_forgery_risk = 1e-8");
    for (vote_count, key) in (1..).zip(log.list_drawn_keys(&action, 9)) {
        log.add_record(key, action, Some(0));
        assert_eq!(
            is_accepted(&log, &Policy::default(), "library"),
            vote_count >= 8
        );
        assert_eq!(is_accepted(&log, &stricter, "library"), vote_count == 9);
    }
}

#[test]
fn the_default_policy_accepts_every_binding_after_a_change_of_the_replicas() {
    let recipe = create_recipe("library", &[]);
    let mut log = publish_recipes(400, std::slice::from_ref(&recipe));
    log.append_entry(&Entry::Rules(LATEST_RULES_VERSION));
    let signers = [1, 2, 3].map(|id| derive_key(&format!("replica-{id}")));
    log.amend_charter(
        &signers,
        CharterChange::Replicas((2..=6).map(create_replica).collect()),
    );
    let action = log.schedule_recipe(&recipe);
    for (vote_count, key) in (1..).zip(log.list_drawn_keys(&action, 10)) {
        log.add_record(key, action, Some(0));
        assert_eq!(
            is_accepted(&log, &Policy::default(), "library"),
            vote_count == 10
        );
    }
}

#[test]
#[should_panic(expected = "BelowPolicy")]
fn a_fixed_threshold_above_the_quorum_is_reached() {
    let (mut log, recipe, _) = schedule_library();
    log.build_recipe(&recipe);
    let status = get_status(&log, &parse_policy("[draw]\nthreshold = 12"), "library");
    assert!(status.is_usable(), "{status:?}");
}
