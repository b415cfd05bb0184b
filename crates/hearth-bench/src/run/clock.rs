//! Converts between the driver's instants and the milliseconds of the time account.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use hearth_planner::Millis;

/// The first use is a host's first report, which precedes every run.
static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(super) fn convert_to_millis(time: Instant) -> Millis {
    time.duration_since(*EPOCH).as_millis() as Millis
}

pub(super) fn convert_to_instant(time: Millis) -> Instant {
    *EPOCH + Duration::from_millis(time)
}
