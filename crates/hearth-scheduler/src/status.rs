//! Release reports: the log's status as this node has read it, with the planner's estimate and reasons.

use std::collections::{HashMap, HashSet};

use hearth_api::status::{
    MAX_LISTED_PACKAGE_COUNT, MAX_UNBUILDABLE_COUNT, ReleaseQuery, ReleaseStatus,
};
use hearth_api::{UnknownName, report_lost, report_package};
use hearth_core::{ChannelName, Platform};
use hearth_planner::WaitKind;
use hearth_state::StoreError;

use crate::driver::Driver;

impl Driver {
    pub(crate) fn report_release(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<Result<ReleaseStatus, UnknownName>, StoreError> {
        let state = &self.state;
        let platform = query.platform.clone().unwrap_or_else(Platform::get_host);
        let mut result = hearth_api::report_release(|| state, channel, query, &platform)?;
        let (Ok(status), Some(planner), Some(logged)) = (
            &mut result,
            &self.planner,
            state.get_release(channel, query.sequence)?,
        ) else {
            return Ok(result);
        };
        if !logged.is_applied {
            return Ok(result);
        }
        let view = state.view_release(&logged)?;
        let ids = match &query.package {
            Some(name) => state
                .load_build_graph(&logged.release, name, &platform)?
                .map_or_else(|_| Vec::new(), |graph| graph.compute_derivation_ids()),
            None => view.unfinished.iter().map(|(id, _)| *id).collect(),
        };
        let find_reason = |action| {
            state
                .list_action_derivations(&action)
                .iter()
                .find_map(|id| planner.get_wait_reason(id))
        };
        let graph_ids = query
            .package
            .as_ref()
            .map(|_| HashSet::<_>::from_iter(&ids));
        let mut unbuildable = HashMap::new();
        let mut lacks_operators = false;
        let mut is_building = false;
        for (id, derivation) in &view.unfinished {
            if graph_ids.as_ref().is_none_or(|ids| ids.contains(id))
                && let Some(action) = derivation.action
                && let Some(reason) = find_reason(action)
            {
                lacks_operators |= reason.kind == WaitKind::TooFewOperators;
                is_building |= matches!(reason.kind, WaitKind::Building | WaitKind::Overdue);
                if reason.kind.is_unbuildable() {
                    unbuildable.insert(*id, action);
                }
            }
        }
        status.lacks_operators = lacks_operators && !is_building;
        status
            .progress
            .set_unbuildable_count(unbuildable.len() as u32);
        status.unbuildable_actions = unbuildable
            .values()
            .copied()
            .take(MAX_UNBUILDABLE_COUNT)
            .collect();
        let lost_reasons = planner
            .list_lost_blobs()
            .filter_map(|blob| Some((*blob, planner.get_lost_reason(blob)?)));
        let graph_ids = query.package.as_ref().map(|_| &ids[..]);
        status.lost = report_lost(state, &logged, graph_ids, &lost_reasons.collect())?;
        // A package that no machine can build is listed first, however few depend on it.
        let mut reports = view
            .rank_top_by_dependents(MAX_LISTED_PACKAGE_COUNT, |id, _| {
                unbuildable.contains_key(id)
            })
            .into_iter()
            .map(|(_, derivation, dependent_count)| {
                report_package(state, derivation, dependent_count)
            })
            .collect::<Result<Vec<_>, _>>()?;
        status
            .building
            .retain(|report| reports.iter().all(|other| other.action != report.action));
        reports.append(&mut status.building);
        reports.truncate(MAX_LISTED_PACKAGE_COUNT);
        status.building = reports;
        for report in status.building.iter_mut().chain(&mut status.package) {
            if let Some(reason) = report.action.and_then(find_reason) {
                report.set_wait_reason(Some(reason.text), reason.kind.is_unbuildable());
            }
        }
        if !status.is_superseded {
            status.estimated_remaining_ms = planner.estimate_remaining_ms(self.now, &ids);
        }
        Ok(result)
    }
}
