//! The draw rule's parameters for one policy, roster and platform.

use std::fmt;

use hearth_core::{
    ActionId, DrawPolicy, Format, LATEST_RULES_VERSION, OperatorId, RiskDivisor, Seed,
};

use crate::draw::{DrawOrder, DrawTable};
use crate::judge::Judge;
use crate::risk::{RiskModel, count_colluders};
use crate::walk::{Magnitude, Walk};

/// [`DrawRule::quorum_size`] is the mean over sample draws that take this many votes in all.
const SAMPLED_VOTE_COUNT: usize = 512;

/// The clause by which a set of vouchers passes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "clause", rename_all = "snake_case")]
pub enum Passage {
    /// The [`Walk`] passes after the first `prefix_length` operators of the order.
    /// Only the vouchers among those are needed as evidence.
    Draw { prefix_length: usize },
    /// The count clause holds for the roster of the draw.
    Count,
    /// The count clause holds for the later roster.
    LaterCount,
}

/// A [`DrawPolicy`] applied to one roster's weights on one platform, for the actions of one format.
///
/// Construction takes up to 0.1 ms for 400 operators and 5 ms for 4,000, so keep one per roster
/// and platform. Every field is identical on every machine.
#[derive(Debug, Clone, PartialEq)]
pub struct DrawRule {
    table: DrawTable,
    threshold: u32,
    /// The risk of one seed under the odds rule, or `None` under the score rule.
    odds_risk: Option<f64>,
    colluder_count: usize,
    min_operators: u32,
    /// The least number of operators in a dispute proof, whatever `colluder_count` is.
    min_dissenters: u32,
    forgery_risk: f64,
    quorum_size: u32,
    format: Format,
    /// That of [`hearth_core::Entry::Rules`]. It affects no acceptance.
    version: u32,
    /// Whether repeated runs count toward a dispute proof on any roster.
    always_counts_repeats: bool,
}

impl DrawRule {
    /// `weights` is indexed by operator id, as `Roster::get_weights` returns it. `format` is the
    /// actions', and selects exactly one rule: accepting either would add their risks.
    pub fn new(weights: Vec<u32>, policy: &DrawPolicy, format: Format) -> Self {
        Self::with_risk_divisor(weights, policy, format, RiskDivisor::ONE)
    }

    /// Returns the rule for one of the seeds among which a leader can choose. The odds rise by
    /// `divisor`. A fixed threshold stays, so its risk does. Formats 1 and 2 ignore `divisor`.
    pub fn with_risk_divisor(
        weights: Vec<u32>,
        policy: &DrawPolicy,
        format: Format,
        divisor: RiskDivisor,
    ) -> Self {
        let divisor = match format {
            Format::V1 | Format::V2 => RiskDivisor::ONE,
            Format::V3 => divisor,
        };
        let seed_policy = divisor.divide_risk(*policy).to_single_draw(format);
        let policy = policy.to_single_draw(format);
        let table = DrawTable::new(weights);
        let min_operators = policy.min_operators.max(1);
        let mut rule = Self {
            threshold: policy.threshold.unwrap_or(0).max(min_operators),
            odds_risk: (format >= Format::V3 && policy.threshold.is_none())
                .then_some(seed_policy.max_forgery_risk),
            colluder_count: count_colluders(table.operator_count(), policy.max_colluding_fraction),
            min_operators,
            min_dissenters: match format {
                Format::V1 | Format::V2 => min_operators,
                // If all have answered and no value is accepted, each has this many dissenters.
                Format::V3 => (table.operator_count() as u32 + 1)
                    .saturating_sub(min_operators)
                    .min(min_operators),
            },
            forgery_risk: policy.max_forgery_risk,
            quorum_size: 0,
            format,
            version: 0,
            always_counts_repeats: false,
            table,
        };
        if divisor == RiskDivisor::INFINITE {
            return rule.without_draw_clause();
        } else if rule.odds_risk.is_none() {
            let model = RiskModel::new(rule.table.weights(), rule.colluder_count);
            if policy.threshold.is_none() {
                rule.threshold = model.derive_threshold(min_operators, policy.max_forgery_risk);
            }
            rule.forgery_risk = (model.compute_risk(rule.threshold) * divisor.to_f64()).min(1.0);
        } else if !rule.can_pass_below_count() {
            // This accepts the same sets, and is simpler to explain.
            return rule.without_draw_clause();
        }
        rule.quorum_size = rule.estimate_quorum_size();
        rule
    }

