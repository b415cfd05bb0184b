//! The scheduler nodes: the real state machines, and the messages between them.

use std::time::Instant;

use anyhow::Result;
use hearth_api::scheduler::{Poll, PollResponse};
use hearth_core::KeyIndex;
use hearth_planner::election::{Election, HEARTBEAT_INTERVAL_MS, Role};
use hearth_planner::protocol::{NodeIndex, Order, Report};
use hearth_planner::{Dispatcher, Effects, Limits, Millis, Planner};
use rand::RngExt;

use super::builder::POLL_TIMEOUT_MS;
use super::election::{ActivePlanner, Session};
use super::network::Endpoint::{Log, Machine, Mirrors, Scheduler};
use super::world::{Event, State, World};
use crate::workload::FaultKind;

/// How long a builder waits before it tries the next node.
const RECONNECT_DELAY_MS: Millis = 50;
const SITE_OUTAGE_MS: Millis = 45_000;
/// How often the real scheduler asks the mirrors for lost outputs.
const LOST_OUTPUT_INTERVAL_MS: Millis = 1_000;

pub(super) struct Node {
    pub limits: Limits,
    /// Without one, the node sees each entry when the log appends it.
    pub own_state: Option<State>,
    /// Each sample is a time and the size of the log. They outlast a restart.
    pub log_sizes: Vec<(Millis, u64)>,
    pub election: Election,
    pub role: Role,
    pub dispatcher: Dispatcher,
    pub session: Option<Session>,
    pub planner: Option<ActivePlanner>,
    /// A partitioned node is also paused, as in `run`.
    pub fault: Option<FaultKind>,
    /// For each machine, the sequence of its held poll.
    held_polls: Vec<Option<u64>>,
}

