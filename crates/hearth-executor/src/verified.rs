//! Cached trees that are known to hold their blobs.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hearth_blob::hash_path;
use hearth_core::BlobRef;
use hearth_sandbox::{HostError, TreeSnapshot, normalize_tree};

/// A tree is hashed again after this long, because a failing disk changes no metadata.
const MAX_VERIFICATION_AGE: Duration = Duration::from_secs(3600);

/// A tree that held its blob when its snapshot was taken. Every method blocks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedTree {
    snapshot: TreeSnapshot,
    verified_at: Instant,
}

impl VerifiedTree {
    /// The caller has just verified and normalized the tree at `path`.
    pub fn new(path: PathBuf) -> io::Result<Self> {
        Ok(Self {
            snapshot: TreeSnapshot::new(path)?,
            verified_at: Instant::now(),
        })
    }

    /// Returns `None` if the tree at `path` is absent or is not `blob`. It reads no file if the tree
    /// is unchanged since the `previous` verification.
    pub fn verify(path: &Path, blob: BlobRef, previous: Option<Self>) -> Option<Self> {
        let is_current = |tree: &Self| {
            tree.verified_at.elapsed() < MAX_VERIFICATION_AGE && tree.check_unchanged().is_ok()
        };
        previous.filter(is_current).or_else(|| {
            normalize_tree(path).ok()?;
            // The snapshot comes first, so that it also covers a change during the hashing.
            let tree = Self::new(path.to_owned()).ok()?;
            (hash_path(path).ok()? == blob).then_some(tree)
        })
    }

    pub fn get_path(&self) -> &Path {
        self.snapshot.get_path()
    }

    pub fn check_unchanged(&self) -> Result<(), HostError> {
        self.snapshot.check_unchanged()
    }
}
