//! The append-only segment files of the log, each named by the index of its first entry.
//!
//! A segment is synced before the next one is created, so only the last can have a torn tail.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_io::fs::{DirectoryLock, create_directory, sync_directory, write_durable};
use parking_lot::Mutex;

use crate::Command;
use crate::frame::{self, SEGMENT_HEADER_BYTES};
use crate::recovery_rule::DiskState;
use crate::types::{Entry, Payload};
use crate::vote_file::VoteFile;

/// A segment that has reached this size gets no further batch.
const SEGMENT_BYTES: u64 = 64 << 20;
/// Holds the segments from the first damaged one on, until a recovery has replaced them.
pub(crate) const QUARANTINE_DIRECTORY: &str = "damaged";

struct Segment {
    path: PathBuf,
    first_index: u64,
    salt: u32,
    /// The start of each frame, followed by the end of the last.
    offsets: Vec<u64>,
}

impl Segment {
    fn get_end_index(&self) -> u64 {
        self.first_index + self.offsets.len() as u64 - 1
    }

    fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }
}

/// The valid prefix of a directory, and what follows it.
#[derive(Default)]
pub(crate) struct Scan {
    segments: Vec<Segment>,
    pub entry_count: u64,
    torn_byte_count: u64,
    /// Describes a loss of entries that had been durable.
    pub damage: Option<String>,
    damaged_paths: Vec<PathBuf>,
}

fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs_err::read_dir(directory)? {
        let path = entry?.path();
        let stem = path
            .file_name()
            .and_then(|name| name.to_str()?.strip_suffix(".segment"));
        if let Some(first_index) = stem.and_then(|stem| stem.parse().ok()) {
            segments.push((first_index, path));
        }
    }
    segments.sort();
    Ok(segments)
}

/// Segments that are read and verified at once. One thread manages about 1 GB/s.
const SCAN_THREAD_COUNT: usize = 8;

/// The valid entries of one segment, and the bytes after them.
struct SegmentContent {
    segment: Segment,
    entries: Vec<Entry>,
    tail: Vec<u8>,
}

/// Returns `None` if the header is invalid.
fn read_segment(first_index: u64, path: &Path) -> anyhow::Result<Option<SegmentContent>> {
    let bytes = fs_err::read(path)?;
    let Some(salt) = frame::decode_segment_header(&bytes)? else {
        return Ok(None);
    };
    let (mut offset, mut entries) = (SEGMENT_HEADER_BYTES, Vec::new());
    let mut offsets = vec![offset as u64];
    while let Some((entry, length)) = frame::decode_frame(
        salt,
        first_index.wrapping_add(entries.len() as u64),
        &bytes[offset..],
    ) {
        entries.push(entry);
        offset += length;
        offsets.push(offset as u64);
    }
    let segment = Segment {
        path: path.to_owned(),
        first_index,
        salt,
        offsets,
    };
    Ok(Some(SegmentContent {
        segment,
        entries,
        tail: bytes[offset..].to_vec(),
    }))
}

fn read_segments(files: &[(u64, PathBuf)]) -> Vec<anyhow::Result<Option<SegmentContent>>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (files.iter())
            .map(|(first_index, path)| scope.spawn(|| read_segment(*first_index, path)))
            .collect();
        (threads.into_iter())
            .map(|thread| {
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
            .collect()
    })
}

