//! The status of a release and of its packages, for one page: the log's state at one size, with what
//! a mirror and the planner say.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_api::mirror::ReleaseAvailability;
use hearth_api::status::{DisputeCost, LoggedStatus, PackageReport, ReleaseQuery, ReleaseStatus};
use hearth_core::{ActionId, Advisory, DerivationId, PackageName, Platform};
use hearth_state::{Conditions, LoggedRelease, PackageStatus, Progress, ReleaseView, YankFinder};
use hearth_store::StoreError;
use parking_lot::Mutex;
use tokio::task::block_in_place;

use crate::LogState;
use crate::catalog::{Catalog, Member};
use crate::error_lines::request_error_line;
use crate::open_disputes::UndisputedActions;
use crate::reports::{MirrorReport, ReportKey};
use crate::server::Dashboard;

/// The status and the action of each derivation that is not final.
pub(crate) type UnfinishedStatuses = HashMap<DerivationId, (PackageStatus, Option<ActionId>)>;

pub(crate) struct Snapshot {
    pub(crate) logged: LoggedRelease,
    pub(crate) is_latest: bool,
    pub(crate) view: Arc<ReleaseView>,
    log_size: u64,
    pub(crate) key: ReportKey,
    pub(crate) yanks: Arc<Mutex<YankFinder>>,
    pub(crate) unfinished: Arc<UnfinishedStatuses>,
    undisputed_actions: Arc<UndisputedActions>,
    /// `None` if no mirror was asked, or none answered.
    pub(crate) mirror_report: Option<Arc<MirrorReport>>,
    /// The accepted packages that a yank affects. They are counted only if no mirror has answered.
    yanked_count: u32,
    /// `None` if no planner was asked, or none had anything to add.
    pub(crate) planned: Option<Arc<ReleaseStatus>>,
}

/// Reads the view of `logged`. That of an earlier release is kept, because its first read visits every
/// derivation that was replaced since.
fn read_view(
    dashboard: &Dashboard,
    logged: &LoggedRelease,
) -> Result<Arc<ReleaseView>, StoreError> {
    let release = &logged.release;
    let state = dashboard.state.read();
    if state.get_channels()[&release.channel].release.body.sequence == release.sequence
        || !logged.is_applied
    {
        return state.view_release(logged).map(Arc::new);
    }
    let log_size = state.get_size();
    drop(state);
    let key = (release.channel.clone(), release.sequence);
    let lock_state = || dashboard.state.read();
    let view = Arc::new(match dashboard.earlier_views.get(&key) {
        Some((size, view)) if size == log_size => return Ok(view),
        Some((_, view)) => view.read_again(lock_state)?,
        None => ReleaseView::read(lock_state, logged)?,
    });
    dashboard
        .earlier_views
        .insert(key, (log_size, view.clone()));
    Ok(view)
}

impl Snapshot {
    /// The caller must not hold the state's lock.
    pub(crate) fn load(dashboard: &Dashboard, logged: LoggedRelease) -> Result<Self, StoreError> {
        let view = block_in_place(|| read_view(dashboard, &logged))?;
        dashboard.read_state(|state| Self::new(dashboard, state, logged, view))
    }

