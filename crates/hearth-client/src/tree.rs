//! The kinds of trees in a store, and the union of a package's outputs.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fmt, io};

use hearth_core::{BlobId, hash_in_domain};
use hearth_io::fs::{ignore_not_found, link_or_copy};

use crate::Store;

/// The name of a tree in the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TreeId {
    /// An output that operators vouched for. No other kind is shared with peers.
    Fetched(BlobId),
    /// An output that this machine built.
    Local(BlobId),
    /// Hard links to the files of other trees. The id is a hash of their names.
    Union(BlobId),
}

impl TreeId {
    /// Returns the tree that holds exactly the files of `parts`.
    pub(crate) fn from_parts(parts: &BTreeSet<Self>) -> Self {
        match parts.first() {
            Some(only) if parts.len() == 1 => *only,
            _ => {
                let names = Vec::from_iter(parts.iter().map(Self::to_string));
                Self::Union(BlobId(hash_in_domain("tree-union", &names)))
            }
        }
    }
}

impl From<BlobId> for TreeId {
    fn from(id: BlobId) -> Self {
        Self::Fetched(id)
    }
}

impl fmt::Display for TreeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fetched(id) => write!(formatter, "{id}"),
            Self::Local(id) => write!(formatter, "{id}.local"),
            Self::Union(id) => write!(formatter, "{id}.union"),
        }
    }
}

impl std::str::FromStr for TreeId {
    type Err = <BlobId as std::str::FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('.') {
            Some((id, "local")) => id.parse().map(Self::Local),
            Some((id, "union")) => id.parse().map(Self::Union),
            _ => text.parse().map(Self::Fetched),
        }
    }
}

impl Store {
    /// Creates `destination` as the union of `parts`, which are outputs of one build.
    pub(crate) fn write_union(
        &self,
        parts: &BTreeSet<TreeId>,
        destination: &Path,
    ) -> io::Result<()> {
        fs_err::create_dir(destination)?;
        let mut directories = Vec::new();
        for source in parts.iter().map(|id| self.get_path(*id)) {
            for entry in walkdir::WalkDir::new(&source).follow_root_links(false) {
                let entry = entry?;
                let path = destination.join(
                    entry
                        .path()
                        .strip_prefix(&source)
                        .map_err(io::Error::other)?,
                );
                if !entry.file_type().is_dir() {
                    // A union has no hash to check, so only this descriptor proves the write.
                    if let Some(copy) = link_or_copy(entry.path(), &path)? {
                        copy.sync_all()?;
                    }
                    continue;
                }
                // A symlink of another part at this path makes `create_dir` fail, so none is followed.
                if !ignore_not_found(fs_err::symlink_metadata(&path))?
                    .is_some_and(|each| each.is_dir())
                {
                    fs_err::create_dir(&path)?;
                }
                directories.push((path, entry.metadata()?.modified()?));
            }
        }
        directories
            .iter()
            .try_for_each(|(path, time)| fs_err::File::open(path)?.file().set_modified(*time))
    }
}
