//! Which node plans. A planner keeps its role while it makes as much progress as any other node;
//! without one, the first node of the charter among those that make the most takes over. Two planners
//! at once cost repeated runs and nothing else, so no quorum is needed and one node is enough.
//!
//! A driver does the following on each node that has replayed the log:
//! - Every [`HEARTBEAT_INTERVAL_MS`] it calls [`Election::handle_tick`], assumes the [`Role`], and
//!   sends the heartbeat to the other nodes, directly and through the log's replicas.
//! - It passes each heartbeat that it receives, its own included, to [`Election::handle_heartbeat`].
//! - It exercises each [`Duty`] in any role, at least once a second, and reports each success.
//! - It reports each answer in its session with a planner, each poll, and each heartbeat that a peer sends directly.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hearth_api::heartbeat::Heartbeat;

use crate::Millis;
use crate::protocol::NodeIndex;
use crate::quorum_trial::QuorumTrial;

pub const HEARTBEAT_INTERVAL_MS: Millis = 200;
/// A node is lost after this long without a new heartbeat or an answer in a session.
const NODE_TIMEOUT_MS: Millis = 1_500;
/// A duty is stalled after this long without progress. It covers an election of the log's leader.
pub const STALL_TIMEOUT_MS: Millis = 4_000;
/// How long another node must do better before this one leaves the role to it. When a shared outage
/// ends, every node recovers within this time.
const HANDOVER_DELAY_MS: Millis = 2_000;
/// After a stall, a node that does not plan reports the duty as stalled until its progress has lasted this
/// long. Single answers from a service that is slow for all nodes then outrank no planner.
const RECOVERY_DURATION_MS: Millis = 1_000;
/// A dispatcher releases its builders after this long without an answer from a live planner.
const SESSION_SILENCE_TIMEOUT_MS: Millis = 3_000;
/// A builder that no node serves spends at most this long on each before it tries the next.
const POLL_ATTEMPT_MS: Millis = 6_000;
/// The [`Heartbeat::machine_count`] of a dispatcher that refuses polls because it cannot reach the planner.
const REFUSING_MACHINE_COUNT: u64 = 2;

/// The lowest bit of [`Heartbeat::stalled_duties`]: peers are alive, and none reaches the node. It ranks
/// below each [`Duty`], because the fault may be that of peers that reach nothing.
const UNREACHABLE_BIT: u8 = 1;
/// The bits from this one up hold the value of [`Election::set_mirror_deficit`].
const MIRROR_DEFICIT_SHIFT: u32 = 4;
const MAX_MIRROR_DEFICIT: u8 = u8::MAX >> MIRROR_DEFICIT_SHIFT;

/// Orders values of [`Heartbeat::stalled_duties`], the healthiest first. The mirror deficit counts least.
fn compute_rank(stalled_duties: u8) -> u8 {
    stalled_duties.rotate_right(MIRROR_DEFICIT_SHIFT)
}

/// What a node must be able to do in order to plan, the least important first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// Some mirror answers.
    QueryMirror,
    /// The log's leader answers an append, directly or through another replica.
    AppendToLog,
    /// The node applies the log's new entries, or learns that there are none.
    ReadLog,
}

impl Duty {
    pub const ALL: [Self; 3] = [Self::QueryMirror, Self::AppendToLog, Self::ReadLog];

