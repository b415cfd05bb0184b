//! The caller's side of a build: start the monitor, collect the log, classify the result.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, PipeReader, Read};
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use hearth_core::{Format, OutputName, SandboxProfile};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio_util::sync::CancellationToken;

use crate::error::Context;
use crate::helper::create_monitor_command;
use crate::host::{BuildCgroup, HostWatch};
use crate::protocol::{self, Report, Request, receive_message, send_message};
use crate::references::list_missing_dependencies;
use crate::scratch::{GENERATED_TREES, prepare_request, validate_build};
use crate::tree::check_path_lengths;
use crate::{HostError, Input, Limits, Resource, TreeSnapshot, normalize_tree_with_times};

const CANCELLATION_POLL_INTERVAL: Timespec = Timespec {
    tv_sec: 0,
    tv_nsec: 50_000_000,
};
/// The exit code of a shell that cannot execute its command.
const CANNOT_EXECUTE: i32 = 126;

/// A file or directory of the host, and the name under which the sandbox shows it.
#[derive(Debug, Clone)]
pub struct Mount {
    /// One path component.
    pub name: String,
    pub path: PathBuf,
}

#[derive(Clone, Copy)]
pub enum Console<'a> {
    /// Keep the log.
    Capture,
    /// Keep the log, and pass on each piece as it arrives.
    Stream(&'a (dyn Fn(&[u8]) + Sync)),
    /// Connect the script to the caller's standard input and output. There is no log.
    Interactive,
}

/// What a script produces.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target<'a> {
    /// The directory `/pkg/<name>`, which starts empty.
    Package(&'a str),
    /// A new root. The script runs as user 0, with only `CAP_DAC_OVERRIDE`, on a writable copy of the old one.
    Root,
    /// The same on an overlayfs mount, which needs no copy. The output is its upper directory.
    ///
    /// Only a success is a result. The run fails or is [`HostError::Unsupported`] if the script removes
    /// a path or moves a directory of the old root, or if the file system cannot be an upper layer.
    RootChanges,
    /// The directory `$out`, which starts empty, and whose content becomes a layer of a root.
    LayerTree,
}

#[derive(Clone, Copy)]
pub struct Build<'a> {
    pub target: Target<'a>,
    /// See [`hearth_core::Recipe::outputs`].
    pub outputs: &'a BTreeMap<OutputName, BTreeSet<String>>,
    /// Runs under `/bin/sh -eu` in `/build`.
    pub script: &'a str,
    pub environment: &'a BTreeMap<String, String>,
    /// The input that supplies `/bin`, `/usr`, `/lib` and `/etc`.
    pub root: &'a str,
    pub profile: &'a SandboxProfile,
    /// The recipe's format. In format 2, a root script has no capability, the files of its root are
    /// writable by their owner, and the length of a path has no limit.
    pub format: Format,
    pub inputs: &'a [Input],
    /// Shown at `/src/<name>`. Each has the modes and times of [`crate::normalize_tree`].
    pub sources: &'a [Mount],
    /// Absent or empty, and used by this build only. The caller removes it with [`hearth_io::remove_tree`].
    pub scratch_directory: &'a Path,
    pub limits: &'a Limits,
    pub cancel: &'a CancellationToken,
    pub console: Console<'a>,
}

impl Build<'_> {
    /// Fails if the build is cancelled, or its timeout has passed since `started`.
    pub(crate) fn check_interruption(&self, started: Instant) -> Result<(), HostError> {
        if self.cancel.is_cancelled() {
            return Err(HostError::Cancelled);
        }
        if started.elapsed().as_secs() >= self.limits.timeout_seconds {
            return Err(create_limit_error(self, Resource::Time));
        }
        Ok(())
    }

    pub(crate) fn is_root_writable(&self) -> bool {
        matches!(self.target, Target::Root | Target::RootChanges)
    }

    pub(crate) fn is_root_layer(&self) -> bool {
        !matches!(self.target, Target::Package(_))
    }

    pub(crate) fn keeps_file_times(&self) -> bool {
        self.is_root_layer() && self.profile.get_features().keeps_layer_file_times
    }

    /// Returns the name of the output under `/pkg`.
    pub(crate) fn get_output_name(&self) -> &str {
        match self.target {
            Target::Package(name) => name,
            Target::Root | Target::RootChanges => self.root,
            // No package has this name.
            Target::LayerTree => ".layer",
        }
    }
}

