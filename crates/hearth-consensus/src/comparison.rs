//! Keeps a running replica from following or electing the other side of a fork, whose entries can
//! have the same positions as its own. A fork lacks a membership entry of the other side, so a
//! replica that lacks a sender's last one first compares their common entries.

use std::convert::Infallible;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Consensus;
use crate::messages::Request;
use crate::recovery::ForkError;
use crate::types::{Ballot, Position};

#[derive(Default)]
pub(crate) struct Comparison {
    pub state: Mutex<ComparisonState>,
    requested: Notify,
}

#[derive(Default)]
pub(crate) struct ComparisonState {
    /// The ballot of the recovery or of the last accepted append. Its requests need no comparison.
    pub leader_ballot: Ballot,
    /// The last refused sender's id, and the position of its last membership entry.
    pending: (u64, Position),
    /// That position and the end of this replica's log at the last comparison without a difference.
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
    ) -> Result<(), String> {
        let log = self.0.store.lock_state();
        let mut state = self.0.comparison.state.lock();
        if log.get_membership(membership.index).0 != membership
            && state.verified != Some((membership, log.positions.last))
            && request.get_ballot() != Some(state.leader_ballot)
        {
            state.pending = (sender_id, membership);
            self.0.comparison.requested.notify_one();
            return Err(format!(
                "this replica lacks the membership entry {}, and has not compared its log with that of replica {sender_id}",
                membership.index
            ));
        }
        if let Request::Append(append) | Request::PipelinedAppend(append) = request {
            state.leader_ballot = state.leader_ballot.max(append.vote.ballot);
        }
        Ok(())
    }

    /// Runs the requested comparisons. After a difference the replica recovers again, which names the fork.
    pub(crate) async fn run_comparisons(&self) -> Infallible {
        let Comparison { state, requested } = &self.0.comparison;
        loop {
            requested.notified().await;
            let (peer_id, membership) = state.lock().pending;
            let positions = Some((membership, self.0.store.lock_state().positions.last));
            if state.lock().verified == positions {
                continue;
            }
            match self.compare_with_peer(peer_id).await {
                Ok(()) => state.lock().verified = positions,
                Err(error) => {
                    tracing::warn!("cannot verify the log of replica {peer_id}: {error:#}");
                    if error.is::<ForkError>() {
                        self.0.epoch_guard.history_abandoned.notify_one();
                    }
                }
            }
        }
    }
}
