//! Blocks a thread's ignored signals while it runs a call on a socket that has a timeout.
//!
//! A repetition cannot continue such a call exactly. Only the kernel knows when a send last made
//! progress, and a control message or a `splice` has no remainder that the tracer could compute.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use super::restarts::compute_ignored_signals;
use super::tracee::Tracee;

/// Another thread can install a handler for a blocked signal, which is then delayed by at most this.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The kernel counts a socket's timeout in ticks of at most this length.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);

struct TimedCall {
    number: u64,
    timeout: Duration,
    start_time: Instant,
    /// The latest poll that has found more context switches, and their number.
    wake_time: Instant,
    switch_count: Option<u64>,
    sleep_duration: Duration,
    has_expired: bool,
}

struct ChangedMask {
    original_signals: u64,
    added_signals: u64,
    next_poll_time: Instant,
}

#[derive(Default)]
pub(super) struct TimedCalls {
    /// The latest such call of each thread.
    calls: HashMap<Tracee, TimedCall>,
    masks: HashMap<Tracee, ChangedMask>,
}

impl TimedCalls {
    /// Call it at the entry of the call `number`, which must stop again at its exit.
    pub(super) fn start_call(
        &mut self,
        tracee: Tracee,
        number: u64,
        timeout: Duration,
    ) -> io::Result<()> {
        let original_signals = tracee.get_signal_mask()?;
        let [Some(ignored), Some(caught)] =
            tracee.read_status_fields(["SigIgn:\t", "SigCgt:\t"], 16)
        else {
            return Ok(());
        };
        let added_signals = compute_ignored_signals(ignored, caught) & !original_signals;
        tracee.set_signal_mask(original_signals | added_signals)?;
        let start_time = Instant::now();
        let mask = ChangedMask {
            original_signals,
            added_signals,
            next_poll_time: start_time + POLL_INTERVAL,
        };
        self.masks.insert(tracee, mask);
        let call = TimedCall {
            number,
            timeout,
            start_time,
            wake_time: start_time,
            switch_count: None,
            sleep_duration: Duration::ZERO,
            has_expired: false,
        };
        self.calls.insert(tracee, call);
        Ok(())
    }

    /// Call it at the entry of a repetition of the call `number`.
    pub(super) fn restart_call(&mut self, tracee: Tracee, number: u64) -> io::Result<()> {
        match self.find_call(tracee, number) {
            Some(call) => self.start_call(tracee, number, call.timeout),
            None => Ok(()),
        }
    }

    /// Call it at the exit of every call.
    pub(super) fn finish_call(&mut self, tracee: Tracee) -> io::Result<()> {
        let Some((mask, call)) = self.masks.remove(&tracee).zip(self.calls.get_mut(&tracee)) else {
            return Ok(());
        };
        let tolerance = MAX_KERNEL_TICK.min(call.timeout / 2);
        call.has_expired = call.start_time.elapsed() + tolerance >= call.timeout;
        tracee.set_signal_mask(mask.original_signals)
    }

    pub(super) fn remove_thread(&mut self, tracee: Tracee) {
        self.calls.remove(&tracee);
        self.masks.remove(&tracee);
    }

    fn find_call(&self, tracee: Tracee, number: u64) -> Option<&TimedCall> {
        self.calls.get(&tracee).filter(|call| call.number == number)
    }

    pub(super) fn measure_wait(&self, tracee: Tracee, number: u64) -> Option<Duration> {
        Some(self.find_call(tracee, number)?.start_time.elapsed())
    }

    /// Returns how long the call `number` had certainly slept at its end, and so made no progress.
    pub(super) fn measure_sleep(&self, tracee: Tracee, number: u64) -> Duration {
        self.find_call(tracee, number)
            .map_or(Duration::ZERO, |call| call.sleep_duration)
    }

    /// Returns whether the timeout explains a short count of the call `number`.
    pub(super) fn has_expired(&self, tracee: Tracee, number: u64) -> bool {
        self.find_call(tracee, number)
            .is_some_and(|call| call.has_expired)
    }

    /// Call it after SIGCONT, which ends a traced thread's call whatever its mask. Returns whether
    /// the call `number` seemed to have expired.
    pub(super) fn clear_expiry(&mut self, tracee: Tracee, number: u64) -> bool {
        self.calls
            .get_mut(&tracee)
            .is_some_and(|call| call.number == number && std::mem::take(&mut call.has_expired))
    }

    /// Returns whether only the tracer has blocked `signal`.
    pub(super) fn has_blocked_signal(&self, tracee: Tracee, signal: i32) -> bool {
        self.masks
            .get(&tracee)
            .is_some_and(|mask| mask.added_signals >> (signal - 1) & 1 == 1)
    }

    /// Interrupts each call that blocks a pending signal which is no longer ignored, and measures the
    /// sleeps. Returns the time until the next poll.
    pub(super) fn poll_calls(&mut self) -> Option<Duration> {
        let timeouts = self.masks.iter_mut().map(|(tracee, mask)| {
            let poll_time = &mut mask.next_poll_time;
            if *poll_time <= Instant::now() {
                let names = [
                    "SigIgn:\t",
                    "SigCgt:\t",
                    "SigPnd:\t",
                    "ShdPnd:\t",
                    "voluntary_ctxt_switches:\t",
                ];
                let [
                    ignored,
                    caught,
                    thread_pending,
                    process_pending,
                    switch_count,
                ] = tracee
                    .read_status_fields(names, 16)
                    .map(Option::unwrap_or_default);
                // The stop at the call's exit is a context switch too.
                if let Some(call) = self.calls.get_mut(tracee)
                    && !tracee.is_stopped()
                {
                    if call.switch_count.replace(switch_count) != Some(switch_count) {
                        call.wake_time = Instant::now();
                    }
                    call.sleep_duration = call.wake_time.elapsed();
                }
                let pending_signals = (thread_pending | process_pending) & mask.added_signals;
                if pending_signals & !compute_ignored_signals(ignored, caught) != 0 {
                    // This fails only if the thread was killed, and then its exit status follows.
                    let _ = tracee.interrupt();
                }
                *poll_time = Instant::now() + POLL_INTERVAL;
            }
            poll_time.saturating_duration_since(Instant::now())
        });
        timeouts.min()
    }
}
