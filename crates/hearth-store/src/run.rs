//! A run: an immutable file of sorted rows. Opening it reads only its list of partitions.
//!
//! ```text
//! run       = partition* | list of partitions | offset of that list u64
//! partition = block* | list of blocks | Bloom filter
//! block     = Zstandard frame of borsh rows
//! ```
//!
//! Each block, list and filter is a *chunk*. It ends with a CRC-32 that also covers the run's id and
//! the chunk's offset, and that every read from the file checks.

use std::cell::RefCell;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use fs_err::File;
use fs_err::os::unix::fs::FileExt;
use quick_cache::Weighter;
use zstd::bulk::{Compressor, Decompressor};

use crate::filter::{KeyHash, build_filter};
use crate::merge::{Row, RowIterator};
use crate::{RowKey, StoreError, write_back_file};

/// A block ends with the row that reaches this size before compression.
const BLOCK_BYTES: usize = 4 << 10;
const BLOCKS_PER_PARTITION: usize = 128;
/// Omits the entropy coding, whose tables would dominate the time of a lookup.
const COMPRESSION_LEVEL: i32 = -1;
/// The filters of about 25 million rows.
const CACHE_BYTES: u64 = 32 << 20;
const CACHED_CHUNK_BYTES: u64 = 4 << 10;
const WRITEBACK_BYTES: u64 = 8 << 20;
const FOOTER_BYTES: u64 = 8;
const BLOCK_ENTRY_BYTES: usize = 49;

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ChunkRange {
    offset: u64,
    /// With the checksum.
    length: u32,
}

/// Encodes to [`BLOCK_ENTRY_BYTES`].
#[derive(BorshSerialize, BorshDeserialize)]
struct BlockEntry {
    last_key: RowKey,
    range: ChunkRange,
    uncompressed_bytes: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Partition {
    last_key: RowKey,
    block_list: ChunkRange,
    filter: ChunkRange,
}

#[derive(Clone)]
struct ChunkWeighter;

impl Weighter<(u64, u64), Arc<[u8]>> for ChunkWeighter {
    fn weight(&self, _: &(u64, u64), chunk: &Arc<[u8]>) -> u64 {
        chunk.len() as u64 + 64
    }
}

/// The directory of one store's runs.
pub(crate) struct RunDirectory {
    pub path: PathBuf,
    /// Filters and lists of blocks, by the run's id and their offset.
    cache: quick_cache::sync::Cache<(u64, u64), Arc<[u8]>, ChunkWeighter>,
}

impl RunDirectory {
    pub(crate) fn new(path: PathBuf) -> Arc<Self> {
        let chunk_count = (CACHE_BYTES / CACHED_CHUNK_BYTES) as usize;
        let cache =
            quick_cache::sync::Cache::with_weighter(chunk_count, CACHE_BYTES, ChunkWeighter);
        Arc::new(Self { path, cache })
    }

    fn get_run_path(&self, id: u64) -> PathBuf {
        self.path.join(format!("{id:016x}.run"))
    }

    /// Removes what a crash or the removal of the store has left.
    pub(crate) fn remove_other_runs(&self, kept_ids: &[u64]) -> io::Result<()> {
        if self.path.try_exists()? {
            for entry in fs_err::read_dir(&self.path)? {
                let path = entry?.path();
                if !kept_ids.iter().any(|id| self.get_run_path(*id) == path) {
                    fs_err::remove_file(path)?;
                }
            }
        }
        Ok(())
    }
}

fn compute_checksum(run_id: u64, offset: u64, content: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&run_id.to_le_bytes());
    hasher.update(&offset.to_le_bytes());
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

/// Removes the first row from `block`, without a copy of its value.
fn split_row<'a>(block: &mut &'a [u8]) -> io::Result<(RowKey, Option<&'a [u8]>)> {
    let (key, length): (RowKey, Option<u32>) = BorshDeserialize::deserialize(block)?;
    let value = length.map(|length| block.split_off(..length as usize));
    let value = value.map(|value| value.ok_or(io::ErrorKind::UnexpectedEof));
    Ok((key, value.transpose()?))
}

pub(crate) struct Run {
    pub id: u64,
    pub byte_count: u64,
    file: File,
    directory: Arc<RunDirectory>,
    partitions: Vec<Partition>,
}

