//! Which outcome a job's further runs are expected to support.

use std::collections::BTreeSet;

use hearth_core::{Content, Level, OperatorId};
use hearth_state::{Action, Draw, RecordSummary};

use super::constants::DISPUTE_DEVIATIONS;
use super::estimates::Agreement;

/// Returns the draw, followed by the operators that joined the roster after it.
pub(super) fn list_operators(draw: &Draw) -> impl Iterator<Item = OperatorId> {
    let (table, latest_table) = (draw.rule.table(), draw.latest_rule.table());
    let later_operators = (0..latest_table.weights().len() as u32)
        .map(OperatorId)
        .filter(|operator| latest_table.contains(*operator) && !table.contains(*operator));
    draw.rule
        .draw(&draw.seed, &draw.action)
        .chain(later_operators)
}

pub(super) fn list_votes(
    action: &Action,
    level: Level,
) -> impl Iterator<Item = &RecordSummary> + Clone {
    action
        .records
        .iter()
        .filter(move |record| record.level == level && record.vote_status.is_counted())
}

pub(super) fn has_local_output(action: &Action) -> bool {
    action.bound_outputs.values().any(Content::is_local)
}

/// Whether several of `votes` are successful, and no two agree on any unbound output.
pub(super) fn has_only_differing_runs<'a>(
    action: &Action,
    votes: impl Iterator<Item = &'a RecordSummary> + Clone,
) -> bool {
    let runs = votes.filter_map(|vote| action.get_outcome(vote).get_outputs());
    let run_count = runs.clone().count();
    run_count > 1
        && action.unbound_outputs.iter().all(|name| {
            BTreeSet::from_iter(runs.clone().map(|run| run.get_content(name))).len() == run_count
        })
}

/// Returns the number of votes at which a leader with `support` is given up.
fn count_required_votes(support: usize) -> usize {
    // This solves `support = (n - DISPUTE_DEVIATIONS * sqrt(n)) / 2` for `n`.
    let discriminant = DISPUTE_DEVIATIONS.powi(2) + 8.0 * support as f32;
    ((DISPUTE_DEVIATIONS + discriminant.sqrt()) / 2.0)
        .powi(2)
        .ceil() as usize
}

/// Whether one run of each operator cannot tell a mostly reproducible package from one that always differs.
pub(super) fn has_too_few_votes(draw: &Draw) -> bool {
    draw.latest_rule.table().operator_count() < count_required_votes(1)
}

#[derive(Debug, PartialEq)]
enum Statement {
    /// The contents of the outputs that are still to be decided.
    Outputs(Vec<Content>),
    /// A success that contradicts a bound output.
    Contradiction,
    Failure,
}

#[derive(Debug)]
struct Group {
    statement: Statement,
    operators: Vec<OperatorId>,
    /// The number of credible votes. If all counted, colluders who vote unasked would always lead.
    support: usize,
}

#[derive(Debug, Default)]
pub(super) struct Tally {
    /// The leader, which has the most support, is first.
    groups: Vec<Group>,
    total_support: usize,
    /// If the runs pursue a dispute proof and not the leader's statement, the index of the group
    /// without which the other votes must pass.
    excluded_index: Option<usize>,
    /// Whether the level ends once its voters pass the rule, because no two of them agree.
    is_last_quorum: bool,
}

impl Tally {
    pub(super) fn new(
        action: &Action,
        draw: &Draw,
        level: Level,
        is_disputed: bool,
        is_credible: impl Fn(OperatorId) -> bool,
    ) -> Self {
        let mut names = action.unbound_outputs.clone();
        if !is_disputed && names.len() > 1 && action.outcomes.len() > 1 {
            let judge = draw.create_judge();
            let votes = action.list_votes();
            names.retain(|name| !judge.is_disputed(&votes, level, name));
        }
        let mut tally = Self::default();
        for vote in list_votes(action, level) {
            let statement = match action.get_outcome(vote).get_outputs() {
                Some(outputs) if outputs.matches(&action.bound_outputs) => {
                    Statement::Outputs(names.iter().map(|name| outputs.get_content(name)).collect())
                }
                Some(_) => Statement::Contradiction,
                None => Statement::Failure,
            };
            let support = usize::from(is_credible(vote.operator));
            tally.total_support += support;
            match tally
                .groups
                .iter_mut()
                .find(|group| group.statement == statement)
            {
                Some(group) => {
                    group.operators.push(vote.operator);
                    group.support += support;
                }
                None => tally.groups.push(Group {
                    statement,
                    operators: vec![vote.operator],
                    support,
                }),
            }
        }
        tally
            .groups
            .sort_by_key(|group| std::cmp::Reverse(group.support));
        // The serial level needs no proof of its own once the whole action has this many differing runs.
        let run_count = list_votes(action, Level::Base).count() + draw.rule.quorum_size() as usize;
        tally.is_last_quorum = level == Level::Serial
            && run_count >= count_required_votes(1)
            && has_only_differing_runs(action, list_votes(action, level));
        // The score of a statement with at most a third of the votes does not rise.
        if !is_disputed
            && !tally.is_last_quorum
            && (1..=tally.total_support / 3).contains(&tally.get_leader_support())
        {
            tally.excluded_index = Some(tally.find_indispensable_group(draw).unwrap_or(0));
        }
        tally
    }

