//! The leaves and the Merkle tree as flat files, laid out so that a tile is one byte range.
//!
//! - `leaves`: each leaf with its 16-bit length, as in an entry bundle.
//! - `offsets`: for each leaf, its end offset in `leaves` (8 bytes) and its CRC-32 (4 bytes).
//! - `hashes-<level>`: the hashes of one tile level.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use hearth_tlog::{
    Frontier, Hash, HashTile, TILE_HEIGHT, TILE_WIDTH, TileId, TileKind, TileReader,
    append_bundle_entry, hash_leaf,
};

use crate::StoreError;

const OFFSET_BYTES: usize = 12;
const HASH_BYTES: u64 = 32;
const TILE_BYTES: u64 = TILE_WIDTH * HASH_BYTES;
/// Enough tile levels for 2^48 leaves.
const LEVEL_COUNT: usize = 6;

/// Exceeds what a file usually gains between two snapshots.
const WRITEBACK_BYTES: u64 = 64 << 20;

/// Read access to the files. Callers stay below a size that [`LeafWriter::flush`] has returned.
pub(crate) struct LeafFiles {
    leaves: File,
    offsets: File,
    hashes: Vec<File>,
    /// For each level, the bytes after its last full tile. They have no parent hash yet.
    partial_tiles: parking_lot::Mutex<Vec<Tail>>,
}

fn read_range(file: &File, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    match file.read_exact_at(&mut bytes, range.start) {
        Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
            Err(StoreError::Corrupt(error.to_string()))
        }
        result => Ok(result.map(|()| bytes)?),
    }
}

fn parse_offset(bytes: &[u8; OFFSET_BYTES]) -> (u64, u32) {
    borsh::from_slice(bytes).expect("12 bytes hold a u64 and a u32")
}

impl LeafFiles {
    /// Returns the offset of the first leaf of `range`, and each leaf's end offset and checksum.
    fn read_offsets(&self, range: Range<u64>) -> Result<(u64, Vec<(u64, u32)>), StoreError> {
        let entry_bytes = OFFSET_BYTES as u64;
        let bytes = read_range(
            &self.offsets,
            range.start.saturating_sub(1) * entry_bytes..range.end * entry_bytes,
        )?;
        let mut offsets = bytes.as_chunks().0.iter().map(parse_offset);
        let start = if range.start == 0 {
            0
        } else {
            offsets.next().map_or(0, |(end, _)| end)
        };
        Ok((start, offsets.collect()))
    }

