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
            result = self
                .fetch_from(self.urls[index].clone(), channel, query)
                .await;
            // A scheduler also answers 404 for a release that it has not read yet.
            if let (Some(package), Err(StatusError::Unavailable { url, source })) =
                (&query.package, &result)
                && source.get_status() == Some(reqwest::StatusCode::NOT_FOUND)
            {
                let (url, release_query) = (
                    url.clone(),
                    ReleaseQuery {
                        package: None,
                        ..query.clone()
                    },
                );
                if self
                    .fetch_from(url.clone(), channel, &release_query)
                    .await
                    .is_ok()
                {
                    return self.fetch_from(url, channel, query).await.map_err(
                        |error| match error {
                            StatusError::Unavailable { source, .. }
                                if source.get_status() == Some(reqwest::StatusCode::NOT_FOUND) =>
                            {
                                StatusError::UnknownPackage(package.clone())
                            }
                            other => other,
                        },
                    );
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
        url: String,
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
        match hearth_io::wire::fetch_bytes(request.timeout(REQUEST_TIMEOUT), MAX_STATUS_BYTES).await
        {
            Ok(body) => serde_json::from_slice(&body)
                .map_err(|source| StatusError::InvalidReport { url, source }),
            Err(source) => Err(StatusError::Unavailable { url, source }),
        }
    }
}
