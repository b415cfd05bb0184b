//! The retry policy of every role: which errors are transient, the delays, and the deadline.

use std::error::Error;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use reqwest::StatusCode;
use reqwest::header::{DATE, HeaderMap, RETRY_AFTER};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Backoff, RequestError};

/// Bounds what a server or a user can ask for, so that a deadline cannot overflow.
const MAX_WAIT: Duration = Duration::from_secs(86_400);

/// How long the user lets a download make no progress: a number of seconds, or a text such as `2min`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "String")]
pub struct NetworkTimeout(pub(crate) Duration);

impl FromStr for NetworkTimeout {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let timeout = text
            .parse()
            .map(Duration::from_secs)
            .or_else(|_| humantime::parse_duration(text));
        match timeout {
            Ok(timeout) if (Duration::from_secs(1)..=MAX_WAIT).contains(&timeout) => {
                Ok(Self(timeout))
            }
            _ => Err(format!(
                "invalid timeout {text:?}: expected 1 s to 24 h, such as \"60s\" or \"5min\""
            )),
        }
    }
}

impl TryFrom<toml::Value> for NetworkTimeout {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value {
            toml::Value::String(text) => text.parse(),
            other => other.to_string().parse(),
        }
    }
}

impl From<NetworkTimeout> for String {
    fn from(timeout: NetworkTimeout) -> Self {
        humantime::format_duration(timeout.0).to_string()
    }
}

/// An error of an idempotent request.
pub trait Retryable {
    /// Returns whether the same request may succeed soon.
    fn is_transient(&self) -> bool;

    /// Returns the least delay that the server asked for.
    fn get_retry_after(&self) -> Option<Duration> {
        None
    }
}

impl Retryable for StatusCode {
    fn is_transient(&self) -> bool {
        // The last ones are how Cloudflare reports an unreachable origin server.
        matches!(self.as_u16(), 408 | 429 | 500 | 502..=504 | 520..=524)
    }
}

impl Retryable for RequestError {
    fn is_transient(&self) -> bool {
        match self {
            Self::Transport(error) => !error.is_builder() && !is_tls_failure(error),
            Self::Status(error) => error.status.is_transient(),
            Self::TimedOut(_) | Self::SizeMismatch { .. } => true,
            Self::TooLarge { .. } | Self::Malformed(_) => false,
        }
    }

    fn get_retry_after(&self) -> Option<Duration> {
        match self {
            Self::Status(error) => error.retry_after,
            _ => None,
        }
    }
}

impl RequestError {
    /// Returns whether the failure is transient and has no status, as when a server is down.
    pub fn is_unanswered(&self) -> bool {
        self.is_transient() && self.get_status().is_none()
    }
}

/// Returns whether the handshake of a request was refused, as for an untrusted certificate.
fn is_tls_failure(error: &reqwest::Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| {
        // `io::Error::source` skips the error that it wraps.
        match cause.downcast_ref::<std::io::Error>() {
            Some(wrapper) => wrapper.get_ref().map(|inner| inner as &dyn Error),
            None => cause.source(),
        }
    });
    error.is_connect() && causes.any(|cause| cause.is::<rustls::Error>())
}

/// Reads the `Retry-After` header, in seconds or as a date.
pub fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let parse_date = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    let delay = match headers.get(RETRY_AFTER)?.to_str().ok()?.parse() {
        Ok(seconds) => Duration::from_secs(seconds),
        Err(_) => parse_date(RETRY_AFTER)?
            .duration_since(parse_date(DATE).unwrap_or_else(SystemTime::now))
            .unwrap_or_default(),
    };
    Some(delay.min(MAX_WAIT))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RetryPolicy {
    /// The bounds of the [`Backoff`].
    pub first_delay: Duration,
    pub max_delay: Duration,
    /// No attempt starts later than this after the first one, or after the latest progress.
    pub timeout: Duration,
}

