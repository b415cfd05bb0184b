//! Reports on releases. One takes time linear in the unfinished work, so requests share it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::routing::post;
use hearth_api::log::{RELEASE_PROGRESS_PATH, RELEASE_STATUS_PATH};
use hearth_api::status::{
    LoggedStatus, MAX_POLL_DELAY, ProgressResponse, ReleaseQuery, StatusRequest, StatusResponse,
};
use hearth_api::{list_regressions, report_release};
use hearth_core::{ChannelName, Platform, Signed};
use hearth_io::Borsh;
use hearth_io::load::{Report, ReportCache};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Node, NodeError};
use crate::StoreError;

/// The reports on one channel take at most a fifth of a thread, and those on its packages another.
const REPORT_CHARGE_FACTOR: u32 = 5;
/// The watchers of one channel are told to poll this far apart from each other.
const POLL_SPACING: Duration = Duration::from_millis(30);
const MIN_POLL_DELAY: Duration = Duration::from_millis(200);

struct EncodedStatus {
    /// The report reflects at least this many entries.
    log_size: u64,
    json: String,
}

struct ChannelReports {
    cache: Arc<ReportCache<EncodedStatus>>,
    /// For reports on one package, so that a large build graph delays no report on a release.
    package_cache: Arc<ReportCache<EncodedStatus>>,
    last_poll_at: Instant,
}

/// Each channel has its own budget. `None` stands for every name that the charter does not list.
#[derive(Default)]
pub(super) struct ReleaseReports(Mutex<BTreeMap<Option<ChannelName>, ChannelReports>>);

impl ChannelReports {
    /// Returns the time until the next free poll, and reserves that poll.
    fn reserve_poll(&mut self, now: Instant) -> Duration {
        self.last_poll_at =
            (self.last_poll_at + POLL_SPACING).clamp(now + MIN_POLL_DELAY, now + MAX_POLL_DELAY);
        self.last_poll_at - now
    }
}

pub(super) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(RELEASE_STATUS_PATH, post(sign_release_status))
        .route(RELEASE_PROGRESS_PATH, post(get_release_progress))
}

pub(super) async fn sign_release_status(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<StatusRequest>,
) -> Result<Borsh<Signed<StatusResponse>>, NodeError> {
    let subject = (
        request.channel.clone(),
        request.query.clone(),
        request.baseline.clone(),
    );
    let json = node.get_release_json(subject, |_| false).await?;
    let sign = |node: &Node| {
        Ok(node
            .keys
            .sign_response(&node.network, StatusResponse { request, json }))
    };
    node.run_query(sign).await.map(Borsh)
}

async fn get_release_progress(
    State(node): State<Arc<Node>>,
    Borsh((channel, query)): Borsh<(ChannelName, ReleaseQuery)>,
) -> Result<Borsh<ProgressResponse>, NodeError> {
    let json = node
        .get_release_json((channel.clone(), query, None), Report::is_recent)
        .await?;
    let poll_delay =
        node.with_channel_reports(&channel, |reports| reports.reserve_poll(Instant::now()));
    Ok(Borsh(ProgressResponse {
        poll_delay_ms: poll_delay.as_millis() as u32,
        json,
    }))
}

/// A release, and the baseline channel with which it is compared.
type Subject = (ChannelName, ReleaseQuery, Option<ChannelName>);

impl Node {
    fn with_channel_reports<T>(
        &self,
        channel: &ChannelName,
        update: impl FnOnce(&mut ChannelReports) -> T,
    ) -> T {
        let key = self
            .get_charter()
            .channels
            .contains_key(channel)
            .then(|| channel.clone());
        update(
            self.release_reports
                .0
                .lock()
                .entry(key)
                .or_insert_with(|| ChannelReports {
                    cache: ReportCache::new(REPORT_CHARGE_FACTOR),
                    package_cache: ReportCache::new(REPORT_CHARGE_FACTOR),
                    last_poll_at: Instant::now(),
                }),
        )
    }

    /// Returns a report that is linearizable, or for which `may_lag` holds.
    async fn get_release_json(
        self: &Arc<Self>,
        subject: Subject,
        may_lag: fn(&Report<EncodedStatus>) -> bool,
    ) -> Result<String, NodeError> {
        self.check_recovered()?;
        let key = hearth_core::encode(&subject);
        let cache = self.with_channel_reports(&subject.0, |reports| match subject.1.package {
            Some(_) => reports.package_cache.clone(),
            None => reports.cache.clone(),
        });
        if let Some(report) = cache.find_report(&key, may_lag) {
            return Ok(report.value.json.clone());
        }
        self.wait_for_barrier().await?;
        let log_size = *self.size.borrow();
        let encode_status = move |node: &Node| {
            let log_size = *node.size.borrow();
            let json = serde_json::json!(read_release_status(node, &subject)?).to_string();
            Ok(EncodedStatus { log_size, json })
        };
        let node = self.clone();
        let compute = async move {
            Ok(node
                .run_blocking(move |node| Report::compute(|| encode_status(node)))
                .await?)
        };
        let is_usable =
            |report: &Report<EncodedStatus>| report.value.log_size >= log_size || may_lag(report);
        Ok(cache
            .get_report(key, is_usable, compute)
            .await?
            .value
            .json
            .clone())
    }
}

fn read_release_status(
    node: &Node,
    (channel, query, baseline): &Subject,
) -> Result<Result<LoggedStatus, String>, StoreError> {
    let lock_state = || node.lock_state();
    let platform = query.platform.clone().unwrap_or_else(Platform::get_host);
    let status = match report_release(lock_state, channel, query, &platform)? {
        Ok(status) => status,
        Err(unknown_name) => return Ok(Err(unknown_name.to_string())),
    };
    let regressions = match baseline {
        Some(baseline) => list_regressions(lock_state, (channel, status.sequence), baseline)?,
        None => Default::default(),
    };
    Ok(Ok(LoggedStatus {
        log_size: lock_state().get_size(),
        status,
        regressions,
    }))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn watchers_share_a_fixed_rate_of_polls() {
        let start = Instant::now();
        let count_polls = |watcher_count| {
            let cache = ReportCache::new(1);
            let mut reports = ChannelReports {
                cache,
                package_cache: ReportCache::new(1),
                last_poll_at: start,
            };
            let mut poll_times = VecDeque::from(vec![start; watcher_count]);
            let mut poll_count = 0;
            while let Some(now) =
                poll_times.pop_front_if(|time| *time <= start + Duration::from_secs(100))
            {
                poll_times.push_back(now + reports.reserve_poll(now));
                poll_count += usize::from(now > start);
            }
            poll_count
        };
        assert_eq!([1, 100, 1_500].map(count_polls), [500, 3_327, 3_327]);
    }
}
