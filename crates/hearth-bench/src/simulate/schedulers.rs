//! The scheduler nodes: the real state machines, with a model of their links and their election.

use std::time::Instant;

use anyhow::Result;
use hearth_api::scheduler::{Poll, PollResponse};
use hearth_core::KeyIndex;
use hearth_planner::protocol::{NodeIndex, Order, Report};
use hearth_planner::{Dispatcher, Effects, Millis, Planner};
use rand::RngExt;

use super::builder::POLL_TIMEOUT_MS;
use super::world::{Event, World};
use crate::workload::FaultKind;

/// How long the other nodes take to notice a crashed node, and one that is cut off.
const CRASH_DETECTION_MS: Millis = 100;
const PARTITION_DETECTION_MS: Millis = 2_800;
/// How long a builder waits before it tries the next node.
const RECONNECT_DELAY_MS: Millis = 50;
const SITE_OUTAGE_MS: Millis = 45_000;
/// How often the real scheduler asks the mirrors for lost outputs.
const LOST_OUTPUT_INTERVAL_MS: Millis = 1_000;

#[derive(Debug)]
pub(super) struct Node {
    dispatcher: Dispatcher,
    fault: Option<FaultKind>,
    /// Messages of an earlier session with the planner are dropped.
    session: u32,
    /// For each machine, the sequence of its held poll.
    held_polls: Vec<Option<u64>>,
}

impl Node {
    pub(super) fn new(index: NodeIndex, first_lease_id: u64, machine_count: usize) -> Self {
        let dispatcher = Dispatcher::new(index, first_lease_id);
        Self {
            dispatcher,
            fault: None,
            session: 0,
            held_polls: vec![None; machine_count],
        }
    }
}

