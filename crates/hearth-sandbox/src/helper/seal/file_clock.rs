//! The clock that dates the files of a build.
//!
//! The kernel stamps files with the real time, however they are changed. The supervisor divides
//! real time into steps, and the stub reports each stamp as the logical time of its step. The mapping
//! never decreases, so a file is never older than one that was written before it.
//! An explicit time that could be taken for a stamp is stored as a token, which no stamp can equal.
//! So is a modification time that differs from an explicit access time, or that a file system may clamp.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hearth_core::SandboxFeatures;
use rustix::fs::{AtFlags, CWD, MemfdFlags, Stat, Timespec, Timestamps, UTIME_NOW};
use rustix::time::ClockId;

use super::stub::{MAX_STEP_COUNT, SharedData, Step, classify_call, get_length_argument};
use crate::error::{Context, check_errno};

pub(super) const MICROSECOND: u64 = 1_000;
pub(super) const MILLISECOND: u64 = 1_000_000;
pub(super) const SECOND: u64 = 1_000_000_000;
/// Wall clocks round the file time up to a multiple of this, so they do not show how many
/// microsecond steps parallel jobs have taken.
const WALL_CLOCK_ROUNDING: u64 = 10 * MILLISECOND;
/// Version 2 takes any time from this long before the first step for one of the kernel's stamps.
const MAX_SETUP_TIME: u64 = 3600 * SECOND;
/// The stub takes no later time for one of the kernel's stamps.
const MAX_KERNEL_TIME: u64 = SECOND << 33;
const KERNEL_TICK_POLL_INTERVAL: Duration = Duration::from_micros(100);

