//! Which outcome a job's further runs are expected to support.

use hearth_core::{Content, Level, OperatorId};
use hearth_state::{Action, Draw, RecordSummary};

use super::constants::DISPUTE_DEVIATIONS;

/// Returns the draw, followed by the operators that joined the roster after it.
pub(super) fn list_operators(draw: &Draw) -> impl Iterator<Item = OperatorId> {
    let (table, latest_table) = (draw.rule.table(), draw.latest_rule.table());
    let later_operators = ((0..latest_table.weights().len() as u32).map(OperatorId))
        .filter(|operator| latest_table.contains(*operator) && !table.contains(*operator));
    draw.rule
        .draw(&draw.seed, &draw.action)
        .chain(later_operators)
}

pub(super) fn list_votes(
    action: &Action,
    level: Level,
) -> impl Iterator<Item = &RecordSummary> + Clone {
    (action.records.iter())
        .filter(move |record| record.level == level && record.vote_status.is_counted())
}

pub(super) fn has_local_output(action: &Action) -> bool {
    action.bound_outputs.values().any(Content::is_local)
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
    /// Whether the runs pursue a dispute proof, and not the leader's statement.
    seeks_dispute: bool,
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
            let (judge, votes) = (draw.create_judge(), action.list_votes());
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
        // The score of a statement with at most a third of the votes does not rise.
        tally.seeks_dispute =
            !is_disputed && (1..=tally.total_support / 3).contains(&tally.get_leader_support());
        tally
    }

    pub(super) fn get_leader_support(&self) -> usize {
        self.groups.first().map_or(0, |group| group.support)
    }

    /// Returns how many more votes may dissent before the leader is given up.
    pub(super) fn count_tolerated_votes(&self, budget: usize) -> usize {
        // This solves `support = (n - DISPUTE_DEVIATIONS * sqrt(n)) / 2` for `n`.
        let discriminant = DISPUTE_DEVIATIONS.powi(2) + 8.0 * self.get_leader_support() as f32;
        let vote_count = ((DISPUTE_DEVIATIONS + discriminant.sqrt()) / 2.0)
            .powi(2)
            .ceil() as usize;
        match self.groups.first().map(|group| &group.statement) {
            Some(Statement::Contradiction | Statement::Failure) => 0,
            _ => vote_count.min(budget).saturating_sub(self.total_support),
        }
    }

    /// Returns whether the operator's vote helps toward what is pursued, or `None` if it has not voted.
    pub(super) fn classify_vote(&self, operator: OperatorId) -> Option<bool> {
        let index = self
            .groups
            .iter()
            .position(|group| group.operators.contains(&operator))?;
        Some(match self.seeks_dispute {
            true => index > 0 && self.groups[index].statement != Statement::Failure,
            false => index == 0 && self.total_support > 0,
        })
    }
}
