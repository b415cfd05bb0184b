//! Whether a volunteer's cache is asked. A demoted one returns only through a probe, for which no
//! download waits. So a faulty cache delays a machine once, and a wrong demotion is short.

use std::time::Duration;

use hearth_api::caches::CacheEntry;
use hearth_core::{BlobRef, OperatorId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Failure, PlacementKey};

/// The delay of a probe doubles with each recent failure, up to 512 s.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(2);
const MAX_DOUBLING_COUNT: u32 = 8;
/// One failure is forgotten in each such time for which the cache is usable.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);
/// So is one for each such number of requests that deliver.
const DELIVERIES_PER_FAILURE: u32 = 4;
/// A cache with more recent failures than this, probes included, is taken to be offline.
const MAX_PAUSE_FAILURE_COUNT: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Availability {
    Usable,
    Demoted,
    /// The caller must probe the cache and call [`VolunteerState::record_probe`].
    NeedsProbe,
}

/// The blob that a probe requests.
#[derive(Debug, Clone, Copy)]
pub(super) struct ProbeTarget {
    pub(super) blob: BlobRef,
    pub(super) placement: PlacementKey,
}

#[derive(Debug, Clone, Copy)]
enum Status {
    UsableSince(Instant),
    DemotedUntil(Instant),
    Probing,
}

#[derive(Debug)]
struct Health {
    status: Status,
    failure_count: u32,
    delivery_count: u32,
    /// Whether it has delivered, and has at most stalled since then.
    has_delivered: bool,
    /// Whether the cache is usable while a probe checks a suspicion.
    is_being_checked: bool,
    /// The blob that the cache was still fetching at the end of the previous probe. The next one asks
    /// for it again, because a slow cache would fail a probe for each new blob.
    pending_target: Option<ProbeTarget>,
}

impl Health {
    /// Concurrent requests fail together, and count as one failure.
    fn demote(&mut self, is_corrupt: bool) {
        if let Status::UsableSince(start) = self.status {
            let expired_count = start.elapsed().div_duration_f32(FAILURE_LIFETIME) as u32;
            self.failure_count = self.failure_count.saturating_sub(expired_count);
            self.schedule_probe(is_corrupt);
        }
    }

    fn schedule_probe(&mut self, is_corrupt: bool) {
        self.has_delivered &= !is_corrupt;
        let doubling_count = if is_corrupt {
            MAX_DOUBLING_COUNT
        } else {
            self.failure_count.min(MAX_DOUBLING_COUNT)
        };
        self.status =
            Status::DemotedUntil(Instant::now() + FIRST_PROBE_DELAY * (1 << doubling_count));
        self.failure_count = doubling_count + 1;
    }
}

#[derive(Debug)]
pub(super) struct VolunteerState {
    pub(super) entry: CacheEntry,
    /// The value of the `Authorization` header.
    pub(super) authorization: String,
    health: Mutex<Health>,
}

impl VolunteerState {
    pub(super) fn new(entry: CacheEntry, reader_operator: OperatorId) -> Self {
        let health = Mutex::new(Health {
            status: Status::UsableSince(Instant::now()),
            failure_count: 0,
            delivery_count: 0,
            has_delivered: false,
            is_being_checked: false,
            pending_target: None,
        });
        Self {
            entry,
            authorization: entry.access_key.format_header(reader_operator),
            health,
        }
    }

    pub(super) fn is_demoted(&self) -> bool {
        !matches!(self.health.lock().status, Status::UsableSince(_))
    }

    pub(super) fn check_availability(&self) -> Availability {
        let mut health = self.health.lock();
        match health.status {
            Status::UsableSince(_) => Availability::Usable,
            Status::DemotedUntil(end) if end <= Instant::now() && !health.is_being_checked => {
                health.status = Status::Probing;
                Availability::NeedsProbe
            }
            _ => Availability::Demoted,
        }
    }

    pub(super) fn record_delivery(&self) {
        let mut health = self.health.lock();
        if matches!(health.status, Status::UsableSince(_)) {
            health.has_delivered = true;
            health.delivery_count = (health.delivery_count + 1) % DELIVERIES_PER_FAILURE;
            if health.delivery_count == 0 {
                health.failure_count = health.failure_count.saturating_sub(1);
            }
        }
    }

    /// Returns whether the cache may only have paused, or have stalled behind this machine's own link.
    pub(super) fn may_be_paused(&self) -> bool {
        let health = self.health.lock();
        health.has_delivered && health.failure_count <= MAX_PAUSE_FAILURE_COUNT
    }

