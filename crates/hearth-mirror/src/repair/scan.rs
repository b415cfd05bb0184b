//! Compares the files with the table: their metadata continuously, and their contents slowly.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Relaxed, SeqCst},
};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use hearth_blob::ReadFailure;
use hearth_core::BlobId;
use hearth_transfer::server::retry_unreadable_blobs;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Cause;
use crate::Mirror;

/// Ids are hashes, so each step is a uniform sample, and finds widespread damage in a store of any size.
const SCAN_STEP_ROW_COUNT: usize = 1_000;
/// A scan without pauses divides the ids into this many ranges, each with its own thread.
const SCAN_RANGE_COUNT: usize = 8;
const LAST_ID: BlobId = BlobId([u8::MAX; 32]);
/// The pause after a step, as a multiple of its duration, while no damage has been found.
const SCAN_PAUSE_FACTOR: u32 = 20;
const MAX_SCAN_PAUSE: Duration = Duration::from_secs(2);
/// How often a requested scan checks whether the copies that it started have been attempted.
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const SCRUB_PAUSE: Duration = Duration::from_secs(20);
/// The least that scrubbing one file counts for, since it costs a seek.
const MIN_SCRUB_BYTES: u64 = 64 << 10;
/// By default the scrubber has at least this rate, and its pauses in one pass add up to at most this long.
const MIN_SCRUB_BYTES_PER_SECOND: u64 = 16 << 20;
const MAX_SCRUB_PASS_DURATION: Duration = Duration::from_secs(30 * 86_400);

/// Returns the pause after scrubbing `id`, which has `nar_size` bytes and follows `previous_id`.
fn compute_scrub_pause(
    rate: Option<NonZeroU64>,
    nar_size: u64,
    previous_id: BlobId,
    id: BlobId,
) -> Duration {
    let bytes_per_second = rate.map_or(MIN_SCRUB_BYTES_PER_SECOND, NonZeroU64::get);
    let pause =
        Duration::from_secs_f64(nar_size.max(MIN_SCRUB_BYTES) as f64 / bytes_per_second as f64);
    if rate.is_some() {
        return pause;
    }
    // Ids are hashes, so the distance between two is that share of a pass.
    let get_position = |id: BlobId| u64::from_be_bytes(std::array::from_fn(|index| id.0[index]));
    let distance = get_position(id).wrapping_sub(get_position(previous_id));
    pause.min(MAX_SCRUB_PASS_DURATION.mul_f64(distance as f64 / u64::MAX as f64))
}

#[derive(Default)]
struct ScanStep {
    /// `None` at the end of the table.
    next_start: Option<BlobId>,
    needs_urgent_scan: bool,
}

/// The requests to compare all that the mirror should hold with what it holds. It is unhealthy while
/// one is pending.
#[derive(Default)]
pub(crate) struct ScanRequests {
    pub(super) requested_count: AtomicU64,
    /// Whether a request needs a pass over the files, and not only a further handover.
    pub(super) needs_file_check: AtomicBool,
    /// The requests that wait only for their handover, or are complete.
    pub(super) scanned_count: AtomicU64,
    pub(super) completed_count: AtomicU64,
    /// The evicted outputs that have too few copies, and that this mirror does not expect yet.
    pub(crate) deferred_count: AtomicU64,
    added: Notify,
    pub(super) scanned: Notify,
    /// The mirrors that hold a missing blob, or may hold one and have not answered.
    pub(crate) awaited_urls: Mutex<Vec<String>>,
    /// Whether those have been silent for so long that they no longer delay the report of a loss.
    pub(crate) has_silence_timed_out: AtomicBool,
}

impl ScanRequests {
    pub(crate) fn request_scan(&self) {
        self.needs_file_check.store(true, SeqCst);
        self.request_handover();
    }

    /// Requests a handover after the queued variants and failure logs have been attempted.
    pub(super) fn request_handover(&self) {
        self.requested_count.fetch_add(1, SeqCst);
        self.added.notify_one();
    }

    fn needs_scan(&self) -> bool {
        self.scanned_count.load(SeqCst) < self.requested_count.load(SeqCst)
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.completed_count.load(SeqCst) < self.requested_count.load(SeqCst)
    }
}

impl Mirror {
    pub(crate) async fn run_scans(self: &Arc<Self>) {
        let mirror = self.clone();
        let record_blob = move |blob| {
            if let Err(error) = mirror.record_insertion(blob, None) {
                mirror.report_disk_error(&error);
            }
        };
        tokio::join!(
            retry_unreadable_blobs(self.store.directory.clone(), record_blob),
            self.run_file_scans(),
            self.run_handovers(),
            self.follow_handover_progress()
        );
    }

