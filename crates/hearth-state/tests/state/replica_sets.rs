//! Enumerates the seeds that a leader can obtain for one derivation while the replicas change. A dishonest
//! replica gives shares in every history, and an honest one, current or retired, in one.

use std::collections::BTreeSet;

use hearth_core::*;
use hearth_state::fixture::create_replicas;

use crate::seed_choices::create_network;
use crate::seed_kinds::draw_each_kind;

/// The leader can split the honest replicas of one set too.
const HISTORIES_PER_SET: usize = 2;

/// The ids of each successive set of replicas. The founders' ids start at 1.
type Chain<'a> = &'a [&'a [u64]];

const FIVE: &[u64] = &[1, 2, 3, 4, 5];

/// The share of the target's risk for one build that one seed of each kind carries.
#[derive(Debug, Clone, Copy)]
struct SeedRisks {
    unanimous: f64,
    majority: f64,
    second_draw: f64,
}

/// Returns the risks by which the log judges the draws of each set of `chain`.
fn list_seed_risks(chain: Chain<'_>, version: u32) -> Vec<SeedRisks> {
    let mut network = create_network(400, chain[0].len(), version);
    let mut risks = Vec::new();
    for (package_version, ids) in (0..).zip(chain) {
        let mut replicas = create_replicas(ids.len());
        for (replica, id) in replicas.iter_mut().zip(*ids) {
            replica.id = *id;
        }
        let change = CharterChange::Replicas(replicas);
        network.log.append_amendment(change).unwrap();
        let [unanimous, majority, second_draw] = draw_each_kind(&mut network, package_version)
            .map(|draw| draw.rule.get_required_odds().unwrap().recip())
            .map(|risk| risk / DrawPolicy::DEFAULT.max_forgery_risk);
        risks.push(SeedRisks {
            unanimous: if version == 2 { 0.0 } else { unanimous },
            // The only majority of one or two replicas gives the unanimous seed.
            majority: if version > 2 && ids.len() <= 2 {
                0.0
            } else {
                majority
            },
            second_draw,
        });
    }
    risks
}

fn count_subsets(element_count: usize, subset_size: usize) -> usize {
    (0..subset_size).fold(1, |count, index| {
        count * element_count.saturating_sub(index) / (index + 1)
    })
}

/// Returns the highest total risk over all assignments of `honest_ids` to histories.
/// `signer_counts` has the replicas that each history has already.
fn maximize_risk(
    chain: Chain<'_>,
    seed_risks: &[SeedRisks],
    honest_ids: &[u64],
    signer_counts: &mut [usize],
) -> f64 {
    let Some((id, remaining_ids)) = honest_ids.split_first() else {
        let compute_risk = |(history_index, signer_count): (usize, &usize)| {
            let set_index = history_index / HISTORIES_PER_SET;
            let majority = chain[set_index].len() / 2 + 1;
            let risks = seed_risks[set_index];
            let unanimous_count = count_subsets(*signer_count, chain[set_index].len());
            count_subsets(*signer_count, majority) as f64 * (risks.majority + risks.second_draw)
                + unanimous_count as f64 * risks.unanimous
        };
        return signer_counts.iter().enumerate().map(compute_risk).sum();
    };
    let mut max_risk = 0.0;
    for history_index in 0..signer_counts.len() {
        if chain[history_index / HISTORIES_PER_SET].contains(id) {
            signer_counts[history_index] += 1;
            max_risk = maximize_risk(chain, seed_risks, remaining_ids, signer_counts).max(max_risk);
            signer_counts[history_index] -= 1;
        }
    }
    max_risk
}

/// Returns the highest total risk, as a multiple of the target's, if no set has a dishonest majority.
fn compute_max_risk(chain: Chain<'_>, seed_risks: &[SeedRisks]) -> f64 {
    let ids = BTreeSet::from_iter(chain.concat());
    let mut max_risk = 0.0;
    for dishonest_mask in 0..1u32 << ids.len() {
        let is_dishonest = |id: &&u64| dishonest_mask >> (**id - 1) & 1 == 1;
        let count_dishonest = |set: &&[u64]| set.iter().filter(is_dishonest).count();
        if chain.iter().any(|set| count_dishonest(set) > set.len() / 2) {
            continue;
        }
        let honest_ids = Vec::from_iter(ids.iter().filter(|id| !is_dishonest(id)).copied());
        let mut signer_counts = Vec::from_iter(
            chain
                .iter()
                .flat_map(|set| [count_dishonest(set); HISTORIES_PER_SET]),
        );
        max_risk = maximize_risk(chain, seed_risks, &honest_ids, &mut signer_counts).max(max_risk);
    }
    max_risk
}

#[test]
fn all_histories_together_stay_within_the_target_risk() {
    // With each chain, its risk under version 2, which divides only by the number of majorities.
    let cases: [(Chain<'_>, f64); 11] = [
        (&[&[1, 2]], 1.0),
        (&[&[1, 2, 3]], 1.0),
        (&[&[1, 2, 3, 4]], 1.0),
        (&[FIVE], 1.0),
        (&[FIVE, &[1, 2, 3, 4, 6]], 1.1),
        (&[FIVE, &[1, 2, 3, 6, 7]], 1.4),
        (
            &[FIVE, &[1, 2, 3, 4, 6], &[1, 2, 3, 6, 7], &[1, 2, 6, 7, 8]],
            2.0,
        ),
        (
            &[&[1, 2, 3], &[1, 2, 4], &[1, 4, 5], &[1, 5, 6], &[1, 6, 7]],
            3.0,
        ),
        (&[&[1], &[1, 2, 3], FIVE], 43.0 / 30.0),
        (&[FIVE, &[1, 2, 3]], 1.1),
        (&[&[1], &[2], &[3], &[4], &[5], &[6]], 6.0),
    ];
    for (chain, version_2_risk) in cases {
        let risk = compute_max_risk(chain, &list_seed_risks(chain, LATEST_RULES_VERSION));
        assert!(risk <= 1.0, "{chain:?} has {risk} times the target's risk");
        let control = compute_max_risk(chain, &list_seed_risks(chain, 2));
        assert!(
            (control - version_2_risk).abs() < 1e-9,
            "{chain:?}: {control}"
        );
    }
}

#[test]
fn the_enumeration_refutes_rules_that_charge_less() {
    let chain: Chain<'_> = &[FIVE, &[1, 2, 6, 7, 8]];
    let [founders, successors] = list_seed_risks(chain, LATEST_RULES_VERSION)[..] else {
        panic!("expected two sets");
    };
    assert!(compute_max_risk(chain, &[founders, successors]) <= 1.0);
    let undivided_unanimous = SeedRisks {
        unanimous: founders.unanimous,
        ..successors
    };
    let only_first_draws = SeedRisks {
        unanimous: 2.0 * founders.unanimous,
        second_draw: founders.majority,
        ..founders
    };
    for control in [
        [founders, undivided_unanimous],
        [only_first_draws, successors],
    ] {
        assert!(compute_max_risk(chain, &control) > 1.0, "{control:?}");
    }
}

#[test]
fn the_risks_of_any_number_of_sets_add_up_to_less_than_the_target() {
    let ids = Vec::from_iter((1..=300).map(|id| [id, id + 1, id + 2]));
    let chain = Vec::from_iter(ids.iter().map(|set| &set[..]));
    let total_risk: f64 = list_seed_risks(&chain, LATEST_RULES_VERSION)
        .iter()
        .map(|risks| risks.unanimous + 3.0 * (risks.majority + risks.second_draw))
        .sum();
    assert!((0.999..1.0).contains(&total_risk), "{total_risk}");
}
