//! Verifies the segments of a directory, and finds the valid prefix of the log. A start reads only the
//! summary of each archive.

use std::io::{self, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_core::PublicKey;
use hearth_io::fs::{DirectoryLock, create_directory, sync_directory};
use rustix::io::Errno;

use crate::Command;
use crate::archive::{ARCHIVE_EXTENSION, Summary};
use crate::commit_file::read_committed;
use crate::durable_count::read_durable_count;
use crate::frame::{self, FrameReader, SEGMENT_HEADER_BYTES};
use crate::recovery_rule::DiskState;
use crate::segments::{SEGMENT_EXTENSION, Segment, create_abandoned_path};
use crate::types::{Entry, EntryDigest, Payload};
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

fn is_archive(path: &Path) -> bool {
    path.extension() == Some(ARCHIVE_EXTENSION.as_ref())
}

/// Returns the segments and the archives by first index. A segment precedes its archive.
fn list_files(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs_err::read_dir(directory)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str());
        if let Some((stem, SEGMENT_EXTENSION | ARCHIVE_EXTENSION)) =
            name.and_then(|name| name.split_once('.'))
            && let Ok(first_index) = stem.parse()
        {
            files.push((first_index, path));
        }
    }
    files.sort_by_key(|(first_index, path)| (*first_index, is_archive(path)));
    Ok(files)
}

/// Returns the files of the log in order, each with its first index.
pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut files = list_files(directory)?;
    files.dedup_by_key(|(first_index, _)| *first_index);
    Ok(files)
}

/// Leaves one file where a segment and an archive start at the same entry, as after a crash. The archive
/// would otherwise outlast a truncation of the segment. It is removed only if the segment holds all its
/// entries, and otherwise the segment is moved aside.
pub(crate) fn resolve_duplicate_files(directory: &Path) -> anyhow::Result<()> {
    for [(first_index, segment_path), (next_index, archive_path)] in
        list_files(directory)?.array_windows()
    {
        if first_index != next_index {
            continue;
        }
        let content = read_segment(*first_index, segment_path, CommandContent::Discard)?;
        let entries = content.map(|content| content.entries).unwrap_or_default();
        if Summary::read(archive_path)?.is_some_and(|summary| summary.matches_entries(&entries)) {
            fs_err::remove_file(archive_path)?;
        } else {
            let abandoned_directory = create_abandoned_path(directory);
            create_directory(&abandoned_directory)?;
            let name = segment_path.file_name().unwrap_or_default();
            fs_err::rename(segment_path, abandoned_directory.join(name))?;
            sync_directory(&abandoned_directory)?;
        }
    }
    Ok(sync_directory(directory)?)
}

/// A part of the valid prefix.
pub(crate) enum ScanItem<'a> {
    /// With the digest of its whole payload.
    Entry(Entry, EntryDigest),
    /// Stands for all entries of an archive, under [`CommandContent::Discard`].
    Archive(&'a Summary),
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
    /// Each entry with the digest of its whole payload.
    entries: Vec<(Entry, EntryDigest)>,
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

/// Returns `None` if the archive is corrupt. [`CommandContent::Discard`] checks only its summary.
fn read_archive(
    first_index: u64,
    path: &Path,
    content: CommandContent,
) -> io::Result<Option<SegmentContent>> {
    let summary = Summary::read(path)?;
    let Some(summary) = summary.filter(|summary| summary.get_first_index() == first_index) else {
        return Ok(None);
    };
    let mut entries = Vec::new();
    if let CommandContent::Keep = content {
        if !summary.matches_file(path)? {
            return Ok(None);
        }
        for entry in summary.iterate_entries(fs_err::File::open(path)?, first_index)? {
            let entry = entry?;
            let digest = entry.compute_digest();
            entries.push((entry, digest));
        }
    }
    Ok(Some(SegmentContent {
        segment: Segment::from_archive(path.to_owned(), summary),
        entries,
        tail: Vec::new(),
        is_unreadable: false,
    }))
}

/// Returns `None` if the header is invalid.
fn read_segment(
    first_index: u64,
    path: &Path,
    content: CommandContent,
) -> anyhow::Result<Option<SegmentContent>> {
    if is_archive(path) {
        return Ok(read_archive(first_index, path, content)?);
    }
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
        let digest = entry.compute_digest();
        if let (Payload::Command(bytes), CommandContent::Discard) = (&mut entry.payload, content) {
            *bytes = Default::default();
        }
        entries.push((entry, digest));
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

/// Verifies the checksums and passes each part of the valid prefix to `visit`. Changes nothing.
pub(crate) fn scan_directory(
    directory: &Path,
    command_content: CommandContent,
    mut visit: impl FnMut(ScanItem<'_>) -> anyhow::Result<()>,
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
            scan.entry_count = content.segment.end.index;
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
            if let (Some(summary), CommandContent::Discard) =
                (&content.segment.summary, command_content)
            {
                visit(ScanItem::Archive(summary))?;
            }
            for (entry, digest) in content.entries {
                visit(ScanItem::Entry(entry, digest))?;
            }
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
        let last_path = files.last().map(|(_, path)| path.clone());
        scan.damaged_paths = Vec::from_iter(last_path.filter(|path| !is_archive(path)));
    }
    Ok(scan)
}

/// Returns the id that the log in `directory` last gave to `key`.
pub fn find_stored_member_id(directory: &Path, key: PublicKey) -> anyhow::Result<Option<u64>> {
    let _lock = DirectoryLock::acquire(directory)?;
    let mut id = None;
    scan_directory(directory, CommandContent::Discard, |item| {
        let memberships = match &item {
            ScanItem::Entry(entry, _) => match &entry.payload {
                Payload::Membership(membership) => vec![membership],
                _ => Vec::new(),
            },
            ScanItem::Archive(summary) => {
                Vec::from_iter(summary.memberships.iter().map(|(_, membership)| membership))
            }
        };
        let members = memberships.iter().flat_map(|each| each.members.values());
        let member = members.rev().find(|member| member.key == key);
        id = member.map(|member| member.id).or(id);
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
    let scan = scan_directory(directory, CommandContent::Keep, |item| {
        if let ScanItem::Entry(entry, _) = item
            && let Payload::Command(bytes) = entry.payload
        {
            let index = entry.position.index;
            visit(Command { index, bytes })?;
        }
        Ok(())
    })?;
    let vote_problem = match VoteFile::read(directory)?.map(|file| file.disk_state) {
        Ok(DiskState::Intact) if scan.entry_count == 0 => Some("the log has no genesis entry"),
        Ok(DiskState::Intact) => None,
        // Only a restored backup has a committed position before its first recovery.
        Ok(DiskState::Empty) if read_committed(directory).is_some() => None,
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
