//! The processor of the `serial` profile: one CPU with a fixed identity and time stamp counter.
//!
//! The kernel makes `cpuid`, `rdtsc` and `rdtscp` fault, and the supervisor answers them. The
//! identity lists neither `rdrand` nor `rdseed`, so programs take their randomness from the kernel.

use std::io;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::process::Task;
use super::tracee::{Registers, Tracee};
use crate::error::{Context, check_errno};

const ARCH_SET_CPUID: i32 = 0x1012;
const CYCLES_PER_READING: u64 = 20_000;
/// The features of x86-64-v2, in ecx and edx of leaf 1 and of leaf 0x8000_0001.
const BASIC_FEATURES: [u32; 2] = [0x0098_2201, 0x078b_fbff];
const EXTENDED_FEATURES: [u32; 2] = [0x0000_0001, 0x2010_0800];

/// Gives the supervisor and the shell, and so all of its descendants, the same CPU.
pub(super) fn restrict_to_one_cpu(shell_pid: Pid) -> io::Result<()> {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    [None, Some(shell_pid)]
        .into_iter()
        .try_for_each(|pid| sched_setaffinity(pid, &cpus))
        .context("sched_setaffinity")
}

/// Restricts the calling process and its descendants. It must execute a program next, because its
/// own vDSO needs the counter.
pub(in crate::helper) fn pin_processor() -> io::Result<()> {
    // SAFETY: this request takes no pointer. It enables `cpuid`, and fails if it cannot be disabled.
    check_errno(unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1) })
        .context("the serial profile needs a processor and a kernel with CPUID faulting")?;
    if std::arch::x86_64::__cpuid(1).ecx & BASIC_FEATURES[0] != BASIC_FEATURES[0] {
        return Err(io::Error::other(
            "the serial profile needs an x86-64-v2 processor",
        ));
    }
    // SAFETY: this request takes no pointer.
    let result = unsafe { libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV) };
    check_errno(result).context("PR_SET_TSC").map(drop)
}

/// Handles a stop for SIGSEGV. Returns false if the fault is the program's own.
pub(super) fn emulate_instruction(tracee: Tracee, task: &mut Task) -> io::Result<bool> {
    let mut registers = tracee.get_registers()?;
    let mut read_counter = |registers: &mut Registers| {
        task.cycle_count += CYCLES_PER_READING;
        registers.rax = task.cycle_count & 0xffff_ffff;
        registers.rdx = task.cycle_count >> 32;
    };
    registers.rip += match tracee.read_memory(registers.rip, 3)[..] {
        [0x0f, 0xa2, ..] => {
            [registers.rax, registers.rbx, registers.rcx, registers.rdx] =
                get_identity(registers.rax as u32, registers.rcx as u32).map(u64::from);
            2
        }
        [0x0f, 0x31, ..] => {
            read_counter(&mut registers);
            2
        }
        [0x0f, 0x01, 0xf9] => {
            read_counter(&mut registers);
            registers.rcx = 0;
            3
        }
        _ => return Ok(false),
    };
    tracee.set_registers(&registers).map(|()| true)
}

/// Returns eax, ebx, ecx and edx of a Nehalem, the model that compilers equate with x86-64-v2.
fn get_identity(leaf: u32, subleaf: u32) -> [u32; 4] {
    let encode_text = |text: &[u8; 4]| u32::from_le_bytes(*text);
    // Eight ways of 64-byte lines.
    let describe_cache = |cache_type: u32, level: u32, kibibytes: u32| {
        [
            0x100 | level << 5 | cache_type,
            7 << 22 | 63,
            kibibytes * 2 - 1,
            0,
        ]
    };
    match (leaf, subleaf) {
        (0, _) => [
            4,
            encode_text(b"Genu"),
            encode_text(b"ntel"),
            encode_text(b"ineI"),
        ],
        (1, _) => [
            0x0001_06a5,
            0x0001_0800,
            BASIC_FEATURES[0],
            BASIC_FEATURES[1],
        ],
        // The descriptor 0xff refers to leaf 4.
        (2, _) => [0xff01, 0, 0, 0],
        (4, 0) => describe_cache(1, 1, 32),
        (4, 1) => describe_cache(2, 1, 32),
        (4, 2) => describe_cache(3, 2, 256),
        (4, 3) => describe_cache(3, 3, 8192),
        (0x8000_0000, _) => [0x8000_0008, 0, 0, 0],
        (0x8000_0001, _) => [0, 0, EXTENDED_FEATURES[0], EXTENDED_FEATURES[1]],
        (0x8000_0002, _) => [encode_text(b"x86-"), encode_text(b"64\0\0"), 0, 0],
        (0x8000_0006, _) => [0, 0, 256 << 16 | 0x6040, 0],
        (0x8000_0008, _) => [48 << 8 | 40, 0, 0, 0],
        _ => [0; 4],
    }
}
