//! The parameters of scheduling. None of them affects what a client accepts.

use serde::{Deserialize, Serialize};

use crate::Millis;

/// Every switch is on by default. `journal/scheduling-policy.md` has what each one gains.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Share capacity equally between channels, and start small releases ahead of large ones.
    pub fair_sharing: bool,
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
    pub congestion: f32,
    pub hopeless: f32,
    pub idle_due: f32,
    pub hold: f32,
    pub lib_due: f32,
    pub leaf_due: f32,
    pub short_share: f32,
    pub margin: f32,
    pub margin_due: f32,
    pub cutoff: f32,
    pub contested: f32,
    pub exponent: f32,
    pub wait_floor: f32,
    pub sticky: f32,
    pub lateness: f32,
    pub horizon: f32,
    pub slack_share: f32,
    pub tail_stretch: f32,
    pub lead_gain: f32,
    pub confirm_speed: f32,
    pub urgency: f32,
    pub throughput: f32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            fair_sharing: true,
            skipping: true,
            speculation: true,
            undrawn_leads: true,
            critical_path: true,
            speed_matching: true,
            spares: true,
            locality: true,
            defer_unreproducible: true,
            tail_share: 0.008,
            dispute_budget: 400,
            min_lease_ms: 10_000,
            max_lease_ms: 48 * 3_600_000,
            congestion: 6.0,
            lateness: 50.0,
            hopeless: 1.4,
            idle_due: 0.15,
            hold: 10.0,
            lib_due: 0.75,
            leaf_due: 0.9,
            short_share: 0.5,
            margin: 1.0,
            margin_due: 1.8,
            horizon: 2.0,
            cutoff: 0.8,
            contested: 4.0,
            exponent: 0.6,
            wait_floor: 0.2,
            sticky: 0.7,
            slack_share: 0.3,
            tail_stretch: 1.5,
            lead_gain: 1.0,
            confirm_speed: 0.7,
            urgency: 1.5,
            throughput: 1.1,
        }
    }
}