    /// Looks for missing and changed files forever. After the start, any damage or a request, the
    /// whole table is scanned without pauses.
    async fn run_file_scans(self: &Arc<Self>) {
        let mut start = None;
        let mut is_urgent = true;
        loop {
            // Queries about the history would slow the replay, and a requested scan follows it.
            while self.is_replaying() {
                sleep(COPY_POLL_INTERVAL).await;
            }
            let started_at = Instant::now();
            let result = if self.is_requested_scan_due() {
                self.run_requested_scan()
                    .await
                    .map(|()| ScanStep::default())
            } else if is_urgent {
                // A requested scan reads every row again, so it ends this one.
                let needs_file_check = &self.scan_requests.needs_file_check;
                let should_stop = || {
                    self.is_replaying()
                        || (self.is_requested_scan_due() && needs_file_check.load(SeqCst))
                };
                self.scan_table(should_stop)
                    .await
                    .map(|is_complete| ScanStep {
                        next_start: None,
                        needs_urgent_scan: !is_complete,
                    })
            } else {
                self.run_scan_step(start, LAST_ID).await
            };
            let step = result
                .inspect_err(|error| self.report_disk_error(error))
                .unwrap_or_default();
            start = step.next_start;
            is_urgent = step.needs_urgent_scan;
            let pause = match start {
                _ if is_urgent => continue,
                None => MAX_SCAN_PAUSE,
                Some(_) => (started_at.elapsed() * SCAN_PAUSE_FACTOR).min(MAX_SCAN_PAUSE),
            };
            let _ = timeout(pause, self.scan_requests.added.notified()).await;
        }
    }

    /// Whether the tasks run, and the table has yet to reach the local evidence for the first time.
    pub(super) fn is_replaying(&self) -> bool {
        self.has_scanned.load(Relaxed)
            && !self.has_caught_up.load(Relaxed)
            && *self.log_size.borrow() < self.evidence.get_served_size()
    }

    fn is_requested_scan_due(&self) -> bool {
        self.scan_requests.needs_scan() && self.has_caught_up.load(Relaxed)
    }

    async fn run_requested_scan(self: &Arc<Self>) -> io::Result<()> {
        let requests = &self.scan_requests;
        let requested_count = requests.requested_count.load(SeqCst);
        if requests.needs_file_check.swap(false, SeqCst) {
            self.queue_missing_blobs()
                .await
                .inspect_err(|_| requests.needs_file_check.store(true, SeqCst))?;
        } else {
            self.wait_for_queue_space().await;
        }
        // Variants and failure logs may not exist, so they count as missing only until one attempt has
        // ended. The handover looks for those that the queue has refused.
        while self.repairs.lock().has_untried_optional_blobs() {
            sleep(COPY_POLL_INTERVAL).await;
        }
        requests.scanned_count.store(requested_count, SeqCst);
        requests.scanned.notify_one();
        Ok(())
    }

    async fn queue_missing_blobs(self: &Arc<Self>) -> io::Result<()> {
        let retain_outputs = |mirror: &Self| {
            mirror.release_unplaced_charges()?;
            // The follower retains a reused output only while it is current and its writes last.
            let mut live_ids = Vec::from_iter(mirror.list_live_blobs()?);
            // In this order each page of the table is read once.
            live_ids.sort_unstable();
            mirror.retain_outputs(live_ids, Cause::Damage)?;
            mirror.record_earlier_evictions()
        };
        self.run_blocking(retain_outputs).await?;
        self.retain_earlier_failure_logs().await?;
        let mark_copies = |mirror: &Self| {
            let (mut repairs, placement) = (mirror.repairs.lock(), mirror.placement.read());
            repairs.mark_pending_copies(Instant::now(), |id| placement.is_primary(id));
        };
        self.run_blocking(mark_copies).await;
        self.scan_table(|| false).await.map(drop)
    }

    /// Scans every row without pauses, unless `should_stop` holds after a step. Returns whether it has.
    async fn scan_table(self: &Arc<Self>, should_stop: impl Fn() -> bool) -> io::Result<bool> {
        let get_range_end = |index: usize| {
            let mut id = LAST_ID;
            id.0[0] = ((index + 1) * 256 / SCAN_RANGE_COUNT - 1) as u8;
            id
        };
        let should_stop = &should_stop;
        let scan_range = |index: usize| async move {
            let mut start = index.checked_sub(1).map(get_range_end);
            loop {
                let step = self.run_scan_step(start, get_range_end(index)).await?;
                start = step.next_start;
                if start.is_none() || should_stop() {
                    return io::Result::Ok(start.is_none());
                }
            }
        };
        let flags = try_join_all((0..SCAN_RANGE_COUNT).map(scan_range)).await?;
        Ok(!flags.contains(&false))
    }

    async fn wait_for_queue_space(&self) {
        while self.repairs.lock().is_congested() {
            sleep(MAX_SCAN_PAUSE).await;
        }
    }

