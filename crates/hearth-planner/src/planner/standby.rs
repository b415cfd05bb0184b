//! What a node keeps in order to take over quickly: the graph of the open derivations. Reading the
//! packages of 200,000 takes seconds, and everything else of a planner grows only with its jobs.

use hearth_core::{DerivationId, Level};
use hearth_state::{Event, State, Store};

use super::constants::{GRACE_MS, MAX_BACKOFF_MS, MAX_BATCH_LENGTH};
use super::{Estimates, Limits, Planner, PropagationBudget, Result};
use crate::Millis;
use crate::protocol::JobId;

#[derive(Debug)]
pub struct Standby {
    /// It has no job and no machine.
    planner: Planner,
    /// The derivations that were open at the start, and that the graph may still lack.
    unread_ids: std::vec::IntoIter<DerivationId>,
}

impl Standby {
    pub fn new(state: &State<impl Store>, limits: Limits, estimates: Estimates) -> Self {
        let mut planner = Planner {
            limits,
            estimates,
            budget: PropagationBudget::new(limits.min_propagation_budget),
            ..Planner::default()
        };
        planner.update_thresholds(state.get_registry());
        Self {
            planner,
            unread_ids: state.list_open_derivations().into_iter(),
        }
    }

    pub fn get_estimates(&self) -> &Estimates {
        &self.planner.estimates
    }

    /// The derivations that are already in the graph keep their priors.
    pub fn set_estimates(&mut self, estimates: Estimates) {
        self.planner.estimates = estimates;
    }

    /// Call it with each result of [`State::apply_entry`].
    pub fn handle_event(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        event: &Event,
    ) -> Result {
        match *event {
            Event::DerivationOpened(id) => self.planner.open_derivation(now, state, id)?,
            Event::DerivationClosed(id) => drop(self.planner.graph.remove_vertex(&id)),
            _ => {}
        }
        self.planner.dirty_derivations.clear();
        Ok(())
    }

    /// Adds one batch of the derivations that were open at the start. Returns whether more remain.
    pub fn read_batch(&mut self, now: Millis, state: &State<impl Store>) -> Result<bool> {
        for id in self.unread_ids.by_ref().take(MAX_BATCH_LENGTH) {
            self.planner.open_derivation(now, state, id)?;
        }
        self.planner.dirty_derivations.clear();
        Ok(self.unread_ids.len() > 0)
    }

    /// Frees the memory of closed derivations.
    pub fn compact_graph(&mut self) {
        let graph = &mut self.planner.graph;
        if 2 * graph.count_vertices() < graph.vertices.len() {
            graph.compact();
            graph.remove_finished_releases();
        }
    }

    /// Takes over from whatever planner came before. `state` should be caught up with the log.
    pub fn into_planner(mut self, now: Millis, state: &State<impl Store>) -> Result<Planner> {
        while self.read_batch(now, state)? {}
        let mut planner = self.planner;
        planner.warm_up_deadline = Some(now + GRACE_MS);
        planner.next_sweep_at = now + MAX_BACKOFF_MS;
        planner.fleet.created_at = now;
        planner.update_thresholds(state.get_registry());
        planner.graph.remove_finished_releases();
        // Any other derivation waits for one of these.
        let ids = planner
            .graph
            .vertices
            .iter()
            .flatten()
            .map(|vertex| vertex.id);
        let has_action = |id: &DerivationId| {
            state
                .get_open_derivation(id)
                .is_some_and(|derivation| derivation.get_current_action().is_some())
        };
        planner.dirty_derivations = ids.filter(has_action).collect();
        for &action in state.list_open_actions() {
            planner.open_job(state, JobId::new(action, Level::Base))?;
        }
        Ok(planner)
    }
}
