//! Turns a list of blobs into requests: large ones first and singly, small ones in batches.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_blob::FRAME_BYTES;
use hearth_core::BlobRef;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH, MAX_BATCHED_BLOB_BYTES, fetch_batch};
use crate::fetcher::Engine;
use crate::frame_reader::BlobContext;
use crate::progress::{BYTES_PER_EXTRA_REQUEST, MIN_CONCURRENCY};
use crate::ranking::SourceList;
use crate::sink::DestinationSink;
use crate::tasks::{STEP_GUARD, join_task};
use crate::{DeltaBase, Destination, FetchError};

/// Bounds the buffers of all requests in flight, apart from read-ahead segments.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;
/// A large blob holds a frame in its sink, one in verification and one in the connection.
const MAX_BUFFERED_BYTES_PER_BLOB: u64 = 4 * FRAME_BYTES as u64;
/// A smaller blob stays in a batch even if it has a base. Its delta is not worth a request.
const MIN_UNBATCHED_DELTA_BYTES: u64 = 16 << 10;
/// The same while the mirrors are slow, when only the headers of a request count.
const MIN_SLOW_DELTA_BYTES: u64 = 1 << 10;
const THROUGHPUT_WINDOW: Duration = Duration::from_secs(1);
/// How soon a higher throughput is noticed when no request finishes.
const GROWTH_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Job {
    /// The index in the caller's list.
    pub(crate) index: usize,
    pub(crate) blob: BlobRef,
    pub(crate) destination: Destination,
    pub(crate) base: Option<DeltaBase>,
}

impl Job {
    /// Returns whether a slow mirror delivers the blob sooner as a delta than in a batch.
    pub(crate) fn needs_delta_if_slow(&self) -> bool {
        self.base.is_some() && self.blob.size >= MIN_SLOW_DELTA_BYTES
    }
}

/// Small blobs that the same sources have failed to deliver in a batch.
#[derive(Default)]
pub(crate) struct Group {
    /// In increasing size. Requests take from the end.
    pub(crate) jobs: Vec<Job>,
    pub(crate) asked_indexes: Vec<usize>,
    /// Whether the blobs must be requested singly from now on.
    pub(crate) is_unbatched: bool,
    /// Set while full sources refuse the batch.
    pub(crate) refused_since: Option<Instant>,
}

pub(crate) struct Outcome {
    pub(crate) finished_indexes: Vec<usize>,
    pub(crate) remaining: Group,
}

/// Allows one more request for each one that finished, or each unit of bytes that arrived, lately.
struct ConcurrencyLimit {
    window_started_at: Instant,
    window_start_credit: u64,
    previous_window_credit: u64,
    finished_count: u64,
}

impl ConcurrencyLimit {
    fn new(engine: &Engine) -> Self {
        Self {
            window_started_at: Instant::now(),
            window_start_credit: engine.received_bytes.load(Relaxed) / BYTES_PER_EXTRA_REQUEST,
            previous_window_credit: 0,
            finished_count: 0,
        }
    }

    fn compute_limit(&mut self, engine: &Engine) -> usize {
        let total_credit =
            engine.received_bytes.load(Relaxed) / BYTES_PER_EXTRA_REQUEST + self.finished_count;
        let credit = total_credit - self.window_start_credit;
        if self.window_started_at.elapsed() >= THROUGHPUT_WINDOW {
            self.window_started_at = Instant::now();
            self.window_start_credit = total_credit;
            self.previous_window_credit = credit;
        }
        let limit = MIN_CONCURRENCY + credit.max(self.previous_window_credit) as usize;
        limit.min(engine.options.max_concurrency).max(1)
    }
}

struct Planner {
    engine: Arc<Engine>,
    sources: Arc<SourceList>,
    /// In decreasing size, because the largest blob is the critical path.
    large_jobs: VecDeque<Job>,
    groups: Vec<Group>,
    /// Each result comes with the buffer size that its task reserved.
    tasks: JoinSet<(u64, Result<Outcome, FetchError>)>,
    buffered_bytes: u64,
    step_guard: mpsc::Sender<()>,
}

pub(crate) fn is_batchable(blob: BlobRef, has_base: bool) -> bool {
    (1..=MAX_BATCHED_BLOB_BYTES).contains(&blob.size)
        && (!has_base || blob.size < MIN_UNBATCHED_DELTA_BYTES)
}

