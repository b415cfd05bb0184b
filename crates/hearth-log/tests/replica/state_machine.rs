//! Admission rules, vote statuses, bindings and the monitor, without Raft.

use hearth_api::log::{AppendResult, Rejection};
use hearth_core::*;
use hearth_log::*;
use hearth_verify::{DrawRule, Verdict};

use crate::support::*;

struct Log<S = MemoryLogStore> {
    network: Network,
    machine: LogMachine<S>,
}

fn create_network() -> Network {
    Network::new(&[1, 2, 3].map(|port| format!("http://127.0.0.1:{port}")))
}

impl Log {
    /// Actions 0 to 9 are scheduled and have no seed yet.
    fn new(operator_count: u32) -> Self {
        Log::with_store(operator_count, MemoryLogStore::default())
    }

    /// The log has no release, so it still replays entries of older formats.
    fn without_release(operator_count: u32) -> Self {
        let network = create_network();
        let mut log = Self {
            machine: LogMachine::open(&network.genesis, MemoryLogStore::default()).unwrap(),
            network,
        };
        for submission in log.network.create_registry(operator_count) {
            log.submit(|_| submission).unwrap();
        }
        log
    }
}

impl<S: LogStore> Log<S> {
    fn with_store(operator_count: u32, store: S) -> Self {
        let network = create_network();
        let mut log = Self {
            machine: LogMachine::open(&network.genesis, store).unwrap(),
            network,
        };
        for submission in log.network.create_setup_with_packages(operator_count, 11) {
            log.submit(|_| submission).unwrap();
        }
        log.submit(|network| network.create_schedule(0..10))
            .unwrap();
        log
    }

    fn apply(&mut self, operation: Operation) -> AppendResult {
        if verify_operations(&self.network.id, std::slice::from_ref(&operation))[0] {
            self.machine.apply_operation(&operation).unwrap()
        } else {
            Err(Rejection::InvalidSignature)
        }
    }

    fn submit(&mut self, create: impl FnOnce(&Network) -> Submission) -> AppendResult {
        self.apply(Operation::Submit(create(&self.network)))
    }

    fn create_seed(&self, replica_ids: &[u32]) -> Operation {
        let (index, pending) = self.machine.get_pending_seeds().first_key_value().unwrap();
        self.network.create_seed(*index, pending.input, replica_ids)
    }

    fn append_seed(&mut self) -> Seed {
        let index = self.apply(self.create_seed(&[0, 2])).unwrap().index;
        let Entry::Seed(entry) = self.machine.read_entry(index).unwrap() else {
            panic!("expected a seed")
        };
        entry.seed
    }

    fn append_record(&mut self, builder: u32, action: u32, outcome: Outcome) -> VoteStatus {
        let index = self
            .submit(|network| network.create_record(builder, action, outcome))
            .unwrap()
            .index;
        let Entry::Record(logged) = self.machine.read_entry(index).unwrap() else {
            panic!("expected a record")
        };
        logged.vote_status
    }

    fn list_leaves(&self) -> Vec<Vec<u8>> {
        let store = self.machine.get_store();
        (0..store.count_leaves())
            .map(|index| store.read_leaf(index).unwrap())
            .collect()
    }

    fn list_bindings(&self) -> Vec<Binding> {
        let entries = self
            .list_leaves()
            .into_iter()
            .map(|leaf| decode(&leaf).unwrap());
        entries
            .filter_map(|entry| {
                if let Entry::Binding(binding) = entry {
                    Some(binding)
                } else {
                    None
                }
            })
            .collect()
    }

    fn get_verdict(&self, action: u32) -> Verdict {
        self.machine
            .read_action(get_action(action), self.machine.get_store().count_leaves())
            .unwrap()
            .1
            .unwrap()
    }

    /// Every kind of vote status, a dissenter on each side of a binding, and a release.
    fn append_history(&mut self) {
        self.append_seed();
        self.append_record(3, 0, create_success(1));
        (0..3).for_each(|builder| _ = self.append_record(builder, 0, create_success(0)));
        self.append_record(
            2,
            0,
            Outcome::Failure {
                log: create_blob(5),
            },
        );
        self.submit(|network| network.create_revocation(1, 1))
            .unwrap();
        self.append_record(1, 0, create_success(2));
        self.submit(|network| network.create_release(2, TrieLink::Empty))
            .unwrap();
    }
}

