//! The probability that colluders alone pass the draw rule.
//!
//! Replicas derive the threshold independently and must agree on it, so this module uses only the
//! floating-point operations that IEEE 754 defines exactly, in a fixed order.

const PARTS_PER_MILLION: u64 = 1_000_000;

/// `ceil(fraction * operator_count)`. The fraction is first rounded to millionths, so that the
/// binary representation of 0.07 does not make 7% of 100 operators 8.
pub fn count_colluders(operator_count: usize, fraction: f64) -> usize {
    let millionths = (fraction.clamp(0.0, 1.0) * PARTS_PER_MILLION as f64).round() as u64;
    let millionths = millionths.max(u64::from(fraction > 0.0));
    (operator_count as u64 * millionths).div_ceil(PARTS_PER_MILLION) as usize
}

/// The probability that some prefix of a draw over `weights` scores `threshold` when only
/// colluders vouch. It is exact for equal weights, and otherwise an upper bound for every set of
/// `colluder_count` operators.
pub fn compute_forgery_risk(weights: &[u32], colluder_count: usize, threshold: u32) -> f64 {
    RiskModel::new(weights, colluder_count).compute_risk(threshold)
}

/// A Markov chain over (colluders drawn, honest operators drawn) that dominates the real draw.
///
/// In each state it gives the colluders the largest remaining weight that any set could have, and
/// the honest operators the smallest. Coupled step by step with the real draw, it has never drawn
/// fewer colluders, so its score is never lower.
pub(crate) struct RiskModel {
    /// Indexed by the number of colluders drawn; the lightest colluders leave first.
    remaining_colluder_weights: Vec<f64>,
    /// Indexed by the number of honest operators drawn; the heaviest leave first.
    remaining_honest_weights: Vec<f64>,
}

impl RiskModel {
    pub(crate) fn new(weights: &[u32], colluder_count: usize) -> Self {
        let mut sorted: Vec<u32> = weights
            .iter()
            .copied()
            .filter(|&weight| weight > 0)
            .collect();
        sorted.sort_unstable();
        let (honest, colluders) = sorted.split_at(sorted.len().saturating_sub(colluder_count));
        Self {
            remaining_colluder_weights: compute_reversed_prefix_sums(colluders.iter().rev()),
            remaining_honest_weights: compute_reversed_prefix_sums(honest.iter()),
        }
    }

    fn get_colluder_count(&self) -> usize {
        self.remaining_colluder_weights.len() - 1
    }

    /// Takes O(colluder count squared) time.
    pub(crate) fn compute_risk(&self, threshold: u32) -> f64 {
        let threshold = threshold as usize;
        let colluder_count = self.get_colluder_count();
        if threshold == 0 {
            return 1.0;
        }
        if threshold > colluder_count {
            return 0.0;
        }
        // After more honest operators than this, all colluders together score too little.
        let max_honest_drawn =
            (2 * (colluder_count - threshold)).min(self.remaining_honest_weights.len() - 1);
        // `arrivals[h]`: the probability of entering state (c, h) by drawing the c-th colluder.
        let mut arrivals = vec![0.0; max_honest_drawn + 1];
        arrivals[0] = 1.0;
        let mut risk = 0.0;
        for colluders_drawn in 0..colluder_count {
            let colluder_weight = self.remaining_colluder_weights[colluders_drawn];
            let mut carried = 0.0;
            for (honest_drawn, arrival) in arrivals.iter_mut().enumerate() {
                let honest_weight = self.remaining_honest_weights[honest_drawn];
                let total_weight = colluder_weight + honest_weight;
                let probability = *arrival + carried;
                *arrival = probability * (colluder_weight / total_weight);
                carried = probability * (honest_weight / total_weight);
                if 2 * (colluders_drawn + 1) >= 2 * threshold + honest_drawn {
                    risk += std::mem::take(arrival);
                }
            }
        }
        risk.min(1.0)
    }

    /// The smallest threshold of at least `minimum` whose risk is within `max_risk`.
    pub(crate) fn derive_threshold(&self, minimum: u32, max_risk: f64) -> u32 {
        // Colluders cannot score more than their count, so this threshold has no risk.
        let safe = minimum.max(self.get_colluder_count() as u32 + 1);
        let is_safe = |threshold| threshold == safe || self.compute_risk(threshold) <= max_risk;
        let mut low = minimum;
        let mut high = minimum;
        while !is_safe(high) {
            low = high + 1;
            high = (2 * low).min(safe);
        }
        while low < high {
            let middle = low + (high - low) / 2;
            if is_safe(middle) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        high
    }
}

/// Element `i` is the sum of all weights but the last `i`. The last element is 0.
fn compute_reversed_prefix_sums<'a>(weights: impl Iterator<Item = &'a u32>) -> Vec<f64> {
    let mut sum = 0;
    let mut sums = vec![0.0];
    for &weight in weights {
        sum += u64::from(weight);
        sums.push(sum as f64);
    }
    sums.reverse();
    sums
}
