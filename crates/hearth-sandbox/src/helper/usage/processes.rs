//! What the build's processes hold. A process or a file that vanishes during a sample is skipped.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Stat, fstat, makedev, stat};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::host::{read_text, sum_fields};

/// The names that the kernel gives to mapped files outside any directory.
const MEMORY_FILE_PREFIXES: [&str; 3] = ["/memfd:", "/[aio]", "/anon_hugepage"];

#[derive(Default)]
pub(super) struct ProcessUsage {
    pub task_count: u64,
    /// Private and shared memory. A page counts once for each process that maps it.
    pub resident_bytes: (u64, u64),
    /// Open or mapped files on the build's disk that have no name.
    pub deleted_file_bytes: u64,
    /// Open or mapped files from `memfd_create`.
    pub memory_file_bytes: u64,
    /// The `/proc` directory of one running thread of each process.
    threads: Vec<PathBuf>,
}

/// The size of each file that has no name, by device and inode number.
type UnnamedFiles = BTreeMap<(u64, u64), u64>;

impl ProcessUsage {
    pub(super) fn measure() -> io::Result<Self> {
        let mut usage = Self::default();
        let disk_device = stat("/build")?.st_dev;
        let mut open_files = UnnamedFiles::new();
        let mut mapped_files = UnnamedFiles::new();
        for process_id in list_numbers(Path::new("/proc")).filter(|id| *id != 1) {
            let directory = PathBuf::from(format!("/proc/{process_id}/task"));
            let thread_ids: Vec<_> = list_numbers(&directory).collect();
            usage.task_count += thread_ids.len() as u64;
            for thread_id in thread_ids {
                let thread = directory.join(thread_id.to_string());
                let status = read_text(thread.join("status"));
                // A thread that has exited, as the main one can, shows neither memory nor files.
                if status.contains("\nRssAnon:") {
                    usage.resident_bytes.0 += sum_fields(&status, &["RssAnon", "VmSwap"]) << 10;
                    usage.resident_bytes.1 += sum_fields(&status, &["RssShmem"]) << 10;
                    add_open_files(&mut open_files, &thread, process_id, thread_id);
                    add_mapped_files(
                        &mut mapped_files,
                        &read_text(thread.join("maps")),
                        disk_device,
                    );
                    usage.threads.push(thread);
                    break;
                }
            }
        }
        // The length of a mapping is only an estimate, which the size of an open file replaces.
        mapped_files.append(&mut open_files);
        for ((device, _), bytes) in mapped_files {
            if device == disk_device {
                usage.deleted_file_bytes += bytes
            } else {
                usage.memory_file_bytes += bytes
            }
        }
        Ok(usage)
    }

    /// Like `resident_bytes`, but counts each page once. It is much slower to read.
    pub(super) fn measure_proportional_bytes(&self) -> (u64, u64) {
        let text: String = self
            .threads
            .iter()
            .map(|thread| read_text(thread.join("smaps_rollup")))
            .collect();
        (
            sum_fields(&text, &["Pss_Anon", "SwapPss"]) << 10,
            sum_fields(&text, &["Pss_Shmem"]) << 10,
        )
    }
}

fn list_numbers(directory: &Path) -> impl Iterator<Item = i32> + use<> {
    std::fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

fn add_open_files(files: &mut UnnamedFiles, thread: &Path, process_id: i32, thread_id: i32) {
    for descriptor in list_numbers(&thread.join("fdinfo")) {
        let status = match stat(thread.join(format!("fd/{descriptor}"))) {
            Err(Errno::ACCESS) => stat_duplicate(process_id, thread_id, descriptor),
            result => result,
        };
        if let Ok(status) = status
            && FileType::from_raw_mode(status.st_mode) == FileType::RegularFile
            && status.st_nlink == 0
        {
            files.insert(
                (status.st_dev, status.st_ino),
                status.st_blocks as u64 * 512,
            );
        }
    }
}

/// The `fd` directory of a non-dumpable process belongs to the host's root, but init's capabilities
/// still let it duplicate a descriptor.
fn stat_duplicate(process_id: i32, thread_id: i32, descriptor: i32) -> Result<Stat, Errno> {
    let flags = if thread_id == process_id {
        PidfdFlags::empty()
    } else {
        PidfdFlags::from_bits_retain(libc::PIDFD_THREAD)
    };
    let thread = pidfd_open(Pid::from_raw(thread_id).ok_or(Errno::SRCH)?, flags)?;
    fstat(pidfd_getfd(thread, descriptor, PidfdGetfdFlags::empty())?)
}

fn add_mapped_files(files: &mut UnnamedFiles, maps: &str, disk_device: u64) {
    for (file, end_offset) in maps
        .lines()
        .filter_map(|line| parse_unnamed_mapping(line, disk_device))
    {
        let bytes = files.entry(file).or_default();
        *bytes = end_offset.max(*bytes);
    }
}

/// Returns the device and inode of a mapped file that has no name, and where the mapping ends in it.
fn parse_unnamed_mapping(line: &str, disk_device: u64) -> Option<((u64, u64), u64)> {
    let fields: Vec<_> = line
        .strip_suffix(" (deleted)")?
        .split_whitespace()
        .collect();
    let [range, _, offset, device, inode, path, ..] = fields[..] else {
        return None;
    };
    // Anonymous and System V shared memory are measured by their resident pages.
    if path == "/dev/zero" || path.starts_with("/SYSV") {
        return None;
    }
    let parse_hex = |digits: &str| u64::from_str_radix(digits, 16).ok();
    let (start, end) = range.split_once('-')?;
    let (major, minor) = device.split_once(':')?;
    // On Btrfs, `maps` shows the device of the file system, and `stat` that of the subvolume.
    let device = if MEMORY_FILE_PREFIXES
        .iter()
        .any(|prefix| path.starts_with(prefix))
    {
        makedev(parse_hex(major)? as u32, parse_hex(minor)? as u32)
    } else {
        disk_device
    };
    let length = parse_hex(end)?.checked_sub(parse_hex(start)?)?;
    // The bound keeps the sum over all files from overflowing.
    let end_offset = parse_hex(offset)?.saturating_add(length).min(1 << 40);
    Some(((device, inode.parse().ok()?), end_offset))
}