/// A result that any machine would reach, if the recipe is deterministic.
#[derive(Debug)]
pub enum Outcome {
    /// `output_directory` is normalized, and is inside the scratch directory.
    Success {
        output_directory: PathBuf,
        log: Vec<u8>,
    },
    Failure {
        exit_code: i32,
        log: Vec<u8>,
    },
}

/// Runs a build and blocks until every one of its processes has ended.
pub fn run_build(build: &Build<'_>) -> Result<Outcome, HostError> {
    build
        .profile
        .check_executable(SystemTime::now())
        .map_err(HostError::Unsupported)?;
    let root = match validate_build(build)? {
        Ok(root) => root,
        Err(reason) => {
            let log = format!("hearth: {reason}\n").into_bytes();
            return Ok(Outcome::Failure {
                exit_code: CANNOT_EXECUTE,
                log,
            });
        }
    };
    let input_trees = build.inputs.iter().flat_map(|input| &input.trees);
    for tree in input_trees.chain(build.sources.iter().map(|source| &source.path)) {
        crate::tree::upgrade_tree(tree)?;
    }
    let cgroup = BuildCgroup::create(build.limits)?;
    let request = prepare_request(build, root, cgroup.as_ref().map(BuildCgroup::get_directory))?;
    let generated_trees = GENERATED_TREES
        .iter()
        .map(|name| TreeSnapshot::new(build.scratch_directory.join(name)))
        .collect::<io::Result<Vec<_>>>()?;
    let started = Instant::now();
    let (report, mut log) = run_watched(build, &request, cgroup.as_ref())?;
    hearth_io::remove_tree(&build.scratch_directory.join(protocol::WRITEBACK_DIRECTORY))?;
    generated_trees
        .iter()
        .try_for_each(TreeSnapshot::check_unchanged)?;
    match report {
        Report::Exited(0) => {}
        Report::Exited(exit_code) => return Ok(Outcome::Failure { exit_code, log }),
        Report::Invalid(reason) => {
            log.extend(format!("hearth: {reason}\n").bytes());
            return Ok(Outcome::Failure { exit_code: 1, log });
        }
        Report::Signalled(signal) => return Err(HostError::Signalled(signal)),
        Report::Disturbed(cause) => return Err(HostError::Disturbed(cause)),
        Report::LimitExceeded(resource) => return Err(create_limit_error(build, resource)),
        Report::Exhausted(resource) => return Err(HostError::Exhausted(resource)),
        Report::Unsupported(cause) => return Err(HostError::Unsupported(cause)),
        Report::NamespacesRestricted(cause) => return Err(HostError::NamespacesRestricted(cause)),
        Report::Failed(cause) => return Err(HostError::Internal(cause)),
        Report::Ready => return Err(HostError::Internal("the build did not finish".into())),
    }
    let output_directory = build.scratch_directory.join(protocol::OUTPUT_DIRECTORY);
    let keeps_file_times = build.keeps_file_times();
    let get_seconds = |status: &rustix::fs::Stat| {
        if keeps_file_times {
            crate::tree::get_layer_seconds(status, status.st_mtime, status.st_mtime_nsec)
        } else {
            hearth_core::STORED_FILE_TIME
        }
    };
    let defects = match normalize_tree_with_times(&output_directory, get_seconds).and_then(|()| {
        check_path_lengths(&output_directory, build.format, build.limits.memory_bytes)
    }) {
        Ok(()) if build.is_root_layer() => Vec::new(),
        Ok(()) => list_missing_dependencies(build, &output_directory, started)?,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => vec![error.to_string()],
        Err(error) if error.kind() == io::ErrorKind::OutOfMemory => {
            return Err(create_limit_error(build, Resource::Memory));
        }
        Err(error) => return Err(error.into()),
    };
    for defect in &defects {
        log.extend(format!("hearth: invalid output: {defect}\n").as_bytes());
    }
    Ok(if defects.is_empty() {
        Outcome::Success {
            output_directory,
            log,
        }
    } else {
        Outcome::Failure { exit_code: 1, log }
    })
}

