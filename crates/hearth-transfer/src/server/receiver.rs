//! Receives chunked uploads: it verifies each part, and writes it at its offset in a temporary file.

use std::collections::HashMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use futures::TryStreamExt;
use hearth_blob::{BlobDirectory, BlobError, FRAME_BYTES, FrameIndex, get_header_size};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{CancellationToken, HttpError};
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, timeout};

use super::assignment::{DuplicateBudget, PartTable, StreamId};
use super::saved_uploads::SavedUploads;
use super::single_request::{check_stored_size, convert_upload_error};
use crate::chunk::{ChunkRequest, ChunkResponse, Encoding, MAX_CHUNK_BYTES};
use crate::tasks::Workload;

/// An upload that gets no request for this long is deleted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long the request that completes a file waits for its commit.
const COMMIT_WAIT: Duration = Duration::from_millis(200);
/// A blob counts as being received for this long after a request.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(15);
/// It counts for at most this long in all, plus the time that its verified bytes need at the rate.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(300);
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
/// An upload of at least this size is resumed after a restart.
const MIN_SAVED_BYTES: u64 = 1 << 20;

struct PartialBlob {
    blob: BlobRef,
    encoding: Encoding,
    table: Mutex<PartTable>,
    /// Created with the first part, and taken by the commit. It is open only during a write, because
    /// the uploads in progress can outnumber the descriptors.
    file: Mutex<Option<TempPath>>,
    /// Set if the file outlasts the process.
    saved_uploads: Option<Arc<SavedUploads>>,
    /// Whether the file of an earlier process is being verified. No range is assigned meanwhile.
    is_recovering: AtomicBool,
    /// Notified for each request and each stored part.
    activity: Notify,
    commit_result: SetOnce<Result<(), HttpError>>,
    cancellation: CancellationToken,
}

fn open_for_writing(path: &TempPath) -> std::io::Result<std::fs::File> {
    Ok(fs_err::OpenOptions::new()
        .write(true)
        .open(path.to_path_buf())?
        .into())
}

impl PartialBlob {
    /// Verifies and writes one part. This blocks.
    fn store_part(
        &self,
        directory: &BlobDirectory,
        part_index: usize,
        bytes: &[u8],
    ) -> Result<(), BlobError> {
        let create_error = |reason: String| BlobError::Corrupt {
            id: self.blob.id,
            reason,
        };
        let known_index = self.table.lock().index.clone();
        let (index, offset) = match (part_index.checked_sub(1), known_index) {
            (None, _) => {
                let index = FrameIndex::parse(self.blob, bytes)?;
                let hash = blake3::hash(bytes);
                let size = index.get_stored_size();
                if hash != self.encoding.header_hash || size != self.encoding.stored_size {
                    return Err(create_error(format!(
                        "its header hash {hash} or its stored size {size} is not the declared one"
                    )));
                }
                (Arc::new(index), 0)
            }
            (Some(frame_index), Some(index)) => {
                index.decode_frame(frame_index, bytes)?;
                let offset = index.get_stored_range(frame_index).start;
                (index, offset)
            }
            (Some(frame_index), None) => {
                return Err(create_error(format!(
                    "frame {frame_index} precedes the header"
                )));
            }
        };
        let mut file = self.file.lock();
        // A duplicate of the last part may arrive after the commit.
        if self.table.lock().remaining_bytes == 0 {
            return Ok(());
        }
        directory.check_free_space(bytes.len() as u64)?;
        let path = match &mut *file {
            Some(path) => path,
            empty => {
                // This also creates the blob's shard.
                let temporary_file = directory.create_temporary_file(self.blob.id)?;
                empty.insert(match &self.saved_uploads {
                    Some(saved_uploads) => saved_uploads.create_file(&self.encoding)?,
                    None => temporary_file.into_temp_path(),
                })
            }
        };
        open_for_writing(path)?.write_all_at(bytes, offset)?;
        let mut table = self.table.lock();
        table.index = Some(index);
        table.mark_stored(part_index);
        self.activity.notify_one();
        Ok(())
    }

