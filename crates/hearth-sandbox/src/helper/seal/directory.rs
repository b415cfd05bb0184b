//! Returns directory entries in name order, whatever the host's file system.
//!
//! [`super::directory_positions`] has the offsets of version 3, and this module those of version 2.
//! The first read of a directory takes a sorted snapshot. The supervisor shares the build's open file
//! and keeps its cursor in that file's offset, so `dup`, `fork`, `rewinddir` and `close` need no
//! tracking. An offset is `snapshot id << INDEX_BITS | entry index`.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use rustix::fs::{RawDir, SeekFrom, seek};
use rustix::io::Errno;

use super::disk_errors::DISK_ERRORS;
use super::tracee::Tracee;
use crate::error::Context;

const INDEX_BITS: u32 = 22;
/// Offsets stay below 2^31, the most that procfs accepts.
const MAX_SNAPSHOT_ID: u64 = (1 << (31 - INDEX_BITS)) - 1;
/// The offset after the last entry. No snapshot has id 0.
pub(super) const END_OFFSET: u64 = (1 << INDEX_BITS) - 1;
/// Bounds the memory of snapshots that their readers abandoned. An evicted one is taken again.
pub(super) const MAX_RETAINED_ENTRIES: usize = 4 << 20;
/// The offsets of `d_reclen` and `d_name` in `struct linux_dirent64`.
const LENGTH_OFFSET: usize = 16;
const NAME_OFFSET: usize = 19;

pub(super) struct Entry {
    pub name: Vec<u8>,
    inode: u64,
    entry_type: u8,
}

impl Entry {
    pub(super) fn get_record_length(&self) -> usize {
        (NAME_OFFSET + self.name.len() + 1).next_multiple_of(8)
    }

    /// Appends a `struct linux_dirent64`.
    pub(super) fn append_record(&self, records: &mut Vec<u8>, next_offset: u64) {
        let end = records.len() + self.get_record_length();
        records.extend(self.inode.to_le_bytes());
        records.extend(next_offset.to_le_bytes());
        records.extend((self.get_record_length() as u16).to_le_bytes());
        records.push(self.entry_type);
        records.extend(&self.name);
        records.resize(end, 0);
    }
}

/// Turns each `struct linux_dirent64` into a `struct linux_dirent`. That has the same length, but its
/// type is the last byte instead of the one before the name.
pub(super) fn convert_to_getdents_records(mut records: &mut [u8]) {
    while let Some(&[low, high]) = records.get(LENGTH_OFFSET..LENGTH_OFFSET + 2) {
        let (record, rest) = records.split_at_mut(u16::from_le_bytes([low, high]).into());
        record[NAME_OFFSET - 1..].rotate_left(1);
        records = rest;
    }
}

/// An open file that the supervisor shares with the build.
pub(super) struct OpenDirectory {
    pub descriptor: OwnedFd,
    /// The device and the inode.
    pub id: (u64, u64),
    pub offset: u64,
}

impl OpenDirectory {
    /// Returns `None` if the kernel should report the caller's error.
    pub(super) fn duplicate(
        tracee: Tracee,
        process_id: i32,
        descriptor: i32,
    ) -> io::Result<Option<Self>> {
        let directory = match tracee.duplicate_descriptor(process_id, descriptor) {
            Err(Errno::BADF) => return Ok(None),
            result => result.context("pidfd_getfd")?,
        };
        let status = rustix::fs::fstat(&directory)?;
        if !hearth_io::tree::is_directory(&status) {
            return Ok(None);
        }
        let Ok(offset) = rustix::fs::tell(&directory) else {
            return Ok(None);
        };
        Ok(Some(Self {
            descriptor: directory,
            id: (status.st_dev, status.st_ino),
            offset,
        }))
    }
}

struct Snapshot {
    /// The device and the inode. An evicted snapshot's id may since have gone to another directory.
    directory_id: (u64, u64),
    entries: Vec<Entry>,
}

#[derive(Default)]
pub(super) struct DirectorySnapshots {
    snapshots: BTreeMap<u64, Snapshot>,
    /// Ids, least recently read first.
    retention_order: VecDeque<u64>,
    retained_entry_count: usize,
}

