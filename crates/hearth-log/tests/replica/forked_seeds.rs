//! The seeds that a leader can obtain by showing different histories to different replicas.

use std::collections::BTreeSet;

use hearth_core::*;
use hearth_log::*;

use crate::support::*;

const ALL_REPLICAS: &[u32] = &[0, 1, 2, 3, 4];
/// The number of `Schedule` entries that list action 0.
const ATTEMPT_COUNT: u32 = 40;

fn create_network() -> Network {
    Network::new(&[1, 2, 3, 4, 5].map(|port| format!("http://127.0.0.1:{port}")))
}

/// Returns the leaf index, or `None` after a rejection.
fn apply_operation(machine: &mut LogMachine<impl LogStore>, operation: Operation) -> Option<u64> {
    let network = *machine.get_state().get_network();
    assert!(verify_operations(&network, std::slice::from_ref(&operation))[0]);
    Some(machine.apply_operation(&operation).unwrap().ok()?.index)
}

fn create_common_prefix<S: LogStore>(network: &Network, version: u32, store: S) -> LogMachine<S> {
    let mut machine = LogMachine::open(&network.genesis, store).unwrap();
    apply_operation(&mut machine, Operation::Rules(version)).unwrap();
    for submission in network.create_setup_with_packages(4, ATTEMPT_COUNT) {
        apply_operation(&mut machine, Operation::Submit(submission)).unwrap();
    }
    machine
}

fn create_seed(network: &Network, machine: &LogMachine<impl LogStore>, index: u64) -> Operation {
    create_seed_by(network, machine, index, &[0, 1, 2])
}

fn create_seed_by(
    network: &Network,
    machine: &LogMachine<impl LogStore>,
    index: u64,
    replica_ids: &[u32],
) -> Operation {
    network.create_seed(
        index,
        machine.get_pending_seeds()[&index].input,
        replica_ids,
    )
}

fn get_seed(machine: &LogMachine<impl LogStore>) -> Option<Seed> {
    let action = machine.get_state().get_action(&get_action(0)).unwrap()?;
    action.seed.map(|(_, seed)| seed)
}

/// Replica 0 leads. Replicas 1 and 2 apply every `Schedule` entry under `schedule_version`, and give
/// their shares under `share_version`. Replicas 3 and 4 stay at the common prefix, and then get one
/// of those entries at its index. Returns how many seeds of action 0 they admit.
fn count_admissible_seeds(schedule_version: u32, share_version: u32) -> usize {
    let network = create_network();
    let create_history =
        || create_common_prefix(&network, schedule_version, MemoryLogStore::default());
    let create_schedule = |action| Operation::Submit(network.create_schedule([0, action]));
    let mut first_history = create_history();
    let indexes: Vec<_> = (0..ATTEMPT_COUNT)
        .map(|action| apply_operation(&mut first_history, create_schedule(action)).unwrap())
        .collect();
    apply_operation(&mut first_history, Operation::Rules(share_version)).unwrap();

    let mut seeds = BTreeSet::new();
    for (action, index) in (0..).zip(indexes) {
        let mut second_history = create_history();
        for size in second_history.get_state().get_size()..index {
            let padding = network.create_delegation(0, 1_000 + size as u32);
            apply_operation(&mut second_history, Operation::Submit(padding)).unwrap();
        }
        let schedule_index = apply_operation(&mut second_history, create_schedule(action));
        assert_eq!(schedule_index, Some(index));
        apply_operation(
            &mut second_history,
            create_seed(&network, &first_history, index),
        );
        seeds.extend(get_seed(&second_history));
    }
    seeds.len()
}

#[test]
fn one_majority_gives_an_action_one_seed_in_all_histories() {
    assert_eq!(
        count_admissible_seeds(LATEST_RULES_VERSION, LATEST_RULES_VERSION),
        1
    );
    assert_eq!(count_admissible_seeds(2, 2), ATTEMPT_COUNT as usize);
}

#[test]
fn a_share_for_an_earlier_schedule_is_invalid_in_a_history_without_the_rules_leaf() {
    for version in [2, 3] {
        assert_eq!(count_admissible_seeds(version, LATEST_RULES_VERSION), 0);
    }
}

