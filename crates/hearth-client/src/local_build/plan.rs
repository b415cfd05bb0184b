//! Which actions a closure needs this machine to build.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{
    ActionId, ClosureId, Content, Job, OutputName, OutputRef, PackageName, Resources,
};
use hearth_executor::GraphTasks;
use hearth_verify::{ClosurePackage, VerifiedGraph};

use super::siblings::{has_accepted_dependent, needs_reproducing_run, select_required_outputs};
use super::variants::{is_variant, select_local_build};
use crate::Manifest;

/// The processors that a command keeps busy on average, unless its metadata asks for more.
const COMMAND_CPU_COUNT: u32 = 2;

/// The part of a transaction that one query makes.
pub(crate) struct ProfileChange<'a> {
    pub(crate) graph: &'a VerifiedGraph,
    /// `graph` with the closure ids that builds mount, which no replacement changes.
    pub(crate) build_graph: &'a VerifiedGraph,
    pub(crate) roots: &'a BTreeSet<OutputRef>,
    /// The variants that the profile has before the change.
    pub(crate) installed: &'a Manifest,
    /// The closure of the profile's other roots, and the accepted outputs that pinned roots use.
    pub(crate) retained_ids: &'a BTreeSet<ClosureId>,
    /// Whether an accepted output may stay a local copy because `installed` has it so. In a project,
    /// only the lock file decides that.
    pub(crate) keeps_local_siblings: bool,
}

impl ProfileChange<'_> {
    /// Returns the closure of each requested package. Its outputs are used together.
    pub(super) fn list_package_closures(&self) -> Vec<Vec<ClosurePackage>> {
        Vec::from_iter(self.roots)
            .chunk_by(|left, right| left.package == right.package)
            .flat_map(|roots| self.graph.to_closure_of(roots.iter().copied()))
            .collect()
    }
}

pub(super) struct PlannedBuild {
    pub(super) action: ActionId,
    pub(super) task: Task,
    /// The outputs that the closure has. It is empty if only other builds need the action.
    pub(super) installed_outputs: BTreeMap<OutputName, Content>,
    /// The outputs that select one of this machine's copies.
    pub(super) required_outputs: BTreeMap<OutputName, Content>,
    /// The other local builds that it needs, directly or not.
    pub(super) local_inputs: BTreeSet<ActionId>,
}

impl PlannedBuild {
    pub(super) fn get_name(&self) -> &PackageName {
        &self.task.build.recipe.name
    }

    pub(super) fn get_resources(&self) -> Resources {
        let declared = self.task.build.resources;
        let min_cpu_count = match self.task.build.recipe.job {
            Job::Command(_) => COMMAND_CPU_COUNT,
            _ => 1,
        };
        Resources {
            cpu_count: declared.cpu_count.max(min_cpu_count),
            ..declared
        }
    }
}

/// Returns the longer of the critical path of `builds` and their work divided among the processors.
/// `build_seconds` has the time of each.
pub(super) fn estimate_total_seconds(
    builds: &[Arc<PlannedBuild>],
    build_seconds: &[u64],
    cpu_count: u32,
) -> u64 {
    let mut finish_seconds = HashMap::new();
    let mut cpu_seconds = 0u64;
    for (build, &seconds) in builds.iter().zip(build_seconds) {
        let inputs = build
            .local_inputs
            .iter()
            .filter_map(|action| finish_seconds.get(action));
        let start: u64 = inputs.copied().max().unwrap_or(0);
        finish_seconds.insert(build.action, start.saturating_add(seconds));
        let used_cpu_count = build.get_resources().cpu_count.min(cpu_count);
        cpu_seconds = cpu_seconds.saturating_add(seconds.saturating_mul(used_cpu_count.into()));
    }
    finish_seconds
        .into_values()
        .fold(cpu_seconds / u64::from(cpu_count), u64::max)
}

