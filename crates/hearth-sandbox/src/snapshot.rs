//! Detects changes to a tree without reading its files.

use std::ffi::{CStr, CString, OsStr};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hearth_io::tree::{is_directory, open_directory, visit_tree};
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Stat, readlinkat, statat};

use crate::HostError;
use crate::tree::has_future_change_time;

/// One thread traverses each deeper directory, without recursion and with one descriptor.
const MAX_PARALLEL_DEPTH: usize = 12;
/// The number of one directory's entries that one thread looks up.
const BATCH_LENGTH: usize = 1024;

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
    let name = CString::new(path.as_os_str().as_bytes())?;
    hash_entries(CWD, Path::new(""), &[name], 0)
}

/// Hashes the trees `names` in `parent`, which is the directory `path` at `depth` below the tree's root.
fn hash_entries(
    parent: BorrowedFd<'_>,
    path: &Path,
    names: &[CString],
    depth: usize,
) -> io::Result<blake3::Hash> {
    let mut bytes = Vec::new();
    let mut directory_names = Vec::new();
    for name in names {
        let status = statat(parent, name, AtFlags::SYMLINK_NOFOLLOW)?;
        encode_entry(parent, name, &status, &mut bytes)?;
        directory_names.extend(is_directory(&status).then_some(name));
    }
    let hash_directory = |name: &&CString| {
        let path = path.join(OsStr::from_bytes(name.to_bytes()));
        if depth == MAX_PARALLEL_DEPTH {
            let mut bytes = Vec::new();
            visit_tree(&path, |parent, name, status| {
                encode_entry(parent, name, status, &mut bytes)
            })?;
            return Ok(blake3::hash(&bytes));
        }
        let directory = open_directory(parent, name)?;
        let mut names = Vec::new();
        for entry in Dir::read_from(&directory)? {
            names.push(entry?.file_name().to_owned());
        }
        names.retain(|name| !matches!(name.to_bytes(), b"." | b".."));
        let batches = Vec::from_iter(names.chunks(BATCH_LENGTH));
        combine_hashes(&batches, |names| {
            hash_entries(directory.as_fd(), &path, names, depth + 1)
        })
    };
    bytes.extend(combine_hashes(&directory_names, hash_directory)?.as_bytes());
    Ok(blake3::hash(&bytes))
}

/// Hashes `items` in parallel. Fewer than two do not start the thread pool.
fn combine_hashes<T: Sync>(
    items: &[T],
    hash_item: impl Fn(&T) -> io::Result<blake3::Hash> + Send + Sync,
) -> io::Result<blake3::Hash> {
    let hashes: Vec<_> = match items {
        [] => Vec::new(),
        [item] => return hash_item(item),
        _ => items.par_iter().map(hash_item).collect::<Result<_, _>>()?,
    };
    let bytes = hashes.iter().flat_map(blake3::Hash::as_bytes).copied();
    Ok(blake3::hash(&Vec::from_iter(bytes)))
}

fn encode_entry(
    parent: BorrowedFd<'_>,
    name: &CStr,
    status: &Stat,
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    if FileType::from_raw_mode(status.st_mode) == FileType::Symlink {
        bytes.extend(readlinkat(parent, name, Vec::new())?.as_bytes_with_nul());
    }
    let times = (
        (status.st_mtime, status.st_mtime_nsec),
        (status.st_ctime, status.st_ctime_nsec),
        has_future_change_time(status),
    );
    let fields = (status.st_ino, status.st_mode, status.st_size, times);
    borsh::to_writer(bytes, &(name.to_bytes(), fields))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_at_any_depth_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let mut path = directory.path().to_owned();
        let mut files = Vec::new();
        for _ in 0..MAX_PARALLEL_DEPTH + 3 {
            files.push(path.join("file"));
            std::fs::create_dir(path.join("sibling")).unwrap();
            path.push("child");
            std::fs::create_dir(&path).unwrap();
        }
        let names = (0..2 * BATCH_LENGTH).map(|index| index.to_string());
        files.extend(names.map(|name| directory.path().join(name)));
        for file in &files {
            std::fs::write(file, "").unwrap();
        }
        for file in files.iter().take(MAX_PARALLEL_DEPTH + 10) {
            let snapshot = TreeSnapshot::new(directory.path().into()).unwrap();
            assert!(snapshot.check_unchanged().is_ok());
            std::fs::write(file, "changed").unwrap();
            assert!(snapshot.check_unchanged().is_err(), "{file:?}");
        }
    }
}
