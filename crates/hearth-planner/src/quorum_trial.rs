//! Decides when a planner that gets no quorum leaves its role to another node.
//!
//! Nobody knows which builders reach a node until it plans, so the nodes take turns while builders poll one
//! that cannot reach the planner. The trials of one fault double, because the missing operator may reach none.

use crate::Millis;

const MAX_DOUBLING_COUNT: u32 = 5;

#[derive(Debug)]
pub(crate) struct QuorumTrial {
    first_duration_ms: Millis,
    node_count: Millis,
    started_at: Option<Millis>,
    failure_count: u32,
    /// When every other node has had a trial since this one's failure.
    yield_end: Millis,
}

impl QuorumTrial {
    pub(crate) fn new(first_duration_ms: Millis, node_count: usize) -> Self {
        Self {
            first_duration_ms,
            node_count: node_count as Millis,
            started_at: None,
            failure_count: 0,
            yield_end: 0,
        }
    }

    fn get_duration_ms(&self) -> Millis {
        self.first_duration_ms << self.failure_count.min(MAX_DOUBLING_COUNT)
    }

    /// `is_cut` says whether this node plans and lacks a quorum, while another refuses polls.
    pub(crate) fn handle_tick(&mut self, now: Millis, is_cut: bool) {
        if now >= self.yield_end + 2 * self.node_count * self.get_duration_ms() {
            self.failure_count = 0;
        }
        self.started_at = is_cut.then(|| self.started_at.unwrap_or(now));
        if self
            .started_at
            .is_some_and(|time| now >= time + self.get_duration_ms())
        {
            self.started_at = Some(now);
            self.failure_count += 1;
            self.yield_end = now + self.node_count * self.get_duration_ms();
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.started_at.is_some()
    }

    pub(crate) fn is_yielding(&self, now: Millis) -> bool {
        now < self.yield_end
    }
}
