//! Derives the hashes, the indexes and the head again from an intact leaf file, which may be the
//! last copy of the log.

use std::io::{BufReader, Read};
use std::path::Path;

use borsh::BorshDeserialize;
use hearth_core::Charter;
use hearth_io::fs::read_limited;
use hearth_tlog::SignedCheckpoint;

use super::{EvidenceWriter, LogPrefix, WRITE_BUFFER_BYTES, sync_head};
use crate::layout::{FRAME_HEADER_BYTES, FileName, MAX_HEAD_BYTES};
use crate::{ReadError, WriteError};

/// Passes the first `count` leaves to `push_leaf`, which returns the frame header that each must have.
fn read_leaves(
    directory: &Path,
    count: u64,
    mut push_leaf: impl FnMut(&[u8]) -> Result<[u8; FRAME_HEADER_BYTES], WriteError>,
) -> Result<(), WriteError> {
    let file = fs_err::File::open(directory.join(FileName::Leaves.to_string()))?;
    let mut file = BufReader::with_capacity(WRITE_BUFFER_BYTES, file);
    let mut header = [0; FRAME_HEADER_BYTES];
    let mut leaf = Vec::new();
    for index in 0..count {
        file.read_exact(&mut header)?;
        leaf.resize(usize::from(u16::from_le_bytes([header[8], header[9]])), 0);
        file.read_exact(&mut leaf)?;
        if push_leaf(&leaf)? != header {
            return Err(ReadError::corrupt(format!("leaf {index} has another index")).into());
        }
    }
    Ok(())
}

/// Returns the unverified checkpoint of `head_file`, whose other parts may be damaged.
pub(crate) fn read_checkpoint(
    directory: &Path,
    head_file: FileName,
) -> Result<SignedCheckpoint, WriteError> {
    let path = directory.join(head_file.to_string());
    let head = read_limited(&path, MAX_HEAD_BYTES as u64)?;
    // The first byte is the format version.
    SignedCheckpoint::deserialize(&mut head.get(1..).unwrap_or_default())
        .map_err(|error| ReadError::corrupt(format!("{head_file}: {error}")).into())
}

/// The start of a leaf file that a majority of the replicas has signed.
pub(super) struct VerifiedLeaves {
    checkpoint: SignedCheckpoint,
    leaf_file_size: u64,
}

impl VerifiedLeaves {
    /// Uses only the checkpoint of `head_file`, so the rest of that may be damaged.
    pub(super) fn read(
        directory: &Path,
        head_file: FileName,
        genesis: &Charter,
    ) -> Result<Self, WriteError> {
        let checkpoint = read_checkpoint(directory, head_file)?;
        let mut prefix = LogPrefix::new(genesis);
        read_leaves(directory, checkpoint.checkpoint.size, |leaf| {
            prefix.push_leaf(leaf, |_, _| {}, |_, _| {})
        })?;
        prefix.verify_checkpoint(&checkpoint)?;
        Ok(Self {
            checkpoint,
            leaf_file_size: prefix.leaf_file_size,
        })
    }

    /// Writes every other file again. It changes no leaf, and the heads last, so it can be interrupted.
    pub(super) fn reindex(
        self,
        directory: &Path,
        genesis: &Charter,
    ) -> Result<EvidenceWriter, WriteError> {
        let prefix = LogPrefix {
            leaf_file_size: self.leaf_file_size,
            ..LogPrefix::new(genesis)
        };
        // That empties the other files, and opens the leaf file at its end.
        let mut writer = EvidenceWriter::open_files(directory.to_owned(), None, prefix)?;
        writer.prefix.leaf_file_size = 0;
        read_leaves(directory, self.checkpoint.checkpoint.size, |leaf| {
            let header = writer.index_leaf(leaf)?;
            writer.limit_buffers()?;
            Ok(header)
        })?;
        writer.publish(self.checkpoint)?;
        if let Some(head) = writer.get_head() {
            sync_head(directory, head)?;
        }
        Ok(writer)
    }
}
