//! What only the nodes know: the log's current size, what mirrors serve, the planner's estimate and
//! reasons for waiting, and when machines last polled. It is fetched only for a page.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::mirror::ReleaseAvailability;
use hearth_api::report_release;
use hearth_api::scheduler::POLL_WAIT_MS;
use hearth_api::status::{
    LoggedStatus, MACHINES_PATH, MAX_STATUS_BYTES, ReleaseDisputes, ReleaseQuery, ReleaseStatus,
};
use hearth_core::{ChannelName, KeyIndex, Platform};
use hearth_inspect::{FailureCauses, FailureGroup};
use hearth_io::wire::fetch_borsh;
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout};

use crate::server::Dashboard;
use crate::shared_requests::SharedRequests;
use crate::snapshot::UnfinishedStatuses;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_SIZE_INTERVAL: Duration = Duration::from_millis(5);
/// Of each kind of report, at most this many requests start in each [`REPORT_INTERVAL`].
const MAX_REPORT_COUNT: usize = 4;
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// The logs that take longer are downloaded by the next request.
const FAILURE_LOG_TIMEOUT: Duration = Duration::from_secs(3);
const MACHINES_TIMEOUT: Duration = Duration::from_secs(1);
/// A machine that has not polled for this long is offline.
const OFFLINE_TIMEOUT: Duration = Duration::from_millis(2 * POLL_WAIT_MS);

/// Selects a report. An entry that makes an earlier report misleading changes the key.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct ReportKey {
    pub(crate) channel: ChannelName,
    pub(crate) query: ReleaseQuery,
    /// The leaf indexes of the channel's yanks.
    pub(crate) yank_indexes: Vec<u64>,
    /// The number of accepted packages, once nothing is being built.
    pub(crate) final_count: Option<u32>,
}

pub(crate) struct MirrorReport {
    pub(crate) availability: ReleaseAvailability,
    /// As of before the request. The report says nothing about a package that was accepted later.
    pub(crate) unfinished: Arc<UnfinishedStatuses>,
}

#[derive(Clone, Copy)]
pub(crate) struct MachinePresence {
    pub(crate) is_online: bool,
    pub(crate) polled_at: Instant,
}

/// The machines that have polled a scheduler since it started.
pub(crate) type Machines = HashMap<KeyIndex, MachinePresence>;

pub(crate) struct Reports {
    log_size: SharedRequests<(), ()>,
    release_availability: SharedRequests<ReportKey, Arc<MirrorReport>>,
    /// Apart from the slow requests about whole releases.
    package_availability: SharedRequests<ReportKey, Arc<MirrorReport>>,
    planner_status: SharedRequests<ReportKey, Arc<ReleaseStatus>>,
    disputes: SharedRequests<ReportKey, Arc<ReleaseDisputes>>,
    failure_groups: SharedRequests<ReportKey, Arc<Vec<FailureGroup>>>,
    failure_causes: FailureCauses,
    machines: SharedRequests<(), Arc<Machines>>,
}

impl Default for Reports {
    fn default() -> Self {
        Self {
            log_size: SharedRequests::new(1, LOG_SIZE_INTERVAL),
            release_availability: SharedRequests::new(MAX_REPORT_COUNT, REPORT_INTERVAL),
            package_availability: SharedRequests::new(MAX_REPORT_COUNT, REPORT_INTERVAL),
            planner_status: SharedRequests::new(MAX_REPORT_COUNT, REPORT_INTERVAL),
            disputes: SharedRequests::new(MAX_REPORT_COUNT, REPORT_INTERVAL),
            failure_groups: SharedRequests::new(MAX_REPORT_COUNT, REPORT_INTERVAL),
            failure_causes: FailureCauses::default(),
            machines: SharedRequests::new(1, REPORT_INTERVAL),
        }
    }
}

impl Dashboard {
    /// Returns whether the state holds every entry that was committed before the call.
    pub(crate) async fn catch_up_with_log(&self) -> bool {
        let log = self.log.clone();
        let applied_size = self.applied_size.subscribe();
        let request = async move {
            log.wait_until_applied(applied_size, CATCH_UP_TIMEOUT)
                .await
                .then_some(())
        };
        let wait = self
            .reports
            .log_size
            .fetch_since(&(), Instant::now(), request);
        timeout(CATCH_UP_TIMEOUT, wait).await == Ok(Some(()))
    }

