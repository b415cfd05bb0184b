//! Measures a build's processes, memory and disk space, from a thread of init.
//!
//! Sampling needs no cgroup, so it works for any user. It ends a build from outside and makes none
//! of its calls fail, so an overshoot between two samples changes no result.

mod disk;
mod pause;
mod processes;

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

pub(super) use self::disk::DiskMeter;
pub(super) use self::pause::{MAX_SAMPLE_DELAY, block_continue_signal, detect_pause};
use self::processes::ProcessUsage;
use super::resources::get_process_ceiling;
use crate::host::{FreeSpace, HostMemory, MAX_BYTES_PER_MILLISECOND, reread_text};
use crate::limits::HELPER_TASK_COUNT;
use crate::protocol::{Report, Request};
use crate::{Limits, Resource};

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Far from the limit of disk space, the next scan starts up to this long after the previous one.
const MAX_SCAN_INTERVAL: Duration = Duration::from_millis(800);
/// Bounds the time of one sample, so that a large tree does not delay the memory check.
const DIRECTORY_ENTRIES_PER_SAMPLE: usize = 2000;

pub(super) struct UsageMeter {
    limits: Limits,
    is_interactive: bool,
    host_memory: HostMemory,
    disk: DiskMeter,
    next_scan_time: Instant,
    /// `/proc/loadavg`, whose last field is the newest process id of the namespace.
    load: File,
    /// The tables of System V objects, each with the columns that hold sizes in bytes.
    ipc_tables: Vec<(File, &'static [usize])>,
    /// The newest process id and the number of tasks at the last sample.
    previous_tasks: (u64, u64),
}

/// Returns how much of a resource must stay free on the machine while a build holds `used` of it.
///
/// It grows with `used`, so the largest build is the first to end, before the others are refused
/// anything. Each of n builds can thus hold at least 2 / (2n + 1) of what was free without them.
fn compute_headroom(used: u64) -> u64 {
    (used / 2).min((1 << 30) + used / 16)
}

/// Returns a time within which a build can take at most a quarter of `slack_bytes`.
fn compute_safe_interval(slack_bytes: u64) -> Duration {
    Duration::from_millis(slack_bytes / MAX_BYTES_PER_MILLISECOND / 4)
}

impl UsageMeter {
    /// `procfs` is a mount of the sandbox's `/proc` in which no file is covered.
    pub(super) fn new(
        request: &Request,
        host_memory: HostMemory,
        disk: DiskMeter,
        procfs: &OwnedFd,
    ) -> io::Result<Self> {
        let open_file = |path: &str| {
            rustix::fs::openat(procfs, path, OFlags::CLOEXEC, Mode::empty()).map(File::from)
        };
        // `rss` and `swap`, and `cbytes`. A kernel without System V IPC has neither table.
        let ipc_tables = [("sysvipc/shm", &[14, 15][..]), ("sysvipc/msg", &[3])]
            .into_iter()
            .filter_map(|(path, columns)| Some((open_file(path).ok()?, columns)))
            .collect();
        pause::block_continue_signal();
        Ok(Self {
            is_interactive: request.is_interactive,
            limits: request.limits.clone(),
            host_memory,
            disk,
            next_scan_time: Instant::now(),
            load: open_file("loadavg")?,
            ipc_tables,
            previous_tasks: (0, 0),
        })
    }

    /// Returns the reason for which the build must end, or else the report from `shell_report`
    /// after one more sample.
    pub(super) fn wait_for_report(mut self, shell_report: &Receiver<Report>) -> Report {
        let mut final_report = None;
        loop {
            let started_at = Instant::now();
            let slack_bytes = match (self.sample_usage(), final_report) {
                (Ok(Ok(slack_bytes)), None) => slack_bytes,
                (Ok(Ok(_)), Some(report)) | (Ok(Err(report)), _) => return report,
                (Err(error), _) => return Report::Failed(format!("measure the build: {error}")),
            };
            let interval = compute_safe_interval(slack_bytes)
                .max(started_at.elapsed())
                .clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            let wake_time = Instant::now() + interval;
            final_report = shell_report.recv_timeout(interval).ok();
            if !self.is_interactive && pause::detect_pause(wake_time.elapsed()) {
                return Report::Disturbed("the sandbox was paused".into());
            }
        }
    }

