//! The bytes of one response or file, read under a minimum rate.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hearth_blob::{FRAME_BYTES, FrameBuffer, get_blob_path, get_max_stored_size};
use hearth_core::BlobRef;
use hearth_io::wire::describe_redirect;
use hearth_io::{
    HttpUrl, ProgressMonitor, Redirects, RequestBuilder, SourceLocation, parse_retry_after,
};
use parking_lot::Mutex;
use reqwest::{Response, StatusCode, header};
use tokio::time::Instant;

use crate::buffering::wait_for_body;
use crate::cache_order::PLACEMENT_HEADER;
use crate::congestion::{BACKGROUND_PRIORITY, FILL_PRIORITY, PRIORITY_HEADER, PacketTimer};
use crate::delta::DeltaRequest;
use crate::fetcher::Engine;
use crate::progress::ByteCounts;
use crate::ranking::SourceState;
use crate::server::SIZE_HEADER;
use crate::{CACHE_DECLINE_DURATION, Failure, run_blocking};

/// A request that stays below this rate uses up its stall timeout.
pub(crate) const MIN_BYTES_PER_SECOND: f64 = 2048.0;
/// A timeout is waited for in this many steps. A step counts for no more than its nominal length, so a
/// process that was not scheduled for a while does not blame its sources.
const TIMEOUT_STEP_COUNT: u32 = 4;
/// How often a request whose timeout has expired checks whether the mirrors are still congested.
const CONGESTION_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What all requests of one transfer have received, verified or not.
#[derive(Default)]
pub(crate) struct Activity {
    pub(crate) latest_chunk: ByteCounts,
    pub(crate) packet_timer: PacketTimer,
}

/// What a request needs from the transfer that makes it.
#[derive(Clone)]
pub(crate) struct RequestContext {
    pub(crate) engine: Arc<Engine>,
    /// The blob of the transfer, or the first one of a batch.
    pub(crate) blob: BlobRef,
    pub(crate) activity: Arc<Mutex<Activity>>,
    pub(crate) stall_timeout: Duration,
    /// Whether timeouts are suspended while the mirrors are congested.
    pub(crate) tolerates_congestion: bool,
}

impl RequestContext {
    pub(crate) fn new(engine: Arc<Engine>, blob: BlobRef) -> Self {
        Self {
            stall_timeout: engine.options.stall_timeout,
            engine,
            blob,
            activity: Arc::default(),
            tolerates_congestion: false,
        }
    }

    /// Returns the context of one request to `source`.
    pub(crate) fn with_source(&self, source: &SourceState) -> Self {
        Self {
            tolerates_congestion: self.engine.options.is_background && source.is_mirror(),
            ..self.clone()
        }
    }

    pub(crate) fn get_packet_time(&self) -> Duration {
        self.activity.lock().packet_timer.get_packet_time()
    }

    pub(crate) fn add_priority(&self, request: RequestBuilder) -> RequestBuilder {
        let options = &self.engine.options;
        if !options.is_background {
            request
        } else if options.prefers_upload_target {
            request.header(PRIORITY_HEADER, FILL_PRIORITY)
        } else {
            request.header(PRIORITY_HEADER, BACKGROUND_PRIORITY)
        }
    }

    /// Returns the output of `wait`, and the part of `timeout` that it used.
    pub(crate) async fn apply_timeout<T>(
        &self,
        timeout: Duration,
        wait: impl Future<Output = T>,
    ) -> Result<(T, Duration), Failure> {
        let mut wait = pin!(wait);
        let started_at = Instant::now();
        let step = timeout / TIMEOUT_STEP_COUNT;
        for step_count in 1..=TIMEOUT_STEP_COUNT {
            if let Ok(output) = tokio::time::timeout(step, &mut wait).await {
                return Ok((output, started_at.elapsed().min(step * step_count)));
            }
        }
        while self.tolerates_congestion && self.are_mirrors_congested() {
            if let Ok(output) = tokio::time::timeout(CONGESTION_CHECK_INTERVAL, &mut wait).await {
                return Ok((output, timeout));
            }
        }
        Err(Failure::Slow)
    }

