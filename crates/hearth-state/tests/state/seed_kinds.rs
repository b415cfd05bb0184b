//! Unanimous seeds, majorities' seeds and second draws.

use std::collections::BTreeMap;

use hearth_core::*;
use hearth_state::{ActionStatus, Draw, MemoryStore, State};
use hearth_verify::DrawRule;
use rand::prelude::*;

use crate::model::{PACKAGE_COUNT, append_random_votes, publish_change};
use crate::network::{Network, create_outputs, create_package};
use crate::seed_choices::{
    append_unseeded_schedule, count_required_votes, create_network, get_draw,
};

/// Publishes `version` of the packages `unanimous` and `majority`, which have no draw yet, and of
/// `second`, whose speculative action is refuted. The network has 400 operators.
fn refute_speculation(network: &mut Network, version: u32) {
    network.publish(&[
        create_package("input", version, &[]),
        create_package("second", version, &["input"]),
        create_package("unanimous", version, &[]),
        create_package("majority", version, &[]),
    ]);
    let input = network.schedule_package("input").unwrap();
    network.declare_outputs(input, create_outputs(1, 0));
    network.schedule_package("second").unwrap();
    network.append_votes(input, Level::Base, 0..41, |_| Some((2, 0)));
}

/// Returns a first draw with all shares, a first draw with a majority's, and a second draw.
pub(crate) fn draw_each_kind(network: &mut Network, version: u32) -> [Draw; 3] {
    refute_speculation(network, version);
    ["unanimous", "majority", "second"].map(|name| {
        let (action, index) = append_unseeded_schedule(network, name);
        let seed = Seed(hash_in_domain("test-seed", &index));
        network
            .log
            .append_seed_with(index, seed, name != "majority")
            .unwrap();
        get_draw(network, action)
    })
}

fn get_divisor(network: &Network, action: ActionId) -> f64 {
    network.get_action(action).risk_divisor.to_f64()
}

#[test]
fn each_kind_of_seed_has_its_own_odds() {
    let mut network = create_network(400, 5, LATEST_RULES_VERSION);
    let draws = draw_each_kind(&mut network, 1);
    let divisors = draws
        .each_ref()
        .map(|draw| get_divisor(&network, draw.action));
    assert_eq!(divisors, [1.0, 20.0, 100.0]);
    let vote_counts = draws.map(|draw| count_required_votes(&mut network, draw.action));
    assert_eq!(vote_counts, [8, 9, 10]);
}

#[test]
fn a_second_draw_sets_the_divisor_of_its_own_entry_across_a_restart() {
    for (is_partitioned, expected) in [(false, [100.0, 100.0]), (true, [1.0, 100.0])] {
        let mut network = create_network(400, 5, LATEST_RULES_VERSION);
        refute_speculation(&mut network, 1);
        let items = ["unanimous", "second"].map(|name| {
            let id = network.find_id(name);
            (
                id,
                network
                    .log
                    .state
                    .find_candidate(&id)
                    .unwrap()
                    .unwrap()
                    .action,
            )
        });
        let schedule = Schedule {
            actions: items.into(),
            ..Schedule::default()
        };
        let log = &mut network.log;
        let schedules = if is_partitioned {
            log.state.partition_schedule(schedule).into()
        } else {
            vec![schedule]
        };
        for schedule in schedules {
            log.append_schedule(schedule).unwrap();
        }
        let store: MemoryStore = std::mem::take(log.state.save());
        log.state = State::open(&log.genesis, store).unwrap();
        for (index, divisor) in log
            .state
            .list_unseeded_schedules()
            .unwrap()
            .into_iter()
            .zip(expected)
        {
            assert_eq!(
                log.state.admits_unanimous_seed(index).unwrap(),
                divisor == 1.0
            );
            log.append_seed(index, Seed([1; 32])).unwrap();
        }
        assert_eq!(
            items.map(|(_, action)| get_divisor(&network, action)),
            expected
        );
    }
}