    fn get_bit(self) -> u8 {
        UNREACHABLE_BIT << (1 + self as u8)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Planner,
    /// The node keeps a session with the planner on that node.
    Dispatcher(NodeIndex),
    /// The node waits for a planner.
    Standby,
}

#[derive(Debug)]
struct Peer {
    heartbeat: Heartbeat,
    contact_at: Millis,
}

#[derive(Debug)]
pub struct Election {
    node: NodeIndex,
    node_count: usize,
    role: Role,
    sequence: u64,
    peers: BTreeMap<NodeIndex, Peer>,
    progress_times: [Millis; Duty::ALL.len()],
    /// The progress time from which each duty's last stall counts as over. See [`RECOVERY_DURATION_MS`].
    recovery_times: [Millis; Duty::ALL.len()],
    mirror_deficit: u8,
    /// When a peer last reached this node, or no peer was alive.
    inbound_contact_at: Millis,
    last_poll_at: Option<Millis>,
    lacks_quorum: bool,
    quorum_trial: QuorumTrial,
    /// Since when another node has had fewer stalled duties.
    outranked_since: Option<Millis>,
    /// When the role changed, or the planner last answered in the session.
    session_contact_at: Millis,
    tick_at: Millis,
    /// When this process started, or resumed after a pause.
    resumed_at: Millis,
    has_resigned: bool,
}

impl Election {
    /// `node_count` is the number of the charter's schedulers.
    pub fn new(now: Millis, node: NodeIndex, node_count: usize) -> Self {
        Self {
            node,
            node_count,
            role: Role::Standby,
            sequence: 0,
            peers: BTreeMap::new(),
            progress_times: [now; Duty::ALL.len()],
            recovery_times: [now; Duty::ALL.len()],
            mirror_deficit: 0,
            inbound_contact_at: now,
            last_poll_at: None,
            lacks_quorum: false,
            quorum_trial: QuorumTrial::new(POLL_ATTEMPT_MS * node_count as Millis, node_count),
            outranked_since: None,
            session_contact_at: now,
            tick_at: now,
            resumed_at: now,
            has_resigned: false,
        }
    }

    /// Makes a node that is about to stop ineligible, so that no peer waits for its timeout. Returns
    /// whether it must keep running, because a live peer can take over and none has.
    pub fn resign_role(&mut self, now: Millis) -> bool {
        let has_successor = self.list_live_peers(now).any(|(_, peer)| peer.is_eligible);
        self.has_resigned |= has_successor;
        has_successor && !matches!(self.role, Role::Dispatcher(_))
    }

    pub fn record_progress(&mut self, now: Millis, duty: Duty) {
        let previous_time = std::mem::replace(&mut self.progress_times[duty as usize], now);
        if now >= previous_time + STALL_TIMEOUT_MS {
            self.recovery_times[duty as usize] = now + RECOVERY_DURATION_MS;
        }
    }

    /// Sets how many more mirrors must answer this node before it reaches a holder of every blob.
    pub fn set_mirror_deficit(&mut self, mirror_count: usize) {
        self.mirror_deficit = mirror_count.min(MAX_MIRROR_DEFICIT.into()) as u8;
    }

    /// Whether this node has a mirror deficit, and a peer without a stalled duty has a smaller one.
    pub fn is_cut_from_mirrors(&self, now: Millis) -> bool {
        self.list_live_peers(now)
            .any(|(_, peer)| compute_rank(peer.stalled_duties) < self.mirror_deficit)
    }

    /// Sets whether this node's planner has an action whose quorum its online operators cannot complete.
    pub fn set_lacks_quorum(&mut self, lacks_quorum: bool) {
        self.lacks_quorum = lacks_quorum;
    }

    /// Whether this planner lacks a quorum, while builders poll a node that cannot reach it.
    pub fn is_cut_from_builders(&self) -> bool {
        self.quorum_trial.is_running()
    }

    /// Notes that a peer sent its heartbeat to this node directly, and receives the responses.
    pub fn record_inbound_contact(&mut self, now: Millis) {
        self.inbound_contact_at = now;
    }

    /// Notes that a builder reached this node, whether or not it is served.
    pub fn record_poll(&mut self, now: Millis) {
        self.last_poll_at = Some(now);
    }

    /// Notes that the planner answered this node's dispatcher.
    pub fn record_session_contact(&mut self, now: Millis) {
        self.session_contact_at = now;
        if let Role::Dispatcher(node) = self.role
            && let Some(peer) = self.peers.get_mut(&node)
        {
            peer.contact_at = now;
        }
    }

    /// Heartbeats may be lost, repeated and reordered. A node that has restarted continues after the
    /// sequence of its own last heartbeat, so that one must be relayed to it.
    pub fn handle_heartbeat(&mut self, now: Millis, node: NodeIndex, heartbeat: Heartbeat) {
        if node == self.node {
            self.sequence = self.sequence.max(heartbeat.sequence);
        } else if self
            .peers
            .get(&node)
            .is_none_or(|peer| peer.heartbeat.sequence < heartbeat.sequence)
        {
            let contact_at = now;
            self.peers.insert(
                node,
                Peer {
                    heartbeat,
                    contact_at,
                },
            );
        }
    }

