//! Replaces the host's time in socket timestamps and in the status of System V objects.

use super::emulate::Call;
use super::file_clock::{MICROSECOND, SECOND};
use super::tracee::encode_words;

/// The options that attach a timestamp to each message, which are also the types of those control
/// messages, and the unit of the fraction: SO_TIMESTAMP, SO_TIMESTAMPNS and SO_TIMESTAMPING, each in
/// its old and new form.
pub(in crate::helper) const TIMESTAMP_OPTIONS: [(u32, u64); 6] = [
    (29, MICROSECOND),
    (63, MICROSECOND),
    (35, 1),
    (64, 1),
    (37, 1),
    (65, 1),
];
/// The same for the `ioctl` requests SIOCGSTAMP and SIOCGSTAMPNS.
pub(in crate::helper) const TIMESTAMP_REQUESTS: [(u32, u64); 4] = [
    (0x8906, MICROSECOND),
    (0x8010_8906, MICROSECOND),
    (0x8907, 1),
    (0x8010_8907, 1),
];
/// IPC_STAT, and the two commands that take an index instead of an id.
const SHARED_MEMORY_COMMANDS: [u8; 3] = [2, 13, 15];
const MESSAGE_QUEUE_COMMANDS: [u8; 3] = [2, 11, 13];
const SEMAPHORE_COMMANDS: [u8; 3] = [2, 18, 20];
const CONTROL_HEADER_BYTES: u64 = size_of::<libc::cmsghdr>() as u64;

impl Call<'_, '_> {
    /// Corrects the output of a call that has returned `result`, which is not an error.
    pub(super) fn replace_timestamps(&mut self, result: u64) {
        let [_, second, third, fourth, ..] = self.get_arguments();
        match self.number {
            libc::SYS_recvmsg => self.replace_control_timestamps(second),
            libc::SYS_recvmmsg => (0..result).for_each(|index| {
                self.replace_control_timestamps(second + index * size_of::<libc::mmsghdr>() as u64);
            }),
            libc::SYS_ioctl => self.replace_timestamp(&TIMESTAMP_REQUESTS, second as u32, third),
            libc::SYS_shmctl if SHARED_MEMORY_COMMANDS.contains(&(second as u8)) => {
                self.replace_seconds(third, &[56, 64, 72]);
            }
            libc::SYS_msgctl if MESSAGE_QUEUE_COMMANDS.contains(&(second as u8)) => {
                self.replace_seconds(third, &[48, 56, 64]);
            }
            libc::SYS_semctl if SEMAPHORE_COMMANDS.contains(&(third as u8)) => {
                self.replace_seconds(fourth, &[48, 64]);
            }
            _ => {}
        }
    }

    fn replace_control_timestamps(&mut self, header_address: u64) {
        let Some([_, _, _, _, mut address, length]) = self.tracee.read_words(header_address) else {
            return;
        };
        let end = address.saturating_add(length);
        while let Some([length, level_and_type]) = self.tracee.read_words(address)
            && (CONTROL_HEADER_BYTES..=end.saturating_sub(address)).contains(&length)
        {
            if level_and_type as i32 == libc::SOL_SOCKET && length >= CONTROL_HEADER_BYTES + 16 {
                let option = (level_and_type >> 32) as u32;
                self.replace_timestamp(&TIMESTAMP_OPTIONS, option, address + CONTROL_HEADER_BYTES);
            }
            address = address.saturating_add(length.saturating_add(7) & !7);
        }
    }

    fn replace_timestamp(&mut self, units: &[(u32, u64)], key: u32, address: u64) {
        if let Some((_, unit)) = units.iter().find(|entry| entry.0 == key) {
            let time = self.read_wall_clock();
            let bytes = encode_words(&[time / SECOND, time % SECOND / unit]);
            self.tracee.write_memory(address, &bytes);
        }
    }

    /// A field that is 0 stands for an event that has not happened, and stays.
    fn replace_seconds(&mut self, address: u64, offsets: &[u64]) {
        let seconds = self.read_wall_clock() / SECOND;
        for field_address in offsets.iter().map(|offset| address + offset) {
            if self.tracee.read_words(field_address) != Some([0]) {
                self.tracee
                    .write_memory(field_address, &seconds.to_le_bytes());
            }
        }
    }
}
