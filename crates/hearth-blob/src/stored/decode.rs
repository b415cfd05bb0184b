//! Verifies a whole stored blob as a stream.

use std::io::{self, Write};

use hearth_core::BlobRef;

use super::{FrameIndex, get_header_size};
use crate::BlobError;

/// Decodes the stored bytes written to it. Only authenticated NAR bytes reach the output.
pub struct Decoder<W> {
    blob: BlobRef,
    output: W,
    index: Option<FrameIndex>,
    next_frame_index: usize,
    /// The part of the header or of the next frame that has arrived.
    partial: Vec<u8>,
}

impl<W: Write> Decoder<W> {
    pub fn new(blob: BlobRef, output: W) -> Self {
        Self {
            blob,
            output,
            index: None,
            next_frame_index: 0,
            partial: Vec::new(),
        }
    }

    /// Consumes the next stored bytes. After an error, the decoder must be dropped.
    pub fn push(&mut self, mut input: &[u8]) -> Result<(), BlobError> {
        while !input.is_empty() {
            let size = self
                .get_next_size()
                .ok_or_else(|| BlobError::corrupt(self.blob.id, "bytes follow the last frame"))?;
            let (part, rest) = input.split_at(input.len().min(size - self.partial.len()));
            input = rest;
            if part.len() == size {
                self.decode_part(part)?;
            } else {
                self.partial.extend_from_slice(part);
                if self.partial.len() == size {
                    let complete = std::mem::take(&mut self.partial);
                    self.decode_part(&complete)?;
                }
            }
        }
        Ok(())
    }

    /// Checks that every frame has arrived.
    pub fn finish(self) -> Result<W, BlobError> {
        match self.get_next_size() {
            None => Ok(self.output),
            Some(size) => {
                let part = match self.index {
                    Some(_) => format!("frame {}", self.next_frame_index),
                    None => "the header".into(),
                };
                let reason = format!(
                    "{part} is truncated after {} of {size} bytes",
                    self.partial.len()
                );
                Err(BlobError::corrupt(self.blob.id, reason))
            }
        }
    }

    /// Returns the stored size of the header or of the next frame, or `None` at the end.
    fn get_next_size(&self) -> Option<usize> {
        let Some(index) = &self.index else {
            return Some(get_header_size(self.blob.size));
        };
        (self.next_frame_index < index.get_frame_count()).then(|| {
            let range = index.get_stored_range(self.next_frame_index);
            (range.end - range.start) as usize
        })
    }

    fn decode_part(&mut self, stored: &[u8]) -> Result<(), BlobError> {
        match &self.index {
            None => self.index = Some(FrameIndex::parse(self.blob, stored)?),
            Some(index) => {
                let nar = index.decode_frame(self.next_frame_index, stored)?;
                self.output.write_all(&nar)?;
                self.next_frame_index += 1;
            }
        }
        Ok(())
    }
}

impl<W: Write> Write for Decoder<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.push(bytes)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

/// Verifies a stored blob held in memory and returns its NAR.
pub fn decode_nar(blob: BlobRef, stored: &[u8]) -> Result<Vec<u8>, BlobError> {
    let mut decoder = Decoder::new(blob, Vec::new());
    decoder.push(stored)?;
    decoder.finish()
}
