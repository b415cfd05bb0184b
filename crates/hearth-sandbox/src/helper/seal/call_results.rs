//! Finds the results of system calls that the host or another build has caused.

use std::collections::{HashMap, HashSet};
use std::io;
use std::os::unix::fs::MetadataExt;

use libc::c_long;
use rustix::fs::{FileType, StatVfsMountFlags, fstat, fstatvfs};
use rustix::process::{self, getrlimit};

use super::signal_target::restore_signal_code;
use super::signals::is_outside_sender;
use super::stub::{get_output_descriptor_index, is_stub_call};
use super::tracee::{RED_ZONE_BYTES, Registers, SYSCALL_STOP_SIGNAL, Tracee, list_tasks};
use super::waits::RESTART_RESULTS;
use crate::Resource;
use crate::host::{FreeSpace, read_text};
use crate::protocol::Report;

/// A device and an inode number.
type FileId = (u64, u64);

#[derive(Default)]
pub(super) struct CallResults {
    /// The inputs on which the build has called `flock`. Concurrent builds share their locks.
    locked_inputs: HashSet<FileId>,
    /// The threads whose `flock` ran while the build itself held a lock on that input.
    contending_threads: HashSet<Tracee>,
    /// The input of each `flock` whose exit has not been handled.
    pending_locks: HashMap<Tracee, FileId>,
}

impl CallResults {
    /// Call it at the entry of `flock`.
    pub(super) fn record_lock_call(&mut self, tracee: Tracee, descriptor: u64) {
        let Some(file) = identify_input(tracee, descriptor) else {
            return;
        };
        self.pending_locks.insert(tracee, file);
        if !self.locked_inputs.insert(file) && is_locked_by_build(file) {
            self.contending_threads.insert(tracee);
        }
    }

    /// Returns the report that voids the run, if the stop with the wait status `status` shows such a result.
    pub(super) fn find_host_fault(&mut self, tracee: Tracee, status: i32) -> Option<Report> {
        // A write through a mapping has no result. The signal's cause still holds at this stop.
        if status == libc::W_STOPCODE(libc::SIGBUS) {
            let free_space = FreeSpace::measure("/build".as_ref());
            return (free_space.map_or(true, FreeSpace::is_exhausted))
                .then_some(Report::Exhausted(Resource::Disk));
        }
        if status != libc::W_STOPCODE(SYSCALL_STOP_SIGNAL) || !tracee.is_at_call_exit().ok()? {
            return None;
        }
        let registers = tracee.get_registers().ok()?;
        let (number, result) = (registers.orig_rax as c_long, registers.rax as i64);
        let has_error = |error: i32| result == -i64::from(error);
        match number {
            libc::SYS_rt_sigtimedwait if result > 0 => {
                restore_signal_code(tracee, registers.rsi);
                let [_, code, sender] = tracee.read_words(registers.rsi)?;
                is_outside_sender(code as i32, sender as i32)
                    .then_some(Report::Signalled(result as i32))
            }
            libc::SYS_read if result > 0 => find_outside_record(tracee, &registers),
            libc::SYS_flock => {
                if let Some(file) = self.pending_locks.remove(&tracee)
                    && result == 0
                    && registers.rsi as i32 & libc::LOCK_UN == 0
                {
                    let calls = self.pending_locks.iter().filter(|call| *call.1 == file);
                    (self.contending_threads).extend(calls.map(|(thread, _)| *thread));
                }
                let is_refused = has_error(libc::EWOULDBLOCK) || RESTART_RESULTS.contains(&result);
                (!self.contending_threads.remove(&tracee)
                    && is_refused
                    && !is_locked_by_build(identify_input(tracee, registers.rdi)?))
                .then(|| Report::Disturbed("another program held a lock on an input".into()))
            }
            // Under a finite limit, the build's own share cannot be told from that of the whole user.
            libc::SYS_mq_open if has_error(libc::EMFILE) => {
                getrlimit(process::Resource::Msgqueue).maximum.map(|limit| {
                    Report::Disturbed(format!(
                        "mq_open failed under the hard limit RLIMIT_MSGQUEUE of {limit}, which all builds share; raise it to unlimited"
                    ))
                })
            }
            _ if (has_error(libc::ENOSPC) || has_error(libc::EDQUOT)) && is_stub_call(number) => {
                let output_type = get_output_descriptor_index(number).and_then(|index| {
                    get_file_type(tracee, [registers.rdi, registers.rsi, registers.rdx][index])
                });
                // A character device is `/dev/full`.
                (output_type != Some(FileType::CharacterDevice))
                    .then_some(Report::Exhausted(Resource::Disk))
            }
            _ => None,
        }
    }
}

