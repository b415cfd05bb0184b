//! The seccomp filter: calls that no build may make, and calls that a sealed build's supervisor sees.

#[cfg(test)]
mod tests;

use std::io;

use hearth_core::SandboxProfile;
use libc::{
    BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_MISC, BPF_RET, BPF_W, BPF_X,
};
use libc::{EAFNOSUPPORT, ENOSYS, EOPNOTSUPP, EPERM, c_long, sock_filter};

use super::resources::FIXED_LIMITS;
use super::seal::signal_watch::START_CALLS;
use super::seal::{
    EMULATED_CALLS, LIMIT_CALLS, MASK_CALLS, MILLISECOND_TIMEOUTS, NEW_TIMEOUT_OPTIONS,
    POINTER_TIMEOUTS, PRIORITY_CALLS, SHARED_LIMIT_CALLS, SIGNAL_CALLS, TIMEOUT_OPTIONS,
    TIMESTAMP_OPTIONS, TIMESTAMP_REQUESTS, VDSO_BYTES, is_stub_call,
};
use crate::error::{Context, check_errno};

pub(super) const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
/// Offsets in `struct seccomp_data`.
pub(super) const NUMBER: u32 = 0;
pub(super) const ARCHITECTURE: u32 = 4;
pub(super) const INSTRUCTION_POINTER: u32 = 8;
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
/// The same, from version 5.
const FILE_HANDLE_CALLS: &[c_long] = &[
    libc::SYS_name_to_handle_at,
    libc::SYS_removexattr,
    libc::SYS_lremovexattr,
    libc::SYS_fremovexattr,
];
/// The `ioctl` requests that allocate, share or list a file's extents, for the same reasons.
const UNSUPPORTED_REQUESTS: [u32; 9] = [
    0x4030_5828, // FS_IOC_RESVSP
    0x4030_5829, // FS_IOC_UNRESVSP
    0x4030_582a, // FS_IOC_RESVSP64
    0x4030_582b, // FS_IOC_UNRESVSP64
    0x4030_5839, // FS_IOC_ZERO_RANGE
    0x4004_9409, // FICLONE
    0x4020_940d, // FICLONERANGE
    0xc018_9436, // FIDEDUPERANGE
    0xc020_660b, // FS_IOC_FIEMAP
];
/// `F_SETLEASE` and `F_SETDELEG`. A lease on an input would block the other builds that open it.
const LEASE_COMMANDS: [u32; 2] = [1024, 1040];
/// Their results depend on the builder's limit of locked memory.
const MEMORY_LOCK_CALLS: [c_long; 3] = [libc::SYS_mlock, libc::SYS_mlock2, libc::SYS_mlockall];
/// Calls that take user or group ids, and the indexes of those arguments.
const IDENTITY_CALLS: &[(&[c_long], &[u32])] = &[
    (
        &[libc::SYS_chown, libc::SYS_fchown, libc::SYS_lchown],
        &[1, 2],
    ),
    (&[libc::SYS_fchownat], &[2, 3]),
    (&[libc::SYS_setuid, libc::SYS_setgid], &[0]),
    (&[libc::SYS_setreuid, libc::SYS_setregid], &[0, 1]),
    (&[libc::SYS_setresuid, libc::SYS_setresgid], &[0, 1, 2]),
];
const WALL_CLOCKS: [i32; 4] = [
    libc::CLOCK_REALTIME,
    libc::CLOCK_REALTIME_COARSE,
    libc::CLOCK_REALTIME_ALARM,
    libc::CLOCK_TAI,
];

