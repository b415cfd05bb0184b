//! Which actions a closure needs this machine to build.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_api::scheduler::Task;
use hearth_core::{ActionId, Content, Job, OutputName, PackageName, Resources};
use hearth_executor::GraphTasks;
use hearth_verify::{ClosurePackage, VerifiedGraph};

use super::variants::cancel_waiver;

/// The processors that a command keeps busy on average, unless its metadata asks for more.
const COMMAND_CPU_COUNT: u32 = 2;

pub(super) struct PlannedBuild {
    pub(super) action: ActionId,
    pub(super) task: Task,
    /// The outputs that the closure has. It is empty if only other builds need the action.
    pub(super) installed_outputs: BTreeMap<OutputName, Content>,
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
    let (mut finish_seconds, mut cpu_seconds) = (HashMap::new(), 0u64);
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

/// Returns the local builds of `closure` and those that they need, dependencies first.
///
/// A build uses this machine's copy of each local input. If a waiver would install an operator's
/// variant of that input, the closure would mix two variants, so none of its waivers applies.
pub(super) fn plan_builds(
    graph: &VerifiedGraph,
    closure: &mut [ClosurePackage],
) -> Vec<Arc<PlannedBuild>> {
    let builds = list_builds(graph, closure);
    let actions = HashSet::<_>::from_iter(builds.iter().map(|build| build.action));
    if !closure
        .iter()
        .any(|each| each.waived_by.is_some() && actions.contains(&each.action))
    {
        return builds;
    }
    for package in closure
        .iter_mut()
        .filter(|package| package.waived_by.is_some())
    {
        if get_content(graph, package).is_some_and(|content| content.is_local()) {
            cancel_waiver(package);
        }
    }
    list_builds(graph, closure)
}

fn get_content(graph: &VerifiedGraph, package: &ClosurePackage) -> Option<Content> {
    graph
        .get_package(&package.name)?
        .get_output(&package.output_name)?
        .content
}

fn list_builds(graph: &VerifiedGraph, closure: &[ClosurePackage]) -> Vec<Arc<PlannedBuild>> {
    let tasks = GraphTasks::new(graph);
    let local_packages = closure.iter().filter(|package| package.is_built_locally);
    let mut actions: HashSet<_> = local_packages.map(|package| package.action).collect();
    let mut builds = Vec::new();
    for action in graph
        .packages
        .iter()
        .rev()
        .filter_map(|package| package.action)
    {
        if !actions.contains(&action) {
            continue;
        }
        let task = tasks
            .create_task(action)
            .expect("the graph has every input of a resolved action");
        let local_inputs =
            BTreeSet::from_iter(task.closure.iter().filter_map(|node| match node.content {
                Content::Local(action) => Some(action),
                _ => None,
            }));
        actions.extend(&local_inputs);
        let installed_outputs = (closure.iter().filter(|package| package.action == action))
            .filter_map(|package| {
                Some((package.output_name.clone(), get_content(graph, package)?))
            });
        builds.push(Arc::new(PlannedBuild {
            action,
            task,
            installed_outputs: installed_outputs.collect(),
            local_inputs,
        }));
    }
    builds.reverse();
    builds
}
