//! Starts threads that the system may refuse.

use std::sync::mpsc;
use std::thread::{Builder, JoinHandle};

/// As [`Builder::spawn`], but a failure returns `work`.
pub fn try_spawn<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
    builder: Builder,
    work: F,
) -> Result<JoinHandle<T>, F> {
    let (sender, receiver) = mpsc::channel::<F>();
    let run_work = move || receiver.recv().expect("the work is sent after the spawn")();
    let Ok(thread) = builder.spawn(run_work) else {
        return Err(work);
    };
    sender.send(work).map(|()| thread).map_err(|error| error.0)
}

/// The CPU time of one thread, which any thread can read. It calls libc, whose clocks
/// `hearth-simulation` replaces.
#[derive(Debug, Clone, Copy)]
pub struct CpuClock(libc::clockid_t);

impl CpuClock {
    pub fn for_current_thread() -> Self {
        let mut id = libc::CLOCK_THREAD_CPUTIME_ID;
        // SAFETY: the calling thread is alive, and the call writes one `clockid_t`.
        unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut id) };
        Self(id)
    }

    /// Returns zero once the thread has ended.
    pub fn read_time(self) -> std::time::Duration {
        let mut time = libc::timespec {
            tv_sec: 0,
            tv_nsec: 0,
        };
        // SAFETY: the call writes one `timespec`. A failure leaves it at 0.
        unsafe { libc::clock_gettime(self.0, &raw mut time) };
        std::time::Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}