/// Verifies every checksum and passes each entry of the valid prefix to `visit`. Changes nothing.
pub(crate) fn scan_directory(
    directory: &Path,
    mut visit: impl FnMut(Entry) -> anyhow::Result<()>,
) -> anyhow::Result<Scan> {
    let files = list_segments(directory)?;
    let mut scan = Scan::default();
    let contents = files.chunks(SCAN_THREAD_COUNT).flat_map(read_segments);
    for (file_index, ((first_index, path), content)) in files.iter().zip(contents).enumerate() {
        let mut is_damaged = true;
        if let Some(content) = content?.filter(|_| *first_index == scan.entry_count) {
            scan.entry_count += content.entries.len() as u64;
            content.entries.into_iter().try_for_each(&mut visit)?;
            let (salt, tail) = (content.segment.salt, content.tail);
            scan.segments.push(content.segment);
            scan.torn_byte_count = tail.len() as u64;
            is_damaged = !tail.is_empty()
                && (file_index + 1 < files.len()
                    || frame::proves_durability(salt, scan.entry_count, &tail));
        }
        if is_damaged {
            scan.torn_byte_count = 0;
            scan.damage = Some(format!(
                "entry {} is corrupt or missing, at {}",
                scan.entry_count,
                path.display()
            ));
            scan.damaged_paths = files[file_index..]
                .iter()
                .map(|(_, path)| path.clone())
                .collect();
            break;
        }
    }
    Ok(scan)
}

/// The result of [`check_directory`].
#[derive(Debug, Clone, serde::Serialize)]
pub struct DirectoryReport {
    pub entry_count: u64,
    /// Bytes of an unfinished write at the end of the log. A crash normally leaves some.
    pub torn_byte_count: u64,
    /// Losses of durable data. A restart repairs them from the other replicas.
    pub problems: Vec<String>,
}

/// Checks the directory of a stopped replica without changing it, and passes each command to
/// `visit`. The last commands may be uncommitted.
pub fn check_directory(
    directory: &Path,
    mut visit: impl FnMut(Command) -> anyhow::Result<()>,
) -> anyhow::Result<DirectoryReport> {
    fs_err::read_dir(directory)?;
    let _lock = DirectoryLock::acquire(directory)?;
    let scan = scan_directory(directory, |entry| match entry.payload {
        Payload::Command(bytes) => visit(Command {
            index: entry.position.index,
            bytes,
        }),
        _ => Ok(()),
    })?;
    let vote_problem = match VoteFile::read(directory)?.map(|file| file.disk_state) {
        Ok(DiskState::Intact) if scan.entry_count == 0 => Some("the log has no genesis entry"),
        Ok(DiskState::Intact) => None,
        Ok(_) => Some("the replica has not finished recovering"),
        Err(_) => Some("the vote file is missing or corrupt"),
    };
    Ok(DirectoryReport {
        entry_count: scan.entry_count,
        torn_byte_count: scan.torn_byte_count,
        problems: scan
            .damage
            .into_iter()
            .chain(vote_problem.map(str::to_owned))
            .collect(),
    })
}

/// Reads durable entries, concurrently with the writer.
#[derive(Clone)]
pub(crate) struct SegmentReader(Arc<Mutex<Vec<Segment>>>);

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
        let Some(segment) =
            segments.get(segments.partition_point(|segment| segment.get_end_index() <= start))
        else {
            return Ok(Vec::new());
        };
        let offsets = &segment.offsets[(start - segment.first_index) as usize..];
        let fitting_count =
            offsets.partition_point(|offset| offset - offsets[0] < max_bytes as u64);
        let entry_count = fitting_count
            .min(offsets.len() - 1)
            .min((end - start) as usize);
        let mut bytes = vec![0; (offsets[entry_count] - offsets[0]) as usize];
        fs_err::File::open(&segment.path)?
            .file()
            .read_exact_at(&mut bytes, offsets[0])?;
        let (path, salt, offsets) = (
            segment.path.clone(),
            segment.salt,
            offsets[..entry_count].to_vec(),
        );
        drop(segments);
        let decode = |(offset, index): (&u64, u64)| {
            let frame = frame::decode_frame(salt, index, &bytes[(offset - offsets[0]) as usize..]);
            let create_error =
                || io::Error::other(format!("entry {index} is corrupt, at {}", path.display()));
            frame.map(|(entry, _)| entry).ok_or_else(create_error)
        };
        offsets.iter().zip(start..).map(decode).collect()
    }
}

