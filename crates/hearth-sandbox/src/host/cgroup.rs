//! The control groups above this process, and a group for each build where one is delegated.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use super::{read_text, sum_fields};
use crate::limits::HELPER_TASK_COUNT;
use crate::{Limits, Resource};

const MOUNT_POINT: &str = "/sys/fs/cgroup";
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(30);
const CPU_PERIOD_MICROSECONDS: u64 = 100_000;

static DELEGATED_DIRECTORY: LazyLock<Option<PathBuf>> = LazyLock::new(claim_delegated_cgroup);

/// Returns the directories of this process's group for `controller` and of its ancestors, innermost
/// first, in either version of cgroups.
pub(super) fn list_ancestors(controller: &str) -> Vec<PathBuf> {
    let Some((root, path)) = parse_membership(&read_text("/proc/self/cgroup"), controller) else {
        return Vec::new();
    };
    path.ancestors().map(|path| root.join(path)).collect()
}

/// Returns the mount point of the hierarchy that has `controller`, and the group's path in it.
fn parse_membership(text: &str, controller: &str) -> Option<(PathBuf, PathBuf)> {
    let find_hierarchy = |name: &str| {
        text.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers
                .split(',')
                .any(|other| other == name)
                .then(|| (Path::new(MOUNT_POINT).join(controllers), path.into()))
        })
    };
    find_hierarchy(controller).or_else(|| find_hierarchy(""))
}

/// Moves this process to a leaf of its group, if the group is delegated to this process alone. The
/// kernel enables controllers only below a group that has no process.
fn claim_delegated_cgroup() -> Option<PathBuf> {
    let directory = list_ancestors("memory").into_iter().next()?;
    let controllers = std::fs::read_to_string(directory.join("cgroup.controllers")).ok()?;
    let user = rustix::process::geteuid();
    let is_delegated = if user.is_root() {
        rustix::fs::getxattr(&directory, "trusted.delegate", &mut [0; 1]).is_ok()
    } else {
        directory.metadata().ok()?.uid() == user.as_raw()
    };
    let process_id = std::process::id().to_string();
    if !is_delegated || read_text(directory.join("cgroup.procs")).trim() != process_id {
        return None;
    }
    std::fs::create_dir_all(directory.join("main")).ok()?;
    std::fs::write(directory.join("main/cgroup.procs"), process_id).ok()?;
    let request: Vec<_> = controllers
        .split_whitespace()
        .filter(|name| ["cpu", "memory", "pids"].contains(name))
        .map(|name| format!("+{name}"))
        .collect();
    std::fs::write(directory.join("cgroup.subtree_control"), request.join(" ")).ok()?;
    Some(directory)
}

/// The group of one build.
pub(crate) struct BuildCgroup(PathBuf);

impl BuildCgroup {
    /// Returns `None` if no group is delegated to this process.
    pub(crate) fn create(limits: &Limits) -> io::Result<Option<Self>> {
        static NEXT_INDEX: AtomicU64 = AtomicU64::new(0);
        let Some(parent) = &*DELEGATED_DIRECTORY else {
            return Ok(None);
        };
        let index = NEXT_INDEX.fetch_add(1, Ordering::Relaxed);
        let cgroup = Self(parent.join(format!("build-{index}")));
        fs_err::create_dir_all(&cgroup.0)?;
        // The kernel rejects a `pids.max` above the largest process id.
        let task_count = limits
            .process_count
            .saturating_add(HELPER_TASK_COUNT)
            .min(1 << 22);
        let cpu_quota = limits.cpu_count.map_or("max".into(), |count| {
            (u64::from(count.get()) * CPU_PERIOD_MICROSECONDS).to_string()
        });
        for (name, value) in [
            ("memory.max", limits.memory_bytes.to_string()),
            ("memory.oom.group", "1".into()),
            ("pids.max", task_count.to_string()),
            ("cpu.max", format!("{cpu_quota} {CPU_PERIOD_MICROSECONDS}")),
        ] {
            if cgroup.0.join(name).exists() {
                fs_err::write(cgroup.0.join(name), value)?;
            }
        }
        Ok(Some(cgroup))
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.0
    }

    /// Returns a resource of which this group's own limit has refused the build more.
    pub(crate) fn find_exceeded_limit(&self) -> Option<Resource> {
        let has_event = |file, event| sum_fields(&read_text(self.0.join(file)), &[event]) > 0;
        [
            (Resource::Memory, "memory.events", "oom"),
            (Resource::Processes, "pids.events", "max"),
        ]
        .into_iter()
        .find_map(|(resource, file, event)| has_event(file, event).then_some(resource))
    }
}

impl Drop for BuildCgroup {
    fn drop(&mut self) {
        // An OOM kill ends the monitor together with the build, whose processes may still be exiting.
        let deadline = Instant::now() + REMOVAL_TIMEOUT;
        while std::fs::remove_dir(&self.0)
            .is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy)
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controller_is_found_in_either_version() {
        let text = "4:cpu,memory:/a:b/c\n0::/system.slice/hearth\n";
        let find_directory = |controller| {
            let (root, path) = parse_membership(text, controller).unwrap();
            root.join(path)
        };
        let root = Path::new(MOUNT_POINT);
        assert_eq!(find_directory("memory"), root.join("cpu,memory/a:b/c"));
        assert_eq!(find_directory("pids"), root.join("system.slice/hearth"));
    }
}