#[test]
fn many_keys_of_one_operator_vouch_once_and_are_limited() {
    let mut log = Log::new(4);
    log.append_seed();
    assert_eq!(
        log.append_record(
            0,
            0,
            Outcome::Failure {
                log: create_blob(1)
            }
        ),
        VoteStatus::FirstFailure
    );
    assert_eq!(
        log.append_record(
            0,
            0,
            Outcome::Failure {
                log: create_blob(2)
            }
        ),
        VoteStatus::Repeated
    );
    for builder in 101..100 + MAX_RECORDS_PER_OPERATOR as u32 {
        log.submit(|network| network.create_delegation(0, builder))
            .unwrap();
        assert_eq!(
            log.append_record(
                builder,
                0,
                Outcome::Failure {
                    log: create_blob(1)
                }
            ),
            VoteStatus::Repeated
        );
        log.append_record(builder, 1, create_success(0));
    }
    assert_eq!(
        log.append_record(0, 0, create_success(0)),
        VoteStatus::Vouches
    );
    assert!(matches!(
        log.submit(|network| network.create_record(0, 0, create_success(1))),
        Err(Rejection::Invalid(_))
    ));
    assert_eq!(
        (log.get_verdict(1), log.list_bindings()),
        (Verdict::Pending, Vec::new())
    );
}

#[test]
fn revocation_keeps_earlier_votes_and_ends_later_ones() {
    let mut log = Log::new(4);
    log.append_seed();
    log.append_record(0, 0, create_success(0));
    assert!(matches!(
        log.submit(|network| network.create_revocation(1, 0)),
        Err(Rejection::Invalid(_))
    ));
    log.submit(|network| network.create_revocation(0, 0))
        .unwrap();
    assert_eq!(
        log.append_record(0, 1, create_success(0)),
        VoteStatus::RevokedKey
    );
    assert!(matches!(
        log.submit(|network| network.create_delegation(1, 0)),
        Err(Rejection::Invalid(_))
    ));
    for (builder, action) in [(1, 0), (2, 0), (1, 1), (2, 1)] {
        log.append_record(builder, action, create_success(0));
    }
    assert!(matches!(log.get_verdict(0), Verdict::Accepted { .. }));
    assert_eq!(log.get_verdict(1), Verdict::Pending);
}

#[test]
fn a_binding_needs_the_drawn_operators_and_lists_only_them() {
    let mut log = Log::new(100);
    let seed = log.append_seed();
    let rule = DrawRule::new(
        vec![1; 100],
        &DrawPolicy::DEFAULT,
        hearth_core::Format::LATEST,
    );
    let order: Vec<u32> = rule
        .draw(&seed, &get_action(0))
        .map(|operator| operator.0)
        .collect();
    order[90..]
        .iter()
        .for_each(|builder| _ = log.append_record(*builder, 0, create_success(1)));
    log.append_record(order[50], 0, create_success(0));
    let drawn = &order[..rule.quorum_size() as usize];
    for builder in drawn {
        assert_eq!(log.list_bindings(), []);
        log.append_record(*builder, 0, create_success(0));
    }
    log.append_record(order[60], 0, create_success(0));
    let [binding] = &log.list_bindings()[..] else {
        panic!("expected one binding")
    };
    assert_eq!(
        (binding.outputs["out"], binding.seed),
        (Content::Blob(create_blob(0)), seed)
    );
    assert_eq!(
        binding
            .witnesses
            .iter()
            .map(|witness| witness.key_index.0)
            .collect::<Vec<_>>(),
        drawn
    );
}

