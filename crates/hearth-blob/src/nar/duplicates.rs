//! Replaces identical files of one tree with hard links.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::path::{Path, PathBuf};

use super::write::open_file;

/// A smaller file stays a copy.
pub(super) const MIN_LINKED_FILE_BYTES: u64 = 64 << 10;
const TEMPORARY_LINK_NAME: &str = ".hearth-link";

/// What two files must share before their contents are compared.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct FileMetadata {
    pub(super) size: u64,
    pub(super) executable: bool,
}

/// It hashes a file only if another one has the same [`FileMetadata`].
#[derive(Default)]
pub(super) struct DuplicateLinker {
    /// The first file with each metadata, or `None` once it has been hashed.
    unhashed_paths: HashMap<FileMetadata, Option<PathBuf>>,
    original_paths: HashMap<(FileMetadata, blake3::Hash), PathBuf>,
}

impl DuplicateLinker {
    /// Replaces the complete file at `path` with a link to an identical earlier one, if the file
    /// system allows that. Returns whether it did.
    pub(super) fn add_file(&mut self, path: PathBuf, metadata: FileMetadata) -> io::Result<bool> {
        match self.unhashed_paths.entry(metadata) {
            Entry::Vacant(entry) => drop(entry.insert(Some(path))),
            Entry::Occupied(mut entry) => {
                if let Some(first_path) = entry.insert(None) {
                    self.find_original(&first_path, metadata);
                }
                let link = path.with_file_name(TEMPORARY_LINK_NAME);
                if let Some(original) = self.find_original(&path, metadata)
                    && std::fs::hard_link(original, &link).is_ok()
                {
                    return fs_err::rename(link, path).map(|()| true);
                }
            }
        }
        Ok(false)
    }

    /// Returns an earlier file with the contents of `path`, or records `path` as the first one.
    fn find_original(&mut self, path: &Path, metadata: FileMetadata) -> Option<&Path> {
        let file = open_file(path).ok()?;
        let hash = blake3::Hasher::new().update_reader(file).ok()?.finalize();
        let original = self.original_paths.entry((metadata, hash));
        Some(original.or_insert_with(|| path.to_owned()).as_path()).filter(|each| *each != path)
    }
}
