//! Compresses a NAR stream into the stored format.

use std::cell::RefCell;
use std::io::{self, Cursor, Seek, Write};
use std::path::Path;

use hearth_core::BlobRef;
use zstd::zstd_safe::{self, CCtx};

use super::index::check_size;
use super::{FrameIndex, VerifiedFrame, get_header_size};
use crate::{BlobError, write_nar};

const COMPRESSION_LEVEL: i32 = 3;

thread_local! {
    pub(super) static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
}

/// Encodes the NAR bytes written to it. The blob must be known first, because its size fixes the
/// size of the header.
pub struct Encoder<W> {
    output: W,
    index: FrameIndex,
    partial_frame: Vec<u8>,
}

impl<W: Write + Seek> Encoder<W> {
    /// Starts a stored blob in the empty `output`.
    pub fn new(blob: BlobRef, mut output: W) -> Result<Self, BlobError> {
        check_size(blob.size)?;
        output.write_all(&vec![0; get_header_size(blob.size)])?;
        Ok(Self {
            output,
            index: FrameIndex::new(blob),
            partial_frame: Vec::new(),
        })
    }

    /// Checks that the bytes were those of the blob, writes the header, and rewinds the output.
    pub fn finish(mut self) -> Result<W, BlobError> {
        self.index.check_root()?;
        self.output.rewind()?;
        self.output.write_all(&self.index.encode_header())?;
        self.output.rewind()?;
        Ok(self.output)
    }

    /// Appends a frame from another copy of the blob. Do not mix this with `write`.
    pub(crate) fn copy_frame(&mut self, frame: &VerifiedFrame) -> io::Result<()> {
        assert!(
            !frame.stored.is_empty(),
            "the frame's stored bytes were freed"
        );
        self.index
            .push_frame(frame.stored.len(), frame.checksum, frame.hash);
        self.output.write_all(&frame.stored)
    }

    fn write_frame(&mut self, nar: &[u8]) -> io::Result<()> {
        let mut stored = Vec::with_capacity(zstd_safe::compress_bound(nar.len()));
        COMPRESSOR
            .with_borrow_mut(|compressor| compressor.compress(&mut stored, nar, COMPRESSION_LEVEL))
            .map_err(|code| io::Error::other(zstd_safe::get_error_name(code)))?;
        let hash = self.index.hash_frame(self.index.get_frame_count(), nar);
        self.index
            .push_frame(stored.len(), crc32fast::hash(&stored), hash);
        self.output.write_all(&stored)
    }
}

impl<W: Write + Seek> Write for Encoder<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let frame_size = self.index.get_nar_size(self.index.get_frame_count());
        if frame_size == 0 && !bytes.is_empty() {
            let reason = format!(
                "the archive exceeds its size of {} bytes",
                self.index.get_blob().size
            );
            return Err(self.index.create_error(reason).into());
        }
        let part = &bytes[..bytes.len().min(frame_size - self.partial_frame.len())];
        if part.is_empty() {
            return Ok(0);
        } else if part.len() == frame_size {
            self.write_frame(part)?;
        } else {
            self.partial_frame.extend_from_slice(part);
            if self.partial_frame.len() == frame_size {
                let frame = std::mem::take(&mut self.partial_frame);
                self.write_frame(&frame)?;
            }
        }
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Encodes an archive held in memory. `blob` is `BlobRef::from_nar(nar)`.
pub fn encode_nar(blob: BlobRef, nar: &[u8]) -> Result<Vec<u8>, BlobError> {
    let mut encoder = Encoder::new(blob, Cursor::new(Vec::new()))?;
    encoder.write_all(nar)?;
    Ok(encoder.finish()?.into_inner())
}

/// Encodes the tree at `path` into `output`. It fails if the tree no longer hashes to `blob`.
pub fn encode_path<W: Write + Seek>(blob: BlobRef, path: &Path, output: W) -> Result<W, BlobError> {
    let mut encoder = Encoder::new(blob, output)?;
    write_nar(path, &mut encoder)?;
    encoder.finish()
}
