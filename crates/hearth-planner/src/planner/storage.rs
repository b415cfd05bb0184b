//! Which blobs the mirrors hold, and which the planner waits for.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use hearth_core::{BlobId, BlobRef, DerivationId};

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
    confirmed_blobs: HashMap<BlobId, Replication>,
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
        let (mut last_missing, mut missing_ids) = (None, Vec::new());
        for key in blobs.into_iter().map(|blob| (blob, replication)) {
            if self.confirmed_blobs.get(&key.0.id) < Some(&replication) {
                self.awaited_blobs.entry(key).or_insert_with(|| {
                    self.new_queries.push(key);
                    BTreeSet::new()
                });
                last_missing = Some(key);
                missing_ids.push(key.0.id);
            }
        }
        match missing_ids.is_empty() {
            true => self.missing_blobs.remove(&waiter),
            false => self.missing_blobs.insert(waiter, missing_ids),
        };
        last_missing
            .map(|key| self.awaited_blobs.entry(key).or_default().insert(waiter))
            .is_none()
    }

    pub(super) fn list_missing_blobs(&self, waiter: Waiter) -> impl Iterator<Item = &BlobId> {
        let ids = self.missing_blobs.get(&waiter).into_iter().flatten();
        ids.filter(|id| !self.confirmed_blobs.contains_key(id))
    }

    /// Returns the waiters to wake.
    pub(super) fn confirm_blob(&mut self, blob: BlobRef, replication: Replication) -> Vec<Waiter> {
        let confirmed = self.confirmed_blobs.entry(blob.id).or_insert(replication);
        *confirmed = replication.max(*confirmed);
        (self.awaited_blobs.extract_if(
            (blob, Replication::Available)..=(blob, replication),
            |_, _| true,
        ))
        .flat_map(|(_, waiters)| waiters)
        .collect()
    }

    pub(super) fn forget_blob(&mut self, id: &BlobId) {
        self.confirmed_blobs.remove(id);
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
        if self.confirmed_blobs.len() > max_count {
            self.confirmed_blobs = HashMap::default();
        }
    }
}
