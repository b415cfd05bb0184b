//! The derivations of each release, kept beside the log's state, so that listing them reads no recipe.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use borsh::BorshSerialize;
use hearth_core::{ChannelName, DerivationId, hash_in_domain};
use hearth_state::Event;
use hearth_store::{Key, StoreError};

use super::LogState;

/// The derivations of a channel's latest valid release whose ids start with one byte.
#[derive(BorshSerialize)]
struct BucketKey([u8; 32]);

impl Key for BucketKey {
    const TABLE: u8 = 129;
    type Row = BTreeSet<DerivationId>;
}

/// The derivations that a release added, and those that it removed.
#[derive(BorshSerialize)]
struct DifferenceKey([u8; 32]);

impl Key for DifferenceKey {
    const TABLE: u8 = 130;
    type Row = (Vec<DerivationId>, Vec<DerivationId>);
}

fn hash_key(channel: &ChannelName, number: u64) -> [u8; 32] {
    hash_in_domain("release-members", &(channel, number))
}

pub(super) fn apply_event(state: &mut LogState, event: Event) -> Result<(), StoreError> {
    let Event::Release {
        channel,
        sequence,
        added,
        removed,
    } = event
    else {
        return Ok(());
    };
    let mut changes = BTreeMap::<u8, Vec<_>>::new();
    for (ids, is_added) in [(&removed, false), (&added, true)] {
        for id in ids {
            changes.entry(id.0[0]).or_default().push((*id, is_added));
        }
    }
    let store = state.get_store_mut();
    for (byte, changes) in changes {
        let key = BucketKey(hash_key(&channel, byte.into()));
        let mut ids = key.read_row(store)?.unwrap_or_default();
        for (id, is_added) in changes {
            let _ = if is_added {
                ids.insert(id)
            } else {
                ids.remove(&id)
            };
        }
        key.write_row(store, &ids);
    }
    DifferenceKey(hash_key(&channel, sequence)).write_row(store, &(added, removed));
    Ok(())
}

/// Returns the derivations of the latest applied valid release of `channel` up to `sequence`.
pub(crate) fn list_members(
    state: &LogState,
    channel: &ChannelName,
    sequence: u64,
) -> Result<HashSet<DerivationId>, StoreError> {
    let store = state.get_store();
    let mut ids = HashSet::new();
    for byte in 0..=u8::MAX {
        ids.extend(
            BucketKey(hash_key(channel, byte.into()))
                .read_row(store)?
                .unwrap_or_default(),
        );
    }
    let latest_sequence = state
        .get_channels()
        .get(channel)
        .map_or(0, |channel| channel.applied_sequence);
    for parent_sequence in (sequence..latest_sequence).rev() {
        let (added, removed) =
            DifferenceKey(hash_key(channel, parent_sequence + 1)).require_row(store)?;
        for id in added {
            ids.remove(&id);
        }
        ids.extend(removed);
    }
    Ok(ids)
}
