//! Moves the leadership away from a replica with a slow disk. Such a leader still sends heartbeats,
//! so no election would replace it, and every acknowledgement waits for it.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;

use crate::messages::Request;
use crate::types::Raft;
use crate::{Consensus, Role};

/// A replica is stalled during a sample if entries wait and none becomes durable, or none is applied.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Half of the 32 samples that are kept.
const MAX_STALL_COUNT: u32 = u32::BITS / 2;
/// How much less a majority must stall. Where the load slows all replicas, an election gains nothing.
const MIN_IMPROVEMENT_FACTOR: u32 = 4;
const PEER_TIMEOUT: Duration = Duration::from_millis(500);

impl Consensus {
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
        loop {
            let before = read_indexes();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let is_stalled = (before.into_iter().zip(read_indexes())).any(
                |((finished, requested), (now_finished, _))| {
                    finished < requested && finished == now_finished
                },
            );
            let samples = &self.0.stall_samples;
            samples.store(samples.load(Relaxed) << 1 | u32::from(is_stalled), Relaxed);
            let (status, stall_count) = (self.get_status(), self.count_stalls());
            if has_handed_over {
                // It campaigns again once it is idle or fast, so a group is never left without a candidate.
                has_handed_over = stall_count > 0;
            } else if status.role == Role::Leader
                && stall_count > MAX_STALL_COUNT
                && let Some(successor_id) = self.find_successor(stall_count).await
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
            let may_campaign = backoff.allows_campaign(status.term, Instant::now());
            raft.runtime_config()
                .elect(may_campaign && !has_handed_over);
        }
    }

    /// Returns a voter, if a majority stalls much less than this replica.
    async fn find_successor(&self, stall_count: u32) -> Option<u64> {
        let (transport, voter_ids) = (&self.0.transport, self.get_status().voter_ids);
        let check_peer = async |&id: &u64| {
            let count: u32 = transport
                .call(id, &Request::CountStalls, PEER_TIMEOUT)
                .await
                .ok()?;
            (count * MIN_IMPROVEMENT_FACTOR <= stall_count).then_some(id)
        };
        let peer_ids = voter_ids.iter().filter(|id| **id != transport.config.id);
        let faster_ids = Vec::from_iter(
            join_all(Vec::from_iter(peer_ids.map(check_peer)))
                .await
                .into_iter()
                .flatten(),
        );
        faster_ids.get(voter_ids.len() / 2).copied()
    }
}