    /// Returns the rule that only sets which satisfy the count clause pass.
    #[must_use]
    pub fn without_draw_clause(mut self) -> Self {
        self.threshold = self.count_threshold() as u32;
        self.odds_risk = None;
        self.forgery_risk = 0.0;
        self.quorum_size = self.threshold;
        self
    }

    /// Returns the rule by which the log judges under `version` of its rules. [`Self::new`] gives
    /// version 0, which formats 1 and 2 keep.
    #[must_use]
    pub fn with_version(mut self, version: u32) -> Self {
        if self.format == Format::V3 && version > 0 {
            self.version = version;
            // This never falls as `min_operators` rises, so a laxer policy accepts the log's proofs.
            self.min_dissenters = self
                .min_operators
                .min((self.table.operator_count() as u32).div_ceil(2));
        }
        self
    }

    /// Returns a rule that accepts the dispute proofs of every version, since a bundle names none.
    /// No version needs fewer dissenters than version 0.
    #[must_use]
    pub(crate) fn with_any_version(mut self) -> Self {
        if self.format == Format::V3 {
            self.version = LATEST_RULES_VERSION;
            self.always_counts_repeats = true;
        }
        self
    }

    pub(crate) fn get_version(&self) -> u32 {
        self.version
    }

    pub(crate) fn always_counts_repeats(&self) -> bool {
        self.always_counts_repeats
    }

    /// Returns `false` only if every set that passes the draw clause also passes the count clause.
    /// No voucher raises the odds more than one of the least weight.
    fn can_pass_below_count(&self) -> bool {
        let operators = (0..).map(OperatorId).zip(self.table.weights());
        let operators = operators.filter(|(_, weight)| **weight > 0);
        let Some((lightest, _)) = operators.min_by_key(|(_, weight)| **weight) else {
            return false;
        };
        // The score alone needs `min_operators` vouchers, so the walk is no longer than the roster.
        (self.min_operators as usize) < self.count_threshold()
            && self.count_passing_vouchers(std::iter::repeat(lightest)) < self.count_threshold()
    }

    /// Returns how many operators of `order` pass by either clause if all of them vouch.
    pub fn count_passing_vouchers(&self, order: impl Iterator<Item = OperatorId>) -> usize {
        let mut walk: Walk = self.start_walk();
        let mut order = order.take(self.count_threshold());
        let index = order.position(|operator| {
            walk.add_operator(operator, true);
            walk.has_passed()
        });
        index.map_or(self.count_threshold(), |index| index + 1)
    }

    fn estimate_quorum_size(&self) -> u32 {
        if self.odds_risk.is_none() {
            return self.threshold.min(self.count_threshold() as u32);
        }
        let mut vote_count = 0;
        let mut draw_count = 0;
        while vote_count < SAMPLED_VOTE_COUNT {
            let order = self.draw(&Seed([0; 32]), &ActionId([draw_count as u8; 32]));
            vote_count += self.count_passing_vouchers(order);
            draw_count += 1;
        }
        ((vote_count + draw_count / 2) / draw_count) as u32
    }

    pub fn table(&self) -> &DrawTable {
        &self.table
    }

    /// The score, in whole points, that a prefix of the order must reach. Under the odds rule it is
    /// only `min_operators`; see [`DrawRule::quorum_size`] for the number of votes.
    pub fn threshold(&self) -> u32 {
        self.threshold
    }

