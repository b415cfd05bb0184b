//! Creates the files of an archive on disk.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, Timespec, Timestamps};

use super::duplicates::{DuplicateLinker, FileMetadata, MIN_LINKED_FILE_BYTES};
use super::{NarParser, NarVisitor};
use crate::{BlobError, FRAME_BYTES, MAX_BLOB_BYTES};

const DIRECTORY_MODE: Mode = Mode::from_raw_mode(0o755);
const EXECUTABLE_MODE: Mode = Mode::from_raw_mode(0o555);
const FILE_MODE: Mode = Mode::from_raw_mode(0o444);
/// A smaller file is left to the kernel's flusher, which merges the writes of many.
const MIN_WRITEBACK_FILE_BYTES: u64 = 32 << 10;
const WRITEBACK_STEP_BYTES: u64 = 8 << 20;
const FIXED_TIME: Timespec = Timespec {
    tv_sec: hearth_core::STORED_FILE_TIME,
    tv_nsec: 0,
};
const FIXED_TIMES: Timestamps = Timestamps {
    last_access: FIXED_TIME,
    last_modification: FIXED_TIME,
};

/// A [`NarVisitor`] that creates the tree at a path that does not exist yet.
///
/// Every node is created exclusively, relative to its parent's descriptor, so nothing is written
/// through a symlink. Modes and times are fixed, because builds can observe them. Nothing is
/// synced, and after an error the caller removes the partial tree.
pub struct Unpacker {
    destination: PathBuf,
    directories: Vec<OwnedFd>,
    file: Option<File>,
    file_metadata: FileMetadata,
    /// The path of the innermost open node.
    node_path: PathBuf,
    duplicates: Option<DuplicateLinker>,
    /// False once the root directory has shown that the umask does not change these modes.
    needs_chmod: bool,
    starts_writeback: bool,
}

impl Unpacker {
    /// Returns a parser that unpacks the bytes pushed into it to `destination`.
    pub fn create(destination: impl Into<PathBuf>) -> NarParser<Self> {
        Self::create_parser(destination.into(), None, false)
    }

    /// As [`Self::create`], but identical large files become hard links. A caller that will sync
    /// the tree sets `starts_writeback`, because one kernel thread flushes a whole file system.
    pub fn create_with_links(
        destination: impl Into<PathBuf>,
        starts_writeback: bool,
    ) -> NarParser<Self> {
        Self::create_parser(
            destination.into(),
            Some(DuplicateLinker::default()),
            starts_writeback,
        )
    }

    fn create_parser(
        destination: PathBuf,
        duplicates: Option<DuplicateLinker>,
        starts_writeback: bool,
    ) -> NarParser<Self> {
        NarParser::new(Self {
            node_path: destination.clone(),
            destination,
            file_metadata: FileMetadata::default(),
            duplicates,
            directories: Vec::new(),
            file: None,
            needs_chmod: true,
            starts_writeback,
        })
    }

    /// Runs `create` with the parent descriptor and relative path of the node `name`.
    fn create_node<T>(
        &self,
        name: &[u8],
        create: impl FnOnce(BorrowedFd<'_>, &[u8]) -> rustix::io::Result<T>,
    ) -> io::Result<T> {
        let result = match self.directories.last() {
            Some(parent) => create(parent.as_fd(), name),
            None => create(CWD, self.destination.as_os_str().as_bytes()),
        };
        result.map_err(|errno| self.add_context(errno.into()))
    }

    fn push_node_name(&mut self, name: &[u8]) {
        if !name.is_empty() {
            self.node_path.push(OsStr::from_bytes(name));
        }
    }

    fn add_context(&self, error: io::Error) -> io::Error {
        let message = format!("cannot unpack to {:?}: {error}", self.destination);
        io::Error::new(error.kind(), message)
    }
}

impl NarVisitor for Unpacker {
    fn begin_directory(&mut self, name: &[u8]) -> io::Result<()> {
        let directory = self.create_node(name, |parent, path| {
            rustix::fs::mkdirat(parent, path, DIRECTORY_MODE)?;
            let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            rustix::fs::openat(parent, path, flags, Mode::empty())
        })?;
        if self.directories.is_empty() {
            let mode = Mode::from_raw_mode(rustix::fs::fstat(&directory)?.st_mode);
            self.needs_chmod = mode != DIRECTORY_MODE;
        }
        if self.needs_chmod {
            rustix::fs::fchmod(&directory, DIRECTORY_MODE)?;
        }
        self.directories.push(directory);
        self.push_node_name(name);
        Ok(())
    }