/// Decides which outputs of `closure` come from this machine. Returns their builds and those that
/// they need, dependencies first.
///
/// No waiver applies to an action that the profile has as a local build, or that a local build
/// needs, because a build uses this machine's copy of each local input.
pub(super) fn plan_builds(
    change: &ProfileChange<'_>,
    closure: &mut [ClosurePackage],
) -> Vec<Arc<PlannedBuild>> {
    let local_packages = change
        .installed
        .packages
        .iter()
        .filter(|(_, each)| each.local_run.is_some());
    let (local_ids, installed_actions): (HashSet<_>, HashSet<_>) =
        local_packages.map(|(id, each)| (*id, each.action)).unzip();
    for index in 0..closure.len() {
        let package = &closure[index];
        let is_retained = |id: &ClosureId| {
            change.retained_ids.contains(id) || closure.iter().any(|each| each.closure_id == *id)
        };
        // An accepted output that an earlier change took from the local run.
        if change.keeps_local_siblings
            && !is_variant(package)
            && local_ids.contains(&package.closure_id)
            && installed_actions.contains(&package.action)
            && !has_accepted_dependent(change.graph, closure, package)
            && (change
                .installed
                .list_pinned_closure()
                .contains(&package.closure_id)
                || !change.installed.is_orphaned_sibling(
                    change.graph,
                    &package.closure_id,
                    is_retained,
                ))
        {
            select_local_build(&mut closure[index]);
        }
    }
    if !closure.iter().any(is_variant) {
        return Vec::new();
    }
    let tasks = GraphTasks::new(change.build_graph);
    let mut actions = list_mixed_waivers(change, &tasks, closure);
    for package in closure.iter().filter(|each| is_variant(each)) {
        if package.is_built_locally || installed_actions.contains(&package.action) {
            actions.insert(package.action);
        }
    }
    let mut builds = Vec::new();
    for action in change
        .graph
        .packages
        .iter()
        .rev()
        .filter_map(|package| package.action)
    {
        if !actions.contains(&action) {
            continue;
        }
        let task = create_task(&tasks, action);
        let local_inputs = list_local_inputs(&task);
        actions.extend(&local_inputs);
        let mut installed_outputs = BTreeMap::new();
        for package in closure.iter_mut().filter(|each| each.action == action) {
            if package.waived_by.is_some() {
                select_local_build(package);
            }
            let content = get_content(change.graph, package);
            installed_outputs.extend(content.map(|each| (package.output_name.clone(), each)));
        }
        let mut required_outputs = installed_outputs.clone();
        if needs_reproducing_run(change, closure, action) {
            // This selects another cache entry than that of a diverging run which a profile uses.
            required_outputs.retain(|_, content| !content.is_local());
        } else if let Some(outputs) =
            select_required_outputs(change, &task.build.recipe.name, &installed_outputs)
        {
            required_outputs = outputs;
        }
        builds.push(Arc::new(PlannedBuild {
            required_outputs,
            action,
            task,
            installed_outputs,
            local_inputs,
        }));
    }
    builds.reverse();
    builds
}

/// Returns the waived actions that share a package's closure with a local input of their build. The
/// operator built against a private copy of that input.
fn list_mixed_waivers(
    change: &ProfileChange<'_>,
    tasks: &GraphTasks,
    closure: &[ClosurePackage],
) -> HashSet<ActionId> {
    let variant_actions = LazyCell::new(|| {
        let list_actions = |closure: Vec<ClosurePackage>| {
            BTreeSet::from_iter(
                closure
                    .into_iter()
                    .filter(is_variant)
                    .map(|each| each.action),
            )
        };
        Vec::from_iter(change.list_package_closures().into_iter().map(list_actions))
    });
    let is_mixed = |action: &ActionId| {
        let inputs = list_local_inputs(&create_task(tasks, *action));
        !inputs.is_empty()
            && variant_actions
                .iter()
                .any(|actions| actions.contains(action) && !actions.is_disjoint(&inputs))
    };
    closure
        .iter()
        .filter(|package| package.waived_by.is_some())
        .filter(|package| get_content(change.graph, package).is_some_and(|each| each.is_local()))
        .map(|package| package.action)
        .filter(is_mixed)
        .collect()
}

fn create_task(tasks: &GraphTasks, action: ActionId) -> Task {
    tasks
        .create_task(action)
        .expect("the graph has every input of a resolved action")
}

fn list_local_inputs(task: &Task) -> BTreeSet<ActionId> {
    BTreeSet::from_iter(task.closure.iter().filter_map(|node| match node.content {
        Content::Local(action) => Some(action),
        _ => None,
    }))
}

pub(crate) fn get_content(graph: &VerifiedGraph, package: &ClosurePackage) -> Option<Content> {
    graph
        .get_package(&package.name)?
        .get_output(&package.output_name)?
        .content
}
