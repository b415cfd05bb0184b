//! The file that holds a replica's vote, replaced atomically.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::NetworkId;
use hearth_io::fs::{ignore_not_found, read_limited, write_durable};

use crate::frame::{encode_checksummed, strip_checksum};
use crate::recovery_rule::DiskState;
use crate::types::Vote;

pub(crate) const FILE_NAME: &str = "vote";
const VERSION: u8 = 1;
/// The same content, in a directory with archives. A program that knows none refuses this version
/// before it would take them for missing segments.
const ARCHIVE_VERSION: u8 = 2;
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteFile {
    pub group_id: NetworkId,
    pub vote: Vote,
    /// Stays `Empty` or `Damaged` across restarts until a recovery completes.
    pub disk_state: DiskState,
}

/// Returns the group that has used `directory`, unless its vote file is missing or corrupt.
pub fn read_group_id(directory: &Path) -> io::Result<Option<NetworkId>> {
    Ok(VoteFile::read(directory)?.ok().map(|file| file.group_id))
}

impl VoteFile {
    /// Returns the state of the disk instead if the file is missing or corrupt.
    pub(crate) fn read(directory: &Path) -> io::Result<Result<Self, DiskState>> {
        let Some(bytes) =
            ignore_not_found(read_limited(&directory.join(FILE_NAME), MAX_FILE_BYTES))?
        else {
            return Ok(Err(DiskState::Empty));
        };
        match strip_checksum(0, &bytes).and_then(<[u8]>::split_first) {
            Some((&(VERSION | ARCHIVE_VERSION), content)) => borsh::from_slice(content).map(Ok),
            Some((version, _)) => Err(io::Error::other(format!(
                "unsupported vote file version {version}: this program reads versions {VERSION} and {ARCHIVE_VERSION}"
            ))),
            None => Ok(Err(DiskState::Damaged)),
        }
    }

    pub(crate) fn write(&self, directory: &Path, has_archives: bool) -> io::Result<()> {
        let version = if has_archives {
            ARCHIVE_VERSION
        } else {
            VERSION
        };
        write_durable(
            &directory.join(FILE_NAME),
            &encode_checksummed(0, &(version, self)),
        )
    }
}
