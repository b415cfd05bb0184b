//! Uploads outputs to mirrors, and sources to log replicas.

mod content;
mod link;
mod sender;

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_blob::{BlobError, get_blob_path};
use hearth_core::{BlobId, BlobRef, Charter};
use hearth_io::wire::check_status;
use hearth_io::{HttpClient, RequestError, RetryPolicy};
use reqwest::{StatusCode, header};
use tokio::time::Instant;

use crate::error::format_failures;
use crate::{SourceFailure, UploadAuthorization, rank_mirrors};
pub use content::Content;
use content::EncodedBlob;
use link::{Link, REQUEST_TIMEOUT, Server};
use sender::{SendError, Sender, Upload};

/// While no mirror has responded, the next is asked after this delay, plus the time that the blob
/// needs at the rate: vouchers that choose different mirrors each send the whole blob.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
const HEDGE_BYTES_PER_SECOND: f64 = 1e6;
/// How soon a hedged upload ends after an earlier mirror has responded.
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// For how long a mirror that failed or was overtaken is asked last.
const DEMOTION_DURATION: Duration = Duration::from_secs(30);
/// For how long a second mirror's rate is measured, and the shortest upload that justifies it.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);
const MIN_MEASURED_UPLOAD_DURATION: Duration = Duration::from_secs(30);
/// For how long replicas beyond the majority get to finish.
const MINORITY_TIMEOUT: Duration = Duration::from_millis(200);
/// For a replica that does not respond.
const REPLICA_RETRY_POLICY: RetryPolicy = RetryPolicy {
    first_delay: Duration::from_millis(250),
    max_delay: Duration::from_millis(500),
    timeout: Duration::from_secs(20),
};
/// A larger source is compressed only if too few replicas hold it.
const MAX_UNPROBED_BYTES: u64 = 1 << 20;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error("cannot encode blob {}", blob.id)]
    Encode { blob: BlobRef, source: BlobError },
    /// Repeating the upload later is safe, and resumes it.
    #[error("too few servers stored blob {}: {}", blob.id, format_failures(failures))]
    Unavailable {
        blob: BlobRef,
        failures: Vec<SourceFailure>,
    },
}

/// Clones share connections, flow control and the list of demoted mirrors.
#[derive(Debug, Clone)]
pub struct Uploader {
    http: HttpClient,
    /// The mirrors' URLs in the charter, in the order of `mirrors`.
    charter_urls: Arc<[String]>,
    mirrors: Arc<Link>,
    replicas: Arc<Link>,
}

impl Uploader {
    /// `resolve_url` maps a URL in `charter` to the one to dial.
    pub fn new(http: HttpClient, charter: &Charter, resolve_url: impl Fn(&str) -> String) -> Self {
        let mirror_urls = &charter.services.mirror_urls;
        let replica_urls = charter
            .replicas
            .iter()
            .map(|replica| resolve_url(&replica.url));
        Self {
            http,
            charter_urls: mirror_urls[..].into(),
            mirrors: Arc::new(Link::new(mirror_urls.iter().map(|url| resolve_url(url)))),
            replicas: Arc::new(Link::new(replica_urls)),
        }
    }

    /// Returns the time that this machine's link needs for its unfinished uploads to mirrors.
    pub fn estimate_backlog(&self) -> Duration {
        self.mirrors.estimate_backlog()
    }

    /// Call this before an upload to a mirror is repeated, so that the rate of retries does not grow
    /// with the backlog.
    pub async fn wait_for_retry(&self) {
        self.mirrors.wait_for_retry().await;
    }

    async fn prepare_upload(
        &self,
        authorization: &UploadAuthorization,
        content: Content,
    ) -> Result<Upload, UploadError> {
        let blob = authorization.get_blob();
        let encoded = EncodedBlob::from_content(blob, content).await;
        Ok(Upload {
            http: self.http.clone(),
            blob,
            authorization_header: authorization.to_header_value(),
            encoded: encoded.map_err(|source| UploadError::Encode { blob, source })?,
        })
    }

