//! The model of one direction of a network link, which `run` and `simulate` share.
//!
//! A link transmits chunks in the order of their reservations. Each transfer reserves one chunk at
//! a time, so concurrent transfers share the link round-robin.

use borsh::{BorshDeserialize, BorshSerialize};

/// An idle link accumulates this much transmission time, which compensates for late timers.
const BURST_MS: f64 = 4.0;

/// The direction of traffic, as seen from the builder. It indexes a pair of links.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Direction {
    Download,
    Upload,
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Link {
    bytes_per_ms: f64,
    idle_at_ms: f64,
}

impl Link {
    /// The link is unlimited if `mbit_s` is `None`.
    pub(crate) fn new(mbit_s: Option<f64>) -> Self {
        Self {
            bytes_per_ms: mbit_s.map_or(f64::INFINITY, |rate| rate * 1e3 / 8.0),
            idle_at_ms: 0.0,
        }
    }

    /// Queues `byte_count` bytes, and returns the milliseconds until they are transmitted.
    pub(crate) fn reserve_bytes(&mut self, now_ms: f64, byte_count: u64) -> f64 {
        self.reserve_scaled_bytes(now_ms, byte_count, 1.0)
    }

    pub(crate) fn compute_transmission_ms(&self, byte_count: u64) -> f64 {
        byte_count as f64 / self.bytes_per_ms
    }

    pub(crate) fn count_queued_bytes(&self, now_ms: f64) -> u64 {
        ((self.idle_at_ms - now_ms) * self.bytes_per_ms) as u64
    }

    /// As [`Self::reserve_bytes`], for bytes that are multiplied by `size_factor` first. A workload
    /// scales its links and outputs by that factor, but polls, assignments and records keep their size.
    pub(crate) fn reserve_scaled_bytes(
        &mut self,
        now_ms: f64,
        byte_count: u64,
        size_factor: f64,
    ) -> f64 {
        let start_ms = self.idle_at_ms.max(now_ms - BURST_MS);
        self.idle_at_ms = start_ms + byte_count as f64 * size_factor / self.bytes_per_ms;
        (self.idle_at_ms - now_ms).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_queue_and_idle_time_is_not_saved_beyond_the_burst() {
        let mut link = Link::new(Some(8.0));
        assert_eq!(link.reserve_bytes(0.0, 100_000), 100.0);
        assert_eq!(link.reserve_bytes(50.0, 100_000), 150.0);
        assert_eq!(link.reserve_bytes(9_000.0, 100_000), 100.0 - BURST_MS);
        assert_eq!(Link::new(None).reserve_bytes(0.0, u64::MAX), 0.0);
    }
}
