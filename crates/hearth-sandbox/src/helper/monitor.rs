//! The monitor: creates the namespaces, starts init, and ends the build when it exceeds a limit.
//!
//! It stays outside the pid namespace, so the build can neither see nor signal it.

use std::fs::File;
use std::io::{self, PipeReader};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::MountPropagationFlags;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use rustix::thread::UnshareFlags;

use super::usage::UsageMeter;
use super::{exit_process, init, namespaces, take_control_socket};
use crate::error::{Context, check_errno};
use crate::protocol::{Report, Request, receive_message, send_message};

/// The user and group id inside the sandbox.
const BUILDER_ID: u32 = 1000;
const SAMPLE_INTERVAL: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 100_000_000,
};

pub(super) fn run_monitor() {
    let control = take_control_socket();
    let report =
        supervise_build(&control).unwrap_or_else(|error| Report::Failed(error.to_string()));
    // A caller that has stopped listening needs no report.
    let _ = send_message(&control, &report);
}

fn supervise_build(control: &File) -> io::Result<Report> {
    // SAFETY: this process owns no descriptor above 2; any that is open leaked from the caller.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
    check_errno(result).context("close_range")?;
    let request: Request = receive_message(control)?;
    // Under memory pressure the kernel ends the build before any of the operator's processes.
    fs_err::write("/proc/self/oom_score_adj", "1000")?;
    if let Err(error) = enter_namespaces() {
        return Ok(Report::NamespacesRestricted(error.to_string()));
    }

    let (report_reader, report_writer) = io::pipe()?;
    let Some(init_pid) = fork_process()? else {
        drop(report_reader);
        init::run_init(&request, &report_writer);
        exit_process(0);
    };
    drop(report_writer);
    let mut meter = UsageMeter::new(&request);
    let report = wait_for_report(control, &report_reader, &mut meter);
    kill_process(init_pid, Signal::KILL).context("kill init")?;
    // The kernel reports init's exit only after every other process of its namespace is gone.
    waitpid(Some(init_pid), WaitOptions::empty()).context("wait for init")?;
    Ok(match report? {
        Report::Exited(exit_code) => meter
            .check_final_disk_usage()
            .map_or(Report::Exited(exit_code), Report::LimitExceeded),
        report => report,
    })
}

fn enter_namespaces() -> io::Result<()> {
    namespaces::enter_user_namespace(BUILDER_ID, BUILDER_ID)?;
    namespaces::enter_mount_namespace(MountPropagationFlags::PRIVATE)?;
    namespaces::unshare_namespaces(
        UnshareFlags::NEWPID
            | UnshareFlags::NEWNET
            | UnshareFlags::NEWUTS
            | UnshareFlags::NEWIPC
            | UnshareFlags::NEWCGROUP,
    )
}

/// Returns the child's id in the parent, and `None` in the child.
pub(super) fn fork_process() -> io::Result<Option<Pid>> {
    // SAFETY: a helper has one thread, so the child inherits no held lock.
    let pid = check_errno(unsafe { libc::fork() }).context("fork")?;
    Ok(Pid::from_raw(pid as i32))
}

fn wait_for_report(
    control: &File,
    reports: &PipeReader,
    meter: &mut UsageMeter<'_>,
) -> io::Result<Report> {
    // Until init has switched the root, `/proc` is the host's and must not be measured.
    let mut is_ready = false;
    loop {
        let mut descriptors = [control.as_fd(), reports.as_fd()]
            .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&SAMPLE_INTERVAL)))
            .context("poll")?;
        let [is_cancelled, has_report] =
            descriptors.map(|descriptor| !descriptor.revents().is_empty());
        if is_cancelled {
            return Ok(Report::Failed(
                "the caller closed the control socket".into(),
            ));
        }
        if has_report {
            match receive_message(reports).context("init ended without a report")? {
                Report::Ready => is_ready = true,
                // A limit that was reached since the last sample may be the cause of the failure.
                Report::Exited(exit_code) if exit_code != 0 => {
                    return Ok(meter
                        .sample_usage()
                        .map_or(Report::Exited(exit_code), Report::LimitExceeded));
                }
                report => return Ok(report),
            }
        } else if is_ready && let Some(resource) = meter.sample_usage() {
            return Ok(Report::LimitExceeded(resource));
        }
    }
}