impl World<'_> {
    pub(super) fn create_node(&mut self, index: NodeIndex) -> Node {
        Node {
            limits: self.settings.limits,
            own_state: None,
            log_sizes: Vec::new(),
            election: Election::new(self.now, index, self.options.scheduler_count.into()),
            role: Role::Standby,
            dispatcher: Dispatcher::new(index, self.rng.random()),
            session: None,
            planner: None,
            fault: None,
            held_polls: vec![None; self.builders.len()],
        }
    }

    pub(super) fn list_running_nodes(&self) -> Vec<NodeIndex> {
        let nodes = (0..).zip(&self.nodes);
        Vec::from_iter(nodes.filter_map(|(index, node)| node.fault.is_none().then_some(index)))
    }

    /// Returns the running node whose planner has the most sessions.
    fn find_planner_node(&self) -> Option<NodeIndex> {
        let count_sessions = |index| {
            let active = self.nodes[usize::from(index)].planner.as_ref()?;
            Some((active.sessions.len(), index))
        };
        let nodes = self.list_running_nodes().into_iter();
        Some(nodes.filter_map(count_sessions).max()?.1)
    }

    pub(super) fn find_planner(&self) -> Option<(&Planner, &State)> {
        let node = &self.nodes[usize::from(self.find_planner_node()?)];
        let state = node.own_state.as_ref().unwrap_or(&self.log.state);
        Some((&node.planner.as_ref()?.planner, state))
    }

    /// Runs `work` and adds its duration to the scheduler's CPU time.
    fn measure<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let started_at = Instant::now();
        let value = work(self);
        self.observer.add_scheduler_time(started_at.elapsed());
        value
    }

    /// Calls `work` if the node has a planner.
    pub(super) fn call_planner<T: Default>(
        &mut self,
        index: NodeIndex,
        work: impl FnOnce(&mut Planner, &State) -> Result<T, hearth_state::StoreError>,
    ) -> Result<T> {
        if self.nodes[usize::from(index)].planner.is_none() {
            return Ok(T::default());
        }
        self.measure(|world| {
            let node = &mut world.nodes[usize::from(index)];
            let state = node.own_state.as_ref().unwrap_or(&world.log.state);
            let result = node
                .planner
                .as_mut()
                .map(|active| work(&mut active.planner, state));
            Ok(result.transpose()?.unwrap_or_default())
        })
    }

    pub(super) fn handle_poll(&mut self, node: NodeIndex, key: KeyIndex, poll: &Poll) {
        let now = self.now;
        let operator = self.builders[key.0 as usize].operator;
        let Node {
            fault, election, ..
        } = &mut self.nodes[usize::from(node)];
        if fault.is_none() {
            election.record_poll(now);
        }
        if fault.is_some() || election.is_cut_from_planner(now) || election.is_isolated(now) {
            return self.fail_poll(node, key);
        }
        let (redirect, is_held) = self.measure(|world| {
            let dispatcher = &mut world.nodes[usize::from(node)].dispatcher;
            let redirect = dispatcher.redirect_poll(now, key, operator);
            (
                redirect,
                redirect.is_none() && dispatcher.handle_poll(now, key, operator, poll),
            )
        });
        if let Some(next_node) = redirect {
            let event = Event::SwitchNode {
                key,
                failed_node: node,
                next_node,
            };
            return self.answer_machine(node, key, event);
        }
        let answered_sequence = if is_held {
            self.nodes[usize::from(node)].held_polls[key.0 as usize].replace(poll.sequence)
        } else {
            Some(poll.sequence)
        };
        if let Some(sequence) = answered_sequence {
            self.answer_poll(node, key, sequence, PollResponse::default());
        }
    }

    fn answer_poll(
        &mut self,
        node: NodeIndex,
        key: KeyIndex,
        sequence: u64,
        response: PollResponse,
    ) {
        let event = Event::Response {
            node,
            key,
            sequence,
            response: Box::new(response),
        };
        self.answer_machine(node, key, event);
    }

    fn answer_machine(&mut self, node: NodeIndex, key: KeyIndex, event: Event) {
        match self.get_outage_ms(Scheduler(node), Machine(key)) {
            0 => self.send_message(Scheduler(node), Machine(key), event),
            _ => self.fail_poll(node, key),
        }
    }

    /// Makes the machine try the next node, at once if this one refuses and otherwise after a timeout.
    pub(super) fn fail_poll(&mut self, node: NodeIndex, key: KeyIndex) {
        let is_silent = self.nodes[usize::from(node)].fault == Some(FaultKind::Partition)
            || self.get_round_trip_outage_ms(Machine(key), Scheduler(node)) > 0;
        self.push_event(
            if is_silent {
                POLL_TIMEOUT_MS
            } else {
                RECONNECT_DELAY_MS
            },
            Event::SwitchNode {
                key,
                failed_node: node,
                next_node: (node + 1) % self.options.scheduler_count,
            },
        );
    }

    pub(super) fn handle_disconnect(&mut self, node: NodeIndex, key: KeyIndex, sequence: u64) {
        let node = &mut self.nodes[usize::from(node)];
        let held_poll = &mut node.held_polls[key.0 as usize];
        if held_poll.take_if(|held| *held <= sequence).is_some() {
            node.dispatcher.handle_disconnect(self.now, key);
        }
    }

    pub(super) fn deliver_orders(&mut self, node: NodeIndex, session: u64, orders: Vec<Order>) {
        self.measure(|world| {
            let node = &mut world.nodes[usize::from(node)];
            if node.fault.is_none() && node.session.is_some_and(|own| own.id == session) {
                for order in orders {
                    node.dispatcher.handle_order(world.now, order);
                }
            }
        });
    }

    pub(super) fn deliver_reports(
        &mut self,
        node: NodeIndex,
        session: Session,
        reports: Vec<Report>,
    ) -> Result<()> {
        let now = self.now;
        let receiver = &self.nodes[usize::from(session.peer)];
        let other_end = receiver
            .planner
            .as_ref()
            .and_then(|active| active.sessions.get(&node));
        if receiver.fault.is_some() || other_end.is_none_or(|other_end| other_end.id != session.id)
        {
            return Ok(());
        }
        self.call_planner(session.peer, |planner, state| {
            reports
                .into_iter()
                .try_for_each(|report| planner.handle_report(now, state, node, report))
        })
    }

    pub(super) fn tick_schedulers(&mut self) -> Result<()> {
        let now = self.now;
        if now.is_multiple_of(HEARTBEAT_INTERVAL_MS) {
            self.hold_elections()?;
        }
        for index in self.list_running_nodes() {
            self.read_log(index)?;
            self.measure(|world| world.nodes[usize::from(index)].dispatcher.handle_tick(now));
            self.call_planner(index, |planner, state| planner.handle_tick(now, state))?;
            if now.is_multiple_of(LOST_OUTPUT_INTERVAL_MS) {
                let lost_outputs = match self.get_round_trip_outage_ms(Scheduler(index), Mirrors) {
                    0 => self.mirrors.list_lost_outputs(),
                    _ => Vec::new(),
                };
                self.call_planner(index, |planner, state| {
                    planner.set_lost_outputs(state, &lost_outputs)
                })?;
            }
        }
        Ok(())
    }

    /// Turns what the state machines have produced into events.
    pub(super) fn flush_schedulers(&mut self) -> Result<()> {
        for index in 0..self.options.scheduler_count {
            while self.nodes[usize::from(index)].fault.is_none() && self.flush_node(index)? {}
        }
        Ok(())
    }

    /// Returns whether the node's planner has more work.
    fn flush_node(&mut self, index: NodeIndex) -> Result<bool> {
        let now = self.now;
        let effects: Effects =
            self.call_planner(index, |planner, state| planner.flush(now, state))?;
        if effects.schedule.count_items() > 0 {
            let outage_ms = self.get_outage_ms(Scheduler(index), Log);
            self.append(outage_ms, Event::AppendSchedule(Box::new(effects.schedule)));
        }
        for (blob, replication) in effects.blob_queries {
            self.query_blob(index, blob, replication);
        }
        let mut batches = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (node, order) in effects.orders {
            self.observer.observe_order(&order);
            batches.entry(node).or_default().push(order);
        }
        for (node, orders) in batches {
            let active = self.nodes[usize::from(index)].planner.as_ref();
            if let Some(session) = active.and_then(|active| active.sessions.get(&node))
                && self.get_connection_outage_ms(Scheduler(node), Scheduler(index)) == 0
            {
                let event = Event::Orders {
                    node,
                    session: session.id,
                    orders,
                };
                self.send_message(Scheduler(index), Scheduler(node), event);
            }
        }
        let responses = self.measure(|world| world.nodes[usize::from(index)].dispatcher.flush(now));
        for (key, response) in responses {
            if let Some(sequence) = self.nodes[usize::from(index)].held_polls[key.0 as usize].take()
            {
                self.answer_poll(index, key, sequence, response);
            }
        }
        let node = &mut self.nodes[usize::from(index)];
        let reports = node.dispatcher.take_reports();
        if let Some(session) = node.session.filter(|_| !reports.is_empty())
            && self.get_connection_outage_ms(Scheduler(index), Scheduler(session.peer)) == 0
        {
            let event = Event::Reports {
                node: index,
                session,
                reports,
            };
            self.send_message(Scheduler(index), Scheduler(session.peer), event);
        }
        Ok(effects.has_more_work)
    }

    pub(super) fn fail_planner(&mut self, kind: FaultKind, duration_ms: Millis) {
        if let Some(node) = self.find_planner_node() {
            self.fail_node(node, kind, duration_ms);
        }
    }

    /// Stops a running node. After `duration_ms` it returns with only its log state from a crash,
    /// and with outdated state from a partition.
    pub(super) fn fail_node(&mut self, index: NodeIndex, kind: FaultKind, duration_ms: Millis) {
        if kind == FaultKind::Crash {
            self.stop_planner(index);
        } else if let Some(active) = &self.nodes[usize::from(index)].planner {
            self.estimates = active.planner.get_estimates().clone();
        }
        let node = &mut self.nodes[usize::from(index)];
        node.fault = Some(kind);
        node.held_polls.fill(None);
        for key in (0..self.builders.len() as u32).map(KeyIndex) {
            if self.builders[key.0 as usize].node == index {
                self.fail_poll(index, key);
            }
        }
        self.push_event(duration_ms, Event::Recover(index));
    }

    /// Cuts off the planner's node, the log's leader and the machines of their site. Those machines
    /// finish their runs, and publish the records after the outage.
    pub(super) fn disconnect_site(&mut self) {
        let Some(site) = self.find_planner_node() else {
            return;
        };
        self.fail_log_leader(SITE_OUTAGE_MS);
        self.fail_node(site, FaultKind::Partition, SITE_OUTAGE_MS);
        for index in (usize::from(site)..self.builders.len()).step_by(self.nodes.len()) {
            let key = KeyIndex(index as u32);
            self.network
                .isolate_endpoint(Machine(key), self.now + SITE_OUTAGE_MS);
        }
    }

    pub(super) fn recover_node(&mut self, index: NodeIndex) {
        if self.nodes[usize::from(index)].fault.take() == Some(FaultKind::Crash) {
            let restarted = self.create_node(index);
            let node = &mut self.nodes[usize::from(index)];
            *node = Node {
                limits: node.limits,
                own_state: node.own_state.take(),
                log_sizes: std::mem::take(&mut node.log_sizes),
                ..restarted
            };
            self.heartbeats.remove(&Scheduler(index));
        }
    }
}
