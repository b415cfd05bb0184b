//! A directory or an S3-compatible bucket, for backups and for the blobs that leave a replica's disk.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{
    BlobDirectory, BlobError, Decoder, PREAMBLE_BYTES, ReadFailure, get_blob_path, parse_preamble,
};
use hearth_core::{BlobId, BlobRef, NetworkId};
use hearth_io::{ClientOptions, HttpClient, build_client, parse_retry_after};
use hearth_transfer::run_blocking;
use http_body_util::BodyExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::buffered::BufWriter;
use object_store::client::{
    HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::sync::{OnceCell, Semaphore};

const S3_SCHEME: &str = "s3://";
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// It also bounds the upload of one part: 8 MiB at 0.5 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(140);
/// S3 allows 10,000 parts, which then hold the largest blob.
const PART_BYTES: usize = 8 << 20;
const CONCURRENT_PART_COUNT: usize = 2;
/// The threads that the probes of a hung directory may block, of the runtime's 512.
const MAX_DIRECTORY_PROBE_COUNT: usize = 64;
/// An object counts as unreadable after this many failures, between which another was readable.
const READ_ATTEMPT_COUNT: usize = 3;
const READ_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Sends the requests of `object_store` with this program's certificates and proxies.
#[derive(Debug, Clone)]
struct Connector(HttpClient);

fn convert_error(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error.without_url())
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (parts, body) = request.into_parts();
        let is_listing = parts
            .uri
            .query()
            .is_some_and(|query| query.contains("list-type=2"));
        let request = self.0.request(parts.method, parts.uri.to_string());
        let request = request
            .headers(parts.headers)
            .body(body.collect().await?.to_bytes());
        let response = axum::http::Response::from(request.send().await.map_err(convert_error)?);
        // `object_store` retries such a response, but ignores this header.
        if matches!(response.status().as_u16(), 429 | 503)
            && let Some(delay) = parse_retry_after(response.headers())
        {
            tokio::time::sleep(delay.min(RETRY_TIMEOUT)).await;
        }
        let response = response.map(|body| HttpResponseBody::new(body.map_err(convert_error)));
        if !is_listing {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let page = body.bytes().await?;
        check_listing_page(&String::from_utf8_lossy(&page))?;
        Ok(HttpResponse::from_parts(parts, page.into()))
    }
}

/// `object_store` takes a page without a continuation token for the last one, even if it is truncated.
fn check_listing_page(page: &str) -> Result<(), HttpError> {
    let read_element = |name: &str| {
        let (_, rest) = page.split_once(&format!("<{name}>"))?;
        Some(rest.split('<').next()?.trim())
    };
    if read_element("IsTruncated") == Some("true")
        && read_element("NextContinuationToken").is_none_or(str::is_empty)
    {
        let message = "the server truncated a listing without a continuation token, so it lacks ListObjectsV2";
        let error = std::io::Error::other(message);
        return Err(HttpError::new(HttpErrorKind::Decode, error));
    }
    Ok(())
}

impl HttpConnector for Connector {
    fn connect(
        &self,
        _: &object_store::ClientOptions,
    ) -> object_store::Result<object_store::client::HttpClient> {
        Ok(object_store::client::HttpClient::new(self.clone()))
    }
}

fn open_bucket(bucket: &str) -> anyhow::Result<Arc<dyn ObjectStore>> {
    let mut builder = AmazonS3Builder::from_env();
    // Errors print the URL, and the signature replaces its credentials anyway.
    for key in [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint] {
        if let Some(endpoint) = builder.get_config_value(&key) {
            let url = reqwest::Url::parse(endpoint.trim());
            let mut url =
                url.with_context(|| format!("{} is no URL", key.as_ref().to_uppercase()))?;
            // Both fail only for a URL that cannot have credentials.
            let _ = url.set_username("");
            let _ = url.set_password(None);
            builder = builder.with_config(key, url.as_str().trim_end_matches('/'));
        }
    }
    // Without a key, `object_store` would ask a metadata service.
    ensure!(
        builder
            .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
            .is_some(),
        "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL for a server other than Amazon's"
    );
    let http = build_client(&ClientOptions {
        read_timeout: READ_TIMEOUT,
        ..ClientOptions::default()
    })?;
    let retry = RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
        ..RetryConfig::default()
    };
    let builder = builder.with_bucket_name(bucket).with_retry(retry);
    Ok(Arc::new(
        builder.with_http_connector(Connector(http)).build()?,
    ))
}

enum Backend {
    Bucket(Arc<dyn ObjectStore>),
    /// Any access can block forever, as on a network mount without its server.
    Directory {
        path: String,
        network: NetworkId,
        store: OnceCell<Arc<dyn ObjectStore>>,
        probe_permits: Arc<Semaphore>,
    },
}

/// The objects of one network. An object is whole or absent, and durable once it is written.
#[derive(Clone)]
pub(crate) struct ObjectStorage(Arc<Backend>);

