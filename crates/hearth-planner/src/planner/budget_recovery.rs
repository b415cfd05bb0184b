//! Derives from the log what earlier planners have spent of a configured budget.

use std::collections::BTreeSet;

use hearth_core::{ActionId, ChannelName, DerivationId, Level};
use hearth_state::{ActionStatus, State, Store};

use super::tally::has_local_output;
use super::{Planner, Result};
use crate::Millis;

/// Returns the derivations of release `sequence` that the previous valid release lacks.
fn list_added_derivations(
    state: &State<impl Store>,
    channel: &ChannelName,
    sequence: u64,
) -> Result<BTreeSet<DerivationId>> {
    let mut sequences = (1..=sequence).rev();
    let mut read_next_release = || -> Result<BTreeSet<DerivationId>> {
        for sequence in sequences.by_ref() {
            if let Some(logged) = state.get_release(channel, Some(sequence))?
                && logged.error.is_none()
                && let Ok(graph) = state.load_graph(&logged.release)?
            {
                return Ok(BTreeSet::from_iter(graph.compute_derivation_ids()));
            }
        }
        Ok(BTreeSet::new())
    };
    Ok(&read_next_release()? - &read_next_release()?)
}

impl Planner {
    /// Call it before the first flush. A configured budget then counts the scheduled actions, and
    /// those that became local at or after `min_leaf_index`: at most the size of the log a period ago.
    pub fn restore_budget(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        min_leaf_index: u64,
    ) -> Result {
        if !self.budget.is_hard {
            return Ok(());
        }
        for index in Vec::from_iter(self.graph.releases.keys().copied()) {
            let (release, mut propagated_count) = (&self.graph.releases[&index], 0);
            let min_leaf_index = min_leaf_index.max(index);
            for id in list_added_derivations(state, &release.channel, release.sequence)? {
                if let Some(action) = state.get_derivation(&id)?.action
                    && let Some(row) = state.get_action(&action)?
                    && has_local_output(&row)
                    && row.bindings.iter().any(|each| each.0 >= min_leaf_index)
                {
                    propagated_count += usize::from(self.has_local_input(state, &action)?);
                }
            }
            if propagated_count > 0 {
                self.budget.restore_account(now, index, propagated_count);
            }
        }
        // The actions that are closest to a verdict come first, because they may need no further run.
        let mut scheduled = Vec::new();
        for id in state.list_open_derivations() {
            if let Some(action) = state.get_derivation(&id)?.action
                && let Some(row) = state.get_action(&action)?
                && let ActionStatus::Building(level) = row.status
                && self.has_local_input(state, &action)?
            {
                scheduled.push((level == Level::Base, row.records.is_empty(), id));
            }
        }
        scheduled.sort_unstable();
        for vertex in (scheduled.iter()).filter_map(|(.., id)| self.graph.get_vertex(id)) {
            self.budget.restore_admission(now, &self.graph, vertex);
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
