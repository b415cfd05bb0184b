//! Which run of a machine builds each local input, and which runs must not use the cached ones.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};

use hearth_core::{ActionId, Level};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

/// The most successful runs with a local input that are remembered.
const MAX_HISTORY_LENGTH: usize = 16_384;
/// After this many successes, a run is a repeat that looks for nondeterminism. The second run is more
/// often the rebuild of a lost output, which the cached copies reproduce best.
const CACHED_RUN_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct LocalInputs {
    locks: Mutex<HashMap<ActionId, Weak<tokio::sync::Mutex<()>>>>,
    successful_runs: Mutex<VecDeque<(ActionId, Level)>>,
}

impl LocalInputs {
    /// Waits until no other run builds the copy of `action`.
    pub(crate) async fn lock_copy(&self, action: ActionId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks
                .get(&action)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            locks.insert(action, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Notes a successful run of `job`, which has a local input.
    pub(crate) fn record_success(&self, job: (ActionId, Level)) {
        let mut runs = self.successful_runs.lock();
        runs.truncate(MAX_HISTORY_LENGTH - 1);
        runs.push_front(job);
    }

    /// Whether a run of `job` must build its own local inputs, because their variation is part of its own.
    pub(crate) fn is_repeat(&self, job: (ActionId, Level)) -> bool {
        let runs = self.successful_runs.lock();
        runs.iter().filter(|each| **each == job).count() >= CACHED_RUN_COUNT
    }
}
