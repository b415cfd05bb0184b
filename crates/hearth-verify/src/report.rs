//! One verified package, with its outputs and its records.

use std::collections::BTreeMap;
use std::sync::Arc;

use hearth_core::{
    ActionId, ActionSpec, ClosureId, Content, KeyIndex, Level, ObjectId, OperatorId, Outcome,
    OutputName, Outputs, Package, PublicKey, Recipe, Seed, Signature, VoteStatus,
};
use serde::Serialize;

use crate::{ActionSummary, DrawRule, Status, Vote};

/// A record whose signature and delegation are verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RecordReport {
    pub operator: OperatorId,
    pub key: PublicKey,
    #[serde(skip)]
    pub key_index: KeyIndex,
    pub signature: Signature,
    /// The root key that delegated to `key`.
    pub root_key: PublicKey,
    pub level: Level,
    pub outcome: Outcome,
    pub vote_status: VoteStatus,
    /// Whether `key` is revoked now. `vote_status` alone says what the record counts for.
    pub is_revoked: bool,
}

impl RecordReport {
    /// The vote, if the record counts.
    pub fn to_vote(&self) -> Option<Vote> {
        self.vote_status.is_counted().then(|| self.describe_run())
    }

    /// The same for a record that follows its operator's vote.
    pub(crate) fn to_repeat(&self) -> Option<Vote> {
        (self.vote_status == VoteStatus::Repeated).then(|| self.describe_run())
    }

    fn describe_run(&self) -> Vote {
        Vote {
            operator: self.operator,
            level: self.level,
            outcome: self.outcome.clone(),
        }
    }

    /// The outputs that the record vouches for, if it does.
    pub fn get_vouched_outputs(&self) -> Option<&Outputs> {
        self.outcome
            .get_outputs()
            .filter(|_| self.vote_status == VoteStatus::Vouches)
    }

    pub fn vouches_for(&self, level: Level, outputs: &BTreeMap<OutputName, Content>) -> bool {
        self.level == level
            && self
                .get_vouched_outputs()
                .is_some_and(|run| run.matches(outputs))
    }
}

/// The draw of one action.
#[derive(Debug, Clone)]
pub struct ActionDraw {
    pub seed: Seed,
    pub roster_sequence: u32,
    /// From the client's policy, or from the network's target if the policy has no draw rule.
    pub rule: Arc<DrawRule>,
    /// Those of later rosters, whose count clauses apply too. Only findings need them, so it is
    /// empty unless the records differ, a key is revoked or the query requests them.
    pub later_rules: Vec<Arc<DrawRule>>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutputReport {
    pub name: OutputName,
    pub status: Status,
    /// What dependents are built against, if the status is usable. It is `Local` for a waived
    /// version 2 output too.
    pub content: Option<Content>,
    /// `Some` if the status is usable.
    pub closure_id: Option<ClosureId>,
    /// The level of the output's first binding that the bundle shows.
    pub bound_level: Option<Level>,
    /// Whether the query or a recipe of the build graph names the output.
    pub is_needed: bool,
}

#[derive(Debug, Clone)]
pub struct PackageReport {
    pub package: Arc<Package>,
    pub recipe_id: ObjectId,
    pub recipe: Arc<Recipe>,
    /// Both are `None` if the package is blocked.
    pub action: Option<ActionId>,
    pub spec: Option<ActionSpec>,
    /// The least favorable status among the needed outputs.
    pub status: Status,
    /// In the order of [`Recipe::list_output_names`], followed by needed names that the recipe lacks.
    pub outputs: Vec<OutputReport>,
    /// `None` if the bundle shows no record and no binding of the action.
    pub draw: Option<ActionDraw>,
    /// The records that the bundle shows. Only a detailed query asks for all of them.
    pub records: Vec<RecordReport>,
    /// The number of bindings that the bundle shows.
    pub binding_count: u32,
    /// Whether the bundle shows a binding or a version 1 `Provisional` entry.
    pub(crate) has_fixed_output: bool,
    /// Whether a waiver would replace its local build, if the bundle showed a suitable record.
    pub(crate) lacks_waived_record: bool,
}

impl PackageReport {
    pub fn get_output(&self, name: &OutputName) -> Option<&OutputReport> {
        self.outputs.iter().find(|output| output.name == *name)
    }

    /// Whether an entry that the bundle omits could change the status of a needed output.
    pub fn depends_on_absence(&self) -> bool {
        self.is_unproved(&self.status)
            || self.lacks_waived_record
                && self
                    .outputs
                    .iter()
                    .any(|each| each.is_needed && each.status == Status::BuiltLocally)
    }

    /// A `Provisional` entry would restrict a waiver to its own variant.
    pub(crate) fn is_unproved(&self, status: &Status) -> bool {
        match status {
            Status::Waived { .. } => !self.has_fixed_output,
            _ => !status.is_usable(),
        }
    }

    /// Derives `status` from `outputs`, and removes the closure of each output that is not usable.
    pub(crate) fn update_status(&mut self) {
        for output in self
            .outputs
            .iter_mut()
            .filter(|each| !each.status.is_usable())
        {
            output.content = None;
            output.closure_id = None;
        }
        let needed = self.outputs.iter().filter(|output| output.is_needed);
        if let Some(output) = needed.min_by_key(|output| output.status.get_rank()) {
            self.status = output.status.clone();
        }
    }

    pub(crate) fn summarize_action(&self) -> ActionSummary {
        let votes = self.records.iter().filter_map(RecordReport::to_vote);
        let repeats = self.records.iter().filter_map(RecordReport::to_repeat);
        ActionSummary {
            has_draw: self.draw.is_some(),
            binding_count: self.binding_count,
            has_fixed_output: self.has_fixed_output,
            ..ActionSummary::from_votes(votes, repeats.map(|repeat| repeat.operator))
        }
    }
}
