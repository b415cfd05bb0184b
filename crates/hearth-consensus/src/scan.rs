//! Verifies the segments of a directory, and finds the valid prefix of the log.

use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_core::PublicKey;
use hearth_io::fs::{DirectoryLock, sync_directory};
use rustix::io::Errno;

use crate::Command;
use crate::commit_file::read_committed;
use crate::durable_count::read_durable_count;
use crate::frame::{self, FrameReader, SEGMENT_HEADER_BYTES};
use crate::recovery_rule::DiskState;
use crate::segments::Segment;
use crate::types::{Entry, Payload};
use crate::vote_file::VoteFile;

/// The valid prefix of a directory, and what follows it.
#[derive(Default)]
pub(crate) struct Scan {
    pub segments: Vec<Segment>,
    pub entry_count: u64,
    torn_byte_count: u64,
    /// Describes a loss of entries that had been durable.
    pub damage: Option<String>,
    pub damaged_paths: Vec<PathBuf>,
}

pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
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

/// Makes the next scan read the last segment from the disk. A killed process can leave its last
/// batch in the page cache, and pages whose writeback failed stay there as if they were durable.
pub(crate) fn evict_last_segment(directory: &Path) -> io::Result<()> {
    if let Some((_, path)) = list_segments(directory)?.pop() {
        let file = fs_err::File::open(path)?;
        file.sync_all()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    sync_directory(directory)
}

/// Segments that are read and verified at once. One thread manages about 1 GB/s.
const SCAN_THREAD_COUNT: usize = 8;
/// EIO can be transient, so a sector counts as unreadable only after a retry at each of these delays.
const READ_RETRY_DELAYS_MS: [u64; 3] = [100, 900, 2000];

/// The valid entries of one segment, and the bytes after them.
struct SegmentContent {
    segment: Segment,
    /// Each entry with the checksum of its whole payload.
    entries: Vec<(Entry, u32)>,
    tail: Vec<u8>,
    is_unreadable: bool,
}

/// Ends at the first sector that the disk cannot read.
struct ReadablePrefix {
    file: std::fs::File,
    has_failed: bool,
}

impl Read for ReadablePrefix {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut delays = READ_RETRY_DELAYS_MS.into_iter();
        loop {
            match self.file.read(buffer) {
                Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {}
                result => return result,
            }
            let Some(delay_ms) = delays.next().filter(|_| !self.has_failed) else {
                self.has_failed = true;
                return Ok(0);
            };
            std::thread::sleep(std::time::Duration::from_millis(delay_ms));
        }
    }
}

/// Whether a scan passes on the bytes of commands. Keeping them costs the size of
/// [`SCAN_THREAD_COUNT`] segments in memory.
#[derive(Clone, Copy)]
pub(crate) enum CommandContent {
    Keep,
    Discard,
}

/// Returns `None` if the header is invalid.
fn read_segment(
    first_index: u64,
    path: &Path,
    content: CommandContent,
) -> anyhow::Result<Option<SegmentContent>> {
    let mut file = ReadablePrefix {
        file: std::fs::File::open(path)?,
        has_failed: false,
    };
    let mut header = Vec::new();
    (&mut file)
        .take(SEGMENT_HEADER_BYTES as u64)
        .read_to_end(&mut header)?;
    ensure!(!file.has_failed, io::Error::from(Errno::IO));
    let Some(salt) = frame::decode_segment_header(&header)? else {
        return Ok(None);
    };
    let mut segment = Segment::new(path.to_owned(), first_index, salt);
    let mut entries = Vec::new();
    let mut frames = FrameReader::new(&mut file, salt);
    while let Some((mut entry, frame_bytes)) = frames.read_frame(segment.end.index)? {
        let checksum = entry.compute_checksum();
        if let (Payload::Command(bytes), CommandContent::Discard) = (&mut entry.payload, content) {
            *bytes = Default::default();
        }
        entries.push((entry, checksum));
        segment.count_frame(frame_bytes);
    }
    let mut tail = Vec::new();
    file.file.seek(io::SeekFrom::Start(segment.end.offset))?;
    file.read_to_end(&mut tail)?;
    // No sector follows the end of the file, so a failure there is an outage of the storage.
    ensure!(
        !file.has_failed || segment.end.offset < file.file.metadata()?.len(),
        io::Error::from(Errno::IO)
    );
    Ok(Some(SegmentContent {
        segment,
        entries,
        tail,
        is_unreadable: file.has_failed,
    }))
}