impl DirectorySnapshots {
    /// Returns the result of `getdents64`, or `None` if the kernel should report the caller's error.
    pub(super) fn read_entries(
        &mut self,
        directory: OpenDirectory,
        capacity: usize,
    ) -> io::Result<Option<Vec<u8>>> {
        let OpenDirectory {
            descriptor: directory,
            id: directory_id,
            offset,
        } = directory;
        if offset == END_OFFSET {
            return Ok(Some(Vec::new()));
        }
        let id = offset >> INDEX_BITS;
        let mut index = (offset & END_OFFSET) as usize;
        let entries = match self.take_entries(id, directory_id) {
            Some(entries) => entries,
            None => match list_sorted_entries(&directory)? {
                Some(entries) => entries,
                None => return Ok(None),
            },
        };
        if entries.len() as u64 >= END_OFFSET {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("a directory has {END_OFFSET} entries or more"),
            ));
        }
        let mut records = Vec::new();
        while let Some(entry) = entries.get(index) {
            if records.len() + entry.get_record_length() > capacity {
                break;
            }
            index += 1;
            // With id 0, `seekdir` takes a new snapshot, and `telldir` reveals no scheduling.
            entry.append_record(&mut records, index as u64);
        }
        let next_offset = if index >= entries.len() {
            END_OFFSET
        } else {
            self.retain_snapshot(Snapshot {
                directory_id,
                entries,
            }) << INDEX_BITS
                | index as u64
        };
        seek(&directory, SeekFrom::Start(next_offset)).context("seek in a directory")?;
        Ok(Some(records))
    }

    fn take_entries(&mut self, id: u64, directory_id: (u64, u64)) -> Option<Vec<Entry>> {
        self.snapshots
            .get(&id)
            .filter(|snapshot| snapshot.directory_id == directory_id)?;
        let entries = self.snapshots.remove(&id)?.entries;
        self.retained_entry_count -= entries.len();
        Some(entries)
    }

    /// Returns the id under which `snapshot` is kept.
    fn retain_snapshot(&mut self, snapshot: Snapshot) -> u64 {
        self.retained_entry_count += snapshot.entries.len();
        while (self.retained_entry_count > MAX_RETAINED_ENTRIES
            || self.snapshots.len() as u64 == MAX_SNAPSHOT_ID)
            && let Some(id) = self.retention_order.pop_front()
        {
            let evicted = self.snapshots.remove(&id);
            self.retained_entry_count -= evicted.map_or(0, |evicted| evicted.entries.len());
        }
        let id = (1..MAX_SNAPSHOT_ID)
            .find(|id| !self.snapshots.contains_key(id))
            .unwrap_or(MAX_SNAPSHOT_ID);
        self.snapshots.insert(id, snapshot);
        self.retention_order.retain(|retained| *retained != id);
        self.retention_order.push_back(id);
        id
    }
}

/// Returns `None` if the kernel should report the caller's error.
pub(super) fn list_sorted_entries(directory: &OwnedFd) -> io::Result<Option<Vec<Entry>>> {
    match read_sorted_entries(directory) {
        Err(error) if DISK_ERRORS.contains(&error.raw_os_error()) => {
            Err(error).context("list a directory")
        }
        result => Ok(result.ok()),
    }
}

fn read_sorted_entries(directory: &OwnedFd) -> Result<Vec<Entry>, Errno> {
    seek(directory, SeekFrom::Start(0))?;
    let mut buffer = [MaybeUninit::uninit(); 32 << 10];
    let mut reader = RawDir::new(directory, &mut buffer);
    let mut entries = Vec::new();
    while let Some(entry) = reader.next().transpose()? {
        let entry_type = match entry.file_type() {
            rustix::fs::FileType::Unknown => libc::DT_UNKNOWN,
            file_type => (file_type.as_raw_mode() >> 12) as u8,
        };
        entries.push(Entry {
            name: entry.file_name().to_bytes().to_vec(),
            inode: entry.ino(),
            entry_type,
        });
    }
    entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    Ok(entries)
}
