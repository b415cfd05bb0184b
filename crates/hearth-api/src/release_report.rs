//! Builds a [`ReleaseStatus`] from the log's state.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use hearth_core::{
    BlobId, BlobRef, ChannelName, DerivationId, OutputName, PackageName, Platform, VoteStatus,
};
use hearth_state::{
    Action, Conditions, Derivation, GraphReader, LoggedRelease, PackageStatus, ReleaseView, State,
    Store, StoreError, YankFinder,
};

use crate::status::{
    MAX_LISTED_BLOCKER_COUNT, MAX_LISTED_PACKAGE_COUNT, MAX_LOST_COUNT, OutputReport,
    PackageReport, ReleaseQuery, ReleaseStatus, format_yank,
};

/// A query that names something that the state lacks.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum UnknownName {
    #[error("channel {0} has no such release")]
    Release(ChannelName),
    #[error("the release has no package named {0} for {1}")]
    Package(PackageName, Platform),
}

/// Returns everything but a scheduler's estimate and reasons for waiting. `platform` is that of the
/// package in `query`. The state is not locked during the steps that take time linear in the
/// unfinished work or in a build graph.
pub fn report_release<S: Store, G: Deref<Target = State<S>>>(
    lock_state: impl Fn() -> G,
    channel: &ChannelName,
    query: &ReleaseQuery,
    platform: &Platform,
) -> Result<Result<ReleaseStatus, UnknownName>, StoreError> {
    let Some(logged) = lock_state().get_release(channel, query.sequence)? else {
        return Ok(Err(UnknownName::Release(channel.clone())));
    };
    let mut view = ReleaseView::read(&lock_state, &logged)?;
    let mut package = None;
    let mut finder = YankFinder::new(&lock_state, channel);
    let mut yanks = finder.list_yanks(&lock_state, &logged.release, platform)?;
    let reader = GraphReader::new(&lock_state);
    let mut graph = None;
    if let Some(name) = query.package.as_ref().filter(|_| logged.error.is_none()) {
        if reader
            .find_package(&logged.release, name, platform)?
            .is_none()
        {
            return Ok(Err(UnknownName::Package(name.clone(), platform.clone())));
        }
        // Only a pending release can have an invalid graph. It gets its error later.
        let roots = vec![(name.clone(), platform.clone())];
        graph = reader.load_build_graphs(&logged.release, roots)?.ok();
    }
    if let Some(graph) = graph {
        let derivations = reader.list_derivations(&logged, &graph)?;
        if let Some((id, root)) = derivations.last() {
            let ranking = view.rank_by_dependents(|derivation| derivation.recipe == root.recipe);
            let dependent_count = ranking.first().map_or(0, |(.., count)| *count);
            let mut report = report_package(&*lock_state(), root, dependent_count)?;
            let yank = finder.find_yank(&lock_state, *id)?;
            report.status = report.status.refine(Conditions {
                is_yanked: yank.is_some(),
                ..Conditions::default()
            });
            report.detail = yank.as_deref().map(format_yank);
            package = Some(report);
        }
        yanks.retain(|yank| graph.find_package(&yank.package, platform).is_some());
        view = ReleaseView::new(derivations);
    }
    let report_packages = |filter: fn(PackageStatus) -> bool, max_count| {
        view.rank_top_by_dependents(max_count, |_, derivation| filter(derivation.status))
            .into_iter()
            .map(|(_, derivation, count)| report_package(&*lock_state(), derivation, count))
            .collect::<Result<_, _>>()
    };
    // Inside the struct expression the guard would live until its end. A second read lock on the same
    // thread deadlocks once a writer waits.
    let is_superseded = lock_state().is_superseded(&logged.release);
    Ok(Ok(ReleaseStatus {
        channel: channel.clone(),
        sequence: logged.release.sequence,
        is_superseded,
        is_pending: !logged.is_applied,
        error: logged.error,
        progress: view.progress,
        package,
        blockers: report_packages(PackageStatus::is_blocker, MAX_LISTED_BLOCKER_COUNT)?,
        building: report_packages(
            |status| status == PackageStatus::Building,
            MAX_LISTED_PACKAGE_COUNT,
        )?,
        lost: Vec::new(),
        unbuildable_actions: Default::default(),
        lacks_operators: false,
        yanks,
        estimated_remaining_ms: None,
        is_availability_unknown: false,
    }))
}

/// Returns [`ReleaseStatus::lost`] for `logged`, or for its derivations `ids` only. `reasons` has
/// every lost blob.
pub fn report_lost(
    state: &State<impl Store>,
    logged: &LoggedRelease,
    ids: Option<&[DerivationId]>,
    reasons: &BTreeMap<BlobId, String>,
) -> Result<Vec<PackageReport>, StoreError> {
    let ids = match ids {
        _ if reasons.is_empty() || !logged.has_derivations() => return Ok(Vec::new()),
        Some(ids) => ids,
        None => &list_producers(state, logged, reasons.keys())?,
    };
    let mut reports = Vec::new();
    for id in ids {
        let derivation = state.get_derivation(id)?;
        let mut outputs = derivation.outputs.values();
        if let Some(reason) = outputs.find_map(|each| reasons.get(&each.content.get_blob()?.id)) {
            reports.push(PackageReport {
                status: PackageStatus::Lost,
                detail: Some(reason.clone()),
                ..report_package(state, &derivation, 0)?
            });
        }
    }
    reports.sort_by(|left, right| left.name.cmp(&right.name));
    reports.truncate(MAX_LOST_COUNT);
    Ok(reports)
}