    async fn run_scan_step(
        self: &Arc<Self>,
        start: Option<BlobId>,
        end: BlobId,
    ) -> io::Result<ScanStep> {
        self.wait_for_queue_space().await;
        let result = self
            .run_blocking(move |mirror| mirror.scan_rows(start, end))
            .await;
        self.has_scanned.store(true, Relaxed);
        result
    }

    /// Checks the first rows whose ids follow `start` and are at most `end`.
    fn scan_rows(&self, start: Option<BlobId>, end: BlobId) -> io::Result<ScanStep> {
        let mut rows = self.store.list_rows(start, SCAN_STEP_ROW_COUNT)?;
        rows.retain(|&(id, _)| id <= end);
        let next_start = rows.get(SCAN_STEP_ROW_COUNT - 1).map(|(id, _)| *id);
        self.store.remove_stored_rows(&mut rows)?;
        let mut missing_ids = Vec::new();
        let mut has_found_damage = self.store.record_deletions(&mut rows)? > 0;
        for (id, row) in rows {
            match self.store.check_file(id, Some(row)) {
                Ok(true) => continue,
                Ok(false) => has_found_damage |= row.file.is_some(),
                Err(error) => self.report_disk_error(&error),
            }
            missing_ids.extend(self.placement.read().is_holder(id).then_some(id));
        }
        // The follower queues a new blob before it releases this lock, so that is not damage.
        drop(self.follower_lock.lock());
        for id in missing_ids {
            if let Some(row) = self.store.find_row(id)?
                && !self.store.is_stored(id)
            {
                self.queue_blob(id, row, Cause::Damage);
            }
        }
        Ok(ScanStep {
            next_start,
            needs_urgent_scan: has_found_damage,
        })
    }

    /// Hashes every blob again, forever, at `rate` bytes per second.
    pub(crate) async fn run_scrubber(self: &Arc<Self>, rate: Option<NonZeroU64>) {
        // A mirror may restart more often than it completes a pass.
        let mut start = Some(BlobId(rand::random()));
        let mut previous_id = BlobId([0; 32]);
        sleep(SCRUB_PAUSE).await;
        loop {
            let list_rows = move |mirror: &Self| mirror.store.list_rows(start, SCAN_STEP_ROW_COUNT);
            let rows = self.run_blocking(list_rows).await.unwrap_or_default();
            start = rows.last().map(|(id, _)| *id);
            for (id, row) in rows.into_iter().filter(|(_, row)| row.file.is_some()) {
                if let Err(error) = self.run_blocking(move |mirror| mirror.scrub_blob(id)).await {
                    self.report_disk_error(&error);
                }
                sleep(compute_scrub_pause(rate, row.nar_size, previous_id, id)).await;
                previous_id = id;
            }
            if start.is_none() {
                sleep(SCRUB_PAUSE).await;
            }
        }
    }

    fn scrub_blob(&self, id: BlobId) -> io::Result<()> {
        match self.server.scrub_blob(id) {
            // The error may be transient, so the file stays. A scan hashes it again, or has it replaced.
            Err(error) if ReadFailure::from_error(&error) == ReadFailure::Unavailable => self
                .store
                .update(|update| update.record_missing_file(id))
                .and(Err(error.into())),
            _ => Ok(()),
        }
    }

    /// Each time that the mirror has caught up with the log, deletes the temporary files of earlier
    /// processes and charges the files that the table lacks.
    pub(crate) async fn run_sweeps(self: &Arc<Self>) {
        loop {
            self.sweep_requested.notified().await;
            let mut result = self
                .run_blocking(|mirror| mirror.run_logs.adopt_files(&mirror.store.database))
                .await;
            for shard in 0..=u8::MAX {
                result = result.and(
                    self.run_blocking(move |mirror| mirror.sweep_shard(shard))
                        .await,
                );
            }
            if let Err(error) = result {
                self.report_disk_error(&error);
            }
        }
    }

    fn sweep_shard(&self, shard: u8) -> io::Result<()> {
        let ids = self.store.directory.clean_shard(shard)?;
        ids.into_iter().try_for_each(|id| self.store.adopt_file(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_scrub_rate_grows_with_the_store() {
        let count_days = |rate, nar_size| {
            let ids = Vec::from_iter((0..=u8::MAX).map(|byte| BlobId([byte; 32])));
            let pauses = ids.windows(2);
            let pauses = pauses.map(|ids| compute_scrub_pause(rate, nar_size, ids[0], ids[1]));
            (pauses.sum::<Duration>().as_secs_f64() / 86_400.0).round()
        };
        assert_eq!(count_days(None, 1 << 35), 6.0);
        assert_eq!(count_days(None, 1 << 40), 30.0);
        assert_eq!(count_days(NonZeroU64::new(16 << 20), 1 << 40), 193.0);
    }
}
