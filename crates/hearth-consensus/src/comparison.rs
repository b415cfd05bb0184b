//! Keeps a running replica from following or electing the other side of a fork, whose entries can
//! have the same positions as its own. A fork lacks a membership entry of the other side, so a
//! replica that lacks a sender's last one first compares the checksums of their common entries.
//! The sender makes the requests, because the receiver may be unable to connect to it.

use std::convert::Infallible;

use anyhow::ensure;
use axum::http::StatusCode;
use futures::future::join_all;
use hearth_io::HttpError;
use parking_lot::Mutex;

use crate::Consensus;
use crate::messages::Request;
use crate::recovery::{ForkError, PROBE_TIMEOUT};
use crate::types::{Ballot, Position, Positions};

/// The refusal of a request that asks its sender for a comparison.
pub(crate) const UNCOMPARED_STATUS: StatusCode = StatusCode::PRECONDITION_FAILED;

#[derive(Default)]
pub(crate) struct Comparison {
    pub state: Mutex<ComparisonState>,
    /// Ends the run, so that the replica recovers again.
    pub fork_detected: tokio::sync::Notify,
}

#[derive(Default)]
pub(crate) struct ComparisonState {
    /// The ballot of the recovery or of the last accepted append. Its requests need no comparison.
    pub leader_ballot: Ballot,
    /// The peer's last membership entry and the end of this replica's log at the last comparison without a difference.
    verified: Option<(Position, Position)>,
}

impl Consensus {
    /// Fails, and requests a comparison, unless the log of `sender_id` is known to be no fork of
    /// this replica's. `membership` is the position of its last membership entry.
    pub(crate) fn check_common_history(
        &self,
        sender_id: u64,
        membership: Position,
        request: &Request,
    ) -> Result<(), HttpError> {
        let log = self.0.store.lock_state();
        let mut state = self.0.comparison.state.lock();
        if log.get_membership(membership.index).0 != membership
            && state.verified != Some((membership, log.positions.last))
            && request.get_ballot() != Some(state.leader_ballot)
        {
            return Err(HttpError::new(
                UNCOMPARED_STATUS,
                format!(
                    "this replica lacks the membership entry {}, and has not compared its log with that of replica {sender_id}",
                    membership.index
                ),
            ));
        }
        if let Request::Append(append) | Request::PipelinedAppend(append) = request {
            state.leader_ballot = state.leader_ballot.max(append.vote.ballot);
        }
        Ok(())
    }

    /// Fails unless the log `peer` holds the applied entries of this running replica, and the same
    /// entries up to `last`. After a difference the replica recovers again, which names the fork.
    pub(crate) async fn verify_peer_log(
        &self,
        membership: Position,
        peer: &Positions,
        last: Position,
        checksum: u32,
    ) -> anyhow::Result<()> {
        let applied_index = self.get_applied_index();
        let own = self.0.store.lock_state().positions.clone();
        ensure!(
            own.find_last_common_position(peer) == last,
            "the log has changed during the comparison"
        );
        let lacks_applied_entry = last.index < applied_index;
        ensure!(
            !lacks_applied_entry || peer.last >= own.last,
            "the sender lacks the applied entry {applied_index}"
        );
        if lacks_applied_entry || self.0.store.compute_prefix_checksum(last).await? != checksum {
            self.0.comparison.fork_detected.notify_one();
            return Err(ForkError(last.index.max(applied_index)).into());
        }
        self.0.comparison.state.lock().verified = Some((membership, own.last));
        Ok(())
    }

    async fn send_comparison(&self, peer_id: u64) -> anyhow::Result<()> {
        let transport = &self.0.transport;
        let peer = transport
            .call(peer_id, &Request::ListPositions, PROBE_TIMEOUT)
            .await?;
        let positions = self.0.store.lock_state().positions.clone();
        let last = positions.find_last_common_position(&peer);
        let checksum = self.0.store.compute_prefix_checksum(last).await?;
        let request = Request::CompareLogs {
            positions,
            last,
            checksum,
        };
        Ok(transport.call(peer_id, &request, PROBE_TIMEOUT).await?)
    }

    /// Sends a comparison to each peer that has asked for one.
    pub(crate) async fn run_comparisons(&self) -> Infallible {
        let uncompared_ids = &self.0.transport.uncompared_ids;
        let compare_logs = async |peer_id| {
            if let Err(error) = self.send_comparison(peer_id).await {
                tracing::warn!("replica {peer_id} has not verified this log: {error:#}");
            }
        };
        loop {
            drop(
                uncompared_ids
                    .subscribe()
                    .wait_for(|ids| !ids.is_empty())
                    .await,
            );
            let peer_ids = uncompared_ids.send_replace(Default::default());
            join_all(Vec::from_iter(peer_ids.into_iter().map(compare_logs))).await;
        }
    }
}