    fn read_logged_status(&self, key: &ReportKey) -> Option<LoggedStatus> {
        let platform = key
            .query
            .platform
            .clone()
            .unwrap_or_else(Platform::get_host);
        let status = block_in_place(|| {
            report_release(|| self.state.read(), &key.channel, &key.query, &platform)
        });
        Some(LoggedStatus {
            status: status.ok()?.ok()?,
            log_size: self.read_state(|state| state.get_size()),
            regressions: Default::default(),
        })
    }

    pub(crate) async fn fetch_mirror_report(
        self: &Arc<Self>,
        key: &ReportKey,
        unfinished: Arc<UnfinishedStatuses>,
    ) -> Option<Arc<MirrorReport>> {
        let dashboard = self.clone();
        let owned_key = key.clone();
        let request = async move {
            let client = dashboard.create_status_client();
            let logged = dashboard.read_logged_status(&owned_key)?;
            let availability = client.fetch_availability(&logged, &owned_key.query).await?;
            Some(Arc::new(MirrorReport {
                availability,
                unfinished,
            }))
        };
        let requests = match key.query.package {
            Some(_) => &self.reports.package_availability,
            None => &self.reports.release_availability,
        };
        requests.fetch_recent(key, request).await
    }

    pub(crate) async fn fetch_planner_status(&self, key: &ReportKey) -> Option<Arc<ReleaseStatus>> {
        let client = self.create_status_client();
        let channel = key.channel.clone();
        let query = key.query.clone();
        let request = async move {
            // The planner recomputes a watcher's report on a large release less often.
            let status = match query.package {
                Some(_) => client.fetch_planner_status(&channel, &query).await,
                None => client.poll_planner_status(&channel, &query).await,
            };
            status.map(Arc::new)
        };
        self.reports.planner_status.fetch_recent(key, request).await
    }

    pub(crate) async fn fetch_disputes(
        self: &Arc<Self>,
        key: &ReportKey,
    ) -> Option<Arc<ReleaseDisputes>> {
        let dashboard = self.clone();
        let owned_key = key.clone();
        let request = async move {
            let logged = dashboard.read_logged_status(&owned_key)?;
            dashboard
                .create_status_client()
                .fetch_disputes(&logged)
                .await
                .map(Arc::new)
        };
        self.reports.disputes.fetch_recent(key, request).await
    }

    pub(crate) async fn fetch_failure_groups(
        self: &Arc<Self>,
        key: &ReportKey,
    ) -> Option<Arc<Vec<FailureGroup>>> {
        let dashboard = self.clone();
        let owned_key = key.clone();
        let request = async move {
            let blockers = dashboard.read_logged_status(&owned_key)?.status.blockers;
            let causes = &dashboard.reports.failure_causes;
            let groups = causes.group_failures(&dashboard.fetcher, &blockers, FAILURE_LOG_TIMEOUT);
            Some(Arc::new(groups.await))
        };
        self.reports.failure_groups.fetch_recent(key, request).await
    }

    /// Returns `None` if no scheduler answers.
    pub(crate) async fn fetch_machines(&self) -> Option<Arc<Machines>> {
        let http = self.http.clone();
        let charter = self.get_charter();
        let request = async move {
            let now = Instant::now();
            let responses = charter.services.schedulers.iter().map(|node| {
                let request = http.get(format!("{}{MACHINES_PATH}", node.url));
                fetch_borsh::<Vec<(KeyIndex, u64)>>(
                    request.timeout(MACHINES_TIMEOUT),
                    MAX_STATUS_BYTES,
                )
            });
            let lists = join_all(Vec::from_iter(responses))
                .await
                .into_iter()
                .flatten();
            let mut polls = lists.reduce(|left, right| [left, right].concat())?;
            // The latest poll of each machine is inserted last.
            polls.sort_by_key(|(_, age_ms)| std::cmp::Reverse(*age_ms));
            let machines = polls.into_iter().filter_map(|(key, age_ms)| {
                let age = Duration::from_millis(age_ms);
                let is_online = age < OFFLINE_TIMEOUT;
                let polled_at = now.checked_sub(age)?;
                Some((
                    key,
                    MachinePresence {
                        is_online,
                        polled_at,
                    },
                ))
            });
            Some(Arc::new(machines.collect()))
        };
        self.reports.machines.fetch_recent(&(), request).await
    }
}
