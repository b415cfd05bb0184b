//! Random access to the archive of a tree on disk, without a copy of its file contents.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::FileExt;

use super::write::{TokenWriter, open_file, write_node};
use crate::{BlobError, NarReader};

#[derive(Debug)]
enum Extent {
    Tokens(Vec<u8>),
    File(PathBuf),
}

/// Reads ranges of the NAR of an unpacked tree. It hashes nothing.
#[derive(Debug, Default)]
pub struct TreeReader {
    /// Each extent with its range in the NAR. The ranges are consecutive.
    extents: Vec<(Range<u64>, Extent)>,
}

impl TreeReader {
    /// Reads the metadata of every node at or below `path`.
    pub fn open(path: &Path) -> Result<Self, BlobError> {
        let mut reader = Self::default();
        let add_file = |reader: &mut &mut Self, path: &Path, size| {
            let start = reader.get_nar_size();
            reader
                .extents
                .push((start..start + size, Extent::File(path.to_owned())));
            Ok(())
        };
        let mut writer = TokenWriter::new(&mut reader)?;
        write_node(&mut writer, path, 0, &mut 0, &add_file)?;
        Ok(reader)
    }
}

impl Write for TreeReader {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let start = self.get_nar_size();
        let end = start + bytes.len() as u64;
        if let Some((range, Extent::Tokens(tokens))) = self.extents.last_mut() {
            tokens.extend_from_slice(bytes);
            range.end = end;
        } else {
            self.extents
                .push((start..end, Extent::Tokens(bytes.to_vec())));
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl NarReader for TreeReader {
    fn get_nar_size(&self) -> u64 {
        self.extents.last().map_or(0, |(range, _)| range.end)
    }

    fn read_range(&self, range: Range<u64>, output: &mut Vec<u8>) -> Result<(), BlobError> {
        let first_index = self
            .extents
            .partition_point(|(each, _)| each.end <= range.start);
        let extents = self.extents[first_index..].iter();
        for (extent_range, extent) in extents.take_while(|(each, _)| each.start < range.end) {
            let start = range.start.max(extent_range.start);
            let size = (range.end.min(extent_range.end) - start) as usize;
            let offset = start - extent_range.start;
            match extent {
                Extent::Tokens(tokens) => output.extend(&tokens[offset as usize..][..size]),
                Extent::File(path) => {
                    let output_offset = output.len();
                    output.resize(output_offset + size, 0);
                    open_file(path)?.read_exact_at(&mut output[output_offset..], offset)?;
                }
            }
        }
        Ok(())
    }
}