    /// Returns the role to assume and the heartbeat to send. `machine_count` is the number of online
    /// machines that this node's planner knows.
    pub fn handle_tick(&mut self, now: Millis, machine_count: u64) -> (Role, Heartbeat) {
        if now >= std::mem::replace(&mut self.tick_at, now) + NODE_TIMEOUT_MS {
            self.resumed_at = now;
            self.outranked_since = None;
        }
        let has_just_resumed = now < self.resumed_at + NODE_TIMEOUT_MS;
        let peers = Vec::from_iter(self.list_live_peers(now));
        if peers.is_empty() {
            self.inbound_contact_at = now;
        }
        let has_refusing_peer = peers
            .iter()
            .any(|(_, peer)| !peer.is_planner && peer.machine_count == REFUSING_MACHINE_COUNT);
        let is_cut = self.role == Role::Planner && self.lacks_quorum && has_refusing_peer;
        self.quorum_trial.handle_tick(now, is_cut);
        let is_yielding = self.quorum_trial.is_yielding(now);
        // A yielding node must not outrank one that only builders reach.
        let stalled_duties = self.get_stalled_bits(now)
            | self.get_recovering_bits()
            | (UNREACHABLE_BIT * u8::from(is_yielding));
        let has_polls = self
            .last_poll_at
            .is_some_and(|time| now < time + POLL_ATTEMPT_MS * self.node_count as Millis);
        let machine_count = if has_polls && self.is_cut_from_planner(now) {
            REFUSING_MACHINE_COUNT
        } else {
            machine_count.max(has_polls.into())
        };
        // Of the nodes that no peer reaches, only those that builders reach can serve any.
        let is_unused = stalled_duties & UNREACHABLE_BIT != 0 && machine_count == 0;
        let is_outranked = peers.iter().any(|(_, peer)| {
            (compute_rank(peer.stalled_duties), peer.machine_count == 0)
                < (
                    compute_rank(stalled_duties),
                    is_unused || is_yielding && peer.is_eligible,
                )
        });
        self.outranked_since = is_outranked.then(|| self.outranked_since.unwrap_or(now));
        self.sequence = self.sequence.saturating_add(1);
        let mut heartbeat = Heartbeat {
            sequence: self.sequence,
            is_planner: self.role == Role::Planner,
            is_eligible: !self.has_resigned
                && self
                    .outranked_since
                    .is_none_or(|time| now < time + HANDOVER_DELAY_MS),
            stalled_duties,
            // After a pause the count is outdated, and must not displace a successor.
            machine_count: if has_just_resumed { 0 } else { machine_count },
        };
        // Silence proves nothing until this node has listened for a whole timeout.
        let may_miss_planner = has_just_resumed && peers.len() + 1 < self.node_count;
        let role = match choose_planner(peers.into_iter().chain([(self.node, heartbeat)])) {
            Some((node, chosen)) if node != self.node && chosen.is_planner => {
                Role::Dispatcher(node)
            }
            _ if may_miss_planner => self.role,
            Some((node, _)) if node == self.node => Role::Planner,
            _ => Role::Standby,
        };
        if std::mem::replace(&mut self.role, role) != role {
            self.session_contact_at = now;
        }
        heartbeat.is_planner = role == Role::Planner;
        (role, heartbeat)
    }

    fn list_live_peers(&self, now: Millis) -> impl Iterator<Item = (NodeIndex, Heartbeat)> {
        self.peers
            .iter()
            .filter(move |(_, peer)| now < peer.contact_at + NODE_TIMEOUT_MS)
            .map(|(node, peer)| (*node, peer.heartbeat))
    }

    fn get_stalled_bits(&self, now: Millis) -> u8 {
        let is_unreachable = now >= self.inbound_contact_at + STALL_TIMEOUT_MS;
        let first_bit = UNREACHABLE_BIT * u8::from(is_unreachable);
        self.list_stalled_duties(now)
            .fold(first_bit, |bits, duty| bits | duty.get_bit())
            | (self.mirror_deficit << MIRROR_DEFICIT_SHIFT)
    }

    fn get_recovering_bits(&self) -> u8 {
        let is_recovering = |duty: &Duty| {
            self.role != Role::Planner
                && self.progress_times[*duty as usize] < self.recovery_times[*duty as usize]
        };
        let duties = Duty::ALL.into_iter().filter(is_recovering);
        duties.fold(0, |bits, duty| bits | duty.get_bit())
    }

