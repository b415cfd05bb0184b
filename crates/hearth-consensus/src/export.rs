//! Copies the entries of a directory as archives, and builds a directory from those.
//!
//! The *tail* is the durable entries after the saved committed position. That position lags, so
//! they may have been acknowledged. A leader may also replace them, so they are imported as a segment.

use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hearth_core::NetworkId;
use hearth_io::fs::{ignore_not_found, write_durable};

use crate::Command;
use crate::archive::{Summary, get_archive_path, write_archive};
use crate::commit_file::{read_committed, write_committed};
use crate::durable_count::read_durable_count;
use crate::frame::{FrameReader, SEGMENT_HEADER_BYTES, decode_segment_header};
use crate::recovery_rule::DiskState;
use crate::scan::{CommandContent, list_segments, scan_directory};
use crate::segments::SEGMENT_EXTENSION;
use crate::store::Store;
use crate::types::{Entry, Membership, Payload, Position, Vote};
use crate::vote_file::VoteFile;

const TAIL_FILE_NAME: &str = "tail";
/// The last archive of an export is not split below this size, before compression.
const MIN_SPLIT_BYTES: usize = 128 << 10;

/// The positions of an archive's entries.
pub struct ArchivePositions(Summary);

impl ArchivePositions {
    /// Fails unless `content` is intact and has `name`. It does no I/O.
    pub fn from_content(name: &str, content: &[u8]) -> anyhow::Result<Self> {
        Summary::read_trailer(io::Cursor::new(content))?
            .filter(|summary| summary.get_name() == name && summary.matches_content(content))
            .map(Self)
            .with_context(|| format!("archive {name} is corrupt"))
    }

    pub fn get_last_position(&self) -> Position {
        self.0.get_last_position()
    }

    /// Returns whether the archive holds the entry at `position`.
    pub fn contains_position(&self, position: Position) -> bool {
        let mut starts = self.0.leader_starts.iter();
        let start = starts.rfind(|start| start.index <= position.index);
        position.index < self.0.end.index
            && start.is_some_and(|start| start.ballot == position.ballot)
    }
}

pub struct ExportedArchive {
    path: PathBuf,
    summary: Summary,
}

impl ExportedArchive {
    /// Writes `content` to `path`. Fails unless it is intact, has `name`, and starts at `first_index`.
    fn create(path: PathBuf, name: &str, first_index: u64, content: &[u8]) -> anyhow::Result<Self> {
        let ArchivePositions(summary) = ArchivePositions::from_content(name, content)?;
        ensure!(
            summary.get_first_index() == first_index,
            "archive {name} does not start at entry {first_index}"
        );
        write_durable(&path, content)?;
        Ok(Self { path, summary })
    }

    pub fn get_last_position(&self) -> Position {
        self.summary.get_last_position()
    }

    /// Archives of different content have different names.
    pub fn get_name(&self) -> String {
        self.summary.get_name()
    }

    /// Returns whether `content` is an intact copy of this archive.
    pub fn matches_content(&self, content: &[u8]) -> bool {
        self.summary.matches_content(content)
    }

    /// Calls `visit` with each command of `content`, which is an intact copy of this archive.
    pub fn visit_commands(
        &self,
        content: &[u8],
        mut visit: impl FnMut(Command) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let start = self.summary.get_first_index();
        for entry in self
            .summary
            .iterate_entries(io::Cursor::new(content), start)?
        {
            let entry = entry?;
            if let Payload::Command(bytes) = entry.payload {
                let index = entry.position.index;
                visit(Command { index, bytes })?;
            }
        }
        Ok(())
    }

    /// Fails unless the whole file is intact.
    pub fn read_content(&self) -> anyhow::Result<Vec<u8>> {
        let content = fs_err::read(&self.path)?;
        ensure!(
            self.summary.matches_content(&content),
            "{} is corrupt",
            self.path.display()
        );
        Ok(content)
    }
}

/// Reads the directory of a replica that may be running, and changes nothing in it. Every method blocks.
pub struct LogExport {
    directory: PathBuf,
    scratch_directory: PathBuf,
    /// The last exported entry, once all are exported. No entry up to it ever changes.
    pub last: Position,
    next_index: u64,
    /// The entries from `next_index` on of the segment that is being exported.
    pending_entries: Vec<Entry>,
}

impl LogExport {
    /// Returns the number of entries that are saved as committed.
    pub fn count_committed_entries(directory: &Path) -> u64 {
        read_committed(directory).map_or(0, |last| last.index + 1)
    }

