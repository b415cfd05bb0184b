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

/// The group grows by one voter at a time. It then tolerates one more lost disk only when it leaves
/// an even size, whose majority exceeds the new minority and has stored the change.
fn choose_next_voters(current_ids: &BTreeSet<u64>, desired_ids: &BTreeSet<u64>) -> BTreeSet<u64> {
    desired_ids
        .intersection(current_ids)
        .chain(desired_ids.difference(current_ids))
        .take(current_ids.len() + 1)
        .copied()
        .collect()
}

fn count_tolerated_losses(voter_ids: &BTreeSet<u64>) -> usize {
    voter_ids.len().saturating_sub(1) / 2
}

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
            let target_ids = choose_next_voters(&current.get_voter_ids(), &desired.get_voter_ids());
            if !self.can_change_voters(raft, &current.get_voter_ids(), &target_ids) {
                return Ok(());
            }
            ChangeMembers::ReplaceAllVoters(target_ids)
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

    /// Whether the added voters have caught up, a majority of `target_ids` is live, and enough
    /// earlier voters know of the change.
    fn can_change_voters(
        &self,
        raft: &Raft,
        current_ids: &BTreeSet<u64>,
        target_ids: &BTreeSet<u64>,
    ) -> bool {
        let required_index = self.0.store.lock_state().get_membership(u64::MAX).0.index;
        let matched = raft
            .metrics()
            .borrow_watched()
            .replication
            .clone()
            .unwrap_or_default();
        let has_stored = |id: u64, index: u64| {
            matched
                .get(&id)
                .copied()
                .flatten()
                .is_some_and(|log_id| log_id.index >= index)
        };
        let live_ids = target_ids.iter().filter(|id| !self.has_peer_failed(**id));
        let holder_ids = target_ids
            .intersection(current_ids)
            .filter(|id| has_stored(**id, required_index));
        // A removed voter may be erased or declared lost. With the restored disks that the group
        // tolerates, the others would then recover by themselves unless one knows of the change.
        let is_removal_known = current_ids.is_subset(target_ids)
            || current_ids.len() == 1
            || holder_ids.count() > count_tolerated_losses(target_ids);
        target_ids
            .difference(current_ids)
            .all(|id| has_stored(*id, required_index))
            && is_removal_known
            && live_ids.count() > target_ids.len() / 2
            && self.list_growth_blockers(target_ids, has_stored).is_empty()
    }

    /// Returns the replicas that must catch up before the group may grow to `target_ids`.
    /// `has_stored` tells whether a replica holds the entry at an index.
    ///
    /// An earlier set of voters recovers by itself, and forks the log, if none of them holds the
    /// entry that ended it. So more of them must hold it than the grown group may lose disks.
    pub fn list_growth_blockers(
        &self,
        target_ids: &BTreeSet<u64>,
        has_stored: impl Fn(u64, u64) -> bool,
    ) -> BTreeSet<u64> {
        let state = self.0.store.lock_state();
        let current_ids = state.get_membership(u64::MAX).1.get_voter_ids();
        let loss_count = count_tolerated_losses(target_ids);
        let mut blocker_ids = BTreeSet::new();
        if loss_count <= count_tolerated_losses(&current_ids) {
            return blocker_ids;
        }
        let memberships = state.memberships.iter();
        for ((_, earlier), (position, later)) in memberships.clone().zip(memberships.skip(1)) {
            if let [ids] = &earlier.voter_sets[..]
                && later.voter_sets != earlier.voter_sets
            {
                let (holder_ids, other_ids): (BTreeSet<u64>, _) =
                    ids.iter().partition(|id| has_stored(**id, position.index));
                if holder_ids.len() <= loss_count {
                    blocker_ids.extend(&other_ids & target_ids);
                }
            }
        }
        blocker_ids
    }
}