    /// Returns the live peers that no other node reaches.
    pub fn list_unreachable_peers(&self, now: Millis) -> Vec<NodeIndex> {
        self.list_live_peers(now)
            .filter(|(_, peer)| peer.stalled_duties & UNREACHABLE_BIT != 0)
            .map(|(node, _)| node)
            .collect()
    }

    /// Whether no peer reaches this node, although one of them is healthy.
    pub fn is_unreachable(&self, now: Millis) -> bool {
        self.get_stalled_bits(now) & UNREACHABLE_BIT != 0
            && self
                .list_live_peers(now)
                .any(|(_, peer)| compute_rank(peer.stalled_duties) <= MAX_MIRROR_DEFICIT)
    }

    /// Whether neither this node nor a live peer can use the log, while a node that it does not hear
    /// may. The node then refuses polls, so that its builders try that node.
    pub fn is_isolated(&self, now: Millis) -> bool {
        let log_bits = Duty::AppendToLog.get_bit() | Duty::ReadLog.get_bit();
        self.get_stalled_bits(now) & log_bits != 0
            && self.list_live_peers(now).count() + 1 < self.node_count
            && self
                .list_live_peers(now)
                .all(|(_, peer)| peer.stalled_duties & log_bits != 0)
    }

    /// The node is unhealthy while any duty is stalled.
    pub fn list_stalled_duties(&self, now: Millis) -> impl Iterator<Item = Duty> {
        Duty::ALL
            .into_iter()
            .filter(move |duty| now >= self.progress_times[*duty as usize] + STALL_TIMEOUT_MS)
    }

