//! Sends one blob to one server, in the ranges that the server assigns.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hearth_blob::{FRAME_BYTES, get_blob_path};
use hearth_core::BlobRef;
use hearth_io::wire::{fetch_borsh, fetch_bytes};
use hearth_io::{Backoff, HttpClient, HttpError, RequestBuilder, RequestError, Retryable};
use parking_lot::Mutex;
use reqwest::{Method, StatusCode, header};
use tokio::time::Instant;

use super::content::EncodedBlob;
use super::link::{Link, Server};
use crate::Failure;
use crate::authorization::AUTHORIZATION_HEADER;
use crate::chunk::{CHUNK_HEADER, ChunkRequest, ChunkResponse, STREAM_COUNT};

/// Sending a stored file of this size costs less than first asking whether the server needs it.
const MAX_SINGLE_REQUEST_BYTES: u64 = 16 << 10;
const MAX_RESPONSE_BYTES: usize = 1024;
/// A server that fails or stalls is given the time that its part of the blob would take to send again
/// at this rate, up to the maximum.
const RESUME_BYTES_PER_SECOND: f64 = 2e6;
const MAX_RESUME_TIMEOUT: Duration = Duration::from_secs(45);
/// How often a queued upload tells the server that it still exists.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_KEEPALIVE_DELAY: Duration = Duration::from_millis(200);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// How far a stream may fall behind the minimum rate, besides the resume timeout.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: f64 = 1024.0;
/// Until the uploaders have sent this much, their shares are assumed to be equal.
const MIN_SHARE_SAMPLE_BYTES: u64 = 8 << 20;
/// A server that asks for this many copies of the file is discarding them.
const MAX_COPY_COUNT: u64 = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum SendError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("the server made too little progress")]
    Slow,
    #[error("the server assigned bytes {range:?} of a file of {stored_size} bytes")]
    InvalidRange { range: Range<u64>, stored_size: u64 },
}

impl Retryable for SendError {
    /// More errors are transient than for a read: a server with a full disk evicts blobs, and the next
    /// request corrects a damaged response.
    fn is_transient(&self) -> bool {
        match self {
            Self::Request(error) => error.get_status().is_none_or(|status| {
                status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS
            }),
            Self::Slow => true,
            Self::InvalidRange { .. } => false,
        }
    }

    fn get_retry_after(&self) -> Option<Duration> {
        match self {
            Self::Request(error) => error.get_retry_after(),
            _ => None,
        }
    }
}

impl From<SendError> for Failure {
    fn from(error: SendError) -> Self {
        match error {
            SendError::Slow => Self::Slow,
            other => Self::from_error(other),
        }
    }
}

/// One blob, ready to be sent to any server.
pub(super) struct Upload {
    pub(super) http: HttpClient,
    pub(super) blob: BlobRef,
    pub(super) authorization_header: String,
    pub(super) encoded: EncodedBlob,
}

#[derive(Default)]
struct Progress {
    last_response_at: Option<Instant>,
    /// The most that the server has reported to hold.
    verified_bytes: u64,
    /// What it held before this uploader's first byte.
    initial_verified_bytes: u64,
    sent_bytes: u64,
    /// This upload's part of [`Server::queued_bytes`].
    queued_bytes: u64,
    /// The last response with status 507, after which the server discards what it has received.
    storage_error: Option<HttpError>,
}

impl Progress {
    /// Returns the fraction of the remaining bytes that this uploader will send.
    fn estimate_share(&self, uploader_count: u32) -> f64 {
        match self.verified_bytes - self.initial_verified_bytes {
            ..MIN_SHARE_SAMPLE_BYTES => 1.0 / f64::from(uploader_count.max(1)),
            total_bytes => (self.sent_bytes as f64 / total_bytes as f64).min(1.0),
        }
    }

    fn get_resume_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.verified_bytes as f64 / RESUME_BYTES_PER_SECOND)
            .min(MAX_RESUME_TIMEOUT)
    }
}

/// Measures how far one stream is behind its minimum rate.
struct StallTimer {
    deficit: Duration,
    checked_at: Instant,
    /// The sum of the sent and the verified bytes at `checked_at`.
    byte_count: u64,
}

