//! A Bloom filter over row keys, with about 1% of false positives.

use crate::RowKey;

const BITS_PER_KEY: usize = 10;
const PROBE_COUNT: u64 = 7;

/// Computed once for a lookup in any number of filters.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash(u64);

impl KeyHash {
    pub(crate) fn new(key: &RowKey) -> Self {
        let hash = blake3::hash(key);
        let prefix = std::array::from_fn(|index| hash.as_bytes()[index]);
        Self(u64::from_le_bytes(prefix))
    }

    /// Returns the byte index and the mask of each probed bit.
    fn list_probes(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let step = self.0.rotate_left(32) | 1;
        (0..PROBE_COUNT).map(move |probe_index| {
            let bit_index =
                self.0.wrapping_add(step.wrapping_mul(probe_index)) % (filter_bytes as u64 * 8);
            ((bit_index / 8) as usize, 1 << (bit_index % 8))
        })
    }

    pub(crate) fn matches_filter(self, filter: &[u8]) -> bool {
        self.list_probes(filter.len())
            .all(|(index, mask)| filter[index] & mask != 0)
    }
}

pub(crate) fn build_filter(hashes: &[KeyHash]) -> Vec<u8> {
    let mut filter = vec![0; hashes.len() * BITS_PER_KEY / 8 + 8];
    for hash in hashes {
        for (index, mask) in hash.list_probes(filter.len()) {
            filter[index] |= mask;
        }
    }
    filter
}
