//! What an action's votes prove. The log, the scheduler and the client all ask this one judge.

use std::collections::BTreeMap;

use hearth_core::{ActionId, Content, Level, OperatorId, Outcome, OutputName, Outputs, Seed};

use crate::{DrawRule, Passage, Walk};

/// A record that counts, with its key resolved to an operator.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Vote {
    pub operator: OperatorId,
    pub level: Level,
    pub outcome: Outcome,
}

/// What the votes of one level prove about one output, whatever its siblings are. None is final
/// except `Accepted`, which overrides the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
#[serde(tag = "verdict", rename_all = "snake_case")]
pub enum Verdict {
    /// The vouchers of `content` pass the rule.
    Accepted {
        content: Content,
        passage: Passage,
    },
    /// See [`Judge::is_disputed`].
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
    repeats: &'a [Vote],
    seed: Seed,
    action: ActionId,
}

impl<'a> Judge<'a> {
    pub(crate) fn new(rule: &'a DrawRule, seed: Seed, action: ActionId) -> Self {
        Self {
            rule,
            later_rule: None,
            repeats: &[],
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

    /// Also counts `repeats`, the records that follow their operators' first successes, toward a
    /// dispute proof if [`Judge::counts_repeated_runs`]. They never vouch.
    pub fn with_repeats(self, repeats: &'a [Vote]) -> Self {
        Self { repeats, ..self }
    }

    /// [`DrawRule::counts_repeated_runs`] for the draw's roster or, from version 1 on, for the later one.
    pub fn counts_repeated_runs(&self) -> bool {
        self.rule.counts_repeated_runs()
            || self
                .get_deciding_later_rule()
                .is_some_and(DrawRule::counts_repeated_runs)
    }

    /// Whether all operators of the current roster together satisfy the count clause.
    pub fn has_enough_operators(&self) -> bool {
        let current_rule = self.later_rule.unwrap_or(self.rule);
        current_rule.table().operator_count()
            >= current_rule
                .count_threshold()
                .max(self.rule.count_threshold())
    }

    /// Returns the later rule if a dispute proof may follow it, apart from the number of colluders.
    fn get_deciding_later_rule(&self) -> Option<&DrawRule> {
        self.later_rule
            .filter(|_| self.rule.get_version() > 0 && self.has_enough_operators())
    }

    /// Judges `output` by the `votes` at `level`. Every method takes votes in log order, and counts
    /// only an operator's first successful one at a level.
    ///
    /// If two contents pass, the verdict names the one with the earlier first vote; use
    /// [`Judge::check_outputs`] to ask about a particular one.
    pub fn judge_output(&self, votes: &[Vote], level: Level, output: &OutputName) -> Verdict {
        let successes = list_successes(votes, level);
        for (content, vouchers) in group_vouchers(&successes, |run| run.get_content(output)) {
            if let Some(passage) = self.check_sorted(&vouchers) {
                return Verdict::Accepted { content, passage };
            }
        }
        if self.has_dispute_proof(&successes, level, output) {
            Verdict::Disputed
        } else if self.has_failed(votes, level) {
            Verdict::Failed
        } else if self.has_every_answer(votes, level) {
            Verdict::Inconclusive
        } else {
            Verdict::Pending
        }
    }

    /// The clause by which the operators who vouch at `level` for all of `outputs` pass, if any.
    /// Local outputs are ignored.
    pub fn check_outputs(
        &self,
        votes: &[Vote],
        level: Level,
        outputs: &BTreeMap<OutputName, Content>,
    ) -> Option<Passage> {
        let successes = list_successes(votes, level).into_iter();
        self.check_vouchers(
            successes.filter_map(|(operator, run)| run.matches(outputs).then_some(operator)),
        )
    }

    /// Whether `output` has two contents or more at `level`, and for each, the vouchers of the
    /// others cannot all be colluders. Then two honest runs differed. Further votes never undo
    /// this. Those vouchers also number `min_operators`, unless the roster is too small for that.
    pub fn is_disputed(&self, votes: &[Vote], level: Level, output: &OutputName) -> bool {
        self.has_dispute_proof(&list_successes(votes, level), level, output)
    }

    /// The clause by which `vouchers` pass, if any. An operator that is listed twice counts once.
    /// A superset of a set that passes also passes.
    pub fn check_vouchers(
        &self,
        vouchers: impl IntoIterator<Item = OperatorId>,
    ) -> Option<Passage> {
        self.check_sorted(&sort_distinct(vouchers))
    }

    /// Walks the draw only for a content whose dissenters fail the count clause.
    pub(crate) fn has_dispute_proof(
        &self,
        successes: &[Success<'_>],
        level: Level,
        output: &OutputName,
    ) -> bool {
        let counts_repeats = self.rule.always_counts_repeats() || self.counts_repeated_runs();
        let repeats = self
            .repeats
            .iter()
            .filter(|vote| vote.level == level && counts_repeats)
            .filter_map(|vote| Some((vote.operator, vote.outcome.get_outputs()?)));
        let runs = successes.iter().copied().chain(repeats);
        let mut runs =
            Vec::from_iter(runs.map(|(operator, run)| (operator, run.get_content(output))));
        if runs.iter().all(|(_, content)| *content == runs[0].1) {
            return false;
        }
        runs.sort_unstable();
        runs.dedup();
        // An operator dissents from every content, unless all of its runs have that one.
        let mut operators = Vec::with_capacity(runs.len());
        let mut supporters = Vec::with_capacity(runs.len());
        for own_runs in runs.chunk_by(|left, right| left.0 == right.0) {
            operators.push(own_runs[0].0);
            if let [(operator, content)] = own_runs {
                supporters.push((content, *operator));
            }
        }
        // This decides each content without a supporter, and is necessary for the others.
        if !self.can_dissent(operators.iter().copied()) {
            return false;
        }
        supporters.sort_unstable();
        let (total_count, later_total_count) = self.count_members(&operators);
        let mut groups = supporters.chunk_by(|left, right| left.0 == right.0);
        groups.all(|group| {
            let group = Vec::from_iter(group.iter().map(|(_, operator)| *operator));
            let (count, later_count) = self.count_members(&group);
            let dissenters = operators.iter().copied();
            self.has_dissent_count((total_count - count, later_total_count - later_count))
                || self.can_dissent(dissenters.filter(|each| group.binary_search(each).is_err()))
        })
    }

    pub(crate) fn has_failed(&self, votes: &[Vote], level: Level) -> bool {
        let failures = votes
            .iter()
            .filter(|vote| vote.level == level && vote.outcome.get_outputs().is_none());
        self.check_vouchers(failures.map(|vote| vote.operator))
            .is_some()
    }

    pub(crate) fn has_every_answer(&self, votes: &[Vote], level: Level) -> bool {
        let current_rule = self.later_rule.unwrap_or(self.rule);
        let operator_count = current_rule.table().operator_count();
        let answers = votes.iter().filter(|vote| vote.level == level);
        (self.rule.get_version() == 0 || self.has_enough_operators())
            && (1..=votes.len()).contains(&operator_count)
            && current_rule.count_members(&sort_distinct(answers.map(|vote| vote.operator)))
                == operator_count
    }

    /// Whether `operators` are enough for one value of a dispute proof. Every set that passes the
    /// rule is.
    pub(crate) fn can_dissent(&self, operators: impl IntoIterator<Item = OperatorId>) -> bool {
        let operators = sort_distinct(operators);
        let counts = self.count_members(&operators);
        self.has_dissent_count(counts) || self.find_passing_prefix(&operators, counts.0).is_some()
    }

    /// Returns how many of the distinct `operators` the draw's roster has, and the later one.
    fn count_members(&self, operators: &[OperatorId]) -> (usize, usize) {
        let later_count = self.later_rule.map(|rule| rule.count_members(operators));
        (self.rule.count_members(operators), later_count.unwrap_or(0))
    }

    /// Whether dissenters with this result of [`Self::count_members`] satisfy a count clause.
    fn has_dissent_count(&self, (member_count, later_count): (usize, usize)) -> bool {
        let threshold = self.rule.get_dissent_threshold();
        let min_later_count = match self.get_deciding_later_rule() {
            Some(_) => self.rule.colluder_count() + 1,
            None => threshold,
        };
        member_count >= threshold
            || self.later_rule.is_some_and(|later_rule| {
                later_count >= later_rule.get_dissent_threshold().max(min_later_count)
            })
    }

    pub(crate) fn check_sorted(&self, vouchers: &[OperatorId]) -> Option<Passage> {
        let member_count = self.rule.count_members(vouchers);
        if let Some(prefix_length) = self.find_passing_prefix(vouchers, member_count) {
            return Some(Passage::Draw { prefix_length });
        }
        let threshold = self.rule.count_threshold();
        if member_count >= threshold {
            return Some(Passage::Count);
        }
        let later_rule = self.later_rule?;
        let required_count = later_rule.count_threshold().max(threshold);
        (later_rule.count_members(vouchers) >= required_count).then_some(Passage::LaterCount)
    }

    /// Stops only where no longer prefix can pass, so the vouchers of the passing prefix pass
    /// without the others.
    fn find_passing_prefix(&self, vouchers: &[OperatorId], member_count: usize) -> Option<usize> {
        #[cfg(test)]
        tests::WALK_COUNT.set(tests::WALK_COUNT.get() + 1);
        let mut walk: Walk = self.rule.start_walk();
        if !walk.can_pass_with(member_count) {
            return None;
        }
        for (index, operator) in self.rule.draw(&self.seed, &self.action).enumerate() {
            walk.add_operator(operator, vouchers.binary_search(&operator).is_ok());
            if walk.has_passed() {
                return Some(index + 1);
            }
            if !walk.can_pass_with(member_count) {
                break;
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

pub(crate) type Success<'a> = (OperatorId, &'a Outputs);

/// Returns each operator's first successful vote at `level`, in log order.
pub(crate) fn list_successes(votes: &[Vote], level: Level) -> Vec<Success<'_>> {
    let mut successes: Vec<_> = votes
        .iter()
        .enumerate()
        .filter(|(_, vote)| vote.level == level)
        .filter_map(|(index, vote)| Some((index, (vote.operator, vote.outcome.get_outputs()?))))
        .collect();
    successes.sort_unstable_by_key(|&(index, (operator, _))| (operator, index));
    successes.dedup_by_key(|(_, (operator, _))| *operator);
    successes.sort_unstable_by_key(|(index, _)| *index);
    successes.into_iter().map(|(_, success)| success).collect()
}

/// Returns each value of `get_value` with its sorted vouchers, in the order of their first votes.
pub(crate) fn group_vouchers<T: Ord>(
    successes: &[Success<'_>],
    get_value: impl Fn(&Outputs) -> T,
) -> Vec<(T, Vec<OperatorId>)> {
    let mut groups = BTreeMap::new();
    for (index, (operator, run)) in successes.iter().enumerate() {
        let (_, vouchers) = groups.entry(get_value(run)).or_insert((index, Vec::new()));
        vouchers.push(*operator);
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_unstable_by_key(|(_, (first_index, _))| *first_index);
    groups
        .into_iter()
        .map(|(value, (_, vouchers))| (value, sort_distinct(vouchers)))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hearth_core::{BlobRef, DrawPolicy, Format};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    thread_local! {
        pub(super) static WALK_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    fn create_vote((operator, variant): (u32, u32)) -> Vote {
        Vote {
            operator: OperatorId(operator),
            level: Level::Base,
            outcome: Outcome::Success {
                outputs: BlobRef::from_nar(&variant.to_le_bytes()).into(),
            },
        }
    }

    #[test]
    fn distinct_contents_of_colluders_add_no_walk() {
        let rule = DrawRule::new(vec![1; 400], &DrawPolicy::DEFAULT, Format::V3);
        let runs = (0..42).map(|operator| (operator, operator.min(40)));
        let votes = Vec::from_iter(runs.map(create_vote));
        let judge = rule.create_judge(Seed([0; 32]), ActionId([0; 32]));
        assert!(!judge.is_disputed(&votes, Level::Base, OutputName::get_default()));
        assert_eq!(WALK_COUNT.get(), 1);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_dispute_proof_follows_its_definition(
            roster_sizes in [3..150_usize, 3..150],
            runs in prop::collection::vec((0..24_usize, 0..6_u32), 0..40),
            variant_count in 2..6_u32,
            version in 0..3_u32,
            is_any_version: bool,
        ) {
            let [rule, later_rule] = roster_sizes.map(|size| {
                let rule = DrawRule::new(vec![1; size], &DrawPolicy::DEFAULT, Format::V3);
                if is_any_version { rule.with_any_version() } else { rule.with_version(version) }
            });
            let (seed, action) = (Seed([1; 32]), ActionId([2; 32]));
            // The first operators of the draw can pass below the count clause. Later ids are no members.
            let order = rule.draw(&seed, &action).map(|operator| operator.0);
            let order = Vec::from_iter(order.chain(roster_sizes[0] as u32..).take(24));
            let runs = runs.iter().map(|(index, variant)| (order[*index], variant % variant_count));
            let votes = Vec::from_iter(runs.map(create_vote));
            let judge = rule.create_judge(seed, action).with_later_rule(&later_rule).with_repeats(&votes);
            let mut counted = list_successes(&votes, Level::Base);
            if is_any_version || judge.counts_repeated_runs() {
                counted = Vec::from_iter(votes.iter().map(|vote| (vote.operator, vote.outcome.get_outputs().unwrap())));
            }
            let expected = !counted.is_empty() && counted.iter().all(|(_, run)| {
                let dissent = counted.iter().filter(|(_, other)| other != run);
                judge.can_dissent(dissent.map(|(operator, _)| *operator))
            });
            prop_assert_eq!(judge.is_disputed(&votes, Level::Base, OutputName::get_default()), expected);
        }
    }
}
