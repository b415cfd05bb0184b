//! The three stages that bind an action's outputs: agreement by output, escalation to `serial`, and
//! local builds. `docs/threat-model.md` argues why they add no risk.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hearth_core::{ActionId, Content, Level, OutputName, Outputs};

use crate::judge::{Success, group_vouchers, list_successes};
use crate::{Judge, Passage, Vote};

/// An action with at least one unbound output.
#[derive(Debug, Clone, Copy)]
pub struct ActionVotes<'a> {
    pub action: ActionId,
    /// In log order.
    pub votes: &'a [Vote],
    pub bound_outputs: &'a BTreeMap<OutputName, Content>,
    pub unbound_outputs: &'a [OutputName],
    /// Whether the recipe skips [`Level::Serial`], or the scheduler abandoned it.
    pub skips_serial: bool,
    /// Whether operators who differ without a dispute proof are not asked to build again.
    pub skips_repeats: bool,
}

/// What follows from an action's votes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Decision {
    /// The replicas derive this binding, and then decide again.
    Bind {
        level: Level,
        outputs: BTreeMap<OutputName, Content>,
        /// `None` for local outputs.
        passage: Option<Passage>,
    },
    /// The action needs more votes at this level.
    Build(Level),
    Failed,
    Inconclusive,
}

impl Judge<'_> {
    pub fn decide_action(&self, action: &ActionVotes<'_>) -> Decision {
        let has_every_answer = self.has_every_answer(action.votes, Level::Base);
        let operators = action.votes.iter().map(|vote| vote.operator);
        if !has_every_answer && !self.can_dissent(operators) {
            return Decision::Build(Level::Base);
        }
        let successes = list_successes(action.votes, Level::Base);
        let find_binding =
            |names: &[OutputName]| self.find_binding(action, Level::Base, &successes, names);
        if let Some((_, binding)) = find_binding(action.unbound_outputs) {
            return binding;
        }
        let (disputed, undisputed): (Vec<_>, Vec<_>) = action
            .unbound_outputs
            .iter()
            .cloned()
            .partition(|name| self.has_dispute_proof(&successes, Level::Base, name));
        if undisputed.is_empty() {
            return self.decide_escalation(action);
        }
        // Undisputed outputs are bound together. Otherwise colluders could bind one honest run's
        // rare sibling first, and no other run would match it.
        if !disputed.is_empty()
            && let Some((_, binding)) = find_binding(&undisputed)
        {
            return binding;
        }
        if self.has_failed(action.votes, Level::Base) {
            return Decision::Failed;
        }
        if !has_every_answer {
            return Decision::Build(Level::Base);
        }
        let is_split = |name| group_vouchers(&successes, |run| run.get_content(name)).len() > 1;
        let needs_repeats =
            self.counts_repeated_runs() && !action.skips_repeats && undisputed.iter().any(is_split);
        let undecided = if needs_repeats {
            Decision::Build(Level::Base)
        } else {
            Decision::Inconclusive
        };
        undisputed
            .chunks(1)
            .filter_map(find_binding)
            .min_by_key(|(voucher_count, _)| Reverse(*voucher_count))
            .map_or(undecided, |(_, binding)| binding)
    }

    /// Every unbound output has a dispute proof at `Base`.
    fn decide_escalation(&self, action: &ActionVotes<'_>) -> Decision {
        let successes = list_successes(action.votes, Level::Serial);
        if !action.skips_serial
            && let Some((_, binding)) =
                self.find_binding(action, Level::Serial, &successes, action.unbound_outputs)
        {
            return binding;
        }
        let contradictors = successes.iter().filter_map(|(operator, run)| {
            (!run.matches(action.bound_outputs)).then_some(*operator)
        });
        let is_exhausted = action.skips_serial
            || self.has_failed(action.votes, Level::Serial)
            || self.has_every_answer(action.votes, Level::Serial)
            || self.check_vouchers(contradictors).is_some();
        let outputs: BTreeMap<_, _> = action
            .unbound_outputs
            .iter()
            .filter(|name| is_exhausted || self.has_dispute_proof(&successes, Level::Serial, name))
            .map(|name| (name.clone(), Content::Local(action.action)))
            .collect();
        if outputs.is_empty() {
            return Decision::Build(Level::Serial);
        }
        Decision::Bind {
            level: Level::Base,
            outputs,
            passage: None,
        }
    }

    /// Returns a binding of all of `names` and its number of vouchers, if runs that also match the
    /// bound outputs agree on them and pass.
    fn find_binding(
        &self,
        action: &ActionVotes<'_>,
        level: Level,
        successes: &[Success<'_>],
        names: &[OutputName],
    ) -> Option<(usize, Decision)> {
        let mut successes = successes.to_vec();
        successes.retain(|(_, run)| run.matches(action.bound_outputs));
        let list_contents =
            |run: &Outputs| Vec::from_iter(names.iter().map(|name| run.get_content(name)));
        group_vouchers(&successes, list_contents)
            .into_iter()
            .find_map(|(contents, vouchers)| {
                let passage = Some(self.check_sorted(&vouchers)?);
                let mut outputs = action.bound_outputs.clone();
                outputs.retain(|_, content| !content.is_local());
                outputs.extend(names.iter().cloned().zip(contents));
                Some((
                    vouchers.len(),
                    Decision::Bind {
                        level,
                        outputs,
                        passage,
                    },
                ))
            })
    }
}
