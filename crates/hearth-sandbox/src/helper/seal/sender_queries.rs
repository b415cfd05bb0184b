//! Finds the sender of a signal for a thread that an isolated build itself traces.
//!
//! Only a thread's tracer may read that. So when a wait reports such a stop to the build's tracer, that
//! tracer runs `PTRACE_GETSIGINFO` before the wait returns.

use std::collections::HashMap;
use std::io;

use libc::c_long;

use super::call_results::get_signal_buffer_address;
use super::signals::OwnKills;
use super::tracee::{Registers, SYSCALL_STOP_SIGNAL, Tracee, rewind_call};

/// Tracing causes these itself, and the SIGSTOP of a new child has no sender.
const TRACING_SIGNALS: [i32; 3] = [libc::SIGSTOP, libc::SIGTRAP, SYSCALL_STOP_SIGNAL];

/// The thread that each tracer's wait has reported, and the tracer's registers and signal mask.
#[derive(Default)]
pub(super) struct SenderQueries(HashMap<Tracee, (Tracee, Registers, u64)>);

impl SenderQueries {
    /// Call it at the exit of every call.
    pub(super) fn start_query(&mut self, tracer: Tracee) -> io::Result<()> {
        let registers = tracer.get_registers()?;
        let Some(thread) = find_signalled_thread(tracer, &registers) else {
            return Ok(());
        };
        self.0
            .insert(tracer, (thread, registers, tracer.get_signal_mask()?));
        tracer.set_signal_mask(u64::MAX)?;
        let mut query = Registers {
            orig_rax: libc::SYS_ptrace as u64,
            rdi: libc::PTRACE_GETSIGINFO as u64,
            rsi: thread.0 as u64,
            r10: get_signal_buffer_address(&registers),
            ..registers
        };
        rewind_call(&mut query);
        tracer.set_registers(&query)
    }

    pub(super) fn remove_thread(&mut self, tracer: Tracee) {
        self.0.remove(&tracer);
    }

    /// Call it first at each stop. Any but the query's entry ends the query, and that one too if
    /// `is_detaching`. Returns the signal if a program outside the sandbox has sent it.
    pub(super) fn finish_query(
        &mut self,
        tracer: Tracee,
        status: i32,
        is_detaching: bool,
        own_kills: &mut OwnKills,
    ) -> Option<i32> {
        let &(thread, registers, mask) = self.0.get(&tracer)?;
        let is_call = libc::WSTOPSIG(status) == SYSCALL_STOP_SIGNAL;
        let is_exit = is_call && tracer.is_at_call_exit().ok()?;
        if is_call && !is_exit && !is_detaching {
            return None;
        }
        self.remove_thread(tracer);
        if status >> 16 == libc::PTRACE_EVENT_EXEC {
            // Another thread has taken over the id.
            return None;
        }
        let has_succeeded = is_exit && tracer.get_registers().ok()?.rax == 0;
        tracer.set_signal_mask(mask).ok()?;
        // Without a number, the kernel skips a call that is stopped at its entry.
        let orig_rax = u64::MAX;
        tracer
            .set_registers(&Registers {
                orig_rax,
                ..registers
            })
            .ok()?;
        let address = has_succeeded.then(|| get_signal_buffer_address(&registers))?;
        own_kills.record_unseen_start(Tracee(thread.read_process_id()?));
        own_kills
            .read_outside_signal(thread, tracer, address)
            .filter(|signal| !TRACING_SIGNALS.contains(signal))
    }
}

/// Returns the thread whose stop for a signal the call in `registers` has reported to its `tracer`.
fn find_signalled_thread(tracer: Tracee, registers: &Registers) -> Option<Tracee> {
    let (id, signal) = match (registers.orig_rax as c_long, registers.rax as i64) {
        (libc::SYS_wait4, 1..) => (
            registers.rax,
            tracer.read_memory(registers.rsi, 2).get(1).copied(),
        ),
        (libc::SYS_waitid, 0) => {
            let [_, _, id, status] = tracer.read_words(registers.rdx)?;
            (id, Some(status as u8))
        }
        _ => return None,
    };
    if signal.is_some_and(|signal| TRACING_SIGNALS.contains(&signal.into())) {
        return None;
    }
    Some(Tracee(id as i32)).filter(|thread| thread.read_tracer() == Some(tracer))
}
