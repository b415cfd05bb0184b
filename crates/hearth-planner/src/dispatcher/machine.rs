//! One polling machine and its leases.

use std::sync::Arc;

use hearth_api::scheduler::{Assignment, LeaseId, POLL_WAIT_MS, PollResponse, RunPhase, Task};
use hearth_core::{KeyIndex, Level, OperatorId};

use super::failures::Failures;
use super::placement::RecentBlobs;
use crate::Millis;
use crate::protocol::{
    JobId, ListedRun, MAX_TASK_BYTES, MachineState, Offer, SpeedKey, Version, compute_recipe_bytes,
    compute_task_bytes, estimate_remaining_ms,
};

/// How long a machine may have no poll in flight before it is offline.
pub(super) const OFFLINE_TIMEOUT_MS: Millis = 2_500;

/// Assignments beyond this many closure nodes wait for the next poll, so that a response of about a
/// megabyte crosses a home link before the poll times out.
const MAX_RESPONSE_NODE_COUNT: usize = 4_000;
/// The same for recipes, which no response shares with another. They take 1 s at the lowest download rate.
const MAX_RESPONSE_RECIPE_BYTES: usize = 128 << 10;

#[derive(Debug)]
pub(super) struct Lease {
    pub id: LeaseId,
    pub job: JobId,
    /// When the build started or, before that, when the lease was granted.
    pub started_at: Millis,
    pub is_building: bool,
    /// The phase in the latest poll.
    pub phase: RunPhase,
    /// The expected durations of the local builds, and of its own.
    pub local_ms: f32,
    pub expected_ms: f32,
    /// The task and its timeout, until a poll lists the lease.
    pub undelivered: Option<(Arc<Task>, Millis)>,
    /// A cancelled lease holds its slot until the builder stops listing it.
    pub is_cancelled: bool,
    pub is_final: bool,
}

#[derive(Debug)]
pub(super) struct Machine {
    pub operator: OperatorId,
    pub offer: Arc<Offer>,
    pub speed: f32,
    pub recent_blobs: RecentBlobs,
    pub failures: Failures,
    pub version: Version,
    pub leases: Vec<Lease>,
    /// Those of the latest poll.
    pub finished_runs: Vec<ListedRun>,
    pub has_held_poll: bool,
    /// Whether the connection of its latest poll closed before the answer.
    pub is_disconnected: bool,
    /// When to answer the held poll or, without one, when the machine is offline.
    pub deadline: Millis,
    /// Whether the next poll is answered at once.
    pub has_news: bool,
}

impl Machine {
    pub(super) fn get_sort_key(&self, key: KeyIndex) -> (SpeedKey, KeyIndex) {
        (SpeedKey::new(self.speed), key)
    }

    pub(super) fn describe_state(&mut self, now: Millis) -> MachineState {
        let leases = self.leases.iter().filter(|lease| !lease.is_cancelled);
        let active_runs = leases.map(|lease| ListedRun {
            lease: lease.id,
            job: lease.job,
            build_ms: lease.is_building.then(|| now - lease.started_at),
            result: None,
        });
        self.version.1 = self.version.1.saturating_add(1);
        MachineState {
            version: self.version,
            offer: self.offer.clone(),
            speed: self.speed,
            runs: self
                .finished_runs
                .iter()
                .cloned()
                .chain(active_runs)
                .collect(),
        }
    }

    /// Returns the runs that wait for another run on this machine.
    pub(super) fn list_waiting_runs(&self) -> Vec<(JobId, RunPhase)> {
        let leases = self.leases.iter().filter(|lease| {
            !lease.is_cancelled && !matches!(lease.phase, RunPhase::Fetching | RunPhase::Building)
        });
        leases.map(|lease| (lease.job, lease.phase)).collect()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.offer.is_accepting_runs && self.leases.len() < self.offer.slot_count as usize
    }

    /// Returns the time until one of its runs ends.
    pub(super) fn estimate_wait_ms(&self, now: Millis) -> f32 {
        let leases = self.leases.iter().filter(|lease| !lease.is_cancelled);
        leases.fold(f32::INFINITY, |wait_ms, lease| {
            let expected_ms = lease.expected_ms + f32::from(!lease.is_building) * lease.local_ms;
            wait_ms.min(estimate_remaining_ms(
                (now - lease.started_at) as f32,
                expected_ms,
            ))
        })
    }

    pub(super) fn hold_poll(&mut self, now: Millis) {
        self.has_held_poll = true;
        self.is_disconnected = false;
        self.deadline = now + POLL_WAIT_MS;
    }

    pub(super) fn release_poll(&mut self, now: Millis) {
        self.has_held_poll = false;
        self.deadline = now + OFFLINE_TIMEOUT_MS;
    }

    pub(super) fn answer_poll(&mut self, now: Millis) -> PollResponse {
        self.release_poll(now);
        self.has_news = false;
        let mut response = PollResponse::default();
        let mut node_count = 0;
        let mut recipe_bytes = 0;
        let mut task_bytes = 0;
        for lease in &self.leases {
            match &lease.undelivered {
                _ if lease.is_cancelled => response.cancelled_leases.push(lease.id),
                Some((task, timeout_ms))
                    if node_count < MAX_RESPONSE_NODE_COUNT
                        && recipe_bytes < MAX_RESPONSE_RECIPE_BYTES =>
                {
                    task_bytes += compute_task_bytes(task);
                    if task_bytes > MAX_TASK_BYTES && !response.assignments.is_empty() {
                        continue;
                    }
                    // A builder that predates version 3 of the sandbox cannot decode the list.
                    if lease.is_final
                        && (lease.job.level == Level::Base
                            || self
                                .offer
                                .profiles
                                .iter()
                                .any(|each| each.get_version() >= 3))
                    {
                        response.final_leases.push(lease.id);
                    }
                    node_count += task.closure.len();
                    recipe_bytes += compute_recipe_bytes(task);
                    response.assignments.push(Assignment {
                        lease: lease.id,
                        timeout_ms: *timeout_ms,
                        task: task.clone(),
                    });
                }
                _ => {}
            }
        }
        response
    }
}