impl Run {
    pub(crate) fn open(directory: &Arc<RunDirectory>, id: u64) -> Result<Arc<Self>, StoreError> {
        let file = match File::open(directory.get_run_path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::Corrupt(error.to_string()));
            }
            result => result?,
        };
        let mut run = Self {
            id,
            byte_count: file.metadata()?.len(),
            file,
            directory: directory.clone(),
            partitions: Vec::new(),
        };
        let end = run.byte_count.saturating_sub(FOOTER_BYTES);
        let offset: u64 = borsh::from_slice(&run.read_bytes(end, FOOTER_BYTES as usize)?)?;
        let length = end
            .checked_sub(offset)
            .and_then(|length| length.try_into().ok());
        let length = length.ok_or_else(|| run.report_corruption(end))?;
        run.partitions = borsh::from_slice(&run.read_chunk(ChunkRange { offset, length })?)?;
        Ok(Arc::new(run))
    }

    pub(crate) fn remove_file(&self) {
        if let Err(error) = fs_err::remove_file(self.file.path()) {
            tracing::debug!(%error, "cannot remove a run");
        }
    }

    /// Removes the file, because the next open reads no block and would otherwise accept it.
    fn report_corruption(&self, offset: u64) -> StoreError {
        self.remove_file();
        StoreError::Corrupt(format!(
            "{} is damaged at offset {offset}",
            self.file.path().display()
        ))
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self.report_corruption(offset))
            }
            result => Ok(result.map(|()| bytes)?),
        }
    }

    fn read_chunk(&self, range: ChunkRange) -> Result<Vec<u8>, StoreError> {
        let mut bytes = self.read_bytes(range.offset, range.length as usize)?;
        let content_length = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| {
                compute_checksum(self.id, range.offset, content) == **checksum
            })
            .map(|(content, _)| content.len());
        bytes.truncate(content_length.ok_or_else(|| self.report_corruption(range.offset))?);
        Ok(bytes)
    }

    fn read_cached_chunk(&self, range: ChunkRange) -> Result<Arc<[u8]>, StoreError> {
        let read = || Ok(self.read_chunk(range)?.into());
        self.directory
            .cache
            .get_or_insert_with(&(self.id, range.offset), read)
    }

    fn read_block(&self, entry: &[u8; BLOCK_ENTRY_BYTES]) -> Result<Vec<u8>, StoreError> {
        let entry: BlockEntry = borsh::from_slice(entry)?;
        let frame = self.read_chunk(entry.range)?;
        Ok(DECOMPRESSOR.with_borrow_mut(|decompressor| {
            decompressor.decompress(&frame, entry.uncompressed_bytes as usize)
        })?)
    }

    /// Returns the partitions from the one that would hold `key` on.
    fn list_partitions(&self, key: &RowKey) -> &[Partition] {
        let index = self
            .partitions
            .partition_point(|partition| partition.last_key < *key);
        &self.partitions[index..]
    }

    /// Returns `Some(None)` for a tombstone.
    pub(crate) fn find_row(
        &self,
        key: &RowKey,
        hash: KeyHash,
    ) -> Result<Option<Option<Vec<u8>>>, StoreError> {
        let Some(partition) = self.list_partitions(key).first() else {
            return Ok(None);
        };
        if !hash.matches_filter(&self.read_cached_chunk(partition.filter)?) {
            return Ok(None);
        }
        let block_list = self.read_cached_chunk(partition.block_list)?;
        let entries = block_list.as_chunks::<BLOCK_ENTRY_BYTES>().0;
        let index = entries.partition_point(|entry| entry[..key.len()] < key[..]);
        let block = self.read_block(&entries[index])?;
        let mut remainder = block.as_slice();
        while !remainder.is_empty() {
            let (row_key, value) = split_row(&mut remainder)?;
            if row_key == *key {
                return Ok(Some(value.map(<[u8]>::to_vec)));
            }
        }
        Ok(None)
    }

    /// Returns the rows from `start` on, and reads one block at a time.
    pub(crate) fn iterate_rows(&self, start: RowKey) -> RowIterator<'_> {
        let mut partitions = self.list_partitions(&start).iter();
        let mut entries = Vec::new().into_iter();
        let mut block = Vec::new();
        let mut offset = 0;
        let mut read_row = move || loop {
            if offset < block.len() {
                let mut remainder = &block[offset..];
                let (key, value) = split_row(&mut remainder)?;
                offset = block.len() - remainder.len();
                if key >= start {
                    return Ok(Some((key, value.map(<[u8]>::to_vec))));
                }
            } else if let Some(entry) =
                entries.find(|entry: &[u8; _]| entry[..start.len()] >= start[..])
            {
                block = self.read_block(&entry)?;
                offset = 0;
            } else if let Some(partition) = partitions.next() {
                let block_list = self.read_chunk(partition.block_list)?;
                entries = Vec::from(block_list.as_chunks::<BLOCK_ENTRY_BYTES>().0).into_iter();
            } else {
                return Ok(None);
            }
        };
        Box::new(std::iter::from_fn(move || read_row().transpose()))
    }

    /// Checks every chunk. `should_continue` gets the bytes of each partition, and may sleep.
    pub(crate) fn verify_chunks(
        &self,
        mut should_continue: impl FnMut(u64) -> bool,
    ) -> Result<(), StoreError> {
        let mut start = 0;
        for partition in &self.partitions {
            self.read_chunk(partition.filter)?;
            for entry in self
                .read_chunk(partition.block_list)?
                .chunks(BLOCK_ENTRY_BYTES)
            {
                self.read_chunk(BlockEntry::try_from_slice(entry)?.range)?;
            }
            if !should_continue(partition.filter.offset - start) {
                break;
            }
            start = partition.filter.offset;
        }
        Ok(())
    }
}

