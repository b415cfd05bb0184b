//! The draw: a weighted random order of a platform's operators, in integer arithmetic.
//!
//! The operators that are not drawn yet lie on a line in id order, each as long as its weight.
//! Every step picks a uniform point on that line, from the BLAKE3 output stream of the seed and
//! the action id.

use std::sync::LazyLock;

use hearth_core::{ActionId, OperatorId, Seed};

static DRAW_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| blake3::derive_key("hearth draw v1", &[]));

/// The weights of one roster on one platform, prepared for drawing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DrawTable {
    weights: Vec<u32>,
    /// `interval_ends[i]` is the sum of `weights[..=i]`.
    interval_ends: Vec<u64>,
    operator_count: usize,
}

impl DrawTable {
    /// `weights` is indexed by operator id. An operator of weight 0 is never drawn.
    pub fn new(weights: Vec<u32>) -> Self {
        let interval_ends = weights
            .iter()
            .scan(0, |end, &weight| {
                *end += u64::from(weight);
                Some(*end)
            })
            .collect();
        let operator_count = weights.iter().filter(|&&weight| weight > 0).count();
        Self {
            weights,
            interval_ends,
            operator_count,
        }
    }

    /// The weights, indexed by operator id.
    pub fn weights(&self) -> &[u32] {
        &self.weights
    }

    /// The number of operators with a positive weight, which is the length of every order.
    pub fn operator_count(&self) -> usize {
        self.operator_count
    }

    /// Whether `operator` has a positive weight.
    pub fn contains(&self, operator: OperatorId) -> bool {
        self.get_weight(operator) > 0
    }

    /// Returns 0 for an operator that the roster lacks.
    #[inline]
    pub fn get_weight(&self, operator: OperatorId) -> u32 {
        self.weights.get(operator.0 as usize).copied().unwrap_or(0)
    }

    pub(crate) fn get_total_weight(&self) -> u64 {
        self.interval_ends.last().copied().unwrap_or(0)
    }

    /// The order for one action. The first `k` of `n` operators cost O(k (k + log n)).
    pub fn draw(&self, seed: &Seed, action: &ActionId) -> DrawOrder<'_> {
        let mut hasher = blake3::Hasher::new_keyed(&DRAW_KEY);
        hasher.update(&seed.0).update(&action.0);
        DrawOrder {
            table: self,
            random: RandomStream {
                reader: hasher.finalize_xof(),
                words: [[0; 8]; BUFFERED_WORD_COUNT],
                next_word: BUFFERED_WORD_COUNT,
            },
            drawn_intervals: Vec::with_capacity(BUFFERED_WORD_COUNT),
            remaining_weight: self.get_total_weight(),
        }
    }
}

/// A lazy iterator that yields every operator of positive weight exactly once.
#[derive(Clone)]
pub struct DrawOrder<'a> {
    table: &'a DrawTable,
    random: RandomStream,
    /// The start and length of each drawn operator's interval, sorted by start.
    drawn_intervals: Vec<(u64, u64)>,
    remaining_weight: u64,
}

impl Iterator for DrawOrder<'_> {
    type Item = OperatorId;

    fn next(&mut self) -> Option<OperatorId> {
        if self.remaining_weight == 0 {
            return None;
        }
        // Map a point on the line of remaining operators to the line of all operators.
        let mut point = self.random.sample_below(self.remaining_weight);
        let mut insertion_index = 0;
        for &(start, length) in &self.drawn_intervals {
            if point < start {
                break;
            }
            point += length;
            insertion_index += 1;
        }
        let index = self
            .table
            .interval_ends
            .partition_point(|&end| end <= point);
        let weight = u64::from(self.table.weights[index]);
        let start = self.table.interval_ends[index] - weight;
        self.drawn_intervals
            .insert(insertion_index, (start, weight));
        self.remaining_weight -= weight;
        Some(OperatorId(index as u32))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let remaining_count = self.table.operator_count - self.drawn_intervals.len();
        (remaining_count, Some(remaining_count))
    }
}

impl ExactSizeIterator for DrawOrder<'_> {}

const BUFFERED_WORD_COUNT: usize = 32;

/// A BLAKE3 output stream read as little-endian 64-bit words.
#[derive(Clone)]
struct RandomStream {
    reader: blake3::OutputReader,
    words: [[u8; 8]; BUFFERED_WORD_COUNT],
    next_word: usize,
}

impl RandomStream {
    fn read_word(&mut self) -> u64 {
        if self.next_word == BUFFERED_WORD_COUNT {
            self.reader.fill(self.words.as_flattened_mut());
            self.next_word = 0;
        }
        self.next_word += 1;
        u64::from_le_bytes(self.words[self.next_word - 1])
    }

    /// An exactly uniform integer in `0..bound`, by Lemire's multiply-and-reject method.
    fn sample_below(&mut self, bound: u64) -> u64 {
        loop {
            let product = u128::from(self.read_word()) * u128::from(bound);
            let low = product as u64;
            if low >= bound || low >= bound.wrapping_neg() % bound {
                return (product >> 64) as u64;
            }
        }
    }
}
