//! The derivations of each release, kept beside the log's state, so that listing them reads no recipe.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use borsh::BorshSerialize;
use hearth_core::{ChannelName, DerivationId, Object, TrieLink, hash_in_domain};
use hearth_state::{Event, LoggedRelease};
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
    update_buckets(state, &channel, &added, &removed)?;
    DifferenceKey(hash_key(&channel, sequence)).write_row(state.get_store_mut(), &(added, removed));
    Ok(())
}

fn update_buckets(
    state: &mut LogState,
    channel: &ChannelName,
    added: &[DerivationId],
    removed: &[DerivationId],
) -> Result<(), StoreError> {
    let mut changes = BTreeMap::<u8, Vec<_>>::new();
    for (ids, is_added) in [(removed, false), (added, true)] {
        for id in ids {
            changes.entry(id.0[0]).or_default().push((*id, is_added));
        }
    }
    let store = state.get_store_mut();
    for (byte, changes) in changes {
        let key = BucketKey(hash_key(channel, byte.into()));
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
    Ok(())
}

/// Returns the latest valid release of `channel` up to `sequence`, which is applied.
fn find_valid_release(
    state: &LogState,
    channel: &ChannelName,
    sequence: u64,
) -> Result<Option<LoggedRelease>, StoreError> {
    for sequence in (1..=sequence).rev() {
        let logged = state.get_release(channel, Some(sequence))?;
        if let Some(logged) = logged.filter(|logged| logged.error.is_none()) {
            return Ok(Some(logged));
        }
    }
    Ok(None)
}

/// Writes the buckets of a state that was copied from a snapshot.
pub(super) fn derive_buckets(state: &mut LogState) -> Result<(), StoreError> {
    let channels = state.get_channels().iter();
    let channels =
        Vec::from_iter(channels.map(|(name, each)| (name.clone(), each.applied_sequence)));
    for (channel, sequence) in channels {
        let logged = find_valid_release(state, &channel, sequence)?;
        let mut links = Vec::from_iter(logged.map(|logged| logged.release.root));
        let mut ids = Vec::new();
        while let Some(link) = links.pop() {
            let (TrieLink::Package(id) | TrieLink::Node(id)) = link else {
                continue;
            };
            let create_error =
                || StoreError::Corrupt(format!("member {id} of {channel} is missing"));
            match state.get_object(&id)?.ok_or_else(create_error)?.1 {
                Object::Node(node) => links.extend(node.children),
                Object::Package(package) => {
                    let recipe = &package.recipe;
                    let member = state.find_member(&channel, &recipe.name, &recipe.platform)?;
                    ids.push(member.ok_or_else(create_error)?.1);
                }
            }
        }
        update_buckets(state, &channel, &ids, &[])?;
    }
    Ok(())
}

/// [`list_members`] from the recipes, for a release that precedes a copied snapshot.
fn compute_members(
    state: &LogState,
    channel: &ChannelName,
    sequence: u64,
) -> Result<HashSet<DerivationId>, StoreError> {
    let Some(logged) = find_valid_release(state, channel, sequence)? else {
        return Ok(HashSet::new());
    };
    let graph = state
        .load_graph(&logged.release)?
        .map_err(std::io::Error::other)?;
    Ok(graph.compute_derivation_ids().into_iter().collect())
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
        let Some((added, removed)) =
            DifferenceKey(hash_key(channel, parent_sequence + 1)).read_row(store)?
        else {
            return compute_members(state, channel, sequence);
        };
        for id in added {
            ids.remove(&id);
        }
        ids.extend(removed);
    }
    Ok(ids)
}