/// Fails if `location` is known to be neither a bucket nor a directory. It blocks.
pub(crate) fn check_location(location: &str) -> anyhow::Result<()> {
    let is_invalid = || match std::fs::metadata(location) {
        Ok(metadata) => !metadata.is_dir(),
        Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
    };
    ensure!(
        location.starts_with(S3_SCHEME) || !is_invalid(),
        "cannot use {}: expected an existing directory, or {S3_SCHEME}BUCKET/PREFIX",
        hearth_io::redact_credentials(location)
    );
    Ok(())
}

impl ObjectStorage {
    /// `location` is `s3://BUCKET[/PREFIX]` or a directory. It does no I/O.
    pub(crate) fn open(location: &str, network: NetworkId) -> anyhow::Result<Self> {
        let open = || {
            let Some(path) = location.strip_prefix(S3_SCHEME) else {
                ensure!(
                    !location.contains("://"),
                    "expected an existing directory, or {S3_SCHEME}BUCKET/PREFIX"
                );
                return Ok(Self(Arc::new(Backend::Directory {
                    path: location.to_owned(),
                    network,
                    store: OnceCell::new(),
                    probe_permits: Arc::new(Semaphore::new(MAX_DIRECTORY_PROBE_COUNT)),
                })));
            };
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            ensure!(
                !bucket.is_empty() && !bucket.contains(['@', ':']),
                "expected {S3_SCHEME}BUCKET or {S3_SCHEME}BUCKET/PREFIX"
            );
            let prefix = Path::from(format!("{prefix}/{network}"));
            Ok(Self::from_store(PrefixStore::new(
                open_bucket(bucket)?,
                prefix,
            )))
        };
        open().with_context(|| format!("cannot use {}", hearth_io::redact_credentials(location)))
    }

    pub(crate) fn from_store(store: impl ObjectStore) -> Self {
        Self(Arc::new(Backend::Bucket(Arc::new(store))))
    }

    async fn get_store(&self) -> anyhow::Result<&Arc<dyn ObjectStore>> {
        match &*self.0 {
            Backend::Bucket(store) => Ok(store),
            Backend::Directory {
                path,
                network,
                store,
                ..
            } => {
                let open = async || {
                    let path = path.clone();
                    let root = run_blocking(move || LocalFileSystem::new_with_prefix(path)).await?;
                    let store = PrefixStore::new(root.with_fsync(true), network.to_string());
                    Ok(Arc::new(store) as _)
                };
                store.get_or_try_init(open).await
            }
        }
    }

    /// Returns the last path component of each object below `prefix`.
    pub(crate) async fn list_names(&self, prefix: &str) -> anyhow::Result<BTreeSet<String>> {
        let objects = self.get_store().await?.list(Some(&prefix.into()));
        let names =
            objects.map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
        Ok(names.try_collect().await?)
    }

