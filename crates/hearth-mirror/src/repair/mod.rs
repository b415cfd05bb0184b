//! Keeps every blob that is placed on this mirror present and intact.
//!
//! Replication and repair are one mechanism. A blob enters the queue when the log or a scheduler
//! refers to it, or when a scan, a read or the scrubber finds its file missing or damaged.

mod copy_slots;
#[cfg(test)]
mod copy_tests;
mod handover;
mod queue;
mod scan;
mod shared_copies;

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use hearth_api::mirror::{BLOB_STATES_PATH, BlobState, UNCHECKED_FILES_QUERY};
use hearth_blob::{BlobError, MAX_BLOB_BYTES, get_max_stored_size};
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{RequestError, SourceLocation};
use hearth_transfer::server::{Fill, ServerHooks};
use hearth_transfer::{Destination, FetchError, Fetcher};
use tokio::task::JoinSet;

use crate::Mirror;
use crate::admission::RequestClass;
use crate::eviction::Requester;
use crate::follower::{LogState, list_signers};
use crate::preamble::{fetch_blob_ref, fetch_stored_size};
use crate::store::{BlobRow, Insertion, Owner, Retention};
use copy_slots::{CopySlot, CopySlots, CopySource};
use queue::Failure;
pub(crate) use queue::{Cause, MissingBlob, RepairQueue};
pub(crate) use scan::ScanRequests;

const MAX_CONCURRENT_QUERY_COUNT: usize = 128;
pub(crate) const MAX_QUERY_LENGTH: usize = 5_000;
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

impl Mirror {
    /// Queues `id` if it is placed on this mirror and the log refers to it. The caller found no file.
    pub(crate) fn queue_blob(&self, id: BlobId, row: BlobRow, cause: Cause) {
        if row.retention == Retention::Unbound {
            self.repairs.lock().remove_blob(id);
        } else if self.placement.read().is_holder(id) {
            let size = row.nar_size;
            let retention = row.retention;
            let missing = MissingBlob {
                blob: BlobRef { id, size },
                retention,
            };
            self.repairs.lock().add_blob(Instant::now(), missing, cause);
            self.repairs_changed.notify_one();
        }
    }

    /// Returns whether `id` is stored, and queues it if its file has been lost. It blocks.
    pub(crate) fn check_blob(&self, id: BlobId) -> io::Result<bool> {
        let row = self.store.find_row(id)?;
        let is_stored = self.store.check_file(id, row)?;
        if let Some(row) = row.filter(|row| !is_stored && row.file.is_some()) {
            self.queue_blob(id, row, Cause::Damage);
        }
        Ok(is_stored)
    }

    /// Stops counting the file of `id` until it is verified again, and queues the blob. It blocks.
    fn invalidate_file(&self, id: BlobId) -> io::Result<()> {
        self.store.update(|update| update.record_missing_file(id))?;
        if let Some(row) = self.store.find_row(id)? {
            self.queue_blob(id, row, Cause::Damage);
        }
        Ok(())
    }

    /// Starts copying `blob` for a scheduler, or keeps it if it is stored, and returns whether it
    /// is stored. It blocks.
    pub(crate) fn sync_blob(&self, blob: BlobRef) -> io::Result<bool> {
        self.restore_output(blob.id, Requester::Network)?;
        let row = self.store.find_row(blob.id)?;
        let retention = row.map_or(Retention::Unbound, |row| row.retention);
        let is_stored = self.check_blob(blob.id)?;
        if is_stored && !retention.is_required() {
            self.store
                .update(|update| update.add_claim(None, blob.id))?;
        } else if !is_stored && self.placement.read().is_holder(blob.id) {
            let size = row
                .filter(|_| retention.is_required())
                .map_or(blob.size, |row| row.nar_size);
            let (blob, mut repairs) = (BlobRef { size, ..blob }, self.repairs.lock());
            repairs.add_blob(
                Instant::now(),
                MissingBlob { blob, retention },
                Cause::Request,
            );
            repairs.schedule_query(Instant::now(), blob.id);
            self.repairs_changed.notify_one();
        }
        Ok(is_stored)
    }

    /// Records that `blob` was just uploaded by `owner`, or copied. It blocks.
    pub(crate) fn record_insertion(&self, blob: BlobRef, owner: Owner) -> io::Result<Insertion> {
        let insertion = self.store.record_insertion(blob, owner)?;
        match insertion {
            Insertion::Stored => self.announce_insertion(blob.id),
            // Another copy would be evicted too.
            Insertion::Evicted => self.repairs.lock().remove_blob(blob.id),
            Insertion::Redundant | Insertion::Deleted => {}
        }
        Ok(insertion)
    }