#[test]
fn the_rules_version_at_the_schedule_decides_the_risk_across_a_restart() {
    for (schedule_version, seed_version, expected_divisor) in [
        (2, 3, f64::INFINITY),
        (3, 3, 12.5),
        (2, 4, f64::INFINITY),
        (3, 4, f64::INFINITY),
        (4, 4, 20.0),
    ] {
        let network = create_network();
        let directory = tempfile::tempdir().unwrap();
        let open_store = || DiskLogStore::open(directory.path()).unwrap();
        let mut machine = create_common_prefix(&network, schedule_version, open_store());
        let schedule = Operation::Submit(network.create_schedule([0]));
        let index = apply_operation(&mut machine, schedule).unwrap();
        let first_seed = create_seed(&network, &machine, index);
        apply_operation(&mut machine, Operation::Rules(seed_version)).unwrap();
        let delegation = Operation::Submit(network.create_delegation(0, 1_000));
        apply_operation(&mut machine, delegation).unwrap();
        let pending_seeds = machine.get_pending_seeds().clone();
        machine.save().sync(1).unwrap();
        drop(machine);

        let mut machine = LogMachine::open(&network.genesis, open_store()).unwrap();
        assert_eq!(*machine.get_pending_seeds(), pending_seeds);
        if schedule_version < 4 {
            let unanimous_seed = create_seed_by(&network, &machine, index, ALL_REPLICAS);
            assert_eq!(apply_operation(&mut machine, unanimous_seed), None);
        }
        let seed = create_seed(&network, &machine, index);
        let is_first_seed_admitted = apply_operation(&mut machine, first_seed).is_some();
        assert_eq!(is_first_seed_admitted, schedule_version == seed_version);
        apply_operation(&mut machine, seed).unwrap();
        let divisor = get_seed(&machine).unwrap().get_risk_divisor().unwrap();
        assert_eq!(divisor.to_f64(), expected_divisor);
    }
}

#[test]
fn a_seed_has_the_shares_of_all_replicas_or_of_exactly_a_majority() {
    let cases = [
        (4, None, ALL_REPLICAS, Some(1.0)),
        (4, None, &[1, 3, 4], Some(20.0)),
        (4, None, &[0, 1, 2, 3], None),
        (4, None, &[0, 1, 2, 3, 3], None),
        (4, None, &[0, 1], None),
        (2, None, ALL_REPLICAS, None),
        (3, None, ALL_REPLICAS, None),
        (3, None, &[1, 3, 4], Some(12.5)),
        (4, Some(3), ALL_REPLICAS, None),
        (4, Some(3), &[0, 1, 2], Some(20.0)),
    ];
    for (version, threshold, replica_ids, expected_divisor) in cases {
        let network = create_network();
        let mut machine = create_common_prefix(&network, version, MemoryLogStore::default());
        let mut services = network.genesis.services.clone();
        services.target_policy.threshold = threshold;
        let amendment = Amendment {
            previous: network.genesis.compute_hash(),
            change: CharterChange::Services(services),
        };
        let signed = MultiSigned::new(&network.id, [&create_key("curator", 0)], amendment);
        apply_operation(
            &mut machine,
            Operation::Submit(Submission::Amendment(signed)),
        )
        .unwrap();
        let schedule = Operation::Submit(network.create_schedule([0]));
        let index = apply_operation(&mut machine, schedule).unwrap();
        let seed = create_seed_by(&network, &machine, index, replica_ids);
        apply_operation(&mut machine, seed);
        let divisor = get_seed(&machine).map(|seed| seed.get_risk_divisor().unwrap().to_f64());
        assert_eq!(
            divisor, expected_divisor,
            "{version} {threshold:?} {replica_ids:?}"
        );
    }
}

