//! Where verified frames go.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hearth_blob::{
    BlobDirectory, BlobError, FRAME_BYTES, NarParser, PendingCopy, Unpacker, VerifiedFrame,
};
use hearth_core::BlobRef;
use hearth_io::fs::TEMPORARY_PREFIX;
use hearth_io::remove_tree;
use rustix::fs::{CWD, RenameFlags};

use crate::resume::get_partial_path;
use crate::tasks::Workload;

/// What to do with a fetched blob. A failed or cancelled fetch leaves nothing behind, except
/// for `Resumable`.
#[derive(Debug, Clone)]
pub enum Destination {
    /// Unpack beside this path, which must not exist, and then rename the tree to it. Nothing is
    /// synced. A killed process leaves a name that starts with [`TEMPORARY_PREFIX`]. Identical large
    /// files become hard links.
    Path(PathBuf),
    /// As `Path`, for a caller that will sync the tree. The writeback of large files starts at once.
    /// An unfinished tree stays under a name that [`crate::find_resumable_name`] recognizes, and the
    /// next fetch continues from it. Only one fetch at a time may use the path.
    Resumable(PathBuf),
    /// Insert the stored form.
    Directory(BlobDirectory),
    /// Verify the blob and drop it.
    Discard,
}

impl Destination {
    pub(crate) fn accepts_deltas(&self) -> bool {
        !matches!(self, Self::Directory(_))
    }

    /// Returns whether a fetch has renamed its tree to the path, and so must not be repeated.
    pub(crate) fn has_tree(&self) -> bool {
        matches!(self, Self::Path(path) | Self::Resumable(path) if path.symlink_metadata().is_ok())
    }
}

/// Consumes the frames of one blob in order. Its methods may block.
pub(crate) trait Sink: Sized + Send + 'static {
    type Output: Send + 'static;

    fn get_workload(&self) -> Workload;
    fn write_frame(&mut self, frame: &VerifiedFrame) -> Result<(), BlobError>;
    fn finish(self, last_frame: &VerifiedFrame) -> Result<Self::Output, BlobError>;

    /// Returns the path of a [`Destination::Resumable`] to which nothing has been written, and a second
    /// sink for it.
    fn clone_resumable(&self) -> Option<(PathBuf, Self)> {
        None
    }

    /// Returns whether the sink reads the stored form of each frame instead of the NAR bytes.
    fn needs_stored(&self) -> bool {
        false
    }
}

pub(crate) struct WriterSink<W> {
    pub(crate) writer: W,
    pub(crate) workload: Workload,
}

impl<W: Write + Send + 'static> Sink for WriterSink<W> {
    type Output = W;

    fn get_workload(&self) -> Workload {
        self.workload
    }

    fn write_frame(&mut self, frame: &VerifiedFrame) -> Result<(), BlobError> {
        Ok(self.writer.write_all(frame.get_nar())?)
    }

    fn finish(mut self, last_frame: &VerifiedFrame) -> Result<W, BlobError> {
        self.write_frame(last_frame)?;
        Ok(self.writer)
    }
}

/// Touches the disk only when the first frame arrives.
pub(crate) enum DestinationSink {
    Unopened(BlobRef, Destination),
    Unpacking(Box<NarParser<Unpacker>>, TemporaryTree),
    Copying(PendingCopy),
}

impl DestinationSink {
    fn start_unpacking(tree: TemporaryTree, starts_writeback: bool) -> Self {
        let parser = Unpacker::create_with_links(&tree.path, starts_writeback);
        Self::Unpacking(Box::new(parser), tree)
    }
}

impl Sink for DestinationSink {
    type Output = ();

    fn get_workload(&self) -> Workload {
        match self {
            Self::Unopened(_, Destination::Discard) => Workload::Brief,
            _ => Workload::Compute,
        }
    }

    fn write_frame(&mut self, frame: &VerifiedFrame) -> Result<(), BlobError> {
        *self = match self {
            Self::Unopened(_, Destination::Discard) => return Ok(()),
            Self::Unpacking(parser, tree) => {
                // The usual cause of a failure is a full disk, which needs the space.
                return parser
                    .push(frame.get_nar())
                    .inspect_err(|_| tree.is_kept = false);
            }
            Self::Copying(copy) => return copy.push(frame),
            Self::Unopened(blob, Destination::Directory(directory)) => {
                Self::Copying(directory.begin_copy(*blob)?)
            }
            Self::Unopened(_, Destination::Path(path)) => {
                Self::start_unpacking(TemporaryTree::new(path), false)
            }
            Self::Unopened(blob, Destination::Resumable(path))
                if blob.size <= FRAME_BYTES as u64 =>
            {
                Self::start_unpacking(TemporaryTree::new(path), true)
            }
            Self::Unopened(_, Destination::Resumable(path)) => {
                Self::start_unpacking(TemporaryTree::new_partial(path), true)
            }
        };
        self.write_frame(frame)
    }

    fn clone_resumable(&self) -> Option<(PathBuf, Self)> {
        match self {
            Self::Unopened(blob, destination @ Destination::Resumable(path)) => {
                Some((path.clone(), Self::Unopened(*blob, destination.clone())))
            }
            _ => None,
        }
    }

    fn needs_stored(&self) -> bool {
        matches!(
            self,
            Self::Copying(_) | Self::Unopened(_, Destination::Directory(_))
        )
    }

    fn finish(mut self, last_frame: &VerifiedFrame) -> Result<(), BlobError> {
        self.write_frame(last_frame)?;
        match self {
            Self::Unopened(..) => Ok(()),
            Self::Unpacking(parser, mut tree) => {
                tree.is_kept = false;
                parser.finish().and_then(|_| Ok(tree.commit()?))
            }
            Self::Copying(copy) => copy.commit(),
        }
    }
}

/// A unique name beside a destination, which is deleted unless it is committed or kept.
pub(crate) struct TemporaryTree {
    path: PathBuf,
    destination: PathBuf,
    is_kept: bool,
}

impl TemporaryTree {
    fn new(destination: &Path) -> Self {
        let name = format!("{TEMPORARY_PREFIX}{:016x}", rand::random::<u64>());
        Self {
            path: destination.with_file_name(name),
            destination: destination.to_owned(),
            is_kept: false,
        }
    }

    fn new_partial(destination: &Path) -> Self {
        Self {
            path: get_partial_path(destination),
            destination: destination.to_owned(),
            is_kept: true,
        }
    }

    fn commit(mut self) -> io::Result<()> {
        let from = &self.path;
        let to = &self.destination;
        match rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE) {
            // NFS and some FUSE file systems do not support the flag.
            Err(rustix::io::Errno::INVAL) if to.symlink_metadata().is_err() => {
                fs_err::rename(from, to)?;
            }
            Err(errno) => {
                let message = format!("cannot rename {from:?} to {to:?}: {errno}");
                return Err(io::Error::new(errno.kind(), message));
            }
            Ok(()) => {}
        }
        self.is_kept = true;
        Ok(())
    }
}

impl Drop for TemporaryTree {
    fn drop(&mut self) {
        if !self.is_kept
            && let Err(error) = remove_tree(&self.path)
        {
            tracing::warn!(%error, "cannot remove a partial download");
        }
    }
}
