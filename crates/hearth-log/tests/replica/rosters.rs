//! Changes of the roster, and the answers about a long history.

use std::time::Duration;

use hearth_api::log::{AppendResult, Rejection, STATE_PATH};
use hearth_core::*;
use hearth_log::*;

use crate::support::cluster::Cluster;
use crate::support::*;

const WEIGHT_CAP: WeightCap = WeightCap::Colluders {
    parts_per_million: 100_000,
};

fn create_operator(number: u32, weight: u32) -> Operator {
    Operator {
        name: format!("volunteer-{number}").parse().unwrap(),
        root_key: create_key("volunteer", number).public_key(),
        weights: (weight > 0)
            .then(|| (get_platform(), weight))
            .into_iter()
            .collect(),
    }
}

fn create_change(
    base: &Roster,
    admissions: impl IntoIterator<Item = Operator>,
    replacements: impl IntoIterator<Item = (u32, Operator)>,
) -> RosterChange {
    RosterChange {
        base_sequence: base.sequence,
        base_hash: base.hash,
        weight_cap: WEIGHT_CAP,
        admissions: admissions.into_iter().collect(),
        replacements: replacements
            .into_iter()
            .map(|(id, operator)| (OperatorId(id), operator))
            .collect(),
    }
}

fn sign_change(network: &Network, change: RosterChange) -> Submission {
    Submission::RosterChange(MultiSigned::new(
        &network.id,
        [&create_key("curator", 0)],
        change,
    ))
}

struct Log<S> {
    network: Network,
    machine: LogMachine<S>,
}

impl<S: LogStore> Log<S> {
    fn open(store: S) -> Self {
        let network = Network::new(&["http://127.0.0.1:1".to_owned()]);
        let machine = LogMachine::open(&network.genesis, store).unwrap();
        Self { network, machine }
    }

    fn get_roster(&self) -> Roster {
        self.machine.get_registry().get_roster().clone()
    }

    fn submit(&mut self, submission: Submission) -> AppendResult {
        self.machine
            .apply_operation(&Operation::Submit(submission))
            .unwrap()
    }

    fn submit_change(&mut self, change: RosterChange) -> AppendResult {
        self.submit(sign_change(&self.network, change))
    }

    fn list_leaves(&self) -> Vec<Vec<u8>> {
        let store = self.machine.get_store();
        Vec::from_iter((0..store.count_leaves()).map(|index| store.read_leaf(index).unwrap()))
    }
}

#[test]
fn pending_admissions_apply_in_any_order_and_take_about_200_bytes() {
    let mut log = Log::open(MemoryLogStore::default());
    let base = log.get_roster();
    for number in (0..400).rev() {
        let change = create_change(&base, [create_operator(number, 100 + number)], []);
        let index = log.submit_change(change).unwrap().index;
        assert!(log.machine.get_store().read_leaf(index).unwrap().len() < 240);
    }
    let overlapping = create_change(
        &base,
        [create_operator(7, 107), create_operator(400, 1)],
        [],
    );
    log.submit_change(overlapping).unwrap();
    let roster = log.get_roster();
    assert_eq!(roster.operators.len(), 401);
    assert_eq!(roster.operators[392], create_operator(7, 107));
}

#[test]
fn a_cancelled_admission_is_suspended_in_either_order() {
    for weights in [[5, 0], [0, 5]] {
        let mut log = Log::open(MemoryLogStore::default());
        let base = log.get_roster();
        // The second admission gives each change an effect.
        let admit = |weight, other| {
            let admissions = [create_operator(0, weight), create_operator(other, 1)];
            create_change(&base, admissions, [])
        };
        for weight in weights {
            log.submit_change(admit(weight, 1 + weight)).unwrap();
        }
        let roster = log.get_roster();
        assert_eq!(roster.operators[0], create_operator(0, 0), "{weights:?}");

        let reinstatement = create_change(&roster, [], [(0, create_operator(0, 5))]);
        log.submit_change(reinstatement).unwrap();
        let result = log.submit_change(admit(0, 9));
        assert!(matches!(result, Err(Rejection::Conflict(_))), "{result:?}");
    }
}