/// Returns derivations of `logged`, among them each with the name of a producer of one of `blobs`.
fn list_producers<'a>(
    state: &State<impl Store>,
    logged: &LoggedRelease,
    blobs: impl Iterator<Item = &'a BlobId>,
) -> Result<Vec<DerivationId>, StoreError> {
    let release = &logged.release;
    let mut roots = BTreeSet::new();
    for blob in blobs {
        if let Some((action, _)) = state.find_producer(blob)?
            && let Some(origin) = state.get_action(&action)?.and_then(|action| action.origin)
            && let recipe = &state.get_package(&origin.package)?.recipe
            && state.has_package(release, &recipe.name, &recipe.platform)?
        {
            roots.insert((recipe.name.clone(), recipe.platform.clone()));
        }
    }
    // Only the latest release has an index of its members.
    if state.get_applied_release(&release.channel)?.as_ref() != Some(logged) {
        let graph = state.load_build_graphs(release, Vec::from_iter(roots))?;
        return Ok(graph
            .map_err(std::io::Error::other)?
            .compute_derivation_ids());
    }
    let mut ids = Vec::new();
    for (name, platform) in &roots {
        let member = state.find_member(&release.channel, name, platform)?;
        ids.extend(member.map(|(_, id)| id));
    }
    Ok(ids)
}

/// `dependent_count` is copied into the report.
pub fn report_package(
    state: &State<impl Store>,
    derivation: &Derivation,
    dependent_count: u32,
) -> Result<PackageReport, StoreError> {
    let action = derivation
        .action
        .map(|id| state.get_action(&id))
        .transpose()?
        .flatten();
    let list_groups = |status| {
        action
            .as_ref()
            .map_or_else(Vec::new, |action| group_votes(state, action, status))
    };
    let output = derivation
        .outputs
        .get(OutputName::get_default())
        .filter(|_| !derivation.get_default_output_status().is_blocker());
    let recipe = &state.get_package(&derivation.package)?.recipe;
    let unbound_outputs = recipe.list_output_names().filter(|name| {
        derivation.is_output_accepted(OutputName::get_default())
            && !derivation.is_output_accepted(name)
    });
    Ok(PackageReport {
        name: recipe.name.clone(),
        unbound_outputs: unbound_outputs.cloned().collect(),
        status: derivation.status,
        action: derivation.action,
        output: output.and_then(|output| output.content.get_blob()),
        dependent_count,
        outputs: list_groups(VoteStatus::Vouches),
        failures: list_groups(VoteStatus::FirstFailure),
        detail: None,
        is_unbuildable: false,
    })
}

/// Groups the votes that have `status` by their outcome, the largest group first.
fn group_votes(
    state: &State<impl Store>,
    action: &Action,
    status: VoteStatus,
) -> Vec<OutputReport> {
    let mut operators = vec![Vec::new(); action.outcomes.len()];
    for record in action
        .records
        .iter()
        .filter(|record| record.vote_status == status)
    {
        let operator = state
            .get_registry()
            .get_roster()
            .get_operator(record.operator);
        operators[record.outcome_index as usize]
            .extend(operator.map(|operator| operator.name.clone()));
    }
    let groups = action
        .outcomes
        .iter()
        .zip(operators)
        .filter_map(|(outcome, operators)| {
            let out: Option<BlobRef> = outcome
                .get_outputs()
                .and_then(|outputs| outputs.get_default());
            let blob = out.or_else(|| outcome.list_blobs().pop())?;
            (!operators.is_empty()).then_some(OutputReport { blob, operators })
        });
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|group| Reverse(group.operators.len()));
    groups
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::Arc;

    use hearth_core::{DrawPolicy, Job, Recipe, SyntheticJob};
    use hearth_state::fixture::UnsignedLog;

    use super::*;

    #[test]
    fn report_release_holds_one_lock_at_a_time() {
        let mut log = UnsignedLog::new(&[1; 3], [], DrawPolicy::DEFAULT).unwrap();
        let (channel, name): (ChannelName, PackageName) =
            ("stable".parse().unwrap(), "library".parse().unwrap());
        let recipe = Recipe::new(name.clone(), "1", Job::Synthetic(SyntheticJob::default()));
        log.append_release(&channel, &[Arc::new(recipe.into())], true)
            .unwrap();
        let state = RefCell::new(log.state);
        let query = ReleaseQuery {
            package: Some(name),
            ..ReleaseQuery::default()
        };
        let status = report_release(
            || state.borrow_mut(),
            &channel,
            &query,
            &Platform::get_host(),
        );
        assert_eq!(status.unwrap().unwrap().building.len(), 1);
    }
}
