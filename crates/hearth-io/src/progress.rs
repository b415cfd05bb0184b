//! Decides when a transfer has stalled or has been too slow for too long.

use std::time::Duration;

/// A token bucket of time: waiting for the peer drains it, and transferred bytes refill it.
#[derive(Debug, Clone, Copy)]
pub struct ProgressMonitor {
    stall_timeout: Duration,
    remaining: Duration,
}

impl ProgressMonitor {
    pub fn new(stall_timeout: Duration) -> Self {
        Self {
            stall_timeout,
            remaining: stall_timeout,
        }
    }

    /// Returns how long the next bytes may take.
    pub fn get_timeout(&self) -> Duration {
        self.remaining
    }

    /// Records `byte_count` bytes that took `elapsed`. Below `min_bytes_per_second`, the timeout shrinks.
    pub fn record_progress(
        &mut self,
        byte_count: usize,
        elapsed: Duration,
        min_bytes_per_second: f64,
    ) {
        let credit = Duration::from_secs_f64(byte_count as f64 / min_bytes_per_second);
        self.remaining = (self.remaining.saturating_sub(elapsed) + credit).min(self.stall_timeout);
    }
}
