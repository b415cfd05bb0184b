//! The draw rule's parameters for one policy, roster and platform.

use hearth_core::{ActionId, DrawPolicy, OperatorId, Seed};

use crate::draw::{DrawOrder, DrawTable};
use crate::judge::Judge;
use crate::risk::{RiskModel, count_colluders};

/// One operator's contribution to the score, in half points: +1 if it vouches, else -1/2.
pub const fn get_half_points(is_voucher: bool) -> i64 {
    if is_voucher { 2 } else { -1 }
}

/// The clause by which a set of vouchers passes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "clause", rename_all = "snake_case")]
pub enum Passage {
    /// The score reaches the threshold after the first `prefix_length` operators of the order.
    /// Only the vouchers among those are needed as evidence.
    Draw { prefix_length: usize },
    /// The count clause holds for the roster of the draw.
    Count,
    /// The count clause holds for the later roster.
    LaterCount,
}

/// A [`DrawPolicy`] applied to one roster's weights on one platform.
///
/// Construction takes about 0.1 ms for 400 operators and 5 ms for 4,000, so keep one per roster
/// and platform. Every field is identical on every machine.
#[derive(Debug, Clone, PartialEq)]
pub struct DrawRule {
    table: DrawTable,
    threshold: u32,
    colluder_count: usize,
    min_operators: u32,
    forgery_risk: f64,
}

impl DrawRule {
    /// `weights` is indexed by operator id, as `Roster::get_weights` returns it.
    pub fn new(weights: Vec<u32>, policy: &DrawPolicy) -> Self {
        let table = DrawTable::new(weights);
        let colluder_count = count_colluders(table.operator_count(), policy.max_colluding_fraction);
        let model = RiskModel::new(table.weights(), colluder_count);
        let min_operators = policy.min_operators.max(1);
        let threshold = match policy.threshold {
            Some(threshold) => threshold.max(min_operators),
            None => model.derive_threshold(min_operators, policy.max_forgery_risk),
        };
        let forgery_risk = model.compute_risk(threshold);
        Self {
            table,
            threshold,
            colluder_count,
            min_operators,
            forgery_risk,
        }
    }

    pub fn table(&self) -> &DrawTable {
        &self.table
    }

    /// The score, in whole points, that a prefix of the order must reach.
    pub fn threshold(&self) -> u32 {
        self.threshold
    }

    /// The number of operators that the policy assumes may collude.
    pub fn colluder_count(&self) -> usize {
        self.colluder_count
    }

    /// The probability per scheduled action that the colluders alone pass.
    pub fn forgery_risk(&self) -> f64 {
        self.forgery_risk
    }

    /// The number of this roster's operators that satisfies the count clause.
    pub fn count_threshold(&self) -> usize {
        (self.colluder_count + 1).max(self.min_operators as usize)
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
