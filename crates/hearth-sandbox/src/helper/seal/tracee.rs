//! Safe wrappers around ptrace and the memory of a traced thread.

use std::cell::OnceCell;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{Mode, OFlags, Stat};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::error::{Context, check_errno};
use crate::host::read_text;

pub(super) type Registers = libc::user_regs_struct;

/// The stop signal at the exit of a system call, under `PTRACE_O_TRACESYSGOOD`.
pub(super) const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;

/// Below the stack pointer, this much belongs to the interrupted function.
pub(super) const RED_ZONE_BYTES: u64 = 128;

/// Changes the registers at the exit of a call so that the thread executes its `syscall` again.
pub(super) fn rewind_call(registers: &mut Registers) {
    (registers.rax, registers.rip) = (registers.orig_rax, registers.rip - 2);
}

/// The id of a traced thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Tracee(pub i32);

/// Returns the next wait status of any task. With `WNOHANG` in `flags` it can be `None`.
/// `inspect_killed_task` gets a task that `SIGKILL` has ended, before any process can reap it.
pub(super) fn wait_with_flags(
    target: Option<Tracee>,
    flags: i32,
    inspect_killed_task: impl FnOnce(Tracee),
) -> io::Result<Option<(Tracee, i32)>> {
    let (id_type, target_id) = target.map_or((libc::P_ALL, 0), |tracee| (libc::P_PID, tracee.0));
    let flags = flags | libc::__WALL | libc::WEXITED | libc::WNOWAIT;
    loop {
        let (id, code, value) = wait_for_event(id_type, target_id, flags).context("waitid")?;
        let status = match code {
            _ if id == 0 => return Ok(None),
            libc::CLD_EXITED => value << 8,
            libc::CLD_KILLED | libc::CLD_DUMPED => value,
            // The task can be killed between the two calls, and its exit must then be inspected first.
            _ => match wait_for_event(
                libc::P_PID,
                id,
                libc::__WALL | libc::WSTOPPED | libc::WNOHANG,
            ) {
                Ok((1.., _, value)) => return Ok(Some((Tracee(id), libc::W_STOPCODE(value)))),
                _ => continue,
            },
        };
        if status == libc::SIGKILL {
            inspect_killed_task(Tracee(id));
        }
        wait_for_event(libc::P_PID, id, libc::__WALL | libc::WEXITED).context("waitid")?;
        return Ok(Some((Tracee(id), status)));
    }
}

/// Calls `waitid`, and returns `si_pid`, `si_code` and `si_status`.
fn wait_for_event(id_type: libc::idtype_t, id: i32, flags: i32) -> io::Result<(i32, i32, i32)> {
    // SAFETY: `event` holds only integers, and `waitid` sets the fields that are read.
    unsafe {
        let mut event: libc::siginfo_t = std::mem::zeroed();
        check_errno(libc::waitid(id_type, id as u32, &raw mut event, flags))
            .map(|_| (event.si_pid(), event.si_code, event.si_status()))
    }
}

/// Returns the tasks that have an entry in `directory` of procfs.
pub(super) fn list_tasks(directory: &str) -> impl Iterator<Item = Tracee> + use<> {
    list_numbered_entries(directory).map(Tracee)
}

