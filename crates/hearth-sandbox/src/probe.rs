//! A start-up check that this machine can run a profile. It needs no program from the host.

use std::collections::BTreeMap;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use hearth_core::SandboxProfile;
use tokio_util::sync::CancellationToken;

use crate::{Build, Console, HostError, Input, Limits, Outcome, run_build};

const PROBE_TIMEOUT_SECONDS: u64 = 60;
/// With the names below it and the longest path of an output, this stays under `PATH_MAX`.
const MAX_DIRECTORY_BYTES: usize = 512;

/// x86-64 code that writes the result of `time(NULL)` as eight bytes, and exits.
const PROBE_CODE: &[&[u8]] = &[
    &[0x31, 0xff],         // xor edi, edi
    &[0xb8, 201, 0, 0, 0], // mov eax, SYS_time
    &[0x0f, 0x05],         // syscall
    &[0x50],               // push rax
    &[0x48, 0x89, 0xe6],   // mov rsi, rsp
    &[0xbf, 1, 0, 0, 0],   // mov edi, 1
    &[0xba, 8, 0, 0, 0],   // mov edx, 8
    &[0xb8, 1, 0, 0, 0],   // mov eax, SYS_write
    &[0x0f, 0x05],         // syscall
    &[0x31, 0xff],         // xor edi, edi
    &[0xb8, 231, 0, 0, 0], // mov eax, SYS_exit_group
    &[0x0f, 0x05],         // syscall
];

/// Runs a minimal build in a temporary subdirectory of `directory`, and checks the clock it sees.
///
/// Use the directory that holds the real inputs and scratch directories, so that a `noexec` mount
/// is found here and not reported as a build failure.
pub fn probe(directory: &Path, profile: &SandboxProfile) -> Result<(), HostError> {
    let length = std::path::absolute(directory)?.as_os_str().len();
    if length > MAX_DIRECTORY_BYTES {
        return Err(HostError::Unsupported(format!(
            "the path of {} has {length} bytes, and the limit is {MAX_DIRECTORY_BYTES}",
            directory.display()
        )));
    }
    fs_err::create_dir_all(directory)?;
    let temporary = tempfile::Builder::new()
        .prefix("probe-")
        .tempdir_in(directory)?;
    let root = temporary.path().join("root");
    let shell = root.join("bin/sh");
    fs_err::create_dir_all(root.join("bin"))?;
    fs_err::write(&shell, create_executable(&PROBE_CODE.concat()))?;
    fs_err::set_permissions(&shell, Permissions::from_mode(0o755))?;
    let upper_layer = temporary.path().join("layer");
    fs_err::create_dir(&upper_layer)?;
    let outcome = run_build(&Build {
        target: crate::Target::Package("probe"),
        outputs: &BTreeMap::new(),
        script: "",
        environment: &BTreeMap::new(),
        root: "root",
        profile,
        format: hearth_core::Format::LATEST,
        inputs: &[Input {
            name: "root".into(),
            trees: vec![upper_layer, root],
            is_layered: true,
            distance: 0,
            runtime_tree_count: 0,
        }],
        sources: &[],
        scratch_directory: &temporary.path().join("scratch"),
        limits: &Limits {
            timeout_seconds: PROBE_TIMEOUT_SECONDS,
            ..Limits::default()
        },
        cancel: &CancellationToken::new(),
        console: Console::Capture,
    })?;
    match (outcome, profile.get_seal_parameters()) {
        (Outcome::Failure { exit_code, log }, _) => Err(HostError::Unsupported(format!(
            "the probe exited with code {exit_code} ({}); check that {} is not mounted noexec",
            String::from_utf8_lossy(&log).trim(),
            directory.display()
        ))),
        (Outcome::Success { log, .. }, Some(parameters))
            if log != parameters.epoch.to_le_bytes() =>
        {
            Err(HostError::Unsupported(
                "the probe saw the host's clock".into(),
            ))
        }
        (Outcome::Success { .. }, _) => Ok(()),
    }
}

/// Wraps x86-64 `code` in a static ELF executable with one segment.
fn create_executable(code: &[u8]) -> Vec<u8> {
    const LOAD_ADDRESS: u64 = 0x40_0000;
    const HEADER_BYTES: u16 = 64;
    const SEGMENT_HEADER_BYTES: u16 = 56;
    let code_offset = u64::from(HEADER_BYTES + SEGMENT_HEADER_BYTES);
    let file_bytes = code_offset + code.len() as u64;
    let mut file = b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0".to_vec();
    file.extend(
        [libc::ET_EXEC, libc::EM_X86_64]
            .map(u16::to_le_bytes)
            .concat(),
    );
    file.extend(libc::EV_CURRENT.to_le_bytes());
    file.extend(
        [LOAD_ADDRESS + code_offset, HEADER_BYTES.into(), 0]
            .map(u64::to_le_bytes)
            .concat(),
    );
    file.extend(
        [0, 0, HEADER_BYTES, SEGMENT_HEADER_BYTES, 1, 0, 0, 0]
            .map(u16::to_le_bytes)
            .concat(),
    );
    file.extend(
        [libc::PT_LOAD, libc::PF_R | libc::PF_X]
            .map(u32::to_le_bytes)
            .concat(),
    );
    let segment = [0, LOAD_ADDRESS, LOAD_ADDRESS, file_bytes, file_bytes, 4096];
    file.extend(segment.map(u64::to_le_bytes).concat());
    file.extend(code);
    file
}
