//! Finds the timeout of a call that waits on a socket with `SO_RCVTIMEO` or `SO_SNDTIMEO`.
//!
//! Reads and writes are too frequent to stop for. Once the build has set such an option, the stub tests
//! each descriptor for it. A process that creates a `signalfd` gets a further seccomp filter, which its
//! descendants inherit.

use hearth_core::SandboxFeatures;
use libc::{BPF_JEQ, c_long};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::AddressFamily;
use rustix::net::sockopt::{Timeout, socket_domain, socket_timeout};

use super::emulate::{Call, Completion, Disposition};
use super::restarts::CallTimeout;
use super::tracee::{Registers, Tracee};
use crate::helper::filter::{ALLOW, NUMBER, encode_instruction, jump_if, load_word, return_action};

pub(in crate::helper) const TIMEOUT_OPTIONS: [i32; 2] = [libc::SO_RCVTIMEO, libc::SO_SNDTIMEO];
/// `SO_RCVTIMEO_NEW` and `SO_SNDTIMEO_NEW`.
pub(in crate::helper) const NEW_TIMEOUT_OPTIONS: [i32; 2] = [66, 67];
const READ_CALLS: [c_long; 2] = [libc::SYS_read, libc::SYS_readv];
/// Without `times_all_socket_calls`, the further filter also traps these, in a process that sets a timeout.
const SOCKET_CALLS: [c_long; 4] = [
    libc::SYS_accept,
    libc::SYS_accept4,
    libc::SYS_connect,
    libc::SYS_recvfrom,
];

pub(super) fn is_timeout_option(option: u64) -> bool {
    [TIMEOUT_OPTIONS, NEW_TIMEOUT_OPTIONS]
        .as_flattened()
        .contains(&(option as i32))
}

pub(super) fn sets_socket_timeout(registers: &Registers) -> bool {
    (registers.orig_rax as c_long, registers.rsi as i32) == (libc::SYS_setsockopt, libc::SOL_SOCKET)
        && is_timeout_option(registers.rdx)
}

pub(super) fn get_message_flags(registers: &Registers) -> i32 {
    match registers.orig_rax as c_long {
        libc::SYS_recvfrom | libc::SYS_recvmmsg | libc::SYS_sendmmsg | libc::SYS_sendto => {
            registers.r10 as i32
        }
        libc::SYS_recvmsg | libc::SYS_sendmsg => registers.rdx as i32,
        _ => 0,
    }
}

/// Returns `None` unless the call in `registers` can block on a socket that has a timeout.
pub(super) fn read_socket_timeout(
    tracee: Tracee,
    registers: &Registers,
    features: SandboxFeatures,
) -> Option<CallTimeout> {
    let read_option =
        |descriptor, direction| read_timeout_option(tracee, registers, descriptor, direction);
    match registers.orig_rax as c_long {
        libc::SYS_preadv2 | libc::SYS_pwritev2 | libc::SYS_sendmmsg | libc::SYS_splice
            if !features.times_all_socket_calls =>
        {
            None
        }
        libc::SYS_sendfile if !features.times_all_socket_calls => {
            read_option(registers.rdi, Timeout::Send)
        }
        libc::SYS_accept
        | libc::SYS_accept4
        | libc::SYS_read
        | libc::SYS_readv
        | libc::SYS_preadv2
        | libc::SYS_recvfrom
        | libc::SYS_recvmmsg
        | libc::SYS_recvmsg => read_option(registers.rdi, Timeout::Recv),
        libc::SYS_connect
        | libc::SYS_sendmmsg
        | libc::SYS_sendmsg
        | libc::SYS_sendto
        | libc::SYS_write
        | libc::SYS_writev
        | libc::SYS_pwritev2 => read_option(registers.rdi, Timeout::Send),
        libc::SYS_sendfile => read_option(registers.rdi, Timeout::Send)
            .or_else(|| read_option(registers.rsi, Timeout::Recv)),
        libc::SYS_splice => read_option(registers.rdx, Timeout::Send)
            .or_else(|| read_option(registers.rdi, Timeout::Recv)),
        _ => None,
    }
}

fn read_timeout_option(
    tracee: Tracee,
    registers: &Registers,
    descriptor: u64,
    direction: Timeout,
) -> Option<CallTimeout> {
    let number = registers.orig_rax as c_long;
    let flags = get_message_flags(registers);
    let socket = tracee.open_descriptor(descriptor)?;
    let duration = socket_timeout(&socket, direction).ok()??;
    let is_unix_socket = socket_domain(&socket).ok()? == AddressFamily::UNIX;
    let expiry_error = match number {
        libc::SYS_connect if !is_unix_socket => libc::EINPROGRESS,
        _ => libc::EAGAIN,
    };
    let is_blocking = flags & (libc::MSG_DONTWAIT | libc::MSG_ERRQUEUE) == 0
        && (number != libc::SYS_splice || registers.r9 as u32 & libc::SPLICE_F_NONBLOCK == 0)
        && !fcntl_getfl(&socket).ok()?.contains(OFlags::NONBLOCK);
    is_blocking.then_some(CallTimeout {
        duration,
        expiry_error,
        is_renewed_by_progress: is_unix_socket && direction == Timeout::Send
            || number == libc::SYS_sendfile,
    })
}

impl Call<'_, '_> {
    /// Makes the thread install the further filter, and then repeat its call.
    pub(super) fn install_socket_filter(&mut self) -> Option<Disposition> {
        if self.task.process.borrow().has_socket_filter {
            return None;
        }
        let mut filter = vec![load_word(NUMBER)];
        let socket_calls = SOCKET_CALLS
            .into_iter()
            .filter(|_| !self.shared.features.times_all_socket_calls);
        for call in READ_CALLS.into_iter().chain(socket_calls) {
            filter.extend([
                jump_if(BPF_JEQ, call as u32, 0, 1),
                return_action(libc::SECCOMP_RET_TRACE),
            ]);
        }
        filter.push(return_action(ALLOW));
        self.replace_filter_argument(&Vec::from_iter(filter.iter().map(encode_instruction)))?;
        self.replace_call(
            libc::SYS_seccomp,
            &[
                libc::SECCOMP_SET_MODE_FILTER.into(),
                libc::SECCOMP_FILTER_FLAG_TSYNC,
            ],
        );
        self.task.process.borrow_mut().has_socket_filter = true;
        Some(Disposition::RunUntilExit(Completion::RepeatCall))
    }
}