/// Runs the monitor, and voids its report if the host may have refused the build anything.
fn run_watched(
    build: &Build<'_>,
    request: &Request,
    cgroup: Option<&BuildCgroup>,
) -> Result<(Report, Vec<u8>), HostError> {
    let watch = HostWatch::start(
        build.scratch_directory,
        cgroup,
        build.profile.get_seal_parameters().is_some(),
    )?;
    let (stop_sender, stop_receiver) = std::sync::mpsc::channel();
    let cancel = &build.cancel.child_token();
    let (result, watch_result) = std::thread::scope(|scope| {
        let watcher = std::thread::Builder::new().spawn_scoped(scope, move || {
            watch
                .watch_until(&stop_receiver)
                .inspect_err(|_| cancel.cancel())
        })?;
        let result = run_monitor(&Build { cancel, ..*build }, request);
        drop(stop_sender);
        let watch_result = watcher
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        io::Result::Ok((result, watch_result))
    })?;
    match cgroup.and_then(BuildCgroup::find_exceeded_limit) {
        Some(resource) => Err(create_limit_error(build, resource)),
        None => watch_result.and(result),
    }
}

fn run_monitor(build: &Build<'_>, request: &Request) -> Result<(Report, Vec<u8>), HostError> {
    let (control, helper_control) = UnixStream::pair()?;
    let mut command = create_monitor_command();
    command.stdin(OwnedFd::from(helper_control));
    let mut log_pipe = None;
    if request.is_interactive {
        command.stderr(io::stdin().as_fd().try_clone_to_owned()?);
    } else {
        let (reader, writer) = io::pipe()?;
        command
            .stdout(writer.try_clone()?)
            .stderr(writer)
            .process_group(0);
        log_pipe = Some(reader);
    }
    let mut monitor = command.spawn().context("start the sandbox monitor")?;
    drop(command);

    let result = send_message(&control, request)
        .map_err(HostError::from)
        .and_then(|()| wait_for_report(build, &control, log_pipe));
    // The monitor ends the build when it reads end-of-file, and exits after the build's processes.
    let _ = control.shutdown(Shutdown::Both);
    monitor.wait()?;
    result
}

fn wait_for_report(
    build: &Build<'_>,
    control: &UnixStream,
    mut log_pipe: Option<PipeReader>,
) -> Result<(Report, Vec<u8>), HostError> {
    let started = Instant::now();
    let mut log = LogTail::new(build.limits.log_bytes);
    let mut buffer = vec![0; 64 << 10];
    loop {
        build.check_interruption(started)?;
        // The pipe closes when the monitor exits, by which time its report is in the socket.
        let descriptor = log_pipe.as_ref().map_or(control.as_fd(), AsFd::as_fd);
        let mut descriptors = [PollFd::new(&descriptor, PollFlags::IN)];
        match poll(&mut descriptors, Some(&CANCELLATION_POLL_INTERVAL)) {
            Ok(0) | Err(rustix::io::Errno::INTR) => continue,
            result => result.context("poll the sandbox")?,
        };
        let Some(pipe) = &mut log_pipe else {
            let report = receive_message(control).context("the monitor ended without a report")?;
            return Ok((report, log.into_bytes()));
        };
        let length = pipe.read(&mut buffer)?;
        if length == 0 {
            log_pipe = None;
        } else if let Console::Stream(on_log) = build.console {
            on_log(&buffer[..length]);
        }
        log.append(&buffer[..length]);
    }
}

fn create_limit_error(build: &Build<'_>, resource: Resource) -> HostError {
    HostError::LimitExceeded {
        resource,
        limit: build.limits.get_limit(resource),
    }
}

/// The last bytes of a log.
struct LogTail {
    bytes: VecDeque<u8>,
    capacity: usize,
    omitted_byte_count: u64,
}

impl LogTail {
    fn new(capacity: u64) -> Self {
        let capacity = usize::try_from(capacity).unwrap_or(usize::MAX);
        Self {
            bytes: VecDeque::new(),
            capacity,
            omitted_byte_count: 0,
        }
    }

    fn append(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        let excess = self.bytes.len().saturating_sub(self.capacity);
        self.bytes.drain(..excess);
        self.omitted_byte_count += excess as u64;
    }

    fn into_bytes(self) -> Vec<u8> {
        let mut log = match self.omitted_byte_count {
            0 => Vec::new(),
            count => {
                format!("hearth: the first {count} bytes of the log are omitted\n").into_bytes()
            }
        };
        log.extend(self.bytes);
        log
    }
}
