//! Finds the replicas that sign every checkpoint of a growing log only after its publication.
//!
//! A mirror reads each size once, so it never gets such a signature, which a client's policy may
//! require.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// After this long, one checkpoint waits for the late replicas. Clients retry for 10 s.
const MAX_OMISSION_DURATION: Duration = Duration::from_secs(3);

/// The replicas that the latest checkpoint lacked at its publication, by id.
#[derive(Default)]
pub(super) struct LateSigners(BTreeMap<u64, Omission>);

struct Omission {
    start_time: Instant,
    /// Whether a signature has arrived since `start_time`. A replica that is down delays nothing.
    has_signed: bool,
}

impl LateSigners {
    /// Records that a checkpoint was published at `now` without the replicas in `missing_ids`.
    pub(super) fn record_publication(&mut self, missing_ids: &[u64], now: Instant) {
        self.0.retain(|id, _| missing_ids.contains(id));
        for id in missing_ids {
            self.0.entry(*id).or_insert(Omission {
                start_time: now,
                has_signed: false,
            });
        }
    }

    pub(super) fn record_signature(&mut self, id: u64) {
        self.0
            .entry(id)
            .and_modify(|omission| omission.has_signed = true);
    }

    /// Returns the replicas for which a checkpoint at `now` waits, and then starts a new interval.
    pub(super) fn take_overdue_ids(&mut self, now: Instant) -> Vec<u64> {
        let late_signers = self.0.iter().filter(|(_, omission)| omission.has_signed);
        if late_signers
            .clone()
            .all(|(_, omission)| now < omission.start_time + MAX_OMISSION_DURATION)
        {
            return Vec::new();
        }
        let ids = late_signers.map(|(id, _)| *id).collect();
        self.0.clear();
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_replica_that_always_signs_late_is_awaited_once_per_interval() {
        let mut signers = LateSigners::default();
        let start_time = Instant::now();
        let [late_id, stopped_id, recovered_id] = [1, 2, 3];
        signers.record_publication(&[late_id, stopped_id, recovered_id], start_time);
        signers.record_signature(late_id);
        signers.record_signature(recovered_id);
        let middle_time = start_time + MAX_OMISSION_DURATION / 2;
        assert!(signers.take_overdue_ids(middle_time).is_empty());
        signers.record_publication(&[late_id, stopped_id], middle_time);
        let end_time = start_time + MAX_OMISSION_DURATION;
        assert_eq!(signers.take_overdue_ids(end_time), [late_id]);
        assert!(signers.take_overdue_ids(end_time).is_empty());
    }
}