    /// Returns the number of entries that the replica may have acknowledged. If the saved count is
    /// missing or corrupt, it counts the valid entries, and fails if a further one may be corrupt.
    pub fn count_durable_entries(directory: &Path) -> anyhow::Result<u64> {
        if let Some(count @ 1..) = read_durable_count(directory) {
            return Ok(count);
        }
        let scan = scan_directory(directory, CommandContent::Discard, |_| Ok(()))?;
        scan.damage
            .map_or(Ok(scan.entry_count), |damage| Err(anyhow::anyhow!(damage)))
    }

    /// `scratch_directory` receives the archive of one segment at a time.
    pub fn open(
        directory: &Path,
        group_id: NetworkId,
        scratch_directory: &Path,
    ) -> anyhow::Result<Self> {
        let vote_file = VoteFile::read(directory)?.ok();
        ensure!(
            vote_file.is_none_or(|file| file.group_id == group_id),
            "{} belongs to another network or epoch than {group_id}",
            directory.display()
        );
        // Without a saved position only the genesis entry counts as committed. A replica that has
        // not recovered may hold only a part of its epoch's base, which must not outrank other backups.
        let has_recovered = vote_file.is_some_and(|file| file.disk_state == DiskState::Intact);
        let last = read_committed(directory)
            .or(has_recovered.then(Position::default))
            .with_context(|| {
                format!(
                    "{} holds no committed entry, and its replica has not finished recovering",
                    directory.display()
                )
            })?;
        Ok(Self {
            directory: directory.to_owned(),
            scratch_directory: scratch_directory.to_owned(),
            last,
            next_index: 0,
            pending_entries: Vec::new(),
        })
    }

    /// The result is valid until the next call.
    pub fn export_archive(&mut self) -> anyhow::Result<Option<ExportedArchive>> {
        let first_index = self.next_index;
        let mut path = get_archive_path(&self.directory, first_index);
        if self.pending_entries.is_empty() {
            // The replica removes a segment only once its archive exists.
            let segment = fs_err::File::open(path.with_extension(SEGMENT_EXTENSION));
            let segment = ignore_not_found(segment)?;
            // An archive holds only committed entries, whatever position is saved.
            if first_index > self.last.index && (segment.is_some() || !path.try_exists()?) {
                return Ok(None);
            }
            if let Some(segment) = segment {
                let entries = read_entries(segment, first_index..self.last.index + 1)?;
                self.pending_entries = entries.collect::<io::Result<_>>()?;
            }
        }
        if !self.pending_entries.is_empty() {
            path = get_archive_path(&self.scratch_directory, 0);
            self.archive_pending_entries(&path)?;
        }
        let summary = ignore_not_found(Summary::read(&path))?
            .flatten()
            .filter(|summary| summary.get_first_index() == first_index)
            .with_context(|| format!("entry {first_index} is corrupt or missing"))?;
        self.next_index = summary.end.index;
        let last = summary.get_last_position();
        if last.index > self.last.index {
            // The replica has committed and archived further entries.
            self.last = last;
        }
        ensure!(
            last.index < self.last.index || last == self.last,
            "the log has changed at entry {}",
            last.index
        );
        Ok(Some(ExportedArchive { path, summary }))
    }

    /// Returns the valid entries that follow all archives of [`Self::export_archive`] and precede `durable_count`.
    pub fn export_tail(&self, durable_count: u64) -> anyhow::Result<Option<ExportedArchive>> {
        // A running replica can replace the tail during a read, which would mix two logs.
        let first_copy = self.archive_tail(durable_count)?;
        let second_copy = self.archive_tail(durable_count)?;
        ensure!(
            first_copy == second_copy,
            "the log has changed after entry {}; repeat the command",
            self.last.index
        );
        let path = self.scratch_directory.join(TAIL_FILE_NAME);
        Ok(second_copy.map(|summary| ExportedArchive { path, summary }))
    }

