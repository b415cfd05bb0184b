//! Derives from the log what earlier planners have spent of the budgets.

use hearth_core::{ActionId, Level};
use hearth_state::{ActionStatus, State, Store};

use super::{Planner, Result};
use crate::Millis;

impl Planner {
    /// Call it before the first flush. The budgets then count the scheduled actions, and those that
    /// became local at or after `min_leaf_index`: at most the size of the log a period ago.
    pub fn restore_budget(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        mut min_leaf_index: u64,
    ) -> Result {
        // By default only open releases have a budget.
        if !self.budget.is_hard {
            let first_release_index = self.graph.releases.keys().next().copied();
            min_leaf_index = min_leaf_index.max(first_release_index.unwrap_or(u64::MAX));
        }
        for propagation in state.list_propagations(min_leaf_index)? {
            self.budget.restore_propagation(now, &propagation);
        }
        if !self.budget.is_hard {
            return Ok(());
        }
        // The actions that are closest to a verdict come first, because they may need no further run.
        let mut scheduled = Vec::new();
        for action in state.list_open_actions() {
            if let Some(row) = state.get_action(action)?
                && let ActionStatus::Building(level) = row.status
                && self.has_local_input(state, action)?
            {
                scheduled.push((level == Level::Base, row.records.is_empty(), *action));
            }
        }
        scheduled.sort_unstable();
        for (_, has_no_record, action) in scheduled {
            let ids = state.list_action_derivations(&action);
            let vertices = Vec::from_iter(ids.iter().filter_map(|id| self.graph.get_vertex(id)));
            if vertices.is_empty() && !has_no_record {
                self.budget.admit_superseded_action(now, action);
            }
            for vertex in vertices {
                if state.get_derivation(&vertex.id)?.action == Some(action) {
                    self.budget.restore_admission(now, &self.graph, vertex);
                }
            }
        }
        Ok(())
    }

    fn has_local_input(&mut self, state: &State<impl Store>, action: &ActionId) -> Result<bool> {
        let spec = state.get_spec(action)?;
        spec.map_or(Ok(false), |spec| {
            self.tasks.has_local_input(state, &spec.inputs)
        })
    }
}