    /// Stores one part from the file of an earlier process. Writing it again makes it durable even if
    /// that process had a failed flush. This blocks.
    fn recover_part(&self, directory: &BlobDirectory, part_index: usize) -> Result<(), BlobError> {
        let range = match &self.table.lock().index {
            Some(index) => index.get_stored_range(part_index - 1),
            None => 0..get_header_size(self.blob.size) as u64,
        };
        let path = self.file.lock().as_deref().map(Path::to_path_buf);
        let file = std::fs::File::open(path.unwrap_or_default())?;
        if file.metadata()?.len() > self.encoding.stored_size {
            return Err(std::io::Error::from(std::io::ErrorKind::FileTooLarge).into());
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        if part_index == 0 {
            // A power loss may have removed the blob's shard.
            directory.create_temporary_file(self.blob.id)?;
        }
        self.store_part(directory, part_index, &bytes)
    }

    async fn recover_parts(self: &Arc<Self>, directory: &BlobDirectory) {
        for part_index in 0..=self.blob.size.div_ceil(FRAME_BYTES as u64) as usize {
            let partial = self.clone();
            let directory = directory.clone();
            let recover_part = move || {
                if partial.recover_part(&directory, part_index).is_err() && part_index == 0 {
                    *partial.file.lock() = None;
                }
                partial.file.lock().is_some()
            };
            if !Workload::Disk.run(recover_part).await || self.cancellation.is_cancelled() {
                break;
            }
        }
        self.is_recovering.store(false, Relaxed);
    }
}

/// Keeps a part from being assigned again while it is verified.
struct PartGuard(Arc<PartialBlob>, usize);

impl Drop for PartGuard {
    fn drop(&mut self) {
        self.0.table.lock().release_part(self.1);
    }
}

/// The uploads of one blob id, one for each declared size and encoding.
struct BlobUploads {
    first_request_at: Instant,
    /// When a request last began or succeeded.
    last_request_at: Instant,
    partials: HashMap<(BlobRef, Encoding), Arc<PartialBlob>>,
}

impl BlobUploads {
    fn is_live(&self) -> bool {
        self.last_request_at.elapsed() < LIVENESS_TIMEOUT
    }

    fn count_verified_bytes(&self) -> u64 {
        self.partials
            .values()
            .map(|each| each.encoding.stored_size - each.table.lock().remaining_bytes)
            .fold(0, u64::max)
    }
}

/// The chunked uploads in progress into one directory. Clones share them.
#[derive(Clone)]
pub struct BlobReceiver {
    directory: BlobDirectory,
    uploads: Arc<Mutex<HashMap<BlobId, BlobUploads>>>,
    saved_uploads: Option<Arc<SavedUploads>>,
    /// By uploader id. Only authorized uploaders have one, which bounds the length. Lock it last.
    duplicate_budgets: Arc<Mutex<HashMap<u64, DuplicateBudget>>>,
}

impl BlobReceiver {
    pub fn new(directory: BlobDirectory) -> Self {
        Self {
            directory,
            uploads: Arc::default(),
            saved_uploads: None,
            duplicate_budgets: Arc::default(),
        }
    }

    /// As [`Self::new`], but large uploads resume after a restart. A directory has one such receiver,
    /// whose owner calls [`Self::expire_saved_uploads`] regularly.
    pub fn with_saved_uploads(directory: BlobDirectory) -> Self {
        Self {
            saved_uploads: Some(Arc::new(SavedUploads::open(&directory))),
            ..Self::new(directory)
        }
    }

    /// Deletes the uploads of earlier processes that were not resumed in time, or with `is_urgent` all
    /// that were not resumed. This blocks.
    pub fn expire_saved_uploads(&self, is_urgent: bool) {
        if let Some(saved_uploads) = &self.saved_uploads {
            saved_uploads.expire_files(if is_urgent {
                Duration::ZERO
            } else {
                IDLE_TIMEOUT
            });
        }
    }

    /// Returns whether an upload of `id` is in progress or queued at an uploader. Uploaders that
    /// send nothing keep it true for a bounded time only.
    pub fn is_receiving(&self, id: BlobId) -> bool {
        self.uploads.lock().get(&id).is_some_and(|uploads| {
            let transfer_duration =
                Duration::from_secs(uploads.count_verified_bytes() / MIN_BYTES_PER_SECOND);
            uploads.is_live()
                && uploads.first_request_at.elapsed() < MAX_QUEUE_DURATION + transfer_duration
        })
    }

