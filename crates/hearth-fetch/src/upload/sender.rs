//! Sends one blob to one server, in the ranges that the server assigns.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use hearth_api::Backoff;
use hearth_blob::{FRAME_BYTES, get_blob_path};
use hearth_core::BlobRef;
use hearth_io::RequestError;
use hearth_io::wire::{fetch_borsh, fetch_bytes};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, header};
use tokio::time::Instant;

use super::content::EncodedBlob;
use super::link::{Link, Server};
use crate::Failure;
use crate::authorization::AUTHORIZATION_HEADER;
use crate::chunk::{CHUNK_HEADER, ChunkRequest, ChunkResponse, STREAM_COUNT};

/// Sending a stored file of this size costs less than first asking whether the server needs it.
const MAX_SINGLE_REQUEST_BYTES: u64 = 16 << 10;
/// For one chunk, which flow control sizes to take a fraction of a second.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1024;
/// For how long after its last response a server that holds part of the blob is tried again.
const RESUME_TIMEOUT: Duration = Duration::from_secs(15);
/// The rate that converts what a server holds into the time that is worth waiting for it.
const RESUME_BYTES_PER_SECOND: f64 = 1e6;
/// For how long a server may assign nothing while the blob makes no progress. It covers the sync of
/// a large file.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a queued upload tells the server that it still exists.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_KEEPALIVE_DELAY: Duration = Duration::from_millis(200);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// For how long a server must be far slower than another before the upload leaves it.
const SLOW_SERVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A server that asks for this many copies of the file is discarding them.
const MAX_COPY_COUNT: u64 = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum SendError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("the server made too little progress")]
    Slow,
    #[error("it assigned bytes {range:?} of a file of {stored_size} bytes")]
    InvalidRange { range: Range<u64>, stored_size: u64 },
}

impl SendError {
    /// Returns whether the same request may succeed soon.
    pub(super) fn is_transient(&self) -> bool {
        matches!(self, Self::Request(error)
            if error.get_status().is_none_or(|status| status.is_server_error()))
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
    pub(super) http: reqwest::Client,
    pub(super) blob: BlobRef,
    pub(super) authorization_header: String,
    pub(super) encoded: EncodedBlob,
}

#[derive(Default)]
struct Progress {
    last_response_at: Option<Instant>,
    /// The first of the consecutive responses that assigned nothing and showed no progress.
    stalled_since: Option<Instant>,
    slow_since: Option<Instant>,
    /// The most that the server has reported to hold.
    verified_bytes: u64,
    sent_bytes: u64,
    /// This upload's part of [`Server::queued_bytes`].
    queued_bytes: u64,
}

/// One attempt to make `server` store a blob.
pub(super) struct Sender<'a> {
    upload: &'a Upload,
    link: &'a Link,
    server: &'a Server,
    /// Whether a server that is far slower than the link fails the attempt.
    has_alternative: bool,
    has_sent_request: AtomicBool,
    progress: Mutex<Progress>,
}

impl Drop for Sender<'_> {
    fn drop(&mut self) {
        (self.server.queued_bytes).fetch_sub(self.progress.get_mut().queued_bytes, Relaxed);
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
            has_sent_request: AtomicBool::new(false),
            progress: Mutex::default(),
        }
    }

    pub(super) fn has_response(&self) -> bool {
        self.progress.lock().last_response_at.is_some()
    }

    pub(super) fn get_verified_bytes(&self) -> u64 {
        self.progress.lock().verified_bytes
    }

    pub(super) async fn send_blob(&self) -> Result<(), SendError> {
        let stored_size = self.upload.encoded.encoding.stored_size;
        if stored_size <= MAX_SINGLE_REQUEST_BYTES {
            let request = self.create_request(Method::PUT, 0..stored_size);
            return Ok(fetch_bytes(request, MAX_RESPONSE_BYTES).await.map(drop)?);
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
        (self.upload.http.request(method, url))
            .header(AUTHORIZATION_HEADER, &self.upload.authorization_header)
            .header(header::CONTENT_LENGTH, range.end - range.start)
            .body(self.upload.encoded.create_body(range))
            .timeout(REQUEST_TIMEOUT)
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
        loop {
            let permit = self.server.acquire_stream(self.upload.blob.size).await;
            let mut range = 0..0;
            loop {
                let chunk_size = self.link.get_chunk_size(self.server);
                range.end = range.end.min(range.start + chunk_size);
                match self.send_chunk(stream_index, range, chunk_size).await? {
                    None => return Ok(()),
                    Some(next_range) if next_range.is_empty() => break,
                    Some(next_range) => range = next_range,
                }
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
        let (chunk_size, stored_size) = (range.end - range.start, chunk.encoding.stored_size);
        let request = (self.create_request(Method::PATCH, range))
            .header(CHUNK_HEADER, chunk.to_header_value());
        self.has_sent_request.store(true, Relaxed);
        let response = fetch_borsh(request, MAX_RESPONSE_BYTES);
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
                let remaining_bytes = remaining_bytes.min(stored_size);
                self.set_queued_bytes(remaining_bytes / u64::from(uploader_count.max(1)));
                let is_idle = assigned_range.is_empty() && next_chunk_bytes > 0;
                self.check_progress(chunk_size, stored_size - remaining_bytes, is_idle)?;
                Ok(Some(assigned_range))
            }
            Err(error) => self.check_resumable(error.into()).map(|()| Some(0..0)),
        }
    }

    fn set_queued_bytes(&self, queued_bytes: u64) {
        let previous_bytes =
            std::mem::replace(&mut self.progress.lock().queued_bytes, queued_bytes);
        (self.server.queued_bytes).fetch_add(queued_bytes.wrapping_sub(previous_bytes), Relaxed);
    }

    /// Fails if the server stalls, discards what it gets, or is far slower than the link.
    fn check_progress(
        &self,
        chunk_size: u64,
        verified_bytes: u64,
        is_idle: bool,
    ) -> Result<(), SendError> {
        let (progress, now) = (&mut *self.progress.lock(), Instant::now());
        let get_duration = |since: &mut Option<Instant>, condition: bool| {
            *since = condition.then(|| since.unwrap_or(now));
            now - since.unwrap_or(now)
        };
        let is_stalled = is_idle && verified_bytes <= progress.verified_bytes;
        progress.last_response_at = Some(now);
        progress.verified_bytes = progress.verified_bytes.max(verified_bytes);
        progress.sent_bytes += chunk_size;
        let is_slow = self.has_alternative && !is_idle && self.link.is_slow(self.server);
        if get_duration(&mut progress.stalled_since, is_stalled) > STALL_TIMEOUT
            || get_duration(&mut progress.slow_since, is_slow) > SLOW_SERVER_TIMEOUT
            || progress.sent_bytes > MAX_COPY_COUNT * self.upload.encoded.encoding.stored_size
        {
            return Err(SendError::Slow);
        }
        Ok(())
    }

    /// Returns `error` unless waiting for this server costs less than starting over at another.
    fn check_resumable(&self, error: SendError) -> Result<(), SendError> {
        let progress = self.progress.lock();
        let saved_seconds = progress.verified_bytes as f64 / RESUME_BYTES_PER_SECOND;
        let timeout = RESUME_TIMEOUT.min(MAX_RETRY_DELAY + Duration::from_secs_f64(saved_seconds));
        if matches!(error, SendError::Request(RequestError::Transport(_))) {
            self.server.record_failure();
        }
        match progress.last_response_at {
            Some(time) if error.is_transient() && time.elapsed() < timeout => Ok(()),
            _ => Err(error),
        }
    }
}