pub(super) fn compile_filter(profile: &SandboxProfile) -> Vec<sock_filter> {
    let is_sealed = profile.get_seal_parameters().is_some();
    let mut filter = Filter(vec![
        load_word(ARCHITECTURE),
        jump_if(BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0),
        return_action(fail_with(ENOSYS)),
        load_word(NUMBER),
        jump_if(BPF_JGE, FIRST_UNKNOWN_CALL, 0, 1),
        return_action(fail_with(ENOSYS)),
    ]);
    // The kernel rejects an id outside the namespace with EINVAL. An ordinary user gets EPERM, which
    // is the error that `fakeroot`, `tar` and `cp` tolerate.
    for (calls, indexes) in IDENTITY_CALLS {
        let tests = indexes.iter().flat_map(|index| {
            [
                load_word(ARGUMENTS + index * 8),
                jump_if(BPF_JEQ, rustix::process::geteuid().as_raw(), 2, 0),
                jump_if(BPF_JEQ, u32::MAX, 1, 0),
                return_action(fail_with(EPERM)),
            ]
        });
        filter.add_rule(calls, tests.chain([load_word(NUMBER)]).collect());
    }
    let features = profile.get_features();
    if features.rejects_leases {
        // Linux gives this error where leases are disabled.
        let tests = LEASE_COMMANDS.into_iter().flat_map(|command| {
            [
                load_word(ARGUMENTS + 8),
                jump_if(BPF_JEQ, command, 0, 1),
                return_action(fail_with(libc::EINVAL)),
            ]
        });
        filter.add_rule(
            &[libc::SYS_fcntl],
            tests.chain([load_word(NUMBER)]).collect(),
        );
    }
    if is_sealed {
        filter.add_sealing_rules(profile);
    }
    if is_sealed || features.emulates_thread_attributes {
        filter.add_unconditional(&MEMORY_LOCK_CALLS, fail_with(0));
    }
    filter.add_unconditional(UNAVAILABLE_CALLS, fail_with(ENOSYS));
    filter.add_unconditional(UNSUPPORTED_CALLS, fail_with(EOPNOTSUPP));
    if features.rejects_file_handles {
        filter.add_unconditional(FILE_HANDLE_CALLS, fail_with(EOPNOTSUPP));
    }
    // The host's supplementary groups cannot be dropped without privileges, so report none.
    filter.add_unconditional(&[libc::SYS_getgroups], fail_with(0));
    // The operator's limit on CPUs may rest on the affinity.
    filter.add_unconditional(&[libc::SYS_sched_setaffinity], fail_with(0));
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
    // The first two would let an interactive build type commands into the user's terminal.
    let mut actions = [libc::TIOCSTI, libc::TIOCLINUX]
        .map(|request| (request as u32, fail_with(EPERM)))
        .to_vec();
    if is_sealed {
        actions.extend(TIMESTAMP_REQUESTS.map(|(request, _)| (request, TRACE)));
    }
    if is_sealed && features.emulates_random_calls {
        actions.push((libc::FIONBIO as u32, TRACE));
    }
    if features.rejects_extent_requests {
        actions.extend(UNSUPPORTED_REQUESTS.map(|request| (request, fail_with(EOPNOTSUPP))));
    }
    let mut body = vec![load_word(ARGUMENTS + 8)];
    for (request, action) in actions {
        body.extend([jump_if(BPF_JEQ, request, 0, 1), return_action(action)]);
    }
    body.push(return_action(ALLOW));
    filter.add_rule(&[libc::SYS_ioctl], body);
    filter.0.push(return_action(ALLOW));
    filter.0
}

