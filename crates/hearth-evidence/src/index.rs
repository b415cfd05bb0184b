//! A multimap from 64-bit keys to locations, as a log-structured merge tree of immutable files.
//!
//! A run is a directory of `bucket count + 1` little-endian 32-bit entry offsets, then its 16-byte
//! entries in order, then a CRC-32 of each bucket. A key's top bits select its bucket, so a lookup is one
//! range read per run. No proof shows that a key is absent, so only the checksums reveal a lost entry.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;

use crate::ReadError;
use crate::layout::{FileName, Location};

/// The newest entries stay in the head until there are this many.
const MAX_TAIL_LENGTH: usize = 2048;
/// The most entries that wait in memory while a follower catches up.
const MAX_BUFFERED_LENGTH: usize = 1 << 20;
/// Runs are not merged beyond this length (64 MiB), which bounds a merge's time and memory.
const MAX_RUN_LENGTH: usize = 1 << 22;
const MIN_MEAN_BUCKET_LENGTH: u32 = 16;
/// A run of up to this length (4 MiB) is read whole if one bucket in [`PREFETCH_FACTOR`] is needed.
const MAX_PREFETCH_LENGTH: u32 = 1 << 18;
const PREFETCH_FACTOR: usize = 64;
const ENTRY_BYTES: usize = 16;
/// An estimate of the memory that a cached bucket takes besides its entries.
const BUCKET_OVERHEAD_BYTES: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    pub(crate) key: u64,
    pub(crate) location: Location,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexManifest {
    /// Oldest first.
    pub(crate) runs: Vec<Run>,
    /// Sorted in a published head.
    pub(crate) tail: Vec<IndexEntry>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    id: u128,
    entry_count: u32,
    /// False in a directory that 4ae497b or an earlier version wrote.
    #[borsh(skip)]
    pub(crate) has_checksums: bool,
}

/// The locations under `key` in the sorted `entries`.
pub(crate) fn find_locations(entries: &[IndexEntry], key: u64) -> impl Iterator<Item = Location> {
    let start = entries.partition_point(|entry| entry.key < key);
    entries[start..]
        .iter()
        .take_while(move |entry| entry.key == key)
        .map(|entry| entry.location)
}

fn parse_entries(bytes: &[u8]) -> impl Iterator<Item = IndexEntry> {
    bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|chunk| {
        let value = u128::from_le_bytes(*chunk);
        IndexEntry {
            key: value as u64,
            location: Location((value >> 64) as u64),
        }
    })
}

fn parse_words(bytes: &[u8]) -> Vec<u32> {
    bytes
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(u32::from_le_bytes)
        .collect()
}

/// The initial value is not 0, so a zeroed checksum does not match an empty bucket.
fn compute_bucket_checksum(bucket: usize, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(bucket as u32 + 1);
    hasher.update(bytes);
    hasher.finalize()
}

