//! Damages the data directory of a stopped node.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use hearth_io::fs::ignore_not_found;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const DAMAGED_FILE_COUNT: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// Restores the copy that [`save_backup`] made.
    Rollback,
    /// Cuts the end off some files.
    Truncate,
    FlipBits,
}

pub const DAMAGES: [Damage; 4] = [
    Damage::Wipe,
    Damage::Rollback,
    Damage::Truncate,
    Damage::FlipBits,
];

fn replace_directory(source: &Path, destination: &Path) -> Result<()> {
    ignore_not_found(fs_err::remove_dir_all(destination))?;
    if source.exists() {
        let status = Command::new("cp")
            .arg("-a")
            .args([source, destination])
            .status()?;
        ensure!(status.success(), "cannot copy {}", source.display());
    }
    Ok(())
}

pub fn save_backup(directory: &Path) -> Result<()> {
    replace_directory(directory, &directory.with_extension("backup"))
}

fn list_nonempty_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in ignore_not_found(fs_err::read_dir(directory))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(list_nonempty_files(&entry.path())?);
        } else if entry.metadata()?.len() > 0 {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}

/// Applies `damage`, and returns the files that it changed singly.
pub fn damage_directory(
    directory: &Path,
    damage: Damage,
    rng: &mut StdRng,
) -> Result<Vec<PathBuf>> {
    match damage {
        Damage::Wipe => {
            return Ok(ignore_not_found(fs_err::remove_dir_all(directory)).map(|_| Vec::new())?);
        }
        Damage::Rollback => {
            return replace_directory(&directory.with_extension("backup"), directory)
                .map(|()| Vec::new());
        }
        Damage::Truncate | Damage::FlipBits => {}
    }
    // Each subdirectory is equally likely, or the numerous blobs would take every hit.
    let files = list_nonempty_files(directory)?;
    let get_top_name = |path: &PathBuf| {
        path.iter()
            .nth(directory.iter().count())
            .map(ToOwned::to_owned)
    };
    let groups: Vec<_> = files
        .chunk_by(|left, right| get_top_name(left) == get_top_name(right))
        .collect();
    let mut damaged = Vec::new();
    for _ in 0..DAMAGED_FILE_COUNT {
        let Some(path) = groups.choose(rng).and_then(|group| group.choose(rng)) else {
            break;
        };
        let file = fs_err::OpenOptions::new()
            .read(true)
            .write(true)
            .open(path)?
            .into_parts()
            .0;
        let offset = rng.random_range(0..file.metadata()?.len().max(1));
        let mut byte = [0];
        if damage == Damage::Truncate {
            file.set_len(offset)?;
        } else if file.read_at(&mut byte, offset)? == 1 {
            file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
        }
        damaged.push(path.strip_prefix(directory)?.to_owned());
    }
    Ok(damaged)
}
