//! Release status reports. They come from the log alone, so a standby serves them too.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use hearth_api::status::{
    MAX_LISTED_PACKAGE_COUNT, OutputReport, PackageReport, PackageStatus, Progress, ReleaseQuery,
    ReleaseStatus,
};
use hearth_core::{ChannelName, Outcome, Standing};
use hearth_io::HttpError;
use hearth_ledger::{ActionIndex, ActionState, Change, Ledger, PackageIndex, Resolution};

use crate::Planner;

/// The number of releases whose resolution is kept between requests.
const CACHED_RELEASE_COUNT: usize = 4;
/// A cached resolution is dropped once this many outputs changed since its last request.
const MAX_PENDING_CHANGE_COUNT: usize = 100_000;

#[derive(Debug)]
struct CachedRelease {
    index: usize,
    resolution: Resolution,
    changed_actions: Vec<ActionIndex>,
}

/// The most recently used release is last.
#[derive(Debug, Default)]
pub(crate) struct StatusCache(VecDeque<CachedRelease>);

impl StatusCache {
    pub(crate) fn handle_change(&mut self, change: &Change) {
        if let Change::Bound(index) | Change::Provisional(index) = change {
            self.0.retain_mut(|release| {
                release.changed_actions.push(*index);
                release.changed_actions.len() < MAX_PENDING_CHANGE_COUNT
            });
        }
    }

    pub(crate) fn report_release(
        &mut self,
        now: crate::Millis,
        ledger: &Ledger,
        planner: Option<&Planner>,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<ReleaseStatus, HttpError> {
        let index = (ledger.find_release(channel, query.sequence)).ok_or_else(|| {
            HttpError::not_found(format!("channel {channel} has no such release"))
        })?;
        let logged = &ledger.get_releases()[index];
        let mut status = ReleaseStatus {
            channel: channel.clone(),
            sequence: logged.release.sequence,
            is_superseded: logged.is_superseded,
            error: None,
            progress: Progress::default(),
            package: None,
            blockers: Vec::new(),
            building: Vec::new(),
            estimated_remaining_ms: planner
                .and_then(|planner| planner.estimate_remaining_ms(now, index)),
        };
        let cached = self
            .0
            .iter()
            .position(|release| release.index == index)
            .and_then(|position| self.0.remove(position));
        let mut release = match cached {
            Some(release) => release,
            None => match ledger.build_graph(&logged.release) {
                Ok(graph) => {
                    let resolution = Resolution::new(Arc::new(graph), ledger);
                    CachedRelease {
                        index,
                        resolution,
                        changed_actions: Vec::new(),
                    }
                }
                Err(error) => {
                    return Ok(ReleaseStatus {
                        error: Some(error.to_string()),
                        ..status
                    });
                }
            },
        };
        let changed_ids = release
            .changed_actions
            .drain(..)
            .map(|index| ledger.get_actions()[index as usize].id);
        release.resolution.update_actions(changed_ids, ledger);
        let result = fill_status(&mut status, ledger, planner, &release.resolution, query);
        if self.0.len() == CACHED_RELEASE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(release);
        result.map(|()| status)
    }
}

fn fill_status(
    status: &mut ReleaseStatus,
    ledger: &Ledger,
    planner: Option<&Planner>,
    resolution: &Resolution,
    query: &ReleaseQuery,
) -> Result<(), HttpError> {
    let (graph, statuses) = (resolution.get_graph(), resolution.list_statuses(ledger));
    let find_root = |name: &hearth_core::PackageName| {
        (graph.find_package(name.as_str()))
            .ok_or_else(|| HttpError::not_found(format!("the release has no package named {name}")))
    };
    let root = query.package.as_ref().map(find_root).transpose()?;
    let scope = root.map_or_else(
        || graph.list_indexes().collect(),
        |root| graph.list_build_graph(&[root]),
    );
    let get_status = |index: PackageIndex| statuses[index as usize];
    status.progress = Progress::count_statuses(
        &scope
            .iter()
            .map(|&index| get_status(index))
            .collect::<Vec<_>>(),
    );
    let mut heights = vec![0u32; statuses.len()];
    for &index in scope.iter().rev() {
        for &dependency in graph.get_dependencies(index) {
            heights[dependency as usize] =
                heights[dependency as usize].max(heights[index as usize] + 1);
        }
    }
    let mut building: Vec<_> = scope
        .iter()
        .copied()
        .filter(|&index| get_status(index) == PackageStatus::Building)
        .collect();
    building.sort_by_key(|&index| Reverse(heights[index as usize]));
    building.truncate(MAX_LISTED_PACKAGE_COUNT);
    let report_package = |(index, dependent_count): (PackageIndex, u32)| {
        let id = resolution.get_action(index);
        let action = id.and_then(|id| ledger.find_action(&id));
        let list_groups = |standing| {
            action
                .map(|action| group_records(ledger, action, standing))
                .unwrap_or_default()
        };
        PackageReport {
            name: graph.get_package(index).recipe.name.clone(),
            status: get_status(index),
            action: id,
            output: action.and_then(|action| Some(action.binding?.output)),
            dependent_count,
            outputs: list_groups(Standing::Vouches),
            failures: list_groups(Standing::FirstFailure),
            detail: id.and_then(|id| planner?.describe_action(&id)),
        }
    };
    let report_packages = |indexes: &[PackageIndex]| -> Vec<_> {
        indexes
            .iter()
            .copied()
            .zip(graph.count_dependents(indexes))
            .map(report_package)
            .collect()
    };
    let blockers = resolution
        .rank_blockers(&statuses)
        .into_iter()
        .filter(|(index, _)| scope.binary_search(index).is_ok());
    status.blockers = blockers
        .take(MAX_LISTED_PACKAGE_COUNT)
        .map(report_package)
        .collect();
    status.building = report_packages(&building);
    status.package = report_packages(root.as_slice()).pop();
    Ok(())
}

/// Groups the records that have `standing` by their blob, the largest group first.
fn group_records(ledger: &Ledger, action: &ActionState, standing: Standing) -> Vec<OutputReport> {
    let mut groups: Vec<(Outcome, Vec<_>)> = Vec::new();
    for record in action
        .list_records()
        .filter(|record| record.standing == standing)
    {
        let name = ledger
            .get_roster()
            .get_operator(record.operator)
            .map(|operator| operator.name.clone());
        match groups.iter_mut().find(|group| group.0 == record.outcome) {
            Some(group) => group.1.extend(name),
            None => groups.push((record.outcome, name.into_iter().collect())),
        }
    }
    groups.sort_by_key(|group| Reverse(group.1.len()));
    groups
        .into_iter()
        .map(|(outcome, operators)| OutputReport {
            blob: outcome.get_blob(),
            operators,
        })
        .collect()
}