/// Such a client treats the seed as opaque, and requires half of the risk from every draw.
#[test]
fn a_client_that_knows_no_divisor_accepts_the_bindings_and_dispute_proofs_of_each_kind() {
    let rule = DrawRule::new(vec![1; 400], &DrawPolicy::DEFAULT, Format::V3);
    let mut network = create_network(400, 5, LATEST_RULES_VERSION);
    for draw in draw_each_kind(&mut network, 1) {
        count_required_votes(&mut network, draw.action);
        let action = network.get_action(draw.action);
        let judge = rule.create_judge(draw.seed, draw.action);
        let passage = judge.check_outputs(&action.list_votes(), Level::Base, &action.bound_outputs);
        assert!(passage.is_some());
    }
    for draw in draw_each_kind(&mut network, 2) {
        let escalated = draw.rule.draw(&draw.seed, &draw.action).find(|id| {
            network.append_votes(draw.action, Level::Base, id.0..id.0 + 1, |id| {
                Some((id, id))
            });
            network.get_action(draw.action).status == ActionStatus::Building(Level::Serial)
        });
        assert!(escalated.is_some());
        let votes = network.get_action(draw.action).list_votes();
        assert!(votes.len() < rule.count_threshold());
        let judge = rule.create_judge(draw.seed, draw.action);
        assert!(judge.is_disputed(&votes, Level::Base, OutputName::get_default()));
    }
}

/// Returns the share of a build's risk in all seeds that the unseeded entry `index` admits.
fn compute_entry_risk(state: &State<MemoryStore>, index: u64) -> f64 {
    let compute_risk = |share_count| {
        0.5 / state
            .compute_seed_divisor(index, share_count)
            .unwrap()
            .to_f64()
    };
    let unanimous_count = u8::from(state.admits_unanimous_seed(index).unwrap());
    10.0 * compute_risk(3) + f64::from(unanimous_count) * compute_risk(5)
}

/// Two channels publish, revert and supersede releases, while a scheduler speculates and draws at random.
#[test]
fn no_derivation_pays_more_than_the_founders_share_of_the_risk() {
    const FIRST_DRAW_RISK: f64 = 0.75;
    const FOUNDERS_RISK: f64 = 0.8 + 1e-9;
    let channels = ["stable", "staging"].map(|name| name.parse::<ChannelName>().unwrap());
    let mut max_draw_count = 0;
    for seed in 0..40 {
        let mut network = create_network(10, 5, LATEST_RULES_VERSION);
        let mut random = StdRng::seed_from_u64(seed);
        let mut versions = [0; PACKAGE_COUNT];
        let mut actions = Vec::new();
        let mut payments = BTreeMap::<DerivationId, Vec<f64>>::new();
        for step in 0..300 {
            if step % 12 == 0 {
                let channel = channels.choose(&mut random).unwrap();
                publish_change(&mut network, &mut versions, channel, &mut random);
            }
            let state = &network.log.state;
            let index = state.get_size();
            let items = state.list_open_derivations().into_iter().filter_map(|id| {
                let candidate = state.find_candidate(&id).unwrap()?;
                random.random_bool(0.5).then_some((id, candidate.action))
            });
            let schedule = Schedule {
                actions: items.collect(),
                ..Schedule::default()
            };
            for event in network.log.append_schedule(schedule).unwrap() {
                if let hearth_state::Event::Scheduled(action) = event {
                    let payer = network.get_action(action).origin.unwrap().derivation;
                    let risk = compute_entry_risk(&network.log.state, index);
                    payments.entry(payer).or_default().push(risk);
                    actions.push(action);
                }
            }
            for index in network.log.state.list_unseeded_schedules().unwrap() {
                network
                    .log
                    .append_seed(index, Seed(random.random()))
                    .unwrap();
            }
            append_random_votes(&mut network, &actions, &mut random);
        }
        for risks in payments.values() {
            assert!(
                risks.iter().sum::<f64>() <= FOUNDERS_RISK,
                "seed {seed}: {risks:?}"
            );
            max_draw_count = max_draw_count.max(risks.len());
        }
    }
    // The control: if every draw were a first one, these histories would exceed the whole risk.
    assert!(max_draw_count as f64 * FIRST_DRAW_RISK > 1.0);
}