#[test]
fn a_share_for_one_set_of_replicas_is_invalid_in_a_history_with_an_amendment() {
    let network = create_network();
    let create_history = |submission| {
        let mut machine =
            create_common_prefix(&network, LATEST_RULES_VERSION, MemoryLogStore::default());
        apply_operation(&mut machine, Operation::Submit(submission)).unwrap();
        let schedule = Operation::Submit(network.create_schedule([0]));
        let index = apply_operation(&mut machine, schedule).unwrap();
        (machine, index)
    };
    let amendment = Amendment {
        previous: network.genesis.compute_hash(),
        change: CharterChange::Replicas(network.genesis.replicas[..3].to_vec()),
    };
    let keys = [0, 1, 2].map(|id| create_key("replica", id));
    let signed = MultiSigned::new(&network.id, &keys, amendment);
    let (mut amended, amended_index) = create_history(Submission::Amendment(signed));
    let (founders, index) = create_history(network.create_delegation(0, 1_000));
    assert_eq!(index, amended_index);
    let foreign_seed = create_seed(&network, &founders, index);
    assert_eq!(apply_operation(&mut amended, foreign_seed), None);
    let seed = create_seed(&network, &amended, index);
    apply_operation(&mut amended, seed).unwrap();
    let divisor = get_seed(&amended).unwrap().get_risk_divisor().unwrap();
    assert_eq!(divisor.to_f64(), 8.0);
}

#[test]
fn a_leader_cannot_choose_the_divisor_of_a_seed() {
    for (version, expected_divisor) in [(2, None), (3, Some(12.5)), (4, Some(20.0))] {
        let network = create_network();
        let mut machine = create_common_prefix(&network, version, MemoryLogStore::default());
        let schedule = Operation::Submit(network.create_schedule([0]));
        let index = apply_operation(&mut machine, schedule).unwrap();
        let Operation::Seed(mut proposal) = create_seed(&network, &machine, index) else {
            panic!("expected a seed");
        };
        proposal.entry.seed = proposal.entry.seed.with_risk_divisor(RiskDivisor::ONE);
        apply_operation(&mut machine, Operation::Seed(proposal));
        let divisor = get_seed(&machine).map(|seed| seed.get_risk_divisor().unwrap().to_f64());
        assert_eq!(divisor, expected_divisor);
    }
}

#[test]
fn the_monitor_refuses_an_altered_seed_and_a_seed_of_another_history() {
    let network = create_network();
    let list_leaves = |padding_key| {
        let mut machine =
            create_common_prefix(&network, LATEST_RULES_VERSION, MemoryLogStore::default());
        let padding = network.create_delegation(0, padding_key);
        apply_operation(&mut machine, Operation::Submit(padding)).unwrap();
        let schedule = Operation::Submit(network.create_schedule([0]));
        let index = apply_operation(&mut machine, schedule).unwrap();
        let seed = create_seed(&network, &machine, index);
        let seed_index = apply_operation(&mut machine, seed).unwrap();
        Vec::from_iter((0..=seed_index).map(|index| machine.get_store().read_leaf(index).unwrap()))
    };
    let mut prefix = list_leaves(1_000);
    let seed_leaf = prefix.pop().unwrap();
    let is_valid = |leaf: Vec<u8>| {
        let mut auditor = Auditor::new(&network.genesis, MemoryLogStore::default()).unwrap();
        auditor.replay_leaves(&prefix).unwrap();
        auditor.replay_leaves(&[leaf]).is_ok() && auditor.finish().is_ok()
    };
    assert!(is_valid(seed_leaf.clone()));
    assert!(!is_valid(list_leaves(1_001).pop().unwrap()));
    for offset in seed_leaf.len() - size_of::<Seed>()..seed_leaf.len() {
        let mut altered = seed_leaf.clone();
        altered[offset] ^= 1;
        assert!(!is_valid(altered), "byte {offset}");
    }
}

#[test]
fn the_monitor_names_a_later_version_of_the_rules() {
    let genesis = create_network().genesis;
    let entries = [
        Entry::Genesis(Box::new(genesis.clone())),
        Entry::Rules(LATEST_RULES_VERSION + 1),
    ];
    let mut auditor = Auditor::new(&genesis, MemoryLogStore::default()).unwrap();
    let result = auditor.replay_leaves(&entries.map(|entry| encode(&entry)));
    assert!(matches!(
        result,
        Err(AuditError::UnknownRules(UnknownRules { index: 1, .. }))
    ));
}
