//! Tells a page fault that the host's disk has failed from one that fails on any machine.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use super::stub::PAGE_BYTES;
use super::tracee::Tracee;
use crate::host::{read_text, sum_fields};
use crate::protocol::Report;

/// A line of `/proc/PID/maps`.
struct Mapping {
    addresses: Range<u64>,
    permissions: String,
    file_offset: u64,
    /// 0 for anonymous memory.
    inode: u64,
    path: String,
}

impl Mapping {
    fn parse_line(line: &str) -> Option<Self> {
        let [range, permissions, offset, _, inode, path] =
            Vec::from_iter(line.splitn(6, ' ')).try_into().ok()?;
        let (start, end) = range.split_once('-')?;
        let [start, end, offset] =
            [start, end, offset].map(|text| u64::from_str_radix(text, 16).ok());
        Some(Self {
            addresses: start?..end?,
            permissions: permissions.into(),
            file_offset: offset?,
            inode: inode.parse().ok()?,
            path: path.trim_start().into(),
        })
    }

    /// Returns `None` for a removed file of which the process has no descriptor.
    fn find_file_size(&self, tracee: Tracee) -> Option<u64> {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", tracee.0)).ok()?;
        let links = descriptors
            .flatten()
            .map(|entry| entry.path())
            .filter(|link| {
                link.read_link()
                    .is_ok_and(|target| target.as_os_str() == &*self.path)
            });
        std::iter::once(self.path.as_str().into())
            .chain(links)
            .find_map(|path| {
                path.metadata()
                    .ok()
                    .filter(|status| status.ino() == self.inode)
            })
            .map(|status| status.len())
    }

    /// Returns whether the page of `address` starts before the end of the mapped file.
    fn is_within_file(&self, tracee: Tracee, address: u64) -> bool {
        let offset = self.file_offset + (address - self.addresses.start) / PAGE_BYTES * PAGE_BYTES;
        if let Some(size) = self.find_file_size(tracee) {
            return offset < size;
        }
        // A fault beyond the end fails again, and reads nothing from the disk.
        let byte_count = count_disk_bytes();
        !tracee.read_memory(address, 1).is_empty()
            || byte_count.is_none()
            || byte_count != count_disk_bytes()
    }

    fn create_report(&self) -> Report {
        let path = self.path.escape_debug();
        Report::Disturbed(format!(
            "the disk could not read or allocate a page of {path}"
        ))
    }
}

/// Returns the bytes that this thread has requested from disks, or `None` if the kernel counts none.
fn count_disk_bytes() -> Option<u64> {
    let counters = read_text("/proc/thread-self/io");
    (!counters.is_empty()).then(|| sum_fields(&counters, &["read_bytes"]))
}

pub(super) struct Mappings {
    tracee: Tracee,
    entries: Vec<Mapping>,
}

impl Mappings {
    pub(super) fn read(tracee: Tracee) -> Self {
        let bytes = std::fs::read(format!("/proc/{}/maps", tracee.0)).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let entries = text.lines().filter_map(Mapping::parse_line).collect();
        Self { tracee, entries }
    }

    pub(super) fn is_in_initial_stack(&self, address: u64) -> bool {
        self.entries
            .iter()
            .any(|each| each.path == "[stack]" && each.addresses.contains(&address))
    }

    /// Call it after an access to `address` has failed.
    fn find_failed_page(&self, address: u64) -> Option<Report> {
        let mapping = self
            .entries
            .iter()
            .find(|each| each.addresses.contains(&address))?;
        (mapping.inode != 0 && mapping.is_within_file(self.tracee, address))
            .then(|| mapping.create_report())
    }

    /// Looks for a page of a file that is unreadable now. `address` need not be valid.
    pub(super) fn probe_buffer(&self, address: u64, length: u64) -> Option<Report> {
        let mut files = self
            .entries
            .iter()
            .filter(|each| each.inode != 0 && each.permissions.contains('r'));
        files.find_map(|Mapping { addresses, .. }| {
            let start = addresses.start.max(address / PAGE_BYTES * PAGE_BYTES);
            let end = addresses.end.min(address.saturating_add(length));
            let mut pages = (start..end).step_by(PAGE_BYTES as usize);
            self.find_failed_page(pages.find(|page| self.tracee.read_memory(*page, 1).is_empty())?)
        })
    }

    /// Call it after an access to `buffers`, each an address and a length, has failed. `permission`
    /// is the letter in `maps` that the access needs.
    pub(super) fn find_failed_buffer(
        &self,
        buffers: &[[u64; 2]],
        permission: char,
    ) -> Option<Report> {
        Some(
            self.list_files(buffers, permission)?
                .first()?
                .create_report(),
        )
    }

    pub(super) fn are_buffers_readable(&self, buffers: &[[u64; 2]]) -> bool {
        self.list_files(buffers, 'r').is_some()
    }

    /// Returns the file mappings under `buffers`, or `None` if an access fails on any machine.
    fn list_files(&self, buffers: &[[u64; 2]], permission: char) -> Option<Vec<&Mapping>> {
        let mut files = Vec::new();
        for &[mut address, length] in buffers {
            let end = address.checked_add(length)?;
            while address < end {
                let mapping = self.entries.iter().find(|each| {
                    each.addresses.contains(&address) && each.permissions.contains(permission)
                })?;
                address = end.min(mapping.addresses.end);
                if mapping.inode != 0 {
                    let is_valid = mapping.is_within_file(self.tracee, address - 1);
                    files.push(is_valid.then_some(mapping)?);
                }
            }
        }
        Some(files)
    }
}

/// Call it at a stop for SIGBUS. The build itself causes one only beyond the end of a mapped file.
pub(super) fn find_failed_page_fault(tracee: Tracee) -> Option<Report> {
    let signal = tracee
        .get_signal()
        .ok()
        .filter(|signal| signal.si_code == libc::BUS_ADRERR)?;
    // SAFETY: the union holds only integers.
    Mappings::read(tracee).find_failed_page(unsafe { signal.si_addr() } as u64)
}
