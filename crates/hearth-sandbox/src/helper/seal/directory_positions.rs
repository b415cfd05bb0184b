//! Reads sorted directories, with offsets that stay valid while entries are added and removed.
//!
//! The offset in a record stands for its name, and a read from there continues after that name in a new
//! listing. A read that ends within a directory leaves the open file at a cursor: an offset of its own,
//! which stands for the last name and also identifies the listing of that reader.

use std::collections::{BTreeMap, HashMap};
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
const FIRST_CURSOR: u64 = END_OFFSET + 1;
const MAX_CURSOR_COUNT: usize = 16 << 20;

struct Listing {
    /// The device and the inode.
    directory_id: (u64, u64),
    entries: Vec<Entry>,
}

#[derive(Default)]
pub(super) struct DirectoryListings {
    /// The partly read listings by cursor, so the least recently read is first.
    listings: BTreeMap<u64, Listing>,
    retained_entry_count: usize,
    names: HashMap<u64, Box<[u8]>>,
    /// For each cursor, the offset of the name that it follows, or 0.
    cursor_offsets: Vec<u32>,
}

impl DirectoryListings {
    /// Returns the result of `getdents64`, or `None` if the kernel should report the caller's error.
    pub(super) fn read_entries(
        &mut self,
        directory: OpenDirectory,
        capacity: usize,
    ) -> io::Result<Option<Result<Vec<u8>, Errno>>> {
        let mut offset = directory
            .offset
            .checked_sub(FIRST_CURSOR)
            .and_then(|index| self.cursor_offsets.get(index as usize))
            .map_or(directory.offset, |offset| u64::from(*offset));
        let previous_name: &[u8] = match self.names.get(&offset) {
            Some(name) => name,
            None if offset == 0 => b"",
            None => return Ok(Some(Ok(Vec::new()))),
        };
        let listing = self.listings.remove(&directory.offset).and_then(|listing| {
            self.retained_entry_count -= listing.entries.len();
            (listing.directory_id == directory.id).then_some(listing.entries)
        });
        let list_entries = || list_sorted_entries(&directory.descriptor);
        let Some(entries) = listing.map_or_else(list_entries, |entries| Ok(Some(entries)))? else {
            return Ok(None);
        };
        let mut index = entries.partition_point(|entry| *entry.name <= *previous_name);
        let mut records = Vec::new();
        while let Some(entry) = entries.get(index)
            && records.len() + entry.get_record_length() <= capacity
        {
            offset = self.assign_offset(&entry.name)?;
            entry.append_record(&mut records, offset);
            index += 1;
        }
        let is_complete = index == entries.len();
        let next_offset = if is_complete {
            END_OFFSET
        } else {
            self.retain_listing(
                Listing {
                    directory_id: directory.id,
                    entries,
                },
                offset,
            )?
        };
        seek(&directory.descriptor, SeekFrom::Start(next_offset)).context("seek in a directory")?;
        Ok(Some(if records.is_empty() && !is_complete {
            Err(Errno::INVAL)
        } else {
            Ok(records)
        }))
    }

    /// Returns the cursor at which `listing` continues after the name at `name_offset`.
    fn retain_listing(&mut self, listing: Listing, name_offset: u64) -> io::Result<u64> {
        if self.cursor_offsets.len() == MAX_CURSOR_COUNT {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("more than {MAX_CURSOR_COUNT} calls of getdents64 end within a directory"),
            ));
        }
        self.retained_entry_count += listing.entries.len();
        while self.retained_entry_count > MAX_RETAINED_ENTRIES
            && let Some((_, evicted)) = self.listings.pop_first()
        {
            self.retained_entry_count -= evicted.entries.len();
        }
        let cursor = FIRST_CURSOR + self.cursor_offsets.len() as u64;
        self.cursor_offsets.push(name_offset as u32);
        self.listings.insert(cursor, listing);
        Ok(cursor)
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
