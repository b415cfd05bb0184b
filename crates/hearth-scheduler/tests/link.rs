//! The planner and the dispatchers converge although reports of different nodes arrive in any order.

use std::collections::{BTreeMap, BTreeSet};

use hearth_api::scheduler::Poll;
use hearth_core::{
    Charter, Delegation, DrawPolicy, Entry, KeyIndex, MultiSigned, NetworkId, Operator, OperatorId,
    Platform, Quorum, RosterHash, RosterUpdate, SecretKey, Services, Signed,
};
use hearth_ledger::Ledger;
use hearth_scheduler::{Dispatcher, Effect, Estimates, Planner, Policy};

/// Returns a ledger with one operator that has one key.
fn create_ledger() -> Ledger {
    let mut ledger = Ledger::new(&Charter {
        origin: "test".to_owned(),
        sequence: 0,
        curators: Quorum {
            threshold: 0,
            keys: BTreeSet::new(),
        },
        channels: BTreeMap::new(),
        replicas: Vec::new(),
        services: Services {
            mirror_urls: Vec::new(),
            schedulers: Vec::new(),
            target_policy: DrawPolicy::DEFAULT,
        },
    });
    let (network, key) = (NetworkId([0; 32]), SecretKey::from_seed([1; 32]));
    let operator = Operator {
        name: "operator".parse().unwrap(),
        root_key: key.public_key(),
        weights: [(Platform::get_host(), 1)].into(),
    };
    let update = RosterUpdate {
        previous: RosterHash([0; 32]),
        changes: [(OperatorId(0), operator)].into(),
    };
    ledger
        .apply_entry(&Entry::Roster(MultiSigned::new(&network, [], update)))
        .unwrap();
    let delegation = Signed::new(
        &network,
        &key,
        Delegation {
            operator: OperatorId(0),
            key: key.public_key(),
        },
    );
    ledger
        .apply_entry(&Entry::Delegation {
            delegation,
            key_index: KeyIndex(0),
        })
        .unwrap();
    ledger
}

#[test]
fn an_outdated_report_of_another_node_does_not_lose_a_machine() {
    let ledger = create_ledger();
    let mut planner = Planner::new(0, &ledger, Policy::default(), Estimates::default());
    let mut dispatchers = [0, 1].map(|node| Dispatcher::new(node, 0));
    (0..2).for_each(|node| planner.attach_node(0, node));
    for now in (0..20_000).step_by(1_000) {
        let poll = Poll {
            sequence: now + 1,
            platform: Platform::get_host(),
            profiles: Vec::new(),
            slot_count: 1,
            active_runs: Vec::new(),
            finished_runs: Vec::new(),
        };
        // The machine polls node 1 once and node 0 from then on, but node 1 reports last.
        for dispatcher in &mut dispatchers[..if now == 0 { 2 } else { 1 }] {
            assert!(dispatcher.handle_poll(now, KeyIndex(0), OperatorId(0), &poll));
        }
        for (node, dispatcher) in (0..).zip(&mut dispatchers) {
            dispatcher.handle_tick(now);
            dispatcher.flush(now);
            for report in dispatcher.take_reports() {
                planner.handle_report(now, &ledger, node, report);
            }
        }
        planner.handle_tick(now, &ledger);
        for effect in planner.flush(now, &ledger) {
            if let Effect::Order(node, order) = effect {
                dispatchers[usize::from(node)].handle_order(now, order);
            }
        }
    }
    assert_eq!(planner.get_status(&ledger).online_machine_count, 1);
}