    pub(crate) fn read_byte_counts(&self) -> ByteCounts {
        let transfer_bytes = self.activity.lock().latest_chunk.transfer_bytes;
        ByteCounts {
            time: Instant::now(),
            transfer_bytes,
            total_bytes: self.engine.received_bytes.load(Relaxed),
        }
    }

    pub(crate) fn record_chunk(&self, size: u64) {
        self.engine.unreported_bytes.fetch_add(size, Relaxed);
        let mut activity = self.activity.lock();
        activity.packet_timer.record_chunk(size);
        activity.latest_chunk = ByteCounts {
            time: Instant::now(),
            transfer_bytes: activity.latest_chunk.transfer_bytes + size,
            total_bytes: self.engine.received_bytes.fetch_add(size, Relaxed) + size,
        };
    }

    pub(crate) fn create_blob_request(&self, blob: BlobRef, url: &HttpUrl) -> RequestBuilder {
        self.engine
            .http
            .get(url)
            .redirects(Redirects::SameOrigin)
            .header(SIZE_HEADER, blob.size)
            .headers(self.engine.get_blob_headers(blob))
    }

    /// Waits for the head of the response.
    pub(crate) async fn send(
        &self,
        source: &SourceState,
        mut request: RequestBuilder,
    ) -> Result<Response, Failure> {
        if let Some(options) = &self.engine.cache_request {
            request = options
                .kind
                .add_headers(request)
                .header(PLACEMENT_HEADER, &options.placements)
                .header(reqwest::header::AUTHORIZATION, &options.authorization);
        }
        let started_at = Instant::now();
        let send = self.add_priority(request).send();
        let (response, _) = self.apply_timeout(self.stall_timeout, send).await?;
        let response = response.map_err(Failure::from_error)?;
        if self.engine.cache_request.is_some()
            && response.status() == StatusCode::TOO_MANY_REQUESTS
            && parse_retry_after(response.headers()) >= Some(CACHE_DECLINE_DURATION)
        {
            return Err(Failure::Declined);
        }
        source.check_overload(&response)?;
        if response.status() != StatusCode::ACCEPTED && !response.status().is_server_error() {
            self.engine.record_latency(source, started_at.elapsed());
        }
        Ok(response)
    }
}

enum Body {
    Http(Response),
    File {
        file: Arc<std::fs::File>,
        range: Range<u64>,
    },
}

pub(crate) struct ByteStream {
    context: RequestContext,
    body: Body,
    /// Received bytes that have not been read yet.
    pending: Bytes,
    /// The start of the result of a read that has failed.
    pub(crate) unfinished: Bytes,
    /// The offset of the next byte to read, in the stored file.
    pub(crate) offset: u64,
    /// False if the body is the whole file, whatever range was requested.
    pub(crate) is_partial: bool,
    /// Whether the body has deltas instead of stored frames.
    pub(crate) has_deltas: bool,
    monitor: ProgressMonitor,
}

