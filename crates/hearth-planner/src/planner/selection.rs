//! The cheapest quorum. Skipping a drawn operator loses half a point of score, which half a build
//! must make up, so the selection is the set of the least cost that still passes the draw rule.

use hearth_core::OperatorId;
use hearth_verify::get_half_points;

use super::constants::DRAW_WINDOW_FACTOR;

/// What an operator can contribute to an action.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Candidate {
    /// Its vote is logged and helps.
    Agreed,
    /// A vote that costs `cost` builds would be logged `finish_ms` from now.
    Available { cost: f32, finish_ms: f32 },
    /// It dissented, is offline, is overdue or has no capable machine.
    Unusable,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Goal {
    /// The two clauses of the draw rule.
    pub threshold: usize,
    pub count_threshold: usize,
    /// Each millisecond after `due_ms` from now costs `lateness_cost` builds.
    pub due_ms: f32,
    pub lateness_cost: f32,
}

impl Goal {
    /// Returns how many of the first `length` operators must vouch.
    fn count_required(&self, length: usize) -> usize {
        let [gain, loss] = [true, false].map(|each| get_half_points(each).unsigned_abs() as usize);
        (self.threshold * gain + length * loss)
            .div_ceil(gain + loss)
            .min(self.count_threshold)
    }

    fn compute_lateness_cost(&self, quorum: &Quorum) -> f32 {
        self.lateness_cost * (quorum.finish_ms - self.due_ms).max(0.0)
    }
}

#[derive(Debug, Default)]
pub(super) struct Quorum {
    /// The operators whose votes are still needed, in draw order, each with the time until its vote.
    pub members: Vec<(OperatorId, f32)>,
    /// Whether those votes would meet the goal.
    pub is_sufficient: bool,
    /// The time until the last of them.
    pub finish_ms: f32,
    cost: f32,
}

impl Quorum {
    pub(super) fn contains(&self, operator: OperatorId) -> bool {
        self.members.iter().any(|member| member.0 == operator)
    }
}

/// The candidates in draw order, each computed when it is first needed.
struct Candidates<I> {
    source: I,
    known: Vec<(OperatorId, Candidate)>,
}

impl<I: Iterator<Item = (OperatorId, Candidate)>> Candidates<I> {
    fn get_candidate(&mut self, index: usize) -> Option<Candidate> {
        if index == self.known.len() {
            self.known.push(self.source.next()?);
        }
        Some(self.known[index].1)
    }

    fn create_quorum(&self, indexes: impl Iterator<Item = usize>, is_sufficient: bool) -> Quorum {
        let mut quorum = Quorum {
            is_sufficient,
            ..Quorum::default()
        };
        for (operator, candidate) in indexes.map(|index| self.known[index]) {
            if let Candidate::Available { cost, finish_ms } = candidate {
                quorum.members.push((operator, finish_ms));
                quorum.finish_ms = quorum.finish_ms.max(finish_ms);
                quorum.cost += cost;
            }
        }
        quorum
    }

    /// Uses every usable operator until `goal` would be met.
    fn select_in_draw_order(&mut self, goal: &Goal) -> Quorum {
        let (mut length, mut usable_count) = (0, 0);
        while usable_count < goal.count_required(length)
            && let Some(candidate) = self.get_candidate(length)
        {
            length += 1;
            usable_count += usize::from(candidate != Candidate::Unusable);
        }
        self.create_quorum(0..length, usable_count >= goal.count_required(length))
    }

