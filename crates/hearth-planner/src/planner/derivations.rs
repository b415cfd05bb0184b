//! Keeps the graph in step with the log, and asks for the draw of each action whose inputs are stored.

use foldhash::HashSet;
use hearth_core::{ActionId, Content, DerivationId, Level};
use hearth_state::{ActionStatus, DerivationUse, State, Store, StoreError};

use super::graph::{OpenRelease, ReleaseIndex, Vertex};
use super::storage::Waiter;
use super::task::list_latest_uses;
use super::{LEVELS, Planner, Result};
use crate::Millis;
use crate::protocol::JobId;

impl Planner {
    /// Adds the derivation after its open dependencies, or updates its release and its metadata.
    pub(super) fn open_derivation(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        root: DerivationId,
    ) -> Result {
        if self.graph.get_index(&root).is_some() {
            return self.update_uses(now, state, root);
        }
        let mut stack = vec![root];
        while let Some(id) = stack.pop() {
            let Some(derivation) = state.get_open_derivation(&id) else {
                continue;
            };
            let is_missing = |id: &&DerivationId| {
                self.graph.get_index(id).is_none() && state.get_open_derivation(id).is_some()
            };
            if let Some(dependency) = derivation.dependencies.iter().find(is_missing) {
                stack.extend([id, *dependency]);
                continue;
            }
            let dependencies = derivation
                .dependencies
                .iter()
                .filter_map(|dependency| self.graph.get_index(dependency))
                .collect();
            let package = state.get_package(&derivation.package)?;
            let vertex = Vertex {
                id,
                releases: Vec::new(),
                platform: self.fleet.add_platform(&package.recipe.platform),
                prior: self
                    .estimates
                    .get_prior(&package.recipe, &derivation.recipe),
                demand: 0.0,
                is_expedited: package.recipe.name.as_str() == hearth_verify::CHECK_NAME,
                dependencies,
                dependents: Vec::new(),
                action: None,
                requested_action: None,
                has_output: false,
                contested_action: None,
                has_doubtful_output: false,
                has_doubtful_input: false,
                forecast: Default::default(),
            };
            // Any other is updated when a dependency gets its output. No job is planned while a
            // derivation is dirty, so the slices of a large release would otherwise stop all planning.
            if derivation.get_current_action().is_some()
                || self
                    .graph
                    .list_vertices(&vertex.dependencies)
                    .all(|dependency| dependency.has_output)
            {
                self.dirty_derivations.insert(id);
            }
            self.graph.add_vertex(vertex);
            self.update_uses(now, state, id)?;
        }
        Ok(())
    }

    /// Returns the open release that first had `usage`, and adds it if it is new.
    fn open_release(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        usage: &DerivationUse,
    ) -> Result<ReleaseIndex> {
        let channel = &usage.channel;
        let sequence = usage.first_sequence;
        // Consecutive derivations are usually of one release, whose row may be on the disk.
        if let Some(release) = self.graph.releases.get(&self.last_opened_release)
            && (&release.channel, release.sequence) == (channel, sequence)
        {
            return Ok(self.last_opened_release);
        }
        let logged = state.get_release(channel, Some(sequence))?.ok_or_else(|| {
            StoreError::Corrupt(format!("release {sequence} of {channel} is missing"))
        })?;
        self.graph
            .releases
            .entry(logged.leaf_index)
            .or_insert_with(|| OpenRelease {
                channel: channel.clone(),
                sequence,
                domain: logged.release.domain.unwrap_or_default(),
                reference_operator: logged.release.reference_operator,
                opened_at: now,
                package_count: 0,
                changed_count: logged.added_count as usize,
                demand: 0.0,
                due_at: now,
                slowdown: Default::default(),
                first_builds: Default::default(),
            });
        self.last_opened_release = logged.leaf_index;
        Ok(logged.leaf_index)
    }

    fn join_release(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        usage: &DerivationUse,
        demand: f32,
    ) -> Result<ReleaseIndex> {
        let index = self.open_release(now, state, usage)?;
        self.storage.latest_release = self.storage.latest_release.max(index);
        if let Some(release) = self.graph.releases.get_mut(&index) {
            release.package_count += 1;
            release.demand += demand;
            if !release.is_small() {
                self.estimates.reset_scale_weight(release.domain);
            }
        }
        Ok(index)
    }

