//! An archive: the immutable, compressed form of a segment whose entries are all committed.
//!
//! ```text
//! archive = block* | summary | CRC-32 of the summary | length of those two u32
//! block   = Zstandard frame of a segment's frames
//! ```
//!
//! The summary holds all that a start needs of the entries, so a start reads no block.

use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;
use hearth_io::fs::{PendingFile, ignore_not_found};
use zstd::zstd_safe::CParameter;

use crate::frame::{FrameReader, append_frame, encode_checksummed, strip_checksum};
use crate::segments::FrameStart;
use crate::types::{Entry, EntryDigest, Membership, Payload, Position};

pub(crate) const ARCHIVE_EXTENSION: &str = "archive";
const VERSION: u8 = 1;
/// A block ends with the frame that reaches this size before compression.
const BLOCK_BYTES: usize = 8 << 20;
const COMPRESSION_LEVEL: i32 = 1;
/// What repeats in commands is hashes and keys, far apart. A hash table that covers the block finds
/// them, and saves a quarter more than any default level (journal/log-archives.md).
const COMPRESSION_PARAMETERS: [CParameter; 3] = [
    CParameter::WindowLog(BLOCK_BYTES.ilog2()),
    CParameter::HashLog(22),
    CParameter::MinMatch(7),
];
const LENGTH_BYTES: u64 = 4;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// The start of each block, and the checksum of the archive's entries up to the end of that block.
    pub blocks: Vec<(FrameStart, u32)>,
    /// The end of the last block.
    pub end: FrameStart,
    /// The CRC-32 of the file up to there.
    content_checksum: u32,
    /// The first entry of the archive, and the first of each later leader.
    pub leader_starts: Vec<Position>,
    pub memberships: Vec<(Position, Membership)>,
}

/// Extends a checksum of entries by one entry.
pub(crate) fn extend_checksum(prefix_checksum: u32, entry_checksum: u32) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(prefix_checksum);
    hasher.update(&entry_checksum.to_le_bytes());
    hasher.finalize()
}

impl Summary {
    pub(crate) fn get_first_index(&self) -> u64 {
        self.leader_starts[0].index
    }

    pub(crate) fn get_last_position(&self) -> Position {
        Position {
            index: self.end.index - 1,
            ..self.leader_starts[self.leader_starts.len() - 1]
        }
    }

    /// Returns the last index of each block, with the log's checksum up to it. `prefix_checksum`
    /// covers the entries before the archive.
    pub(crate) fn list_prefix_checksums(
        &self,
        prefix_checksum: u32,
    ) -> impl Iterator<Item = (u64, u32)> {
        let next_starts = self.blocks.iter().skip(1).map(|(start, _)| start);
        let ends = next_starts.chain([&self.end]);
        ends.zip(&self.blocks).map(move |(end, (_, checksum))| {
            let byte_count = (end.index - self.get_first_index().max(1)) * size_of::<u32>() as u64;
            let mut hasher = crc32fast::Hasher::new_with_initial(prefix_checksum);
            hasher.combine(&crc32fast::Hasher::new_with_initial_len(
                *checksum, byte_count,
            ));
            (end.index - 1, hasher.finalize())
        })
    }

    pub(crate) fn get_name(&self) -> String {
        let first_index = self.get_first_index();
        format!(
            "{first_index:020}-{}-{:08x}",
            self.end.index, self.content_checksum
        )
    }

    fn encode_trailer(&self) -> Vec<u8> {
        let mut trailer = encode_checksummed(0, &(VERSION, self));
        trailer.extend((trailer.len() as u32).to_le_bytes());
        trailer
    }

    /// Whether `content` is the whole file of this archive.
    pub(crate) fn matches_content(&self, content: &[u8]) -> bool {
        content
            .split_at_checked(self.end.offset as usize)
            .is_some_and(|(blocks, trailer)| {
                crc32fast::hash(blocks) == self.content_checksum && trailer == self.encode_trailer()
            })
    }

    /// Whether `entries` are exactly those of this archive.
    pub(crate) fn matches_entries(&self, entries: &[(Entry, EntryDigest)]) -> bool {
        let covered_entries = entries.iter().filter(|(entry, _)| entry.position.index > 0);
        let checksum = covered_entries.fold(0, |checksum, (_, digest)| {
            extend_checksum(checksum, digest.checksum)
        });
        entries.last().map(|(entry, _)| entry.position) == Some(self.get_last_position())
            && self.blocks.last().map(|(_, checksum)| *checksum) == Some(checksum)
    }

    /// Whether both describe the same entries, however those were compressed.
    pub(crate) fn has_same_entries(&self, other: &Self) -> bool {
        self.leader_starts == other.leader_starts
            && self.list_prefix_checksums(0).last() == other.list_prefix_checksums(0).last()
    }

    /// Returns `None` if the end of the file is corrupt. Another version is an error.
    pub(crate) fn read(path: &Path) -> io::Result<Option<Self>> {
        Self::read_trailer(File::open(path)?)
    }

