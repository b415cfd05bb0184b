//! Passes evidence requests through unchanged, so that a cache can be a client's only source.
//! Only the client can judge evidence, because the verdict depends on its policy.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::Response;
use axum::routing::{get, post};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::LogClient;
use hearth_evidence::{BUNDLE_PATH, EVIDENCE_DIRECTORY, PACKAGES_PATH, SEARCH_PATH};
use hearth_io::{HttpClient, HttpError, HttpUrl, Redirects};
use hearth_transfer::Source;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::balancer::{Balancer, UpstreamLease};
use super::cycles::get_upstream_headers;
use super::freshness::{Freshness, PROBE_INTERVAL, probe_servers};
use crate::node::MAX_CHECKPOINT_AGE;

/// How long one upstream server may take to begin its response. That is as long as a client waits, and
/// exceeds a mirror's queue.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// A body that is silent for this long ends, so that the client can still ask again.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The next server is asked too after this long without a response. A client waits for only 8 s.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

/// The cache's upstream HTTP servers.
#[derive(Clone)]
pub(super) struct Upstream {
    pub(super) http: HttpClient,
    urls: Arc<parking_lot::RwLock<Arc<[HttpUrl]>>>,
    /// Follows the mirrors of the trust file, if there is one.
    log: Option<LogClient>,
    /// The server that last answered a `GET`. A client reads the files of one snapshot from one server.
    file_server_index: Arc<AtomicUsize>,
    balancer: Balancer,
    /// `None` until the first probes have ended.
    freshness: watch::Sender<Option<Freshness>>,
}

impl Upstream {
    pub(super) fn new(http: HttpClient, log: Option<LogClient>) -> Self {
        Self {
            http,
            urls: Arc::default(),
            log,
            file_server_index: Arc::default(),
            balancer: Balancer::default(),
            freshness: watch::Sender::new(None),
        }
    }

    pub(super) fn get_urls(&self) -> Arc<[HttpUrl]> {
        self.urls.read().clone()
    }

    pub(super) fn set_sources(&self, sources: &[Source]) {
        *self.urls.write() = sources
            .iter()
            .filter_map(|source| source.location.get_url().cloned())
            .collect();
    }

    /// A mirror that fails may have been replaced.
    pub(super) fn report_failure(&self) {
        self.log.iter().for_each(LogClient::request_charter_refresh);
    }

