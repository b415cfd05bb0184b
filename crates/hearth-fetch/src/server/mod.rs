//! The blob routes that mirrors, caches, peers and log replicas share.

mod local_copy;
mod receive;

use std::ops::Range;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use hearth_blob::{BlobDirectory, BlobError};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{HttpError, Registry};
use prometheus_client::metrics::counter::Counter;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::run_blocking;
use local_copy::LocalCopy;
pub use receive::receive_blob;

/// The route of one blob. Merge a `PUT` handler with this path into [`BlobServer::create_router`].
pub const BLOB_ROUTE: &str = "/blobs/{shard}/{id}";
/// The NAR size that the client expects, which a cache needs to fetch the blob.
pub(crate) const SIZE_HEADER: &str = "hearth-size";
/// Stored blobs up to this size are read whole and kept in memory.
const MAX_CACHED_BLOB_BYTES: u64 = 1 << 20;
/// The memory that one cache entry takes besides its bytes.
const CACHE_ENTRY_OVERHEAD_BYTES: u64 = 128;

/// Extracts the id from a path that matches [`BLOB_ROUTE`].
#[derive(Debug, Clone, Copy)]
pub struct BlobPath(pub BlobId);

impl<S: Sync> FromRequestParts<S> for BlobPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let name = parts.uri.path().rsplit('/').next().unwrap_or_default();
        name.parse().map(Self).map_err(HttpError::not_found)
    }
}

/// The result of [`ServerHooks::fill_blob`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fill {
    /// The directory now holds the blob.
    Done,
    /// The download continues, and the client should ask again.
    Pending,
    Missing,
}

/// What a node adds to plain serving.
#[allow(unused_variables)]
pub trait ServerHooks: Send + Sync + 'static {
    /// Called for a `GET` of a blob that is not in the directory. `size` is the client's claim.
    fn fill_blob(&self, id: BlobId, size: Option<u64>) -> BoxFuture<'_, Fill> {
        Box::pin(async { Fill::Missing })
    }

    /// Called after a damaged copy was removed from the directory.
    fn report_corruption(&self, id: BlobId) {}

    /// Called each time that a blob is served.
    fn record_use(&self, id: BlobId) {}
}

impl ServerHooks for () {}

#[derive(Clone)]
struct StoredSizeWeighter;