    /// Returns whether refusing a request for `id` would waste an upload: one that is running, however slow
    /// it is, or an interrupted one that has many bytes.
    pub fn is_upload_worth_continuing(&self, id: BlobId) -> bool {
        self.uploads.lock().get(&id).is_some_and(|uploads| {
            uploads.is_live() || uploads.count_verified_bytes() >= MIN_SAVED_BYTES
        })
    }

    /// Ends the unfinished uploads of `id`, which has been stored in another way.
    pub fn cancel_uploads(&self, id: BlobId) {
        if let Some(uploads) = self.uploads.lock().get(&id) {
            uploads
                .partials
                .values()
                .for_each(|partial| partial.cancellation.cancel());
        }
    }

    /// Starts an upload that the caller has authorized. Returns `None` if it is already in progress.
    pub fn begin_upload(
        &self,
        blob: BlobRef,
        encoding: Encoding,
    ) -> Result<Option<ChunkedUpload>, HttpError> {
        let stored_size = encoding.stored_size;
        let header_size = get_header_size(blob.size);
        check_stored_size(blob, stored_size)?;
        if stored_size <= header_size as u64 {
            return Err(HttpError::bad_request(format!(
                "stored_size {stored_size} does not exceed the header size {header_size}"
            )));
        }
        let (mut uploads, now) = (self.uploads.lock(), Instant::now());
        let uploads = uploads.entry(blob.id).or_insert_with(|| BlobUploads {
            first_request_at: now,
            last_request_at: now,
            partials: HashMap::new(),
        });
        if uploads.partials.contains_key(&(blob, encoding)) {
            return Ok(None);
        }
        let saved_uploads = self
            .saved_uploads
            .clone()
            .filter(|_| stored_size >= MIN_SAVED_BYTES);
        let file = saved_uploads
            .as_ref()
            .and_then(|each| each.take_file(&encoding));
        let partial = Arc::new(PartialBlob {
            blob,
            encoding,
            table: Mutex::new(PartTable::new(blob, stored_size)),
            is_recovering: AtomicBool::new(file.is_some()),
            file: Mutex::new(file),
            saved_uploads,
            activity: Notify::new(),
            commit_result: SetOnce::new(),
            cancellation: CancellationToken::new(),
        });
        uploads.partials.insert((blob, encoding), partial.clone());
        let receiver = self.clone();
        Ok(Some(ChunkedUpload {
            receiver,
            partial,
            commit_result: None,
            is_waiting: false,
        }))
    }

    /// Stores one chunk from an authorized uploader. Each `uploader_id` can hold two parts of each
    /// upload in memory.
    pub async fn receive_chunk(
        &self,
        blob: BlobRef,
        uploader_id: u64,
        request: ChunkRequest,
        body: Body,
    ) -> Result<ChunkResponse, HttpError> {
        let partial = self
            .uploads
            .lock()
            .get_mut(&blob.id)
            .and_then(|uploads| {
                uploads.last_request_at = Instant::now();
                uploads.partials.get(&(blob, request.encoding)).cloned()
            })
            .ok_or_else(|| {
                HttpError::unavailable(format!("the upload of {} has ended", blob.id))
            })?;
        let id = StreamId {
            uploader_id,
            stream_index: request.stream_index,
        };
        self.store_body(&partial, id, request.offset, body)
            .await
            .inspect_err(|_| partial.table.lock().release_stream(id))?;
        if let Some(uploads) = self.uploads.lock().get_mut(&blob.id) {
            uploads.last_request_at = Instant::now();
        }
        partial.activity.notify_one();
        if partial.table.lock().remaining_bytes == 0
            && let Ok(result) = timeout(COMMIT_WAIT, partial.commit_result.wait()).await
        {
            return result.clone().map(|()| ChunkResponse::Stored);
        }
        let max_bytes = if partial.is_recovering.load(Relaxed) {
            0
        } else {
            request.next_chunk_bytes
        };
        let mut table = partial.table.lock();
        let mut budgets = self.duplicate_budgets.lock();
        let budget = budgets.entry(uploader_id).or_default();
        Ok(table.assign_range(id, max_bytes, budget, Instant::now()))
    }

