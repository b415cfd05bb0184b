//! Keeps SIGSEGV unblocked while a thread of the `serial` profile runs its own code.
//!
//! `cpuid` and `rdtsc` fault there, and Linux resets the handler of a fault that is blocked. So the
//! supervisor holds that bit of the signal mask, and shows it wherever the program can read the mask.

use std::io;
use std::mem::{offset_of, take};

use libc::c_long;

use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee};

pub(in crate::helper) const MASK_CALLS: [c_long; 2] =
    [libc::SYS_rt_sigprocmask, libc::SYS_rt_sigreturn];
const FAULT_BIT: u64 = 1 << (libc::SIGSEGV - 1);

#[derive(Default)]
pub(super) struct FaultMask {
    /// The program has blocked SIGSEGV, and the kernel's mask lacks it.
    is_blocked: bool,
    is_in_mask_call: bool,
    is_entering_handler: bool,
}

impl FaultMask {
    pub(super) fn copy_for_child(&self) -> Self {
        Self {
            is_blocked: self.is_blocked,
            ..Self::default()
        }
    }

    /// Handles the stops around a change of the mask. Returns whether it has resumed the thread.
    pub(super) fn handle_stop(&mut self, tracee: Tracee, status: i32) -> io::Result<bool> {
        let signal = libc::WSTOPSIG(status);
        let event = status >> 16;
        if take(&mut self.is_entering_handler) && (event, signal) == (0, libc::SIGTRAP) {
            // The handler's third argument is the context that `rt_sigreturn` restores.
            let offset = offset_of!(libc::ucontext_t, uc_sigmask) as u64;
            let address = tracee.get_registers()?.rdx.wrapping_add(offset);
            // With any other code, another thread has removed the handler, and there is no context.
            if self.is_blocked
                && tracee.get_signal()?.si_code == libc::SIGTRAP
                && let Some([mask]) = tracee.read_words(address)
            {
                tracee.write_memory(address, &(mask | FAULT_BIT).to_le_bytes());
            }
        } else if event == libc::PTRACE_EVENT_SECCOMP
            && MASK_CALLS.contains(&(tracee.get_registers()?.orig_rax as c_long))
        {
            self.move_bit_to_kernel(tracee)?;
            self.is_in_mask_call = true;
            return tracee.resume_until_call_exit().map(|()| true);
        } else if !(signal == SYSCALL_STOP_SIGNAL && take(&mut self.is_in_mask_call)) {
            return Ok(false);
        }
        let mask = tracee.get_signal_mask()?;
        if mask & FAULT_BIT != 0 {
            self.is_blocked = true;
            tracee.set_signal_mask(mask & !FAULT_BIT)?;
        }
        tracee.resume(0).map(|()| true)
    }

    /// Resumes a thread that has stopped for `signal`.
    pub(super) fn deliver_signal(&mut self, tracee: Tracee, signal: i32) -> io::Result<()> {
        if signal == libc::SIGSEGV && self.is_blocked {
            // A fault recurs and is then fatal. The kernel queues a sent signal again.
            let is_fault = tracee.get_signal()?.si_code > 0;
            self.move_bit_to_kernel(tracee)?;
            return tracee.resume(if is_fault { 0 } else { signal });
        }
        self.is_entering_handler = tracee.test_signal_sets(["SigCgt:\t"], signal) == [Some(true)];
        if self.is_entering_handler {
            tracee.resume_until_handler(signal)
        } else {
            tracee.resume(signal)
        }
    }

    fn move_bit_to_kernel(&mut self, tracee: Tracee) -> io::Result<()> {
        if take(&mut self.is_blocked) {
            tracee.set_signal_mask(tracee.get_signal_mask()? | FAULT_BIT)
        } else {
            Ok(())
        }
    }
}
