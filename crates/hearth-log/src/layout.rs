//! A replica's data directory. `raft/` and `blobs/` are the source of truth; `index/` derives from
//! `raft/`.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::fs::{ignore_not_found, sync_directory, write_durable};
use hearth_io::remove_tree;

pub(crate) const FOUNDING_MARKER_NAME: &str = "founding";
const FORK_MARKER_NAME: &str = "forked";

pub struct Layout {
    pub raft_directory: PathBuf,
    pub index_directory: PathBuf,
    /// Where `fsck` and the proposal of an epoch replay the log.
    pub scratch_directory: PathBuf,
    /// Where a snapshot is copied before it replaces the index.
    pub snapshot_directory: PathBuf,
}

impl Layout {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            raft_directory: data_directory.join("raft"),
            index_directory: data_directory.join("index"),
            scratch_directory: data_directory.join("index.fsck"),
            snapshot_directory: data_directory.join("index.snapshot"),
        }
    }

    /// Lets the replica take part in founding a new log, at its first start only. The caller must
    /// have just created the network, because the replica does not listen for later members first.
    pub fn write_founding_marker(&self) -> io::Result<()> {
        hearth_consensus::write_founding_marker(&self.raft_directory)
    }
}

/// Writes a founding marker beside the replica's key file, because the operator may still mount or
/// choose the data directory. A copy of this marker may be deployed again after the log has grown.
pub fn mark_founder(key_directory: &Path) -> io::Result<()> {
    write_durable(&key_directory.join(FOUNDING_MARKER_NAME), &[])
}

pub(crate) fn write_fork_marker(data_directory: &Path, cause: &str) -> io::Result<()> {
    write_durable(&data_directory.join(FORK_MARKER_NAME), cause.as_bytes())
}

/// Fails if the directory holds a fork of the log, whose terms could outrank the log's in a recovery.
pub(crate) fn check_fork_marker(data_directory: &Path) -> io::Result<()> {
    let path = data_directory.join(FORK_MARKER_NAME);
    match ignore_not_found(fs_err::read_to_string(path))? {
        None => Ok(()),
        Some(cause) => Err(io::Error::other(format!(
            "{} holds a fork of the log: {cause}; move that directory away, and start the replica with an empty one",
            data_directory.display()
        ))),
    }
}

/// Frees the space of an `fsck`, also of one that was killed.
pub(crate) fn remove_scratch_index(data_directory: &Path) {
    if let Err(error) = remove_tree(&Layout::new(data_directory).scratch_directory) {
        tracing::warn!(%error, "cannot remove the scratch index of fsck");
    }
}

/// Replaces the index by a complete copy of a snapshot. A crash leaves the old index, none or the new.
pub(crate) fn install_snapshot(data_directory: &Path) -> io::Result<()> {
    let layout = Layout::new(data_directory);
    remove_index(data_directory)?;
    // The copy extends the expected root, and no replay passes that root again.
    crate::storage::ExpectedRoot::remove(data_directory)?;
    fs_err::rename(layout.snapshot_directory, layout.index_directory)?;
    sync_directory(data_directory)
}

/// Removes the index, by a rename first so that a crash leaves all of it or none.
pub(crate) fn remove_index(data_directory: &Path) -> io::Result<()> {
    let removed_directory = data_directory.join("index.removed");
    remove_tree(&removed_directory)?;
    ignore_not_found(fs_err::rename(
        Layout::new(data_directory).index_directory,
        &removed_directory,
    ))?;
    sync_directory(data_directory)?;
    remove_tree(&removed_directory)
}
