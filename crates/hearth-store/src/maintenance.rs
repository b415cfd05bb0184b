//! The background threads of a store: one merges runs, and one verifies them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::StoreError;
use crate::file::RowFile;
use crate::merge::merge_rows;
use crate::run::{Run, drop_unneeded_tombstones, write_run};

/// A run is merged once the newer runs together have this multiple of its size. So there are at most
/// about three runs for each factor of four in size, and each row is rewritten once for each factor.
const MERGE_SIZE_RATIO: u64 = 3;
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const SCRUB_BYTES_PER_SECOND: f64 = 64e6;

type Job = fn(&RowFile, &AtomicBool) -> Result<(), StoreError>;

/// Returns how many of the newest `runs` to merge, if their copy fits in half of `free_bytes`.
fn count_mergeable_runs(runs: &[Arc<Run>], free_bytes: u64) -> Option<usize> {
    let mut newer_bytes = 0;
    runs.iter()
        .enumerate()
        .filter_map(|(index, run)| {
            let is_due = newer_bytes >= run.byte_count * MERGE_SIZE_RATIO;
            newer_bytes += run.byte_count;
            (is_due && newer_bytes <= free_bytes / 2).then_some(index + 1)
        })
        .last()
}

pub(crate) fn merge_runs(file: &RowFile, is_cancelled: &AtomicBool) -> Result<(), StoreError> {
    loop {
        let runs = file.list_runs();
        let status = rustix::fs::statvfs(&file.run_directory.path).map_err(io::Error::from)?;
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        let Some(run_count) = count_mergeable_runs(&runs, free_bytes) else {
            return Ok(());
        };
        let (inputs, older_runs) = runs.split_at(run_count);
        let rows = merge_rows(inputs.iter().map(|run| run.iterate_rows([0; _])).collect());
        let rows = drop_unneeded_tombstones(rows, older_runs).map(|row| {
            if is_cancelled.load(Relaxed) {
                return Err(io::Error::other("the store was closed").into());
            }
            row
        });
        file.replace_runs(inputs, write_run(&file.run_directory, rows)?)?;
        inputs.iter().for_each(|run| run.remove_file());
    }
}

fn verify_runs(file: &RowFile, is_cancelled: &AtomicBool) -> Result<(), StoreError> {
    let throttle = |byte_count| {
        let delay = Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND);
        std::thread::park_timeout(delay);
        !is_cancelled.load(Relaxed)
    };
    file.list_runs()
        .into_iter()
        .try_for_each(|run| run.verify_chunks(throttle))
}

/// Cancels its thread and waits for it when it is dropped.
#[derive(Default)]
struct Worker {
    thread: Option<JoinHandle<Result<(), StoreError>>>,
    is_cancelled: Arc<AtomicBool>,
}

impl Worker {
    /// Does nothing while the previous job runs, or if the system refuses a thread.
    fn start_job(&mut self, name: &str, file: &Arc<RowFile>, job: Job) {
        if self.thread.is_none() {
            let file = file.clone();
            let is_cancelled = self.is_cancelled.clone();
            let builder = std::thread::Builder::new().name(name.into());
            self.thread = builder.spawn(move || job(&file, &is_cancelled)).ok();
        }
    }

    /// Fails if a finished job found corruption. The rows stay readable after any other failure.
    fn check_result(&mut self) -> Result<(), StoreError> {
        let thread = self.thread.take_if(|thread| thread.is_finished());
        match thread.and_then(|thread| thread.join().ok()) {
            Some(Err(StoreError::Io(error))) => {
                tracing::warn!(%error, "cannot merge or verify the index");
                Ok(())
            }
            result => result.unwrap_or(Ok(())),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_cancelled.store(true, Relaxed);
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            let _ = thread.join();
        }
    }
}

#[derive(Default)]
pub(crate) struct Maintenance {
    merger: Worker,
    scrubber: Worker,
    last_scrub_time: Option<Instant>,
}

impl Maintenance {
    pub(crate) fn start_merge(&mut self, file: &Arc<RowFile>) {
        self.merger.start_job("merge", file, merge_runs);
    }

    /// Starts a scrub if one is due, and fails if a job has found corruption.
    pub(crate) fn poll_jobs(&mut self, file: &Arc<RowFile>) -> Result<(), StoreError> {
        if self
            .last_scrub_time
            .is_none_or(|time| time.elapsed() > SCRUB_INTERVAL)
        {
            self.last_scrub_time = Some(Instant::now());
            self.scrubber.start_job("scrub", file, verify_runs);
        }
        self.merger.check_result()?;
        self.scrubber.check_result()
    }
}
