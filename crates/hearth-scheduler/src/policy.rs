//! The parameters of scheduling. None of them affects what a client accepts.

use serde::{Deserialize, Serialize};

use crate::Millis;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// A disputed action is built while some output has a quarter of the votes, until this many
    /// operators have answered.
    pub dispute_budget: u32,
    /// The shortest time after which an overdue run is cancelled. It doubles with each expiry.
    pub min_lease_ms: Millis,
    /// The hard deadline of a run of an action that no operator has finished.
    pub max_lease_ms: Millis,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            dispute_budget: 400,
            min_lease_ms: 10_000,
            max_lease_ms: 48 * 3_600_000,
        }
    }
}