pub(super) fn list_numbered_entries(directory: &str) -> impl Iterator<Item = i32> + use<> {
    std::fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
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
    pub(super) fn seize(self, extra_options: i32) -> io::Result<()> {
        let options = extra_options
            | libc::PTRACE_O_TRACEEXEC
            | libc::PTRACE_O_TRACEFORK
            | libc::PTRACE_O_TRACEVFORK
            | libc::PTRACE_O_TRACECLONE
            | libc::PTRACE_O_TRACESYSGOOD
            | libc::PTRACE_O_EXITKILL;
        self.send_request(libc::PTRACE_SEIZE as _, options)
            .context("ptrace (builds need kernel.yama.ptrace_scope below 3)")
    }

    /// Makes the thread stop. It fails if this thread is not its tracer.
    pub(super) fn interrupt(self) -> io::Result<()> {
        self.send_request(libc::PTRACE_INTERRUPT as _, 0)
    }

    /// Stops tracing the thread, and delivers `signal` unless it is 0.
    pub(super) fn detach(self, signal: i32) -> io::Result<()> {
        self.send_request(libc::PTRACE_DETACH as _, signal)
    }

    /// Returns whether the thread is the main thread of its process.
    pub(super) fn is_process(self) -> bool {
        // SAFETY: `tgkill` takes no pointer, and signal 0 is not sent.
        unsafe { libc::syscall(libc::SYS_tgkill, self.0, self.0, 0) == 0 }
    }

    /// Continues the thread, and delivers `signal` unless it is 0.
    pub(super) fn resume(self, signal: i32) -> io::Result<()> {
        self.send_request(libc::PTRACE_CONT as _, signal)
    }

    pub(super) fn resume_until_call_exit(self) -> io::Result<()> {
        self.resume_until_call(0)
    }

    /// Delivers `signal`, and stops the thread with SIGTRAP before its handler's first instruction.
    pub(super) fn resume_until_handler(self, signal: i32) -> io::Result<()> {
        self.send_request(libc::PTRACE_SINGLESTEP as _, signal)
    }

    /// Delivers `signal` unless it is 0, and stops the thread at the next entry or exit of a call.
    pub(super) fn resume_until_call(self, signal: i32) -> io::Result<()> {
        self.send_request(libc::PTRACE_SYSCALL as _, signal)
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

    /// Call it at a stop with [`SYSCALL_STOP_SIGNAL`].
    pub(super) fn is_at_call_exit(self) -> io::Result<bool> {
        const PTRACE_EVENTMSG_SYSCALL_EXIT: u64 = 2;
        Ok(self.get_event_message()? == PTRACE_EVENTMSG_SYSCALL_EXIT)
    }

    /// Returns the signal that stopped the thread.
    pub(super) fn get_signal(self) -> io::Result<libc::siginfo_t> {
        // SAFETY: the structure holds only integers, and the request writes one such structure.
        unsafe {
            let mut signal: libc::siginfo_t = std::mem::zeroed();
            check_errno(libc::ptrace(
                libc::PTRACE_GETSIGINFO,
                self.0,
                0usize,
                &raw mut signal,
            ))?;
            Ok(signal)
        }
    }

    /// Returns the pending signals of the thread's process that have a `siginfo_t`.
    pub(super) fn list_queued_signals(self) -> impl Iterator<Item = i32> {
        const PTRACE_PEEKSIGINFO_SHARED: u32 = 1;
        (0..).map_while(move |index| {
            let range = libc::ptrace_peeksiginfo_args {
                off: index,
                flags: PTRACE_PEEKSIGINFO_SHARED,
                nr: 1,
            };
            // SAFETY: the structure holds only integers, and the request writes at most one such structure.
            unsafe {
                let mut signal: libc::siginfo_t = std::mem::zeroed();
                let count = libc::ptrace(
                    libc::PTRACE_PEEKSIGINFO,
                    self.0,
                    &raw const range,
                    &raw mut signal,
                );
                (count == 1).then_some(signal.si_signo)
            }
        })
    }

    pub(super) fn set_signal(self, signal: &libc::siginfo_t) -> io::Result<()> {
        let pointer = std::ptr::from_ref(signal);
        // SAFETY: the request reads one such structure.
        check_errno(unsafe { libc::ptrace(libc::PTRACE_SETSIGINFO, self.0, 0usize, pointer) })
            .map(drop)
    }

    /// Sends `signal`, whose code must be negative, to this thread alone.
    pub(super) fn queue_signal(self, process_id: i32, signal: &libc::siginfo_t) -> io::Result<()> {
        let call = libc::SYS_rt_tgsigqueueinfo;
        let pointer = std::ptr::from_ref(signal);
        // SAFETY: the call reads one such structure.
        check_errno(unsafe { libc::syscall(call, process_id, self.0, signal.si_signo, pointer) })
            .map(drop)
    }

    pub(super) fn get_signal_mask(self) -> io::Result<u64> {
        let mut mask = 0u64;
        // SAFETY: the request writes 8 bytes.
        check_errno(unsafe {
            libc::ptrace(libc::PTRACE_GETSIGMASK, self.0, 8usize, &raw mut mask)
        })?;
        Ok(mask)
    }

    pub(super) fn set_signal_mask(self, mask: u64) -> io::Result<()> {
        // SAFETY: the request reads 8 bytes.
        check_errno(unsafe {
            libc::ptrace(libc::PTRACE_SETSIGMASK, self.0, 8usize, &raw const mask)
        })
        .map(drop)
    }

    /// Returns the numbers that follow `names` in the thread's `status` file.
    pub(super) fn read_status_fields<const COUNT: usize>(
        self,
        names: [&str; COUNT],
        radix: u32,
    ) -> [Option<u64>; COUNT] {
        let status = read_text(format!("/proc/{}/status", self.0));
        names.map(|name| {
            let field = status.lines().find_map(|line| line.strip_prefix(name))?;
            u64::from_str_radix(field, radix).ok()
        })
    }

    pub(super) fn is_only_thread(self) -> bool {
        self.read_status_fields(["Threads:\t"], 10) == [Some(1)]
    }

    /// Returns whether the thread is blocked until a child exits. The `wait` of dash uses `sigsuspend`.
    pub(super) fn is_waiting_for_child(self) -> bool {
        let read_entry = |name| read_text(format!("/proc/{}/{name}", self.0));
        read_entry("status").contains("\nState:\tS")
            && matches!(
                read_entry("syscall").split(' ').next().map(str::parse),
                Some(Ok(libc::SYS_wait4
                    | libc::SYS_waitid
                    | libc::SYS_rt_sigsuspend))
            )
    }

    /// Returns whether each of the sets `names` of the thread's `status` file has `signal`.
    pub(super) fn test_signal_sets<const COUNT: usize>(
        self,
        names: [&str; COUNT],
        signal: i32,
    ) -> [Option<bool>; COUNT] {
        self.read_status_fields(names, 16)
            .map(|set| set.map(|set| set >> (signal - 1) & 1 == 1))
    }

    pub(super) fn read_process_id(self) -> Option<i32> {
        self.read_status_fields(["Tgid:\t"], 10)[0].map(|id| id as i32)
    }

    /// Returns `None` if no thread traces this one.
    pub(super) fn read_tracer(self) -> Option<Self> {
        let [id] = self.read_status_fields(["TracerPid:\t"], 10);
        id.filter(|id| *id != 0).map(|id| Self(id as i32))
    }

    /// Returns whether the thread has begun to exit, or is gone.
    pub(super) fn is_exiting(self) -> bool {
        let flags = self.read_stat_field(6).map(|(_, flags)| flags);
        flags.is_none_or(|flags| flags & libc::PF_EXITING as u64 != 0)
    }

    /// Returns the thread's CPU time in user mode, in ticks, or `None` unless it runs or waits for a CPU.
    pub(super) fn read_running_ticks(self) -> Option<u64> {
        let (state, tick_count) = self.read_stat_field(11)?;
        (state == 'R').then_some(tick_count)
    }

    /// Returns the state in the thread's `stat` file, and the number that is `index` fields after it.
    fn read_stat_field(self, index: usize) -> Option<(char, u64)> {
        let status = read_text(format!("/proc/{0}/task/{0}/stat", self.0));
        let (_, fields) = status.rsplit_once(") ")?;
        fields
            .chars()
            .next()
            .zip(fields.split(' ').nth(index)?.parse().ok())
    }

    /// Returns whether `waitid` can still report the exit of this id. It consumes no status.
    pub(super) fn is_waitable(self) -> bool {
        let flags = libc::__WALL | libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        wait_for_event(libc::P_PID, self.0, flags).is_ok()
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
        self.write_memory_prefix(address, bytes) == Some(bytes.len())
    }

    /// Returns how many of `bytes` were written before the first page that is not writable.
    pub(super) fn write_memory_prefix(self, address: u64, bytes: &[u8]) -> Option<usize> {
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
        usize::try_from(count).ok()
    }

    /// Returns the address and the content of the `byte_count` bytes that `write_below_stack` would replace.
    pub(super) fn read_below_stack(
        self,
        stack_pointer: u64,
        byte_count: usize,
    ) -> Option<(u64, Vec<u8>)> {
        let address = stack_pointer.checked_sub(RED_ZONE_BYTES + byte_count as u64)?;
        let bytes = self.read_memory(address, byte_count);
        (bytes.len() == byte_count).then_some((address, bytes))
    }

    /// Copies `words` to the unused part of the stack, and returns their address.
    pub(super) fn write_below_stack(self, stack_pointer: u64, words: &[u64]) -> Option<u64> {
        let address = stack_pointer.checked_sub(RED_ZONE_BYTES + size_of_val(words) as u64)?;
        self.write_memory(address, &encode_words(words))
            .then_some(address)
    }

    /// Returns `None` if the string is unreadable or longer than a path can be.
    pub(super) fn read_string(self, address: u64) -> Option<Vec<u8>> {
        [256, libc::PATH_MAX as usize]
            .into_iter()
            .find_map(|length| {
                let mut bytes = self.read_memory(address, length);
                bytes.truncate(memchr::memchr(0, &bytes)?);
                Some(bytes)
            })
    }

    /// Returns the absolute form of the path at `address`, which is relative to `directory`.
    pub(super) fn read_path(
        self,
        process_id: i32,
        directory: i32,
        address: u64,
    ) -> Option<PathBuf> {
        let path = PathBuf::from(OsString::from_vec(self.read_string(address)?));
        let base = match directory {
            _ if path.is_absolute() => return Some(path),
            libc::AT_FDCWD => std::fs::read_link(format!("/proc/{}/cwd", self.0)),
            _ => {
                let directory = self.duplicate_descriptor(process_id, directory).ok()?;
                std::fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd()))
            }
        };
        Some(base.ok()?.join(path))
    }

    pub(super) fn duplicate_descriptor(
        self,
        process_id: i32,
        descriptor: i32,
    ) -> Result<OwnedFd, Errno> {
        if descriptor < 0 {
            return Err(Errno::BADF);
        }
        let open = |id: i32, flags| pidfd_open(Pid::from_raw(id).ok_or(Errno::SRCH)?, flags);
        // PIDFD_THREAD, from Linux 6.9, also works after the main thread has exited.
        let thread_flag = PidfdFlags::from_bits_retain(libc::O_EXCL as u32);
        let process =
            open(self.0, thread_flag).or_else(|_| open(process_id, PidfdFlags::empty()))?;
        pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())
    }

    /// Duplicates the descriptor in the argument `descriptor` of a call.
    pub(super) fn open_descriptor(self, descriptor: u64) -> Option<OwnedFd> {
        let duplicate = |process_id| {
            self.duplicate_descriptor(process_id, descriptor as i32)
                .ok()
        };
        duplicate(self.0).or_else(|| duplicate(self.read_process_id()?))
    }

    pub(super) fn get_descriptor_status(self, process_id: i32, descriptor: i32) -> Option<Stat> {
        rustix::fs::fstat(self.duplicate_descriptor(process_id, descriptor).ok()?).ok()
    }

    pub(super) fn list_mappings(self) -> Vec<Range<u64>> {
        let maps = std::fs::read(format!("/proc/{}/maps", self.0)).unwrap_or_default();
        let parse_range = |line: &str| {
            let (start, end) = line.split_once(' ')?.0.split_once('-')?;
            Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
        };
        String::from_utf8_lossy(&maps)
            .lines()
            .filter_map(parse_range)
            .collect()
    }

    /// `/proc` is mounted read-only for the build, so this needs `procfs`, a writable mount.
    pub(super) fn open_code(self, procfs: &OwnedFd) -> CodeWriter<'_> {
        CodeWriter {
            tracee: self,
            procfs,
            memory: OnceCell::new(),
        }
    }
}

