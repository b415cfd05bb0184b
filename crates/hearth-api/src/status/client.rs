//! Assembles a release's status: the log says what is accepted, a mirror what can be fetched, and
//! the planner what the rest waits for.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{ChannelName, Charter, NetworkId, Release, Replica, Signed};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_bytes;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use super::agreement::select_report;
use super::{
    LoggedStatus, MAX_POLL_DELAY, MAX_STATUS_BYTES, NODE_STATUS_PATH, NodeStatus, ProgressResponse,
    RELEASES_PATH, ReleaseDisputes, ReleaseQuery, ReleaseStatus, StatusRequest, StatusResponse,
};
use crate::log::{RELEASE_PROGRESS_PATH, RELEASE_STATUS_PATH};
use crate::mirror::{AVAILABILITY_PATH, AvailabilityQuery, DISPUTES_PATH, ReleaseAvailability};
use crate::{LogClient, LogError, UrlOverrides};

/// It covers a leader election.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(2);
const MIRROR_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a mirror may stay silent before the next is asked too.
const MIRROR_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// How often a comparison is repeated while the log applies one of its releases.
const PENDING_RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A longer delay between polls needs two replicas that ask for it in turn.
const MAX_UNCONFIRMED_POLL_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct StatusClient {
    http: HttpClient,
    log: LogClient,
    network: NetworkId,
    scheduler_index: AtomicUsize,
    /// The delay that the previous poll was asked for.
    previous_poll_delay: Mutex<Duration>,
}

impl StatusClient {
    pub fn new(http: HttpClient, genesis: &Charter, charter: &Charter) -> Self {
        let log = LogClient::new(http.clone(), genesis, UrlOverrides::default());
        log.update_replicas(charter);
        Self {
            log: log.with_timeout(LOG_TIMEOUT),
            http,
            network: genesis.compute_network_id(),
            scheduler_index: AtomicUsize::new(0),
            previous_poll_delay: Mutex::default(),
        }
    }

