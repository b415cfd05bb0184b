//! The append-only segment files of the log, each named by the index of its first entry.
//!
//! A segment is synced before the next one is created, so only the last can have a torn tail. Once its
//! entries are committed, a full segment is replaced by an [archive](crate::archive).

use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_io::fs::{create_directory, ignore_not_found, sync_directory, write_durable};
use parking_lot::Mutex;

use crate::archive::{Summary, get_archive_path, write_archive};
use crate::durable_count::DurableCountFile;
use crate::frame::{self, FrameReader, SEGMENT_HEADER_BYTES};
use crate::scan::{Scan, list_segments};
use crate::types::Entry;

pub(crate) const SEGMENT_EXTENSION: &str = "segment";
/// The sparse index holds one frame for this many bytes: 4 KiB of memory for a full segment.
const INDEX_INTERVAL_BYTES: u64 = 256 << 10;
/// A segment that has reached this size gets no further batch.
pub const SEGMENT_BYTES: u64 = 64 << 20;
/// Holds the segments from the first damaged one on, until a recovery has replaced them.
const QUARANTINE_DIRECTORY: &str = "damaged";

pub(crate) fn create_abandoned_path(directory: &Path) -> PathBuf {
    directory.join(format!("abandoned-{:016x}", rand::random::<u64>()))
}

/// Removes the damaged segments, or keeps them if they may be the last copy of their entries.
pub(crate) fn clear_quarantine(directory: &Path, should_keep: bool) -> io::Result<()> {
    let quarantine = directory.join(QUARANTINE_DIRECTORY);
    if should_keep {
        ignore_not_found(fs_err::rename(quarantine, create_abandoned_path(directory)))?;
        return sync_directory(directory);
    }
    hearth_io::remove_tree(&quarantine)
}

/// Copies the segments that hold the entries from `start` on to a subdirectory.
pub(crate) fn save_abandoned_tail(directory: &Path, start: u64) -> io::Result<()> {
    let segments = list_segments(directory)?;
    let archive = create_abandoned_path(directory);
    let preceding_count = segments.partition_point(|(first_index, _)| *first_index <= start);
    tracing::warn!(start, archive = %archive.display(), "archiving entries that the group has abandoned");
    segments[preceding_count.saturating_sub(1)..]
        .iter()
        .try_for_each(|(_, path)| {
            write_durable(
                &archive.join(path.file_name().unwrap_or_default()),
                &fs_err::read(path)?,
            )
        })
        .inspect_err(|_| drop(hearth_io::remove_tree(&archive)))
}

/// Where the frame of entry `index` starts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameStart {
    pub index: u64,
    pub offset: u64,
}

#[derive(Clone)]
pub(crate) struct Segment {
    path: PathBuf,
    first_index: u64,
    pub salt: u32,
    /// It begins with the first frame. That of an archive is empty.
    sparse_index: Vec<FrameStart>,
    /// The start of the next frame to be appended.
    pub end: FrameStart,
    /// Present if the file is an archive.
    pub summary: Option<Arc<Summary>>,
}

impl Segment {
    pub(crate) fn new(path: PathBuf, first_index: u64, salt: u32) -> Self {
        let end = FrameStart {
            index: first_index,
            offset: SEGMENT_HEADER_BYTES as u64,
        };
        Self {
            path,
            first_index,
            salt,
            sparse_index: vec![end],
            end,
            summary: None,
        }
    }

    pub(crate) fn from_archive(path: PathBuf, summary: Summary) -> Self {
        Self {
            path,
            first_index: summary.get_first_index(),
            salt: 0,
            sparse_index: Vec::new(),
            end: summary.end,
            summary: Some(Arc::new(summary)),
        }
    }

    fn get_directory(&self) -> &Path {
        self.path.parent().expect("a segment is in a directory")
    }

    /// Replaces an archive by a segment with the same entries, so that it can be truncated.
    fn extract_archive(&mut self, summary: &Summary) -> io::Result<()> {
        let path = self.path.with_extension(SEGMENT_EXTENSION);
        let mut segment = Self::new(path, self.first_index, rand::random());
        let mut bytes = frame::encode_segment_header(segment.salt);
        for entry in summary.iterate_entries(fs_err::File::open(&self.path)?, self.first_index)? {
            frame::append_frame(&mut bytes, segment.salt, &entry?, self.first_index)?;
            segment.count_frame(bytes.len() as u64 - segment.end.offset);
        }
        write_durable(&segment.path, &bytes)?;
        fs_err::remove_file(std::mem::replace(self, segment).path)?;
        sync_directory(self.get_directory())
    }