/// One attempt to make `server` store a blob.
pub(super) struct Sender<'a> {
    upload: &'a Upload,
    link: &'a Link,
    server: &'a Server,
    /// Whether a server that is far slower than the link fails the attempt.
    has_alternative: bool,
    pub(super) started_at: Instant,
    has_sent_request: AtomicBool,
    progress: Mutex<Progress>,
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        self.server
            .queued_bytes
            .fetch_sub(self.progress.get_mut().queued_bytes, Relaxed);
    }
}

impl<'a> Sender<'a> {
    pub(super) fn new(
        upload: &'a Upload,
        link: &'a Link,
        server: &'a Server,
        has_alternative: bool,
    ) -> Self {
        Self {
            upload,
            link,
            server,
            has_alternative,
            started_at: Instant::now(),
            has_sent_request: AtomicBool::new(false),
            progress: Mutex::default(),
        }
    }

    /// Records that the server has not answered in time, unless it has.
    pub(super) fn record_delay(&self) {
        if !self.has_response() {
            self.server.record_congestion();
        }
    }

    pub(super) fn has_response(&self) -> bool {
        self.progress.lock().last_response_at.is_some()
    }

    pub(super) fn get_verified_bytes(&self) -> u64 {
        self.progress.lock().verified_bytes
    }

    /// Returns the time that this uploader's share of the rest needs at this server's rate.
    pub(super) fn estimate_duration(&self) -> Duration {
        let queued_bytes = self.progress.lock().queued_bytes;
        self.server.estimate_duration(queued_bytes)
    }

    pub(super) async fn send_blob(&self) -> Result<(), SendError> {
        let stored_size = self.upload.encoded.encoding.stored_size;
        if stored_size <= MAX_SINGLE_REQUEST_BYTES {
            let _permit = self.server.single_request_permits.acquire().await;
            let request = self.create_request(Method::PUT, 0..stored_size);
            let send = |timeout| fetch_bytes(request.timeout(timeout), MAX_RESPONSE_BYTES);
            self.server.send_request(stored_size, send).await?;
            return Ok(());
        }
        const _: () = assert!(STREAM_COUNT == 2);
        let second_stream = async {
            // The first request creates the upload on the server.
            while !self.has_response() {
                tokio::time::sleep(FIRST_RETRY_DELAY).await;
            }
            self.run_stream(1).await
        };
        tokio::select! {
            result = self.run_stream(0) => result,
            result = second_stream, if self.upload.blob.size > FRAME_BYTES as u64 => result,
            result = self.send_keepalives() => result,
        }
    }

    fn create_request(&self, method: Method, range: Range<u64>) -> RequestBuilder {
        let url = format!("{}/{}", self.server.url, get_blob_path(self.upload.blob.id));
        self.upload
            .http
            .request(method, url)
            .header(AUTHORIZATION_HEADER, &self.upload.authorization_header)
            .header(header::CONTENT_LENGTH, range.end - range.start)
            .body(self.upload.encoded.create_body(range))
    }

    /// Announces the upload while its streams are queued. Returns if others complete it.
    async fn send_keepalives(&self) -> Result<(), SendError> {
        tokio::time::sleep(FIRST_KEEPALIVE_DELAY).await;
        loop {
            if !self.has_sent_request.load(Relaxed) && self.send_chunk(0, 0..0, 0).await?.is_none()
            {
                return Ok(());
            }
            self.has_sent_request.store(false, Relaxed);
            tokio::time::sleep(KEEPALIVE_INTERVAL).await;
        }
    }

    /// Returns when the blob is stored.
    async fn run_stream(&self, stream_index: u8) -> Result<(), SendError> {
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut timer = StallTimer {
            deficit: Duration::ZERO,
            checked_at: Instant::now(),
            byte_count: 0,
        };
        loop {
            let queued_at = Instant::now();
            let permit = self.server.acquire_stream(self.upload.blob.size).await;
            timer.checked_at += queued_at.elapsed();
            let mut range = 0..0;
            loop {
                let chunk_size = self.link.get_chunk_size(self.server);
                range.end = range.end.min(range.start + chunk_size);
                let Some(next_range) = self.send_chunk(stream_index, range, chunk_size).await?
                else {
                    return Ok(());
                };
                self.check_progress(&mut timer)?;
                if next_range.is_empty() {
                    break;
                }
                range = next_range;
                backoff.reset();
            }
            drop(permit);
            backoff.wait().await;
        }
    }