    fn end_directory(&mut self) -> io::Result<()> {
        if let Some(directory) = self.directories.pop() {
            rustix::fs::futimens(directory, &FIXED_TIMES)?;
            self.node_path.pop();
        }
        Ok(())
    }

    fn begin_file(&mut self, name: &[u8], executable: bool) -> io::Result<()> {
        let mode = if executable {
            EXECUTABLE_MODE
        } else {
            FILE_MODE
        };
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = self.create_node(name, |parent, path| {
            rustix::fs::openat(parent, path, flags, mode)
        })?;
        if self.needs_chmod {
            rustix::fs::fchmod(&file, mode)?;
        }
        self.file = Some(file.into());
        self.file_metadata = FileMetadata {
            size: 0,
            executable,
        };
        self.push_node_name(name);
        Ok(())
    }

    /// The archive of an interrupted tree then starts as the whole one does, so its frames can be reused.
    fn begin_contents(&mut self, size: u64) -> io::Result<()> {
        match &self.file {
            Some(file)
                if self.starts_writeback
                    && (FRAME_BYTES as u64..=MAX_BLOB_BYTES).contains(&size) =>
            {
                file.set_len(size).map_err(|error| self.add_context(error))
            }
            _ => Ok(()),
        }
    }

    fn write_contents(&mut self, bytes: &[u8]) -> io::Result<()> {
        let previous_step = self.file_metadata.size / WRITEBACK_STEP_BYTES;
        self.file_metadata.size += bytes.len() as u64;
        let mut file = self.file.as_ref().ok_or(io::ErrorKind::InvalidInput)?;
        file.write_all(bytes)
            .map_err(|error| self.add_context(error))?;
        let step = self.file_metadata.size / WRITEBACK_STEP_BYTES;
        if self.starts_writeback && step > previous_step {
            start_writeback(file, step * WRITEBACK_STEP_BYTES);
        }
        Ok(())
    }

    fn end_file(&mut self) -> io::Result<()> {
        if let Some(file) = self.file.take() {
            rustix::fs::futimens(&file, &FIXED_TIMES)?;
            let mut is_linked = false;
            if self.file_metadata.size >= MIN_LINKED_FILE_BYTES
                && let Some(duplicates) = &mut self.duplicates
            {
                is_linked = duplicates.add_file(self.node_path.clone(), self.file_metadata)?;
            }
            let size = self.file_metadata.size;
            if self.starts_writeback && size >= MIN_WRITEBACK_FILE_BYTES && !is_linked {
                start_writeback(&file, size);
            }
            close_file(file).map_err(|error| self.add_context(error))?;
            self.node_path.pop();
        }
        Ok(())
    }

    fn add_symlink(&mut self, name: &[u8], target: &[u8]) -> io::Result<()> {
        self.create_node(name, |parent, path| {
            rustix::fs::symlinkat(target, parent, path)?;
            rustix::fs::utimensat(parent, path, &FIXED_TIMES, AtFlags::SYMLINK_NOFOLLOW)
        })
    }
}

/// Closes `file`, and returns the error that dropping it would ignore. Network file systems report a
/// failed write here.
fn close_file(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is owned, and Linux releases it whether or not the call succeeds.
    match unsafe { libc::close(file.into_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Submits the first `length` bytes of `file` to the disk, and does not wait for them.
fn start_writeback(file: &File, length: u64) {
    // SAFETY: the call takes no pointer. The later sync reports a write that failed.
    unsafe {
        libc::sync_file_range(
            file.as_raw_fd(),
            0,
            length as i64,
            libc::SYNC_FILE_RANGE_WRITE,
        )
    };
}

/// Unpacks an archive held in memory to `destination`, which must not exist.
pub fn unpack_nar(nar: &[u8], destination: &Path) -> Result<(), BlobError> {
    let mut parser = Unpacker::create(destination);
    parser.push(nar)?;
    parser.finish().map(drop)
}
