//! The last epoch that a curator's key has signed, in a file beside the key. That number orders two
//! accepted losses even if no replica remembers the first.
//!
//! The file names its own inode, so that a copy from a backup, which may be outdated, differs from it.

use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Context;
use hearth_core::NetworkId;
use hearth_io::fs::{PendingFile, ignore_not_found};

const SUFFIX: &str = ".last-epoch";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EpochCounter {
    pub number: u64,
    pub group_id: NetworkId,
    /// Otherwise the file is missing or a copy, and `number` is only a lower bound.
    pub is_current: bool,
}

fn get_counter_path(key_path: &Path) -> PathBuf {
    let mut path = key_path.as_os_str().to_owned();
    path.push(SUFFIX);
    path.into()
}

/// A file system reuses inode numbers, but not with the same time of creation.
fn format_inode(metadata: &std::fs::Metadata) -> String {
    let time = metadata.created().unwrap_or(UNIX_EPOCH);
    let age = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    format!("{}-{}", metadata.ino(), age.as_nanos())
}

impl EpochCounter {
    pub fn read(key_path: &Path) -> anyhow::Result<Self> {
        let path = get_counter_path(key_path);
        let Some(mut file) = ignore_not_found(fs_err::File::open(&path))? else {
            return Ok(Self {
                number: 0,
                group_id: NetworkId([0; 32]),
                is_current: false,
            });
        };
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let inode = format_inode(&file.metadata()?);
        let mut words = text.split_whitespace();
        let mut parse = || {
            Some(Self {
                number: words.next()?.parse().ok()?,
                group_id: words.next()?.parse().ok()?,
                is_current: words.next() == Some(&inode),
            })
        };
        parse()
            .with_context(|| format!("{} must hold an epoch's number and its id", path.display()))
    }

    pub fn write(key_path: &Path, number: u64, group_id: NetworkId) -> io::Result<()> {
        let path = get_counter_path(key_path);
        let mut file = PendingFile::create_in(&path.with_file_name("."))?;
        let inode = format_inode(&file.as_file().metadata()?);
        writeln!(file, "{number} {group_id} {inode}")?;
        file.commit(&path)
    }

    /// Records that the key, which was just generated to found a network, has signed no epoch.
    pub fn initialize(key_path: &Path) -> io::Result<()> {
        Self::write(key_path, 0, NetworkId([0; 32]))
    }
}