    fn update_uses(&mut self, now: Millis, state: &State<impl Store>, id: DerivationId) -> Result {
        let mut releases = Vec::new();
        let mut demand = 0.0f32;
        for usage in list_latest_uses(state, &id) {
            let joined = self.graph.get_vertex(&id).and_then(|vertex| {
                let mut indexes = vertex.releases.iter().copied();
                indexes.find(|index| self.graph.releases[index].channel == usage.channel)
            });
            let own_demand = state.get_package(&usage.package)?.metadata.demand as f32;
            releases
                .push(joined.map_or_else(|| self.join_release(now, state, usage, own_demand), Ok)?);
            demand = demand.max(own_demand);
        }
        if let Some(vertex) = self.graph.get_vertex_mut(&id) {
            vertex.releases = releases;
            vertex.demand = demand;
            // The resource needs may have changed.
            for (action, level) in vertex.action.into_iter().cycle().zip(LEVELS) {
                if let Some(job) = self.jobs.reselect_job(JobId { action, level }) {
                    job.payload.task = None;
                }
            }
        }
        Ok(())
    }

    pub(super) fn close_derivation(
        &mut self,
        state: &State<impl Store>,
        id: &DerivationId,
    ) -> Result {
        let Some(vertex) = self.graph.remove_vertex(id) else {
            return Ok(());
        };
        let is_local = self.budget.is_charged(id)
            && state
                .get_derivation(id)?
                .outputs
                .values()
                .any(|output| output.content.is_local());
        self.budget.close_derivation(id, is_local);
        if let Some(action) = vertex.action {
            self.jobs.reselect_action(action);
        }
        self.dirty_derivations
            .extend(self.graph.list_ids(&vertex.dependents));
        Ok(())
    }

    pub(super) fn update_derivation(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        id: DerivationId,
    ) -> Result {
        let has_doubtful_input = self.graph.get_vertex(&id).is_some_and(|vertex| {
            self.graph
                .list_vertices(&vertex.dependencies)
                .any(|each| each.has_doubtful_output)
        });
        let (Some(derivation), Some(vertex)) = (
            state.get_open_derivation(&id),
            self.graph.get_vertex_mut(&id),
        ) else {
            return Ok(());
        };
        let current = derivation.get_current_action();
        let previous = std::mem::replace(&mut vertex.action, current);
        let row = current.map_or(Ok(None), |action| state.borrow_action(&action))?;
        let has_output = row
            .as_ref()
            .is_some_and(|row| row.speculative_outputs.is_some() || !row.bound_outputs.is_empty());
        let is_contested = vertex.contested_action == current
            && row.as_ref().is_some_and(|row| row.bound_outputs.is_empty());
        let has_new_doubt = std::mem::replace(&mut vertex.has_doubtful_input, has_doubtful_input)
            != has_doubtful_input;
        let output_state = (
            has_output,
            has_output && (is_contested || has_doubtful_input),
        );
        if (vertex.has_output, vertex.has_doubtful_output) != output_state {
            (vertex.has_output, vertex.has_doubtful_output) = output_state;
            let dependents = vertex.dependents.clone();
            self.dirty_derivations
                .extend(self.graph.list_ids(&dependents));
        }
        if previous != current || has_new_doubt {
            for action in previous.into_iter().chain(current) {
                self.jobs.reselect_action(action);
            }
        }
        let has_inputs = self.graph.get_vertex(&id).is_some_and(|vertex| {
            self.graph
                .list_vertices(&vertex.dependencies)
                .all(|each| each.has_output && !each.has_doubtful_output)
        });
        if !has_inputs {
            // A refuted speculative input may need the budget that this derivation holds.
            self.budget.withdraw_request(&id);
        }
        match current.zip(row) {
            None if has_inputs => self.request_draw(now, state, id),
            None => Ok(()),
            Some((action, row)) => {
                // An escalated action can become local without a run, so it is never suspended.
                if has_inputs
                    && let ActionStatus::Building(level) = row.status
                    && (level == Level::Base || !self.budget.is_hard)
                {
                    self.update_budget_request(now, state, id, action)?;
                }
                let has_job = self
                    .graph
                    .get_vertex(&id)
                    .is_some_and(|vertex| self.jobs.find_job(vertex).is_some());
                if matches!(row.status, ActionStatus::Building(_)) && !has_job {
                    self.open_job(state, JobId::new(action, Level::Base))?;
                }
                Ok(())
            }
        }
    }

