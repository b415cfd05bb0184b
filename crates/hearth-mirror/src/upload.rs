//! Accepts outputs and failure logs from builders, within each operator's limits.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{Extensions, HeaderMap, StatusCode};
use axum::routing::{MethodRouter, put};
use futures::StreamExt;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use hearth_blob::{BlobDirectory, FRAME_BYTES};
use hearth_core::{BlobId, BlobRef, OperatorId};
use hearth_io::{Borsh, CancellationToken, HttpError};
use hearth_transfer::server::{
    BlobPath, BlobReceiver, ChunkedUpload, ClientLimit, Direction, RequestGuard, check_stored_size,
    convert_upload_error, discard_body, receive_blob,
};
use hearth_transfer::{ChunkRequest, ChunkResponse, UploadAuthorization, run_disk_step};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Mirror;
use crate::refused_operators::RefusedOperators;
use crate::store::Insertion;

const MAX_UPLOADS_PER_OPERATOR: usize = 256;
/// The NAR bytes that one token of the rate limit stands for.
const TOKEN_BYTES: u64 = 1_000;
/// An operator's sustained rate, which bounds the CPU time that it can take.
const TOKENS_PER_SECOND: NonZeroU32 = NonZeroU32::new(200_000).unwrap();
/// One minute at that rate. A larger blob needs a full bucket.
const MAX_TOKEN_COUNT: NonZeroU32 = NonZeroU32::new(60 * TOKENS_PER_SECOND.get()).unwrap();
/// A body up to this size is read into memory first, so its upload needs no reservation.
const MAX_BUFFERED_BODY_BYTES: u64 = 16 << 10;
const QUOTA_ERROR_SUFFIX: &str = "bytes exceed the operator's share of the space for unbound blobs";
/// When an unfinished upload checks whether the blob arrived just before it began. A later arrival
/// cancels it, so an idle upload takes no further step (journal/upload-overload.md).
const REDUNDANCY_CHECK_DELAY: Duration = Duration::from_secs(2);
/// On a full link, an upload of a needed blob starts up to this multiple of the limit of clients.
const NEEDED_LIMIT_FACTOR: usize = 4;

struct OperatorUploads {
    active_ids: HashSet<BlobId>,
    rate_limiter: DefaultDirectRateLimiter,
}

/// The uploads in progress. Each is charged to the operator that began it.
pub(crate) struct Uploads {
    operators: Mutex<HashMap<OperatorId, OperatorUploads>>,
    pub(crate) receiver: BlobReceiver,
    client_limit: ClientLimit,
    refused_operators: Mutex<RefusedOperators>,
}

impl Uploads {
    pub(crate) fn new(directory: BlobDirectory) -> Self {
        Self {
            operators: Mutex::default(),
            receiver: BlobReceiver::with_saved_uploads(directory),
            client_limit: ClientLimit::new(Direction::Upload),
            refused_operators: Mutex::default(),
        }
    }

    fn admit_upload(&self, operator: OperatorId, blob: BlobRef) -> Result<(), HttpError> {
        let mut operators = self.operators.lock();
        let uploads = operators
            .entry(operator)
            .or_insert_with(|| OperatorUploads {
                active_ids: HashSet::new(),
                rate_limiter: RateLimiter::direct(
                    Quota::per_second(TOKENS_PER_SECOND).allow_burst(MAX_TOKEN_COUNT),
                ),
            });
        let token_count = u32::try_from(blob.size / TOKEN_BYTES).unwrap_or(u32::MAX);
        let token_count = NonZeroU32::MIN
            .saturating_add(token_count)
            .min(MAX_TOKEN_COUNT);
        let reason = if uploads.active_ids.contains(&blob.id) {
            format!("is already uploading blob {}", blob.id)
        } else if uploads.active_ids.len() >= MAX_UPLOADS_PER_OPERATOR {
            format!("has {MAX_UPLOADS_PER_OPERATOR} uploads in progress")
        } else if uploads.rate_limiter.check_n(token_count) != Ok(Ok(())) {
            let rate = u64::from(TOKENS_PER_SECOND.get()) * TOKEN_BYTES;
            format!("exceeds {rate} bytes per second")
        } else {
            uploads.active_ids.insert(blob.id);
            return Ok(());
        };
        let message = format!("operator {} {reason}", operator.0);
        Err(HttpError::new(StatusCode::TOO_MANY_REQUESTS, message))
    }

