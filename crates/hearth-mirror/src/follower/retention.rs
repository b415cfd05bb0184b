//! Which blobs each log entry makes a mirror keep. The state may be ahead of the entry.

use std::collections::BTreeMap;
use std::io;

use hearth_core::{
    ActionId, Binding, BlobId, BlobRef, Content, Entry, Format, KeyIndex, Level, LoggedRecord,
    Object, OperatorId, OutputName, VoteStatus, hash_in_domain,
};
use hearth_state::{Action, Event};
use hearth_store::StoreError;

use super::LogState;
use crate::store::{BlobRow, Retention, Update, VariantGroup};

/// A change to the table of blobs.
pub(super) enum Change {
    /// Raises the blob's retention.
    Retain(BlobRef, Retention),
    /// Replaces the retention of a blob that is not required.
    Reclassify(BlobRef, Retention),
    Claim(OperatorId, BlobId),
    /// An operator dissented from this bound output.
    Pin(OperatorId, BlobId),
    OpenGroup(VariantGroup, ActionId),
    CloseGroup(VariantGroup),
    /// Another output, or `Local`, was bound in place of this speculative one.
    Refute(BlobId),
}

impl Change {
    /// Returns a changed row that has no file.
    pub(super) fn apply(
        self,
        update: &mut Update,
        estimate_size: impl Fn(BlobRef) -> u64,
    ) -> io::Result<Option<(BlobId, BlobRow)>> {
        let (blob, row) = match self {
            Self::Retain(blob, retention) => (
                blob,
                update.retain_blob(blob, retention, || estimate_size(blob))?,
            ),
            Self::Reclassify(blob, retention) => (blob, update.reclassify_blob(blob, retention)?),
            Self::Claim(operator, id) => {
                return update.add_claim(Some(operator), id).map(|()| None);
            }
            Self::Pin(operator, id) => return update.pin_output(operator, id).map(|()| None),
            Self::OpenGroup(group, action) => {
                return update.set_group_action(group, action).map(|()| None);
            }
            Self::Refute(id) => return update.refute_output(id).map(|()| None),
            Self::CloseGroup(group) => return update.close_group(group).map(|()| None),
        };
        Ok(row
            .filter(|row| row.file.is_none())
            .map(|row| (blob.id, row)))
    }
}

/// With an `operator`, the group holds only that operator's variant, which is therefore primary.
fn create_group(
    action: ActionId,
    output: &OutputName,
    operator: Option<OperatorId>,
) -> VariantGroup {
    hash_in_domain("variant-group", &(action, output, operator))
}

/// Returns each voucher up to the leaf `leaf_index` with its content for `output`, in log order.
fn list_variants<'a>(
    action: &'a Action,
    output: &'a OutputName,
    leaf_index: u64,
) -> impl Iterator<Item = (OperatorId, Content)> + 'a {
    action
        .records
        .iter()
        .filter(move |record| {
            record.vote_status == VoteStatus::Vouches && record.leaf_index <= leaf_index
        })
        .filter_map(|record| {
            Some((
                record.operator,
                action
                    .get_outcome(record)
                    .get_outputs()?
                    .get_content(output),
            ))
        })
}

fn require_action(state: &LogState, id: &ActionId) -> Result<Action, StoreError> {
    state
        .get_action(id)?
        .ok_or_else(|| StoreError::Corrupt(format!("action {id} is missing")))
}

pub(super) fn derive_changes(
    state: &LogState,
    (leaf_index, entry): (u64, &Entry),
    changes: &mut Vec<Change>,
) -> Result<(), StoreError> {
    match entry {
        Entry::Objects(batch) => {
            for object in &batch.body.objects {
                if let Object::Package(package) = object {
                    let sources = package.recipe.list_sources().into_iter();
                    changes.extend(sources.map(|blob| Change::Retain(blob, Retention::Source)));
                }
            }
        }
        Entry::ProvisionalV1(provisional) => {
            changes.push(Change::Retain(provisional.body.output, Retention::Source))
        }
        Entry::Schedule { schedule, .. } => {
            for (id, outputs) in &schedule.body.speculative_outputs {
                let action = state.get_action(id)?;
                if let Some(action) =
                    action.filter(|action| action.speculative_outputs.as_ref() == Some(outputs))
                {
                    let blobs = action
                        .unbound_outputs
                        .iter()
                        .filter_map(|name| outputs.get(name));
                    changes.extend(
                        blobs.map(|&blob| Change::Retain(blob, Retention::Speculative(*id))),
                    );
                }
            }
        }
        Entry::Record(logged) if logged.vote_status == VoteStatus::Vouches => {
            derive_vote_changes(
                state,
                &require_action(state, &logged.record.action)?,
                (leaf_index, logged),
                changes,
            );
        }
        _ => retain_failure_logs(entry, changes),
    }
    entry.to_binding().map_or(Ok(()), |binding| {
        derive_binding_changes(state, (leaf_index, &binding), changes)
    })
}