    fn require_frame(
        &self,
        frames: &mut FrameReader<impl Read>,
        index: u64,
    ) -> io::Result<(Entry, u64)> {
        frames.read_frame(index)?.ok_or_else(|| {
            let message = format!("entry {index} is corrupt, at {}", self.path.display());
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }

    pub(crate) fn count_frame(&mut self, frame_bytes: u64) {
        let last_offset = self.sparse_index.last().map_or(0, |start| start.offset);
        if self.end.offset - last_offset >= INDEX_INTERVAL_BYTES {
            self.sparse_index.push(self.end);
        }
        self.end = FrameStart {
            index: self.end.index.wrapping_add(1),
            offset: self.end.offset + frame_bytes,
        };
    }

    /// Reads the entries in `start..end`, and no more after `max_bytes`. Also returns the start of
    /// the next frame. `start` must be in this segment.
    fn read_entries(
        &self,
        start: u64,
        end: u64,
        max_bytes: u64,
    ) -> io::Result<(Vec<Entry>, FrameStart)> {
        let preceding_count = self
            .sparse_index
            .partition_point(|frame| frame.index <= start);
        let mut next = self.sparse_index[preceding_count - 1];
        let mut file = fs_err::File::open(&self.path)?;
        file.seek(io::SeekFrom::Start(next.offset))?;
        let mut frames = FrameReader::new(file, self.salt);
        let mut entries = Vec::new();
        let mut byte_count = 0;
        while next.index < end.min(self.end.index) && byte_count < max_bytes {
            let (entry, frame_bytes) = self.require_frame(&mut frames, next.index)?;
            if next.index >= start {
                entries.push(entry);
                byte_count += frame_bytes;
            }
            (next.index, next.offset) = (next.index + 1, next.offset + frame_bytes);
        }
        Ok((entries, next))
    }
}

/// Reads durable entries and archives them, concurrently with the writer. Every method blocks.
#[derive(Clone)]
pub(crate) struct SegmentReader(Arc<Mutex<Vec<Segment>>>);

fn find_segment(segments: &[Segment], index: u64) -> Option<&Segment> {
    segments.get(segments.partition_point(|segment| segment.end.index <= index))
}

impl SegmentReader {
    /// Reads entries of one segment from `start`: at least one, and no more after `max_bytes`.
    pub(crate) fn read_entries(
        &self,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        // The lock is held during the read, so a truncation cannot look like corruption.
        let segments = self.0.lock();
        let Some(segment) = find_segment(&segments, start) else {
            return Ok(Vec::new());
        };
        let Some(summary) = segment.summary.clone() else {
            return Ok(segment.read_entries(start, end, max_bytes as u64)?.0);
        };
        let file = fs_err::File::open(&segment.path)?;
        // An open archive never changes.
        drop(segments);
        let mut source = summary.iterate_entries(file, start)?;
        let mut entries = Vec::new();
        let mut byte_count = 0;
        while start + (entries.len() as u64) < end
            && byte_count < max_bytes
            && let Some(entry) = source.next().transpose()?
        {
            byte_count += entry.get_size();
            entries.push(entry);
        }
        Ok(entries)
    }

    /// Returns the path and the summary of the archive that holds entry `index`, if any.
    pub(crate) fn find_archive(&self, index: u64) -> Option<(PathBuf, Arc<Summary>)> {
        let segment = find_segment(&self.0.lock(), index)?.clone();
        Some((segment.path, segment.summary?))
    }

    pub(crate) fn list_archives(&self) -> Vec<Arc<Summary>> {
        let segments = self.0.lock();
        let summaries = segments
            .iter()
            .filter_map(|segment| segment.summary.clone());
        summaries.collect()
    }

    /// Returns false if the archive that holds entry `index` is corrupt or missing.
    pub(crate) fn verify_archive(&self, index: u64) -> io::Result<bool> {
        self.find_archive(index)
            .map_or(Ok(true), |(path, summary)| summary.matches_file(&path))
    }

    /// Returns the first segment, if it gets no further entry and ends at or before `committed_index`.
    pub(crate) fn find_committed_segment(&self, committed_index: u64) -> Option<Segment> {
        self.0.lock().split_last().and_then(|(_, sealed)| {
            let segment = sealed.iter().find(|segment| segment.summary.is_none())?;
            (segment.end.index - 1 <= committed_index).then(|| segment.clone())
        })
    }

    /// Archives the result of [`Self::find_committed_segment`], and returns whether it did. The error
    /// for a corrupt segment is `InvalidData`.
    pub(crate) fn archive_first_segment(&self, committed_index: u64) -> io::Result<bool> {
        let Some(segment) = self.find_committed_segment(committed_index) else {
            return Ok(false);
        };
        let directory = segment.get_directory();
        let status = rustix::fs::statvfs(directory)?;
        // The copy must not take the space of the next append.
        if status.f_bavail.saturating_mul(status.f_frsize) < 2 * segment.end.offset {
            return Ok(false);
        }
        let mut file = fs_err::File::open(&segment.path)?;
        file.seek(io::SeekFrom::Start(SEGMENT_HEADER_BYTES as u64))?;
        let mut frames = FrameReader::new(file, segment.salt);
        let entries = (segment.first_index..segment.end.index)
            .map(|index| Ok(segment.require_frame(&mut frames, index)?.0));
        let (file, summary) = write_archive(directory, entries)?;
        let path = get_archive_path(directory, segment.first_index);
        file.commit(&path)?;
        if let Some(listed) = self
            .0
            .lock()
            .iter_mut()
            .find(|listed| listed.path == segment.path)
        {
            *listed = Segment::from_archive(path, summary);
        }
        // A start keeps one of the two files, so a crash before this loses nothing.
        fs_err::remove_file(&segment.path)?;
        sync_directory(directory)?;
        Ok(true)
    }

    /// Rewrites the archive that starts at `first_index`. Returns false unless `entries` are its entries.
    pub(crate) fn replace_archive(
        &self,
        first_index: u64,
        entries: Vec<Entry>,
    ) -> io::Result<bool> {
        let refuse = || io::Error::other("the archive no longer exists");
        let (path, _) = self.find_archive(first_index).ok_or_else(refuse)?;
        let directory = path.parent().ok_or_else(refuse)?;
        let (file, summary) = write_archive(directory, entries.into_iter().map(Ok))?;
        let mut segments = self.0.lock();
        let segment = segments.iter_mut().find(|segment| {
            let stored = segment.summary.as_ref();
            stored.is_some_and(|stored| stored.has_same_entries(&summary))
        });
        let Some(segment) = segment else {
            return Ok(false);
        };
        file.commit(&path)?;
        *segment = Segment::from_archive(path, summary);
        Ok(true)
    }

    /// Gives the archive that holds entry `index` the name of a segment. The next start then reads
    /// it, and finds it corrupt.
    pub(crate) fn mark_archive_damaged(&self, index: u64) -> io::Result<()> {
        if let Some((path, _)) = self.find_archive(index) {
            let segment_path = path.with_extension(SEGMENT_EXTENSION);
            ignore_not_found(fs_err::rename(&path, segment_path))?;
            path.parent().map(sync_directory).transpose()?;
        }
        Ok(())
    }
}

/// Every method returns only once its effect is durable. After an error the writer must be dropped.
pub(crate) struct SegmentWriter {
    directory: PathBuf,
    segments: Arc<Mutex<Vec<Segment>>>,
    last_file: Option<fs_err::File>,
    durable_count_file: DurableCountFile,
    buffer: Vec<u8>,
}

impl SegmentWriter {
    /// Cuts the directory back to the valid prefix that `scan` found.
    pub(crate) fn open(directory: &Path, scan: Scan) -> io::Result<(Self, SegmentReader)> {
        let quarantine = directory
            .join(QUARANTINE_DIRECTORY)
            .join(format!("{:016x}", rand::random::<u64>()));
        for path in scan.damaged_paths.iter().rev() {
            create_directory(&quarantine)?;
            let destination = quarantine.join(path.file_name().unwrap_or_default());
            if let Some(segment) = scan.segments.last().filter(|segment| segment.path == *path) {
                // The valid prefix moves to a new file, away from any bad sector.
                let mut prefix = vec![0; segment.end.offset as usize];
                fs_err::File::open(path)?.read_exact(&mut prefix)?;
                fs_err::hard_link(path, destination)?;
                sync_directory(&quarantine)?;
                write_durable(path, &prefix)?;
            } else {
                fs_err::rename(path, destination)?;
                sync_directory(&quarantine)?;
                sync_directory(directory)?;
            }
        }
        let segments = Arc::new(Mutex::new(scan.segments));
        let mut writer = Self {
            directory: directory.to_owned(),
            segments: segments.clone(),
            last_file: None,
            durable_count_file: DurableCountFile::create(directory, scan.entry_count)?,
            buffer: Vec::new(),
        };
        writer.truncate(scan.entry_count)?;
        Ok((writer, SegmentReader(segments)))
    }

    /// Keeps the first `entry_count` entries.
    pub(crate) fn truncate(&mut self, entry_count: u64) -> io::Result<()> {
        self.durable_count_file.save_count(entry_count)?;
        let mut segments = self.segments.lock();
        while let Some(segment) = segments.pop_if(|segment| segment.first_index >= entry_count) {
            fs_err::remove_file(segment.path)?;
            sync_directory(&self.directory)?;
        }
        self.last_file = None;
        if let Some(segment) = segments.last_mut() {
            if let Some(summary) = segment.summary.clone() {
                if entry_count == segment.end.index {
                    return Ok(());
                }
                segment.extract_archive(&summary)?;
            }
            if entry_count < segment.end.index {
                segment.end = segment.read_entries(entry_count, entry_count, u64::MAX)?.1;
                segment
                    .sparse_index
                    .retain(|frame| frame.index <= entry_count);
            }
            let file = fs_err::OpenOptions::new()
                .append(true)
                .open(&segment.path)?;
            file.set_len(segment.end.offset)?;
            file.sync_all()?;
            self.last_file = Some(file);
        }
        Ok(())
    }

    /// Appends consecutive entries with one write, and then saves their count.
    pub(crate) fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        let Some(first_index) = entries.first().map(|entry| entry.position.index) else {
            return Ok(());
        };
        let last = self
            .segments
            .lock()
            .last()
            .map(|segment| (segment.salt, segment.end.offset));
        let (mut file, salt, length) = match (self.last_file.take(), last) {
            (Some(file), Some((salt, length))) if length < SEGMENT_BYTES => (file, salt, length),
            _ => self.create_segment(first_index)?,
        };
        self.buffer.clear();
        let mut frame_lengths = Vec::with_capacity(entries.len());
        for entry in entries {
            let frame_offset = self.buffer.len();
            frame::append_frame(&mut self.buffer, salt, entry, first_index)?;
            frame_lengths.push((self.buffer.len() - frame_offset) as u64);
        }
        if let Err(error) = file.write_all(&self.buffer).and_then(|()| file.sync_data()) {
            // After a failed fsync the page cache can show a restarted process bytes that the disk lacks.
            let _ = file.set_len(length);
            return Err(error);
        }
        self.durable_count_file
            .save_count(first_index + entries.len() as u64)?;
        if let Some(segment) = self.segments.lock().last_mut() {
            frame_lengths
                .into_iter()
                .for_each(|frame_bytes| segment.count_frame(frame_bytes));
        }
        self.last_file = Some(file);
        Ok(())
    }

    fn create_segment(&self, first_index: u64) -> io::Result<(fs_err::File, u32, u64)> {
        let path = self
            .directory
            .join(format!("{first_index:020}.{SEGMENT_EXTENSION}"));
        let salt = rand::random();
        write_durable(&path, &frame::encode_segment_header(salt))?;
        let file = fs_err::OpenOptions::new().append(true).open(&path)?;
        self.segments
            .lock()
            .push(Segment::new(path, first_index, salt));
        Ok((file, salt, SEGMENT_HEADER_BYTES as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scan::{CommandContent, ScanItem, scan_directory};
    use crate::types::{Payload, Position};

    fn create_entry(index: u64) -> Entry {
        Entry {
            position: Position {
                index,
                ..Position::default()
            },
            payload: Payload::Command(vec![index as u8; 9].into()),
        }
    }

    fn read_back(directory: &Path) -> (Vec<Entry>, Scan) {
        let mut entries = Vec::new();
        let scan = scan_directory(directory, CommandContent::Keep, |item| {
            if let ScanItem::Entry(entry, _) = item {
                entries.push(entry);
            }
            Ok(())
        });
        (entries, scan.unwrap())
    }

    /// Writes the batches [0], [1, 2] and [3, 4], and returns the file and its frame offsets.
    fn write_three_batches(directory: &Path) -> (PathBuf, Vec<u64>) {
        let (mut writer, reader) = SegmentWriter::open(directory, Scan::default()).unwrap();
        for batch in [0..1, 1..3, 3..5] {
            writer
                .append(&batch.map(create_entry).collect::<Vec<_>>())
                .unwrap();
        }
        let segment = &reader.0.lock()[0];
        let first_offset = SEGMENT_HEADER_BYTES as u64;
        let frame_bytes = (segment.end.offset - first_offset) / 5;
        let offsets = (0..=5).map(|index| first_offset + index * frame_bytes);
        (segment.path.clone(), offsets.collect())
    }

    #[test]
    fn every_bit_flip_and_every_truncation_is_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (path, offsets) = write_three_batches(directory.path());
        let original = fs_err::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs_err::write(&path, bytes).unwrap();
            let (entries, scan) = read_back(directory.path());
            let expected_count = offsets[1..].partition_point(|end| *end <= offset as u64) as u64;
            assert_eq!(
                entries,
                (0..expected_count).map(create_entry).collect::<Vec<_>>()
            );
            assert!(scan.damage.is_some(), "offset {offset}");
            fs_err::write(&path, &original[..offset]).unwrap();
            assert!(
                read_back(directory.path()).1.damage.is_some(),
                "length {offset}"
            );
        }
    }

    #[test]
    fn torn_tail_is_cut_and_appends_continue() {
        let directory = tempfile::tempdir().unwrap();
        let (path, offsets) = write_three_batches(directory.path());
        let original = fs_err::read(&path).unwrap();
        for length in (offsets[3]..offsets[5]).step_by(7) {
            // The crash precedes the end of the last batch's flush, and so the save of its count.
            DurableCountFile::create(directory.path(), 3).unwrap();
            fs_err::write(&path, [&original[..length as usize], &[0; 100]].concat()).unwrap();
            let (entries, scan) = read_back(directory.path());
            assert_eq!(scan.damage, None);
            let (mut writer, reader) = SegmentWriter::open(directory.path(), scan).unwrap();
            writer
                .append(
                    &(entries.len() as u64..6)
                        .map(create_entry)
                        .collect::<Vec<_>>(),
                )
                .unwrap();
            let expected: Vec<_> = (0..6).map(create_entry).collect();
            assert_eq!(reader.read_entries(0, 99, usize::MAX).unwrap(), expected);
            assert_eq!(read_back(directory.path()).0, expected);
        }
    }

    #[test]
    fn sparse_index_finds_entries_after_a_truncation_and_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, reader) = SegmentWriter::open(directory.path(), Scan::default()).unwrap();
        let mut entries: Vec<_> = (0..16_000).map(create_entry).collect();
        writer.append(&entries).unwrap();
        let indexed = reader.0.lock()[0].sparse_index.clone();
        assert_eq!(indexed.len(), 5);
        for entry_count in [indexed[3].index + 1, indexed[2].index, indexed[1].index - 1] {
            writer.truncate(entry_count).unwrap();
            let replaced = &mut entries[entry_count as usize..];
            for entry in &mut *replaced {
                entry.payload = Payload::Command(vec![7; entry_count as usize % 50].into());
            }
            writer.append(replaced).unwrap();
            let scan = read_back(directory.path()).1;
            let (_, reopened) = SegmentWriter::open(directory.path(), scan).unwrap();
            for start in (0..15_998).step_by(3_001).chain([entry_count as usize - 1]) {
                for reader in [&reader, &reopened] {
                    let found = reader.read_entries(start as u64, start as u64 + 2, usize::MAX);
                    assert_eq!(found.unwrap(), entries[start..start + 2]);
                }
            }
        }
    }

    #[test]
    fn truncation_crosses_segments_and_a_missing_segment_is_quarantined() {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, reader) = SegmentWriter::open(directory.path(), Scan::default()).unwrap();
        for index in [0, 2, 4, 6] {
            writer.last_file = None;
            writer
                .append(&[create_entry(index), create_entry(index + 1)])
                .unwrap();
        }
        writer.truncate(5).unwrap();
        assert_eq!(reader.read_entries(3, 9, 1).unwrap(), [create_entry(3)]);
        assert_eq!(read_back(directory.path()).0.len(), 5);
        fs_err::remove_file(&reader.0.lock()[1].path).unwrap();
        let (entries, scan) = read_back(directory.path());
        assert!(entries.len() == 2 && scan.damage.is_some());
        SegmentWriter::open(directory.path(), scan).unwrap();
        assert_eq!(read_back(directory.path()).1.damage, None);
        assert!(directory.path().join(QUARANTINE_DIRECTORY).is_dir());
    }
}