    pub(crate) fn announce_insertion(&self, id: BlobId) {
        self.repairs.lock().record_arrival(Instant::now(), id);
        self.uploads.receiver.cancel_uploads(id);
        let _ = self.insertions.send(id);
    }

    /// Works through the repair queue forever.
    pub(crate) async fn run_repairs(self: &Arc<Self>) {
        let mut copies = JoinSet::new();
        let mut slots = CopySlots::default();
        let mut queries = JoinSet::new();
        let mut earliest_query_time = Instant::now();
        loop {
            let next_query_time = {
                let (mut repairs, now) = (self.repairs.lock(), Instant::now());
                self.start_copies(&mut repairs, &mut slots, &mut copies);
                let can_query = queries.len() < MAX_CONCURRENT_QUERY_COUNT;
                if can_query && now >= earliest_query_time {
                    let due_blobs = std::iter::from_fn(|| repairs.begin_query(now));
                    let blobs = Vec::from_iter(due_blobs.take(MAX_QUERY_LENGTH));
                    if !blobs.is_empty() {
                        earliest_query_time = now + MIN_QUERY_INTERVAL;
                        queries.spawn(self.clone().query_peers(blobs));
                    }
                }
                repairs.get_next_query_time().filter(|_| can_query)
            };
            let deadline = next_query_time
                .unwrap_or(earliest_query_time)
                .max(earliest_query_time);
            tokio::select! {
                Some(_) = copies.join_next() => {}
                Some(_) = queries.join_next() => {}
                () = self.repairs_changed.notified() => {}
                () = tokio::time::sleep_until(deadline.into()), if next_query_time.is_some() => {}
            }
        }
    }

    /// The sources take turns, so that the blobs which several of them store are spread over all.
    fn start_copies(
        self: &Arc<Self>,
        repairs: &mut RepairQueue,
        slots: &mut CopySlots,
        copies: &mut JoinSet<()>,
    ) {
        for min_cause in [Cause::Request, Cause::Replication, Cause::Damage] {
            let mut sources = repairs.list_copy_sources();
            while !sources.is_empty() {
                sources.retain(|&source| {
                    let copy = slots
                        .try_acquire_slot(source, min_cause)
                        .and_then(|slot| self.create_copy(repairs, slot, min_cause));
                    copy.map(|copy| copies.spawn(copy)).is_some()
                });
            }
        }
    }

