//! The planner and the dispatchers converge although messages are lost or arrive in any order.

use hearth_core::{DrawPolicy, KeyIndex, OperatorId};
use hearth_planner::protocol::{Order, Report};
use hearth_planner::{Dispatcher, Estimates, Limits, Planner};
use hearth_state::fixture::UnsignedLog;

use hearth_state::PackageStatus::Installable;

use crate::network::{Network, Script, create_package, create_poll};

#[test]
fn an_outdated_report_of_another_node_does_not_lose_a_machine() {
    let state = UnsignedLog::new(&[1], [OperatorId(0)], DrawPolicy::DEFAULT)
        .unwrap()
        .state;
    let mut planner = Planner::new(0, &state, Limits::default(), Estimates::default()).unwrap();
    let mut dispatchers = [0, 1].map(|node| Dispatcher::new(node, 0));
    (0..2).for_each(|node| planner.attach_node(0, node));
    for now in (0..20_000).step_by(1_000) {
        let poll = create_poll(now + 1);
        // The machine polls node 1 once and node 0 from then on, but node 1 reports last.
        for dispatcher in &mut dispatchers[..if now == 0 { 2 } else { 1 }] {
            assert!(dispatcher.handle_poll(now, KeyIndex(0), OperatorId(0), &poll));
        }
        for (node, dispatcher) in (0..).zip(&mut dispatchers) {
            dispatcher.handle_tick(now);
            dispatcher.flush(now);
            for report in dispatcher.take_reports() {
                planner.handle_report(now, &state, node, report).unwrap();
            }
        }
        planner.handle_tick(now, &state).unwrap();
        for (node, order) in planner.flush(now, &state).unwrap().orders {
            dispatchers[usize::from(node)].handle_order(now, order);
        }
    }
    assert_eq!(planner.count_work(&state).machine_count, 1);
}

#[test]
fn a_dispatcher_without_a_planner_redirects_no_machine() {
    let mut dispatcher = Dispatcher::new(1, 0);
    let order = Order::Synchronize {
        nodes: vec![0],
        last_ticket_id: 0,
    };
    dispatcher.handle_order(0, order);
    assert_eq!(
        dispatcher.redirect_poll(0, KeyIndex(0), OperatorId(0)),
        Some(0)
    );
    dispatcher.stop_redirecting();
    assert_eq!(
        dispatcher.redirect_poll(0, KeyIndex(1), OperatorId(0)),
        None
    );
}

#[test]
fn a_node_that_was_paused_reports_no_machine_whose_poll_timed_out() {
    let mut dispatcher = Dispatcher::new(0, 0);
    dispatcher.handle_poll(0, KeyIndex(0), OperatorId(0), &create_poll(1));
    dispatcher.report_snapshot(1_000);
    assert!(matches!(
        dispatcher.take_reports()[..],
        [Report::Machine(..)]
    ));
    dispatcher.handle_tick(15_000);
    dispatcher.report_snapshot(15_000);
    assert_eq!(dispatcher.take_reports(), []);
}

#[test]
fn a_run_that_a_builder_drops_is_repeated_after_a_short_grace_period() {
    for (has_new_offer, has_failover) in [(false, false), (true, false), (false, true)] {
        let mut network = Network::new(3, |_, _| Script::with_build_ms(3_600_000));
        network.publish("stable", [create_package("long", &[])]);
        network.advance(5_000);
        network.builders[0].drop_runs();
        network.builders[0].poll.slot_count += u32::from(has_new_offer);
        if has_failover {
            network.restart_scheduler();
        }
        network.advance(3_000);
        assert_eq!(network.count_running("long"), 3);
        assert_eq!(network.count_started("long"), 4);
    }
}

#[test]
fn a_finished_run_is_not_repeated_while_it_is_listed_and_is_once_it_is_not() {
    for has_failover in [false, true] {
        let mut network = Network::new(3, |_, _| Script::with_build_ms(20_000));
        network.builders[0].reaches_log = false;
        network.publish("stable", [create_package("program", &[])]);
        network.advance(21_000);
        if has_failover {
            network.restart_scheduler();
        }
        network.advance(9_000);
        assert_eq!(network.count_started("program"), 3);
        network.builders[0].drop_runs();
        network.builders[0].reaches_log = true;
        network.wait_for_status("stable", "program", Installable, 24_000);
    }
}

