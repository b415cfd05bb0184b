//! Builds a replica's [`Confirmation`] from the log's state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use hearth_core::VoteStatus;
use hearth_state::{ActionStatus, State, Store, StoreError};
use hearth_verify::{ActionSummary, Confirmation, ConfirmationRequest, YankFilter};

/// The state is locked for one action at a time, so that a long request delays no append. Returns
/// `None` if the yanks exceed [`YankFilter::max_listed_count`].
pub fn create_confirmation<S: Store, G: Deref<Target = State<S>>>(
    lock_state: impl Fn() -> G,
    request: &ConfirmationRequest,
    filter: Option<&YankFilter>,
) -> Result<Option<Confirmation>, StoreError> {
    let state = lock_state();
    let logged = state.get_release(&request.channel, request.release_sequence)?;
    let mut missing_packages = BTreeSet::new();
    for (logged, name) in logged.iter().cycle().zip(&request.packages) {
        if state
            .find_package_platform(&logged.release, name, &request.platform)?
            .is_none()
        {
            missing_packages.insert(name.clone());
        }
    }
    let size = request
        .checkpoint
        .filter(|_| request.is_as_of_checkpoint)
        .map_or(u64::MAX, |(size, _)| size);
    let summarize_action = |id| {
        let state = lock_state();
        let summary = state.get_action(id)?.map(|action| {
            let binding_count = action
                .bindings
                .iter()
                .filter(|(index, _)| *index < size)
                .count();
            let votes = action
                .records
                .iter()
                .filter(|record| record.leaf_index < size && record.vote_status.is_counted())
                .map(|record| action.to_vote(record));
            let counts_repeats = state
                .get_draw_at(id, &action, size)
                .is_some_and(|draw| draw.create_judge().counts_repeated_runs());
            let repeats = action.records.iter().filter(|record| {
                counts_repeats
                    && record.leaf_index < size
                    && record.vote_status == VoteStatus::Repeated
            });
            ActionSummary {
                allows_repeats: counts_repeats
                    && matches!(
                        action.status,
                        ActionStatus::Building(_) | ActionStatus::Bound
                    ),
                has_draw: action.seed.as_ref().is_some_and(|(index, _)| *index < size),
                binding_count: binding_count as u32,
                has_fixed_output: binding_count > 0
                    || action.provisional.is_some_and(|(index, _)| index < size),
                ..ActionSummary::from_votes(votes, repeats.map(|record| record.operator))
            }
        });
        Ok((*id, summary.unwrap_or_default()))
    };
    let channel = state.get_channels().get(&request.channel);
    let yanks = state.get_yanks(&request.channel);
    let mut confirmation = Confirmation {
        request_hash: request.compute_hash(),
        log_size: state.get_size(),
        charter_sequence: state.get_registry().get_charter().sequence,
        roster_sequence: state.get_registry().get_roster().sequence,
        latest_sequence: channel.map_or(0, |channel| channel.release.body.sequence),
        release_error: logged.and_then(|logged| logged.error),
        yanks: BTreeMap::new(),
        missing_packages,
        actions: BTreeMap::new(),
    };
    drop(state);
    if let Some(filter) = filter {
        let Some(selection) = yanks.select_yanks(filter) else {
            return Ok(None);
        };
        confirmation.request_hash = filter.compute_request_hash(request, selection.omits_known);
        confirmation.yanks = selection.yanks;
    } else {
        let yanks = yanks.list_yanks();
        confirmation.yanks = yanks
            .map(|(index, yank)| (index, yank.package.clone()))
            .collect();
    }
    let actions = request.actions.iter().map(summarize_action);
    confirmation.actions = actions.collect::<Result<_, StoreError>>()?;
    Ok(Some(confirmation))
}
