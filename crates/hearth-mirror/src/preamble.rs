//! Asks a server for the size of a blob.

use std::time::Duration;

use hearth_blob::{PREAMBLE_BYTES, get_blob_path, parse_preamble};
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::fetch_bytes;
use hearth_io::{HttpClient, HttpUrl, Redirects};
use reqwest::StatusCode;
use reqwest::header::{CONTENT_LENGTH, HeaderMap, RANGE};

const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `id` with the size in the header of its copy at `url`. Only a download verifies that size.
pub(crate) async fn fetch_blob_ref(
    http: &HttpClient,
    url: &HttpUrl,
    id: BlobId,
    headers: HeaderMap,
) -> anyhow::Result<BlobRef> {
    let request = http
        .get(url.join(&get_blob_path(id)))
        .redirects(Redirects::SameOrigin)
        .headers(headers)
        .header(RANGE, format!("bytes=0-{}", PREAMBLE_BYTES - 1))
        .timeout(PREAMBLE_TIMEOUT);
    Ok(parse_preamble(
        id,
        &fetch_bytes(request, PREAMBLE_BYTES).await?,
    )?)
}

/// Returns the size that the server at `url` states for its file of `id`.
pub(crate) async fn fetch_stored_size(http: &HttpClient, url: &HttpUrl, id: BlobId) -> Option<u64> {
    let request = http
        .head(url.join(&get_blob_path(id)))
        .redirects(Redirects::SameOrigin)
        .timeout(PREAMBLE_TIMEOUT);
    let response = request.send().await.ok()?;
    let size = response.headers().get(CONTENT_LENGTH)?.to_str().ok()?;
    size.parse()
        .ok()
        .filter(|_| response.status() == StatusCode::OK)
}
