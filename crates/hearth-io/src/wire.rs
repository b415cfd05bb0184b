//! Borsh bodies and plain-text errors, for both ends of an HTTP request.

use std::cell::RefCell;
use std::fmt::Display;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::RequestBuilder;
use crate::http_url::{PLACEHOLDER, redact_url};
use crate::request::{get_redirect_target, redact_error};

const MAX_ERROR_BYTES: usize = 4096;
const MAX_PREALLOCATED_BYTES: usize = 1 << 20;

thread_local! {
    // Creating a context costs more than a message of a few kilobytes.
    static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(1).expect("1 is a valid level"));
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// Encodes `value` in memory.
///
/// # Panics
/// If `value` holds a NaN or a collection of 2^32 elements, which no decoded value does.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("value is representable in borsh")
}

/// Like [`encode`], as one zstd frame.
pub fn encode_compressed(value: &impl BorshSerialize) -> Vec<u8> {
    COMPRESSOR
        .with_borrow_mut(|compressor| compressor.compress(&encode(value)))
        .expect("compression in memory succeeds")
}

/// A handler's error: a status code with a plain-text message.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{message} (HTTP {})", status.as_u16())]
pub struct HttpError {
    pub status: StatusCode,
    pub message: String,
    /// The `Retry-After` header of a received response.
    pub retry_after: Option<Duration>,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self {
            status,
            message: format!("{message:#}"),
            retry_after: None,
        }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// The node works, but sheds this request. The client waits before it sends another.
    pub fn overloaded(message: impl Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (
            self.status,
            [(header::X_CONTENT_TYPE_OPTIONS, "nosniff")],
            self.message,
        )
            .into_response()
    }
}

/// Extractor and response for a borsh body. Requests obey axum's `DefaultBodyLimit`.
#[derive(Debug, Clone)]
pub struct Borsh<T>(pub T);

impl<S: Send + Sync, T: BorshDeserialize> FromRequest<S> for Borsh<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> Result<Self, HttpError> {
        let body = Bytes::from_request(request, state)
            .await
            .map_err(|rejection| HttpError::new(rejection.status(), rejection.body_text()))?;
        borsh::from_slice(&body)
            .map(Self)
            .map_err(|error| HttpError::bad_request(format!("malformed request body: {error}")))
    }
}

impl<T: BorshSerialize> IntoResponse for Borsh<T> {
    fn into_response(self) -> Response {
        encode(&self.0).into_response()
    }
}

/// Why a request produced no usable response.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The server may or may not have processed the request.
    #[error(transparent)]
    Transport(reqwest::Error),
    #[error(transparent)]
    Status(#[from] HttpError),
    /// The server may or may not have processed the request.
    #[error("no complete response within {0:.1?}")]
    TimedOut(Duration),
    #[error("response exceeds the limit of {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    /// A resumed download ended early, or its server sent another file.
    #[error("the server sent a file of {actual_bytes} bytes, but first announced {expected_bytes}")]
    SizeMismatch {
        expected_bytes: u64,
        actual_bytes: u64,
    },
    #[error("malformed response body")]
    Malformed(#[source] std::io::Error),
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        Self::Transport(redact_error(error))
    }
}

impl RequestError {
    pub fn get_status(&self) -> Option<StatusCode> {
        match self {
            Self::Status(error) => Some(error.status),
            _ => None,
        }
    }
}

/// Reads the body of `response`, stopping as soon as it exceeds `max_bytes`.
pub async fn read_body(
    response: reqwest::Response,
    max_bytes: usize,
) -> Result<Bytes, RequestError> {
    read_body_with_progress(response, max_bytes, |_| {}).await
}

