//! Moves the leadership away from a replica that sends heartbeats but cannot serve, which no
//! election would replace: its disk is slow, its peers cannot dial it, or it is being removed.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;

use crate::messages::Request;
use crate::silence::SilenceTracker;
use crate::types::Raft;
use crate::{Consensus, PeerError, Role};

/// A replica is stalled during a sample if entries wait and none becomes durable, or none is applied.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Half of the 32 samples that are kept.
const MAX_STALL_COUNT: u32 = u32::BITS / 2;
/// How much less a majority must stall. Where the load slows all replicas, an election gains nothing.
const MIN_IMPROVEMENT_FACTOR: u32 = 4;
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// The receiver of [`Request::CheckCandidacy`] waits up to [`PEER_TIMEOUT`] for its own peers.
const CANDIDACY_TIMEOUT: Duration = PEER_TIMEOUT.saturating_mul(2);
/// A tracked operation is stuck after 3 s.
const MAX_OPERATION_SAMPLE_COUNT: u64 = 30;
/// A follower dials its leader every 0.4 s, so it is cut off if it has not reported a connection for 5 s.
const MAX_SILENT_SAMPLE_COUNT: u64 = 50;
/// A request within 1 s shows that its sender is live, although a request to it has failed.
const RECENT_SAMPLE_COUNT: u64 = 10;
/// A leader sends an append every 0.1 s, and the next one after at most 2 s if a request hangs.
const APPEND_SAMPLE_COUNT: u64 = 30;
/// How long a replica that could not serve as the leader does not campaign. It is bounded because
/// that replica may have the only log that can win.
const CAMPAIGN_DELAY: Duration = Duration::from_secs(10);

/// Times are counted in samples, so that a pause of this process is no evidence.
#[derive(Default)]
pub(crate) struct Activity {
    sample_count: u64,
    /// The last sample at which this replica did not lead.
    leadership_start: u64,
    /// When each peer's last request arrived.
    request_times: BTreeMap<u64, u64>,
    /// When each peer last reported that it is connected to this leader in both directions.
    connection_times: BTreeMap<u64, u64>,
    /// When each leader's last append arrived.
    append_times: BTreeMap<u64, u64>,
    /// The start of each tracked operation in progress.
    operation_starts: Vec<u64>,
}

impl Activity {
    pub(crate) fn record_request(&mut self, sender_id: u64) {
        self.request_times.insert(sender_id, self.sample_count);
    }

    pub(crate) fn record_connection(&mut self, sender_id: u64) {
        self.connection_times.insert(sender_id, self.sample_count);
    }

    pub(crate) fn record_append(&mut self, leader_id: u64) {
        self.append_times.insert(leader_id, self.sample_count);
    }

    pub(crate) fn has_recent_append(&self, leader_id: u64) -> bool {
        self.append_times
            .get(&leader_id)
            .is_some_and(|time| self.sample_count - time <= APPEND_SAMPLE_COUNT)
    }

    fn has_recent_request(&self, id: u64) -> bool {
        self.request_times
            .get(&id)
            .is_some_and(|time| self.sample_count - time <= RECENT_SAMPLE_COUNT)
    }

    fn is_connected_to_majority(&self, own_id: u64, voter_ids: &BTreeSet<u64>) -> bool {
        let is_connected = |id: &&u64| {
            let time = self.connection_times.get(id).copied().unwrap_or(0);
            **id == own_id
                || self.sample_count - time.max(self.leadership_start) <= MAX_SILENT_SAMPLE_COUNT
        };
        voter_ids.iter().filter(is_connected).count() > voter_ids.len() / 2
    }
}

