//! Traversal and removal of file trees, which may be unreadable or very deep if a build wrote them.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat};

use crate::fs::ignore_not_found;

const ABANDONED_TREE_TIMEOUT: Duration = Duration::from_secs(30);
const REMOVAL_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Removes a file, symlink or directory whatever its modes. An absent path is not an error.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    let result = visit_tree(path, |parent, name, status| {
        let flags = if is_directory(status) {
            AtFlags::REMOVEDIR
        } else {
            AtFlags::empty()
        };
        Ok(fs::unlinkat(parent, name, flags)?)
    });
    ignore_not_found(result).map(drop).map_err(|error| {
        let message = format!("cannot remove {}: {error}", path.display());
        io::Error::new(error.kind(), message)
    })
}

/// [`remove_tree`] for a tree in which the children of a killed process may still create files. It blocks.
pub fn remove_abandoned_tree(path: &Path) -> io::Result<()> {
    let deadline = Instant::now() + ABANDONED_TREE_TIMEOUT;
    loop {
        match remove_tree(path) {
            Err(error)
                if error.kind() == io::ErrorKind::DirectoryNotEmpty
                    && Instant::now() < deadline =>
            {
                std::thread::sleep(REMOVAL_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

pub fn is_directory(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode) == FileType::Directory
}

/// Opens the directory `name` in `parent`, without following a symlink.
pub fn open_directory(parent: impl AsFd, name: &CStr) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    fs::openat(parent, name, flags, Mode::empty())
}

/// Visits children before their directory, which it first makes accessible to its owner.
///
/// It holds one descriptor and does not recurse, so depth is no limit. It skips a child that has
/// disappeared, and fails rather than leave the tree if a directory is moved meanwhile.
pub fn visit_tree(
    path: &Path,
    visit: impl FnMut(BorrowedFd<'_>, &CStr, &Stat) -> io::Result<()>,
) -> io::Result<()> {
    visit_tree_with_suffix(path, b"", visit)
}

/// Like [`visit_tree`], but may skip a file whose name lacks `suffix`, which saves its lookup.
pub fn visit_tree_with_suffix(
    path: &Path,
    suffix: &[u8],
    mut visit: impl FnMut(BorrowedFd<'_>, &CStr, &Stat) -> io::Result<()>,
) -> io::Result<()> {
    let mut directory: Option<OwnedFd> = None;
    let mut remaining_names = vec![CString::new(path.as_os_str().as_bytes())?];
    let mut ancestors: Vec<(CString, Stat, Vec<CString>)> = Vec::new();
    loop {
        let parent = directory.as_ref().map_or(CWD, AsFd::as_fd);
        if let Some(name) = remaining_names.pop() {
            let status = match fs::statat(parent, &name, AtFlags::SYMLINK_NOFOLLOW) {
                Err(rustix::io::Errno::NOENT) if !ancestors.is_empty() => continue,
                result => result?,
            };
            if !is_directory(&status) {
                visit(parent, &name, &status)?;
                continue;
            }
            if status.st_mode & 0o700 != 0o700 {
                fs::chmodat(parent, &name, Mode::from_raw_mode(0o755), AtFlags::empty())?;
            }
            let child = open_directory(parent, &name)?;
            let sibling_names =
                std::mem::replace(&mut remaining_names, list_names(&child, suffix)?);
            ancestors.push((name, status, sibling_names));
            directory = Some(child);
        } else if let Some((name, status, sibling_names)) = ancestors.pop() {
            directory = ancestors
                .last()
                .map(|(_, expected, _)| open_parent(parent, expected))
                .transpose()?;
            remaining_names = sibling_names;
            visit(directory.as_ref().map_or(CWD, AsFd::as_fd), &name, &status)?;
        } else {
            return Ok(());
        }
    }
}

fn list_names(directory: &OwnedFd, suffix: &[u8]) -> io::Result<Vec<CString>> {
    let mut names = Vec::new();
    for entry in Dir::read_from(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_bytes();
        let may_be_directory = matches!(entry.file_type(), FileType::Directory | FileType::Unknown);
        if !matches!(name, b"." | b"..") && (may_be_directory || name.ends_with(suffix)) {
            names.push(entry.file_name().to_owned());
        }
    }
    Ok(names)
}

fn open_parent(directory: BorrowedFd<'_>, expected: &Stat) -> io::Result<OwnedFd> {
    let parent = open_directory(directory, c"..")?;
    let actual = fs::fstat(&parent)?;
    if (actual.st_dev, actual.st_ino) != (expected.st_dev, expected.st_ino) {
        return Err(io::Error::other(
            "a directory was moved during the traversal",
        ));
    }
    Ok(parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_tree_is_removed_once_its_last_writer_ends() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("scratch");
        std::fs::create_dir(&path).unwrap();
        let create_file = |index: u32| std::fs::write(path.join(index.to_string()), "");
        (0..1000).try_for_each(create_file).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| (1000..20_000).try_for_each(create_file));
            remove_abandoned_tree(&path).unwrap();
        });
        assert!(!path.exists());
    }
}
