//! Refuses a request that this cache has caused itself, since caches may list each other as `upstream`.
//!
//! Each cache appends a random id to the `CDN-Loop` header of the requests that it sends for a reader.

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use hearth_io::HttpError;

const LOOP_HEADER: HeaderName = HeaderName::from_static("cdn-loop");
const MAX_LOOP_HEADER_BYTES: usize = 1024;

tokio::task_local! {
    /// The headers for the upstream requests of the request that is being handled.
    static UPSTREAM_HEADERS: HeaderMap;
}

pub(super) fn get_upstream_headers() -> HeaderMap {
    UPSTREAM_HEADERS.try_get().unwrap_or_default()
}

pub(super) async fn refuse_cycles(
    State(cache_id): State<u64>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let name = format!("hearth-{cache_id:016x}");
    let values = request.headers().get_all(LOOP_HEADER);
    let mut names = Vec::from_iter(values.iter().filter_map(|value| value.to_str().ok()));
    if names.iter().any(|text| text.contains(&name)) {
        // A fetcher retries after any status but 404, which for evidence would hide an outage.
        let status = if request.uri().path().starts_with("/blobs/") {
            StatusCode::NOT_FOUND
        } else {
            StatusCode::LOOP_DETECTED
        };
        return Err(HttpError::new(
            status,
            "the request has already passed through this cache",
        ));
    }
    names.push(&name);
    let value = HeaderValue::try_from(names.join(", ")).map_err(HttpError::bad_request)?;
    if value.len() > MAX_LOOP_HEADER_BYTES {
        return Err(HttpError::bad_request(format!(
            "the {LOOP_HEADER} header exceeds {MAX_LOOP_HEADER_BYTES} bytes"
        )));
    }
    let headers = HeaderMap::from_iter([(LOOP_HEADER, value)]);
    Ok(UPSTREAM_HEADERS.scope(headers, next.run(request)).await)
}