    fn new(
        dashboard: &Dashboard,
        state: &LogState,
        logged: LoggedRelease,
        view: Arc<ReleaseView>,
    ) -> Result<Self, StoreError> {
        let channel = &logged.release.channel;
        let sequence = logged.release.sequence;
        let advisories = state.get_yanks(channel);
        let mut key = ReportKey {
            channel: channel.clone(),
            query: ReleaseQuery {
                sequence: Some(sequence),
                ..ReleaseQuery::default()
            },
            yank_indexes: advisories.list_yanks().map(|(index, _)| index).collect(),
            final_count: None,
            package_count: logged.package_count,
        };
        let create_finder =
            || Ok::<_, StoreError>(Arc::new(Mutex::new(YankFinder::from_index(&advisories))));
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
            undisputed_actions: dashboard.undisputed_actions.clone(),
            mirror_report: None,
            yanked_count: 0,
            planned: None,
            log_size: state.get_size(),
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

    /// Returns what a request to a mirror needs: the release, its counts and the log's size.
    pub(crate) fn to_logged_status(&self) -> LoggedStatus {
        let status = ReleaseStatus {
            channel: self.logged.release.channel.clone(),
            sequence: self.logged.release.sequence,
            is_superseded: false,
            is_pending: !self.logged.is_applied,
            error: None,
            progress: self.view.progress,
            package: None,
            blockers: Vec::new(),
            building: Vec::new(),
            lost: Vec::new(),
            unbuildable_actions: Default::default(),
            lacks_operators: false,
            yanks: Vec::new(),
            estimated_remaining_ms: None,
            is_availability_unknown: false,
        };
        LoggedStatus {
            status,
            log_size: self.log_size,
            regressions: Default::default(),
        }
    }

    /// Adds the planner's and a mirror's reports on `self.key`.
    pub(crate) async fn fetch_reports(&mut self, dashboard: &Arc<Dashboard>) {
        let mirror_report = dashboard.fetch_mirror_report(self);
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

    /// [`Self::fetch_reports`] for a page that shows [`Self::get_progress`].
    pub(crate) async fn fetch_counts(&mut self, dashboard: &Arc<Dashboard>) -> anyhow::Result<()> {
        self.fetch_reports(dashboard).await;
        if self.mirror_report.is_none()
            && !self.key.yank_indexes.is_empty()
            && self.logged.has_derivations()
        {
            let catalog = dashboard.get_catalog(&self.logged)?;
            self.yanked_count = block_in_place(|| {
                catalog.members.iter().try_fold(0, |count, member| {
                    let status = self.get_status(&dashboard.state.read(), member)?;
                    anyhow::Ok(count + u32::from(status == PackageStatus::Yanked))
                })
            })?;
        }
        Ok(())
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
            .unwrap_or(&ReleaseAvailability {
                yanked_count: self.yanked_count,
                ..ReleaseAvailability::default()
            })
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

    /// Returns `None` for a final package.
    fn get_unfinished_status(&self, member: &Member) -> Option<PackageStatus> {
        let (status, action) = self.unfinished.get(&member.derivation)?;
        let is_unbuildable = self
            .planned
            .as_ref()
            .zip(*action)
            .is_some_and(|(planned, action)| planned.unbuildable_actions.contains(&action));
        Some(status.refine(Conditions {
            is_unbuildable,
            ..Conditions::default()
        }))
    }

    /// Returns the status of `member` without its yanks and the mirrors: `Installable` stands
    /// for every accepted package whose `out` needs no local build.
    pub(crate) fn get_build_status(
        &self,
        state: &LogState,
        member: &Member,
    ) -> Result<PackageStatus, StoreError> {
        Ok(match self.get_unfinished_status(member) {
            Some(status) => status,
            None if self.view.progress.needs_local_build_count > 0 => {
                member.read_final_result(state)?.status
            }
            None => PackageStatus::Installable,
        })
    }

    pub(crate) fn find_dispute(
        &self,
        state: &LogState,
        member: &Member,
    ) -> Result<Option<DisputeCost>, StoreError> {
        match self.unfinished.get(&member.derivation) {
            None => Ok(member.read_final_result(state)?.dispute.as_deref().cloned()),
            Some((_, None)) => Ok(None),
            Some((_, Some(action))) => {
                self.undisputed_actions
                    .find_dispute(state, &member.derivation, *action)
            }
        }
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
        report.is_served(name).or(is_queried.then_some(true))
    }

    pub(crate) fn find_yank(
        &self,
        state: &LogState,
        id: &DerivationId,
    ) -> Result<Option<Arc<Advisory>>, StoreError> {
        self.yanks.lock().find_yank(|| state, *id)
    }

    /// Returns the status that `hearth status` counts or, after [`Self::select_package`], the one that
    /// `hearth status NAME` prints.
    pub(crate) fn get_status(
        &self,
        state: &LogState,
        member: &Member,
    ) -> Result<PackageStatus, StoreError> {
        let id = &member.derivation;
        let name = &member.entry.name;
        let mut status = self.get_build_status(state, member)?;
        if self.key.query.package.is_none()
            && status.is_accepted()
            && member
                .final_result
                .get()
                .is_some_and(|result| result.is_counted_as_local_build)
        {
            status = PackageStatus::NeedsLocalBuild;
        }
        Ok(status.refine(Conditions {
            is_yanked: status.is_accepted() && self.find_yank(state, id)?.is_some(),
            is_unserved: self.is_served(id, name) != Some(true),
            is_lost: self.find_lost_report(name).is_some(),
            ..Conditions::default()
        }))
    }

    /// Returns the packages that cannot be built, each with its number of unfinished
    /// dependents, the largest number first, and requests their error lines. The caller must not
    /// hold the state's lock.
    pub(crate) fn rank_blockers<'a>(
        &self,
        dashboard: &Dashboard,
        catalog: &'a Catalog,
    ) -> Result<Vec<Blocker<'a>>, StoreError> {
        let mut blockers = Vec::new();
        block_in_place(|| {
            for member in &catalog.members {
                if let Some(status) = self.get_unfinished_status(member)
                    && (status.is_blocker() || status == PackageStatus::Unbuildable)
                {
                    let derivation = {
                        let state = dashboard.state.read();
                        let derivation = state.get_derivation(&member.derivation)?;
                        request_error_line(dashboard, &state, derivation.action)?;
                        derivation
                    };
                    let blocked_count = if derivation.outputs.is_empty() {
                        *member
                            .dependent_count
                            .get_or_init(|| catalog.count_dependents(member, |_| true))
                    } else {
                        catalog.count_dependents(member, |each| {
                            self.unfinished.contains_key(&each.derivation)
                        })
                    };
                    blockers.push(Blocker {
                        member,
                        status,
                        action: derivation.action,
                        blocked_count,
                    });
                }
            }
            blockers.sort_by_key(|blocker| Reverse(blocker.blocked_count));
            Ok(blockers)
        })
    }
}

pub(crate) struct Blocker<'a> {
    pub(crate) member: &'a Member,
    pub(crate) status: PackageStatus,
    pub(crate) action: Option<ActionId>,
    pub(crate) blocked_count: u32,
}