impl Weighter<BlobId, Bytes> for StoredSizeWeighter {
    fn weight(&self, _: &BlobId, stored: &Bytes) -> u64 {
        stored.len() as u64 + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

/// A blob that is ready to be sent.
enum OpenBlob {
    /// Every checksum has passed.
    Memory(Bytes),
    Disk(Arc<LocalCopy>),
}

/// Serves a [`BlobDirectory`]. Each frame passes its checksum before any byte of it is sent.
pub struct BlobServer {
    directory: BlobDirectory,
    hooks: Arc<dyn ServerHooks>,
    cache: Cache<BlobId, Bytes, StoredSizeWeighter>,
    served_count: Counter,
    served_bytes: Counter,
    missing_count: Counter,
    corrupt_count: Counter,
}

impl BlobServer {
    /// `cache_bytes` bounds the memory that holds recently served blobs. `Arc::new(())` is the
    /// empty set of hooks.
    pub fn new(
        directory: BlobDirectory,
        cache_bytes: u64,
        hooks: Arc<dyn ServerHooks>,
    ) -> Arc<Self> {
        let estimated_count = (cache_bytes / (32 << 10)) as usize + 1;
        Arc::new(Self {
            directory,
            hooks,
            cache: Cache::with_weighter(estimated_count, cache_bytes, StoredSizeWeighter),
            served_count: Counter::default(),
            served_bytes: Counter::default(),
            missing_count: Counter::default(),
            corrupt_count: Counter::default(),
        })
    }

    /// Routes `GET`, with an optional single range, and `HEAD` of [`BLOB_ROUTE`].
    pub fn create_router(self: &Arc<Self>) -> Router {
        Router::new()
            .route(BLOB_ROUTE, get(get_blob).head(probe_blob))
            .with_state(self.clone())
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            (
                "blobs_served",
                "Blobs and ranges served",
                &self.served_count,
            ),
            (
                "blob_served_bytes",
                "Stored bytes served",
                &self.served_bytes,
            ),
            (
                "blobs_missing",
                "Requests for blobs that are not held",
                &self.missing_count,
            ),
            (
                "blobs_corrupt",
                "Own copies found damaged and removed",
                &self.corrupt_count,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
    }

    /// Hashes the whole copy on disk, and removes and reports it if it is corrupt. This blocks.
    pub fn scrub_blob(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        let result = self.directory.verify(id);
        if let Err(error @ BlobError::Corrupt { .. }) = &result {
            tracing::warn!(%error, "removing a damaged copy");
            self.corrupt_count.inc();
            self.directory.remove(id)?;
            self.hooks.report_corruption(id);
        }
        result
    }

    /// Opens the blob, and lets the hooks supply it if it is missing or damaged.
    async fn find_blob(
        self: &Arc<Self>,
        id: BlobId,
        size: Option<u64>,
    ) -> Result<OpenBlob, HttpError> {
        let mut blob = match self.cache.get(&id) {
            Some(stored) => Some(OpenBlob::Memory(stored)),
            None => self.open_blob(id).await?,
        };
        if blob.is_none() {
            match self.hooks.fill_blob(id, size).await {
                Fill::Done => blob = self.open_blob(id).await?,
                Fill::Pending => {
                    return Err(HttpError::new(
                        StatusCode::ACCEPTED,
                        "the blob is being fetched",
                    ));
                }
                Fill::Missing => {}
            }
        }
        match blob {
            Some(_) => self.hooks.record_use(id),
            None => drop(self.missing_count.inc()),
        }
        // Without a body, the client can reuse the connection without reading anything.
        blob.ok_or_else(|| HttpError::not_found(""))
    }

    async fn open_blob(self: &Arc<Self>, id: BlobId) -> Result<Option<OpenBlob>, HttpError> {
        let server = self.clone();
        run_blocking(move || server.read_blob(id)).await
    }

    /// Reads the copy on disk. A small one is checked in full.
    fn read_blob(&self, id: BlobId) -> Result<Option<OpenBlob>, HttpError> {
        let result = LocalCopy::open(&self.directory, id).and_then(|copy| {
            if copy.get_size() > MAX_CACHED_BLOB_BYTES {
                return Ok(OpenBlob::Disk(Arc::new(copy)));
            }
            let stored = copy.read_all()?;
            self.cache.insert(id, stored.clone());
            Ok(OpenBlob::Memory(stored))
        });
        match result.inspect_err(|error| self.remove_if_corrupt(id, error)) {
            Ok(blob) => Ok(Some(blob)),
            Err(BlobError::Corrupt { .. }) => Ok(None),
            Err(error) if error.is_not_found() => Ok(None),
            Err(error) => {
                tracing::warn!(%error, "cannot read a blob");
                Err(HttpError::unavailable(format!("cannot read blob {id}")))
            }
        }
    }

    fn remove_if_corrupt(&self, id: BlobId, error: &BlobError) {
        // The file may have been replaced since the failed read, so it is judged again.
        if matches!(error, BlobError::Corrupt { .. }) {
            let _ = self.scrub_blob(id);
        }
    }

    /// A damaged frame ends the body early, and the client resumes elsewhere.
    fn stream_range(self: Arc<Self>, id: BlobId, copy: Arc<LocalCopy>, range: Range<u64>) -> Body {
        let parts = futures::stream::iter(copy.list_parts(range)).then(move |part| {
            let (server, copy) = (self.clone(), copy.clone());
            run_blocking(move || {
                copy.read_part(part)
                    .inspect_err(|error| server.remove_if_corrupt(id, error))
            })
        });
        Body::from_stream(parts.into_stream())
    }
}

async fn get_blob(
    State(server): State<Arc<BlobServer>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let get_text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let nar_size = get_text(SIZE_HEADER).and_then(|text| text.parse().ok());
    let blob = server.find_blob(id, nar_size).await?;
    let size = match &blob {
        OpenBlob::Memory(stored) => stored.len() as u64,
        OpenBlob::Disk(copy) => copy.get_size(),
    };
    let requested_range = get_text("range").and_then(|text| parse_range(text, size));
    let range = requested_range.clone().unwrap_or(0..size);
    if range.is_empty() {
        let content_range = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
        return Ok((StatusCode::RANGE_NOT_SATISFIABLE, content_range).into_response());
    }
    server.served_count.inc();
    server.served_bytes.inc_by(range.end - range.start);
    let mut response = create_response(
        range.end - range.start,
        match blob {
            OpenBlob::Memory(stored) => stored
                .slice(range.start as usize..range.end as usize)
                .into(),
            OpenBlob::Disk(copy) => server.stream_range(id, copy, range),
        },
    );
    if let Some(Range { start, end }) = requested_range {
        let content_range = [(
            header::CONTENT_RANGE,
            format!("bytes {start}-{}/{size}", end - 1),
        )];
        response = (StatusCode::PARTIAL_CONTENT, content_range, response).into_response();
    }
    Ok(response)
}

/// Answers from the disk and never from memory, because an uploader skips a blob that is present.
async fn probe_blob(
    State(server): State<Arc<BlobServer>>,
    BlobPath(id): BlobPath,
) -> Result<Response, HttpError> {
    let size = match server.open_blob(id).await? {
        Some(OpenBlob::Memory(stored)) => stored.len() as u64,
        Some(OpenBlob::Disk(copy)) => copy.get_size(),
        None => return Err(HttpError::not_found("")),
    };
    Ok(create_response(size, Body::empty()))
}

fn create_response(size: u64, body: Body) -> Response {
    let mut response = Response::new(body);
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_LENGTH, size.into());
    // An explicit type keeps browsers from rendering a builder's bytes as a page.
    headers.insert(
        header::CONTENT_TYPE,
        HeaderValue::from_static("application/zstd"),
    );
    response
}

/// Parses a `Range` header with one range. Other forms give `None` and are ignored, as RFC 9110
/// allows. An empty result is unsatisfiable.
fn parse_range(text: &str, size: u64) -> Option<Range<u64>> {
    Some(match text.strip_prefix("bytes=")?.trim().split_once('-')? {
        ("", length) => size.saturating_sub(length.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..last.parse::<u64>().ok()?.saturating_add(1).min(size),
    })
}