impl ByteStream {
    /// Requests `range` of a stored blob, or all of it, as deltas if `delta` is set and the source has them.
    pub(crate) async fn open(
        context: RequestContext,
        source: &SourceState,
        blob: BlobRef,
        range: Option<Range<u64>>,
        delta: Option<DeltaRequest>,
    ) -> Result<Self, Failure> {
        match source.get_location() {
            SourceLocation::Http(url) => {
                let url = url.join(&get_blob_path(blob.id));
                let open =
                    |context| Self::send_request(context, source, blob, &url, range.clone(), delta);
                wait_for_body(context, source, blob, &url, open).await
            }
            SourceLocation::Invalid(_) => Err(Failure::Unavailable("no request was sent".into())),
            SourceLocation::Directory(root) => {
                let path = root.join(get_blob_path(blob.id));
                let open_file = run_blocking(move || {
                    let file = fs_err::File::open(path)?;
                    io::Result::Ok((file.metadata()?.len(), Arc::new(file.into_file())))
                });
                let opened = tokio::time::timeout(context.stall_timeout, open_file);
                let (size, file) = match opened.await.map_err(|_| Failure::Slow)? {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Failure::Missing),
                    result => result.map_err(Failure::from_error),
                }?;
                check_size(size, get_max_stored_size(blob.size))?;
                let is_partial = range.is_some();
                let range = range.unwrap_or(0..size);
                let offset = range.start;
                Ok(Self {
                    offset,
                    ..Self::new(context, Body::File { file, range }, is_partial)
                })
            }
        }
    }

    async fn send_request(
        context: RequestContext,
        source: &SourceState,
        blob: BlobRef,
        url: &HttpUrl,
        range: Option<Range<u64>>,
        delta: Option<DeltaRequest>,
    ) -> Result<Self, Failure> {
        let mut request = context.create_blob_request(blob, url);
        let range_text = range
            .as_ref()
            .map(|range| format!("bytes={}-{}", range.start, range.end - 1));
        if let Some(text) = &range_text {
            request = request.header(header::RANGE, text);
        }
        if let Some(delta) = delta {
            request = delta.add_headers(request, range_text.as_deref());
        }
        let response = context.send(source, request).await?;
        let mut stream = if delta.is_some() && response.status() == StatusCode::IM_USED {
            Self {
                has_deltas: true,
                ..Self::new(context, Body::Http(response), range.is_some())
            }
        } else {
            Self::from_response(context, response, get_max_stored_size(blob.size))?
        };
        if stream.is_partial {
            stream.offset = range.map_or(0, |range| range.start);
        }
        Ok(stream)
    }

    /// Waits for the first bytes of the body, and applies `stall_timeout` to the rest.
    pub(crate) async fn wait_for_start(mut self, stall_timeout: Duration) -> Result<Self, Failure> {
        self.receive_optional_chunk(0).await?;
        self.context.stall_timeout = stall_timeout;
        self.restart_stall_timeout();
        Ok(self)
    }

    /// Reads the body of `response`, which may have up to `max_size` bytes.
    pub(crate) fn from_response(
        context: RequestContext,
        response: Response,
        max_size: u64,
    ) -> Result<Self, Failure> {
        let status = response.status();
        match status {
            StatusCode::OK | StatusCode::PARTIAL_CONTENT => {}
            StatusCode::NOT_FOUND | StatusCode::GONE => return Err(Failure::Missing),
            StatusCode::ACCEPTED => return Err(Failure::Pending),
            StatusCode::RANGE_NOT_SATISFIABLE => {
                return Err(Failure::Corrupt(format!(
                    "its file is shorter than its header states (HTTP {status})"
                )));
            }
            _ => {
                let cause =
                    describe_redirect(&response).unwrap_or_else(|| format!("HTTP {status}"));
                return Err(Failure::Unavailable(cause));
            }
        }
        check_size(response.content_length().unwrap_or(0), max_size)?;
        let is_partial = status == StatusCode::PARTIAL_CONTENT;
        Ok(Self::new(context, Body::Http(response), is_partial))
    }

    fn new(context: RequestContext, body: Body, is_partial: bool) -> Self {
        Self {
            monitor: ProgressMonitor::new(context.stall_timeout),
            context,
            body,
            pending: Bytes::new(),
            unfinished: Bytes::new(),
            offset: 0,
            is_partial,
            has_deltas: false,
        }
    }

    pub(crate) fn get_header(&self, name: &str) -> Option<&str> {
        match &self.body {
            Body::Http(response) => response.headers().get(name)?.to_str().ok(),
            Body::File { .. } => None,
        }
    }

    /// Restarts the stall timeout. A delta of a few bytes is as much progress as its whole frame.
    pub(crate) fn restart_stall_timeout(&mut self) {
        self.monitor = ProgressMonitor::new(self.context.stall_timeout);
    }

    pub(crate) async fn read_exact(&mut self, size: usize) -> Result<Bytes, Failure> {
        self.read_remainder(&[], size).await
    }

    /// Returns `size` bytes: `prefix`, which is no longer, and then those of the stream.
    pub(crate) async fn read_remainder(
        &mut self,
        prefix: &[u8],
        size: usize,
    ) -> Result<Bytes, Failure> {
        self.offset += (size - prefix.len()) as u64;
        if prefix.is_empty() {
            if self.pending.is_empty() && size > 0 {
                self.receive_chunk(size).await?;
            }
            if self.pending.len() >= size {
                return Ok(self.pending.split_to(size));
            }
        }
        let mut buffer = FrameBuffer::with_capacity(size);
        buffer.extend_from_slice(prefix);
        loop {
            let part_size = self.pending.len().min(size - buffer.len());
            buffer.extend_from_slice(&self.pending[..part_size]);
            self.pending.advance(part_size);
            if self.pending.is_empty() {
                // The connection can reuse its read buffer only when no slice of it is left.
                self.pending = Bytes::new();
            }
            if buffer.len() == size {
                return Ok(Bytes::from_owner(buffer));
            }
            if let Err(failure) = self.receive_chunk(size - buffer.len()).await {
                self.unfinished = Bytes::from_owner(buffer);
                return Err(failure);
            }
        }
    }

    /// Discards the bytes before `offset`, which only a server that ignores ranges sends. They do
    /// not count as progress, so a server that honors ranges can overtake this one.
    pub(crate) async fn skip_to(&mut self, offset: u64) -> Result<(), Failure> {
        if self.offset < offset {
            let progress = std::mem::take(&mut self.context.activity);
            while self.offset < offset {
                let size = (offset - self.offset).min(FRAME_BYTES as u64);
                self.read_exact(size as usize).await?;
            }
            self.context.activity = progress;
        }
        Ok(())
    }

    /// Replaces the empty `pending` with at least one byte.
    async fn receive_chunk(&mut self, missing_size: usize) -> Result<(), Failure> {
        self.receive_optional_chunk(missing_size).await?;
        if self.pending.is_empty() {
            return Err(Failure::Corrupt(format!(
                "the data ends at offset {}, expected at least {} bytes",
                self.offset - missing_size as u64,
                self.offset
            )));
        }
        Ok(())
    }

    /// As [`Self::receive_chunk`], but leaves `pending` empty at the end of the body.
    async fn receive_optional_chunk(&mut self, missing_size: usize) -> Result<(), Failure> {
        let read = self.body.read_chunk(missing_size);
        let (chunk, elapsed) = self
            .context
            .apply_timeout(self.monitor.get_timeout(), read)
            .await?;
        self.pending = chunk?;
        let size = self.pending.len() as u64;
        let min_rate = self
            .context
            .engine
            .cache_request
            .as_ref()
            .map_or(MIN_BYTES_PER_SECOND, |options| {
                options.get_min_bytes_per_second()
            });
        self.monitor
            .record_progress(self.pending.len(), elapsed, min_rate);
        self.context.record_chunk(size);
        Ok(())
    }
}

