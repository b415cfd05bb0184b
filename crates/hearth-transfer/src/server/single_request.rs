//! Stores a blob that is uploaded in a single request: `PUT` on its path.

use std::io::ErrorKind;

use axum::body::Body;
use axum::http::StatusCode;
use bytes::Bytes;
use futures::TryStreamExt;
use hearth_blob::{
    BlobDirectory, BlobError, FRAME_BYTES, MAX_BLOB_BYTES, PendingBlob, get_max_stored_size,
};
use hearth_core::BlobRef;
use hearth_io::HttpError;

use crate::chunk::MAX_CHUNK_BYTES;
use crate::tasks::Workload;

/// Each chunk may pin a whole read buffer, however short it is.
const MAX_CHUNK_COUNT: usize = 16;

/// Verifies `body` as the stored form of `blob` while it arrives, and inserts it. The caller has
/// authorized the upload. The body's size is bounded by `blob.size`, and memory use by one frame.
pub async fn receive_blob(
    directory: &BlobDirectory,
    blob: BlobRef,
    body: Body,
) -> Result<(), HttpError> {
    let mut stream = body.into_data_stream();
    let mut pending: Option<PendingBlob> = None;
    loop {
        // Chunks are buffered, so that a small blob takes one handoff to a blocking thread.
        let mut chunks = Vec::<Bytes>::new();
        let mut size = 0;
        let mut is_complete = false;
        while size < FRAME_BYTES && chunks.len() < MAX_CHUNK_COUNT && !is_complete {
            let chunk = stream.try_next().await.map_err(HttpError::bad_request)?;
            size += chunk.as_ref().map_or(0, Bytes::len);
            is_complete = chunk.is_none();
            chunks.extend(chunk);
        }
        let directory = directory.clone();
        let write = move || {
            let mut pending = pending.map_or_else(|| directory.begin_insert(blob), Ok)?;
            chunks.iter().try_for_each(|chunk| pending.push(chunk))?;
            if is_complete {
                pending.commit().map(|()| None)
            } else {
                Ok(Some(pending))
            }
        };
        pending = Workload::Disk
            .run(write)
            .await
            .map_err(convert_upload_error)?;
        if is_complete {
            return Ok(());
        }
    }
}

/// Reads the body of an upload that is not needed, up to the size of a chunk. That keeps the
/// connection usable.
pub async fn discard_body(body: Body) {
    let mut stream = body.into_data_stream();
    let mut size = 0;
    while size <= MAX_CHUNK_BYTES
        && let Ok(Some(bytes)) = stream.try_next().await
    {
        size += bytes.len() as u64;
    }
}

/// Refuses a `stored_size` that no valid stored form of `blob` has.
pub fn check_stored_size(blob: BlobRef, stored_size: u64) -> Result<(), HttpError> {
    let nar_size = blob.size;
    let max_size = get_max_stored_size(blob.size);
    let message = if nar_size > MAX_BLOB_BYTES {
        format!("blob size {nar_size} exceeds the limit of {MAX_BLOB_BYTES}")
    } else if stored_size > max_size {
        format!("stored size {stored_size} exceeds the limit of {max_size} for a NAR of {nar_size}")
    } else {
        return Ok(());
    };
    Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message))
}

/// Returns the response to an upload that failed with `error`.
pub fn convert_upload_error(error: BlobError) -> HttpError {
    let BlobError::Io(error) = error else {
        return HttpError::bad_request(error);
    };
    tracing::warn!(%error, "cannot store an upload");
    let status = match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StatusCode::INSUFFICIENT_STORAGE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    HttpError::new(status, format!("cannot store the blob: {}", error.kind()))
}
