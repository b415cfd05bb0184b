//! Decides whether the host may have refused a build disk space, memory or a process.
//!
//! A build can survive a refusal with a wrong output, so any doubt voids the run. Where the kernel
//! counts refusals, the counter decides. Elsewhere each pair of samples must show that the resource
//! cannot have run out between them.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::{self, getrlimit, getuid};

use super::cgroup::list_ancestors;
use super::{
    BuildCgroup, FreeSpace, MAX_BYTES_PER_MILLISECOND, MIN_FREE_BYTES, read_text, sum_fields,
};
use crate::{HostError, Resource};

const MAX_INODES_PER_MILLISECOND: u64 = 256;
const MIN_INTERVAL: Duration = Duration::from_millis(1);
/// Another program can reserve a whole disk in one call, so even a large one is sampled this often.
const MAX_DISK_INTERVAL: Duration = Duration::from_millis(5);
const COUNTER_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct HostWatch<'a> {
    scratch_directory: &'a Path,
    /// Until this time, the free space of the last sample cannot have been used up. It is `None` for
    /// a sealed build, whose supervisor sees each failed write.
    disk_deadline: Option<Instant>,
    counters: Vec<RefusalCounter>,
    tasks: TaskSample,
}

/// A kernel counter that increases with each refusal.
struct RefusalCounter {
    resource: Resource,
    path: PathBuf,
    field: &'static str,
    initial_value: u64,
}

impl<'a> HostWatch<'a> {
    /// Takes the first sample. Call it before the build starts.
    pub(crate) fn start(
        scratch_directory: &'a Path,
        cgroup: Option<&BuildCgroup>,
        is_sealed: bool,
    ) -> Result<Self, HostError> {
        if read_text("/proc/sys/vm/overcommit_memory").trim() == "2" {
            return Err(HostError::Unsupported(
                "with vm.overcommit_memory = 2, a refused allocation cannot be detected; set it to 0"
                    .into(),
            ));
        }
        let create_counter = |resource, path: PathBuf, field| RefusalCounter {
            initial_value: sum_fields(&read_text(&path), &[field]),
            resource,
            path,
            field,
        };
        // The innermost counter is the one that counts the fewest unrelated processes.
        let own_directory = cgroup.map(|cgroup| cgroup.get_directory().to_owned());
        let oom_path = own_directory
            .into_iter()
            .chain(list_ancestors("memory"))
            .flat_map(|directory| {
                ["memory.events", "memory.oom_control"].map(|name| directory.join(name))
            })
            .find(|path| read_text(path).contains("oom_kill "))
            .unwrap_or_else(|| "/proc/vmstat".into());
        let mut counters = vec![create_counter(Resource::Memory, oom_path, "oom_kill")];
        counters.extend(list_ancestors("pids").into_iter().map(|directory| {
            create_counter(Resource::Processes, directory.join("pids.events"), "max")
        }));
        Ok(Self {
            scratch_directory,
            counters,
            tasks: TaskSample::measure()?,
            disk_deadline: Some(measure_disk_deadline(scratch_directory)?).filter(|_| !is_sealed),
        })
    }

    /// Samples until `stop` is closed, and once more after that. Fails at the first doubt.
    pub(crate) fn watch_until(mut self, stop: &Receiver<()>) -> Result<(), HostError> {
        let mut counters_checked_at = Instant::now();
        loop {
            let slack = self.disk_deadline.map_or(Duration::MAX, |deadline| {
                deadline.saturating_duration_since(Instant::now())
            });
            let interval = (slack / 16).clamp(MIN_INTERVAL, MAX_DISK_INTERVAL);
            let is_stopped = stop.recv_timeout(interval) != Err(RecvTimeoutError::Timeout);
            let disk_deadline = measure_disk_deadline(self.scratch_directory)?;
            if let Some(previous) = &mut self.disk_deadline
                && Instant::now() > std::mem::replace(previous, disk_deadline).min(disk_deadline)
            {
                return Err(HostError::Exhausted(Resource::Disk));
            }
            if is_stopped || counters_checked_at.elapsed() >= COUNTER_INTERVAL {
                self.check_counters()?;
                counters_checked_at = Instant::now();
            }
            if is_stopped {
                return Ok(());
            }
        }
    }

    fn check_counters(&mut self) -> Result<(), HostError> {
        for counter in &self.counters {
            if sum_fields(&read_text(&counter.path), &[counter.field]) != counter.initial_value {
                return Err(HostError::Exhausted(counter.resource));
            }
        }
        let previous = std::mem::replace(&mut self.tasks, TaskSample::measure()?);
        if self.tasks.fork_count.saturating_sub(previous.fork_count) >= previous.available_count {
            return Err(HostError::Exhausted(Resource::Processes));
        }
        Ok(())
    }
}

fn measure_disk_deadline(directory: &Path) -> Result<Instant, HostError> {
    let sampled_at = Instant::now();
    let free = FreeSpace::measure(directory)?;
    if free.is_exhausted() {
        return Err(HostError::Exhausted(Resource::Disk));
    }
    let milliseconds = (free.bytes.saturating_sub(MIN_FREE_BYTES) / MAX_BYTES_PER_MILLISECOND)
        .min(free.inode_count / MAX_INODES_PER_MILLISECOND);
    Ok(sampled_at + Duration::from_millis(milliseconds))
}

struct TaskSample {
    /// The processes and threads that the machine has created since it started.
    fork_count: u64,
    /// How many more this user can create before a limit of the host applies.
    available_count: u64,
}

impl TaskSample {
    fn measure() -> io::Result<Self> {
        let fork_count = sum_fields(&fs_err::read_to_string("/proc/stat")?, &["processes"]);
        let parse_count = |text: &str| text.trim().parse::<u64>().map_err(io::Error::other);
        // The fourth field is `runnable/total`.
        let load = fs_err::read_to_string("/proc/loadavg")?;
        let task_count = parse_count(load.split([' ', '/']).nth(4).unwrap_or_default())?;
        let user_limit = getrlimit(process::Resource::Nproc)
            .maximum
            .unwrap_or(u64::MAX);
        // The machine's count is an upper bound for the user's, and needs no scan.
        let mut available_count = user_limit.saturating_sub(if task_count < user_limit / 2 {
            task_count
        } else {
            count_user_tasks()?
        });
        for name in ["pid_max", "threads-max"] {
            let limit = parse_count(&fs_err::read_to_string(format!("/proc/sys/kernel/{name}"))?)?;
            available_count = available_count.min(limit.saturating_sub(task_count));
        }
        Ok(Self {
            fork_count,
            available_count,
        })
    }
}

fn count_user_tasks() -> io::Result<u64> {
    // The link count of `/proc/PID/task` is two more than the number of threads.
    Ok(std::fs::read_dir("/proc")?
        .flatten()
        .filter_map(|entry| entry.path().join("task").metadata().ok())
        .filter(|metadata| metadata.uid() == getuid().as_raw())
        .map(|metadata| metadata.nlink().saturating_sub(2))
        .sum())
}
