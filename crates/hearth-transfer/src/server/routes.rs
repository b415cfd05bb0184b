//! The HTTP handlers of a [`BlobServer`].

use std::ops::Range;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::StreamExt;
use hearth_blob::get_max_stored_size;
use hearth_core::BlobId;
use hearth_io::HttpError;
use tokio::sync::OwnedSemaphorePermit;

use super::{BlobServer, MAX_CACHED_BLOB_BYTES, OpenBlob, SIZE_HEADER};
use crate::batch::{BATCH_CONTENT_TYPE, MAX_BATCH_BYTES, MAX_BATCH_LENGTH, parse_batch_query};
use crate::cache_order::PLACEMENT_HEADER;
use crate::delta::{DELTA_RANGE_HEADER, NO_WAIT_PREFERENCE, PREFER_HEADER};
use crate::segments::MAX_UNSPLIT_FRAME_COUNT;
use crate::{BASE_HEADER, REPEATS_HEADER};

const DELTA_CONTENT_TYPE: &str = "application/vnd.hearth.delta";

/// Extracts the id from a path that matches [`super::BLOB_ROUTE`].
#[derive(Debug, Clone, Copy)]
pub struct BlobPath(pub BlobId);

impl<S: Sync> FromRequestParts<S> for BlobPath {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let name = parts.uri.path().rsplit('/').next().unwrap_or_default();
        name.parse().map(Self).map_err(HttpError::not_found)
    }
}

fn get_placements(headers: &HeaderMap) -> &str {
    headers
        .get(PLACEMENT_HEADER)
        .map_or("", |value| value.to_str().unwrap_or_default())
}

pub(super) async fn get_blob(
    State(server): State<Arc<BlobServer>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let get_text = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let nar_size = get_text(SIZE_HEADER).and_then(|text| text.parse().ok());
    let blob = server
        .find_blob(id, nar_size, get_placements(&headers))
        .await?;
    let size = blob.get_size();
    let requested_range = get_text("range").and_then(|text| parse_range(text, size));
    let range = requested_range.clone().unwrap_or(0..size);
    if range.is_empty() {
        let content_range = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
        return Ok((StatusCode::RANGE_NOT_SATISFIABLE, content_range).into_response());
    }
    // A longer response holds one frame at a time, and the connection may buffer part of another.
    let memory_permit = server.reserve_memory(
        size.min(MAX_CACHED_BLOB_BYTES),
        size > MAX_CACHED_BLOB_BYTES,
    )?;
    server.served_count.inc();
    if let Some(base_id) = get_text(BASE_HEADER).and_then(|text| text.parse().ok())
        && let Some(encoder) = server.deltas.clone()
        && let Ok(file_permit) = server.reserve_memory(2 * MAX_CACHED_BLOB_BYTES, true)
        && let Some(pair) = server.open_pair(id, base_id).await
        && let delta_range = get_text(DELTA_RANGE_HEADER).and_then(|text| parse_range(text, size))
        && let parts = pair.target.list_parts(delta_range.unwrap_or(range.clone()))
        && !parts.iter().any(|part| pair.target.is_partial_frame(part))
    {
        server.hooks.record_use(base_id);
        let headers = [(header::CONTENT_TYPE, DELTA_CONTENT_TYPE)];
        let allows_wait = get_text(PREFER_HEADER) != Some(NO_WAIT_PREFERENCE);
        let body = server.stream_deltas(encoder, pair, parts, allows_wait);
        let body = attach_permit(body, file_permit);
        return Ok((StatusCode::IM_USED, headers, body).into_response());
    }
    let repeats = format_repeats(&server, &blob);
    let mut response = create_response(
        range.end - range.start,
        match blob {
            OpenBlob::Memory(stored) => {
                server.served_bytes.inc_by(range.end - range.start);
                Body::from(Bytes::from_owner(ReservedBody {
                    body: stored.slice(range.start as usize..range.end as usize),
                    _memory_permit: memory_permit,
                }))
            }
            OpenBlob::Disk(copy) => {
                attach_permit(server.stream_range(id, copy, range), memory_permit)
            }
        },
    );
    if let Some(repeats) = repeats {
        response.headers_mut().insert(REPEATS_HEADER, repeats);
    }
    if let Some(Range { start, end }) = requested_range {
        let content_range = [(
            header::CONTENT_RANGE,
            format!("bytes {start}-{}/{size}", end - 1),
        )];
        response = (StatusCode::PARTIAL_CONTENT, content_range, response).into_response();
    }
    Ok(response)
}