struct RunWriter {
    id: u64,
    file: BufWriter<File>,
    offset: u64,
    written_back_offset: u64,
    compressor: Compressor<'static>,
    last_key: RowKey,
    block: Vec<u8>,
    block_list: Vec<u8>,
    key_hashes: Vec<KeyHash>,
    partitions: Vec<Partition>,
}

impl RunWriter {
    fn write_chunk(&mut self, content: &[u8]) -> io::Result<ChunkRange> {
        let range = ChunkRange {
            offset: self.offset,
            length: (content.len() + 4).try_into().map_err(io::Error::other)?,
        };
        self.file.write_all(content)?;
        self.file
            .write_all(&compute_checksum(self.id, self.offset, content))?;
        self.offset += u64::from(range.length);
        Ok(range)
    }

    fn append_row(&mut self, row: Row) -> io::Result<()> {
        row.serialize(&mut self.block)?;
        self.last_key = row.0;
        self.key_hashes.push(KeyHash::new(&row.0));
        if self.block.len() >= BLOCK_BYTES {
            self.finish_block()?;
            if self.block_list.len() == BLOCKS_PER_PARTITION * BLOCK_ENTRY_BYTES {
                self.finish_partition()?;
            }
        }
        Ok(())
    }

    fn finish_block(&mut self) -> io::Result<()> {
        let frame = self.compressor.compress(&self.block)?;
        let entry = BlockEntry {
            last_key: self.last_key,
            range: self.write_chunk(&frame)?,
            uncompressed_bytes: self.block.len().try_into().map_err(io::Error::other)?,
        };
        self.block.clear();
        entry.serialize(&mut self.block_list)
    }

    fn finish_partition(&mut self) -> io::Result<()> {
        let block_list = std::mem::take(&mut self.block_list);
        let partition = Partition {
            last_key: self.last_key,
            block_list: self.write_chunk(&block_list)?,
            filter: self.write_chunk(&build_filter(&self.key_hashes))?,
        };
        self.partitions.push(partition);
        self.key_hashes.clear();
        if self.offset - self.written_back_offset >= WRITEBACK_BYTES {
            write_back_file(self.file.get_ref().path(), 2 * WRITEBACK_BYTES);
            self.written_back_offset = self.offset;
        }
        Ok(())
    }

    fn finish_run(mut self) -> io::Result<()> {
        if !self.block.is_empty() {
            self.finish_block()?;
        }
        if !self.block_list.is_empty() {
            self.finish_partition()?;
        }
        let range = self.write_chunk(&borsh::to_vec(&self.partitions)?)?;
        self.file.write_all(&range.offset.to_le_bytes())?;
        self.file.into_inner()?.sync_all()
    }
}

/// Writes `rows`, which are sorted, as a new and durable run. A failure leaves no file.
pub(crate) fn write_run(
    directory: &Arc<RunDirectory>,
    rows: impl Iterator<Item = Result<Row, StoreError>>,
) -> Result<Arc<Run>, StoreError> {
    let id = rand::random();
    let path = directory.get_run_path(id);
    fs_err::create_dir_all(&directory.path)?;
    let write = || {
        let mut writer = RunWriter {
            id,
            file: BufWriter::with_capacity(256 << 10, File::create_new(&path)?),
            offset: 0,
            written_back_offset: 0,
            compressor: Compressor::new(COMPRESSION_LEVEL)?,
            last_key: [0; _],
            block: Vec::new(),
            block_list: Vec::new(),
            key_hashes: Vec::new(),
            partitions: Vec::new(),
        };
        for row in rows {
            writer.append_row(row?)?;
        }
        writer.finish_run()?;
        for parent in [Path::new("."), Path::new("..")] {
            File::open(directory.path.join(parent))?.sync_all()?;
        }
        Run::open(directory, id)
    };
    write().inspect_err(|_| drop(fs_err::remove_file(&path)))
}

/// Returns the value of `key` in the first of `runs` that has the key.
pub(crate) fn find_value(runs: &[Arc<Run>], key: &RowKey) -> Result<Option<Vec<u8>>, StoreError> {
    if !runs.is_empty() {
        let hash = KeyHash::new(key);
        for run in runs {
            if let Some(value) = run.find_row(key, hash)? {
                return Ok(value);
            }
        }
    }
    Ok(None)
}

/// Omits each tombstone that hides no row of `older_runs`. The list of a table whose rows are
/// short-lived would otherwise take time in proportion to the history.
pub(crate) fn drop_unneeded_tombstones<'a>(
    rows: RowIterator<'a>,
    older_runs: &'a [Arc<Run>],
) -> RowIterator<'a> {
    let filter_row = |row: Result<Row, StoreError>| match row? {
        (key, None) => Ok(find_value(older_runs, &key)?.map(|_| (key, None))),
        row => Ok(Some(row)),
    };
    Box::new(rows.filter_map(move |row| filter_row(row).transpose()))
}
