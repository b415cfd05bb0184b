//! Computes the remainder of a call that has transferred part of its data.

use std::os::fd::OwnedFd;

use hearth_core::SandboxFeatures;
use libc::c_long;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, Stat, fcntl_getfl, fstat, major, tell};
use rustix::net::SocketType;
use rustix::net::sockopt::socket_type;

use super::random_device::is_connected_to_supervisor;
use super::signals::read_limits;
use super::socket_errors::can_repeat_peek;
use super::socket_timeouts::get_message_flags;
use super::tracee::{Registers, Tracee, decode_words};

/// The major number of `/dev/zero`, `/dev/urandom` and the like.
const MEMORY_DEVICE_MAJOR: u32 = 1;

/// Returns whether the call in `registers` has transferred data, and is one that waits for all of it.
pub(super) fn has_transferred_data(
    tracee: Tracee,
    registers: &Registers,
    features: SandboxFeatures,
) -> bool {
    let waits_for_all = |flags: u64| {
        flags as i32 & (libc::MSG_WAITALL | libc::MSG_OOB) == libc::MSG_WAITALL
            && is_stream_socket(tracee, registers.rdi)
            && (!is_peek(registers)
                || features.continues_transfers_exactly && can_repeat_peek(tracee, registers.rdi))
    };
    registers.rax as i64 > 0
        && match registers.orig_rax as c_long {
            libc::SYS_write | libc::SYS_writev | libc::SYS_sendto | libc::SYS_sendmsg => true,
            libc::SYS_read | libc::SYS_readv | libc::SYS_getrandom => {
                is_endless_read(tracee, registers)
            }
            libc::SYS_pwritev2 => {
                features.continues_transfers_exactly
                    && registers.r9 as i32 & libc::RWF_NOWAIT == 0
                    && is_blocking_stream(tracee, registers.rdi)
            }
            libc::SYS_copy_file_range => is_file_copy(tracee, registers),
            libc::SYS_sendfile => {
                is_stream_socket(tracee, registers.rdi) || is_file_copy(tracee, registers)
            }
            libc::SYS_recvfrom => waits_for_all(registers.r10),
            // A control message ends the call. The fifth word is `msg_control`.
            libc::SYS_recvmsg => {
                waits_for_all(registers.rdx)
                    && matches!(tracee.read_words(registers.rsi), Some([_, _, _, _, 0]))
            }
            _ => false,
        }
}

/// Returns whether the call in `registers` is a receive that consumes nothing. It repeats from its start.
pub(super) fn is_peek(registers: &Registers) -> bool {
    matches!(
        registers.orig_rax as c_long,
        libc::SYS_recvfrom | libc::SYS_recvmsg
    ) && get_message_flags(registers) & libc::MSG_PEEK != 0
}

fn is_stream_socket(tracee: Tracee, descriptor: u64) -> bool {
    tracee
        .open_descriptor(descriptor)
        .is_some_and(|socket| socket_type(socket) == Ok(SocketType::STREAM))
}

/// Call it for the `remainder` of a transfer. A call that has sent data to a socket raises no SIGPIPE.
pub(super) fn suppress_pipe_signal(tracee: Tracee, remainder: &mut Registers) {
    match remainder.orig_rax as c_long {
        libc::SYS_sendto => remainder.r10 |= libc::MSG_NOSIGNAL as u64,
        libc::SYS_write if is_stream_socket(tracee, remainder.rdi) => {
            remainder.orig_rax = libc::SYS_sendto as u64;
            remainder.r10 = libc::MSG_NOSIGNAL as u64;
            remainder.r8 = 0;
            remainder.r9 = 0;
        }
        _ => {}
    }
}

/// Returns whether the call in `registers` reads from a source that always has enough data.
pub(super) fn is_endless_read(tracee: Tracee, registers: &Registers) -> bool {
    let is_endless = |file| {
        is_connected_to_supervisor(&file)
            || fstat(file).is_ok_and(|status| major(status.st_rdev) == MEMORY_DEVICE_MAJOR)
    };
    match registers.orig_rax as c_long {
        libc::SYS_read | libc::SYS_readv => tracee
            .open_descriptor(registers.rdi)
            .is_some_and(is_endless),
        number => number == libc::SYS_getrandom,
    }
}

pub(super) fn open_regular_file(tracee: Tracee, descriptor: u64) -> Option<(OwnedFd, Stat)> {
    let file = tracee.open_descriptor(descriptor)?;
    let status = fstat(&file).ok()?;
    FileType::from_raw_mode(status.st_mode)
        .is_file()
        .then_some((file, status))
}

