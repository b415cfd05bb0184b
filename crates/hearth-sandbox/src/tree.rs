//! Operations on file trees that a build has written, which may be unreadable or very deep.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{self, AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat, Timespec, Timestamps};

use crate::error::Context;

/// The modification time of every input: before any epoch, and not the 0 that `make` reserves.
pub(crate) const INPUT_TIMESTAMPS: Timestamps = Timestamps {
    last_access: Timespec {
        tv_sec: 1,
        tv_nsec: 0,
    },
    last_modification: Timespec {
        tv_sec: 1,
        tv_nsec: 0,
    },
};

/// Gives a tree the modes and times that unpacking its archive would: read-only files, time 1.
///
/// Fails with [`io::ErrorKind::InvalidData`] on a socket, pipe or device.
pub fn normalize_tree(path: &Path) -> io::Result<()> {
    visit_tree(path, |parent, name, status| {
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
        Ok(fs::utimensat(
            parent,
            name,
            &INPUT_TIMESTAMPS,
            AtFlags::SYMLINK_NOFOLLOW,
        )?)
    })
    .context(format_args!("normalize {}", path.display()))
}

/// Removes a file or a tree whatever its modes. An absent path is not an error.
pub fn remove_tree(path: &Path) -> io::Result<()> {
    let result = visit_tree(path, |parent, name, status| {
        let flags = if is_directory(status) {
            AtFlags::REMOVEDIR
        } else {
            AtFlags::empty()
        };
        Ok(fs::unlinkat(parent, name, flags)?)
    });
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.context(format_args!("remove {}", path.display())),
    }
}

pub(crate) fn is_directory(status: &Stat) -> bool {
    FileType::from_raw_mode(status.st_mode) == FileType::Directory
}

pub(crate) fn open_directory(parent: impl AsFd, name: &CStr) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    fs::openat(parent, name, flags, Mode::empty())
}

/// Visits children before their directory, which it first makes accessible to its owner.
///
/// It holds one descriptor and does not recurse, so depth is no limit. It returns through `..`,
/// so nothing else may move the tree's directories meanwhile.
fn visit_tree(
    path: &Path,
    mut visit: impl FnMut(BorrowedFd<'_>, &CStr, &Stat) -> io::Result<()>,
) -> io::Result<()> {
    let mut directory: Option<OwnedFd> = None;
    let mut remaining_names = vec![CString::new(path.as_os_str().as_bytes())?];
    let mut ancestors: Vec<(CString, Stat, Vec<CString>)> = Vec::new();
    loop {
        let parent = directory.as_ref().map_or(CWD, AsFd::as_fd);
        if let Some(name) = remaining_names.pop() {
            let status = fs::statat(parent, &name, AtFlags::SYMLINK_NOFOLLOW)?;
            if !is_directory(&status) {
                visit(parent, &name, &status)?;
                continue;
            }
            if status.st_mode & 0o700 != 0o700 {
                fs::chmodat(parent, &name, Mode::from_raw_mode(0o755), AtFlags::empty())?;
            }
            let child = open_directory(parent, &name)?;
            let mut child_names = Vec::new();
            for entry in Dir::read_from(&child)? {
                let child_name = entry?.file_name().to_owned();
                if !matches!(child_name.to_bytes(), b"." | b"..") {
                    child_names.push(child_name);
                }
            }
            ancestors.push((
                name,
                status,
                std::mem::replace(&mut remaining_names, child_names),
            ));
            directory = Some(child);
        } else if let Some((name, status, sibling_names)) = ancestors.pop() {
            directory = match ancestors.is_empty() {
                true => None,
                false => Some(open_directory(parent, c"..")?),
            };
            remaining_names = sibling_names;
            visit(directory.as_ref().map_or(CWD, AsFd::as_fd), &name, &status)?;
        } else {
            return Ok(());
        }
    }
}
