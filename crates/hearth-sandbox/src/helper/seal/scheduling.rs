//! Emulates the CPU affinity, whose real value is the builder's.

use rustix::process::{Pid, test_kill_process};

use super::emulate::Call;

impl Call<'_, '_> {
    /// Handles `sched_getscheduler`, `sched_getaffinity` and `sched_setaffinity`. Returns the call's
    /// result, or its negated error number.
    pub(super) fn emulate_scheduling(&mut self) -> i32 {
        let [target, length, address, ..] = self.get_arguments();
        let length = length as u32 as usize;
        let is_caller = [0, self.tracee.0].contains(&(target as i32));
        let mut mask = encode_cpu_mask(self.shared.parameters.cpu_count as usize);
        match self.number {
            _ if is_process_absent(target) => -libc::ESRCH,
            libc::SYS_sched_getscheduler => libc::SCHED_OTHER,
            libc::SYS_sched_getaffinity if length < mask.len() => -libc::EINVAL,
            libc::SYS_sched_getaffinity => {
                let own_mask = self.task.cpu_mask.as_ref().filter(|_| is_caller);
                if self.tracee.write_memory(address, own_mask.unwrap_or(&mask)) {
                    mask.len() as i32
                } else {
                    -libc::EFAULT
                }
            }
            _ => {
                let requested_mask = self.tracee.read_memory(address, length.min(mask.len()));
                for (index, byte) in mask.iter_mut().enumerate() {
                    *byte &= requested_mask.get(index).unwrap_or(&0);
                }
                if mask.iter().all(|byte| *byte == 0) {
                    return -libc::EINVAL;
                }
                if is_caller {
                    self.task.cpu_mask = Some(mask);
                }
                0
            }
        }
    }
}

/// An `id` of 0 stands for the caller.
pub(super) fn is_process_absent(id: u64) -> bool {
    (id as i32) < 0 || Pid::from_raw(id as i32).is_some_and(|id| test_kill_process(id).is_err())
}

fn encode_cpu_mask(cpu_count: usize) -> Vec<u8> {
    let mut mask = vec![0u8; cpu_count.div_ceil(64) * 8];
    (0..cpu_count).for_each(|index| mask[index / 8] |= 1 << (index % 8));
    mask
}
