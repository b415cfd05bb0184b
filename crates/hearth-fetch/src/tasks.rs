//! Moves work off the async threads.

use std::sync::LazyLock;

use tokio::sync::Semaphore;
use tokio::task::JoinError;

/// Slots beyond one for each core, which cover threads that wait for the disk.
const EXTRA_SLOT_COUNT: usize = 2;

/// Shared by all fetchers of the process. More threads would starve the ones that read sockets,
/// which looks like slow sources, and each would keep its own decompressor and allocator pages.
static COMPUTE_SLOTS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from) + EXTRA_SLOT_COUNT)
});

/// Where a synchronous step runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Workload {
    /// It costs less than the handoff to another thread.
    Brief,
    /// It keeps a core busy, with decompression or with file system calls.
    Compute,
    /// It may wait for anything, so it takes no compute slot.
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
        match self {
            Self::Brief => step(),
            Self::Blocking => run_blocking(step).await,
            Self::Compute => {
                let slot = COMPUTE_SLOTS.acquire().await;
                run_blocking(move || (step(), slot).0).await
            }
        }
    }
}

/// Runs blocking `work` off the async threads.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(work)).await
}

/// Awaits a task that only a runtime shutdown can cancel, and propagates its panic.
pub(crate) async fn join_task<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