    /// Returns what a majority held at some time during the call, or which name it lacks.
    pub async fn fetch_logged_status(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<Result<LoggedStatus, String>, LogError> {
        self.query_log(channel, query, None).await
    }

    /// One poll of a wait. Returns a recent report while the release is being built, and otherwise
    /// that of [`Self::fetch_logged_status`], with the delay until the next poll.
    pub async fn poll_logged_status(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<(Result<LoggedStatus, String>, Duration), LogError> {
        let response: ProgressResponse = self
            .log
            .post_query(RELEASE_PROGRESS_PATH, &(channel, query))
            .await?;
        let result = match serde_json::from_str::<Result<LoggedStatus, String>>(&response.json) {
            Ok(Ok(logged)) if !logged.has_ended() => Ok(logged),
            _ => self.fetch_logged_status(channel, query).await?,
        };
        let delay = MAX_POLL_DELAY.min(Duration::from_millis(response.poll_delay_ms.into()));
        let previous_delay = std::mem::replace(&mut *self.previous_poll_delay.lock(), delay);
        if delay > MAX_UNCONFIRMED_POLL_DELAY {
            self.log.reset_preferred_replica();
        }
        Ok((
            result,
            delay.min(previous_delay.max(MAX_UNCONFIRMED_POLL_DELAY)),
        ))
    }

    /// Returns the status of `release`, which the log holds, with its regressions from `baseline`.
    pub async fn compare_release(
        &self,
        release: &Release,
        baseline: &ChannelName,
    ) -> Result<LoggedStatus, LogError> {
        let query = ReleaseQuery {
            sequence: Some(release.sequence),
            ..ReleaseQuery::default()
        };
        loop {
            let result = self
                .query_log(&release.channel, &query, Some(baseline.clone()))
                .await?;
            let logged = result.map_err(|_| LogError::InvalidResponse)?;
            if !logged.regressions.is_pending {
                return Ok(logged);
            }
            tokio::time::sleep(PENDING_RELEASE_POLL_INTERVAL).await;
        }
    }

    async fn query_log(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
        baseline: Option<ChannelName>,
    ) -> Result<Result<LoggedStatus, String>, LogError> {
        let request = StatusRequest {
            baseline,
            nonce: rand::random(),
            channel: channel.clone(),
            query: query.clone(),
        };
        let decode = |replica: &Replica, body: bytes::Bytes| {
            let signed = borsh::from_slice::<Signed<StatusResponse>>(&body)?;
            let is_authentic = replica.key == signed.signer
                && signed.body.request == request
                && signed.verify(&self.network).is_ok();
            if is_authentic {
                Ok(serde_json::from_str(&signed.body.json)?)
            } else {
                Err(std::io::Error::other(format!(
                    "replica {} did not sign the status for this request",
                    replica.id
                )))
            }
        };
        let ranges = Mutex::default();
        let decide = |responses: &_| select_report(responses, &mut ranges.lock());
        self.log
            .post_to_majority(RELEASE_STATUS_PATH, &request, &decode, &decide)
            .await
    }

    /// Returns `None` if no mirror has read the log as far as `logged`.
    pub async fn fetch_availability(
        &self,
        logged: &LoggedStatus,
        query: &ReleaseQuery,
    ) -> Option<ReleaseAvailability> {
        if logged.status.progress.count_accepted() == 0 {
            return Some(ReleaseAvailability::default());
        }
        self.ask_mirrors(AVAILABILITY_PATH, logged, query, |body| {
            borsh::from_slice(body).ok()
        })
        .await
    }

    /// Returns `None` if no mirror has read the log as far as `logged`.
    pub async fn fetch_disputes(&self, logged: &LoggedStatus) -> Option<ReleaseDisputes> {
        let decode = |body: &[u8]| serde_json::from_slice(body).ok();
        self.ask_mirrors(DISPUTES_PATH, logged, &ReleaseQuery::default(), decode)
            .await
    }

    async fn ask_mirrors<T>(
        &self,
        path: &str,
        logged: &LoggedStatus,
        query: &ReleaseQuery,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Option<T> {
        let ReleaseStatus {
            channel, sequence, ..
        } = &logged.status;
        let query = AvailabilityQuery {
            min_size: logged.log_size,
            package: query.package.clone(),
            platform: query.platform.clone(),
        };
        let path = format!(
            "{path}/{channel}/{sequence}?{}",
            serde_urlencoded::to_string(query).ok()?
        );
        let ask_mirror = async |(index, url): (u32, &String)| {
            tokio::time::sleep(MIRROR_HEDGE_DELAY * index).await;
            let request = self
                .http
                .get(format!("{url}{path}"))
                .timeout(MIRROR_TIMEOUT);
            decode(&fetch_bytes(request, MAX_STATUS_BYTES).await.ok()?)
        };
        let charter = self.log.get_charter();
        let mut urls = Vec::from_iter(&charter.services.mirror_urls);
        urls.shuffle(&mut rand::rng());
        let responses: FuturesUnordered<_> = (0..).zip(urls).map(ask_mirror).collect();
        responses.filter_map(std::future::ready).next().await
    }

    /// Returns the number of slots that are online, if the active planner answers and has any.
    pub async fn fetch_slot_count(&self) -> Option<u64> {
        let fetch_count = async |url: String| {
            let body = fetch_bytes(
                self.http.get(url).timeout(SCHEDULER_TIMEOUT),
                MAX_STATUS_BYTES,
            )
            .await
            .ok()?;
            let status: NodeStatus = serde_json::from_slice(&body).ok()?;
            Some(status.online_slot_count).filter(|count| *count > 0)
        };
        let responses: FuturesUnordered<_> = self
            .log
            .get_charter()
            .services
            .schedulers
            .iter()
            .map(|scheduler| fetch_count([&scheduler.url, NODE_STATUS_PATH].concat()))
            .collect();
        responses.filter_map(std::future::ready).next().await
    }

    /// Returns the first scheduler's report that has an estimate or a reason for waiting.
    pub async fn fetch_planner_status(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Option<ReleaseStatus> {
        self.query_planner(channel, query, "skip_mirrors=true")
            .await
    }

    /// [`Self::fetch_planner_status`] for a progress bar. The report may be up to 10 s old.
    pub async fn poll_planner_status(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Option<ReleaseStatus> {
        self.query_planner(channel, query, "is_watcher=true").await
    }

    async fn query_planner(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
        mode: &str,
    ) -> Option<ReleaseStatus> {
        let charter = self.log.get_charter();
        let schedulers = &charter.services.schedulers;
        let query = serde_urlencoded::to_string(query).ok()?;
        for _ in schedulers {
            // The index advances first, so a call that is cancelled leaves a silent scheduler.
            let index = self.scheduler_index.fetch_add(1, Relaxed) % schedulers.len();
            let url = format!(
                "{}{RELEASES_PATH}/{channel}?{mode}&{query}",
                schedulers[index].url
            );
            if let Ok(body) = fetch_bytes(
                self.http.get(url).timeout(SCHEDULER_TIMEOUT),
                MAX_STATUS_BYTES,
            )
            .await
                && let Ok(status) = serde_json::from_slice::<ReleaseStatus>(&body)
                && (status.estimated_remaining_ms.is_some()
                    || !status.lost.is_empty()
                    || status.building.iter().any(|each| each.detail.is_some()))
            {
                self.scheduler_index.store(index, Relaxed);
                return Some(status);
            }
        }
        None
    }
}