    fn archive_tail(&self, durable_count: u64) -> anyhow::Result<Option<Summary>> {
        if self.next_index >= durable_count {
            return Ok(None);
        }
        let files = list_segments(&self.directory)?;
        let earlier_count = files.partition_point(|(index, _)| *index <= self.next_index);
        let mut segments = Vec::new();
        for (first_index, path) in &files[earlier_count.saturating_sub(1)..] {
            let segment = fs_err::File::open(path.with_extension(SEGMENT_EXTENSION));
            if let Some(segment) = ignore_not_found(segment)? {
                segments.push(read_entries(segment, *first_index..durable_count)?);
            }
        }
        let has_index = |entry: &io::Result<Entry>, is_expected: &dyn Fn(u64) -> bool| {
            entry
                .as_ref()
                .map_or(true, |entry| is_expected(entry.position.index))
        };
        let mut entries = segments
            .into_iter()
            .flatten()
            .filter(|entry| has_index(entry, &|index| index >= self.next_index))
            .zip(self.next_index..)
            .take_while(|(entry, expected)| has_index(entry, &|index| index == *expected))
            .map(|(entry, _)| entry)
            .peekable();
        if entries.peek().is_none() {
            return Ok(None);
        }
        let (file, summary) = write_archive(&self.scratch_directory, entries)?;
        file.commit(&self.scratch_directory.join(TAIL_FILE_NAME))?;
        Ok(Some(summary))
    }

    /// Archives all pending entries of a full segment. Those of the last one are split at decreasing
    /// powers of two of their size, so that a later export repeats most of these archives.
    fn archive_pending_entries(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut count = self.pending_entries.len();
        let sizes = self.pending_entries.iter().map(Entry::get_size);
        let total_bytes: usize = sizes.clone().sum();
        if self.next_index + count as u64 > self.last.index && total_bytes >= MIN_SPLIT_BYTES {
            let starts = sizes.scan(0, |sum, size| Some(std::mem::replace(sum, *sum + size)));
            let split_bytes = 1 << total_bytes.ilog2();
            count = starts.take_while(|start| *start < split_bytes).count();
        }
        let entries = self.pending_entries.drain(..count).map(Ok);
        let (file, _) = write_archive(&self.scratch_directory, entries)?;
        Ok(file.commit(path)?)
    }
}

/// Returns the entries of `segment`, which starts at `indexes.start`, up to the first invalid one.
fn read_entries(
    mut segment: fs_err::File,
    indexes: Range<u64>,
) -> anyhow::Result<impl Iterator<Item = io::Result<Entry>>> {
    let mut header = [0; SEGMENT_HEADER_BYTES];
    segment.read_exact(&mut header)?;
    let salt = decode_segment_header(&header)?;
    let mut frames = FrameReader::new(segment, salt.unwrap_or_default());
    Ok(indexes
        .map_while(move |index| frames.read_frame(index).transpose())
        .map(|frame| frame.map(|(entry, _)| entry)))
}

/// Builds a directory without a vote. A replica therefore counts it as a lost disk: it needs its peers
/// to recover, and then copies only the later entries. Every method blocks.
pub struct LogImport {
    directory: PathBuf,
    last: Option<Position>,
}

impl LogImport {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            last: None,
        }
    }

    /// Fails unless `content` is intact, has `name`, and continues the previous archive.
    pub fn import_archive(
        &mut self,
        name: &str,
        content: &[u8],
    ) -> anyhow::Result<ExportedArchive> {
        let first_index = self.last.map_or(0, |last| last.index + 1);
        let path = get_archive_path(&self.directory, first_index);
        let archive = ExportedArchive::create(path, name, first_index, content)?;
        self.last = Some(archive.summary.get_last_position());
        Ok(archive)
    }

    /// Fails unless the archives end at `expected_index`.
    pub fn finish(&self, group_id: NetworkId, expected_index: u64) -> io::Result<()> {
        let last = self
            .last
            .filter(|last| last.index == expected_index)
            .ok_or_else(|| {
                io::Error::other(format!("the archives do not end at entry {expected_index}"))
            })?;
        write_committed(&self.directory, last)?;
        let vote_file = VoteFile {
            group_id,
            vote: Vote::default(),
            disk_state: DiskState::Empty,
        };
        vote_file.write(&self.directory, true)
    }

    /// Appends the archive of [`LogExport::export_tail`] as uncommitted entries, after [`Self::finish`].
    pub fn import_tail(
        self,
        group_id: NetworkId,
        name: &str,
        content: &[u8],
    ) -> anyhow::Result<ExportedArchive> {
        let first_index = self.last.map_or(0, |last| last.index + 1);
        let path = self.directory.join(TAIL_FILE_NAME);
        let archive = ExportedArchive::create(path, name, first_index, content)?;
        fs_err::remove_file(&archive.path)?;
        // The genesis membership applies only to an empty log.
        let store = Store::open(&self.directory, group_id, Membership::from_voters(&[]))?;
        let entries = archive
            .summary
            .iterate_entries(io::Cursor::new(content), first_index)?;
        store.append_in_batches(entries, 0)?;
        store.close();
        Ok(archive)
    }
}
