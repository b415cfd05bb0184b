//! The planner and the dispatchers converge although reports of different nodes arrive in any order.

use hearth_core::{DrawPolicy, KeyIndex, OperatorId};
use hearth_planner::protocol::{MachineEvent, Order, Report};
use hearth_planner::{Dispatcher, Estimates, Limits, Planner};
use hearth_state::fixture::UnsignedLog;

use crate::network::create_poll;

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
    dispatcher.handle_order(0, Order::SetNodes(vec![0]));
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
        [Report(_, MachineEvent::Online(..))]
    ));
    dispatcher.handle_tick(15_000);
    dispatcher.report_snapshot(15_000);
    assert_eq!(dispatcher.take_reports(), []);
}
