//! The memory that the machine and the control groups above this process can still supply.

use std::fs::File;
use std::io;

use super::cgroup::list_ancestors;
use super::{read_text, reread_text, sum_fields};

/// The limit file, the usage file and the page cache's fields in `memory.stat`, by cgroup version.
const INTERFACES: [(&str, &str, &[&str]); 2] = [
    (
        "memory.max",
        "memory.current",
        &["active_file", "inactive_file", "slab_reclaimable"],
    ),
    (
        "memory.limit_in_bytes",
        "memory.usage_in_bytes",
        &["total_active_file", "total_inactive_file"],
    ),
];

/// It holds its files open, so it still works after the root is switched.
pub(crate) struct HostMemory {
    meminfo: File,
    cgroups: Vec<LimitedCgroup>,
    /// Physical memory and swap space.
    pub total_bytes: u64,
}

struct LimitedCgroup {
    limit_bytes: u64,
    usage: File,
    statistics: File,
    reclaimable_fields: &'static [&'static str],
}

impl HostMemory {
    pub(crate) fn open() -> io::Result<Self> {
        let meminfo = fs_err::File::open("/proc/meminfo")?.into_file();
        let total_bytes = sum_fields(&reread_text(&meminfo)?, &["MemTotal", "SwapTotal"]) << 10;
        let mut cgroups = Vec::new();
        for directory in list_ancestors("memory") {
            for (limit_file, usage_file, reclaimable_fields) in INTERFACES {
                if let Ok(limit_bytes) = read_text(directory.join(limit_file)).trim().parse()
                    && limit_bytes < total_bytes
                {
                    cgroups.push(LimitedCgroup {
                        limit_bytes,
                        usage: File::open(directory.join(usage_file))?,
                        statistics: File::open(directory.join("memory.stat"))?,
                        reclaimable_fields,
                    });
                }
            }
        }
        Ok(Self {
            meminfo,
            cgroups,
            total_bytes,
        })
    }

    pub(super) fn get_limit_bytes(&self) -> u64 {
        self.cgroups
            .iter()
            .map(|cgroup| cgroup.limit_bytes)
            .fold(self.total_bytes, u64::min)
    }

    pub(crate) fn measure_available_bytes(&self) -> io::Result<u64> {
        let meminfo = reread_text(&self.meminfo)?;
        let mut available_bytes = sum_fields(&meminfo, &["MemAvailable", "SwapFree"]) << 10;
        for cgroup in &self.cgroups {
            let usage = reread_text(&cgroup.usage)?;
            let used_bytes: u64 = usage.trim().parse().map_err(io::Error::other)?;
            let reclaimable_bytes =
                sum_fields(&reread_text(&cgroup.statistics)?, cgroup.reclaimable_fields);
            available_bytes = available_bytes
                .min((cgroup.limit_bytes + reclaimable_bytes).saturating_sub(used_bytes));
        }
        Ok(available_bytes)
    }
}
