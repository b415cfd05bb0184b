//! Detects a pause of init or the monitor, for which the build's calls wait while its timers run.

use std::time::Duration;

/// A sample that is this late shows a pause without a signal, as in a frozen cgroup.
pub(in crate::helper) const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(3);

fn create_signal_set() -> libc::sigset_t {
    // SAFETY: a set of zeros is empty and valid.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, libc::SIGCONT);
        signals
    }
}

/// Makes the kernel queue the signal that ends a pause. Call it before any thread starts.
pub(in crate::helper) fn block_continue_signal() {
    // SAFETY: the set is valid.
    unsafe { libc::sigprocmask(libc::SIG_BLOCK, &create_signal_set(), std::ptr::null_mut()) };
}

/// Returns whether the process was paused since the last call. `sample_delay` is the time by which the
/// caller's sleep has exceeded its timeout.
pub(in crate::helper) fn detect_pause(sample_delay: Duration) -> bool {
    // The build can signal init, but not the monitor.
    let is_init = rustix::process::getpid().is_init();
    // SAFETY: both structures hold only integers. A sender outside the pid namespace has the id 0.
    let is_continued = unsafe {
        let (mut signal, timeout): (libc::siginfo_t, libc::timespec) = std::mem::zeroed();
        libc::sigtimedwait(&create_signal_set(), &raw mut signal, &raw const timeout) > 0
            && (signal.si_pid() == 0 || !is_init)
    };
    is_continued || sample_delay > MAX_SAMPLE_DELAY
}
