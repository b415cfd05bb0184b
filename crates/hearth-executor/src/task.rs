//! Assembles a task where no scheduler supplies one.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use hearth_api::closures::HashedNode;
use hearth_api::scheduler::{Build, LocalBuild, Task};
use hearth_core::{ActionId, ClosureId, Content, Level};
use hearth_verify::{PackageReport, VerifiedGraph};

/// Returns `None` if a lookup fails for a closure or a local input that `build` needs.
pub fn create_task(
    build: Build,
    get_closure: impl Fn(&ClosureId) -> Option<Arc<HashedNode>>,
    get_local_build: impl Fn(&ActionId) -> Option<LocalBuild>,
) -> Option<Task> {
    let mut closure = Vec::new();
    let mut local_builds = Vec::new();
    let mut visited_closures = HashSet::new();
    let mut visited_actions = HashSet::new();
    let mut pending = build.inputs.clone();
    while let Some(id) = pending.pop() {
        if !visited_closures.insert(id) {
            continue;
        }
        let node = get_closure(&id)?;
        pending.extend(&node.runtime_dependencies);
        if let Content::Local(action) = node.content
            && visited_actions.insert(action)
        {
            let local_build = get_local_build(&action)?;
            pending.extend(&local_build.build.inputs);
            local_builds.push(local_build);
        }
        closure.push(node);
    }
    Some(Task {
        build,
        closure,
        local_builds,
    })
}

/// The resolved actions of a verified graph.
pub struct GraphTasks {
    closures: HashMap<ClosureId, Arc<HashedNode>>,
    builds: HashMap<ActionId, LocalBuild>,
}

impl GraphTasks {
    pub fn new(graph: &VerifiedGraph) -> Self {
        Self {
            closures: graph.packages.iter().flat_map(list_closure_nodes).collect(),
            builds: graph
                .packages
                .iter()
                .filter_map(create_local_build)
                .collect(),
        }
    }

    /// The task has the highest level at which an output of `action` is bound.
    pub fn create_task(&self, action: ActionId) -> Option<Task> {
        create_task(
            self.builds.get(&action)?.build.clone(),
            |id| self.closures.get(id).cloned(),
            |action| self.builds.get(action).cloned(),
        )
    }
}

fn list_closure_nodes(
    package: &PackageReport,
) -> impl Iterator<Item = (ClosureId, Arc<HashedNode>)> {
    package.outputs.iter().filter_map(|output| {
        let node =
            package
                .spec
                .as_ref()?
                .create_closure(&package.recipe, &output.name, output.content?);
        Some((output.closure_id?, Arc::new(HashedNode::new(node))))
    })
}

fn create_local_build(package: &PackageReport) -> Option<(ActionId, LocalBuild)> {
    let build = Build {
        recipe: package.recipe.clone(),
        inputs: package.spec.as_ref()?.inputs.clone(),
        // A sibling that is bound at `Serial` reproduces only there.
        level: package
            .outputs
            .iter()
            .filter_map(|output| output.bound_level)
            .max()
            .unwrap_or(Level::Base),
        resources: package.package.metadata.resources,
    };
    let bound_outputs = package
        .outputs
        .iter()
        .filter_map(|output| Some((output.name.clone(), output.content?)));
    Some((
        package.action?,
        LocalBuild {
            build,
            bound_outputs: bound_outputs.collect(),
        },
    ))
}
