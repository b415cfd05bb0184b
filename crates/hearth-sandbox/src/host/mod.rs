//! The machine's resources: how much is available, and whether the build was ever refused any.

mod cgroup;
mod memory;
mod watch;

pub(crate) use cgroup::BuildCgroup;
pub(crate) use memory::HostMemory;
pub(crate) use watch::HostWatch;

/// An upper estimate of how fast builds consume disk space or memory. It sets the sampling rates.
pub(crate) const MAX_BYTES_PER_MILLISECOND: u64 = 4 << 20;
/// A file system can refuse a write while it still reports a little free space.
const MIN_FREE_BYTES: u64 = 1 << 20;

/// Adds up the numbers on the `name: number` or `name number` lines whose name is in `fields`.
pub(crate) fn sum_fields(text: &str, fields: &[&str]) -> u64 {
    let parse_line = |line: &str| {
        let mut words = line.split_whitespace();
        let name = words.next()?.trim_end_matches(':');
        fields
            .contains(&name)
            .then(|| words.next()?.parse::<u64>().ok())?
    };
    text.lines().filter_map(parse_line).sum()
}

/// Returns the content of a kernel file, or an empty string if it is absent.
pub(crate) fn read_text(path: impl AsRef<std::path::Path>) -> String {
    String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned()
}

/// Returns the current content of an open kernel file.
pub(crate) fn reread_text(mut file: &std::fs::File) -> std::io::Result<String> {
    std::io::Seek::rewind(&mut file)?;
    std::io::read_to_string(file)
}

/// Returns what all builds together could use, with their files in `directory`.
pub fn measure_machine(directory: &std::path::Path) -> std::io::Result<hearth_core::Resources> {
    let status = rustix::fs::statvfs(directory)?;
    Ok(hearth_core::Resources {
        memory_bytes: HostMemory::open()?.get_limit_bytes(),
        disk_bytes: status.f_blocks.saturating_mul(status.f_frsize),
        cpu_count: std::thread::available_parallelism()?.get() as u32,
    })
}

/// What an unprivileged user can still allocate on a file system.
#[derive(Clone, Copy)]
pub(crate) struct FreeSpace {
    pub bytes: u64,
    pub inode_count: u64,
}

impl FreeSpace {
    pub(crate) fn is_exhausted(self) -> bool {
        self.bytes < MIN_FREE_BYTES || self.inode_count == 0
    }

    pub(crate) fn measure(path: &std::path::Path) -> std::io::Result<Self> {
        let status = rustix::fs::statvfs(path)?;
        Ok(Self {
            bytes: status.f_bavail.saturating_mul(status.f_frsize),
            // A file system that allocates inodes on demand reports none.
            inode_count: match status.f_files {
                0 => u64::MAX,
                _ => status.f_favail,
            },
        })
    }
}