fn get_file_type(tracee: Tracee, descriptor: u64) -> Option<FileType> {
    let status = fstat(tracee.open_descriptor(descriptor)?).ok()?;
    Some(FileType::from_raw_mode(status.st_mode))
}

fn get_signal_buffer_address(registers: &Registers) -> u64 {
    (registers.rsp).wrapping_sub(RED_ZONE_BYTES + size_of::<libc::siginfo_t>() as u64)
}

/// Makes an `rt_sigtimedwait` that asks for no `siginfo_t` store one below the stack. Returns whether
/// it has changed `registers`.
pub(super) fn add_signal_buffer(registers: &mut Registers) -> bool {
    let lacks_buffer =
        (registers.orig_rax as c_long, registers.rsi) == (libc::SYS_rt_sigtimedwait, 0);
    if lacks_buffer {
        registers.rsi = get_signal_buffer_address(registers);
    }
    lacks_buffer
}

/// Undoes [`add_signal_buffer`] at the exit of the call.
pub(super) fn remove_signal_buffer(tracee: Tracee) -> io::Result<()> {
    let registers = tracee.get_registers()?;
    match registers.orig_rax as c_long {
        libc::SYS_rt_sigtimedwait if registers.rsi == get_signal_buffer_address(&registers) => {
            tracee.set_registers(&Registers {
                rsi: 0,
                ..registers
            })
        }
        _ => Ok(()),
    }
}

pub(super) fn is_signal_descriptor(tracee: Tracee, descriptor: u64) -> bool {
    std::fs::read_link(format!("/proc/{}/fd/{}", tracee.0, descriptor as i32))
        .is_ok_and(|target| target.as_os_str() == "anon_inode:[signalfd]")
}

/// Looks for a signal from outside among the records that a `read` of a `signalfd` has returned.
fn find_outside_record(tracee: Tracee, registers: &Registers) -> Option<Report> {
    const RECORD_BYTES: usize = size_of::<libc::signalfd_siginfo>();
    if !registers.rax.is_multiple_of(RECORD_BYTES as u64)
        || !is_signal_descriptor(tracee, registers.rdi)
    {
        return None;
    }
    (0..registers.rax).step_by(RECORD_BYTES).find_map(|offset| {
        restore_signal_code(tracee, registers.rsi + offset);
        let [signal, code_and_sender] = tracee.read_words(registers.rsi + offset)?;
        is_outside_sender(code_and_sender as i32, (code_and_sender >> 32) as i32)
            .then_some(Report::Signalled(signal as i32))
    })
}

/// Returns `None` unless `descriptor` is on a read-only mount.
fn identify_input(tracee: Tracee, descriptor: u64) -> Option<FileId> {
    let file = tracee.open_descriptor(descriptor)?;
    let (status, flags) = (fstat(&file).ok()?, fstatvfs(&file).ok()?.f_flag);
    (flags.contains(StatVfsMountFlags::RDONLY)).then_some((status.st_dev, status.st_ino))
}

/// `/proc/locks` would omit a lock whose creator has exited, as `flock 9` does.
fn is_locked_by_build(file: FileId) -> bool {
    list_tasks("/proc").any(|Tracee(id)| {
        let descriptors = std::fs::read_dir(format!("/proc/{id}/fd"));
        descriptors.into_iter().flatten().flatten().any(|entry| {
            let name = entry.file_name();
            (entry.path().metadata()).is_ok_and(|status| (status.dev(), status.ino()) == file)
                && read_text(format!("/proc/{id}/fdinfo/{}", name.display())).contains(" FLOCK ")
        })
    })
}
