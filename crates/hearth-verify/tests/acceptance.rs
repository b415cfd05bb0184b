//! The draw, the risk model and the judge, against the published table and a naive reference.

use hearth_core::{
    ActionId, BlobId, BlobRef, Content, DrawPolicy, Format, Level, OperatorId, Outcome, OutputName,
    Seed,
};
use hearth_verify::{
    DrawRule, DrawTable, Judge, Passage, Verdict, Vote, compute_forgery_risk, count_colluders,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const DEFAULT: DrawPolicy = DrawPolicy::DEFAULT;
const THREE: DrawPolicy = DrawPolicy::THREE;
/// This format derives a threshold from the whole risk.
const V1: Format = Format::V1;
const FORMATS: [Format; 3] = [V1, Format::V2, Format::V3];
const SEED: Seed = Seed([7; 32]);

fn create_action(number: u32) -> ActionId {
    ActionId(blake3::hash(&number.to_le_bytes()).into())
}

fn create_output(tag: u8) -> BlobRef {
    BlobRef {
        id: BlobId([tag; 32]),
        size: 1,
    }
}

fn create_vote(operator: OperatorId, tag: Option<u8>) -> Vote {
    let outcome = match tag {
        Some(tag) => Outcome::Success {
            outputs: create_output(tag).into(),
        },
        None => Outcome::Failure {
            log: create_output(0),
        },
    };
    Vote {
        operator,
        level: Level::Base,
        outcome,
    }
}

fn create_votes(operators: &[OperatorId], tag: Option<u8>) -> Vec<Vote> {
    Vec::from_iter(operators.iter().map(|&operator| create_vote(operator, tag)))
}

fn judge_votes(judge: Judge<'_>, votes: &[Vote]) -> Verdict {
    judge.judge_output(votes, Level::Base, OutputName::get_default())
}

fn list_operators(range: std::ops::Range<u32>) -> Vec<OperatorId> {
    range.map(OperatorId).collect()
}

#[test]
fn risk_matches_the_published_table() {
    for (threshold, expected) in [(3, "2.5e-3"), (5, "4.3e-5"), (7, "6.4e-7"), (8, "7.4e-8")] {
        assert_eq!(
            format!("{:.1e}", compute_forgery_risk(&[1; 400], 40, threshold)),
            expected
        );
    }
    assert_eq!(DrawRule::new(vec![1; 20], &DEFAULT, V1).threshold(), 3);
    assert_eq!(DrawRule::new(vec![1; 400], &DEFAULT, V1).threshold(), 8);
    assert_eq!(DrawRule::new(vec![1; 400], &THREE, V1).threshold(), 3);
}

#[test]
fn colluder_count_rounds_up_without_representation_error() {
    assert_eq!(count_colluders(100, 0.07), 7);
    assert_eq!(count_colluders(101, 0.1), 11);
    assert_eq!(count_colluders(3, 1e-9), 1);
    assert_eq!(count_colluders(3, 0.0), 0);
}

/// Replicas of different versions and architectures must derive these same values.
#[test]
fn draw_and_risk_match_golden_vectors() {
    let weights: Vec<u32> = (0..400).map(|index| index % 9).collect();
    let rule = DrawRule::new(weights, &DEFAULT, V1);
    let order: Vec<u32> = rule
        .draw(&SEED, &ActionId([9; 32]))
        .take(6)
        .map(|id| id.0)
        .collect();
    assert_eq!(
        (order, rule.threshold(), rule.forgery_risk().to_bits()),
        (vec![277, 50, 155, 98, 272, 329], 12, 4499256848388547193)
    );
}

/// The share of `trial_count` real draws in which `colluders` alone pass.
fn measure_forgery_rate(rule: &DrawRule, colluders: &[OperatorId], trial_count: u32) -> f64 {
    let is_forged = |&trial: &u32| {
        let judge = rule.create_judge(SEED, create_action(trial));
        judge.check_vouchers(colluders.iter().copied()).is_some()
    };
    (0..trial_count).filter(is_forged).count() as f64 / f64::from(trial_count)
}

#[test]
fn risk_matches_monte_carlo_runs_of_the_real_draw() {
    let trial_count = 100_000;
    let get_deviation = |risk: f64| (risk / f64::from(trial_count)).sqrt();

    let equal = DrawRule::new(vec![1; 400], &THREE, V1);
    let rate = measure_forgery_rate(&equal, &list_operators(0..40), trial_count);
    let risk = equal.forgery_risk();
    assert!(
        (rate - risk).abs() < 4.0 * get_deviation(risk),
        "rate {rate}, risk {risk}"
    );

    let uneven = DrawRule::new((0..100).map(|index| 1 + index / 12).collect(), &THREE, V1);
    let rate = measure_forgery_rate(&uneven, &list_operators(90..100), trial_count);
    let risk = uneven.forgery_risk();
    assert!(
        rate < risk + 4.0 * get_deviation(risk),
        "rate {rate} exceeds the bound {risk}"
    );
    assert!(
        rate > risk / 2.0,
        "the bound {risk} is loose for rate {rate}"
    );
}

#[test]
fn first_drawn_operator_is_proportional_to_weight() {
    let table = DrawTable::new(vec![1, 0, 3, 6]);
    let mut counts = [0.0f64; 4];
    for trial in 0..20_000 {
        counts[table.draw(&SEED, &create_action(trial)).next().unwrap().0 as usize] += 1.0;
    }
    for (count, expected) in counts.into_iter().zip([2_000.0f64, 0.0, 6_000.0, 12_000.0]) {
        assert!(
            (count - expected).abs() <= 4.0 * expected.sqrt(),
            "{counts:?}"
        );
    }
}

#[test]
fn many_votes_of_one_operator_count_once() {
    for format in FORMATS {
        let rule = DrawRule::new(vec![1; 4], &DEFAULT, format);
        let judge = rule.create_judge(SEED, create_action(0));
        let mut votes = create_votes(&[OperatorId(0); 1_000], Some(1));
        votes.extend(create_votes(&[OperatorId(1), OperatorId(77)], Some(1)));
        assert_eq!(judge_votes(judge, &votes), Verdict::Pending);
        votes.extend(create_votes(&[OperatorId(2)], Some(1)));
        assert!(matches!(
            judge_votes(judge, &votes),
            Verdict::Accepted { .. }
        ));
    }
}

#[test]
fn a_later_vote_does_not_replace_the_first() {
    for format in FORMATS {
        let rule = DrawRule::new(vec![1; 4], &DEFAULT, format);
        let mut votes = create_votes(&[OperatorId(0)], Some(2));
        votes.extend(create_votes(&list_operators(0..3), Some(1)));
        assert_eq!(
            judge_votes(rule.create_judge(SEED, create_action(0)), &votes),
            Verdict::Pending
        );
    }
}

#[test]
fn colluders_who_answer_first_and_unasked_prove_nothing() {
    for format in FORMATS {
        let rule = DrawRule::new(vec![1; 400], &DEFAULT, format);
        let colluders = list_operators(0..40);
        for number in 0..1_000 {
            let action = create_action(number);
            let judge = rule.create_judge(SEED, action);
            let distinct_outputs = colluders
                .iter()
                .map(|&operator| create_vote(operator, Some(operator.0 as u8)));
            assert_eq!(
                judge_votes(judge, &distinct_outputs.collect::<Vec<_>>()),
                Verdict::Pending
            );
            assert_eq!(
                judge_votes(judge, &create_votes(&colluders, None)),
                Verdict::Pending
            );
            let mut votes = create_votes(&colluders, Some(66));
            assert_eq!(judge_votes(judge, &votes), Verdict::Pending);

            let honest: Vec<_> = rule
                .draw(&SEED, &action)
                .filter(|id| id.0 >= 40)
                .take(30)
                .collect();
            votes.extend(create_votes(&honest, Some(1)));
            let verdict = judge_votes(judge, &votes);
            assert!(
                matches!(verdict, Verdict::Accepted { content, .. } if content == Content::Blob(create_output(1)))
            );
        }
    }
}

#[test]
fn disputes_failures_and_inconclusive_actions_are_distinguished() {
    let judge_outputs = |outputs: &[Option<u8>]| {
        let rule = DrawRule::new(vec![1; outputs.len()], &DEFAULT, V1);
        let votes: Vec<_> = (0..)
            .zip(outputs)
            .map(|(id, &tag)| create_vote(OperatorId(id), tag))
            .collect();
        judge_votes(rule.create_judge(SEED, create_action(0)), &votes)
    };
    assert_eq!(
        judge_outputs(&[Some(1), Some(2), Some(3)]),
        Verdict::Inconclusive
    );
    assert_eq!(
        judge_outputs(&[Some(1), Some(1), Some(2), Some(2)]),
        Verdict::Inconclusive
    );
    assert_eq!(
        judge_outputs(&[Some(1), Some(2), Some(3), Some(4)]),
        Verdict::Disputed
    );
    assert_eq!(judge_outputs(&[None, None, None, Some(1)]), Verdict::Failed);
    let verdict = judge_outputs(&[None, None, None, Some(1), Some(1), Some(1)]);
    assert!(matches!(verdict, Verdict::Accepted { .. }));
}

#[test]
fn count_clause_of_a_later_roster_uses_the_larger_colluder_count() {
    for format in FORMATS {
        let old_rule = DrawRule::new(vec![1; 50], &DEFAULT, format);
        let later_rule = DrawRule::new([vec![0; 50], vec![1; 10]].concat(), &DEFAULT, format);
        let judge = old_rule.create_judge(SEED, create_action(0));
        assert_eq!(judge.check_vouchers(list_operators(50..60)), None);
        let judge = judge.with_later_rule(&later_rule);
        assert_eq!(judge.check_vouchers(list_operators(50..55)), None);
        assert_eq!(
            judge.check_vouchers(list_operators(50..56)),
            Some(Passage::LaterCount)
        );
        // Vouchers of the two rosters do not add up.
        assert_eq!(judge.check_vouchers(list_operators(47..53)), None);
    }
}

/// The exact forgery probability for one colluder set, by enumerating all orders.
fn enumerate_risk(remaining: &[(u32, bool)], missing_half_points: i64) -> f64 {
    if missing_half_points <= 0 {
        return 1.0;
    }
    let total: u32 = remaining.iter().map(|&(weight, _)| weight).sum();
    let get_branch_risk = |index: usize| {
        let mut rest = remaining.to_vec();
        let (weight, is_colluder) = rest.remove(index);
        let missing = missing_half_points + if is_colluder { -2 } else { 1 };
        f64::from(weight) / f64::from(total) * enumerate_risk(&rest, missing)
    };
    (0..remaining.len()).map(get_branch_risk).sum()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn draw_is_a_permutation_of_the_weighted_operators(
        weights in prop::collection::vec(prop_oneof![0u32..3, any::<u32>()], 0..80),
        number: u32,
    ) {
        let table = DrawTable::new(weights.clone());
        let mut order: Vec<_> = table.draw(&SEED, &create_action(number)).collect();
        order.sort();
        let expected: Vec<_> =
            (0..).zip(&weights).filter(|(_, weight)| **weight > 0).map(|(id, _)| OperatorId(id)).collect();
        prop_assert_eq!(order, expected);
    }

    #[test]
    fn risk_bounds_every_colluder_set(
        operators in prop::collection::vec((1u32..50, any::<bool>()), 1..7),
        threshold in 1u32..4,
    ) {
        let weights: Vec<_> = operators.iter().map(|&(weight, _)| weight).collect();
        let colluder_count = operators.iter().filter(|&&(_, is_colluder)| is_colluder).count();
        let bound = compute_forgery_risk(&weights, colluder_count, threshold);
        prop_assert!(enumerate_risk(&operators, 2 * i64::from(threshold)) <= bound + 1e-12);
    }

    #[test]
    fn threshold_is_the_smallest_within_the_risk(weights in prop::collection::vec(1u32..9, 1..300)) {
        let rule = DrawRule::new(weights.clone(), &DEFAULT, V1);
        let get_risk = |threshold| compute_forgery_risk(&weights, rule.colluder_count(), threshold);
        prop_assert!(get_risk(rule.threshold()) <= 1e-7);
        prop_assert!(rule.threshold() == 3 || get_risk(rule.threshold() - 1) > 1e-7);
    }

    #[test]
    fn rule_matches_a_full_walk(vouches in prop::collection::vec(prop::bool::weighted(0.3), 60), number: u32) {
        let rule = DrawRule::new(vec![1; 60], &DrawPolicy { max_colluding_fraction: 0.4, ..THREE }, V1);
        let action = create_action(number);
        let mut score = 0.0;
        let passes_walk = rule.draw(&SEED, &action).any(|operator| {
            score += if vouches[operator.0 as usize] { 1.0 } else { -0.5 };
            score >= 3.0
        });
        let vouchers: Vec<_> = (0..60).filter(|&id| vouches[id as usize]).map(OperatorId).collect();
        let passage = rule.create_judge(SEED, action).check_vouchers(vouchers.clone());
        prop_assert_eq!(passage.is_some(), passes_walk || vouchers.len() > 24);
    }

    #[test]
    fn acceptance_is_monotone_in_the_records(
        records in prop::collection::vec((0u32..40, prop::option::weighted(0.8, 0u8..3)), 0..80),
        number: u32,
    ) {
        let votes: Vec<_> = records
            .iter()
            .map(|&(id, tag)| create_vote(OperatorId(id), tag))
            .collect();
        for format in FORMATS {
            let rule = DrawRule::new((0..40).map(|id| id % 5).collect(), &DEFAULT, format);
            let judge = rule.create_judge(SEED, create_action(number));
            let mut was_accepted = false;
            for length in 0..=votes.len() {
                let is_accepted = matches!(judge_votes(judge, &votes[..length]), Verdict::Accepted { .. });
                prop_assert!(is_accepted || !was_accepted);
                was_accepted = is_accepted;
            }
        }
    }
}

#[test]
fn each_roster_that_counts_repeated_runs_is_predicted_from_its_size() {
    for (max_colluding_fraction, min_operators) in [(0.0, 1), (0.1, 3), (0.1, 9), (0.3, 2)] {
        let policy = DrawPolicy {
            max_colluding_fraction,
            min_operators,
            ..DrawPolicy::DEFAULT
        };
        for count in 1..50 {
            let rule = DrawRule::new(vec![1; count], &policy, hearth_core::Format::V3);
            let mut versions = 0..=hearth_core::LATEST_RULES_VERSION;
            let counts_repeats =
                versions.any(|each| rule.clone().with_version(each).counts_repeated_runs());
            assert!(!counts_repeats || DrawRule::may_count_repeated_runs(count, &policy));
        }
    }
}