/// Every method returns only once its effect is durable. After an error the writer must be dropped.
pub(crate) struct SegmentWriter {
    directory: PathBuf,
    segments: Arc<Mutex<Vec<Segment>>>,
    last_file: Option<fs_err::File>,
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
            if scan
                .segments
                .last()
                .is_some_and(|segment| segment.path == *path)
            {
                write_durable(&destination, &fs_err::read(path)?)?;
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
            buffer: Vec::new(),
        };
        // Also syncs entries that a killed process left in the page cache.
        writer.truncate(scan.entry_count)?;
        Ok((writer, SegmentReader(segments)))
    }

    /// Keeps the first `entry_count` entries.
    pub(crate) fn truncate(&mut self, entry_count: u64) -> io::Result<()> {
        let mut segments = self.segments.lock();
        while let Some(segment) = segments.pop_if(|segment| segment.first_index >= entry_count) {
            fs_err::remove_file(segment.path)?;
            sync_directory(&self.directory)?;
        }
        self.last_file = None;
        if let Some(segment) = segments.last_mut() {
            segment
                .offsets
                .truncate((entry_count - segment.first_index) as usize + 1);
            let file = fs_err::OpenOptions::new()
                .append(true)
                .open(&segment.path)?;
            file.set_len(segment.get_length())?;
            file.sync_all()?;
            self.last_file = Some(file);
        }
        Ok(())
    }

    /// Appends consecutive entries with one write and one `fdatasync`.
    pub(crate) fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        let Some(first_index) = entries.first().map(|entry| entry.position.index) else {
            return Ok(());
        };
        let last = self
            .segments
            .lock()
            .last()
            .map(|segment| (segment.salt, segment.get_length()));
        let (mut file, salt, length) = match (self.last_file.take(), last) {
            (Some(file), Some((salt, length))) if length < SEGMENT_BYTES => (file, salt, length),
            _ => self.create_segment(first_index)?,
        };
        self.buffer.clear();
        let mut offsets = Vec::with_capacity(entries.len());
        for entry in entries {
            frame::append_frame(&mut self.buffer, salt, entry, first_index)?;
            offsets.push(length + self.buffer.len() as u64);
        }
        if let Err(error) = file.write_all(&self.buffer).and_then(|()| file.sync_data()) {
            // After a failed fsync the page cache can show a restarted process bytes that the disk lacks.
            let _ = file.set_len(length);
            return Err(error);
        }
        if let Some(segment) = self.segments.lock().last_mut() {
            segment.offsets.extend(offsets);
        }
        self.last_file = Some(file);
        Ok(())
    }

    fn create_segment(&self, first_index: u64) -> io::Result<(fs_err::File, u32, u64)> {
        let (path, salt) = (
            self.directory.join(format!("{first_index:020}.segment")),
            rand::random(),
        );
        write_durable(&path, &frame::encode_segment_header(salt))?;
        let file = fs_err::OpenOptions::new().append(true).open(&path)?;
        let length = SEGMENT_HEADER_BYTES as u64;
        self.segments.lock().push(Segment {
            path,
            first_index,
            salt,
            offsets: vec![length],
        });
        Ok((file, salt, length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Position;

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
        let scan = scan_directory(directory, |entry| {
            entries.push(entry);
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
        (segment.path.clone(), segment.offsets.clone())
    }

    #[test]
    fn bit_flip_is_damage_unless_it_is_in_the_last_batch() {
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
            assert_eq!(scan.damage.is_some(), expected_count < 3, "offset {offset}");
        }
    }

    #[test]
    fn torn_tail_is_cut_and_appends_continue() {
        let directory = tempfile::tempdir().unwrap();
        let (path, offsets) = write_three_batches(directory.path());
        let original = fs_err::read(&path).unwrap();
        for length in (offsets[3]..offsets[5]).step_by(7) {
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
