//! Durable file operations. Every error names its path.
//!
//! After a failed fsync the kernel may have dropped the dirty pages, so callers must stop writing
//! to that file instead of retrying.

mod lock;

use std::fs::Permissions;
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

pub use self::lock::{DirectoryLock, LOCK_FILE_NAME, try_lock_file};

/// Name prefix of the temporary files that a crash can leave beside a destination.
pub const TEMPORARY_PREFIX: &str = ".tmp-";
const PUBLIC_MODE: u32 = 0o644;
const SECRET_MODE: u32 = 0o600;
/// Values of `f_type` in statfs(2).
const BTRFS_MAGIC: rustix::fs::FsWord = 0x9123_683e;
const EXT4_MAGIC: rustix::fs::FsWord = 0xef53;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const XFS_MAGIC: rustix::fs::FsWord = 0x5846_5342;

fn add_path(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| {
        io::Error::new(
            error.kind(),
            format!("cannot write {}: {error}", path.display()),
        )
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Makes the creations, renames and removals inside `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    fs_err::File::open(directory)?.sync_all()
}

/// Makes every completed write to the file system that holds `path` durable.
pub fn sync_file_system(path: &Path) -> io::Result<()> {
    rustix::fs::syncfs(fs_err::File::open(path)?.file())
        .map_err(io::Error::from)
        .map_err(add_path(path))
}

/// Returns whether the `fsync` of a directory on the file system of `path` also commits the symlinks
/// and the moved subdirectories in it. That holds for XFS, for ext4 with a journal, and trivially for tmpfs.
pub fn has_ordered_metadata(path: &Path) -> bool {
    let has_ext4_journal = || {
        let device = path.metadata().ok()?.dev();
        let major = rustix::fs::major(device);
        let minor = rustix::fs::minor(device);
        let device_path = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?;
        let directory = Path::new("/sys/fs/ext4").join(device_path.file_name()?);
        let task = std::fs::read_to_string(directory.join("journal_task")).ok()?;
        Some(task.trim().parse::<u32>().is_ok())
    };
    match rustix::fs::statfs(path).map(|statistics| statistics.f_type) {
        Ok(XFS_MAGIC | TMPFS_MAGIC) => true,
        Ok(EXT4_MAGIC) => has_ext4_journal() == Some(true),
        _ => false,
    }
}

/// Returns whether `syncfs` is known to report every failed write on the file system of `path`. On
/// overlayfs and FUSE it reports none.
pub fn does_syncfs_report_errors(path: &Path) -> bool {
    matches!(
        rustix::fs::statfs(path).map(|statistics| statistics.f_type),
        Ok(BTRFS_MAGIC | EXT4_MAGIC | TMPFS_MAGIC | XFS_MAGIC)
    )
}

/// Precedes the [`sync_directory`] of new symlinks below `directory`. A symlink cannot be opened for
/// `fsync`, so without [`has_ordered_metadata`] only `syncfs` writes its inode.
pub fn sync_symlinks(directory: &Path) -> io::Result<()> {
    if has_ordered_metadata(directory) {
        Ok(())
    } else {
        sync_file_system(directory)
    }
}

/// Creates `directory` and its missing ancestors, durably.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent(directory);
    if parent != directory {
        create_directory(parent)?;
    }
    match fs_err::create_dir(directory) {
        Err(error) if !directory.is_dir() => Err(error),
        _ => sync_directory(parent),
    }
}

/// A file that appears at its destination only when committed, and is removed when dropped.
#[derive(Debug)]
pub struct PendingFile(NamedTempFile);

impl PendingFile {
    /// Creates the file in `directory`, which must be on the destination's file system.
    pub fn create_in(directory: &Path) -> io::Result<Self> {
        Self::create_with_mode(directory, PUBLIC_MODE)
    }

    fn create_with_mode(directory: &Path, mode: u32) -> io::Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(mode));
        builder
            .tempfile_in(directory)
            .map(Self)
            .map_err(add_path(directory))
    }

    pub fn as_file(&self) -> &std::fs::File {
        self.0.as_file()
    }

    /// Replaces `destination`. After a power loss it holds either the old or the new content.
    pub fn commit(self, destination: &Path) -> io::Result<()> {
        self.as_file().sync_all().map_err(add_path(destination))?;
        self.commit_unsynced(destination)?;
        sync_directory(get_parent(destination))
    }

    /// Replaces `destination` without fsync, for data that is verified on read and recomputable.
    fn commit_unsynced(self, destination: &Path) -> io::Result<()> {
        self.0
            .persist(destination)
            .map(drop)
            .map_err(|failure| add_path(destination)(failure.error))
    }
}

impl Write for PendingFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

fn stage_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<PendingFile> {
    let mut file = PendingFile::create_with_mode(get_parent(path), mode)?;
    file.write_all(contents).map_err(add_path(path))?;
    Ok(file)
}

/// Atomically and durably replaces `path`, creating its parent directories.
pub fn write_durable(path: &Path, contents: &[u8]) -> io::Result<()> {
    create_directory(get_parent(path))?;
    stage_file(path, contents, PUBLIC_MODE)?.commit(path)
}

/// [`write_durable`] for a file that a user maintains. A symlink at `path` stays and its target is
/// replaced, with the same permissions. A dangling symlink or a private key at `path` is an error.
pub fn write_user_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (file, destination) = stage_user_file(path, contents)?;
    file.commit(&destination)
}

/// [`write_user_file`] for contents that only the file's owner may read.
pub fn write_private_user_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (file, destination) = stage_with_mask(path, contents, 0o700)?;
    file.commit(&destination)
}

/// Does the part of [`write_user_file`] that needs space. Returns the file and its destination.
pub fn stage_user_file(path: &Path, contents: &[u8]) -> io::Result<(PendingFile, PathBuf)> {
    stage_with_mask(path, contents, 0o777)
}

/// The file has no permission outside `mask`.
fn stage_with_mask(path: &Path, contents: &[u8], mask: u32) -> io::Result<(PendingFile, PathBuf)> {
    if ignore_not_found(fs_err::symlink_metadata(path))?.is_none() {
        create_directory(get_parent(path))?;
        return Ok((
            stage_file(path, contents, PUBLIC_MODE & mask)?,
            path.to_owned(),
        ));
    }
    let target = fs_err::canonicalize(path).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot follow the symlink: {error}"))
    })?;
    let metadata = fs_err::metadata(&target)?;
    if metadata.is_file() && crate::key_file::contains_private_key(fs_err::File::open(&target)?)? {
        let message = format!(
            "{} holds a private key, and is never replaced; name another file",
            path.display()
        );
        return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
    }
    let mode = metadata.mode() & mask;
    let pending = stage_file(&target, contents, mode)?;
    let file = pending.as_file();
    // Only a member may set the group, and only root the owner.
    let _ = fchown(file, None, Some(metadata.gid()));
    // The umask applied to the creation.
    if file.metadata()?.mode() & 0o777 != mode {
        file.set_permissions(Permissions::from_mode(mode))
            .map_err(add_path(&target))?;
    }
    let _ = fchown(file, Some(metadata.uid()), None);
    Ok((pending, target))
}

/// Atomically replaces `path` without fsync. A power loss can leave the file truncated.
pub fn write_atomic(path: &Path, contents: &[u8]) -> io::Result<()> {
    fs_err::create_dir_all(get_parent(path))?;
    stage_file(path, contents, PUBLIC_MODE)?.commit_unsynced(path)
}

/// Durably creates `path` with mode 0600. Fails with `AlreadyExists` rather than replace a secret.
pub fn create_secret_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    create_directory(get_parent(path))?;
    let file = stage_file(path, contents, SECRET_MODE)?;
    file.as_file().sync_all().map_err(add_path(path))?;
    file.0
        .persist_noclobber(path)
        .map_err(|failure| add_path(path)(failure.error))?;
    sync_directory(get_parent(path))
}

/// Atomically and durably points the symlink `link` at `target`.
pub fn replace_symlink(link: &Path, target: &Path) -> io::Result<()> {
    let temporary = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .make_in(get_parent(link), |path| {
            std::os::unix::fs::symlink(target, path)
        })
        .map_err(add_path(link))?;
    sync_symlinks(get_parent(link))?;
    temporary
        .persist(link)
        .map_err(|failure| add_path(link)(failure.error))?;
    sync_directory(get_parent(link))
}

/// Reads a whole file, failing with `FileTooLarge` beyond `max_bytes`.
pub fn read_limited(path: &Path, max_bytes: u64) -> io::Result<Vec<u8>> {
    let mut contents = Vec::new();
    fs_err::File::open(path)?
        .take(max_bytes.saturating_add(1))
        .read_to_end(&mut contents)?;
    if contents.len() as u64 > max_bytes {
        let message = format!("{} exceeds the limit of {max_bytes} bytes", path.display());
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(contents)
}

/// Maps `NotFound` to `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Removes the temporary files that a crash left directly in `directory`.
pub fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    for entry in fs_err::read_dir(directory)? {
        let entry = entry?;
        if entry
            .file_name()
            .as_encoded_bytes()
            .starts_with(TEMPORARY_PREFIX.as_bytes())
        {
            ignore_not_found(fs_err::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

/// Creates `destination` as a hard link to the file or symlink `source`. Where the file system refuses
/// the link, as at its limit of links per file, it writes a copy with the same mode and time, and
/// returns the copied file for the caller to flush.
pub fn link_or_copy(source: &Path, destination: &Path) -> io::Result<Option<fs_err::File>> {
    if std::fs::hard_link(source, destination).is_ok() {
        return Ok(None);
    }
    let metadata = fs_err::symlink_metadata(source)?;
    if metadata.is_symlink() {
        fs_err::os::unix::fs::symlink(fs_err::read_link(source)?, destination)?;
        return Ok(None);
    }
    // Opening a FIFO would block.
    if !metadata.is_file() {
        let message = format!("{} is not a regular file or a symlink", source.display());
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let mut file = fs_err::File::create_new(destination)?;
    io::copy(&mut fs_err::File::open(source)?, &mut file)?;
    file.set_permissions(metadata.permissions())?;
    file.file().set_modified(metadata.modified()?)?;
    Ok(Some(file))
}

/// Raises the soft limit on open files to the hard limit, and returns the limit in effect.
pub fn raise_open_file_limit() -> u64 {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise RLIMIT_NOFILE");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}
