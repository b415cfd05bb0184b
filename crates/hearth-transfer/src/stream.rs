//! The bytes of one response or file, read under a minimum rate.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hearth_blob::{FRAME_BYTES, FrameBuffer, get_blob_path, get_max_stored_size};
use hearth_core::BlobRef;
use hearth_io::wire::describe_redirect;
use hearth_io::{HttpUrl, Redirects, RequestBuilder, SourceLocation, parse_retry_after};
use parking_lot::Mutex;
use reqwest::{Response, StatusCode, header};
use tokio::time::Instant;

use crate::buffering::wait_for_body;
use crate::cache_order::PLACEMENT_HEADER;
use crate::delta::DeltaRequest;
use crate::fetcher::Engine;
use crate::progress::ByteCounts;
use crate::ranking::SourceState;
use crate::server::SIZE_HEADER;
use crate::{Failure, run_blocking};

/// A request that stays below this rate uses up its stall timeout.
pub(crate) const MIN_BYTES_PER_SECOND: f64 = 2048.0;

/// What a request needs from the transfer that makes it.
#[derive(Clone)]
pub(crate) struct RequestContext {
    pub(crate) engine: Arc<Engine>,
    /// The counts when any request of the transfer last received bytes, verified or not.
    pub(crate) latest_chunk: Arc<Mutex<ByteCounts>>,
    pub(crate) stall_timeout: Duration,
}

impl RequestContext {
    pub(crate) fn new(engine: Arc<Engine>) -> Self {
        Self {
            stall_timeout: engine.options.stall_timeout,
            engine,
            latest_chunk: Arc::default(),
        }
    }

    pub(crate) fn read_byte_counts(&self) -> ByteCounts {
        let transfer_bytes = self.latest_chunk.lock().transfer_bytes;
        ByteCounts {
            time: Instant::now(),
            transfer_bytes,
            total_bytes: self.engine.received_bytes.load(Relaxed),
        }
    }

    pub(crate) fn record_chunk(&self, size: u64) {
        self.engine.unreported_bytes.fetch_add(size, Relaxed);
        let mut counts = self.latest_chunk.lock();
        *counts = ByteCounts {
            time: Instant::now(),
            transfer_bytes: counts.transfer_bytes + size,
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
            request = request
                .header(PLACEMENT_HEADER, &options.placements)
                .header(reqwest::header::AUTHORIZATION, &options.authorization);
        }
        let started_at = Instant::now();
        let response = tokio::time::timeout(self.stall_timeout, request.send())
            .await
            .map_err(|_| Failure::Slow)?
            .map_err(Failure::from_error)?;
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            if let Some(delay) = parse_retry_after(response.headers()) {
                source.pause_requests(delay);
            }
            return Err(Failure::Busy);
        }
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
    /// The offset of the next byte to read, in the stored file.
    pub(crate) offset: u64,
    /// False if the body is the whole file, whatever range was requested.
    pub(crate) is_partial: bool,
    /// Whether the body has deltas instead of stored frames.
    pub(crate) has_deltas: bool,
    /// How long the source may still send nothing. Received bytes extend it.
    stall_allowance: Duration,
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
        self.reset_stall_allowance();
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
            stall_allowance: context.stall_timeout,
            context,
            body,
            pending: Bytes::new(),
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
    pub(crate) fn reset_stall_allowance(&mut self) {
        self.stall_allowance = self.context.stall_timeout;
    }

    pub(crate) async fn read_exact(&mut self, size: usize) -> Result<Bytes, Failure> {
        self.offset += size as u64;
        if self.pending.is_empty() && size > 0 {
            self.receive_chunk(size).await?;
        }
        if self.pending.len() >= size {
            return Ok(self.pending.split_to(size));
        }
        let mut buffer = FrameBuffer::with_capacity(size);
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
            self.receive_chunk(size - buffer.len()).await?;
        }
    }

    /// Discards the bytes before `offset`, which only a server that ignores ranges sends. They do
    /// not count as progress, so a server that honors ranges can overtake this one.
    pub(crate) async fn skip_to(&mut self, offset: u64) -> Result<(), Failure> {
        if self.offset < offset {
            let progress = std::mem::take(&mut self.context.latest_chunk);
            while self.offset < offset {
                let size = (offset - self.offset).min(FRAME_BYTES as u64);
                self.read_exact(size as usize).await?;
            }
            self.context.latest_chunk = progress;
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
        let started_at = Instant::now();
        let chunk = tokio::time::timeout(self.stall_allowance, self.body.read_chunk(missing_size));
        self.pending = chunk.await.map_err(|_| Failure::Slow)??;
        let size = self.pending.len() as u64;
        let min_rate = self
            .context
            .engine
            .cache_request
            .as_ref()
            .map_or(MIN_BYTES_PER_SECOND, |options| {
                options.get_min_bytes_per_second()
            });
        let credit = Duration::from_secs_f64(size as f64 / min_rate);
        self.stall_allowance = (self.stall_allowance.saturating_sub(started_at.elapsed()) + credit)
            .min(self.context.stall_timeout);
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
