//! The least-recently-used order of files that share a disk budget.

use std::hash::Hash;

use lru::LruCache;

/// An LRU map whose entries have sizes. The caller decides when to evict, and deletes the files.
#[derive(Debug)]
pub struct SizedLru<K: Hash + Eq, V> {
    entries: LruCache<K, (V, u64)>,
    total_size: u128,
    max_length: usize,
}

impl<K: Hash + Eq, V> Default for SizedLru<K, V> {
    fn default() -> Self {
        Self {
            entries: LruCache::unbounded(),
            total_size: 0,
            max_length: usize::MAX,
        }
    }
}

impl<K: Hash + Eq + Copy, V> SizedLru<K, V> {
    /// Returns a map whose evictions also leave at most `max_length` entries.
    pub fn with_max_length(max_length: usize) -> Self {
        Self {
            max_length,
            ..Self::default()
        }
    }

    pub fn needs_eviction(&self, max_size: u64) -> bool {
        self.total_size > max_size.into() || self.entries.len() > self.max_length
    }

    pub fn get_total_size(&self) -> u64 {
        self.total_size.try_into().unwrap_or(u64::MAX)
    }

    /// Inserts or replaces the entry of `key`, as the most recently used.
    pub fn insert(&mut self, key: K, value: V, size: u64) {
        self.remove(&key);
        self.entries.put(key, (value, size));
        self.total_size += u128::from(size);
    }

    /// Marks the entry of `key` as the most recently used.
    pub fn get(&mut self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|(value, _)| value)
    }

    /// Changes the size of the entry of `key`, and keeps its position.
    pub fn set_size(&mut self, key: &K, size: u64) -> Option<&V> {
        let (value, previous_size) = self.entries.peek_mut(key)?;
        self.total_size -= u128::from(std::mem::replace(previous_size, size));
        self.total_size += u128::from(size);
        Some(value)
    }

    /// The least recently used comes first.
    pub fn list_values(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().rev().map(|(_, (value, _))| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (value, size) = self.entries.pop(key)?;
        self.total_size -= u128::from(size);
        Some(value)
    }

    /// Removes and returns the least recently used entries that `is_evictable` accepts, until the
    /// rest fit in `max_size`.
    pub fn evict_entries(
        &mut self,
        max_size: u64,
        is_evictable: impl Fn(&V) -> bool,
    ) -> Vec<(K, V)> {
        let mut remaining_size = self.total_size;
        let mut keys = Vec::new();
        for (key, (value, size)) in self.entries.iter().rev() {
            if remaining_size <= max_size.into()
                && self.entries.len() - keys.len() <= self.max_length
            {
                break;
            } else if is_evictable(value) {
                remaining_size -= u128::from(*size);
                keys.push(*key);
            }
        }
        keys.into_iter()
            .filter_map(|key| Some((key, self.remove(&key)?)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_oldest_entries_that_are_not_pinned() {
        let mut lru = SizedLru::default();
        (0..5).for_each(|key| lru.insert(key, key == 1, 10));
        lru.get(&0);
        lru.insert(4, false, 20);
        assert_eq!(
            lru.evict_entries(45, |is_pinned| !is_pinned),
            [(2, false), (3, false)]
        );
        assert_eq!(lru.get_total_size(), 40);
    }

    #[test]
    fn small_entries_are_evicted_beyond_the_maximum_length() {
        let mut lru = SizedLru::with_max_length(3);
        (0..5).for_each(|key| lru.insert(key, (), 1));
        assert!(lru.needs_eviction(100));
        assert_eq!(lru.evict_entries(100, |()| true), [(0, ()), (1, ())]);
        assert!(!lru.needs_eviction(100));
    }
}
