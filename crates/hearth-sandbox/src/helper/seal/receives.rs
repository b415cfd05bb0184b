//! Finds out whether a passed descriptor has ended a receive with `MSG_WAITALL`.
//!
//! A signal ends it with the same result. Only `recvmsg` reports the difference, so the tracer runs
//! that in place of `recvfrom`, with a `msghdr` and an `iovec` below the thread's stack.

use std::io;
use std::os::fd::AsRawFd;

use libc::c_long;
use rustix::net::AddressFamily;
use rustix::net::sockopt::socket_domain;

use super::socket_timeouts::get_message_flags;
use super::tracee::{RED_ZONE_BYTES, Registers, Tracee};

const HEADER_BYTES: u64 = size_of::<libc::msghdr>() as u64;
const SIOCATMARK: libc::Ioctl = 0x8905;

fn get_header_address(registers: &Registers) -> u64 {
    registers
        .rsp
        .wrapping_sub(RED_ZONE_BYTES + HEADER_BYTES + size_of::<libc::iovec>() as u64)
}

/// Converts such a `recvfrom` on a Unix socket. Returns `None` unless it has changed `registers`.
pub(super) fn convert_receive(tracee: Tracee, registers: &mut Registers) -> Option<()> {
    if registers.orig_rax as c_long != libc::SYS_recvfrom
        || get_message_flags(registers) & libc::MSG_WAITALL == 0
        || socket_domain(tracee.open_descriptor(registers.rdi)?) != Ok(AddressFamily::UNIX)
    {
        return None;
    }
    let Registers {
        rsi, rdx, r8, r9, ..
    } = *registers;
    let name_length = match r8 {
        0 => 0,
        _ => u32::from_ne_bytes(*tracee.read_memory(r9, 4).first_chunk()?).into(),
    };
    let vector_address = get_header_address(registers) + HEADER_BYTES;
    let words = [r8, name_length, vector_address, 1, 0, 0, 0, rsi, rdx];
    registers.rsi = tracee.write_below_stack(registers.rsp, &words)?;
    (registers.orig_rax, registers.rdx) = (libc::SYS_recvmsg as u64, registers.r10);
    Some(())
}

/// Undoes [`convert_receive`] at the exit of any call. Returns whether the call is such a receive, and
/// has reached a control message or urgent data.
pub(super) fn finish_receive(tracee: Tracee) -> io::Result<bool> {
    let mut registers = tracee.get_registers()?;
    if get_message_flags(&registers) & libc::MSG_WAITALL == 0 {
        return Ok(false);
    }
    let [_, name_length, vector_address, _, _, _, flags] = match registers.orig_rax as c_long {
        libc::SYS_recvmsg => tracee.read_words(registers.rsi).unwrap_or_default(),
        libc::SYS_recvfrom => [0; 7],
        _ => return Ok(false),
    };
    if registers.rsi == get_header_address(&registers)
        && let Some(buffer) = tracee.read_words(vector_address)
    {
        [registers.rsi, registers.rdx] = buffer;
        registers.orig_rax = libc::SYS_recvfrom as u64;
        tracee.set_registers(&registers)?;
        if registers.r8 != 0 && registers.rax as i64 >= 0 {
            tracee.write_memory(registers.r9, &(name_length as u32).to_ne_bytes());
        }
    }
    Ok(registers.rax as i64 > 0
        && (flags as i32 & libc::MSG_CTRUNC != 0 || is_at_urgent_mark(tracee, registers.rdi)))
}

fn is_at_urgent_mark(tracee: Tracee, descriptor: u64) -> bool {
    let mut result = 0i32;
    if let Some(socket) = tracee.open_descriptor(descriptor) {
        // SAFETY: the request writes one integer.
        unsafe { libc::ioctl(socket.as_raw_fd(), SIOCATMARK, &raw mut result) };
    }
    result == 1
}
