//! The one function from an action's votes to its verdict. The log, the scheduler and the client
//! all call it.

use hearth_core::{ActionId, BlobRef, OperatorId, Seed};

use crate::rule::{DrawRule, Passage, get_half_points};

/// What one record says, once its key has been resolved to an operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct Vote {
    pub operator: OperatorId,
    /// `None` for a failed build.
    pub output: Option<BlobRef>,
}

/// The state of an action. None is final except `Accepted`, which overrides the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "verdict", rename_all = "snake_case")]
pub enum Verdict {
    /// The vouchers of `output` pass the rule.
    Accepted {
        output: BlobRef,
        passage: Passage,
    },
    /// There are two outputs or more, and for each, the vouchers of the others pass the rule.
    Disputed,
    /// The operators that report a failure pass the rule.
    Failed,
    /// Every operator has answered and no rule passes.
    Inconclusive,
    Pending,
}

/// The draw rule for one action. Get one from [`DrawRule::create_judge`].
#[derive(Debug, Clone, Copy)]
pub struct Judge<'a> {
    rule: &'a DrawRule,
    later_rule: Option<&'a DrawRule>,
    seed: Seed,
    action: ActionId,
}

impl<'a> Judge<'a> {
    pub(crate) fn new(rule: &'a DrawRule, seed: Seed, action: ActionId) -> Self {
        Self {
            rule,
            later_rule: None,
            seed,
            action,
        }
    }

    /// Also applies the count clause to a later roster, under the same policy and platform. That
    /// roster then defines "every operator" for [`Verdict::Inconclusive`].
    pub fn with_later_rule(self, later_rule: &'a DrawRule) -> Self {
        Self {
            later_rule: Some(later_rule),
            ..self
        }
    }

    /// Judges `votes`, given in log order. Only an operator's first successful vote vouches.
    ///
    /// If two outputs pass, the verdict names the one with the earlier first vote; use
    /// [`Judge::check_vouchers`] to ask about a particular output.
    pub fn judge_votes(&self, votes: &[Vote]) -> Verdict {
        let groups = group_vouchers(votes);
        for (output, vouchers) in &groups {
            if let Some(passage) = self.check_sorted(vouchers) {
                return Verdict::Accepted {
                    output: *output,
                    passage,
                };
            }
        }
        if self.is_disputed(&groups) {
            return Verdict::Disputed;
        }
        let failures = votes.iter().filter(|vote| vote.output.is_none());
        if self
            .check_vouchers(failures.map(|vote| vote.operator))
            .is_some()
        {
            return Verdict::Failed;
        }
        let current_rule = self.later_rule.unwrap_or(self.rule);
        let operator_count = current_rule.table().operator_count();
        if operator_count > 0 && votes.len() >= operator_count {
            let answered = sort_distinct(votes.iter().map(|vote| vote.operator));
            if current_rule.count_members(&answered) == operator_count {
                return Verdict::Inconclusive;
            }
        }
        Verdict::Pending
    }

    /// The clause by which `vouchers` pass, if any. An operator that is listed twice counts once.
    /// A superset of a set that passes also passes.
    pub fn check_vouchers(
        &self,
        vouchers: impl IntoIterator<Item = OperatorId>,
    ) -> Option<Passage> {
        self.check_sorted(&sort_distinct(vouchers))
    }

    fn is_disputed(&self, groups: &[(BlobRef, Vec<OperatorId>)]) -> bool {
        let all = sort_distinct(
            groups
                .iter()
                .flat_map(|(_, vouchers)| vouchers.iter().copied()),
        );
        groups.len() >= 2
            && groups.iter().all(|(_, vouchers)| {
                let mut dissenters = all.clone();
                dissenters.retain(|operator| vouchers.binary_search(operator).is_err());
                self.check_sorted(&dissenters).is_some()
            })
    }

    fn check_sorted(&self, vouchers: &[OperatorId]) -> Option<Passage> {
        let member_count = self.rule.count_members(vouchers);
        if let Some(prefix_length) = self.find_passing_prefix(vouchers, member_count) {
            return Some(Passage::Draw { prefix_length });
        }
        if member_count >= self.rule.count_threshold() {
            return Some(Passage::Count);
        }
        let later_rule = self.later_rule?;
        let required_count = later_rule
            .count_threshold()
            .max(self.rule.count_threshold());
        (later_rule.count_members(vouchers) >= required_count).then_some(Passage::LaterCount)
    }

    /// Walks at most `3 * member_count` operators: it stops once the vouchers that are still
    /// ahead cannot lift the score to the threshold.
    fn find_passing_prefix(&self, vouchers: &[OperatorId], member_count: usize) -> Option<usize> {
        let target = i64::from(self.rule.threshold()) * get_half_points(true);
        let mut best_possible = member_count as i64 * get_half_points(true);
        if best_possible < target {
            return None;
        }
        let mut score = 0;
        for (index, operator) in self.rule.draw(&self.seed, &self.action).enumerate() {
            let is_voucher = vouchers.binary_search(&operator).is_ok();
            score += get_half_points(is_voucher);
            if score >= target {
                return Some(index + 1);
            }
            if !is_voucher {
                best_possible += get_half_points(false);
                if best_possible < target {
                    break;
                }
            }
        }
        None
    }
}

fn sort_distinct(operators: impl IntoIterator<Item = OperatorId>) -> Vec<OperatorId> {
    let mut operators: Vec<_> = operators.into_iter().collect();
    operators.sort_unstable();
    operators.dedup();
    operators
}

/// Each output with its sorted vouchers, in the order of the outputs' first vouching votes.
fn group_vouchers(votes: &[Vote]) -> Vec<(BlobRef, Vec<OperatorId>)> {
    let mut successes: Vec<(OperatorId, usize, BlobRef)> = votes
        .iter()
        .enumerate()
        .filter_map(|(index, vote)| Some((vote.operator, index, vote.output?)))
        .collect();
    successes.sort_unstable_by_key(|&(operator, index, _)| (operator, index));
    successes.dedup_by_key(|&mut (operator, _, _)| operator);
    successes.sort_unstable_by_key(|&(operator, _, output)| (output, operator));
    let mut groups: Vec<_> = successes
        .chunk_by(|left, right| left.2 == right.2)
        .collect();
    groups.sort_by_cached_key(|group| group.iter().map(|&(_, index, _)| index).min());
    groups
        .into_iter()
        .map(|group| {
            (
                group[0].2,
                group.iter().map(|&(operator, _, _)| operator).collect(),
            )
        })
        .collect()
}