#[test]
fn a_builder_that_cannot_reach_the_log_is_replaced() {
    for index in 0..5 {
        let mut network = Network::new(5, |_, _| Script::with_build_ms(60_000));
        network.builders[index].reaches_log = false;
        network.publish("stable", [create_package("program", &[])]);
        network.wait_for_status("stable", "program", Installable, 126_000);
    }
}

fn publish_programs(network: &mut Network, count: usize) -> Vec<String> {
    let names = Vec::from_iter((0..count).map(|index| format!("program-{index}")));
    network.publish("stable", names.iter().map(|name| create_package(name, &[])));
    names
}

#[test]
fn a_release_finishes_although_half_of_the_messages_are_lost_or_late() {
    for seed in 0..20 {
        let mut network = Network::new(3 + seed as u32 % 4, |_, _| Script::QUICK);
        network.fault_seed = Some(seed);
        for name in publish_programs(&mut network, 40) {
            network.wait_for_status("stable", &name, Installable, 120_000);
        }
        network.advance(10_000);
        let counts = network.planner.count_work(&network.log.state);
        assert_eq!((counts.queued_run_count, counts.running_run_count), (0, 0));
    }
}

#[test]
fn a_session_timeout_keeps_the_queues() {
    let mut network = Network::new(3, |_, _| Script::with_build_ms(60_000));
    publish_programs(&mut network, 3);
    network.advance(1_000);
    let list_queues = |network: &mut Network| {
        let order = Order::Synchronize {
            nodes: vec![0],
            last_ticket_id: 0,
        };
        network.dispatcher.handle_order(network.now, order);
        let reports = network.dispatcher.take_reports().into_iter();
        Vec::from_iter(reports.flat_map(|report| match report {
            Report::Queue { runs, .. } => runs,
            _ => Vec::new(),
        }))
    };
    let tickets = list_queues(&mut network);
    assert_eq!(tickets.len(), 6);
    network.is_session_cut = true;
    network.planner.detach_node(network.now, 0);
    network.advance(3_000);
    network.is_session_cut = false;
    network.planner.attach_node(network.now, 0);
    network.dispatcher.report_snapshot(network.now);
    network.advance(3_000);
    assert_eq!(list_queues(&mut network), tickets);
}

#[test]
fn machines_that_leave_together_are_an_outage_and_steady_churn_is_not() {
    // Only churn teaches the planner that runs are lost, so only then does a build start with hedged runs.
    let [outage_run_count, churn_run_count] = [0, 1_000].map(|interval_ms| {
        let mut network = Network::new(60, |_, _| Script::with_build_ms(100_000));
        let names = publish_programs(&mut network, 20);
        network.advance(50_000);
        for index in 0..30 {
            network.builders[index].is_online = false;
            network.builders[index].drop_runs();
            network.advance(interval_ms);
        }
        for name in names {
            network.wait_for_status("stable", &name, Installable, 1_000_000);
        }
        network
            .builders
            .iter_mut()
            .for_each(|builder| builder.is_online = true);
        network.advance(5_000);
        network.publish("stable", [create_package("next", &[])]);
        network.advance(1_000);
        network.count_started("next")
    });
    assert!(
        outage_run_count + 2 <= churn_run_count,
        "{outage_run_count} and {churn_run_count} runs"
    );
}

#[test]
fn a_planner_that_has_not_read_every_open_action_cancels_no_run() {
    let mut network = Network::new(30, |_, _| Script::with_build_ms(60_000));
    network.publish(
        "stable",
        (0..3_000).map(|index| create_package(&format!("package-{index}"), &[])),
    );
    network.advance(10_000);
    assert_eq!(network.count_running("package"), 30);
    network.restart_scheduler();
    // The warm-up, in which the planner reads the open actions.
    network.advance(2_000);
    assert_eq!(
        (network.started_runs.len(), network.cancelled_build_ms),
        (30, 0)
    );
}