    /// Whether a planner is alive that this node cannot reach. The node then refuses polls, so that
    /// its builders move to a node that gets orders.
    pub fn is_cut_from_planner(&self, now: Millis) -> bool {
        matches!(self.role, Role::Dispatcher(_))
            && now >= self.session_contact_at + SESSION_SILENCE_TIMEOUT_MS
    }
}

/// Of two planners, the one with more machines stays. The other was on the smaller side of a
/// partition, where it took most of the fleet for lost and learned that as failures.
fn choose_planner(
    nodes: impl Iterator<Item = (NodeIndex, Heartbeat)>,
) -> Option<(NodeIndex, Heartbeat)> {
    nodes
        .filter(|(_, heartbeat)| heartbeat.is_eligible)
        .max_by_key(|(node, heartbeat)| {
            (
                heartbeat.is_planner.then_some(heartbeat.machine_count),
                Reverse(compute_rank(heartbeat.stalled_duties)),
                Reverse(*node),
            )
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three nodes whose heartbeats arrive one tick late.
    struct Group {
        now: Millis,
        elections: [Election; 3],
        machine_counts: [u64; 3],
        stalled_duties: Vec<(usize, Duty)>,
        paused_node: Option<usize>,
        isolated_node: Option<usize>,
        unreachable_nodes: Vec<usize>,
        takeover_count: usize,
    }

    impl Group {
        fn start() -> Self {
            let mut group = Self {
                now: 0,
                elections: [0, 1, 2].map(|node| Election::new(0, node, 3)),
                machine_counts: [10; 3],
                stalled_duties: Vec::new(),
                paused_node: None,
                isolated_node: None,
                unreachable_nodes: Vec::new(),
                takeover_count: 0,
            };
            assert_eq!(group.run_for(3 * HEARTBEAT_INTERVAL_MS), [0]);
            group
        }

        /// Returns the planners at the end.
        fn run_for(&mut self, duration_ms: Millis) -> Vec<usize> {
            let nodes = Vec::from_iter((0..3).filter(|node| Some(*node) != self.paused_node));
            for _ in 0..duration_ms / HEARTBEAT_INTERVAL_MS {
                self.now += HEARTBEAT_INTERVAL_MS;
                let mut heartbeats = Vec::new();
                for &node in &nodes {
                    let election = &mut self.elections[node];
                    for duty in Duty::ALL {
                        if !self.stalled_duties.contains(&(node, duty)) {
                            election.record_progress(self.now, duty);
                        }
                    }
                    let was_planner = election.role == Role::Planner;
                    let (_, heartbeat) = election.handle_tick(self.now, self.machine_counts[node]);
                    self.takeover_count += usize::from(heartbeat.is_planner && !was_planner);
                    heartbeats.push((node, heartbeat));
                }
                heartbeats.retain(|(node, _)| Some(*node) != self.isolated_node);
                for &(receiver, _) in &heartbeats {
                    if !self.unreachable_nodes.contains(&receiver) {
                        self.elections[receiver].record_inbound_contact(self.now);
                    }
                    for &(sender, heartbeat) in &heartbeats {
                        self.elections[receiver].handle_heartbeat(
                            self.now,
                            sender as NodeIndex,
                            heartbeat,
                        );
                    }
                }
            }
            Vec::from_iter(
                nodes
                    .into_iter()
                    .filter(|node| self.elections[*node].role == Role::Planner),
            )
        }
    }

    #[test]
    fn a_stopping_planner_is_replaced_within_three_heartbeats() {
        let mut group = Group::start();
        assert!(group.elections[0].resign_role(group.now));
        assert_eq!(group.run_for(3 * HEARTBEAT_INTERVAL_MS), [1]);
        assert!(!group.elections[0].resign_role(group.now));

        let mut single = Election::new(0, 0, 1);
        assert!(!single.resign_role(0));
        assert_eq!(single.handle_tick(0, 1).0, Role::Planner);
    }

    #[test]
    fn a_planner_with_a_stalled_duty_hands_over_to_a_node_that_has_none() {
        for duty in Duty::ALL {
            let mut group = Group::start();
            group.stalled_duties = vec![(0, duty), (1, duty)];
            assert_eq!(group.run_for(7_000), [2]);
            assert!(group.elections[0].list_stalled_duties(group.now).eq([duty]));
            group.stalled_duties.clear();
            assert_eq!(group.run_for(60_000), [2]);
            assert_eq!(group.takeover_count, 2);
        }
    }

    #[test]
    fn a_planner_hands_over_to_a_healthy_node_with_a_smaller_mirror_deficit() {
        let mut group = Group::start();
        group
            .elections
            .iter_mut()
            .for_each(|election| election.set_mirror_deficit(1));
        assert_eq!(group.run_for(60_000), [0]);
        assert!(!group.elections[0].is_cut_from_mirrors(group.now));
        group.elections[2].set_mirror_deficit(0);
        assert_eq!(group.run_for(4_000), [2]);
        assert!(group.elections[0].is_cut_from_mirrors(group.now));
        group.stalled_duties = vec![(2, Duty::AppendToLog)];
        assert_eq!(group.run_for(8_000), [0]);
    }

    #[test]
    fn an_unreachable_planner_hands_over_only_to_a_reachable_node() {
        let mut group = Group::start();
        group.unreachable_nodes = vec![0, 1, 2];
        assert_eq!((group.run_for(60_000), group.takeover_count), (vec![0], 1));
        group.unreachable_nodes = vec![0];
        assert_eq!(group.run_for(4_000), [1]);
        assert!(group.elections[0].is_unreachable(group.now));
        assert_eq!(group.elections[2].list_unreachable_peers(group.now), [0]);
        assert_eq!((group.run_for(60_000), group.takeover_count), (vec![1], 2));
    }

    #[test]
    fn a_planner_that_nobody_reaches_hands_over_to_a_node_that_only_builders_reach() {
        let mut group = Group::start();
        group.unreachable_nodes = vec![0, 1, 2];
        group.machine_counts = [0; 3];
        for _ in 0..10 {
            group.elections[2].record_poll(group.now);
            assert_eq!((group.run_for(10_000), group.takeover_count), (vec![2], 2));
        }
    }

    /// Returns for how many of 3,600 seconds each node plans, if the builders that a quorum needs reach only
    /// `quorum_node`, and no dispatcher reaches a planner.
    fn count_planning_seconds(
        unreachable_nodes: &[usize],
        quorum_node: Option<usize>,
    ) -> ([u32; 3], usize) {
        let mut group = Group::start();
        group.unreachable_nodes = unreachable_nodes.to_vec();
        group.machine_counts = [1; 3];
        let mut durations = [0; 3];
        for _ in 0..3_600 {
            for (node, election) in group.elections.iter_mut().enumerate() {
                election.record_poll(group.now);
                election.set_lacks_quorum(Some(node) != quorum_node);
            }
            for node in group.run_for(1_000) {
                durations[node] += 1;
            }
        }
        (durations, group.takeover_count)
    }

    #[test]
    fn a_planner_without_a_quorum_hands_over_to_the_node_that_builders_reach() {
        for unreachable_nodes in [&[][..], &[0, 1, 2]] {
            for node in 0..3 {
                let (durations, _) = count_planning_seconds(unreachable_nodes, Some(node));
                assert!(durations[node] > 3_540, "{durations:?}");
            }
        }
        let (durations, _) = count_planning_seconds(&[2], Some(2));
        assert!(durations[2] > 1_800, "{durations:?}");
    }

    #[test]
    fn nodes_that_all_lack_a_quorum_take_ever_longer_turns() {
        let (durations, takeover_count) = count_planning_seconds(&[0, 1, 2], None);
        assert!(durations.iter().sum::<u32>() > 3_580, "{durations:?}");
        assert!(
            durations.iter().all(|seconds| *seconds > 300),
            "{durations:?}"
        );
        assert!(takeover_count < 20, "{takeover_count}");
    }

    #[test]
    fn a_node_without_the_log_releases_its_builders_only_if_it_misses_a_peer() {
        let mut group = Group::start();
        group.stalled_duties = Vec::from_iter((0..3).map(|node| (node, Duty::ReadLog)));
        group.run_for(10_000);
        assert!(!group.elections[0].is_isolated(group.now));
        group.stalled_duties.truncate(1);
        group.isolated_node = Some(0);
        group.run_for(2_000);
        let states = group
            .elections
            .each_ref()
            .map(|each| each.is_isolated(group.now));
        assert_eq!(states, [true, false, false]);
    }

    #[test]
    fn a_shared_outage_causes_no_handover() {
        let mut group = Group::start();
        group.stalled_duties = Vec::from_iter((0..3).map(|node| (node, Duty::AppendToLog)));
        group.run_for(60_000);
        group.stalled_duties.truncate(1);
        group.run_for(1_600);
        group.stalled_duties.clear();
        assert_eq!((group.run_for(10_000), group.takeover_count), (vec![0], 1));
    }

    #[test]
    fn a_service_that_answers_each_node_every_eight_seconds_causes_no_handover() {
        for duty in Duty::ALL {
            let mut group = Group::start();
            group.stalled_duties = Vec::from_iter((0..3).map(|node| (node, duty)));
            group.run_for(STALL_TIMEOUT_MS);
            for node in (0..3).cycle().take(30) {
                group.elections[node].record_progress(group.now, duty);
                group.run_for(2_800);
            }
            assert_eq!(group.takeover_count, 1, "{duty:?}");
        }
    }

    #[test]
    fn a_paused_planner_is_replaced_and_does_not_displace_its_successor() {
        let mut group = Group::start();
        (group.machine_counts[0], group.paused_node) = (100, Some(0));
        assert_eq!(group.run_for(2_000), [1]);
        group.paused_node = None;
        assert_eq!((group.run_for(10_000), group.takeover_count), (vec![1], 2));
    }

    #[test]
    fn a_paused_or_restarted_dispatcher_does_not_take_over() {
        let mut group = Group::start();
        group.paused_node = Some(1);
        group.run_for(60_000);
        group.paused_node = None;
        group.elections[2] = Election::new(group.now, 2, 3);
        assert_eq!((group.run_for(10_000), group.takeover_count), (vec![0], 1));
    }

    #[test]
    fn the_planner_with_more_machines_stays_after_a_partition() {
        let mut group = Group::start();
        group.machine_counts = [800, 1_700, 0];
        group.isolated_node = Some(0);
        assert_eq!(group.run_for(5_000), [0, 1]);
        group.isolated_node = None;
        assert_eq!(group.run_for(1_000), [1]);
    }

    #[test]
    fn a_dispatcher_that_cannot_reach_a_live_planner_releases_its_builders() {
        let mut group = Group::start();
        assert_eq!(group.run_for(SESSION_SILENCE_TIMEOUT_MS), [0]);
        let election = &mut group.elections[1];
        assert!(election.is_cut_from_planner(group.now));
        election.record_session_contact(group.now);
        assert!(!election.is_cut_from_planner(group.now));
    }
}
