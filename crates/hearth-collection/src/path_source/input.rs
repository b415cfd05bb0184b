//! The buffered reader of one level of encoding.

use std::cell::Cell;
use std::io::{self, BufRead, Read};

use hearth_io::key_file::contains_private_key;

pub(super) const CHUNK_BYTES: usize = 1 << 16;
/// Exceeds the length of a Hearth key.
const HISTORY_BYTES: usize = 128;

/// It reports an error of its source as the end of input, so that no decoder above it takes that
/// error for its own. It searches every byte for a Hearth key, including a container's headers.
pub(super) struct Input<'a> {
    source: &'a mut dyn Read,
    /// The limit that all levels of one file share.
    remaining_bytes: &'a Cell<u64>,
    buffer: Vec<u8>,
    /// The index of the next byte in `buffer`.
    index: usize,
    is_exhausted: bool,
    /// The number of consumed bytes.
    pub(super) position: u64,
    pub(super) error: Option<io::Error>,
    pub(super) has_hearth_key: bool,
}

impl<'a> Input<'a> {
    pub(super) fn new(source: &'a mut dyn Read, remaining_bytes: &'a Cell<u64>) -> Self {
        Self {
            source,
            remaining_bytes,
            buffer: Vec::new(),
            index: 0,
            is_exhausted: false,
            position: 0,
            error: None,
            has_hearth_key: false,
        }
    }

    /// Returns at least `byte_count` bytes, up to [`CHUNK_BYTES`], unless the input ends earlier.
    pub(super) fn peek_bytes(&mut self, byte_count: usize) -> &[u8] {
        if self.buffer.len() - self.index < byte_count && !self.is_exhausted {
            self.read_chunk();
        }
        &self.buffer[self.index..]
    }

    fn read_chunk(&mut self) {
        self.buffer
            .drain(..self.index.saturating_sub(HISTORY_BYTES));
        self.index = self.index.min(HISTORY_BYTES);
        let old_length = self.buffer.len();
        let mut chunk = self
            .source
            .take(self.remaining_bytes.get().min(CHUNK_BYTES as u64));
        self.error = chunk.read_to_end(&mut self.buffer).err();
        let byte_count = self.buffer.len() - old_length;
        self.is_exhausted = byte_count < CHUNK_BYTES || self.error.is_some();
        self.remaining_bytes
            .update(|count| count.saturating_sub(byte_count as u64));
        let bytes = &self.buffer[old_length.saturating_sub(HISTORY_BYTES)..];
        self.has_hearth_key |= contains_private_key(bytes).expect("a slice is readable");
    }

    /// Skips the padding after a container.
    pub(super) fn skip_zeros(&mut self) {
        while let count @ 1.. = self
            .peek_bytes(1)
            .iter()
            .take_while(|byte| **byte == 0)
            .count()
        {
            self.consume(count);
        }
    }
}

impl Read for Input<'_> {
    fn read(&mut self, destination: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.peek_bytes(1).read(destination)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

impl BufRead for Input<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        Ok(self.peek_bytes(1))
    }

    fn consume(&mut self, byte_count: usize) {
        self.index += byte_count;
        self.position += byte_count as u64;
    }
}