    pub(super) async fn probe_forever(&self) -> Infallible {
        loop {
            let charter = self.log.as_ref().map(LogClient::get_charter);
            let urls = self.get_urls();
            let answers = probe_servers(&self.http, &urls, charter.as_deref()).await;
            self.freshness.send_modify(|freshness| {
                freshness
                    .get_or_insert_with(Freshness::new)
                    .record_probes(&urls, answers);
            });
            if self.check_health().is_err() {
                self.report_failure();
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Fails if no current upstream server answers, or if the cache follows a network whose checkpoints
    /// no longer reach it. Other upstream servers may be static copies.
    pub(super) fn check_health(&self) -> Result<(), String> {
        let Some(freshness) = &*self.freshness.borrow() else {
            return Ok(());
        };
        let age = freshness.get_checkpoint_age();
        if self.log.is_some() && age > MAX_CHECKPOINT_AGE {
            return Err(format!(
                "no new checkpoint from any upstream server for {} s",
                age.as_secs()
            ));
        }
        let silence = freshness.get_silence();
        if silence > MAX_CHECKPOINT_AGE {
            return Err(format!(
                "no upstream server with current evidence has answered for {} s",
                silence.as_secs()
            ));
        }
        Ok(())
    }

    /// Returns the indexes of those of `urls` that may serve evidence, starting at `first_index`.
    async fn list_current_indexes(&self, urls: &[HttpUrl], first_index: usize) -> Vec<usize> {
        let mut receiver = self.freshness.subscribe();
        // A single server needs no comparison. `self` keeps the channel open.
        let _ = receiver
            .wait_for(|freshness| freshness.is_some() || urls.len() < 2)
            .await;
        let freshness = receiver.borrow();
        (first_index..urls.len())
            .chain(0..first_index)
            .filter(|&index| {
                freshness
                    .iter()
                    .all(|freshness| freshness.is_current(&urls[index]))
            })
            .collect()
    }

    pub(super) fn create_router(self) -> Router {
        Router::new()
            .route(BUNDLE_PATH, post(forward_request))
            .route(SEARCH_PATH, post(forward_request))
            .route(PACKAGES_PATH, post(forward_request))
            .route(
                &format!("/{EVIDENCE_DIRECTORY}/{{*path}}"),
                get(forward_request),
            )
            .with_state(self)
    }
}

async fn forward_request(
    State(upstream): State<Upstream>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, HttpError> {
    let path = uri.path();
    if path.contains("..") || path.contains(['%', '\\']) {
        return Err(HttpError::not_found("not an evidence file"));
    }
    let is_file = method != Method::POST;
    let mut refusal_status = None;
    let urls = upstream.get_urls();
    let first_index = upstream.file_server_index.load(Relaxed).min(urls.len());
    let mut indexes = upstream.list_current_indexes(&urls, first_index).await;
    upstream
        .balancer
        .sort_indexes(&mut indexes, &urls, !is_file);
    let url_count = indexes.len();
    let send_request = |index: usize| {
        let url = urls[index].join(path);
        let mut request = upstream
            .http
            .request(method.clone(), url)
            .redirects(Redirects::SameOrigin)
            .headers(get_upstream_headers())
            .body(body.clone());
        if let Some(range) = headers.get(header::RANGE) {
            request = request.header(header::RANGE, range);
        }
        let lease = upstream.balancer.start_request(&urls[index]);
        async move {
            (
                index,
                lease,
                timeout(RESPONSE_TIMEOUT, request.send()).await,
            )
        }
    };
    let mut remaining_indexes = indexes.iter().copied();
    let mut answered_indexes = Vec::new();
    let mut requests = FuturesUnordered::new();
    loop {
        requests.extend(remaining_indexes.next().map(send_request));
        let (index, lease, response) = match timeout(HEDGE_DELAY, requests.next()).await {
            Ok(Some((index, lease, Ok(Ok(response))))) => (index, lease, response),
            Ok(None) => break,
            Ok(Some(_)) => continue,
            Err(_) => {
                upstream.http.report_stall();
                continue;
            }
        };
        let is_page = response
            .headers()
            .get(header::CONTENT_TYPE)
            .is_some_and(|value| value.as_bytes().starts_with(b"text/html"));
        if response.status().is_success() && !is_page {
            for earlier_index in indexes.iter().take_while(|other| **other != index) {
                if !answered_indexes.contains(earlier_index) {
                    upstream.balancer.demote_server(&urls[*earlier_index]);
                }
            }
            if is_file {
                upstream.file_server_index.store(index, Relaxed);
            } else {
                upstream.balancer.record_turn(&urls[index]);
            }
            return convert_response(response, lease);
        }
        answered_indexes.push(index);
        // A server that lacks the file says more about it than one that refuses the request.
        if response.status().is_client_error() && refusal_status != Some(StatusCode::NOT_FOUND) {
            refusal_status = Some(response.status());
        }
    }
    upstream.report_failure();
    Err(HttpError::new(
        refusal_status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE),
        format!("none of {url_count} current upstream servers answered {method} {path}"),
    ))
}

fn convert_response(
    upstream_response: reqwest::Response,
    lease: UpstreamLease,
) -> Result<Response, HttpError> {
    let mut response = Response::builder()
        .status(upstream_response.status())
        .header(header::CONTENT_TYPE, "application/octet-stream");
    for name in [
        header::CONTENT_LENGTH,
        header::CONTENT_RANGE,
        header::CACHE_CONTROL,
    ] {
        if let Some(value) = upstream_response.headers().get(&name) {
            response = response.header(name, value);
        }
    }
    let read_chunk = async |(mut response, lease): (reqwest::Response, UpstreamLease)| {
        let read = async { anyhow::Ok(timeout(STALL_TIMEOUT, response.chunk()).await??) };
        let chunk = read.await.inspect_err(|_| lease.demote_server())?;
        anyhow::Ok(chunk.map(|chunk| (chunk, (response, lease))))
    };
    response
        .body(Body::from_stream(futures::stream::try_unfold(
            (upstream_response, lease),
            read_chunk,
        )))
        .map_err(HttpError::internal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn health_fails_without_a_trust_file_while_only_a_lagging_server_answers() {
        let upstream = Upstream::new(hearth_io::build_client(&Default::default()).unwrap(), None);
        let urls: [HttpUrl; 2] = ["http://a", "http://b"].map(|url| url.parse().unwrap());
        let answers = [(urls[0].clone(), 100), (urls[1].clone(), 200)];
        for (answer_count, expected) in [(2, true), (2, true), (1, false), (0, false), (2, true)] {
            tokio::time::advance(2 * MAX_CHECKPOINT_AGE).await;
            upstream.freshness.send_modify(|freshness| {
                let freshness = freshness.get_or_insert_with(Freshness::new);
                freshness.record_probes(&urls, answers[..answer_count].to_vec());
            });
            assert_eq!(upstream.check_health().is_ok(), expected);
        }
    }
}