    /// Returns `None` if the object is absent.
    pub(crate) async fn read_object(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        match self.get_store().await?.get(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?.bytes().await?)),
        }
    }

    /// Returns whether the object exists and is not empty. It may be corrupt. Unlike the other
    /// methods, it may be cancelled any number of times.
    pub(crate) async fn has_object(&self, key: &str) -> anyhow::Result<bool> {
        let storage = self.clone();
        let key = Path::from(key);
        let probe = async move {
            match storage.get_store().await?.head(&key).await {
                Err(object_store::Error::NotFound { .. }) => Ok(false),
                result => Ok(result?.size > 0),
            }
        };
        let Backend::Directory { probe_permits, .. } = &*self.0 else {
            return probe.await;
        };
        // A cancellation does not end the system call, so the permit lasts until that returns.
        let permit = probe_permits.clone().acquire_owned().await?;
        let task = tokio::spawn(async move {
            let _permit = permit;
            probe.await
        });
        task.await?
    }

    pub(crate) async fn write_object(
        &self,
        key: &str,
        content: impl AsyncRead + Unpin,
    ) -> anyhow::Result<()> {
        let mut content = tokio::io::BufReader::with_capacity(1 << 20, content);
        let mut writer =
            BufWriter::with_capacity(self.get_store().await?.clone(), key.into(), PART_BYTES)
                .with_max_concurrency(CONCURRENT_PART_COUNT);
        if let Err(error) = tokio::io::copy_buf(&mut content, &mut writer).await {
            let _ = writer.abort().await;
            return Err(error.into());
        }
        Ok(writer.shutdown().await?)
    }

    pub(crate) async fn list_blob_ids(&self) -> anyhow::Result<BTreeSet<BlobId>> {
        let names = self.list_names("blobs").await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).collect())
    }

    /// Uploads the blob and reads it back. Returns `false` if `directory` has no intact copy.
    pub(crate) async fn upload_blob(
        &self,
        directory: &BlobDirectory,
        id: BlobId,
    ) -> anyhow::Result<bool> {
        let directory = directory.clone();
        let open = move || {
            let result = directory
                .verify(id)
                .and_then(|_| Ok(fs_err::File::open(directory.get_path(id))?));
            result.map_err(|error| (directory.classify_error(id, &error), error))
        };
        let file = match run_blocking(open).await {
            Ok(file) => tokio::fs::File::from_std(file.into_file()),
            Err((ReadFailure::Unavailable, error)) => return Err(error.into()),
            Err(_) => return Ok(false),
        };
        self.write_object(&get_blob_path(id), file).await?;
        let header = self.download_blob(id, None).await?;
        header.with_context(|| format!("the object of blob {id} differs from the upload"))?;
        Ok(true)
    }

    /// Returns the blob's header and all of its stored bytes, unless the object is absent or too short.
    async fn open_blob(
        &self,
        id: BlobId,
    ) -> anyhow::Result<Option<(Vec<u8>, BoxStream<'static, object_store::Result<Bytes>>)>> {
        let mut chunks = match self.get_store().await?.get(&get_blob_path(id).into()).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result?.into_stream(),
        };
        let mut start = Vec::new();
        while start.len() < PREAMBLE_BYTES {
            let Some(chunk) = chunks.try_next().await? else {
                return Ok(None);
            };
            start.extend(chunk);
        }
        let preamble = start[..PREAMBLE_BYTES].to_vec();
        let chunks = futures::stream::iter([Ok(start.into())]).chain(chunks);
        Ok(Some((preamble, chunks.boxed())))
    }

    /// As [`Self::download_blob`], but tells damage to this object, which is the inner error, from
    /// an outage, which is the outer one. `reference_key` names an object that is known to exist.
    pub(crate) async fn download_readable_blob(
        &self,
        id: BlobId,
        destination: Option<&BlobDirectory>,
        reference_key: &str,
    ) -> anyhow::Result<Result<(), ReadFailure>> {
        let key = get_blob_path(id);
        for _ in 0..READ_ATTEMPT_COUNT {
            let error = match self.download_blob(id, destination.cloned()).await {
                Ok(Some(_)) => return Ok(Ok(())),
                Ok(None) if self.has_object(&key).await? => return Ok(Err(ReadFailure::Corrupt)),
                Ok(None) => return Ok(Err(ReadFailure::Absent)),
                Err(error) => error,
            };
            // Any other error comes from `destination`.
            let is_object_error = matches!(
                error.downcast_ref(),
                Some(object_store::Error::Generic { .. })
            );
            if !is_object_error
                || self.has_object(&key).await.is_err()
                || !matches!(self.read_object(reference_key).await, Ok(Some(_)))
            {
                return Err(error);
            }
            tracing::warn!(%id, "cannot read the object of a blob: {error:#}");
            tokio::time::sleep(READ_RETRY_DELAY).await;
        }
        Ok(Err(ReadFailure::Unreadable))
    }

    /// Verifies the whole object, and inserts it into `destination` if that is given. Returns the
    /// blob's header, or `None` if the object is absent or corrupt.
    pub(crate) async fn download_blob(
        &self,
        id: BlobId,
        destination: Option<BlobDirectory>,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let Some((preamble, mut chunks)) = self.open_blob(id).await? else {
            return Ok(None);
        };
        let Ok(blob) = parse_preamble(id, &preamble) else {
            return Ok(None);
        };
        let mut sink = Sink::new(blob, destination)?;
        let result = loop {
            let Some(chunk) = chunks.try_next().await? else {
                break run_blocking(move || sink.finish()).await;
            };
            match run_blocking(move || sink.push(&chunk).map(|()| sink)).await {
                Ok(next_sink) => sink = next_sink,
                Err(error) => break Err(error),
            }
        };
        match result {
            Err(BlobError::Io(error)) => Err(error.into()),
            result => Ok(result.is_ok().then_some(preamble)),
        }
    }
}

/// Verifies a blob's stored bytes.
enum Sink {
    Directory(hearth_blob::PendingBlob),
    Discard(Decoder<std::io::Sink>),
}

impl Sink {
    fn new(blob: BlobRef, destination: Option<BlobDirectory>) -> Result<Self, BlobError> {
        Ok(match destination {
            Some(directory) => Self::Directory(directory.begin_insert(blob)?),
            None => Self::Discard(Decoder::new(blob, std::io::sink())),
        })
    }

    fn push(&mut self, stored: &[u8]) -> Result<(), BlobError> {
        match self {
            Self::Directory(blob) => blob.push(stored),
            Self::Discard(decoder) => decoder.push(stored),
        }
    }

    fn finish(self) -> Result<(), BlobError> {
        match self {
            Self::Directory(blob) => blob.commit(),
            Self::Discard(decoder) => decoder.finish().map(drop),
        }
    }
}

#[cfg(test)]
mod tests;
