//! Divides the concurrent copies among their sources, so that a slow source delays only its own.

use std::collections::HashMap;
use std::sync::Arc;

use super::Cause;

/// One source gets at most half of them, and each of `n` busy ones gets one part in `n + 1`.
const SLOT_COUNT: usize = 128;
/// A repair needs this many free slots for each that its source holds, so that it delays no new blob.
const REPAIR_RESERVE_FACTOR: usize = 3;

/// Where a copy is expected to come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum CopySource {
    /// The mirror with this index in `Placement::peer_urls` has answered that it stores the blob.
    Peer(usize),
    FormerMirrors,
    Replicas,
    /// No mirror has answered that it stores the blob, so the copy may wait for the slowest one.
    Unknown,
}

/// Holds a slot until it is dropped.
pub(super) struct CopySlot {
    pub(super) source: CopySource,
    _token: Arc<()>,
}

#[derive(Default)]
pub(super) struct CopySlots {
    /// Each [`CopySlot`] holds a clone.
    tokens: HashMap<CopySource, Arc<()>>,
}

impl CopySlots {
    /// Returns a slot if `source` holds fewer than are free, which leaves some for every other source.
    pub(super) fn try_acquire_slot(
        &mut self,
        source: CopySource,
        cause: Cause,
    ) -> Option<CopySlot> {
        let count_slots = |token: &Arc<()>| Arc::strong_count(token) - 1;
        let free_count = SLOT_COUNT - self.tokens.values().map(count_slots).sum::<usize>();
        let factor = match cause {
            Cause::Damage => REPAIR_RESERVE_FACTOR,
            _ => 1,
        };
        let token = self.tokens.entry(source).or_default();
        (count_slots(token) * factor < free_count).then(|| CopySlot {
            source,
            _token: token.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_that_never_release_a_slot_leave_some_for_another() {
        for (cause, expected) in [
            (Cause::Replication, [64, 32, 16, 8]),
            (Cause::Damage, [32, 24, 18, 14]),
        ] {
            let mut slots = CopySlots::default();
            let held_slots = [0, 1, 2, 3].map(|index| {
                let acquire_slot = || slots.try_acquire_slot(CopySource::Peer(index), cause);
                Vec::from_iter(std::iter::from_fn(acquire_slot))
            });
            assert_eq!(held_slots.each_ref().map(Vec::len), expected);
        }
    }
}
