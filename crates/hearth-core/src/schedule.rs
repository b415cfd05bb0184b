//! What a scheduler writes to the log.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{ActionId, DerivationId, Format, Outputs, Signable};

/// The maximum encoded size of a [`Schedule`], so that it fits in one log entry.
pub const MAX_SCHEDULE_BYTES: usize = 65_000;

/// The replicas apply the lists in the order of the fields, and skip each item that does not apply.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Schedule {
    /// The number of entries that the scheduler had read. It distinguishes a retry of skipped items
    /// from a repeated submission.
    pub log_size: u64,
    /// Declares the outputs that dependents may be scheduled on before they are bound. Only a
    /// scheduled action's first declaration counts, and a record of the action must name its outputs.
    pub speculative_outputs: Vec<(ActionId, Outputs)>,
    /// Asks for a draw for each action. An action gets one draw, ever. The derivation must be open
    /// and must resolve to the action, and only one of its actions may have an input that is not
    /// final.
    pub actions: Vec<(DerivationId, ActionId)>,
    /// Escalated actions that no machine can finish at [`crate::Level::Serial`]. Their disputed
    /// outputs are bound as [`crate::Content::Local`]. An action that waits for repeated runs
    /// becomes inconclusive instead.
    pub abandoned_escalations: Vec<ActionId>,
}

impl Signable for Schedule {
    const DOMAIN: &'static str = "schedule";

    fn get_format(&self) -> Format {
        Format::V2
    }
}

impl Schedule {
    pub fn count_items(&self) -> usize {
        self.speculative_outputs.len() + self.actions.len() + self.abandoned_escalations.len()
    }
}