impl Consensus {
    /// Runs a blocking `operation` that the service needs, and that normally takes milliseconds.
    /// A leader gives up the leadership while one is stuck.
    pub fn track_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let mut activity = self.0.activity.lock();
        let start = activity.sample_count;
        activity.operation_starts.push(start);
        let output = parking_lot::MutexGuard::unlocked(&mut activity, operation);
        let index = activity
            .operation_starts
            .partition_point(|other| *other < start);
        activity.operation_starts.remove(index);
        output
    }

    /// Returns this replica and the voters that answered its last request or have dialed it recently.
    /// It is current on the leader only.
    pub fn list_live_voter_ids(&self) -> BTreeSet<u64> {
        let (mut ids, activity) = (self.get_status().voter_ids, self.0.activity.lock());
        ids.retain(|id| !self.has_peer_failed(*id) || activity.has_recent_request(*id));
        ids
    }

    /// Returns why this replica cannot serve although it takes part in Raft.
    pub fn find_service_failure(&self) -> Option<&'static str> {
        let own_id = self.0.transport.config.id;
        let status = self.get_status();
        let is_member = self
            .0
            .progress
            .borrow()
            .desired_members
            .iter()
            .any(|member| member.id == own_id);
        let activity = self.0.activity.lock();
        let is_stuck = |start: &u64| activity.sample_count - start > MAX_OPERATION_SAMPLE_COUNT;
        if !is_member {
            Some("the charter does not list this replica")
        } else if activity.operation_starts.first().is_some_and(is_stuck) {
            Some("a read of this replica's index is stuck")
        } else if status.role == Role::Leader
            && !activity.is_connected_to_majority(own_id, &status.voter_ids)
        {
            Some("most replicas cannot connect to this leader")
        } else {
            None
        }
    }

    pub(crate) fn count_stalls(&self) -> u32 {
        self.0.stall_samples.load(Relaxed).count_ones()
    }

    pub(crate) async fn monitor_stalls(&self, raft: &Raft) -> Infallible {
        // The finished and the requested index of the writer and of the state machine.
        let read_indexes = || {
            let committed = raft.metrics().borrow_watched().local_committed;
            [
                self.0.store.get_write_progress(),
                (
                    self.get_applied_index(),
                    committed.map_or(0, |log_id| log_id.index),
                ),
            ]
        };
        let mut has_handed_over = false;
        let mut campaign_time = Instant::now();
        let mut silence = SilenceTracker::new(Instant::now());
        let mut last_contact = None;
        loop {
            let before = read_indexes();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let is_stalled = before.into_iter().zip(read_indexes()).any(
                |((finished, requested), (now_finished, _))| {
                    finished < requested && finished == now_finished
                },
            );
            let samples = &self.0.stall_samples;
            samples.store(samples.load(Relaxed) << 1 | u32::from(is_stalled), Relaxed);
            let status = self.get_status();
            let stall_count = self.count_stalls();
            let contact = {
                let receiver = raft.metrics();
                let metrics = receiver.borrow_watched();
                (
                    status.role == Role::Leader,
                    metrics.last_quorum_acked,
                    metrics.last_leader_contact,
                )
            };
            silence.record_sample(
                Instant::now(),
                last_contact.replace(contact) != Some(contact),
            );
            let is_silent = status.role == Role::Leader && !silence.allows_appends();
            self.0.transport.is_leader_silent.store(is_silent, Relaxed);
            {
                let mut activity = self.0.activity.lock();
                activity.sample_count += 1;
                if status.role != Role::Leader {
                    activity.leadership_start = activity.sample_count;
                }
            }
            if status.role == Role::Leader
                && Instant::now() >= campaign_time
                && let Some(cause) = self.find_service_failure()
                && let Some(successor_id) = self.find_serving_successor().await
            {
                tracing::warn!("giving up the leadership: {cause}");
                campaign_time = Instant::now() + CAMPAIGN_DELAY;
                let _ = raft.trigger().transfer_leader(successor_id).await;
            } else if has_handed_over {
                // It campaigns again once it is idle or fast, so a group is never left without a candidate.
                has_handed_over = stall_count > 0;
            } else if status.role == Role::Leader
                && stall_count > MAX_STALL_COUNT
                && let Some(successor_id) = self
                    .find_faster_successor(stall_count / MIN_IMPROVEMENT_FACTOR)
                    .await
            {
                tracing::warn!(
                    stall_count,
                    "this replica's disk is slow, so it gives up the leadership"
                );
                has_handed_over = true;
                // This only silences the leader. The successor needs a pre-vote to learn the fences.
                let _ = raft.trigger().transfer_leader(successor_id).await;
            }
            let mut backoff = self.0.election_backoff.lock();
            let may_campaign =
                backoff.allows_campaign(status.term, Instant::now()) && silence.allows_campaign();
            raft.runtime_config()
                .elect(may_campaign && !has_handed_over && Instant::now() >= campaign_time);
        }
    }

    /// Returns the other voters that answer, have recovered, and have stalled at most `max_stall_count` times.
    async fn list_responsive_voter_ids(&self, max_stall_count: u32) -> Vec<u64> {
        let transport = &self.0.transport;
        let check_peer = async |id: u64| {
            let stall_count = transport.call::<u32>(id, &Request::CountStalls, PEER_TIMEOUT);
            (stall_count.await.ok()? <= max_stall_count).then_some(id)
        };
        let results = join_all(Vec::from_iter(self.list_other_voter_ids().map(check_peer))).await;
        results.into_iter().flatten().collect()
    }

    fn list_other_voter_ids(&self) -> impl Iterator<Item = u64> {
        let voter_ids = self.get_status().voter_ids.into_iter();
        voter_ids.filter(|id| *id != self.0.transport.config.id)
    }

    /// Returns a voter, if a majority without this replica has stalled at most `max_stall_count` times.
    async fn find_faster_successor(&self, max_stall_count: u32) -> Option<u64> {
        let faster_ids = self.list_responsive_voter_ids(max_stall_count).await;
        let voter_count = self.get_status().voter_ids.len();
        faster_ids.get(voter_count / 2).copied()
    }

    /// Handles [`Request::CheckCandidacy`]. The majority may include the current leader, which still votes.
    pub(crate) async fn can_lead(&self) -> bool {
        self.find_service_failure().is_none()
            && self.count_stalls() <= MAX_STALL_COUNT
            && self.list_responsive_voter_ids(MAX_STALL_COUNT).await.len()
                >= self.get_status().voter_ids.len() / 2
    }

    /// Returns the first voter that reports that it can lead. Each checks its own connections,
    /// because those of a leader that cannot serve say nothing about them.
    async fn find_serving_successor(&self) -> Option<u64> {
        let transport = &self.0.transport;
        let check_peer = async |id: u64| {
            let can_lead = transport.call::<bool>(id, &Request::CheckCandidacy, CANDIDACY_TIMEOUT);
            (id, can_lead.await)
        };
        let mut results = FuturesUnordered::from_iter(self.list_other_voter_ids().map(check_peer));
        let mut has_outdated_peer = false;
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(true) => return Some(id),
                Err(PeerError::Request(error)) => {
                    has_outdated_peer |= error.get_status() == Some(StatusCode::BAD_REQUEST);
                }
                _ => {}
            }
        }
        if !has_outdated_peer {
            return None;
        }
        // A voter of an earlier build cannot decode the request, so a running majority must suffice.
        let mut running_ids = self.list_responsive_voter_ids(MAX_STALL_COUNT).await;
        let other_ids = self.list_other_voter_ids();
        running_ids.extend(other_ids.filter(|id| self.0.activity.lock().has_recent_request(*id)));
        let voter_count = self.get_status().voter_ids.len();
        BTreeSet::from_iter(running_ids)
            .into_iter()
            .nth(voter_count / 2)
    }
}
