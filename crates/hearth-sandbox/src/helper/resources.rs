//! Replaces the limits and the scheduling state that a build would inherit from its builder.

use std::io;
use std::os::fd::{FromRawFd, OwnedFd};

use libc::{BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JSET, sock_filter};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::filter::{
    ALLOW, ARGUMENTS, NUMBER, fail_with, install_filter, jump_if, load_word, return_action,
};
use crate::Limits;
use crate::error::Context;
use crate::protocol::Request;

const UNLIMITED: u64 = u64::MAX;
/// Each resource with its name, its soft limit and its hard limit. The host must allow both.
pub(super) const FIXED_LIMITS: [(Resource, &str, u64, u64); 8] = [
    (Resource::As, "RLIMIT_AS", UNLIMITED, UNLIMITED),
    (Resource::Core, "RLIMIT_CORE", 0, 0),
    (Resource::Cpu, "RLIMIT_CPU", UNLIMITED, UNLIMITED),
    (Resource::Data, "RLIMIT_DATA", UNLIMITED, UNLIMITED),
    (Resource::Fsize, "RLIMIT_FSIZE", UNLIMITED, UNLIMITED),
    (Resource::Msgqueue, "RLIMIT_MSGQUEUE", 819_200, 819_200),
    (Resource::Nofile, "RLIMIT_NOFILE", 1024, 4096),
    (Resource::Stack, "RLIMIT_STACK", 8 << 20, UNLIMITED),
];
/// An allocation of this size fails on every machine, as programs that test for failure expect.
const MAX_ALLOCATION_BYTES: u64 = 1 << 40;

/// Raises each soft limit to the hard one. A new user namespace keeps its creator's limits.
///
/// The error names a hard limit that would make calls of the build fail undetected.
pub(super) fn raise_soft_limits() -> Result<(), String> {
    let counted = [
        (Resource::Nproc, "RLIMIT_NPROC", 0, 0),
        (Resource::Sigpending, "RLIMIT_SIGPENDING", 0, 0),
    ];
    for (resource, name, _, required) in FIXED_LIMITS.into_iter().chain(counted) {
        let maximum = getrlimit(resource).maximum;
        if let Some(maximum) = maximum.filter(|maximum| *maximum < required) {
            let required = match required {
                UNLIMITED => "unlimited".into(),
                _ => required.to_string(),
            };
            return Err(format!(
                "the hard limit {name} is {maximum}; raise it to {required}"
            ));
        }
        setrlimit(
            resource,
            Rlimit {
                current: maximum,
                maximum,
            },
        )
        .map_err(|error| format!("setrlimit {name}: {error}"))?;
    }
    Ok(())
}

/// Returns the `RLIMIT_NPROC` that stops a build which forks faster than it is sampled.
pub(super) fn get_process_ceiling(limits: &Limits) -> u64 {
    limits.process_count.saturating_add(8192)
}

pub(super) fn set_build_limits(limits: &Limits) -> io::Result<()> {
    let ceiling = get_process_ceiling(limits);
    let process_limit = (Resource::Nproc, "RLIMIT_NPROC", ceiling, ceiling);
    for (resource, name, soft_limit, hard_limit) in FIXED_LIMITS.into_iter().chain([process_limit])
    {
        let host_limit = getrlimit(resource).maximum.unwrap_or(UNLIMITED);
        let limit = Rlimit {
            current: Some(soft_limit.min(host_limit)),
            maximum: Some(hard_limit.min(host_limit)),
        };
        setrlimit(resource, limit).context(format_args!("setrlimit {name}"))?;
    }
    Ok(())
}

/// Joins the build's cgroup. Without its CPU controller, the affinity mask enforces `cpu_count`.
pub(super) fn confine_process(request: &Request) -> io::Result<()> {
    if let Some(cgroup) = &request.cgroup {
        fs_err::write(cgroup.as_path().join("cgroup.procs"), "0")?;
        if cgroup.as_path().join("cpu.max").exists() {
            return Ok(());
        }
    }
    let Some(cpu_count) = request.limits.cpu_count else {
        return Ok(());
    };
    let allowed = sched_getaffinity(None).context("sched_getaffinity")?;
    // The kernel starts a new process on an idle CPU, so concurrent builds get different ranges.
    let first_cpu = rustix::thread::sched_getcpu();
    let mut selected = CpuSet::new();
    (first_cpu..CpuSet::MAX_CPU)
        .chain(0..first_cpu)
        .filter(|cpu| allowed.is_set(*cpu))
        .take(cpu_count.get() as usize)
        .for_each(|cpu| selected.set(cpu));
    sched_setaffinity(None, &selected).context("sched_setaffinity")
}

/// Returns a descriptor that becomes readable when a descendant asks for one allocation of more than
/// `total_bytes`. The kernel would refuse it here and grant it on a larger machine.
pub(super) fn watch_large_allocations(total_bytes: u64) -> io::Result<OwnedFd> {
    let mut filter = vec![
        load_word(NUMBER),
        jump_if(BPF_JEQ, libc::SYS_mmap as u32, 1, 0),
        return_action(ALLOW),
    ];
    filter.extend(compile_allocation_rule(total_bytes));
    let listener = install_filter(&filter, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER)?;
    // SAFETY: with this flag, the call returns a new descriptor.
    Ok(unsafe { OwnedFd::from_raw_fd(listener as i32) })
}

/// Returns the filter's rule for `mmap`, which allocators try after a refused `brk` or `mremap`.
pub(super) fn compile_allocation_rule(total_bytes: u64) -> Vec<sock_filter> {
    let mut mmap_rule = vec![
        load_word(ARGUMENTS + 2 * 8),
        jump_if(BPF_JSET, libc::PROT_WRITE as u32, 0, 3),
        load_word(ARGUMENTS + 3 * 8),
        jump_if(BPF_JSET, libc::MAP_NORESERVE as u32, 1, 0),
        jump_if(
            BPF_JSET,
            (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u32,
            1,
            0,
        ),
        return_action(ALLOW),
    ];
    mmap_rule.extend(test_length(total_bytes));
    mmap_rule
}

/// Compares the 64-bit length, which is the second argument, one half at a time.
fn test_length(total_bytes: u64) -> [sock_filter; 9] {
    let high = (total_bytes >> 32) as u32;
    let low = total_bytes as u32;
    [
        load_word(ARGUMENTS + 8 + 4),
        jump_if(BPF_JGE, (MAX_ALLOCATION_BYTES >> 32) as u32, 6, 0),
        jump_if(BPF_JGT, high, 4, 0),
        jump_if(BPF_JEQ, high, 0, 2),
        load_word(ARGUMENTS + 8),
        jump_if(BPF_JGT, low, 1, 0),
        return_action(ALLOW),
        return_action(libc::SECCOMP_RET_USER_NOTIF),
        return_action(fail_with(libc::ENOMEM)),
    ]
}
