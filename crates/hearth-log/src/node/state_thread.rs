//! The one thread that screens and applies records.
//!
//! Both read the same rows and exclude each other. On one thread the rows stay in one core's cache
//! and one allocator heap, and no lock changes hands (journal/log-state-thread.md).

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc;

use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;

/// Runs jobs in the order of their submission. The thread ends when this value is dropped.
pub(super) struct StateThread(mpsc::Sender<Job>);

impl StateThread {
    pub(super) fn spawn() -> std::io::Result<Self> {
        let (sender, jobs) = mpsc::channel::<Job>();
        std::thread::Builder::new()
            .name("log-state".into())
            .spawn(move || jobs.into_iter().for_each(|job| job()))?;
        Ok(Self(sender))
    }

    /// Runs `work` even if the future is dropped. A panic continues in the caller.
    pub(super) fn run_job<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let job = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
        let _ = self.0.send(Box::new(job));
        async {
            let result = receiver.await.expect("the state thread runs every job");
            result.unwrap_or_else(|panic| resume_unwind(panic))
        }
    }
}
