//! Messages between the caller, the monitor and init. All three run the same binary.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::SandboxProfile;

use crate::{Limits, Resource};

/// The writable directories besides the output: each one's name in the scratch directory, its path
/// relative to the sandbox's root, and its mode. The file clock relies on `build` being created first.
pub(crate) const WORK_DIRECTORIES: [(&str, &str, u32); 5] = [
    ("build", "build", 0o755),
    ("lock", "run/lock", 0o1777),
    ("shm", "dev/shm", 0o1777),
    ("tmp", "tmp", 0o1777),
    ("var-tmp", "var/tmp", 0o1777),
];
/// The top-level directories that the sandbox supplies even under a writable root.
pub(crate) const SANDBOX_DIRECTORIES: [&str; 6] = ["build", "dev", "pkg", "proc", "src", "tmp"];
/// Other subdirectories of the scratch directory.
pub(crate) const OUTPUT_DIRECTORY: &str = "output";
pub(crate) const ROOT_DIRECTORY: &str = "root";
pub(crate) const MERGED_DIRECTORY: &str = "merged";
pub(crate) const OVERLAY_DIRECTORY: &str = "overlay";
pub(crate) const OVERLAY_WORK_DIRECTORY: &str = "overlay-work";
pub(crate) const WRITEBACK_DIRECTORY: &str = "writeback";

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Request {
    pub name: String,
    pub arguments: Vec<String>,
    /// `NAME=value` strings.
    pub environment: Vec<String>,
    /// Each list of trees is merged, and its first tree takes precedence.
    pub root: Vec<HostPath>,
    /// If there are any, init first mounts their union on [`OVERLAY_DIRECTORY`].
    pub overlay_layers: Vec<HostPath>,
    /// If set, the output directory is mounted at `/`. It holds a copy of `root`, or else is the upper
    /// layer of `overlay_layers`.
    pub is_root_writable: bool,
    /// If set, the output keeps the modification times that the script has set.
    pub keeps_file_times: bool,
    /// If set, the script keeps `CAP_DAC_OVERRIDE`.
    pub has_permission_override: bool,
    pub inputs: BTreeMap<String, Vec<HostPath>>,
    pub sources: BTreeMap<String, Vec<HostPath>>,
    /// The cgroup that the monitor joins.
    pub cgroup: Option<HostPath>,
    pub scratch_directory: HostPath,
    pub profile: SandboxProfile,
    pub limits: Limits,
    /// If set, the helper's standard error is the caller's standard input.
    pub is_interactive: bool,
}

/// An absolute path on the host, which need not be UTF-8.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HostPath(Vec<u8>);

impl HostPath {
    pub(crate) fn new(path: &Path) -> io::Result<Self> {
        Ok(Self(
            std::path::absolute(path)?.as_os_str().as_bytes().to_vec(),
        ))
    }

    pub(crate) fn as_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.0))
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Report {
    /// From init to the monitor: the root file system is now the sandbox's.
    Ready,
    /// The shell's exit code, or 128 plus its fatal signal.
    Exited(i32),
    /// The build exceeded a limit that is the same on every machine.
    Invalid(String),
    /// A program outside the sandbox sent this signal to a process of the build.
    Signalled(i32),
    /// This event on the host may have changed the result.
    Disturbed(String),
    LimitExceeded(Resource),
    Exhausted(Resource),
    Unsupported(String),
    NamespacesRestricted(String),
    Failed(String),
}

/// Writes a message in one call, so that messages of two processes do not interleave on a pipe.
pub(crate) fn send_message(
    mut writer: impl Write,
    message: &impl BorshSerialize,
) -> io::Result<()> {
    writer.write_all(&borsh::to_vec(&borsh::to_vec(message)?)?)
}

pub(crate) fn receive_message<T: BorshDeserialize>(mut reader: impl Read) -> io::Result<T> {
    borsh::from_slice(&Vec::<u8>::deserialize_reader(&mut reader)?)
}