pub(super) const CURRENT_TIMESTAMPS: Timestamps = {
    let now = Timespec {
        tv_sec: 0,
        tv_nsec: UTIME_NOW,
    };
    Timestamps {
        last_access: now,
        last_modification: now,
    }
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct FileTimes {
    pub access_time: u64,
    pub modification_time: u64,
    /// The modification time is that of a change or of `UTIME_NOW`, and no program has chosen it.
    pub is_implicit: bool,
}

/// All times are nanoseconds since 1970.
pub(super) struct FileClock {
    segment_id: i32,
    data: &'static mut SharedData,
    /// An anonymous file, which shows the stamp that the kernel assigns now.
    stamp_file: OwnedFd,
    pins_file_times: bool,
    pins_distant_file_times: bool,
    /// The index in `data.steps` of each access and modification time that have a token.
    token_indexes: HashMap<FileTimes, usize>,
}

impl FileClock {
    pub(super) fn new(
        epoch: u64,
        procfs: impl AsFd,
        features: SandboxFeatures,
    ) -> io::Result<Self> {
        let pins_file_times = features.pins_file_times;
        // A process can attach a System V segment without a path and without a free descriptor.
        // SAFETY: the segment is as large as `SharedData`, for which zero bytes are valid, and is
        // never detached. Its mode lets only the supervisor's capabilities attach it for writing.
        let (segment_id, data) = unsafe {
            let flags = libc::SHM_NORESERVE | 0o400;
            let id = libc::shmget(libc::IPC_PRIVATE, size_of::<SharedData>(), flags);
            check_errno(id).context("shmget")?;
            let address = libc::shmat(id, std::ptr::null(), 0);
            check_errno(address as i64).context("shmat")?;
            libc::shmctl(id, libc::IPC_RMID, std::ptr::null_mut());
            (id, &mut *address.cast::<SharedData>())
        };
        data.epoch = epoch;
        data.max_input_time = epoch;
        data.earliest_kernel_time = if pins_file_times {
            // `/build` is the first of the writable directories to be created.
            get_real_modification_time(&rustix::fs::stat("/build")?)
        } else {
            read_clock(ClockId::Realtime) - MAX_SETUP_TIME
        };
        data.first_time_token = (data.earliest_kernel_time / SECOND - 1) * SECOND + 1;
        let device = rustix::fs::fstat(procfs)?.st_dev;
        data.procfs_device = device;
        data.procfs_device_pair = [rustix::fs::major(device), rustix::fs::minor(device)];
        data.call_classes = std::array::from_fn(|call| {
            classify_call(call as i64, features).map_or(0, |class| class as u8)
        });
        data.length_arguments = std::array::from_fn(|call| {
            get_length_argument(call as i64).map_or(0, |argument| argument as u8)
        });
        let mut clock = Self {
            segment_id,
            data,
            stamp_file: rustix::fs::memfd_create("stamp", MemfdFlags::CLOEXEC)?,
            pins_file_times,
            pins_distant_file_times: features.pins_distant_file_times,
            token_indexes: HashMap::new(),
        };
        clock.add_step(epoch * SECOND)?;
        clock.check_resolution()?;
        Ok(clock)
    }

    fn check_resolution(&self) -> io::Result<()> {
        let directory = std::fs::File::open("/build")?;
        rustix::fs::futimens(&directory, &CURRENT_TIMESTAMPS)?;
        if get_change_time(&rustix::fs::fstat(&directory)?) >= self.get_steps()[0].real_time {
            Ok(())
        } else {
            Err(io::Error::other(
                "the file system of the data directory does not store nanosecond file times",
            ))
        }
    }

    pub(super) fn get_segment_id(&self) -> i32 {
        self.segment_id
    }

    pub(super) fn has_socket_timeouts(&self) -> bool {
        self.data.has_socket_timeouts.load(Ordering::Relaxed)
    }

    /// Makes the stub test the descriptor of each later read and write for a timeout.
    pub(super) fn announce_socket_timeouts(&self) {
        self.data.has_socket_timeouts.store(true, Ordering::Relaxed);
    }

    fn get_steps(&self) -> &[Step] {
        &self.data.steps[..self.data.step_count.load(Ordering::Relaxed) as usize]
    }

    /// Returns the logical time of a file that changes now.
    pub(super) fn get_time(&self) -> u64 {
        self.get_steps().last().map_or(0, |step| step.logical_time)
    }

    /// Returns the time without the steps of [`Self::end_step`].
    pub(super) fn get_rounded_time(&self) -> u64 {
        self.get_time() / MICROSECOND * MICROSECOND
    }

    /// Gives later changes a new time. How often parallel jobs need this depends on their order, so
    /// it takes half of what is left of the current microsecond.
    pub(super) fn end_step(&mut self) -> io::Result<()> {
        let remainder = MICROSECOND - self.get_time() % MICROSECOND;
        self.add_step(self.get_time() + if remainder > 128 { remainder / 2 } else { 1 })
    }

    pub(super) fn advance_to(&mut self, logical_time: u64) -> io::Result<()> {
        if logical_time > self.get_time() {
            self.add_step(logical_time)
        } else {
            Ok(())
        }
    }

    fn add_step(&mut self, logical_time: u64) -> io::Result<()> {
        let real_time = self.wait_for_new_stamp()?;
        let index = self.get_steps().len();
        if !self.token_indexes.is_empty() {
            self.check_free_entry()?;
        }
        let step = self.data.steps.get_mut(index).ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the build needs more than {MAX_STEP_COUNT} distinct file times"),
            )
        })?;
        *step = Step {
            real_time,
            logical_time,
        };
        self.data
            .step_count
            .store(index as u64 + 1, Ordering::Release);
        Ok(())
    }

    /// Which times need a token depends on the real time, so the error is not the recipe's.
    fn check_free_entry(&self) -> io::Result<()> {
        if self.get_steps().len() + self.token_indexes.len() < MAX_STEP_COUNT {
            Ok(())
        } else {
            Err(io::Error::other(format!(
                "the build needs more than {MAX_STEP_COUNT} file times, with those that it sets explicitly"
            )))
        }
    }

    /// Returns a stamp above every one that the kernel has assigned, and not above any later one.
    ///
    /// Since Linux 6.13, the second attempt gets one. Before that, it takes until the next tick.
    fn wait_for_new_stamp(&self) -> io::Result<u64> {
        let last_stamp = self.get_steps().last().map_or(0, |step| step.real_time);
        let start_time = read_clock(ClockId::Realtime).max(last_stamp);
        for attempt_index in 0.. {
            if read_clock(ClockId::Realtime) < start_time {
                break;
            }
            rustix::fs::futimens(&self.stamp_file, &CURRENT_TIMESTAMPS)?;
            let stamp = get_change_time(&rustix::fs::fstat(&self.stamp_file)?);
            if stamp > start_time {
                return Ok(stamp);
            }
            if attempt_index > 0 {
                std::thread::sleep(KERNEL_TICK_POLL_INTERVAL);
            }
        }
        Err(io::Error::other("the system clock was set back"))
    }

    /// Returns the modification time that the build sees for a file that it has changed.
    pub(super) fn get_modification_time(&self, status: &Stat) -> u64 {
        let time = get_real_modification_time(status);
        if status.st_mtime < 0 && self.pins_file_times {
            return decode_file_time(status.st_mtime, status.st_mtime_nsec).unwrap_or(time);
        }
        if !self.has_kernel_stamp(status) {
            return self
                .find_token_entry(status)
                .map_or(time, |entry| entry.logical_time);
        }
        let steps = self.get_steps();
        let count = steps.partition_point(|step| step.real_time <= time);
        steps[count.saturating_sub(1)].logical_time
    }

    /// The same for the access time.
    pub(super) fn get_access_time(&self, status: &Stat) -> u64 {
        self.find_token_entry(status).map_or_else(
            || self.get_modification_time(status),
            |entry| entry.real_time,
        )
    }

    fn find_token_entry(&self, status: &Stat) -> Option<&Step> {
        let index = get_real_modification_time(status).checked_sub(self.data.first_time_token)?;
        self.data
            .steps
            .get(index as usize)
            .filter(|_| self.pins_file_times)
    }

    /// Returns the value to store so that a file shows the explicit `logical_time`.
    pub(super) fn encode_explicit_time(&mut self, logical_time: u64) -> io::Result<u64> {
        if !self.pins_file_times {
            return Ok(self.get_stored_time(logical_time));
        }
        self.encode_file_times(FileTimes {
            access_time: logical_time,
            modification_time: logical_time,
            is_implicit: false,
        })
    }

    /// Returns the modification time to store so that a file shows both explicit times.
    pub(super) fn encode_file_times(&mut self, times: FileTimes) -> io::Result<u64> {
        let FileTimes {
            access_time,
            modification_time,
            ..
        } = times;
        let resembles_stamp = (self.data.first_time_token..MAX_KERNEL_TIME)
            .contains(&modification_time)
            && !modification_time.is_multiple_of(SECOND);
        if !resembles_stamp
            && !self.is_distant_time(modification_time)
            && access_time == modification_time
        {
            return Ok(modification_time);
        }
        if !self.token_indexes.contains_key(&times) {
            self.check_free_entry()?;
            let index = MAX_STEP_COUNT - 1 - self.token_indexes.len();
            self.data.steps[index] = Step {
                real_time: access_time,
                logical_time: modification_time,
            };
            self.token_indexes.insert(times, index);
        }
        Ok(self.data.first_time_token + self.token_indexes[&times] as u64)
    }

    /// Returns whether `time` needs a token because some file systems store only 32 bits of seconds.
    pub(super) fn is_distant_time(&self, time: u64) -> bool {
        let seconds = encode_file_time(time).tv_sec;
        self.pins_distant_file_times && seconds.unsigned_abs() >= i32::MAX as u64
    }

    /// Version 2 rounds a time that would be taken for one of the kernel's stamps down to a step.
    fn get_stored_time(&self, logical_time: u64) -> u64 {
        if !self.is_kernel_time(logical_time) || logical_time > self.get_time() {
            return logical_time;
        }
        let steps = self.get_steps();
        let count = steps.partition_point(|step| step.logical_time <= logical_time);
        steps[count.saturating_sub(1)].real_time
    }

    /// Returns false if a program has chosen the file's modification time.
    pub(super) fn has_implicit_time(&self, status: &Stat) -> bool {
        let times = FileTimes {
            access_time: self.get_access_time(status),
            modification_time: self.get_modification_time(status),
            is_implicit: true,
        };
        let token = self
            .token_indexes
            .get(&times)
            .map(|index| self.data.first_time_token + *index as u64);
        self.has_kernel_stamp(status) || token == Some(get_real_modification_time(status))
    }

    /// Sets the modification time of `path` to the current time, and keeps an explicit access time.
    pub(super) fn touch_file(&mut self, path: &Path, status: &Stat) -> io::Result<()> {
        let mut timestamps = CURRENT_TIMESTAMPS;
        let access_time = self.get_access_time(status);
        if access_time != self.get_modification_time(status) {
            let time = self.encode_file_times(FileTimes {
                access_time,
                modification_time: self.get_time(),
                is_implicit: true,
            })?;
            timestamps.last_modification = encode_file_time(time);
        }
        // This fails only if the build has removed the file meanwhile.
        let _ = rustix::fs::utimensat(CWD, path, &timestamps, AtFlags::empty());
        Ok(())
    }

    /// Returns false if the file's modification time is an explicit time or a token.
    pub(super) fn has_kernel_stamp(&self, status: &Stat) -> bool {
        let time = get_real_modification_time(status);
        self.is_kernel_time(time) && time <= get_change_time(status)
    }

    fn is_kernel_time(&self, time: u64) -> bool {
        time >= self.data.earliest_kernel_time && !time.is_multiple_of(SECOND)
    }
}

