//! The rules of format 3, against enumeration: the odds rule and the dispute proof.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{
    ActionId, BlobId, BlobRef, DrawPolicy, Format, Level, OperatorId, Outcome, OutputName, Seed,
};
use hearth_verify::{ActionVotes, Decision, DrawRule, Passage, Verdict, Vote, Walk, format_odds};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const SEED: Seed = Seed([7; 32]);

fn create_action(number: u32) -> ActionId {
    ActionId(blake3::hash(&number.to_le_bytes()).into())
}

fn create_default_rule(weights: Vec<u32>) -> DrawRule {
    DrawRule::new(weights, &DrawPolicy::DEFAULT, Format::V3)
}

/// Returns a rule whose single draw has `risk`, and which nothing but the odds constrains.
fn create_lax_rule(weights: Vec<u32>, max_colluding_fraction: f64, risk: f64) -> DrawRule {
    let policy = DrawPolicy {
        max_colluding_fraction,
        max_forgery_risk: 2.0 * risk,
        min_operators: 1,
        threshold: None,
    };
    DrawRule::new(weights, &policy, Format::V3)
}

/// Returns every order of `remaining` with its probability.
fn list_orders(rule: &DrawRule, remaining: &[OperatorId]) -> Vec<(Vec<OperatorId>, f64)> {
    if remaining.is_empty() {
        return vec![(Vec::new(), 1.0)];
    }
    let get_weight = |operator: &OperatorId| f64::from(rule.table().get_weight(*operator));
    let total_weight: f64 = remaining.iter().map(get_weight).sum();
    let mut orders = Vec::new();
    for first in remaining {
        let others = Vec::from_iter(remaining.iter().copied().filter(|each| each != first));
        for (order, probability) in list_orders(rule, &others) {
            let probability = probability * get_weight(first) / total_weight;
            orders.push(([vec![*first], order].concat(), probability));
        }
    }
    orders
}

/// Returns the forgery probability of the worst colluders, whose scheduler sees the order and then
/// logs any subset of their votes. `is_silence_free` makes the rule unsound.
fn enumerate_risk(rule: &DrawRule, is_silence_free: bool) -> f64 {
    let operator_count = rule.table().operator_count() as u32;
    let masks = (0u32..1 << operator_count)
        .filter(|mask| mask.count_ones() as usize <= rule.colluder_count());
    let mut risks = BTreeMap::from_iter(masks.clone().map(|mask| (mask, 0.0)));
    let operators = Vec::from_iter((0..operator_count).map(OperatorId));
    for (order, probability) in list_orders(rule, &operators) {
        let passing_masks = Vec::from_iter(masks.clone().filter(|mask| {
            let mut walk: Walk = rule.start_walk();
            order.iter().any(|operator| {
                let is_voucher = mask >> operator.0 & 1 == 1;
                if is_voucher || !is_silence_free {
                    walk.add_operator(*operator, is_voucher);
                }
                walk.has_passed()
            })
        }));
        for (colluders, risk) in &mut risks {
            if passing_masks.iter().any(|mask| mask & !colluders == 0) {
                *risk += probability;
            }
        }
    }
    risks.into_values().fold(0.0, f64::max)
}

#[test]
fn no_colluders_and_no_scheduler_exceed_the_risk() {
    let mut max_ratio = 0.0f64;
    let mut max_control_ratio = 0.0f64;
    for weights in [
        [1, 1, 1, 1, 1, 1],
        [1, 2, 3, 5, 8, 13],
        [1, 1, 1, 20, 20, 20],
        [1, 1, 1, 1, 1, 100],
        [1, 100, 100, 100, 100, 100],
        [1, 1_000, 1_000_000, 1_000_000, u32::MAX, u32::MAX],
    ] {
        for fraction in [0.1, 0.3, 0.5] {
            for risk in [0.4, 0.2, 0.08, 0.02, 0.003] {
                let rule = create_lax_rule(weights.to_vec(), fraction, risk);
                let actual_risk = enumerate_risk(&rule, false);
                assert!(rule.forgery_risk() <= risk);
                assert!(
                    actual_risk <= rule.forgery_risk(),
                    "risk {actual_risk} for {rule:?}"
                );
                max_ratio = max_ratio.max(actual_risk / risk);
                max_control_ratio = max_control_ratio.max(enumerate_risk(&rule, true) / risk);
            }
        }
    }
    assert!(max_ratio > 0.8, "the bound is loose: ratio {max_ratio}");
    assert!(max_control_ratio > 2.0, "control ratio {max_control_ratio}");
}