#[test]
fn records_before_the_seed_are_judged_with_it_and_no_policy_withdraws_acceptance() {
    let mut log = Log::new(4);
    (0..3).for_each(|builder| _ = log.append_record(builder, 4, create_success(0)));
    assert_eq!(log.get_verdict(4), Verdict::Pending);
    log.append_seed();
    let accepted = log.get_verdict(4);
    assert!(matches!(accepted, Verdict::Accepted { .. }));
    let mut services = log.network.genesis.services.clone();
    services.target_policy.min_operators = 4;
    let amendment = Amendment {
        previous: log.network.genesis.compute_hash(),
        change: CharterChange::Services(services),
    };
    let mut amend = |role| {
        log.submit(|network| {
            Submission::Amendment(MultiSigned::new(
                &network.id,
                [&create_key(role, 0)],
                amendment.clone(),
            ))
        })
    };
    assert!(matches!(
        amend("scheduler"),
        Err(Rejection::Unauthorized(_))
    ));
    amend("curator").unwrap();
    (0..3).for_each(|builder| _ = log.append_record(builder, 5, create_success(0)));
    assert_eq!(
        (log.get_verdict(4), log.get_verdict(5)),
        (accepted, Verdict::Pending)
    );
}

#[test]
fn a_schedule_gets_one_seed_from_exactly_a_majority() {
    let mut log = Log::new(4);
    for replica_ids in [&[0][..], &[0, 1, 2], &[1, 1]] {
        assert!(matches!(
            log.apply(log.create_seed(replica_ids)),
            Err(Rejection::Invalid(_))
        ));
    }
    let Operation::Seed(mut chosen) = log.create_seed(&[0, 1]) else {
        unreachable!()
    };
    let other_input = log
        .network
        .create_seed(chosen.entry.schedule_index, [0; 32], &[0, 1]);
    assert!(matches!(log.apply(other_input), Err(Rejection::Invalid(_))));
    chosen.entry.seed.0[0] ^= 1;
    assert_eq!(
        log.apply(Operation::Seed(chosen)),
        Err(Rejection::InvalidSignature)
    );
    let second = log.create_seed(&[1, 2]);
    let seed = log.append_seed();
    assert!(log.apply(second).unwrap().is_duplicate);
    log.submit(|network| network.create_schedule([3, 1]))
        .unwrap();
    assert!(log.machine.get_pending_seeds().is_empty());
    log.submit(|network| network.create_schedule([3, 10]))
        .unwrap();
    assert_ne!(log.append_seed(), seed);
    (0..3).for_each(|builder| _ = log.append_record(builder, 3, create_success(0)));
    assert_eq!(log.list_bindings()[0].seed, seed);
}

#[test]
fn releases_are_sequential_and_complete() {
    let mut log = Log::new(1);
    let recipe = create_object(create_recipe("zlib", create_blob(0)));
    let create_node = |link| {
        Object::Node(TrieNode {
            children: [link, TrieLink::Empty],
        })
    };
    let id = recipe.compute_id();
    let node = create_node(TrieLink::Package(recipe.compute_id()));
    let root = TrieLink::Node(node.compute_id());
    for objects in [
        vec![node.clone(), recipe.clone()],
        vec![recipe.clone(), create_node(TrieLink::Node(id))],
    ] {
        assert_eq!(
            log.submit(|network| network.create_objects(objects)),
            Err(Rejection::MissingObject(id))
        );
    }
    for objects in [
        Vec::new(),
        vec![create_node(TrieLink::Empty)],
        vec![recipe.clone(); 1_000],
    ] {
        assert!(matches!(
            log.submit(|network| network.create_objects(objects)),
            Err(Rejection::Invalid(_))
        ));
    }
    assert!(matches!(
        log.submit(|network| network.create_release(2, root)),
        Err(Rejection::MissingObject(_))
    ));
    log.submit(|network| network.create_objects(vec![recipe.clone(), node]))
        .unwrap();
    assert!(
        log.submit(|network| network.create_objects(vec![recipe]))
            .unwrap()
            .is_duplicate
    );
    assert!(matches!(
        log.submit(|network| network.create_release(3, root)),
        Err(Rejection::Conflict(_))
    ));
    let first = log
        .submit(|network| network.create_release(2, root))
        .unwrap();
    log.submit(|network| network.create_release(3, TrieLink::Empty))
        .unwrap();
    assert_eq!(
        log.submit(|network| network.create_release(2, root))
            .unwrap()
            .index,
        first.index
    );
    let Submission::Release(next) = log.network.create_release(4, root) else {
        unreachable!()
    };
    let result = log.submit(|network| Submission::Release(network.sign("scheduler", 0, next.body)));
    assert!(matches!(result, Err(Rejection::Unauthorized(_))));
}