pub(crate) async fn fetch_jobs(
    engine: Arc<Engine>,
    sources: Arc<SourceList>,
    mut jobs: Vec<Job>,
    cancellation: &hearth_io::CancellationToken,
    mut on_complete: impl FnMut(usize),
) -> Result<(), FetchError> {
    let Some(first_blob) = jobs.first().map(|job| job.blob) else {
        return Ok(());
    };
    jobs.sort_by_key(|job| Reverse(job.blob.size));
    let are_mirrors_slow = sources.has_only_slow_mirrors();
    let small_jobs = jobs.extract_if(.., |job| {
        engine.options.uses_batches
            && is_batchable(job.blob, job.base.is_some())
            && !(are_mirrors_slow && job.needs_delta_if_slow())
    });
    let mut group = Group {
        jobs: small_jobs.collect(),
        ..Group::default()
    };
    group.jobs.reverse();
    let mut limit = ConcurrencyLimit::new(&engine);
    let (step_guard, mut finished_steps) = mpsc::channel(1);
    let mut planner = Planner {
        step_guard,
        sources,
        engine,
        large_jobs: jobs.into(),
        groups: Vec::new(),
        tasks: JoinSet::new(),
        buffered_bytes: 0,
    };
    planner.add_group(group);
    loop {
        let max_task_count = limit.compute_limit(&planner.engine);
        while planner.has_waiting_jobs()
            && planner.tasks.len() < max_task_count
            && planner.buffered_bytes < MAX_BUFFERED_BYTES
        {
            planner.start_request();
        }
        let finished = tokio::select! {
            finished = planner.tasks.join_next() => finished,
            () = cancellation.cancelled() => {
                let error = FetchError::Unavailable { blob: first_blob, failures: Vec::new() };
                Some(Ok((0, Err(error))))
            }
            () = tokio::time::sleep(GROWTH_INTERVAL), if planner.has_waiting_jobs() => continue,
        };
        let Some(finished) = finished else {
            return Ok(());
        };
        let (buffer_size, result) = join_task(async { finished }).await;
        planner.buffered_bytes -= buffer_size;
        limit.finished_count += 1;
        match result {
            Ok(outcome) => {
                outcome
                    .finished_indexes
                    .into_iter()
                    .for_each(&mut on_complete);
                planner.add_group(outcome.remaining);
            }
            Err(error) => {
                planner.tasks.shutdown().await;
                // The caller may reuse the destinations, so no cancelled step may still run.
                drop(planner);
                finished_steps.recv().await;
                return Err(error);
            }
        }
    }
}

impl Planner {
    fn has_waiting_jobs(&self) -> bool {
        !self.large_jobs.is_empty() || !self.groups.is_empty()
    }

    fn add_group(&mut self, mut group: Group) {
        group.asked_indexes.sort_unstable();
        let is_alike = |other: &&mut Group| {
            (&other.asked_indexes, other.is_unbatched) == (&group.asked_indexes, group.is_unbatched)
        };
        match self.groups.iter_mut().find(is_alike) {
            Some(other) => {
                other.jobs.append(&mut group.jobs);
                other.refused_since = other.refused_since.or(group.refused_since);
            }
            None if group.jobs.is_empty() => {}
            None => self.groups.push(group),
        }
    }

    fn start_request(&mut self) {
        if let Some(job) = self.large_jobs.pop_front() {
            return self.start_single(job, Vec::new());
        }
        let Some(mut group) = self.groups.pop() else {
            return;
        };
        let Some(first) = group.jobs.pop() else {
            return;
        };
        let asked_indexes = group.asked_indexes.clone();
        let typical = self.engine.get_typical_speed();
        let lease = self
            .sources
            .select_source(first.blob, &typical, |index| {
                !asked_indexes.contains(&index)
            })
            .filter(|lease| !lease.state.lacks_batches.load(Relaxed))
            .filter(|_| !group.jobs.is_empty() && !group.is_unbatched);
        match lease {
            None => self.start_single(first, asked_indexes),
            Some(lease) => {
                let mut size = first.blob.size;
                let mut jobs = vec![first];
                let mut other_jobs = Vec::new();
                while jobs.len() < MAX_BATCH_LENGTH
                    && let Some(job) = group
                        .jobs
                        .pop_if(|job| size + job.blob.size <= MAX_BATCH_BYTES)
                {
                    if self.sources.is_holder(lease.index, job.blob.id) {
                        size += job.blob.size;
                        jobs.push(job);
                    } else {
                        other_jobs.push(job);
                    }
                }
                group.jobs.extend(other_jobs.into_iter().rev());
                let batch = Group {
                    jobs,
                    asked_indexes,
                    is_unbatched: false,
                    refused_since: group.refused_since,
                };
                self.spawn_task(
                    size,
                    fetch_batch(self.engine.clone(), self.sources.clone(), lease, batch),
                );
            }
        }
        if !group.jobs.is_empty() {
            self.groups.push(group);
        }
    }

    fn start_single(&mut self, job: Job, asked_indexes: Vec<usize>) {
        let context = BlobContext::new(job.blob, self.sources.clone(), asked_indexes, job.base);
        let sink = DestinationSink::Unopened(job.blob, job.destination);
        let engine = self.engine.clone();
        self.spawn_task(job.blob.size.min(MAX_BUFFERED_BYTES_PER_BLOB), async move {
            engine.fetch_to_sink(context, sink).await?;
            Ok(Outcome {
                finished_indexes: vec![job.index],
                remaining: Group::default(),
            })
        });
    }

    fn spawn_task(
        &mut self,
        buffer_size: u64,
        task: impl Future<Output = Result<Outcome, FetchError>> + Send + 'static,
    ) {
        self.buffered_bytes += buffer_size;
        let task = STEP_GUARD.scope(self.step_guard.clone(), task);
        self.tasks.spawn(async move { (buffer_size, task.await) });
    }
}