impl World<'_> {
    /// Runs `work` and adds its duration to the scheduler's CPU time.
    pub(super) fn measure<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let started_at = Instant::now();
        let value = work(self);
        self.observer.add_scheduler_time(started_at.elapsed());
        value
    }

    pub(super) fn handle_poll(&mut self, node: NodeIndex, key: KeyIndex, poll: &Poll) {
        let (now, operator) = (self.now, self.builders[key.0 as usize].operator);
        if self.nodes[usize::from(node)].fault.is_some() || self.is_disconnected(key) {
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
            self.send_message(Event::SwitchNode {
                key,
                failed_node: node,
                next_node,
            });
        } else if is_held
            && let Some(sequence) =
                self.nodes[usize::from(node)].held_polls[key.0 as usize].replace(poll.sequence)
        {
            self.send_message(Event::Response {
                node,
                key,
                sequence,
                response: Box::<PollResponse>::default(),
            });
        }
    }

    fn fail_poll(&mut self, node: NodeIndex, key: KeyIndex) {
        let delay_ms = match self.nodes[usize::from(node)].fault {
            _ if self.is_disconnected(key) => POLL_TIMEOUT_MS,
            Some(FaultKind::Partition) => POLL_TIMEOUT_MS,
            _ => RECONNECT_DELAY_MS,
        };
        let next_node = (node + 1) % self.options.scheduler_count;
        self.push_event(
            delay_ms,
            Event::SwitchNode {
                key,
                failed_node: node,
                next_node,
            },
        );
    }

    pub(super) fn handle_disconnect(&mut self, node: NodeIndex, key: KeyIndex) {
        let node = &mut self.nodes[usize::from(node)];
        node.held_polls[key.0 as usize] = None;
        node.dispatcher.handle_disconnect(self.now, key);
    }

    pub(super) fn deliver_orders(&mut self, node: NodeIndex, session: u32, orders: Vec<Order>) {
        self.measure(|world| {
            let node = &mut world.nodes[usize::from(node)];
            for order in orders.into_iter().filter(|_| node.session == session) {
                node.dispatcher.handle_order(world.now, order);
            }
        });
    }

    pub(super) fn deliver_reports(
        &mut self,
        node: NodeIndex,
        session: u32,
        reports: Vec<Report>,
    ) -> Result<()> {
        self.measure(|world| {
            if let Some((_, planner)) = &mut world.planner
                && world.nodes[usize::from(node)].session == session
            {
                for report in reports {
                    planner.handle_report(world.now, &world.log.state, node, report)?;
                }
            }
            Ok(())
        })
    }

    pub(super) fn tick_schedulers(&mut self) -> Result<()> {
        self.measure(|world| {
            for node in world.nodes.iter_mut().filter(|node| node.fault.is_none()) {
                node.dispatcher.handle_tick(world.now);
            }
            if let Some((_, planner)) = &mut world.planner {
                planner.handle_tick(world.now, &world.log.state)?;
                if world.now % LOST_OUTPUT_INTERVAL_MS == 0 {
                    planner
                        .set_lost_outputs(&world.log.state, &world.mirrors.list_lost_outputs())?;
                }
            }
            Ok(())
        })
    }

    /// Turns what the state machines have produced into events.
    pub(super) fn flush_schedulers(&mut self) -> Result<()> {
        while self.flush_batch()? {}
        Ok(())
    }

    /// Returns whether the planner has more work.
    fn flush_batch(&mut self) -> Result<bool> {
        let planner_node = self.planner.as_ref().map(|(node, _)| *node);
        let get_delay = |node| {
            if Some(node) == planner_node {
                0
            } else {
                self.options.network_latency_ms
            }
        };
        let effects = self.measure(|world| match &mut world.planner {
            Some((_, planner)) => planner.flush(world.now, &world.log.state),
            None => Ok(Effects::default()),
        })?;
        let mut orders = vec![Vec::new(); self.nodes.len()];
        for (node, order) in effects.orders {
            self.observer.observe_order(&order);
            orders[usize::from(node)].push(order);
        }
        if effects.schedule.count_items() > 0 {
            self.append(0, Event::AppendSchedule(Box::new(effects.schedule)));
        }
        for (blob, replication) in effects.blob_queries {
            self.query_blob(blob, replication);
        }
        for (node, orders) in (0..).zip(orders) {
            let session = self.nodes[usize::from(node)].session;
            if self.nodes[usize::from(node)].fault.is_some() {
                continue;
            }
            if !orders.is_empty() {
                self.push_event(
                    get_delay(node),
                    Event::Orders {
                        node,
                        session,
                        orders,
                    },
                );
            }
            let responses =
                self.measure(|world| world.nodes[usize::from(node)].dispatcher.flush(world.now));
            for (key, response) in responses {
                if let Some(sequence) =
                    self.nodes[usize::from(node)].held_polls[key.0 as usize].take()
                {
                    self.send_message(Event::Response {
                        node,
                        key,
                        sequence,
                        response: Box::new(response),
                    });
                }
            }
            let reports = self.nodes[usize::from(node)].dispatcher.take_reports();
            if !reports.is_empty() && planner_node.is_some() {
                self.push_event(
                    get_delay(node),
                    Event::Reports {
                        node,
                        session,
                        reports,
                    },
                );
            }
        }
        Ok(effects.has_more_work)
    }

    /// Takes the planner's node down. After `duration_ms` it returns with empty state from a
    /// crash, and with outdated state from a partition.
    pub(super) fn fail_planner(&mut self, kind: FaultKind, duration_ms: Millis) {
        let Some((node, planner)) = self.planner.take() else {
            return;
        };
        self.estimates = planner.get_estimates().clone();
        let state = &mut self.nodes[usize::from(node)];
        (state.fault, state.session) = (Some(kind), state.session + 1);
        if kind == FaultKind::Crash {
            state.dispatcher = Dispatcher::new(node, self.rng.random());
        }
        for key in (0..self.builders.len() as u32).map(KeyIndex) {
            if self.builders[key.0 as usize].node == node {
                self.fail_poll(node, key);
            }
        }
        let detection_ms = match kind {
            FaultKind::Crash => CRASH_DETECTION_MS,
            FaultKind::Partition => PARTITION_DETECTION_MS,
        };
        self.push_event(detection_ms, Event::Elect);
        self.push_event(duration_ms, Event::Recover(node));
    }

    /// Cuts off the planner's node, the log's leader and the machines of their site. Those machines
    /// finish their runs, and publish the records after the outage.
    pub(super) fn disconnect_site(&mut self) {
        let Some(&(site, _)) = self.planner.as_ref() else {
            return;
        };
        self.fail_log_leader();
        self.fail_planner(FaultKind::Partition, SITE_OUTAGE_MS);
        for index in (usize::from(site)..self.builders.len()).step_by(self.nodes.len()) {
            let builder = &mut self.builders[index];
            builder.disconnected_until = self.now + SITE_OUTAGE_MS;
            let node = builder.node;
            if node != site {
                self.fail_poll(node, KeyIndex(index as u32));
            }
        }
    }

    pub(super) fn recover_node(&mut self, node: NodeIndex) -> Result<()> {
        self.nodes[usize::from(node)].fault = None;
        self.attach_node(node);
        self.elect_planner()
    }

    /// Starts a planner on the first working node, unless there is one.
    pub(super) fn elect_planner(&mut self) -> Result<()> {
        let nodes = (0..)
            .zip(&self.nodes)
            .filter(|(_, node)| node.fault.is_none());
        let nodes: Vec<NodeIndex> = nodes.map(|(index, _)| index).collect();
        if let Some(&first) = nodes.first().filter(|_| self.planner.is_none()) {
            let mut planner = Planner::new(
                self.now,
                &self.log.state,
                self.settings.limits,
                self.estimates.clone(),
            )?;
            if !self.settings.has_speculation {
                planner.disable_speculation();
            }
            self.planner = Some((first, planner));
            nodes.into_iter().for_each(|node| self.attach_node(node));
        }
        Ok(())
    }

    fn attach_node(&mut self, index: NodeIndex) {
        if let Some((_, planner)) = &mut self.planner {
            planner.attach_node(self.now, index);
            let node = &mut self.nodes[usize::from(index)];
            node.session += 1;
            node.dispatcher.stop_redirecting();
            node.dispatcher.report_snapshot(self.now);
        }
    }
}
