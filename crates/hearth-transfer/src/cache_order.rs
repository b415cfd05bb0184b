//! Which volunteer cache is asked for a blob. These are pure functions, which the simulator calls too.

use foldhash::{HashSet, HashSetExt};
use hearth_core::{BlobId, OperatorId, OutputRef, PublicKey};

/// After this many failed requests to caches, a blob is requested from a mirror.
pub const MAX_CACHE_ATTEMPT_COUNT: u32 = 6;
/// A cache sends this many responses to builders at once. Further requests wait, and then get 429.
pub const MAX_CACHE_REQUEST_COUNT: usize = 32;
/// The [`PlacementKey`] of each requested blob, in hex and separated by commas.
pub(crate) const PLACEMENT_HEADER: &str = "hearth-placement";
/// How many caches share the first requests for a blob.
const FIRST_WINDOW_LENGTH: usize = 2;
/// After this many answers of 429 in one round, a builder asks further caches for stored copies.
const MAX_BUSY_COUNT: usize = 2;
/// When this many caches answer 202 or 429 in one round, the cause is congestion and not a liar.
pub(crate) const CONGESTED_CACHE_COUNT: usize = 3;
const FIRST_FILL_PROBABILITY: f64 = 1.0 / 16.0;

/// Returns the probability that a builder's next request may start a fill, after those answers of 429
/// and 202 in its round. So a popular blob gains copies, and an overload of all caches copies few others.
pub fn compute_fill_probability(busy_count: usize, pending_count: usize, round_index: u32) -> f64 {
    if busy_count < MAX_BUSY_COUNT && busy_count + pending_count < CONGESTED_CACHE_COUNT {
        return 1.0;
    }
    (FIRST_FILL_PROBABILITY * f64::from(round_index).exp2()).min(1.0)
}

