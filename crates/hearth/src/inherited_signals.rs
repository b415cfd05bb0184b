//! Passes the signals that this process's parent ignores on to a program that replaces it.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

/// The signals whose disposition changes at startup, and whether each was ignored before.
static SIGNALS: [(libc::c_int, AtomicBool); 2] = [
    (libc::SIGPIPE, AtomicBool::new(false)),
    (libc::SIGCHLD, AtomicBool::new(false)),
];

/// Rust's runtime ignores SIGPIPE before `main`, so only a constructor sees the inherited value.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = record_ignored_signals;

extern "C" fn record_ignored_signals() {
    for (signal, is_ignored) in &SIGNALS {
        // SAFETY: zero bytes are a valid `sigaction`, and a null action changes nothing.
        let handler = unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(*signal, std::ptr::null(), &raw mut action);
            action.sa_sigaction
        };
        is_ignored.store(handler == libc::SIG_IGN, Ordering::Relaxed);
    }
}

pub(crate) fn restore_ignored_signals(command: &mut Command) {
    let ignore_signals = || {
        for (signal, is_ignored) in &SIGNALS {
            if is_ignored.load(Ordering::Relaxed) {
                // SAFETY: the call installs no handler.
                unsafe { libc::signal(*signal, libc::SIG_IGN) };
            }
        }
        Ok(())
    };
    // SAFETY: the closure neither allocates nor takes a lock.
    unsafe { command.pre_exec(ignore_signals) };
}
