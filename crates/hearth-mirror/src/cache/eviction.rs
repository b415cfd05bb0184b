//! The order in which a cache evicts its blobs.
//!
//! A volunteer's cache is the fleet's source for some blobs, and copies many more from other caches
//! for its own readers. In one LRU order those copies would displace the former, which every cache
//! would then get through a mirror's link again.

use hearth_core::BlobId;
use hearth_io::SizedLru;

/// While other blobs need the space, copies keep one part in this many. That holds all concurrent downloads.
const COPY_SPACE_DIVISOR: u64 = 3;

/// Where a blob is downloaded from again after its eviction.
#[derive(Debug, Clone, Copy)]
pub(super) enum BlobOrigin {
    Upstream,
    OtherCache,
}

#[derive(Default)]
pub(super) struct EvictionOrder {
    upstream_blobs: SizedLru<BlobId, ()>,
    copies: SizedLru<BlobId, ()>,
}

impl EvictionOrder {
    pub(super) fn get_total_size(&self) -> u64 {
        self.upstream_blobs.get_total_size() + self.copies.get_total_size()
    }

    pub(super) fn insert_blob(&mut self, id: BlobId, size: u64, origin: BlobOrigin) {
        self.remove_blob(id);
        match origin {
            BlobOrigin::Upstream => self.upstream_blobs.insert(id, (), size),
            BlobOrigin::OtherCache => self.copies.insert(id, (), size),
        }
    }

    pub(super) fn record_use(&mut self, id: BlobId) {
        self.upstream_blobs.get(&id);
        self.copies.get(&id);
    }

    pub(super) fn remove_blob(&mut self, id: BlobId) {
        self.upstream_blobs.remove(&id);
        self.copies.remove(&id);
    }

    /// Removes and returns the least recently used blobs of each origin, until the rest fit in `max_size`.
    pub(super) fn evict_blobs(&mut self, max_size: u64) -> Vec<BlobId> {
        let unused_size = max_size.saturating_sub(self.upstream_blobs.get_total_size());
        let max_copy_size = unused_size.max(max_size / COPY_SPACE_DIVISOR);
        let mut evicted = self.copies.evict_entries(max_copy_size, |()| true);
        let max_upstream_size = max_size - self.copies.get_total_size();
        evicted.extend(
            self.upstream_blobs
                .evict_entries(max_upstream_size, |()| true),
        );
        evicted.into_iter().map(|(id, ())| id).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Inserts blobs of one byte into a cache of 30 bytes, and returns the numbers of the evicted ones.
    fn insert_blobs(order: &mut EvictionOrder, numbers: Range<u8>, origin: BlobOrigin) -> Vec<u8> {
        let insert_blob = |number| {
            order.insert_blob(BlobId([number; 32]), 1, origin);
            order.evict_blobs(30)
        };
        numbers.flat_map(insert_blob).map(|id| id.0[0]).collect()
    }

    #[test]
    fn copies_do_not_displace_the_blobs_from_upstream() {
        let mut order = EvictionOrder::default();
        assert!(insert_blobs(&mut order, 0..15, BlobOrigin::Upstream).is_empty());
        let evicted = insert_blobs(&mut order, 100..200, BlobOrigin::OtherCache);
        assert_eq!(evicted, Vec::from_iter(100..185));
    }

    #[test]
    fn blobs_from_upstream_fill_the_cache_and_yield_a_third_to_copies() {
        let mut order = EvictionOrder::default();
        assert_eq!(insert_blobs(&mut order, 0..31, BlobOrigin::Upstream), [0]);
        order.record_use(BlobId([1; 32]));
        let evicted = insert_blobs(&mut order, 100..112, BlobOrigin::OtherCache);
        assert_eq!(evicted, Vec::from_iter((2..12).chain([100, 101])));
        assert_eq!(order.get_total_size(), 30);
    }
}
