//! Locks that also exclude the processes of other machines that mount the same NFS export.
//!
//! Linux forwards `flock` to an NFS server only for a regular file, and an exclusive lock needs a
//! descriptor that is open for writing. See "NFS details" in flock(2).

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use fs_err::OpenOptions;
use fs_err::os::unix::fs::OpenOptionsExt;
use rustix::fs::OFlags;

use super::{add_path, create_directory};

/// The empty file that a [`DirectoryLock`] leaves in its directory.
pub const LOCK_FILE_NAME: &str = ".lock";
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Exclusive use of a directory, released on drop or process exit.
///
/// It locks the directory itself and its [`LOCK_FILE_NAME`]. The first lock covers one machine, and
/// is the only one where that file cannot be written, as on a full or read-only file system. Drop
/// the lock before removing the directory, because NFS keeps a name for each open file.
#[derive(Debug)]
pub struct DirectoryLock {
    files: Vec<File>,
    missing_lock_file: Option<MissingLockFile>,
}

/// The lock file that a [`DirectoryLock`] could not open.
#[derive(Debug)]
struct MissingLockFile {
    path: PathBuf,
    error: io::Error,
}

impl DirectoryLock {
    /// Like [`Self::try_acquire`], but blocks for up to 5 s. A killed process holds its lock until
    /// the kernel has released its memory, which can be after its successor has started.
    pub fn acquire(directory: &Path) -> io::Result<Self> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match Self::try_acquire(directory) {
                Err(error)
                    if error.kind() == ErrorKind::ResourceBusy && Instant::now() < deadline =>
                {
                    std::thread::sleep(LOCK_RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    /// Creates `directory` if needed. Fails with `ResourceBusy` if another process holds the lock.
    pub fn try_acquire(directory: &Path) -> io::Result<Self> {
        Self::acquire_with(directory, |file| try_lock_exclusive(file, directory))
    }

    /// Like [`Self::acquire`], but blocks until the lock is free.
    pub fn acquire_blocking(directory: &Path) -> io::Result<Self> {
        Self::acquire_with(directory, |file| file.lock().map_err(add_path(directory)))
    }

    /// Fails unless this lock holds the lock file, and so excludes other machines too.
    pub fn require_lock_file(&self) -> io::Result<()> {
        match &self.missing_lock_file {
            Some(MissingLockFile { error, .. }) => {
                Err(io::Error::new(error.kind(), error.to_string()))
            }
            None => Ok(()),
        }
    }

    /// As [`Self::require_lock_file`], but also succeeds while no lock file exists, so that no other
    /// machine can hold it. This suffices for the deletions that free a full disk.
    pub fn require_no_other_holder(&self) -> io::Result<()> {
        match &self.missing_lock_file {
            Some(MissingLockFile { path, .. }) if fs_err::exists(path)? => self.require_lock_file(),
            _ => Ok(()),
        }
    }

    fn acquire_with(
        directory: &Path,
        lock_file: impl Fn(&File) -> io::Result<()>,
    ) -> io::Result<Self> {
        create_directory(directory)?;
        let directory_file = fs_err::File::open(directory)?.into_file();
        lock_file(&directory_file)?;
        let mut lock = Self {
            files: vec![directory_file],
            missing_lock_file: None,
        };
        match open_lock_file(directory) {
            Ok(file) => {
                lock_file(&file)?;
                lock.files.push(file);
            }
            Err(error) if is_unwritable(&error) => {
                let path = directory.join(LOCK_FILE_NAME);
                lock.missing_lock_file = Some(MissingLockFile { path, error });
            }
            Err(error) => return Err(error),
        }
        Ok(lock)
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // A child between fork and exec shares the descriptors, so closing alone may not unlock.
        for file in self.files.iter().rev() {
            let _ = file.unlock();
        }
    }
}

/// Locks the existing regular file `path` exclusively until the result is closed. Fails with
/// `ResourceBusy` if another descriptor holds a shared or exclusive lock on it.
pub fn try_lock_file(path: &Path) -> io::Result<File> {
    let file = match OpenOptions::new().read(true).write(true).open(path) {
        // A local file system locks a read-only descriptor too, and NFS reports an error.
        Err(error) if is_unwritable(&error) => fs_err::File::open(path),
        result => result,
    }?;
    try_lock_exclusive(file.file(), path)?;
    Ok(file.into_file())
}

fn try_lock_exclusive(file: &File, path: &Path) -> io::Result<()> {
    file.try_lock().map_err(|error| match error {
        TryLockError::Error(error) => add_path(path)(error),
        TryLockError::WouldBlock => {
            let message = format!("{} is in use by another process", path.display());
            io::Error::new(ErrorKind::ResourceBusy, message)
        }
    })
}

fn open_lock_file(directory: &Path) -> io::Result<File> {
    let path = directory.join(LOCK_FILE_NAME);
    let mut options = OpenOptions::new();
    options
        .write(true)
        .custom_flags(OFlags::NOFOLLOW.bits() as i32);
    match options.clone().create_new(true).open(&path) {
        Ok(file) => {
            // The directory's owner must be able to open a file that root has created.
            let metadata = fs_err::metadata(directory)?;
            let _ = fchown(file.file(), Some(metadata.uid()), Some(metadata.gid()));
            Ok(file.into_file())
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            Ok(options.open(path)?.into_file())
        }
        Err(error) => Err(error),
    }
}

fn is_unwritable(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::PermissionDenied
            | ErrorKind::QuotaExceeded
            | ErrorKind::ReadOnlyFilesystem
            | ErrorKind::StorageFull
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_without_its_file_permits_only_deletions_until_another_machine_creates_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(LOCK_FILE_NAME);
        let lock = DirectoryLock {
            files: Vec::new(),
            missing_lock_file: Some(MissingLockFile {
                path,
                error: ErrorKind::QuotaExceeded.into(),
            }),
        };
        let error = lock.require_lock_file().unwrap_err();
        assert_eq!(error.kind(), ErrorKind::QuotaExceeded);
        lock.require_no_other_holder().unwrap();

        let other_lock = DirectoryLock::acquire(directory.path()).unwrap();
        other_lock.require_lock_file().unwrap();
        lock.require_no_other_holder().unwrap_err();
    }
}
