//! The operator's limits on one build. They are not part of the action, so exceeding one is a
//! host error.

use std::fmt;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The maximum directory nesting in a build's writable trees when it ends. Tests of long paths nest about
/// `PATH_MAX / 3` directories.
pub(crate) const MAX_DIRECTORY_DEPTH: usize = 2560;
/// The monitor and the two threads of init, which the kernel counts with the build's tasks.
pub(crate) const HELPER_TASK_COUNT: u64 = 3;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Elapsed real time.
    pub timeout_seconds: u64,
    /// Anonymous, shared and swapped memory of all processes together, and memory files.
    #[serde(deserialize_with = "hearth_io::deserialize_size")]
    pub memory_bytes: u64,
    /// Processes and threads that exist at one time.
    pub process_count: u64,
    /// The processors that the build may keep busy. `None` allows all.
    pub cpu_count: Option<NonZeroU32>,
    /// Space in the output and the other writable directories, including deleted open files.
    #[serde(deserialize_with = "hearth_io::deserialize_size")]
    pub disk_bytes: u64,
    /// The length of the log's tail that is kept. A longer log does not end the build.
    #[serde(deserialize_with = "hearth_io::deserialize_size")]
    pub log_bytes: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            timeout_seconds: 12 * 3600,
            memory_bytes: 16 << 30,
            process_count: 2048,
            cpu_count: None,
            disk_bytes: 64 << 30,
            log_bytes: 1 << 20,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Resource {
    Time,
    Memory,
    Processes,
    Disk,
}

impl Limits {
    pub(crate) fn get_limit(&self, resource: Resource) -> u64 {
        match resource {
            Resource::Time => self.timeout_seconds,
            Resource::Memory => self.memory_bytes,
            Resource::Processes => self.process_count,
            Resource::Disk => self.disk_bytes,
        }
    }
}

impl Resource {
    pub(crate) fn get_description(self) -> &'static str {
        match self {
            Self::Time => "time",
            Self::Memory => "memory",
            Self::Processes => "processes",
            Self::Disk => "disk space",
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Time => "timeout_seconds",
            Self::Memory => "memory_bytes",
            Self::Processes => "process_count",
            Self::Disk => "disk_bytes",
        })
    }
}