/// [`read_body`], which passes the length of each chunk to `on_chunk`.
pub async fn read_body_with_progress(
    mut response: reqwest::Response,
    max_bytes: usize,
    mut on_chunk: impl FnMut(usize),
) -> Result<Bytes, RequestError> {
    let declared_bytes = response.content_length().unwrap_or(0);
    if declared_bytes > max_bytes as u64 {
        return Err(RequestError::TooLarge { max_bytes });
    }
    let mut body = Vec::with_capacity((declared_bytes as usize).min(MAX_PREALLOCATED_BYTES));
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(RequestError::TooLarge { max_bytes });
        }
        on_chunk(chunk.len());
        body.extend_from_slice(&chunk);
    }
    Ok(body.into())
}

/// Turns a status other than 2xx into [`RequestError::Status`] with the server's message.
pub async fn check_status(response: reqwest::Response) -> Result<reqwest::Response, RequestError> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let retry_after = crate::parse_retry_after(response.headers());
    let redirect = describe_redirect(&response);
    let is_page = response
        .headers()
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value.as_bytes().starts_with(b"text/html"));
    // A node sets that header. Another server may quote a query that holds a signature.
    let is_hidden = is_page
        || (response.url().query().is_some()
            && !response
                .headers()
                .contains_key(header::X_CONTENT_TYPE_OPTIONS));
    let query = response.url().query().unwrap_or_default().to_owned();
    let body = read_body(response, MAX_ERROR_BYTES)
        .await
        .unwrap_or_default();
    let mut text = String::from_utf8_lossy(&body).into_owned();
    // Some of those servers set the header too.
    for parameter in query.split('&').filter(|parameter| parameter.contains('=')) {
        text = text.replace(parameter, PLACEHOLDER);
    }
    let message = match redirect {
        Some(message) => message,
        None if is_hidden || text.trim().is_empty() => status
            .canonical_reason()
            .unwrap_or("request failed")
            .to_owned(),
        None => crate::hint::escape_control_characters(text.trim()),
    };
    Err(HttpError {
        status,
        message,
        retry_after,
    }
    .into())
}

/// Names the location of a redirect that was not followed.
pub fn describe_redirect(response: &reqwest::Response) -> Option<String> {
    let mut target = get_redirect_target(response)?;
    redact_url(&mut target);
    Some(format!("redirected to {target}"))
}

/// Sends `request` and returns the body of a successful response.
pub async fn fetch_bytes(request: RequestBuilder, max_bytes: usize) -> Result<Bytes, RequestError> {
    read_body(check_status(request.send().await?).await?, max_bytes).await
}

/// Sends `request` and decodes the body of a successful response. Use [`encode`] for the request body.
pub async fn fetch_borsh<T: BorshDeserialize>(
    request: RequestBuilder,
    max_bytes: usize,
) -> Result<T, RequestError> {
    borsh::from_slice(&fetch_bytes(request, max_bytes).await?).map_err(RequestError::Malformed)
}

/// Decodes a successful `response` with a body from [`encode_compressed`]. `max_bytes` limits both
/// of its forms. It fails once no chunk has arrived for `idle_timeout`.
pub async fn read_compressed<T: BorshDeserialize>(
    response: reqwest::Response,
    max_bytes: usize,
    idle_timeout: Duration,
) -> Result<T, RequestError> {
    let progress = tokio::sync::Notify::new();
    let read_frame = async {
        let response = check_status(response).await?;
        read_body_with_progress(response, max_bytes, |_| progress.notify_one()).await
    };
    let wait_for_stall = async {
        while tokio::time::timeout(idle_timeout, progress.notified())
            .await
            .is_ok()
        {}
    };
    let frame = tokio::select! {
        biased;
        frame = read_frame => frame?,
        () = wait_for_stall => return Err(RequestError::TimedOut(idle_timeout)),
    };
    // Decompression fails if the content exceeds `capacity`.
    let declared_size = zstd::zstd_safe::get_frame_content_size(&frame)
        .ok()
        .flatten();
    let capacity = declared_size.unwrap_or(0).min(max_bytes as u64) as usize;
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(&frame, capacity))
        .and_then(|body| borsh::from_slice(&body))
        .map_err(RequestError::Malformed)
}
