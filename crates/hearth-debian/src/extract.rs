//! Downloads one file of an output, without creating a directory that an interrupt would leave behind.

use std::io::{self, Write};

use anyhow::ensure;
use hearth_blob::{NarParser, NarVisitor};
use hearth_core::BlobRef;
use hearth_transfer::Fetcher;

/// Writes to `writer` the first regular file of the output `blob` whose name ends with `suffix`,
/// in the subdirectory `directory` or else at the top. It may have at most `max_bytes`.
pub(crate) async fn fetch_output_file<W: Write + Send + 'static>(
    fetcher: &Fetcher,
    blob: BlobRef,
    directory: Option<&str>,
    suffix: &'static str,
    max_bytes: u64,
    writer: W,
) -> anyhow::Result<W> {
    let extractor = Extractor {
        expected_path: std::iter::once("")
            .chain(directory)
            .map(Vec::from)
            .collect(),
        suffix,
        path: Vec::new(),
        state: State::Searching,
        remaining_bytes: Some(max_bytes),
        writer,
    };
    let extractor = fetcher
        .fetch_to_writer(blob, NarParser::new(extractor))
        .await?
        .finish()?;
    ensure!(
        extractor.state == State::Finished,
        "the output has no file *{suffix}"
    );
    ensure!(
        extractor.remaining_bytes.is_some(),
        "the file *{suffix} exceeds {max_bytes} bytes"
    );
    Ok(extractor.writer)
}

#[derive(PartialEq, Eq)]
enum State {
    Searching,
    Copying,
    Finished,
}

struct Extractor<W> {
    /// The names of the file's directories, of which the root's is empty.
    expected_path: Vec<Vec<u8>>,
    suffix: &'static str,
    path: Vec<Vec<u8>>,
    state: State,
    /// `None` once the file exceeds its limit.
    remaining_bytes: Option<u64>,
    writer: W,
}

impl<W: Write> NarVisitor for Extractor<W> {
    fn begin_directory(&mut self, name: &[u8]) -> io::Result<()> {
        self.path.push(name.to_vec());
        Ok(())
    }

    fn end_directory(&mut self) -> io::Result<()> {
        self.path.pop();
        Ok(())
    }

    fn begin_file(&mut self, name: &[u8], _: bool) -> io::Result<()> {
        if self.state == State::Searching
            && self.path == self.expected_path
            && name.ends_with(self.suffix.as_bytes())
        {
            self.state = State::Copying;
        }
        Ok(())
    }

    fn write_contents(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.state == State::Copying {
            self.remaining_bytes = self
                .remaining_bytes
                .and_then(|count| count.checked_sub(bytes.len() as u64));
            if self.remaining_bytes.is_some() {
                self.writer.write_all(bytes)?;
            }
        }
        Ok(())
    }

    fn end_file(&mut self) -> io::Result<()> {
        if self.state == State::Copying {
            self.state = State::Finished;
        }
        Ok(())
    }
}