    /// Returns the copy of the most urgent blobs of the source of `slot`, if any waits.
    fn create_copy(
        self: &Arc<Self>,
        repairs: &mut RepairQueue,
        slot: CopySlot,
        min_cause: Cause,
    ) -> Option<BoxFuture<'static, ()>> {
        if min_cause == Cause::Replication {
            let batch = repairs.begin_batch(slot.source);
            if !batch.is_empty() {
                return Some(self.clone().copy_batch(batch, slot).boxed());
            }
        }
        let missing = repairs.begin_copy(slot.source, min_cause)?;
        Some(self.clone().copy_blob(missing, slot).boxed())
    }

    /// Returns `fetcher`, but asking the peer of `source` first.
    fn direct_fetcher(&self, fetcher: &Fetcher, source: CopySource) -> Fetcher {
        let placement = self.placement.read();
        let url = match source {
            CopySource::Peer(index) => placement.peer_urls.get(index),
            _ => None,
        };
        fetcher.with_first_source(url.map(|url| SourceLocation::parse(url)))
    }

    /// Copies small outputs with one request. Those that it does not deliver are copied singly later,
    /// which also reports a failed write.
    async fn copy_batch(self: Arc<Self>, batch: Vec<BlobRef>, slot: CopySlot) {
        let destination = Destination::Directory(self.store.directory.clone());
        let jobs = batch.iter().map(|&blob| (blob, destination.clone()));
        let mut copied_blobs = Vec::new();
        let record_copy = |index: usize| copied_blobs.push(batch[index]);
        let fetcher = self.direct_fetcher(&self.output_fetcher, slot.source);
        let result = fetcher.fetch_many(jobs.collect(), record_copy).await;
        let record_copies = move |mirror: &Self| {
            copied_blobs.retain(|&blob| {
                mirror
                    .record_insertion(blob, None)
                    .is_ok_and(|insertion| insertion != Insertion::Deleted)
            });
            copied_blobs
        };
        let copied_blobs = self.run_blocking(record_copies).await;
        self.metrics.copied_count.inc_by(copied_blobs.len() as u64);
        let failure = result.map_or_else(|error| classify_error(&error), |()| Failure::Unavailable);
        let mut repairs = self.repairs.lock();
        for blob in batch {
            if !copied_blobs.contains(&blob) {
                repairs.record_failure(Instant::now(), blob.id, failure);
            }
        }
    }

    async fn copy_blob(
        self: Arc<Self>,
        MissingBlob { blob, retention }: MissingBlob,
        slot: CopySlot,
    ) {
        if self
            .run_blocking(move |mirror| mirror.store.is_stored(blob.id))
            .await
        {
            return self.repairs.lock().remove_blob(blob.id);
        }
        let fetcher = match retention {
            Retention::Source => &self.source_fetcher,
            _ if self.repairs.lock().is_at_former_mirror(blob.id) => &self.handover_fetcher,
            _ => &self.output_fetcher,
        };
        let fetcher = &self.direct_fetcher(fetcher, slot.source);
        let mut blob = blob;
        let mut result = self.fetch_blob(fetcher, blob).await;
        // The size of a variant or a failure log is only the claim of one record.
        if result.as_ref().is_err_and(|error| !error.is_missing())
            && retention.get_operator().is_some()
        {
            for candidate in self.fetch_other_sizes(blob).await {
                if self.fetch_blob(fetcher, candidate).await.is_ok() {
                    blob = candidate;
                    result = Ok(());
                    break;
                }
            }
        }
        let result = match result {
            Ok(()) => {
                self.run_blocking(move |mirror| mirror.record_insertion(blob, None))
                    .await
            }
            Err(FetchError::Destination {
                source: BlobError::Io(error),
                ..
            }) => Err(error),
            Err(error) => {
                tracing::debug!(%error, "cannot copy a blob");
                self.repairs
                    .lock()
                    .record_failure(Instant::now(), blob.id, classify_error(&error));
                return;
            }
        };
        match result {
            // The next query ends the repair, unless the blob is expected again.
            Ok(Insertion::Deleted) => {
                self.repairs
                    .lock()
                    .record_failure(Instant::now(), blob.id, Failure::Unavailable);
            }
            Ok(_) => drop(self.metrics.copied_count.inc()),
            Err(error) => {
                self.report_disk_error(&error);
                let report =
                    move |mirror: &Self| mirror.report_refused_blob(blob, blob.size, &error);
                self.run_blocking(report).await;
                self.repairs
                    .lock()
                    .record_failure(Instant::now(), blob.id, Failure::Write);
            }
        }
    }

    /// Downloads `blob`, unless the smallest file that a source states would not fit.
    async fn fetch_blob(&self, fetcher: &Fetcher, blob: BlobRef) -> Result<(), FetchError> {
        let directory = &self.store.directory;
        let max_size = get_max_stored_size(blob.size.min(MAX_BLOB_BYTES));
        if directory.check_free_space(max_size).is_err() {
            let reports = fetcher.get_source_reports();
            let urls = Vec::from_iter(reports.iter().filter_map(|each| each.source.parse().ok()));
            let requests = urls
                .iter()
                .map(|url| fetch_stored_size(&self.http, url, blob.id));
            if let Some(size) = join_all(requests).await.into_iter().flatten().min()
                && let Err(error) = directory.check_free_space(size)
            {
                let source = error.into();
                return Err(FetchError::Destination { blob, source });
            }
        }
        fetcher.fetch_to_directory(blob, directory).await
    }

    /// Returns `blob` with each different size that the copy of another mirror states.
    async fn fetch_other_sizes(&self, blob: BlobRef) -> HashSet<BlobRef> {
        let mut urls = self.placement.read().peer_urls.clone();
        if self.repairs.lock().is_at_former_mirror(blob.id) {
            urls.extend_from_slice(&self.placement.read().former_urls);
        }
        let urls = Vec::from_iter(urls.iter().filter_map(|url| url.parse().ok()));
        let requests = urls
            .iter()
            .map(|url| fetch_blob_ref(&self.http, url, blob.id, Default::default()));
        let mut blobs = HashSet::from_iter(join_all(requests).await.into_iter().flatten());
        blobs.remove(&blob);
        blobs
    }

    /// Asks every other mirror about `blobs`, and starts each copy at the first positive answer.
    async fn query_peers(self: Arc<Self>, blobs: Vec<MissingBlob>) {
        let ids = self
            .run_blocking(|mirror| mirror.select_queried_ids(blobs))
            .await;
        let mut answers = self.fetch_peer_states(&ids);
        let mut receiving_ids = HashSet::new();
        let mut default_failure = Failure::Absent;
        let mut silent_urls = HashSet::new();
        while let Some((url, answer)) = answers.next().await {
            let peer_index = self.placement.read().find_peer_index(&url);
            silent_urls.extend(answer.is_err().then_some(url));
            match answer.as_ref().map_err(RequestError::get_status) {
                Err(Some(StatusCode::TOO_MANY_REQUESTS)) => default_failure = Failure::Busy,
                Err(_) if default_failure == Failure::Absent => {
                    default_failure = Failure::Unavailable
                }
                _ => {}
            }
            let (mut repairs, now) = (self.repairs.lock(), Instant::now());
            for (&id, state) in ids.iter().zip(answer.unwrap_or_default()) {
                match (state, peer_index) {
                    (BlobState::Stored, Some(index)) => repairs.record_source(now, id, index),
                    // An amendment has just removed that peer.
                    (BlobState::Stored, None) => repairs.schedule_handover(now, id),
                    (BlobState::Receiving, _) => drop(receiving_ids.insert(id)),
                    (BlobState::Missing, _) => {}
                }
            }
            self.repairs_changed.notify_one();
        }
        self.query_former_mirrors(&ids).await;
        // A blob is not given up while a mirror that may store it is awaited.
        let is_awaiting = !self.scan_requests.awaited_urls.lock().is_empty();
        if default_failure == Failure::Absent && is_awaiting {
            default_failure = Failure::Unavailable;
        }
        let mut abandoned_ids = ids.clone();
        let now = Instant::now();
        abandoned_ids.retain(|&id| {
            let failure = if self.is_receiving(id) {
                Failure::Receiving
            } else if receiving_ids.contains(&id) {
                Failure::PeerReceiving
            } else {
                default_failure
            };
            let list_holder_urls = || self.placement.read().list_holder_urls(id);
            let has_silent_holder = !silent_urls.is_empty()
                && list_holder_urls()
                    .iter()
                    .any(|url| silent_urls.contains(url));
            let mut repairs = self.repairs.lock();
            repairs.set_silent_holder(id, has_silent_holder || is_awaiting);
            repairs.record_query_failure(now, id, failure)
        });
        let find_blob = |id| self.repairs.lock().find_unaddressed_blob(id);
        let listed_blobs = Vec::from_iter(ids.into_iter().filter_map(find_blob));
        if !listed_blobs.is_empty() {
            self.run_blocking(|mirror| mirror.address_listings(listed_blobs))
                .await;
        }
        for id in abandoned_ids {
            // After a failure, a scan queues the blob again.
            let _ = self
                .run_blocking(move |mirror| mirror.store.update(|update| update.forget_blob(id)))
                .await;
        }
    }

    /// Asks the removed mirrors about those of `ids` that are due for it, and starts each copy at the
    /// first positive answer. Most are gone for good, so any other result means nothing.
    async fn query_former_mirrors(&self, ids: &[BlobId]) {
        let (urls, now) = (self.placement.read().former_urls.clone(), Instant::now());
        let is_due =
            |id: &BlobId| !urls.is_empty() && self.repairs.lock().begin_former_query(now, *id);
        let ids = Vec::from_iter(ids.iter().copied().filter(is_due));
        let mut answers = self.fetch_states(&urls, &ids);
        while let Some((_, answer)) = answers.next().await {
            for (&id, state) in ids.iter().zip(answer.unwrap_or_default()) {
                if state == BlobState::Stored {
                    self.repairs.lock().schedule_handover(Instant::now(), id);
                }
            }
            self.repairs_changed.notify_one();
        }
    }

    /// Lists each of `blobs` for the latest builder of each operator that signed it. It blocks.
    fn address_listings(&self, blobs: Vec<MissingBlob>) {
        let known_count = self.repairs.lock().count_keys();
        let list_new_keys = |state: &LogState| {
            let keys = state.get_registry().get_keys().iter().skip(known_count);
            Ok(Vec::from_iter(
                keys.map(|key| (key.key, (key.index, key.operator))),
            ))
        };
        let new_keys = self.state.read(list_new_keys).unwrap_or_default();
        self.repairs.lock().add_keys(new_keys);
        for MissingBlob { blob, retention } in blobs {
            let find_signers = || match self.store.find_action(retention)? {
                Some(action) => self
                    .state
                    .read(|state| list_signers(state, &action, blob))
                    .map(|keys| Some(keys).filter(|keys| !keys.is_empty())),
                None => Ok(Some(Vec::new())),
            };
            // The state may be closed or behind the table. The next query then repeats the lookup.
            if let Ok(Some(keys)) = find_signers() {
                self.repairs.lock().set_signers(blob.id, keys);
            }
        }
    }

    /// Asks every other mirror for the state of each of `ids`, and yields its URL with each answer.
    pub(crate) fn fetch_peer_states(
        &self,
        ids: &[BlobId],
    ) -> impl Stream<Item = (String, Result<Vec<BlobState>, RequestError>)> + Unpin + use<> {
        self.fetch_states(&self.placement.read().peer_urls, ids)
    }

    fn fetch_states(
        &self,
        urls: &[String],
        ids: &[BlobId],
    ) -> impl Stream<Item = (String, Result<Vec<BlobState>, RequestError>)> + Unpin + use<> {
        let body = Bytes::from(encode(&ids));
        let send_query = |url: &String| {
            let request = self
                .http
                .post([url, BLOB_STATES_PATH, "?", UNCHECKED_FILES_QUERY].concat());
            let url = url.clone();
            fetch_borsh(
                request.timeout(QUERY_TIMEOUT).body(body.clone()),
                size_of::<u32>() + ids.len(),
            )
            .map(move |answer| (url, answer))
        };
        FuturesUnordered::from_iter(urls.iter().filter(|_| !ids.is_empty()).map(send_query))
    }

    /// Ends the queries that need no answer from a peer, and returns the others. It blocks.
    fn select_queried_ids(&self, blobs: Vec<MissingBlob>) -> Vec<BlobId> {
        let mut ids = Vec::new();
        for MissingBlob { blob, retention } in blobs {
            let is_holder = self.placement.read().is_holder(blob.id);
            // A check that read the row before an eviction takes the deleted file for damage.
            let is_evicted =
                retention.is_bound() && matches!(self.store.find_row(blob.id), Ok(None));
            if !is_holder || is_evicted || self.store.is_stored(blob.id) {
                self.repairs.lock().remove_blob(blob.id);
            } else if retention == Retention::Source {
                self.repairs.lock().schedule_copy(Instant::now(), blob.id);
            } else {
                ids.push(blob.id);
            }
        }
        ids
    }
}

