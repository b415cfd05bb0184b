//! The seccomp filter: calls that no build may make, and calls that a sealed build's supervisor sees.

use std::io;

use libc::{
    BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_MISC, BPF_RET, BPF_W, BPF_X,
};
use libc::{EAFNOSUPPORT, ENOSYS, EOPNOTSUPP, EPERM, c_long, sock_filter};

use super::seal::{EMULATED_CALLS, REAL_TIME_CLOCKS, STUB_CALLS};
use crate::error::{Context, check_errno};

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
/// Offsets in `struct seccomp_data`.
pub(super) const NUMBER: u32 = 0;
const ARCHITECTURE: u32 = 4;
const INSTRUCTION_POINTER: u32 = 8;
pub(super) const ARGUMENTS: u32 = 16;
/// Calls from here on postdate the profile. Refusing them keeps a build independent of the kernel's
/// age, and keeps a new call from bypassing the rules below. It also covers the x32 ABI.
const FIRST_UNKNOWN_CALL: u32 = libc::SYS_epoll_pwait2 as u32;

pub(super) const ALLOW: u32 = libc::SECCOMP_RET_ALLOW;
const TRACE: u32 = libc::SECCOMP_RET_TRACE;

/// Calls that reach host state outside the namespaces, or that only widen the kernel's attack
/// surface. `clone3` and `openat2` take their flags in memory, which a filter cannot read.
const UNAVAILABLE_CALLS: &[c_long] = &[
    libc::SYS_add_key,
    libc::SYS_keyctl,
    libc::SYS_request_key,
    libc::SYS_bpf,
    libc::SYS_perf_event_open,
    libc::SYS_userfaultfd,
    libc::SYS_io_uring_setup,
    libc::SYS_syslog,
    libc::SYS_fanotify_init,
    libc::SYS_clone3,
    libc::SYS_openat2,
    libc::SYS_quotactl,
    libc::SYS_ustat,
    // System V memory and messages belong to no process, so the monitor could not measure them.
    libc::SYS_shmget,
    libc::SYS_msgget,
];
/// Calls whose support depends on the host's file system. `fallocate` also fills a disk faster than
/// the monitor samples it.
const UNSUPPORTED_CALLS: &[c_long] = &[
    libc::SYS_fallocate,
    libc::SYS_setxattr,
    libc::SYS_lsetxattr,
    libc::SYS_fsetxattr,
    libc::SYS_getxattr,
    libc::SYS_lgetxattr,
    libc::SYS_fgetxattr,
    libc::SYS_listxattr,
    libc::SYS_llistxattr,
    libc::SYS_flistxattr,
];

pub(super) fn compile_filter(is_sealed: bool) -> Vec<sock_filter> {
    let mut filter = Filter(vec![
        load_word(ARCHITECTURE),
        jump_if(BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0),
        return_action(fail_with(ENOSYS)),
        load_word(NUMBER),
        jump_if(BPF_JGE, FIRST_UNKNOWN_CALL, 0, 1),
        return_action(fail_with(ENOSYS)),
    ]);
    if is_sealed {
        filter.add_sealing_rules();
    }
    filter.add_unconditional(UNAVAILABLE_CALLS, fail_with(ENOSYS));
    filter.add_unconditional(UNSUPPORTED_CALLS, fail_with(EOPNOTSUPP));
    // The host's supplementary groups cannot be dropped without privileges, so report none.
    filter.add_unconditional(&[libc::SYS_getgroups], fail_with(0));
    // A nested user namespace would give the build capabilities again.
    let clone_flags = libc::CLONE_NEWUSER | if is_sealed { libc::CLONE_UNTRACED } else { 0 };
    for call in [libc::SYS_clone, libc::SYS_unshare] {
        filter.add_conditional(
            call,
            0,
            BPF_JSET,
            &[clone_flags as u32],
            fail_with(EPERM),
            ALLOW,
        );
    }
    // Other families, such as AF_VSOCK, are not confined by a network namespace.
    let families = [
        libc::AF_UNIX,
        libc::AF_INET,
        libc::AF_INET6,
        libc::AF_NETLINK,
    ]
    .map(|family| family as u32);
    for call in [libc::SYS_socket, libc::SYS_socketpair] {
        filter.add_conditional(call, 0, BPF_JEQ, &families, ALLOW, fail_with(EAFNOSUPPORT));
    }
    // These would let an interactive build type commands into the user's terminal.
    let requests = [libc::TIOCSTI as u32, libc::TIOCLINUX as u32];
    filter.add_conditional(
        libc::SYS_ioctl,
        1,
        BPF_JEQ,
        &requests,
        fail_with(EPERM),
        ALLOW,
    );
    filter.0.push(return_action(ALLOW));
    filter.0
}

pub(super) fn install_filter(filter: &[sock_filter], flags: libc::c_ulong) -> io::Result<i64> {
    let program = libc::sock_fprog {
        len: filter.len() as u16,
        filter: filter.as_ptr().cast_mut(),
    };
    // SAFETY: `program` describes `filter`, which the kernel only reads.
    let result = unsafe {
        libc::syscall(
            libc::SYS_seccomp,
            libc::SECCOMP_SET_MODE_FILTER,
            flags,
            &raw const program,
        )
    };
    check_errno(result).context("install the seccomp filter")
}