#[test]
fn heavy_and_light_colluders_stay_within_the_risk_on_the_real_draw() {
    let risk = 0.02;
    let trial_count = 5_000;
    let rule = create_lax_rule(Vec::from_iter((0..100).map(|id| 1 + id / 5)), 0.1, risk);
    for first_colluder in [0, 45, 90] {
        let is_forged = |&trial: &u32| {
            let colluders = (first_colluder..first_colluder + 10).map(OperatorId);
            let judge = rule.create_judge(SEED, create_action(trial));
            judge.check_vouchers(colluders).is_some()
        };
        let rate = (0..trial_count).filter(is_forged).count() as f64 / f64::from(trial_count);
        assert!(rate > 0.0 && rate < risk, "rate {rate}");
    }
}

#[test]
fn the_format_and_the_policy_select_one_rule() {
    let describe_rule = |operator_count, policy, format| {
        let rule = DrawRule::new(vec![1; operator_count], &policy, format);
        (rule.to_string(), rule.quorum_size())
    };
    let default = DrawPolicy::DEFAULT;
    let three = DrawPolicy::THREE;
    for (operator_count, policy, format, description, quorum_size) in [
        (400, default, Format::V1, "threshold 8", 8),
        (400, default, Format::V2, "threshold 9", 9),
        (400, default, Format::V3, "odds of 20,000,000 to 1", 8),
        (400, three, Format::V3, "threshold 3", 3),
        (30, default, Format::V3, "threshold 4", 4),
        (4, default, Format::V3, "threshold 3", 3),
        (0, default, Format::V3, "threshold 3", 3),
    ] {
        assert_eq!(
            describe_rule(operator_count, policy, format),
            (description.to_owned(), quorum_size)
        );
    }
    assert_eq!(
        [0.012, 0.52, 9.04, 86.4, 999.6, 123_456.0, 2e15].map(format_odds),
        ["1.2e-2", "0.5", "9.0", "86", "1,000", "123,456", "2.0e15"]
    );
}

/// The example of `docs/draw.md`. Replicas of different versions must derive these same values.
#[test]
fn passing_prefixes_match_golden_vectors() {
    let rule = create_default_rule(Vec::from_iter((0..400).map(|index| index % 9)));
    let action = ActionId([9; 32]);
    let find_passage = |step| {
        let vouchers = rule.draw(&SEED, &action).step_by(step).take(30);
        rule.create_judge(SEED, action).check_vouchers(vouchers)
    };
    let expected = [Some(8), Some(31), None];
    assert_eq!(
        [1, 2, 3].map(find_passage),
        expected.map(|length| length.map(|prefix_length| Passage::Draw { prefix_length }))
    );
}

/// Returns the votes in which operator `i` reports the `i`-th digit of `code` in base 4. The digit
/// 0 is no vote.
fn decode_votes(operator_count: u32, code: u32) -> (Vec<Vote>, Vec<u32>) {
    let values = Vec::from_iter((0..operator_count).map(|index| code >> (2 * index) & 3));
    let create_vote = |(id, &value): (u32, &u32)| {
        let id_bytes = [value as u8; 32];
        let outputs = BlobRef {
            id: BlobId(id_bytes),
            size: 1,
        }
        .into();
        (value > 0).then_some(Vote {
            operator: OperatorId(id),
            level: Level::Base,
            outcome: Outcome::Success { outputs },
        })
    };
    (
        Vec::from_iter((0..).zip(&values).filter_map(create_vote)),
        values,
    )
}

