//! Which blobs each log entry makes a mirror keep. The state may be ahead of the entry.

use std::io;

use hearth_core::{
    ActionId, Binding, BlobId, BlobRef, Content, Entry, Format, Level, LoggedRecord, Object,
    OperatorId, OutputName, VoteStatus, hash_in_domain,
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
    CloseGroup(VariantGroup),
    /// Another output was bound in place of this speculative one.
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

/// Returns each voucher with its content for `output`, in log order.
fn list_variants<'a>(
    action: &'a Action,
    output: &'a OutputName,
) -> impl Iterator<Item = (OperatorId, Content)> + 'a {
    (action.records.iter())
        .filter(|record| record.vote_status == VoteStatus::Vouches)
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
    entry: &Entry,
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
                logged,
                changes,
            );
        }
        _ => {}
    }
    (entry.to_binding()).map_or(Ok(()), |binding| {
        derive_binding_changes(state, &binding, changes)
    })
}

fn derive_vote_changes(
    state: &LogState,
    action: &Action,
    logged: &LoggedRecord,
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
        // Each earlier variant either equals the first, or was retained when it was logged.
        let Some(first) = list_variants(action, name)
            .next()
            .filter(|first| first.1 != content)
        else {
            continue;
        };
        for (operator, content) in [first, (logged.operator, content)] {
            let retention = Retention::Variant(create_group(id, name, None), operator);
            changes.extend(
                content
                    .get_blob()
                    .map(|blob| Change::Retain(blob, retention)),
            );
        }
        let bound_blob = action.bound_outputs.get(name).and_then(Content::get_blob);
        changes.extend(bound_blob.map(|blob| Change::Retain(blob, Retention::Irreplaceable(id))));
    }
}

fn derive_binding_changes(
    state: &LogState,
    binding: &Binding,
    changes: &mut Vec<Change>,
) -> Result<(), StoreError> {
    let (id, action) = (binding.action, require_action(state, &binding.action)?);
    for (name, &content) in &binding.outputs {
        let (group, variants) = (
            create_group(id, name, None),
            Vec::from_iter(list_variants(&action, name)),
        );
        if content.is_local() {
            changes.extend(
                variants
                    .iter()
                    .filter_map(|&variant| retain_waivable_variant(state, id, name, variant)),
            );
            continue;
        }
        let speculative_blob =
            (action.speculative_outputs.as_ref()).and_then(|outputs| outputs.get(name));
        if let Some(blob) = speculative_blob.filter(|&&blob| Content::Blob(blob) != content) {
            changes.push(Change::Refute(blob.id));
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

/// Makes a variant of a `Local` output primary if users are expected to name its operator in a waiver.
fn retain_waivable_variant(
    state: &LogState,
    action: ActionId,
    output: &OutputName,
    (operator, content): (OperatorId, Content),
) -> Option<Change> {
    let subscription = state.get_registry().get_subscriptions().get(&operator);
    let is_waivable = subscription.is_some_and(|subscription| !subscription.channels.is_empty())
        || (state.get_channels().values())
            .any(|channel| channel.release.body.reference_operator == Some(operator));
    let retention = Retention::Variant(create_group(action, output, Some(operator)), operator);
    is_waivable.then_some(Change::Reclassify(content.get_blob()?, retention))
}

/// Retains the outputs that a live release uses again, since they may have been evicted.
pub(super) fn retain_reused_outputs(
    state: &LogState,
    event: &Event,
    changes: &mut Vec<Change>,
) -> Result<(), StoreError> {
    let ids = match event {
        Event::Release { added, .. } => added,
        Event::DerivationChanged(id) => std::slice::from_ref(id),
        _ => &[],
    };
    for id in ids {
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