    fn remove_upload(&self, operator: OperatorId, id: BlobId) {
        if let Some(uploads) = self.operators.lock().get_mut(&operator) {
            uploads.active_ids.remove(&id);
        }
    }
}

pub(crate) fn create_upload_route() -> MethodRouter<Arc<Mirror>> {
    put(put_blob).patch(patch_blob)
}

/// Receives a whole blob.
async fn put_blob(
    State(mirror): State<Arc<Mirror>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    mut body: Body,
) -> Result<(), HttpError> {
    if body
        .size_hint()
        .exact()
        .is_some_and(|size| size <= MAX_BUFFERED_BODY_BYTES)
    {
        let stored = axum::body::to_bytes(body, MAX_BUFFERED_BODY_BYTES as usize).await;
        let stored = stored.map_err(HttpError::bad_request)?;
        body = Body::from(stored.clone());
        let mirror = mirror.clone();
        let headers = headers.clone();
        let store_upload = move || {
            mirror
                .store_small_upload(id, &headers, &stored)
                .inspect_err(|_| _ = mirror.metrics.refused_upload_count.inc())
        };
        if run_disk_step(store_upload).await? {
            return Ok(());
        }
    }
    run_to_completion(mirror, async move |mirror| {
        let Some((operator, blob)) = mirror.authorize_upload(id, &headers).await? else {
            discard_body(body).await;
            return Ok(());
        };
        let stored_size = body.size_hint().exact().ok_or_else(|| {
            HttpError::new(StatusCode::LENGTH_REQUIRED, "Content-Length is required")
        })?;
        check_stored_size(blob, stored_size)?;
        let eviction = mirror.begin_upload(operator, blob, stored_size).await?;
        let stream = body
            .into_data_stream()
            .take_until(eviction.clone().cancelled_owned());
        let result = receive_blob(&mirror.store.directory, blob, Body::from_stream(stream))
            .await
            .inspect_err(|error| mirror.report_write_error(error));
        mirror
            .end_upload(operator, blob, result.is_ok().then_some(stored_size))
            .await?;
        match result {
            Err(_) if eviction.is_cancelled() => Err(create_quota_error(stored_size)),
            result => result,
        }
    })
    .await
}

/// Receives one chunk of a blob.
async fn patch_blob(
    State(mirror): State<Arc<Mirror>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    extensions: Extensions,
    body: Body,
) -> Result<Borsh<ChunkResponse>, HttpError> {
    run_to_completion(mirror, async move |mirror| {
        let Some((operator, blob)) = mirror.authorize_upload(id, &headers).await? else {
            discard_body(body).await;
            return Ok(Borsh(ChunkResponse::Stored));
        };
        let request = ChunkRequest::from_headers(&headers)?;
        let guard = mirror.admit_chunk(operator, id, &extensions)?;
        let receiver = &mirror.uploads.receiver;
        if let Some(upload) = receiver.begin_upload(blob, request.encoding)? {
            let eviction = mirror
                .begin_upload(operator, blob, request.encoding.stored_size)
                .await?;
            tokio::spawn(mirror.clone().complete_upload(
                operator,
                blob,
                request.encoding.stored_size,
                upload,
                eviction,
            ));
        }
        let response = receiver
            .receive_chunk(blob, operator.0.into(), request, body)
            .await
            .inspect_err(|error| mirror.report_write_error(error))?;
        if let ChunkResponse::Incomplete { assigned_range, .. } = &response
            && !assigned_range.is_empty()
        {
            guard.expect_next_request();
        }
        Ok(Borsh(response))
    })
    .await
}

