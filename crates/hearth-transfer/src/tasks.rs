//! Moves work off the async threads.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinError;

/// Slots beyond one for each core, which cover threads that wait for the disk.
const EXTRA_SLOT_COUNT: usize = 2;

/// Shared by all fetchers of the process. More threads would starve the ones that read sockets,
/// which looks like slow sources, and each would keep its own decompressor and allocator pages.
static COMPUTE_SLOTS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) + EXTRA_SLOT_COUNT)
});

/// Enough to keep a disk's queue full.
static DISK_SLOTS: Semaphore = Semaphore::const_new(32);

tokio::task_local! {
    /// Each blocking step of the task holds a clone, which outlives a cancellation of the task. So
    /// the channel closes only when no step can write to a destination any more.
    pub(crate) static STEP_GUARD: mpsc::Sender<()>;
}

/// The steps that wait for one of [`DISK_SLOTS`].
pub static DISK_QUEUE: WaitCounter = WaitCounter::new();

/// Counts the tasks that wait for a resource, so that a server can refuse work before it queues.
#[derive(Debug, Default)]
pub struct WaitCounter(AtomicUsize);

impl WaitCounter {
    pub const fn new() -> Self {
        Self(AtomicUsize::new(0))
    }

    pub fn get_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub async fn wait_for<T>(&self, resource: impl Future<Output = T>) -> T {
        struct Guard<'a>(&'a AtomicUsize);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        self.0.fetch_add(1, Relaxed);
        let _guard = Guard(&self.0);
        resource.await
    }
}

/// Where a synchronous step runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Workload {
    /// It costs less than the handoff to another thread.
    Brief,
    /// It keeps a core busy, with decompression or with file system calls.
    Compute,
    /// It mostly waits for a disk.
    Disk,
    /// It may wait for anything, so it takes no slot.
    Blocking,
}

impl Workload {
    /// Classifies the decoding of `nar_size` bytes.
    pub(crate) fn from_size(nar_size: u64) -> Self {
        const MAX_BRIEF_BYTES: u64 = 64 << 10;
        if nar_size <= MAX_BRIEF_BYTES {
            Self::Brief
        } else {
            Self::Compute
        }
    }

    pub(crate) async fn run<T: Send + 'static>(
        self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let slot = match self {
            Self::Brief => return step(),
            Self::Compute => COMPUTE_SLOTS.acquire().await.ok(),
            Self::Disk => DISK_QUEUE.wait_for(DISK_SLOTS.acquire()).await.ok(),
            Self::Blocking => None,
        };
        let guard = STEP_GUARD.try_with(Clone::clone).ok();
        run_blocking(move || ((step(), slot).0, guard)).await.0
    }
}

/// Runs blocking `work` off the async threads.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

/// As [`run_blocking`], for `work` that mostly waits for a disk. Such steps share a few threads.
pub async fn run_disk_step<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    Workload::Disk.run(work).await
}

/// Awaits a task that only a runtime shutdown can cancel, and propagates its panic.
pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