    /// As [`Self::read`], for an open file or its content.
    pub(crate) fn read_trailer(mut file: impl Read + io::Seek) -> io::Result<Option<Self>> {
        let Some(end) = file.seek(io::SeekFrom::End(0))?.checked_sub(LENGTH_BYTES) else {
            return Ok(None);
        };
        let mut length = [0; LENGTH_BYTES as usize];
        file.seek(io::SeekFrom::Start(end))?;
        file.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        let Some(offset) = end.checked_sub(length.into()) else {
            return Ok(None);
        };
        let mut bytes = vec![0; length as usize];
        file.seek(io::SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes)?;
        match strip_checksum(0, &bytes).and_then(<[u8]>::split_first) {
            Some((&VERSION, content)) => {
                let summary: Self = borsh::from_slice(content)?;
                Ok((summary.end.offset == offset).then_some(summary))
            }
            Some((version, _)) => Err(io::Error::other(format!(
                "unsupported archive version {version}: this program reads version {VERSION}"
            ))),
            None => Ok(None),
        }
    }

    /// Reads the whole file at `path`, and returns whether it exists and is this archive.
    pub(crate) fn matches_file(&self, path: &Path) -> io::Result<bool> {
        let content = ignore_not_found(fs_err::read(path))?;
        Ok(content.is_some_and(|content| self.matches_content(&content)))
    }

    /// Returns the entries of `file` from `start` on. The caller stops at the first error.
    pub(crate) fn iterate_entries(
        &self,
        mut file: impl Read + io::Seek,
        start: u64,
    ) -> io::Result<impl Iterator<Item = io::Result<Entry>>> {
        let block_count = self
            .blocks
            .partition_point(|(block, _)| block.index <= start);
        let (block, _) = self.blocks[block_count - 1];
        file.seek(io::SeekFrom::Start(block.offset))?;
        let decoder = zstd::Decoder::new(file.take(self.end.offset - block.offset))?;
        let mut frames = FrameReader::new(decoder, 0);
        let entries = (block.index..self.end.index).map(move |index| {
            let entry = frames.read_frame(index)?.map(|(entry, _)| entry);
            entry.ok_or_else(|| io::Error::other(format!("entry {index} is corrupt")))
        });
        Ok(
            entries
                .filter(move |entry| !matches!(entry, Ok(entry) if entry.position.index < start)),
        )
    }
}

pub(crate) fn get_archive_path(directory: &Path, first_index: u64) -> PathBuf {
    directory.join(format!("{first_index:020}.{ARCHIVE_EXTENSION}"))
}

/// Writes `entries`, which are consecutive and at least one, to a synced temporary file in
/// `directory`. It then decodes that file from the disk, and compares the entries' checksums.
pub(crate) fn write_archive(
    directory: &Path,
    entries: impl Iterator<Item = io::Result<Entry>>,
) -> io::Result<(PendingFile, Summary)> {
    let mut file = BufWriter::new(PendingFile::create_in(directory)?);
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    for parameter in COMPRESSION_PARAMETERS {
        compressor.set_parameter(parameter)?;
    }
    let mut content_hasher = crc32fast::Hasher::new();
    let mut summary = Summary::default();
    let mut frames = Vec::new();
    let mut checksum = 0;
    let mut entries = entries.peekable();
    while let Some(entry) = entries.next().transpose()? {
        let position = entry.position;
        if summary.leader_starts.is_empty() {
            summary.end.index = position.index;
        }
        if summary.leader_starts.last().map(|start| start.ballot) != Some(position.ballot) {
            summary.leader_starts.push(position);
        }
        append_frame(&mut frames, 0, &entry, 0)?;
        checksum = extend_entry_checksum(checksum, &entry);
        if let (Payload::Membership(membership), 1..) = (entry.payload, position.index) {
            summary.memberships.push((position, membership));
        }
        if frames.len() >= BLOCK_BYTES || entries.peek().is_none() {
            let block = compressor.compress(&frames)?;
            frames.clear();
            content_hasher.update(&block);
            file.write_all(&block)?;
            // One sync of the whole file would delay the log's own.
            file.flush()?;
            file.get_ref().as_file().sync_data()?;
            summary.blocks.push((summary.end, checksum));
            summary.end = FrameStart {
                index: position.index + 1,
                offset: summary.end.offset + block.len() as u64,
            };
        }
    }
    summary.content_checksum = content_hasher.finalize();
    file.write_all(&summary.encode_trailer())?;
    let file = file.into_inner()?;
    file.as_file().sync_all()?;
    rustix::fs::fadvise(file.as_file(), 0, None, rustix::fs::Advice::DontNeed)?;
    let stored_checksum = summary
        .iterate_entries(file.as_file(), summary.get_first_index())?
        .try_fold(0, |checksum, entry| {
            entry.map(|entry| extend_entry_checksum(checksum, &entry))
        })?;
    if stored_checksum != checksum {
        return Err(io::Error::other("a new archive differs from its entries"));
    }
    Ok((file, summary))
}

/// No checksum of the log covers the genesis entry.
fn extend_entry_checksum(prefix_checksum: u32, entry: &Entry) -> u32 {
    match entry.position.index {
        0 => prefix_checksum,
        _ => extend_checksum(prefix_checksum, entry.compute_checksum()),
    }
}
