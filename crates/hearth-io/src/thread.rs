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
