//! Keeps the remainder of a transfer from consuming the error of its socket.
//!
//! A call that has transferred data on a TCP socket leaves a reset for the next call, but one that has
//! transferred nothing consumes it. So the thread waits in `poll` until the remainder can transfer data.

use std::os::fd::{AsRawFd, OwnedFd};

use libc::c_long;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{Errno, ioctl_fionread};
use rustix::net::sockopt::socket_protocol;
use rustix::net::{SendFlags, ipproto, send};

use super::signals::read_limits;
use super::socket_timeouts::get_message_flags;
use super::tracee::{Registers, Tracee};

pub(super) enum NextStep {
    Return,
    Poll(PollFlags),
    Transfer,
}

fn is_tcp_socket(socket: &OwnedFd) -> bool {
    socket_protocol(socket) == Ok(Some(ipproto::TCP))
}

fn is_send(registers: &Registers) -> bool {
    matches!(
        registers.orig_rax as c_long,
        libc::SYS_write
            | libc::SYS_writev
            | libc::SYS_pwritev2
            | libc::SYS_sendto
            | libc::SYS_sendmsg
    )
}

pub(super) fn is_tcp_send(tracee: Tracee, registers: &Registers) -> bool {
    is_send(registers)
        && tracee
            .open_descriptor(registers.rdi)
            .is_some_and(|socket| is_tcp_socket(&socket))
}

/// Returns whether only a signal or a timeout can have shortened a receive with `MSG_PEEK` and `MSG_WAITALL`,
/// and another starts at the same byte. On a Unix socket, such a call does not wait for more data.
pub(super) fn can_repeat_peek(tracee: Tracee, descriptor: u64) -> bool {
    tracee.open_descriptor(descriptor).is_some_and(|socket| {
        let mut descriptors = [PollFd::new(&socket, PollFlags::RDHUP | PollFlags::PRI)];
        let mut offset = [u32::MAX];
        read_socket_option(&socket, libc::SO_PEEK_OFF, &mut offset);
        is_tcp_socket(&socket)
            && (offset[0] as i32) < 0
            && poll(&mut descriptors, Some(&Timespec::default())) == Ok(0)
    })
}

/// Returns how the incomplete transfer in `registers` continues.
pub(super) fn select_next_step(tracee: Tracee, registers: &Registers) -> NextStep {
    let Some(socket) = tracee.open_descriptor(registers.rdi) else {
        return NextStep::Transfer;
    };
    let is_sendfile = registers.orig_rax as c_long == libc::SYS_sendfile;
    if !is_tcp_socket(&socket) {
        // `poll` does not show that the peer of a Unix socket has called `shutdown(SHUT_RD)`.
        return if is_sendfile && send(&socket, &[], SendFlags::NOSIGNAL) == Err(Errno::PIPE) {
            NextStep::Return
        } else {
            NextStep::Transfer
        };
    }
    let is_receive = !is_sendfile && !is_send(registers);
    let events = if is_receive {
        PollFlags::IN | PollFlags::PRI
    } else {
        PollFlags::OUT
    };
    let mut descriptors = [PollFd::new(&socket, events)];
    let is_ready = poll(&mut descriptors, Some(&Timespec::default())) != Ok(0);
    if is_receive && ioctl_fionread(&socket) != Ok(0) {
        NextStep::Transfer
    } else if descriptors[0].revents().contains(PollFlags::HUP)
        || get_message_flags(registers) & libc::MSG_DONTWAIT != 0
        || fcntl_getfl(&socket).is_ok_and(|flags| flags.contains(OFlags::NONBLOCK))
    {
        NextStep::Return
    } else if is_ready || is_sendfile || !is_receive && !is_send_buffer_full(&socket) {
        // Linux's own `sendfile` consumes the error too.
        NextStep::Transfer
    } else {
        NextStep::Poll(events)
    }
}

/// POLLOUT needs a third of the buffer, but a send blocks only if none of it is free.
fn is_send_buffer_full(socket: &OwnedFd) -> bool {
    let mut values = [0u32; libc::SK_MEMINFO_WMEM_QUEUED as usize + 1];
    read_socket_option(socket, libc::SO_MEMINFO, &mut values);
    values[libc::SK_MEMINFO_WMEM_QUEUED as usize] >= values[libc::SK_MEMINFO_SNDBUF as usize]
}

/// Leaves `values` unchanged if `socket` has no such option.
fn read_socket_option(socket: &OwnedFd, option: i32, values: &mut [u32]) {
    let mut length = size_of_val(values) as libc::socklen_t;
    // SAFETY: the call writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            option,
            values.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
}

/// Returns a `poll` without a timeout for `events` on the descriptor of the call in `registers`.
pub(super) fn create_poll_call(
    tracee: Tracee,
    registers: &Registers,
    events: PollFlags,
) -> Option<Registers> {
    // `poll` fails with EINVAL if it has more entries than RLIMIT_NOFILE.
    if read_limits(tracee, "Max open files")[0] == Some(0) {
        return None;
    }
    let entry = u64::from(registers.rdi as u32) | u64::from(events.bits()) << 32;
    Some(Registers {
        orig_rax: libc::SYS_poll as u64,
        rdi: tracee.write_below_stack(registers.rsp, &[entry])?,
        rsi: 1,
        rdx: u64::MAX,
        ..*registers
    })
}
