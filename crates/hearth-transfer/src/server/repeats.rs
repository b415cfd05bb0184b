//! Scans large blobs for repeated content in the background, and remembers the results.

use std::sync::Arc;

use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use super::local_copy::LocalCopy;

const MAX_CACHED_BLOB_COUNT: usize = 1 << 14;

pub(super) struct RepeatScanner {
    frame_indexes: Arc<Cache<hearth_core::BlobId, Arc<[usize]>>>,
    scan_slot: Arc<Semaphore>,
}

impl RepeatScanner {
    pub(super) fn new() -> Self {
        Self {
            frame_indexes: Arc::new(Cache::new(MAX_CACHED_BLOB_COUNT)),
            scan_slot: Arc::new(Semaphore::new(1)),
        }
    }

    /// Returns the repeated frames of `copy` if it was scanned. Otherwise it starts the scan, unless
    /// another one is running.
    pub(super) fn find_frame_indexes(&self, copy: &Arc<LocalCopy>) -> Option<Arc<[usize]>> {
        let id = copy.get_blob().id;
        let cached = self.frame_indexes.get(&id);
        if cached.is_none()
            && let Ok(scan_slot) = self.scan_slot.clone().try_acquire_owned()
        {
            let cache = self.frame_indexes.clone();
            let copy = copy.clone();
            // The runtime's shutdown would wait for a blocking task, and a scan can take minutes.
            let _ = std::thread::Builder::new().spawn(move || {
                let _scan_slot = scan_slot;
                if let Ok(frame_indexes) = copy.index.find_repeated_frames(&*copy) {
                    cache.insert(id, frame_indexes.into());
                }
            });
        }
        cached
    }
}
