//! The base of an epoch: the Raft commands with which its log starts. Until a replica enters the
//! epoch they are in one file, which is named by its hash, each after its 32-bit length.
//!
//! The hash and the transfer cover those bytes. On the disk each chunk of them is compressed into a slot
//! of a sparse file, so that a chunk's offset does not depend on the others.

use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_consensus::SEGMENT_BYTES;
use hearth_io::fs::{PendingFile, ignore_not_found, sync_directory};
use serde::{Deserialize, Serialize};

use crate::{DiskLogStore, LogStore, Operation};

const FILE_PREFIX: &str = "base-";
pub(crate) const CHUNK_BYTES: u64 = 2 << 20;
/// It holds the 32-bit length and the Zstandard frame of any chunk.
const SLOT_BYTES: u64 = CHUNK_BYTES + CHUNK_BYTES / 128;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Base {
    /// The number of leaves that the commands give.
    pub size: u64,
    #[serde(with = "hex")]
    pub root: hearth_tlog::Hash,
    pub command_count: u64,
    /// The BLAKE3 hash of the uncompressed file.
    #[serde(with = "hex")]
    pub file_hash: [u8; 32],
}

impl Base {
    pub fn format_root(&self) -> String {
        hex::encode(self.root)
    }

    fn get_path(&self, raft_directory: &Path) -> PathBuf {
        let hash = hex::encode(self.file_hash);
        raft_directory.join(format!("{FILE_PREFIX}{hash}.chunks"))
    }

    pub(crate) fn open_file(&self, raft_directory: &Path) -> io::Result<BaseReader> {
        Ok(BaseReader {
            file: fs_err::File::open(self.get_path(raft_directory))?.into_file(),
            next_offset: 0,
            chunk: io::Cursor::default(),
        })
    }

    /// Fails if the disk cannot hold the Raft log of the chunks that it has received.
    pub(super) fn check_free_space(&self, raft_directory: &Path) -> anyhow::Result<()> {
        let Some(file) = ignore_not_found(fs_err::metadata(self.get_path(raft_directory)))? else {
            return Ok(());
        };
        // To archive a segment, twice its size must be free.
        let archived_bytes = file.blocks() * 512 / 4 * 5 + 3 * (SEGMENT_BYTES + CHUNK_BYTES);
        let required_bytes = archived_bytes.min(file.len().next_multiple_of(SLOT_BYTES));
        let status = rustix::fs::statvfs(raft_directory)?;
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        ensure!(
            free_bytes >= required_bytes,
            "the log of the epoch needs {required_bytes} bytes in {}, which has {free_bytes} free; free space and repeat the command",
            raft_directory.display()
        );
        Ok(())
    }

    /// Fails unless the file is complete. Afterwards it is durable.
    pub(super) fn verify_file(&self, raft_directory: &Path) -> anyhow::Result<()> {
        let path = self.get_path(raft_directory);
        let mut reader = self.open_file(raft_directory)?;
        ensure!(
            blake3::Hasher::new().update_reader(&mut reader)?.finalize() == self.file_hash,
            "{} does not match its hash",
            path.display()
        );
        reader.file.sync_all()?;
        Ok(sync_directory(raft_directory)?)
    }

    pub(super) fn read_commands(
        &self,
        raft_directory: &Path,
    ) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + use<>> {
        let mut reader = self.open_file(raft_directory)?;
        Ok((0..self.command_count).map(move |_| Bytes::deserialize_reader(&mut reader)))
    }

    /// Fails unless `store`, which has applied exactly the commands of this base, has its tree.
    pub(crate) fn confirm_replay(&self, store: &DiskLogStore) -> io::Result<()> {
        if (store.count_leaves(), store.compute_root()) == (self.size, self.root) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "the base of the epoch replays to another root than its certificate states (size {}, certified {}); \
             run the version of the other replicas",
            store.count_leaves(),
            self.size
        )))
    }
}

pub(crate) struct BaseReader {
    file: std::fs::File,
    next_offset: u64,
    chunk: io::Cursor<Vec<u8>>,
}

impl BaseReader {
    /// Returns the chunk at the uncompressed `offset`, which is empty after the last.
    pub(crate) fn read_chunk(&self, offset: u64) -> io::Result<Vec<u8>> {
        let start = offset / CHUNK_BYTES * SLOT_BYTES;
        let length = self.file.metadata()?.len().saturating_sub(start);
        if length == 0 {
            return Ok(Vec::new());
        }
        let mut slot = vec![0; length.min(SLOT_BYTES) as usize];
        self.file.read_exact_at(&mut slot, start)?;
        let frame: Vec<u8> = BorshDeserialize::deserialize(&mut &slot[..])?;
        zstd::bulk::decompress(&frame, CHUNK_BYTES as usize)
    }
}

