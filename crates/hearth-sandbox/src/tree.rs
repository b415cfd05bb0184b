//! Removes the differences between trees that a build could observe.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use hearth_core::Format;
use hearth_io::tree::visit_tree;
use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, SeekFrom, Stat, Timespec, Timestamps};

use crate::error::{Context, check_errno};

/// The longest relative path in an output. It leaves 1 KiB of `PATH_MAX` for the tree's own path.
const MAX_PATH_BYTES: usize = 3072;
/// The memory that the check of an output's needs takes for each entry, besides two copies of its path.
const LISTED_ENTRY_BYTES: u64 = 256;

pub(crate) fn create_timestamps(seconds: i64) -> Timestamps {
    let time = Timespec {
        tv_sec: seconds,
        tv_nsec: 0,
    };
    Timestamps {
        last_access: time,
        last_modification: time,
    }
}

/// Returns the time of an entry in the result of a root script that keeps file times. A time that the
/// kernel has assigned has a fraction, and the range is one that every file system can store.
pub(crate) fn get_layer_seconds(status: &Stat, seconds: i64, nanoseconds: u64) -> i64 {
    let is_kept = nanoseconds == 0
        && !hearth_io::tree::is_directory(status)
        && (hearth_core::STORED_FILE_TIME..hearth_core::MAX_EPOCH as i64).contains(&seconds);
    if is_kept {
        seconds
    } else {
        hearth_core::STORED_FILE_TIME
    }
}

pub(crate) fn set_input_times(path: &Path) -> io::Result<()> {
    set_file_times(path, hearth_core::STORED_FILE_TIME)
}

/// Sets both times of `path`, and follows no symbolic link.
pub fn set_file_times(path: &Path, seconds: i64) -> io::Result<()> {
    Ok(fs::utimensat(
        fs::CWD,
        path,
        &create_timestamps(seconds),
        AtFlags::SYMLINK_NOFOLLOW,
    )?)
}

/// Gives a tree the modes and times that unpacking its archive would: read-only files from 1980.
/// It replaces hard links and sparse files with plain copies, since an archive has neither.
///
/// Fails with [`io::ErrorKind::InvalidData`] on a socket, pipe or device.
pub fn normalize_tree(path: &Path) -> io::Result<()> {
    normalize_tree_with_times(path, |_| hearth_core::STORED_FILE_TIME)
}

/// Like [`normalize_tree`], but `get_seconds` returns the time of each entry.
pub fn normalize_tree_with_times(
    path: &Path,
    get_seconds: impl Fn(&Stat) -> i64,
) -> io::Result<()> {
    let group = rustix::process::getegid();
    visit_tree(path, |parent, name, status| {
        let seconds = get_seconds(status);
        let status = &match FileType::from_raw_mode(status.st_mode) {
            FileType::RegularFile => ensure_plain_file(parent, name, status)?,
            // The copy of a child has changed the directory's time since `status` was read.
            FileType::Directory => fs::statat(parent, name, AtFlags::SYMLINK_NOFOLLOW)?,
            _ => *status,
        };
        // A set-group-ID directory of the host passes on its group.
        if status.st_gid != group.as_raw() {
            fs::chownat(parent, name, None, Some(group), AtFlags::SYMLINK_NOFOLLOW)?;
        }
        let mode = match FileType::from_raw_mode(status.st_mode) {
            FileType::Symlink => None,
            FileType::RegularFile if status.st_mode & 0o100 == 0 => Some(0o444),
            FileType::RegularFile => Some(0o555),
            FileType::Directory => Some(0o755),
            _ => {
                let message = format!("{name:?} is not a file, directory or symbolic link");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        if let Some(mode) = mode.filter(|mode| *mode != status.st_mode & 0o7777) {
            fs::chmodat(parent, name, Mode::from_raw_mode(mode), AtFlags::empty())?;
        }
        // Setting an unchanged time would invalidate another process's snapshot of the tree.
        if (status.st_mtime, status.st_mtime_nsec) == (seconds, 0)
            && !has_future_change_time(status)
        {
            return Ok(());
        }
        Ok(fs::utimensat(
            parent,
            name,
            &create_timestamps(seconds),
            AtFlags::SYMLINK_NOFOLLOW,
        )?)
    })
    .context(format_args!("normalize {}", path.display()))
}

/// Returns whether the clock has been set back since the entry changed. A sealed build would take it for
/// a file that the build has changed.
pub(crate) fn has_future_change_time(status: &Stat) -> bool {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    (status.st_ctime, status.st_ctime_nsec as i64) > (now.tv_sec, now.tv_nsec)
}

/// Fails if the writeback of a file of the normalized tree at `path` has failed, after which a read can
/// return other bytes than were written. It starts no writeback.
pub fn check_writeback(path: &Path) -> io::Result<()> {
    visit_tree(path, |parent, name, status| {
        if FileType::from_raw_mode(status.st_mode) == FileType::RegularFile {
            let file = fs::openat(parent, name, OFlags::CLOEXEC, Mode::empty())?;
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE;
            // SAFETY: the call takes no pointer.
            check_errno(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) })?;
        }
        Ok(())
    })
    .context(format_args!("write back {}", path.display()))
}

