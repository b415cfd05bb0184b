//! The base of an epoch: the Raft commands with which its log starts. Until a replica enters the
//! epoch they are in one file, which is named by its hash, each after its 32-bit length.

use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use fs_err::os::unix::fs::FileExt;
use hearth_io::fs::{PendingFile, sync_directory};
use serde::{Deserialize, Serialize};

use crate::{DiskLogStore, LogStore, Operation};

const FILE_PREFIX: &str = "base-";

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Base {
    /// The number of leaves that the commands give.
    pub size: u64,
    #[serde(with = "hex")]
    pub root: hearth_tlog::Hash,
    pub command_count: u64,
    /// The BLAKE3 hash of the file.
    #[serde(with = "hex")]
    pub file_hash: [u8; 32],
}

impl Base {
    pub fn format_root(&self) -> String {
        hex::encode(self.root)
    }

    pub(crate) fn get_path(&self, raft_directory: &Path) -> PathBuf {
        raft_directory.join(format!("{FILE_PREFIX}{}", hex::encode(self.file_hash)))
    }

    /// Fails unless the file is complete. Afterwards it is durable.
    pub(super) fn verify_file(&self, raft_directory: &Path) -> anyhow::Result<()> {
        let path = self.get_path(raft_directory);
        let file = fs_err::File::open(&path)?;
        ensure!(
            blake3::Hasher::new().update_reader(&file)?.finalize() == self.file_hash,
            "{} does not match its hash",
            path.display()
        );
        file.sync_all()?;
        Ok(sync_directory(raft_directory)?)
    }

    pub(super) fn read_commands(
        &self,
        raft_directory: &Path,
    ) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + use<>> {
        let mut reader = BufReader::new(fs_err::File::open(self.get_path(raft_directory))?);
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

pub(crate) struct BaseWriter {
    file: BufWriter<PendingFile>,
    hasher: blake3::Hasher,
    command_count: u64,
}

impl BaseWriter {
    pub(crate) fn create(raft_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            file: BufWriter::new(PendingFile::create_in(raft_directory)?),
            hasher: blake3::Hasher::new(),
            command_count: 0,
        })
    }

    pub(crate) fn append_command(&mut self, command: &[u8]) -> io::Result<()> {
        let bytes = borsh::to_vec(command)?;
        self.hasher.update(&bytes);
        self.command_count += 1;
        self.file.write_all(&bytes)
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
        self.file
            .into_inner()?
            .commit(&base.get_path(raft_directory))?;
        Ok(base)
    }
}

/// Stores a part of the file of `base`. Repeated and concurrent transfers write equal bytes.
pub(crate) fn write_base_chunk(
    raft_directory: &Path,
    base: &Base,
    offset: u64,
    bytes: &[u8],
) -> io::Result<()> {
    let mut options = fs_err::OpenOptions::new();
    options.write(true).create(true).truncate(false);
    options
        .open(base.get_path(raft_directory))?
        .write_all_at(bytes, offset)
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