/// Returns the regular file that the call in `registers` has read, and the offset at which it has
/// stopped, unless the file ends there.
pub(super) fn find_unread_input(tracee: Tracee, registers: &Registers) -> Option<(OwnedFd, u64)> {
    let read_offset = |address| tracee.read_words(address).map(|[offset]| offset);
    let (descriptor, offset) = match registers.orig_rax as c_long {
        libc::SYS_read | libc::SYS_readv => (registers.rdi, None),
        // For `preadv2`, an offset of -1 selects the file's position.
        libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 => {
            (registers.rdi, registers.r10.checked_add(registers.rax))
        }
        libc::SYS_splice | libc::SYS_copy_file_range => (registers.rdi, read_offset(registers.rsi)),
        libc::SYS_sendfile => (registers.rsi, read_offset(registers.rdx)),
        _ => return None,
    };
    let (file, status) = open_regular_file(tracee, descriptor)?;
    let offset = offset.or_else(|| tell(&file).ok())?;
    (offset < status.st_size as u64).then_some((file, offset))
}

pub(super) fn has_file_size_limit(tracee: Tracee) -> bool {
    read_limits(tracee, "Max file size")[0].is_some()
}

/// Returns whether the call in `registers` has copied between two regular files, and could copy more.
pub(super) fn is_file_copy(tracee: Tracee, registers: &Registers) -> bool {
    let output = match registers.orig_rax as c_long {
        libc::SYS_sendfile => registers.rdi,
        libc::SYS_copy_file_range => registers.rdx,
        _ => return false,
    };
    let is_other_file = |input: Stat| {
        open_regular_file(tracee, output).is_some_and(|(_, output)| {
            (output.st_dev, output.st_ino) != (input.st_dev, input.st_ino)
        })
    };
    find_unread_input(tracee, registers)
        .is_some_and(|(input, _)| fstat(input).is_ok_and(is_other_file))
        && !has_file_size_limit(tracee)
}

/// Returns the address and the length in each `iovec`, or `None` if the vector is unreadable.
pub(super) fn read_buffer_vector(
    tracee: Tracee,
    address: u64,
    entry_count: u64,
) -> Option<Vec<[u64; 2]>> {
    let byte_count = entry_count.min(libc::UIO_MAXIOV as u64) as usize * size_of::<libc::iovec>();
    let bytes = tracee.read_memory(address, byte_count);
    (bytes.len() == byte_count).then(|| decode_words(&bytes).as_chunks().0.to_vec())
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
    let number = registers.orig_rax as c_long;
    let mut byte_count = registers.rax;
    let [_, _, vector_address, entry_count] = match number {
        libc::SYS_readv | libc::SYS_writev | libc::SYS_pwritev2 => {
            [0, 0, registers.rsi, registers.rdx]
        }
        libc::SYS_sendmsg | libc::SYS_recvmsg => {
            tracee.read_words(registers.rsi).unwrap_or_default()
        }
        libc::SYS_sendfile => {
            registers.r10 = registers.r10.saturating_sub(byte_count);
            return registers.r10 > 0;
        }
        libc::SYS_copy_file_range => {
            registers.r8 = registers.r8.saturating_sub(byte_count);
            return registers.r8 > 0;
        }
        libc::SYS_getrandom => {
            registers.rdi = registers.rdi.wrapping_add(byte_count);
            registers.rsi = registers.rsi.saturating_sub(byte_count);
            return registers.rsi > 0;
        }
        _ => {
            registers.rsi = registers.rsi.wrapping_add(byte_count);
            registers.rdx = registers.rdx.saturating_sub(byte_count);
            return registers.rdx > 0;
        }
    };
    let buffers = read_buffer_vector(tracee, vector_address, entry_count).unwrap_or_default();
    for (index, [address, length]) in (0..).zip(buffers) {
        if byte_count >= length {
            byte_count -= length;
            continue;
        }
        if matches!(number, libc::SYS_readv | libc::SYS_writev)
            && byte_count == 0
            && !is_stream_socket(tracee, registers.rdi)
        {
            registers.rsi += index * ENTRY_BYTES;
            registers.rdx -= index;
            return true;
        }
        registers.orig_rax = match number {
            libc::SYS_readv => libc::SYS_read,
            libc::SYS_writev | libc::SYS_pwritev2 => libc::SYS_write,
            libc::SYS_sendmsg => libc::SYS_sendto,
            _ => libc::SYS_recvfrom,
        } as u64;
        // The flags, and no address. `write` ignores these arguments.
        registers.r10 = registers.rdx;
        registers.r8 = 0;
        registers.r9 = 0;
        registers.rsi = address.wrapping_add(byte_count);
        registers.rdx = length - byte_count;
        return true;
    }
    false
}
