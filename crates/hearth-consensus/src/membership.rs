//! Moves Raft's membership toward the members that the state machine calls for.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;

use crate::types::{Membership, Raft};
use crate::{Consensus, Role};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that applies nothing and hears no leader for this long asks its peers who the members are.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);

impl Consensus {
    pub(crate) async fn maintain_membership(&self, raft: &Raft) -> Infallible {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if self.get_status().role == Role::Leader && !self.has_desired_membership() {
                match tokio::time::timeout(CHANGE_TIMEOUT, self.advance_membership(raft)).await {
                    Ok(Ok(())) => {}
                    Ok(Err(error)) => tracing::warn!("cannot change the membership yet: {error:#}"),
                    Err(_) => tracing::warn!(
                        "the membership change has not committed after {CHANGE_TIMEOUT:?}"
                    ),
                }
            }
        }
    }

    /// A replica that missed a membership change would otherwise refuse a new member as its leader.
    /// The probes also notice the return of a replica that is declared lost.
    pub(crate) async fn discover_members(&self, raft: &Raft) -> Infallible {
        let get_last_contact = || raft.metrics().borrow_watched().last_leader_contact;
        loop {
            let last_contact = get_last_contact();
            tokio::time::sleep(DISCOVERY_INTERVAL).await;
            let has_no_leader =
                self.get_status().role != Role::Leader && get_last_contact() == last_contact;
            let absent_ids = self.list_absent_ids().await;
            if (has_no_leader || !absent_ids.is_disjoint(&self.0.transport.list_peer_ids()))
                && let Err(error) = self.probe_peers().await
            {
                tracing::warn!(%error, "cannot save the replicas that are declared lost");
            }
        }
    }

    fn get_memberships(&self) -> (Membership, Membership) {
        let current = self.0.store.lock_state().get_membership(u64::MAX).1.clone();
        (
            current,
            Membership::from_voters(&self.0.progress.borrow().desired_members),
        )
    }

    fn has_desired_membership(&self) -> bool {
        let (current, desired) = self.get_memberships();
        current == desired
    }

    /// Takes one step: a new replica first learns, and votes only once it has recovered and caught up.
    async fn advance_membership(&self, raft: &Raft) -> anyhow::Result<()> {
        // A new leader that is still replaying would move toward an outdated set.
        self.wait_for_read_barrier().await?;
        let (current, desired) = self.get_memberships();
        let changed: BTreeMap<_, _> = desired
            .members
            .clone()
            .into_iter()
            .filter(|(id, member)| current.members.get(id) != Some(member))
            .collect();
        let change = if current == desired {
            return Ok(());
        } else if let [_, target_ids] = current.voter_sets.as_slice() {
            ChangeMembers::ReplaceAllVoters(target_ids.clone())
        } else if !changed.is_empty() {
            ChangeMembers::SetNodes(changed)
        } else if current.voter_sets != desired.voter_sets {
            if !self.have_caught_up(raft, &(&desired.get_voter_ids() - &current.get_voter_ids())) {
                return Ok(());
            }
            ChangeMembers::ReplaceAllVoters(desired.get_voter_ids())
        } else {
            ChangeMembers::RemoveNodes(
                current
                    .members
                    .into_keys()
                    .filter(|id| !desired.members.contains_key(id))
                    .collect(),
            )
        };
        tracing::info!(?change, "changing the membership");
        raft.change_membership(change, false).await?;
        Ok(())
    }

    /// Whether each of `ids` has acknowledged the last membership entry.
    fn have_caught_up(&self, raft: &Raft, ids: &BTreeSet<u64>) -> bool {
        let required_index = self.0.store.lock_state().get_membership(u64::MAX).0.index;
        let matched = raft
            .metrics()
            .borrow_watched()
            .replication
            .clone()
            .unwrap_or_default();
        ids.iter().all(|id| {
            matched
                .get(id)
                .copied()
                .flatten()
                .is_some_and(|log_id| log_id.index >= required_index)
        })
    }
}
