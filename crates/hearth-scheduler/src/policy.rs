//! The parameters of scheduling. None of them affects what a client accepts.

use serde::{Deserialize, Serialize};

use crate::Millis;

/// Every switch is on by default. `journal/scheduling-policy.md` has what each one gains.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Share capacity equally between channels, and start small releases ahead of large ones.
    pub fair_sharing: bool,
    /// Let a small release take the slot of a run of a large one that has only just started.
    pub preemption: bool,
    /// Skip a drawn operator that is busy or would finish late, if that is worth the extra builds.
    pub skipping: bool,
    /// Build dependents against an output that trusted operators vouch for, before it is accepted.
    pub speculation: bool,
    /// Give an action that delays its dependents one extra run on a fast machine of any operator.
    pub undrawn_leads: bool,
    /// Start the actions with the longest chain of dependents first.
    pub critical_path: bool,
    /// Keep a run that would miss its deadline off an operator's slow machines.
    pub speed_matching: bool,
    /// Replace a run in progress that would finish late, if that is worth the extra builds.
    pub spares: bool,
    /// Prefer a machine that has recently used the action's inputs.
    pub locality: bool,
    /// Build a recipe that was last unreproducible, and its dependents, on idle capacity.
    pub defer_unreproducible: bool,
    /// The share of a release's packages, the slowest to finish, that yield to the rest.
    pub tail_share: f32,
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
            fair_sharing: true,
            preemption: true,
            skipping: true,
            speculation: true,
            undrawn_leads: true,
            critical_path: true,
            speed_matching: true,
            spares: true,
            locality: true,
            defer_unreproducible: true,
            tail_share: 0.007,
            dispute_budget: 400,
            min_lease_ms: 10_000,
            max_lease_ms: 48 * 3_600_000,
        }
    }
}