impl Read for BaseReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64 {
            self.chunk = io::Cursor::new(self.read_chunk(self.next_offset)?);
            self.next_offset += CHUNK_BYTES;
        }
        self.chunk.read(buffer)
    }
}

fn write_chunk(file: &std::fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
    let start = (offset / CHUNK_BYTES)
        .checked_mul(SLOT_BYTES)
        .filter(|_| offset.is_multiple_of(CHUNK_BYTES) && bytes.len() as u64 <= CHUNK_BYTES)
        .ok_or_else(|| io::Error::other(format!("the bytes at offset {offset} are no chunk")))?;
    let frame = zstd::bulk::compress(bytes, COMPRESSION_LEVEL)?;
    file.write_all_at(&borsh::to_vec(&frame)?, start)
}

pub(crate) struct BaseWriter {
    file: PendingFile,
    /// The bytes from `offset` on, which are less than a chunk.
    buffer: Vec<u8>,
    offset: u64,
    hasher: blake3::Hasher,
    command_count: u64,
}

impl BaseWriter {
    pub(crate) fn create(raft_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            file: PendingFile::create_in(raft_directory)?,
            buffer: Vec::new(),
            offset: 0,
            hasher: blake3::Hasher::new(),
            command_count: 0,
        })
    }

    pub(crate) fn append_command(&mut self, command: &[u8]) -> io::Result<()> {
        let bytes = borsh::to_vec(command)?;
        self.hasher.update(&bytes);
        self.command_count += 1;
        self.buffer.extend(bytes);
        while let Some(chunk) = self.buffer.get(..CHUNK_BYTES as usize) {
            write_chunk(self.file.as_file(), self.offset, chunk)?;
            self.buffer.drain(..CHUNK_BYTES as usize);
            self.offset += CHUNK_BYTES;
        }
        Ok(())
    }

    /// Saves the file. `store` has applied its commands.
    pub(crate) fn finish(
        mut self,
        raft_directory: &Path,
        store: &DiskLogStore,
    ) -> io::Result<Base> {
        // A recovery takes a log without entries for one that may never have been founded.
        self.append_command(&hearth_core::encode(&Vec::<Operation>::new()))?;
        let base = Base {
            size: store.count_leaves(),
            root: store.compute_root(),
            command_count: self.command_count,
            file_hash: self.hasher.finalize().into(),
        };
        if !self.buffer.is_empty() {
            write_chunk(self.file.as_file(), self.offset, &self.buffer)?;
        }
        self.file.commit(&base.get_path(raft_directory))?;
        Ok(base)
    }
}

/// Stores a chunk of the file of `base`. Repeated and concurrent transfers write equal bytes.
pub(crate) fn write_base_chunk(
    raft_directory: &Path,
    base: &Base,
    offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    let mut options = fs_err::OpenOptions::new();
    options.write(true).create(true).truncate(false);
    let file = options.open(base.get_path(raft_directory))?;
    write_chunk(file.file(), offset, bytes)
}

pub(super) fn remove_base_files(raft_directory: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(raft_directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(FILE_PREFIX) {
            fs_err::remove_file(entry.path())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_base_is_stored_compressed_and_transferred_in_any_order() {
        let [source, copy, index] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut commands = Vec::from_iter((0..9).map(|byte| vec![byte; 3 << 20]));
        random.fill(&mut commands[4][..]);
        commands[8].extend_from_within(..);
        random.fill(&mut commands[8][2 << 20..]);
        let mut writer = BaseWriter::create(source.path()).unwrap();
        for command in &commands {
            writer.append_command(command).unwrap();
        }
        let store = DiskLogStore::open(index.path()).unwrap();
        let base = writer.finish(source.path(), &store).unwrap();
        let reader = base.open_file(source.path()).unwrap();
        for offset in (0..16).rev().map(|index| index * CHUNK_BYTES) {
            assert!(base.verify_file(copy.path()).is_err());
            write_base_chunk(
                copy.path(),
                &base,
                offset,
                &reader.read_chunk(offset).unwrap(),
            )
            .unwrap();
        }
        base.verify_file(copy.path()).unwrap();
        let copied = base.read_commands(copy.path()).unwrap().map(Result::unwrap);
        assert!(copied.take(commands.len()).eq(commands));
        let used_bytes = base.get_path(copy.path()).metadata().unwrap().blocks() * 512;
        assert!(used_bytes < 15 << 20, "{used_bytes}");
        assert!(write_base_chunk(copy.path(), &base, 1, b"a").is_err());
    }
}
