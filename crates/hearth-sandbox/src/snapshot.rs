//! Detects changes to a tree without reading its files.

use std::io;
use std::path::{Path, PathBuf};

use hearth_io::tree::visit_tree;
use rustix::fs::{FileType, readlinkat};

use crate::HostError;

/// A hash of the metadata of every entry of a tree. The kernel sets an entry's change time at each
/// write, rename or change of mode, so even a change that was reverted is visible. Every method blocks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TreeSnapshot {
    path: PathBuf,
    hash: blake3::Hash,
}

impl TreeSnapshot {
    pub fn new(path: PathBuf) -> io::Result<Self> {
        let hash = hash_metadata(&path)?;
        Ok(Self { path, hash })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn check_unchanged(&self) -> Result<(), HostError> {
        match hash_metadata(&self.path) {
            Ok(hash) if hash == self.hash => Ok(()),
            _ => Err(HostError::InputChanged(self.path.clone())),
        }
    }
}

fn hash_metadata(path: &Path) -> io::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    visit_tree(path, |parent, name, status| {
        if FileType::from_raw_mode(status.st_mode) == FileType::Symlink {
            hasher.update(readlinkat(parent, name, Vec::new())?.as_bytes_with_nul());
        }
        let times = (
            (status.st_mtime, status.st_mtime_nsec),
            (status.st_ctime, status.st_ctime_nsec),
        );
        let fields = (status.st_ino, status.st_mode, status.st_size, times);
        borsh::to_writer(&mut hasher, &(name.to_bytes(), fields))
    })?;
    Ok(hasher.finalize())
}
