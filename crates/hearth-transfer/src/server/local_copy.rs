//! Reads a stored blob from disk without letting damage through.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use hearth_blob::{
    BlobDirectory, BlobError, FrameBuffer, FrameIndex, NarReader, get_header_size, parse_preamble,
    split_at_frames,
};
use hearth_core::{BlobId, BlobRef};
use rustix::io::{ReadWriteFlags, preadv2};

use super::CacheKey;

/// The first read covers the header of a blob of up to 200 MiB, or all of a small one.
const FIRST_READ_BYTES: u64 = 16 << 10;

/// A piece of the header or of one frame.
pub(super) struct Part {
    pub(super) frame_index: Option<usize>,
    /// Relative to the start of the header or frame.
    pub(super) range: Range<usize>,
}

/// An open file whose header is authentic and agrees with the file's size.
pub(super) struct LocalCopy {
    file: File,
    /// The start of the file, including all of the header.
    prefix: Bytes,
    pub(super) index: FrameIndex,
}

impl LocalCopy {
    pub(super) fn open(
        directory: &BlobDirectory,
        id: BlobId,
        mode: ReadMode,
    ) -> Result<Self, BlobError> {
        let file = File::open(directory.get_path(id))?;
        let size = file.metadata()?.len();
        let mut prefix = mode.read_range(&file, 0..size.min(FIRST_READ_BYTES))?;
        let blob = parse_preamble(id, &prefix)?;
        let header_size = get_header_size(blob.size);
        if prefix.len() < header_size {
            prefix = mode.read_range(&file, 0..size.min(header_size as u64))?;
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

    pub(super) fn get_blob(&self) -> BlobRef {
        self.index.get_blob()
    }

    /// Returns the NAR bytes of a frame. This blocks.
    pub(super) fn decode_frame(&self, frame_index: usize) -> Result<FrameBuffer, BlobError> {
        let range = self.index.get_stored_range(frame_index);
        let stored = ReadMode::Blocking.read_range(&self.file, range)?;
        self.index.decode_frame(frame_index, &stored)
    }

    /// Returns whether `part` has only some of the bytes of a frame.
    pub(super) fn is_partial_frame(&self, part: &Part) -> bool {
        part.frame_index
            .is_some_and(|index| part.range.len() < self.index.get_frame_size(index))
    }

    pub(super) fn read_all(&self, mode: ReadMode) -> Result<Bytes, BlobError> {
        let stored = match self.get_size() {
            size if size == self.prefix.len() as u64 => self.prefix.clone(),
            size => mode.read_range(&self.file, 0..size)?,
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
        std::iter::once(None)
            .chain(frame_indexes)
            .map(|frame_index| {
                let whole = self.get_whole_range(frame_index);
                let clamp =
                    |offset: u64| (offset.clamp(whole.start, whole.end) - whole.start) as usize;
                let range = clamp(range.start)..clamp(range.end);
                Part { frame_index, range }
            })
            .filter(|part| !part.range.is_empty())
            .collect()
    }

    /// Returns the part's key in the memory cache, or `None` for the header.
    pub(super) fn get_cache_key(&self, part: &Part) -> Option<CacheKey> {
        let frame_index = part.frame_index?;
        let id = self.index.get_blob().id;
        let checksum = self.index.get_checksum(frame_index);
        Some(CacheKey::Frame {
            id,
            frame_index,
            checksum,
        })
    }

    /// Reads and checks the whole header or frame that `part` lies in.
    pub(super) fn read_enclosing(&self, part: &Part, mode: ReadMode) -> Result<Bytes, BlobError> {
        let Some(frame_index) = part.frame_index else {
            return Ok(self.prefix.clone());
        };
        let stored = mode.read_range(&self.file, self.index.get_stored_range(frame_index))?;
        self.index.check_checksum(frame_index, &stored)?;
        Ok(stored)
    }

    fn get_whole_range(&self, frame_index: Option<usize>) -> Range<u64> {
        match frame_index {
            Some(frame_index) => self.index.get_stored_range(frame_index),
            None => 0..self.index.get_stored_range(0).start,
        }
    }
}

impl NarReader for LocalCopy {
    fn get_nar_size(&self) -> u64 {
        self.get_blob().size
    }

    fn read_range(&self, range: Range<u64>, output: &mut Vec<u8>) -> Result<(), BlobError> {
        for (frame_index, range) in split_at_frames(range) {
            output.extend(&self.decode_frame(frame_index)?[range]);
        }
        Ok(())
    }
}

/// Most reads hit the page cache and cost less than a handoff to another thread. So a read is
/// first tried on the async thread, and repeated on a blocking one after any error.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadMode {
    PageCacheOnly,
    Blocking,
}

impl ReadMode {
    fn read_range(self, file: &File, range: Range<u64>) -> io::Result<Bytes> {
        let mut buffer = vec![0; (range.end - range.start) as usize];
        if self == Self::Blocking {
            file.read_exact_at(&mut buffer, range.start)?;
        } else if preadv2(
            file,
            &mut [IoSliceMut::new(&mut buffer)],
            range.start,
            ReadWriteFlags::NOWAIT,
        )? < buffer.len()
        {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(buffer.into())
    }
}
