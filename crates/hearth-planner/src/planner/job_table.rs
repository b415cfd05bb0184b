//! The open jobs, and when each is planned next.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use foldhash::HashMap;
use hearth_core::ActionId;

use super::LEVELS;
use super::graph::Vertex;
use super::job::{Job, Stage};
use crate::Millis;
use crate::protocol::JobId;

/// When a job is planned next.
#[derive(Debug, Default)]
pub(super) struct Timer {
    is_dirty: bool,
    /// The time of the job's earliest timer.
    review_at: Option<Millis>,
}

#[derive(Debug, Default)]
pub(super) struct JobTable {
    jobs: HashMap<JobId, Box<Job>>,
    dirty_ids: VecDeque<JobId>,
    /// The jobs that are short of operators. Machines of a large fleet arrive too often for a scan of all.
    short_ids: BTreeSet<JobId>,
    /// An entry is outdated unless its time is the job's `review_at`.
    timers: BinaryHeap<Reverse<(Millis, JobId)>>,
}

impl JobTable {
    pub(super) fn get_job(&self, id: &JobId) -> Option<&Job> {
        self.jobs.get(id).map(Box::as_ref)
    }

    /// Unlike [`Self::edit_job`], it plans nothing.
    pub(super) fn get_job_mut(&mut self, id: &JobId) -> Option<&mut Job> {
        self.jobs.get_mut(id).map(Box::as_mut)
    }

    /// Returns the job that decides the vertex's action now.
    pub(super) fn find_job(&self, vertex: &Vertex) -> Option<&Job> {
        let action = vertex.action?;
        let mut jobs = LEVELS
            .into_iter()
            .filter_map(|level| self.get_job(&JobId { action, level }));
        jobs.find(|job| job.stage != Stage::Decided)
    }

    pub(super) fn count_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// The order is arbitrary, so it must not reach an effect.
    pub(super) fn list_jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.values().map(Box::as_ref)
    }

    pub(super) fn list_ids(&self, predicate: impl Fn(&Job) -> bool) -> Vec<JobId> {
        let mut ids: Vec<_> = self
            .list_jobs()
            .filter(|job| predicate(job))
            .map(|job| job.id)
            .collect();
        ids.sort_unstable();
        ids
    }

    /// Returns the job, and plans it at the next flush.
    pub(super) fn edit_job(&mut self, id: JobId) -> Option<&mut Job> {
        let job = self.jobs.get_mut(&id)?;
        if !std::mem::replace(&mut job.timer.is_dirty, true) {
            self.dirty_ids.push_back(id);
        }
        Some(job)
    }

    /// Like [`Self::edit_job`], and selects the job's quorum again.
    pub(super) fn reselect_job(&mut self, id: JobId) -> Option<&mut Job> {
        let job = self.edit_job(id)?;
        job.reselect_at = 0;
        Some(job)
    }

    pub(super) fn reselect_action(&mut self, action: ActionId) {
        for level in LEVELS {
            self.reselect_job(JobId { action, level });
        }
    }

    pub(super) fn reselect_jobs(&mut self, predicate: impl Fn(&Job) -> bool) {
        for id in self.list_ids(predicate) {
            self.reselect_job(id);
        }
    }

    pub(super) fn reselect_short_jobs(&mut self) {
        for id in self.short_ids.clone() {
            self.reselect_job(id);
        }
    }

    pub(super) fn pop_dirty_id(&mut self) -> Option<JobId> {
        self.dirty_ids.pop_front()
    }

    pub(super) fn take_job(&mut self, id: &JobId) -> Option<Box<Job>> {
        let mut job = self.jobs.remove(id)?;
        job.timer.is_dirty = false;
        if job.is_short_of_operators {
            self.short_ids.remove(id);
        }
        Some(job)
    }

    /// Plans the job again at `review_at` at the latest.
    pub(super) fn insert_job(&mut self, mut job: Box<Job>, review_at: Millis) {
        if review_at < job.timer.review_at.unwrap_or(Millis::MAX) {
            job.timer.review_at = Some(review_at);
            self.timers.push(Reverse((review_at, job.id)));
        }
        self.short_ids
            .extend(job.is_short_of_operators.then_some(job.id));
        self.jobs.insert(job.id, job);
    }

    pub(super) fn expire_timers(&mut self, now: Millis) {
        while let Some(&Reverse((time, id))) = self.timers.peek().filter(|timer| timer.0.0 <= now) {
            self.timers.pop();
            if let Some(job) = self
                .jobs
                .get_mut(&id)
                .filter(|job| job.timer.review_at == Some(time))
            {
                job.timer.review_at = None;
                self.edit_job(id);
            }
        }
    }

    /// Returns the memory of closed jobs.
    pub(super) fn shrink(&mut self) {
        self.timers
            .retain(|timer| self.jobs.contains_key(&timer.0.1));
        self.timers.shrink_to_fit();
        self.dirty_ids.shrink_to_fit();
        self.jobs.shrink_to(2 * self.jobs.len());
    }
}
