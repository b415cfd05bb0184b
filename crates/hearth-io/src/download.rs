//! Downloads one file from a server that is no node, with retries that resume it.

use std::time::Duration;

use bytes::{Buf, Bytes};
use reqwest::header::{self, HeaderValue};
use reqwest::{Response, StatusCode};

use crate::wire::check_status;
use crate::{HttpClient, HttpUrl, Redirects, RequestError, Retry, RetryPolicy, Retryable};

/// The body of a `GET`, which follows redirects to any host. The caller checks its hash or signature.
#[derive(Debug)]
pub struct Download {
    http: HttpClient,
    url: HttpUrl,
    policy: RetryPolicy,
    has_fallback: bool,
    response: Option<Response>,
    /// The bytes that the caller has received.
    offset: u64,
    /// The bytes at the start of `response` that the caller has received before.
    skip_count: u64,
    /// The file's size, from the response that had its first byte.
    total_bytes: Option<u64>,
}

impl Download {
    /// Retries under [`RetryPolicy::DOWNLOAD`], with the network timeout of `http` if it has one. Once the
    /// retries have failed, that origin gets none from `http` until it serves bytes again.
    pub fn new(http: &HttpClient, url: &HttpUrl) -> Self {
        let policy = RetryPolicy::DOWNLOAD;
        Self {
            http: http.clone(),
            url: url.clone(),
            policy: RetryPolicy {
                timeout: http.get_network_timeout().unwrap_or(policy.timeout),
                ..policy
            },
            has_fallback: false,
            response: None,
            offset: 0,
            skip_count: 0,
            total_bytes: None,
        }
    }

    /// Sets how long failures are retried without progress.
    #[must_use]
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.policy.timeout = timeout;
        self
    }

    /// With `has_fallback`, an unanswered first request is not retried. The caller tries its other
    /// sources, and then a new `Download`.
    #[must_use]
    pub fn with_fallback(mut self, has_fallback: bool) -> Self {
        self.has_fallback = has_fallback;
        self
    }

    /// Returns the next bytes, or `None` at the end. No byte is returned twice.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, RequestError> {
        // The timeout starts at the first failure, which a stall may have delayed.
        let mut retry: Option<Retry> = None;
        loop {
            let is_connecting = self.response.is_none();
            let result = self.try_read_chunk().await;
            let failed_origins = self.http.get_failed_origins();
            let error = match result {
                Ok(chunk) => {
                    if is_connecting {
                        failed_origins.lock().remove(&self.url.get_origin());
                    }
                    return Ok(chunk);
                }
                Err(error) => error,
            };
            self.response = None;
            let origin = self.url.get_origin();
            let is_first_attempt = self.offset == 0 && retry.is_none();
            if is_first_attempt
                && (self.has_fallback && error.is_unanswered()
                    || failed_origins.lock().contains(&origin))
            {
                return Err(error);
            }
            let retry = retry.get_or_insert_with(|| self.policy.start());
            if let Err(error) = retry.wait(error).await {
                if error.is_transient() {
                    failed_origins.lock().insert(origin);
                }
                return Err(error);
            }
        }
    }

    /// Returns the rest of the body, unless it exceeds `max_bytes`.
    pub async fn read_to_end(mut self, max_bytes: usize) -> Result<Vec<u8>, RequestError> {
        let mut body = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            if body.len() + chunk.len() > max_bytes {
                return Err(RequestError::TooLarge { max_bytes });
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    async fn try_read_chunk(&mut self) -> Result<Option<Bytes>, RequestError> {
        let response = match self.response.take() {
            Some(response) => response,
            None => self.send_request().await?,
        };
        let response = self.response.insert(response);
        while let Some(mut chunk) = response.chunk().await? {
            let skipped_count = self.skip_count.min(chunk.len() as u64);
            self.skip_count -= skipped_count;
            chunk.advance(skipped_count as usize);
            if !chunk.is_empty() {
                self.offset += chunk.len() as u64;
                return Ok(Some(chunk));
            }
        }
        // A server may send less than the requested range.
        self.check_size(self.offset - self.skip_count)?;
        Ok(None)
    }

    fn check_size(&self, actual_bytes: u64) -> Result<(), RequestError> {
        match self.total_bytes {
            Some(expected_bytes) if expected_bytes != actual_bytes => {
                Err(RequestError::SizeMismatch {
                    expected_bytes,
                    actual_bytes,
                })
            }
            _ => Ok(()),
        }
    }

    async fn send_request(&mut self) -> Result<Response, RequestError> {
        let create_request = || self.http.get(&self.url).redirects(Redirects::Any);
        let mut request = create_request();
        // A range that starts at the file's end would be refused.
        let start = self.offset.saturating_sub(1);
        if start > 0 {
            request = request.header(header::RANGE, format!("bytes={start}-"));
        }
        let mut response = request.send().await?;
        if start > 0 && response.status() == StatusCode::RANGE_NOT_SATISFIABLE {
            response = create_request().send().await?;
        }
        let response = check_status(response).await?;
        self.skip_count = self.offset;
        if response.status() == StatusCode::PARTIAL_CONTENT {
            let expected = format!("bytes {start}-");
            let has_start = |range: &HeaderValue| range.as_bytes().starts_with(expected.as_bytes());
            let range = response.headers().get(header::CONTENT_RANGE);
            if !range.is_some_and(has_start) {
                let message = format!("Content-Range is {range:?}, expected offset {start}");
                return Err(RequestError::Malformed(std::io::Error::other(message)));
            }
            self.skip_count -= start;
        } else if self.offset == 0 {
            self.total_bytes = response.content_length();
        } else if let Some(actual_bytes) = response.content_length() {
            // It may be a maintenance page.
            self.check_size(actual_bytes)?;
        }
        Ok(response)
    }
}
