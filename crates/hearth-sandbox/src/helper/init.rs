//! Pid 1 of the sandbox: sets up the root and the identity, starts the shell and waits for it.

use std::convert::Infallible;
use std::ffi::CString;
use std::io::{self, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use hearth_core::SandboxProfile;
use rustix::fs::Mode;
use rustix::net::{AddressFamily, SocketType};
use rustix::process::{self, Signal};
use rustix::thread::{CapabilitiesSecureBits, CapabilitySet};

use super::file_times::store_file_times;
use super::monitor::fork_process;
use super::seal::signal_watch::{SignalWatch, install_listener, open_child_signals};
use super::usage::{DiskMeter, UsageMeter};
use super::{binary_formats, exit_process, filter, mounts, namespaces, resources, seal};
use crate::error::{Context, check_errno};
use crate::host::HostMemory;
use crate::protocol::{ROOT_DIRECTORY, Report, Request, send_message};

pub(super) const HOST_NAME: &str = "localhost";
pub(super) const DOMAIN_NAME: &str = "(none)";

pub(super) fn run_init(
    request: &Request,
    host_memory: HostMemory,
    disk_meter: DiskMeter,
    reports: &PipeWriter,
) {
    let report = run_shell(request, host_memory, disk_meter, reports)
        .unwrap_or_else(|error| Some(Report::Failed(error.to_string())));
    if let Some(report) = report {
        // A monitor that has died needs no report.
        let _ = send_message(reports, &report);
    }
}

/// Returns `None` if the usage meter has sent the report.
fn run_shell(
    request: &Request,
    host_memory: HostMemory,
    disk_meter: DiskMeter,
    reports: &PipeWriter,
) -> io::Result<Option<Report>> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    process::umask(Mode::from_raw_mode(0o022));
    let mount_point = request.scratch_directory.as_path().join(ROOT_DIRECTORY);
    let mount_all = || {
        Ok((
            binary_formats::detach_handlers(&mount_point)?,
            mounts::mount_root(request)?,
        ))
    };
    let result: io::Result<_> = mount_all();
    let (handlers, supervisor_mounts) = match result {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            return Ok(Some(Report::NamespacesRestricted(error.to_string())));
        }
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {
            return Ok(Some(Report::Unsupported(error.to_string())));
        }
        result => result?,
    };
    if let Some(interpreter) = handlers.find_usable_interpreter() {
        return Ok(Some(Report::Unsupported(format!(
            "the binfmt_misc handler {interpreter} would apply to the build; disable it, or use Linux 6.7 or later"
        ))));
    }
    namespaces::hide_mount_table()?;
    let total_memory_bytes = host_memory.total_bytes;
    let meter = UsageMeter::new(request, host_memory, disk_meter, &supervisor_mounts.procfs)?;
    rustix::system::sethostname(HOST_NAME.as_bytes()).context("sethostname")?;
    rustix::system::setdomainname(DOMAIN_NAME.as_bytes()).context("setdomainname")?;
    enable_loopback().context("enable the loopback interface")?;
    // This fails if the monitor died before the parent death signal was set.
    send_message(reports, &Report::Ready)?;

    let (init_socket, mut shell_socket) = UnixStream::pair()?;
    let Some(shell_pid) = fork_process()? else {
        drop(shell_socket);
        let Err(error) = execute_shell(request, init_socket, total_memory_bytes);
        let _ = send_message(reports, &Report::Failed(error.to_string()));
        exit_process(1);
    };
    drop(init_socket);
    let child_signals = open_child_signals().context("signalfd")?;
    // The thread starts after the fork, which needs a process with one thread.
    let (report_sender, report_receiver) = std::sync::mpsc::channel();
    let meter_reports = reports.try_clone()?;
    let meter_thread = std::thread::Builder::new()
        .spawn(move || send_message(meter_reports, &meter.wait_for_report(&report_receiver)))?;
    let mut supervisor = request
        .profile
        .get_seal_parameters()
        .map(|parameters| {
            seal::Supervisor::attach(shell_pid, parameters, request, supervisor_mounts)
        })
        .transpose()?;
    let report = match &mut supervisor {
        Some(supervisor) => {
            if request.is_root_writable {
                supervisor.show_future_input_times();
            }
            shell_socket.write_all(&[0])?;
            supervisor.run(&child_signals)?
        }
        None => {
            let mut watch =
                SignalWatch::attach(shell_pid, &request.profile, &shell_socket, child_signals)?;
            shell_socket.write_all(&[0])?;
            watch.run()?
        }
    };
    if matches!(report, Report::Exited(0)) {
        store_file_times(request, supervisor.as_ref())?;
    }
    // This fails if the meter has already reported an excess.
    let _ = report_sender.send(report);
    let result = meter_thread
        .join()
        .map_err(|_| io::Error::other("the usage meter panicked"))?;
    result.map(|()| None)
}

pub(super) fn create_exit_report(wait_status: i32) -> Report {
    Report::Exited(if libc::WIFEXITED(wait_status) {
        libc::WEXITSTATUS(wait_status)
    } else {
        128 + libc::WTERMSIG(wait_status)
    })
}

fn enable_loopback() -> io::Result<()> {
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::DGRAM, None)?;
    let mut name = [0; libc::IFNAMSIZ];
    name[..2].copy_from_slice(&b"lo".map(|byte| byte as libc::c_char));
    let flags = libc::__c_anonymous_ifr_ifru {
        ifru_flags: libc::IFF_UP as i16,
    };
    let request = libc::ifreq {
        ifr_name: name,
        ifr_ifru: flags,
    };
    // SAFETY: SIOCSIFFLAGS reads one `ifreq`.
    check_errno(unsafe {
        libc::ioctl(
            socket.as_raw_fd(),
            libc::SIOCSIFFLAGS as _,
            &raw const request,
        )
    })?;
    Ok(())
}