    /// Returns the leaves of `range` in bundle format, each checked against its checksum. It stops
    /// after the leaf that reaches `max_bytes`.
    pub(crate) fn read_bundle(
        &self,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<u8>, StoreError> {
        let refuse =
            || StoreError::Corrupt(format!("a leaf in {range:?} does not match its checksum"));
        let (start, offsets) = self.read_offsets(range.clone())?;
        let mut end = start;
        let mut parts = Vec::with_capacity(offsets.len());
        for (next_end, checksum) in offsets {
            if !next_end
                .checked_sub(end)
                .is_some_and(|length| (2..=2 + u64::from(u16::MAX)).contains(&length))
            {
                return Err(refuse());
            }
            parts.push((
                (end - start) as usize..(next_end - start) as usize,
                checksum,
            ));
            end = next_end;
            if end - start >= max_bytes {
                break;
            }
        }
        let bundle = read_range(&self.leaves, start..end)?;
        let is_valid = parts
            .into_iter()
            .all(|(part, checksum)| crc32fast::hash(&bundle[part]) == checksum);
        is_valid.then_some(bundle).ok_or_else(refuse)
    }

    fn read_hashes(&self, level: u8, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
        read_range(
            &self.hashes[usize::from(level)],
            range.start * HASH_BYTES..range.end * HASH_BYTES,
        )
    }

    /// Returns a tile. A hash tile of any width is checked against the parent hash of the full tile,
    /// or against the copy in memory while that is not full.
    pub(crate) fn read_tile(&self, tile: TileId) -> Result<Vec<u8>, StoreError> {
        let TileKind::Hashes { level } = tile.kind else {
            return self.read_bundle(tile.get_range(), u64::MAX);
        };
        let range = tile.get_range();
        let partial_tile = self
            .partial_tiles
            .lock()
            .get(usize::from(level))
            .filter(|partial| partial.offset == range.start * HASH_BYTES)
            .map(|partial| partial.bytes.clone());
        let mut bytes;
        let is_intact = if let Some(partial_tile) = partial_tile {
            bytes = self.read_hashes(level, range)?;
            partial_tile.starts_with(&bytes)
        } else {
            bytes = self.read_hashes(level, range.start..range.start + TILE_WIDTH)?;
            let mut frontier = Frontier::default();
            bytes
                .as_chunks()
                .0
                .iter()
                .for_each(|hash| frontier.push(*hash));
            bytes.truncate(((range.end - range.start) * HASH_BYTES) as usize);
            self.read_hashes(level + 1, tile.index..tile.index + 1)? == frontier.compute_root()
        };
        is_intact
            .then_some(bytes)
            .ok_or_else(|| StoreError::Corrupt(format!("{tile} does not match the tree")))
    }

    /// Runs `prove` over the tree of `size` leaves.
    pub(crate) fn read_tree<T>(
        &self,
        size: u64,
        prove: impl FnOnce(&mut &mut dyn hearth_tlog::SubtreeReader) -> Result<T, hearth_tlog::Error>,
    ) -> Result<T, StoreError> {
        let mut read_error = None;
        let mut reader = TileReader::new(size, |tile| match self.read_tile(tile) {
            Ok(bytes) => HashTile::parse(&bytes),
            Err(error) => Err(hearth_tlog::Error::TileUnavailable {
                tile,
                cause: read_error.insert(error).to_string(),
            }),
        });
        let result = prove(&mut (&mut reader as _));
        result.map_err(|error| read_error.unwrap_or_else(|| StoreError::Corrupt(error.to_string())))
    }

    pub(crate) fn compute_root(&self, size: u64) -> Result<Hash, StoreError> {
        self.read_tree(size, |reader| hearth_tlog::compute_root(reader, size))
    }

    pub(super) fn sync(&self) -> std::io::Result<()> {
        [&self.leaves, &self.offsets]
            .into_iter()
            .chain(&self.hashes)
            .try_for_each(|file| {
                hearth_store::write_back_file(file.path(), WRITEBACK_BYTES);
                file.sync_data()
            })
    }
}

/// Bytes that belong at the end of a file.
#[derive(Default)]
struct Tail {
    offset: u64,
    bytes: Vec<u8>,
}

impl Tail {
    /// Drops what a crash left in `file` after `length` bytes.
    fn open(file: &File, length: u64) -> Result<Self, StoreError> {
        if file.metadata()?.len() < length {
            return Err(StoreError::Corrupt(format!(
                "{} is truncated to less than {length} bytes",
                file.path().display()
            )));
        }
        file.set_len(length)?;
        Ok(Self {
            offset: length,
            bytes: Vec::new(),
        })
    }

    fn flush(&mut self, file: &File) -> std::io::Result<()> {
        file.write_all_at(&self.bytes, self.offset)?;
        self.offset += self.bytes.len() as u64;
        self.bytes.clear();
        Ok(())
    }
}

/// Buffers appends, so that a batch of any length costs about three writes.
pub struct LeafWriter {
    files: Arc<LeafFiles>,
    frontier: Frontier,
    flushed_size: u64,
    leaves: Tail,
    offsets: Tail,
    hashes: Vec<Tail>,
}

impl LeafWriter {
    /// Opens the files in `directory` and truncates them to `size` leaves.
    pub(super) fn open(directory: &Path, size: u64) -> Result<Self, StoreError> {
        let open = |name: &str| {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(directory.join(name))
        };
        let hashes = (0..LEVEL_COUNT)
            .map(|level| open(&format!("hashes-{level}")))
            .collect::<Result<Vec<_>, _>>()?;
        // The caller checks the root, which these determine.
        let read_partial_tile = |(level, file)| {
            let end = size / TILE_WIDTH.pow(level) * HASH_BYTES;
            let offset = end - end % TILE_BYTES;
            read_range(file, offset..end).map(|bytes| Tail { offset, bytes })
        };
        let partial_tiles: Result<Vec<_>, _> = (0..).zip(&hashes).map(read_partial_tile).collect();
        let files = Arc::new(LeafFiles {
            partial_tiles: partial_tiles?.into(),
            leaves: open("leaves")?,
            offsets: open("offsets")?,
            hashes,
        });
        hearth_io::fs::sync_directory(directory)?;
        // Reading the last leaf checks the end offset.
        files.read_bundle(size.saturating_sub(1)..size, u64::MAX)?;
        let open_level =
            |(level, file)| Tail::open(file, size / TILE_WIDTH.pow(level) * HASH_BYTES);
        Ok(Self {
            frontier: files.read_tree(size, |reader| Frontier::read(reader, size))?,
            flushed_size: size,
            leaves: Tail::open(&files.leaves, files.read_offsets(size..size)?.0)?,
            offsets: Tail::open(&files.offsets, size * OFFSET_BYTES as u64)?,
            hashes: (0..)
                .zip(&files.hashes)
                .map(open_level)
                .collect::<Result<_, _>>()?,
            files,
        })
    }

