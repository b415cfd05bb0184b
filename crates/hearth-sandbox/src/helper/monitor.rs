//! The monitor: creates the namespaces, starts init, and ends the build when init reports.
//!
//! It stays outside the pid namespace, so the build can neither see nor signal it.

use std::fs::File;
use std::io::{self, PipeReader};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::MountPropagationFlags;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use rustix::thread::UnshareFlags;

use super::log_relay::LogRelay;
use super::overlay::open_upper_layer;
use super::usage::{DiskMeter, block_continue_signal, detect_pause};
use super::writeback::WritebackWatch;
use super::{exit_process, init, namespaces, resources, take_control_socket};
use crate::Resource;
use crate::error::{Context, check_errno};
use crate::host::HostMemory;
use crate::limits::MAX_DIRECTORY_DEPTH;
use crate::protocol::{Report, Request, receive_message, send_message};

/// The user and group id inside the sandbox.
const BUILDER_ID: u32 = 1000;
const PAUSE_CHECK_INTERVAL: Timespec = Timespec {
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
    if let Err(cause) = resources::raise_soft_limits() {
        return Ok(Report::Unsupported(cause));
    }
    // This precedes joining the build's cgroup, whose limit is not a shortage of the host.
    let host_memory = HostMemory::open()?;
    resources::confine_process(&request)?;
    if let Err(error) = enter_namespaces(&request) {
        return Ok(Report::NamespacesRestricted(error.to_string()));
    }
    // A process has one seccomp listener, and init holds that of an isolated build.
    let large_allocations = request
        .profile
        .get_seal_parameters()
        .map(|_| resources::watch_large_allocations(host_memory.total_bytes))
        .transpose()?;

    let writeback = WritebackWatch::start(request.scratch_directory.as_path())?;
    let mut disk_meter = DiskMeter::new(&request, open_upper_layer(&request)?);
    let (report_reader, report_writer) = io::pipe()?;
    let log = (!request.is_interactive).then(LogRelay::new).transpose()?;
    let (mut log_relay, log_writer) = log.unzip();
    block_continue_signal();
    let Some(init_pid) = fork_process()? else {
        drop((report_reader, writeback, log_relay));
        if let Some(writer) = log_writer {
            rustix::stdio::dup2_stdout(&writer)?;
            rustix::stdio::dup2_stderr(&writer)?;
        }
        init::run_init(&request, host_memory, disk_meter, &report_writer);
        exit_process(0);
    };
    drop((report_writer, log_writer));
    // SAFETY: it installs no handler. The caller closes the log when it cancels the build.
    unsafe { libc::signal(libc::SIGPIPE, libc::SIG_IGN) };
    let report = wait_for_report(
        control,
        &report_reader,
        large_allocations.as_ref(),
        &mut log_relay,
    );
    kill_process(init_pid, Signal::KILL).context("kill init")?;
    // The kernel reports init's exit only after every other process of its namespace is gone.
    waitpid(Some(init_pid), WaitOptions::empty()).context("wait for init")?;
    log_relay
        .map_or(Ok(()), LogRelay::transfer_remainder)
        .context("pass on the log")?;
    Ok(match report? {
        Report::Exited(_) | Report::Invalid(_) | Report::Disturbed(_)
            if let Err(error) = writeback.check_disk() =>
        {
            Report::Disturbed(format!("a write to the disk failed: {error}"))
        }
        Report::Exited(exit_code) => match disk_meter.advance_scan(usize::MAX) {
            usage if usage.max_depth > MAX_DIRECTORY_DEPTH => Report::Invalid(format!(
                "directories nest deeper than {MAX_DIRECTORY_DEPTH} levels"
            )),
            usage if usage.bytes > request.limits.disk_bytes => {
                Report::LimitExceeded(Resource::Disk)
            }
            usage if exit_code == 0 && !usage.can_allocate_output()? => {
                Report::Exhausted(Resource::Disk)
            }
            _ => Report::Exited(exit_code),
        },
        report => report,
    })
}

fn enter_namespaces(request: &Request) -> io::Result<()> {
    let id = if request.is_root_writable {
        0
    } else {
        BUILDER_ID
    };
    namespaces::enter_user_namespace(id, id)?;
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
    large_allocations: Option<&OwnedFd>,
    log_relay: &mut Option<LogRelay>,
) -> io::Result<Report> {
    loop {
        let started_at = Instant::now();
        let large_allocations = large_allocations.map_or(control.as_fd(), AsFd::as_fd);
        let mut descriptors = Vec::from(
            [control.as_fd(), large_allocations, reports.as_fd()]
                .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)),
        );
        descriptors.extend(log_relay.iter().flat_map(LogRelay::list_descriptors));
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&PAUSE_CHECK_INTERVAL)))
            .context("poll")?;
        let is_ready: [_; 3] =
            std::array::from_fn(|index| !descriptors[index].revents().is_empty());
        if let Some(relay) = log_relay {
            if relay.has_blocked_build() {
                return Ok(Report::Disturbed("the reader of its log was paused".into()));
            }
            relay.transfer_bytes().context("pass on the log")?;
            if detect_pause(started_at.elapsed()) {
                return Ok(Report::Disturbed("the sandbox was paused".into()));
            }
        }
        match is_ready {
            [true, ..] => {
                return Ok(Report::Failed(
                    "the caller closed the control socket".into(),
                ));
            }
            [_, true, _] => return Ok(Report::Exhausted(Resource::Memory)),
            [.., false] => {}
            _ => match receive_message(reports).context("init ended without a report")? {
                Report::Ready => {}
                report => return Ok(report),
            },
        }
    }
}
