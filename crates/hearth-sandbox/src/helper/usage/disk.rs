//! A resumable walk that adds up the sizes in a build's writable directories.

use std::ffi::CString;
use std::os::fd::{AsFd, OwnedFd};

use hearth_io::tree::{is_directory, open_directory};
use rustix::fs::{AtFlags, CWD, Dir, fstat, statat};

use super::compute_headroom;
use crate::host::FreeSpace;
use crate::protocol::{Request, WORK_DIRECTORIES};

/// Every directory entry is charged at least this much, which also bounds the number of inodes.
const MIN_ENTRY_BYTES: u64 = 4096;
/// At a greater depth, the walk keeps only the innermost directory open.
const MAX_OPEN_DIRECTORY_COUNT: usize = 256;

#[derive(Clone, Copy, Default)]
pub(in crate::helper) struct DiskUsage {
    pub bytes: u64,
    pub entry_count: u64,
    /// The levels of directories, with the root.
    pub max_depth: usize,
    /// The part of `bytes` that is in holes and further hard links of the output.
    unallocated_bytes: u64,
}

impl DiskUsage {
    /// Returns whether the headroom remains after normalization has allocated every byte of the output.
    pub(in crate::helper) fn can_allocate_output(self) -> std::io::Result<bool> {
        let required_bytes = self
            .unallocated_bytes
            .saturating_add(compute_headroom(self.bytes));
        Ok(FreeSpace::measure("/build".as_ref())?.bytes >= required_bytes)
    }
}

pub(in crate::helper) struct DiskMeter {
    /// The output comes first.
    roots: Vec<CString>,
    /// If the output is an overlay, the directory that holds its changes. Only that root is relative.
    upper_layer: Option<OwnedFd>,
    /// The number of roots that the current scan has opened.
    opened_count: usize,
    open_directories: Vec<Dir>,
    /// The inode number and the offset of each closed ancestor of the last of `open_directories`.
    closed_directories: Vec<(u64, i64)>,
    current: DiskUsage,
    completed: DiskUsage,
}

impl DiskMeter {
    pub(in crate::helper) fn new(request: &Request, upper_layer: Option<OwnedFd>) -> Self {
        let work_paths = WORK_DIRECTORIES
            .iter()
            .map(|(_, path, _)| format!("/{path}"));
        let output_path = match upper_layer {
            Some(_) => ".".to_owned(),
            None => format!("/pkg/{}", request.name),
        };
        let paths = std::iter::once(output_path).chain(work_paths);
        Self {
            roots: paths.flat_map(CString::new).collect(),
            upper_layer,
            opened_count: 0,
            open_directories: Vec::new(),
            closed_directories: Vec::new(),
            current: DiskUsage::default(),
            completed: DiskUsage::default(),
        }
    }

    /// Reads up to `entry_budget` entries, and skips those that vanish meanwhile. Returns the larger
    /// of the current scan's total and the last complete one.
    pub(in crate::helper) fn advance_scan(&mut self, entry_budget: usize) -> DiskUsage {
        for _ in 0..entry_budget {
            if !self.open_directories.is_empty() {
                self.read_entry();
            } else if let Some(root) = self.roots.get(self.opened_count) {
                let parent = self.upper_layer.as_ref().map_or(CWD, AsFd::as_fd);
                self.open_directories
                    .extend(open_directory(parent, root).and_then(Dir::new));
                self.opened_count += 1;
            } else {
                self.completed = std::mem::take(&mut self.current);
                self.opened_count = 0;
                break;
            }
        }
        DiskUsage {
            bytes: self.completed.bytes.max(self.current.bytes),
            entry_count: self.completed.entry_count.max(self.current.entry_count),
            unallocated_bytes: self.completed.unallocated_bytes,
            max_depth: self.completed.max_depth,
        }
    }

    pub(super) fn is_between_scans(&self) -> bool {
        self.opened_count == 0
    }

    fn read_entry(&mut self) {
        let Some(directory) = self.open_directories.last_mut() else {
            return;
        };
        let (Some(Ok(entry)), Ok(parent)) = (directory.next(), directory.fd()) else {
            self.leave_directory();
            return;
        };
        let name = entry.file_name();
        if matches!(name.to_bytes(), b"." | b"..") {
            return;
        }
        let Ok(status) = statat(parent, name, AtFlags::SYMLINK_NOFOLLOW) else {
            return;
        };
        let allocated_bytes = (status.st_blocks as u64 * 512).div_ceil(status.st_nlink.max(1));
        // The output's archive holds every byte of a sparse file, and of each hard link.
        let bytes = match self.opened_count {
            1 => status.st_size as u64,
            _ => allocated_bytes,
        };
        self.current.unallocated_bytes = self
            .current
            .unallocated_bytes
            .saturating_add(bytes.saturating_sub(allocated_bytes));
        self.current.bytes = self
            .current
            .bytes
            .saturating_add(bytes.max(MIN_ENTRY_BYTES));
        self.current.entry_count += 1;
        if is_directory(&status)
            && let Ok(child) = open_directory(parent, name).and_then(Dir::new)
        {
            let inode = fstat(parent).map_or(0, |status| status.st_ino);
            if self.open_directories.len() == MAX_OPEN_DIRECTORY_COUNT {
                self.closed_directories.push((inode, entry.offset()));
                self.open_directories.pop();
            }
            self.open_directories.push(child);
            let depth = self.open_directories.len() + self.closed_directories.len();
            self.current.max_depth = self.current.max_depth.max(depth);
        }
    }

    /// If the build has moved the innermost directory, the scan skips the rest of its closed ancestors.
    fn leave_directory(&mut self) {
        let child = self.open_directories.pop();
        let position = self.closed_directories.pop();
        let parent = child.zip(position).and_then(|(child, (inode, offset))| {
            let mut parent = open_directory(child.fd().ok()?, c"..")
                .and_then(Dir::new)
                .ok()?;
            parent.seek(offset).ok()?;
            (parent.stat().ok()?.st_ino == inode).then_some(parent)
        });
        match parent {
            Some(parent) => self.open_directories.push(parent),
            None => self.closed_directories.clear(),
        }
    }
}