    pub(super) fn get_files(&self) -> &Arc<LeafFiles> {
        &self.files
    }

    pub(super) fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub(super) fn append(&mut self, leaf: &[u8]) {
        let start = self.leaves.bytes.len();
        append_bundle_entry(&mut self.leaves.bytes, leaf).expect("admission limits the leaf size");
        self.offsets
            .bytes
            .extend((self.leaves.offset + self.leaves.bytes.len() as u64).to_le_bytes());
        self.offsets
            .bytes
            .extend(crc32fast::hash(&self.leaves.bytes[start..]).to_le_bytes());
        self.frontier.push_with(hash_leaf(leaf), |height, hash| {
            if height % TILE_HEIGHT == 0 {
                self.hashes[usize::from(height / TILE_HEIGHT)]
                    .bytes
                    .extend(hash);
            }
        });
    }

    pub(super) fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError> {
        let Some(buffer_index) = index.checked_sub(self.flushed_size) else {
            let mut bundle = self.files.read_bundle(index..index + 1, u64::MAX)?;
            bundle.drain(..2);
            return Ok(bundle);
        };
        let offsets = self.offsets.bytes.as_chunks().0;
        let get_end = |index: u64| {
            Some((parse_offset(offsets.get(index as usize)?).0 - self.leaves.offset) as usize)
        };
        let end = get_end(buffer_index)
            .ok_or_else(|| StoreError::Corrupt(format!("leaf {index} is missing")))?;
        let start = buffer_index.checked_sub(1).and_then(get_end).unwrap_or(0);
        Ok(self.leaves.bytes[start + 2..end].to_vec())
    }

    /// Writes the buffers to the page cache, and returns the size that readers may now use.
    pub(super) fn flush(&mut self) -> std::io::Result<u64> {
        self.leaves.flush(&self.files.leaves)?;
        self.offsets.flush(&self.files.offsets)?;
        for (partial, tail) in self.files.partial_tiles.lock().iter_mut().zip(&self.hashes) {
            partial.bytes.extend(&tail.bytes);
            let full_bytes = partial.bytes.len() as u64 / TILE_BYTES * TILE_BYTES;
            partial.bytes.drain(..full_bytes as usize);
            partial.offset += full_bytes;
        }
        self.hashes
            .iter_mut()
            .zip(&self.files.hashes)
            .try_for_each(|(tail, file)| tail.flush(file))?;
        self.flushed_size = self.frontier.size();
        Ok(self.flushed_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_hash_is_found_at_every_tile_width() {
        for size in [200, 300] {
            let directory = tempfile::tempdir().unwrap();
            let mut writer = LeafWriter::open(directory.path(), 0).unwrap();
            (0..size).for_each(|index: u64| writer.append(&index.to_le_bytes()));
            writer.flush().unwrap();
            let files = writer.get_files();
            files.compute_root(100).unwrap();
            files.hashes[0]
                .write_all_at(&[0; 32], 7 * HASH_BYTES)
                .unwrap();
            assert!(matches!(
                files.compute_root(100),
                Err(StoreError::Corrupt(_))
            ));
        }
    }
}
