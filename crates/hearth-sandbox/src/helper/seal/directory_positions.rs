//! Reads sorted directories, with offsets that stay valid while entries are added and removed.
//!
//! An offset stands for the name that was returned last, and a read continues after that name. Any
//! listing taken since the reader was at offset 0 is valid for it, so readers share the latest one.

use std::collections::HashMap;
use std::io;

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;

use super::directory::{
    END_OFFSET, Entry, MAX_RETAINED_ENTRIES, OpenDirectory, list_sorted_entries,
};
use super::tracee::decode_words;
use crate::error::Context;

/// The offsets of names are from this one up to 2^31, the most that procfs accepts.
const FIRST_NAME_OFFSET: u64 = 1 << 30;
const MAX_NAME_COUNT: usize = 4 << 20;

#[derive(Default)]
pub(super) struct DirectoryListings {
    /// The directories that are partly read, by device and inode.
    listings: HashMap<(u64, u64), Vec<Entry>>,
    retained_entry_count: usize,
    names: HashMap<u64, Box<[u8]>>,
}

impl DirectoryListings {
    /// Returns the result of `getdents64`, or `None` if the kernel should report the caller's error.
    pub(super) fn read_entries(
        &mut self,
        directory: OpenDirectory,
        capacity: usize,
    ) -> io::Result<Option<Result<Vec<u8>, Errno>>> {
        let previous_name: &[u8] = match self.names.get(&directory.offset) {
            Some(name) => name,
            None if directory.offset == 0 => b"",
            None => return Ok(Some(Ok(Vec::new()))),
        };
        let listing = self.listings.remove(&directory.id);
        self.retained_entry_count -= listing.as_ref().map_or(0, Vec::len);
        let listing = listing.filter(|_| directory.offset != 0);
        let Ok(entries) = listing.map_or_else(|| list_sorted_entries(&directory.descriptor), Ok)
        else {
            return Ok(None);
        };
        let mut index = entries.partition_point(|entry| *entry.name <= *previous_name);
        let (mut records, mut offset) = (Vec::new(), directory.offset);
        while let Some(entry) = entries.get(index)
            && records.len() + entry.get_record_length() <= capacity
        {
            offset = self.assign_offset(&entry.name)?;
            entry.append_record(&mut records, offset);
            index += 1;
        }
        let is_complete = index == entries.len();
        let next_offset = if is_complete { END_OFFSET } else { offset };
        seek(&directory.descriptor, SeekFrom::Start(next_offset)).context("seek in a directory")?;
        if !is_complete {
            self.retain_listing(directory.id, entries);
        }
        Ok(Some(match records.is_empty() && !is_complete {
            true => Err(Errno::INVAL),
            false => Ok(records),
        }))
    }

    fn retain_listing(&mut self, directory_id: (u64, u64), entries: Vec<Entry>) {
        if self.retained_entry_count + entries.len() > MAX_RETAINED_ENTRIES {
            self.listings.clear();
            self.retained_entry_count = 0;
        }
        self.retained_entry_count += entries.len();
        self.listings.insert(directory_id, entries);
    }

    /// The offset is a hash, so that `telldir` does not show which job listed a name first.
    fn assign_offset(&mut self, name: &[u8]) -> io::Result<u64> {
        let mut hash = decode_words(blake3::hash(name).as_bytes())[0];
        while self.names.len() < MAX_NAME_COUNT {
            let offset = FIRST_NAME_OFFSET + hash % FIRST_NAME_OFFSET;
            if **self.names.entry(offset).or_insert_with(|| name.into()) == *name {
                return Ok(offset);
            }
            hash = hash.wrapping_add(1);
        }
        Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the build lists {MAX_NAME_COUNT} distinct file names or more"),
        ))
    }
}
