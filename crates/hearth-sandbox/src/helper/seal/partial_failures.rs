//! Finds the disk errors that a call reports only as a short count or as EFAULT.
//!
//! A short read can also mean that the file has grown since. So the tracer reads the remainder for the
//! thread, which is a valid result in both cases, and voids the run only if that fails.

use std::os::fd::OwnedFd;

use libc::c_long;
use rustix::fs::{SealFlags, SeekFrom, fcntl_get_seals, fstat, seek};
use rustix::io::pread;

use super::disk_errors::{DISK_ERRORS, is_kernel_file};
use super::page_faults::Mappings;
use super::stub::{PAGE_BYTES, SECTOR_BYTES};
use super::tracee::{Registers, Tracee};
use super::transfers::{
    find_unread_input, has_file_size_limit, open_regular_file, read_buffer_vector,
};
use crate::Resource;
use crate::protocol::Report;

/// `MAX_RW_COUNT`: Linux transfers no more in one call.
const MAX_TRANSFER_BYTES: u64 = 0x7fff_f000;

/// The alignment is that which `O_DIRECT` needs.
#[repr(align(4096))]
struct Page([u8; PAGE_BYTES as usize]);

/// Call it with the `registers` at the exit of a call. It can increase the result of a read.
pub(super) fn check_partial_result(tracee: Tracee, registers: &mut Registers) -> Option<Report> {
    if registers.rax == -libc::EFAULT as u64 {
        return find_failed_argument(tracee, registers);
    } else if !(1..MAX_TRANSFER_BYTES).contains(&registers.rax) {
        return None;
    }
    match list_remaining_buffers(tracee, registers, registers.rax) {
        Some((buffers, _)) if buffers.is_empty() => None,
        Some((buffers, 'w')) => complete_read(tracee, registers, &buffers),
        Some((buffers, _)) => find_failed_write(tracee, registers.rdi, &buffers),
        None => {
            let (file, offset) = find_unread_input(tracee, registers)?;
            read_file(&file, &mut Page([0; _]).0, offset).err()
        }
    }
}

/// Returns the buffers of a read or a write after their first `byte_count` bytes, and the permission
/// that the call needs for them.
fn list_remaining_buffers(
    tracee: Tracee,
    registers: &Registers,
    byte_count: u64,
) -> Option<(Vec<[u64; 2]>, char)> {
    let (is_vector, permission) = match registers.orig_rax as c_long {
        libc::SYS_read | libc::SYS_pread64 => (false, 'w'),
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => (true, 'w'),
        libc::SYS_write | libc::SYS_pwrite64 => (false, 'r'),
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => (true, 'r'),
        _ => return None,
    };
    let mut buffers = if is_vector {
        read_buffer_vector(tracee, registers.rsi, registers.rdx)?
    } else {
        vec![[registers.rsi, registers.rdx]]
    };
    let mut end = 0u64;
    buffers.retain_mut(|[address, length]| {
        let start = end.max(byte_count);
        *address = address.wrapping_add(start - end);
        end = end.saturating_add(*length).min(MAX_TRANSFER_BYTES);
        *length = end.saturating_sub(start);
        *length > 0
    });
    Some((buffers, permission))
}

fn find_failed_argument(tracee: Tracee, registers: &Registers) -> Option<Report> {
    let mappings = Mappings::read(tracee);
    if let Some((buffers, permission)) = list_remaining_buffers(tracee, registers, 0) {
        return mappings.find_failed_buffer(&buffers, permission);
    }
    let Registers {
        rdi,
        rsi,
        rdx,
        r10,
        r8,
        ..
    } = *registers;
    // These calls have further pointers, so only a buffer that still fails shows a fault of the disk.
    let message_buffers = match registers.orig_rax as c_long {
        libc::SYS_sendto | libc::SYS_recvfrom => Some(vec![[rsi, rdx]]),
        libc::SYS_sendmsg | libc::SYS_recvmsg => tracee
            .read_words(rsi)
            .and_then(|[_, _, address, count]| read_buffer_vector(tracee, address, count)),
        _ => None,
    };
    let arguments = [rdi, rsi, rdx, r10, r8].map(|address| [address, PAGE_BYTES]);
    message_buffers
        .into_iter()
        .flatten()
        .chain(arguments)
        .find_map(|[address, length]| mappings.probe_buffer(address, length))
}

