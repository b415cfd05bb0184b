//! A leader that is about to stop has a successor elected, without the election timeout.
//!
//! The election is an ordinary one, with the pre-vote in which a candidate learns the fences. The
//! leader only ends the leases that would refuse it. No read depends on a lease.

use std::time::Duration;

use futures::future::join_all;
use hearth_io::HttpError;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::timeout;

use crate::messages::Request;
use crate::types::{Position, Raft, Vote};
use crate::{Consensus, Role};

/// Past this, the peers' own election timeouts have expired.
const RESIGNATION_TIMEOUT: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_millis(400);

impl Consensus {
    /// Returns at once unless this replica leads and a majority is live without it. Otherwise it refuses
    /// proposals, and returns when another replica leads, or after a second.
    pub async fn resign_leadership(&self) {
        if let Ok(raft) = self.get_raft()
            && self.get_status().role == Role::Leader
        {
            let _ = timeout(RESIGNATION_TIMEOUT, self.elect_successor(&raft)).await;
        }
    }

    async fn elect_successor(&self, raft: &Raft) -> Option<()> {
        let transport = &self.0.transport;
        let own_id = transport.config.id;
        let mut peer_ids = self.list_live_voter_ids();
        peer_ids.remove(&own_id);
        if peer_ids.len() <= self.get_status().voter_ids.len() / 2 {
            return None;
        }
        let metrics = raft.metrics().borrow_watched().clone();
        let matched = metrics.replication?;
        let successor_id = *peer_ids.iter().max_by_key(|id| matched.get(*id))?;
        tracing::info!(successor_id, "giving up the leadership before the shutdown");
        raft.trigger().transfer_leader(successor_id).await.ok()?;
        // It follows the transfer in openraft's queue, so no entry is appended after `last`.
        let last = raft
            .with_raft_state(|state| state.log_ids.last().copied())
            .await
            .ok()??;
        let end_lease = |id: u64, campaign_position: Option<Position>| async move {
            let request = Request::EndLease {
                vote: metrics.vote.into(),
                campaign_position,
            };
            transport.call::<()>(id, &request, PEER_TIMEOUT).await
        };
        peer_ids.remove(&successor_id);
        join_all(Vec::from_iter(
            peer_ids.iter().map(|id| end_lease(*id, None)),
        ))
        .await;
        end_lease(successor_id, Some(last.into())).await.ok()?;
        let has_successor =
            |status: &crate::Status| status.leader_id.is_some_and(|id| id != own_id);
        self.watch_status()
            .wait_for(has_successor)
            .await
            .ok()
            .map(drop)
    }

    /// Handles [`Request::EndLease`]. openraft ignores it unless `vote` is this replica's current one.
    pub(crate) async fn end_lease(
        &self,
        vote: Vote,
        campaign_position: Option<Position>,
    ) -> Result<(), HttpError> {
        let raft = self.get_raft().map_err(HttpError::unavailable)?;
        if let Some(position) = campaign_position {
            let result = timeout(PEER_TIMEOUT, self.0.store.wait_for_entry(position)).await;
            result.map_err(HttpError::unavailable)?;
        }
        // With this replica as the target, openraft would campaign without a pre-vote.
        let request = TransferLeaderRequest::new(vote.into(), vote.ballot.replica_id, None);
        let result = raft.handle_transfer_leader(request).await;
        result
            .map_err(HttpError::unavailable)?
            .map_err(HttpError::unavailable)?;
        if campaign_position.is_some() {
            raft.trigger()
                .elect(true)
                .await
                .map_err(HttpError::unavailable)?;
        }
        Ok(())
    }
}
