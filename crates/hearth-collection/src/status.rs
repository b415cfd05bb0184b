//! Asks the schedulers how far a release is built.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use hearth_api::status::{MAX_STATUS_BYTES, RELEASES_PATH, ReleaseQuery, ReleaseStatus};
use hearth_core::{ChannelName, Charter, PackageName};
use hearth_io::RequestError;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum StatusError {
    #[error("the charter lists no scheduler")]
    NoScheduler,
    #[error("no scheduler reported on the release; the last one tried was {url}")]
    Unavailable { url: String, source: RequestError },
    #[error("the release has no package named {0}")]
    UnknownPackage(PackageName),
    #[error("scheduler {url} returned an invalid report")]
    InvalidReport {
        url: String,
        source: serde_json::Error,
    },
}

#[derive(Debug)]
pub struct StatusClient {
    http: reqwest::Client,
    urls: Vec<String>,
    preferred_index: AtomicUsize,
}

impl StatusClient {
    pub fn new(http: reqwest::Client, charter: &Charter) -> Self {
        let urls = charter
            .services
            .schedulers
            .iter()
            .map(|each| each.url.clone())
            .collect();
        Self {
            http,
            urls,
            preferred_index: AtomicUsize::new(0),
        }
    }

    /// Tries each scheduler once, starting with the last one that answered.
    pub async fn fetch_status(
        &self,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<ReleaseStatus, StatusError> {
        let mut result = Err(StatusError::NoScheduler);
        let first_index = self.preferred_index.load(Relaxed);
        for index in (0..self.urls.len()).map(|offset| (first_index + offset) % self.urls.len()) {
            let url = &self.urls[index];
            result = self.fetch_from(url, channel, query).await;
            // A scheduler also answers 404 for a release that it has not read yet.
            if let Some(package) = &query.package
                && is_not_found(&result)
            {
                let release_query = ReleaseQuery {
                    package: None,
                    ..query.clone()
                };
                if self.fetch_from(url, channel, &release_query).await.is_ok() {
                    result = self.fetch_from(url, channel, query).await;
                    if is_not_found(&result) {
                        return Err(StatusError::UnknownPackage(package.clone()));
                    }
                    return result;
                }
            }
            if result.is_ok() {
                self.preferred_index.store(index, Relaxed);
                break;
            }
        }
        result
    }

    async fn fetch_from(
        &self,
        url: &str,
        channel: &ChannelName,
        query: &ReleaseQuery,
    ) -> Result<ReleaseStatus, StatusError> {
        // `+` is the only character of a name that a query string must escape.
        let parameters: Vec<_> = (query
            .sequence
            .iter()
            .map(|sequence| format!("sequence={sequence}")))
        .chain(
            query
                .package
                .iter()
                .map(|name| format!("package={}", name.as_str().replace('+', "%2B"))),
        )
        .collect();
        let request = self.http.get(format!(
            "{url}{RELEASES_PATH}/{channel}?{}",
            parameters.join("&")
        ));
        let url = url.to_owned();
        match hearth_io::wire::fetch_bytes(request.timeout(REQUEST_TIMEOUT), MAX_STATUS_BYTES).await
        {
            Ok(body) => serde_json::from_slice(&body)
                .map_err(|source| StatusError::InvalidReport { url, source }),
            Err(source) => Err(StatusError::Unavailable { url, source }),
        }
    }
}

fn is_not_found(result: &Result<ReleaseStatus, StatusError>) -> bool {
    matches!(result, Err(StatusError::Unavailable { source, .. })
        if source.get_status() == Some(reqwest::StatusCode::NOT_FOUND))
}
