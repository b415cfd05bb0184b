//! Asks one source: a Hearth mirror assembles the answer, and for a web server or a directory the
//! client does.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::mirror::{DEFERRABLE_HEADER, DEFERRED_STATUS};
use hearth_core::{decode, encode};
use hearth_io::{CancellationToken, HttpClient, HttpUrl, SourceLocation};
use hearth_verify::{Bundle, BundleRequest, MAX_BUNDLE_BYTES};
use reqwest::StatusCode;

use crate::files::{ByteCounter, DirectoryFiles, FileSource, HttpFiles};
use crate::layout::FileName;
use crate::verified_search::{PackagesRequest, ProvedPackages};
use crate::{
    BUNDLE_PATH, EVIDENCE_DIRECTORY, LookupError, PACKAGES_PATH, PackageSummary, ReadError,
    SEARCH_PATH, SearchRequest, Snapshot,
};

/// A source that is silent for this long is probed. A mirror that is behind answers sooner.
const PROBE_DELAY: Duration = Duration::from_secs(3);

/// A request that a mirror and a [`Snapshot`] can both answer.
pub(crate) trait Request: BorshSerialize + Send + Sync + 'static {
    type Response: BorshDeserialize + Send + 'static;
    const PATH: &'static str;
    const MAX_RESPONSE_BYTES: usize;

    fn read_response(&self, snapshot: &mut Snapshot) -> Result<Self::Response, ReadError>;

    /// Returns whether downloads may follow the response, so that a full mirror may defer it.
    fn is_deferrable(&self) -> bool {
        false
    }
}

impl Request for BundleRequest {
    type Response = Bundle;
    const PATH: &'static str = BUNDLE_PATH;
    const MAX_RESPONSE_BYTES: usize = MAX_BUNDLE_BYTES;

    fn read_response(&self, snapshot: &mut Snapshot) -> Result<Bundle, ReadError> {
        snapshot.assemble_bundle(self)
    }

    fn is_deferrable(&self) -> bool {
        !self.packages.is_empty()
    }
}

impl Request for SearchRequest {
    type Response = Vec<PackageSummary>;
    const PATH: &'static str = SEARCH_PATH;
    const MAX_RESPONSE_BYTES: usize = 16 << 20;

    fn read_response(&self, snapshot: &mut Snapshot) -> Result<Self::Response, ReadError> {
        snapshot.search_packages(self)
    }
}

impl Request for PackagesRequest {
    type Response = ProvedPackages;
    const PATH: &'static str = PACKAGES_PATH;
    const MAX_RESPONSE_BYTES: usize = MAX_BUNDLE_BYTES;

    fn read_response(&self, snapshot: &mut Snapshot) -> Result<Self::Response, ReadError> {
        snapshot.read_packages(self)
    }
}

/// Returns whether `prefix` may be the start of an encoded `T`, but is not all of one.
fn is_truncated<T: BorshDeserialize>(prefix: &[u8]) -> bool {
    let after_version = prefix.get(1..).unwrap_or_default();
    // Only a decoder that has found neither the end nor an error reads the sentinel byte.
    let mut reader = after_version.chain(&[0][..]);
    drop(T::deserialize_reader(&mut reader));
    reader.get_ref().1.is_empty()
}

/// Tells a source with a long queue from a stalled one, by a request that needs no assembly.
async fn probe_source<T>(url: &HttpUrl, http: &HttpClient, received_bytes: &ByteCounter) -> T {
    tokio::time::sleep(PROBE_DELAY).await;
    let probe = http.head(url.join(&format!("{EVIDENCE_DIRECTORY}/{}", FileName::Head)));
    if received_bytes.get_sample().byte_count == 0 && probe.send().await.is_ok() {
        received_bytes.mark_responsive();
    }
    std::future::pending().await
}

/// Has no timeout of its own. Dropping the future ends its requests.
pub(crate) async fn send_request<R: Request>(
    source: &SourceLocation,
    http: &HttpClient,
    request: Arc<R>,
    received_bytes: ByteCounter,
    is_deferrable: bool,
) -> Result<R::Response, ReadError> {
    let url = match source {
        SourceLocation::Directory(path) => {
            return read_files(DirectoryFiles(path.join(EVIDENCE_DIRECTORY)), request).await;
        }
        SourceLocation::Http(url) => url,
        SourceLocation::Invalid(_) => {
            return Err(std::io::Error::other("no request was sent").into());
        }
    };
    let mut post = http.post(url.join(R::PATH)).body(encode(&*request));
    if is_deferrable {
        post = post.header(DEFERRABLE_HEADER, "1");
    }
    let needs_more = is_truncated::<Result<R::Response, LookupError>>;
    let result = tokio::select! {
        result = received_bytes.read_response(post, |_| R::MAX_RESPONSE_BYTES, needs_more) => result,
        never = probe_source(url, http, &received_bytes) => never,
    };
    let post_error: ReadError = match result {
        Ok((_, body)) => match decode::<Result<R::Response, LookupError>>(&body) {
            Ok(response) => return Ok(response?),
            Err(error) => error.into(),
        },
        // Range reads would load a busy mirror further.
        Err(error)
            if matches!(
                error.get_status(),
                Some(
                    StatusCode::SERVICE_UNAVAILABLE
                        | StatusCode::TOO_MANY_REQUESTS
                        | DEFERRED_STATUS
                )
            ) =>
        {
            return Err(error.into());
        }
        Err(error) => error.into(),
    };
    // A static web server refuses a `POST` with any status, a page or a reset.
    let cancellation = CancellationToken::new();
    let _guard = cancellation.clone().drop_guard();
    let files = HttpFiles {
        http: http.clone(),
        url: url.join(EVIDENCE_DIRECTORY),
        runtime: tokio::runtime::Handle::current(),
        received_bytes,
        cancellation,
    };
    read_files(files, request)
        .await
        .map_err(|error| match error {
            ReadError::Request(_) => post_error,
            error => error,
        })
}

async fn read_files<R: Request>(
    files: impl FileSource + 'static,
    request: Arc<R>,
) -> Result<R::Response, ReadError> {
    let task = tokio::task::spawn_blocking(move || {
        request.read_response(&mut Snapshot::read_head(Arc::new(files))?)
    });
    task.await.map_err(std::io::Error::other)?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_proper_prefix_is_truncated() {
        let is_truncated = is_truncated::<Vec<Option<String>>>;
        let mut bytes = encode(&vec![Some("first"), None, Some("last")]);
        assert!((0..bytes.len()).all(|length| is_truncated(&bytes[..length])));
        assert!(!is_truncated(&bytes));
        assert!(!is_truncated(&[&bytes[..], &[0; 100]].concat()));
        bytes[5] = 2;
        assert!(!is_truncated(&bytes[..8]), "the tag is invalid");
    }
}