    async fn store_body(
        &self,
        partial: &Arc<PartialBlob>,
        id: StreamId,
        offset: u64,
        body: Body,
    ) -> Result<(), HttpError> {
        let mut stream = body.into_data_stream();
        let mut body_size = 0;
        while let Some(mut bytes) = stream.try_next().await.map_err(HttpError::bad_request)? {
            body_size += bytes.len() as u64;
            if body_size > MAX_CHUNK_BYTES {
                let message = format!("the chunk exceeds the limit of {MAX_CHUNK_BYTES} bytes");
                return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            let end_offset = offset.saturating_add(body_size);
            let mut take_part = || {
                partial
                    .table
                    .lock()
                    .append_bytes(id, &mut bytes, end_offset, Instant::now())
            };
            while let Some((part_index, part)) = take_part() {
                let is_first = !partial.table.lock().is_stored(part_index);
                let guard = PartGuard(partial.clone(), part_index);
                let directory = self.directory.clone();
                let store_part = move || guard.0.store_part(&directory, part_index, &part);
                let result = Workload::Disk.run(store_part).await;
                if let Err(BlobError::Io(_)) = result {
                    // The partial file would keep a full disk full for as long as uploaders retry.
                    partial.cancellation.cancel();
                }
                result.map_err(convert_upload_error)?;
                if is_first {
                    let table = partial.table.lock();
                    let mut budgets = self.duplicate_budgets.lock();
                    table.credit_part(id, part_index, budgets.entry(id.uploader_id).or_default());
                }
            }
        }
        Ok(())
    }
}

/// Owns one upload of a [`BlobReceiver`]. Dropping it discards an unfinished blob, or else tells the
/// uploaders the result of the commit.
pub struct ChunkedUpload {
    receiver: BlobReceiver,
    partial: Arc<PartialBlob>,
    commit_result: Option<Result<(), HttpError>>,
    /// Whether it waits for parts. Only a shutdown drops it then.
    is_waiting: bool,
}

impl ChunkedUpload {
    /// Waits for every part and inserts the blob. Returns false if `abort` completes first, or the
    /// upload is cancelled or abandoned.
    pub async fn wait_and_commit(&mut self, abort: impl Future) -> Result<bool, HttpError> {
        let partial = self.partial.clone();
        let directory = self.receiver.directory.clone();
        let mut abort = std::pin::pin!(abort);
        self.is_waiting = true;
        if partial.is_recovering.load(Relaxed) {
            partial.recover_parts(&directory).await;
        }
        while self.is_waiting && partial.table.lock().remaining_bytes > 0 {
            self.is_waiting = tokio::select! {
                () = partial.activity.notified() => true,
                () = tokio::time::sleep(IDLE_TIMEOUT) => false,
                () = partial.cancellation.cancelled() => false,
                _ = &mut abort => false,
            };
        }
        if !std::mem::take(&mut self.is_waiting) {
            return Ok(false);
        }
        let commit = move || {
            let path = partial.file.lock().take().expect("a part was written");
            open_for_writing(&path)
                .map(|file| NamedTempFile::from_parts(file, path))
                .and_then(|file| directory.commit_file(partial.blob.id, file))
                .map_err(|error| convert_upload_error(error.into()))
        };
        let result = self.commit_result.insert(Workload::Disk.run(commit).await);
        result.clone().map(|()| true)
    }

    /// Gives the uploaders `error` in place of the result of the commit.
    pub fn set_error(&mut self, error: HttpError) {
        self.commit_result = Some(Err(error));
    }
}

impl Drop for ChunkedUpload {
    fn drop(&mut self) {
        if self.is_waiting
            && self.partial.saved_uploads.is_some()
            && let Some(path) = &mut *self.partial.file.lock()
        {
            path.disable_cleanup(true);
        }
        if let Some(result) = self.commit_result.take() {
            let _ = self.partial.commit_result.set(result);
        }
        let PartialBlob { blob, encoding, .. } = *self.partial;
        let mut uploads = self.receiver.uploads.lock();
        if let Some(entry) = uploads.get_mut(&blob.id) {
            entry.partials.remove(&(blob, encoding));
            if entry.partials.is_empty() {
                uploads.remove(&blob.id);
            }
        }
    }
}
