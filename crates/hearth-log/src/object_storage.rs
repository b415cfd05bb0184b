//! A directory or an S3-compatible bucket, for backups and for the blobs that leave a replica's disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{
    BlobDirectory, BlobError, Decoder, PREAMBLE_BYTES, get_blob_path, parse_preamble,
};
use hearth_core::{BlobId, BlobRef, NetworkId};
use hearth_io::{ClientOptions, HttpClient, build_client};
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

const S3_SCHEME: &str = "s3://";
const MAX_RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// It also bounds the upload of one part: 8 MiB at 0.5 Mbit/s.
const READ_TIMEOUT: Duration = Duration::from_secs(140);
/// S3 allows 10,000 parts, which then hold the largest blob.
const PART_BYTES: usize = 8 << 20;
const CONCURRENT_PART_COUNT: usize = 2;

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
        let request = self.0.request(parts.method, parts.uri.to_string());
        let request = request
            .headers(parts.headers)
            .body(body.collect().await?.to_bytes());
        let response = axum::http::Response::from(request.send().await.map_err(convert_error)?);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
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
    let builder = AmazonS3Builder::from_env();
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

/// The objects of one network. An object is whole or absent, and durable once it is written.
#[derive(Clone)]
pub(crate) struct ObjectStorage(Arc<dyn ObjectStore>);

impl ObjectStorage {
    /// `location` is `s3://BUCKET[/PREFIX]` or an existing directory. It sends no request.
    pub(crate) fn open(location: &str, network: NetworkId) -> anyhow::Result<Self> {
        let open = || {
            let (store, prefix) = match location.strip_prefix(S3_SCHEME) {
                Some(path) => {
                    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                    ensure!(
                        !bucket.is_empty() && !bucket.contains(['@', ':']),
                        "expected {S3_SCHEME}BUCKET or {S3_SCHEME}BUCKET/PREFIX"
                    );
                    (open_bucket(bucket)?, prefix)
                }
                None => {
                    ensure!(
                        std::path::Path::new(location).is_dir(),
                        "expected an existing directory, or {S3_SCHEME}BUCKET/PREFIX"
                    );
                    let store = LocalFileSystem::new_with_prefix(location)?.with_fsync(true);
                    (Arc::new(store) as _, "")
                }
            };
            let prefix = Path::from(format!("{prefix}/{network}"));
            Ok(Self(Arc::new(PrefixStore::new(store, prefix))))
        };
        open().with_context(|| format!("cannot use {}", hearth_io::redact_credentials(location)))
    }

    /// Returns the last path component of each object below `prefix`.
    pub(crate) async fn list_names(&self, prefix: &str) -> anyhow::Result<BTreeSet<String>> {
        let objects = self.0.list(Some(&prefix.into()));
        let names =
            objects.map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
        Ok(names.try_collect().await?)
    }

    /// Returns `None` if the object is absent.
    pub(crate) async fn read_object(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        match self.0.get(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?.bytes().await?)),
        }
    }

    /// Returns whether the object exists and is not empty. It may be corrupt.
    pub(crate) async fn has_object(&self, key: &str) -> anyhow::Result<bool> {
        match self.0.head(&key.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => Ok(result?.size > 0),
        }
    }

    pub(crate) async fn write_object(
        &self,
        key: &str,
        content: impl AsyncRead + Unpin,
    ) -> anyhow::Result<()> {
        let mut content = tokio::io::BufReader::with_capacity(1 << 20, content);
        let mut writer = BufWriter::with_capacity(self.0.clone(), key.into(), PART_BYTES)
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
            directory.verify(id)?;
            Ok(fs_err::File::open(directory.get_path(id))?.into_file())
        };
        let file = match run_blocking(open).await {
            Ok(file) => tokio::fs::File::from_std(file),
            Err(error @ BlobError::Io(_)) if !error.is_not_found() => return Err(error.into()),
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
        let mut chunks = match self.0.get(&get_blob_path(id).into()).await {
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