    /// Returns the cheapest passing set among the first `max_length` candidates that finishes
    /// before `deadline_ms`.
    fn select_cheapest(
        &mut self,
        goal: &Goal,
        max_length: usize,
        deadline_ms: f32,
    ) -> Option<Quorum> {
        let mut costs: Vec<(f32, usize)> = Vec::with_capacity(max_length);
        let (mut min_total, mut best) = (f32::INFINITY, None);
        for index in 0..max_length {
            let cost = match self.get_candidate(index) {
                Some(Candidate::Agreed) => 0.0,
                Some(Candidate::Available { cost, finish_ms }) if finish_ms < deadline_ms => cost,
                Some(_) => continue,
                None => break,
            };
            costs.insert(costs.partition_point(|each| each.0 <= cost), (cost, index));
            let required_count = goal.count_required(index + 1);
            if let Some(cheapest) = costs.get(..required_count) {
                let total = cheapest.iter().map(|each| each.0).sum();
                if total < min_total {
                    (min_total, best) = (total, Some((index, required_count)));
                }
            }
        }
        let (last_index, required_count) = best?;
        costs.retain(|each| each.1 <= last_index);
        costs.truncate(required_count);
        costs.sort_unstable_by_key(|each| each.1);
        Some(self.create_quorum(costs.iter().map(|each| each.1), true))
    }
}

/// Returns the quorum with the least cost, lateness included. If none passes, it returns every
/// usable operator. `candidates` is in draw order.
pub(super) fn select_quorum(
    candidates: impl Iterator<Item = (OperatorId, Candidate)>,
    goal: &Goal,
) -> Quorum {
    let mut candidates = Candidates {
        source: candidates,
        known: Vec::new(),
    };
    let mut best = candidates.select_in_draw_order(goal);
    if !best.is_sufficient {
        return best;
    }
    let max_length = candidates.known.len() + DRAW_WINDOW_FACTOR * goal.threshold;
    let mut min_total = best.cost + goal.compute_lateness_cost(&best);
    let mut deadline_ms = f32::INFINITY;
    // Each earlier deadline takes more builds, until those alone cost more than the best quorum.
    while let Some(quorum) = candidates.select_cheapest(goal, max_length, deadline_ms)
        && quorum.cost < min_total
    {
        let lateness_cost = goal.compute_lateness_cost(&quorum);
        deadline_ms = quorum.finish_ms;
        if quorum.cost + lateness_cost < min_total {
            (min_total, best) = (quorum.cost + lateness_cost, quorum);
        }
        if lateness_cost == 0.0 {
            break;
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOAL: Goal = Goal {
        threshold: 3,
        count_threshold: 41,
        due_ms: 1_000.0,
        lateness_cost: 0.001,
    };

    fn create_candidate(cost: f32, finish_ms: f32) -> Candidate {
        Candidate::Available { cost, finish_ms }
    }

    fn select_ids(first: Candidate, goal: &Goal) -> Vec<u32> {
        let candidates = [first]
            .into_iter()
            .chain([create_candidate(1.0, 100.0); 30]);
        let quorum = select_quorum((0..).map(OperatorId).zip(candidates), goal);
        let mut ids: Vec<_> = quorum.members.iter().map(|member| member.0.0).collect();
        ids.sort_unstable();
        ids
    }

    #[test]
    fn an_operator_is_skipped_only_if_that_is_worth_the_extra_build() {
        assert_eq!(select_ids(Candidate::Agreed, &GOAL), [1, 2]);
        assert_eq!(select_ids(Candidate::Unusable, &GOAL), [1, 2, 3, 4]);
        assert_eq!(select_ids(create_candidate(1.9, 100.0), &GOAL), [0, 1, 2]);
        assert_eq!(
            select_ids(create_candidate(2.1, 100.0), &GOAL),
            [1, 2, 3, 4]
        );
        assert_eq!(select_ids(create_candidate(1.0, 1_900.0), &GOAL), [0, 1, 2]);
        assert_eq!(
            select_ids(create_candidate(1.0, 2_100.0), &GOAL),
            [1, 2, 3, 4]
        );
    }

    #[test]
    fn the_count_clause_makes_skipping_free() {
        let goal = Goal {
            count_threshold: 3,
            ..GOAL
        };
        assert_eq!(select_ids(create_candidate(1.1, 100.0), &goal), [1, 2, 3]);
    }
}