/// Runs `handle_request` in its own task, so that a disconnect cannot separate storing from accounting.
async fn run_to_completion<T: Send + 'static, F>(
    mirror: Arc<Mirror>,
    handle_request: impl FnOnce(Arc<Mirror>) -> F,
) -> Result<T, HttpError>
where
    F: Future<Output = Result<T, HttpError>> + Send + 'static,
{
    let task = tokio::spawn(handle_request(mirror.clone()));
    let result = task.await.map_err(HttpError::internal)?;
    result.inspect_err(|_| _ = mirror.metrics.refused_upload_count.inc())
}

fn create_quota_error(stored_size: u64) -> HttpError {
    let message = format!("{stored_size} {QUOTA_ERROR_SUFFIX}");
    HttpError::new(StatusCode::INSUFFICIENT_STORAGE, message)
}

impl Mirror {
    /// Returns whether an upload of `id` is in progress, or queued at a builder.
    pub(crate) fn is_receiving(&self, id: BlobId) -> bool {
        self.uploads.receiver.is_receiving(id)
    }

    /// Refuses to start an upload while the started ones fill the link. If it were divided further, they
    /// would all time out, and each begin again at another mirror.
    fn admit_chunk(
        &self,
        operator: OperatorId,
        id: BlobId,
        extensions: &Extensions,
    ) -> Result<RequestGuard, HttpError> {
        let uploads = &self.uploads;
        let now = Instant::now();
        let is_new = !uploads.receiver.is_upload_worth_continuing(id);
        let is_overdue = is_new
            && uploads
                .refused_operators
                .lock()
                .try_exempt_operator(now, operator);
        let limit_factor = (is_new && !is_overdue).then(|| {
            let is_needed = self.repairs.lock().is_needed(id);
            if is_needed { NEEDED_LIMIT_FACTOR } else { 1 }
        });
        let Ok(guard) = uploads.client_limit.admit_request(extensions, limit_factor) else {
            uploads
                .refused_operators
                .lock()
                .record_refusal(now, operator);
            self.repairs.lock().record_overload(now.into_std(), id);
            return Err(HttpError::overloaded(
                "other uploads fill the mirror's link",
            ));
        };
        if is_new {
            uploads.refused_operators.lock().record_admission(operator);
        }
        Ok(guard)
    }

    /// A partial file is deleted after its failed write, so the disk may no longer look full. The last
    /// chunk of an upload that the quota evicts fails with the same status, and is no fault of the disk.
    fn report_write_error(&self, error: &HttpError) {
        if error.status == StatusCode::INSUFFICIENT_STORAGE
            && !error.message.ends_with(QUOTA_ERROR_SUFFIX)
        {
            self.report_disk_error(&std::io::ErrorKind::StorageFull.into());
        }
    }

    /// Handles a whole upload in one blocking step and one commit. Returns false, and does nothing,
    /// if the NAR exceeds a frame or the signer is not a builder yet.
    fn store_small_upload(
        &self,
        id: BlobId,
        headers: &HeaderMap,
        stored: &[u8],
    ) -> Result<bool, HttpError> {
        if self.store.is_stored(id) {
            return Ok(true);
        }
        let authorization = UploadAuthorization::from_headers(headers, &self.network, id)?;
        let blob = authorization.get_blob();
        let stored_size = stored.len() as u64;
        let operator = self.find_operator(&authorization.get_signer());
        let Some(operator) = operator.filter(|_| blob.size <= FRAME_BYTES as u64) else {
            return Ok(false);
        };
        check_stored_size(blob, stored_size)?;
        self.uploads.admit_upload(operator, blob)?;
        let result = self.store.insert_small_blob(blob, stored, Some(operator));
        self.uploads.remove_upload(operator, id);
        let result = result.map_err(convert_upload_error);
        let insertion = result.inspect_err(|error| self.report_write_error(error))?;
        if insertion == Insertion::Stored {
            self.announce_insertion(id);
        }
        self.confirm_upload(insertion, stored_size).map(|()| true)
    }