pub(super) fn retain_failure_logs(entry: &Entry, changes: &mut Vec<Change>) {
    if let Entry::Record(logged) = entry
        && logged.vote_status == VoteStatus::FirstFailure
    {
        let retention = Retention::FailureLog(logged.record.action, logged.operator);
        for log in logged.record.outcome.list_blobs() {
            changes.extend([
                Change::Retain(log, retention),
                Change::Claim(logged.operator, log.id),
            ]);
        }
    }
}

fn derive_vote_changes(
    state: &LogState,
    action: &Action,
    (leaf_index, logged): (u64, &LoggedRecord),
    changes: &mut Vec<Change>,
) {
    let (id, Some(outputs)) = (logged.record.action, logged.record.outcome.get_outputs()) else {
        return;
    };
    changes.extend(
        outputs
            .values()
            .map(|blob| Change::Claim(logged.operator, blob.id)),
    );
    for name in action.bound_outputs.keys().chain(&action.unbound_outputs) {
        let content = outputs.get_content(name);
        if action
            .bound_outputs
            .get(name)
            .is_some_and(Content::is_local)
        {
            changes.extend(retain_waivable_variant(
                state,
                id,
                name,
                (logged.operator, content),
            ));
        }
        let bound_content = action.bound_outputs.get(name);
        let bound_blob = bound_content.and_then(Content::get_blob);
        if bound_content != Some(&content) {
            changes.extend(bound_blob.map(|blob| Change::Pin(logged.operator, blob.id)));
        }
        // Each earlier variant either equals the first, or was retained when it was logged.
        let Some(first) = list_variants(action, name, leaf_index)
            .next()
            .filter(|first| first.1 != content)
        else {
            continue;
        };
        let group = create_group(id, name, None);
        changes.push(Change::OpenGroup(group, id));
        for (operator, content) in [first, (logged.operator, content)] {
            let retention = Retention::Variant(group, operator);
            // The bound output may have been evicted, and dissent does not restore it.
            changes.extend(
                content
                    .get_blob()
                    .filter(|&blob| Some(blob) != bound_blob)
                    .map(|blob| Change::Retain(blob, retention)),
            );
        }
    }
}

fn derive_binding_changes(
    state: &LogState,
    (leaf_index, binding): (u64, &Binding),
    changes: &mut Vec<Change>,
) -> Result<(), StoreError> {
    let id = binding.action;
    let action = require_action(state, &binding.action)?;
    for (name, &content) in &binding.outputs {
        let group = create_group(id, name, None);
        let variants = Vec::from_iter(list_variants(&action, name, leaf_index));
        let speculative_blob = action
            .speculative_outputs
            .as_ref()
            .and_then(|outputs| outputs.get(name));
        if let Some(blob) = speculative_blob.filter(|&&blob| Content::Blob(blob) != content) {
            changes.push(Change::Refute(blob.id));
        }
        if content.is_local() {
            changes.extend(
                variants
                    .iter()
                    .flat_map(|&variant| retain_waivable_variant(state, id, name, variant)),
            );
            continue;
        }
        let is_recomputable = action.get_format() != Format::V1
            && variants.iter().all(|variant| variant.1 == content);
        let retention = if is_recomputable {
            Retention::Recomputable(id)
        } else {
            Retention::Irreplaceable(id)
        };
        changes.extend(
            content
                .get_blob()
                .map(|blob| Change::Retain(blob, retention)),
        );
        // A binding at level `Serial` follows a proved dispute, whose variants stay primary.
        if binding.level == Level::Base && (content != Content::Empty || !is_recomputable) {
            changes.push(Change::CloseGroup(group));
        }
    }
    Ok(())
}

