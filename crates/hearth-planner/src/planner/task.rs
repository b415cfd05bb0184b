//! Collects what a builder needs to run a job, and what that requires of its machine.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hearth_api::scheduler::{Build, LocalBuild, Task};
use hearth_core::{ActionId, ClosureId, ClosureNode, Content, Job, Level};
use hearth_state::{Action, Event, State, Store, StoreError};

use super::Result;
use crate::protocol::{JobId, Requirements};

/// Caches the parts that most tasks of a release share.
#[derive(Debug, Default)]
pub(super) struct TaskFactory {
    closures: HashMap<ClosureId, Arc<ClosureNode>>,
    /// Each has the index of the entry that scheduled its action.
    local_builds: HashMap<ActionId, (u64, LocalBuild)>,
    /// The closure nodes of the tasks that the current flush created.
    pub visited_node_count: usize,
}

fn create_missing_error(action: &ActionId) -> StoreError {
    StoreError::Corrupt(format!("a row of action {action} is missing"))
}

fn create_build(state: &State<impl Store>, id: JobId, action: &Action) -> Result<Build> {
    let (origin, spec) = action
        .origin
        .zip(state.get_spec(&id.action)?)
        .ok_or_else(|| create_missing_error(&id.action))?;
    // A later release may have corrected the resource needs.
    let derivations = state.list_action_derivations(&id.action);
    let usage = derivations.iter().find_map(|id| state.get_uses(id).last());
    let package = state.get_package(&usage.map_or(origin.package, |usage| usage.package))?;
    Ok(Build {
        recipe: package.recipe.clone(),
        inputs: spec.inputs,
        level: id.level,
        resources: package.metadata.resources,
    })
}

pub(super) fn compute_requirements(task: &Task) -> Requirements {
    let mut requirements = Requirements {
        platform: task.build.recipe.platform.clone(),
        profiles: Vec::new(),
        resources: task.build.resources,
        exceeded_capacities: Vec::new(),
    };
    for build in task
        .local_builds
        .iter()
        .map(|local| &local.build)
        .chain([&task.build])
    {
        let total = &mut requirements.resources;
        total.memory_bytes = total.memory_bytes.max(build.resources.memory_bytes);
        total.disk_bytes = total.disk_bytes.max(build.resources.disk_bytes);
        total.cpu_count = total.cpu_count.max(build.resources.cpu_count);
        if let Job::Command(command) = &build.recipe.job {
            let profile = command.profile.to_level(build.level);
            if !requirements
                .profiles
                .iter()
                .any(|other| other.supports(&profile))
            {
                requirements.profiles.push(profile);
            }
        }
    }
    requirements
}

impl TaskFactory {
    pub(super) fn trim(&mut self, max_count: usize) {
        if self.closures.len() > max_count {
            *self = Self::default();
        }
    }

    /// Drops the local builds whose resource needs or bindings `event` may change.
    pub(super) fn handle_event(&mut self, event: &Event) {
        match event {
            Event::Release { .. } => self.local_builds.clear(),
            Event::Bound(action) | Event::StatusChanged(action, _) => {
                drop(self.local_builds.remove(action))
            }
            _ => {}
        }
    }

    fn get_local_build(
        &mut self,
        state: &State<impl Store>,
        action: ActionId,
    ) -> Result<(u64, LocalBuild)> {
        if let Some(entry) = self.local_builds.get(&action) {
            return Ok(entry.clone());
        }
        let row = (state.get_action(&action)?).ok_or_else(|| create_missing_error(&action))?;
        let id = JobId::new(action, row.get_bound_level().unwrap_or(Level::Base));
        let local = LocalBuild {
            build: create_build(state, id, &row)?,
            bound_outputs: row.bound_outputs,
        };
        let entry = self.local_builds.entry(action);
        Ok(entry.or_insert((row.schedule_index, local)).clone())
    }

    pub(super) fn get_closure(
        &mut self,
        state: &State<impl Store>,
        id: &ClosureId,
    ) -> Result<Arc<ClosureNode>> {
        if let Some(node) = self.closures.get(id) {
            return Ok(node.clone());
        }
        let (node, _) = state
            .get_closure(id)?
            .ok_or_else(|| StoreError::Corrupt(format!("closure {id} is missing")))?;
        Ok(self.closures.entry(*id).or_insert(Arc::new(node)).clone())
    }

    pub(super) fn create_task(
        &mut self,
        state: &State<impl Store>,
        id: JobId,
        action: &Action,
    ) -> Result<Task> {
        let build = create_build(state, id, action)?;
        let (mut closure, mut local_builds) = (Vec::new(), Vec::new());
        let (mut stack, mut visited_closures, mut visited_actions) =
            (build.inputs.clone(), HashSet::default(), HashSet::default());
        while let Some(closure_id) = stack.pop() {
            if !visited_closures.insert(closure_id) {
                continue;
            }
            let node = self.get_closure(state, &closure_id)?;
            stack.extend(&node.runtime_dependencies);
            if let Content::Local(action) = node.content
                && visited_actions.insert(action)
            {
                let (schedule_index, local) = self.get_local_build(state, action)?;
                stack.extend(&local.build.inputs);
                local_builds.push((schedule_index, local));
            }
            closure.push(node);
        }
        self.visited_node_count += closure.len();
        // An action is scheduled after each action that it names as local.
        local_builds.sort_by_key(|(schedule_index, _)| *schedule_index);
        Ok(Task {
            build,
            closure,
            local_builds: local_builds.into_iter().map(|(_, local)| local).collect(),
        })
    }
}