/// Returns the number of bytes read, which is 0 after an error that is not the disk's.
fn read_file(file: &OwnedFd, buffer: &mut [u8], offset: u64) -> Result<usize, Report> {
    match pread(file, buffer, offset) {
        Err(error) if DISK_ERRORS.contains(&error.raw_os_error()) => Err(Report::Disturbed(
            format!("a read ended at offset {offset} with a disk error"),
        )),
        result => Ok(result.unwrap_or(0)),
    }
}

/// Returns whether the call has read the bytes of `file` that end at `offset`. Another thread or process
/// can have moved the file's position since.
fn has_read_until(
    tracee: Tracee,
    registers: &Registers,
    file: &OwnedFd,
    offset: u64,
) -> Option<bool> {
    let mut position = offset.checked_sub(registers.rax)?;
    let mut page = Page([0; _]);
    for [address, length] in list_remaining_buffers(tracee, registers, 0)?.0 {
        let length = length.min(offset - position);
        for start in (0..length).step_by(page.0.len()) {
            let buffer = &mut page.0[..PAGE_BYTES.min(length - start) as usize];
            let count = read_file(file, buffer, position + start).ok()?;
            if buffer[..count] != tracee.read_memory(address + start, buffer.len()) {
                return Some(false);
            }
        }
        position += length;
    }
    Some(true)
}

fn complete_read(
    tracee: Tracee,
    registers: &mut Registers,
    buffers: &[[u64; 2]],
) -> Option<Report> {
    let (file, mut offset) = find_unread_input(tracee, registers)?;
    if !offset.is_multiple_of(SECTOR_BYTES) {
        return Mappings::read(tracee).probe_buffer(buffers[0][0], 1);
    }
    let uses_position = match registers.orig_rax as c_long {
        libc::SYS_read | libc::SYS_readv => true,
        _ => registers.r10 == u64::MAX,
    };
    let mut page = Page([0; _]);
    // With equal blocks, the call can have ended at `offset` or at the end of the file.
    let ends = [offset, fstat(&file).ok()?.st_size as u64];
    if uses_position
        && !matches!(
            ends.map(|end| has_read_until(tracee, registers, &file, end)),
            [Some(true), Some(false) | None]
        )
    {
        return read_file(&file, &mut page.0, offset).err();
    }
    for &[address, length] in buffers {
        for start in (0..length).step_by(page.0.len()) {
            let address = address.wrapping_add(start);
            let buffer = &mut page.0[..PAGE_BYTES.min(length - start) as usize];
            let count = match read_file(&file, buffer, offset) {
                Ok(count) => count,
                Err(report) => return Some(report),
            };
            if !tracee.write_memory(address, &buffer[..count]) {
                return Mappings::read(tracee).find_failed_buffer(&[[address, count as u64]], 'w');
            }
            if uses_position {
                seek(&file, SeekFrom::Current(count as i64)).ok()?;
            }
            offset += count as u64;
            registers.rax += count as u64;
            if count < buffer.len() {
                return None;
            }
        }
    }
    None
}

/// Call it after a write to `descriptor` has left `buffers` unwritten.
fn find_failed_write(tracee: Tracee, descriptor: u64, buffers: &[[u64; 2]]) -> Option<Report> {
    let (file, _) = open_regular_file(tracee, descriptor)?;
    let has_own_cause = is_kernel_file(tracee, descriptor)
        || fcntl_get_seals(file).is_ok_and(|seals| seals.contains(SealFlags::GROW))
        || has_file_size_limit(tracee);
    let mappings = (!has_own_cause).then(|| Mappings::read(tracee))?;
    mappings.find_failed_buffer(buffers, 'r').or_else(|| {
        mappings
            .are_buffers_readable(buffers)
            .then_some(Report::Exhausted(Resource::Disk))
    })
}
