//! Runs the real replicas, schedulers, mirrors, builders and clients in one process, in virtual time,
//! under the faults that a seed draws. `docs/simulation.md` describes it.

mod cluster;
mod faults;
mod kernel;
mod procedures;
mod run;
mod scenario;

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Parser;

/// The filter of the log, which does not change the run.
const LOG_VARIABLE: &str = "HEARTH_LOG";
/// Marks the process that [`restart_isolated`] has started.
const ISOLATED_VARIABLE: &str = "HEARTH_SIMULATION_ISOLATED";

/// Executes this program again without its environment, whose proxies and credentials the roles would
/// read, and without address randomization, from which foldhash takes its seeds.
fn restart_isolated() -> Result<ExitCode> {
    // SAFETY: the call only sets a flag of this process.
    let status = unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as libc::c_ulong) };
    ensure!(
        status != -1,
        "cannot turn off address randomization: {}",
        std::io::Error::last_os_error()
    );
    let error = Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env_clear()
        .envs(std::env::vars_os().filter(|(name, _)| name == LOG_VARIABLE))
        .env(ISOLATED_VARIABLE, "1")
        // Without it, the user database supplies the directory of `.netrc`.
        .env("HOME", "/nonexistent")
        .exec();
    Err(error).context("cannot execute the simulation again")
}

/// Keeps all allocations in one heap that never shrinks, so that they move no thread's stack.
fn configure_allocator() {
    // SAFETY: no other thread exists yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        libc::mallopt(libc::M_MMAP_MAX, 0);
        libc::mallopt(libc::M_TRIM_THRESHOLD, libc::c_int::MAX);
        libc::mallopt(libc::M_TOP_PAD, 16 << 20);
    }
}

fn main() -> Result<ExitCode> {
    if std::env::var_os(ISOLATED_VARIABLE).is_none() {
        return restart_isolated();
    }
    configure_allocator();
    // The address of the main stack depends on the arguments, and that of any other does not.
    let driver = std::thread::spawn(|| {
        // Draws foldhash's global seed before the arguments can move its allocation.
        foldhash::SharedSeed::global_random();
        run::Arguments::parse().run()
    });
    driver.join().unwrap_or(Ok(ExitCode::FAILURE))
}
