//! Computes the remainder of a call that has transferred part of its data.

use libc::c_long;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use rustix::net::SocketType;
use rustix::net::sockopt::socket_type;

use super::random_device::is_connected_to_supervisor;
use super::tracee::{Registers, Tracee, decode_words};

/// Returns whether the call in `registers` has transferred data, and is one that waits for all of it.
pub(super) fn has_transferred_data(tracee: Tracee, registers: &Registers) -> bool {
    let is_stream_socket = || {
        (tracee.open_descriptor(registers.rdi))
            .is_some_and(|socket| socket_type(socket) == Ok(SocketType::STREAM))
    };
    let waits_for_all = |flags: u64| {
        flags as i32 & (libc::MSG_WAITALL | libc::MSG_PEEK | libc::MSG_OOB) == libc::MSG_WAITALL
            && is_stream_socket()
    };
    registers.rax as i64 > 0
        && match registers.orig_rax as c_long {
            libc::SYS_write | libc::SYS_writev | libc::SYS_sendto | libc::SYS_sendmsg => true,
            libc::SYS_read => (tracee.open_descriptor(registers.rdi))
                .is_some_and(|file| is_connected_to_supervisor(&file)),
            libc::SYS_sendfile => is_stream_socket() || is_file_copy(tracee, registers),
            libc::SYS_recvfrom => waits_for_all(registers.r10),
            // A control message ends the call. The fifth word is `msg_control`.
            libc::SYS_recvmsg => {
                waits_for_all(registers.rdx)
                    && matches!(tracee.read_words(registers.rsi), Some([_, _, _, _, 0]))
            }
            _ => false,
        }
}

/// Returns whether the call in `registers` is a `sendfile` from one regular file to another.
pub(super) fn is_file_copy(tracee: Tracee, registers: &Registers) -> bool {
    let identify_file = |descriptor| {
        let status = fstat(tracee.open_descriptor(descriptor)?).ok()?;
        (FileType::from_raw_mode(status.st_mode).is_file())
            .then_some((status.st_dev, status.st_ino))
    };
    registers.orig_rax as c_long == libc::SYS_sendfile
        && matches!([registers.rdi, registers.rsi].map(identify_file), [Some(output), Some(input)] if output != input)
}

/// Returns whether `descriptor` is a blocking pipe or socket whose other end is open.
pub(super) fn is_blocking_stream(tracee: Tracee, descriptor: u64) -> bool {
    tracee.open_descriptor(descriptor).is_some_and(|file| {
        let file_type = fstat(&file).map(|status| FileType::from_raw_mode(status.st_mode));
        let mut descriptors = [PollFd::new(&file, PollFlags::RDHUP)];
        matches!(file_type, Ok(FileType::Fifo | FileType::Socket))
            && fcntl_getfl(&file).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
            && poll(&mut descriptors, Some(&Timespec::default())) == Ok(0)
    })
}

/// Removes the bytes that the call has transferred from its arguments. Returns whether any remain.
/// Where that would change a vector, the call becomes one for the remainder of a single buffer.
pub(super) fn skip_transferred_bytes(tracee: Tracee, registers: &mut Registers) -> bool {
    const ENTRY_BYTES: u64 = size_of::<libc::iovec>() as u64;
    let (number, mut byte_count) = (registers.orig_rax as c_long, registers.rax);
    let [_, _, vector_address, entry_count] = match number {
        libc::SYS_writev => [0, 0, registers.rsi, registers.rdx],
        libc::SYS_sendmsg | libc::SYS_recvmsg => {
            tracee.read_words(registers.rsi).unwrap_or_default()
        }
        libc::SYS_sendfile => {
            registers.r10 = registers.r10.saturating_sub(byte_count);
            return registers.r10 > 0;
        }
        _ => {
            registers.rsi = registers.rsi.wrapping_add(byte_count);
            registers.rdx = registers.rdx.saturating_sub(byte_count);
            return registers.rdx > 0;
        }
    };
    let vector_bytes = entry_count.min(libc::UIO_MAXIOV as u64) * ENTRY_BYTES;
    let words = decode_words(&tracee.read_memory(vector_address, vector_bytes as usize));
    for (index, &[address, length]) in (0..).zip(words.as_chunks().0) {
        if byte_count >= length {
            byte_count -= length;
            continue;
        }
        if number == libc::SYS_writev && byte_count == 0 {
            registers.rsi += index * ENTRY_BYTES;
            registers.rdx -= index;
            return true;
        }
        registers.orig_rax = match number {
            libc::SYS_writev => libc::SYS_write,
            libc::SYS_sendmsg => libc::SYS_sendto,
            _ => libc::SYS_recvfrom,
        } as u64;
        // The flags, and no address. `write` ignores these arguments.
        (registers.r10, registers.r8, registers.r9) = (registers.rdx, 0, 0);
        (registers.rsi, registers.rdx) = (address.wrapping_add(byte_count), length - byte_count);
        return true;
    }
    false
}
