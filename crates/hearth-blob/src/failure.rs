//! Decides what a failed read proves about a copy, and what may be done to the copy.

use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{BlobId, BlobRef};
use rustix::io::Errno;

use crate::{BlobDirectory, BlobError};

/// Holds the files that were [`ReadFailure::Unreadable`], each named by its blob id.
const UNREADABLE_DIRECTORY: &str = "unreadable";

/// What a failed read proves about one copy. Only `Corrupt` permits a deletion.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReadFailure {
    /// The copy does not exist. Fetch it.
    Absent,
    /// Its bytes were read, and have the wrong hash or format. Delete and fetch it.
    Corrupt,
    /// The medium repeatedly fails to return its bytes. It no longer counts as a copy, but is kept
    /// until it is readable again or a verified copy replaces it.
    Unreadable,
    /// Any other error, which says nothing about the copy. Change nothing, and retry.
    Unavailable,
}

impl ReadFailure {
    /// Classifies one error. It never returns `Unreadable`, which takes a second read.
    pub fn from_error(error: &BlobError) -> Self {
        match error {
            BlobError::Io(_) if error.is_not_found() => Self::Absent,
            BlobError::Io(_) | BlobError::Unarchivable { .. } => Self::Unavailable,
            BlobError::Corrupt { .. } | BlobError::InvalidNar(_) | BlobError::InvalidSize(_) => {
                Self::Corrupt
            }
        }
    }

    /// Classifies an I/O error of the file at `path`, by reading all of the file again.
    pub fn probe_file(path: &Path) -> Self {
        // `fs_err` would hide the error number.
        std::fs::File::open(path)
            .and_then(|mut file| io::copy(&mut file, &mut io::sink()))
            .map_or_else(
                |error| Self::from_repeated_error(&error),
                |_| Self::Unavailable,
            )
    }

    fn from_repeated_error(error: &io::Error) -> Self {
        match Errno::from_io_error(error) {
            Some(Errno::NOENT) => Self::Absent,
            // ext4 and XFS report damaged metadata as EBADMSG and EUCLEAN.
            Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => Self::Unreadable,
            _ => Self::Unavailable,
        }
    }
}

impl BlobDirectory {
    /// Classifies `error`, which a read of blob `id` returned. It may read the whole file.
    pub fn classify_error(&self, id: BlobId, error: &BlobError) -> ReadFailure {
        match ReadFailure::from_error(error) {
            ReadFailure::Unavailable => ReadFailure::probe_file(&self.get_path(id)),
            failure => failure,
        }
    }

    /// As [`Self::classify_error`], and deletes a corrupt file or moves an unreadable one to
    /// `unreadable/`. Afterwards the blob is absent unless the result is `Unavailable`.
    pub fn discard_damaged(&self, id: BlobId, error: &BlobError) -> io::Result<ReadFailure> {
        let failure = self.classify_error(id, error);
        match failure {
            ReadFailure::Corrupt => self.remove(id)?,
            ReadFailure::Unreadable => {
                fs_err::create_dir_all(self.get_root().join(UNREADABLE_DIRECTORY))?;
                fs_err::rename(self.get_path(id), self.get_unreadable_path(id))?;
            }
            ReadFailure::Absent | ReadFailure::Unavailable => {}
        }
        Ok(failure)
    }

    /// Inserts each file that [`Self::discard_damaged`] has moved and that is intact now, and returns
    /// those blobs. After any error a file stays for the next call.
    pub fn restore_unreadable_blobs(&self) -> Vec<BlobRef> {
        let entries = std::fs::read_dir(self.get_root().join(UNREADABLE_DIRECTORY));
        let entries = entries.into_iter().flatten().map_while(Result::ok);
        entries
            .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
            .filter(|&id| !self.contains(id))
            .filter_map(|id| self.restore_unreadable(id).ok())
            .collect()
    }

    fn restore_unreadable(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        let path = self.get_unreadable_path(id);
        let blob = crate::directory::verify_file(id, &path)?;
        fs_err::create_dir_all(self.get_path(id).with_file_name(""))?;
        fs_err::rename(path, self.get_path(id))?;
        self.sync_blob(id)?;
        Ok(blob)
    }

    pub(crate) fn get_unreadable_path(&self, id: BlobId) -> PathBuf {
        self.get_root()
            .join(UNREADABLE_DIRECTORY)
            .join(id.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::{Durability, Tree};

    #[test]
    fn only_a_corrupt_file_is_deleted() {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let nar = Tree::from_contents("output").to_nar();
        let blob = directory.insert_nar(&nar).unwrap();
        let id = blob.id;
        let path = directory.get_path(id);
        let moved_path = directory.get_unreadable_path(id);
        let stored = fs_err::read(&path).unwrap();
        let discard = || {
            let error = directory.verify(id).unwrap_err();
            directory.discard_damaged(id, &error).unwrap()
        };

        let error = io::Error::from(Errno::IO).into();
        let failure = directory.discard_damaged(id, &error).unwrap();
        assert_eq!(failure, ReadFailure::Unavailable, "one EIO proves nothing");
        assert!(directory.contains(id));

        fs_err::write(&path, "damaged").unwrap();
        assert_eq!(discard(), ReadFailure::Corrupt);
        assert_eq!(discard(), ReadFailure::Absent);

        symlink(&path, &path).unwrap();
        assert_eq!(discard(), ReadFailure::Unavailable);
        fs_err::remove_file(&path).unwrap();

        // Reading the unmapped address 0 gives EIO.
        symlink("/proc/self/mem", &path).unwrap();
        assert_eq!(discard(), ReadFailure::Unreadable);
        assert_eq!(directory.restore_unreadable_blobs(), []);
        assert!(!path.is_symlink() && moved_path.is_symlink());
        directory.insert_nar(&nar).unwrap();
        assert!(!moved_path.is_symlink(), "a verified copy replaces it");

        fs_err::write(&moved_path, stored).unwrap();
        assert_eq!(directory.restore_unreadable_blobs(), []);
        fs_err::remove_dir_all(path.with_file_name("")).unwrap();
        assert_eq!(directory.restore_unreadable_blobs(), [blob]);
        directory.verify(id).unwrap();
    }
}
