//! One request of an [`HttpClient`], and the redirects that it follows.

use std::time::Duration;

use axum::http;
use reqwest::header::{self, HeaderMap, HeaderName, HeaderValue};
use reqwest::{Body, Method, Request, Response, StatusCode};
use url::Url;

use crate::http_url::redact_url;
use crate::{HttpClient, HttpUrl};

const MAX_REDIRECT_COUNT: usize = 10;

/// An [`HttpUrl`], or the text of a node's URL and a route.
pub trait RequestUrl {
    fn get_text(&self) -> &str;
}

impl RequestUrl for HttpUrl {
    fn get_text(&self) -> &str {
        self.expose_secrets()
    }
}

impl RequestUrl for str {
    fn get_text(&self) -> &str {
        self
    }
}

impl RequestUrl for String {
    fn get_text(&self) -> &str {
        self
    }
}

impl<T: RequestUrl + ?Sized> RequestUrl for &T {
    fn get_text(&self) -> &str {
        T::get_text(self)
    }
}

/// Which redirects a request follows. Any other is returned as its response.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Redirects {
    /// The default.
    None,
    /// For reads from a source. It is not trusted, and must not steer requests to other hosts.
    SameOrigin,
    /// For a URL that a user chose. Credentials stay within their origin.
    Any,
}

/// As [`reqwest::RequestBuilder`].
#[must_use]
pub struct RequestBuilder {
    client: HttpClient,
    builder: reqwest::RequestBuilder,
    redirects: Redirects,
}

impl RequestBuilder {
    pub(crate) fn new(client: HttpClient, builder: reqwest::RequestBuilder) -> Self {
        Self {
            client,
            builder,
            redirects: Redirects::None,
        }
    }

    pub fn header<K, V>(mut self, name: K, value: V) -> Self
    where
        HeaderName: TryFrom<K, Error: Into<http::Error>>,
        HeaderValue: TryFrom<V, Error: Into<http::Error>>,
    {
        self.builder = self.builder.header(name, value);
        self
    }

    pub fn headers(mut self, headers: HeaderMap) -> Self {
        self.builder = self.builder.headers(headers);
        self
    }

    pub fn body(mut self, body: impl Into<Body>) -> Self {
        self.builder = self.builder.body(body);
        self
    }

    /// Limits the time until the end of the response body.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.builder = self.builder.timeout(timeout);
        self
    }

    pub fn redirects(self, redirects: Redirects) -> Self {
        Self { redirects, ..self }
    }

    /// Waits for the head of the response. An error has no credentials and no query.
    pub async fn send(self) -> reqwest::Result<Response> {
        // Boxed, so that the futures of callers do not carry the size of the requests.
        Box::pin(self.follow_redirects())
            .await
            .map_err(redact_error)
    }

    async fn follow_redirects(self) -> reqwest::Result<Response> {
        let mut request = self.builder.build()?;
        if self.redirects != Redirects::None {
            for _ in 0..MAX_REDIRECT_COUNT {
                let Some(copy) = request.try_clone() else {
                    break;
                };
                let response = self.client.execute(copy).await?;
                match get_redirect_target(&response) {
                    Some(target)
                        if self.redirects == Redirects::Any
                            || target.origin() == request.url().origin() =>
                    {
                        redirect_request(&mut request, response.status(), target);
                        // Only a connection whose response has been read is reused.
                        drop(crate::wire::check_status(response).await);
                    }
                    _ => return Ok(response),
                }
            }
        }
        self.client.execute(request).await
    }
}

/// Returns the HTTP or HTTPS URL to which `response` redirects, without credentials.
pub(crate) fn get_redirect_target(response: &Response) -> Option<Url> {
    if !matches!(response.status().as_u16(), 301..=303 | 307 | 308) {
        return None;
    }
    let location = response.headers().get(header::LOCATION)?;
    let text = std::str::from_utf8(location.as_bytes()).ok()?;
    let mut target = response.url().join(text).ok()?;
    target.set_username("").ok()?;
    target.set_password(None).ok()?;
    matches!(target.scheme(), "http" | "https").then_some(target)
}

fn redirect_request(request: &mut Request, status: StatusCode, target: Url) {
    if target.origin() != request.url().origin() {
        request.headers_mut().remove(header::AUTHORIZATION);
    }
    if status == StatusCode::SEE_OTHER && request.method() != Method::HEAD {
        *request.method_mut() = Method::GET;
        *request.body_mut() = None;
    }
    *request.url_mut() = target;
}

pub(crate) fn redact_error(mut error: reqwest::Error) -> reqwest::Error {
    if let Some(url) = error.url_mut() {
        redact_url(url);
    }
    error
}
