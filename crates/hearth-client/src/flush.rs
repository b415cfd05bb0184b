//! Flushes unpacked trees, with one `syncfs` or with an `fsync` for each file and directory.
//!
//! `syncfs` is cheaper for many files, but also waits for the writes of every other program. It is
//! the only safe choice without [`has_ordered_metadata`]: ext4 without a journal would lose the
//! symlinks, and btrfs can fail to replay its log once a directory has moved after its `fsync`.
//!
//! The `fsync` of a reopened file reports a failed write only while the kernel caches the inode. An
//! evicted inode has no cached pages, so hashing the tree after the `fsync` shows every other failure.

use std::fs::{FileType, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use hearth_blob::hash_path;
use hearth_io::fs::{PendingFile, does_syncfs_report_errors, has_ordered_metadata, sync_symlinks};
use rayon::prelude::*;

use crate::TreeId;

/// Up to this many files and directories are flushed one by one, even on an idle machine.
const BASE_FSYNC_COUNT: usize = 128;
/// One `fsync` takes about as long as `syncfs` needs for this much data of other programs.
const DIRTY_BYTES_PER_FSYNC: u64 = 32 << 10;
/// Concurrent calls share journal commits and cache flushes.
const MAX_THREAD_COUNT: usize = 32;
const MIN_FSYNCS_PER_THREAD: usize = 4;

/// Flushes `trees`, which hold about `total_bytes` and are on the file system of `directory`, and
/// fails unless the disk has taken all of their bytes. `directory` was opened before they were written.
pub(crate) fn sync_trees(
    trees: &[(TreeId, PathBuf)],
    total_bytes: u64,
    directory: &fs_err::File,
) -> io::Result<()> {
    if trees.is_empty() {
        return Ok(());
    }
    let max_count = if has_ordered_metadata(directory.path()) {
        compute_max_fsync_count(&read_meminfo(), total_bytes)
    } else {
        0
    };
    let mut paths = list_paths(trees, |file_type| !file_type.is_symlink())
        .take(max_count + 1)
        .collect::<io::Result<Vec<_>>>()?;
    if paths.len() > max_count || max_count == 0 {
        rustix::fs::syncfs(directory).map_err(|errno| {
            let message = format!("cannot flush {}: {errno}", directory.path().display());
            io::Error::new(errno.kind(), message)
        })?;
        if does_syncfs_report_errors(directory.path()) {
            return Ok(());
        }
        paths = list_paths(trees, |file_type| file_type.is_file()).collect::<io::Result<_>>()?;
    }
    sync_entries(&paths)?;
    trees
        .par_iter()
        .try_for_each(|(id, path)| verify_flushed_tree(*id, path))
}

fn list_paths(
    trees: &[(TreeId, PathBuf)],
    is_selected: fn(FileType) -> bool,
) -> impl Iterator<Item = io::Result<PathBuf>> {
    trees
        .iter()
        .flat_map(|(_, path)| walkdir::WalkDir::new(path).follow_root_links(false))
        .filter(move |entry| {
            entry
                .as_ref()
                .map_or(true, |entry| is_selected(entry.file_type()))
        })
        .map(|entry| Ok(entry?.into_path()))
}

fn verify_flushed_tree(id: TreeId, path: &Path) -> io::Result<()> {
    // `Store::write_union` has flushed each file that is no link to a stored one.
    let (TreeId::Fetched(expected) | TreeId::Local(expected)) = id else {
        return Ok(());
    };
    let actual = hash_path(path)?.id;
    if actual == expected || !keeps_executable_bit(&path.with_file_name(""))? {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the disk has lost a write: {} hashes to {actual} after its flush, expected {expected}",
        path.display()
    )))
}

/// Returns false on a file system such as NTFS, where no stored tree has the hash of its archive.
fn keeps_executable_bit(directory: &Path) -> io::Result<bool> {
    let file = PendingFile::create_in(directory)?;
    let is_kept = |mode: u32| -> io::Result<bool> {
        file.as_file()
            .set_permissions(Permissions::from_mode(mode))?;
        Ok(file.as_file().metadata()?.mode() & 0o100 == mode & 0o100)
    };
    Ok(is_kept(0o700)? && is_kept(0o600)?)
}

/// Flushes a tree of symlinks and of hard links to flushed files, without starting a thread. Flushing
/// after all writes lets the directories share one journal commit.
pub(crate) fn sync_link_tree(directory: &Path) -> io::Result<()> {
    sync_symlinks(directory)?;
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        // A file with one link is a copy.
        if entry.file_type().is_dir()
            || entry.file_type().is_file() && entry.metadata()?.nlink() == 1
        {
            fs_err::File::open(entry.path())?.sync_all()?;
        }
    }
    Ok(())
}

/// Whether other programs have at most `own_bytes` to flush too. A process cannot exit while one
/// of its threads is in `syncfs`, so even a flush that nothing relies on must be short.
pub(crate) fn is_syncfs_short(own_bytes: u64) -> bool {
    count_other_dirty_bytes(&read_meminfo(), own_bytes) <= own_bytes
}