/// Writes to a stopped thread's memory whatever its page protections, as a debugger does.
pub(super) struct CodeWriter<'a> {
    tracee: Tracee,
    procfs: &'a OwnedFd,
    memory: OnceCell<Option<File>>,
}

impl CodeWriter<'_> {
    pub(super) fn write_code(&self, address: u64, code: &[u8]) -> io::Result<()> {
        let memory = self.memory.get_or_init(|| {
            let path = format!("{}/mem", self.tracee.0);
            let flags = OFlags::RDWR | OFlags::CLOEXEC;
            Some(
                rustix::fs::openat(self.procfs, path, flags, Mode::empty())
                    .ok()?
                    .into(),
            )
        });
        if memory
            .as_ref()
            .is_some_and(|memory| memory.write_all_at(code, address).is_ok())
        {
            return Ok(());
        }
        // The file belongs to the host's root if the program is execute-only, and a kernel can be
        // configured to refuse such writes. Ptrace always works, one word at a time.
        let start = address & !7;
        let offset = address as usize & 7;
        let mut bytes = self
            .tracee
            .read_memory(start, (offset + code.len()).next_multiple_of(8));
        bytes
            .get_mut(offset..offset + code.len())
            .ok_or(Errno::FAULT)?
            .copy_from_slice(code);
        for (address, word) in (start..).step_by(8).zip(decode_words(&bytes)) {
            // SAFETY: the address is the other process's, and the word is passed by value.
            check_errno(unsafe {
                libc::ptrace(libc::PTRACE_POKETEXT, self.tracee.0, address, word)
            })?;
        }
        Ok(())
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
