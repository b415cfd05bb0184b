//! What only the nodes know: the log's current size, what mirrors serve, the planner's estimate and
//! reasons for waiting, and when machines last polled. It is fetched only for a page.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::mirror::ReleaseAvailability;
use hearth_api::scheduler::POLL_WAIT_MS;
use hearth_api::status::{
    MACHINES_PATH, MAX_STATUS_BYTES, ReleaseDisputes, ReleaseQuery, ReleaseStatus,
};
use hearth_core::{ChannelName, KeyIndex, PackageName};
use hearth_io::wire::fetch_borsh;
use tokio::time::{Instant, timeout};

use crate::server::Dashboard;
use crate::shared_requests::SharedRequests;
use crate::snapshot::{Snapshot, UnfinishedStatuses};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const LOG_SIZE_INTERVAL: Duration = Duration::from_millis(5);
/// Of each kind of report, at most this many requests start in each [`REPORT_INTERVAL`].
const MAX_REPORT_COUNT: usize = 4;
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// Above this size a report can take seconds, so the next refresh of a page shows it.
const MAX_AWAITED_PACKAGE_COUNT: u32 = 10_000;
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
    pub(crate) package_count: u32,
}

impl ReportKey {
    fn is_slow(&self) -> bool {
        self.package_count > MAX_AWAITED_PACKAGE_COUNT
    }
}

pub(crate) struct MirrorReport {
    pub(crate) availability: ReleaseAvailability,
    /// As of before the request. The report says nothing about a package that was accepted later.
    pub(crate) unfinished: Arc<UnfinishedStatuses>,
    unavailable_names: foldhash::HashSet<PackageName>,
}

impl MirrorReport {
    /// [`ReleaseAvailability::is_served`] in constant time.
    pub(crate) fn is_served(&self, name: &PackageName) -> Option<bool> {
        let is_complete = self.availability.unavailable_count as usize
            == self.availability.unavailable_packages.len();
        let is_listed = self.unavailable_names.contains(name);
        (is_listed || is_complete).then_some(!is_listed)
    }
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

    pub(crate) async fn fetch_mirror_report(
        &self,
        snapshot: &Snapshot,
    ) -> Option<Arc<MirrorReport>> {
        let key = &snapshot.key;
        let client = self.create_status_client();
        let logged = snapshot.to_logged_status();
        let query = key.query.clone();
        let unfinished = snapshot.unfinished.clone();
        let request = async move {
            let availability = client.fetch_availability(&logged, &query).await?;
            Some(Arc::new(MirrorReport {
                unavailable_names: availability.unavailable_packages.iter().cloned().collect(),
                availability,
                unfinished,
            }))
        };
        let requests = match key.query.package {
            Some(_) => &self.reports.package_availability,
            None => &self.reports.release_availability,
        };
        requests.fetch_recent(key, key.is_slow(), request).await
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
        self.reports
            .planner_status
            .fetch_recent(key, key.is_slow(), request)
            .await
    }

    pub(crate) async fn fetch_disputes(&self, snapshot: &Snapshot) -> Option<Arc<ReleaseDisputes>> {
        let key = &snapshot.key;
        let client = self.create_status_client();
        let logged = snapshot.to_logged_status();
        let request = async move { client.fetch_disputes(&logged).await.map(Arc::new) };
        self.reports
            .disputes
            .fetch_recent(key, key.is_slow(), request)
            .await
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
        self.reports
            .machines
            .fetch_recent(&(), false, request)
            .await
    }
}