impl Body {
    /// Returns no bytes at the end of the body.
    async fn read_chunk(&mut self, missing_size: usize) -> Result<Bytes, Failure> {
        match self {
            Self::Http(response) => {
                let chunk = response.chunk().await.map_err(Failure::from_error)?;
                Ok(chunk.unwrap_or_default())
            }
            Self::File { file, range } => {
                let file = file.clone();
                let offset = range.start;
                let remaining_size = range.end.saturating_sub(offset);
                let size = match remaining_size {
                    size if size <= FRAME_BYTES as u64 => size as usize,
                    _ => missing_size,
                };
                let read = run_blocking(move || {
                    let mut buffer = FrameBuffer::with_capacity(size);
                    buffer.resize(size, 0);
                    let read_size = file.read_at(&mut buffer, offset)?;
                    buffer.truncate(read_size);
                    io::Result::Ok(Bytes::from_owner(buffer))
                });
                let chunk = read.await.map_err(Failure::from_error)?;
                range.start += chunk.len() as u64;
                Ok(chunk)
            }
        }
    }
}

fn check_size(size: u64, max_size: u64) -> Result<(), Failure> {
    if size > max_size {
        let reason = format!("its {size} bytes exceed the maximum of {max_size}");
        return Err(Failure::Corrupt(reason));
    }
    Ok(())
}
