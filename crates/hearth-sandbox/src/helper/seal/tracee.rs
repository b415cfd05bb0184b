//! Safe wrappers around ptrace and the memory of a traced thread.

use std::fs::File;
use std::io;

use crate::error::{Context, check_errno};

pub(super) type Registers = libc::user_regs_struct;

/// The stop signal at the exit of a system call, under `PTRACE_O_TRACESYSGOOD`.
pub(super) const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;

/// The id of a traced thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Tracee(pub i32);

/// Returns the next wait status of any task.
pub(super) fn wait_for_task() -> io::Result<(Tracee, i32)> {
    let mut status = 0;
    // SAFETY: `status` is a valid destination.
    let id = unsafe { libc::waitpid(-1, &raw mut status, libc::__WALL) };
    check_errno(id).context("waitpid")?;
    Ok((Tracee(id), status))
}

/// Returns the processes whose parent is init.
pub(super) fn list_adopted_processes() -> Vec<Tracee> {
    let children = std::fs::read_to_string("/proc/1/task/1/children").unwrap_or_default();
    children
        .split_whitespace()
        .filter_map(|id| id.parse().ok().map(Tracee))
        .collect()
}

impl Tracee {
    pub(super) fn seize(self) -> io::Result<()> {
        let options = libc::PTRACE_O_TRACESECCOMP
            | libc::PTRACE_O_TRACEEXEC
            | libc::PTRACE_O_TRACEFORK
            | libc::PTRACE_O_TRACEVFORK
            | libc::PTRACE_O_TRACECLONE
            | libc::PTRACE_O_TRACESYSGOOD
            | libc::PTRACE_O_EXITKILL;
        self.send_request(libc::PTRACE_SEIZE as _, options)
    }

    /// Continues the thread, and delivers `signal` unless it is 0.
    pub(super) fn resume(self, signal: i32) -> io::Result<()> {
        self.send_request(libc::PTRACE_CONT as _, signal)
    }

    pub(super) fn resume_until_call_exit(self) -> io::Result<()> {
        self.send_request(libc::PTRACE_SYSCALL as _, 0)
    }

    /// Leaves the thread stopped by job control, so that SIGCONT can resume it.
    pub(super) fn stay_in_group_stop(self) -> io::Result<()> {
        self.send_request(libc::PTRACE_LISTEN as _, 0)
    }

    fn send_request(self, request: i64, value: i32) -> io::Result<()> {
        // SAFETY: every request passed here takes an integer, not a pointer.
        check_errno(unsafe { libc::ptrace(request as _, self.0, 0usize, value as usize) }).map(drop)
    }

    pub(super) fn is_stopped(self) -> bool {
        self.get_event_message().is_ok()
    }

    pub(super) fn get_event_message(self) -> io::Result<u64> {
        let mut message = 0u64;
        // SAFETY: the request writes one unsigned long.
        check_errno(unsafe {
            libc::ptrace(libc::PTRACE_GETEVENTMSG, self.0, 0usize, &raw mut message)
        })?;
        Ok(message)
    }

    pub(super) fn get_registers(self) -> io::Result<Registers> {
        // SAFETY: the structure holds only integers, and the request writes one such structure.
        unsafe {
            let mut registers: Registers = std::mem::zeroed();
            check_errno(libc::ptrace(
                libc::PTRACE_GETREGS,
                self.0,
                0usize,
                &raw mut registers,
            ))?;
            Ok(registers)
        }
    }

    pub(super) fn set_registers(self, registers: &Registers) -> io::Result<()> {
        let pointer = std::ptr::from_ref(registers);
        // SAFETY: the request reads one such structure.
        check_errno(unsafe { libc::ptrace(libc::PTRACE_SETREGS, self.0, 0usize, pointer) })
            .map(drop)
    }

    /// Reads up to `length` bytes, and fewer where the mapping ends.
    pub(super) fn read_memory(self, address: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let local = libc::iovec {
            iov_base: bytes.as_mut_ptr().cast(),
            iov_len: length,
        };
        let remote = libc::iovec {
            iov_base: address as *mut _,
            iov_len: length,
        };
        // SAFETY: `local` describes `bytes`; the kernel checks `remote`.
        let count =
            unsafe { libc::process_vm_readv(self.0, &raw const local, 1, &raw const remote, 1, 0) };
        bytes.truncate(count.max(0) as usize);
        bytes
    }

    pub(super) fn read_words<const COUNT: usize>(self, address: u64) -> Option<[u64; COUNT]> {
        decode_words(&self.read_memory(address, COUNT * 8))
            .try_into()
            .ok()
    }

    /// Writes as the thread itself could. Returns whether all of `bytes` were written.
    pub(super) fn write_memory(self, address: u64, bytes: &[u8]) -> bool {
        let local = libc::iovec {
            iov_base: bytes.as_ptr().cast_mut().cast(),
            iov_len: bytes.len(),
        };
        let remote = libc::iovec {
            iov_base: address as *mut _,
            iov_len: bytes.len(),
        };
        // SAFETY: `local` describes `bytes`, which the kernel only reads; it checks `remote`.
        let count = unsafe {
            libc::process_vm_writev(self.0, &raw const local, 1, &raw const remote, 1, 0)
        };
        count == bytes.len() as isize
    }

    /// Opens the thread's memory for writes that ignore page protections, as a debugger's do.
    /// `/proc` is mounted read-only for the build, so this goes through `procfs`, a writable mount.
    pub(super) fn open_code(self, procfs: impl std::os::fd::AsFd) -> io::Result<File> {
        let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::CLOEXEC;
        let memory = rustix::fs::openat(
            procfs,
            format!("{}/mem", self.0),
            flags,
            rustix::fs::Mode::empty(),
        );
        Ok(memory.context("open the memory of a process")?.into())
    }
}

pub(super) fn decode_words(bytes: &[u8]) -> Vec<u64> {
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|word| u64::from_le_bytes(*word))
        .collect()
}

pub(super) fn encode_words(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