fn decide_votes(rule: &DrawRule, votes: &[Vote]) -> Decision {
    let action = create_action(0);
    rule.create_judge(SEED, action).decide_action(&ActionVotes {
        action,
        votes,
        bound_outputs: &BTreeMap::new(),
        unbound_outputs: &[OutputName::get_default().clone()],
        skips_serial: false,
        skips_repeats: true,
    })
}

#[test]
fn a_dispute_is_proved_only_if_honest_runs_differ_whoever_colludes() {
    for (operator_count, max_colluding_fraction) in
        [(3, 0.1), (4, 0.1), (5, 0.1), (6, 0.3), (7, 0.1)]
    {
        let policy = DrawPolicy {
            max_colluding_fraction,
            ..DrawPolicy::DEFAULT
        };
        let rule = DrawRule::new(vec![1; operator_count as usize], &policy, Format::V3);
        let judge = rule.create_judge(SEED, create_action(0));
        for code in 0..1 << (2 * operator_count) {
            let (votes, values) = decode_votes(operator_count, code);
            let is_proved = (0u32..1 << operator_count)
                .filter(|colluders| colluders.count_ones() as usize <= rule.colluder_count())
                .all(|colluders| {
                    let honest = (0..)
                        .zip(&values)
                        .filter(|(id, _)| colluders >> id & 1 == 0);
                    let honest_values = honest.map(|(_, value)| value).filter(|each| **each > 0);
                    BTreeSet::from_iter(honest_values).len() > 1
                });
            let is_disputed = judge.is_disputed(&votes, Level::Base, OutputName::get_default());
            let count_dissenters = |value| {
                values
                    .iter()
                    .filter(|each| ![0, value].contains(each))
                    .count()
            };
            let has_enough =
                (1..4).all(|value| count_dissenters(value) >= 3.min(operator_count as usize - 2));
            assert_eq!(is_disputed, is_proved && has_enough, "values {values:?}");
            match decide_votes(&rule, &votes) {
                Decision::Bind { passage, .. } => assert!(passage.is_some() && votes.len() >= 3),
                Decision::Build(level) => assert_eq!(level == Level::Serial, is_disputed),
                decision => assert!(
                    operator_count == 3 && !is_proved,
                    "{decision:?} for values {values:?}"
                ),
            }
        }
    }
}

#[test]
fn repeated_runs_of_three_operators_prove_a_dispute_exactly_if_honest_runs_differ() {
    let rule = DrawRule::new(vec![1; 3], &DrawPolicy::DEFAULT, Format::V3);
    let judge = rule.create_judge(SEED, create_action(0));
    let output = OutputName::get_default();
    for code in 0..1 << 12 {
        let [(votes, values), (repeats, repeated_values)] =
            [code >> 6, code].map(|code| decode_votes(3, code));
        let is_proved = (0..3).all(|colluder| {
            let runs = values
                .iter()
                .enumerate()
                .chain(repeated_values.iter().enumerate());
            let honest_runs = runs.filter(|(operator, value)| *operator != colluder && **value > 0);
            BTreeSet::from_iter(honest_runs.map(|(_, value)| value)).len() > 1
        });
        let judge = judge.with_repeats(&repeats);
        let is_disputed = judge.is_disputed(&votes, Level::Base, output);
        assert_eq!(
            is_disputed, is_proved,
            "{values:?}, then {repeated_values:?}"
        );
        let is_accepted = matches!(
            judge.judge_output(&votes, Level::Base, output),
            Verdict::Accepted { .. }
        );
        assert_eq!(is_accepted, values[0] > 0 && values == [values[0]; 3]);
    }
}