/// Package scripts expect user 0 to ignore file modes: `systemd-sysusers` creates `/etc/gshadow` with
/// mode 0. The capability applies only to files of the builder's user, and not to a read-only mount.
fn keep_permission_override() -> io::Result<()> {
    let mut capabilities = rustix::thread::capabilities(None)?;
    capabilities.inheritable = CapabilitySet::DAC_OVERRIDE;
    rustix::thread::set_capabilities(None, capabilities)?;
    Ok(rustix::thread::configure_capability_in_ambient_set(
        CapabilitySet::DAC_OVERRIDE,
        true,
    )?)
}

/// Replaces all inherited process state. The other capabilities go at `execve`.
fn execute_shell(
    request: &Request,
    mut init_socket: UnixStream,
    total_memory_bytes: u64,
) -> io::Result<Infallible> {
    let is_sealed = request.profile.get_seal_parameters().is_some();
    let convert_strings = |strings: &[String]| -> io::Result<Vec<_>> {
        let pointers = strings
            .iter()
            .map(|text| Ok(CString::new(text.as_str())?.into_raw().cast_const()));
        pointers.chain([Ok(std::ptr::null())]).collect()
    };
    let arguments = convert_strings(&request.arguments)?;
    let environment = convert_strings(&request.environment)?;
    let filter = filter::compile_filter(&request.profile);

    if request.is_interactive {
        rustix::stdio::dup2_stdin(io::stderr())?;
        rustix::stdio::dup2_stderr(io::stdout())?;
    } else {
        rustix::stdio::dup2_stdin(fs_err::File::open("/dev/null")?.file())?;
        process::setsid().context("setsid")?;
    }
    std::env::set_current_dir("/build")?;
    resources::set_build_limits(&request.limits)?;
    reset_signals();
    let persona = if is_sealed {
        libc::ADDR_NO_RANDOMIZE
    } else {
        0
    };
    // SAFETY: `personality` takes no pointer.
    check_errno(unsafe { libc::personality(persona as _) }).context("personality")?;
    // Otherwise user 0 would keep its capabilities.
    let secure_bits = CapabilitiesSecureBits::NO_ROOT | CapabilitiesSecureBits::NO_ROOT_LOCKED;
    rustix::thread::set_capabilities_secure_bits(secure_bits)?;
    if request.has_permission_override {
        keep_permission_override()?;
    }
    rustix::thread::set_no_new_privs(true)?;
    if !is_sealed {
        install_listener(&init_socket, &request.profile, total_memory_bytes)?;
    }
    init_socket.read_exact(&mut [0])?;
    if matches!(request.profile, SandboxProfile::Serial(_)) {
        seal::pin_processor()?;
    }
    filter::install_filter(&filter, 0)?;
    if request.is_root_writable {
        ignore_identity_changes()?;
    }
    // SAFETY: both arrays hold NUL-terminated strings that are never freed, and end with null.
    unsafe { libc::execve(arguments[0], arguments.as_ptr(), environment.as_ptr()) };

    let error = io::Error::last_os_error();
    let recipe_errors = [
        libc::ENOENT,
        libc::ENOTDIR,
        libc::ENOEXEC,
        libc::EACCES,
        libc::ELOOP,
        libc::E2BIG,
        libc::EINVAL,
        libc::EISDIR,
        libc::ELIBBAD,
        libc::ENAMETOOLONG,
    ];
    if !error
        .raw_os_error()
        .is_some_and(|code| recipe_errors.contains(&code))
    {
        return Err(error).context("execve");
    }
    eprintln!("hearth: cannot execute /bin/sh from the root dependency: {error}");
    exit_process(127)
}

/// Package managers assign files to other users and switch to them. The sandbox has one user, and an
/// archive records no owner, so these calls succeed without effect.
fn ignore_identity_changes() -> io::Result<()> {
    let mut program = vec![filter::load_word(filter::NUMBER)];
    for call in [
        libc::SYS_chown,
        libc::SYS_fchown,
        libc::SYS_fchownat,
        libc::SYS_lchown,
        libc::SYS_setgid,
        libc::SYS_setgroups,
        libc::SYS_setregid,
        libc::SYS_setresgid,
        libc::SYS_setresuid,
        libc::SYS_setreuid,
        libc::SYS_setuid,
    ] {
        program.push(filter::jump_if(libc::BPF_JEQ, call as u32, 0, 1));
        program.push(filter::return_action(filter::fail_with(0)));
    }
    program.push(filter::return_action(filter::ALLOW));
    filter::install_filter(&program, 0).map(drop)
}

/// Ignored and blocked signals survive `execve`, so they would depend on how the caller started.
fn reset_signals() {
    // The kernel's `sigaction` and `sigset_t`, all zero: SIG_DFL, and the empty set. The C library's
    // wrappers would skip the signals that it reserves.
    let zeroed = [0u64; 4];
    for signal in 1..=64 {
        // SAFETY: `zeroed` is as large as the structure that the kernel reads.
        unsafe {
            libc::syscall(
                libc::SYS_rt_sigaction,
                signal,
                zeroed.as_ptr(),
                0usize,
                8usize,
            )
        };
    }
    // SAFETY: as above.
    unsafe {
        libc::syscall(
            libc::SYS_rt_sigprocmask,
            libc::SIG_SETMASK,
            zeroed.as_ptr(),
            0usize,
            8usize,
        )
    };
}
