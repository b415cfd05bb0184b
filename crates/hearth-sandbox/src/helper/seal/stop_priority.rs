//! Keeps ignored signals from starving a thread.
//!
//! Linux discards such a signal, but stops a traced thread for it. If the thread then waits for a CPU
//! for longer than the interval between signals, it finds the next one pending and executes nothing. A
//! sender stops too, at each sleep or exit. So the tracer periodically resumes only the receiver.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use super::restarts::is_signal_ignored;
use super::signals::OwnKills;
use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee};

/// A thread gets priority after this many signals, if the last one is ignored.
const SIGNALS_PER_PERIOD: u32 = 8;
const STOPS_PER_PERIOD: u32 = 64;
/// The longest wait for one stop of the thread that has priority.
const STOP_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct StopPriority {
    signal_counts: HashMap<Tracee, u32>,
    /// The thread that has priority, and the number of its remaining stops.
    period: Option<(Tracee, u32)>,
}

impl StopPriority {
    /// Returns the next stop of the thread that has priority, or else the first status of `queue`.
    pub(super) fn take_status(
        &mut self,
        queue: &mut VecDeque<(Tracee, i32)>,
        own_kills: &mut OwnKills,
    ) -> Option<(Tracee, i32)> {
        // A parent must not continue before the tracer has handled its child's exit.
        if let Some((tracee, remaining_count @ 1..)) = self.period.take()
            && queue
                .iter()
                .all(|(other, status)| *other != tracee && libc::WIFSTOPPED(*status))
            && wait_for_stop(tracee)
            && let Ok(Some(event)) = own_kills.poll_thread(tracee)
        {
            self.period = Some((tracee, remaining_count - 1));
            return Some(event);
        }
        queue.pop_front()
    }

    /// Call it for each status, before the thread is resumed.
    pub(super) fn record_status(&mut self, tracee: Tracee, status: i32) {
        let signal = libc::WSTOPSIG(status);
        if !libc::WIFSTOPPED(status) {
            self.signal_counts.remove(&tracee);
        } else if status >> 16 == 0 && signal != SYSCALL_STOP_SIGNAL && self.period.is_none() {
            let count = self.signal_counts.entry(tracee).or_default();
            *count = (*count + 1) % SIGNALS_PER_PERIOD;
            if *count == 0 && is_signal_ignored(tracee, signal) {
                self.period = Some((tracee, STOPS_PER_PERIOD));
            }
        }
    }
}

/// Returns false once `tracee` sleeps or has computed for a tick, and after [`STOP_TIMEOUT`].
fn wait_for_stop(tracee: Tracee) -> bool {
    let deadline = Instant::now() + STOP_TIMEOUT;
    let mut first_tick_count = None;
    loop {
        let tick_count = tracee.read_running_ticks();
        if tracee.is_stopped() {
            return true;
        } else if tick_count.is_none()
            || tick_count != *first_tick_count.get_or_insert(tick_count)
            || Instant::now() >= deadline
        {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