/// Returns whether users are expected to name `operator` in a waiver.
fn is_waivable(state: &LogState, operator: OperatorId) -> bool {
    let subscription = state.get_registry().get_subscriptions().get(&operator);
    subscription.is_some_and(|subscription| !subscription.channels.is_empty())
        || state
            .get_channels()
            .values()
            .any(|channel| channel.release.body.reference_operator == Some(operator))
}

/// Returns the retention of `id` as a variant, if it is one of a `Local` output of `action_id`.
pub(crate) fn find_variant_retention(
    state: &LogState,
    action_id: ActionId,
    id: BlobId,
) -> Result<Option<Retention>, StoreError> {
    let Some(action) = state.get_action(&action_id)? else {
        return Ok(None);
    };
    let voucher = action
        .bound_outputs
        .iter()
        .filter(|(_, content)| content.is_local())
        .flat_map(|(name, _)| {
            list_variants(&action, name, u64::MAX)
                .filter(|(_, content)| content.get_blob().is_some_and(|blob| blob.id == id))
                .map(move |(operator, _)| (name, operator, is_waivable(state, operator)))
        })
        .min_by_key(|&(_, _, is_waivable)| !is_waivable);
    Ok(voucher.map(|(name, operator, is_waivable)| {
        let group = create_group(action_id, name, is_waivable.then_some(operator));
        Retention::Variant(group, operator)
    }))
}

/// Makes a variant of a `Local` output primary if its operator [`is_waivable`].
fn retain_waivable_variant(
    state: &LogState,
    action: ActionId,
    output: &OutputName,
    (operator, content): (OperatorId, Content),
) -> Vec<Change> {
    let group = create_group(action, output, Some(operator));
    match content.get_blob().filter(|_| is_waivable(state, operator)) {
        Some(blob) => vec![
            Change::OpenGroup(group, action),
            Change::Reclassify(blob, Retention::Variant(group, operator)),
        ],
        None => Vec::new(),
    }
}

/// Retains the outputs that a live release uses again, since they may have been evicted.
pub(super) fn retain_reused_outputs(
    state: &LogState,
    event: &Event,
    changes: &mut Vec<Change>,
) -> Result<(), StoreError> {
    if let Event::OutputsReused(id) | Event::DerivationChanged(id) = event {
        let derivation = state.get_derivation(id)?;
        if let (Format::V2 | Format::V3, Some(action)) = (derivation.format, derivation.action) {
            let blobs = derivation
                .outputs
                .values()
                .filter_map(|output| output.content.get_blob());
            changes.extend(blobs.map(|blob| Change::Retain(blob, Retention::Recomputable(action))));
        }
    }
    Ok(())
}

/// Returns the bound version 2 output `id`, with the action that rebuilds it.
pub(crate) fn find_recomputable_output(
    state: &LogState,
    id: BlobId,
) -> Result<Option<(BlobRef, ActionId)>, StoreError> {
    let Some((action, _)) = state.find_producer(&id)? else {
        return Ok(None);
    };
    let outputs = require_action(state, &action)?.bound_outputs;
    let blob = outputs
        .values()
        .filter_map(Content::get_blob)
        .find(|blob| blob.id == id);
    Ok(blob.map(|blob| (blob, action)))
}

/// Returns the key of each operator's latest record that names `blob`, for `action` and for each other
/// producer of `blob`.
pub(crate) fn list_signers(
    state: &LogState,
    action: &ActionId,
    blob: BlobRef,
) -> Result<Vec<(KeyIndex, OperatorId)>, StoreError> {
    let mut signers = BTreeMap::new();
    let producers = state.list_producers(&blob.id)?;
    let other_ids = producers
        .iter()
        .map(|(id, _)| id)
        .filter(|&id| id != action);
    for id in other_ids.chain([action]) {
        let Some(action) = state.get_action(id)? else {
            continue;
        };
        let indexes: BTreeMap<_, _> = action
            .records
            .iter()
            .filter(|record| action.get_outcome(record).list_blobs().contains(&blob))
            .map(|record| (record.operator, record.key_index))
            .collect();
        signers.extend(
            indexes
                .into_iter()
                .map(|(operator, index)| (index, operator)),
        );
    }
    Ok(signers.into_iter().collect())
}