    /// Returns the stream's next range, or `None` if the blob is stored. The range is empty after a
    /// failure that is worth a retry.
    async fn send_chunk(
        &self,
        stream_index: u8,
        range: Range<u64>,
        next_chunk_bytes: u64,
    ) -> Result<Option<Range<u64>>, SendError> {
        let chunk = ChunkRequest {
            encoding: self.upload.encoded.encoding,
            stream_index,
            offset: range.start,
            next_chunk_bytes,
        };
        let chunk_size = range.end - range.start;
        let stored_size = chunk.encoding.stored_size;
        let request = self
            .create_request(Method::PATCH, range)
            .header(CHUNK_HEADER, chunk.to_header_value());
        self.has_sent_request.store(true, Relaxed);
        let send = |timeout| fetch_borsh(request.timeout(timeout), MAX_RESPONSE_BYTES);
        let response = self.server.send_request(chunk_size, send);
        match self
            .link
            .measure_request(self.server, chunk_size, response)
            .await
        {
            Ok(ChunkResponse::Stored) => Ok(None),
            Ok(ChunkResponse::Incomplete {
                assigned_range: range,
                ..
            }) if range.start.max(range.end) > stored_size => {
                Err(SendError::InvalidRange { range, stored_size })
            }
            Ok(ChunkResponse::Incomplete {
                assigned_range,
                remaining_bytes,
                uploader_count,
            }) => {
                self.record_response(chunk_size, remaining_bytes.min(stored_size), uploader_count);
                Ok(Some(assigned_range))
            }
            Err(error)
                if error.get_status() == Some(StatusCode::PAYLOAD_TOO_LARGE)
                    && self.server.limit_chunk_size(chunk_size) =>
            {
                Ok(Some(0..0))
            }
            Err(error) => self.check_resumable(error.into()).map(|()| Some(0..0)),
        }
    }

    fn record_response(&self, chunk_size: u64, remaining_bytes: u64, uploader_count: u32) {
        let mut progress = self.progress.lock();
        let verified_bytes = self.upload.encoded.encoding.stored_size - remaining_bytes;
        progress.last_response_at = Some(Instant::now());
        progress.verified_bytes = progress.verified_bytes.max(verified_bytes);
        if progress.sent_bytes == 0 {
            progress.initial_verified_bytes = progress.verified_bytes;
        }
        progress.sent_bytes += chunk_size;
        let queued_bytes =
            (remaining_bytes as f64 * progress.estimate_share(uploader_count)) as u64;
        let previous_bytes = std::mem::replace(&mut progress.queued_bytes, queued_bytes);
        self.server
            .queued_bytes
            .fetch_add(queued_bytes.wrapping_sub(previous_bytes), Relaxed);
    }

    /// Fails if the server stalls, discards what it gets, or is far slower than the link.
    fn check_progress(&self, timer: &mut StallTimer) -> Result<(), SendError> {
        let min_rate = if self.has_alternative {
            self.link
                .get_min_stream_rate(self.server, self.started_at)
                .max(MIN_BYTES_PER_SECOND)
        } else {
            MIN_BYTES_PER_SECOND
        };
        let progress = self.progress.lock();
        let byte_count = progress.sent_bytes + progress.verified_bytes;
        let credit = Duration::from_secs_f64((byte_count - timer.byte_count) as f64 / min_rate);
        *timer = StallTimer {
            deficit: (timer.deficit + timer.checked_at.elapsed()).saturating_sub(credit),
            checked_at: Instant::now(),
            byte_count,
        };
        if timer.deficit > STALL_TIMEOUT + progress.get_resume_timeout()
            || progress.sent_bytes > MAX_COPY_COUNT * self.upload.encoded.encoding.stored_size
        {
            let cause = progress.storage_error.clone().map(RequestError::Status);
            return Err(cause.map_or(SendError::Slow, SendError::Request));
        }
        Ok(())
    }

    /// Returns `error` unless waiting for this server costs less than starting over at another.
    fn check_resumable(&self, error: SendError) -> Result<(), SendError> {
        let mut progress = self.progress.lock();
        if let SendError::Request(RequestError::Status(response)) = &error
            && response.status == StatusCode::INSUFFICIENT_STORAGE
        {
            progress.storage_error = Some(response.clone());
        }
        let timeout = MAX_RETRY_DELAY + progress.get_resume_timeout();
        if matches!(error, SendError::Request(RequestError::Transport(_))) {
            self.server.record_failure();
        }
        match progress.last_response_at {
            Some(time) if error.is_transient() && time.elapsed() < timeout => Ok(()),
            _ => Err(error),
        }
    }
}
