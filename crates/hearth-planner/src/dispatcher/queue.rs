//! One operator's queued runs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::BlobRef;

use crate::protocol::{Class, JobId, LocalInput, Ticket};

/// The class, the rank and the order of arrival.
pub(super) type QueueKey = (Class, u64, u64);

#[derive(Debug)]
pub(super) struct QueuedRun {
    pub job: JobId,
    pub task: Arc<Task>,
    /// The inputs that placement considers.
    pub largest_inputs: Arc<[BlobRef]>,
    pub local_inputs: Arc<[LocalInput]>,
    pub ticket: Ticket,
    /// The ticket's deadline on the local clock.
    pub deadline: crate::Millis,
    /// See [`crate::protocol::Order::MarkFinal`].
    pub is_final: bool,
}

/// Runs are grouped by their requirements, so those that no idle machine can take hide no other.
#[derive(Debug, Default)]
pub(super) struct Queue {
    groups: Vec<BTreeMap<QueueKey, QueuedRun>>,
    positions: HashMap<JobId, (usize, QueueKey)>,
    arrival_count: u64,
}

impl Queue {
    pub(super) fn insert(&mut self, run: QueuedRun) {
        self.remove(&run.job);
        let is_match = |group: &BTreeMap<QueueKey, QueuedRun>| {
            group
                .values()
                .next()
                .is_some_and(|other| other.ticket.requirements == run.ticket.requirements)
        };
        let index = self
            .groups
            .iter()
            .position(is_match)
            .or_else(|| self.groups.iter().position(BTreeMap::is_empty))
            .unwrap_or_else(|| {
                self.groups.push(BTreeMap::new());
                self.groups.len() - 1
            });
        self.arrival_count += 1;
        let key = (run.ticket.class, run.ticket.rank, self.arrival_count);
        self.positions.insert(run.job, (index, key));
        self.groups[index].insert(key, run);
    }

    pub(super) fn remove(&mut self, job: &JobId) -> Option<QueuedRun> {
        let (index, key) = self.positions.remove(job)?;
        self.groups[index].remove(&key)
    }

    pub(super) fn mark_final(&mut self, job: &JobId) {
        if let Some(&(index, key)) = self.positions.get(job) {
            self.groups[index]
                .entry(key)
                .and_modify(|run| run.is_final = true);
        }
    }

    /// Returns each job with its ticket's id.
    pub(super) fn list_runs(&self) -> Vec<(JobId, u64)> {
        let runs = self.groups.iter().flat_map(BTreeMap::values);
        runs.map(|run| (run.job, run.ticket.id)).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// Returns the first run in priority order for which `choose` returns a value, looking at no
    /// more than `lookahead_count` runs of each group. `choose` gets the run's index in its group.
    pub(super) fn find_first<T>(
        &self,
        lookahead_count: usize,
        choose: impl Fn(usize, &QueuedRun) -> Option<T>,
    ) -> Option<(JobId, T)> {
        let heads = self.groups.iter().filter_map(|group| {
            group
                .iter()
                .take(lookahead_count)
                .enumerate()
                .find_map(|(index, (key, run))| Some((key, run.job, choose(index, run)?)))
        });
        heads
            .min_by_key(|head| head.0)
            .map(|(_, job, value)| (job, value))
    }
}
