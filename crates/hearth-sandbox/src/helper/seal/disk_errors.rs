//! Tells the errors of the host's disk from those that the build causes on any machine.

use std::os::unix::fs::{FileTypeExt, MetadataExt};

use libc::c_long;
use rustix::fs::{FileType, PROC_SUPER_MAGIC, fstat, fstatfs};

use super::stub::{get_output_descriptor_index, is_stub_call};
use super::tracee::Tracee;
use crate::host::read_text;
use crate::protocol::Report;

/// A failed read, corrupt metadata and a wrong checksum.
pub(super) const DISK_ERRORS: [i32; 3] = [libc::EIO, libc::EUCLEAN, libc::EBADMSG];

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
    // Terminals and `/proc/PID/mem` return EIO without a fault.
    let is_device = |directory: i32, address: u64| {
        (tracee.read_process_id())
            .and_then(|id| tracee.read_path(id, directory, address)?.metadata().ok())
            .is_some_and(|status| status.file_type().is_char_device())
    };
    let uses_only_disk = match number {
        libc::SYS_open => !is_device(libc::AT_FDCWD, arguments[0]),
        libc::SYS_openat => !is_device(arguments[0] as i32, arguments[1]),
        _ => !(input_index.into_iter())
            .chain(get_output_descriptor_index(number))
            .any(|index| is_kernel_file(tracee, arguments[index])),
    };
    (uses_only_disk && is_stub_call(number, false))
        .then(|| Report::Disturbed(format!("system call {number} failed with a disk error")))
}

/// Returns whether `descriptor` is a character device or in procfs.
fn is_kernel_file(tracee: Tracee, descriptor: u64) -> bool {
    // Another thread may have closed a terminal.
    tracee.open_descriptor(descriptor).is_none_or(|file| {
        fstat(&file).is_ok_and(|status| FileType::from_raw_mode(status.st_mode).is_char_device())
            || fstatfs(&file).is_ok_and(|status| status.f_type == PROC_SUPER_MAGIC)
    })
}

/// Call it at a stop for SIGBUS. The build itself causes one only beyond the end of a mapped file.
pub(super) fn find_failed_page_fault(tracee: Tracee) -> Option<Report> {
    let signal = (tracee.get_signal().ok()).filter(|signal| signal.si_code == libc::BUS_ADRERR)?;
    // SAFETY: the union holds only integers.
    let address = unsafe { signal.si_addr() } as u64;
    let mappings = read_text(format!("/proc/{}/maps", tracee.0));
    let (offset, inode, path) =
        (mappings.lines()).find_map(|line| locate_in_mapping(line, address))?;
    // Only a descriptor leads to a removed file.
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", tracee.0)).ok()?;
    let links = (descriptors.flatten().map(|entry| entry.path())).filter(|link| {
        link.read_link()
            .is_ok_and(|target| target.as_os_str() == path)
    });
    let status = (std::iter::once(path.into()).chain(links))
        .find_map(|path| path.metadata().ok().filter(|status| status.ino() == inode))?;
    (offset < status.len()).then(|| {
        let path = path.escape_debug();
        Report::Disturbed(format!(
            "the disk could not read or allocate a page of {path}"
        ))
    })
}

/// Returns the file offset of `address`, the inode and the path, if the `line` of `maps` covers it.
fn locate_in_mapping(line: &str, address: u64) -> Option<(u64, u64, &str)> {
    let [range, _, offset, _, inode, path] = Vec::from_iter(line.splitn(6, ' ')).try_into().ok()?;
    let (start, end) = range.split_once('-')?;
    let [start, end, offset] = [start, end, offset].map(|text| u64::from_str_radix(text, 16).ok());
    let offset = address.checked_sub(start?)? + offset?;
    (address < end?).then_some((offset, inode.parse().ok()?, path.trim_start()))
}
