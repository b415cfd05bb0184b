//! Detects a failed write to the disk of the scratch directory.
//!
//! After a failed writeback, a file reads as its old blocks once its pages are reclaimed, and no call
//! of the build need fail. The kernel counts such failures for each file system.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{Mode, mkdirat, syncfs};
use rustix::mount::{MountFlags, mount};

use crate::protocol::WRITEBACK_DIRECTORY;

pub(super) struct WritebackWatch {
    directory: File,
    /// An empty `volatile` overlay, whose `fsync` reads the counter and writes nothing. The mount fails
    /// if the file system cannot be an upper layer, or has an error that no `syncfs` has reported yet.
    overlay: Option<File>,
}

impl WritebackWatch {
    /// Changes the working directory.
    pub(super) fn start(scratch_directory: &Path) -> io::Result<Self> {
        let path = scratch_directory.join(WRITEBACK_DIRECTORY);
        for name in ["lower", "upper", "work"] {
            fs_err::create_dir_all(path.join(name))?;
        }
        std::env::set_current_dir(path)?;
        let options = c"userxattr,volatile,lowerdir=lower,upperdir=upper,workdir=work";
        let result = mount("overlay", "lower", "overlay", MountFlags::empty(), options);
        Ok(Self {
            directory: File::open(".")?,
            overlay: result.ok().map(|()| File::open("lower")).transpose()?,
        })
    }

    /// Fails if any writeback has failed since the start, or if the file system has become read-only.
    pub(super) fn check_disk(&self) -> io::Result<()> {
        match &self.overlay {
            Some(overlay) if overlay.sync_all().is_ok() => {}
            // This also marks the error as reported, so that it voids no later run.
            _ => syncfs(&self.directory)?,
        }
        Ok(mkdirat(&self.directory, "probe", Mode::RWXU)?)
    }
}
