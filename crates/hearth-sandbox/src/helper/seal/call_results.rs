//! Finds the results of system calls that the host or another build has caused.

use std::io;

use libc::c_long;

use super::disk_errors::{DISK_ERRORS, find_failed_file_call};
use super::input_locks::InputLocks;
use super::page_faults::find_failed_page_fault;
use super::partial_failures::check_partial_result;
use super::shared_limits::{SHARED_LIMIT_CALLS, find_exhausted_limit, find_space_fault};
use super::signal_target::{SignalTargets, restore_signal_code};
use super::signals::OwnKills;
use super::stub::is_file_call;
use super::tracee::{RED_ZONE_BYTES, Registers, SYSCALL_STOP_SIGNAL, Tracee};
use crate::Resource;
use crate::host::FreeSpace;
use crate::protocol::Report;

#[derive(Default)]
pub(super) struct CallResults {
    pub input_locks: InputLocks,
}

impl CallResults {
    fn finish_lock_call(&mut self, tracee: Tracee, result: Option<i64>) -> Option<Report> {
        self.input_locks
            .finish_call(tracee, result)
            .then(|| Report::Disturbed("another program held a lock on an input".into()))
    }

    /// Returns the report that voids the run, if the stop with the wait status `status` shows such a result.
    pub(super) fn find_host_fault(
        &mut self,
        tracee: Tracee,
        status: i32,
        own_kills: &mut OwnKills,
        signal_targets: &SignalTargets,
    ) -> Option<Report> {
        if !libc::WIFSTOPPED(status) {
            return self.finish_lock_call(tracee, None);
        }
        // A write through a mapping has no result. The signal's cause still holds at this stop.
        if status == libc::W_STOPCODE(libc::SIGBUS) {
            let free_space = FreeSpace::measure("/build".as_ref());
            return free_space
                .map_or(true, FreeSpace::is_exhausted)
                .then_some(Report::Exhausted(Resource::Disk))
                .or_else(|| find_failed_page_fault(tracee));
        }
        if status != libc::W_STOPCODE(SYSCALL_STOP_SIGNAL) || !tracee.is_at_call_exit().ok()? {
            return None;
        }
        let mut registers = tracee.get_registers().ok()?;
        let number = registers.orig_rax as c_long;
        let result = registers.rax as i64;
        if let Some(report) = check_partial_result(tracee, &mut registers) {
            return Some(report);
        } else if registers.rax as i64 != result {
            tracee.set_registers(&registers).ok()?;
        }
        let has_error = |error: i32| result == -i64::from(error);
        let arguments = [registers.rdi, registers.rsi, registers.rdx];
        match number {
            libc::SYS_rt_sigtimedwait if result > 0 => {
                restore_signal_code(tracee, registers.rsi);
                own_kills
                    .read_outside_signal(tracee, tracee, registers.rsi)
                    .map(Report::Signalled)
            }
            libc::SYS_read if result > 0 => {
                find_outside_record(tracee, &registers, own_kills, signal_targets)
            }
            libc::SYS_flock => self.finish_lock_call(tracee, Some(result)),
            _ if SHARED_LIMIT_CALLS.contains(&number) => {
                find_exhausted_limit(tracee, number, arguments[0], result)
            }
            _ if (has_error(libc::ENOSPC) || has_error(libc::EDQUOT)) && is_file_call(number) => {
                find_space_fault(tracee, number, &arguments)
            }
            _ if DISK_ERRORS.into_iter().any(has_error) => {
                find_failed_file_call(tracee, number, &arguments)
            }
            _ => None,
        }
    }
}

pub(super) fn get_signal_buffer_address(registers: &Registers) -> u64 {
    registers
        .rsp
        .wrapping_sub(RED_ZONE_BYTES + size_of::<libc::siginfo_t>() as u64)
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
fn find_outside_record(
    tracee: Tracee,
    registers: &Registers,
    own_kills: &mut OwnKills,
    signal_targets: &SignalTargets,
) -> Option<Report> {
    const RECORD_BYTES: usize = size_of::<libc::signalfd_siginfo>();
    if !registers.rax.is_multiple_of(RECORD_BYTES as u64)
        || !is_signal_descriptor(tracee, registers.rdi)
    {
        return None;
    }
    (0..registers.rax).step_by(RECORD_BYTES).find_map(|offset| {
        signal_targets.restore_record(tracee, registers.rsi + offset);
        let [signal, code_and_sender, user_id] = tracee.read_words(registers.rsi + offset)?;
        let details = [code_and_sender, code_and_sender >> 32, user_id].map(|field| field as i32);
        own_kills
            .is_outside_signal(tracee, signal as i32, details)
            .then_some(Report::Signalled(signal as i32))
    })
}