impl RetryPolicy {
    /// For a server that is no node, such as a project's download site.
    pub const DOWNLOAD: Self = Self {
        first_delay: Duration::from_millis(250),
        max_delay: Duration::from_secs(8),
        timeout: Duration::from_secs(30),
    };

    /// Starts the timeout.
    pub fn start(self) -> Retry {
        Retry {
            policy: self,
            backoff: Backoff::new(self.first_delay, self.max_delay),
            started_at: Instant::now(),
        }
    }

    /// Repeats `attempt` while it fails transiently, and returns its last result.
    pub async fn run<T, E: Retryable, F: Future<Output = Result<T, E>>>(
        self,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T, E> {
        let mut retry = self.start();
        loop {
            match attempt().await {
                Ok(value) => return Ok(value),
                Err(error) => retry.wait(error).await?,
            }
        }
    }
}

/// The state of one operation under a [`RetryPolicy`].
#[derive(Debug)]
pub struct Retry {
    policy: RetryPolicy,
    backoff: Backoff,
    started_at: Instant,
}

impl Retry {
    /// Sleeps until the next attempt, or returns `error` if there is to be none.
    pub async fn wait<E: Retryable>(&mut self, error: E) -> Result<(), E> {
        let delay = self.get_next_delay(&error).ok_or(error)?;
        tokio::time::sleep(delay).await;
        Ok(())
    }

    /// Returns the delay before the attempt that follows `error`, if there is to be one.
    pub fn get_next_delay(&mut self, error: &impl Retryable) -> Option<Duration> {
        let min_delay = error.get_retry_after().unwrap_or_default();
        let remaining = self
            .policy
            .timeout
            .saturating_sub(self.started_at.elapsed());
        (error.is_transient() && min_delay < remaining)
            .then(|| remaining.min(min_delay + self.backoff.get_next_delay()))
    }

    /// Restarts the timeout and the backoff.
    pub fn record_progress(&mut self) {
        *self = self.policy.start();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HttpError;

    /// Returns the attempt count and the seconds until a request that always fails is given up.
    async fn measure_retries(status: u16, retry_after_seconds: Option<u64>) -> (usize, u64) {
        let error = HttpError {
            retry_after: retry_after_seconds.map(Duration::from_secs),
            ..HttpError::new(StatusCode::from_u16(status).unwrap(), "failure")
        };
        let started_at = Instant::now();
        let mut attempt_count = 0;
        let attempt = || {
            attempt_count += 1;
            std::future::ready(Err::<(), _>(RequestError::Status(error.clone())))
        };
        RetryPolicy::DOWNLOAD.run(attempt).await.unwrap_err();
        (attempt_count, started_at.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn only_transient_errors_are_retried_until_the_timeout() {
        assert_eq!(measure_retries(404, None).await, (1, 0));
        assert_eq!(measure_retries(501, None).await, (1, 0));
        let (attempt_count, seconds) = measure_retries(503, None).await;
        assert!((9..=13).contains(&attempt_count), "{attempt_count}");
        assert_eq!(seconds, 30);
    }

    #[tokio::test(start_paused = true)]
    async fn retry_after_delays_or_ends_the_retries() {
        assert_eq!(measure_retries(429, Some(20)).await, (2, 20));
        assert_eq!(measure_retries(429, Some(3600)).await, (1, 0));
    }

    #[test]
    fn retry_after_is_a_number_or_a_date() {
        for (text, expected) in [
            ("7", Some(7)),
            ("18446744073709551615", Some(86_400)),
            ("Sun, 06 Nov 1994 08:49:37 GMT", Some(37)),
            ("Sun, 06 Nov 1994 08:00:00 GMT", Some(0)),
            ("soon", None),
        ] {
            let headers = HeaderMap::from_iter([
                (RETRY_AFTER, text.parse().unwrap()),
                (DATE, "Sun, 06 Nov 1994 08:49:00 GMT".parse().unwrap()),
            ]);
            assert_eq!(
                parse_retry_after(&headers),
                expected.map(Duration::from_secs)
            );
        }
    }
}