/// Releases `permit` when the streamed `body` is dropped.
fn attach_permit(body: Body, permit: OwnedSemaphorePermit) -> Body {
    Body::from_stream(body.into_data_stream().inspect(move |_| {
        let _permit = &permit;
    }))
}

/// Returns the value of [`REPEATS_HEADER`] for a blob that clients read in ranges.
fn format_repeats(server: &BlobServer, blob: &OpenBlob) -> Option<HeaderValue> {
    match blob {
        OpenBlob::Disk(copy) if copy.index.get_frame_count() > MAX_UNSPLIT_FRAME_COUNT => {
            let indexes = server.deltas.as_ref()?.repeats.find_frame_indexes(copy)?;
            let text = Vec::from_iter(indexes.iter().map(usize::to_string)).join(",");
            text.parse().ok().filter(|_| !indexes.is_empty())
        }
        _ => None,
    }
}

/// Answers from the disk and never from memory, because an uploader skips a blob that is present.
pub(super) async fn probe_blob(
    State(server): State<Arc<BlobServer>>,
    BlobPath(id): BlobPath,
) -> Result<Response, HttpError> {
    match server.open_blob(id).await? {
        Some(blob) => Ok(create_response(blob.get_size(), Body::empty())),
        // That copy is unchecked, so the blob is neither known to be present nor to be lost.
        None if server.hooks.is_offloaded(id).await => {
            Err(HttpError::new(StatusCode::CONFLICT, ""))
        }
        None => Err(HttpError::not_found("")),
    }
}

pub(super) async fn get_batch(
    State(server): State<Arc<BlobServer>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, HttpError> {
    let blobs = uri.query().and_then(parse_batch_query).ok_or_else(|| {
        HttpError::bad_request(format!(
            "expected up to {MAX_BATCH_LENGTH} comma-separated <id>.<size> of {MAX_BATCH_BYTES} bytes in all"
        ))
    })?;
    let max_size: u64 = blobs
        .iter()
        .map(|blob| 4 + get_max_stored_size(blob.size))
        .sum();
    let _memory_permit = server.reserve_memory(max_size, false)?;
    let entries = server
        .find_small_blobs(&blobs, get_placements(&headers))
        .await;
    let mut parts = Vec::with_capacity(blobs.len());
    for (blob, entry) in blobs.iter().zip(&entries) {
        // The check keeps understated sizes from inflating the response.
        match entry
            .as_deref()
            .filter(|stored| stored.len() as u64 <= get_max_stored_size(blob.size))
        {
            Some(stored) => {
                server.hooks.record_use(blob.id);
                parts.push(stored);
            }
            None => parts.push(&[]),
        }
    }
    let mut body = Vec::with_capacity(parts.iter().map(|stored| 4 + stored.len()).sum());
    for stored in &parts {
        body.extend((stored.len() as u32).to_le_bytes());
        body.extend_from_slice(stored);
    }
    let missing_count = parts.iter().filter(|stored| stored.is_empty()).count();
    server.missing_count.inc_by(missing_count as u64);
    server
        .served_count
        .inc_by((parts.len() - missing_count) as u64);
    server.served_bytes.inc_by(body.len() as u64);
    let body = Bytes::from_owner(ReservedBody {
        body,
        _memory_permit,
    });
    Ok(([(header::CONTENT_TYPE, BATCH_CONTENT_TYPE)], body).into_response())
}

/// Counts against the server's response memory until the client has read it.
struct ReservedBody<T> {
    body: T,
    _memory_permit: OwnedSemaphorePermit,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for ReservedBody<T> {
    fn as_ref(&self) -> &[u8] {
        self.body.as_ref()
    }
}

fn create_response(size: u64, body: Body) -> Response {
    let mut response = Response::new(body);
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_LENGTH, size.into());
    headers.insert(
        header::CACHE_CONTROL,
        HeaderValue::from_static("public, max-age=31536000, immutable"),
    );
    headers.insert(header::VARY, HeaderValue::from_static(BASE_HEADER));
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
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
