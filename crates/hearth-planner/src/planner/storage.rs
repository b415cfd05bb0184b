//! Which blobs the mirrors hold, which the planner waits for, and which outputs it rebuilds.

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

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
    /// The jobs that rebuild a lost output, each with its index in the mirrors' list.
    repair_indexes: HashMap<JobId, usize>,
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
        for key in blobs.into_iter().map(|blob| (blob, replication)) {
            if self.confirmed_blobs.get(&key.0.id) < Some(&replication) {
                self.awaited_blobs.entry(key).or_insert_with(|| {
                    self.new_queries.push(key);
                    BTreeSet::new()
                });
                last_missing = Some(key);
            }
        }
        last_missing
            .map(|key| self.awaited_blobs.entry(key).or_default().insert(waiter))
            .is_none()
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
        if self.confirmed_blobs.len() > max_count {
            self.confirmed_blobs = HashMap::default();
        }
    }

    pub(super) fn get_repair_index(&self, id: &JobId) -> Option<usize> {
        self.repair_indexes.get(id).copied()
    }

    /// Replaces the jobs that rebuild a lost output. Returns the added and the removed ones.
    pub(super) fn set_repairs(&mut self, ids: &[JobId]) -> BTreeSet<JobId> {
        let indexes = ids
            .iter()
            .enumerate()
            .rev()
            .map(|(index, id)| (*id, index))
            .collect();
        let previous = std::mem::replace(&mut self.repair_indexes, indexes);
        let added = ids.iter().filter(|id| !previous.contains_key(id));
        added
            .chain(
                previous
                    .keys()
                    .filter(|id| !self.repair_indexes.contains_key(id)),
            )
            .copied()
            .collect()
    }
}