/// Returns the second filter of an isolated build. It notifies of each call that can cause a `SIGKILL`
/// or start a trace, of the start of each process, and of each emulated call.
pub(super) fn compile_notification_filter(
    profile: &SandboxProfile,
    mmap_rule: Vec<sock_filter>,
) -> Vec<sock_filter> {
    let mut filter = Filter(vec![load_word(NUMBER)]);
    filter.add_rule(&[libc::SYS_mmap], mmap_rule);
    let notify = libc::SECCOMP_RET_USER_NOTIF;
    filter.add_unconditional(&[libc::SYS_ptrace], notify);
    if profile.get_features().traces_detached_descendants {
        filter.add_unconditional(&START_CALLS, notify);
    }
    if profile.get_features().emulates_thread_attributes {
        filter.add_unconditional(&PRIORITY_CALLS, notify);
        let fixed_limits = FIXED_LIMITS.map(|(resource, ..)| resource as u32);
        for (call, index) in LIMIT_CALLS {
            filter.add_conditional(call, index, BPF_JEQ, &fixed_limits, ALLOW, notify);
        }
    }
    let mut add_rule = |call, index, values: &[u32]| {
        filter.add_conditional(call, index, BPF_JEQ, values, notify, ALLOW)
    };
    add_rule(libc::SYS_prctl, 0, &[libc::PR_SET_PDEATHSIG as u32]);
    for (call, index) in SIGNAL_CALLS {
        add_rule(call, index as u32, &[libc::SIGKILL as u32]);
    }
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

/// Between rules the accumulator holds the call's number, so the body of a rule returns or loads it again.
struct Filter(Vec<sock_filter>);

impl Filter {
    fn add_sealing_rules(&mut self, profile: &SandboxProfile) {
        // The stub marks its own calls: the high half of the sixth argument is the low half of the
        // instruction pointer.
        let allow_marked_call = [
            load_word(INSTRUCTION_POINTER),
            create_instruction(BPF_MISC | libc::BPF_TAX, 0, 0, 0),
            load_word(ARGUMENTS + 5 * 8 + 4),
            create_instruction(BPF_JMP | BPF_JEQ | BPF_X, 0, 0, 1),
            return_action(ALLOW),
        ];
        let features = profile.get_features();
        let calls = 0..c_long::from(FIRST_UNKNOWN_CALL);
        let stub_calls: Vec<_> = calls.filter(|call| is_stub_call(*call, features)).collect();
        self.add_rule(
            &stub_calls,
            [&allow_marked_call[..], &[return_action(TRACE)]].concat(),
        );
        self.add_unconditional(&[libc::SYS_flock], TRACE);
        self.add_unconditional(&SHARED_LIMIT_CALLS, TRACE);
        let signal_calls = [
            libc::SYS_rt_sigtimedwait,
            libc::SYS_signalfd,
            libc::SYS_signalfd4,
        ];
        self.add_unconditional(&signal_calls, TRACE);
        if features.pins_file_times {
            self.add_unconditional(
                &[libc::SYS_futimesat, libc::SYS_utime, libc::SYS_utimes],
                TRACE,
            );
        }
        if features.restores_signal_rules {
            // The kernel does not restart these.
            self.add_unconditional(&[libc::SYS_semop, libc::SYS_semtimedop], TRACE);
            // An ignored signal must neither shorten a transfer nor extend a socket's timeout.
            let no_wait = [libc::MSG_DONTWAIT as u32];
            self.add_conditional(libc::SYS_sendmsg, 2, BPF_JSET, &no_wait, ALLOW, TRACE);
            self.add_conditional(libc::SYS_sendto, 3, BPF_JSET, &no_wait, ALLOW, TRACE);
            if features.times_all_socket_calls {
                for call in [libc::SYS_recvfrom, libc::SYS_sendmmsg] {
                    self.add_conditional(call, 3, BPF_JSET, &no_wait, ALLOW, TRACE);
                }
                self.add_unconditional(
                    &[libc::SYS_accept, libc::SYS_accept4, libc::SYS_connect],
                    TRACE,
                );
            } else {
                let wait_all = [libc::MSG_WAITALL as u32];
                self.add_conditional(libc::SYS_recvfrom, 3, BPF_JSET, &wait_all, TRACE, ALLOW);
            }
        }
        if features.emulates_random_calls {
            // A random stream must stay blocking.
            let mut body = vec![
                load_word(ARGUMENTS + 8),
                jump_if(BPF_JEQ, libc::F_SETFL as u32, 1, 0),
                return_action(ALLOW),
            ];
            body.extend(test_argument(
                2,
                BPF_JSET,
                &[libc::O_NONBLOCK as u32],
                TRACE,
                ALLOW,
            ));
            self.add_rule(&[libc::SYS_fcntl], body);
        }
        if features.keeps_unmapped_stub {
            self.add_conditional(
                libc::SYS_munmap,
                1,
                BPF_JEQ,
                &[VDSO_BYTES as u32],
                TRACE,
                ALLOW,
            );
        }
        if features.preserves_fault_mask && matches!(profile, SandboxProfile::Serial(_)) {
            self.add_unconditional(&MASK_CALLS, TRACE);
        }
        // A wait without a timeout cannot advance the clock.
        for &(call, index) in POINTER_TIMEOUTS {
            let trace_unless_null = [
                load_word(ARGUMENTS + index as u32 * 8 + 4),
                jump_if(BPF_JEQ, 0, 0, 3),
                load_word(ARGUMENTS + index as u32 * 8),
                jump_if(BPF_JEQ, 0, 0, 1),
                return_action(ALLOW),
                return_action(TRACE),
            ];
            self.add_rule(
                &[call],
                [&allow_marked_call[..], &trace_unless_null].concat(),
            );
        }
        for &(call, index) in MILLISECOND_TIMEOUTS {
            // The kernel restarts an interrupted `poll`, and the supervisor the others.
            let untraced_timeouts: &[u32] =
                if call == libc::SYS_poll || !features.restores_signal_rules {
                    &[0, u32::MAX]
                } else {
                    &[0]
                };
            self.add_conditional(call, index as u32, BPF_JEQ, untraced_timeouts, ALLOW, TRACE);
        }
        let mut socket_options = TIMESTAMP_OPTIONS.map(|(option, _)| option as i32).to_vec();
        let mut process_options = vec![
            libc::PR_GET_DUMPABLE,
            libc::PR_SET_DUMPABLE,
            libc::PR_SET_PDEATHSIG,
        ];
        if features.counts_socket_timeouts {
            socket_options.extend(TIMEOUT_OPTIONS);
        }
        if features.times_all_socket_calls {
            socket_options.extend(NEW_TIMEOUT_OPTIONS);
        }
        if features.has_checking_stub {
            process_options.push(libc::PR_SET_SECCOMP);
            self.add_unconditional(&[libc::SYS_seccomp], TRACE);
        }
        if features.records_failed_lookups {
            self.add_unconditional(&[libc::SYS_exit_group], TRACE);
        }
        for (call, index, values) in [
            (libc::SYS_clock_gettime, 0, &WALL_CLOCKS[..]),
            (libc::SYS_setitimer, 0, &[libc::ITIMER_REAL]),
            (libc::SYS_kill, 1, &[0, libc::SIGKILL]),
            (libc::SYS_prctl, 0, &process_options),
            (libc::SYS_setsockopt, 2, &socket_options),
        ] {
            let values: Vec<_> = values.iter().map(|value| *value as u32).collect();
            self.add_conditional(call, index, BPF_JEQ, &values, TRACE, ALLOW);
        }
        for (call, index) in SIGNAL_CALLS {
            let signals = [libc::SIGKILL as u32];
            self.add_conditional(call, index as u32, BPF_JEQ, &signals, TRACE, ALLOW);
        }
        // The limits that init does not set to fixed values are the host's or the operator's.
        let mut fixed_limits = FIXED_LIMITS.map(|(resource, ..)| resource as u32).to_vec();
        if features.emulates_thread_attributes {
            // The stub's regions count toward the real limit of the address space.
            fixed_limits.retain(|resource| *resource != rustix::process::Resource::As as u32);
            self.add_unconditional(&PRIORITY_CALLS, TRACE);
        }
        for (call, index) in LIMIT_CALLS {
            if call != libc::SYS_setrlimit || features.emulates_thread_attributes {
                self.add_conditional(call, index, BPF_JEQ, &fixed_limits, ALLOW, TRACE);
            }
        }
        self.add_unconditional(EMULATED_CALLS, TRACE);
        self.add_unconditional(
            &[libc::SYS_adjtimex, libc::SYS_clock_adjtime],
            fail_with(EPERM),
        );
        let getdents_action = if features.emulates_getdents {
            TRACE
        } else {
            fail_with(ENOSYS)
        };
        self.add_unconditional(&[libc::SYS_getdents], getdents_action);
        // With `rseq`, the kernel would publish the number of the real CPU in the thread's memory.
        self.add_unconditional(&[libc::SYS_rseq], fail_with(ENOSYS));
        // The result would be the builder's I/O priority.
        self.add_unconditional(&[libc::SYS_ioprio_get], fail_with(0));
    }

    fn add_rule(&mut self, calls: &[c_long], body: Vec<sock_filter>) {
        for (index, &call) in calls.iter().enumerate() {
            let remaining_count = (calls.len() - index - 1) as u8;
            let skip_if_false = if remaining_count == 0 {
                body.len() as u8
            } else {
                0
            };
            self.0.push(jump_if(
                BPF_JEQ,
                call as u32,
                remaining_count,
                skip_if_false,
            ));
        }
        self.0.extend(body);
    }

    fn add_unconditional(&mut self, calls: &[c_long], action: u32) {
        self.add_rule(calls, vec![return_action(action)]);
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
            &[call],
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

pub(super) fn encode_instruction(instruction: &sock_filter) -> u64 {
    u64::from(instruction.code)
        | u64::from(instruction.jt) << 16
        | u64::from(instruction.jf) << 24
        | u64::from(instruction.k) << 32
}

pub(super) fn create_instruction(
    code: u32,
    operand: u32,
    skip_if_true: u8,
    skip_if_false: u8,
) -> sock_filter {
    sock_filter {
        code: code as u16,
        jt: skip_if_true,
        jf: skip_if_false,
        k: operand,
    }
}