#[test]
fn two_admissions_with_different_weights_conflict_after_a_snapshot() {
    let mut log = Log::open(MemoryLogStore::default());
    let base = log.get_roster();
    let admit = |weight, other| {
        let admissions = [create_operator(0, weight), create_operator(other, 1)];
        create_change(&base, admissions, [])
    };
    log.submit_change(admit(5, 1)).unwrap();
    let reweighting = create_change(&log.get_roster(), [], [(1, create_operator(1, 3))]);
    log.submit_change(reweighting).unwrap();
    let roster = Roster::from_snapshot(&log.get_roster().to_snapshot()).unwrap();
    let history = RosterHistory::new(0, roster);
    let name = create_operator(0, 6).name;
    assert_eq!(
        history.check_change(&admit(6, 2)),
        Err(RosterError::StaleOperator(name))
    );
    assert!(history.check_change(&admit(0, 2)).is_ok());
    // The reweighting of operator 1 supersedes its admission.
    assert_eq!(
        history.check_change(&admit(5, 1)),
        Err(RosterError::NoEffect)
    );
}

#[test]
fn a_change_is_refused_if_it_would_undo_a_later_one() {
    let mut log = Log::open(MemoryLogStore::default());
    let admission = create_change(
        &log.get_roster(),
        (0..4).map(|number| create_operator(number, 1)),
        [],
    );
    log.submit_change(admission.clone()).unwrap();
    let base = log.get_roster();
    let replace = |id, weight| create_change(&base, [], [(id, create_operator(id, weight))]);
    log.submit_change(replace(0, 0)).unwrap();
    log.submit_change(replace(1, 5)).unwrap();
    log.submit_change(RosterChange {
        weight_cap: WeightCap::Mean,
        ..replace(2, 5)
    })
    .unwrap();
    let current = log.get_roster();
    let keep_cap = |change| RosterChange {
        weight_cap: WeightCap::Mean,
        ..change
    };
    let admit = |operator| keep_cap(create_change(&current, [operator], []));
    let valid = create_operator(9, 1);
    let first = &current.operators[0];
    let cases = [
        (keep_cap(replace(0, 9)), "has changed since"),
        (replace(3, 9), "weight cap has changed"),
        (keep_cap(admission), "already has everything"),
        (keep_cap(replace(4, 1)), "an id that the roster lacks"),
        (
            RosterChange {
                base_hash: base.hash,
                ..admit(valid.clone())
            },
            "does not hold",
        ),
        (
            RosterChange {
                base_sequence: 99,
                ..admit(valid.clone())
            },
            "does not hold",
        ),
        (
            admit(Operator {
                name: first.name.clone(),
                ..valid.clone()
            }),
            "two operators are named",
        ),
        (
            admit(Operator {
                root_key: first.root_key,
                ..valid.clone()
            }),
            "belongs to another operator",
        ),
        (
            admit(Operator {
                root_key: PublicKey([0; 32]),
                ..valid.clone()
            }),
            "not a valid Ed25519",
        ),
        (admit(create_operator(9, MAX_WEIGHT + 1)), "weight outside"),
    ];
    for (change, expected) in cases {
        let message = log.submit_change(change).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    let forged = MultiSigned::new(
        &log.network.id,
        [&create_key("curator", 7)],
        admit(valid.clone()),
    );
    assert!(matches!(
        log.submit(Submission::RosterChange(forged)),
        Err(Rejection::Unauthorized(_))
    ));
    let update = RosterUpdate {
        previous: current.hash,
        changes: [(OperatorId(4), valid)].into(),
    };
    let update = MultiSigned::new(&log.network.id, [&create_key("curator", 0)], update);
    assert!(matches!(
        log.submit(Submission::Roster(update)),
        Err(Rejection::Conflict(_))
    ));
    assert_eq!(log.get_roster(), current);
}

#[test]
fn operators_can_swap_names_in_one_change() {
    let mut log = Log::open(MemoryLogStore::default());
    let [first, second] = [0, 1].map(|number| create_operator(number, 1));
    log.submit_change(create_change(
        &log.get_roster(),
        [first.clone(), second.clone()],
        [],
    ))
    .unwrap();
    let replacements = [
        (
            0,
            Operator {
                name: second.name.clone(),
                ..first.clone()
            },
        ),
        (
            1,
            Operator {
                name: first.name.clone(),
                ..second.clone()
            },
        ),
    ];
    log.submit_change(create_change(&log.get_roster(), [], replacements))
        .unwrap();
    let ids = [first, second].map(|operator| log.get_roster().find_operator(&operator.name));
    assert_eq!(ids, [Some(OperatorId(1)), Some(OperatorId(0))]);
}

#[test]
fn four_thousand_operators_turn_over_five_times_across_a_restart_and_an_audit() {
    const BATCH_LENGTH: u32 = 400;
    let directory = tempfile::tempdir().unwrap();
    let mut log = Log::open(DiskLogStore::open(directory.path()).unwrap());
    for start in (0..24_000).step_by(BATCH_LENGTH as usize) {
        let numbers = start..start + BATCH_LENGTH;
        let retired = numbers
            .clone()
            .filter_map(|number| number.checked_sub(4_000));
        let change = create_change(
            log.machine.get_registry().get_roster(),
            numbers.map(|number| create_operator(number, 1 + number % 1_000)),
            retired.map(|number| (number, create_operator(number, 0))),
        );
        log.submit_change(change).unwrap();
    }
    let roster = log.get_roster();
    let weights = roster.get_weights(&get_platform());
    assert_eq!(weights.iter().filter(|weight| **weight > 0).count(), 4_000);
    assert!(roster.to_snapshot().len() < 1_500_000);
    let leaves = log.list_leaves();
    assert!(leaves.iter().any(|leaf| leaf.len() == MAX_ENTRY_BYTES));
    let mut auditor = Auditor::new(&log.network.genesis, MemoryLogStore::default()).unwrap();
    auditor.replay_leaves(&leaves).unwrap();
    auditor.finish().unwrap();
    log.machine.save().sync(1).unwrap();
    drop(log);
    assert_eq!(
        Log::open(DiskLogStore::open(directory.path()).unwrap()).get_roster(),
        roster
    );
}

#[test]
fn the_number_of_active_operators_is_limited() {
    let mut log = Log::open(MemoryLogStore::default());
    let mut admit = |numbers: std::ops::Range<u32>| {
        let operators = numbers.map(|number| create_operator(number, 1));
        log.submit_change(create_change(&Roster::default(), operators, []))
    };
    let limit = MAX_OPERATOR_COUNT as u32;
    for start in (0..limit).step_by(512) {
        admit(start..start + 512).unwrap();
    }
    let message = admit(limit..limit + 1).unwrap_err().to_string();
    assert!(message.contains("more than 16384 active"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_state_and_the_roster_do_not_grow_with_history_of_either_format() {
    let mut cluster = Cluster::start(1, Options::default()).await;
    let list_operators =
        |weight| (0..700).map(move |number| (number, create_operator(number, weight)));
    let mut expected = Roster::default();
    let mut state_sizes = Vec::new();
    // More than one page.
    for weight in 1..=90 {
        let changes = list_operators(weight).map(|(id, operator)| (OperatorId(id), operator));
        let update = RosterUpdate {
            previous: expected.hash,
            changes: changes.collect(),
        };
        expected = expected.apply_update(&update).unwrap();
        let update = MultiSigned::new(&cluster.network.id, [&create_key("curator", 0)], update);
        cluster.append_all(&[Submission::Roster(update)]).await;
    }
    assert_eq!(cluster.log.fetch_heads().await.unwrap().1, expected);
    for weight in 1..=20 {
        state_sizes.push(
            cluster
                .log
                .get(STATE_PATH, Duration::ZERO)
                .await
                .unwrap()
                .len(),
        );
        let change = create_change(&expected, [], list_operators(weight));
        cluster
            .append_all(&[sign_change(&cluster.network, change)])
            .await;
        let state = cluster.log.fetch_state().await.unwrap();
        let history = cluster.log.fetch_roster_history(&state).await.unwrap();
        expected = history.get_roster().clone();
        assert_eq!(expected.get_weights(&get_platform()), [weight; 700]);
        assert!(weight == 1 || history.get_sequences().count() <= 4);
    }
    assert_eq!(state_sizes, [52; 20]);
    cluster.stop().await;
}
