//! Keeps the supervisor and a sequential build on one CPU.
//!
//! At a stop, each side wakes the other and goes to sleep. The kernel would pick an idle CPU for every
//! wake-up, which in a virtual machine costs far more than the stop's own work. Placement changes only
//! the speed. See journal/sealing.md.

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use super::tracee::Tracee;

/// After this long every thread gets all CPUs back. So a long computation does not share its CPU, and
/// the kernel can move the build away from a busy one.
const PIN_DURATION: Duration = Duration::from_millis(30);

pub(super) struct Placement {
    all_cpus: CpuSet,
    shared_cpu: CpuSet,
    /// Empty, or the supervisor and the threads that run on its CPU.
    pinned_threads: Arc<Mutex<Vec<i32>>>,
    release_requests: mpsc::Sender<()>,
}

impl Placement {
    pub(super) fn new() -> io::Result<Self> {
        let all_cpus = sched_getaffinity(None)?;
        let pinned_threads = Arc::<Mutex<Vec<i32>>>::default();
        let (release_requests, requests) = mpsc::channel();
        let threads = Arc::clone(&pinned_threads);
        std::thread::Builder::new().spawn(move || {
            for () in requests {
                std::thread::sleep(PIN_DURATION);
                for id in threads.lock().unwrap().drain(..) {
                    set_affinity(id, &all_cpus);
                }
            }
        })?;
        Ok(Self {
            all_cpus,
            shared_cpu: CpuSet::new(),
            pinned_threads,
            release_requests,
        })
    }

    /// Decides where a stopped thread continues.
    pub(super) fn place_thread(&mut self, tracee: Tracee, is_sequential: bool) {
        let mut threads = self.pinned_threads.lock().unwrap();
        if threads.contains(&tracee.0) == is_sequential {
            return;
        }
        if !is_sequential {
            threads.retain(|id| *id != tracee.0);
            return set_affinity(tracee.0, &self.all_cpus);
        }
        if threads.is_empty() {
            self.shared_cpu = CpuSet::new();
            self.shared_cpu.set(sched_getcpu());
            threads.push(gettid().as_raw_pid());
            set_affinity(threads[0], &self.shared_cpu);
            // The receiver lives as long as this sender.
            let _ = self.release_requests.send(());
        }
        threads.push(tracee.0);
        set_affinity(tracee.0, &self.shared_cpu);
    }

    /// Does the same for a new thread, which may have inherited either affinity.
    pub(super) fn place_new_thread(&mut self, tracee: Tracee, is_sequential: bool) {
        if is_sequential {
            self.place_thread(tracee, true)
        } else {
            set_affinity(tracee.0, &self.all_cpus)
        }
    }
}

fn set_affinity(thread_id: i32, cpus: &CpuSet) {
    // The thread may have exited.
    let _ = sched_setaffinity(Pid::from_raw(thread_id), cpus);
}
