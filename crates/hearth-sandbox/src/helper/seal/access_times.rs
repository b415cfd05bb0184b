//! Keeps the access times that a build sets.
//!
//! Whether a read replaces the real access time depends on the host's mount options, so the stub never
//! reports it. An explicit one is stored in the token of the modification time, which no read changes.

use std::io;

use libc::{UTIME_NOW, UTIME_OMIT};
use rustix::fs::Stat;

use super::emulate::{Call, Completion, Disposition};
use super::file_clock::{FileTimes, MICROSECOND, SECOND, decode_file_time, encode_file_time};

impl Call<'_, '_> {
    /// Handles `futimesat`, `utime` and `utimes`.
    pub(super) fn convert_to_utimensat(&mut self) -> io::Result<Disposition> {
        let [directory, path_address, times_address] = match (self.number, self.get_arguments()) {
            (libc::SYS_futimesat, [first, second, third, ..]) => [first, second, third],
            (_, [first, second, ..]) => [libc::AT_FDCWD as u64, first, second],
        };
        let words = match self.number {
            libc::SYS_utime => self
                .tracee
                .read_words(times_address)
                .map(|[access, modification]| [access, 0, modification, 0]),
            _ => self.tracee.read_words(times_address),
        };
        let is_valid = |words: [u64; 4]| words[1].max(words[3]) < SECOND / MICROSECOND;
        if times_address != 0 && !words.is_some_and(is_valid) {
            return Ok(Disposition::Run);
        }
        self.replace_call(libc::SYS_utimensat, &[directory, path_address, 0, 0]);
        if let Some(mut words) = words {
            for index in [1, 3] {
                words[index] *= MICROSECOND;
            }
            if self.replace_argument(2, &words).is_none() {
                return Ok(Disposition::Run);
            }
        }
        self.set_file_times()?;
        Ok(Disposition::RunUntilExit(Completion::RestoreArguments))
    }

    /// Handles `utimensat`.
    pub(super) fn set_file_times(&mut self) -> io::Result<Disposition> {
        let words = self.tracee.read_words(self.get_arguments()[2]);
        let disposition = self.set_modification_time()?;
        if let Some(mut words) = words.filter(|_| self.shared.features.pins_file_times)
            && let Some(times) = self
                .compute_file_times(words)
                .or_else(|| self.find_early_times(words))
        {
            let time = self.shared.file_clock.encode_file_times(times)?;
            let time = encode_file_time(time);
            words[2..].copy_from_slice(&[time.tv_sec as u64, time.tv_nsec as u64]);
            if self.replace_argument(2, &words).is_some() {
                return Ok(Disposition::RunUntilExit(Completion::RestoreArguments));
            }
        }
        Ok(disposition)
    }

    /// Returns the access and modification time that the two `timespec`s in `words` give the file, or
    /// `None` if the modification time alone has that effect.
    fn compute_file_times(&self, words: [u64; 4]) -> Option<FileTimes> {
        let clock = &self.shared.file_clock;
        let access_time = match words[1] as i64 {
            // The current time would show the order of parallel jobs, so the modification time stands for it.
            UTIME_NOW => None,
            _ if words[..2] == words[2..] => return None,
            UTIME_OMIT => {
                let status = self
                    .read_target_status()
                    .filter(|status| !clock.has_kernel_stamp(status))?;
                Some(clock.get_access_time(&status))
            }
            _ => Some(decode_file_time(words[0] as i64, words[1])?),
        };
        // `set_modification_time` can replace an explicit time with UTIME_NOW.
        let [.., nanoseconds] = self.tracee.read_words::<4>(self.get_arguments()[2])?;
        let modification_time = match nanoseconds as i64 {
            UTIME_OMIT => {
                let status = self.read_target_status()?;
                let modification_time = clock.get_modification_time(&status);
                let access_time = access_time.unwrap_or(modification_time);
                return (access_time != clock.get_access_time(&status)).then_some(FileTimes {
                    access_time,
                    modification_time,
                    is_implicit: clock.has_implicit_time(&status),
                });
            }
            UTIME_NOW => clock.get_time(),
            _ => decode_file_time(words[2] as i64, words[3])?,
        };
        Some(FileTimes {
            access_time: access_time.filter(|time| *time != modification_time)?,
            modification_time,
            is_implicit: nanoseconds as i64 == UTIME_NOW,
        })
    }

    /// Returns the times for a modification time in `words` that is before 1902. `set_modification_time`
    /// handles no time before 1970.
    fn find_early_times(&self, words: [u64; 4]) -> Option<FileTimes> {
        let time = decode_file_time(words[2] as i64, words[3])?;
        ((time as i64) < 0 && self.shared.file_clock.is_distant_time(time)).then_some(FileTimes {
            access_time: time,
            modification_time: time,
            is_implicit: false,
        })
    }

    /// Returns `None` for a file whose time no token can hold.
    fn read_target_status(&self) -> Option<Stat> {
        let [directory, path_address, _, flags, _] = self.get_arguments();
        let follows_last_link = flags as i32 & libc::AT_SYMLINK_NOFOLLOW == 0;
        let status = match path_address {
            0 => self.get_descriptor_status(directory),
            _ => self
                .resolve_path_argument(directory, path_address, follows_last_link)
                .and_then(|path| rustix::fs::lstat(path).ok()),
        };
        status.filter(|status| decode_file_time(status.st_mtime, status.st_mtime_nsec).is_some())
    }
}
