//! The cheapest quorum. Skipping a drawn operator lowers the score and the odds, which further builds
//! must make up, so the selection is the set of the least cost that still passes the draw rule.

use hearth_core::OperatorId;
use hearth_verify::{DrawRule, Walk};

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
pub(super) struct Goal<'a> {
    pub rule: &'a DrawRule,
    /// The draw clause must pass with about this many votes to spare.
    pub margin: usize,
    /// This many votes of any operators pass too.
    pub count_threshold: usize,
    /// Each millisecond after `due_ms` from now costs `lateness_cost` builds.
    pub due_ms: f32,
    pub lateness_cost: f32,
}

impl Goal<'_> {
    pub(super) fn compute_lateness_cost(&self, quorum: &Quorum) -> f32 {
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
    /// `members` suffice.
    pub(super) fn from_members(members: Vec<(OperatorId, f32)>) -> Self {
        Self {
            finish_ms: members.iter().map(|member| member.1).fold(0.0, f32::max),
            members,
            is_sufficient: true,
            cost: 0.0,
        }
    }

    pub(super) fn contains(&self, operator: OperatorId) -> bool {
        self.members.iter().any(|member| member.0 == operator)
    }
}

/// The start of the order, from which a quorum is selected.
struct Window<'a> {
    candidates: Vec<(OperatorId, Candidate)>,
    initial_walk: Walk<'a, f64>,
    count_threshold: usize,
}

/// A passing prefix of a [`Window`].
#[derive(Debug, Clone, Copy)]
struct Prefix {
    length: usize,
    cost: f32,
}

impl Window<'_> {
    fn has_passed(&self, walk: &Walk<'_, f64>) -> bool {
        walk.has_passed() || walk.get_voucher_count() >= self.count_threshold
    }

    fn get_cost(&self, index: usize) -> f32 {
        match self.candidates[index].1 {
            Candidate::Available { cost, .. } => cost,
            _ => 0.0,
        }
    }

    /// Returns the shortest passing prefix, unless it costs `max_cost` or more.
    fn find_prefix(&self, is_voucher: &[bool], max_cost: f32) -> Option<Prefix> {
        let mut walk = self.initial_walk;
        let mut cost = 0.0;
        for (index, (&(operator, _), &is_voucher)) in
            self.candidates.iter().zip(is_voucher).enumerate()
        {
            walk.add_operator(operator, is_voucher);
            if is_voucher {
                cost += self.get_cost(index);
                if cost >= max_cost {
                    break;
                } else if self.has_passed(&walk) {
                    let length = index + 1;
                    return Some(Prefix { length, cost });
                }
            }
        }
        None
    }

    fn create_quorum(&self, is_voucher: &[bool], is_sufficient: bool) -> Quorum {
        let mut quorum = Quorum {
            is_sufficient,
            ..Quorum::default()
        };
        for (&(operator, candidate), is_voucher) in self.candidates.iter().zip(is_voucher) {
            if let (Candidate::Available { cost, finish_ms }, true) = (candidate, is_voucher) {
                quorum.members.push((operator, finish_ms));
                quorum.finish_ms = quorum.finish_ms.max(finish_ms);
                quorum.cost += cost;
            }
        }
        quorum
    }

    /// Returns the indexes of the available candidates, by descending cost for what their vote adds.
    fn rank_candidates(&self, goal: &Goal<'_>) -> Vec<usize> {
        let needs_count = goal.count_threshold <= goal.rule.quorum_size() as usize;
        let mut ranking = Vec::with_capacity(self.candidates.len());
        for (index, &(operator, candidate)) in self.candidates.iter().enumerate() {
            if let Candidate::Available { cost, .. } = candidate {
                let value = if needs_count {
                    1.0
                } else {
                    self.initial_walk.estimate_vote_value(operator)
                };
                ranking.push((cost / value, index));
            }
        }
        ranking
            .sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then(right.1.cmp(&left.1)));
        Vec::from_iter(ranking.into_iter().map(|(_, index)| index))
    }

    /// Returns a passing set that finishes before `deadline_ms`. Where votes have equal value it is
    /// the cheapest. Otherwise no single addition or removal makes it cheaper.
    fn select_cheapest(&self, ranking: &mut Vec<usize>, deadline_ms: f32) -> Option<Quorum> {
        let mut is_voucher = Vec::from_iter(self.candidates.iter().map(|each| match each.1 {
            Candidate::Agreed => true,
            Candidate::Available { finish_ms, .. } => finish_ms < deadline_ms,
            Candidate::Unusable => false,
        }));
        ranking.retain(|&index| is_voucher[index]);
        let mut prefix = self.find_prefix(&is_voucher, f32::INFINITY)?;
        let mut best = prefix;
        let mut best_vouchers = is_voucher.clone();
        // Skips ever more candidates, the worst first, until the others no longer pass.
        for &index in ranking.iter() {
            is_voucher[index] = false;
            if index < prefix.length {
                match self.find_prefix(&is_voucher, f32::INFINITY) {
                    Some(longer) => prefix = longer,
                    None => break,
                }
                if prefix.cost < best.cost {
                    best = prefix;
                    best_vouchers.copy_from_slice(&is_voucher);
                }
            }
        }
        // The last vote usually adds more than is needed, which a single change can save.
        let mut has_improved = true;
        while std::mem::take(&mut has_improved) {
            for &index in ranking.iter() {
                if index < best.length {
                    best_vouchers[index] ^= true;
                    match self.find_prefix(&best_vouchers, best.cost) {
                        Some(cheaper) => (best, has_improved) = (cheaper, true),
                        None => best_vouchers[index] ^= true,
                    }
                }
            }
        }
        Some(self.create_quorum(&best_vouchers[..best.length], true))
    }
}

