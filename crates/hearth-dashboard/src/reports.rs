//! What the log does not know about a release: the planner's estimate and reasons for waiting, and
//! what mirrors serve. Both cost those nodes work, so they are fetched only for a page.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_api::mirror::ReleaseAvailability;
use hearth_api::status::{LoggedStatus, ReleaseQuery, ReleaseStatus, StatusClient};
use hearth_state::LoggedRelease;
use tokio::sync::watch;

use crate::server::Dashboard;

/// How long a page waits for a report before it is rendered without one.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const REFRESH_AGE: Duration = Duration::from_secs(2);
/// An older report is not shown.
const MAX_AGE: Duration = Duration::from_secs(10);

pub(crate) struct Report {
    pub(crate) logged: LoggedStatus,
    /// `None` if no mirror answered.
    pub(crate) availability: Option<ReleaseAvailability>,
    /// `None` if nothing is being built, or no planner answered.
    pub(crate) planned: Option<ReleaseStatus>,
}

pub(crate) async fn fetch_report(
    client: &StatusClient,
    logged: &LoggedRelease,
    mut query: ReleaseQuery,
) -> Option<Report> {
    query.sequence = Some(logged.release.sequence);
    let channel = &logged.release.channel;
    let logged = client
        .fetch_logged_status(channel, &query)
        .await
        .ok()?
        .ok()?;
    let fetch_planned = async {
        match logged.status.progress.is_settled() {
            true => None,
            false => client.fetch_planner_status(channel, &query).await,
        }
    };
    let (availability, planned) =
        tokio::join!(client.fetch_availability(&logged, &query), fetch_planned);
    Some(Report {
        logged,
        availability,
        planned,
    })
}

/// The last report on a channel, with the time at which it was requested.
#[derive(Default)]
pub(crate) struct ReportCache {
    latest: watch::Sender<Option<(Instant, Arc<Report>)>>,
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Dashboard {
    /// Returns a recent report on the whole of `logged`, and refreshes it in the background.
    pub(crate) async fn get_release_report(&self, logged: &LoggedRelease) -> Option<Arc<Report>> {
        let cache = Arc::clone(
            self.reports
                .lock()
                .entry(logged.release.channel.clone())
                .or_default(),
        );
        let is_usable = |latest: &Option<(Instant, Arc<Report>)>, max_age| {
            (latest.as_ref()).is_some_and(|(time, report)| {
                time.elapsed() < max_age && report.logged.status.sequence == logged.release.sequence
            })
        };
        let mut receiver = cache.latest.subscribe();
        if !is_usable(&receiver.borrow(), REFRESH_AGE)
            && let Ok(guard) = cache.refresh_lock.clone().try_lock_owned()
        {
            let (client, logged, time) =
                (self.create_status_client(), logged.clone(), Instant::now());
            tokio::spawn(async move {
                if let Some(report) = fetch_report(&client, &logged, ReleaseQuery::default()).await
                {
                    cache.latest.send_replace(Some((time, Arc::new(report))));
                }
                drop(guard);
            });
        }
        let latest = tokio::time::timeout(
            REPORT_TIMEOUT,
            receiver.wait_for(|latest| is_usable(latest, MAX_AGE)),
        )
        .await;
        Some(latest.ok()?.ok()?.as_ref()?.1.clone())
    }
}
