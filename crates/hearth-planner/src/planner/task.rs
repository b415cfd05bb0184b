//! Collects what a builder needs to run a job, and what that requires of its machine.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hearth_api::closures::HashedNode;
use hearth_api::scheduler::{Build, LocalBuild, Task};
use hearth_core::{ActionId, ClosureId, Content, DerivationId, Job, Level, Resources};
use hearth_state::{Action, DerivationUse, Event, State, Store, StoreError};

use super::Result;
use super::estimates::Estimates;
use crate::Millis;
use crate::protocol::{JobId, LocalInput, Requirements};

/// Which of the declared resource needs a task states. Channels can declare different ones for an action.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Needs {
    /// Those of every channel, and of the local inputs.
    #[default]
    Largest,
    /// Only what every channel that needs the action declares, so that none can stop another's build.
    /// Exceeded limits show the rest.
    Smallest,
}

/// A job's task, and what follows from it.
#[derive(Debug, Default)]
pub(super) struct Payload {
    /// Kept only while the job has runs.
    pub task: Option<Arc<Task>>,
    pub requirements: Option<Arc<Requirements>>,
    pub needs: Needs,
    /// The expected duration of all local builds on a machine of speed 1, and the longest of those.
    pub local_work_ms: f32,
    pub local_inputs: Arc<[LocalInput]>,
    /// The size of the task, if no builder can receive it.
    pub oversized_bytes: Option<usize>,
    /// Since when no mirror has confirmed some input.
    pub missing_input_since: Option<Millis>,
}

/// Returns the latest use of each channel.
pub(super) fn list_latest_uses<'a>(
    state: &'a State<impl Store>,
    id: &DerivationId,
) -> impl Iterator<Item = &'a DerivationUse> {
    let uses = state.get_uses(id);
    uses.iter().filter(|usage| {
        uses.iter().all(|other| {
            other.channel != usage.channel || other.first_sequence <= usage.first_sequence
        })
    })
}

fn combine_resources(left: Resources, right: Resources, needs: Needs) -> Resources {
    fn select<T: Ord>(left: T, right: T, needs: Needs) -> T {
        match needs {
            Needs::Largest => left.max(right),
            Needs::Smallest => left.min(right),
        }
    }
    Resources {
        memory_bytes: select(left.memory_bytes, right.memory_bytes, needs),
        disk_bytes: select(left.disk_bytes, right.disk_bytes, needs),
        cpu_count: select(left.cpu_count, right.cpu_count, needs),
    }
}

/// A task visits each node of its closure, which indexes make several times faster than ids.
#[derive(Debug)]
struct CachedClosure {
    node: Arc<HashedNode>,
    /// The indexes of its runtime dependencies, once a task has visited it.
    dependencies: Option<Box<[u32]>>,
    /// The value of [`TaskFactory::task_count`] at the last visit.
    last_task_number: u64,
}

/// Caches the parts that most tasks of a release share.
#[derive(Debug, Default)]
pub(super) struct TaskFactory {
    closures: Vec<CachedClosure>,
    closure_indexes: HashMap<ClosureId, u32>,
    /// The number of tasks that were created.
    task_count: u64,
    /// Each has the index of the entry that scheduled its action.
    local_builds: HashMap<ActionId, (u64, LocalBuild)>,
    /// The closure nodes of the tasks that the current flush created.
    pub visited_node_count: usize,
}

fn create_missing_error(action: &ActionId) -> StoreError {
    StoreError::Corrupt(format!("a row of action {action} is missing"))
}

fn create_build(
    state: &State<impl Store>,
    id: JobId,
    action: &Action,
    needs: Needs,
) -> Result<Build> {
    let (origin, spec) = action
        .origin
        .zip(state.get_spec(&id.action)?)
        .ok_or_else(|| create_missing_error(&id.action))?;
    let package = state.get_package(&origin.package)?;
    let mut declared = Vec::new();
    for derivation in state.list_action_derivations(&id.action) {
        for usage in list_latest_uses(state, &derivation) {
            declared.push(state.get_package(&usage.package)?.metadata.resources);
        }
    }
    let resources = declared
        .into_iter()
        .reduce(|left, right| combine_resources(left, right, needs));
    Ok(Build {
        recipe: package.recipe.clone(),
        inputs: spec.inputs,
        level: id.level,
        resources: resources.unwrap_or(match needs {
            Needs::Largest => package.metadata.resources,
            Needs::Smallest => Resources::default(),
        }),
    })
}