/// Between rules the accumulator holds the call's number, and the body of every rule returns.
struct Filter(Vec<sock_filter>);

impl Filter {
    fn add_sealing_rules(&mut self) {
        for &call in STUB_CALLS {
            // The stub marks its own call by passing the instruction pointer as the sixth argument.
            let mut body = Vec::new();
            for (half, remaining_length) in [(0, 5), (4, 1)] {
                body.extend([
                    load_word(INSTRUCTION_POINTER + half),
                    create_instruction(BPF_MISC | libc::BPF_TAX, 0, 0, 0),
                    load_word(ARGUMENTS + 5 * 8 + half),
                    create_instruction(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, remaining_length),
                ]);
            }
            body.push(return_action(ALLOW));
            match call {
                libc::SYS_clock_gettime => {
                    body.extend(test_argument(0, BPF_JEQ, &REAL_TIME_CLOCKS, TRACE, ALLOW))
                }
                _ => body.push(return_action(TRACE)),
            }
            self.add_rule(call, body);
        }
        // Only an absolute deadline on the real-time clock needs translation.
        let mut futex_body = vec![
            load_word(ARGUMENTS + 3 * 8 + 4),
            jump_if(BPF_JEQ, 0, 0, 3),
            load_word(ARGUMENTS + 3 * 8),
            jump_if(BPF_JEQ, 0, 0, 1),
            return_action(ALLOW),
        ];
        futex_body.extend(test_argument(
            1,
            BPF_JSET,
            &[libc::FUTEX_CLOCK_REALTIME as u32],
            TRACE,
            ALLOW,
        ));
        self.add_rule(libc::SYS_futex, futex_body);
        self.add_conditional(
            libc::SYS_clock_nanosleep,
            1,
            BPF_JSET,
            &[libc::TIMER_ABSTIME as u32],
            TRACE,
            ALLOW,
        );
        // Init sets these three limits to fixed values. The others are the host's or the operator's.
        let fixed_limits =
            [libc::RLIMIT_STACK, libc::RLIMIT_NOFILE, libc::RLIMIT_CORE].map(|limit| limit as _);
        self.add_conditional(libc::SYS_prlimit64, 1, BPF_JEQ, &fixed_limits, ALLOW, TRACE);
        self.add_conditional(libc::SYS_getrlimit, 0, BPF_JEQ, &fixed_limits, ALLOW, TRACE);
        self.add_unconditional(EMULATED_CALLS, TRACE);
        self.add_unconditional(
            &[libc::SYS_adjtimex, libc::SYS_clock_adjtime],
            fail_with(EPERM),
        );
        self.add_unconditional(&[libc::SYS_getdents], fail_with(ENOSYS));
        self.add_unconditional(&[libc::SYS_sched_setaffinity], fail_with(0));
    }

    fn add_rule(&mut self, call: c_long, body: Vec<sock_filter>) {
        self.0
            .push(jump_if(BPF_JEQ, call as u32, 0, body.len() as u8));
        self.0.extend(body);
    }

    fn add_unconditional(&mut self, calls: &[c_long], action: u32) {
        for &call in calls {
            self.add_rule(call, vec![return_action(action)]);
        }
    }

    fn add_conditional(
        &mut self,
        call: c_long,
        index: u32,
        test: u32,
        values: &[u32],
        on_match: u32,
        otherwise: u32,
    ) {
        self.add_rule(
            call,
            test_argument(index, test, values, on_match, otherwise),
        );
    }
}

/// Returns `on_match` if the low half of argument `index` passes `test` against any of `values`.
fn test_argument(
    index: u32,
    test: u32,
    values: &[u32],
    on_match: u32,
    otherwise: u32,
) -> Vec<sock_filter> {
    let mut body = vec![load_word(ARGUMENTS + index * 8)];
    for (position, &value) in values.iter().enumerate() {
        body.push(jump_if(test, value, (values.len() - position) as u8, 0));
    }
    body.extend([return_action(otherwise), return_action(on_match)]);
    body
}

/// An error number of 0 makes the call succeed without running.
pub(super) const fn fail_with(error_number: i32) -> u32 {
    libc::SECCOMP_RET_ERRNO | error_number as u32
}

pub(super) fn load_word(offset: u32) -> sock_filter {
    create_instruction(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0)
}

pub(super) fn jump_if(test: u32, value: u32, skip_if_true: u8, skip_if_false: u8) -> sock_filter {
    create_instruction(BPF_JMP | test | BPF_K, value, skip_if_true, skip_if_false)
}

pub(super) fn return_action(action: u32) -> sock_filter {
    create_instruction(BPF_RET | BPF_K, action, 0, 0)
}

fn create_instruction(code: u32, operand: u32, skip_if_true: u8, skip_if_false: u8) -> sock_filter {
    sock_filter {
        code: code as u16,
        jt: skip_if_true,
        jf: skip_if_false,
        k: operand,
    }
}