#[test]
fn a_format_2_dispute_still_needs_min_operators() {
    let (votes, _) = decode_votes(4, 0b01_01_10_10);
    let decide = |format| {
        let rule = DrawRule::new(vec![1; 4], &DrawPolicy::DEFAULT, format);
        decide_votes(&rule, &votes)
    };
    assert_eq!(decide(Format::V2), Decision::Inconclusive);
    assert_eq!(decide(Format::V3), Decision::Build(Level::Serial));
}

/// Returns the length of the passing prefix by the rule's definition in real numbers, for the
/// default policy.
fn find_reference_prefix(
    rule: &DrawRule,
    action: &ActionId,
    vouchers: &[OperatorId],
) -> Option<usize> {
    let mut total_weight: f64 = rule.table().weights().iter().copied().map(f64::from).sum();
    let mut suspect_count = rule.colluder_count() as f64;
    let mut first = 0.9;
    let mut second = 0.1;
    let mut score = 0.0f64;
    let mut best_score = 0.0f64;
    let index = rule.draw(&SEED, action).position(|operator| {
        let weight = f64::from(rule.table().get_weight(operator));
        let vote = f64::from(vouchers.contains(&operator));
        let gain = vote * total_weight / (weight * suspect_count.max(1.0));
        first *= 0.1 + 0.9 * gain;
        second *= 0.5 + 0.5 * gain;
        score += 1.5 * vote - 0.5;
        best_score = best_score.max(score);
        total_weight -= weight;
        suspect_count -= vote;
        best_score >= 3.0 && (first + second) * 5e-8 >= 1.0
    });
    index.map(|index| index + 1)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn the_judge_follows_the_definition_and_witnesses_pass_alone(
        operators in prop::collection::vec((0u32..8, 0.0..1.0), 150..200),
        voucher_share in 0.2..1.0,
        number: u32,
    ) {
        let weights = Vec::from_iter(operators.iter().map(|(exponent, _)| (1 << exponent) / 2));
        let (rule, action) = (create_default_rule(weights.clone()), create_action(number));
        let is_voucher = |operator: &OperatorId| operators[operator.0 as usize].1 < voucher_share;
        let order = Vec::from_iter(rule.draw(&SEED, &action));
        let vouchers = Vec::from_iter(order.iter().copied().filter(is_voucher));
        let judge = rule.create_judge(SEED, action);
        let passage = judge.check_vouchers(vouchers.clone());
        let Some(Passage::Draw { prefix_length }) = passage else {
            prop_assert_eq!(find_reference_prefix(&rule, &action, &vouchers), None);
            return Ok(());
        };
        prop_assert_eq!(find_reference_prefix(&rule, &action, &vouchers), Some(prefix_length));
        let witnesses = order[..prefix_length].iter().copied().filter(is_voucher);
        prop_assert_eq!(judge.check_vouchers(witnesses.clone()), passage);
        let superset = vouchers.iter().chain(order.iter().step_by(5)).copied();
        prop_assert!(matches!(judge.check_vouchers(superset), Some(Passage::Draw { .. })), "superset");
        // A mirror sends only the witnesses to a client with a laxer policy.
        let laxer = DrawPolicy { max_colluding_fraction: 0.05, max_forgery_risk: 1e-6, ..DrawPolicy::DEFAULT };
        for policy in [DrawPolicy::THREE, laxer] {
            let rule = DrawRule::new(weights.clone(), &policy, Format::V3);
            prop_assert!(rule.create_judge(SEED, action).check_vouchers(witnesses.clone()).is_some());
        }
    }
}

#[test]
#[expect(
    clippy::disallowed_methods,
    reason = "only a second thread can bound the time"
)]
fn the_largest_min_operators_gives_a_rule_without_a_walk_of_that_length() {
    let policy = DrawPolicy {
        min_operators: u32::MAX,
        ..DrawPolicy::DEFAULT
    };
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(DrawRule::new(vec![1; 4], &policy, Format::V3)));
    let rule = receiver
        .recv_timeout(std::time::Duration::from_secs(20))
        .unwrap();
    assert_eq!(
        (rule.threshold(), rule.get_required_odds()),
        (u32::MAX, None)
    );
}
