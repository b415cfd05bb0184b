//! What a node keeps in order to take over quickly: the graph of the open derivations. Reading the
//! packages of 200,000 takes seconds, and everything else of a planner grows only with its jobs.

use hearth_core::{DerivationId, Level};
use hearth_state::{Event, State, Store};

use super::constants::{GRACE_MS, LOST_OUTPUTS_TIMEOUT_MS, MAX_BACKOFF_MS, MAX_BATCH_LENGTH};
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
        planner.lost_outputs_deadline = Some(now + LOST_OUTPUTS_TIMEOUT_MS);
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
        planner.inherited_actions = Vec::from_iter(state.list_open_actions().copied()).into_iter();
        planner.open_inherited_jobs(state, |count| count >= MAX_BATCH_LENGTH)?;
        Ok(planner)
    }
}

impl Planner {
    /// Reads inherited actions until `is_full` holds for their number, which it returns.
    pub(super) fn open_inherited_jobs(
        &mut self,
        state: &State<impl Store>,
        is_full: impl Fn(usize) -> bool,
    ) -> Result<usize> {
        let mut count = 0;
        while !is_full(count)
            && let Some(action) = self.inherited_actions.next()
        {
            self.open_job(state, JobId::new(action, Level::Base))?;
            count += 1;
        }
        Ok(count)
    }

    /// Moves the graph to a standby, which can then take over again without reading it. Only
    /// dropping the planner may follow.
    pub fn take_standby(&mut self) -> Standby {
        let mut planner = Planner {
            limits: self.limits,
            estimates: std::mem::take(&mut self.estimates),
            budget: PropagationBudget::new(self.limits.min_propagation_budget),
            graph: std::mem::take(&mut self.graph),
            fleet: self.fleet.copy_platforms(),
            ..Planner::default()
        };
        planner.storage.latest_release = self.storage.latest_release;
        for vertex in planner.graph.vertices.iter_mut().flatten() {
            vertex.action = None;
            vertex.requested_action = None;
            vertex.has_output = false;
            vertex.contested_action = None;
            vertex.has_doubtful_output = false;
            vertex.has_doubtful_input = false;
            vertex.forecast = Default::default();
        }
        Standby {
            planner,
            unread_ids: Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::{DrawPolicy, Job, Recipe, SyntheticJob};
    use hearth_state::fixture::UnsignedLog;

    use super::*;

    #[test]
    fn a_former_planner_takes_over_in_batches_and_keeps_its_graph() {
        let mut log = UnsignedLog::new(&[1; 3], [], DrawPolicy::DEFAULT).unwrap();
        let mut planner =
            Planner::new(0, &log.state, Limits::default(), Estimates::default()).unwrap();
        let packages = Vec::from_iter((0..3 * MAX_BATCH_LENGTH).map(|index| {
            let name = format!("package-{index}").parse().unwrap();
            Arc::new(Recipe::new(name, "1", Job::Synthetic(SyntheticJob::default())).into())
        }));
        for event in log
            .append_release(&"stable".parse().unwrap(), &packages, true)
            .unwrap()
        {
            planner.handle_event(0, &log.state, &event).unwrap();
        }
        // The draws of the last batch are requested and lost.
        for _ in 0..2 {
            log.append_schedule(planner.flush(0, &log.state).unwrap().schedule)
                .unwrap();
        }
        planner.flush(0, &log.state).unwrap();

        let mut standby = planner.take_standby();
        assert!(!standby.read_batch(0, &log.state).unwrap());
        let mut planner = standby.into_planner(0, &log.state).unwrap();
        assert_eq!(planner.jobs.count_jobs(), MAX_BATCH_LENGTH);
        planner.handle_tick(GRACE_MS, &log.state).unwrap();
        assert!(planner.warm_up_deadline.is_some());
        let request_counts = (0..5).map(|_| {
            planner
                .flush(GRACE_MS, &log.state)
                .unwrap()
                .schedule
                .actions
                .len()
        });
        assert_eq!(request_counts.sum::<usize>(), MAX_BATCH_LENGTH);
        assert_eq!(planner.jobs.count_jobs(), 2 * MAX_BATCH_LENGTH);
        assert!(
            planner
                .jobs
                .list_jobs()
                .all(|job| job.inheritance.is_inherited)
        );
    }
}
