//! Finds the timeout of a call that waits on a socket with `SO_RCVTIMEO` or `SO_SNDTIMEO`.
//!
//! These calls are too frequent to stop for in every process. One that sets such an option gets a
//! further seccomp filter, which its descendants inherit. So does one that creates a `signalfd`.

use libc::{BPF_JEQ, c_long};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::AddressFamily;
use rustix::net::sockopt::{Timeout, socket_domain, socket_timeout};

use super::emulate::{Call, Completion, Disposition};
use super::restarts::CallTimeout;
use super::tracee::{Registers, Tracee};
use crate::helper::filter::{ALLOW, NUMBER, jump_if, load_word, return_action};

pub(in crate::helper) const TIMEOUT_OPTIONS: [i32; 2] = [libc::SO_RCVTIMEO, libc::SO_SNDTIMEO];
/// The calls that the further filter traps. The stub makes `write` and `writev` without a stop.
const TRAPPED_CALLS: [(c_long, Timeout); 10] = [
    (libc::SYS_accept, Timeout::Recv),
    (libc::SYS_accept4, Timeout::Recv),
    (libc::SYS_connect, Timeout::Send),
    (libc::SYS_read, Timeout::Recv),
    (libc::SYS_readv, Timeout::Recv),
    (libc::SYS_recvfrom, Timeout::Recv),
    (libc::SYS_recvmmsg, Timeout::Recv),
    (libc::SYS_recvmsg, Timeout::Recv),
    (libc::SYS_sendmsg, Timeout::Send),
    (libc::SYS_sendto, Timeout::Send),
];

pub(super) fn get_message_flags(registers: &Registers) -> i32 {
    match registers.orig_rax as c_long {
        libc::SYS_recvfrom | libc::SYS_recvmmsg | libc::SYS_sendto => registers.r10 as i32,
        libc::SYS_recvmsg | libc::SYS_sendmsg => registers.rdx as i32,
        _ => 0,
    }
}

/// Returns `None` unless the call in `registers` can block on a socket that has a timeout.
pub(super) fn read_socket_timeout(
    tracee: Tracee,
    process_id: i32,
    registers: &Registers,
) -> Option<CallTimeout> {
    let number = registers.orig_rax as c_long;
    let direction = match number {
        libc::SYS_write | libc::SYS_writev | libc::SYS_sendfile => Timeout::Send,
        _ => TRAPPED_CALLS.iter().find(|(call, _)| *call == number)?.1,
    };
    let flags = get_message_flags(registers);
    let socket = (tracee.duplicate_descriptor(process_id, registers.rdi as i32)).ok()?;
    let duration = socket_timeout(&socket, direction).ok()??;
    let is_unix_socket = socket_domain(&socket).ok()? == AddressFamily::UNIX;
    let expiry_error = match number {
        libc::SYS_connect if !is_unix_socket => libc::EINPROGRESS,
        _ => libc::EAGAIN,
    };
    let is_blocking = flags & (libc::MSG_DONTWAIT | libc::MSG_ERRQUEUE) == 0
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
        for (call, _) in TRAPPED_CALLS {
            filter.extend([
                jump_if(BPF_JEQ, call as u32, 0, 1),
                return_action(libc::SECCOMP_RET_TRACE),
            ]);
        }
        filter.push(return_action(ALLOW));
        // A `struct sock_fprog`, and the instructions to which it points.
        let mut words = vec![filter.len() as u64, 0];
        words.extend(filter.iter().map(|each| {
            u64::from(each.code)
                | u64::from(each.jt) << 16
                | u64::from(each.jf) << 24
                | u64::from(each.k) << 32
        }));
        self.replace_argument(2, &words)?;
        words[1] = self.get_arguments()[2] + size_of::<libc::sock_fprog>() as u64;
        self.replace_argument(2, &words)?;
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