#[test]
fn a_provisional_output_is_fixed_once_and_only_without_agreement() {
    let mut log = Log::without_release(3);
    log.submit(|network| network.create_v1_schedule([0]))
        .unwrap();
    log.append_seed();
    let release_index = log
        .submit(|network| network.create_release_in((Format::V1, None), 1, TrieLink::Empty))
        .unwrap()
        .index;
    let propose = |log: &mut Log, operator, output, release_index| {
        let body = v1::Provisional {
            action: get_v1_action(0),
            output: create_blob(output),
            operator: OperatorId(operator),
            release_index,
        };
        log.submit(|network| Submission::ProvisionalV1(network.sign("scheduler", 0, body)))
    };
    (0..2).for_each(|builder| {
        _ = log
            .submit(|network| network.create_v1_record(builder, 0, create_success(builder)))
            .unwrap()
    });
    assert!(matches!(
        propose(&mut log, 0, 0, release_index),
        Err(Rejection::Conflict(_))
    ));
    log.submit(|network| network.create_v1_record(2, 0, create_success(2)))
        .unwrap();
    for (output, release_index) in [(1, release_index), (0, 1), (0, u64::MAX)] {
        assert!(matches!(
            propose(&mut log, 0, output, release_index),
            Err(Rejection::Invalid(_))
        ));
    }
    assert!(!propose(&mut log, 0, 0, release_index).unwrap().is_duplicate);
    assert!(propose(&mut log, 0, 0, release_index).unwrap().is_duplicate);
    assert!(matches!(
        propose(&mut log, 1, 1, release_index),
        Err(Rejection::Conflict(_))
    ));
}

#[test]
fn version_1_operations_replay_and_the_leader_refuses_new_ones() {
    let mut log = Log::without_release(4);
    let schedule = Operation::Submit(log.network.create_v1_schedule(0..3));
    assert!(matches!(
        log.machine.screen_operation(&schedule).unwrap(),
        Some(Err(Rejection::Invalid(_)))
    ));
    log.apply(schedule).unwrap();
    for action in [1, 0, 2] {
        if action == 2 {
            log.append_seed();
        }
        for builder in 0..3 {
            log.submit(|network| network.create_v1_record(builder, action, create_success(0)))
                .unwrap();
        }
    }
    let actions = log
        .list_leaves()
        .into_iter()
        .filter_map(|leaf| match decode(&leaf) {
            Ok(Entry::EvidenceV1(evidence)) => Some(evidence.action),
            _ => None,
        });
    assert_eq!(Vec::from_iter(actions), [1, 0, 2].map(get_v1_action));
    audit_leaves(&log.network.genesis, &log.list_leaves()).unwrap();
}

#[test]
fn only_a_publisher_of_the_channel_yanks() {
    let mut log = Log::new(4);
    for (role, is_admitted) in [("scheduler", false), ("publisher", true)] {
        let advisory = Advisory {
            channel: get_channel(),
            package: "package-0".parse().unwrap(),
            version: "1".into(),
            is_yanked: true,
            issued_at_ms: 0,
            message: String::new(),
        };
        let result = log.submit(|network| Submission::Advisory(network.sign(role, 0, advisory)));
        assert_eq!(result.is_ok(), is_admitted, "{role}");
    }
}

#[test]
fn a_release_has_the_domain_of_its_channel() {
    let mut log = Log::new(4);
    let format = (Format::V3, Some(TrustDomain(1)));
    let result = log.submit(|network| network.create_release_in(format, 2, TrieLink::Empty));
    assert!(matches!(result, Err(Rejection::Invalid(cause)) if cause.contains("trust domain")));
}

