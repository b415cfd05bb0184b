//! Bindings: the log's decision about what an action's outputs are.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    ActionId, Content, Format, KeyIndex, Level, Outcome, OutputName, Record, Seed, Signature,
};

/// The signature of a vote inside a [`Binding`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Witness {
    pub key_index: KeyIndex,
    pub signature: Signature,
}

/// Fixes outputs of `action` for ever: dependents are built against them, and a client accepts no
/// others.
///
/// The replicas derive a binding when votes first meet the target policy. It is an index and not a
/// verdict: a client recomputes the draw and checks every signature under its own policy.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Binding {
    pub action: ActionId,
    /// Copied from the action's `Seed` entry.
    pub seed: Seed,
    /// Copied from the action's `Schedule` entry.
    pub roster_sequence: u32,
    /// The level whose votes prove the binding. It is `Base` for local outputs.
    pub level: Level,
    /// Either only [`Content::Local`] outputs, each with a dispute proof, or none: then the
    /// operators who vouch for all of them together pass the rule, and they include each output
    /// that an earlier binding fixed to other than `Local`.
    pub outputs: BTreeMap<OutputName, Content>,
    /// Votes for [`Self::to_record`] that together pass the target policy, if the binding covers
    /// every output at `Base`. Otherwise it is empty, and the proof is in the `Record` entries.
    pub witnesses: Vec<Witness>,
}

impl Binding {
    /// Returns the record that every witness signed. `format` is that of the action's recipe.
    pub fn to_record(&self, format: Format) -> Record {
        let outputs = self
            .outputs
            .iter()
            .filter_map(|(name, content)| Some((name.clone(), content.get_blob()?)));
        Record {
            format: format.to_result_format(),
            action: self.action,
            level: self.level,
            outcome: Outcome::Success {
                outputs: outputs.collect(),
            },
        }
    }
}
