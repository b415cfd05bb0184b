//! Which blobs the mirrors hold, and which the planner waits for.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use hearth_core::{BlobId, BlobRef, ClosureId, Content, DerivationId};

use super::graph::ReleaseIndex;
use crate::protocol::JobId;

/// How safely a blob is stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replication {
    /// Some mirror serves it. That is enough for an output that can be rebuilt.
    Available,
    /// Three mirrors have synced it, or every mirror of a smaller network.
    Complete,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Waiter {
    Derivation(DerivationId),
    Job(JobId),
}

#[derive(Debug, Default)]
pub(super) struct Storage {
    /// The latest release that has opened a derivation.
    pub latest_release: ReleaseIndex,
    /// Each has the value of `latest_release` at its last confirmation.
    confirmed_blobs: HashMap<BlobId, (Replication, ReleaseIndex)>,
    /// The closures whose blobs were all confirmed after that release.
    confirmed_closures: HashMap<ClosureId, ReleaseIndex>,
    /// Whether those may have a blob that `confirmed_blobs` has dropped for its age.
    has_expired_blobs: bool,
    awaited_blobs: BTreeMap<(BlobRef, Replication), BTreeSet<Waiter>>,
    /// The awaited blobs that the mirrors have not been asked about.
    pub new_queries: Vec<(BlobRef, Replication)>,
    /// What each waiter lacked when it last asked.
    missing_blobs: HashMap<Waiter, Vec<BlobId>>,
}

impl Storage {
    /// Returns whether every blob has `replication`. If not, `waiter` is woken once the last
    /// missing one in the list has.
    pub(super) fn require_blobs(
        &mut self,
        blobs: impl IntoIterator<Item = BlobRef>,
        replication: Replication,
        waiter: Waiter,
    ) -> bool {
        let mut last_missing = None;
        let mut missing_ids = Vec::new();
        for key in blobs.into_iter().map(|blob| (blob, replication)) {
            if self.confirmed_blobs.get(&key.0.id).map(|each| each.0) < Some(replication) {
                self.awaited_blobs.entry(key).or_insert_with(|| {
                    self.new_queries.push(key);
                    BTreeSet::new()
                });
                last_missing = Some(key);
                missing_ids.push(key.0.id);
            }
        }
        if missing_ids.is_empty() {
            self.missing_blobs.remove(&waiter)
        } else {
            self.missing_blobs.insert(waiter, missing_ids)
        };
        last_missing
            .map(|key| self.awaited_blobs.entry(key).or_default().insert(waiter))
            .is_none()
    }

    /// Whether every blob of the closure `id` was confirmed after the release `min_release`.
    pub(super) fn has_closure(&self, id: &ClosureId, min_release: ReleaseIndex) -> bool {
        self.confirmed_closures.get(id) >= Some(&min_release)
    }

    /// [`Self::require_blobs`] for `nodes`, by confirmations after the release `min_release`. Each
    /// closure below them must be among them or pass [`Self::has_closure`].
    pub(super) fn require_closures(
        &mut self,
        nodes: &[(ClosureId, Content)],
        min_release: ReleaseIndex,
        waiter: Waiter,
    ) -> bool {
        let blobs = nodes.iter().filter_map(|(_, content)| content.get_blob());
        for blob in blobs.clone() {
            if self
                .confirmed_blobs
                .get(&blob.id)
                .is_some_and(|each| each.1 < min_release)
            {
                self.confirmed_blobs.remove(&blob.id);
                self.has_expired_blobs = true;
            }
        }
        let is_stored = self.require_blobs(blobs, Replication::Available, waiter);
        if is_stored {
            self.confirmed_closures
                .extend(nodes.iter().map(|(id, _)| (*id, min_release)));
        }
        is_stored
    }

    pub(super) fn list_missing_blobs(&self, waiter: Waiter) -> impl Iterator<Item = &BlobId> {
        let ids = self.missing_blobs.get(&waiter).into_iter().flatten();
        ids.filter(|id| !self.confirmed_blobs.contains_key(id))
    }

    /// Returns the waiters to wake.
    pub(super) fn confirm_blob(&mut self, blob: BlobRef, replication: Replication) -> Vec<Waiter> {
        let confirmed = self
            .confirmed_blobs
            .entry(blob.id)
            .or_insert((replication, 0));
        *confirmed = (replication.max(confirmed.0), self.latest_release);
        self.awaited_blobs
            .extract_if(
                (blob, Replication::Available)..=(blob, replication),
                |_, _| true,
            )
            .flat_map(|(_, waiters)| waiters)
            .collect()
    }

    pub(super) fn forget_blob(&mut self, id: &BlobId) {
        if self.confirmed_blobs.remove(id).is_some() | std::mem::take(&mut self.has_expired_blobs) {
            self.confirmed_closures.clear();
        }
    }

    pub(super) fn repeat_queries(&mut self) {
        self.new_queries = self.awaited_blobs.keys().copied().collect();
    }

    /// Drops the waiters that are gone, and the confirmed blobs if there are over `max_count`.
    pub(super) fn trim(&mut self, max_count: usize, is_alive: impl Fn(&Waiter) -> bool) {
        self.awaited_blobs
            .retain(|_, waiters| waiters.iter().any(&is_alive));
        self.missing_blobs.retain(|waiter, _| is_alive(waiter));
        self.missing_blobs.shrink_to_fit();
        if self
            .confirmed_blobs
            .len()
            .max(self.confirmed_closures.len())
            > max_count
        {
            (self.confirmed_blobs, self.confirmed_closures) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closure_is_unconfirmed_once_its_expired_blob_is_lost() {
        let mut storage = Storage::default();
        let blob = BlobRef::from_nar(b"input");
        let nodes = [(ClosureId([1; 32]), Content::Blob(blob))];
        let waiter = Waiter::Derivation(DerivationId([2; 32]));
        storage.confirm_blob(blob, Replication::Available);
        assert!(storage.require_closures(&nodes, 0, waiter));
        assert!(!storage.require_closures(&nodes, 1, waiter));
        storage.forget_blob(&blob.id);
        assert!(!storage.has_closure(&nodes[0].0, 0));
    }
}
