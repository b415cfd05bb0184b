//! A deterministic replacement for the threads, clocks, randomness and sockets of Linux.
//!
//! [`symbols`] defines functions with libc's names, so the linker binds the unmodified roles, tokio and
//! the standard library to them. All simulated threads take turns on one real thread, and switch only in
//! a blocking call. The seed chooses the next thread and every latency. Files are real.

mod context;
mod descriptors;
mod files;
mod network;
mod symbols;
mod threads;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::descriptors::Descriptors;
use self::files::Files;
pub(crate) use self::network::Flow;
use self::network::{Endpoint, Network};
use self::threads::{ThreadId, Threads};

/// The index of a simulated process. It stays the same across restarts, so it also names a machine.
pub(crate) type ProcessId = usize;
/// An `errno` value, or the result of a system call.
type SystemResult = Result<isize, libc::c_int>;

/// The process of the first thread, which runs the clients and injects the faults.
pub(crate) const DRIVER_PROCESS: ProcessId = 0;

static KERNEL: LazyLock<Mutex<Kernel>> = LazyLock::new(|| Mutex::new(Kernel::new()));

#[derive(Default)]
struct Process {
    name: String,
    is_paused: bool,
    /// Its last write to the log.
    last_output: String,
    /// The threads that became runnable during the pause.
    deferred_threads: Vec<ThreadId>,
    /// The duration of an `fsync`. If the range is empty, the call does not block.
    sync_latency: Range<Duration>,
}

enum Timer {
    WakeThread(ThreadId),
    DeliverPackets(Endpoint),
}

/// The due time, and a sequence number that makes the key unique.
type TimerKey = (Duration, u64);

struct Kernel {
    /// The virtual time since the start.
    now: Duration,
    rng: SmallRng,
    timers: BTreeMap<TimerKey, Timer>,
    timer_count: u64,
    processes: Vec<Process>,
    threads: Threads,
    descriptors: Descriptors,
    network: Network,
    files: Files,
    /// Covers the time, the connection and the bytes of each send.
    trace: blake3::Hasher,
}

impl Kernel {
    fn new() -> Self {
        Self {
            now: Duration::ZERO,
            rng: SmallRng::seed_from_u64(0),
            timers: BTreeMap::new(),
            timer_count: 0,
            processes: vec![Process {
                name: "driver".to_owned(),
                ..Process::default()
            }],
            threads: Threads::new(),
            descriptors: Descriptors::default(),
            network: Network::default(),
            files: Files::default(),
            trace: blake3::Hasher::new(),
        }
    }

    fn add_timer(&mut self, due_time: Duration, timer: Timer) -> TimerKey {
        self.timer_count += 1;
        let key = (due_time, self.timer_count);
        self.timers.insert(key, timer);
        key
    }

    fn draw_duration(&mut self, range: Range<Duration>) -> Duration {
        self.rng.random_range(range)
    }
}

/// `operation` must not call a function of [`symbols`].
fn with_kernel<T>(operation: impl FnOnce(&mut Kernel) -> T) -> T {
    operation(&mut KERNEL.try_lock().expect("the kernel is not reentrant"))
}

pub(crate) fn set_seed(seed: u64) {
    with_kernel(|kernel| kernel.rng = SmallRng::seed_from_u64(seed));
}

/// Sends the standard error of all processes to `file`, and the standard output of all but the driver.
pub(crate) fn set_log_file(file: std::fs::File) {
    with_kernel(|kernel| kernel.files.log_file = Some(file));
}

pub(crate) fn compute_trace_hash() -> blake3::Hash {
    with_kernel(|kernel| kernel.trace.finalize())
}

/// Returns a process without threads.
pub(crate) fn create_process(name: String) -> ProcessId {
    with_kernel(|kernel| {
        kernel.processes.push(Process {
            name,
            ..Process::default()
        });
        kernel.processes.len() - 1
    })
}

/// Moves the calling thread, and with it every thread and socket that it creates later, to `process`.
pub(crate) fn enter_process(process: ProcessId) {
    with_kernel(|kernel| kernel.threads.get_current().process = process);
}

pub(crate) fn get_process_name() -> String {
    with_kernel(|kernel| {
        kernel.processes[kernel.threads.get_current().process]
            .name
            .clone()
    })
}

/// Returns what the calling thread's process last wrote to the log.
pub(crate) fn get_last_output() -> String {
    with_kernel(|kernel| {
        kernel.processes[kernel.threads.get_current().process]
            .last_output
            .clone()
    })
}

/// As SIGKILL: no thread of `process` runs again and no destructor runs. Its sockets close and its file
/// locks end.
pub(crate) fn kill_process(process: ProcessId) {
    threads::wait_until_idle();
    with_kernel(|kernel| {
        kernel.remove_threads(process);
        kernel.close_descriptors(process);
        kernel.files.release_locks(process);
    });
}

/// As SIGSTOP or SIGCONT. The sockets of a paused process still accept connections and bytes.
pub(crate) fn set_paused(process: ProcessId, is_paused: bool) {
    threads::wait_until_idle();
    with_kernel(|kernel| kernel.set_paused(process, is_paused));
}

pub(crate) fn set_sync_latency(process: ProcessId, latency: Range<Duration>) {
    with_kernel(|kernel| kernel.processes[process].sync_latency = latency);
}

/// Sets the one-way latency of most packets.
pub(crate) fn set_network_latency(latency: Range<Duration>) {
    with_kernel(|kernel| kernel.network.latency = latency);
}

/// Holds the packets of `flows` until the result is dropped, as TCP's retransmissions would.
pub(crate) fn block_flows(flows: Vec<Flow>) -> BlockedFlows {
    with_kernel(|kernel| kernel.network.block_flows(&flows));
    BlockedFlows(flows)
}

#[must_use]
pub(crate) struct BlockedFlows(Vec<Flow>);

impl Drop for BlockedFlows {
    fn drop(&mut self) {
        with_kernel(|kernel| kernel.unblock_flows(&self.0));
    }
}
