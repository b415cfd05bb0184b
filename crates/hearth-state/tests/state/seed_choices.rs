//! The forgery risk under a leader that chooses among seeds, and across changes of the charter.

use hearth_core::*;
use hearth_state::ActionStatus::Bound;
use hearth_state::Draw;
use hearth_state::fixture::create_replicas;

use crate::network::{Network, create_package};
use crate::seed_kinds::draw_each_kind;

pub(crate) fn create_network(operator_count: u32, replica_count: usize, version: u32) -> Network {
    let mut network = Network::new(operator_count);
    network.log.set_genesis_replicas(replica_count).unwrap();
    network.log.append(Entry::Rules(version)).unwrap();
    network.publish(&[create_package("library", 1, &[])]);
    network
}

pub(crate) fn get_draw(network: &Network, action: ActionId) -> Draw {
    let row = network.get_action(action);
    network.log.state.get_draw(&action, &row).unwrap()
}

/// Has the operators vouch in the order of the draw, and returns how many bind the action.
pub(crate) fn count_required_votes(network: &mut Network, action: ActionId) -> usize {
    let draw = get_draw(network, action);
    let index = draw.rule.draw(&draw.seed, &action).position(|id| {
        network.append_votes(action, Level::Base, id.0..id.0 + 1, |_| Some((1, 0)));
        network.get_action(action).status == Bound
    });
    index.unwrap() + 1
}

/// Returns the action, and the index of its `Schedule` entry.
pub(crate) fn append_unseeded_schedule(network: &mut Network, name: &str) -> (ActionId, u64) {
    let id = network.find_id(name);
    let log = &mut network.log;
    let index = log.state.get_size();
    let action = log.state.find_candidate(&id).unwrap().unwrap().action;
    let schedule = Schedule {
        actions: vec![(id, action)],
        ..Schedule::default()
    };
    log.append_schedule(schedule).unwrap();
    (action, index)
}

#[test]
fn a_leader_that_picks_the_best_of_all_seeds_stays_within_the_target_risk() {
    const RISK: f64 = 0.004;
    const SAMPLE_COUNT: u32 = 10_000;
    for (version, is_within_risk) in [(1, false), (LATEST_RULES_VERSION, true)] {
        let mut network = create_network(400, 5, version);
        let set_risk = |policy: &mut DrawPolicy| policy.max_forgery_risk = RISK;
        network.log.amend_target_policy(set_risk).unwrap();
        let [unanimous, majority, second] = draw_each_kind(&mut network, 2).map(|draw| draw.rule);
        let mut rules = [vec![majority; 10], vec![second; 10]].concat();
        rules.extend((version == LATEST_RULES_VERSION).then_some(unanimous));
        let action = ActionId([1; 32]);
        let is_forged = |sample_index: &u32| {
            (0..).zip(&rules).any(|(seed_index, rule): (u32, _)| {
                let seed = Seed(hash_in_domain("seed", &(sample_index, seed_index)));
                let colluders = rule.draw(&seed, &action).take(12).filter(|id| id.0 < 40);
                let judge = rule.create_judge(seed, action);
                judge.check_vouchers(colluders).is_some()
            })
        };
        let rate = (0..SAMPLE_COUNT).filter(is_forged).count() as f64 / f64::from(SAMPLE_COUNT);
        println!("version {version}: {rate}");
        assert_eq!(rate <= RISK, is_within_risk);
    }
}

#[test]
fn an_earlier_draw_keeps_its_rule() {
    let mut network = create_network(400, 5, 1);
    let action = network.schedule_package("library").unwrap();
    network
        .log
        .append(Entry::Rules(LATEST_RULES_VERSION))
        .unwrap();
    assert_eq!(count_required_votes(&mut network, action), 8);
}

#[test]
fn a_seed_of_other_replicas_than_the_schedule_had_needs_the_count_clause() {
    for (replica_count, expected) in [(5, 8), (4, 41)] {
        let mut network = create_network(400, 5, LATEST_RULES_VERSION);
        let (action, index) = append_unseeded_schedule(&mut network, "library");
        let log = &mut network.log;
        let mut replicas = create_replicas(replica_count);
        replicas[0].url += ":7400";
        log.append_amendment(CharterChange::Replicas(replicas))
            .unwrap();
        log.append_seed(index, Seed([1; 32])).unwrap();
        assert_eq!(count_required_votes(&mut network, action), expected);
    }
}

#[test]
fn no_change_of_the_target_policy_gives_colluders_a_second_chance() {
    let count_votes = |edit_policy: fn(&mut DrawPolicy)| {
        let mut network = create_network(400, 5, LATEST_RULES_VERSION);
        let action = network.schedule_package("library").unwrap();
        network.log.amend_target_policy(edit_policy).unwrap();
        count_required_votes(&mut network, action)
    };
    assert_eq!(count_votes(|each| each.max_colluding_fraction = 0.11), 45);
    assert_eq!(count_votes(|each| each.threshold = Some(9)), 41);
    assert_eq!(count_votes(|each| each.max_forgery_risk = 1e-8), 9);
    assert_eq!(count_votes(|each| each.min_operators = 4), 8);
}

#[test]
fn a_seed_after_the_rules_leaf_gives_an_earlier_schedule_no_second_draw() {
    for (seed_version, expected) in [(2, 9), (3, 41), (4, 41)] {
        let mut network = create_network(400, 5, 2);
        let (action, index) = append_unseeded_schedule(&mut network, "library");
        network.log.append(Entry::Rules(seed_version)).unwrap();
        network.log.append_seed(index, Seed([1; 32])).unwrap();
        network.log.append(Entry::Rules(4)).unwrap();
        assert_eq!(count_required_votes(&mut network, action), expected);
    }
}