impl super::Supervisor<'_> {
    /// Lets a root script see the times of the layers below it even if they are after its epoch, as
    /// it does on a copy of them.
    pub(in crate::helper) fn show_future_input_times(&mut self) {
        self.shared.file_clock.data.max_input_time = hearth_core::MAX_EPOCH;
        self.shared.file_clock.data.is_root_script = true;
    }

    /// Returns the modification time of a file if a program has chosen it.
    pub(in crate::helper) fn find_explicit_time(&self, status: &Stat) -> Option<Timespec> {
        let clock = &self.shared.file_clock;
        (!clock.has_implicit_time(status))
            .then(|| encode_file_time(clock.get_modification_time(status)))
    }

    pub(in crate::helper) fn get_upper_layer(&self) -> Option<&OwnedFd> {
        Some(&self.shared.mounts.overlay.as_ref()?.upper_layer)
    }
}

/// Returns the earliest wall clock time at which a file with `file_time` exists.
pub(super) fn to_wall_time(file_time: u64) -> u64 {
    file_time.saturating_add(WALL_CLOCK_ROUNDING) / WALL_CLOCK_ROUNDING * WALL_CLOCK_ROUNDING
}

/// Saturates in the year 2262, so the sum of two results cannot overflow.
pub(super) fn to_nanoseconds(seconds: u64, nanoseconds: u64) -> u64 {
    seconds
        .saturating_mul(SECOND)
        .saturating_add(nanoseconds)
        .min(i64::MAX as u64)
}

/// Returns nanoseconds in two's complement, or `None` for an invalid time or one outside 1678 to 2261.
pub(super) fn decode_file_time(seconds: i64, nanoseconds: u64) -> Option<u64> {
    let time = seconds
        .checked_mul(SECOND as i64)?
        .checked_add_unsigned(nanoseconds)?;
    (nanoseconds < SECOND).then_some(time as u64)
}

pub(super) fn encode_file_time(time: u64) -> Timespec {
    Timespec {
        tv_sec: (time as i64).div_euclid(SECOND as i64),
        tv_nsec: (time as i64).rem_euclid(SECOND as i64),
    }
}

pub(super) fn read_clock(clock: ClockId) -> u64 {
    let time = rustix::time::clock_gettime(clock);
    to_nanoseconds(time.tv_sec as u64, time.tv_nsec as u64)
}

fn get_real_modification_time(status: &Stat) -> u64 {
    to_nanoseconds(status.st_mtime.max(0) as u64, status.st_mtime_nsec)
}

fn get_change_time(status: &Stat) -> u64 {
    to_nanoseconds(status.st_ctime as u64, status.st_ctime_nsec)
}
