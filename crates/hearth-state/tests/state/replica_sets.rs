//! Enumerates the seeds that a leader can obtain for one draw while the replicas change. A dishonest
//! replica gives shares in every history, and an honest one, current or retired, in one.

use std::collections::BTreeSet;

use hearth_core::*;
use hearth_state::fixture::create_replicas;

use crate::network::Network;

/// The leader can split the honest replicas of one set too.
const HISTORIES_PER_SET: usize = 2;

/// The ids of each successive set of replicas. The founders' ids start at 1.
type Chain<'a> = &'a [&'a [u64]];

const FIVE: &[u64] = &[1, 2, 3, 4, 5];

/// Returns the share of the target's risk that the log gives one seed of each set of `chain`.
fn list_seed_risks(chain: Chain<'_>, version: u32) -> Vec<f64> {
    let mut log = Network::new(400).log;
    log.set_genesis_replicas(chain[0].len()).unwrap();
    log.append(Entry::Rules(version)).unwrap();
    let draw_risk = DrawPolicy::DEFAULT
        .to_single_draw(Format::LATEST)
        .max_forgery_risk;
    let mut risks = Vec::new();
    for ids in chain {
        let mut replicas = create_replicas(ids.len());
        for (replica, id) in replicas.iter_mut().zip(*ids) {
            replica.id = *id;
        }
        log.append_amendment(CharterChange::Replicas(replicas))
            .unwrap();
        let rule = log
            .state
            .get_registry()
            .get_latest_rule(&Platform::get_host());
        risks.push(1.0 / rule.get_required_odds().unwrap() / draw_risk);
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
    seed_risks: &[f64],
    honest_ids: &[u64],
    signer_counts: &mut [usize],
) -> f64 {
    let Some((id, remaining_ids)) = honest_ids.split_first() else {
        let compute_risk = |(history_index, signer_count): (usize, &usize)| {
            let set_index = history_index / HISTORIES_PER_SET;
            let majority = chain[set_index].len() / 2 + 1;
            count_subsets(*signer_count, majority) as f64 * seed_risks[set_index]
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
fn compute_max_risk(chain: Chain<'_>, version: u32) -> f64 {
    let seed_risks = list_seed_risks(chain, version);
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
        max_risk = maximize_risk(chain, &seed_risks, &honest_ids, &mut signer_counts).max(max_risk);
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
        let risk = compute_max_risk(chain, LATEST_RULES_VERSION);
        assert!(risk <= 1.0, "{chain:?} has {risk} times the target's risk");
        let control = compute_max_risk(chain, 2);
        assert!(
            (control - version_2_risk).abs() < 1e-9,
            "{chain:?}: {control}"
        );
    }
}

#[test]
fn the_risks_of_any_number_of_sets_add_up_to_less_than_the_target() {
    let ids = Vec::from_iter((1..=300).map(|id| [id]));
    let chain = Vec::from_iter(ids.iter().map(|set| &set[..]));
    let total_risk: f64 = list_seed_risks(&chain, LATEST_RULES_VERSION).iter().sum();
    assert!((0.999..1.0).contains(&total_risk), "{total_risk}");
}
