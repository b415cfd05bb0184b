//! Evicts from the builder's caches when their file system is short of blocks or inodes, whatever
//! their own size limits allow.

use std::io;
use std::path::{Path, PathBuf};

use hearth_blob::BlobError;
use hearth_sandbox::{HostError, Resource};
use hearth_transfer::FetchError;
use parking_lot::Mutex;

use crate::RunError;

/// A run starts with a tenth of the blocks and a quarter of the inodes free, or with these amounts
/// on a large file system, in addition to what it is known to need.
const MAX_RESERVED_BYTES: u64 = 4 << 30;
const MAX_RESERVED_INODE_COUNT: u64 = 1_000_000;
/// One eviction step removes this fraction of a cache's size, rounded up.
const EVICTION_STEP_DIVISOR: u64 = 8;
/// Kept outputs restore what the mirrors lose, so even after a build has filled the disk they keep
/// this fraction of the space that is free or theirs.
const OUTPUT_SPACE_DIVISOR: u64 = 4;

/// A cache on the builder's disk. Eviction must allocate no inode.
pub(crate) trait Evictable: Send + Sync {
    /// Removes unused entries, least recently used first, until the cache's size is at most
    /// `compute_limit` of its current size. Returns whether it removed any. It blocks.
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool>;
}

pub(crate) struct DiskSpace {
    directory: PathBuf,
    /// Concurrent runs would each evict for the same shortage.
    eviction_lock: Mutex<()>,
}

impl DiskSpace {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            eviction_lock: Mutex::default(),
        }
    }

    /// Whether the file system has `needed_bytes` free beyond the reserve.
    pub(crate) fn has_space(&self, needed_bytes: u64) -> io::Result<bool> {
        let status = rustix::fs::statvfs(&self.directory)?;
        let total_bytes = status.f_blocks.saturating_mul(status.f_frsize);
        let reserved_bytes = MAX_RESERVED_BYTES.min(total_bytes / 10);
        let free_bytes = status.f_bavail.saturating_mul(status.f_frsize);
        // A file system that allocates inodes on demand reports none, and so reserves none.
        let reserved_inode_count = MAX_RESERVED_INODE_COUNT.min(status.f_files / 4);
        Ok(free_bytes >= needed_bytes.saturating_add(reserved_bytes)
            && status.f_favail >= reserved_inode_count)
    }

    /// Shrinks `caches` in equal proportions until [`Self::has_space`] holds, or none has an unused
    /// entry. It blocks.
    pub(crate) fn free_space(
        &self,
        needed_bytes: u64,
        caches: &[&dyn Evictable],
    ) -> io::Result<()> {
        let _guard = self.eviction_lock.lock();
        let compute_limit = |size: u64| size - size.div_ceil(EVICTION_STEP_DIVISOR);
        while !self.has_space(needed_bytes)? && shrink_caches(caches, &compute_limit)? {}
        Ok(())
    }

    /// Empties `caches`, and limits `outputs` to their share of the space. Returns whether it removed
    /// any entry. It blocks.
    pub(crate) fn handle_full_disk(
        &self,
        caches: &[&dyn Evictable],
        outputs: &dyn Evictable,
    ) -> io::Result<bool> {
        let _guard = self.eviction_lock.lock();
        let has_evicted = shrink_caches(caches, &|_| 0)?;
        let free_bytes = measure_free_bytes(&self.directory)?;
        let compute_limit = |size: u64| size.saturating_add(free_bytes) / OUTPUT_SPACE_DIVISOR;
        Ok(outputs.shrink_cache(&compute_limit)? || has_evicted)
    }
}

pub(crate) fn measure_free_bytes(directory: &Path) -> io::Result<u64> {
    let status = rustix::fs::statvfs(directory)?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}

/// Returns whether any of `caches` removed an entry. It blocks.
fn shrink_caches(
    caches: &[&dyn Evictable],
    compute_limit: &dyn Fn(u64) -> u64,
) -> io::Result<bool> {
    caches.iter().try_fold(false, |has_evicted, cache| {
        Ok(cache.shrink_cache(compute_limit)? || has_evicted)
    })
}

/// Whether a lack of blocks, inodes or quota caused `error`.
pub(crate) fn is_disk_full(error: &RunError) -> bool {
    let RunError::Host(error) = error else {
        return false;
    };
    let is_full = |error: &io::Error| {
        matches!(
            error.kind(),
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
        )
    };
    // `chain` skips an error that a transparent variant wraps.
    error.chain().any(|cause| {
        let blob_error = match cause.downcast_ref() {
            Some(FetchError::Destination { source, .. }) => Some(source),
            _ => cause.downcast_ref(),
        };
        match (cause.downcast_ref(), blob_error) {
            (Some(HostError::Exhausted(Resource::Disk)), _) => true,
            (Some(HostError::Io(error)), _) | (_, Some(BlobError::Io(error))) => is_full(error),
            _ => cause.downcast_ref().is_some_and(is_full),
        }
    })
}

impl Evictable for hearth_executor::DerivedCache {
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool> {
        Ok(self.evict_entries(compute_limit)?.0)
    }
}

impl Evictable for hearth_mirror::cache::VolunteerCache {
    fn shrink_cache(&self, compute_limit: &dyn Fn(u64) -> u64) -> io::Result<bool> {
        Ok(self.evict_blobs(compute_limit) > 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_recognized_in_each_wrapper() {
        for (kind, expected) in [
            (io::ErrorKind::StorageFull, true),
            (io::ErrorKind::QuotaExceeded, true),
            (io::ErrorKind::PermissionDenied, false),
        ] {
            let fetch_error = FetchError::Destination {
                blob: hearth_core::BlobRef::from_nar(b""),
                source: BlobError::Io(kind.into()),
            };
            for error in [
                RunError::from(io::Error::from(kind)),
                RunError::from(fetch_error),
                RunError::Host(BlobError::Io(kind.into()).into()),
                RunError::Host(anyhow::Error::from(HostError::Io(kind.into())).context("root")),
            ] {
                assert_eq!(is_disk_full(&error), expected, "{error:?}");
            }
        }
        let is_full =
            |resource| is_disk_full(&RunError::Host(HostError::Exhausted(resource).into()));
        assert!(is_full(Resource::Disk) && !is_full(Resource::Memory));
    }
}
