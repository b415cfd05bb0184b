//! Reads the rows of a large release's later steps on other cores. Reading is nine tenths of a plan's time.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// The most steps that are read at once.
pub(crate) const READ_AHEAD_LENGTH: usize = 256;
/// Fewer reads are not worth waking a thread, so a small release starts none.
const MIN_PARALLEL_READ_COUNT: usize = 32;
const MAX_THREAD_COUNT: usize = 8;

/// The caller holds the state's lock, for which jobs in rayon's global pool may be waiting. It is `None`
/// if the system refuses the threads.
static READ_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = ThreadPoolBuilder::new().num_threads(core_count.min(MAX_THREAD_COUNT));
    builder.thread_name(|_| "read-ahead".into()).build().ok()
});

/// Returns the result of `read` for each of `steps`, of which `read_count` need a row.
pub(crate) fn read_steps<T: Send, R: Send>(
    steps: Vec<T>,
    read_count: usize,
    read: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    if read_count >= MIN_PARALLEL_READ_COUNT
        && let Some(pool) = &*READ_POOL
    {
        pool.install(|| steps.into_par_iter().map(read).collect())
    } else {
        steps.into_iter().map(read).collect()
    }
}
