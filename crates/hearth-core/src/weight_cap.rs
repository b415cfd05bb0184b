//! The cap on draw weights. It depends on every operator, so a roster stores only its rule.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// How the cap of one platform follows from the weights of its operators.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum WeightCap {
    None,
    /// No weight exceeds `1 / (2 f)` of the total, where `f` is this share of the operators, rounded up.
    Colluders {
        parts_per_million: u32,
    },
    /// No weight exceeds 1.5 times the mean.
    Mean,
}

impl WeightCap {
    /// Lowers `weights` to the highest cap that this rule allows, and returns that cap. A weight of 0
    /// is no operator.
    pub fn cap_weights(self, weights: &mut [u32]) -> u32 {
        let members = Vec::from_iter(weights.iter().copied().filter(|weight| *weight > 0));
        let divisor = match self {
            Self::None => return members.into_iter().max().unwrap_or(1),
            Self::Colluders { parts_per_million } => {
                2 * (members.len() as u64 * u64::from(parts_per_million)).div_ceil(1_000_000)
                    as usize
            }
            Self::Mean => (2 * members.len()).div_ceil(3),
        };
        let cap = compute_cap(members, divisor);
        for weight in weights {
            *weight = cap.min(*weight);
        }
        cap
    }
}

/// Returns the highest cap that is at most `1 / divisor` of the capped total. It is the least weight
/// if there are fewer than `divisor`.
fn compute_cap(mut sorted: Vec<u32>, divisor: usize) -> u32 {
    sorted.sort_unstable();
    let mut uncapped_total: u64 = sorted.iter().copied().map(u64::from).sum();
    let mut cap = sorted.last().copied().unwrap_or(1);
    // Each capped operator holds one of the `divisor` shares, and the others hold the rest.
    for (share_count, &weight) in (1..=divisor.min(sorted.len()) as u64)
        .rev()
        .zip(sorted.iter().rev())
    {
        if uncapped_total / share_count >= u64::from(weight) {
            return (uncapped_total / share_count).min(u64::from(cap)) as u32;
        }
        cap = weight;
        uncapped_total -= u64::from(weight);
    }
    cap
}
