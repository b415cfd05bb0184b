//! The messages of a chunked upload: `PATCH` on a blob's path.
//!
//! The server assigns byte ranges of the stored file, and the uploader sends them in chunks. All
//! state is on the server, so an upload resumes after any failure of the uploader or its link, and
//! several uploaders of one blob each send a different part of it.

use axum::http::HeaderMap;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_io::HttpError;

/// Holds a [`ChunkRequest`] in hexadecimal.
pub(crate) const CHUNK_HEADER: &str = "hearth-chunk";
/// The concurrent request sequences of one uploader. The second one keeps the link busy while the
/// first waits for its response.
pub(crate) const STREAM_COUNT: usize = 2;
/// The most bytes in one chunk, and in one assigned range of frames.
pub(crate) const MAX_CHUNK_BYTES: u64 = 16 << 20;

/// Identifies one stored form of a blob. Uploaders share an upload if their stored forms are equal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Encoding {
    /// The BLAKE3 hash of the stored file's header.
    pub header_hash: [u8; 32],
    pub stored_size: u64,
}

/// Describes the request body, which may be empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    pub encoding: Encoding,
    /// 0 or 1.
    pub stream_index: u8,
    /// The body's offset in the stored file. A body that does not start at the stream's assigned
    /// offset is discarded.
    pub offset: u64,
    /// The size of the next chunk. With 0 the server assigns no new range, and only notes that the
    /// upload is queued.
    pub next_chunk_bytes: u64,
}

impl ChunkRequest {
    pub fn from_headers(headers: &HeaderMap) -> Result<Self, HttpError> {
        headers
            .get(CHUNK_HEADER)
            .and_then(|value| borsh::from_slice::<Self>(&hex::decode(value).ok()?).ok())
            .filter(|request| usize::from(request.stream_index) < STREAM_COUNT)
            .ok_or_else(|| {
                HttpError::bad_request(format!("the {CHUNK_HEADER} header is missing or malformed"))
            })
    }

    pub fn to_header_value(&self) -> String {
        hex::encode(hearth_io::wire::encode(self))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChunkResponse {
    Stored,
    Incomplete {
        /// What this stream sends next. It is empty while other streams send the rest.
        assigned_range: std::ops::Range<u64>,
        /// The stored bytes that the server has not received yet.
        remaining_bytes: u64,
        uploader_count: u32,
    },
}
