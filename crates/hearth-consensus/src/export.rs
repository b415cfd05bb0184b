//! Copies the committed entries of a directory as archives, and builds a directory from those.

use std::io::{self, Read};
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
use crate::segments::SEGMENT_EXTENSION;
use crate::types::{Payload, Position, Vote};
use crate::vote_file::VoteFile;

pub struct ExportedArchive {
    path: PathBuf,
    summary: Summary,
}

impl ExportedArchive {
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
}

impl LogExport {
    /// Returns the number of entries that are saved as committed, and that of the durable ones.
    pub fn count_entries(directory: &Path) -> (u64, u64) {
        let committed_count = read_committed(directory).map_or(0, |last| last.index + 1);
        (committed_count, read_durable_count(directory).unwrap_or(0))
    }

    /// `scratch_directory` receives the archive of one segment at a time.
    pub fn open(
        directory: &Path,
        group_id: NetworkId,
        scratch_directory: &Path,
    ) -> anyhow::Result<Self> {
        ensure!(
            VoteFile::read(directory)?
                .ok()
                .is_none_or(|file| file.group_id == group_id),
            "{} belongs to another network or epoch than {group_id}",
            directory.display()
        );
        let last = read_committed(directory)
            .with_context(|| format!("{} holds no committed entry", directory.display()))?;
        Ok(Self {
            directory: directory.to_owned(),
            scratch_directory: scratch_directory.to_owned(),
            last,
            next_index: 0,
        })
    }

    /// The result is valid until the next call.
    pub fn export_archive(&mut self) -> anyhow::Result<Option<ExportedArchive>> {
        let first_index = self.next_index;
        if first_index > self.last.index {
            return Ok(None);
        }
        let mut path = get_archive_path(&self.directory, first_index);
        // The replica removes a segment only once its archive exists.
        let segment = fs_err::File::open(path.with_extension(SEGMENT_EXTENSION));
        if let Some(segment) = ignore_not_found(segment)? {
            path = get_archive_path(&self.scratch_directory, 0);
            self.archive_segment(segment, &path)?;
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

    /// Archives the valid and committed entries of `segment`.
    fn archive_segment(&self, mut segment: fs_err::File, path: &Path) -> anyhow::Result<()> {
        let first_index = self.next_index;
        let mut header = [0; SEGMENT_HEADER_BYTES];
        segment.read_exact(&mut header)?;
        let salt = decode_segment_header(&header)?;
        let mut frames = FrameReader::new(segment, salt.unwrap_or_default());
        let mut entries = (first_index..=self.last.index)
            .map_while(|index| frames.read_frame(index).transpose())
            .map(|frame| frame.map(|(entry, _)| entry))
            .peekable();
        ensure!(
            entries.peek().is_some(),
            "entry {first_index} is corrupt or missing"
        );
        let (file, _) = write_archive(&self.scratch_directory, entries)?;
        Ok(file.commit(path)?)
    }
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
        write_durable(&path, content)?;
        let summary = Summary::read(&path)?.filter(|summary| {
            summary.get_first_index() == first_index
                && summary.get_name() == name
                && summary.matches_content(content)
        });
        let summary = summary.with_context(|| {
            format!("archive {name} is corrupt, or does not start at entry {first_index}")
        })?;
        self.last = Some(summary.get_last_position());
        Ok(ExportedArchive { path, summary })
    }

    /// Fails unless the archives end at `expected_index`.
    pub fn finish(self, group_id: NetworkId, expected_index: u64) -> io::Result<()> {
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
}
