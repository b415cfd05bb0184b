//! Byte ranges of evidence files, from a local directory or from any web server.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use fs_err::os::unix::fs::FileExt;
use futures::{StreamExt, TryStreamExt};
use hearth_io::wire::check_status;
use hearth_io::{CancellationToken, HttpClient, HttpUrl, Redirects, RequestBuilder, RequestError};
use hearth_verify::MAX_BUNDLE_BYTES;
use parking_lot::Mutex;
use reqwest::{StatusCode, header};
use tokio::sync::Semaphore;

use crate::ReadError;
use crate::layout::{FileName, MAX_HEAD_BYTES};
use crate::rate::Sample;

/// Ranges that are at most this far apart are read as one.
const MAX_GAP_BYTES: u64 = 2048;
/// Ranges are not coalesced beyond this length, so that large reads still run in parallel.
const MAX_COALESCED_BYTES: u64 = 1 << 20;
/// A response up to this size is read whatever other sources send.
const MAX_UNCHARGED_BYTES: usize = 16 << 20;
/// More than the bundle of 5,000 actions, so that few valid responses are decoded twice.
const PREFIX_CHECK_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_REQUESTS: usize = 64;
/// How far into a file a client reads from a server that ignores the `Range` header.
const MAX_UNRANGED_OFFSET: u64 = 4 << 20;

pub(crate) type FileRange = (FileName, Range<u64>);

/// Blocking access to the files of one evidence directory.
pub(crate) trait FileSource: Send + Sync {
    fn read_head(&self) -> Result<Bytes, ReadError>;

    /// Returns exactly the bytes of each range. Ranges of one file are adjacent in `ranges`.
    fn read_ranges(&self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError>;

    /// Whether nearby ranges are read as one, with the bytes between them.
    fn coalesces_ranges(&self) -> bool {
        true
    }
}

/// Merges nearby `ranges` into few reads. Returns the reads, and for each range the index of the
/// read that contains it.
pub(crate) fn coalesce_ranges(ranges: &[FileRange]) -> (Vec<FileRange>, Vec<usize>) {
    let mut order: Vec<usize> = (0..ranges.len()).collect();
    order.sort_unstable_by_key(|&index| (ranges[index].0, ranges[index].1.start));
    let mut reads = Vec::<FileRange>::new();
    let mut read_indexes = vec![0; ranges.len()];
    for index in order {
        let (file, range) = &ranges[index];
        match reads.last_mut() {
            Some((last_file, last))
                if last_file == file
                    && range.start <= last.end.saturating_add(MAX_GAP_BYTES)
                    && range.end - last.start <= MAX_COALESCED_BYTES =>
            {
                last.end = last.end.max(range.end);
            }
            _ => reads.push((*file, range.clone())),
        }
        read_indexes[index] = reads.len() - 1;
    }
    (reads, read_indexes)
}

pub(crate) struct DirectoryFiles(pub(crate) PathBuf);

impl FileSource for DirectoryFiles {
    fn read_head(&self) -> Result<Bytes, ReadError> {
        let path = self.0.join(FileName::Head.to_string());
        Ok(hearth_io::fs::read_limited(&path, MAX_HEAD_BYTES as u64)?.into())
    }

    fn read_ranges(&self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError> {
        let total_bytes: u64 = ranges
            .iter()
            .map(|(_, range)| range.end - range.start)
            .sum();
        let mut buffer = BytesMut::zeroed(total_bytes as usize);
        let mut contents = Vec::with_capacity(ranges.len());
        for file_ranges in ranges.chunk_by(|left, right| left.0 == right.0) {
            let file = fs_err::File::open(self.0.join(file_ranges[0].0.to_string()))?;
            for (_, range) in file_ranges {
                let mut bytes = buffer.split_to((range.end - range.start) as usize);
                file.read_exact_at(&mut bytes, range.start)?;
                contents.push(bytes.freeze());
            }
        }
        Ok(contents)
    }
}

/// Counts the bytes that a source has sent, so that another task can tell whether it stalls.
#[derive(Debug, Clone)]
pub(crate) struct ByteCounter(Arc<Mutex<Sample>>, BufferBudget);

/// The bytes beyond [`MAX_UNCHARGED_BYTES`] that concurrent responses may hold together.
#[derive(Debug, Clone)]
pub(crate) struct BufferBudget(Arc<Semaphore>);

impl Default for BufferBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_BUNDLE_BYTES)))
    }
}

