//! The tracked derivations of a channel's latest release, in a map that is copied on write.
//!
//! A report on 200,000 of them takes a copy and releases the state's lock. Visiting their rows under the
//! lock would delay every append and confirmation (journal/release-slices.md).

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::DerivationId;

use crate::Derivation;

/// A copy takes one step for each shard, and a later write one for each derivation of its shard.
const SHARD_COUNT: u16 = 4_096;

/// The row of each derivation, with the `first_sequence` of its use.
type Shard = HashMap<DerivationId, (u64, Arc<Derivation>)>;

/// No shard is empty.
#[derive(Clone, Default)]
pub(crate) struct CurrentUses(BTreeMap<u16, Arc<Shard>>);

fn get_shard_index(id: &DerivationId) -> u16 {
    u16::from_le_bytes([id.0[0], id.0[1]]) % SHARD_COUNT
}

impl CurrentUses {
    pub(crate) fn insert(&mut self, id: DerivationId, first_sequence: u64, row: Arc<Derivation>) {
        let shard = self.0.entry(get_shard_index(&id)).or_default();
        Arc::make_mut(shard).insert(id, (first_sequence, row));
    }

    pub(crate) fn remove(&mut self, id: &DerivationId) {
        let index = get_shard_index(id);
        if let Some(shard) = self.0.get_mut(&index) {
            Arc::make_mut(shard).remove(id);
            if shard.is_empty() {
                self.0.remove(&index);
            }
        }
    }

    /// Returns the derivations that the channel has held since its release `max_sequence` or earlier.
    /// Each shard is released as soon as it is read.
    pub(crate) fn into_derivations(
        self,
        max_sequence: u64,
    ) -> impl Iterator<Item = (DerivationId, Arc<Derivation>)> {
        self.0.into_values().flat_map(move |shard| {
            let uses = shard.iter();
            let uses = uses.filter(|(_, (first_sequence, _))| *first_sequence <= max_sequence);
            Vec::from_iter(uses.map(|(id, (_, row))| (*id, row.clone())))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hearth_core::{Format, ObjectId, hash_in_domain};

    use super::*;

    #[test]
    fn a_copy_ignores_later_changes() {
        let create_id = |index: u32| DerivationId(hash_in_domain("test", &index));
        let object = ObjectId([0; 32]);
        let row = Arc::new(Derivation::new(Format::LATEST, object, object, Vec::new()));
        let mut uses = CurrentUses::default();
        (0..10_000).for_each(|index| uses.insert(create_id(index), 1, row.clone()));
        let copy = uses.clone();
        (0..9_000).for_each(|index| uses.remove(&create_id(index)));
        (10_000..11_000).for_each(|index| uses.insert(create_id(index), 2, row.clone()));
        for (uses, max_sequence, expected) in [
            (copy, 2, 0..10_000),
            (uses.clone(), 1, 9_000..10_000),
            (uses, 2, 9_000..11_000),
        ] {
            let ids = uses.into_derivations(max_sequence).map(|(id, _)| id);
            assert!(BTreeSet::from_iter(ids) == expected.map(create_id).collect());
        }
    }
}