    /// Makes one mirror hold the blob that `authorization` names. Each mirror may fail once.
    ///
    /// Every voucher asks them in the blob's rendezvous order, so that they share one upload. The
    /// mirror whose charter URL is `first_url` precedes that order.
    pub async fn upload_to_mirror(
        &self,
        authorization: &UploadAuthorization,
        content: Content,
        first_url: Option<&str>,
    ) -> Result<(), UploadError> {
        let upload = &self.prepare_upload(authorization, content).await?;
        let blob = upload.blob;
        let hedge_delay =
            HEDGE_DELAY + Duration::from_secs_f64(blob.size as f64 / HEDGE_BYTES_PER_SECOND);
        let mut order = rank_mirrors(blob.id, &self.charter_urls);
        order.sort_by_cached_key(|&index| {
            let demoted_until = *self.mirrors.servers[index].demoted_until.lock();
            // For a large blob, finding out again costs less than missing the other vouchers.
            let is_demoted = hedge_delay < REQUEST_TIMEOUT && demoted_until > Some(Instant::now());
            (first_url != Some(&self.charter_urls[index]), is_demoted)
        });
        let servers = Vec::from_iter(order.iter().map(|&index| &self.mirrors.servers[index]));
        let mut attempts = FuturesUnordered::new();
        let mut failures = Vec::new();
        // One for each mirror that was asked. That of a failed attempt has been dropped.
        let mut senders: Vec<Option<Weak<Sender>>> = vec![None; servers.len()];
        let has_response = |senders: &[Option<Weak<Sender>>]| {
            list_senders(senders).any(|sender| sender.has_response())
        };
        loop {
            let position = senders.iter().take_while(|sender| sender.is_some()).count();
            let is_asked = |server: &&&Server| {
                !has_response(&senders) && (attempts.is_empty() || !server.is_congested())
            };
            if let Some(server) = servers.get(position).filter(is_asked) {
                let alternative = servers.get(position + 1).copied();
                let sender = Arc::new(Sender::new(
                    upload,
                    &self.mirrors,
                    server,
                    alternative.is_some(),
                ));
                senders[position] = Some(Arc::downgrade(&sender));
                let earlier_senders = senders[..position].to_vec();
                // The other vouchers meet at the earliest mirror that responds.
                let wait_for_earlier_response = async move {
                    while !has_response(&earlier_senders) {
                        tokio::time::sleep(HEDGE_CHECK_INTERVAL).await;
                    }
                };
                attempts.push(async move {
                    tokio::select! {
                        result = sender.send_blob() => (position, Some(result)),
                        () = wait_for_earlier_response, if position > 0 => (position, None),
                        never = self.measure_alternative(upload, &sender, alternative) => match never {},
                    }
                });
            }
            match tokio::time::timeout(hedge_delay, attempts.next()).await {
                Ok(Some((position, None))) => senders[position] = None,
                Ok(Some((position, Some(Ok(()))))) => {
                    for server in &servers[..position] {
                        *server.demoted_until.lock() = Some(Instant::now() + DEMOTION_DURATION);
                    }
                    self.mirrors.record_success();
                    return Ok(());
                }
                Ok(Some((position, Some(Err(error))))) => {
                    failures.push(describe_failure(servers[position], error))
                }
                Ok(None) => return Err(UploadError::Unavailable { blob, failures }),
                Err(_) => list_senders(&senders).for_each(|sender| sender.record_delay()),
            }
        }
    }

    /// Briefly sends a long upload to `alternative` too, if its rate is unknown. Without a second rate,
    /// a mirror that throttles `sender` would look like a slow link.
    async fn measure_alternative(
        &self,
        upload: &Upload,
        sender: &Sender<'_>,
        alternative: Option<&Server>,
    ) -> Infallible {
        if let Some(server) = alternative {
            tokio::time::sleep(REQUEST_TIMEOUT).await;
            while server.is_measured_since(sender.started_at)
                || sender.estimate_duration() < MIN_MEASURED_UPLOAD_DURATION
            {
                tokio::time::sleep(REQUEST_TIMEOUT).await;
            }
            let sender = Sender::new(upload, &self.mirrors, server, false);
            let _ = tokio::time::timeout(MEASUREMENT_DURATION, sender.send_blob()).await;
        }
        std::future::pending().await
    }