fn classify_error(error: &FetchError) -> Failure {
    if error.is_busy() {
        Failure::Busy
    } else {
        Failure::Unavailable
    }
}

/// Queues the blobs that readers find missing or damaged.
pub(crate) struct RepairHooks(pub(crate) Weak<Mirror>);

impl ServerHooks for RepairHooks {
    fn fill_blob(
        &self,
        id: BlobId,
        _: Option<u64>,
        _: Option<hearth_transfer::PlacementKey>,
    ) -> BoxFuture<'_, Fill> {
        let request_blob = move |mirror: &Mirror| {
            // An eviction deletes the file before it commits the removal of the row.
            drop(mirror.evicting_ids.lock());
            // After a failure the reader gets a 404, and the follower reports the cause.
            let _ = mirror.restore_output(id, Requester::Reader);
            if let Ok(Some(row)) = mirror.store.find_row(id)
                && let Ok(false) = mirror.check_blob(id)
            {
                mirror.queue_blob(id, row, Cause::Request);
            }
            // The reader's evidence may name a blob that the replay of the log has not reached.
            mirror.is_replaying()
                || mirror.is_receiving(id)
                || mirror.repairs.lock().is_restoring(id)
        };
        Box::pin(async move {
            match self.0.upgrade() {
                Some(mirror) if mirror.check_capacity(RequestClass::Query).is_err() => {
                    Fill::Pending
                }
                Some(mirror) => match mirror.reader_queries.run_step(&mirror, request_blob).await {
                    Ok(false) => Fill::Missing,
                    _ => Fill::Pending,
                },
                None => Fill::Missing,
            }
        })
    }

    fn report_corruption(&self, id: BlobId) {
        if let Some(mirror) = self.0.upgrade()
            && let Err(error) = mirror.invalidate_file(id)
        {
            mirror.report_disk_error(&error);
        }
    }
}