fn hash_bytes(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Determines a blob's [`CacheOrder`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct PlacementKey(pub u64);

impl PlacementKey {
    /// All versions of an output have one key, so a blob and its delta base share their caches.
    pub fn from_name(name: &OutputRef) -> Self {
        Self(hash_bytes(name.to_string().as_bytes()))
    }

    /// For a blob that is no package's output.
    pub fn from_blob(id: BlobId) -> Self {
        Self(hash_bytes(&id.0))
    }

    pub(crate) fn format_header(placements: impl IntoIterator<Item = Self>) -> String {
        Vec::from_iter(placements.into_iter().map(|key| format!("{:x}", key.0))).join(",")
    }

    /// Parses the item at `index` of the `header` of a request.
    pub(crate) fn parse_header(header: &str, index: usize) -> Option<Self> {
        let text = header.split(',').nth(index)?;
        u64::from_str_radix(text, 16).ok().map(Self)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CacheIdentity {
    key_hash: u64,
    operator: OperatorId,
}

impl CacheIdentity {
    pub fn new(key: &PublicKey, operator: OperatorId) -> Self {
        let key_hash = hash_bytes(&key.0);
        Self { key_hash, operator }
    }

    /// The finalizer of SplitMix64. A cryptographic hash would add nothing: keys can be chosen anyway.
    fn compute_score(&self, placement: PlacementKey) -> u64 {
        let mut score = self.key_hash ^ placement.0;
        score = (score ^ (score >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        score = (score ^ (score >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        score ^ (score >> 31)
    }
}

/// The rendezvous order of a list of caches for one [`PlacementKey`]. Each operator's best cache
/// precedes every operator's second, so an operator who chooses its keys gains only one early rank.
///
/// The methods take and return indexes into that list. `is_usable` rejects the caches that have
/// failed for this blob or are demoted, and `None` means that a mirror is asked.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CacheOrder(Vec<(u32, OperatorId)>);

impl CacheOrder {
    pub fn new(caches: &[CacheIdentity], placement: PlacementKey) -> Self {
        let mut scores: Vec<_> = caches
            .iter()
            .zip(0_u32..)
            .map(|(cache, index)| (cache.compute_score(placement), index, cache.operator))
            .collect();
        scores.sort_unstable_by_key(|&(score, index, _)| (score, index));
        let mut operators = HashSet::with_capacity(scores.len());
        let (mut order, others): (Vec<_>, Vec<_>) = scores
            .into_iter()
            .map(|(_, index, operator)| (index, operator))
            .partition(|&(_, operator)| operators.insert(operator));
        order.extend(others);
        Self(order)
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&(index, _)| index as usize)
    }

    /// Lists the caches of which a builder of `operator` asks any one, after `failure_count` failed
    /// attempts. Its operator's own cache comes first. Each failure doubles the window, so a blob
    /// whose caches are busy gains copies.
    pub fn list_read_candidates(
        &self,
        operator: OperatorId,
        failure_count: u32,
        is_usable: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        if failure_count >= MAX_CACHE_ATTEMPT_COUNT {
            return Vec::new();
        }
        if failure_count == 0 {
            let own_cache = self.0.iter().find(|&&(index, cache_operator)| {
                cache_operator == operator && is_usable(index as usize)
            });
            if let Some(&(index, _)) = own_cache {
                return vec![index as usize];
            }
        }
        self.list_indexes()
            .filter(|&index| is_usable(index))
            .take(FIRST_WINDOW_LENGTH << failure_count)
            .collect()
    }

    /// Returns the cache from which the one at `own_index` fills, after `failure_count` failed
    /// attempts. It always precedes `own_index`, so fills form no cycle.
    pub fn select_fill_source(
        &self,
        own_index: usize,
        failure_count: u32,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.list_indexes()
            .take_while(|&index| index != own_index)
            .find(|&index| is_usable(index))
            .filter(|_| failure_count < MAX_CACHE_ATTEMPT_COUNT)
    }

    /// Returns the cache that served the blob while the one at `own_index` was offline, and that shares
    /// its readers otherwise. It is asked only for a stored copy, which forms no cycle.
    pub fn select_successor(
        &self,
        own_index: usize,
        is_usable: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        self.list_indexes()
            .skip_while(|&index| index != own_index)
            .skip(1)
            .find(|&index| is_usable(index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READER: OperatorId = OperatorId(1_000);

    fn create_cache(key_index: u32, operator: u32) -> CacheIdentity {
        let key = PublicKey(*blake3::hash(&key_index.to_le_bytes()).as_bytes());
        CacheIdentity::new(&key, OperatorId(operator))
    }

    fn create_caches(count: u32) -> Vec<CacheIdentity> {
        (0..count).map(|index| create_cache(index, index)).collect()
    }

    fn create_placement(index: u32) -> PlacementKey {
        PlacementKey::from_name(&format!("package-{index}").parse().unwrap())
    }

    #[test]
    fn names_are_spread_evenly_and_a_removed_cache_moves_only_its_own() {
        let caches = create_caches(20);
        let mut first_counts = [0; 20];
        for placement in (0..4_000).map(create_placement) {
            let order = CacheOrder::new(&caches, placement);
            first_counts[order.list_indexes().next().unwrap()] += 1;
            let remaining = order.list_indexes().filter(|&index| index != 19);
            assert!(remaining.eq(CacheOrder::new(&caches[..19], placement).list_indexes()));
        }
        let is_even = first_counts.iter().all(|count| (140..260).contains(count));
        assert!(is_even, "{first_counts:?}");
    }

    #[test]
    fn an_operator_who_chooses_its_keys_gains_one_early_rank() {
        let placement = create_placement(0);
        let mut caches: Vec<_> = (100..10_100).map(|key| create_cache(key, 99)).collect();
        caches.sort_by_key(|cache| cache.compute_score(placement));
        caches.truncate(8);
        caches.extend(create_caches(10));
        let order = Vec::from_iter(CacheOrder::new(&caches, placement).list_indexes());
        assert_eq!(order[0], 0);
        assert!(order[1..11].iter().all(|&index| index >= 8), "{order:?}");
    }

    #[test]
    fn each_failure_doubles_the_window_and_the_seventh_attempt_goes_to_a_mirror() {
        let order = CacheOrder::new(&create_caches(100), create_placement(0));
        let indexes = Vec::from_iter(order.list_indexes());
        for (failure_count, length) in (0..).zip([2, 4, 8, 16, 32, 64, 0]) {
            let candidates = order.list_read_candidates(READER, failure_count, |_| true);
            assert_eq!(candidates, indexes[..length]);
        }
        let candidates = order.list_read_candidates(READER, 0, |index| index != indexes[0]);
        assert_eq!(candidates, indexes[1..3]);
    }

    #[test]
    fn the_first_attempt_goes_to_the_operators_own_cache() {
        let order = CacheOrder::new(&create_caches(100), create_placement(0));
        let list_candidates = |failure_count, unusable_index| {
            order.list_read_candidates(OperatorId(7), failure_count, |index| {
                index != unusable_index
            })
        };
        assert_eq!(list_candidates(0, 100), [7]);
        assert_eq!(list_candidates(0, 7).len(), 2);
        assert_eq!(list_candidates(1, 7).len(), 4);
    }

    #[test]
    fn only_the_first_usable_cache_fills_from_a_mirror() {
        let order = CacheOrder::new(&create_caches(10), create_placement(0));
        let indexes = Vec::from_iter(order.list_indexes());
        let select_source = |rank: usize, failure_count, unusable_count| {
            order.select_fill_source(indexes[rank], failure_count, |index| {
                !indexes[..unusable_count].contains(&index)
            })
        };
        assert_eq!(select_source(0, 0, 0), None);
        assert_eq!(select_source(9, 0, 0), Some(indexes[0]));
        assert_eq!(select_source(1, 1, 1), None);
        assert_eq!(select_source(9, 5, 5), Some(indexes[5]));
        assert_eq!(select_source(9, 6, 6), None);
    }
}