    /// `PUT`s `body` at `<directory>/<id>` on the first mirror, in the order for `id`, that takes it.
    /// The body is paced at the link's estimated rate.
    pub async fn upload_file(
        &self,
        directory: &str,
        id: BlobId,
        body: Bytes,
    ) -> Result<(), RequestError> {
        let mut result = Ok(());
        for index in rank_mirrors(id, &self.charter_urls) {
            let server = &self.mirrors.servers[index];
            let window = *server.window.lock();
            let interval = window.get_target_duration();
            let blocks = Vec::from_iter(
                body.chunks(window.size as usize)
                    .map(|block| body.slice_ref(block)),
            );
            let timeout = 2 * (REQUEST_TIMEOUT + interval * blocks.len() as u32);
            let delay_block = move |(index, block)| async move {
                if index > 0 {
                    tokio::time::sleep(interval).await;
                }
                std::io::Result::<Bytes>::Ok(block)
            };
            let stream = futures::stream::iter(blocks).enumerate().then(delay_block);
            let request = self
                .http
                .put(format!("{}{directory}/{id}", server.url))
                .header(header::CONTENT_LENGTH, body.len())
                .body(reqwest::Body::wrap_stream(stream))
                .timeout(timeout);
            result = async { check_status(request.send().await?).await.map(drop) }.await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Makes a majority of the log's replicas hold the blob that `authorization` names.
    pub async fn upload_source(
        &self,
        authorization: UploadAuthorization,
        content: Content,
    ) -> Result<(), UploadError> {
        let blob = authorization.get_blob();
        let servers = &self.replicas.servers;
        let mut missing_count = servers.len() / 2 + 1;
        if blob.size > MAX_UNPROBED_BYTES && self.has_replicas(blob.id, missing_count).await {
            return Ok(());
        }
        let upload = self.prepare_upload(&authorization, content).await?;
        let mut attempts = FuturesUnordered::new();
        let mut failures = Vec::new();
        for server in servers {
            attempts.push(self.send_to_replica(&upload, server));
        }
        while missing_count > 0 && attempts.len() >= missing_count {
            match attempts.next().await {
                Some(Err(failure)) => failures.push(failure),
                _ => missing_count -= 1,
            }
        }
        if missing_count > 0 {
            return Err(UploadError::Unavailable { blob, failures });
        }
        // Replicas copy from each other what they miss here.
        let _ = tokio::time::timeout(MINORITY_TIMEOUT, attempts.count()).await;
        Ok(())
    }

    /// Returns whether a majority of the replicas answers that it lacks blob `id`.
    pub async fn is_source_missing(&self, id: BlobId) -> bool {
        let majority = self.replicas.servers.len() / 2 + 1;
        self.probe_replicas(id, StatusCode::NOT_FOUND, majority)
            .await
    }

    /// Returns whether `required_count` replicas hold blob `id`.
    async fn has_replicas(&self, id: BlobId, required_count: usize) -> bool {
        self.probe_replicas(id, StatusCode::OK, required_count)
            .await
    }

    /// Returns whether `required_count` replicas answer a `HEAD` of blob `id` with `status`.
    async fn probe_replicas(
        &self,
        id: BlobId,
        status: StatusCode,
        mut required_count: usize,
    ) -> bool {
        let mut probes = FuturesUnordered::new();
        for server in &self.replicas.servers {
            let request = self
                .http
                .head(format!("{}/{}", server.url, get_blob_path(id)));
            probes.push(request.timeout(PROBE_TIMEOUT).send());
        }
        while required_count > 0 && probes.len() >= required_count {
            if let Some(Ok(response)) = probes.next().await {
                required_count -= usize::from(response.status() == status);
            }
        }
        required_count == 0
    }

    async fn send_to_replica(&self, upload: &Upload, server: &Server) -> Result<(), SourceFailure> {
        let mut retry = REPLICA_RETRY_POLICY.start();
        let sender = Sender::new(upload, &self.replicas, server, false);
        loop {
            let verified_bytes = sender.get_verified_bytes();
            let Err(error) = sender.send_blob().await else {
                return Ok(());
            };
            if sender.get_verified_bytes() > verified_bytes {
                retry.record_progress();
            }
            retry
                .wait(error)
                .await
                .map_err(|error| describe_failure(server, error))?;
        }
    }
}

fn list_senders<'a>(senders: &[Option<Weak<Sender<'a>>>]) -> impl Iterator<Item = Arc<Sender<'a>>> {
    senders.iter().flatten().filter_map(Weak::upgrade)
}

fn describe_failure(server: &Server, error: SendError) -> SourceFailure {
    SourceFailure {
        source: server.url.clone(),
        failure: error.into(),
    }
}
