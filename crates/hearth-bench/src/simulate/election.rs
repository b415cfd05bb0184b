//! Drives the real election: heartbeats, duties, roles, and the sessions with the planner.

use std::collections::BTreeMap;

use anyhow::Result;
use hearth_api::heartbeat::Heartbeat;
use hearth_planner::election::{Duty, Role};
use hearth_planner::protocol::NodeIndex;
use hearth_planner::{LOG_SAMPLE_INTERVAL_MS, Millis, Planner};

use super::network::Endpoint::{self, Log, Mirrors, Scheduler};
use super::world::{Event, World};

/// Either end of a real session gives it up after this much silence.
const SESSION_TIMEOUT_MS: Millis = 2_000;

/// One end of a session between a dispatcher and a planner. Messages of another one are dropped.
#[derive(Debug, Clone, Copy)]
pub(super) struct Session {
    pub id: u64,
    pub peer: NodeIndex,
    contact_at: Millis,
}

pub(super) struct ActivePlanner {
    pub planner: Planner,
    pub sessions: BTreeMap<NodeIndex, Session>,
}

impl World<'_> {
    pub(super) fn hold_elections(&mut self) -> Result<()> {
        for index in self.list_running_nodes() {
            for duty in self.list_possible_duties(index) {
                self.nodes[usize::from(index)]
                    .election
                    .record_progress(self.now, duty);
            }
            let node = &mut self.nodes[usize::from(index)];
            let state = node.own_state.as_ref().unwrap_or(&self.log.state);
            if node
                .log_sizes
                .last()
                .is_none_or(|last| self.now >= last.0 + LOG_SAMPLE_INTERVAL_MS)
            {
                node.log_sizes.push((self.now, state.get_size()));
            }
            let planner = node.planner.as_ref();
            let counts = planner
                .map(|active| active.planner.count_work(state))
                .unwrap_or_default();
            node.election.set_lacks_quorum(counts.lacks_quorum);
            let (role, heartbeat) = node.election.handle_tick(self.now, counts.machine_count);
            node.dispatcher
                .set_unreachable_nodes(node.election.list_unreachable_peers(self.now));
            if std::mem::replace(&mut node.role, role) != role {
                self.stop_planner(index);
                if role == Role::Planner {
                    self.start_planner(index)?;
                }
            }
            self.send_heartbeat(index, heartbeat);
            self.expire_sessions(index);
            if let Role::Dispatcher(planner_node) = role {
                self.keep_session(index, planner_node);
            }
        }
        Ok(())
    }

    pub(super) fn list_possible_duties(&self, node: NodeIndex) -> Vec<Duty> {
        let is_reachable = |peer| self.get_round_trip_outage_ms(Scheduler(node), peer) == 0;
        let is_possible = |duty: &Duty| match duty {
            Duty::QueryMirror => is_reachable(Mirrors),
            Duty::AppendToLog | Duty::ReadLog => {
                is_reachable(Log) && self.now >= self.log_available_at
            }
        };
        Duty::ALL.into_iter().filter(is_possible).collect()
    }

    /// Each peer keeps the heartbeat, and answers with the newest that it has of every node.
    fn send_heartbeat(&mut self, sender: NodeIndex, heartbeat: Heartbeat) {
        let running_nodes = self.list_running_nodes().into_iter();
        let peers = running_nodes.filter(|node| *node != sender).map(Scheduler);
        self.store_heartbeat(Scheduler(sender), sender, heartbeat);
        for peer in peers.chain([Log]) {
            if self.get_round_trip_outage_ms(Scheduler(sender), peer) == 0 {
                if let Scheduler(index) = peer {
                    self.nodes[usize::from(index)]
                        .election
                        .record_inbound_contact(self.now);
                }
                let answer = self.heartbeats.get(&peer).cloned().unwrap_or_default();
                let request = BTreeMap::from([(sender, heartbeat)]);
                self.send_message(Scheduler(sender), peer, Event::Heartbeats(peer, request));
                let event = Event::Heartbeats(Scheduler(sender), answer);
                self.send_message(peer, Scheduler(sender), event);
            }
        }
    }

    pub(super) fn store_heartbeat(
        &mut self,
        receiver: Endpoint,
        node: NodeIndex,
        heartbeat: Heartbeat,
    ) {
        let newest = self
            .heartbeats
            .entry(receiver)
            .or_default()
            .entry(node)
            .or_insert(heartbeat);
        if newest.sequence < heartbeat.sequence {
            *newest = heartbeat;
        }
        if let Scheduler(index) = receiver {
            let election = &mut self.nodes[usize::from(index)].election;
            election.handle_heartbeat(self.now, node, heartbeat);
        }
    }

    fn start_planner(&mut self, index: NodeIndex) -> Result<()> {
        // Standby nodes keep a copy of the planner's estimates.
        if let Some((planner, _)) = self.find_planner() {
            self.estimates = planner.get_estimates().clone();
        }
        let node = &mut self.nodes[usize::from(index)];
        let state = node.own_state.as_ref().unwrap_or(&self.log.state);
        let mut planner = Planner::new(self.now, state, node.limits, self.estimates.clone())?;
        planner.restore_budget(self.now, state, 0)?;
        node.log_sizes.push((self.now, state.get_size()));
        planner.set_log_sizes(node.log_sizes.clone());
        if !self.settings.has_speculation {
            planner.disable_speculation();
        }
        node.planner = Some(ActivePlanner {
            planner,
            sessions: BTreeMap::new(),
        });
        self.start_session(index, index);
        Ok(())
    }

    /// Also ends the node's session with another planner.
    pub(super) fn stop_planner(&mut self, index: NodeIndex) {
        let node = &mut self.nodes[usize::from(index)];
        if let Some(active) = node.planner.take() {
            self.estimates = active.planner.get_estimates().clone();
        }
        node.session = None;
        node.dispatcher.stop_redirecting();
    }

    fn start_session(&mut self, index: NodeIndex, planner_node: NodeIndex) {
        self.session_count += 1;
        let create_end = |peer| Session {
            id: self.session_count,
            peer,
            contact_at: self.now,
        };
        if let Some(active) = &mut self.nodes[usize::from(planner_node)].planner {
            active.planner.attach_node(self.now, index);
            active.sessions.insert(index, create_end(index));
            let node = &mut self.nodes[usize::from(index)];
            node.session = Some(create_end(planner_node));
            node.dispatcher.report_snapshot(self.now);
        }
    }

    fn expire_sessions(&mut self, index: NodeIndex) {
        if let Some(ActivePlanner { planner, sessions }) =
            &mut self.nodes[usize::from(index)].planner
        {
            let is_expired = |node: &NodeIndex, session: &mut Session| {
                *node != index && self.now >= session.contact_at + SESSION_TIMEOUT_MS
            };
            for (node, _) in sessions.extract_if(.., is_expired) {
                planner.detach_node(self.now, node);
            }
        }
    }

    fn keep_session(&mut self, index: NodeIndex, planner_node: NodeIndex) {
        let is_reachable = self.nodes[usize::from(planner_node)].fault.is_none()
            && self.get_round_trip_outage_ms(Scheduler(index), Scheduler(planner_node)) == 0;
        let [node, peer] = self
            .nodes
            .get_disjoint_mut([index, planner_node].map(usize::from))
            .expect("a node is not its own dispatcher");
        let Some(session) = &mut node.session else {
            if is_reachable {
                self.start_session(index, planner_node);
            }
            return;
        };
        let other_end = peer
            .planner
            .as_mut()
            .and_then(|active| active.sessions.get_mut(&index))
            .filter(|other_end| is_reachable && other_end.id == session.id);
        if let Some(other_end) = other_end {
            session.contact_at = self.now;
            other_end.contact_at = self.now;
            node.election.record_session_contact(self.now);
        } else if is_reachable || self.now >= session.contact_at + SESSION_TIMEOUT_MS {
            self.stop_planner(index);
        }
    }
}
