//! Finds approximate copies of a base in a target, as bsdiff does, but with a hash table instead of
//! a suffix array.
//!
//! A small change to a program shifts addresses throughout it. Exact matches end at each of them,
//! whereas the bytewise differences along an approximate match are few and repeat.

const SEED_BYTES: usize = 8;
/// The distance between the indexed seeds of the base.
const SEED_STRIDE: usize = 4;
const MAX_CANDIDATE_COUNT: usize = 16;
/// A match starts a new copy if it has over this many more equal bytes than the current copy has there.
const MIN_GAIN_BYTES: usize = 8;
/// A shorter copy is left to zstd.
const MIN_COPY_BYTES: usize = 32;

/// A range of the target that mostly equals a range of the base.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct BaseCopy {
    pub(super) target_start: usize,
    pub(super) base_start: usize,
    pub(super) size: usize,
}

/// Hash chains of the seeds of `base`.
struct SeedIndex<'a> {
    base: &'a [u8],
    /// The last seed with each hash. The length is a power of two.
    last_indexes: Vec<u32>,
    /// For each seed, the previous one with its hash, or `u32::MAX`.
    previous_indexes: Vec<u32>,
}

impl<'a> SeedIndex<'a> {
    fn build(base: &'a [u8]) -> Self {
        let mut last_indexes = vec![u32::MAX; (base.len() / SEED_STRIDE).next_power_of_two()];
        let previous_indexes = (0..base.len() / SEED_STRIDE).map_while(|index| {
            let hash = hash_seed(&base[index * SEED_STRIDE..], last_indexes.len())?;
            Some(std::mem::replace(&mut last_indexes[hash], index as u32))
        });
        Self {
            base,
            previous_indexes: previous_indexes.collect(),
            last_indexes,
        }
    }

    /// Returns the size and the base offset of a long exact match of the start of `target`.
    fn find_match(&self, target: &[u8]) -> Option<(usize, usize)> {
        let mut index = self.last_indexes[hash_seed(target, self.last_indexes.len())?];
        let mut best = None;
        for _ in 0..MAX_CANDIDATE_COUNT {
            let Some(&previous_index) = self.previous_indexes.get(index as usize) else {
                break;
            };
            let start = index as usize * SEED_STRIDE;
            best = best.max(Some((
                count_common_bytes(&self.base[start..], target),
                start,
            )));
            index = previous_index;
        }
        best
    }
}

/// `bucket_count` is a power of two.
fn hash_seed(bytes: &[u8], bucket_count: usize) -> Option<usize> {
    let product = u64::from_le_bytes(*bytes.first_chunk()?).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    Some((((product >> 32) * bucket_count as u64) >> 32) as usize)
}

/// Returns the length of the common prefix.
pub(super) fn count_common_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let size = 8 * words.take_while(|(left, right)| left == right).count();
    let bytes = left[size..].iter().zip(&right[size..]);
    size + bytes.take_while(|(left, right)| left == right).count()
}

/// Returns the length of the prefix of `scores` with the greatest sum.
fn find_best_length(scores: impl Iterator<Item = isize>) -> usize {
    let mut sum = 0;
    let mut best_sum = 0;
    let mut best_length = 0;
    for (index, score) in scores.enumerate() {
        sum += score;
        if sum > best_sum {
            best_sum = sum;
            best_length = index + 1;
        }
    }
    best_length
}

fn score_bytes((left, right): (&u8, &u8)) -> isize {
    if left == right { 1 } else { -1 }
}

impl BaseCopy {
    /// Grows the end for as long as most bytes are equal, up to the end of `target`.
    fn extend_forward(&mut self, base: &[u8], target: &[u8]) {
        let rest = target[self.target_start + self.size..].iter();
        let pairs = rest.zip(&base[self.base_start + self.size..]);
        self.size += find_best_length(pairs.map(score_bytes));
    }

    /// Grows the start likewise. Bytes that `previous` also covers go to the better of the two.
    fn extend_backward(&mut self, previous: &mut Self, base: &[u8], target: &[u8]) {
        let preceding = target[previous.target_start..self.target_start].iter();
        let pairs = preceding.rev().zip(base[..self.base_start].iter().rev());
        let max_size = find_best_length(pairs.map(score_bytes));
        let start = self.target_start - max_size;
        let score_offset = |offset: usize| {
            let previous_byte = &base[previous.base_start + offset - previous.target_start];
            let own_byte = &base[self.base_start + offset - self.target_start];
            score_bytes((&target[offset], previous_byte)) - score_bytes((&target[offset], own_byte))
        };
        let overlap = start..previous.target_start + previous.size;
        let size = max_size - find_best_length(overlap.map(score_offset));
        self.target_start -= size;
        self.base_start -= size;
        self.size += size;
        previous.size = previous.size.min(self.target_start - previous.target_start);
    }
}

/// Returns disjoint copies in the order of `target`.
pub(super) fn find_copies(base: &[u8], target: &[u8]) -> Vec<BaseCopy> {
    let seeds = SeedIndex::build(base);
    let mut copies = Vec::new();
    let mut current = BaseCopy::default();
    let mut offset = 0;
    while offset < target.len() {
        let rest = &target[offset..];
        let aligned_start = current.base_start + offset - current.target_start;
        let aligned = base.get(aligned_start..).unwrap_or_default();
        let common_size = count_common_bytes(aligned, rest);
        if common_size >= SEED_BYTES {
            offset += common_size;
            continue;
        }
        let is_better = |&(size, _): &(usize, usize)| {
            let pairs = aligned.iter().zip(&rest[..size]);
            size > MIN_GAIN_BYTES + pairs.filter(|(left, right)| left == right).count()
        };
        let Some((size, base_start)) = seeds.find_match(rest).filter(is_better) else {
            offset += 1;
            continue;
        };
        let mut next = BaseCopy {
            target_start: offset,
            base_start,
            size,
        };
        current.extend_forward(base, &target[..offset]);
        next.extend_backward(&mut current, base, target);
        copies.push(std::mem::replace(&mut current, next));
        offset += size;
    }
    current.extend_forward(base, target);
    copies.push(current);
    copies.retain(|copy| copy.size >= MIN_COPY_BYTES);
    copies
}