fn read_segments(
    files: &[(u64, PathBuf)],
    content: CommandContent,
) -> Vec<anyhow::Result<Option<SegmentContent>>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = files
            .iter()
            .map(|(first_index, path)| {
                scope.spawn(move || {
                    read_segment(*first_index, path, content)
                        .with_context(|| format!("cannot read {}", path.display()))
                })
            })
            .collect();
        threads
            .into_iter()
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
    command_content: CommandContent,
    mut visit: impl FnMut((Entry, u32)) -> anyhow::Result<()>,
) -> anyhow::Result<Scan> {
    let files = list_segments(directory)?;
    let mut scan = Scan::default();
    let committed = read_committed(directory);
    let durable_count = read_durable_count(directory);
    let contents = files
        .chunks(SCAN_THREAD_COUNT)
        .flat_map(|files| read_segments(files, command_content));
    for (file_index, ((first_index, path), content)) in files.iter().zip(contents).enumerate() {
        let mut is_damaged = true;
        if let Some(content) = content?.filter(|_| *first_index == scan.entry_count) {
            scan.entry_count += content.entries.len() as u64;
            // A failed writeback can leave the uncommitted tail unreadable. Elsewhere EIO may be an
            // outage of the storage, which must not truncate the log.
            let is_uncommitted_tail = file_index + 1 == files.len()
                && committed.is_none_or(|committed| committed.index < scan.entry_count);
            ensure!(
                !content.is_unreadable || is_uncommitted_tail,
                "cannot read entry {} at {}: {}",
                scan.entry_count,
                path.display(),
                Errno::IO
            );
            content.entries.into_iter().try_for_each(&mut visit)?;
            let salt = content.segment.salt;
            let tail = content.tail;
            scan.segments.push(content.segment);
            scan.torn_byte_count = tail.len() as u64;
            is_damaged = content.is_unreadable
                || !tail.is_empty()
                    && (file_index + 1 < files.len()
                        || durable_count.is_none()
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
    let committed_count = committed.map(|committed| committed.index + 1);
    if let Some(expected_count) = durable_count.max(committed_count)
        && scan.damage.is_none()
        && expected_count > scan.entry_count
    {
        scan.torn_byte_count = 0;
        scan.damage = Some(format!(
            "entry {} is corrupt or missing, although {expected_count} entries were durable",
            scan.entry_count
        ));
        scan.damaged_paths = Vec::from_iter(files.last().map(|(_, path)| path.clone()));
    }
    Ok(scan)
}

/// Returns the id that the log in `directory` last gave to `key`. It reads the whole log.
pub fn find_stored_member_id(directory: &Path, key: PublicKey) -> anyhow::Result<Option<u64>> {
    let _lock = DirectoryLock::acquire(directory)?;
    let mut id = None;
    scan_directory(directory, CommandContent::Discard, |(entry, _)| {
        if let Payload::Membership(membership) = entry.payload
            && let Some(member) = membership.members.values().find(|member| member.key == key)
        {
            id = Some(member.id);
        }
        Ok(())
    })?;
    Ok(id)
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
    let scan = scan_directory(directory, CommandContent::Keep, |(entry, _)| {
        match entry.payload {
            Payload::Command(bytes) => visit(Command {
                index: entry.position.index,
                bytes,
            }),
            _ => Ok(()),
        }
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