fn read_meminfo() -> String {
    fs_err::read_to_string("/proc/meminfo").unwrap_or_default()
}

fn count_other_dirty_bytes(meminfo: &str, own_bytes: u64) -> u64 {
    let parse_kibibytes = |line: &str| {
        let value = line
            .strip_prefix("Dirty:")
            .or(line.strip_prefix("Writeback:"))?;
        value.split_whitespace().next()?.parse::<u64>().ok()
    };
    let dirty_bytes = meminfo.lines().filter_map(parse_kibibytes).sum::<u64>() << 10;
    dirty_bytes.saturating_sub(own_bytes)
}

/// Returns how many `fsync` calls cost as much as a `syncfs`, given the text of `/proc/meminfo`.
fn compute_max_fsync_count(meminfo: &str, own_bytes: u64) -> usize {
    BASE_FSYNC_COUNT
        + (count_other_dirty_bytes(meminfo, own_bytes) / DIRTY_BYTES_PER_FSYNC) as usize
}

fn sync_entries(paths: &[PathBuf]) -> io::Result<()> {
    let chunk_length = paths
        .len()
        .div_ceil(MAX_THREAD_COUNT)
        .max(MIN_FSYNCS_PER_THREAD);
    let sync_chunk = |paths: &[PathBuf]| {
        paths
            .iter()
            .try_for_each(|path| fs_err::File::open(path)?.sync_all())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = paths
            .chunks(chunk_length)
            .map(|chunk| std::thread::Builder::new().spawn_scoped(scope, || sync_chunk(chunk)))
            .collect::<io::Result<_>>()?;
        threads.into_iter().try_for_each(|thread| {
            thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_tree(path: &Path) -> (TreeId, PathBuf) {
        (hash_path(path).unwrap().id.into(), path.to_owned())
    }

    #[test]
    fn a_lost_write_is_reported_wherever_syncfs_does_not_prove_it() {
        let tree = tempfile::tempdir().unwrap();
        let path = tree.path().join("file");
        // The first selects an `fsync` for each file, and the `syncfs` of the second reports nothing.
        for mount_point in ["/dev/shm", "/proc"] {
            let directory = fs_err::File::open(mount_point).unwrap();
            fs_err::write(&path, "bytes").unwrap();
            let trees = [describe_tree(tree.path())];
            sync_trees(&trees, 0, &directory).unwrap();
            fs_err::write(&path, [0; 5]).unwrap();
            let error = sync_trees(&trees, 0, &directory).unwrap_err();
            assert!(error.to_string().contains("lost a write"), "{error}");
        }
    }

    #[test]
    fn only_the_dirty_data_of_other_programs_raises_the_fsync_count() {
        let meminfo =
            "Cached: 900000 kB\nDirty:   96000 kB\nWriteback: 32000 kB\nWritebackTmp: 64 kB\n";
        assert_eq!(compute_max_fsync_count(meminfo, 0), BASE_FSYNC_COUNT + 4000);
        assert_eq!(compute_max_fsync_count(meminfo, 1 << 30), BASE_FSYNC_COUNT);
        assert_eq!(compute_max_fsync_count("", 0), BASE_FSYNC_COUNT);
    }

    #[test]
    fn only_a_file_system_without_ordered_metadata_selects_syncfs() {
        use rustix::fs::{Mode, OFlags, open};
        let tree = tempfile::tempdir().unwrap();
        let sync_tree = |mount_point: &str| {
            // `syncfs` fails on this descriptor with EBADF.
            let descriptor = open(mount_point, OFlags::PATH, Mode::empty()).unwrap();
            let directory = fs_err::File::from_parts(descriptor.into(), mount_point);
            sync_trees(&[describe_tree(tree.path())], 0, &directory)
        };
        sync_tree("/proc").unwrap_err();
        std::os::unix::fs::symlink("absent", tree.path().join("link")).unwrap();
        sync_tree("/proc").unwrap_err();
        sync_tree("/dev/shm").unwrap();
    }

    #[test]
    fn a_failed_syncfs_is_reported() {
        use rustix::fs::{Mode, OFlags, open};
        let tree = tempfile::tempdir().unwrap();
        // `syncfs` fails on this descriptor with EBADF.
        let descriptor = open(tree.path(), OFlags::PATH, Mode::empty()).unwrap();
        let directory = fs_err::File::from_parts(descriptor.into(), tree.path());
        // The path count exceeds the result of `compute_max_fsync_count`.
        let trees = vec![describe_tree(tree.path()); BASE_FSYNC_COUNT + 1];
        let error = sync_trees(&trees, u64::MAX, &directory).unwrap_err();
        assert!(error.to_string().starts_with("cannot flush"), "{error}");
    }

    #[test]
    fn a_failure_in_any_thread_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let mut paths = vec![directory.path().to_owned(); 200];
        sync_entries(&paths).unwrap();
        paths.push(directory.path().join("missing"));
        assert_eq!(
            sync_entries(&paths).unwrap_err().kind(),
            io::ErrorKind::NotFound
        );
    }
}