    /// Returns how many more bytes the build may take, or the reason for which it must end.
    fn sample_usage(&mut self) -> io::Result<Result<u64, Report>> {
        let newest_id = self.read_newest_process_id()?;
        let processes = ProcessUsage::measure()?;
        let (previous_id, previous_count) =
            std::mem::replace(&mut self.previous_tasks, (newest_id, processes.task_count));
        // Tasks that started and ended since the last sample may have reached `RLIMIT_NPROC`.
        let peak_count = previous_count + newest_id.checked_sub(previous_id).unwrap_or(newest_id);
        if processes.task_count > self.limits.process_count
            || peak_count + HELPER_TASK_COUNT >= get_process_ceiling(&self.limits)
        {
            return Ok(Err(Report::LimitExceeded(Resource::Processes)));
        }

        let is_scan_due = Instant::now() >= self.next_scan_time;
        let entry_budget = usize::from(is_scan_due) * DIRECTORY_ENTRIES_PER_SAMPLE;
        let disk = self.disk.advance_scan(entry_budget);
        let free_space = FreeSpace::measure(Path::new("/build"))?;
        if free_space.inode_count < compute_headroom(disk.entry_count) {
            return Ok(Err(Report::Exhausted(Resource::Disk)));
        }
        let disk_bytes = disk.bytes.saturating_add(processes.deleted_file_bytes);
        let disk_slack = self.compute_slack(Resource::Disk, disk_bytes, free_space.bytes);
        if is_scan_due
            && self.disk.is_between_scans()
            && let Ok(slack_bytes) = disk_slack
        {
            self.next_scan_time =
                Instant::now() + compute_safe_interval(slack_bytes).min(MAX_SCAN_INTERVAL);
        }

        let free_memory = self.host_memory.measure_available_bytes()?;
        let object_bytes = processes.memory_file_bytes + self.sum_ipc_bytes()?;
        // Mapped shared memory and the objects that hold it are mostly the same pages.
        let check_memory = |(private_bytes, shared_bytes): (u64, u64)| {
            let bytes = private_bytes + shared_bytes.max(object_bytes);
            self.compute_slack(Resource::Memory, bytes, free_memory)
        };
        let memory_slack = check_memory(processes.resident_bytes)
            .or_else(|_| check_memory(processes.measure_proportional_bytes()));
        Ok(disk_slack.and_then(|disk_slack| Ok(disk_slack.min(memory_slack?))))
    }

    fn compute_slack(&self, resource: Resource, used: u64, free: u64) -> Result<u64, Report> {
        let below_limit = self
            .limits
            .get_limit(resource)
            .checked_sub(used)
            .ok_or(Report::LimitExceeded(resource))?;
        let above_headroom = free
            .checked_sub(compute_headroom(used))
            .ok_or(Report::Exhausted(resource))?;
        Ok(below_limit.min(above_headroom))
    }

    fn read_newest_process_id(&self) -> io::Result<u64> {
        let load = reread_text(&self.load)?;
        let field = load.split_whitespace().last().unwrap_or_default();
        field.parse().map_err(io::Error::other)
    }

    fn sum_ipc_bytes(&self) -> io::Result<u64> {
        let mut bytes = 0;
        for (table, columns) in &self.ipc_tables {
            for line in reread_text(table)?.lines() {
                let parse_column =
                    |index: &usize| line.split_whitespace().nth(*index)?.parse::<u64>().ok();
                bytes += columns.iter().filter_map(parse_column).sum::<u64>();
            }
        }
        Ok(bytes)
    }
}