#[test]
fn every_replica_refuses_older_formats_after_the_first_version_3_release() {
    let mut log = Log::without_release(4);
    let recipe = Recipe {
        format: RecipeFormat::V2,
        job: Job::Synthetic(SyntheticJob::default()),
        ..create_recipe("old", create_blob(0))
    };
    let recipe_id = recipe.compute_id();
    let (action, _) = resolve_action(recipe_id, &recipe, |_| None).unwrap();
    let object = create_object(recipe);
    let root = TrieLink::Package(object.compute_id());
    let create_schedule = |network: &Network, log_size| {
        let schedule = Schedule {
            log_size,
            actions: vec![(DerivationId::new(&recipe_id, &[]), action)],
            ..Schedule::default()
        };
        Submission::Schedule(network.sign("scheduler", 0, schedule))
    };
    for submission in [
        log.network.create_objects(vec![object]),
        log.network.create_release_in((Format::V2, None), 1, root),
        create_schedule(&log.network, 0),
    ] {
        let operation = Operation::Submit(submission);
        let screened = log.machine.screen_operation(&operation).unwrap();
        assert!(matches!(screened, Some(Err(Rejection::Invalid(_)))));
        log.apply(operation).unwrap();
    }
    log.append_seed();
    log.submit(|network| network.create_release(2, TrieLink::Empty))
        .unwrap();
    for submission in [
        log.network.create_release_in((Format::V2, None), 3, root),
        log.network.create_v1_schedule([0]),
    ] {
        assert!(matches!(
            log.submit(|_| submission),
            Err(Rejection::Invalid(_))
        ));
    }
    audit_leaves(&log.network.genesis, &log.list_leaves()).unwrap();
}

#[test]
fn a_record_has_the_format_and_the_outputs_of_its_action() {
    let mut log = Log::new(4);
    let outputs = Outputs::from_iter([("undeclared".parse().unwrap(), create_blob(0))]);
    for record in [
        Record::new(get_action(0), Level::Base, Outcome::Success { outputs }),
        Record {
            format: Format::V1,
            ..Record::new(get_action(0), Level::Base, create_success(0))
        },
    ] {
        let result = log.submit(|network| Submission::Record(network.sign("builder", 0, record)));
        assert!(matches!(result, Err(Rejection::Invalid(_))));
    }
}

#[test]
fn a_reopened_disk_store_continues_from_its_snapshot() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = Log::with_store(300, DiskLogStore::open(directory.path()).unwrap());
    log.machine.save().sync(7).unwrap();
    log.append_history();
    log.machine.flush(8).unwrap();
    let expected_leaves = log.list_leaves();
    let network = log.network;
    drop(log.machine);
    let store = DiskLogStore::open(directory.path()).unwrap();
    let applied_index = store.read_applied_index().unwrap();
    let mut log = Log {
        machine: LogMachine::open(&network.genesis, store).unwrap(),
        network,
    };
    if applied_index == 7 {
        log.append_history();
    }
    assert_eq!(log.list_leaves(), expected_leaves);
    let tree: hearth_tlog::MemoryTree = expected_leaves
        .iter()
        .map(|leaf| hearth_tlog::hash_leaf(leaf))
        .collect();
    assert_eq!(log.machine.get_store().compute_root(), tree.compute_root());
}

#[test]
fn restarts_and_prefetching_change_no_leaf() {
    let list_leaves = |restart_interval: usize, prefetches: bool| {
        let mut log = Log::new(4);
        log.append_seed();
        // Action 10 is not scheduled, and each record is repeated.
        let operations = Vec::from_iter((0..176).map(|index| {
            let builder = index / 11 % 4;
            let action = index % 11;
            Operation::Submit(
                log.network
                    .create_record(builder, action, create_success(action)),
            )
        }));
        for (index, operation) in operations.iter().enumerate() {
            if index % restart_interval == 0 {
                let store = log.machine.save().clone();
                log.machine = LogMachine::open(&log.network.genesis, store).unwrap();
            }
            if prefetches {
                log.machine
                    .prefetch_records(operations.iter(), hearth_log::RoundKind::Shared)
                    .unwrap();
            }
            let _ = log.apply(operation.clone());
        }
        let bindings = log.list_bindings();
        assert_eq!(bindings.len(), 10);
        assert!(bindings.iter().all(|binding| !binding.witnesses.is_empty()));
        log.list_leaves()
    };
    let expected = list_leaves(1, false);
    for (restart_interval, prefetches) in [(usize::MAX, false), (usize::MAX, true), (17, true)] {
        assert_eq!(list_leaves(restart_interval, prefetches), expected);
    }
}

