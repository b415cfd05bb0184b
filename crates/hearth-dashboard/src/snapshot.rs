//! The status of a release and of its packages, for one page: the log's state at one size, with what
//! a mirror and the planner say.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_api::status::{PackageReport, ReleaseQuery, ReleaseStatus};
use hearth_core::{ActionId, Advisory, DerivationId, PackageName, Platform};
use hearth_state::{
    Conditions, Derivation, LoggedRelease, PackageStatus, Progress, ReleaseView, YankFinder,
};
use hearth_store::StoreError;
use parking_lot::Mutex;

use crate::LogState;
use crate::reports::{MirrorReport, ReportKey};
use crate::server::Dashboard;

/// The status and the action of each derivation that is not final.
pub(crate) type UnfinishedStatuses = HashMap<DerivationId, (PackageStatus, Option<ActionId>)>;

pub(crate) struct Snapshot {
    pub(crate) logged: LoggedRelease,
    pub(crate) is_latest: bool,
    pub(crate) view: ReleaseView,
    pub(crate) key: ReportKey,
    pub(crate) yanks: Arc<Mutex<YankFinder>>,
    unfinished: Arc<UnfinishedStatuses>,
    /// `None` if no mirror was asked, or none answered.
    pub(crate) mirror_report: Option<Arc<MirrorReport>>,
    /// `None` if no planner was asked, or none had anything to add.
    pub(crate) planned: Option<Arc<ReleaseStatus>>,
}

impl Snapshot {
    pub(crate) fn new(
        dashboard: &Dashboard,
        state: &LogState,
        logged: LoggedRelease,
    ) -> Result<Self, StoreError> {
        let channel = &logged.release.channel;
        let sequence = logged.release.sequence;
        let view = state.view_release(&logged)?;
        let advisories = state.list_advisories(channel)?;
        let mut key = ReportKey {
            channel: channel.clone(),
            query: ReleaseQuery {
                sequence: Some(sequence),
                ..ReleaseQuery::default()
            },
            yank_indexes: advisories.iter().map(|(index, _)| *index).collect(),
            final_count: None,
        };
        let create_finder = || {
            YankFinder::new(state, channel)
                .map(Mutex::new)
                .map(Arc::new)
        };
        let yanks = dashboard
            .yank_finders
            .get_or_insert_with(&key, create_finder)?;
        key.final_count = view
            .progress
            .is_settled()
            .then(|| view.progress.count_accepted());
        let statuses = view
            .unfinished
            .iter()
            .map(|(id, derivation)| (*id, (derivation.status, derivation.action)));
        Ok(Self {
            is_latest: state.get_channels()[channel].release.body.sequence == sequence,
            unfinished: Arc::new(statuses.collect()),
            mirror_report: None,
            planned: None,
            logged,
            view,
            key,
            yanks,
        })
    }

    /// Restricts the reports that are fetched later to the build graph of one package, and the
    /// statuses to the output `out`.
    pub(crate) fn select_package(&mut self, name: &PackageName, platform: &Platform) {
        let statuses = self
            .view
            .unfinished
            .iter()
            .map(|(id, row)| (*id, (row.get_default_output_status(), row.action)));
        self.unfinished = Arc::new(statuses.collect());
        self.key.query.package = Some(name.clone());
        self.key.query.platform = Some(platform.clone());
    }

    /// Adds the planner's and a mirror's reports on `self.key`.
    pub(crate) async fn fetch_reports(&mut self, dashboard: &Arc<Dashboard>) {
        let mirror_report = dashboard.fetch_mirror_report(&self.key, self.unfinished.clone());
        (self.mirror_report, self.planned) =
            tokio::join!(mirror_report, self.fetch_planned(dashboard));
        // Only the planner knows whether an output that no mirror has is lost.
        let mirror_report = self.mirror_report.as_ref();
        if self.view.progress.is_settled()
            && mirror_report.is_some_and(|report| report.availability.unavailable_count > 0)
        {
            self.planned = dashboard.fetch_planner_status(&self.key).await;
        }
    }

    pub(crate) async fn fetch_planned(&self, dashboard: &Dashboard) -> Option<Arc<ReleaseStatus>> {
        if self.view.progress.is_settled() {
            None
        } else {
            dashboard.fetch_planner_status(&self.key).await
        }
    }

