//! What settled a dispute, and what it costs.

use hearth_core::{Level, OutputName, Recipe};
use hearth_state::{Action, ActionStatus};

use super::{DisputeCost, DisputeStage};

impl DisputeStage {
    /// Completes "settled by".
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Escalating => "not yet",
            Self::Output => "agreement on out",
            Self::Serial => "serial round",
            Self::LocalBuild => "local build",
        }
    }
}

fn list_local_outputs(action: &Action) -> impl Iterator<Item = &OutputName> {
    let outputs = action.bound_outputs.iter();
    outputs
        .filter(|(_, content)| content.is_local())
        .map(|(name, _)| name)
}

fn has_serial_binding(action: &Action) -> bool {
    action
        .bindings
        .iter()
        .any(|(_, level)| *level == Level::Serial)
}

/// Returns `None` for an action without a dispute.
pub fn find_dispute_stage(action: &Action) -> Option<DisputeStage> {
    if action.status == ActionStatus::Building(Level::Serial) {
        Some(DisputeStage::Escalating)
    } else if list_local_outputs(action).any(OutputName::is_default) {
        Some(DisputeStage::LocalBuild)
    } else if has_serial_binding(action) {
        Some(DisputeStage::Serial)
    } else {
        list_local_outputs(action)
            .next()
            .map(|_| DisputeStage::Output)
    }
}

/// Returns `None` for an action without a dispute. The counts and the build time are left at 0.
pub fn describe_dispute(recipe: &Recipe, action: &Action) -> Option<DisputeCost> {
    let stage = find_dispute_stage(action)?;
    Some(DisputeCost {
        stage,
        affected_count: 0,
        demand: 0,
        local_build_seconds: 0,
        is_serial_wasted: stage != DisputeStage::Escalating
            && !has_serial_binding(action)
            && !recipe.skips_serial,
        local_outputs: list_local_outputs(action).cloned().collect(),
    })
}
