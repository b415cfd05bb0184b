//! Decides which holder copies an evicted output that has too few copies, if not all of them have to.
//!
//! If all did, their disks would fill with third copies. So the placement order assigns each copy, and
//! any holder takes it over once the number of such outputs has stopped falling.

use std::io;
use std::time::Duration;

use hearth_core::BlobId;
use tokio::time::Instant;

use super::Cause;
use crate::Mirror;

/// The times without progress after which the later stages begin. The second exceeds the longest
/// pause between two eviction passes.
const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
const RESERVE_TIMEOUT: Duration = Duration::from_secs(90);

/// Which of these outputs this mirror copies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// Those that are assigned to it, unless disk space would be low.
    #[default]
    Assigned,
    /// All, unless disk space would be low.
    Takeover,
    Unconditional,
}

/// The outputs that one attempt at a handover has left without enough copies.
#[derive(Clone, Copy, Default)]
pub(super) struct Deferrals {
    pub(super) output_count: usize,
    /// The NAR size of those that only wait for free space.
    pub(super) assigned_bytes: u64,
}

pub(super) struct Escalation {
    min_deferred_count: usize,
    progressed_at: Instant,
    stage: Stage,
}

impl Escalation {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            min_deferred_count: usize::MAX,
            progressed_at: now,
            stage: Stage::Assigned,
        }
    }

    pub(super) fn get_stage(&self) -> Stage {
        self.stage
    }

    pub(super) fn record_attempt(&mut self, now: Instant, deferred_count: usize) {
        if deferred_count == 0 {
            *self = Self::new(now);
        } else if deferred_count < self.min_deferred_count {
            self.min_deferred_count = deferred_count;
            self.progressed_at = now;
        } else if now >= self.progressed_at + RESERVE_TIMEOUT && self.stage != Stage::Assigned {
            self.stage = Stage::Unconditional;
        } else if now >= self.progressed_at + TAKEOVER_DELAY {
            self.stage = Stage::Takeover;
        }
    }
}

impl Mirror {
    /// Expects those of the evicted outputs `ids` again that `stage` selects, and adds the others to
    /// `deferrals`. Each comes with whether it is assigned. Returns whether it expects any. It blocks.
    pub(super) fn adopt_shared_outputs(
        &self,
        mut ids: Vec<(BlobId, bool)>,
        stage: Stage,
        deferrals: &mut Deferrals,
    ) -> io::Result<bool> {
        ids.sort_by_key(|&(_, is_assigned)| !is_assigned);
        let mut has_adopted = false;
        for (id, is_assigned) in ids {
            let Some((blob, _)) = self.find_evicted_output(id)? else {
                continue;
            };
            if stage == Stage::Unconditional {
                self.retain_outputs([id], Cause::Damage)?;
                has_adopted = true;
            } else if stage == Stage::Assigned && !is_assigned {
                deferrals.output_count += 1;
            } else if self.adopt_output(blob, self.store.limits.get_low_space_bytes())? {
                has_adopted = true;
            } else {
                deferrals.output_count += 1;
                deferrals.assigned_bytes = deferrals.assigned_bytes.saturating_add(blob.size);
            }
        }
        Ok(has_adopted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stage_advances_only_without_progress() {
        let start = Instant::now();
        let mut escalation = Escalation::new(start);
        for (second, deferred_count, expected) in [
            (500, 0, Stage::Assigned),
            (501, 9, Stage::Assigned),
            (600, 8, Stage::Assigned),
            (610, 8, Stage::Takeover),
            (689, 7, Stage::Takeover),
            (700, 7, Stage::Takeover),
            (779, 7, Stage::Unconditional),
        ] {
            escalation.record_attempt(start + Duration::from_secs(second), deferred_count);
            assert_eq!(escalation.get_stage(), expected, "second {second}");
        }
    }
}