    /// Makes the cache usable if [`Self::may_be_paused`] was right, because it has answered.
    pub(super) fn end_pause(&self) {
        let mut health = self.health.lock();
        if health.has_delivered
            && matches!(health.status, Status::DemotedUntil(_) | Status::Probing)
        {
            health.status = Status::UsableSince(Instant::now());
        }
    }

    pub(super) fn forget_deliveries(&self) {
        self.health.lock().has_delivered = false;
    }

    pub(super) fn record_failure(&self, failure: &Failure) {
        tracing::debug!(cache = %self.entry.get_address(), %failure, "cache failed");
        if failure.is_fault() {
            let mut health = self.health.lock();
            health.has_delivered &= *failure == Failure::Slow;
            health.demote(matches!(failure, Failure::Corrupt(_)));
        }
    }

    /// Returns whether the caller must probe this usable cache, and call [`Self::record_probe`].
    pub(super) fn try_start_check(&self) -> bool {
        let mut health = self.health.lock();
        matches!(health.status, Status::UsableSince(_))
            && !std::mem::replace(&mut health.is_being_checked, true)
    }

    pub(super) fn take_pending_target(&self) -> Option<ProbeTarget> {
        self.health.lock().pending_target.take()
    }

    pub(super) fn record_probe(&self, target: ProbeTarget, result: Result<(), Failure>) {
        let mut health = self.health.lock();
        let is_check = std::mem::take(&mut health.is_being_checked);
        health.pending_target = (result == Err(Failure::Pending)).then_some(target);
        let is_corrupt = matches!(result, Err(Failure::Corrupt(_)));
        match result {
            Ok(()) | Err(Failure::Declined) if is_check => {}
            Ok(()) | Err(Failure::Declined) => health.status = Status::UsableSince(Instant::now()),
            Err(failure) if is_check => {
                health.has_delivered &= failure == Failure::Slow;
                health.demote(is_corrupt);
            }
            // Its pause has ended, and the mirrors or the cache are congested.
            Err(failure) if failure.is_deferral() && health.has_delivered => {
                health.status = Status::UsableSince(Instant::now());
            }
            Err(_) => health.schedule_probe(is_corrupt),
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use hearth_api::caches::AccessKey;
    use hearth_core::{PublicKey, SecretKey};

    use super::*;

    pub(in crate::volunteers) fn create_state() -> VolunteerState {
        VolunteerState::new(
            CacheEntry {
                key: PublicKey([0; 32]),
                operator: OperatorId(0),
                host: [127, 0, 0, 1].into(),
                port: 7490,
                access_key: AccessKey::derive_secret(&SecretKey::generate()),
            },
            OperatorId(0),
        )
    }

    async fn wait_for_probe(state: &VolunteerState) -> u64 {
        let start = Instant::now();
        while state.check_availability() != Availability::NeedsProbe {
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(state.check_availability(), Availability::Demoted);
        start.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn deliveries_erase_failures() {
        let state = create_state();
        for _ in 0..20 {
            for _ in 0..DELIVERIES_PER_FAILURE {
                state.record_delivery();
            }
            state.record_failure(&Failure::Slow);
            assert!(state.may_be_paused());
            assert_eq!(wait_for_probe(&state).await, 2);
            state.end_pause();
        }
        state.record_failure(&Failure::Corrupt(String::new()));
        state.record_delivery();
        state.end_pause();
        assert!(state.is_demoted() && !state.may_be_paused());
    }

    #[tokio::test(start_paused = true)]
    async fn passing_probes_does_not_erase_recent_failures() {
        let state = create_state();
        let target = ProbeTarget {
            blob: BlobRef::from_nar(b""),
            placement: PlacementKey(0),
        };
        state.record_failure(&Failure::Busy);
        assert!(!state.is_demoted());
        for expected in [2, 4, 8, 16, 32, 64, 128, 256, 512, 512] {
            state.record_failure(&Failure::Slow);
            state.record_failure(&Failure::Slow);
            assert_eq!(wait_for_probe(&state).await, expected);
            state.record_probe(target, Ok(()));
        }
        tokio::time::advance(10 * FAILURE_LIFETIME).await;
        state.record_failure(&Failure::Slow);
        assert_eq!(wait_for_probe(&state).await, 2);
        state.record_probe(target, Err(Failure::Corrupt(String::new())));
        assert_eq!(wait_for_probe(&state).await, 512);
    }
}
