//! Asks a server for the size of a blob.

use std::time::Duration;

use hearth_blob::{PREAMBLE_BYTES, get_blob_path, parse_preamble};
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::fetch_bytes;
use reqwest::header::{HeaderMap, RANGE};

const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns `id` with the size in the header of its copy at `url`. Only a download verifies that size.
pub(crate) async fn fetch_blob_ref(
    http: &reqwest::Client,
    url: &str,
    id: BlobId,
    headers: HeaderMap,
) -> anyhow::Result<BlobRef> {
    let request = http
        .get(format!("{url}/{}", get_blob_path(id)))
        .headers(headers)
        .header(RANGE, format!("bytes=0-{}", PREAMBLE_BYTES - 1))
        .timeout(PREAMBLE_TIMEOUT);
    Ok(parse_preamble(
        id,
        &fetch_bytes(request, PREAMBLE_BYTES).await?,
    )?)
}