impl BufferBudget {
    pub(crate) fn create_counter(&self) -> ByteCounter {
        ByteCounter(Arc::default(), self.clone())
    }
}

impl ByteCounter {
    pub(crate) fn get_sample(&self) -> Sample {
        *self.0.lock()
    }

    pub(crate) fn mark_responsive(&self) {
        self.0.lock().is_responsive = true;
    }

    /// Reads the body of a successful response, up to and including the chunk that reaches
    /// `max_bytes`. If `needs_more` refuses the first [`PREFIX_CHECK_BYTES`], it stops there.
    pub(crate) async fn read_response(
        &self,
        request: RequestBuilder,
        max_bytes: impl FnOnce(StatusCode) -> usize,
        needs_more: fn(&[u8]) -> bool,
    ) -> Result<(StatusCode, Bytes), RequestError> {
        let request = request.redirects(Redirects::SameOrigin);
        let mut response = check_status(request.send().await?).await?;
        let max_bytes = max_bytes(response.status());
        let declared_size = response.content_length().unwrap_or(0).min(max_bytes as u64);
        self.0.lock().declared_byte_count += declared_size;
        let mut body = Vec::new();
        let mut permits = Vec::new();
        while body.len() < max_bytes
            && let Some(chunk) = response.chunk().await?
        {
            self.0.lock().byte_count += chunk.len() as u64;
            if body.len() > MAX_UNCHARGED_BYTES {
                let permit = self.1.0.try_acquire_many(chunk.len() as u32);
                permits.push(permit.map_err(|_| RequestError::TooLarge {
                    max_bytes: body.len(),
                })?);
            }
            let was_checked = body.len() >= PREFIX_CHECK_BYTES;
            body.extend_from_slice(&chunk);
            if !was_checked && body.len() >= PREFIX_CHECK_BYTES && !needs_more(&body) {
                break;
            }
        }
        self.0.lock().response_count += 1;
        Ok((response.status(), body.into()))
    }
}

/// Use it from a blocking thread only.
pub(crate) struct HttpFiles {
    pub(crate) http: HttpClient,
    /// The URL of the evidence directory.
    pub(crate) url: HttpUrl,
    pub(crate) runtime: tokio::runtime::Handle,
    pub(crate) received_bytes: ByteCounter,
    /// Ends the blocking thread once nobody awaits its result.
    pub(crate) cancellation: CancellationToken,
}

impl HttpFiles {
    fn block_on<T>(
        &self,
        future: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, ReadError> {
        let result = self
            .runtime
            .block_on(self.cancellation.run_until_cancelled(future));
        result.unwrap_or(Err(ReadError::TimedOut))
    }

    async fn fetch_range(&self, (file, range): &FileRange) -> Result<Bytes, ReadError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let header_value = format!("bytes={}-{}", range.start, range.end - 1);
        let request = self
            .http
            .get(self.url.join(&file.to_string()))
            .header(header::RANGE, header_value);
        let length = (range.end - range.start) as usize;
        let get_max_bytes = |status| match status {
            // One more than is needed, so that the end of the body is read and the connection kept.
            StatusCode::PARTIAL_CONTENT => length + 1,
            _ if range.start <= MAX_UNRANGED_OFFSET => range.end as usize,
            _ => 0,
        };
        match self
            .received_bytes
            .read_response(request, get_max_bytes, |_| true)
            .await?
        {
            (StatusCode::PARTIAL_CONTENT, body) if body.len() == length => Ok(body),
            (StatusCode::OK, body) if body.len() as u64 >= range.end => Ok(Bytes::copy_from_slice(
                &body[range.start as usize..range.end as usize],
            )),
            _ => Err(ReadError::corrupt(format!(
                "{file} is truncated, or the server does not support range requests"
            ))),
        }
    }
}

impl FileSource for HttpFiles {
    fn read_head(&self) -> Result<Bytes, ReadError> {
        let request = self
            .http
            .get(self.url.join(&FileName::Head.to_string()))
            .header(header::CACHE_CONTROL, "no-cache");
        self.block_on(async {
            Ok(self
                .received_bytes
                .read_response(request, |_| MAX_HEAD_BYTES, |_| true)
                .await?
                .1)
        })
    }

    fn read_ranges(&self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError> {
        let requests = futures::stream::iter(ranges).map(|range| self.fetch_range(range));
        self.block_on(requests.buffered(MAX_CONCURRENT_REQUESTS).try_collect())
    }
}