    /// A dispute proof must pass without any one group. Returns the index of the most valuable group
    /// that it still depends on. Under the odds rule, that need not be the largest.
    fn find_indispensable_group(&self, draw: &Draw) -> Option<usize> {
        let walk = draw.rule.start_walk();
        let judge = draw.create_judge();
        let successes = self
            .groups
            .iter()
            .enumerate()
            .filter(|(_, group)| group.statement != Statement::Failure);
        let mut values = Vec::from_iter(successes.clone().map(|(index, group)| {
            let members = group
                .operators
                .iter()
                .filter(|id| draw.rule.table().contains(**id));
            let value: f32 = members.map(|id| walk.estimate_vote_value(*id)).sum();
            (index, value)
        }));
        values.sort_by(|left, right| right.1.total_cmp(&left.1));
        values.into_iter().map(|(index, _)| index).find(|index| {
            let others = successes.clone().filter(|each| each.0 != *index);
            let operators = others.flat_map(|(_, group)| group.operators.iter().copied());
            judge.check_vouchers(operators).is_none()
        })
    }

    /// Returns the share of further votes that will not help. `history` counts as three votes.
    pub(super) fn estimate_dissent_share(&self, level: Level, history: Agreement) -> f32 {
        // While no two votes agree, each further one helps toward a dispute proof.
        let support = self.get_leader_support();
        let dissent_count = usize::from(support > 1) * (self.total_support - support);
        let prior_count = match history {
            Agreement::Contested => 1.0,
            // That proof takes a sixth more runs than the first quorum.
            Agreement::Unreproducible | Agreement::Escalated
                if level == Level::Base && support == 0 =>
            {
                0.5
            }
            _ => 0.0,
        };
        ((dissent_count as f32 + prior_count) / (self.total_support + 3) as f32).min(0.5)
    }

    /// Whether at least three votes are credible, and no two of them agree.
    pub(super) fn has_no_agreement(&self) -> bool {
        self.total_support >= 3 && self.get_leader_support() <= 1
    }

    pub(super) fn get_leader_support(&self) -> usize {
        self.groups.first().map_or(0, |group| group.support)
    }

    /// Returns the number of votes that are not credible.
    pub(super) fn count_doubtful_votes(&self) -> usize {
        let vote_count: usize = self.groups.iter().map(|group| group.operators.len()).sum();
        vote_count - self.total_support
    }

    /// Returns how many more votes may dissent before the leader is given up. If all differ, the
    /// `proof_size` dissenters that the serial level needs for a local build count too.
    pub(super) fn count_tolerated_votes(&self, budget: usize, proof_size: usize) -> usize {
        let support = self.get_leader_support();
        let vote_count =
            count_required_votes(support).saturating_sub(proof_size * usize::from(support <= 1));
        match self.groups.first().map(|group| &group.statement) {
            Some(Statement::Contradiction | Statement::Failure) => 0,
            _ => vote_count.min(budget).saturating_sub(self.total_support),
        }
    }

    /// Whether a whole quorum has answered at the serial level without any agreement, so that it ends.
    pub(super) fn is_exhausted(&self, draw: &Draw) -> bool {
        let successes = self
            .groups
            .iter()
            .filter(|group| group.statement != Statement::Failure);
        let operators = successes.flat_map(|group| group.operators.iter().copied());
        self.is_last_quorum && draw.create_judge().check_vouchers(operators).is_some()
    }

    /// Whether the votes that help pass the rule.
    pub(super) fn is_complete(&self, draw: &Draw) -> bool {
        let voters = self.groups.iter().flat_map(|group| &group.operators);
        let vouchers = voters.filter(|operator| self.classify_vote(**operator) == Some(true));
        draw.create_judge()
            .check_vouchers(vouchers.copied())
            .is_some()
    }

    /// Whether some outputs would pass if every operator without a vote for which `can_vote` holds
    /// vouched for them. It is false without such an operator.
    pub(super) fn can_pass(&self, draw: &Draw, can_vote: impl Fn(OperatorId) -> bool) -> bool {
        let is_pending = |id: &OperatorId| {
            self.classify_vote(*id).is_none()
                && draw.latest_rule.table().contains(*id)
                && can_vote(*id)
        };
        let pending_operators = Vec::from_iter(list_operators(draw).filter(is_pending));
        let groups = self
            .groups
            .iter()
            .filter(|group| matches!(group.statement, Statement::Outputs(_)));
        let mut voucher_sets = groups.map(|group| &group.operators[..]).chain([&[][..]]);
        let judge = draw.create_judge();
        !pending_operators.is_empty()
            && voucher_sets.any(|vouchers| {
                judge
                    .check_vouchers(vouchers.iter().chain(&pending_operators).copied())
                    .is_some()
            })
    }

    /// Returns whether the operator's vote helps toward what is pursued, or `None` if it has not voted.
    pub(super) fn classify_vote(&self, operator: OperatorId) -> Option<bool> {
        let index = self
            .groups
            .iter()
            .position(|group| group.operators.contains(&operator))?;
        Some(match self.excluded_index {
            _ if self.is_last_quorum => self.groups[index].statement != Statement::Failure,
            Some(excluded_index) => {
                index != excluded_index && self.groups[index].statement != Statement::Failure
            }
            None => index == 0 && self.total_support > 0,
        })
    }
}
