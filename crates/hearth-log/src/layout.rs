//! A replica's data directory. `raft/` and `blobs/` are the source of truth; `index/` derives from
//! `raft/`.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::fs::{ignore_not_found, sync_directory};
use hearth_io::remove_tree;

pub struct Layout {
    pub raft_directory: PathBuf,
    pub index_directory: PathBuf,
}

impl Layout {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            raft_directory: data_directory.join("raft"),
            index_directory: data_directory.join("index"),
        }
    }

    /// Lets the replica take part in founding a new log, at its first start only.
    pub fn write_founding_marker(&self) -> io::Result<()> {
        hearth_consensus::write_founding_marker(&self.raft_directory)
    }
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