fn compute_run_id(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

impl Run {
    pub(crate) fn get_file(&self) -> FileName {
        FileName::Run(self.id)
    }

    fn get_bucket_bits(&self) -> u32 {
        (self.entry_count / MIN_MEAN_BUCKET_LENGTH).max(1).ilog2()
    }

    fn find_bucket(&self, key: u64) -> usize {
        key.unbounded_shr(u64::BITS - self.get_bucket_bits()) as usize
    }

    pub(crate) fn get_directory_range(&self) -> Range<u64> {
        0..4 * ((1 << self.get_bucket_bits()) + 1)
    }

    fn get_entry_range(&self) -> Range<u64> {
        let start = self.get_directory_range().end;
        start..start + ENTRY_BYTES as u64 * u64::from(self.entry_count)
    }

    /// The end of the file. It is empty if the run has no checksums.
    pub(crate) fn get_checksum_range(&self) -> Range<u64> {
        let start = self.get_entry_range().end;
        start..start + ((4 * u64::from(self.has_checksums)) << self.get_bucket_bits())
    }

    fn write(directory: &Path, entries: &[IndexEntry]) -> std::io::Result<Self> {
        let mut run = Self {
            id: 0,
            entry_count: entries.len() as u32,
            has_checksums: true,
        };
        let mut bytes = Vec::with_capacity(run.get_checksum_range().end as usize);
        bytes.resize(run.get_directory_range().end as usize, 0);
        let mut written_count = 0;
        let mut checksums = Vec::new();
        for bucket in 0..1 << run.get_bucket_bits() {
            let offset = bytes.len();
            let remaining = entries[written_count..].iter();
            for entry in remaining.take_while(|entry| run.find_bucket(entry.key) == bucket) {
                bytes.extend_from_slice(&entry.key.to_le_bytes());
                bytes.extend_from_slice(&entry.location.0.to_le_bytes());
                written_count += 1;
            }
            checksums.extend(compute_bucket_checksum(bucket, &bytes[offset..]).to_le_bytes());
            bytes.as_chunks_mut().0[bucket + 1] = (written_count as u32).to_le_bytes();
        }
        bytes.extend(checksums);
        run.id = compute_run_id(&bytes);
        hearth_io::fs::write_atomic(&directory.join(run.get_file().to_string()), &bytes)?;
        Ok(run)
    }

    /// Reads the whole run from a local directory and checks its hash.
    pub(crate) fn read_entries(&self, directory: &Path) -> Result<Vec<IndexEntry>, ReadError> {
        let range = self.get_entry_range();
        let size = self.get_checksum_range().end;
        let bytes =
            hearth_io::fs::read_limited(&directory.join(self.get_file().to_string()), size)?;
        if bytes.len() as u64 != size || compute_run_id(&bytes) != self.id {
            return Err(ReadError::corrupt(format!(
                "{} does not match its name",
                self.get_file()
            )));
        }
        Ok(parse_entries(&bytes[range.start as usize..range.end as usize]).collect())
    }
}

impl IndexManifest {
    pub(crate) fn count_entries(&self) -> u64 {
        self.runs
            .iter()
            .map(|run| u64::from(run.entry_count))
            .sum::<u64>()
            + self.tail.len() as u64
    }

    /// Writes the tail as a run if it is too long to keep in memory. Returns the replaced runs.
    pub(crate) fn limit_buffer(&mut self, directory: &Path) -> Result<Vec<Run>, ReadError> {
        if self.tail.len() < MAX_BUFFERED_LENGTH {
            return Ok(Vec::new());
        }
        self.flush_tail(directory)
    }

    /// Makes the manifest fit for a head. Returns the replaced runs.
    pub(crate) fn prepare_head(&mut self, directory: &Path) -> Result<Vec<Run>, ReadError> {
        let mut replaced_runs = Vec::new();
        for run in self.runs.iter_mut().filter(|run| !run.has_checksums) {
            let rewritten = Run::write(directory, &run.read_entries(directory)?)?;
            replaced_runs.push(std::mem::replace(run, rewritten));
        }
        if self.tail.len() < MAX_TAIL_LENGTH {
            self.tail.sort();
        } else {
            replaced_runs.extend(self.flush_tail(directory)?);
        }
        Ok(replaced_runs)
    }

    /// Merges the tail with each newest run that is less than twice as long, so lengths fall
    /// geometrically and an entry is rewritten at most about 11 times.
    fn flush_tail(&mut self, directory: &Path) -> Result<Vec<Run>, ReadError> {
        let mut entries = std::mem::take(&mut self.tail);
        entries.sort_unstable();
        let mut replaced_runs = Vec::new();
        while let Some(run) = self.runs.pop_if(|run| {
            let length = run.entry_count as usize;
            length < 2 * entries.len() && length + entries.len() <= MAX_RUN_LENGTH
        }) {
            entries.extend(run.read_entries(directory)?);
            // The stable sort merges two sorted sequences in linear time.
            entries.sort();
            replaced_runs.push(run);
        }
        self.runs.push(Run::write(directory, &entries)?);
        Ok(replaced_runs)
    }
}

/// The directory of a run, and the buckets that have been read so far.
#[derive(Debug)]
pub(crate) struct OpenRun {
    run: Run,
    bucket_starts: Vec<u32>,
    checksums: Vec<u32>,
    buckets: RwLock<HashMap<usize, Box<[IndexEntry]>>>,
    bucket_bytes: AtomicUsize,
}

impl OpenRun {
    /// The slices hold the bytes of [`Run::get_directory_range`] and [`Run::get_checksum_range`].
    pub(crate) fn new(run: Run, directory: &[u8], checksums: &[u8]) -> Result<Self, ReadError> {
        let bucket_starts = parse_words(directory);
        let is_valid = run.entry_count as usize <= MAX_RUN_LENGTH
            && bucket_starts.is_sorted()
            && bucket_starts.last() == Some(&run.entry_count);
        if !is_valid {
            return Err(ReadError::corrupt(format!(
                "{} has an invalid directory",
                run.get_file()
            )));
        }
        Ok(Self {
            run,
            bucket_starts,
            checksums: parse_words(checksums),
            buckets: RwLock::default(),
            bucket_bytes: AtomicUsize::new(0),
        })
    }

    pub(crate) fn get_bucket_bytes(&self) -> usize {
        self.bucket_bytes.load(Relaxed)
    }

    /// The buckets to read before `keys` can be looked up. If they are many, all unread buckets
    /// are listed, because they coalesce into few reads and save later round trips.
    pub(crate) fn list_missing_buckets(&self, keys: &[u64]) -> Vec<usize> {
        let (buckets, bucket_count) = (self.buckets.read(), self.bucket_starts.len() - 1);
        let is_missing = |bucket: &usize| !buckets.contains_key(bucket);
        let mut missing: Vec<_> = keys
            .iter()
            .map(|&key| self.run.find_bucket(key))
            .filter(is_missing)
            .collect();
        missing.sort_unstable();
        missing.dedup();
        if self.run.entry_count <= MAX_PREFETCH_LENGTH
            && missing.len() * PREFETCH_FACTOR >= bucket_count
        {
            return (0..bucket_count).filter(is_missing).collect();
        }
        missing
    }

    pub(crate) fn locate_bucket(&self, bucket: usize) -> (FileName, Range<u64>) {
        let get_offset = |bucket: usize| {
            self.run.get_directory_range().end
                + ENTRY_BYTES as u64 * u64::from(self.bucket_starts[bucket])
        };
        (
            self.run.get_file(),
            get_offset(bucket)..get_offset(bucket + 1),
        )
    }

    pub(crate) fn insert_bucket(&self, bucket: usize, bytes: &[u8]) -> Result<(), ReadError> {
        if self
            .checksums
            .get(bucket)
            .is_some_and(|&expected| expected != compute_bucket_checksum(bucket, bytes))
        {
            return Err(ReadError::corrupt(format!(
                "bucket {bucket} of {} does not match its checksum",
                self.run.get_file()
            )));
        }
        self.buckets.write().entry(bucket).or_insert_with(|| {
            self.bucket_bytes
                .fetch_add(bytes.len() + BUCKET_OVERHEAD_BYTES, Relaxed);
            parse_entries(bytes).collect()
        });
        Ok(())
    }

    /// Appends the locations under `key`, whose bucket must have been inserted.
    pub(crate) fn append_locations(&self, key: u64, locations: &mut Vec<Location>) {
        if let Some(entries) = self.buckets.read().get(&self.run.find_bucket(key)) {
            locations.extend(find_locations(entries, key));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_without_checksums_is_rewritten_for_the_next_head() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |run: Run| directory.path().join(run.get_file().to_string());
        let entries = Vec::from_iter((0..256).map(|index| IndexEntry {
            key: index << 56,
            location: Location(index),
        }));
        let run = Run::write(directory.path(), &entries).unwrap();
        let bytes = &fs_err::read(get_path(run)).unwrap()[..4 * 17 + 256 * ENTRY_BYTES];
        let old_run = Run {
            id: compute_run_id(bytes),
            has_checksums: false,
            ..run
        };
        fs_err::write(get_path(old_run), bytes).unwrap();
        let mut manifest = IndexManifest {
            runs: vec![old_run],
            tail: Vec::new(),
        };
        assert_eq!(manifest.prepare_head(directory.path()).unwrap(), [old_run]);
        assert_eq!(manifest.runs, [run]);
    }
}