fn audit_leaves(genesis: &Charter, leaves: &[Vec<u8>]) -> Result<LogAudit, AuditError> {
    let mut auditor = Auditor::new(genesis, MemoryLogStore::default())?;
    auditor.replay_leaves(leaves)?;
    auditor.finish()
}

#[test]
fn the_monitor_lists_dissenters_and_refuses_any_altered_leaf() {
    let mut log = Log::new(4);
    log.append_history();
    let leaves = log.list_leaves();
    let genesis = &log.network.genesis;
    let audit = audit_leaves(genesis, &leaves).unwrap();
    assert_eq!(
        (audit.record_count, audit.seed_count, audit.evidence_count),
        (6, 1, 1)
    );
    let dissenters: Vec<_> = audit
        .dissenters
        .iter()
        .map(|each| {
            (
                each.operator.as_str(),
                each.other_output_count,
                each.failure_count,
            )
        })
        .collect();
    assert_eq!(dissenters, [("operator-2", 0, 1), ("operator-3", 1, 0)]);
    for (index, leaf) in leaves.iter().enumerate() {
        for offset in (0..leaf.len()).rev().step_by(5) {
            let mut altered = leaves[..=index].to_vec();
            altered[index][offset] ^= 1;
            altered.extend_from_slice(&leaves[index + 1..]);
            assert!(
                audit_leaves(genesis, &altered).is_err(),
                "leaf {index}, byte {offset}"
            );
        }
        let repeated = [&leaves[..], &leaves[index..=index]].concat();
        assert!(audit_leaves(genesis, &repeated).is_err(), "leaf {index}");
    }
    let binding_index = leaves
        .iter()
        .position(|leaf| matches!(decode(leaf), Ok(Entry::Binding(_))))
        .unwrap();
    assert!(audit_leaves(genesis, &leaves[..binding_index]).is_err());
    assert!(
        audit_leaves(
            genesis,
            &[&leaves[..binding_index], &leaves[binding_index + 1..]].concat()
        )
        .is_err()
    );
}

fn screen_submission(log: &Log, submission: Submission) -> AppendResult {
    let result = log.machine.screen_operation(&Operation::Submit(submission));
    result.unwrap().expect("the submission appends nothing")
}

#[test]
fn a_repeated_delegation_of_a_revoked_key_is_refused() {
    let mut log = Log::without_release(3);
    let delegation = log.network.create_delegation(0, 0);
    assert!(
        screen_submission(&log, delegation.clone())
            .unwrap()
            .is_duplicate
    );
    log.submit(|network| network.create_revocation(0, 0))
        .unwrap();
    let rejection = screen_submission(&log, delegation).unwrap_err();
    assert!(rejection.to_string().contains("is revoked"), "{rejection}");
}

#[test]
fn a_new_root_key_cannot_repeat_the_delegation_of_an_earlier_one() {
    let mut log = Log::without_release(3);
    let roster = log.machine.get_registry().get_roster();
    let operator = Operator {
        root_key: create_key("operator", 9).public_key(),
        ..roster.operators[0].clone()
    };
    let update = RosterUpdate {
        previous: roster.hash,
        changes: [(OperatorId(0), operator)].into(),
    };
    log.submit(|network| {
        Submission::Roster(MultiSigned::new(
            &network.id,
            [&create_key("curator", 0)],
            update,
        ))
    })
    .unwrap();
    let delegation = Delegation {
        operator: OperatorId(0),
        key: create_key("builder", 0).public_key(),
    };
    let submission = Submission::Delegation(log.network.sign("operator", 9, delegation));
    let rejection = screen_submission(&log, submission).unwrap_err();
    assert!(
        rejection.to_string().contains("earlier root key"),
        "{rejection}"
    );
}
