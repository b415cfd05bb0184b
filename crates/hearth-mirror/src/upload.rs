//! Accepts outputs and failure logs from builders, within each operator's limits.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use futures::StreamExt;
use hearth_blob::{MAX_BLOB_BYTES, get_max_stored_size};
use hearth_core::{BlobId, BlobRef, OperatorId};
use hearth_fetch::UploadAuthorization;
use hearth_fetch::server::{BlobPath, receive_blob};
use hearth_io::HttpError;
use tokio::time::Instant;

use crate::Mirror;

const MAX_DISCARDED_BYTES: usize = 1 << 20;
const MAX_UPLOADS_PER_OPERATOR: usize = 256;
/// An operator's sustained rate of NAR bytes, which bounds the CPU time that it can take.
const NAR_BYTES_PER_SECOND: f64 = 200e6;
const RATE_BURST: Duration = Duration::from_secs(60);

#[derive(Default)]
struct OperatorUploads {
    active: HashSet<BlobId>,
    /// When the token bucket will be full again, if no further upload is admitted.
    refilled_at: Option<Instant>,
}

/// The uploads in progress.
#[derive(Default)]
pub(crate) struct Uploads {
    operators: HashMap<OperatorId, OperatorUploads>,
    /// The number of uploads of each blob.
    upload_counts: HashMap<BlobId, usize>,
}

impl Uploads {
    fn begin_upload(&mut self, operator: OperatorId, blob: BlobRef) -> Result<(), HttpError> {
        let (uploads, now) = (self.operators.entry(operator).or_default(), Instant::now());
        let refilled_at = uploads.refilled_at.unwrap_or(now).max(now);
        let refuse = |reason: String| Err(HttpError::new(StatusCode::TOO_MANY_REQUESTS, reason));
        if uploads.active.contains(&blob.id) {
            return refuse("the operator is already uploading this blob".into());
        } else if uploads.active.len() >= MAX_UPLOADS_PER_OPERATOR {
            return refuse(format!(
                "the operator has {MAX_UPLOADS_PER_OPERATOR} uploads in progress"
            ));
        } else if refilled_at > now + RATE_BURST {
            return refuse(format!(
                "the operator exceeds {NAR_BYTES_PER_SECOND} bytes per second"
            ));
        }
        let cost = Duration::from_secs_f64(blob.size as f64 / NAR_BYTES_PER_SECOND);
        uploads.refilled_at = Some(refilled_at + cost);
        uploads.active.insert(blob.id);
        *self.upload_counts.entry(blob.id).or_default() += 1;
        Ok(())
    }

    fn end_upload(&mut self, operator: OperatorId, id: BlobId) {
        self.operators
            .entry(operator)
            .or_default()
            .active
            .remove(&id);
        if let Some(count @ 2..) = self.upload_counts.remove(&id) {
            self.upload_counts.insert(id, count - 1);
        }
    }
}

pub(crate) async fn put_blob(
    State(mirror): State<Arc<Mirror>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    body: Body,
) -> Result<(), HttpError> {
    // Anyone may learn that a blob is present, so this needs no signature check.
    if mirror
        .run_blocking(move |mirror| mirror.store.is_stored(id))
        .await
    {
        // Reading a short body keeps the connection usable.
        let _ = axum::body::to_bytes(body, MAX_DISCARDED_BYTES).await;
        return Ok(());
    }
    // A task of its own, so that a disconnect cannot separate storing from accounting.
    let task = tokio::spawn(async move {
        let result = mirror.accept_upload(id, &headers, body).await;
        match result {
            Ok(()) => mirror.metrics.upload_count.inc(),
            Err(_) => mirror.metrics.refused_upload_count.inc(),
        };
        result
    });
    task.await.map_err(HttpError::internal)?
}

impl Mirror {
    async fn accept_upload(
        self: &Arc<Self>,
        id: BlobId,
        headers: &HeaderMap,
        body: Body,
    ) -> Result<(), HttpError> {
        let authorization = UploadAuthorization::from_headers(headers, &self.network, id)?;
        if !matches!(authorization, UploadAuthorization::Record(_)) {
            return Err(HttpError::forbidden(
                "a mirror accepts uploads only with a signed record",
            ));
        }
        let operator = self.wait_for_operator(authorization.get_signer()).await?;
        let blob = authorization.get_blob();
        let stored_size = (body.size_hint().exact()).ok_or_else(|| {
            HttpError::new(StatusCode::LENGTH_REQUIRED, "Content-Length is required")
        })?;
        if blob.size > MAX_BLOB_BYTES || stored_size > get_max_stored_size(blob.size) {
            let message = format!(
                "{stored_size} stored bytes for a NAR of {} exceed the limit",
                blob.size
            );
            return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        self.uploads.lock().begin_upload(operator, blob)?;
        let result = self.receive_upload(operator, blob, stored_size, body).await;
        self.uploads.lock().end_upload(operator, id);
        result
    }

    async fn receive_upload(
        self: &Arc<Self>,
        operator: OperatorId,
        blob: BlobRef,
        stored_size: u64,
        body: Body,
    ) -> Result<(), HttpError> {
        let reserve = move |mirror: &Self| mirror.store.reserve_upload(operator, blob, stored_size);
        let eviction = self
            .run_blocking(reserve)
            .await
            .map_err(HttpError::unavailable)?;
        let stream = body
            .into_data_stream()
            .take_until(eviction.clone().cancelled_owned());
        let result = receive_blob(&self.store.directory, blob, Body::from_stream(stream)).await;
        let is_inserted = result.is_ok();
        let finish = move |mirror: &Self| {
            mirror.store.release_upload(operator, blob.id)?;
            if is_inserted {
                mirror.record_insertion(blob, Some(operator))
            } else {
                Ok(())
            }
        };
        self.run_blocking(finish)
            .await
            .map_err(HttpError::unavailable)?;
        if result.is_err() && eviction.is_cancelled() {
            let message = "the upload exceeds the operator's share of the space for unbound blobs";
            return Err(HttpError::new(StatusCode::INSUFFICIENT_STORAGE, message));
        }
        result
    }

    pub(crate) fn is_receiving(&self, id: BlobId) -> bool {
        self.uploads.lock().upload_counts.contains_key(&id)
    }
}