    /// Fails unless `insertion` left the blob stored.
    fn confirm_upload(&self, insertion: Insertion, stored_size: u64) -> Result<(), HttpError> {
        match insertion {
            Insertion::Stored => _ = self.metrics.upload_count.inc(),
            Insertion::Redundant => {}
            Insertion::Evicted => return Err(create_quota_error(stored_size)),
            Insertion::Deleted => {
                return Err(HttpError::unavailable(
                    "the blob was evicted during its upload",
                ));
            }
        }
        Ok(())
    }

    /// Returns `None` if the blob is stored. Anyone may learn that, so it needs no signature.
    async fn authorize_upload(
        self: &Arc<Self>,
        id: BlobId,
        headers: &HeaderMap,
    ) -> Result<Option<(OperatorId, BlobRef)>, HttpError> {
        if self.has_blob(id).await {
            return Ok(None);
        }
        let authorization = UploadAuthorization::from_headers(headers, &self.network, id)?;
        let operator = self.wait_for_operator(authorization.get_signer()).await?;
        Ok(Some((operator, authorization.get_blob())))
    }

    /// Charges an upload to `operator` until [`Self::end_upload`]. The token is cancelled if the quota
    /// evicts it.
    async fn begin_upload(
        self: &Arc<Self>,
        operator: OperatorId,
        blob: BlobRef,
        stored_size: u64,
    ) -> Result<CancellationToken, HttpError> {
        self.uploads.admit_upload(operator, blob)?;
        let reserve = move |mirror: &Self| {
            if let Err(error) = mirror.store.directory.check_free_space(stored_size) {
                mirror.report_refused_blob(blob, stored_size, &error);
                return Err(convert_upload_error(error.into()));
            }
            mirror
                .store
                .reserve_upload(operator, blob, stored_size)
                .map_err(HttpError::unavailable)
        };
        let error = match self.run_blocking(reserve).await {
            Ok(eviction) if eviction.is_cancelled() => create_quota_error(stored_size),
            Ok(eviction) => return Ok(eviction),
            Err(error) => error,
        };
        self.end_upload(operator, blob, None).await?;
        Err(error)
    }

    /// `inserted_size` is the stored size of the file that the upload inserted, if it did.
    async fn end_upload(
        self: &Arc<Self>,
        operator: OperatorId,
        blob: BlobRef,
        inserted_size: Option<u64>,
    ) -> Result<(), HttpError> {
        let update_store = move |mirror: &Self| {
            mirror
                .store
                .release_upload(operator, blob.id)
                .map_err(HttpError::unavailable)?;
            inserted_size.map_or(Ok(()), |stored_size| {
                let insertion = mirror.record_insertion(blob, Some(operator));
                mirror.confirm_upload(insertion.map_err(HttpError::unavailable)?, stored_size)
            })
        };
        let result = self.run_blocking(update_store).await;
        self.uploads.remove_upload(operator, blob.id);
        result
    }

    /// Commits `upload`, unless it is evicted or the blob arrives in another way.
    async fn complete_upload(
        self: Arc<Self>,
        operator: OperatorId,
        blob: BlobRef,
        stored_size: u64,
        mut upload: ChunkedUpload,
        eviction: CancellationToken,
    ) {
        let abort = eviction.run_until_cancelled(async {
            tokio::time::sleep(REDUNDANCY_CHECK_DELAY).await;
            if !self.has_blob(blob.id).await {
                std::future::pending().await
            }
        });
        let is_inserted = upload.wait_and_commit(abort).await.unwrap_or(false);
        if let Err(error) = self
            .end_upload(operator, blob, is_inserted.then_some(stored_size))
            .await
        {
            tracing::warn!(blob = %blob.id, %error, "cannot record the end of an upload");
            upload.set_error(error);
        }
    }

    async fn has_blob(self: &Arc<Self>, id: BlobId) -> bool {
        self.run_blocking(move |mirror| mirror.store.is_stored(id))
            .await
    }
}

#[cfg(test)]
#[path = "upload_tests.rs"]
mod tests;
