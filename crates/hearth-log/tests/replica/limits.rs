//! What one publisher or operator can add to the state, without Raft.

use std::time::{Duration, Instant};

use hearth_api::log::AppendResult;
use hearth_core::*;
use hearth_log::{LogMachine, MemoryLogStore, Operation, RoundKind};

use crate::support::*;

/// A leader's state, with one release whose packages are not built.
struct Leader {
    network: Network,
    machine: LogMachine<MemoryLogStore>,
}

impl Leader {
    fn new() -> Self {
        let network = Network::new(&[1, 2, 3].map(|port| format!("http://127.0.0.1:{port}")));
        let machine = LogMachine::open(&network.genesis, MemoryLogStore::default()).unwrap();
        let mut leader = Self { network, machine };
        for submission in leader.network.create_setup_with_packages(4, 2) {
            leader.submit(submission).unwrap();
        }
        leader
    }

    fn submit(&mut self, submission: Submission) -> AppendResult {
        let operation = Operation::Submit(submission);
        self.machine
            .screen_operation(&operation)
            .unwrap()
            .unwrap_or_else(|| self.machine.apply_operation(&operation).unwrap())
    }

    /// Key 0 of `role` signs.
    fn amend_charter(&mut self, role: &str, change: CharterChange) -> AppendResult {
        let previous = self.machine.get_registry().get_charter().compute_hash();
        let signed = MultiSigned::new(
            &self.network.id,
            &[create_key(role, 0)],
            Amendment { previous, change },
        );
        self.submit(Submission::Amendment(signed))
    }

    fn set_publishers(
        &mut self,
        role: &str,
        channel: &ChannelName,
        indexes: &[u32],
    ) -> AppendResult {
        let keys = indexes
            .iter()
            .map(|index| create_key("publisher", *index).public_key())
            .collect();
        let channel = channel.clone();
        self.amend_charter(role, CharterChange::Publishers { channel, keys })
    }
}

#[test]
fn no_new_key_enters_a_domain_with_an_unfinished_release_of_a_former_channel() {
    for is_superseded in [false, true] {
        let mut leader = Leader::new();
        let side = "side".parse::<ChannelName>().unwrap();
        if is_superseded {
            leader
                .submit(leader.network.create_release(2, TrieLink::Empty))
                .unwrap();
        }
        leader.set_publishers("curator", &side, &[0]).unwrap();
        for (channel, joins) in [(side.clone(), Some(get_channel())), (get_channel(), None)] {
            leader
                .amend_charter("publisher", CharterChange::Domain { channel, joins })
                .unwrap();
        }
        let error = leader
            .set_publishers("publisher", &side, &[0, 1])
            .unwrap_err();
        assert!(error.to_string().contains("unfinished release"), "{error}");
        leader
            .set_publishers("publisher", &get_channel(), &[0, 1])
            .unwrap();
        leader.set_publishers("publisher", &side, &[0, 1]).unwrap();
    }
}

#[test]
fn only_the_curators_renew_the_amendments_of_a_channel() {
    let mut leader = Leader::new();
    let channel = get_channel();
    for index in 1..=128 {
        leader
            .set_publishers("publisher", &channel, &[0, index])
            .unwrap();
    }
    let error = leader
        .set_publishers("publisher", &channel, &[0, 1])
        .unwrap_err();
    assert!(error.to_string().contains("limit of 128"), "{error}");
    leader.set_publishers("publisher", &channel, &[0]).unwrap();
    let curators = leader.network.genesis.curators.clone();
    leader
        .amend_charter("curator", CharterChange::Curators(curators))
        .unwrap();
    leader
        .set_publishers("publisher", &channel, &[0, 1])
        .unwrap();
}

#[test]
fn no_subscription_exhausts_the_sequences() {
    let mut leader = Leader::new();
    let mut subscribe = |sequence| {
        let body = Subscription {
            operator: OperatorId(0),
            sequence,
            channels: Default::default(),
        };
        leader.submit(Submission::Subscription(
            leader.network.sign("operator", 0, body),
        ))
    };
    subscribe(u64::MAX).unwrap_err();
    subscribe(1 << 63).unwrap();
    let last_sequence = subscribe(1).unwrap_err().get_last_subscription_sequence();
    subscribe(last_sequence.unwrap() + 1).unwrap();
}

#[test]
fn many_yanks_are_applied_promptly_and_listed_in_log_order() {
    let mut leader = Leader::new();
    let mut expected = std::collections::BTreeMap::new();
    let started_at = Instant::now();
    for step in 0..12_000u32 {
        let version = step * 7 % 9_001;
        let is_yanked = step % 5 != 1;
        let body = Advisory {
            channel: get_channel(),
            package: "tool".parse().unwrap(),
            version: version.to_string(),
            is_yanked,
            issued_at_ms: step.into(),
            message: "x".repeat(200),
        };
        let submission = Submission::Advisory(leader.network.sign("publisher", 0, body));
        let index = leader.submit(submission).unwrap().index;
        expected.insert(version, is_yanked.then_some(index));
        assert!(
            started_at.elapsed() < Duration::from_secs(30),
            "at step {step}"
        );
    }
    let mut expected = Vec::from_iter(expected.into_values().flatten());
    expected.sort_unstable();
    let yanks = leader.machine.get_state().get_yanks(&get_channel());
    let mut indexes = Vec::from_iter(yanks.list_yanks().map(|(index, _)| index));
    indexes.sort_unstable();
    assert_eq!(indexes, expected);
}

#[test]
fn a_round_has_one_large_action_at_most_and_a_shared_round_has_none() {
    let network = Leader::new().network;
    let machine = LogMachine::open(&network.genesis, MemoryLogStore::default()).unwrap();
    let mut leader = Leader { network, machine };
    for submission in leader.network.create_setup_with_packages(128, 3) {
        leader.submit(submission).unwrap();
    }
    leader.submit(leader.network.create_schedule(0..3)).unwrap();
    for action in 0..2 {
        for index in 0..128 * 16 {
            let outcome = create_success(index);
            let record = leader.network.create_record(index / 16, action, outcome);
            leader.submit(record).unwrap();
        }
    }
    let [first, second, small] =
        [0, 1, 2].map(|action| leader.network.create_record(0, action, create_success(0)));
    let other = leader.network.create_delegation(0, 0);
    for (submissions, expected_counts) in [
        (vec![&small; 4_096], [4_096, 4_096]),
        (vec![&small, &other, &first], [2, 1]),
        (vec![&first, &first, &second, &first], [0, 2]),
        (vec![&first, &small, &first], [0, 1]),
    ] {
        let operations = Vec::from_iter(submissions.into_iter().cloned().map(Operation::Submit));
        let machine = &mut leader.machine;
        let counts = [RoundKind::Shared, RoundKind::Exclusive]
            .map(|kind| machine.prefetch_records(operations.iter(), kind).unwrap());
        assert_eq!(counts, expected_counts);
    }
}
