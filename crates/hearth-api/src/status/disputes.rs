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

/// Returns `None` for an action without a dispute. The counts and the build time are left at 0.
pub fn describe_dispute(recipe: &Recipe, action: &Action) -> Option<DisputeCost> {
    let outputs = action.bound_outputs.iter();
    let local_outputs = Vec::from_iter(
        outputs
            .filter(|(_, content)| content.is_local())
            .map(|(name, _)| name.clone()),
    );
    let has_serial_binding = action
        .bindings
        .iter()
        .any(|(_, level)| *level == Level::Serial);
    let stage = if action.status == ActionStatus::Building(Level::Serial) {
        DisputeStage::Escalating
    } else if local_outputs.iter().any(OutputName::is_default) {
        DisputeStage::LocalBuild
    } else if has_serial_binding {
        DisputeStage::Serial
    } else if !local_outputs.is_empty() {
        DisputeStage::Output
    } else {
        return None;
    };
    Some(DisputeCost {
        stage,
        affected_count: 0,
        demand: 0,
        local_build_seconds: 0,
        is_serial_wasted: stage != DisputeStage::Escalating
            && !has_serial_binding
            && !recipe.skips_serial,
        local_outputs,
    })
}
