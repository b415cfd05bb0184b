//! Code that runs in a fresh, single-threaded execution of the current binary.
//!
//! A process with threads cannot enter a user namespace, and cannot safely allocate after `fork`.
//! So the caller executes `/proc/self/exe` with [`ROLE_VARIABLE`] set, and a constructor takes over
//! before `main`. Any binary that links this crate, including a test, is thus its own helper.

pub(crate) mod host_view;
mod namespaces;

// The system call filter and the stubs are specific to x86-64.
#[cfg(target_arch = "x86_64")]
mod binary_formats;
#[cfg(target_arch = "x86_64")]
mod bytecode;
#[cfg(target_arch = "x86_64")]
mod file_times;
#[cfg(target_arch = "x86_64")]
mod filter;
#[cfg(target_arch = "x86_64")]
mod init;
#[cfg(target_arch = "x86_64")]
mod log_relay;
#[cfg(target_arch = "x86_64")]
mod monitor;
#[cfg(target_arch = "x86_64")]
mod mounts;
#[cfg(target_arch = "x86_64")]
mod overlay;
mod procfs;
#[cfg(target_arch = "x86_64")]
mod resources;
#[cfg(target_arch = "x86_64")]
mod seal;
#[cfg(target_arch = "x86_64")]
mod usage;
#[cfg(target_arch = "x86_64")]
mod writeback;

use std::process::Command;

const ROLE_VARIABLE: &str = "HEARTH_SANDBOX_ROLE";
const MONITOR_ROLE: &str = "hearth-sandbox-monitor";

pub(crate) fn create_monitor_command() -> Command {
    use std::os::unix::process::CommandExt;
    // This reference keeps the constructor's object file in the link.
    std::hint::black_box(&CONSTRUCTOR);
    let mut command = Command::new("/proc/self/exe");
    command
        .env_clear()
        .arg0(MONITOR_ROLE)
        .env(ROLE_VARIABLE, MONITOR_ROLE);
    command
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = run_role_if_requested;

extern "C" fn run_role_if_requested() {
    let Some(role) = std::env::var_os(ROLE_VARIABLE) else {
        return;
    };
    if role == MONITOR_ROLE {
        #[cfg(target_arch = "x86_64")]
        monitor::run_monitor();
        #[cfg(not(target_arch = "x86_64"))]
        let _ = crate::protocol::send_message(
            take_control_socket(),
            &crate::protocol::Report::Failed("builds need an x86-64 processor".into()),
        );
        exit_process(0);
    }
}

/// Returns the monitor's standard input, which is its socket to the caller. Call it once.
fn take_control_socket() -> std::fs::File {
    // SAFETY: descriptor 0 is open, and nothing else in a helper uses standard input.
    unsafe { std::os::fd::FromRawFd::from_raw_fd(0) }
}

/// Exits without running destructors, which belong to a `main` that never started.
fn exit_process(exit_code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(exit_code) }
}
