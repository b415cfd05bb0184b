//! Keeps a running replica out of an epoch whose accepted loss may have abandoned its log.
//!
//! Raft adopts every higher term. Replicas that only the abandoned entries added can be a majority
//! of their own, and would then continue those entries in the new epoch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::Notify;

use crate::RestartReason;
use crate::recovery_rule::LossAcceptance;
use crate::store::Store;
use crate::types::Ballot;

pub(crate) struct EpochGuard {
    store: Arc<Store>,
    /// The epoch of the latest acceptance to which this process has reported its log.
    accepted_epoch: AtomicU64,
    pub history_abandoned: Notify,
}

impl EpochGuard {
    pub(crate) fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            accepted_epoch: 0.into(),
            history_abandoned: Notify::new(),
        }
    }

    pub(crate) fn allow_epoch(&self, epoch: u64) {
        self.accepted_epoch.fetch_max(epoch, Relaxed);
    }

    /// Fails, and makes the running replica recover again, if it may not adopt a peer's `ballot`.
    pub(crate) fn check_ballot(&self, ballot: Ballot) -> Result<(), RestartReason> {
        let own_epoch = self.store.lock_state().vote_file.vote.ballot.get_epoch();
        // An epoch before the accepted one can have another membership.
        let epoch = ballot.get_epoch();
        self.restart_unless(epoch <= own_epoch || epoch == self.accepted_epoch.load(Relaxed))
    }

    /// Fails, and makes the running replica recover again, unless `acceptance` admits its log.
    pub(crate) fn check_log(&self, acceptance: &LossAcceptance) -> Result<(), RestartReason> {
        let state = self.store.lock_state();
        self.restart_unless(
            acceptance.admits_log(state.positions.last, &state.get_membership(u64::MAX).1),
        )
    }

    fn restart_unless(&self, may_run: bool) -> Result<(), RestartReason> {
        if may_run {
            return Ok(());
        }
        self.history_abandoned.notify_one();
        Err(RestartReason::HistoryAbandoned)
    }
}