/// Fails with [`io::ErrorKind::InvalidData`] if a path in the directory `root` is too long for `format`, and with
/// [`io::ErrorKind::OutOfMemory`] if the later steps would need over `memory_bytes` to list all of its paths.
pub(crate) fn check_path_lengths(root: &Path, format: Format, memory_bytes: u64) -> io::Result<()> {
    let mut listing_bytes = 0;
    let mut directories = vec![PathBuf::new()];
    while let Some(directory) = directories.pop() {
        for entry in fs_err::read_dir(root.join(&directory))? {
            let entry = entry?;
            let path = directory.join(entry.file_name());
            let length = path.as_os_str().len();
            listing_bytes += 2 * length as u64 + LISTED_ENTRY_BYTES;
            if listing_bytes > memory_bytes {
                return Err(io::ErrorKind::OutOfMemory.into());
            } else if format >= Format::V3 && length > MAX_PATH_BYTES {
                let message = format!(
                    "the path {:.60}... has {length} bytes, and the limit is {MAX_PATH_BYTES}",
                    path.to_string_lossy()
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            directories.extend(entry.file_type()?.is_dir().then_some(path));
        }
    }
    Ok(())
}

/// Normalizes a tree again if it has file time 1, as those of version 1 of the profiles have. The
/// root's time changes last, so an interrupted upgrade is repeated.
pub(crate) fn upgrade_tree(path: &Path) -> io::Result<()> {
    // Builds that start together share inputs.
    static UPGRADE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = UPGRADE_LOCK.lock();
    match fs::lstat(path).context(path.display())?.st_mtime {
        1 => normalize_tree(path),
        _ => Ok(()),
    }
}

/// Replaces the file with a copy if it has another name or a hole. Returns its status afterwards.
fn ensure_plain_file(parent: BorrowedFd<'_>, name: &CStr, status: &Stat) -> io::Result<Stat> {
    let length = status.st_size as u64;
    if status.st_nlink == 1 && status.st_blocks as u64 * 512 >= length {
        return Ok(*status);
    }
    let mode = Mode::from_raw_mode(status.st_mode & 0o777 | 0o400);
    fs::chmodat(parent, name, mode, AtFlags::empty())?;
    let source = File::from(fs::openat(
        parent,
        name,
        OFlags::CLOEXEC | OFlags::NOFOLLOW,
        Mode::empty(),
    )?);
    // A compressed file has few blocks too.
    if status.st_nlink == 1 && fs::seek(&source, SeekFrom::Hole(0))? >= length {
        return Ok(fs::fstat(&source)?);
    }
    fs::seek(&source, SeekFrom::Start(0))?;
    fs::unlinkat(parent, name, AtFlags::empty())?;
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut copy = File::from(fs::openat(parent, name, flags, Mode::empty())?);
    // A trait object keeps `io::copy` from cloning the file's extents, which would keep the holes.
    io::copy(&mut &source as &mut dyn io::Read, &mut copy)?;
    fs::fchmod(&copy, mode)?;
    Ok(fs::fstat(&copy)?)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn directory_keeps_the_time_of_an_input_when_a_hard_link_in_it_is_copied() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs_err::write(path.join("first"), "bytes").unwrap();
        fs_err::hard_link(path.join("first"), path.join("second")).unwrap();
        set_input_times(path).unwrap();
        normalize_tree(path).unwrap();
        assert_eq!(
            path.metadata().unwrap().mtime(),
            hearth_core::STORED_FILE_TIME
        );
    }
}