    /// Returns the counts that `hearth status` prints. The reports must cover the whole release.
    pub(crate) fn get_progress(&self) -> Progress {
        let mut progress = self.view.progress;
        let availability = self
            .mirror_report
            .as_ref()
            .map(|report| &report.availability);
        availability
            .unwrap_or(&Default::default())
            .refine_progress(&mut progress);
        if let Some(planned) = &self.planned {
            progress.set_unbuildable_count(planned.progress.unbuildable_count);
            progress.set_lost_count(planned.lost.len() as u32);
        }
        progress
    }

    /// Returns the planner's report on the package `id`, if that is being built.
    pub(crate) fn find_planner_report(&self, id: &DerivationId) -> Option<&PackageReport> {
        let planned = self.planned.as_ref()?;
        let (_, action) = self.unfinished.get(id)?;
        planned
            .package
            .iter()
            .chain(&planned.building)
            .find(|report| action.is_some() && report.action == *action)
    }

    /// Returns the planner's report on the package `name`, if its output is lost.
    pub(crate) fn find_lost_report(&self, name: &PackageName) -> Option<&PackageReport> {
        let reports = &self.planned.as_ref()?.lost;
        Some(
            &reports[reports
                .binary_search_by(|report| report.name.cmp(name))
                .ok()?],
        )
    }

    fn is_unbuildable(&self, id: &DerivationId) -> bool {
        let action = self.unfinished.get(id).and_then(|(_, action)| *action);
        self.planned
            .as_ref()
            .zip(action)
            .is_some_and(|(planned, action)| planned.unbuildable_actions.contains(&action))
    }

    /// Returns the status of the package `id` without its yanks and the mirrors: `Installable` stands
    /// for every accepted package that needs no local build.
    pub(crate) fn get_build_status(
        &self,
        state: &LogState,
        id: &DerivationId,
    ) -> Result<PackageStatus, StoreError> {
        let status = match self.unfinished.get(id) {
            Some((status, _)) => *status,
            // Only a final package's row tells the two final statuses apart.
            None if self.view.progress.needs_local_build_count > 0 => {
                state.get_derivation(id)?.status
            }
            None => PackageStatus::Installable,
        };
        Ok(status.refine(Conditions {
            is_unbuildable: self.is_unbuildable(id),
            ..Conditions::default()
        }))
    }

    /// Whether a mirror serves the closure of the accepted package `id`, if that is known.
    pub(crate) fn is_served(&self, id: &DerivationId, name: &PackageName) -> Option<bool> {
        let report = self.mirror_report.as_ref()?;
        if report
            .unfinished
            .get(id)
            .is_some_and(|(status, _)| !status.is_accepted())
        {
            return None;
        }
        // The mirror lists the package of the query first.
        let is_queried = self.key.query.package.as_ref() == Some(name);
        report
            .availability
            .is_served(name)
            .or(is_queried.then_some(true))
    }

    pub(crate) fn find_yank(
        &self,
        state: &LogState,
        id: &DerivationId,
    ) -> Result<Option<Arc<Advisory>>, StoreError> {
        self.yanks.lock().find_yank(state, *id)
    }

    /// Returns the status that `hearth status` counts or, after [`Self::select_package`], the one that
    /// `hearth status NAME` prints.
    pub(crate) fn get_status(
        &self,
        state: &LogState,
        id: &DerivationId,
        name: &PackageName,
    ) -> Result<PackageStatus, StoreError> {
        let status = self.get_build_status(state, id)?;
        Ok(status.refine(Conditions {
            is_yanked: status.is_accepted() && self.find_yank(state, id)?.is_some(),
            is_unserved: self.is_served(id, name) != Some(true),
            is_lost: self.find_lost_report(name).is_some(),
            ..Conditions::default()
        }))
    }

    /// Returns the packages that cannot be built, each with its number of unfinished
    /// dependents, the largest number first.
    pub(crate) fn rank_blockers(&self) -> Vec<(DerivationId, &Arc<Derivation>, u32)> {
        let is_unbuildable = |action| {
            self.planned
                .as_ref()
                .is_some_and(|planned| planned.unbuildable_actions.contains(&action))
        };
        self.view.rank_by_dependents(|derivation| {
            derivation.status.is_blocker()
                || derivation.status == PackageStatus::Building
                    && derivation.action.is_some_and(is_unbuildable)
        })
    }
}
