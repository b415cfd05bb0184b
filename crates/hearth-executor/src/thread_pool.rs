//! Starts rayon's global pool. If its implicit start fails, every later use in the process panics.

use std::thread::{Builder, sleep};
use std::time::Duration;

use hearth_io::thread::try_spawn;

const SPAWN_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A limit that lasts for this many attempts is probably permanent.
const MAX_SPAWN_ATTEMPTS: u32 = 600;

/// Blocks while the system refuses new threads, for a minute each at most. Later calls do nothing.
pub fn start_thread_pool() {
    let spawn_worker = |worker: rayon::ThreadBuilder| {
        let mut run_worker = move || worker.run();
        for _ in 0..MAX_SPAWN_ATTEMPTS {
            match try_spawn(Builder::new(), run_worker) {
                Ok(_) => return Ok(()),
                Err(work) => run_worker = work,
            }
            sleep(SPAWN_RETRY_DELAY);
        }
        Err(std::io::ErrorKind::WouldBlock.into())
    };
    let _ = rayon::ThreadPoolBuilder::new()
        .spawn_handler(spawn_worker)
        .build_global();
}
