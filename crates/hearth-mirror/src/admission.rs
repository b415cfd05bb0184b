//! Refuses requests before they queue, so that a mirror under overload keeps serving at its capacity.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use hearth_api::mirror::MAX_QUERIED_BLOB_COUNT;
use hearth_io::HttpError;
use hearth_transfer::server::BlobPath;
use hearth_transfer::{DISK_QUEUE, WaitCounter};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Mirror;

/// The ids of all long queries that run or wait.
const MAX_PENDING_ID_COUNT: usize = 4 * MAX_QUERIED_BLOB_COUNT;
/// More of them would share the processors, and all miss their clients' timeouts together.
const MAX_RUNNING_QUERY_COUNT: usize = 4;
/// A quarter of the timeout of mirrors and schedulers.
const MAX_QUERY_WAIT: Duration = Duration::from_millis(500);
/// For each [`QueryQueue`]. More threads would take the processors from uploads.
const QUERY_THREAD_COUNT: usize = 2;
const MAX_WAITING_QUERY_COUNT: usize = 4096;
/// A step that has waited for this long is refused, so that its client learns of the overload.
const MAX_STEP_WAIT: Duration = Duration::from_millis(1500);
/// While this many steps wait, a thread pauses after each for the next multiple of its duration.
const MIN_FLOOD_QUERY_COUNT: usize = 128;
const FLOOD_PAUSE_FACTOR: u32 = 8;

/// Each class is refused while this many steps wait for a thread. A class under overload holds the
/// queue at its own limit, and so displaces only the lower ones.
#[derive(Clone, Copy)]
pub(crate) enum RequestClass {
    /// The first request for a blob that no build or install needs yet.
    OptionalUpload = 256,
    Query = 512,
    /// A request for a needed blob, or for an upload in progress, whose refusal would waste the
    /// earlier ones.
    PriorityUpload = 1024,
}

fn create_overload_error(reason: String) -> HttpError {
    let message = format!("the mirror is overloaded: {reason}");
    HttpError::overloaded(message)
}

/// Runs the blocking steps of anonymous requests. It has its own threads and its own limit, so a flood
/// of them keeps no upload, copy or log entry waiting.
pub(crate) struct QueryQueue {
    permits: Arc<Semaphore>,
    waiting_steps: WaitCounter,
}

impl QueryQueue {
    pub(crate) fn new() -> Self {
        Self {
            permits: Arc::new(Semaphore::new(QUERY_THREAD_COUNT)),
            waiting_steps: WaitCounter::new(),
        }
    }

    pub(crate) async fn run_step<T: Send + 'static>(
        &self,
        mirror: &Arc<Mirror>,
        step: impl FnOnce(&Mirror) -> T + Send + 'static,
    ) -> Result<T, HttpError> {
        let waiting_count = self.waiting_steps.get_count();
        let refuse_query = || {
            mirror.metrics.shed_request_count.inc();
            create_overload_error(format!("{waiting_count} queries wait for a thread"))
        };
        if waiting_count >= MAX_WAITING_QUERY_COUNT {
            return Err(refuse_query());
        }
        let permit = tokio::time::timeout(MAX_STEP_WAIT, self.permits.clone().acquire_owned());
        let permit = self
            .waiting_steps
            .wait_for(permit)
            .await
            .map_err(|_| refuse_query())?;
        let mirror = mirror.clone();
        let is_flooded = self.waiting_steps.get_count() >= MIN_FLOOD_QUERY_COUNT;
        let run_step = move || {
            let started_at = Instant::now();
            let value = step(&mirror);
            if is_flooded {
                let pause = (started_at.elapsed() * FLOOD_PAUSE_FACTOR).min(MAX_STEP_WAIT);
                tokio::spawn(async move { (tokio::time::sleep(pause).await, permit).0 });
            }
            value
        };
        Ok(hearth_transfer::run_blocking(run_step).await)
    }
}

/// Admits the queries about many blobs.
pub(crate) struct LongQueries {
    id_permits: Semaphore,
    run_permits: Semaphore,
}

impl LongQueries {
    pub(crate) fn new() -> Self {
        Self {
            id_permits: Semaphore::new(MAX_PENDING_ID_COUNT),
            run_permits: Semaphore::new(MAX_RUNNING_QUERY_COUNT),
        }
    }

    pub(crate) async fn admit_query(
        &self,
        id_count: usize,
    ) -> Result<[SemaphorePermit<'_>; 2], HttpError> {
        let id_permit = self
            .id_permits
            .try_acquire_many(id_count as u32)
            .map_err(|_| {
                create_overload_error(format!("{MAX_PENDING_ID_COUNT} ids are being queried"))
            })?;
        match tokio::time::timeout(MAX_QUERY_WAIT, self.run_permits.acquire()).await {
            Ok(Ok(run_permit)) => Ok([id_permit, run_permit]),
            _ => Err(create_overload_error(format!(
                "the query has waited for {MAX_QUERY_WAIT:?}"
            ))),
        }
    }
}

impl Mirror {
    pub(crate) fn check_capacity(&self, class: RequestClass) -> Result<(), HttpError> {
        let waiting_count = self.blocking_queue.get_count() + DISK_QUEUE.get_count();
        if waiting_count < class as usize {
            return Ok(());
        }
        self.metrics.shed_request_count.inc();
        Err(create_overload_error(format!(
            "{waiting_count} steps wait for the disk"
        )))
    }
}

/// A middleware. It runs before the request's body is read.
pub(crate) async fn admit_query(
    State(mirror): State<Arc<Mirror>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    mirror.check_capacity(RequestClass::Query)?;
    Ok(next.run(request).await)
}

/// As [`admit_query`], for uploads. It reads only memory.
pub(crate) async fn admit_upload(
    State(mirror): State<Arc<Mirror>>,
    BlobPath(id): BlobPath,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let has_priority = mirror.is_receiving(id) || mirror.repairs.lock().is_needed(id);
    let class = if has_priority {
        RequestClass::PriorityUpload
    } else {
        RequestClass::OptionalUpload
    };
    mirror
        .check_capacity(class)
        .inspect_err(|_| mirror.repairs.lock().record_overload(Instant::now(), id))?;
    Ok(next.run(request).await)
}