pub(super) fn compute_requirements(task: &Task) -> Requirements {
    let mut requirements = Requirements {
        platform: task.build.recipe.platform.clone(),
        profiles: Vec::new(),
        resources: task.build.resources,
        exceeded_capacities: Vec::new(),
        excluded_machines: Vec::new(),
    };
    for build in task
        .local_builds
        .iter()
        .map(|local| &local.build)
        .chain([&task.build])
    {
        requirements.resources =
            combine_resources(requirements.resources, build.resources, Needs::Largest);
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

/// Returns the task's local builds, the longest first.
pub(super) fn list_local_inputs(task: &Task, estimates: &Estimates) -> Vec<LocalInput> {
    let mut inputs = Vec::from_iter(task.local_builds.iter().filter_map(|local| {
        let mut contents = local.bound_outputs.values();
        Some(LocalInput {
            action: contents.find_map(|content| match content {
                Content::Local(action) => Some(*action),
                _ => None,
            })?,
            work_ms: estimates.get_package_work(&local.build.recipe),
        })
    }));
    inputs.sort_by(|left, right| right.work_ms.total_cmp(&left.work_ms));
    inputs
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
        let row = state
            .get_action(&action)?
            .ok_or_else(|| create_missing_error(&action))?;
        let id = JobId::new(action, row.get_bound_level().unwrap_or(Level::Base));
        let local = LocalBuild {
            build: create_build(state, id, &row, Needs::Largest)?,
            bound_outputs: row.bound_outputs,
        };
        let entry = self.local_builds.entry(action);
        Ok(entry.or_insert((row.schedule_index, local)).clone())
    }

    fn load_closure(&mut self, state: &State<impl Store>, id: &ClosureId) -> Result<u32> {
        if let Some(&index) = self.closure_indexes.get(id) {
            return Ok(index);
        }
        let (node, _) = state
            .get_closure(id)?
            .ok_or_else(|| StoreError::Corrupt(format!("closure {id} is missing")))?;
        let index = self.closures.len() as u32;
        self.closures.push(CachedClosure {
            node: Arc::new(HashedNode::new(node)),
            dependencies: None,
            last_task_number: 0,
        });
        self.closure_indexes.insert(*id, index);
        Ok(index)
    }

    fn load_closures(&mut self, state: &State<impl Store>, ids: &[ClosureId]) -> Result<Vec<u32>> {
        ids.iter().map(|id| self.load_closure(state, id)).collect()
    }

    pub(super) fn get_closure(
        &mut self,
        state: &State<impl Store>,
        id: &ClosureId,
    ) -> Result<Arc<HashedNode>> {
        let index = self.load_closure(state, id)?;
        Ok(self.closures[index as usize].node.clone())
    }

    pub(super) fn has_local_input(
        &mut self,
        state: &State<impl Store>,
        inputs: &[ClosureId],
    ) -> Result<bool> {
        for input in inputs {
            if self.get_closure(state, input)?.content.is_local() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn create_task(
        &mut self,
        state: &State<impl Store>,
        id: JobId,
        action: &Action,
        needs: Needs,
    ) -> Result<Task> {
        let build = create_build(state, id, action, needs)?;
        let mut indexes = Vec::new();
        let mut local_builds = Vec::new();
        let mut stack = self.load_closures(state, &build.inputs)?;
        self.task_count += 1;
        let mut visited_actions = HashSet::default();
        while let Some(index) = stack.pop() {
            let cached = &mut self.closures[index as usize];
            if std::mem::replace(&mut cached.last_task_number, self.task_count) == self.task_count {
                continue;
            }
            let content = cached.node.content;
            if let Some(dependencies) = &cached.dependencies {
                stack.extend(dependencies);
            } else {
                let node = cached.node.clone();
                let dependencies = self.load_closures(state, &node.runtime_dependencies)?;
                stack.extend(&dependencies);
                self.closures[index as usize].dependencies = Some(dependencies.into());
            }
            if let Content::Local(action) = content
                && visited_actions.insert(action)
            {
                let (schedule_index, mut local) = self.get_local_build(state, action)?;
                if needs == Needs::Smallest {
                    local.build.resources = Resources::default();
                }
                stack.extend(self.load_closures(state, &local.build.inputs)?);
                local_builds.push((schedule_index, local));
            }
            indexes.push(index as usize);
        }
        self.visited_node_count += indexes.len();
        // An atomic increment would make the traversal wait for each cache miss.
        let closure = Vec::from_iter(
            indexes
                .iter()
                .map(|&index| self.closures[index].node.clone()),
        );
        // An action is scheduled after each action that it names as local.
        local_builds.sort_by_key(|(schedule_index, _)| *schedule_index);
        Ok(Task {
            build,
            closure,
            local_builds: local_builds.into_iter().map(|(_, local)| local).collect(),
        })
    }
}
