//! The leaves and the Merkle tree as append-only files.
//!
//! - `leaves`: one Zstandard frame for each full block of [`BLOCK_LENGTH`] leaves, in bundle format.
//! - `offsets`: for each block, its end offset in `leaves` (8 bytes) and its CRC-32 (4 bytes).
//! - `hashes-<level>`: the hashes of one tile level, from 1 on. Those of level 0 are recomputed.
//!
//! The leaves after the last full block are the *open block*. The caller saves it with each snapshot.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use hearth_tlog::{
    Frontier, Hash, HashTile, TILE_HEIGHT, TILE_WIDTH, TileId, TileKind, TileReader,
    append_bundle_entry, hash_leaf, split_bundle,
};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::StoreError;

/// Divides the width of a tile. Four times as many leaves compress only 2% better.
const BLOCK_LENGTH: u64 = 64;
const COMPRESSION_LEVEL: i32 = 1;
const OFFSET_BYTES: usize = 12;
const LEAF_LENGTH_BYTES: usize = 2;
/// Exceeds a block of the largest leaves, also if it is incompressible.
const MAX_FRAME_BYTES: u64 = BLOCK_LENGTH << 17;
const HASH_BYTES: u64 = 32;
const TILE_BYTES: u64 = TILE_WIDTH * HASH_BYTES;
/// Enough tile levels for 2^48 leaves.
const LEVEL_COUNT: u32 = 6;
/// With [`MAX_CACHED_BLOCK_BYTES`], at most 16 MiB.
const CACHED_BLOCK_COUNT: usize = 256;
const MAX_CACHED_BLOCK_BYTES: usize = 64 << 10;
const CACHED_TILE_COUNT: usize = 256;

/// Exceeds what a file usually gains between two snapshots.
const WRITEBACK_BYTES: u64 = 64 << 20;

/// The end of the tree, which has no checksum or parent hash on disk yet.
#[derive(Default)]
struct Edge {
    size: u64,
    open_block: Bytes,
    /// For each level, the hashes after its last full tile.
    partial_tiles: Vec<Vec<u8>>,
}

/// Read access to the files. Callers stay below a size that [`LeafWriter::flush`] has returned.
pub(crate) struct LeafFiles {
    leaves: File,
    offsets: File,
    /// From level 1 on.
    hashes: Vec<File>,
    edge: Mutex<Edge>,
    /// Full blocks, by index.
    block_cache: Cache<u64, Bytes>,
    /// Verified full hash tiles, by level and index.
    tile_cache: Cache<(u8, u64), Bytes>,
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

/// It covers `block_index`, so that a misdirected write of both files is found too.
fn compute_checksum(block_index: u64, frame: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(block_index as u32);
    hasher.update(frame);
    hasher.finalize()
}

fn split_leaves(bundle: &[u8]) -> Result<Vec<&[u8]>, StoreError> {
    split_bundle(bundle).map_err(|error| StoreError::Corrupt(error.to_string()))
}

fn count_hashes(size: u64, level: u32) -> u64 {
    size / TILE_WIDTH.pow(level)
}

impl LeafFiles {
    /// Returns the end offset and the checksum of the last of the first `block_count` blocks.
    fn read_offset(&self, block_count: u64) -> Result<(u64, u32), StoreError> {
        let end = block_count * OFFSET_BYTES as u64;
        let Some(start) = end.checked_sub(OFFSET_BYTES as u64) else {
            return Ok((0, 0));
        };
        Ok(borsh::from_slice(&read_range(&self.offsets, start..end)?)?)
    }

    /// Returns the block in bundle format, checked against its checksum.
    fn read_block(&self, block_index: u64) -> Result<Bytes, StoreError> {
        let edge = self.edge.lock();
        if block_index == edge.size / BLOCK_LENGTH {
            return Ok(edge.open_block.clone());
        }
        drop(edge);
        if let Some(block) = self.block_cache.get(&block_index) {
            return Ok(block);
        }
        let (start, _) = self.read_offset(block_index)?;
        let (end, checksum) = self.read_offset(block_index + 1)?;
        let frame = (end.wrapping_sub(start) <= MAX_FRAME_BYTES && start < end)
            .then(|| read_range(&self.leaves, start..end))
            .transpose()?
            .filter(|frame| compute_checksum(block_index, frame) == checksum)
            .ok_or_else(|| {
                StoreError::Corrupt(format!(
                    "leaf block {block_index} does not match its checksum"
                ))
            })?;
        let capacity = zstd::zstd_safe::get_frame_content_size(&frame)
            .ok()
            .flatten();
        let block = Bytes::from(zstd::bulk::decompress(
            &frame,
            capacity.unwrap_or(0) as usize,
        )?);
        if block.len() <= MAX_CACHED_BLOCK_BYTES {
            self.block_cache.insert(block_index, block.clone());
        }
        Ok(block)
    }