    /// Applies the budget to `action`, which is scheduled, perhaps by an earlier planner.
    fn update_budget_request(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        id: DerivationId,
        action: ActionId,
    ) -> Result {
        let Some(vertex) = self.graph.get_vertex(&id) else {
            return Ok(());
        };
        if vertex.requested_action != Some(action)
            && let Some(spec) = state.get_spec(&action)?
            && self.tasks.has_local_input(state, &spec.inputs)?
        {
            self.budget.adopt_derivation(now, &self.graph, vertex);
        }
        if self.budget.is_hard {
            return Ok(());
        }
        let is_deferred = self.budget.is_deferred(vertex);
        if self
            .jobs
            .find_job(vertex)
            .is_some_and(|job| job.budget.is_over_budget != is_deferred)
        {
            self.jobs.reselect_action(action);
        }
        Ok(())
    }

    fn request_draw(&mut self, now: Millis, state: &State<impl Store>, id: DerivationId) -> Result {
        let Some(vertex) = self.graph.get_vertex(&id) else {
            return Ok(());
        };
        let candidate = state.find_candidate(&id)?;
        let Some(candidate) =
            candidate.filter(|candidate| vertex.requested_action != Some(candidate.action))
        else {
            return Ok(());
        };
        if self.tasks.has_local_input(state, &candidate.spec.inputs)?
            && !self.budget.request_admission(now, &self.graph, vertex)
            && self.budget.is_hard
        {
            return Ok(());
        }
        // A mirror may have evicted what it confirmed before a release needed it.
        let min_release = vertex.releases.iter().copied().min().unwrap_or(0);
        let mut stack = candidate.spec.inputs;
        let mut visited_ids = HashSet::default();
        let mut nodes = Vec::new();
        while let Some(input) = stack.pop() {
            if !self.storage.has_closure(&input, min_release) && visited_ids.insert(input) {
                let node = self.tasks.get_closure(state, &input)?;
                stack.extend(&node.runtime_dependencies);
                if let Content::Local(action) = node.content {
                    stack.extend(
                        state
                            .get_spec(&action)?
                            .into_iter()
                            .flat_map(|spec| spec.inputs),
                    );
                }
                nodes.push((input, node.content));
            }
        }
        if self
            .storage
            .require_closures(&nodes, min_release, Waiter::Derivation(id))
            && let Some(vertex) = self.graph.get_vertex_mut(&id)
        {
            vertex.requested_action = Some(candidate.action);
            self.schedule.actions.push((id, candidate.action));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hearth_core::{DependencyKind, DrawPolicy, Job, Recipe, SyntheticJob};
    use hearth_state::fixture::UnsignedLog;

    use super::super::constants::MAX_BATCH_LENGTH;
    use super::*;

    #[test]
    fn derivations_that_wait_for_a_dependency_delay_no_planning() {
        let mut log = UnsignedLog::new(&[1; 3], [], DrawPolicy::DEFAULT).unwrap();
        let mut planner =
            Planner::new(0, &log.state, Default::default(), Default::default()).unwrap();
        let create_package = |index: usize| {
            let name = format!("package-{index}").parse().unwrap();
            let mut recipe = Recipe::new(name, "1", Job::Synthetic(SyntheticJob::default()));
            let dependency = ("package-0".parse().unwrap(), DependencyKind::Build);
            recipe
                .dependencies
                .extend((index > 0).then_some(dependency));
            Arc::new(recipe.into())
        };
        let packages = Vec::from_iter((0..3 * MAX_BATCH_LENGTH).map(create_package));
        let events = log.append_release(&"stable".parse().unwrap(), &packages, true);
        for event in events.unwrap() {
            planner.handle_event(0, &log.state, &event).unwrap();
        }
        let effects = planner.flush(0, &log.state).unwrap();
        assert!(!effects.has_more_work);
        assert_eq!(effects.schedule.actions.len(), 1);
    }
}
