//! Reads a stored blob from disk without letting damage through.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use hearth_blob::{BlobDirectory, BlobError, FrameIndex, get_header_size, parse_preamble};
use hearth_core::BlobId;

/// The first read covers the header of a blob of up to 200 MiB, or all of a small one.
const FIRST_READ_BYTES: u64 = 16 << 10;

/// The header or one frame, and the stored range of it to send.
pub(super) struct Part {
    frame_index: Option<usize>,
    range: Range<u64>,
}

/// An open file whose header is authentic and agrees with the file's size.
pub(super) struct LocalCopy {
    file: File,
    /// The start of the file, including all of the header.
    prefix: Bytes,
    index: FrameIndex,
}

impl LocalCopy {
    pub(super) fn open(directory: &BlobDirectory, id: BlobId) -> Result<Self, BlobError> {
        let file = File::open(directory.get_path(id))?;
        let size = file.metadata()?.len();
        let mut prefix = read_range(&file, 0..size.min(FIRST_READ_BYTES))?;
        let blob = parse_preamble(id, &prefix)?;
        let header_size = get_header_size(blob.size);
        if prefix.len() < header_size {
            prefix = read_range(&file, 0..size.min(header_size as u64))?;
        }
        let index = FrameIndex::parse(blob, &prefix)?;
        if index.get_stored_size() != size {
            let reason = format!("its file has {size} bytes, not {}", index.get_stored_size());
            return Err(BlobError::Corrupt { id, reason });
        }
        Ok(Self {
            file,
            prefix,
            index,
        })
    }

    pub(super) fn get_size(&self) -> u64 {
        self.index.get_stored_size()
    }

    pub(super) fn read_all(&self) -> Result<Bytes, BlobError> {
        let stored = match self.get_size() {
            size if size == self.prefix.len() as u64 => self.prefix.clone(),
            size => read_range(&self.file, 0..size)?,
        };
        for frame_index in 0..self.index.get_frame_count() {
            let Range { start, end } = self.index.get_stored_range(frame_index);
            self.index
                .check_checksum(frame_index, &stored[start as usize..end as usize])?;
        }
        Ok(stored)
    }

    /// Splits `range` at the ends of the header and of the frames.
    pub(super) fn list_parts(&self, range: Range<u64>) -> Vec<Part> {
        let frame_indexes = (0..self.index.get_frame_count()).map(Some);
        (std::iter::once(None).chain(frame_indexes))
            .map(|frame_index| {
                let whole = self.get_whole_range(frame_index);
                let range = whole.start.max(range.start)..whole.end.min(range.end);
                Part { frame_index, range }
            })
            .filter(|part| !part.range.is_empty())
            .collect()
    }

    pub(super) fn read_part(&self, part: Part) -> Result<Bytes, BlobError> {
        let whole = self.get_whole_range(part.frame_index);
        let range =
            (part.range.start - whole.start) as usize..(part.range.end - whole.start) as usize;
        let Some(frame_index) = part.frame_index else {
            return Ok(self.prefix.slice(range));
        };
        let stored = read_range(&self.file, whole)?;
        self.index.check_checksum(frame_index, &stored)?;
        Ok(stored.slice(range))
    }

    fn get_whole_range(&self, frame_index: Option<usize>) -> Range<u64> {
        match frame_index {
            Some(frame_index) => self.index.get_stored_range(frame_index),
            None => 0..self.index.get_stored_range(0).start,
        }
    }
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut buffer = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut buffer, range.start)?;
    Ok(buffer.into())
}
