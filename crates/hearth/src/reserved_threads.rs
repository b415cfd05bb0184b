//! Starts the threads that a node needs while the system refuses new ones.

use std::sync::mpsc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::task::spawn_blocking;

/// The longest time for which a blocking task waits for the reserved thread.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The reserved thread runs the queued tasks if no other has run its probe within this time.
const PROBE_TIMEOUT: Duration = Duration::from_millis(10);

/// Keeps one thread in a runtime's blocking pool, because `spawn_blocking` panics if the pool is empty
/// and cannot grow. Drop it before the runtime.
pub(crate) struct ReservedThread {
    _stop_sender: mpsc::Sender<()>,
}

impl ReservedThread {
    pub(crate) fn new(runtime: &Runtime) -> Self {
        let (_stop_sender, stop_receiver) = mpsc::channel();
        runtime.spawn_blocking(move || occupy_thread(stop_receiver));
        Self { _stop_sender }
    }
}

/// Each probe also repeats the attempt to start a thread for the queued tasks.
fn occupy_thread(stop_receiver: mpsc::Receiver<()>) {
    let mut delay = Duration::ZERO;
    while stop_receiver.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Timeout) {
        let (sender, receiver) = mpsc::channel();
        spawn_blocking(move || sender.send(()));
        if receiver.recv_timeout(PROBE_TIMEOUT).is_err() {
            spawn_blocking(move || occupy_thread(stop_receiver));
            return;
        }
        delay = PROBE_INTERVAL;
    }
}