/// Returns the quorum with the least cost, lateness included. If none passes, it returns every
/// usable operator. `candidates` is in draw order.
pub(super) fn select_quorum(
    mut candidates: impl Iterator<Item = (OperatorId, Candidate)>,
    goal: &Goal<'_>,
) -> Quorum {
    let quorum_size = goal.rule.quorum_size() as usize + goal.margin;
    let mut window = Window {
        candidates: Vec::with_capacity((DRAW_WINDOW_FACTOR + 2) * quorum_size),
        initial_walk: goal.rule.start_walk().with_margin(goal.margin),
        count_threshold: goal.count_threshold,
    };
    let mut walk = window.initial_walk;
    while !window.has_passed(&walk) {
        let Some((operator, candidate)) = candidates.next() else {
            return window.create_quorum(&vec![true; window.candidates.len()], false);
        };
        walk.add_operator(operator, candidate != Candidate::Unusable);
        window.candidates.push((operator, candidate));
    }
    let mut best = window.create_quorum(&vec![true; window.candidates.len()], true);
    let mut min_total = best.cost + goal.compute_lateness_cost(&best);
    if min_total == 0.0 {
        return best;
    }
    window
        .candidates
        .extend(candidates.take(DRAW_WINDOW_FACTOR * quorum_size));
    let mut ranking = window.rank_candidates(goal);
    let mut deadline_ms = f32::INFINITY;
    // Each earlier deadline takes more builds, until those alone cost more than the best quorum.
    while let Some(quorum) = window.select_cheapest(&mut ranking, deadline_ms)
        && quorum.cost < min_total
    {
        let lateness_cost = goal.compute_lateness_cost(&quorum);
        deadline_ms = quorum.finish_ms;
        if quorum.cost + lateness_cost < min_total {
            min_total = quorum.cost + lateness_cost;
            best = quorum;
        }
        if lateness_cost == 0.0 {
            break;
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, DrawPolicy, Format, Seed};

    use super::*;

    const SEED: Seed = Seed([7; 32]);

    fn create_goal(rule: &DrawRule) -> Goal<'_> {
        Goal {
            rule,
            margin: 0,
            count_threshold: rule.count_threshold(),
            due_ms: 1_000.0,
            lateness_cost: 0.001,
        }
    }

    fn create_candidate(cost: f32, finish_ms: f32) -> Candidate {
        Candidate::Available { cost, finish_ms }
    }

    /// Selects from the operators in id order, of which all but the first cost 1.
    fn select_ids(first: Candidate, goal: &Goal<'_>) -> Vec<u32> {
        let candidates = [first]
            .into_iter()
            .chain([create_candidate(1.0, 100.0); 30]);
        let quorum = select_quorum((0..).map(OperatorId).zip(candidates), goal);
        Vec::from_iter(quorum.members.iter().map(|member| member.0.0))
    }

    #[test]
    fn an_operator_is_skipped_only_if_that_is_worth_the_extra_build() {
        let rule = DrawRule::new(vec![1; 400], &DrawPolicy::THREE, Format::V3);
        let select = |first| select_ids(first, &create_goal(&rule));
        assert_eq!(select(Candidate::Agreed), [1, 2]);
        assert_eq!(select(Candidate::Unusable), [1, 2, 3, 4]);
        assert_eq!(select(create_candidate(1.9, 100.0)), [0, 1, 2]);
        assert_eq!(select(create_candidate(2.1, 100.0)), [1, 2, 3, 4]);
        assert_eq!(select(create_candidate(1.0, 1_900.0)), [0, 1, 2]);
        assert_eq!(select(create_candidate(1.0, 2_100.0)), [1, 2, 3, 4]);
    }

    #[test]
    fn the_count_clause_makes_skipping_free() {
        let rule = DrawRule::new(vec![1; 20], &DrawPolicy::DEFAULT, Format::V3);
        let selected = select_ids(create_candidate(1.1, 100.0), &create_goal(&rule));
        assert_eq!(selected, [1, 2, 3]);
    }

    #[test]
    fn a_margin_adds_as_many_votes_under_either_rule() {
        for format in [Format::V2, Format::V3] {
            let rule = DrawRule::new(vec![1; 400], &DrawPolicy::DEFAULT, format);
            let mut goal = create_goal(&rule);
            goal.margin = 2;
            let selected = select_ids(create_candidate(1.0, 100.0), &goal);
            assert_eq!(selected.len(), rule.quorum_size() as usize + 2);
        }
    }

    /// The subsets of 14 candidates are few enough to enumerate.
    #[test]
    fn a_quorum_passes_the_judge_and_costs_about_the_minimum() {
        let weights = Vec::from_iter((0..400).map(|index| 1 << (index % 5)));
        let policy = DrawPolicy {
            max_forgery_risk: 1e-4,
            ..DrawPolicy::DEFAULT
        };
        for (format, max_cost_ratio) in [(Format::V2, 1.0001), (Format::V3, 1.02)] {
            let rule = DrawRule::new(weights.clone(), &policy, format);
            let get_cost = |operator: &OperatorId| 1.0 + (operator.0 % 7).pow(2) as f32 / 8.0;
            let mut total_cost = 0.0;
            let mut total_min_cost = 0.0;
            for action in (0..20).map(|index| ActionId([index; 32])) {
                let order = Vec::from_iter(rule.draw(&SEED, &action).take(14));
                let candidates = order
                    .iter()
                    .map(|operator| (*operator, create_candidate(get_cost(operator), 0.0)));
                let quorum = select_quorum(candidates, &create_goal(&rule));
                let members = quorum.members.iter().map(|member| member.0);
                let judge = rule.create_judge(SEED, action);
                assert!(quorum.is_sufficient && judge.check_vouchers(members).is_some());
                let mut min_cost = quorum.cost;
                for mask in 0..1 << order.len() {
                    let subset = (0..order.len()).filter(|index| mask >> index & 1 == 1);
                    let subset = subset.map(|index| order[index]);
                    let cost = subset.clone().map(|operator| get_cost(&operator)).sum();
                    if cost < min_cost && judge.check_vouchers(subset).is_some() {
                        min_cost = cost;
                    }
                }
                total_cost += quorum.cost;
                total_min_cost += min_cost;
            }
            assert!(
                total_cost <= max_cost_ratio * total_min_cost,
                "{format:?}: cost {total_cost}, minimum {total_min_cost}"
            );
        }
    }
}
