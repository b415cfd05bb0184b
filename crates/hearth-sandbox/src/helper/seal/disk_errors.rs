//! Tells the errors of the host's disk from those that the build causes on any machine.

use std::ffi::OsStr;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

use goblin::container::{Ctx, Endian};
use goblin::elf::program_header::PT_INTERP;
use goblin::elf::{Elf, ProgramHeader};
use goblin::elf64::header::SIZEOF_EHDR;
use libc::c_long;
use rustix::fs::{FileType, Mode, OFlags, PROC_SUPER_MAGIC, fstat, fstatfs};

use super::stub::{get_output_descriptor_index, is_file_call};
use super::tracee::Tracee;
use crate::protocol::Report;

/// A failed read, corrupt metadata and a wrong checksum.
pub(super) const DISK_ERRORS: [i32; 3] = [libc::EIO, libc::EUCLEAN, libc::EBADMSG];
/// Linux follows this many `#!` lines.
const MAX_SCRIPT_DEPTH: usize = 5;
const MAX_HEADER_BYTES: u64 = 1 << 20;

/// Call it after the call `number` has failed with one of [`DISK_ERRORS`].
pub(super) fn find_failed_file_call(
    tracee: Tracee,
    number: c_long,
    arguments: &[u64],
) -> Option<Report> {
    let input_index = match number {
        libc::SYS_read
        | libc::SYS_readv
        | libc::SYS_pread64
        | libc::SYS_preadv
        | libc::SYS_preadv2
        | libc::SYS_splice
        | libc::SYS_copy_file_range => Some(0),
        libc::SYS_sendfile => Some(1),
        _ => None,
    };
    // Terminals, truncated programs and `/proc/PID/mem` return EIO without a fault.
    let read_path = |directory: u64, address: u64| {
        tracee.read_path(tracee.read_process_id()?, directory as i32, address)
    };
    let is_intact = |path: PathBuf| has_truncated_interpreter(tracee, &path) != Some(true);
    let current = libc::AT_FDCWD as u64;
    let uses_only_disk = match number {
        libc::SYS_open | libc::SYS_creat => {
            read_path(current, arguments[0]).is_none_or(is_disk_path)
        }
        libc::SYS_openat => read_path(arguments[0], arguments[1]).is_none_or(is_disk_path),
        libc::SYS_execve => read_path(current, arguments[0]).is_none_or(is_intact),
        libc::SYS_execveat => read_path(arguments[0], arguments[1]).is_none_or(is_intact),
        _ => !input_index
            .into_iter()
            .chain(get_output_descriptor_index(number))
            .any(|index| is_kernel_file(tracee, arguments[index])),
    };
    (uses_only_disk && is_file_call(number))
        .then(|| Report::Disturbed(format!("system call {number} failed with a disk error")))
}

/// The tracer cannot follow a path such as `/dev/stdin`, which leads through `/proc/self`.
fn is_disk_path(path: PathBuf) -> bool {
    let is_in_kernel =
        path.starts_with("/proc") || path.starts_with("/dev") && !path.starts_with("/dev/shm");
    !is_in_kernel
        && !path
            .metadata()
            .is_ok_and(|status| status.file_type().is_char_device())
}

/// Returns whether the program at `path` ends within the name of its ELF interpreter, or that
/// interpreter within its header.
fn has_truncated_interpreter(tracee: Tracee, path: &Path) -> Option<bool> {
    let resolve_name = |text: &[u8], delimiters: &[u8]| {
        let name = text
            .split(|byte| delimiters.contains(byte))
            .find(|name| !name.is_empty())?;
        Some(Path::new(&format!("/proc/{}/cwd", tracee.0)).join(OsStr::from_bytes(name)))
    };
    // `fexecve` adds a slash.
    let mut bytes = read_file_start(path.components().as_path())?;
    for _ in 0..MAX_SCRIPT_DEPTH {
        if let Some(line) = bytes.strip_prefix(b"#!") {
            bytes = read_file_start(&resolve_name(line, b" \t\n")?)?;
        }
    }
    let header = Elf::parse_header(&bytes).ok()?;
    let context = Ctx::new(header.container().ok()?, Endian::Little);
    let segments = ProgramHeader::parse(
        &bytes,
        header.e_phoff as usize,
        header.e_phnum.into(),
        context,
    )
    .ok()?;
    let segment = segments
        .iter()
        .find(|segment| segment.p_type == PT_INTERP)?;
    Some(match bytes.get(segment.file_range()) {
        Some(name) => read_file_start(&resolve_name(name, b"\0")?)?.len() < SIZEOF_EHDR,
        None => (bytes.len() as u64) < MAX_HEADER_BYTES,
    })
}

fn read_file_start(path: &Path) -> Option<Vec<u8>> {
    let flags = OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = std::fs::File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
    let mut bytes = Vec::new();
    file.take(MAX_HEADER_BYTES).read_to_end(&mut bytes).ok()?;
    Some(bytes)
}

/// Returns whether `descriptor` is a character device or in procfs.
pub(super) fn is_kernel_file(tracee: Tracee, descriptor: u64) -> bool {
    // Another thread may have closed a terminal.
    tracee.open_descriptor(descriptor).is_none_or(|file| {
        fstat(&file).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_char_device())
            || fstatfs(&file).is_ok_and(|status| status.f_type == PROC_SUPER_MAGIC)
    })
}
