//! The draw clause: a walk along one action's order that keeps a score and, under the odds rule,
//! the odds. `docs/draw.md` specifies the arithmetic, and `docs/threat-model.md` has the proof.

use std::ops::Add;

use hearth_core::OperatorId;

use crate::DrawRule;

/// A voucher scores +1, and any other operator -1/2.
const VOUCHER_HALF_POINTS: i64 = 2;
/// The odds pass at this total. They start at the risk times this, so the bits below it are their
/// precision.
const PASSING_TOTAL: u128 = 1 << 126;
/// The odds are the sum of two terms, each with its initial share in tenths and the divisor that an
/// operator who does not vouch applies. The first makes a nearly complete prefix short, and the
/// second tolerates outages.
const TERMS: [(u64, u64); 2] = [(9, 10), (1, 2)];
/// One point of margin requires this many times the odds: about one voucher's factor.
const ODDS_PER_POINT: f64 = 10.0;

/// The number type of the odds. Only `u128` judges. `f64` is faster, for searching among quorums.
pub trait Magnitude: Copy + PartialOrd + Add<Output = Self> {
    fn from_integer(value: u128) -> Self;
    /// Returns `self * numerator / denominator`.
    #[must_use]
    fn scale_by(self, numerator: u64, denominator: u64) -> Self;
}

impl Magnitude for u128 {
    fn from_integer(value: u128) -> Self {
        value
    }

    /// Rounds down, and saturates.
    #[inline]
    fn scale_by(self, numerator: u64, denominator: u64) -> Self {
        let numerator = Self::from(numerator);
        let denominator = Self::from(denominator);
        let quotient = self / denominator;
        let remainder = self % denominator;
        quotient
            .saturating_mul(numerator)
            .saturating_add(remainder * numerator / denominator)
    }
}

impl Magnitude for f64 {
    #[inline]
    fn from_integer(value: u128) -> Self {
        value as Self
    }

    #[inline]
    fn scale_by(self, numerator: u64, denominator: u64) -> Self {
        self * (numerator as Self / denominator as Self)
    }
}

/// The state of the draw clause after a prefix of an order. Get one from [`DrawRule::start_walk`].
#[derive(Debug, Clone, Copy)]
pub struct Walk<'a, M = u128> {
    rule: &'a DrawRule,
    half_points: i64,
    /// `None` once the score has reached it.
    required_half_points: Option<i64>,
    voucher_count: usize,
    /// The weight of the operators that are not drawn yet.
    remaining_weight: u64,
    /// `None` under the score rule.
    terms: Option<[M; 2]>,
}

impl<'a, M: Magnitude> Walk<'a, M> {
    pub(crate) fn new(rule: &'a DrawRule) -> Self {
        let create_terms = |risk: f64| {
            // A product with a power of two is exact, and the cast rounds down.
            let total = (risk * PASSING_TOTAL as f64) as u128;
            TERMS.map(|(tenths, _)| M::from_integer(total).scale_by(tenths, 10))
        };
        Self {
            rule,
            half_points: 0,
            required_half_points: Some(i64::from(rule.threshold()) * VOUCHER_HALF_POINTS),
            voucher_count: 0,
            remaining_weight: rule.table().get_total_weight(),
            terms: rule.get_odds_risk().map(create_terms),
        }
    }

    /// Applies the next operator of the order. One of weight 0 never raises the odds.
    #[inline]
    pub fn add_operator(&mut self, operator: OperatorId, is_voucher: bool) {
        let weight = u64::from(self.rule.table().get_weight(operator));
        if let Some(terms) = &mut self.terms {
            // The gain `remaining_weight / suspect_weight` has mean 1 if only colluders vouch.
            let suspect_count = self
                .rule
                .colluder_count()
                .saturating_sub(self.voucher_count);
            let suspect_weight = weight * suspect_count.max(1) as u64;
            let max_term = M::from_integer(PASSING_TOTAL);
            for (term, (_, divisor)) in terms.iter_mut().zip(TERMS) {
                *term = if is_voucher && weight > 0 {
                    term.scale_by(
                        suspect_weight + (divisor - 1) * self.remaining_weight,
                        divisor * suspect_weight,
                    )
                } else {
                    term.scale_by(1, divisor)
                };
                if *term > max_term {
                    *term = max_term;
                }
            }
        }
        self.remaining_weight = self.remaining_weight.saturating_sub(weight);
        self.voucher_count += usize::from(is_voucher);
        self.half_points += if is_voucher { VOUCHER_HALF_POINTS } else { -1 };
        self.required_half_points
            .take_if(|required| self.half_points >= *required);
    }

    /// Whether the prefix passes the draw clause.
    #[inline]
    pub fn has_passed(&self) -> bool {
        self.required_half_points.is_none() && self.has_total(PASSING_TOTAL)
    }

    /// Returns `false` only if no longer prefix with `voucher_count` vouchers in all can pass. Odds
    /// that were rounded down to 0 stay there, which bounds the walk.
    pub fn can_pass_with(&self, voucher_count: usize) -> bool {
        let remaining_count = voucher_count.saturating_sub(self.voucher_count) as i64;
        let max_half_points = self.half_points + remaining_count * VOUCHER_HALF_POINTS;
        remaining_count > 0
            && self
                .required_half_points
                .is_none_or(|required| max_half_points >= required)
            && self.has_total(1)
    }

    #[inline]
    fn has_total(&self, total: u128) -> bool {
        self.terms
            .is_none_or(|[first, second]| first + second >= M::from_integer(total))
    }

    pub fn get_voucher_count(&self) -> usize {
        self.voucher_count
    }

    pub fn get_score(&self) -> f64 {
        self.half_points as f64 / VOUCHER_HALF_POINTS as f64
    }
}

impl Walk<'_, f64> {
    /// Returns the odds, which start at 1, or `None` under the score rule.
    pub fn get_odds(&self) -> Option<f64> {
        let [first, second] = self.terms?;
        Some((first + second) / PASSING_TOTAL as f64 * self.rule.get_required_odds()?)
    }

    /// Returns how much closer to passing a vote of `operator` brings the walk than skipping it
    /// does. Only ratios between operators are meaningful.
    pub fn estimate_vote_value(&self, operator: OperatorId) -> f32 {
        let mut vouched = *self;
        let mut skipped = *self;
        vouched.add_operator(operator, true);
        skipped.add_operator(operator, false);
        vouched
            .terms
            .zip(skipped.terms)
            .map_or(1.0, |(vouched, skipped)| {
                ((vouched[0] / skipped[0]) as f32).ln_1p()
            })
    }

    /// Makes the walk need about `voucher_count` more vouchers.
    #[must_use]
    pub fn with_margin(mut self, voucher_count: usize) -> Self {
        let divisor = ODDS_PER_POINT.powi(voucher_count as i32);
        self.terms = self.terms.map(|terms| terms.map(|term| term / divisor));
        self.half_points -= voucher_count as i64 * VOUCHER_HALF_POINTS;
        self
    }

    /// Returns a walk that passes whenever `self` or `other`, a walk of the same prefix, would.
    #[must_use]
    pub fn merge_optimistically(self, other: &Walk<'_, f64>) -> Self {
        let merge_terms = |(left, right): ([f64; 2], [f64; 2])| {
            std::array::from_fn(|index| left[index].max(right[index]))
        };
        Self {
            half_points: self.half_points.max(other.half_points),
            required_half_points: self.required_half_points.min(other.required_half_points),
            voucher_count: self.voucher_count.max(other.voucher_count),
            terms: self.terms.zip(other.terms).map(merge_terms),
            ..self
        }
    }
}