    /// Returns the odds that a prefix of the order must reach too, or `None` under the score rule.
    pub fn get_required_odds(&self) -> Option<f64> {
        self.get_odds_risk().map(f64::recip)
    }

    pub(crate) fn get_odds_risk(&self) -> Option<f64> {
        self.odds_risk
    }

    /// The typical number of votes that pass if no drawn operator is skipped.
    pub fn quorum_size(&self) -> u32 {
        self.quorum_size
    }

    /// The number of operators that the policy assumes may collude.
    pub fn colluder_count(&self) -> usize {
        self.colluder_count
    }

    /// An upper bound on the probability per scheduled action that the colluders alone pass,
    /// whichever seed the leader chooses.
    pub fn forgery_risk(&self) -> f64 {
        self.forgery_risk
    }

    /// The number of this roster's operators that satisfies the count clause.
    pub fn count_threshold(&self) -> usize {
        (self.colluder_count + 1).max(self.min_operators as usize)
    }

    /// The same for the dissenters of a dispute proof. It is lower only on the smallest rosters.
    pub(crate) fn get_dissent_threshold(&self) -> usize {
        (self.colluder_count + 1).max(self.min_dissenters as usize)
    }

    /// Whether the roster is so small that one run of each operator can leave neither an acceptance
    /// nor a dispute proof, while further runs can give a proof. From version 2 on, it is enough that
    /// one run of half of the operators can, unless a quorum needs all of them.
    pub fn counts_repeated_runs(&self) -> bool {
        let deciding_vote_count = 2 * self.count_threshold() - 1;
        let roster_sizes = self.count_threshold() + 1..2 * deciding_vote_count;
        self.get_dissent_threshold() < self.count_threshold()
            || self.version >= 2 && roster_sizes.contains(&self.table.operator_count())
    }

    /// Returns `false` only if no version [counts repeated runs](Self::counts_repeated_runs) among
    /// `operator_count` operators under `policy`. It derives no threshold.
    pub fn may_count_repeated_runs(operator_count: usize, policy: &DrawPolicy) -> bool {
        let colluder_count = count_colluders(operator_count, policy.max_colluding_fraction);
        let count_threshold = (colluder_count + 1).max(policy.min_operators as usize);
        operator_count < 2 * (2 * count_threshold - 1)
    }

    /// Returns the state of the draw clause before the first operator of an order.
    pub fn start_walk<M: Magnitude>(&self) -> Walk<'_, M> {
        Walk::new(self)
    }

    /// The order of operators for one action.
    pub fn draw(&self, seed: &Seed, action: &ActionId) -> DrawOrder<'_> {
        self.table.draw(seed, action)
    }

    /// The judge of an action that was scheduled under this rule's roster.
    pub fn create_judge(&self, seed: Seed, action: ActionId) -> Judge<'_> {
        Judge::new(self, seed, action)
    }

    pub(crate) fn count_members(&self, operators: &[OperatorId]) -> usize {
        operators
            .iter()
            .filter(|&&operator| self.table.contains(operator))
            .count()
    }
}

impl fmt::Display for DrawRule {
    /// Writes what the draw clause requires: `threshold 9` or `odds of 20,000,000 to 1`.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_required_odds() {
            Some(odds) => write!(formatter, "odds of {} to 1", format_odds(odds)),
            None => write!(formatter, "threshold {}", self.threshold),
        }
    }
}

/// Formats `odds` with thousands separators, or with two significant digits if they are below 10 or
/// above 1e12.
pub fn format_odds(odds: f64) -> String {
    if (0.1..10.0).contains(&odds) {
        return format!("{odds:.1}");
    } else if !(10.0..=1e12).contains(&odds) {
        return format!("{odds:.1e}");
    }
    let mut text = format!("{odds:.0}");
    for index in (1..text.len()).rev().skip(2).step_by(3) {
        text.insert(index, ',');
    }
    text
}