    /// Returns the leaves of `range` in bundle format. It stops after the leaf that reaches `max_bytes`.
    pub(crate) fn read_bundle(
        &self,
        mut range: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<u8>, StoreError> {
        let mut bundle = Vec::new();
        while !range.is_empty() {
            let block = self.read_block(range.start / BLOCK_LENGTH)?;
            let leaves = split_leaves(&block)?;
            let leaves = leaves.get((range.start % BLOCK_LENGTH) as usize..);
            let leaves = leaves.filter(|leaves| !leaves.is_empty());
            let missing_error = || StoreError::Corrupt(format!("leaf {} is missing", range.start));
            for leaf in leaves.ok_or_else(missing_error)? {
                append_bundle_entry(&mut bundle, leaf).expect("the leaf is from a bundle");
                range.start += 1;
                if range.is_empty() || bundle.len() as u64 >= max_bytes {
                    return Ok(bundle);
                }
            }
        }
        Ok(bundle)
    }

    fn read_hashes(&self, level: u32, range: Range<u64>) -> Result<Vec<u8>, StoreError> {
        let Some(file_index) = (level as usize).checked_sub(1) else {
            let bundle = self.read_bundle(range, u64::MAX)?;
            let leaves = split_leaves(&bundle)?;
            return Ok(leaves.into_iter().flat_map(hash_leaf).collect());
        };
        read_range(
            &self.hashes[file_index],
            range.start * HASH_BYTES..range.end * HASH_BYTES,
        )
    }

    /// Returns the hashes of a full tile, checked against its parent hash.
    fn read_full_tile(&self, level: u32, index: u64) -> Result<Bytes, StoreError> {
        let bytes = self.read_hashes(level, index * TILE_WIDTH..(index + 1) * TILE_WIDTH)?;
        let mut frontier = Frontier::default();
        for hash in bytes.as_chunks().0 {
            frontier.push(*hash);
        }
        if self.read_hashes(level + 1, index..index + 1)? != frontier.compute_root() {
            return Err(StoreError::Corrupt(format!(
                "tile {index} of level {level} does not match the tree"
            )));
        }
        Ok(bytes.into())
    }

    pub(crate) fn read_tile(&self, tile: TileId) -> Result<Vec<u8>, StoreError> {
        let range = tile.get_range();
        let TileKind::Hashes { level } = tile.kind else {
            return self.read_bundle(range, u64::MAX);
        };
        let copy_prefix = |bytes: &[u8]| {
            let prefix = bytes.get(..((range.end - range.start) * HASH_BYTES) as usize);
            let missing_error = || StoreError::Corrupt(format!("{tile} is missing"));
            prefix.map(<[u8]>::to_vec).ok_or_else(missing_error)
        };
        let edge = self.edge.lock();
        if tile.index == count_hashes(edge.size, u32::from(level) + 1) {
            return copy_prefix(&edge.partial_tiles[usize::from(level)]);
        }
        drop(edge);
        let read = || self.read_full_tile(level.into(), tile.index);
        copy_prefix(
            &self
                .tile_cache
                .get_or_insert_with(&(level, tile.index), read)?,
        )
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
    /// The leaves from the start of the readers' open block on, in bundle format.
    bundle: Vec<u8>,
    /// The end of each leaf in `bundle`.
    leaf_ends: Vec<usize>,
    compressor: zstd::bulk::Compressor<'static>,
    leaves: Tail,
    offsets: Tail,
    /// The hashes of each level since the last flush.
    new_hashes: Vec<Vec<u8>>,
}

impl LeafWriter {
    /// Opens the files in `directory` and truncates them to `size` leaves, which end with
    /// `open_block`. The caller checks the root.
    pub(crate) fn open(
        directory: &Path,
        size: u64,
        open_block: Vec<u8>,
    ) -> Result<Self, StoreError> {
        let open = |name: &str| {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(directory.join(name))
        };
        let hashes = (1..LEVEL_COUNT).map(|level| open(&format!("hashes-{level}")));
        let files = Arc::new(LeafFiles {
            leaves: open("leaves")?,
            offsets: open("offsets")?,
            hashes: hashes.collect::<Result<_, _>>()?,
            edge: Mutex::new(Edge {
                size,
                open_block: open_block.clone().into(),
                partial_tiles: Vec::new(),
            }),
            block_cache: Cache::new(CACHED_BLOCK_COUNT),
            tile_cache: Cache::new(CACHED_TILE_COUNT),
        });
        hearth_io::fs::sync_directory(directory)?;
        for level in 0..LEVEL_COUNT {
            let end = count_hashes(size, level);
            let partial_tile = files.read_hashes(level, end - end % TILE_WIDTH..end)?;
            files.edge.lock().partial_tiles.push(partial_tile);
        }
        for (level, file) in (1..).zip(&files.hashes) {
            Tail::open(file, count_hashes(size, level) * HASH_BYTES)?;
        }
        let block_count = size / BLOCK_LENGTH;
        // Reading the last full block checks the end offset.
        files.read_block(block_count.saturating_sub(1))?;
        let leaf_ends = split_leaves(&open_block)?.into_iter().scan(0, |end, leaf| {
            *end += LEAF_LENGTH_BYTES + leaf.len();
            Some(*end)
        });
        Ok(Self {
            frontier: files.read_tree(size, |reader| Frontier::read(reader, size))?,
            leaf_ends: leaf_ends.collect(),
            bundle: open_block,
            compressor: zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?,
            leaves: Tail::open(&files.leaves, files.read_offset(block_count)?.0)?,
            offsets: Tail::open(&files.offsets, block_count * OFFSET_BYTES as u64)?,
            new_hashes: vec![Vec::new(); LEVEL_COUNT as usize],
            files,
        })
    }

    pub(super) fn get_files(&self) -> &Arc<LeafFiles> {
        &self.files
    }

    pub(crate) fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// Call it directly after [`Self::flush`].
    pub(super) fn get_open_block(&self) -> &Vec<u8> {
        &self.bundle
    }

    pub(crate) fn append(&mut self, leaf: &[u8]) {
        append_bundle_entry(&mut self.bundle, leaf).expect("admission limits the leaf size");
        self.leaf_ends.push(self.bundle.len());
        self.frontier.push_with(hash_leaf(leaf), |height, hash| {
            if height % TILE_HEIGHT == 0 {
                self.new_hashes[usize::from(height / TILE_HEIGHT)].extend(hash);
            }
        });
    }

    fn get_first_buffered_index(&self) -> u64 {
        self.frontier.size() - self.leaf_ends.len() as u64
    }

    pub(super) fn read_leaf(&self, index: u64) -> Result<Vec<u8>, StoreError> {
        let Some(buffer_index) = index.checked_sub(self.get_first_buffered_index()) else {
            let mut bundle = self.files.read_bundle(index..index + 1, u64::MAX)?;
            bundle.drain(..LEAF_LENGTH_BYTES);
            return Ok(bundle);
        };
        let get_end = |index: u64| self.leaf_ends.get(index as usize).copied();
        let end = get_end(buffer_index)
            .ok_or_else(|| StoreError::Corrupt(format!("leaf {index} is missing")))?;
        let start = buffer_index.checked_sub(1).and_then(get_end).unwrap_or(0);
        Ok(self.bundle[start + LEAF_LENGTH_BYTES..end].to_vec())
    }

    /// Moves the full blocks from `bundle` to the files.
    fn write_full_blocks(&mut self) -> std::io::Result<()> {
        let first_block_index = self.get_first_buffered_index() / BLOCK_LENGTH;
        let blocks = self.leaf_ends.chunks_exact(BLOCK_LENGTH as usize);
        let open_leaf_ends = blocks.remainder();
        let mut start = 0;
        for (block_index, leaf_ends) in (first_block_index..).zip(blocks) {
            let end = leaf_ends[leaf_ends.len() - 1];
            let block = &self.bundle[start..end];
            let frame = self.compressor.compress(block)?;
            self.leaves.bytes.extend(&frame);
            let end_offset = self.leaves.offset + self.leaves.bytes.len() as u64;
            let checksum = compute_checksum(block_index, &frame);
            borsh::to_writer(&mut self.offsets.bytes, &(end_offset, checksum))?;
            if block.len() <= MAX_CACHED_BLOCK_BYTES {
                let block = Bytes::copy_from_slice(block);
                self.files.block_cache.insert(block_index, block);
            }
            start = end;
        }
        self.leaf_ends = open_leaf_ends.iter().map(|end| end - start).collect();
        self.bundle.drain(..start);
        self.leaves.flush(&self.files.leaves)?;
        self.offsets.flush(&self.files.offsets)
    }

    /// Writes the buffers to the page cache, and returns the size that readers may now use.
    pub(crate) fn flush(&mut self) -> std::io::Result<u64> {
        let size = self.frontier.size();
        if self.new_hashes[0].is_empty() {
            return Ok(size);
        }
        self.write_full_blocks()?;
        for (level, file) in (1..).zip(&self.files.hashes) {
            let hashes = &self.new_hashes[level as usize];
            let end = count_hashes(size, level) * HASH_BYTES;
            file.write_all_at(hashes, end - hashes.len() as u64)?;
        }
        let open_block = Bytes::copy_from_slice(&self.bundle);
        let mut edge = self.files.edge.lock();
        edge.size = size;
        edge.open_block = open_block;
        for (level, tile) in (0..).zip(&mut edge.partial_tiles) {
            tile.append(&mut self.new_hashes[usize::from(level)]);
            let full_bytes = tile.len() - tile.len() % TILE_BYTES as usize;
            // Followers ask for proofs in the last tiles.
            let indexes = (0..count_hashes(size, u32::from(level) + 1)).rev();
            for (index, hashes) in indexes.zip(tile[..full_bytes].rchunks(TILE_BYTES as usize)) {
                let hashes = Bytes::copy_from_slice(hashes);
                self.files.tile_cache.insert((level, index), hashes);
            }
            tile.drain(..full_bytes);
        }
        Ok(size)
    }
}

#[cfg(test)]
mod tests {
    use hearth_tlog::MemoryTree;

    use super::*;

    fn create_leaf(index: u64) -> Vec<u8> {
        index.to_le_bytes().repeat(index as usize % 5)
    }

    fn reopen_writer(directory: &Path, writer: &LeafWriter) -> Result<LeafWriter, StoreError> {
        let open_block = writer.get_open_block().clone();
        LeafWriter::open(directory, writer.get_frontier().size(), open_block)
    }

    #[test]
    fn leaves_and_roots_do_not_depend_on_flushes_and_crashes() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = LeafWriter::open(directory.path(), 0, Vec::new()).unwrap();
        let mut size = 0;
        for next_size in [1, 63, 64, 65, 256, 300, 1_100] {
            (size..next_size).for_each(|index| writer.append(&create_leaf(index)));
            size = next_size;
            assert_eq!(writer.read_leaf(size - 1).unwrap(), create_leaf(size - 1));
            writer.flush().unwrap();
            let mut crashed_writer = reopen_writer(directory.path(), &writer).unwrap();
            (0..600).for_each(|_| crashed_writer.append(b"lost"));
            crashed_writer.flush().unwrap();
            let reopened_writer = reopen_writer(directory.path(), &writer).unwrap();
            for index in 0..size {
                let hashes = (0..=index).map(|index| hash_leaf(&create_leaf(index)));
                let expected_root = MemoryTree::from_iter(hashes).compute_root();
                for writer in [&writer, &reopened_writer] {
                    assert_eq!(writer.read_leaf(index).unwrap(), create_leaf(index));
                    assert_eq!(writer.files.compute_root(index + 1).unwrap(), expected_root);
                }
            }
            writer = reopened_writer;
        }
    }

    #[test]
    fn every_bit_flip_is_corruption() {
        let directory = tempfile::tempdir().unwrap();
        let mut writer = LeafWriter::open(directory.path(), 0, Vec::new()).unwrap();
        (0..330).for_each(|index| writer.append(&create_leaf(index)));
        writer.flush().unwrap();
        let compute_root = || {
            reopen_writer(directory.path(), &writer)?
                .files
                .compute_root(100)
        };
        compute_root().unwrap();
        for name in ["leaves", "offsets", "hashes-1"] {
            let path = directory.path().join(name);
            let original = fs_err::read(&path).unwrap();
            for offset in 0..original.len() {
                let mut bytes = original.clone();
                bytes[offset] ^= 1 << (offset % 8);
                fs_err::write(&path, bytes).unwrap();
                let is_corrupt = matches!(compute_root(), Err(StoreError::Corrupt(_)));
                assert!(is_corrupt, "{name} at {offset}");
            }
            fs_err::write(&path, original).unwrap();
        }
    }
}
